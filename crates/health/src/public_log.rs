//! The state of the public log, as the gateway last wrote it to its directory.

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Cause, Health};

/// The time within which an archived seal is to be cosigned.
const MAX_LAG_MS: u64 = 300_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LogProgress {
    pub entry_count: u64,
    /// The size of the last tree head that a majority of the cosigners signed.
    pub cosigned_entry_count: u64,
    /// When the gateway last found all that it had archived logged, and cosigned if it has cosigners.
    pub up_to_date_ms: u64,
    /// Why that time is not the present.
    pub error: Option<String>,
    /// By name.
    pub cosigners: BTreeMap<String, CosignerProgress>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct CosignerProgress {
    pub last_cosigned_ms: Option<u64>,
    /// Why the last request failed.
    pub error: Option<String>,
}

impl LogProgress {
    /// The JSON file in the gateway's directory.
    pub const FILE_NAME: &str = "log-progress.json";

    /// Reads the file in `gateway_directory`. Returns `None` if it is missing or invalid.
    pub fn load(gateway_directory: &Path) -> Option<Self> {
        serde_json::from_slice(&std::fs::read(gateway_directory.join(Self::FILE_NAME)).ok()?).ok()
    }

    pub fn get_lag_ms(&self, now_ms: u64) -> u64 {
        now_ms.saturating_sub(self.up_to_date_ms)
    }
}

impl Health {
    /// Adds the problems of the archive of a running gateway.
    pub fn assess_archive(&mut self, progress: &crate::ArchiveProgress) {
        for cell in &progress.unarchived_cells {
            self.add_problem(Cause::ArchiveOverdue, &format!("cell-{cell}"));
        }
    }

    /// Adds the problems of the public log of a running gateway.
    pub fn assess_log(&mut self, progress: &LogProgress) {
        if progress.get_lag_ms(self.as_of_ms) > MAX_LAG_MS {
            self.add_problem(Cause::LogOverdue, "gateway");
        }
        for (name, cosigner) in &progress.cosigners {
            let due_ms = cosigner.last_cosigned_ms.unwrap_or(0) + MAX_LAG_MS;
            if cosigner.error.is_some() && self.as_of_ms > due_ms {
                self.add_problem(Cause::CosignerFailing, name);
            }
        }
    }
}

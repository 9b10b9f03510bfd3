//! The high-water marks in the keys directory, by which a restored data directory shows as stale.
//!
//! `marks` is replaced durably, about once per testimony interval. `marks.recent` is overwritten after
//! every commit without a sync, so it costs no fsync and survives anything but a power loss.

use std::collections::BTreeMap;
use std::sync::Arc;

use pastnet_evidence::{Hash, hash_leaf};
use pastnet_protocol::CellId;
use pastnet_storage::{File, FileSystem};
use serde::{Deserialize, Serialize};

use crate::message::{decode_versioned, encode_versioned};
use crate::packed::{iterate_items, push_item};
use crate::{FatalError, Result};

const DURABLE_FILE: &str = "marks";
const RECENT_FILE: &str = "marks.recent";
const MARKS_VERSION: u8 = 1;

/// How many records each log of the data directory is known to have committed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Marks {
    pub registry_sequence: u64,
    pub slots: BTreeMap<CellId, SlotMark>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SlotMark {
    pub sequence: u64,
    /// Set when the disk is found stale, and cleared only by a completed catch-up.
    pub is_stale: bool,
    /// Set by the first completed catch-up.
    pub has_served: bool,
}

/// The two files that hold [`Marks`]. Every sequence passed in must be committed.
pub(crate) struct MarkFiles {
    file_system: Arc<dyn FileSystem>,
    recent_file: Box<dyn File>,
    durable: Marks,
}

impl MarkFiles {
    /// Returns the files and the latest marks in them.
    pub fn open(file_system: Arc<dyn FileSystem>) -> Result<(Self, Marks)> {
        let durable = match file_system.read_file(DURABLE_FILE)? {
            Some(bytes) => {
                decode_versioned(MARKS_VERSION, &bytes).ok_or_else(|| FatalError::KeyFile {
                    name: DURABLE_FILE.to_owned(),
                    reason: "it is malformed or has another version".to_owned(),
                })?
            }
            None => Marks::default(),
        };
        let recent_file = match file_system.open_file(RECENT_FILE)? {
            Some(file) => file,
            None => file_system.create_file(RECENT_FILE)?,
        };
        let recent_bytes = recent_file.read_range(0, recent_file.get_length()? as usize)?;
        let files = Self {
            file_system,
            recent_file,
            durable,
        };
        let marks = files
            .decode_recent(&recent_bytes)
            .unwrap_or_else(|| files.durable.clone());
        Ok((files, marks))
    }

    /// Makes `marks` durable if they changed.
    pub fn save_durably(&mut self, marks: &Marks) -> Result<()> {
        if *marks != self.durable {
            self.file_system
                .replace_file(DURABLE_FILE, &encode_versioned(MARKS_VERSION, marks))?;
            self.durable = marks.clone();
        }
        Ok(())
    }

    /// Writes `marks` without a sync.
    pub fn write_recent(&self, marks: &Marks) -> Result<()> {
        let encoded = encode_versioned(MARKS_VERSION, marks);
        let mut bytes = self.compute_checksum(&encoded).to_vec();
        push_item(&mut bytes, &encoded);
        Ok(self.recent_file.write_at(0, &bytes)?)
    }

    /// Returns `None` if the file is torn, or older than the durable marks.
    fn decode_recent(&self, bytes: &[u8]) -> Option<Marks> {
        let (checksum, items) = bytes.split_first_chunk()?;
        let encoded = iterate_items(items)
            .next()
            .filter(|encoded| self.compute_checksum(encoded) == *checksum)?;
        decode_versioned(MARKS_VERSION, encoded)
    }

    /// Covers the durable marks too, because a catch-up can lower a sequence.
    fn compute_checksum(&self, encoded_recent: &[u8]) -> Hash {
        hash_leaf(
            &[
                &encode_versioned(MARKS_VERSION, &self.durable),
                encoded_recent,
            ]
            .concat(),
        )
    }
}

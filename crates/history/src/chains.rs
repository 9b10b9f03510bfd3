//! Chains of final readings with consecutive indices. No other verified reading can lie between two of those,
//! so a chain is complete at any later time, whatever the age of the manifest.

use std::ops::Range;

use pastnet_evidence::Reading;
use pastnet_protocol::get_clock_error_ms;
use serde::{Deserialize, Serialize};

/// Readings that are all final and have a bound on their clock. The default stands for other readings, which end a chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    indices: Range<u64>,
    /// The timestamps that it encloses. Another reading can share that of its first or its last one.
    pub range_ms: Range<u64>,
    first_ms: u64,
    /// The greatest time by which one of its readings was received after its timestamp.
    pub max_delay_ms: u64,
}

impl Chain {
    /// Returns the timestamp and the index of its first and its last reading, or `None` for the default.
    pub(crate) fn get_ends(&self) -> Option<[(u64, u32); 2]> {
        let last_index = self.indices.clone().next_back()?;
        Some([
            (self.first_ms, self.indices.start as u32),
            (self.range_ms.end, last_index as u32),
        ])
    }
}

/// Appends `later` to `chains`, as part of the last one if it continues that.
pub fn append_chain(chains: &mut Vec<Chain>, mut later: Chain) {
    match chains.last_mut() {
        Some(chain) if chain.indices.is_empty() && later.indices.is_empty() => {}
        Some(chain) if !chain.indices.is_empty() && chain.indices.end == later.indices.start => {
            (chain.indices.end, chain.range_ms.end) = (later.indices.end, later.range_ms.end);
            chain.max_delay_ms = chain.max_delay_ms.max(later.max_delay_ms);
        }
        previous => {
            // Nothing precedes a sensor's first reading.
            let is_first = previous.is_none() && later.indices.start == 0;
            later.range_ms.start = if is_first { 0 } else { later.first_ms + 1 };
            chains.push(later);
        }
    }
}

/// Returns the chains of `readings`, which ascend by time and index.
pub fn list_chains(readings: &[Reading]) -> Vec<Chain> {
    let mut chains = Vec::new();
    for reading in readings {
        let (index, time_ms) = (u64::from(reading.index), reading.timestamp_ms);
        let received_ms = u64::from(reading.received_at_s.unwrap_or(0)) * 1000 + 999;
        let chain =
            (reading.is_final() && get_clock_error_ms(&reading.payload).is_some()).then(|| Chain {
                indices: index..index + 1,
                range_ms: time_ms..time_ms,
                first_ms: time_ms,
                max_delay_ms: received_ms.saturating_sub(time_ms),
            });
        append_chain(&mut chains, chain.unwrap_or_default());
    }
    chains
}

//! Chains of final readings with consecutive indices. No other verified reading can lie between two of those,
//! so a chain is complete at any later time, whatever the age of the manifest.

use std::ops::Range;

use pastnet_evidence::Reading;
use serde::{Deserialize, Serialize};

/// A reading's index and timestamp.
type End = (u32, u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    first: End,
    last: End,
    /// The greatest time by which one of its readings was received after its timestamp.
    pub max_delay_ms: u64,
}

impl Chain {
    /// Returns the timestamps that it encloses. Another reading can share that of an end.
    pub fn get_range_ms(&self) -> Range<u64> {
        let start_ms = if self.first.0 == 0 {
            0
        } else {
            self.first.1 + 1
        };
        start_ms.min(self.last.1)..self.last.1
    }
}

/// Appends `later` to `chains`, as part of the last one if it continues that.
pub fn append_chain(chains: &mut Vec<Chain>, later: Chain) {
    match chains.last_mut() {
        Some(chain) if chain.last.0.checked_add(1) == Some(later.first.0) => {
            (chain.last, chain.max_delay_ms) =
                (later.last, chain.max_delay_ms.max(later.max_delay_ms));
        }
        _ => chains.push(later),
    }
}

/// Returns the chains of `readings`, which ascend by time and index.
pub fn list_chains(readings: &[Reading]) -> Vec<Chain> {
    let mut chains = Vec::new();
    for reading in readings.iter().filter(|it| it.is_final()) {
        let (end, received_ms) = (
            (reading.index, reading.timestamp_ms),
            u64::from(reading.received_at_s.unwrap_or(0)) * 1000 + 999,
        );
        let max_delay_ms = received_ms.saturating_sub(reading.timestamp_ms);
        append_chain(
            &mut chains,
            Chain {
                first: end,
                last: end,
                max_delay_ms,
            },
        );
    }
    chains
}

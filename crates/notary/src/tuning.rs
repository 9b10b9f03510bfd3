//! Batching windows, which trade acknowledgement latency against fsyncs, packets and CPU.

use serde::{Deserialize, Serialize};

/// Timing parameters of one station. No value affects safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// An origin sends its batch at wall-clock multiples of this, so that all origins of a cell
    /// share one commit at each notary.
    pub batch_window_ms: u64,
    /// A relay with moderate traffic reads its radio once per window, this long before the end. A
    /// value of at least `batch_window_ms` makes it forward every frame on arrival.
    pub relay_lead_ms: u64,
    /// A batch of at least this many frame bytes is sent without waiting for the window.
    pub early_batch_bytes: usize,
    /// The least time between two early batches.
    pub early_batch_interval_ms: u64,
    /// How long a commit waits for the batches of other origins.
    pub commit_delay_ms: u64,
    /// The least time between two commits.
    pub commit_interval_ms: u64,
    /// A certified reading is compressed in memory once its sensor has one this much later.
    /// Testimony that arrives after that must be fetched in full.
    pub packing_age_ms: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            batch_window_ms: 100,
            relay_lead_ms: 8,
            early_batch_bytes: 1000,
            early_batch_interval_ms: 10,
            commit_delay_ms: 2,
            commit_interval_ms: 10,
            packing_age_ms: 80_000,
        }
    }
}

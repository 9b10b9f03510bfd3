//! Batching windows, which trade acknowledgement latency against fsyncs, packets and CPU.

use pastnet_protocol::CellId;
use serde::{Deserialize, Serialize};

/// Timing parameters and the spool's limits of one station. No value affects safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// An origin sends its batch once in this time. The origins of a cell send together, and so share
    /// one commit at each notary; cells take turns, so that a shared disk sees no bursts.
    pub batch_window_ms: u64,
    /// A batch of at least this many frame bytes is sent without waiting for the window.
    pub early_batch_bytes: usize,
    /// The least time between two early batches.
    pub early_batch_interval_ms: u64,
    /// How long a commit waits for the batches of other origins, if several have sent any lately.
    pub commit_delay_ms: u64,
    /// The least time between two commits.
    pub commit_interval_ms: u64,
    /// The time between testimonies while old readings need this notary's vouch for their
    /// certificates, as they do when another slot fails. See `journal/tail-latency.md`.
    pub urgent_testimony_interval_ms: u64,
    /// A certified reading is compressed in memory once its sensor has one this much later.
    /// Testimony that arrives after that must be fetched in full.
    pub packing_age_ms: u64,
    /// A proposal up to this size is sent whole, and a larger one as an outline.
    pub max_whole_proposal_bytes: usize,
    /// A stale disk copies the seals of this much recent time before it votes, and the others afterwards.
    pub recent_history_ms: u64,
    /// The least pause after each answer of a peer about the old seals. An answer has up to 32 KiB of a seal.
    pub history_pause_ms: u64,
    /// The relay's spool may take this share of the space that the disk's other files leave.
    pub spool_disk_percent: u8,
    /// A further limit of the spool's size.
    pub max_spool_bytes: Option<u64>,
    /// False sends a long spool through the origins, as whole frames. That takes several times the bytes,
    /// and halts at the holes of a lost relay. Turn it off only to compare. See `journal/stretches.md`.
    pub drains_in_stretches: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            batch_window_ms: 1000,
            early_batch_bytes: 8000,
            early_batch_interval_ms: 10,
            commit_delay_ms: 2,
            commit_interval_ms: 10,
            urgent_testimony_interval_ms: 1000,
            packing_age_ms: 80_000,
            max_whole_proposal_bytes: 8192,
            recent_history_ms: 3_600_000,
            history_pause_ms: 0,
            spool_disk_percent: 50,
            max_spool_bytes: None,
            drains_in_stretches: true,
        }
    }
}

impl Tuning {
    /// Returns the time from `wall_ms` to the end of the present batch window of `cell`.
    pub(crate) fn compute_window_delay_ms(&self, cell: CellId, wall_ms: u64) -> u64 {
        compute_delay_ms(cell, wall_ms, self.batch_window_ms)
    }

    /// Returns the time from `wall_ms` to the next run of a periodic task of `cell`. The task runs at
    /// the end of a batch window, to share its wake-up and its commit, and at other times than in
    /// other cells.
    pub(crate) fn compute_task_delay_ms(
        &self,
        cell: CellId,
        wall_ms: u64,
        interval_ms: u64,
    ) -> u64 {
        let delay_ms = compute_delay_ms(cell, wall_ms, interval_ms) - 1;
        delay_ms + self.compute_window_delay_ms(cell, wall_ms.saturating_add(delay_ms))
    }
}

/// Returns an offset below `interval_ms`. Fibonacci hashing spreads consecutive cells evenly.
pub(crate) fn compute_cell_offset_ms(cell: CellId, interval_ms: u64) -> u64 {
    let fraction = u32::from(cell.0).wrapping_mul(0x9E37_79B9);
    ((u128::from(fraction) * u128::from(interval_ms)) >> 32) as u64
}

/// Returns the time, at least 1 ms, until the wall clock is the offset of `cell` past a multiple of `interval_ms`.
fn compute_delay_ms(cell: CellId, wall_ms: u64, interval_ms: u64) -> u64 {
    let offset_ms = compute_cell_offset_ms(cell, interval_ms);
    let interval_ms = interval_ms.max(1);
    interval_ms - wall_ms.saturating_sub(offset_ms) % interval_ms
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tasks_run_once_per_interval_at_the_end_of_a_window() {
        let tuning = Tuning {
            batch_window_ms: 110,
            ..Tuning::default()
        };
        let mut first_times_ms = std::collections::BTreeSet::new();
        for cell in (0..10).map(CellId) {
            let mut wall_ms = 1_000_000;
            for run_index in 0..100 {
                wall_ms += tuning.compute_task_delay_ms(cell, wall_ms, 5000);
                assert_eq!(tuning.compute_window_delay_ms(cell, wall_ms - 1), 1);
                assert!(run_index > 0 || first_times_ms.insert(wall_ms / 110));
            }
            assert!((1_495_000..=1_500_110).contains(&wall_ms), "{wall_ms}");
        }
    }
}

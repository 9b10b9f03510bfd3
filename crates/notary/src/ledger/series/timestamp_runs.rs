//! Limits the certified readings of one timestamp, because no page of a read can end between them.
//!
//! A notary never vouches for two readings with one timestamp whose indices are far apart. Any two
//! certificates share an honest notary, so the limit holds for the cell.

use pastnet_protocol::SensorId;

use super::Series;
use crate::ledger::closed::ClosedRange;
use crate::ledger::row::Row;
use crate::ledger::{Ledger, Rules};

/// The most indices that the readings of one timestamp may span: at most 4 MB in seals.
pub(super) const MAX_RUN_INDICES: u32 = 16_384;

/// For each timestamp at an end of a closed range, the least and greatest sealed index that has it.
/// Ascending. An open index can have no other sealed timestamp.
#[derive(Clone, Default)]
pub(super) struct SealedRuns(Vec<ClosedRange>);

impl SealedRuns {
    /// Adds `run`, whose two timestamps are equal.
    pub fn insert(&mut self, run: ClosedRange) {
        match self.find_run(run.first_ms) {
            Ok(offset) => {
                let known = &mut self.0[offset];
                known.first_index = known.first_index.min(run.first_index);
                known.last_index = known.last_index.max(run.last_index);
            }
            Err(offset) => self.0.insert(offset, run),
        }
    }

    /// Drops the runs whose timestamp is at no end of the `closed` ranges.
    pub fn retain_edges(&mut self, closed: &[ClosedRange]) {
        self.0.retain(|run| {
            (closed.get(closed.partition_point(|range| range.last_ms < run.first_ms)))
                .is_some_and(|range| [range.first_ms, range.last_ms].contains(&run.first_ms))
        });
    }

    fn find_run(&self, timestamp_ms: u64) -> Result<usize, usize> {
        (self.0).binary_search_by_key(&timestamp_ms, |run| run.first_ms)
    }
}

impl Ledger {
    /// Restores a result of [`Series::list_sealed_runs`].
    pub fn restore_sealed_runs(&mut self, sensor: SensorId, runs: &[ClosedRange]) {
        self.update_series(sensor, |series, _| {
            runs.iter().for_each(|run| series.sealed_runs.insert(*run))
        });
    }
}

impl Series {
    /// Returns the sealed runs of several indices, for a checkpoint.
    pub fn list_sealed_runs(&self) -> Vec<ClosedRange> {
        let runs = self.sealed_runs.0.iter().copied();
        Vec::from_iter(runs.filter(|run| run.first_index < run.last_index))
    }

    /// Returns true if a binding or sealed reading has the timestamp of `row`, and an index at least
    /// [`MAX_RUN_INDICES`] from it.
    #[inline]
    pub(super) fn exceeds_run_limit(&self, row: &Row, rules: &Rules) -> bool {
        let sealed_ms = self.closed_ranges().last().map_or(0, |range| range.last_ms);
        row.timestamp_ms <= self.last_reading_ms.max(sealed_ms)
            && self.has_distant_equal(row, rules)
    }

    fn has_distant_equal(&self, row: &Row, rules: &Rules) -> bool {
        let is_distant_equal = |index: u32, timestamp_ms| {
            timestamp_ms == row.timestamp_ms && index.abs_diff(row.index) >= MAX_RUN_INDICES
        };
        let has_such_end = |range: &ClosedRange| {
            is_distant_equal(range.first_index, range.first_ms)
                || is_distant_equal(range.last_index, range.last_ms)
        };
        // Binding timestamps ascend with the index, so the nearest distant reading on each side decides.
        let lower_index = row.index.saturating_sub(MAX_RUN_INDICES - 1);
        let upper_index = row.index.saturating_add(MAX_RUN_INDICES);
        let is_binding = |other: &&Row| rules.is_binding(other);
        let lower = (self.rows[..self.find_row_offset(lower_index)].iter()).rfind(is_binding);
        let upper = (self.rows[self.find_row_offset(upper_index)..].iter()).find(is_binding);
        let run = self.sealed_runs.find_run(row.timestamp_ms);
        (lower.into_iter().chain(upper))
            .any(|other| is_distant_equal(other.index, other.timestamp_ms))
            || run.is_ok_and(|offset| has_such_end(&self.sealed_runs.0[offset]))
            || self.chunks.iter().any(|chunk| has_such_end(&chunk.range))
    }
}

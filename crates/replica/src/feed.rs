//! Which rows of a cell a client of the change feed lacks.
//!
//! A [`CellCursor`] of this process is an exact time in the series' change histories. One of an earlier process
//! or of another gateway is compared by its as-of time: what this replica logged well before that time,
//! a quorum had listed, so the client has it. A record's effects are therefore logged once `q` slots name it.

use std::ops::Range;
use std::sync::LazyLock;

use pastnet_client::rows::intersect_ranges;
use pastnet_protocol::SensorId;
use serde::{Deserialize, Serialize};

use crate::change_history::ChangedRange;
use crate::series::Series;
use crate::snapshot::Snapshot;

/// Covers the differences of the stations' clocks, the life of a proof, and the time until every slot
/// lists what one does.
const FOREIGN_MARK_MARGIN_MS: u64 = 60_000;

/// The `process_id` of a mark that is exact for no process.
const NO_PROCESS_ID: ProcessId = [0; 6];

static PROCESS_ID: LazyLock<ProcessId> = LazyLock::new(rand::random);

/// Identifies one run of one gateway.
pub type ProcessId = [u8; 6];

pub fn get_process_id() -> ProcessId {
    *PROCESS_ID
}

/// A state of the replica of one cell.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CellCursor {
    process_id: ProcessId,
    logged_until_ms: u64,
    /// The time as of which the selected rows were complete, or 0.
    pub as_of_ms: u64,
}

impl CellCursor {
    /// The mark of a copy in which any row may be wrong.
    pub const UNKNOWN: Self = Self {
        process_id: NO_PROCESS_ID,
        logged_until_ms: 0,
        as_of_ms: 0,
    };

    pub fn is_foreign(&self) -> bool {
        self.process_id != *PROCESS_ID
    }

    /// Returns the mark of a copy with some rows of each of two processes' states.
    pub fn merge(&self, other: &Self) -> Self {
        Self {
            as_of_ms: self.as_of_ms.min(other.as_of_ms),
            ..Self::UNKNOWN
        }
    }
}

/// How the rows of one sensor may differ from those at a [`CellCursor`].
#[derive(Default)]
pub struct SensorChanges {
    /// Ascending and disjoint.
    pub ranges: Vec<ChangedRange>,
    /// From this timestamp on, the rows outside `ranges` differ only in that they are `tainted` now.
    pub tainted_from_ms: Option<u64>,
}

/// Iterates over the parts of `expiry_ms` that can have a pending reading and are not followed. Time alone
/// changes its verdict, so no change is logged.
fn list_expired_ranges<'a>(
    series: &'a Series,
    expiry_ms: &'a Range<u64>,
) -> impl Iterator<Item = Range<u64>> + 'a {
    let gaps_ms = (series.gaps_ms.overlapping(expiry_ms)).map(|it| intersect_ranges(it, expiry_ms));
    gaps_ms.flat_map(|gap_ms| {
        (series.irregular_ms.overlapping(gap_ms.clone()))
            .map(move |it| intersect_ranges(it, &gap_ms))
    })
}

impl Snapshot<'_> {
    /// Returns whether `q` slots have named all records that affect the sensors that `is_needed` accepts.
    pub fn are_records_acknowledged(&self, is_needed: impl Fn(&SensorId) -> bool) -> bool {
        !(self.cell.lock_state().unacknowledged_sensors.iter()).any(is_needed)
    }

    /// Returns the snapshot's state. Its `as_of_ms` is 0 while the follower has yet to deliver some rows of
    /// `sensors`, which ascend, from `from_ms` on.
    pub fn create_mark(&self, sensors: &[SensorId], from_ms: u64) -> CellCursor {
        let state = self.cell.lock_state();
        let mut as_of_ms = self.proof.map_or(0, |proof| proof.as_of_ms);
        for sensor in sensors {
            let series = state.series.get(*sensor);
            if series.is_none_or(|series| {
                series
                    .list_awaited_ranges()
                    .any(|range_ms| range_ms.end > from_ms)
            }) {
                as_of_ms = 0;
            }
        }
        let is_selected = |(sensor, _): &(&SensorId, _)| sensors.binary_search(sensor).is_ok();
        for (_, ranges) in state.lagging.iter().filter(is_selected) {
            for (_, proof) in ranges.iter().filter(|(range_ms, _)| range_ms.end > from_ms) {
                as_of_ms = as_of_ms.min(proof.map_or(0, |proof| proof.as_of_ms));
            }
        }
        CellCursor {
            process_id: *PROCESS_ID,
            logged_until_ms: self.logged_until_ms,
            as_of_ms,
        }
    }

    /// Returns the time as of which the replica has the rows that default output omits, or 0.
    pub fn get_omitted_rows_as_of_ms(&self) -> u64 {
        self.cell.lock_state().omitted_rows_as_of_ms
    }

    /// Returns the timestamps whose `witness_retention` ends between `mark` and the snapshot.
    fn get_expiry_range_ms(&self, mark: &CellCursor) -> Range<u64> {
        let retention_ms = self.registry.parameters().witness_retention_ms;
        let as_of_ms = self.proof.map_or(mark.as_of_ms, |proof| proof.as_of_ms);
        let [first_ms, second_ms] =
            [mark.as_of_ms, as_of_ms].map(|it| it.saturating_sub(retention_ms));
        first_ms.min(second_ms)..first_ms.max(second_ms)
    }

    /// Returns those of `sensors` for which [`Self::list_changes`] may return a range. One pass under one
    /// lock lets the processor overlap the cache misses.
    pub fn list_changed_sensors(&self, sensors: &[SensorId], mark: &CellCursor) -> Vec<SensorId> {
        if mark.is_foreign() {
            return sensors.to_vec();
        }
        let state = self.cell.lock_state();
        let expiry_ms = self.get_expiry_range_ms(mark);
        if state.logged_until_ms == mark.logged_until_ms && expiry_ms.is_empty() {
            return Vec::new();
        }
        let has_changed = |sensor: &SensorId| {
            (state.series.get(*sensor)).is_some_and(|series| {
                series.get_last_logged_ms() > mark.logged_until_ms
                    || list_expired_ranges(series, &expiry_ms).next().is_some()
            })
        };
        sensors.iter().copied().filter(has_changed).collect()
    }

    /// Returns how the rows of `sensor` from `from_ms` on may differ from what they were at `mark`. Without
    /// `accepts_taint`, all of that is in the ranges.
    pub fn list_changes(
        &self,
        (sensor, from_ms): (SensorId, u64),
        mark: &CellCursor,
        accepts_taint: bool,
    ) -> SensorChanges {
        let state = self.cell.lock_state();
        let Some(series) = state.series.get(sensor) else {
            return SensorChanges::default();
        };
        let after_ms = match mark.is_foreign() {
            true => mark.as_of_ms.saturating_sub(FOREIGN_MARK_MARGIN_MS),
            false => mark.logged_until_ms,
        };
        let mut changes = Vec::from_iter(series.list_changes(after_ms));
        let expiry_ms = self.get_expiry_range_ms(mark);
        changes.extend(list_expired_ranges(series, &expiry_ms).map(ChangedRange::new_removal));
        let mut tainted_from_ms = series.find_tainted_from_ms(after_ms);
        if let Some(logged_ms) = tainted_from_ms {
            // The series can have a later record than the snapshot, or the declaration has been withdrawn.
            let compromise_ms =
                (self.registry.get_compromise_time_ms(sensor)).filter(|_| accepts_taint);
            changes.push(ChangedRange::new_removal(
                logged_ms..compromise_ms.unwrap_or(u64::MAX),
            ));
            tainted_from_ms = compromise_ms.map(|time_ms| time_ms.max(logged_ms).max(from_ms));
        }
        if mark.is_foreign() {
            // The other gateway may have shown a row without a certificate that this one never had.
            changes.retain(|changed| !changed.range_ms.is_empty());
            for changed in &mut changes {
                let Range { start, end } = changed.range_ms;
                *changed =
                    ChangedRange::new_removal(start.saturating_sub(1)..end.saturating_add(1));
            }
            let open_ranges_ms = series.open_ranges.iter().map(|open| open.range_ms.clone());
            changes.extend(open_ranges_ms.map(ChangedRange::new_removal));
        }
        for changed in &mut changes {
            changed.range_ms.start = changed.range_ms.start.max(from_ms);
        }
        changes.retain(|changed| !changed.range_ms.is_empty());
        changes.sort_by_key(|changed| changed.range_ms.start);
        changes.dedup_by(|later, earlier| {
            let is_merged = later.range_ms.start <= earlier.range_ms.end;
            if is_merged {
                earlier.range_ms.end = earlier.range_ms.end.max(later.range_ms.end);
                earlier.has_removal |= later.has_removal;
            }
            is_merged
        });
        SensorChanges {
            ranges: changes,
            tainted_from_ms,
        }
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::VerdictContext;
    use pastnet_evidence::test_support::{SENSOR, START_MS};

    use super::*;
    use crate::read::tests::{create_cell, create_proof};
    use crate::series::tests::create_facts;

    #[test]
    fn an_expiry_in_a_released_range_is_a_change() {
        let directory = tempfile::tempdir().unwrap();
        let cell = create_cell(directory.path());
        let registry = cell.apply_records();
        let (context, range_ms) = (
            VerdictContext::new(&registry, SENSOR, START_MS),
            0..u64::MAX,
        );
        {
            let mut state = cell.lock_state();
            let series = state.edit_series(SENSOR).unwrap();
            let pending = create_facts(0, START_MS, 1);
            let open_ms = std::slice::from_ref(&range_ms);
            series.apply_update((1, &context), (&range_ms, None), &[&pending], open_ms);
            series.release_range(&context, &range_ms);
        }
        let list_changes = |from_ms: u64, to_ms: u64| {
            let [earlier, later] =
                [from_ms, to_ms].map(|time_ms| cell.create_snapshot(Some(create_proof(time_ms))));
            let mark = earlier.create_mark(&[SENSOR], 0);
            let sensors = later.list_changed_sensors(&[SENSOR], &mark).into_iter();
            Vec::from_iter(sensors.flat_map(|it| later.list_changes((it, 0), &mark, false).ranges))
        };
        let expiry_ms = START_MS + registry.parameters().witness_retention_ms;
        assert_eq!(list_changes(START_MS, expiry_ms), []);
        let expected = [ChangedRange::new_removal(START_MS..START_MS + 1)];
        assert_eq!(list_changes(expiry_ms, expiry_ms + 1), expected);
        assert_eq!(list_changes(expiry_ms + 1, expiry_ms + 1000), []);
    }
}

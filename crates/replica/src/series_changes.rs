//! Which rows of a series have changed since any time, and which of those a record can change.

use std::ops::Range;

use pastnet_evidence::Registry;
use pastnet_protocol::SensorId;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::captures::Captures;
use crate::change_history::{ChangeHistory, ChangedRange};
use crate::dependencies::{RecordDependencies, UNCERTIFIED_MS};
use crate::series::Series;

/// The records that apply to one sensor.
pub struct SensorRecords<'a> {
    pub dependencies: RecordDependencies,
    pub declarations: RecordDependencies,
    pub compromise_ms: Option<u64>,
    pub captures: &'a Captures,
}

impl<'a> SensorRecords<'a> {
    pub fn new(
        registry: &Registry,
        (cell_dependencies, captures): (&RecordDependencies, &'a Captures),
        sensor: SensorId,
    ) -> Self {
        Self {
            dependencies: cell_dependencies.extend_to_sensor(registry, sensor),
            declarations: RecordDependencies::from_declarations(registry, sensor),
            compromise_ms: registry.get_compromise_time_ms(sensor),
            captures,
        }
    }
}

/// The closed readings that new records can affect.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecordEffects {
    /// Any column of these may differ.
    pub changed_ms: RangeSet<u64>,
    /// From this time on they are tainted now.
    pub tainted_from_ms: Option<u64>,
}

/// The effects that have been logged. They span years, so they do not merge with a series' other changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecordChanges {
    changed: ChangeHistory,
    tainted: ChangeHistory,
}

impl Series {
    /// Adopts `records`, and logs the rows that may differ under them. Returns those, if the records are new.
    pub fn set_records(
        &mut self,
        now_ms: u64,
        records: SensorRecords<'_>,
    ) -> Option<RecordEffects> {
        let captured_ms = (records.captures).list_changes(&self.captures, self.max_delay_ms, false);
        self.captures.clone_from(records.captures);
        let difference_ms = (self
            .dependencies
            .find_first_difference_ms(&records.dependencies))
        .or((!captured_ms.is_empty()).then_some(UNCERTIFIED_MS))?;
        let [old, new] = [&self.dependencies, &records.dependencies]
            .map(|dependencies| dependencies.remove_declarations(&records.declarations));
        let other_ms = old.find_first_difference_ms(&new).unwrap_or(UNCERTIFIED_MS);
        let compromise_ms = records.compromise_ms.unwrap_or(u64::MAX);
        let mut effects = RecordEffects {
            changed_ms: captured_ms,
            tainted_from_ms: (records.compromise_ms.filter(|_| difference_ms < other_ms))
                .map(|time_ms| time_ms.max(difference_ms)),
        };
        for (term_ms, to_ms) in [(difference_ms, compromise_ms), (other_ms, u64::MAX)] {
            let from_ms = term_ms.saturating_sub(self.max_delay_ms);
            if term_ms != UNCERTIFIED_MS && from_ms < to_ms {
                effects.changed_ms.insert(from_ms..to_ms);
            }
        }
        self.dependencies = records.dependencies;
        self.log_record_effects(now_ms, &effects);
        let unacknowledged = self.unacknowledged_effects.get_or_insert_default();
        (unacknowledged.changed_ms).extend(effects.changed_ms.iter().cloned());
        let times_ms = [unacknowledged.tainted_from_ms, effects.tainted_from_ms];
        unacknowledged.tainted_from_ms = times_ms.into_iter().flatten().min();
        Some(effects)
    }

    pub fn is_dependencies_acknowledged(&self) -> bool {
        self.unacknowledged_from_ms.is_none() && self.unacknowledged_effects.is_none()
    }

    /// Logs the effects of the new records again, now that `q` slots name them. Until now, another
    /// gateway could have had a proof without them.
    pub fn acknowledge_dependencies(&mut self, now_ms: u64) {
        if let Some(from_ms) = self.unacknowledged_from_ms.take() {
            self.log_change(
                now_ms,
                from_ms.saturating_sub(self.max_delay_ms)..u64::MAX,
                true,
            );
        }
        if let Some(effects) = self.unacknowledged_effects.take() {
            self.log_record_effects(now_ms, &effects);
        }
    }

    fn log_record_effects(&mut self, now_ms: u64, effects: &RecordEffects) {
        (self.records_logged_ms, self.found_latest) = (now_ms, None);
        for range_ms in effects.changed_ms.iter().cloned() {
            let history = &mut self.record_changes.get_or_insert_default().changed;
            history.add_change(now_ms, ChangedRange::new_removal(range_ms));
        }
        if let Some(from_ms) = effects.tainted_from_ms {
            let history = &mut self.record_changes.get_or_insert_default().tainted;
            history.add_change(now_ms, ChangedRange::new_removal(from_ms..u64::MAX));
        }
        let open_ranges = (self.open_ranges.iter())
            .filter(|open| open.get_run().is_some_and(|run| run.get_size_bytes() > 0));
        for range_ms in Vec::from_iter(open_ranges.map(|open| open.range_ms.clone())) {
            self.log_change(now_ms, range_ms, true);
        }
    }

    pub fn get_last_logged_ms(&self) -> u64 {
        self.changes
            .get_last_logged_ms()
            .max(self.records_logged_ms)
    }

    /// Iterates over ranges that cover every change that was logged after `after_ms`, apart from
    /// [`Self::find_tainted_from_ms`]. They can overlap.
    pub fn list_changes(&self, after_ms: u64) -> impl Iterator<Item = ChangedRange> {
        let irregular_ms =
            (self.irregular_ms.iter()).filter(move |_| self.records_logged_ms > after_ms);
        let histories = self.record_changes.iter().map(|own| &own.changed);
        (histories.chain([&self.changes]))
            .flat_map(move |history| history.list_changes(after_ms))
            .chain(irregular_ms.cloned().map(ChangedRange::new_removal))
    }

    /// Returns the timestamp from which declarations that were logged after `after_ms` have tainted the rows.
    pub fn find_tainted_from_ms(&self, after_ms: u64) -> Option<u64> {
        let changes = self.record_changes.as_ref()?.tainted.list_changes(after_ms);
        changes.map(|changed| changed.range_ms.start).min()
    }
}

/// Merges the ranges of `ranges_ms` that are nearest to each other until at most `max_count` remain.
pub fn limit_range_count(ranges_ms: &mut RangeSet<u64>, max_count: usize) {
    if ranges_ms.len() > max_count {
        let (first, last) = (ranges_ms.first(), ranges_ms.last());
        let hull_ms = first.map_or(0, |own| own.start)..last.map_or(0, |own| own.end);
        let mut gaps_ms: Vec<Range<u64>> = ranges_ms.gaps(&hull_ms).collect();
        gaps_ms.sort_by_key(|gap_ms| gap_ms.end - gap_ms.start);
        gaps_ms.truncate(ranges_ms.len() - max_count * 3 / 4);
        ranges_ms.extend(gaps_ms);
    }
}

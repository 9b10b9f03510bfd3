//! Decides which spooled blocks an origin passes on: those that the ledger has the space for, and as a
//! substitute some whose link tags it cannot check.

use pastnet_evidence::SlotId;
use pastnet_protocol::{BlockRef, SensorId};

use crate::backlog::BACKLOG_AGE_MS;
use crate::ledger::quota::{MAX_PER_SENSOR, StrandedRows};
use crate::ledger::{Ledger, Row, Series, Source, flag};

/// A sensor whose next reading is this many sample periods late counts as silent.
const SILENCE_PERIODS: u64 = 2;
/// A row that has no certificate after this time lies beside a hole.
const STRANDED_AFTER_S: u64 = 15;
/// The stranded rows that a sensor may have while the cell has not too many.
const RESERVED_STRANDED_ROWS: u32 = 32;
/// A sensor with more stranded vouches is halted by itself, and may be stolen, so it halts no other.
const MAX_COUNTED_SENSOR_VOUCHES: u32 = 2048;
/// Three quarters of the limits of [`super::admission`].
const MAX_BACKLOG_ROWS: usize = 1_500_000;
const MAX_BACKLOG_CLOSED_RANGES: usize = 3072;
/// The farthest that a block in a hole lies from the rows beside it.
const MAX_HOLE_LENGTH: u32 = 64;

/// What to do with a block whose link tag nobody can check.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OrphanAction {
    Store,
    /// The sensor may still send an authentic block for its index, or this slot's quota is used up.
    Defer,
    /// This slot has passed on another block for its index, or too many other witnesses of a binding reading.
    Refuse,
    /// All that it can witness is certified, or it is out of order or dated in the future.
    Discard,
}

impl Series {
    pub(super) fn has_backlog_range_capacity(&self) -> bool {
        self.closed_ranges().len() < MAX_BACKLOG_CLOSED_RANGES
    }
}

impl Ledger {
    /// Returns how many whole quarters of its quota for `sensor` the `origin` has used.
    pub fn count_candidate_quarters(&self, sensor: SensorId, origin: SlotId) -> u32 {
        (self.get_series(sensor)).map_or(0, |series| {
            4 * series.usage.count_candidates(origin) / MAX_PER_SENSOR
        })
    }

    pub(super) fn has_backlog_row_capacity(&self) -> bool {
        self.state.count_limited_rows() < MAX_BACKLOG_ROWS
    }

    /// Returns, in ascending order, the sensors whose backlogs must not advance because of their holes.
    ///
    /// The rows beside a hole stay in memory until a relay delivers the missing block, which may be days
    /// later. At the ledger's limits that block would be refused too, as would fresh ones. So the sensors
    /// with holes halt at half of a quota, and all sensors at three quarters.
    pub fn list_halted_sensors(&self, wall_ms: u64) -> Vec<SensorId> {
        let (rules, quotas) = (self.rules(), &self.state.quotas);
        let is_old = |row: &&Row| u64::from(row.stored_s) + STRANDED_AFTER_S <= wall_ms / 1000;
        // No other station can add such rows without the sensor's keys.
        let count_stranded_rows = |series: &Series| {
            let mut counts = StrandedRows::default();
            for row in series.rows.iter().filter(is_old) {
                counts.vouches += u32::from(row.is_open_vouch(rules.quorum));
                counts.candidates += u32::from(
                    row.has(flag::USES_QUOTA) && row.source == Source::Origin(rules.slot),
                );
            }
            counts
        };
        let is_cell_full = !self.has_backlog_row_capacity();
        let is_cell_used = is_cell_full || quotas.get_used_rows(rules.slot).count_quarters() >= 2;
        let counts = Vec::from_iter(self.series.iter().map(|series| {
            match is_cell_used || series.usage.count_candidates(rules.slot) >= MAX_PER_SENSOR / 2 {
                true => count_stranded_rows(series),
                false => StrandedRows::default(),
            }
        }));
        let count_quarters = |max_vouches| {
            let counted = counts.iter().filter(|counts| counts.vouches <= max_vouches);
            let total = StrandedRows {
                vouches: counted.clone().map(|counts| counts.vouches).sum(),
                candidates: counted.map(|counts| counts.candidates).sum(),
            };
            total.count_quarters()
        };
        let halts_some = is_cell_full || count_quarters(u32::MAX) >= 2;
        let halts_all = count_quarters(MAX_COUNTED_SENSOR_VOUCHES) >= 3;
        let is_halted = |(series, counts): &(&Series, &StrandedRows)| {
            halts_all
                || (halts_some && counts.vouches + counts.candidates > RESERVED_STRANDED_ROWS)
                || counts.candidates >= MAX_PER_SENSOR / 2
                || !series.has_backlog_range_capacity()
        };
        let halted = self.series.iter().zip(&counts).filter(is_halted);
        Vec::from_iter(halted.map(|(series, _)| series.sensor))
    }

    /// Returns true if a block of `sensor` at `index` belongs to a hole that has stranded rows already.
    /// Stretches leave holes without any, and the blocks beside those would only add some.
    pub fn is_in_hole(&self, sensor: SensorId, index: u32) -> bool {
        let (Some(series), quorum) = (self.get_series(sensor), self.rules().quorum) else {
            return false;
        };
        let is_settled = |index: &u32| {
            series.is_closed(*index)
                || series.has_packed_rows(*index, *index)
                || (series.get_index_rows(*index).iter()).any(|row| row.is_settled(quorum))
        };
        let is_stranded =
            |index: u32| !series.get_index_rows(index).is_empty() && !is_settled(&index);
        if is_settled(&index) {
            return (series.get_first_covered_index(index)..index).any(is_stranded);
        }
        let mut higher = index..=index.saturating_add(MAX_HOLE_LENGTH);
        let lower = (index.saturating_sub(MAX_HOLE_LENGTH)..index).rev();
        (higher.clone().take_while(|it| !is_settled(it))).any(is_stranded)
            || (higher.any(|it| is_settled(&it))
                && lower.take_while(|it| !is_settled(it)).any(is_stranded))
    }

    /// Returns true if `origin` has supplied a block for `index`, and the cell may still need another. That
    /// uses up its limit for the index, so the slots refuse any other block from it.
    pub fn has_competing_block(&self, sensor: SensorId, origin: SlotId, index: u32) -> bool {
        self.get_series(sensor).is_some_and(|series| {
            let rows = series.get_index_rows(index);
            rows.iter().any(|row| row.source == Source::Origin(origin))
                && !(rows.iter()).any(|row| series.is_row_redundant(row, self.rules().quorum))
        })
    }

    /// Returns a copy of the row that excludes every other reading of `sensor` at `index`.
    pub fn find_binding_row(&self, sensor: SensorId, index: u32) -> Option<Row> {
        let view = self.get_series(sensor)?.view_indices(index, index);
        let mut rows = view.get_index_rows(index).iter();
        rows.find(|row| self.rules().is_binding(row)).cloned()
    }

    /// Returns true if an origin has supplied the whole `block`, so that this slot passes it on in repairs.
    pub fn offers_block(&self, sensor: SensorId, block: BlockRef<'_>) -> bool {
        let is_offered = |row: &Row| {
            matches!(row.source, Source::Origin(_))
                && !row.has(flag::PARTIAL)
                && (row.reading(), row.witnesses()) == (block.reading, Some(block.witnesses))
        };
        self.get_series(sensor).is_some_and(|series| {
            (series.get_index_rows(block.reading.index).iter()).any(is_offered)
        })
    }

    /// Returns true if `index` of `sensor` has a row, or is closed.
    pub fn has_index(&self, sensor: SensorId, index: u32) -> bool {
        self.get_series(sensor).is_some_and(|series| {
            series.is_closed(index)
                || series.has_packed_rows(index, index)
                || !series.get_index_rows(index).is_empty()
        })
    }

    /// Admits only a `block` that fills a gap or follows a silent sensor's last one, so that a forger
    /// adds nothing to a series that arrives whole. `wall_ms` must be confirmed.
    ///
    /// If its index has a binding row, `block` must have that reading. Otherwise the result depends on its
    /// payload only together with its witnesses, and only if it `is_comparable`. One that `is_preferred` has a link
    /// tag that no sender without keys can make, so a block of such a sender does not exclude it.
    pub fn classify_orphan(
        &self,
        sensor: SensorId,
        (block, is_comparable, is_preferred): (BlockRef<'_>, bool, bool),
        wall_ms: u64,
    ) -> OrphanAction {
        let (reading, rules) = (block.reading, self.rules());
        let Some(series) = self.get_series(sensor) else {
            return OrphanAction::Discard;
        };
        let view = series.view_indices(reading.index, reading.index);
        let rows = view.get_index_rows(reading.index);
        let binding = rows.iter().find(|row| rules.is_binding(row));
        let is_last = reading.index > series.last_binding_index;
        let (min_ms, max_ms) = series.closed.get_timestamp_bounds(reading.index);
        let min_ms = min_ms.max(series.last_reading_ms * u64::from(is_last));
        let max_ms = max_ms.min(wall_ms + BACKLOG_AGE_MS);
        let silence_ms = BACKLOG_AGE_MS + SILENCE_PERIODS * series.sample_period_ms;
        let is_other_own_row = |row: &&Row| {
            row.source == Source::Repair(rules.slot)
                && !((is_comparable || binding.is_some())
                    && (row.reading(), row.witnesses()) == (reading, Some(block.witnesses)))
        };
        let other_count = rows.iter().filter(is_other_own_row).count();
        match binding {
            Some(row) if view.is_row_redundant(row, rules.quorum) => OrphanAction::Discard,
            Some(_) if other_count >= rules.quorum.k.into() => OrphanAction::Refuse,
            Some(_) => OrphanAction::Store,
            None if series.is_closed(reading.index)
                || !(min_ms..=max_ms).contains(&reading.timestamp_ms) =>
            {
                OrphanAction::Discard
            }
            None if is_last && reading.timestamp_ms + silence_ms > wall_ms => OrphanAction::Defer,
            None if other_count > usize::from(is_preferred) => OrphanAction::Refuse,
            None if !self.has_spare_repair_capacity(rules.slot, sensor) => OrphanAction::Defer,
            None => OrphanAction::Store,
        }
    }
}

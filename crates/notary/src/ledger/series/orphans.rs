//! Decides which spooled blocks an origin passes on: those that the ledger has the space for, and as a
//! substitute some whose link tags it cannot check.

use pastnet_protocol::{ReadingRef, SensorId};

use crate::backlog::BACKLOG_AGE_MS;
use crate::ledger::{Ledger, Row, Source};

/// A sensor whose next reading is this many sample periods late counts as silent.
const SILENCE_PERIODS: u64 = 2;
/// A row that has no certificate after this time lies beside a hole.
const STRANDED_AFTER_S: u64 = 15;
/// The stranded rows that a sensor may have whatever the use of the quotas.
const RESERVED_STRANDED_ROWS: usize = 64;
/// Three quarters of the limits of [`super::admission`].
const MAX_BACKLOG_ROWS: usize = 1_500_000;
const MAX_BACKLOG_CLOSED_RANGES: usize = 3072;
/// A block fills a hole if the ledger has an index at most this far above it.
const MAX_HOLE_LENGTH: u32 = 64;

/// What to do with a block whose link tag nobody can check.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OrphanAction {
    Store,
    /// The sensor may still send an authentic block for its index.
    Defer,
    /// It contradicts a binding reading or is dated in the future, so it can never be vouched for.
    Discard,
}

impl Ledger {
    /// Returns true if the backlog of `sensor` has left so many holes that it must not advance.
    ///
    /// The rows beside a hole stay in memory until a relay delivers the missing block, which may be days
    /// later. At the ledger's limits that block would be refused too, as would fresh ones.
    pub fn has_too_many_holes(&self, sensor: SensorId, wall_ms: u64) -> bool {
        let (Some(series), rules) = (self.get_series(sensor), self.rules()) else {
            return false;
        };
        // No other station can add such a row without the sensor's keys.
        let is_stranded = |row: &&Row| {
            (row.is_open_vouch(rules.quorum)
                || (row.source == Source::Origin(rules.slot) && !row.is_settled(rules.quorum)))
                && u64::from(row.stored_s) + STRANDED_AFTER_S <= wall_ms / 1000
        };
        let is_near_limit = self.row_count() >= MAX_BACKLOG_ROWS
            || (self.state.quotas).is_nearly_exhausted(rules.slot, &series.usage);
        let mut stranded_rows = series.rows.iter().filter(is_stranded);
        series.closed_ranges().len() >= MAX_BACKLOG_CLOSED_RANGES
            || (is_near_limit && stranded_rows.nth(RESERVED_STRANDED_ROWS).is_some())
    }

    /// Returns true if a block of `sensor` at `index` does not advance its backlog.
    pub fn is_in_hole(&self, sensor: SensorId, index: u32) -> bool {
        let last_index = index.saturating_add(MAX_HOLE_LENGTH);
        // A seal leaves the first rows of each closed range in memory.
        self.get_series(sensor).is_some_and(|series| {
            !series.get_rows(index, last_index).is_empty()
                || series.has_packed_rows(index, last_index)
                || series.is_closed(index)
        })
    }

    /// Admits only a `reading` that fills a gap or follows a silent sensor's last one, so that a forger
    /// adds nothing to a series that arrives whole. `wall_ms` must be confirmed.
    pub fn classify_orphan(
        &self,
        sensor: SensorId,
        reading: ReadingRef<'_>,
        wall_ms: u64,
    ) -> OrphanAction {
        let Some(series) = self.get_series(sensor) else {
            return OrphanAction::Discard;
        };
        let view = series.view_indices(reading.index, reading.index);
        let binding =
            (view.get_index_rows(reading.index).iter()).find(|row| self.rules().is_binding(row));
        let is_last = reading.index > series.last_binding_index;
        let (min_ms, max_ms) = series.closed.get_timestamp_bounds(reading.index);
        let min_ms = min_ms.max(series.last_reading_ms * u64::from(is_last));
        let max_ms = max_ms.min(wall_ms + BACKLOG_AGE_MS);
        let silence_ms = BACKLOG_AGE_MS + SILENCE_PERIODS * series.sample_period_ms;
        match binding {
            Some(row) if row.reading() == reading => OrphanAction::Store,
            Some(_) => OrphanAction::Discard,
            None if series.is_closed(reading.index)
                || !(min_ms..=max_ms).contains(&reading.timestamp_ms) =>
            {
                OrphanAction::Discard
            }
            None if is_last && reading.timestamp_ms + silence_ms > wall_ms => OrphanAction::Defer,
            None => OrphanAction::Store,
        }
    }
}

//! Decides which spooled blocks a substitute origin passes on, although it cannot check their link tags.

use pastnet_protocol::{ReadingRef, SensorId};

use crate::backlog::BACKLOG_AGE_MS;
use crate::ledger::Ledger;

/// A sensor whose next reading is this many sample periods late counts as silent.
const SILENCE_PERIODS: u64 = 2;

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

//! What a notary may vouch for while it lacks its old seals. See `docs/internals/catch-up.md`.

use serde::{Deserialize, Serialize};

use super::Series;
use crate::ledger::Ledger;
use crate::ledger::row::{Row, flag};

/// The start of the history that a disk holds completely. The default is the whole history.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Horizon {
    /// The disk holds every seal with a timestamp from this one on, and may lack any other.
    pub from_ms: u64,
    /// By sensor number, an index above all those in the seals that the disk lacks.
    pub floors: Vec<u64>,
    /// True if the station had never served the cell when this refill began.
    pub is_first_refill: bool,
}

impl Ledger {
    pub fn horizon(&self) -> &Horizon {
        &self.state.horizon
    }

    /// Replaces the horizon, and has the windows that the previous one held back evaluated again.
    pub fn set_horizon(&mut self, horizon: Horizon) {
        let previous = std::mem::replace(&mut self.state.horizon, horizon);
        if previous.from_ms > 0 {
            self.resume_all_windows();
        }
    }

    /// Has every window that awaits something other than blocks evaluated again.
    pub(super) fn resume_all_windows(&mut self) {
        for series in &mut self.series {
            series.resume_windows(&mut self.state, 0, u32::MAX);
        }
    }
}

impl Series {
    /// Returns true if `row` can contradict no seal that is missing under `horizon`.
    ///
    /// Such a seal has only earlier timestamps, so it contradicts `row` only with an index that is not lower.
    #[inline]
    pub(super) fn is_above_horizon(&self, row: &Row, horizon: &Horizon) -> bool {
        horizon.from_ms == 0
            || (row.timestamp_ms >= horizon.from_ms && self.is_above_floor(row.index, horizon))
    }

    /// Certified timestamps ascend with the index, so a sealed reading after the horizon is a floor too.
    #[cold]
    fn is_above_floor(&self, index: u32, horizon: &Horizon) -> bool {
        let floor = horizon.floors.get(self.sensor.number() as usize);
        let mut ranges = self.closed_ranges().iter();
        floor.is_none_or(|floor| u64::from(index) >= *floor)
            || (ranges.rfind(|range| range.last_index < index))
                .is_some_and(|range| self.is_sealed_from(range.last_index, horizon.from_ms))
    }

    /// Returns true if a row in memory shows a sealed reading at `index` with a timestamp from `from_ms` on.
    pub fn is_sealed_from(&self, index: u32, from_ms: u64) -> bool {
        let mut rows = self.get_index_rows(index).iter();
        rows.any(|row| row.has(flag::SEALED) && row.timestamp_ms >= from_ms)
    }

    /// Returns the index after the highest closed one, or 0.
    pub fn get_closed_end(&self) -> u64 {
        (self.closed_ranges().last()).map_or(0, |range| u64::from(range.last_index) + 1)
    }
}

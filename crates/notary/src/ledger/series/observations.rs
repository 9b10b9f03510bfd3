//! Keeps what shows a sensor's compromise to this slot, because a seal prunes the rows that showed it.

use pastnet_evidence::CompromiseCause;
use pastnet_protocol::SensorId;

use super::Series;
use crate::ledger::{CellState, Ledger};

/// A compromise, with the `index` and `dated_ms` of its [`pastnet_evidence::Finding`].
pub type Observation = ((SensorId, CompromiseCause), (u32, u64));

impl Ledger {
    /// Returns true if `observation` is the first of its sensor and cause since the last withdrawal.
    /// The caller must then log it.
    pub fn record_observation(&mut self, ((sensor, cause), finding): Observation) -> bool {
        self.update_series(sensor, |series, state| {
            series.record_observation(state, cause, finding)
        }) == Some(true)
    }

    /// Iterates over at most one observation for each sensor and cause. A withdrawal may have cleared it.
    pub fn list_observations(&self) -> impl Iterator<Item = Observation> {
        (self.state.alarms.observations.iter()).map(|(subject, finding)| (*subject, *finding))
    }
}

impl Series {
    /// See [`Ledger::record_observation`].
    pub(super) fn record_observation(
        &self,
        state: &mut CellState,
        cause: CompromiseCause,
        finding: (u32, u64),
    ) -> bool {
        let (observations, subject) = (&mut state.alarms.observations, (self.sensor, cause));
        let is_current = |(_, dated_ms): &(u32, u64)| *dated_ms > self.guesses.cleared_ms;
        let is_first = is_current(&finding) && !observations.get(&subject).is_some_and(is_current);
        if is_first {
            observations.insert(subject, finding);
        }
        is_first
    }
}

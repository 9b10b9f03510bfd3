//! Holds back the spooled frames that would add holes to a ledger which has too many.

use pastnet_protocol::{Frame, SensorId};

use crate::ledger::Ledger;

#[derive(Default)]
pub struct BacklogGate {
    /// The result of [`Ledger::list_halted_sensors`] in the Unix second `updated_s`.
    halted_sensors: Vec<SensorId>,
    updated_s: u64,
}

impl BacklogGate {
    /// Examines `ledger`, at most once a second.
    pub fn update_sensors(&mut self, ledger: &Ledger, wall_ms: u64) {
        if std::mem::replace(&mut self.updated_s, wall_ms / 1000) != self.updated_s {
            self.halted_sensors = ledger.list_halted_sensors(wall_ms);
        }
    }

    /// Returns false if the spooled `frame` must stay at its relay. One that fills a hole never must.
    pub fn admits_frame(&self, ledger: &Ledger, frame: &Frame<'_>) -> bool {
        self.halted_sensors.binary_search(&frame.sensor()).is_err()
            || (frame.first_index()).is_none_or(|index| ledger.is_in_hole(frame.sensor(), index))
    }
}

//! Holds back the spooled frames that would add holes to a ledger which has too many.

use pastnet_evidence::SlotId;
use pastnet_protocol::{Frame, SensorId};

use crate::ledger::Ledger;

/// A slot refuses a spooled frame at this many quarters of its origin's quota for the sensor. The rest is for
/// the blocks that fill holes, and for fresh ones. On a fast link a [`BacklogGate`] closes too late for that.
pub const REFUSAL_QUARTERS: u32 = 3;
/// A member's relay holds its frames back sooner, because the slots' counts differ. Otherwise each deferral
/// by the origin would stop those that fill holes too.
pub const HOLD_QUARTERS: u32 = 1;

/// Returns true if the spooled `frame` fills a hole, or its origin has used less than `quarter_count`.
pub fn has_spooled_capacity(ledger: &Ledger, frame: &Frame<'_>, quarter_count: u32) -> bool {
    ledger.count_candidate_quarters(frame.sensor(), SlotId(frame.origin())) < quarter_count
        || (frame.first_index()).is_none_or(|index| ledger.is_in_hole(frame.sensor(), index))
}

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

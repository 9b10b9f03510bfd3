//! Decides when the radio socket is read.
//!
//! An origin holds frames until the end of its batch window anyway. At a moderate rate a relay
//! therefore reads its socket once per window, shortly before the end, which saves wake-ups at both
//! stations and backhaul packets. At a low rate the timer would fire in vain, and at a high rate
//! origins send early, so then each datagram is read on arrival. See `journal/runtime.md`.

use pastnet_notary::{Now, Tuning};

use crate::report::RadioCounters;

/// The rate is measured over this many batch windows.
const MEASURED_WINDOWS: u64 = 20;
/// With fewer datagrams in that time, they are read on arrival.
const MIN_DATAGRAMS: u64 = MEASURED_WINDOWS / 2;

pub(crate) struct ReadSchedule {
    tuning: Tuning,
    /// The monotonic time and the counters at the start of the present measurement.
    measurement_start: (u64, RadioCounters),
    is_periodic: bool,
    read_at_ms: Option<u64>,
}

impl ReadSchedule {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            measurement_start: Default::default(),
            is_periodic: false,
            read_at_ms: None,
        }
    }

    /// Returns the monotonic time of the next read, or `None` to read on arrival.
    pub fn plan_read(&mut self, now: Now, counters: RadioCounters) -> Option<u64> {
        let Tuning {
            batch_window_ms,
            relay_lead_ms,
            early_batch_bytes,
            ..
        } = self.tuning;
        if relay_lead_ms >= batch_window_ms {
            return None;
        }
        let (start_ms, start) = self.measurement_start;
        let window_count = (now.monotonic_ms - start_ms) / batch_window_ms;
        let is_rate_high = counters.received_bytes - start.received_bytes
            > (window_count + 1).saturating_mul(early_batch_bytes as u64);
        if window_count >= MEASURED_WINDOWS {
            self.is_periodic =
                counters.received_datagrams - start.received_datagrams >= MIN_DATAGRAMS;
            self.measurement_start = (now.monotonic_ms, counters);
        }
        self.is_periodic &= !is_rate_high;
        let delay_ms = batch_window_ms - (now.wall_ms + relay_lead_ms) % batch_window_ms;
        self.read_at_ms = self
            .is_periodic
            .then(|| self.read_at_ms.unwrap_or(now.monotonic_ms + delay_ms));
        self.read_at_ms
    }

    /// Returns true once for each planned read whose time has come.
    pub fn take_due_read(&mut self, now: Now) -> bool {
        self.read_at_ms
            .take_if(|time_ms| *time_ms <= now.monotonic_ms)
            .is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_moderate_rate_is_read_periodically() {
        let tuning = Tuning {
            batch_window_ms: 100,
            relay_lead_ms: 5,
            ..Tuning::default()
        };
        let get_now = |monotonic_ms| Now {
            monotonic_ms,
            wall_ms: monotonic_ms + 30,
        };
        let mut schedule = ReadSchedule::new(tuning);
        let mut counters = RadioCounters::default();
        let mut plan_read = |schedule: &mut ReadSchedule, time_ms, datagram_count| {
            counters.received_datagrams += datagram_count;
            counters.received_bytes += 35 * datagram_count;
            schedule.plan_read(get_now(time_ms), counters)
        };
        assert_eq!(plan_read(&mut schedule, 2000, 3), None);
        assert_eq!(plan_read(&mut schedule, 4000, 30), Some(4065));
        assert!(!schedule.take_due_read(get_now(4064)));
        assert_eq!(
            plan_read(&mut schedule, 4070, 0),
            Some(4065),
            "an overdue read stays due"
        );
        assert!(schedule.take_due_read(get_now(4070)));
        assert_eq!(plan_read(&mut schedule, 4070, 2), Some(4165));
        assert_eq!(
            plan_read(&mut schedule, 4165, 500),
            None,
            "a burst ends periodic reads"
        );
    }
}

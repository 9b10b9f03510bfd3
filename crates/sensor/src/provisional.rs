//! Provisional runs, which hold the tags of readings whose time no ack has proved yet.
//!
//! The blocks of such a reading lack a quorum of tags. Its run has all of them, and is sent only after the ack
//! of a challenge has confirmed the clock. Otherwise the run loses its witnesses. See `journal/provisional-runs.md`.

use pastnet_protocol::ClockError;

use crate::Sensor;
use crate::clock::{Clock, MAX_UNPROVED_ERROR_MS};
use crate::runs::StoredRun;
use crate::sampling::MAX_SAMPLE_DELAY_MS;

/// What a new reading states about its time, and where its tags go.
pub(crate) struct Tagging {
    pub clock_error: ClockError,
    /// The bitmap of the slots that get no tag in a block.
    pub omitted_slots: u16,
    /// Whether the reading's run has the tags of `omitted_slots` too.
    pub is_provisional: bool,
}

impl Sensor {
    /// Chooses the tags of a reading with `timestamp_ms` that is taken at `now`.
    pub(crate) fn choose_tagging(&self, now: u64, timestamp_ms: u64) -> Tagging {
        let (clock, config) = (&self.clock, &self.config);
        let clock_error = clock.get_error(now, timestamp_ms, config);
        let is_dated = clock_error != ClockError::UNKNOWN
            || (self.is_time_proved && clock.is_lower_bound(now, timestamp_ms, config));
        // An ack can confirm only the estimate, and no timestamp that a later time key has forced.
        let is_provisional = (!is_dated || clock.needs_time_proof(config))
            && timestamp_ms.abs_diff(clock.get_estimate_ms(now)) <= MAX_SAMPLE_DELAY_MS
            && !self.is_tampered();
        Tagging {
            clock_error: match clock_error.to_ms() {
                Some(ms) if is_provisional => ClockError::from_ms(ms.max(MAX_UNPROVED_ERROR_MS)),
                _ => clock_error,
            },
            omitted_slots: if is_dated {
                clock.unproven_slots
            } else {
                u16::MAX
            },
            is_provisional,
        }
    }

    /// Runs after each valid ack, which has changed the clock from `previous`.
    pub(crate) fn resolve_provisional_runs(&mut self, now: u64, previous: &Clock) {
        let Some(first_ms) = (self.iter_runs().find(StoredRun::is_provisional))
            .map(|stored| stored.run.first_reading().timestamp_ms)
        else {
            return;
        };
        let estimate_ms = previous.get_estimate_ms(now);
        if !self.clock.needs_synchronization() {
            let age_ms = estimate_ms.saturating_sub(first_ms) + MAX_SAMPLE_DELAY_MS;
            let is_confirmed = (self.clock).confirms_estimate(previous, age_ms, &self.config);
            self.finalize_provisional_runs(is_confirmed);
        } else if (self.clock.get_estimate_ms(now), self.clock.is_known)
            != (estimate_ms, previous.is_known)
        {
            self.finalize_provisional_runs(false);
        }
    }
}

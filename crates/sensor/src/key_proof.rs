//! Proves new keys to the successors before the first reading that depends on them.
//!
//! A successor vouches for a reading from before its first valid witness of the sensor only after
//! `k + 1` other slots have. After `f` rekey messages, the sensor therefore sends a run of one closing
//! block, and pauses until that is acked. The unproved slots are stored, so a restart repeats it.

use crate::Sensor;
use crate::allocation::Storage;
use crate::runs::StoredRun;
use crate::stream::IS_PAUSED;

/// The time from the ack of a key proof until the successors' recorded second has passed on the
/// sensor's clock, which may be ahead.
const KEY_PROOF_DELAY_MS: u64 = 3_000;
/// Without that ack, the pause ends after this time if `k + 1` slots can testify first.
const KEY_PROOF_TIMEOUT_MS: u64 = 30_000;

impl Sensor {
    /// The unproved slots of a state that does not list them. A state that was issued after replacements
    /// has their keys, but each successor still has a rekey message.
    pub(crate) fn get_initial_unproved_slots(&self) -> u16 {
        let (quorum, key_epoch) = (self.config.quorum, self.key_epoch());
        let is_unproved = self.next_index() == 0 && key_epoch >= quorum.f.into();
        let slot_count = u32::from(key_epoch).min(quorum.slot_count() as u32);
        ((1u32 << (slot_count * u32::from(is_unproved))) - 1) as u16
    }

    /// Whether too few slots have proved keys for any new reading to be certified.
    fn lacks_proved_slots(&self) -> bool {
        let quorum = self.config.quorum;
        quorum.slot_count() <= self.unproved_key_slots.count_ones() as usize + usize::from(quorum.k)
    }

    /// Whether the sensor takes no reading, because of a key proof.
    pub(crate) fn awaits_key_proof(&self) -> bool {
        self.stream.has_flag(IS_PAUSED) || self.lacks_proved_slots()
    }

    /// Whether a run that starts now becomes the key proof.
    pub(crate) fn needs_key_proof_run(&self) -> bool {
        self.unproved_key_slots != 0
            && self.clock.is_known
            && self.clock.unproven_slots == 0
            && !self
                .iter_runs()
                .any(|stored| StoredRun::proves_keys(&stored))
    }

    /// Records the new keys of `slot`. No run spans them, and the windows that do are distrusted.
    pub(crate) fn record_new_keys(&mut self, slot: u8) {
        // An unused sensor does not know which slots its key epoch stands for, so each message counts.
        self.unproved_key_slots |= 1 << slot | self.get_initial_unproved_slots();
        self.close_run();
        self.revoke_key_proof_run();
        self.distrust_windows(self.next_index());
    }

    /// Runs after each ack. `was_waiting` is true if the sensor took no readings before it.
    pub(crate) fn advance_key_proof(
        &mut self,
        now: u64,
        was_waiting: bool,
        had_unproved_slots: bool,
    ) {
        if !self.clock.is_known || self.is_tampered() {
            return;
        }
        if self.unproved_key_slots.count_ones() >= self.config.quorum.f.into() && was_waiting {
            if !self.stream.has_flag(IS_PAUSED) {
                self.pause_readings(now, KEY_PROOF_TIMEOUT_MS);
            }
            self.emit_key_proof(now);
        } else if self.unproved_key_slots == 0 && had_unproved_slots && was_waiting {
            self.pause_readings(
                now,
                u64::from(self.config.clock_tolerance_ms) + KEY_PROOF_DELAY_MS,
            );
        }
    }

    /// Appends the run of the key proof if that is due. It may have to wait for space or for a time key.
    pub(crate) fn emit_key_proof(&mut self, now: u64) {
        let estimate_ms = self.clock.get_estimate_ms(now);
        if !(self.awaits_key_proof() && self.needs_key_proof_run())
            || (self.config.erases_keys_ahead && estimate_ms < self.get_earliest_timestamp_ms())
            || self.is_exhausted()
            || self.is_tampered()
        {
            return;
        }
        self.close_run();
        if self
            .append_block(now, estimate_ms, &[], Storage::Retained)
            .is_ok()
        {
            self.open_block_count = self.open_block_count.saturating_sub(1);
            self.close_run();
            self.distrust_windows(self.next_index() - 1);
            self.is_ack_urgent = true;
        }
    }

    /// During a pause, `next_sample_ms` is the time of its end.
    fn pause_readings(&mut self, now: u64, duration_ms: u64) {
        self.stream.set_flag(IS_PAUSED, true);
        self.next_sample_ms = self.clock.get_estimate_ms(now) + duration_ms;
    }

    /// The local time at which the pause ends.
    pub(crate) fn get_pause_timeout(&self) -> u64 {
        match self.stream.has_flag(IS_PAUSED) {
            true => self.clock.to_local_time(self.next_sample_ms),
            false => u64::MAX,
        }
    }

    pub(crate) fn advance_pause(&mut self, now: u64) {
        if self.get_pause_timeout() <= now {
            self.stream.set_flag(IS_PAUSED, false);
            self.schedule_sample(self.clock.get_estimate_ms(now));
        }
    }
}

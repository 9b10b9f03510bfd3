//! Clock discipline: an interval that contains the true time, and an estimate inside it.
//!
//! Any valid ack proves that the stated time has come. Only the ack of a frame with a challenge
//! also proves that it is recent: a captured origin can predict other frames and collect their
//! shares in advance.

use pastnet_protocol::{ClockError, MAX_SLOTS};

use crate::SensorConfig;

/// A frame carries a challenge this often, which bounds how far drift widens the upper bound.
const CHALLENGE_INTERVAL_MS: u64 = 600_000;
/// The least clock error that a verdict gives to a reading with [`ClockError::UNKNOWN`].
const MAX_UNKNOWN_LEAD_MS: i64 = 65_536;
/// A sensor without a clock waits at least this long for one.
pub(crate) const SYNCHRONIZATION_WAIT_MS: u32 = 480_000;

/// All offsets are Unix milliseconds minus the local monotonic time.
#[derive(Clone, Copy)]
#[repr(Rust, packed)]
pub(crate) struct Clock {
    estimate_offset: i64,
    lower_offset: i64,
    upper_offset: i64,
    /// The local time at which the bounds were last narrowed. While they are not valid, the local
    /// time at which the wait for them ends, or 0 once it has.
    updated_at: u64,
    /// The local time from which frames carry a challenge. 0 asks for one even without a block.
    challenge_at: u64,
    /// Whether the bounds are valid. Otherwise the estimate is a lower bound on the time.
    pub is_known: bool,
    /// The bitmap of the slots that get no tags until an ack has replaced the bounds, which retired keys
    /// may have forged. If the bounds are false, fewer than `f` of the other slots are honest members.
    pub unproven_slots: u16,
}

impl Clock {
    /// A clock that only knows that the time at `now` is at least `earliest_ms`.
    pub const fn new_unknown(now: u64, earliest_ms: u64) -> Self {
        Self {
            estimate_offset: earliest_ms as i64 - now as i64,
            lower_offset: 0,
            upper_offset: 0,
            updated_at: now + SYNCHRONIZATION_WAIT_MS as u64,
            challenge_at: 0,
            is_known: false,
            unproven_slots: 0,
        }
    }

    /// A clock that shows `wall_ms` at `now`, with an error of at most `uncertainty_ms`.
    pub fn new_known(now: u64, wall_ms: u64, uncertainty_ms: u32) -> Self {
        let offset = wall_ms as i64 - now as i64;
        Self {
            estimate_offset: offset,
            lower_offset: offset - i64::from(uncertainty_ms),
            upper_offset: offset + i64::from(uncertainty_ms),
            updated_at: now,
            challenge_at: now + CHALLENGE_INTERVAL_MS,
            is_known: true,
            unproven_slots: 0,
        }
    }

    /// Ends the wait of an unknown clock if [`SYNCHRONIZATION_WAIT_MS`] have passed at `now`.
    pub fn advance_wait(&mut self, now: u64) {
        if !self.is_known && now >= self.updated_at {
            self.updated_at = 0;
        }
    }

    /// Whether the clock is unknown, and its wait had not ended at the last [`Self::advance_wait`].
    pub fn is_waiting(&self) -> bool {
        !self.is_known && self.updated_at > 0
    }

    /// Asks for a challenge, because `slot` has new keys.
    pub fn record_rekey(&mut self, slot: u8) {
        self.unproven_slots |= u16::from(self.is_known) << slot;
        self.challenge_at = 0;
    }

    /// Whether fewer than `q` slots get tags, so that no new reading can be certified.
    pub fn needs_time_proof(&self, config: &SensorConfig) -> bool {
        self.unproven_slots.count_ones() >= config.quorum.f.into()
    }

    /// Whether a frame sent at `now` must carry a challenge.
    pub fn needs_challenge(&self, now: u64) -> bool {
        now >= self.challenge_at
    }

    /// Whether the clock is unknown, an ack has contradicted it, or it rests on retired keys.
    pub fn needs_synchronization(&self) -> bool {
        self.challenge_at == 0
    }

    pub fn get_estimate_ms(&self, now: u64) -> u64 {
        now.saturating_add_signed(self.estimate_offset)
    }

    /// The local time at which the estimate reaches `wall_ms`.
    pub fn to_local_time(self, wall_ms: u64) -> u64 {
        wall_ms.saturating_add_signed(-self.estimate_offset)
    }

    fn get_drift_ms(elapsed_ms: u64, config: &SensorConfig) -> i64 {
        elapsed_ms
            .saturating_mul(config.drift_ppm.into())
            .div_ceil(1_000_000) as i64
    }

    fn get_bounds(&self, now: u64, config: &SensorConfig) -> (i64, i64) {
        let drift_ms = Self::get_drift_ms(now.saturating_sub(self.updated_at), config);
        (self.lower_offset - drift_ms, self.upper_offset + drift_ms)
    }

    /// The class of the smallest interval that holds both the true time and `timestamp_ms`. It is
    /// never below twice the tolerance: a captured origin can narrow the intersection further by
    /// stating times at both ends of the tolerance, which gains no real accuracy.
    pub fn get_error(&self, now: u64, timestamp_ms: u64, config: &SensorConfig) -> ClockError {
        if !self.is_known {
            return ClockError::UNKNOWN;
        }
        let (lower, upper) = self.get_bounds(now, config);
        let offset = timestamp_ms as i64 - now as i64;
        let size_ms = upper.max(offset).abs_diff(lower.min(offset));
        ClockError::from_ms(size_ms.max(2 * u64::from(config.clock_tolerance_ms)))
    }

    /// Whether `timestamp_ms` is the lower bound on the time for which a verdict takes the timestamp of a
    /// reading with [`ClockError::UNKNOWN`]. It is not if the sensor has only later time keys.
    pub fn is_lower_bound(&self, now: u64, timestamp_ms: u64, config: &SensorConfig) -> bool {
        let lower_offset = match self.is_known {
            true => self.get_bounds(now, config).0,
            false => self.estimate_offset,
        };
        timestamp_ms as i64 - now as i64 <= lower_offset + MAX_UNKNOWN_LEAD_MS
    }

    /// Narrows the interval by the valid ack of a frame with a challenge, sent `round_trip_ms`
    /// before `now`. A delayed ack gives a wide interval and so changes nothing. If the intervals
    /// are disjoint the local one was wrong and is replaced, as it is after a rekey.
    pub fn apply_recent_ack(
        &mut self,
        now: u64,
        stated_ms: u64,
        round_trip_ms: u64,
        config: &SensorConfig,
    ) {
        let (mut lower, mut upper) = Self::get_ack_bounds(now, stated_ms, round_trip_ms, config);
        let (own_lower, own_upper) = self.get_bounds(now, config);
        if self.is_known && own_lower <= upper && lower <= own_upper {
            if self.unproven_slots == 0 {
                (lower, upper) = (lower.max(own_lower), upper.min(own_upper));
            }
        } else {
            // The midpoint, but limited: after a delayed ack it could be far in the future, and
            // advancing the time chains is irreversible.
            let delay_ms = (round_trip_ms / 2).min(config.clock_tolerance_ms.into());
            self.estimate_offset = (stated_ms + delay_ms) as i64 - now as i64;
        }
        self.set_bounds(now, lower, upper, config);
        (self.challenge_at, self.unproven_slots) = (now + CHALLENGE_INTERVAL_MS, 0);
    }

    /// Applies a time proof: shares of `valid_slots`, more than `k` but no quorum, for a challenge that
    /// was sent `round_trip_ms` before `now`. It only widens the interval, which is then true unless
    /// all of `valid_slots` are retired or captured. Those and `f - 1` other slots therefore get tags.
    pub fn apply_time_proof(
        &mut self,
        now: u64,
        (stated_ms, round_trip_ms): (u64, u64),
        valid_slots: u16,
        config: &SensorConfig,
    ) {
        let (lower, upper) = Self::get_ack_bounds(now, stated_ms, round_trip_ms, config);
        let (own_lower, own_upper) = self.get_bounds(now, config);
        if !self.needs_time_proof(config)
            || valid_slots.count_ones() <= config.quorum.k.into()
            || upper < own_lower
            || own_upper < lower
        {
            return;
        }
        (self.lower_offset, self.upper_offset) = (lower.min(own_lower), upper.max(own_upper));
        self.updated_at = now;
        let mut omitted_slots = u16::MAX >> (MAX_SLOTS - config.quorum.slot_count()) & !valid_slots;
        for _ in 1..config.quorum.f {
            // A slot that already gets tags keeps them, so that its open window stays valid.
            let candidates = match omitted_slots & !self.unproven_slots {
                0 => omitted_slots,
                tagged_slots => tagged_slots,
            };
            omitted_slots ^= candidates & candidates.wrapping_neg();
        }
        self.unproven_slots = omitted_slots;
    }

    /// Raises the lower bound by a valid ack that may be old.
    pub fn apply_ack(
        &mut self,
        now: u64,
        stated_ms: u64,
        round_trip_ms: u64,
        config: &SensorConfig,
    ) {
        if !self.is_known {
            return;
        }
        let (lower, upper) = Self::get_ack_bounds(now, stated_ms, round_trip_ms, config);
        let (own_lower, own_upper) = self.get_bounds(now, config);
        if lower > own_upper {
            *self = Self::new_unknown(now, now.saturating_add_signed(lower));
        } else if upper < own_lower {
            // Either the ack is old or the local clock is ahead; a challenge decides.
            self.challenge_at = 0;
        } else {
            self.set_bounds(now, lower.max(own_lower), own_upper, config);
        }
    }

    fn get_ack_bounds(
        now: u64,
        stated_ms: u64,
        round_trip_ms: u64,
        config: &SensorConfig,
    ) -> (i64, i64) {
        let tolerance_ms = i64::from(config.clock_tolerance_ms);
        let stated_offset = stated_ms as i64 - now as i64;
        let max_delay_ms = round_trip_ms as i64 + Self::get_drift_ms(round_trip_ms, config);
        (
            stated_offset - tolerance_ms,
            stated_offset + tolerance_ms + max_delay_ms,
        )
    }

    /// Moves the estimate only as far as needed to keep it well inside the new bounds.
    fn set_bounds(&mut self, now: u64, lower: i64, upper: i64, config: &SensorConfig) {
        let margin = (upper - lower).min(config.clock_tolerance_ms.into()) / 2;
        self.estimate_offset = self.estimate_offset.clamp(lower + margin, upper - margin);
        (self.lower_offset, self.upper_offset) = (lower, upper);
        (self.updated_at, self.is_known) = (now, true);
    }
}

//! The volatile state of the radio link: frames in flight, timeouts and exclusions.
//! A restart resets all of it.

use core::ops::Range;

use pastnet_protocol::{FrameDigest, LinkTag, MAX_SLOTS};

use crate::SensorConfig;
use crate::clock::SYNCHRONIZATION_WAIT_MS;
use crate::round_trip::RoundTrip;
use crate::route::Router;

pub(crate) const MAX_IN_FLIGHT: usize = 4;
/// The other attempts are kept for fresh blocks.
const MAX_BACKLOG_IN_FLIGHT: usize = 2;
/// The timeout of a backlog frame doubles within this range.
const BACKLOG_TIMEOUTS_MS: Range<u32> = 6_000..48_000;
/// The same for a run or a few blocks. Their copies cost little, and a long timeout would outlast the congestion.
const MAX_SHORT_BACKLOG_TIMEOUT_MS: u32 = 12_000;
/// A backlog frame that is acked within this time has met no congestion.
const MAX_PROMPT_ROUND_TRIP_MS: u64 = 3_000;
/// An origin waits this much longer for individual shares.
const INDIVIDUAL_SHARES_DELAY_MS: u32 = 600;
/// This many consecutive timeouts are treated as random loss and do not lengthen the timeout.
const RANDOM_LOSS_FAILURES: u8 = 3;
/// So are further ones that fit in this time. A long round trip indicates congestion and leaves no
/// room for them.
const MAX_RANDOM_LOSS_MS: u32 = 6_000;
/// After this many consecutive timeouts the link is considered down.
const OUTAGE_FAILURES: u8 = 8;
/// At a sample period of 10 s, this many consecutive timeouts take at least four minutes.
const LONG_OUTAGE_FAILURES: u8 = 42;
const MAX_BACKOFF_TIMEOUT_MS: u32 = 17_400;
/// The backoff of blocks ends at two sample periods, within this range, because the buffer of a fast
/// sensor fills within minutes.
const MIN_BACKOFF_LIMIT_MS: u32 = 4_000;
/// On LoRa, whose channel all sensors share, the backoff reaches the sample period up to this.
const MAX_SHARED_CHANNEL_TIMEOUT_MS: u64 = 900_000;
const TIMEOUT_UNIT_MS: u32 = 20;
/// A sensor without a clock waits for the timeouts that fit in [`SYNCHRONIZATION_WAIT_MS`], and for at
/// least this many. With 40% loss each way and two dead origins, one restart in a million takes longer.
const MIN_SYNCHRONIZATION_FAILURES: u32 = 6;
const MAX_SYNCHRONIZATION_TIMEOUT_MS: u32 = 10_000;
const EXCLUSION_S: u16 = 600;

#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum AttemptState {
    Unused,
    /// A late ack is still accepted, but the blocks are due for retransmission.
    TimedOut,
    /// In flight, with a custody receipt.
    InCustody,
    InFlight,
}

#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum AttemptKind {
    Fresh,
    /// A fresh frame whose ack proves the present time.
    Challenge,
    /// Stations save old blocks with the rate that fresh ones leave, so the time of this frame's ack
    /// is only an upper bound of the link's round trip.
    Backlog,
    /// The run that starts at `first_index`, which counts as a backlog. Its ack also releases the `block_count`
    /// blocks that follow its first `range_count` readings.
    Run,
}

/// One transmitted frame that asks for an ack.
#[derive(Clone, Copy)]
#[repr(Rust, packed)]
pub(crate) struct Attempt {
    /// What the shares are computed over.
    pub digest: FrameDigest,
    pub link_tag: LinkTag,
    pub sent_at: u64,
    pub first_index: u32,
    pub block_count: u8,
    /// The streamed blocks before `first_index` that the ack covers too.
    pub range_count: u8,
    /// In units of [`TIMEOUT_UNIT_MS`].
    pub timeout: u16,
    pub origin: u8,
    pub kind: AttemptKind,
    pub state: AttemptState,
}

impl Attempt {
    pub const UNUSED: Self = Self {
        digest: FrameDigest([0; 16]),
        link_tag: [0; 4],
        sent_at: 0,
        first_index: 0,
        block_count: 0,
        timeout: 0,
        range_count: 0,
        origin: 0,
        kind: AttemptKind::Fresh,
        state: AttemptState::Unused,
    };

    /// The indices of the blocks that the ack covers.
    pub fn indices(&self) -> Range<u32> {
        let (range_count, block_count) = (u32::from(self.range_count), u32::from(self.block_count));
        match self.kind {
            AttemptKind::Run => {
                self.first_index + range_count..self.first_index + range_count + block_count
            }
            _ => self.first_index - range_count..self.first_index + block_count,
        }
    }

    /// Whether the ack covers streamed blocks.
    pub fn has_range(&self) -> bool {
        self.range_count > 0 && self.kind != AttemptKind::Run
    }

    pub fn is_active(&self) -> bool {
        matches!(self.state, AttemptState::InFlight | AttemptState::InCustody)
    }

    fn is_backlog(&self) -> bool {
        matches!(self.kind, AttemptKind::Backlog | AttemptKind::Run)
    }

    fn is_active_backlog(&self) -> bool {
        self.is_active() && self.is_backlog()
    }

    fn deadline(&self) -> u64 {
        self.sent_at + u64::from(self.timeout) * u64::from(TIMEOUT_UNIT_MS)
    }
}

fn get_backoff_period_ms(config: &SensorConfig) -> u32 {
    config.sample_period_ms.min(MAX_SHARED_CHANNEL_TIMEOUT_MS) as u32
}

#[derive(Clone)]
pub(crate) struct Link {
    pub attempts: [Attempt; MAX_IN_FLIGHT],
    pub router: Router,
    /// The local time in seconds, modulo 2^16, up to which backoffs and exclusions have been counted down.
    advanced_to_s: u16,
    round_trip: RoundTrip,
    excluded_slots: u16,
    exclusion_s: u16,
    failure_count: u8,
    /// The timeouts of backlog frames since the last ack of one.
    backlog_failure_count: u8,
    pub requests_individual_shares: bool,
}

impl Link {
    pub const fn new() -> Self {
        Self {
            attempts: [Attempt::UNUSED; MAX_IN_FLIGHT],
            router: Router::new(),
            advanced_to_s: 0,
            round_trip: RoundTrip::UNKNOWN,
            excluded_slots: 0,
            exclusion_s: 0,
            failure_count: 0,
            backlog_failure_count: 0,
            requests_individual_shares: false,
        }
    }

    pub fn is_down(&self) -> bool {
        self.failure_count >= OUTAGE_FAILURES
    }

    pub fn is_outage_short(&self) -> bool {
        self.failure_count < LONG_OUTAGE_FAILURES
    }

    pub fn has_synchronization_failed(&self, config: &SensorConfig) -> bool {
        let timeout_ms = match config.spreading_factor {
            0 => MAX_SYNCHRONIZATION_TIMEOUT_MS,
            _ => get_backoff_period_ms(config).max(MAX_SYNCHRONIZATION_TIMEOUT_MS),
        };
        u32::from(self.failure_count)
            >= (SYNCHRONIZATION_WAIT_MS / timeout_ms).max(MIN_SYNCHRONIZATION_FAILURES)
    }

    /// Whether the last request failed.
    pub fn is_retrying(&self) -> bool {
        self.failure_count > 0
    }

    /// Whether more requests have failed than random loss explains.
    pub fn is_failing(&self) -> bool {
        self.failure_count >= RANDOM_LOSS_FAILURES
    }

    /// Whether the link is down and no station has taken custody of a frame in flight.
    pub fn is_silent(&self) -> bool {
        self.is_down()
            && (self.attempts.iter()).all(|attempt| attempt.state != AttemptState::InCustody)
    }

    /// Stops waiting for the acks that cover streamed blocks. Returns whether any was awaited.
    pub fn cancel_range_attempts(&mut self) -> bool {
        let attempts = self.attempts.iter_mut();
        (attempts.filter(|attempt| attempt.is_active() && attempt.has_range()))
            .map(|attempt| attempt.state = AttemptState::TimedOut)
            .count()
            > 0
    }

    /// The slots that the next frame excludes. Individual shares are requested from all slots,
    /// because a captured relay can get honest ones excluded by corrupting their shares.
    pub fn get_excluded_slots(&self) -> u16 {
        if self.requests_individual_shares {
            0
        } else {
            self.excluded_slots
        }
    }

    pub fn has_active_attempt(&self) -> bool {
        self.attempts.iter().any(Attempt::is_active)
    }

    /// While the link is down, times out the frames without a receipt that were sent by `sent_at`.
    pub fn expire_probes(&mut self, sent_at: u64) {
        for attempt_index in 0..MAX_IN_FLIGHT {
            let attempt = self.attempts[attempt_index];
            if self.is_down()
                && attempt.state == AttemptState::InFlight
                && attempt.sent_at <= sent_at
            {
                self.fail_attempt(attempt_index);
            }
        }
    }

    /// Whether a request for a time proof may precede the blocks. One is in flight at a time. While the
    /// link is down it delays their custody, so only a pseudorandom quarter of the frames are such requests.
    pub fn has_time_request_capacity(&self) -> bool {
        let newest = self.attempts.iter().max_by_key(|attempt| attempt.sent_at);
        !(self.attempts.iter()).any(|attempt| attempt.is_active() && attempt.block_count == 0)
            && (!self.is_down() || newest.is_some_and(|attempt| attempt.link_tag[1] < 64))
    }

    pub fn has_run_in_flight(&self) -> bool {
        (self.attempts.iter())
            .any(|attempt| attempt.is_active() && attempt.kind == AttemptKind::Run)
    }

    pub fn is_in_flight(&self, index: u32) -> bool {
        (self.attempts.iter())
            .any(|attempt| attempt.is_active() && attempt.indices().contains(&index))
    }

    /// Whether another frame may be sent. While the link is down only one frame is in flight,
    /// not counting those with a custody receipt.
    pub fn has_capacity(&self) -> bool {
        if self.is_down() {
            (self.attempts.iter()).all(|attempt| attempt.state != AttemptState::InFlight)
        } else {
            !self.attempts.iter().all(Attempt::is_active)
        }
    }

    /// Whether so many backlog frames have failed that their relay may be withholding the replies.
    pub fn is_backlog_failing(&self) -> bool {
        self.backlog_failure_count >= RANDOM_LOSS_FAILURES
    }

    pub fn has_backlog_capacity(&self) -> bool {
        let attempts = self.attempts.iter();
        attempts
            .filter(|attempt| attempt.is_active_backlog())
            .count()
            < MAX_BACKLOG_IN_FLIGHT
    }

    pub fn get_next_deadline(&self) -> Option<u64> {
        let active_attempts = self.attempts.iter().filter(|attempt| attempt.is_active());
        active_attempts.map(Attempt::deadline).min()
    }

    /// Counts backoffs and exclusions down and times attempts out.
    pub fn advance(&mut self, now: u64) {
        let now_s = (now / 1000) as u16;
        let elapsed_s = now_s.wrapping_sub(self.advanced_to_s);
        if elapsed_s > 0 {
            self.advanced_to_s = now_s;
            self.router.advance(elapsed_s.min(255) as u8);
            self.exclusion_s = self.exclusion_s.saturating_sub(elapsed_s);
            if self.exclusion_s == 0 {
                self.excluded_slots = 0;
            }
        }
        for attempt_index in 0..MAX_IN_FLIGHT {
            if self.attempts[attempt_index].deadline() <= now {
                self.fail_attempt(attempt_index);
            }
        }
    }

    /// The bitmap of the origins of the recorded backlog frames that held the block at `index` and timed out.
    pub fn get_failed_backlog_slots(&self, index: u32) -> u16 {
        (self.attempts.iter())
            .filter(|attempt| {
                attempt.is_backlog()
                    && attempt.state == AttemptState::TimedOut
                    && (attempt.indices().contains(&index) || attempt.first_index == index)
            })
            .fold(0, |slots, attempt| slots | 1 << attempt.origin)
    }

    /// Chooses the origin of the next frame, preferably none of `failed_slots`.
    pub fn choose_origin(&mut self, wall_ms: u64, failed_slots: u16, config: &SensorConfig) -> u8 {
        // Otherwise one failed origin would get both backlog frames during its turn.
        let avoided_slots = (self.attempts.iter())
            .filter(|attempt| attempt.is_active_backlog() && config.has_small_radio())
            .fold(self.excluded_slots | failed_slots, |slots, attempt| {
                slots | 1 << attempt.origin
            });
        (self.router).choose_origin(wall_ms, self.failure_count, avoided_slots, config)
    }

    /// Records a transmitted frame and sets its timeout, replacing the least useful attempt. On
    /// LoRa the frame's last receive window ends after `window_ms`, which is 0 otherwise. Returns its index.
    pub fn start_attempt(
        &mut self,
        attempt: Attempt,
        window_ms: u32,
        is_lossy: bool,
        config: &SensorConfig,
    ) -> usize {
        // With its jitter the timeout still ends before the next sample.
        let period_ms = get_backoff_period_ms(config);
        let max_window_ms = (period_ms * 3 / 4).max(window_ms);
        let min_timeout_ms =
            (window_ms << self.failure_count.min(OUTAGE_FAILURES)).min(max_window_ms);
        let base_ms = self.round_trip.get_timeout_ms(is_lossy)
            + INDIVIDUAL_SHARES_DELAY_MS * u32::from(self.requests_individual_shares);
        let backoff_limit_ms = match attempt.block_count {
            0 => MAX_SYNCHRONIZATION_TIMEOUT_MS,
            _ => (2 * period_ms).clamp(MIN_BACKOFF_LIMIT_MS, MAX_BACKOFF_TIMEOUT_MS),
        };
        // Each timeout that random loss does not explain adds half.
        let random_loss_failures = (MAX_RANDOM_LOSS_MS / base_ms) as u8;
        let timeout_ms = (random_loss_failures.clamp(RANDOM_LOSS_FAILURES, OUTAGE_FAILURES)
            ..self.failure_count)
            .fold(base_ms, |timeout_ms, _| {
                (timeout_ms * 3 / 2).min(backoff_limit_ms)
            })
            .max(base_ms.max(min_timeout_ms));
        let timeout_ms = match attempt.kind {
            AttemptKind::Backlog | AttemptKind::Run => {
                let backoff_ms =
                    BACKLOG_TIMEOUTS_MS.start << (self.backlog_failure_count.min(8) / 2);
                let is_short = !config.has_small_radio()
                    && (attempt.kind == AttemptKind::Run
                        || attempt.block_count <= config.window_length);
                match is_short {
                    true => timeout_ms.max(backoff_ms).min(MAX_SHORT_BACKLOG_TIMEOUT_MS),
                    false => timeout_ms.max(backoff_ms.min(BACKLOG_TIMEOUTS_MS.end)),
                }
            }
            _ => timeout_ms,
        };
        // The link tag is pseudorandom, which spreads the retransmissions after an outage.
        let jitter_ms = timeout_ms * u32::from(attempt.link_tag[0]) / 1024;
        let (attempt_index, replaced) = (self.attempts.iter_mut().enumerate())
            .min_by_key(|(_, attempt)| (attempt.state as u8, attempt.sent_at))
            .expect("MAX_IN_FLIGHT is positive");
        *replaced = Attempt {
            timeout: ((timeout_ms + jitter_ms) / TIMEOUT_UNIT_MS) as u16,
            state: AttemptState::InFlight,
            ..attempt
        };
        attempt_index
    }

    /// Makes the blocks of an active attempt due for retransmission through another origin.
    pub fn fail_attempt(&mut self, attempt_index: usize) {
        let attempt = &mut self.attempts[attempt_index];
        if !attempt.is_active() {
            return;
        }
        attempt.state = AttemptState::TimedOut;
        if attempt.is_backlog() {
            self.backlog_failure_count = self.backlog_failure_count.saturating_add(1);
            self.requests_individual_shares |= self.excluded_slots != 0;
            return;
        }
        self.router.record_failure(attempt.origin);
        self.failure_count = self.failure_count.saturating_add(1);
        // The exclusions themselves may be what denies the quorum.
        self.requests_individual_shares |= self.excluded_slots != 0 && self.failure_count >= 2;
    }

    /// Times an attempt out early. A negative ack is unauthenticated, so it is ignored once the
    /// backoff may have started.
    pub fn handle_negative_ack(&mut self, attempt_index: usize) {
        let failure_count = match self.attempts[attempt_index].kind {
            AttemptKind::Backlog | AttemptKind::Run => self.backlog_failure_count,
            _ => self.failure_count,
        };
        if failure_count < RANDOM_LOSS_FAILURES {
            self.fail_attempt(attempt_index);
        }
    }

    /// Records the custody receipt of an attempt. Anybody can send one, so it never extends
    /// the timeout. If `avoids_origin`, a backlog frame counts as a failure of its origin until it is acked.
    pub fn record_custody(&mut self, attempt_index: usize, avoids_origin: bool) {
        let attempt = &mut self.attempts[attempt_index];
        if attempt.state == AttemptState::InFlight {
            attempt.state = AttemptState::InCustody;
            if attempt.is_backlog() && avoids_origin {
                self.router.record_failure(attempt.origin);
            }
        }
    }

    /// Stops waiting for the acks of frames whose blocks are all before `index`, and of empty frames.
    pub fn cancel_attempts_before(&mut self, index: u32) {
        for attempt in &mut self.attempts {
            if attempt.is_active()
                && attempt.kind != AttemptKind::Run
                && attempt.indices().end <= index
            {
                attempt.state = AttemptState::TimedOut;
            }
        }
    }

    /// Records the valid ack of an attempt.
    pub fn complete_attempt(
        &mut self,
        attempt_index: usize,
        round_trip_ms: u64,
        valid_slots: u16,
        config: &SensorConfig,
    ) {
        let attempt = self.attempts[attempt_index];
        self.attempts[attempt_index].state = AttemptState::Unused;
        self.router.record_ack(attempt.origin, valid_slots, config);
        match attempt.kind {
            AttemptKind::Backlog | AttemptKind::Run => {
                self.record_backlog_ack(&attempt, round_trip_ms, config)
            }
            _ => self.round_trip.record_sample(round_trip_ms),
        }
        self.requests_individual_shares = false;
        self.resume();
    }

    /// On a small radio a backlog takes about a hundred frames, possibly with no fresh one between
    /// them, so their acks must reveal losses and the round trip. See `journal/backlog.md`.
    fn record_backlog_ack(&mut self, acked: &Attempt, round_trip_ms: u64, config: &SensorConfig) {
        self.backlog_failure_count = 0;
        let is_prompt = round_trip_ms < MAX_PROMPT_ROUND_TRIP_MS;
        if !config.has_small_radio() || !(is_prompt || acked.state == AttemptState::InFlight) {
            return;
        }
        if is_prompt && self.round_trip.get_timeout_ms(false) > BACKLOG_TIMEOUTS_MS.start {
            self.round_trip.record_sample(round_trip_ms);
        }
        // Without congestion, a frame that a later one has overtaken is lost, as in RFC 8985.
        for attempt in &mut self.attempts {
            if attempt.is_active_backlog()
                && attempt.sent_at + u64::from(BACKLOG_TIMEOUTS_MS.start) <= acked.sent_at
            {
                attempt.state = AttemptState::TimedOut;
                self.router.record_failure(attempt.origin);
            }
        }
    }

    /// Ends the backoff. After an outage the long timeouts of the frames in flight no longer apply.
    pub fn resume(&mut self) {
        if self.is_down() {
            self.backlog_failure_count = 0;
            for attempt in self
                .attempts
                .iter_mut()
                .filter(|attempt| attempt.is_active())
            {
                attempt.state = AttemptState::TimedOut;
            }
        }
        self.failure_count = 0;
    }

    /// Excludes at most `max_count` slots: `invalid_slots` first, then those already excluded
    /// that are not in `valid_slots`.
    pub fn update_exclusions(&mut self, valid_slots: u16, invalid_slots: u16, max_count: u8) {
        let candidates = [invalid_slots, self.excluded_slots & !valid_slots];
        self.excluded_slots = 0;
        for slots in candidates {
            for slot in 0..MAX_SLOTS {
                if self.excluded_slots.count_ones() < max_count.into() {
                    self.excluded_slots |= slots & 1 << slot;
                }
            }
        }
        if invalid_slots != 0 {
            self.exclusion_s = EXCLUSION_S;
        }
    }

    /// Forgets the failures of a slot that has a new holder.
    pub fn reset_slot(&mut self, slot: u8) {
        self.excluded_slots &= !(1 << slot);
        self.router.record_success(slot);
    }
}

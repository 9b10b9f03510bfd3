//! Decides when a relay may send the frames of a backlog to one origin.

use crate::backlog::BacklogWindow;

/// The queueing delay, at the relay and at the origin, at which frames are to be answered.
const TARGET_DELAY_MS: u64 = 4000;
/// The pause after a frame was deferred or lost. It doubles if that recurs within twice its
/// length, and is halved otherwise.
const MIN_PAUSE_MS: u64 = 700;
const MAX_PAUSE_MS: u64 = 8000;
/// A frame from the radio gets its sensor an ack and makes spooled frames redundant. So the spool
/// waits this long after each, but sends at least once per [`MAX_SPOOL_INTERVAL_MS`].
const LIVE_PRIORITY_MS: u64 = 10_000;
const MAX_SPOOL_INTERVAL_MS: u64 = 90_000;

#[derive(Default)]
pub struct BacklogPacer {
    pub window: BacklogWindow,
    min_delay_ms: Option<u64>,
    pause_ms: u64,
    resume_ms: u64,
    /// When a frame from the radio last found no capacity, and when the spool last had a quota.
    contended_ms: Option<u64>,
    drained_ms: u64,
}

impl BacklogPacer {
    /// Returns true if a frame from the radio may be forwarded.
    pub fn admit_live_frame(&mut self, now_ms: u64) -> bool {
        let has_capacity = now_ms >= self.resume_ms && self.window.get_spare_bytes() > 0;
        if !has_capacity {
            self.contended_ms = Some(now_ms);
        }
        has_capacity
    }

    /// Returns the bytes of spooled frames to send now: none, or at least half of the window.
    pub fn take_spool_quota(&mut self, now_ms: u64) -> usize {
        let is_contended = (self.contended_ms)
            .is_some_and(|time_ms| now_ms < time_ms + LIVE_PRIORITY_MS)
            && now_ms < self.drained_ms + MAX_SPOOL_INTERVAL_MS;
        let spare_bytes = self.window.get_spare_bytes();
        if is_contended || now_ms < self.resume_ms || spare_bytes < self.window.pending_bytes {
            return 0;
        }
        self.drained_ms = now_ms;
        spare_bytes
    }

    pub fn record_answer(&mut self, byte_count: usize, delay_ms: u64) {
        let min_delay_ms = delay_ms.min(self.min_delay_ms.unwrap_or(u64::MAX));
        self.min_delay_ms = Some(min_delay_ms);
        (self.window).record_answer(byte_count, delay_ms, 2 * min_delay_ms + TARGET_DELAY_MS);
    }

    pub fn record_failure(&mut self, byte_count: usize, now_ms: u64) {
        self.window.record_failure(byte_count);
        if now_ms >= self.resume_ms {
            let pause_ms = match now_ms < self.resume_ms + 2 * self.pause_ms {
                true => 2 * self.pause_ms,
                false => self.pause_ms / 2,
            };
            self.pause_ms = pause_ms.clamp(MIN_PAUSE_MS, MAX_PAUSE_MS);
            self.resume_ms = now_ms + self.pause_ms;
        }
    }
}

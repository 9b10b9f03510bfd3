//! The flow control of backlogs: a relay's window for one origin. See `journal/backlog.md`.
//!
//! The window keeps a queue at the origin's uplink. An empty queue would leave its
//! share to one-off reads.

use pastnet_protocol::MAX_FRAME_BYTES;

/// The time in which messages are to be answered, including the queues of the relay and the origin.
const TARGET_DELAY_MS: u64 = 4500;
/// Without a custody receipt, a sensor may repeat a frame whose answer takes this long.
const SLOW_DELAY_MS: u64 = 3000;
const MIN_WINDOW_BYTES: usize = 2 * MAX_FRAME_BYTES;
const MAX_WINDOW_BYTES: usize = 256 << 10;
/// The largest quota. An origin puts the frames of one message in one batch.
const MAX_QUOTA_BYTES: usize = 64 << 10;
/// The pause after two consecutive failures.
const PAUSE_MS: u64 = 1000;
/// The spool sends at least this often, even if frames from the radio fill the window.
const MAX_SPOOL_INTERVAL_MS: u64 = 60_000;

/// The bytes of one message that count against a [`BacklogWindow`].
#[derive(Clone, Copy)]
pub enum Charge {
    Live(usize),
    Spooled(usize),
}

/// What the spool may send to one origin now.
pub struct Quota {
    pub byte_count: usize,
    /// True if the frames for the cell's other origins must not overtake this one's.
    pub is_awaited: bool,
}

#[derive(Default)]
pub struct BacklogWindow {
    /// The limit is this plus [`MIN_WINDOW_BYTES`].
    extra_bytes: usize,
    /// The unanswered bytes from the radio and from the spool.
    live_bytes: usize,
    spooled_bytes: usize,
    /// The delay of the last message, or `None` if that was deferred or lost.
    last_delay_ms: Option<u64>,
    resume_ms: u64,
    /// When the spool gets a quota even if the window is full.
    spool_deadline_ms: u64,
}

impl BacklogWindow {
    /// Returns true if a frame from the radio may be forwarded. Spooled bytes do not prevent that.
    pub fn admits_live_frame(&self, now_ms: u64) -> bool {
        now_ms >= self.resume_ms && self.live_bytes < self.get_limit()
    }

    /// Returns true while a backlog queues for the origin.
    pub fn is_slow(&self) -> bool {
        self.last_delay_ms >= Some(SLOW_DELAY_MS) && self.live_bytes + self.spooled_bytes > 0
    }

    /// Returns nothing, one frame as a probe, or a part of the window that is worth a packet.
    pub fn get_spool_quota(&self, now_ms: u64) -> Quota {
        let min_bytes = self.get_limit() / 4;
        let spare_bytes = (self.get_limit()).saturating_sub(self.live_bytes + self.spooled_bytes);
        let is_due = spare_bytes >= min_bytes || now_ms >= self.spool_deadline_ms;
        let byte_count = match self.last_delay_ms {
            _ if now_ms < self.resume_ms || !is_due => 0,
            Some(_) => spare_bytes.max(min_bytes).min(MAX_QUOTA_BYTES),
            None => usize::from(self.spooled_bytes == 0),
        };
        let is_awaited =
            (self.last_delay_ms).is_some_and(|delay_ms| delay_ms < 2 * TARGET_DELAY_MS);
        Quota {
            byte_count,
            is_awaited,
        }
    }

    pub fn record_message(&mut self, charge: Charge, now_ms: u64) {
        match charge {
            Charge::Live(byte_count) => self.live_bytes += byte_count,
            Charge::Spooled(byte_count) => {
                self.spooled_bytes += byte_count;
                self.spool_deadline_ms = now_ms + MAX_SPOOL_INTERVAL_MS;
            }
        }
    }

    /// Records that the message of `charge` was answered after `delay_ms`, or deferred or lost. The
    /// limit approaches the one at which answers take [`TARGET_DELAY_MS`].
    pub fn record_outcome(&mut self, charge: Charge, delay_ms: Option<u64>, now_ms: u64) {
        if std::mem::replace(&mut self.last_delay_ms, delay_ms)
            .or(delay_ms)
            .is_none()
        {
            self.resume_ms = now_ms + PAUSE_MS;
        }
        let is_used = self.get_limit() < 4 * (self.live_bytes + self.spooled_bytes);
        let gain = delay_ms.map_or(-1.0, |delay_ms| {
            (TARGET_DELAY_MS as f64 / delay_ms.max(1) as f64 - 1.0).min(is_used.into())
        });
        let (pending_bytes, byte_count) = match charge {
            Charge::Live(byte_count) => (&mut self.live_bytes, byte_count),
            Charge::Spooled(byte_count) => (&mut self.spooled_bytes, byte_count),
        };
        *pending_bytes -= byte_count;
        self.extra_bytes = ((self.extra_bytes as f64 + gain * byte_count as f64) as usize)
            .min(MAX_WINDOW_BYTES - MIN_WINDOW_BYTES);
    }

    fn get_limit(&self) -> usize {
        MIN_WINDOW_BYTES + self.extra_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_settles_at_the_bytes_that_the_link_answers_within_the_target() {
        const BYTES_PER_MS: u64 = 2;
        let mut window = BacklogWindow::default();
        let mut send_quota = |is_answered: bool| {
            let byte_count = window.get_spool_quota(0).byte_count;
            let delay_ms = is_answered.then_some(1000 + byte_count as u64 / BYTES_PER_MS);
            window.record_message(Charge::Spooled(byte_count), 0);
            window.record_outcome(Charge::Spooled(byte_count), delay_ms, 0);
            byte_count
        };
        let quotas = [true; 20].map(&mut send_quota);
        assert_eq!(quotas[..2], [1, MIN_WINDOW_BYTES]);
        assert!((6_900..=7_010).contains(&quotas[19]), "{quotas:?}");
        assert_eq!(
            [false, true, true].map(send_quota)[1..],
            [1, MIN_WINDOW_BYTES]
        );
    }

    #[test]
    fn spool_yields_to_frames_from_the_radio_until_its_deadline() {
        let mut window = BacklogWindow::default();
        window.record_message(Charge::Spooled(MIN_WINDOW_BYTES), 0);
        assert!(window.admits_live_frame(0));
        window.record_message(Charge::Live(MAX_WINDOW_BYTES), 0);
        window.record_outcome(Charge::Spooled(MIN_WINDOW_BYTES), Some(100), 100);
        for now_ms in [100, MAX_SPOOL_INTERVAL_MS] {
            assert!(!window.admits_live_frame(now_ms));
            assert_eq!(window.get_spool_quota(now_ms).byte_count > 0, now_ms > 100);
        }
    }
}

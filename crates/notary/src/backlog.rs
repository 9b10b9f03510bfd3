//! What relays and origins have in common for backlogs: frames that an outage or an overload has
//! delayed, and that take only the rate that fresh frames leave. See `journal/backlog.md`.

use pastnet_protocol::{Frame, MAX_FRAME_BYTES};

use crate::frame_list::{Receiver, compress_frames, expand_frames};
use crate::packed::{compress, decompress_at_most};

/// A reading of this age can no longer be verified in time.
pub const BACKLOG_AGE_MS: u64 = 60_000;
/// A frame of this length has a backlog behind it, which its sensor sends only after the ack.
pub const BACKLOG_FRAME_BYTES: usize = 256;
const MIN_WINDOW_BYTES: usize = 2 * MAX_FRAME_BYTES;
const MAX_WINDOW_BYTES: usize = 256 << 10;

/// Returns true if `frame`, which asks for an ack, starts with an old reading or repeats many.
pub fn is_backlog(frame: &Frame<'_>, wall_ms: u64) -> bool {
    (frame.first_timestamp_ms())
        .is_some_and(|time_ms| time_ms < wall_ms.saturating_sub(BACKLOG_AGE_MS))
        || (frame.ack_request().is_retry && frame.as_bytes().len() >= BACKLOG_FRAME_BYTES)
}

/// Returns the packed `frames` in bulk form: a compressed [`crate::frame_list`].
pub fn compress_backlog(frames: &[u8], receiver: Receiver) -> Vec<u8> {
    compress(&compress_frames(frames, receiver))
}

/// Reverses [`compress_backlog`].
pub fn expand_backlog(bytes: &[u8], receiver: Receiver) -> Option<Vec<u8>> {
    expand_frames(&decompress_at_most(bytes, 2 * MAX_WINDOW_BYTES)?, receiver)
}

/// Limits the backlog bytes that await an answer. An ack is of use only before the sensor has
/// repeated its frame, so frames beyond the window are deferred and not queued.
pub struct BacklogWindow {
    limit_bytes: usize,
    pub pending_bytes: usize,
}

impl Default for BacklogWindow {
    fn default() -> Self {
        Self {
            limit_bytes: MIN_WINDOW_BYTES,
            pending_bytes: 0,
        }
    }
}

impl BacklogWindow {
    pub fn get_spare_bytes(&self) -> usize {
        self.limit_bytes.saturating_sub(self.pending_bytes)
    }

    pub fn is_exceeded_by(&self, byte_count: usize) -> bool {
        self.pending_bytes >= self.limit_bytes + byte_count
    }

    /// Records that `byte_count` pending bytes were answered after `delay_ms`. The limit approaches
    /// the one at which answers take `target_ms`.
    pub fn record_answer(&mut self, byte_count: usize, delay_ms: u64, target_ms: u64) {
        let max_gain = f64::from(self.limit_bytes < 4 * self.pending_bytes);
        let gain = (target_ms as f64 / delay_ms.max(1) as f64 - 1.0).min(max_gain);
        self.limit_bytes = ((self.limit_bytes as f64 + gain * byte_count as f64) as usize)
            .clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        self.pending_bytes -= byte_count;
    }

    /// Records that `byte_count` pending bytes were deferred or lost.
    pub fn record_failure(&mut self, byte_count: usize) {
        self.record_answer(byte_count, u64::MAX, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_settles_at_the_bytes_that_the_link_answers_within_the_target() {
        const BYTES_PER_MS: u64 = 10;
        let mut window = BacklogWindow::default();
        for _ in 0..20 {
            let byte_count = window.get_spare_bytes();
            window.pending_bytes = byte_count;
            window.record_answer(byte_count, 300 + byte_count as u64 / BYTES_PER_MS, 1300);
        }
        assert!((9_900..=10_010).contains(&window.get_spare_bytes()));
        window.pending_bytes = window.get_spare_bytes();
        window.record_failure(window.pending_bytes);
        assert_eq!(window.get_spare_bytes(), MIN_WINDOW_BYTES);
    }
}

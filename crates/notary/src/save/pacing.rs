//! Avoids timers and small passes at a low load, where each costs a wake-up or cold caches.
//! See `journal/real-load-cost.md`.

use pastnet_evidence::SlotId;

/// Consecutive batches of one origin after which no other origin's batch is expected.
const SOLE_ORIGIN_BATCH_COUNT: u32 = 3;
/// Frame bytes after which windows are evaluated without waiting for the next maintenance.
const VOUCHING_FRAME_BYTES: usize = 8 << 10;
/// A busy cell's frames of up to this mean length count only in part towards that. Each has one block, so an
/// early pass would fetch a sensor's state for one window. Such frames cannot fill a sensor's quota meanwhile.
const MAX_SHORT_FRAME_BYTES: usize = 64;
const SHORT_FRAME_DIVISOR: usize = 32;
/// Frame bytes per second from which commits follow each other closely, and CPU time is the limit.
const BUSY_BYTES_PER_SECOND: usize = 512 << 10;

/// A summary of the recent batches. It affects only timing.
#[derive(Default)]
pub struct Pacing {
    last_origin: SlotId,
    /// The number of consecutive batches from `last_origin`.
    batch_count: u32,
    /// Frame bytes since windows were last evaluated.
    frame_bytes: usize,
    /// Frame bytes in the present second and in the previous one.
    second_bytes: [usize; 2],
}

impl Pacing {
    pub fn record_batch(&mut self, origin: SlotId, frame_count: usize, frame_bytes: usize) {
        if std::mem::replace(&mut self.last_origin, origin) != origin {
            self.batch_count = 0;
        }
        self.batch_count = self.batch_count.saturating_add(1);
        let is_short = self.is_busy() && frame_bytes <= frame_count * MAX_SHORT_FRAME_BYTES;
        let divisor = if is_short { SHORT_FRAME_DIVISOR } else { 1 };
        self.frame_bytes = self.frame_bytes.saturating_add(frame_bytes / divisor);
        self.second_bytes[0] = self.second_bytes[0].saturating_add(frame_bytes);
    }

    pub fn start_second(&mut self) {
        self.second_bytes = [0, self.second_bytes[0]];
    }

    /// Returns true at a load at which a batch window saves no commit.
    pub fn is_busy(&self) -> bool {
        (self.second_bytes.iter()).any(|bytes| *bytes >= BUSY_BYTES_PER_SECOND)
    }

    /// Returns true if a commit should wait for the batches of other origins.
    pub fn expects_other_origins(&self) -> bool {
        self.batch_count < SOLE_ORIGIN_BATCH_COUNT
    }

    /// Returns true once per [`VOUCHING_FRAME_BYTES`].
    pub fn poll_vouching(&mut self) -> bool {
        let is_due = self.frame_bytes >= VOUCHING_FRAME_BYTES;
        if is_due {
            self.frame_bytes = 0;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_state_ends_after_one_whole_quiet_second() {
        let mut pacing = Pacing::default();
        let states = [100_000, 600_000, 0, 0].map(|frame_bytes| {
            pacing.start_second();
            pacing.record_batch(SlotId(0), 1, frame_bytes);
            pacing.is_busy()
        });
        assert_eq!(states, [false, true, true, false]);
    }

    #[test]
    fn only_short_frames_of_a_busy_cell_postpone_vouching() {
        let count_passes = |second_bytes, frame_count| {
            let mut pacing = Pacing {
                second_bytes: [0, second_bytes],
                ..Pacing::default()
            };
            let is_due = |_: &u32| {
                pacing.record_batch(SlotId(0), frame_count, VOUCHING_FRAME_BYTES);
                pacing.poll_vouching()
            };
            (0..32).filter(is_due).count()
        };
        assert_eq!(count_passes(0, 256), 32);
        assert_eq!(count_passes(BUSY_BYTES_PER_SECOND, 8), 32);
        assert_eq!(count_passes(BUSY_BYTES_PER_SECOND, 256), 1);
    }

    #[test]
    fn commits_wait_only_while_origins_alternate() {
        let mut pacing = Pacing::default();
        let waits = [2, 2, 2, 2, 5, 2, 5, 5, 5].map(|origin| {
            pacing.record_batch(SlotId(origin), 1, 400);
            u8::from(pacing.expects_other_origins())
        });
        assert_eq!(waits, [1, 1, 0, 0, 1, 1, 1, 1, 0]);
    }
}

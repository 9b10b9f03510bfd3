//! Decides from a cell's silence when its frames go to the spool without waiting for an answer.

use std::collections::BTreeMap;

use pastnet_protocol::CellId;

/// A cell that has saved nothing for this long after a frame was sent counts as unreachable.
const UNREACHABLE_AFTER_MS: u64 = 15_000;
/// The same during [`RECOVERY_MS`] after an outage. Until then the sensors' buffers may still be full, and
/// a fast sensor would skip samples before its first receipt.
const RECOVERY_UNREACHABLE_AFTER_MS: u64 = 5000;
const RECOVERY_MS: u64 = 600_000;
/// A shorter silence fills no sensor's buffer.
const MIN_OUTAGE_MS: u64 = 30_000;

#[derive(Default)]
struct CellSilence {
    /// When the oldest frame from the radio since the cell's last save was sent.
    waiting_since_ms: Option<u64>,
    answered_ms: u64,
    recovery_end_ms: u64,
}

#[derive(Default)]
pub struct Silences {
    cells: BTreeMap<CellId, CellSilence>,
}

impl Silences {
    /// Records that a frame from the radio is sent to `cell`.
    pub fn record_request(&mut self, cell: CellId, now_ms: u64) {
        let silence = self.cells.entry(cell).or_default();
        silence.waiting_since_ms.get_or_insert(now_ms);
    }

    /// Records that `cell` has saved a frame.
    pub fn record_answer(&mut self, cell: CellId, now_ms: u64) {
        let silence = self.cells.entry(cell).or_default();
        if (silence.waiting_since_ms.take()).is_some_and(|it| now_ms - it >= MIN_OUTAGE_MS) {
            silence.recovery_end_ms = now_ms + RECOVERY_MS;
        }
        silence.answered_ms = now_ms;
    }

    /// Returns true if a frame from the radio has awaited a save by `cell` since `time_ms` or earlier.
    pub fn is_silent_since(&self, cell: CellId, time_ms: u64) -> bool {
        (self.cells.get(&cell).and_then(|it| it.waiting_since_ms)).is_some_and(|it| it <= time_ms)
    }

    pub fn is_unreachable(&self, cell: CellId, now_ms: u64) -> bool {
        self.cells.get(&cell).is_some_and(|silence| {
            let timeout_ms = match now_ms < silence.recovery_end_ms {
                true => RECOVERY_UNREACHABLE_AFTER_MS,
                false => UNREACHABLE_AFTER_MS,
            };
            (silence.waiting_since_ms).is_some_and(|since_ms| now_ms - since_ms >= timeout_ms)
        })
    }

    /// Returns true if `cell` recovers from an outage, and has been silent for too long since a frame that
    /// is still unanswered was sent at `sent_ms`. That frame then counts as waiting.
    pub fn detect_second_outage(&mut self, cell: CellId, sent_ms: u64, now_ms: u64) -> bool {
        let is_recovering = |silence: &&mut CellSilence| now_ms < silence.recovery_end_ms;
        let Some(silence) = self.cells.get_mut(&cell).filter(is_recovering) else {
            return false;
        };
        let start_ms = sent_ms.max(silence.answered_ms);
        if now_ms - start_ms >= RECOVERY_UNREACHABLE_AFTER_MS {
            silence.waiting_since_ms =
                Some(start_ms.min(silence.waiting_since_ms.unwrap_or(now_ms)));
        }
        self.is_unreachable(cell, now_ms)
    }
}

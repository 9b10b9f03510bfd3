//! Decides from a cell's silence when its frames go to the spool without waiting for an answer.

use std::collections::BTreeMap;

use pastnet_evidence::{SlotId, SlotSet};
use pastnet_protocol::{CellId, MAX_SLOTS};

use super::spool::Destination;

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
    /// At most `k` slots that have answered. They may all be captured, so their answers end only their own waits.
    answering_slots: SlotSet,
    /// By origin, when its oldest unanswered frame from the radio was sent since `k + 1` slots last answered.
    origins_waiting_since_ms: [Option<u64>; MAX_SLOTS],
}

impl CellSilence {
    /// Returns true if the whole cell, or more than `k` origins, have not answered for `duration_ms`.
    fn has_lasted(&self, duration_ms: u64, k: usize, now_ms: u64) -> bool {
        let is_late = |since_ms: &u64| now_ms - since_ms >= duration_ms;
        let origin_times_ms = self.origins_waiting_since_ms.iter().flatten();
        self.waiting_since_ms.as_ref().is_some_and(is_late)
            || origin_times_ms.filter(|it| is_late(it)).count() > k
    }
}

pub struct Silences {
    k: usize,
    cells: BTreeMap<CellId, CellSilence>,
}

impl Silences {
    /// The `spooled_cells` recover from an outage that preceded the relay's start, whatever its length.
    pub fn new(k: u8, spooled_cells: impl Iterator<Item = CellId>, now_ms: u64) -> Self {
        let create_silence = || CellSilence {
            recovery_end_ms: now_ms + RECOVERY_MS,
            ..CellSilence::default()
        };
        Self {
            k: k.into(),
            cells: spooled_cells.map(|cell| (cell, create_silence())).collect(),
        }
    }

    /// Records that a frame from the radio is sent to `origin` of `cell`.
    pub fn record_request(&mut self, (cell, origin): Destination, now_ms: u64) {
        let silence = self.cells.entry(cell).or_default();
        silence.waiting_since_ms.get_or_insert(now_ms);
        silence.origins_waiting_since_ms[origin].get_or_insert(now_ms);
    }

    /// Records that a member of `cell` reports a frame as saved. `slot` is `None` if it has since been replaced.
    pub fn record_answer(&mut self, cell: CellId, slot: Option<SlotId>, now_ms: u64) {
        let silence = self.cells.entry(cell).or_default();
        if silence.has_lasted(MIN_OUTAGE_MS, self.k, now_ms) {
            silence.recovery_end_ms = now_ms + RECOVERY_MS;
        }
        (silence.waiting_since_ms, silence.answered_ms) = (None, now_ms);
        if let Some(slot) = slot {
            silence.answering_slots.insert(slot);
            silence.origins_waiting_since_ms[slot] = None;
        }
        if silence.answering_slots.len() > self.k {
            silence.answering_slots = SlotSet::EMPTY;
            silence.origins_waiting_since_ms.fill(None);
        }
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
            silence.has_lasted(timeout_ms, self.k, now_ms)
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

#[cfg(test)]
mod tests {
    use super::*;

    const CELL: CellId = CellId(0);

    /// Sends each origin a frame at time 0, and has `answering_slots` answer every second until the timeout.
    fn is_unreachable_beside(answering_slots: std::ops::Range<u8>) -> bool {
        let mut silences = Silences::new(2, std::iter::empty(), 0);
        (0..7).for_each(|slot| silences.record_request((CELL, SlotId(slot)), 0));
        for now_ms in (0..=UNREACHABLE_AFTER_MS).step_by(1000) {
            for slot in answering_slots.clone() {
                silences.record_answer(CELL, Some(SlotId(slot)), now_ms);
            }
        }
        silences.is_unreachable(CELL, UNREACHABLE_AFTER_MS)
    }

    #[test]
    fn only_the_answers_of_more_than_k_members_keep_a_cell_reachable() {
        assert!(is_unreachable_beside(0..2));
        assert!(!is_unreachable_beside(0..3));
    }

    #[test]
    fn k_silent_origins_leave_an_idle_cell_reachable() {
        let mut silences = Silences::new(2, std::iter::empty(), 0);
        (0..3).for_each(|slot| silences.record_request((CELL, SlotId(slot)), 0));
        silences.record_answer(CELL, Some(SlotId(2)), 100);
        assert!(!silences.is_unreachable(CELL, 900_000));
    }

    #[test]
    fn restart_with_spooled_frames_uses_the_recovery_timeout() {
        let mut silences = Silences::new(2, [CELL].into_iter(), 0);
        for (cell, expected) in [(CELL, true), (CellId(1), false)] {
            silences.record_request((cell, SlotId(0)), 0);
            assert_eq!(
                silences.is_unreachable(cell, RECOVERY_UNREACHABLE_AFTER_MS),
                expected
            );
        }
    }
}

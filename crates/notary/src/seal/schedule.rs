//! When a seal is due, and whose turn it is to propose it.
//!
//! No rule here affects safety. Notaries that disagree cause a refused or an overlapping proposal.

use pastnet_evidence::{Hash, Parameters, SlotId, SlotSet};
use pastnet_protocol::CellId;

use crate::Now;

/// Certified readings at which a seal is due whatever the time, which bounds memory.
pub(super) const BACKLOG_READINGS: usize = 400_000;
const MIN_TURN_MS: u64 = 3000;
const MAX_TURN_MS: u64 = 60_000;
/// A loaded station may need a millisecond to check this many leaves of a proposal.
const LEAVES_PER_MS: u64 = 4;

/// The turns for which an outage may postpone the seals after its end.
const MAX_POSTPONED_TURNS: u64 = 3;
/// A shorter outage leaves little to drain.
const MIN_OUTAGE_MS: u64 = 60_000;

/// Why a notary should propose now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Trigger {
    /// The seal interval, or epoch, has no seal yet.
    Interval,
    Backlog,
}

#[derive(Default)]
pub(super) struct Schedule {
    slot_count: u64,
    interval_ms: u64,
    offset_ms: u64,
    tolerance_ms: u64,
    turn_ms: u64,
    /// The last epoch in which a seal took most of the sealable readings.
    sealed_epoch: Option<u64>,
    /// The epoch and turn of this notary's last attempt.
    attempted_turn: Option<(u64, u64)>,
    /// The monotonic time since which the backlog has been too large with no seal.
    backlog_since_ms: Option<u64>,
    /// Derived from the last seal's root, so that notaries agree on it and the work rotates.
    backlog_first_slot: u64,
    /// The slots that have proposed since the last seal, and the monotonic time until which their
    /// proposals may be in progress.
    proposers: SlotSet,
    busy_until_ms: u64,
    /// The monotonic time at which the cell last had a quorum.
    quorum_ms: Option<u64>,
    /// The end of the postponement since the last seal. There is only one, so that outages cannot prevent every seal.
    postponed_until_ms: Option<u64>,
}

impl Schedule {
    pub fn new(cell: CellId, parameters: &Parameters) -> Self {
        let interval_ms = parameters.seal_interval_ms.max(1);
        Self {
            slot_count: parameters.quorum.slot_count() as u64,
            interval_ms,
            offset_ms: crate::tuning::compute_cell_offset_ms(cell, interval_ms),
            tolerance_ms: parameters.clock_tolerance_ms,
            turn_ms: get_turn_ms(parameters),
            ..Self::default()
        }
    }

    /// Returns the number of the seal interval that contains `wall_ms`.
    pub fn get_epoch(&self, wall_ms: u64) -> u64 {
        wall_ms.saturating_add(self.offset_ms) / self.interval_ms
    }

    /// Returns the Unix time at which the epoch of `wall_ms` began.
    pub fn get_epoch_start_ms(&self, wall_ms: u64) -> u64 {
        wall_ms.saturating_sub(wall_ms.saturating_add(self.offset_ms) % self.interval_ms)
    }

    pub fn is_epoch_sealed(&self, wall_ms: u64) -> bool {
        self.sealed_epoch == Some(self.get_epoch(wall_ms))
    }

    /// Records the stored seal `root`. It ends the epoch's turns if `is_sufficient`.
    pub fn record_seal(&mut self, wall_ms: u64, root: &Hash, is_sufficient: bool) {
        if is_sufficient {
            self.sealed_epoch = Some(self.get_epoch(wall_ms));
        }
        (self.attempted_turn, self.backlog_since_ms) = (None, None);
        self.backlog_first_slot = root[0].into();
        self.postponed_until_ms = None;
        (self.proposers, self.busy_until_ms) = (SlotSet::default(), 0);
    }

    /// Suspends the triggers while the cell checks a proposal of `slot` with `leaf_count` leaves. If that
    /// takes longer than a turn, overlapping proposals would slow each other down until none completes.
    /// A captured slot gains one such delay per seal.
    pub fn record_proposal(&mut self, now_ms: u64, slot: SlotId, leaf_count: usize) {
        if !self.proposers.contains(slot) {
            self.proposers.insert(slot);
            self.busy_until_ms =
                (self.busy_until_ms).max(now_ms + leaf_count as u64 / LEAVES_PER_MS);
        }
    }

    /// Postpones the seals after an outage for half of its length, in which its backlog drains. A follower would fetch
    /// the sealed leaves of readings whose testimony it is just receiving. See `journal/backlog-drain.md`.
    pub fn record_quorum(&mut self, now_ms: u64, has_quorum: bool) {
        if has_quorum
            && let Some(outage_ms) = self.quorum_ms.replace(now_ms).map(|it| now_ms - it)
            && outage_ms >= MIN_OUTAGE_MS
        {
            let delay_ms = (outage_ms / 2).min(MAX_POSTPONED_TURNS * self.turn_ms);
            self.postponed_until_ms.get_or_insert(now_ms + delay_ms);
        }
    }

    pub fn is_postponed(&self, now_ms: u64) -> bool {
        Some(now_ms) < self.postponed_until_ms
    }

    /// Returns a reason for `slot` to propose now. An interval gives one per turn.
    pub fn poll_trigger(
        &mut self,
        now: Now,
        slot: SlotId,
        live_slots: SlotSet,
        certified_count: usize,
    ) -> Option<Trigger> {
        let has_turn = |turn: u64, first_slot: u64| {
            turn % live_slots.len() as u64
                == get_rank(slot, first_slot % self.slot_count, live_slots)
        };
        let since_ms = self.backlog_since_ms.unwrap_or(now.monotonic_ms);
        self.backlog_since_ms = (certified_count >= BACKLOG_READINGS).then_some(since_ms);
        if now.monotonic_ms < self.busy_until_ms {
            return None;
        }
        let backlog_turn = (now.monotonic_ms - since_ms) / MIN_TURN_MS;
        if self.backlog_since_ms.is_some() && has_turn(backlog_turn, self.backlog_first_slot) {
            return Some(Trigger::Backlog);
        }
        let (epoch, turn) = (self.get_epoch(now.wall_ms), self.get_turn(now.wall_ms, 0));
        let is_due = self.sealed_epoch != Some(epoch)
            && !self.is_postponed(now.monotonic_ms)
            && has_turn(turn, epoch)
            && self.attempted_turn.replace((epoch, turn)) != Some((epoch, turn));
        is_due.then_some(Trigger::Interval)
    }

    /// Returns true if the epoch has no seal yet and the first turn of `slot` has come.
    pub fn has_turn_come(&self, wall_ms: u64, slot: SlotId, live_slots: SlotSet) -> bool {
        let rank = get_rank(slot, self.get_epoch(wall_ms) % self.slot_count, live_slots);
        !self.is_epoch_sealed(wall_ms) && rank <= self.get_turn(wall_ms, self.tolerance_ms)
    }

    /// Returns true if the turn of `slot` for an uncertified seal runs. These turns start half
    /// a rotation away from the others, so that no slot has both at once. A missed one recurs after a
    /// rotation, or all slots would propose the same readings at the end of an outage.
    pub fn has_uncertified_turn(&self, wall_ms: u64, slot: SlotId, live_slots: SlotSet) -> bool {
        let first_slot = (self.get_epoch(wall_ms) + self.slot_count / 2) % self.slot_count;
        get_rank(slot, first_slot, live_slots)
            == self.get_turn(wall_ms, 0) % live_slots.len() as u64
    }

    /// Returns the number of the turn of the epoch of `wall_ms` that runs `lead_ms` later.
    fn get_turn(&self, wall_ms: u64, lead_ms: u64) -> u64 {
        (wall_ms - self.get_epoch_start_ms(wall_ms)).saturating_add(lead_ms) / self.turn_ms
    }
}

/// Returns how long a proposer has before the next slot takes over.
pub(super) fn get_turn_ms(parameters: &Parameters) -> u64 {
    (parameters.seal_interval_ms / 60).clamp(MIN_TURN_MS, MAX_TURN_MS)
}

/// Counts the `live_slots` before `slot` in the rotation that starts at `first_slot`.
fn get_rank(slot: SlotId, first_slot: u64, live_slots: SlotSet) -> u64 {
    let get_order = |slot: SlotId| u64::from(slot.0).wrapping_sub(first_slot);
    let earlier = (live_slots.iter()).filter(|other| get_order(*other) < get_order(slot));
    earlier.count() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    fn list_proposers(wall_ms: u64, live_bitmap: u16) -> Vec<u8> {
        let live_slots = SlotSet::from_bits(live_bitmap);
        let now = Now {
            monotonic_ms: 0,
            wall_ms,
        };
        let is_triggered = |slot: &SlotId| {
            Schedule::new(CellId(0), &Parameters::default())
                .poll_trigger(now, *slot, live_slots, 0)
                .is_some()
        };
        Vec::from_iter(live_slots.iter().filter(is_triggered).map(|slot| slot.0))
    }

    #[test]
    fn proposer_rotates_by_epoch_and_timeout_and_skips_dead_slots() {
        assert_eq!(list_proposers(8 * HOUR_MS, 0x7f), [1]);
        assert_eq!(list_proposers(9 * HOUR_MS, 0x7f), [2]);
        assert_eq!(list_proposers(9 * HOUR_MS + 60_000, 0x7f), [3]);
        assert_eq!(list_proposers(9 * HOUR_MS, 0x73), [4]);
    }

    #[test]
    fn slot_cannot_propose_before_its_turn_or_after_a_sufficient_seal() {
        let mut schedule = Schedule::new(CellId(0), &Parameters::default());
        assert!(!schedule.has_turn_come(7 * HOUR_MS, SlotId(1), SlotSet::from_count(7)));
        schedule.record_seal(7 * HOUR_MS, &[0; 32], false);
        assert!(schedule.has_turn_come(7 * HOUR_MS + 60_000, SlotId(1), SlotSet::from_count(7)));
        schedule.record_seal(7 * HOUR_MS, &[0; 32], true);
        assert!(!schedule.has_turn_come(7 * HOUR_MS + 60_000, SlotId(1), SlotSet::from_count(7)));
        assert!(schedule.has_turn_come(8 * HOUR_MS, SlotId(1), SlotSet::from_count(7)));
    }

    #[test]
    fn large_proposal_suspends_the_turns_once_per_slot() {
        let mut schedule = Schedule::new(CellId(0), &Parameters::default());
        let is_triggered = [0, 9999, 10_000].map(|monotonic_ms| {
            schedule.record_proposal(monotonic_ms, SlotId(5), 40_000);
            let now = Now {
                monotonic_ms,
                wall_ms: 8 * HOUR_MS,
            };
            schedule
                .poll_trigger(now, SlotId(1), SlotSet::from_count(7), 1)
                .is_some()
        });
        assert_eq!(is_triggered, [false, false, true]);
    }

    #[test]
    fn outage_postpones_the_seal_for_half_its_length_and_only_once() {
        // Returns the seconds from the end of the last outage to the proposal.
        let measure_delay_s = |outages_s: &[u64]| {
            let mut schedule = Schedule::new(CellId(0), &Parameters::default());
            let mut end_ms = 0;
            schedule.record_quorum(end_ms, true);
            for outage_s in outages_s {
                end_ms += outage_s * 1000;
                schedule.record_quorum(end_ms - 1, false);
                schedule.record_quorum(end_ms, true);
            }
            (0..1000).find(|second| {
                let now = Now {
                    monotonic_ms: end_ms + second * 1000,
                    wall_ms: 8 * HOUR_MS,
                };
                (schedule.poll_trigger(now, SlotId(1), SlotSet::from_count(7), 1)).is_some()
            })
        };
        let outages_s: [&[u64]; 4] = [&[30], &[300], &[3000], &[300, 300]];
        assert_eq!(outages_s.map(measure_delay_s), [0, 150, 180, 0].map(Some));
    }

    #[test]
    fn backlog_triggers_each_slot_in_turn() {
        let mut schedule = Schedule::new(CellId(0), &Parameters::default());
        schedule.record_seal(0, &[9; 32], true);
        let mut poll = |monotonic_ms, count| {
            schedule.poll_trigger(
                Now {
                    monotonic_ms,
                    wall_ms: 0,
                },
                SlotId(3),
                SlotSet::from_count(7),
                count,
            )
        };
        assert_eq!(poll(0, BACKLOG_READINGS - 1), None);
        assert_eq!(poll(5000, BACKLOG_READINGS), None);
        assert_eq!(
            poll(5000 + MIN_TURN_MS, BACKLOG_READINGS),
            Some(Trigger::Backlog)
        );
    }
}

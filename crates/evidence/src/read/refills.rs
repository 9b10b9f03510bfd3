//! Detects a summary whose slot may have lost its disk during the read.
//!
//! Such a slot copies what its peers hold at that time, which can lack a certificate that it has listed. Its summary
//! must therefore not count together with the later summary of a peer that it copied. Every quorum has such a peer.

use pastnet_protocol::{MAX_SLOTS, Quorum};
use serde::{Deserialize, Serialize};

use crate::{SlotId, SlotSet};

/// A station reports no older refill.
pub const MAX_REFILL_AGE_MS: u64 = 900_000;

/// A nonce with this prefix asks for the [`RefillAges`] of a [`super::Summary`]. Release 0.5 rejects a further field,
/// in a request and in a response.
const NONCE_PREFIX: [u8; 4] = *b"ages";

/// How long before its summary a station last listed all its testimony for each slot, which every refill begins with.
/// A station's own start counts as such a time for all slots. The connection authenticates the ages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefillAges(Vec<u32>);

impl RefillAges {
    /// `ages_ms` are in the order of the slots.
    pub fn new(ages_ms: impl IntoIterator<Item = u64>) -> Self {
        let limit_age = |age_ms: u64| age_ms.min(MAX_REFILL_AGE_MS) as u32;
        let mut ages_ms = Vec::from_iter(ages_ms.into_iter().map(limit_age));
        while ages_ms
            .pop_if(|age_ms| u64::from(*age_ms) == MAX_REFILL_AGE_MS)
            .is_some()
        {}
        Self(ages_ms)
    }

    /// Returns a nonce with 96 of the bits of `random`, which asks for the ages.
    pub fn create_nonce(mut random: [u8; 16]) -> [u8; 16] {
        random[..NONCE_PREFIX.len()].copy_from_slice(&NONCE_PREFIX);
        random
    }

    /// Returns the ages if `nonce` asks for them, and otherwise none.
    pub fn select_for_nonce(self, nonce: &[u8; 16]) -> Self {
        match nonce.starts_with(&NONCE_PREFIX) {
            true => self,
            false => Self::default(),
        }
    }

    /// Returns true if no age is below [`MAX_REFILL_AGE_MS`].
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns, by slot, the latest time of its refill on the reader's clock. The summary arrived at `received_at_ms`.
    pub fn convert_to_times(&self, received_at_ms: u64) -> [u64; MAX_SLOTS] {
        std::array::from_fn(|index| {
            let age_ms = self.0.get(index).copied().map(u64::from);
            received_at_ms.saturating_sub(age_ms.unwrap_or(MAX_REFILL_AGE_MS))
        })
    }
}

/// When one summary was taken, on the reader's clock.
#[derive(Clone, Copy, Debug)]
pub struct SummaryTimes {
    pub slot: SlotId,
    pub requested_at_ms: u64,
    /// The result of [`RefillAges::convert_to_times`].
    pub refills_ms: [u64; MAX_SLOTS],
}

/// Which summaries of one read may count together. The default allows all.
///
/// A conflict only separates two slots, so a false age or a restart of a captured slot leaves the honest ones a quorum.
#[derive(Clone, Debug, Default)]
pub struct RefillConflicts {
    /// The slots whose summary may precede a refill that another summary follows.
    pub(crate) outdated_slots: SlotSet,
    /// Unless `outdated_slots` is empty, sets without a conflict. Each such quorum is part of one.
    pub(crate) quorums: Vec<SlotSet>,
}

impl RefillConflicts {
    /// Compares each pair of `summaries`, which are of distinct slots.
    pub fn find(quorum: Quorum, summaries: &[SummaryTimes]) -> Self {
        let mut conflicts = Self {
            outdated_slots: SlotSet::EMPTY,
            quorums: vec![summaries.iter().map(|summary| summary.slot).collect()],
        };
        for later in summaries {
            let is_outdated = |earlier: &&SummaryTimes| {
                earlier.slot != later.slot
                    && earlier.requested_at_ms < later.refills_ms[earlier.slot]
            };
            let outdated_slots = summaries.iter().filter(is_outdated).map(|it| it.slot);
            conflicts.separate_slots(quorum, later.slot, outdated_slots.collect());
        }
        conflicts
    }

    /// Returns true if all summaries may count together.
    pub fn is_empty(&self) -> bool {
        self.outdated_slots.is_empty()
    }

    /// Splits each set that has both `slot` and one of `outdated_slots`.
    fn separate_slots(&mut self, quorum: Quorum, slot: SlotId, outdated_slots: SlotSet) {
        self.outdated_slots = self.outdated_slots | outdated_slots;
        for slots in std::mem::take(&mut self.quorums) {
            match slots.contains(slot) && !(slots & outdated_slots).is_empty() {
                true => (self.quorums)
                    .extend([slots - outdated_slots, slots - SlotSet::EMPTY.with(slot)]),
                false => self.quorums.push(slots),
            }
        }
        self.quorums.retain(|slots| slots.len() >= quorum.size());
        self.quorums.sort_unstable_by_key(|slots| slots.bits());
        self.quorums.dedup();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the sets of seven summaries that were requested at 1 s and arrived at 2 s. Each of `reports`
    /// is a slot, and the bitmap of the slots that it has just refilled.
    fn find_quorums(reports: &[(u8, u16)]) -> Vec<u16> {
        let summaries = Vec::from_iter((0..7).map(|slot| {
            let report = reports.iter().find(|report| report.0 == slot);
            let refilled_slots = report.map_or(0, |report| report.1);
            let ages_ms = (0..7).map(|index| [1000, 999][usize::from(refilled_slots >> index & 1)]);
            SummaryTimes {
                slot: SlotId(slot),
                requested_at_ms: 1000,
                refills_ms: RefillAges::new(ages_ms).convert_to_times(2000),
            }
        }));
        let conflicts = RefillConflicts::find(Quorum { f: 3, k: 2 }, &summaries);
        conflicts.quorums.into_iter().map(SlotSet::bits).collect()
    }

    #[test]
    fn summary_before_a_refill_counts_with_no_peer_that_served_it() {
        assert_eq!(find_quorums(&[]), [0b111_1111]);
        assert_eq!(find_quorums(&[(1, 1)]), [0b111_1101, 0b111_1110]);
        let quorums = find_quorums(&[(1, 1), (2, 1), (3, 1)]);
        assert!(quorums.contains(&0b111_1110));
        assert!(quorums.iter().all(|slots| slots & 1 == 0));
    }

    #[test]
    fn captured_slots_cannot_separate_the_honest_ones() {
        let (liars, restarting) = ([(5, 0x7f), (6, 0x7f)], [(0, 0x60), (1, 0x60)]);
        for reports in [&liars[..], &restarting, &[liars, restarting].concat()] {
            assert!(find_quorums(reports).contains(&0b001_1111));
        }
    }

    #[test]
    fn unreported_refill_can_be_as_recent_as_the_limit() {
        let ages = RefillAges::new([u64::MAX; 7]);
        assert!(ages.is_empty());
        assert_eq!(ages.convert_to_times(MAX_REFILL_AGE_MS + 5)[3], 5);
    }
}

//! Counts each slot's recent candidates that a valid witness refuted. The counts decide which
//! candidate is tried first and when a window is repaired, never what is stored or vouched for.

use pastnet_evidence::{SlotId, SlotSet};
use pastnet_protocol::MAX_SLOTS;

use super::row::{Row, Source};

/// The counts are halved once per this time.
const HALF_LIFE_MS: u64 = 120_000;

#[derive(Default)]
pub struct Reputation {
    refuted_counts: [u32; MAX_SLOTS],
    next_decay_ms: u64,
    /// The `k` slots with the highest counts above 0. A stolen sensor raises those of honest origins.
    pub suspected_slots: SlotSet,
}

impl Reputation {
    /// Counts `row` against its origin and its signers. A peer that offered it in a repair may
    /// only have passed it on.
    pub fn record_refutation(&mut self, row: &Row) {
        let slots = match row.source {
            Source::Origin(slot) => row.attested.with(slot),
            _ => row.attested,
        };
        for slot in slots.iter() {
            self.refuted_counts[slot] = self.refuted_counts[slot].saturating_add(1);
        }
    }

    /// Decays the counts, and suspects at most `max_count` slots.
    pub fn update_suspects(&mut self, monotonic_ms: u64, max_count: u8) {
        if monotonic_ms >= self.next_decay_ms {
            self.next_decay_ms = monotonic_ms + HALF_LIFE_MS;
            self.refuted_counts.iter_mut().for_each(|count| *count /= 2);
        }
        let mut ranking = Vec::from_iter(self.refuted_counts.into_iter().zip(0..));
        ranking.sort_unstable_by(|left, right| right.cmp(left));
        self.suspected_slots = (ranking.into_iter().take(max_count.into()))
            .filter_map(|(count, slot)| (count > 0).then_some(SlotId(slot)))
            .collect();
    }

    /// Returns the number of unsuspected slots that signed `row`, and whether one supplied it.
    pub fn get_support(&self, row: &Row) -> (usize, bool) {
        let is_suspected = self.suspected_slots.contains(row.source.get_slot());
        ((row.attested - self.suspected_slots).len(), !is_suspected)
    }
}

//! Counts each slot's recent candidates that a valid witness refuted. The counts decide which
//! candidate is tried first and when a window is repaired, never what is vouched for. An injector is
//! refused only for the sensors whose blocks it has forged. See `journal/injectors.md`.

use std::collections::BTreeSet;

use pastnet_evidence::{SlotId, SlotSet};
use pastnet_protocol::{MAX_SLOTS, SensorId};

use super::Ledger;
use super::row::{Row, Source};

/// The counts are halved once per this time.
const HALF_LIFE_MS: u64 = 120_000;
/// A few stolen sensors make no origin an injector, so their forks are still stored and detected.
const MIN_INJECTED_SENSORS: usize = 32;

#[derive(Default)]
pub struct Reputation {
    refuted_counts: [u32; MAX_SLOTS],
    /// By slot, the sensors of which it has originated a refuted block.
    refuted_sensors: [BTreeSet<SensorId>; MAX_SLOTS],
    next_decay_ms: u64,
    /// The `k` slots with the highest counts above 0. A stolen sensor raises those of honest origins.
    pub suspected_slots: SlotSet,
}

impl Ledger {
    /// Returns true if `slot` is suspected, and has originated refuted blocks of many sensors.
    pub fn is_injector(&self, slot: SlotId) -> bool {
        self.state.reputation.is_injector(slot)
    }

    /// Returns true if `origin` has supplied a refuted block of `sensor`, so that one of the two is captured.
    pub fn has_refuted_block(&self, sensor: SensorId, origin: SlotId) -> bool {
        self.state.reputation.refuted_sensors[origin].contains(&sensor)
    }
}

impl Reputation {
    /// Counts `row` against its origin and its signers. A peer that offered it in a repair may
    /// only have passed it on.
    pub fn record_refutation(&mut self, sensor: SensorId, row: &Row) {
        if let Source::Origin(origin) = row.source {
            self.refuted_sensors[origin].insert(sensor);
        }
        let slots = match row.source {
            Source::Origin(slot) => row.attested.with(slot),
            _ => row.attested,
        };
        for slot in slots.iter() {
            self.refuted_counts[slot] = self.refuted_counts[slot].saturating_add(1);
        }
    }

    /// Returns true if `source` is an injector that has forged a block of `sensor`.
    pub fn is_quarantined(&self, source: Source, sensor: SensorId) -> bool {
        matches!(source, Source::Origin(origin)
            if self.is_injector(origin) && self.refuted_sensors[origin].contains(&sensor))
    }

    /// Returns true if `origin` is suspected, and has supplied refuted blocks for more sensors than a
    /// thief is likely to hold.
    fn is_injector(&self, origin: SlotId) -> bool {
        self.suspected_slots.contains(origin)
            && self.refuted_sensors[origin].len() >= MIN_INJECTED_SENSORS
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

#[cfg(test)]
mod tests {
    use pastnet_protocol::ReadingRef;

    use super::*;

    #[test]
    fn injector_is_refused_only_for_the_sensors_that_it_has_forged_and_while_suspected() {
        let (mut reputation, source) = (Reputation::default(), Source::Origin(SlotId(2)));
        let reading = ReadingRef {
            index: 0,
            timestamp_ms: 0,
            payload: &[],
        };
        for number in 0..MIN_INJECTED_SENSORS as u32 {
            assert!(!reputation.is_quarantined(source, SensorId(0)));
            reputation.record_refutation(SensorId(number), &Row::new(reading, None, source, 0));
            reputation.update_suspects(0, 2);
        }
        assert!(reputation.is_quarantined(source, SensorId(0)));
        assert!(!reputation.is_quarantined(source, SensorId(1000)));
        assert!(!reputation.is_quarantined(Source::Origin(SlotId(3)), SensorId(0)));
        (1..8).for_each(|count| reputation.update_suspects(count * HALF_LIFE_MS, 2));
        assert!(!reputation.is_quarantined(source, SensorId(0)));
    }
}

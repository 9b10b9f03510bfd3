//! Checks that the evidence proves everything that each listing names.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use pastnet_protocol::{MAX_SLOTS, ReadingRef};

use super::claims::Claims;
use crate::read::SensorRange;
use crate::{SlotId, is_certified};

/// How far a listed time may follow those of the evidence. It keeps a captured slot from raising
/// `received_at`, and spares the reader a fetch from each honest slot that holds other testimony.
const MAX_LISTING_EXCESS_S: u32 = 10;

/// Returns the slots whose listing lacks evidence, each with the timestamp from which it does.
pub(super) fn find_undelivered_slots(
    claims: &Claims<'_>,
    range: SensorRange,
) -> BTreeMap<SlotId, u64> {
    let mut slots: BTreeMap<SlotId, u64> = (claims.listings.iter())
        .filter(|listed| claims.missing_seal_slots.contains(listed.slot))
        .map(|listed| (listed.slot, range.from_ms))
        .collect();
    // A certificate outside the range is needed only if it refutes a reading that its lister holds.
    let uncertified_indices = LazyCell::new(|| {
        let mut by_slot = [None::<(u32, u32)>; MAX_SLOTS];
        for group in
            (claims.list_groups()).filter(|group| range.contains(group[0].reading.timestamp_ms))
        {
            let index = group[0].reading.index;
            for (slot, _) in
                (claims.list_listed(group)).filter(|(_, listed_s)| !is_certified(*listed_s))
            {
                by_slot[usize::from(slot)].get_or_insert((index, index)).1 = index;
            }
        }
        by_slot
    });
    let is_needed = |slot: SlotId, reading: ReadingRef<'_>| {
        range.contains(reading.timestamp_ms)
            || uncertified_indices[usize::from(slot)].is_some_and(|(first_index, last_index)| {
                match reading.timestamp_ms < range.from_ms {
                    true => first_index <= reading.index,
                    false => last_index >= reading.index,
                }
            })
    };
    for group in claims.list_groups() {
        let (reading, proven_s) = (group[0].reading, claims.get_proven_s(group));
        let is_proven = |listed_s: u32| {
            let floor_s = listed_s.saturating_sub(MAX_LISTING_EXCESS_S);
            proven_s.is_some_and(|proven_s| {
                proven_s <= listed_s
                    && (floor_s <= proven_s || floor_s <= claims.get_latest_s(group))
            })
        };
        for (slot, listed_s) in claims.list_listed(group) {
            if is_certified(listed_s) && !is_proven(listed_s) && is_needed(SlotId(slot.0), reading)
            {
                let from_ms = match range.contains(reading.timestamp_ms) {
                    true => reading.timestamp_ms,
                    false => range.from_ms,
                };
                let earliest_ms = slots.entry(slot).or_insert(from_ms);
                *earliest_ms = from_ms.min(*earliest_ms);
            }
        }
    }
    slots
}

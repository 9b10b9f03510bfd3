//! Checks that the evidence proves everything that each listing names.

use std::cell::LazyCell;
use std::collections::{BTreeMap, HashSet};

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{SlotId, VerifiedExcerpt, is_certified};
use pastnet_protocol::{MAX_SLOTS, ReadingRef};

use super::claims::Claims;
use super::proof::Proof;

/// Returns the slots whose listing lacks evidence, each with the timestamp from which it does.
pub(super) fn find_undelivered_slots(
    claims: &Claims<'_>,
    range: SensorRange,
    excerpts: &[&VerifiedExcerpt],
) -> BTreeMap<SlotId, u64> {
    let seal_hashes: HashSet<_> = (claims.list_seal_indices())
        .map(|excerpt_index| excerpts[excerpt_index].get_leaf_hash())
        .collect();
    let mut slots: BTreeMap<SlotId, u64> = (claims.listings.iter())
        .filter(|listed| !(listed.listing.sealed.iter()).all(|hash| seal_hashes.contains(hash)))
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
        let mut certified = claims
            .list_listed(group)
            .filter(|(_, received_s)| is_certified(*received_s))
            .peekable();
        if certified.peek().is_some() {
            let earliest_s = Proof::assess(claims, group).earliest_s;
            let unproven = certified.filter(|&(slot, listed_s)| {
                earliest_s.is_none_or(|proven_s| proven_s > listed_s)
                    && is_needed(SlotId(slot.0), group[0].reading)
            });
            let from_ms = Some(group[0].reading.timestamp_ms)
                .filter(|time_ms| range.contains(*time_ms))
                .unwrap_or(range.from_ms);
            for (slot, _) in unproven {
                let earliest_ms = slots.entry(slot).or_insert(from_ms);
                *earliest_ms = from_ms.min(*earliest_ms);
            }
        }
    }
    slots
}

//! Merges listings, testimony and seals into one sequence that is sorted by reading.

use std::cmp::Ordering;
use std::collections::HashMap;
use std::ops::{BitOr, Range};

use pastnet_protocol::{MAX_SLOTS, Quorum, ReadingRef};
use smallvec::SmallVec;

use super::SlotListing;
use crate::read::{FORKED, SensorRange};
use crate::receive_time::{get_earlier, get_nth_smallest};
use crate::{
    ExcerptRef, Hash, LeafRef, Proof, ReceiveTime, Registry, Signature, SignedTime, SlotId,
    SlotSet, StatementKind, UNCERTIFIED, compute_quorum_time_s, get_leaf_sensor, list_leaf_entries,
};

/// The evaluation of a follower's open range has fewer sources and claims, and so allocates for
/// neither. Freed blocks are rarely reused while they are in the cache.
const INLINE_SOURCE_COUNT: usize = 32;
const INLINE_CLAIM_COUNT: usize = 64;

/// A signature that counts for its statement.
#[derive(Debug)]
pub(super) struct CountedSigner {
    /// Its `received_s` is the earliest time that the signature proves.
    signed: SignedTime,
    /// The reading timestamps for which it counts.
    timestamps: Range<u64>,
}

impl CountedSigner {
    fn new(signature: &Signature, slot: SlotId, timestamps: Range<u64>, received_s: u32) -> Self {
        let (station, period) = (signature.station, signature.period);
        Self {
            signed: SignedTime {
                slot,
                station,
                period,
                received_s,
            },
            timestamps,
        }
    }

    /// The key period raises the time of `claim` to at most `quorum_s`.
    #[inline]
    fn get_signed_time(&self, claim: &Claim<'_>, quorum_s: u32) -> Option<SignedTime> {
        (self.timestamps.contains(&claim.reading.timestamp_ms)).then(|| SignedTime {
            received_s: claim.received_s.max(self.signed.received_s.min(quorum_s)),
            ..self.signed
        })
    }
}

/// Where claims come from, with the registry's rules already applied to the signatures.
#[derive(Debug)]
pub(super) enum ClaimSource {
    /// The equal unsealed readings of the listings of `listing_slots`.
    Listing { listing_slots: SlotSet },
    Testimony {
        excerpt_index: usize,
        signer: CountedSigner,
    },
    /// A seal that `q` slots signed.
    Seal {
        signers: Vec<CountedSigner>,
        /// The earliest timestamp for which `q` of the signatures are within the retention.
        valid_from_ms: u64,
        /// In the first seal of a leaf, the bitmap of the slots whose listing names it.
        listing_slots: SlotSet,
    },
}

/// One source's mention of one reading.
#[derive(Clone, Copy, Debug)]
pub(super) struct Claim<'a> {
    pub reading: ReadingRef<'a>,
    pub received_s: u32,
    source_index: u32,
    /// In the first claim of a reading, the time of its certificate.
    certified_s: Option<u32>,
    /// In the first claim of a reading, the result of [`compute_quorum_time_s`].
    quorum_s: u32,
}

impl<'a> Claim<'a> {
    #[inline]
    fn new(
        (reading, received_s): (ReadingRef<'a>, u32),
        source: &ClaimSource,
        source_index: u32,
    ) -> Self {
        Self {
            reading,
            received_s: match (received_s, source) {
                (FORKED, ClaimSource::Listing { .. }) => UNCERTIFIED,
                _ => received_s,
            },
            source_index,
            certified_s: None,
            quorum_s: u32::MAX,
        }
    }

    /// Compares the readings. A call of `memcmp` for each short payload would take most of the time.
    #[inline]
    fn compare_readings(&self, other: &Self) -> Ordering {
        let (own, other) = (self.reading, other.reading);
        ((own.index, own.timestamp_ms).cmp(&(other.index, other.timestamp_ms)))
            .then_with(|| own.payload.iter().cmp(other.payload))
    }
}

/// The lowest of some indices, and the highest of some.
struct IndexBounds {
    lowest: i64,
    highest: i64,
}

impl IndexBounds {
    const EMPTY: Self = Self {
        lowest: i64::MAX,
        highest: i64::MIN,
    };
}

/// All claims about one sensor's readings in a range, and about those that contradict one of them.
pub(super) struct Claims<'a> {
    pub quorum: Quorum,
    /// The first well-formed listing of each slot.
    pub listings: SmallVec<[SlotListing<'a>; MAX_SLOTS]>,
    /// The bitmap of the slots that list a reading as [`FORKED`].
    pub forked_slots: SlotSet,
    /// The bitmap of the slots that list a seal which the excerpts lack.
    pub missing_seal_slots: SlotSet,
    sources: SmallVec<[ClaimSource; INLINE_SOURCE_COUNT]>,
    claims: SmallVec<[Claim<'a>; INLINE_CLAIM_COUNT]>,
}

/// Returns what `excerpt` counts as under `registry`, or `None` if it counts for nothing.
/// Removes the hash of a seal that counts from `listing_slots`.
fn classify_excerpt(
    registry: &Registry,
    excerpt: &ExcerptRef<'_>,
    excerpt_index: usize,
    listing_slots: &mut HashMap<Hash, SlotSet>,
) -> Option<ClaimSource> {
    let (cell, root) = (excerpt.statement.cell, &excerpt.statement.root);
    if excerpt.statement.kind == StatementKind::Testimony {
        let signature = excerpt.signatures.first().filter(|_| excerpt.is_storable)?;
        let scope =
            registry.get_testimony_scope(cell, signature, (root, Some(excerpt.leaf_index)))?;
        return Some(ClaimSource::Testimony {
            excerpt_index,
            signer: CountedSigner::new(signature, scope.slot, scope.timestamps, scope.earliest_s),
        });
    }
    let mut earliest_by_slot = [None::<u64>; MAX_SLOTS];
    let count_signer = |signature: &Signature| {
        let slot = registry.get_signer_tenure(cell, signature, root)?.slot;
        let from_ms = registry.get_earliest_timestamp_ms(signature.period);
        let earliest = &mut earliest_by_slot[usize::from(slot)];
        *earliest = get_earlier(*earliest, Some(from_ms));
        Some(CountedSigner::new(signature, slot, from_ms..u64::MAX, 0))
    };
    let quorum_size = registry.parameters().quorum.size();
    Some(ClaimSource::Seal {
        signers: excerpt.signatures.iter().filter_map(count_signer).collect(),
        valid_from_ms: get_nth_smallest(earliest_by_slot.into_iter().flatten(), quorum_size)?,
        listing_slots: listing_slots
            .remove(excerpt.sealed_hash?)
            .unwrap_or_default(),
    })
}

/// Iterates over the times that testimony states for the reading of `group`, raised to at most `quorum_s`.
fn list_signed_times(
    sources: &[ClaimSource],
    group: &[Claim<'_>],
    quorum_s: u32,
) -> impl Iterator<Item = SignedTime> {
    (group.iter()).filter_map(move |claim| match &sources[claim.source_index as usize] {
        ClaimSource::Testimony { signer, .. } => signer.get_signed_time(claim, quorum_s),
        _ => None,
    })
}

impl<'a> Claims<'a> {
    pub fn collect(
        registry: &Registry,
        range: SensorRange,
        listings: &[SlotListing<'a>],
        excerpts: &[ExcerptRef<'a>],
        uses_quorum_time: bool,
    ) -> Self {
        let quorum = registry.parameters().quorum;
        let mut leaves: SmallVec<[(ClaimSource, &'a [u8]); INLINE_SOURCE_COUNT]> =
            SmallVec::with_capacity(listings.len() + excerpts.len());
        let mut listing_slots = HashMap::<Hash, SlotSet>::new();
        let mut slot_listings = SmallVec::<[SlotListing<'a>; MAX_SLOTS]>::new();
        for listed in listings {
            let unsealed = listed.listing.unsealed.as_slice();
            if usize::from(listed.slot) >= quorum.slot_count()
                || slot_listings
                    .iter()
                    .any(|earlier| earlier.slot == listed.slot)
            {
                continue;
            } else if let Some((ClaimSource::Listing { listing_slots }, _)) =
                leaves.iter_mut().find(|(_, leaf)| *leaf == unsealed)
            {
                listing_slots.insert(listed.slot);
            } else if LeafRef::parse(unsealed).is_ok_and(|leaf| leaf.sensor() == range.sensor) {
                leaves.push((
                    ClaimSource::Listing {
                        listing_slots: SlotSet::EMPTY.with(listed.slot),
                    },
                    unsealed,
                ));
            } else {
                continue;
            }
            slot_listings.push(*listed);
            for hash in &listed.listing.sealed {
                listing_slots.entry(*hash).or_default().insert(listed.slot);
            }
        }
        for (excerpt_index, excerpt) in excerpts.iter().enumerate() {
            if get_leaf_sensor(excerpt.leaf) == Some(range.sensor)
                && let Some(source) =
                    classify_excerpt(registry, excerpt, excerpt_index, &mut listing_slots)
            {
                leaves.push((source, excerpt.leaf));
            }
        }
        // Consecutive seals then form one ascending run, which the sort below only has to scan.
        if excerpts.iter().any(|excerpt| excerpt.sealed_hash.is_some()) {
            leaves.sort_by_cached_key(|(_, leaf)| {
                list_leaf_entries(leaf)
                    .next()
                    .map(|(reading, _)| reading.index)
            });
        }
        let mut collected = Self {
            quorum,
            listings: slot_listings,
            forked_slots: SlotSet::EMPTY,
            missing_seal_slots: listing_slots
                .into_values()
                .fold(SlotSet::EMPTY, BitOr::bitor),
            sources: SmallVec::with_capacity(leaves.len()),
            claims: SmallVec::with_capacity(2 * leaves.len()),
        };
        let Self {
            forked_slots,
            sources,
            claims,
            ..
        } = &mut collected;
        let (mut inner, mut outer) = (IndexBounds::EMPTY, IndexBounds::EMPTY);
        for (source_index, (source, leaf)) in (0..).zip(&leaves) {
            for (reading, received_s) in list_leaf_entries(leaf) {
                if let (FORKED, ClaimSource::Listing { listing_slots }) = (received_s, source) {
                    *forked_slots = *forked_slots | *listing_slots;
                }
                if reading.timestamp_ms < range.from_ms {
                    outer.highest = outer.highest.max(reading.index.into());
                } else if reading.timestamp_ms >= range.to_ms {
                    outer.lowest = outer.lowest.min(reading.index.into());
                } else {
                    inner.lowest = inner.lowest.min(reading.index.into());
                    inner.highest = inner.highest.max(reading.index.into());
                    claims.push(Claim::new((reading, received_s), source, source_index));
                }
            }
        }
        // A reading outside `range` matters only if it contradicts one in it. A backlog's leaves have thousands.
        if outer.highest >= inner.lowest || outer.lowest <= inner.highest {
            let is_contradicting = |(reading, _): &(ReadingRef<'_>, u32)| {
                let index = i64::from(reading.index);
                (reading.timestamp_ms < range.from_ms && index >= inner.lowest)
                    || (reading.timestamp_ms >= range.to_ms && index <= inner.highest)
            };
            for (source_index, (source, leaf)) in (0..).zip(&leaves) {
                let entries = list_leaf_entries(leaf).filter(is_contradicting);
                claims.extend(entries.map(|entry| Claim::new(entry, source, source_index)));
            }
        }
        sources.extend(leaves.drain(..).map(|(source, _)| source));
        // Each index nearly always has one reading, so the second sort has nothing to do.
        claims.sort_by_key(|claim| claim.reading.index);
        claims.sort_by(Claim::compare_readings);
        for group in claims.chunk_by_mut(|first, second| first.compare_readings(second).is_eq()) {
            if group.len() >= quorum.size() {
                if uses_quorum_time {
                    let stated = list_signed_times(sources, group, 0);
                    let stated_times = stated.map(|signed| (signed.slot, signed.received_s));
                    group[0].quorum_s = compute_quorum_time_s(quorum, stated_times);
                }
                let signed_times = list_signed_times(sources, group, group[0].quorum_s);
                let time = ReceiveTime::from_signed_times(quorum, signed_times, |_| false);
                group[0].certified_s = time.map(|time| time.signed_s);
            }
        }
        collected
    }

    /// Iterates over the readings in ascending order, each as the non-empty group of its claims.
    #[inline]
    pub fn list_groups(&self) -> impl Iterator<Item = &[Claim<'a>]> {
        self.claims
            .chunk_by(|first, second| first.compare_readings(second).is_eq())
    }

    #[inline]
    pub fn get_source(&self, claim: &Claim<'_>) -> &ClaimSource {
        &self.sources[claim.source_index as usize]
    }

    /// Iterates over the slots that list the reading of `group`, each with its `received_s`.
    #[inline]
    pub fn list_listed(&self, group: &[Claim<'_>]) -> impl Iterator<Item = (SlotId, u32)> {
        group.iter().flat_map(|claim| {
            let slots = match self.get_source(claim) {
                ClaimSource::Listing { listing_slots } => *listing_slots,
                _ => SlotSet::EMPTY,
            };
            slots.iter().map(|slot| (slot, claim.received_s))
        })
    }

    /// Iterates over the claims in `group` of the seals that count for its reading.
    #[inline]
    fn list_seals<'b>(
        &'b self,
        group: &'b [Claim<'b>],
    ) -> impl Iterator<Item = (&'b Claim<'b>, &'b [CountedSigner])> {
        group
            .iter()
            .filter_map(|claim| match self.get_source(claim) {
                ClaimSource::Seal {
                    signers,
                    valid_from_ms,
                    ..
                } if claim.reading.timestamp_ms >= *valid_from_ms => {
                    Some((claim, signers.as_slice()))
                }
                _ => None,
            })
    }

    /// Returns the least time of the seals that count for the reading of `group`.
    #[inline]
    pub fn get_sealed_s(&self, group: &[Claim<'_>]) -> Option<u32> {
        self.list_seals(group)
            .map(|(claim, _)| claim.received_s)
            .min()
    }

    /// Returns the least time of the seals and the certificate of the reading of `group`.
    #[inline]
    pub fn get_proven_s(&self, group: &[Claim<'_>]) -> Option<u32> {
        get_earlier(self.get_sealed_s(group), group[0].certified_s)
    }

    /// Returns the latest time that a seal or `k + 1` slots of the certificate state for the reading of `group`, or 0.
    /// No certificate from this testimony has a later one.
    pub fn get_latest_s(&self, group: &[Claim<'_>]) -> u32 {
        let mut by_slot = [0; MAX_SLOTS];
        let certificate =
            (group[0].certified_s).map(|_| list_signed_times(&self.sources, group, u32::MAX));
        for signed in certificate.into_iter().flatten() {
            let latest_s = &mut by_slot[usize::from(signed.slot)];
            *latest_s = signed.received_s.max(*latest_s);
        }
        by_slot.sort_unstable();
        let sealed_times = self.list_seals(group).map(|(claim, _)| claim.received_s);
        sealed_times.fold(
            by_slot[MAX_SLOTS - 1 - usize::from(self.quorum.k)],
            u32::max,
        )
    }

    /// Returns the seals and the certificate of the reading of `group`.
    pub fn collect_proofs(&self, group: &[Claim<'_>]) -> SmallVec<[Proof; 1]> {
        let seals = self.list_seals(group).map(|(claim, signers)| {
            Proof(
                signers
                    .iter()
                    .filter_map(|signer| signer.get_signed_time(claim, 0))
                    .collect(),
            )
        });
        let certificate = group[0].certified_s.map(|_| {
            let mut signed_times: SmallVec<[SignedTime; 7]> =
                list_signed_times(&self.sources, group, group[0].quorum_s).collect();
            signed_times.sort_unstable();
            signed_times.dedup_by(|later, earlier| {
                later.station == earlier.station && later.received_s >= earlier.received_s
            });
            Proof(signed_times)
        });
        seals.chain(certificate).collect()
    }

    /// Iterates over the indices of the excerpts that testify to the reading of `group`.
    pub fn list_testimony_indices(&self, group: &[Claim<'_>]) -> impl Iterator<Item = usize> {
        group
            .iter()
            .filter_map(|claim| match self.get_source(claim) {
                ClaimSource::Testimony { excerpt_index, .. } => Some(*excerpt_index),
                _ => None,
            })
    }
}

//! Merges listings, testimony and seals into one sequence that is sorted by reading.

use std::collections::HashMap;

use pastnet_evidence::read::{FORKED, SensorRange};
use pastnet_evidence::{
    Hash, LeafIterator, LeafRef, Registry, SlotId, SlotListing, StatementKind, TestimonyScope,
    UNCERTIFIED, VerifiedExcerpt,
};
use pastnet_protocol::{MAX_SLOTS, Quorum, ReadingRef};

use super::Rules;
use super::receive_time::get_nth_smallest;

/// Where claims come from, with the registry's rules already applied to the signatures.
#[derive(Debug)]
pub(super) enum ClaimSource {
    Listing {
        slot: SlotId,
    },
    Testimony {
        scope: TestimonyScope,
        is_declared: bool,
    },
    /// A seal that `q` slots signed.
    Seal {
        excerpt_index: usize,
        /// The earliest timestamp for which `q` of the signatures are within the retention.
        valid_from_ms: u64,
        /// The same for `k + 1` undeclared signatures, if there are that many.
        trusted_from_ms: Option<u64>,
        /// The bitmap of the slots whose listing names the leaf.
        listing_slots: u16,
    },
}

/// One source's mention of one reading.
#[derive(Clone, Copy, Debug)]
pub(super) struct Claim<'a> {
    pub reading: ReadingRef<'a>,
    pub received_s: u32,
    source_index: u32,
}

/// All claims about one sensor's readings. [`Rules::Version1`] ignores those outside the range.
pub(super) struct Claims<'a> {
    pub quorum: Quorum,
    /// The deployment's `witness_retention_ms`.
    pub retention_ms: u64,
    /// The first well-formed listing of each slot.
    pub listings: Vec<SlotListing<'a>>,
    /// The bitmap of the slots that list a reading as [`FORKED`].
    pub forked_slots: u16,
    sources: Vec<ClaimSource>,
    claims: Vec<Claim<'a>>,
}

/// Returns what `excerpt` counts as under `registry`, or `None` if it counts for nothing.
fn classify_excerpt(
    registry: &Registry,
    excerpt: &VerifiedExcerpt,
    excerpt_index: usize,
    listing_slots: &HashMap<Hash, u16>,
) -> Option<ClaimSource> {
    let (cell, root) = (excerpt.statement.cell, &excerpt.statement.root);
    if excerpt.statement.kind == StatementKind::Testimony {
        let signature = excerpt.signatures.first()?;
        let scope =
            registry.get_testimony_scope(cell, signature, (root, Some(excerpt.leaf_index)))?;
        return Some(ClaimSource::Testimony {
            scope,
            is_declared: registry.is_signature_declared(signature),
        });
    }
    let find_threshold_ms = |slot_count, accepts_declared| {
        let mut earliest_by_slot = [None::<u64>; MAX_SLOTS];
        for signature in &excerpt.signatures {
            if let Some(tenure) = registry.get_signer_tenure(cell, signature, root)
                && (accepts_declared || !registry.is_signature_declared(signature))
            {
                let from_ms = registry.get_earliest_timestamp_ms(signature.period);
                let earliest = &mut earliest_by_slot[usize::from(tenure.slot)];
                *earliest = super::proof::get_earlier(*earliest, Some(from_ms));
            }
        }
        get_nth_smallest(earliest_by_slot.into_iter().flatten(), slot_count)
    };
    let quorum = registry.parameters().quorum;
    Some(ClaimSource::Seal {
        excerpt_index,
        valid_from_ms: find_threshold_ms(quorum.size(), true)?,
        trusted_from_ms: find_threshold_ms(usize::from(quorum.k) + 1, false),
        listing_slots: (listing_slots.get(excerpt.get_leaf_hash()).copied()).unwrap_or(0),
    })
}

impl<'a> Claims<'a> {
    pub fn collect(
        rules: Rules,
        registry: &Registry,
        range: SensorRange,
        listings: &[SlotListing<'a>],
        excerpts: &[&'a VerifiedExcerpt],
    ) -> Self {
        let quorum = registry.parameters().quorum;
        let mut leaves: Vec<(ClaimSource, LeafIterator<'a>)> = Vec::new();
        let mut listing_slots = HashMap::new();
        let mut slot_listings: Vec<SlotListing<'a>> = Vec::new();
        for listed in listings {
            let is_new_slot = usize::from(listed.slot) < quorum.slot_count()
                && slot_listings
                    .iter()
                    .all(|earlier| earlier.slot != listed.slot);
            if is_new_slot
                && let Ok(leaf) = LeafRef::parse(&listed.listing.unsealed)
                && leaf.sensor() == range.sensor
            {
                slot_listings.push(*listed);
                leaves.push((ClaimSource::Listing { slot: listed.slot }, leaf.iter()));
                for hash in &listed.listing.sealed {
                    *listing_slots.entry(*hash).or_default() |= 1 << listed.slot.0;
                }
            }
        }
        for (excerpt_index, excerpt) in excerpts.iter().enumerate() {
            if excerpt.get_sensor() == Some(range.sensor)
                && let Some(source) =
                    classify_excerpt(registry, excerpt, excerpt_index, &listing_slots)
            {
                leaves.push((source, excerpt.list_readings()));
            }
        }
        // Consecutive seals then form one ascending run, which the sort below only has to scan.
        leaves.sort_by_cached_key(|(_, readings)| {
            readings.clone().next().map(|(reading, _)| reading.index)
        });
        let mut sources = Vec::with_capacity(leaves.len());
        let (mut claims, mut forked_slots) = (Vec::new(), 0);
        for (source_index, (source, readings)) in (0..).zip(leaves) {
            for (reading, mut received_s) in readings {
                if rules == Rules::Version1 && !range.contains(reading.timestamp_ms) {
                    continue;
                }
                if let (Rules::Version2, FORKED, ClaimSource::Listing { slot }) =
                    (rules, received_s, &source)
                {
                    forked_slots |= 1 << slot.0;
                    received_s = UNCERTIFIED;
                }
                claims.push(Claim {
                    reading,
                    received_s,
                    source_index,
                });
            }
            sources.push(source);
        }
        claims.sort_by_key(|claim| {
            (
                claim.reading.index,
                claim.reading.timestamp_ms,
                claim.reading.payload,
            )
        });
        Self {
            quorum,
            listings: slot_listings,
            forked_slots,
            retention_ms: registry.parameters().witness_retention_ms,
            sources,
            claims,
        }
    }

    /// Iterates over the readings in ascending order, each as the non-empty group of its claims.
    #[inline]
    pub fn list_groups(&self) -> impl Iterator<Item = &[Claim<'a>]> {
        self.claims
            .chunk_by(|first, second| first.reading == second.reading)
    }

    #[inline]
    pub fn get_source(&self, claim: &Claim<'_>) -> &ClaimSource {
        &self.sources[claim.source_index as usize]
    }

    /// Iterates over the slots that list the reading of `group`, each with its `received_s`.
    #[inline]
    pub fn list_listed(&self, group: &[Claim<'_>]) -> impl Iterator<Item = (SlotId, u32)> {
        group
            .iter()
            .filter_map(|claim| match self.get_source(claim) {
                ClaimSource::Listing { slot } => Some((*slot, claim.received_s)),
                _ => None,
            })
    }

    /// Iterates over the indices of the excerpts of seals that `q` slots signed.
    pub fn list_seal_indices(&self) -> impl Iterator<Item = usize> {
        self.sources.iter().filter_map(|source| match source {
            ClaimSource::Seal { excerpt_index, .. } => Some(*excerpt_index),
            _ => None,
        })
    }
}

//! Merges listings, testimony and seals into one sequence that is sorted by reading.

use pastnet_protocol::{MAX_SLOTS, Quorum, ReadingRef};

use super::SlotListing;
use super::proof::get_nth_smallest;
use crate::read::SensorRange;
use crate::{LeafIterator, LeafRef, Registry, StatementKind, TestimonyScope, VerifiedExcerpt};

/// Where claims come from, with the registry's rules already applied to the signatures.
#[derive(Debug)]
pub(super) enum Source {
    Listing {
        slot: u8,
    },
    Testimony {
        position: usize,
        scope: TestimonyScope,
        is_declared: bool,
    },
    /// A seal that `q` slots signed.
    Seal {
        position: usize,
        /// The earliest timestamp for which `q` of the signatures are within the retention.
        valid_from_ms: u64,
        /// The same for `k + 1` undeclared signatures, if there are that many.
        trusted_from_ms: Option<u64>,
    },
}

/// One source's mention of one reading.
#[derive(Clone, Copy, Debug)]
pub(super) struct Claim<'a> {
    pub reading: ReadingRef<'a>,
    pub received_s: u32,
    source_index: u32,
}

/// All claims about one sensor's readings in one range.
pub(super) struct Claims<'a> {
    pub quorum: Quorum,
    /// The first well-formed listing of each slot.
    pub listings: Vec<SlotListing<'a>>,
    sources: Vec<Source>,
    claims: Vec<Claim<'a>>,
}

/// Returns what `excerpt` counts as under `registry`, or `None` if it counts for nothing.
fn classify_excerpt(
    registry: &Registry,
    excerpt: &VerifiedExcerpt,
    position: usize,
) -> Option<Source> {
    let (cell, root) = (excerpt.statement.cell, &excerpt.statement.root);
    if excerpt.statement.kind == StatementKind::Testimony {
        let signature = excerpt.signatures.first()?;
        let scope = registry.get_testimony_scope(cell, signature, root)?;
        return Some(Source::Testimony {
            position,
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
    Some(Source::Seal {
        position,
        valid_from_ms: find_threshold_ms(quorum.size(), true)?,
        trusted_from_ms: find_threshold_ms(usize::from(quorum.k) + 1, false),
    })
}

impl<'a> Claims<'a> {
    pub fn collect(
        registry: &Registry,
        range: SensorRange,
        listings: &[SlotListing<'a>],
        excerpts: &[&'a VerifiedExcerpt],
    ) -> Self {
        let quorum = registry.parameters().quorum;
        let mut leaves: Vec<(Source, LeafIterator<'a>)> = (excerpts.iter().enumerate())
            .filter(|(_, excerpt)| excerpt.get_sensor() == Some(range.sensor))
            .filter_map(|(position, excerpt)| {
                Some((
                    classify_excerpt(registry, excerpt, position)?,
                    excerpt.list_readings(),
                ))
            })
            .collect();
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
                leaves.push((Source::Listing { slot: listed.slot }, leaf.iter()));
            }
        }
        // Consecutive seals then form one ascending run, which the sort below only has to scan.
        leaves.sort_by_cached_key(|(_, readings)| {
            readings.clone().next().map(|(reading, _)| reading.index)
        });
        let mut sources = Vec::with_capacity(leaves.len());
        let mut claims = Vec::new();
        for (source_index, (source, readings)) in (0..).zip(leaves) {
            sources.push(source);
            let readings = readings.filter(|(reading, _)| range.contains(reading.timestamp_ms));
            claims.extend(readings.map(|(reading, received_s)| Claim {
                reading,
                received_s,
                source_index,
            }));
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
    pub fn get_source(&self, claim: &Claim<'_>) -> &Source {
        &self.sources[claim.source_index as usize]
    }

    /// Iterates over the slots that list the reading of `group`, each with its `received_s`.
    #[inline]
    pub fn list_listed(&self, group: &[Claim<'_>]) -> impl Iterator<Item = (u8, u32)> {
        group
            .iter()
            .filter_map(|claim| match self.get_source(claim) {
                Source::Listing { slot } => Some((*slot, claim.received_s)),
                _ => None,
            })
    }

    /// Iterates over the positions of the excerpts that testify to the reading of `group`.
    pub fn list_testimony_positions(&self, group: &[Claim<'_>]) -> impl Iterator<Item = usize> {
        group
            .iter()
            .filter_map(|claim| match self.get_source(claim) {
                Source::Testimony { position, .. } => Some(*position),
                _ => None,
            })
    }

    /// Iterates over the positions of the excerpts of seals that `q` slots signed.
    pub fn list_seal_positions(&self) -> impl Iterator<Item = usize> {
        self.sources.iter().filter_map(|source| match source {
            Source::Seal { position, .. } => Some(*position),
            _ => None,
        })
    }
}

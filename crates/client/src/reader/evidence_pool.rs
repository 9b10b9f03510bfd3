//! The verified excerpts of one page, from all sources.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::read::{Listing, Selection, is_listed_time};
use pastnet_evidence::{
    Excerpt, LeafRef, Statement, StatementKind, VerifiedExcerpt, verify_excerpts,
};
use pastnet_protocol::{SensorId, StationId};

use super::Session;

/// What a connection is expected to deliver in one round trip.
pub(super) const BYTES_PER_ROUND_TRIP: u64 = 32 << 10;
/// The rate below which a station counts as slow whatever its round trip: half of a 256 kbit/s uplink.
const MIN_BYTES_PER_MS: u64 = 16;
/// The evidence that a sealed leaf takes on the wire, with its share of the signatures.
const SEALED_LEAF_BYTES: usize = 2048;

/// Two valid excerpts with the same key have the same leaf and prove the same.
type ExcerptKey = (Statement, u32, Vec<(StationId, u32)>);

fn get_key(excerpt: &Excerpt) -> ExcerptKey {
    let signers = excerpt
        .signatures
        .iter()
        .map(|signature| (signature.station, signature.period));
    (excerpt.statement, excerpt.leaf_index, signers.collect())
}

#[derive(Default)]
pub(super) struct EvidencePool {
    excerpts: BTreeMap<SensorId, Vec<VerifiedExcerpt>>,
    keys: BTreeSet<ExcerptKey>,
    /// By statement and leaf index, the index in `excerpts` of a sealed leaf's first copy, which gets
    /// the signatures of the later ones. Each station stores only `q` or `q + 1` of a seal's signatures.
    first_copy_indices: BTreeMap<(Statement, u32), usize>,
}

impl EvidencePool {
    /// Verifies and adds the new excerpts for sensors of `selection`, and returns their size.
    /// Invalid ones are dropped: whatever they should have proved stays undelivered.
    pub(super) fn insert(
        &mut self,
        session: &mut Session,
        selection: &Selection,
        mut excerpts: Vec<Excerpt>,
    ) -> usize {
        let is_selected = |sensor| {
            selection
                .sensors
                .binary_search_by_key(&sensor, |range| range.sensor)
                .is_ok()
        };
        excerpts.retain(|excerpt| {
            excerpt.get_sensor().is_some_and(is_selected) && !self.keys.contains(&get_key(excerpt))
        });
        let mut size_bytes = 0;
        for excerpt in verify_excerpts(&session.view.0, &mut session.verifier, excerpts)
            .into_iter()
            .flatten()
        {
            if let Some(sensor) = excerpt.get_sensor()
                && self.keys.insert(get_key(&excerpt))
            {
                size_bytes += excerpt.get_size_bytes();
                let held = self.excerpts.entry(sensor).or_default();
                if excerpt.statement.kind == StatementKind::Seal {
                    let key = (excerpt.statement, excerpt.leaf_index);
                    let index = *self.first_copy_indices.entry(key).or_insert(held.len());
                    if let Some(first_copy) = held.get_mut(index) {
                        first_copy.merge_signatures(&session.view.0, &excerpt);
                    }
                }
                held.push(excerpt);
            }
        }
        size_bytes
    }

    pub(super) fn get_excerpts(&self, sensor: SensorId) -> &[VerifiedExcerpt] {
        self.excerpts.get(&sensor).map_or(&[], Vec::as_slice)
    }

    pub(super) fn into_excerpts(mut self, selection: &Selection) -> Vec<VerifiedExcerpt> {
        selection
            .sensors
            .iter()
            .filter_map(|range| self.excerpts.remove(&range.sensor))
            .flatten()
            .collect()
    }
}

/// Returns whether `listing` names a seal or a certificate.
pub(super) fn needs_evidence(listing: &Listing) -> bool {
    let mut entries = LeafRef::parse(&listing.unsealed)
        .into_iter()
        .flat_map(|leaf| leaf.iter());
    !listing.sealed.is_empty() || entries.any(|(_, listed_s)| is_listed_time(listed_s))
}

/// Returns about the size on the wire of the evidence that `listings` name.
pub(super) fn estimate_evidence_bytes<'a>(listings: impl IntoIterator<Item = &'a Listing>) -> u64 {
    let estimate_bytes =
        |listing: &Listing| listing.sealed.len() * SEALED_LEAF_BYTES + 2 * listing.unsealed.len();
    listings.into_iter().map(estimate_bytes).sum::<usize>() as u64
}

/// Returns a generous estimate of the time in which an honest station sends the evidence of
/// `listings`, if its summaries take `latency_ms`.
pub(crate) fn estimate_transfer_ms<'a>(
    listings: impl IntoIterator<Item = &'a Listing>,
    latency_ms: u64,
) -> u64 {
    let size_bytes = estimate_evidence_bytes(listings);
    (latency_ms * size_bytes / BYTES_PER_ROUND_TRIP).min(size_bytes / MIN_BYTES_PER_MS)
}

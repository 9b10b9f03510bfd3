//! What a retiring station is proven to have signed.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_protocol::{CellId, StationId};

use crate::read::{MAX_KEPT_SUMMARIES, SignatureUse, Summary, SummaryExcerpt, SummarySignatures};
use crate::{Hash, Registry, Signature, SignatureVerifier, Statement, get_key_period};

/// The statements that one station is proven to have signed.
#[derive(Clone, Debug, Default)]
pub struct SigningHistory {
    /// The latest key period of a signature of each root.
    periods: BTreeMap<(CellId, Hash), u32>,
    /// The members whose whole list is included.
    sources: BTreeSet<(CellId, StationId)>,
    /// Signatures of earlier key periods stay valid, also if none is known.
    earliest_exposure: Option<u32>,
}

impl SigningHistory {
    /// Adds those of `statements` that carry a valid signature of `signer`, so that their source
    /// cannot get a root listed that the station has not signed.
    pub fn add_statements(
        &mut self,
        registry: &Registry,
        verifier: &mut SignatureVerifier,
        signer: StationId,
        statements: &[(Statement, Signature)],
    ) {
        for (statement, signature) in statements {
            let digest = statement.digest(&registry.fingerprint());
            if signature.station == signer && verifier.verify(registry, &digest, signature).is_ok()
            {
                self.add_root((statement.cell, statement.root), signature.period);
            }
        }
    }

    /// Adds the digest of `summary` as a root, if its signature is valid. The station must be its signer.
    pub fn add_summary(
        &mut self,
        registry: &Registry,
        verifier: &mut SignatureVerifier,
        summary: &Summary,
    ) {
        let digest = summary.body.digest(&registry.fingerprint());
        if verifier
            .verify(registry, &digest, &summary.signature)
            .is_ok()
        {
            self.add_root(
                (summary.body.selection.cell, digest),
                summary.signature.period,
            );
        }
    }

    /// Like [`Self::add_summary`], for those of `excerpts` that carry a valid signature of `signer`.
    pub fn add_summary_excerpts(
        &mut self,
        registry: &Registry,
        signer: StationId,
        excerpts: &[SummaryExcerpt],
    ) {
        let mut verifier = SignatureVerifier::default();
        for excerpt in excerpts.iter().filter(|it| it.signature.station == signer) {
            if let Ok(digest) = excerpt.compute_digest(&registry.fingerprint())
                && verifier
                    .verify(registry, &digest, &excerpt.signature)
                    .is_ok()
            {
                self.add_root(
                    (excerpt.range.sensor.cell(), digest),
                    excerpt.signature.period,
                );
            }
        }
    }

    /// Like [`Self::add_summary_excerpts`], for what one member of `cell` has kept.
    pub fn add_kept_summaries(
        &mut self,
        registry: &Registry,
        (cell, signer): (CellId, StationId),
        groups: &[SummarySignatures],
    ) {
        let mut verifier = SignatureVerifier::default();
        let signed = groups.iter().flat_map(SummarySignatures::list_signatures);
        for (item, signature) in signed.take(SignatureUse::COUNT * MAX_KEPT_SUMMARIES) {
            let digest = item.compute_digest(&registry.fingerprint());
            if signature.station == signer && verifier.verify(registry, &digest, &signature).is_ok()
            {
                self.add_root((cell, item.get_listed_root()), signature.period);
            }
        }
    }

    /// Records that the whole list of `member` has been added.
    pub fn add_source(&mut self, cell: CellId, member: StationId) {
        self.sources.insert((cell, member));
    }

    /// Returns the members of `cell` that [`Self::add_source`] has recorded, ascending.
    pub fn list_sources(&self, cell: CellId) -> Vec<StationId> {
        let sources = self.sources.iter().filter(|source| source.0 == cell);
        sources.map(|source| source.1).collect()
    }

    /// Adds the statements of `other`, a history of the same station.
    pub fn merge(&mut self, other: Self) {
        self.sources.extend(other.sources);
        self.earliest_exposure = self.earliest_exposure.max(other.earliest_exposure);
        (other.periods.into_iter()).for_each(|(key, period)| self.add_root(key, period));
    }

    fn add_root(&mut self, key: (CellId, Hash), period: u32) {
        let latest_period = self.periods.entry(key).or_default();
        *latest_period = period.max(*latest_period);
    }

    pub fn count_roots(&self) -> usize {
        self.periods.len()
    }

    /// Raises the first period of [`Self::get_exposure`] to `period`, within its limit.
    pub fn set_earliest_exposure(&mut self, period: u32) {
        self.earliest_exposure = Some(period);
    }

    /// Returns the latest key period in which the station is proven to have signed.
    pub fn get_latest_period(&self) -> Option<u32> {
        self.periods.values().copied().max()
    }

    /// Returns the first key period whose keys may still exist, which is at most `limit`, and the
    /// roots of `cell` that were signed from that period on. A station that is not known to have
    /// signed anything gets `default_period`.
    pub fn get_exposure(&self, cell: CellId, limit: u32, default_period: u32) -> (u32, Vec<Hash>) {
        let period = self.get_latest_period().max(self.earliest_exposure);
        let first_period = period.unwrap_or(default_period).min(limit);
        (first_period, self.list_roots(cell, first_period))
    }

    /// Returns the roots of `cell` that were signed in `first_period` or later.
    pub fn list_roots(&self, cell: CellId, first_period: u32) -> Vec<Hash> {
        let roots = (self.periods.iter())
            .filter(|((other, _), period)| *other == cell && **period >= first_period)
            .map(|((_, root), _)| *root);
        roots.collect()
    }
}

/// Returns the latest key period that a replacement at `now_ms` can treat as the first exposed one.
/// The station's statements must be collected from this period on.
pub fn get_exposure_limit(registry: &Registry, station: StationId, now_ms: u64) -> u32 {
    get_key_period(now_ms).min(registry.get_capture_period(station).unwrap_or(u32::MAX))
}

/// Returns the cells in which `station` holds a slot at present.
pub fn list_station_cells(registry: &Registry, station: StationId) -> Vec<CellId> {
    let mut cells = registry.list_cells();
    cells.retain(|cell| registry.get_slot(*cell, station).is_some());
    cells
}

//! What a retiring station is proven to have signed.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_protocol::{CellId, StationId};

use crate::read::{
    MAX_KEPT_SUMMARIES, SignatureUse, SignedItem, Summary, SummaryExcerpt, SummarySignatures,
};
use crate::{
    Hash, IndexSpan, ListedPart, Registry, Signature, SignatureVerifier, Statement, StatementKind,
    get_key_period,
};

/// The statements that one station is proven to have signed.
#[derive(Clone, Debug, Default)]
pub struct SigningHistory {
    /// The latest key period of a signature of each root.
    periods: BTreeMap<(CellId, Hash), u32>,
    /// The members whose whole list is included.
    sources: BTreeSet<(CellId, StationId)>,
    /// Signatures of earlier key periods stay valid, also if none is known.
    earliest_exposure: Option<u32>,
    /// Those of `periods` that are the roots of statements, by kind.
    kinds: BTreeSet<(CellId, Hash, StatementKind)>,
    /// See [`Self::set_handover`].
    handovers: BTreeMap<CellId, (u32, Vec<IndexSpan>)>,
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
                self.add_verified_statement(statement, signature.period);
            }
        }
    }

    /// Adds `statement`, which has a valid signature of `period`.
    pub fn add_verified_statement(&mut self, statement: &Statement, period: u32) {
        (self.kinds).insert((statement.cell, statement.root, statement.kind));
        self.add_root((statement.cell, statement.root), period);
    }

    /// Adds one leaf of the testimony `statement`, which has a valid signature of `period`.
    pub fn add_verified_leaf(&mut self, statement: &Statement, leaf_index: u32, period: u32) {
        let id = ListedPart::Leaf(leaf_index).compute_id(&statement.root);
        self.add_root((statement.cell, id), period);
    }

    /// Voids all other testimony of `cell` from `first_period` on, whichever later signatures are added. The
    /// successor may not receive the added testimony for `spans`.
    pub fn set_handover(&mut self, cell: CellId, first_period: u32, spans: Vec<IndexSpan>) {
        self.handovers.insert(cell, (first_period, spans));
    }

    /// Returns the `spans` of [`Self::set_handover`].
    pub fn get_closed_spans(&self, cell: CellId) -> &[IndexSpan] {
        self.handovers.get(&cell).map_or(&[], |(_, spans)| spans)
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
                if let SignedItem::Seal(statement) = item {
                    (self.kinds).insert((cell, statement.root, StatementKind::Seal));
                }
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
        self.kinds.extend(other.kinds);
        self.handovers.extend(other.handovers);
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

    /// Returns the first key period whose keys may still exist, which is at most `limit`. A station
    /// that is not known to have signed anything gets `default_period`.
    pub fn get_first_exposed_period(&self, limit: u32, default_period: u32) -> u32 {
        let period = self.get_latest_period().max(self.earliest_exposure);
        period.unwrap_or(default_period).min(limit)
    }

    /// Returns the lesser of [`Self::get_first_exposed_period`] and the period of the handover of `cell`,
    /// and the roots of `cell` that were signed from that period on.
    pub fn get_exposure(&self, cell: CellId, limit: u32, default_period: u32) -> (u32, Vec<Hash>) {
        let first_period = self.get_first_exposed_period(limit, default_period);
        let Some((handover_period, _)) = self.handovers.get(&cell) else {
            return (first_period, self.list_roots(cell, first_period));
        };
        let first_period = first_period.min(*handover_period);
        let mut roots = self.list_roots(cell, first_period);
        let has_kind = |root: &Hash, kind| self.kinds.contains(&(cell, *root, kind));
        let seals = roots.iter().filter(|root| {
            has_kind(root, StatementKind::Seal) && !has_kind(root, StatementKind::Testimony)
        });
        let ids = Vec::from_iter(seals.map(|root| ListedPart::OnlySeal.compute_id(root)));
        roots.extend(ids);
        (first_period, roots)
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

//! Verifies testimony, applies it to the ledger and logs it.

use pastnet_evidence::{
    Excerpt, Hash, LeafRef, MAX_TESTIMONY_LEAF_BYTES, MerkleTree, Registry, Signature, Statement,
    StatementKind, get_leaf_sensor, has_impossible_time, hash_leaf, is_valid_reading,
};
use pastnet_protocol::{CellId, SensorId, StationId};
use pastnet_storage::Location;

use super::compression::read_record;
use super::{LogRecord, Store};
use crate::Result;
use crate::context::{Context, SlotIo};
use crate::ledger::{MAX_TESTIMONY_BYTES, MAX_TESTIMONY_READINGS, ResolvedLeaves, SignerScope};
use crate::message::{Evidence, EvidenceId};
use crate::packed::iterate_items;

const TIME_BUCKET_S: u32 = 32;

impl Evidence<'_> {
    pub fn get_parts(&self) -> Option<(&Statement, &Signature)> {
        match self {
            Self::Whole(statement, signature, _) => Some((statement, signature)),
            Self::Excerpt(excerpt) => match excerpt.signatures.as_slice() {
                [signature] => Some((&excerpt.statement, signature)),
                _ => None,
            },
        }
    }

    /// Like [`Self::get_parts`], if this has all the statement's leaves.
    fn get_whole_parts(&self) -> Option<(&Statement, &Signature)> {
        (self.get_parts())
            .filter(|parts| matches!(self, Self::Whole(..)) || parts.0.leaf_count == 1)
    }

    pub(super) fn list_leaves(&self) -> impl Iterator<Item = &[u8]> {
        let (packed, single) = match self {
            Self::Whole(.., leaves) => (*leaves, None),
            Self::Excerpt(excerpt) => (&[][..], Some(&excerpt.leaf[..])),
        };
        iterate_items(packed).chain(single)
    }

    /// Returns a time that every holder derives, by which inventories are compared in parts.
    pub fn get_time_bucket(&self) -> u32 {
        let first_leaf = self.list_leaves().next();
        let last_entry = first_leaf.and_then(|leaf| LeafRef::parse(leaf).ok()?.iter().last());
        last_entry.map_or(0, |(_, received_s)| received_s / TIME_BUCKET_S)
    }

    /// Returns the id under which peers announce this testimony.
    pub fn get_id(&self) -> EvidenceId {
        let signer = (self.get_parts()).map_or(StationId(0), |(_, signature)| signature.station);
        match self {
            Self::Whole(statement, ..) => EvidenceId::new(signer, statement, None),
            Self::Excerpt(excerpt) => {
                EvidenceId::new(signer, &excerpt.statement, Some(excerpt.leaf_index))
            }
        }
    }

    /// Parses the leaves, which must be certifiable and in ascending order of sensor.
    pub fn parse_leaves(&self) -> Option<Vec<LeafRef<'_>>> {
        if matches!(self, Self::Whole(.., leaves) if leaves.len() > MAX_TESTIMONY_BYTES) {
            return None;
        }
        let leaves = self.list_leaves().take(MAX_TESTIMONY_READINGS + 1);
        let leaves: Vec<LeafRef<'_>> = leaves.map(parse_leaf).collect::<Option<_>>()?;
        let is_valid = leaves.is_sorted_by(|left, right| left.sensor() < right.sensor())
            && leaves.iter().map(LeafRef::len).sum::<usize>() <= MAX_TESTIMONY_READINGS;
        is_valid.then_some(leaves)
    }

    fn find_false_testimony(&self, registry: &Registry) -> Option<Excerpt> {
        let leaf = (self.list_leaves()).find(|leaf| has_impossible_time(registry, leaf))?;
        self.extract_excerpts(&[get_leaf_sensor(leaf)?]).pop()
    }

    /// Returns the excerpts of those of `sensors`, which are ascending, that have a leaf.
    pub fn extract_excerpts(&self, sensors: &[SensorId]) -> Vec<Excerpt> {
        let (statement, signature, leaves) = match self {
            Self::Whole(statement, signature, leaves) => (statement, signature, leaves),
            Self::Excerpt(excerpt) => return vec![excerpt.clone()],
        };
        let tree = build_tree(leaves);
        let selected = iterate_items(leaves).enumerate().filter(|(_, leaf)| {
            get_leaf_sensor(leaf).is_some_and(|sensor| sensors.binary_search(&sensor).is_ok())
        });
        selected
            .map(|(leaf_index, leaf)| Excerpt {
                statement: *statement,
                signatures: vec![signature.clone()],
                leaf_index: leaf_index as u32,
                leaf: leaf.to_vec(),
                proof: tree.prove(leaf_index),
            })
            .collect()
    }
}

fn parse_leaf(bytes: &[u8]) -> Option<LeafRef<'_>> {
    LeafRef::parse(bytes).ok().filter(|leaf| {
        bytes.len() <= MAX_TESTIMONY_LEAF_BYTES && leaf.is_certifiable() && !leaf.is_empty()
    })
}

/// Returns the statement of the testimony with the packed `leaves`.
pub fn create_statement(cell: CellId, leaves: &[u8]) -> Statement {
    Statement::from_tree(StatementKind::Testimony, cell, &build_tree(leaves))
}

fn build_tree(leaves: &[u8]) -> MerkleTree {
    let leaves = iterate_items(leaves).take(MAX_TESTIMONY_READINGS + 1);
    MerkleTree::from_leaf_hashes(leaves.map(hash_leaf).collect())
}

impl SlotIo<'_> {
    /// Returns true if `evidence` from a peer or a reader is well-formed testimony of this cell
    /// with a valid signature.
    pub fn verify_evidence(&mut self, evidence: &Evidence<'_>) -> bool {
        let (is_authentic, store) = (self.is_authentic(evidence), &*self.store);
        let is_usable = |leaf: &LeafRef<'_>| {
            store.ledger.get_series(leaf.sensor()).is_some()
                && leaf.iter().all(|(reading, _)| is_valid_reading(reading))
        };
        is_authentic
            && store.get_signer_scope(self.context, evidence).is_some()
            && (evidence.parse_leaves()).is_some_and(|leaves| leaves.iter().all(is_usable))
    }

    /// Returns true if the statement of `evidence` covers its leaves and has a valid signature.
    pub fn is_authentic(&mut self, evidence: &Evidence<'_>) -> bool {
        match evidence {
            Evidence::Whole(statement, signature, leaves) => {
                *statement == create_statement(self.store.cell(), leaves)
                    && self.verify_statement(statement, signature)
            }
            Evidence::Excerpt(excerpt) => {
                (excerpt.verify(self.context.registry, &mut self.store.verifier)).is_ok()
            }
        }
    }

    /// Keeps the `statement` of testimony that an honest peer has held whole. Returns false if `signature` is invalid.
    pub fn import_statement(&mut self, statement: &Statement, signature: &Signature) -> bool {
        let is_valid =
            self.store.is_cell_testimony(statement) && self.verify_statement(statement, signature);
        if is_valid {
            self.store.statements.insert(statement, signature, false);
        }
        is_valid
    }

    pub fn verify_statement(&mut self, statement: &Statement, signature: &Signature) -> bool {
        let digest = statement.digest(&self.context.registry.fingerprint());
        self.verify_signature(&digest, signature)
    }

    pub fn verify_signature(&mut self, digest: &Hash, signature: &Signature) -> bool {
        let registry = self.context.registry;
        (self.store.verifier.verify(registry, digest, signature)).is_ok()
    }

    /// Records verified testimony, and logs it if it changed a row. Returns false if its signer's
    /// quota is exhausted or its signer is fenced. `resolved` holds its leaves if they were built
    /// from the present rows.
    pub fn store_evidence(
        &mut self,
        evidence: Evidence<'_>,
        resolved: Option<&ResolvedLeaves>,
    ) -> Result<bool> {
        let (context, store, id) = (self.context, &mut *self.store, evidence.get_id());
        let Some(scope) = store.get_signer_scope(context, &evidence) else {
            return Ok(true);
        };
        if let Some(slot) = context.membership.find_slot(id.signer)
            && resolved
                .is_none_or(|leaves| leaves.max_lead_ms > context.parameters().clock_tolerance_ms)
            && let known @ None = &mut store.false_testimony[slot]
        {
            *known = evidence.find_false_testimony(context.registry);
        }
        let has_capacity = store.ledger.has_testimony_capacity(&scope);
        if (id.leaf_index.is_none() && !has_capacity)
            || store.is_fenced(context.registry, id.signer)
        {
            return Ok(false);
        }
        let open_own_entries = store.ledger.counters().open_own_entries;
        let number = store.evidence.next_number;
        let has_changed = match resolved {
            Some(leaves) => store.ledger.apply_resolved(leaves, &scope, number),
            None => self.apply_evidence(&evidence, &scope),
        };
        let store = &mut *self.store;
        if let Some((statement, signature)) = evidence.get_whole_parts() {
            store.statements.insert(statement, signature, has_changed);
        }
        if has_changed {
            // Own testimony is durable before anyone sees it, so a new one proves that the log lost it.
            // That does not hold at a closed index, whose testimony was pruned on purpose.
            if store.ledger.counters().open_own_entries > open_own_entries && !store.has_caught_up {
                store.mark_stale()?;
            }
            store.append_evidence(evidence);
        } else {
            store.evidence.mark_redundant(id);
        }
        Ok(true)
    }

    /// Replays a [`LogRecord::Evidence`], unless a replacement has voided it.
    pub fn restore_evidence(&mut self, evidence: &Evidence<'_>, location: Location) {
        if let Some((statement, signature)) = evidence.get_whole_parts() {
            self.store.statements.insert(statement, signature, true);
        }
        if let Some(scope) = self.store.get_signer_scope(self.context, evidence)
            && self.apply_evidence(evidence, &scope)
        {
            (self.store.evidence).insert(evidence.get_id(), location, evidence.get_time_bucket());
        }
    }

    fn apply_evidence(&mut self, evidence: &Evidence<'_>, scope: &SignerScope) -> bool {
        let (ledger, arrival) = (&mut self.store.ledger, self.context.get_arrival());
        // An `Excerpt` is accepted beyond its signer's quota, but then only supports existing rows.
        let may_create_rows =
            matches!(evidence, Evidence::Whole(..)) || ledger.has_testimony_capacity(scope);
        let leaves = evidence.parse_leaves().unwrap_or_default();
        let number = self.store.evidence.next_number;
        ledger.apply_leaves(&leaves, scope, number, may_create_rows, arrival)
    }
}

impl Store {
    /// Logs `evidence`, and returns its number.
    pub(super) fn append_evidence(&mut self, evidence: Evidence<'_>) -> u32 {
        let (id, time_bucket) = (evidence.get_id(), evidence.get_time_bucket());
        let location = self.append_record(&LogRecord::Evidence(evidence));
        self.evidence.insert(id, location, time_bucket)
    }

    /// Returns the log record of testimony `number`. If it is unreadable, the notary is reopened,
    /// finds its log damaged and catches up.
    pub fn read_evidence(&self, number: u32) -> Option<Vec<u8>> {
        let result = read_record(&self.log, self.evidence.get_location(number)?);
        if let Err(error) = &result {
            tracing::error!(cell = self.cell().0, %error, "stored testimony is unreadable");
            self.needs_reopen.set(true);
        }
        result.ok()
    }

    /// Returns what the registry says about the signer, unless `evidence` is not testimony of this cell.
    pub fn get_signer_scope(
        &self,
        context: &Context<'_>,
        evidence: &Evidence<'_>,
    ) -> Option<SignerScope> {
        let (statement, signature) = evidence
            .get_parts()
            .filter(|parts| self.is_cell_testimony(parts.0))?;
        let leaf = (&statement.root, evidence.get_id().leaf_index);
        let scope = (context.registry).get_testimony_scope(self.cell(), signature, leaf)?;
        let mut exposures = context.registry.list_exposures(self.cell());
        exposures.retain(|exposure| exposure.has_key(signature.station, signature.period));
        Some(SignerScope {
            exposures,
            slot: scope.slot,
            timestamps: scope.timestamps,
            earliest_s: scope.earliest_s,
            is_own: signature.station == context.membership.get_own_station(),
            is_trusted: !context.registry.is_signature_declared(signature),
        })
    }

    fn is_cell_testimony(&self, statement: &Statement) -> bool {
        statement.kind == StatementKind::Testimony && statement.cell == self.cell()
    }
}

//! Verifies, stores and indexes testimony. The bytes stay in the log, and memory holds their locations.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use pastnet_evidence::{
    Excerpt, LeafRef, MerkleTree, Signature, Statement, StatementKind, hash_leaf,
};
use pastnet_protocol::SensorId;
use pastnet_storage::Location;

use super::repair::is_valid_reading;
use super::{LogRecord, Notary};
use crate::Result;
use crate::ledger::{
    Arrival, Attester, MAX_TESTIMONY_BYTES, MAX_TESTIMONY_LEAF_BYTES, MAX_TESTIMONY_READINGS,
    ResolvedLeaves,
};
use crate::message::{Evidence, EvidenceId};
use crate::packed::iterate_items;
use crate::shared::Shared;

/// Ids of testimony that added nothing, remembered so that each peer's copy is not fetched in turn.
const MAX_USELESS_IDS: usize = 8192;
/// How long the first peer to be asked for a testimony is the only one.
const CLAIM_MS: u64 = 2000;
const CLAIM_MEMORY_MS: u64 = 60_000;

/// The stored testimony, numbered in order of arrival.
#[derive(Default)]
pub struct EvidenceTable {
    entries: BTreeMap<u32, (EvidenceId, Location)>,
    numbers: BTreeMap<EvidenceId, u32>,
    next_number: u32,
    /// Testimony from this number on may not be durable, and is shown to nobody.
    committed_count: u32,
    useless_ids: BTreeSet<EvidenceId>,
    useless_order: VecDeque<EvidenceId>,
    /// When each testimony was first requested from a peer.
    claims: BTreeMap<EvidenceId, u64>,
}

impl EvidenceTable {
    /// Returns the number after the last durable testimony.
    pub fn committed_count(&self) -> u32 {
        self.committed_count
    }

    pub fn has_uncommitted(&self) -> bool {
        self.committed_count != self.next_number
    }

    pub fn note_committed(&mut self) {
        self.committed_count = self.next_number;
    }

    pub fn insert(&mut self, id: EvidenceId, location: Location) -> u32 {
        let number = self.next_number;
        self.next_number += 1;
        self.entries.insert(number, (id, location));
        self.numbers.insert(id, number);
        number
    }

    pub fn relocate(&mut self, number: u32, location: Location) {
        self.entries
            .entry(number)
            .and_modify(|entry| entry.1 = location);
    }

    pub fn remove(&mut self, number: u32) {
        if let Some((id, _)) = self.entries.remove(&number) {
            self.numbers.remove(&id);
        }
    }

    pub fn retain_needed<T>(&mut self, needed: &BTreeMap<u32, T>) {
        self.entries.retain(|number, _| needed.contains_key(number));
        self.numbers.retain(|_, number| needed.contains_key(number));
    }

    /// Returns the number of the durable testimony `id`.
    pub fn find_number(&self, id: &EvidenceId) -> Option<u32> {
        self.numbers
            .get(id)
            .copied()
            .filter(|number| *number < self.committed_count)
    }

    /// Iterates over the durable testimony from the number `from` on.
    pub fn list_ids(&self, from: u32) -> impl Iterator<Item = (u32, EvidenceId)> {
        self.entries
            .range(from.min(self.committed_count)..self.committed_count)
            .map(|(number, (id, _))| (*number, *id))
    }

    /// Returns true if fetching `id` would add nothing.
    pub fn is_known(&self, id: &EvidenceId) -> bool {
        self.numbers.contains_key(id)
            || self.numbers.contains_key(&EvidenceId {
                leaf_index: None,
                ..*id
            })
            || self.useless_ids.contains(id)
    }

    /// Returns true if `id` may be requested from a peer now. Only the first request excludes
    /// others, and briefly, so a peer that announces testimony and withholds it delays it once.
    pub fn try_claim(&mut self, id: EvidenceId, monotonic_ms: u64) -> bool {
        match self.claims.entry(id) {
            Entry::Occupied(claim) => monotonic_ms - claim.get() >= CLAIM_MS,
            Entry::Vacant(claim) => {
                claim.insert(monotonic_ms);
                true
            }
        }
    }

    pub fn forget_claims(&mut self, monotonic_ms: u64) {
        self.claims.retain(|id, claimed_ms| {
            monotonic_ms - *claimed_ms < CLAIM_MEMORY_MS && !self.numbers.contains_key(id)
        });
    }

    fn note_useless(&mut self, id: EvidenceId) {
        if self.useless_ids.insert(id) {
            self.useless_order.push_back(id);
        }
        if self.useless_order.len() > MAX_USELESS_IDS
            && let Some(oldest) = self.useless_order.pop_front()
        {
            self.useless_ids.remove(&oldest);
        }
    }
}

impl Evidence<'_> {
    pub(super) fn get_parts(&self) -> Option<(&Statement, &Signature)> {
        match self {
            Self::Whole {
                statement,
                signature,
                ..
            } => Some((statement, signature)),
            Self::Excerpt(Excerpt {
                statement,
                signatures,
                ..
            }) => match signatures.as_slice() {
                [signature] => Some((statement, signature)),
                _ => None,
            },
        }
    }

    /// Returns the id under which peers announce this testimony.
    pub fn get_id(&self) -> EvidenceId {
        match self {
            Self::Whole {
                statement,
                signature,
                ..
            } => EvidenceId::new(signature.station, statement, None),
            Self::Excerpt(excerpt) => {
                let signer = excerpt
                    .signatures
                    .first()
                    .map_or(pastnet_protocol::StationId(0), |signature| {
                        signature.station
                    });
                EvidenceId::new(signer, &excerpt.statement, Some(excerpt.leaf_index))
            }
        }
    }

    /// Parses the leaves, which must be certifiable and in ascending order of sensor.
    pub(super) fn parse_leaves(&self) -> Option<Vec<LeafRef<'_>>> {
        let leaves: Vec<LeafRef<'_>> = match self {
            Self::Whole { leaves, .. } if leaves.len() > MAX_TESTIMONY_BYTES => return None,
            Self::Whole { leaves, .. } => iterate_items(leaves)
                .take(MAX_TESTIMONY_READINGS + 1)
                .map(parse_leaf)
                .collect::<Option<_>>()?,
            Self::Excerpt(excerpt) => vec![parse_leaf(&excerpt.leaf)?],
        };
        let is_valid = leaves.is_sorted_by(|left, right| left.sensor() < right.sensor())
            && leaves.iter().map(LeafRef::len).sum::<usize>() <= MAX_TESTIMONY_READINGS;
        is_valid.then_some(leaves)
    }

    /// Returns the excerpts of those of `sensors`, which are ascending, that have a leaf.
    pub(super) fn extract_excerpts(&self, sensors: &[SensorId]) -> Vec<Excerpt> {
        let (statement, signature, leaves) = match self {
            Self::Whole {
                statement,
                signature,
                leaves,
            } => (statement, signature, leaves),
            Self::Excerpt(excerpt) => return vec![excerpt.clone()],
        };
        let tree = build_tree(leaves);
        let selected = iterate_items(leaves).enumerate().filter(|(_, leaf)| {
            pastnet_evidence::get_leaf_sensor(leaf)
                .is_some_and(|sensor| sensors.binary_search(&sensor).is_ok())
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

/// Builds the Merkle tree of packed `leaves`.
pub fn build_tree(leaves: &[u8]) -> MerkleTree {
    MerkleTree::from_leaf_hashes(
        iterate_items(leaves)
            .take(MAX_TESTIMONY_READINGS + 1)
            .map(hash_leaf)
            .collect(),
    )
}

impl Notary {
    /// Returns true if `evidence` from a peer or a reader is well-formed testimony of this cell
    /// with a valid signature.
    pub(super) fn verify_evidence(&self, shared: &mut Shared, evidence: &Evidence<'_>) -> bool {
        let is_usable = |leaf: &LeafRef<'_>| {
            self.ledger.get_series(leaf.sensor()).is_some()
                && leaf.iter().all(|(reading, _)| is_valid_reading(reading))
        };
        let is_authentic = match evidence {
            Evidence::Whole {
                statement,
                signature,
                leaves,
            } => self.verify_statement(shared, statement, signature, leaves),
            Evidence::Excerpt(excerpt) => excerpt
                .verify(shared.replica.registry(), &mut shared.verifier)
                .is_ok(),
        };
        is_authentic
            && self.get_attester(shared, evidence).is_some()
            && evidence
                .parse_leaves()
                .is_some_and(|leaves| leaves.iter().all(is_usable))
    }

    /// Returns true if `statement` is the testimony of `leaves`, and `signature` is valid for it.
    pub(super) fn verify_statement(
        &self,
        shared: &mut Shared,
        statement: &Statement,
        signature: &Signature,
        leaves: &[u8],
    ) -> bool {
        let registry = shared.replica.registry();
        *statement == Statement::from_tree(StatementKind::Testimony, self.cell, &build_tree(leaves))
            && shared
                .verifier
                .verify(
                    registry,
                    &statement.digest(&registry.fingerprint()),
                    signature,
                )
                .is_ok()
    }

    /// Records verified testimony, and logs it if it changed a row. Returns false if its signer's
    /// allowance is exhausted or its signer is fenced. `resolved` holds its leaves if they were built
    /// from the present rows.
    pub(super) fn store_evidence(
        &mut self,
        shared: &mut Shared,
        evidence: Evidence<'_>,
        resolved: Option<&ResolvedLeaves>,
    ) -> Result<bool> {
        let id = evidence.get_id();
        let Some(attester) = self.get_attester(shared, &evidence) else {
            return Ok(true);
        };
        if matches!(evidence, Evidence::Whole { .. })
            && !self.ledger.has_testimony_capacity(&attester)
        {
            return Ok(false);
        }
        if self.is_fenced(&evidence) {
            return Ok(false);
        }
        if let Some((statement, signature)) = evidence.get_parts() {
            self.retain_statement(shared, statement, signature);
        }
        let open_own_entries = self.ledger.counters.open_own_entries;
        let has_changed = match resolved {
            Some(leaves) => {
                self.ledger
                    .apply_resolved(leaves, &attester, self.evidence.next_number)
            }
            None => self.apply_evidence(&evidence, &attester, self.get_arrival(shared.now)),
        };
        if has_changed {
            // Own testimony is durable before anyone sees it, so a new one proves that the log lost it.
            // That does not hold at a closed index, whose testimony was pruned on purpose.
            if self.ledger.counters.open_own_entries > open_own_entries && !self.is_caught_up() {
                self.mark_stale(shared)?;
            }
            let location = self.append_record(&LogRecord::Evidence(evidence));
            self.evidence.insert(id, location);
        } else {
            self.evidence.note_useless(id);
        }
        Ok(true)
    }

    pub(super) fn restore_evidence(
        &mut self,
        shared: &Shared,
        evidence: &Evidence<'_>,
        location: Location,
    ) {
        let arrival = Arrival {
            monotonic_ms: shared.now.monotonic_ms,
            stored_s: 0,
        };
        if let Some((statement, signature)) = evidence.get_parts() {
            self.retain_statement(shared, statement, signature);
        }
        if self
            .get_attester(shared, evidence)
            .is_some_and(|attester| self.apply_evidence(evidence, &attester, arrival))
        {
            self.evidence.insert(evidence.get_id(), location);
        }
    }

    /// Returns the log record of testimony `number`. If it is unreadable, the notary is reopened,
    /// finds its log damaged and catches up.
    pub(super) fn read_evidence(&self, number: u32) -> Option<Vec<u8>> {
        let (_, location) = self.evidence.entries.get(&number)?;
        self.log
            .read(*location)
            .inspect_err(|error| {
                tracing::error!(cell = self.cell.0, %error, "stored testimony is unreadable");
                self.needs_reopen.set(true);
            })
            .ok()
    }

    pub(super) fn get_attester(
        &self,
        shared: &Shared,
        evidence: &Evidence<'_>,
    ) -> Option<Attester> {
        let (statement, signature) = evidence.get_parts().filter(|(statement, _)| {
            statement.kind == StatementKind::Testimony && statement.cell == self.cell
        })?;
        let scope = shared
            .registry()
            .get_testimony_scope(self.cell, signature, &statement.root)?;
        Some(Attester {
            slot: scope.slot,
            timestamps: scope.timestamps,
            is_own: signature.station == shared.station,
            is_trusted: !shared.registry().is_signature_declared(signature),
        })
    }

    fn apply_evidence(
        &mut self,
        evidence: &Evidence<'_>,
        attester: &Attester,
        arrival: Arrival,
    ) -> bool {
        // An excerpt is accepted beyond its signer's allowance, but then only supports existing rows.
        let may_create_rows = matches!(evidence, Evidence::Whole { .. })
            || self.ledger.has_testimony_capacity(attester);
        let leaves = evidence.parse_leaves().unwrap_or_default();
        self.ledger.apply_leaves(
            &leaves,
            attester,
            self.evidence.next_number,
            may_create_rows,
            arrival,
        )
    }
}

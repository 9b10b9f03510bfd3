//! Collects a seal's signatures from the copies of all members.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use pastnet_client::{MIN_STRAGGLER_WAIT, list_member_stations};
use pastnet_evidence::read::{
    MAX_SIGNATURE_QUERIES, Refusal, Request, Response, SegmentId, SignatureQuery,
};
use pastnet_evidence::{
    Hash, Registry, Signature, SignatureTable, SignatureVerifier, SlotSet, Statement,
};
use pastnet_protocol::{CellId, MAX_SLOTS, StationId};
use pastnet_storage::{Segment, SegmentReader};
use tokio::sync::Semaphore;
use tokio::task::block_in_place;

use crate::Archiver;
use crate::turns::run_in_turn;

/// An archived seal whose signatures are being completed.
struct MergedSeal {
    id: SegmentId,
    statement: Statement,
    archived: Vec<Signature>,
    signatures: Vec<Signature>,
}

impl MergedSeal {
    fn create_query(&self, registry: &Registry) -> SignatureQuery {
        let (cell, root) = (self.statement.cell, &self.id.root);
        let undeclared = (self.signatures.iter()).filter(|it| !registry.is_signature_declared(it));
        let tenures = undeclared.filter_map(|it| registry.get_signer_tenure(cell, it, root));
        SignatureQuery {
            id: self.id,
            held_slots: SlotSet::from_iter(tenures.map(|tenure| tenure.slot)).bits(),
        }
    }
}

impl Archiver {
    /// Adds the signatures in the copies of `stations` to the archived seals `ids`. Removes each station
    /// that does not answer from `stations`.
    ///
    /// Each station stores its own choice of `q` or `q + 1` signatures, so declarations can void one
    /// copy and not another.
    pub(crate) async fn merge_signatures(
        &self,
        cell: CellId,
        ids: &[SegmentId],
        stations: &mut Vec<StationId>,
    ) -> Result<()> {
        let ids = Vec::from_iter(ids.iter().copied().filter(|id| id.is_signed));
        for ids in ids.chunks(MAX_SIGNATURE_QUERIES) {
            let (registry, mut verifier) =
                (self.client.get_registry(), SignatureVerifier::default());
            let mut seals = Vec::new();
            for &id in ids {
                let file = self.read_intact_segment(cell, id).await?;
                let (statement, stored) = SegmentReader::from_bytes(&file)
                    .map(|it| (it.statement(), it.signatures().to_vec()))?;
                let archived = block_in_place(|| {
                    filter_signatures(&registry, &mut verifier, &statement, &stored)
                });
                seals.push(MergedSeal {
                    id,
                    statement,
                    signatures: archived.clone(),
                    archived,
                });
            }
            let slot_count = registry.get_members(cell).unwrap_or_default().len();
            let (state, turns) = (Mutex::new((seals, verifier)), Semaphore::new(1));
            let lock_state = || state.lock().unwrap_or_else(PoisonError::into_inner);
            let registry = &registry;
            let merge_copies = |station| async move {
                let (queries, indices): (Vec<_>, Vec<_>) = (lock_state().0.iter())
                    .map(|seal| seal.create_query(registry))
                    .zip(0..)
                    .filter(|(query, _)| (query.held_slots.count_ones() as usize) < slot_count)
                    .unzip();
                if queries.is_empty() {
                    return Ok(());
                }
                let lists = self.fetch_signatures(station, cell, queries).await?;
                let (seals, verifier) = &mut *lock_state();
                for (index, added) in indices.into_iter().zip(lists).filter(|it| !it.1.is_empty()) {
                    let seal: &mut MergedSeal = &mut seals[index];
                    seal.signatures.extend(added);
                    seal.signatures =
                        filter_signatures(registry, verifier, &seal.statement, &seal.signatures);
                }
                anyhow::Ok(())
            };
            // Each station is asked only for the signatures that those before it have not given.
            let merge_in_turn =
                |station| run_in_turn(&turns, MIN_STRAGGLER_WAIT, merge_copies(station));
            let min_wait = Duration::from_millis(self.client.get_options().request_timeout_ms);
            let results = self
                .client
                .ask_quorum(stations, min_wait, merge_in_turn)
                .await;
            stations.retain(|station| results.iter().any(|it| it.0 == *station && it.1.is_ok()));
            let mut seals = std::mem::take(&mut lock_state().0);
            seals.retain(|seal| seal.signatures != seal.archived);
            for seals in seals.chunks(crate::segments::CONCURRENT_SEGMENT_COUNT) {
                try_join_all(Vec::from_iter(
                    seals.iter().map(|seal| self.save_signatures(cell, seal)),
                ))
                .await?;
            }
        }
        Ok(())
    }

    async fn save_signatures(&self, cell: CellId, seal: &MergedSeal) -> Result<()> {
        let file = self.archive.read_segment(cell, &seal.id).await?;
        let (mut segment, _) = tokio::task::spawn_blocking(move || Segment::parse(&file)).await??;
        segment.set_signatures(seal.signatures.clone());
        self.archive.save_segment(cell, &segment).await?;
        self.report_archive_change(seal.id.first_ms);
        Ok(())
    }

    /// Returns the unverified signatures that `station` gives for each of `queries`.
    async fn fetch_signatures(
        &self,
        station: StationId,
        cell: CellId,
        queries: Vec<SignatureQuery>,
    ) -> Result<Vec<Vec<Signature>>> {
        let request = Request::GetSignatures {
            cell,
            queries: queries.clone(),
        };
        let mut lists = Vec::new();
        match self.client.request(station, &request).await? {
            Response::Signatures { table, numbers } => {
                let mut signatures = SignatureTable::default();
                signatures.append(&table)?;
                for numbers in numbers.iter().take(queries.len()) {
                    let numbers = numbers.iter().take(MAX_SLOTS);
                    lists.push(Vec::from_iter(
                        numbers.filter_map(|it| signatures.get_signature(*it as usize)),
                    ));
                }
            }
            // A station of release 0.5 has them only in the first chunk of each seal.
            Response::Refused(Refusal::Invalid(_)) => {
                for SignatureQuery { id, .. } in queries {
                    let request = Request::GetSegment {
                        cell,
                        id,
                        offset: 0,
                    };
                    let mut signatures = Vec::new();
                    if let Response::SegmentChunk { bytes, .. } =
                        self.client.request(station, &request).await?
                        && let Ok(copy) = SegmentReader::from_bytes(&bytes)
                    {
                        signatures.extend(copy.signatures().iter().take(MAX_SLOTS).cloned());
                    }
                    lists.push(signatures);
                }
            }
            _ => bail!("the station refused"),
        }
        Ok(lists)
    }

    pub(crate) fn list_member_stations(&self, cell: CellId) -> Vec<StationId> {
        list_member_stations(&self.client.get_registry(), cell)
    }
}

/// Counts those of `signatures` of the statement with `root` that no declaration or retirement voids.
pub(crate) fn count_trusted_signatures<'a>(
    registry: &Registry,
    cell: CellId,
    root: &Hash,
    signatures: impl IntoIterator<Item = &'a Signature>,
) -> usize {
    let is_trusted = |signature: &&Signature| {
        registry.get_signer_tenure(cell, signature, root).is_some()
            && !registry.is_signature_declared(signature)
    };
    signatures.into_iter().filter(is_trusted).count()
}

/// Returns one valid one of `signatures` of `statement` for each slot: an undeclared one if there is
/// any, and of those the one with the earliest key period.
pub(crate) fn filter_signatures(
    registry: &Registry,
    verifier: &mut SignatureVerifier,
    statement: &Statement,
    signatures: &[Signature],
) -> Vec<Signature> {
    let (digest, mut slots) = (statement.digest(&registry.fingerprint()), SlotSet::EMPTY);
    let mut candidates = Vec::from_iter(signatures.iter().take(2 * MAX_SLOTS));
    candidates
        .sort_by_key(|signature| (registry.is_signature_declared(signature), signature.period));
    let mut valid = Vec::new();
    for signature in candidates {
        if let Some(tenure) = registry.get_signer_tenure(statement.cell, signature, &statement.root)
            && !slots.contains(tenure.slot)
            && verifier.verify(registry, &digest, signature).is_ok()
        {
            slots.insert(tenure.slot);
            valid.push(signature.clone());
        }
    }
    valid
}

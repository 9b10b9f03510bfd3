//! The registry records of a station. A digest that differs from a peer's starts a pass.
//!
//! An id is a record's hash, which starts with its key. The filter is a list of scopes.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::{Hash, Record, Scope, decode_records, encode_records};
use pastnet_protocol::{CellId, StationId};

use super::reconciler::*;
use crate::Result;
use crate::message::{PeerMessage, RegistryMessage, decode_value};
use crate::recent::RecentMap;
use crate::registry_store::RegistryStore;
use crate::station::Outbox;

/// The least time between the starts of two passes with one peer.
const PASS_INTERVAL_MS: u64 = 2000;
const MAX_FILTER_SCOPES: usize = 16;
const MAX_DISCARDED_IDS: usize = 16_384;

/// The passes with one peer.
#[derive(Default)]
struct Pull {
    due_scopes: BTreeSet<Scope>,
    /// The scopes of the running pass, until one of its records is rejected.
    running_scopes: Vec<Scope>,
    next_pass_ms: u64,
}

pub(crate) struct RecordIo<'a> {
    pub now_ms: u64,
    pub incarnation: u32,
    pub store: &'a mut RegistryStore,
    pub outbox: &'a mut Outbox,
}

impl SyncIo for RecordIo<'_> {
    fn get_now_ms(&self) -> u64 {
        self.now_ms
    }

    fn get_incarnation(&self) -> u32 {
        self.incarnation
    }

    fn send(&mut self, peer: Peer, message: SyncMessage) {
        let message = PeerMessage::Registry(RegistryMessage::Sync(message));
        self.outbox.send(StationId(peer), &message);
    }
}

#[derive(Default)]
pub(crate) struct RecordSet {
    pulls: BTreeMap<Peer, Pull>,
    /// The peers whose records of a scope this process has held completely at some time.
    synchronized: BTreeSet<(Peer, Scope)>,
    /// The records of one answer, which are stored together.
    received: Vec<Record>,
    /// Records that were fetched and discarded, each with the registry's length then. A later record can change that.
    discarded_ids: RecentMap<(Hash, usize), (), MAX_DISCARDED_IDS>,
}

pub(crate) type RecordSync = Reconciler<RecordSet>;

impl RecordSync {
    pub fn has_copied(&self, peer: StationId, cell: CellId) -> bool {
        let is_copied = |scope| self.set.synchronized.contains(&(peer.0, scope));
        is_copied(Scope::Global) && is_copied(Scope::Cell(cell))
    }

    /// Records whether the digest of `peer` for `scopes` equals this station's.
    pub fn record_comparison(&mut self, peer: StationId, scopes: &[Scope], is_equal: bool) {
        match is_equal {
            true => (self.set.synchronized).extend(scopes.iter().map(|scope| (peer.0, *scope))),
            false => (self.set.pulls.entry(peer.0).or_default().due_scopes).extend(scopes),
        }
    }

    /// Requires new passes over the records of `cell`, since the earlier ones may have skipped some.
    pub fn forget_copies(&mut self, cell: CellId) {
        let scope = Scope::Cell(cell);
        (self.set.synchronized).retain(|(_, other)| *other != scope);
        for pull in self.set.pulls.values_mut() {
            pull.running_scopes.retain(|other| *other != scope);
        }
    }

    /// Ends the pass with `peer`. Its next digest starts another.
    pub fn handle_unreachable(&mut self, peer: StationId) {
        self.remove_peer(peer.0);
        self.set.pulls.remove(&peer.0);
    }

    /// Handles `message` from a peer if there is one, ends and starts passes, and sends requests.
    pub fn advance(
        &mut self,
        io: &mut RecordIo<'_>,
        message: Option<(StationId, SyncMessage)>,
    ) -> Result<()> {
        if let Some((StationId(peer), message)) = message {
            self.handle_message(io, peer, &message)?;
            let records = std::mem::take(&mut self.set.received);
            let ids = Vec::from_iter(records.iter().map(Record::id));
            io.store.store_records(records)?;
            // A record may depend on a missing one. Its scope stays out of `synchronized` until the next pass.
            if io.store.registry().list_missing_ids(&ids).next().is_some() {
                (self.set.pulls.entry(peer).or_default().running_scopes).clear();
            }
        }
        let peers = Vec::from_iter(self.set.pulls.keys().copied());
        self.request_items(io, &peers)?;
        for &peer in &peers {
            if !self.is_synchronized(peer) {
                continue;
            }
            let pull = self.set.pulls.entry(peer).or_default();
            (self.set.synchronized)
                .extend(pull.running_scopes.drain(..).map(|scope| (peer, scope)));
            if io.now_ms < pull.next_pass_ms {
                continue;
            }
            let scopes = std::iter::from_fn(|| pull.due_scopes.pop_first());
            let scopes = Vec::from_iter(scopes.take(MAX_FILTER_SCOPES));
            if scopes.is_empty() {
                self.set.pulls.remove(&peer);
            } else {
                (pull.running_scopes, pull.next_pass_ms) =
                    (scopes.clone(), io.now_ms + PASS_INTERVAL_MS);
                self.start_pass(peer, &scopes);
            }
        }
        self.request_ids(io, &peers)
    }
}

impl ItemSet for RecordSet {
    type Io<'a> = RecordIo<'a>;
    type Id = Hash;
    const KIND: SetKind = SetKind::Records;
    const BUCKET_IDS: usize = 32;
    const REQUEST_IDS: usize = 256;
    const ITEM_BYTES: usize = 256;

    fn list_ids(&mut self, io: &RecordIo<'_>, query: &Query) -> Result<Listing<Self>> {
        let scopes: Vec<Scope> = decode_value(&query.filter).unwrap_or_default();
        let ids = (scopes.into_iter().take(MAX_FILTER_SCOPES))
            .flat_map(|scope| io.store.registry().list_record_ids(scope));
        let add_key = |id: Hash| (u32::from_be_bytes([id[0], id[1], id[2], id[3]]).into(), id);
        Ok(ids.map(add_key).collect())
    }

    fn is_needed(&self, io: &RecordIo<'_>, id: Hash) -> Result<bool> {
        let registry = io.store.registry();
        Ok(registry.get_record(&id).is_none()
            && !self.discarded_ids.contains_key(&(id, registry.len())))
    }

    fn read_item(io: &mut RecordIo<'_>, id: Hash, _: &[u8]) -> Result<Vec<u8>> {
        let record = io.store.registry().get_record(&id);
        Ok(record.map_or(Vec::new(), |record| encode_records([record])))
    }

    fn store_item(&mut self, io: &mut RecordIo<'_>, reply: Reply<'_, Self>) -> Result<Outcome> {
        let record = decode_records(reply.item).unwrap_or_default().pop();
        // A replacement waits for this member's list, so the pass completes without a record that is refused.
        let registry = io.store.registry();
        if let Some(record) = record
            .as_ref()
            .filter(|it| registry.is_record_discarded(it))
        {
            self.discarded_ids
                .insert((record.id(), registry.len()), (), 0);
        }
        (self.received).extend(record.filter(|record| io.store.is_storable(record)));
        Ok(Outcome::Finished)
    }
}

//! The registry records of a station. A digest that differs from a peer's starts a pass.
//!
//! An id is a record's hash, which starts with its key. The filter is a list of scopes.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::{Hash, Record, Registry, Scope, decode_records, encode_records};
use pastnet_protocol::{CellId, StationId};

use super::message::{SetKind, SyncMessage};
use super::reconciler::{Entry, Id, ItemSet, Limits, Outcome, Peer, Reconciler};
use crate::Result;
use crate::message::{PeerMessage, RegistryMessage, decode_value, encode_value};
use crate::registry_store::RegistryStore;
use crate::shared::Outbox;

/// The least time between the starts of two passes with one peer.
const PASS_INTERVAL_MS: u64 = 2000;
const MAX_FILTER_SCOPES: usize = 16;

/// The passes with one peer.
#[derive(Default)]
struct Pull {
    due_scopes: BTreeSet<Scope>,
    /// The scopes of the running pass, until one of its records is rejected.
    running_scopes: Vec<Scope>,
    next_pass_ms: u64,
}

pub(crate) struct RecordSync {
    reconciler: Reconciler,
    set: RecordSet,
    pulls: BTreeMap<Peer, Pull>,
    /// The peers whose records of a scope this process has held completely at some time.
    synchronized: BTreeSet<(Peer, Scope)>,
}

impl RecordSync {
    pub fn new(incarnation: u32) -> Self {
        Self {
            reconciler: Reconciler::new(SetKind::Records, incarnation),
            set: RecordSet::default(),
            pulls: BTreeMap::new(),
            synchronized: BTreeSet::new(),
        }
    }

    pub fn is_synchronized(&self, peer: StationId, cell: CellId) -> bool {
        [Scope::Global, Scope::Cell(cell)]
            .iter()
            .all(|scope| self.synchronized.contains(&(peer.0, *scope)))
    }

    /// Records whether the digest of `peer` for `scopes` equals this station's. [`Self::advance`] must follow.
    pub fn record_comparison(&mut self, peer: StationId, scopes: &[Scope], is_equal: bool) {
        match is_equal {
            true => (self.synchronized).extend(scopes.iter().map(|scope| (peer.0, *scope))),
            false => (self.pulls.entry(peer.0).or_default().due_scopes).extend(scopes),
        }
    }

    /// Ends the pass with `peer`. Its next digest starts another.
    pub fn handle_unreachable(&mut self, peer: StationId) {
        self.reconciler.remove_peer(peer.0);
        self.pulls.remove(&peer.0);
    }

    /// [`Self::advance`] must follow.
    pub fn handle_message(
        &mut self,
        registry_store: &mut RegistryStore,
        peer: StationId,
        message: &SyncMessage,
        now_ms: u64,
    ) -> Result<()> {
        let source = (&mut self.set as _, &mut registry_store.registry());
        (self.reconciler).handle_message(source, (peer.0, message), (now_ms, 0))?;
        let records = std::mem::take(&mut self.set.received);
        let ids = Vec::from_iter(records.iter().map(Record::id));
        registry_store.store_records(records)?;
        // A record may depend on one that has not arrived, so the next pass fetches it again.
        if registry_store
            .registry()
            .list_missing_ids(&ids)
            .next()
            .is_some()
        {
            self.pulls.entry(peer.0).or_default().running_scopes.clear();
        }
        Ok(())
    }

    /// Runs once a second. [`Self::advance`] must follow.
    pub fn run_maintenance(&mut self, now_ms: u64) {
        for peer in self.reconciler.run_maintenance(now_ms) {
            self.handle_unreachable(StationId(peer));
        }
        self.pulls.retain(|peer, pull| {
            now_ms < pull.next_pass_ms
                || !pull.due_scopes.is_empty()
                || !self.reconciler.is_synchronized(*peer)
        });
    }

    /// Ends and starts passes, and sends the requests that are possible.
    pub fn advance(&mut self, registry: &Registry, now_ms: u64, outbox: &mut Outbox) -> Result<()> {
        let peers = Vec::from_iter(self.pulls.keys().copied());
        (self.reconciler).request_items((&self.set, &registry), &peers, (now_ms, 0))?;
        for (&peer, pull) in &mut self.pulls {
            if !self.reconciler.is_synchronized(peer) {
                continue;
            }
            (self.synchronized).extend(pull.running_scopes.drain(..).map(|scope| (peer, scope)));
            if now_ms >= pull.next_pass_ms && !pull.due_scopes.is_empty() {
                let scopes = std::iter::from_fn(|| pull.due_scopes.pop_first());
                pull.running_scopes = scopes.take(MAX_FILTER_SCOPES).collect();
                pull.next_pass_ms = now_ms + PASS_INTERVAL_MS;
                (self.reconciler).start_pass(peer, encode_value(&pull.running_scopes));
            }
        }
        (self.reconciler).request_ids((&mut self.set, &registry), &peers, now_ms)?;
        for (peer, message) in self.reconciler.outbox.drain(..) {
            outbox.send(
                StationId(peer),
                &PeerMessage::Registry(RegistryMessage::Sync(message)),
            );
        }
        Ok(())
    }
}

#[derive(Default)]
struct RecordSet {
    /// The records of one answer, which are stored together.
    received: Vec<Record>,
}

impl ItemSet<&Registry> for RecordSet {
    fn get_limits(&self, _: &&Registry) -> Limits {
        Limits::new(32, 256, 256)
    }

    fn list_ids(
        &mut self,
        registry: &&Registry,
        filter: &[u8],
        from_key: u64,
        _: Option<Peer>,
    ) -> Result<Vec<(u64, Id)>> {
        let scopes: Vec<Scope> = decode_value(filter).unwrap_or_default();
        let ids = (scopes.into_iter().take(MAX_FILTER_SCOPES))
            .flat_map(|scope| registry.list_record_ids(scope));
        let ids = ids.map(|id| {
            (
                u32::from_be_bytes([id[0], id[1], id[2], id[3]]).into(),
                id.to_vec(),
            )
        });
        Ok(ids.filter(|(key, _)| *key >= from_key).collect())
    }

    fn is_needed(&self, registry: &&Registry, id: &[u8]) -> Result<bool> {
        Ok(Hash::try_from(id).is_ok_and(|id| registry.get_record(&id).is_none()))
    }

    fn read_item(&self, registry: &mut &Registry, id: &[u8], _: &[u8]) -> Result<Vec<u8>> {
        let record = Hash::try_from(id)
            .ok()
            .and_then(|id| registry.get_record(&id));
        Ok(record
            .map(|record| encode_records([record]))
            .unwrap_or_default())
    }

    fn store_item(
        &mut self,
        registry: &mut &Registry,
        _: Peer,
        _: &mut Entry,
        item: &[u8],
    ) -> Result<Outcome> {
        let record = decode_records(item)
            .ok()
            .and_then(|mut records| records.pop());
        // The replacement waits for this member, so this member must not wait for such a record.
        (self.received).extend(record.filter(|record| !registry.needs_retiring_endorser(record)));
        Ok(Outcome::Finished)
    }
}

//! One station: routes each input to the relay, the registry store or a notary.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pastnet_evidence::read::{
    BucketDigest, Refusal, Request, Response, Selection, StatementQuery, SummaryPoll,
    TestimonyQuery,
};
use pastnet_evidence::{
    Record, RecordBody, Registry, RootFingerprint, Scope, SlotId, TimeConfirmation,
    list_station_cells,
};
use pastnet_protocol::{CellId, Frame, StationId};
use pastnet_storage::FileSystem;

use crate::backlog::BlockState;
use crate::context::Context;
use crate::disk_space::{DiskSpace, DiskState, FULL_DISK_REASON};
use crate::gossip::Gossip;
use crate::keys::{KeyStore, MAX_CONFIRMATION_OFFSET_MS};
use crate::message::{CellMessage, PeerMessage, RegistryMessage};
use crate::notary::{Notary, refuse_request};
use crate::read::{Leases, keep_summaries, load_summaries};
use crate::registry_store::RegistryStore;
use crate::relay::Relay;
use crate::save::Route;
use crate::station::{Outbox, Station};
use crate::sync::{RecordIo, RecordSync, SyncMessage};
use crate::{Input, Now, Output, Result, StationLogic, Status, Tuning};

const MAINTENANCE_INTERVAL_MS: u64 = 1000;
/// Maintenance runs between two exchanges of the global registry digest with another cell.
const GOSSIP_INTERVAL: u64 = 15;

/// What a station needs besides its two directories.
#[derive(Clone, Copy, Debug)]
pub struct NodeConfig {
    pub station: StationId,
    pub root: RootFingerprint,
    pub tuning: Tuning,
    /// Must differ between starts, so that peers can tell this process from an earlier one.
    pub seed: u64,
}

/// The state machine of an honest station.
pub struct Node {
    station: Station,
    outbox: Outbox,
    record_sync: RecordSync,
    gossip: Gossip,
    relay: Relay,
    leases: Leases,
    notaries: BTreeMap<CellId, Notary>,
    next_incarnation: u32,
    /// The number of registry records when the notaries last adapted to the registry.
    applied_record_count: usize,
    maintenance_ms: u64,
    maintenance_count: u64,
    has_erased_secrets: bool,
}

impl Node {
    /// Recovers the station's state from its `keys` and `data` directories.
    pub fn open(
        config: NodeConfig,
        keys: Arc<dyn FileSystem>,
        data: Arc<dyn FileSystem>,
        now: Now,
    ) -> Result<Self> {
        let disk = DiskSpace::open(keys, data);
        let (keys, data) = disk.get_directories();
        let keys = KeyStore::open(keys, now)?;
        let station = Station {
            min_round_trip_ms: 0,
            now,
            config,
            registry_store: RegistryStore::open(&config, &keys, data.clone())?,
            data,
            disk,
            keys,
        };
        let mut node = Self {
            record_sync: RecordSync::default(),
            gossip: Gossip::default(),
            relay: Relay::open(&station, (config.seed >> 32) as u16)?,
            leases: Leases::open(&*station.data, now)?,
            station,
            outbox: Outbox::new(config.station),
            notaries: BTreeMap::new(),
            next_incarnation: config.seed as u32,
            applied_record_count: 0,
            maintenance_ms: now.monotonic_ms,
            maintenance_count: 0,
            has_erased_secrets: false,
        };
        node.measure_disks();
        node.update_notaries()?;
        Ok(node)
    }

    /// Brings each slot's ledger and log in step with segments that were written without the node. It verifies
    /// none of them, so it is only for the generator of aged deployments.
    pub fn apply_all_seals(&mut self) -> Result<()> {
        for cell in Vec::from_iter(self.notaries.keys().copied()) {
            self.run_notary(cell, Notary::apply_all_seals)?;
        }
        Ok(())
    }

    /// A notary that has missed messages for lack of space catches up as after a restart.
    fn measure_disks(&mut self) {
        if self
            .station
            .disk
            .measure_disks(self.relay.get_spool_bytes())
        {
            self.notaries.values().for_each(Notary::request_reopen);
        }
        self.station.registry_store.space_limit = self.station.disk.get_space_limit();
    }

    /// Opens, adapts, reopens and closes notaries to match the registry. A revocation is final, and no peer
    /// accepts a revoked station, so that keeps its data and erases its slot secrets.
    fn update_notaries(&mut self) -> Result<()> {
        self.applied_record_count = self.station.registry().len();
        let (registry, station) = (self.station.registry(), self.station.config.station);
        let is_revoked = registry.is_station_revoked(station);
        let mut own_cells = list_station_cells(registry, station);
        own_cells.retain(|_| !is_revoked);
        for cell in BTreeSet::from_iter(own_cells.iter().chain(self.notaries.keys()).copied()) {
            if let Some(notary) = self.notaries.get_mut(&cell)
                && own_cells.contains(&cell)
                && notary.adapt_to_registry(&self.station.registry_store)
            {
                continue;
            }
            self.run_notary(cell, |notary, _| notary.close())?;
            let was_caught_up = (self.notaries.remove(&cell)).is_some_and(|old| old.is_caught_up());
            self.next_incarnation = self.next_incarnation.wrapping_add(1);
            if !is_revoked
                && let Some(mut notary) = Notary::open(&self.station, cell, self.next_incarnation)?
            {
                if was_caught_up {
                    notary.skip_straggler_wait();
                }
                if notary.is_fence_lifted() {
                    self.record_sync.forget_copies(cell);
                }
                self.notaries.insert(cell, notary);
                self.run_notary(cell, |_, _| Ok(()))?;
            }
        }
        if is_revoked && !self.has_erased_secrets {
            self.station.keys.erase_slot_secrets()?;
            self.has_erased_secrets = true;
            tracing::warn!(
                "this station is revoked, and has erased its slot secrets; switch it off"
            );
        }
        Ok(())
    }

    /// Runs `handler` on the notary of `cell`, if there is one, and performs its actions.
    fn run_notary<T>(
        &mut self,
        cell: CellId,
        handler: impl FnOnce(&mut Notary, &Context<'_>) -> Result<T>,
    ) -> Result<Option<T>> {
        let (Some(notary), station) = (self.notaries.get_mut(&cell), &mut self.station) else {
            return Ok(None);
        };
        let (clock, keys, now) = (&notary.clock, &mut station.keys, station.now);
        if clock.has_quorum(now)
            && (keys.is_clock_plausible(now) || clock.is_plausible_to_peers(now))
        {
            keys.confirm_time(now)?;
        }
        let context = &notary.create_context(station, now);
        let result = handler(notary, context)?;
        notary.finish_input(context);
        let unfenced_cells = &mut station.registry_store.unfenced_cells;
        unfenced_cells.retain(|other| *other != cell);
        unfenced_cells.extend(notary.is_fence_lifted().then_some(cell));
        for station in notary.actions.stalled_stations.drain(..) {
            (self.outbox.outputs).push_back(Output::Disconnect { station });
        }
        for (station, message) in notary.actions.messages.drain(..) {
            self.outbox.send_encoded(station, message);
        }
        Ok(Some(result))
    }

    /// Sends the requests for records that are due, and tells the notaries whose records are held.
    fn advance_record_sync(&mut self, message: Option<(StationId, SyncMessage)>) -> Result<()> {
        let io = &mut RecordIo {
            now_ms: self.station.now.monotonic_ms,
            incarnation: self.station.config.seed as u32,
            store: &mut self.station.registry_store,
            outbox: &mut self.outbox,
        };
        self.record_sync.advance(io, message)?;
        for (&cell, notary) in &mut self.notaries {
            let is_copied = |slot: &SlotId| {
                (self.record_sync).has_copied(notary.membership.get_station(*slot), cell)
            };
            let slots = notary.membership.list_peer_slots().filter(is_copied);
            notary.sync.informed_slots = slots.collect();
        }
        Ok(())
    }

    fn handle_peer_message(&mut self, peer: StationId, bytes: &[u8]) -> Result<()> {
        let Some(message) = PeerMessage::decode(bytes) else {
            for notary in self.notaries.values_mut() {
                if let Some(slot) = notary.membership.find_slot(peer) {
                    notary.actions.report_invalid(slot);
                }
            }
            return Ok(());
        };
        let (store, now) = (&self.station.registry_store, self.station.now);
        let cell = match message {
            PeerMessage::Forward { token, frame } | PeerMessage::Backlog { token, frame } => {
                let Ok(frame) = Frame::parse(frame) else {
                    self.outbox.send(peer, &PeerMessage::Rejected { token });
                    return Ok(());
                };
                self.run_notary(frame.sensor().cell(), |notary, context| {
                    notary.handle_forward(context, Route { relay: peer, token }, &frame);
                    Ok(())
                })?;
                return Ok(());
            }
            PeerMessage::Spooled { cell, .. }
            | PeerMessage::Orphaned { cell, .. }
            | PeerMessage::Recheck { cell, .. }
            | PeerMessage::CoverageQueries { cell, .. }
            | PeerMessage::Stretches { cell, .. }
            | PeerMessage::Heard { cell, .. } => cell,
            PeerMessage::Cell { cell, ref message } => {
                if let CellMessage::Heartbeat(heartbeat) = message
                    && let Some(notary) = self.notaries.get_mut(&cell)
                    && let Some(slot) = notary.membership.find_slot(peer)
                {
                    notary.clock.record_sample(slot, &heartbeat.clock, now);
                    let is_equal = heartbeat.registry_digest == store.get_cell_digest(cell);
                    let scopes = [Scope::Global, Scope::Cell(cell)];
                    self.record_sync.record_comparison(peer, &scopes, is_equal);
                    self.advance_record_sync(None)?;
                }
                cell
            }
            PeerMessage::Registry(RegistryMessage::Sync(message)) => {
                return self.advance_record_sync(Some((peer, message)));
            }
            PeerMessage::Registry(RegistryMessage::Digest(digest, needs_reply)) => {
                let own_digest = store.get_digest(Scope::Global);
                if digest != own_digest {
                    (self.record_sync).record_comparison(peer, &[Scope::Global], false);
                    self.advance_record_sync(None)?;
                    if needs_reply {
                        let reply = RegistryMessage::Digest(own_digest, false);
                        self.outbox.send(peer, &PeerMessage::Registry(reply));
                    }
                }
                return Ok(());
            }
            _ => {
                let io = &mut self.station.create_relay_io(&mut self.outbox);
                self.relay.handle_message(io, peer, &message);
                return Ok(());
            }
        };
        self.run_notary(cell, |notary, context| {
            notary.handle_message(context, peer, message)
        })?;
        Ok(())
    }

    fn handle_request(&mut self, bytes: &[u8]) -> Result<Response> {
        let request = match Request::decode(bytes) {
            Ok(request) => request,
            Err(error) => return Ok(refuse_request(error)),
        };
        let (store, now) = (&mut self.station.registry_store, self.station.now);
        let cell = match request {
            Request::GetRecords { ids } => return Ok(Response::Records(store.get_records(&ids))),
            Request::ListRecords { scope } => return Ok(self.list_records(scope, &[])),
            Request::CompareRecords { scope, digests } => {
                return Ok(self.list_records(scope, &digests));
            }
            Request::PutRecords { records } => {
                let rejection = store.store_client_records(&records)?;
                let declarations = (records.iter())
                    .filter(|record| matches!(record.get_body(), RecordBody::Declaration(_)));
                let ids = Vec::from_iter(declarations.map(Record::id));
                if rejection.is_none()
                    && (self.leases).has_lease_without(now, store.registry().len(), &ids)
                {
                    return Ok(Response::Refused(Refusal::Leased));
                }
                return Ok(rejection.map_or(Response::Stored, refuse_request));
            }
            Request::PutSegment { .. } | Request::KeepSummaries(_)
                if self.station.disk.get_state() == DiskState::Exhausted =>
            {
                return Ok(refuse_request(FULL_DISK_REASON));
            }
            Request::WriteBack { ref excerpts, .. }
                if !store.space_limit.admit_excerpts(excerpts) =>
            {
                return Ok(refuse_request(FULL_DISK_REASON));
            }
            Request::KeepSummaries(signatures) => {
                let (data, station) = (&*self.station.data, self.station.config.station);
                return Ok(keep_summaries(data, store.registry(), station, signatures));
            }
            Request::ListKeptSummaries { cell, signer } => {
                let groups = load_summaries(&*self.station.data, cell, signer);
                return Ok(Response::KeptSummaries(groups));
            }
            Request::ConfirmTime(confirmation) => return self.confirm_time(&confirmation),
            Request::Summary { .. }
            | Request::UncertifiedSummary { .. }
            | Request::Poll(_)
            | Request::SealedSummary(_)
                if !self.station.keys.is_clock_plausible(now) =>
            {
                return Ok(Response::Refused(Refusal::ClockUnconfirmed));
            }
            Request::Status => {
                let status = serde_json::to_string(&self.get_status(now));
                return Ok(Response::Status(status.expect("all keys are strings")));
            }
            Request::Summary {
                selection: Selection { cell, .. },
                lease_ms,
                ..
            }
            | Request::Poll(SummaryPoll { cell, lease_ms, .. }) => {
                let record_count = store.registry().len();
                (self.leases).grant_lease(&*self.station.data, now, record_count, lease_ms)?;
                cell
            }
            Request::Evidence { ref selection }
            | Request::MoreEvidence { ref selection, .. }
            | Request::UncertifiedSummary { ref selection, .. }
            | Request::Contradictions { ref selection, .. } => selection.cell,
            Request::SealedSummary(ref query) => query.selection.cell,
            Request::WriteBack { cell, .. }
            | Request::GetSignatures { cell, .. }
            | Request::ListStatements(StatementQuery { cell, .. })
            | Request::ListTestimony(TestimonyQuery { cell, .. })
            | Request::ListSegments { cell, .. }
            | Request::DigestSegments { cell, .. }
            | Request::ListUnsealable { cell, .. }
            | Request::PutSegment { cell, .. }
            | Request::GetSegment { cell, .. } => cell,
        };
        let response = self.run_notary(cell, |notary, context| {
            notary.route_request(context, request)
        })?;
        Ok(response.unwrap_or(Response::Refused(Refusal::NotMember)))
    }

    /// Returns the ids of `scope`, apart from those that match the reader's `digests`.
    fn list_records(&self, scope: Scope, digests: &[BucketDigest]) -> Response {
        let ids = self.station.registry().list_record_ids(scope);
        if self.notaries.values().any(|notary| notary.is_stale()) {
            return Response::IncompleteRecordIds(ids);
        } else if digests.is_empty() {
            return Response::RecordIds(ids);
        }
        Response::compare_records(ids, digests)
    }

    fn confirm_time(&mut self, confirmation: &TimeConfirmation) -> Result<Response> {
        let (now, time_ms) = (self.station.now, confirmation.time_ms);
        if !confirmation.is_authorized(self.station.registry(), self.station.config.station) {
            return Ok(refuse_request(
                "the confirmation is not signed for this station by a current operator key",
            ));
        } else if self.station.keys.apply_confirmation(time_ms, now)? {
            return Ok(Response::Stored);
        }
        let direction = ["behind", "ahead of"][usize::from(now.wall_ms > time_ms)];
        Ok(refuse_request(format!(
            "the station's clock is {} s {direction} the confirmed time; the limit is {} s",
            now.wall_ms.abs_diff(time_ms) / 1000,
            MAX_CONFIRMATION_OFFSET_MS / 1000
        )))
    }

    fn handle_timeout(&mut self) -> Result<()> {
        let (now, tuning) = (self.station.now, self.station.config.tuning);
        let io = &mut self.station.create_relay_io(&mut self.outbox);
        self.relay.handle_timeout(io)?;
        self.relay.drain_spool(io, |frame| {
            match self.notaries.get_mut(&frame.sensor().cell()) {
                Some(notary) => notary.find_block_state(frame, now),
                None => Some(BlockState::Missing),
            }
        })?;
        let cells = Vec::from_iter(self.notaries.keys().copied());
        for &cell in &cells {
            self.run_notary(cell, Notary::handle_timeout)?;
        }
        if now.monotonic_ms < self.maintenance_ms {
            return Ok(());
        }
        let cell = cells.first().copied().unwrap_or(CellId(0));
        let delay_ms = tuning.compute_task_delay_ms(cell, now.wall_ms, MAINTENANCE_INTERVAL_MS);
        self.maintenance_ms = now.monotonic_ms + delay_ms;
        self.station.keys.run_maintenance(now)?;
        self.measure_disks();
        let io = &mut self.station.create_relay_io(&mut self.outbox);
        self.relay.run_maintenance(io)?;
        let delays = (self.notaries.values()).map(|notary| notary.clock.quorum_delays());
        self.station.min_round_trip_ms =
            delays.map(|link| link.min_round_trip_ms).min().unwrap_or(0);
        for peer in self.record_sync.find_stalled_peers(now.monotonic_ms) {
            self.record_sync.handle_unreachable(StationId(peer));
        }
        self.advance_record_sync(None)?;
        for cell in cells {
            let shed_permille = self.relay.get_shed_permille(cell);
            let records = self.run_notary(cell, |notary, context| {
                notary.run_maintenance(context, shed_permille)
            })?;
            (self.station.registry_store).store_records(records.unwrap_or_default())?;
        }
        if self.maintenance_count.is_multiple_of(GOSSIP_INTERVAL) {
            self.gossip_registry();
        }
        self.maintenance_count += 1;
        Ok(())
    }

    fn gossip_registry(&mut self) {
        let store = &self.station.registry_store;
        for peer in (self.gossip).select_peers(store.registry(), self.station.config.station) {
            let message = RegistryMessage::Digest(store.get_digest(Scope::Global), true);
            self.outbox.send(peer, &PeerMessage::Registry(message));
        }
    }
}

impl StationLogic for Node {
    fn handle_input(&mut self, now: Now, input: Input<'_>) -> Result<()> {
        self.station.now = now;
        let io = &mut self.station.create_relay_io(&mut self.outbox);
        match input {
            Input::Radio { source, datagram } => self.relay.handle_datagram(io, source, datagram),
            Input::Peer { station, message } => self.handle_peer_message(station, message)?,
            Input::Unreachable { station } => {
                self.record_sync.handle_unreachable(station);
                self.gossip.handle_unreachable(station);
                self.relay.handle_unreachable_origin(io, station);
                (self.notaries.values_mut()).for_each(|notary| notary.handle_unreachable(station));
            }
            Input::Request {
                request_id,
                message,
            } => {
                let message = self.handle_request(message)?.encode();
                self.outbox.outputs.push_back(Output::Response {
                    request_id,
                    message,
                });
            }
            Input::Timeout => self.handle_timeout()?,
        }
        while let Some(message) = self.outbox.loopback.pop_front() {
            self.handle_peer_message(self.station.config.station, &message)?;
        }
        if self.station.registry().len() != self.applied_record_count
            || (self.notaries.values()).any(Notary::needs_reopen)
        {
            self.update_notaries()?;
        }
        Ok(())
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.outbox.outputs.pop_front()
    }

    fn get_next_timeout(&self) -> u64 {
        let disk_state = self.station.disk.get_state();
        let timeouts_ms = (self.notaries.values()).map(|it| it.get_next_timeout(disk_state));
        (timeouts_ms.fold(self.maintenance_ms, u64::min)).min(self.relay.get_next_timeout())
    }

    fn is_collecting_batch(&self) -> bool {
        // A frame for another cell would miss the end of that cell's window.
        self.notaries.len() == 1 && (self.notaries.values()).all(Notary::is_collecting_batch)
    }

    fn is_peer_deferrable(&self, station: StationId) -> bool {
        let is_member = |notary: &Notary| notary.membership.find_slot(station).is_some();
        !self.notaries.values().any(is_member) && !self.relay.may_await_reply(station)
    }

    fn get_registry(&self) -> &Registry {
        self.station.registry()
    }

    fn set_lora_status(&mut self, status: pastnet_evidence::read::LoraStatus) {
        self.relay.status.lora = status;
    }

    fn get_status(&self, now: Now) -> Status {
        Status {
            release: env!("CARGO_PKG_VERSION").to_owned(),
            wall_ms: now.wall_ms,
            key_period: self.station.keys.signer.period(),
            awaits_time_confirmation: !self.notaries.is_empty()
                && !self.station.keys.is_clock_plausible(now),
            is_disk_full: self.station.disk.get_state() != DiskState::Available,
            disk_available_bytes: self.station.data.get_available_bytes(),
            has_erased_secrets: self.has_erased_secrets,
            relay: self.relay.get_status(now),
            slots: (self.notaries.values())
                .map(|notary| notary.get_status(&notary.create_context(&self.station, now)))
                .collect(),
        }
    }
}

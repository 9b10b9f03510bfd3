//! One station: routes each input to the relay, the registry store or a notary.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pastnet_evidence::read::{Refusal, Request, Response, Selection, StatementQuery, SummaryPoll};
use pastnet_evidence::{Record, RecordBody, Registry, RootFingerprint, Scope, TimeConfirmation};
use pastnet_protocol::{CellId, Frame, StationId};
use pastnet_storage::FileSystem;

use crate::backlog::BlockState;
use crate::context::Context;
use crate::keys::{KeyStore, MAX_CONFIRMATION_OFFSET_MS};
use crate::message::{CellMessage, PeerMessage, RegistryMessage};
use crate::notary::{Notary, refuse_request};
use crate::read::Leases;
use crate::registry_store::{RegistryStore, list_station_cells};
use crate::relay::Relay;
use crate::save::Route;
use crate::shared::{Outbox, Shared};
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
    shared: Shared,
    record_sync: RecordSync,
    relay: Relay,
    leases: Leases,
    notaries: BTreeMap<CellId, Notary>,
    next_incarnation: u32,
    /// The number of registry records when the notaries last adapted to the registry.
    applied_record_count: usize,
    maintenance_ms: u64,
    maintenance_count: u64,
}

impl Node {
    /// Recovers the station's state from its `keys` and `data` directories.
    pub fn open(
        config: NodeConfig,
        keys: Arc<dyn FileSystem>,
        data: Arc<dyn FileSystem>,
        now: Now,
    ) -> Result<Self> {
        let keys = KeyStore::open(keys, now)?;
        let shared = Shared {
            now,
            station: config.station,
            tuning: config.tuning,
            registry_store: RegistryStore::open(&config, &keys, data.clone())?,
            data,
            keys,
            outbox: Outbox::new(config.station),
        };
        let mut node = Self {
            record_sync: RecordSync::new(config.seed as u32),
            relay: Relay::open(&shared, (config.seed >> 32) as u16)?,
            leases: Leases::open(&*shared.data, now)?,
            shared,
            notaries: BTreeMap::new(),
            next_incarnation: config.seed as u32,
            applied_record_count: 0,
            maintenance_ms: now.monotonic_ms,
            maintenance_count: 0,
        };
        node.update_notaries()?;
        Ok(node)
    }

    /// Opens, adapts, reopens and closes notaries to match the registry.
    fn update_notaries(&mut self) -> Result<()> {
        self.applied_record_count = self.shared.registry().len();
        let own_cells = list_station_cells(self.shared.registry(), self.shared.station);
        for cell in BTreeSet::from_iter(own_cells.iter().chain(self.notaries.keys()).copied()) {
            if let Some(notary) = self.notaries.get_mut(&cell)
                && own_cells.contains(&cell)
                && notary.adapt_to_registry(&self.shared.registry_store)
            {
                continue;
            }
            self.run_notary(cell, |notary, _| notary.close())?;
            let was_caught_up = (self.notaries.remove(&cell)).is_some_and(|old| old.is_caught_up());
            self.next_incarnation = self.next_incarnation.wrapping_add(1);
            if let Some(mut notary) = Notary::open(&self.shared, cell, self.next_incarnation)? {
                if was_caught_up {
                    notary.skip_straggler_wait();
                }
                self.notaries.insert(cell, notary);
                self.run_notary(cell, |_, _| Ok(()))?;
            }
        }
        Ok(())
    }

    /// Runs `handler` on the notary of `cell`, if there is one, and performs its actions.
    fn run_notary<T>(
        &mut self,
        cell: CellId,
        handler: impl FnOnce(&mut Notary, &Context<'_>) -> Result<T>,
    ) -> Result<Option<T>> {
        let (Some(notary), shared) = (self.notaries.get_mut(&cell), &mut self.shared) else {
            return Ok(None);
        };
        let (clock, keys, now) = (&notary.clock, &mut shared.keys, shared.now);
        if clock.has_quorum(now)
            && (keys.trusted_time.is_plausible(now) || clock.is_plausible_to_peers(now))
        {
            keys.confirm_time(now)?;
        }
        let context = &notary.create_context(shared, now);
        let result = handler(notary, context)?;
        notary.finish_input(context, &shared.keys.marks)?;
        for slot in notary.actions.stalled_slots.drain(..) {
            let station = notary.membership.get_station(slot);
            (shared.outbox.outputs).push_back(Output::Disconnect { station });
        }
        for (station, message) in notary.actions.messages.drain(..) {
            shared.outbox.send_encoded(station, message);
        }
        Ok(Some(result))
    }

    /// Sends the requests for records that are due, and tells the notaries whose records are held.
    fn advance_record_sync(&mut self, message: Option<(StationId, SyncMessage)>) -> Result<()> {
        let io = &mut RecordIo {
            now_ms: self.shared.now.monotonic_ms,
            store: &mut self.shared.registry_store,
            outbox: &mut self.shared.outbox,
        };
        self.record_sync.advance(io, message)?;
        for (&cell, notary) in &mut self.notaries {
            let membership = notary.membership;
            notary.sync.informed_slots = (membership.list_peer_slots())
                .filter(|slot| {
                    self.record_sync
                        .has_copied(membership.get_station(*slot), cell)
                })
                .collect();
        }
        Ok(())
    }

    fn handle_peer_message(&mut self, peer: StationId, bytes: &[u8]) -> Result<()> {
        match PeerMessage::decode(bytes) {
            Some(PeerMessage::Forward { token, frame } | PeerMessage::Backlog { token, frame }) => {
                self.handle_forward(Route { relay: peer, token }, frame)?
            }
            Some(PeerMessage::Spooled {
                cell,
                token,
                frames,
            }) => {
                self.run_notary(cell, |notary, context| {
                    notary.handle_spooled(context, Route { relay: peer, token }, frames);
                    Ok(())
                })?;
            }
            Some(PeerMessage::Heard {
                cell,
                frames,
                link_tags,
            }) => {
                self.run_notary(cell, |notary, context| {
                    notary.handle_heard(context, peer, frames, link_tags.as_chunks().0);
                    Ok(())
                })?;
            }
            Some(PeerMessage::Cell { cell, message }) => {
                self.handle_cell_message(peer, cell, message)?
            }
            Some(PeerMessage::Registry(RegistryMessage::Sync(message))) => {
                self.advance_record_sync(Some((peer, message)))?
            }
            Some(PeerMessage::Registry(RegistryMessage::Digest {
                digest,
                needs_reply,
            })) => {
                if digest != self.shared.registry_store.get_digest(Scope::Global) {
                    (self.record_sync).record_comparison(peer, &[Scope::Global], false);
                    self.advance_record_sync(None)?;
                    if needs_reply {
                        self.send_registry_digest(peer, false);
                    }
                }
            }
            Some(message) => {
                (self.relay).handle_message(&mut self.shared.create_relay_io(), peer, &message)
            }
            None => {
                for notary in self.notaries.values_mut() {
                    if let Some(slot) = notary.membership.find_slot(peer) {
                        notary.actions.report_invalid(slot);
                    }
                }
            }
        }
        Ok(())
    }

    fn handle_cell_message(
        &mut self,
        peer: StationId,
        cell: CellId,
        message: CellMessage<'_>,
    ) -> Result<()> {
        let notary = self.notaries.get_mut(&cell);
        let Some((slot, notary)) =
            notary.and_then(|notary| Some((notary.membership.find_slot(peer)?, notary)))
        else {
            return Ok(());
        };
        if let CellMessage::Heartbeat(heartbeat) = &message {
            (notary.clock).record_sample(slot, &heartbeat.clock, self.shared.now);
            let digest = self.shared.registry_store.get_cell_digest(cell);
            let scopes = [Scope::Global, Scope::Cell(cell)];
            (self.record_sync).record_comparison(
                peer,
                &scopes,
                heartbeat.registry_digest == digest,
            );
            self.advance_record_sync(None)?;
        }
        self.run_notary(cell, |notary, context| {
            notary.handle_message(context, slot, message)
        })?;
        Ok(())
    }

    fn handle_forward(&mut self, route: Route, frame: &[u8]) -> Result<()> {
        let Ok(frame) = Frame::parse(frame) else {
            (self.shared.outbox).send(route.relay, &PeerMessage::Rejected { token: route.token });
            return Ok(());
        };
        self.run_notary(frame.sensor().cell(), |notary, context| {
            notary.handle_forward(context, route, &frame);
            Ok(())
        })?;
        Ok(())
    }

    fn handle_request(&mut self, bytes: &[u8]) -> Result<Response> {
        let request = match Request::decode(bytes) {
            Ok(request) => request,
            Err(error) => return Ok(refuse_request(error)),
        };
        let (store, now) = (&mut self.shared.registry_store, self.shared.now);
        let cell = match request {
            Request::GetRecords { ids } => return Ok(Response::Records(store.get_records(&ids))),
            Request::ListRecords { scope } => {
                return Ok(Response::RecordIds(store.registry().list_record_ids(scope)));
            }
            Request::PutRecords { records } => {
                let rejection = store.store_client_records(&records)?;
                let is_declaration =
                    |record: &Record| matches!(record.get_body(), RecordBody::Declaration(_));
                if rejection.is_none()
                    && records.iter().any(is_declaration)
                    && (self.leases).has_outdated_lease(now, store.registry().len())
                {
                    return Ok(Response::Refused(Refusal::Leased));
                }
                return Ok(rejection.map_or(Response::Stored, refuse_request));
            }
            Request::ConfirmTime(confirmation) => return self.confirm_time(&confirmation),
            Request::Summary { .. } | Request::Poll(_)
                if !self.shared.keys.trusted_time.is_plausible(now) =>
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
                (self.leases).grant_lease(&*self.shared.data, now, record_count, lease_ms)?;
                cell
            }
            Request::Evidence { ref selection } => selection.cell,
            Request::WriteBack { cell, .. }
            | Request::ListStatements(StatementQuery { cell, .. })
            | Request::ListSegments { cell, .. }
            | Request::ListUnsealable { cell, .. }
            | Request::PutSegment { cell, .. }
            | Request::GetSegment { cell, .. } => cell,
        };
        let response = self.run_notary(cell, |notary, context| {
            notary.handle_request(context, request)
        })?;
        Ok(response.unwrap_or(Response::Refused(Refusal::NotMember)))
    }

    fn confirm_time(&mut self, confirmation: &TimeConfirmation) -> Result<Response> {
        let (now, time_ms) = (self.shared.now, confirmation.time_ms);
        if !confirmation.is_authorized(self.shared.registry()) {
            return Ok(refuse_request(
                "the confirmation is not signed by a current operator key",
            ));
        } else if self.shared.keys.apply_confirmation(time_ms, now)? {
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
        let (now, cells) = (
            self.shared.now,
            Vec::from_iter(self.notaries.keys().copied()),
        );
        self.relay
            .handle_timeout(&mut self.shared.create_relay_io())?;
        self.relay
            .drain_spool(&mut self.shared.create_relay_io(), |frame| {
                (self.notaries.get_mut(&frame.sensor().cell()))
                    .map_or(Some(BlockState::Missing), |notary| {
                        notary.find_block_state(frame, now)
                    })
            });
        for &cell in &cells {
            self.run_notary(cell, Notary::handle_timeout)?;
        }
        if now.monotonic_ms < self.maintenance_ms {
            return Ok(());
        }
        let (cell, tuning) = (
            cells.first().copied().unwrap_or(CellId(0)),
            self.shared.tuning,
        );
        let delay_ms = tuning.compute_task_delay_ms(cell, now.wall_ms, MAINTENANCE_INTERVAL_MS);
        self.maintenance_ms = now.monotonic_ms + delay_ms;
        self.shared.keys.run_maintenance(now)?;
        self.relay.run_maintenance(&self.shared.create_relay_io())?;
        for peer in self.record_sync.find_stalled_peers(now.monotonic_ms) {
            self.record_sync.handle_unreachable(StationId(peer));
        }
        self.advance_record_sync(None)?;
        for cell in cells {
            let records = self.run_notary(cell, Notary::run_maintenance)?;
            (self.shared.registry_store).store_records(records.unwrap_or_default())?;
        }
        if self.maintenance_count.is_multiple_of(GOSSIP_INTERVAL) {
            self.gossip_registry(self.maintenance_count / GOSSIP_INTERVAL);
        }
        self.maintenance_count += 1;
        Ok(())
    }

    /// Compares global records with one fixed cell, a different slot in each `round`. Heartbeats
    /// do the same within a cell, so records spread over a bounded number of connections.
    fn gossip_registry(&mut self, round: u64) {
        let (registry, number) = (self.shared.registry(), usize::from(self.shared.station.0));
        let cells = registry.list_cells();
        let members =
            (cells.get(number % cells.len().max(1))).and_then(|cell| registry.get_members(*cell));
        if let Some(members) = members {
            let peer = members[(round as usize + number) % members.len()].station;
            self.send_registry_digest(peer, true);
        }
    }

    /// Offers the global digest to `peer`, which answers with its own if they differ and `needs_reply`.
    fn send_registry_digest(&mut self, peer: StationId, needs_reply: bool) {
        let digest = self.shared.registry_store.get_digest(Scope::Global);
        let message = RegistryMessage::Digest {
            digest,
            needs_reply,
        };
        (self.shared.outbox).send(peer, &PeerMessage::Registry(message));
    }
}

impl StationLogic for Node {
    fn handle_input(&mut self, now: Now, input: Input<'_>) -> Result<()> {
        self.shared.now = now;
        match input {
            Input::Radio { source, datagram } => {
                self.relay
                    .handle_datagram(&mut self.shared.create_relay_io(), source, datagram)
            }
            Input::Peer { station, message } => self.handle_peer_message(station, message)?,
            Input::Unreachable { station } => {
                self.record_sync.handle_unreachable(station);
                self.relay
                    .handle_unreachable_origin(&mut self.shared.create_relay_io(), station);
                self.notaries
                    .values_mut()
                    .for_each(|notary| notary.handle_unreachable(station));
            }
            Input::Request {
                request_id,
                message,
            } => {
                let message = self.handle_request(message)?.encode();
                self.shared.outbox.outputs.push_back(Output::Response {
                    request_id,
                    message,
                });
            }
            Input::Timeout => self.handle_timeout()?,
        }
        while let Some(message) = self.shared.outbox.loopback.pop_front() {
            self.handle_peer_message(self.shared.station, &message)?;
        }
        if self.shared.registry().len() != self.applied_record_count
            || self
                .notaries
                .values()
                .any(|notary| notary.actions.needs_reopen)
        {
            self.update_notaries()?;
        }
        Ok(())
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.shared.outbox.outputs.pop_front()
    }

    fn get_next_timeout(&self) -> u64 {
        self.notaries.values().map(Notary::get_next_timeout).fold(
            self.maintenance_ms.min(self.relay.get_next_timeout()),
            u64::min,
        )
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
        self.shared.registry()
    }

    fn set_lora_status(&mut self, status: pastnet_evidence::read::LoraStatus) {
        self.relay.status.lora = status;
    }

    fn get_status(&self, now: Now) -> Status {
        Status {
            release: env!("CARGO_PKG_VERSION").to_owned(),
            wall_ms: now.wall_ms,
            key_period: self.shared.keys.signer.period(),
            awaits_time_confirmation: !self.notaries.is_empty()
                && !self.shared.keys.trusted_time.is_plausible(now),
            disk_available_bytes: self.shared.data.get_available_bytes(),
            relay: self.relay.get_status(),
            slots: (self.notaries.values())
                .map(|notary| notary.get_status(&notary.create_context(&self.shared, now)))
                .collect(),
        }
    }
}

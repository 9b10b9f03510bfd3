//! One station: routes each input to the relay, the registry store or a notary.

use std::collections::BTreeMap;
use std::sync::Arc;

use pastnet_evidence::read::{Refusal, Request, Response, Selection, StatementQuery, SummaryPoll};
use pastnet_evidence::{Record, RecordBody, Registry, RootFingerprint, Scope, TimeConfirmation};
use pastnet_protocol::{CellId, Frame, StationId};
use pastnet_storage::FileSystem;

use crate::backlog::expand_backlog;
use crate::frame_list::Receiver;
use crate::keys::{KeyStore, MAX_CONFIRMATION_OFFSET_MS};
use crate::message::{PeerMessage, RegistryMessage};
use crate::notary::Notary;
use crate::packed::iterate_items;
use crate::read::Leases;
use crate::registry_store::RegistryStore;
use crate::relay::{Outcome, Relay};
use crate::save::{Lane, Route};
use crate::shared::{Outbox, Shared};
use crate::sync::RecordSync;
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
        let registry_store = RegistryStore::open(config.root, &keys, data.clone())?;
        let (station, tuning) = (config.station, config.tuning);
        let mut shared = Shared {
            now,
            station,
            tuning,
            data,
            keys,
            registry_store,
            record_sync: RecordSync::new(config.seed as u32),
            outbox: Outbox::new(station),
        };
        if shared.registry_store.has_lost_records {
            shared.keys.marks.mark_all_stale(list_own_cells(&shared))?;
            shared.registry_store.rewrite_log()?;
        }
        let mut node = Self {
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
        let mut previous = std::mem::take(&mut self.notaries);
        for cell in list_own_cells(&self.shared) {
            let mut was_caught_up = false;
            if let Some(mut notary) = previous.remove(&cell) {
                if notary.adapt_to_registry(self.shared.registry()) {
                    self.notaries.insert(cell, notary);
                    continue;
                }
                was_caught_up = notary.is_caught_up();
                notary.close(&mut self.shared)?;
            }
            self.next_incarnation = self.next_incarnation.wrapping_add(1);
            if let Some(mut notary) = Notary::open(&mut self.shared, cell, self.next_incarnation)? {
                if was_caught_up {
                    notary.skip_straggler_wait();
                }
                self.notaries.insert(cell, notary);
            }
        }
        previous
            .into_values()
            .try_for_each(|notary| notary.close(&mut self.shared))
    }

    fn handle_peer_message(&mut self, peer: StationId, bytes: &[u8]) -> Result<()> {
        let shared = &mut self.shared;
        match PeerMessage::decode(bytes) {
            Some(PeerMessage::Forward { token, frame }) => {
                self.handle_forward(Route::new(peer, token, Lane::Fresh), frame)?
            }
            Some(PeerMessage::Backlog {
                first_token,
                is_spooled,
                frames,
            }) => {
                let lane = if is_spooled {
                    Lane::Spool
                } else {
                    Lane::Backlog
                };
                let frames = expand_backlog(frames, Receiver::Origin).unwrap_or_default();
                for (frame, offset) in iterate_items(&frames).zip(0..) {
                    self.handle_forward(
                        Route::new(peer, first_token.wrapping_add(offset), lane),
                        frame,
                    )?;
                }
            }
            Some(PeerMessage::Deferred { token }) => {
                (self.relay).handle_outcome(shared, peer, token, Outcome::Deferred)
            }
            Some(PeerMessage::Saved { token, ack }) => {
                self.relay
                    .handle_outcome(shared, peer, token, Outcome::Answered(ack))
            }
            Some(PeerMessage::Rejected { token }) => {
                self.relay
                    .handle_outcome(shared, peer, token, Outcome::Rejected)
            }
            Some(PeerMessage::Duplicate { token }) => {
                self.relay
                    .handle_outcome(shared, peer, token, Outcome::Duplicate)
            }
            Some(PeerMessage::Heard {
                cell,
                frames,
                link_tags,
            }) => {
                if let Some(notary) = self.notaries.get_mut(&cell) {
                    notary.handle_heard(shared, peer, frames, link_tags.as_chunks().0)?;
                }
            }
            Some(PeerMessage::Hint { link_tag, hint }) => {
                self.relay.handle_hint(shared, peer, link_tag, hint)
            }
            Some(PeerMessage::Downlink { token, datagram }) => {
                self.relay.handle_downlink(shared, peer, token, datagram)
            }
            Some(PeerMessage::Cell { cell, message }) => {
                if let Some(notary) = self.notaries.get_mut(&cell) {
                    notary.handle_message(shared, peer, message)?;
                }
            }
            Some(PeerMessage::Registry(RegistryMessage::Digest {
                digest,
                needs_reply,
            })) => {
                if digest != shared.registry_store.get_digest(Scope::Global) {
                    (shared.record_sync).record_comparison(peer, &[Scope::Global], false);
                    shared.advance_record_sync()?;
                    if needs_reply {
                        self.send_registry_digest(peer, false);
                    }
                }
            }
            Some(PeerMessage::Registry(RegistryMessage::Sync(message))) => {
                let now_ms = shared.now.monotonic_ms;
                (shared.record_sync).handle_message(
                    &mut shared.registry_store,
                    peer,
                    &message,
                    now_ms,
                )?;
                shared.advance_record_sync()?;
            }
            None => self
                .notaries
                .values_mut()
                .for_each(|notary| notary.count_invalid_message(peer)),
        }
        Ok(())
    }

    fn handle_forward(&mut self, route: Route, frame: &[u8]) -> Result<()> {
        let Ok(frame) = Frame::parse(frame) else {
            (self.shared.outbox).send(route.relay, &PeerMessage::Rejected { token: route.token });
            return Ok(());
        };
        match self.notaries.get_mut(&frame.sensor().cell()) {
            Some(notary) => notary.handle_forward(&mut self.shared, route, &frame),
            None => Ok(()),
        }
    }

    fn handle_request(&mut self, bytes: &[u8]) -> Result<Response> {
        let request = match Request::decode(bytes) {
            Ok(request) => request,
            Err(error) => return Ok(Response::Refused(Refusal::Invalid(error.to_string()))),
        };
        let cell = match request {
            Request::GetRecords { ids } => {
                return Ok(Response::Records(
                    self.shared.registry_store.get_records(&ids),
                ));
            }
            Request::ListRecords { scope } => {
                return Ok(Response::RecordIds(
                    self.shared.registry().list_record_ids(scope),
                ));
            }
            Request::PutRecords { records } => {
                let rejection = self.shared.registry_store.store_client_records(&records)?;
                let is_declaration =
                    |record: &Record| matches!(record.get_body(), RecordBody::Declaration(_));
                if rejection.is_none()
                    && records.iter().any(is_declaration)
                    && (self.leases)
                        .has_outdated_lease(self.shared.now, self.shared.registry().len())
                {
                    return Ok(Response::Refused(Refusal::Leased));
                }
                return Ok(rejection.map_or(Response::Stored, |reason| {
                    Response::Refused(Refusal::Invalid(reason))
                }));
            }
            Request::ConfirmTime(confirmation) => return self.confirm_time(&confirmation),
            Request::Summary { .. } | Request::Poll(_)
                if !self.shared.keys.trusted_time.is_plausible(self.shared.now) =>
            {
                return Ok(Response::Refused(Refusal::ClockUnconfirmed));
            }
            Request::Status => {
                let status = serde_json::to_string(&self.get_status(self.shared.now));
                return Ok(Response::Status(
                    status.expect("the status has only string keys"),
                ));
            }
            Request::Summary {
                selection: Selection { cell, .. },
                lease_ms,
                ..
            }
            | Request::Poll(SummaryPoll { cell, lease_ms, .. }) => {
                let (shared, record_count) = (&self.shared, self.shared.registry().len());
                (self.leases).grant_lease(&*shared.data, shared.now, record_count, lease_ms)?;
                cell
            }
            Request::Evidence { ref selection } => selection.cell,
            Request::WriteBack { cell, .. }
            | Request::ListStatements(StatementQuery { cell, .. })
            | Request::ListSegments { cell, .. }
            | Request::PutSegment { cell, .. }
            | Request::GetSegment { cell, .. } => cell,
        };
        match self.notaries.get_mut(&cell) {
            Some(notary) => notary.serve_request(&mut self.shared, request),
            None => Ok(Response::Refused(Refusal::NotMember)),
        }
    }

    fn confirm_time(&mut self, confirmation: &TimeConfirmation) -> Result<Response> {
        let (now, time_ms) = (self.shared.now, confirmation.time_ms);
        let reason = if !confirmation.is_authorized(self.shared.registry()) {
            "the confirmation is not signed by a current operator key".to_owned()
        } else if !self.shared.keys.apply_confirmation(time_ms, now)? {
            format!(
                "the station's clock is {} s {} the confirmed time; the limit is {} s",
                now.wall_ms.abs_diff(time_ms) / 1000,
                if now.wall_ms > time_ms {
                    "ahead of"
                } else {
                    "behind"
                },
                MAX_CONFIRMATION_OFFSET_MS / 1000
            )
        } else {
            return Ok(Response::Stored);
        };
        Ok(Response::Refused(Refusal::Invalid(reason)))
    }

    fn handle_timeout(&mut self) -> Result<()> {
        let shared = &mut self.shared;
        self.relay.handle_timeout(shared)?;
        for notary in self.notaries.values_mut() {
            notary.handle_timeout(shared)?;
        }
        if shared.now.monotonic_ms < self.maintenance_ms {
            return Ok(());
        }
        let cell = self.notaries.keys().next().copied().unwrap_or(CellId(0));
        self.maintenance_ms = shared.now.monotonic_ms
            + shared.tuning.compute_task_delay_ms(
                cell,
                shared.now.wall_ms,
                MAINTENANCE_INTERVAL_MS,
            );
        shared.keys.run_maintenance(shared.now)?;
        self.relay.run_maintenance(shared)?;
        shared.record_sync.run_maintenance(shared.now.monotonic_ms);
        shared.advance_record_sync()?;
        for notary in self.notaries.values_mut() {
            notary.run_maintenance(shared)?;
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
            self.send_registry_digest(
                members[(round as usize + number) % members.len()].station,
                true,
            );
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
                    .handle_datagram(&mut self.shared, source, datagram)
            }
            Input::Peer { station, message } => self.handle_peer_message(station, message)?,
            Input::Unreachable { station } => {
                self.shared.record_sync.handle_unreachable(station);
                self.relay
                    .handle_unreachable_origin(&mut self.shared, station);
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
            || self.notaries.values().any(Notary::needs_reopen)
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
            slots: self
                .notaries
                .values()
                .map(|notary| notary.get_status(&self.shared, now))
                .collect(),
        }
    }
}

fn list_own_cells(shared: &Shared) -> Vec<CellId> {
    let mut cells = shared.registry().list_cells();
    cells.retain(|cell| shared.registry().get_slot(*cell, shared.station).is_some());
    cells
}

//! One notary slot of one cell: routes each input to its components. [`Notary::finish_input`] must
//! follow each handler.

mod archive_read;
mod read;

use pastnet_evidence::{Exposure, Parameters, Record, Registry, SlotId, Tenure};
use pastnet_protocol::{CellId, Frame, StationId};

pub use self::read::refuse_request;
use crate::alarm::Alarms;
use crate::attester::Attester;
use crate::backlog::{BlockState, expand_backlog, is_backlog};
use crate::clock::{ClockAgreement, MAX_CLOCK_OFFSET_MS};
use crate::context::{Actions, Context, Membership, SlotIo};
use crate::diagnosis::Diagnosis;
use crate::disk_space::DiskState;
use crate::message::{CellMessage, Heartbeat, PeerMessage, SealMessage};
use crate::packed::iterate_items;
use crate::registry_store::RegistryStore;
use crate::replacement::InheritedSecrets;
use crate::save::{LoadControl, Origin, OriginIo, Route, Saver, StretchReceiver};
use crate::seal::Sealer;
use crate::station::Station;
use crate::store::{Store, replay};
use crate::sync::Synchronizer;
use crate::testimony::Testifier;
use crate::{Now, PeerStatus, Result, SlotStatus};

/// For this long a notary that is catching up asks for a heartbeat every second.
const START_UP_MS: u64 = 30_000;

/// The part of the registry that decides which testimony counts. When it changes, the notary is
/// reopened, so that its certificates are derived from the log again.
#[derive(PartialEq)]
struct RegistryView {
    parameters: Parameters,
    /// Each with the capture period of its station.
    tenures: Vec<(Tenure, Option<u32>)>,
    exposures: Vec<Exposure>,
}

/// Returns the numbers of the sensors whose entries in `table` are selected.
fn list_numbers<T>(table: &[T], is_selected: impl Fn(&T) -> bool) -> Vec<u32> {
    Vec::from_iter((0..table.len() as u32).filter(|number| is_selected(&table[*number as usize])))
}

impl RegistryView {
    fn new(registry: &Registry, cell: CellId) -> Self {
        let tenures = (registry.list_tenures(cell).iter())
            .map(|tenure| (tenure.clone(), registry.get_capture_period(tenure.station)));
        Self {
            parameters: *registry.parameters(),
            tenures: tenures.collect(),
            exposures: registry.list_exposures(cell),
        }
    }
}

pub(crate) struct Notary {
    pub membership: Membership,
    incarnation: u32,
    view: RegistryView,
    registry_digest: u64,
    store: Store,
    inherited_secrets: InheritedSecrets,
    pub actions: Actions,
    pub clock: ClockAgreement,
    diagnosis: Diagnosis,
    /// For fresh frames, and for backlogs.
    origins: [Origin; 2],
    load: LoadControl,
    saver: Saver,
    stretches: StretchReceiver,
    testifier: Testifier,
    alarms: Alarms,
    attester: Attester,
    sessions: crate::read::Sessions,
    sealed_summaries: crate::read::SealedSummaryScans,
    sealer: Sealer,
    pub sync: Synchronizer,
    /// The monotonic time of the next commit, or `u64::MAX`.
    commit_ms: u64,
    last_commit_ms: u64,
    /// The monotonic time of the next regular heartbeat.
    heartbeat_ms: u64,
    /// True if the regular heartbeat waits for a commit, so that it lists all stored testimony.
    is_heartbeat_held: bool,
}

impl Notary {
    /// Replays the slot's log and starts to catch up. Returns `None` if its secret is not installed.
    pub fn open(station: &Station, cell: CellId, incarnation: u32) -> Result<Option<Self>> {
        let registry = station.registry();
        let (Some(tenure), Some(membership)) = (
            registry.get_tenure(cell, station.config.station),
            Membership::new(registry, cell, station.config.station),
        ) else {
            return Ok(None);
        };
        let Some(secret) = station.keys.read_slot_secret(cell, tenure)? else {
            tracing::error!(
                cell = cell.0,
                slot = tenure.slot.0,
                generation = tenure.generation,
                "the slot's secret is not in the keys directory; install the station's bundle and restart it"
            );
            return Ok(None);
        };
        let parameters = registry.parameters();
        let (mut store, locations) = Store::open(station, membership, tenure, secret)?;
        let mut notary = Self {
            membership,
            incarnation,
            view: RegistryView::new(registry, cell),
            registry_digest: 0,
            inherited_secrets: InheritedSecrets::open(station, tenure, store.ledger_mut())?,
            store,
            actions: Actions::new(membership),
            clock: ClockAgreement::new(*parameters, incarnation),
            diagnosis: Diagnosis::default(),
            origins: [0, 1].map(|parity| Origin::new((incarnation as u16) << 1 | parity)),
            load: LoadControl::default(),
            saver: Saver::default(),
            stretches: StretchReceiver::default(),
            testifier: Testifier::default(),
            alarms: Alarms::default(),
            attester: Attester::default(),
            sessions: Default::default(),
            sealed_summaries: Default::default(),
            sealer: Sealer::new(cell, parameters),
            sync: Synchronizer::default(),
            commit_ms: u64::MAX,
            last_commit_ms: 0,
            heartbeat_ms: 0,
            is_heartbeat_held: false,
        };
        notary.adapt_to_registry(&station.registry_store);
        let context = &notary.create_context(station, station.now);
        let io = &mut SlotIo::new(context, &mut notary.store, &mut notary.actions);
        replay::restore_state(io, &*station.data, &*station.keys.file_system, &locations)?;
        (io.store.ledger_mut().change_log_mut()).start_incarnation(incarnation);
        notary.sync.start(io);
        notary.broadcast_heartbeat(context, true);
        Ok(Some(notary))
    }

    /// Returns true once the notary holds what a quorum of its cell does.
    pub fn is_caught_up(&self) -> bool {
        self.sync.catch_up.is_complete
    }

    /// Returns whether the disk may have lost something that this slot acknowledged.
    pub fn is_stale(&self) -> bool {
        self.store.is_stale()
    }

    /// Returns whether this slot copies the signatures of retiring members to its stale disk.
    pub fn is_fence_lifted(&self) -> bool {
        self.store.is_stale() && self.store.fence.was_lifted()
    }

    /// Ends the catch-up at the first quorum. For a notary that was caught up a moment ago in this
    /// process, unless it has data to restore.
    pub fn skip_straggler_wait(&mut self) {
        self.sync.catch_up.skips_stragglers = !self.store.is_stale();
        self.store.inherit_catch_up();
    }

    /// Fails the open requests to `peer`.
    pub fn handle_unreachable(&mut self, peer: StationId) {
        if let Some(slot) = self.membership.find_slot(peer) {
            self.sync.handle_unreachable(slot);
            self.sealer.handle_unreachable(slot);
        }
    }

    /// See [`crate::Node::apply_all_seals`].
    pub fn apply_all_seals(&mut self, context: &Context<'_>) -> Result<()> {
        let io = &mut SlotIo::new(context, &mut self.store, &mut self.actions);
        crate::store::seals::apply_all_seals(io)
    }

    /// Makes the log durable before the notary is dropped.
    pub fn close(&mut self) -> Result<()> {
        self.store.commit()
    }

    /// Takes over new sensors and rekey messages. Returns false if the notary must be reopened.
    pub fn adapt_to_registry(&mut self, registry_store: &RegistryStore) -> bool {
        let (Membership { cell, slot, .. }, registry) =
            (self.membership, registry_store.registry());
        self.registry_digest = registry_store.get_cell_digest(cell);
        if !self.store.ledger_mut().update_sensors(registry) {
            self.request_reopen();
        }
        (self.store.fence).update_stations(registry, &self.membership);
        self.saver.rekeys.load(registry, cell, slot);
        for sensor in self.saver.rekeys.list_rekeyed_sensors() {
            self.store.ledger_mut().require_key_proof(sensor);
        }
        InheritedSecrets::require_key_proofs(registry, cell, self.store.ledger_mut());
        !self.needs_reopen() && self.view == RegistryView::new(registry, cell)
    }

    pub fn request_reopen(&self) {
        self.store.request_reopen();
    }

    pub fn needs_reopen(&self) -> bool {
        self.store.needs_reopen()
    }

    /// Returns true if a timer ends the present batch window, and no frame is likely to be sent sooner.
    pub fn is_collecting_batch(&self) -> bool {
        self.origins[0].is_collecting_batch()
    }

    pub fn handle_forward(&mut self, context: &Context<'_>, route: Route, frame: &Frame<'_>) {
        (self.load).record_relay(route.relay, context.now.monotonic_ms);
        self.load.record_request(frame);
        let is_backlog = is_backlog(frame, context.now.wall_ms);
        let (origins, io) = &mut self.split_origins(context, route.relay);
        origins[usize::from(is_backlog)].handle_forward(io, route.token, frame);
    }

    fn split_origins<'a>(
        &'a mut self,
        context: &'a Context<'a>,
        relay: StationId,
    ) -> (&'a mut [Origin], OriginIo<'a>) {
        let io = OriginIo {
            relay,
            context,
            ledger: self.store.ledger(),
            saver: &self.saver,
            actions: &mut self.actions,
        };
        (&mut self.origins, io)
    }

    pub fn find_block_state(&mut self, frame: &Frame<'_>, now: Now) -> Option<BlockState> {
        self.saver.find_block_state(&self.store, frame, now)
    }

    /// Handles a `message` that names this notary's cell.
    pub fn handle_message(
        &mut self,
        context: &Context<'_>,
        peer: StationId,
        message: PeerMessage<'_>,
    ) -> Result<()> {
        match message {
            PeerMessage::Cell { message, .. }
                if let Some(sender) = self.membership.find_slot(peer) =>
            {
                self.route_message(&Context { sender, ..*context }, message)?
            }
            PeerMessage::Spooled { token, frames, .. }
            | PeerMessage::Orphaned { token, frames, .. } => {
                let frames = expand_backlog(frames).unwrap_or_default();
                let mut frames = Vec::from_iter(iterate_items(&frames).flat_map(Frame::parse));
                frames.retain(|it| {
                    !self
                        .saver
                        .is_redundant_frame((context, &self.store), peer, it)
                });
                let (origins, io) = &mut self.split_origins(context, peer);
                origins[1].handle_spooled(io, token, &frames);
            }
            PeerMessage::Recheck { token, frames, .. } => {
                // An answer without a deferral would confirm the frames of a malformed list.
                let Some(frames) = expand_backlog(frames) else {
                    return Ok(());
                };
                let frames = iterate_items(&frames).map(|bytes| Frame::parse(bytes).ok());
                let frames =
                    Vec::from_iter((0..u16::MAX).zip(frames).filter_map(|(index, frame)| {
                        let frame = frame?;
                        (!self
                            .saver
                            .is_redundant_frame((context, &self.store), peer, &frame))
                        .then_some((index, frame))
                    }));
                let has_backlog = self.testifier.has_backlog(context);
                let (origins, io) = &mut self.split_origins(context, peer);
                origins[1].handle_recheck(io, token, &frames, has_backlog);
            }
            PeerMessage::CoverageQueries { .. } | PeerMessage::Stretches { .. }
                if context.disk_state != DiskState::Available => {}
            PeerMessage::CoverageQueries { token, queries, .. } => {
                let io = &mut SlotIo::new(context, &mut self.store, &mut self.actions);
                self.stretches.handle_queries(io, (peer, token), queries);
            }
            PeerMessage::Stretches { token, list, .. } => {
                let io = &mut SlotIo::new(context, &mut self.store, &mut self.actions);
                let plain_sensors = &self.saver.plain_sensors;
                if (self.stretches).handle_stretches(io, (peer, token), &list, plain_sensors) {
                    // A valid witness proves a backlog as `k + 1` origins do.
                    (self.testifier.backlog_ms).fill(Some(context.now.monotonic_ms));
                    self.testifier.schedule_vouching(context.now.monotonic_ms);
                }
            }
            PeerMessage::Heard {
                frames, link_tags, ..
            } => {
                self.load.record_relay(peer, context.now.monotonic_ms);
                let (origins, io) = &mut self.split_origins(context, peer);
                origins[0].handle_heard(io, frames, link_tags.as_chunks().0);
            }
            _ => {}
        }
        Ok(())
    }

    fn route_message(&mut self, context: &Context<'_>, message: CellMessage<'_>) -> Result<()> {
        if !context.disk_state.admits_message(&message) {
            return Ok(());
        }
        let slot = context.sender;
        let io = &mut SlotIo::new(context, &mut self.store, &mut self.actions);
        match message {
            CellMessage::Save(batch) => {
                if batch.is_backlog() {
                    self.testifier.backlog_ms[slot] = Some(context.now.monotonic_ms);
                } else {
                    self.load.record_batch(slot, batch.frames.len());
                }
                self.saver.handle_save(io, batch)?;
                // While `is_degraded`, a certificate may need this slot's vouch, so it is not delayed.
                let is_degraded = context.live_slots.len() < self.membership.slot_count();
                if self.saver.pacing.poll_vouching() || is_degraded {
                    let delay_ms = context.tuning.commit_interval_ms;
                    (self.testifier).schedule_vouching(context.now.monotonic_ms + delay_ms);
                }
            }
            CellMessage::Shares {
                batch,
                refused,
                shares,
            } => self.origins[usize::from(batch % 2)]
                .handle_shares(context, io.actions, slot, batch, &refused, shares),
            CellMessage::Alarms(batch) => self.alarms.handle_batch(io, batch),
            CellMessage::Suspicion(sensor, new) => {
                self.alarms.detector.add_suspicion(io, sensor, new)
            }
            CellMessage::Endorsement(endorsement) => {
                (self.attester.endorsements).handle_endorsement(io, endorsement)
            }
            CellMessage::Proposal(proposal) => self.attester.handle_proposal(io, *proposal),
            CellMessage::Heartbeat(heartbeat) => {
                if heartbeat.needs_reply {
                    // A peer without an `echo` has just started, and its clock may have changed.
                    self.send_heartbeat(context, slot, heartbeat.clock.echo.is_none());
                }
                let knows_tenures = heartbeat.tenure_count >= self.view.tenures.len();
                let horizon_ms =
                    (heartbeat.is_intact && knows_tenures).then_some(heartbeat.horizon_ms);
                let wait_ms = self.testifier.get_backlog_wait_ms(context.now.monotonic_ms);
                let io = &mut SlotIo::new(context, &mut self.store, &mut self.actions);
                (self.sync).handle_heartbeat(io, horizon_ms, &heartbeat.inventory, wait_ms)?
            }
            CellMessage::Testimony(testimony) => self.testifier.handle_testimony(io, testimony)?,
            CellMessage::Seal(SealMessage::Announce { id }) => {
                let delay_ms =
                    (self.sealer).get_completion_delay_ms(context.parameters(), &id.root);
                self.sync.add_announced_seal(io, id, delay_ms)
            }
            CellMessage::Seal(message) => {
                if let SealMessage::GetCertificates { .. } = message {
                    // The sender may have pruned the readings for a seal that this notary lacks: start a pass.
                    self.sync.segments.set.peers[slot].next_pass_ms = 0;
                }
                self.sealer.handle_message(io, message)?
            }
            CellMessage::Sync(message) => {
                self.sync.handle_message(io, &message)?;
                for signature in self.sync.testimony.set.signatures.drain(..) {
                    self.testifier.record_key_proof(context, &signature);
                }
            }
        }
        Ok(())
    }

    pub fn get_next_timeout(&self, disk_state: DiskState) -> u64 {
        let storing_ms = match disk_state {
            DiskState::Exhausted => u64::MAX,
            _ => (self.testifier.get_next_timeout()).min(self.sync.get_next_timeout()),
        };
        (self.commit_ms.min(self.heartbeat_ms))
            .min(self.origins[0].get_next_timeout())
            .min(self.origins[1].get_next_timeout())
            .min(self.saver.get_next_timeout())
            .min(storing_ms)
    }

    pub fn handle_timeout(&mut self, context: &Context<'_>) -> Result<()> {
        let now_ms = context.now.monotonic_ms;
        let io = &mut SlotIo::new(context, &mut self.store, &mut self.actions);
        let mut missing_testimony = Vec::new();
        if now_ms >= self.commit_ms {
            // `finish_input` sends the shares before any further work, which the next timeout does.
            io.store.commit()?;
            self.last_commit_ms = now_ms;
        } else if now_ms >= self.testifier.get_next_timeout().min(self.heartbeat_ms) {
            if !context.is_disk_exhausted() {
                missing_testimony = self.testifier.retry_deferred(io)?;
                self.testifier.handle_timeout(io)?;
            }
            if now_ms >= self.heartbeat_ms {
                self.heartbeat_ms =
                    context.get_next_task_ms(context.parameters().testimony_interval_ms);
                self.is_heartbeat_held = true;
                io.actions.schedule_commit(context.get_batch_arrival_ms());
            }
        }
        for origin in &mut self.origins {
            origin.handle_timeout(context, io.actions);
        }
        self.sync.handle_timeout(io, &missing_testimony)
    }

    /// Does the work that is not urgent, and returns the records to store. Runs once a second,
    /// after [`Self::handle_timeout`]. See [`LoadControl::run_maintenance`] for `shed_permille`.
    pub fn run_maintenance(
        &mut self,
        context: &Context<'_>,
        shed_permille: u16,
    ) -> Result<Vec<Record>> {
        let uptime_ms = context.now.monotonic_ms - self.sync.catch_up.started_ms;
        // Before `MAX_CLOCK_OFFSET_MS` the first heartbeats may still be in transit.
        if uptime_ms >= MAX_CLOCK_OFFSET_MS {
            let io = &mut SlotIo::new(context, &mut self.store, &mut self.actions);
            self.diagnosis.update(io, &self.clock);
        }
        if (!context.is_caught_up && uptime_ms < START_UP_MS) || !context.is_clock_confirmed {
            self.broadcast_heartbeat(context, true);
        }
        (self.load).run_maintenance(context, &mut self.actions, shed_permille);
        self.saver.run_maintenance();
        let io = &mut SlotIo::new(context, &mut self.store, &mut self.actions);
        self.stretches.run_maintenance(io);
        if !context.is_disk_exhausted() {
            self.sync
                .run_maintenance(io, self.testifier.has_backlog(context))?;
            self.testifier.schedule_vouching(context.now.monotonic_ms);
            self.sealer.run_maintenance(io)?;
        }
        self.inherited_secrets.run_maintenance(io)?;
        let mut records = Vec::from_iter(self.attester.run_maintenance(io));
        if context.get_signer().is_some() {
            self.alarms.detector.collect_observations(io);
            let observations = Vec::from_iter(io.store.ledger().list_observations());
            records.extend(self.alarms.advance(io, observations));
        }
        Ok(records)
    }

    pub fn create_context<'a>(&self, station: &'a Station, now: Now) -> Context<'a> {
        let is_clock_plausible = station.keys.is_clock_plausible(now);
        Context {
            now,
            tuning: &station.config.tuning,
            registry: station.registry(),
            membership: self.membership,
            sender: self.membership.slot,
            incarnation: self.incarnation,
            signer: &station.keys.signer,
            trusted_time_ms: station.keys.get_trusted_time_ms(now),
            is_clock_plausible,
            is_clock_confirmed: is_clock_plausible && self.clock.has_quorum(now),
            is_caught_up: self.is_caught_up(),
            disk_state: station.disk.get_state(),
            live_slots: self.clock.get_live_peers(now).with(self.membership.slot),
            delays: self.clock.quorum_delays(),
        }
    }

    /// Ends every input. Shares, own testimony and the regular heartbeat leave only from a committed log.
    pub fn finish_input(&mut self, context: &Context<'_>) {
        if !context.is_caught_up && self.is_caught_up() {
            self.testifier.schedule_vouching(context.now.monotonic_ms);
        }
        for (id, sealed_count) in std::mem::take(&mut self.actions.stored_seals) {
            let io = &SlotIo::new(context, &mut self.store, &mut self.actions);
            self.sealer.handle_stored_seal(io, &id, sealed_count);
            self.sync.handle_stored_segment(&id);
            self.inherited_secrets.handle_stored_seal(&id);
        }
        let commit_delay_ms = self.actions.commit_delay_ms.take();
        if self.store.is_committed() {
            self.commit_ms = u64::MAX;
            self.saver.mark_committed();
            self.stretches.release_answers(&mut self.actions);
            (self.testifier).release_testimony(self.membership.slot, &mut self.actions);
            if std::mem::take(&mut self.is_heartbeat_held) {
                self.broadcast_heartbeat(context, false);
            }
        } else if let Some(delay_ms) = commit_delay_ms {
            let earliest_ms = self.last_commit_ms + context.tuning.commit_interval_ms;
            self.commit_ms =
                (self.commit_ms).min(earliest_ms.max(context.now.monotonic_ms + delay_ms));
        }
        self.saver.release_shares(context.now, &mut self.actions);
    }

    pub fn get_status(&self, context: &Context<'_>) -> SlotStatus {
        let (ledger, now) = (self.store.ledger(), context.now);
        let (counters, series) = (ledger.counters(), ledger.list_series());
        let (uncertified_readings, oldest_ms) = (ledger.list_uncertified_timestamps())
            .fold((0, u64::MAX), |(count, oldest_ms), timestamp_ms| {
                (count + 1, timestamp_ms.min(oldest_ms))
            });
        let refuted_origins: Vec<_> = (series.iter())
            .map(|series| series.list_refuted_origins(ledger.rules()))
            .collect();
        let is_successor = context.is_successor();
        let awaiting_rekey = series.iter().filter(|series| {
            is_successor
                && series.is_awaiting_rekey(ledger.rules(), now.wall_ms)
                && !context.registry.is_sensor_retired(series.sensor())
        });
        let peers = self.membership.list_peer_slots().map(|slot| PeerStatus {
            station: self.membership.get_station(slot).0,
            silence_ms: self.clock.get_silence_ms(slot, now),
            round_trip_ms: self.clock.get_round_trip_ms(slot),
            clock_offset_ms: self.clock.get_offset_ms(slot, now),
            invalid_messages: self.actions.invalid_counts[slot],
            unsupported_candidates: ledger.count_unsupported(slot),
            false_testimony: self.store.get_false_testimony(slot).cloned(),
            refuted_sensors: list_numbers(&refuted_origins, |origins| origins.contains(slot)),
        });
        SlotStatus {
            cell: self.membership.cell.0,
            slot: self.membership.slot.0,
            is_caught_up: self.is_caught_up(),
            is_disk_intact: !self.store.is_stale(),
            horizon_ms: self.store.get_horizon_ms(),
            is_clock_confirmed: context.is_clock_confirmed,
            commits: self.store.commit_count(),
            stored_blocks: counters.stored_blocks,
            vouched_readings: counters.vouched_readings,
            certified_readings: counters.certified_readings,
            sealed_readings: counters.sealed_readings,
            skipped_samples: counters.skipped_samples,
            unsealed_readings: ledger.certified_count() as u64 + uncertified_readings,
            uncertified_readings,
            oldest_uncertified_ms: (uncertified_readings > 0).then_some(oldest_ms),
            last_seal_ms: self.store.last_seal().map(|seal| seal.stored_ms),
            damaged_segments: self.store.segments().list_damaged().len() as u64,
            unreviewed_sensors: (context.registry).count_unreviewed_sensors(self.membership.cell),
            log_bytes: self.store.log().size_bytes(),
            sensors_awaiting_rekey: awaiting_rekey.count() as u64,
            off_schedule_sensors: list_numbers(series, |series| {
                series.is_off_schedule(now.wall_ms)
            }),
            peers: peers.collect(),
            last_reading_s: (series.iter())
                .map(|series| (series.find_newest_timestamp_ms() / 1000) as u32)
                .collect(),
            ..self.actions.status
        }
    }

    fn send_heartbeat(&mut self, context: &Context<'_>, slot: SlotId, needs_reply: bool) {
        let heartbeat = Heartbeat {
            clock: (self.clock).create_sample(slot, context.now, context.is_clock_plausible),
            // At most one member may refill while another is retiring.
            is_intact: !self.store.is_stale() && !self.store.fence.was_lifted(),
            horizon_ms: self.store.get_horizon_ms(),
            tenure_count: self.view.tenures.len(),
            needs_reply,
            registry_digest: self.registry_digest,
            inventory: (self.sync.testimony.set).list_announcements(self.store.evidence()),
        };
        self.actions.send(slot, CellMessage::Heartbeat(heartbeat));
    }

    fn broadcast_heartbeat(&mut self, context: &Context<'_>, needs_reply: bool) {
        for slot in self.membership.list_peer_slots() {
            self.send_heartbeat(context, slot, needs_reply);
        }
        (self.sync.testimony.set).record_broadcast(self.store.evidence());
    }
}

//! Copies from the other slots what this one lacks: at start-up, and whenever a message was lost.
//!
//! One [`Reconciler`] runs for each [`ItemSet`]. See `docs/catch-up.md`.

mod blocks;
mod catch_up;
mod message;
mod reconciler;
mod records;
mod segments;
mod stale;
mod testimony;
#[cfg(test)]
mod tests;

use pastnet_evidence::read::SegmentId;

pub use self::blocks::encode_blocks;
use self::blocks::{BlockSet, ReadingSet, WindowSet};
use self::catch_up::CatchUp;
pub use self::message::{SetKind, SyncBody, SyncMessage};
use self::reconciler::{Entry, ItemSet, Peer, Reconciler};
pub(crate) use self::records::RecordSync;
use self::segments::SegmentSet;
use self::stale::{CertificateSet, StatementSet};
pub use self::testimony::FetchedEvidence;
use self::testimony::TestimonySet;
use crate::Result;
use crate::context::{Actions, Context};
use crate::message::{CellMessage, EvidenceId, Inventory, decode_value, encode_value};
use crate::slots::SlotSet;
use crate::store::Store;

/// The sets of a slot, in the order of [`SetKind`].
const SETS: [SetKind; 7] = {
    use SetKind::*;
    [
        Readings,
        Testimony,
        Certificates,
        Blocks,
        Segments,
        Statements,
        Windows,
    ]
};
/// The missing testimonies of one peer from which their readings are fetched first.
const BACKFILL_TESTIMONY_COUNT: usize = 16;
/// How long an announced seal may take to complete locally, besides the transit of its signatures.
const ANNOUNCEMENT_DELAY_MS: u64 = 1000;

/// What the sets of a slot read and change.
pub struct SlotIo<'a> {
    pub context: &'a Context<'a>,
    pub store: &'a mut Store,
    pub actions: &'a mut Actions,
}

impl<'a> SlotIo<'a> {
    pub fn new(context: &'a Context<'a>, store: &'a mut Store, actions: &'a mut Actions) -> Self {
        Self {
            context,
            store,
            actions,
        }
    }

    /// Returns how long testimony that a peer holds may still be on its way from its signer.
    fn get_fetch_delay_ms(&self) -> u64 {
        self.context.get_transit_ms() * u64::from(self.context.is_caught_up)
    }
}

pub struct Synchronizer {
    pub catch_up: CatchUp,
    pub testimony: TestimonySet,
    pub segments: SegmentSet,
    readings: ReadingSet,
    blocks: BlockSet,
    windows: WindowSet,
    stale_sets: (CertificateSet, StatementSet),
    /// Indexed by [`SetKind`].
    reconcilers: [Reconciler; SETS.len()],
    /// The peers that have sent a heartbeat since their connection last failed.
    reachable_slots: SlotSet,
    /// The peers whose registry records this station has held at some time.
    pub informed_slots: SlotSet,
    /// Selects the peer that is asked first.
    rotation: usize,
}

impl Synchronizer {
    pub fn new(incarnation: u32, now_ms: u64) -> Self {
        Self {
            catch_up: CatchUp::new(now_ms),
            testimony: TestimonySet::new(incarnation),
            segments: SegmentSet::default(),
            readings: ReadingSet::default(),
            blocks: BlockSet::default(),
            windows: WindowSet::default(),
            stale_sets: (CertificateSet, StatementSet),
            reconcilers: SETS.map(|set| Reconciler::new(set, incarnation)),
            reachable_slots: SlotSet::EMPTY,
            informed_slots: SlotSet::EMPTY,
            rotation: 0,
        }
    }

    /// Begins the catch-up of the store, whose log has been replayed.
    pub fn start(&mut self, io: &SlotIo<'_>) {
        self.testimony.skip_announcements(io.store.evidence());
        (self.readings).start_backfill(io, &mut self.reconcilers[SetKind::Readings as usize]);
    }

    pub fn count_stored_blocks(&self) -> u64 {
        self.readings.stored_count + self.blocks.stored_count + self.windows.stored_count
    }

    /// The announced testimony waits `wait_ms` longer than usual for its copy from the signer.
    pub fn handle_heartbeat(
        &mut self,
        io: &mut SlotIo<'_>,
        slot: u8,
        is_intact: bool,
        (inventory, wait_ms): (&Inventory, u64),
    ) -> Result<()> {
        // A notary that was closed has dropped the requests that arrived meanwhile.
        if self.testimony.get_incarnation(slot.into()) != Some(inventory.incarnation) {
            self.handle_unreachable(slot);
        }
        self.reachable_slots.insert(slot);
        (self.catch_up).set_intact(slot, is_intact, io.context.now.monotonic_ms);
        let reconciler = &mut self.reconcilers[SetKind::Testimony as usize];
        (self.testimony).handle_inventory(io, reconciler, slot.into(), (inventory, wait_ms));
        self.advance(io)
    }

    /// Fails the requests to `slot`. It gets no further one before its next heartbeat.
    pub fn handle_unreachable(&mut self, slot: u8) {
        self.reachable_slots = self.reachable_slots - SlotSet::EMPTY.with(slot);
        (self.reconcilers.iter_mut()).for_each(|reconciler| reconciler.fail_requests(slot.into()));
    }

    /// Continues a rebuild, and fetches each of `missing` from its slot without an announcement.
    pub fn handle_timeout(
        &mut self,
        io: &mut SlotIo<'_>,
        missing: Vec<(u8, EvidenceId)>,
    ) -> Result<()> {
        if missing.is_empty()
            && io.context.now.monotonic_ms < self.catch_up.rebuild.get_next_timeout()
        {
            return Ok(());
        }
        for (slot, id) in missing {
            self.reconcilers[SetKind::Testimony as usize]
                .add_entry(slot.into(), Entry::new(encode_value(&id), 0));
        }
        self.advance(io)
    }

    /// `delay_ms` is the further time that the proposal of the seal `id` may need here.
    pub fn add_announced_seal(
        &mut self,
        context: &Context<'_>,
        slot: u8,
        id: SegmentId,
        delay_ms: u64,
    ) {
        let due_ms = context.now.monotonic_ms
            + ANNOUNCEMENT_DELAY_MS
            + context.delays.round_trip_ms
            + delay_ms;
        self.reconcilers[SetKind::Segments as usize]
            .add_entry(slot.into(), Entry::new(encode_value(&id), due_ms));
    }

    pub fn handle_message(
        &mut self,
        io: &mut SlotIo<'_>,
        slot: u8,
        message: &SyncMessage,
    ) -> Result<()> {
        self.catch_up.received_bytes +=
            postcard::experimental::serialized_size(message).unwrap_or(0);
        // A long list of testimony waits for the other peers' lists, which start a backfill.
        let delay_ms = io.get_fetch_delay_ms() * u64::from(message.set == SetKind::Testimony);
        let times = (io.context.now.monotonic_ms, delay_ms);
        match self.get_set(message.set) {
            Some((reconciler, set)) => {
                reconciler.handle_message((set, io), (slot.into(), message), times)?
            }
            None => io.actions.report_invalid(slot),
        }
        self.advance(io)
    }

    /// Runs once a second.
    pub fn run_maintenance(&mut self, io: &mut SlotIo<'_>) -> Result<()> {
        let now_ms = io.context.now.monotonic_ms;
        let stalled =
            (self.reconcilers.iter_mut()).flat_map(|reconciler| reconciler.run_maintenance(now_ms));
        for slot in SlotSet::from_iter(stalled.map(|peer| peer as u8)).iter() {
            self.handle_unreachable(slot);
            io.actions.stalled_slots.push(slot);
        }
        self.rotation += 1;
        if io.context.is_ready() && !self.readings.is_running() {
            let peers = self.list_peers(io);
            (self.windows).queue_repairs(
                io,
                &mut self.reconcilers[SetKind::Windows as usize],
                peers,
            );
        }
        (self.segments).run_maintenance(io, &mut self.reconcilers[SetKind::Segments as usize])?;
        self.advance(io)
    }

    /// Sends the requests that the last input has made possible, and ends the catch-up when it can.
    fn advance(&mut self, io: &mut SlotIo<'_>) -> Result<()> {
        let (context, peers) = (io.context, self.list_peers(io));
        // A rebuild verifies seals, so it needs the records of `q - 1` peers.
        if !self.catch_up.is_rebuilt(io.store)
            && self.informed_slots.len() >= context.quorum().size() - 1
        {
            self.catch_up.rebuild.advance(io)?;
        }
        let [readings, testimony, ..] = &mut self.reconcilers;
        let is_whole =
            |id: &[u8]| decode_value::<EvidenceId>(id).is_some_and(|id| id.leaf_index.is_none());
        let has_backlog = |slot: &u8| {
            (testimony
                .list_entries((*slot).into())
                .filter(|entry| entry.is_required && is_whole(&entry.id)))
            .nth(BACKFILL_TESTIMONY_COUNT)
            .is_some()
        };
        // Captured peers alone must not be able to interrupt the testimony and the repairs.
        if context
            .membership
            .list_peer_slots()
            .filter(has_backlog)
            .count()
            > context.quorum().k.into()
        {
            self.readings.start_backfill(io, readings);
        }
        (peers.iter()).for_each(|peer| self.testimony.start_due_pass(io, testimony, *peer));
        self.send_requests(io, &peers)?;
        if !self.catch_up.is_complete && !self.readings.is_running() {
            for peer in &peers {
                self.advance_source(io, *peer)?;
            }
            self.send_requests(io, &peers)?;
            let segments = &self.reconcilers[SetKind::Segments as usize];
            let is_lossy = |slot: &u8| self.segments.has_lost_segments(segments, (*slot).into());
            let lossy_slots = context
                .membership
                .list_peer_slots()
                .filter(is_lossy)
                .collect();
            self.catch_up.finish_if_sufficient(io, lossy_slots)?;
        }
        Ok(())
    }

    fn send_requests(&mut self, io: &mut SlotIo<'_>, all_peers: &[Peer]) -> Result<()> {
        let (now_ms, round_trip_ms) =
            (io.context.now.monotonic_ms, io.context.delays.round_trip_ms);
        for kind in SETS {
            let mut peers = all_peers.to_vec();
            peers.retain(|peer| match kind {
                SetKind::Segments => {
                    self.catch_up.is_rebuilt(io.store)
                        && now_ms >= self.segments.peers[usize::from(*peer)].resume_ms
                }
                SetKind::Certificates | SetKind::Blocks | SetKind::Statements => {
                    !self.catch_up.is_complete
                }
                _ => true,
            });
            let awaits_readings = kind == SetKind::Testimony && self.readings.is_running();
            let (reconciler, set) = self.get_set(kind).expect("a slot has each of `SETS`");
            if !awaits_readings {
                reconciler.request_items((set, io), &peers, (now_ms, round_trip_ms))?;
            }
            reconciler.request_ids((set, io), &peers, now_ms)?;
            for (peer, message) in reconciler.outbox.drain(..) {
                io.actions.send(peer as u8, CellMessage::Sync(message));
            }
        }
        Ok(())
    }

    /// Starts the next stages of the copy from `peer`. Segments follow the unsealed data, because a
    /// peer may seal and prune anything that the earlier stages have not copied yet.
    fn advance_source(&mut self, io: &SlotIo<'_>, peer: Peer) -> Result<()> {
        const STAGES: [SetKind; 5] = *SETS.split_at(1).1.first_chunk().unwrap();
        let (membership, is_stale) = (io.context.membership, io.store.is_stale());
        let get_kind = |stage: usize| STAGES[stage.min(STAGES.len() - 1)];
        let stage_count = STAGES.len() - 1 + membership.slot_count() * usize::from(is_stale);
        while let source = self.catch_up.sources[usize::from(peer)]
            && self.reconcilers[get_kind(source.stage) as usize].is_synchronized(peer)
            && (source.stage > 0 || self.testimony.is_followed(peer))
        {
            let (stage, kind) = (source.stage + 1, get_kind(source.stage + 1));
            let reconciler = &mut self.reconcilers[kind as usize];
            match kind {
                _ if stage >= stage_count => {
                    self.catch_up.complete_slots.insert(peer as u8);
                    break;
                }
                SetKind::Certificates => {
                    reconciler.remove_peer(peer);
                    if is_stale && !CertificateSet::list_ranges(io, &[]).is_empty() {
                        reconciler.add_entry(peer, Entry::require(encode_value(&peer), 0));
                    }
                }
                SetKind::Blocks => {
                    reconciler.start_pass(peer, BlockSet::create_filter(io, source.started_ms))
                }
                SetKind::Segments if !self.catch_up.is_rebuilt(io.store) => break,
                SetKind::Segments => self.segments.start_pass(io, reconciler, peer, true)?,
                // Each peer starts with another signer, so that most lists later have equal digests.
                _ => {
                    let signer = membership.stations()
                        [(stage + usize::from(peer)) % membership.slot_count()];
                    reconciler.start_pass(peer, encode_value(&signer));
                }
            }
            self.catch_up.sources[usize::from(peer)].stage = stage;
        }
        Ok(())
    }

    /// Returns the peers that may be asked, in an order that differs between slots and seconds.
    fn list_peers(&self, io: &SlotIo<'_>) -> Vec<Peer> {
        let mut peers = Vec::from_iter(
            (self.reachable_slots & self.informed_slots)
                .iter()
                .map(Peer::from),
        );
        let offset = (self.rotation + usize::from(io.context.membership.slot)) % peers.len().max(1);
        peers.rotate_left(offset);
        peers
    }

    fn get_set<'a>(
        &mut self,
        kind: SetKind,
    ) -> Option<(&mut Reconciler, &mut dyn ItemSet<SlotIo<'a>>)> {
        let set: &mut dyn ItemSet<SlotIo<'a>> = match kind {
            SetKind::Readings => &mut self.readings,
            SetKind::Testimony => &mut self.testimony,
            SetKind::Certificates => &mut self.stale_sets.0,
            SetKind::Blocks => &mut self.blocks,
            SetKind::Segments => &mut self.segments,
            SetKind::Statements => &mut self.stale_sets.1,
            SetKind::Windows => &mut self.windows,
            SetKind::Records => return None,
        };
        Some((&mut self.reconcilers[kind as usize], set))
    }
}

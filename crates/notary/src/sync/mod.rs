//! Copies from the other slots what this one lacks: at start-up, and whenever a message was lost.
//!
//! One [`Reconciler`] runs for each [`ItemSet`](reconciler::ItemSet). See `docs/internals/catch-up.md`.

mod blocks;
mod catch_up;
mod floors;
mod history;
mod message;
mod reconciler;
mod records;
mod segments;
mod stale;
mod testimony;
#[cfg(test)]
mod tests;

use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{SlotId, SlotSet};
use pastnet_protocol::TrafficClass;

pub use self::blocks::encode_blocks;
use self::blocks::{BlockSet, ReadingSet, WindowSet};
use self::catch_up::{CatchUp, Stage};
use self::floors::FloorSet;
use self::history::HistoryCopy;
pub use self::message::{Query, SetKind, SyncBody, SyncMessage};
pub(crate) use self::reconciler::SyncIo;
use self::reconciler::{Peer, Reconciler, get_slot};
pub(crate) use self::records::{RecordIo, RecordSync};
use self::segments::SegmentSet;
use self::stale::{CertificateSet, StatementSet};
pub use self::testimony::FetchedEvidence;
use self::testimony::TestimonySet;
use crate::Result;
use crate::context::SlotIo;
use crate::message::{CellMessage, Inventory, get_first_byte};
use crate::testimony::Missing;

/// How long an announced seal may take to complete locally, besides the transit of its signatures.
const ANNOUNCEMENT_DELAY_MS: u64 = 1000;
/// The maintenance runs between two requests for the floors that a peer has not proved.
const FLOOR_RETRY_RUNS: usize = 10;

/// Above this many unsupported candidates, [`Stage::EarlierBlocks`] waits up to [`EARLIER_BLOCKS_DELAY_MS`].
const MAX_LISTED_CANDIDATES: u64 = 1024;
const EARLIER_BLOCKS_DELAY_MS: u64 = 900_000;

/// Returns false while forgeries or a backlog would make the lists long, which delays the catch-ups of the peers.
fn may_list_earlier_blocks(io: &SlotIo<'_>, started_ms: u64) -> bool {
    let slots = io.context.membership.list_peer_slots();
    let counts = slots.map(|slot| io.store.ledger().count_unsupported(slot));
    counts.sum::<u64>() <= MAX_LISTED_CANDIDATES
        || io.get_now_ms() >= started_ms + EARLIER_BLOCKS_DELAY_MS
}

impl SyncIo for SlotIo<'_> {
    fn get_now_ms(&self) -> u64 {
        self.context.now.monotonic_ms
    }

    fn get_round_trip_ms(&self) -> u64 {
        self.context.delays.round_trip_ms
    }

    fn get_incarnation(&self) -> u32 {
        self.context.incarnation
    }

    fn send(&mut self, peer: Peer, message: SyncMessage) {
        let (is_long_answer, is_history) =
            (message.is_long_answer(), message.set == SetKind::History);
        let mut bytes = self.actions.encode_message(CellMessage::Sync(message));
        // Peers fetch the testimony that a missed seal has pruned. The request for that seal must
        // not queue behind those answers, and no request behind the backlog of this station's relay.
        if !self.context.is_caught_up && !is_history {
            bytes[0] = get_first_byte(match is_long_answer {
                true => TrafficClass::Bulk,
                false => TrafficClass::Records,
            });
        }
        self.actions.send_encoded(get_slot(peer), bytes);
    }
}

#[derive(Default)]
pub struct Synchronizer {
    pub catch_up: CatchUp,
    readings: Reconciler<ReadingSet>,
    pub testimony: Reconciler<TestimonySet>,
    certificates: Reconciler<CertificateSet>,
    blocks: Reconciler<BlockSet>,
    floors: Reconciler<FloorSet>,
    history: HistoryCopy,
    pub segments: Reconciler<SegmentSet>,
    statements: Reconciler<StatementSet>,
    windows: Reconciler<WindowSet>,
    /// The peers that have sent a heartbeat since their connection last failed.
    reachable_slots: SlotSet,
    /// The peers whose registry records this station has held at some time.
    pub informed_slots: SlotSet,
    /// Selects the peer that is asked first.
    rotation: usize,
    /// True if the store was stale when the copies began.
    was_stale: bool,
}

impl Synchronizer {
    /// Begins the catch-up of the store, whose log has been replayed.
    pub fn start(&mut self, io: &mut SlotIo<'_>) {
        (self.catch_up.started_ms, self.was_stale) = (io.get_now_ms(), io.store.is_stale());
        if self.was_stale {
            self.catch_up.begin_refill(io);
        }
        self.blocks.set.replayed_vouch_ms = io.store.ledger().get_last_vouched_ms();
        self.testimony.set.start_announcements(io);
        self.readings.start_backfill(io);
    }

    pub fn get_next_timeout(&self) -> u64 {
        (self.catch_up.rebuild.get_next_timeout()).min(self.history.get_next_timeout())
    }

    /// `horizon_ms` is `None` unless the sender's disk is intact.
    pub fn handle_heartbeat(
        &mut self,
        io: &mut SlotIo<'_>,
        horizon_ms: Option<u64>,
        inventory: &Inventory,
        wait_ms: u64,
    ) -> Result<()> {
        let slot = io.context.sender;
        // A peer with a new `incarnation` has dropped the requests that arrived while it was closed.
        if self.testimony.set.followers[slot].incarnation != Some(inventory.incarnation) {
            self.handle_unreachable(slot);
            self.catch_up.handle_peer_restart(io, slot);
        }
        self.reachable_slots.insert(slot);
        self.catch_up.set_peer_horizon(io, slot, horizon_ms);
        self.catch_up.restart_outdated_copies(io);
        (self.testimony).handle_inventory(io, inventory, wait_ms);
        self.advance(io)
    }

    /// Fails the requests to `slot`. It gets no further one before its next heartbeat.
    pub fn handle_unreachable(&mut self, slot: SlotId) {
        self.reachable_slots.remove(slot);
        self.readings.fail_requests(slot.into());
        self.testimony.fail_requests(slot.into());
        self.certificates.fail_requests(slot.into());
        self.blocks.fail_requests(slot.into());
        self.floors.fail_requests(slot.into());
        self.history.segments.fail_requests(slot.into());
        self.segments.fail_requests(slot.into());
        self.statements.fail_requests(slot.into());
        self.windows.fail_requests(slot.into());
    }

    /// Continues a rebuild, and fetches each of `missing` from its slot without an announcement.
    pub fn handle_timeout(
        &mut self,
        io: &mut SlotIo<'_>,
        missing: &[(SlotId, Missing)],
    ) -> Result<()> {
        for &(slot, item) in missing {
            match item {
                Missing::Testimony(id) => self.testimony.queue_item(slot.into(), id, 0, false),
                Missing::Blocks(range) => self.windows.queue_item(slot.into(), range, 0, true),
            };
        }
        match missing.is_empty() && io.get_now_ms() < self.get_next_timeout() {
            true => Ok(()),
            false => self.advance(io),
        }
    }

    /// Records that the catalog lists `id`.
    pub fn handle_stored_segment(&mut self, id: &SegmentId) {
        self.segments.set.handle_stored_segment(id);
        self.history.segments.set.handle_stored_segment(id);
    }

    /// `delay_ms` is the further time that the proposal of the seal `id` may need here.
    pub fn add_announced_seal(&mut self, io: &SlotIo<'_>, id: SegmentId, delay_ms: u64) {
        let due_ms = io.get_now_ms() + delay_ms + ANNOUNCEMENT_DELAY_MS + io.get_round_trip_ms();
        (self.segments).queue_item(io.context.sender.into(), id, due_ms, false);
    }

    pub fn handle_message(&mut self, io: &mut SlotIo<'_>, message: &SyncMessage) -> Result<()> {
        let peer = Peer::from(io.context.sender);
        self.catch_up.received_bytes +=
            postcard::experimental::serialized_size(message).unwrap_or(0);
        match message.set {
            SetKind::Readings => self.readings.handle_message(io, peer, message)?,
            SetKind::Testimony => self.testimony.handle_message(io, peer, message)?,
            SetKind::Certificates => self.certificates.handle_message(io, peer, message)?,
            SetKind::Blocks => self.blocks.handle_message(io, peer, message)?,
            SetKind::Segments => self.segments.handle_message(io, peer, message)?,
            SetKind::Statements => self.statements.handle_message(io, peer, message)?,
            SetKind::Windows => self.windows.handle_message(io, peer, message)?,
            SetKind::Floors => self.floors.handle_message(io, peer, message)?,
            SetKind::History => self.history.handle_message(io, message)?,
            SetKind::Records => io.reject_message(),
        }
        self.advance(io)
    }

    /// Runs once a second.
    pub fn run_maintenance(&mut self, io: &mut SlotIo<'_>, has_backlog: bool) -> Result<()> {
        let stalled_peers = [
            self.readings.find_stalled_peers(io.get_now_ms()),
            self.testimony.find_stalled_peers(io.get_now_ms()),
            self.certificates.find_stalled_peers(io.get_now_ms()),
            self.blocks.find_stalled_peers(io.get_now_ms()),
            self.floors.find_stalled_peers(io.get_now_ms()),
            self.history.segments.find_stalled_peers(io.get_now_ms()),
            self.segments.find_stalled_peers(io.get_now_ms()),
            self.statements.find_stalled_peers(io.get_now_ms()),
            self.windows.find_stalled_peers(io.get_now_ms()),
        ];
        let stalled_slots = stalled_peers.into_iter().flatten().map(get_slot);
        for slot in SlotSet::from_iter(stalled_slots).iter() {
            self.handle_unreachable(slot);
            (io.actions.stalled_stations).push(io.context.membership.get_station(slot));
        }
        self.rotation += 1;
        if io.context.is_ready() && !self.readings.is_running() {
            self.windows
                .queue_repairs(io, self.list_peers(io), has_backlog);
        }
        if io.store.is_stale() && self.rotation.is_multiple_of(FLOOR_RETRY_RUNS) {
            for peer in self.catch_up.complete_slots.iter().map(Peer::from) {
                if self.floors.is_synchronized(peer)
                    && self.floors.set.has_unproven_claims(io.store, peer)
                {
                    self.floors.start_pass(peer, &io.store.get_horizon_ms());
                }
            }
        }
        self.segments.run_maintenance(io)?;
        if self.catch_up.is_complete {
            self.statements.set = StatementSet::default();
            history::find_missing_seals(io)?;
        }
        self.advance(io)
    }

    /// Sends the requests that the last input has made possible, and ends the catch-up when it can.
    fn advance(&mut self, io: &mut SlotIo<'_>) -> Result<()> {
        if io.context.is_disk_exhausted() {
            return Ok(());
        }
        let (quorum, peers) = (io.context.quorum(), self.list_peers(io));
        let membership = io.context.membership;
        // The copies have skipped what only a stale disk needs, so the next heartbeats restart them.
        if io.store.is_stale() && !std::mem::replace(&mut self.was_stale, true) {
            self.testimony.set.followers = Default::default();
            self.catch_up.begin_refill(io);
        }
        // A rebuild verifies seals, so it needs the records of `q - 1` peers.
        if !self.catch_up.is_rebuilt(io.store) && self.informed_slots.len() >= quorum.size() - 1 {
            self.catch_up.rebuild.advance(io)?;
        }
        // It takes `k + 1` peers, so that captured ones cannot suspend testimony fetches and repairs.
        let needs_backfill = |slot: &SlotId| {
            self.testimony
                .needs_backfill((*slot).into(), io.get_now_ms())
        };
        if membership.list_peer_slots().filter(needs_backfill).count() > quorum.k.into() {
            self.readings.start_backfill(io);
        }
        (peers.iter()).for_each(|peer| self.testimony.start_due_pass(io, *peer));
        self.send_requests(io, &peers)?;
        if self.is_copying() && !self.readings.is_running() {
            (peers.iter()).try_for_each(|peer| self.advance_copy(io, *peer))?;
            self.send_requests(io, &peers)?;
            if !self.catch_up.is_complete {
                let is_lossy = |slot: &SlotId| {
                    self.segments.has_lost_segments((*slot).into())
                        || (self.floors.set).has_unproven_claims(io.store, (*slot).into())
                };
                let lossy_slots = membership.list_peer_slots().filter(is_lossy).collect();
                (self.catch_up).finish_if_sufficient(io, lossy_slots, &self.floors.set)?;
            }
        }
        if self.catch_up.is_complete {
            self.history.advance(io, &self.catch_up, &peers)?;
        }
        Ok(())
    }

    /// The copies continue after the catch-up, until each reachable peer's is finished.
    fn is_copying(&self) -> bool {
        !self.catch_up.is_complete
            || (self.catch_up).has_unfinished_copy(self.reachable_slots.iter())
    }

    fn send_requests(&mut self, io: &mut SlotIo<'_>, peers: &[Peer]) -> Result<()> {
        self.readings.send_requests(io, peers)?;
        if !self.readings.is_running() {
            self.testimony.request_items(io, peers)?;
        }
        self.testimony.request_ids(io, peers)?;
        if self.is_copying() {
            self.certificates.send_requests(io, peers)?;
            self.blocks.send_requests(io, peers)?;
            self.floors.request_ids(io, peers)?;
        }
        if !self.catch_up.is_complete {
            self.statements.send_requests(io, peers)?;
            // The claims of that many peers prove nearly every floor.
            if self.catch_up.complete_slots.len() >= io.context.quorum().size() - 1 {
                self.floors.request_items(io, peers)?;
            }
        }
        if self.catch_up.is_rebuilt(io.store) {
            let mut peers = peers.to_vec();
            peers.retain(|peer| {
                io.get_now_ms() >= self.segments.set.peers[usize::from(*peer)].resume_ms
            });
            self.segments.send_requests(io, &peers)?;
        }
        self.windows.send_requests(io, peers)
    }

    /// Starts the next stages of the copy from `peer`. Floors and segments follow the unsealed data,
    /// because a peer may seal and prune anything that the earlier stages have not copied yet.
    fn advance_copy(&mut self, io: &SlotIo<'_>, peer: Peer) -> Result<()> {
        let (stations, is_stale) = (io.context.membership.stations(), io.store.is_stale());
        let is_rebuilt = self.catch_up.is_rebuilt(io.store);
        let copy = &mut self.catch_up.copies[usize::from(peer)];
        loop {
            copy.stage = match copy.stage {
                Stage::Testimony if self.testimony.is_followed(peer) => {
                    self.certificates.remove_peer(peer);
                    if io.store.is_refilling() && !CertificateSet::list_ranges(io, &[]).is_empty() {
                        self.certificates.queue_item(peer, peer, 0, true);
                    }
                    Stage::Certificates
                }
                Stage::Certificates if self.certificates.is_synchronized(peer) => {
                    let started_ms = copy.started_ms.max(self.catch_up.started_ms);
                    let filter = self.blocks.set.create_filter(io, started_ms);
                    self.blocks.start_pass(peer, &filter);
                    copy.earlier_blocks = filter.invert();
                    Stage::Blocks
                }
                Stage::Blocks if self.blocks.is_synchronized(peer) => {
                    if is_stale && io.store.get_horizon_ms() > 0 {
                        self.floors.start_pass(peer, &io.store.get_horizon_ms());
                    }
                    Stage::Floors
                }
                Stage::Floors if !(is_stale && self.floors.is_listing(peer)) && is_rebuilt => {
                    self.segments.start_segment_pass(io, peer, true)?;
                    Stage::Segments
                }
                Stage::Segments if self.segments.is_synchronized(peer) => Stage::Statements(0),
                Stage::Statements(count) if !is_stale || self.statements.is_synchronized(peer) => {
                    if !is_stale || count == stations.len() {
                        self.catch_up.complete_slots.insert(get_slot(peer));
                        copy.stage = Stage::Complete;
                        continue;
                    }
                    // Each peer starts with another `signer`, so that most later passes find equal digests.
                    let signer = stations[(count + usize::from(peer)) % stations.len()];
                    self.statements.start_pass(peer, &signer);
                    Stage::Statements(count + 1)
                }
                Stage::Complete
                    if copy.earlier_blocks.is_none()
                        || may_list_earlier_blocks(io, self.catch_up.started_ms) =>
                {
                    (copy.earlier_blocks.iter())
                        .for_each(|filter| self.blocks.start_pass(peer, filter));
                    Stage::EarlierBlocks
                }
                Stage::EarlierBlocks if self.blocks.is_synchronized(peer) => Stage::Finished,
                _ => return Ok(()),
            };
            tracing::debug!(peer, stage = ?copy.stage, "the copy has advanced");
        }
    }

    /// Returns the peers that may be asked, in an order that differs between slots and seconds.
    fn list_peers(&self, io: &SlotIo<'_>) -> Vec<Peer> {
        let slots = self.reachable_slots & self.informed_slots;
        let mut peers = Vec::from_iter(slots.iter().map(Peer::from));
        let offset = (self.rotation + usize::from(io.context.membership.slot)) % peers.len().max(1);
        peers.rotate_left(offset);
        peers
    }
}

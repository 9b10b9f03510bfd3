//! The segments of a cell: for a catch-up, after a missed seal, and for what the scrub finds.
//!
//! The key of an id is its `first_ms`. The filter is a range of
//! timestamps. A hint is an offset, and an item is the file's size and one chunk from that offset.

use std::collections::BTreeSet;
use std::ops::Range;

use pastnet_evidence::read::SegmentId;
use pastnet_protocol::MAX_SLOTS;
use pastnet_storage::MAX_SEGMENT_BYTES;
use serde_bytes::Bytes;

use super::reconciler::*;
use crate::Result;
use crate::context::{Context, SlotIo};
use crate::message::{decode_value, encode_value};
use crate::store::seals;

/// The time between passes is the seal interval, within these bounds.
const MIN_PASS_INTERVAL_MS: u64 = 10_000;
const MAX_PASS_INTERVAL_MS: u64 = 600_000;
/// One segment is scrubbed per this time: ten years of hourly seals in ten days.
const MAX_SCRUB_INTERVAL_MS: u64 = 10_000;
/// The pause after an invalid segment, which is costly to detect.
const INVALID_SEGMENT_PAUSE_MS: u64 = 5000;
const REPAIR_INTERVAL_MS: u64 = 5000;
/// No repair is queued for a peer that has this many fetches, so a slow link delays no announced seal for long.
const MAX_REPAIRS_PER_INTERVAL: usize = 64;
const DAY_MS: u64 = 86_400_000;

/// Returns the timestamp from which a member must hold the seals before it votes.
pub fn get_recent_start_ms(context: &Context<'_>) -> u64 {
    (context.now.wall_ms).saturating_sub(context.tuning.recent_history_ms)
}

#[derive(Default)]
pub struct SegmentPeer {
    /// A pass starts at the first maintenance from this time on, unless one is running.
    pub next_pass_ms: u64,
    /// No request is sent before this.
    pub resume_ms: u64,
    /// The segments that the peer lists without a copy, and that this notary knows nothing of.
    lost_ids: BTreeSet<SegmentId>,
    /// True if the pass before the last one left any in `lost_ids`.
    is_rechecking: bool,
}

/// `IS_HISTORY` selects the set of the seals before the horizon, which has its own queues.
#[derive(Default)]
pub struct SegmentSet<const IS_HISTORY: bool = false> {
    pub peers: [SegmentPeer; MAX_SLOTS],
    /// Monotonic times at which periodic work is due.
    scrub_ms: u64,
    repair_ms: u64,
}

impl<const IS_HISTORY: bool> Reconciler<SegmentSet<IS_HISTORY>> {
    /// Returns true if `peer` lists a segment that this notary has neither got nor put in its catalog.
    pub fn has_lost_segments(&self, peer: Peer) -> bool {
        let state = &self.set.peers[usize::from(peer)];
        !state.lost_ids.is_empty() || (state.is_rechecking && !self.is_synchronized(peer))
    }

    /// Starts a pass over the segments that overlap `range_ms`.
    pub fn start_range_pass(&mut self, peer: Peer, range_ms: Range<u64>) {
        self.start_pass(peer, &range_ms);
        let state = &mut self.set.peers[usize::from(peer)];
        state.is_rechecking = !std::mem::take(&mut state.lost_ids).is_empty();
    }
}

impl Reconciler<SegmentSet> {
    /// An intact disk with a recent seal can only have missed seals of readings that were within
    /// retention then, so its catch-up does not list the whole history. Background passes do.
    pub fn start_segment_pass(
        &mut self,
        io: &SlotIo<'_>,
        peer: Peer,
        is_catch_up: bool,
    ) -> Result<()> {
        let (now, parameters) = (io.context.now, io.context.parameters());
        let recent_ms = now.wall_ms.saturating_sub(parameters.witness_retention_ms);
        let is_partial = is_catch_up && !io.store.is_refilling() && {
            let recent_ids = io.store.segments().list(recent_ms, now.wall_ms, None, 16)?;
            recent_ids.iter().any(|id| id.is_signed)
        };
        let from_ms = recent_ms.saturating_sub(parameters.witness_retention_ms + DAY_MS);
        let from_ms = (from_ms * u64::from(is_partial)).max(io.store.get_horizon_ms());
        self.start_range_pass(peer, from_ms..u64::MAX);
        self.set.peers[usize::from(peer)].next_pass_ms = now.monotonic_ms
            + (parameters.seal_interval_ms).clamp(MIN_PASS_INTERVAL_MS, MAX_PASS_INTERVAL_MS);
        Ok(())
    }

    /// Scrubs, and queues the repairs and passes that are due. Runs once a second.
    pub fn run_maintenance(&mut self, io: &mut SlotIo<'_>) -> Result<()> {
        let (context, now_ms) = (io.context, io.context.now.monotonic_ms);
        if now_ms >= self.set.scrub_ms {
            self.set.scrub_ms =
                now_ms + (context.parameters().seal_interval_ms / 10).min(MAX_SCRUB_INTERVAL_MS);
            io.store.scrub_segments()?;
        }
        let is_repair_due = now_ms >= self.set.repair_ms;
        let mut repair_ids = match is_repair_due {
            true => io.store.segments().list_damaged(),
            false => Vec::new(),
        };
        // The catch-up fetches what it needs, and the other repairs would delay it.
        let from_ms = match context.is_caught_up {
            true => 0,
            false => get_recent_start_ms(context),
        };
        repair_ids.retain(|id| id.last_ms >= from_ms.max(io.store.get_horizon_ms()));
        if !repair_ids.is_empty() {
            self.set.repair_ms = now_ms + REPAIR_INTERVAL_MS;
            // `offset` rotates, so that segments which no peer has cannot starve the other `repair_ids`.
            let offset = (now_ms / REPAIR_INTERVAL_MS) as usize * MAX_REPAIRS_PER_INTERVAL
                % repair_ids.len();
            repair_ids.rotate_left(offset);
            repair_ids.truncate(MAX_REPAIRS_PER_INTERVAL);
        }
        for slot in context.membership.list_peer_slots() {
            let (peer, state) = (slot.into(), &mut self.set.peers[slot]);
            if !context.live_slots.contains(slot) {
                // A `SealMessage::Announce` of the silent peer may be lost, so a pass follows its return.
                state.next_pass_ms = 0;
                continue;
            }
            let is_due = now_ms >= state.next_pass_ms
                && (context.is_caught_up || !state.lost_ids.is_empty());
            let awaited_ids = (io.store.incomplete_seals().list_awaited_ids(slot))
                .take(MAX_REPAIRS_PER_INTERVAL * usize::from(is_repair_due));
            // A repair precedes the fetches of a pass, which a long series of them would starve.
            let free_count = match self.list_fetches(peer).any(|fetch| fetch.is_required) {
                true => 0,
                false => MAX_REPAIRS_PER_INTERVAL.saturating_sub(self.list_fetches(peer).count()),
            };
            let ids = (repair_ids.iter().copied().take(free_count)).chain(awaited_ids);
            for id in ids {
                self.set.repair_ms = now_ms + REPAIR_INTERVAL_MS;
                self.queue_item(peer, id, 0, false);
            }
            if is_due && self.is_synchronized(peer) {
                self.start_segment_pass(io, peer, false)?;
            }
        }
        Ok(())
    }
}

impl<const IS_HISTORY: bool> SegmentSet<IS_HISTORY> {
    /// Records that the catalog lists `id`.
    pub fn handle_stored_segment(&mut self, id: &SegmentId) {
        for state in &mut self.peers {
            state.lost_ids.remove(id);
        }
    }

    /// Records that the sender lists `id` without a copy. If an honest peer does, the segment exists.
    fn record_loss(&mut self, io: &SlotIo<'_>, id: SegmentId) -> Result<()> {
        let lost_ids = &mut self.peers[io.context.sender].lost_ids;
        if lost_ids.len() < PAGE_IDS && !io.store.segments().is_in_catalog(&id)? {
            lost_ids.insert(id);
        }
        let is_listing = |state: &&SegmentPeer| state.lost_ids.contains(&id);
        if self.peers.iter().filter(is_listing).count() > io.context.quorum().k.into() {
            io.store.segments().add_to_catalog(&[id])?;
            self.handle_stored_segment(&id);
        }
        Ok(())
    }
}

impl<const IS_HISTORY: bool> ItemSet for SegmentSet<IS_HISTORY> {
    type Io<'a> = SlotIo<'a>;
    type Id = SegmentId;
    const KIND: SetKind = if IS_HISTORY {
        SetKind::History
    } else {
        SetKind::Segments
    };
    const BUCKET_IDS: usize = 1024;
    const OPEN_REQUESTS: usize = if IS_HISTORY { 1 } else { 2 };
    /// The claim of an old seal also lasts for the pause after each part.
    const ITEM_BYTES: usize = if IS_HISTORY {
        3 * CHUNK_BYTES
    } else {
        CHUNK_BYTES / 2
    };

    /// A notary compares its intact copies with all that its peer knows of.
    fn list_ids(&mut self, io: &SlotIo<'_>, query: &Query) -> Result<Listing<Self>> {
        let segments = io.store.segments();
        let Range { start, end } = decode_value(&query.filter).unwrap_or(0..u64::MAX);
        let after = query.from_key.checked_sub(1).map(|first_ms| SegmentId {
            first_ms,
            last_ms: u64::MAX,
            root: [u8::MAX; 32],
            is_signed: true,
        });
        let ids = match query.peer {
            Some(_) => segments.list_intact(start, end, after, PAGE_IDS + 1)?,
            None => segments.list(start, end, after, PAGE_IDS + 1)?,
        };
        Ok(ids.into_iter().map(|id| (id.first_ms, id)).collect())
    }

    /// No catch-up or pass waits for an old seal that has only lost its file, whatever the history's age.
    /// The ledger has applied it, and the reads that need it fail until [`Reconciler::run_maintenance`] has repaired it.
    fn accept_listed_id(&mut self, io: &SlotIo<'_>, id: SegmentId) -> bool {
        let segments = io.store.segments();
        let is_left_to_repair = id.last_ms < get_recent_start_ms(io.context)
            && seals::is_needed(io.store, &id)
            && io.store.has_applied_seal(&id)
            // The failure marks a missing file as damaged.
            && (segments.is_damaged(&id) || segments.read_segment(&id, |_| Ok(())).is_err());
        !is_left_to_repair
    }

    fn is_needed(&self, io: &SlotIo<'_>, id: SegmentId) -> Result<bool> {
        Ok(seals::is_needed(io.store, &id) || io.store.incomplete_seals().contains(&id))
    }

    fn create_hint(&self, _: &SlotIo<'_>, fetch: &Fetch<Self>, _: u32) -> Vec<u8> {
        encode_value(&fetch.progress.len())
    }

    fn read_item(io: &mut SlotIo<'_>, id: SegmentId, hint: &[u8]) -> Result<Vec<u8>> {
        let segments = io.store.segments();
        let is_intact = || (segments.read_segment(&id, |reader| reader.verify_checksums())).is_ok();
        let offset = decode_value(hint).filter(|offset| *offset > 0 || is_intact());
        let chunk = offset.and_then(|offset| segments.read_chunk(&id, offset, CHUNK_BYTES).ok());
        let item = chunk.map(|(bytes, size_bytes)| encode_value(&(size_bytes, Bytes::new(&bytes))));
        Ok(item.unwrap_or_default())
    }

    fn store_item(&mut self, io: &mut SlotIo<'_>, reply: Reply<'_, Self>) -> Result<Outcome> {
        let Reply { fetch, item } = reply;
        let Some((size_bytes, bytes)) = decode_value::<(usize, &[u8])>(item) else {
            if fetch.is_required {
                self.record_loss(io, fetch.id)?;
            }
            return Ok(Outcome::Finished);
        };
        let file = &mut fetch.progress;
        if (file.len()..=MAX_SEGMENT_BYTES).contains(&size_bytes)
            && bytes.len() == CHUNK_BYTES.min(size_bytes - file.len())
        {
            file.extend(bytes);
            if file.len() < size_bytes {
                return Ok(Outcome::Partial);
            }
        }
        if !seals::restore_seal(io, fetch.id, file)? {
            io.reject_message();
            self.peers[io.context.sender].resume_ms = io.get_now_ms() + INVALID_SEGMENT_PAUSE_MS;
        }
        Ok(Outcome::Finished)
    }
}

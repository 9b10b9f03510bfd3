//! The segments of a cell: for a catch-up, after a missed seal, and for what the scrub finds.
//!
//! An id is a [`SegmentId`], with the key `first_ms`. The filter is the earliest timestamp of
//! interest. A hint is an offset, and an item is the file's size and one chunk from that offset.

use std::collections::BTreeSet;

use pastnet_evidence::read::SegmentId;
use pastnet_protocol::MAX_SLOTS;
use pastnet_storage::MAX_SEGMENT_BYTES;
use serde_bytes::Bytes;

use super::SlotIo;
use super::message::CHUNK_BYTES;
use super::reconciler::{Entry, Id, ItemSet, Limits, Outcome, PAGE_IDS, Peer, Reconciler};
use crate::Result;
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
const MAX_REPAIRS_PER_INTERVAL: usize = 64;
const DAY_MS: u64 = 86_400_000;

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

#[derive(Default)]
pub struct SegmentSet {
    pub peers: [SegmentPeer; MAX_SLOTS],
    /// Monotonic times at which periodic work is due.
    scrub_ms: u64,
    repair_ms: u64,
}

impl SegmentSet {
    /// Returns true if `peer` lists a segment that this notary has neither got nor put in its catalog.
    pub fn has_lost_segments(&self, reconciler: &Reconciler, peer: Peer) -> bool {
        let state = &self.peers[usize::from(peer)];
        !state.lost_ids.is_empty() || (state.is_rechecking && !reconciler.is_synchronized(peer))
    }

    /// An intact disk with a recent seal can only have missed seals of readings that were within
    /// retention then, so its catch-up does not list the whole history. Background passes do.
    pub fn start_pass(
        &mut self,
        io: &SlotIo<'_>,
        reconciler: &mut Reconciler,
        peer: Peer,
        is_catch_up: bool,
    ) -> Result<()> {
        let (now, parameters) = (io.context.now, io.context.parameters());
        let recent_ms = now.wall_ms.saturating_sub(parameters.witness_retention_ms);
        let is_partial = is_catch_up
            && !io.store.is_stale()
            && (io
                .store
                .segments()
                .list(recent_ms, now.wall_ms, None, 16)?
                .iter())
            .any(|id| id.is_signed);
        let from_ms = u64::from(is_partial)
            * recent_ms.saturating_sub(parameters.witness_retention_ms + DAY_MS);
        reconciler.start_pass(peer, encode_value(&from_ms));
        let state = &mut self.peers[usize::from(peer)];
        state.next_pass_ms = now.monotonic_ms
            + (parameters.seal_interval_ms).clamp(MIN_PASS_INTERVAL_MS, MAX_PASS_INTERVAL_MS);
        state.is_rechecking = !std::mem::take(&mut state.lost_ids).is_empty();
        Ok(())
    }

    /// Scrubs, and queues the repairs and passes that are due. Runs once a second.
    pub fn run_maintenance(
        &mut self,
        io: &mut SlotIo<'_>,
        reconciler: &mut Reconciler,
    ) -> Result<()> {
        let (context, now_ms) = (io.context, io.context.now.monotonic_ms);
        if now_ms >= self.scrub_ms {
            self.scrub_ms =
                now_ms + (context.parameters().seal_interval_ms / 10).min(MAX_SCRUB_INTERVAL_MS);
            io.store.scrub_segments()?;
        }
        let mut repair_ids = match now_ms >= self.repair_ms {
            true => io.store.segments().list_damaged(),
            false => Vec::new(),
        };
        if !repair_ids.is_empty() {
            self.repair_ms = now_ms + REPAIR_INTERVAL_MS;
            // The rotation keeps segments that no peer has from hiding the others.
            let offset = (now_ms / REPAIR_INTERVAL_MS) as usize * MAX_REPAIRS_PER_INTERVAL
                % repair_ids.len();
            repair_ids.rotate_left(offset);
            repair_ids.truncate(MAX_REPAIRS_PER_INTERVAL);
        }
        for slot in context.membership.list_peer_slots() {
            let (peer, state) = (slot.into(), &mut self.peers[usize::from(slot)]);
            if !context.live_slots.contains(slot) {
                // Announcements may have been lost meanwhile.
                state.next_pass_ms = 0;
                continue;
            }
            for id in &repair_ids {
                reconciler.add_entry(peer, Entry::new(encode_value(id), 0));
            }
            if (context.is_caught_up || !state.lost_ids.is_empty())
                && now_ms >= state.next_pass_ms
                && reconciler.is_synchronized(peer)
            {
                self.start_pass(io, reconciler, peer, false)?;
            }
        }
        Ok(())
    }

    /// Records that the catalog lists `id`.
    pub fn handle_stored_segment(&mut self, id: &SegmentId) {
        for state in &mut self.peers {
            state.lost_ids.remove(id);
        }
    }

    /// Records that `peer` lists `id` without a copy. If an honest peer does, the segment exists.
    fn record_loss(&mut self, io: &SlotIo<'_>, peer: Peer, id: SegmentId) -> Result<()> {
        let lost_ids = &mut self.peers[usize::from(peer)].lost_ids;
        if lost_ids.len() < PAGE_IDS && !io.store.segments().is_in_catalog(&id)? {
            lost_ids.insert(id);
        }
        let listers = self
            .peers
            .iter()
            .filter(|state| state.lost_ids.contains(&id));
        if listers.count() > io.context.quorum().k.into() {
            io.store.segments().add_to_catalog(&[id])?;
            self.handle_stored_segment(&id);
        }
        Ok(())
    }
}

impl ItemSet<SlotIo<'_>> for SegmentSet {
    fn get_limits(&self, _: &SlotIo<'_>) -> Limits {
        Limits::new(1024, 1, CHUNK_BYTES / 2)
    }

    /// A notary compares its intact copies with all that its peer knows of.
    fn list_ids(
        &mut self,
        io: &SlotIo<'_>,
        filter: &[u8],
        from_key: u64,
        peer: Option<Peer>,
    ) -> Result<Vec<(u64, Id)>> {
        let (segments, from_ms) = (&io.store.segments(), decode_value(filter).unwrap_or(0));
        let after = from_key.checked_sub(1).map(|first_ms| SegmentId {
            first_ms,
            last_ms: u64::MAX,
            root: [u8::MAX; 32],
            is_signed: true,
        });
        let ids = match peer {
            Some(_) => segments.list_intact(from_ms, u64::MAX, after, PAGE_IDS + 1)?,
            None => segments.list(from_ms, u64::MAX, after, PAGE_IDS + 1)?,
        };
        Ok(Vec::from_iter(
            ids.iter().map(|id| (id.first_ms, encode_value(id))),
        ))
    }

    fn is_needed(&self, io: &SlotIo<'_>, id: &[u8]) -> Result<bool> {
        decode_value(id).map_or(Ok(false), |id| seals::is_needed(io.store, &id))
    }

    fn create_hint(&self, _: &SlotIo<'_>, entry: &Entry, _: u32) -> Vec<u8> {
        encode_value(&entry.progress.len())
    }

    fn read_item(&self, io: &mut SlotIo<'_>, id: &[u8], hint: &[u8]) -> Result<Vec<u8>> {
        let read_chunk = |(id, offset)| {
            let segments = &io.store.segments();
            if offset == 0 {
                segments
                    .read_segment(&id, |reader| reader.verify_checksums())
                    .ok()?;
            }
            let (bytes, size_bytes) = segments.read_chunk(&id, offset, CHUNK_BYTES).ok()?;
            Some(encode_value(&(size_bytes, Bytes::new(&bytes))))
        };
        Ok((decode_value(id)
            .zip(decode_value(hint))
            .and_then(read_chunk))
        .unwrap_or_default())
    }

    fn store_item(
        &mut self,
        io: &mut SlotIo<'_>,
        peer: Peer,
        entry: &mut Entry,
        item: &[u8],
    ) -> Result<Outcome> {
        let Some(id) = decode_value(&entry.id) else {
            return Ok(Outcome::Finished);
        };
        let Some((size_bytes, bytes)) = decode_value::<(usize, &[u8])>(item) else {
            if entry.is_required {
                self.record_loss(io, peer, id)?;
            }
            return Ok(Outcome::Finished);
        };
        let file = &mut entry.progress;
        if (file.len()..=MAX_SEGMENT_BYTES).contains(&size_bytes)
            && bytes.len() == CHUNK_BYTES.min(size_bytes - file.len())
        {
            file.extend(bytes);
            if file.len() < size_bytes {
                return Ok(Outcome::Partial);
            }
        }
        if !seals::restore_seal(io, id, file)? {
            io.actions.report_invalid(peer as u8);
            self.peers[usize::from(peer)].resume_ms =
                io.context.now.monotonic_ms + INVALID_SEGMENT_PAUSE_MS;
        }
        Ok(Outcome::Finished)
    }
}

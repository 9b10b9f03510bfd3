//! The testimony of a cell. Heartbeats announce what a peer has stored, and a pass fills any gap.
//!
//! The key of an id starts with a time. The filter is an incarnation, the
//! first number in it, and whether the asking disk is intact. An empty hint asks for the short form, and any other is
//! a [`ReadingsRequest`].
//! An item is [`FetchedEvidence`].

use pastnet_evidence::read::RefillAges;
use pastnet_evidence::{
    Signature, SlotId, encode_leaf_entries, get_leaf_sensor, list_leaf_entries,
};
use pastnet_protocol::MAX_SLOTS;
use serde::{Deserialize, Serialize};

use super::reconciler::*;
use crate::Result;
use crate::context::{Context, SlotIo};
use crate::ledger::{IndexRange, ResolvedLeaves};
use crate::message::{
    CompactTestimony, Evidence, EvidenceId, Inventory, decode_value, encode_value,
};
use crate::packed::{iterate_items, push_item};
use crate::store::{EvidenceTable, LogRecord};

const MAX_ANNOUNCED_IDS: usize = 4096;
/// A reader writes back an excerpt for each sensor of a testimony that is merely late here, and
/// heartbeats do not yield to other traffic. So a heartbeat announces few excerpts, and more only if
/// their whole testimony has not arrived within [`EXCERPT_DELAY_HEARTBEATS`]. The others wait.
const MAX_ANNOUNCED_EXCERPTS: [usize; 2] = [16, 128];
const EXCERPT_DELAY_HEARTBEATS: usize = 4;
/// An intact disk skips the excerpts that neither it nor their holder has signed, if one list has
/// more than this. They come from write-backs, and their certificates spread with the next seal.
const MAX_FOREIGN_EXCERPTS: usize = 8;
/// Above this many such excerpts, a comparison with an intact disk leaves them out. Each peer holds others.
const MAX_COMPARED_EXCERPTS: usize = 128;
/// The missing testimonies of one peer above which their readings are fetched first.
const BACKFILL_TESTIMONY_COUNT: usize = 16;
/// How long after a pass a backfill may start.
const BACKFILL_PERIOD_MS: u64 = 60_000;
/// The least time between two passes with one peer, once this notary has caught up.
const PASS_INTERVAL_MS: u64 = 2000;
/// A testimony whose missing readings form more ranges is fetched in full.
const MAX_REQUESTED_RANGES: usize = 256;

/// Testimony as a peer delivers it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FetchedEvidence<'a> {
    Full(#[serde(borrow)] Evidence<'a>),
    /// The receiver rebuilds the leaves from its own readings.
    Short(CompactTestimony),
    /// Likewise, with packed leaves of the readings that the receiver lacks.
    Supplemented(CompactTestimony, #[serde(with = "serde_bytes")] &'a [u8]),
}

/// The readings of a testimony for which a notary asks after its rebuild has failed.
#[derive(Serialize, Deserialize)]
enum ReadingsRequest {
    All,
    /// Ascending. A slot often lacks a few of a backlog's thousands, because it has no witness for them.
    Missing(Vec<IndexRange>),
}

/// How far this notary has followed one peer's numbers.
#[derive(Clone, Copy, Default)]
pub(super) struct Follower {
    pub incarnation: Option<u32>,
    /// The testimony before this number is queued, or covered by a pass.
    cursor: u32,
    announced_count: u32,
    needs_pass: bool,
    next_pass_ms: u64,
}

#[derive(Default)]
pub struct TestimonySet {
    incarnation: u32,
    /// The number of the first testimony that no broadcast heartbeat has listed.
    announced_count: u32,
    /// The count of the stored testimony at each of the last broadcasts, oldest first.
    stored_counts: [u32; EXCERPT_DELAY_HEARTBEATS],
    /// Those of the fetched testimony, which the owner takes.
    pub signatures: Vec<Signature>,
    pub(super) followers: [Follower; MAX_SLOTS],
    /// By slot, the monotonic time of its last request for all ids, or else of this notary's start.
    refills_ms: [u64; MAX_SLOTS],
}

impl TestimonySet {
    /// Returns the inventory for a heartbeat. If it would be too long, it leaves a gap.
    pub fn list_announcements(&self, evidence: &EvidenceTable) -> Inventory {
        let (mut ids, mut next, mut excerpt_count) = (Vec::new(), evidence.committed_count(), 0);
        for (number, id) in list_useful_ids(evidence, self.announced_count) {
            excerpt_count += usize::from(id.leaf_index.is_some());
            let max_count = MAX_ANNOUNCED_EXCERPTS[usize::from(number < self.stored_counts[0])];
            if id.leaf_index.is_some() && excerpt_count > max_count {
                next = next.min(number);
            } else if number < next || number >= self.stored_counts[EXCERPT_DELAY_HEARTBEATS - 1] {
                ids.push(id);
            }
        }
        let from = if ids.len() > MAX_ANNOUNCED_IDS {
            next
        } else {
            self.announced_count
        };
        ids.truncate(MAX_ANNOUNCED_IDS);
        Inventory {
            incarnation: self.incarnation,
            from,
            next,
            ids,
        }
    }

    /// Records that all peers were sent [`Self::list_announcements`].
    pub fn record_broadcast(&mut self, evidence: &EvidenceTable) {
        self.announced_count = self.list_announcements(evidence).next;
        self.stored_counts.rotate_left(1);
        self.stored_counts[EXCERPT_DELAY_HEARTBEATS - 1] = evidence.committed_count();
    }

    /// Leaves the testimony that was replayed from the log to the peers' passes.
    pub fn start_announcements(&mut self, io: &SlotIo<'_>) {
        self.incarnation = io.context.incarnation;
        self.announced_count = io.store.evidence().committed_count();
        self.refills_ms.fill(io.get_now_ms());
    }

    pub fn get_refill_ages(&self, context: &Context<'_>) -> RefillAges {
        let times_ms = &self.refills_ms[..context.membership.slot_count()];
        RefillAges::new(
            times_ms
                .iter()
                .map(|time_ms| context.now.monotonic_ms - time_ms),
        )
    }
}

impl Reconciler<TestimonySet> {
    /// Returns true if all that `peer` has announced is fetched, and no pass waits to start.
    pub fn is_followed(&self, peer: Peer) -> bool {
        self.is_synchronized(peer) && !self.set.followers[usize::from(peer)].needs_pass
    }

    /// Returns true if so many testimonies of `peer` are missing that their readings come first.
    /// Without a recent pass no message was lost, so they are merely queued.
    pub fn needs_backfill(&self, peer: Peer, now_ms: u64) -> bool {
        let pass_ms = self.set.followers[usize::from(peer)].next_pass_ms;
        let is_whole =
            |fetch: &&Fetch<TestimonySet>| fetch.is_required && fetch.id.leaf_index.is_none();
        let mut missing = self.list_fetches(peer).filter(is_whole);
        (self.is_listing(peer) || now_ms < pass_ms + BACKFILL_PERIOD_MS)
            && missing.nth(BACKFILL_TESTIMONY_COUNT).is_some()
    }

    /// Queues the announced testimony, which waits `wait_ms` longer than usual for its signer's copy.
    pub fn handle_inventory(&mut self, io: &SlotIo<'_>, inventory: &Inventory, wait_ms: u64) {
        let peer = Peer::from(io.context.sender);
        let follower = &mut self.set.followers[usize::from(peer)];
        if follower.incarnation.replace(inventory.incarnation) != Some(inventory.incarnation) {
            (follower.cursor, follower.needs_pass) = (0, true);
            self.remove_peer(peer);
        }
        let due_ms = get_due_ms(io, wait_ms);
        let mut ids = inventory.ids.clone();
        ids.retain(|id| !io.store.evidence().is_known(id));
        limit_foreign_excerpts(io, &mut ids);
        let is_queued = (ids.iter()).all(|id| self.queue_item(peer, *id, due_ms, true));
        let follower = &mut self.set.followers[usize::from(peer)];
        follower.announced_count = inventory.next;
        match is_queued && inventory.from <= follower.cursor {
            true => follower.cursor = follower.cursor.max(inventory.next),
            false => follower.needs_pass = true,
        }
    }

    pub fn start_due_pass(&mut self, io: &SlotIo<'_>, peer: Peer) {
        let (now_ms, is_listing) = (io.get_now_ms(), self.is_listing(peer));
        let follower = &mut self.set.followers[usize::from(peer)];
        if follower.needs_pass && now_ms >= follower.next_pass_ms && !is_listing {
            let filter = (
                follower.incarnation,
                follower.cursor,
                !io.store.is_refilling(),
            );
            (follower.needs_pass, follower.cursor) = (false, follower.announced_count);
            follower.next_pass_ms = now_ms + PASS_INTERVAL_MS * u64::from(io.context.is_caught_up);
            self.start_pass(peer, &filter);
        }
    }
}

/// Returns the time until which testimony that a peer holds may be on its way from its signer.
fn get_due_ms(io: &SlotIo<'_>, wait_ms: u64) -> u64 {
    io.get_now_ms() + (io.context.get_transit_ms() + wait_ms) * u64::from(io.context.is_caught_up)
}

/// Returns true if `id` is an excerpt that neither this slot nor `peer_slot` has signed.
fn is_foreign_excerpt(io: &SlotIo<'_>, peer_slot: SlotId, id: &EvidenceId) -> bool {
    let membership = io.context.membership;
    let signers = [membership.slot, peer_slot].map(|slot| membership.get_station(slot));
    id.leaf_index.is_some() && !signers.contains(&id.signer)
}

/// Applies [`MAX_FOREIGN_EXCERPTS`] to the needed `ids` that the sender has listed. After the catch-up, an
/// injector's testimony is fetched only from itself: no peer can rebuild it, so each copy is a full one.
fn limit_foreign_excerpts(io: &SlotIo<'_>, ids: &mut Vec<EvidenceId>) {
    let membership = io.context.membership;
    let signers = [membership.slot, io.context.sender].map(|slot| membership.get_station(slot));
    ids.retain(|id| {
        let is_injector = |slot| io.store.ledger().is_injector(slot);
        !io.context.is_caught_up
            || signers.contains(&id.signer)
            || !membership.find_slot(id.signer).is_some_and(is_injector)
    });
    let is_foreign = |id: &EvidenceId| is_foreign_excerpt(io, io.context.sender, id);
    if !io.store.is_refilling()
        && ids.iter().copied().filter(is_foreign).count() > MAX_FOREIGN_EXCERPTS
    {
        ids.retain(|id| !is_foreign(id));
    }
}

/// Iterates over the testimony from the number `from` on, except the excerpts of a stored whole.
fn list_useful_ids(evidence: &EvidenceTable, from: u32) -> impl Iterator<Item = (u32, EvidenceId)> {
    evidence.list_ids(from).filter(|&(_, mut id)| {
        id.leaf_index.take().is_none() || evidence.find_number(&id).is_none()
    })
}

/// Returns the entries of the packed `leaves` in the ascending `ranges`, as packed leaves.
fn select_entries(leaves: &[u8], ranges: &[IndexRange]) -> Vec<u8> {
    let mut selected = Vec::new();
    for (sensor, leaf) in iterate_items(leaves).filter_map(|it| Some((get_leaf_sensor(it)?, it))) {
        let is_requested = |index: u32| {
            let offset = ranges.partition_point(|it| (it.sensor, it.last_index) < (sensor, index));
            (ranges.get(offset)).is_some_and(|it| it.sensor == sensor && it.first_index <= index)
        };
        let entries = list_leaf_entries(leaf).filter(|(reading, _)| is_requested(reading.index));
        let mut entries = entries.peekable();
        if entries.peek().is_some() {
            push_item(&mut selected, &encode_leaf_entries(sensor, entries));
        }
    }
    selected
}

/// Returns what to ask for after the reply to `hint`, with `testimony`, could not be rebuilt.
fn create_next_request(
    io: &SlotIo<'_>,
    testimony: &CompactTestimony,
    hint: &[u8],
) -> ReadingsRequest {
    let ranges = (io.store.ledger()).list_missing_ranges(&testimony.compact_leaves);
    match hint.is_empty() && (1..=MAX_REQUESTED_RANGES).contains(&ranges.len()) {
        true => ReadingsRequest::Missing(ranges),
        false => ReadingsRequest::All,
    }
}

impl ItemSet for TestimonySet {
    type Io<'a> = SlotIo<'a>;
    type Id = EvidenceId;
    const KIND: SetKind = SetKind::Testimony;
    const BUCKET_IDS: usize = 256;
    /// The short form of 32 testimonies fills a chunk at the basin's load, with one key proof.
    const REQUEST_IDS: usize = 32;
    const ITEM_BYTES: usize = 1024;

    fn list_ids(&mut self, io: &SlotIo<'_>, query: &Query) -> Result<Listing<Self>> {
        let (incarnation, from, is_intact): (Option<u32>, u32, bool) =
            decode_value(&query.filter).unwrap_or_default();
        let from = match query.peer {
            Some(peer) => {
                // Between two pages, the peer's checkpoint may replace testimony with excerpts below `from_key`.
                self.followers[usize::from(peer)].needs_pass |= query.from_key > 0;
                if from == 0 { 0 } else { u32::MAX }
            }
            None => from * u32::from(incarnation == Some(self.incarnation)),
        };
        if query.peer.is_none() && from == 0 {
            self.refills_ms[io.context.sender] = io.get_now_ms();
        }
        let evidence = io.store.evidence();
        let mut ids = Vec::from_iter(list_useful_ids(evidence, from));
        let peer_slot = query.peer.map_or(io.context.sender, get_slot);
        let is_foreign = |(_, id): &(u32, EvidenceId)| is_foreign_excerpt(io, peer_slot, id);
        if is_intact && ids.iter().copied().filter(is_foreign).count() > MAX_COMPARED_EXCERPTS {
            ids.retain(|entry| !is_foreign(entry));
        }
        let ids = ids.into_iter().map(|(number, id)| {
            let hash = u64::from_le_bytes(id.root_prefix) as u32 ^ id.leaf_index.unwrap_or(0);
            let key = u64::from(evidence.get_time_bucket(number)) << 32 | u64::from(hash);
            (key, id)
        });
        Ok(ids.collect())
    }

    fn is_needed(&self, io: &SlotIo<'_>, id: EvidenceId) -> Result<bool> {
        Ok(!io.store.evidence().is_known(&id))
    }

    /// The testimonies of one signer compress well together. A long list waits for the other peers'
    /// lists, which start a backfill.
    fn schedule_ids(io: &SlotIo<'_>, ids: &mut Vec<EvidenceId>) -> u64 {
        limit_foreign_excerpts(io, ids);
        for ids in ids.chunks_mut(io.context.membership.slot_count() * Self::REQUEST_IDS) {
            ids.sort_by_key(|id| id.signer);
        }
        get_due_ms(io, 0) * u64::from(ids.len() > LAST_BUCKET_IDS)
    }

    /// A request ends with a signer, which also spreads a short list over several peers.
    fn is_batch_complete(batch: &[Fetch<Self>], next_id: EvidenceId) -> bool {
        4 * batch.len() >= Self::REQUEST_IDS && batch[batch.len() - 1].id.signer != next_id.signer
    }

    fn read_item(io: &mut SlotIo<'_>, id: EvidenceId, hint: &[u8]) -> Result<Vec<u8>> {
        let number = io.store.evidence().find_number(&id);
        let bytes = number.and_then(|number| io.store.read_evidence(number));
        let Some(LogRecord::Evidence(evidence)) = bytes.as_deref().and_then(LogRecord::decode)
        else {
            return Ok(Vec::new());
        };
        let Evidence::Whole(statement, signature, leaves) = &evidence else {
            return Ok(encode_value(&FetchedEvidence::Full(evidence)));
        };
        let shorten = || CompactTestimony::new(*statement, signature.clone(), leaves);
        Ok(match decode_value(hint) {
            None => encode_value(&FetchedEvidence::Short(shorten())),
            Some(ReadingsRequest::Missing(ranges)) => encode_value(&FetchedEvidence::Supplemented(
                shorten(),
                &select_entries(leaves, &ranges),
            )),
            Some(ReadingsRequest::All) => encode_value(&FetchedEvidence::Full(evidence)),
        })
    }

    fn store_item(&mut self, io: &mut SlotIo<'_>, reply: Reply<'_, Self>) -> Result<Outcome> {
        let Reply { fetch, item } = reply;
        let (context, mut leaves) = (io.context, ResolvedLeaves::default());
        let completed_leaves;
        let (evidence, resolved, short_form) = match decode_value(item) {
            Some(FetchedEvidence::Full(evidence)) => (evidence, None, None),
            // After a failure the leaves do not match the root.
            Some(FetchedEvidence::Short(testimony)) => {
                (io.store.ledger_mut()).rebuild_leaves(&testimony.compact_leaves, &mut leaves);
                (
                    testimony.expand(leaves.as_bytes()),
                    Some(&leaves),
                    Some(testimony),
                )
            }
            Some(FetchedEvidence::Supplemented(testimony, supplement)) => {
                completed_leaves = (io.store.ledger_mut())
                    .complete_leaves(&testimony.compact_leaves, supplement)
                    .unwrap_or_default();
                (testimony.expand(&completed_leaves), None, Some(testimony))
            }
            None => {
                // The peer's `write_checkpoint` may have replaced the testimony with excerpts under later numbers.
                self.followers[context.sender].needs_pass = true;
                return Ok(Outcome::Finished);
            }
        };
        let id = evidence.get_id();
        if fetch.id != id || io.store.evidence().is_known(&id) {
            return Ok(Outcome::Finished);
        }
        if !io.verify_evidence(&evidence) {
            if let Some(testimony) = short_form
                && !matches!(decode_value(&fetch.progress), Some(ReadingsRequest::All))
            {
                fetch.progress =
                    encode_value(&create_next_request(io, &testimony, &fetch.progress));
                return Ok(Outcome::Partial);
            }
            // `evidence` may be valid under registry records that have not arrived.
            io.reject_message();
            return Ok(Outcome::Postponed);
        }
        io.actions.status.fetched_testimonies += 1;
        (self.signatures).extend(evidence.get_parts().map(|(_, signature)| signature.clone()));
        // Only `store_certificates` stores an excerpt beyond its signer's quota.
        let has_capacity = (io.store.get_signer_scope(context, &evidence))
            .is_some_and(|scope| io.store.ledger().has_testimony_capacity(&scope));
        if !(has_capacity && io.store_evidence(evidence, resolved)?) {
            return Ok(Outcome::Postponed);
        }
        io.actions.schedule_commit(context.tuning.commit_delay_ms);
        Ok(Outcome::Finished)
    }
}

//! Set reconciliation: compares digests of buckets of ids with each peer, lists the buckets that
//! differ, and fetches each missing item from one peer.
//!
//! Each peer has its own queue, so a hostile one delays only that. The transport delivers a
//! message or reports the loss of the connection, so no request is repeated on a timer.

use std::collections::{BTreeMap, VecDeque};

use pastnet_evidence::SlotId;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use super::message::{CHUNK_BYTES, Query, SetKind, SyncMessage, compute_digest};
use super::message::{Digest, SyncBody};
use crate::Result;
use crate::message::{decode_value, encode_value};
use crate::packed::{compress, iterate_items, push_item};

/// The ids that one request compares.
pub const PAGE_IDS: usize = 8192;
/// The newest ids differ most often, so buckets double from this size at the end of a page.
pub const LAST_BUCKET_IDS: usize = 16;
/// The items that may wait for one peer. At half of this, its listing pauses.
const MAX_QUEUED_ITEMS: usize = 16_384;
const POSTPONEMENT_MS: u64 = 10_000;
/// The size, before compression, at which an answer ends.
const ANSWER_BYTES: usize = 2 * CHUNK_BYTES;
/// A peer is overdue after this time, two round trips and the transmission at this rate.
const BASE_TIMEOUT_MS: u64 = 1000;
const MIN_BYTES_PER_MS: usize = 12;
/// How long a peer may keep an item to itself by delivering parts of it, and how long a claim is
/// remembered after its deadline.
const MAX_CLAIM_MS: u64 = 60_000;
/// A peer that leaves a request unanswered for this long makes no progress.
const STALL_TIMEOUT_MS: u64 = 120_000;

/// A slot, or a station's number.
pub type Peer = u16;
/// Reverses `Peer::from(slot)`.
pub fn get_slot(peer: Peer) -> SlotId {
    SlotId(peer as u8)
}

/// Ids, each after the key that orders it.
pub type Listing<S> = Vec<(u64, <S as ItemSet>::Id)>;

/// The monotonic clock and the links of the owner of a [`Reconciler`].
pub trait SyncIo {
    fn get_now_ms(&self) -> u64;
    fn get_round_trip_ms(&self) -> u64 {
        0
    }
    /// Returns a number that differs between the owner's restarts.
    fn get_incarnation(&self) -> u32;

    fn send(&mut self, peer: Peer, message: SyncMessage);
}

/// One kind of items. Filters, hints and items come from peers, and may be malformed.
pub trait ItemSet: Default {
    type Io<'a>: SyncIo;
    type Id: Copy + Ord + Serialize + DeserializeOwned;
    const KIND: SetKind;
    /// The most ids under one digest, and in one request for items.
    const BUCKET_IDS: usize = 0;
    const REQUEST_IDS: usize = 1;
    /// Two requests for items keep a peer's uplink busy across a round trip.
    const OPEN_REQUESTS: usize = 2;
    /// The expected size of an item.
    const ITEM_BYTES: usize = CHUNK_BYTES;

    /// The most postponed items of one peer.
    const MAX_POSTPONED_ITEMS: usize = 256;

    /// Returns at least the ids that `query` selects. It may end with any key after more than
    /// [`PAGE_IDS`] distinct ones.
    fn list_ids(&mut self, _io: &Self::Io<'_>, _query: &Query) -> Result<Listing<Self>> {
        Ok(Vec::new())
    }

    /// Returns false for an id that counts in digests, but whose item no peer needs.
    fn is_offered(_io: &Self::Io<'_>, _id: Self::Id) -> bool {
        true
    }

    /// Sees each `id` that a peer lists, and returns false if that peer is not to be asked for it.
    fn accept_listed_id(&mut self, _io: &Self::Io<'_>, _id: Self::Id) -> bool {
        true
    }

    fn is_needed(&self, io: &Self::Io<'_>, id: Self::Id) -> Result<bool>;

    /// Filters and orders the needed `ids` of a peer's list, and returns the time from which they are fetched.
    fn schedule_ids(_io: &Self::Io<'_>, _ids: &mut Vec<Self::Id>) -> u64 {
        0
    }

    /// Returns true if the request for `batch` is better sent without `next_id`.
    fn is_batch_complete(_batch: &[Fetch<Self>], _next_id: Self::Id) -> bool {
        false
    }

    /// Returns what the peer needs to know to leave out the parts that are held.
    fn create_hint(&self, _io: &Self::Io<'_>, fetch: &Fetch<Self>, _token: u32) -> Vec<u8> {
        fetch.progress.clone()
    }

    /// Returns the item `id`, or nothing if it is absent.
    fn read_item(io: &mut Self::Io<'_>, id: Self::Id, hint: &[u8]) -> Result<Vec<u8>>;

    fn store_item(&mut self, io: &mut Self::Io<'_>, reply: Reply<'_, Self>) -> Result<Outcome>;
}

/// An item that one peer is to deliver.
pub struct Fetch<S: ItemSet> {
    pub id: S::Id,
    /// What the set has noted of earlier parts.
    pub progress: Vec<u8>,
    /// The time from which it may be requested.
    due_ms: u64,
    /// True if [`Reconciler::is_synchronized`] waits for it.
    pub is_required: bool,
}

/// The answer to `fetch`.
pub struct Reply<'a, S: ItemSet> {
    pub fetch: &'a mut Fetch<S>,
    pub item: &'a [u8],
}

/// What becomes of a [`Fetch`] after its [`Reply`].
#[derive(PartialEq)]
pub enum Outcome {
    Finished,
    /// The same peer is asked again at once.
    Partial,
    /// The item cannot be stored yet, and is no longer required.
    Postponed,
}

/// A request that awaits its answer.
struct OpenRequest<S: ItemSet> {
    token: u32,
    sent_ms: u64,
    fetches: Vec<Fetch<S>>,
}

#[derive(Default)]
struct PeerState<S: ItemSet> {
    /// The next page of the running comparison.
    pass: Option<Query>,
    queue: VecDeque<Fetch<S>>,
    requests: Vec<OpenRequest<S>>,
}

/// A peer excludes the others only the first time that it is asked for an item, so one that
/// withholds it delays it once.
#[derive(Default)]
struct FetchClaim {
    holder: Option<Peer>,
    /// When another peer may be asked too, and the latest time to which parts can move that.
    deadline_ms: u64,
    max_deadline_ms: u64,
    asked_peers: Vec<Peer>,
}

/// Copies `set` from any number of peers.
pub struct Reconciler<S: ItemSet> {
    pub set: S,
    /// Starts as [`ItemSet::ITEM_BYTES`].
    pub item_bytes: usize,
    peers: BTreeMap<Peer, PeerState<S>>,
    claims: BTreeMap<S::Id, FetchClaim>,
    request_count: u32,
}

impl<S: ItemSet> Default for Reconciler<S> {
    fn default() -> Self {
        Self {
            set: S::default(),
            item_bytes: S::ITEM_BYTES,
            peers: BTreeMap::new(),
            claims: BTreeMap::new(),
            request_count: 0,
        }
    }
}

impl<S: ItemSet> Reconciler<S> {
    /// Starts a comparison with `peer`, in place of a running one.
    pub fn start_pass(&mut self, peer: Peer, filter: &impl Serialize) {
        let state = self.peers.entry(peer).or_default();
        state.requests.retain(|request| !request.is_for_ids());
        state.pass = Some(Query {
            filter: encode_value(filter),
            from_key: 0,
            peer: Some(peer),
        });
    }

    /// Queues `id` for `peer`, an optional one first. Returns false if the queue is full.
    pub fn queue_item(&mut self, peer: Peer, id: S::Id, due_ms: u64, is_required: bool) -> bool {
        let queue = &mut self.peers.entry(peer).or_default().queue;
        let has_capacity = queue.len() < MAX_QUEUED_ITEMS;
        if has_capacity && is_required {
            queue.push_back(Fetch::new(id, due_ms, true));
        } else if has_capacity && queue.iter().all(|other| other.id != id) {
            queue.push_front(Fetch::new(id, due_ms, false));
        }
        has_capacity
    }

    pub fn is_listing(&self, peer: Peer) -> bool {
        (self.peers.get(&peer)).is_some_and(|state| state.pass.is_some())
    }

    /// Returns when the open request `token` was sent to `peer`.
    pub fn find_request_ms(&self, peer: Peer, token: u32) -> Option<u64> {
        let mut requests = self.peers.get(&peer)?.requests.iter();
        Some(requests.find(|request| request.token == token)?.sent_ms)
    }

    /// Iterates over the queued and the requested items of `peer`.
    pub fn list_fetches(&self, peer: Peer) -> impl Iterator<Item = &Fetch<S>> {
        self.peers.get(&peer).into_iter().flat_map(|state| {
            let requested = state.requests.iter().flat_map(|request| &request.fetches);
            state.queue.iter().chain(requested)
        })
    }

    /// Returns true if the last pass with `peer` is complete, and no required item is left.
    pub fn is_synchronized(&self, peer: Peer) -> bool {
        !self.is_listing(peer) && self.list_fetches(peer).all(|fetch| !fetch.is_required)
    }

    /// Ends the requests to `peer`, whose answers may be lost. They are sent again later.
    pub fn fail_requests(&mut self, peer: Peer) {
        let Some(state) = self.peers.get_mut(&peer) else {
            return;
        };
        for fetch in (state.requests.drain(..).flat_map(|request| request.fetches)).rev() {
            state.queue.push_front(fetch);
        }
        for claim in self.claims.values_mut() {
            claim.holder.take_if(|holder| *holder == peer);
        }
    }

    /// Forgets the pass and the items of `peer`.
    pub fn remove_peer(&mut self, peer: Peer) {
        self.fail_requests(peer);
        self.peers.remove(&peer);
    }

    /// Forgets old claims, and returns the peers that have stalled. Runs once a second.
    pub fn find_stalled_peers(&mut self, now_ms: u64) -> Vec<Peer> {
        (self.claims).retain(|_, claim| now_ms < claim.deadline_ms + MAX_CLAIM_MS);
        let is_stalled = |request: &OpenRequest<S>| now_ms > request.sent_ms + STALL_TIMEOUT_MS;
        (self.peers.iter())
            .filter_map(|(peer, state)| state.requests.iter().any(is_stalled).then_some(*peer))
            .collect()
    }

    pub fn send_requests(&mut self, io: &mut S::Io<'_>, peers: &[Peer]) -> Result<()> {
        self.request_items(io, peers)?;
        self.request_ids(io, peers)
    }

    /// Asks each of `peers` that has a pass for its next page.
    pub fn request_ids(&mut self, io: &mut S::Io<'_>, peers: &[Peer]) -> Result<()> {
        for (&peer, state) in &mut self.peers {
            if let Some(query) = &state.pass
                && peers.contains(&peer)
                && state.queue.len() < MAX_QUEUED_ITEMS / 2
                && !state.requests.iter().any(OpenRequest::is_for_ids)
            {
                let buckets = Page::read(&mut self.set, io, query)?.hash_buckets();
                let token = create_token(io, &mut self.request_count);
                let body = SyncBody::List(query.clone(), buckets);
                state
                    .requests
                    .push(OpenRequest::send(io, peer, token, body));
            }
        }
        Ok(())
    }

    /// Asks `peers`, in turn, for the items that no other peer is about to deliver.
    pub fn request_items(&mut self, io: &mut S::Io<'_>, peers: &[Peer]) -> Result<()> {
        for max_open_count in 0..S::OPEN_REQUESTS {
            for &peer in peers {
                let requests = &self.peers.entry(peer).or_default().requests;
                let open_count = requests.iter().filter(|open| !open.is_for_ids()).count();
                let is_sent = open_count > max_open_count || self.request_batch(io, peer, false)?;
                if !is_sent && open_count == 0 {
                    self.request_batch(io, peer, true)?;
                }
            }
        }
        Ok(())
    }

    /// Claims and requests queued items of `peer`, and drops those that are held by now. Returns
    /// false if none is available. An overdue claim yields only if `is_idle`, so that a slow link
    /// does not cause more traffic while work remains.
    fn request_batch(&mut self, io: &mut S::Io<'_>, peer: Peer, is_idle: bool) -> Result<bool> {
        let (state, now_ms) = (self.peers.entry(peer).or_default(), io.get_now_ms());
        let (mut fetches, mut index) = (Vec::new(), 0);
        while fetches.len() < S::REQUEST_IDS
            && let Some(fetch) = state.queue.get(index)
        {
            let is_available = |claim: &FetchClaim| match claim.holder {
                Some(holder) if holder == peer => !fetch.progress.is_empty(),
                Some(_) => is_idle && now_ms >= claim.deadline_ms,
                None => true,
            };
            if now_ms < fetch.due_ms || !self.claims.get(&fetch.id).is_none_or(is_available) {
                index += 1;
            } else if S::is_batch_complete(&fetches, fetch.id) {
                break;
            } else {
                let is_needed = self.set.is_needed(io, fetch.id)?;
                fetches.extend(state.queue.remove(index).filter(|_| is_needed));
            }
        }
        if state.queue.is_empty() {
            state.queue.shrink_to(LAST_BUCKET_IDS);
        }
        if fetches.is_empty() {
            return Ok(false);
        }
        let open_count: usize = state.requests.iter().map(|open| open.fetches.len()).sum();
        let open_bytes = (open_count + fetches.len()) * self.item_bytes;
        let transmission_ms = (open_bytes / MIN_BYTES_PER_MS) as u64;
        let timeout_ms = BASE_TIMEOUT_MS + 2 * io.get_round_trip_ms() + transmission_ms;
        let token = create_token(io, &mut self.request_count);
        let mut list = Vec::new();
        for fetch in &fetches {
            let claim = self.claims.entry(fetch.id).or_default();
            if !claim.asked_peers.contains(&peer) {
                claim.asked_peers.push(peer);
                claim.deadline_ms = now_ms + timeout_ms;
                claim.max_deadline_ms = now_ms + MAX_CLAIM_MS;
            } else if claim.holder == Some(peer) {
                claim.deadline_ms = claim.max_deadline_ms.min(now_ms + timeout_ms);
            }
            claim.holder = Some(peer);
            push_item(&mut list, &encode_value(&fetch.id));
            push_item(&mut list, &self.set.create_hint(io, fetch, token));
        }
        let request = OpenRequest::send(io, peer, token, SyncBody::Get(list));
        state.requests.push(OpenRequest { fetches, ..request });
        Ok(true)
    }

    /// Answers a request of `peer`, or takes its answer.
    pub fn handle_message(
        &mut self,
        io: &mut S::Io<'_>,
        peer: Peer,
        message: &SyncMessage,
    ) -> Result<()> {
        let (set, token, body) = (message.set, message.token, &message.body);
        let body = match body {
            SyncBody::List(query, buckets) => {
                Page::read(&mut self.set, io, query)?.list_differences(io, buckets)
            }
            SyncBody::Get(_) => {
                let mut items = Vec::new();
                for (id, hint) in body.list_requests().take(S::REQUEST_IDS) {
                    if items.len() < ANSWER_BYTES {
                        let item = decode_value(id).map(|id| S::read_item(io, id, hint));
                        push_item(&mut items, &item.transpose()?.unwrap_or_default());
                    }
                }
                // The items of a set with one id per request are compressed already; 0 marks plain bytes.
                SyncBody::Items(match S::REQUEST_IDS {
                    1 => [&[0], &items[..]].concat(),
                    _ => compress(&items),
                })
            }
            SyncBody::Ids { ids, .. } if iterate_items(ids).count() > MAX_QUEUED_ITEMS => {
                return Ok(());
            }
            SyncBody::Ids { .. } | SyncBody::Items(_) => {
                return self.handle_answer(io, peer, message);
            }
        };
        io.send(peer, SyncMessage { set, token, body });
        Ok(())
    }

    fn handle_answer(
        &mut self,
        io: &mut S::Io<'_>,
        peer: Peer,
        answer: &SyncMessage,
    ) -> Result<()> {
        let has_ids = matches!(answer.body, SyncBody::Ids { .. });
        let is_answered =
            |open: &mut OpenRequest<S>| open.token == answer.token && open.is_for_ids() == has_ids;
        let Some(state) = self.peers.get_mut(&peer) else {
            return Ok(());
        };
        let Some(request) = state.requests.extract_if(.., is_answered).next() else {
            return Ok(());
        };
        let queue = &mut state.queue;
        if let SyncBody::Ids { ids, next_key } = &answer.body {
            match (&mut state.pass, *next_key) {
                (Some(query), Some(key)) if key > query.from_key => query.from_key = key,
                _ => state.pass = None,
            }
            let mut needed_ids = Vec::new();
            for id in iterate_items(ids).filter_map(decode_value) {
                if self.set.accept_listed_id(io, id) && self.set.is_needed(io, id)? {
                    needed_ids.push(id);
                }
            }
            let due_ms = S::schedule_ids(io, &mut needed_ids);
            queue.extend(needed_ids.iter().map(|id| Fetch::new(*id, due_ms, true)));
        }
        let list = answer.body.unpack_items();
        // Only an answer of `ANSWER_BYTES` may omit items, or a short one could cause a long request again.
        let padding = std::iter::repeat(&[][..]).take_while(|_| list.len() < ANSWER_BYTES);
        let (mut items, mut repeated_count) = (iterate_items(&list).chain(padding), 0);
        for mut fetch in request.fetches {
            let outcome = match (items.next(), &mut fetch) {
                (Some(item), fetch) => self.set.store_item(io, Reply { fetch, item })?,
                (None, _) => Outcome::Partial,
            };
            if !self.set.is_needed(io, fetch.id)? {
                self.claims.remove(&fetch.id);
                continue;
            }
            let keeps_claim = outcome == Outcome::Partial && !fetch.progress.is_empty();
            if let Some(claim) = self.claims.get_mut(&fetch.id).filter(|_| !keeps_claim) {
                claim.holder.take_if(|holder| *holder == peer);
            }
            if outcome == Outcome::Partial {
                queue.insert(repeated_count, fetch);
                repeated_count += 1;
            } else if outcome == Outcome::Postponed
                && queue.iter().filter(|other| !other.is_required).count() < S::MAX_POSTPONED_ITEMS
            {
                (fetch.due_ms, fetch.is_required) = (io.get_now_ms() + POSTPONEMENT_MS, false);
                queue.push_back(fetch);
            }
        }
        Ok(())
    }
}

/// Tokens depend on the incarnation, so that an answer to an earlier one matches no request.
fn create_token(io: &impl SyncIo, request_count: &mut u32) -> u32 {
    *request_count = request_count.wrapping_add(1);
    (io.get_incarnation().wrapping_mul(0x9E37_79B9)).wrapping_add(*request_count)
}

impl<S: ItemSet> Fetch<S> {
    fn new(id: S::Id, due_ms: u64, is_required: bool) -> Self {
        Self {
            id,
            progress: Vec::new(),
            due_ms,
            is_required,
        }
    }
}

impl<S: ItemSet> OpenRequest<S> {
    fn send(io: &mut S::Io<'_>, peer: Peer, token: u32, body: SyncBody) -> Self {
        let set = S::KIND;
        io.send(peer, SyncMessage { set, token, body });
        Self {
            token,
            sent_ms: io.get_now_ms(),
            fetches: Vec::new(),
        }
    }

    fn is_for_ids(&self) -> bool {
        self.fetches.is_empty()
    }
}

/// All ids with the keys from `from_key` to `last_key`, in order: about [`PAGE_IDS`] at most.
struct Page<S: ItemSet> {
    ids: Listing<S>,
    from_key: u64,
    last_key: u64,
}

impl<S: ItemSet> Page<S> {
    fn read(set: &mut S, io: &S::Io<'_>, query: &Query) -> Result<Self> {
        let (mut ids, from_key) = (set.list_ids(io, query)?, query.from_key);
        ids.retain(|(key, _)| *key >= from_key);
        ids.sort_unstable();
        ids.dedup();
        let last_key =
            (ids.get(PAGE_IDS)).map_or(u64::MAX, |(key, _)| key.saturating_sub(1).max(ids[0].0));
        ids.truncate(ids.partition_point(|(key, _)| *key <= last_key));
        Ok(Self {
            ids,
            from_key,
            last_key,
        })
    }

    /// Returns the `buckets` of [`SyncBody::List`].
    fn hash_buckets(&self) -> Vec<(u64, Digest)> {
        let (mut ids, mut last_key) = (&self.ids[..], self.last_key);
        let (mut buckets, mut id_count) = (Vec::new(), LAST_BUCKET_IDS);
        loop {
            let first_key = match ids.len().checked_sub(id_count + 1) {
                Some(index) => ids[index + 1].0,
                None => self.from_key,
            };
            let bucket;
            (ids, bucket) = ids.split_at(ids.partition_point(|(key, _)| *key < first_key));
            buckets.insert(0, (last_key - first_key, compute_digest(&bucket)));
            if first_key == self.from_key {
                return buckets;
            }
            (last_key, id_count) = (first_key - 1, S::BUCKET_IDS.min(2 * id_count));
        }
    }

    /// Answers [`SyncBody::List`].
    fn list_differences(&self, io: &S::Io<'_>, buckets: &[(u64, Digest)]) -> SyncBody {
        let (mut unread, mut ids, mut next_key) = (&self.ids[..], Vec::new(), Some(self.from_key));
        'buckets: for (distance, digest) in buckets {
            let Some(first_key) = next_key.filter(|key| *key <= self.last_key) else {
                break;
            };
            let end_key = first_key.saturating_add(*distance).min(self.last_key);
            let bucket;
            (bucket, unread) = unread.split_at(unread.partition_point(|(key, _)| *key <= end_key));
            next_key = end_key.checked_add(1);
            if compute_digest(&bucket) != *digest {
                for key_ids in bucket.chunk_by(|left, right| left.0 == right.0) {
                    if ids.len() >= ANSWER_BYTES {
                        next_key = Some(key_ids[0].0);
                        break 'buckets;
                    }
                    (key_ids.iter().filter(|(_, id)| S::is_offered(io, *id)))
                        .for_each(|(_, id)| push_item(&mut ids, &encode_value(id)));
                }
            }
        }
        SyncBody::Ids { ids, next_key }
    }
}

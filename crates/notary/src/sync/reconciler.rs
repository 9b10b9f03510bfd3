//! Set reconciliation: compares digests of buckets of ids with each peer, lists the buckets that
//! differ, and fetches each missing item from one peer.
//!
//! Each peer has its own queue, so a hostile one delays only that. The transport delivers a
//! message or reports the loss of the connection, so no request is repeated on a timer.

use std::collections::{BTreeMap, VecDeque};

use super::message::{CHUNK_BYTES, Digest, SetKind, SyncBody, SyncMessage, compute_digest};
use crate::Result;
use crate::packed::{compress, iterate_items, push_item};

/// The ids that one request compares.
pub const PAGE_IDS: usize = 8192;
/// The newest ids differ most often, so buckets double from this size at the end of a page.
const LAST_BUCKET_IDS: usize = 16;
const MAX_ID_BYTES: usize = 64;
/// The entries that may wait for one peer. At half of this, its listing pauses.
const MAX_QUEUED_ENTRIES: usize = 16_384;
const MAX_POSTPONED_ENTRIES: usize = 256;
const POSTPONEMENT_MS: u64 = 10_000;
/// Two requests keep a peer's uplink busy across a round trip.
const MAX_OPEN_REQUESTS: usize = 2;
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
pub type Id = Vec<u8>;

#[derive(Clone, Copy)]
pub struct Limits {
    /// The most ids under one digest, and in one request for items.
    pub bucket_ids: usize,
    pub request_ids: usize,
    /// The expected size of an item.
    pub item_bytes: usize,
    /// Items whose ids have the same first byte compress well together.
    pub is_grouped: bool,
    pub needs_compression: bool,
}

impl Limits {
    pub const fn new(bucket_ids: usize, request_ids: usize, item_bytes: usize) -> Self {
        Self {
            bucket_ids,
            request_ids,
            item_bytes,
            is_grouped: false,
            needs_compression: request_ids > 1,
        }
    }
}

/// An item that one peer is to deliver.
#[derive(Default)]
pub struct Entry {
    pub id: Id,
    /// What the set has noted of earlier parts.
    pub progress: Vec<u8>,
    /// The monotonic time from which it may be requested.
    pub due_ms: u64,
    /// True if [`Reconciler::is_synchronized`] waits for it.
    pub is_required: bool,
}

/// What becomes of an entry after its peer's answer.
pub enum Outcome {
    Finished,
    /// The same peer is asked again at once.
    Partial,
    /// The item cannot be stored yet. The entry is no longer required.
    Postponed,
}

/// One kind of items, in the storage `Io`. Ids, filters and hints come from peers, and may be malformed.
pub trait ItemSet<Io> {
    fn get_limits(&self, io: &Io) -> Limits;

    /// Returns the ids that `filter` selects from `from_key` on, each after its key. It may end with
    /// any key after more than [`PAGE_IDS`] distinct ids. `peer` is `None` if they answer a peer's request.
    fn list_ids(
        &mut self,
        _io: &Io,
        _filter: &[u8],
        _from_key: u64,
        _peer: Option<Peer>,
    ) -> Result<Vec<(u64, Id)>> {
        Ok(Vec::new())
    }

    /// Returns false for an id that counts in digests, but whose item no peer needs.
    fn is_offered(&self, _io: &Io, _id: &[u8]) -> bool {
        true
    }

    fn is_needed(&self, io: &Io, id: &[u8]) -> Result<bool>;

    /// Returns what the peer needs to know to leave out the parts that are held.
    fn create_hint(&self, _io: &Io, entry: &Entry, _token: u32) -> Vec<u8> {
        entry.progress.clone()
    }

    /// Returns the item `id`, or nothing if it is absent.
    fn read_item(&self, io: &mut Io, id: &[u8], hint: &[u8]) -> Result<Vec<u8>>;

    fn store_item(
        &mut self,
        io: &mut Io,
        peer: Peer,
        entry: &mut Entry,
        item: &[u8],
    ) -> Result<Outcome>;
}

/// One comparison of ids with a peer.
struct Pass {
    filter: Vec<u8>,
    from_key: u64,
    /// The token and the time of the open request.
    request: Option<(u32, u64)>,
}

#[derive(Default)]
struct PeerState {
    pass: Option<Pass>,
    queue: VecDeque<Entry>,
    /// The token, the time and the entries of each open request for items.
    requests: Vec<(u32, u64, Vec<Entry>)>,
}

/// A peer excludes the others only the first time that it is asked for an item, so one that
/// withholds it delays it once.
#[derive(Default)]
struct Claim {
    holder: Option<Peer>,
    /// When another peer may be asked too, and the latest time to which parts can move that.
    deadline_ms: u64,
    max_deadline_ms: u64,
    asked_peers: Vec<Peer>,
}

/// Copies one set from any number of peers. Times are monotonic.
pub struct Reconciler {
    set: SetKind,
    peers: BTreeMap<Peer, PeerState>,
    claims: BTreeMap<Id, Claim>,
    next_token: u32,
    /// The messages that the owner must send.
    pub outbox: Vec<(Peer, SyncMessage)>,
}

impl Reconciler {
    /// The tokens depend on `incarnation`, so that an answer to an earlier one matches no request.
    pub fn new(set: SetKind, incarnation: u32) -> Self {
        Self {
            set,
            peers: BTreeMap::new(),
            claims: BTreeMap::new(),
            next_token: incarnation.wrapping_mul(0x9E37_79B9),
            outbox: Vec::new(),
        }
    }

    /// Starts a comparison with `peer`, in place of a running one.
    pub fn start_pass(&mut self, peer: Peer, filter: Vec<u8>) {
        self.peers.entry(peer).or_default().pass = Some(Pass {
            filter,
            from_key: 0,
            request: None,
        });
    }

    /// Queues `entry` for `peer`, an optional one first. Returns false if the queue is full.
    pub fn add_entry(&mut self, peer: Peer, entry: Entry) -> bool {
        let queue = &mut self.peers.entry(peer).or_default().queue;
        let has_capacity = queue.len() < MAX_QUEUED_ENTRIES;
        if has_capacity && entry.is_required {
            queue.push_back(entry);
        } else if has_capacity && queue.iter().all(|other| other.id != entry.id) {
            queue.push_front(entry);
        }
        has_capacity
    }

    pub fn is_listing(&self, peer: Peer) -> bool {
        (self.peers.get(&peer)).is_some_and(|state| state.pass.is_some())
    }

    /// Iterates over the queued and the requested entries of `peer`.
    pub fn list_entries(&self, peer: Peer) -> impl Iterator<Item = &Entry> {
        self.peers.get(&peer).into_iter().flat_map(|state| {
            let requested = state.requests.iter().flat_map(|(.., entries)| entries);
            state.queue.iter().chain(requested)
        })
    }

    /// Returns true if the last pass with `peer` is complete, and no required entry is left.
    pub fn is_synchronized(&self, peer: Peer) -> bool {
        !self.is_listing(peer) && self.list_entries(peer).all(|entry| !entry.is_required)
    }

    /// Ends the requests to `peer`, whose answers may be lost. They are sent again later.
    pub fn fail_requests(&mut self, peer: Peer) {
        let Some(state) = self.peers.get_mut(&peer) else {
            return;
        };
        state.pass.iter_mut().for_each(|pass| pass.request = None);
        for entry in (state.requests.drain(..).flat_map(|(.., entries)| entries)).rev() {
            state.queue.push_front(entry);
        }
        for claim in self.claims.values_mut() {
            claim.holder.take_if(|holder| *holder == peer);
        }
    }

    /// Forgets the pass and the entries of `peer`.
    pub fn remove_peer(&mut self, peer: Peer) {
        self.fail_requests(peer);
        self.peers.remove(&peer);
    }

    /// Forgets old claims, and returns the peers that have stalled. Runs once a second.
    pub fn run_maintenance(&mut self, now_ms: u64) -> Vec<Peer> {
        (self.claims).retain(|_, claim| now_ms < claim.deadline_ms + MAX_CLAIM_MS);
        let is_stalled = |state: &PeerState| {
            let listing_ms = state.pass.as_ref().and_then(|pass| Some(pass.request?.1));
            (state
                .requests
                .iter()
                .map(|request| request.1)
                .chain(listing_ms))
            .any(|sent_ms| now_ms > sent_ms + STALL_TIMEOUT_MS)
        };
        (self.peers.iter())
            .filter_map(|(peer, state)| is_stalled(state).then_some(*peer))
            .collect()
    }

    /// Asks each of `peers` that has a pass for its next page.
    pub fn request_ids<Io>(
        &mut self,
        (set, io): (&mut dyn ItemSet<Io>, &Io),
        peers: &[Peer],
        now_ms: u64,
    ) -> Result<()> {
        for (&peer, state) in self
            .peers
            .iter_mut()
            .filter(|(peer, _)| peers.contains(peer))
        {
            let has_capacity = state.queue.len() < MAX_QUEUED_ENTRIES / 2;
            let Some(pass) =
                (state.pass.as_mut()).filter(|pass| has_capacity && pass.request.is_none())
            else {
                continue;
            };
            let (ids, last_key) =
                cut_page(set.list_ids(io, &pass.filter, pass.from_key, Some(peer))?);
            let body = SyncBody::List {
                filter: pass.filter.clone(),
                from_key: pass.from_key,
                buckets: hash_buckets(
                    &ids,
                    (pass.from_key, last_key),
                    set.get_limits(io).bucket_ids,
                ),
            };
            self.next_token = self.next_token.wrapping_add(1);
            let (set, token) = (self.set, self.next_token);
            pass.request = Some((token, now_ms));
            self.outbox.push((peer, SyncMessage { set, token, body }));
        }
        Ok(())
    }

    /// Asks `peers`, in turn, for the items that no other peer is about to deliver.
    pub fn request_items<Io>(
        &mut self,
        (set, io): (&dyn ItemSet<Io>, &Io),
        peers: &[Peer],
        (now_ms, round_trip_ms): (u64, u64),
    ) -> Result<()> {
        for (max_open_count, &peer) in
            (0..MAX_OPEN_REQUESTS).flat_map(|count| peers.iter().map(move |peer| (count, peer)))
        {
            let Some(state) = (self.peers.get(&peer))
                .filter(|state| !state.queue.is_empty() && state.requests.len() <= max_open_count)
            else {
                continue;
            };
            let (is_idle, times) = (state.requests.is_empty(), (now_ms, round_trip_ms));
            let mut entries = self.take_entries((set, io), peer, times, false)?;
            if entries.is_empty() && is_idle {
                entries = self.take_entries((set, io), peer, times, true)?;
            }
            if entries.is_empty() {
                continue;
            }
            self.next_token = self.next_token.wrapping_add(1);
            let (token, mut list) = (self.next_token, Vec::new());
            for entry in &entries {
                push_item(&mut list, &entry.id);
                push_item(&mut list, &set.create_hint(io, entry, token));
            }
            (self.peers.entry(peer).or_default().requests).push((token, now_ms, entries));
            let (set, body) = (self.set, SyncBody::Get(list));
            self.outbox.push((peer, SyncMessage { set, token, body }));
        }
        Ok(())
    }

    /// Claims the entries of one request, and drops those that are held by now. An overdue claim
    /// yields only if `is_idle`, so that a slow link does not cause more traffic while work remains.
    fn take_entries<Io>(
        &mut self,
        (set, io): (&dyn ItemSet<Io>, &Io),
        peer: Peer,
        (now_ms, round_trip_ms): (u64, u64),
        is_idle: bool,
    ) -> Result<Vec<Entry>> {
        let (limits, state) = (set.get_limits(io), self.peers.entry(peer).or_default());
        let (mut entries, mut index) = (Vec::<Entry>::new(), 0);
        while let Some(entry) = state
            .queue
            .get(index)
            .filter(|_| entries.len() < limits.request_ids)
        {
            let is_available = |claim: &Claim| match claim.holder {
                Some(holder) if holder == peer => !entry.progress.is_empty(),
                Some(_) => is_idle && now_ms >= claim.deadline_ms,
                None => true,
            };
            if now_ms < entry.due_ms || !self.claims.get(&entry.id).is_none_or(is_available) {
                index += 1;
                continue;
            }
            let is_same_group = |last: &Entry| last.id.first() == entry.id.first();
            if limits.is_grouped
                && 4 * entries.len() >= limits.request_ids
                && !entries.last().is_some_and(is_same_group)
            {
                break;
            }
            if let Some(entry) = state.queue.remove(index)
                && set.is_needed(io, &entry.id)?
            {
                entries.push(entry);
            }
        }
        let requested_count: usize = state.requests.iter().map(|request| request.2.len()).sum();
        let transmission_ms =
            (requested_count + entries.len()) * limits.item_bytes / MIN_BYTES_PER_MS;
        let deadline_ms = now_ms + BASE_TIMEOUT_MS + 2 * round_trip_ms + transmission_ms as u64;
        for entry in &entries {
            let claim = self.claims.entry(entry.id.clone()).or_default();
            if !claim.asked_peers.contains(&peer) {
                claim.asked_peers.push(peer);
                (claim.deadline_ms, claim.max_deadline_ms) = (deadline_ms, now_ms + MAX_CLAIM_MS);
            } else if claim.holder == Some(peer) {
                claim.deadline_ms = deadline_ms.min(claim.max_deadline_ms);
            }
            claim.holder = Some(peer);
        }
        if state.queue.is_empty() {
            state.queue.shrink_to(LAST_BUCKET_IDS);
        }
        Ok(entries)
    }

    /// Answers a request of `peer`, or takes its answer. Many listed ids wait `listing_delay_ms`.
    pub fn handle_message<Io>(
        &mut self,
        (set, io): (&mut dyn ItemSet<Io>, &mut Io),
        (peer, message): (Peer, &SyncMessage),
        (now_ms, listing_delay_ms): (u64, u64),
    ) -> Result<()> {
        let (limits, token) = (set.get_limits(io), message.token);
        let body = match &message.body {
            SyncBody::List {
                filter,
                from_key,
                buckets,
            } => {
                let (ids, last_key) = cut_page(set.list_ids(io, filter, *from_key, None)?);
                list_differences(&ids, (*from_key, last_key), buckets, |id| {
                    set.is_offered(io, id)
                })
            }
            SyncBody::Get(_) => {
                let mut items = Vec::new();
                for (id, hint) in message.body.list_requests().take(limits.request_ids) {
                    if items.len() < ANSWER_BYTES {
                        push_item(&mut items, &set.read_item(io, id, hint)?);
                    }
                }
                SyncBody::Items(match limits.needs_compression {
                    true => compress(&items),
                    false => [&[0], &items[..]].concat(),
                })
            }
            SyncBody::Ids { ids, next_key } => {
                return self.add_listed_ids(
                    (set, io),
                    (peer, token),
                    (ids, *next_key),
                    now_ms + listing_delay_ms,
                );
            }
            SyncBody::Items(_) => return self.store_items((set, io), (peer, message), now_ms),
        };
        let set = self.set;
        self.outbox.push((peer, SyncMessage { set, token, body }));
        Ok(())
    }

    fn add_listed_ids<Io>(
        &mut self,
        (set, io): (&dyn ItemSet<Io>, &Io),
        (peer, token): (Peer, u32),
        (ids, next_key): (&[u8], Option<u64>),
        due_ms: u64,
    ) -> Result<()> {
        let Some(state) = self.peers.get_mut(&peer) else {
            return Ok(());
        };
        let is_valid = iterate_items(ids).all(|id| id.len() <= MAX_ID_BYTES)
            && iterate_items(ids).count() <= MAX_QUEUED_ENTRIES;
        let Some(pass) = (state.pass)
            .take_if(|pass| is_valid && pass.request.is_some_and(|request| request.0 == token))
        else {
            return Ok(());
        };
        let (from_key, request) = (next_key.filter(|key| *key > pass.from_key), None);
        state.pass = from_key.map(|from_key| Pass {
            from_key,
            request,
            ..pass
        });
        let mut needed_ids = Vec::new();
        for id in iterate_items(ids) {
            needed_ids.extend(set.is_needed(io, id)?.then_some(id));
        }
        let limits = set.get_limits(io);
        for ids in needed_ids
            .chunks_mut(7 * limits.request_ids)
            .filter(|_| limits.is_grouped)
        {
            ids.sort_by_key(|id| id.first());
        }
        let due_ms = due_ms * u64::from(needed_ids.len() > LAST_BUCKET_IDS);
        (state.queue).extend(
            needed_ids
                .into_iter()
                .map(|id| Entry::require(id.to_vec(), due_ms)),
        );
        Ok(())
    }

    fn store_items<Io>(
        &mut self,
        (set, io): (&mut dyn ItemSet<Io>, &mut Io),
        (peer, message): (Peer, &SyncMessage),
        now_ms: u64,
    ) -> Result<()> {
        let Some(state) = self.peers.get_mut(&peer) else {
            return Ok(());
        };
        let Some((.., entries)) = (state.requests)
            .extract_if(.., |request| request.0 == message.token)
            .next()
        else {
            return Ok(());
        };
        let list = message.body.unpack_items();
        // Only a full answer may leave items out, or a short one could cause a long request again.
        let padding = std::iter::repeat(&[][..]).take_while(|_| list.len() < ANSWER_BYTES);
        let (mut items, mut repeated) = (iterate_items(&list).chain(padding), Vec::new());
        for mut entry in entries {
            let item = items.next();
            let outcome = match item {
                Some(item) => set.store_item(io, peer, &mut entry, item)?,
                None => Outcome::Partial,
            };
            if !set.is_needed(io, &entry.id)? {
                self.claims.remove(&entry.id);
                continue;
            }
            let keeps_claim = matches!(outcome, Outcome::Partial) && !entry.progress.is_empty();
            if let Some(claim) = self.claims.get_mut(&entry.id).filter(|_| !keeps_claim) {
                claim.holder.take_if(|holder| *holder == peer);
            }
            match outcome {
                Outcome::Partial => repeated.push(entry),
                Outcome::Postponed
                    if state
                        .queue
                        .iter()
                        .filter(|other| !other.is_required)
                        .count()
                        < MAX_POSTPONED_ENTRIES =>
                {
                    (entry.due_ms, entry.is_required) = (now_ms + POSTPONEMENT_MS, false);
                    state.queue.push_back(entry);
                }
                _ => {}
            }
        }
        (repeated.into_iter().rev()).for_each(|entry| state.queue.push_front(entry));
        Ok(())
    }
}

impl Entry {
    /// Returns an optional entry.
    pub fn new(id: Id, due_ms: u64) -> Self {
        Self {
            id,
            due_ms,
            ..Self::default()
        }
    }

    pub fn require(id: Id, due_ms: u64) -> Self {
        Self {
            is_required: true,
            ..Self::new(id, due_ms)
        }
    }
}

/// Sorts `ids` and keeps about [`PAGE_IDS`]. Also returns the last key for which they are complete.
fn cut_page(mut ids: Vec<(u64, Id)>) -> (Vec<(u64, Id)>, u64) {
    ids.sort_unstable();
    ids.dedup();
    let last_key = ids
        .get(PAGE_IDS)
        .map_or(u64::MAX, |(key, _)| key.saturating_sub(1).max(ids[0].0));
    ids.truncate(ids.partition_point(|(key, _)| *key <= last_key));
    (ids, last_key)
}

/// Divides the keys from `from_key` to `last_key`, which hold `ids`, into buckets.
fn hash_buckets(
    mut ids: &[(u64, Id)],
    (from_key, mut last_key): (u64, u64),
    max_ids: usize,
) -> Vec<(u64, Digest)> {
    let (mut buckets, mut id_count) = (Vec::new(), LAST_BUCKET_IDS);
    loop {
        let first_key = match ids.len().checked_sub(id_count + 1) {
            Some(index) => ids[index + 1].0,
            None => from_key,
        };
        let bucket;
        (ids, bucket) = ids.split_at(ids.partition_point(|(key, _)| *key < first_key));
        buckets.push((last_key - first_key, compute_digest(&bucket)));
        if first_key == from_key {
            buckets.reverse();
            return buckets;
        }
        (last_key, id_count) = (first_key - 1, max_ids.min(2 * id_count));
    }
}

/// Answers [`SyncBody::List`] from `ids`, which are complete from `from_key` to `last_key`.
fn list_differences(
    mut ids: &[(u64, Id)],
    (from_key, last_key): (u64, u64),
    buckets: &[(u64, Digest)],
    is_offered: impl Fn(&[u8]) -> bool,
) -> SyncBody {
    let (mut list, mut next_key) = (Vec::new(), Some(from_key));
    'buckets: for (distance, digest) in buckets {
        let Some(first_key) = next_key.filter(|key| *key <= last_key) else {
            break;
        };
        let end_key = first_key.saturating_add(*distance).min(last_key);
        let bucket;
        (bucket, ids) = ids.split_at(ids.partition_point(|(key, _)| *key <= end_key));
        next_key = end_key.checked_add(1);
        if compute_digest(&bucket) != *digest {
            for key_ids in bucket.chunk_by(|left, right| left.0 == right.0) {
                if list.len() >= ANSWER_BYTES {
                    next_key = Some(key_ids[0].0);
                    break 'buckets;
                }
                (key_ids.iter().filter(|(_, id)| is_offered(id)))
                    .for_each(|(_, id)| push_item(&mut list, id));
            }
        }
    }
    SyncBody::Ids {
        ids: list,
        next_key,
    }
}

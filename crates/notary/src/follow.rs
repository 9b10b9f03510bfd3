//! Answers the polls of gateways that follow this slot.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use pastnet_evidence::read::Listing;
use pastnet_evidence::{Hash, LeafWriter, Scope, UNCERTIFIED, hash_leaf};
use pastnet_follow::{
    Error, MAX_LISTED_READINGS, MAX_LISTED_SEALS, Mirror, Nonce, Poll, Position, SignedUpdate,
    Span, SpanKey, TestimonyBatch, TestimonyCodec, Update, compute_digest, decode_message,
    encode_message, select_readings,
};
use pastnet_protocol::{ReadingRef, SensorId};
use pastnet_storage::{SegmentScan, SegmentStore};

use crate::context::{Actions, Context};
use crate::ledger::Series;
use crate::message::Evidence;
use crate::read::Holdings;
use crate::store::LogRecord;
use crate::store::Store;

/// A further session replaces the one that was polled least recently.
const MAX_SESSIONS: usize = 4;
/// A session that has not been polled for this long is dropped when another one is.
const SESSION_TIMEOUT_MS: u64 = 120_000;
/// The segment data that one poll may decode. The spans that it does not reach have no listing yet.
const SCAN_BUDGET_BYTES: usize = 4 << 20;
const MAX_TESTIMONY_BYTES: usize = 1 << 20;

/// The sessions of one slot, most recently polled last.
#[derive(Default)]
pub struct FollowServer {
    sessions: VecDeque<Session>,
}

#[derive(Default)]
struct Session {
    nonce: Nonce,
    polled_ms: u64,
    mirror: Mirror,
    /// Only the spans that the last poll listed.
    scans: BTreeMap<SpanKey, SpanScan>,
    sent_record_ids: BTreeSet<Hash>,
    registry_length: usize,
    sent_key_proof: Vec<u8>,
    /// The number of the next testimony to send, while this slot is the follower's source.
    testimony: Option<(u32, TestimonyCodec)>,
}

/// What the segments hold in one span. They are read again only when a segment is added.
struct SpanScan {
    start: Position,
    /// The segments have been read for the timestamps before this one.
    until_ms: u64,
    /// The hash of each sealed leaf, with the index of its last reading in the span.
    seals: BTreeMap<Hash, Position>,
    /// The readings of unsigned segments, with their payloads.
    uncertified: BTreeSet<(Position, Vec<u8>)>,
}

impl SpanScan {
    fn new(start: Position) -> Self {
        Self {
            start,
            until_ms: start.timestamp_ms,
            seals: BTreeMap::new(),
            uncertified: BTreeSet::new(),
        }
    }

    fn is_too_large(&self) -> bool {
        self.seals.len() > MAX_LISTED_SEALS || self.uncertified.len() > MAX_LISTED_READINGS
    }

    /// Continues the scan. Returns whether it has covered `span`.
    fn advance(
        &mut self,
        scan: &mut LazyScan<'_>,
        sensor: SensorId,
        span: &Span,
    ) -> io::Result<bool> {
        if span.start < self.start || span.start > self.start && self.is_too_large() {
            *self = Self::new(span.start);
        }
        self.start = span.start;
        self.seals.retain(|_, last| *last >= span.start);
        self.uncertified
            .retain(|(item_index, _)| *item_index >= span.start);
        let range = Position::cover_span(sensor, span);
        if self.until_ms < range.to_ms
            && !self.is_too_large()
            && let Some(scan) = scan.get_scan()?
        {
            let page = scan.find_leaves(sensor, self.until_ms.max(range.from_ms), range.to_ms)?;
            self.until_ms = page.until_ms;
            for leaf in &page.sealed {
                let item_indices = select_readings(&leaf.bytes, span)
                    .map(|(reading, _)| Position::from_reading(reading));
                self.seals.extend(
                    item_indices
                        .max()
                        .map(|last| (hash_leaf(&leaf.bytes), last)),
                );
            }
            let readings = page
                .unsigned
                .iter()
                .flat_map(|leaf| select_readings(&leaf.bytes, span));
            for (reading, _) in readings {
                if !self.is_too_large() {
                    self.uncertified
                        .insert((Position::from_reading(reading), reading.payload.to_vec()));
                }
            }
        }
        Ok(self.until_ms >= range.to_ms && !self.is_too_large())
    }

    /// Returns the listing of `span`, of whose readings the ledger has the leaf `held`.
    fn create_listing(
        &self,
        sensor: SensorId,
        span: &Span,
        held: &[u8],
        marker: u32,
    ) -> Option<Listing> {
        let stored = self.uncertified.iter().map(|(item_index, payload)| {
            let (index, timestamp_ms) = (item_index.index, item_index.timestamp_ms);
            (
                ReadingRef {
                    index,
                    timestamp_ms,
                    payload,
                },
                marker,
            )
        });
        let entries: BTreeMap<_, _> = stored.chain(select_readings(held, span)).collect();
        let mut leaf = LeafWriter::new(sensor);
        entries
            .iter()
            .for_each(|(reading, received_s)| leaf.push(*reading, *received_s));
        (entries.len() <= MAX_LISTED_READINGS).then(|| Listing {
            unsealed: leaf.finish(),
            sealed: self.seals.keys().copied().collect(),
        })
    }
}

/// A scan that lists no directory unless a span needs it.
struct LazyScan<'a>(&'a SegmentStore, Option<SegmentScan<'a>>);

impl<'a> LazyScan<'a> {
    /// Returns `None` once the budget is spent.
    fn get_scan(&mut self) -> io::Result<Option<&mut SegmentScan<'a>>> {
        if self.1.is_none() {
            self.1 = Some(self.0.begin_scan(SCAN_BUDGET_BYTES)?);
        }
        Ok(self.1.as_mut().filter(|scan| !scan.is_exhausted()))
    }
}

impl FollowServer {
    /// Returns the encoded [`SignedUpdate`] for the encoded [`Poll`] `request`. The slot must have
    /// caught up, and its testimony must be committed.
    pub fn handle_poll(
        &mut self,
        holdings: &Holdings<'_>,
        actions: &mut Actions,
        request: &[u8],
    ) -> Result<Vec<u8>, Error> {
        let Holdings { context, store } = *holdings;
        let now_ms = context.now.monotonic_ms;
        self.sessions
            .retain(|session| now_ms < session.polled_ms + SESSION_TIMEOUT_MS);
        if let Some(first_ms) = store.segments.take_earliest_added_time_ms() {
            let scans = self
                .sessions
                .iter_mut()
                .flat_map(|session| session.scans.values_mut());
            scans.for_each(|scan| scan.until_ms = scan.until_ms.min(first_ms));
        }
        let poll: Poll = decode_message(request)?;
        let mut session = match poll.previous_nonce {
            None => Session::default(),
            Some(nonce) => (self
                .sessions
                .iter()
                .position(|session| session.nonce == nonce))
            .and_then(|index| self.sessions.remove(index))
            .ok_or(Error("its session is unknown"))?,
        };
        (session.nonce, session.polled_ms) = (poll.nonce, now_ms);
        session.mirror.apply_span_changes(&poll.spans)?;
        let update = encode_message(&Update {
            as_of_ms: holdings.context.get_as_of_ms(),
            record_ids: session.list_new_record_ids(context),
            listings: session.update_listings(context, store, &store.segments),
            testimony: session.collect_testimony(poll.testimony_backlog, store, actions),
        });
        let (fingerprint, cell) = (context.registry.fingerprint(), context.membership.cell);
        let mut signature =
            (context.signer).sign(&compute_digest(&fingerprint, cell, request, &update));
        if signature.key_proof == session.sent_key_proof {
            signature.key_proof.clear();
        } else {
            session.sent_key_proof.clone_from(&signature.key_proof);
        }
        if self.sessions.len() == MAX_SESSIONS {
            self.sessions.pop_front();
        }
        self.sessions.push_back(session);
        Ok(SignedUpdate { update, signature }.encode())
    }
}

impl Session {
    fn list_new_record_ids(&mut self, context: &Context<'_>) -> Vec<Hash> {
        let registry = context.registry;
        if std::mem::replace(&mut self.registry_length, registry.len()) == registry.len() {
            return Vec::new();
        }
        let scopes = [Scope::Global, Scope::Cell(context.membership.cell)];
        let ids = scopes
            .into_iter()
            .flat_map(|scope| registry.list_record_ids(scope));
        ids.filter(|id| self.sent_record_ids.insert(*id)).collect()
    }

    fn update_listings(
        &mut self,
        context: &Context<'_>,
        store: &Store,
        segments: &SegmentStore,
    ) -> pastnet_follow::ListingChanges {
        let (mut previous_scans, mut segments) =
            (std::mem::take(&mut self.scans), LazyScan(segments, None));
        let mut previous_end = None;
        self.mirror.replace_listings(|sensor, span| {
            // Overlapping spans would make this slot list the same readings many times.
            let is_overlapping =
                previous_end.replace((sensor, span.end)) > Some((sensor, span.start));
            if is_overlapping || sensor.cell() != context.membership.cell {
                return None;
            }
            let key = SpanKey {
                sensor,
                end: span.end,
            };
            let scan = previous_scans
                .remove(&key)
                .unwrap_or_else(|| SpanScan::new(span.start));
            let scan = self.scans.entry(key).or_insert(scan);
            // A span with an unreadable segment has no listing, as it would have no summary.
            scan.advance(&mut segments, sensor, span)
                .unwrap_or(false)
                .then_some(())?;
            let held = store
                .ledger
                .list_unsealed(Position::cover_span(sensor, span));
            let marker = (store.ledger.get_series(sensor)).map_or(UNCERTIFIED, Series::get_marker);
            scan.create_listing(sensor, span, &held, marker)
        })
    }

    fn collect_testimony(
        &mut self,
        backlog: Option<u8>,
        store: &Store,
        actions: &mut Actions,
    ) -> TestimonyBatch {
        let mut batch = TestimonyBatch::default();
        let Some(backlog) = backlog else {
            self.testimony = None;
            return batch;
        };
        let first_number = store
            .evidence
            .committed_count()
            .saturating_sub(backlog.into());
        let (next_number, codec) = self
            .testimony
            .get_or_insert_with(|| (first_number, TestimonyCodec::default()));
        for (number, _) in store.evidence.list_ids(*next_number) {
            if batch.get_size_bytes() > MAX_TESTIMONY_BYTES {
                break;
            }
            *next_number = number + 1;
            let bytes = store.read_evidence(actions, number).unwrap_or_default();
            if let Some(LogRecord::Evidence(evidence)) = LogRecord::decode(&bytes)
                && let Evidence::Whole { signature, .. } = &evidence
                && let Some(leaves) = evidence.parse_leaves()
            {
                codec.encode_testimony(&mut batch, signature.clone(), &leaves);
            }
        }
        batch
    }
}

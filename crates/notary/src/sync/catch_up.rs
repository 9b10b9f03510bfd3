//! Start-up: a notary copies what its peers hold before it vouches, signs or answers a reader.

use pastnet_evidence::Excerpt;
use pastnet_protocol::SensorId;

use super::block_pages::create_query;
use super::blocks::{Purpose, store_blocks};
use super::exchange::Exchange;
use super::message::{BlockCursor, CHUNK_BYTES, SyncMessage};
use super::requests::{Claims, Requests, get_deadline_ms};
use super::segments::SegmentSync;
use super::statements::{BUCKET_COUNT, list_digests, store_statements};
use crate::Result;
use crate::context::{Actions, Context};
use crate::read::{MAX_REQUESTED_RANGES, store_certificate_page};
use crate::store::seals::Rebuild;
use crate::store::{Store, checkpoint};

/// How long a notary that has enough peers waits for the others, which may hold a vouch that it lost.
const STRAGGLER_WAIT_MS: u64 = 1500;

/// What is being copied from one peer. Segments follow the unsealed data, because a peer may seal
/// and prune anything that the earlier stages have not copied yet. Only a stale disk needs `Statements`.
#[derive(Clone, PartialEq)]
enum Stage {
    RecordsAndTestimony,
    /// A stale disk copies the certificates at its closed indices, whose testimony it has dropped,
    /// from this sensor and timestamp on.
    Certificates(SensorId, u64),
    Blocks(BlockCursor),
    /// A stale disk first applies the segments that it has.
    Rebuild,
    Segments,
    /// The next bucket of each slot's statements.
    Statements(Vec<u8>),
    Complete,
}

#[derive(Clone)]
struct Source {
    stage: Stage,
    is_intact: bool,
    /// The monotonic time at which the first stage began.
    started_ms: u64,
}

pub enum Request {
    /// The certificates up to the end of a sensor.
    Certificates(SensorId),
    Blocks,
    /// The statements of a slot.
    Statements(u8),
}

pub struct CatchUp {
    pub requests: Requests<Request>,
    is_complete: bool,
    sources: Vec<Source>,
    rebuild: Rebuild,
    /// For the statements of each slot, until one peer has delivered them.
    claims: Claims<u8>,
    copied_signer_slots: u16,
    /// When enough peers were complete for the first time.
    sufficient_since_ms: Option<u64>,
    started_ms: u64,
    straggler_wait_ms: u64,
    received_bytes: usize,
}

impl CatchUp {
    pub fn new(incarnation: u32, slot_count: usize, started_ms: u64) -> Self {
        let source = Source {
            stage: Stage::RecordsAndTestimony,
            is_intact: false,
            started_ms,
        };
        Self {
            requests: Requests::new(incarnation),
            is_complete: false,
            sources: vec![source; slot_count],
            rebuild: Rebuild::default(),
            claims: Claims::default(),
            copied_signer_slots: 0,
            sufficient_since_ms: None,
            started_ms,
            straggler_wait_ms: STRAGGLER_WAIT_MS,
            received_bytes: 0,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn started_ms(&self) -> u64 {
        self.started_ms
    }

    /// Ends the catch-up at the first quorum.
    pub fn skip_straggler_wait(&mut self) {
        self.straggler_wait_ms = 0;
    }

    /// Adds `message` to the size that the end of the catch-up reports.
    pub fn count_received(&mut self, message: &SyncMessage<'_>) {
        if !self.is_complete {
            self.received_bytes += postcard::experimental::serialized_size(message).unwrap_or(0);
        }
    }

    pub fn get_next_timeout(&self) -> u64 {
        self.rebuild.get_next_timeout()
    }

    /// Returns true if the ledger reflects every stored segment, so that further ones may be stored.
    pub fn is_rebuilt(&self, store: &Store) -> bool {
        !store.is_stale() || self.rebuild.is_complete()
    }

    /// Records what a heartbeat says about the disk of `slot`. What was copied while the peer was
    /// stale may be incomplete, so its recovery restarts the copy.
    pub fn set_intact(&mut self, slot: u8, is_intact: bool, now_ms: u64) {
        let source = &mut self.sources[usize::from(slot)];
        let has_recovered = is_intact && !source.is_intact;
        source.is_intact = is_intact;
        if has_recovered {
            (source.stage, source.started_ms) = (Stage::RecordsAndTestimony, now_ms);
            self.fail_requests(slot);
        }
    }

    pub fn fail_requests(&mut self, slot: u8) {
        for request in self.requests.fail(slot) {
            if let Request::Statements(signer_slot) = request {
                self.claims.release(&signer_slot, slot);
            }
        }
    }

    /// Returns the number of blocks that were new.
    pub fn handle_block_page(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
        (slot, token): (u8, u32),
        next: Option<BlockCursor>,
        blocks: &[u8],
    ) -> u64 {
        if self.requests.finish(slot, token).is_none() || self.is_complete {
            return 0;
        }
        self.sources[usize::from(slot)].stage = next.map_or(Stage::Rebuild, Stage::Blocks);
        store_blocks(context, store, actions, slot, blocks, Purpose::CatchUp)
    }

    pub fn handle_certificates(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
        (slot, token): (u8, u32),
        excerpts: Vec<Excerpt>,
        end: Option<(SensorId, u64)>,
    ) -> Result<()> {
        if let Some(Request::Certificates(last_sensor)) = self.requests.finish(slot, token) {
            let (sensor, from_ms) = end.unwrap_or((last_sensor, u64::MAX));
            self.sources[usize::from(slot)].stage = Stage::Certificates(sensor, from_ms);
            store_certificate_page(context, store, actions, slot, excerpts)?;
        }
        Ok(())
    }

    pub fn handle_statements(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
        (slot, token): (u8, u32),
        next_bucket: u8,
        objects: &[u8],
    ) {
        let stage = &mut self.sources[usize::from(slot)].stage;
        let (Some(Request::Statements(signer_slot)), Stage::Statements(buckets)) =
            (self.requests.finish(slot, token), stage)
        else {
            return;
        };
        if !store_statements(
            context,
            store,
            context.membership.get_station(signer_slot),
            objects,
        ) {
            actions.report_invalid(slot);
        }
        let bucket = &mut buckets[usize::from(signer_slot)];
        *bucket = next_bucket.max(*bucket + 1);
        self.claims.release(&signer_slot, slot);
        self.copied_signer_slots |= u16::from(*bucket >= BUCKET_COUNT) << signer_slot;
    }

    /// Does the next step of a stale disk's rebuild. It verifies seals, so it needs the records of
    /// `q - 1` peers, which `informed_slots` has.
    pub fn advance_rebuild(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        informed_slots: u16,
    ) -> Result<()> {
        if self.is_rebuilt(store)
            || (informed_slots.count_ones() as usize) < context.quorum().size() - 1
        {
            return Ok(());
        }
        self.rebuild.advance(context, store)
    }

    /// Moves the copy from `slot`, whose registry records this station holds, forward.
    pub fn advance_source(
        &mut self,
        context: &Context<'_>,
        store: &Store,
        actions: &mut Actions,
        (exchange, segments): (&Exchange, &mut SegmentSync),
        slot: u8,
    ) -> Result<()> {
        let is_rebuilt = self.is_rebuilt(store);
        let Source {
            stage, started_ms, ..
        } = &mut self.sources[usize::from(slot)];
        if *stage == Stage::RecordsAndTestimony && exchange.is_synchronized(slot) {
            *stage = Stage::Certificates(SensorId(0), 0);
        }
        if let Stage::Certificates(sensor, from_ms) = *stage
            && self.requests.count(slot) == 0
        {
            let spans =
                (store.ledger.list_closed_spans(sensor, from_ms)).filter(|_| store.is_stale());
            let ranges = Vec::from_iter(spans.take(MAX_REQUESTED_RANGES));
            if let Some(last) = ranges.last() {
                let token =
                    (self.requests).begin(context, slot, Request::Certificates(last.sensor));
                actions.send_sync(slot, SyncMessage::GetCertificates { token, ranges });
            } else {
                *stage = Stage::Blocks(BlockCursor::default());
            }
        }
        if *stage == Stage::Rebuild && is_rebuilt {
            segments.start_catch_up(context, store, slot)?;
            *stage = Stage::Segments;
        }
        if *stage == Stage::Segments && is_rebuilt {
            segments.send_requests(context, store, actions, slot)?;
            if segments.is_synchronized(slot) {
                let first_bucket = if store.is_stale() { 0 } else { BUCKET_COUNT };
                *stage = Stage::Statements(vec![first_bucket; context.membership.slot_count()]);
            }
        }
        match stage {
            Stage::Blocks(from) if self.requests.count(slot) == 0 => {
                let query = create_query(context, &store.ledger, *from, *started_ms);
                let token = self.requests.begin(context, slot, Request::Blocks);
                actions.send_sync(slot, SyncMessage::ListBlocks { token, query });
            }
            Stage::Statements(buckets) if buckets.iter().all(|bucket| *bucket >= BUCKET_COUNT) => {
                *stage = Stage::Complete
            }
            Stage::Statements(buckets) => {
                let buckets = buckets.clone();
                self.request_statements(context, store, actions, slot, &buckets);
            }
            _ => {}
        }
        Ok(())
    }

    /// One peer at a time is asked for a signer's statements until they have arrived. The others
    /// then answer the digests with little or nothing.
    fn request_statements(
        &mut self,
        context: &Context<'_>,
        store: &Store,
        actions: &mut Actions,
        slot: u8,
        buckets: &[u8],
    ) {
        for (&first_bucket, signer_slot) in buckets.iter().zip(0..) {
            let is_open = (self.requests.list(slot)).any(
                |request| matches!(request, Request::Statements(other) if *other == signer_slot),
            );
            let is_copied = self.copied_signer_slots >> signer_slot & 1 == 1;
            let may_claim = self.requests.count(slot) == 0
                && self
                    .claims
                    .is_available(&signer_slot, true, context.now.monotonic_ms);
            if first_bucket < BUCKET_COUNT && !is_open && (is_copied || may_claim) {
                let deadline_ms = get_deadline_ms(context, CHUNK_BYTES / 2);
                self.claims.claim(signer_slot, slot, deadline_ms);
                // A peer delivers at most `BUCKET_COUNT` parts.
                self.claims.extend(&signer_slot, slot, deadline_ms);
                let digests = list_digests(
                    store,
                    context.membership.get_station(signer_slot),
                    first_bucket,
                );
                let token = self
                    .requests
                    .begin(context, slot, Request::Statements(signer_slot));
                actions.send_sync(
                    slot,
                    SyncMessage::GetStatements {
                        token,
                        signer_slot,
                        first_bucket,
                        digests,
                    },
                );
            }
        }
    }

    /// Ends the catch-up if enough peers are complete.
    pub fn finish_if_sufficient(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
        segments: &SegmentSync,
    ) -> Result<()> {
        let now_ms = context.now.monotonic_ms;
        if !self.is_rebuilt(store) || !self.has_enough_sources(context, store, segments) {
            self.sufficient_since_ms = None;
            return Ok(());
        }
        let waited_ms = now_ms - *self.sufficient_since_ms.get_or_insert(now_ms);
        if waited_ms < self.straggler_wait_ms
            && self.list_complete_slots().count() < self.sources.len() - 1
        {
            return Ok(());
        }
        if store.is_stale() {
            // The rewrite removes damaged files, which would mark the disk stale at every start.
            checkpoint::write_checkpoint(context, store, actions)?;
        }
        store.mark_caught_up()?;
        self.is_complete = true;
        tracing::info!(
            cell = context.membership.cell.0,
            slot = context.membership.slot,
            duration_ms = now_ms - self.started_ms,
            received_bytes = self.received_bytes,
            "caught up"
        );
        Ok(())
    }

    /// An intact disk and `q - 1` peers form a quorum. A stale disk needs `q` intact peers, except
    /// in a cell that a recovery record rebuilds from the survivors that it names.
    fn has_enough_sources(
        &self,
        context: &Context<'_>,
        store: &Store,
        segments: &SegmentSync,
    ) -> bool {
        let (membership, quorum_size) = (&context.membership, context.quorum().size());
        let is_retiring = |member: &_| {
            context
                .registry
                .is_station_retiring(membership.cell, *member)
        };
        if store.is_stale() && membership.stations().iter().any(is_retiring) {
            // The testimony of that member cannot be restored before its replacement.
            return false;
        }
        let has_quorum = self.list_complete_slots().count() >= quorum_size - 1;
        let is_intact = |slot: &u8| {
            self.sources[usize::from(*slot)].is_intact && !segments.has_lost_segments(*slot)
        };
        if !store.is_stale() || self.list_complete_slots().filter(is_intact).count() >= quorum_size
        {
            return has_quorum;
        }
        let is_joining = |recovery: &&pastnet_evidence::Recovery| {
            !store.has_served()
                && (recovery.changes.iter())
                    .any(|change| change.station == membership.get_own_station())
        };
        let is_copied = |station| {
            (membership.find_slot(station)).is_none_or(|slot| {
                slot == membership.slot || self.sources[usize::from(slot)].stage == Stage::Complete
            })
        };
        has_quorum
            && (context.registry.list_recoveries(membership.cell))
                .filter(is_joining)
                .any(|recovery| recovery.survivors.iter().copied().all(is_copied))
    }

    fn list_complete_slots(&self) -> impl Iterator<Item = u8> {
        (self.sources.iter().zip(0..))
            .filter_map(|(source, slot)| (source.stage == Stage::Complete).then_some(slot))
    }
}

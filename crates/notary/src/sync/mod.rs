//! Copies from the other slots what this one lacks: at start-up, and whenever a message was lost.
//!
//! Each item is fetched from one peer, in chunks, and the others are asked only for digests. A
//! peer has a bounded number of open requests, so copies drain at the rate that its link has left.
//! See `docs/catch-up.md`.

mod backfill;
mod block_pages;
mod blocks;
mod catch_up;
mod exchange;
mod message;
mod repair;
mod requests;
mod segments;
mod statements;

use pastnet_evidence::Signature;

use self::backfill::Backfill;
pub use self::blocks::encode_blocks;
use self::catch_up::CatchUp;
use self::exchange::Exchange;
pub use self::message::{FetchedEvidence, SyncMessage};
use self::repair::Repairer;
use self::requests::list_slots;
use self::segments::SegmentSync;
use crate::Result;
use crate::context::{Actions, Context};
use crate::message::Inventory;
use crate::read::collect_certificates;
use crate::store::Store;

/// A peer that leaves a request unanswered for this long makes no progress, and is disconnected.
const STALL_TIMEOUT_MS: u64 = 120_000;

pub struct Synchronizer {
    pub catch_up: CatchUp,
    pub exchange: Exchange,
    pub segments: SegmentSync,
    backfill: Backfill,
    repairer: Repairer,
    /// Bitmap of the peers that have sent a heartbeat since their connection last failed.
    reachable_slots: u16,
    /// Bitmap of the peers whose registry records this station has held at some time.
    informed_slots: u16,
    /// The incarnation in each slot's last heartbeat.
    incarnations: Vec<Option<u32>>,
    pub stored_block_count: u64,
}

impl Synchronizer {
    pub fn new(incarnation: u32, slot_count: usize, now_ms: u64) -> Self {
        Self {
            catch_up: CatchUp::new(incarnation, slot_count, now_ms),
            exchange: Exchange::new(incarnation, slot_count),
            segments: SegmentSync::new(incarnation, slot_count),
            backfill: Backfill::new(incarnation),
            repairer: Repairer::new(incarnation),
            reachable_slots: 0,
            informed_slots: 0,
            incarnations: vec![None; slot_count],
            stored_block_count: 0,
        }
    }

    /// Begins the catch-up of `store`, whose log has been replayed.
    pub fn start(&mut self, context: &Context<'_>, store: &Store) {
        self.exchange.announced_count = store.evidence.committed_count();
        self.backfill
            .start_pass(context.now.monotonic_ms, &store.ledger);
    }

    /// Records that this station holds the registry records of `slot`.
    pub fn add_informed_slot(&mut self, slot: u8) {
        self.informed_slots |= 1 << slot;
    }

    pub fn handle_heartbeat(
        &mut self,
        context: &Context<'_>,
        store: &Store,
        slot: u8,
        is_intact: bool,
        inventory: Inventory,
    ) {
        // A notary that was closed has dropped the requests that arrived meanwhile.
        if self.incarnations[usize::from(slot)].replace(inventory.incarnation)
            != Some(inventory.incarnation)
        {
            self.handle_unreachable(slot);
        }
        self.reachable_slots |= 1 << slot;
        self.catch_up
            .set_intact(slot, is_intact, context.now.monotonic_ms);
        (self.exchange).handle_inventory(context, &store.evidence, slot, inventory, false);
    }

    /// Fails the requests to `slot`. It gets no further one before its next heartbeat.
    pub fn handle_unreachable(&mut self, slot: u8) {
        self.reachable_slots &= !(1 << slot);
        self.catch_up.fail_requests(slot);
        self.exchange.fail_requests(slot);
        self.segments.fail_requests(slot);
        self.backfill.fail_requests(slot);
        self.repairer.requests.fail(slot);
    }

    /// Returns the signatures of the testimony that `message` delivered. [`Self::advance`] must follow.
    pub fn handle_message(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
        slot: u8,
        message: SyncMessage<'_>,
    ) -> Result<Vec<Signature>> {
        self.catch_up.count_received(&message);
        let (ledger, evidence) = (&store.ledger, &store.evidence);
        match message {
            SyncMessage::ListEvidence {
                incarnation,
                from,
                digests,
            } => (self.exchange).send_inventory(
                evidence,
                actions,
                slot,
                (incarnation, from),
                &digests,
            ),
            SyncMessage::Inventory(inventory) => {
                (self.exchange).handle_inventory(context, evidence, slot, inventory, true)
            }
            SyncMessage::GetEvidence {
                token,
                ids,
                full_count,
            } => exchange::send_evidence(store, actions, (slot, token), &ids, full_count),
            SyncMessage::Evidence {
                token,
                absent,
                objects,
            } => {
                return (self.exchange).handle_evidence(
                    context,
                    store,
                    actions,
                    (slot, token),
                    &absent,
                    objects,
                );
            }
            SyncMessage::GetBlocks { token, ranges } => {
                repair::send_offers(ledger, actions, (slot, token), &ranges)
            }
            SyncMessage::Blocks { token, blocks } => {
                self.stored_block_count +=
                    (self.repairer).handle_blocks(context, store, actions, (slot, token), blocks)
            }
            SyncMessage::GetReadings {
                token,
                first_sensor,
                gaps,
            } => backfill::send_readings(
                context,
                ledger,
                actions,
                (slot, token),
                first_sensor,
                &gaps,
            ),
            SyncMessage::Readings {
                token,
                sensor_count,
                blocks,
            } => {
                self.stored_block_count += (self.backfill).handle_readings(
                    context,
                    store,
                    actions,
                    (slot, token),
                    sensor_count,
                    blocks,
                )
            }
            SyncMessage::ListBlocks { token, query } => {
                block_pages::send_block_page(context, ledger, actions, (slot, token), &query)
            }
            SyncMessage::BlockPage {
                token,
                next,
                blocks,
            } => {
                self.stored_block_count += (self.catch_up).handle_block_page(
                    context,
                    store,
                    actions,
                    (slot, token),
                    next,
                    blocks,
                )
            }
            SyncMessage::GetCertificates { token, ranges } => {
                store.commit_testimony()?;
                let (excerpts, end) = collect_certificates(context, store, actions, &ranges);
                actions.send_sync(
                    slot,
                    SyncMessage::Certificates {
                        token,
                        excerpts,
                        end,
                    },
                );
            }
            SyncMessage::Certificates {
                token,
                excerpts,
                end,
            } => (self.catch_up).handle_certificates(
                context,
                store,
                actions,
                (slot, token),
                excerpts,
                end,
            )?,
            SyncMessage::GetStatements {
                token,
                signer_slot,
                first_bucket,
                digests,
            } => match context.membership.stations().get(usize::from(signer_slot)) {
                Some(signer) => statements::send_statements(
                    store,
                    actions,
                    (slot, token),
                    *signer,
                    first_bucket,
                    &digests,
                ),
                None => actions.report_invalid(slot),
            },
            SyncMessage::Statements {
                token,
                next_bucket,
                objects,
            } => (self.catch_up).handle_statements(
                context,
                store,
                actions,
                (slot, token),
                next_bucket,
                objects,
            ),
            SyncMessage::ListSegments {
                token,
                page,
                digest,
            } => segments::send_page(&store.segments, actions, (slot, token), page, digest)?,
            SyncMessage::Segments {
                token,
                ids,
                has_more,
            } => (self.segments).handle_page(context, store, (slot, token), &ids, has_more)?,
            SyncMessage::GetSegment { token, id, offset } => {
                segments::send_chunk(&store.segments, actions, (slot, token), id, offset)
            }
            SyncMessage::SegmentChunk {
                token,
                size_bytes,
                bytes,
            } => (self.segments).handle_chunk(
                context,
                store,
                actions,
                (slot, token),
                size_bytes as usize,
                bytes,
            )?,
        }
        Ok(Vec::new())
    }

    /// Runs once a second. [`Self::advance`] must follow.
    pub fn run_maintenance(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
    ) -> Result<()> {
        let now_ms = context.now.monotonic_ms;
        let sent_ms = now_ms.saturating_sub(STALL_TIMEOUT_MS);
        let stalled_slots = self.catch_up.requests.find_silent_slots(sent_ms)
            | self.exchange.find_silent_slots(sent_ms)
            | self.segments.requests.find_silent_slots(sent_ms)
            | self.backfill.requests.find_silent_slots(sent_ms)
            | self.repairer.requests.find_silent_slots(sent_ms);
        for slot in list_slots(context, stalled_slots, 0) {
            self.handle_unreachable(slot);
            actions.stalled_slots.push(slot);
        }
        self.exchange.remove_expired_claims(now_ms);
        if context.is_ready() && !self.backfill.is_running() {
            (self.repairer).request_repairs(
                context,
                &mut store.ledger,
                actions,
                self.reachable_slots,
            );
        }
        Ok(self.segments.run_maintenance(context, store)?)
    }

    /// Sends the requests that the last input has made possible, and ends the catch-up when it can.
    pub fn advance(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
    ) -> Result<()> {
        let (now_ms, slots) = (
            context.now.monotonic_ms,
            self.reachable_slots & self.informed_slots,
        );
        (self.catch_up).advance_rebuild(context, store, self.informed_slots)?;
        // Captured peers alone must not be able to interrupt the testimony and the repairs.
        if self.exchange.count_backlogs() > context.quorum().k.into() {
            self.backfill.start_pass(now_ms, &store.ledger);
        }
        self.backfill
            .send_requests(context, &store.ledger, actions, slots);
        for slot in list_slots(context, slots, 0) {
            self.exchange
                .request_inventory(now_ms, &store.evidence, actions, slot);
            if !self.backfill.is_running() {
                self.exchange
                    .request_evidence(context, &store.evidence, actions, slot);
                if !self.catch_up.is_complete() {
                    let parts = (&self.exchange, &mut self.segments);
                    self.catch_up
                        .advance_source(context, store, actions, parts, slot)?;
                }
            }
            if self.catch_up.is_rebuilt(store) {
                self.segments.send_requests(context, store, actions, slot)?;
            }
        }
        if !self.catch_up.is_complete() {
            (self.catch_up).finish_if_sufficient(context, store, actions, &self.segments)?;
        }
        Ok(())
    }
}

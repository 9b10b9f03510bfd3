//! Fetches candidate blocks for the windows that fail.

use super::blocks::{BlockWriter, Purpose, store_blocks};
use super::message::{Fingerprint, SyncMessage, compute_digest};
use super::requests::{Requests, list_slots};
use crate::context::{Actions, Context};
use crate::ledger::{IndexRange, Ledger, RepairBudget};
use crate::message::Block;
use crate::store::Store;

/// The most ranges in one request. A peer has one open request, so repair drains at its rate.
const MAX_RANGES: usize = 1024;
/// See [`RepairBudget`]. A request of one window has about 15 bytes.
const CREDIT_PER_SECOND: usize = 32;
const CREDIT_PER_BLOCK: usize = 4;
const MAX_FINGERPRINTS: usize = 32;

pub struct Repairer {
    pub requests: Requests<()>,
    request_count: usize,
    budget: RepairBudget,
}

impl Repairer {
    pub fn new(incarnation: u32) -> Self {
        Self {
            requests: Requests::new(incarnation),
            request_count: 0,
            budget: RepairBudget::default(),
        }
    }

    /// Asks one of the peers in `slots` for the windows that fail for the first time, and all of
    /// them for the others. Peers that have not answered their last request are left out.
    pub fn request_repairs(
        &mut self,
        context: &Context<'_>,
        ledger: &mut Ledger,
        actions: &mut Actions,
        slots: u16,
    ) {
        let idle_slots: Vec<u8> = list_slots(
            context,
            slots & context.live_slots.bits(),
            self.request_count,
        )
        .filter(|slot| self.requests.count(*slot) == 0)
        .collect();
        let limit = if idle_slots.is_empty() { 0 } else { MAX_RANGES };
        self.budget.credit = (self.budget.credit + CREDIT_PER_SECOND).min(MAX_RANGES);
        let limits = (limit, &mut self.budget);
        let repairs =
            ledger.collect_repairs(context.now.monotonic_ms, context.get_transit_ms(), limits);
        self.request_count += usize::from(!repairs.is_empty());
        for (rank, slot) in idle_slots.into_iter().enumerate() {
            let mut ranges = (repairs.iter())
                .filter_map(|(range, is_repeated)| (rank == 0 || *is_repeated).then_some(*range))
                .peekable();
            if ranges.peek().is_some() {
                let token = self.requests.begin(context, slot, ());
                let ranges = ranges
                    .map(|range| (range, list_fingerprints(ledger, range, token)))
                    .collect();
                actions.send_sync(slot, SyncMessage::GetBlocks { token, ranges });
            }
        }
    }

    /// Returns the number of blocks that were new.
    pub fn handle_blocks(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
        (slot, token): (u8, u32),
        blocks: &[u8],
    ) -> u64 {
        self.requests.finish(slot, token);
        let stored_count = store_blocks(context, store, actions, slot, blocks, Purpose::Repair);
        self.budget.credit += CREDIT_PER_BLOCK * stored_count as usize;
        stored_count
    }
}

/// Returns a short hash of `block`. A forger cannot match it for the `salt` of every request.
fn compute_fingerprint(block: &Block<'_>, salt: u32) -> Fingerprint {
    let [first, second, ..] = compute_digest(&(salt, block));
    [first, second]
}

/// Returns the fingerprints of the blocks in `range`, which the peer then need not send.
fn list_fingerprints(ledger: &Ledger, range: IndexRange, salt: u32) -> Vec<Fingerprint> {
    let rows = ledger.list_window_rows(range).iter().take(MAX_FINGERPRINTS);
    rows.map(|row| compute_fingerprint(&Block::from_row(range.sensor, row), salt))
        .collect()
}

/// Answers [`SyncMessage::GetBlocks`].
pub fn send_offers(
    ledger: &Ledger,
    actions: &mut Actions,
    (slot, token): (u8, u32),
    ranges: &[(IndexRange, Vec<Fingerprint>)],
) {
    let mut writer = BlockWriter::default();
    for (range, held) in ranges
        .iter()
        .take(2 * MAX_RANGES)
        .filter(|(range, held)| range.is_one_window() && held.len() <= MAX_FINGERPRINTS)
    {
        for row in ledger.list_offers(*range) {
            let block = Block::offer_row(range.sensor, row, ledger.rules());
            if !held.contains(&compute_fingerprint(&block, token)) {
                writer.push(block);
            }
        }
        if writer.is_full() {
            break;
        }
    }
    actions.send_sync(
        slot,
        SyncMessage::Blocks {
            token,
            blocks: &writer.finish(),
        },
    );
}

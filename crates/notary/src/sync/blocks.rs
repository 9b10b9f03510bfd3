//! Three ways to copy candidate blocks: in bulk, by comparison, and for failing windows.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::read::LeafColumns;
use pastnet_evidence::{LeafRef, LeafWriter, UNCERTIFIED, is_valid_reading};
use pastnet_protocol::{MAX_SLOTS, Run, SensorId};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use self::BlockClass::{Recent, Volatile, Witnessed};
use super::reconciler::*;
use crate::Result;
use crate::context::SlotIo;
use crate::ledger::{
    Admission, IndexRange, RepairBudget, Row, Series, Source, flag, list_run_rows,
};
use crate::message::{Block, decode_value, encode_value};
use crate::packed::{MAX_EXPANDED_BYTES, compress, decompress, iterate_items, push_item};
use crate::store::{LogRecord, push_stored_block};

/// The most blocks in an item.
const MAX_BLOCKS: usize = 2 * CHUNK_BYTES;
/// Readings up to this old come with their witnesses, since some window may still need them.
const WITNESS_AGE_MS: u64 = 55_000;
/// How long a reading without witnesses waits for its testimony before its window is repaired.
const BACKFILL_REPAIR_DELAY_MS: u64 = 120_000;
/// The sensors of one item of [`ReadingSet`].
const GROUP_SENSORS: usize = 160;
const MAX_GAPS_PER_SENSOR: usize = 4;
/// The least time between the end of a backfill and the start of the next.
const BACKFILL_INTERVAL_MS: u64 = 15_000;
/// The most windows in one request, and fingerprints for one window.
const MAX_WINDOWS: usize = 1024;
const MAX_FINGERPRINTS: usize = 32;
/// See [`RepairBudget`]. A request of one window has about 20 bytes.
/// The second value applies while a backlog arrives, when the peers mostly have the same holes.
const CREDIT_PER_SECOND: [usize; 2] = [32, 2];
const CREDIT_PER_BLOCK: usize = 4;

/// Why a peer's blocks were requested, which decides how many of them are stored.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Repair,
    Backfill,
    CatchUp,
}

/// Returns the item of [`BlockSet`] or [`WindowSet`] with `blocks`.
pub fn encode_blocks<'a>(blocks: impl IntoIterator<Item = Block<'a>>) -> Vec<u8> {
    let mut list = Vec::new();
    (blocks.into_iter()).for_each(|block| push_item(&mut list, &encode_value(&block)));
    list
}

/// Returns the blocks in the item of [`BlockSet`] or [`WindowSet`].
fn decode_blocks(item: &[u8]) -> impl Iterator<Item = Option<Block<'_>>> {
    iterate_items(item).map(decode_value)
}

/// Stores and logs those of the sender's `blocks` that are well-formed and expected. Returns their count.
fn store_blocks<'a>(
    io: &mut SlotIo<'_>,
    blocks: impl Iterator<Item = Option<Block<'a>>>,
    purpose: Purpose,
) -> u64 {
    let (slot, arrival) = (io.context.sender, io.context.get_arrival());
    let is_stale = match purpose {
        Purpose::CatchUp => io.store.is_refilling(),
        _ => io.store.is_stale(),
    };
    let max_per_index = match purpose {
        Purpose::CatchUp => io.context.membership.slot_count(),
        _ => usize::from(io.context.quorum().k) + 1,
    };
    let (ledger, mut record, mut rows, mut stored_count) =
        (io.store.ledger_mut(), Vec::new(), Vec::new(), 0);
    for block in blocks.take(MAX_BLOCKS) {
        let Some(block) = block.filter(|block| is_valid_reading(block.reading)) else {
            io.actions.report_invalid(slot);
            break;
        };
        let Some(series) = ledger.get_series(block.sensor) else {
            continue;
        };
        // A copy includes what the peer got from other peers, forgeries too. A notary that lost
        // nothing keeps half of the peer's quota for repair.
        let is_expected = match purpose {
            Purpose::Repair => series.is_repairable(block.reading.index, ledger.rules().slot),
            _ => is_stale || ledger.has_spare_repair_capacity(slot, block.sensor),
        };
        let witness_bytes = series.layout().get_witness_bytes(block.reading.index);
        let run = (block
            .witnesses
            .filter(|bytes| series.layout().is_run(bytes)))
        .and_then(|bytes| Run::parse(bytes, &series.layout()).ok());
        if let Some(run) = run.filter(|run| is_expected && !series.has_run(run)) {
            rows = list_run_rows(&run, Source::Repair(slot), arrival.stored_s);
            rows.retain(|row| !series.is_pruned(row.reading()));
            series.attach_run(&run, &mut rows, ledger.rules());
            let (logged_rows, limit) = (rows.clone(), Some(max_per_index));
            if ledger.admit_blocks(block.sensor, &mut rows, limit, arrival.monotonic_ms)
                == Admission::Stored
            {
                (logged_rows.iter())
                    .for_each(|row| push_stored_block(&mut record, block.sensor, row));
                stored_count += 1;
            }
            continue;
        }
        // A block that `is_pruned` is useless, but a stale disk may have acked it.
        if !is_expected
            || (block.witnesses).is_some_and(|witnesses| witnesses.len() != witness_bytes)
            || (series.is_pruned(block.reading) && !(is_stale && purpose == Purpose::CatchUp))
        {
            continue;
        }
        let awaits_testimony = purpose == Purpose::Backfill && block.witnesses.is_none();
        let changed_ms =
            arrival.monotonic_ms + BACKFILL_REPAIR_DELAY_MS * u64::from(awaits_testimony);
        let row = block.to_row(Source::Repair(slot), arrival.stored_s);
        rows.push(row.clone());
        if ledger.admit_blocks(block.sensor, &mut rows, Some(max_per_index), changed_ms)
            == Admission::Stored
        {
            push_stored_block(&mut record, block.sensor, &row);
            stored_count += 1;
        }
    }
    if !record.is_empty() {
        io.store.append_record(&LogRecord::Blocks(&record));
        (io.actions).schedule_commit(io.context.tuning.batch_window_ms);
    }
    io.actions.status.repaired_blocks += stored_count;
    stored_count
}

/// The *backfill* fetches each unsealed reading that a notary missed once, so that its testimony,
/// which `n` slots signed, can follow in short form. Nothing depends on the result.
///
/// An id is the first sensor number of a group. A hint is a sensor number, and the gaps of each
/// sensor from it on: a first index and the index after the last, which wraps to 0. An item is the
/// number of the first sensor that it does not answer, the readings, 1 plus the length of each one's
/// witnesses or 0 in compressed form, and the witnesses.
#[derive(Default)]
pub struct ReadingSet {
    /// The next sensor number of each unfinished group.
    cursors: BTreeMap<usize, usize>,
    next_backfill_ms: u64,
}

impl Reconciler<ReadingSet> {
    pub fn is_running(&self) -> bool {
        !self.set.cursors.is_empty()
    }

    /// Starts a backfill of all sensors, unless one is running or has just ended.
    pub fn start_backfill(&mut self, io: &SlotIo<'_>) {
        if !self.is_running() && io.get_now_ms() >= self.set.next_backfill_ms {
            let sensor_count = io.store.ledger().list_series().len();
            self.item_bytes = CHUNK_BYTES * sensor_count.min(GROUP_SENSORS) / GROUP_SENSORS;
            for group in (0..sensor_count).step_by(GROUP_SENSORS) {
                self.set.cursors.insert(group, group);
                for slot in io.context.membership.list_peer_slots() {
                    self.queue_item(slot.into(), group, 0, false);
                }
            }
        }
    }
}

impl ItemSet for ReadingSet {
    type Io<'a> = SlotIo<'a>;
    type Id = usize;
    const KIND: SetKind = SetKind::Readings;
    /// A cell has about as many groups as peers, whose uplinks are the limit.
    const OPEN_REQUESTS: usize = 1;

    fn is_needed(&self, _: &SlotIo<'_>, group: usize) -> Result<bool> {
        Ok(self.cursors.contains_key(&group))
    }

    fn create_hint(&self, io: &SlotIo<'_>, fetch: &Fetch<Self>, _: u32) -> Vec<u8> {
        let (ledger, first_number) = (io.store.ledger(), self.cursors[&fetch.id]);
        let list_gaps = |series: &Series| {
            let gaps = ledger.list_gaps(series, MAX_GAPS_PER_SENSOR).into_iter();
            Vec::from_iter(gaps.map(|(first, last)| (first, last.wrapping_add(1))))
        };
        let series_list = ledger.list_series().iter().take(fetch.id + GROUP_SENSORS);
        let gaps = Vec::from_iter(series_list.skip(first_number).map(list_gaps));
        encode_value(&(first_number, gaps))
    }

    fn read_item(io: &mut SlotIo<'_>, _: usize, hint: &[u8]) -> Result<Vec<u8>> {
        let hint = &hint[..hint.len().min(CHUNK_BYTES)];
        let (first_number, gaps): (usize, Vec<Vec<(u32, u32)>>) =
            decode_value(hint).unwrap_or_default();
        let (ledger, quorum) = (io.store.ledger(), io.context.quorum());
        let recent_ms = io.context.now.wall_ms.saturating_sub(WITNESS_AGE_MS);
        let (mut leaves, mut lengths, mut witnesses) = (Vec::new(), Vec::new(), Vec::new());
        let (mut end_number, mut payload_bytes) = (first_number.saturating_add(gaps.len()), 0);
        let series_list = ledger.list_series().iter().enumerate().skip(first_number);
        for ((number, series), gaps) in series_list.zip(&gaps).take(GROUP_SENSORS) {
            if payload_bytes + witnesses.len() >= CHUNK_BYTES {
                end_number = number;
                break;
            }
            for &(first_index, end_index) in gaps.iter().take(MAX_GAPS_PER_SENSOR) {
                let (sensor, last_index) =
                    (series.sensor(), end_index.wrapping_sub(1).max(first_index));
                let view = series.view_indices(first_index, last_index);
                let range = series.create_range(first_index, last_index);
                let mut rows = view.list_offers(ledger.rules(), range);
                rows.dedup_by(|left, right| left.reading() == right.reading());
                let mut leaf = LeafWriter::new(sensor);
                for row in rows.into_iter().take(CHUNK_BYTES / MAX_GAPS_PER_SENSOR) {
                    let block = Block::offer_row(sensor, row, ledger.rules());
                    let is_useful = row.timestamp_ms >= recent_ms || !row.is_settled(quorum);
                    let offered = block.witnesses.filter(|_| is_useful);
                    leaf.push(row.reading(), UNCERTIFIED);
                    lengths.push(offered.map_or(0, |bytes| bytes.len() as u16 + 1));
                    witnesses.extend(offered.unwrap_or_default());
                    payload_bytes += block.reading.payload.len();
                }
                leaves.extend((!leaf.is_empty()).then(|| leaf.finish()));
            }
        }
        let columns = LeafColumns::encode(leaves.iter().map(Vec::as_slice));
        let lengths = compress(&encode_value(&lengths));
        let (lengths, witnesses) = (Bytes::new(&lengths), Bytes::new(&witnesses));
        Ok(encode_value(&(end_number, columns, lengths, witnesses)))
    }

    fn store_item(&mut self, io: &mut SlotIo<'_>, reply: Reply<'_, Self>) -> Result<Outcome> {
        let Some((end_number, columns, lengths, mut witnesses)) =
            decode_value::<(usize, LeafColumns, &[u8], &[u8])>(reply.item)
        else {
            return Ok(Outcome::Postponed);
        };
        let leaves: Vec<_> = columns.decode_page().unwrap_or_default();
        let lengths = decompress(lengths, MAX_EXPANDED_BYTES).unwrap_or_default();
        let mut lengths = decode_value::<Vec<u16>>(&lengths).into_iter().flatten();
        let mut blocks = Vec::new();
        for leaf in (leaves.iter().take(MAX_BLOCKS)).flat_map(|leaf| LeafRef::parse(leaf)) {
            let entries = leaf.iter().zip(&mut lengths);
            for ((reading, _), length) in entries.take(MAX_BLOCKS - blocks.len()) {
                let length = usize::from(length).checked_sub(1);
                blocks.push(Some(Block {
                    sensor: leaf.sensor(),
                    reading,
                    witnesses: length.and_then(|length| witnesses.split_off(..length)),
                }));
            }
        }
        store_blocks(io, blocks.into_iter(), Purpose::Backfill);
        let (group, sensor_count) = (reply.fetch.id, io.store.ledger().list_series().len());
        match self.cursors.get_mut(&group) {
            Some(cursor) if *cursor < end_number => *cursor = end_number,
            _ => return Ok(Outcome::Postponed),
        }
        if end_number >= sensor_count.min(group + GROUP_SENSORS) {
            self.cursors.remove(&group);
            self.next_backfill_ms = io.get_now_ms() + BACKFILL_INTERVAL_MS;
        }
        reply.fetch.progress = vec![1];
        Ok(Outcome::Partial)
    }
}

/// The blocks that testimony does not cover. Each may have been acknowledged, so a catch-up needs
/// those of every peer that it counts.
///
/// The filter is the result of [`Self::create_filter`].
#[derive(Default)]
pub struct BlockSet {
    /// The ledger's `get_last_vouched_ms` after the replay. A later block raises that if it restores
    /// the witnesses of a vouched row, which then takes the block's `stored_s`.
    pub replayed_vouch_ms: u64,
    /// By slot, the readings that the peer has listed under an inverted filter, while its pass has one.
    earlier_readings: [Option<BTreeSet<BlockId>>; MAX_SLOTS],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockId {
    sensor: SensorId,
    index: u32,
    reading_hash: [u8; 8],
    witness_hash: Option<[u8; 4]>,
}

/// See [`BlockSet::create_filter`].
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct BlockFilter {
    recent_ms: u64,
    cutoff_ms: u64,
    age_ms: u64,
    from_ms: u64,
    /// A block that a peer has stored later is left out.
    to_ms: u64,
    is_inverted: bool,
}

impl BlockFilter {
    /// Returns the filter of the blocks that this one leaves out, if there can be any.
    pub fn invert(self) -> Option<Self> {
        let is_inverted = true;
        (self.from_ms > 0).then_some(Self {
            is_inverted,
            ..self
        })
    }
}

/// The first bits of a key. Peers differ in each class for other reasons, so each has its own buckets.
#[derive(Clone, Copy, PartialEq)]
enum BlockClass {
    /// Certified or not, because peers learn that at different times.
    Recent,
    /// Earlier blocks with witnesses. A notary that missed a seal has many that its peers have pruned.
    Witnessed,
    /// The latest blocks, and earlier readings without witnesses, which may only await a seal.
    Volatile,
}

fn get_block_id(mut block: Block<'_>) -> BlockId {
    BlockId {
        witness_hash: block.witnesses.take().map(|bytes| compute_digest(&bytes)),
        reading_hash: compute_digest(&block),
        sensor: block.sensor,
        index: block.reading.index,
    }
}

impl BlockSet {
    /// Returns the first and last timestamp of the recent blocks, the age of a copy that began at the
    /// monotonic `started_ms`, and `from_ms`. What a peer stored between those two is needed before the vote.
    /// An intact disk holds all that it acknowledged, and each earlier forgery would lengthen every peer's list.
    pub fn create_filter(&self, io: &SlotIo<'_>, started_ms: u64) -> BlockFilter {
        let (context, wall_ms) = (io.context, io.context.now.wall_ms);
        // The backfill of `ReadingSet` has brought the witnesses from `recent_ms` on.
        let recent_ms =
            wall_ms.saturating_sub(WITNESS_AGE_MS) + context.parameters().clock_tolerance_ms;
        let age_ms = context.now.monotonic_ms - started_ms;
        // Blocks after `cutoff_ms` may be in flight, so that their digests would differ.
        let cutoff_ms = wall_ms.saturating_sub(age_ms + context.get_transit_ms());
        let vouched_ms = (io.store.ledger().get_last_vouched_ms()).min(self.replayed_vouch_ms)
            * u64::from(!io.store.is_refilling());
        let margin_ms = context.parameters().clock_tolerance_ms + context.get_transit_ms();
        let from_ms = vouched_ms.saturating_sub(margin_ms).min(cutoff_ms);
        let recent_ms = recent_ms.clamp(from_ms, cutoff_ms);
        // An intact disk has been sent the later blocks itself, and a backlog arrives faster than it is listed.
        let to_ms = match context.is_clock_confirmed && !io.store.is_refilling() {
            true => wall_ms.saturating_sub(age_ms) + context.parameters().clock_tolerance_ms,
            false => u64::MAX,
        };
        BlockFilter {
            recent_ms,
            cutoff_ms,
            age_ms,
            from_ms,
            to_ms,
            is_inverted: false,
        }
    }
}

impl ItemSet for BlockSet {
    type Io<'a> = SlotIo<'a>;
    type Id = BlockId;
    const KIND: SetKind = SetKind::Blocks;
    const BUCKET_IDS: usize = 96;
    const REQUEST_IDS: usize = 512;
    const ITEM_BYTES: usize = 40;

    fn list_ids(&mut self, io: &SlotIo<'_>, query: &Query) -> Result<Listing<Self>> {
        let (context, ledger) = (io.context, io.store.ledger());
        let BlockFilter {
            recent_ms,
            cutoff_ms,
            age_ms,
            from_ms,
            to_ms,
            is_inverted,
        } = decode_value(&query.filter).unwrap_or_default();
        if let Some(readings) = query
            .peer
            .map(|peer| &mut self.earlier_readings[usize::from(peer)])
        {
            *readings = is_inverted.then(|| readings.take().unwrap_or_default());
        }
        let latest_ms = context.now.wall_ms + context.parameters().clock_tolerance_ms;
        let started_s = match context.is_clock_confirmed {
            true => latest_ms.saturating_sub(age_ms) / 1000,
            false => u64::MAX,
        };
        let last_s = if context.is_clock_confirmed {
            to_ms / 1000
        } else {
            u64::MAX
        };
        let is_selected = |row: &&Row| match (1..from_ms / 1000).contains(&row.stored_s.into()) {
            // An injector gives each peer other forgeries, so every bucket would differ.
            true => {
                is_inverted
                    && !matches!(row.source, Source::Origin(slot) if ledger.is_injector(slot))
            }
            false => !is_inverted,
        };
        // Variants can have equal ids, which must count only once towards `PAGE_IDS`.
        let mut ids = BTreeSet::new();
        for class in [Recent, Witnessed, Volatile] {
            for series in ledger.list_series() {
                let base_key = (class as u64) << 62 | u64::from(series.sensor().number()) << 32;
                if ids.len() > PAGE_IDS || base_key | u64::from(u32::MAX) < query.from_key {
                    continue;
                }
                let is_recent = class == Recent;
                let view = (is_recent && !is_inverted)
                    .then(|| series.view_timestamps(recent_ms, cutoff_ms));
                let unsettled = (!is_recent).then(|| ledger.list_unsettled_rows(series));
                let rows = view.iter().flat_map(|view| view.rows());
                for row in rows.chain(unsettled.into_iter().flatten().filter(is_selected)) {
                    let block = Block::offer_row(series.sensor(), row, ledger.rules());
                    let is_listed = if (recent_ms..cutoff_ms).contains(&row.timestamp_ms) {
                        is_recent && !row.is_unsupported_testimony()
                    } else if row.timestamp_ms < cutoff_ms && block.witnesses.is_some() {
                        class == Witnessed
                    } else {
                        class == Volatile && u64::from(row.stored_s) <= started_s
                    };
                    let key = base_key | u64::from(row.index);
                    if is_listed && key >= query.from_key && u64::from(row.stored_s) <= last_s {
                        ids.insert((key, get_block_id(block)));
                    }
                }
            }
        }
        Ok(Vec::from_iter(ids))
    }

    /// An earlier block matters only if this slot acked it. Then `f - 1` honest peers hold it too.
    fn accept_listed_id(&mut self, io: &SlotIo<'_>, mut id: BlockId) -> bool {
        id.witness_hash = None;
        match &mut self.earlier_readings[io.context.sender] {
            Some(readings) if readings.len() < PAGE_IDS => readings.insert(id),
            _ => return true,
        };
        // A peer with a full list may hold any block.
        let may_hold =
            |readings: &&BTreeSet<_>| readings.len() == PAGE_IDS || readings.contains(&id);
        let holder_count = self
            .earlier_readings
            .iter()
            .flatten()
            .filter(may_hold)
            .count();
        holder_count + 1 >= io.context.quorum().f.into()
    }

    /// Testimony covers an index whose blocks are all certified, with those before them.
    fn is_offered(io: &SlotIo<'_>, id: BlockId) -> bool {
        (io.store.ledger().get_series(id.sensor)).is_none_or(|series| {
            let view = series.view_indices(id.index, id.index);
            let is_redundant =
                |row: &Row| view.is_block_redundant(row.reading(), io.context.quorum());
            !view.get_index_rows(id.index).iter().all(is_redundant)
        })
    }

    fn is_needed(&self, io: &SlotIo<'_>, id: BlockId) -> Result<bool> {
        let Some(series) = io.store.ledger().get_series(id.sensor) else {
            return Ok(false);
        };
        let view = series.view_indices(id.index, id.index);
        let rows = view.get_index_rows(id.index);
        let is_held = rows.iter().any(|row| {
            let own_id = get_block_id(Block::from_row(id.sensor, row));
            own_id.reading_hash == id.reading_hash
                && (id.witness_hash.is_none()
                    || own_id == id
                    || view.is_block_redundant(row.reading(), io.context.quorum()))
        });
        Ok(
            !is_held
                && (io.store.is_refilling() || !series.is_closed(id.index) || !rows.is_empty()),
        )
    }

    /// Returns every block with the reading, whose witnesses may have been dropped since.
    fn read_item(io: &mut SlotIo<'_>, id: BlockId, _: &[u8]) -> Result<Vec<u8>> {
        let (ledger, index) = (io.store.ledger(), id.index);
        let view = (ledger.get_series(id.sensor)).map(|series| series.view_indices(index, index));
        let blocks = (view.iter().flat_map(|view| view.get_index_rows(index)))
            .map(|row| Block::offer_row(id.sensor, row, ledger.rules()))
            .filter(|block| get_block_id(*block).reading_hash == id.reading_hash);
        Ok(encode_blocks(blocks))
    }

    fn store_item(&mut self, io: &mut SlotIo<'_>, reply: Reply<'_, Self>) -> Result<Outcome> {
        store_blocks(io, decode_blocks(reply.item), Purpose::CatchUp);
        Ok(Outcome::Finished)
    }
}

/// The *repair* of the windows that fail.
///
/// A hint is a salt, and a fingerprint of each block that is held. A
/// forger cannot match a genuine block's for every salt.
#[derive(Default)]
pub struct WindowSet {
    budget: RepairBudget,
}

impl Reconciler<WindowSet> {
    /// Asks the first of `peers` for the windows that fail for the first time, and all of them for
    /// the others. Peers that have not answered yet are left out. Runs once a second.
    pub fn queue_repairs(&mut self, io: &mut SlotIo<'_>, mut peers: Vec<Peer>, has_backlog: bool) {
        peers.retain(|peer| {
            io.context.live_slots.contains(get_slot(*peer))
                && self.list_fetches(*peer).next().is_none()
        });
        let budget = &mut self.set.budget;
        budget.credit =
            (budget.credit + CREDIT_PER_SECOND[usize::from(has_backlog)]).min(MAX_WINDOWS);
        let limits = (MAX_WINDOWS * usize::from(!peers.is_empty()), budget);
        let (now_ms, transit_ms) = (io.get_now_ms(), io.context.get_transit_ms());
        let repairs = (io.store.ledger_mut()).collect_repairs(now_ms, transit_ms, limits);
        for (range, is_repeated) in repairs {
            for peer in peers.iter().take(if is_repeated { usize::MAX } else { 1 }) {
                self.queue_item(*peer, range, 0, true);
            }
        }
    }
}

impl ItemSet for WindowSet {
    type Io<'a> = SlotIo<'a>;
    type Id = IndexRange;
    const KIND: SetKind = SetKind::Windows;
    const REQUEST_IDS: usize = MAX_WINDOWS;
    const ITEM_BYTES: usize = 0;

    fn is_needed(&self, io: &SlotIo<'_>, range: IndexRange) -> Result<bool> {
        let series = io.store.ledger().get_series(range.sensor);
        Ok(series.is_some_and(|series| {
            series.is_repairable(range.last_index, io.context.membership.slot)
        }))
    }

    fn create_hint(&self, io: &SlotIo<'_>, fetch: &Fetch<Self>, token: u32) -> Vec<u8> {
        let (salt, range) = (token as u8, fetch.id);
        let series = io.store.ledger().get_series(range.sensor).into_iter();
        let rows = series.flat_map(|series| series.get_rows(range.first_index, range.last_index));
        let get_block = |row| match Row::has(row, flag::PARTIAL) {
            true => Block::offer_row(range.sensor, row, io.store.ledger().rules()),
            false => Block::from_row(range.sensor, row),
        };
        let fingerprints = (rows.take(MAX_FINGERPRINTS))
            .flat_map(|row| compute_digest::<2>(&(salt, get_block(row))));
        [salt].into_iter().chain(fingerprints).collect()
    }

    fn read_item(io: &mut SlotIo<'_>, range: IndexRange, hint: &[u8]) -> Result<Vec<u8>> {
        let Some((salt, held)) = hint.split_first().filter(|_| range.is_one_window()) else {
            return Ok(Vec::new());
        };
        let (held, _) = held[..held.len().min(2 * MAX_FINGERPRINTS)].as_chunks::<2>();
        let (ledger, rules) = (io.store.ledger(), io.store.ledger().rules());
        let blocks = (ledger.get_series(range.sensor).into_iter())
            .flat_map(|series| series.list_offers(rules, range))
            .map(|row| Block::offer_row(range.sensor, row, rules))
            .filter(|block| !held.contains(&compute_digest(&(salt, block))));
        Ok(encode_blocks(blocks))
    }

    fn store_item(&mut self, io: &mut SlotIo<'_>, reply: Reply<'_, Self>) -> Result<Outcome> {
        let stored_count = store_blocks(io, decode_blocks(reply.item), Purpose::Repair);
        self.budget.credit += CREDIT_PER_BLOCK * stored_count as usize;
        Ok(Outcome::Finished)
    }
}

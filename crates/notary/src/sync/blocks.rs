//! Three ways to copy candidate blocks: in bulk, by comparison, and for failing windows.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::is_valid_reading;
use pastnet_evidence::read::LeafColumns;
use pastnet_evidence::{LeafRef, LeafWriter, UNCERTIFIED, push_varint};
use pastnet_protocol::SensorId;
use pastnet_protocol::bytes::ByteReader;
use serde_bytes::ByteBuf;

use super::SlotIo;
use super::message::{CHUNK_BYTES, compute_digest};
use super::reconciler::{Entry, Id, ItemSet, Limits, Outcome, PAGE_IDS, Peer, Reconciler};
use crate::Result;
use crate::ledger::{Admission, IndexRange, RepairBudget, Row, Series, Source};
use crate::message::{Block, decode_value, encode_value};
use crate::packed::{compress, decompress, iterate_items, push_item};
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
const CREDIT_PER_SECOND: usize = 32;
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

/// Stores and logs those of `blocks` from `peer` that are well-formed and expected. Returns their count.
fn store_blocks<'a>(
    io: &mut SlotIo<'_>,
    peer: Peer,
    blocks: impl Iterator<Item = Option<Block<'a>>>,
    purpose: Purpose,
) -> u64 {
    let (slot, arrival, is_stale) = (peer as u8, io.context.get_arrival(), io.store.is_stale());
    let max_per_index = match purpose {
        Purpose::CatchUp => io.context.membership.slot_count(),
        _ => usize::from(io.context.quorum().k) + 1,
    };
    let (ledger, mut record, mut rows, mut stored_count) =
        (io.store.ledger_mut(), Vec::new(), Vec::new(), 0);
    for block in blocks.take(MAX_BLOCKS) {
        let Some(block) = block.filter(|block| is_valid_reading(block.reading())) else {
            io.actions.report_invalid(slot);
            break;
        };
        let Some(series) = ledger.get_series(block.sensor) else {
            continue;
        };
        // A copy includes what the peer got from other peers, forgeries too. A notary that lost
        // nothing keeps half of the peer's quota for repair.
        let is_expected = match purpose {
            Purpose::Repair => series.is_awaited(block.index),
            _ => is_stale || ledger.has_spare_repair_capacity(slot, block.sensor),
        };
        let witness_bytes = series.layout().get_witness_bytes(block.index);
        // A block that conflicts with a sealed reading is useless, but a stale disk may have acked it.
        if !is_expected
            || (block.witnesses).is_some_and(|witnesses| witnesses.len() != witness_bytes)
            || (series.is_pruned(block.reading()) && !(is_stale && purpose == Purpose::CatchUp))
        {
            continue;
        }
        let awaits_testimony = purpose == Purpose::Backfill && block.witnesses.is_none();
        let changed_ms =
            arrival.monotonic_ms + BACKFILL_REPAIR_DELAY_MS * u64::from(awaits_testimony);
        let row = block.to_row(Source::Repair(slot), arrival.stored_s);
        rows.push(row.clone());
        if ledger.admit_blocks(block.sensor, &mut rows, max_per_index, changed_ms)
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
    stored_count
}

/// The *backfill* fetches each unsealed reading that a notary missed once, so that its testimony,
/// which `n` slots signed, can follow in short form. Nothing depends on the result.
///
/// An id is the first sensor number of a group. A hint is a sensor number, and the [`Gap`]s of each
/// sensor from it on. An item is the number of the first sensor that it does not answer, the
/// readings, and two compressed columns: 1 plus the length of each one's witnesses, or 0, and those.
#[derive(Default)]
pub struct ReadingSet {
    /// The next sensor number of each unfinished group.
    cursors: BTreeMap<usize, usize>,
    next_backfill_ms: u64,
    pub stored_count: u64,
}

/// The distance of a range of indices from the end of the previous one, and its length, where 0
/// means that it has no end.
type Gap = (u32, u32);

impl ReadingSet {
    pub fn is_running(&self) -> bool {
        !self.cursors.is_empty()
    }

    /// Starts a backfill of all sensors, unless one is running or has just ended.
    pub fn start_backfill(&mut self, io: &SlotIo<'_>, reconciler: &mut Reconciler) {
        if !self.is_running() && io.context.now.monotonic_ms >= self.next_backfill_ms {
            for group in (0..io.store.ledger().list_series().len()).step_by(GROUP_SENSORS) {
                self.cursors.insert(group, group);
                for slot in io.context.membership.list_peer_slots() {
                    reconciler.add_entry(slot.into(), Entry::new(encode_value(&group), 0));
                }
            }
        }
    }
}

impl ItemSet<SlotIo<'_>> for ReadingSet {
    fn get_limits(&self, io: &SlotIo<'_>) -> Limits {
        let sensor_count = io.store.ledger().list_series().len().min(GROUP_SENSORS);
        Limits::new(0, 1, CHUNK_BYTES * sensor_count / GROUP_SENSORS)
    }

    fn is_needed(&self, _: &SlotIo<'_>, id: &[u8]) -> Result<bool> {
        Ok(decode_value(id).is_some_and(|group| self.cursors.contains_key(&group)))
    }

    fn create_hint(&self, io: &SlotIo<'_>, entry: &Entry, _: u32) -> Vec<u8> {
        let group = decode_value(&entry.id).unwrap_or(0);
        let (ledger, first_number) = (&io.store.ledger(), self.cursors[&group]);
        let list_gaps = |series: &Series| {
            let mut previous_end = 0;
            let encode_gap = |(first_index, last_index): (u32, u32)| {
                let distance = first_index - std::mem::replace(&mut previous_end, last_index);
                (
                    distance,
                    last_index.checked_add(1).map_or(0, |end| end - first_index),
                )
            };
            Vec::from_iter(
                ledger
                    .list_gaps(series, MAX_GAPS_PER_SENSOR)
                    .into_iter()
                    .map(encode_gap),
            )
        };
        let series_list = ledger.list_series().iter().take(group + GROUP_SENSORS);
        let gaps = Vec::from_iter(series_list.skip(first_number).map(list_gaps));
        encode_value(&(first_number, gaps))
    }

    fn read_item(&self, io: &mut SlotIo<'_>, _: &[u8], hint: &[u8]) -> Result<Vec<u8>> {
        let hint = &hint[..hint.len().min(CHUNK_BYTES)];
        let (first_number, gaps): (usize, Vec<Vec<Gap>>) = decode_value(hint).unwrap_or_default();
        let (ledger, recent_ms) = (
            &io.store.ledger(),
            io.context.now.wall_ms.saturating_sub(WITNESS_AGE_MS),
        );
        let (mut leaves, mut lengths, mut witnesses, mut size_bytes) =
            (Vec::new(), Vec::new(), Vec::new(), 0);
        let mut end_number = first_number.saturating_add(gaps.len());
        let series_list = ledger.list_series().iter().enumerate().skip(first_number);
        for ((number, series), gaps) in series_list.zip(&gaps).take(GROUP_SENSORS) {
            if size_bytes >= CHUNK_BYTES {
                end_number = number;
                break;
            }
            let (sensor, mut last_index) = (series.sensor(), 0u32);
            for &(distance, length) in gaps.iter().take(MAX_GAPS_PER_SENSOR) {
                let first_index = last_index.saturating_add(distance);
                last_index = first_index.saturating_add(length.wrapping_sub(1));
                let view = series.view_indices(first_index, last_index);
                let mut rows = view.list_offers(
                    ledger.rules(),
                    IndexRange {
                        sensor,
                        first_index,
                        last_index,
                    },
                );
                rows.dedup_by(|left, right| left.reading() == right.reading());
                let mut leaf = LeafWriter::new(sensor);
                for row in rows.into_iter().take(CHUNK_BYTES / MAX_GAPS_PER_SENSOR) {
                    let is_useful =
                        row.timestamp_ms >= recent_ms || !row.is_settled(io.context.quorum());
                    let offered = Block::offer_row(sensor, row, ledger.rules())
                        .witnesses
                        .filter(|_| is_useful);
                    leaf.push(row.reading(), UNCERTIFIED);
                    push_varint(
                        &mut lengths,
                        offered.map_or(0, |bytes| bytes.len() as u64 + 1),
                    );
                    witnesses.extend(offered.unwrap_or_default());
                    size_bytes += row.reading().payload.len() + offered.map_or(0, <[u8]>::len);
                }
                leaves.extend((!leaf.is_empty()).then(|| leaf.finish()));
            }
        }
        let columns = LeafColumns::encode(leaves.iter().map(Vec::as_slice));
        Ok(encode_value(&(
            end_number,
            columns,
            [lengths, witnesses].map(|column| ByteBuf::from(compress(&column))),
        )))
    }

    fn store_item(
        &mut self,
        io: &mut SlotIo<'_>,
        peer: Peer,
        entry: &mut Entry,
        item: &[u8],
    ) -> Result<Outcome> {
        let Some((end_number, columns, witnesses)) =
            decode_value::<(usize, LeafColumns, [ByteBuf; 2])>(item)
        else {
            return Ok(Outcome::Postponed);
        };
        let leaves = columns.decode().unwrap_or_default();
        let [lengths, witnesses] = witnesses.map(|column| decompress(&column).unwrap_or_default());
        let (mut lengths, mut witnesses) = (ByteReader::new(&lengths), witnesses.as_slice());
        let leaves = Vec::from_iter(
            leaves
                .iter()
                .take(MAX_BLOCKS)
                .filter_map(|leaf| LeafRef::parse(leaf).ok()),
        );
        let readings = leaves
            .iter()
            .flat_map(|leaf| leaf.iter().map(|(reading, _)| (leaf.sensor(), reading)));
        let blocks = readings
            .zip(std::iter::from_fn(|| lengths.read_varint::<usize>().ok()))
            .map(|((sensor, reading), length)| {
                Some(Block {
                    sensor,
                    index: reading.index,
                    timestamp_ms: reading.timestamp_ms,
                    payload: reading.payload,
                    witnesses: length
                        .checked_sub(1)
                        .and_then(|length| witnesses.split_off(..length)),
                })
            });
        self.stored_count += store_blocks(io, peer, blocks, Purpose::Backfill);
        let group = decode_value(&entry.id).unwrap_or(0);
        let Some(cursor) = (self.cursors.get_mut(&group)).filter(|cursor| **cursor < end_number)
        else {
            return Ok(Outcome::Postponed);
        };
        *cursor = end_number;
        if end_number
            >= io
                .store
                .ledger()
                .list_series()
                .len()
                .min(group + GROUP_SENSORS)
        {
            self.cursors.remove(&group);
            self.next_backfill_ms = io.context.now.monotonic_ms + BACKFILL_INTERVAL_MS;
        }
        entry.progress = vec![1];
        Ok(Outcome::Partial)
    }
}

/// The blocks that testimony does not cover. Each may have been acknowledged, so a catch-up needs
/// those of every peer that it counts.
///
/// An id is a [`BlockId`]. The filter is the result of [`Self::create_filter`].
#[derive(Default)]
pub struct BlockSet {
    pub stored_count: u64,
}

/// The sensor, the index, and hashes of the reading and of the witnesses.
type BlockId = (SensorId, u32, [u8; 8], Option<[u8; 4]>);

/// Blocks on which peers often differ have this bit in their keys, and so buckets of their own.
const VOLATILE_KEY: u64 = 1 << 63;

fn get_block_id(block: &Block<'_>) -> BlockId {
    let reading_hash = compute_digest(&Block {
        witnesses: None,
        ..*block
    });
    (
        block.sensor,
        block.index,
        reading_hash,
        block.witnesses.map(|witnesses| compute_digest(&witnesses)),
    )
}

impl BlockSet {
    /// Returns the first and last timestamp of the recent blocks, and the age of a copy that began
    /// at the monotonic `started_ms`. The blocks that a peer has stored since are not needed.
    pub fn create_filter(io: &SlotIo<'_>, started_ms: u64) -> Vec<u8> {
        let (context, wall_ms) = (io.context, io.context.now.wall_ms);
        // A backfill has brought the witnesses from then on.
        let recent_ms =
            wall_ms.saturating_sub(WITNESS_AGE_MS) + context.parameters().clock_tolerance_ms;
        let cutoff_ms = wall_ms.saturating_sub(2 * context.get_transit_ms());
        encode_value(&(recent_ms, cutoff_ms, context.now.monotonic_ms - started_ms))
    }
}

impl ItemSet<SlotIo<'_>> for BlockSet {
    fn get_limits(&self, _: &SlotIo<'_>) -> Limits {
        Limits::new(96, 512, 40)
    }

    fn list_ids(
        &mut self,
        io: &SlotIo<'_>,
        filter: &[u8],
        from_key: u64,
        _: Option<Peer>,
    ) -> Result<Vec<(u64, Id)>> {
        let (context, ledger) = (io.context, &io.store.ledger());
        let (recent_ms, cutoff_ms, age_ms): (u64, u64, u64) =
            decode_value(filter).unwrap_or_default();
        let started_s = match context.is_clock_confirmed {
            true => {
                (context.now.wall_ms + context.parameters().clock_tolerance_ms)
                    .saturating_sub(age_ms)
                    / 1000
            }
            false => u64::MAX,
        };
        // Variants can have equal ids, which must not count towards the end of a page.
        let mut ids = BTreeSet::new();
        for (prefix, series) in [0, VOLATILE_KEY].into_iter().flat_map(|prefix| {
            ledger
                .list_series()
                .iter()
                .map(move |series| (prefix, series))
        }) {
            let base_key = prefix | u64::from(series.sensor().number()) << 32;
            if ids.len() > PAGE_IDS || base_key | u64::from(u32::MAX) < from_key {
                continue;
            }
            // Recent blocks count whether or not they are certified, because peers learn that at
            // different times. An earlier reading without witnesses may only await a seal.
            let is_recent = |row: &&Row| (recent_ms..cutoff_ms).contains(&row.timestamp_ms);
            let view = (prefix == 0).then(|| series.view_timestamps(recent_ms, cutoff_ms));
            let recent = (view.iter().flat_map(|view| view.rows()))
                .filter(|row| is_recent(row) && !row.is_unsupported_testimony());
            for row in ledger
                .list_unsettled_rows(series)
                .filter(|row| !is_recent(row))
                .chain(recent)
            {
                let (block, key) = (
                    Block::offer_row(series.sensor(), row, ledger.rules()),
                    base_key | u64::from(row.index),
                );
                let is_listed = match is_recent(&row)
                    || (row.timestamp_ms < cutoff_ms && block.witnesses.is_some())
                {
                    true => prefix == 0,
                    false => prefix != 0 && u64::from(row.stored_s) <= started_s,
                };
                if is_listed && key >= from_key {
                    ids.insert((key, encode_value(&get_block_id(&block))));
                }
            }
        }
        Ok(Vec::from_iter(ids))
    }

    /// Testimony covers an index whose blocks are all certified, with those before them.
    fn is_offered(&self, io: &SlotIo<'_>, id: &[u8]) -> bool {
        let is_covered = |(sensor, index, ..): BlockId| {
            let view = io
                .store
                .ledger()
                .get_series(sensor)?
                .view_indices(index, index);
            let is_redundant =
                |row: &Row| view.is_block_redundant(row.reading(), io.context.quorum());
            Some(view.get_index_rows(index).iter().all(is_redundant))
        };
        decode_value(id).and_then(is_covered) != Some(true)
    }

    fn is_needed(&self, io: &SlotIo<'_>, id: &[u8]) -> Result<bool> {
        let Some((id, series)) = decode_value(id)
            .and_then(|id: BlockId| Some((id, io.store.ledger().get_series(id.0)?)))
        else {
            return Ok(false);
        };
        let view = series.view_indices(id.1, id.1);
        let is_held = view.get_index_rows(id.1).iter().any(|row| {
            let own_id = get_block_id(&Block::from_row(id.0, row));
            own_id.2 == id.2
                && (id.3.is_none()
                    || own_id.3 == id.3
                    || view.is_block_redundant(row.reading(), io.context.quorum()))
        });
        Ok(!is_held
            && (io.store.is_stale()
                || !series.is_closed(id.1)
                || !view.get_index_rows(id.1).is_empty()))
    }

    /// Returns every block with the reading, whose witnesses may have been dropped since.
    fn read_item(&self, io: &mut SlotIo<'_>, id: &[u8], _: &[u8]) -> Result<Vec<u8>> {
        let ledger = &io.store.ledger();
        let Some((id, series)) =
            decode_value(id).and_then(|id: BlockId| Some((id, ledger.get_series(id.0)?)))
        else {
            return Ok(Vec::new());
        };
        let view = series.view_indices(id.1, id.1);
        let blocks = (view.get_index_rows(id.1).iter())
            .map(|row| Block::offer_row(id.0, row, ledger.rules()));
        Ok(encode_blocks(
            blocks.filter(|block| get_block_id(block).2 == id.2),
        ))
    }

    fn store_item(
        &mut self,
        io: &mut SlotIo<'_>,
        peer: Peer,
        _: &mut Entry,
        item: &[u8],
    ) -> Result<Outcome> {
        self.stored_count += store_blocks(
            io,
            peer,
            iterate_items(item).map(decode_value),
            Purpose::CatchUp,
        );
        Ok(Outcome::Finished)
    }
}

/// The *repair* of the windows that fail.
///
/// An id is an [`IndexRange`]. A hint is a salt, and a fingerprint of each block that is held. A
/// forger cannot match a genuine block's for every salt.
#[derive(Default)]
pub struct WindowSet {
    budget: RepairBudget,
    pub stored_count: u64,
}

impl WindowSet {
    /// Asks the first of `peers` for the windows that fail for the first time, and all of them for
    /// the others. Peers that have not answered yet are left out. Runs once a second.
    pub fn queue_repairs(
        &mut self,
        io: &mut SlotIo<'_>,
        reconciler: &mut Reconciler,
        mut peers: Vec<Peer>,
    ) {
        peers.retain(|peer| {
            io.context.live_slots.contains(*peer as u8)
                && reconciler.list_entries(*peer).next().is_none()
        });
        self.budget.credit = (self.budget.credit + CREDIT_PER_SECOND).min(MAX_WINDOWS);
        let limits = (
            MAX_WINDOWS * usize::from(!peers.is_empty()),
            &mut self.budget,
        );
        let (now_ms, transit_ms) = (io.context.now.monotonic_ms, io.context.get_transit_ms());
        for (range, is_repeated) in io
            .store
            .ledger_mut()
            .collect_repairs(now_ms, transit_ms, limits)
        {
            for peer in peers.iter().take(if is_repeated { usize::MAX } else { 1 }) {
                reconciler.add_entry(*peer, Entry::require(encode_value(&range), 0));
            }
        }
    }
}

impl ItemSet<SlotIo<'_>> for WindowSet {
    fn get_limits(&self, _: &SlotIo<'_>) -> Limits {
        Limits::new(0, MAX_WINDOWS, 0)
    }

    fn is_needed(&self, io: &SlotIo<'_>, id: &[u8]) -> Result<bool> {
        let is_awaited = |range: IndexRange| {
            Some(
                io.store
                    .ledger()
                    .get_series(range.sensor)?
                    .is_awaited(range.last_index),
            )
        };
        Ok(decode_value(id).and_then(is_awaited) == Some(true))
    }

    fn create_hint(&self, io: &SlotIo<'_>, entry: &Entry, token: u32) -> Vec<u8> {
        let mut hint = vec![token as u8];
        if let Some(range) = decode_value::<IndexRange>(&entry.id) {
            for row in io
                .store
                .ledger()
                .list_window_rows(range)
                .iter()
                .take(MAX_FINGERPRINTS)
            {
                hint.extend(compute_digest::<2>(&(
                    token as u8,
                    Block::from_row(range.sensor, row),
                )));
            }
        }
        hint
    }

    fn read_item(&self, io: &mut SlotIo<'_>, id: &[u8], hint: &[u8]) -> Result<Vec<u8>> {
        let (Some(range), [salt, held @ ..]) =
            (decode_value(id).filter(IndexRange::is_one_window), hint)
        else {
            return Ok(Vec::new());
        };
        let (ledger, held) = (
            &io.store.ledger(),
            &held[..held.len().min(2 * MAX_FINGERPRINTS)],
        );
        let blocks = (ledger.list_offers(range).into_iter())
            .map(|row| Block::offer_row(range.sensor, row, ledger.rules()));
        Ok(encode_blocks(blocks.filter(|block| {
            !(held.as_chunks::<2>().0).contains(&compute_digest(&(salt, block)))
        })))
    }

    fn store_item(
        &mut self,
        io: &mut SlotIo<'_>,
        peer: Peer,
        _: &mut Entry,
        item: &[u8],
    ) -> Result<Outcome> {
        let stored_count = store_blocks(
            io,
            peer,
            iterate_items(item).map(decode_value),
            Purpose::Repair,
        );
        self.stored_count += stored_count;
        self.budget.credit += CREDIT_PER_BLOCK * stored_count as usize;
        Ok(Outcome::Finished)
    }
}

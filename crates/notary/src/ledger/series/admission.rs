//! Decides which candidate blocks a notary stores.
//!
//! A stored block leaves memory only for a seal, so every limit applies
//! before a share is returned.

use super::Series;
use crate::ledger::row::{Row, Source, flag};
use crate::ledger::{CellState, Rules};

/// Rows of a cell beyond which only sensors below the mean are admitted.
const MAX_ROWS: usize = 2_000_000;
/// Rows of one sensor that are admitted even when the cell is full.
const RESERVED_ROWS: usize = 64;
/// Holes in one sensor's sealed indices beyond which its frames are refused.
const MAX_CLOSED_RANGES: usize = 4096;
/// How recent a valid witness must be for a storage time to count as the receive time.
pub const LIVENESS_WINDOW_S: u32 = 60;

/// The outcome of offering blocks to the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// The ledger changed, and the caller must log the blocks.
    Stored,
    /// Every block was stored before.
    Duplicate,
    /// A limit was reached. Nothing changed.
    Refused,
}

/// Stores all of `blocks` or none, and leaves `blocks` empty. They have one source.
///
/// `max_per_index` bounds the source's candidates for one index.
pub fn admit_blocks(
    series: &mut Series,
    state: &mut CellState,
    blocks: &mut Vec<Row>,
    max_per_index: usize,
    monotonic_ms: u64,
) -> Admission {
    let gap = find_gap(series, blocks);
    let admission = check_blocks(series, state, blocks, gap.is_some(), max_per_index);
    if admission == Admission::Stored {
        store_blocks(series, state, blocks, gap, max_per_index, monotonic_ms);
    }
    blocks.clear();
    admission
}

/// Stores `blocks` without applying a limit, as when the log is replayed, and leaves `blocks` empty.
pub fn restore_blocks(
    series: &mut Series,
    state: &mut CellState,
    blocks: &mut Vec<Row>,
    max_per_index: usize,
    monotonic_ms: u64,
) {
    let gap = find_gap(series, blocks);
    store_blocks(series, state, blocks, gap, max_per_index, monotonic_ms);
}

/// `gap` is the result of [`find_gap`].
fn store_blocks(
    series: &mut Series,
    state: &mut CellState,
    blocks: &mut Vec<Row>,
    gap: Option<usize>,
    max_per_index: usize,
    monotonic_ms: u64,
) {
    let alive_until_s = series.last_witnessed_ms / 1000 + u64::from(LIVENESS_WINDOW_S);
    for block in blocks.iter_mut() {
        if (1..=alive_until_s).contains(&block.stored_s.into()) {
            block.flags |= flag::STORED_WHILE_ALIVE;
        }
    }
    let last = (blocks.last()).map(|last| (last.source.get_slot(), last.index));
    match gap {
        Some(row_offset) => insert_blocks(series, state, row_offset, blocks, monotonic_ms),
        None => (blocks.drain(..))
            .for_each(|block| store_alternative(series, state, block, max_per_index, monotonic_ms)),
    }
    if let Some((slot, index)) = last.filter(|(_, index)| series.is_closed(*index)) {
        (state.closed_arrivals).insert(slot, (series.sensor, index));
        series.restore_conflicts(state, monotonic_ms);
    }
    series.queue_if_changed(state);
}

fn insert_blocks(
    series: &mut Series,
    state: &mut CellState,
    row_offset: usize,
    blocks: &mut Vec<Row>,
    monotonic_ms: u64,
) {
    for block in blocks.iter_mut() {
        state.quotas.acquire(block, &mut series.usage);
    }
    state.row_count += blocks.len();
    state.counters.stored_blocks += blocks.len() as u64;
    series.insert_rows(row_offset, blocks, state.rules.slot, monotonic_ms);
}

fn check_blocks(
    series: &Series,
    state: &CellState,
    blocks: &[Row],
    fills_gap: bool,
    max_per_index: usize,
) -> Admission {
    let mut source = None;
    // Blocks at unused indices all have the outcome of the first.
    for block in &blocks[..if fills_gap { 1 } else { blocks.len() }] {
        let index_rows = match fills_gap {
            true => &[],
            false => series.get_rows(block.index, block.index),
        };
        let has_capacity =
            has_index_capacity(index_rows, block.source, max_per_index, &state.rules);
        match index_rows.iter().find(|row| is_same_block(row, block)) {
            Some(row) if !(has_capacity && is_upgrade(row, block)) => {}
            None if !has_capacity => return Admission::Refused,
            _ => source = Some(block.source),
        }
    }
    let Some(source) = source else {
        return Admission::Duplicate;
    };
    let is_cell_full = state.row_count >= MAX_ROWS
        && series.count_rows() >= RESERVED_ROWS.max(MAX_ROWS / state.series_count);
    if is_cell_full
        || series.closed.as_slice().len() >= MAX_CLOSED_RANGES
        || !state.quotas.has_capacity(source, &series.usage)
    {
        return Admission::Refused;
    }
    Admission::Stored
}

/// Stores a block whose index may have rows already.
fn store_alternative(
    series: &mut Series,
    state: &mut CellState,
    mut block: Row,
    max_per_index: usize,
    monotonic_ms: u64,
) {
    let row_offset = match series.find_reading(block.reading()) {
        Err(row_offset) => row_offset,
        Ok(first) => {
            let row_offsets = series.find_range(block.index, block.index);
            let has_capacity = has_index_capacity(
                &series.rows[row_offsets.clone()],
                block.source,
                max_per_index,
                &state.rules,
            );
            let same_block = row_offsets
                .into_iter()
                .find(|row_offset| is_same_block(&series.rows[*row_offset], &block));
            if same_block.is_none() && series.rows[first].has(flag::HAS_WITNESSES) {
                block.flags |= flag::VARIANT;
                first + 1
            } else {
                let row = &mut series.rows[same_block.unwrap_or(first)];
                if same_block.is_none() || (has_capacity && is_upgrade(row, &block)) {
                    let used_quota = row.has(flag::USES_QUOTA);
                    state.quotas.release(row, &mut series.usage);
                    row.source = block.source;
                    if used_quota {
                        state.quotas.acquire(row, &mut series.usage);
                    }
                }
                if same_block.is_none() {
                    let index = block.index;
                    row.adopt_block(block);
                    series.mark_changed(index, state.rules.slot, monotonic_ms);
                    state.counters.stored_blocks += 1;
                }
                return;
            }
        }
    };
    insert_blocks(series, state, row_offset, &mut vec![block], monotonic_ms);
}

/// Unpacks the rows that the witnesses of `blocks` cover. `blocks` ascend strictly. Returns the offset to
/// insert them at, if there are any and no row lies from the first index to the last.
#[inline]
fn find_gap(series: &mut Series, blocks: &[Row]) -> Option<usize> {
    let (first_index, last_index) = (blocks.first()?.index, blocks.last()?.index);
    let earlier_count = u32::from(series.layout.get_max_window_length()) - 1;
    series.unpack_rows(first_index.saturating_sub(earlier_count), last_index);
    let row_offset = series.find_row_offset(first_index);
    (series.rows.get(row_offset))
        .is_none_or(|row| row.index > last_index)
        .then_some(row_offset)
}

/// Returns true if `source` has fewer than `max_per_index` of `index_rows`. Two allowances admit the other
/// branch of a fork, so that a slot holds a whole window of it: a binding row does not count, and
/// this slot's own origin, which has checked its blocks' link tags, gets one more.
fn has_index_capacity(
    index_rows: &[Row],
    source: Source,
    max_per_index: usize,
    rules: &Rules,
) -> bool {
    let is_counted = |row: &&Row| row.source == source && !rules.is_binding(row);
    let own_allowance = usize::from(source == Source::Origin(rules.slot));
    index_rows.iter().filter(is_counted).count() < max_per_index.saturating_add(own_allowance)
}

/// Returns true if `row` holds all that `block` does. A reading without witnesses matches any.
fn is_same_block(row: &Row, block: &Row) -> bool {
    row.reading() == block.reading()
        && (block.witnesses().is_none() || row.witnesses() == block.witnesses())
}

/// Returns true if an origin now supplies a block that was known only from a peer. Repair offers
/// blocks from origins, and this one may be acknowledged, so the row must record its origin.
fn is_upgrade(row: &Row, block: &Row) -> bool {
    matches!(block.source, Source::Origin(_)) && !matches!(row.source, Source::Origin(_))
}

//! Decides which candidate blocks a notary stores.
//!
//! A stored block leaves memory only for a seal, so every limit applies before a share is returned.

use pastnet_evidence::LeafRef;
use pastnet_protocol::SensorId;

use super::Series;
use crate::ledger::row::{Row, Source, flag};
use crate::ledger::{CellState, ClosedRange, Ledger, Rules};

/// Rows of a cell beyond which only sensors below the mean are admitted.
const MAX_ROWS: usize = 2_000_000;
/// Rows of one sensor that are admitted even when the cell is full.
const RESERVED_ROWS: usize = 64;
/// Holes in one sensor's sealed indices beyond which its frames are refused.
const MAX_CLOSED_RANGES: usize = 4096;

/// The outcome of offering blocks to the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Admission {
    /// Every block was stored before.
    Duplicate,
    /// The ledger changed, and the caller must log the blocks.
    Stored,
    /// A limit was reached. Nothing changed.
    Refused,
}

/// What a row holds as its witnesses.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Form {
    Reading,
    Block,
    Carrier,
}

impl CellState {
    /// Returns the rows that count against [`MAX_ROWS`].
    pub(super) fn count_limited_rows(&self) -> usize {
        self.row_count.saturating_sub(self.packed_edge_count)
    }
}

impl Ledger {
    pub(super) fn is_full(&self) -> bool {
        self.state.count_limited_rows() >= MAX_ROWS
    }

    /// Stores all of `blocks` or none, and leaves `blocks` empty. They ascend strictly and have one source,
    /// whose candidates for one index `max_per_index` bounds. With `None`, as in a replay, no limit applies.
    pub fn admit_blocks(
        &mut self,
        sensor: SensorId,
        blocks: &mut Vec<Row>,
        max_per_index: Option<usize>,
        monotonic_ms: u64,
    ) -> Admission {
        let (series_count, limit) = (self.series.len(), max_per_index.unwrap_or(usize::MAX));
        self.state.arrival.monotonic_ms = monotonic_ms;
        let admission = self.update_series(sensor, |series, state| {
            let gap = series.find_gap(blocks);
            let mut admission = Admission::Stored;
            if gap.is_none() {
                let check = |block: &Row| series.check_block(block, limit, &state.rules);
                admission = blocks
                    .iter()
                    .map(check)
                    .fold(Admission::Duplicate, Ord::max);
                if admission == Admission::Stored {
                    blocks.retain(|block| check(block) == Admission::Stored);
                }
            }
            if admission == Admission::Duplicate {
                return admission;
            }
            let is_cell_full = state.count_limited_rows() >= MAX_ROWS
                && series.count_rows() >= RESERVED_ROWS.max(MAX_ROWS / series_count);
            let is_over_limit = is_cell_full
                || series.closed_ranges().len() >= MAX_CLOSED_RANGES
                || (state.reputation).is_quarantined(blocks[0].source, sensor)
                || !state.quotas.has_capacity(blocks[0].source, &series.usage);
            if admission == Admission::Refused || (is_over_limit && max_per_index.is_some()) {
                series.cache_refused_blocks(state, blocks);
                return Admission::Refused;
            }
            series.store_blocks(state, blocks, gap);
            admission
        });
        blocks.clear();
        admission.unwrap_or(Admission::Refused)
    }

    /// Restores the closed `ranges` of `sensor`, and the leaf of its `sealed` rows, from a checkpoint.
    pub fn restore_closed(&mut self, sensor: SensorId, ranges: &[ClosedRange], sealed: &[u8]) {
        if let Ok(leaf) = LeafRef::parse(sealed) {
            self.mark_sealed(&leaf);
        }
        for range in ranges {
            self.update_series(sensor, |series, _| series.closed.insert(*range));
        }
        self.update_series(sensor, |series, state| {
            series.pack_sealed_edges(state.rules.quorum)
        });
    }
}

impl Series {
    /// Unpacks the rows that the witnesses of `blocks` cover. Returns the offset to insert `blocks`
    /// at, if there are any and no row lies from their first index to their last.
    #[inline]
    fn find_gap(&mut self, blocks: &[Row]) -> Option<usize> {
        let (first_index, last_index) = (blocks.first()?.index, blocks.last()?.index);
        self.unpack_rows(self.get_first_covered_index(first_index), last_index);
        self.unpack_sealed_edges(first_index, last_index);
        let row_offset = self.find_row_offset(first_index);
        (self.rows.get(row_offset))
            .is_none_or(|row| row.index > last_index)
            .then_some(row_offset)
    }

    /// Returns what storing `block` would do, by the rows at its index.
    ///
    /// Two allowances admit the other branch of a fork, so that a slot holds a whole window of it: a
    /// binding row does not count, and this slot's origin, which has checked the link tags, gets one more.
    fn check_block(&self, block: &Row, max_per_index: usize, rules: &Rules) -> Admission {
        let rows = self.get_index_rows(block.index);
        let limit =
            max_per_index.saturating_add((block.source == Source::Origin(rules.slot)).into());
        let has_capacity = self.count_competitors(block, self.get_form(block), rules) < limit;
        // `list_offers` passes on only `Source::Origin` rows, and such a block may have been acked.
        match rows.iter().find(|row| is_same_block(row, block)) {
            Some(row) if !has_capacity || is_from_origin(row) || !is_from_origin(block) => {
                Admission::Duplicate
            }
            _ if has_capacity => Admission::Stored,
            _ => Admission::Refused,
        }
    }

    fn get_form(&self, row: &Row) -> Form {
        match row.witnesses() {
            None => Form::Reading,
            Some(_) if self.is_carrier(row) => Form::Carrier,
            Some(_) => Form::Block,
        }
    }

    /// Counts the candidates from the source of `row` that compete with its reading in `form`.
    ///
    /// An origin can supply one reading in every form. Another reading therefore counts once, or once for
    /// each of its blocks, so that the forgeries of `k` origins take at most `k` of a repairing peer's limit.
    pub(super) fn count_competitors(&self, row: &Row, form: Form, rules: &Rules) -> usize {
        let count_rows = |variants: &[Row]| {
            let supplied = (variants.iter())
                .filter(|other| other.source == row.source && !rules.is_binding(other));
            let count_form = |form| {
                (supplied.clone())
                    .filter(|it| self.get_form(it) == form)
                    .count()
            };
            match variants[0].reading() == row.reading() {
                true => count_form(form),
                false => count_form(Form::Block).max(supplied.clone().take(1).count()),
            }
        };
        let rows = self.get_index_rows(row.index);
        (rows.chunk_by(|left, right| left.reading() == right.reading()))
            .map(count_rows)
            .sum()
    }

    /// `gap` is the result of [`Self::find_gap`].
    fn store_blocks(&mut self, state: &mut CellState, blocks: &mut Vec<Row>, gap: Option<usize>) {
        let last = (blocks.last()).map(|last| (last.source.get_slot(), last.index));
        if let Some(carrier) = blocks.iter().find(|block| self.is_carrier(block)) {
            self.add_run(state, carrier);
        }
        if let Some(row_offset) = gap {
            self.insert_blocks(state, row_offset, blocks);
        }
        for block in blocks.drain(..) {
            self.store_alternative(state, block);
        }
        if let Some((slot, index)) = last.filter(|(_, index)| self.is_closed(*index)) {
            (state.alarms.closed_arrivals).insert(slot, (self.sensor, index));
            // The block may complete a window of the pruned rows in `cached_conflicts`.
            let cached = (state.alarms.cached_conflicts.iter_mut())
                .flat_map(|cache| cache.extract_if(.., |entry| entry.0 == self.sensor));
            for (_, row) in Vec::from_iter(cached) {
                self.unpack_rows(row.index, row.index);
                if let Err(row_offset) = self.find_reading(row.reading()) {
                    self.insert_blocks(state, row_offset, &mut vec![row]);
                }
            }
        }
    }

    fn insert_blocks(&mut self, state: &mut CellState, row_offset: usize, blocks: &mut Vec<Row>) {
        for block in blocks.iter_mut() {
            state.quotas.acquire(block, &mut self.usage);
        }
        state.counters.stored_blocks += blocks.len() as u64;
        self.insert_rows(state, row_offset, blocks);
    }

    /// Stores a block whose index may have rows already. A row with the same block takes its source.
    pub(super) fn store_alternative(&mut self, state: &mut CellState, mut block: Row) {
        let mut row_offsets = self.find_range(block.index, block.index);
        let same_block = row_offsets.find(|offset| is_same_block(&self.rows[*offset], &block));
        let row_offset = match (same_block, self.find_reading(block.reading())) {
            (Some(row_offset), _) => row_offset,
            (None, Err(row_offset)) => {
                return self.insert_blocks(state, row_offset, &mut vec![block]);
            }
            // If a peer's block took over the row of an origin, that origin could supply another reading.
            (None, Ok(first))
                if self.rows[first].has(flag::HAS_WITNESSES)
                    || (is_from_origin(&self.rows[first]) && !is_from_origin(&block)) =>
            {
                block.flags |= flag::VARIANT;
                return self.insert_blocks(state, first + 1, &mut vec![block]);
            }
            (None, Ok(first)) => {
                self.rows[first].adopt_block(&block);
                state.counters.stored_blocks += 1;
                self.mark_changed(state, block.index);
                first
            }
        };
        if self.rows[row_offset].is_unsupported_testimony() {
            self.log_added_reading(state, block.timestamp_ms);
        }
        let row = &mut self.rows[row_offset];
        state.quotas.transfer(row, block.source, &mut self.usage);
    }
}

pub(super) fn is_from_origin(row: &Row) -> bool {
    matches!(row.source, Source::Origin(_))
}

/// Returns true if `row` holds all that `block` does. A reading without witnesses matches any.
fn is_same_block(row: &Row, block: &Row) -> bool {
    row.reading() == block.reading()
        && (block.witnesses().is_none() || row.witnesses() == block.witnesses())
}

//! Decides which candidate blocks a notary stores.
//!
//! A stored block leaves memory only for a sealed or an unsigned segment, so every limit applies
//! before a share is returned.

use pastnet_protocol::SensorId;

use super::Ledger;
use super::row::{Row, Supplier, flag};
use super::series::Series;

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

impl Ledger {
    /// Stores all of `blocks` or none, and leaves `blocks` empty. They have one supplier.
    ///
    /// `max_per_index` bounds the supplier's candidates for one index.
    pub fn admit_blocks(
        &mut self,
        sensor: SensorId,
        blocks: &mut Vec<Row>,
        max_per_index: usize,
        monotonic_ms: u64,
    ) -> Admission {
        self.unpack_rivals(sensor, blocks);
        let admission = match self.get_series(sensor) {
            Some(series) => self.check_blocks(series, blocks, max_per_index),
            None => Admission::Refused,
        };
        if admission == Admission::Stored {
            self.restore_blocks(sensor, blocks, max_per_index, monotonic_ms);
        }
        blocks.clear();
        admission
    }

    /// Stores `blocks` without applying a limit, as when the log is replayed, and leaves `blocks` empty.
    pub fn restore_blocks(
        &mut self,
        sensor: SensorId,
        blocks: &mut Vec<Row>,
        max_per_index: usize,
        monotonic_ms: u64,
    ) {
        let Some(number) = self.find_number(sensor) else {
            return blocks.clear();
        };
        self.unpack_rivals(sensor, blocks);
        for block in blocks.drain(..) {
            self.store_block(number, block, max_per_index, monotonic_ms);
        }
        self.queue_series(number);
    }

    /// Unpacks the rows at the indices of `blocks`, which ascend.
    fn unpack_rivals(&mut self, sensor: SensorId, blocks: &[Row]) {
        if let (Some(number), Some(first), Some(last)) =
            (self.find_number(sensor), blocks.first(), blocks.last())
        {
            self.series[number].unpack_rows(first.index, last.index);
        }
    }

    fn check_blocks(&self, series: &Series, blocks: &[Row], max_per_index: usize) -> Admission {
        let mut supplier = None;
        for block in blocks {
            let rivals = series.get_rows(block.index, block.index);
            let has_capacity = has_index_capacity(rivals, block.supplier, max_per_index);
            match rivals.iter().find(|row| is_same_block(row, block)) {
                Some(row) if !(has_capacity && is_upgrade(row, block)) => {}
                None if !has_capacity => return Admission::Refused,
                _ => supplier = Some(block.supplier),
            }
        }
        let Some(supplier) = supplier else {
            return Admission::Duplicate;
        };
        let is_cell_full = self.row_count >= MAX_ROWS
            && series.count_rows() >= RESERVED_ROWS.max(MAX_ROWS / self.series.len());
        if is_cell_full
            || series.closed.as_slice().len() >= MAX_CLOSED_RANGES
            || !self.allowances.has_capacity(supplier, &series.charges)
        {
            return Admission::Refused;
        }
        Admission::Stored
    }

    fn store_block(
        &mut self,
        number: usize,
        mut block: Row,
        max_per_index: usize,
        monotonic_ms: u64,
    ) {
        let series = &mut self.series[number];
        if block.stored_s != 0
            && series.last_witnessed_ms / 1000 + u64::from(LIVENESS_WINDOW_S)
                >= u64::from(block.stored_s)
        {
            block.flags |= flag::STORED_WHILE_ALIVE;
        }
        let position = match series.find_reading(block.reading()) {
            Err(position) => position,
            Ok(first) => {
                let rivals = series.find_range(block.index, block.index);
                let has_capacity =
                    has_index_capacity(&series.rows[rivals.clone()], block.supplier, max_per_index);
                let same_block = rivals
                    .into_iter()
                    .find(|position| is_same_block(&series.rows[*position], &block));
                if same_block.is_none() && series.rows[first].has(flag::HAS_WITNESSES) {
                    block.flags |= flag::VARIANT;
                    first + 1
                } else {
                    let row = &mut series.rows[same_block.unwrap_or(first)];
                    if same_block.is_none() || (has_capacity && is_upgrade(row, &block)) {
                        let was_charged = row.has(flag::CHARGED);
                        self.allowances.release(row, &mut series.charges);
                        row.supplier = block.supplier;
                        if was_charged {
                            self.allowances.charge(row, &mut series.charges);
                        }
                    }
                    if same_block.is_none() {
                        let index = block.index;
                        row.adopt_block(block);
                        series.mark_changed(index, self.rules.slot, monotonic_ms);
                        self.counters.stored_blocks += 1;
                    }
                    return;
                }
            }
        };
        self.allowances.charge(&mut block, &mut series.charges);
        series.insert_row(position, block, self.rules.slot, monotonic_ms);
        self.row_count += 1;
        self.counters.stored_blocks += 1;
    }
}

fn has_index_capacity(rivals: &[Row], supplier: Supplier, max_per_index: usize) -> bool {
    rivals.iter().filter(|row| row.supplier == supplier).count() < max_per_index
}

/// Returns true if `row` holds all that `block` does. A reading without witnesses matches any.
fn is_same_block(row: &Row, block: &Row) -> bool {
    row.reading() == block.reading()
        && (block.witnesses().is_none() || row.witnesses() == block.witnesses())
}

/// Returns true if an origin now supplies a block that was known only from a peer. Repair offers
/// blocks from origins, and this one may be acknowledged, so the row must record its origin.
fn is_upgrade(row: &Row, block: &Row) -> bool {
    matches!(block.supplier, Supplier::Origin(_)) && !matches!(row.supplier, Supplier::Origin(_))
}

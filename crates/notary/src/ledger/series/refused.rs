//! Looks for a fork in the blocks that a limit refused. A thief has the sensor's link keys, and can
//! reach every limit with junk before the original sends its blocks.

use std::collections::VecDeque;

use pastnet_protocol::SensorId;

use super::Series;
use crate::ledger::row::{Row, Source};
use crate::ledger::search::{MAX_GUESSES, find_zero_sum};
use crate::ledger::{CellState, Ledger};

const MAX_BLOCKS_PER_ORIGIN: usize = 128;
/// The windows of one origin's blocks that are searched in one second.
const MAX_SEARCHES_PER_RUN: usize = 2;

/// One origin's latest refused blocks that contradict a binding reading. They got no share, so they
/// are neither logged nor listed.
#[derive(Default)]
pub struct RefusedBlocks {
    /// Oldest first, and at most one for each sensor and index.
    blocks: VecDeque<(SensorId, Row)>,
    /// The number of blocks that were added since the last search.
    new_count: usize,
}

impl Ledger {
    /// Searches the windows of each origin's newest refused blocks. Runs once a second.
    pub fn search_refused_blocks(&mut self) {
        for origin in 0..self.rules().quorum.slot_count() {
            let cache = &mut self.state.alarms.refused_blocks[origin];
            let new_blocks = (cache.blocks.iter().rev()).take(std::mem::take(&mut cache.new_count));
            let mut windows = Vec::from_iter(new_blocks.filter_map(|(sensor, row)| {
                let layout = self.series[sensor.number() as usize].layout;
                Some((
                    *sensor,
                    layout.get_window(self.state.rules.slot.0, row.index)?,
                ))
            }));
            windows.dedup();
            let searches = windows.into_iter().filter_map(|(sensor, window)| {
                self.update_series(sensor, |series, state| series.search_refused(state, window))?
            });
            searches.take(MAX_SEARCHES_PER_RUN).for_each(drop);
        }
    }
}

impl Series {
    /// Caches those of an origin's refused `blocks` that contradict a binding reading.
    #[cold]
    pub(super) fn cache_refused_blocks(&self, state: &mut CellState, blocks: &[Row]) {
        for block in blocks.iter().rev().take(MAX_BLOCKS_PER_ORIGIN).rev() {
            if let Source::Origin(origin) = block.source
                && self.is_contradicted(block, state)
            {
                let RefusedBlocks { blocks, new_count } = &mut state.alarms.refused_blocks[origin];
                blocks.retain(|(sensor, row)| (*sensor, row.index) != (self.sensor, block.index));
                blocks.drain(..blocks.len().saturating_sub(MAX_BLOCKS_PER_ORIGIN - 1));
                blocks.push_back((self.sensor, block.clone()));
                *new_count = new_count.saturating_add(1);
            }
        }
    }

    /// Returns true if a closed range, or a binding row at or next to its index, excludes `block`.
    fn is_contradicted(&self, block: &Row, state: &CellState) -> bool {
        let is_binding = |row: &&Row| state.rules.is_binding(row);
        let (lower, upper) = self.rows.split_at(self.find_row_offset(block.index));
        let mut upper = (upper.iter()).take_while(|row| row.index <= self.last_binding_index);
        let (min_ms, max_ms) = self.closed.get_timestamp_bounds(block.index);
        match upper.find(is_binding) {
            Some(row) if row.index == block.index => row.reading() != block.reading(),
            upper => {
                self.is_closed(block.index)
                    || !(min_ms..=max_ms).contains(&block.timestamp_ms)
                    || (lower.iter().rfind(is_binding).into_iter().chain(upper))
                        .any(|row| row.contradicts(block.reading()))
            }
        }
    }

    /// Reports the window with the given indices, or else its double window, if it is valid with a
    /// contradicted block. Returns `None` if it lacks a block.
    fn search_refused(&mut self, state: &mut CellState, window: (u32, u32)) -> Option<()> {
        let double = self.layout.get_double_window(window.1);
        let mut result = None;
        for (first_index, last_index) in std::iter::once(window).chain(double) {
            self.unpack_rows(first_index, last_index);
            let candidates =
                (first_index..=last_index).map(|index| self.list_candidates(state, index));
            let Some(candidates) = candidates.collect::<Option<Vec<_>>>() else {
                break;
            };
            result = Some(());
            if let Some(rows) = self.find_contradicted_window(state, &candidates) {
                // Unlike stored candidates, refused ones can be tried for one window without limit.
                let guess_count = self.guesses.failed_count.saturating_add(1);
                self.add_suspect_rows(state, rows, guess_count);
                break;
            }
        }
        result
    }

    /// Returns the distinct refused, stored and binding rows at `index`, unless there is none.
    fn list_candidates(&self, state: &CellState, index: u32) -> Option<Vec<Row>> {
        let cached = (state.alarms.refused_blocks.iter()).flat_map(|cache| &cache.blocks);
        let refused = cached.filter(|(sensor, row)| (*sensor, row.index) == (self.sensor, index));
        let stored = (self.get_index_rows(index).iter())
            .filter(|row| matches!(row.source, Source::Origin(_)) || state.rules.is_binding(row));
        let mut rows = Vec::from_iter(refused.map(|(_, row)| row).chain(stored).cloned());
        rows.sort_by(|left, right| {
            (left.reading(), left.witnesses()).cmp(&(right.reading(), right.witnesses()))
        });
        rows.dedup_by(|left, right| {
            (left.reading(), left.witnesses()) == (right.reading(), right.witnesses())
        });
        (!rows.is_empty()).then_some(rows)
    }

    /// Returns one of the `candidates` of each index, if they match a witness and one is contradicted.
    fn find_contradicted_window(
        &mut self,
        state: &CellState,
        candidates: &[Vec<Row>],
    ) -> Option<Vec<Row>> {
        let mut cursor = state.secret.derive_cursor(self.sensor);
        let mut groups = Vec::from_iter(candidates.iter().map(|rows| {
            let get_tag =
                |(offset, row)| Some((offset, self.compute_tag(state, &mut cursor, row)?));
            Vec::from_iter(rows.iter().enumerate().filter_map(get_tag))
        }));
        let witnesses =
            (candidates.last()?.iter()).filter_map(|row| self.read_witness(row, state.rules.slot));
        groups.push(Vec::from_iter(witnesses.enumerate()));
        let list_rows = |offsets: &[usize]| {
            Vec::from_iter((candidates.iter().zip(offsets)).map(|(rows, offset)| &rows[*offset]))
        };
        let is_fork = |offsets: &[usize]| {
            (list_rows(offsets).iter()).any(|row| self.is_contradicted(row, state))
        };
        let offsets = find_zero_sum(&groups, is_fork);
        let tried_count = (groups.iter()).fold(1_u64, |count, group| {
            count.saturating_mul(group.len() as u64)
        });
        (self.guesses).record_search(tried_count.min(MAX_GUESSES), offsets.is_some());
        Some(list_rows(&offsets?).into_iter().cloned().collect())
    }
}

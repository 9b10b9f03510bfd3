//! Finds the candidates of a window whose tags XOR to this slot's witness.

use std::ops::Range;

use pastnet_evidence::SlotId;
use pastnet_protocol::{MAX_SLOTS, MAX_WINDOW_LENGTH, TagJob, WitnessCursor, compute_tags};
use smallvec::SmallVec;

use super::{OpenWindow, Series, group_by_index};
use crate::ledger::row::{Row, Source, flag};
use crate::ledger::search::{MAX_GUESSES, find_zero_sum};
use crate::ledger::{CellState, Ledger, Rules};

/// The offsets in `Series::rows` of a window's readings, and of the block with its witness.
pub struct ValidWindow {
    pub readings: SmallVec<[usize; MAX_WINDOW_LENGTH]>,
    pub witness: usize,
    /// For each reading the secret of its tag: 0 for this station's, or the number of an inherited one.
    /// Empty if all are 0.
    pub secret_numbers: Vec<usize>,
}

impl ValidWindow {
    /// Returns a window whose tags are all of this station's secret.
    pub fn new(readings: SmallVec<[usize; MAX_WINDOW_LENGTH]>, witness: usize) -> Self {
        Self {
            readings,
            witness,
            secret_numbers: Vec::new(),
        }
    }
}

/// The witness check of a window that has one candidate per index, which is the usual case.
pub struct Check {
    /// The sensor number and the window's `last_index`.
    pub key: (u32, u32),
    pub row_offsets: Range<usize>,
    /// True if the key chains lead from the previous check's last row to this one's first.
    is_continuation: bool,
    pub is_valid: bool,
}

/// The candidates that a search takes at an index that has a binding reading.
#[derive(Clone, Copy, PartialEq)]
pub enum Branch {
    Binding,
    /// Also the other blocks, of which the result has at least one: a fork can start inside a window.
    Refuted,
}

/// Returns true if the chains lead from `row` to `next` in one step of the index.
fn follows(row: &Row, next: &Row) -> bool {
    row.index.checked_add(1) == Some(next.index) && row.timestamp_ms <= next.timestamp_ms
}

impl Ledger {
    /// Checks the changed, unambiguous windows of the sensors `numbers`, in order. Hashing many
    /// sensors' readings at once fills the vector lanes.
    pub(super) fn check_unambiguous_windows(
        &mut self,
        numbers: &[u32],
        wall_ms: u64,
    ) -> Vec<Check> {
        let (table, state) = (&mut self.series, &self.state);
        let all_series = numbers.iter().map(|number| &table[*number as usize]);
        let windows = all_series.clone().flat_map(|series| &series.open_windows);
        let mut checks = Vec::with_capacity(windows.clone().count());
        let mut cursors = Vec::with_capacity(numbers.len());
        let mut readings = Vec::with_capacity(windows.map(OpenWindow::count_indices).sum());
        for series in all_series {
            let mut hint = usize::MAX;
            let windows = series.open_windows.iter();
            for window in windows.filter(|window| window.is_due(wall_ms)) {
                let Some(row_offsets) = series.find_unambiguous_rows(window, hint, wall_ms) else {
                    continue;
                };
                let rows = &series.rows[row_offsets.clone()];
                if !(state.quotas).admits_vouch(rows, &series.usage, state.rules.quorum) {
                    continue;
                }
                let is_continuation =
                    row_offsets.start == hint && follows(&series.rows[hint - 1], &rows[0]);
                if !is_continuation {
                    let (first, sensor) = (rows[0].reading(), series.sensor);
                    cursors.push(series.cursors.find_nearest(&first, &state.secret, sensor));
                }
                readings.extend(rows.iter().map(Row::reading));
                hint = row_offsets.end;
                checks.push(Check {
                    key: (series.sensor.number(), window.last_index),
                    row_offsets,
                    is_continuation,
                    is_valid: false,
                });
            }
        }
        let is_same_run = |_: &Check, next: &Check| next.is_continuation;
        let mut tags = vec![0; readings.len()];
        let (mut other_readings, mut other_tags) = (readings.as_slice(), tags.as_mut_slice());
        let jobs = checks
            .chunk_by(is_same_run)
            .zip(&mut cursors)
            .filter_map(|(run, cursor)| {
                let length = run.last()?.row_offsets.end - run[0].row_offsets.start;
                Some(TagJob {
                    sensor: table[run[0].key.0 as usize].sensor,
                    readings: other_readings.split_off(..length)?,
                    tags: other_tags.split_off_mut(..length)?,
                    cursor,
                })
            });
        if compute_tags(state.rules.slot.0, &mut Vec::from_iter(jobs)).is_err() {
            return Vec::new();
        }
        let mut tags = tags.into_iter();
        for (run, cursor) in checks.chunk_by_mut(is_same_run).zip(cursors) {
            let series = &mut table[run[0].key.0 as usize];
            for check in run.iter_mut() {
                let sum =
                    (tags.by_ref().take(check.row_offsets.len())).fold(0, |sum, tag| sum ^ tag);
                let witness = series.get_witness(check.row_offsets.end - 1, state.rules.slot);
                check.is_valid = witness == Some(series.layout.truncate_tag(sum));
            }
            if let Some(first) = run.iter().rev().take_while(|check| check.is_valid).last() {
                (series.cursors).insert(series.rows[first.row_offsets.start].index, cursor);
            }
        }
        checks
    }
}

impl Series {
    /// Returns the offsets of the rows of `window` if it has one per index, with timestamps that
    /// ascend to at most `wall_ms`. `hint` is as in [`Self::find_row_offset_near`].
    fn find_unambiguous_rows(
        &self,
        window: &OpenWindow,
        hint: usize,
        wall_ms: u64,
    ) -> Option<Range<usize>> {
        let start = self.find_row_offset_near(window.first_index, hint);
        let end = start + window.count_indices();
        let rows = self.rows.get(start..end)?;
        let is_unambiguous = rows[0].index == window.first_index
            && rows.is_sorted_by(follows)
            && rows[rows.len() - 1].timestamp_ms <= wall_ms
            && (self.rows.get(end)).is_none_or(|next| next.index != window.last_index);
        is_unambiguous.then_some(start..end)
    }

    /// Returns the offsets of each index's candidates at `range`, and the number of their combinations.
    pub(super) fn list_window_candidates(
        &self,
        rules: &Rules,
        range: Range<usize>,
        branch: Branch,
    ) -> (Vec<Vec<usize>>, u64) {
        let is_refuted = |row: &Row| branch == Branch::Refuted && self.is_refuted_block(row, rules);
        let (mut groups, mut row_offsets, mut tried_count) = (Vec::new(), 0..range.start, 1_u64);
        for index_rows in group_by_index(&self.rows[range]) {
            row_offsets = row_offsets.end..row_offsets.end + index_rows.len();
            let has_binding = index_rows.iter().any(|row| rules.is_binding(row));
            // Testimony has no limit per index, so an equivocating signer could exceed `MAX_GUESSES`.
            let mut testimony_counts = [0_usize; MAX_SLOTS];
            for slot in index_rows.iter().filter_map(get_sole_signer) {
                testimony_counts[slot] += 1;
            }
            let is_candidate = |row_offset: &usize| match &self.rows[*row_offset] {
                row if row.has(flag::VARIANT) => false,
                row if has_binding => rules.is_binding(row) || is_refuted(row),
                row => get_sole_signer(row).is_none_or(|slot| testimony_counts[slot] == 1),
            };
            let group = Vec::from_iter(row_offsets.clone().filter(is_candidate));
            // `tried_count` includes one row per equivocating signer, which an earlier search may have tried.
            let equivocator_count = testimony_counts.iter().filter(|count| **count > 1).count();
            tried_count = tried_count.saturating_mul((group.len() + equivocator_count) as u64);
            groups.push(group);
        }
        (groups, tried_count)
    }

    /// Tries every combination of the candidates at `range`, which has at least one for each index.
    pub(super) fn search_window(
        &mut self,
        state: &CellState,
        range: Range<usize>,
        branch: Branch,
    ) -> Option<ValidWindow> {
        let (rules, sensor, first) = (&state.rules, self.sensor, &self.rows[range.start]);
        let mut cursor = (self.cursors).find_nearest(&first.reading(), &state.secret, sensor);
        let mut compute_tag = |row_offset: usize| {
            Some((
                row_offset,
                self.compute_tag(state, &mut cursor, &self.rows[row_offset])?,
            ))
        };
        let is_refuted = |row: &Row| self.is_refuted_block(row, rules);
        let (candidates, mut tried_count) =
            self.list_window_candidates(rules, range.clone(), branch);
        let mut compute_group =
            |offsets: Vec<usize>| offsets.into_iter().filter_map(&mut compute_tag).collect();
        let mut groups: Vec<Vec<_>> = candidates.into_iter().map(&mut compute_group).collect();
        let row_offsets = self.find_row_offset(self.rows[range.end - 1].index)..range.end;
        let get_witness = |offset| Some((offset, self.get_witness(offset, rules.slot)?));
        groups.push(Vec::from_iter(row_offsets.filter_map(get_witness)));
        tried_count = tried_count.saturating_mul(groups.last()?.len() as u64);
        let choices = find_zero_sum(&groups, |choices| {
            let mut readings = choices.iter().rev().skip(1);
            branch == Branch::Binding || readings.any(|offset| is_refuted(&self.rows[*offset]))
        });
        let window = choices.as_ref().and_then(|choices| {
            let (&witness, readings) = choices.split_last()?;
            compute_tag(*readings.last()?);
            Some(ValidWindow::new(readings.into(), witness))
        });
        (self.guesses).record_search(tried_count.min(MAX_GUESSES), window.is_some());
        window.inspect(|_| self.cursors.insert(first.index, cursor))
    }

    /// Returns this slot's truncated tag of `row`, and moves `cursor` there.
    pub(super) fn compute_tag(
        &self,
        state: &CellState,
        cursor: &mut WitnessCursor,
        row: &Row,
    ) -> Option<u128> {
        let reading = row.reading();
        if !cursor.can_reach(&reading) {
            *cursor = (self.cursors).find_nearest(&reading, &state.secret, self.sensor);
        }
        let tag = cursor.compute_tag(state.rules.slot.0, self.sensor, &reading)?;
        Some(self.layout.truncate_tag(tag))
    }

    /// Like [`Self::read_witness`], for the block at `row_offset`.
    pub(super) fn get_witness(&self, row_offset: usize, slot: SlotId) -> Option<u128> {
        self.read_witness(&self.rows[row_offset], slot)
    }

    /// Returns the witness of the own `slot` in the block of `row`. A deferred one is 0.
    pub(super) fn read_witness(&self, row: &Row, slot: SlotId) -> Option<u128> {
        let witness = match row.has(flag::PARTIAL) {
            true => row.witnesses()?.get(..self.layout.witness_length.into())?,
            false => (self.layout).get_witness(slot.0, row.index, row.witnesses()?)?,
        };
        Some(self.layout.read_witness(witness))
    }
}

/// Returns the slot whose testimony created `row`, unless a block with its reading has arrived.
fn get_sole_signer(row: &Row) -> Option<usize> {
    match row.source {
        Source::Testimony(slot) if !row.has(flag::HAS_WITNESSES) => Some(slot.into()),
        _ => None,
    }
}

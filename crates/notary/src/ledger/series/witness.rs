//! Finds the candidates of a window whose tags XOR to this slot's witness.

use std::ops::Range;

use pastnet_protocol::{
    MAX_SLOTS, MAX_WINDOW_LENGTH, ReadingRef, SlotSecret, TagJob, WitnessCursor, compute_tags,
};
use smallvec::SmallVec;

use super::suspects::add_suspect_window;
use super::{OpenWindow, Series};
use crate::ledger::row::{Row, Source, flag};
use crate::ledger::search::{MAX_GUESSES, find_zero_sum};
use crate::ledger::{CellState, Rules};

/// The offsets in `Series::rows` of a window's readings, and of the block with its witness.
pub struct ValidWindow {
    pub readings: SmallVec<[usize; MAX_WINDOW_LENGTH]>,
    pub witness: usize,
}

/// Consecutive windows of one sensor that have one candidate per index, which is the usual case.
pub struct UnambiguousRun {
    pub series_number: usize,
    pub row_offsets: Range<usize>,
    /// The offset of the first row's tag in the list of all runs' tags.
    first_tag: usize,
    /// The first index after the last invalid window.
    first_valid_index: u32,
    /// The chain position at the last row.
    cursor: WitnessCursor,
}

/// Returns the unambiguous runs of the sensors `numbers`, in order, and the tags of all. Hashing many
/// sensors' readings at once fills the vector lanes.
pub fn compute_unambiguous_runs(
    table: &[Series],
    state: &CellState,
    numbers: &[u32],
    wall_ms: u64,
) -> (Vec<UnambiguousRun>, Vec<u128>) {
    let mut runs: Vec<UnambiguousRun> = Vec::with_capacity(numbers.len());
    let mut tag_count = 0;
    for series_number in numbers.iter().map(|number| *number as usize) {
        let series = &table[series_number];
        if !state.quotas.has_vouch_capacity(&series.usage) {
            continue;
        }
        for window in series
            .open_windows
            .iter()
            .filter(|window| window.is_changed)
        {
            let last_run = runs
                .last_mut()
                .filter(|run| run.series_number == series_number);
            let hint = last_run
                .as_ref()
                .map_or(usize::MAX, |run| run.row_offsets.end);
            let Some(row_offsets) = find_unambiguous_rows(series, window, hint, wall_ms) else {
                continue;
            };
            let first = &series.rows[row_offsets.start];
            let length = row_offsets.len();
            match last_run {
                Some(run)
                    if row_offsets.start == hint && follows(&series.rows[hint - 1], first) =>
                {
                    run.row_offsets.end = row_offsets.end
                }
                _ => runs.push(UnambiguousRun {
                    series_number,
                    row_offsets,
                    first_tag: tag_count,
                    first_valid_index: first.index,
                    cursor: series.cursors.find_nearest(
                        &first.reading(),
                        &state.secret,
                        series.sensor,
                    ),
                }),
            }
            tag_count += length;
        }
    }
    let mut readings: Vec<ReadingRef<'_>> = Vec::with_capacity(tag_count);
    for run in &runs {
        let rows = &table[run.series_number].rows[run.row_offsets.clone()];
        readings.extend(rows.iter().map(Row::reading));
    }
    let mut tags = vec![0; tag_count];
    let mut unassigned = tags.as_mut_slice();
    let jobs = runs.iter_mut().filter_map(|run| {
        Some(TagJob {
            sensor: table[run.series_number].sensor,
            readings: &readings[run.first_tag..][..run.row_offsets.len()],
            tags: unassigned.split_off_mut(..run.row_offsets.len())?,
            cursor: &mut run.cursor,
        })
    });
    if compute_tags(state.rules.slot, &mut jobs.collect::<Vec<_>>()).is_err() {
        runs.clear();
    }
    (runs, tags)
}

/// Returns true if the chains lead from `row` to `next` in one step of the index.
fn follows(row: &Row, next: &Row) -> bool {
    row.index.checked_add(1) == Some(next.index) && row.timestamp_ms <= next.timestamp_ms
}

/// Returns the offsets of the rows of `window` if it has one per index, with timestamps that
/// ascend to at most `wall_ms`. `hint` is a likely offset of the first, which follows no row of its index.
fn find_unambiguous_rows(
    series: &Series,
    window: &OpenWindow,
    hint: usize,
    wall_ms: u64,
) -> Option<Range<usize>> {
    let start = series.find_row_offset_near(window.first_index, hint);
    let end = start + window.count_indices();
    let rows = series.rows.get(start..end)?;
    let is_unambiguous = rows[0].index == window.first_index
        && rows.is_sorted_by(follows)
        && rows[rows.len() - 1].timestamp_ms <= wall_ms
        && (series.rows.get(end)).is_none_or(|next| next.index != window.last_index);
    is_unambiguous.then_some(start..end)
}

impl UnambiguousRun {
    /// Checks the window whose rows are at `range`, which lies in this run. Call it for each of the
    /// run's windows in turn.
    pub fn check_window(
        &mut self,
        series: &mut Series,
        range: Range<usize>,
        tags: &[u128],
        rules: &Rules,
    ) -> Option<ValidWindow> {
        let tags = &tags[self.first_tag + range.start - self.row_offsets.start..][..range.len()];
        let sum = series
            .layout
            .truncate_tag(tags.iter().fold(0, |sum, tag| sum ^ tag));
        if get_witness(series, range.end - 1, rules) != Some(sum) {
            self.first_valid_index = series.rows[range.end - 1].index.saturating_add(1);
            series.guesses.record_search(1, false);
            return None;
        }
        if range.end == self.row_offsets.end {
            series
                .cursors
                .insert(self.first_valid_index, self.cursor.clone());
        }
        Some(ValidWindow {
            witness: range.end - 1,
            readings: range.collect(),
        })
    }
}

/// The candidates that a search takes at an index that has a binding reading.
#[derive(Clone, Copy, PartialEq)]
pub enum Branch {
    Binding,
    /// Also the other blocks, of which the result has at least one: a fork can start inside a window.
    Refuted,
}

/// Reports the blocks at `range` that binding readings refute, if they have a valid witness.
pub fn detect_fork(series: &mut Series, state: &mut CellState, range: Range<usize>) {
    let (rules, secret) = (&state.rules, &state.secret);
    let mut indices = series.rows[range.clone()].chunk_by(|left, right| left.index == right.index);
    if indices.any(|index_rows| has_refuted_block(index_rows, rules))
        && let Some(window) = search_window(series, range, rules, secret, Branch::Refuted)
    {
        add_suspect_window(series, state, &window);
    }
}

/// Calls [`detect_fork`] for the double window of `half`, if a block in it has deferred this slot's witness.
pub fn detect_deferred_fork(series: &mut Series, state: &mut CellState, half: &OpenWindow) {
    let Some((first_index, last_index)) = series.layout.get_double_window(half.last_index) else {
        return;
    };
    let window = OpenWindow {
        first_index,
        last_index,
        ..*half
    };
    let range = series.find_range(first_index, last_index);
    if (range.clone()).any(|row_offset| get_witness(series, row_offset, &state.rules) == Some(0))
        && window.is_covered_by(&series.rows[range.clone()])
    {
        detect_fork(series, state, range);
    }
}

fn has_refuted_block(index_rows: &[Row], rules: &Rules) -> bool {
    index_rows.iter().any(|row| rules.is_binding(row))
        && index_rows.iter().any(|row| is_nonbinding_block(row, rules))
}

fn is_nonbinding_block(row: &Row, rules: &Rules) -> bool {
    row.has(flag::HAS_WITNESSES) && !row.has(flag::VARIANT) && !rules.is_binding(row)
}

/// Tries every combination of the candidates at `range`, which has at least one for each index.
pub fn search_window(
    series: &mut Series,
    range: Range<usize>,
    rules: &Rules,
    secret: &SlotSecret,
    branch: Branch,
) -> Option<ValidWindow> {
    let (sensor, layout) = (series.sensor, series.layout);
    let compute_tag = |cursor: &mut WitnessCursor, reading: ReadingRef<'_>| {
        if !cursor.can_reach(&reading) {
            *cursor = series.cursors.find_nearest(&reading, secret, sensor);
        }
        cursor
            .compute_tag(rules.slot, sensor, &reading)
            .map(|tag| layout.truncate_tag(tag))
    };
    let first_reading = series.rows.get(range.start)?.reading();
    let first_index = first_reading.index;
    let mut cursor = series.cursors.find_nearest(&first_reading, secret, sensor);
    let mut groups: Vec<Vec<(usize, u128)>> = Vec::new();
    let mut row_offsets = range.start..range.start;
    let (mut tried_count, mut refuted_offsets) = (1_u64, Vec::new());
    for index_rows in series.rows[range].chunk_by(|left, right| left.index == right.index) {
        row_offsets = row_offsets.end..row_offsets.end + index_rows.len();
        let has_binding = index_rows.iter().any(|row| rules.is_binding(row));
        // Testimony has no limit per index, so a signer that equivocates could exhaust the search.
        let mut testimony_counts = [0_usize; MAX_SLOTS];
        index_rows
            .iter()
            .filter_map(get_sole_signer)
            .for_each(|slot| testimony_counts[slot] += 1);
        let equivocator_count = testimony_counts.iter().filter(|count| **count > 1).count();
        let is_candidate = |row: &Row| match has_binding {
            true => {
                rules.is_binding(row)
                    || branch == Branch::Refuted && is_nonbinding_block(row, rules)
            }
            false => get_sole_signer(row).is_none_or(|slot| testimony_counts[slot] == 1),
        };
        let candidates = index_rows
            .iter()
            .zip(row_offsets.clone())
            .filter(|(row, _)| !row.has(flag::VARIANT) && is_candidate(row));
        let group = Vec::from_iter(candidates.filter_map(|(row, row_offset)| {
            Some((row_offset, compute_tag(&mut cursor, row.reading())?))
        }));
        // An earlier search may have tried one row of each signer that has equivocated since.
        tried_count = tried_count.saturating_mul((group.len() + equivocator_count) as u64);
        let is_refuted = |(row_offset, _): &&(usize, u128)| {
            has_binding && !rules.is_binding(&series.rows[*row_offset])
        };
        refuted_offsets.extend(
            group
                .iter()
                .filter(is_refuted)
                .map(|(row_offset, _)| *row_offset),
        );
        groups.push(group);
    }
    groups.push(
        row_offsets
            .filter_map(|row_offset| Some((row_offset, get_witness(series, row_offset, rules)?)))
            .collect(),
    );
    let values: Vec<Vec<u128>> = groups
        .iter()
        .map(|group| group.iter().map(|(_, value)| *value).collect())
        .collect();
    let tried_count = tried_count.saturating_mul(values.last()?.len() as u64);
    let choices = find_zero_sum(&values, |choices| {
        let mut chosen = choices.iter().zip(&groups).take(groups.len() - 1);
        branch == Branch::Binding
            || chosen.any(|(choice, group)| refuted_offsets.contains(&group[*choice].0))
    });
    (series.guesses).record_search(tried_count.min(MAX_GUESSES), choices.is_some());
    let mut readings: SmallVec<[usize; MAX_WINDOW_LENGTH]> = choices?
        .iter()
        .zip(&groups)
        .map(|(choice, group)| group[*choice].0)
        .collect();
    let witness = readings.pop()?;
    compute_tag(&mut cursor, series.rows[*readings.last()?].reading());
    series.cursors.insert(first_index, cursor);
    Some(ValidWindow { readings, witness })
}

/// Returns the slot whose testimony created `row`, unless a block with its reading has arrived.
fn get_sole_signer(row: &Row) -> Option<usize> {
    match row.source {
        Source::Testimony(slot) if !row.has(flag::HAS_WITNESSES) => Some(slot.into()),
        _ => None,
    }
}

fn get_witness(series: &Series, row_offset: usize, rules: &Rules) -> Option<u128> {
    let row = &series.rows[row_offset];
    Some(
        series.layout.read_witness(series.layout.get_witness(
            rules.slot,
            row.index,
            row.witnesses()?,
        )?),
    )
}

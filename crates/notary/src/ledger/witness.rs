//! Finds the candidates of a window whose tags XOR to this slot's witness.

use std::ops::Range;

use pastnet_protocol::{
    MAX_SLOTS, MAX_WINDOW_LENGTH, ReadingRef, SlotSecret, TagJob, WitnessCursor, compute_tags,
};
use smallvec::SmallVec;

use super::row::{Row, Supplier, flag};
use super::search::find_zero_sum;
use super::series::{OpenWindow, Series};
use super::{Ledger, Rules};

/// The positions in `Series::rows` of a window's readings, and of the block with its witness.
pub(super) struct ValidWindow {
    pub readings: SmallVec<[usize; MAX_WINDOW_LENGTH]>,
    pub witness: usize,
}

/// Consecutive windows of one sensor that have one candidate per index, which is the usual case.
pub(super) struct PlainRun {
    positions: Range<usize>,
    /// The position of the first row's tag in the list of all runs' tags.
    first_tag: usize,
    /// The chain position after the last row, until the series takes it.
    cursor: Option<WitnessCursor>,
    /// The chain position after the last window that lay behind the series' cursor. A late frame
    /// holds many consecutive windows, and only the first then needs a seek from the seed.
    late_cursor: Option<WitnessCursor>,
}

impl Ledger {
    /// Returns the plain run of each of the sensors `numbers`, and the tags of all. Hashing many
    /// sensors' readings at once fills the vector lanes.
    pub(super) fn compute_plain_runs(&self, numbers: &[u32]) -> (Vec<PlainRun>, Vec<u128>) {
        let list_series = || numbers.iter().map(|number| &self.series[*number as usize]);
        let mut readings: Vec<ReadingRef<'_>> = Vec::new();
        let mut runs: Vec<PlainRun> = Vec::with_capacity(numbers.len());
        for series in list_series() {
            let cursor = series
                .cursor
                .clone()
                .unwrap_or_else(|| self.secret.derive_cursor(series.sensor));
            let positions = find_plain_rows(series, &cursor);
            let first_tag = readings.len();
            readings.extend(series.rows[positions.clone()].iter().map(Row::reading));
            runs.push(PlainRun {
                positions,
                first_tag,
                cursor: Some(cursor),
                late_cursor: None,
            });
        }
        let mut tags = vec![0; readings.len()];
        let mut unassigned = tags.as_mut_slice();
        let jobs = runs
            .iter_mut()
            .zip(list_series())
            .filter_map(|(run, series)| {
                let tags = unassigned
                    .split_off_mut(..run.positions.len())
                    .filter(|tags| !tags.is_empty())?;
                Some(TagJob {
                    cursor: run.cursor.as_mut()?,
                    sensor: series.sensor,
                    readings: &readings[run.first_tag..][..tags.len()],
                    tags,
                })
            });
        if compute_tags(self.rules.slot, &mut jobs.collect::<Vec<_>>()).is_err() {
            runs.iter_mut().for_each(|run| run.positions = 0..0);
        }
        (runs, tags)
    }
}

/// Returns the rows of the first changed window and of those that follow it, while they are plain
/// and within the reach of `cursor`.
fn find_plain_rows(series: &Series, cursor: &WitnessCursor) -> Range<usize> {
    let mut windows = series
        .open_windows
        .iter()
        .skip_while(|window| !window.is_changed)
        .peekable();
    let start = windows
        .peek()
        .map_or(0, |window| series.find_position(window.first_index));
    let (mut end, mut previous_ms) = (start, 0);
    for window in windows.take_while(|window| window.is_changed) {
        let length = (window.last_index - window.first_index) as usize + 1;
        let mut is_next = |(row, index): (&Row, u32)| {
            row.index == index
                && std::mem::replace(&mut previous_ms, row.timestamp_ms) <= row.timestamp_ms
                && cursor.can_reach(&row.reading())
        };
        let is_plain = series.rows.get(end..end + length).is_some_and(|rows| {
            rows.iter()
                .zip(window.first_index..=window.last_index)
                .all(&mut is_next)
        });
        if !is_plain
            || series
                .rows
                .get(end + length)
                .is_some_and(|next| next.index == window.last_index)
        {
            break;
        }
        end += length;
    }
    start..end
}

/// Checks `window`, whose rows are at `range`, and moves the series' cursor past it if it is valid.
pub(super) fn find_valid_window(
    series: &mut Series,
    (window, range): (&OpenWindow, Range<usize>),
    (run, tags): (&mut PlainRun, &[u128]),
    rules: &Rules,
    secret: &SlotSecret,
) -> Option<ValidWindow> {
    if range.start < run.positions.start || range.end > run.positions.end {
        return window
            .is_covered_by(&series.rows[range.clone()])
            .then(|| search_window(series, range, &mut run.late_cursor, rules, secret))?;
    }
    let tags = &tags[run.first_tag + range.start - run.positions.start..][..range.len()];
    let sum = series
        .layout
        .truncate_tag(tags.iter().fold(0, |sum, tag| sum ^ tag));
    if get_witness(series, range.end - 1, rules) != Some(sum) {
        return None;
    }
    if range.end == run.positions.end {
        series.cursor = run.cursor.take();
    }
    Some(ValidWindow {
        witness: range.end - 1,
        readings: range.collect(),
    })
}

/// Tries every combination of the candidates at `range`, which has at least one for each index.
fn search_window(
    series: &mut Series,
    range: Range<usize>,
    late_cursor: &mut Option<WitnessCursor>,
    rules: &Rules,
    secret: &SlotSecret,
) -> Option<ValidWindow> {
    let (sensor, layout) = (series.sensor, series.layout);
    let compute_tag = |cursor: &mut WitnessCursor, reading: ReadingRef<'_>| {
        if !cursor.can_reach(&reading) {
            *cursor = secret.derive_cursor(sensor);
        }
        cursor
            .compute_tag(rules.slot, sensor, &reading)
            .map(|tag| layout.truncate_tag(tag))
    };
    let first_reading = series.rows.get(range.start)?.reading();
    let mut cursor = (series.cursor.iter().chain(&*late_cursor))
        .find(|cursor| cursor.can_reach(&first_reading))
        .map_or_else(|| secret.derive_cursor(sensor), Clone::clone);
    let mut groups: Vec<Vec<(usize, u128)>> = Vec::new();
    let mut positions = range.start..range.start;
    for rivals in series.rows[range].chunk_by(|left, right| left.index == right.index) {
        positions = positions.end..positions.end + rivals.len();
        let has_fixed = rivals.iter().any(|row| rules.is_fixed(row));
        // Testimony has no limit per index, so a signer that equivocates could exhaust the search.
        let mut testimony_counts = [0_usize; MAX_SLOTS];
        rivals
            .iter()
            .filter_map(get_sole_signer)
            .for_each(|slot| testimony_counts[slot] += 1);
        let is_candidate = |row: &Row| match has_fixed {
            true => rules.is_fixed(row),
            false => get_sole_signer(row).is_none_or(|slot| testimony_counts[slot] == 1),
        };
        let candidates = rivals
            .iter()
            .zip(positions.clone())
            .filter(|(row, _)| !row.has(flag::VARIANT) && is_candidate(row));
        groups.push(
            candidates
                .filter_map(|(row, position)| {
                    Some((position, compute_tag(&mut cursor, row.reading())?))
                })
                .collect(),
        );
    }
    groups.push(
        positions
            .filter_map(|position| Some((position, get_witness(series, position, rules)?)))
            .collect(),
    );
    let values: Vec<Vec<u128>> = groups
        .iter()
        .map(|group| group.iter().map(|(_, value)| *value).collect())
        .collect();
    let mut readings: SmallVec<[usize; MAX_WINDOW_LENGTH]> = find_zero_sum(&values)?
        .iter()
        .zip(&groups)
        .map(|(choice, group)| group[*choice].0)
        .collect();
    let witness = readings.pop()?;
    compute_tag(&mut cursor, series.rows[*readings.last()?].reading());
    // A late window leaves the cursor where it is, so that the next one needs no seek from the seed.
    if series
        .cursor
        .as_ref()
        .is_none_or(|saved| cursor.index() >= saved.index())
    {
        series.cursor = Some(cursor);
    } else {
        *late_cursor = Some(cursor);
    }
    Some(ValidWindow { readings, witness })
}

/// Returns the slot whose testimony created `row`, unless a block with its reading has arrived.
fn get_sole_signer(row: &Row) -> Option<usize> {
    match row.supplier {
        Supplier::Testimony(slot) if !row.has(flag::HAS_WITNESSES) => Some(slot.into()),
        _ => None,
    }
}

fn get_witness(series: &Series, position: usize, rules: &Rules) -> Option<u128> {
    let row = &series.rows[position];
    Some(
        series.layout.read_witness(series.layout.get_witness(
            rules.slot,
            row.index,
            row.witnesses()?,
        )?),
    )
}

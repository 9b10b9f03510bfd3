//! Vouches for a stretch of a backlog, and tells its relay which readings have certificates.
//!
//! A stretch is checked on arrival, and its witness is not kept: the relay keeps the frames until `q` slots
//! hold the certificates. Readings beside a hole get no row, so a hole that stays open uses no quota.

use std::ops::Range;

use pastnet_evidence::is_valid_reading;
use pastnet_protocol::{KEY_PERIOD_MS, ReadingRef, SensorId, WitnessCursor};

use super::Series;
use super::window_budget::MAX_SEEK_STEPS;
use super::witness::ValidWindow;
use crate::ledger::row::{Row, Source, flag};
use crate::ledger::{Arrival, CellState, Ledger};
use crate::stretch::{IndexRuns, Stretch};

/// The chain steps of one stretch, about 20 ms of hashing.
const MAX_STRETCH_STEPS: u64 = 1 << 18;
/// A ledger with this many certified rows awaits a seal before it asks for further stretches.
const BUSY_CERTIFIED_ROWS: usize = 450_000;

/// What a stretch has changed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StretchOutcome {
    /// It has no reading that this slot can vouch for now.
    Skipped,
    Vouched,
    /// Its check took this many chain steps, and led to no vouch.
    Failed(u64),
}

impl Ledger {
    /// Returns true if relays should hold further stretches back. Those under way are still taken.
    pub fn is_busy_with_backlog(&self) -> bool {
        self.certified_count() >= BUSY_CERTIFIED_ROWS
            || !self.has_backlog_row_capacity()
            || !self.state.quotas.has_stretch_capacity()
    }

    /// Checks `stretch`, and vouches for its certifiable readings. The notary must be ready. `cursor`
    /// saves the seek between two stretches of one sensor.
    pub fn vouch_stretch(
        &mut self,
        stretch: &Stretch<'_>,
        cursor: &mut Option<(SensorId, WitnessCursor)>,
        (arrival, wall_ms): (Arrival, u64),
    ) -> StretchOutcome {
        let (is_full, state) = (self.is_full(), &mut self.state);
        let series = self.series.get_mut(stretch.sensor_number as usize);
        let Some(series) =
            series.filter(|series| series.admits_stretch(state, stretch) && !is_full)
        else {
            return StretchOutcome::Skipped;
        };
        let witnessed = &stretch.readings[stretch.witnessed.clone()];
        let step_count = count_steps(witnessed);
        let is_well_formed = step_count <= MAX_STRETCH_STEPS
            && stretch.readings.iter().copied().all(is_valid_reading)
            && (stretch.readings).is_sorted_by_key(|reading| reading.timestamp_ms);
        let (vouched_count, mut check_count) = (state.counters.vouched_readings, 1);
        state.arrival = arrival;
        if is_well_formed && series.check_stretch(state, witnessed, stretch.witness, cursor) {
            series.insert_open_readings(state, &stretch.readings[stretch.certifiable.clone()]);
            series.insert_displaced_readings(state, get_vouchable(stretch));
            series.vouch_open_readings(state, (get_vouchable(stretch), 0), wall_ms);
        } else if is_well_formed && series.has_attested_reading(get_vouchable(stretch)) {
            // Whoever finds a retired disk can make such a witness, so it adds no row. The readings come with the
            // other slots' testimony, which the vouch needs anyway, and the relay then repeats the stretch.
            check_count += state.inherited.secrets.len() as u64;
            if let Some(number) = series.find_inherited_secret(state, witnessed, stretch.witness) {
                series.vouch_open_readings(state, (get_vouchable(stretch), number), wall_ms);
            }
        }
        match state.counters.vouched_readings > vouched_count {
            true => StretchOutcome::Vouched,
            false => StretchOutcome::Failed(check_count * step_count.min(MAX_STRETCH_STEPS)),
        }
    }

    /// Returns this slot's witnesses of consecutive groups of the ascending `readings`, which have the sizes
    /// `window_lengths`, and the chain steps spent. Returns no witness if those would be too many.
    pub fn compute_witnesses(
        &self,
        series: &Series,
        readings: &[ReadingRef<'_>],
        window_lengths: impl Iterator<Item = usize>,
    ) -> (Option<Vec<u128>>, u64) {
        let (step_count, state, sensor) = (count_steps(readings), &self.state, series.sensor);
        let Some(first) = readings.first().filter(|_| step_count <= MAX_STRETCH_STEPS) else {
            return (readings.is_empty().then(Vec::new), 0);
        };
        let mut cursor = series.cursors.find_nearest(first, &state.secret, sensor);
        let mut tags =
            (readings.iter()).map(|it| cursor.compute_tag(state.rules.slot.0, sensor, it));
        let witnesses = window_lengths.map(|length| {
            let sum = (tags.by_ref().take(length)).try_fold(0, |sum, tag| Some(sum ^ tag?))?;
            Some(series.layout.truncate_tag(sum))
        });
        (witnesses.collect(), step_count)
    }
}

/// Returns the chain steps that the tags of the ascending `readings` take at most.
fn count_steps(readings: &[ReadingRef<'_>]) -> u64 {
    let count_pair = |pair: &[ReadingRef<'_>]| {
        let distance_ms = pair[1].timestamp_ms.abs_diff(pair[0].timestamp_ms);
        1 + u64::from(pair[1].index - pair[0].index).min(MAX_SEEK_STEPS)
            + (distance_ms / KEY_PERIOD_MS).min(MAX_SEEK_STEPS)
    };
    MAX_SEEK_STEPS + readings.windows(2).map(count_pair).sum::<u64>()
}

/// Returns the readings of `stretch` that are both certifiable and witnessed.
fn get_vouchable<'a, 'b>(stretch: &'a Stretch<'b>) -> &'a [ReadingRef<'b>] {
    let (certifiable, witnessed) = (&stretch.certifiable, &stretch.witnessed);
    let offsets = certifiable.start.max(witnessed.start)..certifiable.end.min(witnessed.end);
    stretch.readings.get(offsets).unwrap_or_default()
}

impl Series {
    /// Returns the certified or closed ones of `indices`.
    pub fn list_settled_indices(&self, indices: Range<u32>, quorum_size: usize) -> IndexRuns {
        let chunks = self.chunks.iter().map(|chunk| &chunk.range);
        let spans = (self.closed_ranges().iter().chain(chunks))
            .map(|range| range.first_index..range.last_index.saturating_add(1));
        let rows = self.get_rows(indices.start, indices.end).iter();
        let certified = (rows.filter(|row| row.attested.len() >= quorum_size))
            .map(|row| row.index..row.index.saturating_add(1));
        let clip = |range: Range<u32>| range.start.max(indices.start)..range.end.min(indices.end);
        IndexRuns::from_ranges(spans.chain(certified).map(clip))
    }

    fn is_decided(&self, index: u32) -> bool {
        self.is_closed(index) || self.has_packed_rows(index, index)
    }

    fn admits_stretch(&self, state: &CellState, stretch: &Stretch<'_>) -> bool {
        let needs_vouch = |reading: &ReadingRef<'_>| {
            let mut rows = self.get_index_rows(reading.index).iter();
            !self.is_decided(reading.index) && !rows.any(|row| row.has(flag::VOUCHED))
        };
        self.is_defined
            && self.has_backlog_range_capacity()
            && state.quotas.has_vouch_capacity(&self.usage)
            && (state.quotas).has_capacity(Source::Testimony(state.rules.slot), &self.usage)
            && get_vouchable(stretch).iter().any(needs_vouch)
    }

    /// Returns true if the tags of `readings`, which are at least one, XOR to `witness`.
    fn check_stretch(
        &mut self,
        state: &CellState,
        readings: &[ReadingRef<'_>],
        witness: u128,
        cursor: &mut Option<(SensorId, WitnessCursor)>,
    ) -> bool {
        let (sensor, first) = (self.sensor, &readings[0]);
        cursor.take_if(|(other, cursor)| *other != sensor || !cursor.can_reach(first));
        let (_, cursor) = cursor.get_or_insert_with(|| {
            (
                sensor,
                self.cursors.find_nearest(first, &state.secret, sensor),
            )
        });
        let is_valid = self.sum_tags(state, cursor, readings) == Some(witness);
        self.guesses.record_search(1, is_valid);
        is_valid
    }

    fn sum_tags(
        &self,
        state: &CellState,
        cursor: &mut WitnessCursor,
        readings: &[ReadingRef<'_>],
    ) -> Option<u128> {
        let sum = readings.iter().try_fold(0, |sum, reading| {
            Some(sum ^ cursor.compute_tag(state.rules.slot.0, self.sensor, reading)?)
        });
        sum.map(|sum| self.layout.truncate_tag(sum))
    }

    /// Returns true if some slot has testified for one of `readings`, and this slot has not vouched for it.
    fn has_attested_reading(&self, readings: &[ReadingRef<'_>]) -> bool {
        let rows = (readings.iter()).filter_map(|reading| self.find_reading(*reading).ok());
        (rows.map(|offset| &self.rows[offset]))
            .any(|row| !row.attested.is_empty() && !row.has(flag::VOUCHED))
    }

    /// Returns the number of the inherited secret under which the tags of `readings` XOR to `witness`.
    fn find_inherited_secret(
        &self,
        state: &CellState,
        readings: &[ReadingRef<'_>],
        witness: u128,
    ) -> Option<usize> {
        let index = state.inherited.secrets.iter().position(|earlier| {
            let cursor = &mut earlier.secret.derive_cursor(self.sensor);
            self.sum_tags(state, cursor, readings) == Some(witness)
        });
        index.map(|index| index + 1)
    }

    /// Gives a row to each of `readings` whose index has none. Until a vouch or the testimony of `k + 1`
    /// slots, such a row is neither listed nor passed on, because the witness may not cover it.
    fn insert_open_readings(&mut self, state: &mut CellState, readings: &[ReadingRef<'_>]) {
        let source = Source::Testimony(state.rules.slot);
        self.unpack_sealed_edges(readings[0].index, readings[readings.len() - 1].index);
        let missing = Vec::from_iter(readings.iter().filter(|reading| {
            !self.is_decided(reading.index) && self.get_index_rows(reading.index).is_empty()
        }));
        for run in missing.chunk_by(|left, right| left.index + 1 == right.index) {
            let stored_s = state.arrival.stored_s;
            let mut rows =
                Vec::from_iter(run.iter().map(|it| Row::new(**it, None, source, stored_s)));
            (rows.iter_mut()).for_each(|row| state.quotas.acquire(row, &mut self.usage));
            state.counters.stored_blocks += rows.len() as u64;
            self.insert_rows(state, self.find_row_offset(run[0].index), &mut rows);
        }
    }

    /// Gives a row to each of the authenticated `readings` whose index has only unproved other readings.
    fn insert_displaced_readings(&mut self, state: &mut CellState, readings: &[ReadingRef<'_>]) {
        let (source, mut hint) = (Source::Testimony(state.rules.slot), usize::MAX);
        for reading in readings {
            let found = self.find_reading_near(*reading, hint);
            hint = found.unwrap_or_else(|row_offset| row_offset) + 1;
            if let Err(row_offset) = found
                && !self.is_decided(reading.index)
                && !(self.get_index_rows(reading.index).iter()).any(|it| state.rules.is_binding(it))
            {
                let mut row = Row::new(*reading, None, source, state.arrival.stored_s);
                state.quotas.acquire(&mut row, &mut self.usage);
                state.counters.stored_blocks += 1;
                self.insert_rows(state, row_offset, &mut vec![row]);
            }
        }
    }

    /// Vouches for the `readings` that the secret with `secret_number` authenticates. One that another reading
    /// precedes at its index is left to the relay's frames, which can prove a fork.
    fn vouch_open_readings(
        &mut self,
        state: &mut CellState,
        (readings, secret_number): (&[ReadingRef<'_>], usize),
        wall_ms: u64,
    ) {
        let (mut row_offsets, mut hint) = (Vec::with_capacity(readings.len()), usize::MAX);
        for reading in readings.iter().filter(|it| !self.is_decided(it.index)) {
            let Ok(row_offset) = self.find_reading_near(*reading, hint) else {
                continue;
            };
            hint = row_offset + 1;
            let mut rows = self.get_index_rows(reading.index).iter();
            if !self.rows[row_offset].has(flag::VOUCHED)
                && !rows.any(|row| state.rules.is_binding(row) && row.reading() != *reading)
            {
                row_offsets.push((reading.index, row_offset));
            }
        }
        for run in row_offsets.chunk_by(|left, right| left.0 + 1 == right.0) {
            let ((first_index, _), (last_index, last_offset)) = (run[0], run[run.len() - 1]);
            let row_offsets = Vec::from_iter(run.iter().map(|(_, row_offset)| *row_offset));
            if !self.is_consistent(&row_offsets, &state.rules) {
                continue;
            }
            // The rows may be older than the witness, whose arrival is their receive time.
            self.rows[last_offset].stored_s = state.arrival.stored_s;
            let vouched_count = state.counters.vouched_readings + run.len() as u64;
            let window = ValidWindow {
                secret_numbers: vec![secret_number; run.len() * usize::from(secret_number > 0)],
                ..ValidWindow::new(row_offsets.into(), last_offset)
            };
            self.vouch_readings(state, &window, wall_ms);
            if state.counters.vouched_readings == vouched_count {
                (self.open_windows)
                    .retain(|open| open.first_index < first_index || open.last_index > last_index);
            }
        }
    }
}

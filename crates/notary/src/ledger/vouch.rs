//! Checks windows against this slot's witnesses, and vouches for those that are valid and consistent.

use pastnet_protocol::{
    MAX_WINDOW_LENGTH, Payload, ReadingRef, SlotSecret, WitnessCursor, get_clock_error_ms,
};
use smallvec::SmallVec;

use super::admission::LIVENESS_WINDOW_S;
use super::row::{Row, flag};
use super::search::find_zero_sum;
use super::series::{OpenWindow, Series, Vouch};
use super::{Ledger, Rules};

/// The positions in `Series::rows` of a window's readings, and of the block with its witness.
struct ValidWindow {
    readings: SmallVec<[usize; MAX_WINDOW_LENGTH]>,
    witness: usize,
}

enum Outcome {
    /// The window needs no further work.
    Closed,
    /// Only another block can change the result.
    AwaitingBlocks,
    /// The window is valid, but its last timestamp has not passed on this station's clock.
    AwaitingClock,
}

impl Ledger {
    /// Returns true if [`Self::vouch_changed_windows`] has work.
    pub fn has_changed_windows(&self) -> bool {
        !self.changed_series.is_empty()
    }

    /// Evaluates every window that changed. The notary must be caught up, and `wall_ms` confirmed.
    pub fn vouch_changed_windows(&mut self, wall_ms: u64) {
        for number in std::mem::take(&mut self.changed_series) {
            let number = number as usize;
            self.series[number].is_queued = false;
            let mut windows = std::mem::take(&mut self.series[number].open_windows);
            windows.retain_mut(|window| {
                if !window.is_changed {
                    return true;
                }
                let outcome = self.evaluate_window(number, window, wall_ms);
                window.is_changed = matches!(outcome, Outcome::AwaitingClock);
                !matches!(outcome, Outcome::Closed)
            });
            self.series[number].open_windows = windows;
        }
    }

    fn evaluate_window(&mut self, number: usize, window: &OpenWindow, wall_ms: u64) -> Outcome {
        let (rules, series) = (&self.rules, &mut self.series[number]);
        let rows = series.get_rows(window.first_index, window.last_index);
        if rows.iter().all(|row| row.has(flag::VOUCHED | flag::SEALED)) {
            return Outcome::Closed;
        }
        let Some(valid) = find_valid_window(series, window, rules, &self.secret) else {
            return Outcome::AwaitingBlocks;
        };
        let now_s = (wall_ms / 1000) as u32;
        let get_stored_s = |position: usize| {
            Some(series.rows[position].stored_s)
                .filter(|time| *time != 0)
                .unwrap_or(now_s)
        };
        let complete_s = valid
            .readings
            .iter()
            .fold(get_stored_s(valid.witness), |latest, position| {
                latest.max(get_stored_s(*position))
            });
        let is_timely = |position: &usize| is_dated_by(&series.rows[*position], complete_s, rules);
        if !valid.readings.iter().all(is_timely) || !is_consistent(series, &valid.readings, rules) {
            return Outcome::AwaitingBlocks;
        }
        let last_ms = valid
            .readings
            .last()
            .map_or(0, |position| series.rows[*position].timestamp_ms);
        if last_ms > wall_ms {
            return Outcome::AwaitingClock;
        }
        series.last_witnessed_ms = series.last_witnessed_ms.max(last_ms);
        let earliest_ms = rules
            .tenure_start_ms
            .max(wall_ms.saturating_sub(rules.witness_retention_ms));
        for position in valid.readings {
            let row = &mut series.rows[position];
            if row.has(flag::VOUCHED | flag::SEALED) || row.timestamp_ms < earliest_ms {
                continue;
            }
            // A captured origin can plant a reading before its witness exists, so the storage
            // time counts only if the sensor was alive then and the witness followed promptly.
            let is_prompt = row.has(flag::STORED_WHILE_ALIVE)
                && complete_s - row.stored_s <= LIVENESS_WINDOW_S
                && is_dated_by(row, row.stored_s, rules);
            let received_s = if is_prompt { row.stored_s } else { complete_s };
            row.flags |= flag::VOUCHED;
            self.allowances.release(row, &mut series.charges);
            self.counters.skipped_samples += Payload::decode(row.reading().payload)
                .map_or(0, |payload| u64::from(payload.skipped_count()));
            self.counters.vouched_readings += 1;
            self.unsigned_vouch_count += 1;
            series.unsigned_vouches.push(Vouch {
                index: row.index,
                received_s,
            });
            series.note_fixed(position);
        }
        Outcome::Closed
    }
}

/// Returns true if a reading received in the second `received_s` can carry the row's timestamp.
fn is_dated_by(row: &Row, received_s: u32, rules: &Rules) -> bool {
    let latest_ms = (u64::from(received_s) + 1) * 1000 + rules.clock_tolerance_ms;
    row.timestamp_ms <= latest_ms
        || get_clock_error_ms(row.reading().payload)
            .is_none_or(|error_ms| row.timestamp_ms <= latest_ms.saturating_add(error_ms))
}

/// Finds the candidates whose tags XOR to a witness, and advances the series' cursor past them.
fn find_valid_window(
    series: &mut Series,
    window: &OpenWindow,
    rules: &Rules,
    secret: &SlotSecret,
) -> Option<ValidWindow> {
    let range = series.find_range(window.first_index, window.last_index);
    let rows = &series.rows[range.clone()];
    let length = (window.last_index - window.first_index) as usize + 1;
    if !window.is_covered_by(rows) {
        return None;
    }
    let (sensor, layout) = (series.sensor, series.layout);
    let get_witness = |row: &Row| {
        Some(layout.read_witness(layout.get_witness(rules.slot, row.index, row.witnesses()?)?))
    };
    let compute_tag = |cursor: &mut WitnessCursor, reading: ReadingRef<'_>| {
        if !cursor.can_reach(&reading) {
            *cursor = secret.derive_cursor(sensor);
        }
        cursor
            .compute_tag(rules.slot, sensor, &reading)
            .map(|tag| layout.truncate_tag(tag))
    };
    let saved_cursor = series
        .cursor
        .get_or_insert_with(|| secret.derive_cursor(sensor));
    let mut cursor = saved_cursor.clone();
    let valid = if rows.len() == length {
        let witness = get_witness(rows.last()?)?;
        let sum = rows.iter().try_fold(0, |sum, row| {
            Some(sum ^ compute_tag(&mut cursor, row.reading())?)
        })?;
        (sum == witness).then(|| ValidWindow {
            readings: range.clone().collect(),
            witness: range.end - 1,
        })?
    } else {
        let mut groups: Vec<Vec<(usize, u128)>> = Vec::new();
        let mut witnesses = Vec::new();
        let mut start = range.start;
        for rivals in rows.chunk_by(|left, right| left.index == right.index) {
            let has_fixed = rivals.iter().any(|row| rules.is_fixed(row));
            let candidates = rivals
                .iter()
                .zip(start..)
                .filter(|(row, _)| !row.has(flag::VARIANT) && (!has_fixed || rules.is_fixed(row)));
            groups.push(
                candidates
                    .filter_map(|(row, position)| {
                        Some((position, compute_tag(&mut cursor.clone(), row.reading())?))
                    })
                    .collect(),
            );
            witnesses = rivals
                .iter()
                .zip(start..)
                .filter_map(|(row, position)| Some((position, get_witness(row)?)))
                .collect();
            start += rivals.len();
        }
        groups.push(witnesses);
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
        ValidWindow { readings, witness }
    };
    // A late window leaves the cursor where it is, so that the next one needs no seek from the seed.
    if cursor.index() >= saved_cursor.index() {
        *saved_cursor = cursor;
    }
    Some(valid)
}

/// Returns true if the readings at `positions` keep one reading per index and ordered timestamps,
/// together with every fixed row and closed range. Rivals at their own indices are not fixed.
fn is_consistent(series: &Series, positions: &[usize], rules: &Rules) -> bool {
    let (Some(&first), Some(&last)) = (positions.first(), positions.last()) else {
        return false;
    };
    let mut lower_ms = if series.rows[first].timestamp_ms >= series.last_reading_ms {
        0
    } else {
        list_nearest_fixed(series.rows[..first].iter().rev(), rules)
            .max()
            .unwrap_or(0)
    };
    for row in positions.iter().map(|position| &series.rows[*position]) {
        let is_open = series.closed.find(row.index).is_none();
        let (closed_lower_ms, closed_upper_ms) = series.closed.get_timestamp_bounds(row.index);
        let fits_closed_ranges = rules.is_fixed(row)
            || (is_open && (closed_lower_ms..=closed_upper_ms).contains(&row.timestamp_ms));
        if row.timestamp_ms < lower_ms || !fits_closed_ranges {
            return false;
        }
        lower_ms = row.timestamp_ms;
    }
    let later_rows = series.rows[last + 1..]
        .iter()
        .take_while(|row| row.index <= series.last_fixed_index);
    list_nearest_fixed(later_rows, rules).all(|timestamp_ms| timestamp_ms >= lower_ms)
}

/// Lists the timestamps of the fixed rows up to the first certified one. A vouch beyond that one
/// either agrees with it or can never be certified.
fn list_nearest_fixed<'a>(
    rows: impl Iterator<Item = &'a Row>,
    rules: &Rules,
) -> impl Iterator<Item = u64> {
    rows.filter(|row| rules.is_fixed(row))
        .scan(false, |is_done, row| {
            (!std::mem::replace(is_done, row.is_settled(rules.quorum))).then_some(row.timestamp_ms)
        })
}

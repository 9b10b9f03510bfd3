//! Vouches for the windows that match their witness and agree with everything vouched for before.

use std::ops::Range;

use pastnet_protocol::Payload;

use super::admission::LIVENESS_WINDOW_S;
use super::prefetch::prefetch_changed_windows;
use super::suspects::add_suspect_window;
use super::witness::{
    Branch, UnambiguousRun, compute_unambiguous_runs, detect_deferred_fork, detect_fork,
    search_window,
};
use super::{OpenWindow, Series, Vouch};
use crate::backlog::BACKLOG_AGE_MS;
use crate::ledger::row::{Row, flag};
use crate::ledger::{CellState, Rules};

/// Sensors whose tags are computed together: enough to fill the lanes, and few enough that their
/// rows are still cached when the windows are checked.
const SENSORS_PER_PASS: usize = 64;

enum Outcome {
    /// The window needs no further work.
    Closed,
    /// Only another block can change the result.
    AwaitingBlocks,
    /// The window's last timestamp has not passed on this station's clock, or too many earlier
    /// vouches await their certificates.
    Deferred,
}

/// Evaluates every window that changed. The notary must be caught up, and `wall_ms` confirmed.
pub fn vouch_changed_windows(table: &mut [Series], state: &mut CellState, wall_ms: u64) {
    for numbers in std::mem::take(&mut state.changed_series).chunks(SENSORS_PER_PASS) {
        prefetch_changed_windows(table, numbers);
        let (mut runs, tags) = compute_unambiguous_runs(table, state, numbers, wall_ms);
        let mut runs = runs.as_mut_slice();
        for number in numbers.iter().map(|number| *number as usize) {
            let run_count = runs
                .iter()
                .take_while(|run| run.series_number == number)
                .count();
            let mut own_runs = runs.split_off_mut(..run_count).unwrap_or_default();
            let series = &mut table[number];
            series.is_queued = false;
            let mut windows = std::mem::take(&mut series.open_windows);
            let (mut hint, mut double_windows) = (usize::MAX, Vec::new());
            windows.retain(|window| {
                if !window.is_changed {
                    return true;
                }
                let range = series.find_window_range(window, hint);
                hint = range.end;
                // Windows overlap if a row preceded the definition of its sensor.
                while own_runs
                    .first()
                    .is_some_and(|run| run.row_offsets.end < range.end)
                {
                    own_runs.split_off_first_mut();
                }
                let run = own_runs.first_mut().filter(|run| {
                    run.row_offsets.start <= range.start && range.len() == window.count_indices()
                });
                let has_alternatives = run.is_none();
                let mut outcome =
                    evaluate_window(series, state, (window, range), (run, &tags), wall_ms);
                if matches!(outcome, Outcome::AwaitingBlocks) {
                    outcome = evaluate_double_window(series, state, window, wall_ms);
                    if matches!(outcome, Outcome::Closed) {
                        double_windows.push(series.layout.get_double_window(window.last_index));
                    }
                }
                window.is_changed = matches!(outcome, Outcome::Deferred);
                if has_alternatives && !window.is_changed {
                    detect_deferred_fork(series, state, window);
                }
                !matches!(outcome, Outcome::Closed)
            });
            if !double_windows.is_empty() {
                let layout = series.layout;
                windows.retain(|half| {
                    !double_windows.contains(&layout.get_double_window(half.last_index))
                });
            }
            series.open_windows = windows;
        }
    }
}

/// Checks `half` together with the other half of its double window, unless that has its own witness.
fn evaluate_double_window(
    series: &mut Series,
    state: &mut CellState,
    half: &OpenWindow,
    wall_ms: u64,
) -> Outcome {
    let Some((first_index, last_index)) = series.layout.get_double_window(half.last_index) else {
        return Outcome::AwaitingBlocks;
    };
    let range = series.find_range(first_index, last_index);
    if (series.rows[range.clone()].iter()).any(|row| row.has(flag::VOUCHED)) {
        return Outcome::AwaitingBlocks;
    }
    let window = OpenWindow {
        first_index,
        last_index,
        ..*half
    };
    evaluate_window(series, state, (&window, range), (None, &[]), wall_ms)
}

/// Checks `window`, whose rows are at `range`, and vouches for it if that is allowed.
fn evaluate_window(
    series: &mut Series,
    state: &mut CellState,
    (window, range): (&OpenWindow, Range<usize>),
    (run, tags): (Option<&mut UnambiguousRun>, &[u128]),
    wall_ms: u64,
) -> Outcome {
    let rules = &state.rules;
    let rows = &series.rows[range.clone()];
    if rows.iter().all(|row| row.has(flag::VOUCHED | flag::SEALED)) {
        return Outcome::Closed;
    }
    if run.is_none() && !window.is_covered_by(rows) {
        return Outcome::AwaitingBlocks;
    }
    // A deferred window is evaluated every second, so these tests precede the hashing. An
    // index with several candidates is searched at once, or forged blocks with ever later
    // timestamps could defer a genuine window.
    let is_imminent =
        |row: &Row| (wall_ms + 1..=wall_ms + rules.clock_tolerance_ms).contains(&row.timestamp_ms);
    if !state.quotas.has_vouch_capacity(&series.usage)
        || (rows.len() == window.count_indices() && rows.last().is_some_and(is_imminent))
    {
        return Outcome::Deferred;
    }
    let has_alternatives = run.is_none();
    let valid = match run {
        Some(run) => run.check_window(series, range.clone(), tags, rules),
        None => {
            detect_fork(series, state, range.clone());
            search_window(
                series,
                range.clone(),
                &state.rules,
                &state.secret,
                Branch::Binding,
            )
        }
    };
    let rules = &state.rules;
    let Some(valid) = valid else {
        return Outcome::AwaitingBlocks;
    };
    let now_s = (wall_ms / 1000) as u32;
    let get_stored_s = |row_offset: usize| {
        Some(series.rows[row_offset].stored_s)
            .filter(|time| *time != 0)
            .unwrap_or(now_s)
    };
    let complete_s = valid
        .readings
        .iter()
        .fold(get_stored_s(valid.witness), |latest, row_offset| {
            latest.max(get_stored_s(*row_offset))
        });
    let is_timely = |row_offset: &usize| rules.is_dated_by(&series.rows[*row_offset], complete_s);
    if !valid.readings.iter().all(is_timely) {
        return Outcome::AwaitingBlocks;
    }
    if !is_consistent(series, &valid.readings, rules) {
        add_suspect_window(series, state, &valid);
        return Outcome::AwaitingBlocks;
    }
    let last_ms = valid
        .readings
        .last()
        .map_or(0, |row_offset| series.rows[*row_offset].timestamp_ms);
    if last_ms > wall_ms {
        return Outcome::Deferred;
    }
    series.last_witnessed_ms = series.last_witnessed_ms.max(last_ms);
    let earliest_ms = rules
        .tenure_start_ms
        .max(wall_ms.saturating_sub(rules.witness_retention_ms));
    for row_offset in valid.readings {
        let row = &mut series.rows[row_offset];
        if row.has(flag::VOUCHED | flag::SEALED) || row.timestamp_ms < earliest_ms {
            continue;
        }
        // A captured origin can plant a reading before its witness exists, so the storage
        // time counts only if the sensor was alive then and the witness followed promptly.
        let is_prompt = row.has(flag::STORED_WHILE_ALIVE)
            && complete_s - row.stored_s <= LIVENESS_WINDOW_S
            && rules.is_dated_by(row, row.stored_s);
        let received_s = if is_prompt { row.stored_s } else { complete_s };
        row.flags |= flag::VOUCHED;
        state.quotas.add_open_vouches(
            i32::from(row.is_open_vouch(rules.quorum)),
            &mut series.usage,
        );
        state.quotas.release(row, &mut series.usage);
        state.counters.skipped_samples += (Payload::decode(row.reading().payload).ok())
            .filter(|payload| !payload.is_tamper())
            .map_or(0, |payload| u64::from(payload.skipped_count()));
        state.counters.vouched_readings += 1;
        state.unsigned_vouch_count += 1;
        if !row.is_settled(rules.quorum) && row.timestamp_ms + BACKLOG_AGE_MS >= wall_ms {
            state.oldest_vouch_ms = state.oldest_vouch_ms.min(row.timestamp_ms);
        }
        let (index, timestamp_ms) = (row.index, row.timestamp_ms);
        (series.schedule).record_reading(timestamp_ms, series.sample_period_ms);
        if series.unsigned_vouches.is_empty() {
            state.unsigned_series.push(series.sensor.number());
        }
        series.unsigned_vouches.push(Vouch { index, received_s });
        series.raise_binding_bounds(index, timestamp_ms);
    }
    if has_alternatives {
        detect_fork(series, state, range.clone());
        for row in series.rows[range].iter().filter(|_| !series.has_forked) {
            if !row.has(flag::VARIANT) && !state.rules.is_binding(row) {
                state.reputation.record_refutation(row);
            }
        }
    }
    Outcome::Closed
}

/// Returns true if the readings at `row_offsets` keep one reading per index and ordered timestamps,
/// together with every binding row and closed range. Other candidates at their indices are not binding.
fn is_consistent(series: &Series, row_offsets: &[usize], rules: &Rules) -> bool {
    let (Some(&first), Some(&last)) = (row_offsets.first(), row_offsets.last()) else {
        return false;
    };
    let mut lower_ms = if series.rows[first].timestamp_ms >= series.last_reading_ms {
        0
    } else {
        list_nearest_binding(series.rows[..first].iter().rev(), rules)
            .max()
            .unwrap_or(0)
    };
    for row in row_offsets
        .iter()
        .map(|row_offset| &series.rows[*row_offset])
    {
        let is_open = series.closed.find(row.index).is_none();
        let (closed_lower_ms, closed_upper_ms) = series.closed.get_timestamp_bounds(row.index);
        let fits_closed_ranges = rules.is_binding(row)
            || (is_open && (closed_lower_ms..=closed_upper_ms).contains(&row.timestamp_ms));
        if row.timestamp_ms < lower_ms || !fits_closed_ranges {
            return false;
        }
        lower_ms = row.timestamp_ms;
    }
    let later_rows = series.rows[last + 1..]
        .iter()
        .take_while(|row| row.index <= series.last_binding_index);
    list_nearest_binding(later_rows, rules).all(|timestamp_ms| timestamp_ms >= lower_ms)
}

/// Lists the timestamps of the binding rows up to the first certified one. A vouch beyond that one
/// either agrees with it or can never be certified.
fn list_nearest_binding<'a>(
    rows: impl Iterator<Item = &'a Row>,
    rules: &Rules,
) -> impl Iterator<Item = u64> {
    rows.filter(|row| rules.is_binding(row))
        .scan(false, |is_done, row| {
            (!std::mem::replace(is_done, row.is_settled(rules.quorum))).then_some(row.timestamp_ms)
        })
}

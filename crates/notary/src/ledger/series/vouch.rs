//! Vouches for the windows that match their witness and agree with everything vouched for before.

use std::ops::Range;

use pastnet_protocol::{count_skipped_samples, get_clock_error_ms};

use super::witness::{Branch, Check, ValidWindow};
use super::{OpenWindow, Series, group_by_index};
use crate::backlog::BACKLOG_AGE_MS;
use crate::ledger::row::{Row, flag};
use crate::ledger::{CellState, Ledger, Rules};

/// Sensors whose tags are computed together: enough to fill the lanes, and few enough that their
/// rows are still cached when the windows are checked.
const SENSORS_PER_PASS: usize = 64;

/// The totals over `Series::unsigned_vouches`.
#[derive(Default)]
pub struct UnsignedVouches {
    pub(super) count: usize,
    /// See [`Ledger::oldest_vouch_ms`].
    pub(super) oldest_ms: Option<u64>,
    /// Numbers of the sensors that have any.
    pub(super) series: Vec<u32>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum VouchOutcome {
    /// The window needs no further work.
    Closed,
    /// Only another block can change the result.
    AwaitingBlocks,
    /// The witness is valid, but a reading needs the testimony of other slots first, or the old seals.
    AwaitingTestimony,
    /// The window is evaluated again from the Unix second `due_s` on, in which its last timestamp passes.
    Deferred { due_s: u32 },
}

impl VouchOutcome {
    /// The window is evaluated again in every second, as while too many vouches await their certificates.
    pub const RETRY: Self = Self::Deferred { due_s: 0 };

    pub fn get_due_s(&self) -> Option<u32> {
        match self {
            Self::Deferred { due_s } => Some(*due_s),
            _ => None,
        }
    }
}

impl Ledger {
    /// Evaluates every window that changed. The notary must be caught up, and `wall_ms` confirmed.
    pub fn vouch_changed_windows(&mut self, wall_ms: u64) {
        for numbers in std::mem::take(&mut self.state.changed_series).chunks(SENSORS_PER_PASS) {
            self.prefetch_changed_windows(numbers);
            for number in numbers {
                let series = &mut self.series[*number as usize];
                if !series.runs.is_empty() {
                    series.vouch_runs(&mut self.state, wall_ms);
                }
                series.schedule_windows(&mut self.state, wall_ms);
            }
            let checks = self.check_unambiguous_windows(numbers, wall_ms);
            let (mut checks, state) = (checks.into_iter().peekable(), &mut self.state);
            for &number in numbers {
                let series = &mut self.series[number as usize];
                series.is_queued = false;
                let mut windows = std::mem::take(&mut series.open_windows);
                let mut closed_ranges = Vec::new();
                windows.retain(|window| {
                    let check = checks.next_if(|check| check.key == (number, window.last_index));
                    !window.is_due(wall_ms)
                        || series.evaluate_window(state, window, check, &mut closed_ranges, wall_ms)
                });
                for range in closed_ranges {
                    windows.retain(|half| {
                        series.layout.get_double_window(half.last_index) != Some(range)
                    });
                }
                series.open_windows = windows;
            }
        }
    }

    pub fn has_unsigned_vouches(&self) -> bool {
        self.state.unsigned.count > 0
    }

    /// Returns the earliest timestamp of the readings, other than a backlog's, that were vouched
    /// for without a certificate since the last [`Self::take_vouches`], or `u64::MAX`.
    pub fn oldest_vouch_ms(&self) -> u64 {
        self.state.unsigned.oldest_ms.unwrap_or(u64::MAX)
    }
}

impl Series {
    /// Vouches for `window`, or else for its double window, which then joins `closed_ranges`. Returns
    /// true if `window` stays open.
    fn evaluate_window(
        &mut self,
        state: &mut CellState,
        window: &mut OpenWindow,
        check: Option<Check>,
        closed_ranges: &mut Vec<(u32, u32)>,
        wall_ms: u64,
    ) -> bool {
        let (first_index, last_index) = (window.first_index, window.last_index);
        let is_valid = check.as_ref().is_some_and(|check| check.is_valid);
        let mut outcome =
            self.vouch_with_any_secret(state, (first_index, last_index), check, wall_ms);
        if is_valid && outcome == VouchOutcome::Closed {
            return false;
        }
        if outcome <= VouchOutcome::AwaitingBlocks
            && let Some(double) = self.layout.get_double_window(last_index)
            && (self.is_open_double_window(double, &state.rules)
                || (outcome == VouchOutcome::AwaitingBlocks
                    && self.may_need_vouch(double, &state.rules)))
        {
            outcome = self.vouch_with_any_secret(state, double, None, wall_ms);
            closed_ranges.extend((outcome == VouchOutcome::Closed).then_some(double));
        }
        window.awaits_testimony = outcome == VouchOutcome::AwaitingTestimony;
        window.is_changed = outcome.get_due_s().is_some();
        window.due_s = outcome.get_due_s().unwrap_or(0);
        if !window.is_changed {
            self.touch(state);
            self.detect_forks(state, window);
        }
        outcome != VouchOutcome::Closed
    }

    /// Returns true if a block has deferred this slot's witness of the first half, and a reading has no
    /// vouch. A stretch can end anywhere in a double window.
    fn is_open_double_window(&self, (first_index, last_index): (u32, u32), rules: &Rules) -> bool {
        let middle_index = last_index.checked_sub(self.layout.window_length.into());
        let mut middle_rows = middle_index
            .into_iter()
            .flat_map(|index| self.get_index_rows(index));
        let is_open = |rows: &[Row]| !rows.iter().any(|row| row.has(flag::VOUCHED | flag::SEALED));
        middle_rows.any(|row| self.read_witness(row, rules.slot) == Some(0))
            && group_by_index(self.get_rows(first_index, last_index)).any(is_open)
    }

    /// Returns false if a vouch shows that the double window with the given indices needs no check.
    /// Before the key proof, it may have been vouched for in part.
    fn may_need_vouch(&self, (first_index, last_index): (u32, u32), rules: &Rules) -> bool {
        let rows = self.get_rows(first_index, last_index);
        let start_ms = self.key_proof.get_start_ms(rules);
        !rows.iter().any(|row| row.has(flag::VOUCHED))
            || rows.iter().any(|row| row.timestamp_ms < start_ms)
    }

    #[inline]
    fn vouch_with_any_secret(
        &mut self,
        state: &mut CellState,
        indices: (u32, u32),
        check: Option<Check>,
        wall_ms: u64,
    ) -> VouchOutcome {
        match self.vouch_window(state, indices, check, wall_ms) {
            VouchOutcome::AwaitingBlocks if !state.inherited.secrets.is_empty() => {
                self.vouch_inherited_window(state, indices, wall_ms)
            }
            outcome => outcome,
        }
    }

    /// Checks the window with the given indices, and vouches for it if that is allowed.
    fn vouch_window(
        &mut self,
        state: &mut CellState,
        (first_index, last_index): (u32, u32),
        check: Option<Check>,
        wall_ms: u64,
    ) -> VouchOutcome {
        let range = match &check {
            Some(check) => check.row_offsets.clone(),
            None => self.find_range(first_index, last_index),
        };
        let rows = &self.rows[range.clone()];
        if rows.iter().all(|row| row.has(flag::VOUCHED | flag::SEALED)) {
            return VouchOutcome::Closed;
        }
        let is_misdated = || {
            let latest_s = rows
                .iter()
                .map(|row| get_stored_s(row, wall_ms))
                .fold(0, u32::max);
            let mut last_rows = rows.iter().filter(|row| row.index == last_index);
            !last_rows.any(|row| state.rules.is_dated_by(row, latest_s))
        };
        if check.is_none()
            && (self.find_complete_range(first_index, last_index).is_none() || is_misdated())
        {
            return VouchOutcome::AwaitingBlocks;
        }
        // A deferred window is evaluated every second, so these tests precede the hashing. An
        // index with several candidates is searched at once, or forged blocks with ever later
        // timestamps could defer a genuine window.
        let imminent_ms = wall_ms + 1..=wall_ms + state.rules.clock_tolerance_ms;
        let is_imminent = rows.len() - 1 == (last_index - first_index) as usize
            && imminent_ms.contains(&rows[rows.len() - 1].timestamp_ms);
        if is_imminent || !(state.quotas).admits_vouch(rows, &self.usage, state.rules.quorum) {
            return VouchOutcome::RETRY;
        }
        if let Some(check) = check {
            self.guesses.record_search(1, check.is_valid);
            let (witness, readings) = (range.end - 1, range.collect());
            return match check.is_valid {
                true => self.vouch_readings(state, &ValidWindow::new(readings, witness), wall_ms),
                false => VouchOutcome::AwaitingBlocks,
            };
        }
        let outcome = match self.search_window(state, range.clone(), Branch::Binding) {
            Some(valid) => self.vouch_readings(state, &valid, wall_ms),
            None => VouchOutcome::AwaitingBlocks,
        };
        if outcome == VouchOutcome::Closed {
            self.record_refutations(state, range);
        }
        outcome
    }

    fn record_refutations(&self, state: &mut CellState, range: Range<usize>) {
        for row in self.rows[range].iter().filter(|_| !self.has_forked) {
            if !row.has(flag::VARIANT) && !state.rules.is_binding(row) {
                state.reputation.record_refutation(self.sensor, row);
            }
        }
    }

    /// Vouches for the readings of `valid`, if their timestamps allow it.
    pub(super) fn vouch_readings(
        &mut self,
        state: &mut CellState,
        valid: &ValidWindow,
        wall_ms: u64,
    ) -> VouchOutcome {
        let rules = &state.rules;
        let get_stored_s = |row: &Row| get_stored_s(row, wall_ms);
        let rows = valid.readings.iter().map(|offset| &self.rows[*offset]);
        let witness_s = get_stored_s(&self.rows[valid.witness]);
        let complete_s = rows.clone().map(get_stored_s).fold(witness_s, u32::max);
        if !rows.clone().all(|row| rules.is_dated_by(row, complete_s)) {
            return VouchOutcome::AwaitingBlocks;
        }
        if !self.is_consistent(&valid.readings, rules) {
            if valid.secret_numbers.is_empty() {
                self.add_suspect_window(state, valid);
            }
            return VouchOutcome::AwaitingBlocks;
        }
        if rows.clone().any(|row| self.exceeds_run_limit(row, rules)) {
            return VouchOutcome::AwaitingBlocks;
        }
        let last_ms = self.rows[valid.readings[valid.readings.len() - 1]].timestamp_ms;
        if last_ms > wall_ms {
            let due_s = (last_ms / 1000) as u32;
            return VouchOutcome::Deferred { due_s };
        }
        let newest_number = valid.secret_numbers.last().copied().unwrap_or(0);
        self.record_key_proof(state, newest_number, complete_s);
        let mut outcome = VouchOutcome::Closed;
        let expiry_ms = wall_ms.saturating_sub(rules.witness_retention_ms);
        let earliest_ms = rules.tenure_start_ms.max(expiry_ms);
        for (offset, &row_offset) in valid.readings.iter().enumerate() {
            let row = &self.rows[row_offset];
            let (index, timestamp_ms) = (row.index, row.timestamp_ms);
            if row.has(flag::VOUCHED | flag::SEALED) || timestamp_ms < earliest_ms {
                continue;
            }
            // The timestamp of an unknown clock counts as a lower bound, which this row's own arrival refutes.
            if get_clock_error_ms(row.reading().payload).is_none() && state.rules.is_premature(row)
            {
                continue;
            }
            let permission = match valid.secret_numbers.get(offset) {
                _ if !self.is_above_horizon(row, &state.horizon)
                    || !self.fits_recorded_indices(row, state) =>
                {
                    Err(VouchOutcome::AwaitingTestimony)
                }
                Some(&number @ 1..) => self.check_inherited_vouch(state, (row, number), wall_ms),
                _ if self.key_proof.allows_vouch(row, rules) => Ok(0),
                _ if (state.conditional_proofs).allows_vouch(self.sensor, row, rules) => Ok(0),
                _ => Err(VouchOutcome::AwaitingTestimony),
            };
            let permission = permission.and_then(|delayed_s| {
                let deadlines = &state.unattested_deadlines;
                Ok(deadlines
                    .check_vouch(self.sensor, row, wall_ms)?
                    .max(delayed_s))
            });
            let delayed_s = match permission {
                Ok(delayed_s) => delayed_s,
                Err(obstacle) => {
                    outcome = outcome.max(obstacle);
                    continue;
                }
            };
            let row = &mut self.rows[row_offset];
            // A reading that claims a large clock error can be stored long before its timestamp, and so
            // before an end of service that precedes that.
            let earliest_s = (timestamp_ms.saturating_sub(rules.clock_tolerance_ms) / 1000) as u32;
            // `row.stored_s` proves nothing: a captured origin can store a reading without the sensor's
            // keys, and supply its witness after a theft.
            let received_s = earliest_s.max(complete_s).max(delayed_s);
            let (is_open, unsigned) = (!row.is_settled(rules.quorum), &mut state.unsigned);
            row.flags |= flag::VOUCHED;
            (state.quotas).add_open_vouches(is_open.into(), &mut self.usage);
            state.quotas.release(row, &mut self.usage);
            state.counters.skipped_samples +=
                u64::from(count_skipped_samples(row.reading().payload));
            state.counters.vouched_readings += 1;
            unsigned.count += 1;
            if is_open && timestamp_ms + BACKLOG_AGE_MS >= wall_ms {
                unsigned.oldest_ms = Some(unsigned.oldest_ms.unwrap_or(u64::MAX).min(timestamp_ms));
            }
            if self.unsigned_vouches.is_empty() {
                unsigned.series.push(self.sensor.number());
            }
            self.unsigned_vouches.push((index, received_s));
            (self.schedule).record_reading(timestamp_ms, self.sample_period_ms);
            self.raise_binding_bounds(index, timestamp_ms);
        }
        outcome
    }

    /// Returns true if the readings at `row_offsets` keep one reading per index and ordered timestamps,
    /// together with every binding row and closed range. Other candidates at their indices are not binding.
    pub(super) fn is_consistent(&self, row_offsets: &[usize], rules: &Rules) -> bool {
        let (first, last) = (row_offsets[0], row_offsets[row_offsets.len() - 1]);
        let mut lower_ms = match self.rows[first].timestamp_ms >= self.last_reading_ms {
            true => 0,
            false => list_nearest_binding(self.rows[..first].iter().rev(), rules).fold(0, u64::max),
        };
        for row in row_offsets.iter().map(|row_offset| &self.rows[*row_offset]) {
            let (min_ms, max_ms) = self.closed.get_timestamp_bounds(row.index);
            let fits_closed_ranges = rules.is_binding(row)
                || (!self.is_closed(row.index) && (min_ms..=max_ms).contains(&row.timestamp_ms));
            if row.timestamp_ms < lower_ms || !fits_closed_ranges {
                return false;
            }
            lower_ms = row.timestamp_ms;
        }
        let later_rows =
            (self.rows[last + 1..].iter()).take_while(|row| row.index <= self.last_binding_index);
        list_nearest_binding(later_rows, rules).all(|timestamp_ms| timestamp_ms >= lower_ms)
    }
}

/// Returns the second in which `row` was stored, or that of `wall_ms` if the clock was unconfirmed then.
fn get_stored_s(row: &Row, wall_ms: u64) -> u32 {
    match row.stored_s {
        0 => (wall_ms / 1000) as u32,
        stored_s => stored_s,
    }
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

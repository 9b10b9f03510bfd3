//! What the unfiltered readings of a register prove about one of its steps.
//!
//! The invariant: of two readings around a step, of which the later one is not lower, both may be
//! true. So the step counts only if it lies between their levels. Such steps pass no level twice,
//! and their volumes add up to at most the difference of the two readings, plus the tolerances.
//! That holds whichever readings are false, and whatever the silences between them. Only a spike,
//! a transient of at most a window, and a 0 after the step, are never taken to be true.

use std::iter::successors;
use std::ops::Range;

use super::counter::{
    DAY_MS, RegisterRules, Sample, Step, TURN_DIVISOR, Window, add_clamped, compute_noise,
    convert_to_fixed, is_spike,
};
use super::dropouts::find_returns;

/// Within how many windows of a step the unfiltered readings are that decide it.
pub(super) const REACH_WINDOW_COUNT: u64 = 3;
/// Backflow of up to a step's volume in one hold over this does not contradict it.
const TOLERANCE_DIVISOR: i128 = 4;
/// Replaces [`TOLERANCE_DIVISOR`] for the backflow after a step that recurs.
const BACKFLOW_TOLERANCE_DIVISOR: i128 = 2;
/// A register that turns slowly changes by at most its modulus over this between two readings.
const SLOW_TURN_DIVISOR: i128 = 4;
/// Two rises belong to different runs if readings were observed for this long between them.
const MIN_RECURRENCE_MS: u64 = DAY_MS / 4 * 3;
/// A recurring rise has at most this multiple of the other one's rate.
const MAX_RECURRENCE_RATE_RATIO: i128 = 2;
/// The other rise has at most this multiple of its volume.
const MAX_RECURRENCE_VOLUME_RATIO: i128 = 16;

/// The indices of the results of [`RegisterRules::compute_level_changes`].
const WRAPPED: usize = 0;
const DIRECT: usize = 1;

/// The unfiltered samples of one part.
pub(super) struct Levels<'a> {
    rules: &'a RegisterRules,
    window: Window,
    samples: &'a [Sample],
    /// For each sample, the running sums of [`RegisterRules::compute_level_changes`].
    levels: Vec<[i128; 2]>,
}

impl<'a> Levels<'a> {
    pub fn new(rules: &'a RegisterRules, window: Window, samples: &'a [Sample]) -> Self {
        let mut level = [0; 2];
        let later_levels = samples.windows(2).map(|pair| {
            let changes = rules.compute_level_changes(&pair[0], &pair[1]);
            level = [WRAPPED, DIRECT].map(|kind| add_clamped(level[kind], changes[kind]));
            level
        });
        Self {
            rules,
            window,
            samples,
            levels: [[0; 2]].into_iter().chain(later_levels).collect(),
        }
    }

    /// Returns the indices of the samples within `window_count` windows of `step`. They include its ends.
    fn find_samples(&self, step: &Step, window_count: u64) -> Range<usize> {
        self.find_samples_between(self.window.get_reach_ms(step, window_count))
    }

    fn find_samples_between(&self, (from_ms, to_ms): (u64, u64)) -> Range<usize> {
        (self.samples).partition_point(|sample| sample.timestamp_ms < from_ms)
            ..(self.samples).partition_point(|sample| sample.timestamp_ms <= to_ms)
    }

    pub fn list_samples(&self, step: &Step, window_count: u64) -> &[Sample] {
        &self.samples[self.find_samples(step, window_count)]
    }

    fn compute_tolerance(&self, step: &Step, divisor: i128) -> i128 {
        let hold_volume = self.window.compute_rate(step) * i128::from(self.window.hold_ms);
        compute_noise(step.from.value).max(hold_volume / divisor)
    }

    fn is_spike(&self, index: usize) -> bool {
        let indices = index.wrapping_sub(1)..index + 2;
        let (Some([before, _, after]), Some(levels)) =
            (self.samples.get(indices.clone()), self.levels.get(indices))
        else {
            return false;
        };
        is_spike([0, 1, 2].map(|position| levels[position][DIRECT]))
            && after.timestamp_ms - before.timestamp_ms <= self.window.get_approach_ms()
    }

    fn get_modulus(&self, index: usize) -> i128 {
        (self.rules.get_modulus(self.samples[index].timestamp_ms)).map_or(0, convert_to_fixed)
    }

    /// Returns whether each pair in the reach of `step` has a modulus and is small against it, and no
    /// day has the rest of a full turn. Then no rollover is the fall of a glitch that returns.
    fn is_turning_slowly(&self, step: &Step) -> bool {
        let far = self.find_samples(step, REACH_WINDOW_COUNT);
        (far.start..far.end - 1).all(|index| {
            let modulus = self.get_modulus(index + 1);
            let max_change = modulus / SLOW_TURN_DIVISOR;
            let compute_change = |to: usize| self.levels[to][WRAPPED] - self.levels[index][WRAPPED];
            let from_ms = self.samples[index].timestamp_ms;
            let day = self.find_samples_between((from_ms, from_ms.saturating_add(DAY_MS)));
            modulus > 0
                && compute_change(index + 1).abs() <= max_change
                && compute_change(day.end.min(far.end) - 1) < max_change * (SLOW_TURN_DIVISOR - 1)
        })
    }

    /// Returns `indices` without each excursion that ends within a window: a dip if `sign` is 1, and a
    /// peak if it is -1. `indices` lead to an end of a step, whose level no excursion starts beyond.
    /// Its first change must exceed the gain across it, as that of a spike does.
    fn remove_transients(&self, kind: usize, indices: &[usize], sign: i128) -> Vec<usize> {
        let levels = Vec::from_iter(indices.iter().map(|it| sign * self.levels[*it][kind]));
        let returns = find_returns(&levels, |level| *level);
        let get_time_ms = |position: usize| self.samples[indices[position]].timestamp_ms;
        let positions = successors(Some(0), |&start| {
            let end = returns[start].filter(|end| {
                levels[start] <= levels[levels.len() - 1]
                    && levels[start] - levels[start + 1] > levels[*end] - levels[start]
                    && get_time_ms(start).abs_diff(get_time_ms(*end)) <= self.window.length_ms
            });
            end.or((start + 1 < levels.len()).then_some(start + 1))
        });
        positions.map(|position| indices[position]).collect()
    }

    /// Returns whether `step` is outside the levels of an ascending pair of readings around it. One
    /// of them is within a window of it, and the other within [`REACH_WINDOW_COUNT`] windows.
    pub fn is_contradicted(&self, step: &Step) -> bool {
        let is_outside = |backflow| {
            self.is_outside_levels(step, WRAPPED, backflow)
                || (self.is_outside_levels(step, DIRECT, backflow) && !self.is_turning_slowly(step))
        };
        let backflow = self.compute_tolerance(step, BACKFLOW_TOLERANCE_DIVISOR);
        is_outside(self.compute_tolerance(step, TOLERANCE_DIVISOR))
            && (is_outside(backflow) || !self.has_similar_run(step, backflow))
    }

    /// Checks the levels of one `kind`. A reading after `step` may be `backflow` below its end.
    fn is_outside_levels(&self, step: &Step, kind: usize, backflow: i128) -> bool {
        let [own, near, far] = [0, 1, REACH_WINDOW_COUNT].map(|it| self.find_samples(step, it));
        let (from_ms, to_ms) = self.window.get_reach_ms(step, REACH_WINDOW_COUNT);
        let approach_ms = self.window.get_approach_ms();
        let outer = self.find_samples_between((
            from_ms.saturating_sub(approach_ms),
            to_ms.saturating_add(approach_ms),
        ));
        let last = own.end - 1;
        let before = self.remove_transients(kind, &Vec::from_iter(outer.start..=own.start), 1);
        let after = self.remove_transients(kind, &Vec::from_iter((last..outer.end).rev()), -1);
        let tolerance = self.compute_tolerance(step, TOLERANCE_DIVISOR);
        let get_level = |index: &usize| self.levels[*index][kind];
        let high = get_level(&last);
        let low = high - step.increase.unwrap_or(0);
        [near.start..far.end, far.start..near.end]
            .into_iter()
            .any(|indices| {
                let earlier = Vec::from_iter(before.iter().copied().filter(|&index| {
                    indices.contains(&index) && (index == own.start || !self.is_spike(index))
                }));
                // A later 0 is a dropout or a reset, and says nothing about the rises before it.
                let later = (own.start + 1..last).chain(after.iter().copied());
                let later = Vec::from_iter(later.filter(|&index| {
                    indices.contains(&index)
                        && index != last
                        && convert_to_fixed(self.samples[index].value) != 0
                        && !self.is_spike(index)
                }));
                let lowest = earlier.iter().map(get_level).fold(i128::MAX, i128::min);
                let highest = later.iter().map(get_level).fold(high, i128::max);
                (earlier.iter().map(get_level)).any(|it| low + tolerance < it && it <= highest)
                    || later.iter().any(|index| {
                        // A reading that the step leaves out contradicts only its start.
                        let bound = match *index < last {
                            true => low - tolerance,
                            false => high - backflow,
                        };
                        (lowest..bound).contains(&get_level(index))
                    })
            })
    }

    /// Returns whether the reach of `step` has a reading a day before it, or the register's start.
    pub fn has_earlier_day(&self, step: &Step) -> bool {
        let (from_ms, _) = self.window.get_reach_ms(step, REACH_WINDOW_COUNT);
        let first = self.list_samples(step, REACH_WINDOW_COUNT)[0];
        step.from.timestamp_ms - first.timestamp_ms >= DAY_MS
            || self.rules.installed_at_ms >= from_ms
            || (self.rules.meter_changes.iter())
                .any(|change| (from_ms..=step.to.timestamp_ms).contains(&change.at_ms))
    }

    /// Returns whether the reach of `step` has a reading a day after it.
    pub fn has_later_day(&self, step: &Step) -> bool {
        let last = self.samples[self.find_samples(step, REACH_WINDOW_COUNT).end - 1];
        last.timestamp_ms - step.to.timestamp_ms >= DAY_MS
    }

    /// Returns whether the register has a similar rise in another run. A glitch that repeats has a
    /// fall between its rises.
    pub fn is_recurring(&self, step: &Step) -> bool {
        self.has_similar_run(step, self.compute_tolerance(step, TOLERANCE_DIVISOR))
    }

    /// Searches both directions from `step`, across descents of up to `tolerance`.
    fn has_similar_run(&self, step: &Step, tolerance: i128) -> bool {
        let [own, far] = [0, REACH_WINDOW_COUNT].map(|count| self.find_samples(step, count));
        // Without a day of readings beyond either rise, the earlier one may be a return and the
        // later one a jump.
        let trailing_ms = if self.has_later_day(step) { 0 } else { DAY_MS };
        self.has_similar_rise(step, (far.start..own.end - 1).rev(), tolerance, trailing_ms)
            || self.has_similar_rise(step, own.start..far.end - 1, tolerance, DAY_MS)
    }

    /// Follows the pairs of samples that start at `indices`, from those of `step` outwards, until a
    /// fall. Pairs beyond the similar one must be observed for `trailing_ms`, or for a day before a
    /// fall. Each pair is observed for at most one hold. The rate of a long `step` does not bound its
    /// volume, so each day of it may have only the volume of the observed day that ends with the pair.
    fn has_similar_rise(
        &self,
        step: &Step,
        indices: impl Iterator<Item = usize>,
        tolerance: i128,
        mut trailing_ms: u64,
    ) -> bool {
        let (own, is_slow) = (self.find_samples(step, 0), self.is_turning_slowly(step));
        let (rate, volume) = (self.window.compute_rate(step), step.increase.unwrap_or(0));
        let (mut descent, mut observed_ms, mut similar_ms) = (0, 0, None);
        let day_count = i128::from(step.get_duration_ms().div_ceil(DAY_MS));
        // The running sums of the observed time, and of the volumes of the pairs that are not long.
        let (mut sums, mut volume_sum) = (vec![(0, 0)], 0);
        for index in indices {
            let (from, to) = (self.samples[index], self.samples[index + 1]);
            let [wrapped, direct] = self.rules.compute_level_changes(&from, &to);
            let modulus = self.get_modulus(index + 1);
            descent = (descent - if is_slow { wrapped } else { direct }).max(0);
            let is_large = !is_slow && modulus > 0 && wrapped.abs() > modulus / TURN_DIVISOR;
            if descent > tolerance || is_large {
                trailing_ms = DAY_MS;
                break;
            }
            let is_own = (own.start..own.end - 1).contains(&index);
            let Some(pair) = self.rules.create_step(from, to).filter(|_| !is_own) else {
                continue;
            };
            let is_other_run = observed_ms >= MIN_RECURRENCE_MS;
            observed_ms += pair.get_duration_ms().min(self.window.hold_ms);
            // Backflow across 0 has the increase of almost a modulus.
            let pair_volume =
                (pair.increase).filter(|_| wrapped >= 0 && !self.window.is_long(&pair));
            volume_sum = add_clamped(volume_sum, pair_volume.unwrap_or(0));
            sums.push((observed_ms, volume_sum));
            let compute_daily_volume = || {
                let day_start = sums.partition_point(|(sum_ms, _)| sum_ms + DAY_MS < observed_ms);
                volume_sum - sums[day_start].1
            };
            let is_similar = is_other_run
                && wrapped >= 0
                && (!self.window.is_long(step) || volume / day_count <= compute_daily_volume())
                && rate <= MAX_RECURRENCE_RATE_RATIO * self.window.compute_rate(&pair)
                && pair.increase.unwrap_or(0) / MAX_RECURRENCE_VOLUME_RATIO <= volume;
            similar_ms = similar_ms.or(is_similar.then_some(observed_ms));
        }
        similar_ms.is_some_and(|similar_ms| observed_ms - similar_ms >= trailing_ms)
    }
}

//! Takes the volume from those steps of a register that may be a glitch or another register.
//!
//! [`Levels::is_contradicted`] bounds the volume between any two readings. Only a single interval
//! of a sustained flow, or of a register that resets daily, is exempt. A rise within that bound can
//! still belong to a glitch that outlasts the margin, so it must also be sustained, recur, or be
//! small against the register. Only the steps within one window of it, and the unfiltered samples
//! within three, decide that.

use std::ops::Range;

use super::counter::{
    DAY_MS, RegisterRules, Sample, Step, StepKind, Window, compute_noise, convert_to_fixed,
};
use super::dropouts::KeptSample;
use super::levels::{Levels, REACH_WINDOW_COUNT};

/// How many other rises sustain a rate.
const SUSTAINING_RISE_COUNT: usize = 15;
/// A rise sustains, or is a peer of, one with at most this multiple of its rate.
const MAX_RATE_RATIO: i128 = 4;
/// A peer has at most this multiple of the step's rate.
const MAX_PEER_RATIO: i128 = 16;
/// The steps of a register that seldom rests support this multiple of their rate.
const MAX_STEADY_RATIO: i128 = 10;
/// Each peer allows a volume of the base over this.
const BASE_DIVISOR: i128 = 16;
/// Replaces [`BASE_DIVISOR`] next to a silence that outlasts the reach.
const UNOBSERVED_BASE_DIVISOR: i128 = 1024;
/// The base near a rollover is the register's value over this.
const ROLLOVER_DIVISOR: i128 = 256;
/// A rise of at most the modulus over this is small.
const SMALL_DIVISOR: i128 = 128;
/// For how many windows a stated first value confirms a rise of at most the base.
const YOUNG_WINDOW_COUNT: u64 = 8;
/// A dropout returns in fewer steps than a day's flow between two resets.
const MIN_DAILY_PEER_COUNT: usize = 3;
/// A reset in a longer silence has no time of day.
const MAX_RESET_DURATION_MS: u64 = DAY_MS / 2;
/// A rise with fewer peers needs a later reading that shows it to last.
const MIN_RUN_PEER_COUNT: usize = 3;

/// Appends the steps between the `kept` samples of `part` to `steps`.
pub(super) fn judge_steps(
    rules: &RegisterRules,
    window: Window,
    part: &[Sample],
    kept: &[KeptSample],
    steps: &mut Vec<Step>,
) {
    let part = Part::new(rules, window, part, kept);
    steps.extend(part.movements.iter().enumerate().map(|(index, movement)| {
        let Step { from, to, .. } = movement.step;
        let is_judged = (movement.step.increase).is_some_and(|volume| volume + movement.depth > 0);
        let is_zero = movement.step.kind == StepKind::Increase
            && [from.value, to.value].map(convert_to_fixed) == [0, 0];
        if part.omits_daily_run(index) || (is_judged && !part.is_plausible(index)) {
            Step::without_volume(StepKind::Implausible, from, to)
        } else if is_zero && part.find_first_value(index, REACH_WINDOW_COUNT) != Some(0) {
            Step::without_volume(StepKind::Zero, from, to)
        } else {
            movement.step
        }
    }));
}

/// A step, and how it moves the register.
struct Movement {
    step: Step,
    /// That of the dropout which it bridges, as in [`KeptSample`].
    depth: i128,
    /// Whether it has no volume, or the shorter way around the modulus is downwards.
    is_fall: bool,
    /// Per millisecond.
    rate: i128,
}

impl Movement {
    fn get_volume(&self) -> i128 {
        self.step.increase.unwrap_or(0)
    }

    fn get_start_value(&self) -> i128 {
        convert_to_fixed(self.step.from.value)
    }

    fn get_end_value(&self) -> i128 {
        convert_to_fixed(self.step.to.value)
    }

    /// Returns whether its rate is at most `ratio` times that of `other`.
    fn is_within(&self, ratio: i128, other: &Self) -> bool {
        self.rate <= other.rate.saturating_mul(ratio)
    }
}

fn is_noise(step: &Step) -> bool {
    (step.increase).is_some_and(|volume| volume <= compute_noise(step.from.value))
}

/// Returns those of the ascending `indices` that are in `range`.
fn slice_indices(indices: &[usize], range: Range<usize>) -> &[usize] {
    let count_before = |bound| indices.partition_point(|index| *index < bound);
    &indices[count_before(range.start)..count_before(range.end)]
}

/// The indices of a step and of the steps that decide it.
struct Scope {
    index: usize,
    /// Those within one window of it.
    context: Range<usize>,
    /// Those of `context` that no fall separates from it.
    stretch: Range<usize>,
}

/// The steps between readings that only meter changes with stated values separate.
struct Part<'a> {
    rules: &'a RegisterRules,
    window: Window,
    levels: Levels<'a>,
    movements: Vec<Movement>,
    /// Ascending indices of `movements`.
    rises: Vec<usize>,
    falls: Vec<usize>,
    /// The steps between unfiltered readings that lose more than half of the value.
    resets: Vec<Step>,
}

impl<'a> Part<'a> {
    fn new(
        rules: &'a RegisterRules,
        window: Window,
        part: &'a [Sample],
        kept: &[KeptSample],
    ) -> Self {
        let movements = Vec::from_iter(kept.windows(2).filter_map(|pair| {
            let step = rules.create_step(pair[0].sample, pair[1].sample)?;
            let [change, _] = rules.compute_level_changes(&step.from, &step.to);
            Some(Movement {
                step,
                depth: pair[1].depth,
                is_fall: step.increase != Some(change),
                rate: window.compute_rate(&step),
            })
        }));
        let list_indices = |is_listed: fn(&Movement) -> bool| {
            Vec::from_iter((0..movements.len()).filter(|index| is_listed(&movements[*index])))
        };
        let resets = part.windows(2).filter(|pair| {
            (0..convert_to_fixed(pair[0].value)).contains(&(2 * convert_to_fixed(pair[1].value)))
        });
        Self {
            rules,
            window,
            levels: Levels::new(rules, window, part),
            rises: list_indices(|movement| !movement.is_fall && movement.get_volume() > 0),
            falls: list_indices(|movement| movement.is_fall),
            resets: (resets.filter_map(|pair| rules.create_step(pair[0], pair[1]))).collect(),
            movements,
        }
    }

    /// Iterates over the movements at those of `indices` that are in `range`.
    fn list_movements(
        &self,
        indices: &[usize],
        range: Range<usize>,
    ) -> impl Iterator<Item = &Movement> {
        (slice_indices(indices, range).iter()).map(|index| &self.movements[*index])
    }

    /// Returns the times within `window_count` windows of the step at `index`. Both ends are included.
    fn get_reach_ms(&self, index: usize, window_count: u64) -> (u64, u64) {
        (self.window).get_reach_ms(&self.movements[index].step, window_count)
    }

    fn find_scope(&self, index: usize) -> Scope {
        let (from_ms, to_ms) = self.get_reach_ms(index, 1);
        let start = (self.movements).partition_point(|it| it.step.from.timestamp_ms < from_ms);
        let end = (self.movements).partition_point(|it| it.step.to.timestamp_ms <= to_ms);
        let previous_fall = slice_indices(&self.falls, start..index).last();
        let next_fall = slice_indices(&self.falls, index + 1..end).first();
        Scope {
            index,
            context: start..end,
            stretch: previous_fall.map_or(start, |fall| fall + 1)..*next_fall.unwrap_or(&end),
        }
    }

    fn is_plausible(&self, index: usize) -> bool {
        let movement = &self.movements[index];
        let (step @ Step { from, to, .. }, volume) = (&movement.step, movement.get_volume());
        // Both readings may be of one register: a meter change has another time or device.
        let plain = (self.rules).compute_increase(from.value, to.value, to.timestamp_ms);
        if plain.is_some_and(|(_, plain_volume)| plain_volume < volume) {
            return false;
        }
        let scope = &self.find_scope(index);
        let (is_sustained, is_long) = (self.is_sustained(scope), self.window.is_long(step));
        if is_sustained && !is_long {
            return true;
        }
        let peer_count = self.list_peers(index, scope.stretch.clone()).count();
        if peer_count >= MIN_DAILY_PEER_COUNT && !is_long && self.has_daily_reset(scope) {
            return true;
        }
        if movement.is_fall || self.levels.is_contradicted(step) {
            // The flow is sustained although falls interrupt it.
            let min_count = scope.context.len().clamp(2, SUSTAINING_RISE_COUNT + 1);
            return !is_long
                && movement.depth == 0
                && self.count_steady_rises(scope, MAX_RATE_RATIO) >= min_count;
        }
        if is_long && self.starts_at_dropout(scope) {
            return false;
        }
        if is_sustained || is_noise(step) {
            return true;
        }
        let base = self.find_base(scope);
        // A silence can hide the other end of a glitch.
        let is_run = peer_count >= scope.context.len().min(MIN_RUN_PEER_COUNT);
        let is_observed =
            self.levels.has_earlier_day(step) && (is_run || self.levels.has_later_day(step));
        let divisor = match is_observed {
            true => BASE_DIVISOR,
            false => UNOBSERVED_BASE_DIVISOR,
        };
        let peer_volume = base.max(self.find_rollover_base(index)) / divisor;
        // A stated value shows that the rise starts, or ends, at a true reading.
        let window_count = match volume <= base {
            true => YOUNG_WINDOW_COUNT,
            false => REACH_WINDOW_COUNT,
        };
        let has_first = self
            .find_first_value(index, window_count)
            .is_some_and(|first| first <= base);
        let has_last = (self.movements[index + 1..scope.stretch.end].iter())
            .any(|later| later.step.kind == StepKind::MeterChange);
        volume <= peer_volume.saturating_mul(peer_count as i128)
            || self.count_steady_rises(scope, MAX_STEADY_RATIO) > 1
            || (has_first && peer_count > 1)
            || (has_last && volume <= base)
            || self.levels.is_recurring(step)
    }

    /// Returns whether `movement` is small against the modulus, and does not end at the value 0.
    fn is_small(&self, movement: &Movement) -> bool {
        let Step { to, increase, .. } = movement.step;
        let modulus = (self.rules.get_modulus(to.timestamp_ms)).map_or(0, convert_to_fixed);
        increase.is_some_and(|volume| volume <= modulus / SMALL_DIVISOR)
            && movement.get_end_value() != 0
    }

    /// Returns whether the step starts at a 0 that is neither stated nor the end of a rollover.
    fn starts_at_dropout(&self, scope: &Scope) -> bool {
        let previous_rise = slice_indices(&self.rises, scope.context.start..scope.index).last();
        self.movements[scope.index].get_start_value() == 0
            && previous_rise != Some(&scope.index.wrapping_sub(1))
            && self.find_first_value(scope.index, REACH_WINDOW_COUNT) != Some(0)
    }

    fn is_sustained(&self, scope: &Scope) -> bool {
        let movement = &self.movements[scope.index];
        let later = self.list_movements(&self.rises, scope.index + 1..scope.stretch.end);
        let earlier = self.list_movements(&self.rises, scope.stretch.start..scope.index);
        // A bridge that is much slower than the flow starts at a high glitch.
        let mut sustaining = later.chain(earlier).filter(|other| {
            movement.is_within(MAX_RATE_RATIO, other)
                && (movement.depth == 0 || other.is_within(MAX_RATE_RATIO, movement))
        });
        sustaining.nth(SUSTAINING_RISE_COUNT - 1).is_some()
    }

    /// Iterates over the indices of the rises in `range` whose rate is like that of the step at `index`.
    fn list_peers(&self, index: usize, range: Range<usize>) -> impl Iterator<Item = usize> {
        let movement = &self.movements[index];
        (slice_indices(&self.rises, range).iter().copied()).filter(move |rise| {
            let other = &self.movements[*rise];
            movement.is_within(MAX_RATE_RATIO, other) && other.is_within(MAX_PEER_RATIO, movement)
        })
    }

    fn list_resets(&self, index: usize) -> &[Step] {
        let (from_ms, to_ms) = self.get_reach_ms(index, REACH_WINDOW_COUNT);
        let later =
            &self.resets[(self.resets).partition_point(|it| it.from.timestamp_ms < from_ms)..];
        &later[..later.partition_point(|reset| reset.to.timestamp_ms <= to_ms)]
    }

    fn find_last_reset(&self, index: usize) -> Option<&Step> {
        let to_ms = self.movements[index].step.to.timestamp_ms;
        (self.list_resets(index).iter()).rfind(|reset| reset.to.timestamp_ms <= to_ms)
    }

    /// Returns `first` of the last meter change within `window_count` windows, unless the register
    /// was reset since.
    fn find_first_value(&self, index: usize, window_count: u64) -> Option<i128> {
        let from_ms = match self.find_last_reset(index) {
            Some(reset) => reset.from.timestamp_ms + 1,
            None => self.get_reach_ms(index, window_count).0,
        };
        let range_ms = from_ms..=self.movements[index].step.to.timestamp_ms;
        let change = (self.rules.meter_changes.iter()).rfind(|it| range_ms.contains(&it.at_ms))?;
        Some(convert_to_fixed(change.values?.1))
    }

    /// Returns the base that the last reset gives, if that is a rollover by noise.
    fn find_rollover_base(&self, index: usize) -> i128 {
        (self.find_last_reset(index))
            .filter(|reset| reset.kind == StepKind::Rollover && is_noise(reset))
            .map_or(0, |reset| {
                convert_to_fixed(reset.from.value) / ROLLOVER_DIVISOR
            })
    }

    /// Returns whether `fall` is one of three resets at one time of day within five days, among
    /// those around the step at `index`. A silence may contain one of the three.
    fn is_daily_reset(&self, fall: &Step, index: usize) -> bool {
        // Jitter around 0 is no reset of a day's flow.
        let min_value = self.movements[index].get_volume() / MAX_RATE_RATIO;
        let has_time = |step: &Step| {
            !self.window.is_long(step) || step.get_duration_ms() <= MAX_RESET_DURATION_MS
        };
        let resets = (self.list_resets(index).iter())
            .filter(|reset| convert_to_fixed(reset.from.value) >= min_value && has_time(reset));
        let count_days = |is_long_allowed: bool| {
            let has_reset = |day_count: &i64| {
                let shift = |time_ms: u64| time_ms.saturating_add_signed(day_count * DAY_MS as i64);
                resets.clone().any(|reset| {
                    (is_long_allowed || !self.window.is_long(reset))
                        && reset.from.timestamp_ms < shift(fall.to.timestamp_ms)
                        && shift(fall.from.timestamp_ms) < reset.to.timestamp_ms
                })
            };
            (-2..=2).filter(has_reset).count()
        };
        has_time(fall) && count_days(true) >= 3 && count_days(false) >= 2
    }

    /// Returns whether a fall at an end of the stretch is a daily reset.
    fn has_daily_reset(&self, scope: &Scope) -> bool {
        let ends = [scope.stretch.start.wrapping_sub(1), scope.stretch.end];
        (ends.iter().filter(|fall| scope.context.contains(fall)))
            .any(|fall| self.is_daily_reset(&self.movements[*fall].step, scope.index))
    }

    /// Returns whether the dropout that the step at `index` leaves out may be a daily reset and a
    /// run of one interval.
    fn omits_daily_run(&self, index: usize) -> bool {
        let step = &self.movements[index].step;
        // Most registers have no reset, and then need no search.
        if self.resets.is_empty() {
            return false;
        }
        let [top, low, _, ..] = *self.levels.list_samples(step, 0) else {
            return false;
        };
        let rises_from_nonzero = |pair: &[Sample]| {
            (1..convert_to_fixed(pair[1].value)).contains(&convert_to_fixed(pair[0].value))
        };
        convert_to_fixed(low.value) == 0
            && (self.rules.create_step(top, low)).is_some_and(|it| self.is_daily_reset(&it, index))
            && !(self.levels.list_samples(step, 1).windows(2)).any(rises_from_nonzero)
    }

    /// Returns the value from which the rise, the increases just before it and its peers start.
    fn find_base(&self, scope: &Scope) -> i128 {
        let climb = (scope.context.start..=scope.index)
            .rev()
            .take_while(|index| self.movements[*index].get_volume() > 0);
        let peers = Vec::from_iter(self.list_peers(scope.index, scope.context.clone()));
        let mut indices = Vec::from_iter(climb.chain(peers.iter().copied()));
        indices.sort_unstable();
        let value = self.movements[indices[0]].get_start_value().abs();
        let rollover = indices.iter().find(|index| {
            let Step { from, to, .. } = self.movements[**index].step;
            (self.rules.list_legs(&from, &to))
                .any(|(from, to)| convert_to_fixed(to) < convert_to_fixed(from))
        });
        let has_zero = (self.list_movements(&indices, 0..scope.index + 1))
            .any(|it| it.get_start_value() == 0 || it.get_end_value() == 0);
        match rollover {
            // Unlike a fall to 0, this rollover continues a flow.
            Some(rollover) if slice_indices(&peers, 0..*rollover).len() >= 2 => value,
            _ if has_zero => 0,
            Some(&rollover)
                if self.is_small(&self.movements[rollover])
                    && peers.contains(&rollover.wrapping_sub(1)) =>
            {
                value
            }
            Some(_) => value / ROLLOVER_DIVISOR,
            None => value,
        }
    }

    /// Counts the rises with at least the step's rate over `ratio`. Returns 0 unless they are three
    /// quarters of the context, and the register does not start at 0.
    fn count_steady_rises(&self, scope: &Scope, ratio: i128) -> usize {
        let list_rises = || self.list_movements(&self.rises, scope.context.clone());
        let count = list_rises()
            .filter(|rise| self.movements[scope.index].is_within(ratio, rise))
            .count();
        let fall_count = slice_indices(&self.falls, scope.context.clone()).len();
        let is_steady = 4 * count >= 3 * (scope.context.len() - fall_count)
            && (list_rises().next()).is_some_and(|rise| rise.get_start_value() != 0);
        count * usize::from(is_steady)
    }
}

//! Takes the volume from those steps of a register that may be a glitch or another register.
//!
//! A rise counts if the register sustains its rate. Otherwise it must pass no level twice, and must
//! be small against the register. Only the steps within one window of it, and the unfiltered
//! samples within three, decide that.

use std::ops::Range;

use super::counter::{
    DAY_MS, RegisterRules, Sample, Step, StepKind, Window, add_clamped, compute_noise,
    convert_to_fixed,
};
use super::dropouts::{BACKFLOW_DIVISOR, KeptSample};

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
/// The base near a rollover is the register's value over this.
const ROLLOVER_DIVISOR: i128 = 256;
/// A rise of at most the modulus over this is small.
const SMALL_DIVISOR: i128 = 128;
/// An earlier run has a step's rate if they differ by at most that rate over this.
const RUN_RATE_DIVISOR: i128 = 4;
/// A register has returned if it is within the excursion over this of its earlier level.
const RETURN_DIVISOR: i128 = 8;
/// A fall mirrors a rise if it is from half to this multiple of it.
const MAX_MIRROR_RATIO: i128 = 16;
/// A step is long if its duration exceeds this many holds.
const LONG_HOLD_COUNT: u64 = 2;
/// A fall refutes the end of a long rise only if at most this many rises lie between them.
const MAX_GLITCH_RISE_COUNT: usize = 2;
/// Within how many windows of a step the resets and meter changes are that decide it.
const RESET_WINDOW_COUNT: u64 = 3;
/// For how many windows a stated first value confirms a rise of at most the base.
const YOUNG_WINDOW_COUNT: u64 = 8;
/// A dropout returns in fewer steps than a day's flow between two resets.
const MIN_DAILY_PEER_COUNT: usize = 3;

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
        if is_judged && !part.is_plausible(index) {
            Step::without_volume(StepKind::Implausible, from, to)
        } else if is_zero && part.find_first_value(index, RESET_WINDOW_COUNT) != Some(0) {
            Step::without_volume(StepKind::Zero, from, to)
        } else {
            movement.step
        }
    }));
}

/// A step, and how it moves the register.
struct Movement {
    step: Step,
    /// The register's level before and after it. Levels continue across rollovers and meter changes.
    from_level: i128,
    to_level: i128,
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

    fn get_duration_ms(&self) -> u64 {
        self.step.to.timestamp_ms - self.step.from.timestamp_ms
    }

    fn is_long(&self, window: Window) -> bool {
        self.get_duration_ms() > window.hold_ms.saturating_mul(LONG_HOLD_COUNT)
    }

    fn get_middle(&self) -> i128 {
        self.from_level + self.get_volume() / 2
    }

    fn get_bottom(&self) -> i128 {
        match self.depth {
            0 => self.from_level.min(self.to_level),
            depth => self.from_level - depth,
        }
    }

    /// Returns whether its rate is at most `ratio` times that of `other`.
    fn is_within(&self, ratio: i128, other: &Self) -> bool {
        self.rate <= other.rate.saturating_mul(ratio)
    }
}

/// Returns the signed change of the register in `step`. With a modulus, each leg takes the shorter way.
fn compute_change(rules: &RegisterRules, step: &Step) -> i128 {
    let time_ms = step.to.timestamp_ms;
    let modulus = rules.get_modulus(time_ms).map_or(0, convert_to_fixed);
    let compute_leg = |(from, to)| match rules.compute_increase(from, to, time_ms) {
        Some((_, increase)) if increase < modulus && modulus <= 2 * increase => increase - modulus,
        Some((_, increase)) => increase,
        None => convert_to_fixed(to) - convert_to_fixed(from),
    };
    rules.list_legs(&step.from, &step.to).map(compute_leg).sum()
}

/// Returns the volume of `step` per millisecond.
fn compute_rate(window: Window, step: &Step) -> i128 {
    let duration_ms = (step.to.timestamp_ms - step.from.timestamp_ms).max(window.hold_ms);
    step.increase.unwrap_or(0) / i128::from(duration_ms)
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
    /// `context` and each adjacent step that is longer than a window and within three windows of it.
    /// The samples of such a step are always kept, so it needs no further margin.
    extended_context: Range<usize>,
    /// Those of `context` that no fall separates from it.
    stretch: Range<usize>,
}

/// The steps between readings that only meter changes with stated values separate.
struct Part<'a> {
    rules: &'a RegisterRules,
    window: Window,
    /// Unfiltered.
    samples: &'a [Sample],
    movements: Vec<Movement>,
    /// Ascending indices of `movements`.
    rises: Vec<usize>,
    falls: Vec<usize>,
    /// The falls and bridged dropouts that do not reach the value 0.
    dips: Vec<usize>,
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
        let mut level = 0;
        let movements = Vec::from_iter(kept.windows(2).filter_map(|pair| {
            let step = rules.create_step(pair[0].sample, pair[1].sample)?;
            let (from_level, change) = (level, compute_change(rules, &step));
            level = add_clamped(level, change);
            Some(Movement {
                step,
                from_level,
                to_level: level,
                depth: pair[1].depth,
                is_fall: step.increase != Some(change),
                rate: compute_rate(window, &step),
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
            samples: part,
            rises: list_indices(|movement| !movement.is_fall && movement.get_volume() > 0),
            falls: list_indices(|movement| movement.is_fall),
            dips: list_indices(|it| it.depth > 0 || (it.is_fall && it.get_end_value() != 0)),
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
        let Step { from, to, .. } = self.movements[index].step;
        let reach_ms = self.window.length_ms.saturating_mul(window_count);
        (
            from.timestamp_ms.saturating_sub(reach_ms),
            to.timestamp_ms.saturating_add(reach_ms),
        )
    }

    fn find_scope(&self, index: usize) -> Scope {
        let (from_ms, to_ms) = self.get_reach_ms(index, 1);
        let start = (self.movements).partition_point(|it| it.step.from.timestamp_ms < from_ms);
        let end = (self.movements).partition_point(|it| it.step.to.timestamp_ms <= to_ms);
        let previous_fall = slice_indices(&self.falls, start..index).last();
        let next_fall = slice_indices(&self.falls, index + 1..end).first();
        let (from_ms, to_ms) = self.get_reach_ms(index, RESET_WINDOW_COUNT);
        let [earlier_count, later_count] = [start.wrapping_sub(1), end].map(|adjacent| {
            usize::from(self.movements.get(adjacent).is_some_and(|it| {
                it.get_duration_ms() > self.window.length_ms
                    && from_ms <= it.step.from.timestamp_ms
                    && it.step.to.timestamp_ms <= to_ms
            }))
        });
        Scope {
            index,
            context: start..end,
            extended_context: start - earlier_count..end + later_count,
            stretch: previous_fall.map_or(start, |fall| fall + 1)..*next_fall.unwrap_or(&end),
        }
    }

    fn is_plausible(&self, index: usize) -> bool {
        let movement = &self.movements[index];
        let (Step { from, to, .. }, volume) = (movement.step, movement.get_volume());
        // Both readings may be of one register: a meter change has another time or device.
        let plain = (self.rules).compute_increase(from.value, to.value, to.timestamp_ms);
        if plain.is_some_and(|(_, plain_volume)| plain_volume < volume) {
            return false;
        }
        let scope = &self.find_scope(index);
        let has_suspect_endpoint = self.has_suspect_endpoint(scope);
        if !has_suspect_endpoint && self.is_sustained(scope) {
            return true;
        }
        let peer_count = self.list_peers(index, scope.stretch.clone()).count();
        if peer_count >= MIN_DAILY_PEER_COUNT && self.has_daily_reset(scope) {
            return true;
        }
        if has_suspect_endpoint {
            return false;
        }
        if self.is_doubtful(scope) {
            return movement.depth == 0
                && self.count_steady_rises(scope, MAX_RATE_RATIO) > SUSTAINING_RISE_COUNT;
        }
        if is_noise(&movement.step) {
            return true;
        }
        let base = self.find_base(scope);
        let peer_volume = base.max(self.find_rollover_base(index)) / BASE_DIVISOR;
        // A stated value shows that the rise starts, or ends, at a true reading.
        let window_count = match volume <= base {
            true => YOUNG_WINDOW_COUNT,
            false => RESET_WINDOW_COUNT,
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
            || self.has_earlier_run(index)
    }

    /// Returns whether `movement` is small against the modulus, and does not end at the value 0.
    fn is_small(&self, movement: &Movement) -> bool {
        let Step { to, increase, .. } = movement.step;
        let modulus = (self.rules.get_modulus(to.timestamp_ms)).map_or(0, convert_to_fixed);
        increase.is_some_and(|volume| volume <= modulus / SMALL_DIVISOR)
            && movement.get_end_value() != 0
    }

    /// Returns whether the step at `index` is small, and the register had its rate one to three
    /// windows earlier, with no 0 and no decrease of over 1/16 of its volume since.
    fn has_earlier_run(&self, index: usize) -> bool {
        let movement = &self.movements[index];
        if !self.is_small(movement) {
            return false;
        }
        let start_ms = movement.step.from.timestamp_ms;
        let [first, last] = [self.get_reach_ms(index, RESET_WINDOW_COUNT).0, start_ms]
            .map(|time_ms| (self.samples).partition_point(|it| it.timestamp_ms < time_ms));
        (self.samples[first..=last].windows(2).rev())
            .filter_map(|pair| self.rules.create_step(pair[0], pair[1]))
            .take_while(|pair| {
                ![pair.from.value, pair.to.value]
                    .map(convert_to_fixed)
                    .contains(&0)
                    && compute_change(self.rules, pair) >= -(movement.get_volume() / BASE_DIVISOR)
            })
            .any(|pair| {
                start_ms - pair.to.timestamp_ms > self.window.length_ms
                    && (movement.rate - compute_rate(self.window, &pair)).abs()
                        <= movement.rate / RUN_RATE_DIVISOR
            })
    }

    /// Returns whether the step is a long rise that may start or end at a glitch. Its duration
    /// dilutes the glitch, so its rate is no evidence.
    fn has_suspect_endpoint(&self, scope: &Scope) -> bool {
        let (&Scope { index, .. }, context) = (scope, &scope.extended_context);
        let movement = &self.movements[index];
        if !movement.is_long(self.window) || movement.is_fall || movement.get_volume() == 0 {
            return false;
        }
        let tolerance =
            compute_noise(movement.step.from.value).max(movement.get_volume() / BACKFLOW_DIVISOR);
        let (low, high) = (movement.from_level, movement.to_level);
        let rise_count = slice_indices(&self.rises, index + 1..scope.stretch.end).len();
        // A rise that ends at 0 is a rollover. The return of such a dropout would be a fall.
        let follows_rise =
            slice_indices(&self.rises, context.start..index).last() == Some(&index.wrapping_sub(1));
        (movement.get_start_value() == 0
            && !follows_rise
            && self.find_first_value(index, RESET_WINDOW_COUNT) != Some(0))
            || (self.movements[context.start..index].iter())
                .any(|earlier| (low + 1..=high).contains(&(earlier.from_level - tolerance)))
            || (rise_count <= MAX_GLITCH_RISE_COUNT
                && (self.movements[index + 1..context.end].iter())
                    .any(|later| (low..high).contains(&(later.to_level + tolerance))))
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
        let (from_ms, to_ms) = self.get_reach_ms(index, RESET_WINDOW_COUNT);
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

    /// Returns whether a fall at an end of the stretch is one of three resets at one time of day
    /// within five days.
    fn has_daily_reset(&self, scope: &Scope) -> bool {
        // Jitter around 0 is no reset of a day's flow.
        let min_value = self.movements[scope.index].get_volume() / MAX_RATE_RATIO;
        let resets = (self.list_resets(scope.index).iter())
            .filter(|reset| convert_to_fixed(reset.from.value) >= min_value);
        let ends = [scope.stretch.start.wrapping_sub(1), scope.stretch.end];
        (ends.iter().filter(|fall| scope.context.contains(fall))).any(|fall| {
            let Step { from, to, .. } = self.movements[*fall].step;
            let has_reset = [-2, -1, 0, 1, 2].map(|day_count: i64| {
                let shift = |time_ms: u64| time_ms.saturating_add_signed(day_count * DAY_MS as i64);
                resets.clone().any(|reset| {
                    reset.from.timestamp_ms < shift(to.timestamp_ms)
                        && shift(from.timestamp_ms) < reset.to.timestamp_ms
                })
            });
            has_reset.into_iter().filter(|it| *it).count() >= 3
        })
    }

    /// Returns whether the step may pass levels that the register passes twice.
    fn is_doubtful(&self, scope: &Scope) -> bool {
        let (&Scope { index, .. }, context) = (scope, &scope.extended_context);
        let movement = &self.movements[index];
        let previous_rise = slice_indices(&self.rises, context.start..index).last();
        let starts_at_glitch = movement.depth > 0
            && previous_rise.is_some_and(|rise| self.is_undone(*rise, &[index], context.start));
        // A dropout counts even if it ends after the context.
        let has_dropout =
            (self.movements.get(scope.context.end)).is_some_and(|next| next.depth > 0);
        let dips = slice_indices(
            &self.dips,
            index + 1..context.end + usize::from(has_dropout),
        );
        movement.is_fall
            || starts_at_glitch
            || (movement.get_volume() > 0
                && (self.is_undone(index, dips, context.start)
                    || self.is_undone_after_undershoot(scope)
                    || self.is_repeated(scope)))
    }

    /// Returns whether one of `dips` takes `rise` back, and ends at a level that the register had
    /// from the step at `start` on.
    fn is_undone(&self, rise: usize, dips: &[usize], start: usize) -> bool {
        if dips.is_empty() {
            return false;
        }
        let movement = &self.movements[rise];
        let shallow_bottoms = (self.list_movements(&self.dips, start..rise + 1))
            .filter(|dip| (1..dip.get_start_value().abs() / 2).contains(&dip.depth))
            .map(Movement::get_bottom);
        let lowest = (self.list_movements(&self.rises, start..rise))
            .map(|earlier| earlier.from_level)
            .chain(shallow_bottoms)
            .fold(movement.from_level, i128::min);
        let (mut top, mut position, volume) = (movement.to_level, rise, movement.get_volume());
        dips.iter().any(|&dip| {
            let levels = self.movements[position..dip].iter().map(|it| it.to_level);
            (top, position) = (levels.fold(top, i128::max), dip);
            let bottom = self.movements[dip].get_bottom();
            let drop = top - bottom;
            // The flow during a long fall hides a part of it.
            let divisor =
                match self.movements[dip].is_fall && self.movements[dip].is_long(self.window) {
                    true => MAX_MIRROR_RATIO,
                    false => 2,
                };
            let is_mirrored = volume / divisor <= drop && drop / MAX_MIRROR_RATIO <= volume;
            (is_mirrored || bottom < movement.get_middle())
                && lowest <= bottom + drop / RETURN_DIVISOR
        })
    }

    /// Returns whether a fall below all earlier levels returns to under the middle of the rise.
    fn is_undone_after_undershoot(&self, scope: &Scope) -> bool {
        let (&Scope { index, .. }, context) = (scope, &scope.extended_context);
        let movement = &self.movements[index];
        let lowest = (self.list_movements(&self.rises, context.start..index))
            .map(|earlier| earlier.from_level)
            .fold(movement.from_level, i128::min);
        (slice_indices(&self.falls, index + 1..context.end).iter()).any(|&fall| {
            let depth = lowest - self.movements[fall].to_level;
            depth > 0
                && (self.movements[fall + 1..context.end].iter())
                    .find(|later| later.to_level >= lowest - depth / RETURN_DIVISOR)
                    .is_some_and(|later| later.to_level < movement.get_middle())
        })
    }

    /// Returns whether the rise is part of a return to a level from before a fall.
    fn is_repeated(&self, scope: &Scope) -> bool {
        let (movement, context) = (&self.movements[scope.index], &scope.extended_context);
        (self.movements[context.start..scope.index].iter())
            .map(|earlier| earlier.from_level)
            .filter(|top| *top > movement.get_middle())
            .min()
            .is_some_and(|top| {
                let level = top - (top - movement.from_level) / RETURN_DIVISOR;
                (self.list_movements(&self.rises, scope.index..context.end))
                    .any(|rise| rise.to_level >= level)
            })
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

//! The volumes between the readings of a cumulative register.

use pastnet_protocol::Decimal;
use serde::Serialize;

use super::dropouts::repair_part;
use super::plausibility::judge_steps;
pub(super) use pastnet_totals::fixed::convert_to_fixed;

pub(super) const DAY_MS: u64 = 86_400_000;
/// A change of at most the register's value over this is noise, whatever the flow.
const NOISE_DIVISOR: i128 = 4096;
/// A step is long if its duration exceeds this many holds.
const LONG_HOLD_COUNT: u64 = 2;
/// A change of more than the modulus over this may be part of a glitch that makes a full turn.
pub(super) const TURN_DIVISOR: i128 = 16;

/// A reading of a register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Sample {
    pub timestamp_ms: u64,
    pub value: Decimal,
    /// Which of its device's spans it is in.
    #[serde(skip)]
    pub(super) span_index: usize,
}

/// The operator's statement that a register was exchanged, or the start or end of an offset.
#[derive(Clone, Copy)]
pub(super) struct MeterChange {
    pub at_ms: u64,
    /// The old register's last value and the new one's first, if both are known.
    pub values: Option<(Decimal, Decimal)>,
}

/// How a register got from one reading to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StepKind {
    Increase,
    Rollover,
    MeterChange,
    /// A decrease that nothing explains. It has no volume.
    Decrease,
    /// A fall from which the register returned. The later step starts at the same reading.
    Dropout,
    /// A rise of one reading from which the register returned. The same holds for the later step.
    Spike,
    /// A rise that may be a glitch or another register. It has no volume.
    Implausible,
    /// Both readings are 0, as those of a disconnected register are. It has no volume.
    Zero,
}

impl StepKind {
    /// Returns whether it counts as a reported decrease.
    pub fn is_fault(self) -> bool {
        matches!(
            self,
            Self::Decrease | Self::Dropout | Self::Spike | Self::Implausible
        )
    }
}

/// Two consecutive readings of a register.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Step {
    pub kind: StepKind,
    pub from: Sample,
    pub to: Sample,
    /// In `10^-FIXED_SCALE` of the register's unit. `None` is a gap.
    pub increase: Option<i128>,
}

impl Step {
    pub fn without_volume(kind: StepKind, from: Sample, to: Sample) -> Self {
        Self {
            kind,
            from,
            to,
            increase: None,
        }
    }

    pub fn get_duration_ms(&self) -> u64 {
        self.to.timestamp_ms - self.from.timestamp_ms
    }
}

/// The time scales of one device's register.
#[derive(Clone, Copy)]
pub(super) struct Window {
    /// How far from a step the readings that decide it can be.
    pub length_ms: u64,
    /// A rate is computed over at least this time.
    pub hold_ms: u64,
}

impl Window {
    /// Returns how far from a time the readings can be that decide the step at that time. The step
    /// itself, its context, their dropouts and the spikes beside those take one window each.
    pub fn get_margin_ms(self) -> u64 {
        (self.length_ms.saturating_mul(4)).saturating_add(self.get_approach_ms())
    }

    /// Returns how long before a dropout the register must not have been higher.
    pub fn get_approach_ms(self) -> u64 {
        self.hold_ms.saturating_mul(8)
    }

    /// Returns the times within `window_count` windows of `step`. Both ends are included.
    pub fn get_reach_ms(self, step: &Step, window_count: u64) -> (u64, u64) {
        let reach_ms = self.length_ms.saturating_mul(window_count);
        (
            step.from.timestamp_ms.saturating_sub(reach_ms),
            step.to.timestamp_ms.saturating_add(reach_ms),
        )
    }

    /// Returns whether the duration of `step` dilutes a glitch, so that its rate is no evidence.
    pub fn is_long(self, step: &Step) -> bool {
        step.get_duration_ms() > self.hold_ms.saturating_mul(LONG_HOLD_COUNT)
    }

    /// Returns the volume of `step` per millisecond.
    pub fn compute_rate(self, step: &Step) -> i128 {
        step.increase.unwrap_or(0) / i128::from(step.get_duration_ms().max(self.hold_ms))
    }
}

/// What explains the decreases of one device's register.
#[derive(Default)]
pub(super) struct RegisterRules {
    /// Each from a timestamp on, ascending.
    pub moduli: Vec<(u64, Option<Decimal>)>,
    /// Ascending.
    pub meter_changes: Vec<MeterChange>,
    /// `None` selects the rules of version 4 exhibits, under which every rise counts.
    pub window: Option<Window>,
    pub installed_at_ms: u64,
}

impl RegisterRules {
    pub fn get_modulus(&self, time_ms: u64) -> Option<Decimal> {
        (self.moduli.iter())
            .rfind(|(from_ms, _)| *from_ms <= time_ms)?
            .1
    }

    #[inline]
    pub fn list_meter_changes(&self, from: &Sample, to: &Sample) -> &[MeterChange] {
        let count_changes = |sample: &Sample| {
            (self.meter_changes).partition_point(|change| change.at_ms <= sample.timestamp_ms)
        };
        &self.meter_changes[count_changes(from)..count_changes(to)]
    }

    /// Returns the stated last and first value of the only meter change between the samples.
    pub fn get_stated_values(&self, from: &Sample, to: &Sample) -> Option<(Decimal, Decimal)> {
        match self.list_meter_changes(from, to) {
            [change] => change.values,
            _ => None,
        }
    }

    /// Iterates over the pairs of values whose increases add up to the volume between the samples.
    /// There is none if that volume is undefined.
    #[inline]
    pub fn list_legs(
        &self,
        from: &Sample,
        to: &Sample,
    ) -> impl Iterator<Item = (Decimal, Decimal)> + Clone + use<> {
        let legs = match self.list_meter_changes(from, to) {
            _ if from.span_index != to.span_index => [None, None],
            [] => [Some((from.value, to.value)), None],
            [change] => change.values.map_or([None, None], |(last, first)| {
                [Some((from.value, last)), Some((first, to.value))]
            }),
            _ => [None, None],
        };
        legs.into_iter().flatten()
    }

    #[inline]
    fn are_separated(&self, from: &Sample, to: &Sample) -> bool {
        from.span_index != to.span_index || !self.list_meter_changes(from, to).is_empty()
    }

    /// Returns the increase from `from` to `to`, under the modulus at `time_ms`.
    #[inline]
    pub fn compute_increase(
        &self,
        from: Decimal,
        to: Decimal,
        time_ms: u64,
    ) -> Option<(StepKind, i128)> {
        let difference = convert_to_fixed(to) - convert_to_fixed(from);
        if difference >= 0 {
            return Some((StepKind::Increase, difference));
        }
        let modulus = convert_to_fixed(self.get_modulus(time_ms)?);
        let wrapped = difference + modulus;
        ((0..modulus).contains(&(2 * wrapped))).then_some((StepKind::Rollover, wrapped))
    }

    /// Returns the signed changes of the wrapped and the direct level between the samples. The
    /// wrapped level takes the shorter way around the modulus. The direct level does so only for a
    /// short way between nonzero values, so that a dropout and its return are no full turn.
    #[inline]
    pub fn compute_level_changes(&self, from: &Sample, to: &Sample) -> [i128; 2] {
        let time_ms = to.timestamp_ms;
        let modulus = self.get_modulus(time_ms).map_or(0, convert_to_fixed);
        (self.list_legs(from, to)).fold([0, 0], |[wrapped_sum, direct_sum], (from, to)| {
            let [start, end] = [from, to].map(convert_to_fixed);
            let wrapped = match self.compute_increase(from, to, time_ms) {
                Some((_, sum)) if sum < modulus && modulus <= 2 * sum => sum - modulus,
                Some((_, sum)) => sum,
                None => end - start,
            };
            let is_short = start != 0 && end != 0 && wrapped.abs() <= modulus / TURN_DIVISOR;
            let direct = if is_short { wrapped } else { end - start };
            [wrapped_sum + wrapped, direct_sum + direct]
        })
    }

    /// Returns `None` if the readings are of different spans.
    #[inline]
    pub fn create_step(&self, from: Sample, to: Sample) -> Option<Step> {
        let compute_increase =
            |from, to_value| self.compute_increase(from, to_value, to.timestamp_ms);
        let result = match self.list_meter_changes(&from, &to) {
            _ if from.span_index != to.span_index => return None,
            [] => compute_increase(from.value, to.value).map(|(kind, sum)| (kind, Some(sum))),
            &[
                MeterChange {
                    values: Some((last, first)),
                    ..
                },
            ] => (compute_increase(from.value, last).zip(compute_increase(first, to.value)))
                .map(|((_, old), (_, new))| (StepKind::MeterChange, Some(old + new))),
            _ => Some((StepKind::MeterChange, None)),
        };
        let (kind, increase) = result.unwrap_or((StepKind::Decrease, None));
        Some(Step {
            kind,
            from,
            to,
            increase,
        })
    }
}

/// Returns the largest change of a register at `value` that is noise.
#[inline]
pub(super) fn compute_noise(value: Decimal) -> i128 {
    convert_to_fixed(value).abs() / NOISE_DIVISOR
}

/// Returns whether the second of three consecutive `values` is a spike.
#[inline]
pub(super) fn is_spike([before, peak, after]: [i128; 3]) -> bool {
    before <= after && 2 * after < before + peak
}

/// Adds `term` to a running `sum` of a register's changes, within bounds at which no difference of
/// such sums overflows.
#[inline]
pub(super) fn add_clamped(sum: i128, term: i128) -> i128 {
    (sum + term).clamp(-1 << 124, 1 << 124)
}

/// Turns one device's samples into steps, in order.
#[derive(Default)]
pub(super) struct Register {
    samples: Vec<Sample>,
    /// The steps that end by this time have been emitted.
    emitted_until_ms: Option<u64>,
    version_4: Version4Register,
}

impl Register {
    #[inline]
    pub fn add_sample(
        &mut self,
        rules: &RegisterRules,
        mut sample: Sample,
        emit: &mut impl FnMut(Step),
    ) {
        let Some(window) = rules.window else {
            return self.version_4.add_sample(rules, sample, emit);
        };
        if let Some(newest) = self.samples.last() {
            sample.timestamp_ms = sample.timestamp_ms.max(newest.timestamp_ms + 1);
        }
        self.samples.push(sample);
        let margin_ms = window.get_margin_ms();
        let decided_ms = sample.timestamp_ms.saturating_sub(margin_ms);
        let pending_ms = (self.emitted_until_ms).unwrap_or(self.samples[0].timestamp_ms);
        // Each batch repeats two margins, so it waits for at least as much new time.
        if decided_ms.saturating_sub(pending_ms) > margin_ms.saturating_mul(2) {
            self.emit_steps(rules, window, decided_ms, emit);
        }
    }

    /// Emits the remaining steps.
    pub fn finish(mut self, rules: &RegisterRules, emit: &mut impl FnMut(Step)) {
        match rules.window {
            Some(window) => self.emit_steps(rules, window, u64::MAX, emit),
            None => self.version_4.finish(rules, emit),
        }
    }

    /// Emits the steps that end by `until_ms`, and drops the samples that decide no later one.
    fn emit_steps(
        &mut self,
        rules: &RegisterRules,
        window: Window,
        until_ms: u64,
        emit: &mut impl FnMut(Step),
    ) {
        let (mut steps, mut previous) = (Vec::new(), None);
        for part in (self.samples).chunk_by(|from, to| rules.list_legs(from, to).next().is_some()) {
            steps.extend(previous.and_then(|from| rules.create_step(from, part[0])));
            let kept = repair_part(rules, window, part, &mut steps);
            judge_steps(rules, window, part, &kept, &mut steps);
            previous = part.last().copied();
        }
        steps.retain(|step| {
            Some(step.to.timestamp_ms) > self.emitted_until_ms && step.to.timestamp_ms <= until_ms
        });
        steps.sort_by_key(|step| step.to.timestamp_ms);
        steps.into_iter().for_each(emit);
        self.emitted_until_ms = Some(until_ms);
        let count_before = |time_ms| (self.samples).partition_point(|it| it.timestamp_ms < time_ms);
        // The next step can start at the last sample before a long silence.
        if let Some(last) = self.samples[..count_before(until_ms)].last() {
            let from_ms = last.timestamp_ms.saturating_sub(window.get_margin_ms());
            self.samples.drain(..count_before(from_ms));
        }
    }
}

/// Under the rules of version 4 exhibits, every rise counts that is no spike and ends no dropout.
#[derive(Default)]
struct Version4Register {
    /// The last two samples. Only the next one tells whether `newest` is a spike.
    second_newest: Option<Sample>,
    newest: Option<Sample>,
    /// The end of the last step.
    kept: Option<Sample>,
    /// The samples after `kept`: the first is below it, and none is above the one before. Only the
    /// next increase tells whether they are a dropout.
    descent: Vec<Sample>,
}

impl Version4Register {
    fn add_sample(&mut self, rules: &RegisterRules, sample: Sample, emit: &mut impl FnMut(Step)) {
        if (self.newest).is_some_and(|newest| sample.timestamp_ms <= newest.timestamp_ms) {
            return;
        }
        let Some(middle) = self.newest.replace(sample) else {
            return;
        };
        let is_before_spike = |before: &Sample| {
            is_spike([before.value, middle.value, sample.value].map(convert_to_fixed))
                && !rules.are_separated(before, &sample)
        };
        match self.second_newest.replace(middle).filter(is_before_spike) {
            Some(from) => emit(Step::without_volume(StepKind::Spike, from, middle)),
            None => self.filter_dropouts(rules, middle, emit),
        }
    }

    fn filter_dropouts(
        &mut self,
        rules: &RegisterRules,
        sample: Sample,
        emit: &mut impl FnMut(Step),
    ) {
        let Some(kept) = self.kept else {
            self.kept = Some(sample);
            return;
        };
        let previous = self.descent.last().copied().unwrap_or(kept);
        if rules.are_separated(&previous, &sample) {
            self.keep_descent(rules, emit);
            return self.keep_sample(rules, sample, emit);
        }
        let [top, bottom, value] = [kept.value, previous.value, sample.value].map(convert_to_fixed);
        if !self.descent.is_empty() && value > bottom {
            if 2 * value > top + bottom {
                emit(Step::without_volume(
                    StepKind::Dropout,
                    kept,
                    self.descent[0],
                ));
                self.descent.clear();
            }
            self.keep_descent(rules, emit);
        }
        let is_below_kept = (self.kept).is_some_and(|kept| value < convert_to_fixed(kept.value));
        match is_below_kept || !self.descent.is_empty() {
            true => self.descent.push(sample),
            false => self.keep_sample(rules, sample, emit),
        }
    }

    fn finish(mut self, rules: &RegisterRules, emit: &mut impl FnMut(Step)) {
        if let Some(sample) = self.newest {
            self.filter_dropouts(rules, sample, emit);
        }
        self.keep_descent(rules, emit);
    }

    fn keep_descent(&mut self, rules: &RegisterRules, emit: &mut impl FnMut(Step)) {
        for sample in std::mem::take(&mut self.descent) {
            self.keep_sample(rules, sample, emit);
        }
    }

    fn keep_sample(&mut self, rules: &RegisterRules, sample: Sample, emit: &mut impl FnMut(Step)) {
        let step = (self.kept.replace(sample)).and_then(|from| rules.create_step(from, sample));
        step.into_iter().for_each(emit);
    }
}

#[cfg(test)]
mod tests {
    use pastnet_rows::parse_modulus;

    use super::StepKind::*;
    use super::*;

    /// Returns the volume, and the kinds of the steps that are no increase. Sample `n` is at `10 n` ms.
    fn run_register(rules: &RegisterRules, values: &[i64]) -> (i128, Vec<StepKind>) {
        let (mut register, mut steps) = (Register::default(), Vec::new());
        let mut emit = |step: Step| steps.push(step);
        for (index, value) in (0..).zip(values) {
            let sample = Sample {
                timestamp_ms: 10 * index,
                value: Decimal::new(*value, 0),
                span_index: 0,
            };
            register.add_sample(rules, sample, &mut emit);
        }
        register.finish(rules, &mut emit);
        let volume: i128 = steps.iter().filter_map(|step| step.increase).sum();
        let kinds = (steps.iter().map(|step| step.kind)).filter(|kind| *kind != Increase);
        (
            volume / convert_to_fixed(Decimal::new(1, 0)),
            kinds.collect(),
        )
    }

    #[test]
    fn decrease_is_never_a_volume_and_a_dropout_counts_nothing_twice() {
        for (values, expected_volume, expected_kinds) in [
            (&[100, 110, 110, 125][..], 25, &[][..]),
            (&[100, 120, 5, 15, 25], 40, &[Decrease]),
            (&[100, 120, 0, 0, 10], 30, &[Decrease]),
            (&[1000, 1010, 0, 1020], 20, &[Dropout]),
            (&[1000, 1010, 500, 0, 0, 1020], 20, &[Dropout]),
            (&[1000, 1010, 1009, 1020], 20, &[Dropout]),
            (&[1000, 1010, 0, 1005, 1006], 11, &[Dropout, Decrease]),
            (&[1000, 1010, 0], 10, &[Decrease]),
            (&[30, 20, 10], 0, &[Decrease, Decrease]),
            (&[100, 999_999, 101, 102], 2, &[Spike]),
            (&[1010, 0, 1020, 0, 1030], 20, &[Spike, Dropout]),
            (
                &[i64::MIN + 1, i64::MAX, i64::MIN],
                (u64::MAX - 1).into(),
                &[Decrease],
            ),
        ] {
            let expected = (expected_volume, expected_kinds.to_vec());
            assert_eq!(
                run_register(&RegisterRules::default(), values),
                expected,
                "{values:?}"
            );
        }
    }

    #[test]
    fn rollover_needs_a_wrapped_difference_under_half_the_modulus() {
        let rules = RegisterRules {
            moduli: vec![(0, parse_modulus("1000"))],
            ..Default::default()
        };
        for (values, expected_volume, expected_kinds) in [
            (&[980, 990, 5, 20][..], 40, &[Rollover][..]),
            (&[990, 0, 10], 20, &[Rollover]),
            (&[600, 99], 499, &[Rollover]),
            (&[600, 100], 0, &[Decrease]),
            (&[600, 0, 610], 10, &[Dropout]),
            (&[990, 0, 5, 6, 0, 10], 20, &[Rollover, Dropout]),
            (&[100, 999, 101], 1, &[Spike]),
            (&[2500, 100], 0, &[Decrease]),
        ] {
            assert_eq!(
                run_register(&rules, values),
                (expected_volume, expected_kinds.to_vec()),
                "{values:?}"
            );
        }
    }

    #[test]
    fn meter_change_counts_only_with_both_values() {
        let run_with_changes = |changes: &[(u64, Option<(i64, i64)>)], values: &[i64]| {
            let meter_changes = changes.iter().map(|&(at_ms, values)| super::MeterChange {
                at_ms,
                values: values.map(|(last, first)| (Decimal::new(last, 0), Decimal::new(first, 0))),
            });
            let rules = RegisterRules {
                meter_changes: meter_changes.collect(),
                ..Default::default()
            };
            run_register(&rules, values)
        };
        let (kind, values) = (StepKind::MeterChange, [100, 110, 5003, 5010]);
        assert_eq!(
            run_with_changes(&[(20, Some((114, 5000)))], &values),
            (24, vec![kind])
        );
        assert_eq!(run_with_changes(&[(11, None)], &values), (17, vec![kind]));
        assert_eq!(
            run_with_changes(&[(15, Some((109, 5000)))], &values),
            (17, vec![Decrease])
        );
        let two_changes = [(12, Some((114, 0))), (18, Some((1, 5000)))];
        assert_eq!(run_with_changes(&two_changes, &values), (17, vec![kind]));
        // The new register passes the old one's value, which is no return from a dropout.
        assert_eq!(
            run_with_changes(&[(20, Some((110, 0)))], &[100, 110, 0, 200]),
            (210, vec![kind])
        );
    }

    #[test]
    fn value_is_rounded_down_to_the_fixed_scale() {
        let values = [(-15, 19), (15, 19), (1, pastnet_protocol::MAX_SCALE)];
        assert_eq!(
            values.map(|(mantissa, scale)| convert_to_fixed(Decimal::new(mantissa, scale))),
            [-2, 1, 0]
        );
    }

    #[test]
    fn modulus_is_plain_digits() {
        assert_eq!(parse_modulus("99.50"), Some(Decimal::new(9950, 2)));
        for text in [
            "",
            "1e6",
            "1,000",
            "-5",
            " 5",
            "5.",
            ".5",
            "1.2.3",
            "1000000000000000000",
        ] {
            assert_eq!(parse_modulus(text), None, "{text}");
        }
    }
}

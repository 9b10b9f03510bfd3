//! The volumes between the readings of a cumulative register.

use std::collections::VecDeque;

use pastnet_protocol::Decimal;
use serde::Serialize;

use super::plausibility::PlausibilityFilter;

/// The decimal places of a register's value that count.
pub(super) const FIXED_SCALE: u8 = 18;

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

const POWERS_OF_TEN: [i64; FIXED_SCALE as usize + 1] = {
    let (mut powers, mut exponent) = ([1; _], 1);
    while exponent < powers.len() {
        powers[exponent] = 10 * powers[exponent - 1];
        exponent += 1;
    }
    powers
};

/// Returns `value` in units of `10^-FIXED_SCALE`, rounded down. It is below 2^123.
#[inline]
pub(super) fn convert_to_fixed(value: Decimal) -> i128 {
    let mantissa = i128::from(value.mantissa);
    match FIXED_SCALE.checked_sub(value.scale) {
        Some(exponent) => mantissa * i128::from(POWERS_OF_TEN[usize::from(exponent)]),
        None => mantissa.div_euclid(10_i128.pow((value.scale - FIXED_SCALE).into())),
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

/// What explains the decreases of one device's register.
#[derive(Default)]
pub(super) struct RegisterRules {
    /// Each from a timestamp on, ascending.
    pub moduli: Vec<(u64, Option<Decimal>)>,
    /// Ascending.
    pub meter_changes: Vec<MeterChange>,
    /// `None` selects the rules of version 4 exhibits, under which every rise counts.
    pub window: Option<Window>,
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

/// Turns one device's samples into steps, without its spikes and dropouts.
#[derive(Default)]
pub(super) struct Register {
    /// The last two samples. Only the next one tells whether `newest` is a spike.
    second_newest: Option<Sample>,
    newest: Option<Sample>,
    /// The end of the last step.
    kept: Option<Sample>,
    /// The samples after `kept`: the first is below it, and none is above the one before. Only the
    /// next increase tells whether they are a dropout.
    descent: VecDeque<Sample>,
    plausibility: PlausibilityFilter,
}

impl Register {
    #[inline]
    pub fn add_sample(
        &mut self,
        rules: &RegisterRules,
        mut sample: Sample,
        emit: &mut impl FnMut(Step),
    ) {
        if let Some(newest) = self.newest
            && sample.timestamp_ms <= newest.timestamp_ms
        {
            if rules.window.is_none() {
                return;
            }
            sample.timestamp_ms = newest.timestamp_ms + 1;
        }
        let Some(middle) = self.newest.replace(sample) else {
            return;
        };
        let is_spike = |before: &Sample| {
            let before_value = convert_to_fixed(before.value);
            let peak = convert_to_fixed(middle.value);
            let after = convert_to_fixed(sample.value);
            before_value <= after
                && 2 * after < before_value + peak
                && !rules.are_separated(before, &sample)
        };
        match self.second_newest.replace(middle).filter(is_spike) {
            Some(from) => emit(Step {
                kind: StepKind::Spike,
                from,
                to: middle,
                increase: None,
            }),
            None => self.filter_dropouts(rules, middle, emit),
        }
        if let Some((window, kept)) = rules.window.zip(self.kept) {
            self.plausibility
                .add_raw_step(rules, window, middle, sample);
            (self.plausibility).emit_decided_steps(rules, window, sample.timestamp_ms, emit);
            self.plausibility.discard_history(window, kept.timestamp_ms);
        }
    }

    #[inline]
    fn filter_dropouts(
        &mut self,
        rules: &RegisterRules,
        sample: Sample,
        emit: &mut impl FnMut(Step),
    ) {
        // A dropout starts with a fall, at most one window before the register returns.
        while let (Some(window), Some(kept), Some(&first)) =
            (rules.window, self.kept, self.descent.front())
            && (sample.timestamp_ms - kept.timestamp_ms > window.length_ms
                || convert_to_fixed(first.value) == convert_to_fixed(kept.value))
        {
            self.descent.pop_front();
            self.keep_sample(rules, first, emit);
        }
        let Some(previous) = self.descent.back().copied().or(self.kept) else {
            self.kept = Some(sample);
            return;
        };
        if rules.are_separated(&previous, &sample) {
            match rules.get_stated_values(&previous, &sample) {
                Some((last, _))
                    if rules.window.is_some() && previous.span_index == sample.span_index =>
                {
                    self.end_descent(rules, last, emit);
                }
                _ => self.keep_descent(rules, emit),
            }
            return self.keep_sample(rules, sample, emit);
        }
        let value = convert_to_fixed(sample.value);
        if !self.descent.is_empty() && value > convert_to_fixed(previous.value) {
            self.end_descent(rules, sample.value, emit);
        }
        let is_below_kept = (self.kept).is_some_and(|kept| value < convert_to_fixed(kept.value));
        match is_below_kept || !self.descent.is_empty() {
            true => self.descent.push_back(sample),
            false => self.keep_sample(rules, sample, emit),
        }
    }

    /// Empties `descent`, after which the register has `next_value`. Its samples are kept, up to
    /// the first fall from which that value returns.
    fn end_descent(
        &mut self,
        rules: &RegisterRules,
        next_value: Decimal,
        emit: &mut impl FnMut(Step),
    ) {
        while let (Some(kept), Some(&first), Some(&last)) =
            (self.kept, self.descent.front(), self.descent.back())
        {
            let [top, bottom, next] = [kept.value, last.value, next_value].map(convert_to_fixed);
            let is_rollover = rules.window.is_some()
                && (rules.compute_increase(kept.value, first.value, first.timestamp_ms)).is_some()
                && (rules.get_modulus(first.timestamp_ms))
                    .is_some_and(|modulus| 2 * (next - bottom) < convert_to_fixed(modulus));
            if convert_to_fixed(first.value) < top && 2 * next > top + bottom && !is_rollover {
                self.descent.clear();
                return emit(Step {
                    kind: StepKind::Dropout,
                    from: kept,
                    to: first,
                    increase: None,
                });
            }
            if rules.window.is_none() {
                return self.keep_descent(rules, emit);
            }
            self.descent.pop_front();
            self.keep_sample(rules, first, emit);
        }
    }

    /// Emits the remaining steps.
    pub fn finish(mut self, rules: &RegisterRules, emit: &mut impl FnMut(Step)) {
        if let Some(sample) = self.newest {
            self.filter_dropouts(rules, sample, emit);
        }
        self.keep_descent(rules, emit);
        if let Some(window) = rules.window {
            (self.plausibility).emit_decided_steps(rules, window, u64::MAX, emit);
        }
    }

    fn keep_descent(&mut self, rules: &RegisterRules, emit: &mut impl FnMut(Step)) {
        for sample in std::mem::take(&mut self.descent) {
            self.keep_sample(rules, sample, emit);
        }
    }

    #[inline]
    fn keep_sample(&mut self, rules: &RegisterRules, sample: Sample, emit: &mut impl FnMut(Step)) {
        let step = (self.kept.replace(sample)).and_then(|from| rules.create_step(from, sample));
        match (step, rules.window) {
            (Some(step), Some(_)) => self.plausibility.add_step(step),
            (Some(step), None) => emit(step),
            (None, _) => {}
        }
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

//! The rule of counters on small histories of hourly readings.

use pastnet_rows::parse_rate;

use super::histories::compute_bounds;
use super::*;
use ExceptionKind::{
    Blank, ExcessFlow, Fall, FlowBeforeReset, HiddenRollover, Jump, PossibleReset, Unstable,
};

pub(super) const HOUR_MS: u64 = 3_600_000;
/// A midnight in UTC.
pub(super) const START_MS: u64 = 20_000 * DAY_MS;
const UNIT: i128 = 1_000_000_000_000_000_000;
/// Stands for an hour without a reading.
const SILENT: i64 = i64::MIN;

impl StepSink for Vec<Step> {
    fn add_step(&mut self, step: Step) {
        self.push(step);
    }

    fn add_decrease(&mut self, _: u64) {}

    fn add_kept_reading(&mut self, _: u64, _: bool, _: &Range<u64>) {}
}

/// Returns the facts of a register in litres that is read every `period_ms`.
pub(super) fn create_facts(period_ms: u64) -> CounterFacts {
    CounterFacts {
        hold_ms: period_ms * 3 / 2,
        unit_sizes: vec![1_000_000_000],
        ..CounterFacts::default()
    }
}

impl CounterFacts {
    pub(super) fn with_max_flow(mut self, litres_per_hour: i64) -> Self {
        let (value, size) = (Decimal::new(litres_per_hour, 0), parse_rate("l/h").unwrap());
        self.max_flows
            .push(MaxFlow::new(0..u64::MAX, value, size, &self.unit_sizes));
        self
    }

    /// Accepts all steps, so that no upper bound allows for a restart.
    pub(super) fn with_acceptance(mut self) -> Self {
        self.accepted_ms.insert(0..u64::MAX);
        self
    }

    pub(super) fn with_modulus(mut self, modulus: i64) -> Self {
        self.moduli.push((0, Some(Decimal::new(modulus, 0))));
        self
    }

    pub(super) fn with_daily_reset(mut self) -> Self {
        self.reset_schedules
            .push((0..u64::MAX, "daily 00:00+00:00".parse().unwrap()));
        self
    }
}

/// `readings` are timestamps and values.
pub(super) fn list_steps(
    facts: &CounterFacts,
    readings: impl IntoIterator<Item = (u64, i64)>,
) -> Vec<Step> {
    let (mut register, mut steps, facts) =
        (Register::default(), Vec::new(), std::slice::from_ref(facts));
    for (timestamp_ms, value) in readings {
        let sample = Sample {
            timestamp_ms,
            value: Decimal::new(value, 0),
            device_index: 0,
            span_index: 0,
        };
        register.add_sample(facts, sample, &mut steps);
    }
    register.finish(facts, &mut steps);
    steps
}

/// The least and the greatest volume in litres, and the kinds of the exceptions.
type Outcome = (i64, Option<i64>, Vec<ExceptionKind>);

pub(super) fn round_litres(fixed: i128) -> i64 {
    (fixed + UNIT / 2).div_euclid(UNIT) as i64
}

pub(super) fn add_steps(steps: &[Step]) -> Outcome {
    let (mut maximum, mut kinds) = (Some(0), Vec::new());
    for step in steps {
        let step_maximum = match step.certainty {
            Certainty::Exception { kind, maximum, .. } => {
                kinds.push(kind);
                maximum
            }
            _ => Some(step.volume),
        };
        maximum = maximum.zip(step_maximum).map(|(sum, term)| sum + term);
    }
    kinds.dedup();
    (
        round_litres(steps.iter().map(|step| step.volume).sum()),
        maximum.map(round_litres),
        kinds,
    )
}

/// `runs` are values, each with the number of hours for which the register shows it.
fn evaluate_runs(facts: &CounterFacts, runs: &[(i64, usize)]) -> Outcome {
    let values = runs
        .iter()
        .flat_map(|(value, count)| std::iter::repeat_n(*value, *count));
    let readings = (START_MS..).step_by(HOUR_MS as usize).zip(values);
    add_steps(&list_steps(
        facts,
        readings.filter(|(_, value)| *value != SILENT),
    ))
}

fn evaluate_values(facts: &CounterFacts, values: &[i64]) -> Outcome {
    evaluate_runs(
        facts,
        &Vec::from_iter(values.iter().map(|value| (*value, 1))),
    )
}

fn create_exact(volume: i64) -> Outcome {
    (volume, Some(volume), Vec::new())
}

#[test]
fn rise_counts_across_any_silence_at_any_offset() {
    for first in [1, 5_000_000, 50_000_000] {
        let runs = [(first, 24), (SILENT, 2000), (first + 2_880_000, 24)];
        assert_eq!(
            evaluate_runs(&create_facts(HOUR_MS), &runs),
            create_exact(2_880_000)
        );
    }
}

#[test]
fn glitches_that_return_give_the_net_volume() {
    for values in [
        &[500, 600, 580, 560, 570, 650, 640, 700][..],
        &[500, 0, 0, 700],
        &[500, 9000, 3, 700],
        &[500, 7000, 5000, 9000, 140, 1100, 700],
        &[500, 7000, 9000, 3, 7, 700],
        &[500, 501, 499, 500, 700],
        &[500, -9999, 3, 700],
        &[500, 99_999_999, 600, 99_999_999, 700],
        &[500, 1_000_000, 99_999_999, 700],
        &[500, 0, 600, 0, 0, 0, 9_000_000, 700],
    ] {
        assert_eq!(
            evaluate_values(&create_facts(HOUR_MS), values),
            create_exact(200),
            "{values:?}"
        );
    }
}

/// Returns the final bounds of the hourly `values`.
fn compute_final_bounds(facts: &CounterFacts, values: &[i64]) -> (i64, Option<i64>) {
    let readings = (START_MS..).step_by(HOUR_MS as usize);
    let steps = list_steps(facts, readings.zip(values.iter().copied()));
    compute_bounds(&steps, (0, u64::MAX), false)
}

#[test]
fn upper_bound_allows_for_a_restart_unless_a_signed_fact_excludes_it() {
    let facts = create_facts(HOUR_MS);
    let values = [100, 200, 10, 110, 210, 310, 410];
    assert_eq!(compute_final_bounds(&facts, &values), (310, None));
    let limited = facts.clone().with_max_flow(150);
    assert_eq!(compute_final_bounds(&limited, &values), (310, Some(750)));
    assert_eq!(
        compute_final_bounds(&limited, &values.map(|value| value + 5000)),
        (310, Some(310))
    );
    let accepted = facts.with_acceptance();
    assert_eq!(compute_final_bounds(&accepted, &values), (310, Some(310)));
}

#[test]
#[should_panic(expected = "is outside the bounds")]
fn bounds_include_the_flow_while_a_register_stands_still() {
    // 100 l pass in each hour.
    let values = [100, 200, 200, 200, 300];
    let (_, maximum) = compute_final_bounds(&create_facts(HOUR_MS), &values);
    assert!(
        maximum.is_none_or(|it| it >= 400),
        "400 is outside the bounds"
    );
}

#[test]
fn glitch_next_to_a_silence_is_left_out() {
    for glitch in [0, 3, 99_999_999] {
        for middle in [[(glitch, 2), (SILENT, 500)], [(SILENT, 500), (glitch, 2)]] {
            let runs = [(500, 1), middle[0], middle[1], (700, 1)];
            assert_eq!(
                evaluate_runs(&create_facts(HOUR_MS), &runs),
                create_exact(200),
                "{runs:?}"
            );
        }
    }
}

#[test]
fn spike_does_not_move_the_flow_of_later_hours() {
    let readings = (START_MS..)
        .step_by(HOUR_MS as usize)
        .zip([500, 9000, 520, 520, 9500, 18_000]);
    let volumes = Vec::from_iter(
        list_steps(&create_facts(HOUR_MS), readings)
            .iter()
            .map(|it| it.volume / UNIT),
    );
    assert_eq!(volumes, [20, 0, 8980, 8500]);
}

#[test]
fn unexplained_changes_are_exceptions() {
    let facts = create_facts(HOUR_MS);
    assert_eq!(
        evaluate_values(&facts, &[900, 910, 920, 930, 940, 905, 915]),
        (15, None, vec![Fall])
    );
    assert_eq!(
        evaluate_values(&facts, &[900, 1000, 10, 30]),
        (120, None, vec![Fall])
    );
    assert_eq!(
        evaluate_runs(&facts, &[(900, 1), (880, 48), (950, 1)]),
        (50, None, vec![Fall])
    );
    assert_eq!(
        evaluate_runs(&facts, &[(900, 1), (0, 48), (950, 1)]),
        (50, None, vec![Blank])
    );
    assert_eq!(
        evaluate_values(&facts, &[0, 0, 100, 300]),
        (200, None, vec![Blank])
    );
    assert_eq!(
        evaluate_values(&facts, &[500, 0, 100, 200, 400, 600]),
        (100, None, vec![PossibleReset])
    );
}

#[test]
fn garbage_that_outlasts_the_true_readings_adds_no_volume() {
    // A logger shows garbage for 14 hours of each of four nights, while 100 l pass each day.
    for (garbage, modulus) in [(65_535, 0), (3, 0), (999_999, 1_000_000)] {
        let mut runs = vec![(5000, 30)];
        runs.extend((1..=4).flat_map(|day| [(garbage, 14), (5000 + 100 * day, 10)]));
        runs.push((5400, 30));
        let facts = create_facts(HOUR_MS).with_modulus(modulus);
        let (minimum, maximum, kinds) = evaluate_runs(&facts, &runs);
        assert!(
            minimum <= 400 && maximum.is_none() && kinds.contains(&Unstable),
            "{garbage}: {minimum} to {maximum:?}, {kinds:?}"
        );
    }
}

#[test]
fn garbage_next_to_a_lasting_fall_adds_no_volume() {
    // An idle logger restarts, shows garbage once, and restores a value that it had saved earlier.
    for (garbage, kinds) in [(99_999_999, [Unstable, Fall]), (3, [Fall, Unstable])] {
        let runs = [(50_004, 48), (garbage, 1), (50_000, 48)];
        assert_eq!(
            evaluate_runs(&create_facts(HOUR_MS), &runs),
            (0, None, kinds.to_vec())
        );
    }
}

#[test]
fn day_between_two_nights_of_garbage_is_an_exception() {
    let mut runs = vec![(5000, 30)];
    runs.extend((1..=4).flat_map(|day| [(65_535, 14), (5000 + 100 * day, 10)]));
    let values = (runs.into_iter()).flat_map(|(value, count)| std::iter::repeat_n(value, count));
    let readings = (START_MS..).step_by(HOUR_MS as usize).zip(values);
    let steps = list_steps(&create_facts(HOUR_MS).with_max_flow(100), readings);
    for step in steps.iter().filter(|step| step.omitted_count == 10) {
        assert!(
            step.volume > 0 || step.certainty != Certainty::Exact,
            "{step:?} is exact"
        );
    }
}

#[test]
fn garbage_of_two_values_adds_no_volume() {
    let mut runs = vec![(5000, 30)];
    runs.extend([(999_999, 12), (3, 6), (5000, 6)].repeat(3));
    runs.push((5000, 30));
    let facts = create_facts(HOUR_MS).with_modulus(1_000_000);
    let (minimum, ..) = evaluate_runs(&facts, &runs);
    assert!(minimum <= 0, "{minimum} exceeds the true volume");
}

#[test]
fn jump_is_an_exception_without_a_max_flow() {
    let facts = create_facts(HOUR_MS);
    for (values, expected) in [
        (&[100_300, 400_300, 400_400][..], (100, None, vec![Jump])),
        (&[100, 200, 300, 400, 90_400], (300, None, vec![Jump])),
        (&[3, 50_000, 50_000], (0, None, vec![Jump])),
        (&[50_000, 50_000, 53_000, 53_000], create_exact(3000)),
        (&[100, 101, 3101, 6101], create_exact(6001)),
        (&[1, 2, 202], create_exact(201)),
    ] {
        assert_eq!(evaluate_values(&facts, values), expected, "{values:?}");
    }
    let facts = facts.with_max_flow(100_000);
    assert_eq!(
        evaluate_values(&facts, &[100, 200, 90_200]),
        create_exact(90_100)
    );
}

#[test]
fn max_flow_exposes_jumps_and_bounds_exceptions() {
    let facts = create_facts(HOUR_MS).with_max_flow(100);
    assert_eq!(
        evaluate_values(&facts, &[500, 600, 701, 710]),
        (109, Some(210), vec![ExcessFlow])
    );
    assert_eq!(
        evaluate_values(&facts, &[900, 1000, 10, 30]),
        (120, Some(220), vec![Fall])
    );
    assert_eq!(
        evaluate_runs(&facts, &[(900, 1), (880, 48), (950, 1)]),
        create_exact(50)
    );
    assert_eq!(
        evaluate_runs(&facts, &[(9000, 1), (0, 48), (9500, 1)]),
        create_exact(500)
    );
}

#[test]
fn modulus_explains_only_a_rollover() {
    let facts = create_facts(HOUR_MS).with_modulus(1000);
    for values in [
        &[980, 990, 10, 20][..],
        &[980, 990, 0, 20],
        &[980, 300, 10, 20],
        &[980, 5, 995, 65535, 20],
    ] {
        assert_eq!(
            evaluate_values(&facts, values),
            create_exact(40),
            "{values:?}"
        );
    }
    assert_eq!(
        evaluate_values(&facts, &[980, 990, 0, 0]),
        (10, None, vec![Blank])
    );
    let silence = [(100, 1), (SILENT, 48), (300, 1)];
    assert_eq!(
        evaluate_runs(&facts, &silence),
        (200, None, vec![HiddenRollover])
    );
    assert_eq!(
        evaluate_runs(&facts.clone().with_max_flow(20), &silence),
        create_exact(200)
    );
    assert_eq!(
        evaluate_runs(&facts.with_max_flow(30), &silence),
        (200, Some(1470), vec![HiddenRollover])
    );
}

#[test]
fn daily_reset_is_exact_only_with_its_schedule_and_a_reading_at_that_time() {
    let (facts, runs) = (create_facts(HOUR_MS), [(0, 3), (500, 21)].repeat(3));
    assert_eq!(
        evaluate_runs(&facts, &runs),
        (0, None, vec![Blank, PossibleReset])
    );
    let facts = facts.with_daily_reset();
    // A pump can start after the last reading of an idle register.
    assert_eq!(
        evaluate_runs(&facts, &runs),
        (1500, None, vec![FlowBeforeReset])
    );
    // The reading at midnight shows the day's volume, or 0.
    assert_eq!(
        evaluate_runs(&facts, &[(0, 23), (10, 1), (20, 1), (30, 1)]),
        create_exact(50)
    );
    assert_eq!(
        evaluate_runs(&facts, &[(0, 23), (10, 1), (0, 1), (30, 1)]),
        (40, None, vec![FlowBeforeReset])
    );
}

#[test]
fn meter_change_joins_two_registers() {
    let create_facts = |values| CounterFacts {
        meter_changes: vec![MeterChange {
            at_ms: START_MS + HOUR_MS + 1,
            values,
        }],
        ..create_facts(HOUR_MS)
    };
    let stated = create_facts(Some((Decimal::new(1005, 0), Decimal::new(0, 0))));
    assert_eq!(
        evaluate_values(&stated, &[900, 1000, 0, 0, 30]),
        create_exact(135)
    );
    assert_eq!(
        evaluate_values(&create_facts(None), &[900, 1000, 10, 30]),
        (120, None, vec![ExceptionKind::MeterChange])
    );
}

#[test]
fn each_resolution_ends_an_exception() {
    let (facts, values) = (
        create_facts(HOUR_MS).with_max_flow(100),
        [500, 600, 900, 910],
    );
    let range_ms = || std::iter::once(START_MS + HOUR_MS..START_MS + 2 * HOUR_MS).collect();
    assert_eq!(
        evaluate_values(
            &CounterFacts {
                accepted_ms: range_ms(),
                ..facts.clone()
            },
            &values
        ),
        create_exact(410)
    );
    assert_eq!(
        evaluate_values(
            &CounterFacts {
                estimated_ms: range_ms(),
                ..facts.clone()
            },
            &values
        ),
        create_exact(110)
    );
    assert_eq!(
        evaluate_values(
            &CounterFacts {
                dropped_ms: range_ms(),
                ..facts
            },
            &[500, 7, 690]
        ),
        create_exact(190)
    );
}

#[test]
fn extreme_values_do_not_overflow() {
    let values = [1, i64::MAX, 1, i64::MAX, i64::MIN + 1, i64::MAX, 1];
    assert_eq!(
        evaluate_values(&create_facts(HOUR_MS), &values),
        create_exact(0)
    );
    let facts = create_facts(HOUR_MS)
        .with_max_flow(i64::MAX)
        .with_daily_reset();
    assert_eq!(evaluate_values(&facts, &values), create_exact(1));
}

#[test]
fn new_register_that_idles_at_zero_has_no_flow_meanwhile() {
    let facts = create_exchange_facts();
    let values = [1000].into_iter().chain([0; 34]).chain([37, 74]);
    let steps = list_steps(&facts, (START_MS..).step_by(HOUR_MS as usize).zip(values));
    assert_eq!(add_steps(&steps), create_exact(74));
    let first_flow = steps.iter().find(|step| step.volume > 0).unwrap();
    let start_ms = first_flow.from.timestamp_ms;
    assert_eq!(
        start_ms,
        START_MS + 34 * HOUR_MS,
        "flow is spread over readings of 0"
    );
}

#[test]
fn backflow_after_midnight_leaves_both_days_within_their_bounds() {
    let pumping = (0..=24).map(|hour| 500_000 + 1000 * hour);
    let values = pumping.chain([523_500; 72]);
    let readings = (START_MS..).step_by(HOUR_MS as usize).zip(values);
    let steps = list_steps(&create_facts(HOUR_MS).with_acceptance(), readings);
    assert_eq!(add_steps(&steps), create_exact(23_500));
    let midnight_ms = START_MS + DAY_MS;
    assert_eq!(
        compute_bounds(&steps, (0, midnight_ms), false),
        (22_500, Some(24_000))
    );
    assert_eq!(
        compute_bounds(&steps, (midnight_ms, u64::MAX), false),
        (-500, Some(1000))
    );
}

#[test]
fn register_that_jitters_at_zero_has_no_flow_while_it_idles() {
    let values = [1000, 0, 0, 1].into_iter().chain([0; 10]);
    let readings = (START_MS..).step_by(HOUR_MS as usize);
    let steps = list_steps(
        &create_exchange_facts(),
        readings.zip(values.chain([6000; 72])),
    );
    let (minimum, _) = compute_bounds(
        &steps,
        (START_MS + 4 * HOUR_MS, START_MS + 13 * HOUR_MS),
        false,
    );
    assert_eq!(minimum, 0, "flow is spread over readings of 0");
}

/// Returns the facts of a register that is exchanged after its first reading, at 1000, for one at 0.
fn create_exchange_facts() -> CounterFacts {
    CounterFacts {
        meter_changes: vec![MeterChange {
            at_ms: START_MS + 1,
            values: Some((Decimal::new(1000, 0), Decimal::new(0, 0))),
        }],
        ..create_facts(HOUR_MS)
    }
}

#[test]
fn zeros_after_the_first_flow_of_a_new_register_are_blank() {
    let runs = [(1000, 1), (0, 2), (10, 1), (20, 1), (0, 200), (5000, 1)];
    assert_eq!(
        evaluate_runs(&create_exchange_facts(), &runs),
        (0, None, vec![Unstable])
    );
}

#[test]
fn spike_on_a_register_at_zero_adds_no_volume() {
    for (before_count, after_count, expected) in [
        (0, 200, (0, None, vec![Unstable])),
        (200, 0, create_exact(37)),
        (200, 3, (0, None, vec![Unstable])),
        (200, 200, (0, None, vec![Unstable])),
    ] {
        let runs = [
            (1000, 1),
            (0, before_count),
            (9000, 2),
            (0, after_count),
            (37, 1),
        ];
        assert_eq!(
            evaluate_runs(&create_exchange_facts(), &runs),
            expected,
            "{runs:?}"
        );
    }
    assert_eq!(
        evaluate_values(&create_facts(HOUR_MS), &[0, 0, 9000, 0, 9000, 37, 74]),
        (37, None, vec![Blank])
    );
}

#[test]
fn recurring_spikes_on_a_register_at_zero_add_no_volume() {
    for (facts, first, zero_count) in [
        (create_exchange_facts(), 65_535, 20),
        (create_exchange_facts(), 9000, 30),
        (create_facts(HOUR_MS), 9000, 30),
    ] {
        let mut runs = vec![
            (1000, usize::from(!facts.meter_changes.is_empty())),
            (0, 30),
            (first, 1),
        ];
        runs.extend([(0, zero_count), (65_535, 1)].repeat(3));
        runs.push((0, 120));
        let (minimum, maximum, _) = evaluate_runs(&facts, &runs);
        assert_eq!((minimum, maximum), (0, None), "{runs:?}");
    }
}

#[test]
fn first_run_that_is_taken_for_a_spike_is_an_exception() {
    for zero_count in [0, 30] {
        let runs = [
            (1000, 1),
            (0, zero_count),
            (600, 10),
            (SILENT, 100),
            (0, 30),
            (600, 50),
        ];
        let (minimum, _, kinds) = evaluate_runs(&create_exchange_facts(), &runs);
        assert_eq!((minimum, kinds), (0, vec![Unstable]));
    }
}

#[test]
fn blank_reading_across_a_silence_hides_no_glitch() {
    for middle in [
        [99_999_999, SILENT, 0],
        [99_999_999, SILENT, -9999],
        [0, SILENT, 7],
    ] {
        let runs = [
            (500_000, 30),
            (502_900, 5),
            (middle[0], 1),
            (middle[1], 80),
            (middle[2], 2),
            (502_900, 50),
        ];
        let (minimum, maximum, _) = evaluate_runs(&create_facts(HOUR_MS), &runs);
        assert!(
            minimum == 2900 && maximum.is_none_or(|it| it == 2900),
            "{minimum}: {runs:?}"
        );
    }
}

#[test]
fn brief_dropout_after_the_first_flow_is_bridged() {
    let values = [1000, 0, 10, 20, 30, 0, 50];
    assert_eq!(
        evaluate_values(&create_exchange_facts(), &values),
        create_exact(50)
    );
}

#[test]
fn register_stays_at_zero_after_its_reset_schedule() {
    let mut facts = create_facts(HOUR_MS).with_daily_reset();
    facts.reset_schedules[0].0.end = START_MS + 2 * HOUR_MS;
    assert_eq!(
        evaluate_runs(&facts, &[(0, 200), (37, 1)]),
        create_exact(37)
    );
}

#[test]
fn only_a_glitch_within_20_times_the_flow_can_be_backflow() {
    let compute_day_bounds = |facts: &CounterFacts, spike: i64| {
        let values = (0..110).map(|hour| 500_000 + 100 * hour + spike * i64::from(hour == 24));
        let steps = list_steps(facts, (START_MS..).step_by(HOUR_MS as usize).zip(values));
        compute_bounds(&steps, (START_MS, START_MS + DAY_MS), false)
    };
    let facts = create_facts(HOUR_MS);
    assert_eq!(compute_day_bounds(&facts, 400_000), (2300, None));
    let facts = facts.with_acceptance();
    assert_eq!(compute_day_bounds(&facts, 400_000), (2300, Some(2500)));
    assert_eq!(compute_day_bounds(&facts, 4101), (2300, Some(2500)));
    assert_eq!(compute_day_bounds(&facts, 4100), (-1700, Some(6500)));
    // A signed maximum flow replaces the factor.
    let facts = facts.with_max_flow(10_000);
    assert_eq!(compute_day_bounds(&facts, 4101), (-1701, Some(6501)));
}

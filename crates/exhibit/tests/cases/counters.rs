//! Exhibits of counters, in the present version and in those whose rules were corrected.

mod bounds;
mod loggers;

use std::path::Path;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::{CounterEffect, FieldValue, Quantity, SeriesEffect};
use pastnet_protocol::Decimal;
use pastnet_verify::totals::TotalKind;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::CaseWriter;
use super::builder::*;
use super::gauge::{Gauge, parse_decimal};
use super::sites::{HOUR_MS, NEW_SENSOR, OLD_SENSOR, Season};

const CORRECTED_TOTAL: &str = "under a corrected rule, the total of site \"weir\" changes";
const RANDOM_CASE_COUNT: u64 = 60;
const NEW_REGISTER_CASE_COUNT: u64 = 20;

/// A name, the modulus, the hourly values, the hour and values of a meter change, the total, and
/// whether versions 4 and 5 have that total too.
type CounterCase = (
    &'static str,
    &'static str,
    &'static [i64],
    Option<(f64, i64, i64)>,
    &'static str,
    [bool; 2],
);

#[rustfmt::skip]
const COUNTERS: [CounterCase; 12] = [
    ("first-zero", "", &[0, 81010, 81020, 81030], None, " 20.000000 m3 (coverage 0.027778), a lower bound with 1 exceptions", [false, true]),
    ("disconnected", "", &[0, 0, 0], None, " 0.000000 m3 (coverage 0.000000), a lower bound", [true, true]),
    ("lasting-jump", "", &[81010, 81010, 100_000, 100_000], None, " 18990.000000 m3", [true, false]),
    ("jump", "", &[1000, 1001, 900_000, 900_001, 1004, 1005], None, " 5.000000 m3 (coverage 0.069444), a lower bound with a possible restart", [false, false]),
    ("wrapped-jump", "1000000", &[1000, 1001, 900_000, 900_001, 1004, 1005], None, " 5.000000 m3 (coverage 0.069444), a lower bound with a possible restart", [false, false]),
    ("restart", "", &[700_000, 700_001, 0, 1, 700_004, 700_005], None, " 5.000000 m3 (coverage 0.069444), a lower bound with a possible restart", [false, true]),
    ("fast-rollovers", "65536", &[60_000, 21_464, 48_464, 9928, 36_928], None, " 108000.000000 m3", [false, true]),
    ("rollover-through-zero", "1000", &[970, 980, 990, 0, 10, 10], None, " 40.000000 m3 (coverage 0.069444), a lower bound with a possible restart", [true, true]),
    ("reset", "", &[100, 120, 5, 15, 25], None, " 40.000000 m3 (coverage 0.041667), a lower bound", [true, true]),
    ("new-register", "", &[0, 0, 10, 20, 30], Some((0.0, 0, 0)), " 30.000000 m3", [true, true]),
    ("exchange", "", &[81240, 81250, 10, 20], Some((2.0, 81250, 0)), " 30.000000 m3", [true, true]),
    ("late-change", "", &[81240, 81250, 10, 20], Some((3.0, 81250, 0)), " 30.000000 m3", [false, true]),
];

/// Writes the exhibit of `gauge` in the earlier `version`, as its maker can.
pub fn write_earlier_exhibit(directory: &Path, gauge: &Gauge, version: u32) {
    let root = gauge.write(directory).root_fingerprint;
    replace_text(
        directory,
        "exhibit.json",
        r#""version": 7"#,
        &format!(r#""version": {version}"#),
    );
    rederive_exhibit(directory, root).unwrap();
}

pub fn create_quantity(value: i64, unit: &str) -> Quantity {
    Quantity {
        value: Decimal::new(value, 0),
        unit: unit.to_owned(),
    }
}

/// Returns a register with a reading at each of `hour_count` hours at which `get_value` has one.
pub fn create_hourly_gauge(
    history: History,
    modulus: &str,
    hour_count: u64,
    get_value: impl FnMut(u64) -> Option<i64>,
) -> Gauge {
    let mut gauge = Gauge::with_register(history, modulus, &[]);
    gauge.values = Vec::from_iter(
        (0..hour_count)
            .map(get_value)
            .map(|value| Some(Decimal::new(value?, 0))),
    );
    gauge.as_of_ms = START_MS + hour_count * HOUR_MS;
    gauge.to_ms = gauge.as_of_ms + 5 * DAY_MS;
    gauge
}

/// A register that gains 10 m3 an hour, at most 20, and jumps by 5,000 at the hours 10, 30, 50 and 60.
/// The first jump is accepted, the second has an estimate, and the reading of hour 70 is dropped.
pub fn create_annotated_gauge(history: History) -> Gauge {
    let mut gauge = create_hourly_gauge(history, "", 73, |hour| {
        let jump_count = [10, 30, 50, 60].iter().filter(|it| **it <= hour).count() as i64;
        Some(1000 + 10 * hour as i64 + 5000 * jump_count)
    });
    for (hours, effect) in [
        (
            0.0..f64::MAX,
            CounterEffect::MaxFlow(create_quantity(20, "m3/h")),
        ),
        (9.0..10.0, CounterEffect::Accept),
        (
            29.0..30.0,
            CounterEffect::Estimate(create_quantity(12_000, "l")),
        ),
        (70.0..71.0, CounterEffect::Drop),
    ] {
        gauge.add_record(hours, SeriesEffect::Counter(effect));
    }
    gauge
}

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    for (name, modulus, values, change, total, has_same_total) in COUNTERS {
        let mut gauge = Gauge::with_register(cases.history.clone(), modulus, values);
        if let Some((hour, last, first)) = change {
            gauge.add_meter_change(hour, last, first);
        }
        add_gauge(cases, name, (0, total), &gauge);
        for (version, is_same) in (4..).zip(has_same_total) {
            let expected = if is_same {
                (0, "Totals of")
            } else {
                (3, CORRECTED_TOTAL)
            };
            cases.add_case(
                &format!("counter-{name}-version-{version}"),
                expected,
                |directory, _| {
                    write_earlier_exhibit(directory, &gauge, version);
                    None
                },
            );
        }
    }
    let expected = " 5690.000000 m3 (coverage 0.958333), a lower bound with 2 exceptions and the upper bound \
                    21260.000000 m3, which later readings can change (the volume is at least 5150.000000 m3), \
                    and an estimated 12.000000 m3 apart, or 20720.000000 m3 without annotations";
    add_gauge(
        cases,
        "annotated",
        (0, expected),
        &create_annotated_gauge(cases.history.clone()),
    );

    let mut gauge = Gauge::with_register(cases.history.clone(), "", &[100, 101, 103, 110]);
    gauge.interval_ms = 0;
    add_gauge(cases, "equal-timestamps", (0, " 10.000000 m3"), &gauge);
    let mut gauge = Gauge::with_register(cases.history.clone(), "", &[1000, 1010, 1020, 1030]);
    gauge.add_record(2.0..f64::MAX, SeriesEffect::Offset(parse_decimal("5")));
    add_gauge(cases, "offset", (0, " 20.000000 m3"), &gauge);

    let mut gauge = create_hourly_gauge(cases.history.clone(), "", 73, |hour| {
        Some(81_000 + 10 * hour as i64)
    });
    for (from_ms, unit) in [(0, "pulses"), (START_MS + 6 * HOUR_MS, "m3")] {
        amend_sensor(
            &mut gauge.cell,
            SENSOR,
            Some(from_ms),
            FieldValue::Unit(0, unit.to_owned()),
        );
    }
    gauge.totals.boundaries_ms = vec![START_MS + 47 * HOUR_MS, END_MS - HOUR_MS];
    add_gauge(cases, "other-unit-in-margin", (0, " 240.000000 m3"), &gauge);
    // An idle logger shows garbage for 14 hours of each night from hour 24 to hour 120.
    for garbage in [3, 65_535] {
        let mut gauge = create_hourly_gauge(cases.history.clone(), "", 200, |hour| {
            let is_night = (24..120).contains(&hour) && hour % 24 < 14;
            Some(if is_night { garbage } else { 5000 })
        });
        gauge.totals.boundaries_ms = vec![START_MS, START_MS + 150 * HOUR_MS];
        add_gauge(
            cases,
            &format!("unstable-{garbage}"),
            (0, " 0.000000 m3 (coverage"),
            &gauge,
        );
    }
    // 10 m3 pass in each hour, and each night has two false values.
    for (name, modulus) in [("two-values", ""), ("two-values-and-modulus", "1000000")] {
        let mut gauge = create_hourly_gauge(cases.history.clone(), modulus, 300, |hour| {
            Some(match hour % 24 {
                0..12 if (48..216).contains(&hour) => 999_999,
                12..18 if (48..216).contains(&hour) => 3,
                _ => 5000 + 10 * hour as i64,
            })
        });
        gauge.totals.boundaries_ms = Vec::from_iter((0..290).map(|it| START_MS + it * HOUR_MS));
        add_gauge(cases, name, (0, "no upper bound"), &gauge);
    }
    // The register is exchanged at hour 1.5, and then reads 0 until 37 m3 pass in hour 34.
    let mut gauge = create_hourly_gauge(cases.history.clone(), "", 73, |hour| match hour {
        ..2 => Some(1000),
        2..35 => Some(0),
        _ => Some(37),
    });
    gauge.add_meter_change(1.5, 1000, 0);
    gauge.totals.boundaries_ms = vec![START_MS, START_MS + 34 * HOUR_MS];
    add_gauge(
        cases,
        "idle-at-zero",
        (0, " 0.000000 m3 (coverage 1.000000)"),
        &gauge,
    );
    add_margin_cases(cases);
    add_logger_cases(cases);
    bounds::add_cases(cases);
    loggers::add_cases(cases);
    for seed in 0..RANDOM_CASE_COUNT {
        let gauge = generate_gauge(cases.history.clone(), &mut ChaCha8Rng::seed_from_u64(seed));
        add_gauge(cases, &format!("random-{seed}"), (0, "Totals of"), &gauge);
    }
    for seed in 0..NEW_REGISTER_CASE_COUNT {
        let gauge =
            generate_new_register(cases.history.clone(), &mut ChaCha8Rng::seed_from_u64(seed));
        add_gauge(
            cases,
            &format!("new-register-{seed}"),
            (0, "Totals of"),
            &gauge,
        );
    }
}

fn add_gauge(cases: &mut CaseWriter<'_>, name: &str, expected: (u8, &'static str), gauge: &Gauge) {
    cases.add_case(&format!("counter-{name}"), expected, |directory, _| {
        gauge.write(directory);
        None
    });
}

/// A register gains 10 m3 an hour. Its old logger ends at hour 24, and the new one starts at hour 28
/// with a dropout.
fn add_logger_cases(cases: &mut CaseWriter<'_>) {
    for (name, text, old_end_hour, expected) in [
        (
            "same-register",
            "yes",
            25,
            " 575.000000 m3 (coverage 0.815603)",
        ),
        (
            "same-register-overlap",
            "yes",
            33,
            " 575.000000 m3 (coverage 0.815603)",
        ),
        (
            "other-register",
            "no",
            25,
            " 525.000000 m3 (coverage 0.744681), a lower bound with 1 exceptions",
        ),
    ] {
        cases.add_case(
            &format!("counter-{name}"),
            (0, expected),
            |directory, history| {
                let mut season = Season::new(history);
                for sensor in [OLD_SENSOR, NEW_SENSOR] {
                    for value in [
                        FieldValue::Unit(0, "m3".to_owned()),
                        FieldValue::Attribute("same register".to_owned(), text.to_owned()),
                    ] {
                        amend_sensor(&mut season.cell, sensor, Some(0), value);
                    }
                }
                season.header.totals.as_mut().unwrap().kind = TotalKind::Counter;
                season.pages = Vec::from_iter(
                    [(NEW_SENSOR, 28..59), (OLD_SENSOR, 0..old_end_hour)].map(|(sensor, hours)| {
                        let readings = Vec::from_iter(hours.map(|hour: u32| {
                            let value = if (sensor, hour) == (NEW_SENSOR, 28) {
                                0
                            } else {
                                1000 + 10 * hour
                            };
                            TestReading::at_time(hour, START_MS + u64::from(hour) * HOUR_MS)
                                .with_values(&[Some(Decimal::new(value.into(), 0))])
                        }));
                        let range = SensorRange {
                            sensor,
                            from_ms: START_MS - 4 * DAY_MS,
                            to_ms: END_MS + 4 * DAY_MS,
                        };
                        create_sensor_page(&season.cell, range, END_MS, &readings, &[])
                    }),
                );
                season.write(directory).unwrap();
                None
            },
        );
    }
}

/// The maker chooses where the evidence ends.
fn add_margin_cases(cases: &mut CaseWriter<'_>) {
    let gauge = Gauge {
        to_ms: END_MS,
        ..Gauge::with_register(cases.history.clone(), "", &[100, 110, 120])
    };
    add_gauge(
        cases,
        "without-margin",
        (3, "the total depends on the readings of counter \"gauge\""),
        &gauge,
    );

    // 2,400 m3 pass in a silence from hour 48 to hour 288.
    let mut gauge = create_hourly_gauge(cases.history.clone(), "", 400, |hour| {
        (!(49..288).contains(&hour)).then_some(1000 + 2400 * i64::from(hour > 48))
    });
    add_gauge(
        cases,
        "long-silence",
        (
            0,
            " 0.000000 m3 (coverage 0.666667), a lower bound with 1 exceptions and the upper bound 2400.000000 m3",
        ),
        &gauge,
    );
    gauge.values.truncate(200);
    gauge.to_ms = START_MS + 200 * HOUR_MS;
    add_gauge(
        cases,
        "cut-in-silence",
        (3, "depends on readings outside the evidence"),
        &gauge,
    );

    // Version 4 has a margin of one day.
    for (name, last_value, expected) in [
        ("right", 81_300, (0, " 300.000000 m3")),
        ("wrong", 81_000, (3, "cannot be confirmed")),
    ] {
        let mut gauge = create_hourly_gauge(cases.history.clone(), "", 94, |hour| match hour {
            ..=70 => Some(81_000),
            71..80 => Some(81_300),
            _ => Some(last_value),
        });
        (gauge.to_ms, gauge.as_of_ms) = (START_MS + 98 * HOUR_MS, START_MS + 121 * HOUR_MS);
        cases.add_case(
            &format!("counter-short-margin-{name}-version-4"),
            expected,
            |directory, _| {
                write_earlier_exhibit(directory, &gauge, 4);
                None
            },
        );
    }
}

/// Returns a register that is exchanged for one at 0 up to three times, and idles for days. Its faults are
/// spikes, impossible values, disconnections and silences.
pub fn generate_new_register(history: History, random: &mut ChaCha8Rng) -> Gauge {
    const HOUR_COUNT: u64 = 720;
    let modulus = ["", "100000"].choose(random).unwrap();
    let change_hours = [0; 3].map(|_| random.random_range(0..4) * random.random_range(0..200));
    let (mut register, mut changes, mut idle_end) = (0, Vec::new(), 0);
    let (mut fault, mut fault_end) = (None, 0);
    let mut gauge = create_hourly_gauge(history, modulus, HOUR_COUNT, |hour| {
        if change_hours.contains(&hour) {
            changes.push((hour as f64, std::mem::take(&mut register)));
            idle_end = hour + random.random_range(1..400);
        }
        register += 7 * i64::from(hour >= idle_end && random.random());
        if hour >= fault_end && random.random_ratio(1, 60) {
            fault = *[None, Some(0), Some(-9999), Some(9000), Some(99_999)]
                .choose(random)
                .unwrap();
            fault_end = hour + [1, 1, 2, 5, 23, 26, 130].choose(random).unwrap();
        }
        if hour < fault_end {
            fault
        } else {
            Some(register)
        }
    });
    for (hour, last) in changes {
        gauge.add_meter_change(hour, last, 0);
    }
    let hours = (random.random_range(0..400)..).step_by(9).take(30);
    gauge.totals.boundaries_ms = Vec::from_iter(hours.map(|hour: u64| START_MS + hour * HOUR_MS));
    gauge
}

/// Returns a register with any mix of faults and annotations, on which the verifiers must agree.
pub fn generate_gauge(history: History, random: &mut ChaCha8Rng) -> Gauge {
    const HOUR_COUNT: u64 = 480;
    let modulus = *[0, 0, 1000, 100_000].choose(random).unwrap();
    let has_resets = random.random_ratio(1, 4);
    let (mut register, mut flow) = (*[0, 500, 98_000].choose(random).unwrap(), 0);
    let (mut fault, mut fault_end) = (0, 0);
    let mut gauge = create_hourly_gauge(history, &modulus.to_string(), HOUR_COUNT, |hour| {
        if random.random_ratio(1, 6) {
            flow = *[0, 0, 0, 7, 40, -1].choose(random).unwrap();
        }
        let is_reset = (has_resets && hour % 24 == 0) || random.random_ratio(1, 400);
        register = if is_reset { 0 } else { register + flow };
        if hour >= fault_end && random.random_ratio(1, 10) {
            fault = random.random_range(0..6);
            fault_end = hour + [1, 1, 1, 2, 5, 23, 24, 25, 26, 130].choose(random).unwrap();
        }
        let value = match fault {
            _ if hour >= fault_end => register,
            0 => return None,
            1 => 0,
            2 => register / 3,
            3 => register + 5300,
            _ => register + random.random_range(-2..=2),
        };
        Some(if modulus > 0 { value % modulus } else { value })
    });
    let first_hour = random.random_range(0..200);
    gauge.totals.boundaries_ms = Vec::from_iter(
        (first_hour..first_hour + 270)
            .step_by(9)
            .map(|hour| START_MS + hour * HOUR_MS + 1000),
    );
    if has_resets && random.random() {
        let minute = (START_MS / 60_000 + random.random_range(0..2) * 1410) % 1440;
        let schedule = format!("daily {:02}:{:02}+00:00", minute / 60, minute % 60);
        gauge.add_record(
            0.0..f64::MAX,
            SeriesEffect::Counter(CounterEffect::ResetSchedule(schedule.parse().unwrap())),
        );
    }
    for _ in 0..random.random_range(0..8) {
        let start = random.random_range(0..2 * HOUR_COUNT) as f64 / 2.0;
        let hours = start..start + f64::from(random.random_range(1..60));
        let (hours, effect) = match random.random_range(0..8) {
            0 | 1 => (
                start / 20.0..f64::MAX,
                CounterEffect::MaxFlow(create_quantity(random.random_range(100..400), "gpm")),
            ),
            2 => (hours, CounterEffect::Accept),
            3 => (hours, CounterEffect::Drop),
            4 => (
                hours,
                CounterEffect::Estimate(create_quantity(7, "acre-in")),
            ),
            5 => {
                let text = ["weekly friday 23:00-07:00", "monthly 12 06:30+05:30"]
                    .choose(random)
                    .unwrap();
                (
                    start..f64::MAX,
                    CounterEffect::ResetSchedule(text.parse().unwrap()),
                )
            }
            6 => {
                gauge.add_meter_change(
                    start,
                    random.random_range(0..1000),
                    random.random_range(0..2),
                );
                continue;
            }
            _ => {
                gauge.add_record(hours, SeriesEffect::Exclude);
                continue;
            }
        };
        gauge.add_record(hours, SeriesEffect::Counter(effect));
    }
    gauge
}

//! Exhibits whose rows, totals or coverage differ between versions 4 and 5, in both versions.

use std::path::Path;

use pastnet_evidence::test_support::*;
use pastnet_evidence::{Curve, FieldValue, SeriesEffect};
use pastnet_protocol::Decimal;

use super::CaseWriter;
use super::builder::*;
use super::gauge::{Gauge, create_points, create_rating, parse_decimal};
use super::sites::HOUR_MS;

const CORRECTED_TOTAL: &str = "under a corrected rule, the total of site \"weir\" changes";
const CORRECTED_ROWS: &str = "under a corrected rule, the derived rows of sensor \"gauge\" change";

/// A name, the modulus, the hourly values, the hour and values of a meter change, and the total.
type CounterCase = (
    &'static str,
    &'static str,
    &'static [i64],
    Option<(f64, i64, i64)>,
    &'static str,
);

#[rustfmt::skip]
const CORRECTED_COUNTERS: [CounterCase; 26] = [
    ("first-zero", "", &[0, 81010, 81020, 81030], None, " 20.000000 m3"),
    ("stepped-start", "", &[0, 40505, 81010, 81010], None, " 0.000000 m3"),
    ("stepped-return", "", &[81010, 0, 0, 27000, 54000, 81010, 81020], None, " 10.000000 m3"),
    ("paused-return", "", &[0, 0, 27000, 27000, 54000, 54000, 81010, 81010], None, " 0.000000 m3"),
    ("wrapped-return", "1000000", &[900_000, 900_000, 0, 0, 300_000, 600_000, 900_000, 900_000], None, " 0.000000 m3"),
    ("low-return", "", &[81011, 0, 0, 40505, 81010, 81010], None, " 0.000000 m3"),
    ("jump-of-few-intervals", "", &[81000, 81040, 81080, 81420, 81460, 81200, 81240], None, " 120.000000 m3"),
    ("lasting-jump", "", &[81010, 81010, 100_000, 100_000], None, " 0.000000 m3"),
    ("jump-before-silence", "", &[81_000, 81_000, 81_500, 81_500, 81_501], None, " 1.000000 m3"),
    ("jump", "", &[1000, 1001, 900_000, 900_001, 1004, 1005], None, " 2.000000 m3"),
    ("small-jump", "", &[500_000, 500_001, 505_000, 505_001, 500_004, 500_005], None, " 2.000000 m3"),
    ("wrapped-jump", "1000000", &[1000, 1001, 900_000, 900_001, 1004, 1005], None, " 2.000000 m3"),
    ("idle-wrapped-jump", "1000000", &[1000, 1000, 900_000, 900_000, 1000, 1000], None, " 0.000000 m3"),
    ("two-jumps", "", &[500_000, 900_000, 900_000, 500_000, 500_000, 901_000, 901_000, 500_000], None, " 0.000000 m3"),
    ("return-beside-spike", "", &[0, 500_000, 500_000, 500_000, 900_000], None, " 0.000000 m3"),
    ("restart", "", &[700_000, 700_001, 0, 1, 700_004, 700_005], None, " 5.000000 m3"),
    ("wrapped-restart", "1000000", &[700_000, 700_001, 0, 1, 700_004, 700_005], None, " 5.000000 m3"),
    ("unstated-exchange", "", &[500_000, 500_010, 600_000, 600_010], None, " 20.000000 m3"),
    ("disconnected", "", &[0, 0, 0], None, " none (coverage 0)"),
    ("fast-rollovers", "65536", &[60_000, 21_464, 48_464, 9928, 36_928], None, " 108000.000000 m3"),
    ("change-of-other-meter", "", &[5000, 5010, 5020, 5030], Some((2.0, 81250, 0)), " 20.000000 m3"),
    ("early-change", "", &[81240, 81250, 10, 20], Some((1.0, 81250, 0)), " 30.000000 m3"),
    ("late-change", "", &[81240, 81250, 10, 20], Some((3.0, 81250, 0)), " 30.000000 m3"),
    ("early-upward-change", "", &[80_000, 80_010, 81_000, 81_010], Some((1.0, 80_010, 80_990)), " 30.000000 m3"),
    ("mistyped-last", "", &[81240, 81250, 10, 20], Some((2.0, 812_500, 0)), " 20.000000 m3"),
    ("dropout-before-change", "", &[81240, 81250, 0, 10, 20], Some((3.0, 81250, 0)), " 30.000000 m3"),
];

/// The readings of the following day show that the batch is no glitch.
const BATCH_VALUES: [i64; 27] = {
    let mut values = [81_501; _];
    [values[0], values[1], values[2], values[3]] = [81_000, 81_000, 81_500, 81_500];
    values
};

#[rustfmt::skip]
const UNAFFECTED_COUNTERS: [CounterCase; 7] = [
    ("batches", "", &BATCH_VALUES, None, " 501.000000 m3"),
    ("new-register", "", &[0, 0, 10, 20, 30], Some((0.0, 0, 0)), " 30.000000 m3"),
    ("isolated-rollover", "1000000", &[999_990, 5], None, " 15.000000 m3"),
    ("short-registers", "", &[100, 130, 5, 12], Some((2.0, 131, 2)), " 41.000000 m3"),
    ("rollover-through-zero", "1000", &[970, 980, 990, 0, 10, 10, 10, 10], None, " 40.000000 m3"),
    ("reset", "", &[100, 120, 5, 15, 25], None, " 40.000000 m3"),
    ("exchange", "", &[81240, 81250, 10, 20], Some((2.0, 81250, 0)), " 30.000000 m3"),
];

impl CaseWriter<'_> {
    /// Adds the exhibit of the gauge that `create` returns, in version 5 and in version 4.
    fn add_both_versions(
        &mut self,
        name: &str,
        [expected, expected_in_version_4]: [(u8, &'static str); 2],
        create: impl Fn(History) -> Gauge,
    ) {
        self.add_case(name, expected, |directory, history| {
            create(history).write(directory);
            None
        });
        self.add_case(
            &format!("{name}-version-4"),
            expected_in_version_4,
            |directory, history| {
                convert_to_version_4(directory, create(history).write(directory).root_fingerprint);
                None
            },
        );
    }
}

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    add_counter_cases(cases);
    add_rating_cases(cases);
}

fn add_counter_cases(cases: &mut CaseWriter<'_>) {
    let corrected = CORRECTED_COUNTERS.map(|case| (case, (3, CORRECTED_TOTAL)));
    let unaffected = UNAFFECTED_COUNTERS.map(|case| (case, (0, case.4)));
    for ((name, modulus, values, change, total), earlier) in corrected.into_iter().chain(unaffected)
    {
        cases.add_both_versions(
            &format!("counter-{name}"),
            [(0, total), earlier],
            |history| {
                let mut gauge = Gauge::with_register(history, modulus, values);
                if let Some((hour, last, first)) = change {
                    gauge.add_meter_change(hour, last, first);
                }
                gauge
            },
        );
    }
    let expect_total = |total| [(0, total), (3, CORRECTED_TOTAL)];
    cases.add_both_versions(
        "counter-equal-timestamps",
        expect_total(" 10.000000 m3"),
        |history| Gauge {
            interval_ms: 0,
            ..Gauge::with_register(history, "", &[100, 101, 103, 110])
        },
    );
    cases.add_both_versions("counter-offset", expect_total(" 20.000000 m3"), |history| {
        let mut gauge = Gauge::with_register(history, "", &[1000, 1010, 1020, 1030]);
        gauge.add_record(2.0..f64::MAX, SeriesEffect::Offset(parse_decimal("5")));
        gauge
    });
    // The range starts more than a margin after the fall.
    cases.add_both_versions(
        "counter-long-dropout",
        expect_total(" 20.000000 m3"),
        |history| {
            let values = [&[81010][..], &[0; 60], &[81080, 81090, 81100]].concat();
            let mut gauge = Gauge::with_register(history, "", &values);
            gauge.totals.boundaries_ms = vec![START_MS + 48 * HOUR_MS, END_MS];
            gauge
        },
    );
    let notice = "a corrected rule does not confirm the total without annotations";
    cases.add_case(
        "counter-excluded-jump-version-4",
        (0, notice),
        |directory, history| {
            let values =
                Vec::from_iter((0..=72).map(|hour| 81_000 + 50_000 * i64::from(hour / 2 == 15)));
            let mut gauge = Gauge::with_register(history, "", &values);
            gauge.add_record(29.5..31.5, SeriesEffect::Exclude);
            convert_to_version_4(directory, gauge.write(directory).root_fingerprint);
            None
        },
    );
    add_pump_cases(cases);
    add_alternate_day_cases(cases);
    add_glitch_cases(cases);
    add_five_day_cases(cases);
    add_short_margin_cases(cases);
    cases.add_case(
        "counter-other-unit-in-margin",
        (0, " 240.000000 m3"),
        |directory, history| {
            let values = Vec::from_iter((0..=72).map(|hour| 81_000 + 10 * hour));
            let mut gauge = Gauge::with_register(history, "", &values);
            for (from_ms, unit) in [(0, "pulses"), (START_MS + 6 * HOUR_MS, "m3")] {
                let value = FieldValue::Unit(0, unit.to_owned());
                amend_sensor(&mut gauge.cell, SENSOR, Some(from_ms), value);
            }
            gauge.totals.boundaries_ms = vec![START_MS + 47 * HOUR_MS, END_MS - HOUR_MS];
            gauge.write(directory);
            None
        },
    );
    let expected = (3, "the total depends on the readings of counter \"gauge\"");
    cases.add_both_versions("counter-without-margin", [expected; 2], |history| Gauge {
        to_ms: END_MS,
        ..Gauge::with_register(history, "", &[100, 110, 120])
    });
}

/// A pump runs from 06:00 on every second day.
fn add_alternate_day_cases(cases: &mut CaseWriter<'_>) {
    let compute_run = |hour: i64, hour_count: i64| (hour % 48 - 6).clamp(0, hour_count);
    let registers: [(_, _, _, &dyn Fn(i64) -> i64); 2] = [
        (
            "pump-across-rollover",
            "100000",
            " 1600.000000 m3",
            &|hour| (99_500 + 400 * (hour / 48 * 2 + compute_run(hour, 2))) % 100_000,
        ),
        // The run of the first day has no earlier reset, and is a gap.
        (
            "daily-reset-with-idle-days",
            "",
            " 1200.000000 m3",
            &|hour| 100 * compute_run(hour, 12) * i64::from(hour % 48 < 24),
        ),
    ];
    for (name, modulus, total, get_value) in registers {
        let values = Vec::from_iter((0..=120).map(get_value));
        cases.add_case(
            &format!("counter-{name}"),
            (0, total),
            |directory, history| {
                let mut gauge = Gauge::with_register(history, modulus, &values);
                gauge.as_of_ms = START_MS + 121 * HOUR_MS;
                gauge.write(directory);
                None
            },
        );
    }
}

/// A pump runs from 06:00 on each of three days.
fn add_pump_cases(cases: &mut CaseWriter<'_>) {
    let compute_run = |hour: i64, hour_count: i64| (hour % 24 - 6).clamp(0, hour_count);
    let accumulate = |hour: i64, count: i64| hour / 24 * count + compute_run(hour, count);
    let registers: [(_, _, &dyn Fn(i64) -> i64); 3] = [
        ("backflow", " 1498.000000 m3", &|hour| {
            81_010 + 500 * accumulate(hour, 1) - (hour + 16) / 24
        }),
        ("leak", " 4872.000000 m3", &|hour| {
            2000 + hour + 400 * accumulate(hour, 4)
        }),
        ("daily-reset", " 900.000000 m3", &|hour| {
            100 * compute_run(hour, 3)
        }),
    ];
    for (name, total, get_value) in registers {
        let values = Vec::from_iter((0..=72).map(get_value));
        cases.add_case(
            &format!("counter-{name}"),
            (0, total),
            |directory, history| {
                Gauge::with_register(history, "", &values).write(directory);
                None
            },
        );
    }
}

/// A name, the modulus, the value at each hour if it has a reading, and the expected text.
type HistoryCase = (
    &'static str,
    &'static str,
    fn(i64) -> Option<i64>,
    &'static str,
);

/// Returns the volume until `hour` of a pump that adds 100 m3 from 06:00 to 07:00 of every
/// `period_hours` hours.
fn compute_pumped_volume(hour: i64, period_hours: i64) -> i64 {
    100 * (hour / period_hours + i64::from(hour % period_hours > 6))
}

/// Returns the volume until `hour` of a pump that adds `hourly_volume` from 06:00 to 12:00 of each day.
fn compute_run_volume(hour: i64, hourly_volume: i64) -> i64 {
    hourly_volume * (hour / 24 * 6 + (hour % 24 - 6).clamp(0, 6))
}

#[rustfmt::skip]
const FIVE_DAY_CASES: [HistoryCase; 20] = [
    // Of 120 hours, the silence and the fall are gaps.
    ("four-high-readings-after-silence", "",
     |hour| (!(41..100).contains(&hour)).then(|| 50_000 + 100 * hour + 8000 * i64::from((100..104).contains(&hour))),
     " 5900.000000 m3"),
    ("jump-of-thirty-hours", "", |hour| Some(81_000 + 900 * i64::from((30..60).contains(&hour))), " 0.000000 m3"),
    ("jump-before-four-silent-days", "",
     |hour| (!(14..110).contains(&hour)).then(|| 81_000 + 4000 * i64::from((10..14).contains(&hour))),
     " 0.000000 m3"),
    ("return-after-four-silent-days", "",
     |hour| (!(4..100).contains(&hour)).then(|| 81_000 - 4000 * i64::from((100..104).contains(&hour))),
     " 0.000000 m3"),
    ("runs-from-unstated-zero", "", |hour| Some(compute_pumped_volume(hour, 24)), " 500.000000 m3"),
    ("large-runs-across-rollover", "2000", |hour| Some((1850 + compute_pumped_volume(hour, 24)) % 2000), " 500.000000 m3 (coverage 1.000000)"),
    // Only the 16 hours of each day in which the register stands at 300 are covered.
    ("daily-reset-with-one-rise", "", |hour| Some(300 * i64::from(hour % 24 > 6)), " 0.000000 m3 (coverage 0.666667)"),
    ("zero-before-two-silent-days", "",
     |hour| (!(1..48).contains(&hour)).then(|| (45_000 + compute_run_volume(hour, 1000)) * i64::from(hour > 0)),
     " 18000.000000 m3 (coverage 0.600000)"),
    ("higher-register-after-silence", "",
     |hour| (!(6..54).contains(&hour)).then(|| 5000 + compute_run_volume(hour, 1000) + 50_000 * i64::from(hour > 6)),
     " 18000.000000 m3"),
    ("two-low-readings", "",
     |hour| Some(if hour % 72 == 20 { 1 } else { 81_000 + compute_run_volume(hour, 100) }),
     " 3000.000000 m3 (coverage 1.000000)"),
    ("two-high-pairs", "",
     |hour| Some(if (20..22).contains(&(hour % 72)) { 99_999 } else { 81_000 + compute_run_volume(hour, 100) }),
     " 3000.000000 m3"),
    ("nightly-negative-reading", "",
     |hour| Some(if hour % 24 == 2 { -9999 } else { 81_000 + compute_run_volume(hour, 100) }),
     " 3000.000000 m3 (coverage 1.000000)"),
    ("silence-between-low-readings", "",
     |hour| (!(45..65).contains(&hour)).then(|| if hour % 72 == 20 { 1 } else { 81_000 + 100 * hour }),
     " 12000.000000 m3 (coverage 1.000000)"),
    ("rollover-to-zero", "10000", |hour| Some((1000 + compute_run_volume(hour, 500)) % 10_000), " 15000.000000 m3"),
    ("large-rollover-step", "10000", |hour| Some((1234 + compute_run_volume(hour, 700)) % 10_000), " 21000.000000 m3 (coverage 1.000000)"),
    ("silence-across-rollover", "10000",
     |hour| (!(40..52).contains(&hour)).then(|| (5000 + 110 * hour) % 10_000),
     " 13200.000000 m3 (coverage 1.000000)"),
    // Backflow of 1 m3 across 0 is no other run.
    ("reset-and-backward-rollover", "1000000",
     |hour| Some(if hour < 40 { 930_000 } else if hour == 70 { 999_999 } else { 0 }),
     " 0.000000 m3"),
    // Each dropout and its return are a full turn in ten equal steps.
    ("returns-in-nine-steps", "1000000",
     |hour| Some(if (6..15).contains(&(hour % 60)) { 100_000 * (hour % 60 - 6) } else { 900_000 }),
     " 0.000000 m3"),
    ("silence-across-daily-reset", "",
     |hour| (!(47..51).contains(&hour)).then(|| compute_run_volume(hour % 24, 100)),
     " 3000.000000 m3"),
    // The last 30 m3 are not made up.
    ("backflow-after-runs", "",
     |hour| Some(81_000 + compute_run_volume(hour, 100) - 30 * ((hour + 11) / 24)),
     " 2880.000000 m3"),
];

fn create_five_day_gauge(
    history: History,
    modulus: &str,
    get_value: impl Fn(i64) -> Option<i64>,
) -> Gauge {
    let mut gauge = Gauge::with_register(history, modulus, &[]);
    gauge.values = Vec::from_iter((0..=120).map(|hour| Some(Decimal::new(get_value(hour)?, 0))));
    gauge.totals.boundaries_ms = vec![START_MS, START_MS + 120 * HOUR_MS];
    gauge.as_of_ms = START_MS + 121 * HOUR_MS;
    gauge
}

fn add_five_day_cases(cases: &mut CaseWriter<'_>) {
    for (name, modulus, get_value, expected) in FIVE_DAY_CASES {
        cases.add_case(
            &format!("counter-{name}"),
            (0, expected),
            |directory, history| {
                create_five_day_gauge(history, modulus, get_value).write(directory);
                None
            },
        );
    }
}

/// An exhibit of version 4 has the third day of a register that starts at 0, and a margin of one window.
fn add_short_margin_cases(cases: &mut CaseWriter<'_>) {
    const UNCONFIRMED: &str = "cannot be confirmed without the readings of four days";
    let write_exhibit = |directory: &Path, history, period_hours| {
        let mut gauge = create_five_day_gauge(history, "", |hour| {
            (23..98)
                .contains(&hour)
                .then(|| compute_pumped_volume(hour, period_hours))
        });
        gauge.totals.boundaries_ms = vec![START_MS + 48 * HOUR_MS, END_MS];
        gauge.to_ms = START_MS + 98 * HOUR_MS;
        convert_to_version_4(directory, gauge.write(directory).root_fingerprint);
        gauge
    };
    for (period_hours, expected) in [(24, (0, " 100.000000 m3")), (48, (3, UNCONFIRMED))] {
        let name = format!("counter-run-every-{period_hours}-hours-version-4");
        cases.add_case(&name, expected, |directory, history| {
            write_exhibit(directory, history, period_hours);
            None
        });
    }
    // Two registers agree until hour 100, after the end of a version 4 margin, and have different totals.
    for (name, later_value, total) in [
        ("batch", 81_300, " 300.000000 m3"),
        ("jump", 81_000, " 0.000000 m3"),
    ] {
        let create_gauge = |history| {
            let mut gauge = create_five_day_gauge(history, "", |hour| match hour {
                ..=70 => Some(81_000),
                71..94 => Some(81_300),
                94..100 => None,
                _ => Some(later_value),
            });
            gauge.totals.boundaries_ms = vec![START_MS + 48 * HOUR_MS, END_MS];
            gauge
        };
        let name = format!("counter-{name}-before-silent-margin");
        cases.add_case(&name, (0, total), |directory, history| {
            create_gauge(history).write(directory);
            None
        });
        let name = format!("{name}-version-4");
        cases.add_case(&name, (3, UNCONFIRMED), |directory, history| {
            let mut gauge = create_gauge(history);
            gauge.values.truncate(98);
            gauge.to_ms = START_MS + 98 * HOUR_MS;
            convert_to_version_4(directory, gauge.write(directory).root_fingerprint);
            None
        });
    }
    let expected = "under the newer records, the total of site \"weir\", 100.000000 m3 (coverage 1.000000), cannot be confirmed";
    cases.add_case(
        "counter-short-margin-with-newer-records",
        (3, expected),
        |directory, history| {
            let mut gauge = write_exhibit(directory, history, 48);
            gauge.add_record(68.0..68.5, SeriesEffect::Exclude);
            Some(create_records_file(&gauge.cell, &[SENSOR]).encode())
        },
    );
}

/// A name, the first value, the hourly volume, the values from hour 24 on, and the total.
type GlitchCase = (&'static str, i64, i64, &'static [i64], &'static str);

/// Stands for 26 hours without a reading.
const OUTAGE: i64 = -1;

#[rustfmt::skip]
const GLITCH_CASES: [GlitchCase; 10] = [
    ("idle-high-low", 81_000, 0, &[85_000, 77_000], " 0.000000 m3"),
    ("steady-high-low", 81_000, 40, &[85_960, 78_000], " 2760.000000 m3"),
    ("high-zero", 81_000, 0, &[85_000, 0], " 0.000000 m3"),
    ("maximum-low", 81_000, 0, &[999_999, 77_000], " 0.000000 m3"),
    ("zero-before-outage", 1000, 100, &[0, OUTAGE], " 4400.000000 m3"),
    ("low-before-outage", 81_000, 100, &[79_000, OUTAGE], " 4400.000000 m3"),
    ("idle-high-before-outage", 81_000, 0, &[85_000, OUTAGE], " 0.000000 m3"),
    ("steady-high-before-outage", 81_000, 100, &[87_400, OUTAGE], " 4400.000000 m3"),
    ("low-after-outage", 81_000, 0, &[OUTAGE, 77_000], " 0.000000 m3"),
    ("high-after-outage", 81_000, 100, &[OUTAGE, 89_000], " 4400.000000 m3"),
];

/// Each step that starts or ends at a glitch is a gap.
fn add_glitch_cases(cases: &mut CaseWriter<'_>) {
    for (name, first_value, hourly_volume, glitch, total) in GLITCH_CASES {
        let mut values = Vec::from_iter((0..=72).map(|hour| first_value + hourly_volume * hour));
        let glitch = Vec::from_iter(glitch.iter().flat_map(|&value| match value {
            OUTAGE => vec![OUTAGE; 26],
            _ => vec![value],
        }));
        values[24..24 + glitch.len()].copy_from_slice(&glitch);
        cases.add_case(
            &format!("counter-{name}"),
            (0, total),
            |directory, history| {
                let mut gauge = Gauge::with_register(history, "", &values);
                for value in &mut gauge.values {
                    value.take_if(|value| value.mantissa == OUTAGE);
                }
                gauge.write(directory);
                None
            },
        );
    }
}

/// The stage is 1 ft for 72 hours, which the rating turns into 1 m3/s.
fn add_rating_cases(cases: &mut CaseWriter<'_>) {
    let create_effect = |discharge| {
        let points = create_points(&[("0", "0"), ("10", discharge)]);
        SeriesEffect::Rating(create_rating(Curve::Linear { points }))
    };
    let create_gauge = |history: History| {
        let mut gauge = Gauge::new(
            history.cell,
            "stage",
            "ft",
            vec![Some(parse_decimal("1")); 72],
        );
        gauge.add_record(0.0..f64::MAX, create_effect("10"));
        gauge
    };
    // A day each at 2, 3 and 1 m3/s.
    cases.add_both_versions(
        "ended-shift",
        [(0, " 518400.000000 m3"), (3, CORRECTED_ROWS)],
        |history| {
            let mut gauge = create_gauge(history);
            gauge.add_record(0.0..f64::MAX, SeriesEffect::Shift(parse_decimal("1")));
            gauge.add_record(24.0..48.0, SeriesEffect::Shift(parse_decimal("2")));
            gauge
        },
    );
    // A day each at 1 and 2 m3/s, and one without a rating.
    let expected = [
        (0, " 259200.000000 m3 (coverage 0.666667)"),
        (3, CORRECTED_ROWS),
    ];
    cases.add_both_versions("ended-rating", expected, |history| {
        let mut gauge = create_gauge(history);
        gauge.add_record(24.0..48.0, create_effect("20"));
        gauge
    });
    cases.add_both_versions(
        "ended-only-shift",
        [(0, " 345600.000000 m3"); 2],
        |history| {
            let mut gauge = create_gauge(history);
            gauge.add_record(24.0..48.0, SeriesEffect::Shift(parse_decimal("1")));
            gauge
        },
    );
}

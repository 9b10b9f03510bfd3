//! Counters whose total version 6 stated as exact, although the readings do not determine it.

use std::ops::Range;

use pastnet_evidence::test_support::*;
use pastnet_evidence::{CounterEffect, SeriesEffect};

use super::super::CaseWriter;
use super::super::gauge::Gauge;
use super::super::sites::HOUR_MS;
use super::{create_hourly_gauge, create_quantity, write_earlier_exhibit};

/// Returns a register with the readings of 300 hours, and one total over `hours`.
fn create_gauge(
    cases: &CaseWriter<'_>,
    modulus: &str,
    hours: Range<u64>,
    get_value: fn(i64) -> Option<i64>,
) -> Gauge {
    let mut gauge = create_hourly_gauge(cases.history.clone(), modulus, 300, |hour| {
        get_value(hour as i64)
    });
    gauge.totals.boundaries_ms = vec![
        START_MS + hours.start * HOUR_MS,
        START_MS + hours.end * HOUR_MS,
    ];
    gauge
}

/// Like [`create_gauge`], with a maximum flow that excludes a restart of a high register.
fn create_limited_gauge(
    cases: &CaseWriter<'_>,
    hours: Range<u64>,
    get_value: fn(i64) -> Option<i64>,
) -> Gauge {
    let mut gauge = create_gauge(cases, "", hours, get_value);
    let effect = CounterEffect::MaxFlow(create_quantity(2000, "m3/h"));
    gauge.add_record(0.0..f64::MAX, SeriesEffect::Counter(effect));
    gauge
}

/// Adds the exhibit of `gauge`, whose findings have `total`, and that of version 6.
fn add_versions(
    cases: &mut CaseWriter<'_>,
    name: &str,
    gauge: &Gauge,
    total: &'static str,
    old: (u8, &'static str),
) {
    cases.add_case(&format!("bounds-{name}"), (0, total), |directory, _| {
        gauge.write(directory);
        None
    });
    cases.add_case(&format!("bounds-{name}-version-6"), old, |directory, _| {
        write_earlier_exhibit(directory, gauge, 6);
        None
    });
}

fn add_cut_cases(cases: &mut CaseWriter<'_>) {
    let get_value = |hour| (!(21..30).contains(&hour)).then_some(1000 + 10 * hour);
    add_versions(
        cases,
        "end-in-silence",
        &create_gauge(cases, "", 0..24, get_value),
        " 200.000000 m3 (coverage 0.833333), a lower bound with 1 exceptions and the upper bound 300.000000 m3\n",
        (3, "changes from 240.000000 m3 (coverage 1.000000) to 200"),
    );
    let total = " 480.000000 m3 (coverage 1.000000)\n";
    add_versions(
        cases,
        "whole-silence",
        &create_gauge(cases, "", 0..48, get_value),
        total,
        (0, total),
    );
    let total = " 0.000000 m3 (coverage 1.000000)\n";
    let get_value = |hour| (!(21..30).contains(&hour)).then_some(1000);
    add_versions(
        cases,
        "idle-silence",
        &create_gauge(cases, "", 0..24, get_value),
        total,
        (0, total),
    );

    // 24,000 m3 pass until hour 24, and 500 flow back in the next hour.
    let get_value = |hour| {
        Some(if hour <= 24 {
            500_000 + 1000 * hour
        } else {
            523_500
        })
    };
    add_versions(
        cases,
        "day-before-backflow",
        &create_limited_gauge(cases, 0..24, get_value),
        " 22500.000000 m3 (coverage 0.958333), a lower bound with 1 exceptions and the upper bound 24000.000000 m3",
        (3, "changes from 23250.000000 m3 (coverage 1.000000)"),
    );
    add_versions(
        cases,
        "day-of-backflow",
        &create_limited_gauge(cases, 24..48, get_value),
        " -500.000000 m3 (coverage 0.958333), a lower bound with 1 exceptions and the upper bound 1000.000000 m3",
        (3, "changes from 250.000000 m3 (coverage 1.000000)"),
    );
    // 1,000 m3 pass in each hour until an outage, after which the register reads 100 less.
    let get_value = |hour| match hour {
        ..=24 => Some(500_000 + 1000 * hour),
        25..107 => None,
        _ => Some(523_900),
    };
    add_versions(
        cases,
        "dip-after-outage",
        &create_limited_gauge(cases, 48..72, get_value),
        " -100.000000 m3 (coverage 0.000000), a lower bound with 1 exceptions and the upper bound 1000.000000 m3",
        (3, "changes from 257.142857 m3 (coverage 1.000000)"),
    );
}

fn add_jump_cases(cases: &mut CaseWriter<'_>) {
    add_versions(
        cases,
        "lasting-jump",
        &create_gauge(cases, "", 0..24, |hour| {
            Some(5_000_000 + 100 * hour + 300_000 * i64::from(hour > 9))
        }),
        " 2300.000000 m3 (coverage 0.958333), a lower bound with 1 exceptions and no upper bound",
        (3, "changes from 302400.000000 m3 (coverage 1.000000)"),
    );
    let get_value = |hour| Some(4000 * if hour < 10 { 17_500 + hour } else { hour - 9 });
    add_versions(
        cases,
        "restart-in-upper-half",
        &create_gauge(cases, "100000000", 0..24, get_value),
        " 92000.000000 m3 (coverage 0.958333), a lower bound with 1 exceptions and no upper bound",
        (3, "changes from 30060000.000000 m3 (coverage 1.000000)"),
    );
    let get_value = |hour| (hour <= 24).then_some(if hour < 24 { 50_000 } else { 99_999_999 });
    add_versions(
        cases,
        "false-last-reading",
        &create_gauge(cases, "", 0..24, get_value),
        " 0.000000 m3 (coverage 0.958333), a lower bound with 1 exceptions and no upper bound",
        (3, "changes from 99949999.000000 m3 (coverage 1.000000)"),
    );
    // An idle register shows 65535 for 14 hours of five nights.
    let get_value = |hour| {
        Some(if (18..138).contains(&hour) && (hour - 18) % 24 < 14 {
            65_535
        } else {
            50_000
        })
    };
    add_versions(
        cases,
        "nightly-garbage",
        &create_gauge(cases, "", 0..24, get_value),
        " 0.000000 m3 (coverage 0.958333), a lower bound with 1 exceptions and no upper bound",
        (3, "changes from 15535.000000 m3 (coverage 1.000000)"),
    );
}

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    add_cut_cases(cases);
    add_jump_cases(cases);

    // 100 m3 pass in each hour, and the register restarts before hour 2.
    let get_value = |hour| {
        Some(if hour < 2 {
            100 + 100 * hour
        } else {
            100 * hour - 190
        })
    };
    add_versions(
        cases,
        "hidden-restart",
        &create_gauge(cases, "", 0..6, get_value),
        " 310.000000 m3 (coverage 1.000000), a lower bound with a possible restart and no upper bound",
        (0, "its stated upper bound does not allow for a restart"),
    );

    // A pump can run between the last reading and the reset at hour 23.5.
    let mut gauge = create_gauge(cases, "", 0..30, |_| Some(0));
    let minute = (START_MS / 60_000 + 1410) % 1440;
    let schedule = format!("daily {:02}:{:02}+00:00", minute / 60, minute % 60);
    for effect in [
        CounterEffect::ResetSchedule(schedule.parse().unwrap()),
        CounterEffect::MaxFlow(create_quantity(6000, "m3/h")),
    ] {
        gauge.add_record(0.0..f64::MAX, SeriesEffect::Counter(effect));
    }
    add_versions(
        cases,
        "idle-before-reset",
        &gauge,
        " 0.000000 m3 (coverage 0.966667), a lower bound with 1 exceptions and the upper bound 6000.000000 m3",
        (3, "changes from 0.000000 m3 (coverage 1.000000)"),
    );

    // The next reading can show that the last one is a spike.
    let mut gauge = Gauge::with_register(cases.history.clone(), "", &[100, 200, 300, 400, 900]);
    gauge.totals.boundaries_ms = vec![START_MS, START_MS + 4 * HOUR_MS];
    add_versions(
        cases,
        "provisional",
        &gauge,
        " 800.000000 m3 (coverage 1.000000), which later readings can change (the volume is at least 0.000000 m3)\n\
         \x20                      assuming: later readings confirm the last ones; no maximum flow is signed; ",
        (0, "later readings can change the total of site \"weir\""),
    );

    let mut gauge = create_gauge(cases, "", 0..24, |hour| {
        Some(10 * hour + if hour < 10 { 9000 } else { 0 })
    });
    gauge.add_record(
        9.0..10.0,
        SeriesEffect::Counter(CounterEffect::Estimate(create_quantity(10, "m3"))),
    );
    add_versions(
        cases,
        "estimate",
        &gauge,
        " 230.000000 m3 (coverage 0.958333), and an estimated 10.000000 m3 apart",
        (
            3,
            "under a corrected rule, the total of site \"weir\" changes",
        ),
    );
}

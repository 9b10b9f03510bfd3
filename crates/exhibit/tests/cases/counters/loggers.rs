//! A meter whose logger is replaced, with facts that name only one of its loggers.

use std::ops::Range;
use std::path::Path;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::{CounterEffect, FieldValue, RootFingerprint, SeriesEffect};
use pastnet_protocol::{Decimal, SensorId};
use pastnet_verify::totals::TotalKind;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use super::super::CaseWriter;
use super::super::builder::*;
use super::super::forged_series::create_series_body;
use super::super::sites::{HOUR_MS, NEW_SENSOR, OLD_SENSOR, Season};
use super::create_quantity;

const RANDOM_CASE_COUNT: u64 = 30;

/// The old logger reads in the hours 0 to 24, and the new one in the hours 28 to 58.
struct Meter {
    has_same_register: bool,
    /// By hour.
    values: Vec<i64>,
    /// Each names one logger, and a range of hours.
    facts: Vec<(SensorId, Range<u64>, SeriesEffect)>,
}

impl Meter {
    fn write_exhibit(&self, directory: &Path, history: History) -> RootFingerprint {
        let mut season = Season::new(history);
        let text = if self.has_same_register { "yes" } else { "no" };
        for sensor in [OLD_SENSOR, NEW_SENSOR] {
            for value in [
                FieldValue::Unit(0, "m3".to_owned()),
                FieldValue::Attribute("same register".to_owned(), text.to_owned()),
            ] {
                amend_sensor(&mut season.cell, sensor, Some(0), value);
            }
        }
        for (index, (sensor, hours, effect)) in (0..).zip(&self.facts) {
            let [from_ms, to_ms] = [hours.start, hours.end].map(|hour| START_MS + hour * HOUR_MS);
            let to_ms = (!matches!(effect, SeriesEffect::MeterChange { .. })).then_some(to_ms);
            let entry = json!({"site": "weir", "variable": "discharge", "from_ms": from_ms,
                "to_ms": to_ms, "effect": effect, "reason": "field visit"});
            let record = (season.cell).add_operator_record(create_series_body(&[*sensor], entry));
            season.cell.attest_record(&record, END_MS + index);
        }
        season.header.totals.as_mut().unwrap().kind = TotalKind::Counter;
        let create_page = |(sensor, hours): (SensorId, Range<u32>)| {
            let readings = Vec::from_iter(hours.map(|hour| {
                TestReading::at_time(hour, START_MS + u64::from(hour) * HOUR_MS)
                    .with_values(&[Some(Decimal::new(self.values[hour as usize], 0))])
            }));
            let range = SensorRange {
                sensor,
                from_ms: START_MS - 4 * DAY_MS,
                to_ms: END_MS + 4 * DAY_MS,
            };
            create_sensor_page(&season.cell, range, END_MS, &readings, &[])
        };
        season.pages = [(NEW_SENSOR, 28..59), (OLD_SENSOR, 0..25)]
            .map(create_page)
            .into();
        season.write(directory).unwrap().root_fingerprint
    }

    /// Adds its exhibit, whose findings have `total`, and that of version 6.
    fn add_versions(
        &self,
        cases: &mut CaseWriter<'_>,
        name: &str,
        total: &'static str,
        old: (u8, &'static str),
    ) {
        cases.add_case(
            &format!("loggers-{name}"),
            (0, total),
            |directory, history| {
                self.write_exhibit(directory, history);
                None
            },
        );
        cases.add_case(
            &format!("loggers-{name}-version-6"),
            old,
            |directory, history| {
                convert_to_version(directory, self.write_exhibit(directory, history), 6);
                None
            },
        );
    }
}

fn create_meter_change(last: i64, first: i64) -> SeriesEffect {
    let [last, first] = [last, first].map(|value| Some(Decimal::new(value, 0)));
    SeriesEffect::MeterChange { last, first }
}

fn create_max_flow(value: i64) -> SeriesEffect {
    SeriesEffect::Counter(CounterEffect::MaxFlow(create_quantity(value, "m3/h")))
}

fn generate_meter(random: &mut ChaCha8Rng) -> Meter {
    let mut value = 1000;
    let values = Vec::from_iter((0..59).map(|_| {
        value = match random.random_range(0..16) {
            0 => 5,
            1 => value + 90,
            _ => value + 10,
        };
        value
    }));
    let facts = Vec::from_iter((0..random.random_range(1..7)).map(|_| {
        let start = *[0, 0, 20, 25, 26, 40].choose(random).unwrap();
        let effect = match random.random_range(0..7) {
            0 | 1 => create_max_flow(random.random_range(5..150)),
            2 => create_meter_change(values[24] + 3, random.random_range(0..2)),
            3 => SeriesEffect::Counter(CounterEffect::Accept),
            4 => SeriesEffect::Counter(CounterEffect::Estimate(create_quantity(7, "m3"))),
            5 => SeriesEffect::Counter(CounterEffect::Drop),
            _ => SeriesEffect::Counter(CounterEffect::ResetSchedule(
                "daily 01:30+00:00".parse().unwrap(),
            )),
        };
        let sensor = *[OLD_SENSOR, OLD_SENSOR, NEW_SENSOR].choose(random).unwrap();
        (
            sensor,
            start..start + [2, 9, 70].choose(random).unwrap(),
            effect,
        )
    }));
    Meter {
        has_same_register: random.random(),
        values,
        facts,
    }
}

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    // 10 m3 pass in each hour, and the register gains a further 90 at hour 40.
    let mut meter = Meter {
        has_same_register: true,
        values: Vec::from_iter((0..59).map(|hour| 1000 + 10 * hour + 90 * i64::from(hour >= 40))),
        facts: vec![(OLD_SENSOR, 0..1000, create_max_flow(20))],
    };
    meter.add_versions(
        cases,
        "max-flow",
        " 565.000000 m3 (coverage 0.801418), a lower bound with 1 exceptions",
        (3, "changes from 665.000000 m3"),
    );
    // That of another register does not apply.
    meter.has_same_register = false;
    let total = " 625.000000 m3 (coverage 0.758865), a lower bound with 1 exceptions";
    meter.add_versions(cases, "max-flow-of-other-register", total, (0, total));

    // The register is exchanged at hour 26.
    meter.values =
        Vec::from_iter((0..59).map(|hour| 10 * hour + if hour < 26 { 1000 } else { -260 }));
    meter.facts = vec![(OLD_SENSOR, 26..27, create_meter_change(1260, 0))];
    for (name, has_same_register) in [
        ("meter-change", false),
        ("meter-change-and-same-register", true),
    ] {
        meter.has_same_register = has_same_register;
        let total = " 575.000000 m3 (coverage 0.815603), or 535";
        meter.add_versions(cases, name, total, (3, "changes from 535.000000 m3"));
    }

    for seed in 0..RANDOM_CASE_COUNT {
        let meter = generate_meter(&mut ChaCha8Rng::seed_from_u64(seed));
        cases.add_case(
            &format!("loggers-random-{seed}"),
            (0, "Totals of"),
            |directory, history| {
                meter.write_exhibit(directory, history);
                None
            },
        );
    }
}

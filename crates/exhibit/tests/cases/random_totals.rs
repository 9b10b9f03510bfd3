//! Exhibits of one site with random devices, records and readings. They show whether another
//! verifier derives the same totals.

use std::path::Path;

use jiff::tz::TimeZone;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::{FieldValue, RecordBody, Sensor, SensorBatch, Variable};
use pastnet_protocol::{Decimal, SensorId};
use pastnet_verify::Header;
use pastnet_verify::totals::TotalsRequest;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::CaseWriter;
use super::builder::*;

const CASE_COUNT: u64 = 16;
const DEVICE_COUNT: u32 = 4;
const HOUR_MS: u64 = 3_600_000;
const UNITS: [&str; 8] = [
    "m3 s-1",
    "m³·s⁻¹",
    "Cumecs",
    "Ml/d",
    "kcfs",
    "acre-feet/day",
    "gph",
    "cubic feet per second",
];

pub fn add_cases(cases: &mut CaseWriter<'_>) {
    for seed in 0..CASE_COUNT {
        let name = format!("random-totals-{seed}");
        cases.add_case(&name, (0, "Totals of"), |directory, history| {
            write_random_exhibit(
                directory,
                history.cell,
                &mut ChaCha8Rng::seed_from_u64(seed),
            );
            None
        });
    }
}

fn add_random_record(cell: &mut TestCell, sensor: SensorId, random: &mut impl Rng) {
    let at_ms = random.random_range(START_MS..END_MS);
    let value = match random.random_range(0..6) {
        kind @ (0 | 1) => return add_service_record(cell, sensor, (kind == 0, at_ms), random),
        2 => FieldValue::Unit(0, UNITS.choose(random).unwrap().to_string()),
        3 => FieldValue::Variable(0, ["flow", "spill"].choose(random).unwrap().to_string()),
        _ => FieldValue::Site(["weir", "flume"].choose(random).unwrap().to_string()),
    };
    amend_sensor(cell, sensor, Some(at_ms), value);
}

fn write_random_exhibit(directory: &Path, mut cell: TestCell, random: &mut impl Rng) {
    let sensors = Vec::from_iter((0..DEVICE_COUNT).map(|number| SensorId::new(CELL, number)));
    let devices = Vec::from_iter((0..DEVICE_COUNT).map(|number| {
        Sensor {
            site: "weir".to_owned(),
            variables: [Variable {
                name: "flow".to_owned(),
                unit: UNITS.choose(random).unwrap().to_string(),
            }]
            .into(),
            sample_period_ms: HOUR_MS,
            installed_at_ms: START_MS + u64::from(number) * 10 * HOUR_MS,
            predecessor: (number.checked_sub(random.random_range(1..4)))
                .map(|number| SensorId::new(CELL, number)),
            attributes: [("Parallel_meter".to_owned(), "Yes".to_owned())].into(),
            ..create_sensor(&format!("meter-{number}"))
        }
    }));
    cell.add_root_record(RecordBody::Sensors(SensorBatch::new(
        sensors[0],
        devices.clone(),
    )));
    for _ in 0..6 {
        add_random_record(&mut cell, *sensors.choose(random).unwrap(), random);
    }
    let range_ms = START_MS..END_MS + 2 * HOUR_MS;
    let pages = sensors.iter().zip(&devices).rev().map(|(&sensor, device)| {
        let (mut readings, times_ms) = (Vec::new(), device.installed_at_ms..END_MS - HOUR_MS);
        for (index, time_ms) in (0..).zip(times_ms.step_by(HOUR_MS as usize)) {
            let value =
                (random.random_bool(0.95)).then(|| Decimal::new(random.random_range(-50..900), 2));
            let reading = TestReading::at_time(index, time_ms + random.random_range(0..HOUR_MS));
            readings.extend(
                random
                    .random_bool(0.9)
                    .then(|| reading.with_values(&[value])),
            );
        }
        let range = SensorRange {
            sensor,
            from_ms: 0,
            to_ms: range_ms.end,
        };
        create_sensor_page(
            &cell,
            range,
            END_MS - random.random_range(0..HOUR_MS),
            &readings,
            &[],
        )
    });
    let pages = pages.collect();
    let totals = TotalsRequest::new(
        "flow".to_owned(),
        Default::default(),
        range_ms,
        "2h".parse().ok(),
        &TimeZone::UTC,
    );
    let header = Header {
        sites: vec!["weir".to_owned()],
        totals: Some(totals.unwrap()),
        ..Header::default()
    };
    try_write_exhibit(directory, &cell, header, pages).unwrap();
}

//! Exhibits of one site with random ratings, annotations and counters. They show whether another
//! verifier derives the same digits.

use std::path::Path;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::{FieldValue, Record, RecordBody, Sensor, SensorBatch, Variable};
use pastnet_protocol::{Decimal, SensorId};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::CaseWriter;
use super::builder::*;
use super::forged_series::{create_series_body, create_totals_header};
use super::sites::HOUR_MS;

/// Of each kind of total.
const CASE_COUNT: u64 = 16;
const DEVICE_COUNT: u32 = 3;
const SAMPLE_PERIOD_MS: u64 = HOUR_MS / 2;
const STAGE_UNITS: [&str; 6] = ["m", "m", "ft", " Feet", "INCH", "psi"];
const VOLUME_UNITS: [&str; 4] = ["m3", "gal", "gallons", "acre-ft"];
/// In hundredths of the counter's unit.
const MODULUS: i64 = 100_000;

pub fn write_random_exhibit(directory: &Path, history: History, seed: u64, is_counter: bool) {
    let random = ChaCha8Rng::seed_from_u64(2 * seed + u64::from(is_counter));
    Generator { random, is_counter }.write_exhibit(directory, history.cell);
}

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    // Records name random devices. With `unequal_seeds`, that gives two devices different adjustments.
    for (kind, is_counter, unequal_seeds) in [
        ("ratings", false, &[0, 2, 4, 8, 10, 13, 15][..]),
        ("counters", true, &[2, 8, 11, 13, 14]),
    ] {
        for seed in 0..CASE_COUNT {
            let name = format!("random-{kind}-{seed}");
            let expected = match unequal_seeds.contains(&seed) {
                true => (3, "have different ratings, shifts or annotations"),
                false => (0, "Totals of"),
            };
            cases.add_case(&name, expected, |directory, history| {
                write_random_exhibit(directory, history, seed, is_counter);
                None
            });
        }
    }
}

struct Generator {
    random: ChaCha8Rng,
    is_counter: bool,
}

impl Generator {
    fn choose_text(&mut self, texts: &[&'static str]) -> &'static str {
        texts.choose(&mut self.random).unwrap()
    }

    /// Returns a number of about `hundredths / 100`, usually with 2 decimal places.
    fn draw_decimal(&mut self, hundredths: std::ops::Range<i64>) -> Decimal {
        let extra_places = *[0, 0, 0, 1, 5, 12].choose(&mut self.random).unwrap();
        let factor = 10_i64.pow(extra_places);
        let mantissas = hundredths.start * factor..hundredths.end * factor;
        Decimal::new(self.random.random_range(mantissas), 2 + extra_places as u8)
    }

    /// Returns a time that is often exactly that of a reading.
    fn draw_time_ms(&mut self) -> u64 {
        let time_ms = self.random.random_range(START_MS..END_MS);
        time_ms - u64::from(self.random.random_bool(0.5)) * (time_ms % SAMPLE_PERIOD_MS)
    }

    /// Returns pairs of an ascending stage and a value from `values`.
    fn draw_table(&mut self, count: i64, values: std::ops::Range<i64>) -> Value {
        let step = 1200 / (count + 1);
        Value::from_iter((0..count).map(|index| {
            let stage = self.draw_decimal(index * step - 50..(index + 1) * step - 50);
            let is_zero = self.random.random_bool(0.1);
            json!([
                stage,
                self.draw_decimal(if is_zero { 0..1 } else { values.clone() })
            ])
        }))
    }

    fn draw_rating(&mut self, variable: &str, units: &[&'static str]) -> Value {
        let count = self.random.random_range(2..12);
        let curve = match self.random.random_range(0..4) {
            0 => json!({"linear": {"points": self.draw_table(count, 0..90_000)}}),
            1 => json!({"power": {"coefficient": self.draw_decimal(1..9000),
                "exponent": self.draw_decimal(1..1000), "offset": self.draw_decimal(-50..200),
                "max_stage": self.draw_decimal(500..3000)}}),
            _ => json!({"logarithmic": {"points": self.draw_table(count, 0..90_000),
                "offsets": self.draw_table(count % 3, -100..300)}}),
        };
        json!({"rating": {"variable": variable, "unit": self.choose_text(units),
            "stage_unit": self.choose_text(&STAGE_UNITS), "source": "random", "curve": curve}})
    }

    fn draw_register(&mut self) -> Option<Decimal> {
        (self.random.random_bool(0.8)).then(|| self.draw_decimal(0..MODULUS))
    }

    /// Returns a record's variable and effect.
    fn draw_effect(&mut self, earlier: &[Record]) -> (&'static str, Value) {
        let stage = self.choose_text(&["stage", "stage", "tailwater"]);
        let annotated = self.choose_text(&[stage, "discharge", "volume", "volume", "area"]);
        let flag = self.choose_text(&["ice", "=estimated", "weeds, \"thick\""]);
        match self.random.random_range(0..12) {
            0 | 1 => (stage, self.draw_rating("discharge", &["cfs", "m3/s"])),
            2 => (stage, self.draw_rating("volume", &VOLUME_UNITS)),
            3 => (stage, self.draw_rating("area", &["m2"])),
            4 | 5 => (stage, json!({"shift": self.draw_decimal(-80..80)})),
            6 => (annotated, json!({"flag": flag})),
            7 => (annotated, json!("exclude")),
            8 => (annotated, json!({"offset": self.draw_decimal(-200..200)})),
            9 => {
                let offset =
                    Decimal::new(i64::MAX, *[0, 0, 2, 19].choose(&mut self.random).unwrap());
                (annotated, json!({"offset": offset}))
            }
            10 if !earlier.is_empty() => {
                let id = earlier.choose(&mut self.random).unwrap().id();
                (stage, json!({"withdrawal": hex::encode(id)}))
            }
            _ => {
                let change = json!({"last": self.draw_register(), "first": self.draw_register()});
                ("volume", json!({"meter_change": change}))
            }
        }
    }

    fn add_series_records(&mut self, cell: &mut TestCell, sensors: &[SensorId]) {
        let mut records = Vec::new();
        for _ in 0..30 {
            let (variable, effect) = self.draw_effect(&records);
            let from_ms = self.draw_time_ms();
            let to_ms = (self.random.random_bool(0.9))
                .then(|| from_ms + self.random.random_range(1..80) * SAMPLE_PERIOD_MS / 4);
            let site = self.choose_text(&["weir", "weir", "weir", "flume"]);
            let entry = json!({"site": site, "variable": variable, "from_ms": from_ms,
                "to_ms": to_ms, "effect": effect, "reason": "test"});
            let count = self.random.random_range(1..=sensors.len());
            let named = Vec::from_iter(sensors.choose_multiple(&mut self.random, count).copied());
            let body = create_series_body(&named, entry);
            let record = match self.random.random_bool(0.3) {
                true => cell.add_root_record(body),
                false => cell.add_operator_record(body),
            };
            if self.random.random_bool(0.9) {
                cell.attest_record(&record, END_MS + self.random.random_range(0..10));
            }
            records.push(record);
        }
        // The total needs its variable whatever was drawn, and equal starts test the stored order.
        for _ in 0..2 {
            let entry = json!({"site": "weir", "variable": "stage", "from_ms": 0, "to_ms": null,
                "effect": self.draw_rating("discharge", &["l/s"]), "reason": "test"});
            let record = cell.add_operator_record(create_series_body(sensors, entry));
            cell.attest_record(&record, END_MS + self.random.random_range(0..2));
        }
    }

    fn add_device_records(&mut self, cell: &mut TestCell, sensors: &[SensorId]) {
        for _ in 0..4 {
            let (sensor, at_ms) = (
                *sensors.choose(&mut self.random).unwrap(),
                self.draw_time_ms(),
            );
            let value = match self.random.random_range(0..7) {
                kind @ (0 | 1) => {
                    add_service_record(cell, sensor, (kind == 0, at_ms), &mut self.random);
                    continue;
                }
                2 => FieldValue::Unit(0, self.choose_text(&STAGE_UNITS).to_owned()),
                3 => FieldValue::Unit(1, self.choose_text(&VOLUME_UNITS).to_owned()),
                4 => FieldValue::Variable(1, self.choose_text(&["volume", "spill"]).to_owned()),
                5 => FieldValue::Site(self.choose_text(&["weir", "flume"]).to_owned()),
                _ => FieldValue::Attribute(
                    self.choose_text(&["Counter_Rollover", "counter rollover"])
                        .to_owned(),
                    self.choose_text(&["", "1000.5", "1e3", "2000"]).to_owned(),
                ),
            };
            amend_sensor(cell, sensor, Some(at_ms), value);
        }
    }

    fn draw_device(&mut self, number: u32) -> Sensor {
        let variables = [
            ("stage", self.choose_text(&STAGE_UNITS)),
            ("volume", self.choose_text(&VOLUME_UNITS)),
            ("tailwater", "ft"),
        ];
        let attributes = [
            ("parallel meter", "yes"),
            (
                "counter rollover",
                self.choose_text(&["1000", "1000.00", "none"]),
            ),
        ];
        Sensor {
            site: "weir".to_owned(),
            variables: Vec::from_iter(variables.map(|(name, unit)| Variable {
                name: name.to_owned(),
                unit: unit.to_owned(),
            }))
            .into(),
            sample_period_ms: SAMPLE_PERIOD_MS,
            installed_at_ms: START_MS + u64::from(number) * 20 * HOUR_MS,
            predecessor: (number.checked_sub(self.random.random_range(1..3)))
                .map(|number| SensorId::new(CELL, number)),
            attributes: (attributes.map(|(name, text)| (name.to_owned(), text.to_owned()))).into(),
            ..create_sensor(&format!("gauge-{number}"))
        }
    }

    /// Returns readings whose register has rollovers, resets, dropouts and spikes.
    fn draw_readings(&mut self, device: &Sensor) -> Vec<TestReading> {
        let (mut readings, mut register) = (Vec::new(), self.random.random_range(0..MODULUS));
        let times_ms =
            (device.installed_at_ms..END_MS - HOUR_MS).step_by(SAMPLE_PERIOD_MS as usize);
        for (index, time_ms) in (0..).zip(times_ms) {
            register = match self.random.random_range(0..60) {
                0 => self.random.random_range(0..MODULUS),
                1..10 => register,
                _ => (register + self.random.random_range(0..4000)) % MODULUS,
            };
            let shown = match self.random.random_range(0..60) {
                0..4 => 0,
                4 => self.random.random_range(0..MODULUS),
                _ => register,
            };
            let values = [
                self.draw_decimal(-60..1100),
                Decimal::new(shown, 2),
                self.draw_decimal(0..1100),
                Decimal::new(7, 0),
            ]
            .map(|value| self.random.random_bool(0.95).then_some(value));
            let value_count = *[1, 2, 3, 3, 3, 3, 3, 4].choose(&mut self.random).unwrap();
            let jitter_ms = match self.random.random_range(0..8) {
                0 => SAMPLE_PERIOD_MS,
                1..4 => self.random.random_range(0..SAMPLE_PERIOD_MS),
                _ => 0,
            };
            let reading = TestReading::at_time(index, time_ms + jitter_ms);
            if self.random.random_bool(0.9) {
                readings.push(reading.with_values(&values[..value_count]));
            }
        }
        readings
    }

    fn write_exhibit(&mut self, directory: &Path, mut cell: TestCell) {
        let sensors = Vec::from_iter((0..DEVICE_COUNT).map(|number| SensorId::new(CELL, number)));
        let devices = Vec::from_iter((0..DEVICE_COUNT).map(|number| self.draw_device(number)));
        let batch = SensorBatch::new(sensors[0], devices.clone());
        cell.add_root_record(RecordBody::Sensors(batch));
        self.add_device_records(&mut cell, &sensors);
        self.add_series_records(&mut cell, &sensors);
        let mut pages = Vec::new();
        for (&sensor, device) in sensors.iter().zip(&devices).rev() {
            let (mut sealed, mut uncertified) = (Vec::new(), Vec::new());
            for reading in self.draw_readings(device) {
                match self.random.random_bool(0.95) {
                    true => sealed.push(reading),
                    false => uncertified.push(reading.with_received_s(0)),
                }
            }
            let range = SensorRange {
                sensor,
                from_ms: 0,
                to_ms: END_MS + 400 * DAY_MS,
            };
            let as_of_ms = END_MS - self.random.random_range(0..3 * HOUR_MS);
            pages.push(create_sensor_page(
                &cell,
                range,
                as_of_ms,
                &sealed,
                &uncertified,
            ));
        }
        let first_ms = START_MS + self.random.random_range(0..6 * HOUR_MS);
        let last_ms = END_MS + 6 * HOUR_MS - self.random.random_range(0..12 * HOUR_MS);
        let boundaries_ms = Vec::from_iter((first_ms..last_ms).step_by(2 * HOUR_MS as usize));
        let total = match self.is_counter {
            true => ("volume", "counter"),
            false => ("discharge", "rate"),
        };
        let header = create_totals_header("weir", total, &boundaries_ms);
        try_write_exhibit(directory, &cell, header, pages).unwrap();
    }
}

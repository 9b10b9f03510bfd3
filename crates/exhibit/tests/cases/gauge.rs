//! Exhibits with ratings, annotations and a counter, whose totals can be worked out by hand.

use std::ops::Range;
use std::path::Path;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::{
    Curve, FieldValue, Rating, Record, RecordBody, Sensor, SeriesEffect, SeriesEntry, SeriesRecord,
    Variable,
};
use pastnet_protocol::Decimal;
use pastnet_verify::format::EvidencePage;
use pastnet_verify::totals::{TotalKind, TotalsRequest};
use pastnet_verify::{Findings, Header};

use super::CaseWriter;
use super::builder::*;
use super::sites::HOUR_MS;

pub fn parse_decimal(text: &str) -> Decimal {
    text.parse().unwrap()
}

pub fn create_points(points: &[(&str, &str)]) -> Vec<(Decimal, Decimal)> {
    (points
        .iter()
        .map(|(stage, discharge)| (parse_decimal(stage), parse_decimal(discharge))))
    .collect()
}

/// Returns a rating that derives `discharge` in m3/s from a stage in feet.
pub fn create_rating(curve: Curve) -> Rating {
    Rating {
        variable: "discharge".to_owned(),
        unit: "m3/s".to_owned(),
        stage_unit: "ft".to_owned(),
        source: "current meter survey".to_owned(),
        curve,
    }
}

fn get_time_ms(hour: f64) -> u64 {
    START_MS.saturating_add((hour * HOUR_MS as f64) as u64)
}

/// One hourly device at the site `weir`, with a total for each of three days from [`START_MS`].
#[derive(Clone)]
pub struct Gauge {
    pub cell: TestCell,
    pub variable: &'static str,
    /// The time between two of `values`.
    pub interval_ms: u64,
    /// The value of each interval, if it has a reading.
    pub values: Vec<Option<Decimal>>,
    pub totals: TotalsRequest,
    /// The end of the exhibit's range.
    pub to_ms: u64,
    pub as_of_ms: u64,
}

impl Gauge {
    pub fn new(
        mut cell: TestCell,
        variable: &'static str,
        unit: &str,
        values: Vec<Option<Decimal>>,
    ) -> Self {
        let sensor = Sensor {
            site: "weir".to_owned(),
            variables: [Variable {
                name: variable.to_owned(),
                unit: unit.to_owned(),
            }]
            .into(),
            sample_period_ms: HOUR_MS,
            installed_at_ms: START_MS,
            attributes: [("counter rollover".to_owned(), "1000".to_owned())].into(),
            ..create_sensor("gauge")
        };
        redefine_sensor(&mut cell, sensor);
        let totals = TotalsRequest {
            variable: "discharge".to_owned(),
            kind: TotalKind::Rate,
            unit: Default::default(),
            boundaries_ms: Vec::from_iter((0..4).map(|day| START_MS + day * DAY_MS)),
        };
        Self {
            cell,
            variable,
            interval_ms: HOUR_MS,
            values,
            totals,
            to_ms: END_MS + 5 * DAY_MS,
            as_of_ms: END_MS,
        }
    }

    /// The stage is 1.5 ft, except for 5 ft at hour 10, which is outside the rating.
    ///
    /// - Day 1: a linear rating gives 7.5 m3/s for 23 hours. An exclusion of that day is withdrawn.
    /// - Day 2: a logarithmic one, `10 h^2`, gives 22.5, and 62.5 with a shift of 1 ft from hour 36.
    /// - Day 3: hours 48.5 to 52 are excluded, and an offset of 0.5 ft gives 90 in hours 60 to 66.
    pub fn with_ratings(history: History) -> Self {
        let stages = (0..72).map(|hour| Some(parse_decimal(if hour == 10 { "5" } else { "1.50" })));
        let mut gauge = Self::new(history.cell, "stage", "ft", stages.collect());
        let linear = Curve::Linear {
            points: create_points(&[("0", "0"), ("2", "10"), ("4", "40")]),
        };
        let logarithmic = Curve::Logarithmic {
            points: create_points(&[("1", "10"), ("4", "160")]),
            offsets: Vec::new(),
        };
        gauge.add_record(0.0..f64::MAX, SeriesEffect::Rating(create_rating(linear)));
        gauge.add_record(
            24.0..f64::MAX,
            SeriesEffect::Rating(create_rating(logarithmic)),
        );
        gauge.add_record(36.0..f64::MAX, SeriesEffect::Shift(parse_decimal("1")));
        gauge.add_record(48.5..52.0, SeriesEffect::Exclude);
        gauge.add_record(60.0..66.0, SeriesEffect::Offset(parse_decimal("0.5")));
        gauge.add_record(40.0..50.0, SeriesEffect::Flag("ice".to_owned()));
        let exclusion = gauge.add_record(0.0..24.0, SeriesEffect::Exclude);
        gauge.add_record(0.0..24.0, SeriesEffect::Withdrawal(exclusion.id()));
        gauge
    }

    /// A register with the modulus 1,000 gains 10 m3 an hour from 900.
    ///
    /// - Day 1: it rolls over at hour 10, and has no reading from hour 22 to 28.
    /// - Day 2: it reads 0 at hour 33. At hour 40.5 it is exchanged, at 305, for one at 700.
    /// - Day 3: it falls by 430 at hour 55, and hours 60 and 61 are excluded. Its last reading is at 71.
    pub fn with_counter(history: History) -> Self {
        let values = (0..72).map(|hour| match hour {
            22..=28 => None,
            33 => Some(0),
            ..=40 => Some((900 + 10 * hour) % 1000),
            41..55 => Some(295 + 10 * hour),
            _ => Some(10 * hour - 145),
        });
        let values = values.map(|value| value.map(|value| Decimal::new(value, 0)));
        let mut gauge = Self::new(history.cell, "register", "m3", values.collect());
        (gauge.totals.variable, gauge.totals.kind) = ("register".to_owned(), TotalKind::Counter);
        let (last, first) = (Some(parse_decimal("305")), Some(parse_decimal("700")));
        gauge.add_record(40.5..f64::MAX, SeriesEffect::MeterChange { last, first });
        gauge.add_record(60.0..62.0, SeriesEffect::Exclude);
        gauge
    }

    /// A register in m3 with `values` and with `modulus` as its attribute, and no records.
    pub fn with_register(history: History, modulus: &str, values: &[i64]) -> Self {
        let values = values.iter().map(|value| Some(Decimal::new(*value, 0)));
        let mut gauge = Self::new(history.cell, "register", "m3", values.collect());
        (gauge.totals.variable, gauge.totals.kind) = ("register".to_owned(), TotalKind::Counter);
        let value = FieldValue::Attribute("counter rollover".to_owned(), modulus.to_owned());
        amend_sensor(&mut gauge.cell, SENSOR, Some(0), value);
        gauge
    }

    /// States that the register was exchanged at `hour`.
    pub fn add_meter_change(&mut self, hour: f64, last: i64, first: i64) {
        let [last, first] = [last, first].map(|value| Some(Decimal::new(value, 0)));
        self.add_record(hour..f64::MAX, SeriesEffect::MeterChange { last, first });
    }

    pub fn sign_record(&mut self, hours: Range<f64>, effect: SeriesEffect) -> Record {
        let range_ms = get_time_ms(hours.start)..get_time_ms(hours.end);
        self.cell
            .add_operator_record(RecordBody::Series(SeriesRecord {
                sensors: vec![SENSOR],
                entry: Some(SeriesEntry {
                    site: "weir".to_owned(),
                    variable: self.variable.to_owned(),
                    from_ms: range_ms.start,
                    to_ms: Some(range_ms.end).filter(|end_ms| *end_ms < u64::MAX),
                    effect,
                    reason: "field visit".to_owned(),
                }),
            }))
    }

    /// Adds a record that the cell stores at [`END_MS`].
    pub fn add_record(&mut self, hours: Range<f64>, effect: SeriesEffect) -> Record {
        let record = self.sign_record(hours, effect);
        self.cell.attest_record(&record, END_MS);
        record
    }

    pub fn create_page(&self) -> EvidencePage {
        let readings = (0..)
            .zip(&self.values)
            .filter(|(_, value)| value.is_some())
            .map(|(index, value)| {
                let time_ms = START_MS + u64::from(index) * self.interval_ms;
                TestReading::at_time(index, time_ms).with_values(&[*value])
            });
        let range = SensorRange {
            sensor: SENSOR,
            from_ms: START_MS,
            to_ms: self.to_ms,
        };
        create_sensor_page(
            &self.cell,
            range,
            self.as_of_ms,
            &Vec::from_iter(readings),
            &[],
        )
    }

    pub fn write(&self, directory: &Path) -> Findings {
        let page = self.create_page();
        let header = Header {
            sites: vec!["weir".to_owned()],
            totals: Some(self.totals.clone()),
            ..Header::default()
        };
        try_write_exhibit(directory, &self.cell, header, vec![page]).unwrap()
    }
}

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    let expected =
        "9499500.000000 m3 (coverage 0.937500), or 9693000.000000 m3 without annotations";
    cases.add_case(
        "ratings-and-annotations",
        (0, expected),
        |directory, history| {
            Gauge::with_ratings(history).write(directory);
            None
        },
    );
    cases.add_case(
        "counter-with-faults",
        (0, "670.000000 m3 (coverage 0.930556)"),
        |directory, history| {
            Gauge::with_counter(history).write(directory);
            None
        },
    );
}

//! Ratings and annotations, from the text of their records to rows and totals.
//!
//! Each line of the input is the entry of a series record, or the value of the next reading.

#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use pastnet_evidence::test_support::{SENSOR, START_MS, TestCell, TestReading, create_sensor};
use pastnet_evidence::{
    Reading, Record, RecordBody, Registry, Sensor, SensorBatch, Variable, Verdict,
};
use pastnet_protocol::Decimal;
use pastnet_rows::{Format, RowWriter, SensorSeries};
use pastnet_verify::totals::{SiteIntegrator, TotalKind, TotalsRequest};

const SITE: &str = "weir";
const SAMPLE_PERIOD_MS: u64 = 10;
/// Each one costs six signatures.
const MAX_RECORD_COUNT: usize = 6;

static CELL: LazyLock<TestCell> = LazyLock::new(|| {
    let variables = [("stage", "m"), ("volume", "gal")].map(|(name, unit)| Variable {
        name: name.to_owned(),
        unit: unit.to_owned(),
    });
    let sensor = Sensor {
        site: SITE.to_owned(),
        variables: variables.into(),
        sample_period_ms: SAMPLE_PERIOD_MS,
        installed_at_ms: 0,
        attributes: [("counter rollover".to_owned(), "10".to_owned())].into(),
        ..create_sensor("gauge")
    };
    let mut cell = TestCell::new(1);
    cell.add_root_record(RecordBody::Sensors(SensorBatch::new(SENSOR, [sensor])));
    cell
});

fn parse_record_body(entry: &str) -> Option<RecordBody> {
    let header = format!(r#"{{"series":{{"sensors":[{}]}}}}"#, SENSOR.0);
    let body = format!("{{\"series\":[\t{{\"salt\":\"\",\"value\":{entry}}}]}}");
    let content = format!(r#"{{"version":5,"issued_at_ms":0,"header":{header},"body":{body}}}"#);
    let record = Record::from_parts([1; 32], [0; 64], content).ok()?;
    Some(record.get_body().clone())
}

/// Returns a verified reading with `value` in both channels.
fn create_reading((index, value): (u32, Option<Decimal>)) -> Reading {
    Reading {
        index,
        timestamp_ms: u64::from(index) * SAMPLE_PERIOD_MS,
        payload: (TestReading::new(index).with_values(&[value; 2]).payload).into(),
        verdict: Verdict::Verified,
        received_at_s: Some(2),
        is_omitted: false,
        is_anchored: false,
        facts: None,
    }
}

/// No record changes a measured number or removes its row, and no rating gives a negative number.
fn check_rows(registry: &Registry, readings: &[Reading], values: &[Option<Decimal>]) {
    let mut writer = RowWriter::new(Format::Csv, std::io::sink()).unwrap();
    writer.write_readings(registry, SENSOR, readings).unwrap();
    assert!(writer.row_count() >= 2 * readings.len() as u64);
    let series = SensorSeries::new(registry, SENSOR);
    for span in series.list_spans() {
        let mut evaluator = series.create_evaluator(&span);
        for (reading, &value) in readings.iter().zip(values) {
            let number = (evaluator.evaluate(reading.timestamp_ms, value).value).to_decimal();
            match span.stage {
                Some(_) => assert!(number.is_none_or(|number| number.mantissa >= 0)),
                None => assert_eq!(number, value),
            }
        }
    }
}

/// The parts of a period fit into it, and its bounds differ only with an exception.
fn check_totals(registry: &Registry, readings: &[Reading], variable: &str, kind: TotalKind) {
    let request = TotalsRequest {
        variable: variable.to_owned(),
        kind,
        unit: "l".parse().unwrap(),
        boundaries_ms: vec![0, 35, 100_000],
    };
    // It fails if no rating derives `variable`, or if the unit of a record is of another kind.
    let mut integrator = match SiteIntegrator::new(registry, SITE, &request) {
        Ok(integrator) => integrator,
        Err(error) if error.to_string().contains("has an unknown unit") => return,
        Err(_) => return assert_ne!(variable, "volume"),
    };
    for range in integrator.list_ranges() {
        integrator.add_page(range, u64::MAX, readings).unwrap();
    }
    for period in integrator.finish().unwrap().periods {
        let parts_ms = period.covered_ms + period.excluded_ms + period.outside_rating_ms;
        assert!(parts_ms <= period.to_ms - period.from_ms, "{period:?}");
        let [minimum, maximum] = [&period.total, &period.total_max]
            .map(|total| total.as_ref().map(|text| text.parse::<f64>().unwrap()));
        assert!(maximum.is_none() || minimum <= maximum, "{period:?}");
        assert!(
            period.covered_ms < period.to_ms - period.from_ms
                || period.is_provisional
                || period.can_hide_restart
                || minimum == maximum,
            "{period:?}"
        );
    }
}

fuzz_target!(|data: &[u8]| {
    let (mut bodies, mut values) = (Vec::new(), Vec::new());
    for line in String::from_utf8_lossy(data).lines() {
        match parse_record_body(line) {
            Some(body) => bodies.push(body),
            None => values.push(line.parse().ok()),
        }
    }
    let mut cell = CELL.clone();
    for body in bodies.into_iter().take(MAX_RECORD_COUNT) {
        let record = cell.add_operator_record(body);
        cell.attest_record(&record, START_MS);
    }
    let readings = Vec::from_iter((0..).zip(values.iter().copied()).map(create_reading));
    check_rows(&cell.registry, &readings, &values);
    check_totals(&cell.registry, &readings, "derived", TotalKind::Rate);
    check_totals(&cell.registry, &readings, "derived", TotalKind::Counter);
    check_totals(&cell.registry, &readings, "volume", TotalKind::Counter);
});

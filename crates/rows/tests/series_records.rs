//! The rows and spans of a sensor that has ratings, shifts and annotations.

use std::ops::Range;
use std::sync::LazyLock;

use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use pastnet_evidence::test_support::{CELL, START_MS, TestCell, TestReading, create_sensor};
use pastnet_evidence::{
    Amendment, Curve, FieldValue, Rating, Reading, Record, RecordBody, Registry, Sensor,
    SensorAmendment, SensorBatch, SeriesEffect, SeriesEntry, SeriesRecord, Variable, Verdict,
    validate_flag,
};
use pastnet_protocol::{Decimal, SensorId};
use pastnet_rows::{EffectiveEntry, Format, RowWriter, SensorSeries, SeriesFilter};
use proptest::prelude::*;

const SENSOR: SensorId = SensorId::new(CELL, 8);

fn parse_decimal(text: &str) -> Decimal {
    text.parse().unwrap()
}

/// Returns the rating `slope * stage` for stages from 0 to 10 m.
fn create_rating(variable: &str, slope: i64) -> SeriesEffect {
    let points = [0, 10].map(|stage| (Decimal::new(stage, 0), Decimal::new(stage * slope, 0)));
    SeriesEffect::Rating(Rating {
        variable: variable.into(),
        unit: "m3/s".into(),
        stage_unit: "m".into(),
        source: String::new(),
        curve: Curve::Linear {
            points: points.into(),
        },
    })
}

/// `range` is in milliseconds after [`START_MS`].
fn create_entry(variable: &str, range: Range<u64>, effect: SeriesEffect) -> SeriesEntry {
    SeriesEntry {
        site: "weir".into(),
        variable: variable.into(),
        from_ms: START_MS + range.start,
        to_ms: Some(START_MS + range.end),
        effect,
        reason: "test".into(),
    }
}

/// Returns verified readings that are 1 ms apart. An empty text is a missing value.
fn create_readings(stages: &[&str]) -> Vec<Reading> {
    let create_reading = |(index, stage): (u32, &&str)| {
        let reading = TestReading::new(index).with_values(&[stage.parse().ok()]);
        Reading {
            index,
            timestamp_ms: START_MS + u64::from(index),
            payload: reading.payload.into(),
            verdict: Verdict::Verified,
            received_at_s: Some(reading.received_s),
            is_omitted: false,
            is_anchored: true,
            facts: None,
        }
    };
    (0..).zip(stages).map(create_reading).collect()
}

/// A sensor at the site `weir` with the variables `stage` and `backup`.
struct Gauge {
    cell: TestCell,
    stored_ms: u64,
}

impl Gauge {
    fn new() -> Self {
        let mut cell = TestCell::new(1);
        let create_variable = |name: &str| Variable {
            name: name.into(),
            unit: "m".into(),
        };
        let sensor = Sensor {
            site: "weir".into(),
            variables: ["stage", "backup"].map(create_variable).into(),
            ..create_sensor("gauge")
        };
        cell.add_root_record(RecordBody::Sensors(SensorBatch::new(SENSOR, vec![sensor])));
        Self {
            cell,
            stored_ms: START_MS,
        }
    }

    fn sign_entry(&mut self, entry: SeriesEntry) -> Record {
        let record = SeriesRecord {
            sensors: vec![SENSOR],
            entry: Some(entry),
        };
        self.cell.add_operator_record(RecordBody::Series(record))
    }

    fn store_entry(&mut self, variable: &str, range: Range<u64>, effect: SeriesEffect) -> Record {
        let record = self.sign_entry(create_entry(variable, range, effect));
        self.stored_ms += 1000;
        self.cell.attest_record(&record, self.stored_ms);
        record
    }

    fn write_file(&self, mut writer: RowWriter<Vec<u8>>, readings: &[Reading]) -> Vec<u8> {
        writer
            .write_readings(&self.cell.registry, SENSOR, readings)
            .unwrap();
        writer.finish().unwrap()
    }

    /// Returns `index,variable,value,claimed_value,qualifier,corrected_value` of each row of `variables`.
    fn list_rows(&self, variables: &[&str], readings: &[Reading]) -> Vec<String> {
        let writer = RowWriter::new(Format::Csv, Vec::new())
            .unwrap()
            .with_series(SeriesFilter {
                variables: variables.iter().map(|name| name.to_string()).collect(),
                ..Default::default()
            });
        let file = self.write_file(writer, readings);
        let records = csv::Reader::from_reader(file.as_slice())
            .into_records()
            .map(Result::unwrap);
        Vec::from_iter(
            records.map(|record| [2, 4, 5, 11, 12, 13].map(|index| &record[index]).join(",")),
        )
    }
}

#[test]
fn latest_rating_applies_with_a_shift_that_is_not_older() {
    let mut gauge = Gauge::new();
    gauge.store_entry("stage", 3..9, create_rating("discharge", 30));
    gauge.store_entry("stage", 1..12, create_rating("discharge", 99));
    gauge.store_entry("stage", 1..7, create_rating("discharge", 10));
    gauge.store_entry("stage", 2..8, SeriesEffect::Shift(parse_decimal("0.5")));
    gauge.store_entry("stage", 4..12, SeriesEffect::Shift(parse_decimal("-0.1")));
    gauge.store_entry("stage", 5..8, SeriesEffect::Shift(parse_decimal("0.5")));
    let mut readings = create_readings(&["1", "1", "1", "1", "1", "1", "9.6", "", "1", "1"]);
    let mut expected = [
        "1,discharge,10,,,10",
        "2,discharge,15,,shifted,15",
        "3,discharge,30,,,30",
        "4,discharge,27,,shifted,27",
        "5,discharge,45,,shifted,45",
        "6,discharge,,,shifted;outside_rating,",
        "7,discharge,,,shifted,",
        "8,discharge,30,,,30",
    ];
    assert_eq!(gauge.list_rows(&["discharge"], &readings), expected);
    readings.reverse();
    expected.reverse();
    assert_eq!(gauge.list_rows(&["discharge"], &readings), expected);
}

#[test]
fn annotations_change_only_the_qualifier_and_the_corrected_value() {
    let mut gauge = Gauge::new();
    gauge.store_entry("stage", 0..9, create_rating("discharge", 10));
    gauge.store_entry("stage", 0..2, SeriesEffect::Offset(parse_decimal("0.25")));
    gauge.store_entry("stage", 0..1, SeriesEffect::Offset(parse_decimal("-0.050")));
    gauge.store_entry(
        "discharge",
        0..1,
        SeriesEffect::Offset(parse_decimal("100")),
    );
    gauge.store_entry("stage", 2..3, SeriesEffect::Exclude);
    gauge.store_entry("discharge", 3..4, SeriesEffect::Exclude);
    for (end, text) in [(4, "ice"), (3, "debris"), (3, "ice")] {
        gauge.store_entry("stage", 2..end, SeriesEffect::Flag(text.into()));
    }
    gauge.store_entry("backup", 0..9, SeriesEffect::Exclude);
    let mut readings = create_readings(&["1.0", "9.9", "2", "3", "4"]);
    (readings[4].verdict, readings[4].received_at_s) = (Verdict::AwaitingWitnesses, None);
    let expected = [
        "0,stage,1.0,,offset,1.200",
        "0,discharge,10,,offset,112",
        "1,stage,9.9,,offset,10.15",
        "1,discharge,99,,offset;outside_rating,",
        "2,stage,2,,excluded;ice;debris,",
        "2,discharge,20,,excluded;ice;debris,",
        "3,stage,3,,ice,3",
        "3,discharge,30,,excluded;ice,",
        "4,stage,,4,,",
        "4,discharge,,40,,",
    ];
    assert_eq!(gauge.list_rows(&[], &readings), expected);
    let series = SensorSeries::new(&gauge.cell.registry, SENSOR);
    let evaluator = series.create_evaluator(&series.list_derived_spans()[0]);
    assert_eq!(
        evaluator.list_excluded_ranges(),
        vec![START_MS + 2..START_MS + 4; 1]
    );
}

#[test]
fn large_sum_loses_decimal_places_and_then_overflows() {
    let mut gauge = Gauge::new();
    gauge.store_entry("stage", 0..3, SeriesEffect::Offset(parse_decimal("-100")));
    gauge.store_entry("stage", 1..2, SeriesEffect::Offset(parse_decimal("1e-38")));
    let readings = create_readings(&["0.123456789012345678", "100", "-9223372036854775800"]);
    let corrected = Vec::from_iter(
        (gauge.list_rows(&[], &readings).iter())
            .map(|row| row.split_once(",,").unwrap().1.to_owned()),
    );
    let tiny = format!("offset,{}", parse_decimal("1e-38"));
    assert_eq!(
        corrected,
        ["offset,-99.8765432109876544", &tiny, "offset;overflow,"]
    );
}

#[test]
fn record_needs_an_attestation_no_withdrawal_and_the_site() {
    let mut gauge = Gauge::new();
    gauge.sign_entry(create_entry("stage", 0..9, SeriesEffect::Exclude));
    let offset = gauge.store_entry("stage", 0..9, SeriesEffect::Offset(parse_decimal("1")));
    gauge.store_entry("stage", 0..9, SeriesEffect::Withdrawal(offset.id()));
    gauge.store_entry("stage", 0..9, SeriesEffect::Flag("ice".into()));
    gauge.store_entry("stage", 0..9, create_rating("discharge", 10));
    let amendment = gauge.cell.add_root_record(RecordBody::Amendment(Amendment {
        sensors: vec![SensorAmendment {
            sensor: SENSOR,
            changes: vec![FieldValue::Site("canal".into())],
        }],
        corrected_from_ms: Some(START_MS + 1),
        reason: "moved".into(),
    }));
    gauge.cell.attest_record(&amendment, gauge.stored_ms);
    let expected = [
        "0,stage,1,,ice,1",
        "0,discharge,10,,ice,10",
        "1,stage,1,,,1",
    ];
    assert_eq!(
        gauge.list_rows(&[], &create_readings(&["1", "1"])),
        expected
    );
}

#[test]
fn measured_variable_wins_and_a_derived_one_is_not_rated() {
    let mut gauge = Gauge::new();
    gauge.store_entry("stage", 0..9, create_rating("backup", 2));
    gauge.store_entry("stage", 0..9, create_rating("volume", 3));
    gauge.store_entry("stage", 0..9, create_rating("discharge", 4));
    gauge.store_entry("discharge", 0..9, create_rating("load", 5));
    // The payloads end before the channel of `backup`.
    gauge.store_entry("backup", 1..9, create_rating("discharge", 6));
    let expected = [
        "0,stage,1,,,1",
        "0,discharge,4,,,4",
        "0,volume,3,,,3",
        "1,stage,1,,,1",
        "1,volume,3,,,3",
    ];
    assert_eq!(
        gauge.list_rows(&[], &create_readings(&["1", "1"])),
        expected
    );
}

#[test]
fn derived_span_continues_across_ratings_and_selects_its_ranges() {
    let mut gauge = Gauge::new();
    for (range, slope) in [(1..5, 1), (3..7, 2), (8..9, 3)] {
        gauge.store_entry("stage", range, create_rating("discharge", slope));
    }
    let (filter, registry) = (SeriesFilter::new("weir", "discharge"), &gauge.cell.registry);
    let expected = [START_MS + 1..START_MS + 7, START_MS + 8..START_MS + 9];
    let spans = filter.select_spans(&SensorSeries::new(registry, SENSOR));
    assert_eq!(
        Vec::from_iter(spans.iter().map(|span| span.range_ms.clone())),
        expected
    );
    let ranges = filter.list_ranges(registry, SENSOR, &(0..u64::MAX));
    assert_eq!(
        Vec::from_iter(ranges.iter().map(|range| range.from_ms..range.to_ms)),
        expected
    );
}

#[test]
fn every_format_has_the_columns_and_old_exhibits_do_not() {
    let mut gauge = Gauge::new();
    let readings = create_readings(&["1", "1", "1"]);
    let write_old_files = |gauge: &Gauge| {
        [RowWriter::new_version_1_csv, RowWriter::new_version_2_csv]
            .map(|create_writer| gauge.write_file(create_writer(Vec::new()), &readings))
    };
    let old_files = write_old_files(&gauge);
    let [first_id, second_id] = [0..2, 2..3].map(|range| {
        hex::encode(
            gauge
                .store_entry("stage", range, create_rating("discharge", 10))
                .id(),
        )
    });
    let flag = "=1,\"a\"";
    gauge.store_entry("stage", 0..1, SeriesEffect::Flag(flag.into()));
    gauge.store_entry("stage", 1..3, SeriesEffect::Offset(parse_decimal("0.5")));
    assert_eq!(write_old_files(&gauge), old_files);
    assert!(old_files[1].ends_with(b",4096,\n"));

    let write_file =
        |format| gauge.write_file(RowWriter::new(format, Vec::new()).unwrap(), &readings);
    let csv = String::from_utf8(write_file(Format::Csv)).unwrap();
    assert!(
        csv.contains(&format!(",4096,,\"'=1,\"\"a\"\"\",10,{first_id}\n")),
        "{csv}"
    );
    let expected = [
        (flag, 1.0, None),
        (flag, 10.0, Some(first_id.as_str())),
        ("offset", 1.5, None),
        ("offset", 15.0, Some(first_id.as_str())),
        ("offset", 1.5, None),
        ("offset", 15.0, Some(second_id.as_str())),
    ];
    let json = write_file(Format::JsonLines);
    let values = serde_json::Deserializer::from_slice(&json).into_iter();
    let rows: Vec<serde_json::Value> = values.map(Result::unwrap).collect();
    let columns = rows.iter().map(|row| {
        (
            row["qualifier"].as_str().unwrap(),
            row["corrected_value"].as_f64().unwrap(),
            row["rating"].as_str(),
        )
    });
    assert_eq!(Vec::from_iter(columns), expected);
    let reader =
        SerializedFileReader::new(bytes::Bytes::from(write_file(Format::Parquet))).unwrap();
    let rows = Vec::from_iter(reader.get_row_iter(None).unwrap().map(Result::unwrap));
    let columns = rows.iter().map(|row| {
        (
            row.get_string(13).unwrap().as_str(),
            row.get_double(14).unwrap(),
            row.get_string(15).ok().map(String::as_str),
        )
    });
    assert_eq!(Vec::from_iter(columns), expected);
}

#[test]
fn ambiguous_flags_are_refused() {
    assert_eq!(validate_flag("ice, estimated"), Ok(()));
    for text in ["", "ice;debris", "excluded"] {
        assert!(validate_flag(text).is_err(), "{text:?}");
    }
}

proptest! {
    #[test]
    fn spans_and_evaluators_select_the_latest_rating(
        ratings in prop::collection::vec((0..12u64, 1..12u64, 0..2usize), 0..8),
        is_version_4: bool,
    ) {
        static REGISTRY: LazyLock<Registry> = LazyLock::new(|| Gauge::new().cell.registry);
        let entries = Vec::from_iter(ratings.iter().map(|&(from, length, channel)| {
            create_entry(["stage", "backup"][channel], from..from + length, create_rating("discharge", 1))
        }));
        let effective = (0..).zip(&entries).map(|(index, entry)| EffectiveEntry { id: [index; 32], entry });
        let series = SensorSeries::with_entries(&REGISTRY, SENSOR, effective.collect());
        let series = if is_version_4 { series.with_version_4_rules() } else { series };
        let spans = series.list_derived_spans();
        for time in 0..24 {
            let started = (0..).zip(&ratings).filter(|(_, (from, length, _))| *from <= time && (time < from + length || !is_version_4));
            let latest = started.max_by_key(|(index, rating)| (rating.0, *index));
            let expected = latest.filter(|(_, (from, length, _))| time < from + length).map(|(index, rating)| (index, rating.2));
            let selected = (spans.iter().filter(|span| span.range_ms.contains(&(START_MS + time)))).map(|span| {
                let (id, _) = series.create_evaluator(span).get_adjustments(START_MS + time).rating.unwrap();
                (id[0], span.channel)
            });
            assert_eq!(Vec::from_iter(selected), Vec::from_iter(expected), "time {time}");
        }
    }
}

//! The row formats, read back with their libraries.

use std::sync::LazyLock;

use parquet::basic::ColumnOrder;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use pastnet_evidence::test_support::{CELL, START_MS, TestCell, TestReading, create_sensor};
use pastnet_evidence::{Reading, RecordBody, Registry, Sensor, SensorBatch, Variable, Verdict};
use pastnet_protocol::{Decimal, SensorId};
use pastnet_rows::{COLUMN_NAMES, Format, RowWriter};

const SENSOR: SensorId = SensorId::new(CELL, 8);

/// Shared, because generating a cell's keys takes far longer than a test case.
static REGISTRY: LazyLock<Registry> = LazyLock::new(|| {
    let mut cell = TestCell::new(1);
    let create_variable = |(name, unit): (&str, &str)| Variable {
        name: name.to_owned(),
        unit: unit.to_owned(),
    };
    let definition = Sensor {
        site: "Mill, \"upper\"".to_owned(),
        variables: [("stage", "m"), ("=1+1", "")].map(create_variable).into(),
        ..create_sensor("007")
    };
    cell.add_root_record(RecordBody::Sensors(SensorBatch::new(
        SENSOR,
        vec![definition],
    )));
    cell.registry
});

/// Writes a two-channel reading, a closing block, a pending reading and a refuted one.
fn write_readings(writer: &mut RowWriter<Vec<u8>>, first_value: Decimal) {
    let create_reading = |index, values: &[Option<Decimal>], verdict| {
        let reading = TestReading::new(index).with_values(values);
        let received_at_s = (verdict == Verdict::Verified).then_some(reading.received_s);
        Reading {
            index,
            timestamp_ms: reading.timestamp_ms + 5,
            payload: reading.payload.into(),
            verdict,
            received_at_s,
            is_omitted: verdict == Verdict::Conflict,
            is_anchored: true,
            facts: None,
        }
    };
    let readings = vec![
        create_reading(0, &[Some(first_value), None], Verdict::Verified),
        create_reading(1, &[], Verdict::Verified),
        create_reading(
            2,
            &[Some(Decimal::new(21200, 0))],
            Verdict::AwaitingWitnesses,
        ),
        create_reading(3, &[Some(Decimal::new(999, 0))], Verdict::Conflict),
    ];
    writer.write_readings(&REGISTRY, SENSOR, &readings).unwrap();
}

fn write_file(format: Format, first_value: Decimal) -> Vec<u8> {
    let mut writer = RowWriter::new(format, Vec::new()).unwrap();
    write_readings(&mut writer, first_value);
    writer.with_metadata("key", "value").finish().unwrap()
}

fn open_parquet(first_value: Decimal) -> SerializedFileReader<bytes::Bytes> {
    SerializedFileReader::new(write_file(Format::Parquet, first_value).into()).unwrap()
}

/// polars 1.20 to 1.42 refuse a file with any other column order.
#[test]
fn parquet_declares_only_the_type_defined_column_order() {
    let reader = open_parquet(Decimal::new(-50, 3));
    let orders = reader.metadata().file_metadata().column_orders().unwrap();
    let is_type_defined = |order| matches!(order, &ColumnOrder::TYPE_DEFINED_ORDER(_));
    assert!(orders.iter().all(is_type_defined), "{orders:?}");
}

#[test]
fn csv_keeps_digits_and_neutralizes_formulas() {
    let expected = r#"site,sensor,index,timestamp,variable,value,unit,verdict,reason,received_at,clock_error_ms,claimed_value,qualifier,corrected_value,rating
"Mill, ""upper""",007,0,2027-01-15T08:00:00.005Z,stage,-0.050,m,verified,,2027-01-15T08:00:01.000Z,4096,,,-0.050,
"Mill, ""upper""",007,0,2027-01-15T08:00:00.005Z,'=1+1,,,verified,,2027-01-15T08:00:01.000Z,4096,,,,
"Mill, ""upper""",007,2,2027-01-15T08:00:20.005Z,stage,,m,pending,awaiting_witnesses,,4096,21200,,,
"#;
    assert_eq!(
        String::from_utf8(write_file(Format::Csv, Decimal::new(-50, 3))).unwrap(),
        expected
    );
}

#[test]
fn json_lines_use_numbers_strings_and_null() {
    let text = String::from_utf8(write_file(Format::JsonLines, Decimal::new(-50, 3))).unwrap();
    assert!(text.contains("\"value\":-0.050,"));
    let rows: Vec<serde_json::Value> = text
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect();
    let expected = serde_json::json!({
        "site": "Mill, \"upper\"", "sensor": "007", "index": 0, "timestamp": "2027-01-15T08:00:00.005Z",
        "variable": "=1+1", "value": null, "unit": "", "verdict": "verified", "reason": null,
        "received_at": "2027-01-15T08:00:01.000Z", "clock_error_ms": 4096, "claimed_value": null,
        "qualifier": null, "corrected_value": null, "rating": null,
    });
    assert_eq!((rows.len(), &rows[1]), (3, &expected));
    assert_eq!(
        (rows[2]["value"].as_u64(), rows[2]["claimed_value"].as_u64()),
        (None, Some(21200))
    );
}

#[test]
fn parquet_has_typed_columns_and_metadata() {
    let reader = open_parquet(Decimal::new(-50, 3));
    let metadata = reader.metadata().file_metadata();
    assert!(
        metadata
            .schema_descr()
            .columns()
            .iter()
            .map(|column| column.name())
            .eq([&COLUMN_NAMES[..12], &["exact_value"], &COLUMN_NAMES[12..]].concat())
    );
    assert_eq!(
        metadata.key_value_metadata().unwrap()[0].value.as_deref(),
        Some("value")
    );
    let rows: Vec<_> = reader
        .get_row_iter(None)
        .unwrap()
        .map(Result::unwrap)
        .collect();
    assert_eq!(rows[0].get_double(5).unwrap(), -0.05);
    assert_eq!(rows[0].get_string(12).unwrap(), "-0.050");
    assert!(rows[1].get_double(5).is_err() && rows[2].get_double(5).is_err());
    assert_eq!(rows[2].get_double(11).unwrap(), 21200.0);
    assert_eq!(
        rows[2].get_timestamp_millis(3).unwrap(),
        START_MS as i64 + 20_005
    );
    assert_eq!(rows[2].get_string(8).unwrap(), "awaiting_witnesses");
}

proptest::proptest! {
    #[test]
    fn csv_holds_every_value(mantissa: i64, shift in 0..64, scale in 0..=38u8) {
        let value = Decimal::new(mantissa >> shift, scale);
        let text = String::from_utf8(write_file(Format::Csv, value)).unwrap();
        assert!(text.contains(&format!(",stage,{value},m,")), "{text}");
    }

    #[test]
    fn parquet_holds_every_value(mantissa: i64, shift in 0..64, scale in 0..=38u8) {
        let value = Decimal::new(mantissa >> shift, scale);
        let reader = open_parquet(value);
        let row = reader.get_row_iter(None).unwrap().next().unwrap().unwrap();
        assert_eq!(*row.get_string(12).unwrap(), value.to_string());
        assert_eq!(row.get_double(5).unwrap(), value.to_string().parse::<f64>().unwrap());
    }
}

#[test]
fn omitted_rows_are_counted_or_written_on_request() {
    for (has_all_rows, expected) in [(false, (3, 1)), (true, (4, 0))] {
        let mut writer = RowWriter::new(Format::Csv, Vec::new())
            .unwrap()
            .with_all_rows(has_all_rows);
        write_readings(&mut writer, Decimal::new(1, 0));
        assert_eq!((writer.row_count(), writer.omitted_row_count()), expected);
    }
}

#[test]
fn variable_filter_keeps_one_channel() {
    let mut writer = RowWriter::new(Format::Csv, Vec::new())
        .unwrap()
        .with_series(pastnet_rows::SeriesFilter {
            variables: ["stage".to_owned()].into(),
            ..Default::default()
        });
    write_readings(&mut writer, Decimal::new(1, 0));
    assert_eq!(writer.row_count(), 2);
}

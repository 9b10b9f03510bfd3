//! The row formats, read back with their libraries.

use std::sync::Arc;

use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use pastnet_client::rows::{COLUMN_NAMES, Format, RowWriter};
use pastnet_client::{Page, Reading, Series};
use pastnet_evidence::test_support::{CELL, START_MS, TestCell, TestReading, create_sensor};
use pastnet_evidence::{RecordBody, Sensor, SensorBatch, Variable, Verdict};
use pastnet_protocol::{Decimal, SensorId};

/// Returns a page with a two-channel reading, a closing block and a pending reading.
fn create_page(first_value: Decimal) -> Page {
    let (mut cell, sensor) = (TestCell::new(1), SensorId::new(CELL, 8));
    let create_variable = |(name, unit): (&str, &str)| Variable {
        name: name.to_owned(),
        unit: unit.to_owned(),
    };
    let definition = Sensor {
        site: "Mill, \"upper\"".to_owned(),
        variables: [("stage", "m"), ("=1+1", "")].map(create_variable).into(),
        ..create_sensor("007")
    };
    cell.add_root_record(RecordBody::Sensors(SensorBatch {
        first_sensor: sensor,
        sensors: vec![definition],
    }));
    let create_reading = |index, values: &[Option<Decimal>], verdict| {
        let reading = TestReading::new(index).with_values(values);
        let received_at_s = (verdict == Verdict::Verified).then_some(reading.received_s);
        Reading {
            index,
            timestamp_ms: reading.timestamp_ms + 5,
            payload: reading.payload.into(),
            verdict,
            received_at_s,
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
    ];
    let series = vec![Series {
        sensor,
        from_ms: 0,
        to_ms: u64::MAX,
        readings,
    }];
    Page {
        cell: CELL,
        registry: Arc::new(cell.registry),
        has_quorum: true,
        as_of_ms: START_MS,
        series,
        evidence: None,
    }
}

fn write_page(format: Format, first_value: Decimal) -> std::io::Result<Vec<u8>> {
    let mut writer = RowWriter::new(format, Vec::new())?;
    writer.write_page(&create_page(first_value))?;
    writer.with_metadata("key", "value").finish()
}

#[test]
fn csv_keeps_digits_and_neutralizes_formulas() {
    let expected = r#"site,sensor,index,timestamp,variable,value,unit,verdict,reason,received_at,clock_error_ms
"Mill, ""upper""",007,0,2027-01-15T08:00:00.005Z,stage,-0.050,m,verified,,2027-01-15T08:00:01.000Z,4096
"Mill, ""upper""",007,0,2027-01-15T08:00:00.005Z,'=1+1,,,verified,,2027-01-15T08:00:01.000Z,4096
"Mill, ""upper""",007,2,2027-01-15T08:00:20.005Z,stage,21200,m,pending,awaiting_witnesses,,4096
"#;
    assert_eq!(
        String::from_utf8(write_page(Format::Csv, Decimal::new(-50, 3)).unwrap()).unwrap(),
        expected
    );
}

#[test]
fn json_lines_use_numbers_strings_and_null() {
    let text =
        String::from_utf8(write_page(Format::JsonLines, Decimal::new(-50, 3)).unwrap()).unwrap();
    assert!(text.contains("\"value\":-0.050,"));
    let rows: Vec<serde_json::Value> = text
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect();
    let expected = serde_json::json!({
        "site": "Mill, \"upper\"", "sensor": "007", "index": 0, "timestamp": "2027-01-15T08:00:00.005Z",
        "variable": "=1+1", "value": null, "unit": "", "verdict": "verified", "reason": null,
        "received_at": "2027-01-15T08:00:01.000Z", "clock_error_ms": 4096,
    });
    assert_eq!((rows.len(), &rows[1]), (3, &expected));
}

#[test]
fn parquet_has_typed_columns_and_metadata() {
    let reader = SerializedFileReader::new(bytes::Bytes::from(
        write_page(Format::Parquet, Decimal::new(-50, 3)).unwrap(),
    ))
    .unwrap();
    let metadata = reader.metadata().file_metadata();
    assert!(
        metadata
            .schema_descr()
            .columns()
            .iter()
            .map(|column| column.name())
            .eq(COLUMN_NAMES)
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
    assert_eq!(
        rows[0].get_decimal(5).unwrap().data(),
        (-5 * 10i128.pow(16)).to_be_bytes()
    );
    assert!(rows[1].get_decimal(5).is_err());
    assert_eq!(
        rows[2].get_timestamp_millis(3).unwrap(),
        START_MS as i64 + 20_005
    );
    assert_eq!(rows[2].get_string(8).unwrap(), "awaiting_witnesses");
}

#[test]
fn parquet_refuses_to_round_a_value() {
    assert!(write_page(Format::Parquet, Decimal::new(i64::MAX, 0)).is_ok());
    assert!(
        write_page(Format::Parquet, Decimal::new(1, 19))
            .unwrap_err()
            .to_string()
            .contains("decimal places")
    );
}

#[test]
fn variable_filter_keeps_one_channel() {
    let mut writer = RowWriter::new(Format::Csv, Vec::new())
        .unwrap()
        .with_variable("stage");
    writer.write_page(&create_page(Decimal::new(1, 0))).unwrap();
    assert_eq!(writer.row_count(), 2);
}

//! When ratings and annotations count, and that an exhibit cannot omit them.

use std::sync::LazyLock;

use pastnet_evidence::test_support::*;
use pastnet_evidence::*;
use pastnet_protocol::Decimal;

static TEST_CELL: LazyLock<TestCell> = LazyLock::new(|| TestCell::new(1));
const AT_MS: u64 = START_MS + 60_000;

fn create_body(effect: SeriesEffect) -> RecordBody {
    RecordBody::Series(SeriesRecord {
        sensors: vec![SENSOR],
        entry: Some(SeriesEntry {
            site: "weir".to_owned(),
            variable: "stage".to_owned(),
            from_ms: START_MS,
            to_ms: None,
            effect,
            reason: "survey".to_owned(),
        }),
    })
}

fn create_rating(points: &[(&str, &str)]) -> SeriesEffect {
    let parse_point =
        |(stage, discharge): &(&str, &str)| (stage.parse().unwrap(), discharge.parse().unwrap());
    SeriesEffect::Rating(Rating {
        variable: "discharge".to_owned(),
        unit: "cfs".to_owned(),
        stage_unit: "ft".to_owned(),
        source: String::new(),
        curve: Curve::Logarithmic {
            points: points.iter().map(parse_point).collect(),
            offsets: vec![(Decimal::new(0, 0), Decimal::new(20, 1))],
        },
    })
}

/// Returns the stored time of each record that counts, and that of its withdrawal.
fn list_stored_times(cell: &TestCell) -> Vec<(u64, Option<u64>)> {
    let records = cell.registry.list_series_records(SENSOR).into_iter();
    Vec::from_iter(records.map(|stored| (stored.stored_ms, stored.withdrawal.map(|(_, ms)| ms))))
}

#[test]
fn record_and_withdrawal_count_only_once_the_cell_attests_them() {
    let mut cell = TEST_CELL.clone();
    let record = cell.add_operator_record(create_body(SeriesEffect::Exclude));
    assert_eq!(list_stored_times(&cell), []);
    let first = cell.attest_record(&record, AT_MS);
    let withdrawal = cell.add_operator_record(create_body(SeriesEffect::Withdrawal(record.id())));
    assert_eq!(list_stored_times(&cell), [(AT_MS, None)]);
    let second = cell.attest_record(&withdrawal, AT_MS + 1);
    assert_eq!(list_stored_times(&cell), [(AT_MS, Some(AT_MS + 1))]);

    let listed_ids = (cell.registry).list_relevant_record_ids(SENSOR.cell(), &[SENSOR]);
    for expected in [&record, &first, &withdrawal, &second] {
        assert!(listed_ids.contains(&expected.id()), "{expected:?}");
    }
}

#[test]
fn operator_cannot_withdraw_a_record_of_the_root_key() {
    let mut cell = TEST_CELL.clone();
    let record = cell.add_root_record(create_body(SeriesEffect::Exclude));
    let withdrawal = cell.add_operator_record(create_body(SeriesEffect::Withdrawal(record.id())));
    cell.attest_record(&record, AT_MS);
    cell.attest_record(&withdrawal, AT_MS);
    assert_eq!(list_stored_times(&cell), [(AT_MS, None)]);
}

#[test]
fn root_key_cannot_state_the_stored_time() {
    let mut cell = TEST_CELL.clone();
    let record = cell.add_operator_record(create_body(SeriesEffect::Exclude));
    let activation = cell.sign_record(&cell.root_key, create_activation(&record, START_MS));
    let error = cell.registry.insert_all(vec![activation]).unwrap_err();
    assert!(error.to_string().contains("needs no activation"), "{error}");
}

#[test]
fn exhibit_of_the_sensor_must_disclose_the_entry() {
    let mut cell = TEST_CELL.clone();
    let record = cell.add_operator_record(create_body(SeriesEffect::Exclude));
    let mut records = cell.registry.disclose_records([], &[SENSOR]).unwrap();
    let check_records = |records: &[Record]| {
        Registry::from_disclosed_records(cell.registry.fingerprint(), records.to_vec())?
            .check_disclosure(&[SENSOR])
    };
    check_records(&records).unwrap();
    *records.iter_mut().find(|other| **other == record).unwrap() =
        record.withhold_entries(|_| true).unwrap();
    assert!(matches!(
        check_records(&records),
        Err(Error::WithheldEntry { .. })
    ));
}

#[test]
fn unusable_rating_is_no_record() {
    for (points, expected) in [
        (&[("3", "30")][..], "expected 2 or more"),
        (&[("3", "30"), ("3.00", "40")], "3.00 follows 3"),
        (&[("3", "30"), ("4", "-1")], "expected 0 or more"),
    ] {
        let body = create_body(create_rating(points));
        let result =
            (TEST_CELL.root_key).sign_record(&TEST_CELL.registry.fingerprint(), AT_MS, body);
        assert!(
            result.unwrap_err().to_string().contains(expected),
            "{expected}"
        );
    }
}

/// The file stands for stored data and must never be regenerated.
#[test]
fn version_5_records_match_the_golden_file() {
    let mut cell = TEST_CELL.clone();
    let effects = [
        create_rating(&[("2.99", "30"), ("4.00", "110")]),
        SeriesEffect::Shift(Decimal::new(-4, 2)),
        SeriesEffect::Flag("ice".to_owned()),
        SeriesEffect::Exclude,
        SeriesEffect::Offset(Decimal::new(150, 2)),
        SeriesEffect::MeterChange {
            last: Some(Decimal::new(81_250, 0)),
            first: None,
        },
        SeriesEffect::Withdrawal([7; 32]),
    ];
    let records = effects.map(|effect| cell.add_operator_record(create_body(effect)));
    let bytes = include_bytes!("golden/registry-v5.txt");
    assert!(encode_records(&records) == bytes);
    for (stored, record) in decode_records(bytes).unwrap().iter().zip(&records) {
        assert_eq!(stored.get_body(), record.get_body());
    }
}

#[test]
fn cell_attests_no_device_rating_of_an_operator_beside_one_of_the_root_key() {
    let create_rating_body =
        |discharge| create_body(create_rating(&[("3", "1"), ("4", discharge)]));
    let list_awaited =
        |cell: &TestCell| Vec::from_iter(cell.registry.list_unattested_records(CELL).cloned());
    let mut cell = TEST_CELL.clone();
    let root_rating = cell.add_root_record(create_rating_body("2"));
    cell.attest_record(&root_rating, AT_MS);
    cell.add_operator_record(create_rating_body("100"));
    let later_root_rating = cell.add_root_record(create_rating_body("3"));
    assert_eq!(list_awaited(&cell), [later_root_rating]);
}

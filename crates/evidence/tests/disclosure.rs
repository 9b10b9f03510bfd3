//! Withheld entries, superseded records, amendments and the other kinds of version 2.

use std::sync::LazyLock;

use pastnet_evidence::test_support::*;
use pastnet_evidence::*;
use pastnet_protocol::{CellId, SensorId, StationId};

static TEST_CELL: LazyLock<TestCell> = LazyLock::new(|| TestCell::new(1));
const NEIGHBOUR: SensorId = SensorId::new(CELL, 6);
const REMOTE_SENSOR: SensorId = SensorId::new(CellId(2), 0);
const SITE: &str = "site of sensor-5";

fn create_amendment(
    sensor: SensorId,
    value: FieldValue,
    corrected_from_ms: Option<u64>,
) -> RecordBody {
    RecordBody::Amendment(Amendment {
        sensors: vec![SensorAmendment {
            sensor,
            changes: vec![value],
        }],
        corrected_from_ms,
        reason: format!("amended {}", sensor.number()),
    })
}

fn create_service_end(device: Device) -> RecordBody {
    RecordBody::EndOfService(EndOfService {
        device,
        at_ms: START_MS + 500,
        reason: "removed".to_owned(),
    })
}

fn create_address_change(station: u16, address: &str) -> RecordBody {
    let station = TEST_CELL.registry.get_station(StationId(station)).unwrap();
    RecordBody::AddressChange(AddressChange {
        station: station.id,
        addresses: Some(StationAddresses {
            backhaul: vec![address.to_owned()],
            ..station.get_addresses()
        }),
    })
}

/// Returns a cell that has a record of each kind that version 2 adds or changes.
fn create_populated_cell() -> TestCell {
    let mut cell = TEST_CELL.clone();
    cell.add_root_record(RecordBody::Cells(vec![Cell {
        id: CellId(2),
        stations: (2..9).map(StationId).collect(),
    }]));
    let remote_sensor = Sensor {
        site: SITE.to_owned(),
        attributes: [("depth".to_owned(), "3 m".to_owned())].into(),
        ..create_sensor("remote")
    };
    let definition = cell.operator_key.sign_with_inline_attributes(
        &cell.registry.fingerprint(),
        START_MS + cell.registry.len() as u64,
        RecordBody::Sensors(SensorBatch::new(REMOTE_SENSOR, [remote_sensor])),
    );
    cell.registry.insert_all(vec![definition.unwrap()]).unwrap();
    cell.add_operator_record(RecordBody::Sites(SiteList {
        cell: CELL,
        sites: vec![Site {
            devices: vec![SENSOR, REMOTE_SENSOR],
            name: SITE.to_owned(),
        }],
    }));
    let declaration = cell.add_operator_record(RecordBody::Declaration(Declaration {
        subject: Subject::Sensors(vec![NEIGHBOUR]),
        at_ms: START_MS,
        reason: "the neighbour is a suspect".to_owned(),
    }));
    cell.withdraw_declaration(&declaration);
    cell.declare_sensor(START_MS + 900);
    cell.add_operator_record(create_address_change(3, "hub.example.org:7400"));
    cell.add_operator_record(RecordBody::TimeZone("America/Boise".to_owned()));
    for body in [
        RecordBody::DeliveryLimit(DeliveryLimit::default()),
        create_service_end(Device::Sensor(SENSOR)),
        create_amendment(SENSOR, FieldValue::Unit(0, "ft".to_owned()), None),
        create_amendment(
            NEIGHBOUR,
            FieldValue::Site("hidden site".to_owned()),
            Some(0),
        ),
    ] {
        let record = cell.add_root_record(body);
        cell.add_operator_record(create_activation(&record, START_MS + 1000));
    }
    cell
}

/// Returns what an exhibit of [`SENSOR`] holds if its summaries list every record.
fn disclose_sensor(registry: &Registry) -> Vec<Record> {
    let ids = registry.list_records().map(Record::id);
    registry.disclose_records(ids, &[SENSOR]).unwrap()
}

#[test]
fn disclosure_proves_its_sensor_and_describes_nothing_else() {
    let complete = create_populated_cell().registry;
    let bytes = encode_records(&disclose_sensor(&complete));
    let text = str::from_utf8(&bytes).unwrap();
    let complete_bytes = encode_records(complete.list_records());
    for private in [
        "sensor-6",
        "remote",
        "station-0",
        "region-",
        "127.0.0.1",
        "hub.example",
        "suspect",
        "hidden site",
        "amended 6",
        "[2,3,4,5,6,7,8]",
    ] {
        assert!(
            str::from_utf8(&complete_bytes).unwrap().contains(private),
            "{private}"
        );
        assert!(!text.contains(private), "{private}");
    }
    assert_eq!(text.matches("-74.5").count(), 1);

    let records = decode_records(&bytes).unwrap();
    for record in &records {
        serde_json::from_str::<serde_json::Value>(record.get_content()).unwrap();
    }
    let partial = Registry::from_disclosed_records(complete.fingerprint(), records).unwrap();
    assert_eq!(partial.len(), complete.len());
    assert_eq!(partial.check_disclosure(&[SENSOR]), Ok(()));
    assert!(partial.check_disclosure(&[NEIGHBOUR]).is_err());
    assert_eq!(partial.get_sensor(SENSOR), complete.get_sensor(SENSOR));
    assert_eq!(partial.list_tenures(CELL), complete.list_tenures(CELL));
    assert_eq!(partial.get_compromise_time_ms(SENSOR), Some(START_MS + 900));
    assert_eq!(partial.get_end_of_service_ms(SENSOR), Some(START_MS + 500));
    assert_eq!(partial.list_site_devices(SITE), [SENSOR, REMOTE_SENSOR]);
    assert_eq!(partial.get_sensor(REMOTE_SENSOR), None);
    let signature = TEST_CELL.signers[0].sign(&[1; 32]);
    assert_eq!(
        SignatureVerifier::default().verify(&partial, &[1; 32], &signature),
        Ok(())
    );
}

#[test]
fn no_entry_can_be_changed_and_only_the_reason_for_a_sensor_can_be_withheld() {
    let complete = create_populated_cell().registry;
    let records = disclose_sensor(&complete);
    let load_with = |index: usize, record: Record| {
        let mut records = records.clone();
        records[index] = record;
        Registry::from_disclosed_records(complete.fingerprint(), records)?
            .check_disclosure(&[SENSOR])
    };
    let mut checked_count = 0;
    for (index, record) in records.iter().enumerate() {
        let content = record.get_content();
        for entry_index in 0..content.matches('\t').count() {
            let reduced = record
                .withhold_entries(|other| other == entry_index)
                .unwrap();
            assert_eq!(reduced.id(), record.id());
            if reduced.get_content() != content {
                let result = load_with(index, reduced);
                let is_optional = entry_index == 0
                    && record.get_body().get_reason().is_some()
                    && record.scope() != Scope::Global;
                match is_optional {
                    true => assert_eq!(result, Ok(()), "{content}"),
                    false => assert!(
                        matches!(result, Err(Error::WithheldEntry { .. })),
                        "{content}"
                    ),
                }
                checked_count += 1;
            }
        }
        if content.contains("\"salt\":\"") {
            let changed = content.replacen("\"salt\":\"", "\"salt\":\"0", 1);
            let changed =
                Record::from_parts(*record.get_signer(), *record.get_signature(), changed);
            assert!(load_with(index, changed.unwrap()).is_err());
        }
    }
    // The sensor, its cell and site, its changes, and three reasons.
    assert_eq!(checked_count, 7);
}

#[test]
fn station_or_client_refuses_a_copy_with_a_withheld_entry() {
    let mut cell = TEST_CELL.clone();
    let record = cell.clone().declare_sensor(START_MS);
    let reduced = record.withhold_entries(|_| true).unwrap();
    assert!(cell.registry.insert_all(vec![reduced]).is_err());
    assert_eq!(
        cell.registry.insert_all(vec![record.clone()]),
        Ok(vec![record])
    );
}

#[test]
fn copies_of_a_record_are_united() {
    let complete = create_populated_cell().registry;
    let mut records = disclose_sensor(&complete);
    records.extend(complete.disclose_records([], &[NEIGHBOUR]).unwrap());
    let united = Registry::from_disclosed_records(complete.fingerprint(), records).unwrap();
    assert_eq!(united.check_disclosure(&[SENSOR, NEIGHBOUR]), Ok(()));
}

#[test]
fn only_the_root_key_supersedes_or_corrects_the_past() {
    let mut cell = TEST_CELL.clone();
    let fingerprint = cell.registry.fingerprint();
    let body = RecordBody::Sensors(SensorBatch::new(SENSOR, [create_sensor("other")]));
    let correction = create_amendment(SENSOR, FieldValue::Site("other".to_owned()), Some(0));
    for record in [
        cell.operator_key
            .sign_successor(&fingerprint, 0, body, [7; 32])
            .unwrap(),
        cell.sign_record(&cell.operator_key, correction),
        cell.sign_record(
            &cell.operator_key,
            RecordBody::DeliveryLimit(DeliveryLimit::default()),
        ),
    ] {
        let result = cell.registry.insert_all(vec![record]);
        assert!(matches!(result, Err(Error::UnauthorizedRecord { .. })));
    }
    assert!(!cell.registry.holds_or_supersedes(&[7; 32]));
}

#[test]
fn amendment_applies_from_its_stored_time_and_a_correction_from_its_own_time() {
    let mut cell = TEST_CELL.clone();
    let describe_versions = |registry: &Registry| -> Vec<String> {
        let describe = |(from_ms, sensor): (u64, &Sensor)| {
            let offset_ms = from_ms.saturating_sub(START_MS);
            format!("{offset_ms} {} {}", sensor.site, sensor.variables[0].unit)
        };
        registry
            .list_sensor_versions(SENSOR)
            .map(describe)
            .collect()
    };
    let record = cell.add_operator_record(create_amendment(
        SENSOR,
        FieldValue::Unit(0, "ft".to_owned()),
        None,
    ));
    assert_eq!(describe_versions(&cell.registry), ["0 site of sensor-5 m"]);
    assert_eq!(
        Vec::from_iter(cell.registry.list_unattested_records(CELL)),
        [&record]
    );
    cell.attest_record(&record, START_MS + 100);
    let correction = cell.add_root_record(create_amendment(
        SENSOR,
        FieldValue::Site("weir".to_owned()),
        Some(0),
    ));
    cell.attest_record(&correction, START_MS + 200);
    assert_eq!(
        describe_versions(&cell.registry),
        ["0 weir m", "100 weir ft"]
    );
    let get_unit = |time_ms| {
        &cell
            .registry
            .get_sensor_at(SENSOR, time_ms)
            .unwrap()
            .variables[0]
            .unit
    };
    assert_eq!(
        [get_unit(START_MS + 99), get_unit(START_MS + 100)],
        ["m", "ft"]
    );
    let changes = cell.registry.list_sensor_changes(SENSOR).iter();
    let old_values = Vec::from_iter(changes.map(|change| change.old_value.format_value()));
    assert_eq!(old_values, ["m", SITE]);
    assert_eq!(cell.registry.list_site_sensors("weir"), [SENSOR]);
    assert_eq!(cell.registry.list_site_sensors(SITE), []);

    let mut records = Vec::from_iter(cell.registry.list_records().cloned());
    records.reverse();
    let reversed = Registry::from_records(cell.registry.fingerprint(), records).unwrap();
    assert_eq!(
        describe_versions(&reversed),
        describe_versions(&cell.registry)
    );
}

#[test]
fn summaries_list_the_records_that_change_a_row() {
    let registry = create_populated_cell().registry;
    let ids = registry.list_relevant_record_ids(CELL, &[SENSOR]);
    let count_kind = |kind| {
        let records = ids.iter().map(|id| registry.get_record(id).unwrap());
        records
            .filter(|record| record.get_body().get_kind() == kind)
            .count()
    };
    let kinds = [
        "delivery_limit",
        "end_of_service",
        "amendment",
        "activation",
        "sites",
    ];
    assert_eq!(kinds.map(count_kind), [1, 1, 1, 3, 1]);
}

#[test]
fn end_of_service_can_be_withdrawn_and_excludes_no_notary() {
    let mut cell = TEST_CELL.clone();
    let is_admitted = |registry: &Registry, station| {
        let key = registry
            .get_station(StationId(station))
            .unwrap()
            .transport_key;
        registry.find_transport_peer(&key).is_some()
    };
    cell.add_operator_record(create_service_end(Device::Station(StationId(0))));
    let relay_end = cell.add_operator_record(create_service_end(Device::Station(StationId(8))));
    let sensor_end = cell.add_operator_record(create_service_end(Device::Sensor(SENSOR)));
    assert!(is_admitted(&cell.registry, 0) && !is_admitted(&cell.registry, 8));
    cell.withdraw_declaration(&relay_end);
    cell.withdraw_declaration(&sensor_end);
    assert!(is_admitted(&cell.registry, 8));
    assert_eq!(cell.registry.get_end_of_service_ms(SENSOR), None);
}

#[test]
fn address_change_lapses_with_its_signer() {
    let mut cell = TEST_CELL.clone();
    let get_addresses = |registry: &Registry| {
        registry
            .get_station(StationId(3))
            .unwrap()
            .backhaul_addresses
            .clone()
    };
    cell.add_operator_record(create_address_change(3, "hub.example.org:7400"));
    assert_eq!(get_addresses(&cell.registry), ["hub.example.org:7400"]);
    cell.add_root_record(RecordBody::Revocation(Revocation {
        key: cell.operator_key.get_public_key(),
        reason: String::new(),
        ..Revocation::default()
    }));
    assert_eq!(get_addresses(&cell.registry), ["127.0.0.1:0"]);
}

/// The file stands for stored data and must never be regenerated.
#[test]
fn version_2_records_match_the_golden_file() {
    let expected = create_populated_cell().registry;
    let records = decode_records(include_bytes!("golden/registry-v2.txt")).unwrap();
    let stored = Registry::from_records(expected.fingerprint(), records).unwrap();
    let list_bodies = |registry: &Registry| {
        Vec::from_iter(
            registry
                .list_records()
                .map(|record| (record.id(), record.get_body().clone())),
        )
    };
    assert_eq!(list_bodies(&stored), list_bodies(&expected));
}

fn create_definition_with_gate_code(code: &str) -> RecordBody {
    let sensor = Sensor {
        attributes: [("Gate code".to_owned(), code.to_owned())].into(),
        ..create_sensor("gated")
    };
    RecordBody::Sensors(SensorBatch::new(SensorId::new(CELL, 40), [sensor]))
}

/// An expected failure: the record's id covers the entry that has both the definition and the attribute.
#[test]
#[should_panic(expected = "the copy has the gate code")]
fn spare_attribute_of_an_earlier_release_is_withheld() {
    let mut cell = TEST_CELL.clone();
    cell.add_record_with_inline_attributes(create_definition_with_gate_code("4711"));
    let records = (cell
        .registry
        .disclose_records([], &[SensorId::new(CELL, 40)]))
    .unwrap();
    assert!(
        collect_spare_attributes(&records).is_empty(),
        "the copy has the gate code"
    );
}

#[test]
fn definitions_that_differ_in_a_spare_attribute_have_one_result() {
    let id = SensorId::new(CELL, 40);
    for has_inline_attributes in [false, true] {
        let mut cell = TEST_CELL.clone();
        let first = cell.add_operator_record(create_definition_with_gate_code("4711"));
        let second = match has_inline_attributes {
            true => (cell.operator_key.sign_with_inline_attributes(
                &cell.registry.fingerprint(),
                START_MS,
                create_definition_with_gate_code("4711"),
            ))
            .unwrap(),
            false => cell.add_operator_record(create_definition_with_gate_code("4712")),
        };
        let [registry, reversed] = [[&first, &second], [&second, &first]].map(|records| {
            let mut registry = TEST_CELL.registry.clone();
            for record in records {
                registry.insert_all(vec![record.clone()]).unwrap();
            }
            registry
        });
        assert_eq!(registry.get_sensor(id), reversed.get_sensor(id));
        let records = registry.disclose_records([], &[id]).unwrap();
        let disclosed = Registry::from_disclosed_records(registry.fingerprint(), records).unwrap();
        assert_eq!(
            [&registry, &disclosed].map(|it| it.get_sensor(id).is_some()),
            [!has_inline_attributes; 2]
        );
    }
}

#[test]
fn reason_that_was_also_given_for_another_sensor_is_withheld() {
    let mut cell = create_populated_cell();
    for (sensors, reason) in [
        (vec![SENSOR, NEIGHBOUR], "in one record"),
        (vec![SENSOR], "in two records"),
        (vec![REMOTE_SENSOR], "in two records"),
        (vec![SENSOR], "of one sensor"),
    ] {
        cell.add_operator_record(RecordBody::Declaration(Declaration {
            subject: Subject::Sensors(sensors),
            at_ms: START_MS,
            reason: reason.to_owned(),
        }));
    }
    let records = cell.registry.disclose_records([], &[SENSOR]).unwrap();
    let text = String::from_iter(records.iter().map(Record::get_content));
    assert_eq!(
        ["in one record", "in two records", "of one sensor"].map(|it| text.contains(it)),
        [false, false, true]
    );
    let disclosed = Registry::from_disclosed_records(cell.registry.fingerprint(), records).unwrap();
    disclosed.check_disclosure(&[SENSOR]).unwrap();
    assert_eq!(disclosed.get_compromise_time_ms(SENSOR), Some(START_MS));
}

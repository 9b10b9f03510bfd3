//! Authority, revocation, membership and order independence of the registry.

use std::sync::LazyLock;

use pastnet_evidence::test_support::*;
use pastnet_evidence::*;
use pastnet_protocol::{CellId, Quorum, SensorId, StationId};
use proptest::prelude::*;

static TEST_CELL: LazyLock<TestCell> = LazyLock::new(|| TestCell::new(1));
const ADDED_SENSOR: SensorId = SensorId::new(CELL, 8);

fn define_sensor(first_sensor: SensorId, name: &str) -> RecordBody {
    RecordBody::Sensors(SensorBatch::new(first_sensor, vec![create_sensor(name)]))
}

fn get_sensor_name(registry: &Registry, sensor: SensorId) -> Option<&str> {
    registry
        .get_sensor(sensor)
        .map(|sensor| sensor.name.as_str())
}

fn list_member_ids(registry: &Registry) -> Vec<u16> {
    registry
        .get_members(CELL)
        .unwrap_or_default()
        .iter()
        .map(|member| member.station.0)
        .collect()
}

#[test]
fn operator_cannot_change_whose_signatures_count() {
    let mut cell = TEST_CELL.clone();
    let change = cell.create_change(0, 7, START_MS, &[]);
    let bodies = [
        RecordBody::Parameters(Parameters {
            quorum: Quorum { f: 2, k: 1 },
            ..Parameters::default()
        }),
        RecordBody::Stations(cell.registry.list_stations().cloned().collect()),
        RecordBody::Cells(vec![Cell {
            id: CELL,
            stations: (2..9).map(StationId).collect(),
        }]),
        RecordBody::Operator(NamedKey {
            name: String::new(),
            key: [1; 32],
        }),
        RecordBody::Revocation(Revocation {
            key: [1; 32],
            reason: String::new(),
            ..Revocation::default()
        }),
        RecordBody::Replacement(Replacement {
            cell: CELL,
            change: change.clone(),
            reason: String::new(),
        }),
        RecordBody::Recovery(Recovery {
            cell: CELL,
            at_ms: 0,
            survivors: Vec::new(),
            changes: vec![change],
            reason: String::new(),
        }),
        RecordBody::Rekeys(Rekeys {
            cell: CELL,
            slot: SlotId(0),
            generation: 1,
            messages: Vec::new(),
        }),
    ];
    for body in bodies {
        let record = cell.sign_record(&cell.operator_key, body);
        let result = cell.registry.insert_all(vec![record]);
        assert!(
            matches!(result, Err(Error::UnauthorizedRecord { .. })),
            "{result:?}"
        );
    }
}

#[test]
fn invalid_records_are_rejected_and_the_rest_is_inserted() {
    let mut cell = TEST_CELL.clone();
    let body = || define_sensor(ADDED_SENSOR, "added");
    let valid = cell.sign_record(&cell.operator_key, body());
    let invalid = [
        cell.sign_record(&RecordKey::from_seed(&[9; 32]), body()),
        cell.root_key
            .sign_record(&RootFingerprint([0; 32]), 0, body())
            .unwrap(),
        Record::from_parts(
            *valid.get_signer(),
            *valid.get_signature(),
            valid.get_content().replace("added", "other"),
        )
        .unwrap(),
        Record::from_parts(*valid.get_signer(), [0; 64], valid.get_content().to_owned()).unwrap(),
    ];
    for record in &invalid {
        assert!(cell.registry.insert_all(vec![record.clone()]).is_err());
    }
    let (inserted, error) = cell
        .registry
        .insert_valid([&invalid[..], &[valid.clone(), valid.clone()]].concat());
    assert_eq!((inserted, error.is_some()), (vec![valid], true));
    assert_eq!(cell.registry.find_sensor("added"), Some(ADDED_SENSOR));
}

#[test]
fn malformed_bodies_cannot_be_signed() {
    let declare = |sensors| {
        RecordBody::Declaration(Declaration {
            subject: Subject::Sensors(sensors),
            at_ms: 0,
            reason: String::new(),
        })
    };
    let last_sensor = SensorId::new(CELL, (1 << 20) - 1);
    let bodies = [
        declare(Vec::new()),
        declare(vec![SENSOR, SensorId::new(CellId(2), 0)]),
        RecordBody::Cells(vec![Cell {
            id: CELL,
            stations: vec![StationId(0); 7],
        }]),
        RecordBody::Parameters(Parameters {
            quorum: Quorum { f: 1, k: 2 },
            ..Parameters::default()
        }),
        RecordBody::Sensors(SensorBatch::new(last_sensor, vec![create_sensor("a"); 2])),
        RecordBody::Sensors(SensorBatch::new(
            SENSOR,
            vec![Sensor {
                window_length: 0,
                ..create_sensor("a")
            }],
        )),
    ];
    for body in bodies {
        assert!(
            TEST_CELL
                .root_key
                .sign_record(&TEST_CELL.registry.fingerprint(), 0, body.clone())
                .is_err(),
            "{body:?}"
        );
    }
}

#[test]
fn record_file_reports_the_line_of_a_truncation() {
    let bytes = encode_records(TEST_CELL.registry.list_records());
    assert_eq!(decode_records(&bytes).unwrap().len(), 5);
    let error = decode_records(&bytes[..bytes.len() - 1]).unwrap_err();
    assert!(error.to_string().contains("line 5"), "{error}");
}

#[test]
fn earliest_declaration_in_force_applies() {
    let mut cell = TEST_CELL.clone();
    cell.declare_sensor(300);
    let earlier = cell.declare_sensor(100);
    assert_eq!(cell.registry.get_compromise_time_ms(SENSOR), Some(100));
    cell.withdraw_declaration(&earlier);
    assert_eq!(cell.registry.get_compromise_time_ms(SENSOR), Some(300));
    assert_eq!(
        cell.registry.get_compromise_time_ms(SensorId(SENSOR.0 + 1)),
        None
    );
}

#[test]
fn withdrawal_needs_the_declarations_scope_and_authority() {
    let mut cell = TEST_CELL.clone();
    let body = Declaration {
        subject: Subject::Sensors(vec![SENSOR]),
        at_ms: 5,
        reason: String::new(),
    };
    let declaration = cell.add_root_record(RecordBody::Declaration(body));
    let (root_key, operator_key) = (cell.root_key.clone(), cell.operator_key.clone());
    let mut withdraw = |key: &RecordKey, declaration, scope| {
        let record = cell.sign_record(
            key,
            RecordBody::Withdrawal(Withdrawal {
                declaration,
                scope,
                reason: String::new(),
            }),
        );
        cell.registry.insert_all(vec![record]).is_ok()
    };
    assert!(!withdraw(
        &operator_key,
        declaration.id(),
        declaration.scope()
    ));
    assert!(!withdraw(&root_key, declaration.id(), Scope::Global));
    assert!(!withdraw(&root_key, [0; 32], declaration.scope()));
    assert!(withdraw(&root_key, declaration.id(), declaration.scope()));
}

#[test]
fn revocation_voids_all_records_that_it_does_not_retain() {
    let mut cell = TEST_CELL.clone();
    let declaration = cell.declare_sensor(300);
    let sensor = cell.add_operator_record(define_sensor(ADDED_SENSOR, "genuine"));
    cell.withdraw_declaration(&declaration);
    cell.declare_sensor(100);
    cell.add_operator_record(define_sensor(ADDED_SENSOR, "relabelled"));
    cell.add_operator_record(RecordBody::Reader(NamedKey {
        name: "thief".to_owned(),
        key: [4; 32],
    }));
    assert_eq!(get_sensor_name(&cell.registry, ADDED_SENSOR), None);
    assert_eq!(
        cell.registry.find_transport_peer(&[4; 32]),
        Some(TransportPeer::Reader)
    );

    cell.revoke_operator(&[&declaration, &sensor]);
    cell.withdraw_declaration(&declaration);
    assert_eq!(cell.registry.get_compromise_time_ms(SENSOR), Some(300));
    assert_eq!(
        get_sensor_name(&cell.registry, ADDED_SENSOR),
        Some("genuine")
    );
    assert_eq!(cell.registry.find_transport_peer(&[4; 32]), None);
}

#[test]
fn operator_cannot_relabel_or_shadow_a_root_signed_sensor() {
    let mut cell = TEST_CELL.clone();
    cell.add_operator_record(define_sensor(SENSOR, "relabelled"));
    cell.add_operator_record(define_sensor(SensorId::new(CellId(0), 0), "sensor-5"));
    assert_eq!(get_sensor_name(&cell.registry, SENSOR), Some("sensor-5"));
    assert_eq!(cell.registry.find_sensor("sensor-5"), Some(SENSOR));
}

#[test]
fn new_device_continues_its_site() {
    let mut cell = TEST_CELL.clone();
    assert_eq!(cell.registry.get_successor(SENSOR), None);
    let successor = Sensor {
        name: "new".to_owned(),
        predecessor: Some(SENSOR),
        installed_at_ms: START_MS + 1,
        ..create_sensor("sensor-5")
    };
    cell.add_operator_record(RecordBody::Sensors(SensorBatch::new(
        ADDED_SENSOR,
        vec![successor],
    )));
    assert_eq!(
        cell.registry.list_site_sensors("site of sensor-5"),
        [SENSOR, ADDED_SENSOR]
    );
    assert_eq!(cell.registry.get_successor(SENSOR), Some(ADDED_SENSOR));
}

#[test]
fn station_never_holds_a_second_tenure() {
    let mut cell = TEST_CELL.clone();
    cell.replace_station(0, 7, START_MS, &[]);
    cell.replace_station(1, 0, START_MS, &[]);
    cell.replace_station(2, 3, START_MS, &[]);
    assert_eq!(list_member_ids(&cell.registry), [7, 1, 2, 3, 4, 5, 6]);
    assert_eq!(cell.registry.get_slot(CELL, StationId(0)), None);
}

#[test]
fn cell_has_no_members_without_the_parameters() {
    let records = TEST_CELL
        .registry
        .list_records()
        .filter(|record| record.get_body().get_kind() != "parameters");
    let registry =
        Registry::from_records(TEST_CELL.registry.fingerprint(), records.cloned().collect())
            .unwrap();
    assert_eq!(registry.get_members(CELL), None);
}

/// A registry with records that compete for every piece of derived state.
static CONTESTED_REGISTRY: LazyLock<Registry> = LazyLock::new(|| {
    let mut cell = TEST_CELL.clone();
    let retained = [
        cell.declare_sensor(300),
        cell.add_operator_record(define_sensor(ADDED_SENSOR, "a")),
    ];
    cell.withdraw_declaration(&retained[0]);
    cell.add_operator_record(define_sensor(ADDED_SENSOR, "b"));
    cell.add_operator_record(define_sensor(SENSOR, "c"));
    cell.add_root_record(define_sensor(SENSOR, "d"));
    cell.declare_stations(1..2, START_MS, Some(17));
    let change = SlotChange {
        since_ms: START_MS + 1,
        ..cell.create_change(0, 7, 0, &[])
    };
    cell.replace_station(0, 7, START_MS, &[]);
    cell.add_root_record(RecordBody::Replacement(Replacement {
        cell: CELL,
        change,
        reason: String::new(),
    }));
    cell.replace_station(0, 8, START_MS + 5, &[]);
    let moved = Station {
        region: "elsewhere".to_owned(),
        ..cell.registry.get_station(StationId(2)).unwrap().clone()
    };
    cell.add_root_record(RecordBody::Stations(vec![moved]));
    cell.add_root_record(RecordBody::Parameters(Parameters {
        seal_interval_ms: 5,
        ..Parameters::default()
    }));
    cell.revoke_operator(&[]);
    cell.revoke_operator(&[&retained[0], &retained[1]]);
    cell.registry
});

fn describe_state(registry: &Registry) -> String {
    let sensors = [SENSOR, ADDED_SENSOR];
    let stations: Vec<_> = registry
        .list_tenures(CELL)
        .iter()
        .map(|tenure| {
            (
                tenure,
                registry.get_station(tenure.station),
                registry.get_capture_period(tenure.station),
            )
        })
        .collect();
    let definitions = sensors.map(|sensor| {
        (
            registry.get_sensor(sensor),
            registry.get_compromise_time_ms(sensor),
        )
    });
    format!(
        "{:?}",
        (
            registry.parameters(),
            stations,
            definitions,
            registry.list_relevant_record_ids(CELL, &sensors)
        )
    )
}

#[test]
fn relevant_records_alone_give_the_same_state() {
    let registry = &*CONTESTED_REGISTRY;
    assert_eq!(list_member_ids(registry), [8, 1, 2, 3, 4, 5, 6]);
    assert_eq!(
        [SENSOR, ADDED_SENSOR].map(|sensor| get_sensor_name(registry, sensor)),
        [Some("d"), Some("a")]
    );
    let ids = registry.list_relevant_record_ids(CELL, &[SENSOR, ADDED_SENSOR]);
    let records = ids
        .iter()
        .map(|id| registry.get_record(id).unwrap().clone())
        .collect();
    assert_eq!(
        describe_state(&Registry::from_records(registry.fingerprint(), records).unwrap()),
        describe_state(registry)
    );
    assert!(
        registry
            .list_relevant_record_ids(CELL, &[SensorId::new(CELL, 0)])
            .len()
            < ids.len()
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn state_does_not_depend_on_arrival_order(mut records in Just(Vec::from_iter(CONTESTED_REGISTRY.list_records().cloned())).prop_shuffle()) {
        let mut registry = Registry::new(CONTESTED_REGISTRY.fingerprint());
        // A record that precedes its dependency is offered again. The deepest chain has three.
        for _ in 0..3 {
            records.retain(|record| registry.insert_all(vec![record.clone()]).is_err());
        }
        prop_assert_eq!(records, []);
        prop_assert_eq!(describe_state(&registry), describe_state(&CONTESTED_REGISTRY));
    }
}

#[test]
fn insert_stops_checking_after_many_rejections() {
    let mut cell = TestCell::new(1);
    let valid = cell.clone().declare_sensor(START_MS);
    let forged = Record::from_parts(
        *valid.get_signer(),
        [0; 64],
        " ".to_owned() + valid.get_content(),
    )
    .unwrap();
    for (forged_count, expected_count) in [(256, 0), (255, 1)] {
        let mut records = vec![forged.clone(); forged_count];
        records.push(valid.clone());
        let (inserted, error) = cell.registry.insert_valid(records);
        assert!(inserted.len() == expected_count && error.is_some());
    }
}

#[test]
fn void_definitions_take_only_their_own_numbers() {
    let mut cell = TEST_CELL.clone();
    for number in [8, 10, SensorId::MAX_PER_CELL - 1] {
        cell.add_operator_record(define_sensor(SensorId::new(CELL, number), "void"));
    }
    cell.revoke_operator(&[]);
    assert_eq!(cell.registry.get_next_sensor_number(CELL), 9);
    assert_eq!(cell.registry.find_unused_sensor_numbers(CELL, 2), 11);
}

#[test]
fn no_number_of_later_address_changes_displaces_an_earlier_fallback() {
    let (mut cell, station) = (TEST_CELL.clone(), StationId(3));
    let original = cell.registry.get_station(station).unwrap().get_addresses();
    for port in 1..100 {
        let addresses = Some(StationAddresses {
            backhaul: vec![format!("host:{port}")],
            ..original.clone()
        });
        let body = RecordBody::AddressChange(AddressChange { station, addresses });
        let issued_at_ms = [START_MS + 1000 - port, u64::MAX - port][port as usize % 2];
        let fingerprint = cell.registry.fingerprint();
        let record = cell
            .operator_key
            .sign_record(&fingerprint, issued_at_ms, body);
        cell.registry.insert_all(vec![record.unwrap()]).unwrap();
    }
    let definition = cell.registry.get_station(station).unwrap();
    let fallbacks = cell.registry.list_backhaul_fallbacks(definition);
    assert_eq!(fallbacks[..2], ["127.0.0.1:0", "host:2"]);
    assert_eq!(fallbacks.len(), 16);
}

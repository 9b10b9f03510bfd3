//! A second definition of a station's id or a sensor's number, in every order of arrival.

use std::sync::LazyLock;

use pastnet_evidence::test_support::*;
use pastnet_evidence::*;
use pastnet_protocol::{CellId, SensorId, StationId};

static TEST_CELL: LazyLock<TestCell> = LazyLock::new(|| TestCell::new(1));
/// The same station ids with other keys.
static OTHER_CELL: LazyLock<TestCell> = LazyLock::new(|| TestCell::new(2));
const SUCCESSOR: StationId = StationId(7);
const REPLACED_AT_MS: u64 = START_MS + 1000;
const DIGEST: Hash = [3; 32];

/// Returns the registries that `TEST_CELL` becomes through each rotation of `records` and of their
/// reverse, and from each of them the part that an exhibit of `sensor` holds.
fn list_registries(records: &[Record], sensor: SensorId) -> Vec<Registry> {
    let mut registries = Vec::new();
    for mut order in [records.to_vec(), records.iter().rev().cloned().collect()] {
        for _ in 0..records.len() {
            order.rotate_left(1);
            let mut registry = TEST_CELL.registry.clone();
            for record in &order {
                registry.insert_all(vec![record.clone()]).unwrap();
            }
            let disclosed = registry.disclose_records([], &[sensor]).unwrap();
            let fingerprint = registry.fingerprint();
            registries.push(Registry::from_disclosed_records(fingerprint, disclosed).unwrap());
            registries.push(registry);
        }
    }
    registries
}

fn sign_change<const N: usize>(issued_at_ms: u64, bodies: [RecordBody; N]) -> Vec<Record> {
    let fingerprint = TEST_CELL.registry.fingerprint();
    let sign_record = |body| (TEST_CELL.root_key).sign_record(&fingerprint, issued_at_ms, body);
    bodies.map(|body| sign_record(body).unwrap()).into()
}

fn define_successor(keys: &TestCell) -> RecordBody {
    RecordBody::Stations(vec![keys.registry.get_station(SUCCESSOR).unwrap().clone()])
}

fn sign_replacement(keys: &TestCell, cell: CellId, issued_at_ms: u64) -> Vec<Record> {
    let replacement = RecordBody::Replacement(Replacement {
        cell,
        change: TEST_CELL.create_change(0, SUCCESSOR.0, issued_at_ms, &[]),
        reason: String::new(),
    });
    sign_change(issued_at_ms, [define_successor(keys), replacement])
}

fn is_signature_valid(registry: &Registry, keys: &TestCell) -> bool {
    let signature = keys.signers[usize::from(SUCCESSOR.0)].sign(&DIGEST);
    let mut verifier = SignatureVerifier::default();
    let is_valid = verifier.verify(registry, &DIGEST, &signature).is_ok();
    let batch_results = verifier.verify_all(registry, &[(DIGEST, &signature); 256]);
    assert_eq!(batch_results[0].is_ok(), is_valid);
    is_valid
}

fn is_selected(registry: &Registry, keys: &TestCell) -> bool {
    let get_root = |registry: &Registry| registry.get_station(SUCCESSOR).unwrap().signing_root;
    get_root(registry) == get_root(&keys.registry)
}

#[test]
fn relay_with_a_members_id_does_not_displace_it() {
    for relay_ms in [REPLACED_AT_MS - 1, REPLACED_AT_MS + 1] {
        let records = [
            sign_replacement(&TEST_CELL, CELL, REPLACED_AT_MS),
            sign_change(relay_ms, [define_successor(&OTHER_CELL)]),
        ];
        for registry in list_registries(&records.concat(), SENSOR) {
            assert!(is_selected(&registry, &TEST_CELL));
            assert!(is_signature_valid(&registry, &TEST_CELL));
            assert!(!is_signature_valid(&registry, &OTHER_CELL));
        }
    }
}

#[test]
fn displacing_definition_does_not_hide_the_members_amendment() {
    let amended = Station {
        region: "elsewhere".to_owned(),
        ..TEST_CELL.registry.get_station(SUCCESSOR).unwrap().clone()
    };
    let records = [
        sign_replacement(&TEST_CELL, CELL, REPLACED_AT_MS),
        sign_change(REPLACED_AT_MS + 1, [RecordBody::Stations(vec![amended])]),
        sign_change(REPLACED_AT_MS + 2, [define_successor(&OTHER_CELL)]),
    ];
    let registries = list_registries(&records.concat(), SENSOR);
    for registry in registries.iter().skip(1).step_by(2) {
        assert_eq!(registry.get_station(SUCCESSOR).unwrap().region, "elsewhere");
    }
}

#[test]
fn members_of_two_cells_with_one_id_both_keep_their_signatures() {
    let other_cell = Cell {
        id: CellId(2),
        stations: (0..7).map(StationId).collect(),
    };
    let records = [
        sign_change(START_MS, [RecordBody::Cells(vec![other_cell])]),
        sign_replacement(&TEST_CELL, CELL, REPLACED_AT_MS),
        sign_replacement(&OTHER_CELL, CellId(2), REPLACED_AT_MS + 1),
    ]
    .concat();
    for registry in list_registries(&records, SENSOR) {
        assert!(is_selected(&registry, &TEST_CELL));
        assert!(is_signature_valid(&registry, &TEST_CELL));
    }
    for registry in list_registries(&records, SensorId::new(CellId(2), 0)) {
        assert!(is_signature_valid(&registry, &OTHER_CELL));
    }
}

#[test]
fn repeated_replacement_of_one_slot_selects_the_successor_that_applies() {
    let records = [
        sign_replacement(&OTHER_CELL, CELL, REPLACED_AT_MS),
        sign_replacement(&TEST_CELL, CELL, REPLACED_AT_MS + 1),
    ];
    for registry in list_registries(&records.concat(), SENSOR) {
        assert!(is_selected(&registry, &TEST_CELL));
    }
}

const ADDED_SENSOR: SensorId = SensorId::new(CELL, 8);

fn sign_sensors(first_sensor: SensorId, names: &[&str]) -> Record {
    let batch = SensorBatch::new(first_sensor, names.iter().map(|name| create_sensor(name)));
    TEST_CELL.sign_record(&TEST_CELL.operator_key, RecordBody::Sensors(batch))
}

fn get_added_name(registry: &Registry) -> Option<&str> {
    Some(&registry.get_sensor(ADDED_SENSOR)?.name)
}

#[test]
fn attested_sensor_is_not_displaced() {
    let [weir, spring] = ["weir", "spring"].map(|name| sign_sensors(ADDED_SENSOR, &[name]));
    let attestation = TEST_CELL.sign_attestation(0..5, &weir, START_MS);
    for registry in list_registries(&[weir, spring, attestation], ADDED_SENSOR) {
        assert_eq!(get_added_name(&registry), Some("weir"));
        assert_eq!(registry.list_unattested_records(CELL).count(), 0);
    }
}

#[test]
fn sensor_with_two_attested_definitions_or_none_is_undefined() {
    let records = ["weir", "spring"].map(|name| sign_sensors(ADDED_SENSOR, &[name]));
    let attestations =
        (records.each_ref()).map(|it| TEST_CELL.sign_attestation(0..5, it, START_MS));
    for records in [records.to_vec(), [records, attestations].concat()] {
        for registry in list_registries(&records, ADDED_SENSOR) {
            assert_eq!(get_added_name(&registry), None);
        }
    }
}

#[test]
fn attestation_by_a_retired_key_selects_no_sensor() {
    let [weir, spring] = ["weir", "spring"].map(|name| sign_sensors(ADDED_SENSOR, &[name]));
    let attestation = TEST_CELL.sign_attestation(0..5, &weir, START_MS);
    let replacement = sign_replacement(&TEST_CELL, CELL, REPLACED_AT_MS);
    let records = [vec![weir, spring, attestation], replacement].concat();
    for registry in list_registries(&records, ADDED_SENSOR) {
        assert_eq!(get_added_name(&registry), None);
    }
}

#[test]
fn cell_attests_sensors_only_while_no_definition_contradicts_them() {
    let mut registry = TEST_CELL.registry.clone();
    let mut list_unattested = |record: &Record| {
        registry.insert_all(vec![record.clone()]).unwrap();
        Vec::from_iter(registry.list_unattested_records(CELL).map(Record::id))
    };
    let both = sign_sensors(ADDED_SENSOR, &["spring", "well"]);
    assert_eq!(list_unattested(&both), [both.id()]);
    assert!(list_unattested(&sign_sensors(ADDED_SENSOR, &["weir"])).is_empty());
    assert!(list_unattested(&sign_sensors(SENSOR, &["root-signed"])).is_empty());
    let remainder = sign_sensors(SensorId(ADDED_SENSOR.0 + 1), &["well"]);
    assert_eq!(list_unattested(&remainder), [remainder.id()]);
}

/// Another machine defines the cell `id` with other members, after [`CELL`] has sealed a reading.
fn assert_seal_outlasts_a_new_cell(id: CellId) {
    let seal = TEST_CELL.sign_seal(0..5, &create_readings(0..1));
    let stations = (2..9).map(StationId).collect();
    let records = sign_change(
        REPLACED_AT_MS,
        [RecordBody::Cells(vec![Cell { id, stations }])],
    );
    let confirmation = TEST_CELL.clone().confirm_definitions(&[]);
    for registry in list_registries(&[records, vec![confirmation]].concat(), SENSOR) {
        assert_seal_is_verified(&registry, seal.clone());
    }
}

fn assert_seal_is_verified(registry: &Registry, seal: Excerpt) {
    let results = verify_excerpts(registry, &mut Default::default(), vec![seal.clone()]);
    let excerpts = Vec::from_iter(results.iter().flatten());
    let listing = create_listing(&[], &[seal]);
    let listings = Vec::from_iter((2..7).map(StationId).map(|station| SlotListing {
        slot: registry.get_slot(CELL, station).unwrap(),
        station,
        as_of_ms: START_MS,
        listing: &listing,
    }));
    let range = read::SensorRange::new(SENSOR, 0, u64::MAX);
    let readings = evaluate_sensor(registry, range, &listings, &excerpts).readings;
    assert_eq!(
        Vec::from_iter(readings.iter().map(|reading| reading.verdict)),
        [Verdict::Verified],
        "the later definition displaced the cell"
    );
}

#[test]
fn seal_outlasts_a_cell_with_another_id() {
    assert_seal_outlasts_a_new_cell(CellId(2));
}

#[test]
fn seal_outlasts_a_second_definition_of_its_cell() {
    assert_seal_outlasts_a_new_cell(CELL);
}

#[test]
fn confirmed_relay_outlasts_a_second_definition_of_its_id() {
    let mut records = sign_change(REPLACED_AT_MS, [define_successor(&OTHER_CELL)]);
    let confirmation = RecordBody::Confirmation(Confirmation {
        records: vec![records[0].id()],
        is_complete: false,
    });
    records.extend(sign_change(REPLACED_AT_MS, [confirmation]));
    records.extend(sign_change(
        REPLACED_AT_MS + 1,
        [define_successor(&TEST_CELL)],
    ));
    for registry in list_registries(&records, SENSOR).iter().skip(1).step_by(2) {
        assert!(is_selected(registry, &OTHER_CELL));
    }
}

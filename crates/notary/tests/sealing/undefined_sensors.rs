//! A seal counts whether or not the registry defines its sensors when a member applies it.

use std::path::Path;
use std::sync::Arc;

use pastnet_evidence::read::{Request, Response};
use pastnet_evidence::test_support::create_sensor;
use pastnet_evidence::{
    LeafWriter, Record, RecordBody, RecordKey, Revocation, Sensor, SensorBatch, hash_leaf,
};
use pastnet_notary::StationLogic;
use pastnet_notary::message::{CellMessage, SealMessage};
use pastnet_protocol::{ReadingRef, SensorId};
use pastnet_storage::{MemoryFileSystem, Segment, SegmentStore, get_segment_directory};

use crate::captured::MISSING_VALUE;
use crate::cell::{CELL, SENSOR_COUNT, STATION_COUNT, TestCell};
use crate::golden::open_station;
use crate::replacement::put_records;
use crate::{INTERVAL_MS, start_cell};

const MEMBER: usize = 0;
/// No record uses the number before it, so a void definition leaves it outside the registry's table.
const SENSOR: SensorId = SensorId::new(CELL, SENSOR_COUNT as u32 + 1);

/// Returns a leaf of `SENSOR` with 20 readings from `first_ms` on.
fn create_leaf(first_ms: u64) -> Vec<u8> {
    let mut leaf = LeafWriter::new(SENSOR);
    for index in 0..20 {
        let reading = ReadingRef {
            index,
            timestamp_ms: first_ms + u64::from(index) * 100,
            payload: MISSING_VALUE,
        };
        leaf.push(reading, (first_ms / 1000) as u32 + 2);
    }
    leaf.finish()
}

/// Returns a cell with seals, and an unstored seal of `SENSOR` within their time.
fn start_with_unstored_seal() -> (TestCell, Segment) {
    let mut cell = start_cell();
    let mut seal = Segment::build(CELL, &[create_leaf(cell.now_ms + 5000)]).unwrap();
    cell.run_for(2 * INTERVAL_MS + 3000);
    sign_seal(&cell, &mut seal);
    (cell, seal)
}

pub fn sign_seal(cell: &TestCell, seal: &mut Segment) {
    let signatures = (0..STATION_COUNT).map(|it| cell.sign_statement(it, &seal.statement()));
    seal.set_signatures(signatures.collect());
}

pub fn put_seal(cell: &mut TestCell, station_index: usize, seal: &Segment) {
    let request = Request::PutSegment {
        cell: CELL,
        id: seal.id(),
        bytes: seal.to_bytes(),
    };
    assert_eq!(cell.send_request(station_index, &request), Response::Stored);
}

fn publish_record(cell: &mut TestCell, key: &RecordKey, body: RecordBody) -> Record {
    let fingerprint = cell.provisioned.registry.fingerprint();
    let record = key.sign_record(&fingerprint, cell.now_ms, body).unwrap();
    put_records(cell, 0..STATION_COUNT, std::slice::from_ref(&record));
    record
}

fn define_sensor(cell: &mut TestCell, key: &RecordKey) {
    let sensor = Sensor {
        window_length: 7,
        ..create_sensor("added")
    };
    let body = RecordBody::Sensors(SensorBatch::new(SENSOR, [sensor]));
    publish_record(cell, key, body);
}

fn is_defined(cell: &TestCell) -> bool {
    let node = cell.stations[MEMBER].node.as_ref().unwrap();
    node.get_registry().get_sensor(SENSOR).is_some()
}

/// Runs until `MEMBER` has written a checkpoint, and restarts it.
fn restart_after_checkpoint(cell: &mut TestCell) {
    let list_logs = |cell: &TestCell| {
        let files = cell.stations[MEMBER].data.list_all_files().into_iter();
        Vec::from_iter((files.map(|(name, _)| name)).filter(|it| it.starts_with("cell-0/log/")))
    };
    let previous = list_logs(cell);
    for _ in 0..20 {
        cell.run_for(INTERVAL_MS);
        let current = list_logs(cell);
        if previous.iter().any(|name| !current.contains(name)) {
            cell.restart(MEMBER);
            assert!(cell.get_status(MEMBER).is_disk_intact);
            return cell.run_for(3000);
        }
    }
    panic!("station {MEMBER} wrote no checkpoint");
}

/// Has the root key define `SENSOR`, and checks that `MEMBER` then lists the leaf of `seal`.
#[track_caller]
fn assert_listed_once_defined(cell: &mut TestCell, seal: &Segment) {
    assert!(!is_defined(cell));
    let root_key = cell.provisioned.root_key.clone();
    define_sensor(cell, &root_key);
    cell.run_for(3000);
    assert!(is_defined(cell));
    let Response::Summary(summary, _) = cell.request_summary(MEMBER, SENSOR) else {
        panic!("station {MEMBER} gave no summary");
    };
    let expected = Vec::from_iter(seal.list_leaves().map(|leaf| hash_leaf(&leaf)));
    assert_eq!(summary.body.listings[0].sealed, expected);
}

#[test]
fn restored_seal_is_listed_after_its_sensor_is_defined() {
    let (mut cell, seal) = start_with_unstored_seal();
    put_seal(&mut cell, MEMBER, &seal);
    assert_listed_once_defined(&mut cell, &seal);
}

#[test]
fn announced_seal_of_an_undefined_sensor_outlives_a_checkpoint_and_a_restart() {
    let (mut cell, seal) = start_with_unstored_seal();
    put_seal(&mut cell, 1, &seal);
    let message = CellMessage::Seal(SealMessage::Announce { id: seal.id() });
    cell.inject_cell_message(1, MEMBER, message);
    cell.run_for(3000);
    assert!(cell.list_segments(MEMBER).contains(&seal.id()));
    restart_after_checkpoint(&mut cell);
    assert_listed_once_defined(&mut cell, &seal);
}

#[test]
fn refill_keeps_the_seal_of_an_undefined_sensor() {
    let (mut cell, seal) = start_with_unstored_seal();
    (0..STATION_COUNT).for_each(|station_index| put_seal(&mut cell, station_index, &seal));
    cell.stations[MEMBER].data.erase();
    cell.restart(MEMBER);
    cell.run_for(10_000);
    assert!(cell.get_status(MEMBER).is_caught_up);
    assert_listed_once_defined(&mut cell, &seal);
}

#[test]
fn seal_outlives_a_restart_while_its_definition_is_void() {
    let (mut cell, seal) = start_with_unstored_seal();
    let (root_key, operator_key) = (
        cell.provisioned.root_key.clone(),
        cell.provisioned.operator_key.clone(),
    );
    define_sensor(&mut cell, &operator_key);
    assert!(is_defined(&cell));
    put_seal(&mut cell, MEMBER, &seal);
    restart_after_checkpoint(&mut cell);
    let revocation = Revocation {
        key: operator_key.get_public_key(),
        ..Revocation::default()
    };
    publish_record(&mut cell, &root_key, RecordBody::Revocation(revocation));
    cell.restart(MEMBER);
    assert!(cell.get_status(MEMBER).is_disk_intact);
    restart_after_checkpoint(&mut cell);
    assert_listed_once_defined(&mut cell, &seal);
}

#[test]
fn upgrade_applies_the_seal_that_an_earlier_release_has_skipped() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden/v1");
    let [keys, data] = ["keys", "data"]
        .map(|name| MemoryFileSystem::load_directory(&directory.join(name)).unwrap());
    let mut seal = Segment::build(CELL, &[create_leaf(1_800_000_002_000)]).unwrap();
    sign_seal(&start_cell(), &mut seal);
    let segments = SegmentStore::open(Arc::new(data.clone()), &get_segment_directory(CELL));
    segments.insert(&seal).unwrap();
    for _ in 0..2 {
        let status = open_station(keys.clone(), data.clone());
        assert!(status.is_disk_intact);
        let last_reading_s = status.last_reading_s.get(SENSOR.number() as usize);
        assert_eq!(last_reading_s, Some(&1_800_000_003));
    }
}

//! What a member does whose disk has no space left.

use pastnet_evidence::read::{Request, Response};
use pastnet_evidence::{Declaration, KEY_PERIOD_MS, NamedKey, RecordBody, Subject};
use pastnet_notary::{EXHAUSTED_DISK_BYTES, MIN_FREE_DISK_BYTES, StationLogic};
use pastnet_protocol::SensorId;
use pastnet_storage::FileSystem;
use pastnet_storage::key_files::SIGNER_FILE;

use crate::cell::{CELL, STATION_COUNT, TestCell};
use crate::{INTERVAL_MS, assert_all_sealed, start_cell};

/// Returns a running cell whose disks have a known size, and so a reserve.
fn start_cell_with_reserves() -> TestCell {
    let mut cell = start_cell();
    for station in &cell.stations {
        station.data.set_capacity(Some(1 << 30));
        station.keys.set_capacity(Some(1 << 30));
    }
    cell.run_for(INTERVAL_MS);
    cell
}

fn leave_free_bytes(cell: &TestCell, station_index: usize, free_bytes: u64) {
    let station = &cell.stations[station_index];
    for disk in [&station.data, &station.keys] {
        disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
    }
}

fn store_record(cell: &mut TestCell, body: RecordBody) -> Response {
    let fingerprint = cell.provisioned.registry.fingerprint();
    let record = (cell.provisioned.root_key).sign_record(&fingerprint, cell.now_ms, body);
    let records = vec![record.unwrap()];
    cell.send_request(0, &Request::PutRecords { records })
}

#[test]
fn members_that_fill_together_stop_acking_and_seal_what_they_acked() {
    let mut cell = start_cell_with_reserves();
    (0..STATION_COUNT).for_each(|index| leave_free_bytes(&cell, index, MIN_FREE_DISK_BYTES));
    cell.run_for(INTERVAL_MS);
    let acked_count = cell.acked_count;
    cell.run_for(10 * INTERVAL_MS);
    assert_eq!(cell.acked_count, acked_count);
    let status = cell.get_status(0);
    assert_eq!(status.unsealed_readings, status.uncertified_readings);
    assert!(!cell.read_segments(0, true).is_empty());

    (0..STATION_COUNT).for_each(|index| leave_free_bytes(&cell, index, 1 << 30));
    cell.run_for(10 * INTERVAL_MS);
    assert!(cell.acked_count > 2 * acked_count);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
}

#[test]
fn member_without_a_free_byte_erases_its_key_and_later_catches_up() {
    let mut cell = start_cell_with_reserves();
    leave_free_bytes(&cell, 0, 0);
    cell.run_for(3 * INTERVAL_MS);
    let read_key = |cell: &TestCell| cell.stations[0].keys.read_file(SIGNER_FILE).unwrap();
    let old_key = read_key(&cell);
    cell.is_sampling = false;
    cell.run_for(INTERVAL_MS);
    cell.now_ms += KEY_PERIOD_MS;
    cell.run_for(INTERVAL_MS);
    let status = (cell.stations[0].node.as_ref().unwrap()).get_status(cell.get_now());
    assert!(status.is_disk_full && read_key(&cell) != old_key);
    let summary = cell.request_summary(0, SensorId::new(CELL, 0));
    assert!(matches!(summary, Response::Summary(..)), "{summary:?}");

    leave_free_bytes(&cell, 0, 1 << 30);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
}

/// Restarts a member with `free_bytes`, and asserts that it answers a read.
fn assert_member_answers_after_restart(free_bytes: u64) {
    let mut cell = start_cell_with_reserves();
    leave_free_bytes(&cell, 0, free_bytes);
    cell.restart(0);
    cell.run_for(3 * INTERVAL_MS);
    let summary = cell.request_summary(0, SensorId::new(CELL, 0));
    assert!(
        matches!(summary, Response::Summary(..)),
        "expected a summary, got {summary:?}"
    );
}

#[test]
fn member_with_a_full_disk_answers_after_a_restart() {
    assert_member_answers_after_restart(MIN_FREE_DISK_BYTES - 1);
}

#[test]
#[should_panic(expected = "expected a summary")]
fn member_with_an_exhausted_disk_answers_after_a_restart() {
    assert_member_answers_after_restart(EXHAUSTED_DISK_BYTES - 1);
}

#[test]
fn other_records_leave_space_for_declarations() {
    let mut cell = start_cell_with_reserves();
    leave_free_bytes(&cell, 0, 0);
    cell.run_for(2000);
    let stored_count = (0..100).take_while(|number| {
        let (name, key) = ("x".repeat(50_000), [*number; 32]);
        cell.run_for(1000);
        store_record(&mut cell, RecordBody::Reader(NamedKey { name, key })) == Response::Stored
    });
    assert!((1..20).contains(&stored_count.count()));
    for at_ms in 0..1000 {
        let declaration = RecordBody::Declaration(Declaration {
            subject: Subject::Sensors(vec![SensorId::new(CELL, 0)]),
            at_ms,
            reason: "stolen".to_owned(),
        });
        assert_eq!(store_record(&mut cell, declaration), Response::Stored);
    }
}

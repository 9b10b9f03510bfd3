//! A replacement and one more fault leave a cell with a quorum.

use pastnet_evidence::{Excerpt, Subject};
use pastnet_notary::StationLogic;
use pastnet_notary::message::{CellMessage, SealMessage, SetKind};
use pastnet_protocol::StationId;
use pastnet_storage::{FileSystem, Segment};

use crate::alarms::open_sensors;
use crate::captured::{MISSING_VALUE, sign_forged_readings};
use crate::cell::{STATION_COUNT, TestCell};
use crate::replacement::{
    INDEX, RETIRING, create_certificate, is_listed_as_certified, list_final_roots, put_records,
    replace_retiring_station, revoke_retiring_station, write_back,
};
use crate::verdicts::create_declaration;
use crate::{INTERVAL_MS, assert_all_sealed, create_replacement, has_items, start_cell};

/// The member that gives no list.
const ABSENT: usize = 5;

/// Returns a cell that takes no readings and makes no seals.
fn start_idle_cell() -> TestCell {
    let mut cell = start_cell();
    cell.is_sampling = false;
    cell.filter = Box::new(|_, _, message| !matches!(message, CellMessage::Seal(_)));
    cell.run_for(3000);
    cell
}

fn sign_reading(cell: &TestCell, signer: usize, delay_s: u32) -> Excerpt {
    let received_s = (cell.now_ms / 1000) as u32 + delay_s;
    sign_forged_readings(cell, signer, INDEX..INDEX + 1, MISSING_VALUE, received_s)
}

/// Replaces the retiring station while [`ABSENT`] is off. Then stops station 0 and starts [`ABSENT`],
/// which so has `q - 1` peers.
fn replace_without_absent_member(cell: &mut TestCell) {
    cell.stations[ABSENT].node = None;
    cell.stations[RETIRING].node = None;
    let records = create_replacement(cell, StationId(RETIRING as u16), 0..ABSENT).records;
    put_records(cell, 0..ABSENT, &records);
    cell.run_for(3000);
    cell.stations[0].node = None;
    cell.restart(ABSENT);
    cell.run_for(10_000);
}

#[test]
fn voided_testimony_that_completed_no_certificate_leaves_the_disk_intact() {
    let mut cell = start_cell();
    cell.run_for(3000);
    // Only `ABSENT` receives the last testimony of the retiring station.
    cell.filter = Box::new(|sender, receiver, message| {
        receiver == ABSENT || sender < ABSENT || matches!(message, CellMessage::Save(_))
    });
    cell.run_for(3000);
    cell.stations[ABSENT].node = None;
    cell.stations[RETIRING].node = None;
    cell.filter = Box::new(|_, _, _| true);
    replace_without_absent_member(&mut cell);
    assert!(cell.get_status(ABSENT).is_caught_up);
    assert_all_sealed(&mut cell, 1..=ABSENT);
}

#[test]
fn voided_certificate_is_replaced_from_fewer_than_q_peers_only_by_one_that_is_not_later() {
    let mut cell = start_idle_cell();
    let voided = create_certificate(&cell, INDEX);
    let [equal, later] = [[0; 5], [1, 1, 0, 0, 1]].map(|delays_s| {
        Vec::from_iter((0..5).map(|signer| sign_reading(&cell, signer, delays_s[signer])))
    });
    // The third earliest time of `voided` is the retiring station's.
    let voided = [
        &later[2..],
        &[sign_reading(&cell, ABSENT, 1), voided[4].clone()],
    ]
    .concat();
    write_back(&mut cell, ABSENT, &voided);
    replace_without_absent_member(&mut cell);
    assert!(!cell.get_status(ABSENT).is_disk_intact);
    write_back(&mut cell, 1, &later);
    cell.restart(ABSENT);
    cell.run_for(10_000);
    assert!(!cell.get_status(ABSENT).is_disk_intact);
    write_back(&mut cell, 1, &equal);
    cell.run_for(10_000);
    assert!(is_listed_as_certified(&mut cell, ABSENT, INDEX));
    cell.restart(ABSENT);
    assert!(cell.get_status(ABSENT).is_disk_intact);
}

#[test]
fn voided_disk_that_also_lost_data_needs_q_intact_peers() {
    for name in ["cell-0/voided", "cell-0/log/"] {
        let mut cell = start_idle_cell();
        let voided = create_certificate(&cell, INDEX);
        let equal = Vec::from_iter((1..=ABSENT).map(|signer| sign_reading(&cell, signer, 0)));
        write_back(&mut cell, ABSENT, &voided);
        replace_without_absent_member(&mut cell);
        let data = &cell.stations[ABSENT].data;
        let mut paths = data.list_all_files().into_iter().map(|(path, _)| path);
        assert!(data.corrupt_byte(&paths.find(|path| path.starts_with(name)).unwrap(), 40));
        cell.restart(ABSENT);
        write_back(&mut cell, 1, &equal);
        cell.run_for(10_000);
        assert!(!cell.get_status(ABSENT).is_caught_up, "{name}");
        cell.restart(0);
        cell.run_for(10_000);
        assert!(is_listed_as_certified(&mut cell, ABSENT, INDEX));
    }
}

#[test]
fn disk_that_lost_its_file_of_voided_proofs_needs_q_intact_peers() {
    let mut cell = start_idle_cell();
    let voided = create_certificate(&cell, INDEX);
    write_back(&mut cell, ABSENT, &voided);
    replace_without_absent_member(&mut cell);
    cell.stations[ABSENT].data.remove("cell-0/voided").unwrap();
    for _ in 0..2 {
        cell.restart(ABSENT);
        cell.run_for(10_000);
        assert!(!cell.get_status(ABSENT).is_caught_up);
    }
    cell.restart(0);
    cell.run_for(10_000);
    assert!(cell.get_status(ABSENT).is_caught_up);
    cell.restart(ABSENT);
    assert!(cell.get_status(ABSENT).is_disk_intact);
}

#[test]
fn voided_seal_is_replaced_by_a_valid_copy_from_fewer_than_q_peers() {
    let mut cell = start_cell();
    // Only the copies of `ABSENT` and of the retiring station need the latter's signature.
    cell.filter = Box::new(|sender, receiver, message| match message {
        CellMessage::Seal(SealMessage::Endorse { .. }) if receiver >= ABSENT => sender >= 2,
        CellMessage::Seal(SealMessage::Endorse { .. }) => sender != RETIRING,
        _ => !has_items(message, SetKind::Segments),
    });
    cell.run_for(5000);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
    let has_retiring_signer = |cell: &TestCell| {
        let id = cell.list_segments(ABSENT)[0];
        let bytes = cell.open_store(ABSENT).read_verified_bytes(&id).unwrap();
        let (segment, _) = Segment::parse(&bytes).unwrap();
        (segment.signatures().iter()).any(|signature| usize::from(signature.station.0) == RETIRING)
    };
    assert!(has_retiring_signer(&cell));
    cell.filter = Box::new(|_, _, _| true);
    replace_without_absent_member(&mut cell);
    assert!(cell.get_status(ABSENT).is_caught_up && !has_retiring_signer(&cell));
    assert_all_sealed(&mut cell, 1..=ABSENT);
}

fn erase_disk(cell: &mut TestCell, station_index: usize) {
    cell.stations[station_index].data.erase();
    cell.restart(station_index);
    cell.run_for(20_000);
}

#[test]
fn empty_disk_refills_with_the_seals_and_records_that_need_a_retiring_member() {
    // A member that missed the revocation learns of it during its refill.
    for has_revocation in [true, false] {
        let mut cell = start_cell();
        cell.filter = Box::new(|sender, _, message| match message {
            CellMessage::Seal(SealMessage::Endorse { .. }) => sender >= 2,
            CellMessage::Alarms(_) => sender >= 4,
            _ => true,
        });
        cell.stations[0].node = None;
        cell.stations[1].node = None;
        open_sensors(&mut cell);
        cell.run_for(6 * INTERVAL_MS);
        (0..2).for_each(|station_index| cell.restart(station_index));
        cell.run_for(INTERVAL_MS);
        let keys = cell.stations[1].keys.take_snapshot();
        revoke_retiring_station(&mut cell);
        if !has_revocation {
            cell.stations[1].keys.restore_snapshot(&keys);
        }
        erase_disk(&mut cell, 1);
        assert!(cell.get_status(1).is_caught_up);
        assert!(!cell.list_segments(2).is_empty());
        assert_eq!(cell.list_segments(1), cell.list_segments(2));
        let registry = cell.stations[1].node.as_ref().unwrap().get_registry();
        for sensor in &cell.sensors {
            let (record, _) = (registry.find_cell_declaration(sensor.config().sensor)).unwrap();
            let mut endorsers = record.get_endorsements().iter().map(|it| it.station.0);
            assert!(endorsers.any(|station| usize::from(station) == RETIRING));
        }
    }
}

#[test]
fn only_one_member_refills_before_the_replacement_and_it_stores_no_signature_afterwards() {
    let mut cell = start_idle_cell();
    let certificate = create_certificate(&cell, INDEX);
    revoke_retiring_station(&mut cell);
    erase_disk(&mut cell, 0);
    write_back(&mut cell, 0, &certificate);
    assert!(!is_listed_as_certified(&mut cell, 0, INDEX));
    cell.restart(0);
    erase_disk(&mut cell, ABSENT);
    assert!(!cell.get_status(ABSENT).is_caught_up);
    assert_eq!(list_final_roots(&mut cell, ABSENT), None);
    replace_retiring_station(&mut cell, 0..RETIRING);
    cell.run_for(20_000);
    assert!(cell.get_status(ABSENT).is_caught_up);
}

#[test]
fn member_that_refilled_after_its_final_list_checks_its_disk_against_the_replacement() {
    let mut cell = start_idle_cell();
    let certificate = create_certificate(&cell, INDEX);
    cell.filter = Box::new(|sender, _, message| {
        !matches!(message, CellMessage::Seal(_))
            && (sender != ABSENT || !has_items(message, SetKind::Testimony))
    });
    write_back(&mut cell, ABSENT, &certificate);
    revoke_retiring_station(&mut cell);
    let records = create_replacement(&mut cell, StationId(RETIRING as u16), 0..ABSENT).records;
    cell.filter = Box::new(|_, _, message| !matches!(message, CellMessage::Seal(_)));
    erase_disk(&mut cell, 0);
    assert!(is_listed_as_certified(&mut cell, 0, INDEX));
    put_records(&mut cell, 0..1, &records);
    assert!(!cell.get_status(0).is_disk_intact);
}

#[test]
fn member_that_lost_one_refill_marker_checks_its_disk_against_the_replacement() {
    for is_keys_directory in [false, true] {
        let mut cell = start_idle_cell();
        let certificate = create_certificate(&cell, INDEX);
        cell.filter = Box::new(|sender, _, message| {
            !matches!(message, CellMessage::Seal(_))
                && (sender != ABSENT || !has_items(message, SetKind::Testimony))
        });
        write_back(&mut cell, ABSENT, &certificate);
        revoke_retiring_station(&mut cell);
        let records = create_replacement(&mut cell, StationId(RETIRING as u16), 0..ABSENT).records;
        cell.filter = Box::new(|_, _, message| !matches!(message, CellMessage::Seal(_)));
        erase_disk(&mut cell, 0);
        remove_refill_marker(&mut cell, 0, is_keys_directory);
        assert!(is_listed_as_certified(&mut cell, 0, INDEX));
        put_records(&mut cell, 0..1, &records);
        assert!(!cell.get_status(0).is_disk_intact, "{is_keys_directory}");
    }
}

#[test]
fn member_that_lost_one_refill_marker_allows_no_second_refill() {
    for is_keys_directory in [false, true] {
        let mut cell = start_idle_cell();
        revoke_retiring_station(&mut cell);
        erase_disk(&mut cell, 0);
        remove_refill_marker(&mut cell, 0, is_keys_directory);
        erase_disk(&mut cell, ABSENT);
        assert!(!cell.get_status(ABSENT).is_caught_up, "{is_keys_directory}");
    }
}

/// Removes the marker from one directory of the station, and restarts it.
fn remove_refill_marker(cell: &mut TestCell, station_index: usize, is_keys_directory: bool) {
    let station = &cell.stations[station_index];
    let directory = [&station.data, &station.keys][usize::from(is_keys_directory)];
    let mut paths = directory.list_all_files().into_iter().map(|(path, _)| path);
    (directory.remove(&paths.find(|path| path.contains("refilled-")).unwrap())).unwrap();
    cell.restart(station_index);
    cell.run_for(10_000);
    assert!(cell.get_status(station_index).is_caught_up);
}

#[test]
fn own_testimony_that_the_log_lacks_makes_a_disk_stale_even_if_it_is_declared() {
    for is_declared in [false, true] {
        let mut cell = start_idle_cell();
        let certificate = create_certificate(&cell, INDEX);
        cell.stations[2].node = None;
        cell.stations[0].node = None;
        cell.stations[1].node = None;
        (3..STATION_COUNT).for_each(|index| write_back(&mut cell, index, &certificate));
        if is_declared {
            let subject = Subject::Station {
                station: StationId(2),
                last_proven_period: None,
            };
            let request = create_declaration(&cell, subject, cell.now_ms);
            cell.send_request(3, &request);
            cell.run_for(5000);
        }
        cell.restart(2);
        cell.run_for(20_000);
        assert!(!cell.get_status(2).is_caught_up, "{is_declared}");
    }
}

//! An empty disk votes before it has its old seals, and counts as a lost disk for those.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use pastnet_evidence::read::{Request, Response, Selection, SensorRange};
use pastnet_notary::Input;
use pastnet_notary::message::{CellMessage, SetKind, SyncBody, SyncMessage, encode_value};
use pastnet_notary::packed::push_item;
use pastnet_protocol::StationId;
use pastnet_storage::{FileSystem, PowerLoss, get_segment_directory};

use crate::captured::SENSOR;
use crate::cell::{CELL, STATION_COUNT, TestCell};
use crate::replacement::{list_final_roots, revoke_retiring_station};
use crate::{INTERVAL_MS, assert_all_sealed, find_chunk_request, has_items, start_cell};

/// Returns a cell with `interval_count` seals, of which a stale disk copies the last before it votes.
fn start_aged_cell(interval_count: u64) -> TestCell {
    let mut cell = start_cell();
    cell.tuning.recent_history_ms = INTERVAL_MS;
    cell.run_for(interval_count * INTERVAL_MS);
    cell
}

fn is_history_message(message: &CellMessage<'_>) -> bool {
    matches!(message, CellMessage::Sync(sync) if sync.set == SetKind::History)
}

/// Erases the disk at `station_index`, which then catches up and gets no old seal.
fn refill_without_history(cell: &mut TestCell, station_index: usize) {
    cell.filter = Box::new(|_, _, message| !is_history_message(message));
    cell.stations[station_index].data.erase();
    cell.restart(station_index);
    cell.run_for(3000);
    let status = cell.get_status(station_index);
    assert!(status.is_caught_up && status.horizon_ms > 0, "{status:?}");
}

fn deliver_history(cell: &mut TestCell) {
    cell.filter = Box::new(|_, _, _| true);
    cell.run_for(INTERVAL_MS);
}

fn answers_from(cell: &mut TestCell, station_index: usize, from_ms: u64) -> bool {
    let request = Request::Summary {
        nonce: [0; 16],
        lease_ms: 0,
        selection: Selection {
            cell: CELL,
            sensors: vec![SensorRange::new(SENSOR, from_ms, u64::MAX)],
        },
    };
    matches!(
        cell.send_request(station_index, &request),
        Response::Summary(..)
    )
}

/// Returns how many readings station 0 vouches for while `sensors` take three each.
fn count_vouches(cell: &mut TestCell, sensors: Range<usize>) -> u64 {
    cell.sampled_sensors = 0..0;
    cell.run_for(2000);
    let previous_count = cell.get_status(0).vouched_readings;
    cell.sampled_sensors = sensors;
    cell.run_for(3000);
    cell.sampled_sensors = 0..0;
    cell.run_for(3000);
    cell.get_status(0).vouched_readings - previous_count
}

#[test]
fn member_without_old_seals_completes_a_quorum_and_refuses_old_reads() {
    let mut cell = start_aged_cell(12);
    refill_without_history(&mut cell, 0);
    let horizon_ms = cell.get_status(0).horizon_ms;
    assert!(cell.list_segments(0).len() < cell.list_segments(1).len() / 2);
    (5..STATION_COUNT).for_each(|index| cell.stations[index].node = None);
    for _ in 0..2 {
        let sealed_count = cell.read_segments(1, true).len();
        cell.run_for(4 * INTERVAL_MS);
        assert!(cell.read_segments(1, true).len() > sealed_count + 60);
        assert!(answers_from(&mut cell, 0, horizon_ms));
        assert!(!answers_from(&mut cell, 0, horizon_ms - 1));
        cell.stations[0].data.lose_power(PowerLoss::DropUnsynced);
        cell.restart(0);
    }
    // Four peers are too few for the old seals.
    deliver_history(&mut cell);
    assert_eq!(cell.get_status(0).horizon_ms, horizon_ms);
    cell.restart(5);
    deliver_history(&mut cell);
    assert!(answers_from(&mut cell, 0, 0));
    cell.restart(0);
    assert_eq!(cell.get_status(0).horizon_ms, 0);
    assert_all_sealed(&mut cell, 0..6);
}

#[test]
fn bytes_of_seals_before_the_vote_do_not_grow_with_the_history() {
    let [young_bytes, old_bytes] = [6, 40].map(|interval_count| {
        let mut cell = start_aged_cell(interval_count);
        let size_bytes = Rc::new(Cell::new(0));
        let counter = size_bytes.clone();
        cell.interceptor = Box::new(move |receiver, message| {
            if let (0, CellMessage::Sync(sync)) = (receiver, message)
                && [SetKind::Floors, SetKind::Segments].contains(&sync.set)
            {
                counter.set(counter.get() + encode_value(sync).len());
            }
            false
        });
        refill_without_history(&mut cell, 0);
        size_bytes.get()
    });
    assert!(old_bytes < young_bytes * 6 / 5, "{young_bytes} {old_bytes}");
}

/// Returns a cell whose sensors 0 and 1 are silent since long before the horizon. Sensor 0 has the
/// state of a clone that has not used its last sealed indices.
fn start_cell_with_clone() -> TestCell {
    let mut cell = start_aged_cell(1);
    let clone = cell.sensors[0].clone();
    cell.run_for(INTERVAL_MS);
    cell.sampled_sensors = 2..3;
    cell.run_for(8 * INTERVAL_MS);
    cell.sensors[0] = clone;
    cell
}

#[test]
fn member_without_old_seals_vouches_only_above_them() {
    let mut cell = start_cell_with_clone();
    refill_without_history(&mut cell, 0);
    // A restart keeps the floors.
    cell.restart(0);
    assert_eq!(count_vouches(&mut cell, 0..1), 0);
    assert_eq!(count_vouches(&mut cell, 1..2), 3);
}

#[test]
fn floor_passes_from_one_member_without_old_seals_to_the_next() {
    let mut cell = start_cell_with_clone();
    (1..5).for_each(|index| refill_without_history(&mut cell, index));
    // The two members with the old seals deny them.
    cell.stations[5].node = None;
    cell.stations[0].data.erase();
    cell.restart(0);
    cell.run_for(5000);
    assert!(cell.get_status(0).is_caught_up);
    assert_eq!(count_vouches(&mut cell, 0..1), 0);
    deliver_history(&mut cell);
    assert!((0..5).all(|index| !answers_from(&mut cell, index, 0)));
}

/// Has the stations in `liars` claim `floor` for sensors 0 and 1, or nothing, during a refill of station 0.
/// If `is_withholding`, they give no proofs.
fn refill_with_false_claims(
    cell: &mut TestCell,
    liars: Range<usize>,
    floor: Option<u64>,
    is_withholding: bool,
) {
    let mut ids = Vec::new();
    for claim in floor
        .into_iter()
        .flat_map(|floor| [(0u64, floor), (1, floor)])
    {
        push_item(&mut ids, &encode_value(&claim));
    }
    let requests = Rc::new(RefCell::new(Vec::new()));
    let recorded_requests = requests.clone();
    cell.filter = Box::new(|_, _, message| !is_history_message(message));
    cell.interceptor = Box::new(move |receiver, message| {
        let CellMessage::Sync(SyncMessage {
            set: SetKind::Floors,
            token,
            body,
        }) = message
        else {
            return false;
        };
        let body = match body {
            _ if !liars.contains(&receiver) => return false,
            SyncBody::List(..) => SyncBody::Ids {
                ids: ids.clone(),
                next_key: None,
            },
            _ if is_withholding => SyncBody::from_items([[]]),
            _ => return false,
        };
        let answer = SyncMessage {
            set: SetKind::Floors,
            token: *token,
            body,
        };
        recorded_requests.borrow_mut().push((receiver, answer));
        true
    });
    cell.stations[0].data.erase();
    cell.restart(0);
    for _ in 0..30 {
        cell.run_for(100);
        for (liar, answer) in requests.take() {
            cell.inject_cell_message(liar, 0, CellMessage::Sync(answer));
        }
    }
}

#[test]
fn k_false_claims_close_no_index() {
    let mut cell = start_cell_with_clone();
    refill_with_false_claims(&mut cell, 5..STATION_COUNT, Some(1 << 30), false);
    assert_eq!(count_vouches(&mut cell, 1..2), 3);
}

#[test]
fn peer_counts_once_it_has_settled_its_false_claim() {
    let mut cell = start_aged_cell(6);
    cell.stations[6].node = None;
    // The peer's first answers are empty, as if its seals were damaged.
    refill_with_false_claims(&mut cell, 5..6, Some(1 << 30), true);
    assert!(!cell.get_status(0).is_caught_up);
    cell.interceptor = Box::new(|_, _| false);
    cell.run_for(2 * INTERVAL_MS);
    assert!(cell.get_status(0).is_caught_up);
}

#[test]
fn excerpt_of_one_peer_proves_a_floor() {
    let mut cell = start_cell_with_clone();
    refill_with_false_claims(&mut cell, 2..STATION_COUNT, None, false);
    assert!(cell.get_status(0).is_caught_up);
    assert_eq!(count_vouches(&mut cell, 0..1), 0);
}

#[test]
fn reading_from_before_the_horizon_gets_its_vouch_when_the_old_seals_arrive() {
    let mut cell = start_aged_cell(3);
    cell.sampled_sensors = 0..0;
    let mut jammed = cell.sensors.pop().unwrap();
    jammed.take_reading(cell.now_ms, &[None]).unwrap();
    cell.run_for(4 * INTERVAL_MS);
    refill_without_history(&mut cell, 0);
    let vouched_count = cell.get_status(0).vouched_readings;
    (5..STATION_COUNT).for_each(|index| cell.stations[index].node = None);
    cell.sensors.push(jammed);
    cell.run_for(INTERVAL_MS);
    assert_eq!(cell.get_status(0).vouched_readings, vouched_count);
    assert_eq!(cell.get_status(1).uncertified_readings, 1);
    // The new peer cannot complete the certificate.
    cell.restart(5);
    cell.stations[5].clock_offset_ms = 3_600_000;
    deliver_history(&mut cell);
    assert_eq!(cell.get_status(0).vouched_readings, vouched_count + 1);
}

#[test]
fn member_without_old_seals_gives_no_final_list() {
    let mut cell = start_aged_cell(6);
    refill_without_history(&mut cell, 0);
    revoke_retiring_station(&mut cell);
    assert_eq!(list_final_roots(&mut cell, 0), None);
    assert!(list_final_roots(&mut cell, 1).is_some());
}

#[test]
fn copied_segments_are_verified_in_the_background_and_not_fetched() {
    let mut cell = start_aged_cell(12);
    let (source, target) = (cell.stations[1].data.clone(), cell.stations[0].data.clone());
    target.erase();
    let mut paths = source
        .list_all_files()
        .into_iter()
        .map(|(path, _)| path)
        .collect::<Vec<_>>();
    paths.retain(|path| path.contains("/segments/"));
    for path in &paths {
        (target.replace_file(path, &source.read_file(path).unwrap().unwrap())).unwrap();
    }
    assert!(target.corrupt_byte(&paths[0], 200));
    let fetch_count = Rc::new(Cell::new(0));
    let counter = fetch_count.clone();
    cell.filter = Box::new(move |_, _, message| {
        counter.set(counter.get() + usize::from(has_items(message, SetKind::History)));
        true
    });
    cell.restart(0);
    cell.run_for(INTERVAL_MS);
    assert!(answers_from(&mut cell, 0, 0));
    assert_eq!(fetch_count.get(), 1);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
}

#[test]
fn members_that_all_lack_old_seals_copy_them_from_all_peers() {
    for refill_count in [3, 4] {
        let mut cell = start_aged_cell(12);
        (0..refill_count).for_each(|index| refill_without_history(&mut cell, index));
        // The absent member may be the only honest one with some seal.
        cell.stations[6].node = None;
        deliver_history(&mut cell);
        assert!((0..refill_count).all(|index| !answers_from(&mut cell, index, 0)));
        cell.restart(6);
        cell.run_for(3 * INTERVAL_MS);
        assert!((0..refill_count).all(|index| answers_from(&mut cell, index, 0)));
        assert_all_sealed(&mut cell, 0..STATION_COUNT);
    }
}

#[test]
fn intact_disk_votes_before_it_has_repaired_its_old_seals() {
    let mut cell = start_aged_cell(40);
    let (ids, data) = (cell.list_segments(0), cell.stations[0].data.clone());
    for (name, _) in data.list_all_files() {
        if name.starts_with(&get_segment_directory(CELL)) {
            data.remove(&name).unwrap();
        }
    }
    // The log names at most the last 16 seals.
    let old_ms = ids[ids.len() - 17].last_ms;
    // The requests for earlier ones stay open, as on a slow link.
    cell.interceptor = Box::new(move |_, message| {
        find_chunk_request(message).is_some_and(|(id, _)| id.last_ms <= old_ms)
    });
    cell.restart(0);
    cell.run_for(3000);
    let status = cell.get_status(0);
    assert!(status.is_caught_up && status.is_disk_intact, "{status:?}");
    let recent_ms = cell.now_ms - INTERVAL_MS;
    assert!(answers_from(&mut cell, 0, recent_ms));
    assert!(!answers_from(&mut cell, 0, 0));
    assert_eq!(count_vouches(&mut cell, 0..3), 9);
    cell.interceptor = Box::new(|_, _| false);
    for station in (1..STATION_COUNT as u16).map(StationId) {
        cell.handle_input(0, Input::Unreachable { station });
    }
    cell.run_for(INTERVAL_MS);
    assert_eq!(cell.get_status(0).damaged_segments, 0);
    assert!(answers_from(&mut cell, 0, 0));
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
}

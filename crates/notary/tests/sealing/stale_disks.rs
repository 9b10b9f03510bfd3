//! A disk that lacks a confirmed write is stale at its next start, and a power loss alone makes none stale.

use pastnet_evidence::read::{Response, SegmentId};
use pastnet_evidence::{Parameters, Subject};
use pastnet_storage::{FileSystem, PowerLoss};

use crate::captured::SENSOR;
use crate::cell::{STATION_COUNT, TestCell};
use crate::conflicts::find_file;
use crate::verdicts::create_declaration;
use crate::{INTERVAL_MS, assert_all_sealed, start_cell};

/// Returns a cell whose next testimony and heartbeat are several seconds away.
fn start_acking_cell() -> TestCell {
    let mut cell = TestCell::start(Parameters {
        testimony_interval_ms: 15_000,
        ..Parameters::default()
    });
    cell.run_for(20_000);
    cell
}

fn run_until_next_ack(cell: &mut TestCell) {
    let acked_count = cell.acked_count;
    while cell.acked_count == acked_count {
        cell.run_for(100);
    }
}

fn cut_power(cell: &mut TestCell, station_index: usize) {
    let station = &mut cell.stations[station_index];
    station.node = None;
    station.keys.lose_power(PowerLoss::DropUnsynced);
    station.data.lose_power(PowerLoss::DropUnsynced);
}

/// Restarts the station, and returns its state before any peer has answered.
fn is_stale_at_start(cell: &mut TestCell, station_index: usize) -> bool {
    cell.restart(station_index);
    !cell.get_status(station_index).is_disk_intact
}

fn store_declaration(cell: &mut TestCell) {
    let request = create_declaration(cell, Subject::Sensors(vec![SENSOR]), cell.now_ms);
    assert_eq!(cell.send_request(0, &request), Response::Stored);
}

#[test]
fn rollback_of_one_commit_with_a_power_loss_is_stale() {
    for write in [run_until_next_ack, store_declaration] {
        let mut cell = start_acking_cell();
        let snapshot = cell.stations[0].data.take_snapshot();
        write(&mut cell);
        cut_power(&mut cell, 0);
        cell.stations[0].data.restore_snapshot(&snapshot);
        assert!(is_stale_at_start(&mut cell, 0));
    }
}

#[test]
fn corrupt_last_commit_without_its_marker_is_stale() {
    let mut cell = start_acking_cell();
    run_until_next_ack(&mut cell);
    cut_power(&mut cell, 0);
    let data = &cell.stations[0].data;
    let mut names = data.list_all_files().into_iter().map(|(name, _)| name);
    let name = names.rfind(|name| name.starts_with("cell-0/log/") && name.ends_with(".log1"));
    let name = name.unwrap();
    let bytes = data.read_file(&name).unwrap().unwrap();
    let offset = bytes.iter().rposition(|byte| *byte != 0).unwrap();
    assert!(data.corrupt_byte(&name, offset as u64));
    assert!(is_stale_at_start(&mut cell, 0));
}

/// A crash between the two syncs of a commit leaves such a record, which the next process confirms.
#[test]
fn rollback_of_a_record_that_was_replayed_beyond_the_mark_is_stale() {
    for write in [run_until_next_ack, store_declaration] {
        let mut cell = start_acking_cell();
        let station = &cell.stations[0];
        let (keys, data) = (station.keys.take_snapshot(), station.data.take_snapshot());
        write(&mut cell);
        cell.stations[0].keys.restore_snapshot(&keys);
        assert!(!is_stale_at_start(&mut cell, 0));
        cut_power(&mut cell, 0);
        cell.stations[0].data.restore_snapshot(&data);
        assert!(is_stale_at_start(&mut cell, 0));
    }
}

#[test]
fn backup_of_a_longer_log_is_stale_after_an_empty_disk_has_caught_up() {
    let mut cell = start_cell();
    cell.run_for(120_000);
    let backup = cell.stations[0].data.take_snapshot();
    cell.stations[0].data.erase();
    assert!(is_stale_at_start(&mut cell, 0));
    cell.run_for(5000);
    assert!(!is_stale_at_start(&mut cell, 0));
    run_until_next_ack(&mut cell);
    cell.stations[0].data.restore_snapshot(&backup);
    assert!(is_stale_at_start(&mut cell, 0));
}

#[test]
fn power_loss_of_every_station_leaves_every_disk_intact() {
    let mut cell = start_acking_cell();
    for _ in 0..3 {
        run_until_next_ack(&mut cell);
        (0..STATION_COUNT).for_each(|index| cut_power(&mut cell, index));
        assert!((0..STATION_COUNT).all(|index| !is_stale_at_start(&mut cell, index)));
        cell.run_for(5000);
        assert!((0..STATION_COUNT).all(|index| cell.get_status(index).is_caught_up));
    }
}

#[test]
fn unreadable_sector_in_any_log_does_not_stop_the_station() {
    for directory in ["cell-0/log/", "registry/", "spool/"] {
        let mut cell = start_cell();
        store_declaration(&mut cell);
        // The relay creates its log in an outage.
        (4..STATION_COUNT).for_each(|index| cell.stations[index].node = None);
        cell.run_for(30_000);
        (4..STATION_COUNT).for_each(|index| cell.restart(index));
        cell.run_for(5000);
        let data = &cell.stations[0].data;
        let mut names = data.list_all_files().into_iter().map(|(name, _)| name);
        data.set_bad_sector(
            &names.find(|name| name.starts_with(directory)).unwrap(),
            Some(0),
        );
        assert_eq!(is_stale_at_start(&mut cell, 0), directory != "spool/");
        cell.run_for(5000);
        assert!(!is_stale_at_start(&mut cell, 0));
        assert_all_sealed(&mut cell, 0..STATION_COUNT);
    }
}

#[test]
fn segment_that_cannot_be_opened_is_replaced() {
    for is_restarting in [false, true] {
        let mut cell = start_cell();
        cell.run_for(4 * INTERVAL_MS);
        let name = find_file(&cell, 0, ".seal").unwrap();
        cell.stations[0].data.set_bad_sector(&name, None);
        if is_restarting {
            cell.stations[0].node = None;
            cell.run_for(3 * INTERVAL_MS);
            cell.restart(0);
        }
        cell.run_for(6 * INTERVAL_MS);
        assert!(cell.stations[0].data.read_file(&name).is_ok());
        assert_all_sealed(&mut cell, 0..STATION_COUNT);
    }
}

#[test]
fn stale_disk_with_thousands_of_corrupt_segments_reports_all_and_keeps_running() {
    const CORRUPT_COUNT: u64 = 2000;
    let mut cell = start_cell();
    cell.run_for(3 * INTERVAL_MS);
    let (id, name) = (
        cell.list_segments(0)[0],
        find_file(&cell, 0, ".seal").unwrap(),
    );
    let (prefix, _) = name.rsplit_once('-').unwrap();
    let data = &cell.stations[0].data;
    for number in 0..CORRUPT_COUNT {
        let mut root = [0; 32];
        root[24..].copy_from_slice(&number.to_be_bytes());
        (cell
            .open_store(0)
            .add_to_catalog(&[SegmentId { root, ..id }]))
        .unwrap();
        (data.replace_file(&format!("{prefix}-{number:064x}.seal"), &[0; 100])).unwrap();
    }
    assert!(data.corrupt_byte(&find_file(&cell, 0, ".log1").unwrap(), 0));
    assert!(is_stale_at_start(&mut cell, 0));
    cell.run_for(60_000);
    assert_eq!(cell.get_status(0).damaged_segments, CORRUPT_COUNT);
}

/// Stops the station and removes each file whose path contains `pattern`.
fn remove_files(cell: &mut TestCell, station_index: usize, pattern: &str) {
    let station = &mut cell.stations[station_index];
    station.node = None;
    for (name, _) in station.data.list_all_files() {
        if name.contains(pattern) {
            station.data.remove(&name).unwrap();
        }
    }
}

#[test]
fn cell_serves_after_every_member_has_given_up_a_recent_seal() {
    for newer_count in [0, 1] {
        let mut cell = start_cell();
        cell.run_for(4 * INTERVAL_MS);
        assert_all_sealed(&mut cell, 0..STATION_COUNT);
        let id = *cell.list_segments(0).iter().nth_back(newer_count).unwrap();
        let pattern = format!("/{}-{}-", id.first_ms, id.last_ms);
        (0..STATION_COUNT).for_each(|index| remove_files(&mut cell, index, &pattern));
        assert!(!cell.list_segments(0).contains(&id));
        for _ in 0..2 {
            (0..STATION_COUNT).for_each(|index| cell.restart(index));
            cell.run_for(5000);
            for index in 0..STATION_COUNT {
                let response = cell.request_summary(index, SENSOR);
                assert!(matches!(response, Response::Summary(..)), "{response:?}");
            }
        }
    }
}

#[test]
fn loss_or_rollback_of_the_segments_with_their_catalog_is_stale() {
    for is_rolled_back in [false, true] {
        let mut cell = start_cell();
        cell.run_for(3 * INTERVAL_MS);
        let data = cell.stations[0].data.clone();
        let mut backup = Vec::new();
        for (name, _) in data.list_all_files() {
            if is_rolled_back && name.contains(".seal") {
                backup.push((data.read_file(&name).unwrap().unwrap(), name));
            }
        }
        let seal_count = cell.list_segments(0).len();
        while cell.list_segments(0).len() == seal_count {
            cell.run_for(1000);
        }
        cell.run_for(2000);
        remove_files(&mut cell, 0, ".seal");
        (backup.iter()).for_each(|(bytes, name)| data.replace_file(name, bytes).unwrap());
        assert!(is_stale_at_start(&mut cell, 0));
    }
}

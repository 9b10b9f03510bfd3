//! What successors remember of the sensors that have proved to hold their keys.

use pastnet_evidence::read::{Request, Response};
use pastnet_protocol::{Decimal, StationId};
use pastnet_storage::MemoryFileSystem;

use crate::cell::{STATION_COUNT, Station, TestCell};
use crate::{INTERVAL_MS, assert_all_sealed, create_replacement, start_cell};

/// Replaces the station at `retired`, which must be the oldest member, and starts its successor.
fn replace_oldest_member(cell: &mut TestCell, retired: usize) {
    cell.stations[retired].node = None;
    cell.run_for(3000);
    let members = retired + 1..cell.stations.len();
    let change = create_replacement(cell, StationId(retired as u16), members.clone());
    let keys = MemoryFileSystem::new(0);
    (change.stations[0].write_files(&change.registry, &cell.provisioned.issuer, &keys)).unwrap();
    cell.provisioned.registry = change.registry;
    let request = Request::PutRecords {
        records: change.records,
    };
    for station_index in members {
        assert_eq!(cell.send_request(station_index, &request), Response::Stored);
    }
    cell.stations.push(Station {
        node: None,
        keys,
        data: MemoryFileSystem::new(0),
        clock_offset_ms: 0,
    });
    cell.restart(cell.stations.len() - 1);
    cell.run_for(INTERVAL_MS);
}

#[test]
fn backlog_is_certified_after_all_successors_restart_and_two_lose_their_disks() {
    // The second duration has more seals than a log holds between two checkpoints.
    for jam_intervals in [1, 18] {
        let mut cell = start_cell();
        (0..STATION_COUNT).for_each(|retired| replace_oldest_member(&mut cell, retired));
        let members = STATION_COUNT..2 * STATION_COUNT;
        let mut jammed = cell.sensors.pop().unwrap();
        for _ in 0..jam_intervals {
            cell.run_for(INTERVAL_MS);
            (jammed.take_reading(cell.now_ms, &[Some(Decimal::new(1, 0))])).unwrap();
        }
        members.clone().for_each(|index| cell.restart(index));
        cell.run_for(INTERVAL_MS);
        for index in members.clone().take(2) {
            cell.stations[index].data.erase();
            cell.restart(index);
        }
        cell.run_for(INTERVAL_MS);
        // Each certificate now needs the two stations with the empty disks.
        let running = members.start..members.end - 2;
        (running.end..members.end).for_each(|index| cell.stations[index].node = None);
        cell.sensors.push(jammed);
        cell.run_for(INTERVAL_MS);
        assert_all_sealed(&mut cell, running);
    }
}

#[test]
fn successor_awaits_a_silent_sensor_for_ten_minutes_also_after_a_restart() {
    let mut cell = start_cell();
    cell.run_for(5000);
    cell.sensors.pop();
    cell.run_for(3 * INTERVAL_MS);
    replace_oldest_member(&mut cell, 0);
    assert_eq!(cell.get_status(STATION_COUNT).sensors_awaiting_rekey, 1);
    cell.is_sampling = false;
    cell.run_for(18 * INTERVAL_MS);
    cell.restart(STATION_COUNT);
    cell.run_for(360_000);
    assert_eq!(cell.get_status(STATION_COUNT).sensors_awaiting_rekey, 1);
    cell.run_for(20_000);
    assert_eq!(cell.get_status(STATION_COUNT).sensors_awaiting_rekey, 0);
}

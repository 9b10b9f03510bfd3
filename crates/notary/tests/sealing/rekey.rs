//! What successors remember of the sensors that have proved to hold their keys.

use std::ops::Range;

use pastnet_deployment::Change;
use pastnet_evidence::{Record, RecordBody};
use pastnet_protocol::{Decimal, StationId};
use pastnet_sensor::Sensor;
use pastnet_storage::{FileSystem, MemoryFileSystem, Segment};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::cell::{CELL, SENSOR_COUNT, STATION_COUNT, STEP_MS, Station, TestCell};
use crate::inheritance::declare_first_members;
use crate::replacement::put_records;
use crate::{
    INTERVAL_MS, assert_all_sealed, create_replacement, create_succession, start_cell, start_change,
};

/// Replaces the station at `retired`, which must be the oldest member, and starts its successor.
pub fn replace_oldest_member(cell: &mut TestCell, retired: usize) {
    replace_with_edited_change(cell, retired, |_, _| {});
}

/// Like [`replace_oldest_member`], with the record of releases up to 0.5, which pass on no secret.
pub fn replace_without_inheritance(cell: &mut TestCell, retired: usize) {
    replace_with_edited_change(cell, retired, |cell, change| {
        let (root_key, registry) = (&cell.provisioned.root_key, &cell.provisioned.registry);
        for record in &mut change.records {
            if let RecordBody::Replacement(mut replacement) = record.get_body().clone() {
                replacement.change.inheritance = None;
                let (time_ms, body) = (
                    record.get_issued_at_ms(),
                    RecordBody::Replacement(replacement),
                );
                *record = root_key
                    .sign_record(&registry.fingerprint(), time_ms, body)
                    .unwrap();
            }
        }
        change.registry = registry.clone();
        change.registry.insert_valid(change.records.clone());
    });
}

fn replace_with_edited_change(
    cell: &mut TestCell,
    retired: usize,
    edit: fn(&TestCell, &mut Change),
) {
    cell.stations[retired].node = None;
    cell.run_for(3000);
    let members = retired + 1..cell.stations.len();
    let mut change = create_replacement(cell, StationId(retired as u16), members.clone());
    edit(cell, &mut change);
    publish_change(cell, change, members);
    cell.restart(cell.stations.len() - 1);
    cell.run_for(INTERVAL_MS);
}

/// Adds the stations of `change` without starting them, and returns its records.
pub fn add_stations(cell: &mut TestCell, change: Change) -> Vec<Record> {
    for station in &change.stations {
        let keys = MemoryFileSystem::new(0);
        (station.write_files(&change.registry, &cell.provisioned.issuer, &keys)).unwrap();
        cell.stations.push(Station {
            node: None,
            keys,
            data: MemoryFileSystem::new(0),
            clock_offset_ms: 0,
        });
    }
    cell.provisioned.registry = change.registry;
    change.records
}

/// Stores `change` at `members`, and adds its stations without starting them.
pub fn publish_change(cell: &mut TestCell, change: Change, members: Range<usize>) {
    let records = add_stations(cell, change);
    put_records(cell, members, &records);
}

/// Adds the successors of the `lost` members without starting them. The later stations survive.
pub fn recover_cell(cell: &mut TestCell, lost: Range<usize>) {
    let survivors = lost.end..cell.stations.len();
    let successions = Vec::from_iter(lost.map(|index| {
        create_succession(
            cell,
            StationId(index as u16),
            survivors.clone(),
            100 + index,
        )
    }));
    let (mut builder, rng) = (start_change(cell), &mut ChaCha8Rng::seed_from_u64(100));
    (builder.recover_cell(&cell.provisioned.issuer, CELL, &successions, "test", rng)).unwrap();
    publish_change(cell, builder.finish(), survivors);
}

#[test]
fn readings_between_a_recovery_and_the_start_of_its_successors_are_certified() {
    for (lost_count, is_declared) in [(3, true), (4, true), (3, false), (4, false)] {
        let mut cell = start_cell();
        cell.run_for(INTERVAL_MS);
        (0..lost_count).for_each(|index| cell.stations[index].node = None);
        cell.run_for(3 * INTERVAL_MS);
        if is_declared {
            declare_first_members(&mut cell, lost_count);
        }
        recover_cell(&mut cell, 0..lost_count);
        let is_rekeyed = |sensor: &Sensor| usize::from(sensor.key_epoch()) == lost_count;
        let deadline_ms = cell.now_ms + 2 * INTERVAL_MS;
        // With inherited secrets, the survivors hold the messages back until the successors start.
        while is_declared && !cell.sensors.iter().all(is_rekeyed) {
            assert!(cell.now_ms < deadline_ms, "{lost_count} lost");
            cell.run_for(1000);
        }
        cell.run_for(INTERVAL_MS);
        let first_index = cell.sensors[0].next_index();
        cell.run_for(3 * INTERVAL_MS);
        let indices = first_index..cell.sensors[0].next_index();
        (STATION_COUNT..cell.stations.len()).for_each(|index| cell.restart(index));
        cell.run_for(18 * INTERVAL_MS);
        assert!(cell.sensors.iter().all(is_rekeyed), "{lost_count} lost");
        let sealed = cell.read_segments(STATION_COUNT, true);
        let sealed_count = (sealed.keys()).filter(|(_, index)| indices.contains(index));
        assert_eq!(sealed_count.count(), 30 * SENSOR_COUNT, "{lost_count} lost");
    }
}

#[test]
fn readings_are_certified_if_a_jam_starts_after_the_third_rekey_message() {
    let mut cell = start_cell();
    cell.run_for(INTERVAL_MS);
    (0..5).for_each(|index| cell.stations[index].node = None);
    recover_cell(&mut cell, 0..5);
    (STATION_COUNT..cell.stations.len()).for_each(|index| cell.restart(index));
    let deadline_ms = cell.now_ms + 6 * INTERVAL_MS;
    while cell.sensors[SENSOR_COUNT - 1].key_epoch() < 3 {
        assert!(cell.now_ms < deadline_ms);
        cell.run_for(STEP_MS);
    }
    // The ack of that reply follows within one step.
    cell.run_for(STEP_MS);
    let mut jammed = cell.sensors.pop().unwrap();
    let (sensor, first_index) = (jammed.config().sensor, jammed.next_index());
    for _ in 0..10 {
        cell.run_for(1000);
        (jammed.take_reading(cell.now_ms, &[Some(Decimal::new(1, 0))])).unwrap();
    }
    cell.sensors.push(jammed);
    cell.run_for(20 * INTERVAL_MS);
    let sealed = cell.read_segments(STATION_COUNT, true);
    let sealed_count = sealed
        .range((sensor, first_index)..(sensor, first_index + 10))
        .count();
    assert_eq!(sealed_count, 10);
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

/// Replaces `replacement_count` members, jams one sensor until no log has its testimony, and applies
/// `interrupt` to the members. Checks that the sensor's readings from that time are certified.
fn assert_backlog_is_certified(
    (replacement_count, replace): (usize, fn(&mut TestCell, usize)),
    interrupt: fn(&mut TestCell, Range<usize>),
) {
    let mut cell = start_cell();
    (0..replacement_count).for_each(|retired| replace(&mut cell, retired));
    let members = replacement_count..replacement_count + STATION_COUNT;
    cell.run_for(8 * INTERVAL_MS);
    cell.is_sampling = false;
    cell.run_for(4 * INTERVAL_MS);
    let mut jammed = cell.sensors.pop().unwrap();
    assert!(jammed.is_drained());
    cell.is_sampling = true;
    cell.run_for(18 * INTERVAL_MS);
    cell.is_sampling = false;
    cell.run_for(INTERVAL_MS);
    interrupt(&mut cell, members.clone());
    for _ in 0..3 {
        cell.run_for(INTERVAL_MS);
        (jammed.take_reading(cell.now_ms, &[Some(Decimal::new(1, 0))])).unwrap();
    }
    cell.sensors.push(jammed);
    cell.run_for(INTERVAL_MS);
    assert_all_sealed(&mut cell, members);
}

#[test]
fn backlog_is_certified_after_all_successors_lose_their_disks_in_turn() {
    assert_backlog_is_certified((STATION_COUNT, replace_oldest_member), |cell, members| {
        for index in members {
            cell.stations[index].data.erase();
            cell.restart(index);
            cell.run_for(INTERVAL_MS);
        }
    });
}

#[test]
fn backlog_is_certified_after_all_successors_start_without_key_proof_files() {
    for replacement_count in [5, STATION_COUNT] {
        assert_backlog_is_certified(
            (replacement_count, replace_without_inheritance),
            |cell, members| {
                for index in members {
                    if index >= STATION_COUNT {
                        cell.stations[index].keys.remove("key-proofs-0").unwrap();
                    }
                    cell.restart(index);
                }
            },
        );
    }
}

#[test]
fn new_station_verifies_a_copied_seal_that_its_catalog_lists() {
    let mut cell = start_cell();
    cell.run_for(2 * INTERVAL_MS);
    let id = cell.list_segments(1)[0];
    let bytes = cell.open_store(1).read_verified_bytes(&id).unwrap();
    let mut forged = Segment::parse(&bytes).unwrap().0;
    let mut signatures = forged.signatures().to_vec();
    (signatures.iter_mut()).for_each(|signature| signature.bytes[0] ^= 1);
    forged.set_signatures(signatures.clone());
    cell.stations[0].node = None;
    let change = create_replacement(&mut cell, StationId(0), 1..STATION_COUNT);
    publish_change(&mut cell, change, 1..STATION_COUNT);
    cell.open_store(STATION_COUNT).insert(&forged).unwrap();
    cell.restart(STATION_COUNT);
    cell.run_for(INTERVAL_MS);
    let store = cell.open_store(STATION_COUNT);
    let stored = store.read_segment(&id, |reader| Ok(reader.signatures().to_vec()));
    assert!(stored.unwrap().iter().all(|it| !signatures.contains(it)));
}

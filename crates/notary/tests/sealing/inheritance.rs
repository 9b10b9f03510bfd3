//! Successors that check the witnesses of an outage with their predecessors' secrets.

use std::ops::Range;

use pastnet_evidence::{KEY_PERIOD_MS, Parameters, SlotId, Subject, Verdict};
use pastnet_notary::StationLogic;
use pastnet_protocol::{Decimal, StationId};
use pastnet_storage::FileSystem;
use pastnet_storage::key_files::get_slot_file_name;

use crate::captured::SENSOR;
use crate::cell::{CELL, SENSOR_COUNT, STATION_COUNT, TestCell};
use crate::known_issues::{read_sensor, send_forged_reading};
use crate::rekey::{publish_change, recover_cell, replace_oldest_member};
use crate::verdicts::create_declaration;
use crate::{INTERVAL_MS, start_cell, start_change};

/// Also the length of the inherited range on each side of a replacement.
const RETENTION_MS: u64 = 1_500_000;
const OUTAGE_READINGS: usize = 20;

fn start_cell_with_short_retention() -> TestCell {
    TestCell::start(Parameters {
        testimony_interval_ms: 1000,
        seal_interval_ms: INTERVAL_MS,
        witness_retention_ms: RETENTION_MS,
        ..Parameters::default()
    })
}

/// Leaves the stations `members` off for `duration_ms`.
fn skip_time(cell: &mut TestCell, members: Range<usize>, duration_ms: u64) {
    cell.now_ms += duration_ms;
    members.for_each(|index| cell.restart(index));
    cell.run_for(2 * INTERVAL_MS);
}

/// Stops the members `lost` for good, and recovers the cell after an outage and `interrupt`. Returns
/// how many readings of the outage the successors seal.
fn count_recovered_readings(
    cell: &mut TestCell,
    lost: Range<usize>,
    interrupt: fn(&mut TestCell),
) -> usize {
    (lost.clone()).for_each(|index| cell.stations[index].node = None);
    let first_index = cell.sensors[0].next_index();
    // The test cell needs a running station to deliver frames to.
    let mut sensors = std::mem::take(&mut cell.sensors);
    for _ in 0..OUTAGE_READINGS {
        cell.run_for(1000);
        for sensor in &mut sensors {
            (sensor.take_reading(cell.now_ms, &[Some(Decimal::new(1, 0))])).unwrap();
        }
    }
    cell.sensors = sensors;
    let (indices, first_successor) = (
        first_index..cell.sensors[0].next_index(),
        cell.stations.len(),
    );
    cell.is_sampling = false;
    recover_cell(cell, lost);
    (first_successor..cell.stations.len()).for_each(|index| cell.restart(index));
    interrupt(cell);
    cell.run_for(20 * INTERVAL_MS);
    let sealed = cell.read_segments(first_successor, true).into_keys();
    sealed.filter(|(_, index)| indices.contains(index)).count()
}

/// Declares the first `count` stations captured from now, at all later ones.
pub fn declare_first_members(cell: &mut TestCell, count: usize) {
    for station in (0..count as u16).map(StationId) {
        let subject = Subject::Station {
            station,
            last_proven_period: None,
        };
        let request = create_declaration(cell, subject, cell.now_ms);
        (count..cell.stations.len()).for_each(|index| drop(cell.send_request(index, &request)));
    }
}

#[test]
fn readings_of_the_outage_are_certified_after_three_to_seven_members_are_lost() {
    for lost_count in [3, 5, STATION_COUNT] {
        let mut cell = start_cell();
        cell.run_for(INTERVAL_MS);
        let sealed_count = count_recovered_readings(&mut cell, 0..lost_count, |_| {});
        assert_eq!(
            sealed_count,
            OUTAGE_READINGS * SENSOR_COUNT,
            "{lost_count} lost"
        );
    }
}

#[test]
fn successors_stop_using_the_secrets_of_declared_stations() {
    let mut cell = start_cell();
    cell.run_for(INTERVAL_MS);
    let declare_lost_members = |cell: &mut TestCell| declare_first_members(cell, 3);
    assert_eq!(
        count_recovered_readings(&mut cell, 0..3, declare_lost_members),
        0
    );
}

/// Recovers `cell` from the loss of `lost_count` members, and forges a reading with the secrets of the
/// first `stolen_count` stations. Returns the number of sealed readings.
fn count_sealed_forgeries(cell: &mut TestCell, lost_count: usize, stolen_count: usize) -> usize {
    cell.sensors.clear();
    let (issuer, registry) = (&cell.provisioned.issuer, &cell.provisioned.registry);
    let (secrets, _) = issuer.derive_cell_secrets(registry, CELL).unwrap();
    let mut keys = Vec::from_iter(secrets.iter().map(|it| it.derive_slot_keys(SENSOR, 0)));
    // The finder keeps the other slots' link keys, which only let its frame in.
    for (slot, keys) in keys.iter_mut().enumerate() {
        keys.index_chain[0] ^= u8::from(cell.find_holder(slot) >= stolen_count);
    }
    (0..lost_count).for_each(|index| cell.stations[index].node = None);
    recover_cell(cell, 0..lost_count);
    (STATION_COUNT..cell.stations.len()).for_each(|index| cell.restart(index));
    cell.run_for(INTERVAL_MS);
    send_forged_reading(cell, SENSOR, &keys, 0);
    cell.run_for(12 * INTERVAL_MS);
    cell.read_segments(STATION_COUNT, true).len()
}

#[test]
fn disks_that_are_not_erased_forge_nothing_also_with_the_secrets_of_two_members() {
    for (lost_count, stolen_count) in [(3, 5), (5, 5), (5, STATION_COUNT)] {
        let mut cell = start_cell();
        cell.are_disks_erased = false;
        let sealed_count = count_sealed_forgeries(&mut cell, lost_count, stolen_count);
        assert_eq!(sealed_count, 0, "{lost_count} lost");
    }
}

#[test]
fn outage_is_certified_once_a_later_record_states_that_the_disks_are_erased() {
    let mut cell = start_cell();
    cell.are_disks_erased = false;
    cell.run_for(INTERVAL_MS);
    let record_erased_disks = |cell: &mut TestCell| {
        let sealed_count = cell.read_segments(5, true).len();
        cell.run_for(20 * INTERVAL_MS);
        let later_count = cell.read_segments(5, true).len() - sealed_count;
        assert!(later_count < OUTAGE_READINGS * SENSOR_COUNT);
        let mut builder = start_change(cell);
        (builder.record_erased_disks(&[0, 1, 2, 3, 4].map(StationId))).unwrap();
        publish_change(cell, builder.finish(), 5..cell.stations.len());
    };
    assert_eq!(
        count_recovered_readings(&mut cell, 0..5, record_erased_disks),
        OUTAGE_READINGS * SENSOR_COUNT
    );
}

#[test]
fn revoked_station_erases_its_slot_secrets_and_keeps_its_data() {
    let mut cell = start_cell();
    cell.run_for(2 * INTERVAL_MS);
    let (segment_ids, mut builder) = (cell.list_segments(0), start_change(&cell));
    builder.revoke_station(StationId(0), "test").unwrap();
    publish_change(&mut cell, builder.finish(), 0..1);
    for _ in 0..2 {
        let names = cell.stations[0].keys.list("").unwrap();
        assert!(names.iter().all(|name| !name.starts_with("slot-")));
        let status = (cell.stations[0].node.as_ref().unwrap()).get_status(cell.get_now());
        assert!(status.has_erased_secrets && status.slots.is_empty());
        cell.restart(0);
    }
    assert!(!segment_ids.is_empty() && cell.list_segments(0) == segment_ids);
}

#[test]
fn forgery_needs_five_disks_that_are_falsely_recorded_as_erased_and_ends_with_their_declaration() {
    for (found_count, expected) in [
        (4, [Verdict::AwaitingWitnesses; 2]),
        (5, [Verdict::Verified, Verdict::NotariesCompromised]),
    ] {
        let mut cell = start_cell();
        let sealed_count = count_sealed_forgeries(&mut cell, found_count, found_count);
        assert_eq!(sealed_count, usize::from(found_count == 5));
        let read_verdict =
            |cell: &mut TestCell| read_sensor(cell, [5, 6, 7, 8, 9]).readings[0].verdict;
        let undeclared_verdict = read_verdict(&mut cell);
        declare_first_members(&mut cell, found_count);
        cell.run_for(INTERVAL_MS);
        assert_eq!([undeclared_verdict, read_verdict(&mut cell)], expected);
    }
}

/// Replaces every member, makes seals `age_ms` later, and then loses five of the successors.
fn assert_outage_of_successors_is_certified(age_ms: u64) {
    let mut cell = start_cell_with_short_retention();
    (0..STATION_COUNT).for_each(|retired| replace_oldest_member(&mut cell, retired));
    let members = STATION_COUNT..2 * STATION_COUNT;
    skip_time(&mut cell, members.clone(), age_ms);
    cell.run_for(10 * INTERVAL_MS);
    cell.is_sampling = false;
    cell.run_for(4 * INTERVAL_MS);
    // Seals date a proof only to the end of their key period.
    skip_time(&mut cell, members.clone(), KEY_PERIOD_MS - RETENTION_MS);
    let sealed_count =
        count_recovered_readings(&mut cell, members.start..members.start + 5, |_| {});
    assert_eq!(
        sealed_count,
        OUTAGE_READINGS * SENSOR_COUNT,
        "the outage is not sealed"
    );
}

#[test]
fn key_proofs_that_were_lost_with_five_successors_are_derived_from_seals() {
    assert_outage_of_successors_is_certified(RETENTION_MS);
}

/// A seal within the inherited range does not show that a sensor has opened its messages.
#[test]
#[should_panic(expected = "the outage is not sealed")]
fn outage_is_certified_after_five_recent_successors_are_lost() {
    assert_outage_of_successors_is_certified(0);
}

#[test]
fn sensor_that_missed_two_replacements_of_each_of_three_slots_loses_no_proof() {
    let mut cell = start_cell();
    cell.run_for(INTERVAL_MS);
    let mut jammed = cell.sensors.pop().unwrap();
    let (sensor, first_index) = (jammed.config().sensor, jammed.next_index());
    cell.is_sampling = false;
    for retired in 0..STATION_COUNT + 3 {
        replace_oldest_member(&mut cell, retired);
        (jammed.take_reading(cell.now_ms, &[Some(Decimal::new(1, 0))])).unwrap();
    }
    let indices = first_index..jammed.next_index();
    cell.sensors.push(jammed);
    // A certificate now needs a slot whose holder is two generations from the sensor's keys.
    (STATION_COUNT + 3..STATION_COUNT + 5).for_each(|index| cell.stations[index].node = None);
    cell.run_for(20 * INTERVAL_MS);
    let sealed = cell.read_segments(cell.stations.len() - 1, true);
    assert!(
        indices
            .into_iter()
            .all(|index| sealed.contains_key(&(sensor, index)))
    );
}

#[test]
fn successor_erases_the_inherited_secret_once_its_readings_would_be_late() {
    let mut cell = start_cell_with_short_retention();
    replace_oldest_member(&mut cell, 0);
    let has_secret = |cell: &TestCell, generation| {
        let name = get_slot_file_name(
            CELL,
            SlotId(cell.get_status(STATION_COUNT).slot),
            generation,
        );
        cell.stations[STATION_COUNT]
            .keys
            .read_file(&name)
            .unwrap()
            .is_some()
    };
    skip_time(&mut cell, 1..STATION_COUNT + 1, 2 * RETENTION_MS - 60_000);
    assert!(has_secret(&cell, 0));
    cell.run_for(60_000);
    assert!(!has_secret(&cell, 0) && has_secret(&cell, 1));
    cell.restart(STATION_COUNT);
    cell.run_for(INTERVAL_MS);
    assert!(cell.get_status(STATION_COUNT).is_caught_up);
}

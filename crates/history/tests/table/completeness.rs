//! What the table calls complete or current follows from evidence.

use std::cell::RefCell;
use std::path::Path;
use std::sync::Arc;

use pastnet_evidence::test_support::{CELL, START_MS};
use pastnet_evidence::{Cell, DeliveryLimit, RecordBody, SensorBatch, Subject};
use pastnet_history::audit_archive;
use pastnet_protocol::{CellId, SensorId, StationId};
use pastnet_rows::DAY_MS;

use crate::basin::{Basin, METER, SENSORS, define_sensor};
use crate::{assert_audit_passes, assert_readings_match, open_reader, run_audit};

const FIRST_DAY: u64 = START_MS / DAY_MS;

fn create_basin(directory: &Path) -> Basin {
    let mut basin = Basin::new(directory, 2);
    (basin.has_faults, basin.has_unknown_clocks) = (false, false);
    let limit = RecordBody::DeliveryLimit(DeliveryLimit::new(7 * DAY_MS));
    let limit = basin.cell.add_root_record(limit);
    basin.cell.activate_record(&limit, START_MS);
    basin
}

/// Returns a basin that ends at the start of day 6. [`METER`] has buffered its readings from 08:00 to 14:00 of day 2.
fn create_jammed_basin(directory: &Path) -> Basin {
    let mut basin = create_basin(directory);
    basin.advance(2 * 48);
    basin.jammed_sensor = Some(METER);
    basin.advance(12);
    basin.jammed_sensor = None;
    basin.advance(20 + 3 * 48);
    basin.jammed_sensor = Some(METER);
    basin
}

/// Updates the table, and returns the numbers of the incomplete days of [`METER`]. Both daily tables must agree.
fn list_incomplete_days(basin: &Basin) -> Vec<u64> {
    basin.update_table(&mut basin.create_writer("key"));
    assert_audit_passes(basin);
    let (reader, records) = (
        open_reader(basin, "key"),
        (&basin.cell.registry, basin.now_ms),
    );
    let volumes = (reader.read_daily_volumes(records, &[METER], &(0..u64::MAX))).unwrap();
    let volumes = volumes.rows.iter().filter(|it| !it.is_complete);
    let days = Vec::from_iter(volumes.map(|it| it.total.from_ms / DAY_MS - FIRST_DAY));
    let service_ms = 0..START_MS + 19 * DAY_MS;
    let statistics = (reader.read_daily_statistics(records, &[METER], &service_ms)).unwrap();
    for row in statistics.rows {
        let day = row.range_ms.start / DAY_MS - FIRST_DAY;
        assert_eq!(
            row.is_complete,
            !days.contains(&day),
            "day {day} of {days:?}"
        );
    }
    days
}

#[test]
fn a_late_seal_is_in_the_table_although_its_checkpoint_has_the_earlier_as_of_time() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = create_jammed_basin(directory.path());
    let mut writer = basin.create_writer("key");
    basin.update_table(&mut writer);
    basin.deliver_buffer(Some(START_MS + 2 * DAY_MS + DAY_MS / 4));
    basin.update_table(&mut writer);
    assert_readings_match(&basin, &open_reader(&basin, "key"));
    assert_audit_passes(&basin);
    basin.update_table(&mut basin.create_writer("other key"));
    assert_readings_match(&basin, &open_reader(&basin, "other key"));
}

#[test]
fn the_audit_finds_sealed_readings_that_the_writer_has_not_selected() {
    for (age_ms, is_due) in [(0, false), (3 * DAY_MS, true)] {
        let directory = tempfile::tempdir().unwrap();
        let mut basin = create_jammed_basin(directory.path());
        let (registry, mut writer) = (
            Arc::new(basin.cell.registry.clone()),
            basin.create_writer("key"),
        );
        (writer.update(&|| registry.clone(), basin.now_ms + age_ms, Some(0))).unwrap();
        let expected = format!("{} sealed reading(s)", basin.deliver_buffer(None));
        let report = run_audit(&basin);
        let findings = if is_due {
            &report.table_problems
        } else {
            &report.notes
        };
        assert!(
            findings.iter().any(|it| it.contains(&expected)),
            "{report:#?}"
        );
        assert_eq!(report.rebuilt.is_some(), is_due);
        basin.update_table(&mut writer);
        assert_readings_match(&basin, &open_reader(&basin, "key"));
        assert_eq!(run_audit(&basin).notes, [""; 0]);
    }
}

#[test]
fn an_as_of_time_in_the_future_does_not_outlast_its_cause() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = create_jammed_basin(directory.path());
    basin.list_buffer_as_uncertified();
    let (registry, mut writer) = (
        Arc::new(basin.cell.registry.clone()),
        basin.create_writer("key"),
    );
    (writer.update(&|| registry.clone(), basin.now_ms + 365 * DAY_MS, Some(0))).unwrap();
    basin.update_table(&mut writer);
    assert_eq!(run_audit(&basin).checked, Some((1, basin.now_ms)));
    assert_audit_passes(&basin);
}

#[test]
fn a_day_with_buffered_readings_is_complete_once_they_have_arrived() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = create_jammed_basin(directory.path());
    // No later reading shows yet that the last day has all of its own.
    assert_eq!(list_incomplete_days(&basin), [2, 5]);
    basin.now_ms += 1;
    basin.deliver_buffer(Some(basin.now_ms));
    assert_eq!(list_incomplete_days(&basin), [5]);
}

#[test]
fn a_silent_day_is_complete_once_the_delivery_limit_has_passed() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = create_jammed_basin(directory.path());
    basin.advance(4 * 48);
    assert_eq!(list_incomplete_days(&basin), [2, 5, 6, 7, 8, 9]);
    basin.advance(48);
    assert_eq!(list_incomplete_days(&basin), [5, 6, 7, 8, 9, 10]);
}

#[test]
fn a_day_with_pending_readings_is_complete_once_they_have_expired() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = create_jammed_basin(directory.path());
    basin.list_buffer_as_uncertified();
    for (day_count, expected) in [(12, true), (165, true), (1, false)] {
        basin.advance(day_count * 48);
        assert_eq!(list_incomplete_days(&basin).contains(&2), expected);
    }
}

/// Returns the day numbers of the rows of `daily_volumes` of the site of [`METER`].
fn list_volume_days(basin: &Basin) -> Vec<u64> {
    basin.update_table(&mut basin.create_writer("key"));
    assert_audit_passes(basin);
    let records = (&basin.cell.registry, basin.now_ms);
    let volumes = open_reader(basin, "key").read_daily_volumes(records, &SENSORS, &(0..u64::MAX));
    let rows = volumes
        .unwrap()
        .rows
        .into_iter()
        .filter(|it| it.site == "ditch");
    rows.map(|it| it.total.from_ms / DAY_MS - FIRST_DAY)
        .collect()
}

#[test]
fn a_device_of_another_variable_in_a_cell_without_seals_takes_no_days() {
    let directory = tempfile::tempdir().unwrap();
    let (mut basin, id) = (create_basin(directory.path()), CellId(CELL.0 + 1));
    let stations = (2..9).map(StationId).collect();
    basin
        .cell
        .add_root_record(RecordBody::Cells(vec![Cell { id, stations }]));
    let probe = define_sensor("probe", "ditch", &[("moisture", "%")]);
    (basin.cell).add_root_record(RecordBody::Sensors(SensorBatch::new(
        SensorId::new(id, 0),
        [probe],
    )));
    basin.advance(3 * 48);
    assert_eq!(list_volume_days(&basin), [0, 1, 2]);
}

#[test]
fn the_days_before_the_first_seal_of_a_cell_have_rows() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = create_basin(directory.path());
    basin.skip_periods(12 * 48);
    basin.advance(48);
    assert_eq!(list_volume_days(&basin), Vec::from_iter(0..13));
}

#[test]
fn record_and_checkpoint_that_arrive_during_an_audit_are_no_missing_evidence() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = create_basin(directory.path());
    basin.advance(2 * 48);
    basin.update_table(&mut basin.create_writer("key"));
    let (archive, root) = (basin.archive.clone(), basin.cell.registry.fingerprint());
    let basin = RefCell::new(basin);
    let publish_record = |step, _| {
        if step == 1 {
            let mut basin = basin.borrow_mut();
            basin.declare(Subject::Sensors(vec![METER]), START_MS + DAY_MS);
            basin.advance(2);
        }
    };
    let report = audit_archive(&archive, root, &publish_record).unwrap();
    assert!(basin.borrow().covered_ms > START_MS + 2 * DAY_MS);
    assert!(report.archive_problems.is_empty(), "{report:#?}");
}

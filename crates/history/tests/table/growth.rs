//! What an update writes.

use pastnet_evidence::test_support::START_MS;
use pastnet_evidence::{SeriesEffect, Subject};
use pastnet_rows::DAY_MS;

use crate::basin::{Basin, METER};
use crate::{assert_audit_passes, read_files};

#[test]
fn records_write_no_facts_and_only_the_small_files_of_their_time() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = Basin::new(directory.path(), 2);
    (0..14).for_each(|_| basin.advance(48 * 5));
    let mut writer = basin.create_writer("key");
    let version = basin.update_table(&mut writer).version.unwrap();
    let read_all = |pattern| read_files(directory.path(), pattern);
    let (before, facts) = (read_all("/history/"), read_all("/facts/cell-"));
    assert_eq!(
        read_all("/facts/cell-1/2027-02/").len(),
        2,
        "a month has a settled and an unsettled file"
    );
    assert_eq!(
        basin.update_table(&mut basin.create_writer("key")).version,
        Some(version)
    );
    assert!(read_all("/history/").keys().eq(before.keys()));

    let early_volumes = read_all("/daily_volumes/cell-1/2027-01/");
    basin.add_entry(
        METER,
        "discharge",
        START_MS + 50 * DAY_MS..START_MS + 51 * DAY_MS,
        SeriesEffect::Exclude,
    );
    assert_eq!(basin.update_table(&mut writer).version, Some(version + 1));
    assert!(read_all("/daily_volumes/cell-1/2027-01/") == early_volumes);
    let declaration = basin.declare(Subject::Sensors(vec![METER]), START_MS + DAY_MS);
    basin.update_table(&mut writer);
    assert!(read_all("/daily_volumes/cell-1/2027-01/") != early_volumes);
    basin.cell.withdraw_declaration(&declaration);
    assert_eq!(basin.update_table(&mut writer).version, Some(version + 3));
    assert!(read_all("/facts/cell-") == facts);
    assert_audit_passes(&basin);
}

#[test]
fn an_update_needs_only_the_evidence_of_the_new_time() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = Basin::new(directory.path(), 2);
    basin.has_faults = false;
    (0..10).for_each(|_| basin.advance(48 * 3));
    basin.update_table(&mut basin.create_writer("key"));
    let seals = read_files(directory.path(), ".seal");
    seals
        .keys()
        .take(9)
        .for_each(|path| std::fs::write(path, "damaged").unwrap());
    basin.advance(48 * 3);
    basin.declare(Subject::Sensors(vec![METER]), START_MS + DAY_MS);
    basin.update_table(&mut basin.create_writer("key"));
    crate::assert_readings_match(&basin, &crate::open_reader(&basin, "key"));
}

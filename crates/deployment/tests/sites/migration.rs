//! The migration of the records that earlier releases signed for each device.

use pastnet_deployment::{SiteMigrationReport, describe_unused_records, list_unmigrated_sites};
use pastnet_evidence::test_support::{CELL, START_MS};
use pastnet_evidence::{Record, RecordBody, RecordKey, SeriesEffect, SeriesEntry, SeriesRecord};
use pastnet_protocol::SensorId;

use crate::fixture::*;

impl Fixture {
    /// Returns a fixture whose [`SITE`] has [`DEVICE`] and [`REMOTE_DEVICE`].
    fn with_two_devices() -> Self {
        let mut fixture = Self::new();
        fixture.correct_sites(&[(REMOTE_DEVICE, SITE)]);
        fixture
    }

    /// Signs `entry` for `sensor` as release 0.5.0 did.
    fn add_device_record(
        &mut self,
        key: &RecordKey,
        sensor: SensorId,
        entry: &SeriesEntry,
    ) -> Record {
        let body = RecordBody::Series(SeriesRecord {
            sensors: vec![sensor],
            entry: Some(entry.clone()),
        });
        let registry = self.cell.registry.clone();
        (self.apply_stale_change(&registry, key, |it| it.add_records(vec![body])))
            .unwrap()
            .remove(0)
    }

    fn migrate_sites(&mut self) -> SiteMigrationReport {
        let mut report = SiteMigrationReport::default();
        let result = self.apply_change_with_key(&self.cell.root_key.clone(), |builder| {
            report = builder.migrate_sites(&list_unmigrated_sites(builder.get_registry()))?;
            Ok(())
        });
        result.unwrap();
        report
    }
}

#[test]
fn original_applies_to_its_site_and_its_copies_end() {
    let mut fixture = Fixture::with_two_devices();
    let (key, copying_key) = (
        fixture.cell.operator_key.clone(),
        fixture.issue_operator_key(),
    );
    let entries = [
        create_rating("1", "m"),
        create_rating("2", "m"),
        create_rating("1", "m"),
        create_offset("1"),
    ];
    let originals = entries
        .each_ref()
        .map(|entry| fixture.add_device_record(&key, DEVICE, entry));
    let copies =
        [2, 3].map(|index| fixture.add_device_record(&copying_key, REMOTE_DEVICE, &entries[index]));
    assert_refused(fixture.withdraw_record(&originals[3]), "pastnet migrate");
    assert_refused(
        fixture.apply_change(|it| it.replace_sensor(DEVICE, "new").map(drop)),
        "pastnet migrate",
    );

    assert_eq!(fixture.migrate_sites().adopted_count, 4);
    assert_eq!(fixture.migrate_sites().adopted_count, 0);
    let successor = fixture.replace_sensor(REMOTE_DEVICE, "new");
    assert_refused(fixture.withdraw_record(&copies[0]), "is a copy");
    fixture.void_key(&copying_key);
    fixture.withdraw_record(&originals[2]).unwrap();
    let expected = [0, 1, 3].map(|index| entries[index].clone());
    for device in [DEVICE, REMOTE_DEVICE, successor] {
        assert_eq!(fixture.list_proven_entries(device), expected);
    }
    fixture.void_key(&key);
    assert_eq!(fixture.list_proven_entries(successor), []);
}

#[test]
fn site_whose_devices_differ_stays_until_they_agree() {
    let offset = create_offset("1");
    let [first, second] = ["1", "2"].map(|coefficient| create_rating(coefficient, "m"));
    for (own_entries, remote_entries) in [
        (vec![&offset], vec![]),
        (vec![&offset, &offset], vec![&offset]),
        (vec![&first, &second], vec![&second, &first]),
    ] {
        let mut fixture = Fixture::with_two_devices();
        let (key, mut records) = (fixture.cell.operator_key.clone(), Vec::new());
        for (device, entries) in [(DEVICE, &own_entries), (REMOTE_DEVICE, &remote_entries)] {
            records.extend(
                entries
                    .iter()
                    .map(|entry| fixture.add_device_record(&key, device, entry)),
            );
        }
        let before = [DEVICE, REMOTE_DEVICE].map(|id| fixture.list_entries(id));
        let report = fixture.migrate_sites();
        assert_eq!((report.adopted_count, report.refusals.len()), (0, 1));
        assert_eq!(
            [DEVICE, REMOTE_DEVICE].map(|id| fixture.list_entries(id)),
            before
        );

        fixture
            .withdraw_record(
                records
                    .last()
                    .filter(|_| records.len() > 3)
                    .unwrap_or(&records[0]),
            )
            .unwrap();
        assert_eq!(fixture.migrate_sites().refusals, [""; 0]);
        assert!(list_unmigrated_sites(&fixture.cell.registry).is_empty());
    }
}

#[test]
fn record_on_a_former_device_is_listed_and_changes_nothing() {
    let mut fixture = Fixture::with_two_devices();
    let (key, former) = (fixture.cell.operator_key.clone(), SensorId::new(CELL, 1));
    fixture.add_device_record(&key, former, &create_offset("1"));
    let exclusion = create_entry(SeriesEffect::Exclude);
    for device in [DEVICE, REMOTE_DEVICE] {
        fixture.add_device_record(&key, device, &exclusion);
    }
    assert_eq!(fixture.migrate_sites().adopted_count, 1);
    assert_eq!(fixture.list_entries(DEVICE), [exclusion]);
    assert_eq!(describe_unused_records(&fixture.cell.registry).len(), 1);
}

#[test]
fn only_a_rating_that_the_root_key_has_issued_overrules_an_operator() {
    for is_copy in [false, true] {
        let mut fixture = Fixture::with_two_devices();
        let (key, root_key) = (
            fixture.cell.operator_key.clone(),
            fixture.cell.root_key.clone(),
        );
        let rating = create_rating("1", "m");
        if is_copy {
            // A rename has withdrawn this one, and has signed it again.
            let original = fixture.add_device_record(&key, DEVICE, &rating);
            fixture.withdraw_record(&original).unwrap();
        }
        for device in [REMOTE_DEVICE, DEVICE] {
            fixture.add_device_record(&root_key, device, &rating);
        }
        fixture.migrate_sites();
        let later = [SeriesEntry {
            from_ms: START_MS + 1,
            ..create_rating("2", "m")
        }];
        assert_eq!(
            fixture
                .apply_change(|it| it.add_series_entries(&later))
                .is_ok(),
            is_copy
        );
    }
}

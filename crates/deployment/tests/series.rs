//! Series records through new devices, amendments, concurrent changes and revocations.

use anyhow::Result;
use pastnet_deployment::{
    ChangeBuilder, Coverage, SensorAmendments, SensorSpec, SeriesAmendment, SiteSeries,
    describe_unused_records, list_series_conflicts,
};
use pastnet_evidence::test_support::{CELL, START_MS, TestCell};
use pastnet_evidence::{
    Curve, FieldValue, NamedKey, Rating, Record, RecordBody, RecordKey, Registry, SeriesEffect,
    SeriesEntry,
};
use pastnet_protocol::SensorId;

const SITE: &str = "site of sensor-0";
const DEVICE: SensorId = SensorId::new(CELL, 0);
const HOUR_MS: u64 = 3_600_000;

/// A cell that attests each change at once. Changes are a second apart.
struct Fixture {
    cell: TestCell,
    now_ms: u64,
}

impl Fixture {
    fn new() -> Self {
        Self {
            cell: TestCell::new(0),
            now_ms: START_MS + 600_000,
        }
    }

    fn sign_change(
        &mut self,
        registry: &Registry,
        key: &RecordKey,
        build: impl FnOnce(&mut ChangeBuilder) -> Result<()>,
    ) -> Result<Vec<Record>> {
        self.now_ms += 1000;
        let mut builder = ChangeBuilder::new(
            registry.clone(),
            Coverage::default(),
            key.clone(),
            self.now_ms,
        );
        build(&mut builder)?;
        Ok(builder.finish().records)
    }

    fn publish_records(&mut self, records: Vec<Record>) {
        self.cell.registry.insert_all(records.clone()).unwrap();
        for record in records
            .iter()
            .filter(|it| it.get_body().needs_stored_time())
        {
            self.cell.attest_record(record, self.now_ms);
        }
    }

    fn apply_change_with_key(
        &mut self,
        key: &RecordKey,
        build: impl FnOnce(&mut ChangeBuilder) -> Result<()>,
    ) -> Result<()> {
        let records = self.sign_change(&self.cell.registry.clone(), key, build)?;
        self.publish_records(records);
        Ok(())
    }

    fn apply_change(&mut self, build: impl FnOnce(&mut ChangeBuilder) -> Result<()>) -> Result<()> {
        self.apply_change_with_key(&self.cell.operator_key.clone(), build)
    }

    /// Publishes a change that a machine with `registry` has signed.
    fn apply_stale_change(
        &mut self,
        registry: &Registry,
        build: impl FnOnce(&mut ChangeBuilder) -> Result<()>,
    ) {
        let records = self.sign_change(registry, &self.cell.operator_key.clone(), build);
        self.publish_records(records.unwrap());
    }

    fn add_entries(&mut self, entries: &[SeriesEntry]) {
        (self.apply_change(|builder| builder.add_series_entries(entries))).unwrap();
    }

    /// Returns the last record of `entry` that is in force for the first sensor that has one.
    fn find_record(&self, entry: &SeriesEntry) -> Record {
        let registry = &self.cell.registry;
        let mut records = (registry.list_sensors())
            .flat_map(|(sensor, _)| registry.list_series_records(sensor).into_iter().rev());
        let stored = records.find(|stored| stored.entry == entry && stored.withdrawal.is_none());
        stored.unwrap().record.clone()
    }

    fn withdraw_record(&mut self, record: &Record) -> Result<()> {
        self.apply_change(|builder| builder.withdraw_series_record(record, "wrong"))
    }

    fn withdraw_entry(&mut self, entry: &SeriesEntry) -> Result<()> {
        self.withdraw_record(&self.find_record(entry))
    }

    fn replace_sensor(&mut self, sensor: SensorId, name: &str) -> SensorId {
        (self.apply_change(|builder| builder.replace_sensor(sensor, name).map(drop))).unwrap();
        self.cell.registry.find_sensor(name).unwrap()
    }

    fn replace_stale_sensor(&mut self, registry: &Registry) -> SensorId {
        self.apply_stale_change(registry, |builder| {
            builder.replace_sensor(DEVICE, "new").map(drop)
        });
        self.cell.registry.find_sensor("new").unwrap()
    }

    fn complete_series(&mut self) {
        (self.apply_change(|builder| builder.complete_series(&[SITE.to_owned()].into()))).unwrap();
        assert!(SiteSeries::new(&self.cell.registry, SITE).is_complete());
    }

    fn amend_sensor(
        &mut self,
        sensor: SensorId,
        value: FieldValue,
        corrected_from_ms: Option<u64>,
        keeps_records: bool,
    ) -> Result<()> {
        let changes = vec![value];
        let amendments =
            SensorAmendments::from([(corrected_from_ms, [(sensor, changes.clone())].into())]);
        let series =
            SeriesAmendment::plan(&self.cell.registry, &amendments, self.now_ms, keeps_records)?;
        self.apply_change_with_key(&self.cell.root_key.clone(), |builder| {
            let amendment = pastnet_evidence::SensorAmendment { sensor, changes };
            builder.amend_sensors(vec![amendment], corrected_from_ms, "typo")?;
            builder.rename_series(&series, "typo")?;
            builder.continue_moved_series(&series)
        })
    }

    fn issue_operator_key(&mut self) -> RecordKey {
        let key = RecordKey::from_seed(&[9; 32]);
        self.cell.add_root_record(RecordBody::Operator(NamedKey {
            name: "stolen".to_owned(),
            key: key.get_public_key(),
        }));
        key
    }

    fn void_key(&mut self, key: &RecordKey) {
        let previous = self.cell.registry.clone();
        let result = self.apply_change_with_key(&self.cell.root_key.clone(), |builder| {
            builder.revoke_key(key.get_public_key(), |_| false, "stolen")?;
            builder.withdraw_voided_series(&previous, "stolen")?;
            builder.complete_series(&[SITE.to_owned()].into())
        });
        result.unwrap();
    }

    /// Returns the entries that a reader applies to `sensor`, in stored order.
    fn list_entries(&self, sensor: SensorId) -> Vec<SeriesEntry> {
        let records = self.cell.registry.list_series_records(sensor).into_iter();
        let in_force = records.filter(|stored| stored.withdrawal.is_none());
        in_force.map(|stored| stored.entry.clone()).collect()
    }
}

fn create_entry(effect: SeriesEffect) -> SeriesEntry {
    SeriesEntry {
        site: SITE.to_owned(),
        variable: "stage".to_owned(),
        from_ms: START_MS,
        to_ms: None,
        effect,
        reason: "survey".to_owned(),
    }
}

fn create_offset(text: &str) -> SeriesEntry {
    create_entry(SeriesEffect::Offset(text.parse().unwrap()))
}

fn create_shift(text: &str, from_ms: u64) -> SeriesEntry {
    SeriesEntry {
        from_ms,
        ..create_entry(SeriesEffect::Shift(text.parse().unwrap()))
    }
}

fn create_rating(coefficient: &str, stage_unit: &str) -> SeriesEntry {
    let parse_decimal = |text: &str| text.parse().unwrap();
    create_entry(SeriesEffect::Rating(Rating {
        variable: "discharge".to_owned(),
        unit: "m3/s".to_owned(),
        stage_unit: stage_unit.to_owned(),
        source: String::new(),
        curve: Curve::Power {
            coefficient: parse_decimal(coefficient),
            exponent: parse_decimal("1"),
            offset: parse_decimal("0"),
            max_stage: parse_decimal("9"),
        },
    }))
}

fn create_unit(unit: &str) -> FieldValue {
    FieldValue::Unit(0, unit.to_owned())
}

fn create_site(site: &str) -> FieldValue {
    FieldValue::Site(site.to_owned())
}

#[track_caller]
fn assert_refused(result: Result<()>, expected: &str) {
    let message = format!("{:#}", result.unwrap_err());
    assert!(message.contains(expected), "{message}");
}

#[test]
fn records_follow_a_corrected_site_and_variable() {
    let mut fixture = Fixture::new();
    let mut entries = vec![
        create_rating("2", "m"),
        create_entry(SeriesEffect::Exclude),
        create_entry(SeriesEffect::MeterChange {
            last: None,
            first: None,
        }),
        SeriesEntry {
            variable: "discharge".to_owned(),
            ..create_offset("1")
        },
    ];
    fixture.add_entries(&entries);
    fixture
        .amend_sensor(DEVICE, create_site("weir"), Some(0), false)
        .unwrap();
    (entries.iter_mut()).for_each(|entry| entry.site = "weir".to_owned());
    assert_eq!(fixture.list_entries(DEVICE), entries);

    let variable = FieldValue::Variable(0, "level".to_owned());
    fixture
        .amend_sensor(DEVICE, variable, Some(0), false)
        .unwrap();
    entries.rotate_right(1);
    (entries[1..].iter_mut()).for_each(|entry| entry.variable = "level".to_owned());
    assert_eq!(fixture.list_entries(DEVICE), entries);
    assert!(describe_unused_records(&fixture.cell.registry).is_empty());
}

#[test]
fn amendment_that_an_entry_cannot_follow_is_refused() {
    let mut fixture = Fixture::new();
    let entries = [create_entry(SeriesEffect::Exclude)];
    fixture.add_entries(&entries);
    for (value, corrected_from_ms) in [
        (create_site("weir"), None),
        (create_site("weir"), Some(START_MS + 1)),
        (create_site("site of sensor-1"), Some(START_MS + 1)),
        (FieldValue::Variable(0, "level".to_owned()), None),
    ] {
        let result = fixture.amend_sensor(DEVICE, value, corrected_from_ms, false);
        assert_refused(result, "--keep-records");
    }
    // Release 0.4.0 signed this correction without a check of the records.
    let amendment = pastnet_evidence::SensorAmendment {
        sensor: DEVICE,
        changes: vec![create_site("site of sensor-1")],
    };
    let result = fixture.apply_change_with_key(&fixture.cell.root_key.clone(), |builder| {
        builder.amend_sensors(vec![amendment], Some(0), "typo")
    });
    result.unwrap();
    assert_eq!(fixture.list_entries(DEVICE), entries);
    assert_eq!(describe_unused_records(&fixture.cell.registry).len(), 1);
    fixture.withdraw_entry(&entries[0]).unwrap();
    assert_eq!(fixture.list_entries(DEVICE), []);
}

#[test]
fn rename_needs_every_device_of_the_site() {
    let mut fixture = Fixture::new();
    fixture.add_entries(&[create_offset("1")]);
    let successor = fixture.replace_sensor(DEVICE, "new");
    let result = fixture.amend_sensor(successor, create_site("weir"), Some(0), false);
    assert_refused(result, "all its sensors");
}

#[test]
fn rating_does_not_follow_a_device_to_an_existing_site() {
    let mut fixture = Fixture::new();
    let (other, other_site) = (SensorId::new(CELL, 1), "site of sensor-1");
    fixture.add_entries(&[create_rating("2", "m")]);
    let sensors =
        [(DEVICE, other_site), (other, SITE)].map(|(id, site)| (id, vec![create_site(site)]));
    let exchange = SensorAmendments::from([(Some(0), sensors.into())]);
    let result = SeriesAmendment::plan(&fixture.cell.registry, &exchange, fixture.now_ms, false);
    assert_refused(result.map(drop), "--keep-records");

    let variable = FieldValue::Variable(0, "temperature".to_owned());
    fixture
        .amend_sensor(other, variable, Some(0), false)
        .unwrap();
    assert_refused(
        fixture.amend_sensor(DEVICE, create_site(other_site), Some(0), false),
        "on no sensor of that site",
    );
}

#[test]
fn correction_that_leaves_a_record_on_no_device_is_refused() {
    let other_site = create_site("site of sensor-1");
    let exclusion = create_entry(SeriesEffect::Exclude);
    for entry in [create_rating("2", "m"), create_offset("1"), exclusion] {
        let mut fixture = Fixture::new();
        fixture.add_entries(std::slice::from_ref(&entry));
        let record_id = hex::encode(&fixture.find_record(&entry).id()[..6]);
        for keeps_records in [false, true] {
            let result = fixture.amend_sensor(DEVICE, other_site.clone(), Some(0), keeps_records);
            let message = result.unwrap_err().to_string();
            assert!(message.contains(&record_id), "{message}");
            assert!(!message.contains("--keep-records"), "{message}");
        }
        fixture.withdraw_entry(&entry).unwrap();
        (fixture.amend_sensor(DEVICE, other_site.clone(), Some(0), false)).unwrap();
    }
}

#[test]
fn correction_is_refused_if_the_remaining_device_lacks_an_ended_record() {
    let mut fixture = Fixture::new();
    fixture.add_entries(&[SeriesEntry {
        to_ms: Some(START_MS + 1000),
        ..create_entry(SeriesEffect::Exclude)
    }]);
    (fixture.amend_sensor(SensorId::new(CELL, 1), create_site(SITE), None, false)).unwrap();
    let result = fixture.amend_sensor(DEVICE, create_site("site of sensor-2"), Some(0), true);
    assert_refused(result, "on no sensor of that site");
}

#[test]
fn correction_is_accepted_if_a_device_keeps_or_gets_the_records() {
    let mut fixture = Fixture::new();
    let (other, other_site) = (SensorId::new(CELL, 1), "site of sensor-1");
    let entries = [create_entry(SeriesEffect::Exclude)];
    fixture.add_entries(&entries);
    for (site, corrected_from_ms) in [(SITE, 0), (other_site, 1)] {
        let sensors = [(DEVICE, other_site), (other, site)];
        let sensors = sensors.map(|(id, site)| (id, vec![create_site(site)]));
        let amendments = SensorAmendments::from([(Some(corrected_from_ms), sensors.into())]);
        SeriesAmendment::plan(&fixture.cell.registry, &amendments, fixture.now_ms, true).unwrap();
    }
    (fixture.amend_sensor(other, create_site(SITE), Some(0), false)).unwrap();
    (fixture.amend_sensor(DEVICE, create_site(other_site), Some(0), true)).unwrap();
    assert_eq!(fixture.list_entries(other), entries);
}

#[test]
fn measured_variable_cannot_take_the_name_of_a_derived_one() {
    let mut fixture = Fixture::new();
    fixture.add_entries(&[create_rating("2", "m")]);
    let variable = FieldValue::Variable(0, "discharge".to_owned());
    assert_refused(
        fixture.amend_sensor(DEVICE, variable, Some(0), false),
        "would be a measured",
    );
}

#[test]
fn unit_cannot_change_under_a_lasting_shift() {
    let mut fixture = Fixture::new();
    fixture.add_entries(&[create_rating("2", "m"), create_shift("-0.10", START_MS)]);
    assert_refused(
        fixture.amend_sensor(DEVICE, create_unit("ft"), None, true),
        "shift of 0",
    );
    fixture
        .amend_sensor(DEVICE, create_unit("metres"), None, false)
        .unwrap();

    let zero_shift = create_shift("0", fixture.now_ms);
    fixture.add_entries(std::slice::from_ref(&zero_shift));
    fixture
        .amend_sensor(DEVICE, create_unit("ft"), None, false)
        .unwrap();
    assert_refused(fixture.withdraw_entry(&zero_shift), "units");
    let result = fixture.apply_change(|builder| builder.add_series_entries(&[create_offset("1")]));
    assert_refused(result, "units");
    fixture.add_entries(&[create_shift("-0.33", fixture.now_ms)]);
}

#[test]
fn device_with_another_unit_cannot_join_a_lasting_offset() {
    let mut fixture = Fixture::new();
    let other = SensorId::new(CELL, 1);
    fixture.add_entries(&[create_offset("1")]);
    fixture
        .amend_sensor(other, create_unit("ft"), Some(0), false)
        .unwrap();
    assert_refused(
        fixture.amend_sensor(other, create_site(SITE), None, true),
        "units",
    );
}

#[test]
fn unit_correction_is_refused_if_the_rating_can_have_the_mistyped_unit() {
    for (stage_unit, is_accepted) in [("m", false), ("ft", true)] {
        let mut fixture = Fixture::new();
        fixture.add_entries(&[create_rating("2", stage_unit)]);
        let result = fixture.amend_sensor(DEVICE, create_unit("ft"), Some(0), false);
        assert_eq!(result.is_ok(), is_accepted, "{result:?}");
    }
}

#[test]
fn offset_with_other_trailing_zeros_is_not_added_again() {
    let mut fixture = Fixture::new();
    fixture.add_entries(&[create_offset("0.50")]);
    fixture.add_entries(&[create_offset("0.5")]);
    assert_eq!(fixture.list_entries(DEVICE), [create_offset("0.50")]);
}

#[test]
fn device_gets_an_entry_that_its_machine_did_not_know() {
    let mut fixture = Fixture::new();
    let stale = fixture.cell.registry.clone();
    let entries = [create_rating("2", "m"), create_offset("1")];
    fixture.add_entries(&entries);
    let successor = fixture.replace_stale_sensor(&stale);
    assert_eq!(fixture.list_entries(successor), []);

    // Both machines sign the missing copies.
    let stale = fixture.cell.registry.clone();
    fixture.complete_series();
    assert_eq!(fixture.list_entries(successor), entries);
    fixture.apply_stale_change(&stale, |builder| {
        builder.complete_series(&[SITE.to_owned()].into())
    });
    fixture.complete_series();
    let mut offsets = fixture.list_entries(successor);
    offsets.retain(|entry| *entry == entries[1]);
    assert_eq!(offsets.len(), 1);
}

#[test]
fn device_gets_an_entry_that_awaits_its_attestation() {
    let mut fixture = Fixture::new();
    let entries = [create_rating("2", "m")];
    let (registry, key) = (
        fixture.cell.registry.clone(),
        fixture.cell.operator_key.clone(),
    );
    let records = fixture.sign_change(&registry, &key, |builder| {
        builder.add_series_entries(&entries)
    });
    fixture.cell.registry.insert_all(records.unwrap()).unwrap();
    let successor = fixture.replace_sensor(DEVICE, "new");
    assert_eq!(fixture.list_entries(successor), entries);
}

#[test]
fn copy_of_a_withdrawn_entry_is_reported_and_does_not_spread() {
    let mut fixture = Fixture::new();
    let entry = create_offset("1");
    fixture.add_entries(std::slice::from_ref(&entry));
    let stale = fixture.cell.registry.clone();
    fixture.withdraw_entry(&entry).unwrap();
    let successor = fixture.replace_stale_sensor(&stale);
    fixture.complete_series();
    assert_eq!(fixture.list_entries(DEVICE), []);
    let result =
        fixture.apply_change(|builder| builder.replace_sensor(successor, "newer").map(drop));
    assert_refused(result, "withdrawn for sensor \"sensor-0\"");
    let sensors = [DEVICE, successor].map(|id| (id, vec![create_site("weir")]));
    let amendments = SensorAmendments::from([(Some(0), sensors.into())]);
    let result = SeriesAmendment::plan(&fixture.cell.registry, &amendments, fixture.now_ms, false);
    assert_refused(result.map(drop), "withdrawn for sensor");

    fixture.withdraw_entry(&entry).unwrap();
    assert_eq!(fixture.list_entries(successor), []);
    assert_eq!(
        list_series_conflicts(&fixture.cell.registry, &[SITE.to_owned()].into()),
        []
    );
}

#[test]
fn late_copy_does_not_win_a_tie() {
    let mut fixture = Fixture::new();
    let ratings = [create_rating("1", "m"), create_rating("2", "m")];
    fixture.add_entries(&ratings[..1]);
    let stale = fixture.cell.registry.clone();
    fixture.add_entries(&ratings[1..]);
    let successor = fixture.replace_stale_sensor(&stale);
    fixture.complete_series();
    assert_eq!(fixture.list_entries(DEVICE), ratings);
    assert_eq!(fixture.list_entries(successor), ratings);
}

#[test]
fn replacements_get_only_the_tied_rating_that_applies() {
    let mut fixture = Fixture::new();
    let ratings = [create_rating("1", "m"), create_rating("2", "m")];
    fixture.add_entries(&ratings);
    let mut device = DEVICE;
    for name in ["b", "c", "d"] {
        device = fixture.replace_sensor(device, name);
        assert_eq!(fixture.list_entries(device), ratings[1..]);
    }
    fixture.withdraw_entry(&ratings[1]).unwrap();
    assert_eq!(fixture.list_entries(device), ratings[..1]);
}

#[test]
fn replacement_gets_the_ended_shift_that_supersedes_a_lasting_one() {
    let mut fixture = Fixture::new();
    let to_ms = Some(START_MS + 2000);
    let entries = [
        create_shift("1", START_MS),
        SeriesEntry {
            to_ms,
            ..create_shift("2", START_MS + 1000)
        },
        SeriesEntry {
            to_ms,
            ..create_offset("3")
        },
        SeriesEntry {
            to_ms: Some(START_MS + HOUR_MS),
            ..create_offset("4")
        },
    ];
    fixture.add_entries(&entries);
    let successor = fixture.replace_sensor(DEVICE, "new");
    assert_eq!(
        fixture.list_entries(successor),
        [0, 1, 3].map(|index| entries[index].clone())
    );
}

#[test]
fn withdrawal_keeps_an_equal_meter_change_of_another_device() {
    let mut fixture = Fixture::new();
    let entries = [create_entry(SeriesEffect::MeterChange {
        last: None,
        first: None,
    })];
    let other = fixture.replace_sensor(DEVICE, "other");
    for device in [DEVICE, other] {
        (fixture.apply_change(|it| it.add_device_entries(&entries, Some(device)))).unwrap();
    }
    fixture.withdraw_entry(&entries[0]).unwrap();
    assert_eq!(fixture.list_entries(DEVICE), []);
    assert_eq!(fixture.list_entries(other), entries);
}

#[test]
fn withdrawal_keeps_an_equal_shift_that_was_added_after_a_tied_one() {
    let shifts = ["1", "2", "1"].map(|text| create_shift(text, START_MS));
    for (indices, expected) in [
        (&[0][..], 2),
        (&[2], 1),
        (&[1, 0], 2),
        (&[1, 2], 0),
        (&[2, 1], 0),
    ] {
        let mut fixture = Fixture::new();
        let (mut devices, mut records) = (vec![DEVICE], Vec::new());
        for (shift, name) in shifts.iter().zip(["b", "c", "d"]) {
            fixture.add_entries(std::slice::from_ref(shift));
            records.push(fixture.find_record(shift));
            devices.push(fixture.replace_sensor(devices[devices.len() - 1], name));
        }
        for &index in indices {
            fixture.withdraw_record(&records[index]).unwrap();
        }
        assert_eq!(fixture.list_entries(DEVICE).len(), 3 - indices.len());
        for device in devices {
            let applied = fixture.list_entries(device).pop();
            assert_eq!(applied.as_ref(), Some(&shifts[expected]), "{indices:?}");
        }
    }
}

#[test]
fn repeated_withdrawal_keeps_a_record_that_was_added_again() {
    let mut fixture = Fixture::new();
    let entries = [create_offset("1")];
    fixture.add_entries(&entries);
    let record = fixture.find_record(&entries[0]);
    fixture.withdraw_record(&record).unwrap();
    fixture.add_entries(&entries);
    assert_refused(fixture.withdraw_record(&record), "not in force");
    assert_eq!(fixture.list_entries(DEVICE), entries);
}

#[test]
fn void_copy_leaves_its_original_in_force() {
    let mut fixture = Fixture::new();
    let (entries, key) = ([create_offset("1")], fixture.issue_operator_key());
    fixture.add_entries(&entries);
    let result = fixture.apply_change_with_key(&key, |builder| {
        builder.replace_sensor(DEVICE, "new").map(drop)
    });
    result.unwrap();
    fixture.void_key(&key);
    assert_eq!(fixture.list_entries(DEVICE), entries);
}

#[test]
fn void_withdrawal_restores_the_entry_for_a_device_that_joined_meanwhile() {
    let mut fixture = Fixture::new();
    let (entries, key) = ([create_offset("1")], fixture.issue_operator_key());
    fixture.add_entries(&entries);
    let record = fixture.find_record(&entries[0]);
    let result = fixture.apply_change_with_key(&key, |builder| {
        builder.withdraw_series_record(&record, "stolen")
    });
    result.unwrap();
    let successor = fixture.replace_sensor(DEVICE, "new");
    fixture.void_key(&key);
    assert_eq!(fixture.list_entries(successor), entries);
}

#[test]
fn void_entry_does_not_survive_under_a_corrected_name() {
    let mut fixture = Fixture::new();
    let key = fixture.issue_operator_key();
    let result = fixture.apply_change_with_key(&key, |builder| {
        builder.add_series_entries(&[create_offset("1")])
    });
    result.unwrap();
    for site in ["weir", "upper weir"] {
        fixture
            .amend_sensor(DEVICE, create_site(site), Some(0), false)
            .unwrap();
    }
    let successor = fixture.replace_sensor(DEVICE, "new");
    assert_eq!(fixture.list_entries(successor).len(), 1);
    fixture.void_key(&key);
    assert_eq!(
        [DEVICE, successor].map(|id| fixture.list_entries(id).len()),
        [0, 0]
    );
}

#[test]
fn repeated_revocation_withdraws_a_copy_that_the_first_did_not_know() {
    for (is_renamed, is_spread) in [(false, false), (false, true), (true, false)] {
        let mut fixture = Fixture::new();
        let (entries, key) = ([create_rating("100", "m")], fixture.issue_operator_key());
        (fixture.apply_change_with_key(&key, |builder| builder.add_series_entries(&entries)))
            .unwrap();
        if is_renamed {
            let variable = FieldValue::Variable(0, "level".to_owned());
            (fixture.amend_sensor(DEVICE, variable, Some(0), false)).unwrap();
        }
        let stale = fixture.cell.registry.clone();
        fixture.void_key(&key);
        let successor = fixture.replace_stale_sensor(&stale);
        assert_eq!(fixture.list_entries(successor).len(), 1);
        if is_spread {
            fixture.complete_series();
        }
        fixture.void_key(&key);
        let counts = [DEVICE, successor].map(|id| fixture.list_entries(id).len());
        assert_eq!(counts, [0, 0], "{is_renamed} {is_spread}");
    }
}

#[test]
fn repeated_revocation_keeps_a_void_entry_that_was_added_again() {
    let mut fixture = Fixture::new();
    let (entries, key) = ([create_rating("2", "m")], fixture.issue_operator_key());
    (fixture.apply_change_with_key(&key, |builder| builder.add_series_entries(&entries))).unwrap();
    let second = fixture.replace_sensor(DEVICE, "second");
    fixture.void_key(&key);
    fixture.add_entries(&entries);
    let third = fixture.replace_sensor(second, "third");
    for _ in 0..2 {
        fixture.void_key(&key);
        for device in [DEVICE, second, third] {
            assert_eq!(fixture.list_entries(device), entries);
        }
    }
}

/// Adds a device of the site `weir` with `key`.
fn add_site_device(fixture: &mut Fixture, key: &RecordKey, name: &str) -> SensorId {
    let spec = SensorSpec {
        name: name.to_owned(),
        site: "weir".to_owned(),
        ..SensorSpec::from(fixture.cell.registry.get_sensor(DEVICE).unwrap())
    };
    (fixture.apply_change_with_key(key, |builder| builder.add_sensors(&[spec]).map(drop))).unwrap();
    fixture.cell.registry.find_sensor(name).unwrap()
}

#[test]
fn repeated_revocation_keeps_an_entry_that_was_added_again_after_its_device_became_void() {
    let mut fixture = Fixture::new();
    let (key, operator_key) = (
        fixture.issue_operator_key(),
        fixture.cell.operator_key.clone(),
    );
    let entries = [SeriesEntry {
        site: "weir".to_owned(),
        ..create_rating("2", "m")
    }];
    add_site_device(&mut fixture, &key, "first");
    (fixture.apply_change_with_key(&key, |builder| builder.add_series_entries(&entries))).unwrap();
    fixture.void_key(&key);
    let second = add_site_device(&mut fixture, &operator_key, "second");
    fixture.add_entries(&entries);
    let third = fixture.replace_sensor(second, "third");
    for _ in 0..2 {
        fixture.void_key(&key);
        assert_eq!(fixture.list_entries(second), entries);
        assert_eq!(fixture.list_entries(third), entries);
    }
}

/// Returns a stolen key, and the device that has a copy of its void rating of [`DEVICE`].
fn create_missed_copy(fixture: &mut Fixture) -> (RecordKey, SensorId) {
    let (entries, key) = ([create_rating("100", "m")], fixture.issue_operator_key());
    (fixture.apply_change_with_key(&key, |builder| builder.add_series_entries(&entries))).unwrap();
    let stale = fixture.cell.registry.clone();
    fixture.void_key(&key);
    let successor = fixture.replace_stale_sensor(&stale);
    assert_eq!(fixture.list_entries(successor), entries);
    (key, successor)
}

#[test]
fn missed_copy_of_a_void_entry_does_not_spread_and_completion_withdraws_it() {
    let mut fixture = Fixture::new();
    let (_, second) = create_missed_copy(&mut fixture);
    let third = fixture.replace_sensor(second, "third");
    assert_eq!(fixture.list_entries(third), []);
    assert!(!SiteSeries::new(&fixture.cell.registry, SITE).is_complete());
    fixture.complete_series();
    for device in [DEVICE, second, third] {
        assert_eq!(fixture.list_entries(device), []);
    }
}

#[test]
fn repeated_revocation_keeps_an_entry_that_was_added_again_beside_a_missed_copy() {
    let mut fixture = Fixture::new();
    let (key, successor) = create_missed_copy(&mut fixture);
    let entries = [create_rating("100", "m")];
    fixture.add_entries(&entries);
    fixture.void_key(&key);
    assert_eq!(fixture.list_entries(DEVICE), entries);
    assert_eq!(fixture.list_entries(successor), entries);
}

#[test]
fn revocation_of_the_key_that_added_an_entry_again_withdraws_its_copies() {
    let mut fixture = Fixture::new();
    let (entries, first_key) = ([create_offset("1")], fixture.issue_operator_key());
    let second_key = RecordKey::from_seed(&[10; 32]);
    fixture.cell.add_root_record(RecordBody::Operator(NamedKey {
        name: "second".to_owned(),
        key: second_key.get_public_key(),
    }));
    let mut device = DEVICE;
    for (key, name) in [(first_key, "b"), (second_key, "c")] {
        (fixture.apply_change_with_key(&key, |it| it.add_series_entries(&entries))).unwrap();
        device = fixture.replace_sensor(device, name);
        assert_eq!(fixture.list_entries(device), entries);
        fixture.void_key(&key);
        assert_eq!(fixture.list_entries(device), []);
    }
}

#[test]
fn root_signed_copy_protects_no_rating_of_an_operator() {
    let mut fixture = Fixture::new();
    let other = SensorId::new(CELL, 1);
    let ratings = [create_rating("2", "m"), create_rating("3", "m")];
    fixture.add_entries(&ratings[..1]);
    (fixture.amend_sensor(other, create_site(SITE), Some(0), true)).unwrap();
    let copy = fixture.cell.registry.list_series_records(other)[0].record;
    assert!(fixture.cell.registry.is_root_key(copy.get_signer()));
    fixture.add_entries(&ratings[1..]);
    assert_eq!(fixture.list_entries(other), ratings);
}

#[test]
fn overruled_rating_is_not_copied_and_a_copy_ends_no_protection() {
    for delay_ms in [0, 1000] {
        let mut fixture = Fixture::new();
        let (stale, entries) = (fixture.cell.registry.clone(), [create_rating("2", "m")]);
        let (root_key, key) = (
            fixture.cell.root_key.clone(),
            fixture.cell.operator_key.clone(),
        );
        (fixture.apply_change_with_key(&root_key, |builder| builder.add_series_entries(&entries)))
            .unwrap();
        let overruled = [SeriesEntry {
            from_ms: START_MS + delay_ms,
            ..create_rating("100", "m")
        }];
        let records = fixture.sign_change(&stale, &key, |it| it.add_series_entries(&overruled));
        fixture.cell.registry.insert_all(records.unwrap()).unwrap();
        let successor = fixture.replace_sensor(DEVICE, "new");
        assert_eq!(fixture.list_entries(successor), entries);
        assert!((fixture.cell.registry).supersedes_root_rating(&overruled[0], DEVICE));

        let sensors = [DEVICE, successor].map(|id| (id, vec![create_site("weir")]));
        let amendments = SensorAmendments::from([(Some(0), sensors.into())]);
        let series =
            SeriesAmendment::plan(&fixture.cell.registry, &amendments, fixture.now_ms, false);
        (fixture.apply_change_with_key(&root_key, |it| it.rename_series(&series?, "typo")))
            .unwrap();
        assert_eq!(fixture.list_entries(DEVICE).len(), 1);
    }
}

#[test]
fn rating_of_the_root_key_is_protected_on_a_device_that_joined_later() {
    let mut fixture = Fixture::new();
    let ratings = [create_rating("1", "m"), create_rating("2", "m")];
    let root_key = fixture.cell.root_key.clone();
    (fixture.apply_change_with_key(&root_key, |it| it.add_series_entries(&ratings))).unwrap();
    let second = fixture.replace_sensor(DEVICE, "second");
    let third = fixture.replace_sensor(second, "third");
    assert_eq!(fixture.list_entries(third), ratings[1..]);
    let later = SeriesEntry {
        from_ms: START_MS + 1,
        ..create_rating("100", "m")
    };
    for (entry, is_attested) in [
        (later, false),
        (create_rating("100", "m"), false),
        (ratings[0].clone(), false),
        (ratings[1].clone(), true),
    ] {
        let body = RecordBody::Series(pastnet_evidence::SeriesRecord {
            sensors: vec![third],
            entry: Some(entry),
        });
        let record = fixture.cell.add_operator_record(body);
        let mut awaited = fixture.cell.registry.list_unattested_records(CELL);
        assert_eq!(awaited.any(|it| *it == record), is_attested, "{record:?}");
    }
}

#[test]
fn voiding_thousands_of_entries_takes_no_quadratic_time() {
    let mut fixture = Fixture::new();
    let key = fixture.issue_operator_key();
    let create_body = |index| {
        RecordBody::Series(pastnet_evidence::SeriesRecord {
            sensors: vec![DEVICE],
            entry: Some(create_shift("1", START_MS + index)),
        })
    };
    let bodies = (0..8_000).map(create_body).collect();
    let registry = fixture.cell.registry.clone();
    let records = fixture.sign_change(&registry, &key, |builder| builder.add_records(bodies));
    fixture.cell.registry.insert_all(records.unwrap()).unwrap();
    let start = std::time::Instant::now();
    fixture.void_key(&key);
    // The quadratic algorithm needs minutes, and the linear one under a second.
    assert!(start.elapsed().as_secs() < 15, "{:?}", start.elapsed());
    assert_eq!(fixture.list_entries(DEVICE), []);
}

fn create_derived_rating(variable: &str, unit: &str, from_ms: u64) -> SeriesEntry {
    let mut entry = create_rating("2", "m");
    entry.from_ms = from_ms;
    if let SeriesEffect::Rating(rating) = &mut entry.effect {
        (rating.variable, rating.unit) = (variable.to_owned(), unit.to_owned());
    }
    entry
}

#[test]
fn rating_of_another_derived_variable_does_not_end_a_shift() {
    for (variable, is_refused) in [("area", true), ("discharge", false)] {
        let mut fixture = Fixture::new();
        fixture.add_entries(&[
            create_rating("2", "m"),
            create_shift("-0.5", START_MS + 1000),
            create_derived_rating(variable, "m3/s", START_MS + 2000),
        ]);
        let result = fixture.amend_sensor(DEVICE, create_unit("ft"), None, false);
        assert_eq!(result.is_err(), is_refused, "{variable}: {result:?}");
    }
}

#[test]
fn new_device_gets_the_ended_rating_of_another_stage() {
    let mut fixture = Fixture::new();
    let temporary = SeriesEntry {
        variable: "backup".to_owned(),
        to_ms: Some(START_MS + 2000),
        ..create_derived_rating("discharge", "m3/s", START_MS + 1000)
    };
    let entries = [create_rating("2", "m"), temporary];
    fixture.add_entries(&entries);
    let device = fixture.replace_sensor(DEVICE, "new");
    assert_eq!(fixture.list_entries(device), entries);
}

#[test]
fn rating_cannot_change_the_unit_of_an_offset() {
    let mut fixture = Fixture::new();
    let [metric, imperial] =
        ["m3/s", "cfs"].map(|unit| create_derived_rating("discharge", unit, START_MS));
    let offset = SeriesEntry {
        variable: "discharge".to_owned(),
        ..create_offset("-5")
    };
    let add_entry = |fixture: &mut Fixture, entry: &SeriesEntry| {
        fixture.apply_change(|builder| builder.add_series_entries(std::slice::from_ref(entry)))
    };
    fixture.add_entries(&[imperial.clone(), offset.clone()]);
    assert_refused(add_entry(&mut fixture, &metric), "would then be in");
    fixture.withdraw_entry(&imperial).unwrap();
    assert_refused(add_entry(&mut fixture, &metric), "would then be in");

    fixture.withdraw_entry(&offset).unwrap();
    fixture.add_entries(&[imperial, metric.clone(), offset]);
    assert_refused(fixture.withdraw_entry(&metric), "would then be in");
    let mut equal = create_derived_rating("discharge", "cumecs", START_MS);
    equal.reason = "new survey".to_owned();
    add_entry(&mut fixture, &equal).unwrap();
}

#[test]
fn rating_of_another_derived_variable_does_not_replace_one_with_the_same_start() {
    let mut fixture = Fixture::new();
    let ratings = ["discharge", "spill"].map(|name| create_derived_rating(name, "m3/s", START_MS));
    fixture.add_entries(&ratings);
    fixture.add_entries(&ratings[..1]);
    assert_eq!(fixture.list_entries(DEVICE), ratings);
    fixture.withdraw_entry(&ratings[0]).unwrap();
    assert_eq!(fixture.list_entries(DEVICE), ratings[1..]);
}

#[test]
fn operator_withdraws_its_tied_rating_within_a_later_one_of_the_root_key() {
    let mut fixture = Fixture::new();
    let ratings = ["1", "2"].map(|coefficient| SeriesEntry {
        from_ms: START_MS + 1,
        ..create_rating(coefficient, "m")
    });
    fixture.add_entries(&ratings[..1]);
    fixture.add_entries(&ratings[1..]);
    let (root_key, earlier) = (fixture.cell.root_key.clone(), [create_rating("3", "m")]);
    (fixture.apply_change_with_key(&root_key, |it| it.add_series_entries(&earlier))).unwrap();
    let successor = fixture.replace_sensor(DEVICE, "new");
    fixture.withdraw_entry(&ratings[1]).unwrap();
    assert!(fixture.list_entries(successor).contains(&ratings[0]));
}

/// Returns the entry that applies to each of `devices`, which have only tied entries.
fn list_applied_entries(fixture: &Fixture, devices: &[SensorId]) -> Vec<Option<SeriesEntry>> {
    Vec::from_iter(devices.iter().map(|id| fixture.list_entries(*id).pop()))
}

#[test]
fn withdrawal_by_a_copy_keeps_an_equal_rating_that_was_added_earlier() {
    let ratings = ["1", "2", "1"].map(|text| create_rating(text, "m"));
    let mut fixture = Fixture::new();
    fixture.add_entries(&ratings);
    let successor = fixture.replace_sensor(DEVICE, "new");
    let copy = fixture.cell.registry.list_all_series_records(successor)[0].clone();
    fixture.withdraw_record(&copy).unwrap();
    assert_eq!(fixture.list_entries(DEVICE), ratings[..2]);
    assert_eq!(fixture.list_entries(successor), ratings[1..2]);
}

#[test]
fn withdrawals_uncover_an_earlier_equal_rating_on_every_device() {
    for is_by_copy in [false, true] {
        let ratings = ["1", "2", "1"].map(|text| create_rating(text, "m"));
        let mut fixture = Fixture::new();
        fixture.add_entries(&ratings);
        let successor = fixture.replace_sensor(DEVICE, "new");
        let middle = fixture.find_record(&ratings[1]);
        let records = match is_by_copy {
            true => [
                middle,
                fixture.cell.registry.list_all_series_records(successor)[0].clone(),
            ],
            false => [fixture.find_record(&ratings[2]), middle],
        };
        for record in &records {
            fixture.withdraw_record(record).unwrap();
        }
        for device in [DEVICE, successor] {
            assert_eq!(fixture.list_entries(device), ratings[..1]);
        }
        fixture.withdraw_entry(&ratings[0]).unwrap();
        let applied = list_applied_entries(&fixture, &[DEVICE, successor]);
        assert_eq!(applied, [None, None]);
    }
}

#[test]
fn revocation_uncovers_an_earlier_equal_rating_on_every_device() {
    let mut fixture = Fixture::new();
    let key = fixture.issue_operator_key();
    let [first, second] = ["1", "2"].map(|text| [create_rating(text, "m")]);
    fixture.add_entries(&first);
    (fixture.apply_change_with_key(&key, |it| it.add_series_entries(&second))).unwrap();
    fixture.add_entries(&first);
    let successor = fixture.replace_sensor(DEVICE, "new");
    fixture.withdraw_entry(&first[0]).unwrap();
    fixture.void_key(&key);
    for device in [DEVICE, successor] {
        assert_eq!(fixture.list_entries(device), first);
    }
}

#[test]
fn partial_withdrawal_of_an_uncovered_rating_is_reported() {
    let ratings = ["1", "2", "1"].map(|text| create_rating(text, "m"));
    let mut fixture = Fixture::new();
    fixture.add_entries(&ratings);
    let successor = fixture.replace_sensor(DEVICE, "new");
    fixture.withdraw_entry(&ratings[2]).unwrap();
    fixture.withdraw_entry(&ratings[1]).unwrap();
    let record = fixture.find_record(&ratings[0]);
    let (registry, key) = (
        fixture.cell.registry.clone(),
        fixture.cell.operator_key.clone(),
    );
    let result = fixture.sign_change(&registry, &key, |it| {
        it.withdraw_series_record(&record, "wrong")
    });
    let mut records = result.unwrap();
    records
        .retain(|it| matches!(it.get_body(), RecordBody::Series(it) if it.sensors == [successor]));
    fixture.publish_records(records);
    fixture.complete_series();
    assert_eq!(fixture.list_entries(successor), []);
    let result = fixture.apply_change(|it| it.replace_sensor(successor, "newer").map(drop));
    assert_refused(result, "withdrawn for sensor \"new\"");
}

/// Adds the tied ratings 1, 2, 1 and so on, one for each letter of `signers`, of which `v` is voided.
/// A second device joins after `join_count` of them. Then the site is renamed, and the rating at
/// `withdrawn_index` is withdrawn. Asserts that the last of the others applies to both devices.
fn assert_renamed_void_ratings_end(signers: &str, join_count: usize, withdrawn_index: usize) {
    let mut fixture = Fixture::new();
    let (key, root_key) = (fixture.issue_operator_key(), fixture.cell.root_key.clone());
    let create_tied_rating = |index: usize| create_rating(["1", "2"][index % 2], "m");
    let (mut devices, mut expected) = (vec![DEVICE], None);
    for (index, letter) in signers.chars().enumerate() {
        let entries = [create_tied_rating(index)];
        if letter == 'v' {
            (fixture.apply_change_with_key(&key, |it| it.add_series_entries(&entries))).unwrap();
        } else {
            fixture.add_entries(&entries);
        }
        if letter != 'v' && index != withdrawn_index {
            let site = "weir".to_owned();
            expected = Some(SeriesEntry {
                site,
                ..create_tied_rating(index)
            });
        }
        if index + 1 == join_count {
            devices.push(fixture.replace_sensor(DEVICE, "new"));
        }
    }
    let sensors = devices.iter().map(|id| (*id, vec![create_site("weir")]));
    let amendments = SensorAmendments::from([(Some(0), sensors.clone().collect())]);
    let series = SeriesAmendment::plan(&fixture.cell.registry, &amendments, fixture.now_ms, false);
    let result = fixture.apply_change_with_key(&root_key, |builder| {
        let amendments =
            sensors.map(|(sensor, changes)| pastnet_evidence::SensorAmendment { sensor, changes });
        builder.amend_sensors(amendments.collect(), Some(0), "typo")?;
        builder.rename_series(&series?, "typo")
    });
    result.unwrap();
    let mut renamed = fixture.cell.registry.list_series_records(DEVICE);
    renamed.retain(|stored| stored.entry.site == "weir");
    if let Some(record) = renamed.get(withdrawn_index).map(|it| it.record.clone()) {
        (fixture
            .apply_change_with_key(&root_key, |it| it.withdraw_series_record(&record, "wrong")))
        .unwrap();
    }
    let (context, sites) = (
        format!("{signers} {join_count} {withdrawn_index}"),
        ["weir".to_owned()].into(),
    );
    for _ in 0..2 {
        fixture.void_key(&key);
        (fixture.apply_change_with_key(&root_key, |it| it.complete_series(&sites))).unwrap();
        let applied = list_applied_entries(&fixture, &devices);
        assert_eq!(applied, [expected.clone(), expected.clone()], "{context}");
        assert_eq!(
            list_series_conflicts(&fixture.cell.registry, &sites),
            [],
            "{context}"
        );
    }
}

#[test]
fn void_repetition_of_a_rating_does_not_survive_under_a_corrected_name() {
    for signers in ["hhv", "hvv", "hhvh", "hhhv", "hhvhh", "hhhhv", "vhhhv"] {
        for join_count in 1..=signers.len() {
            assert_renamed_void_ratings_end(signers, join_count, usize::MAX);
        }
    }
}

#[test]
fn void_repetition_does_not_survive_the_withdrawal_of_a_renamed_rating() {
    for join_count in 1..=3 {
        for withdrawn_index in 0..3 {
            assert_renamed_void_ratings_end("hhv", join_count, withdrawn_index);
        }
    }
}

#[test]
fn void_repetition_does_not_survive_a_rename_after_the_withdrawal_of_the_first() {
    let mut fixture = Fixture::new();
    let (key, root_key) = (fixture.issue_operator_key(), fixture.cell.root_key.clone());
    let ratings = ["1", "2", "1"].map(|text| create_rating(text, "m"));
    (fixture.apply_change_with_key(&key, |it| it.add_series_entries(&ratings))).unwrap();
    (fixture.amend_sensor(DEVICE, create_site("wier"), Some(0), false)).unwrap();
    let records = fixture.cell.registry.list_series_records(DEVICE);
    let first = records.iter().find(|stored| stored.withdrawal.is_none());
    let first = first.unwrap().record.clone();
    (fixture.apply_change_with_key(&root_key, |it| it.withdraw_series_record(&first, "wrong")))
        .unwrap();
    (fixture.amend_sensor(DEVICE, create_site("weir"), Some(0), false)).unwrap();
    fixture.void_key(&key);
    assert_eq!(fixture.list_entries(DEVICE), []);
}

#[test]
fn void_offset_does_not_survive_a_rename_that_missed_a_former_device() {
    let mut fixture = Fixture::new();
    let key = fixture.issue_operator_key();
    let device = fixture.replace_sensor(DEVICE, "new");
    let entries = [create_entry(SeriesEffect::Offset("1000".parse().unwrap()))];
    (fixture.apply_change_with_key(&key, |it| it.add_series_entries(&entries))).unwrap();
    (fixture.amend_sensor(DEVICE, create_site("site of sensor-1"), Some(0), true)).unwrap();
    (fixture.amend_sensor(device, create_site("weir"), Some(0), false)).unwrap();
    assert_eq!(fixture.list_entries(device)[0].site, "weir");
    fixture.void_key(&key);
    assert_eq!(fixture.list_entries(device), []);
}

#[test]
#[should_panic(expected = "the equal rating was withdrawn too")]
fn withdrawal_keeps_an_equal_rating_after_a_rename() {
    let mut fixture = Fixture::new();
    let ratings = ["1", "2", "1"].map(|text| create_rating(text, "m"));
    fixture.add_entries(&ratings);
    fixture.withdraw_entry(&ratings[1]).unwrap();
    (fixture.amend_sensor(DEVICE, create_site("weir"), Some(0), false)).unwrap();
    let (record, root_key) = (
        fixture.find_record(&fixture.list_entries(DEVICE)[1]),
        fixture.cell.root_key.clone(),
    );
    (fixture.apply_change_with_key(&root_key, |it| it.withdraw_series_record(&record, "wrong")))
        .unwrap();
    let record_count = fixture.list_entries(DEVICE).len();
    assert_eq!(record_count, 1, "the equal rating was withdrawn too");
}

/// Gives a second device the ratings 2, 1 and 2. It gets 1 as a late copy, and the last is the repair
/// of that tie. `key` signs the original of 2. Returns that device.
fn create_repaired_tie(fixture: &mut Fixture, key: &RecordKey) -> SensorId {
    let [first, second] = ["1", "2"].map(|text| [create_rating(text, "m")]);
    let without_ratings = fixture.cell.registry.clone();
    fixture.add_entries(&first);
    let successor = fixture.replace_stale_sensor(&without_ratings);
    let stale = fixture.cell.registry.clone();
    (fixture.apply_change_with_key(key, |builder| builder.add_series_entries(&second))).unwrap();
    fixture.apply_stale_change(&stale, |it| it.complete_series(&[SITE.to_owned()].into()));
    fixture.complete_series();
    let expected = [second.clone(), first, second].concat();
    assert_eq!(fixture.list_entries(successor), expected);
    successor
}

#[test]
fn repair_of_a_tie_is_withdrawn_and_voided_with_its_original() {
    for is_voided in [false, true] {
        let mut fixture = Fixture::new();
        let key = fixture.issue_operator_key();
        let successor = create_repaired_tie(&mut fixture, &key);
        match is_voided {
            true => fixture.void_key(&key),
            false => fixture.withdraw_entry(&create_rating("2", "m")).unwrap(),
        }
        for device in [DEVICE, successor] {
            assert_eq!(fixture.list_entries(device), [create_rating("1", "m")]);
        }
    }
}

#[test]
fn revocation_keeps_an_equal_rating_that_was_added_after_a_tied_one() {
    // The index of the rating after which the variable is renamed, or 3 for none.
    for rename_index in 0..4 {
        for void_count in [1, 2] {
            let mut fixture = Fixture::new();
            let key = fixture.issue_operator_key();
            let (mut devices, mut variable) = (vec![DEVICE], create_rating("1", "m").variable);
            let create_named_rating = |text, variable: &str| SeriesEntry {
                variable: variable.to_owned(),
                ..create_rating(text, "m")
            };
            for (index, (text, name)) in [("1", "b"), ("2", "c"), ("1", "d")].iter().enumerate() {
                let entries = [create_named_rating(text, &variable)];
                let signer = match index < void_count {
                    true => key.clone(),
                    false => fixture.cell.operator_key.clone(),
                };
                (fixture.apply_change_with_key(&signer, |it| it.add_series_entries(&entries)))
                    .unwrap();
                if index == rename_index {
                    variable = "level".to_owned();
                    let value = FieldValue::Variable(0, variable.clone());
                    (fixture.amend_sensor(DEVICE, value, Some(0), false)).unwrap();
                }
                // A rename needs an amendment of every device.
                if index >= rename_index || rename_index == 3 {
                    devices.push(fixture.replace_sensor(devices[devices.len() - 1], name));
                }
            }
            let expected = ["2", "1"].map(|text| create_named_rating(text, &variable));
            for _ in 0..2 {
                fixture.void_key(&key);
                let context = format!("rename_index {rename_index}, void_count {void_count}");
                let entries = fixture.list_entries(DEVICE);
                assert_eq!(entries, expected[void_count - 1..], "{context}");
                for device in &devices {
                    let mut entries = fixture.list_entries(*device);
                    assert_eq!(entries.pop().as_ref(), Some(&expected[1]), "{context}");
                    assert!(!entries.contains(&expected[1]), "{context}");
                }
            }
        }
    }
}

/// A key adds the rating A, which is later voided. Another adds B, and A again.
fn assert_second_equal_rating_outlasts_the_first(knows_new_device: bool) {
    let mut fixture = Fixture::new();
    let key = fixture.issue_operator_key();
    let [first, second] = ["1", "2"].map(|text| [create_rating(text, "m")]);
    (fixture.apply_change_with_key(&key, |it| it.add_series_entries(&first))).unwrap();
    let mut registry = fixture.cell.registry.clone();
    fixture.replace_sensor(DEVICE, "new");
    if knows_new_device {
        registry = fixture.cell.registry.clone();
    }
    fixture.now_ms += 60_000;
    let operator_key = fixture.cell.operator_key.clone();
    for entries in [&second, &first] {
        let change = fixture.sign_change(&registry, &operator_key, |it| {
            it.add_series_entries(entries)
        });
        let records = change.unwrap();
        registry.insert_all(records.clone()).unwrap();
        for record in &records {
            let attestation = fixture.cell.sign_attestation(0..5, record, fixture.now_ms);
            registry.insert_all(vec![attestation]).unwrap();
        }
        fixture.publish_records(records);
    }
    assert_eq!(fixture.list_entries(DEVICE).last(), first.last());
    fixture.void_key(&key);
    let entries = fixture.list_entries(DEVICE);
    assert_eq!(entries.last(), first.last(), "the second A is withdrawn");
}

#[test]
fn revocation_keeps_an_equal_rating_that_names_every_device() {
    assert_second_equal_rating_outlasts_the_first(true);
}

/// An expected failure for records6-4: such a record cannot be told from a copy.
#[test]
#[should_panic(expected = "the second A is withdrawn")]
fn revocation_keeps_an_equal_rating_that_missed_a_device() {
    assert_second_equal_rating_outlasts_the_first(false);
}

#[test]
fn void_rating_does_not_survive_a_correction_that_restores_its_name() {
    let mut fixture = Fixture::new();
    let key = fixture.issue_operator_key();
    let ratings = ["1", "2", "1"].map(|text| create_rating(text, "m"));
    (fixture.apply_change_with_key(&key, |builder| builder.add_series_entries(&ratings))).unwrap();
    for variable in ["level", &ratings[0].variable] {
        let value = FieldValue::Variable(0, variable.to_owned());
        (fixture.amend_sensor(DEVICE, value, Some(0), false)).unwrap();
    }
    fixture.void_key(&key);
    assert_eq!(fixture.list_entries(DEVICE), []);
}

/// Adds `entries` with a clock that is days ahead of the cell's.
fn add_future_entries(fixture: &mut Fixture, key: &RecordKey, entries: &[SeriesEntry]) {
    let result = fixture.apply_change_with_key(key, |builder| {
        let (registry, now_ms) = (builder.get_registry().clone(), START_MS + 100 * HOUR_MS);
        *builder = ChangeBuilder::new(registry, Coverage::default(), key.clone(), now_ms);
        builder.add_series_entries(entries)
    });
    result.unwrap();
}

#[test]
fn revocation_withdraws_the_copy_of_a_rating_that_is_dated_in_the_future() {
    let mut fixture = Fixture::new();
    let (entries, key) = ([create_rating("100", "m")], fixture.issue_operator_key());
    add_future_entries(&mut fixture, &key, &entries);
    let successor = fixture.replace_sensor(DEVICE, "new");
    assert_eq!(fixture.list_entries(successor), entries);
    fixture.void_key(&key);
    let applied = list_applied_entries(&fixture, &[DEVICE, successor]);
    assert_eq!(applied, [None, None]);
}

#[test]
fn rating_that_would_lose_its_tie_with_a_future_one_is_refused() {
    let mut fixture = Fixture::new();
    let [future, present] = ["100", "1"].map(|text| [create_rating(text, "m")]);
    let key = fixture.cell.operator_key.clone();
    add_future_entries(&mut fixture, &key, &future);
    let result = fixture.apply_change(|builder| builder.add_series_entries(&present));
    assert_refused(result, "is dated in the future");
    fixture.add_entries(&future);
    fixture.withdraw_entry(&future[0]).unwrap();
    fixture.add_entries(&present);
    assert_eq!(fixture.list_entries(DEVICE), present);
}

#[test]
fn overruled_future_rating_does_not_block_the_root_key() {
    let mut fixture = Fixture::new();
    let (stale, root_key) = (fixture.cell.registry.clone(), fixture.cell.root_key.clone());
    let [first, overruled, second] = ["1", "100", "2"].map(|text| [create_rating(text, "m")]);
    (fixture.apply_change_with_key(&root_key, |it| it.add_series_entries(&first))).unwrap();
    let (key, future_ms) = (fixture.cell.operator_key.clone(), START_MS + 100 * HOUR_MS);
    let mut builder = ChangeBuilder::new(stale, Coverage::default(), key, future_ms);
    builder.add_series_entries(&overruled).unwrap();
    (fixture.cell.registry.insert_all(builder.finish().records)).unwrap();
    (fixture.apply_change_with_key(&root_key, |it| it.add_series_entries(&second))).unwrap();
    assert_eq!(fixture.list_entries(DEVICE), [first, second].concat());
    assert_eq!(
        fixture.cell.registry.list_unattested_records(CELL).count(),
        0
    );
}

#[test]
fn amendment_that_a_future_one_would_override_is_refused() {
    let mut fixture = Fixture::new();
    let key = fixture.issue_operator_key();
    let body = RecordBody::Amendment(pastnet_evidence::Amendment {
        sensors: vec![pastnet_evidence::SensorAmendment {
            sensor: DEVICE,
            changes: vec![create_unit("ft")],
        }],
        corrected_from_ms: None,
        reason: "relabelled".to_owned(),
    });
    let fingerprint = fixture.cell.registry.fingerprint();
    let record = key.sign_record(&fingerprint, START_MS + 100 * HOUR_MS, body);
    fixture.publish_records(vec![record.unwrap()]);
    for corrected_from_ms in [None, Some(0)] {
        let result = fixture.amend_sensor(DEVICE, create_unit("cm"), corrected_from_ms, false);
        assert_refused(result, "is dated in the future");
    }
    (fixture.amend_sensor(DEVICE, create_site("weir"), None, false)).unwrap();
    fixture.void_key(&key);
    (fixture.amend_sensor(DEVICE, create_unit("cm"), None, false)).unwrap();
    let sensor = fixture.cell.registry.get_sensor(DEVICE).unwrap();
    assert_eq!(sensor.variables[0].unit, "cm");
}

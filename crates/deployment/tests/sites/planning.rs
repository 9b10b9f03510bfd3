//! What a command signs or refuses.

use pastnet_deployment::{
    ChangeBuilder, Coverage, SensorSpec, SiteDirectory, describe_unused_records,
    list_site_conflicts,
};
use pastnet_evidence::test_support::{CELL, START_MS};
use pastnet_evidence::{FieldValue, RecordBody, RecordKey, SeriesEffect, SeriesEntry};
use pastnet_protocol::SensorId;
use pastnet_rows::{Outcome, SensorSeries};

use crate::fixture::*;

#[test]
fn rename_keeps_the_records_of_a_site_and_of_a_variable() {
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
    let rating = fixture.find_record(&entries[0]);
    (fixture.amend_sensor(DEVICE, create_site("weir"), Some(0), false)).unwrap();
    let variable = FieldValue::Variable(0, "level".to_owned());
    (fixture.amend_sensor(DEVICE, variable, Some(0), false)).unwrap();
    (entries.iter_mut()).for_each(|entry| entry.site = "weir".to_owned());
    (entries[..3].iter_mut()).for_each(|entry| entry.variable = "level".to_owned());
    assert_eq!(fixture.list_entries(DEVICE), entries);
    assert_eq!(fixture.find_record(&entries[0]), rating);
    assert!(describe_unused_records(&fixture.cell.registry).is_empty());

    let successor = fixture.replace_sensor(DEVICE, "new");
    entries.remove(2);
    assert_eq!(fixture.list_proven_entries(successor), entries);
    fixture.withdraw_record(&rating).unwrap();
    assert_eq!(fixture.list_proven_entries(successor), entries[1..]);
}

#[test]
fn released_name_stands_for_another_site_or_variable() {
    let mut fixture = Fixture::new();
    fixture.add_entries(&[create_offset("1")]);
    let variable = FieldValue::Variable(0, "level".to_owned());
    (fixture.amend_sensor(DEVICE, variable, Some(0), false)).unwrap();
    fixture.correct_sites(&[(DEVICE, "weir"), (REMOTE_DEVICE, SITE)]);
    assert_eq!(fixture.list_entries(REMOTE_DEVICE), []);
    let other = SensorId::new(CELL, 1);
    fixture.correct_sites(&[(other, "weir")]);
    assert_eq!(
        [DEVICE, other].map(|id| fixture.list_entries(id).len()),
        [1, 0]
    );
}

#[test]
fn derived_variable_can_take_the_former_name_of_its_stage() {
    let mut fixture = Fixture::new();
    let variable = FieldValue::Variable(0, "level".to_owned());
    (fixture.amend_sensor(DEVICE, variable, Some(0), false)).unwrap();
    let rating = SeriesEntry {
        variable: "level".to_owned(),
        ..create_derived_rating("stage", "ft", START_MS)
    };
    let entries = [rating, create_offset("1")];
    fixture.add_entries(&entries);
    assert_eq!(fixture.list_entries(DEVICE), entries);
}

#[test]
fn amendment_that_an_entry_cannot_follow_is_refused() {
    let mut fixture = Fixture::new();
    fixture.add_entries(&[create_entry(SeriesEffect::Exclude)]);
    for (value, corrected_from_ms) in [
        (create_site("weir"), None),
        (create_site("weir"), Some(START_MS + 1)),
        (create_site("site of sensor-1"), Some(START_MS + 1)),
        (create_site("site of sensor-1"), Some(0)),
        (FieldValue::Variable(0, "level".to_owned()), None),
    ] {
        let result = fixture.amend_sensor(DEVICE, value, corrected_from_ms, false);
        assert_refused(result, "--keep-records");
    }
}

#[test]
fn exchange_of_two_sites_is_no_rename() {
    let mut fixture = Fixture::new();
    fixture.add_entries(&[create_rating("2", "m")]);
    let other = SensorId::new(CELL, 1);
    let sensors = [(DEVICE, "site of sensor-1"), (other, SITE)]
        .map(|(id, site)| (id, vec![create_site(site)]));
    let exchange = [(Some(0), sensors.into())].into();
    assert_refused(fixture.amend_sensors(&exchange, false), "--keep-records");
}

#[test]
fn site_keeps_its_records_without_a_device() {
    let mut fixture = Fixture::new();
    let entries = ["1", "2", "1"].map(|coefficient| create_rating(coefficient, "m"));
    fixture.add_entries(&entries);
    fixture.correct_sites(&[(DEVICE, "site of sensor-1")]);
    assert_eq!(fixture.list_entries(DEVICE), []);
    assert_eq!(describe_unused_records(&fixture.cell.registry).len(), 3);
    fixture.correct_sites(&[(REMOTE_DEVICE, SITE)]);
    assert_eq!(fixture.list_proven_entries(REMOTE_DEVICE), entries);
    fixture.withdraw_entry(&entries[0]).unwrap();
    assert_eq!(fixture.list_proven_entries(REMOTE_DEVICE), entries[..2]);
}

#[test]
fn renamed_site_keeps_its_new_name_without_a_device() {
    let mut fixture = Fixture::new();
    fixture.add_entries(&[create_offset("1")]);
    fixture.correct_sites(&[(DEVICE, "weir")]);
    fixture.correct_sites(&[(DEVICE, "site of sensor-1")]);
    fixture.correct_sites(&[(DEVICE, SITE), (REMOTE_DEVICE, "weir")]);
    assert_eq!(
        [DEVICE, REMOTE_DEVICE].map(|id| fixture.list_entries(id).len()),
        [0, 1]
    );
}

#[test]
fn void_device_takes_no_record_from_its_site() {
    let mut fixture = Fixture::new();
    let key = fixture.issue_operator_key();
    (fixture.apply_change_with_key(&key, |it| it.replace_sensor(DEVICE, "new").map(drop))).unwrap();
    let entries = [create_offset("1")];
    fixture.add_entries(&entries);
    fixture.void_key(&key);
    assert_eq!(fixture.list_proven_entries(DEVICE), entries);
}

#[test]
fn revocation_restores_a_void_link() {
    let mut fixture = Fixture::new();
    let (key, entries) = (fixture.issue_operator_key(), [create_offset("1")]);
    fixture.correct_sites(&[(REMOTE_DEVICE, SITE)]);
    (fixture.apply_change_with_key(&key, |it| it.add_series_entries(&entries))).unwrap();
    fixture.revoke_key(&key, |record| record.get_series_entry().is_some());
    assert_eq!(
        [DEVICE, REMOTE_DEVICE].map(|id| fixture.list_proven_entries(id)),
        [entries.clone(), entries]
    );
}

#[test]
fn race_that_mixes_units_gives_a_gap_and_a_conflict() {
    for (entry, expected) in [
        (create_offset("1"), Outcome::Excluded),
        (create_shift("1", START_MS), Outcome::OutsideRating),
    ] {
        let mut fixture = Fixture::new();
        let (stale, key) = (
            fixture.cell.registry.clone(),
            fixture.cell.operator_key.clone(),
        );
        (fixture.amend_sensor(DEVICE, create_unit("ft"), Some(0), false)).unwrap();
        let entries = [create_rating("2", "m"), entry];
        (fixture.apply_stale_change(&stale, &key, |it| it.add_series_entries(&entries))).unwrap();
        let registry = &fixture.cell.registry;
        let series = SensorSeries::new(registry, DEVICE);
        let mut evaluator = series.create_evaluator(&series.list_derived_spans()[0]);
        assert_eq!(
            evaluator.evaluate(START_MS, "1".parse().ok()).corrected,
            expected
        );
        assert_eq!(
            list_site_conflicts(&SiteDirectory::new(registry), &[SITE.to_owned()].into()).len(),
            1
        );
    }
}

#[test]
fn device_that_joins_during_a_rename_gets_the_records_and_is_reported() {
    let mut fixture = Fixture::new();
    fixture.add_entries(&[create_offset("1")]);
    let (stale, key) = (
        fixture.cell.registry.clone(),
        fixture.cell.operator_key.clone(),
    );
    fixture.correct_sites(&[(DEVICE, "weir")]);
    let spec = SensorSpec {
        name: "new".to_owned(),
        audible_station_count: 3,
        ..SensorSpec::from(stale.get_sensor(DEVICE).unwrap())
    };
    (fixture.apply_stale_change(&stale, &key, |it| it.add_sensors(&[spec]).map(drop))).unwrap();
    let device = fixture.cell.registry.find_sensor("new").unwrap();
    assert_eq!(fixture.list_entries(device), [create_offset("1")]);
    let count_conflicts = |fixture: &Fixture| {
        list_site_conflicts(
            &SiteDirectory::new(&fixture.cell.registry),
            &[SITE.to_owned()].into(),
        )
        .len()
    };
    assert_eq!(count_conflicts(&fixture), 1);
    (fixture.amend_sensor(device, create_site("weir"), Some(0), false)).unwrap();
    assert_eq!(
        (
            count_conflicts(&fixture),
            fixture.list_entries(device).len()
        ),
        (0, 1)
    );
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
    assert_refused(add_entry(&mut fixture, &metric), "covers values in");
    fixture.withdraw_entry(&imperial).unwrap();
    assert_refused(add_entry(&mut fixture, &metric), "covers values in");

    fixture.withdraw_entry(&offset).unwrap();
    fixture.add_entries(&[imperial, metric.clone(), offset]);
    assert_refused(fixture.withdraw_entry(&metric), "covers values in");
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

fn add_future_entries(fixture: &mut Fixture, key: &RecordKey, entries: &[SeriesEntry]) {
    let result = fixture.apply_change_with_key(key, |builder| {
        let (registry, now_ms) = (builder.get_registry().clone(), START_MS + 100 * HOUR_MS);
        *builder = ChangeBuilder::new(registry, Coverage::default(), key.clone(), now_ms);
        builder.add_series_entries(entries)
    });
    result.unwrap();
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
    fixture.publish_records(builder.finish().records);
    (fixture.apply_change_with_key(&root_key, |it| it.add_series_entries(&second))).unwrap();
    assert_eq!(fixture.list_entries(DEVICE), [first, second].concat());
}

#[test]
fn amendment_overrides_one_that_an_earlier_release_dated_in_the_future() {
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
    let registry = fixture.cell.registry.clone();
    let amendments = [(None, [(DEVICE, vec![create_unit("cm")])].into())].into();
    let plan =
        pastnet_deployment::SiteAmendment::plan(&registry, &amendments, fixture.now_ms, false);
    let records = fixture.sign_change(&registry, &key, |it| it.amend_sites(plan?, "typo"));
    for record in records.unwrap() {
        let attestation = fixture.cell.sign_both_rounds(&record, fixture.now_ms);
        fixture
            .cell
            .registry
            .insert_all(vec![record, attestation])
            .unwrap();
    }
    let sensor = fixture.cell.registry.get_sensor(DEVICE).unwrap();
    assert_eq!(sensor.variables[0].unit, "cm");
}

//! Exhibits of earlier versions under present records.

use super::*;

#[test]
fn earlier_exhibit_names_the_activations_that_rest_on_the_operator_key() {
    let golden = Path::new(cases::GOLDEN_DIRECTORY);
    let root = fs::read_to_string(golden.join("root.txt")).unwrap();
    let findings = verify_exhibit(
        &golden.join("v2.zip"),
        root.trim().parse().unwrap(),
        VerifyOptions::default(),
    );
    assert_eq!(findings.unwrap().unattested_activations.len(), 3);
}

/// Writes the exhibit of `history` in version 2, as a maker can who has summaries from before the migration.
fn write_version_2_exhibit(directory: &Path, history: &History) -> anyhow::Result<Findings> {
    let root = history.write(directory).root_fingerprint;
    let (old, new) = (r#""version": 7"#, r#""version": 2"#);
    replace_text(directory, "exhibit.json", old, new);
    rederive_exhibit(directory, root)
}

fn verify_with_records(directory: &Path, cell: &TestCell) -> Findings {
    let options = VerifyOptions {
        records_files: vec![create_records_file(cell, &[SENSOR])],
        ..VerifyOptions::default()
    };
    verify_exhibit(directory, cell.registry.fingerprint(), options).unwrap()
}

#[test]
fn version_2_exhibit_cannot_omit_a_migration_that_its_summaries_list() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, mut history) = (directory.path(), History::new(1));
    history.cell.migrate_registry(&[]);
    let error = write_version_2_exhibit(directory, &history).unwrap_err();
    assert!(error.to_string().contains("predates a migration"));
    edit_lines(directory, "registry.txt", |lines| {
        lines.retain(|line| !line.contains("migration"))
    });
    let error = rederive_exhibit(directory, history.cell.registry.fingerprint()).unwrap_err();
    assert!(format!("{error:#}").contains("which is omitted"));
}

#[test]
fn migrated_records_expose_a_version_2_exhibit_with_a_backdated_amendment() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, mut history) = (directory.path(), History::new(1));
    let root = write_version_2_exhibit(directory, &history)
        .unwrap()
        .root_fingerprint;
    let mut maker = history.cell.clone();
    let amendment = maker.add_operator_record(RecordBody::Amendment(Amendment {
        sensors: vec![SensorAmendment {
            sensor: SENSOR,
            changes: vec![FieldValue::Site("elsewhere".to_owned())],
        }],
        corrected_from_ms: None,
        reason: "moved".to_owned(),
    }));
    let activation = maker.add_operator_record(create_activation(&amendment, START_MS + DAY_MS));
    let text = String::from_utf8(encode_records([&amendment, &activation])).unwrap();
    edit_lines(directory, "registry.txt", |lines| {
        lines.extend(text.lines().map(str::to_owned))
    });
    let findings = rederive_exhibit(directory, root).unwrap();
    assert!(read_text(directory, "readings.csv").contains("elsewhere"));
    assert_eq!(findings.unattested_activations.len(), 1);

    history.cell.migrate_registry(&[]);
    let findings = verify_with_records(directory, &history.cell);
    assert_eq!(findings.relabelled_sensors, ["sensor-5"]);
    assert!(!findings.is_conclusive());
}

#[test]
fn overdue_rows_of_a_version_2_exhibit_stay_late_under_a_newer_limit() {
    const RAISED_MS: u64 = START_MS + 2 * DAY_MS - 2000;
    let add_limit = |cell: &mut TestCell, max_delay_ms, keeps_overdue, stored_ms| {
        let limit = DeliveryLimit {
            max_delay_ms,
            keeps_overdue,
        };
        let record = cell.add_root_record(RecordBody::DeliveryLimit(limit));
        cell.add_root_record(create_activation(&record, stored_ms));
    };
    let directory = tempfile::tempdir().unwrap();
    let (directory, mut history) = (directory.path(), History::new(1));
    add_limit(&mut history.cell, 60_000, false, START_MS);
    let readings = (create_day_readings(1).into_iter())
        .map(|reading| reading.with_received_s((RAISED_MS / 1000) as u32 + 1));
    history.seals[1] = vec![history.cell.sign_seal(0..5, &Vec::from_iter(readings))];
    write_version_2_exhibit(directory, &history).unwrap();
    assert_eq!(
        read_text(directory, "readings.csv")
            .matches(",late,")
            .count(),
        24
    );
    for (keeps_overdue, expected_count) in [(false, 24), (true, 0)] {
        let mut cell = history.cell.clone();
        add_limit(&mut cell, 7 * DAY_MS, keeps_overdue, RAISED_MS);
        let changes = &verify_with_records(directory, &cell).sensors[0].changes;
        let changed_count: u64 = changes.iter().map(|change| change.row_count).sum();
        assert_eq!(changed_count, expected_count, "{changes:?}");
    }
}

#[test]
fn template_of_an_earlier_version_is_rejected() {
    for zip_name in [
        "v2.zip",
        "v3.zip",
        "v4-stage.zip",
        "v5-gauge.zip",
        "v6-stage.zip",
    ] {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let root = Gauge::with_ratings(History::new(1))
            .write(directory)
            .root_fingerprint;
        let template = read_released_template(zip_name);
        fs::write(directory.join("report.template"), template).unwrap();
        let header = pastnet_verify::read_header(directory).unwrap();
        pastnet_verify::write_manifest(directory, &header).unwrap();
        let error = verify_exhibit(directory, root, VerifyOptions::default()).unwrap_err();
        assert!(
            error.to_string().contains("cannot describe version 7"),
            "{error}"
        );
    }
}

/// Verifies an exhibit of a site in which only the old device has an offset.
fn assert_unequal_records_give_exit_code_3(is_version_4: bool) {
    let directory = tempfile::tempdir().unwrap();
    let (directory, mut season) = (directory.path(), Season::new(History::new(1)));
    let entry = pastnet_evidence::SeriesEntry {
        site: "weir".to_owned(),
        variable: "discharge".to_owned(),
        from_ms: START_MS + 20 * HOUR_MS,
        to_ms: Some(START_MS + 40 * HOUR_MS),
        effect: SeriesEffect::Offset("1".parse().unwrap()),
        reason: "survey".to_owned(),
    };
    let cell = &mut season.cell;
    let record = cell.add_operator_record(RecordBody::Series(pastnet_evidence::SeriesRecord {
        sensors: vec![OLD_SENSOR],
        entry: Some(entry),
    }));
    cell.attest_record(&record, END_MS);
    let records_file = create_records_file(cell, &[OLD_SENSOR, NEW_SENSOR]);
    season.header.record_pages = create_records_file(cell, &[OLD_SENSOR, NEW_SENSOR]).pages;
    let root = season.write(directory).unwrap().root_fingerprint;
    if is_version_4 {
        convert_to_version_4(directory, root);
    }
    let options = VerifyOptions {
        records_files: vec![records_file],
        ..VerifyOptions::default()
    };
    let findings = verify_exhibit(directory, root, options).unwrap();
    assert!(findings.to_string().contains("have different ratings"));
    assert_eq!(get_exit_code(&Ok(findings)), 3, "the exhibit is accepted");
}

#[test]
fn present_exhibit_with_unequal_records_gets_exit_code_3() {
    assert_unequal_records_give_exit_code_3(false);
}

#[test]
fn version_4_exhibit_with_unequal_records_gets_exit_code_3() {
    assert_unequal_records_give_exit_code_3(true);
}

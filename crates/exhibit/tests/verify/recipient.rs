//! What the recipient's options require, and what the verdict says about them.

use pastnet_evidence::{Declaration, Subject};

use super::*;

#[test]
fn required_range_applies_to_the_total() {
    let directory = tempfile::tempdir().unwrap();
    let mut gauge = Gauge::with_ratings(History::new(1));
    let (from_ms, to_ms) = (START_MS + DAY_MS, START_MS + 2 * DAY_MS);
    gauge.totals.boundaries_ms = vec![from_ms, to_ms];
    let root = gauge.write(directory.path()).root_fingerprint;
    for (from_ms, to_ms, expected) in [
        (from_ms, to_ms, 0),
        (from_ms - 1, to_ms, 1),
        (from_ms, to_ms + 1, 1),
    ] {
        let options = VerifyOptions {
            requirements: Requirements {
                sites: vec!["weir".to_owned()],
                from_ms: Some(from_ms),
                to_ms: Some(to_ms),
                ..Requirements::default()
            },
            ..VerifyOptions::default()
        };
        let result = verify_exhibit(directory.path(), root, options);
        assert_eq!(get_exit_code(&result), expected, "{from_ms} to {to_ms}");
    }
}

#[test]
fn later_declaration_of_a_sensor_is_named_and_voids_no_signature() {
    let (directory, mut history) = (tempfile::tempdir().unwrap(), History::new(1));
    let root = history.write(directory.path()).root_fingerprint;
    // A reading is taken just before this time, and received just after it.
    let time_ms = START_MS + DAY_MS + 1;
    history.cell.declare_sensor(time_ms);
    let options = VerifyOptions {
        records_files: vec![create_records_file(&history.cell, &[SENSOR])],
        ..VerifyOptions::default()
    };
    let findings = verify_exhibit(directory.path(), root, options).unwrap();
    let text = findings.list_objections().join("; ");
    assert!(
        text.contains("received_after_compromise") && !text.contains("void some"),
        "{text}"
    );
    let time = pastnet_rows::format_timestamp(time_ms);
    assert!(
        text.contains(&format!("declared stolen or tampered with from {time}")),
        "{text}"
    );
}

/// Returns `registry.txt` of an exhibit whose device then moved to the site `ranch` of `J. Smith`.
fn read_records_of_moved_device() -> String {
    let (directory, mut history) = (tempfile::tempdir().unwrap(), History::new(1));
    let owner = FieldValue::Attribute("owner".to_owned(), "J. Smith".to_owned());
    let amendment = history
        .cell
        .add_root_record(RecordBody::Amendment(Amendment {
            sensors: vec![SensorAmendment {
                sensor: SENSOR,
                changes: vec![FieldValue::Site("ranch".to_owned()), owner],
            }],
            corrected_from_ms: Some(END_MS),
            reason: "moved".to_owned(),
        }));
    history.cell.activate_record(&amendment, END_MS);
    history.write(directory.path());
    read_text(directory.path(), "registry.txt")
}

#[test]
fn exhibit_omits_the_attributes_of_a_device_at_its_next_site() {
    assert!(!read_records_of_moved_device().contains("J. Smith"));
}

/// An expected failure: the site and the position that an amendment gives one sensor are one entry.
#[test]
#[should_panic(expected = "the exhibit has the next site")]
fn exhibit_omits_the_name_of_the_next_site_of_a_device() {
    let records = read_records_of_moved_device();
    assert!(!records.contains("ranch"), "the exhibit has the next site");
}

#[test]
fn readings_of_a_thief_close_no_gap_of_the_replacement() {
    use cases::sites::{HOUR_MS, OLD_SENSOR, Season};
    let (directory, mut history) = (tempfile::tempdir().unwrap(), History::new(1));
    let declaration = Declaration {
        subject: Subject::Sensors(vec![OLD_SENSOR]),
        at_ms: START_MS + 27 * HOUR_MS,
        reason: "stolen".to_owned(),
    };
    (history.cell).add_operator_record(RecordBody::Declaration(declaration));
    // The old device transmits until hour 31, and its replacement reads from hour 28 on.
    let findings = Season::new(history).write(directory.path()).unwrap();
    let gaps = findings.sensors.iter().flat_map(|sensor| &sensor.gaps);
    let mut hours = Vec::from_iter(
        gaps.map(|gap| [gap.from_ms, gap.to_ms].map(|time_ms| (time_ms - START_MS) / HOUR_MS)),
    );
    hours.sort_unstable();
    assert_eq!(hours, [[9, 13], [26, 28], [58, 72]]);
}

#[test]
fn mistyped_site_is_an_input_mismatch_and_an_altered_row_is_none() {
    #[derive(clap::Parser)]
    struct Command {
        #[command(flatten)]
        arguments: pastnet_verify::command::Arguments,
    }
    let directory = tempfile::tempdir().unwrap();
    let root = (Gauge::with_ratings(History::new(1)).write(directory.path())).root_fingerprint;
    let compute_outcome = || {
        let path = directory.path().to_str().unwrap();
        let words = ["verify", path, "--site=Weir", "--root", &root.to_string()];
        let Command { arguments } = clap::Parser::parse_from(words);
        pastnet_verify::command::compute_outcome(
            &pastnet_verify::file_system::LocalFileSystem,
            arguments,
        )
    };
    let outcome = compute_outcome();
    assert_eq!((outcome.exit_code, outcome.is_input_mismatch), (1, true));
    assert!(
        outcome.conclusion.ends_with(r#"sites "weir""#),
        "{}",
        outcome.conclusion
    );
    replace_text(directory.path(), "readings.csv", "1.50", "1.51");
    let outcome = compute_outcome();
    assert_eq!((outcome.exit_code, outcome.is_input_mismatch), (1, false));
}

#[test]
fn report_has_the_dates_of_exclusions_and_the_values_of_records() {
    let directory = tempfile::tempdir().unwrap();
    Gauge::with_ratings(History::new(1)).write(directory.path());
    let report = read_text(directory.path(), "report.html");
    let (first_page, rest) = report.split_once("<h2>How the other side").unwrap();
    assert_eq!(first_page.matches("<b>Excluded:</b>").count(), 1);
    assert!(first_page.contains("from 2027-01-17T08:30:00.000Z until 2027-01-17T12:00:00.000Z"));
    for value in [
        "<td>offset</td><td><bdi>0.5</bdi>",
        "<td>shift</td><td><bdi>1</bdi>",
        "a linear table of 3 points, from 0 at stage 0 to 40 at stage 4",
    ] {
        assert!(rest.contains(value), "{value}");
    }
}

#[test]
fn details_name_the_delivery_limit_that_was_attested_last() {
    let (directory, mut history) = (tempfile::tempdir().unwrap(), History::new(1));
    for (hour_count, stored_ms) in [(5, END_MS + 2000), (7, END_MS + 1000)] {
        let limit = pastnet_evidence::DeliveryLimit::new(hour_count * 3_600_000);
        let record = history
            .cell
            .add_root_record(RecordBody::DeliveryLimit(limit));
        let attestation = history.cell.sign_both_rounds(&record, stored_ms);
        history.cell.registry.insert_all(vec![attestation]).unwrap();
    }
    history.write(directory.path());
    assert!(
        render_test_details(directory.path())
            .contains(r#"delivery limit is <span class="whole">5 hours"#)
    );
}

//! What a reader can recompute from the report alone.

use pastnet_evidence::read::SensorRange;

use super::*;

fn remove_tags(html: &str) -> String {
    let parts = html.split('<').map(|part| part.rsplit('>').next().unwrap());
    let text = Vec::from_iter(parts).join(" ");
    Vec::from_iter(text.split_whitespace()).join(" ")
}

fn write_report(gauge: &Gauge) -> String {
    let directory = tempfile::tempdir().unwrap();
    gauge.write(directory.path());
    render_test_details(directory.path())
}

/// Returns the text of the cells of each row of each ledger in `report`, without the headers.
fn parse_ledgers(report: &str) -> Vec<Vec<Vec<String>>> {
    let parse_row = |row: &str| {
        let cells = row
            .split_inclusive("</td>")
            .flat_map(|cell| cell.split_inclusive("</th>"));
        Vec::from_iter(cells.map(remove_tags).filter(|text| !text.is_empty()))
    };
    let parse_table = |table: &str| {
        let rows = table
            .split_once("</table>")
            .unwrap()
            .0
            .split("<tr>")
            .skip(2);
        Vec::from_iter(rows.map(parse_row).filter(|cells| cells.len() > 1))
    };
    (report
        .split("<table class=\"ledger\">")
        .skip(1)
        .map(parse_table))
    .collect()
}

/// The expected rows follow from the description of [`Gauge::with_counter`].
#[test]
fn counter_ledger_has_the_register_at_each_end_and_event() {
    let mut gauge = Gauge::with_counter(History::new(1));
    gauge.totals.boundaries_ms = vec![
        START_MS + HOUR_MS / 4,
        START_MS + 65 * HOUR_MS + HOUR_MS / 2,
    ];
    let ledgers = parse_ledgers(&write_report(&gauge));
    let rows = Vec::from_iter(ledgers[0].iter().map(|cells| cells[1..].join(" | ")));
    let expected = [
        "900 910 | 910 − 900 = 10 m3 , of which the share 2,700 s / 3,600 s counts. | 7.500000",
        "910 990 | 990 − 910 = 80 m3 . | 80.000000",
        "990 10 | Left out: 1 faulty reading. Rollover , so the modulus is a term. 10 − 990 + 1000 = 20 m3 . | 20.000000",
        "10 110 | 110 − 10 = 100 m3 . | 100.000000",
        "110 190 | No usable reading for 8 hours . 190 − 110 = 80 m3 . | 80.000000",
        "190 300 | Left out: 1 faulty reading. 300 − 190 = 110 m3 . | 110.000000",
        "300 705 | Meter change , with the stated last value 305 and first value 700. (305 − 300) + (705 − 700) = 10 m3 . | 10.000000",
        "705 835 | 835 − 705 = 130 m3 . | 130.000000",
        "835 405 | Exception: the register falls and does not return. At least 0 m3. | 0.000000",
        "405 445 | 445 − 405 = 40 m3 . | 40.000000",
        "445 475 | No usable reading for 3 hours . Excluded. The register gained 30.000000 m3 between these readings. | not covered",
        "475 505 | 505 − 475 = 30 m3 . | 30.000000",
        "505 515 | 515 − 505 = 10 m3 , of which the share 1,800 s / 3,600 s counts. | 5.000000",
        "612.500000",
    ];
    assert_eq!(rows, expected);
    assert_eq!(ledgers[1].last().unwrap(), &["Sum", "607.500000"]);
}

#[test]
fn counter_ledger_prints_the_values_that_a_jittering_register_read() {
    let values = [50000, 50200, 50400, 50360, 50390, 50370, 50600, 50800];
    let mut gauge = Gauge::with_register(History::new(1), "1000000", &values);
    gauge.totals.boundaries_ms = vec![START_MS, START_MS + 3 * HOUR_MS + HOUR_MS / 2];
    let ledgers = parse_ledgers(&write_report(&gauge));
    let (sum, rows) = ledgers[0].split_last().unwrap();
    assert_eq!(sum, &["Sum", "375.000000"]);
    assert!(rows.last().unwrap()[1].ends_with("50360 50390"), "{rows:?}");
    for cells in rows {
        // The readings are hourly from 08:00, and each time is written as `DATE TIME UTC`.
        let times = cells[0].split(' ').skip(1).step_by(3);
        let expected =
            times.map(|time| values[time[..2].parse::<usize>().unwrap() - 8].to_string());
        assert_eq!(cells[1], Vec::from_iter(expected).join(" "));
    }
}

#[test]
fn rows_of_random_counter_ledgers_add_up_to_their_totals() {
    let parse_volume = |cells: &Vec<String>| match cells.last().unwrap().as_str() {
        "not covered" | "none" => 0.0,
        text => text.replace(',', "").parse::<f64>().unwrap(),
    };
    let mut checked_count = 0;
    for seed in 0..16 {
        let directory = tempfile::tempdir().unwrap();
        cases::random_series::write_random_exhibit(directory.path(), History::new(1), seed, true);
        for ledger in parse_ledgers(&render_test_details(directory.path())) {
            let (last, rows) = ledger.split_last().unwrap();
            let (total, sum) = (
                parse_volume(last),
                rows.iter().map(parse_volume).sum::<f64>(),
            );
            if last[0] == "Sum" && last[1] != "none" {
                let tolerance = 1e-6 * rows.len() as f64 + 1e-12 * total;
                assert!(
                    (total - sum).abs() <= tolerance,
                    "seed {seed}: {sum} in {ledger:?}"
                );
                checked_count += 1;
            }
        }
    }
    assert!(checked_count >= 16, "{checked_count}");
}

#[test]
fn gap_table_and_example_options_end_with_the_period() {
    let mut gauge = Gauge::with_counter(History::new(1));
    gauge.values[40..50].fill(None);
    gauge.totals.boundaries_ms = vec![START_MS, START_MS + 25 * HOUR_MS];
    let report = remove_tags(&write_report(&gauge));
    let [gap_start, end] =
        [21, 25].map(|hour| pastnet_rows::format_timestamp(START_MS + hour * HOUR_MS));
    let format_time = |time: &str| format!("{} {} UTC", &time[..10], &time[11..19]);
    let gap = format!(
        "beyond the period {} {} 4 hours",
        format_time(&gap_start),
        format_time(&end)
    );
    assert!(report.contains(&gap), "{report}");
    assert_eq!(report.matches("taken but not signed").count(), 1);
    assert!(report.contains(&format!("--to {end}")), "{report}");
    assert!(report.contains("also lists gaps before or after the period"));
}

fn assert_report_contains(gauge: &Gauge, expected_texts: &[&str]) {
    let report = remove_tags(&write_report(gauge));
    for expected in expected_texts {
        assert!(report.contains(expected), "{expected} in {report}");
    }
}

/// Hours 60 to 62 are excluded, which removes the steps from 59 to 62.
#[test]
fn exclusion_of_a_counter_accounts_for_its_whole_steps() {
    assert_report_contains(
        &Gauge::with_counter(History::new(1)),
        &[
            "Excluded: 3 hours at weir",
            "Not covered: 3 hours because of exclusions, 2 hours for other causes.",
            "An exclusion can remove more than its own row shows",
            "around a gap still counts in the total",
        ],
    );
}

#[test]
fn uncovered_time_of_a_stage_is_attributed_to_each_cause() {
    let mut gauge = Gauge::with_ratings(History::new(1));
    // The second rating starts at 1 ft. From hour 60, the offset and the shift raise 3 ft above it.
    gauge.values[25..28].fill("0.5".parse().ok());
    gauge.values[60..63].fill("3".parse().ok());
    // It cuts the hold of hour 2, and the readings resume at hour 3. Hours 48.5 to 52 are excluded too.
    let exclusion = gauge.add_record(2.25..2.5, SeriesEffect::Exclude);
    assert_report_contains(
        &gauge,
        &[
            "Above the rating: 4 hours at weir",
            "so the total is too low",
            "Below the rating: 3 hours at weir",
            "Not covered: 4.3 hours because of exclusions, 4 hours with a stage above the rating, \
             3 hours with a stage below the rating.",
            "and so do exclusions and stages outside the rating",
            "3 of the ratings and shifts, whose effect on the total is not given",
            &format!("( {} )", hex::encode(&exclusion.get_signer()[..8])),
        ],
    );
}

#[test]
fn record_is_late_only_if_a_reading_in_its_range_precedes_its_stored_time() {
    // The flag starts after the installation, and half an hour before its first reading.
    let first_ms = END_MS - HOUR_MS;
    for (stored_ms, late_count, expected) in [
        (
            first_ms,
            6,
            "no later than the first of the 1 verified reading in its range",
        ),
        (
            first_ms + 1,
            7,
            "after all of the 1 verified reading in its range : 0.001 seconds after the first",
        ),
    ] {
        let mut gauge = Gauge::with_ratings(History::new(1));
        let flag = gauge.sign_record(70.5..72.0, SeriesEffect::Flag("ice".to_owned()));
        let mut earlier_cell = TestCell::new(1);
        earlier_cell.evolve_keys(stored_ms);
        let attestation = earlier_cell.sign_attestation(0..5, &flag, stored_ms);
        gauge.cell.registry.insert_all(vec![attestation]).unwrap();
        let report = remove_tags(&write_report(&gauge));
        assert!(report.contains(expected), "{report}");
        assert!(report.contains(&format!("of which {late_count} were stored after")));
    }
}

/// A discharge of 1 m3/s for 72 hours.
fn create_flow_gauge() -> Gauge {
    Gauge::new(
        History::new(1).cell,
        "discharge",
        "m3/s",
        vec!["1".parse().ok(); 72],
    )
}

/// Writes the exhibit of `gauge` with other verified `readings`.
fn write_readings(
    directory: &Path,
    gauge: &Gauge,
    sealed: &[TestReading],
    others: Vec<EvidencePage>,
) {
    let range = SensorRange {
        sensor: SENSOR,
        from_ms: START_MS,
        to_ms: END_MS,
    };
    let page = create_sensor_page(&gauge.cell, range, END_MS, sealed, &[]);
    let header = Header {
        sites: vec!["weir".to_owned()],
        totals: Some(gauge.totals.clone()),
        ..Header::default()
    };
    try_write_exhibit(
        directory,
        &gauge.cell,
        header,
        [vec![page], others].concat(),
    )
    .unwrap();
}

/// Checks that the report in `directory` has `expected_texts`, and that it is not accepted with the
/// template of version 4, because of `misstatement`.
fn check_corrected_report(directory: &Path, expected_texts: &[&str], misstatement: &str) {
    let report = remove_tags(&render_test_details(directory));
    for expected in expected_texts {
        assert!(report.contains(expected), "{expected} in {report}");
    }
    let root = History::new(1).cell.registry.fingerprint();
    let verify = || verify_exhibit(directory, root, VerifyOptions::default());
    convert_to_version_4(directory, root);
    assert_eq!(verify().unwrap().list_objections(), [""; 0]);
    let template = read_released_template("v4-stage.zip");
    pastnet_verify::write_derived_files_with(directory, root, &template).unwrap();
    pastnet_verify::write_manifest(directory, &pastnet_verify::read_header(directory).unwrap())
        .unwrap();
    let objections = verify().unwrap().list_objections().join("; ");
    assert!(objections.contains(misstatement), "{objections}");
}

#[test]
fn fork_of_a_device_outside_the_total_is_not_in_the_volume() {
    let (directory, mut gauge) = (tempfile::tempdir().unwrap(), create_flow_gauge());
    let other = pastnet_protocol::SensorId(SENSOR.0 + 100);
    let definition = pastnet_evidence::Sensor {
        site: "weir".to_owned(),
        ..create_sensor("stage")
    };
    let batch = pastnet_evidence::SensorBatch::new(other, vec![definition]);
    gauge.cell.add_operator_record(RecordBody::Sensors(batch));
    let (readings, range) = (
        create_day_readings(0),
        SensorRange {
            sensor: other,
            from_ms: 0,
            to_ms: END_MS,
        },
    );
    add_service_record(&mut gauge.cell, other, (true, END_MS), &mut rand::rng());
    let forked = TestReading::at_time(0, START_MS + 1).with_received_s(UNCERTIFIED);
    let page = create_sensor_page(&gauge.cell, range, END_MS, &readings, &[forked]);
    write_readings(directory.path(), &gauge, &readings, vec![page]);
    let expected = [
        "Forked: 1 reading",
        "The volume uses none of those devices.",
    ];
    check_corrected_report(directory.path(), &expected, "depends on a forked device");
}

#[test]
fn device_is_described_as_in_the_period() {
    let (directory, mut gauge) = (tempfile::tempdir().unwrap(), create_flow_gauge());
    for (from_ms, right) in [(0, "WR-1"), (START_MS + DAY_MS, "WR-2"), (END_MS, "WR-3")] {
        let value = FieldValue::Attribute("right".to_owned(), right.to_owned());
        let record = (gauge.cell).add_record_with_inline_attributes(create_amendment(
            SENSOR,
            Some(from_ms),
            value,
        ));
        gauge.cell.activate_record(&record, END_MS);
    }
    amend_sensor(
        &mut gauge.cell,
        SENSOR,
        None,
        FieldValue::Site("canal".to_owned()),
    );
    let findings = gauge.write(directory.path());
    assert!(
        findings
            .to_string()
            .contains(r#"at site "weir", then at site "canal""#)
    );
    let expected = [
        "its right is WR-1 . From 2027-01-16",
        "its right is WR-2 . It takes",
        "--site=weir",
    ];
    check_corrected_report(directory.path(), &expected, "did not have in the period");
}

#[test]
fn readings_without_a_value_are_missing() {
    let (directory, gauge) = (tempfile::tempdir().unwrap(), create_flow_gauge());
    let mut readings = Vec::from_iter((0..DAY_COUNT).flat_map(create_day_readings));
    for reading in &mut readings[50..] {
        *reading = reading.clone().with_values(&[None]);
    }
    write_readings(directory.path(), &gauge, &readings, Vec::new());
    let expected = [
        "72 readings of 72 are verified, of which 22 have no value.",
        "Missing: At weir , 22 verified readings say only that the device had no value.",
    ];
    check_corrected_report(directory.path(), &expected, "says that nothing is missing");
}

#[test]
fn time_after_a_move_or_a_renaming_is_missing() {
    for value in [
        FieldValue::Site("canal".to_owned()),
        FieldValue::Variable(0, "outflow".to_owned()),
    ] {
        let (directory, mut gauge) = (tempfile::tempdir().unwrap(), create_flow_gauge());
        amend_sensor(&mut gauge.cell, SENSOR, Some(END_MS - DAY_MS), value);
        gauge.write(directory.path());
        let expected = "For 24 hours of the period, no included device that measures discharge was registered as in service at weir .";
        check_corrected_report(
            directory.path(),
            &[expected],
            "says that nothing is missing",
        );
    }
}

#[test]
fn readings_in_a_counters_margin_are_counted_separately() {
    let directory = tempfile::tempdir().unwrap();
    let mut gauge = Gauge::with_register(History::new(1), "", &Vec::from_iter(1000..1020));
    gauge.totals.boundaries_ms = vec![START_MS, START_MS + 10 * HOUR_MS];
    gauge.cell.declare_sensor(START_MS + 15 * HOUR_MS);
    gauge.write(directory.path());
    let expected = [
        "it also has 10 readings from before or after the period, 5 of them verified",
        "10 readings of 10 are verified",
        "Tainted, late, forked, failed, unproved, waiting: none.",
    ];
    check_corrected_report(directory.path(), &expected, "counts 5 unverified rows");
}

#[test]
fn figure_has_exact_labels_and_no_mark_without_length() {
    let mut gauge =
        Gauge::with_register(History::new(1), "", &Vec::from_iter(98_765_431..98_765_438));
    gauge.cell.declare_sensor(START_MS + 6 * HOUR_MS);
    let report = write_report(&gauge);
    for expected in [
        ">98765431</text>",
        ">98765437</text>",
        r#"d="M83 226H83.5""#,
    ] {
        assert!(report.contains(expected), "{expected} in {report}");
    }
}

#[test]
fn period_before_the_installation_or_in_the_future_is_stated_as_requested() {
    for from_ms in [START_MS - DAY_MS, END_MS + DAY_MS] {
        let (directory, cell) = (tempfile::tempdir().unwrap(), create_flow_gauge().cell);
        let range = SensorRange {
            sensor: SENSOR,
            from_ms,
            to_ms: from_ms + HOUR_MS,
        };
        let page = create_sensor_page(&cell, range, END_MS, &[], &[]);
        write_exhibit(directory.path(), &cell, vec![page]);
        let report = remove_tags(&render_test_details(directory.path()));
        let date = &pastnet_rows::format_timestamp(from_ms)[..10];
        let expected = format!("from {date} 08:00:00 UTC to {date} 09:00:00 UTC , which is");
        assert!(report.contains(&expected), "{report}");
    }
}

#[test]
fn first_page_names_declared_stations_and_the_start_of_a_compromise() {
    let (directory, mut gauge) = (tempfile::tempdir().unwrap(), create_flow_gauge());
    gauge.cell.declare_sensor(END_MS - HOUR_MS);
    gauge.cell.declare_stations(6..7, START_MS, None);
    gauge.write(directory.path());
    let details = render_test_details(directory.path());
    let first_page = details.split("Summary table").next().unwrap();
    for page in [first_page, &read_text(directory.path(), "report.html")] {
        for expected in [
            "station 6 of group",
            "dated at or after the time",
            "one and a half sample periods",
        ] {
            assert!(page.contains(expected), "{expected} in {page}");
        }
    }
}

#[test]
fn time_before_the_first_rating_is_not_blamed_on_the_device() {
    let mut gauge = Gauge::new(
        History::new(1).cell,
        "stage",
        "ft",
        vec!["1".parse().ok(); 72],
    );
    let points = cases::gauge::create_points(&[("0", "0"), ("2", "10")]);
    let rating = cases::gauge::create_rating(pastnet_evidence::Curve::Linear { points });
    gauge.add_record(24.0..f64::MAX, SeriesEffect::Rating(rating));
    let expected = [
        "or to which a rating for it applied, was registered",
        "and no rating derives it",
    ];
    assert_report_contains(&gauge, &expected);
}

#[test]
fn text_in_the_report_is_neither_markup_nor_a_template() {
    let (directory, gauge) = (tempfile::tempdir().unwrap(), create_flow_gauge());
    let header = Header {
        case_reference: "<b>\"A\" & {{k}}".to_owned(),
        ..Header::default()
    };
    try_write_exhibit(
        directory.path(),
        &gauge.cell,
        header,
        vec![gauge.create_page()],
    )
    .unwrap();
    let report = read_text(directory.path(), "report.html");
    assert!(
        report.contains("<bdi>&lt;b&gt;&quot;A&quot; &amp; {{k}}</bdi>"),
        "{report}"
    );
}

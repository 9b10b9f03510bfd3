//! Totals, series records and the labels of a site.

use super::*;

/// The expected values are worked out by hand in the description of [`Season`].
#[test]
fn totals_count_verified_readings_of_the_newer_device() {
    let directory = tempfile::tempdir().unwrap();
    let findings = Season::new(History::new(1))
        .write(directory.path())
        .unwrap();
    let expected = "\
site,variable,from,to,total,unit,coverage,covered_ms,gap_ms,overlap_ms,overlaps,partial_ms,total_without_annotations,excluded_ms,outside_rating_ms,decreases,total_max,estimated,exception_count,peak_flow,total_min,prorated,assumptions
weir,discharge,2027-01-15T01:30:00.000-07:00,2027-01-16T00:00:00.000-07:00,136800.000000,m3,0.844444,68400000,12600000,0,,0,136800.000000,0,0,0,,,0,7200.000000,136800.000000,136800.000000,each rate holds until the next reading; no flow in a gap is negative
weir,discharge,2027-01-16T00:00:00.000-07:00,2027-01-17T00:00:00.000-07:00,104400.000000,m3,1.000000,86400000,0,16200000,new counts instead of old from 2027-01-16T05:00:00.000-07:00 to 2027-01-16T09:30:00.000-07:00,0,104400.000000,0,0,0,104400.000000,,0,7200.000000,104400.000000,104400.000000,each rate holds until the next reading; no flow in a gap is negative
weir,discharge,2027-01-17T00:00:00.000-07:00,2027-01-18T00:00:00.000-07:00,43200.000000,m3,0.500000,43200000,43200000,0,,0,43200.000000,0,0,0,,,0,3600.000000,43200.000000,43200.000000,each rate holds until the next reading; no flow in a gap is negative
";
    assert_eq!(read_text(directory.path(), "totals.csv"), expected);
    assert_eq!(
        findings.totals[0].whole.total.as_deref(),
        Some("284400.000000")
    );
    let gap_hours = Vec::from_iter(findings.sensors.iter().flat_map(|sensor| {
        (sensor.gaps.iter())
            .map(|gap| (sensor.sensor.as_str(), (gap.from_ms - START_MS) / 3_600_000))
    }));
    assert_eq!(
        gap_hours,
        [("new", 58), ("old", 9)],
        "the replacement is no gap, and the compromise is one"
    );
}

/// Returns the columns from `total` to `prorated` of the exhibit of `gauge`, without the header.
fn write_gauge_totals(gauge: &Gauge) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    gauge.write(directory.path());
    let text = read_text(directory.path(), "totals.csv");
    (text.lines().skip(1).map(|row| {
        row.splitn(5, ',')
            .last()
            .unwrap()
            .rsplit_once(',')
            .unwrap()
            .0
            .to_owned()
    }))
    .collect()
}

/// The expected values are worked out by hand from the description of [`Gauge::with_ratings`].
#[test]
fn totals_apply_ratings_shifts_and_annotations() {
    let expected = [
        "621000.000000,m3,0.958333,82800000,3600000,0,,0,621000.000000,0,3600000,0,,,0,27000.000000,621000.000000,621000.000000",
        "3672000.000000,m3,1.000000,86400000,0,0,,0,3672000.000000,0,0,0,3672000.000000,,0,225000.000000,3672000.000000,3672000.000000",
        "5206500.000000,m3,0.854167,73800000,12600000,0,,0,5400000.000000,12600000,0,0,,,0,324000.000000,5206500.000000,5206500.000000",
    ];
    assert_eq!(
        write_gauge_totals(&Gauge::with_ratings(History::new(1))),
        expected
    );
}

#[test]
fn excluded_time_of_a_rate_includes_the_rest_of_each_hold() {
    let values = vec![Some(pastnet_protocol::Decimal::new(1, 0)); 72];
    let mut gauge = Gauge::new(History::new(1).cell, "discharge", "m3/s", values);
    // The first exclusion has a reading, and the second lies within a hold.
    for hours in [3.0..3.25, 30.5..30.75] {
        gauge.add_record(hours, pastnet_evidence::SeriesEffect::Exclude);
    }
    let expected = [
        "82800.000000,m3,0.958333,82800000,3600000,0,,0,86400.000000,3600000,0,0,,,0,3600.000000,82800.000000,82800.000000",
        "84600.000000,m3,0.979167,84600000,1800000,0,,0,86400.000000,1800000,0,0,,,0,3600.000000,84600.000000,84600.000000",
    ];
    assert_eq!(write_gauge_totals(&gauge)[..2], expected);
}

/// Without the meter change, the new register of [`Gauge::with_counter`] is a spike until its fall.
#[test]
fn counter_bridges_gaps_rollovers_dropouts_and_meter_changes() {
    let mut gauge = Gauge::with_counter(History::new(1));
    let expected = [
        "210.000000,m3,0.875000,75600000,10800000,0,,0,210.000000,0,0,1,,,1,10.000000,150.000000,240.000000",
        "190.000000,m3,0.791667,68400000,18000000,0,,0,-290.000000,0,0,1,,,1,10.000000,0.000000,240.000000",
        "190.000000,m3,0.791667,68400000,18000000,0,,0,-240.000000,10800000,0,1,,,1,10.000000,0.000000,190.000000",
    ];
    assert_eq!(write_gauge_totals(&gauge), expected);

    // A step of one sample period is shared by time, and thirds are rounded only at the end.
    gauge.totals.boundaries_ms = [0, 20, 40]
        .map(|minute| START_MS + 3 * HOUR_MS + minute * 60_000)
        .into();
    assert_eq!(
        write_gauge_totals(&gauge),
        ["3.333333,m3,1.000000,1200000,0,0,,0,3.333333,0,0,0,3.333333,,0,10.000000,3.333333,3.333333";
            2]
    );
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(
        gauge.write(directory.path()).totals[0]
            .whole
            .total
            .as_deref(),
        Some("6.666667")
    );

    // A range that starts in a dropout does not count the register's return.
    gauge.totals.boundaries_ms = vec![START_MS + 33 * HOUR_MS, START_MS + 34 * HOUR_MS];
    assert_eq!(
        write_gauge_totals(&gauge),
        ["0.000000,m3,0.000000,0,3600000,0,,0,0.000000,0,0,1,,,1,10.000000,0.000000,10.000000"]
    );
}

#[test]
fn counter_has_both_totals_for_a_page_that_is_integrated_in_parallel() {
    let mut gauge = Gauge::with_counter(History::new(1));
    // Each of 4,319 steps is 1 m3. The exclusion removes 121, and without the meter change its step is a jump.
    let get_value = |minute: i64| (minute + if minute < 2430 { 876 } else { 271 }) % 1000;
    gauge.interval_ms = 60_000;
    gauge.values = Vec::from_iter(
        (0..4320).map(|minute| Some(pastnet_protocol::Decimal::new(get_value(minute), 0))),
    );
    let directory = tempfile::tempdir().unwrap();
    let whole = &gauge.write(directory.path()).totals[0].whole;
    assert_eq!(whole.total.as_deref(), Some("4198.000000"));
    assert_eq!(
        whole.total_without_annotations.as_deref(),
        Some("4318.000000")
    );
}

#[test]
fn other_rating_replaces_the_ratings_and_shifts_but_not_the_annotations() {
    let directory = tempfile::tempdir().unwrap();
    let root = Gauge::with_ratings(History::new(1))
        .write(directory.path())
        .root_fingerprint;
    let verify_with_rating = |directory: &Path| {
        let points = create_points(&[("0", "0"), ("10", "10")]);
        let rating = Rating {
            unit: String::new(),
            ..create_rating(Curve::Linear { points })
        };
        let options = VerifyOptions {
            other_rating: Some(rating),
            ..VerifyOptions::default()
        };
        verify_exhibit(directory, root, options).unwrap()
    };
    // The discharge equals the stage: 5 for an hour, 2 for six, and 1.5 for the other 61.5 that count.
    let findings = verify_with_rating(directory.path());
    let expected = "393300.000000 m3 (coverage 0.951389), or 401400.000000 m3 without annotations";
    assert!(
        findings.is_conclusive() && findings.to_string().contains(expected),
        "{findings}"
    );
    assert_eq!(
        findings.totals[0].whole.total.as_deref(),
        Some("9499500.000000")
    );

    let unrated = tempfile::tempdir().unwrap();
    Season::new(History::new(1)).write(unrated.path()).unwrap();
    assert!(
        verify_with_rating(unrated.path()).list_objections()[0]
            .contains("--rating was not applied")
    );
}

#[test]
fn report_shows_how_stage_became_volume_and_every_record() {
    let (directory, mut gauge) = (
        tempfile::tempdir().unwrap(),
        Gauge::with_ratings(History::new(1)),
    );
    gauge.sign_record(0.0..72.0, SeriesEffect::Flag("never stored".to_owned()));
    let findings = gauge.write(directory.path());
    assert_eq!(
        findings.count_rows(),
        read_text(directory.path(), "readings.csv").lines().count() as u64 - 1
    );
    let summary = read_text(directory.path(), "report.html");
    assert!(
        summary.contains(
            "<q>weir</q> totals at least <b class=\"whole\">9499500.000000</b> (unit: m3)"
        )
    );
    assert_eq!(summary.matches("<td>in force</td>").count(), 5);
    assert_eq!(summary.matches("<td>ended at ").count(), 1);
    let report = render_test_details(directory.path());
    for expected in [
        "<q>weir</q> totals <b class=\"whole\">9,693,000.000000 m3</b>",
        "In force are 2 ratings, 1 shift and 3 annotations, of which <b>6 were stored after",
        "1.50 + 0.5 (offset) + 1 (shift) = 3 ft",
        "0 + (10 − 0) × (1.5 − 0) / (2 − 0)",
        "adds 90 × 3,600 × 1 = <b class=\"whole\">324,000 m3</b>",
        "<b>Withdrawn:</b> <b>Exclusion</b>",
        "<b>after all of the 24 verified readings in its range</b>",
        "<b>without effect</b>",
        "<div>4 → 160</div>",
        "<b>Above the rating:</b>",
        "Hydrograph of <q>weir</q>",
        "Cumulative volume of <q>weir</q>",
    ] {
        assert!(report.contains(expected), "{expected}");
    }
}

#[test]
fn records_without_effect_are_printed_with_their_cause() {
    let directory = tempfile::tempdir().unwrap();
    let mut gauge = Gauge::with_ratings(History::new(1));
    let retained = Vec::from_iter(
        (gauge.cell.registry.list_series_records(SENSOR).iter())
            .map(|stored| stored.record.clone()),
    );
    gauge.sign_record(0.0..72.0, SeriesEffect::Flag("never stored".to_owned()));
    let text = gauge.write(&directory.path().join("before")).to_string();
    assert_eq!(text.matches("Without effect").count(), 2, "{text}");
    assert!(text.contains("it was withdrawn by record") && text.contains("has not attested"));

    // The revocation voids the flag, and the withdrawal of an exclusion.
    gauge.cell.revoke_operator(&Vec::from_iter(&retained));
    let path = directory.path().join("after");
    let text = gauge.write(&path).to_string();
    assert_eq!(text.matches("its key was revoked").count(), 2, "{text}");
    let report = render_test_details(&path);
    assert!(report.contains("has voided 2 of its") && report.contains("Withdrawal without effect"));
    assert_eq!(report.matches("revoked that key in record").count(), 2);
    let report = read_text(&path, "report.html");
    assert!(report.contains("<b>Voided flag:") && report.contains("<b>Voided withdrawal:"));
    assert_eq!(report.matches("<td>void</td>").count(), 2);
}

#[test]
fn records_that_the_summaries_do_not_name_are_reported() {
    let mut gauge = Gauge::with_ratings(History::new(1));
    let unattested = gauge.sign_record(0.0..1.0, SeriesEffect::Exclude);
    let range = pastnet_evidence::read::SensorRange {
        sensor: SENSOR,
        from_ms: START_MS,
        to_ms: END_MS,
    };
    let create_page = |gauge: &Gauge| {
        create_sensor_page(&gauge.cell, range, END_MS, &create_day_readings(0), &[])
    };
    let is_reported = |later: &Gauge, later_summary_count: usize| {
        let mut page = create_page(&gauge);
        page.summaries[..later_summary_count]
            .clone_from_slice(&create_page(later).summaries[..later_summary_count]);
        let directory = tempfile::tempdir().unwrap();
        let findings = write_exhibit(directory.path(), &later.cell, vec![page]);
        let is_reported = !findings.is_conclusive();
        assert_eq!(
            render_test_details(directory.path()).contains("Unconfirmed records"),
            is_reported
        );
        is_reported
    };
    let [mut added, mut attested, mut revoked] = [(); 3].map(|()| gauge.clone());
    added.add_record(1.0..9.0, SeriesEffect::Exclude);
    attested.cell.attest_record(&unattested, END_MS);
    revoked.cell.revoke_operator(&[]);
    let k = usize::from(gauge.cell.registry.parameters().quorum.k);
    for later in [added, attested, revoked] {
        assert_eq!(
            [0, k, k + 1].map(|count| is_reported(&later, count)),
            [true, true, false]
        );
    }
}

/// The total and the covered hours of each day.
type DayTotals = Vec<(Option<f64>, f64)>;

/// Writes the exhibit of [`Season`] after `change`, and returns its totals and its report.
fn write_season(change: impl FnOnce(&mut Season)) -> anyhow::Result<(DayTotals, String)> {
    let (directory, mut season) = (tempfile::tempdir()?, Season::new(History::new(1)));
    change(&mut season);
    let findings = season.write(directory.path())?;
    let days = findings.totals[0].periods.iter().map(|day| {
        let total = day.total.as_ref().map(|total| total.parse().unwrap());
        (total, day.covered_ms as f64 / HOUR_MS as f64)
    });
    Ok((days.collect(), render_test_details(directory.path())))
}

#[test]
fn hold_ends_at_the_as_of_time_the_end_of_service_and_a_move() {
    const CUT_MS: u64 = START_MS + 47 * HOUR_MS + HOUR_MS / 4;
    let changes: [fn(&mut Season); 3] = [
        |season| {
            let reading = TestReading::at_time(47, START_MS + 47 * HOUR_MS)
                .with_values(&["1000".parse().ok()]);
            season.pages[0] =
                create_sensor_page(&season.cell, season.pages[0].range, CUT_MS, &[reading], &[]);
        },
        |season| {
            let end = season
                .cell
                .add_operator_record(RecordBody::EndOfService(EndOfService {
                    device: Device::Sensor(NEW_SENSOR),
                    at_ms: CUT_MS,
                    reason: "removed".to_owned(),
                }));
            season.cell.activate_record(&end, CUT_MS + 10_000);
        },
        |season| {
            amend_sensor(
                &mut season.cell,
                NEW_SENSOR,
                Some(CUT_MS),
                FieldValue::Site("flume".to_owned()),
            )
        },
    ];
    for (index, change) in changes.into_iter().enumerate() {
        assert_eq!(
            write_season(change).unwrap().0[2],
            (Some(900.0), 0.25),
            "change {index}"
        );
    }
}

#[test]
fn period_without_coverage_has_no_total() {
    let (days, report) = write_season(|season| {
        season.header.totals.as_mut().unwrap().boundaries_ms =
            vec![START_MS + 60 * HOUR_MS, START_MS + 70 * HOUR_MS];
    })
    .unwrap();
    assert_eq!(days, [(None, 0.0)]);
    assert!(report.contains("has <b>no total</b>"));
}

#[test]
fn two_meters_add_up_only_if_both_are_parallel() {
    let write_with_parallel = |sensors: &[_]| {
        write_season(|season| {
            let second_meter = pastnet_evidence::Sensor {
                installed_at_ms: START_MS,
                predecessor: None,
                ..season.cell.registry.get_sensor(NEW_SENSOR).unwrap().clone()
            };
            redefine_sensor(&mut season.cell, second_meter);
            for sensor in sensors {
                let value = FieldValue::Attribute("parallel meter".to_owned(), "yes".to_owned());
                amend_sensor(&mut season.cell, *sensor, Some(0), value);
            }
        })
    };
    for sensors in [&[][..], &[OLD_SENSOR], &[NEW_SENSOR]] {
        let error = write_with_parallel(sensors).unwrap_err().to_string();
        assert!(
            error.contains("neither replaced the other") && error.contains("`parallel meter`"),
            "{error}"
        );
    }
    let (days, report) = write_with_parallel(&[OLD_SENSOR, NEW_SENSOR]).unwrap();
    // On the second day `old` has 9.5 hours of 2 m3/s, `new` has 19 of 1 m3/s, and they share 4.5.
    // The other days have the flow of one meter, without coverage.
    let expected = [(38.0, 0.0), (38.0, 4.5), (12.0, 0.0)];
    assert_eq!(
        days,
        expected.map(|(flow, hours)| (Some(flow * 3600.0), hours))
    );
    // The gaps of `new` and `old` add up to 71.5 hours, and lie within 67.5 hours of the period.
    assert!(report.contains(">2.9 days</span> in all"), "{report}");
}

#[test]
fn report_counts_and_draws_rows_under_the_labels_of_their_time() {
    let (_, report) = write_season(|season| {
        let from_ms = Some(START_MS + 50 * HOUR_MS);
        amend_sensor(
            &mut season.cell,
            NEW_SENSOR,
            from_ms,
            FieldValue::Site("flume".to_owned()),
        );
        amend_sensor(
            &mut season.cell,
            NEW_SENSOR,
            from_ms,
            FieldValue::Unit(0, "cfs".to_owned()),
        );
    })
    .unwrap();
    for expected in [
        "<q>new</q> at <q>weir</q>: discharge, in L&#x2f;s.",
        "<q>new</q> at <q>flume</q>: discharge, in cfs.",
        r#"<tr><td>flume</td><td class="number">1 of 1</td><td></td><td></td><td class="number">9</td>"#,
    ] {
        assert!(report.contains(expected), "{expected} in {report}");
    }
}

#[test]
fn report_names_readings_that_are_off_schedule_or_waiting() {
    let (_, regular_report) = write_season(|_| {}).unwrap();
    assert!(!regular_report.contains("Off schedule"));
    let (_, report) = write_season(|season| {
        let readings =
            Vec::from_iter((0..31).map(|index| {
                TestReading::at_time(index, START_MS + 30 * HOUR_MS + u64::from(index))
            }));
        let waiting = [readings[30].clone().with_received_s(UNCERTIFIED)];
        season.pages[0] = create_sensor_page(
            &season.cell,
            season.pages[0].range,
            END_MS,
            &readings[..30],
            &waiting,
        );
    })
    .unwrap();
    assert!(report.contains("<b>Off schedule:</b> 29 verified readings"));
    let (_, waiting) = report.split_once("<b>Waiting:</b>\n1 reading").unwrap();
    assert!(!waiting.split_once("</li>").unwrap().0.contains("forged"));
}

#[test]
fn gap_that_begins_before_the_service_of_a_device_is_listed() {
    let (directory, mut history) = (tempfile::tempdir().unwrap(), History::new(1));
    let retired = pastnet_protocol::SensorId(SENSOR.0 + 100);
    let sensor = pastnet_evidence::Sensor {
        installed_at_ms: START_MS + DAY_MS,
        ..history.cell.registry.get_sensor(SENSOR).unwrap().clone()
    };
    let earlier = pastnet_evidence::Sensor {
        name: "retired".to_owned(),
        installed_at_ms: START_MS - DAY_MS,
        ..sensor.clone()
    };
    redefine_sensor(&mut history.cell, sensor);
    let cell = &mut history.cell;
    cell.add_root_record(RecordBody::Sensors(pastnet_evidence::SensorBatch::new(
        retired,
        vec![earlier],
    )));
    let end = cell.add_operator_record(RecordBody::EndOfService(EndOfService {
        device: Device::Sensor(retired),
        at_ms: START_MS - HOUR_MS,
        reason: "removed".to_owned(),
    }));
    cell.activate_record(&end, START_MS - HOUR_MS);
    history.seals[..2].fill(Vec::new());
    let mut pages = history.list_pages();
    let range = pastnet_evidence::read::SensorRange {
        sensor: retired,
        from_ms: START_MS,
        to_ms: END_MS,
    };
    pages.push(create_sensor_page(&history.cell, range, END_MS, &[], &[]));
    let findings = write_exhibit(directory.path(), &history.cell, pages);
    let gaps_ms = Vec::from_iter(
        findings.sensors[0]
            .gaps
            .iter()
            .map(|gap| (gap.from_ms, gap.to_ms)),
    );
    assert_eq!(gaps_ms, [(START_MS + DAY_MS, START_MS + 2 * DAY_MS)]);

    let root = findings.root_fingerprint;
    convert_to_version_4(directory.path(), root);
    let findings = verify_exhibit(directory.path(), root, VerifyOptions::default()).unwrap();
    assert!(findings.list_objections()[0].contains("has a gap that the report omits"));
}

#[test]
fn other_rating_takes_no_units_from_a_rating_after_the_period() {
    let (directory, mut gauge) = (
        tempfile::tempdir().unwrap(),
        Gauge::with_ratings(History::new(1)),
    );
    let points = create_points(&[("0", "0"), ("10", "10")]);
    let rating = create_rating(Curve::Linear { points });
    let later = Rating {
        unit: "l/s".to_owned(),
        ..rating.clone()
    };
    gauge.add_record(100.0..f64::MAX, SeriesEffect::Rating(later));
    let root = gauge.write(directory.path()).root_fingerprint;
    let options = VerifyOptions {
        other_rating: Some(Rating {
            unit: String::new(),
            ..rating
        }),
        ..VerifyOptions::default()
    };
    let text = verify_exhibit(directory.path(), root, options)
        .unwrap()
        .to_string();
    assert!(text.contains("393300.000000 m3"), "{text}");
}

#[test]
fn other_rating_gives_no_total_if_it_would_change_what_a_record_means() {
    let points = create_points(&[("0", "0"), ("10", "10")]);
    let rating = create_rating(Curve::Linear { points });
    let verify_with_unit = |gauge: &Gauge, unit: &str| {
        let directory = tempfile::tempdir().unwrap();
        let root = gauge.write(directory.path()).root_fingerprint;
        let options = VerifyOptions {
            other_rating: Some(Rating {
                unit: unit.to_owned(),
                ..rating.clone()
            }),
            ..VerifyOptions::default()
        };
        (verify_exhibit(directory.path(), root, options).unwrap()).to_string()
    };
    let mut gauge = Gauge::with_ratings(History::new(1));
    gauge.variable = "discharge";
    let offset = pastnet_protocol::Decimal::new(1, 0);
    gauge.add_record(0.0..1.0, SeriesEffect::Offset(offset));
    gauge.variable = "stage";
    let text = verify_with_unit(&gauge, "cumecs");
    assert!(text.contains("396900.000000 m3"), "{text}");
    let text = verify_with_unit(&gauge, "l/s");
    assert!(text.contains("has an offset in \"m3/s\""), "{text}");

    // The device calls its stage `head` from the third day on.
    let (from_ms, value) = (
        START_MS + 2 * DAY_MS,
        FieldValue::Variable(0, "head".into()),
    );
    amend_sensor(&mut gauge.cell, SENSOR, Some(from_ms), value);
    gauge.variable = "head";
    gauge.add_record(48.0..f64::MAX, SeriesEffect::Rating(rating.clone()));
    let text = verify_with_unit(&gauge, "m3/s");
    assert!(text.contains("from both \"head\" and \"stage\""), "{text}");
}

#[test]
fn total_is_refused_while_a_device_in_service_lacks_a_record_of_its_site() {
    let mut cell = Season::new(History::new(1)).cell;
    let add_offset = |cell: &mut TestCell, sensor, from_hour: u64| {
        let entry = pastnet_evidence::SeriesEntry {
            site: "weir".to_owned(),
            variable: "discharge".to_owned(),
            from_ms: START_MS + from_hour * HOUR_MS,
            to_ms: Some(START_MS + (from_hour + 10) * HOUR_MS),
            effect: SeriesEffect::Offset("1".parse().unwrap()),
            reason: "survey".to_owned(),
        };
        let record = cell.add_operator_record(RecordBody::Series(pastnet_evidence::SeriesRecord {
            sensors: vec![sensor],
            entry: Some(entry),
        }));
        cell.attest_record(&record, END_MS);
    };
    let request_total = |cell: &TestCell, to_hour: u64| {
        let options = pastnet_exhibit::TotalsOptions {
            variable: "discharge".to_owned(),
            kind: pastnet_verify::totals::TotalKind::Rate,
            unit: Default::default(),
            interval: None,
        };
        let (range_ms, zone) = (
            START_MS..START_MS + to_hour * HOUR_MS,
            jiff::tz::TimeZone::UTC,
        );
        options.resolve(&cell.registry, &["weir".to_owned()], range_ms, &zone)
    };
    // The new device is installed at hour 28, after this offset's end.
    add_offset(&mut cell, OLD_SENSOR, 0);
    request_total(&cell, 71).unwrap();

    add_offset(&mut cell, OLD_SENSOR, 20);
    request_total(&cell, 28).unwrap();
    let error = request_total(&cell, 29).unwrap_err().to_string();
    assert!(error.contains("`pastnet publish`"), "{error}");

    add_offset(&mut cell, NEW_SENSOR, 20);
    request_total(&cell, 71).unwrap();
}

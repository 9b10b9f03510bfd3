//! Tests of the exhibit writer and the Rust verifier.

mod cases;

use std::fs;
use std::path::Path;

use cases::GOLDEN_DIRECTORY;
use cases::builder::*;
use cases::gauge::{Gauge, create_points, create_rating};
use cases::sites::{HOUR_MS, NEW_SENSOR, OLD_SENSOR, Season};
use pastnet_anchor::TrustedRoots;
use pastnet_evidence::test_support::*;
use pastnet_evidence::{
    Amendment, Curve, DeliveryLimit, Device, EndOfService, FieldValue, Rating, RecordBody,
    Registry, RootFingerprint, SensorAmendment, SeriesEffect, UNCERTIFIED, decode_records,
    encode_records,
};
use pastnet_exhibit::{ExhibitWriter, UnmigratedRegistry};
use pastnet_verify::command::get_exit_code;
use pastnet_verify::format::EvidencePage;
use pastnet_verify::{
    Findings, Gap, Header, RecordsFile, Requirements, VerifyOptions, verify_exhibit,
};

/// The `genTime` of the golden token plus its accuracy.
const TOKEN_TIME_MS: u64 = 1_799_366_320_154 + 1_000;

fn read_text(directory: &Path, name: &str) -> String {
    fs::read_to_string(directory.join(name)).unwrap()
}

#[test]
fn every_case_gets_its_expected_result() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let mut failures = Vec::new();
    for case in cases::write_cases(directory) {
        let records =
            (case.records.iter()).map(|path| RecordsFile::decode(&fs::read(directory.join(path))?));
        let result = records
            .collect::<anyhow::Result<_>>()
            .and_then(|records_files| {
                let options = VerifyOptions {
                    records_files,
                    requirements: Requirements {
                        sites: Vec::from_iter(case.site.map(str::to_owned)),
                        ..Requirements::default()
                    },
                    ..VerifyOptions::default()
                };
                verify_exhibit(&directory.join(&case.directory), case.root, options)
            });
        let exit_code = get_exit_code(&result);
        let text = result.map_or_else(
            |error| format!("{error:#}"),
            |findings| findings.to_string(),
        );
        if exit_code != case.expected_exit_code || !text.contains(case.expected_text) {
            failures.push(format!("{case:?} got exit code {exit_code}: {text}"));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));

    let rows = read_text(&directory.join("every-verdict"), "readings.csv");
    let reasons: Vec<&str> = rows
        .lines()
        .skip(1)
        .map(|row| row.split(',').nth(8).unwrap())
        .collect();
    let expected = ",,conflict,clock_unknown,,,awaiting_witnesses,witness_mismatch,awaiting_witnesses,\
        notaries_compromised,received_after_compromise,awaiting_witnesses,after_compromise";
    assert_eq!(reasons.join(","), expected);

    let report = read_text(&directory.join("declared-by-cell"), "report.html");
    assert!(report.contains("is in doubt before its declared compromise"));

    let formulas = directory.join("channels-and-formulas");
    let first_row = "\"'@river\nbank\",'-007,0,2027-01-15T08:00:00.000Z,'=1+1,-0.05,°C,verified,";
    assert!(read_text(&formulas, "readings.csv").contains(first_row));
    let report = read_text(&formulas, "report.html");
    assert!(report.contains("&lt;script&gt;") && !report.contains("<script>"));
}

#[test]
fn outage_is_a_gap_and_findings_match_the_writer() {
    let directory = tempfile::tempdir().unwrap();
    let mut history = History::new(1);
    history.seals[1].clear();
    let written = history.write(directory.path());
    let findings = verify_exhibit(
        directory.path(),
        written.root_fingerprint,
        VerifyOptions::default(),
    )
    .unwrap();
    assert_eq!(findings, written);
    let gap = Gap {
        from_ms: START_MS + DAY_MS - 3_600_000,
        to_ms: START_MS + 2 * DAY_MS,
        missing_index_count: 24,
    };
    assert_eq!(findings.sensors[0].gaps, [gap]);
    assert_eq!((findings.as_of_ms, findings.count_rows()), (END_MS, 48));
    assert_eq!(
        findings.key_periods_ms,
        Some((START_MS + DAY_MS - 3_600_000, END_MS))
    );
}

#[test]
fn uncertified_readings_close_no_gap() {
    let directory = tempfile::tempdir().unwrap();
    let history = History::new(1);
    let mut pages = history.list_pages();
    let invented: Vec<_> = (create_day_readings(1).into_iter())
        .map(|reading| reading.with_received_s(UNCERTIFIED))
        .collect();
    pages[1] = create_sensor_page(&history.cell, pages[1].range, END_MS, &[], &invented);
    let sensor = &write_exhibit(directory.path(), &history.cell, pages).sensors[0];
    assert_eq!(
        (sensor.row_counts["pending"], sensor.gap_duration_ms),
        (24, 25 * 3_600_000)
    );
}

#[test]
fn changed_report_never_passes() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let root = History::new(1).write(directory).root_fingerprint;
    let verify = || verify_exhibit(directory, root, VerifyOptions::default());
    let (old, new) = ("What it does not prove", "What it also proves");
    replace_text(directory, "report.html", old, new);
    assert_eq!(
        verify().unwrap_err().to_string(),
        "report.html does not match the evidence"
    );

    replace_text(directory, "report.template", old, new);
    let findings = verify().unwrap();
    assert!(
        !findings.is_conclusive() && findings.warnings[0].contains("report.html was not checked")
    );
}

#[test]
fn changed_version_1_report_is_rejected() {
    let (golden, directory) = (Path::new(GOLDEN_DIRECTORY), tempfile::tempdir().unwrap());
    for entry in fs::read_dir(golden.join("v1")).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
    }
    replace_text(directory.path(), "report.html", "2 tainted", "0 tainted");
    let root = read_text(golden, "root.txt").parse().unwrap();
    let error = verify_exhibit(directory.path(), root, VerifyOptions::default()).unwrap_err();
    assert_eq!(error.to_string(), "report.html does not match the evidence");
}

/// The expected values are worked out by hand in the description of [`Season`].
#[test]
fn totals_count_verified_readings_of_the_newer_device() {
    let directory = tempfile::tempdir().unwrap();
    let findings = Season::new(History::new(1))
        .write(directory.path())
        .unwrap();
    let expected = "\
site,variable,from,to,total,unit,coverage,covered_ms,gap_ms,overlap_ms,overlaps,partial_ms,total_without_annotations,excluded_ms,outside_rating_ms,decreases
weir,discharge,2027-01-15T01:30:00.000-07:00,2027-01-16T00:00:00.000-07:00,136800.000000,m3,0.844444,68400000,12600000,0,,0,136800.000000,0,0,0
weir,discharge,2027-01-16T00:00:00.000-07:00,2027-01-17T00:00:00.000-07:00,104400.000000,m3,1.000000,86400000,0,16200000,new counts instead of old from 2027-01-16T05:00:00.000-07:00 to 2027-01-16T09:30:00.000-07:00,0,104400.000000,0,0,0
weir,discharge,2027-01-17T00:00:00.000-07:00,2027-01-18T00:00:00.000-07:00,43200.000000,m3,0.500000,43200000,43200000,0,,0,43200.000000,0,0,0
";
    assert_eq!(read_text(directory.path(), "totals.csv"), expected);
    assert_eq!(
        findings.totals[0].whole.total.as_deref(),
        Some("284400.000000")
    );
    let gap_counts: Vec<_> = (findings.sensors.iter())
        .map(|sensor| (sensor.sensor.as_str(), sensor.gap_count))
        .collect();
    assert_eq!(
        gap_counts,
        [("new", 0), ("old", 1)],
        "the replacement is no gap"
    );
}

/// Returns the columns from `total` on of the exhibit of `gauge`, without the header.
fn write_gauge_totals(gauge: &Gauge) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    gauge.write(directory.path());
    let text = read_text(directory.path(), "totals.csv");
    (text
        .lines()
        .skip(1)
        .map(|row| row.splitn(5, ',').last().unwrap().to_owned()))
    .collect()
}

/// The expected values are worked out by hand from the description of [`Gauge::with_ratings`].
#[test]
fn totals_apply_ratings_shifts_and_annotations() {
    let expected = [
        "621000.000000,m3,0.958333,82800000,3600000,0,,0,621000.000000,0,3600000,0",
        "3672000.000000,m3,1.000000,86400000,0,0,,0,3672000.000000,0,0,0",
        "5206500.000000,m3,0.854167,73800000,12600000,0,,0,5400000.000000,12600000,0,0",
    ];
    assert_eq!(
        write_gauge_totals(&Gauge::with_ratings(History::new(1))),
        expected
    );
}

/// The same for [`Gauge::with_counter`]. Without the meter change, its step is an increase of 405.
#[test]
fn counter_bridges_gaps_rollovers_dropouts_and_meter_changes() {
    let mut gauge = Gauge::with_counter(History::new(1));
    let expected = [
        "240.000000,m3,1.000000,86400000,0,0,,0,240.000000,0,0,0",
        "240.000000,m3,1.000000,86400000,0,0,,0,635.000000,0,0,1",
        "190.000000,m3,0.791667,68400000,18000000,0,,0,220.000000,7200000,0,1",
    ];
    assert_eq!(write_gauge_totals(&gauge), expected);

    // The readings before and after the range bridge it, and thirds are rounded only at the end.
    gauge.totals.boundaries_ms = [0, 20, 40]
        .map(|minute| START_MS + 23 * HOUR_MS + minute * 60_000)
        .into();
    assert_eq!(
        write_gauge_totals(&gauge),
        ["3.333333,m3,1.000000,1200000,0,0,,0,3.333333,0,0,0"; 2]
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
        ["10.000000,m3,1.000000,3600000,0,0,,0,10.000000,0,0,1"]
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
    let report = read_text(directory.path(), "report.html");
    for expected in [
        "<q>weir</q> totals <b class=\"whole\">9,693,000.000000 m3</b>",
        "In force are 2 ratings, 1 shift and 3 annotations, of which <b>6 were made after",
        "1.50 + 0.5 (offset) + 1 (shift) = 3 ft",
        "0 + (10 − 0) × (1.5 − 0) / (2 − 0)",
        "adds 90 × 3,600 × 1 = <b class=\"whole\">324,000 m3</b>",
        "<b>Withdrawn:</b> <b>Exclusion</b>",
        "<b>after all the readings that it concerns</b>",
        "<b>without effect</b>",
        "<div>4 → 160</div>",
        "<b>Outside the rating:</b>",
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
    let report = read_text(&path, "report.html");
    assert!(report.contains("has voided 2 of its") && report.contains("Withdrawal without effect"));
    assert_eq!(report.matches("revoked that key in record").count(), 2);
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
        let is_reported = findings.describe_unlisted_records().is_some();
        assert_eq!(
            read_text(directory.path(), "report.html").contains("Unconfirmed records"),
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
    Ok((days.collect(), read_text(directory.path(), "report.html")))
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
    assert_eq!(days, [(None, 0.0), (Some(38.0 * 3600.0), 4.5), (None, 0.0)]);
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
fn exhibit_describes_no_other_sensor_and_no_station() {
    let directory = tempfile::tempdir().unwrap();
    History::new(1).write(directory.path());
    for name in ["registry.txt", "report.html"] {
        let text = read_text(directory.path(), name);
        assert!(text.contains("sensor-5"));
        for secret in ["sensor-4", "station-0", "region-0", "127.0.0.1"] {
            assert!(!text.contains(secret), "{name} has {secret}");
        }
    }
}

#[test]
fn unmigrated_definitions_are_disclosed_only_on_request() {
    let golden = Path::new(GOLDEN_DIRECTORY);
    let root = read_text(golden, "cluster-root.txt").parse().unwrap();
    let records = decode_records(read_text(golden, "v1-replaced/registry.txt").as_bytes());
    let registry = Registry::from_records(root, records.unwrap()).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let write = |may_disclose| {
        let mut writer = ExhibitWriter::create(directory.path(), may_disclose)?;
        for line in read_text(golden, "v1-replaced/evidence.jsonl").lines() {
            writer.write_page(EvidencePage::from_line(line.as_bytes())?)?;
        }
        writer.finish(&registry, Header::default())
    };
    assert!(write(false).unwrap_err().is::<UnmigratedRegistry>());
    assert_eq!(write(true).unwrap().count_rows(), 8);
    assert!(read_text(directory.path(), "registry.txt").contains("sensor-1"));
}

#[test]
fn timestamp_roots_need_a_token_for_every_verified_reading() {
    let directory = tempfile::tempdir().unwrap();
    let root = History::new(1).write(directory.path()).root_fingerprint;
    let pem = read_text(Path::new(GOLDEN_DIRECTORY), "authority-root.pem");
    let options = VerifyOptions {
        timestamp_roots: Some(TrustedRoots::from_pem(pem.as_bytes()).unwrap()),
        ..VerifyOptions::default()
    };
    let without_tokens = verify_exhibit(directory.path(), root, options).unwrap();
    let with_some_tokens = verify_golden_exhibit(Some("authority-root.pem"));
    for (findings, expected) in [
        (without_tokens, "only 0 of 72"),
        (with_some_tokens, "only 2 of 4"),
    ] {
        assert!(
            !findings.is_conclusive() && findings.warnings[0].contains(expected),
            "{findings}"
        );
    }
}

#[test]
fn early_summaries_prove_no_gap_and_fail_the_required_coverage() {
    let directory = tempfile::tempdir().unwrap();
    let mut history = History::new(1);
    // The time before the installation need not be covered.
    let sensor = pastnet_evidence::Sensor {
        installed_at_ms: START_MS - 1,
        ..history.cell.registry.get_sensor(SENSOR).unwrap().clone()
    };
    redefine_sensor(&mut history.cell, sensor);
    let findings = write_exhibit(
        directory.path(),
        &history.cell,
        history.list_pages_with_early_summaries(),
    );
    assert_eq!(findings.sensors[0].gaps, []);
    let is_covered = |name: &str, from_ms, to_ms| {
        let requirements = Requirements {
            sensors: vec![name.to_owned()],
            from_ms: Some(from_ms),
            to_ms: Some(to_ms),
            ..Requirements::default()
        };
        let options = VerifyOptions {
            requirements,
            ..VerifyOptions::default()
        };
        verify_exhibit(directory.path(), findings.root_fingerprint, options).is_ok()
    };
    assert!(is_covered("sensor-5", START_MS, START_MS + DAY_MS));
    assert!(!is_covered("sensor-5", START_MS, START_MS + DAY_MS + 1));
    assert!(!is_covered("sensor-5", START_MS - 1, START_MS + DAY_MS));
    assert!(!is_covered("sensor-4", START_MS, START_MS + DAY_MS));
}

#[test]
fn exhibit_holds_no_value_of_another_sensor() {
    let directory = tempfile::tempdir().unwrap();
    History::new(1).write(directory.path());
    let neighbour_value = &(NEIGHBOUR_MANTISSA * 2).to_le_bytes()[..6];
    let has_value = |leaf: &[u8]| leaf.windows(6).any(|bytes| bytes == neighbour_value);
    let full_summary = TestCell::new(1).sign_summary(0, 0..1, 0, &create_listing(&[], &[]));
    assert!(has_value(&full_summary.body.listings[1].unsealed));
    for line in read_text(directory.path(), "evidence.jsonl").lines() {
        let page = EvidencePage::from_line(line.as_bytes()).unwrap();
        assert!(
            !page
                .summaries
                .iter()
                .any(|summary| has_value(&summary.listing.unsealed))
        );
        assert!(
            !page
                .excerpts
                .iter()
                .any(|anchored| has_value(&anchored.excerpt.leaf))
        );
    }
}

#[test]
fn writer_never_overwrites_and_leaves_nothing_after_a_failure() {
    let directory = tempfile::tempdir().unwrap();
    let history = History::new(1);
    let mut writer = ExhibitWriter::create(&directory.path().join("exhibit"), false).unwrap();
    let mut pages = history.list_pages();
    pages[0].summaries.truncate(4);
    writer.write_page(pages.remove(0)).unwrap();
    assert!(
        writer.write_page(pages.remove(1)).is_err(),
        "the second day is skipped"
    );
    assert!(
        writer
            .finish(&history.cell.registry, Header::default())
            .is_err(),
        "the page has no quorum"
    );
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);

    fs::write(directory.path().join("notes.txt"), "keep").unwrap();
    let error = ExhibitWriter::create(directory.path(), false)
        .err()
        .unwrap();
    assert!(error.to_string().contains("is not empty"), "{error}");
}

fn verify_golden_exhibit(roots_file: Option<&str>) -> Findings {
    let golden = Path::new(GOLDEN_DIRECTORY);
    let root: RootFingerprint = read_text(golden, "root.txt").parse().unwrap();
    let timestamp_roots =
        roots_file.map(|name| TrustedRoots::from_pem(read_text(golden, name).as_bytes()).unwrap());
    verify_exhibit(
        &golden.join("v1"),
        root,
        VerifyOptions {
            timestamp_roots,
            ..VerifyOptions::default()
        },
    )
    .unwrap()
}

#[test]
fn golden_version_1_exhibit_verifies() {
    let findings = verify_golden_exhibit(None);
    assert!(findings.is_conclusive());
    assert_eq!(findings.count_rows(), 13);
    assert_eq!(
        (
            findings.anchors.unchecked_token_count,
            findings.anchors.reading_count
        ),
        (2, 0)
    );
}

/// The golden exhibit has one `openssl ts` token over its first seal. It is attached to that seal,
/// which holds two verified readings, and wrongly to a testimony too.
#[test]
fn token_proves_a_time_only_for_its_digest_and_a_trusted_root() {
    let anchors = verify_golden_exhibit(Some("authority-root.pem")).anchors;
    assert_eq!(
        (anchors.reading_count, anchors.rejected_token_count),
        (2, 1)
    );
    assert_eq!(anchors.latest_time_ms, Some(TOKEN_TIME_MS));
    assert_eq!(Vec::from_iter(anchors.authorities), ["CN=test-authority"]);

    let anchors = verify_golden_exhibit(Some("other-root.pem")).anchors;
    assert_eq!(
        (
            anchors.reading_count,
            anchors.rejected_token_count,
            anchors.latest_time_ms
        ),
        (0, 2, None)
    );
}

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
    let (old, new) = (r#""version": 4"#, r#""version": 2"#);
    replace_text(directory, "exhibit.json", old, new);
    rederive_exhibit(directory, root)
}

fn rederive_exhibit(directory: &Path, root: RootFingerprint) -> anyhow::Result<Findings> {
    let findings = pastnet_verify::write_derived_files(directory, root)?;
    pastnet_verify::write_manifest(directory, &pastnet_verify::read_header(directory)?)?;
    Ok(findings)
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

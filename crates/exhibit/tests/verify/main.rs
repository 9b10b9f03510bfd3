//! Tests of the exhibit writer and the Rust verifier.

#[path = "../cases/mod.rs"]
mod cases;
mod counters;
mod earlier_versions;
mod evidence_encoding;
mod recipient;
mod report;
mod totals;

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

/// Returns what `verify --details` generates for an exhibit of `History::new(1)`.
fn render_test_details(directory: &Path) -> String {
    pastnet_verify::render_details(directory, History::new(1).cell.registry.fingerprint()).unwrap()
}

fn assert_expected_results(directory: &Path, cases: Vec<cases::Case>) {
    let mut failures = Vec::new();
    for case in cases {
        let (exit_code, text) = case.verify_exhibit(directory);
        if exit_code != case.expected_exit_code || !text.contains(case.expected_text) {
            failures.push(format!("{case:?} got exit code {exit_code}: {text}"));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn policy_accepts_the_honest_history_and_no_forgery_of_an_insider() {
    let directory = tempfile::tempdir().unwrap();
    let cases = cases::write_policy_cases(directory.path());
    let is_honest =
        |case: &&cases::Case| case.directory == Path::new("policy-honest") && case.log.is_some();
    let mut case = cases.iter().find(is_honest).unwrap().clone();
    assert_expected_results(directory.path(), cases);

    // This policy allows a tree head of any age, so only --as-of refuses the old one.
    let as_of = ["--as-of", "2027-01-28T08:00:00Z"];
    assert_eq!(case.verify_with_options(directory.path(), &as_of).0, 0);
    case.log = Some("policy-stale-log.log".into());
    assert_eq!(case.verify_exhibit(directory.path()).0, 0);
    let (exit_code, text) = case.verify_with_options(directory.path(), &as_of);
    assert!(exit_code == 3 && text.contains("before --as-of"), "{text}");
}

#[test]
fn every_case_gets_its_expected_result() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    assert_expected_results(directory, cases::write_cases(directory));

    let rows = read_text(&directory.join("every-verdict"), "readings.csv");
    let reasons: Vec<&str> = rows
        .lines()
        .skip(1)
        .map(|row| row.split(',').nth(8).unwrap())
        .collect();
    let expected = ",,conflict,,,,awaiting_witnesses,witness_mismatch,awaiting_witnesses,\
        notaries_compromised,received_after_compromise,awaiting_witnesses,after_compromise";
    assert_eq!(reasons.join(","), expected);

    let rows = read_text(&directory.join("unknown-clock"), "readings.csv");
    let fields = rows
        .lines()
        .skip(1)
        .map(|row| Vec::from_iter(row.split(',')));
    let errors = Vec::from_iter(fields.map(|fields| [fields[8], fields[10]].concat()));
    let expected = "65536,111000,2100000,clock_unknown,retired,awaiting_witnesses";
    assert_eq!(errors.join(","), expected);

    let report = render_test_details(&directory.join("declared-by-cell"));
    assert!(report.contains("is in doubt before its declared compromise"));

    let report = render_test_details(&directory.join("late-range"));
    assert!(report.contains("complete for every device only from"));
    let report = render_test_details(&directory.join("private-definition"));
    assert!(report.contains("do not rely on this exhibit yet"));

    let formulas = directory.join("channels-and-formulas");
    let first_row = "\"'@river\nbank\",'-007,0,2027-01-15T08:00:00.000Z,'=1+1,-0.05,°C,verified,";
    assert!(read_text(&formulas, "readings.csv").contains(first_row));
    let report = render_test_details(&formulas);
    assert!(report.contains("&lt;script&gt;") && !report.contains("<script>"));
}

/// The exhibit lacks a reading of 60 s before its as-of time, which its renewal has.
#[test]
fn required_as_of_time_is_compared_with_the_proven_time_of_a_renewed_exhibit() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, cell) = (directory.path(), History::new(1).cell);
    let root = cell.registry.fingerprint();
    let records = cases::renewed::write_renewed_exhibit(directory, cell, "reading-in-flight");
    let proven_ms = END_MS - pastnet_verify::CERTIFICATION_DELAY_MS;
    for (as_of_ms, expected_count) in [(proven_ms, 0), (proven_ms + 1, 1), (END_MS, 1)] {
        let options = VerifyOptions {
            records_files: vec![RecordsFile::decode(&records).unwrap()],
            requirements: Requirements {
                as_of_ms: Some(as_of_ms),
                ..Requirements::default()
            },
            ..VerifyOptions::default()
        };
        let objections = (verify_exhibit(directory, root, options).unwrap()).list_objections();
        assert_eq!(objections.len(), expected_count, "as_of_ms {as_of_ms}");
        assert!(objections.iter().all(|text| text.contains("--as-of")));
    }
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

/// The gap ends one day before the readings' as-of time, which is [`END_MS`].
#[test]
fn later_as_of_time_needs_the_readings_that_could_fill_a_gap() {
    for (has_gap, max_delay_ms, as_of_ms, expected_exit_code) in [
        (true, 7 * DAY_MS, END_MS + DAY_MS, 3),
        (true, 7 * DAY_MS, END_MS, 0),
        (true, DAY_MS, END_MS + DAY_MS, 0),
        (false, 7 * DAY_MS, END_MS + DAY_MS, 0),
    ] {
        let (directory, mut history) = (tempfile::tempdir().unwrap(), History::new(1));
        let limit = RecordBody::DeliveryLimit(DeliveryLimit::new(max_delay_ms));
        let limit = history.cell.add_root_record(limit);
        history.cell.activate_record(&limit, END_MS);
        if has_gap {
            history.seals[1].clear();
        }
        let root = history.write(directory.path()).root_fingerprint;
        history.cell.evolve_keys(END_MS + DAY_MS);
        let options = VerifyOptions {
            records_files: vec![create_records_file(&history.cell, &[SENSOR])],
            requirements: Requirements {
                as_of_ms: Some(as_of_ms),
                ..Requirements::default()
            },
            ..VerifyOptions::default()
        };
        let result = verify_exhibit(directory.path(), root, options);
        assert_eq!(get_exit_code(&result), expected_exit_code, "{result:?}");
    }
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
    let is_covered = |name: &str, from_ms: Option<u64>, to_ms: Option<u64>| {
        let requirements = Requirements {
            sensors: vec![name.to_owned()],
            from_ms,
            to_ms,
            ..Requirements::default()
        };
        let options = VerifyOptions {
            requirements,
            ..VerifyOptions::default()
        };
        verify_exhibit(directory.path(), findings.root_fingerprint, options).is_ok()
    };
    assert!(is_covered("sensor-5", Some(START_MS + DAY_MS - 1), None));
    assert!(!is_covered("sensor-5", Some(START_MS + DAY_MS), None));
    assert!(is_covered("sensor-5", None, Some(START_MS + 1)));
    assert!(!is_covered("sensor-5", None, Some(START_MS)));
    let is_covered = |name, from_ms, to_ms| is_covered(name, Some(from_ms), Some(to_ms));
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
    for page in read_pages(directory.path()) {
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

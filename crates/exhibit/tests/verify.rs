//! Tests of the exhibit writer and the Rust verifier.

mod cases;

use std::fs;
use std::path::Path;

use cases::builder::*;
use pastnet_anchor::TrustedRoots;
use pastnet_evidence::test_support::*;
use pastnet_evidence::{RootFingerprint, decode_records};
use pastnet_exhibit::{EvidencePage, ExhibitWriter, Findings, Gap, VerifyOptions, verify_exhibit};

const GOLDEN_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden");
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
        let records = case
            .records
            .as_ref()
            .map(|path| decode_records(&fs::read(directory.join(path)).unwrap()).unwrap());
        let options = VerifyOptions {
            newer_records: records.unwrap_or_default(),
            timestamp_roots: None,
        };
        let (exit_code, text) =
            match verify_exhibit(&directory.join(&case.directory), case.root, options) {
                Ok(findings) => (
                    if findings.is_conclusive() { 0 } else { 3 },
                    findings.to_string(),
                ),
                Err(error) => (1, format!("{error:#}")),
            };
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
fn changed_report_is_rejected() {
    let directory = tempfile::tempdir().unwrap();
    let root = History::new(1).write(directory.path()).root_fingerprint;
    replace_text(
        directory.path(),
        "report.html",
        "72 verified",
        "27 verified",
    );
    let error = verify_exhibit(directory.path(), root, VerifyOptions::default()).unwrap_err();
    assert_eq!(error.to_string(), "report.html does not match the evidence");
}

#[test]
fn early_summaries_prove_no_gap_and_fail_the_required_coverage() {
    let directory = tempfile::tempdir().unwrap();
    let history = History::new(1);
    let findings = write_exhibit(
        directory.path(),
        &history.cell,
        history.list_pages_with_early_summaries(),
    );
    assert_eq!(findings.sensors[0].gaps, []);
    let is_covered = |name: &str, from_ms, to_ms| {
        findings
            .check_coverage(&[name.to_owned()], Some(from_ms), Some(to_ms))
            .is_ok()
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
    let mut writer = ExhibitWriter::create(&directory.path().join("exhibit")).unwrap();
    let mut pages = history.list_pages();
    pages[0].summaries.truncate(4);
    writer.write_page(pages.remove(0)).unwrap();
    assert!(
        writer.write_page(pages.remove(1)).is_err(),
        "the second day is skipped"
    );
    assert!(
        writer.finish(&history.cell.registry).is_err(),
        "the page has no quorum"
    );
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);

    fs::write(directory.path().join("notes.txt"), "keep").unwrap();
    let error = ExhibitWriter::create(directory.path()).err().unwrap();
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

/// Never regenerate `golden/v1`: it stands for the exhibits that users already hold.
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

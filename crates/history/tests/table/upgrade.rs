//! A table of release 0.6.0, whose programs wrote `archive-0.6.0.tar.xz` while two members had wrong clocks. It lacks
//! the readings of a late seal, and that release's audit passes it.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use pastnet_archive::Archive;
use pastnet_evidence::{RootFingerprint, Verdict};
use pastnet_history::{AuditReport, HistoryReader, HistoryWriter, ManifestKey, audit_archive};

use crate::read_files;

const FINGERPRINT: &str = "3bffd9aa3ef63a25a990d8686cb8776f449f20c240cd4716a984c6b0134b6579";
const LAST_VERSION: u64 = 6;
/// `pastnet query` had this many verified readings before [`BACKLOG_END_MS`], and the table 647.
const BACKLOG_COUNT: usize = 1030;
const BACKLOG_END_MS: u64 = 1_799_611_212_229;

fn get_fingerprint() -> RootFingerprint {
    RootFingerprint(hex::FromHex::from_hex(FINGERPRINT).unwrap())
}

fn extract_archive(directory: &Path) -> Archive {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/table/archive-0.6.0.tar.xz"
    );
    let status = Command::new("tar")
        .args(["-xf", path, "-C"])
        .arg(directory)
        .status();
    assert!(status.unwrap().success());
    Archive::open(
        directory.join("archive").to_str().unwrap(),
        get_fingerprint(),
    )
    .unwrap()
}

fn run_audit(archive: &Archive) -> AuditReport {
    audit_archive(archive, get_fingerprint(), &|_, _| {}).unwrap()
}

/// Checks that the next snapshot has the late readings, and restates the columns for Delta readers.
fn assert_table_is_repaired(directory: &Path, archive: &Archive) {
    let report = run_audit(archive);
    assert!(
        report.table_problems.is_empty() && report.archive_problems.is_empty(),
        "{report:#?}"
    );
    assert_eq!(report.checked.map(|it| it.0), Some(LAST_VERSION + 1));
    let old_directory = tempfile::tempdir().unwrap();
    let old_count = run_audit(&extract_archive(old_directory.path())).fact_count;
    assert_eq!((old_count, report.fact_count), (1965, 2302));
    let pattern = format!("daily_volumes/_delta_log/{:020}.json", LAST_VERSION + 1);
    let (_, entry) = read_files(directory, &pattern).pop_first().unwrap();
    assert!(String::from_utf8(entry).unwrap().contains("schemaString"));
}

#[test]
fn a_gateway_with_its_old_key_replaces_the_table() {
    let directory = tempfile::tempdir().unwrap();
    let archive = extract_archive(directory.path());
    let runtime = tokio::runtime::Builder::new_current_thread()
        .build()
        .unwrap();
    let registry = Arc::new(runtime.block_on(archive.load_registry()).unwrap());
    let secret = std::fs::read(directory.path().join("replica.key")).unwrap();
    // The first byte is the version of the key file.
    let key = ManifestKey::new(&secret[1..], &get_fingerprint());
    for _ in 0..2 {
        let mut writer = HistoryWriter::new(archive.clone(), key.clone()).unwrap();
        while writer
            .update(&|| registry.clone(), 0, Some(0))
            .unwrap()
            .has_backlog
        {}
    }
    let reader = HistoryReader::new(archive.clone(), key)
        .reload()
        .unwrap()
        .unwrap();
    let sensors = Vec::from_iter(registry.list_sensors().map(|it| it.0));
    let readings = reader.read_readings((&registry, 0), &sensors, &(0..BACKLOG_END_MS));
    let readings = readings.unwrap().into_values().flatten();
    assert_eq!(
        readings
            .filter(|it| it.verdict == Verdict::Verified)
            .count(),
        BACKLOG_COUNT
    );
    assert_table_is_repaired(directory.path(), &archive);
}

#[test]
fn an_audit_replaces_the_table() {
    let directory = tempfile::tempdir().unwrap();
    let archive = extract_archive(directory.path());
    let report = run_audit(&archive);
    assert!(
        report.table_problems[0].contains("earlier release"),
        "{report:#?}"
    );
    assert_table_is_repaired(directory.path(), &archive);
}

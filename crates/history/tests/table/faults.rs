//! Killed writers, several writers, and damaged or forged objects.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use pastnet_archive::CheckpointId;
use pastnet_evidence::Subject;
use pastnet_evidence::test_support::{CELL, START_MS};
use pastnet_history::{DamagedObject, HistoryReader};
use pastnet_rows::DAY_MS;
use rand::Rng;

use crate::basin::{Basin, GAUGE, METER, SENSORS};
use crate::{assert_audit_passes, assert_readings_match, open_reader, read_files, run_audit};

fn create_basin(directory: &Path, seed: u64) -> Basin {
    let mut basin = Basin::new(directory, seed);
    basin.advance(48 * 3);
    (0..3).for_each(|_| basin.run_random_step());
    basin
}

fn restore_files(directory: &Path, files: &BTreeMap<PathBuf, Vec<u8>>) {
    (read_files(directory, "/history/").into_keys())
        .for_each(|path| std::fs::remove_file(path).unwrap());
    files
        .iter()
        .for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
}

#[test]
fn a_writer_that_is_killed_at_any_stage_is_completed_by_the_next() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = create_basin(directory.path(), 5);
    basin.update_table(&mut basin.create_writer("key"));
    let before = read_files(directory.path(), "/history/");
    basin.advance(100);
    basin.declare(Subject::Sensors(vec![METER]), START_MS + DAY_MS);
    basin.update_table(&mut basin.create_writer("key"));
    let after = read_files(directory.path(), "/history/");
    // In the order in which a writer stores them.
    let stages = [
        "/facts/cell-",
        "/cell-1/2",
        "/index/",
        "/re",
        "/series/",
        "/snapshot/",
        "/snapshots/",
        "/facts/_delta_log/",
        "/verdicts/_delta_log/",
    ];
    for stage_count in 1..=stages.len() {
        let is_written = |path: &PathBuf| {
            let path = path.to_str().unwrap().split_once("/history").unwrap().1;
            stages[..stage_count]
                .iter()
                .any(|it| path.contains(it) && it.contains("_delta") == path.contains("_delta"))
        };
        let mut files = before.clone();
        files.extend(
            after
                .clone()
                .into_iter()
                .filter(|(path, _)| is_written(path)),
        );
        for secret in ["key", "other key"] {
            restore_files(directory.path(), &files);
            assert_eq!(
                basin.update_table(&mut basin.create_writer(secret)).version,
                Some(1)
            );
            assert_readings_match(&basin, &open_reader(&basin, secret));
            assert_eq!(
                read_files(directory.path(), "/_delta_log/00000000000000000001.json").len(),
                11
            );
            assert_audit_passes(&basin);
        }
    }
}

#[test]
fn concurrent_writers_commit_one_sequence_and_then_stop() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = create_basin(directory.path(), 6);
    let mut writers = ["key", "key", "other key"].map(|secret| basin.create_writer(secret));
    for step in 0..6 {
        basin.run_random_step();
        // The last one has fewer updates, and so other files.
        std::thread::scope(|scope| {
            for writer in &mut writers[..2 + step % 2] {
                scope.spawn(|| basin.update_table(writer));
            }
        });
        assert_audit_passes(&basin);
    }
    let versions = [0, 1, 2, 0, 1, 2].map(|index| basin.update_table(&mut writers[index]).version);
    assert_eq!(versions, [versions[0]; 6]);
    assert!(versions[0] <= Some(5));
    ["key", "other key"]
        .iter()
        .for_each(|secret| assert_readings_match(&basin, &open_reader(&basin, secret)));
}

#[test]
fn a_writer_that_lacks_a_declaration_takes_it_from_the_archive() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = create_basin(directory.path(), 7);
    basin.advance(100);
    let (old_registry, mut stale) = (
        Arc::new(basin.cell.registry.clone()),
        basin.create_writer("stale"),
    );
    basin.update_table(&mut stale);
    basin.declare(Subject::Sensors(vec![GAUGE]), START_MS);
    basin.update_table(&mut basin.create_writer("key"));
    for _ in 0..2 {
        assert_eq!(
            stale
                .update(&|| old_registry.clone(), 0, Some(0))
                .unwrap()
                .version,
            Some(1)
        );
    }
    let daily = open_reader(&basin, "stale").read_daily_statistics(
        (&basin.cell.registry, basin.now_ms),
        &[GAUGE],
        &(0..u64::MAX),
    );
    assert_eq!(daily.unwrap().outdated, []);
}

#[test]
fn a_record_that_arrives_during_an_update_is_in_its_snapshot() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = create_basin(directory.path(), 7);
    let old_registry = std::sync::Mutex::new(Some(Arc::new(basin.cell.registry.clone())));
    basin.declare(Subject::Sensors(vec![GAUGE]), START_MS);
    let get_registry = || {
        old_registry
            .lock()
            .unwrap()
            .take()
            .unwrap_or(Arc::new(basin.cell.registry.clone()))
    };
    let mut writer = basin.create_writer("key");
    assert_eq!(
        writer
            .update(&get_registry, basin.now_ms, Some(0))
            .unwrap()
            .version,
        Some(0)
    );
    assert_eq!(basin.update_table(&mut writer).version, Some(0));
}

#[test]
fn a_damaged_or_deleted_object_changes_no_answer_and_the_audit_rebuilds_it() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = create_basin(directory.path(), 8);
    basin.declare(Subject::Sensors(vec![METER]), START_MS + DAY_MS);
    basin.update_table(&mut basin.create_writer("key"));
    let intact = read_files(directory.path(), "/history/");
    // One object of each directory and size class.
    let classes = intact.iter().map(|(path, bytes)| {
        let parent = path
            .parent()
            .unwrap()
            .to_str()
            .unwrap()
            .split_once("/history/")
            .unwrap()
            .1;
        (
            (
                if parent.starts_with("index/") {
                    "index"
                } else {
                    parent
                },
                bytes.len().ilog2() / 2,
            ),
            path,
        )
    });
    for path in BTreeMap::from_iter(classes).into_values() {
        restore_files(directory.path(), &intact);
        let mut bytes = intact[path].clone();
        let index = basin.random.random_range(0..bytes.len() / 2);
        bytes[index] ^= 1 << basin.random.random_range(0..8);
        match index % 3 {
            0 => std::fs::remove_file(path).unwrap(),
            _ => std::fs::write(path, bytes).unwrap(),
        }
        let reader = HistoryReader::new(basin.archive.clone(), basin.create_key("key")).reload();
        let read_all = |it: &HistoryReader| {
            it.read_readings((&basin.cell.registry, 0), &SENSORS, &(0..u64::MAX))
        };
        match reader.and_then(|it| it.map(|it| read_all(&it).map(|_| it)).transpose()) {
            Ok(reader) => reader
                .iter()
                .for_each(|reader| assert_readings_match(&basin, reader)),
            Err(error) => assert!(error.is::<DamagedObject>(), "{error:#}"),
        }
        // No snapshot depends on the object that names a writer's manifest.
        if path.extension().is_none_or(|it| it != "manifest") {
            let report = run_audit(&basin);
            assert!(
                !report.table_problems.is_empty() && matches!(report.rebuilt, Some(Ok(1))),
                "{path:?} {report:#?}"
            );
        }
        assert_audit_passes(&basin);
        basin.update_table(&mut basin.create_writer("key"));
        assert_readings_match(&basin, &open_reader(&basin, "key"));
    }
}

#[test]
fn a_writer_finds_and_rebuilds_its_damaged_files() {
    let directory = tempfile::tempdir().unwrap();
    let basin = create_basin(directory.path(), 9);
    let mut writer = basin.create_writer("key");
    basin.update_table(&mut writer);
    let files = read_files(directory.path(), "/facts/cell-");
    files
        .keys()
        .for_each(|path| std::fs::write(path, "damaged").unwrap());
    let damaged_count: usize = files
        .keys()
        .map(|_| basin.update_table(&mut writer).damaged_count)
        .sum();
    assert!(damaged_count > 3);
    assert_readings_match(&basin, &open_reader(&basin, "key"));
    assert_audit_passes(&basin);
}

#[test]
fn a_consistent_table_of_other_readings_fails_the_audit_and_no_reader_uses_it() {
    let (directory, other_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    // Equal seeds modulo 256 give the same keys and records.
    let [mut basin, mut forged] =
        [(&directory, 10), (&other_directory, 266)].map(|(it, seed)| Basin::new(it.path(), seed));
    for basin in [&mut basin, &mut forged] {
        basin.has_faults = false;
        basin.advance(48 * 3);
    }
    forged.update_table(&mut forged.create_writer("thief"));
    for (path, bytes) in read_files(other_directory.path(), "/history/") {
        let path = directory
            .path()
            .join(path.strip_prefix(other_directory.path()).unwrap());
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, bytes).unwrap();
    }
    let stolen = read_files(directory.path(), ".manifest")
        .into_values()
        .next()
        .unwrap();
    basin.update_table(&mut basin.create_writer("key"));
    assert_readings_match(&basin, &open_reader(&basin, "key"));
    (read_files(directory.path(), ".manifest").keys())
        .for_each(|path| std::fs::write(path, &stolen).unwrap());
    assert!(
        HistoryReader::new(basin.archive.clone(), basin.create_key("key"))
            .reload()
            .unwrap()
            .is_none()
    );
    let report = run_audit(&basin);
    assert!(
        report
            .table_problems
            .iter()
            .any(|it| it.contains("its facts differ from the seals")),
        "{report:#?}"
    );
    assert_audit_passes(&basin);
}

#[test]
fn a_damaged_seal_is_a_stated_gap_until_it_is_repaired() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = Basin::new(directory.path(), 12);
    basin.has_faults = false;
    (0..4).for_each(|_| basin.advance(48));
    let (path, bytes) = read_files(directory.path(), ".seal")
        .into_iter()
        .nth(1)
        .unwrap();
    std::fs::write(&path, &bytes[..bytes.len() / 2]).unwrap();
    let mut writer = basin.create_writer("key");
    basin.update_table(&mut writer);
    let (reader, registry) = (open_reader(&basin, "key"), &basin.cell.registry);
    let covered_ms = reader
        .list_covered_ranges(registry, METER, &(0..u64::MAX))
        .unwrap();
    assert_eq!(
        covered_ms,
        [
            0..START_MS + DAY_MS,
            START_MS + 2 * DAY_MS..reader.get_closed_until_ms(CELL)
        ]
    );
    let days = reader
        .read_daily_volumes((registry, basin.now_ms), &[METER], &(0..u64::MAX))
        .unwrap()
        .rows;
    assert_eq!(
        Vec::from_iter(days.iter().map(|it| it.is_closed)),
        [true, false, false, true]
    );
    let report = run_audit(&basin);
    assert!(
        report.archive_problems.len() == 2 && report.table_problems.is_empty(),
        "{report:#?}"
    );

    std::fs::write(&path, &bytes).unwrap();
    basin.update_table(&mut writer);
    assert_readings_match(&basin, &open_reader(&basin, "key"));
    assert_audit_passes(&basin);
    std::fs::write(&path, "damaged").unwrap();
    let report = run_audit(&basin);
    assert!(
        report.archive_problems.len() == 2 && report.rebuilt.is_none(),
        "{report:#?}"
    );
}

#[test]
fn an_audit_that_builds_the_table_reports_the_time_without_evidence() {
    let directory = tempfile::tempdir().unwrap();
    let basin = create_basin(directory.path(), 8);
    let mut seals = read_files(directory.path(), ".seal").into_keys();
    std::fs::remove_file(seals.nth(1).unwrap()).unwrap();
    let (first, second) = (run_audit(&basin), run_audit(&basin));
    assert_eq!((first.rebuilt, second.rebuilt), (Some(Ok(0)), None));
    assert_eq!(first.archive_problems, second.archive_problems);
    assert!(first.archive_problems[0].contains("lacks valid evidence"));
}

#[test]
fn an_audit_rebuilds_nothing_without_a_declaration_or_a_checkpoint_that_the_snapshot_has() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = create_basin(directory.path(), 8);
    let declaration = basin.declare(Subject::Sensors(vec![METER]), START_MS + DAY_MS);
    basin.update_table(&mut basin.create_writer("key"));
    let table = read_files(directory.path(), "/history/");
    for pattern in [
        &format!("{}.record", hex::encode(declaration.id())),
        ".checkpoint",
    ] {
        let (path, bytes) = read_files(directory.path(), pattern).pop_first().unwrap();
        std::fs::remove_file(&path).unwrap();
        let report = run_audit(&basin);
        assert!(
            report
                .archive_problems
                .iter()
                .any(|it| it.ends_with("is missing")),
            "{report:#?}"
        );
        assert!(read_files(directory.path(), "/history/") == table);
        std::fs::write(path, bytes).unwrap();
        assert_audit_passes(&basin);
    }
}

#[test]
fn a_writer_completes_the_logs_of_an_archive_that_was_copied_live() {
    let directory = tempfile::tempdir().unwrap();
    let mut basin = create_basin(directory.path(), 8);
    for _ in 0..3 {
        basin.advance(48);
        basin.update_table(&mut basin.create_writer("key"));
    }
    let pattern = "/facts/_delta_log/00000000000000000001.json";
    let (path, bytes) = read_files(directory.path(), pattern).pop_first().unwrap();
    std::fs::remove_file(&path).unwrap();
    basin.update_table(&mut basin.create_writer("key"));
    assert_eq!(std::fs::read(path).ok(), Some(bytes));
}

#[test]
fn a_lost_checkpoint_hides_no_damaged_seal_and_a_month_checkpoint_stands_for_it() {
    let directory = tempfile::tempdir().unwrap();
    let basin = create_basin(directory.path(), 8);
    basin.update_table(&mut basin.create_writer("key"));
    let find_file = |pattern| read_files(directory.path(), pattern).pop_first().unwrap().0;
    std::fs::remove_file(find_file(".checkpoint")).unwrap();
    std::fs::write(find_file(".seal"), "damaged").unwrap();
    let problems = run_audit(&basin).archive_problems;
    assert!(
        problems.iter().any(|it| it.starts_with("the seal")),
        "{problems:?}"
    );
    let is_missing = |problem: &String| problem.ends_with("is missing");
    assert!(problems.iter().any(is_missing), "{problems:?}");
    let id = CheckpointId {
        first_ms: 0,
        last_ms: basin.covered_ms,
        seal_root: CheckpointId::MONTH_ROOT,
        as_of_ms: basin.now_ms,
    };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .build()
        .unwrap();
    (runtime.block_on(basin.archive.save_month_checkpoint(CELL, id, &[]))).unwrap();
    let problems = run_audit(&basin).archive_problems;
    assert!(!problems.iter().any(is_missing), "{problems:?}");
}

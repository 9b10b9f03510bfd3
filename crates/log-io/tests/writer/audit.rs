//! The audit, on the logs of an owner whose cosigners sign anything.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use pastnet_archive::LogReader;
use pastnet_log::test_support::MemoryLog;
use pastnet_log::{Entry, HEAD_PATH, NumberSet, RecordEntry};
use pastnet_log_io::{AuditReport, AuditState, Mirror, audit_log};
use pastnet_protocol::SensorId;

use crate::support::*;

const DAY_MS: u64 = 86_400_000;

fn append_seals(log: &mut MemoryLog, numbers: std::ops::Range<u64>) {
    log.append(
        &Vec::from_iter(numbers.map(|it| create_entry(NOW_MS + it))),
        NOW_MS,
    );
}

fn open_log(log: &MemoryLog, process: &Process) -> LogReader {
    process.open(&Arc::new(Mutex::new(log.files.clone())))
}

async fn audit(log: &LogReader, state: Option<&AuditState>, now_ms: u64) -> Result<AuditReport> {
    let sensors = BTreeSet::from([SensorId(5)]);
    audit_log(log, Some(&create_policy()), state, &sensors, false, now_ms).await
}

async fn get_failure(log: &MemoryLog, state: Option<&AuditState>, now_ms: u64) -> String {
    let result = audit(&open_log(log, &Process::default()), state, now_ms).await;
    format!("{:#}", result.unwrap_err())
}

#[tokio::test]
async fn a_fork_a_rollback_and_a_stale_log_fail() {
    let mut log = create_keys();
    append_seals(&mut log, 0..100);
    let earlier = log.clone();
    append_seals(&mut log, 100..300);
    let report = audit(&open_log(&log, &Process::default()), None, NOW_MS).await;
    let state = Some(report.unwrap().state);
    assert!(
        get_failure(&earlier, state.as_ref(), NOW_MS)
            .await
            .starts_with("ROLLBACK")
    );
    for end in [1200, 1201, 2000] {
        let mut fork = earlier.clone();
        append_seals(&mut fork, 1000..end);
        assert!(
            get_failure(&fork, state.as_ref(), NOW_MS)
                .await
                .starts_with("FORK")
        );
    }
    assert!(
        get_failure(&log, state.as_ref(), NOW_MS + DAY_MS + 1)
            .await
            .contains("stale")
    );

    // New entries without cosignatures do not make the log current.
    let cosigners = log.cosigners.split_off(2);
    log.append(&[create_entry(NOW_MS)], NOW_MS + 2 * DAY_MS);
    assert!(
        get_failure(&log, state.as_ref(), NOW_MS + 2 * DAY_MS)
            .await
            .contains("stale")
    );
    log.cosigners.extend(cosigners);
    log.append(&[], NOW_MS + 2 * DAY_MS);
    let reader = open_log(&log, &Process::default());
    let report = audit(&reader, state.as_ref(), NOW_MS + 2 * DAY_MS)
        .await
        .unwrap();
    assert_eq!(
        (report.previous_size, report.head.get_size()),
        (Some(300), 301)
    );
}

#[tokio::test]
async fn an_altered_or_missing_file_fails() {
    let mut log = create_keys();
    append_seals(&mut log, 0..600);
    let paths = log
        .files
        .keys()
        .filter(|it| !it.starts_with("heads") && *it != "key");
    for path in paths {
        let mut altered = log.clone();
        altered.files.get_mut(path).unwrap()[4] ^= 1;
        get_failure(&altered, None, NOW_MS).await;
        altered.files.remove(path);
        get_failure(&altered, None, NOW_MS).await;
    }
}

#[tokio::test]
async fn an_update_reads_only_the_new_part() {
    let mut log = create_keys();
    append_seals(&mut log, 0..70_000);
    let state = audit(&open_log(&log, &Process::default()), None, NOW_MS)
        .await
        .unwrap()
        .state;
    append_seals(&mut log, 70_000..71_000);
    let process = Process::default();
    audit(&open_log(&log, &process), Some(&state), NOW_MS)
        .await
        .unwrap();
    assert!(process.0.lock().unwrap().call_count < 30);
}

fn create_record(id: u8, kind: &str, sensors: &[u32], homes: &[u32], parents: &[u8]) -> Entry {
    Entry::Record(RecordEntry {
        id: [id; 32],
        kind: kind.into(),
        effect: String::new(),
        issued_at_ms: 0,
        from_ms: 0,
        to_ms: u64::MAX,
        cell: None,
        station: None,
        sensors: NumberSet::from_iter(sensors.iter().copied()),
        homes: NumberSet::from_iter(homes.iter().copied()),
        references: Vec::from_iter(parents.iter().map(|id| [*id; 32])),
    })
}

#[tokio::test]
async fn each_new_record_and_late_seal_of_the_sensors_is_reported_once() {
    let mut log = create_keys();
    let batches = [
        vec![
            create_record(1, "declaration", &[5], &[], &[]),
            create_record(2, "declaration", &[6], &[], &[]),
            create_record(3, "site_link", &[5], &[9], &[]),
        ],
        vec![
            create_record(4, "withdrawal", &[], &[], &[1]),
            create_record(5, "withdrawal", &[], &[], &[2]),
            create_record(6, "site_series", &[9], &[], &[]),
            create_record(7, "declaration", &[9], &[], &[]),
            create_entry(NOW_MS - 9 * DAY_MS),
            create_entry(NOW_MS - 7 * DAY_MS),
        ],
        vec![],
    ];
    let expected = [
        (vec![1, 3], vec![]),
        (vec![4, 6], vec![7]),
        (vec![], vec![]),
    ];
    let mut state = None;
    for (step, (entries, expected)) in (0..).zip(batches.iter().zip(expected)) {
        let time_ms = NOW_MS + step * 10_000;
        log.append(entries, time_ms);
        log.append(&[], time_ms + 5000);
        let reader = open_log(&log, &Process::default());
        let report = audit(&reader, state.as_ref(), time_ms).await.unwrap();
        let records = Vec::from_iter(report.records.iter().filter(|it| it.is_new));
        let ids = Vec::from_iter(records.iter().map(|it| it.entry.id[0]));
        assert_eq!(
            (ids, Vec::from_iter(report.late_seals.iter().map(|it| it.0))),
            expected
        );
        assert!(
            records
                .iter()
                .all(|it| it.cosigned_by_ms == Some(time_ms + 999))
        );
        state = Some(report.state);
    }
}

#[tokio::test]
async fn a_mirror_directory_follows_the_log_and_refuses_a_fork() {
    let (mut log, directory) = (create_keys(), tempfile::tempdir().unwrap());
    let mirror = Mirror::open(directory.path()).unwrap();
    let update = async |log: &MemoryLog, is_repair| {
        let (source, head) = (
            open_log(log, &Process::default()),
            log.heads.last().unwrap(),
        );
        (mirror.update(
            &source,
            head,
            log.get_size(),
            log.key.get_verifier_key(),
            is_repair,
        ))
        .await
    };
    let mut fork = log.clone();
    append_seals(&mut fork, 1..1000);
    for end in [10, 20, 300] {
        let start = log.get_size();
        append_seals(&mut log, start..end);
        update(&log, false).await.unwrap();
    }
    assert!(update(&fork, false).await.is_err() && update(&fork, true).await.is_err());
    audit(mirror.get_log(), None, NOW_MS).await.unwrap();
    for path in [HEAD_PATH, "heads/000", "heads/001"] {
        assert_eq!(
            std::fs::read(directory.path().join(path)).unwrap(),
            log.files[path]
        );
    }
    assert!(!directory.path().join("tile/entries/000.p").exists());
}

#[tokio::test]
async fn the_delay_of_older_seals_counts_from_the_start_of_the_policy() {
    for (start_ms, late_count) in [(NOW_MS, 0), (NOW_MS - 9 * DAY_MS, 1)] {
        let (mut log, mut policy, mut state) = (create_keys(), create_policy(), None);
        policy.start_ms = Some(start_ms);
        let (sensors, mut late_counts) = (BTreeSet::from([SensorId(5)]), Vec::new());
        for age_days in [20, 30] {
            log.append(&[create_entry(NOW_MS - age_days * DAY_MS)], NOW_MS);
            let reader = open_log(&log, &Process::default());
            let audit = audit_log(
                &reader,
                Some(&policy),
                state.as_ref(),
                &sensors,
                false,
                NOW_MS,
            );
            let report = audit.await.unwrap();
            late_counts.push(report.late_seals.len());
            state = Some(report.state);
        }
        assert_eq!(late_counts, [0, late_count]);
    }
}

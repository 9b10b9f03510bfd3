//! The log and the atomic file operations under crashes, failed calls and corruption.

use std::io;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use pastnet_storage::{FileSystem, Location, Log, MemoryFileSystem, OsFileSystem, PowerLoss};
use proptest::prelude::*;

type Opened = (Log, bool, Vec<Vec<u8>>);

fn open_log(file_system: &(impl FileSystem + Clone + 'static)) -> io::Result<Opened> {
    let mut replayed: Vec<(Location, Vec<u8>)> = Vec::new();
    let (log, recovery) = Log::open(Arc::new(file_system.clone()), "log", |location, record| {
        replayed.push((location, record.to_vec()));
    })?;
    for (location, record) in &replayed {
        assert_eq!(&log.read(*location)?, record);
    }
    let records = replayed.into_iter().map(|(_, record)| record).collect();
    Ok((log, recovery.is_damaged, records))
}

fn create_record(sequence: u64) -> Vec<u8> {
    sequence
        .to_le_bytes()
        .repeat(1 + (sequence as usize * 37) % 150)
}

/// The sequence numbers below which the workload has committed, and may have removed, records.
#[derive(Default)]
struct Progress {
    committed: u64,
    removable: u64,
}

fn run_workload(file_system: &MemoryFileSystem, progress: &mut Progress) -> io::Result<()> {
    let (mut log, _, _) = open_log(file_system)?;
    progress.committed = log.sequence();
    for round in 0..6 {
        let first_sequence = log.sequence();
        let file_number = if round % 2 == 1 {
            Some(log.rotate()?)
        } else {
            None
        };
        for _ in 0..3 {
            log.append(&create_record(log.sequence()));
        }
        log.commit()?;
        progress.committed = log.sequence();
        if let Some(file_number) = file_number.filter(|_| round == 3) {
            progress.removable = first_sequence;
            log.remove_files_before(file_number)?;
        }
    }
    Ok(())
}

fn check_recovery(file_system: &MemoryFileSystem, progress: &mut Progress) {
    let (log, is_damaged, records) = open_log(file_system).unwrap();
    assert!(!is_damaged);
    assert!(log.sequence() >= progress.committed);
    let first_sequence = log.sequence() - records.len() as u64;
    assert!(first_sequence <= progress.removable);
    assert!(
        records
            .into_iter()
            .eq((first_sequence..log.sequence()).map(create_record))
    );
    progress.committed = log.sequence();
}

#[test]
fn committed_records_survive_a_failure_of_each_call() {
    let reference = MemoryFileSystem::new(0);
    run_workload(&reference, &mut Progress::default()).unwrap();
    for call in 0..reference.get_call_count() {
        for seed in 0..24 {
            let (file_system, mut progress) = (MemoryFileSystem::new(seed), Progress::default());
            file_system.fail_call(call);
            assert!(run_workload(&file_system, &mut progress).is_err());
            if seed % 3 != 0 {
                file_system.lose_power(PowerLoss::Tear);
            }
            // The second run also fails, in recovery or after it.
            file_system.fail_calls_after(seed);
            assert!(run_workload(&file_system, &mut progress).is_err());
            file_system.clear_faults();
            check_recovery(&file_system, &mut progress);
            file_system.lose_power(PowerLoss::DropUnsynced);
            check_recovery(&file_system, &mut progress);
            run_workload(&file_system, &mut progress).unwrap();
            file_system.lose_power(PowerLoss::Tear);
            check_recovery(&file_system, &mut progress);
        }
    }
}

#[test]
fn ignored_syncs_lose_records() {
    let file_system = MemoryFileSystem::new(0);
    file_system.set_ignores_sync(true);
    run_workload(&file_system, &mut Progress::default()).unwrap();
    file_system.lose_power(PowerLoss::DropUnsynced);
    assert!(open_log(&file_system).unwrap().2.is_empty());
}

#[test]
fn full_disk_fails_the_commit_and_all_later_ones() {
    let file_system = MemoryFileSystem::new(0);
    let (mut log, _, _) = open_log(&file_system).unwrap();
    file_system.set_capacity(Some(1000));
    log.append(&[1; 2000]);
    assert_eq!(log.commit().unwrap_err().kind(), io::ErrorKind::StorageFull);
    file_system.clear_faults();
    assert!(log.commit().is_err());
    let (_, is_damaged, records) = open_log(&file_system).unwrap();
    assert!(!is_damaged && records.is_empty());
}

#[test]
fn each_corrupt_byte_loses_at_most_one_record_and_is_reported() {
    let file_system = MemoryFileSystem::new(1);
    let (mut log, _, _) = open_log(&file_system).unwrap();
    for value in 0..6 {
        log.append(&[value; 9]);
        match value {
            2 => drop(log.rotate().unwrap()),
            0 | 4 | 5 => log.commit().unwrap(),
            _ => {}
        }
    }
    let snapshot = file_system.take_snapshot();
    for (name, length) in file_system.list_all_files() {
        for offset in 0..length.min(200) {
            file_system.restore_snapshot(&snapshot);
            assert!(file_system.corrupt_byte(&name, offset));
            let (log, is_damaged, records) = open_log(&file_system).unwrap();
            assert_eq!(log.sequence(), 6);
            assert_eq!(
                records.len(),
                if is_damaged && name != "log/manifest" {
                    5
                } else {
                    6
                }
            );
            assert!(records.iter().all(|record| *record == [record[0]; 9]));
        }
    }
}

#[test]
fn missing_file_is_reported_until_pruned() {
    for missing_index in 0..3 {
        let file_system = MemoryFileSystem::new(2);
        run_workload(&file_system, &mut Progress::default()).unwrap();
        open_log(&file_system).unwrap().0.rotate().unwrap();
        file_system
            .remove(&file_system.list_all_files()[missing_index].0)
            .unwrap();
        assert!(open_log(&file_system).unwrap().1);
        let (mut log, is_damaged, _) = open_log(&file_system).unwrap();
        assert!(is_damaged);
        let file_number = log.rotate().unwrap();
        log.remove_files_before(file_number).unwrap();
        assert!(!open_log(&file_system).unwrap().1);
    }
}

#[test]
fn replacement_is_atomic_at_each_call() {
    for (call, seed) in (0..10).flat_map(|call| (0..16).map(move |seed| (call, seed))) {
        let file_system = MemoryFileSystem::new(seed);
        file_system.replace_file("key", &[1; 2000]).unwrap();
        file_system.fail_calls_after(call);
        let is_replaced = file_system.replace_secret_file("key", &[2; 3000]).is_ok();
        file_system.lose_power(PowerLoss::Tear);
        file_system.clear_faults();
        let contents = file_system.read_file("key").unwrap().unwrap();
        assert!(contents == [2; 3000] || (!is_replaced && contents == [1; 2000]));
    }
}

#[test]
fn disk_files_are_private_and_replaced_secrets_are_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let file_system = OsFileSystem::open(directory.path().join("root")).unwrap();
    file_system.replace_file("keys/signer", b"old").unwrap();
    let old_file = file_system.open_file("keys/signer").unwrap().unwrap();
    file_system
        .replace_secret_file("keys/signer", b"new")
        .unwrap();
    assert_eq!(old_file.read_range(0, 3).unwrap(), [0; 3]);
    assert_eq!(
        file_system.read_file("keys/signer").unwrap().unwrap(),
        b"new"
    );
    for (name, expected_mode) in [("", 0o700), ("keys", 0o700), ("keys/signer", 0o600)] {
        let metadata = std::fs::metadata(file_system.path().join(name)).unwrap();
        assert_eq!(metadata.permissions().mode() & 0o777, expected_mode);
    }

    let (mut log, _, _) = open_log(&file_system).unwrap();
    let expected = vec![vec![], vec![7; 3 << 20], vec![8]];
    for record in &expected {
        let location = log.append(record);
        assert_eq!(&log.read(location).unwrap(), record);
        log.commit().unwrap();
    }
    assert!(open_log(&file_system).unwrap().2 == expected);
}

proptest! {
    #[test]
    fn arbitrary_file_contents_do_not_panic(bytes in prop::collection::vec(0u8..3, 0..200)) {
        let file_system = MemoryFileSystem::new(0);
        file_system.replace_file("log/00000001-0000000000000000-00000000.log1", &bytes).unwrap();
        let (mut log, _, mut expected) = open_log(&file_system).unwrap();
        log.append(b"record");
        log.commit().unwrap();
        expected.push(b"record".to_vec());
        prop_assert_eq!(open_log(&file_system).unwrap().2, expected);
    }
}

#[test]
fn unreadable_sector_loses_only_its_page_and_the_file_is_kept_unchanged() {
    for offset in [0, 10_000, 20_300] {
        let file_system = MemoryFileSystem::new(3);
        let (mut log, _, _) = open_log(&file_system).unwrap();
        for value in 0..20 {
            log.append(&[value; 1000]);
            log.commit().unwrap();
        }
        let (name, _) = file_system.list_all_files().remove(0);
        file_system.set_bad_sector(&name, Some(offset));
        let (mut log, is_damaged, records) = open_log(&file_system).unwrap();
        assert!(is_damaged && (15..20).contains(&records.len()), "{offset}");
        let location = log.append(&[99; 1000]);
        log.commit().unwrap();
        assert_eq!(log.read(location).unwrap(), [99; 1000]);
        file_system.clear_faults();
        assert_eq!(open_log(&file_system).unwrap().2.len(), 21);
    }
}

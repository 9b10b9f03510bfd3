//! Recovery of a log whose files were overwritten or truncated.

#![no_main]

use std::sync::Arc;

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use pastnet_storage::{FileSystem, Log, MemoryFileSystem};

#[derive(Arbitrary, Debug)]
struct Damage {
    file_position: u8,
    offset: u16,
    bytes: Vec<u8>,
    truncates: bool,
}

fn open_log(file_system: &MemoryFileSystem) -> std::io::Result<(Log, Vec<Vec<u8>>)> {
    let mut records = Vec::new();
    let (log, _) = Log::open(Arc::new(file_system.clone()), "log", |_, record| {
        records.push(record.to_vec())
    })?;
    Ok((log, records))
}

// Each record is followed by a rotation if its flag is set, and by a commit otherwise.
fuzz_target!(|input: (Vec<Damage>, Vec<(Vec<u8>, bool)>)| {
    let (damages, records) = input;
    let file_system = MemoryFileSystem::new(0);
    let (mut log, _) = open_log(&file_system).unwrap();
    for (record, rotates) in records.iter().take(16) {
        log.append(record);
        if *rotates {
            log.rotate().map(drop)
        } else {
            log.commit()
        }
        .unwrap();
    }
    let files = file_system.list_all_files();
    for damage in damages.iter().filter(|_| !files.is_empty()) {
        let (name, _) = &files[usize::from(damage.file_position) % files.len()];
        let file = file_system.open_file(name).unwrap().unwrap();
        file.write_at(damage.offset.into(), &damage.bytes).unwrap();
        if damage.truncates {
            file.set_length(damage.offset.into()).unwrap();
        }
    }
    let Ok((mut log, mut recovered)) = open_log(&file_system) else {
        return;
    };
    recovered.push(b"after recovery".to_vec());
    log.append(b"after recovery");
    log.commit().unwrap();
    assert_eq!(open_log(&file_system).unwrap().1, recovered);
});

//! The deployment's append-only copy of the registry: one record per line. Bytes after the last
//! newline are a torn append; readers ignore them and the next append removes them.

mod index;
mod loader;

use std::collections::{BTreeSet, HashSet};
use std::fs::{File, OpenOptions};
use std::io::Read;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result};
use pastnet_evidence::{Record, decode_records, encode_records};
use pastnet_storage::{FileSystem, OsFileSystem};

use crate::outbox::exclude_records;
use index::{FileStamp, IndexFile, RegistryIndex};
pub(crate) use loader::{NameSelection, QueuedRecords, load_registry};

pub(crate) const REGISTRY_FILE: &str = "registry";

pub(crate) fn read_records(path: &Path) -> Result<Vec<Record>> {
    let read = || -> Result<_> {
        let mut file = File::open(path)?;
        file.lock_shared()?;
        Ok(decode_records(&read_complete_lines(&mut file)?)?)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// Durably appends those of the encoded records that the file lacks. Concurrent calls are safe.
pub(crate) fn append_records(path: &Path, bytes: &[u8]) -> Result<()> {
    let append = || -> Result<()> {
        let mut file = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(path)?;
        file.lock()?;
        let stamp = FileStamp::read(&file)?;
        if let Some(index_file) = IndexFile::open(path)
            && let Some(mut index) = index_file.load().filter(|index| index.stamp == stamp)
        {
            append_indexed_lines(&file, &mut index, bytes)?;
            index_file.save(&index);
            return Ok(());
        }
        let stored = read_complete_lines(&mut file)?;
        write_tail(
            &file,
            stored.len() as u64,
            &remove_stored_lines(bytes, &stored),
        )
    };
    append().with_context(|| format!("cannot append to {}", path.display()))
}

/// Reads only the scopes of the encoded records `bytes`, and keeps `index` current.
fn append_indexed_lines(file: &File, index: &mut RegistryIndex, bytes: &[u8]) -> Result<()> {
    let mut stored = Vec::new();
    for scope in BTreeSet::from_iter(decode_records(bytes)?.iter().map(Record::scope)) {
        if let Some(scope_index) = index.scopes.get(&scope) {
            stored.append(&mut scope_index.read_lines(file)?);
        }
    }
    let new_lines = remove_stored_lines(bytes, &stored);
    write_tail(file, index.length, &new_lines)?;
    index.add_lines(split_lines(&new_lines), &decode_records(&new_lines)?);
    index.stamp = FileStamp::read(file)?;
    Ok(())
}

fn remove_stored_lines(bytes: &[u8], stored: &[u8]) -> Vec<u8> {
    let stored_lines: HashSet<&[u8]> = split_lines(stored).collect();
    let new_lines = split_lines(bytes).filter(|line| !stored_lines.contains(line));
    new_lines.collect::<Vec<_>>().concat()
}

/// Durably replaces all of `file` from `offset` on with `bytes`.
fn write_tail(file: &File, offset: u64, bytes: &[u8]) -> Result<()> {
    file.set_len(offset)?;
    file.write_all_at(bytes, offset)?;
    Ok(file.sync_all()?)
}

/// Iterates over the complete lines, each with its newline.
fn split_lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ends = memchr::memchr_iter(b'\n', bytes).map(|index| index + 1);
    ends.scan(0, |start, end| {
        Some(&bytes[std::mem::replace(start, end)..end])
    })
}

/// Durably removes `records`, which no station is known to hold, and the records that depend on them.
pub(crate) fn remove_records(directory: &Path, records: &[Record]) -> Result<()> {
    let remove = || -> Result<()> {
        let mut file = File::open(directory.join(REGISTRY_FILE))?;
        file.lock()?;
        let mut remaining = decode_records(&read_complete_lines(&mut file)?)?;
        exclude_records(&mut remaining, records);
        Ok(OsFileSystem::open(directory)?
            .replace_file(REGISTRY_FILE, &encode_records(&remaining))?)
    };
    remove().with_context(|| format!("cannot rewrite the registry in {}", directory.display()))
}

fn read_complete_lines(file: &mut File) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    bytes.truncate(
        bytes
            .iter()
            .rposition(|byte| *byte == b'\n')
            .map_or(0, |index| index + 1),
    );
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn append_removes_a_torn_line_and_skips_stored_lines() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(REGISTRY_FILE);
        std::fs::write(&path, "first\nincomplete line").unwrap();
        append_records(&path, b"first\nsecond\n").unwrap();
        assert_eq!(std::fs::read_to_string(path).unwrap(), "first\nsecond\n");
    }
}

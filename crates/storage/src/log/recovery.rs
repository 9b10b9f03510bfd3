//! Opening a log: replay, and the distinction between a torn tail and damage.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use super::format::{self, EntryReader, FileName, LogEntry, MANIFEST_NAME};
use super::{Location, Log, LogFile, Recovery, create_log_file};
use crate::file_system::{FileSystem, join_path};

/// The result of replaying one file.
struct FileScan {
    end_sequence: u64,
    /// The offset of the last commit marker, or 0. Later bytes are not known to be durable.
    marker_offset: u32,
    is_damaged: bool,
    has_unreadable_page: bool,
}

/// Replays the readable records of `file` and sets its length.
fn replay_file(
    file: &mut LogFile,
    is_last: bool,
    replay: &mut impl FnMut(Location, &[u8]),
) -> io::Result<FileScan> {
    let file_length = file.file.get_length()?.min(u32::MAX.into()) as usize;
    let mut reader = EntryReader::new(&*file.file, file.name.salt, file_length);
    let end_sequence = file.name.first_sequence;
    let mut scan = FileScan {
        end_sequence,
        marker_offset: 0,
        is_damaged: false,
        has_unreadable_page: false,
    };
    let mut offset = 0;
    loop {
        let Some(entry) = reader.read_entry(offset) else {
            // Sectors of an interrupted commit persist in any order, so only a later marker or
            // a later file proves that the bytes at `offset` were once durable.
            let is_torn_tail = is_last && reader.find_entry(offset, true).is_none();
            match reader.find_entry(offset, false) {
                Some(next_offset) if !is_torn_tail => offset = next_offset,
                _ => break,
            }
            continue;
        };
        match entry {
            LogEntry::Record(record) => {
                let (file_number, length) = (file.name.number, record.len() as u32);
                replay(
                    Location {
                        file_number,
                        offset: offset as u32,
                        length,
                    },
                    record,
                );
                scan.end_sequence += 1;
            }
            LogEntry::Marker { sequence } => {
                scan.is_damaged |= sequence != scan.end_sequence;
                scan.end_sequence = sequence;
                scan.marker_offset = offset as u32;
            }
        }
        offset += entry.get_size();
    }
    scan.has_unreadable_page = reader.has_unreadable_page;
    file.length = offset as u32;
    Ok(scan)
}

impl Log {
    /// Opens or creates the log in `directory` and calls `replay` for every readable record, in
    /// order. All replayed records are durable when this returns.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        directory: &str,
        mut replay: impl FnMut(Location, &[u8]),
    ) -> io::Result<(Self, Recovery)> {
        let mut names = Vec::new();
        for name in file_system.list(directory)? {
            names.extend(FileName::parse(&name)?);
        }
        if !names.is_empty() {
            // A crashed process may have left directory changes that are visible but not durable.
            file_system.sync_directory(directory)?;
        }
        let manifest_bytes = file_system.read_file(&join_path(directory, MANIFEST_NAME))?;
        let manifest = manifest_bytes.as_deref().and_then(format::decode_manifest);
        // Without a manifest, file 1 is expected, so a log that was pruned counts as damaged.
        let (first_number, last_number) = manifest.unwrap_or((1, 0));

        let mut files = BTreeMap::new();
        let mut last_scan: Option<FileScan> = None;
        let mut is_damaged = manifest_bytes.is_some() && manifest.is_none();
        let mut next_number = first_number;
        for (index, &name) in names.iter().enumerate() {
            let path = join_path(directory, &name.to_string());
            if name.number < first_number {
                file_system.remove(&path)?;
            } else if let Some(file) = file_system.open_file(&path)? {
                is_damaged |= name.number != next_number
                    || last_scan.is_some_and(|scan| scan.end_sequence != name.first_sequence);
                let mut file = LogFile {
                    name,
                    file,
                    length: 0,
                };
                let scan = replay_file(&mut file, index + 1 == names.len(), &mut replay)?;
                is_damaged |= scan.is_damaged || scan.has_unreadable_page;
                last_scan = Some(scan);
                next_number = name.number + 1;
                files.insert(name.number, file);
            }
        }
        let is_last_file_missing = next_number <= last_number;
        is_damaged |= is_last_file_missing;

        let sequence = last_scan.as_ref().map_or(0, |scan| scan.end_sequence);
        // Such a file is neither continued nor truncated, because the read error may be temporary.
        let is_last_file_unreadable =
            (last_scan.as_ref()).is_some_and(|scan| scan.has_unreadable_page);
        if let (Some(file), Some(scan)) = (files.values().next_back(), &last_scan)
            && !is_last_file_unreadable
        {
            // After a failed fsync the page cache can hold bytes that the disk lacks: rewrite them.
            let offset = u64::from(scan.marker_offset);
            let tail = file
                .file
                .read_range(offset, (file.length - scan.marker_offset) as usize)?;
            file.file.write_at(offset, &tail)?;
            file.file.set_length(file.length.into())?;
            file.file.sync()?;
        }
        let last_file = if is_last_file_missing || is_last_file_unreadable {
            None
        } else {
            files.pop_last()
        };
        let active = match last_file {
            Some((_, file)) => file,
            None => create_log_file(
                &*file_system,
                directory,
                next_number.max(last_number + 1),
                sequence,
            )?,
        };
        let mut log = Self {
            file_system,
            directory: directory.to_owned(),
            closed_files: files,
            active,
            first_number,
            allocated_length: 0,
            mean_commit_bytes: 0,
            buffer: Vec::new(),
            sequence,
            has_failed: false,
        };
        log.write_marker()?;
        if manifest != Some((first_number, log.file_number())) {
            log.write_manifest()?;
        }
        if is_damaged {
            tracing::warn!(
                directory,
                "log is damaged: committed records are corrupt or missing"
            );
        }
        Ok((log, Recovery { is_damaged }))
    }
}

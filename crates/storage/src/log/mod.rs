//! The checksummed write-ahead log, with group commit.

mod format;
mod recovery;
mod scan;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use crate::file_system::{File, FileSystem, create_data_error, join_path};
use format::{FileName, HEADER_BYTES, LogEntry, MANIFEST_NAME, MARKER_BYTES};

/// What a record takes in a file besides its own bytes.
pub const RECORD_HEADER_BYTES: usize = HEADER_BYTES;
/// A commit that leaves the file longer than this starts a new file.
const ROTATION_BYTES: u32 = 256 << 20;
/// Small commits overwrite zeros written earlier, so that their sync writes no metadata. The
/// preallocation doubles with the file, within these bounds.
const MIN_PREALLOCATION_BYTES: u32 = 8 << 10;
const MAX_PREALLOCATION_BYTES: u32 = 256 << 10;
const PAGE_BYTES: usize = 4096;
/// Commits with a larger mean size append, because preallocation would double the bytes written.
const MAX_PREALLOCATED_COMMIT_BYTES: usize = 16 << 10;
const MIN_BUFFER_CAPACITY: usize = 64 << 10;

/// The file and offset of a record. Locations are ordered as their records were appended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Location {
    file_number: u32,
    offset: u32,
    length: u32,
}

impl Location {
    /// Returns the number of the file that holds the record.
    pub fn file_number(&self) -> u32 {
        self.file_number
    }

    /// Returns the length of the record in bytes.
    pub fn length(&self) -> u32 {
        self.length
    }

    /// Returns the length of the record with its header.
    pub fn get_disk_bytes(&self) -> u64 {
        HEADER_BYTES as u64 + u64::from(self.length)
    }
}

/// What [`Log::open`] found.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Recovery {
    /// Committed records are corrupt or missing. This is reported on every open until the
    /// affected files are removed. A torn, uncommitted tail is not damage.
    pub is_damaged: bool,
}

struct LogFile {
    name: FileName,
    file: Box<dyn File>,
    /// The end of the entries written to the file.
    length: u32,
}

/// An append-only sequence of records in numbered files.
///
/// After any failed write the log refuses further commits: reopen it.
pub struct Log {
    file_system: Arc<dyn FileSystem>,
    directory: String,
    closed_files: BTreeMap<u32, LogFile>,
    active: LogFile,
    /// The lowest file number that has not been removed on purpose.
    first_number: u32,
    allocated_length: u32,
    /// A moving average over about 8 commits.
    mean_commit_bytes: usize,
    /// Encoded records that follow `active.length`.
    buffer: Vec<u8>,
    sequence: u64,
    has_failed: bool,
}

impl Log {
    /// Buffers `record`, which is durable after the next [`commit`](Self::commit).
    /// At most 3 GiB may be appended between commits.
    pub fn append(&mut self, record: &[u8]) -> Location {
        let offset = self.active.length + self.buffer.len() as u32;
        LogEntry::Record(record).encode(self.active.name.salt, offset, &mut self.buffer);
        self.sequence += 1;
        Location {
            file_number: self.active.name.number,
            offset,
            length: record.len() as u32,
        }
    }

    /// Returns whether records were appended since the last commit.
    pub fn is_dirty(&self) -> bool {
        !self.buffer.is_empty()
    }

    /// Returns the size of the records appended since the last commit.
    pub fn uncommitted_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Makes all appended records durable with one sync, or none if there are no such records.
    pub fn commit(&mut self) -> io::Result<()> {
        self.run_write(|log| {
            log.write_buffer()?;
            if log.active.length > ROTATION_BYTES {
                log.start_next_file()?;
            }
            Ok(())
        })
    }

    /// Returns a record, committed or not. Fails with `InvalidData` if it is corrupt and with
    /// `NotFound` if its file was removed.
    pub fn read(&self, location: Location) -> io::Result<Vec<u8>> {
        let Location {
            file_number,
            offset,
            length,
        } = location;
        let is_active = file_number == self.active.name.number;
        let file = if is_active {
            Some(&self.active)
        } else {
            self.closed_files.get(&file_number)
        };
        let file = file.ok_or_else(|| {
            io::Error::new(
                io::ErrorKind::NotFound,
                format!("log file {file_number} was removed"),
            )
        })?;
        let size = HEADER_BYTES + length as usize;
        let mut bytes = if is_active && offset >= file.length {
            let start = (offset - file.length) as usize;
            self.buffer
                .get(start..start + size)
                .unwrap_or_default()
                .to_vec()
        } else {
            file.file.read_range(offset.into(), size)?
        };
        if LogEntry::decode(file.name.salt, offset, &bytes).is_none() {
            let message = format!(
                "corrupt record at offset {offset} of log file {}",
                file.name
            );
            return Err(create_data_error(message));
        }
        bytes.drain(..HEADER_BYTES);
        Ok(bytes)
    }

    /// Returns the number of records ever appended, including uncommitted and removed ones.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// Returns the number of the file that the next record goes to.
    pub fn file_number(&self) -> u32 {
        self.active.name.number
    }

    /// Returns the lowest number of a file that has not been removed.
    pub fn first_file_number(&self) -> u32 {
        self.first_number
    }

    /// Returns the size of the committed entries in the file that the next record goes to.
    pub fn get_active_file_bytes(&self) -> u64 {
        self.active.length.into()
    }

    /// Returns whether `directory` has a log, or what an interrupted [`Self::delete`] left of one.
    pub fn exists(file_system: &dyn FileSystem, directory: &str) -> io::Result<bool> {
        Ok(!list_log_paths(file_system, directory)?.is_empty())
    }

    /// Removes all files of the log. A crash can leave any of them.
    pub fn delete(self) -> io::Result<()> {
        for path in list_log_paths(&*self.file_system, &self.directory)? {
            self.file_system.remove(&path)?;
        }
        self.file_system.sync_directory(&self.directory)
    }

    /// Durably removes the committed record at `location` and all later ones, and so frees their space. The log can
    /// then only be read, truncated further or deleted, and counts as damaged if it is reopened.
    pub fn truncate(&mut self, location: Location) -> io::Result<()> {
        self.has_failed = true;
        let files = self.closed_files.values_mut().chain([&mut self.active]);
        for file in files
            .rev()
            .take_while(|it| it.name.number >= location.file_number)
        {
            file.length = match file.name.number == location.file_number {
                true => location.offset,
                false => 0,
            };
            file.file.set_length(file.length.into())?;
            file.file.sync()?;
        }
        Ok(())
    }

    /// Commits, starts a new file and returns its number.
    pub fn rotate(&mut self) -> io::Result<u32> {
        self.rotate_to_sequence(self.sequence)
    }

    /// Like [`Self::rotate`], and raises the sequence to `sequence`. The skipped records count as
    /// missing until the earlier files are removed.
    pub fn rotate_to_sequence(&mut self, sequence: u64) -> io::Result<u32> {
        self.run_write(|log| {
            log.write_buffer()?;
            log.sequence = log.sequence.max(sequence);
            log.start_next_file()
        })?;
        Ok(self.file_number())
    }

    /// Commits, then atomically removes the files numbered below `file_number`, except the
    /// active one.
    pub fn remove_files_before(&mut self, file_number: u32) -> io::Result<()> {
        self.run_write(|log| {
            log.write_buffer()?;
            let first_number = file_number.min(log.file_number());
            if first_number <= log.first_number {
                return Ok(());
            }
            log.first_number = first_number;
            log.write_manifest()?;
            let retained_files = log.closed_files.split_off(&first_number);
            for file in std::mem::replace(&mut log.closed_files, retained_files).values() {
                log.file_system
                    .remove(&join_path(&log.directory, &file.name.to_string()))?;
            }
            Ok(())
        })
    }

    /// Returns the size of all retained entries, committed or not.
    pub fn size_bytes(&self) -> u64 {
        let files = self.closed_files.values().chain([&self.active]);
        files.map(|file| u64::from(file.length)).sum::<u64>() + self.buffer.len() as u64
    }

    fn run_write(&mut self, write: impl FnOnce(&mut Self) -> io::Result<()>) -> io::Result<()> {
        if self.has_failed {
            return Err(io::Error::other(
                "log is read-only after a failed write; reopen it",
            ));
        }
        write(self).inspect_err(|_| self.has_failed = true)
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let file = &self.active.file;
        let end = self.active.length + self.buffer.len() as u32;
        file.write_at(self.active.length.into(), &self.buffer)?;
        self.mean_commit_bytes = (7 * self.mean_commit_bytes + self.buffer.len()) / 8;
        if end + MARKER_BYTES as u32 > self.allocated_length
            && self.mean_commit_bytes <= MAX_PREALLOCATED_COMMIT_BYTES
        {
            let length = end.clamp(MIN_PREALLOCATION_BYTES, MAX_PREALLOCATION_BYTES);
            // One large write would get one large folio in the page cache, which every commit dirties.
            for offset in (end..end + length).step_by(PAGE_BYTES) {
                let zero_count = PAGE_BYTES.min((end + length - offset) as usize);
                file.write_at(offset.into(), &[0; PAGE_BYTES][..zero_count])?;
            }
            self.allocated_length = end + length;
        }
        file.sync()?;
        self.active.length = end;
        // Keep enough capacity for a similar commit, but release the memory of a burst.
        let capacity = (2 * self.buffer.len().max(self.mean_commit_bytes)).max(MIN_BUFFER_CAPACITY);
        self.buffer.clear();
        if self.buffer.capacity() > 4 * capacity {
            self.buffer.shrink_to(capacity);
        }
        self.write_marker()
    }

    /// Records that everything written so far is synced. The next sync makes this durable.
    fn write_marker(&mut self) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(MARKER_BYTES);
        let marker = LogEntry::Marker {
            sequence: self.sequence,
        };
        marker.encode(self.active.name.salt, self.active.length, &mut bytes);
        self.active
            .file
            .write_at(self.active.length.into(), &bytes)?;
        self.active.length += MARKER_BYTES as u32;
        Ok(())
    }

    fn start_next_file(&mut self) -> io::Result<()> {
        let number = self.file_number() + 1;
        let file = create_log_file(&*self.file_system, &self.directory, number, self.sequence)?;
        let closed_file = std::mem::replace(&mut self.active, file);
        self.closed_files
            .insert(closed_file.name.number, closed_file);
        self.allocated_length = 0;
        self.write_manifest()
    }

    fn write_manifest(&self) -> io::Result<()> {
        let bytes = format::encode_manifest(self.first_number, self.file_number());
        self.file_system
            .replace_file(&join_path(&self.directory, MANIFEST_NAME), &bytes)
    }
}

fn list_log_paths(file_system: &dyn FileSystem, directory: &str) -> io::Result<Vec<String>> {
    let mut paths = Vec::new();
    for name in file_system.list(directory)? {
        if name.starts_with(MANIFEST_NAME) || FileName::parse(&name)?.is_some() {
            paths.push(join_path(directory, &name));
        }
    }
    Ok(paths)
}

fn create_log_file(
    file_system: &dyn FileSystem,
    directory: &str,
    number: u32,
    first_sequence: u64,
) -> io::Result<LogFile> {
    let name = FileName {
        number,
        first_sequence,
        salt: file_system.generate_salt()?,
    };
    let file = file_system.create_file(&join_path(directory, &name.to_string()))?;
    file_system.sync_directory(directory)?;
    Ok(LogFile {
        name,
        file,
        length: 0,
    })
}

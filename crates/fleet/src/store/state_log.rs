//! The states of one worker's sensors in an append-only file with group commit.
//!
//! A file is a version byte followed by records: sensor (32 bits), length (16), a header check
//! (16) and the state. Sensors are saved at least once per key period, so starting a new file
//! every [`ROTATION_INTERVAL`] lets the one before the last be deleted with little copying.

use std::collections::HashSet;
use std::fs::{File, OpenOptions};
use std::io::{BufReader, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pastnet_protocol::SensorId;
use pastnet_sensor::{MAX_STATE_BYTES, Sensor};
use pastnet_storage::{FileSystem, OsFileSystem};
use zeroize::{Zeroize, Zeroizing};

use super::{States, keep_newest};

const VERSION: u8 = 1;
const HEADER_BYTES: usize = 8;
const ROTATION_INTERVAL: Duration = Duration::from_secs(12);
const WRITE_BUFFER_BYTES: usize = 1 << 20;

pub(super) struct StateLog {
    directory: OsFileSystem,
    /// From the oldest file to the current one.
    names: Vec<String>,
    file: Box<dyn pastnet_storage::File>,
    started_at: Instant,
    written_bytes: u64,
    pending_bytes: Vec<u8>,
    is_dirty: bool,
    /// By device position: whether the current file holds a state of it.
    is_saved: Vec<bool>,
}

/// The location of a state in a log.
pub(super) struct LogRecord {
    path: Arc<PathBuf>,
    offset: u64,
    length: u16,
}

fn encode_header(sensor: SensorId, length: u16) -> [u8; HEADER_BYTES] {
    let check = !(sensor.0 as u16 ^ (sensor.0 >> 16) as u16 ^ length);
    (u64::from(sensor.0) | u64::from(length) << 32 | u64::from(check) << 48).to_le_bytes()
}

fn create_file(directory: &OsFileSystem) -> Result<(String, Box<dyn pastnet_storage::File>)> {
    let name = format!("fleet-{:016x}.log", rand::random::<u64>());
    let file = directory.create_file(&name)?;
    file.write_at(0, &[VERSION])?;
    file.sync()?;
    directory.sync_directory("")?;
    Ok((name, file))
}

impl StateLog {
    pub fn is_log_name(name: &str) -> bool {
        name.starts_with("fleet-") && name.ends_with(".log")
    }

    pub fn create(directory: &OsFileSystem, device_count: usize) -> Result<Self> {
        let (name, file) = create_file(directory)?;
        Ok(Self {
            directory: directory.clone(),
            names: vec![name],
            file,
            started_at: Instant::now(),
            written_bytes: 1,
            pending_bytes: Vec::with_capacity(WRITE_BUFFER_BYTES + HEADER_BYTES + MAX_STATE_BYTES),
            is_dirty: false,
            is_saved: vec![false; device_count],
        })
    }

    pub fn append(&mut self, position: usize, sensor: SensorId, state: &[u8]) -> Result<()> {
        self.pending_bytes
            .extend(encode_header(sensor, state.len() as u16));
        self.pending_bytes.extend_from_slice(state);
        self.is_saved[position] = true;
        self.is_dirty = true;
        if self.pending_bytes.len() >= WRITE_BUFFER_BYTES {
            self.write_pending_bytes()?;
        }
        Ok(())
    }

    fn write_pending_bytes(&mut self) -> Result<()> {
        self.file
            .write_at(self.written_bytes, &self.pending_bytes)?;
        self.written_bytes += self.pending_bytes.len() as u64;
        self.pending_bytes.fill(0);
        self.pending_bytes.clear();
        Ok(())
    }

    pub fn commit(&mut self) -> Result<()> {
        if self.is_dirty {
            self.write_pending_bytes()?;
            self.file.sync()?;
            self.is_dirty = false;
        }
        Ok(())
    }

    pub fn is_rotation_due(&self) -> bool {
        self.started_at.elapsed() >= ROTATION_INTERVAL
    }

    /// The positions of the devices that the current file lacks.
    pub fn list_unsaved_positions(&self) -> Vec<usize> {
        (0..self.is_saved.len())
            .filter(|&position| !self.is_saved[position])
            .collect()
    }

    /// Deletes the older files and starts a new one. The current file must hold every device.
    pub fn rotate(&mut self) -> Result<()> {
        self.remove_older_files()?;
        self.start_file()
    }

    pub fn start_file(&mut self) -> Result<()> {
        self.commit()?;
        let (name, file) = create_file(&self.directory)?;
        self.names.push(name);
        (self.file, self.written_bytes, self.started_at) = (file, 1, Instant::now());
        self.is_saved.fill(false);
        Ok(())
    }

    /// Deletes all files but the current one, which must hold every device.
    pub fn remove_older_files(&mut self) -> Result<()> {
        self.commit()?;
        for name in self.names.drain(..self.names.len() - 1) {
            self.directory.remove(&name)?;
        }
        Ok(())
    }
}

impl Drop for StateLog {
    fn drop(&mut self) {
        self.pending_bytes.as_mut_slice().zeroize();
    }
}

/// Merges the states of the selected sensors in all logs into `states`, which holds those from
/// state files, and returns their locations.
pub(super) fn load_states(
    directory: &OsFileSystem,
    is_selected: impl Fn(SensorId) -> bool,
    states: &mut States,
) -> Result<Vec<LogRecord>> {
    let sensors_with_files: HashSet<_> = states.keys().copied().collect();
    let mut records = Vec::new();
    for name in directory
        .list("")?
        .iter()
        .filter(|name| StateLog::is_log_name(name))
    {
        let path = Arc::new(directory.path().join(name));
        let use_record = |sensor, offset, state: &[u8]| {
            if !is_selected(sensor) {
                return Ok(());
            }
            match Sensor::load_state(state) {
                Ok(state) => keep_newest(states, state),
                // The record was erased when the state moved to its own file.
                Err(_) if sensors_with_files.contains(&sensor) => {}
                Err(error) => bail!("sensor {sensor} at offset {offset}: {error}"),
            }
            records.push(LogRecord {
                path: Arc::clone(&path),
                offset,
                length: state.len() as u16,
            });
            Ok(())
        };
        read_records(&path, use_record).with_context(|| {
            format!(
                "cannot load {}; running sensors from an older state would reuse indices",
                path.display()
            )
        })?;
    }
    Ok(records)
}

/// Calls `use_record(sensor, offset, state)` for each record. A truncated or zero-filled tail is
/// an interrupted commit, whose readings were never transmitted.
fn read_records(
    path: &Path,
    mut use_record: impl FnMut(SensorId, u64, &[u8]) -> Result<()>,
) -> Result<()> {
    let mut reader = BufReader::with_capacity(1 << 16, File::open(path)?);
    let mut read_exact = |buffer: &mut [u8]| match reader.read_exact(buffer) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true),
    };
    let mut version = [VERSION];
    read_exact(&mut version)?;
    ensure!(
        version == [VERSION],
        "the format version is {}; expected {VERSION}",
        version[0]
    );
    let (mut header, mut state) = ([0; HEADER_BYTES], Zeroizing::new([0; MAX_STATE_BYTES]));
    let mut offset = 1;
    while read_exact(&mut header)? {
        let fields = u64::from_le_bytes(header);
        let (sensor, length) = (SensorId(fields as u32), (fields >> 32) as u16);
        if header != encode_header(sensor, length) || usize::from(length) > MAX_STATE_BYTES {
            let mut is_zero_filled = fields == 0;
            while is_zero_filled && read_exact(&mut header)? {
                is_zero_filled = header == [0; HEADER_BYTES];
            }
            ensure!(
                is_zero_filled,
                "the record header at offset {offset} is corrupt"
            );
            break;
        }
        let state = &mut state[..length.into()];
        if !read_exact(state)? {
            break;
        }
        use_record(sensor, offset + HEADER_BYTES as u64, state)?;
        offset += (HEADER_BYTES + state.len()) as u64;
    }
    Ok(())
}

/// Overwrites superseded states, which hold keys that their sensors have since erased.
pub(super) fn erase_records(records: &[LogRecord]) -> Result<()> {
    for records in records.chunk_by(|left, right| left.path == right.path) {
        let path = &*records[0].path;
        let erase = || {
            let file = OpenOptions::new().write(true).open(path)?;
            for record in records {
                file.write_all_at(&[0; MAX_STATE_BYTES][..record.length.into()], record.offset)?;
            }
            file.sync_data()
        };
        erase().with_context(|| format!("cannot erase old sensor states in {}", path.display()))?;
    }
    Ok(())
}

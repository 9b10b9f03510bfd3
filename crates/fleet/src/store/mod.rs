//! Durable sensor state, and the locks that keep two processes from running one sensor.
//!
//! A process that runs all sensors locks the directory exclusively and appends states to logs,
//! with one fsync per group. A process that runs some sensors locks it shared, and locks and
//! rewrites one file per sensor. Each takes over the states that the other kind left: the copy
//! with the largest save count is the current one, and the others are erased.

mod state_file;
mod state_log;

use std::collections::{HashMap, HashSet};
use std::fs::{File, OpenOptions, TryLockError};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use pastnet_protocol::SensorId;
use pastnet_sensor::{MAX_STATE_BYTES, Sensor};
use pastnet_storage::{FileSystem, OsFileSystem};
use zeroize::Zeroizing;

use self::state_file::StateFile;
use self::state_log::{LogRecord, StateLog};
use crate::device::Device;

/// The loaded states by sensor.
pub(crate) type States = HashMap<SensorId, Box<Sensor>>;

/// The locked state directory.
pub(crate) struct Store {
    directory: OsFileSystem,
    _lock: File,
    ownership: Ownership,
    /// The selected sensors whose states have moved to real devices.
    pub exported_sensors: HashSet<SensorId>,
}

enum Ownership {
    AllSensors,
    SomeSensors {
        files: HashMap<SensorId, StateFile>,
        /// The copies in logs, to be erased once the files are written.
        log_records: Vec<LogRecord>,
    },
}

/// The persistence of one worker's sensors.
pub(crate) struct StateWriter<'a> {
    destination: Destination<'a>,
    scratch: Zeroizing<[u8; MAX_STATE_BYTES]>,
}

enum Destination<'a> {
    Discard,
    Log(StateLog),
    /// One file for each of the worker's devices, in their order.
    Files(Vec<&'a mut StateFile>),
}

const STATE_SUFFIX: &str = ".state";
/// Marks a sensor that runs on a real device and must never be issued or run here again.
const EXPORT_SUFFIX: &str = ".exported";

fn format_file_name(sensor: SensorId, suffix: &str) -> String {
    format!("{:08x}{suffix}", sensor.0)
}

fn parse_file_name(name: &str, suffix: &str) -> Option<SensorId> {
    u32::from_str_radix(name.strip_suffix(suffix)?, 16)
        .ok()
        .map(SensorId)
}

fn open_secret_file(path: &Path) -> Result<File> {
    (OpenOptions::new()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path))
    .with_context(|| format!("cannot open {}", path.display()))
}

fn require_lock(result: Result<(), TryLockError>, path: &Path, subject: &str) -> Result<()> {
    match result {
        Ok(()) => Ok(()),
        Err(TryLockError::WouldBlock) => bail!(
            "{subject} already running in another process, which holds the lock on {}; stop that \
             process first, because two copies of a sensor issue conflicting readings",
            path.display()
        ),
        Err(TryLockError::Error(error)) => {
            Err(error).with_context(|| format!("cannot lock {}", path.display()))
        }
    }
}

fn keep_newest(states: &mut States, sensor: Sensor) {
    let id = sensor.config().sensor;
    if states
        .get(&id)
        .is_none_or(|known| known.save_count() < sensor.save_count())
    {
        states.insert(id, Box::new(sensor));
    }
}

impl Store {
    /// Locks and loads the `selection`, or all sensors. Sensors that never ran have no state.
    pub fn open(path: PathBuf, selection: Option<&[SensorId]>) -> Result<(Self, States)> {
        let directory = OsFileSystem::open(path)?;
        let lock_path = directory.path().join("lock");
        let lock = open_secret_file(&lock_path)?;
        let sensors_with_files = match selection {
            None => {
                require_lock(lock.try_lock(), &lock_path, "some of the sensors are")?;
                let names = directory.list("")?;
                names
                    .iter()
                    .filter_map(|name| parse_file_name(name, STATE_SUFFIX))
                    .collect()
            }
            Some(sensors) => {
                require_lock(lock.try_lock_shared(), &lock_path, "all sensors are")?;
                sensors.to_vec()
            }
        };
        let mut states = States::new();
        let mut files = HashMap::new();
        for sensor in sensors_with_files {
            let (file, state) = StateFile::open(directory.path(), sensor)?;
            state
                .into_iter()
                .for_each(|state| keep_newest(&mut states, state));
            files.extend(selection.map(|_| (sensor, file)));
        }
        // A marker is written under the sensor's lock, so it is read after taking that lock.
        let exported_sensors: HashSet<_> = match selection {
            None => directory
                .list("")?
                .iter()
                .filter_map(|name| parse_file_name(name, EXPORT_SUFFIX))
                .collect(),
            Some(sensors) => {
                let mut markers = HashSet::new();
                for &sensor in sensors {
                    let marker = directory.open_file(&format_file_name(sensor, EXPORT_SUFFIX))?;
                    markers.extend(marker.map(|_| sensor));
                }
                markers
            }
        };
        states.retain(|sensor, _| !exported_sensors.contains(sensor));
        let is_selected = |sensor| {
            (selection.is_none() || files.contains_key(&sensor))
                && !exported_sensors.contains(&sensor)
        };
        let log_records = state_log::load_states(&directory, is_selected, &mut states)?;
        let ownership = match selection {
            None => Ownership::AllSensors,
            Some(_) => Ownership::SomeSensors { files, log_records },
        };
        let store = Self {
            directory,
            _lock: lock,
            ownership,
            exported_sensors,
        };
        Ok((store, states))
    }

    pub fn owns_all_sensors(&self) -> bool {
        matches!(self.ownership, Ownership::AllSensors)
    }

    /// Moves the state of `device` to the new file `path`.
    pub fn export_state(&mut self, device: Device, path: &Path) -> Result<()> {
        let context = || format!("cannot write {}", path.display());
        let mut output = (OpenOptions::new()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path))
        .with_context(context)?;
        let id = device.info.id;
        let mut partitions = [vec![device]];
        self.create_writers(&mut partitions)?;
        // After a failure from here on the sensor runs nowhere, which is safer than twice.
        self.directory
            .replace_file(&format_file_name(id, EXPORT_SUFFIX), &[])?;
        let mut state = Zeroizing::new([0; MAX_STATE_BYTES]);
        let length = partitions[0][0].sensor.save_state(&mut state);
        (output
            .write_all(&state[..length])
            .and_then(|()| output.sync_all()))
        .with_context(context)?;
        Ok(self.directory.remove(&format_file_name(id, STATE_SUFFIX))?)
    }

    /// Saves every device, erases all older copies, and returns one writer per partition.
    pub fn create_writers(
        &mut self,
        partitions: &mut [Vec<Device>],
    ) -> Result<Vec<StateWriter<'_>>> {
        let older_names = match self.ownership {
            Ownership::AllSensors => self.directory.list("")?,
            Ownership::SomeSensors { .. } => Vec::new(),
        };
        let (destinations, log_records): (Vec<_>, _) = match &mut self.ownership {
            Ownership::AllSensors => {
                let logs = (partitions.iter()).map(|devices| {
                    StateLog::create(&self.directory, devices.len()).map(Destination::Log)
                });
                (logs.collect::<Result<_>>()?, Vec::new())
            }
            Ownership::SomeSensors { files, log_records } => {
                let mut files: HashMap<_, _> = files.iter_mut().collect();
                let destinations = partitions.iter().map(|devices| {
                    let files = devices
                        .iter()
                        .filter_map(|device| files.remove(&device.info.id));
                    Destination::Files(files.collect())
                });
                (destinations.collect(), std::mem::take(log_records))
            }
        };
        let mut writers: Vec<_> = destinations.into_iter().map(StateWriter::new).collect();
        for (writer, devices) in writers.iter_mut().zip(partitions) {
            writer.save_all(devices)?;
        }
        self.directory.sync_directory("")?;
        state_log::erase_records(&log_records)?;
        // Logs go first: a state file excuses the erased records of its sensor.
        for name in older_names
            .iter()
            .filter(|name| StateLog::is_log_name(name))
        {
            self.directory.remove(name)?;
        }
        self.directory.sync_directory("")?;
        for name in older_names
            .iter()
            .filter(|name| parse_file_name(name, STATE_SUFFIX).is_some())
        {
            self.directory.remove(name)?;
        }
        Ok(writers)
    }
}

impl<'a> StateWriter<'a> {
    fn new(destination: Destination<'a>) -> Self {
        Self {
            destination,
            scratch: Zeroizing::new([0; MAX_STATE_BYTES]),
        }
    }

    /// A writer that discards the states.
    pub fn new_volatile() -> Self {
        Self::new(Destination::Discard)
    }

    /// Writes the state of the worker's device at `position`. It is durable after [`Self::commit`].
    pub fn save(&mut self, position: usize, sensor: &mut Sensor) -> Result<()> {
        match &mut self.destination {
            Destination::Discard => {
                sensor.skip_persist();
                Ok(())
            }
            Destination::Log(log) => {
                let length = sensor.save_state(&mut self.scratch);
                log.append(position, sensor.config().sensor, &self.scratch[..length])
            }
            Destination::Files(files) => {
                let length = sensor.save_state(&mut self.scratch);
                files[position].replace(&self.scratch[..length])
            }
        }
    }

    /// Makes all saved states durable.
    pub fn commit(&mut self) -> Result<()> {
        match &mut self.destination {
            Destination::Log(log) => log.commit(),
            Destination::Discard | Destination::Files(_) => Ok(()),
        }
    }

    fn save_all(&mut self, devices: &mut [Device]) -> Result<()> {
        for (position, device) in devices.iter_mut().enumerate() {
            self.save(position, &mut device.sensor)?;
        }
        self.commit()
    }

    /// Removes superseded states from the disk if that is due.
    pub fn compact(&mut self, devices: &mut [Device]) -> Result<()> {
        let Destination::Log(log) = &self.destination else {
            return Ok(());
        };
        if !log.is_rotation_due() {
            return Ok(());
        }
        for position in log.list_unsaved_positions() {
            self.save(position, &mut devices[position].sensor)?;
        }
        self.rotate()
    }

    fn rotate(&mut self) -> Result<()> {
        match &mut self.destination {
            Destination::Log(log) => log.rotate(),
            Destination::Discard | Destination::Files(_) => Ok(()),
        }
    }

    /// Leaves exactly one copy of each device's final state.
    pub fn finish(mut self, devices: &mut [Device]) -> Result<()> {
        if let Destination::Log(log) = &mut self.destination {
            log.start_file()?;
        }
        self.save_all(devices)?;
        match &mut self.destination {
            Destination::Log(log) => log.remove_older_files(),
            Destination::Discard | Destination::Files(_) => Ok(()),
        }
    }
}

//! Durable sensor states.
//!
//! Every worker appends to a log of its own. A process takes its sensors over from earlier logs:
//! the copy with the largest index, and then save count, is the current one, and once that is in a new log, the
//! others are erased.

mod format;
mod locks;
mod state_log;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, HashSet};
use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use pastnet_protocol::SensorId;
use pastnet_sensor::{MAX_STATE_BYTES, Sensor};
use pastnet_storage::FileSystem;
use zeroize::Zeroizing;

use self::format::{Record, parse_state_file, read_log};
pub(crate) use self::locks::lock_sensors;
pub(crate) use self::state_log::StateLog;
use crate::device::Device;

const LOG_SUFFIX: &str = ".log";
/// The name prefix of a log with several sensors. A log with one has that sensor's ID instead, so
/// that the process of another need not read it.
const SHARED_LOG_PREFIX: &str = "fleet";
/// Read but no longer written.
const STATE_FILE_SUFFIX: &str = ".state";
/// Marks a sensor that runs on a real device and must never be issued or run here again.
const EXPORT_SUFFIX: &str = ".exported";
/// Marks a directory whose states are not those of a shard that was assigned by rank.
const STABLE_SHARDS_NAME: &str = "stable-shards";

/// The loaded states by sensor.
pub(crate) type States = HashMap<SensorId, Box<Sensor>>;

/// The state directory, whose selected sensors the caller has locked.
pub(crate) struct Store {
    files: Arc<dyn FileSystem>,
    /// Sorted. `None` selects all sensors.
    selection: Option<Vec<SensorId>>,
    /// The selected sensors whose states have moved to real devices.
    pub exported_sensors: HashSet<SensorId>,
}

/// A file with states of selected sensors.
struct SourceFile {
    name: String,
    /// The offset and length of each of those states.
    states: Vec<(u64, usize)>,
    has_other_states: bool,
}

fn format_file_name(sensor: SensorId, suffix: &str) -> String {
    format!("{:08x}{suffix}", sensor.0)
}

fn parse_file_name(name: &str, suffix: &str) -> Option<SensorId> {
    u32::from_str_radix(name.strip_suffix(suffix)?, 16)
        .ok()
        .map(SensorId)
}

fn keep_newest(states: &mut States, sensor: Sensor) {
    let id = sensor.config().sensor;
    // An earlier release also saved the copies of other shards' sensors, which took no readings.
    let get_age = |sensor: &Sensor| (sensor.next_index(), sensor.save_count());
    if states
        .get(&id)
        .is_none_or(|known| get_age(known) < get_age(&sensor))
    {
        states.insert(id, Box::new(sensor));
    }
}

impl Store {
    /// Loads the sorted `selection`, or all sensors. Sensors that never ran have no state.
    pub fn open(
        files: Arc<dyn FileSystem>,
        selection: Option<&[SensorId]>,
    ) -> Result<(Self, States)> {
        let mut store = Self {
            files,
            selection: selection.map(<[_]>::to_vec),
            exported_sensors: HashSet::new(),
        };
        store.exported_sensors = (store.files.list("")?.iter())
            .filter_map(|name| parse_file_name(name, EXPORT_SUFFIX))
            .filter(|sensor| store.is_selected(*sensor))
            .collect();
        let mut states = store.load_states()?;
        states.retain(|sensor, _| !store.exported_sensors.contains(sensor));
        Ok((store, states))
    }

    /// Leaves the stored states of all but the sorted `sensors` unchanged from here on. A sensor
    /// whose state is deleted would start again at index 0.
    pub fn narrow_selection(&mut self, mut sensors: Vec<SensorId>) {
        sensors.extend(&self.exported_sensors);
        sensors.sort_unstable();
        self.selection = Some(sensors);
    }

    /// Whether no sensor has run in this directory, selected or not.
    pub fn is_empty(&self) -> Result<bool> {
        let has_states =
            |name: &String| name.ends_with(LOG_SUFFIX) || name.ends_with(STATE_FILE_SUFFIX);
        Ok(!self.files.list("")?.iter().any(has_states))
    }

    pub fn has_stable_shards(&self) -> Result<bool> {
        Ok(self.files.open_file(STABLE_SHARDS_NAME)?.is_some())
    }

    pub fn mark_stable_shards(&self) -> Result<()> {
        self.files.create_file(STABLE_SHARDS_NAME)?;
        Ok(self.files.sync_directory("")?)
    }

    fn is_selected(&self, sensor: SensorId) -> bool {
        (self.selection.as_ref()).is_none_or(|sensors| sensors.binary_search(&sensor).is_ok())
    }

    /// Lists the logs that can hold a selected sensor.
    fn list_logs(&self) -> Result<Vec<String>> {
        let mut names = self.files.list("")?;
        names.retain(|name| {
            let prefix = name
                .strip_suffix(LOG_SUFFIX)
                .and_then(|name| name.split_once('-'));
            prefix.is_some_and(|(prefix, _)| {
                prefix == SHARED_LOG_PREFIX
                    || parse_file_name(prefix, "").is_some_and(|sensor| self.is_selected(sensor))
            })
        });
        Ok(names)
    }

    fn list_state_files(&self) -> Result<Vec<(String, SensorId)>> {
        Ok((self.files.list("")?.into_iter())
            .filter_map(|name| {
                parse_file_name(&name, STATE_FILE_SUFFIX).map(|sensor| (name, sensor))
            })
            .filter(|(_, sensor)| self.is_selected(*sensor))
            .collect())
    }

    /// Reads a log, unless the process of other sensors has just deleted it.
    fn read_log(&self, name: &str, use_record: impl FnMut(Record<'_>) -> Result<()>) -> Result<()> {
        (self.files.open_file(name)?)
            .map_or(Ok(()), |file| read_log(&*file, use_record))
            .with_context(|| format!("cannot load {name}"))
    }

    fn load_states(&self) -> Result<States> {
        let mut states = States::new();
        for (name, sensor) in self.list_state_files()? {
            let bytes = Zeroizing::new(self.files.read_file(&name)?.unwrap_or_default());
            let state =
                parse_state_file(&bytes, sensor).with_context(|| format!("cannot load {name}"))?;
            state
                .into_iter()
                .for_each(|state| keep_newest(&mut states, state));
        }
        // The first release could tear a record while erasing it, once the state was in a `.state` file.
        let mut moved_sensors: HashSet<_> = states.keys().copied().collect();
        moved_sensors.extend(&self.exported_sensors);
        let mut erased_sensors = HashMap::new();
        for name in self.list_logs()? {
            self.read_log(&name, |record| {
                if !self.is_selected(record.sensor) {
                    return Ok(());
                }
                match Sensor::load_state(record.state) {
                    Ok(state) => keep_newest(&mut states, state),
                    Err(_) if !record.is_committed || moved_sensors.contains(&record.sensor) => {}
                    Err(_) if record.is_erased() => {
                        drop(erased_sensors.insert(record.sensor, name.clone()))
                    }
                    Err(error) => bail!(
                        "sensor {} at offset {}: {error}",
                        record.sensor,
                        record.state_offset
                    ),
                }
                Ok(())
            })?;
        }
        for (sensor, name) in erased_sensors {
            ensure!(
                states.contains_key(&sensor),
                "the state of sensor {sensor} is erased in {name} and in no other file"
            );
        }
        Ok(states)
    }

    /// Saves every device in a new log per partition, and then erases all older copies of the
    /// selected sensors.
    pub fn create_logs(&self, partitions: &mut [Vec<Device>]) -> Result<Vec<StateLog>> {
        let sources = (self.list_logs()?.into_iter())
            .map(|name| self.locate_states(name))
            .collect::<Result<Vec<_>>>()?;
        let prefix = match self.selection.as_deref() {
            Some(&[sensor]) => format_file_name(sensor, ""),
            _ => SHARED_LOG_PREFIX.to_owned(),
        };
        let logs = (partitions.iter_mut())
            .map(|devices| StateLog::create(self.files.clone(), prefix.clone(), devices))
            .collect::<Result<_>>()?;
        for source in sources {
            self.erase_states(&source)?;
        }
        // The `.state` files must outlast the records whose damage they explain.
        self.files.sync_directory("")?;
        for (name, _) in self.list_state_files()? {
            self.files.remove(&name)?;
        }
        Ok(logs)
    }

    fn locate_states(&self, name: String) -> Result<SourceFile> {
        let (mut states, mut has_other_states) = (Vec::new(), false);
        if self.selection.is_some() {
            self.read_log(&name, |record| {
                if !self.is_selected(record.sensor) {
                    has_other_states |= !record.is_erased();
                } else if record.state.iter().any(|byte| *byte != 0) {
                    states.push((record.state_offset, record.state.len()));
                }
                Ok(())
            })?;
        }
        // Without a selected sensor, a shared log may belong to a running process.
        has_other_states |=
            self.selection.is_some() && states.is_empty() && name.starts_with(SHARED_LOG_PREFIX);
        Ok(SourceFile {
            name,
            states,
            has_other_states,
        })
    }

    /// Destroys superseded states, which hold keys that their sensors have since erased.
    fn erase_states(&self, source: &SourceFile) -> Result<()> {
        if !source.has_other_states {
            return Ok(self.files.remove(&source.name)?);
        }
        let Some(file) = self
            .files
            .open_file(&source.name)?
            .filter(|_| !source.states.is_empty())
        else {
            return Ok(());
        };
        // The first byte goes first, so that a torn erasure is not taken for damage.
        for max_length in [1, MAX_STATE_BYTES] {
            for &(offset, length) in &source.states {
                file.write_at(offset, &[0; MAX_STATE_BYTES][..length.min(max_length)])?;
            }
            file.sync()?;
        }
        Ok(())
    }

    /// Moves the state of the only selected sensor, `device`, to the new file `path`.
    pub fn export_state(&self, mut device: Device, path: &Path) -> Result<()> {
        ensure!(
            self.selection.as_deref() == Some(&[device.info.id]),
            "only a fleet opened for one sensor can export its state"
        );
        let context = || format!("cannot write {}", path.display());
        let mut output = (OpenOptions::new()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path))
        .with_context(context)?;
        // After a failure from here on the sensor runs nowhere, which is safer than twice.
        (self.files).replace_file(&format_file_name(device.info.id, EXPORT_SUFFIX), &[])?;
        let mut state = Zeroizing::new([0; MAX_STATE_BYTES]);
        let length = device.sensor.save_state(&mut state);
        (output
            .write_all(&state[..length])
            .and_then(|()| output.sync_all()))
        .with_context(context)?;
        self.create_logs(&mut []).map(drop)
    }
}

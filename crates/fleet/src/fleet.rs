//! Loading a deployment's sensors and running them on worker threads.

use std::fs::File;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{Coverage, Deployment, create_sensor_config};
use pastnet_evidence::Registry;
use pastnet_protocol::SensorId;
use pastnet_sensor::{MAX_RELAYS, Sensor, SensorConfig};
use pastnet_storage::OsFileSystem;
use rayon::prelude::*;

use crate::device::Device;
use crate::issued_list::IssuedList;
use crate::store::{StateLog, States, Store, lock_sensors};
use crate::worker::{RunContext, Worker};
use crate::workload::NoReadings;
use crate::{RunOptions, RunReport, SensorInfo, Shard, Workload};

const SENSORS_PER_THREAD: usize = 20_000;

/// Sensors that this process has the exclusive right to run.
pub struct Fleet {
    /// Sorted by sensor id.
    devices: Vec<Device>,
    store: Option<(Store, IssuedList)>,
    /// The sensors whose states were issued on opening, and are not stored yet.
    new_sensors: Vec<SensorId>,
    _locks: Vec<File>,
}

impl Fleet {
    /// Locks and loads the `selection`, or all sensors, and issues the states of those that have
    /// never run. Fails if another process runs one of them, or if one was issued and has no state here.
    pub fn open(
        deployment: &Deployment,
        registry: &Registry,
        selection: Option<&[SensorId]>,
    ) -> Result<Self> {
        Self::open_with_filter(deployment, registry, selection, Shard::ALL)
    }

    /// Like [`Self::open`] for the sensors of `shard`, so that machines with copies of a deployment
    /// can share its sensors. Stored states of other sensors are kept unchanged.
    pub fn open_shard(deployment: &Deployment, registry: &Registry, shard: Shard) -> Result<Self> {
        Self::open_with_filter(deployment, registry, None, shard)
    }

    fn open_with_filter(
        deployment: &Deployment,
        registry: &Registry,
        selection: Option<&[SensorId]>,
        shard: Shard,
    ) -> Result<Self> {
        let mut sensors = list_selected_sensors(registry, selection);
        let files = OsFileSystem::open(deployment.get_sensor_directory())?;
        let (path, locked_sensors) = (files.path().to_owned(), selection.map(|_| &sensors[..]));
        let locks = lock_sensors(&path, locked_sensors)?;
        let (mut store, states) = Store::open(Arc::new(files), locked_sensors).with_context(|| {
            format!("cannot use the states in {}; running sensors from older or new ones would reuse indices", path.display())
        })?;
        let issued_list = IssuedList::new(deployment.get_directory());
        let issued_sensors = issued_list.load_sensors()?;
        // The list lacks the sensors of earlier releases, and those of a process that was interrupted.
        let known_sensors = states.keys().chain(&store.exported_sensors).copied();
        let unlisted = known_sensors.filter(|sensor| !issued_sensors.contains(sensor));
        issued_list.add_sensors(&Vec::from_iter(unlisted))?;
        if let Some(&sensor) = selection.and(store.exported_sensors.iter().next()) {
            let name = registry.get_sensor(sensor).map_or("", |entry| &entry.name);
            bail!("the state of sensor {name:?} was exported to a device, so it cannot run here");
        }
        let is_shard_unchanged = shard.equals_ranked_shard(&sensors);
        sensors
            .retain(|sensor| shard.contains(*sensor) && !store.exported_sensors.contains(sensor));
        if !store.has_stable_shards()? {
            let is_new_directory = store.is_empty()?;
            ensure!(
                is_new_directory || is_shard_unchanged,
                "{} is from a release that assigned sensors to shards differently, so another \
                 machine may have newer states of this shard. Stop all fleets, copy the files in \
                 every machine's `sensors/` into one of them, run `pastnet fleet --duration 0s` \
                 there, and replace the other machines' `sensors/` with that directory",
                path.display()
            );
            if is_new_directory || selection.is_none() && shard == Shard::ALL {
                store.mark_stable_shards()?;
            }
        }
        let new_sensors = list_new_sensors(registry, &sensors, &states);
        if let Some(&sensor) = new_sensors.iter().find(|id| issued_sensors.contains(id)) {
            let name = registry.get_sensor(sensor).map_or("", |entry| &entry.name);
            bail!(
                "the state of sensor {name:?} was already issued, and {} lacks it, as after a restore. \
                 A second state would be a clone; `pastnet replace-sensor` gives its site a new device",
                path.display()
            );
        }
        let stored_sensors = Vec::from_iter(states.keys().copied());
        let devices = load_devices(deployment, registry, &sensors, states)?;
        let running_sensors = Vec::from_iter(devices.iter().map(|device| device.info.id));
        if (stored_sensors.iter()).any(|sensor| running_sensors.binary_search(sensor).is_err()) {
            store.narrow_selection(running_sensors);
        }
        Ok(Self {
            devices,
            store: Some((store, issued_list)),
            new_sensors,
            _locks: locks,
        })
    }

    /// Returns the sensors that got their first state on this machine when the fleet was opened. Until
    /// it runs or exports them, dropping it leaves no trace of those states.
    pub fn list_new_sensors(&self) -> &[SensorId] {
        &self.new_sensors
    }

    /// Moves the state of this fleet's only sensor to the new file `path`, for a real device, and
    /// returns the addresses of its relays in order. The sensor never runs on this machine again.
    pub fn export_state(mut self, path: &Path) -> Result<Vec<SocketAddr>> {
        let (Some((store, issued_list)), Some(device)) = (&self.store, self.devices.pop()) else {
            bail!("the fleet has no stored sensor to export");
        };
        let relays = device.relays.to_vec();
        store.export_state(device, path)?;
        issued_list.add_sensors(&self.new_sensors)?;
        Ok(relays)
    }

    /// Issues new states and never stores them, which saves the disk writes of a load generator.
    /// The sensors must not run before or after this fleet: use it on a temporary deployment.
    pub fn issue_volatile(
        deployment: &Deployment,
        registry: &Registry,
        selection: Option<&[SensorId]>,
    ) -> Result<Self> {
        let sensors = list_selected_sensors(registry, selection);
        Ok(Self {
            devices: load_devices(deployment, registry, &sensors, States::new())?,
            store: None,
            new_sensors: Vec::new(),
            _locks: Vec::new(),
        })
    }

    /// The sensors in id order. Retired sensors are included only while they have blocks to send.
    pub fn list_sensors(&self) -> impl ExactSizeIterator<Item = &SensorInfo> {
        self.devices.iter().map(|device| &device.info)
    }

    /// The state machine of a sensor.
    pub fn get_sensor(&self, sensor: SensorId) -> Option<&Sensor> {
        let device_index = self
            .devices
            .binary_search_by_key(&sensor, |device| device.info.id)
            .ok()?;
        Some(&self.devices[device_index].sensor)
    }

    /// Changes the sensors' settings until the fleet is opened again.
    pub fn reconfigure(
        &mut self,
        mut change_config: impl FnMut(&SensorInfo, &mut SensorConfig),
    ) -> Result<()> {
        self.devices.iter_mut().try_for_each(|device| {
            let mut config = *device.sensor.config();
            change_config(&device.info, &mut config);
            config.relay_count = device.relays.len() as u8;
            (device.sensor.reconfigure(config))
                .with_context(|| format!("sensor {:?}", device.info.name))
        })
    }

    /// Whether every sensor encrypts its values.
    pub fn is_encrypting(&self) -> bool {
        (self.devices.iter()).all(|device| device.sensor.get_value_key().is_some())
    }

    /// Erases the sensors' value keys for good.
    pub fn disable_encryption(&mut self) {
        (self.devices.iter_mut()).for_each(|device| device.sensor.disable_encryption());
    }

    /// Lets at most `count` of its audible stations hear each sensor, until the fleet is opened again.
    pub fn limit_relays(&mut self, count: NonZeroUsize) {
        for device in &mut self.devices {
            let index = device.info.id.number() as usize % device.relays.len();
            device.relays.rotate_left(index);
            device.relays = device.relays.iter().copied().take(count.get()).collect();
        }
    }

    /// Synchronizes every sensor's clock, so that the next run takes readings from its start.
    pub fn synchronize_clocks(&mut self, options: &RunOptions) -> Result<()> {
        self.run(options, |_| NoReadings).map(drop)
    }

    /// Takes readings until `options` or the workloads end them, closes the windows, and waits for
    /// the acks. A drain timeout is not an error: see [`RunReport::require_drained`].
    ///
    /// `create_workload` is called with each worker's index; the workloads are returned in that
    /// order.
    pub fn run<W: Workload>(
        &mut self,
        options: &RunOptions,
        create_workload: impl FnMut(usize) -> W,
    ) -> Result<(RunReport, Vec<W>)> {
        ensure!(
            (0.0..=1.0).contains(&options.radio_loss),
            "radio_loss is {}; expected 0 to 1",
            options.radio_loss
        );
        let sensor_count = self.devices.len();
        let thread_count = match options.thread_count {
            0 if sensor_count <= SENSORS_PER_THREAD => 1,
            0 => sensor_count
                .div_ceil(SENSORS_PER_THREAD)
                .min(thread::available_parallelism()?.get()),
            thread_count => thread_count.min(sensor_count.max(1)),
        };
        let mut partitions: Vec<Vec<Device>> = (0..thread_count).map(|_| Vec::new()).collect();
        for (device_index, device) in self.devices.drain(..).enumerate() {
            partitions[device_index % thread_count].push(device);
        }
        let mut workloads: Vec<_> = (0..thread_count).map(create_workload).collect();
        let result = run_partitions(
            self.store.as_ref(),
            &mut self.new_sensors,
            &mut partitions,
            &mut workloads,
            options,
        );
        self.devices.extend(partitions.into_iter().flatten());
        self.devices.sort_unstable_by_key(|device| device.info.id);
        Ok((result?, workloads))
    }
}

/// Runs the first partition on the calling thread, so a single sensor needs no other.
fn run_partitions<W: Workload>(
    store: Option<&(Store, IssuedList)>,
    new_sensors: &mut Vec<SensorId>,
    partitions: &mut [Vec<Device>],
    workloads: &mut [W],
    options: &RunOptions,
) -> Result<RunReport> {
    let logs: Vec<Option<StateLog>> = match store {
        Some((store, issued_list)) => {
            let logs = store.create_logs(partitions)?;
            issued_list.add_sensors(new_sensors)?;
            new_sensors.clear();
            logs.into_iter().map(Some).collect()
        }
        None => partitions.iter().map(|_| None).collect(),
    };
    let context = &RunContext::new(options, partitions.len());
    let mut jobs =
        (partitions.iter_mut().zip(logs).zip(workloads)).map(|((devices, log), workload)| {
            move || {
                let result = Worker::new(devices, log, workload, context).and_then(Worker::run);
                context
                    .has_failed
                    .fetch_or(result.is_err(), Ordering::Relaxed);
                result
            }
        });
    thread::scope(|scope| {
        let first_job = jobs.next();
        let handles: Vec<_> = jobs.map(|job| scope.spawn(job)).collect();
        let mut report = first_job.map_or(Ok(RunReport::default()), |job| job())?;
        for handle in handles {
            report += handle
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        Ok(report)
    })
}

fn list_selected_sensors(registry: &Registry, selection: Option<&[SensorId]>) -> Vec<SensorId> {
    let mut sensors = match selection {
        Some(sensors) => sensors.to_vec(),
        None => registry.list_sensors().map(|(sensor, _)| sensor).collect(),
    };
    sensors.sort_unstable();
    sensors.dedup();
    sensors
}

/// Returns those of `sensors` that need a first state.
fn list_new_sensors(registry: &Registry, sensors: &[SensorId], states: &States) -> Vec<SensorId> {
    (sensors.iter().copied())
        .filter(|&sensor| !states.contains_key(&sensor) && !registry.is_sensor_retired(sensor))
        .collect()
}

fn load_devices(
    deployment: &Deployment,
    registry: &Registry,
    sensors: &[SensorId],
    mut states: States,
) -> Result<Vec<Device>> {
    let is_retired = |sensor| registry.is_sensor_retired(sensor);
    let new_sensors = list_new_sensors(registry, sensors, &states);
    if !new_sensors.is_empty() {
        deployment.require_published_sensors(registry, &new_sensors)?;
        let (issuer, wall_ms) = (deployment.load_issuer()?, get_wall_time_ms());
        let issue_state = |sensor| {
            // Keys from the machine's time would be useless until then if its clock is ahead.
            let entry = registry.get_sensor(sensor);
            let since_ms = entry.map_or(wall_ms, |entry| entry.installed_at_ms.min(wall_ms));
            let state = issuer.issue_state(registry, sensor, since_ms)?;
            Ok((sensor, Box::new(state)))
        };
        states.extend(
            new_sensors
                .into_par_iter()
                .map(issue_state)
                .collect::<Result<Vec<_>>>()?,
        );
    }
    let coverage = deployment.load_current_coverage(registry)?;
    let mut devices = Vec::with_capacity(sensors.len());
    for &id in sensors {
        let entry = registry
            .get_sensor(id)
            .with_context(|| format!("sensor {id} is not in the registry"))?;
        let Some(mut sensor) = states
            .remove(&id)
            .filter(|state| !is_retired(id) || !state.is_drained())
        else {
            continue;
        };
        let relays = list_relays(registry, &coverage, id);
        ensure!(
            !relays.is_empty(),
            "sensor {:?} hears no station that this machine knows; name its audible stations with `pastnet add --update`",
            entry.name
        );
        // An earlier run may have changed the frame settings and the sample period.
        sensor.reconfigure(SensorConfig {
            relay_count: relays.len() as u8,
            ..create_sensor_config(registry, id)?
        })?;
        let info = SensorInfo {
            id,
            name: entry.name.clone(),
            channel_count: entry.variables.len(),
        };
        devices.push(Device {
            info,
            relays,
            is_idle: is_retired(id),
            sensor,
        });
    }
    Ok(devices)
}

fn list_relays(registry: &Registry, coverage: &Coverage, sensor: SensorId) -> Box<[SocketAddr]> {
    (coverage.get_audible_stations(sensor).iter())
        .filter_map(|&station| Some(registry.get_station(station)?.radio_address))
        .take(MAX_RELAYS)
        .collect()
}

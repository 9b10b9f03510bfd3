//! Signs queued sensors again after another machine has used their numbers or names.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result};
use pastnet_evidence::{Device, Record, RecordBody, Registry, Sensor, SensorBatch};
use pastnet_protocol::SensorId;
use pastnet_rows::SAME_REGISTER_ATTRIBUTE;

use crate::change::{ChangeBuilder, split_entries};
use crate::sites::SiteDirectory;
use crate::spec::SensorSpec;

/// A definition that is at most this old keeps its installation time. It can be on its way to the
/// stations, after an interrupted write.
const MAX_INSTALLATION_AGE_MS: u64 = 60_000;

/// The sensors of some queued records, each with its provisional id, in the order of the records.
#[derive(Default)]
pub struct QueuedSensors<'a> {
    /// Those that keep their ids, with the published definition if that differs only in its installation time.
    pub kept: Vec<(SensorId, &'a Sensor)>,
    /// Those whose number, name or predecessor is taken, whose cell does not exist, whose installation
    /// time is in the future, or whose site or variable has got its name by a rename.
    pub displaced: Vec<(SensorId, &'a Sensor)>,
}

/// Iterates over the sensors that `record` defines.
pub fn list_defined_sensors(record: &Record) -> impl Iterator<Item = (SensorId, &Sensor)> {
    let batch = match record.get_body() {
        RecordBody::Sensors(batch) => Some(batch),
        _ => None,
    };
    let entries = (batch.into_iter()).flat_map(|batch| batch.list_ids().zip(&batch.sensors));
    entries.filter_map(|(id, sensor)| Some((id, sensor.as_ref()?)))
}

/// Returns whether the site of `sensor`, which has `id`, has another device in `registry`.
pub fn joins_site(registry: &Registry, id: SensorId, sensor: &Sensor) -> bool {
    (registry.list_site_devices(&sensor.site).iter()).any(|device| *device != id)
}

/// Returns whether [`ChangeBuilder::update_installation_times`] applies to such a definition. A
/// replacement keeps its time, because its predecessor's service has ended then.
fn has_provisional_time(registry: &Registry, id: SensorId, sensor: &Sensor) -> bool {
    sensor.predecessor.is_none() && joins_site(registry, id, sensor)
}

fn with_installation_time(sensor: &Sensor, installed_at_ms: u64) -> Sensor {
    Sensor {
        installed_at_ms,
        ..sensor.clone()
    }
}

impl<'a> QueuedSensors<'a> {
    /// Compares the sensors of `records` with `published`, which holds those of `records` that a
    /// station has stored. `now_ms` is a time that the stations confirm.
    pub fn new(published: &'a Registry, records: &'a [Record], now_ms: u64) -> Self {
        let latest_ms = now_ms + 2 * published.parameters().clock_tolerance_ms;
        let mut used_ids = HashSet::new();
        for record in published.list_records() {
            if let RecordBody::Sensors(batch) = record.get_body() {
                used_ids.extend(batch.list_ids());
            }
        }
        let (mut kept_names, mut displaced_ids) = (HashSet::new(), HashSet::new());
        let (mut sensors, directory) = (Self::default(), SiteDirectory::new(published));
        for (id, sensor) in records.iter().flat_map(list_defined_sensors) {
            // A definition from before `update_installation_times` can reach the cell first. It is
            // then this sensor's, and still needs the site's device list.
            let is_same_device = |other: &&Sensor| {
                with_installation_time(sensor, other.installed_at_ms) == **other
                    && has_provisional_time(published, id, sensor)
            };
            let sensor =
                (published.get_original_sensor(id).filter(is_same_device)).unwrap_or(sensor);
            let is_published = published.get_original_sensor(id) == Some(sensor);
            let is_free = published.get_members(id.cell()).is_some()
                && (is_published || !used_ids.contains(&id) && sensor.installed_at_ms <= latest_ms)
                && (published.list_named_sensors(&sensor.name).iter()).all(|other| *other == id)
                && !directory.has_outdated_ids(sensor)
                && !kept_names.contains(&sensor.name)
                && sensor.predecessor.is_none_or(|predecessor| {
                    !displaced_ids.contains(&predecessor)
                        && (published.get_successor(predecessor)).is_none_or(|other| other == id)
                });
            if is_free || is_published && published.is_sensor_confirmed(id) {
                used_ids.insert(id);
                kept_names.insert(&sensor.name);
                sensors.kept.push((id, sensor));
            } else {
                displaced_ids.insert(id);
                sensors.displaced.push((id, sensor));
            }
        }
        sensors
    }
}

impl ChangeBuilder {
    /// Dates from now on those of the queued `sensors` that join a site, unless the registry defines
    /// their ids. They have had no keys, and their silence would reduce the site's coverage.
    pub fn update_installation_times(&self, sensors: &mut [(SensorId, Sensor)]) {
        let registry = self.get_registry();
        for (id, sensor) in sensors {
            if self.now_ms.saturating_sub(sensor.installed_at_ms) > MAX_INSTALLATION_AGE_MS
                && registry.get_original_sensor(*id).is_none()
                && has_provisional_time(registry, *id, sensor)
            {
                sensor.installed_at_ms = self.now_ms;
            }
        }
    }

    /// Defines `sensors` again under their ids, and derives their other records from the present registry.
    pub fn repeat_sensors(&mut self, mut sensors: Vec<(SensorId, Sensor)>) -> Result<()> {
        sensors.sort_by_key(|(id, _)| *id);
        let runs = sensors
            .chunk_by(|(left, _), (right, _)| left.cell() == right.cell() && left.0 + 1 == right.0);
        let chunks = runs.flat_map(|run| split_entries(run, |(_, sensor)| &sensor.attributes));
        let create_body = |chunk: &[(SensorId, Sensor)]| {
            let entries = chunk.iter().map(|(_, sensor)| Sensor::clone(sensor));
            RecordBody::Sensors(SensorBatch::new(chunk[0].0, entries))
        };
        self.add_records(chunks.map(create_body).collect())?;
        for (_, sensor) in &sensors {
            let devices = Vec::from_iter(sensor.predecessor.map(Device::Sensor));
            let reason = format!("Replaced by {}", sensor.name);
            self.end_service_at(&devices, &reason, sensor.installed_at_ms)?;
        }
        let devices = sensors
            .iter()
            .map(|(id, sensor)| (sensor.site.clone(), *id));
        self.add_site_records(devices.collect())
    }

    /// Adds under new ids those of `sensors` whose names are free. `local` is the registry in which
    /// they were queued.
    pub fn renumber_sensors(
        &mut self,
        local: &Registry,
        sensors: &[(SensorId, &Sensor)],
    ) -> Result<()> {
        let mut names = BTreeSet::new();
        let (mut specs, mut replacements) = (Vec::new(), Vec::new());
        let registry = self.get_registry();
        for (id, sensor) in sensors {
            if registry.find_sensor(&sensor.name).is_some() || !names.insert(&sensor.name) {
                continue;
            }
            if let Some(predecessor) = sensor.predecessor {
                let queued = sensors.iter().find(|(id, _)| *id == predecessor);
                let name = queued.map(|(_, sensor)| &sensor.name);
                let has_same_register = sensor
                    .attributes
                    .iter()
                    .any(|(name, _)| name == SAME_REGISTER_ATTRIBUTE);
                replacements.push((predecessor, name, &sensor.name, has_same_register));
                continue;
            }
            let stations = self.change.coverage.get_audible_stations(*id).iter();
            let stations = stations.filter_map(|station| local.get_station(*station));
            let names = stations.map(|station| station.name.clone());
            specs.push(SensorSpec {
                audible_stations: Vec::from_iter(
                    names.filter(|name| registry.find_station(name).is_some()),
                ),
                ..SensorSpec::from(*sensor)
            });
        }
        self.add_sensors(&specs)?;
        for (predecessor, queued_name, name, has_same_register) in replacements {
            let predecessor = match queued_name {
                Some(name) => self.get_registry().find_sensor(name),
                None => Some(predecessor),
            };
            let predecessor =
                predecessor.with_context(|| format!("the predecessor of {name:?} is undefined"))?;
            self.replace_logger(predecessor, name, has_same_register)?;
        }
        Ok(())
    }
}

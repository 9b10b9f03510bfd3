//! Sensors that are signed, but whose publication was interrupted.
//!
//! A station may hold their records, so a definition never changes. One that cannot be attested any
//! more returns to the [`QueuedRow`]s.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use pastnet_evidence::{Device, Record, RecordBody, Registry, Sensor, SensorBatch};
use pastnet_protocol::SensorId;

use crate::sites::SiteDirectory;
use crate::{ChangeBuilder, Coverage, QueuedRow, SensorSpec};

/// The sensors of some queued records, each with its provisional id, in the order of the records.
#[derive(Default)]
pub struct SignedSensors<'a> {
    /// Those that keep their ids.
    pub kept: Vec<(SensorId, &'a Sensor)>,
    /// Those whose number, name or predecessor is taken, whose cell does not exist, or whose site or
    /// variable has got its name by a rename.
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

impl<'a> SignedSensors<'a> {
    /// Compares the sensors of `records` with `published`, which holds those of `records` that a
    /// station has stored.
    pub fn new(published: &Registry, records: &'a [Record]) -> Self {
        let mut used_ids = HashSet::new();
        for record in published.list_records() {
            if let RecordBody::Sensors(batch) = record.get_body() {
                used_ids.extend(batch.list_ids());
            }
        }
        let (mut kept_names, mut displaced_ids) = (HashSet::new(), HashSet::new());
        let (mut sensors, directory) = (Self::default(), SiteDirectory::new(published));
        for (id, sensor) in records.iter().flat_map(list_defined_sensors) {
            let is_published = published.get_original_sensor(id) == Some(sensor);
            let is_free = published.get_members(id.cell()).is_some()
                && (is_published || !used_ids.contains(&id))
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

    /// Returns whether the site of a kept sensor has another device, so that its list can be outdated.
    pub fn has_joining_sensor(&self, registry: &Registry) -> bool {
        (self.kept.iter()).any(|(id, sensor)| {
            (registry.list_site_devices(&sensor.site).iter()).any(|device| device != id)
        })
    }

    /// Returns the row of each displaced sensor. `local` and `coverage` include the queued records.
    pub fn create_rows(&self, local: &Registry, coverage: &Coverage) -> Vec<QueuedRow> {
        let create_row = |(id, sensor): &(SensorId, &Sensor)| {
            let stations = coverage.get_audible_stations(*id).iter();
            let stations = stations.filter_map(|station| local.get_station(*station));
            let predecessor = sensor.predecessor.and_then(|predecessor| {
                let queued = self.displaced.iter().find(|(id, _)| *id == predecessor);
                (queued.map(|(_, sensor)| *sensor)).or_else(|| local.get_sensor(predecessor))
            });
            QueuedRow {
                sensor: SensorSpec {
                    audible_stations: stations.map(|station| station.name.clone()).collect(),
                    ..SensorSpec::from(*sensor)
                },
                predecessor: predecessor.map(|it| it.name.clone()),
            }
        };
        self.displaced.iter().map(create_row).collect()
    }
}

impl ChangeBuilder {
    /// Adds the definitions of `kept` from `records`, and derives their other records from the present
    /// registry. A cell attests a record whole, so one that has other sensors too is signed again without them.
    pub fn repeat_sensors(
        &mut self,
        records: &[Record],
        kept: &[(SensorId, &Sensor)],
    ) -> Result<()> {
        let definitions = HashMap::<_, _>::from_iter(kept.iter().copied());
        let is_kept = |(id, sensor): &(SensorId, &Sensor)| definitions.get(id) == Some(sensor);
        for record in records {
            let RecordBody::Sensors(batch) = record.get_body() else {
                continue;
            };
            let sensors = Vec::from_iter(list_defined_sensors(record));
            if sensors.iter().all(is_kept) {
                self.insert_records(vec![record.clone()])?;
                continue;
            }
            let runs = sensors
                .split(|it| !is_kept(it))
                .filter(|run| !run.is_empty());
            let create_body = |run: &[(SensorId, &Sensor)]| {
                let mut part = SensorBatch::new(run[0].0, run.iter().map(|it| it.1.clone()));
                part.key_epoch = batch.key_epoch;
                RecordBody::Sensors(part)
            };
            self.add_records(runs.map(create_body).collect())?;
        }
        for (_, sensor) in kept {
            let devices = Vec::from_iter(sensor.predecessor.map(Device::Sensor));
            let reason = format!("Replaced by {}", sensor.name);
            self.end_service_at(&devices, &reason, sensor.installed_at_ms)?;
        }
        let devices = kept.iter().map(|(id, sensor)| (sensor.site.clone(), *id));
        self.add_site_records(devices.collect())
    }
}

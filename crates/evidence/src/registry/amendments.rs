//! How amendments change a sensor's description over time, and which devices a site has.

use std::collections::{BTreeSet, HashMap};

use pastnet_protocol::SensorId;

use super::Registry;
use crate::{FieldValue, Record, RecordBody, Sensor, Site};

/// One field that an amendment changed.
#[derive(Clone, Debug, PartialEq)]
pub struct SensorChange {
    pub record: Record,
    /// The first timestamp of the readings that `new_value` describes.
    pub from_ms: u64,
    /// The value at `from_ms` before this change.
    pub old_value: FieldValue,
    pub new_value: FieldValue,
}

/// The descriptions of an amended sensor.
#[derive(Debug)]
pub(super) struct SensorHistory {
    /// Each with its first timestamp, ascending from 0.
    versions: Vec<(u64, Sensor)>,
    changes: Vec<SensorChange>,
}

pub(super) type SensorHistories = HashMap<SensorId, SensorHistory>;

impl SensorHistory {
    fn find_version(&self, timestamp_ms: u64) -> usize {
        self.versions
            .partition_point(|(from_ms, _)| *from_ms <= timestamp_ms)
            - 1
    }

    /// Sets a field for every timestamp from `from_ms` on.
    fn apply_change(&mut self, record: &Record, from_ms: u64, new_value: &FieldValue) {
        let mut index = self.find_version(from_ms);
        let (version_from_ms, mut sensor) = self.versions[index].clone();
        let Some(old_value) = sensor.replace_field(new_value.clone()) else {
            return;
        };
        if version_from_ms < from_ms {
            index += 1;
            self.versions.insert(index, (from_ms, sensor));
        }
        for (_, sensor) in &mut self.versions[index..] {
            sensor.replace_field(new_value.clone());
        }
        self.changes.push(SensorChange {
            record: record.clone(),
            from_ms,
            old_value,
            new_value: new_value.clone(),
        });
    }
}

impl Registry {
    fn derive_history(&self, sensor: SensorId, records: &[Record]) -> Option<SensorHistory> {
        let mut amendments = Vec::new();
        for record in records
            .iter()
            .filter(|record| self.is_record_effective(record))
        {
            if let RecordBody::Amendment(amendment) = record.get_body()
                && let Some(stored_ms) = self.get_stored_time_ms(record, sensor.cell())
            {
                amendments.push((stored_ms, record, amendment));
            }
        }
        amendments.sort_by_key(|(stored_ms, record, _)| (*stored_ms, record.get_precedence()));
        let mut history = SensorHistory {
            versions: vec![(0, self.get_original_sensor(sensor)?.clone())],
            changes: Vec::new(),
        };
        for (stored_ms, record, amendment) in amendments {
            let amended = amendment
                .sensors
                .iter()
                .find(|amended| amended.sensor == sensor)?;
            for value in &amended.changes {
                history.apply_change(
                    record,
                    amendment.corrected_from_ms.unwrap_or(stored_ms),
                    value,
                );
            }
        }
        Some(history)
    }

    fn get_history(&self, sensor: SensorId) -> Option<&SensorHistory> {
        self.amendments.get(&sensor)?;
        let derive_all = || {
            let amendments = self.amendments.iter();
            amendments
                .filter_map(|(id, records)| Some((*id, self.derive_history(*id, records)?)))
                .collect()
        };
        self.sensor_views
            .histories
            .get_or_init(derive_all)
            .get(&sensor)
    }

    /// Returns the present description of `sensor`, or `None` if it has no definition or
    /// contradictory ones.
    pub fn get_sensor(&self, sensor: SensorId) -> Option<&Sensor> {
        self.get_sensor_at(sensor, u64::MAX)
    }

    /// Returns the description of the reading of `sensor` that has `timestamp_ms`.
    pub fn get_sensor_at(&self, sensor: SensorId, timestamp_ms: u64) -> Option<&Sensor> {
        match self.get_history(sensor) {
            Some(history) => Some(&history.versions[history.find_version(timestamp_ms)].1),
            None => self.get_original_sensor(sensor),
        }
    }

    /// Iterates over the descriptions of `sensor`, each with its first timestamp, ascending from 0.
    pub fn list_sensor_versions(&self, sensor: SensorId) -> impl Iterator<Item = (u64, &Sensor)> {
        let history = self.get_history(sensor);
        let original = self
            .get_original_sensor(sensor)
            .filter(|_| history.is_none());
        let versions = history.into_iter().flat_map(|history| &history.versions);
        (original.map(|sensor| (0, sensor)).into_iter())
            .chain(versions.map(|(from_ms, sensor)| (*from_ms, sensor)))
    }

    /// Returns the changes to `sensor`, in the order in which they apply.
    pub fn list_sensor_changes(&self, sensor: SensorId) -> &[SensorChange] {
        self.get_history(sensor)
            .map_or(&[], |history| &history.changes)
    }

    /// Returns all amendments that name `sensor`, effective or not, in no specified order.
    pub fn list_amendments(&self, sensor: SensorId) -> &[Record] {
        self.amendments.get(&sensor).map_or(&[], Vec::as_slice)
    }

    /// Iterates over the effective device lists that the cell of `sensor` holds and that name it.
    pub fn list_device_lists(&self, sensor: SensorId) -> impl Iterator<Item = &Site> {
        let lists = self.site_lists.get(&sensor).into_iter().flatten();
        lists.filter_map(|(record, index)| match record.get_body() {
            RecordBody::Sites(list) if self.is_record_effective(record) => list.sites.get(*index),
            _ => None,
        })
    }

    /// Returns, ascending, the sensors that a description puts at `site`, and all others that
    /// their device lists name for it. In an exhibit the latter can lack a definition.
    pub fn list_site_devices(&self, site: &str) -> Vec<SensorId> {
        let mut devices = BTreeSet::new();
        for sensor in self.list_site_sensors(site) {
            devices.insert(sensor);
            let lists = self
                .list_device_lists(sensor)
                .filter(|list| list.name == site);
            devices.extend(lists.flat_map(|list| &list.devices));
        }
        devices.into_iter().collect()
    }
}

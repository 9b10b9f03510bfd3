//! How amendments change a sensor's description over time.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use pastnet_protocol::SensorId;

use super::Registry;
use crate::{FieldValue, Hash, Record, RecordBody, Sensor};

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
    pub versions: Vec<(u64, Sensor)>,
    pub changes: Vec<SensorChange>,
}

pub(super) type SensorHistories = HashMap<SensorId, SensorHistory>;

impl Registry {
    /// Iterates over the amendments that correct the past, effective or not, each with its first timestamp.
    pub fn list_corrections(&self) -> impl Iterator<Item = (&Record, u64)> {
        self.list_records()
            .filter_map(|record| match record.get_body() {
                RecordBody::Amendment(amendment) => Some((record, amendment.corrected_from_ms?)),
                _ => None,
            })
    }

    /// Describes the sensors without the corrections `ids`, as an exhibit does that omits them as late.
    pub fn set_omitted_corrections(&mut self, ids: BTreeSet<Hash>) {
        (self.omitted_corrections, self.sensor_views) = (ids, Arc::default());
    }

    pub fn get_omitted_corrections(&self) -> &BTreeSet<Hash> {
        &self.omitted_corrections
    }
}

impl SensorHistory {
    pub fn derive(registry: &Registry, sensor: SensorId) -> Option<Self> {
        Self::derive_from(registry, sensor, registry.get_original_sensor(sensor)?)
    }

    /// Applies the amendments of `sensor` to `original`.
    pub fn derive_from(registry: &Registry, sensor: SensorId, original: &Sensor) -> Option<Self> {
        let mut amendments = Vec::new();
        for record in registry
            .list_amendments(sensor)
            .iter()
            .filter(|record| registry.is_record_effective(record))
            .filter(|record| !registry.omitted_corrections.contains(&record.id()))
        {
            if let RecordBody::Amendment(amendment) = record.get_body()
                && let Some(stored_ms) = registry.get_stored_time_ms(record, sensor.cell())
            {
                amendments.push((stored_ms, record, amendment));
            }
        }
        amendments.sort_by_cached_key(|(stored_ms, record, _)| {
            let is_dated_by_cell = registry.is_dated_by_cell(record, sensor.cell());
            (is_dated_by_cell, *stored_ms, record.get_precedence())
        });
        let mut history = Self {
            versions: vec![(0, original.clone())],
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

    pub fn find_version(&self, timestamp_ms: u64) -> usize {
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
        if new_value.is_id() {
            return;
        }
        self.changes.push(SensorChange {
            record: record.clone(),
            from_ms,
            old_value,
            new_value: new_value.clone(),
        });
    }
}

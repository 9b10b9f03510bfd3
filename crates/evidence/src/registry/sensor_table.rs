//! The definition of each sensor, and look-up by name and site.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};

use pastnet_protocol::SensorId;

use super::Registry;
use crate::{Record, RecordBody, Sensor, SensorBatch};

/// Which batch defines a sensor. The latest root-signed one applies. Without one, all effective
/// operator batches must agree, so that a stolen operator key cannot relabel readings.
#[derive(Clone, Copy, Debug)]
enum SensorDefinition {
    Missing,
    ByRoot(u32),
    ByOperator(u32),
    Ambiguous,
}

/// The sensors of one cell.
#[derive(Clone, Debug, Default)]
pub(super) struct SensorTable {
    /// All sensor records of the cell, effective or not.
    records: Vec<Record>,
    /// By sensor number; the values index `records`.
    definitions: Vec<SensorDefinition>,
}

fn get_batch(record: &Record) -> &SensorBatch {
    match record.get_body() {
        RecordBody::Sensors(batch) => batch,
        _ => unreachable!("a sensor table holds only sensor records"),
    }
}

impl SensorTable {
    fn get_entry(&self, record_index: u32, number: usize) -> Option<&Sensor> {
        let batch = get_batch(&self.records[record_index as usize]);
        batch.sensors[number - batch.get_numbers().start].as_ref()
    }

    pub fn get_sensor(&self, number: usize) -> Option<&Sensor> {
        match *self.definitions.get(number)? {
            SensorDefinition::ByRoot(index) | SensorDefinition::ByOperator(index) => {
                self.get_entry(index, number)
            }
            SensorDefinition::Missing | SensorDefinition::Ambiguous => None,
        }
    }

    pub fn list_records(&self) -> &[Record] {
        &self.records
    }

    /// Iterates over the records that cover one of `sensors`.
    pub fn list_covering_records(&self, sensors: &[SensorId]) -> impl Iterator<Item = &Record> {
        let numbers = BTreeSet::from_iter(sensors.iter().map(|sensor| sensor.number() as usize));
        (self.records.iter()).filter(move |record| {
            numbers
                .range(get_batch(record).get_numbers())
                .next()
                .is_some()
        })
    }

    /// Returns one more than the highest defined number.
    pub fn get_defined_count(&self) -> u32 {
        self.definitions.len() as u32
    }

    /// Returns the first number that no record has used.
    pub fn get_next_number(&self) -> u32 {
        let ends = self
            .records
            .iter()
            .map(|record| get_batch(record).get_numbers().end);
        ends.max().unwrap_or(0) as u32
    }

    pub fn is_defined_by_operator(&self, number: usize) -> bool {
        matches!(self.definitions[number], SensorDefinition::ByOperator(_))
    }

    pub fn add_record(&mut self, record: &Record, is_root: bool, is_effective: bool) {
        let index = self.records.len() as u32;
        self.records.push(record.clone());
        if !is_effective {
            return;
        }
        let numbers = get_batch(record).get_numbers();
        self.definitions.resize(
            self.definitions.len().max(numbers.end),
            SensorDefinition::Missing,
        );
        for number in numbers {
            self.definitions[number] = match self.definitions[number] {
                SensorDefinition::ByRoot(current)
                    if !is_root
                        || !super::supersedes(record, self.records.get(current as usize)) =>
                {
                    continue;
                }
                _ if is_root => SensorDefinition::ByRoot(index),
                SensorDefinition::Missing => SensorDefinition::ByOperator(index),
                SensorDefinition::ByOperator(current)
                    if self.get_entry(current, number) == self.get_entry(index, number) =>
                {
                    continue;
                }
                _ => SensorDefinition::Ambiguous,
            };
        }
    }
}

/// Sensors sorted by the hash of their name and of their site, which avoids copying the strings.
#[derive(Debug, Default)]
pub(super) struct SensorIndex {
    hasher: RandomState,
    by_name: Vec<(u64, SensorId)>,
    by_site: Vec<(u64, SensorId)>,
    pub successors: HashMap<SensorId, SensorId>,
}

impl SensorIndex {
    pub fn new(registry: &Registry) -> Self {
        let mut index = Self::default();
        for (id, sensor) in registry.list_sensors() {
            index
                .by_name
                .push((index.hasher.hash_one(&sensor.name), id));
            for (_, version) in registry.list_sensor_versions(id) {
                index
                    .by_site
                    .push((index.hasher.hash_one(&version.site), id));
            }
            (index.successors).extend(sensor.predecessor.map(|predecessor| (predecessor, id)));
        }
        index.by_name.sort_unstable();
        index.by_site.sort_unstable();
        index.by_site.dedup();
        index
    }

    /// Iterates over the sensors that may be called `name`.
    pub fn list_name_candidates(&self, name: &str) -> impl Iterator<Item = SensorId> {
        list_candidates(&self.by_name, self.hasher.hash_one(name))
    }

    /// Iterates over the sensors that may have served at `site`.
    pub fn list_site_candidates(&self, site: &str) -> impl Iterator<Item = SensorId> {
        list_candidates(&self.by_site, self.hasher.hash_one(site))
    }
}

fn list_candidates(entries: &[(u64, SensorId)], hash: u64) -> impl Iterator<Item = SensorId> {
    let candidates = entries[entries.partition_point(|entry| entry.0 < hash)..].iter();
    candidates
        .take_while(move |entry| entry.0 == hash)
        .map(|entry| entry.1)
}

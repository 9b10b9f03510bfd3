//! The definition of each sensor, and look-up by name and site.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};

use pastnet_protocol::SensorId;

use super::Registry;
use crate::{Hash, Record, RecordBody, Sensor, SensorBatch, is_totals_attribute};

/// What a batch rests on, in ascending order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Authority {
    Operator,
    /// An operator's batch that the cell has attested. Any two quorums share an honest slot, which
    /// endorses no batch that another contradicts, so attested batches agree.
    Attestation,
    Root,
}

/// Which batch defines a sensor. Only the effective batches of the highest authority count. Of the
/// root key's the latest applies. Others must agree, so that a stolen key cannot relabel readings.
#[derive(Clone, Copy, Debug)]
enum SensorDefinition {
    Missing,
    Defined(Authority, u32),
    Ambiguous(Authority),
}

/// The sensors of one cell.
#[derive(Clone, Debug, Default)]
pub(super) struct SensorTable {
    /// All sensor records of the cell, effective or not.
    records: Vec<Record>,
    /// By sensor number; the values index `records`.
    definitions: Vec<SensorDefinition>,
    /// The index in `records` of each record id.
    indices: HashMap<Hash, u32>,
}

fn get_batch(record: &Record) -> &SensorBatch {
    match record.get_body() {
        RecordBody::Sensors(batch) => batch,
        _ => unreachable!("a sensor table holds only sensor records"),
    }
}

/// Returns the entry of `record` for `number` as an exhibit shows it, without the record's spare entry.
/// Definitions are compared in this form, so that stations and verifiers agree on which are equal.
fn create_disclosed_entry(record: &Record, number: usize) -> Option<Sensor> {
    let batch = get_batch(record);
    let mut sensor = batch.sensors[number - batch.get_numbers().start].clone()?;
    if record.has_spare_entry() {
        (sensor.attributes).retain(|name, _| is_totals_attribute(name));
    }
    Some(sensor)
}

impl SensorTable {
    /// Returns whether `record`, which covers `number`, discloses the same entry as the definition of `number`.
    fn has_equal_definition(&self, record: &Record, number: usize) -> bool {
        let Some(SensorDefinition::Defined(_, index)) = self.definitions.get(number) else {
            return false;
        };
        let current = &self.records[*index as usize];
        current.id() == record.id()
            || create_disclosed_entry(current, number) == create_disclosed_entry(record, number)
    }

    fn get_entry(&self, record_index: u32, number: usize) -> Option<&Sensor> {
        let batch = get_batch(&self.records[record_index as usize]);
        batch.sensors[number - batch.get_numbers().start].as_ref()
    }

    pub fn get_sensor(&self, number: usize) -> Option<&Sensor> {
        match *self.definitions.get(number)? {
            SensorDefinition::Defined(_, index) => self.get_entry(index, number),
            SensorDefinition::Missing | SensorDefinition::Ambiguous(_) => None,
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

    /// Iterates over the records, effective or not, whose entry equals the definition of `number`.
    pub fn list_equal_records(&self, number: usize) -> impl Iterator<Item = &Record> {
        let is_defined = self.get_sensor(number).is_some();
        self.records.iter().filter(move |record| {
            is_defined
                && get_batch(record).get_numbers().contains(&number)
                && self.has_equal_definition(record, number)
        })
    }

    /// Returns one more than the highest defined number.
    pub fn get_defined_count(&self) -> u32 {
        self.definitions.len() as u32
    }

    /// Returns the first of `count` consecutive numbers that no record has used, above every sensor
    /// that has an effective entry. A void record therefore takes only its own numbers.
    pub fn find_unused_numbers(&self, count: usize) -> u32 {
        let is_sensor = |number: &usize| {
            self.get_sensor(*number).is_some()
                || matches!(self.definitions[*number], SensorDefinition::Ambiguous(_))
        };
        let mut first_number = (0..self.definitions.len())
            .rfind(is_sensor)
            .map_or(0, |it| it + 1);
        let ranges = self
            .records
            .iter()
            .map(|record| get_batch(record).get_numbers());
        let mut ranges = Vec::from_iter(ranges.filter(|range| range.end > first_number));
        ranges.sort_unstable_by_key(|range| range.start);
        for range in ranges {
            if range.start < first_number + count {
                first_number = first_number.max(range.end);
            }
        }
        first_number as u32
    }

    /// Returns whether some record covers `number`, and none that is effective.
    pub fn is_void(&self, number: usize) -> bool {
        matches!(
            self.definitions.get(number),
            None | Some(SensorDefinition::Missing)
        ) && (self.records.iter()).any(|record| get_batch(record).get_numbers().contains(&number))
    }

    /// Returns the record of the root key that defines `number`, if its entry is a disclosed `null`.
    pub fn get_cancellation(&self, number: usize) -> Option<&Record> {
        let SensorDefinition::Defined(Authority::Root, index) = *self.definitions.get(number)?
        else {
            return None;
        };
        let record = &self.records[index as usize];
        let entry_index = number - get_batch(record).get_numbers().start;
        (self.get_entry(index, number).is_none()
            && !record.list_withheld_entries().contains(&entry_index))
        .then_some(record)
    }

    /// Returns the authority of the definition of `number`, if it has one.
    pub fn get_authority(&self, number: usize) -> Option<Authority> {
        match *self.definitions.get(number)? {
            SensorDefinition::Defined(authority, _) => Some(authority),
            SensorDefinition::Missing | SensorDefinition::Ambiguous(_) => None,
        }
    }

    /// Returns whether each entry of `record` is the definition of its sensor, and some entry rests on
    /// an operator key alone.
    pub fn needs_attestation(&self, record: &Record) -> bool {
        let batch = get_batch(record);
        let mut entries = batch.get_numbers().zip(&batch.sensors);
        (batch.get_numbers()).any(|number| self.get_authority(number) == Some(Authority::Operator))
            && entries.all(|(number, entry)| {
                self.has_equal_definition(record, number)
                    && self.get_sensor(number) == entry.as_ref()
            })
    }

    /// Adds `record`, or raises its authority. `authority` is `None` unless it is effective.
    pub fn add_record(&mut self, record: &Record, authority: Option<Authority>) {
        let index = *self.indices.entry(record.id()).or_insert_with(|| {
            self.records.push(record.clone());
            self.records.len() as u32 - 1
        });
        let Some(authority) = authority else {
            return;
        };
        let numbers = get_batch(record).get_numbers();
        self.definitions.resize(
            self.definitions.len().max(numbers.end),
            SensorDefinition::Missing,
        );
        for number in numbers {
            self.definitions[number] = match self.definitions[number] {
                SensorDefinition::Defined(other, _) if other > authority => continue,
                SensorDefinition::Ambiguous(other) if other >= authority => continue,
                SensorDefinition::Defined(Authority::Root, current)
                    if !super::supersedes(record, self.records.get(current as usize)) =>
                {
                    continue;
                }
                SensorDefinition::Defined(other, current)
                    if other == authority && authority != Authority::Root =>
                {
                    if !self.has_equal_definition(record, number) {
                        SensorDefinition::Ambiguous(authority)
                    } else if super::supersedes(record, self.records.get(current as usize)) {
                        // The earliest record has the spare attributes, in any order of insertion.
                        continue;
                    } else {
                        SensorDefinition::Defined(authority, index)
                    }
                }
                _ => SensorDefinition::Defined(authority, index),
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

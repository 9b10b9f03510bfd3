//! The part of a registry that proves the rows of some sensors and describes nothing else.

use std::collections::hash_map::{Entry, HashMap};
use std::collections::{BTreeMap, BTreeSet};

use pastnet_protocol::{CellId, SensorId};

use super::Registry;
use crate::record::EntrySubject;
use crate::{Error, Hash, Record, Result, RootFingerprint};

/// The sensors whose rows are to be proved, and their cells.
struct Selection {
    sensors: BTreeSet<SensorId>,
    cells: BTreeSet<CellId>,
}

impl Selection {
    fn new(sensors: &[SensorId]) -> Self {
        Self {
            sensors: sensors.iter().copied().collect(),
            cells: sensors.iter().map(|sensor| sensor.cell()).collect(),
        }
    }

    fn needs_entry(&self, registry: &Registry, record: &Record, index: usize) -> bool {
        match record.get_body().get_entry_subject(index) {
            EntrySubject::Sensors(sensors) => sensors.iter().any(|id| self.sensors.contains(id)),
            EntrySubject::Cell(cell) => self.cells.contains(&cell),
            EntrySubject::Station(station) => {
                (self.cells.iter()).any(|cell| registry.get_tenure(*cell, station).is_some())
            }
            EntrySubject::WithdrawnRecord(id) => registry
                .get_record(&id)
                .is_none_or(|withdrawn| self.needs_entry(registry, withdrawn, 0)),
            EntrySubject::StationDetails => false,
        }
    }
}

impl Registry {
    /// Like [`Self::from_records`], but accepts withheld entries and unites the copies of a record.
    /// The result describes only the sensors for which [`Self::check_disclosure`] succeeds.
    pub fn from_disclosed_records(
        fingerprint: RootFingerprint,
        records: Vec<Record>,
    ) -> Result<Self> {
        let mut indices = HashMap::new();
        let mut merged: Vec<Record> = Vec::new();
        for record in records {
            match indices.entry(record.id()) {
                Entry::Vacant(entry) => {
                    entry.insert(merged.len());
                    merged.push(record);
                }
                Entry::Occupied(entry) => {
                    let first = &mut merged[*entry.get()];
                    if first.has_withheld_entries() {
                        *first = first.merge_entries(&record)?;
                    }
                }
            }
        }
        let mut registry = Self::new(fingerprint);
        registry.accepts_withheld_entries = true;
        registry.insert_all(merged)?;
        Ok(registry)
    }

    /// Returns the record that reissues the version 1 record `id`.
    pub fn get_superseding_record(&self, id: &Hash) -> Option<&Record> {
        self.superseding_records.get(id)
    }

    /// Returns whether the registry holds the record `id` or one that supersedes it.
    pub fn holds_or_supersedes(&self, id: &Hash) -> bool {
        self.get_record(id).is_some() || self.superseding_records.contains_key(id)
    }

    /// Iterates over the unsalted definitions that no record supersedes.
    pub fn list_unmigrated_records(&self) -> impl Iterator<Item = &Record> {
        self.list_records().filter(|record| {
            record.is_unsalted_definition() && self.get_superseding_record(&record.id()).is_none()
        })
    }

    /// Returns, by id, the records that an exhibit of `sensors` holds: those that are relevant to
    /// the sensors or in `listed_ids`, each replaced by the one that supersedes it, and without the
    /// entries about anything else. Unknown ids are skipped.
    pub fn disclose_records(
        &self,
        listed_ids: impl IntoIterator<Item = Hash>,
        sensors: &[SensorId],
    ) -> Result<Vec<Record>> {
        let selection = Selection::new(sensors);
        let relevant_ids = selection.cells.iter().flat_map(|cell| {
            let sensors = sensors.iter().filter(|sensor| sensor.cell() == *cell);
            self.list_relevant_record_ids(*cell, &Vec::from_iter(sensors.copied()))
        });
        let mut records = BTreeMap::new();
        for id in listed_ids.into_iter().chain(relevant_ids) {
            if let Some(record) = self.get_superseding_record(&id).or(self.get_record(&id)) {
                let dependencies = self.list_dependencies(record).into_iter();
                records.extend(
                    dependencies
                        .chain([record.clone()])
                        .map(|record| (record.id(), record)),
                );
            }
        }
        let withhold_entries = |record: &Record| {
            record.withhold_entries(|index| !selection.needs_entry(self, record, index))
        };
        records.values().map(withhold_entries).collect()
    }

    /// Fails if a record withholds an entry about one of `sensors`, their cells or those cells'
    /// stations, other than a station's own definition.
    pub fn check_disclosure(&self, sensors: &[SensorId]) -> Result<()> {
        let selection = Selection::new(sensors);
        for record in self
            .list_records()
            .filter(|record| record.has_withheld_entries())
        {
            let mut withheld = record.list_withheld_entries().into_iter();
            if let Some(index) = withheld.find(|index| selection.needs_entry(self, record, *index))
            {
                return Err(Error::WithheldEntry {
                    id: hex::encode(record.id()),
                    index,
                });
            }
        }
        Ok(())
    }
}

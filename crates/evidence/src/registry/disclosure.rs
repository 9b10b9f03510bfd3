//! The part of a registry that proves the rows of some sensors and describes nothing else.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_protocol::{CellId, SensorId};

use super::Registry;
use crate::read::SensorRange;
use crate::record::EntrySubject;
use crate::{Error, Hash, Record, RecordBody, Result, SiteSeriesRecord};

/// The sensors whose rows are to be proved, and their cells.
pub(super) struct Disclosure {
    sensors: BTreeSet<SensorId>,
    /// `sensors`, and the sensors under which the records of their sites are stored.
    homes: BTreeSet<SensorId>,
    /// The cells of `homes`.
    cells: BTreeSet<CellId>,
}

impl Disclosure {
    pub fn new(registry: &Registry, sensors: &[SensorId]) -> Self {
        let homes = sensors
            .iter()
            .flat_map(|sensor| registry.list_site_homes(*sensor));
        let homes = BTreeSet::from_iter(homes.chain(sensors.iter().copied()));
        Self {
            sensors: sensors.iter().copied().collect(),
            cells: homes.iter().map(|home| home.cell()).collect(),
            homes,
        }
    }

    fn needs_entry(&self, registry: &Registry, record: &Record, index: usize) -> bool {
        match record.get_body().get_entry_subject(index) {
            EntrySubject::Sensors(sensors) => sensors.iter().any(|id| self.sensors.contains(id)),
            EntrySubject::Series(homes) => homes.iter().any(|id| self.homes.contains(id)),
            EntrySubject::Cell(cell) => self.cells.contains(&cell),
            EntrySubject::Station(station) => {
                (self.cells.iter()).any(|cell| registry.get_tenure(*cell, station).is_some())
            }
            EntrySubject::WithdrawnRecord(id) => registry
                .get_record(&id)
                .is_none_or(|withdrawn| self.needs_entry(registry, withdrawn, 0)),
            EntrySubject::StationDetails | EntrySubject::SpareAttributes => false,
        }
    }

    pub fn disclose_records(
        &self,
        registry: &Registry,
        listed_ids: impl IntoIterator<Item = Hash>,
    ) -> Result<Vec<Record>> {
        let relevant_ids = self.cells.iter().flat_map(|cell| {
            let sensors = self.sensors.iter().filter(|sensor| sensor.cell() == *cell);
            registry.list_relevant_record_ids(*cell, &Vec::from_iter(sensors.copied()))
        });
        let cancelled_devices = BTreeSet::from_iter(
            (self
                .sensors
                .iter()
                .flat_map(|sensor| registry.list_device_lists(*sensor)))
            .flat_map(|site| &site.devices)
            .filter(|device| registry.get_cancellation(**device).is_some()),
        );
        let cancellations =
            (cancelled_devices.iter()).filter_map(|id| registry.get_cancellation(**id));
        let mut records = BTreeMap::from_iter(cancellations.map(|it| (it.id(), it.clone())));
        for id in listed_ids.into_iter().chain(relevant_ids) {
            if let Some(record) = registry
                .get_superseding_record(&id)
                .or(registry.get_record(&id))
            {
                let dependencies = registry.list_dependencies(record).into_iter();
                records.extend(
                    dependencies
                        .chain([record.clone()])
                        .map(|record| (record.id(), record)),
                );
            }
        }
        let is_cancellation = |record: &Record, index: usize| {
            matches!(record.get_body(), RecordBody::Sensors(batch)
                if registry.is_root_key(record.get_signer())
                    && matches!(batch.sensors.get(index), Some(None))
                    && cancelled_devices.contains(&SensorId(batch.first_sensor.0 + index as u32)))
        };
        let reasons = records.values().filter_map(|it| it.get_body().get_reason());
        let shared_reasons =
            registry.select_shared_reasons(reasons.collect(), |id| self.sensors.contains(&id));
        let withhold_entries = |record: &Record| {
            let has_shared_reason = registry.list_reason_sensors(record).is_some()
                && (record.get_body().get_reason()).is_some_and(|it| shared_reasons.contains(it));
            record.withhold_entries(|index| {
                index == 0 && has_shared_reason
                    || !self.needs_entry(registry, record, index) && !is_cancellation(record, index)
            })
        };
        records.values().map(withhold_entries).collect()
    }

    pub fn check_records(&self, registry: &Registry) -> Result<()> {
        for record in registry
            .list_records()
            .filter(|record| record.has_withheld_entries())
        {
            // No result depends on the reason of a record about sensors, which can name other sites.
            let first_index = usize::from(registry.list_reason_sensors(record).is_some());
            let mut withheld =
                (record.list_withheld_entries().into_iter()).filter(|index| *index >= first_index);
            // `check_site_disclosure` decides on the first entry, by the digest in the second.
            if matches!(record.get_body(), RecordBody::SiteSeries(it) if it.site_digest.flatten().is_some())
            {
                continue;
            }
            if let Some(index) = withheld.find(|index| self.needs_entry(registry, record, *index)) {
                return Err(Error::WithheldEntry {
                    id: hex::encode(record.id()),
                    index,
                });
            }
        }
        Ok(())
    }
}

/// Returns whether the disclosed site digest of `record` is among `digests`, or `None` without one.
fn has_site_digest(record: &Record, digests: &BTreeSet<Hash>) -> Option<bool> {
    match record.get_body() {
        RecordBody::SiteSeries(body) => Some(digests.contains(&body.site_digest??)),
        _ => None,
    }
}

fn hash_site_ids(site_ids: &BTreeSet<String>) -> BTreeSet<Hash> {
    (site_ids.iter().map(|id| SiteSeriesRecord::hash_site_id(id))).collect()
}

impl Registry {
    /// Returns the sensors for which `record` states a reason. `None` if it has none, or one about a station.
    fn list_reason_sensors(&self, record: &Record) -> Option<Vec<SensorId>> {
        record.get_body().get_reason()?;
        match record.get_body().get_entry_subject(0) {
            EntrySubject::Sensors(sensors) => Some(sensors),
            EntrySubject::WithdrawnRecord(id) => self.list_reason_sensors(self.get_record(&id)?),
            _ => None,
        }
    }

    /// Returns those of `reasons` that some record states for a sensor for which `is_own` returns false. One
    /// command signs its reason in a record for each cell and time, so a single record does not show that.
    pub fn select_shared_reasons<'a>(
        &self,
        reasons: BTreeSet<&'a str>,
        is_own: impl Fn(SensorId) -> bool,
    ) -> BTreeSet<&'a str> {
        let find_shared_reason = |record: &Record| {
            let reason = reasons.get(record.get_body().get_reason()?)?;
            let sensors = self.list_reason_sensors(record)?;
            (!sensors.into_iter().all(&is_own)).then_some(*reason)
        };
        self.list_records().filter_map(find_shared_reason).collect()
    }

    /// Returns the ids of the sites called `sites`, and of those that the sensors of `ranges` have in them.
    pub fn list_covered_site_ids(
        &self,
        ranges: &[SensorRange],
        sites: &[String],
    ) -> BTreeSet<String> {
        let mut site_ids = BTreeSet::new();
        for range in ranges.iter().filter(|it| it.from_ms < it.to_ms) {
            let later = (self.list_sensor_versions(range.sensor))
                .filter(|(from_ms, _)| (range.from_ms..range.to_ms).contains(from_ms));
            let first = self.get_sensor_at(range.sensor, range.from_ms);
            site_ids.extend(
                later
                    .map(|(_, it)| it)
                    .chain(first)
                    .map(|it| it.get_site_id()),
            );
        }
        for site in sites {
            let versions = (self.list_site_sensors(site).into_iter())
                .flat_map(|id| self.list_sensor_versions(id));
            site_ids.extend(
                versions
                    .filter(|(_, it)| it.site == *site)
                    .map(|(_, it)| it.get_site_id()),
            );
        }
        site_ids.into_iter().map(str::to_owned).collect()
    }

    /// Returns `records` without the ratings, shifts and annotations whose site digest is not of one of `site_ids`.
    pub fn withhold_other_sites(
        records: Vec<Record>,
        site_ids: &BTreeSet<String>,
    ) -> Result<Vec<Record>> {
        let digests = hash_site_ids(site_ids);
        let withhold_entry = |record: Record| match has_site_digest(&record, &digests) {
            Some(false) => record.withhold_entries(|index| index == 0),
            _ => Ok(record),
        };
        records.into_iter().map(withhold_entry).collect()
    }

    /// Fails if a rating, shift or annotation with the site digest of one of `site_ids` is withheld.
    pub fn check_site_disclosure(&self, site_ids: &BTreeSet<String>) -> Result<()> {
        let digests = hash_site_ids(site_ids);
        let mut withheld = self.list_records().filter(|it| it.has_withheld_entries());
        match withheld.find(|record| has_site_digest(record, &digests) == Some(true)) {
            Some(record) => Err(Error::WithheldEntry {
                id: hex::encode(record.id()),
                index: 0,
            }),
            None => Ok(()),
        }
    }
}

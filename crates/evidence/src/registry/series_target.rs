//! Which devices a rating, shift or annotation concerns, and under which names.

use std::collections::BTreeSet;

use pastnet_protocol::{CellId, SensorId};

use super::Registry;
use super::index::Topic;
use crate::{Hash, Record, RecordBody, Sensor, SeriesEntry};

/// What a series record names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeriesTarget<'a> {
    /// With the names at the time of signing.
    pub entry: &'a SeriesEntry,
    pub site_id: &'a str,
    pub variable_id: Option<&'a str>,
    pub unit: Option<&'a str>,
    /// Empty for all devices of the site.
    pub devices: &'a [SensorId],
    /// The sensor whose cell stores the record. `None` for a record of an earlier release that no
    /// migration has adopted.
    pub home: Option<SensorId>,
    /// Whether an operator's later rating cannot supersede it.
    pub has_root_precedence: bool,
}

impl<'a> SeriesTarget<'a> {
    /// Returns the target of `entry` for all devices, with its names as ids and without a home.
    pub fn from_entry(entry: &'a SeriesEntry) -> Self {
        Self {
            entry,
            site_id: &entry.site,
            variable_id: Some(&entry.variable),
            unit: None,
            devices: &[],
            home: None,
            has_root_precedence: false,
        }
    }

    /// Returns the names of the site and of the variable in `description`, if it has the site. A
    /// variable that it does not measure keeps its name, unless a channel with another id has that.
    pub fn find_names(&self, description: &'a Sensor) -> Option<(&'a str, &'a str)> {
        if description.get_site_id() != self.site_id {
            return None;
        }
        let (variables, name) = (&description.variables, self.entry.variable.as_str());
        let Some(id) = self.variable_id else {
            return Some((&description.site, name));
        };
        match (0..variables.len()).find(|channel| description.get_variable_id(*channel) == id) {
            Some(channel) => Some((&description.site, &variables[channel].name)),
            None if variables.iter().any(|variable| variable.name == name) => None,
            None => Some((&description.site, name)),
        }
    }

    /// Returns whether the record concerns `sensor` while that is at the site.
    pub fn has_device(&self, sensor: SensorId) -> bool {
        self.devices.is_empty() || self.devices.contains(&sensor)
    }
}

impl Registry {
    /// Returns what `record` names. `None` if it is no series record, if its entry is withheld, or if a
    /// migration lists it as a copy.
    pub fn get_series_target<'a>(&'a self, record: &'a Record) -> Option<SeriesTarget<'a>> {
        let is_root = self.is_root_key(record.get_signer());
        let series = match record.get_body() {
            RecordBody::Series(series) => series,
            RecordBody::SiteSeries(body) => {
                let entry = body.entry.as_ref()?;
                return Some(SeriesTarget {
                    entry: &entry.series,
                    site_id: &entry.site_id,
                    variable_id: entry.variable_id.as_deref(),
                    unit: entry.unit.as_deref(),
                    devices: &entry.devices,
                    home: Some(body.home),
                    has_root_precedence: is_root,
                });
            }
            _ => return None,
        };
        let entry = series.entry.as_ref()?;
        let target = SeriesTarget {
            devices: &series.sensors,
            has_root_precedence: is_root,
            ..SeriesTarget::from_entry(entry)
        };
        let link = self.index.get_latest(Topic::Adoption(record.id()));
        let Some(RecordBody::SiteLink(link)) = link.map(Record::get_body) else {
            return Some(target);
        };
        let mut adopted = link.migration.as_ref()?.adopted.iter();
        let adopted = adopted.find(|adopted| adopted.id == record.id())?;
        Some(SeriesTarget {
            unit: adopted.unit.as_deref(),
            devices: &[],
            home: Some(series.sensors[0]),
            has_root_precedence: is_root && !adopted.is_delegated,
            ..target
        })
    }

    /// Returns whether a migration has adopted the series record `id`, or has ended it as a copy.
    pub fn is_series_record_migrated(&self, id: Hash) -> bool {
        self.index.get_latest(Topic::Adoption(id)).is_some()
    }

    /// Iterates over the series records that name `site_id`, effective or not, earliest first.
    pub fn list_site_records(
        &self,
        site_id: &str,
    ) -> impl Iterator<Item = (&Record, SeriesTarget<'_>)> + use<'_> {
        (self.index.list_site_records(site_id).iter())
            .filter_map(|record| Some((record, self.get_series_target(record)?)))
    }

    /// Iterates over the site ids that series records name, ascending.
    pub fn list_series_site_ids(&self) -> impl Iterator<Item = &str> {
        self.index.list_site_ids()
    }

    /// Returns, ascending, the homes that the effective links of `sensor` name.
    pub fn list_linked_homes(&self, sensor: SensorId) -> Vec<SensorId> {
        let links = self.index.list_records(Topic::SiteLink(sensor)).iter();
        sort_homes(list_link_homes(links.filter(|link| self.is_record_effective(link))).collect())
    }

    /// Returns the cells that store records of the site of one of `sensors`, and are not that sensor's own.
    pub fn list_home_cells(&self, sensors: impl IntoIterator<Item = SensorId>) -> BTreeSet<CellId> {
        let list_cells = |sensor: SensorId| {
            let homes = self.list_linked_homes(sensor).into_iter();
            homes
                .map(|home| home.cell())
                .filter(move |cell| *cell != sensor.cell())
        };
        sensors.into_iter().flat_map(list_cells).collect()
    }

    /// Returns, ascending, the other sensors under which records of the sites of `sensor` are stored:
    /// the linked ones, and those of the held records.
    pub fn list_site_homes(&self, sensor: SensorId) -> Vec<SensorId> {
        let mut homes = self.list_linked_homes(sensor);
        let records = self.list_series_history(sensor).into_iter();
        homes.extend(records.filter_map(|record| self.get_series_target(record)?.home));
        homes.retain(|home| *home != sensor);
        sort_homes(homes)
    }

    /// Returns, ascending, those of [`Self::list_site_homes`] whose records the summaries of `sensor` do
    /// not list. A reader needs their summaries too.
    pub fn list_remote_homes(&self, sensor: SensorId) -> Vec<SensorId> {
        let listed = self.list_listed_homes(&[sensor]);
        let mut homes = self.list_site_homes(sensor);
        homes.retain(|home| listed.binary_search(home).is_err());
        homes
    }

    /// Returns, ascending, the sensors whose series records the summaries of `sensors` list: those
    /// themselves, and the homes in their cell that a link of theirs names, effective or not.
    pub(super) fn list_listed_homes(&self, sensors: &[SensorId]) -> Vec<SensorId> {
        let mut homes = sensors.to_vec();
        for sensor in sensors {
            let links = self.index.list_records(Topic::SiteLink(*sensor)).iter();
            homes.extend(list_link_homes(links).filter(|home| home.cell() == sensor.cell()));
        }
        sort_homes(homes)
    }
}

fn list_link_homes<'a>(links: impl Iterator<Item = &'a Record>) -> impl Iterator<Item = SensorId> {
    let homes = links.flat_map(|link| match link.get_body() {
        RecordBody::SiteLink(link) => link.homes.as_slice(),
        _ => &[],
    });
    homes.copied()
}

fn sort_homes(mut homes: Vec<SensorId>) -> Vec<SensorId> {
    homes.sort_unstable();
    homes.dedup();
    homes
}

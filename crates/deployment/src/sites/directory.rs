//! The devices of each site, and the ids of the names of sites and variables.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use pastnet_evidence::{FieldValue, RecordBody, Registry, Sensor};
use pastnet_protocol::{CellId, SensorId};
use pastnet_rows::{intersect_ranges, list_descriptions};

use crate::list_defined_sensors;

/// One description of a device, with the timestamps from its installation on that it describes.
#[derive(Clone)]
pub(super) struct Placement<'a> {
    pub sensor: SensorId,
    pub range_ms: Range<u64>,
    pub description: &'a Sensor,
}

/// The descriptions that sensors will have once their amendments are attested.
pub(super) type AmendedSensors = BTreeMap<SensorId, Vec<(Range<u64>, Sensor)>>;

/// Iterates over the placements of `sensor`, ascending.
pub(super) fn list_placements(
    registry: &Registry,
    sensor: SensorId,
) -> impl Iterator<Item = Placement<'_>> {
    let placements =
        list_descriptions(registry, sensor).map(move |(range_ms, description)| Placement {
            sensor,
            range_ms: intersect_ranges(&range_ms, &(description.installed_at_ms..u64::MAX)),
            description,
        });
    placements.filter(|placement| !placement.range_ms.is_empty())
}

/// Returns the first of `name`, `name#2`, `name#3` and so on for which `is_used` returns false. Two
/// machines thus choose the same id.
pub(super) fn find_unused_id(name: &str, is_used: impl Fn(&str) -> bool) -> String {
    let (mut id, mut number) = (name.to_owned(), 1);
    while is_used(&id) {
        number += 1;
        id = format!("{name}#{number}");
    }
    id
}

/// Returns by id the name that the latest record has given a site, unless only definitions have and it is the id.
fn list_last_names(registry: &Registry) -> BTreeMap<&str, &str> {
    let mut records = Vec::from_iter(registry.list_records().filter(|record| {
        matches!(
            record.get_body(),
            RecordBody::Sensors(_) | RecordBody::Amendment(_)
        ) && registry.is_record_effective(record)
    }));
    records.sort_by_key(|record| record.get_issued_at_ms());
    let mut names = BTreeMap::new();
    for record in records {
        let sensors = list_defined_sensors(record);
        names.extend(
            sensors.filter_map(|(_, it)| Some((it.ids.site.as_deref()?, it.site.as_str()))),
        );
        let RecordBody::Amendment(amendment) = record.get_body() else {
            continue;
        };
        for amended in &amendment.sensors {
            let mut labels = None;
            for value in &amended.changes {
                match (value, &mut labels) {
                    (FieldValue::Site(name), _) => labels = Some((name.as_str(), name.as_str())),
                    (FieldValue::SiteId(id), Some(labels)) => labels.0 = id,
                    _ => {}
                }
            }
            names.extend(labels);
        }
    }
    names
}

/// The placements of all sites.
pub struct SiteDirectory<'a> {
    pub(super) registry: &'a Registry,
    /// By site id, from the oldest device to the newest.
    placements: HashMap<&'a str, Vec<Placement<'a>>>,
    /// The ids of each name, first that of its oldest device. There are several only after a race with a rename.
    name_ids: HashMap<&'a str, Vec<&'a str>>,
    /// The last name of each site that has lost all its devices, by id.
    vacant_names: BTreeMap<&'a str, &'a str>,
}

impl<'a> SiteDirectory<'a> {
    /// Reads every sensor of `registry`.
    pub fn new(registry: &'a Registry) -> Self {
        static NO_AMENDMENTS: AmendedSensors = AmendedSensors::new();
        Self::with_amendments(registry, &NO_AMENDMENTS)
    }

    pub(super) fn with_amendments(registry: &'a Registry, amended: &'a AmendedSensors) -> Self {
        let sensors = registry
            .list_sensors()
            .filter(|(id, _)| !amended.contains_key(id));
        let mut all = Vec::from_iter(sensors.flat_map(|(id, _)| list_placements(registry, id)));
        for (sensor, descriptions) in amended {
            all.extend(
                descriptions
                    .iter()
                    .map(|(range_ms, description)| Placement {
                        sensor: *sensor,
                        range_ms: range_ms.clone(),
                        description,
                    }),
            );
        }
        all.sort_by_key(|placement| (placement.description.installed_at_ms, placement.sensor));
        let (mut placements, mut name_ids) =
            (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
        for placement in all {
            let id = placement.description.get_site_id();
            let ids = name_ids
                .entry(placement.description.site.as_str())
                .or_default();
            if !ids.contains(&id) {
                ids.push(id);
            }
            placements.entry(id).or_default().push(placement);
        }
        let mut vacant_names = list_last_names(registry);
        vacant_names.retain(|id, _| !placements.contains_key(id));
        Self {
            registry,
            placements,
            vacant_names,
            name_ids,
        }
    }

    pub(super) fn list_site_ids(&self) -> impl Iterator<Item = &str> {
        self.placements.keys().copied()
    }

    pub(super) fn list_placements(&self, site_id: &str) -> &[Placement<'a>] {
        self.placements.get(site_id).map_or(&[], Vec::as_slice)
    }

    /// Returns the devices that have served at the site.
    pub(super) fn list_devices(&self, site_id: &str) -> BTreeSet<SensorId> {
        (self.list_placements(site_id).iter())
            .map(|placement| placement.sensor)
            .collect()
    }

    /// Returns the cells that hold a device or a record of the site, as far as the registry knows.
    pub fn list_cells(&self, site_id: &str) -> BTreeSet<CellId> {
        let registry = self.registry;
        let placements = self.list_placements(site_id);
        let names = BTreeSet::from_iter(placements.iter().map(|it| it.description.site.as_str()));
        let listed = names
            .into_iter()
            .flat_map(|name| registry.list_site_devices(name));
        let linked = placements
            .iter()
            .flat_map(|it| registry.list_linked_homes(it.sensor));
        (listed.chain(linked).chain(self.list_homes(site_id)))
            .map(|sensor| sensor.cell())
            .collect()
    }

    /// Returns the homes of the records that concern every device of the site. A void record counts too,
    /// so that exhibits name it, unless no record has defined its home.
    pub(super) fn list_homes(&self, site_id: &str) -> BTreeSet<SensorId> {
        let records = self.registry.list_site_records(site_id);
        let homes =
            records.filter_map(|(_, target)| target.home.filter(|home| target.devices != [*home]));
        let mut homes = BTreeSet::from_iter(homes);
        homes.retain(|home| self.registry.was_sensor_defined(*home));
        homes
    }

    /// Returns the ids that devices give the site called `name`.
    pub(super) fn list_name_ids(&self, name: &str) -> &[&'a str] {
        self.name_ids.get(name).map_or(&[], Vec::as_slice)
    }

    /// Returns the id of the site called `name`, if it has a device.
    pub fn find_site_id(&self, name: &str) -> Option<&'a str> {
        self.list_name_ids(name).first().copied()
    }

    /// Like [`Self::find_site_id`], with an unused id for a new name. A site that has lost its last
    /// device keeps its name, and thereby its records.
    pub(super) fn choose_site_id(&self, name: &str) -> String {
        let find_vacant_id = || {
            self.vacant_names
                .iter()
                .find_map(|(id, last)| (*last == name).then_some(*id))
        };
        (self
            .find_site_id(name)
            .or_else(find_vacant_id)
            .map(str::to_owned))
        .unwrap_or_else(|| find_unused_id(name, |id| self.is_site_id_used(id)))
    }

    pub(super) fn is_site_id_used(&self, id: &str) -> bool {
        self.placements.contains_key(id) || self.vacant_names.contains_key(id)
    }

    /// Iterates over the name and the id of each channel at the site.
    pub(super) fn list_variables(&self, site_id: &str) -> impl Iterator<Item = (&'a str, &'a str)> {
        (self.list_placements(site_id).iter()).flat_map(|placement| {
            let description = placement.description;
            (description.variables.iter().enumerate())
                .map(move |(channel, it)| (it.name.as_str(), description.get_variable_id(channel)))
        })
    }

    /// Returns the id of the variable called `name`, if a device of the site measures it.
    pub(super) fn find_variable_id(&self, site_id: &str, name: &str) -> Option<&'a str> {
        (self.list_variables(site_id)).find_map(|(other, id)| (other == name).then_some(id))
    }

    /// Like [`Self::find_variable_id`], with an id that no channel of the site has for a new name.
    pub(super) fn choose_variable_id(&self, site_id: &str, name: &str) -> String {
        let is_used = |id: &str| self.list_variables(site_id).any(|(_, other)| other == id);
        (self.find_variable_id(site_id, name).map(str::to_owned))
            .unwrap_or_else(|| find_unused_id(name, is_used))
    }

    /// Gives the new device `sensor` the ids of its names.
    pub(crate) fn assign_ids(&self, sensor: &mut Sensor) {
        let site_id = self.choose_site_id(&sensor.site);
        for (variable, channel) in sensor.variables.clone().iter().zip(0..) {
            let id = self.choose_variable_id(&site_id, &variable.name);
            sensor.replace_field(FieldValue::VariableId(channel, id));
        }
        sensor.replace_field(FieldValue::SiteId(site_id));
    }

    /// Returns whether the queued device `sensor` has a name that stands for another id by now.
    pub(crate) fn has_outdated_ids(&self, sensor: &Sensor) -> bool {
        let site_id = sensor.get_site_id();
        self.find_site_id(&sensor.site)
            .is_some_and(|id| id != site_id)
            || sensor
                .variables
                .iter()
                .enumerate()
                .any(|(channel, variable)| {
                    (self.find_variable_id(site_id, &variable.name))
                        .is_some_and(|id| id != sensor.get_variable_id(channel))
                })
    }
}

//! The registry's sensors, sites and variables, sorted by name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pastnet_client::rows::list_descriptions;
use pastnet_evidence::{Attributes, Coordinates, Registry, Sensor};
use pastnet_protocol::SensorId;

pub struct Catalog {
    pub registry: Arc<Registry>,
    /// Ascending by name.
    pub sensors: Vec<SensorId>,
    /// The same sensors, ascending by id.
    pub sensors_by_id: Vec<SensorId>,
    /// The sensors with a declaration, in force or not, ascending by id.
    pub declared_sensors: Vec<SensorId>,
    /// Ascending by name.
    pub sites: Vec<Site>,
    /// Ascending.
    pub variables: Vec<String>,
}

pub struct Site {
    pub name: String,
    /// The devices that are or were at the site, in order of their arrival there.
    pub sensors: Vec<SensorId>,
    /// The latest that a device had while it was at the site.
    pub coordinates: Option<Coordinates>,
}

impl Catalog {
    pub fn build(registry: Arc<Registry>) -> Self {
        let mut sensors: Vec<(SensorId, &Sensor)> = registry.list_sensors().collect();
        let mut descriptions = Vec::from_iter(sensors.iter().flat_map(|&(id, _)| {
            list_descriptions(&registry, id).map(move |(range_ms, sensor)| {
                (range_ms.start.max(sensor.installed_at_ms), id, sensor)
            })
        }));
        descriptions.sort_by_key(|(from_ms, ..)| *from_ms);
        let mut sites = BTreeMap::new();
        let mut variables = BTreeSet::new();
        for (_, id, sensor) in descriptions {
            let create_site = || Site {
                name: sensor.site.clone(),
                sensors: Vec::new(),
                coordinates: None,
            };
            let site = sites.entry(&sensor.site).or_insert_with(create_site);
            if !site.sensors.contains(&id) {
                site.sensors.push(id);
            }
            site.coordinates = sensor.coordinates.or(site.coordinates);
            variables.extend(sensor.variables.iter().map(|variable| &variable.name));
        }
        let sensors_by_id = Vec::from_iter(sensors.iter().map(|(id, _)| *id));
        let is_declared = |id: &SensorId| !registry.list_sensor_declarations(*id).is_empty();
        sensors.sort_by_key(|(_, sensor)| &sensor.name);
        Self {
            declared_sensors: sensors_by_id.iter().copied().filter(is_declared).collect(),
            sensors_by_id,
            sensors: sensors.into_iter().map(|(id, _)| id).collect(),
            sites: sites.into_values().collect(),
            variables: variables.into_iter().cloned().collect(),
            registry,
        }
    }

    /// Returns the definition of `sensor`, which must come from this catalog.
    pub fn get_sensor(&self, sensor: SensorId) -> &Sensor {
        self.registry
            .get_sensor(sensor)
            .expect("the catalog lists only defined sensors")
    }

    /// Returns, for each attribute name, the value that the latest device had when it was last at `site`.
    pub fn collect_attributes(&self, site: &Site) -> Attributes {
        let descriptions = site.sensors.iter().filter_map(|id| {
            let descriptions = list_descriptions(&self.registry, *id);
            descriptions
                .filter(|(_, sensor)| sensor.site == site.name)
                .last()
        });
        descriptions
            .flat_map(|(_, sensor)| sensor.attributes.clone())
            .collect()
    }

    /// Returns the index in `sites`.
    pub fn find_site(&self, name: &str) -> Option<usize> {
        self.sites
            .binary_search_by(|site| site.name.as_str().cmp(name))
            .ok()
    }

    /// Returns the index in `variables`.
    pub fn find_variable(&self, name: &str) -> Option<usize> {
        self.variables
            .binary_search_by(|variable| variable.as_str().cmp(name))
            .ok()
    }
}

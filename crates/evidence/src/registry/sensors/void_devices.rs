//! The devices whose definitions a revocation has voided. Their readings count nowhere, and every
//! total and exhibit of their sites names them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pastnet_protocol::{CellId, SensorId};

use super::super::index::Topic;
use super::super::sensor_history::SensorHistory;
use super::SensorViews;
use crate::{Record, RecordBody, Registry, Sensor};

/// An undefined sensor that a void record defines.
#[derive(Debug)]
pub(super) struct VoidDefinition {
    record: Record,
    original: Sensor,
    /// The name of each of its sites, by the site's id.
    site_names: BTreeMap<String, String>,
}

#[derive(Debug, Default)]
pub(super) struct VoidDefinitions {
    by_sensor: BTreeMap<SensorId, VoidDefinition>,
    by_site_id: BTreeMap<String, Vec<SensorId>>,
}

impl VoidDefinitions {
    fn derive(registry: &Registry) -> Self {
        let mut records = Vec::new();
        for (cell, table) in &registry.sensor_tables {
            let void = (table.list_records().iter()).filter(|it| !registry.is_record_effective(it));
            records.extend(void.map(|it| (registry.get_stored_time_ms(it, *cell).is_none(), it)));
        }
        // A thief can backdate a further definition, but no cell attests one that another contradicts.
        records.sort_by_key(|(is_unattested, record)| (*is_unattested, record.get_precedence()));
        let mut definitions = Self::default();
        for (_, record) in records {
            let RecordBody::Sensors(batch) = record.get_body() else {
                continue;
            };
            for (id, entry) in (batch.first_sensor.0..).map(SensorId).zip(&batch.sensors) {
                if let Some(original) = entry
                    && registry.get_original_sensor(id).is_none()
                    && !definitions.by_sensor.contains_key(&id)
                {
                    definitions.add_definition(registry, id, record, original);
                }
            }
        }
        definitions
    }

    fn add_definition(
        &mut self,
        registry: &Registry,
        id: SensorId,
        record: &Record,
        original: &Sensor,
    ) {
        let history = SensorHistory::derive_from(registry, id, original);
        let versions = history.into_iter().flat_map(|history| history.versions);
        let site_names =
            BTreeMap::from_iter(versions.map(|(_, it)| (it.get_site_id().to_owned(), it.site)));
        for site_id in site_names.keys() {
            (self.by_site_id.entry(site_id.clone()).or_default()).push(id);
        }
        let definition = VoidDefinition {
            record: record.clone(),
            original: original.clone(),
            site_names,
        };
        self.by_sensor.insert(id, definition);
    }
}

impl Registry {
    fn get_void_definitions(&self) -> &VoidDefinitions {
        (self.sensor_views.void_definitions).get_or_init(|| VoidDefinitions::derive(self))
    }

    /// Returns the void record that defines `sensor`, with its entry, unless `sensor` is defined.
    pub fn get_void_definition(&self, sensor: SensorId) -> Option<(&Record, &Sensor)> {
        let definition = self.get_void_definitions().by_sensor.get(&sensor)?;
        Some((&definition.record, &definition.original))
    }

    /// Iterates over the sensors of `cell` that have only a void definition, each with that.
    pub fn list_void_cell_sensors(
        &self,
        cell: CellId,
    ) -> impl Iterator<Item = (SensorId, &Sensor)> {
        let definitions = self
            .get_void_definitions()
            .by_sensor
            .range(SensorId::new(cell, 0)..);
        (definitions.take_while(move |(id, _)| id.cell() == cell))
            .map(|(id, it)| (*id, &it.original))
    }

    /// Iterates over the sensors that have only a void definition, with each name that one gives a site of theirs.
    pub fn list_void_placements(&self) -> impl Iterator<Item = (SensorId, &str)> {
        (self.get_void_definitions().by_sensor.iter())
            .flat_map(|(id, it)| it.site_names.values().map(|name| (*id, name.as_str())))
    }

    /// Returns whether a record defines the cell of `sensor`, with its entry disclosed or not.
    pub fn has_cell_definition(&self, sensor: SensorId) -> bool {
        self.list_records().any(|record| {
            matches!(record.get_body(), RecordBody::Cells(cells) if cells.iter().any(|it| it.id == sensor.cell()))
        })
    }

    /// Returns whether a record withholds its entry for `sensor`.
    pub fn has_withheld_definition(&self, sensor: SensorId) -> bool {
        let withholds_entry = |record: &Record| {
            matches!(record.get_body(), RecordBody::Sensors(batch)
                if (record.list_withheld_entries()).contains(&((sensor.0 - batch.first_sensor.0) as usize)))
        };
        (self.sensor_tables.get(&sensor.cell()))
            .is_some_and(|table| table.list_covering_records(&[sensor]).any(withholds_entry))
    }

    /// Returns whether the root key has cancelled `sensor`, and no void record discloses its entry.
    pub fn lacks_void_definition(&self, sensor: SensorId) -> bool {
        let discloses_entry = |record: &Record| match record.get_body() {
            RecordBody::Sensors(batch) if !self.is_record_effective(record) => {
                let index = (sensor.0 - batch.first_sensor.0) as usize;
                !record.list_withheld_entries().contains(&index)
            }
            _ => false,
        };
        let table = self.sensor_tables.get(&sensor.cell());
        self.get_cancellation(sensor).is_some()
            && table.is_some_and(|it| !it.list_covering_records(&[sensor]).any(discloses_entry))
    }

    /// Returns the sensors of `site`, and all others that their device lists name for it, effective or not.
    fn list_named_site_devices(&self, site: &str) -> BTreeSet<SensorId> {
        let mut devices = BTreeSet::new();
        for sensor in self.list_site_sensors(site) {
            let records = self.index.list_records(Topic::SiteList(sensor)).iter();
            let lists = records.flat_map(|record| match record.get_body() {
                RecordBody::Sites(list) => list.sites.as_slice(),
                _ => &[],
            });
            let listed = (lists.filter(|list| list.name == site && list.devices.contains(&sensor)))
                .flat_map(|list| &list.devices);
            devices.extend(listed.chain([&sensor]));
        }
        devices
    }

    /// Lists the void amendments of the defined sensors that are, or that a device list puts, at `site`.
    pub fn list_void_site_amendments(&self, site: &str) -> Vec<(SensorId, &Sensor, &Record)> {
        let mut amendments = Vec::new();
        for id in self.list_named_site_devices(site) {
            let void = (self.list_amendments(id).iter()).filter(|it| !self.is_record_effective(it));
            amendments.extend(void.filter_map(|record| Some((id, self.get_sensor(id)?, record))));
        }
        amendments.sort_by_key(|(id, _, record)| (*id, record.id()));
        amendments.dedup_by_key(|(id, _, record)| (*id, record.id()));
        amendments
    }

    /// Returns the undefined sensors that a void definition or a device list, effective or not, puts at
    /// `site`. Each has the name that its own description gives that site, if there is one.
    pub fn list_void_site_devices(&self, site: &str) -> BTreeMap<SensorId, Option<&str>> {
        let named = self.list_named_site_devices(site).into_iter();
        let undefined = named.filter(|id| self.get_sensor(*id).is_none());
        let mut devices = BTreeMap::from_iter(undefined.map(|id| (id, None)));
        let versions =
            (self.list_site_sensors(site).into_iter()).flat_map(|id| self.list_sensor_versions(id));
        let site_ids = BTreeSet::from_iter(
            (versions.filter(|(_, it)| it.site == site)).map(|(_, it)| it.get_site_id()),
        );
        let definitions = self.get_void_definitions();
        if site_ids.is_empty() {
            // All devices of the site are void, so only their definitions have its name.
            for (id, definition) in &definitions.by_sensor {
                let name = definition.site_names.values().find(|name| *name == site);
                devices.extend(name.map(|name| (*id, Some(name.as_str()))));
            }
        }
        for site_id in site_ids {
            for id in definitions.by_site_id.get(site_id).into_iter().flatten() {
                devices.insert(
                    *id,
                    Some(definitions.by_sensor[id].site_names[site_id].as_str()),
                );
            }
        }
        devices
    }

    /// Returns the error message for a `site` that has no sensor.
    pub fn describe_unknown_site(&self, site: &str) -> String {
        let names = (self.list_void_site_devices(site).into_keys())
            .filter_map(|id| Some(format!("{:?}", self.get_void_definition(id)?.1.name)));
        match Vec::from_iter(names).join(", ") {
            names if names.is_empty() => format!("site {site:?} is not in the registry"),
            names => format!(
                "a revocation has voided every device of site {site:?}: {names}; `pastnet total` states their volumes"
            ),
        }
    }

    /// Returns a registry in which `sensor` has its void definition, and is the only device of every
    /// site. An insertion undoes that.
    pub fn restore_void_device(&self, sensor: SensorId) -> Option<Self> {
        let (_, original) = self.get_void_definition(sensor)?;
        let views = SensorViews {
            restored: Some((sensor, original.clone())),
            ..SensorViews::default()
        };
        Some(Self {
            sensor_views: Arc::new(views),
            ..self.clone()
        })
    }
}

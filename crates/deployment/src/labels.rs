//! Builds the records that describe sensors and sites: amendments and device lists.

use std::collections::BTreeMap;

use anyhow::Result;
use pastnet_evidence::{Amendment, FieldValue, RecordBody, SensorAmendment, Site, SiteList};
use pastnet_protocol::{CellId, SensorId};
use rayon::prelude::*;

use crate::change::{ChangeBuilder, split_entries};

impl ChangeBuilder {
    /// Signs `amendments`, and the device lists of the sites that they move sensors to.
    /// `corrected_from_ms` needs the root key. [`crate::SiteAmendment`] adds the ids of their names.
    pub fn amend_sensors(
        &mut self,
        mut amendments: Vec<SensorAmendment>,
        corrected_from_ms: Option<u64>,
        reason: &str,
    ) -> Result<()> {
        amendments.sort_by_key(|amended| amended.sensor);
        let mut bodies = Vec::new();
        for cell_amendments in
            amendments.chunk_by(|left, right| left.sensor.cell() == right.sensor.cell())
        {
            for sensors in split_entries(cell_amendments, |amended| &amended.changes) {
                bodies.push(RecordBody::Amendment(Amendment {
                    sensors: sensors.to_vec(),
                    corrected_from_ms,
                    reason: reason.to_owned(),
                }));
            }
        }
        self.add_records(bodies)?;
        let mut moved = Vec::new();
        for SensorAmendment { sensor, changes } in amendments {
            for change in changes {
                if let FieldValue::Site(site) = change {
                    moved.push((site, sensor));
                }
            }
        }
        self.add_site_lists(moved)
    }

    /// Gives each cell with a device of one of the sites of `devices` the site's device list,
    /// unless the site has one device or the cell holds that list.
    pub fn add_site_lists(&mut self, mut devices: Vec<(String, SensorId)>) -> Result<()> {
        devices.par_sort_unstable();
        let registry = &self.change.registry;
        let mut cell_sites = BTreeMap::<CellId, Vec<Site>>::new();
        for site_devices in devices.chunk_by(|left, right| left.0 == right.0) {
            let name = &site_devices[0].0;
            let mut devices = registry.list_site_sensors(name);
            devices.extend(site_devices.iter().map(|(_, device)| device));
            devices.sort_unstable();
            devices.dedup();
            if devices.len() == 1 {
                continue;
            }
            let site = Site {
                devices,
                name: name.clone(),
            };
            for cell_devices in site
                .devices
                .chunk_by(|left, right| left.cell() == right.cell())
            {
                if !registry
                    .list_device_lists(cell_devices[0])
                    .any(|list| *list == site)
                {
                    cell_sites
                        .entry(cell_devices[0].cell())
                        .or_default()
                        .push(site.clone());
                }
            }
        }
        let mut bodies = Vec::new();
        for (cell, sites) in cell_sites {
            let create_body = |sites: &[Site]| {
                RecordBody::Sites(SiteList {
                    cell,
                    sites: sites.to_vec(),
                })
            };
            bodies.extend(split_entries(&sites, |site| &site.devices).map(create_body));
        }
        self.add_records(bodies)
    }
}

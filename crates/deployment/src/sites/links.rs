//! The links through which the summaries of a device prove where its site's records are stored.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use pastnet_evidence::{RecordBody, SiteLink};
use pastnet_protocol::{CellId, SensorId};

use super::SiteDirectory;
use crate::ChangeBuilder;

impl SiteDirectory<'_> {
    /// Returns one link for each site and cell in which a device lacks a home of the site's records.
    pub fn list_missing_links(&self, site_ids: &BTreeSet<String>) -> Vec<RecordBody> {
        let mut links = Vec::new();
        for site_id in site_ids {
            let homes = Vec::from_iter(self.list_homes(site_id));
            let mut devices = Vec::from_iter(self.list_devices(site_id));
            devices.retain(|device| {
                let linked = self.registry.list_linked_homes(*device);
                (homes.iter()).any(|home| home != device && !linked.contains(home))
            });
            let cells = devices.chunk_by(|left, right| left.cell() == right.cell());
            links.extend(cells.map(|devices| {
                RecordBody::SiteLink(SiteLink {
                    devices: devices.to_vec(),
                    homes: homes.clone(),
                    migration: None,
                })
            }));
        }
        links
    }

    /// Returns the site's devices that another cell of the site names in no device list, each with
    /// the site's name. A reader of only that cell would omit them.
    pub fn list_unlisted_devices(&self, site_id: &str) -> Vec<(String, SensorId)> {
        let placements = self.list_placements(site_id);
        if placements.len() < 2 {
            return Vec::new();
        }
        let mut names = BTreeMap::<&str, BTreeSet<SensorId>>::new();
        for placement in placements {
            let devices = names.entry(&placement.description.site).or_default();
            devices.insert(placement.sensor);
        }
        let mut unlisted = Vec::new();
        for (name, devices) in names {
            let devices = Vec::from_iter(devices);
            for own in devices.chunk_by(|left, right| left.cell() == right.cell()) {
                let lists = (own.iter())
                    .flat_map(|device| self.registry.list_device_lists(*device))
                    .filter(|list| list.name == name);
                let listed = BTreeSet::from_iter(lists.flat_map(|list| &list.devices).chain(own));
                let missing = devices.iter().filter(|device| !listed.contains(device));
                unlisted.extend(missing.map(|device| (name.to_owned(), *device)));
            }
        }
        unlisted
    }

    /// Iterates over the ids of the sites for which [`Self::list_unlisted_devices`] returns a device.
    pub fn list_split_sites(&self) -> impl Iterator<Item = &str> {
        (self.list_site_ids()).filter(|site_id| !self.list_unlisted_devices(site_id).is_empty())
    }
}

impl ChangeBuilder {
    /// Signs the links that the devices of any site lack, except in `unreachable_cells`.
    pub fn link_all_sites(&mut self, unreachable_cells: &[CellId]) -> Result<()> {
        let registry = self.get_registry();
        let site_ids = BTreeSet::from_iter(registry.list_series_site_ids().map(str::to_owned));
        let mut links = SiteDirectory::new(registry).list_missing_links(&site_ids);
        links.retain(|body| {
            !matches!(body, RecordBody::SiteLink(link) if unreachable_cells.contains(&link.devices[0].cell()))
        });
        self.add_records(links)
    }
}

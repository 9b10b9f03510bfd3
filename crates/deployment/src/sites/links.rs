//! The links through which the summaries of a device prove where its site's records are stored.

use std::collections::BTreeSet;

use anyhow::Result;
use pastnet_evidence::{RecordBody, SiteLink};
use pastnet_protocol::CellId;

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

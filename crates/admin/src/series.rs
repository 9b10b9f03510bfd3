//! Publishes and withdraws ratings, shifts and annotations.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use pastnet_deployment::ChangeBuilder;
use pastnet_evidence::{Record, Scope, SeriesEntry};

use crate::Session;

impl Session {
    /// Fetches the records of the cells that have a device of one of `sites`.
    pub fn refresh_sites(&self, sites: &[&str]) -> Result<()> {
        let is_known = |site: &&str| !self.get_registry().list_site_sensors(site).is_empty();
        if !sites.iter().all(is_known) {
            self.refresh_all_scopes()?;
        }
        let mut fetched = BTreeSet::new();
        // A cell's device lists can name devices in further cells.
        loop {
            let mut scopes = BTreeSet::new();
            for site in sites {
                let devices = self.get_registry().list_site_sensors(site);
                ensure!(!devices.is_empty(), "site {site:?} is not in the registry");
                scopes.extend(devices.iter().map(|device| Scope::Cell(device.cell())));
            }
            if scopes.is_subset(&fetched) {
                return Ok(());
            }
            self.refresh_registry(&Vec::from_iter(&scopes - &fetched))?;
            fetched.extend(scopes);
        }
    }

    /// Signs `entries`, and returns the new records once their cells have attested them. The caller
    /// refreshes their sites first. Needs the operator key.
    pub fn add_series_entries(&self, entries: &[SeriesEntry]) -> Result<Vec<Record>> {
        self.publish_operator_change(|builder| {
            (entries.iter()).try_for_each(|entry| builder.add_series_entry(entry))
        })
    }

    /// Like [`Self::add_series_entries`], for the withdrawal of `entry`.
    pub fn withdraw_series_entry(&self, entry: &SeriesEntry, reason: &str) -> Result<Vec<Record>> {
        self.publish_operator_change(|builder| builder.withdraw_series_entry(entry, reason))
    }

    /// Publishes the records that `build` signs with the operator key, and returns them.
    pub(crate) fn publish_operator_change(
        &self,
        build: impl FnOnce(&mut ChangeBuilder) -> Result<()>,
    ) -> Result<Vec<Record>> {
        let mut builder = self.start_change(self.deployment.load_operator_key()?)?;
        build(&mut builder)?;
        let change = builder.finish();
        let records = change.records.clone();
        self.commit_change(change)?;
        self.publish_changes()?;
        Ok(records)
    }
}

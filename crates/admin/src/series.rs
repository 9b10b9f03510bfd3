//! Publishes and withdraws ratings, shifts and annotations.

use anyhow::{Result, ensure};
use pastnet_evidence::{Record, SeriesEntry};

use crate::Session;

impl Session {
    /// Fetches the records of the cells that have a device of one of `sites`.
    pub fn refresh_sites(&self, sites: &[&str]) -> Result<()> {
        let is_known = |site: &&str| !self.get_registry().list_site_sensors(site).is_empty();
        self.run_refresh(self.client.refresh_sites(sites))?;
        for site in sites {
            ensure!(is_known(site), "site {site:?} is not in the registry");
        }
        Ok(())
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
}

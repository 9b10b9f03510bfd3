//! Publishes and withdraws ratings, shifts and annotations, and keeps them on all devices of a site.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use pastnet_deployment::{
    SiteSeries, describe_unused_records, has_root_record, list_defined_sensors,
    list_series_conflicts, list_series_sites, require_no_conflicts,
};
use pastnet_evidence::{FieldValue, Record, RecordBody, Registry, SeriesEffect, SeriesEntry};
use pastnet_protocol::SensorId;

use crate::Session;

/// A round signs the missing copies, and the next checks them against those of other machines.
const MAX_COMPLETION_ROUNDS: usize = 4;

/// Returns the sites whose devices or entries `records` change.
pub(crate) fn list_changed_sites<'a>(
    records: impl IntoIterator<Item = &'a Record>,
    registry: &Registry,
) -> BTreeSet<String> {
    let mut sites = BTreeSet::new();
    for record in records {
        sites.extend(record.get_series_entry().map(|entry| entry.site.clone()));
        sites.extend(list_defined_sensors(record).map(|(_, sensor)| sensor.site.clone()));
        if let RecordBody::Amendment(amendment) = record.get_body() {
            for amended in &amendment.sensors {
                sites.extend(amended.changes.iter().filter_map(|value| match value {
                    FieldValue::Site(site) => Some(site.clone()),
                    FieldValue::Variable(..) | FieldValue::Unit(..) => {
                        Some(registry.get_sensor(amended.sensor)?.site.clone())
                    }
                    _ => None,
                }));
            }
        }
    }
    sites
}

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

    /// Signs `entries`, and returns their new records once their cells have attested them. The caller
    /// refreshes their sites first. `device` limits a meter change to one device. Needs the operator key.
    pub fn add_series_entries(
        &self,
        entries: &[SeriesEntry],
        device: Option<SensorId>,
    ) -> Result<Vec<Record>> {
        let mut records =
            self.publish_operator_change(|builder| builder.add_device_entries(entries, device))?;
        records.retain(|record| (record.get_series_entry()).is_some_and(|it| entries.contains(it)));
        let registry = self.get_registry();
        ensure!(
            !records
                .iter()
                .any(|record| registry.is_rating_overruled(record)),
            "the rating has no effect, because the root key has signed one meanwhile; `pastnet withdraw` it"
        );
        Ok(records)
    }

    /// Like [`Self::add_series_entries`], for the withdrawal of `record` and its copies. Needs the
    /// root key if that has signed one of them.
    pub fn withdraw_series_record(&self, record: &Record, reason: &str) -> Result<Vec<Record>> {
        let mut records = self.publish_operator_change(|builder| {
            if has_root_record(builder.get_registry(), record) {
                let key = (self.deployment.load_root_key())
                    .context("only the root key may withdraw a record of the root key")?;
                builder.set_key(key);
            }
            builder.withdraw_series_record(record, reason)
        })?;
        records.retain(|record| {
            (record.get_series_entry())
                .is_some_and(|entry| matches!(entry.effect, SeriesEffect::Withdrawal(_)))
        });
        Ok(records)
    }

    /// Completes the entries of the devices of every site. Fails if an entry is ambiguous, and warns
    /// of those that apply to no reading.
    pub fn complete_all_series(&self) -> Result<()> {
        self.try_refresh_all_cells();
        let registry = self.get_registry();
        let sites = list_series_sites(&registry);
        let is_suspect = |site: &&String| {
            let series = SiteSeries::new(&registry, site);
            !series.is_complete() || !series.list_conflicts().is_empty()
        };
        let suspect_sites = BTreeSet::from_iter(sites.iter().filter(is_suspect).cloned());
        self.complete_series(&suspect_sites)?;
        let registry = self.get_registry();
        for description in describe_unused_records(&registry) {
            tracing::warn!(
                "the {description} applies to no reading, because no sensor has these names; add it \
                 again under the present names if it is needed, and `pastnet withdraw` it"
            );
        }
        require_no_conflicts(&list_series_conflicts(&registry, &suspect_sites))
    }

    /// Calls [`Self::complete_series`] after a publication that has changed `sites`. Of two machines
    /// that change a site at the same time, at least one then sees both changes. Fails if they make
    /// an entry ambiguous that is not so in `previous`.
    pub(crate) fn complete_published_series(
        &self,
        sites: &BTreeSet<String>,
        previous: &Registry,
    ) -> Result<()> {
        self.complete_series(sites).context(
            "the change is published, but a device may lack a rating, shift or annotation of its \
             site; run `pastnet publish`",
        )?;
        let previous = list_series_conflicts(previous, sites);
        let conflicts = list_series_conflicts(&self.get_registry(), sites);
        let (known, new): (Vec<_>, Vec<_>) =
            (conflicts.iter()).partition(|conflict| previous.contains(conflict));
        for conflict in known {
            tracing::warn!("{conflict}");
        }
        require_no_conflicts(new)
            .context("the change is published, but another machine has changed the same site")
    }

    /// Refreshes `sites`, and publishes the copies that their devices lack. Needs the operator key if
    /// there are any.
    fn complete_series(&self, sites: &BTreeSet<String>) -> Result<()> {
        let mut sites = sites.clone();
        for _ in 0..MAX_COMPLETION_ROUNDS {
            let registry = self.get_registry();
            sites.retain(|site| !registry.list_site_sensors(site).is_empty());
            self.run_refresh(self.client.refresh_sites(&Vec::from_iter(&sites)))?;
            let registry = self.get_registry();
            sites.retain(|site| !SiteSeries::new(&registry, site).is_complete());
            if sites.is_empty() {
                return Ok(());
            }
            tracing::info!("completing the ratings, shifts and annotations of the sites {sites:?}");
            let mut builder = self.start_change(self.deployment.load_operator_key()?)?;
            builder.complete_series(&sites)?;
            self.commit_change(builder.finish())?;
            self.publish_required_changes(|_| false, &[])?;
        }
        bail!("another machine keeps changing the records of the sites {sites:?}")
    }
}

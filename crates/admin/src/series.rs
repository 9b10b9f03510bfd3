//! Publishes and withdraws ratings, shifts and annotations, and links every device to those of its site.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use pastnet_deployment::{
    SiteDirectory, describe_unused_records, list_defined_sensors, list_site_conflicts,
    list_unmigrated_sites, require_no_conflicts,
};
use pastnet_evidence::{FieldValue, Record, RecordBody, Registry, SeriesEntry};
use pastnet_protocol::SensorId;

use crate::Session;

/// A round signs the missing links, and the next checks them against the changes of other machines.
const MAX_LINK_ROUNDS: usize = 4;

/// Returns the ids of the sites whose devices or entries `records` change.
pub(crate) fn list_changed_sites<'a>(
    records: impl IntoIterator<Item = &'a Record>,
    registry: &Registry,
) -> BTreeSet<String> {
    let mut site_ids = BTreeSet::new();
    for record in records {
        site_ids.extend(
            registry
                .get_series_target(record)
                .map(|target| target.site_id.to_owned()),
        );
        site_ids.extend(
            list_defined_sensors(record).map(|(_, sensor)| sensor.get_site_id().to_owned()),
        );
        if let RecordBody::Amendment(amendment) = record.get_body() {
            let is_label = |value: &FieldValue| {
                matches!(
                    value,
                    FieldValue::Site(_) | FieldValue::Variable(..) | FieldValue::Unit(..)
                )
            };
            let relabelled = amendment
                .sensors
                .iter()
                .filter(|it| it.changes.iter().any(is_label));
            let versions = relabelled.flat_map(|it| registry.list_sensor_versions(it.sensor));
            site_ids.extend(versions.map(|(_, sensor)| sensor.get_site_id().to_owned()));
        }
    }
    site_ids
}

impl Session {
    /// Asks every cell for its records. Needs a quorum of those with a device or a record of one of `sites`.
    pub fn refresh_sites(&self, sites: &[&str]) -> Result<()> {
        let is_known = |site: &&str| !self.get_registry().list_site_sensors(site).is_empty();
        self.try_refresh_all_cells();
        self.run_refresh(self.client.refresh_sites(sites))?;
        for site in sites {
            ensure!(is_known(site), "site {site:?} is not in the registry");
        }
        Ok(())
    }

    /// Fetches the records of the cells that have a device or a record of one of `site_ids`.
    pub fn refresh_site_ids(&self, site_ids: &BTreeSet<String>) -> Result<()> {
        let list_cells = |registry: &Registry| {
            let directory = SiteDirectory::new(registry);
            Some(Vec::from_iter(
                site_ids.iter().flat_map(|id| directory.list_cells(id)),
            ))
        };
        if !site_ids.is_empty() {
            self.run_refresh(self.client.refresh_required_cells(list_cells))?;
        }
        Ok(())
    }

    /// Signs `entries`, and returns their new records once their cells have attested them. The caller
    /// refreshes their sites first. `device` limits them to one device. Needs the operator key.
    pub fn add_series_entries(
        &self,
        entries: &[SeriesEntry],
        device: Option<SensorId>,
    ) -> Result<Vec<Record>> {
        let mut records =
            self.publish_operator_change(|builder| builder.add_device_entries(entries, device))?;
        records.retain(|record| record.get_series_entry().is_some());
        let registry = self.get_registry();
        ensure!(
            (records.iter()).all(|record| registry.find_overruling_rating(record).is_none()),
            "the rating has no effect, because the root key has signed one meanwhile; `pastnet withdraw` it"
        );
        Ok(records)
    }

    /// Like [`Self::add_series_entries`], for the withdrawal of `record`. Needs the root key if that has
    /// signed it.
    pub fn withdraw_series_record(&self, record: &Record, reason: &str) -> Result<Vec<Record>> {
        let mut records = self.publish_operator_change(|builder| {
            if builder.get_registry().is_root_key(record.get_signer()) {
                let key = (self.deployment.load_root_key())
                    .context("only the root key may withdraw a record of the root key")?;
                builder.set_key(key);
            }
            builder.withdraw_series_record(record, reason)
        })?;
        records.retain(|record| record.get_series_entry().is_some());
        Ok(records)
    }

    /// Links the devices of every site. Fails if a record is ambiguous, and warns of those that apply to
    /// no reading or need a migration.
    pub fn check_all_sites(&self) -> Result<()> {
        self.try_refresh_all_cells();
        let registry = self.get_registry();
        let directory = SiteDirectory::new(&registry);
        let site_ids = BTreeSet::from_iter(registry.list_series_site_ids().map(str::to_owned));
        let mut unlinked_ids = site_ids.clone();
        unlinked_ids.retain(|id| {
            !directory
                .list_missing_links(&[id.clone()].into())
                .is_empty()
        });
        unlinked_ids.extend(directory.list_split_sites().map(str::to_owned));
        self.link_sites(&unlinked_ids)?;
        let registry = self.get_registry();
        for description in describe_unused_records(&registry) {
            tracing::warn!(
                "the {description} applies to no reading, because no sensor has these names; add it \
                 again under the present names if it is needed, and `pastnet withdraw` it"
            );
        }
        for site in list_unmigrated_sites(&registry) {
            tracing::warn!(
                "site {site:?} has records of an earlier release; run `pastnet migrate`"
            );
        }
        require_no_conflicts(&list_site_conflicts(
            &SiteDirectory::new(&registry),
            &site_ids,
        ))
    }

    /// Calls [`Self::link_sites`] after a publication that has changed `site_ids`. Of two machines
    /// that change a site at the same time, at least one then sees both changes. Fails if they cause
    /// a conflict that `previous` lacks.
    pub(crate) fn check_published_sites(
        &self,
        site_ids: &BTreeSet<String>,
        previous: &Registry,
    ) -> Result<()> {
        if site_ids.is_empty() {
            return Ok(());
        }
        // Another machine may have given one of the sites a device in any cell.
        self.try_refresh_all_cells();
        self.link_sites(site_ids).context(
            "the change is published, but a device may lack the link to its site's records; run `pastnet publish`",
        )?;
        let previous = list_site_conflicts(&SiteDirectory::new(previous), site_ids);
        let conflicts = list_site_conflicts(&SiteDirectory::new(&self.get_registry()), site_ids);
        for conflict in conflicts.intersection(&previous) {
            tracing::warn!("{conflict}");
        }
        require_no_conflicts(conflicts.difference(&previous))
            .context("the change is published, but another machine has changed the same site")
    }

    /// Refreshes `site_ids`, and publishes the links and device lists that their devices lack. Needs the operator key if
    /// there are any.
    fn link_sites(&self, site_ids: &BTreeSet<String>) -> Result<()> {
        for _ in 0..MAX_LINK_ROUNDS {
            self.refresh_site_ids(site_ids)?;
            let registry = self.get_registry();
            let directory = SiteDirectory::new(&registry);
            let links = directory.list_missing_links(site_ids);
            let devices = (site_ids.iter()).flat_map(|id| directory.list_unlisted_devices(id));
            let devices = Vec::from_iter(devices);
            if links.is_empty() && devices.is_empty() {
                return Ok(());
            }
            let mut builder = self.start_change(self.deployment.load_operator_key()?)?;
            builder.add_records(links)?;
            builder.add_site_lists(devices)?;
            self.commit_change(builder.finish())?;
            self.publish_required_changes(|_| false, &[])?;
        }
        bail!("another machine keeps changing the records of the sites {site_ids:?}")
    }
}

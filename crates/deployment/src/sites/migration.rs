//! Turns the records that releases up to 0.5.0 signed for each device into records of their sites.
//!
//! Such a copy does not name its original, so equal content identifies it here, once. A comparison of each
//! device's results checks the outcome.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use pastnet_evidence::{
    AdoptedRecord, Record, RecordBody, Registry, SeriesEffect, SeriesEntry, SiteLink,
    SiteMigration, StoredSeriesRecord,
};
use pastnet_protocol::SensorId;
use pastnet_rows::{SensorSeries, format_timestamp, intersect_ranges};

use super::SiteDirectory;
use super::records::{SiteRecords, describe_record, has_unit};
use crate::ChangeBuilder;

/// Keeps a link below 1 MB with five copies of each record.
const MAX_ADOPTED_RECORDS: usize = 2048;

/// What [`ChangeBuilder::migrate_sites`] has done.
#[derive(Debug, Default)]
pub struct SiteMigrationReport {
    pub adopted_count: usize,
    /// For each site that stays as it is, why, with the remedy.
    pub refusals: Vec<String>,
}

/// Returns the records in force of `sensor` that concern only their own devices at the site. A meter change
/// is meant to.
fn list_device_records<'a>(
    registry: &'a Registry,
    sensor: SensorId,
    site_id: &str,
) -> Vec<StoredSeriesRecord<'a>> {
    let mut records = registry.list_series_records(sensor);
    records.retain(|stored| {
        stored.is_in_force()
            && !matches!(stored.entry.effect, SeriesEffect::MeterChange { .. })
            && (registry.get_series_target(stored.record))
                .is_some_and(|it| it.home.is_none() && it.site_id == site_id)
    });
    records.dedup_by_key(|stored| stored.record.id());
    records
}

/// Returns the ids of the sites that have a device with a record that needs a migration.
pub fn list_unmigrated_sites(registry: &Registry) -> BTreeSet<String> {
    let directory = SiteDirectory::new(registry);
    let site_ids = registry
        .list_series_site_ids()
        .filter(|id| !directory.is_migrated(id));
    site_ids.map(str::to_owned).collect()
}

impl<'a> SiteDirectory<'a> {
    fn is_migrated(&self, site_id: &str) -> bool {
        (self.registry.list_site_records(site_id)).all(|(_, target)| target.home.is_some())
            || (self.list_devices(site_id).into_iter())
                .all(|id| list_device_records(self.registry, id, site_id).is_empty())
    }

    /// Fails if one of the sites has records that a further device would not get.
    pub(super) fn require_migrated(&self, site_ids: &BTreeSet<String>) -> Result<()> {
        for site_id in site_ids {
            ensure!(
                self.is_migrated(site_id),
                "site {:?} has ratings, shifts or annotations of an earlier release; run `pastnet migrate` \
                 once with the root key",
                self.get_site_name(site_id)
            );
        }
        Ok(())
    }

    /// Fails if `record` has a copy, so that its withdrawal would leave that. If the site's devices
    /// disagree, only such withdrawals can reconcile them.
    pub(super) fn require_no_copies(&self, record: &Record) -> Result<()> {
        let Some(target) = self.registry.get_series_target(record) else {
            return Ok(());
        };
        let groups = self.list_record_groups(target.site_id);
        let has_copy = (groups.iter()).any(|group| group.len() > 1 && group.contains(&record));
        match has_copy && self.find_changed_device(target.site_id, &groups).is_none() {
            true => self.require_migrated(&[target.site_id.to_owned()].into()),
            false => Ok(()),
        }
    }

    fn get_site_name<'b>(&'b self, site_id: &'b str) -> &'b str {
        (self.list_placements(site_id).first()).map_or(site_id, |it| &it.description.site)
    }

    /// Returns each record of a device of the site followed by its copies, in stored order. An entry that was
    /// added again after a tied one has one group for each addition, and a later device has only the last.
    fn list_record_groups(&self, site_id: &str) -> Vec<Vec<&'a Record>> {
        let (registry, devices) = (self.registry, self.list_devices(site_id));
        let records = registry.list_site_records(site_id);
        let sensors =
            BTreeSet::from_iter(records.flat_map(|(_, target)| target.devices.iter().copied()));
        type Group<'a> = (&'a SeriesEntry, usize, Vec<StoredSeriesRecord<'a>>, bool);
        let mut start_groups = BTreeMap::<u64, Vec<Group<'a>>>::new();
        for sensor in sensors {
            let mut later_entries = BTreeMap::<u64, Vec<&SeriesEntry>>::new();
            for stored in list_device_records(registry, sensor, site_id)
                .into_iter()
                .rev()
            {
                let entry = stored.record.get_series_entry().unwrap_or(stored.entry);
                let later = later_entries.entry(entry.from_ms).or_default();
                let later_count = later.iter().filter(|other| **other == entry).count();
                later.push(entry);
                let groups = start_groups.entry(entry.from_ms).or_default();
                let index = (groups
                    .iter()
                    .position(|it| (it.0, it.1) == (entry, later_count)))
                .unwrap_or_else(|| {
                    groups.push((entry, later_count, Vec::new(), false));
                    groups.len() - 1
                });
                groups[index].2.push(stored);
                groups[index].3 |= devices.contains(&sensor);
            }
        }
        let get_order = |stored: &StoredSeriesRecord<'_>| {
            (
                stored.stored_ms,
                stored.record.get_issued_at_ms(),
                stored.record.id(),
            )
        };
        let used_groups = start_groups.into_values().flatten().filter(|group| group.3);
        let mut groups = Vec::from_iter(used_groups.map(|(_, _, mut records, _)| {
            records.sort_by_key(get_order);
            records.dedup_by_key(|stored| stored.record.id());
            records
        }));
        groups.sort_by_key(|group| get_order(&group[0]));
        Vec::from_iter(
            groups
                .iter()
                .map(|group| Vec::from_iter(group.iter().map(|stored| stored.record))),
        )
    }

    /// Returns a device and a time in its service at which the first records of `groups`, applied to the
    /// whole site in place of the others, would change a row.
    fn find_changed_device(
        &self,
        site_id: &str,
        groups: &[Vec<&'a Record>],
    ) -> Option<(SensorId, u64)> {
        let registry = self.registry;
        let grouped_ids = BTreeSet::from_iter(groups.iter().flatten().map(|record| record.id()));
        self.list_placements(site_id).iter().find_map(|placement| {
            let sensor = placement.sensor;
            let before = SensorSeries::new(registry, sensor);
            let mut entries = before.entries().to_vec();
            entries.retain(|item| !grouped_ids.contains(&item.id));
            for record in groups.iter().map(|group| group[0]) {
                let named = registry.list_named_entries(
                    sensor,
                    record,
                    &registry.get_series_target(record)?,
                );
                entries.extend(named.into_iter().map(|entry| pastnet_rows::EffectiveEntry {
                    id: record.id(),
                    entry,
                }));
            }
            entries.sort_by_cached_key(|item| {
                (registry.get_record(&item.id)).map(|it| {
                    (
                        registry.get_series_stored_ms(it),
                        it.get_issued_at_ms(),
                        item.id,
                    )
                })
            });
            let after = SensorSeries::with_entries(registry, sensor, entries);
            let end_ms = registry.get_end_of_service_ms(sensor).unwrap_or(u64::MAX);
            let range_ms = intersect_ranges(&placement.range_ms, &(0..end_ms));
            Some((sensor, before.find_first_difference(&after, range_ms)?))
        })
    }

    /// Returns the links that make the first record of each of `groups` a record of the site.
    fn create_migration_links(&self, site_id: &str, groups: &[Vec<&'a Record>]) -> Vec<RecordBody> {
        let (registry, records) = (self.registry, SiteRecords::new(self, site_id));
        let targets = || {
            groups
                .iter()
                .flatten()
                .filter_map(|record| registry.get_series_target(record))
        };
        let mut devices = self.list_devices(site_id);
        devices.extend(targets().flat_map(|target| target.devices));
        let devices = Vec::from_iter(devices);
        let adopt_record = |record: &'a Record| {
            let target = registry.get_series_target(record)?;
            let site_wide = pastnet_evidence::SeriesTarget {
                devices: &[],
                ..target
            };
            let units = has_unit(&target.entry.effect).then(|| records.list_units(&site_wide));
            let adopted = AdoptedRecord {
                id: record.id(),
                unit: units
                    .filter(|units| units.len() == 1)
                    .and_then(|units| Some((*units.first()?).to_owned())),
                is_delegated: is_delegated(registry, record, &devices),
            };
            Some((adopted, target.devices[0]))
        };
        let mut links = Vec::new();
        for groups in groups.chunks(MAX_ADOPTED_RECORDS) {
            let (adopted, homes): (Vec<_>, BTreeSet<_>) = groups
                .iter()
                .filter_map(|group| adopt_record(group[0]))
                .unzip();
            let copies = groups
                .iter()
                .flat_map(|group| &group[1..])
                .map(|record| record.id());
            let migration = SiteMigration {
                adopted,
                copies: copies.collect(),
            };
            links.extend(
                devices
                    .chunk_by(|left, right| left.cell() == right.cell())
                    .map(|devices| {
                        RecordBody::SiteLink(SiteLink {
                            devices: devices.to_vec(),
                            homes: homes.iter().copied().collect(),
                            migration: Some(migration.clone()),
                        })
                    }),
            );
        }
        links
    }
}

/// Returns whether the root key signed the rating `record` to repeat an operator's, as a rename did.
fn is_delegated(registry: &Registry, record: &Record, devices: &[SensorId]) -> bool {
    let is_root = |record: &Record| registry.is_root_key(record.get_signer());
    let get_key = |record: &'_ Record| {
        record
            .get_series_entry()
            .map(|entry| (entry.from_ms, entry.effect.clone()))
    };
    let mut others = devices
        .iter()
        .flat_map(|id| registry.list_series_records(*id));
    is_root(record)
        && matches!(get_key(record), Some((_, SeriesEffect::Rating(_))))
        && others.any(|other| {
            !is_root(other.record)
                && Some(other.stored_ms) < registry.get_series_stored_ms(record)
                && get_key(other.record) == get_key(record)
        })
}

impl ChangeBuilder {
    /// Makes one record of each rating, shift and annotation of `site_ids` apply to its whole site, and ends
    /// its copies. A site stays as it is if that would change a value. Needs the root key.
    pub fn migrate_sites(&mut self, site_ids: &BTreeSet<String>) -> Result<SiteMigrationReport> {
        let registry = self.get_registry();
        let directory = SiteDirectory::new(registry);
        let (mut report, mut links) = (SiteMigrationReport::default(), Vec::new());
        for site_id in site_ids {
            let groups = directory.list_record_groups(site_id);
            let Some((sensor, time_ms)) = directory.find_changed_device(site_id, &groups) else {
                report.adopted_count += groups.len();
                links.extend(directory.create_migration_links(site_id, &groups));
                continue;
            };
            let own_records = list_device_records(registry, sensor, site_id);
            let is_lacking =
                |group: &&Vec<&Record>| own_records.iter().all(|it| !group.contains(&it.record));
            let lacking = groups.iter().filter(is_lacking).flatten();
            let lacking = Vec::from_iter(
                lacking.filter_map(|it| Some(describe_record(it, it.get_series_entry()?))),
            );
            report.refusals.push(format!(
                "the devices of site {:?} have different records, so one set would change the values of sensor \
                 {:?} from {}. It lacks {lacking:?}. `pastnet withdraw` the records that differ, repeat \
                 `pastnet migrate`, and add the right ones again",
                directory.get_site_name(site_id),
                registry.get_sensor(sensor).map_or("", |it| &it.name),
                format_timestamp(time_ms),
            ));
        }
        self.add_records(links)?;
        Ok(report)
    }
}

//! Builds the records of ratings, shifts and annotations, and keeps them on all devices of a site.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use pastnet_evidence::{Record, RecordBody, Registry, SeriesEffect, SeriesEntry, SeriesRecord};
use pastnet_protocol::SensorId;

use crate::change::ChangeBuilder;
use crate::site_series::{
    AmendedSensors, DeviceRecord, SeriesConflict, SiteSeries, are_equivalent, are_tied,
    describe_record, list_active_records, list_device_records, require_no_conflicts,
};
use crate::void_series::{list_series_sensors, list_void_copies};

/// Returns whether the later of two entries can replace the earlier one.
fn are_competing(left: &SeriesEntry, right: &SeriesEntry) -> bool {
    left.site == right.site && are_tied(left, right)
}

/// Returns the sensors that a record of `entry` names, whether it is in force or not.
fn list_entry_sensors(registry: &Registry, entry: &SeriesEntry) -> BTreeSet<SensorId> {
    let sensors = (registry.list_records()).flat_map(|record| match record.get_body() {
        RecordBody::Series(series) if series.entry.as_ref() == Some(entry) => &series.sensors[..],
        _ => &[],
    });
    sensors.copied().collect()
}

/// Returns, in stored order, the records in force of `sensors` whose entry `is_selected`, each with
/// those of `sensors` for which it is in force.
pub(crate) fn list_selected_records(
    registry: &Registry,
    sensors: BTreeSet<SensorId>,
    is_selected: impl Fn(&SeriesEntry) -> bool,
) -> Vec<(Record, Vec<SensorId>)> {
    let items = sensors.into_iter().flat_map(|sensor| {
        (list_active_records(registry, sensor).into_iter()).map(move |item| (item, sensor))
    });
    group_device_records(items.filter(|(item, _)| is_selected(item.entry)))
}

/// Returns the records of `items` in stored order, each with its sensors.
fn group_device_records<'a>(
    items: impl Iterator<Item = (DeviceRecord<'a>, SensorId)>,
) -> Vec<(Record, Vec<SensorId>)> {
    let mut records = BTreeMap::new();
    for (item, sensor) in items {
        let create_value = || (item.record.clone(), Vec::new());
        let (_, sensors) = records.entry(item.get_order()).or_insert_with(create_value);
        sensors.push(sensor);
    }
    records.into_values().collect()
}

/// Returns the records of `entry` that are in force for `sensor`, in stored order, in one group for each
/// time that it was added. An operator adds an entry again after a competing one has replaced it.
fn list_additions<'a>(
    registry: &'a Registry,
    sensor: SensorId,
    entry: &SeriesEntry,
) -> Vec<Vec<DeviceRecord<'a>>> {
    let mut records = list_device_records(registry, sensor);
    records.retain(|item| item.entry == entry || are_competing(item.entry, entry));
    let is_active =
        |item: &&DeviceRecord<'_>| !item.is_withdrawn && registry.is_record_effective(item.record);
    (records.split(|item| item.entry != entry))
        .map(|group| Vec::from_iter(group.iter().filter(is_active).copied()))
        .filter(|group| !group.is_empty())
        .collect()
}

/// Returns `record` and its copies, each with the sensors for which it is in force. The result is empty
/// unless `record` is in force.
fn list_record_copies(registry: &Registry, record: &Record) -> Vec<(Record, Vec<SensorId>)> {
    let find_addition = |sensor: &SensorId| {
        let entry = record.get_series_entry()?;
        let additions = list_additions(registry, *sensor, entry);
        let has_record = |group: &Vec<DeviceRecord<'_>>| group.iter().any(|it| it.record == record);
        let later_count = additions.iter().rev().position(has_record)?;
        Some((*sensor, entry, additions, later_count))
    };
    let Some((own_sensor, entry, own_additions, later_count)) =
        list_series_sensors(record).iter().find_map(find_addition)
    else {
        return Vec::new();
    };
    let own_group = &own_additions[own_additions.len() - 1 - later_count];
    let still_applies = (list_active_records(registry, own_sensor).iter())
        .filter(|item| own_group.iter().all(|other| other.record != item.record))
        .rfind(|item| item.entry == entry || are_competing(item.entry, entry))
        .is_some_and(|item| item.entry == entry);
    // A meter change has no copies, but one command signs it for each cell.
    let is_copy = |item: &DeviceRecord<'_>| {
        !matches!(entry.effect, SeriesEffect::MeterChange { .. })
            || (item.record.get_signer(), item.record.get_issued_at_ms())
                == (record.get_signer(), record.get_issued_at_ms())
    };
    let copies = list_entry_sensors(registry, entry)
        .into_iter()
        .flat_map(|sensor| {
            // A device that joined later has only the last additions.
            let mut additions = list_additions(registry, sensor, entry);
            if own_additions.len() > 1 {
                let is_needed = still_applies && additions.len() == 1;
                let addition = additions.into_iter().nth_back(later_count);
                additions = Vec::from_iter(addition.filter(|_| !is_needed));
            } else {
                // `record` is no copy of an addition that was replaced before its issue time.
                let replacement = (list_device_records(registry, sensor).into_iter())
                    .filter(|item| item.record.get_issued_at_ms() < record.get_issued_at_ms())
                    .rfind(|item| item.entry != entry && are_competing(item.entry, entry));
                let replaced_count = additions.partition_point(|group| {
                    replacement.is_some_and(|item| group[0].get_order() < item.get_order())
                });
                additions.drain(..replaced_count.min(additions.len().saturating_sub(1)));
            }
            (additions.into_iter().flatten().filter(is_copy)).map(move |item| (item, sensor))
        });
    group_device_records(copies)
}

/// Returns whether the root key has signed `record` or one of its copies, and that is in force.
pub fn has_root_record(registry: &Registry, record: &Record) -> bool {
    (list_record_copies(registry, record).iter())
        .any(|(record, _)| registry.is_root_key(record.get_signer()))
}

impl ChangeBuilder {
    /// Signs each of `entries` for the devices of its site, in one record for each cell. It signs
    /// nothing for a device on which an equal entry is in force, so that a repeated offset does not
    /// add up. Fails if that makes an entry ambiguous.
    pub fn add_series_entries(&mut self, entries: &[SeriesEntry]) -> Result<()> {
        self.add_device_entries(entries, None)
    }

    /// Like [`Self::add_series_entries`], for only `device` if that is given. The site's other devices
    /// still get a copy of every entry that is no meter change.
    pub fn add_device_entries(
        &mut self,
        entries: &[SeriesEntry],
        device: Option<SensorId>,
    ) -> Result<()> {
        let sites = BTreeSet::from_iter(entries.iter().map(|entry| entry.site.clone()));
        self.change_series(&sites, |builder| {
            (sites.iter()).try_for_each(|site| builder.withdraw_void_copies(site))?;
            (entries.iter()).try_for_each(|entry| builder.sign_missing_entry(entry, device))?;
            for site in &sites {
                let series = SiteSeries::new(&builder.change.registry, site);
                ensure!(
                    !(series.void_copies.iter()).any(|(item, _)| entries.contains(item.entry)),
                    "the record would count as a copy of an equal one at site {site:?} that `key revoke` \
                     has voided; give it another reason"
                );
            }
            Ok(())
        })
    }

    /// Withdraws `record` and its copies. Fails if an entry that then applies again is ambiguous.
    pub fn withdraw_series_record(&mut self, record: &Record, reason: &str) -> Result<()> {
        let records = list_record_copies(&self.change.registry, record);
        let entry = (record.get_series_entry().filter(|_| !records.is_empty())).context(
            "the record is not in force: it is withdrawn, is a withdrawal, or its signer's key is revoked",
        )?;
        self.change_series(&[entry.site.clone()].into(), |builder| {
            builder.withdraw_records(records, reason)
        })
    }

    /// Withdraws the copies of the entries whose first record is void, also those that an earlier
    /// revocation has missed. `previous` is the registry without this change's revocation. Returns the
    /// entries that had copies.
    pub fn withdraw_voided_series(
        &mut self,
        previous: &Registry,
        reason: &str,
    ) -> Result<Vec<SeriesEntry>> {
        let registry = &self.change.registry;
        let sensors = registry.list_records().flat_map(list_series_sensors);
        let copies = list_void_copies(registry, Some(previous), &sensors.copied().collect());
        let records = group_device_records(copies.into_iter());
        let mut entries = Vec::new();
        for entry in records.iter().filter_map(|(it, _)| it.get_series_entry()) {
            if !entries.contains(entry) {
                entries.push(entry.clone());
            }
        }
        self.withdraw_records(records, reason)?;
        Ok(entries)
    }

    /// Withdraws the operator-signed copies of void records at `site`, as a partial revocation leaves them.
    fn withdraw_void_copies(&mut self, site: &str) -> Result<()> {
        let series = SiteSeries::new(&self.change.registry, site);
        let records = group_device_records(series.list_withdrawable_copies());
        self.withdraw_records(records, "It is a copy of a void record")
    }

    /// Gives every device of `sites` the entries of its site that are not ambiguous, once each.
    pub fn complete_series(&mut self, sites: &BTreeSet<String>) -> Result<()> {
        for site in sites {
            self.withdraw_void_copies(site)?;
            let series = SiteSeries::new(&self.change.registry, site);
            let (copies, duplicates) = (
                series.list_missing_copies(),
                series.list_duplicate_offsets(),
            );
            let duplicates = (duplicates.into_iter()).map(|(record, id)| (record, vec![id]));
            self.withdraw_records(duplicates.collect(), "An equal offset is in force")?;
            for (entry, devices) in copies {
                self.sign_entry(&entry, devices)?;
            }
        }
        Ok(())
    }

    /// Repeats, for `devices` that join their sites at `since_ms`, the entries that affect their
    /// readings. Fails if one of those is ambiguous.
    pub(crate) fn continue_series(
        &mut self,
        devices: &[(String, SensorId)],
        since_ms: u64,
    ) -> Result<()> {
        self.continue_amended_series(devices, since_ms, &AmendedSensors::new())
    }

    /// Like [`Self::continue_series`], for devices that have the descriptions of `amended`.
    pub(crate) fn continue_amended_series(
        &mut self,
        devices: &[(String, SensorId)],
        since_ms: u64,
        amended: &AmendedSensors,
    ) -> Result<()> {
        let is_series = |record: &Record| matches!(record.get_body(), RecordBody::Series(_));
        if !self.change.registry.list_records().any(is_series) {
            return Ok(());
        }
        let mut site_devices = BTreeMap::<&str, Vec<SensorId>>::new();
        for (site, device) in devices {
            site_devices.entry(site).or_default().push(*device);
        }
        for (site, joining) in site_devices {
            let series =
                SiteSeries::with_amendments(&self.change.registry, site, amended, &joining);
            let conflicts = series.list_conflicts();
            require_no_conflicts((conflicts.iter()).filter(|conflict| conflict.end_ms > since_ms))?;
            for (entry, mut devices) in series.list_missing_copies() {
                devices.retain(|device| joining.contains(device));
                self.sign_entry(&entry, devices)?;
            }
        }
        Ok(())
    }

    /// Replaces `record` by one with `entry`, for `sensors`. The new record and the withdrawal have one
    /// issue time, by which `find_renamed_record` links them.
    pub(crate) fn rename_series_record(
        &mut self,
        (record, sensors): (Record, Vec<SensorId>),
        entry: &SeriesEntry,
        reason: &str,
    ) -> Result<()> {
        self.withdraw_records(vec![(record, sensors.clone())], reason)?;
        self.sign_entry(entry, sensors)
    }

    /// Calls `build`, which changes the entries of `sites`, and completes their devices' entries.
    fn change_series(
        &mut self,
        sites: &BTreeSet<String>,
        build: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let previous_registry = self.change.registry.clone();
        let previous = list_series_conflicts(&previous_registry, sites);
        build(self)?;
        let conflicts = list_series_conflicts(&self.change.registry, sites);
        require_no_conflicts((conflicts.iter()).filter(|conflict| !previous.contains(conflict)))?;
        for site in sites {
            SiteSeries::new(&self.change.registry, site)
                .require_same_units(&SiteSeries::new(&previous_registry, site))?;
        }
        self.complete_series(sites)
    }

    pub(crate) fn withdraw_records(
        &mut self,
        records: Vec<(Record, Vec<SensorId>)>,
        reason: &str,
    ) -> Result<()> {
        let registry = &self.change.registry;
        let is_root = registry.is_root_key(&self.key.get_public_key());
        let mut bodies = Vec::new();
        for (record, sensors) in records {
            ensure!(
                is_root || !registry.is_root_key(record.get_signer()),
                "only the root key may withdraw a record of the root key"
            );
            let entry = record.get_series_entry().map(|entry| SeriesEntry {
                effect: SeriesEffect::Withdrawal(record.id()),
                reason: reason.to_owned(),
                ..entry.clone()
            });
            bodies.push(RecordBody::Series(SeriesRecord { sensors, entry }));
        }
        match bodies.is_empty() {
            true => Ok(()),
            false => self.add_records(bodies),
        }
    }

    fn sign_missing_entry(&mut self, entry: &SeriesEntry, device: Option<SensorId>) -> Result<()> {
        let registry = &self.change.registry;
        let mut sensors = registry.list_site_sensors(&entry.site);
        ensure!(
            !sensors.is_empty(),
            "site {:?} is not in the registry",
            entry.site
        );
        // The devices that lack the entry get the same digits as the others.
        let mut existing = None;
        sensors.retain(|sensor| device.is_none_or(|device| device == *sensor));
        sensors.retain(|sensor| {
            let records = list_active_records(registry, *sensor);
            let latest = (records.iter().map(|item| item.entry))
                .rfind(|other| are_equivalent(other, entry) || are_competing(other, entry))
                .filter(|latest| are_equivalent(latest, entry));
            existing = existing.or(latest);
            latest.is_none()
        });
        let mut records = (sensors.iter())
            .flat_map(|id| list_active_records(registry, *id))
            .filter(|item| !registry.is_rating_overruled(item.record));
        if let Some(item) =
            records.find(|it| are_competing(it.entry, entry) && self.is_dated_in_future(it.record))
        {
            bail!(
                "the {} is dated in the future, and would apply instead of the new record; \
                 `pastnet withdraw` it first",
                describe_record(&item)
            );
        }
        let entry = existing.unwrap_or(entry).clone();
        self.sign_entry(&entry, sensors)
    }

    fn sign_entry(&mut self, entry: &SeriesEntry, mut sensors: Vec<SensorId>) -> Result<()> {
        let registry = self.get_registry();
        ensure!(
            registry.is_root_key(&self.key.get_public_key())
                || !(sensors.iter()).any(|sensor| registry.supersedes_root_rating(entry, *sensor)),
            "only the root key may supersede the root key's rating of site {:?}; pass its file as \
             PASTNET_OPERATOR_KEY",
            entry.site
        );
        sensors.sort_unstable();
        let cells = sensors.chunk_by(|left, right| left.cell() == right.cell());
        let create_body = |sensors: &[SensorId]| {
            RecordBody::Series(SeriesRecord {
                sensors: sensors.to_vec(),
                entry: Some(entry.clone()),
            })
        };
        self.add_records(cells.map(create_body).collect())?;
        // Entries with one stored time are in the order of their `issued_at_ms`.
        self.now_ms += 1;
        Ok(())
    }
}

/// Returns the ambiguous entries of `sites`.
pub fn list_series_conflicts(registry: &Registry, sites: &BTreeSet<String>) -> Vec<SeriesConflict> {
    Vec::from_iter((sites.iter()).flat_map(|site| SiteSeries::new(registry, site).list_conflicts()))
}

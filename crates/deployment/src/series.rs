//! Builds the records of ratings, shifts and annotations, and keeps them on all devices of a site.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use anyhow::{Result, ensure};
use pastnet_evidence::{Record, RecordBody, Registry, SeriesEffect, SeriesEntry, SeriesRecord};
use pastnet_protocol::SensorId;

use crate::change::ChangeBuilder;
use crate::site_series::{
    AmendedSensors, DeviceRecord, SeriesConflict, SiteSeries, are_equivalent, list_active_records,
    list_device_records, require_no_conflicts,
};

/// Returns whether the later of two entries can replace the earlier one.
fn are_competing(left: &SeriesEntry, right: &SeriesEntry) -> bool {
    matches!(
        left.effect,
        SeriesEffect::Rating(_) | SeriesEffect::Shift(_)
    ) && discriminant(&left.effect) == discriminant(&right.effect)
        && (&left.site, left.from_ms) == (&right.site, right.from_ms)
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

fn list_entry_records(registry: &Registry, entry: &SeriesEntry) -> Vec<(Record, Vec<SensorId>)> {
    list_selected_records(registry, list_entry_sensors(registry, entry), |other| {
        other == entry
    })
}

/// Returns whether the root key has signed a record of `entry` that is in force.
pub fn has_root_record(registry: &Registry, entry: &SeriesEntry) -> bool {
    (list_entry_records(registry, entry).iter())
        .any(|(record, _)| registry.is_root_key(record.get_signer()))
}

/// Returns the record that [`ChangeBuilder::rename_series_record`] has signed in place of `record`.
fn find_renamed_record<'a>(
    registry: &'a Registry,
    sensor: SensorId,
    record: &Record,
) -> Option<DeviceRecord<'a>> {
    let entry = record.get_series_entry()?;
    let is_root = |record: &Record| registry.is_root_key(record.get_signer());
    let withdrawal = registry
        .list_all_series_records(sensor)
        .iter()
        .find(|other| {
            let effect = other.get_series_entry().map(|entry| &entry.effect);
            is_root(other) && effect == Some(&SeriesEffect::Withdrawal(record.id()))
        })?;
    list_device_records(registry, sensor)
        .into_iter()
        .find(|item| {
            let other = item.entry;
            is_root(item.record)
                && item.record.get_issued_at_ms() == withdrawal.get_issued_at_ms()
                && (other.from_ms, &other.effect) == (entry.from_ms, &entry.effect)
                && (&other.site, &other.variable) != (&entry.site, &entry.variable)
        })
}

/// The records of each entry, with their devices, by [`encode_entry`].
type EntryIndex<'a> = BTreeMap<Vec<u8>, Vec<(DeviceRecord<'a>, SensorId)>>;

fn encode_entry(entry: &SeriesEntry) -> Result<Vec<u8>> {
    Ok(serde_json::to_vec(entry)?)
}

/// Indexes all ratings, shifts and annotations, in force or not. It reads each device once.
fn build_entry_index(registry: &Registry) -> Result<EntryIndex<'_>> {
    let sensors = (registry.list_records()).flat_map(|record| match record.get_body() {
        RecordBody::Series(series) => &series.sensors[..],
        _ => &[],
    });
    let mut index = EntryIndex::new();
    for sensor in BTreeSet::from_iter(sensors.copied()) {
        for item in list_device_records(registry, sensor) {
            (index.entry(encode_entry(item.entry)?).or_default()).push((item, sensor));
        }
    }
    Ok(index)
}

/// Returns the first of `records` that `is_candidate`, under its latest names, if it is void.
/// `records` are those of one entry.
fn find_void_original<'a>(
    registry: &'a Registry,
    records: &[(DeviceRecord<'a>, SensorId)],
    is_candidate: impl Fn(&Record) -> bool,
) -> Option<(DeviceRecord<'a>, SensorId)> {
    let candidates = records.iter().filter(|(item, sensor)| {
        is_candidate(item.record)
            && (!item.is_withdrawn || find_renamed_record(registry, *sensor, item.record).is_some())
    });
    let &(mut item, sensor) = candidates.min_by_key(|(item, _)| item.get_order())?;
    if registry.is_record_effective(item.record) {
        return None;
    }
    while item.is_withdrawn
        && let Some(renamed) = find_renamed_record(registry, sensor, item.record)
    {
        item = renamed;
    }
    Some((item, sensor))
}

/// Returns the records of `entry` in `index` that are in force.
fn list_indexed_records<'a>(
    registry: &Registry,
    index: &EntryIndex<'a>,
    entry: &SeriesEntry,
) -> Result<Vec<(DeviceRecord<'a>, SensorId)>> {
    let mut records = (index.get(&encode_entry(entry)?).cloned()).unwrap_or_default();
    records.retain(|(item, _)| !item.is_withdrawn && registry.is_record_effective(item.record));
    Ok(records)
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
            (entries.iter()).try_for_each(|entry| builder.sign_missing_entry(entry, device))
        })
    }

    /// Withdraws `entry` from every device. Fails if an entry that then applies again is ambiguous.
    pub fn withdraw_series_entry(&mut self, entry: &SeriesEntry, reason: &str) -> Result<()> {
        let records = list_entry_records(&self.change.registry, entry);
        ensure!(
            !records.is_empty(),
            "the record is not in force: it is withdrawn, is a withdrawal, or its signer's key is revoked"
        );
        self.change_series(&[entry.site.clone()].into(), |builder| {
            builder.withdraw_records(records, reason)
        })
    }

    /// Withdraws the copies of the entries whose first record was effective in `previous` and is now
    /// void, and those that an earlier revocation of the same key has missed. A void copy leaves its
    /// original in force. Returns the entries that had copies.
    pub fn withdraw_voided_series(
        &mut self,
        previous: &Registry,
        reason: &str,
    ) -> Result<Vec<SeriesEntry>> {
        let registry = &self.change.registry;
        let index = build_entry_index(registry)?;
        let was_effective = |record: &Record| previous.is_record_effective(record);
        let is_affected = |record: &Record| {
            let get_id = |it: &Registry| it.get_revocation(record.get_signer()).map(Record::id);
            was_effective(record) || get_id(previous) != get_id(registry)
        };
        let is_voided = |(item, _): &(DeviceRecord<'_>, SensorId)| {
            is_affected(item.record) && !registry.is_record_effective(item.record)
        };
        let mut entries = BTreeMap::new();
        for records in (index.values()).filter(|records| records.iter().any(is_voided)) {
            if let Some((item, _)) = find_void_original(registry, records, was_effective)
                && !item.is_withdrawn
            {
                entries.insert(encode_entry(item.entry)?, item.entry);
            } else if let Some((item, sensor)) = find_void_original(registry, records, is_affected)
            {
                // An entry that is added again reaches all devices at once, so no copy precedes it.
                let first = (list_indexed_records(registry, &index, item.entry)?.into_iter())
                    .min_by_key(|(other, id)| (other.record.get_issued_at_ms(), *id != sensor));
                if first.is_some_and(|(_, id)| id != sensor) {
                    entries.insert(encode_entry(item.entry)?, item.entry);
                }
            }
        }
        let (mut withdrawn, mut copies) = (Vec::new(), Vec::new());
        for entry in entries.into_values() {
            let active = list_indexed_records(registry, &index, entry)?;
            let records = group_device_records(active.into_iter());
            withdrawn.extend((!records.is_empty()).then(|| entry.clone()));
            copies.extend(records);
        }
        self.withdraw_records(copies, reason)?;
        Ok(withdrawn)
    }

    /// Gives every device of `sites` the entries of its site that are not ambiguous, once each.
    pub fn complete_series(&mut self, sites: &BTreeSet<String>) -> Result<()> {
        for site in sites {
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
    /// issue time, by which [`find_renamed_record`] links them.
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

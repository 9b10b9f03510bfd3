//! Signs and withdraws ratings, shifts and annotations.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use pastnet_evidence::{
    Record, RecordBody, SeriesEffect, SeriesEntry, SeriesRecord, SeriesTarget, SiteEntry,
    SiteSeriesRecord,
};
use pastnet_protocol::{Decimal, SensorId};
use pastnet_rows::succession::{can_supersede, get_variable_key};

use super::records::{SiteRecords, describe_record, has_unit};
use super::{SiteDirectory, require_no_conflicts};
use crate::ChangeBuilder;

/// Returns whether `request` has the range, the reason, the variable and a device of `existing`.
fn has_same_subject(request: &SeriesTarget<'_>, existing: &SeriesTarget<'_>) -> bool {
    let (left, right) = (request.entry, existing.entry);
    (left.from_ms, left.to_ms, &left.reason) == (right.from_ms, right.to_ms, &right.reason)
        && get_variable_key(request) == get_variable_key(existing)
        && (existing.devices.is_empty()
            || request.devices.iter().any(|id| existing.has_device(*id)))
}

/// Returns whether both are offsets that can differ only in their numbers.
fn is_edited_offset(request: &SeriesTarget<'_>, existing: &SeriesTarget<'_>) -> bool {
    let is_offset = |it: &SeriesTarget<'_>| matches!(it.entry.effect, SeriesEffect::Offset(_));
    is_offset(request) && is_offset(existing) && has_same_subject(request, existing)
}

/// Returns whether `request` repeats `existing`, apart from the trailing zeros of an annotation's numbers.
fn is_repetition(request: &SeriesTarget<'_>, existing: &SeriesTarget<'_>) -> bool {
    use SeriesEffect::{MeterChange, Offset};
    let is_equal = |left: &Option<Decimal>, right: &Option<Decimal>| match (left, right) {
        (Some(left), Some(right)) => left.compare(*right).is_eq(),
        _ => left == right,
    };
    has_same_subject(request, existing)
        && match (&request.entry.effect, &existing.entry.effect) {
            (Offset(left), Offset(right)) => left.compare(*right).is_eq(),
            (
                MeterChange { last, first },
                MeterChange {
                    last: other_last,
                    first: other_first,
                },
            ) => is_equal(last, other_last) && is_equal(first, other_first),
            (left, right) => left == right,
        }
}

impl SiteDirectory<'_> {
    /// Returns the sensor under which a new record of the site is stored: that of its other records
    /// while it is a device of the site, or else the newest device whose number is final.
    fn choose_home(&self, site_id: &str) -> Option<SensorId> {
        let homes = self.list_homes(site_id);
        let devices = self.list_placements(site_id).iter().map(|it| it.sensor);
        devices.max_by_key(|id| (self.registry.is_sensor_confirmed(*id), homes.contains(id)))
    }
}

impl ChangeBuilder {
    /// Signs one record for each of `entries`, unless an equal one applies. Fails if that makes a record
    /// ambiguous.
    pub fn add_series_entries(&mut self, entries: &[SeriesEntry]) -> Result<()> {
        self.add_device_entries(entries, None)
    }

    /// Like [`Self::add_series_entries`], for only `device` if that is given.
    pub fn add_device_entries(
        &mut self,
        entries: &[SeriesEntry],
        device: Option<SensorId>,
    ) -> Result<()> {
        let previous = self.get_registry().clone();
        let directory = SiteDirectory::new(&previous);
        let mut site_entries = BTreeMap::<String, Vec<&SeriesEntry>>::new();
        for entry in entries {
            let site_id = (directory.find_site_id(&entry.site))
                .with_context(|| format!("site {:?} is not in the registry", entry.site))?;
            site_entries
                .entry(site_id.to_owned())
                .or_default()
                .push(entry);
        }
        let site_ids = BTreeSet::from_iter(site_entries.keys().cloned());
        directory.require_migrated(&site_ids)?;
        let first_index = self.change.records.len();
        for (site_id, entries) in &site_entries {
            self.sign_site_entries(&directory, site_id, entries, device)?;
        }
        if let Some(record) = self.find_overruled_rating(&self.change.records[first_index..]) {
            bail!(
                "only the root key may supersede the root key's {}; pass its file as PASTNET_OPERATOR_KEY",
                describe_record(
                    record,
                    record.get_series_entry().context("the entry is withheld")?
                )
            );
        }
        self.finish_site_change(&directory, &site_ids)
    }

    /// Returns the rating of the root key that applies instead of one of `records`.
    fn find_overruled_rating(&self, records: &[Record]) -> Option<&Record> {
        (records.iter()).find_map(|record| self.get_registry().find_overruling_rating(record))
    }

    fn sign_site_entries(
        &mut self,
        directory: &SiteDirectory<'_>,
        site_id: &str,
        entries: &[&SeriesEntry],
        device: Option<SensorId>,
    ) -> Result<()> {
        let home = (device.or(directory.choose_home(site_id))).context("the site has no device")?;
        let (present_devices, named_devices) = (
            Vec::from_iter(directory.list_devices(site_id)),
            Vec::from_iter(device),
        );
        let mut records = SiteRecords::new(directory, site_id);
        for entry in entries {
            let mut target = SeriesTarget {
                entry,
                site_id,
                variable_id: directory.find_variable_id(site_id, &entry.variable),
                unit: None,
                devices: match (&entry.effect, device) {
                    // It describes a register, and not the devices that join later.
                    (SeriesEffect::MeterChange { .. }, None) => &present_devices,
                    _ => &named_devices,
                },
                home: Some(home),
                has_root_precedence: false,
            };
            let is_tied = |other: &SeriesTarget<'_>| {
                other.entry.from_ms == entry.from_ms
                    && get_variable_key(other) == get_variable_key(&target)
                    && can_supersede(&target, other)
            };
            let mut others = records.items.iter().map(|(_, other)| other);
            let latest = others.rfind(|other| is_repetition(&target, other) || is_tied(other));
            if latest.is_some_and(|latest| is_repetition(&target, latest)) {
                continue;
            }
            // A table that has both offsets means their sum.
            let is_submitted = |other: &SeriesTarget<'_>| {
                let mut submitted = entries
                    .iter()
                    .filter(|it| (&it.site, &it.variable) == (&entry.site, &entry.variable));
                submitted.any(|entry| is_repetition(&SeriesTarget { entry, ..target }, other))
            };
            if let Some((record, other)) = (records.list_records())
                .find(|(_, other)| is_edited_offset(&target, other) && !is_submitted(other))
            {
                bail!(
                    "the {} has the same range and reason, and the new offset would be added to it; \
                     `pastnet withdraw` it to correct it, or give another reason to add a second offset",
                    describe_record(record, other.entry)
                );
            }
            if let Some((record, other)) = (records.list_records())
                .find(|(record, other)| is_tied(other) && self.is_dated_in_future(record))
            {
                bail!(
                    "the {} is dated in the future, and would apply instead of the new record; \
                     `pastnet withdraw` it first",
                    describe_record(record, other.entry)
                );
            }
            if has_unit(&entry.effect) {
                target.unit = records.list_units(&target).first().copied();
            }
            self.add_records(vec![RecordBody::SiteSeries(SiteSeriesRecord::new(
                home,
                SiteEntry {
                    site_id: site_id.to_owned(),
                    variable_id: target.variable_id.map(str::to_owned),
                    unit: target.unit.map(str::to_owned),
                    devices: target.devices.to_vec(),
                    series: SeriesEntry::clone(entry),
                },
            ))])?;
            // Entries with one stored time are in the order of their `issued_at_ms`.
            self.now_ms += 1;
            records.items.push((None, target));
        }
        Ok(())
    }

    /// Withdraws exactly `record`. Fails if one that then applies again is ambiguous.
    pub fn withdraw_series_record(&mut self, record: &Record, reason: &str) -> Result<()> {
        let previous = self.get_registry().clone();
        let target = previous.get_series_target(record).context(
            "the record is a copy that `pastnet migrate` has ended; `pastnet log --site` lists its original",
        )?;
        ensure!(
            previous.can_withdraw_series_record(record),
            "the record is not in force: it is withdrawn, is a withdrawal, or its signer's key is revoked"
        );
        ensure!(
            previous.is_root_key(&self.key.get_public_key())
                || !previous.is_root_key(record.get_signer()),
            "only the root key may withdraw a record of the root key"
        );
        let directory = SiteDirectory::new(&previous);
        directory.require_no_copies(record)?;
        directory.require_no_continuation(record)?;
        let series = SeriesEntry {
            effect: SeriesEffect::Withdrawal(record.id()),
            reason: reason.to_owned(),
            ..target.entry.clone()
        };
        let body = match record.get_body().clone() {
            RecordBody::SiteSeries(SiteSeriesRecord {
                home,
                entry: Some(entry),
                ..
            }) => {
                RecordBody::SiteSeries(SiteSeriesRecord::new(home, SiteEntry { series, ..*entry }))
            }
            RecordBody::Series(SeriesRecord { sensors, .. }) => RecordBody::Series(SeriesRecord {
                sensors,
                entry: Some(series),
            }),
            _ => bail!("the record is no series record"),
        };
        self.add_records(vec![body])?;
        self.finish_site_change(&directory, &[target.site_id.to_owned()].into())
    }

    /// Fails if `site_ids` have a conflict that they lack in `previous`, and links their devices.
    pub(super) fn finish_site_change(
        &mut self,
        previous: &SiteDirectory<'_>,
        site_ids: &BTreeSet<String>,
    ) -> Result<()> {
        let directory = SiteDirectory::new(self.get_registry());
        require_no_conflicts(
            directory
                .list_conflicts(site_ids)
                .difference(&previous.list_conflicts(site_ids)),
        )?;
        self.add_records(directory.list_missing_links(site_ids))
    }

    /// Links `devices`, which this change has defined, to the records of their sites. Fails if one of
    /// those cannot apply to them.
    pub(crate) fn join_sites(&mut self, devices: &[SensorId]) -> Result<()> {
        let registry = self.get_registry();
        let descriptions = devices.iter().filter_map(|id| registry.get_sensor(*id));
        let site_ids = (descriptions.map(|description| description.get_site_id()))
            .filter(|site_id| registry.list_site_records(site_id).next().is_some());
        let site_ids = BTreeSet::from_iter(site_ids.map(str::to_owned));
        if site_ids.is_empty() {
            return Ok(());
        }
        let absent = devices.iter().map(|id| (*id, Vec::new())).collect();
        let registry = registry.clone();
        let previous = SiteDirectory::with_amendments(&registry, &absent);
        previous.require_migrated(&site_ids)?;
        self.finish_site_change(&previous, &site_ids)
    }
}

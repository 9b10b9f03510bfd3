//! Builds the records of ratings, shifts and annotations, and keeps them on all devices of a site.

use std::collections::BTreeMap;
use std::mem::discriminant;

use anyhow::{Result, ensure};
use pastnet_evidence::{Record, RecordBody, Registry, SeriesEffect, SeriesEntry, SeriesRecord};
use pastnet_protocol::SensorId;

use crate::change::ChangeBuilder;

/// Returns the series records in force that name `site`, each once, in stored order.
fn list_site_records<'a>(registry: &'a Registry, site: &str) -> Vec<(&'a Record, &'a SeriesEntry)> {
    let sensors = registry.list_site_sensors(site).into_iter();
    let mut records =
        Vec::from_iter(sensors.flat_map(|sensor| registry.list_series_records(sensor)));
    records.retain(|stored| stored.entry.site == site && stored.withdrawal.is_none());
    records.sort_by_key(|stored| {
        (
            stored.stored_ms,
            stored.record.get_issued_at_ms(),
            stored.record.id(),
        )
    });
    records.dedup_by_key(|stored| stored.record.id());
    Vec::from_iter(records.iter().map(|stored| (stored.record, stored.entry)))
}

/// Returns whether the later of two entries can replace the earlier one.
fn are_competing(left: &SeriesEntry, right: &SeriesEntry) -> bool {
    matches!(
        left.effect,
        SeriesEffect::Rating(_) | SeriesEffect::Shift(_)
    ) && discriminant(&left.effect) == discriminant(&right.effect)
        && (&left.site, left.from_ms) == (&right.site, right.from_ms)
}

impl ChangeBuilder {
    /// Signs `entry` for the devices of its site, in one record for each cell. It signs nothing for a
    /// device on which an equal entry is in force, so that a repeated offset does not add up.
    pub fn add_series_entry(&mut self, entry: &SeriesEntry) -> Result<()> {
        let sensors = self.change.registry.list_site_sensors(&entry.site);
        ensure!(
            !sensors.is_empty(),
            "site {:?} is not in the registry",
            entry.site
        );
        self.sign_missing_entry(entry, sensors)
    }

    /// Withdraws `entry` from every device of its site.
    pub fn withdraw_series_entry(&mut self, entry: &SeriesEntry, reason: &str) -> Result<()> {
        let registry = &self.change.registry;
        let is_root = registry.is_root_key(&self.key.get_public_key());
        let mut bodies = Vec::new();
        for (record, other) in list_site_records(registry, &entry.site) {
            if let RecordBody::Series(series) = record.get_body()
                && other == entry
            {
                ensure!(
                    is_root || !registry.is_root_key(record.get_signer()),
                    "only the root key may withdraw a record of the root key"
                );
                bodies.push(RecordBody::Series(SeriesRecord {
                    sensors: series.sensors.clone(),
                    entry: Some(SeriesEntry {
                        effect: SeriesEffect::Withdrawal(record.id()),
                        reason: reason.to_owned(),
                        ..entry.clone()
                    }),
                }));
            }
        }
        ensure!(
            !bodies.is_empty(),
            "the record is not in force: it is withdrawn, is a withdrawal, awaits its cell's \
             attestation, or its signer's key is revoked"
        );
        self.add_records(bodies)
    }

    /// Withdraws the copies, made by [`Self::continue_series`], of the entries whose records were
    /// effective in `previous` and are now void.
    pub fn withdraw_voided_series(&mut self, previous: &Registry, reason: &str) -> Result<()> {
        let mut entries = Vec::new();
        for record in previous.list_records() {
            if let Some(entry) = record.get_series_entry()
                && previous.is_record_effective(record)
                && !self.change.registry.is_record_effective(record)
                && !entries.contains(&entry)
                && (list_site_records(&self.change.registry, &entry.site).iter())
                    .any(|(_, other)| *other == entry)
            {
                entries.push(entry);
            }
        }
        (entries.into_iter()).try_for_each(|entry| self.withdraw_series_entry(entry, reason))
    }

    /// Repeats, for `devices` that join their sites at `since_ms`, the entries that last beyond it.
    pub(crate) fn continue_series(
        &mut self,
        devices: &[(String, SensorId)],
        since_ms: u64,
    ) -> Result<()> {
        let is_series = |record: &Record| matches!(record.get_body(), RecordBody::Series(_));
        if !self.change.registry.list_records().any(is_series) {
            return Ok(());
        }
        let mut site_devices = BTreeMap::<&str, Vec<SensorId>>::new();
        for (site, device) in devices {
            site_devices.entry(site).or_default().push(*device);
        }
        for (site, devices) in site_devices {
            let records = list_site_records(&self.change.registry, site).into_iter();
            let mut entries = Vec::from_iter(records.map(|(_, entry)| entry.clone()));
            entries.retain(|entry| {
                entry.to_ms.is_none_or(|to_ms| to_ms > since_ms)
                    && !matches!(entry.effect, SeriesEffect::MeterChange { .. })
            });
            for entry in entries {
                self.sign_missing_entry(&entry, devices.clone())?;
            }
        }
        Ok(())
    }

    fn sign_missing_entry(
        &mut self,
        entry: &SeriesEntry,
        mut sensors: Vec<SensorId>,
    ) -> Result<()> {
        let registry = &self.change.registry;
        sensors.retain(|sensor| {
            let stored = registry.list_series_records(*sensor);
            let is_withdrawn = |record: &Record| {
                (stored.iter()).any(|other| other.record == record && other.withdrawal.is_some())
            };
            // A record that awaits its attestation counts too.
            let mut records = registry.list_all_series_records(*sensor).iter().rev();
            let latest = records.find_map(|record| {
                record
                    .get_series_entry()
                    .filter(|other| *other == entry || are_competing(other, entry))
                    .filter(|_| registry.is_record_effective(record) && !is_withdrawn(record))
            });
            latest != Some(entry)
        });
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

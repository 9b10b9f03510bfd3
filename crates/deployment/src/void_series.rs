//! Finds the series records that are copies of a record which a revocation has voided.
//!
//! A copy does not name its original, so its device and its issue time distinguish it from an entry
//! that an operator has added again.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::{Hash, Record, RecordBody, Registry, SeriesEffect, SeriesEntry};
use pastnet_protocol::SensorId;

use crate::site_series::{DeviceRecord, list_device_records};

/// A change signs the copies for a new device within this time of the device's `installed_at_ms`.
const JOIN_DURATION_MS: u64 = 1000;

/// A series record, and one of its devices.
pub(crate) type SensorRecord<'a> = (DeviceRecord<'a>, SensorId);

/// Returns the record that [`crate::ChangeBuilder::rename_series_record`] has signed in place of `record`.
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

fn encode_entry(entry: &SeriesEntry) -> Vec<u8> {
    serde_json::to_vec(entry).expect("an entry has only strings and integers")
}

pub(crate) fn list_series_sensors(record: &Record) -> &[SensorId] {
    match record.get_body() {
        RecordBody::Series(series) => &series.sensors,
        _ => &[],
    }
}

/// The ratings, shifts and annotations of some devices, in force or not.
struct EntryIndex<'a> {
    registry: &'a Registry,
    /// The registry before the revocation that is being signed.
    previous: Option<&'a Registry>,
    /// In stored order, by [`encode_entry`].
    records: BTreeMap<Vec<u8>, Vec<SensorRecord<'a>>>,
}

impl<'a> EntryIndex<'a> {
    /// Returns whether `record` was signed by an operator who knew that `originals` are void. Those
    /// are the void records that one command signed for one entry.
    fn is_added_again(&self, record: &Record, originals: &[SensorRecord<'_>]) -> bool {
        let (sensors, issued_at_ms) = (list_series_sensors(record), record.get_issued_at_ms());
        let is_signed_at_installation = |id: &SensorId| {
            (self.registry.get_original_sensor(*id))
                .and_then(|sensor| issued_at_ms.checked_sub(sensor.installed_at_ms))
                .is_some_and(|delay_ms| delay_ms < JOIN_DURATION_MS)
        };
        originals.iter().any(|(original, sensor)| {
            // The original's own device gets no copy, except the root key's under a corrected name.
            let is_repetition =
                sensors.contains(sensor) && !self.registry.is_root_key(record.get_signer());
            let is_later = || {
                (self.registry.find_void_time_ms(original.record))
                    .is_some_and(|void_ms| void_ms < issued_at_ms)
                    && !sensors.iter().any(is_signed_at_installation)
            };
            (self.previous).is_none_or(|previous| !previous.is_record_effective(original.record))
                && (is_repetition || is_later())
        })
    }

    /// Returns the records in force of the entry of `records`, under its latest names, if all are copies.
    fn list_copies(&self, records: &[SensorRecord<'a>]) -> Vec<SensorRecord<'a>> {
        let registry = self.registry;
        let is_effective = |(item, _): &SensorRecord<'_>| registry.is_record_effective(item.record);
        let get_command = |(item, _): &SensorRecord<'a>| {
            (item.record.get_signer(), item.record.get_issued_at_ms())
        };
        let mut records = records.to_vec();
        records.retain(|(item, sensor)| {
            !item.is_withdrawn || find_renamed_record(registry, *sensor, item.record).is_some()
        });
        // A command signs one record for each cell, and a partial revocation voids only some of them.
        let mut void_records = BTreeMap::<_, Vec<_>>::new();
        for record in records.iter().filter(|record| !is_effective(record)) {
            (void_records.entry(get_command(record)).or_default()).push(*record);
        }
        let mut originals: &[SensorRecord<'a>] = &[];
        for record in &records {
            let command_records = void_records.get(&get_command(record));
            if originals.is_empty() || self.is_added_again(record.0.record, originals) {
                match command_records {
                    Some(command_records) => originals = command_records,
                    None => return Vec::new(),
                }
            }
        }
        let Some(&(mut latest, sensor)) = originals.first() else {
            return Vec::new();
        };
        while latest.is_withdrawn
            && let Some(renamed) = find_renamed_record(registry, sensor, latest.record)
        {
            latest = renamed;
        }
        let mut copies = self.records[&encode_entry(latest.entry)].clone();
        copies.retain(|copy| !copy.0.is_withdrawn && is_effective(copy));
        let is_renamed = latest.entry != originals[0].0.entry;
        let is_added_again = |(item, _): &SensorRecord<'_>| {
            item.record != latest.record && self.is_added_again(item.record, originals)
        };
        match is_renamed && copies.iter().any(is_added_again) {
            true => Vec::new(),
            false => copies,
        }
    }
}

/// Returns the records in force of `sensors` whose entry's first record is void, unless the entry was
/// added again. A void copy leaves its original in force. While a revocation is being signed,
/// `previous` is the registry without it.
pub(crate) fn list_void_copies<'a>(
    registry: &'a Registry,
    previous: Option<&'a Registry>,
    sensors: &BTreeSet<SensorId>,
) -> Vec<SensorRecord<'a>> {
    let is_void = |record: &Record| !registry.is_record_effective(record);
    let has_void_record = |id: &SensorId| registry.list_all_series_records(*id).iter().any(is_void);
    if !sensors.iter().any(has_void_record) {
        return Vec::new();
    }
    let mut records = BTreeMap::<_, Vec<_>>::new();
    for &sensor in sensors {
        for item in list_device_records(registry, sensor) {
            (records.entry(encode_entry(item.entry)).or_default()).push((item, sensor));
        }
    }
    (records.values_mut()).for_each(|records| records.sort_by_key(|(item, _)| item.get_order()));
    let index = EntryIndex {
        registry,
        previous,
        records,
    };
    let mut copies = BTreeMap::<(Hash, SensorId), _>::new();
    for records in index.records.values() {
        if records.iter().any(|(item, _)| is_void(item.record)) {
            let entry_copies = index.list_copies(records).into_iter();
            copies.extend(entry_copies.map(|copy| ((copy.0.record.id(), copy.1), copy)));
        }
    }
    copies.into_values().collect()
}

/// Returns [`list_void_copies`] of `devices`. Their device lists name the void devices of their sites.
pub(crate) fn list_site_void_copies<'a>(
    registry: &'a Registry,
    devices: &BTreeSet<SensorId>,
) -> Vec<SensorRecord<'a>> {
    let lists = devices
        .iter()
        .flat_map(|device| registry.list_device_lists(*device));
    let sensors = lists.flat_map(|list| &list.devices).chain(devices);
    let mut copies = list_void_copies(registry, None, &sensors.copied().collect());
    copies.retain(|(_, sensor)| devices.contains(sensor));
    copies
}

//! Finds the series records that are copies of a record which a revocation has voided.
//!
//! A copy does not name its original, so its devices and its issue time distinguish it from an entry
//! that an operator has added again.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use pastnet_evidence::{Hash, Record, RecordBody, Registry, SeriesEffect, SeriesEntry};
use pastnet_protocol::{CellId, SensorId};

use crate::site_series::{DeviceRecord, are_tied, list_device_records};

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

/// Follows [`find_renamed_record`] to the last record. That is `item` if it was never renamed.
fn find_latest_record<'a>(
    registry: &'a Registry,
    (mut item, sensor): SensorRecord<'a>,
) -> DeviceRecord<'a> {
    while item.is_withdrawn
        && let Some(renamed) = find_renamed_record(registry, sensor, item.record)
    {
        item = renamed;
    }
    item
}

/// The inverse of [`find_renamed_record`]: returns the record in whose place `record` was signed.
fn find_rename_source<'a>(
    registry: &'a Registry,
    sensor: SensorId,
    record: &Record,
) -> Option<DeviceRecord<'a>> {
    if !registry.is_root_key(record.get_signer()) {
        return None;
    }
    let withdrawals = (registry.list_all_series_records(sensor).iter())
        .filter(|other| get_command_key(other) == get_command_key(record));
    let mut sources = withdrawals.filter_map(|other| match other.get_series_entry()?.effect {
        SeriesEffect::Withdrawal(id) => registry.get_record(&id),
        _ => None,
    });
    let source = sources.find(|source| {
        get_command_key(source) != get_command_key(record)
            && find_renamed_record(registry, sensor, source).is_some_and(|it| it.record == record)
    })?;
    (list_device_records(registry, sensor).into_iter()).find(|item| item.record == source)
}

/// Returns whether `record` is void, or corrections have signed it in place of a void record.
pub(crate) fn has_void_source(registry: &Registry, sensor: SensorId, record: &Record) -> bool {
    let find_source = |record: &&Record| Some(find_rename_source(registry, sensor, record)?.record);
    successors(Some(record), find_source).any(|record| !registry.is_record_effective(record))
}

/// Returns the signer and the issue time, which are equal in the records that one command signs for an entry.
pub(crate) fn get_command_key(record: &Record) -> (&[u8; 32], u64) {
    (record.get_signer(), record.get_issued_at_ms())
}

/// Returns the time of the first attestation or activation of `record` in the cell of `sensor`, or
/// `u64::MAX`. Unlike the stored time, it does not depend on the issue time that the signer chose.
fn get_attested_time_ms(registry: &Registry, record: &Record, sensor: SensorId) -> u64 {
    let times = (registry.list_stored_times(&record.id(), sensor.cell()))
        .filter(|(attestation, _)| registry.is_record_effective(attestation));
    times.map(|(_, at_ms)| at_ms).min().unwrap_or(u64::MAX)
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
    /// Ascending by [`get_attested_time_ms`], by [`encode_entry`].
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

    /// Returns whether `item` is a rating or shift of an effective command that cannot have copied an
    /// equal record. A copy is signed only while the entry applies to one device, and does not name that
    /// device. So a command that names every device with an earlier record has added the entry again.
    /// The devices of `exempt_cells` can have a record that the registry lacks.
    fn is_separate_addition(
        &self,
        (item, sensor): SensorRecord<'a>,
        exempt_cells: &[CellId],
    ) -> bool {
        let registry = self.registry;
        if !are_tied(item.entry, item.entry) {
            return false;
        }
        if let Some(source) = find_rename_source(registry, sensor, item.record) {
            return self.is_separate_addition((source, sensor), exempt_cells);
        }
        let records = &self.records[&encode_entry(item.entry)];
        let issued_at_ms = item.record.get_issued_at_ms();
        let (mut own_sensors, mut source_sensors) = (BTreeSet::new(), BTreeSet::new());
        for (other, other_sensor) in records {
            let is_effective = registry.is_record_effective(other.record);
            if get_command_key(other.record) == get_command_key(item.record) {
                if !is_effective {
                    return false;
                }
                own_sensors.insert(*other_sensor);
            } else if own_sensors.is_empty()
                || other.record.get_issued_at_ms() <= issued_at_ms
                || !is_effective && other.stored_ms == u64::MAX
            {
                source_sensors.insert(*other_sensor);
            }
        }
        // Release 0.4.0 repeated a site's tied entries for a device that an amendment returned to it.
        let is_signed_with_amendment = (own_sensors.iter())
            .flat_map(|id| registry.list_amendments(*id))
            .filter(|amendment| amendment.get_signer() == item.record.get_signer())
            .filter_map(|amendment| issued_at_ms.checked_sub(amendment.get_issued_at_ms()))
            .any(|delay_ms| delay_ms < JOIN_DURATION_MS);
        !source_sensors.is_empty()
            && source_sensors.is_subset(&own_sensors)
            && !is_signed_with_amendment
            && (registry.list_site_devices(&item.entry.site).iter())
                .all(|id| !exempt_cells.contains(&id.cell()) || own_sensors.contains(id))
    }

    /// Returns the copies in force of the entry of `records`, under its latest names, if its original is void.
    fn list_copies(&self, records: &[SensorRecord<'a>]) -> Vec<SensorRecord<'a>> {
        let registry = self.registry;
        let is_effective = |(item, _): &SensorRecord<'_>| registry.is_record_effective(item.record);
        let get_command = |(item, _): &SensorRecord<'a>| get_command_key(item.record);
        let mut records = records.to_vec();
        records.retain(|(item, sensor)| {
            !item.is_withdrawn || find_renamed_record(registry, *sensor, item.record).is_some()
        });
        // An effective record that is withdrawn under its latest name is no original of one in force.
        let is_in_force = |it: &SensorRecord<'a>| !find_latest_record(registry, *it).is_withdrawn;
        let is_renamed_void =
            |it: &SensorRecord<'a>| !is_effective(it) && it.0.is_withdrawn && is_in_force(it);
        if records.iter().any(is_effective) && records.iter().any(is_renamed_void) {
            records.retain(|record| !is_effective(record) || is_in_force(record));
        }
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
        // A rename misses the devices that have left the site, so the originals can have several names.
        let mut latest_records = BTreeMap::new();
        for &original in originals {
            let mut latest = find_latest_record(registry, original);
            // A withdrawn record takes no further name, but a void repetition that is in force does.
            if latest.is_withdrawn
                && let Some(repetition) = records.iter().find(|record| is_renamed_void(record))
            {
                latest = find_latest_record(registry, *repetition);
            }
            (latest_records.entry(encode_entry(latest.entry))).or_insert(latest);
        }
        (latest_records.into_values())
            .flat_map(|latest| self.list_named_copies(originals, latest))
            .collect()
    }

    /// Returns the copies in force of the void `originals` that have the names of `latest`.
    fn list_named_copies(
        &self,
        originals: &[SensorRecord<'a>],
        latest: DeviceRecord<'a>,
    ) -> Vec<SensorRecord<'a>> {
        let registry = self.registry;
        let mut copies = self.records[&encode_entry(latest.entry)].clone();
        copies.retain(|copy| !copy.0.is_withdrawn && registry.is_record_effective(copy.0.record));
        let revocation = registry.get_revocation_body(originals[0].0.record.get_signer());
        let exempt_cells = revocation.map_or(&[][..], |it| &it.exempt_cells);
        if let Some(index) =
            (copies.iter()).position(|copy| self.is_separate_addition(*copy, exempt_cells))
        {
            copies.truncate(index);
        }
        let is_renamed = latest.entry != originals[0].0.entry;
        let is_added_again = |(item, _): &SensorRecord<'_>| {
            item.record != latest.record && self.is_added_again(item.record, originals)
        };
        match is_renamed && copies.iter().any(is_added_again) {
            true => Vec::new(),
            false => copies,
        }
    }

    /// Returns the renamed records in force of each void command of `records` that added the entry again
    /// for a device. That device's earlier equal record stays in force.
    fn list_renamed_repetitions(&self, records: &[SensorRecord<'a>]) -> Vec<SensorRecord<'a>> {
        let registry = self.registry;
        if records.len() < 2 {
            return Vec::new();
        }
        let mut commands = BTreeMap::<_, Vec<_>>::new();
        for &(item, sensor) in records {
            if !registry.is_record_effective(item.record) {
                let latest = find_latest_record(registry, (item, sensor));
                if latest.record != item.record {
                    (commands.entry(get_command_key(item.record)).or_default())
                        .push((latest, sensor));
                }
            }
        }
        let has_earlier_record = |(item, sensor): &SensorRecord<'a>| {
            (self.records[&encode_entry(item.entry)].iter()).any(|(other, other_sensor)| {
                other_sensor == sensor
                    && other.get_order() < item.get_order()
                    && !other.is_withdrawn
                    && registry.is_record_effective(other.record)
            })
        };
        (commands.into_values())
            .filter(|renamed| renamed.iter().any(has_earlier_record))
            .flatten()
            .filter(|(item, _)| !item.is_withdrawn)
            .collect()
    }
}

/// Returns the records in force of `sensors` whose entry's first record is void, unless the entry was
/// added again, and the renamed records of a void repetition. A void copy leaves its original in force.
/// While a revocation is being signed, `previous` is the registry without it.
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
    for records in records.values_mut() {
        // A record that is dated in the future is stored after its copies, but attested before them.
        records.sort_by_cached_key(|(item, sensor)| {
            let attested_ms = get_attested_time_ms(registry, item.record, *sensor);
            (attested_ms, item.get_order())
        });
    }
    let index = EntryIndex {
        registry,
        previous,
        records,
    };
    let mut copies = BTreeMap::<(Hash, SensorId), _>::new();
    for records in index.records.values() {
        if records.iter().any(|(item, _)| is_void(item.record)) {
            let entry_copies = (index.list_copies(records).into_iter())
                .chain(index.list_renamed_repetitions(records));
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

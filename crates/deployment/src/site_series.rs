//! Derives a site's entries in force from the series records of its devices, and what each device lacks.
//!
//! A record or a withdrawal that awaits its attestation counts as in force, except an overruled rating.
//! The copy of a void record does not.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt;
use std::ops::Range;

use pastnet_evidence::{Rating, Record, Registry, Sensor, SeriesEffect, SeriesEntry};
use pastnet_protocol::{Decimal, SensorId};
use pastnet_rows::{get_unit_sizes, intersect_ranges, list_descriptions, parse_rate};

use crate::void_series::{SensorRecord, get_command_key, has_void_source, list_site_void_copies};

/// A series record of one device.
#[derive(Clone, Copy)]
pub(crate) struct DeviceRecord<'a> {
    pub record: &'a Record,
    pub entry: &'a SeriesEntry,
    /// `u64::MAX` until the record is attested.
    pub stored_ms: u64,
    pub is_withdrawn: bool,
}

impl DeviceRecord<'_> {
    /// Returns the key of the stored order.
    pub fn get_order(&self) -> impl Ord + use<> {
        let record = self.record;
        (self.stored_ms, record.get_issued_at_ms(), record.id())
    }
}

/// Returns the ratings, shifts and annotations of `sensor` in stored order, effective or not.
pub(crate) fn list_device_records(registry: &Registry, sensor: SensorId) -> Vec<DeviceRecord<'_>> {
    let is_root = |record: &Record| registry.is_root_key(record.get_signer());
    let (mut records, mut withdrawals) = (Vec::new(), HashSet::new());
    for record in registry.list_all_series_records(sensor) {
        let Some(entry) = record.get_series_entry() else {
            continue;
        };
        if let SeriesEffect::Withdrawal(id) = entry.effect {
            if registry.is_record_effective(record) {
                withdrawals.insert((id, is_root(record)));
            }
            continue;
        }
        records.push(DeviceRecord {
            record,
            entry,
            stored_ms: (registry.get_stored_time_ms(record, sensor.cell())).unwrap_or(u64::MAX),
            is_withdrawn: false,
        });
    }
    for item in &mut records {
        let id = item.record.id();
        item.is_withdrawn =
            withdrawals.contains(&(id, true)) || withdrawals.contains(&(id, is_root(item.record)));
    }
    records.sort_by_key(DeviceRecord::get_order);
    records
}

/// Like [`list_device_records`], without the void and the withdrawn records.
pub(crate) fn list_active_records(registry: &Registry, sensor: SensorId) -> Vec<DeviceRecord<'_>> {
    let mut records = list_device_records(registry, sensor);
    records.retain(|item| !item.is_withdrawn && registry.is_record_effective(item.record));
    records
}

/// The ratings that one of some sensors has only in records of [`Registry::is_rating_overruled`].
pub(crate) struct OverruledRatings<'a> {
    registry: &'a Registry,
    entries: Vec<&'a SeriesEntry>,
}

impl<'a> OverruledRatings<'a> {
    pub fn new(registry: &'a Registry, sensors: &BTreeSet<SensorId>) -> Self {
        let mut entries = Vec::new();
        for sensor in sensors {
            let (overruled, others): (Vec<_>, Vec<_>) = (list_active_records(registry, *sensor))
                .into_iter()
                .partition(|item| registry.is_rating_overruled(item.record));
            let is_absent = |entry: &&SeriesEntry| others.iter().all(|it| it.entry != *entry);
            entries.extend(overruled.iter().map(|item| item.entry).filter(is_absent));
        }
        Self { registry, entries }
    }

    /// Returns whether `record` is overruled, or is an operator's record of one of these ratings in
    /// another cell. Such a record must not be signed again.
    pub fn contains_record(&self, record: &Record) -> bool {
        !self.registry.is_root_key(record.get_signer())
            && (record.get_series_entry()).is_some_and(|entry| self.entries.contains(&entry))
            || self.registry.is_rating_overruled(record)
    }
}

/// Returns whether two entries are equal, apart from the trailing zeros of an annotation's numbers.
pub(crate) fn are_equivalent(left: &SeriesEntry, right: &SeriesEntry) -> bool {
    use SeriesEffect::{MeterChange, Offset};
    let is_equal = |left: &Option<Decimal>, right: &Option<Decimal>| match (left, right) {
        (Some(left), Some(right)) => left.compare(*right).is_eq(),
        _ => left == right,
    };
    (left.from_ms, left.to_ms) == (right.from_ms, right.to_ms)
        && (&left.site, &left.variable, &left.reason)
            == (&right.site, &right.variable, &right.reason)
        && match (&left.effect, &right.effect) {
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

/// Returns whether the start of `other` ends `entry`, given that it is the later one.
fn can_supersede(other: &SeriesEntry, entry: &SeriesEntry) -> bool {
    use SeriesEffect::{Rating, Shift};
    let is_successor = match (&other.effect, &entry.effect) {
        (Rating(other), Rating(rating)) => other.variable == rating.variable,
        (Rating(_), Shift(_)) => other.from_ms > entry.from_ms,
        (Shift(_), Shift(_)) => true,
        _ => false,
    };
    is_successor && other.variable == entry.variable
}

/// Returns the rating of `entry`, if it derives `variable`.
fn find_rating<'a>(entry: &'a SeriesEntry, variable: &str) -> Option<&'a Rating> {
    match &entry.effect {
        SeriesEffect::Rating(rating) if rating.variable == variable => Some(rating),
        _ => None,
    }
}

/// Returns whether only the later stored of two entries of one site applies.
pub(crate) fn are_tied(left: &SeriesEntry, right: &SeriesEntry) -> bool {
    left.from_ms == right.from_ms && can_supersede(left, right)
}

/// Returns whether a number means the same in both units.
pub(crate) fn are_units_equal(left: &str, right: &str) -> bool {
    get_unit_sizes(left, right).is_some_and(|(left, right)| left == right)
        || parse_rate(left).is_some_and(|rate| parse_rate(right) == Some(rate))
}

/// Returns whether `effect` has a number in the unit of its variable, other than 0.
pub(crate) fn depends_on_unit(effect: &SeriesEffect) -> bool {
    match effect {
        SeriesEffect::Shift(number) | SeriesEffect::Offset(number) => number.mantissa != 0,
        SeriesEffect::MeterChange { last, .. } => last.is_some(),
        _ => false,
    }
}

/// Names the record `item` for an error message.
pub(crate) fn describe_record(item: &DeviceRecord<'_>) -> String {
    let kind = match item.entry.effect {
        SeriesEffect::Rating(_) => "rating",
        SeriesEffect::Shift(_) => "shift",
        SeriesEffect::Offset(_) => "offset",
        SeriesEffect::MeterChange { .. } => "meter change",
        _ => "annotation",
    };
    format!(
        "{kind} {} of {:?} at site {:?}",
        hex::encode(&item.record.id()[..6]),
        item.entry.variable,
        item.entry.site
    )
}

/// The descriptions of one sensor, each with the timestamps that it describes.
pub(crate) type Descriptions = Vec<(Range<u64>, Sensor)>;

/// The descriptions that sensors will have once their amendments are attested.
pub(crate) type AmendedSensors = BTreeMap<SensorId, Descriptions>;

/// Returns the descriptions of `sensor` from its installation on.
pub(crate) fn list_installed_descriptions(registry: &Registry, sensor: SensorId) -> Descriptions {
    let descriptions = list_descriptions(registry, sensor).map(|(range_ms, description)| {
        let installed_ms = description.installed_at_ms..u64::MAX;
        (
            intersect_ranges(&range_ms, &installed_ms),
            description.clone(),
        )
    });
    Vec::from_iter(descriptions.filter(|(range_ms, _)| !range_ms.is_empty()))
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum ConflictCause {
    PartlyWithdrawn,
    MixedUnits,
    RepeatedOffset,
}

/// An entry whose meaning only an operator can decide. It is not copied.
#[derive(Clone, Debug)]
pub struct SeriesConflict {
    pub(crate) entry: SeriesEntry,
    cause: ConflictCause,
    /// The end of the timestamps that the entry applies to.
    pub(crate) end_ms: u64,
    message: String,
}

impl PartialEq for SeriesConflict {
    fn eq(&self, other: &Self) -> bool {
        (&self.cause, &self.entry) == (&other.cause, &other.entry)
    }
}

impl fmt::Display for SeriesConflict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

/// Fails with the messages of `conflicts`, unless there are none.
pub fn require_no_conflicts<'a>(
    conflicts: impl IntoIterator<Item = &'a SeriesConflict>,
) -> anyhow::Result<()> {
    let messages = Vec::from_iter(conflicts.into_iter().map(ToString::to_string));
    anyhow::ensure!(messages.is_empty(), "{}", messages.join("\n"));
    Ok(())
}

pub(crate) struct SiteDevice<'a> {
    pub id: SensorId,
    /// Those that have the site.
    pub descriptions: Descriptions,
    end_of_service_ms: u64,
    /// The site's records in force, in stored order.
    pub records: Vec<DeviceRecord<'a>>,
    withdrawn_entries: Vec<&'a SeriesEntry>,
}

impl SiteDevice<'_> {
    /// Returns whether the device has `entry`, and no later entry that is tied with it.
    pub(crate) fn has_entry(&self, entry: &SeriesEntry) -> bool {
        let mut entries = self.records.iter().map(|item| item.entry);
        (entries.rfind(|other| are_equivalent(other, entry) || are_tied(other, entry)))
            .is_some_and(|latest| are_equivalent(latest, entry))
    }

    fn has_record_of(&self, entry: &SeriesEntry) -> bool {
        (self.records.iter()).any(|item| are_equivalent(item.entry, entry))
    }
}

/// The series records of one site.
pub struct SiteSeries<'a> {
    registry: &'a Registry,
    /// Ascending by their first record, so a device with the originals precedes those with copies.
    pub(crate) devices: Vec<SiteDevice<'a>>,
    /// One record of each distinct entry, in stored order. Of tied entries, only the one that applies.
    pub(crate) entries: Vec<DeviceRecord<'a>>,
    /// The records in force that are copies of a void one. `devices` and `entries` omit them.
    pub(crate) void_copies: Vec<SensorRecord<'a>>,
}

impl<'a> SiteSeries<'a> {
    /// Reads the records of the devices that have served at `site`.
    pub fn new(registry: &'a Registry, site: &str) -> Self {
        Self::with_amendments(registry, site, &AmendedSensors::new(), &[])
    }

    /// Like [`Self::new`], with the descriptions of `amended`, which give the site to `joining`.
    pub(crate) fn with_amendments(
        registry: &'a Registry,
        site: &str,
        amended: &AmendedSensors,
        joining: &[SensorId],
    ) -> Self {
        let mut ids = BTreeSet::from_iter(registry.list_site_sensors(site));
        ids.extend(joining);
        let overruled = OverruledRatings::new(registry, &ids);
        let mut void_copies = list_site_void_copies(registry, &ids);
        void_copies.retain(|(item, _)| item.entry.site == site);
        let void_ids = HashSet::<_>::from_iter(void_copies.iter().map(|(it, _)| it.record.id()));
        let mut devices = Vec::from_iter(ids.into_iter().map(|id| {
            let mut descriptions = (amended.get(&id).cloned())
                .unwrap_or_else(|| list_installed_descriptions(registry, id));
            descriptions.retain(|(_, description)| description.site == site);
            let (withdrawn, records): (Vec<_>, Vec<_>) = (list_device_records(registry, id))
                .into_iter()
                .filter(|item| item.entry.site == site && registry.is_record_effective(item.record))
                .filter(|item| !overruled.contains_record(item.record))
                .filter(|item| !void_ids.contains(&item.record.id()))
                .partition(|item| item.is_withdrawn);
            SiteDevice {
                id,
                descriptions,
                end_of_service_ms: registry.get_end_of_service_ms(id).unwrap_or(u64::MAX),
                records,
                withdrawn_entries: withdrawn.iter().map(|item| item.entry).collect(),
            }
        }));
        devices.sort_by_key(|device| device.records.first().map(DeviceRecord::get_order));
        let mut entries = Vec::<DeviceRecord<'_>>::new();
        for (index, device) in devices.iter().enumerate() {
            for item in &device.records {
                // A late copy must not win a tie that its original has lost.
                let is_copy = |other: &SiteDevice<'_>| other.has_record_of(item.entry);
                if !device.has_entry(item.entry) || devices[..index].iter().any(is_copy) {
                    continue;
                }
                let is_rival = |other: &DeviceRecord<'_>| {
                    are_tied(other.entry, item.entry) || are_equivalent(other.entry, item.entry)
                };
                match entries.iter().position(is_rival) {
                    None => entries.push(*item),
                    Some(rival) if entries[rival].get_order() < item.get_order() => {
                        entries[rival] = *item;
                    }
                    Some(_) => {}
                }
            }
        }
        entries.sort_by_key(DeviceRecord::get_order);
        Self {
            registry,
            devices,
            entries,
            void_copies,
        }
    }

    /// Iterates over those of `void_copies` that an operator key can withdraw. The repeated revocation
    /// withdraws the others.
    pub(crate) fn list_withdrawable_copies(&self) -> impl Iterator<Item = SensorRecord<'a>> {
        (self.void_copies.iter().copied())
            .filter(|(item, _)| !self.registry.is_root_key(item.record.get_signer()))
    }

    /// Returns the timestamps that `entry` applies to, until its end or the entry that supersedes it.
    pub(crate) fn get_applied_range_ms(&self, entry: &SeriesEntry) -> Range<u64> {
        let end_ms = match entry.effect {
            SeriesEffect::MeterChange { .. } => entry.from_ms.saturating_add(1),
            _ => entry.to_ms.unwrap_or(u64::MAX),
        };
        let successors = (self.entries.iter().map(|item| item.entry))
            .filter(|other| other.from_ms > entry.from_ms && can_supersede(other, entry));
        // A rating ends a shift only for its own derived variable, so the others keep the shift.
        let is_shifted_rating = |other: &&SeriesEntry| {
            matches!(
                (&entry.effect, &other.effect),
                (SeriesEffect::Shift(_), SeriesEffect::Rating(_))
            ) && other.variable == entry.variable
                && other.from_ms <= entry.from_ms
        };
        let shifted_ratings =
            (self.entries.iter().map(|item| item.entry)).filter(is_shifted_rating);
        let rated_end_ms =
            (shifted_ratings.map(|rating| self.get_applied_range_ms(rating).end)).max();
        let get_end_ms = |other: &SeriesEntry| match other.effect {
            SeriesEffect::Rating(_) => other.from_ms.max(rated_end_ms.unwrap_or(0)),
            _ => other.from_ms,
        };
        entry.from_ms..successors.map(get_end_ms).fold(end_ms, u64::min)
    }

    /// Returns the units of the measured and derived values that `entry` applies to.
    fn list_units(&self, entry: &SeriesEntry) -> BTreeSet<&str> {
        let applied_ms = self.get_applied_range_ms(entry);
        let overlaps = |range_ms: &Range<u64>| !intersect_ranges(range_ms, &applied_ms).is_empty();
        let mut units = BTreeSet::new();
        for device in &self.devices {
            for (range_ms, description) in &device.descriptions {
                if overlaps(&intersect_ranges(range_ms, &(0..device.end_of_service_ms))) {
                    let variables = description.variables.iter();
                    let matching = variables.filter(|variable| variable.name == entry.variable);
                    units.extend(matching.map(|variable| variable.unit.as_str()));
                }
            }
        }
        for item in &self.entries {
            if let Some(rating) = find_rating(item.entry, &entry.variable)
                && overlaps(&self.get_applied_range_ms(item.entry))
            {
                units.insert(&rating.unit);
            }
        }
        units
    }

    /// Fails if a number of `previous`, which is this site before a change, now has another unit.
    pub(crate) fn require_same_units(&self, previous: &SiteSeries<'_>) -> anyhow::Result<()> {
        let is_kept = |item: &&DeviceRecord<'_>| {
            depends_on_unit(&item.entry.effect)
                && self.entries.iter().any(|other| other.entry == item.entry)
        };
        for item in previous.entries.iter().filter(is_kept) {
            // Between two ratings, an offset keeps the unit of the one that was withdrawn.
            let withdrawn = (previous.devices.iter()).flat_map(|device| &device.withdrawn_entries);
            let mut ratings =
                withdrawn.filter_map(|other| find_rating(other, &item.entry.variable));
            let mut old_units = previous.list_units(item.entry);
            if old_units.is_empty() {
                old_units.extend(ratings.next_back().map(|rating| rating.unit.as_str()));
            }
            let is_new = |unit: &&str| !old_units.iter().any(|old| are_units_equal(old, unit));
            let new_unit = self.list_units(item.entry).into_iter().find(is_new);
            if let Some((old_unit, new_unit)) = old_units.first().zip(new_unit) {
                anyhow::bail!(
                    "the {} is in {old_unit:?}, and would then be in {new_unit:?}; `pastnet withdraw` \
                     it first, and add it again in that unit",
                    describe_record(item)
                );
            }
        }
        Ok(())
    }

    /// Returns whether each withdrawn record of the rating or shift `entry` on `sensor` belongs to a later
    /// addition: the command that withdrew it also withdrew one on a device that keeps an earlier one.
    /// The records of [`has_void_source`] do not count.
    fn are_only_repetitions_withdrawn(&self, sensor: SensorId, entry: &SeriesEntry) -> bool {
        let registry = self.registry;
        let list_withdrawn_records = |sensor: SensorId| {
            (list_device_records(registry, sensor).into_iter())
                .filter(|item| item.is_withdrawn && item.entry == entry)
        };
        let list_commands = |sensor: SensorId, item: DeviceRecord<'_>| {
            let effect = SeriesEffect::Withdrawal(item.record.id());
            (registry.list_all_series_records(sensor).iter())
                .filter(move |other| {
                    other
                        .get_series_entry()
                        .is_some_and(|it| it.effect == effect)
                })
                .filter(|other| registry.is_record_effective(other))
                .map(get_command_key)
        };
        let mut commands = HashSet::new();
        for device in &self.devices {
            if let Some(kept) = device.records.iter().find(|item| item.entry == entry) {
                let repetitions = list_withdrawn_records(device.id)
                    .filter(|item| kept.get_order() < item.get_order());
                commands.extend(repetitions.flat_map(|item| list_commands(device.id, item)));
            }
        }
        are_tied(entry, entry)
            && !commands.is_empty()
            && list_withdrawn_records(sensor)
                .filter(|item| !has_void_source(registry, sensor, item.record))
                .all(|item| list_commands(sensor, item).any(|command| commands.contains(&command)))
    }

    /// Returns why the entry of `item` is ambiguous, with the remedy.
    fn find_conflict_cause(&self, item: &DeviceRecord<'_>) -> Option<(ConflictCause, String)> {
        let entry = item.entry;
        if let SeriesEffect::MeterChange { .. } = entry.effect {
            return None;
        }
        let is_withdrawn = |device: &&SiteDevice<'_>| {
            device.withdrawn_entries.contains(&entry)
                && !device.has_record_of(entry)
                && !self.are_only_repetitions_withdrawn(device.id, entry)
        };
        if let Some(device) = self.devices.iter().find(is_withdrawn) {
            let name = (self.registry.get_sensor(device.id)).map_or("", |sensor| &sensor.name);
            let text = format!(
                "is in force, but withdrawn for sensor {name:?}; `pastnet withdraw` it, or add it again"
            );
            return Some((ConflictCause::PartlyWithdrawn, text));
        }
        if !depends_on_unit(&entry.effect) {
            return None;
        }
        let is_repetition =
            |other: &&DeviceRecord<'_>| are_equivalent(other.entry, entry) && other.entry != entry;
        let mut records = self.devices.iter().flat_map(|device| &device.records);
        if let Some(other) = records.find(is_repetition) {
            let text = format!(
                "repeats the {} with other trailing zeros, and they add up; `pastnet withdraw` one",
                describe_record(other)
            );
            return Some((ConflictCause::RepeatedOffset, text));
        }
        // An operator key cannot withdraw one of these.
        let has_root_duplicate = |device: &SiteDevice<'_>| {
            let is_root_record = |other: &&DeviceRecord<'_>| {
                other.entry == entry && self.registry.is_root_key(other.record.get_signer())
            };
            device.records.iter().filter(is_root_record).count() > 1
        };
        if matches!(entry.effect, SeriesEffect::Offset(_))
            && self.devices.iter().any(has_root_duplicate)
        {
            let text = "is in force twice for one sensor; `pastnet withdraw` it, and add it again";
            return Some((ConflictCause::RepeatedOffset, text.to_owned()));
        }
        let units = self.list_units(entry);
        let first_unit = units.first()?;
        if units.iter().all(|unit| are_units_equal(unit, first_unit)) {
            return None;
        }
        let text = format!(
            "has one number for values in the units {units:?}; each unit needs a record with a range \
             of its own. To end one that is in force, add a shift of 0 with `--from now`, or \
             `pastnet withdraw` it and add it again with --to"
        );
        Some((ConflictCause::MixedUnits, text))
    }

    /// Returns the entries whose meaning is ambiguous.
    pub fn list_conflicts(&self) -> Vec<SeriesConflict> {
        Vec::from_iter(self.entries.iter().filter_map(|item| {
            let (cause, text) = self.find_conflict_cause(item)?;
            Some(SeriesConflict {
                entry: item.entry.clone(),
                cause,
                end_ms: self.get_applied_range_ms(item.entry).end,
                message: format!("the {} {text}", describe_record(item)),
            })
        }))
    }

    /// Returns whether `entry` affects readings from `start_ms` on, if only by ending another entry.
    fn is_needed_from(&self, entry: &SeriesEntry, start_ms: u64) -> bool {
        let is_lasting = |entry: &SeriesEntry| entry.to_ms.is_none_or(|to_ms| to_ms > start_ms);
        let is_superseded = |other: &SeriesEntry| {
            // On a device that measures both stages, a rating also ends one of another stage.
            let is_rival = matches!(&entry.effect, SeriesEffect::Rating(rating) if find_rating(other, &rating.variable).is_some());
            other.from_ms <= entry.from_ms
                && (is_rival || can_supersede(entry, other))
                && is_lasting(other)
        };
        let mut records = self.devices.iter().flat_map(|device| &device.records);
        is_lasting(entry) || records.any(|other| is_superseded(other.entry))
    }

    /// Returns, in stored order, each entry with the devices that lack it. A meter change concerns
    /// only the devices that it was signed for.
    pub(crate) fn list_missing_copies(&self) -> Vec<(SeriesEntry, Vec<SensorId>)> {
        let mut copies = Vec::new();
        for item in &self.entries {
            let lacks_entry = |device: &&SiteDevice<'_>| {
                !device.has_entry(item.entry)
                    && (device.descriptions.first()).is_some_and(|(range_ms, _)| {
                        self.is_needed_from(item.entry, range_ms.start)
                    })
            };
            let devices = Vec::from_iter(self.devices.iter().filter(lacks_entry).map(|it| it.id));
            if !devices.is_empty()
                && !matches!(item.entry.effect, SeriesEffect::MeterChange { .. })
                && self.find_conflict_cause(item).is_none()
            {
                copies.push((item.entry.clone(), devices));
            }
        }
        copies
    }

    /// Returns the offsets that two machines have signed for one device at the same time, except the
    /// first of each. The order does not depend on attestations, so both machines keep the same one.
    pub(crate) fn list_duplicate_offsets(&self) -> Vec<(Record, SensorId)> {
        let get_order = |record: &Record| {
            let is_root = self.registry.is_root_key(record.get_signer());
            (!is_root, record.get_issued_at_ms(), record.id())
        };
        let mut duplicates = Vec::new();
        for device in &self.devices {
            for item in &device.records {
                let is_original = |other: &DeviceRecord<'_>| {
                    other.entry == item.entry && get_order(other.record) < get_order(item.record)
                };
                if matches!(item.entry.effect, SeriesEffect::Offset(_))
                    && !self.registry.is_root_key(item.record.get_signer())
                    && device.records.iter().any(is_original)
                {
                    duplicates.push((item.record.clone(), device.id));
                }
            }
        }
        duplicates
    }

    /// Returns whether [`crate::ChangeBuilder::complete_series`] has nothing to sign.
    pub fn is_complete(&self) -> bool {
        self.list_missing_copies().is_empty()
            && self.list_duplicate_offsets().is_empty()
            && self.list_withdrawable_copies().next().is_none()
    }
}

/// Returns the sites that the effective series records name.
pub fn list_series_sites(registry: &Registry) -> BTreeSet<String> {
    let records = (registry.list_records()).filter(|record| registry.is_record_effective(record));
    BTreeSet::from_iter(records.filter_map(|record| Some(record.get_series_entry()?.site.clone())))
}

/// Describes the records in force whose site or variable none of their site's devices has, as after
/// a correction of that name.
pub fn describe_unused_records(registry: &Registry) -> BTreeSet<String> {
    let mut descriptions = BTreeSet::new();
    for (sensor, _) in registry.list_sensors() {
        let records = list_active_records(registry, sensor);
        for item in &records {
            let SeriesEntry { site, variable, .. } = item.entry;
            let is_measured = |device: SensorId| {
                registry.list_sensor_versions(device).any(|(_, sensor)| {
                    sensor.site == *site && sensor.variables.iter().any(|it| it.name == *variable)
                })
            };
            let is_derived = records.iter().any(|other| {
                matches!(&other.entry.effect, SeriesEffect::Rating(it) if it.variable == *variable)
            });
            let devices = registry.list_site_sensors(site);
            if devices.is_empty() || !is_derived && !devices.into_iter().any(is_measured) {
                descriptions.insert(describe_record(item));
            }
        }
    }
    descriptions
}

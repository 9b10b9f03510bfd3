//! Which series records apply to a sensor.

use std::collections::{BTreeSet, HashMap};

use pastnet_protocol::SensorId;

use super::index::Topic;
use super::{Registry, SeriesTarget};
use crate::{Hash, Record, RecordBody, Scope, SeriesEffect, SeriesEntry};

/// An effective series record that its cell has attested.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StoredSeriesRecord<'a> {
    pub record: &'a Record,
    /// With the names that the sensor's description gives its site and its variable.
    pub entry: &'a SeriesEntry,
    pub stored_ms: u64,
    /// The first attested withdrawal, with its stored time.
    pub withdrawal: Option<(&'a Record, u64)>,
    /// The earlier record that applies instead: a rating of the root key, or an equal offset.
    pub overridden_by: Option<&'a Record>,
}

impl StoredSeriesRecord<'_> {
    /// Returns whether the record is neither withdrawn nor overridden.
    pub fn is_in_force(&self) -> bool {
        self.withdrawal.is_none() && self.overridden_by.is_none()
    }
}

fn get_withdrawn_id(record: &Record) -> Option<Hash> {
    match record.get_series_entry()?.effect {
        SeriesEffect::Withdrawal(id) => Some(id),
        _ => None,
    }
}

/// Returns whether `entry` is a rating that starts within the rating `root`, for the same derived variable.
fn starts_within_rating(entry: &SeriesEntry, root: &SeriesEntry) -> bool {
    matches!((&entry.effect, &root.effect), (SeriesEffect::Rating(left), SeriesEffect::Rating(right))
        if left.variable == right.variable)
        && (root.from_ms..root.to_ms.unwrap_or(u64::MAX)).contains(&entry.from_ms)
}

impl Registry {
    /// Makes a series record's stored time at least its issue time, unless its cell dated it, as exhibits
    /// up to version 6 do. A record that was dated in the future then outranks later ones.
    pub fn use_series_issue_times(&mut self, is_used: bool) {
        self.uses_series_issue_times = is_used;
    }

    /// Returns the stored time of the series record `record` in its own cell.
    pub fn get_series_stored_ms(&self, record: &Record) -> Option<u64> {
        match record.scope() {
            Scope::Cell(cell) if self.uses_series_issue_times => {
                self.get_stored_time_ms(record, cell)
            }
            Scope::Cell(cell) => self.get_attested_time_ms(record, cell),
            Scope::Global => None,
        }
    }

    /// Returns the series records that concern `sensor`, effective or not, and their withdrawals,
    /// earliest first.
    pub fn list_series_history(&self, sensor: SensorId) -> Vec<&Record> {
        let mut records = Vec::new();
        if self.index.list_site_ids().next().is_none() {
            return records;
        }
        let is_unadopted = |record: &&Record| {
            (self.get_series_target(record)).is_some_and(|target| target.home.is_none())
        };
        records
            .extend((self.index.list_records(Topic::Series(sensor)).iter()).filter(is_unadopted));
        let descriptions = self.list_sensor_versions(sensor);
        for site_id in BTreeSet::from_iter(descriptions.map(|(_, it)| it.get_site_id())) {
            let own = self.list_site_records(site_id).filter(|(record, target)| {
                target.home.is_some()
                    && target.has_device(sensor)
                    && get_withdrawn_id(record).is_none()
            });
            records.extend(own.map(|(record, _)| record));
        }
        self.add_withdrawals(records)
    }

    /// Returns false if `withdrawal` has a site digest, and another site than the record `id`. An exhibit of that
    /// record's site could withhold it, so it has no effect.
    fn has_withdrawn_site(&self, withdrawal: &Record, id: &Hash) -> bool {
        let get_site_id = |record| Some(self.get_series_target(record)?.site_id);
        !matches!(withdrawal.get_body(), RecordBody::SiteSeries(it) if it.site_digest.is_some())
            || get_site_id(withdrawal) == self.get_record(id).and_then(get_site_id)
    }

    /// Returns `records` with the withdrawals that are stored under their homes, earliest first.
    fn add_withdrawals<'a>(&'a self, mut records: Vec<&'a Record>) -> Vec<&'a Record> {
        let find_home =
            |record: &&Record| Some((record.id(), self.get_series_target(record)?.home?));
        let record_homes = HashMap::<_, _>::from_iter(records.iter().filter_map(find_home));
        for home in BTreeSet::from_iter(record_homes.values()) {
            let is_withdrawal = |it: &&Record| {
                get_withdrawn_id(it).is_some_and(|id| {
                    record_homes.get(&id) == Some(home) && self.has_withdrawn_site(it, &id)
                })
            };
            records.extend(
                (self.index.list_records(Topic::Series(*home)).iter()).filter(is_withdrawal),
            );
        }
        records.sort_by_key(|record| record.get_precedence());
        records.dedup();
        records
    }

    /// Returns the effective and attested ratings, shifts and annotations of `sensor`, in force or not,
    /// ascending by `(stored_ms, issued_at_ms, id)`. A record occurs once for each pair of names that the
    /// sensor's descriptions give it.
    pub fn list_series_records(&self, sensor: SensorId) -> Vec<StoredSeriesRecord<'_>> {
        self.resolve_series_records(
            self.list_series_history(sensor),
            |record| self.get_series_stored_ms(record),
            |record, target| self.list_named_entries(sensor, record, target),
        )
    }

    /// Like [`Self::list_series_records`] for a whole site, with the names at the time of signing, once the
    /// cells have attested every record that awaits them. Such a record has the stored time `u64::MAX`.
    pub fn list_expected_site_records(&self, site_id: &str) -> Vec<StoredSeriesRecord<'_>> {
        let records = (self.list_site_records(site_id))
            .filter(|(record, target)| target.home.is_none() || get_withdrawn_id(record).is_none());
        self.resolve_series_records(
            self.add_withdrawals(records.map(|(record, _)| record).collect()),
            |record| {
                (self.get_series_stored_ms(record))
                    .or_else(|| (!self.is_attestation_refused(record)).then_some(u64::MAX))
            },
            |_, target| vec![target.entry],
        )
    }

    /// Returns the rating of the root key that applies instead of the rating `record`, or will once both
    /// are attested.
    pub fn find_overruling_rating(&self, record: &Record) -> Option<&Record> {
        let target = self.get_series_target(record)?;
        let SeriesEffect::Rating(_) = target.entry.effect else {
            return None;
        };
        let mut records = self.list_expected_site_records(target.site_id).into_iter();
        records
            .find(|stored| stored.record == record)?
            .overridden_by
    }

    /// Returns whether `record` is an effective rating, shift or annotation that lacks a withdrawal, attested
    /// or not, under its home or under one of its sensors.
    pub fn can_withdraw_series_record(&self, record: &Record) -> bool {
        let is_root = |record: &Record| self.is_root_key(record.get_signer());
        let is_withdrawal = |other: &Record| {
            get_withdrawn_id(other) == Some(record.id())
                && self.is_record_effective(other)
                && self.has_withdrawn_site(other, &record.id())
                && (is_root(other) || !is_root(record))
        };
        let lacks_withdrawal = |id: &SensorId| {
            !self
                .index
                .list_records(Topic::Series(*id))
                .iter()
                .any(is_withdrawal)
        };
        self.is_record_effective(record)
            && get_withdrawn_id(record).is_none()
            && self
                .get_series_target(record)
                .is_some_and(|target| match target.home {
                    Some(home) => lacks_withdrawal(&home),
                    None => target.devices.iter().any(lacks_withdrawal),
                })
    }

    fn resolve_series_records<'a>(
        &'a self,
        records: Vec<&'a Record>,
        get_stored_ms: impl Fn(&Record) -> Option<u64>,
        list_entries: impl Fn(&'a Record, &SeriesTarget<'a>) -> Vec<&'a SeriesEntry>,
    ) -> Vec<StoredSeriesRecord<'a>> {
        let effective = (records.into_iter()).filter(|record| self.is_record_effective(record));
        let mut records = Vec::from_iter(effective.filter_map(|record| {
            Some((
                record,
                self.get_series_target(record)?,
                get_stored_ms(record)?,
            ))
        }));
        // The sort is stable, and `records` are in order of precedence.
        records.sort_by_key(|(_, _, stored_ms)| *stored_ms);
        let mut withdrawals = HashMap::<_, Vec<_>>::new();
        records.retain(|(record, _, stored_ms)| {
            let id = get_withdrawn_id(record);
            id.inspect(|id| (withdrawals.entry(*id).or_default()).push((*record, *stored_ms)))
                .is_none()
        });
        let is_root = |record: &Record| self.is_root_key(record.get_signer());
        let (mut resolved, mut groups) = (Vec::new(), HashMap::<_, Vec<_>>::new());
        for (record, target, stored_ms) in records {
            let withdrawal = (withdrawals.get(&record.id()).into_iter().flatten())
                .find(|(withdrawal, _)| is_root(withdrawal) || !is_root(record))
                .copied();
            // All ratings are one group, and so are the offsets with one range.
            let is_offset = matches!(target.entry.effect, SeriesEffect::Offset(_));
            let key = is_offset.then_some((target.entry.from_ms, target.entry.to_ms));
            let overriding = groups.entry(key).or_default();
            let overridden_by = (overriding.iter())
                .find(|earlier| self.is_overridden((record, &target), earlier))
                .map(|(earlier, _)| *earlier);
            let can_override = match target.entry.effect {
                SeriesEffect::Rating(_) => target.has_root_precedence,
                SeriesEffect::Offset(_) => overridden_by.is_none(),
                _ => false,
            };
            if can_override && withdrawal.is_none() {
                overriding.push((record, target));
            }
            let entries = list_entries(record, &target).into_iter();
            resolved.extend(entries.map(|entry| StoredSeriesRecord {
                record,
                entry,
                stored_ms,
                withdrawal,
                overridden_by,
            }));
        }
        resolved
    }

    /// Returns whether `earlier`, a rating or an offset with the same range, applies instead of `later`.
    /// Between two records of earlier releases it never does, so that their results stay.
    fn is_overridden(
        &self,
        (later, target): (&Record, &SeriesTarget<'_>),
        (earlier, other): &(&Record, SeriesTarget<'_>),
    ) -> bool {
        let is_site_kind = |record: &Record| matches!(record.get_body(), RecordBody::SiteSeries(_));
        let (entry, other_entry) = (target.entry, other.entry);
        (is_site_kind(later) || is_site_kind(earlier))
            && target.site_id == other.site_id
            && match (&entry.effect, &other_entry.effect) {
                (SeriesEffect::Offset(offset), SeriesEffect::Offset(other_offset)) => {
                    offset.compare(*other_offset).is_eq()
                        && entry.reason == other_entry.reason
                        && target.unit == other.unit
                        && target.variable_id.unwrap_or(&entry.variable)
                            == other.variable_id.unwrap_or(&other_entry.variable)
                }
                _ => {
                    !self.is_root_key(later.get_signer())
                        && starts_within_rating(entry, other_entry)
                }
            }
    }

    /// Returns the entry of `record` under each pair of names that a description of `sensor` gives it.
    pub fn list_named_entries<'a>(
        &'a self,
        sensor: SensorId,
        record: &'a Record,
        target: &SeriesTarget<'a>,
    ) -> Vec<&'a SeriesEntry> {
        let descriptions = || self.list_sensor_versions(sensor).map(|(_, it)| it);
        let names = BTreeSet::from_iter(descriptions().filter_map(|it| target.find_names(it)));
        // Reports list a record of an earlier release even after its device has left the site.
        if names.is_empty() && descriptions().all(|it| it.site != target.entry.site) {
            return Vec::from_iter(target.home.is_none().then_some(target.entry));
        }
        let names = names.into_iter();
        Vec::from_iter(
            names.filter_map(|(site, variable)| record.get_renamed_entry(site, variable)),
        )
    }

    /// Returns whether `record` is an operator's rating of an earlier release for a sensor for which the root
    /// key has signed one in that form. No rule of evaluation ranks those two, so the cell attests no more.
    pub(super) fn is_attestation_refused(&self, record: &Record) -> bool {
        let is_rating = |record: &Record| {
            matches!(record.get_body(), RecordBody::Series(series)
                if matches!(series.entry, Some(SeriesEntry { effect: SeriesEffect::Rating(_), .. })))
        };
        let RecordBody::Series(series) = record.get_body() else {
            return false;
        };
        is_rating(record)
            && !self.is_root_key(record.get_signer())
            && (series.sensors.iter())
                .flat_map(|sensor| self.index.list_records(Topic::Series(*sensor)))
                .any(|other| is_rating(other) && self.is_root_key(other.get_signer()))
    }

    /// Returns the attested series records and the links that the summaries of `sensor` list, the
    /// attestations that date them and the revocations of their signers, as far as fewer than `q` of
    /// `summary_record_ids` name them. A later reader could miss those, so this one writes them back.
    /// The ids of an honest summary ascend.
    pub fn list_unacknowledged_series_records(
        &self,
        sensor: SensorId,
        summary_record_ids: &[&[Hash]],
    ) -> Vec<&Record> {
        let mut records = Vec::new();
        for record in self.list_listed_series_records(&[sensor]) {
            let attestation = self.find_deciding_attestation(record, sensor.cell());
            if attestation.is_none() && record.get_body().needs_stored_time() {
                continue;
            }
            records.extend(self.get_revocation(record.get_signer()));
            // A station refuses a void record.
            if self.is_record_effective(record) {
                records.extend([record].into_iter().chain(attestation));
            }
        }
        records.retain(|record| {
            let id = record.id();
            let summaries =
                (summary_record_ids.iter()).filter(|ids| ids.binary_search(&id).is_ok());
            summaries.count() < self.parameters().quorum.size()
        });
        records
    }

    /// Iterates over the links and series records that the summaries of `sensors` list. It depends on
    /// headers alone.
    pub(super) fn list_listed_series_records<'a>(
        &'a self,
        sensors: &[SensorId],
    ) -> impl Iterator<Item = &'a Record> + use<'a> {
        let homes = self.list_listed_homes(sensors).into_iter();
        (homes.flat_map(|home| [Topic::SiteLink(home), Topic::Series(home)]))
            .flat_map(|topic| self.index.list_records(topic))
    }
}

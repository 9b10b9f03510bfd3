//! The ratings that a cell does not attest.

use pastnet_protocol::SensorId;

use super::{Registry, StoredSeriesRecord};
use crate::{Record, RecordBody, SeriesEffect, SeriesEntry};

impl Registry {
    /// Returns all series records that name `sensor`, effective or not, earliest first.
    pub fn list_all_series_records(&self, sensor: SensorId) -> &[Record] {
        self.index.list_records(super::index::Topic::Series(sensor))
    }

    /// Returns whether `record` is an operator's rating that would supersede one of the root key, and
    /// has no stored time. Its cell does not attest it, so it has no effect.
    pub fn is_rating_overruled(&self, record: &Record) -> bool {
        let (RecordBody::Series(series), Some(entry)) =
            (record.get_body(), record.get_series_entry())
        else {
            return false;
        };
        !self.is_root_key(record.get_signer())
            && series.sensors.iter().any(|sensor| {
                self.get_stored_time_ms(record, sensor.cell()).is_none()
                    && self.supersedes_root_rating(entry, *sensor)
            })
    }

    /// Returns whether `entry` is a rating that starts within one that the root key has issued for
    /// `sensor`, or for another device of its site and cell, unless it is a copy of that device's rating.
    pub fn supersedes_root_rating(&self, entry: &SeriesEntry, sensor: SensorId) -> bool {
        let SeriesEffect::Rating(rating) = &entry.effect else {
            return false;
        };
        let is_tied = |other: &&SeriesEntry| {
            matches!(&other.effect, SeriesEffect::Rating(other) if other.variable == rating.variable)
                && (&other.site, &other.variable, other.from_ms)
                    == (&entry.site, &entry.variable, entry.from_ms)
        };
        let has_entry = |device: SensorId| {
            let records = self.list_series_records(device).into_iter();
            let in_force = records.filter(|stored| stored.withdrawal.is_none());
            // An operator can withdraw another operator's rating, and then copies the one that it had replaced.
            let candidates = in_force.filter(|stored| {
                stored.entry == entry || self.is_root_key(stored.record.get_signer())
            });
            candidates.map(|stored| stored.entry).rfind(is_tied) == Some(entry)
        };
        self.starts_within_root_rating(entry, sensor)
            || self
                .list_site_sensors(&entry.site)
                .into_iter()
                .any(|device| {
                    device.cell() == sensor.cell()
                        && self.starts_within_root_rating(entry, device)
                        && !has_entry(device)
                })
    }

    /// Returns whether `entry` is a rating that starts within one that the root key has issued for
    /// `sensor`. A root-signed copy of an operator's rating, as a correction makes it, does not count.
    fn starts_within_root_rating(&self, entry: &SeriesEntry, sensor: SensorId) -> bool {
        let SeriesEffect::Rating(rating) = &entry.effect else {
            return false;
        };
        let (root_records, others): (Vec<_>, Vec<_>) =
            (self.list_series_records(sensor).into_iter())
                .partition(|stored| self.is_root_key(stored.record.get_signer()));
        let mut in_force = root_records
            .iter()
            .filter(|stored| stored.withdrawal.is_none());
        in_force.any(|stored| {
            let root = stored.entry;
            let is_original = |other: &StoredSeriesRecord<'_>| {
                (other.entry.from_ms, &other.entry.effect) == (root.from_ms, &root.effect)
            };
            matches!(&root.effect, SeriesEffect::Rating(other) if other.variable == rating.variable)
                && root.site == entry.site
                && (root.from_ms..root.to_ms.unwrap_or(u64::MAX)).contains(&entry.from_ms)
                && !others.iter().any(is_original)
                // A station holds only its own cells' records, and must decide like a reader.
                && !(self.list_site_sensors(&root.site).into_iter())
                    .filter(|device| device.cell() == sensor.cell())
                    .flat_map(|device| self.list_series_records(device))
                    .filter(|other| other.stored_ms < stored.stored_ms)
                    .any(|other| !self.is_root_key(other.record.get_signer()) && is_original(&other))
        })
    }
}

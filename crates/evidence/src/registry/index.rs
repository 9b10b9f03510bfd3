//! Look-up of records by whom or what they are about.

use std::collections::BTreeMap;

use pastnet_protocol::{SensorId, StationId};

use crate::{Device, Hash, Record, RecordBody, Subject};

/// A kind of record, with the key, device or record that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Topic {
    /// The kinds that can affect every verdict.
    Common,
    CompleteConfirmation,
    Cells,
    TimeZone,
    DeliveryLimit,
    Operator([u8; 32]),
    Reader([u8; 32]),
    Revocation([u8; 32]),
    AddressChange(StationId),
    Declaration(Device),
    EndOfService(Device),
    Amendment(SensorId),
    /// The series records that name the sensor, or have it as their home.
    Series(SensorId),
    SiteLink(SensorId),
    /// The links whose migration lists this series record.
    Adoption(Hash),
    /// The device lists that the sensor's own cell holds.
    SiteList(SensorId),
    Withdrawal(Hash),
    /// Attestations and activations.
    StoredTime(Hash),
    /// Migrations, replacements and recoveries.
    Listing(Hash),
    Successor(Hash),
    Confirmation(Hash),
}

impl Topic {
    const GROUP_COUNT: usize = 3;

    /// Returns the index of the map that holds this topic. It ascends with the topics. Each verdict
    /// looks up topics of the first and the last group, which the many of each sensor would slow down.
    fn get_group_index(self) -> usize {
        match self {
            Self::Common
            | Self::CompleteConfirmation
            | Self::Cells
            | Self::TimeZone
            | Self::DeliveryLimit
            | Self::Operator(_)
            | Self::Reader(_)
            | Self::Revocation(_)
            | Self::AddressChange(_)
            | Self::Declaration(_)
            | Self::EndOfService(_) => 0,
            Self::Amendment(_)
            | Self::Series(_)
            | Self::SiteLink(_)
            | Self::Adoption(_)
            | Self::SiteList(_) => 1,
            Self::Withdrawal(_)
            | Self::StoredTime(_)
            | Self::Listing(_)
            | Self::Successor(_)
            | Self::Confirmation(_) => 2,
        }
    }
}

/// Returns whether `body` is of [`Topic::Common`].
pub(super) fn is_common(body: &RecordBody) -> bool {
    use RecordBody::*;
    matches!(
        body,
        Parameters(_)
            | DeliveryLimit(_)
            | Operator(_)
            | Revocation(_)
            | RecordList(_)
            | Migration(_)
            | Confirmation(crate::Confirmation {
                is_complete: true,
                ..
            })
    )
}

fn list_topics(record: &Record) -> Vec<Topic> {
    let body = record.get_body();
    let mut topics = match body {
        RecordBody::Cells(_) => vec![Topic::Cells],
        RecordBody::TimeZone(_) => vec![Topic::TimeZone],
        RecordBody::DeliveryLimit(_) => vec![Topic::DeliveryLimit],
        RecordBody::Operator(operator) => vec![Topic::Operator(operator.key)],
        RecordBody::Reader(reader) => vec![Topic::Reader(reader.key)],
        RecordBody::Revocation(revocation) => vec![Topic::Revocation(revocation.key)],
        RecordBody::AddressChange(change) => vec![Topic::AddressChange(change.station)],
        RecordBody::Declaration(declaration) => match &declaration.subject {
            Subject::Sensors(sensors) => Vec::from_iter(
                sensors
                    .iter()
                    .map(|id| Topic::Declaration(Device::Sensor(*id))),
            ),
            Subject::Station { station, .. } => vec![Topic::Declaration(Device::Station(*station))],
        },
        RecordBody::EndOfService(end) => vec![Topic::EndOfService(end.device)],
        RecordBody::Amendment(amendment) => Vec::from_iter(
            amendment
                .sensors
                .iter()
                .map(|amended| Topic::Amendment(amended.sensor)),
        ),
        RecordBody::Series(series) => {
            Vec::from_iter(series.sensors.iter().copied().map(Topic::Series))
        }
        RecordBody::SiteSeries(body) => vec![Topic::Series(body.home)],
        RecordBody::SiteLink(link) => {
            let ids = link.migration.iter().flat_map(|migration| {
                (migration.adopted.iter().map(|it| it.id)).chain(migration.copies.iter().copied())
            });
            let devices = link.devices.iter().copied().map(Topic::SiteLink);
            Vec::from_iter(devices.chain(ids.map(Topic::Adoption)))
        }
        RecordBody::Sites(list) => {
            let devices = list.sites.iter().flat_map(|site| &site.devices);
            Vec::from_iter(
                devices
                    .filter(|id| id.cell() == list.cell)
                    .map(|id| Topic::SiteList(*id)),
            )
        }
        RecordBody::Withdrawal(withdrawal) => vec![Topic::Withdrawal(withdrawal.declaration)],
        RecordBody::Activation(activation) => vec![Topic::StoredTime(activation.record)],
        RecordBody::Attestation(attestation) => {
            Vec::from_iter(attestation.records.iter().copied().map(Topic::StoredTime))
        }
        RecordBody::Confirmation(confirmation) => {
            let topics = confirmation
                .records
                .iter()
                .copied()
                .map(Topic::Confirmation);
            Vec::from_iter(
                topics.chain(
                    confirmation
                        .is_complete
                        .then_some(Topic::CompleteConfirmation),
                ),
            )
        }
        _ => Vec::from_iter(body.list_listed_records().copied().map(Topic::Listing)),
    };
    topics.extend(is_common(body).then_some(Topic::Common));
    topics.extend(record.get_superseded_id().map(Topic::Successor));
    topics
}

/// The records of each topic, effective or not, in ascending order of precedence.
#[derive(Clone, Debug, Default)]
pub(super) struct RecordIndex {
    topics: [BTreeMap<Topic, Vec<Record>>; Topic::GROUP_COUNT],
    /// The series records with a disclosed entry, by the id of their site.
    sites: BTreeMap<String, Vec<Record>>,
}

/// Adds `record` to `records`, or replaces the copy with its id.
fn insert_sorted(records: &mut Vec<Record>, record: &Record) {
    match records.binary_search_by_key(&record.get_precedence(), Record::get_precedence) {
        Ok(index) => records[index] = record.clone(),
        Err(index) => records.insert(index, record.clone()),
    }
}

impl RecordIndex {
    /// Adds `record`, or replaces the copy with its id.
    pub fn insert_record(&mut self, record: &Record) {
        for topic in list_topics(record) {
            let records = self.topics[topic.get_group_index()].entry(topic);
            insert_sorted(records.or_default(), record);
        }
        let site_id = match record.get_body() {
            RecordBody::SiteSeries(body) => body.entry.as_ref().map(|entry| &entry.site_id),
            _ => record.get_series_entry().map(|entry| &entry.site),
        };
        if let Some(site_id) = site_id {
            insert_sorted(self.sites.entry(site_id.clone()).or_default(), record);
        }
    }

    pub fn list_records(&self, topic: Topic) -> &[Record] {
        (self.topics[topic.get_group_index()].get(&topic)).map_or(&[], Vec::as_slice)
    }

    pub fn get_latest(&self, topic: Topic) -> Option<&Record> {
        self.list_records(topic).last()
    }

    /// Iterates over the topics that have a record.
    pub fn list_topics(&self) -> impl Iterator<Item = Topic> {
        self.topics.iter().flat_map(BTreeMap::keys).copied()
    }

    pub fn list_site_records(&self, site_id: &str) -> &[Record] {
        self.sites.get(site_id).map_or(&[], Vec::as_slice)
    }

    pub fn list_site_ids(&self) -> impl Iterator<Item = &str> {
        self.sites.keys().map(String::as_str)
    }
}

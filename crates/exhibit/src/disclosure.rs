//! The one check of what leaves the observatory. It looks at a finished output, whatever was selected for it.

use std::collections::BTreeSet;

use pastnet_evidence::{Record, RecordBody, Registry, SeriesTarget, list_leaf_entries};
use pastnet_protocol::SensorId;
use pastnet_verify::format::EvidencePage;

use crate::Voided;

/// Without a backlog, a seal holds the readings of up to an hour, on both sides of a move.
const MAX_SEAL_EXCESS_MS: u64 = 3_600_000;

/// An output would disclose something that is not its recipient's. The message has no text of that.
#[derive(Debug, thiserror::Error)]
pub enum ForeignContent {
    #[error(
        "this would disclose the description of device {0}, which has never been at one of the selected sites; \
         --disclose on the command line includes it"
    )]
    Description(u32),
    #[error(
        "this would disclose record {0:.12} of another site, to or from which a device has moved, because a record \
         of an earlier release cannot be withheld; `pastnet log` shows it, and --disclose on the command line includes it"
    )]
    SeriesRecord(String),
    #[error(
        "this would disclose readings that device {0} took at another site around its move, because the archive \
         proves whole days, and a seal all readings that arrived together; make the exhibit from the stations, leave \
         out that day (UTC) or that backlog, or pass --disclose"
    )]
    Readings(u32),
    #[error("this would disclose the spare attributes of record {0:.12}")]
    SpareAttributes(String),
}

/// Logs the result of [`pastnet_verify::describe_spare_attributes`] for an output.
pub(crate) fn warn_of_disclosure(attributes: &[(String, String)]) {
    for (sensor, text) in attributes {
        tracing::warn!(
            "the output discloses these attributes of device {sensor:?}, because an earlier release signed them: {text:?}"
        );
    }
}

/// What the recipient of an output may learn.
pub trait Recipient {
    /// Whether it may have the definition of `sensor`, and all amendments of that.
    fn may_know_sensor(&self, sensor: SensorId) -> bool;
    fn may_know_record(&self, target: &SeriesTarget<'_>) -> bool;
    fn may_know_reading(&self, sensor: SensorId, timestamp_ms: u64) -> bool;
}

/// What an output discloses besides the rows that were selected for it.
#[derive(Default)]
pub struct Contents {
    sensors: BTreeSet<SensorId>,
    series_records: Vec<Record>,
    /// A record that shows spare attributes which it could withhold.
    spare_record: Option<Record>,
    readings: BTreeSet<(SensorId, u64)>,
}

impl Contents {
    /// Adds the entries that `records` do not withhold.
    pub fn add_records(&mut self, records: &[Record]) {
        for record in records {
            if record.find_spare_entry().is_some() {
                self.spare_record = Some(record.clone());
            }
            match record.get_body() {
                RecordBody::Sensors(batch) => {
                    let defined = batch
                        .list_ids()
                        .zip(&batch.sensors)
                        .filter(|(_, it)| it.is_some());
                    self.sensors.extend(defined.map(|(id, _)| id));
                }
                RecordBody::Amendment(amendment) => {
                    let amended = amendment.sensors.iter().filter(|it| !it.changes.is_empty());
                    self.sensors.extend(amended.map(|it| it.sensor));
                }
                _ => {
                    (self.series_records).extend(record.get_series_entry().map(|_| record.clone()))
                }
            }
        }
    }

    /// Adds the readings that `page` holds outside its range, because a summary or a leaf covers more.
    pub fn add_page(&mut self, page: &EvidencePage) {
        let (from_ms, to_ms) = (page.range.from_ms, page.range.to_ms);
        let near_ms =
            from_ms.saturating_sub(MAX_SEAL_EXCESS_MS)..to_ms.saturating_add(MAX_SEAL_EXCESS_MS);
        let leaves = (page.excerpts.iter().map(|it| &it.excerpt.leaf))
            .chain(page.summaries.iter().map(|it| &it.listing.unsealed));
        for leaf in leaves {
            let times_ms = list_leaf_entries(leaf).map(|(it, _)| it.timestamp_ms);
            let distant_ms = times_ms.filter(|it| !near_ms.contains(it));
            (self.readings).extend(distant_ms.map(|it| (page.range.sensor, it)));
        }
    }

    pub fn add_voided(&mut self, registry: &Registry, voided: &Voided) {
        let described = voided.devices.iter().filter(|it| it.name.is_some());
        self.sensors.extend(described.map(|it| it.id));
        for item in &voided.records {
            let amendments = registry.list_void_site_amendments(&item.site).into_iter();
            let amended = amendments.filter(|(_, it, _)| item.sensor.as_ref() == Some(&it.name));
            self.sensors.extend(amended.map(|(id, ..)| id));
            let record =
                (hex::FromHex::from_hex(&item.id).ok()).and_then(|id| registry.get_record(&id));
            (self.series_records)
                .extend(record.filter(|it| it.get_series_entry().is_some()).cloned());
        }
    }

    /// Fails unless `recipient` may learn all of it. `registry` is the observatory's.
    pub fn check(
        &self,
        registry: &Registry,
        recipient: &impl Recipient,
    ) -> Result<(), ForeignContent> {
        if let Some(id) = (self.sensors.iter()).find(|id| !recipient.may_know_sensor(**id)) {
            return Err(ForeignContent::Description(id.0));
        }
        if let Some(record) = &self.spare_record {
            return Err(ForeignContent::SpareAttributes(hex::encode(record.id())));
        }
        for record in &self.series_records {
            // A copy that a migration has ended has no target.
            let target = (registry.get_series_target(record))
                .or(record.get_series_entry().map(SeriesTarget::from_entry));
            if target.is_some_and(|it| !recipient.may_know_record(&it)) {
                return Err(ForeignContent::SeriesRecord(hex::encode(record.id())));
            }
        }
        match (self.readings.iter())
            .find(|(id, time_ms)| !recipient.may_know_reading(*id, *time_ms))
        {
            Some((id, _)) => Err(ForeignContent::Readings(id.0)),
            None => Ok(()),
        }
    }
}

/// The recipient of an exhibit or a records file, who may learn about its sensors, and its sites with their devices.
pub(crate) struct SiteRecipient<'a> {
    registry: &'a Registry,
    site_ids: &'a BTreeSet<String>,
    sensors: BTreeSet<SensorId>,
}

impl<'a> SiteRecipient<'a> {
    /// `sites` are the names of those of `site_ids` of which it gets every device.
    pub fn new(
        registry: &'a Registry,
        site_ids: &'a BTreeSet<String>,
        sites: &[String],
        sensors: &[SensorId],
    ) -> Self {
        let mut sensors = BTreeSet::from_iter(sensors.iter().copied());
        for site in sites {
            sensors.extend(registry.list_site_devices(site));
            sensors.extend(registry.list_void_site_devices(site).into_keys());
            sensors
                .extend((registry.list_void_site_amendments(site).into_iter()).map(|(id, ..)| id));
        }
        Self {
            registry,
            site_ids,
            sensors,
        }
    }
}

impl Recipient for SiteRecipient<'_> {
    fn may_know_sensor(&self, sensor: SensorId) -> bool {
        self.sensors.contains(&sensor)
    }

    fn may_know_record(&self, target: &SeriesTarget<'_>) -> bool {
        self.site_ids.contains(target.site_id)
    }

    fn may_know_reading(&self, sensor: SensorId, timestamp_ms: u64) -> bool {
        let description = (self.registry.get_sensor_at(sensor, timestamp_ms))
            .or_else(|| Some(self.registry.get_void_definition(sensor)?.1));
        description.is_none_or(|it| self.site_ids.contains(it.get_site_id()))
    }
}

//! Digests of the records on which the rows of a partition depend. A new record outdates only the
//! sensors and partitions whose digest it changes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pastnet_evidence::{Registry, SeriesEffect, get_key_period};
use pastnet_protocol::{CellId, SensorId};
use pastnet_rows::{DAY_MS, SensorSeries};

use crate::manifest::{Partition, overlaps};
use crate::store::compute_digest;

/// The end of a receipt's second, and a station's clock error, are within this.
const RECEIPT_MARGIN_MS: u64 = 60_000;

/// What a record does to a sensor.
struct Influence {
    range_ms: Range<u64>,
    /// Whether it also concerns the earlier readings that were received in `range_ms`.
    is_deadline: bool,
    digest: u64,
}

/// What the registry says about one sensor.
pub struct SensorRecords {
    sensor: SensorId,
    installed_at_ms: u64,
    /// Its own, and those of the other devices of its sites.
    influences: Vec<Influence>,
    /// Of the records that concern only unsettled facts, whatever their time.
    unsettled_digest: u64,
    retention_ms: u64,
    peers: BTreeSet<SensorId>,
}

/// Returns the other devices of the sites that `sensor` has had.
pub fn list_site_peers(registry: &Registry, sensor: SensorId) -> BTreeSet<SensorId> {
    let sites = BTreeSet::from_iter(
        (registry.list_sensor_versions(sensor)).map(|(_, it)| it.site.as_str()),
    );
    let devices = sites
        .into_iter()
        .flat_map(|site| registry.list_site_devices(site));
    devices.filter(|device| *device != sensor).collect()
}

/// `first_ms` is the time from which the first description matters.
fn list_influences(registry: &Registry, sensor: SensorId, first_ms: u64) -> Vec<Influence> {
    let mut influences = Vec::new();
    let mut add = |is_deadline, range_ms: Range<u64>, effect: serde_json::Value| {
        let digest = compute_digest(&(sensor, effect.to_string()));
        influences.push(Influence {
            range_ms,
            is_deadline,
            digest,
        });
    };
    let get_stored_ms = |record| registry.get_stored_time_ms(record, sensor.cell());
    for (from_ms, description) in registry.list_sensor_versions(sensor) {
        add(
            false,
            from_ms.max(first_ms)..u64::MAX,
            serde_json::json!((from_ms, description)),
        );
    }
    let installed_ms = registry
        .get_sensor(sensor)
        .map_or(0, |it| it.installed_at_ms);
    let start_ms = registry.get_service_start_ms(sensor);
    if installed_ms < start_ms {
        add(false, installed_ms..start_ms, start_ms.into());
    }
    if let Some(time_ms) = registry.get_compromise_time_ms(sensor) {
        add(true, time_ms..u64::MAX, time_ms.into());
    }
    for (record, end) in registry.list_service_ends(sensor) {
        add(
            true,
            end.at_ms..u64::MAX,
            serde_json::json!((end.at_ms, get_stored_ms(record))),
        );
    }
    for (record, limit) in registry.list_delivery_limits() {
        if let Some(stored_ms) = get_stored_ms(record) {
            let is_dated = registry.is_dated_by_cell(record, sensor.cell());
            add(
                true,
                stored_ms.max(first_ms)..u64::MAX,
                serde_json::json!((record.id(), limit, stored_ms, is_dated)),
            );
        }
    }
    for item in SensorSeries::new(registry, sensor).entries() {
        let end_ms = match item.entry.effect {
            SeriesEffect::Flag(_) | SeriesEffect::Exclude | SeriesEffect::Offset(_) => {
                item.get_range_ms().end
            }
            // It ends an earlier one, even after its own end.
            _ => u64::MAX,
        };
        let stored_ms =
            (registry.get_record(&item.id)).and_then(|it| registry.get_series_stored_ms(it));
        add(
            false,
            item.entry.from_ms.max(first_ms)..end_ms,
            serde_json::json!((item.id, item.entry, stored_ms)),
        );
    }
    influences
}

impl SensorRecords {
    pub fn new(registry: &Registry, sensor: SensorId) -> Self {
        let get_installed_ms = |id| registry.get_sensor(id).map_or(0, |it| it.installed_at_ms);
        let mut influences = list_influences(registry, sensor, 0);
        influences.push(Influence {
            range_ms: 0..u64::MAX,
            is_deadline: false,
            digest: compute_digest(&registry.get_time_zone()),
        });
        let peers = list_site_peers(registry, sensor);
        for &peer in &peers {
            influences.extend(list_influences(
                registry,
                peer,
                get_installed_ms(peer).saturating_sub(DAY_MS),
            ));
        }
        let stations = registry
            .list_tenures(sensor.cell())
            .iter()
            .map(|it| it.station);
        let declared =
            Vec::from_iter(stations.filter(|it| registry.get_capture_period(*it).is_some()));
        Self {
            sensor,
            installed_at_ms: get_installed_ms(sensor),
            influences,
            unsettled_digest: compute_digest(&(
                declared,
                registry.get_compromise_time_ms(sensor).is_some(),
            )),
            retention_ms: registry.parameters().witness_retention_ms,
            peers,
        }
    }

    pub fn list_all(registry: &Registry, cell: CellId) -> Vec<Self> {
        (registry.list_cell_sensors(cell))
            .map(|(id, _)| Self::new(registry, id))
            .collect()
    }

    /// Iterates over the cells of the other devices of its sites.
    pub fn list_cells(&self) -> impl Iterator<Item = CellId> {
        self.peers.iter().map(|it| it.cell())
    }

    /// Returns `None` if the sensor has no rows in `partition`, whatever the records are.
    pub fn compute_fingerprint(&self, partition: &Partition, as_of_ms: u64) -> Option<u64> {
        // The partition's last local day can end a day after it.
        if self.installed_at_ms >= partition.period_ms.end + 2 * DAY_MS
            && Some(self.sensor) > partition.last_sensor
        {
            return None;
        }
        let dependency_ms = partition.get_dependency_ms(self.sensor);
        let received_ms = partition.dependency_received_ms.max(dependency_ms.end);
        let is_relevant = |it: &&Influence| {
            overlaps(&it.range_ms, &dependency_ms)
                || it.is_deadline
                    && it.range_ms.start < received_ms.saturating_add(RECEIPT_MARGIN_MS)
        };
        let digests = self
            .influences
            .iter()
            .filter(is_relevant)
            .map(|it| it.digest);
        let unsettled_digest = partition
            .unsettled_ms
            .get(&self.sensor)
            .map_or(0, |range_ms| {
                let expiry_ms = as_of_ms.saturating_sub(self.retention_ms);
                compute_digest(&(
                    self.unsettled_digest,
                    expiry_ms.clamp(range_ms.start, range_ms.end),
                ))
            });
        Some(digests.fold(unsettled_digest, u64::wrapping_add))
    }
}

/// Returns what [`crate::manifest::PartitionIndex::fingerprints`] is once `partition` is up to date.
pub fn compute_fingerprints(
    sensors: &[SensorRecords],
    partition: &Partition,
    as_of_ms: u64,
) -> BTreeMap<SensorId, u64> {
    (sensors.iter())
        .filter_map(|it| Some((it.sensor, it.compute_fingerprint(partition, as_of_ms)?)))
        .collect()
}

/// Returns the digest of the records that decide which signatures of `partition` count and are trusted.
pub fn compute_trust_digest(registry: &Registry, cell: CellId, partition: &Partition) -> u64 {
    let (tenures, last_period) = (registry.list_tenures(cell), partition.last_key_period);
    let captures = (tenures.iter())
        .filter_map(|it| Some((it.station, registry.get_capture_period(it.station)?)));
    let (mut captures, k) = (
        Vec::from_iter(captures),
        usize::from(registry.parameters().quorum.k),
    );
    let mut exposures = registry.list_exposures(cell);
    exposures.retain(|it| captures.len() > k && it.first_period <= last_period);
    exposures.retain(|it| {
        (registry.get_tenure(cell, it.signer))
            .is_none_or(|it| get_key_period(it.since_ms) <= last_period + 1)
    });
    captures.retain(|(_, period)| *period <= last_period);
    if captures.len() <= k && exposures.is_empty() {
        captures.clear();
    }
    let ended = (tenures.iter()).filter(|it| {
        it.is_key_retired(last_period)
            || it
                .until_ms
                .is_some_and(|time_ms| time_ms < partition.period_ms.end)
    });
    let effects = format!("{exposures:?}{:?}", Vec::from_iter(ended));
    compute_digest(&(captures, effects, registry.is_migrated()))
}

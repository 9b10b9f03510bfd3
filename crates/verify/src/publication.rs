//! The records, other than series records, that affect a result and that no signed list names.

use std::collections::BTreeSet;

use pastnet_evidence::{
    Device, Record, RecordBody, Registry, Subject, get_key_period, get_period_start_ms,
};
use pastnet_protocol::{CellId, SensorId};

use crate::SensorFindings;
use crate::record_status::ListedIds;

/// Returns the first time at which `record` can affect a sensor of `cell`, or would if it were not void.
fn find_effect_start_ms(registry: &Registry, record: &Record, cell: CellId) -> Option<u64> {
    match record.get_body() {
        RecordBody::Sensors(_) => Some(0),
        RecordBody::Declaration(declaration) => Some(match declaration.subject {
            Subject::Sensors(_) => declaration.at_ms,
            Subject::Station {
                last_proven_period, ..
            } => {
                let period = get_key_period(declaration.at_ms);
                get_period_start_ms(period.min(last_proven_period.unwrap_or(period)))
            }
        }),
        RecordBody::EndOfService(end) => {
            matches!(end.device, Device::Sensor(_)).then_some(end.at_ms)
        }
        RecordBody::Withdrawal(_) => {
            let withdrawn = registry.get_parent(record)?;
            // The withdrawal of a cell's declaration also clears its earlier ones of that sensor.
            let cleared = (withdrawn.get_compromise_proof().into_iter())
                .flat_map(|proof| registry.list_sensor_declarations(proof.claim.sensor))
                .filter(|declaration| declaration.get_compromise_proof().is_some());
            (cleared.chain([withdrawn]))
                .filter_map(|record| find_effect_start_ms(registry, record, cell))
                .min()
        }
        RecordBody::Amendment(_) if !registry.is_record_effective(record) => {
            Some(record.get_issued_at_ms())
        }
        RecordBody::Amendment(amendment) => (registry.get_stored_time_ms(record, cell))
            .map(|stored_ms| amendment.corrected_from_ms.unwrap_or(stored_ms)),
        RecordBody::DeliveryLimit(_) => registry.get_stored_time_ms(record, cell),
        _ => None,
    }
}

/// Describes the records that `listed_ids` lacks and that affect one of `sensors` by its latest
/// as-of time, or that define another device of `sites`. The maker may never have published them.
pub(crate) fn list_unlisted_records<'a>(
    registry: &Registry,
    sensors: &[SensorFindings],
    sites: impl IntoIterator<Item = &'a String>,
    listed_ids: &ListedIds,
) -> BTreeSet<String> {
    let included = sensors
        .iter()
        .map(|sensor| (sensor.id, Some(sensor.latest_as_of_ms)));
    let included_ids = BTreeSet::from_iter(sensors.iter().map(|sensor| sensor.id));
    let devices = sites
        .into_iter()
        .flat_map(|site| registry.list_site_devices(site));
    let omitted = devices
        .filter(|id| !included_ids.contains(id))
        .map(|id| (id, None));
    let mut descriptions = BTreeSet::new();
    for (sensor, as_of_ms) in included.chain(omitted) {
        for record in list_decisive_records(registry, sensor, as_of_ms) {
            let mut ids = record.get_superseded_id().into_iter().chain([record.id()]);
            if !ids.any(|id| listed_ids.contains(&(sensor, id))) {
                let (kind, id) = (record.get_body().get_kind(), hex::encode(record.id()));
                descriptions.insert(format!("{kind} {id:.12}"));
            }
        }
    }
    descriptions
}

/// Lists the records that affect `sensor` by `as_of_ms`, or only its definitions if that is `None`.
/// The revocation of its signer stands for a void record.
fn list_decisive_records(
    registry: &Registry,
    sensor: SensorId,
    as_of_ms: Option<u64>,
) -> Vec<&Record> {
    let is_decisive = |record: &&Record| match as_of_ms {
        Some(as_of_ms) => find_effect_start_ms(registry, record, sensor.cell())
            .is_some_and(|start_ms| start_ms <= as_of_ms),
        None => matches!(record.get_body(), RecordBody::Sensors(_)),
    };
    (registry
        .list_relevant_record_ids(sensor.cell(), &[sensor])
        .iter())
    .filter(|id| registry.get_superseding_record(id).is_none())
    .filter_map(|id| registry.get_record(id))
    .filter(is_decisive)
    .filter_map(|record| match registry.is_record_effective(record) {
        true => Some(record),
        false => registry.get_revocation(record.get_signer()),
    })
    .collect()
}

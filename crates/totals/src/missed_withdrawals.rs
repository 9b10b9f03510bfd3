//! The one difference between the records of a site's devices that cannot make a total wrong.

use pastnet_evidence::{Registry, StoredSeriesRecord};
use pastnet_protocol::SensorId;

/// Returns whether the records in force of `retired` are those of `sensor`, and further ones of which `sensor`
/// has had an equal one withdrawn since. Release 0.4.0 withdrew no copy on a device that was at another site.
pub fn has_only_missed_withdrawals(
    registry: &Registry,
    retired: SensorId,
    sensor: SensorId,
) -> bool {
    let (mut own, records) = (
        registry.list_series_records(retired),
        registry.list_series_records(sensor),
    );
    let is_missed = |stored: &StoredSeriesRecord<'_>| {
        records.iter().any(|other| {
            other.entry == stored.entry
                && other
                    .withdrawal
                    .is_some_and(|(_, stored_ms)| stored_ms > stored.stored_ms)
        })
    };
    own.retain(|stored| stored.is_in_force());
    let has_missed = own.iter().any(is_missed);
    let remaining = own
        .iter()
        .filter(|stored| !is_missed(stored))
        .map(|stored| stored.entry);
    has_missed
        && remaining.eq(records
            .iter()
            .filter(|it| it.is_in_force())
            .map(|it| it.entry))
}

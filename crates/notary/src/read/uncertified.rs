//! Tells a follower where a declared sensor has uncertified readings, which it does not poll for in
//! a closed range.

use std::collections::BTreeMap;

use pastnet_evidence::read::{SensorRange, UNCERTIFIED_RANGE_MS, is_listed_time};
use pastnet_evidence::{encode_leaf_entries, hash_leaf, list_leaf_entries};

use crate::context::SlotIo;

/// About 100 kB in a response. The uncertified seals show the others later.
const MAX_RANGES: usize = 4096;

/// Answers `Request::ListUncertified`.
pub fn list_uncertified(io: &SlotIo<'_>) -> Vec<(SensorRange, u32)> {
    let (ledger, registry) = (io.store.ledger(), io.context.registry);
    let sensors = ledger.list_series().iter().map(|series| series.sensor());
    let mut digests = Vec::new();
    for sensor in sensors.filter(|sensor| !registry.list_sensor_declarations(*sensor).is_empty()) {
        let leaf = ledger.list_unsealed(SensorRange::new(sensor, 0, u64::MAX));
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (reading, _) in list_leaf_entries(&leaf).filter(|entry| !is_listed_time(entry.1)) {
            let range = SensorRange::align(sensor, reading.timestamp_ms, UNCERTIFIED_RANGE_MS);
            groups.entry(range).or_default().push((reading, 0));
        }
        digests.extend(groups.into_values().filter_map(|entries| {
            let timestamps_ms = entries.iter().map(|(reading, _)| reading.timestamp_ms);
            let range = SensorRange::from_timestamps(sensor, timestamps_ms)?;
            let [a, b, c, d, ..] = hash_leaf(&encode_leaf_entries(sensor, entries));
            Some((range, u32::from_be_bytes([a, b, c, d])))
        }));
    }
    digests.truncate(MAX_RANGES);
    digests
}

//! Finds the readings that contradict a certified one.

use std::collections::BTreeSet;

/// A reading's index and timestamp.
#[derive(Clone, Copy)]
pub(super) struct OrderedReading {
    pub index: u32,
    pub timestamp_ms: u64,
    /// Whether the reading refutes those that contradict it.
    pub is_certified: bool,
}

/// Returns the offsets in `readings` of the readings for which another, certified reading has the
/// same index, a lower index and a later timestamp, or a higher index and an earlier timestamp.
/// Two certified readings conflict only if the cell is dishonest, and then both are returned.
/// `readings` is sorted by index.
pub(super) fn find_conflicts(readings: &[OrderedReading]) -> BTreeSet<usize> {
    let mut conflicts = BTreeSet::new();
    // The second pass runs backwards with inverted timestamps, and so finds the higher indices.
    for mask in [0, u64::MAX] {
        let (mut certified_index, mut bound_ms) = (None, 0);
        for step in 0..readings.len() {
            let offset = if mask == 0 {
                step
            } else {
                readings.len() - 1 - step
            };
            let (reading, timestamp_ms) = (readings[offset], readings[offset].timestamp_ms ^ mask);
            if certified_index == Some(reading.index) || timestamp_ms < bound_ms {
                conflicts.insert(offset);
            }
            if reading.is_certified {
                (certified_index, bound_ms) = (Some(reading.index), bound_ms.max(timestamp_ms));
            }
        }
    }
    conflicts
}

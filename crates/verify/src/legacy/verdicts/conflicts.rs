//! Finds the readings that contradict a certified one.

/// A reading's index and timestamp.
#[derive(Clone, Copy)]
pub(super) struct OrderedReading {
    pub index: u32,
    pub timestamp_ms: u64,
    /// Whether the reading refutes those that contradict it.
    pub is_certified: bool,
}

/// Returns, ascending, the offsets in `readings` of the readings for which another, certified reading has the
/// same index, a lower index and a later timestamp, or a higher index and an earlier timestamp.
/// Two certified readings conflict only if the cell is dishonest, and then both are returned.
/// `readings` is sorted by index.
pub(super) fn find_conflicts(readings: &[OrderedReading]) -> Vec<usize> {
    if readings.is_sorted_by(|first, second| {
        first.index < second.index && first.timestamp_ms <= second.timestamp_ms
    }) {
        return Vec::new();
    }
    let is_certified = |reading: &&OrderedReading| reading.is_certified;
    let list_groups = || readings.chunk_by(|first, second| first.index == second.index);
    let mut earliest_ms = u64::MAX;
    let mut upper_bounds_ms = Vec::new();
    for group in list_groups().rev() {
        upper_bounds_ms.push(earliest_ms);
        earliest_ms = group
            .iter()
            .filter(is_certified)
            .fold(earliest_ms, |bound, reading| {
                bound.min(reading.timestamp_ms)
            });
    }
    let (mut conflicts, mut first_offset, mut latest_ms) = (Vec::new(), 0, 0);
    for (group, upper_bound_ms) in list_groups().zip(upper_bounds_ms.into_iter().rev()) {
        let certified_count = group.iter().filter(is_certified).count();
        for (offset, reading) in (first_offset..).zip(group) {
            let shares_index = certified_count > usize::from(is_certified(&reading));
            if shares_index || !(latest_ms..=upper_bound_ms).contains(&reading.timestamp_ms) {
                conflicts.push(offset);
            }
        }
        latest_ms = group
            .iter()
            .filter(is_certified)
            .fold(latest_ms, |bound, reading| bound.max(reading.timestamp_ms));
        first_offset += group.len();
    }
    conflicts
}

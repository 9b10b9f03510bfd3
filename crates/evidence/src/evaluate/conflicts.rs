//! Finds the readings that contradict a verified one.

use super::Reading;
use crate::Verdict;

/// Returns, ascending, the positions of the readings for which another, verified reading has the
/// same index, a lower index and a later timestamp, or a higher index and an earlier timestamp.
/// Two verified readings conflict only if the cell is dishonest, and then both are returned.
/// `readings` is sorted by index.
pub(super) fn find_conflicts(readings: &[Reading]) -> Vec<usize> {
    if readings.is_sorted_by(|first, second| {
        first.index < second.index && first.timestamp_ms <= second.timestamp_ms
    }) {
        return Vec::new();
    }
    let is_verified = |reading: &&Reading| reading.verdict == Verdict::Verified;
    let list_groups = || readings.chunk_by(|first, second| first.index == second.index);
    let mut earliest_ms = u64::MAX;
    let mut upper_bounds_ms = Vec::new();
    for group in list_groups().rev() {
        upper_bounds_ms.push(earliest_ms);
        earliest_ms = group
            .iter()
            .filter(is_verified)
            .fold(earliest_ms, |bound, reading| {
                bound.min(reading.timestamp_ms)
            });
    }
    let (mut conflicts, mut first_position, mut latest_ms) = (Vec::new(), 0, 0);
    for (group, upper_bound_ms) in list_groups().zip(upper_bounds_ms.into_iter().rev()) {
        let verified_count = group.iter().filter(is_verified).count();
        for (position, reading) in (first_position..).zip(group) {
            let shares_index = verified_count > usize::from(is_verified(&reading));
            if shares_index || !(latest_ms..=upper_bound_ms).contains(&reading.timestamp_ms) {
                conflicts.push(position);
            }
        }
        latest_ms = group
            .iter()
            .filter(is_verified)
            .fold(latest_ms, |bound, reading| bound.max(reading.timestamp_ms));
        first_position += group.len();
    }
    conflicts
}

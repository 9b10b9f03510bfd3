//! Operations on sets of times.

use std::ops::Range;

use pastnet_rows::intersect_ranges;
use rangemap::RangeSet;

/// Inserts those of `ranges_ms` that are not empty.
pub fn collect_ranges(ranges_ms: impl IntoIterator<Item = Range<u64>>) -> RangeSet<u64> {
    (ranges_ms
        .into_iter()
        .filter(|range_ms| !range_ms.is_empty()))
    .collect()
}

pub fn subtract_ranges(first: &RangeSet<u64>, second: &RangeSet<u64>) -> RangeSet<u64> {
    (first.iter().flat_map(|range| second.gaps(range))).collect()
}

/// Returns the milliseconds of `range_ms` that are in `set_ms`.
pub fn measure_overlap_ms(set_ms: &RangeSet<u64>, range_ms: &Range<u64>) -> u64 {
    let parts_ms =
        (set_ms.overlapping(range_ms)).map(|part_ms| intersect_ranges(part_ms, range_ms));
    parts_ms.map(|part_ms| part_ms.end - part_ms.start).sum()
}

/// Appends `range_ms` to the ascending `ranges_ms`, or extends the last one with it.
#[inline]
pub fn append_range(ranges_ms: &mut Vec<Range<u64>>, range_ms: Range<u64>) {
    match ranges_ms.last_mut() {
        Some(last_ms) if last_ms.end == range_ms.start => last_ms.end = range_ms.end,
        _ => ranges_ms.push(range_ms),
    }
}

pub fn sort_times(times_ms: impl IntoIterator<Item = u64>) -> Vec<u64> {
    Vec::from_iter(std::collections::BTreeSet::from_iter(times_ms))
}

pub fn list_intervals(boundaries_ms: &[u64]) -> impl Iterator<Item = Range<u64>> {
    (boundaries_ms.windows(2)).map(|ends_ms| ends_ms[0]..ends_ms[1])
}

//! The index ranges of one sensor for which a notary will never vouch again.
//!
//! A range stands in for the rows that were pruned after sealing or expiry. Its end timestamps
//! are all that the ordering rule needs of them.

use std::ops::{Range, RangeInclusive};

use pastnet_protocol::{ReadingRef, SensorId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Ledger, Series};

/// Consecutive closed indices, with the timestamps of the first and the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosedRange {
    pub first_index: u32,
    pub last_index: u32,
    pub first_ms: u64,
    pub last_ms: u64,
}

/// Disjoint, non-adjacent ranges in ascending order.
#[derive(Clone, Debug, Default)]
pub struct ClosedRanges(SmallVec<[ClosedRange; 1]>);

impl ClosedRanges {
    pub fn as_slice(&self) -> &[ClosedRange] {
        &self.0
    }

    /// Returns the range that contains `index`.
    #[inline]
    pub fn find(&self, index: u32) -> Option<&ClosedRange> {
        self.0
            .get(self.0.partition_point(|range| range.last_index < index))
            .filter(|range| range.first_index <= index)
    }

    /// Adds `range`, merging it with the ranges that it overlaps or touches.
    pub fn insert(&mut self, mut range: ClosedRange) {
        let ends_before = |other: &ClosedRange, next: &ClosedRange| {
            other.last_index.saturating_add(1) < next.first_index
        };
        let start = self.0.partition_point(|other| ends_before(other, &range));
        let end = self.0.partition_point(|other| !ends_before(&range, other));
        for other in self.0.drain(start..end) {
            range.first_index = range.first_index.min(other.first_index);
            range.last_index = range.last_index.max(other.last_index);
            range.first_ms = range.first_ms.min(other.first_ms);
            range.last_ms = range.last_ms.max(other.last_ms);
        }
        self.0.insert(start, range);
    }

    /// Returns the least and greatest timestamp that the closed ranges allow at the open `index`.
    pub fn get_timestamp_bounds(&self, index: u32) -> (u64, u64) {
        let (lower, higher) =
            (self.0).split_at(self.0.partition_point(|range| range.last_index < index));
        let lower_ms = lower.last().map_or(0, |range| range.last_ms);
        let upper_ms = higher.first().map_or(u64::MAX, |range| range.first_ms);
        (lower_ms, upper_ms)
    }

    /// Closes every hole whose readings would be older than `expiry_ms`, and so can never verify.
    pub fn close_expired_holes(&mut self, expiry_ms: u64) {
        self.0.dedup_by(|next, previous| {
            let is_expired = next.first_ms < expiry_ms;
            if is_expired {
                (previous.last_index, previous.last_ms) = (next.last_index, next.last_ms);
            }
            is_expired
        });
    }
}

impl ClosedRange {
    /// Returns the range from the reading `first` to the reading `last`.
    pub fn new(first: ReadingRef<'_>, last: ReadingRef<'_>) -> Self {
        Self {
            first_index: first.index,
            last_index: last.index,
            first_ms: first.timestamp_ms,
            last_ms: last.timestamp_ms,
        }
    }

    /// Returns true if a window of `window_length` can contain both `index` and an open index.
    pub fn is_near_edge(&self, index: u32, window_length: u8) -> bool {
        let reach = u32::from(window_length) - 1;
        (self.first_index > 0 && index - self.first_index < reach)
            || self.last_index - index < reach
    }
}

/// Returns the timestamps from the first to the last reading of `ranges`, unless there are none.
fn get_span_ms<'a>(ranges: impl IntoIterator<Item = &'a ClosedRange>) -> Option<Range<u64>> {
    (ranges.into_iter())
        .map(|range| range.first_ms..range.last_ms.saturating_add(1))
        .reduce(|all, next| all.start.min(next.start)..all.end.max(next.end))
}

impl Ledger {
    /// Returns the timestamps from the first to the last closed reading of all sensors.
    pub fn get_closed_span_ms(&self) -> Range<u64> {
        get_span_ms(self.series.iter().flat_map(|series| series.closed_ranges()))
            .unwrap_or_default()
    }

    /// Returns, ascending, the sensors whose closed readings do not span all of `range_ms`.
    pub fn list_uncovered_sensors(&self, range_ms: &RangeInclusive<u64>) -> Vec<SensorId> {
        let is_uncovered = |series: &&Series| {
            get_span_ms(series.closed_ranges())
                .is_none_or(|it| !it.contains(range_ms.start()) || !it.contains(range_ms.end()))
        };
        Vec::from_iter(self.series.iter().filter(is_uncovered).map(Series::sensor))
    }

    /// Returns the parts of `closed_ms`, from [`Self::get_closed_span_ms`], before the first sealed reading of
    /// `sensor` and after its last. A read skips their seals, so a new or dead sensor costs little at any age.
    /// It opens the seals outside `closed_ms`, which this ledger may not have applied.
    pub fn list_silent_spans(&self, sensor: SensorId, closed_ms: &Range<u64>) -> [Range<u64>; 2] {
        match (self.get_series(sensor)).map(|series| get_span_ms(series.closed_ranges())) {
            Some(Some(own_ms)) => [closed_ms.start..own_ms.start, own_ms.end..closed_ms.end],
            Some(None) => [closed_ms.clone(), 0..0],
            None => Default::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_range(first_index: u32, last_index: u32) -> ClosedRange {
        ClosedRange {
            first_index,
            last_index,
            first_ms: u64::from(first_index) * 10,
            last_ms: u64::from(last_index) * 10,
        }
    }

    #[test]
    fn touching_ranges_merge_and_holes_bound_timestamps() {
        let mut ranges = ClosedRanges::default();
        for (first, last) in [(20, 29), (0, 4), (5, 9), (u32::MAX, u32::MAX)] {
            ranges.insert(create_range(first, last));
        }
        assert_eq!(
            ranges.as_slice()[..2],
            [create_range(0, 9), create_range(20, 29)]
        );
        assert_eq!(ranges.find(15), None);
        assert_eq!(ranges.get_timestamp_bounds(15), (90, 200));
        ranges.insert(create_range(8, 22));
        assert_eq!(ranges.find(15), Some(&create_range(0, 29)));
    }

    #[test]
    fn only_expired_holes_close() {
        let mut ranges = ClosedRanges::default();
        for (first, last) in [(0, 4), (10, 14), (20, 24)] {
            ranges.insert(create_range(first, last));
        }
        ranges.close_expired_holes(150);
        assert_eq!(
            ranges.as_slice(),
            [create_range(0, 14), create_range(20, 24)]
        );
    }
}

//! Finds the intervals in which a site has no reading.

use std::ops::Range;

use pastnet_evidence::Reading;
use serde::Serialize;

/// An interval between two readings, or between a reading and an end of the searched range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Gap {
    pub from_ms: u64,
    pub to_ms: u64,
    /// The readings that the sensor took in the interval and that have no certificate.
    pub missing_index_count: u32,
}

/// Finds the gaps of one sensor, page by page.
#[derive(Debug)]
pub(crate) struct GapFinder {
    max_interval_ms: u64,
    previous_ms: u64,
    previous_index: Option<u32>,
    gaps: Vec<Gap>,
}

impl GapFinder {
    /// Starts a search at `from_ms` for intervals longer than `max_interval_ms`.
    pub fn new(from_ms: u64, max_interval_ms: u64) -> Self {
        Self {
            max_interval_ms,
            previous_ms: from_ms,
            previous_index: None,
            gaps: Vec::new(),
        }
    }

    /// Adds those readings of the next page that close a gap.
    pub fn add_readings<'a>(&mut self, readings: impl Iterator<Item = &'a Reading>) {
        let mut keys: Vec<(u64, u32)> = readings
            .map(|reading| (reading.timestamp_ms, reading.index))
            .collect();
        keys.sort_unstable();
        for (timestamp_ms, index) in keys {
            let index_step = self
                .previous_index
                .map_or(0, |previous| index.saturating_sub(previous));
            self.close_interval(timestamp_ms, index_step.saturating_sub(1));
            self.previous_index = Some(index);
        }
    }

    fn close_interval(&mut self, to_ms: u64, missing_index_count: u32) {
        if to_ms.saturating_sub(self.previous_ms) > self.max_interval_ms || missing_index_count > 0
        {
            self.gaps.push(Gap {
                from_ms: self.previous_ms,
                to_ms,
                missing_index_count,
            });
        }
        self.previous_ms = to_ms;
    }

    /// Searches nothing in `range_ms`, which follows all readings so far.
    pub fn skip_range(&mut self, range_ms: &Range<u64>) {
        self.close_interval(range_ms.start, 0);
        (self.previous_ms, self.previous_index) = (range_ms.end, None);
    }

    /// Ends the search at `to_ms`.
    pub fn finish(mut self, to_ms: u64) -> Vec<Gap> {
        self.close_interval(to_ms, 0);
        self.gaps
    }
}

/// Returns the parts of `gaps` that lie in `intervals_ms`. Both ascend. A gap that is cut is dropped
/// if it is then no longer than `max_interval_ms`.
pub(crate) fn intersect_gaps(
    gaps: &[Gap],
    intervals_ms: &[Range<u64>],
    max_interval_ms: u64,
) -> Vec<Gap> {
    let mut parts = Vec::new();
    for gap in gaps {
        let first_index = intervals_ms.partition_point(|interval_ms| interval_ms.end < gap.from_ms);
        let candidates = intervals_ms[first_index..].iter();
        for interval_ms in candidates.take_while(|interval_ms| interval_ms.start <= gap.to_ms) {
            let from_ms = gap.from_ms.max(interval_ms.start);
            let to_ms = gap.to_ms.min(interval_ms.end);
            if (from_ms, to_ms) == (gap.from_ms, gap.to_ms) {
                parts.push(*gap);
            } else if to_ms.saturating_sub(from_ms) > max_interval_ms {
                parts.push(Gap {
                    from_ms,
                    to_ms,
                    missing_index_count: 0,
                });
            }
        }
    }
    parts
}

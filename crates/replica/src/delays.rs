//! Where a sensor's closed readings were received or signed long after their timestamps.
//!
//! A station's declaration and a recovery concern the readings that were signed from some time on. With one
//! bound for the whole series, a single outage would make each of them reopen that many days, for ever.

use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

/// A reading with at most this delay needs no entry.
const ORDINARY_DELAY_MS: u64 = 600_000;
/// A range continues the previous entry if it starts at most this long after that.
const MAX_GAP_MS: u64 = 3_600_000;
/// It does not if its delay is this many times less, so a backlog's delay does not apply to all later readings.
const MAX_DELAY_RATIO: u64 = 4;
/// Beyond this many entries, the earliest two merge.
const MAX_ENTRY_COUNT: usize = 16;

/// Ranges of timestamps, each with the greatest delay of its readings, ascending by start. They can overlap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Delays(Vec<(Range<u64>, u64)>);

impl Delays {
    /// Records that readings in `range_ms` were received and signed within `delay_ms`.
    pub fn add_range(&mut self, range_ms: Range<u64>, delay_ms: u64) {
        if delay_ms <= ORDINARY_DELAY_MS || range_ms.is_empty() {
            return;
        }
        let index = (self.0).partition_point(|(own_ms, _)| own_ms.start <= range_ms.start);
        let is_continued = (self.0[..index].last()).is_some_and(|(own_ms, own_delay_ms)| {
            range_ms.start <= own_ms.end.saturating_add(MAX_GAP_MS)
                && own_delay_ms / MAX_DELAY_RATIO <= delay_ms.max(MAX_GAP_MS)
        });
        self.0.insert(index, (range_ms, delay_ms));
        if is_continued {
            self.merge_entries(index - 1);
        } else if self.0.len() > MAX_ENTRY_COUNT {
            self.merge_entries(0);
        }
    }

    /// Merges the entry at `index` and the next one.
    fn merge_entries(&mut self, index: usize) {
        let (later_ms, later_delay_ms) = self.0.remove(index + 1);
        let (range_ms, delay_ms) = &mut self.0[index];
        (range_ms.end, *delay_ms) = (
            range_ms.end.max(later_ms.end),
            later_delay_ms.max(*delay_ms),
        );
    }

    /// Returns the timestamps that `select_ranges` returns for the delay of their readings.
    pub fn select_timestamps(&self, select_ranges: impl Fn(u64) -> RangeSet<u64>) -> RangeSet<u64> {
        let mut selected_ms = select_ranges(ORDINARY_DELAY_MS);
        for (range_ms, delay_ms) in &self.0 {
            let own_ms = RangeSet::from_iter([range_ms.clone()]);
            selected_ms.extend(select_ranges(*delay_ms).intersection(&own_ms));
        }
        selected_ms
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn each_reading_that_was_received_from_a_time_on_is_selected(
            readings in vec((0..1000u64, 0..100u64), 0..60),
            from_hour in 0..1100u64,
        ) {
            let (mut delays, from_ms) = (Delays::default(), from_hour * MAX_GAP_MS);
            let readings = Vec::from_iter(readings.iter().map(|(hour, delay)| (hour * MAX_GAP_MS, delay * MAX_GAP_MS)));
            for &(time_ms, delay_ms) in &readings {
                delays.add_range(time_ms..time_ms + 1, delay_ms);
            }
            let selected_ms = delays.select_timestamps(|delay_ms| RangeSet::from_iter(Some(from_ms.saturating_sub(delay_ms)..u64::MAX)));
            prop_assert!(delays.0.len() <= MAX_ENTRY_COUNT);
            for (time_ms, delay_ms) in readings {
                prop_assert!(time_ms + delay_ms < from_ms || selected_ms.contains(&time_ms));
            }
        }
    }
}

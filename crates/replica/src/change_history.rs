//! Which rows of one sensor have changed since any time, in a bounded size.
//!
//! The answer can include unchanged rows, and never misses a changed one.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

const MAX_CHANGES: usize = 6;

/// One change, or several that have been merged.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Change {
    /// When the replica logged the last of them.
    logged_at_ms: u64,
    range_ms: Range<u64>,
    /// The greatest time from the start of a range until it was logged. It bounds the part of
    /// `range_ms` that the later changes cover.
    max_delay_ms: u64,
    has_removal: bool,
}

/// Timestamps at which rows may be new or different.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangedRange {
    pub range_ms: Range<u64>,
    /// Whether a row may have vanished, or lost a verdict other than `pending`.
    pub has_removal: bool,
}

impl ChangedRange {
    pub fn new_removal(range_ms: Range<u64>) -> Self {
        Self {
            range_ms,
            has_removal: true,
        }
    }
}

/// Ascending by the time of logging. It is inline, because each feed request reads that of every sensor.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChangeHistory(SmallVec<[Change; MAX_CHANGES]>);

impl ChangeHistory {
    pub fn get_last_logged_ms(&self) -> u64 {
        self.0.last().map_or(0, |change| change.logged_at_ms)
    }

    /// Logs `changed` at `now_ms`, which does not decrease.
    pub fn add_change(&mut self, now_ms: u64, changed: ChangedRange) {
        if self.0.len() == MAX_CHANGES {
            // Merging repeats rows for the clients whose cursor is that old, so it prefers old and similar changes.
            let compute_cost = |index: &usize| {
                let (earlier, later) = (&self.0[*index], &self.0[*index + 1]);
                let excess_ms = (earlier.max_delay_ms.abs_diff(later.max_delay_ms))
                    .saturating_add(later.logged_at_ms - earlier.logged_at_ms);
                (u128::from(excess_ms) << 32) / u128::from(now_ms - later.logged_at_ms + 1)
            };
            let index = (0..MAX_CHANGES - 1).min_by_key(compute_cost).unwrap_or(0);
            let (earlier, later) = (self.0.remove(index), &mut self.0[index]);
            later.range_ms = earlier.range_ms.start.min(later.range_ms.start)
                ..earlier.range_ms.end.max(later.range_ms.end);
            later.max_delay_ms = later.max_delay_ms.max(earlier.max_delay_ms);
            later.has_removal |= earlier.has_removal;
        }
        self.0.push(Change {
            logged_at_ms: now_ms,
            max_delay_ms: now_ms.saturating_sub(changed.range_ms.start),
            range_ms: changed.range_ms,
            has_removal: changed.has_removal,
        });
    }

    /// Iterates over ranges that cover every change that was logged after `after_ms`. They can overlap.
    pub fn list_changes(&self, after_ms: u64) -> impl Iterator<Item = ChangedRange> {
        let changes =
            (self.0.iter().rev()).take_while(move |change| change.logged_at_ms > after_ms);
        changes.map(move |change| ChangedRange {
            range_ms: (change.range_ms.start).max(after_ms.saturating_sub(change.max_delay_ms))
                ..change.range_ms.end,
            has_removal: change.has_removal,
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_later_change_is_covered(changes in vec((0..50u64, 0..2000u64, 1..100u64, any::<bool>()), 0..60), after_ms in 0..1500u64) {
            let (mut history, mut now_ms, mut expected) = (ChangeHistory::default(), 0, Vec::new());
            for (step_ms, from_ms, length_ms, has_removal) in changes {
                now_ms += step_ms;
                let changed = ChangedRange { range_ms: from_ms..from_ms + length_ms, has_removal };
                expected.extend((now_ms > after_ms).then(|| changed.clone()));
                history.add_change(now_ms, changed);
            }
            for ChangedRange { range_ms, has_removal } in expected {
                prop_assert!(history.list_changes(after_ms).any(|listed| listed.range_ms.start <= range_ms.start
                    && range_ms.end <= listed.range_ms.end && listed.has_removal >= has_removal));
            }
        }
    }

    #[test]
    fn a_cursor_of_any_age_repeats_about_one_minute_of_a_live_sensor() {
        const START_MS: u64 = 1_800_000_000_000;
        let mut history = ChangeHistory::default();
        history.add_change(
            START_MS,
            ChangedRange {
                range_ms: 0..u64::MAX,
                has_removal: true,
            },
        );
        for now_ms in (START_MS + 10_000..=START_MS + 86_400_000).step_by(10_000) {
            history.add_change(
                now_ms,
                ChangedRange {
                    range_ms: now_ms - 45_000..u64::MAX,
                    has_removal: false,
                },
            );
        }
        for after_ms in [START_MS, START_MS + 3_600_000, START_MS + 86_000_000] {
            let starts_ms = history
                .list_changes(after_ms)
                .map(|changed| changed.range_ms.start);
            assert!(
                starts_ms.min().unwrap() >= after_ms - 45_000,
                "after_ms is {after_ms}"
            );
        }
    }
}

//! Admits the uncertified readings that only a slot with an unusually long or truncated listing has.
//!
//! A quorum does without such a listing, so that a captured slot can neither delay a range nor fill the
//! follower with rows. An honest slot can hold a thief's readings alone, though, and `query` shows those.
//! Each slot therefore has a limited rate at which its listing counts anyway.

use pastnet_evidence::read::{Listing, SensorRange, is_listed_time};
use pastnet_evidence::{Reading, list_leaf_entries};

/// An honest slot ends a listing after about half as many readings.
const MAX_LISTED_READINGS: usize = 512;
/// A slot may add one reading in this time, after a burst.
const READING_INTERVAL_MS: u64 = 40;
const BURST_READINGS: u64 = 8192;
/// A listing that splits its range costs at least this many readings.
const SPLIT_READINGS: usize = 256;
/// A fetch of the evidence that only such a listing needs costs this many.
pub(super) const FETCH_READINGS: usize = 256;
/// A range whose slot has used up its rate is evaluated again after this time.
pub(super) const RETRY_INTERVAL_MS: u64 = 10_000;

/// How many readings one slot may still add.
#[derive(Clone, Copy, Default)]
pub(super) struct RowAllowance {
    /// When the whole burst is available again.
    replenished_at_ms: u64,
}

impl RowAllowance {
    /// Returns the allowance after `reading_count` more readings, unless they exceed it.
    pub fn charge_readings(self, now_ms: u64, reading_count: usize) -> Option<Self> {
        let replenished_at_ms =
            self.replenished_at_ms.max(now_ms) + reading_count as u64 * READING_INTERVAL_MS;
        (reading_count == 0 || replenished_at_ms <= now_ms + BURST_READINGS * READING_INTERVAL_MS)
            .then_some(Self { replenished_at_ms })
    }
}

/// Returns what it costs to count `listing` of `covered`, or `None` if it is too long or has no uncertified
/// reading that `evaluated` lacks. `previous` are the readings that the caller has.
pub(super) fn compute_listing_cost(
    (listing, covered): (&Listing, SensorRange),
    (evaluated, previous): (&[Reading], &[Reading]),
    is_split: bool,
) -> Option<usize> {
    let entries = list_leaf_entries(&listing.unsealed);
    let missing = entries.filter(|(reading, listed_s)| {
        !is_listed_time(*listed_s)
            && covered.contains(reading.timestamp_ms)
            && Reading::find_index(evaluated, *reading).is_none()
    });
    let missing = Vec::from_iter(missing.take(MAX_LISTED_READINGS + 1));
    let new =
        (missing.iter()).filter(|(reading, _)| Reading::find_index(previous, *reading).is_none());
    (1..=MAX_LISTED_READINGS)
        .contains(&missing.len())
        .then(|| new.count().max(SPLIT_READINGS * usize::from(is_split)))
}

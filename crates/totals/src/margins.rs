//! How far around its periods a total reads, so that it bridges a counter's silence of any length.

use std::ops::Range;

use pastnet_evidence::read::SensorRange;

use crate::SiteTotals;
use crate::counter::MARGIN_MS;

/// Three further reads then reach over five years.
const GROWTH_FACTOR: u64 = 8;

/// What a reader adds to each of [`crate::SiteIntegrator::list_ranges`]. The default is nothing.
#[derive(Clone, Copy, Default)]
pub struct ExtraMargins {
    before_ms: u64,
    after_ms: u64,
}

impl ExtraMargins {
    pub fn widen_range(&self, range: SensorRange) -> SensorRange {
        SensorRange {
            from_ms: range.from_ms.saturating_sub(self.before_ms),
            to_ms: range.to_ms.saturating_add(self.after_ms),
            ..range
        }
    }

    /// Returns the greater margin on each side.
    pub fn unite(self, other: Self) -> Self {
        Self {
            before_ms: self.before_ms.max(other.before_ms),
            after_ms: self.after_ms.max(other.after_ms),
        }
    }

    /// Grows on each side on which `totals` lack readings that can exist at `now_ms`. Returns whether
    /// it did, in which case the totals must be computed again.
    pub fn grow(&mut self, totals: &SiteTotals, now_ms: u64) -> bool {
        let (whole, counter) = (&totals.whole, &totals.counter);
        // A verifier lets evidence end up to a horizon before its as-of time, but a reader needs that time too.
        let read_until_ms = (whole.to_ms.saturating_add(MARGIN_MS)).saturating_add(self.after_ms);
        let has_unread_dependency =
            (counter.dependency_ms.as_ref()).is_some_and(|range_ms| range_ms.end > read_until_ms);
        let mut has_grown = false;
        for (margin_ms, is_lacking, max_ms) in [
            (
                &mut self.before_ms,
                counter.lacks_earlier_readings,
                whole.from_ms,
            ),
            (
                &mut self.after_ms,
                counter.lacks_later_readings || has_unread_dependency,
                now_ms.saturating_sub(whole.to_ms),
            ),
        ] {
            if is_lacking && margin_ms.saturating_add(MARGIN_MS) < max_ms {
                *margin_ms = (GROWTH_FACTOR * MARGIN_MS.max(*margin_ms)).min(max_ms);
                has_grown = true;
            }
        }
        has_grown
    }
}

/// Returns `range_ms`, extended to the readings on which `totals` depend at `now_ms`.
pub fn cover_dependencies(range_ms: Range<u64>, totals: &[SiteTotals], now_ms: u64) -> Range<u64> {
    let dependencies_ms = totals
        .iter()
        .filter_map(|site| site.counter.dependency_ms.as_ref());
    dependencies_ms.fold(range_ms, |range_ms, other_ms| {
        range_ms.start.min(other_ms.start)..range_ms.end.max(other_ms.end.min(now_ms + MARGIN_MS))
    })
}

//! The times at which a sensor can still get a verified reading that the table lacks, without a new record.
//!
//! Only the cell's closed time tells how much time has passed, because the archive has what arrived by then.

use std::ops::Range;

use pastnet_evidence::{Deadlines, Reading, Verdict};
use pastnet_protocol::SensorId;
use pastnet_rows::{DAY_MS, intersect_ranges};
use pastnet_totals::get_max_hold_ms;
use pastnet_totals::ranges::collect_ranges;

use crate::chains::list_chains;
use crate::manifest::{find_day_ms, unite_ranges};
use crate::readings::{ReadingSource, select_readings};

/// Added to two seal intervals, the time within which a received reading reaches the archive.
const ARCHIVING_MARGIN_MS: u64 = 6 * 3_600_000;
/// The least distance from a range within which the readings that enclose it are looked for.
const MIN_SEARCH_MS: u64 = 3_600_000;

/// Finds the open ranges of one sensor within `range_ms`.
pub struct OpenRangeSearch {
    range_ms: Range<u64>,
    /// The part of `range_ms` whose readings can still arrive in time.
    deliverable_ms: Range<u64>,
    /// The timestamps of the readings that [`Self::list_open_ranges`] needs.
    pub needed_ms: Range<u64>,
    /// The archive has every reading that was received before this. It is the start of a UTC day, so a result
    /// changes at most daily.
    archived_ms: u64,
    archiving_delay_ms: u64,
    retention_ms: u64,
}

/// Returns the least timestamp that is within the delivery limit at `received_ms`.
fn find_first_timely_ms(deadlines: &Deadlines, received_ms: u64) -> u64 {
    let mut candidates_ms = 0..received_ms;
    while !candidates_ms.is_empty() {
        let middle_ms = candidates_ms.start.midpoint(candidates_ms.end);
        match deadlines.is_late(middle_ms, received_ms) {
            true => candidates_ms.start = middle_ms + 1,
            false => candidates_ms.end = middle_ms,
        }
    }
    candidates_ms.start
}

impl OpenRangeSearch {
    pub fn new(source: &ReadingSource<'_>, sensor: SensorId, range_ms: &Range<u64>) -> Self {
        let (registry, closed_ms) = (source.registry, source.get_closed_until_ms(sensor.cell()));
        let (device, parameters) = (registry.get_sensor(sensor), registry.parameters());
        let archiving_delay_ms =
            (parameters.seal_interval_ms.saturating_mul(2)).saturating_add(ARCHIVING_MARGIN_MS);
        let archived_ms = find_day_ms(closed_ms.saturating_sub(archiving_delay_ms)).start;
        let deadlines = Deadlines::new(registry, sensor);
        let trusted_until_ms = deadlines.get_compromise_time_ms().unwrap_or(u64::MAX);
        let range_ms = intersect_ranges(range_ms, &(0..closed_ms.min(trusted_until_ms)));
        let service_ms = device.map_or(0, |it| it.installed_at_ms)
            ..registry.get_end_of_service_ms(sensor).unwrap_or(u64::MAX);
        // Without a delivery limit, a reading can arrive until its witnesses have expired.
        let expiry_ms = archived_ms.saturating_sub(parameters.witness_retention_ms);
        let timely_ms = find_first_timely_ms(&deadlines, archived_ms).max(expiry_ms)..u64::MAX;
        let deliverable_ms =
            intersect_ranges(&intersect_ranges(&range_ms, &service_ms), &timely_ms);
        let search_ms = (device.map_or(0, get_max_hold_ms).saturating_mul(2)).max(MIN_SEARCH_MS);
        let searched_ms = deliverable_ms.start.saturating_sub(search_ms)
            ..deliverable_ms.end.saturating_add(search_ms);
        Self {
            needed_ms: match deliverable_ms.is_empty() {
                true => range_ms.clone(),
                false => unite_ranges(&range_ms, &searched_ms),
            },
            range_ms,
            deliverable_ms,
            archived_ms,
            archiving_delay_ms,
            retention_ms: parameters.witness_retention_ms,
        }
    }

    /// Returns the deliverable times outside the chains, and the time of each reading that awaits its witnesses.
    /// `readings` are those of `needed_ms`. Lowers `recheck_ms` to the closed time from which the result can differ
    /// although the readings do not.
    pub fn list_open_ranges(&self, readings: &[Reading], recheck_ms: &mut u64) -> Vec<Range<u64>> {
        let mut schedule_recheck = |after_ms: u64| {
            let day_ms = (after_ms / DAY_MS + 1).saturating_mul(DAY_MS);
            *recheck_ms = (*recheck_ms).min(day_ms.saturating_add(self.archiving_delay_ms));
        };
        let mut open_ms = Vec::new();
        if !self.deliverable_ms.is_empty() {
            let chained_ms =
                collect_ranges(list_chains(readings).into_iter().map(|it| it.range_ms));
            open_ms.extend(chained_ms.gaps(&self.deliverable_ms));
        }
        if !open_ms.is_empty() {
            schedule_recheck(self.archived_ms);
        }
        for reading in select_readings(readings, &self.range_ms) {
            let expiry_ms = reading.timestamp_ms.saturating_add(self.retention_ms);
            // The verdict's own expiry follows the as-of time, which can be ahead of the archive.
            if (reading.verdict.is_pending() || reading.verdict == Verdict::Expired)
                && expiry_ms >= self.archived_ms
            {
                open_ms.push(reading.timestamp_ms..reading.timestamp_ms + 1);
                schedule_recheck(expiry_ms);
            }
        }
        open_ms
    }
}

//! Finds the certified readings outside a requested range that contradict an uncertified one inside
//! it, so that a reader finds the same conflicts in every range.

use std::io;
use std::ops::Range;

use pastnet_evidence::read::{SensorRange, is_listed_time};
use pastnet_evidence::{UNCERTIFIED, encode_leaf_entries, list_leaf_entries};
use pastnet_protocol::{ReadingRef, SensorId};
use pastnet_storage::{Leaf, SegmentScan};

use crate::ledger::Row;
use crate::store::Store;

/// About 1,000 segments, which bounds the search across a gap in the sensor's readings.
const SEARCH_BUDGET_BYTES: usize = 4 << 20;
const SEARCH_STEP_MS: u64 = 3_600_000;

/// Returns the ranges, each of one millisecond, of the nearest certified readings before and after
/// `range` that contradict an uncertified reading of `leaf`, which lists `range`.
pub fn find_contradictions(
    store: &Store,
    range: SensorRange,
    leaf: &[u8],
) -> io::Result<Vec<SensorRange>> {
    let uncertified = list_leaf_entries(leaf).filter(|entry| !is_listed_time(entry.1));
    let mut indices = uncertified.map(|(reading, _)| reading.index);
    let spans = indices.next().and_then(|first_index| {
        let indices = first_index..=indices.last().unwrap_or(first_index);
        store.ledger().find_contradicting_spans(range, indices)
    });
    let mut points = Vec::new();
    for span in spans.into_iter().flatten().flatten() {
        let timestamp_ms = find_nearest_timestamp(store, range, span)?;
        points.extend(SensorRange::from_timestamps(range.sensor, timestamp_ms));
    }
    Ok(points)
}

/// Returns the timestamps of the certified readings that `is_selected` accepts, in the leaves that overlap `range`.
fn list_certified_timestamps(
    store: &Store,
    scan: &mut SegmentScan<'_>,
    range: SensorRange,
    is_selected: impl Fn(ReadingRef<'_>) -> bool,
) -> io::Result<Vec<u64>> {
    let sealed = scan.find_leaves(range)?.sealed;
    let unsealed = store.ledger().list_unsealed(range);
    let entries = (sealed.iter().flat_map(Leaf::list_entries))
        .chain(list_leaf_entries(&unsealed))
        .filter(|(reading, listed_s)| is_listed_time(*listed_s) && is_selected(*reading));
    Ok(entries.map(|(reading, _)| reading.timestamp_ms).collect())
}

/// Returns the timestamp in `span` nearest to `range` of a certified or sealed reading.
fn find_nearest_timestamp(
    store: &Store,
    range: SensorRange,
    mut span: Range<u64>,
) -> io::Result<Option<u64>> {
    // Otherwise one forged block would fail every recent read of the sensor during a refill.
    span.start = span.start.max(store.get_horizon_ms());
    let mut scan = store.segments().begin_scan(SEARCH_BUDGET_BYTES)?;
    while !span.is_empty() && !scan.is_exhausted() {
        let step_ms = SEARCH_STEP_MS.min(span.end - span.start);
        let mut step = range;
        if span.start < range.from_ms {
            (step.from_ms, step.to_ms) = (span.end - step_ms, span.end);
            span.end -= step_ms;
        } else {
            (step.from_ms, step.to_ms) = (span.start, span.start + step_ms);
            span.start += step_ms;
        }
        let is_in_step = |reading: ReadingRef<'_>| step.contains(reading.timestamp_ms);
        let times_ms = list_certified_timestamps(store, &mut scan, step, is_in_step)?;
        let nearest_ms =
            (times_ms.into_iter()).min_by_key(|time_ms| time_ms.abs_diff(range.from_ms));
        if nearest_ms.is_some() {
            return Ok(nearest_ms);
        }
    }
    Ok(None)
}

/// Returns the latest timestamp of a certified or sealed reading next to `suspect` that contradicts it.
pub fn find_certified_conflict(
    store: &Store,
    sensor: SensorId,
    suspect: &Row,
) -> io::Result<Option<u64>> {
    let time_ms = suspect.timestamp_ms;
    let range = SensorRange::new(sensor, time_ms, time_ms.saturating_add(1));
    let leaf = encode_leaf_entries(sensor, [(suspect.reading(), UNCERTIFIED)]);
    let points = find_contradictions(store, range, &leaf)?;
    let mut conflict_ms = None;
    for point in points.into_iter().chain([range]) {
        let scan = &mut store.segments().begin_scan(SEARCH_BUDGET_BYTES)?;
        let times_ms =
            list_certified_timestamps(store, scan, point, |other| suspect.contradicts(other))?;
        conflict_ms = conflict_ms.max(times_ms.into_iter().max());
    }
    Ok(conflict_ms)
}

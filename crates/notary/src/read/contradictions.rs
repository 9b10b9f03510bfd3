//! Finds the certified readings outside a requested range that contradict an uncertified one inside
//! it, so that a reader finds the same conflicts in every range.

use std::io;
use std::ops::Range;

use pastnet_evidence::read::{SensorRange, is_listed_time};
use pastnet_evidence::{LeafRef, LeafWriter, UNCERTIFIED};
use pastnet_protocol::SensorId;
use pastnet_storage::SegmentStore;

use crate::ledger::{Ledger, Row};

/// About 1,000 segments, which bounds the search across a gap in the sensor's readings.
const SEARCH_BUDGET_BYTES: usize = 4 << 20;
const SEARCH_STEP_MS: u64 = 3_600_000;

/// Returns the ranges, each of one millisecond, of the nearest certified readings before and after
/// `range` that contradict an uncertified reading of `unsealed`, which is the listing of `range`.
pub fn find_contradictions(
    ledger: &Ledger,
    segments: &SegmentStore,
    range: SensorRange,
    unsealed: &[u8],
) -> io::Result<Vec<SensorRange>> {
    let mut indices = (LeafRef::parse(unsealed).into_iter())
        .flat_map(|leaf| leaf.iter())
        .filter(|(_, listed_s)| !is_listed_time(*listed_s))
        .map(|(reading, _)| reading.index);
    let (Some(first_index), Some(series)) = (indices.next(), ledger.get_series(range.sensor))
    else {
        return Ok(Vec::new());
    };
    let indices = first_index..=indices.last().unwrap_or(first_index);
    let spans = series.find_contradicting_spans(range, indices, ledger.rules());
    let mut points = Vec::new();
    for span in spans.into_iter().flatten() {
        let timestamp_ms = find_nearest_timestamp(ledger, segments, range, span)?;
        points.extend(timestamp_ms.map(|from_ms| SensorRange {
            from_ms,
            to_ms: from_ms + 1,
            ..range
        }));
    }
    Ok(points)
}

/// Returns the timestamp in `span` nearest to `range` of a certified or sealed reading.
fn find_nearest_timestamp(
    ledger: &Ledger,
    segments: &SegmentStore,
    range: SensorRange,
    mut span: Range<u64>,
) -> io::Result<Option<u64>> {
    let mut scan = segments.begin_scan(SEARCH_BUDGET_BYTES)?;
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
        let sealed = (scan.find_leaves(step.sensor, step.from_ms, step.to_ms)?).sealed;
        let unsealed = ledger.list_unsealed(step);
        let leaves = sealed.iter().map(|leaf| &leaf.bytes).chain([&unsealed]);
        let nearest_ms = (leaves.filter_map(|leaf| LeafRef::parse(leaf).ok()))
            .flat_map(|leaf| leaf.iter())
            .filter(|(reading, listed_s)| {
                is_listed_time(*listed_s) && step.contains(reading.timestamp_ms)
            })
            .map(|(reading, _)| reading.timestamp_ms)
            .min_by_key(|timestamp_ms| timestamp_ms.abs_diff(range.from_ms));
        if nearest_ms.is_some() {
            return Ok(nearest_ms);
        }
    }
    Ok(None)
}

/// Returns the latest timestamp of a certified or sealed reading next to `suspect` that contradicts it.
pub fn find_certified_conflict(
    ledger: &Ledger,
    segments: &SegmentStore,
    sensor: SensorId,
    suspect: &Row,
) -> io::Result<Option<u64>> {
    let range = SensorRange {
        sensor,
        from_ms: suspect.timestamp_ms,
        to_ms: suspect.timestamp_ms.saturating_add(1),
    };
    let mut listing = LeafWriter::new(sensor);
    listing.push(suspect.reading(), UNCERTIFIED);
    let mut conflict_ms = None;
    for point in find_contradictions(ledger, segments, range, &listing.finish())?
        .into_iter()
        .chain([range])
    {
        let mut scan = segments.begin_scan(SEARCH_BUDGET_BYTES)?;
        let sealed = scan.find_leaves(sensor, point.from_ms, point.to_ms)?.sealed;
        let unsealed = ledger.list_unsealed(point);
        let leaves = sealed.iter().map(|leaf| &leaf.bytes).chain([&unsealed]);
        let conflicts = (leaves.filter_map(|leaf| LeafRef::parse(leaf).ok()))
            .flat_map(|leaf| leaf.iter())
            .filter(|(reading, listed_s)| {
                is_listed_time(*listed_s) && suspect.contradicts(*reading)
            });
        conflict_ms = conflict_ms.max(conflicts.map(|(reading, _)| reading.timestamp_ms).max());
    }
    Ok(conflict_ms)
}

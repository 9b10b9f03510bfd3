//! Reads from the log the testimony that certifies unsealed readings.

use std::collections::BTreeMap;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Excerpt, LeafRef};
use pastnet_protocol::SensorId;

use crate::context::{Actions, Context};
use crate::store::LogRecord;
use crate::store::Store;

/// The most ranges in one request for certificates.
pub const MAX_REQUESTED_RANGES: usize = 1024;
/// A page covers about this much evidence.
const PAGE_BUDGET_BYTES: usize = 32 << 10;
/// Hard limits of a page, for testimony that a hostile signer has padded.
const MAX_PAGE_LEAF_BYTES: usize = 8 << 20;
pub const MAX_PAGE_EXCERPTS: usize = 4096;

/// Returns the testimony that certifies the unsealed readings in the first of `ranges`, and the
/// sensor and timestamp at which it ends unless it covers them all.
pub fn collect_certificates(
    context: &Context<'_>,
    store: &Store,
    actions: &mut Actions,
    ranges: &[SensorRange],
) -> (Vec<Excerpt>, Option<(SensorId, u64)>) {
    let (mut answered, mut budget_bytes, mut end) = (Vec::new(), PAGE_BUDGET_BYTES, None);
    for range in
        (ranges.iter().take(MAX_REQUESTED_RANGES)).filter(|range| range.from_ms < range.to_ms)
    {
        let (to_ms, cost_bytes) = store.ledger().limit_range(*range, budget_bytes);
        answered.push(SensorRange { to_ms, ..*range });
        budget_bytes = budget_bytes.saturating_sub(cost_bytes);
        if budget_bytes == 0 {
            end = Some((range.sensor, to_ms));
            break;
        }
    }
    answered.sort_by_key(|range| range.sensor);
    let mut excerpts = Vec::new();
    visit_certificates(context, store, actions, &answered, |found| {
        excerpts.extend(found)
    });
    // Cutting the list in sensor order leaves the first certificates whole.
    excerpts.sort_by_key(Excerpt::get_sensor);
    excerpts.truncate(MAX_PAGE_EXCERPTS);
    let mut leaf_bytes = 0;
    excerpts.retain(|excerpt| {
        leaf_bytes += excerpt.leaf.len();
        leaf_bytes <= MAX_PAGE_LEAF_BYTES
    });
    (excerpts, end)
}

/// Calls `visit` with the needed excerpts of each testimony that certifies an unsealed reading in
/// `ranges`, which are ordered by sensor.
pub fn visit_certificates(
    context: &Context<'_>,
    store: &Store,
    actions: &mut Actions,
    ranges: &[SensorRange],
    mut visit: impl FnMut(Vec<Excerpt>),
) {
    let mut views = BTreeMap::new();
    let mut needed = BTreeMap::<u32, Vec<SensorId>>::new();
    for ranges in ranges.chunk_by(|left, right| left.sensor == right.sensor) {
        let hull = ranges.iter().fold(ranges[0], |hull, range| SensorRange {
            from_ms: hull.from_ms.min(range.from_ms),
            to_ms: hull.to_ms.max(range.to_ms),
            ..hull
        });
        let Some(series) = store.ledger().view_range(hull) else {
            continue;
        };
        for number in ranges
            .iter()
            .flat_map(|range| series.list_evidence_numbers(*range, store.ledger().rules().quorum))
        {
            needed.entry(number).or_default().push(hull.sensor);
        }
        views.insert(hull.sensor, series);
    }
    for (number, sensors) in needed {
        let Some(bytes) = store.read_evidence(actions, number) else {
            continue;
        };
        let Some(LogRecord::Evidence(evidence)) = LogRecord::decode(&bytes) else {
            continue;
        };
        let Some(attester) = store.get_attester(context, &evidence) else {
            continue;
        };
        let is_needed = |excerpt: &Excerpt| {
            let has_recorded_time = |leaf: LeafRef<'_>| {
                views
                    .get(&leaf.sensor())
                    .is_some_and(|series| series.has_recorded_time(&leaf, &attester))
            };
            LeafRef::parse(&excerpt.leaf).is_ok_and(has_recorded_time)
        };
        visit(
            evidence
                .extract_excerpts(&sensors)
                .into_iter()
                .filter(is_needed)
                .collect(),
        );
    }
}

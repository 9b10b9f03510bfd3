//! Reads from the log the testimony that certifies unsealed readings.

use std::collections::BTreeMap;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Excerpt, LeafRef};
use pastnet_protocol::SensorId;

use crate::context::{Actions, Context};
use crate::store::LogRecord;
use crate::store::Store;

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
        let Some(series) = store.ledger.view_range(hull) else {
            continue;
        };
        for number in ranges
            .iter()
            .flat_map(|range| series.list_evidence_numbers(*range, store.ledger.rules().quorum))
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

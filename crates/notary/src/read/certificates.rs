//! Reads from the log the testimony that certifies unsealed readings.

use std::collections::BTreeMap;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Excerpt, LeafRef};
use pastnet_protocol::SensorId;

use crate::Result;
use crate::context::SlotIo;
use crate::store::LogRecord;

/// The most ranges in one request for certificates.
pub const MAX_REQUESTED_RANGES: usize = 1024;
/// A page covers about this much evidence.
const PAGE_BUDGET_BYTES: usize = 32 << 10;
/// Hard limits of a page, for testimony that a hostile signer has padded.
const MAX_PAGE_LEAF_BYTES: usize = 8 << 20;
pub const MAX_PAGE_EXCERPTS: usize = 4096;

/// The sensor and timestamp at which a page ends.
pub type PageEnd = (SensorId, u64);

/// Returns the testimony that certifies the unsealed readings in the first of `ranges`, and its end
/// unless it covers them all.
pub fn collect_certificates(
    io: &mut SlotIo<'_>,
    ranges: &[SensorRange],
) -> Result<(Vec<Excerpt>, Option<PageEnd>)> {
    io.store.commit_testimony()?;
    let (mut answered, mut budget_bytes, mut end) = (Vec::new(), PAGE_BUDGET_BYTES, None);
    let ranges = ranges.iter().take(MAX_REQUESTED_RANGES);
    for range in ranges.filter(|range| range.from_ms < range.to_ms) {
        let (to_ms, cost_bytes) = io.store.ledger().limit_range(*range, budget_bytes);
        answered.push(SensorRange { to_ms, ..*range });
        budget_bytes = budget_bytes.saturating_sub(cost_bytes);
        if budget_bytes == 0 {
            end = Some((range.sensor, to_ms));
            break;
        }
    }
    answered.sort_by_key(|range| range.sensor);
    let mut excerpts = Vec::new();
    visit_certificates(io, &answered, |found| excerpts.extend(found));
    // Truncating `excerpts` in sensor order leaves the first sensors' certificates complete.
    excerpts.sort_by_key(Excerpt::get_sensor);
    excerpts.truncate(MAX_PAGE_EXCERPTS);
    let mut leaf_bytes = 0;
    excerpts.retain(|excerpt| {
        leaf_bytes += excerpt.leaf.len();
        leaf_bytes <= MAX_PAGE_LEAF_BYTES
    });
    Ok((excerpts, end))
}

/// Like [`visit_certificates`]. While signers can decide a verdict, it adds the testimony that is kept for a
/// neighbor of `ranges` and overlaps them. That can verify a reading of a void seal, which must not depend on the range.
pub fn visit_proofs(io: &SlotIo<'_>, ranges: &[SensorRange], mut visit: impl FnMut(Vec<Excerpt>)) {
    let ledger = io.store.ledger();
    if !ledger.needs_proofs() {
        return visit_certificates(io, ranges, visit);
    }
    let widen_range = |range: &SensorRange| {
        (ledger.get_series(range.sensor))
            .map_or(*range, |it| range.widen_to_testimony(it.sample_period_ms))
    };
    let is_overlapping = |leaf: SensorRange| {
        let own = &ranges[ranges.partition_point(|it| it.sensor < leaf.sensor)..];
        (own.iter().take_while(|it| it.sensor == leaf.sensor))
            .any(|it| it.from_ms < leaf.to_ms && leaf.from_ms < it.to_ms)
    };
    let widened = Vec::from_iter(ranges.iter().map(widen_range));
    visit_certificates(io, &widened, |mut excerpts| {
        excerpts.retain(|it| SensorRange::from_leaf(&it.leaf).is_some_and(is_overlapping));
        visit(excerpts)
    });
}

/// Calls `visit` with the needed excerpts of each testimony that certifies an unsealed reading in
/// `ranges`, which are ordered by sensor.
pub fn visit_certificates(
    SlotIo { context, store, .. }: &SlotIo<'_>,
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
        if let Some(series) = store.ledger().view_range(hull) {
            let list_numbers = |range: &_| series.list_evidence_numbers(*range, context.quorum());
            for number in ranges.iter().flat_map(list_numbers) {
                needed.entry(number).or_default().push(hull.sensor);
            }
            views.insert(hull.sensor, series);
        }
    }
    for (number, sensors) in needed {
        if let Some(bytes) = store.read_evidence(number)
            && let Some(LogRecord::Evidence(evidence)) = LogRecord::decode(&bytes)
            && let Some(scope) = store.get_signer_scope(context, &evidence)
        {
            let has_recorded_time = |leaf: LeafRef<'_>| {
                (views.get(&leaf.sensor()))
                    .is_some_and(|series| series.has_recorded_time(&leaf, &scope))
            };
            let mut excerpts = evidence.extract_excerpts(&sensors);
            excerpts.retain(|excerpt| LeafRef::parse(&excerpt.leaf).is_ok_and(has_recorded_time));
            visit(excerpts);
        }
    }
}

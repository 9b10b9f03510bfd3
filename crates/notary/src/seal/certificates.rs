//! A signer fetches from the proposer the certificates that testimony repair has not brought it.

use pastnet_evidence::Excerpt;
use pastnet_evidence::read::SensorRange;

use super::selection::MAX_REQUESTED_RANGES;
use crate::Result;
use crate::context::{Actions, Context};
use crate::read::{store_certificates, visit_certificates};
use crate::store::Store;

/// An answer covers about this much evidence.
const ANSWER_BUDGET_BYTES: usize = 32 << 10;
/// Hard limits of an answer, for testimony that a hostile signer has padded.
const MAX_ANSWER_LEAF_BYTES: usize = 8 << 20;
const MAX_ANSWER_EXCERPTS: usize = 4096;

/// Returns the testimony that certifies the readings in the first of `ranges`.
pub fn collect_certificates(
    context: &Context<'_>,
    store: &Store,
    actions: &mut Actions,
    ranges: &[SensorRange],
) -> Vec<Excerpt> {
    let (mut answered, mut budget_bytes) = (Vec::new(), ANSWER_BUDGET_BYTES);
    for range in ranges
        .iter()
        .take(MAX_REQUESTED_RANGES)
        .filter(|range| range.from_ms < range.to_ms)
    {
        let (to_ms, cost_bytes) = store.ledger.limit_range(*range, budget_bytes);
        answered.push(SensorRange { to_ms, ..*range });
        budget_bytes = budget_bytes.saturating_sub(cost_bytes);
        if budget_bytes == 0 {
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
    excerpts.truncate(MAX_ANSWER_EXCERPTS);
    let mut leaf_bytes = 0;
    excerpts.retain(|excerpt| {
        leaf_bytes += excerpt.leaf.len();
        leaf_bytes <= MAX_ANSWER_LEAF_BYTES
    });
    excerpts
}

/// Stores the certificates that `slot` sent. Returns true if one was new.
pub fn store_answer(
    context: &Context<'_>,
    store: &mut Store,
    actions: &mut Actions,
    slot: u8,
    excerpts: Vec<Excerpt>,
) -> Result<bool> {
    let sequence = store.log.sequence();
    if excerpts.len() > MAX_ANSWER_EXCERPTS || !store_certificates(context, store, excerpts)? {
        actions.report_invalid(slot);
    }
    Ok(store.log.sequence() > sequence)
}

//! Uncertified seals: the cell stores readings without a certificate as it stores the others.
//!
//! A signer cannot tell an acknowledged block from a forged one, so its signature asserts only that
//! the proposer kept within the limits below, and that the sensors marked with [`FORK_MARKER`] have
//! forked. Such a seal is no evidence for any verdict.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use pastnet_evidence::{LeafRef, UNCERTIFIED, is_valid_reading};
use pastnet_storage::{Segment, SegmentStore};

use super::selection::{Leaves, get_selection_delay_ms};
use crate::context::Context;
use crate::ledger::{FORK_MARKER, Ledger, encode_uncertified_leaves};
use crate::store::Store;

/// The canonical size of an uncertified seal. Each slot can get one signed per seal interval.
const MAX_SEAL_BYTES: usize = 64 << 10;
/// The timestamps of an uncertified seal lie in one aligned period of this many seal intervals.
const PERIOD_SEAL_INTERVALS: u64 = 4;
/// Bounds the files that a read opens, and keeps a listing of one timestamp within a message.
const MAX_SEALS_PER_PERIOD: usize = 128;
/// The full periods that one selection skips.
const MAX_SKIPPED_PERIODS: usize = 64;

/// Returns the period that contains `timestamp_ms`.
fn get_period(context: &Context<'_>, timestamp_ms: u64) -> Range<u64> {
    let length_ms = (context.parameters().seal_interval_ms)
        .saturating_mul(PERIOD_SEAL_INTERVALS)
        .max(1);
    let start_ms = timestamp_ms - timestamp_ms % length_ms;
    start_ms..start_ms.saturating_add(length_ms)
}

fn is_period_full(segments: &SegmentStore, period: &Range<u64>) -> io::Result<bool> {
    let ids = segments.list(period.start, period.end, None, usize::MAX)?;
    Ok(ids.iter().filter(|id| !id.is_signed).count() >= MAX_SEALS_PER_PERIOD)
}

/// Returns true if this notary has seen a fork of every sensor that `leaves` mark.
pub fn are_forks_known(ledger: &Ledger, leaves: &Leaves) -> bool {
    (leaves.iter().filter_map(|leaf| LeafRef::parse(leaf).ok())).all(|leaf| {
        leaf.iter().all(|(_, marker)| marker == UNCERTIFIED)
            || ledger
                .get_series(leaf.sensor())
                .is_some_and(|series| series.has_forked())
    })
}

/// Returns true if the uncertified `segment` with `leaves` is well-formed and within the limits.
pub fn is_acceptable(
    context: &Context<'_>,
    store: &Store,
    segment: &Segment,
    leaves: &Leaves,
) -> io::Result<bool> {
    let period = get_period(context, segment.id().first_ms);
    let is_valid = |leaf: LeafRef<'_>| {
        store.ledger().get_series(leaf.sensor()).is_some()
            && leaf.iter().all(|(reading, _)| is_valid_reading(reading))
    };
    Ok(period.contains(&segment.id().last_ms)
        && leaves.iter().map(Vec::len).sum::<usize>() <= MAX_SEAL_BYTES
        && leaves
            .iter()
            .all(|leaf| LeafRef::parse(leaf).is_ok_and(is_valid))
        && !is_period_full(store.segments(), &period)?)
}

/// Returns the leaves for an uncertified seal in the `epoch` that began at `start_ms`.
pub fn select_leaves(
    context: &Context<'_>,
    store: &Store,
    (epoch, start_ms): (u64, u64),
    marks_forks: bool,
) -> io::Result<Leaves> {
    let cutoff_ms = start_ms.saturating_sub(get_selection_delay_ms(context.parameters(), false));
    // A slot's first turns are `n` epochs apart.
    let rotation = epoch + epoch / context.membership.slot_count() as u64;
    let mut rows = store
        .ledger()
        .list_uncertified(cutoff_ms, context.now.wall_ms, rotation);
    let (mut full_periods, mut open_period) = (BTreeSet::new(), 0..0);
    for (_, row) in &rows {
        let period = get_period(context, row.timestamp_ms);
        if full_periods.len() == MAX_SKIPPED_PERIODS {
            break;
        }
        if !full_periods.contains(&period.start) && !is_period_full(store.segments(), &period)? {
            open_period = period;
            break;
        }
        full_periods.insert(period.start);
    }
    rows.retain(|(_, row)| open_period.contains(&row.timestamp_ms));
    let get_marker = |sensor| match store.ledger().get_series(sensor) {
        Some(series) if marks_forks && series.has_forked() => FORK_MARKER,
        _ => UNCERTIFIED,
    };
    loop {
        let leaves = encode_uncertified_leaves(rows.clone(), get_marker);
        match leaves.iter().map(Vec::len).sum::<usize>() {
            ..=MAX_SEAL_BYTES => return Ok(leaves),
            size_bytes => rows.truncate(rows.len() * MAX_SEAL_BYTES / size_bytes),
        }
    }
}

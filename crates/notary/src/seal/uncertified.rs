//! Uncertified seals: the cell stores readings without a certificate as it stores the others.
//!
//! A signer cannot tell an acknowledged block from a forged one, so its signature asserts only that
//! the proposer kept within the limits below, and that the sensors marked with [`FORK_MARKER`] have
//! forked. Such a seal is no evidence for any verdict.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{LeafRef, UNCERTIFIED, is_valid_reading};

use super::schedule::Schedule;
use super::selection::get_selection_delay_ms;
use crate::context::SlotIo;
use crate::ledger::{FORK_MARKER, Ledger, Series, encode_uncertified_leaves};

/// The canonical size of an uncertified seal. Each slot can get one signed per seal interval.
const MAX_SEAL_BYTES: usize = 64 << 10;
/// The timestamps of an uncertified seal lie in one aligned period of this many seal intervals.
const PERIOD_SEAL_INTERVALS: u64 = 4;
/// Bounds the files that a read opens, and keeps a listing of one timestamp within a message.
const MAX_SEALS_PER_PERIOD: usize = 128;
/// The full periods that one selection skips.
const MAX_SKIPPED_PERIODS: usize = 64;

/// Returns the period that contains `timestamp_ms`.
fn get_period(io: &SlotIo<'_>, timestamp_ms: u64) -> Range<u64> {
    let interval_ms = io.context.parameters().seal_interval_ms;
    let length_ms = interval_ms.saturating_mul(PERIOD_SEAL_INTERVALS).max(1);
    let start_ms = timestamp_ms - timestamp_ms % length_ms;
    start_ms..start_ms.saturating_add(length_ms)
}

fn is_period_full(io: &SlotIo<'_>, period: &Range<u64>) -> io::Result<bool> {
    let ids = (io.store.segments()).list(period.start, period.end, None, usize::MAX)?;
    Ok(ids.iter().filter(|id| !id.is_signed).count() >= MAX_SEALS_PER_PERIOD)
}

/// Returns true if this notary has seen a fork of every sensor that `leaves` mark.
pub fn are_forks_known(ledger: &Ledger, leaves: &[Vec<u8>]) -> bool {
    (leaves.iter().filter_map(|leaf| LeafRef::parse(leaf).ok())).all(|leaf| {
        leaf.iter().all(|(_, marker)| marker == UNCERTIFIED)
            || (ledger.get_series(leaf.sensor())).is_some_and(Series::has_forked)
    })
}

/// Returns true if the uncertified segment `id` with `leaves` is well-formed and within the limits.
pub fn is_acceptable(io: &SlotIo<'_>, id: &SegmentId, leaves: &[Vec<u8>]) -> io::Result<bool> {
    let period = get_period(io, id.first_ms);
    let is_valid = |leaf: LeafRef<'_>| {
        io.store.ledger().get_series(leaf.sensor()).is_some()
            && leaf.iter().all(|(reading, _)| is_valid_reading(reading))
    };
    Ok(period.contains(&id.last_ms)
        && leaves.iter().map(Vec::len).sum::<usize>() <= MAX_SEAL_BYTES
        && (leaves.iter()).all(|leaf| LeafRef::parse(leaf).is_ok_and(is_valid))
        && !is_period_full(io, &period)?)
}

/// Returns the leaves for an uncertified seal in the present epoch.
pub fn select_leaves(
    io: &SlotIo<'_>,
    schedule: &Schedule,
    marks_forks: bool,
) -> io::Result<Vec<Vec<u8>>> {
    let (ledger, wall_ms) = (io.store.ledger(), io.context.now.wall_ms);
    let delay_ms = get_selection_delay_ms(io.context.parameters(), false);
    let cutoff_ms = (schedule.get_epoch_start_ms(wall_ms)).saturating_sub(delay_ms);
    // A slot's first turns are `n` epochs apart.
    let epoch = schedule.get_epoch(wall_ms);
    let rotation = epoch + epoch / io.context.membership.slot_count() as u64;
    let mut rows = ledger.list_uncertified(cutoff_ms, wall_ms, rotation);
    let (mut seen_periods, mut open_period) = (BTreeSet::new(), 0..0);
    let periods = rows.iter().map(|(_, row)| get_period(io, row.timestamp_ms));
    for period in
        (periods.filter(|period| seen_periods.insert(period.start))).take(MAX_SKIPPED_PERIODS)
    {
        if !is_period_full(io, &period)? {
            open_period = period;
            break;
        }
    }
    rows.retain(|(_, row)| open_period.contains(&row.timestamp_ms));
    let get_marker = |sensor| match ledger.get_series(sensor) {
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

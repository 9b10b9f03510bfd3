//! Drops certificates that a stored seal has made redundant since the seal was applied.
//!
//! A certificate outlives a seal only if it is the earlier of the two. It can lose that status
//! when a replacement or a declaration voids a signature, and a write-back can add a later one while
//! a segment is damaged. Peers that hold the seal refuse every proposal with such a reading.

use pastnet_evidence::{LeafRef, LeafWriter};
use pastnet_protocol::{Quorum, ReadingRef};

use crate::Result;
use crate::context::{Actions, Context};
use crate::ledger::Series;
use crate::store::{Store, checkpoint, seals};

/// The decoding budget of one pass: about ten full segments.
const SCAN_BUDGET_BYTES: usize = 64 << 20;

/// Applies the stored seals again to the certified readings at closed indices. Readings whose
/// segments are unreadable remain until the next call.
pub(super) fn prune_redundant_certificates(
    context: &Context<'_>,
    store: &mut Store,
    actions: &mut Actions,
) -> Result<()> {
    let leaves = find_sealed_copies(store);
    let certified_count = store.ledger().certified_count();
    seals::apply_leaves(context, store, true, &leaves);
    if store.ledger().certified_count() < certified_count {
        checkpoint::prune(context, store, actions)?;
    }
    Ok(())
}

/// Returns leaves of the stored seals, reduced to the readings that are also certified in the ledger.
fn find_sealed_copies(store: &Store) -> Vec<Vec<u8>> {
    let mut copies = Vec::new();
    let Ok(mut scan) = store.segments().begin_scan(SCAN_BUDGET_BYTES) else {
        return copies;
    };
    for series in store.ledger().list_series() {
        let Some(certified) = encode_closed_certificates(series, store.ledger().rules().quorum)
        else {
            continue;
        };
        let readings: Vec<ReadingRef<'_>> = LeafRef::parse(&certified)
            .into_iter()
            .flat_map(|leaf| leaf.iter().map(|(reading, _)| reading))
            .collect();
        let timestamps = readings.iter().map(|reading| reading.timestamp_ms);
        let from_ms = timestamps.clone().min().unwrap_or(0);
        let to_ms = timestamps.max().map_or(0, |last_ms| last_ms + 1);
        let page = scan.find_leaves(series.sensor(), from_ms, to_ms);
        for leaf in page.unwrap_or_default().sealed {
            let mut copy = LeafWriter::new(series.sensor());
            LeafRef::parse(&leaf.bytes)
                .into_iter()
                .flat_map(|leaf| leaf.iter())
                .filter(|(reading, _)| readings.binary_search(reading).is_ok())
                .for_each(|(reading, sealed_s)| copy.push(reading, sealed_s));
            copies.extend((!copy.is_empty()).then(|| copy.finish()));
        }
        if scan.is_exhausted() {
            break;
        }
    }
    copies
}

/// Returns a leaf of the certified readings of `series` at closed indices, unless there is none.
fn encode_closed_certificates(series: &Series, quorum: Quorum) -> Option<Vec<u8>> {
    // This check avoids unpacking the rows of a series in the usual case.
    series
        .may_have_closed_certificates(quorum)
        .then(|| series.view_all_rows())?
        .encode_leaf(|row| {
            row.get_certified_time(quorum)
                .filter(|_| series.is_closed(row.index))
        })
}

//! Checks a signed summary once for all of its sensors. It names every record of theirs, which are thousands
//! in an old cell, so checking those for each sensor would cost the square of the cell's size.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use anyhow::{Result, ensure};
use pastnet_evidence::read::{SensorRange, SummaryExcerpt};
use pastnet_evidence::{Hash, Registry, SignatureVerifier, SlotId, SlotListing};
use pastnet_protocol::StationId;

use crate::page_check::check_summaries;

/// A summary's station, nonce, as-of time, number of entries and root.
type SummaryId = (StationId, [u8; 16], u64, u32, Hash);

/// For each list of summaries that is valid under one registry, their slots, stations and as-of times.
#[derive(Default)]
pub struct SummaryCache(HashMap<Vec<SummaryId>, Vec<(SlotId, StationId, u64)>>);

impl SummaryCache {
    /// Like [`check_summaries`], for `summaries` that lack their `record_ids`.
    pub fn check_summaries<'a>(
        &mut self,
        (registry, verifier): (&Registry, &mut SignatureVerifier),
        range: SensorRange,
        (summaries, record_ids): (&'a mut [SummaryExcerpt], &[Arc<[Hash]>]),
    ) -> Result<Vec<SlotListing<'a>>> {
        let identify_summary = |it: &SummaryExcerpt| {
            ensure!(
                it.range.covers(&range),
                "a summary does not cover the page's range"
            );
            let root = it.compute_root()?;
            Ok((
                it.signature.station,
                it.nonce,
                it.as_of_ms,
                it.leaf_count,
                root,
            ))
        };
        let ids = summaries.iter().map(identify_summary);
        let signers = match self.0.entry(ids.collect::<Result<_>>()?) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                for (summary, ids) in summaries.iter_mut().zip(record_ids) {
                    summary.record_ids = ids.to_vec();
                }
                let listings = check_summaries(registry, verifier, range, summaries)?;
                let signers = listings.iter().map(|it| (it.slot, it.station, it.as_of_ms));
                entry.insert(signers.collect())
            }
        };
        let create_listing =
            |(&(slot, station, as_of_ms), it): (&_, &'a SummaryExcerpt)| SlotListing {
                slot,
                station,
                as_of_ms,
                listing: &it.listing,
            };
        Ok((signers.iter().zip(&*summaries).map(create_listing)).collect())
    }
}

//! Summaries of months, which take many requests, because acks wait while segments are decoded.
//!
//! Only the hashes of immutable leaves outlive a request. The last request lists the segments and the
//! ledger again, so the summary is of that moment.

use std::collections::BTreeMap;
use std::io;

use pastnet_evidence::read::{
    ListedLeaf, MAX_SEALED_SUMMARY_LEAVES, MAX_SEALED_SUMMARY_SENSORS, Refusal, Response,
    SealedEntries, SealedSummary, SealedSummaryBody, SealedSummaryQuery, SegmentId, SensorRange,
};
use pastnet_evidence::{Hash, list_leaf_entries};
use pastnet_protocol::SensorId;

use super::SUMMARY_BUDGET_BYTES;
use crate::context::SlotIo;
use crate::notary::refuse_request;

const MAX_SCAN_COUNT: usize = 2;
/// A scan is dropped after this time without a request.
const IDLE_TIMEOUT_MS: u64 = 60_000;
/// The budget charged for opening a segment, and for each of its leaves besides their bytes.
const SEGMENT_COST_BYTES: usize = 8192;
const LEAF_COST_BYTES: usize = 128;

/// One query's progress.
struct Scan {
    query: SealedSummaryQuery,
    requested_ms: u64,
    /// For each segment that was read, the queried sensors' leaves that overlap the range, ascending.
    leaf_hashes: BTreeMap<SegmentId, Vec<(SensorId, ListedLeaf)>>,
}

/// The unfinished queries of all readers.
#[derive(Default)]
pub struct SealedSummaryScans(Vec<Scan>);

impl SealedSummaryScans {
    /// Frees the scans whose readers have gone.
    pub fn remove_idle_scans(&mut self, now_ms: u64) {
        (self.0).retain(|scan| now_ms < scan.requested_ms + IDLE_TIMEOUT_MS);
    }

    pub fn handle_query(
        &mut self,
        io: &SlotIo<'_>,
        query: SealedSummaryQuery,
    ) -> io::Result<Response> {
        let ranges = &query.selection.sensors;
        let is_uniform = |first: &&SensorRange| {
            (ranges.iter()).all(|it| (it.from_ms, it.to_ms) == (first.from_ms, first.to_ms))
        };
        let (Some(&first), ..=MAX_SEALED_SUMMARY_SENSORS) =
            (ranges.first().filter(is_uniform), ranges.len())
        else {
            return Ok(refuse_request(format!(
                "expected 1 to {MAX_SEALED_SUMMARY_SENSORS} sensors with equal ranges"
            )));
        };
        if first.from_ms < io.store.get_horizon_ms() {
            return Ok(Response::Refused(Refusal::CatchingUp));
        }
        let max_count = MAX_SEALED_SUMMARY_LEAVES / ranges.len();
        let ids = (io.store.segments()).list(first.from_ms, first.to_ms, None, max_count + 1)?;
        if ids.len() > max_count {
            return Ok(refuse_request(format!(
                "the range has over {max_count} segments"
            )));
        }
        let requested_ms = io.context.now.monotonic_ms;
        let leaf_hashes = match self.0.iter().position(|scan| scan.query == query) {
            Some(index) => self.0.swap_remove(index).leaf_hashes,
            None if self.0.len() < MAX_SCAN_COUNT => BTreeMap::new(),
            None => return Ok(Response::Refused(Refusal::Overloaded)),
        };
        let mut scan = Scan {
            query,
            requested_ms,
            leaf_hashes,
        };
        if scan.read_segments(io, &ids)? {
            return Ok(Response::SealedSummary(Some(
                scan.sign_summary(io, &ids).into(),
            )));
        }
        self.0.push(scan);
        Ok(Response::SealedSummary(None))
    }
}

impl Scan {
    /// Reads further ones of `ids` within one request's budget. Returns whether all have been read.
    fn read_segments(&mut self, io: &SlotIo<'_>, ids: &[SegmentId]) -> io::Result<bool> {
        let ranges = &self.query.selection.sensors;
        let sensors = Vec::from_iter(ranges.iter().map(|range| range.sensor));
        let (range_ms, mut cost_bytes) = (ranges[0].from_ms..ranges[0].to_ms, 0);
        for id in ids {
            if self.leaf_hashes.contains_key(id) {
                continue;
            } else if cost_bytes >= SUMMARY_BUDGET_BYTES {
                return Ok(false);
            }
            let leaves = (io.store.segments()).read_segment(id, |it| it.read_leaves(&sensors))?;
            cost_bytes += SEGMENT_COST_BYTES;
            let mut hashes = Vec::with_capacity(leaves.len());
            for leaf in leaves {
                cost_bytes += LEAF_COST_BYTES + leaf.bytes.len();
                let listed = ListedLeaf::new(&range_ms, (leaf.first_ms, leaf.last_ms), &leaf.bytes);
                hashes.extend(listed.map(|listed| (leaf.sensor, listed)));
            }
            self.leaf_hashes.insert(*id, hashes);
        }
        Ok(true)
    }

    /// Returns the root of the entries of `range`, unless the slot holds a reading of it outside the signed seals.
    fn hash_entries(
        &self,
        io: &SlotIo<'_>,
        ids: &[SegmentId],
        range: SensorRange,
    ) -> Option<(SensorId, Hash)> {
        let mut sealed = Vec::new();
        for id in ids {
            let hashes = &self.leaf_hashes[id];
            if let Ok(index) = hashes.binary_search_by_key(&range.sensor, |(sensor, _)| *sensor) {
                sealed.push(id.is_signed.then_some(hashes[index].1)?);
            }
        }
        let unsealed = io.list_unsealed(range, &[]);
        (list_leaf_entries(&unsealed).next().is_none())
            .then(|| SealedEntries::new(range.sensor, &(range.from_ms..range.to_ms), &sealed))
            .map(|entries| (range.sensor, entries.root()))
    }

    fn sign_summary(&self, io: &SlotIo<'_>, ids: &[SegmentId]) -> SealedSummary {
        let (selection, registry) = (&self.query.selection, io.context.registry);
        let ranges = selection.sensors.iter();
        let sensor_roots =
            Vec::from_iter(ranges.filter_map(|range| self.hash_entries(io, ids, *range)));
        let sensors = Vec::from_iter(sensor_roots.iter().map(|(sensor, _)| *sensor));
        let body = SealedSummaryBody {
            nonce: self.query.nonce,
            range_ms: selection.sensors[0].from_ms..selection.sensors[0].to_ms,
            as_of_ms: io.context.get_as_of_ms(),
            record_ids: registry.list_relevant_record_ids(selection.cell, &sensors),
            sensor_roots,
        };
        let signature = (io.context.signer).sign(&body.digest(&registry.fingerprint()));
        SealedSummary { body, signature }
    }
}

//! Finds the archived segments that a station lacks, and hands them over.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use pastnet_evidence::read::{
    MAX_DIGEST_RANGES, Request, Response, SegmentId, compute_segment_digest,
};
use pastnet_protocol::{CellId, StationId};

use crate::{Client, ClientError};

/// The segments under one digest. A station lists the directories of about 4,000 for one request.
const RANGE_SEGMENTS: usize = 256;
const CONCURRENT_COMPARISONS: usize = 4;

/// What a station did with a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentDelivery {
    /// It had an intact copy, so the file was not sent.
    Held,
    Stored,
    /// The file is invalid, or the station is not a member of the cell.
    Refused,
}

impl Client {
    /// Returns the parts of the ascending `ids` whose digests differ at `station`. It has an intact copy
    /// of every other one.
    pub async fn list_differing_segments(
        &self,
        station: StationId,
        cell: CellId,
        ids: &[SegmentId],
    ) -> Result<Vec<SegmentId>, ClientError> {
        let mut bounds_ms =
            Vec::from_iter(ids.iter().step_by(RANGE_SEGMENTS).map(|id| id.first_ms));
        bounds_ms.dedup();
        bounds_ms.extend(ids.last().map(|id| id.first_ms.saturating_add(1)));
        let ranges_ms = Vec::from_iter(bounds_ms.windows(2).map(|pair| pair[0]..pair[1]));
        let compare_ranges = async |ranges_ms: &[Range<u64>]| {
            let request = Request::DigestSegments {
                cell,
                ranges_ms: ranges_ms.to_vec(),
            };
            let digests = match self.request(station, &request).await? {
                Response::SegmentDigests(digests) => digests,
                _ => Vec::new(),
            };
            let count_before = |time_ms| ids.partition_point(|id| id.first_ms < time_ms);
            let mut differing_ids = Vec::new();
            for (index, range_ms) in ranges_ms.iter().enumerate() {
                if digests.get(index) != Some(&compute_segment_digest(ids, range_ms)) {
                    differing_ids
                        .extend(&ids[count_before(range_ms.start)..count_before(range_ms.end)]);
                }
            }
            Ok(differing_ids)
        };
        let comparisons = stream::iter(ranges_ms.chunks(MAX_DIGEST_RANGES)).map(compare_ranges);
        let mut differing_ids: Vec<_> = comparisons
            .buffered(CONCURRENT_COMPARISONS)
            .try_concat()
            .await?;
        // No range can end after the greatest timestamp.
        differing_ids.extend(&ids[ids.partition_point(|id| id.first_ms < u64::MAX)..]);
        Ok(differing_ids)
    }

    /// Sends the file `bytes` of the segment `id` to `station` if it has no intact copy. With empty
    /// `bytes` it only asks.
    pub async fn put_segment(
        &self,
        station: StationId,
        cell: CellId,
        id: SegmentId,
        bytes: &[u8],
    ) -> Result<SegmentDelivery, ClientError> {
        let is_stored = async |bytes| {
            let request = Request::PutSegment { cell, id, bytes };
            Ok(self.request(station, &request).await? == Response::Stored)
        };
        Ok(if is_stored(Vec::new()).await? {
            SegmentDelivery::Held
        } else if !bytes.is_empty() && is_stored(bytes.to_vec()).await? {
            SegmentDelivery::Stored
        } else {
            SegmentDelivery::Refused
        })
    }
}

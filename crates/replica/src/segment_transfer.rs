//! Lists and downloads one station's segments, within limits and unchecked.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use pastnet_client::Client;
use pastnet_evidence::read::{Request, Response, SegmentId};
use pastnet_protocol::{CellId, StationId};
use pastnet_storage::MAX_SEGMENT_BYTES;

/// The most ids in one page of an honest station's list.
const MAX_PAGE_IDS: usize = 4096;
/// 30 years of hourly seals.
const MAX_LIST_PAGES: usize = 64;

pub async fn list_station_segments(
    client: &Client,
    station: StationId,
    cell: CellId,
    Range {
        start: mut from_ms,
        end: to_ms,
    }: Range<u64>,
) -> Result<BTreeSet<SegmentId>> {
    let mut ids = BTreeSet::new();
    for _ in 0..MAX_LIST_PAGES {
        let request = Request::ListSegments {
            cell,
            from_ms,
            to_ms,
        };
        let Response::Segments { segments, has_more } = client.request(station, &request).await?
        else {
            bail!("the station refused to list its segments");
        };
        from_ms = segments.last().map_or(from_ms, |id| id.first_ms);
        ids.extend(segments);
        ensure!(
            ids.len() <= MAX_LIST_PAGES * MAX_PAGE_IDS,
            "the station lists too many segments"
        );
        if !has_more {
            return Ok(ids);
        }
    }
    bail!("the station's list has more than {MAX_LIST_PAGES} pages")
}

pub async fn download_segment_file(
    client: &Client,
    station: StationId,
    cell: CellId,
    id: SegmentId,
) -> Result<Vec<u8>> {
    let mut file = Vec::new();
    loop {
        let request = Request::GetSegment {
            cell,
            id,
            offset: file.len() as u64,
        };
        let Response::SegmentChunk { bytes, size_bytes } =
            client.request(station, &request).await?
        else {
            bail!("the station refused");
        };
        ensure!(
            !bytes.is_empty() && size_bytes <= MAX_SEGMENT_BYTES as u64,
            "the chunk is empty or the segment is too large"
        );
        file.extend(bytes);
        if file.len() as u64 >= size_bytes {
            return Ok(file);
        }
    }
}

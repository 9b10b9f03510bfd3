//! The directory and file names of segments, which are the store's index.

use pastnet_evidence::read::SegmentId;
use serde::{Deserialize, Serialize};

/// A time bucket is 2^30 ms, or 12.4 days.
const BUCKET_BITS: u32 = 30;

/// The extension of an uncertified seal.
const UNCERTIFIED_EXTENSION: &str = "v2.unsigned";
/// The extension of a version 1 segment of uncertified readings, which has no signatures.
pub(super) const LEGACY_EXTENSION: &str = ".unsigned";

/// Follows the name of a segment in the name of its catalog entry.
pub(super) const CATALOG_EXTENSION: &str = ".entry";

/// The segments whose lowest and highest timestamps fall in one pair of time buckets. Each
/// partition is a directory.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Partition {
    pub(super) first_bucket: u64,
    last_bucket: u64,
}

impl Partition {
    /// Returns the partition that holds `id`.
    pub fn from_id(id: &SegmentId) -> Self {
        Self {
            first_bucket: id.first_ms >> BUCKET_BITS,
            last_bucket: id.last_ms >> BUCKET_BITS,
        }
    }

    /// Returns whether the partition can hold a timestamp in `from_ms..to_ms`.
    pub fn overlaps(&self, from_ms: u64, to_ms: u64) -> bool {
        from_ms < to_ms
            && self.first_bucket <= (to_ms - 1) >> BUCKET_BITS
            && self.last_bucket >= from_ms >> BUCKET_BITS
    }

    /// Returns whether `span_ms` has every timestamp that the partition can hold.
    pub(super) fn is_within(&self, span_ms: &std::ops::Range<u64>) -> bool {
        span_ms.start.div_ceil(1 << BUCKET_BITS) <= self.first_bucket
            && self.last_bucket < span_ms.end >> BUCKET_BITS
    }

    /// Returns the name of the partition's directory.
    pub fn format_name(&self) -> String {
        format!("{}-{}", self.first_bucket, self.last_bucket)
    }

    pub(super) fn parse_name(name: &str) -> Option<Self> {
        let (first, last) = name.split_once('-')?;
        Some(Self {
            first_bucket: first.parse().ok()?,
            last_bucket: last.parse().ok()?,
        })
    }
}

/// Returns the partition and file name of `id`.
pub(super) fn format_path(id: &SegmentId) -> String {
    let extension = if id.is_signed {
        "seal"
    } else {
        UNCERTIFIED_EXTENSION
    };
    format!(
        "{}/{}-{}-{}.{extension}",
        Partition::from_id(id).format_name(),
        id.first_ms,
        id.last_ms,
        hex::encode(id.root)
    )
}

/// Parses the name of a segment or of its catalog entry.
pub(super) fn parse_file_name(name: &str) -> Option<SegmentId> {
    let name = name.strip_suffix(CATALOG_EXTENSION).unwrap_or(name);
    let (stem, extension) = name.split_once('.')?;
    let is_signed = match extension {
        "seal" => true,
        UNCERTIFIED_EXTENSION => false,
        _ => return None,
    };
    let mut fields = stem.splitn(3, '-');
    let (first_ms, last_ms) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
    let mut root = [0; 32];
    hex::decode_to_slice(fields.next()?, &mut root).ok()?;
    Some(SegmentId {
        first_ms,
        last_ms,
        root,
        is_signed,
    })
}

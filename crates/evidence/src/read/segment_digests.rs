//! Digests by which a reader finds that a station holds the same segments as an archive.

use std::ops::Range;

use super::SegmentId;
use crate::encoding::encode_value;
use crate::hash_leaf;

/// The most ranges in one [`super::Request::DigestSegments`].
pub const MAX_DIGEST_RANGES: usize = 16;
/// The segments that a station hashes for one such request. The ranges after them get wrong digests.
pub const MAX_DIGESTED_SEGMENTS: usize = 16_384;

pub type SegmentDigest = [u8; 16];

/// Returns the digest of those of the ascending `ids` whose first timestamp is in `range_ms`.
pub fn compute_segment_digest(ids: &[SegmentId], range_ms: &Range<u64>) -> SegmentDigest {
    let ids = &ids[..ids.partition_point(|id| id.first_ms < range_ms.end)];
    let ids = &ids[ids.partition_point(|id| id.first_ms < range_ms.start)..];
    let hash = hash_leaf(&encode_value(&ids));
    std::array::from_fn(|index| hash[index])
}

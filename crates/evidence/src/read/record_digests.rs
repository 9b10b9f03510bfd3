//! Lets a new session skip the record ids that the follower has already.
//!
//! The ids are divided into buckets by their first byte. The first poll has a digest of each of the
//! follower's buckets, and the station sends only the ids of those that differ from its own.

use crate::hash::hash_parts;
use crate::{Hash, Registry, Scope};
use pastnet_protocol::CellId;

/// Fewer ids cost less than their digests save.
const MIN_ID_COUNT: usize = 64;
const MAX_BUCKET_COUNT: usize = 256;

pub type BucketDigest = [u8; 16];

/// The ids of the records that a session of one cell names, ascending in each bucket.
#[derive(Default)]
pub struct RecordBuckets(Vec<Vec<Hash>>);

/// Returns the ids of the records that a session of `cell` names.
pub fn list_session_record_ids(registry: &Registry, cell: CellId) -> Vec<Hash> {
    let scopes = [Scope::Global, Scope::Cell(cell)].into_iter();
    Vec::from_iter(scopes.flat_map(|scope| registry.list_record_ids(scope)))
}

impl RecordBuckets {
    /// Divides `ids` into `bucket_count` buckets, or else into as many as make digests and ids cheapest.
    pub fn new(mut ids: Vec<Hash>, bucket_count: Option<usize>) -> Self {
        let best_count = usize::from(ids.len() >= MIN_ID_COUNT) * 2 * ids.len().isqrt();
        let mut buckets =
            vec![Vec::new(); bucket_count.unwrap_or(best_count).min(MAX_BUCKET_COUNT)];
        if !buckets.is_empty() {
            ids.sort_unstable();
            let count = buckets.len();
            (ids.into_iter()).for_each(|id| buckets[usize::from(id[0]) * count / 256].push(id));
        }
        Self(buckets)
    }

    pub fn list_digests(&self) -> Vec<BucketDigest> {
        let digest_bucket = |ids: &Vec<Hash>| {
            let digest = hash_parts(&[b"pastnet/record-bucket/v1", ids.as_flattened()]);
            std::array::from_fn(|index| digest[index])
        };
        self.0.iter().map(digest_bucket).collect()
    }

    /// Returns the indices of the buckets whose digest is that in `digests`.
    pub fn find_shared_buckets(&self, digests: &[BucketDigest]) -> Vec<u8> {
        let pairs = (0..=u8::MAX).zip(self.list_digests().into_iter().zip(digests));
        Vec::from_iter(pairs.filter_map(|(index, (own, other))| (own == *other).then_some(index)))
    }

    /// Returns the ids in the buckets `indices`, each once.
    pub fn list_ids(&self, indices: &[u8]) -> Vec<Hash> {
        let selected = ((0..=u8::MAX).zip(&self.0)).filter(|(index, _)| indices.contains(index));
        Vec::from_iter(selected.flat_map(|(_, ids)| ids).copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_new_records_among_12_000_cost_under_10_kb() {
        let create_id = |number: u32| hash_parts(&[&number.to_be_bytes()]);
        let follower = RecordBuckets::new((0..12_000).map(create_id).collect(), None);
        let digests = follower.list_digests();
        let station = RecordBuckets::new((0..12_002).map(create_id).collect(), Some(digests.len()));
        let shared = station.find_shared_buckets(&digests);
        let ids = station.list_ids(&shared);
        assert_eq!(follower.list_ids(&shared), ids);
        assert!(!ids.contains(&create_id(12_000)) && !ids.contains(&create_id(12_001)));
        assert!(16 * digests.len() + shared.len() + 32 * (12_002 - ids.len()) < 10_000);
    }
}

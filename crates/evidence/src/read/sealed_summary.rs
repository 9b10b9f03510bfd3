//! A summary of a month of sealed readings, in a form that omits what its reader can recompute.
//!
//! It has [`PART_COUNT`] entries for each sensor: one for the whole range and one for each day. A proof of a
//! few days therefore needs, and discloses, only their leaves.

use std::ops::Range;

use pastnet_protocol::SensorId;
use serde::{Deserialize, Serialize};

use super::summary::hash_summary;
use super::{Listing, SensorRange, SummaryExcerpt};
use crate::{Hash, MerkleTree, RootFingerprint, Signature};

/// The most sensors of one [`SealedSummaryQuery`].
pub const MAX_SEALED_SUMMARY_SENSORS: usize = 64;
/// The limit for a query's sensors times the segments that overlap its range. A station keeps a hash of each.
pub const MAX_SEALED_SUMMARY_LEAVES: usize = 3 << 14;
/// A power of two, so that a sensor's entries are a subtree.
const PART_COUNT: usize = 32;
const DAY_MS: u64 = 86_400_000;

/// Asks for a [`SealedSummary`]. Each request does a bounded part of the work, so the reader repeats it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedSummaryQuery {
    pub nonce: [u8; 16],
    /// Its ranges are all equal.
    #[serde(with = "super::wire::selection")]
    pub selection: super::Selection,
}

/// The signed content of a [`SealedSummary`]. It has the digest of an ordinary summary, and covers those of
/// the queried sensors whose readings in the range are all in signed seals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedSummaryBody {
    pub nonce: [u8; 16],
    pub range_ms: Range<u64>,
    pub as_of_ms: u64,
    pub record_ids: Vec<Hash>,
    /// Each such sensor, ascending, with [`SealedEntries::root`].
    pub sensor_roots: Vec<(SensorId, Hash)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedSummary {
    pub body: SealedSummaryBody,
    pub signature: Signature,
}

/// Returns the range of a sensor's entry `part_index`: 0 is all of `range_ms`, 2 to 31 are its last 30 days,
/// and 1 is what precedes those. It can be empty.
fn get_part_range_ms(range_ms: &Range<u64>, part_index: usize) -> Range<u64> {
    let get_end_ms = |index: usize| {
        let following_ms = (PART_COUNT - 1 - index) as u64 * DAY_MS;
        range_ms
            .end
            .saturating_sub(following_ms)
            .max(range_ms.start)
    };
    match part_index {
        0 => range_ms.clone(),
        1 => range_ms.start..get_end_ms(1),
        _ => get_end_ms(part_index - 1)..get_end_ms(part_index),
    }
}

/// A sealed leaf as a summary of some range lists it.
#[derive(Clone, Copy, Debug)]
pub struct ListedLeaf {
    /// A bit for each entry that lists it.
    part_bits: u32,
    hash: Hash,
}

impl ListedLeaf {
    /// Returns `None` unless `leaf`, whose lowest and highest timestamp are given, overlaps `range_ms`.
    pub fn new(
        range_ms: &Range<u64>,
        (first_ms, last_ms): (u64, u64),
        leaf: &[u8],
    ) -> Option<Self> {
        let get_bit = |index| {
            let part_ms = get_part_range_ms(range_ms, index);
            u32::from(first_ms.max(part_ms.start) < last_ms.saturating_add(1).min(part_ms.end))
                << index
        };
        let part_bits = (0..PART_COUNT).map(get_bit).sum();
        (part_bits != 0).then(|| Self {
            part_bits,
            hash: crate::hash_leaf(leaf),
        })
    }
}

fn create_entry(
    sensor: SensorId,
    part_ms: Range<u64>,
    sealed: Vec<Hash>,
) -> (SensorRange, Listing) {
    let listing = Listing {
        sealed,
        ..Listing::new_empty(sensor)
    };
    (
        SensorRange::new(sensor, part_ms.start, part_ms.end),
        listing,
    )
}

/// The leaf hashes of one sensor's entries in a [`SealedSummary`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedEntries {
    pub sensor: SensorId,
    hashes: [Hash; PART_COUNT],
}

impl SealedEntries {
    /// `leaves` are in the order of their [`super::SegmentId`]s.
    pub fn new(sensor: SensorId, range_ms: &Range<u64>, leaves: &[ListedLeaf]) -> Self {
        let hash_entry = |index: usize| {
            let listed = leaves
                .iter()
                .filter(|leaf| leaf.part_bits >> index & 1 == 1);
            let sealed = listed.map(|leaf| leaf.hash).collect();
            let (range, listing) = create_entry(sensor, get_part_range_ms(range_ms, index), sealed);
            listing.hash_entry(&range)
        };
        Self {
            sensor,
            hashes: std::array::from_fn(hash_entry),
        }
    }

    fn build_tree(&self) -> MerkleTree {
        MerkleTree::from_leaf_hashes(self.hashes.to_vec())
    }

    pub fn root(&self) -> Hash {
        self.build_tree().root()
    }
}

/// Returns the range of the entry for the day with `time_ms`, in a summary of `range_ms`.
pub fn find_day_range_ms(range_ms: &Range<u64>, time_ms: u64) -> Option<Range<u64>> {
    let mut days_ms = (1..PART_COUNT).map(|index| get_part_range_ms(range_ms, index));
    days_ms.find(|day_ms| day_ms.contains(&time_ms))
}

impl SealedSummaryBody {
    fn build_tree(&self) -> MerkleTree {
        MerkleTree::from_leaf_hashes(self.sensor_roots.iter().map(|(_, root)| *root).collect())
    }

    fn count_entries(&self) -> u32 {
        (self.sensor_roots.len() * PART_COUNT) as u32
    }

    /// Returns the digest that the station signs.
    pub fn digest(&self, fingerprint: &RootFingerprint) -> Hash {
        let header = (&self.nonce, self.as_of_ms, self.record_ids.as_slice());
        hash_summary(
            fingerprint,
            header,
            self.count_entries(),
            &self.build_tree().root(),
        )
    }

    /// Returns the index in `sensor_roots` of `entries`, if the summary has them.
    pub fn find_entries(&self, entries: &SealedEntries) -> Option<usize> {
        let expected = (entries.sensor, entries.root());
        self.sensor_roots.iter().position(|it| *it == expected)
    }
}

impl SealedSummary {
    /// Returns the entry of `part_ms`, if the summary has `entries` and that one lists exactly `sealed`.
    pub fn extract_excerpt(
        &self,
        entries: &SealedEntries,
        part_ms: Range<u64>,
        sealed: &[Hash],
    ) -> Option<SummaryExcerpt> {
        let (body, (range, listing)) = (
            &self.body,
            create_entry(entries.sensor, part_ms, sealed.to_vec()),
        );
        let hash = listing.hash_entry(&range);
        let part_index = entries.hashes.iter().position(|other| *other == hash)?;
        let index = body.find_entries(entries)?;
        Some(SummaryExcerpt {
            nonce: body.nonce,
            as_of_ms: body.as_of_ms,
            record_ids: body.record_ids.clone(),
            range,
            listing,
            leaf_count: body.count_entries(),
            leaf_index: (index * PART_COUNT + part_index) as u32,
            proof: [
                entries.build_tree().prove(part_index),
                body.build_tree().prove(index),
            ]
            .concat(),
            signature: self.signature.clone(),
        })
    }
}

/// Asks for the signatures of a station's copy of a seal, apart from those of the slots `held_slots`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignatureQuery {
    pub id: super::SegmentId,
    /// The bits of a [`crate::SlotSet`].
    pub held_slots: u16,
}

/// The most [`SignatureQuery`]s of one request.
pub const MAX_SIGNATURE_QUERIES: usize = 128;

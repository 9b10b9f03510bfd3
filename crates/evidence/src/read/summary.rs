//! A station's signed list of what it holds. The signature covers a Merkle root over the
//! sensors, so that an exhibit can carry one sensor's part without the others' values.

use pastnet_protocol::{Payload, SensorId, StationId};
use serde::{Deserialize, Serialize};

use super::{Cursor, Selection, SensorRange};
use crate::hash::hash_parts;
use crate::{
    Error, Hash, LeafRef, LeafWriter, MerkleTree, Registry, Result, RootFingerprint, Signature,
    SignatureVerifier, compute_proof_root, list_leaf_entries,
};

/// The `received_s` with which a station lists an uncertified reading once its own witness has been
/// valid for two incompatible readings of the sensor.
pub const FORKED: u32 = u32::MAX;

/// Returns whether the `received_s` of a listed reading is a time, as opposed to a marker.
#[inline]
pub fn is_listed_time(listed_s: u32) -> bool {
    crate::is_certified(listed_s) && listed_s != FORKED
}

/// Returns a leaf of the readings in `range` of all `leaves`, each with its earliest time or else a marker.
pub fn merge_listed_leaves(range: SensorRange, leaves: [&[u8]; 2]) -> Vec<u8> {
    let entries = leaves.into_iter().flat_map(list_leaf_entries);
    let mut entries =
        Vec::from_iter(entries.filter(|(reading, _)| range.contains(reading.timestamp_ms)));
    entries.sort_by_key(|&(reading, listed_s)| (reading, !is_listed_time(listed_s), listed_s));
    entries.dedup_by_key(|(reading, _)| *reading);
    crate::encode_leaf_entries(range.sensor, entries)
}

/// What a station holds of one sensor in one time range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// A leaf of the readings held outside seals. Each `received_s` is that of the reading's
    /// certificate, [`crate::UNCERTIFIED`], [`crate::WITNESS_MISMATCH`] or [`FORKED`]. Both fields
    /// also name the nearest certified readings outside the range that refute an uncertified one.
    #[serde(with = "serde_bytes")]
    pub unsealed: Vec<u8>,
    /// The hashes of the sensor's sealed leaves that overlap the range.
    pub sealed: Vec<Hash>,
}

impl Listing {
    /// Returns the listing of a range of `sensor` without readings.
    pub fn new_empty(sensor: SensorId) -> Self {
        Self {
            unsealed: sensor.0.to_be_bytes().to_vec(),
            sealed: Vec::new(),
        }
    }

    #[inline]
    pub fn as_listing_ref(&self) -> ListingRef<'_> {
        ListingRef {
            unsealed: &self.unsealed,
            sealed: &self.sealed,
        }
    }

    /// Removes the seals and the readings that are listed with a time. Returns the number of the others.
    pub fn retain_uncertified(&mut self, sensor: SensorId) -> usize {
        let entries = list_leaf_entries(&self.unsealed);
        let entries = Vec::from_iter(entries.filter(|(_, listed_s)| !is_listed_time(*listed_s)));
        let count = entries.len();
        self.unsealed = crate::encode_leaf_entries(sensor, entries);
        self.sealed.clear();
        count
    }

    /// Returns whether each end of `range` is unbounded, or its outermost reading is listed with a time.
    /// Those refute whatever a certified reading outside the range does. A reading with the same
    /// timestamp and an index nearer to the middle would not.
    pub fn is_enclosed(&self, range: SensorRange) -> bool {
        let list_times = |timestamp_ms| {
            (list_leaf_entries(&self.unsealed))
                .filter(move |(reading, _)| reading.timestamp_ms == timestamp_ms)
                .map(|(_, listed_s)| listed_s)
        };
        (range.from_ms == 0 || list_times(range.from_ms).next().is_some_and(is_listed_time))
            && (range.to_ms == u64::MAX
                || (list_times(range.to_ms - 1).last()).is_some_and(is_listed_time))
    }

    pub fn get_size_bytes(&self) -> usize {
        self.as_listing_ref().get_size_bytes()
    }

    pub(super) fn hash_entry(&self, range: &SensorRange) -> Hash {
        hash_parts(&[
            &[0],
            &range.from_ms.to_be_bytes(),
            &range.to_ms.to_be_bytes(),
            &(self.sealed.len() as u32).to_be_bytes(),
            self.sealed.as_flattened(),
            &self.unsealed,
        ])
    }
}

/// A borrowed [`Listing`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListingRef<'a> {
    pub unsealed: &'a [u8],
    pub sealed: &'a [Hash],
}

impl ListingRef<'_> {
    pub fn to_listing(self) -> Listing {
        Listing {
            unsealed: self.unsealed.to_vec(),
            sealed: self.sealed.to_vec(),
        }
    }

    /// Returns `unsealed` without the readings outside `range`, in the allocation of `buffer`.
    pub fn narrow_leaf(self, range: SensorRange, buffer: Vec<u8>) -> Vec<u8> {
        let mut leaf = LeafWriter::with_buffer(range.sensor, buffer);
        list_leaf_entries(self.unsealed)
            .filter(|(reading, _)| range.contains(reading.timestamp_ms))
            .for_each(|(reading, received_s)| leaf.push(reading, received_s));
        leaf.finish()
    }

    /// Returns whether a reading outside `range` that is listed with a time refutes an uncertified one inside it.
    pub fn has_outer_refutation(self, range: SensorRange) -> bool {
        let list_entries = || list_leaf_entries(self.unsealed);
        let mut indices = list_entries()
            .filter(|(reading, listed_s)| {
                range.contains(reading.timestamp_ms) && !is_listed_time(*listed_s)
            })
            .map(|(reading, _)| reading.index);
        let Some(first_index) = indices.next() else {
            return false;
        };
        let last_index = indices.last().unwrap_or(first_index);
        list_entries().any(|(reading, listed_s)| {
            is_listed_time(listed_s)
                && (reading.timestamp_ms < range.from_ms && reading.index >= first_index
                    || reading.timestamp_ms >= range.to_ms && reading.index <= last_index)
        })
    }

    /// Returns whether `unsealed` has every reading of the valid `leaf` that is in `range`.
    pub fn has_readings(self, range: SensorRange, leaf: &[u8]) -> bool {
        let mut listed = list_leaf_entries(self.unsealed);
        (list_leaf_entries(leaf).filter(|(reading, _)| range.contains(reading.timestamp_ms)))
            .all(|(reading, _)| listed.any(|(other, _)| other == reading))
    }

    pub fn get_size_bytes(self) -> usize {
        self.unsealed.len() + size_of_val(self.sealed)
    }

    /// Checks that `unsealed` is a leaf of the range's sensor with valid payloads.
    pub(super) fn validate(self, range: &SensorRange) -> Result<()> {
        let leaf = LeafRef::parse(self.unsealed)?;
        if leaf.sensor() != range.sensor {
            let cause = format!(
                "expected sensor {}, found {}",
                range.sensor.0,
                leaf.sensor().0
            );
            return Err(Error::malformed("listing", cause));
        }
        match leaf
            .iter()
            .find(|(reading, _)| Payload::decode(reading.payload).is_err())
        {
            Some((reading, _)) => Err(Error::malformed(
                "listing",
                format!("the payload at index {} is invalid", reading.index),
            )),
            None => Ok(()),
        }
    }
}

/// The content of a [`Summary`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummaryBody {
    pub nonce: [u8; 16],
    pub selection: Selection,
    /// The station's clock when it took the listings.
    pub as_of_ms: u64,
    pub complete: Cursor,
    /// The result of [`Registry::list_relevant_record_ids`] for at least the covered sensors.
    pub record_ids: Vec<Hash>,
    /// One for each of `selection.list_covered_ranges(complete)`.
    pub listings: Vec<Listing>,
}

pub(super) fn hash_summary(
    fingerprint: &RootFingerprint,
    (nonce, as_of_ms, record_ids): (&[u8; 16], u64, &[Hash]),
    leaf_count: u32,
    root: &Hash,
) -> Hash {
    hash_parts(&[
        b"pastnet/summary/v1",
        &fingerprint.0,
        nonce,
        &as_of_ms.to_be_bytes(),
        &leaf_count.to_be_bytes(),
        root,
        record_ids.as_flattened(),
    ])
}

impl SummaryBody {
    /// Iterates over the covered ranges, each with its listing.
    pub fn list_entries(&self) -> impl Iterator<Item = (SensorRange, &Listing)> {
        self.selection
            .list_covered_ranges(self.complete)
            .zip(&self.listings)
    }

    fn build_tree(&self) -> MerkleTree {
        let leaf_hashes = self
            .list_entries()
            .map(|(range, listing)| listing.hash_entry(&range));
        MerkleTree::from_leaf_hashes(leaf_hashes.collect())
    }

    /// Returns the digest that the station signs.
    pub fn digest(&self, fingerprint: &RootFingerprint) -> Hash {
        let tree = self.build_tree();
        let header = (&self.nonce, self.as_of_ms, self.record_ids.as_slice());
        hash_summary(
            fingerprint,
            header,
            tree.get_leaf_hashes().len() as u32,
            &tree.root(),
        )
    }

    /// Returns the digest of an answer to [`super::Request::UncertifiedSummary`].
    pub fn digest_uncertified(&self, fingerprint: &RootFingerprint) -> Hash {
        hash_parts(&[b"pastnet/uncertified-summary/v1", &self.digest(fingerprint)])
    }
}

/// A station's signed answer to [`super::Request::Summary`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub body: SummaryBody,
    pub signature: Signature,
}

impl Summary {
    /// Checks the structure and the signature, and returns the slot that the signer holds at
    /// present. The caller must compare `nonce` and `selection` with its request.
    pub fn verify(&self, registry: &Registry, verifier: &mut SignatureVerifier) -> Result<u8> {
        self.verify_digest(registry, verifier, SummaryBody::digest)
    }

    /// Like [`Self::verify`], for an answer to [`super::Request::UncertifiedSummary`].
    pub fn verify_uncertified(
        &self,
        registry: &Registry,
        verifier: &mut SignatureVerifier,
    ) -> Result<u8> {
        self.verify_digest(registry, verifier, SummaryBody::digest_uncertified)
    }

    fn verify_digest(
        &self,
        registry: &Registry,
        verifier: &mut SignatureVerifier,
        compute_digest: fn(&SummaryBody, &RootFingerprint) -> Hash,
    ) -> Result<u8> {
        let body = &self.body;
        body.selection.validate()?;
        if body.selection.list_covered_ranges(body.complete).count() != body.listings.len() {
            return Err(Error::malformed(
                "summary",
                "the number of listings does not match the cursor",
            ));
        }
        body.list_entries()
            .try_for_each(|(range, listing)| listing.as_listing_ref().validate(&range))?;
        let (cell, station) = (body.selection.cell, self.get_station());
        let slot = registry
            .get_slot(cell, station)
            .ok_or(Error::NotMember { station, cell })?;
        verifier.verify(
            registry,
            &compute_digest(body, &registry.fingerprint()),
            &self.signature,
        )?;
        Ok(slot.0)
    }

    /// Returns the station that signed.
    pub fn get_station(&self) -> StationId {
        self.signature.station
    }

    /// Returns the parts for the covered ranges that `is_selected` accepts.
    pub fn extract_excerpts(
        &self,
        is_selected: impl FnMut(&SensorRange) -> bool,
    ) -> Vec<SummaryExcerpt> {
        let mut excerpts = self.extract_entries(is_selected);
        (excerpts.iter_mut())
            .for_each(|excerpt| excerpt.record_ids.clone_from(&self.body.record_ids));
        excerpts
    }

    /// Like [`Self::extract_excerpts`], without `record_ids`, which take hundreds of kilobytes in an old cell.
    pub fn extract_entries(
        &self,
        mut is_selected: impl FnMut(&SensorRange) -> bool,
    ) -> Vec<SummaryExcerpt> {
        let tree = self.body.build_tree();
        let entries = self
            .body
            .list_entries()
            .enumerate()
            .filter(|(_, (range, _))| is_selected(range));
        let build_excerpt =
            |(leaf_index, (range, listing)): (usize, (SensorRange, &Listing))| SummaryExcerpt {
                nonce: self.body.nonce,
                as_of_ms: self.body.as_of_ms,
                record_ids: Vec::new(),
                range,
                listing: listing.clone(),
                leaf_count: tree.get_leaf_hashes().len() as u32,
                leaf_index: leaf_index as u32,
                proof: tree.prove(leaf_index),
                signature: self.signature.clone(),
            };
        entries.map(build_excerpt).collect()
    }
}

/// One sensor's part of a [`Summary`], with its inclusion proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummaryExcerpt {
    pub nonce: [u8; 16],
    pub as_of_ms: u64,
    pub record_ids: Vec<Hash>,
    pub range: SensorRange,
    pub listing: Listing,
    pub leaf_count: u32,
    pub leaf_index: u32,
    pub proof: Vec<Hash>,
    pub signature: Signature,
}

impl SummaryExcerpt {
    /// Checks the structure and returns the digest that `signature` must be valid for.
    pub fn compute_digest(&self, fingerprint: &RootFingerprint) -> Result<Hash> {
        let header = (&self.nonce, self.as_of_ms, self.record_ids.as_slice());
        Ok(hash_summary(
            fingerprint,
            header,
            self.leaf_count,
            &self.compute_root()?,
        ))
    }

    /// Checks the structure and returns the root of the summary's entries.
    pub fn compute_root(&self) -> Result<Hash> {
        self.listing.as_listing_ref().validate(&self.range)?;
        let leaf_hash = self.listing.hash_entry(&self.range);
        compute_proof_root(leaf_hash, self.leaf_index, self.leaf_count, &self.proof)
            .ok_or(Error::InvalidProof)
    }
}

//! Summaries as differences from the previous one of a session.
//!
//! Reader and station each hold a [`SummaryMirror`]. A [`SummaryPoll`] changes its ranges, and a
//! [`SummaryUpdate`] its listings. The station signs the digest of the whole resulting summary, so
//! a mirror that has diverged fails the signature check. Unlike in a [`super::Summary`], any listing
//! can cover only a prefix of its range.

use std::collections::BTreeMap;

use pastnet_protocol::bytes::ByteReader;
use pastnet_protocol::{CellId, SensorId, StationId};
use serde::{Deserialize, Serialize};

use super::columns::{CompressedColumn, decompress_columns};
use super::leaf_edits::{COLUMN_COUNT, EditReader, EditWriter, HEADERS};
use super::{BucketDigest, ChangeCursor, ChangeReport, Listing, ListingRef, SensorRange, wire};
use crate::hash::hash_parts;
use crate::{
    Error, Hash, KEY_PROOF_BYTES, Result, RootFingerprint, Signature, get_leaf_sensor, push_varint,
};

/// The most ranges in one session.
pub const MAX_SESSION_RANGES: usize = 65_536;
/// The most bytes that all listings of one session may take.
pub const MAX_SESSION_BYTES: usize = 8 << 20;
/// The most record ids in one session: 32 MiB.
const MAX_RECORD_IDS: usize = 1 << 20;
const TYPICAL_LISTING_BYTES: usize = 64;
/// A mirror forgets all key proofs above this many signers.
const MAX_SIGNERS: usize = 64;

// The flags in the header of a changed range.
const HAS_UNTIL: usize = 1;
const HAS_SEALED: usize = 2;
const FLAG_COUNT: usize = 4;

/// A reader's request for the next summary of a session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummaryPoll {
    pub cell: CellId,
    /// Random, and different for each station, so that no other party can replace the session.
    pub session_id: u64,
    /// The number of earlier polls. 0 starts the session again from an empty mirror.
    pub sequence: u32,
    /// In the first poll, the position from which the session reports the slot's changes.
    pub cursor: Option<ChangeCursor>,
    /// In the first poll, [`super::RecordBuckets::list_digests`] of the follower's records.
    pub record_digests: Vec<BucketDigest>,
    pub nonce: [u8; 16],
    /// As in [`super::Request::Summary`].
    pub lease_ms: u64,
    #[serde(with = "wire::compressed")]
    pub ranges: RangeChanges,
    /// The bitmap of the slots whose new testimony the update is to carry. It announces the rest.
    pub pushed_slots: u16,
    /// The [`Announcement::number`] of further testimony to send.
    pub requested_numbers: Vec<u32>,
}

/// How the ranges of a mirror change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeChanges {
    /// For each range, 0 to remove it, or 1 plus the increase of its `from_ms`.
    steps_ms: Vec<u64>,
    pub added: Vec<SensorRange>,
}

/// Names a testimony. Only its signer can make another with the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TestimonyId {
    pub signer: StationId,
    pub root_prefix: [u8; 4],
}

impl TestimonyId {
    /// `root` is the root of the testimony's statement, or at least 4 bytes of it.
    pub fn new(signer: StationId, root: &[u8]) -> Self {
        let root_prefix = root.first_chunk().copied().unwrap_or_default();
        Self {
            signer,
            root_prefix,
        }
    }
}

/// A testimony that a station has stored and the update does not carry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    pub number: u32,
    pub id: TestimonyId,
}

/// A signature and all leaves of the testimony that it is for. Neither has been verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WholeTestimony {
    pub signature: Signature,
    pub leaves: Vec<Vec<u8>>,
}

/// A station's answer to a [`SummaryPoll`]. A key proof is empty if it is its signer's previous one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummaryUpdate {
    pub as_of_ms: u64,
    /// The further records that the station holds, of the global scope and of the cell's.
    pub record_ids: Vec<Hash>,
    /// In the first update, the buckets of [`SummaryPoll::record_digests`] that the station has too. Both
    /// sides pass their ids to [`SummaryMirror::add_record_ids`] before the update.
    #[serde(with = "serde_bytes")]
    pub shared_buckets: Vec<u8>,
    changed_range_count: u32,
    /// The new `sealed` of the ranges with [`HAS_SEALED`].
    sealed: Vec<Vec<Hash>>,
    /// Each signature with its number of leaves.
    testimony: Vec<(Signature, u32)>,
    /// The edits of the changed listings, and then the testimony's leaves as edits of the listings.
    edits: [CompressedColumn; COLUMN_COUNT],
    pub announcements: Vec<Announcement>,
    /// The connection authenticates it. It only decides what the follower has listed.
    pub report: ChangeReport,
    pub refill_ages: super::RefillAges,
    signature: Signature,
}

/// One range of a session. `T` is the holder's own state.
#[derive(Clone, Debug)]
pub struct MirroredRange<T> {
    sensor: SensorId,
    from_ms: u64,
    to_ms: u64,
    until_ms: u64,
    /// Where its listing starts in the mirror's [`ListingBuffer`].
    offset: u32,
    pub state: T,
}

impl<T> MirroredRange<T> {
    pub fn get_requested_range(&self) -> SensorRange {
        SensorRange {
            sensor: self.sensor,
            from_ms: self.from_ms,
            to_ms: self.to_ms,
        }
    }

    /// Returns the prefix of the requested range that the listing covers.
    pub fn get_covered_range(&self) -> SensorRange {
        SensorRange {
            to_ms: self.until_ms,
            ..self.get_requested_range()
        }
    }
}

/// Listings in one allocation, which each update writes anew in the order of the ranges. Each is the
/// length of `unsealed`, the length of `sealed`, and both fields.
#[derive(Clone, Debug, Default)]
struct ListingBuffer(Vec<u8>);

impl ListingBuffer {
    /// Returns an empty buffer with room for the next version of this one.
    fn create_successor(&self) -> Self {
        Self(Vec::with_capacity(
            (self.0.len() * 9 / 8).next_power_of_two(),
        ))
    }

    /// Copies `successor`. The allocation mostly stays, since ever new ones of this size fragment the heap.
    fn replace_contents(&mut self, successor: &Self) {
        let size_bytes = successor.0.len();
        if !(size_bytes..=2 * size_bytes).contains(&self.0.capacity()) {
            self.0 = Vec::with_capacity(size_bytes * 9 / 8);
        }
        self.0.clone_from(&successor.0);
    }

    /// Appends `listing`, and returns its offset.
    #[inline]
    fn push_listing(&mut self, listing: ListingRef<'_>) -> u32 {
        let offset = self.0.len() as u32;
        push_varint(&mut self.0, listing.unsealed.len() as u64);
        push_varint(&mut self.0, listing.sealed.len() as u64);
        self.0.extend_from_slice(listing.unsealed);
        if !listing.sealed.is_empty() {
            self.0.extend_from_slice(listing.sealed.as_flattened());
        }
        offset
    }

    #[inline]
    fn get_listing(&self, offset: u32) -> ListingRef<'_> {
        let (lengths, bytes) = match &self.0[offset as usize..] {
            [unsealed @ ..0x80, sealed @ ..0x80, bytes @ ..] => {
                ([*unsealed, *sealed].map(usize::from), bytes)
            }
            bytes => {
                let mut reader = ByteReader::new(bytes);
                let lengths = [(); 2].map(|()| reader.read_varint().expect("a length was pushed"));
                (lengths, reader.remaining())
            }
        };
        let (unsealed, bytes) = bytes.split_at(lengths[0]);
        let sealed = &bytes.as_chunks().0[..lengths[1]];
        ListingRef { unsealed, sealed }
    }
}

/// The latest summary of a session. After any error it must be discarded.
#[derive(Clone, Debug, Default)]
pub struct SummaryMirror<T = ()> {
    /// Ascending and disjoint.
    ranges: Vec<MirroredRange<T>>,
    listings: ListingBuffer,
    record_ids: Vec<Hash>,
    /// A hash chain over `record_ids`, so that a poll does not cost more in an old registry.
    records_digest: Hash,
    key_proofs: BTreeMap<StationId, Vec<u8>>,
}

/// The contents of a [`SummaryUpdate`] besides the listings.
pub struct DecodedUpdate {
    /// The requested ranges whose listing or coverage has changed.
    pub changed_ranges: Vec<SensorRange>,
    pub testimony: Vec<WholeTestimony>,
    /// It must be valid for [`SummaryMirror::compute_digest`].
    pub signature: Signature,
}

impl<T: Default> SummaryMirror<T> {
    pub fn get_ranges(&self) -> &[MirroredRange<T>] {
        &self.ranges
    }

    /// Returns the listing of `range`, which is one of this mirror's.
    #[inline]
    pub fn get_listing(&self, range: &MirroredRange<T>) -> ListingRef<'_> {
        self.listings.get_listing(range.offset)
    }

    pub fn get_record_ids(&self) -> &[Hash] {
        &self.record_ids
    }

    /// Adds `ids` to the records that the summary names.
    pub fn add_record_ids(&mut self, ids: &[Hash]) {
        if !ids.is_empty() {
            self.record_ids.extend(ids);
            self.records_digest = hash_parts(&[&self.records_digest, ids.as_flattened()]);
        }
    }

    /// Returns the index of the range of `sensor` if each sensor had as many, or `None` without ranges.
    #[inline]
    fn estimate_range_index(&self, sensor: SensorId) -> Option<usize> {
        let last_number = u64::from(self.ranges.last()?.sensor.number());
        let number = u64::from(sensor.number()).min(last_number);
        Some((number * self.ranges.len() as u64 / (last_number + 1)) as usize)
    }

    /// Returns the range at which a search for `sensor` starts, if any, without reading it. For prefetching.
    #[inline]
    pub fn estimate_ranges(&self, sensor: SensorId) -> &[MirroredRange<T>] {
        (self.estimate_range_index(sensor)).map_or(&[], |index| &self.ranges[index..=index])
    }

    /// Returns the first stored bytes of the listing of `range`, without reading them. For prefetching.
    #[inline]
    pub fn get_listing_prefix(&self, range: &MirroredRange<T>) -> &[u8] {
        let bytes = &self.listings.0[range.offset as usize..];
        &bytes[..bytes.len().min(TYPICAL_LISTING_BYTES)]
    }

    /// Returns the last range of `sensor` that starts at or before `timestamp_ms`.
    pub fn find_range(&self, sensor: SensorId, timestamp_ms: u64) -> Option<&MirroredRange<T>> {
        let is_before =
            |range: &MirroredRange<T>| (range.sensor, range.from_ms) <= (sensor, timestamp_ms);
        // Most sensors have one range, so the search starts near its result and touches little memory.
        let guess = self.estimate_range_index(sensor)?;
        let (mut start, mut end) = (guess, guess + 1);
        while start > 0 && !is_before(&self.ranges[start])
            || self.ranges.get(end).is_some_and(is_before)
        {
            (start, end) = (
                start.saturating_sub(end - start),
                (2 * end - start).min(self.ranges.len()),
            );
        }
        let end_index = start + self.ranges[start..end].partition_point(is_before);
        (self.ranges[..end_index].last()).filter(|range| range.sensor == sensor)
    }

    /// Returns the changes that lead to `ranges`, which are ascending and disjoint.
    pub fn compute_range_changes(&self, ranges: &[SensorRange]) -> RangeChanges {
        let get_key = |range: &SensorRange| (range.sensor, range.to_ms);
        let (mut changes, mut ranges) = (RangeChanges::default(), ranges.iter().peekable());
        changes.steps_ms.reserve_exact(self.ranges.len());
        for range in &self.ranges {
            let requested = &range.get_requested_range();
            while let Some(added) = ranges.next_if(|range| get_key(range) < get_key(requested)) {
                changes.added.push(*added);
            }
            let kept = ranges.next_if(|range| {
                get_key(range) == get_key(requested) && range.from_ms >= requested.from_ms
            });
            (changes.steps_ms).push(kept.map_or(0, |kept| 1 + kept.from_ms - requested.from_ms));
        }
        changes.added.extend(ranges);
        changes
    }

    /// Applies `changes`. The listing of an added range is empty and covers nothing.
    pub fn apply_range_changes(&mut self, cell: CellId, changes: &RangeChanges) -> Result<()> {
        let reject = |cause| Err(Error::malformed("summary poll", cause));
        if changes.steps_ms.len() != self.ranges.len() {
            return reject("steps_ms does not match the ranges of the session");
        }
        let (mut steps_ms, mut leaf) = (changes.steps_ms.iter(), Vec::new());
        let mut listings = self.listings.create_successor();
        self.ranges.retain_mut(|range| {
            let Some(step_ms) = steps_ms.next().and_then(|code| code.checked_sub(1)) else {
                return false;
            };
            let mut listing = self.listings.get_listing(range.offset);
            if step_ms > 0 {
                range.from_ms = range.from_ms.saturating_add(step_ms);
                range.until_ms = range.until_ms.max(range.from_ms);
                leaf = listing.narrow_leaf(range.get_requested_range(), std::mem::take(&mut leaf));
                listing.unsealed = &leaf;
            }
            range.offset = listings.push_listing(listing);
            true
        });
        self.listings.replace_contents(&listings);
        if self.ranges.len() + changes.added.len() > MAX_SESSION_RANGES {
            return reject("the session would have more than 65,536 ranges");
        }
        let create_range = |added: &SensorRange| MirroredRange {
            sensor: added.sensor,
            from_ms: added.from_ms,
            to_ms: added.to_ms,
            until_ms: added.from_ms,
            offset: (self.listings).push_listing(Listing::new_empty(added.sensor).as_listing_ref()),
            state: T::default(),
        };
        // Doubling would waste much, since a reader holds one mirror for each slot.
        self.ranges
            .shrink_to((self.ranges.len() + changes.added.len()) * 9 / 8);
        self.ranges.reserve_exact(changes.added.len());
        self.ranges.extend(changes.added.iter().map(create_range));
        if !changes.added.is_empty() {
            self.ranges.sort_by_key(MirroredRange::get_requested_range);
        }
        let ranges = || self.ranges.iter().map(MirroredRange::get_requested_range);
        let is_valid = ranges()
            .all(|range| range.sensor.cell() == cell && range.from_ms < range.to_ms)
            && ranges().is_sorted_by(|left, right| {
                (left.sensor, left.to_ms) <= (right.sensor, right.from_ms)
            });
        match is_valid {
            true => Ok(()),
            false => reject("a range is empty, overlaps another or is of another cell"),
        }
    }

    /// Returns the digest of the summary, after an update. No part of it is ever shown alone, so it
    /// needs no Merkle tree, which would take three times the hashing.
    pub fn compute_digest(
        &self,
        fingerprint: &RootFingerprint,
        nonce: &[u8; 16],
        as_of_ms: u64,
    ) -> Hash {
        let list_bounds =
            |range: &MirroredRange<T>| [range.from_ms, range.until_ms].map(u64::to_be_bytes);
        let bounds = Vec::from_iter(self.ranges.iter().map(list_bounds));
        hash_parts(&[
            b"pastnet/session/v1",
            &fingerprint.0,
            nonce,
            &as_of_ms.to_be_bytes(),
            &(self.record_ids.len() as u32).to_be_bytes(),
            &(self.ranges.len() as u32).to_be_bytes(),
            &self.records_digest,
            bounds.as_flattened().as_flattened(),
            &self.listings.0,
        ])
    }

    /// At a reader: applies `update`, whose poll's range changes have been applied.
    pub fn apply_update(&mut self, update: &SummaryUpdate) -> Result<DecodedUpdate> {
        self.decode_update(update).ok_or_else(|| {
            let cause = "it is truncated, exceeds a limit or does not fit the session";
            Error::malformed("summary update", cause)
        })
    }

    fn decode_update(&mut self, update: &SummaryUpdate) -> Option<DecodedUpdate> {
        let columns = decompress_columns(&update.edits, 4 * MAX_SESSION_BYTES)?;
        let mut reader = EditReader::new(&columns, 4 * MAX_SESSION_BYTES);
        let changed_ranges = self.decode_listings(update, &mut reader)?;
        self.add_record_ids(&update.record_ids);
        if self.record_ids.len() > MAX_RECORD_IDS {
            return None;
        }
        let mut testimony = Vec::new();
        for (signature, leaf_count) in &update.testimony {
            reader.columns.charge_bytes(4 * KEY_PROOF_BYTES)?;
            let (mut sensor, mut leaves) = (SensorId(0), Vec::new());
            for _ in 0..*leaf_count {
                sensor.0 = sensor.0.wrapping_add(reader.columns.read_number(HEADERS)?);
                let buffer = Vec::with_capacity(64);
                leaves.push(reader.read_leaf(sensor, self.get_base_leaf(sensor), buffer)?);
            }
            let signature = self.restore_key_proof(signature.clone())?;
            testimony.push(WholeTestimony { signature, leaves });
        }
        Some(DecodedUpdate {
            changed_ranges,
            testimony,
            signature: self.restore_key_proof(update.signature.clone())?,
        })
    }

    /// Applies the edits of the listings, and returns the requested ranges that have one.
    fn decode_listings(
        &mut self,
        update: &SummaryUpdate,
        reader: &mut EditReader<'_>,
    ) -> Option<Vec<SensorRange>> {
        let (mut ranges, mut sealed) = (self.ranges.iter_mut(), update.sealed.iter());
        let (mut listings, mut leaf) = (self.listings.create_successor(), Vec::new());
        let mut changed_ranges = Vec::new();
        let keep_listing = |listings: &mut ListingBuffer, range: &mut MirroredRange<T>| {
            range.offset = listings.push_listing(self.listings.get_listing(range.offset));
        };
        for _ in 0..update.changed_range_count {
            let header: usize = reader.columns.read_number(HEADERS)?;
            (ranges.by_ref().take(header / FLAG_COUNT))
                .for_each(|range| keep_listing(&mut listings, range));
            let range = ranges.next()?;
            let (requested, mut listing) = (
                range.get_requested_range(),
                self.listings.get_listing(range.offset),
            );
            if header & HAS_UNTIL != 0 {
                range.until_ms = (requested.to_ms)
                    .checked_sub(reader.columns.read_number(HEADERS)?)
                    .filter(|until_ms| *until_ms >= requested.from_ms)?;
            }
            if header & HAS_SEALED != 0 {
                listing.sealed = sealed.next()?;
            }
            leaf = reader.read_leaf(requested.sensor, listing.unsealed, leaf)?;
            listing.unsealed = &leaf;
            listing.validate(&requested).ok()?;
            range.offset = listings.push_listing(listing);
            changed_ranges.push(requested);
        }
        ranges.for_each(|range| keep_listing(&mut listings, range));
        self.listings.replace_contents(&listings);
        let sizes = (self.ranges.iter()).map(|range| self.get_listing(range).get_size_bytes());
        (self.listings.0.len() <= MAX_SESSION_BYTES || sizes.sum::<usize>() <= MAX_SESSION_BYTES)
            .then_some(changed_ranges)
    }

    /// Returns the leaf against which the testimony for `sensor` is encoded.
    fn get_base_leaf(&self, sensor: SensorId) -> &[u8] {
        (self.find_range(sensor, u64::MAX)).map_or(&[], |range| self.get_listing(range).unsealed)
    }

    fn get_key_proof(&mut self, signer: StationId) -> &mut Vec<u8> {
        if self.key_proofs.len() > MAX_SIGNERS {
            self.key_proofs.clear();
        }
        self.key_proofs.entry(signer).or_default()
    }

    fn remove_key_proof(&mut self, mut signature: Signature) -> Signature {
        let previous = self.get_key_proof(signature.station);
        match *previous == signature.key_proof {
            true => signature.key_proof.clear(),
            false => previous.clone_from(&signature.key_proof),
        }
        signature
    }

    fn restore_key_proof(&mut self, mut signature: Signature) -> Option<Signature> {
        let previous = self.get_key_proof(signature.station);
        match signature.key_proof.len() {
            0 => signature.key_proof.clone_from(previous),
            KEY_PROOF_BYTES => previous.clone_from(&signature.key_proof),
            _ => return None,
        }
        Some(signature)
    }

    /// At a station: starts an update, and calls `list_range` for each range with its previous listing.
    /// It returns the end of the covered prefix and its valid listing, or `None` if neither has changed.
    pub fn start_update(
        &mut self,
        mut list_range: impl FnMut(&mut MirroredRange<T>, ListingRef<'_>) -> Option<(u64, Listing)>,
    ) -> UpdateWriter<'_, T> {
        let (mut edits, mut sealed) = (EditWriter::default(), Vec::new());
        let (mut skipped_count, mut changed_range_count) = (0, 0);
        let mut listings = self.listings.create_successor();
        for range in &mut self.ranges {
            let previous = self.listings.get_listing(range.offset);
            let Some((until_ms, listing)) = list_range(range, previous) else {
                (range.offset, skipped_count) =
                    (listings.push_listing(previous), skipped_count + 1);
                continue;
            };
            range.offset = listings.push_listing(listing.as_listing_ref());
            // `memcmp` of an empty `Vec` makes a masked load from an unmapped page, which takes over 100 ns.
            let has_same_seals = listing.sealed.iter().eq(previous.sealed);
            let flags = HAS_UNTIL * usize::from(until_ms != range.until_ms)
                + HAS_SEALED * usize::from(!has_same_seals);
            if flags == 0 && listing.unsealed == previous.unsealed {
                skipped_count += 1;
                continue;
            }
            let header = std::mem::take(&mut skipped_count) * FLAG_COUNT + flags;
            edits.columns.push_number(HEADERS, header as u64);
            if flags & HAS_UNTIL != 0 {
                (edits.columns).push_number(HEADERS, range.to_ms - until_ms);
            }
            edits.push_leaf(previous.unsealed, &listing.unsealed);
            if flags & HAS_SEALED != 0 {
                sealed.push(listing.sealed);
            }
            range.until_ms = until_ms;
            changed_range_count += 1;
        }
        self.listings.replace_contents(&listings);
        UpdateWriter {
            mirror: self,
            edits,
            changed_range_count,
            sealed,
            testimony: Vec::new(),
        }
    }
}

/// An update whose listings are encoded.
pub struct UpdateWriter<'a, T> {
    mirror: &'a mut SummaryMirror<T>,
    edits: EditWriter,
    changed_range_count: u32,
    sealed: Vec<Vec<Hash>>,
    testimony: Vec<(Signature, u32)>,
}

impl<T: Default> UpdateWriter<'_, T> {
    /// Returns the mirror with the listings of this update.
    pub fn get_mirror(&self) -> &SummaryMirror<T> {
        self.mirror
    }

    /// Adds the testimony that has `signature` and consists of the valid `leaves`.
    pub fn add_testimony<'a>(
        &mut self,
        signature: Signature,
        leaves: impl IntoIterator<Item = &'a [u8]>,
    ) {
        let (mut previous_id, mut leaf_count) = (0, 0);
        for leaf in leaves {
            let sensor = get_leaf_sensor(leaf).unwrap_or(SensorId(0));
            let step = sensor.0.wrapping_sub(previous_id);
            self.edits.columns.push_number(HEADERS, step.into());
            (self.edits).push_leaf(self.mirror.get_base_leaf(sensor), leaf);
            (previous_id, leaf_count) = (sensor.0, leaf_count + 1);
        }
        let signature = self.mirror.remove_key_proof(signature);
        self.testimony.push((signature, leaf_count));
    }

    /// Adds `record_ids` to the summary, and calls `sign_digest` with its digest.
    pub fn finish(
        self,
        fingerprint: &RootFingerprint,
        (nonce, as_of_ms, record_ids): (&[u8; 16], u64, Vec<Hash>),
        (announcements, report): (Vec<Announcement>, ChangeReport),
        sign_digest: impl FnOnce(&Hash) -> Signature,
    ) -> SummaryUpdate {
        self.mirror.add_record_ids(&record_ids);
        let signature = sign_digest(&self.mirror.compute_digest(fingerprint, nonce, as_of_ms));
        SummaryUpdate {
            as_of_ms,
            record_ids,
            shared_buckets: Vec::new(),
            changed_range_count: self.changed_range_count,
            sealed: self.sealed,
            testimony: self.testimony,
            edits: self.edits.columns.finish(),
            announcements,
            report,
            refill_ages: Default::default(),
            signature: self.mirror.remove_key_proof(signature),
        }
    }
}

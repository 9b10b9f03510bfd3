//! Segments: immutable, compressed sets of leaves under one Merkle root.
//!
//! The root covers the canonical leaves, so the compression is not part of the evidence.

mod channel;
mod group;
mod header;
mod leaf_series;
mod reader;
mod streams;
mod testimony;

use std::collections::BTreeMap;
use std::io;

use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{
    Hash, KEY_PERIOD_MS, LeafRef, MerkleTree, Parameters, Signature, Statement, get_key_period,
    hash_leaf, is_certified,
};
use pastnet_protocol::{CellId, SensorId};

use crate::file_system::create_data_error;
use group::Group;
use header::{GroupEntry, Header};
pub use reader::SegmentReader;

/// The largest number of readings in one leaf of a segment.
pub const MAX_LEAF_READINGS: usize = 1 << 16;
/// The largest canonical size of one leaf of a segment.
pub const MAX_LEAF_BYTES: usize = 1 << 20;
/// The largest number of leaves in a segment.
pub const MAX_SEGMENT_LEAVES: usize = 1 << 16;
/// The largest total canonical size of a segment's leaves.
pub const MAX_SEGMENT_LEAF_BYTES: usize = 16 << 20;
/// The largest size of a segment's compressed groups and testimony.
const MAX_BODY_BYTES: usize = 8 << 20;
/// The largest size of a segment file.
pub const MAX_SEGMENT_BYTES: usize = MAX_BODY_BYTES + header::MAX_HEADER_BYTES;
const MAX_GROUP_STREAM_BYTES: usize = 16 << 20;
/// Leaves per group. A power of two, so that each group is a subtree of the Merkle tree.
const GROUP_LEAF_COUNT: usize = 4;
/// The longest time range of a group whose leaves [`Segment::collect`] caches. A saturated cell seals
/// every few seconds, and an hourly seal must not cost more memory. See `journal/notary-speed.md`.
const MAX_CACHED_SPAN_MS: u64 = 60_000;
/// The largest canonical size of a cached group. Its streams stay far below `MAX_GROUP_STREAM_BYTES`.
const MAX_CACHED_GROUP_BYTES: usize = 256 << 10;
/// The total canonical size after which no further group is cached.
const MAX_CACHED_BYTES: usize = 6 << 20;

/// Canonical leaves in ascending order of sensor. They are produced on demand, because those of an
/// hour would be a fifth of a station's heap.
pub trait Leaves: Iterator<Item = Vec<u8>> + Clone {}
impl<T: Iterator<Item = Vec<u8>> + Clone> Leaves for T {}

/// One sensor's readings in a segment.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Leaf {
    pub sensor: SensorId,
    /// The lowest timestamp.
    pub first_ms: u64,
    /// The highest timestamp.
    pub last_ms: u64,
    /// The canonical bytes, for [`LeafRef::parse`].
    pub bytes: Vec<u8>,
}

impl Leaf {
    /// Iterates over the readings, each with its `received_s`.
    pub fn list_entries(&self) -> pastnet_evidence::LeafIterator<'_> {
        pastnet_evidence::list_leaf_entries(&self.bytes)
    }
}

/// A compressed segment in memory, whose root and index were computed from its leaves.
#[derive(Debug, Clone)]
pub struct Segment {
    header: Header,
    body: Vec<u8>,
    testimony: Vec<u8>,
    /// The lowest `received_s` of any reading.
    first_received_s: u32,
    /// The canonical leaves of the groups that need no decoding, by group index.
    cached_groups: BTreeMap<usize, Vec<Vec<u8>>>,
}

impl Segment {
    /// Compresses canonical `leaves`, which must be non-empty and have strictly ascending
    /// sensors of `cell`. Fails with `FileTooLarge` if a size limit is exceeded.
    pub fn build(cell: CellId, leaves: &[impl AsRef<[u8]>]) -> io::Result<Self> {
        Self::compress_leaves(cell, leaves.iter(), 0)
    }

    /// Like [`Self::build`], but reads one group of `leaves` at a time, and caches the groups with a
    /// short time range for [`Self::list_leaves`].
    pub fn collect(cell: CellId, leaves: impl Iterator<Item: AsRef<[u8]>>) -> io::Result<Self> {
        Self::compress_leaves(cell, leaves, MAX_CACHED_BYTES)
    }

    fn compress_leaves(
        cell: CellId,
        leaves: impl Iterator<Item: AsRef<[u8]>>,
        max_cached_bytes: usize,
    ) -> io::Result<Self> {
        let mut leaves = leaves.fuse().peekable();
        if leaves.peek().is_none() {
            return Err(create_data_error("segment has no leaves"));
        }
        let (mut leaf_count, mut total_bytes, mut first_received_s) = (0, 0, u32::MAX);
        let (mut body, mut groups, mut previous_sensor) = (Vec::new(), Vec::new(), None);
        let (mut first_ms, mut last_ms, mut reading_count) = (u64::MAX, 0, 0);
        let (mut is_uncertified, mut cached_groups) = (true, BTreeMap::new());
        while leaves.peek().is_some() {
            let group = &Vec::from_iter(leaves.by_ref().take(GROUP_LEAF_COUNT));
            let mut parsed_leaves = Vec::with_capacity(GROUP_LEAF_COUNT);
            for bytes in group {
                (leaf_count, total_bytes) = (leaf_count + 1, total_bytes + bytes.as_ref().len());
                check_limit("leaf count", leaf_count, MAX_SEGMENT_LEAVES)?;
                check_limit("total leaf size", total_bytes, MAX_SEGMENT_LEAF_BYTES)?;
                check_limit("leaf size", bytes.as_ref().len(), MAX_LEAF_BYTES)?;
                let leaf = LeafRef::parse(bytes.as_ref()).map_err(|error| {
                    create_data_error(format!("segment leaf is invalid: {error}"))
                })?;
                check_limit("leaf reading count", leaf.len(), MAX_LEAF_READINGS)?;
                let sensor = leaf.sensor();
                if sensor.cell() != cell || previous_sensor.replace(sensor) >= Some(sensor) {
                    return Err(create_data_error(format!(
                        "segment leaf of sensor {} is out of order or not in cell {}",
                        sensor.0, cell.0
                    )));
                }
                reading_count += leaf.len() as u32;
                is_uncertified =
                    is_uncertified && leaf.iter().all(|(_, received_s)| !is_certified(received_s));
                parsed_leaves.push(leaf);
            }
            let start = body.len();
            let range = group::encode_group(&parsed_leaves, &mut body, &mut first_received_s)?;
            check_limit("compressed size", body.len(), MAX_BODY_BYTES)?;
            (first_ms, last_ms) = (first_ms.min(range.0), last_ms.max(range.1));
            let group_bytes: usize = group.iter().map(|leaf| leaf.as_ref().len()).sum();
            if range.1 - range.0 <= MAX_CACHED_SPAN_MS
                && group_bytes <= MAX_CACHED_GROUP_BYTES
                && total_bytes <= max_cached_bytes
            {
                let copies = group.iter().map(|leaf| leaf.as_ref().to_vec());
                cached_groups.insert(groups.len(), copies.collect());
            }
            groups.push(GroupEntry {
                first_sensor: parsed_leaves[0].sensor(),
                end_offset: body.len() as u32,
                checksum: crc32fast::hash(&body[start..]),
                root: create_tree(group).root(),
            });
        }
        let header = Header {
            is_uncertified,
            cell,
            leaf_count: leaf_count as u32,
            reading_count,
            first_ms,
            last_ms,
            root: header::create_group_tree(&groups).root(),
            signatures: Vec::new(),
            groups,
            testimony: None,
        };
        Ok(Self {
            header,
            body,
            testimony: Vec::new(),
            first_received_s,
            cached_groups,
        })
    }

    /// Iterates over the canonical leaves, decompressing one group at a time. A group that exceeds
    /// the decoder's limits yields one empty, invalid leaf.
    pub fn list_leaves(&self) -> impl Leaves {
        let decode_group = |index| {
            if let Some(leaves) = self.cached_groups.get(&index) {
                return leaves.clone();
            }
            let (range, leaf_count) = self.header.locate_group(index);
            let first_sensor = self.header.groups[index].first_sensor;
            let leaves = Group::decompress(&self.body[range], first_sensor, leaf_count)
                .and_then(|group| group.decode_leaves(None));
            leaves.map_or_else(
                |_| vec![Vec::new()],
                |leaves| Vec::from_iter(leaves.into_iter().map(|leaf| leaf.bytes)),
            )
        };
        (0..self.header.groups.len()).flat_map(decode_group)
    }

    /// Decodes untrusted bytes in bounded memory and returns the segment and its canonical leaves.
    ///
    /// The segment is rebuilt from the leaves, so a forged index or padding does not survive, and
    /// its root must equal the stated one. The caller checks the signatures.
    pub fn parse(bytes: &[u8]) -> io::Result<(Self, Vec<Vec<u8>>)> {
        check_limit("file size", bytes.len(), MAX_SEGMENT_BYTES)?;
        let reader = SegmentReader::from_bytes(bytes)?;
        let leaves = reader.read_all_leaves()?;
        let mut segment = Self::build(reader.statement().cell, &leaves)?;
        segment.set_signatures(reader.signatures().to_vec());
        segment.set_testimony(reader.read_testimony_bytes()?)?;
        if segment.id() != reader.id() || (reader.is_uncertified() && !segment.is_uncertified()) {
            return Err(create_data_error(
                "segment root, version or time range does not match its leaves",
            ));
        }
        Ok((segment, leaves))
    }

    /// Returns whether no reading has a receive time.
    pub fn is_uncertified(&self) -> bool {
        self.header.is_uncertified
    }

    /// Returns the identifier.
    pub fn id(&self) -> SegmentId {
        self.header.get_id()
    }

    /// Returns the seal statement over the leaves.
    pub fn statement(&self) -> Statement {
        self.header.get_statement()
    }

    /// Returns the signatures, which this crate never checks.
    pub fn signatures(&self) -> &[Signature] {
        &self.header.signatures
    }

    /// Replaces the signatures.
    pub fn set_signatures(&mut self, signatures: Vec<Signature>) {
        self.header.signatures = signatures;
    }

    /// Returns true if the seal was signed in a later key period than its interval required.
    /// A declaration could then void its signatures and not the testimony.
    pub fn is_overdue(&self, parameters: &Parameters) -> bool {
        let received_ms = u64::from(self.first_received_s) * 1000;
        let due_ms = received_ms + parameters.seal_interval_ms + KEY_PERIOD_MS / 4;
        let is_late = |signature: &&Signature| signature.period > get_key_period(due_ms);
        !self.is_uncertified()
            && self.signatures().iter().filter(is_late).count() > parameters.quorum.k.into()
    }

    /// Returns the encoded [`EvidenceBundle`](pastnet_evidence::read::EvidenceBundle) of the testimony
    /// that the seal keeps, or no bytes. The root does not cover it.
    pub fn testimony(&self) -> &[u8] {
        &self.testimony
    }

    /// Replaces the testimony. An uncertified seal has none. Fails with `FileTooLarge`, and leaves
    /// no testimony, if the file would exceed its limit.
    pub fn set_testimony(&mut self, testimony: Vec<u8>) -> io::Result<()> {
        (self.header.testimony, self.testimony) = (None, Vec::new());
        check_limit(
            "size with testimony",
            self.body.len() + testimony.len(),
            MAX_BODY_BYTES,
        )?;
        if !testimony.is_empty() && !self.is_uncertified() {
            self.header.testimony = Some((testimony.len() as u32, crc32fast::hash(&testimony)));
            self.testimony = testimony;
        }
        Ok(())
    }

    /// Returns the number of readings in all leaves.
    pub fn reading_count(&self) -> u32 {
        self.header.reading_count
    }

    /// Returns the segment file.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.header.encode()[..], &self.body, &self.testimony].concat()
    }
}

fn create_tree(leaves: &[impl AsRef<[u8]>]) -> MerkleTree {
    let hashes: Vec<Hash> = leaves.iter().map(|leaf| hash_leaf(leaf.as_ref())).collect();
    MerkleTree::from_leaf_hashes(hashes)
}

fn check_limit(quantity: &str, value: usize, limit: usize) -> io::Result<()> {
    if value > limit {
        let message = format!("segment {quantity} is {value}; the limit is {limit}");
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
    }
    Ok(())
}

impl AsRef<[u8]> for Leaf {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

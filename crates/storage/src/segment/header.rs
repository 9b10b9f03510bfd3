//! The header of a segment file: its statement, signatures and group index.

use std::io;

use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{Hash, MerkleTree, Signature, Statement, StatementKind};
use pastnet_protocol::bytes::ByteReader;
use pastnet_protocol::{CellId, Error, Result, SensorId, StationId};

use super::{GROUP_LEAF_COUNT, MAX_BODY_BYTES, MAX_SEGMENT_LEAVES};
use crate::file_system::create_data_error;

const MAGIC: [u8; 7] = *b"PASTSEG";
const CERTIFIED_VERSION: u8 = 1;
/// The same layout, for uncertified readings. Its signatures only authorize the storage.
const UNCERTIFIED_VERSION: u8 = 2;
/// Version 1 with testimony after the groups, whose length and checksum end the header.
const TESTIMONY_VERSION: u8 = 3;
/// The magic, the version, and the length and checksum of the rest of the header.
pub(super) const PREFIX_BYTES: usize = 16;
pub(super) const MAX_HEADER_BYTES: usize = 1 << 20;

/// The index entry of one group of leaves.
#[derive(Debug, Clone)]
pub(super) struct GroupEntry {
    pub first_sensor: SensorId,
    /// The end of the group's bytes, relative to the end of the header.
    pub end_offset: u32,
    pub checksum: u32,
    /// The Merkle root of the group's leaves.
    pub root: Hash,
}

/// Returns the part of the segment's Merkle tree above the groups.
pub(super) fn create_group_tree(groups: &[GroupEntry]) -> MerkleTree {
    MerkleTree::from_leaf_hashes(groups.iter().map(|group| group.root).collect())
}

#[derive(Debug, Clone)]
pub(super) struct Header {
    pub is_uncertified: bool,
    pub cell: CellId,
    pub leaf_count: u32,
    pub reading_count: u32,
    pub first_ms: u64,
    pub last_ms: u64,
    pub root: Hash,
    pub signatures: Vec<Signature>,
    pub groups: Vec<GroupEntry>,
    /// The length and checksum of the testimony.
    pub testimony: Option<(u32, u32)>,
}

impl Header {
    /// Returns the offsets in the body, and the leaf count, of the group at `index`.
    pub fn locate_group(&self, index: usize) -> (std::ops::Range<usize>, usize) {
        let start = (index.checked_sub(1)).map_or(0, |previous| self.groups[previous].end_offset);
        let leaf_count = GROUP_LEAF_COUNT.min(self.leaf_count as usize - index * GROUP_LEAF_COUNT);
        (
            start as usize..self.groups[index].end_offset as usize,
            leaf_count,
        )
    }

    pub fn get_id(&self) -> SegmentId {
        let Self {
            first_ms,
            last_ms,
            root,
            ..
        } = *self;
        SegmentId {
            first_ms,
            last_ms,
            root,
            is_signed: !self.is_uncertified && !self.signatures.is_empty(),
        }
    }

    pub fn get_statement(&self) -> Statement {
        let Self {
            cell,
            leaf_count,
            root,
            ..
        } = *self;
        Statement {
            kind: StatementKind::Seal,
            cell,
            leaf_count,
            root,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        bytes.extend(self.cell.0.to_le_bytes());
        bytes.extend(self.leaf_count.to_le_bytes());
        bytes.extend(self.reading_count.to_le_bytes());
        bytes.extend(self.first_ms.to_le_bytes());
        bytes.extend(self.last_ms.to_le_bytes());
        bytes.extend(self.root);
        bytes.extend((self.signatures.len() as u16).to_le_bytes());
        for signature in &self.signatures {
            bytes.extend(signature.station.0.to_le_bytes());
            bytes.extend(signature.period.to_le_bytes());
            bytes.extend(signature.bytes);
            bytes.extend((signature.key_proof.len() as u16).to_le_bytes());
            bytes.extend(&signature.key_proof);
        }
        for group in &self.groups {
            bytes.extend(group.first_sensor.0.to_le_bytes());
            bytes.extend(group.end_offset.to_le_bytes());
            bytes.extend(group.checksum.to_le_bytes());
            bytes.extend(group.root);
        }
        if let Some((length, checksum)) = self.testimony {
            bytes.extend(length.to_le_bytes());
            bytes.extend(checksum.to_le_bytes());
        }
        let (length, checksum) = (bytes.len() as u32, crc32fast::hash(&bytes));
        let version = match self.is_uncertified {
            true => UNCERTIFIED_VERSION,
            false if self.testimony.is_some() => TESTIMONY_VERSION,
            false => CERTIFIED_VERSION,
        };
        [
            &MAGIC[..],
            &[version],
            &length.to_le_bytes(),
            &checksum.to_le_bytes(),
            &bytes,
        ]
        .concat()
    }

    /// Returns the version, and the length and checksum of the bytes that [`Self::decode`] needs.
    pub fn decode_prefix(prefix: [u8; PREFIX_BYTES]) -> io::Result<(u8, usize, u32)> {
        let [magic @ .., version, l0, l1, l2, l3, c0, c1, c2, c3] = prefix;
        let length = u32::from_le_bytes([l0, l1, l2, l3]) as usize;
        if magic != MAGIC || length > MAX_HEADER_BYTES - PREFIX_BYTES {
            return Err(create_data_error(
                "file does not start with a segment header",
            ));
        }
        if !(CERTIFIED_VERSION..=TESTIMONY_VERSION).contains(&version) {
            return Err(create_data_error(format!(
                "segment has format version {version}; expected {CERTIFIED_VERSION} to {TESTIMONY_VERSION}"
            )));
        }
        Ok((version, length, u32::from_le_bytes([c0, c1, c2, c3])))
    }

    /// Decodes the header after its prefix. Group offsets are ascending and within the limit.
    pub fn decode(version: u8, bytes: &[u8]) -> Result<Self> {
        let mut reader = ByteReader::new(bytes);
        let mut header = Self {
            is_uncertified: version == UNCERTIFIED_VERSION,
            cell: CellId(reader.read_u16()?),
            leaf_count: reader.read_u32()?,
            reading_count: reader.read_u32()?,
            first_ms: reader.read_u64()?,
            last_ms: reader.read_u64()?,
            root: reader.read_array()?,
            signatures: Vec::new(),
            groups: Vec::new(),
            testimony: None,
        };
        if !(1..=MAX_SEGMENT_LEAVES).contains(&(header.leaf_count as usize)) {
            return Err(Error::Malformed);
        }
        for _ in 0..reader.read_u16()? {
            let (station, period) = (StationId(reader.read_u16()?), reader.read_u32()?);
            let (bytes, proof_length) = (reader.read_array()?, reader.read_u16()?);
            let key_proof = reader.read_bytes(proof_length.into())?.to_vec();
            header.signatures.push(Signature {
                station,
                period,
                key_proof,
                bytes,
            });
        }
        let group_count = (header.leaf_count as usize).div_ceil(GROUP_LEAF_COUNT);
        header.groups.reserve(group_count);
        let mut start_offset = 0;
        for _ in 0..group_count {
            let group = GroupEntry {
                first_sensor: SensorId(reader.read_u32()?),
                end_offset: reader.read_u32()?,
                checksum: reader.read_u32()?,
                root: reader.read_array()?,
            };
            if !(start_offset..=MAX_BODY_BYTES as u32).contains(&group.end_offset) {
                return Err(Error::Malformed);
            }
            start_offset = group.end_offset;
            header.groups.push(group);
        }
        if version == TESTIMONY_VERSION {
            let (length, checksum) = (reader.read_u32()?, reader.read_u32()?);
            if length > MAX_BODY_BYTES as u32 - start_offset {
                return Err(Error::Malformed);
            }
            header.testimony = Some((length, checksum));
        }
        if reader.is_empty() {
            Ok(header)
        } else {
            Err(Error::Malformed)
        }
    }
}

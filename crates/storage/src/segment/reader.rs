//! Random access to one sensor's leaf in a segment file.

use std::cell::OnceCell;
use std::io;
use std::ops::RangeInclusive;

use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{Excerpt, MerkleTree, Signature, Statement};
use pastnet_protocol::SensorId;

use super::group::Group;
use super::header::{Header, PREFIX_BYTES, create_group_tree};
use super::{GROUP_LEAF_COUNT, Leaf, MAX_SEGMENT_LEAF_BYTES, check_limit, create_tree};
use crate::file_system::{File, create_data_error};

enum SegmentSource<'a> {
    File(Box<dyn File>),
    Bytes(&'a [u8]),
}

impl SegmentSource<'_> {
    fn read_range(&self, offset: usize, length: usize) -> io::Result<Vec<u8>> {
        let result = match self {
            Self::File(file) => file.read_range(offset as u64, length),
            Self::Bytes(bytes) => (bytes.get(offset..offset + length).map(<[u8]>::to_vec))
                .ok_or(io::ErrorKind::UnexpectedEof.into()),
        };
        result.map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => create_data_error("segment is truncated"),
            _ => error,
        })
    }

    fn read_checked(&self, offset: usize, length: usize, checksum: u32) -> io::Result<Vec<u8>> {
        let bytes = self.read_range(offset, length)?;
        if crc32fast::hash(&bytes) != checksum {
            return Err(create_data_error(format!(
                "segment checksum mismatch at offset {offset}"
            )));
        }
        Ok(bytes)
    }
}

/// Decodes only the parts of a segment that are asked for.
///
/// Any bytes are safe to read, and corruption fails with `InvalidData`, but the header is taken
/// as stated: use [`Segment::parse`](super::Segment::parse) on a file from another party, or
/// verify each excerpt.
pub struct SegmentReader<'a> {
    source: SegmentSource<'a>,
    header: Header,
    body_offset: usize,
    group_tree: OnceCell<MerkleTree>,
    /// The index and leaves of the group that the last excerpt came from.
    cached_group: Option<(usize, Vec<Leaf>)>,
}

impl<'a> SegmentReader<'a> {
    /// Reads the header of a segment in memory.
    pub fn from_bytes(bytes: &'a [u8]) -> io::Result<Self> {
        Self::from_source(SegmentSource::Bytes(bytes))
    }

    /// Reads the header of a segment file.
    pub fn from_file(file: Box<dyn File>) -> io::Result<Self> {
        Self::from_source(SegmentSource::File(file))
    }

    fn from_source(source: SegmentSource<'a>) -> io::Result<Self> {
        let mut prefix = [0; PREFIX_BYTES];
        prefix.copy_from_slice(&source.read_range(0, PREFIX_BYTES)?);
        let (version, length, checksum) = Header::decode_prefix(prefix)?;
        let header = Header::decode(
            version,
            &source.read_checked(PREFIX_BYTES, length, checksum)?,
        )
        .map_err(|error| create_data_error(format!("segment header is invalid: {error}")))?;
        let body_offset = PREFIX_BYTES + length;
        Ok(Self {
            source,
            header,
            body_offset,
            group_tree: OnceCell::new(),
            cached_group: None,
        })
    }

    /// Returns the identifier.
    pub fn id(&self) -> SegmentId {
        self.header.get_id()
    }

    /// Returns the seal statement.
    pub fn statement(&self) -> Statement {
        self.header.get_statement()
    }

    /// Returns whether the header says that no reading has a certificate.
    pub fn is_uncertified(&self) -> bool {
        self.header.is_uncertified
    }

    /// Returns the signatures; a proposal has none.
    pub fn signatures(&self) -> &[Signature] {
        &self.header.signatures
    }

    /// Returns the number of readings in all leaves.
    pub fn reading_count(&self) -> u32 {
        self.header.reading_count
    }

    /// Returns the leaf of `sensor`, if the segment has one.
    pub fn read_leaf(&self, sensor: SensorId) -> io::Result<Option<Leaf>> {
        match self.find_group(sensor) {
            Some(index) => Ok(self.read_group(index)?.decode_leaves(Some(sensor))?.pop()),
            None => Ok(None),
        }
    }

    /// Returns the highest sensor that has a leaf.
    pub fn find_last_sensor(&self) -> io::Result<Option<SensorId>> {
        let Some(index) = self.header.groups.len().checked_sub(1) else {
            return Ok(None);
        };
        let leaves = self.read_group(index)?.decode_leaves(None)?;
        Ok(leaves.last().map(|leaf| leaf.sensor))
    }

    /// Returns the leaves that the segment has of `sensors`, which ascend. Each group is decoded once.
    pub fn read_leaves(&self, sensors: &[SensorId]) -> io::Result<Vec<Leaf>> {
        let mut indices = Vec::from_iter(sensors.iter().filter_map(|it| self.find_group(*it)));
        indices.dedup();
        let mut leaves = Vec::new();
        for index in indices {
            let group = self.read_group(index)?.decode_leaves(None)?.into_iter();
            leaves.extend(group.filter(|leaf| sensors.binary_search(&leaf.sensor).is_ok()));
        }
        Ok(leaves)
    }

    /// Returns a segment file of the leaves at `leaf_indices`, up to the one with which their canonical
    /// size reaches `max_bytes`. Returns `None` unless the indices ascend and the first has a leaf.
    pub fn extract_leaves(&self, leaf_indices: &[u32], max_bytes: usize) -> Option<Vec<u8>> {
        let mut size_bytes = 0;
        let leaves = (leaf_indices.iter())
            .map_while(|index| self.read_leaf_at(*index).ok()?)
            .take_while(|leaf| {
                size_bytes += leaf.len();
                size_bytes - leaf.len() < max_bytes
            });
        Some(
            super::Segment::collect(self.header.cell, leaves)
                .ok()?
                .to_bytes(),
        )
    }

    fn read_leaf_at(&self, leaf_index: u32) -> io::Result<Option<Vec<u8>>> {
        if leaf_index >= self.header.leaf_count {
            return Ok(None);
        }
        let group = self.read_group(leaf_index as usize / GROUP_LEAF_COUNT)?;
        let mut leaves = group.decode_leaves(None)?.into_iter();
        Ok((leaves.nth(leaf_index as usize % GROUP_LEAF_COUNT)).map(|leaf| leaf.bytes))
    }

    /// Returns the leaf of `sensor` with its inclusion proof, if the segment has one.
    pub fn read_excerpt(&mut self, sensor: SensorId) -> io::Result<Option<Excerpt>> {
        Ok(self.read_proven_leaf(sensor)?.map(|(_, excerpt)| excerpt))
    }

    /// Like `read_excerpt`, and also returns the lowest and highest timestamp of the leaf.
    pub(crate) fn read_proven_leaf(
        &mut self,
        sensor: SensorId,
    ) -> io::Result<Option<((u64, u64), Excerpt)>> {
        let Some(group_index) = self.find_group(sensor) else {
            return Ok(None);
        };
        let leaves = match self.cached_group.take() {
            Some((index, leaves)) if index == group_index => leaves,
            _ => self.read_group(group_index)?.decode_leaves(None)?,
        };
        let result = leaves
            .iter()
            .position(|leaf| leaf.sensor == sensor)
            .map(|index| {
                let group_tree = self
                    .group_tree
                    .get_or_init(|| create_group_tree(&self.header.groups));
                let excerpt = Excerpt {
                    statement: self.statement(),
                    signatures: self.header.signatures.clone(),
                    leaf_index: (group_index * GROUP_LEAF_COUNT + index) as u32,
                    leaf: leaves[index].bytes.clone(),
                    proof: [
                        create_tree(&leaves).prove(index),
                        group_tree.prove(group_index),
                    ]
                    .concat(),
                };
                ((leaves[index].first_ms, leaves[index].last_ms), excerpt)
            });
        self.cached_group = Some((group_index, leaves));
        Ok(result)
    }

    /// Returns all canonical leaves, in sensor order.
    pub fn read_all_leaves(&self) -> io::Result<Vec<Vec<u8>>> {
        let (mut leaves, mut total_bytes) = (Vec::new(), 0);
        for index in 0..self.header.groups.len() {
            for leaf in self.read_group(index)?.decode_leaves(None)? {
                total_bytes += leaf.bytes.len();
                check_limit("total leaf size", total_bytes, MAX_SEGMENT_LEAF_BYTES)?;
                leaves.push(leaf.bytes);
            }
        }
        Ok(leaves)
    }

    /// Returns the leaves of a damaged segment that its root still proves, and the ranges of sensors that the
    /// other leaves can have, as the header states them. Fails if the header's groups do not have that root.
    pub fn read_intact_leaves(&self) -> io::Result<(Vec<Leaf>, Vec<RangeInclusive<SensorId>>)> {
        let groups = &self.header.groups;
        if create_group_tree(groups).root() != self.header.root {
            return Err(create_data_error("segment root does not match its groups"));
        }
        let (mut intact_leaves, mut lost_sensors, mut total_bytes) = (Vec::new(), Vec::new(), 0);
        for (index, group) in groups.iter().enumerate() {
            match self.read_group(index).and_then(|it| it.decode_leaves(None)) {
                Ok(leaves) if create_tree(&leaves).root() == group.root => {
                    total_bytes += leaves.iter().map(|leaf| leaf.bytes.len()).sum::<usize>();
                    check_limit("total leaf size", total_bytes, MAX_SEGMENT_LEAF_BYTES)?;
                    intact_leaves.extend(leaves);
                }
                _ => {
                    let last_sensor =
                        match (self.header.locate_group(index).1, groups.get(index + 1)) {
                            (1, _) => group.first_sensor,
                            (_, Some(next)) => SensorId(next.first_sensor.0.saturating_sub(1)),
                            (_, None) => SensorId(u32::MAX),
                        };
                    lost_sensors.push(group.first_sensor..=last_sensor);
                }
            }
        }
        Ok((intact_leaves, lost_sensors))
    }

    /// Returns whether the seal keeps testimony.
    pub fn has_testimony(&self) -> bool {
        self.header.testimony.is_some()
    }

    pub(super) fn read_testimony_bytes(&self) -> io::Result<Vec<u8>> {
        let (Some((length, checksum)), Some(last)) =
            (self.header.testimony, self.header.groups.last())
        else {
            return Ok(Vec::new());
        };
        (self.source).read_checked(
            self.body_offset + last.end_offset as usize,
            length as usize,
            checksum,
        )
    }

    /// Reads the whole file and checks every checksum, without decompressing.
    pub fn verify_checksums(&self) -> io::Result<()> {
        self.read_testimony_bytes()?;
        (0..self.header.groups.len()).try_for_each(|index| self.read_group_bytes(index).map(drop))
    }

    fn find_group(&self, sensor: SensorId) -> Option<usize> {
        self.header
            .groups
            .partition_point(|group| group.first_sensor <= sensor)
            .checked_sub(1)
    }

    fn read_group_bytes(&self, index: usize) -> io::Result<Vec<u8>> {
        let (range, checksum) = (
            self.header.locate_group(index).0,
            self.header.groups[index].checksum,
        );
        (self.source).read_checked(self.body_offset + range.start, range.len(), checksum)
    }

    fn read_group(&self, index: usize) -> io::Result<Group> {
        let (_, leaf_count) = self.header.locate_group(index);
        let first_sensor = self.header.groups[index].first_sensor;
        Group::decompress(&self.read_group_bytes(index)?, first_sensor, leaf_count)
    }
}

//! The compression of a segment's groups, applied to leaves of one sensor from several segments.

use std::io;

use pastnet_evidence::{LeafRef, push_varint};
use pastnet_protocol::SensorId;
use pastnet_protocol::bytes::ByteReader;

use super::group::{Group, encode_group};
use super::{Leaf, check_limit};
use crate::file_system::create_data_error;

/// A group ends with the leaf that brings it to this canonical size, or to this count.
const GROUP_BYTES: usize = 1 << 20;
const MAX_GROUP_LEAVES: usize = 32;
/// The largest total canonical size of one decompression.
const MAX_SERIES_BYTES: usize = 256 << 20;

impl Leaf {
    /// Appends `leaves`, which are of one sensor, to `output`: for each group, its number of leaves and
    /// of bytes as varints, and then those bytes.
    pub fn compress_series(mut leaves: &[&[u8]], output: &mut Vec<u8>) -> io::Result<()> {
        while !leaves.is_empty() {
            let (mut parsed, mut size_bytes, mut group) = (Vec::new(), 0, Vec::new());
            while size_bytes < GROUP_BYTES
                && parsed.len() < MAX_GROUP_LEAVES
                && let Some(leaf) = leaves.split_off_first()
            {
                size_bytes += leaf.len();
                parsed.push(LeafRef::parse(leaf).map_err(io::Error::other)?);
            }
            encode_group(&parsed, &mut group, &mut 0)?;
            push_varint(output, parsed.len() as u64);
            push_varint(output, group.len() as u64);
            output.extend(group);
        }
        Ok(())
    }

    /// Returns the leaves that calls of [`Self::compress_series`] have appended. Any bytes are safe to pass.
    pub fn decompress_series(sensor: SensorId, bytes: &[u8]) -> io::Result<Vec<Self>> {
        let (mut reader, mut leaves, mut total_bytes) = (ByteReader::new(bytes), Vec::new(), 0);
        while !reader.is_empty() {
            let mut read_group = || {
                let (leaf_count, length) = (reader.read_varint().ok()?, reader.read_varint().ok()?);
                Some((leaf_count, reader.read_bytes(length).ok()?))
            };
            let (leaf_count, group) =
                read_group().ok_or_else(|| create_data_error("a group of leaves is truncated"))?;
            check_limit("group leaf count", leaf_count, MAX_GROUP_LEAVES)?;
            for leaf in Group::decompress(group, sensor, leaf_count)?.decode_leaves(None)? {
                total_bytes += size_of_val(&leaf) + leaf.bytes.len();
                check_limit("total leaf size", total_bytes, MAX_SERIES_BYTES)?;
                leaves.push(leaf);
            }
        }
        Ok(leaves)
    }
}

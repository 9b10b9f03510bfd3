//! The short form of a proposal. Its signers hold the same certificates, so it names only the
//! indices of each leaf, in about 11 bytes instead of 300 per sensor and hour.

use pastnet_evidence::{Hash, LeafRef, Statement, hash_leaf};
use pastnet_protocol::CellId;
use pastnet_storage::{MAX_SEGMENT_LEAF_BYTES, MAX_SEGMENT_LEAVES, Segment, SegmentReader};
use serde::{Deserialize, Serialize};

use super::selection::Leaves;
use crate::ledger::{Ledger, Row};

/// The canonical size at which an answer ends. It compresses to about a sixth.
const ANSWER_LEAF_BYTES: usize = 192 << 10;
const MAX_REQUESTED_LEAVES: usize = 512;

/// Describes one leaf of a proposal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeafOutline {
    /// The difference of the sensor number from the previous leaf's.
    sensor_step: u32,
    /// The first index and the length of each run of consecutive indices.
    runs: Vec<(u32, u32)>,
    /// Shows which leaves differ. It depends on the root, so nobody can prepare a collision.
    checksum: [u8; 4],
}

fn compute_checksum(root: &Hash, leaf: &[u8]) -> [u8; 4] {
    let hash = hash_leaf([*root, hash_leaf(leaf)].as_flattened());
    std::array::from_fn(|index| hash[index])
}

/// Describes the certified `leaves` under `root`.
pub fn outline_leaves(root: &Hash, leaves: &Leaves) -> Vec<LeafOutline> {
    let mut previous_number = 0;
    let outline_leaf = |bytes: &Vec<u8>| {
        let leaf = LeafRef::parse(bytes).ok()?;
        let indices: Vec<u32> = leaf.iter().map(|(reading, _)| reading.index).collect();
        let runs = indices.chunk_by(|left, right| left + 1 == *right);
        let number = leaf.sensor().number();
        Some(LeafOutline {
            sensor_step: number - std::mem::replace(&mut previous_number, number),
            runs: runs.map(|run| (run[0], run.len() as u32)).collect(),
            checksum: compute_checksum(root, bytes),
        })
    };
    leaves.iter().filter_map(outline_leaf).collect()
}

/// A proposal whose leaves are being collected.
pub struct PartialLeaves {
    root: Hash,
    outlines: Vec<LeafOutline>,
    /// One for each outline, or none before [`Self::build_own_leaves`]. A missing leaf is empty.
    pub leaves: Leaves,
}

impl PartialLeaves {
    /// Returns `None` if `outlines` cannot describe the leaves of `statement`.
    pub fn new(statement: &Statement, outlines: Vec<LeafOutline>) -> Option<Self> {
        let is_valid = outlines.len() == statement.leaf_count as usize
            && (1..=MAX_SEGMENT_LEAVES).contains(&outlines.len())
            && outlines[1..].iter().all(|outline| outline.sensor_step > 0);
        is_valid.then_some(Self {
            root: statement.root,
            outlines,
            leaves: Vec::new(),
        })
    }

    /// Builds each leaf from the local certificates, and keeps it if it has the proposer's checksum.
    pub fn build_own_leaves(&mut self, ledger: &Ledger) {
        let (mut number, quorum) = (0usize, ledger.rules().quorum);
        let mut build_leaf = |outline: &LeafOutline| {
            number = number.saturating_add(outline.sensor_step as usize);
            let is_listed = |row: &Row| {
                let runs = &outline.runs[..outline.runs.partition_point(|run| run.0 <= row.index)];
                (runs.last()).is_some_and(|run| row.index.wrapping_sub(run.0) < run.1)
            };
            let series = ledger.list_series().get(number)?.view_all_rows();
            let leaf = series
                .encode_leaf(|row| row.get_sealable_time(quorum).filter(|_| is_listed(row)))?;
            (compute_checksum(&self.root, &leaf) == outline.checksum).then(|| leaf[..].to_vec())
        };
        let leaves = (self.outlines.iter()).map(|outline| build_leaf(outline).unwrap_or_default());
        self.leaves = leaves.collect();
    }

    /// Returns the first indices of the missing leaves.
    pub fn list_missing(&self) -> Vec<u32> {
        let missing = (self.leaves.iter().zip(0..))
            .filter_map(|(leaf, index)| leaf.is_empty().then_some(index));
        missing.take(MAX_REQUESTED_LEAVES).collect()
    }

    /// Adds the leaves of an answer. Returns false unless they are the first missing ones.
    pub fn add_leaves(&mut self, segment: &[u8]) -> bool {
        let leaves = SegmentReader::from_bytes(segment).and_then(|reader| reader.read_all_leaves());
        let is_valid = leaves.is_ok_and(|leaves| {
            (self.list_missing().into_iter().zip(leaves)).all(|(index, leaf)| {
                let is_expected =
                    compute_checksum(&self.root, &leaf) == self.outlines[index as usize].checksum;
                self.leaves[index as usize] = leaf;
                is_expected
            })
        });
        is_valid && self.leaves.iter().map(Vec::len).sum::<usize>() <= MAX_SEGMENT_LEAF_BYTES
    }
}

/// Returns a segment file of the first of `leaves` at `leaf_indices`, which must ascend.
pub fn encode_requested_leaves(
    cell: CellId,
    leaves: &Leaves,
    leaf_indices: &[u32],
) -> Option<Vec<u8>> {
    let mut size_bytes = 0;
    let selected = (leaf_indices.iter().take(MAX_REQUESTED_LEAVES))
        .map_while(|index| leaves.get(*index as usize))
        .take_while(|leaf| {
            size_bytes += leaf.len();
            size_bytes - leaf.len() < ANSWER_LEAF_BYTES
        });
    let segment = Segment::build(cell, &Vec::from_iter(selected));
    Some(segment.ok()?.to_bytes())
}

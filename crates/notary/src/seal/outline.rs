//! The short form of a proposal. Its signers hold the same certificates, so it names only the
//! indices of each leaf, in about 11 bytes instead of 300 per sensor and hour.

use pastnet_evidence::{Hash, LeafRef, Statement, hash_leaf};
use pastnet_protocol::CellId;
use pastnet_storage::{MAX_SEGMENT_LEAF_BYTES, MAX_SEGMENT_LEAVES, Segment, SegmentReader};
use serde::{Deserialize, Serialize};

use crate::ledger::{Ledger, Row};

pub const MAX_REQUESTED_LEAVES: usize = 512;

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

/// Describes the leaves of the certified `segment` with `root`.
pub fn outline_leaves(root: &Hash, segment: &Segment) -> Vec<LeafOutline> {
    let mut previous_number = 0;
    let outline_leaf = |bytes: Vec<u8>| {
        let leaf = LeafRef::parse(&bytes).ok()?;
        let indices: Vec<u32> = leaf.iter().map(|(reading, _)| reading.index).collect();
        let runs = indices.chunk_by(|left, right| left + 1 == *right);
        let number = leaf.sensor().number();
        Some(LeafOutline {
            sensor_step: number - std::mem::replace(&mut previous_number, number),
            runs: runs.map(|run| (run[0], run.len() as u32)).collect(),
            checksum: compute_checksum(root, &bytes),
        })
    };
    segment.list_leaves().filter_map(outline_leaf).collect()
}

/// A proposal whose leaves are being collected.
#[derive(Default)]
pub struct PartialLeaves {
    root: Hash,
    outlines: Vec<LeafOutline>,
    /// After [`Self::build_own_leaves`], the segment of those leaves, if there are any.
    pub own: Option<Option<Segment>>,
    /// The indices of the other leaves, and the first of those leaves.
    missing_indices: Vec<u32>,
    fetched: Vec<Vec<u8>>,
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
            ..Self::default()
        })
    }

    /// Builds each leaf from the local certificates, and keeps it if it has the proposer's checksum.
    pub fn build_own_leaves(&mut self, ledger: &Ledger) {
        let (mut number, quorum) = (0usize, ledger.rules().quorum);
        let mut build_leaf = |outline: &LeafOutline| {
            number = number.saturating_add(outline.sensor_step as usize);
            let mut previous_index = None;
            let mut is_listed = |row: &Row| {
                let runs = &outline.runs[..outline.runs.partition_point(|run| run.0 <= row.index)];
                (runs.last()).is_some_and(|run| row.index.wrapping_sub(run.0) < run.1)
                    && previous_index.replace(row.index) != Some(row.index)
            };
            let series = ledger.list_series().get(number)?.view_all_rows();
            let leaf = series
                .encode_leaf(|row| row.get_sealable_time(quorum).filter(|_| is_listed(row)))?;
            (compute_checksum(&self.root, &leaf) == outline.checksum).then_some(leaf)
        };
        let leaves = (self.outlines.iter().zip(0..)).filter_map(|(outline, index)| {
            let leaf = build_leaf(outline);
            self.missing_indices.extend(leaf.is_none().then_some(index));
            leaf
        });
        self.own = Some(Segment::collect(ledger.rules().cell, leaves).ok());
    }

    /// Returns the first indices of the missing leaves.
    pub fn list_missing(&self) -> Vec<u32> {
        let indices = self.missing_indices.iter().skip(self.fetched.len());
        indices.take(MAX_REQUESTED_LEAVES).copied().collect()
    }

    /// Adds the leaves of an answer. Returns false unless they are the first missing ones.
    pub fn add_leaves(&mut self, segment: &[u8]) -> bool {
        let leaves = SegmentReader::from_bytes(segment).and_then(|reader| reader.read_all_leaves());
        let is_valid = leaves.is_ok_and(|leaves| {
            (self.list_missing().into_iter().zip(leaves)).all(|(index, leaf)| {
                let checksum = compute_checksum(&self.root, &leaf);
                self.fetched.push(leaf);
                checksum == self.outlines[index as usize].checksum
            })
        });
        is_valid && self.fetched.iter().map(Vec::len).sum::<usize>() <= MAX_SEGMENT_LEAF_BYTES
    }

    /// Returns the segment of the own and the fetched leaves. The caller checks its statement.
    pub fn take_segment(&mut self, cell: CellId) -> Option<Segment> {
        if self.fetched.is_empty() {
            return self.own.take()?;
        }
        let mut own = self.own.iter().flatten().flat_map(Segment::list_leaves);
        let mut fetched = self.fetched.drain(..);
        let get_leaf = |index| match self.missing_indices.binary_search(&index) {
            Ok(_) => fetched.next(),
            Err(_) => own.next(),
        };
        Segment::collect(cell, (0..).map_while(get_leaf)).ok()
    }
}

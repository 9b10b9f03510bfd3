//! Merkle trees and inclusion proofs as RFC 6962 section 2.1 defines them.

use crate::hash::{Hash, hash_parts};

/// Returns the RFC 6962 hash of a leaf's bytes.
pub fn hash_leaf(leaf: &[u8]) -> Hash {
    hash_parts(&[&[0], leaf])
}

pub(crate) fn hash_node(left: &Hash, right: &Hash) -> Hash {
    hash_parts(&[&[1], left, right])
}

/// A Merkle tree with all its levels, so that a proof needs no hashing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MerkleTree {
    /// The leaf hashes first. A node without a sibling is copied to the next level.
    levels: Vec<Vec<Hash>>,
}

impl MerkleTree {
    /// Builds the tree over results of [`hash_leaf`].
    pub fn from_leaf_hashes(leaf_hashes: Vec<Hash>) -> Self {
        let mut levels = vec![leaf_hashes];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let parents = level
                .chunks(2)
                .map(|pair| {
                    pair.get(1)
                        .map_or(pair[0], |right| hash_node(&pair[0], right))
                })
                .collect();
            levels.push(parents);
        }
        Self { levels }
    }

    /// Returns the hashes that the tree was built from.
    pub fn get_leaf_hashes(&self) -> &[Hash] {
        &self.levels[0]
    }

    /// Returns the root, which for an empty tree is the digest of no bytes.
    pub fn root(&self) -> Hash {
        let top = self.levels.last().and_then(|level| level.first());
        top.copied().unwrap_or_else(|| hash_parts(&[]))
    }

    /// Returns the audit path of the leaf at `leaf_index`, from the leaf upwards.
    pub fn prove(&self, leaf_index: usize) -> Vec<Hash> {
        let levels = self.levels.iter().enumerate();
        levels
            .filter_map(|(height, level)| level.get((leaf_index >> height) ^ 1).copied())
            .collect()
    }
}

/// Returns the root that `proof` implies for `leaf_hash` at `leaf_index` of `leaf_count` leaves,
/// or `None` if the index is out of range or the proof has the wrong length.
pub fn compute_proof_root(
    leaf_hash: Hash,
    leaf_index: u32,
    leaf_count: u32,
    proof: &[Hash],
) -> Option<Hash> {
    if leaf_index >= leaf_count {
        return None;
    }
    let (mut hash, mut index, mut last_index) = (leaf_hash, leaf_index, leaf_count - 1);
    let mut siblings = proof.iter();
    while last_index > 0 {
        if index % 2 == 1 {
            hash = hash_node(siblings.next()?, &hash);
        } else if index < last_index {
            hash = hash_node(&hash, siblings.next()?);
        }
        index /= 2;
        last_index /= 2;
    }
    siblings.next().is_none().then_some(hash)
}

/// Returns the nodes that prove some leaves of a tree of `leaf_count` together, by level and then
/// from the left. `paths` has the index and audit path of each, in strictly ascending order.
pub fn merge_paths(leaf_count: u32, mut paths: Vec<(u32, &[Hash])>) -> Vec<Hash> {
    let (mut nodes, mut width) = (Vec::new(), leaf_count);
    while width > 1 {
        let mut parents = Vec::new();
        for siblings in paths.chunk_by(|left, right| left.0 / 2 == right.0 / 2) {
            let (index, mut path) = siblings[0];
            if index ^ 1 < width {
                nodes.extend(path.split_off_first().filter(|_| siblings.len() == 1));
            }
            parents.push((index / 2, path));
        }
        (paths, width) = (parents, width.div_ceil(2));
    }
    nodes
}

/// Reverses [`merge_paths`]: returns the root and the audit path of each of `leaves`, which have
/// an index and a hash and ascend strictly. Returns `None` if an index or the number of `nodes` is wrong.
pub fn compute_paths(
    leaf_count: u32,
    leaves: Vec<(u32, Hash)>,
    nodes: &[Hash],
) -> Option<(Hash, Vec<Vec<Hash>>)> {
    leaves.last().filter(|(index, _)| *index < leaf_count)?;
    let height = leaf_count.ilog2() as usize + 1;
    let mut paths: Vec<_> = leaves.iter().map(|_| Vec::with_capacity(height)).collect();
    // Each node, with the range of the leaves below it.
    let mut level: Vec<_> = (leaves.into_iter().enumerate())
        .map(|(number, (index, hash))| (index, hash, number..number + 1))
        .collect();
    let (mut nodes, mut width) = (nodes.iter().copied(), leaf_count);
    while width > 1 {
        let mut parents = Vec::new();
        for siblings in level.chunk_by(|left, right| left.0 / 2 == right.0 / 2) {
            let (first, last) = (&siblings[0], &siblings[siblings.len() - 1]);
            let mut hash = first.1;
            if first.0 ^ 1 < width {
                let left = if first.0 % 2 == 0 {
                    first.1
                } else {
                    nodes.next()?
                };
                let right = if last.0 % 2 == 1 {
                    last.1
                } else {
                    nodes.next()?
                };
                for (index, _, below) in siblings {
                    let sibling = if index % 2 == 0 { right } else { left };
                    paths[below.clone()]
                        .iter_mut()
                        .for_each(|path| path.push(sibling));
                }
                hash = hash_node(&left, &right);
            }
            parents.push((first.0 / 2, hash, first.2.start..last.2.end));
        }
        (level, width) = (parents, width.div_ceil(2));
    }
    nodes.next().is_none().then_some((level[0].1, paths))
}

//! Merkle trees and inclusion proofs as RFC 6962 section 2.1 defines them.

use crate::hash::{Hash, hash_parts};

/// Returns the RFC 6962 hash of a leaf's bytes.
pub fn hash_leaf(leaf: &[u8]) -> Hash {
    hash_parts(&[&[0], leaf])
}

fn hash_node(left: &Hash, right: &Hash) -> Hash {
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

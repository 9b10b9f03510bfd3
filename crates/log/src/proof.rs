//! The inclusion and consistency proofs of RFC 6962.

use std::collections::HashMap;
use std::ops::Range;

use pastnet_evidence::Hash;

use crate::tree::compute_root;
use crate::{Error, Result, TILE_WIDTH, Tile, TileKind, TreeHead, hash_node};

/// Returns where a subtree of at least two entries splits.
fn find_split(range: &Range<u64>) -> u64 {
    range.start + (1 << (range.end - range.start - 1).ilog2())
}

/// Descends from the root of `size` entries towards the entry `index`, until `is_last` accepts a
/// subtree. Returns that subtree, and its siblings from there upwards.
fn descend(
    size: u64,
    index: u64,
    is_last: impl Fn(&Range<u64>) -> bool,
) -> (Range<u64>, Vec<Range<u64>>) {
    let (mut subtree, mut siblings) = (0..size, Vec::new());
    while subtree.end - subtree.start > 1 && !is_last(&subtree) {
        let split = find_split(&subtree);
        let (left, right) = (subtree.start..split, split..subtree.end);
        let (next, sibling) = match index < split {
            true => (left, right),
            false => (right, left),
        };
        subtree = next;
        siblings.push(sibling);
    }
    siblings.reverse();
    (subtree, siblings)
}

/// Checks that `leaf_hash` is that of the entry `index` of the tree `head`.
pub fn verify_inclusion(
    leaf_hash: Hash,
    index: u64,
    head: &TreeHead,
    proof: &[Hash],
) -> Result<()> {
    let (size, mut root) = (head.size, leaf_hash);
    let (_, siblings) = descend(size, index, |_| false);
    for (sibling, hash) in siblings.iter().zip(proof) {
        root = match sibling.start > index {
            true => hash_node(&root, hash),
            false => hash_node(hash, &root),
        };
    }
    match index < size && siblings.len() == proof.len() && root == head.root {
        true => Ok(()),
        false => Err(Error::InvalidProof { size }),
    }
}

/// Checks that the tree `new` starts with the entries of the tree `old`.
pub fn verify_consistency(old: &TreeHead, new: &TreeHead, mut proof: &[Hash]) -> Result<()> {
    let failure = Error::InvalidProof { size: new.size };
    if old.size == 0 || old.size > new.size {
        let is_prefix = old.size == 0 && old.root == compute_root(&[]) && proof.is_empty();
        return (is_prefix && (new.size > 0 || new.root == old.root))
            .then_some(())
            .ok_or(failure);
    }
    let (subtree, siblings) = descend(new.size, old.size - 1, |range| range.end == old.size);
    let mut old_root = match subtree.start {
        0 => old.root,
        _ => *proof.split_off_first().ok_or(failure.clone())?,
    };
    let mut new_root = old_root;
    for (sibling, hash) in siblings.iter().zip(proof) {
        if sibling.start >= old.size {
            new_root = hash_node(&new_root, hash);
        } else {
            (old_root, new_root) = (hash_node(hash, &old_root), hash_node(hash, &new_root));
        }
    }
    (siblings.len() == proof.len() && (old_root, new_root) == (old.root, new.root))
        .then_some(())
        .ok_or(failure)
}

/// Computes proofs from hash tiles, which it does not check. A method that lacks a tile returns it as
/// its error, so that the caller reads it, inserts it and repeats the call.
///
/// # Panics
///
/// Each method panics if a size exceeds that of the log, or an index that size.
#[derive(Clone, Debug)]
pub struct TileCache {
    log_size: u64,
    tiles: HashMap<Tile, Vec<Hash>>,
}

impl TileCache {
    /// Bounds the memory to 8 MiB.
    const MAX_TILE_COUNT: usize = 1024;

    /// Uses the tiles of a log with `log_size` entries, which also prove all smaller trees.
    pub fn new(log_size: u64) -> Self {
        let tiles = HashMap::new();
        Self { log_size, tiles }
    }

    pub fn insert_tile(&mut self, tile: Tile, bytes: &[u8]) -> Result<()> {
        if self.tiles.len() >= Self::MAX_TILE_COUNT {
            self.tiles.clear();
        }
        self.tiles.insert(tile, tile.decode_hashes(bytes)?);
        Ok(())
    }

    /// Returns the audit path of the entry `index` in the tree of `size` entries.
    pub fn prove_inclusion(&self, index: u64, size: u64) -> Result<Vec<Hash>, Tile> {
        assert!(index < size, "index is {index}; expected below {size}");
        let siblings = descend(size, index, |_| false).1.into_iter();
        siblings.map(|range| self.hash_subtree(range)).collect()
    }

    /// Returns the proof that the tree of `new_size` entries extends that of `old_size`.
    pub fn prove_consistency(&self, old_size: u64, new_size: u64) -> Result<Vec<Hash>, Tile> {
        assert!(
            old_size <= new_size,
            "old_size {old_size} exceeds {new_size}"
        );
        let Some(last_index) = old_size.checked_sub(1) else {
            return Ok(Vec::new());
        };
        let (subtree, siblings) = descend(new_size, last_index, |range| range.end == old_size);
        let ranges = (subtree.start > 0).then_some(subtree).into_iter();
        (ranges.chain(siblings).map(|range| self.hash_subtree(range))).collect()
    }

    /// Returns the root of the first `size` entries.
    pub fn compute_root(&self, size: u64) -> Result<Hash, Tile> {
        match size {
            0 => Ok(compute_root(&[])),
            _ => self.hash_subtree(0..size),
        }
    }

    /// Returns the root of the subtree with the entries `range`, which must be one of RFC 6962.
    pub fn hash_subtree(&self, range: Range<u64>) -> Result<Hash, Tile> {
        assert!(range.end <= self.log_size, "{range:?} exceeds the log");
        let count = range.end - range.start;
        if !count.is_power_of_two() {
            let split = find_split(&range);
            let left = self.hash_subtree(range.start..split)?;
            return Ok(hash_node(&left, &self.hash_subtree(split..range.end)?));
        }
        let level = count.ilog2() / 8;
        let (first, count) = (range.start >> (8 * level), count >> (8 * level));
        let tile = (TileKind::Hashes { level: level as u8 })
            .get_tile(first / TILE_WIDTH, self.log_size)
            .expect("the subtree is inside the log");
        let hashes = self.tiles.get(&tile).ok_or(tile)?;
        let offset = (first % TILE_WIDTH) as usize;
        Ok(compute_root(&hashes[offset..][..count as usize]))
    }
}

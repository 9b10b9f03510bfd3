//! The right edge of the tree, which suffices to append to it.

use pastnet_evidence::{Hash, MerkleTree, hash_leaf};

use crate::{
    BundleSummary, Entry, Error, Result, TILE_WIDTH, Tile, TileKind, TreeHead, encode_bundle,
    hash_node,
};

/// Returns the RFC 6962 root over `hashes`.
pub(crate) fn compute_root(hashes: &[Hash]) -> Hash {
    MerkleTree::from_leaf_hashes(hashes.to_vec()).root()
}

/// The hashes of the partial tile of each level. The default is the empty tree.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TreeEdge {
    size: u64,
    levels: [Vec<Hash>; 8],
}

impl TreeEdge {
    /// Returns the edge of the tree `head` from the result of [`Self::list_hashes`], which it checks.
    pub fn from_hashes(head: &TreeHead, mut hashes: &[Hash]) -> Result<Self> {
        let size = head.size;
        let levels = size.to_le_bytes().map(|count| {
            let level = hashes.split_off(..usize::from(count));
            level.unwrap_or_default().to_vec()
        });
        let edge = Self { size, levels };
        let counts = edge.levels.iter().map(Vec::len);
        if !hashes.is_empty() || !counts.eq(size.to_le_bytes().map(usize::from)) {
            return Err(Error::Inconsistent { size });
        }
        edge.check_head(head).map(|()| edge)
    }

    /// Returns the hashes of the partial tiles, from level 0 upwards.
    pub fn list_hashes(&self) -> Vec<Hash> {
        self.levels.concat()
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn compute_root(&self) -> Hash {
        let mut root = None;
        for mut hashes in self.levels.iter().map(Vec::as_slice) {
            while !hashes.is_empty() {
                let subtree_width = 1 << hashes.len().trailing_zeros();
                let (rest, subtree) = hashes.split_at(hashes.len() - subtree_width);
                let left = compute_root(subtree);
                root = Some(root.map_or(left, |right| hash_node(&left, &right)));
                hashes = rest;
            }
        }
        root.unwrap_or_else(|| compute_root(&[]))
    }

    /// Fails unless this is the tree `head`.
    pub fn check_head(&self, head: &TreeHead) -> Result<()> {
        match (self.size, self.compute_root()) == (head.size, head.root) {
            true => Ok(()),
            false => Err(Error::Inconsistent { size: head.size }),
        }
    }

    /// Appends a leaf, and passes the level and hashes of each tile that becomes full.
    pub(crate) fn push(&mut self, mut hash: Hash, mut on_full_tile: impl FnMut(u8, &[Hash])) {
        self.size += 1;
        for (level, hashes) in (0..).zip(&mut self.levels) {
            hashes.push(hash);
            if (hashes.len() as u64) < TILE_WIDTH {
                break;
            }
            on_full_tile(level, hashes);
            hash = compute_root(hashes);
            hashes.clear();
        }
    }
}

/// Produces the tiles of a growing log. They depend only on its entries. The default is the empty log.
#[derive(Clone, Debug, Default)]
pub struct TreeBuilder {
    edge: TreeEdge,
    /// The items of the partial bundle and of the partial index tile.
    entries: Vec<Vec<u8>>,
    summaries: Vec<Vec<u8>>,
}

impl TreeBuilder {
    /// Returns the partial tiles of a log with `size` entries.
    pub fn list_partial_tiles(size: u64) -> Vec<Tile> {
        let kinds = (0..8).map(|level| TileKind::Hashes { level });
        let kinds = kinds.chain([TileKind::Entries, TileKind::Index]);
        Vec::from_iter(kinds.filter_map(|kind| kind.get_partial_tile(size)))
    }

    /// Continues the log `head` from the `files` of [`Self::list_partial_tiles`], which it checks.
    pub fn resume(head: &TreeHead, files: &[Vec<u8>]) -> Result<Self> {
        let (mut builder, mut hashes) = (Self::default(), Vec::new());
        let inconsistency = Error::Inconsistent { size: head.size };
        for (index, tile) in Self::list_partial_tiles(head.size).iter().enumerate() {
            let file = files.get(index).ok_or(inconsistency.clone())?;
            let copy_items = || {
                let items = tile.decode_items(file)?;
                Ok(Vec::from_iter(items.into_iter().map(<[u8]>::to_vec)))
            };
            match tile.kind {
                TileKind::Hashes { .. } => hashes.extend(tile.decode_hashes(file)?),
                TileKind::Entries => builder.entries = copy_items()?,
                TileKind::Index => builder.summaries = copy_items()?,
            }
        }
        builder.edge = TreeEdge::from_hashes(head, &hashes)?;
        let leaf_hashes = builder.entries.iter().map(|entry| hash_leaf(entry));
        match leaf_hashes.eq(builder.edge.levels[0].iter().copied()) {
            true => Ok(builder),
            false => Err(inconsistency),
        }
    }

    pub fn get_edge(&self) -> &TreeEdge {
        &self.edge
    }

    /// Appends the encoded `entries`, and returns the tiles that become full. After an error, the
    /// builder must not be used.
    pub fn append(&mut self, entries: &[impl AsRef<[u8]>]) -> Result<Vec<(Tile, Vec<u8>)>> {
        let mut files = Vec::new();
        for entry in entries.iter().map(AsRef::as_ref) {
            let size = self.edge.size + 1;
            let mut add_file = |kind: TileKind, bytes| {
                let tile = kind.get_tile(kind.count_items(size) / TILE_WIDTH - 1, size);
                files.extend(tile.map(|tile| (tile, bytes)));
            };
            self.edge.push(hash_leaf(entry), |level, hashes| {
                add_file(TileKind::Hashes { level }, hashes.concat());
            });
            self.entries.push(entry.to_vec());
            if self.entries.len() as u64 == TILE_WIDTH {
                let bundle = std::mem::take(&mut self.entries);
                let decoded: Result<Vec<_>> = bundle.iter().map(|it| Entry::decode(it)).collect();
                (self.summaries).push(BundleSummary::from_entries(&decoded?).encode());
                add_file(TileKind::Entries, encode_bundle(&bundle));
            }
            if self.summaries.len() as u64 == TILE_WIDTH {
                let summaries = std::mem::take(&mut self.summaries);
                add_file(TileKind::Index, encode_bundle(&summaries));
            }
        }
        Ok(files)
    }

    /// Returns the partial tiles that the log did not have at `old_size`.
    pub fn encode_partial_tiles(&self, old_size: u64) -> Vec<(Tile, Vec<u8>)> {
        let old_tiles = Self::list_partial_tiles(old_size);
        let tiles = Self::list_partial_tiles(self.edge.size).into_iter();
        let encode_tile = |tile: Tile| match tile.kind {
            TileKind::Hashes { level } => (tile, self.edge.levels[usize::from(level)].concat()),
            TileKind::Entries => (tile, encode_bundle(&self.entries)),
            TileKind::Index => (tile, encode_bundle(&self.summaries)),
        };
        Vec::from_iter(
            tiles
                .filter(|tile| !old_tiles.contains(tile))
                .map(encode_tile),
        )
    }
}

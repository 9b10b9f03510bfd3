//! Reads a log's entries in order, and checks them against its tree heads.

use std::collections::BTreeMap;

use pastnet_evidence::hash_leaf;

use crate::{Entry, Error, Result, TILE_WIDTH, Tile, TileKind, TreeEdge, TreeHead};

/// Hashes the bundles of a log. Its entries are proved only when [`Self::finish`] succeeds.
#[derive(Clone, Debug)]
pub struct LogScanner {
    edge: TreeEdge,
    size: u64,
    /// The tree heads that are still to be checked, by size.
    heads: BTreeMap<u64, TreeHead>,
}

impl LogScanner {
    /// Starts at the first entry of the log `head`.
    pub fn new(head: &TreeHead) -> Self {
        Self::resume(TreeEdge::default(), head)
    }

    /// Starts after the entries of `edge`, and so also proves that `head` extends them.
    pub fn resume(edge: TreeEdge, head: &TreeHead) -> Self {
        Self {
            edge,
            size: head.size,
            heads: BTreeMap::from([(head.size, head.clone())]),
        }
    }

    /// Requires that the log has the earlier tree `head`. Fails for one that the scan cannot reach.
    pub fn expect_head(&mut self, head: &TreeHead) -> Result<()> {
        let size = head.size;
        if size == self.edge.get_size() {
            return self.edge.check_head(head);
        }
        let is_reachable = (self.edge.get_size()..=self.size).contains(&size);
        match is_reachable && self.heads.entry(size).or_insert(head.clone()).root == head.root {
            true => Ok(()),
            false => Err(Error::Inconsistent { size }),
        }
    }

    /// Iterates over the bundles that [`Self::push_bundle`] still needs.
    pub fn list_bundles(&self) -> impl Iterator<Item = Tile> + use<> {
        let (start, size) = (self.edge.get_size(), self.size);
        let indices = (start / TILE_WIDTH..).take_while(move |_| start < size);
        indices.map_while(move |index| TileKind::Entries.get_tile(index, size))
    }

    /// Returns the path of the next bundle, or `None` at the end.
    pub fn next_path(&self) -> Option<String> {
        Some(self.list_bundles().next()?.format_path())
    }

    /// Takes the file of the next bundle, and returns its new entries with their indices.
    pub fn push_bundle(&mut self, bytes: &[u8]) -> Result<Vec<(u64, Entry)>> {
        let tile = (self.list_bundles().next())
            .ok_or_else(|| Error::malformed("bundle", "it follows the last one"))?;
        let known_count = (self.edge.get_size() % TILE_WIDTH) as usize;
        let mut entries = Vec::with_capacity(tile.width);
        for item in &tile.decode_items(bytes)?[known_count..] {
            entries.push((self.edge.get_size(), Entry::decode(item)?));
            self.edge.push(hash_leaf(item), |_, _| {});
            if let Some(head) = self.heads.get(&self.edge.get_size()) {
                self.edge.check_head(head)?;
            }
        }
        Ok(entries)
    }

    /// Checks that all entries were read, and returns the edge from which a later scan resumes.
    pub fn finish(self) -> Result<TreeEdge> {
        self.edge.check_head(&self.heads[&self.size])?;
        Ok(self.edge)
    }
}

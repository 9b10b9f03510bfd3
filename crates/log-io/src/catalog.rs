//! Tells the writer what is logged, with memory that follows the records and not the seals.

use std::collections::{BTreeMap, HashSet};

use anyhow::Result;
use futures::TryStreamExt;
use pastnet_archive::LogReader;
use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{Hash, RootFingerprint, Statement, StatementKind};
use pastnet_log::{
    BundleSummary, Entry, LogScanner, NumberSet, SealEntry, SealSalter, TILE_WIDTH, TileKind,
    TreeEdge, TreeHead, get_day,
};
use pastnet_protocol::CellId;

use crate::files::read_bundles;

/// A seal by its name in the archive. These ascend by time.
pub type ArchivedSeal = (SegmentId, CellId);

/// What is known of the first entries of a log. The default knows none.
#[derive(Default)]
pub struct Catalog {
    edge: TreeEdge,
    record_ids: HashSet<Hash>,
    /// One for each full bundle.
    summaries: Vec<BundleSummary>,
    /// The entries of the partial bundle.
    tail: Vec<Entry>,
}

impl Catalog {
    /// Reads the entries of `log` that are new in the tree `head`. After an error it knows none.
    pub async fn update(&mut self, log: &LogReader, head: &TreeHead) -> Result<()> {
        let mut catalog = std::mem::take(self);
        let mut bundles = read_bundles(log, catalog.edge.get_size()..head.size, head.size);
        let mut scanner = LogScanner::resume(catalog.edge, head);
        while let Some((tile, bundle)) = bundles.try_next().await? {
            for (_, entry) in scanner.push_bundle(&bundle)? {
                if let Entry::Record(record) = &entry {
                    catalog.record_ids.insert(record.id);
                }
                catalog.tail.push(entry);
            }
            if tile.is_full() {
                let entries = std::mem::take(&mut catalog.tail);
                catalog
                    .summaries
                    .push(BundleSummary::from_entries(&entries));
            }
        }
        catalog.edge = scanner.finish()?;
        *self = catalog;
        Ok(())
    }

    pub fn has_record(&self, id: &Hash) -> bool {
        self.record_ids.contains(id)
    }

    /// Returns the logged entries that have the cell and time range of one of `seals`. It reads only
    /// the bundles of their days.
    pub async fn find_seal_entries(
        &self,
        log: &LogReader,
        seals: &[ArchivedSeal],
    ) -> Result<SealEntries> {
        let keys = seals
            .iter()
            .map(|(id, cell)| (*cell, id.first_ms, id.last_ms));
        let mut found = BTreeMap::from_iter(keys.map(|key| (key, Vec::new())));
        let mut add_entry = |entry: Entry| {
            if let Entry::Seal(seal) = entry
                && let Some(entries) =
                    found.get_mut(&(seal.cell, seal.get_first_ms(), seal.get_last_ms()))
            {
                entries.push(seal);
            }
        };
        let days = NumberSet::from_iter(seals.iter().map(|(id, _)| get_day(id.last_ms)));
        let size = self.summaries.len() as u64 * TILE_WIDTH;
        for (index, summary) in (0..).zip(&self.summaries) {
            let tile = TileKind::Entries.get_tile(index, size);
            if let Some(tile) = tile.filter(|_| summary.has_seal_in_days(&days)) {
                for item in tile.decode_items(&log.read_tile(tile).await?)? {
                    add_entry(Entry::decode(item)?);
                }
            }
        }
        self.tail.iter().cloned().for_each(add_entry);
        Ok(SealEntries(found))
    }
}

/// Logged seals by cell, first timestamp and last timestamp.
pub struct SealEntries(BTreeMap<(CellId, u64, u64), Vec<SealEntry>>);

impl SealEntries {
    fn list_entries(&self, key: (CellId, u64, u64)) -> impl Iterator<Item = &SealEntry> {
        self.0.get(&key).into_iter().flatten()
    }

    pub fn contains(&self, entry: &SealEntry) -> bool {
        let key = (entry.cell, entry.get_first_ms(), entry.get_last_ms());
        self.list_entries(key).any(|logged| logged == entry)
    }

    /// Returns whether `seal` is logged, from its name alone. It misses an entry whose set of sensors was widened.
    pub fn contains_name(
        &self,
        (id, cell): &ArchivedSeal,
        fingerprint: &RootFingerprint,
        salter: &SealSalter,
    ) -> bool {
        (self.list_entries((*cell, id.first_ms, id.last_ms))).any(|entry| {
            let runs = entry.groups.iter().flat_map(|it| it.sensors.list_runs());
            let statement = Statement {
                kind: StatementKind::Seal,
                cell: *cell,
                leaf_count: runs.fold(0, |sum, run| sum.wrapping_add(run.count() as u32)),
                root: id.root,
            };
            entry.is_certified == id.is_signed
                && entry.commitment == salter.compute_commitment(&statement.digest(fingerprint))
        })
    }
}

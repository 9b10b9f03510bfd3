//! Collects `log-proof.bin` from an archive's log. It reads only what is already stored there.

mod heads;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use pastnet_archive::{Archive, LogReader};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{
    Excerpt, Hash, MerkleTree, RootFingerprint, Statement, StatementKind, get_leaf_sensor,
    hash_leaf,
};
use pastnet_log::{
    BundleSummary, Entry, SealEntry, SealSalter, SignedHead, TILE_WIDTH, Tile, TileCache, TileKind,
    decode_summaries,
};
use pastnet_protocol::SensorId;
use pastnet_storage::Segment;
use pastnet_verify::format::{EvidencePage, LogProofItem, OpenedSeal};

const CONCURRENT_READ_COUNT: usize = 32;

/// What an exhibit needs proofs of.
#[derive(Default)]
pub struct LogSubjects {
    pub ranges: Vec<SensorRange>,
    pub record_ids: HashSet<Hash>,
    /// The seals of the evidence, each with the sensors whose leaves the evidence has.
    seals: HashMap<Statement, BTreeSet<SensorId>>,
    has_testimony: bool,
}

impl LogSubjects {
    pub fn add_page(&mut self, page: &EvidencePage) {
        for statement in page.excerpts.iter().map(|it| it.excerpt.statement) {
            match statement.kind {
                StatementKind::Seal => {
                    (self.seals.entry(statement).or_default()).insert(page.range.sensor);
                }
                StatementKind::Testimony => self.has_testimony = true,
            }
        }
    }
}

/// Returns the bundles of a log with `size` entries that can have an entry about `subjects`.
async fn select_bundles(log: &LogReader, size: u64, subjects: &LogSubjects) -> Result<Vec<Tile>> {
    let prefixes =
        HashSet::<_>::from_iter(subjects.record_ids.iter().map(BundleSummary::get_prefix));
    let ranges_ms = HashSet::<_>::from_iter(subjects.ranges.iter().map(|it| it.from_ms..it.to_ms));
    let is_selected = |summary: &BundleSummary| {
        ranges_ms
            .iter()
            .any(|range_ms| summary.may_hold_seal(range_ms))
            || (summary.list_record_prefixes().iter()).any(|prefix| prefixes.contains(prefix))
    };
    let mut bundles = Vec::new();
    for tile in (0..).map_while(|index| TileKind::Index.get_tile(index, size)) {
        let summaries = decode_summaries(&tile, &log.read_tile(tile).await?)?;
        let selected = (tile.index * TILE_WIDTH..)
            .zip(summaries)
            .filter(|it| is_selected(&it.1));
        bundles.extend(selected.filter_map(|(index, _)| TileKind::Entries.get_tile(index, size)));
    }
    bundles.extend(TileKind::Entries.get_partial_tile(size));
    Ok(bundles)
}

/// Turns the entries about an exhibit into the items of its proof.
struct EntryOpener<'a> {
    archive: &'a Archive,
    fingerprint: RootFingerprint,
    salter: SealSalter,
    subjects: &'a LogSubjects,
    /// The statements of the evidence, by commitment.
    statements: HashMap<Hash, &'a Statement>,
}

impl EntryOpener<'_> {
    /// Returns `None` if the exhibit does not need `entry`, or the archive lacks its seal.
    async fn create_item(&self, entry: Entry) -> Result<Option<LogProofItem>> {
        let entry = match entry {
            Entry::Record(record) => {
                let is_needed = self.subjects.record_ids.contains(&record.id);
                return Ok(is_needed.then_some(LogProofItem::Record(record)));
            }
            Entry::Seal(seal) => seal,
        };
        let mut statement = self.statements.get(&entry.commitment).map(|it| **it);
        let shown_sensors = statement.map(|it| &self.subjects.seals[&it]);
        let lacks_leaf = |range: &&SensorRange| {
            entry.is_certified
                && entry.overlaps(range.sensor, &(range.from_ms..range.to_ms))
                && shown_sensors.is_none_or(|sensors| !sensors.contains(&range.sensor))
        };
        let ranges = self.subjects.ranges.iter().filter(lacks_leaf);
        let sensors = BTreeSet::from_iter(ranges.map(|range| range.sensor));
        let mut further_leaves = Vec::new();
        if !sensors.is_empty() {
            further_leaves = self.read_leaves(&entry, &sensors).await?;
            statement = statement.or(further_leaves.first().map(|leaf| leaf.statement));
        }
        Ok(statement.map(|statement| {
            let digest = statement.digest(&self.fingerprint);
            LogProofItem::Seal(OpenedSeal {
                entry,
                salt: self.salter.derive_salt(&digest),
                digest,
                further_leaves,
            })
        }))
    }

    /// Returns the leaves of `sensors` in the seal of `entry`, or none if the archive has no intact copy.
    async fn read_leaves(
        &self,
        entry: &SealEntry,
        sensors: &BTreeSet<SensorId>,
    ) -> Result<Vec<Excerpt>> {
        let range_ms = entry.get_first_ms()..entry.get_last_ms().saturating_add(1);
        let mut ids = self
            .archive
            .list_segments(entry.cell, range_ms.clone())
            .await?;
        ids.retain(|id| (id.first_ms..id.last_ms.saturating_add(1)) == range_ms);
        for id in ids {
            let bytes = self.archive.read_segment(entry.cell, &id).await?;
            let Ok((segment, leaves)) = Segment::parse(&bytes) else {
                continue;
            };
            let statement = segment.statement();
            if self
                .salter
                .compute_commitment(&statement.digest(&self.fingerprint))
                != entry.commitment
            {
                continue;
            }
            let tree =
                MerkleTree::from_leaf_hashes(leaves.iter().map(|it| hash_leaf(it)).collect());
            let is_needed =
                |leaf: &[u8]| get_leaf_sensor(leaf).is_some_and(|it| sensors.contains(&it));
            let needed = (0..).zip(leaves).filter(|(_, leaf)| is_needed(leaf));
            return Ok(Vec::from_iter(needed.map(|(leaf_index, leaf)| Excerpt {
                statement,
                signatures: Vec::new(),
                leaf_index,
                leaf,
                proof: tree.prove(leaf_index as usize),
            })));
        }
        Ok(Vec::new())
    }
}

/// Returns `entries`, by index, and `heads` in the order of the log, with the subtrees between them.
async fn join_items(
    log: &LogReader,
    log_size: u64,
    entries: BTreeMap<u64, LogProofItem>,
    heads: Vec<SignedHead>,
) -> Result<Vec<LogProofItem>> {
    let (mut entries, mut tiles) = (entries.into_iter().peekable(), TileCache::new(log_size));
    let (mut items, mut size) = (Vec::new(), 0);
    for head in heads {
        while size < head.get_size() {
            if let Some((_, entry)) = entries.next_if(|(index, _)| *index == size) {
                items.push(entry);
                size += 1;
                continue;
            }
            let end = (entries.peek())
                .map_or(u64::MAX, |it| it.0)
                .min(head.get_size());
            let level = (end - size).ilog2().min(size.trailing_zeros());
            let subtree = size..size + (1 << level);
            let hash_subtree = |tiles: &TileCache| tiles.hash_subtree(subtree.clone());
            let (level, root) = (
                level as u8,
                log.compute_from_tiles(&mut tiles, hash_subtree).await?,
            );
            items.push(LogProofItem::Subtree { level, root });
            size = subtree.end;
        }
        items.push(LogProofItem::Head(head));
    }
    Ok(items)
}

/// Returns the proof of those of `subjects` that are cosigned. It is empty if none is.
pub async fn collect_log_proof(
    archive: &Archive,
    fingerprint: RootFingerprint,
    subjects: &LogSubjects,
) -> Result<Vec<LogProofItem>> {
    let log = &archive.get_log();
    let Some(latest) = log.read_head().await? else {
        return Ok(Vec::new());
    };
    let salter =
        (archive.read_seal_salter().await?).context("the archive lacks the log's salts")?;
    let size = latest.get_size();
    let cosigners = heads::list_present_cosigners(log, &latest).await?;
    if cosigners.is_empty() {
        return Ok(Vec::new());
    }
    let compute_commitment = |it: &Statement| salter.compute_commitment(&it.digest(&fingerprint));
    let opener = EntryOpener {
        archive,
        fingerprint,
        salter,
        subjects,
        statements: (subjects.seals.keys().map(|it| (compute_commitment(it), it))).collect(),
    };
    let read_bundle = |tile| async move { anyhow::Ok((tile, log.read_tile(tile).await?)) };
    let bundles = stream::iter(select_bundles(log, size, subjects).await?).map(read_bundle);
    let (mut bundles, mut entries) = (bundles.buffered(CONCURRENT_READ_COUNT), BTreeMap::new());
    while let Some((tile, bytes)) = bundles.try_next().await? {
        for (index, item) in (tile.index * TILE_WIDTH..).zip(tile.decode_items(&bytes)?) {
            entries.extend((opener.create_item(Entry::decode(item)?).await?).map(|it| (index, it)));
        }
    }
    let heads = heads::select_heads(log, latest, &cosigners, &entries).await?;
    let items = join_items(log, size, entries, heads).await?;
    warn_of_missing_proofs(&opener, &items);
    Ok(items)
}

fn warn_of_missing_proofs(opener: &EntryOpener<'_>, items: &[LogProofItem]) {
    let (mut seals, mut record_ids) = (
        opener.statements.clone(),
        opener.subjects.record_ids.clone(),
    );
    for item in items {
        match item {
            LogProofItem::Seal(seal) => drop(seals.remove(&seal.entry.commitment)),
            LogProofItem::Record(record) => drop(record_ids.remove(&record.id)),
            _ => {}
        }
    }
    let (seal_count, record_count) = (seals.len(), record_ids.len());
    let unsealed = match opener.subjects.has_testimony {
        true => ", and it can have readings that are not sealed yet",
        false => "",
    };
    if seal_count + record_count > 0 || !unsealed.is_empty() {
        tracing::warn!(
            "{seal_count} seals and {record_count} records of this exhibit are not cosigned yet{unsealed}; \
             for `verify --policy`, make it again after the next seal is cosigned, or end it earlier"
        );
    }
}

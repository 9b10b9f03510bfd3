//! A writer's state: which files hold which time, and from which inputs they were made.
//!
//! The archive is not trusted. Each index object is named after its hash, and the root has a MAC, so a
//! gateway uses only what a holder of its key has checked against the seals.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use jiff::tz::TimeZone;
use pastnet_evidence::{Hash, RootFingerprint};
use pastnet_protocol::{CellId, SensorId};
use pastnet_rows::{DAY_MS, Interval, format_timestamp};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::chains::Chain;
use crate::fact::FactRange;
use crate::file::{FileEntry, IndexedFile};
use crate::schema::Table;
use crate::store::{
    DamagedObject, Store, compute_digest, format_index_path, hash_value, lock_mutex,
};

/// A change of a stored type, of a column or of a rule by which rows are derived needs a new one. A writer finds no
/// manifest of an earlier version, so it builds the table again from the seals, and replaces the latest snapshot.
pub const RULES_VERSION: u32 = 2;
/// A cached row group's index takes about 400 bytes.
const MAX_CACHED_GROUPS: usize = 300_000;

/// A checkpoint's `first_ms` and `last_ms`, and a digest of the rest of its name.
pub type CheckpointDigest = (u64, u64, u64);

/// One cell's readings of a UTC day or month.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partition {
    /// The day or the month.
    pub period_ms: Range<u64>,
    /// Whether it is the cell's first, which also has all earlier timestamps.
    pub is_first: bool,
    pub index_hash: Hash,
    pub files: Vec<FileEntry>,
    /// Of the checkpoints that the facts are from.
    pub checkpoint_digest: u64,
    pub checkpoint_count: u64,
    /// Of [`PartitionIndex::seals`].
    pub seal_digest: u64,
    /// Of the records that decide which signatures count, up to `last_key_period`.
    pub trust_digest: u64,
    pub last_key_period: u32,
    /// Of [`PartitionIndex::fingerprints`].
    pub fingerprint_digest: u64,
    pub last_received_ms: u64,
    /// The greatest `last_received_ms` of the partitions on which the derived rows depend.
    pub dependency_received_ms: u64,
    /// The greatest sensor that has a fact.
    pub last_sensor: Option<SensorId>,
    /// The timestamps of the facts on which the derived rows depend.
    pub dependency_ms: Range<u64>,
    /// The same for the sensors whose counter needs more.
    pub wide_dependencies_ms: BTreeMap<SensorId, Range<u64>>,
    /// The extent of each sensor's unsettled facts.
    pub unsettled_ms: BTreeMap<SensorId, Range<u64>>,
    /// For each sensor with a day that is incomplete until some time has passed, the closed time at which to look again.
    pub recheck_times_ms: BTreeMap<SensorId, u64>,
    /// The number of gaps and untrusted ranges. A repair of the archive can remove those without a new checkpoint.
    pub defect_count: u64,
    /// The index during an update, until it is stored.
    #[serde(skip)]
    pub draft: Option<Arc<PartitionIndex>>,
    /// The sensors whose derived rows the update must still compute.
    #[serde(skip)]
    pub outdated_sensors: BTreeSet<SensorId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PartitionIndex {
    /// The oldest first. Late readings go into a further one.
    pub settled_files: Vec<IndexedFile>,
    /// It is rewritten whenever one of its facts changes.
    pub unsettled_file: Option<IndexedFile>,
    /// At most one for each table.
    pub derived_files: Vec<IndexedFile>,
    pub checkpoints: BTreeSet<CheckpointDigest>,
    /// The digest of each signed seal's root.
    pub seals: BTreeSet<u64>,
    /// The times for which the archive has no valid evidence, ascending.
    pub gaps: Vec<FactRange>,
    /// The facts that have only untrusted proofs, ascending.
    pub untrusted: Vec<FactRange>,
    /// For each sensor, of the records from which its rows were derived.
    pub fingerprints: BTreeMap<SensorId, u64>,
    /// For each sensor that has any, under those records.
    pub chains: BTreeMap<SensorId, Vec<Chain>>,
}

#[derive(Clone, Debug, Default)]
pub struct CellManifest {
    /// The start of the first partition's period, once time has been closed.
    pub origin_ms: u64,
    /// The table has the timestamps before this one.
    pub closed_until_ms: u64,
    /// The most values that a reading has.
    pub channel_count: usize,
    /// Ascending.
    pub partitions: Vec<Partition>,
}

#[derive(Clone, Debug, Default)]
pub struct Manifest {
    /// Every cell had no other records at this time.
    pub as_of_ms: u64,
    pub cells: BTreeMap<CellId, CellManifest>,
    /// The index objects that are known to be in the archive.
    stored_hashes: BTreeSet<Hash>,
}

/// A cell's `origin_ms`, `closed_until_ms` and `channel_count`, and the index object of each year's partitions.
type StoredCell = ([u64; 2], usize, Vec<Hash>);
type StoredRoot = (u64, BTreeMap<CellId, StoredCell>);

/// The key that authenticates a manifest.
#[derive(Clone)]
pub struct ManifestKey(Hash);

#[derive(Default)]
pub struct IndexCache(Mutex<(HashMap<Hash, Arc<PartitionIndex>>, usize)>);

pub fn find_day_ms(time_ms: u64) -> Range<u64> {
    let start_ms = time_ms / DAY_MS * DAY_MS;
    start_ms..start_ms + DAY_MS
}

/// Returns the whole UTC days that overlap `range_ms`.
pub fn widen_to_days(range_ms: &Range<u64>) -> Range<u64> {
    find_day_ms(range_ms.start).start..range_ms.end.div_ceil(DAY_MS).saturating_mul(DAY_MS)
}

pub fn find_month_ms(time_ms: u64) -> Range<u64> {
    Interval::Months(1).find_period(&TimeZone::UTC, time_ms)
}

pub fn overlaps(first: &Range<u64>, second: &Range<u64>) -> bool {
    first.start.max(second.start) < first.end.min(second.end)
}

pub fn unite_ranges(first: &Range<u64>, second: &Range<u64>) -> Range<u64> {
    first.start.min(second.start)..first.end.max(second.end)
}

/// Returns those of `ranges`, which ascend, that are of `sensor`.
pub fn select_sensor_ranges(ranges: &[FactRange], sensor: SensorId) -> &[FactRange] {
    &ranges[ranges.partition_point(|it| it.sensor < sensor)
        ..ranges.partition_point(|it| it.sensor <= sensor)]
}

impl Partition {
    pub fn new(period_ms: Range<u64>, is_first: bool) -> Self {
        let mut partition = Self {
            period_ms,
            is_first,
            draft: Some(Arc::default()),
            ..Self::default()
        };
        partition.dependency_ms = partition.get_range_ms();
        partition
    }

    /// Returns the timestamps of its facts.
    pub fn get_range_ms(&self) -> Range<u64> {
        (if self.is_first {
            0
        } else {
            self.period_ms.start
        })..self.period_ms.end
    }

    /// Returns its first day, such as 20270701.
    pub fn get_id(&self) -> i64 {
        let date = format_timestamp(self.period_ms.start)[..10].replace('-', "");
        date.parse().unwrap_or_default()
    }

    /// Returns the directory of its files in each table.
    pub fn format_directory(&self, cell: CellId) -> String {
        format!(
            "cell-{}/{}/",
            cell.0,
            &format_timestamp(self.period_ms.start)[..7]
        )
    }

    pub fn get_dependency_ms(&self, sensor: SensorId) -> Range<u64> {
        let wide_ms = self.wide_dependencies_ms.get(&sensor);
        unite_ranges(&self.dependency_ms, wide_ms.unwrap_or(&self.dependency_ms))
    }

    /// Iterates over the paths of its files and of its index.
    pub fn list_paths(&self) -> impl Iterator<Item = String> {
        (self.files.iter().map(FileEntry::format_path)).chain([format_index_path(&self.index_hash)])
    }

    /// Makes `index` the draft.
    pub fn set_draft(&mut self, index: PartitionIndex) {
        self.files = index.list_files().map(|file| file.entry.clone()).collect();
        self.checkpoint_digest = compute_digest(&index.checkpoints);
        self.seal_digest = compute_digest(&index.seals);
        self.checkpoint_count = index.checkpoints.len() as u64;
        self.defect_count = (index.gaps.len() + index.untrusted.len()) as u64;
        self.draft = Some(Arc::new(index));
    }
}

impl PartitionIndex {
    pub fn list_fact_files(&self) -> impl Iterator<Item = &IndexedFile> + Clone {
        self.settled_files.iter().chain(&self.unsettled_file)
    }

    pub fn list_files(&self) -> impl Iterator<Item = &IndexedFile> {
        self.list_fact_files().chain(&self.derived_files)
    }

    pub fn get_derived_file(&self, table: Table) -> Option<&IndexedFile> {
        self.derived_files.iter().find(|it| it.entry.table == table)
    }
}

impl IndexCache {
    pub fn load_index(&self, store: &Store, partition: &Partition) -> Result<Arc<PartitionIndex>> {
        let cached = || lock_mutex(&self.0).0.get(&partition.index_hash).cloned();
        if let Some(index) = partition.draft.clone().or_else(cached) {
            return Ok(index);
        }
        let index: Arc<PartitionIndex> = Arc::new(store.read_index(&partition.index_hash)?);
        let size = index
            .list_files()
            .map(|file| file.groups.len())
            .sum::<usize>()
            + (index.fingerprints.len() + index.checkpoints.len() + index.seals.len()) / 16;
        let (indexes, group_count) = &mut *lock_mutex(&self.0);
        if *group_count + size > MAX_CACHED_GROUPS {
            (*indexes, *group_count) = Default::default();
        }
        *group_count += size + 1;
        indexes.insert(partition.index_hash, index.clone());
        Ok(index)
    }
}

impl CellManifest {
    /// Returns the partitions that overlap `range_ms`.
    pub fn select_partitions(&self, range_ms: &Range<u64>) -> &[Partition] {
        let start = (self.partitions).partition_point(|it| it.period_ms.end <= range_ms.start);
        let end = (self.partitions).partition_point(|it| it.get_range_ms().start < range_ms.end);
        &self.partitions[start..end.max(start)]
    }
}

impl Manifest {
    /// Loads the manifest whose root has `hash`. Fails with [`DamagedObject`] if an object of it is damaged.
    pub fn load(store: &Store, hash: &Hash) -> Result<Self> {
        let (as_of_ms, cells): StoredRoot = store.read_index(hash)?;
        let stored_hashes = cells.values().flat_map(|cell| cell.2.clone()).collect();
        let load_cell =
            |(cell, ([origin_ms, closed_until_ms], channel_count, years)): (CellId, StoredCell)| {
                let years = years
                    .par_iter()
                    .map(|hash| store.read_index::<Vec<Partition>>(hash));
                let partitions = years.collect::<Result<Vec<_>>>()?.concat();
                Ok((
                    cell,
                    CellManifest {
                        origin_ms,
                        closed_until_ms,
                        channel_count,
                        partitions,
                    },
                ))
            };
        let cells = cells
            .into_par_iter()
            .map(load_cell)
            .collect::<Result<_>>()?;
        Ok(Self {
            as_of_ms,
            cells,
            stored_hashes,
        })
    }

    /// Writes the years that have changed, and returns the hash of the root.
    pub fn save(&mut self, store: &Store) -> Result<Hash> {
        let mut cells = BTreeMap::new();
        for (id, cell) in &self.cells {
            let years =
                (cell.partitions).chunk_by(|a, b| a.get_id() / 10_000 == b.get_id() / 10_000);
            let years = years
                .map(|year| store.stage_index(&year))
                .collect::<Result<Vec<_>>>()?;
            cells.insert(
                *id,
                (
                    [cell.origin_ms, cell.closed_until_ms],
                    cell.channel_count,
                    years,
                ),
            );
        }
        let root: StoredRoot = (self.as_of_ms, cells);
        let root_hash = store.stage_index(&root)?;
        let hashes =
            BTreeSet::from_iter((root.1.into_values().flat_map(|cell| cell.2)).chain([root_hash]));
        store.flush(
            hashes
                .difference(&self.stored_hashes)
                .map(format_index_path),
        )?;
        self.stored_hashes = hashes;
        Ok(root_hash)
    }

    /// Makes the next [`Self::save`] write every object.
    pub fn forget_stored_objects(&mut self) {
        self.stored_hashes.clear();
    }

    pub fn list_partitions(&self) -> impl Iterator<Item = (CellId, &Partition)> {
        (self.cells.iter()).flat_map(|(id, cell)| cell.partitions.iter().map(|it| (*id, it)))
    }

    /// Returns a hash of the inputs besides the records, which is the same for writers with other files.
    pub fn hash_inputs(&self, retention_ms: u64) -> Hash {
        let expiry_ms = self.as_of_ms.saturating_sub(retention_ms);
        let partitions = self.list_partitions().map(|(cell, it)| {
            let expired_ms = Vec::from_iter(
                it.unsettled_ms
                    .values()
                    .map(|it| expiry_ms.clamp(it.start, it.end)),
            );
            (
                cell,
                self.cells[&cell].closed_until_ms,
                it.period_ms.end,
                it.checkpoint_digest,
                expired_ms,
            )
        });
        hash_value(&Vec::from_iter(partitions))
    }

    /// Returns a hash of the files, and of the records under which they hold.
    pub fn hash_content(&self) -> Hash {
        let partitions = self.list_partitions().map(|(cell, it)| {
            (
                self.cells[&cell].closed_until_ms,
                &it.files,
                it.trust_digest,
                it.fingerprint_digest,
            )
        });
        hash_value(&Vec::from_iter(partitions))
    }

    /// Removes the partitions that have `damaged`, and returns whether there were any.
    pub fn remove_damaged(&mut self, damaged: &DamagedObject) -> bool {
        let count = self.list_partitions().count();
        for cell in self.cells.values_mut() {
            (cell.partitions).retain(|it| it.list_paths().all(|path| path != damaged.0));
        }
        self.list_partitions().count() < count
    }
}

impl ManifestKey {
    /// Derives it from the replica's key.
    pub fn new(secret: &[u8], root: &RootFingerprint) -> Self {
        let context = format!("pastnet history manifest, version {RULES_VERSION}");
        let mut hasher = blake3::Hasher::new_derive_key(&context);
        Self(hasher.update(&root.0).update(secret).finalize().into())
    }

    fn format_path(&self) -> String {
        let name = blake3::keyed_hash(&self.0, b"name").to_hex();
        format!("index/{}.manifest", &name[..16])
    }

    /// Returns the root that a holder of this key saved, if the archive has one with a valid MAC.
    pub(crate) fn load_root(&self, store: &Store) -> Result<Option<Hash>> {
        let bytes = store.read_object(&self.format_path())?.unwrap_or_default();
        let authentic = (bytes.split_first_chunk::<32>())
            .filter(|(root, mac)| blake3::keyed_hash(&self.0, *root) == **mac);
        Ok(authentic.map(|(root, _)| *root))
    }

    pub(crate) fn save_root(&self, store: &Store, root: &Hash) -> Result<()> {
        let mac = blake3::keyed_hash(&self.0, root);
        store.write_object(&self.format_path(), [*root, mac.into()].concat())
    }
}

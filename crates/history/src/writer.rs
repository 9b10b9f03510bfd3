//! The writer of the history table.
//!
//! It builds only on the manifest under its own key, never on another writer's. Files are named after their
//! content, so writers share the equal ones. A killed writer leaves only objects that nothing names.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use pastnet_archive::Archive;
use pastnet_evidence::{Hash, Registry};
use pastnet_protocol::CellId;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::manifest::{IndexCache, Manifest, ManifestKey, Partition, overlaps};
use crate::publisher::{Publisher, describe_manifest};
use crate::reader::HistoryReader;
use crate::registry_tables::hash_records;
use crate::snapshot::Header;
use crate::store::{DamagedObject, Store, block_on};
use crate::update::{Update, get_present_ms, list_missing_days};

/// An update stops closing further time after this, so that a long backlog delays no record.
const UPDATE_DURATION: Duration = Duration::from_secs(20);
/// Each holds up to about 200 MB.
const MAX_THREADS: usize = 8;

/// What an update has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UpdateOutcome {
    /// The latest snapshot, if there is an intact one.
    pub version: Option<u64>,
    /// Whether the caller should repeat the update at once.
    pub has_backlog: bool,
    /// The number of its own objects that it has found damaged, and rebuilt.
    pub damaged_count: usize,
}

pub struct HistoryWriter {
    store: Store,
    key: ManifestKey,
    cache: Arc<IndexCache>,
    reader_store: Arc<Store>,
    threads: Arc<ThreadPool>,
    publisher: Publisher,
    /// `None` until it is loaded.
    manifest: Option<Manifest>,
    /// The records, the inputs and the content of the manifest that is saved under `key`.
    saved: Option<((Hash, Hash), Hash)>,
    /// The records and inputs that need no further snapshot.
    published: Option<(Hash, Hash)>,
    /// The manifest of the last snapshot that this writer made.
    own_manifest_hash: Option<Hash>,
    /// The records of that snapshot, if the caller's registry had them all.
    own_records_hash: Option<Hash>,
    /// Whether the latest snapshot can be wrong or incomplete although it has this writer's inputs.
    needs_snapshot: bool,
    /// Selects the partition whose files are checked next.
    checked_count: usize,
    /// The updates close no more time of these cells than the latest snapshot has.
    pub held_cells: BTreeSet<CellId>,
}

/// Fails with [`DamagedObject`] unless every object of `partition` has its hash.
pub fn check_objects(store: &Store, partition: &Partition) -> Result<()> {
    store.read_index::<crate::manifest::PartitionIndex>(&partition.index_hash)?;
    (partition.files.iter()).try_for_each(|file| {
        store
            .read_checked(&file.format_path(), &file.hash)
            .map(drop)
    })
}

/// Returns whether `other` has time or checkpoints that `own` lacks.
fn is_behind(own: &Header, other: &Header) -> bool {
    other.progress.iter().any(|(cell, (until_ms, count))| {
        let (own_until_ms, own_count) = own.progress.get(cell).copied().unwrap_or_default();
        own_until_ms < *until_ms || own_count < *count
    })
}

impl HistoryWriter {
    pub fn new(archive: Archive, key: ManifestKey) -> Result<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = ThreadPoolBuilder::new().num_threads(core_count.min(MAX_THREADS));
        let store = Store::new(archive);
        Ok(Self {
            reader_store: Arc::new(store.share()),
            store,
            key,
            cache: Arc::default(),
            threads: Arc::new(threads.thread_name(|_| "history".to_owned()).build()?),
            publisher: Publisher::default(),
            manifest: None,
            saved: None,
            published: None,
            own_manifest_hash: None,
            own_records_hash: None,
            needs_snapshot: false,
            held_cells: BTreeSet::new(),
            // A gateway that restarts often still reaches every partition.
            checked_count: jiff::Timestamp::now().as_second() as usize,
        })
    }

    /// Applies the records and the new checkpoints, and commits a snapshot if that changes a row. It blocks.
    ///
    /// No cell had a record at `as_of_ms`, a quorum's time, that `get_registry` lacks; pass 0 if that is unknown. It is called again
    /// before the commit, so that no snapshot lacks a record that the caller has by then.
    /// New checkpoints cover no time before `checkpoints_from_ms`; with `None`, only the records are applied.
    pub fn update(
        &mut self,
        get_registry: &(dyn Fn() -> Arc<Registry> + Sync),
        as_of_ms: u64,
        checkpoints_from_ms: Option<u64>,
    ) -> Result<UpdateOutcome> {
        let result = self
            .threads
            .clone()
            .install(|| self.run_update(get_registry, as_of_ms, checkpoints_from_ms));
        self.store.discard_staged();
        if result.is_ok() {
            self.store.take_damaged_objects().for_each(drop);
        }
        result
    }

    /// Returns a reader of this writer's manifest, which it loads if no update has. The next update rebuilds
    /// what the reader finds damaged. It blocks.
    pub fn create_reader(&mut self) -> Result<HistoryReader> {
        if self.manifest.is_none() {
            self.manifest = Some(self.load_manifest()?);
        }
        let mut manifest = self.manifest.clone().unwrap_or_default();
        // After a failed update, a damaged partition can be missing.
        for cell in manifest.cells.values_mut() {
            let missing_ms =
                list_missing_days(&cell.partitions, cell.origin_ms, cell.closed_until_ms);
            cell.closed_until_ms = missing_ms.first().copied().unwrap_or(cell.closed_until_ms);
        }
        let manifest = Arc::new(manifest);
        Ok(HistoryReader::from_manifest(
            (self.reader_store.clone(), self.cache.clone()),
            self.key.clone(),
            manifest,
        ))
    }

    /// Checks the files of the next partition against their hashes, and removes it unless it is intact.
    /// Returns whether it is.
    fn check_next_partition(&mut self) -> Result<bool> {
        let partitions = Vec::from_iter(self.manifest.iter().flat_map(Manifest::list_partitions));
        let Some((_, partition)) = partitions.get(self.checked_count % partitions.len().max(1))
        else {
            return Ok(true);
        };
        self.checked_count += 1;
        match check_objects(&self.store, partition) {
            Ok(()) => Ok(true),
            Err(error) => self.remove_damaged(error).map(|()| false),
        }
    }

    /// Removes the partition whose damaged object caused `error`. Returns any other error.
    fn remove_damaged(&mut self, error: anyhow::Error) -> Result<()> {
        let (Some(damaged), Some(manifest)) = (error.downcast_ref(), &mut self.manifest) else {
            return Err(error);
        };
        if !manifest.remove_damaged(damaged) {
            return Err(error);
        }
        tracing::warn!("rebuilding a part of the history table, because {damaged}");
        (self.needs_snapshot, self.saved) = (true, None);
        Ok(())
    }

    fn load_manifest(&mut self) -> Result<Manifest> {
        let Some(hash) = self.key.load_root(&self.store)? else {
            return Ok(Manifest::default());
        };
        Manifest::load(&self.store, &hash).or_else(|error| {
            tracing::warn!(
                "rebuilding the history table, because {}",
                error.downcast::<DamagedObject>()?
            );
            self.needs_snapshot = true;
            Ok(Manifest::default())
        })
    }

    /// Returns `registry` with the archive's records, if the latest snapshot can have one that it lacks.
    fn complete_registry<'a>(&self, registry: &'a Registry) -> Result<Cow<'a, Registry>> {
        let (mut registry, latest) = (Cow::Borrowed(registry), self.publisher.latest.as_ref());
        if latest.is_none_or(|it| {
            ![Some(hash_records(&registry)), self.own_records_hash]
                .contains(&Some(it.header.records_hash))
        }) {
            let damaged = block_on(self.store.archive.check_records(registry.to_mut()))?;
            if let Some(record) = damaged.iter().find(|it| !it.is_redundant(&registry)) {
                anyhow::bail!("{record}");
            }
        }
        Ok(registry)
    }

    /// Runs an update, after which `self.manifest` is its result. Rebuilds each damaged partition that it meets.
    fn update_manifest(
        &mut self,
        registry: &Registry,
        as_of_ms: u64,
        checkpoints_from_ms: Option<u64>,
        held_until_ms: &BTreeMap<CellId, u64>,
        outcome: &mut UpdateOutcome,
    ) -> Result<()> {
        loop {
            let mut manifest = self.manifest.clone().unwrap_or_default();
            // A time that was once wrong must not outlast its cause, so it can also fall.
            if as_of_ms > 0 {
                manifest.as_of_ms = as_of_ms;
            }
            let (store, cache, deadline) = (
                &self.store,
                &*self.cache,
                Some(Instant::now() + UPDATE_DURATION),
            );
            match (Update {
                store,
                cache,
                registry,
                now_ms: get_present_ms(manifest.as_of_ms),
                turn: self.checked_count,
                checkpoints_from_ms,
                deadline,
            })
            .run_with_held_cells(&mut manifest, held_until_ms)
            {
                Ok(has_backlog) => {
                    outcome.has_backlog |= has_backlog;
                    self.manifest = Some(manifest);
                    return Ok(());
                }
                Err(error) => self.remove_damaged(error)?,
            }
            outcome.damaged_count += 1;
        }
    }

    fn run_update(
        &mut self,
        get_registry: &(dyn Fn() -> Arc<Registry> + Sync),
        as_of_ms: u64,
        mut checkpoints_from_ms: Option<u64>,
    ) -> Result<UpdateOutcome> {
        /// A stream of records must not keep every snapshot from being committed.
        const MAX_REPEATS: usize = 3;
        let mut outcome = UpdateOutcome::default();
        if self.manifest.is_none() {
            self.manifest = Some(self.load_manifest()?);
        }
        for damaged in self.store.take_damaged_objects() {
            outcome.damaged_count += usize::from(self.remove_damaged(damaged.into()).is_ok());
        }
        // Whatever the latest snapshot was made from is in the archive by now.
        for (cell, period_ms) in self
            .publisher
            .refresh(&self.store)?
            .into_iter()
            .flat_map(|it| it.rebuilt)
        {
            let own = (self.manifest.iter().flat_map(Manifest::list_partitions))
                .filter(|(id, it)| *id == cell && overlaps(&it.period_ms, &period_ms));
            for error in
                Vec::from_iter(own.filter_map(|(_, it)| check_objects(&self.store, it).err()))
            {
                self.remove_damaged(error)?;
                outcome.damaged_count += 1;
            }
        }
        self.needs_snapshot |= !self.publisher.complete_logs(&self.store)?;
        if checkpoints_from_ms.is_some() && !self.check_next_partition()? {
            outcome.damaged_count += 1;
        }
        let (mut own_registry, mut repeat_count, mut is_fully_listed) = (get_registry(), 0, false);
        let loaded = self
            .manifest
            .as_ref()
            .filter(|_| self.saved.is_none() && !self.needs_snapshot);
        self.saved = self.saved.or(loaded.map(|manifest| {
            let header = describe_manifest(&own_registry, manifest);
            // The manifest's own records are unknown, so a change of those also forces a snapshot.
            (
                (header.records_hash, header.inputs_hash),
                manifest.hash_content(),
            )
        }));
        let mut held_until_ms = BTreeMap::from_iter(self.held_cells.iter().map(|cell| (*cell, 0)));
        loop {
            let registry = self.complete_registry(&own_registry)?;
            self.update_manifest(
                &registry,
                as_of_ms,
                checkpoints_from_ms,
                &held_until_ms,
                &mut outcome,
            )?;
            is_fully_listed |= checkpoints_from_ms.take() == Some(0) && self.held_cells.is_empty();
            let manifest = self
                .manifest
                .as_mut()
                .context("the manifest is not loaded")?;
            let mut header = describe_manifest(&registry, manifest);
            let inputs = (header.records_hash, header.inputs_hash);
            let saved = (inputs, manifest.hash_content());
            if self.saved != Some(saved) {
                // A repair of the archive fills a gap without a new input.
                self.needs_snapshot |= self.saved.is_some_and(|it| it.0 == inputs);
                self.key
                    .save_root(&self.store, &manifest.save(&self.store)?)?;
                self.saved = Some(saved);
            }
            let latest = self.publisher.latest.as_ref().map(|it| &it.header);
            outcome.version = latest.map(|it| it.version);
            let is_own = latest.is_some_and(|it| Some(it.manifest_hash) == self.own_manifest_hash);
            if let Some(other) = latest.filter(|it| !is_own && is_behind(&header, it)) {
                if outcome.has_backlog {
                    return Ok(outcome);
                } else if !is_fully_listed {
                    (checkpoints_from_ms, is_fully_listed) = (Some(0), true);
                    // A later month of a held cell can still lack its checkpoint.
                    for (cell, until_ms) in &mut held_until_ms {
                        *until_ms = other.progress.get(cell).map_or(0, |it| it.0);
                    }
                    continue;
                }
            }
            self.needs_snapshot |= latest.is_some_and(Header::has_earlier_rules);
            let is_known = latest.is_some_and(|it| {
                (it.records_hash, it.inputs_hash) == inputs || self.published == Some(inputs)
            });
            if is_known && !self.needs_snapshot {
                return Ok(outcome);
            }
            block_on(self.store.archive.save_new_records(&registry))?;
            let newer_registry = get_registry();
            if newer_registry.len() != own_registry.len() && repeat_count < MAX_REPEATS {
                (own_registry, repeat_count) = (newer_registry, repeat_count + 1);
                continue;
            }
            // A saved manifest can have an earlier as-of time.
            let (manifest_hash, is_forced) = (manifest.save(&self.store)?, self.needs_snapshot);
            header.manifest_hash = manifest_hash;
            match self
                .publisher
                .publish(&self.store, (&registry, manifest), header, is_forced)?
            {
                true => {
                    (self.published, self.needs_snapshot) = (Some(inputs), false);
                    let latest = self.publisher.latest.as_ref().map(|it| &it.header);
                    outcome.version = latest.map(|it| it.version);
                    if latest.is_some_and(|it| it.manifest_hash == manifest_hash) {
                        self.own_manifest_hash = Some(manifest_hash);
                        self.own_records_hash =
                            Some(inputs.0).filter(|it| *it == hash_records(&own_registry));
                    }
                }
                false => outcome.has_backlog = true,
            }
            return Ok(outcome);
        }
    }
}

//! Brings a manifest up to date with the archive's checkpoints and with the records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Instant;

use anyhow::Result;
use pastnet_archive::CheckpointId;
use pastnet_evidence::{RecordBody, Registry, SignatureVerifier};
use pastnet_protocol::{CellId, SensorId};
use pastnet_rows::{DAY_MS, intersect_ranges};
use rayon::prelude::*;

use crate::derived::update_derived_files;
use crate::evidence::{CellEvidence, list_signed_seals};
use crate::fingerprint::{
    SensorRecords, compute_fingerprints, compute_trust_digest, list_site_peers,
};
use crate::manifest::{
    CellManifest, IndexCache, Manifest, Partition, find_day_ms, find_month_ms, overlaps,
    widen_to_days,
};
use crate::partition::{PartitionWriter, Selection};
use crate::readings::ReadingSource;
use crate::store::{Store, block_on, compute_digest};

/// A cell that seals at least this rarely closes whole UTC days. A trial with faster seals closes each checkpoint's time.
const MIN_DAILY_SEAL_INTERVAL_MS: u64 = 15 * 60_000;
/// A month's days are merged once the closed time is this far after it. Few readings arrive later.
const MERGE_DELAY_MS: u64 = 9 * DAY_MS;

/// One update of a manifest.
pub struct Update<'a> {
    pub store: &'a Store,
    pub cache: &'a IndexCache,
    pub registry: &'a Registry,
    /// A checkpoint's name is not signed, so one that is dated long after this closes no time.
    pub now_ms: u64,
    /// It grows by one with each pass.
    pub turn: usize,
    /// The earliest time that a new checkpoint can cover, or `None` to apply only the records.
    pub checkpoints_from_ms: Option<u64>,
    /// After this, each cell's closed time advances by at most a month.
    pub deadline: Option<Instant>,
}

/// The sensors whose facts may have changed in a range.
type Changes = Selection;

/// Returns the machine's time, or `as_of_ms` if that is later.
pub fn get_present_ms(as_of_ms: u64) -> u64 {
    as_of_ms.max(jiff::Timestamp::now().as_millisecond() as u64)
}

/// Returns the start of the UTC day on which the deployment was created.
pub fn find_creation_day_ms(registry: &Registry) -> u64 {
    let records =
        (registry.list_records()).filter(|it| matches!(it.get_body(), RecordBody::Parameters(_)));
    find_day_ms(records.map(|it| it.get_issued_at_ms()).min().unwrap_or(0)).start
}

/// Returns the first day on which `cell` can have a verified reading, or `None` if it has no seal.
pub fn find_origin_ms(store: &Store, registry: &Registry, cell: CellId) -> Result<Option<u64>> {
    let seals = list_signed_seals(&store.archive, cell, 0..u64::MAX)?;
    let (first_ms, created_ms) = (
        seals.iter().map(|id| id.first_ms).min(),
        find_creation_day_ms(registry),
    );
    Ok(first_ms.map(|it| find_day_ms(it.saturating_sub(MERGE_DELAY_MS).max(created_ms)).start))
}

/// Returns the start of each day from `origin_ms` until `until_ms` that no partition has.
pub fn list_missing_days(partitions: &[Partition], origin_ms: u64, until_ms: u64) -> Vec<u64> {
    let (mut days_ms, mut start_ms) = (Vec::new(), origin_ms);
    for period_ms in partitions
        .iter()
        .map(|it| it.period_ms.clone())
        .chain(std::iter::once(until_ms..until_ms))
    {
        days_ms.extend((start_ms..period_ms.start).step_by(DAY_MS as usize));
        start_ms = period_ms.end;
    }
    days_ms
}

/// Marks each sensor with an incomplete day that the closed time may have completed.
fn mark_due_rechecks(manifest: &mut Manifest) {
    // A site's devices can be in any cell.
    let closed_ms = manifest.cells.values().map(|it| it.closed_until_ms).max();
    for partition in manifest
        .cells
        .values_mut()
        .flat_map(|it| &mut it.partitions)
    {
        let due = (partition.recheck_times_ms.iter()).filter(|it| Some(*it.1) <= closed_ms);
        partition.outdated_sensors.extend(due.map(|it| *it.0));
    }
}

impl Update<'_> {
    /// Returns whether closed time remains that the deadline has left out. After an error, `manifest` is invalid.
    pub fn run(&self, manifest: &mut Manifest) -> Result<bool> {
        self.run_with_held_cells(manifest, &BTreeMap::new())
    }

    /// Like [`Self::run`], but closes each of `held_cells` at most until its time. With 0, only the records apply to it.
    pub fn run_with_held_cells(
        &self,
        manifest: &mut Manifest,
        held_cells: &BTreeMap<CellId, u64>,
    ) -> Result<bool> {
        let (mut changes, mut has_backlog, mut records) = (Changes::new(), false, BTreeMap::new());
        let verifier = SignatureVerifier::with_shared_cache();
        for id in self.registry.list_cells() {
            let (cell, records) = (manifest.cells.entry(id).or_default(), records.entry(id));
            let records = records.or_insert(SensorRecords::list_all(self.registry, id));
            let new_sensors = self.compare_fingerprints(cell, records, manifest.as_of_ms)?;
            let max_until_ms = held_cells.get(&id).copied().unwrap_or(u64::MAX);
            let update = Update {
                checkpoints_from_ms: self.checkpoints_from_ms.filter(|_| max_until_ms > 0),
                ..*self
            };
            has_backlog |= update.update_cell(
                (id, cell),
                max_until_ms,
                &verifier,
                new_sensors,
                &mut changes,
            )?;
        }
        self.mark_dependents(manifest, &changes);
        if !changes.is_empty() {
            mark_due_rechecks(manifest);
        }
        for (id, records) in &records {
            self.update_derived_rows(manifest, *id, records)?;
        }
        Ok(has_backlog)
    }

    /// Marks the sensors whose records have changed. Returns, by its start, each partition's sensors that are new to it.
    fn compare_fingerprints(
        &self,
        cell: &mut CellManifest,
        records: &[SensorRecords],
        as_of_ms: u64,
    ) -> Result<BTreeMap<u64, BTreeSet<SensorId>>> {
        let compare = |partition: &mut Partition| {
            let new = compute_fingerprints(records, partition, as_of_ms);
            if compute_digest(&new) == partition.fingerprint_digest {
                return Ok(None);
            }
            let old = &self.cache.load_index(self.store, partition)?.fingerprints;
            (partition.outdated_sensors).extend(
                old.keys()
                    .chain(new.keys())
                    .filter(|it| old.get(it) != new.get(it)),
            );
            let added = BTreeSet::from_iter(new.into_keys().filter(|it| !old.contains_key(it)));
            Ok((!added.is_empty()).then_some((partition.period_ms.start, added)))
        };
        (cell
            .partitions
            .par_iter_mut()
            .map(compare)
            .filter_map(Result::transpose))
        .collect()
    }

    /// Returns the day whose untrusted facts are evaluated again, since the archiver can have added signatures
    /// to their seals. They can span years, so the days take turns.
    fn select_retried_day(&self, cell: &CellManifest) -> Range<u64> {
        let partitions = cell
            .partitions
            .iter()
            .filter(|it| it.defect_count > 0 && self.checkpoints_from_ms.is_some());
        let days_ms =
            Vec::from_iter(partitions.flat_map(|it| it.period_ms.clone().step_by(DAY_MS as usize)));
        (days_ms.get(self.turn % days_ms.len().max(1))).map_or(0..0, |it| find_day_ms(*it))
    }

    /// Returns the end of the time that `checkpoints` close.
    fn find_closed_end_ms(&self, checkpoints: &[CheckpointId]) -> u64 {
        let ends_ms = checkpoints
            .iter()
            .map(|id| id.get_range_ms().end.min(id.as_of_ms));
        let end_ms = ends_ms
            .filter(|it| *it <= self.now_ms + DAY_MS)
            .max()
            .unwrap_or(0);
        match self.registry.parameters().seal_interval_ms >= MIN_DAILY_SEAL_INTERVAL_MS {
            true => find_day_ms(end_ms).start,
            false => end_ms,
        }
    }

    /// Updates the facts of a cell month by month, and writes them. Returns whether it has a backlog.
    fn update_cell(
        &self,
        (id, cell): (CellId, &mut CellManifest),
        max_until_ms: u64,
        verifier: &SignatureVerifier,
        new_sensors: BTreeMap<u64, BTreeSet<SensorId>>,
        changes: &mut Changes,
    ) -> Result<bool> {
        if cell.closed_until_ms == 0 {
            let Some(origin_ms) = find_origin_ms(self.store, self.registry, id)? else {
                return Ok(false);
            };
            cell.origin_ms = origin_ms;
        }
        let (registry, origin_ms, old_until_ms) =
            (self.registry, cell.origin_ms, cell.closed_until_ms);
        let is_distrusted =
            |it: &Partition| it.trust_digest != compute_trust_digest(registry, id, it);
        let retried_ms = self.select_retried_day(cell);
        let from_ms = (self
            .checkpoints_from_ms
            .map(|it| it.min(old_until_ms.saturating_sub(1)))
            .into_iter())
        .chain(
            list_missing_days(&cell.partitions, origin_ms, old_until_ms)
                .first()
                .copied(),
        )
        .chain(new_sensors.keys().next().copied())
        .chain(retried_ms.clone().next())
        .chain((cell.partitions.iter().find(|it| is_distrusted(it))).map(|it| it.period_ms.start));
        let Some(from_ms) = from_ms.min() else {
            return Ok(false);
        };
        let mut month_ms = find_month_ms(from_ms.max(origin_ms));
        let listed_ms = if month_ms.start <= origin_ms {
            0
        } else {
            month_ms.start
        }..u64::MAX;
        let checkpoints = block_on(
            self.store
                .archive
                .list_usable_checkpoints(id, listed_ms.clone()),
        )?;
        let seals = list_signed_seals(&self.store.archive, id, listed_ms)?;
        let target_ms = match self.checkpoints_from_ms {
            Some(_) => (self.find_closed_end_ms(&checkpoints).min(max_until_ms)).max(old_until_ms),
            None => old_until_ms,
        };
        let sensors = Vec::from_iter(registry.list_cell_sensors(id).map(|it| it.0));
        let all_sensors = || BTreeSet::from_iter(sensors.iter().copied());
        let evidence = CellEvidence {
            archive: &self.store.archive,
            registry,
            verifier,
            cell: id,
            checkpoints: &checkpoints,
            seals: &seals,
        };
        while month_ms.start.max(origin_ms) < target_ms {
            let is_overdue = self
                .deadline
                .is_some_and(|deadline| Instant::now() >= deadline);
            if is_overdue && old_until_ms < cell.closed_until_ms {
                return Ok(true);
            }
            let until_ms = cell.closed_until_ms.max(target_ms.min(month_ms.end));
            let first_ms = if month_ms.start <= origin_ms {
                0
            } else {
                month_ms.start
            };
            let month_checkpoints = evidence.select_checkpoints(&(first_ms..month_ms.end));
            let month_seals = evidence.select_seals(&(first_ms..until_ms.min(month_ms.end)));
            let evidence = CellEvidence {
                checkpoints: &month_checkpoints,
                seals: &month_seals,
                ..evidence
            };
            let writer = PartitionWriter {
                store: self.store,
                cache: self.cache,
                evidence,
                sensors: &sensors,
            };
            let [start, end] = [month_ms.start, month_ms.end].map(|ms| {
                cell.partitions
                    .partition_point(|it| it.period_ms.start < ms)
            });
            let mut partitions = Vec::from_iter(cell.partitions.drain(start..end));
            let stored_paths =
                BTreeSet::from_iter(partitions.iter().flat_map(Partition::list_paths));
            for day_ms in list_missing_days(
                &partitions,
                month_ms.start.max(origin_ms),
                until_ms.min(month_ms.end),
            ) {
                partitions.push(Partition::new(find_day_ms(day_ms), day_ms == origin_ms));
            }
            partitions.sort_by_key(|it| it.period_ms.start);
            let update_partition = |partition: &mut Partition| {
                let range_ms = intersect_ranges(&partition.get_range_ms(), &(0..until_ms));
                let mut selection = match partition.draft.is_some() || is_distrusted(partition) {
                    true => vec![(range_ms.clone(), all_sensors())],
                    false => self.select_changes(
                        &writer,
                        partition,
                        old_until_ms..until_ms,
                        &retried_ms,
                    )?,
                };
                selection.extend(
                    (new_sensors.get(&partition.period_ms.start)).map(|it| (range_ms, it.clone())),
                );
                if selection.is_empty() {
                    return Ok((0, selection));
                }
                let channel_count = writer.update_facts(partition, &selection, until_ms)?;
                partition.trust_digest = compute_trust_digest(registry, id, partition);
                Ok((channel_count, selection))
            };
            for (channel_count, selection) in partitions
                .par_iter_mut()
                .map(update_partition)
                .collect::<Result<Vec<_>>>()?
            {
                cell.channel_count = cell.channel_count.max(channel_count);
                changes.extend(selection);
            }
            if partitions.len() > 1
                && month_ms.end + MERGE_DELAY_MS <= target_ms
                && let Some(mut month) = writer.merge_days(&partitions)?
            {
                month.trust_digest = compute_trust_digest(registry, id, &month);
                partitions = vec![month];
            }
            (self.store).flush(
                partitions
                    .iter()
                    .flat_map(Partition::list_paths)
                    .filter(|it| !stored_paths.contains(it)),
            )?;
            cell.partitions.splice(start..start, partitions);
            (cell.closed_until_ms, month_ms) = (until_ms, find_month_ms(month_ms.end));
        }
        Ok(false)
    }

    /// Returns what must be evaluated in an existing partition while the closed time advances by `added_ms`.
    fn select_changes(
        &self,
        writer: &PartitionWriter<'_>,
        partition: &Partition,
        added_ms: Range<u64>,
        retried_ms: &Range<u64>,
    ) -> Result<Selection> {
        let range_ms = partition.get_range_ms();
        let mut selection: Selection = vec![(
            intersect_ranges(&range_ms, &added_ms),
            writer.sensors.iter().copied().collect(),
        )];

        let retries_gaps = partition.defect_count > 0
            && self.checkpoints_from_ms.is_some_and(|it| it < range_ms.end);
        let retried_ms = intersect_ranges(retried_ms, &range_ms);
        let (checkpoints, seals) = writer.digest_evidence(partition, added_ms.start);
        if retries_gaps
            || !retried_ms.is_empty()
            || compute_digest(&checkpoints) != partition.checkpoint_digest
            || compute_digest(&seals) != partition.seal_digest
        {
            let index = self.cache.load_index(self.store, partition)?;
            let closed_ms = intersect_ranges(&range_ms, &(0..added_ms.start));
            selection.extend(writer.select_new_checkpoints(&index.checkpoints, &closed_ms));
            selection.extend(writer.select_new_seals(&index.seals, &closed_ms));
            let untrusted = index
                .untrusted
                .iter()
                .filter(|it| overlaps(&it.range_ms, &retried_ms));
            selection.push((
                intersect_ranges(&retried_ms, &closed_ms),
                untrusted.map(|it| it.sensor).collect(),
            ));
            // Whole days, so that the sensors share the reads.
            let defects = index.gaps.iter().filter(|_| retries_gaps);
            selection.extend(defects.map(|it| {
                (
                    intersect_ranges(&widen_to_days(&it.range_ms), &closed_ms),
                    [it.sensor].into(),
                )
            }));
        }
        selection.retain(|it| !it.0.is_empty() && !it.1.is_empty());
        Ok(selection)
    }

    /// Marks each sensor whose derived rows depend on `changes`.
    fn mark_dependents(&self, manifest: &mut Manifest, changes: &Changes) {
        let mut peers = BTreeMap::new();
        for (range_ms, sensors) in changes {
            let mut affected = sensors.clone();
            for &sensor in sensors {
                affected.extend(
                    &*peers
                        .entry(sensor)
                        .or_insert_with(|| list_site_peers(self.registry, sensor)),
                );
            }
            // A total that ends at the closed time depends on where that is.
            let range_ms = range_ms.start.saturating_sub(1)..range_ms.end;
            for sensors in Vec::from_iter(affected).chunk_by(|a, b| a.cell() == b.cell()) {
                for partition in (manifest.cells.get_mut(&sensors[0].cell()).into_iter())
                    .flat_map(|it| &mut it.partitions)
                {
                    if overlaps(&partition.dependency_ms, &range_ms) {
                        partition.outdated_sensors.extend(sensors);
                        continue;
                    }
                    let wide = (partition.wide_dependencies_ms.iter()).filter(|(sensor, it)| {
                        overlaps(it, &range_ms) && sensors.binary_search(sensor).is_ok()
                    });
                    partition.outdated_sensors.extend(wide.map(|it| *it.0));
                }
            }
        }
    }

    fn update_derived_rows(
        &self,
        manifest: &mut Manifest,
        id: CellId,
        records: &[SensorRecords],
    ) -> Result<()> {
        /// Their files are staged together.
        const BATCH_PARTITIONS: usize = 16;
        let is_outdated = |it: &Partition| it.draft.is_some() || !it.outdated_sensors.is_empty();
        let partitions = manifest.cells[&id].partitions.iter().enumerate();
        for indices in Vec::from_iter(partitions.filter(|it| is_outdated(it.1)).map(|it| it.0))
            .chunks(BATCH_PARTITIONS)
        {
            let (store, cache, registry, as_of_ms) =
                (self.store, self.cache, self.registry, manifest.as_of_ms);
            let (source, old) = (
                ReadingSource {
                    store,
                    cache,
                    manifest,
                    registry,
                    as_of_ms,
                },
                &manifest.cells[&id].partitions,
            );
            let updated = indices
                .par_iter()
                .map(|index| update_derived_files(&source, id, &old[*index], records));
            let updated = updated.collect::<Result<Vec<_>>>()?;
            let stored_paths =
                BTreeSet::from_iter(indices.iter().flat_map(|index| old[*index].list_paths()));
            store.flush(
                updated
                    .iter()
                    .flat_map(Partition::list_paths)
                    .filter(|it| !stored_paths.contains(it)),
            )?;
            let partitions = &mut manifest.cells.entry(id).or_default().partitions;
            (indices.iter().zip(updated))
                .for_each(|(index, partition)| partitions[*index] = partition);
        }
        Ok(())
    }
}

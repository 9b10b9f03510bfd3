//! Checks an archive and its latest snapshot without any key, and rebuilds what is wrong in the table.
//!
//! The snapshot is compared with what its own checkpoints and records give, so a gateway can go on writing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use pastnet_archive::{Archive, CheckpointId};
use pastnet_evidence::{Hash, Registry, RootFingerprint, SignatureVerifier};
use pastnet_protocol::{CellId, SensorId};
use pastnet_rows::{DAY_MS, format_timestamp, intersect_ranges};
use rayon::prelude::*;

use crate::archive_audit::list_damaged_objects;
use crate::derived::{DERIVED_TABLES, derive_rows};
use crate::evidence::{CellEvidence, list_signed_seals};
use crate::fact::Fact;
use crate::fact_file::{plan_batches, read_facts, recreate_columns};
use crate::file::IndexedFile;
use crate::file_audit::{check_file, find_problem, read_rows, require_content};
use crate::gap_audit::{GapAudit, Gaps, merge_gaps};
use crate::log_audit::audit_logs;
use crate::manifest::{
    IndexCache, Manifest, Partition, RULES_VERSION, overlaps, select_sensor_ranges,
};
use crate::missing_evidence::{list_missing_checkpoints, list_missing_records};
use crate::partition::{BATCH_ROWS, PartitionWriter, digest_checkpoint, digest_seal};
use crate::publisher::{Publisher, describe_manifest, list_snapshot_rows};
use crate::readings::ReadingSource;
use crate::registry_tables::list_registry_rows;
use crate::schema::Table;
use crate::seal_audit::list_omitted_seals;
use crate::snapshot::{ListedFile, Snapshot};
use crate::store::{Store, block_on};
use crate::update::{Update, get_present_ms, list_missing_days};

/// A gateway lists all checkpoints daily.
const MAX_CHECKPOINT_LAG_MS: u64 = 2 * DAY_MS;
/// A quorum read takes less, and the clocks of a station and a gateway differ by less.
const MAX_RECORD_LAG_MS: u64 = 600_000;
const MAX_COMMIT_ATTEMPTS: usize = 10;

#[derive(Clone, Debug, Default)]
pub struct AuditReport {
    /// The snapshot that was checked, and its as-of time.
    pub checked: Option<(u64, u64)>,
    pub fact_count: u64,
    /// What is wrong in the evidence. Only a gateway can repair that, from the stations.
    pub archive_problems: Vec<String>,
    pub table_problems: Vec<String>,
    /// What does not concern the latest snapshot.
    pub notes: Vec<String>,
    /// The snapshot that the audit has committed, or why it could not.
    pub rebuilt: Option<Result<u64, String>>,
}

struct Audit<'a> {
    store: &'a Store,
    cache: IndexCache,
    verifier: SignatureVerifier,
    /// The archive's records that the snapshot has.
    registry: &'a Registry,
    manifest: &'a Manifest,
}

/// The cells and periods of some partitions.
type Periods = Vec<(CellId, Range<u64>)>;

fn format_range(range_ms: &Range<u64>) -> String {
    format!(
        "from {} to {}",
        format_timestamp(range_ms.start),
        format_timestamp(range_ms.end)
    )
}

/// Returns the records of `archived` that `snapshot` lists.
fn select_records(store: &Store, snapshot: &Snapshot, archived: &Registry) -> Result<Registry> {
    let rows = read_rows(store, snapshot.list_files(Table::Records))?;
    let ids = rows
        .iter()
        .filter_map(|row| <Hash as hex::FromHex>::from_hex(row[0].get_bytes()?).ok());
    let mut registry = Registry::new(archived.fingerprint());
    registry.insert_valid(
        ids.filter_map(|id| archived.get_record(&id).cloned())
            .collect(),
    );
    require_content!(
        !registry.is_empty(),
        "the table records has none of the archive's records"
    );
    Ok(registry)
}

impl Audit<'_> {
    /// Checks that the snapshot lists the manifest's files, and that its other rows follow from the registry.
    fn check_small_tables(&self, snapshot: &Snapshot, archived: &Registry) -> Result<()> {
        let entries = self
            .manifest
            .list_partitions()
            .flat_map(|(_, it)| &it.files);
        let mut unlisted = BTreeSet::from_iter(entries.map(ListedFile::from));
        let others = Vec::from_iter(snapshot.files.iter().filter(|file| !unlisted.remove(file)));
        require_content!(
            unlisted.is_empty(),
            "the snapshot lacks {} of its partitions' files",
            unlisted.len()
        );
        let mut expected = list_registry_rows(self.registry, self.manifest)?;
        expected.push((
            Table::Snapshot,
            list_snapshot_rows(self.registry, self.manifest, snapshot.header.version),
        ));
        for table in Table::ALL {
            let mut stored = read_rows(
                self.store,
                others.iter().copied().filter(|it| it.table == table),
            )?;
            // The archive's registry no longer holds a record that a later one has superseded.
            stored.retain(|row| {
                let id =
                    (row[0].get_bytes()).and_then(|it| <Hash as hex::FromHex>::from_hex(it).ok());
                table != Table::Records
                    || id.is_none_or(|id| {
                        archived.get_superseding_record(&id).is_none()
                            || self.registry.get_record(&id).is_some()
                    })
            });
            let expected = expected
                .iter()
                .filter(|it| it.0 == table)
                .flat_map(|it| &it.1);
            let [stored, expected] =
                [Vec::from_iter(&stored), Vec::from_iter(expected)].map(|rows| {
                    let mut rows = Vec::from_iter(rows.into_iter().map(|row| format!("{row:?}")));
                    rows.sort_unstable();
                    rows
                });
            require_content!(
                stored == expected,
                "the table {} has other rows than the records give",
                table.name()
            );
        }
        Ok(())
    }

    /// Checks that the snapshot has the time and the records that the cell's checkpoints from before it prove.
    fn check_cell(&self, cell: CellId, checkpoints: &[CheckpointId]) -> Result<()> {
        let stored = self.manifest.cells.get(&cell).cloned().unwrap_or_default();
        let (origin_ms, partitions) = (stored.origin_ms, &stored.partitions);
        require_content!(
            list_missing_days(partitions, origin_ms, stored.closed_until_ms).is_empty()
                && partitions.is_sorted_by(|a, b| a.period_ms.end <= b.period_ms.start)
                && partitions
                    .iter()
                    .all(|it| it.is_first == (it.period_ms.start == origin_ms)
                        && !it.period_ms.is_empty()),
            "the partitions of cell {cell} do not divide its closed time"
        );
        let earlier = checkpoints.iter().filter(|id| {
            !id.is_month() && id.as_of_ms + MAX_RECORD_LAG_MS < self.manifest.as_of_ms
        });
        if let Some(id) = earlier.max_by_key(|id| id.as_of_ms)
            && let Ok(checkpoint) = block_on(self.store.archive.read_checkpoint(cell, id))
        {
            let summaries = checkpoint.pages.iter().flat_map(|page| &page.summaries);
            let mut ids = summaries.flat_map(|summary| &summary.body.record_ids);
            require_content!(
                ids.all(|id| self.registry.holds_or_supersedes(id)),
                "the snapshot lacks a record that cell {cell} had before its as-of time"
            );
        }
        Ok(())
    }

    fn check_files(&self, partition: &Partition, closed_ms: &Range<u64>) -> Result<()> {
        let index = self.cache.load_index(self.store, partition)?;
        let tables = Vec::from_iter(index.derived_files.iter().map(|it| it.entry.table));
        require_content!(
            index.list_files().map(|it| &it.entry).eq(&partition.files)
                && index
                    .list_fact_files()
                    .all(|it| it.entry.table == Table::Facts)
                && DERIVED_TABLES
                    .iter()
                    .filter(|it| tables.contains(it))
                    .eq(&tables),
            "its index has other files"
        );
        let check = |file: &IndexedFile| {
            let range_ms =
                intersect_ranges(file.entry.range_ms.as_ref().unwrap_or(closed_ms), closed_ms);
            let (groups, _) = check_file(self.store, &(&file.entry).into(), |group, columns| {
                let is_facts = file.entry.table == Table::Facts;
                ensure!(
                    !is_facts || recreate_columns(group, partition.get_id(), &range_ms)? == columns,
                    "it has a row that is no fact"
                );
                Ok(())
            })?;
            require_content!(
                groups == file.groups,
                "history/{} differs from its index",
                file.entry.format_path()
            );
            Ok(())
        };
        index.list_files().try_for_each(check)
    }

    /// Compares the facts of `partition` with the evidence, and adds the times that lack valid evidence to `gaps`.
    fn check_facts(
        &self,
        writer: PartitionWriter<'_>,
        partition: &Partition,
        closed_ms: &Range<u64>,
        gaps: &mut Gaps,
    ) -> Result<()> {
        let index = self.cache.load_index(self.store, partition)?;
        let (known, newer): (Vec<_>, Vec<_>) =
            (writer.evidence.select_checkpoints(closed_ms).into_iter())
                .partition(|id| index.checkpoints.contains(&digest_checkpoint(id)));
        require_content!(
            newer
                .iter()
                .all(|id| id.as_of_ms + MAX_CHECKPOINT_LAG_MS >= self.manifest.as_of_ms),
            "it lacks a checkpoint from before its as-of time"
        );
        // A newer checkpoint that replaces a known one is the only evidence of its time.
        let is_replaced = known.len() < index.checkpoints.len();
        let checkpoints = if is_replaced {
            writer.evidence.checkpoints
        } else {
            &known
        };
        let mut seals = writer.evidence.select_seals(closed_ms);
        seals.retain(|id| index.seals.contains(&digest_seal(&id.root)));
        let writer = PartitionWriter {
            evidence: CellEvidence {
                checkpoints,
                seals: &seals,
                ..writer.evidence
            },
            ..writer
        };
        let (staged, unsettled) = writer.stage_selection(
            partition,
            &vec![(closed_ms.clone(), writer.sensors.iter().copied().collect())],
        )?;
        let mut own_gaps = Gaps::new();
        for gap in &staged.index.gaps {
            own_gaps
                .entry(gap.sensor)
                .or_default()
                .insert(gap.range_ms.clone());
            // The next update fills a gap of the table that a newer checkpoint covers.
            if !(index.gaps.contains(gap)
                && newer
                    .iter()
                    .any(|id| overlaps(&id.get_range_ms(), &gap.range_ms)))
            {
                gaps.entry(gap.sensor)
                    .or_default()
                    .insert(gap.range_ms.clone());
            }
        }
        // Evidence that was damaged later does not make the table wrong, and a rebuild would lose its rows.

        let is_gap = |sensor, range_ms: &Range<u64>| {
            own_gaps
                .get(sensor)
                .is_some_and(|it| it.gaps(range_ms).next().is_none())
        };
        let channel_count = self.manifest.cells[&writer.evidence.cell].channel_count;
        require_content!(
            index.gaps.iter().all(|it| is_gap(&it.sensor, &it.range_ms))
                && staged.extent.channel_count <= channel_count
                && partition.defect_count == (index.gaps.len() + index.untrusted.len()) as u64,
            "its gaps or its channels differ from the evidence"
        );
        plan_batches(index.list_fact_files(), writer.sensors, BATCH_ROWS)
            .into_par_iter()
            .try_for_each(|sensors| {
                let mut stored =
                    read_facts(self.store, index.list_fact_files(), sensors, closed_ms)?;
                stored.retain(|sensor, facts| {
                    if let Some(gaps_ms) = own_gaps.get(sensor) {
                        facts.retain(|it| !gaps_ms.contains(&it.timestamp_ms));
                    }
                    !facts.is_empty()
                });
                let expected = read_facts(
                    self.store,
                    staged.index.settled_files.iter().chain(&unsettled),
                    sensors,
                    closed_ms,
                )?;
                require_content!(stored == expected, "its facts differ from the seals");
                let has_same_trust = |(sensor, facts): (&SensorId, &Vec<Fact>)| {
                    let [stored, expected] = [&index.untrusted, &staged.index.untrusted]
                        .map(|it| select_sensor_ranges(it, *sensor));
                    facts
                        .iter()
                        .all(|it| it.is_in_ranges(stored) == it.is_in_ranges(expected))
                };
                require_content!(
                    stored.iter().all(has_same_trust),
                    "it trusts other proofs than the records do"
                );
                Ok(())
            })
    }

    /// Checks that `partition` has each sealed reading of `closed_ms`. Adds the number of those that can have
    /// reached the archive after the snapshot to `newer_count`.
    fn check_seals(
        &self,
        writer: PartitionWriter<'_>,
        (partition, closed_ms): (&Partition, &Range<u64>),
        newer_count: &mut usize,
    ) -> Result<()> {
        let index = self.cache.load_index(self.store, partition)?;
        let mut omitted_count = 0;
        for seal in list_omitted_seals(&writer, &index, closed_ms)? {
            let is_newer = !index.seals.contains(&digest_seal(&seal.id.root))
                && seal.signed_ms + MAX_CHECKPOINT_LAG_MS >= self.manifest.as_of_ms;
            match is_newer {
                true => *newer_count += seal.reading_count,
                false => omitted_count += seal.reading_count,
            }
        }
        require_content!(
            omitted_count == 0,
            "it lacks {omitted_count} sealed reading(s)"
        );
        Ok(())
    }

    fn check_derived_rows(
        &self,
        cell: CellId,
        partition: &Partition,
        sensors: &[SensorId],
    ) -> Result<()> {
        let (store, cache, manifest) = (self.store, &self.cache, self.manifest);
        let source = ReadingSource {
            store,
            cache,
            manifest,
            registry: self.registry,
            as_of_ms: manifest.as_of_ms,
        };
        let mut expected =
            derive_rows(&source, cell, partition, &sensors.iter().copied().collect())?.rows;
        let index = cache.load_index(store, partition)?;
        for table in DERIVED_TABLES {
            let stored = index
                .get_derived_file(table)
                .map(|file| file.read_rows(store, None));
            require_content!(
                stored.transpose()?.unwrap_or_default()
                    == expected.remove(&table).unwrap_or_default(),
                "its rows of {} differ from its facts and the records",
                table.name()
            );
        }
        Ok(())
    }

    /// Returns the periods of the partitions that are wrong, or `None` if the cell is wrong as a whole. Adds the times
    /// that lack valid evidence under the snapshot's records to `gaps`.
    fn audit_cell(
        &self,
        cell: CellId,
        (report, gaps): (&mut AuditReport, &mut Gaps),
        advance: &dyn Fn(),
    ) -> Result<Option<Vec<Range<u64>>>> {
        let (store, registry) = (self.store, self.registry);
        let checkpoints = block_on(store.archive.list_usable_checkpoints(cell, 0..u64::MAX))?;
        if let Err(problem) = find_problem(self.check_cell(cell, &checkpoints))? {
            report.table_problems.push(problem);
            return Ok(None);
        }
        let sensors = Vec::from_iter(registry.list_cell_sensors(cell).map(|it| it.0));
        let evidence = CellEvidence {
            archive: &store.archive,
            registry,
            verifier: &self.verifier,
            cell,
            checkpoints: &checkpoints,
            seals: &list_signed_seals(&store.archive, cell, 0..u64::MAX)?,
        };
        let writer = PartitionWriter {
            store,
            cache: &self.cache,
            evidence,
            sensors: &sensors,
        };
        let stored = self.manifest.cells.get(&cell).cloned().unwrap_or_default();
        let mut wrong_ms = Vec::new();
        let mut record = |partition: &Partition, result: Result<()>| {
            let problem = find_problem(result)?.err();
            if let Some(problem) = &problem {
                report.table_problems.push(format!(
                    "cell {cell} {}: {problem}",
                    format_range(&partition.period_ms)
                ));
                wrong_ms.push(partition.period_ms.clone());
            }
            anyhow::Ok(problem.is_none())
        };
        let (mut is_intact, mut newer_count) = (true, 0);
        for partition in &stored.partitions {
            let closed_ms =
                intersect_ranges(&partition.get_range_ms(), &(0..stored.closed_until_ms));
            let result = (self.check_files(partition, &closed_ms))
                .and_then(|()| self.check_seals(writer, (partition, &closed_ms), &mut newer_count))
                .and_then(|()| self.check_facts(writer, partition, &closed_ms, gaps));
            store.discard_staged();
            is_intact &= record(partition, result)?;
            advance();
        }
        for partition in &stored.partitions {
            // A neighbour's damaged file is reported once. The rebuild derives these rows again.
            match self.check_derived_rows(cell, partition, &sensors) {
                Err(error) if !is_intact && !error.is::<crate::file_audit::WrongContent>() => {}
                result => drop(record(partition, result)?),
            }
            advance();
        }
        if newer_count > 0 {
            report.notes.push(format!(
                "cell {cell} has {newer_count} sealed reading(s) of closed time that are newer than the snapshot"
            ));
        }
        Ok(Some(wrong_ms))
    }
}

fn describe_gaps(cell: CellId, gaps: &Gaps) -> Vec<String> {
    let describe = |range_ms: Range<u64>| {
        let count = gaps.values().filter(|it| it.overlaps(&range_ms)).count();
        format!(
            "cell {cell} lacks valid evidence of {count} sensor(s) {}",
            format_range(&range_ms)
        )
    };
    merge_gaps(gaps).into_iter().map(describe).collect()
}

/// Adds the gaps that the partitions of `rebuilt` have from `from_ms` on to `gaps`.
fn add_rebuilt_gaps(
    store: &Store,
    rebuilt: &[Partition],
    from_ms: u64,
    gaps: &mut Gaps,
) -> Result<()> {
    let (cache, later_ms) = (IndexCache::default(), from_ms..u64::MAX);
    for partition in rebuilt.iter().filter(|it| it.defect_count > 0) {
        let index = cache.load_index(store, partition)?;
        for gap in (index.gaps.iter()).filter(|it| overlaps(&it.range_ms, &later_ms)) {
            (gaps.entry(gap.sensor).or_default())
                .insert(intersect_ranges(&gap.range_ms, &later_ms));
        }
    }
    Ok(())
}

/// Completes `manifest`, and commits it.
fn rebuild_table(store: &Store, manifest: &mut Manifest, rebuilt: Periods) -> Result<u64> {
    let (cache, mut publisher) = (&IndexCache::default(), Publisher::default());
    manifest.forget_stored_objects();
    for _ in 0..MAX_COMMIT_ATTEMPTS {
        publisher.refresh(store)?;
        let registry = &block_on(store.archive.load_registry())?;
        // Each cell had no other record at the as-of time of its newest checkpoint.
        let find_as_of_ms = |cell| {
            let ids = block_on(store.archive.list_usable_checkpoints(cell, 0..u64::MAX))?;
            Ok(ids.iter().map(|id| id.as_of_ms).max().unwrap_or(0))
        };
        let times_ms = registry
            .list_cells()
            .into_iter()
            .map(find_as_of_ms)
            .collect::<Result<Vec<_>>>()?;
        // Nothing authenticates the time of the snapshot that is replaced.
        manifest.as_of_ms = times_ms.into_iter().min().unwrap_or(0);
        Update {
            store,
            cache,
            registry,
            now_ms: get_present_ms(manifest.as_of_ms),
            turn: 0,
            checkpoints_from_ms: Some(0),
            deadline: None,
        }
        .run(manifest)?;
        let mut header = describe_manifest(registry, manifest);
        (header.manifest_hash, header.rebuilt) = (manifest.save(store)?, rebuilt.clone());
        if publisher.publish(store, (registry, manifest), header, true)? {
            return Ok(publisher.latest.map_or(0, |it| it.header.version));
        }
    }
    bail!("another writer committed first, {MAX_COMMIT_ATTEMPTS} times")
}

/// Returns the part of the manifest of `snapshot` that is right, and the partitions that are not.
fn audit_snapshot(
    store: &Store,
    (snapshot, archived): (&Snapshot, &Registry),
    (report, gaps): (&mut AuditReport, &mut BTreeMap<CellId, Gaps>),
    progress: &dyn Fn(u64, u64),
) -> Result<(Manifest, Periods)> {
    require_content!(
        !snapshot.header.has_earlier_rules(),
        "the table follows the rules of an earlier release, whose rows can be wrong"
    );
    let manifest = Manifest::load(store, &snapshot.header.manifest_hash)?;
    let registry = match find_problem(select_records(store, snapshot, archived))? {
        Ok(registry) => registry,
        Err(problem) => {
            report.table_problems.push(problem);
            archived.clone()
        }
    };
    if let count @ 1.. = archived.len().saturating_sub(registry.len()) {
        report.notes.push(format!(
            "the archive has {count} record(s) that are newer than the snapshot"
        ));
    }
    let audit = Audit {
        store,
        cache: IndexCache::default(),
        verifier: SignatureVerifier::with_shared_cache(),
        registry: &registry,
        manifest: &manifest,
    };
    let problem = find_problem(audit.check_small_tables(snapshot, archived))?.err();
    report
        .table_problems
        .extend(problem.filter(|it| !report.table_problems.contains(it)));
    let (step_count, step) = (
        2 * manifest.list_partitions().count() as u64,
        std::cell::Cell::new(0),
    );
    let (mut intact, mut rebuilt) = (manifest.clone(), Vec::new());
    for cell in BTreeSet::from_iter(
        registry
            .list_cells()
            .into_iter()
            .chain(manifest.cells.keys().copied()),
    ) {
        match audit.audit_cell(cell, (report, gaps.entry(cell).or_default()), &|| {
            progress(step.replace(step.get() + 1) + 1, step_count)
        })? {
            Some(wrong_ms) => {
                (intact.cells.entry(cell).or_default().partitions)
                    .retain(|it| !wrong_ms.contains(&it.period_ms));
                rebuilt.extend(wrong_ms.into_iter().map(|period_ms| (cell, period_ms)));
            }
            None => {
                intact.cells.remove(&cell);
                rebuilt.push((cell, 0..u64::MAX));
            }
        }
    }
    Ok((intact, rebuilt))
}

/// Audits `archive`, and commits a snapshot if the latest is wrong or there is none. `progress` gets the number of
/// steps that are done, and of all. It blocks.
pub fn audit_archive(
    archive: &Archive,
    root: RootFingerprint,
    progress: &dyn Fn(u64, u64),
) -> Result<AuditReport> {
    let (store, mut report, mut publisher) = (
        &Store::new(archive.clone()),
        AuditReport::default(),
        Publisher::default(),
    );
    // The records of a snapshot are archived before it.
    publisher.refresh(store)?;
    let rules_version = (publisher.latest.as_ref()).map_or(0, |it| it.header.rules_version);
    ensure!(
        rules_version <= RULES_VERSION,
        "the history table has the rules of version {rules_version}, and this release has {RULES_VERSION}; upgrade it"
    );
    let record_names = block_on(archive.list_record_names())?;
    let mut archived = Registry::new(root);
    for record in block_on(archive.check_records(&mut archived))? {
        ensure!(record.is_redundant(&archived), "{record}");
        report.notes.push(record.to_string());
    }
    ensure!(
        !archived.is_empty(),
        "the archive has no registry with root fingerprint {}",
        hex::encode(root.0)
    );
    report.archive_problems = list_missing_records(store, publisher.latest.as_ref(), &archived)?;
    if let Some(snapshot) = &publisher.latest {
        report
            .archive_problems
            .extend(list_missing_checkpoints(store, snapshot)?);
    }
    if !report.archive_problems.is_empty() {
        report
            .notes
            .push("the table is neither checked nor rebuilt while evidence is missing".to_owned());
        for cell in archived.list_cells() {
            (report.archive_problems).extend(list_damaged_objects(archive, cell)?);
        }
        return Ok(report);
    }
    let (mut manifest, mut rebuilt, mut wrong_objects) =
        (Manifest::default(), Vec::new(), Vec::new());
    let mut suspected_gaps = BTreeMap::new();
    match &publisher.latest {
        Some(snapshot) => {
            report.checked = Some((snapshot.header.version, snapshot.header.as_of_ms));
            report.fact_count = snapshot
                .list_files(Table::Facts)
                .map(|it| it.row_count)
                .sum();
            wrong_objects = audit_logs(store, snapshot, &mut report)?;
            match find_problem(audit_snapshot(
                store,
                (snapshot, &archived),
                (&mut report, &mut suspected_gaps),
                progress,
            ))? {
                Ok(result) => (manifest, rebuilt) = result,
                Err(problem) => report.table_problems.push(problem),
            }
        }
        None if publisher.has_versions() => report
            .table_problems
            .push("the latest snapshot is missing or damaged".to_owned()),
        None => report
            .notes
            .push("the archive has no history table yet".to_owned()),
    }
    let checked_until_ms =
        BTreeMap::from_iter((manifest.cells.iter()).map(|(id, it)| (*id, it.closed_until_ms)));
    if publisher.latest.is_none() || !report.table_problems.is_empty() {
        let result = (wrong_objects.into_iter())
            .try_for_each(|(path, bytes)| store.write_object(&path, bytes));
        report.rebuilt = Some(
            (result.and_then(|()| rebuild_table(store, &mut manifest, rebuilt)))
                .map_err(|error| format!("{error:#}")),
        );
    }
    let rebuilt = Some(&manifest).filter(|_| matches!(report.rebuilt, Some(Ok(_))));
    let mut gap_audit = GapAudit {
        store,
        registry: archived,
        record_names,
    };
    for cell in gap_audit.registry.list_cells() {
        let mut from_ms = checked_until_ms.get(&cell).copied().unwrap_or(0);
        let suspected = suspected_gaps.entry(cell).or_default();
        // A rebuilt table has just been computed from the seals, so it gives the gaps of its closed time.
        if let Some(rebuilt) = rebuilt.and_then(|it| it.cells.get(&cell)) {
            add_rebuilt_gaps(store, &rebuilt.partitions, from_ms, suspected)?;
            from_ms = from_ms.max(rebuilt.closed_until_ms);
        }
        let gaps = gap_audit.list_gaps(cell, suspected, from_ms)?;
        (report.archive_problems).extend(list_damaged_objects(archive, cell)?);
        report.archive_problems.extend(describe_gaps(cell, &gaps));
    }
    Ok(report)
}

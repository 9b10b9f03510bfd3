//! Brings the facts of a partition up to date, and merges days into a month.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::Result;
use pastnet_archive::CheckpointId;
use pastnet_evidence::Hash;
use pastnet_evidence::read::{SegmentId, SensorRange};
use pastnet_protocol::{Payload, SensorId};
use pastnet_rows::{DAY_MS, intersect_ranges};
use pastnet_storage::SegmentReader;
use rangemap::RangeSet;
use rayon::prelude::*;

use crate::evidence::CellEvidence;
use crate::fact::{Fact, FactRange};
use crate::fact_file::{FactEncoder, plan_batches, read_facts};
use crate::file::{EncodedGroup, IndexedFile};
use crate::manifest::{
    CheckpointDigest, IndexCache, Partition, PartitionIndex, find_day_ms, unite_ranges,
    widen_to_days,
};
use crate::schema::Table;
use crate::store::{Store, block_on, compute_digest};

/// A thread holds about this many facts, of 56 bytes each.
pub const BATCH_ROWS: u64 = 1 << 20;
/// A reader of evidence holds about 200 KB for each sensor.
const MAX_BATCH_SENSORS: usize = 128;
/// Above this, the newest files of a partition are merged.
const MAX_SETTLED_FILES: usize = 4;
/// Days with more stay partitions, since a file is written in one request and a row group is decoded in memory.
const MAX_MONTH_BYTES: u64 = 384 << 20;
const MAX_MONTH_GROUP_ROWS: u64 = 12 << 20;

/// For each range of time, the sensors that must be evaluated again. The ranges can overlap.
pub type Selection = Vec<(Range<u64>, BTreeSet<SensorId>)>;

/// The facts of a selection, in staged files.
#[derive(Default)]
pub struct StagedFacts {
    pub index: PartitionIndex,
    /// For each sensor, the times that were evaluated.
    pub ranges_ms: BTreeMap<SensorId, RangeSet<u64>>,
    pub extent: Extent,
}

/// What a [`Partition`] states about its facts.
#[derive(Default)]
pub struct Extent {
    pub last_key_period: u32,
    pub last_received_ms: u64,
    pub last_sensor: Option<SensorId>,
    pub channel_count: usize,
}

#[derive(Clone, Copy)]
pub struct PartitionWriter<'a> {
    pub store: &'a Store,
    pub cache: &'a IndexCache,
    pub evidence: CellEvidence<'a>,
    /// All of the cell's, ascending.
    pub sensors: &'a [SensorId],
}

/// The row groups of the settled and of the unsettled facts.
type Groups = [Vec<EncodedGroup>; 2];

pub fn digest_checkpoint(id: &CheckpointId) -> CheckpointDigest {
    (
        id.first_ms,
        id.last_ms,
        compute_digest(&(id.seal_root, id.as_of_ms)),
    )
}

pub fn digest_seal(root: &Hash) -> u64 {
    compute_digest(root)
}

/// Returns `ranges` without `removed_ms`, and with `added`.
fn replace_ranges(
    ranges: &[FactRange],
    removed_ms: &BTreeMap<SensorId, RangeSet<u64>>,
    mut added: Vec<FactRange>,
) -> Vec<FactRange> {
    let empty = RangeSet::new();
    for range in ranges {
        let kept_ms = removed_ms
            .get(&range.sensor)
            .unwrap_or(&empty)
            .gaps(&range.range_ms);
        added.extend(kept_ms.map(|range_ms| FactRange { range_ms, ..*range }));
    }
    added.sort_by_key(|it| (it.sensor, it.variant, it.range_ms.start));
    added.dedup_by(|later, earlier| {
        let is_adjacent = (later.sensor, later.variant, later.range_ms.start)
            == (earlier.sensor, earlier.variant, earlier.range_ms.end);
        if is_adjacent {
            earlier.range_ms.end = later.range_ms.end;
        }
        is_adjacent
    });
    added
}

fn encode_facts<'a>(
    partition: &Partition,
    sensors: impl Iterator<Item = (&'a SensorId, &'a Vec<Fact>)>,
) -> Result<Groups> {
    let [mut settled, mut unsettled] = [(); 2].map(|()| FactEncoder::new(partition.get_id()));
    for (sensor, facts) in sensors {
        settled.add_sensor(*sensor, facts.iter().filter(|it| it.details.is_none()))?;
        unsettled.add_sensor(*sensor, facts.iter().filter(|it| it.details.is_some()))?;
    }
    Ok([settled.finish()?, unsettled.finish()?])
}

impl Extent {
    fn unite(&mut self, other: &Self) {
        self.last_key_period = self.last_key_period.max(other.last_key_period);
        self.last_received_ms = self.last_received_ms.max(other.last_received_ms);
        self.last_sensor = self.last_sensor.max(other.last_sensor);
        self.channel_count = self.channel_count.max(other.channel_count);
    }

    fn apply_to(&self, partition: &mut Partition) {
        partition.last_key_period = partition.last_key_period.max(self.last_key_period);
        partition.last_received_ms = partition.last_received_ms.max(self.last_received_ms);
        partition.last_sensor = partition.last_sensor.max(self.last_sensor);
    }
}

impl PartitionWriter<'_> {
    /// Returns the sensors and times of the checkpoints in `range_ms` that are not `known`.
    pub fn select_new_checkpoints(
        &self,
        known: &BTreeSet<CheckpointDigest>,
        range_ms: &Range<u64>,
    ) -> Selection {
        let evidence = &self.evidence;
        let mut ids = evidence.select_checkpoints(range_ms);
        ids.retain(|id| !known.contains(&digest_checkpoint(id)));
        let select_sensors = |id: CheckpointId| {
            let sensors = block_on(evidence.archive.read_checkpoint_sensors(evidence.cell, id))
                .unwrap_or_else(|_| self.sensors.iter().copied().collect());
            (intersect_ranges(&id.get_range_ms(), range_ms), sensors)
        };
        ids.into_par_iter().map(select_sensors).collect()
    }

    /// Returns the sensors and times in `range_ms` that the seals which are not `known` can change.
    pub fn select_new_seals(&self, known: &BTreeSet<u64>, range_ms: &Range<u64>) -> Selection {
        let evidence = &self.evidence;
        let mut ids = evidence.select_seals(range_ms);
        ids.retain(|id| !known.contains(&digest_seal(&id.root)));
        let read_leaf_ranges = |id: &SegmentId| {
            let file = block_on(evidence.archive.read_segment(evidence.cell, id))?;
            let leaves = SegmentReader::from_bytes(&file)?.read_all_leaves()?;
            anyhow::Ok(Vec::from_iter(
                leaves.iter().filter_map(|it| SensorRange::from_leaf(it)),
            ))
        };
        let select_leaves = |id: SegmentId| {
            let create_range =
                |it: &SensorId| SensorRange::new(*it, id.first_ms, id.last_ms.saturating_add(1));
            let leaves = read_leaf_ranges(&id)
                .unwrap_or_else(|_| self.sensors.iter().map(create_range).collect());
            // A sealed reading can refute any other of its day.
            Vec::from_iter(leaves.into_iter().map(|leaf| {
                let days_ms = widen_to_days(&(leaf.from_ms..leaf.to_ms));
                (intersect_ranges(&days_ms, range_ms), [leaf.sensor].into())
            }))
        };
        ids.into_par_iter().flat_map_iter(select_leaves).collect()
    }

    /// Divides `selection` into the units of work: at most a day, and a batch of sensors.
    fn plan_units(
        &self,
        partition: &Partition,
        ranges_ms: &BTreeMap<SensorId, RangeSet<u64>>,
    ) -> BTreeMap<(u64, u64), Vec<Vec<SensorId>>> {
        let mut units: BTreeMap<_, Vec<SensorId>> = BTreeMap::new();
        for (sensor, range_ms) in ranges_ms
            .iter()
            .flat_map(|(id, set)| set.iter().map(move |it| (id, it)))
        {
            let mut start_ms = range_ms.start;
            while start_ms < range_ms.end {
                let end_ms =
                    (find_day_ms(start_ms.max(partition.period_ms.start)).end).min(range_ms.end);
                units.entry((start_ms, end_ms)).or_default().push(*sensor);
                start_ms = end_ms;
            }
        }
        let divide_sensors = |((start_ms, end_ms), sensors): ((u64, u64), Vec<SensorId>)| {
            let (mut batches, mut row_count) = (vec![Vec::new()], 0);
            for sensor in sensors {
                let period_ms =
                    (self.evidence.registry.get_sensor(sensor)).map_or(1, |it| it.sample_period_ms);
                if row_count >= BATCH_ROWS || batches[batches.len() - 1].len() == MAX_BATCH_SENSORS
                {
                    batches.push(Vec::new());
                    row_count = 0;
                }
                row_count += (end_ms - start_ms).min(DAY_MS) / period_ms.max(1);
                batches.last_mut().expect("there is a batch").push(sensor);
            }
            ((start_ms, end_ms), batches)
        };
        units.into_iter().map(divide_sensors).collect()
    }

    fn stage_file(
        &self,
        partition: &Partition,
        range_ms: Range<u64>,
        groups: Vec<EncodedGroup>,
    ) -> Result<Option<IndexedFile>> {
        if groups.is_empty() {
            return Ok(None);
        }
        let directory = partition.format_directory(self.evidence.cell);
        let mut file = IndexedFile::stage_groups(self.store, Table::Facts, &directory, groups)?;
        file.entry.range_ms = Some(range_ms);
        Ok(Some(file))
    }

    /// Stages the settled and the unsettled file of `batches`, whose sensors ascend.
    fn stage_batches(
        &self,
        partition: &Partition,
        range_ms: &Range<u64>,
        batches: Vec<Groups>,
    ) -> Result<[Option<IndexedFile>; 2]> {
        let (settled, unsettled): (Vec<_>, Vec<_>) =
            batches.into_iter().map(|[a, b]| (a, b)).unzip();
        let stage = |groups: Vec<Vec<EncodedGroup>>| {
            self.stage_file(
                partition,
                range_ms.clone(),
                groups.into_iter().flatten().collect(),
            )
        };
        Ok([stage(settled)?, stage(unsettled)?])
    }

    /// Evaluates `selection`. Also returns the files of its unsettled facts.
    pub fn stage_selection(
        &self,
        partition: &Partition,
        selection: &Selection,
    ) -> Result<(StagedFacts, Vec<IndexedFile>)> {
        let mut staged = StagedFacts::default();
        for (range_ms, sensors) in selection.iter().filter(|it| !it.0.is_empty()) {
            for sensor in sensors
                .iter()
                .filter(|it| self.sensors.binary_search(it).is_ok())
            {
                (staged.ranges_ms.entry(*sensor).or_default()).insert(range_ms.clone());
            }
        }
        let evaluate_unit = |((start_ms, end_ms), batches): ((u64, u64), Vec<Vec<SensorId>>)| {
            let evaluate_batch = |sensors: Vec<SensorId>| {
                let mut findings = self.evidence.evaluate_range(&sensors, &(start_ms..end_ms));
                let facts = std::mem::take(&mut findings.facts);
                let mut extent = Extent {
                    last_key_period: findings.last_key_period,
                    last_sensor: facts.keys().next_back().copied(),
                    ..Extent::default()
                };
                for fact in facts.values().flatten() {
                    let received_ms = u64::from(fact.received_s.unwrap_or(0)) * 1000;
                    extent.last_received_ms = extent.last_received_ms.max(received_ms);
                    let count = Payload::decode(&fact.payload).map_or(0, |it| it.values().count());
                    extent.channel_count = extent.channel_count.max(count);
                }
                Ok((encode_facts(partition, facts.iter())?, (findings, extent)))
            };
            let results = batches
                .into_par_iter()
                .map(evaluate_batch)
                .collect::<Result<Vec<_>>>()?;
            let (groups, findings): (Vec<_>, Vec<_>) = results.into_iter().unzip();
            Ok((
                self.stage_batches(partition, &(start_ms..end_ms), groups)?,
                findings,
            ))
        };
        let units = self
            .plan_units(partition, &staged.ranges_ms)
            .into_par_iter();
        let mut unsettled_files = Vec::new();
        for ([settled, unsettled], findings) in
            units.map(evaluate_unit).collect::<Result<Vec<_>>>()?
        {
            staged.index.settled_files.extend(settled);
            unsettled_files.extend(unsettled);
            for (findings, extent) in findings {
                staged.index.gaps.extend(findings.gaps);
                staged.index.untrusted.extend(findings.untrusted);
                staged.extent.unite(&extent);
            }
        }
        for ranges in [&mut staged.index.gaps, &mut staged.index.untrusted] {
            *ranges = replace_ranges(&[], &BTreeMap::new(), std::mem::take(ranges));
        }
        Ok((staged, unsettled_files))
    }

    /// Returns a file of the facts of `added`, and of those of `kept` that are outside `removed_ms`. All must be
    /// settled, or none.
    fn merge_files(
        &self,
        partition: &Partition,
        (kept, removed_ms): (&[&IndexedFile], &BTreeMap<SensorId, RangeSet<u64>>),
        added: &[&IndexedFile],
    ) -> Result<Option<IndexedFile>> {
        let (files, range_ms) = (
            || kept.iter().chain(added).copied(),
            partition.get_range_ms(),
        );
        // These include the sensors that a revocation has voided.
        let bounds = files()
            .flat_map(|file| &file.groups)
            .map(|it| it.sensors.start().0..it.sensors.end().0 + 1);
        let sensors = Vec::from_iter(
            RangeSet::from_iter(bounds)
                .into_iter()
                .flatten()
                .map(SensorId),
        );
        let merge_batch = |sensors: &[SensorId]| {
            let mut facts = read_facts(self.store, kept.iter().copied(), sensors, &range_ms)?;
            for (sensor, facts) in &mut facts {
                if let Some(removed_ms) = removed_ms.get(sensor) {
                    facts.retain(|fact| !removed_ms.contains(&fact.timestamp_ms));
                }
            }
            for (sensor, added) in
                read_facts(self.store, added.iter().copied(), sensors, &range_ms)?
            {
                let facts = facts.entry(sensor).or_default();
                facts.extend(added);
                facts.sort_by_key(Fact::get_key);
            }
            encode_facts(partition, facts.iter())
        };
        let batches = plan_batches(files(), &sensors, BATCH_ROWS).into_par_iter();
        let batches = batches.map(merge_batch).collect::<Result<_>>()?;
        let [settled, unsettled] = self.stage_batches(partition, &range_ms, batches)?;
        Ok(settled.or(unsettled))
    }

    /// Returns the file of the settled facts that `staged` adds to `files`, or `None` if it also removes or changes one.
    fn find_additions(
        &self,
        partition: &Partition,
        files: &[IndexedFile],
        staged: &StagedFacts,
    ) -> Result<Option<Option<IndexedFile>>> {
        let (new_files, sensors) = (
            &staged.index.settled_files,
            Vec::from_iter(staged.ranges_ms.keys().copied()),
        );
        if let ([], [file]) = (files, &new_files[..]) {
            return Ok(Some(Some(file.clone())));
        }
        let ranges_ms = staged.ranges_ms.values().flat_map(RangeSet::iter).cloned();
        let range_ms = ranges_ms
            .reduce(|a, b| unite_ranges(&a, &b))
            .unwrap_or_default();
        let compare_batch = |sensors: &[SensorId]| {
            let mut added = read_facts(self.store, new_files, sensors, &range_ms)?;
            for (sensor, old) in read_facts(self.store, files, sensors, &range_ms)? {
                let old = old
                    .iter()
                    .filter(|it| staged.ranges_ms[&sensor].contains(&it.timestamp_ms));
                let mut old = old.peekable();
                (added.entry(sensor).or_default()).retain(|fact| old.next_if_eq(&fact).is_none());
                if old.next().is_some() {
                    return Ok(None);
                }
            }
            encode_facts(partition, added.iter()).map(Some)
        };
        let batches =
            plan_batches(files.iter().chain(new_files), &sensors, BATCH_ROWS).into_par_iter();
        let Some(batches) = batches.map(compare_batch).collect::<Result<_>>()? else {
            return Ok(None);
        };
        let [file, _] = self.stage_batches(partition, &range_ms, batches)?;
        Ok(Some(file))
    }

    fn set_unsettled_file(
        &self,
        partition: &mut Partition,
        index: &mut PartitionIndex,
        file: Option<IndexedFile>,
    ) -> Result<()> {
        partition.unsettled_ms.clear();
        for sensors in plan_batches(&file, self.sensors, BATCH_ROWS) {
            for (sensor, facts) in
                read_facts(self.store, &file, sensors, &partition.get_range_ms())?
            {
                let extent_ms = facts[0].timestamp_ms..facts[facts.len() - 1].timestamp_ms + 1;
                partition.unsettled_ms.insert(sensor, extent_ms);
            }
        }
        index.unsettled_file = file;
        Ok(())
    }

    /// Replaces the facts of `selection`, and records that the checkpoints and seals before `closed_until_ms` are known.
    /// Returns the most values that a new reading has.
    pub fn update_facts(
        &self,
        partition: &mut Partition,
        selection: &Selection,
        closed_until_ms: u64,
    ) -> Result<usize> {
        let mut index = PartitionIndex::clone(&*self.cache.load_index(self.store, partition)?);
        let (staged, unsettled_files) = self.stage_selection(partition, selection)?;
        let merge = |kept: &[IndexedFile], added: &[IndexedFile]| {
            self.merge_files(
                partition,
                (&Vec::from_iter(kept), &staged.ranges_ms),
                &Vec::from_iter(added),
            )
        };
        let unsettled_file = merge(index.unsettled_file.as_slice(), &unsettled_files)?;
        let files = &mut index.settled_files;
        match self.find_additions(partition, files, &staged)? {
            Some(file) => files.extend(file),
            None => *files = Vec::from_iter(merge(files, &staged.index.settled_files)?),
        }
        if files.len() > MAX_SETTLED_FILES {
            // Each fact is rewritten about once for each doubling of the later ones.
            let mut merged = files.split_off(files.len() - 2);
            let count_rows =
                |files: &[IndexedFile]| files.iter().map(|it| it.entry.row_count).sum::<u64>();
            while let Some(file) = files.pop_if(|it| it.entry.row_count <= 2 * count_rows(&merged))
            {
                merged.push(file);
            }
            files.extend(merge(&[], &merged)?);
        }
        self.set_unsettled_file(partition, &mut index, unsettled_file)?;
        index.gaps = replace_ranges(&index.gaps, &staged.ranges_ms, staged.index.gaps);
        index.untrusted =
            replace_ranges(&index.untrusted, &staged.ranges_ms, staged.index.untrusted);
        (index.checkpoints, index.seals) = self.digest_evidence(partition, closed_until_ms);
        staged.extent.apply_to(partition);
        partition.set_draft(index);
        Ok(staged.extent.channel_count)
    }

    /// Returns what [`PartitionIndex::checkpoints`] and [`PartitionIndex::seals`] are once `partition` is up to date.
    pub fn digest_evidence(
        &self,
        partition: &Partition,
        closed_until_ms: u64,
    ) -> (BTreeSet<CheckpointDigest>, BTreeSet<u64>) {
        let range_ms = intersect_ranges(&partition.get_range_ms(), &(0..closed_until_ms));
        let (checkpoints, seals) = (
            self.evidence.select_checkpoints(&range_ms),
            self.evidence.select_seals(&range_ms),
        );
        (
            checkpoints.iter().map(digest_checkpoint).collect(),
            seals.iter().map(|id| digest_seal(&id.root)).collect(),
        )
    }

    /// Returns one partition of `days`, which are consecutive, unless its file would be too large. It has no derived rows yet.
    pub fn merge_days(&self, days: &[Partition]) -> Result<Option<Partition>> {
        let indexes = days
            .iter()
            .map(|day| self.cache.load_index(self.store, day));
        let indexes = indexes.collect::<Result<Vec<_>>>()?;
        let settled = Vec::from_iter(indexes.iter().flat_map(|it| &it.settled_files));
        let count_largest_group =
            |file: &&IndexedFile| file.groups.iter().map(|it| it.row_count).max();
        if settled.iter().map(|it| it.entry.size_bytes).sum::<u64>() > MAX_MONTH_BYTES
            || settled.iter().filter_map(count_largest_group).sum::<u64>() > MAX_MONTH_GROUP_ROWS
        {
            return Ok(None);
        }
        let period_ms = days[0].period_ms.start..days[days.len() - 1].period_ms.end;
        let (mut month, mut index) = (
            Partition::new(period_ms, days[0].is_first),
            PartitionIndex::default(),
        );
        let unsettled = Vec::from_iter(indexes.iter().flat_map(|it| &it.unsettled_file));
        let unsettled_file = self.merge_files(&month, (&[], &BTreeMap::new()), &unsettled)?;
        self.set_unsettled_file(&mut month, &mut index, unsettled_file)?;
        (index.settled_files).extend(self.merge_files(
            &month,
            (&[], &BTreeMap::new()),
            &settled,
        )?);
        for (day, day_index) in days.iter().zip(&indexes) {
            let (last_key_period, last_received_ms, last_sensor) =
                (day.last_key_period, day.last_received_ms, day.last_sensor);
            Extent {
                last_key_period,
                last_received_ms,
                last_sensor,
                channel_count: 0,
            }
            .apply_to(&mut month);
            index.checkpoints.extend(&day_index.checkpoints);
            index.seals.extend(&day_index.seals);
            index.gaps.extend(day_index.gaps.iter().cloned());
            index.untrusted.extend(day_index.untrusted.iter().cloned());
        }
        for ranges in [&mut index.gaps, &mut index.untrusted] {
            *ranges = replace_ranges(&[], &BTreeMap::new(), std::mem::take(ranges));
        }
        month.outdated_sensors = self.sensors.iter().copied().collect();
        month.set_draft(index);
        Ok(Some(month))
    }
}

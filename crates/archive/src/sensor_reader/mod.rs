//! Reads the evidence of some sensors of one cell from the archive alone, in time order and bounded
//! memory. Most objects hold all of the cell's sensors, so each is read once for all of them.

mod months;
mod seals;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, anyhow};

use pastnet_evidence::read::{SensorRange, SummaryExcerpt, find_day_range_ms};
use pastnet_evidence::{Excerpt, Hash, Registry, StatementKind, hash_leaf};
use pastnet_protocol::{CellId, SensorId};
use tokio::task::JoinSet;

use self::months::LoadedMonth;
use self::seals::{SealListing, SealSource};
use crate::{Archive, Checkpoint, CheckpointId};

/// The number of checkpoints, or of seals, that are loaded in parallel.
const BATCH_SIZE: usize = 32;

/// The input of `evaluate_sensor` for `range`, with no signature checked yet.
#[derive(Clone, Debug)]
pub struct SensorEvidence {
    pub range: SensorRange,
    /// Each covers at least `range`.
    pub summaries: Vec<SummaryExcerpt>,
    /// The checkpoint's testimony, and the excerpt of every archived seal that overlaps `summaries`.
    pub excerpts: Vec<Excerpt>,
    /// The `record_ids` of each of `summaries`, while those lack them. All sensors of a page share them.
    pub shared_record_ids: Vec<Arc<[Hash]>>,
}

impl SensorEvidence {
    /// Completes the summaries of a result of [`SensorReader::read_next_without_record_ids`].
    fn copy_record_ids(&mut self) {
        for (summary, ids) in self
            .summaries
            .iter_mut()
            .zip(self.shared_record_ids.drain(..))
        {
            summary.record_ids = ids.to_vec();
        }
    }
}

/// What one object holds of each selected sensor.
type Parts<T> = BTreeMap<SensorId, Vec<T>>;

/// The result of reading one object. Objects are read ahead, so a failure counts only once one is needed.
struct Loaded<T> {
    /// Incomplete or empty if there is an error.
    parts: Parts<T>,
    error: Option<anyhow::Error>,
}

impl<T> Loaded<T> {
    fn new(result: Result<(Parts<T>, Option<anyhow::Error>)>) -> Self {
        let (parts, error) = result.unwrap_or_else(|error| (Parts::new(), Some(error)));
        Self { parts, error }
    }

    fn require_intact(&self) -> Result<&Parts<T>> {
        match &self.error {
            None => Ok(&self.parts),
            Some(error) => Err(anyhow!("{error:#}")),
        }
    }
}

/// The names of one cell's objects in a time range. Several readers can share it.
#[derive(Clone)]
pub struct CellListing {
    archive: Archive,
    cell: CellId,
    checkpoints: Vec<CheckpointId>,
    seals: Arc<SealListing>,
}

/// Returns the shortest range with all that readers of `range_ms` need of `checkpoints`: a whole hourly one, and
/// whole days of a month.
fn get_hull_ms(checkpoints: &[CheckpointId], range_ms: &Range<u64>) -> Range<u64> {
    let get_needed_ms = |id: &CheckpointId| {
        let covered_ms = id.get_range_ms();
        let find_day = |time_ms| find_day_range_ms(&covered_ms, time_ms).filter(|_| id.is_month());
        let start_ms = find_day(range_ms.start).map_or(covered_ms.start, |day_ms| day_ms.start);
        start_ms
            ..find_day(range_ms.end.saturating_sub(1)).map_or(covered_ms.end, |day_ms| day_ms.end)
    };
    let unite =
        |hull: Range<u64>, next: Range<u64>| hull.start.min(next.start)..hull.end.max(next.end);
    (checkpoints.iter().map(get_needed_ms).reduce(unite)).unwrap_or(0..0)
}

impl CellListing {
    /// Lists the seals that reads of `range_ms` need, as if the archive had only `checkpoints`, which ascend.
    pub async fn load(
        archive: &Archive,
        cell: CellId,
        range_ms: Range<u64>,
        checkpoints: Vec<CheckpointId>,
    ) -> Result<Self> {
        let hull_ms = get_hull_ms(&checkpoints, &range_ms);
        Ok(Self {
            archive: archive.clone(),
            cell,
            checkpoints,
            seals: Arc::new(SealListing::load(archive, cell, hull_ms).await?),
        })
    }

    /// Returns this listing as if the archive had only `id`, which is one of its checkpoints.
    pub fn select_checkpoint(&self, id: CheckpointId) -> Self {
        Self {
            checkpoints: vec![id],
            ..self.clone()
        }
    }

    /// Returns the number of the listed seals that overlap `range_ms`.
    pub fn count_seals(&self, range_ms: Range<u64>) -> usize {
        self.seals.count_overlapping(range_ms)
    }

    /// Returns a reader of `sensors`, which must be of the cell, in `range_ms`.
    pub fn create_reader(&self, sensors: &[SensorId], range_ms: Range<u64>) -> SensorReader {
        let overlaps =
            |id: &CheckpointId| id.first_ms < range_ms.end && id.last_ms >= range_ms.start;
        let ids = Vec::from_iter(self.checkpoints.iter().copied().filter(overlaps));
        let hull_ms = get_hull_ms(&ids, &range_ms);
        let (months, checkpoints): (Vec<_>, Vec<_>) =
            ids.into_iter().partition(CheckpointId::is_month);
        let sensors = Arc::new(BTreeSet::from_iter(sensors.iter().copied()));
        SensorReader {
            archive: self.archive.clone(),
            cell: self.cell,
            cursors: (sensors.iter().map(|sensor| (range_ms.start, *sensor))).collect(),
            to_ms: range_ms.end,
            upcoming_checkpoints: checkpoints.into(),
            current_checkpoints: Vec::new(),
            months,
            registry: None,
            recovery_times_ms: Vec::new(),
            seals: SealSource::new(
                self.archive.clone(),
                (self.cell, sensors.clone()),
                self.seals.clone(),
                hull_ms,
            ),
            sensors,
            loaded_checkpoints: BTreeMap::new(),
            loaded_months: BTreeMap::new(),
        }
    }
}

/// Orders the checkpoints that cover one time. Readers use the least.
type Rank = (usize, Reverse<u64>);

/// Yields, for each sensor and each part of a time range, the evidence of the newest checkpoint that
/// covers it. Each sensor's parts ascend in time, and those of different sensors interleave.
pub struct SensorReader {
    archive: Archive,
    cell: CellId,
    sensors: Arc<BTreeSet<SensorId>>,
    /// The time at which each unfinished sensor continues.
    cursors: BTreeSet<(u64, SensorId)>,
    to_ms: u64,
    /// The checkpoints that start after the earliest cursor, ascending.
    upcoming_checkpoints: VecDeque<CheckpointId>,
    /// Those that include the earliest cursor, in order of preference.
    current_checkpoints: Vec<CheckpointId>,
    /// The month checkpoints that end at or after the earliest cursor, ascending.
    months: Vec<CheckpointId>,
    /// See [`Self::set_registry`].
    registry: Option<Arc<Registry>>,
    /// The time at which the new members of each recovery took their slots.
    recovery_times_ms: Vec<u64>,
    seals: SealSource,
    /// The checkpoints that were read and can be needed again.
    loaded_checkpoints: BTreeMap<CheckpointId, Loaded<SensorEvidence>>,
    loaded_months: BTreeMap<CheckpointId, LoadedMonth>,
}

impl SensorReader {
    /// The most sensors that a caller should give to one reader, whose memory grows with them.
    pub const MAX_SENSOR_COUNT: usize = 32;

    /// Lists the objects of `cell` that overlap `range_ms`. `sensors` must be of that cell.
    pub async fn open(
        archive: &Archive,
        cell: CellId,
        sensors: &[SensorId],
        range_ms: Range<u64>,
    ) -> Result<Self> {
        let checkpoints = (archive.list_usable_checkpoints(cell, range_ms.clone())).await?;
        Self::open_checkpoints(archive, cell, sensors, range_ms, checkpoints).await
    }

    /// Like [`Self::open`], as if the archive had only `checkpoints`, which ascend.
    pub async fn open_checkpoints(
        archive: &Archive,
        cell: CellId,
        sensors: &[SensorId],
        range_ms: Range<u64>,
        checkpoints: Vec<CheckpointId>,
    ) -> Result<Self> {
        let listing = CellListing::load(archive, cell, range_ms.clone(), checkpoints).await?;
        Ok(listing.create_reader(sensors, range_ms))
    }

    /// Prefers the hourly checkpoints to a month checkpoint whose signers `registry` declares or retires.
    /// Theirs are earlier key periods, which a capture may not have exposed.
    pub fn set_registry(&mut self, registry: Arc<Registry>) {
        self.registry = Some(registry);
    }

    /// Prefers, for a time before a recovery in `registry`, a valid checkpoint from before that recovery
    /// to a newer one. The recovered cell cannot prove the completeness of that time.
    ///
    /// This applies only if such checkpoints reach the end of the range. A longer range is unproven
    /// anyway, and needs the newer ones to account for the indices that a sensor skips at the recovery.
    pub fn prefer_checkpoints_before_recoveries(&mut self, registry: Arc<Registry>) {
        let recoveries = registry.list_recoveries(self.cell);
        let times_ms =
            recoveries.filter_map(|it| it.changes.iter().map(|change| change.since_ms).min());
        let ids = || self.upcoming_checkpoints.iter().chain(&self.months);
        let get_end_ms = |id: &CheckpointId| id.last_ms.saturating_add(1).min(self.to_ms);
        let end_ms = ids().map(get_end_ms).max();
        let is_range_covered_before =
            |at_ms: &u64| ids().any(|id| id.as_of_ms < *at_ms && Some(get_end_ms(id)) == end_ms);
        self.recovery_times_ms = times_ms.filter(is_range_covered_before).collect();
        self.set_registry(registry);
    }

    /// Returns the number of recoveries between `time_ms` and the checkpoint `id`.
    fn count_recoveries(&self, time_ms: u64, id: &CheckpointId) -> usize {
        let times_ms = self.recovery_times_ms.iter();
        times_ms
            .filter(|at_ms| time_ms < **at_ms && **at_ms <= id.as_of_ms)
            .count()
    }

    fn get_rank(&self, time_ms: u64, id: &CheckpointId) -> Rank {
        (self.count_recoveries(time_ms, id), Reverse(id.as_of_ms))
    }

    /// Returns whether a retirement has voided a summary of `evidence`.
    fn has_void_summary(&self, evidence: &SensorEvidence) -> bool {
        let Some(registry) = &self.registry else {
            return false;
        };
        let mut evidence = evidence.clone();
        evidence.copy_record_ids();
        evidence.summaries.iter().any(|summary| {
            let digest = summary
                .compute_digest(&registry.fingerprint())
                .unwrap_or_default();
            (registry.get_signer_tenure(self.cell, &summary.signature, &digest)).is_none()
        })
    }

    /// Returns the next part, or `None` at the end. Times that no checkpoint covers are skipped:
    /// those before the sensor was registered and those after the last checkpoint. The caller must
    /// compare the returned ranges with the one it asked for. After an error, it can go on without that part or sensor.
    pub async fn read_next(&mut self) -> Result<Option<SensorEvidence>> {
        let mut evidence = self.read_next_without_record_ids().await?;
        evidence
            .iter_mut()
            .for_each(SensorEvidence::copy_record_ids);
        Ok(evidence)
    }

    /// Like [`Self::read_next`], for a caller that checks each signed summary only once for all its sensors.
    pub async fn read_next_without_record_ids(&mut self) -> Result<Option<SensorEvidence>> {
        while let Some((from_ms, sensor)) = self.cursors.pop_first()
            && from_ms < self.to_ms
        {
            self.advance_checkpoints(from_ms);
            let (result, to_ms) = self.find_evidence(sensor, from_ms).await?;
            self.cursors.insert((to_ms, sensor));
            if let Some(evidence) = result? {
                return Ok(Some(evidence));
            }
        }
        Ok(None)
    }

    fn advance_checkpoints(&mut self, time_ms: u64) {
        while let Some(id) = (self.upcoming_checkpoints).pop_front_if(|id| id.first_ms <= time_ms) {
            self.current_checkpoints.push(id);
        }
        self.current_checkpoints.retain(|id| id.last_ms >= time_ms);
        let mut ids = std::mem::take(&mut self.current_checkpoints);
        ids.sort_by_key(|id| self.get_rank(time_ms, id));
        self.current_checkpoints = ids;
        self.loaded_checkpoints
            .retain(|id, _| id.last_ms >= time_ms);
    }

    /// Returns the best evidence for `time_ms`, and the time at which that choice can change. The inner error
    /// concerns only the time until then.
    async fn find_evidence(
        &mut self,
        sensor: SensorId,
        time_ms: u64,
    ) -> Result<(Result<Option<SensorEvidence>>, u64)> {
        self.months.retain(|id| id.last_ms >= time_ms);
        self.loaded_months.retain(|id, _| id.last_ms >= time_ms);
        let (mut ids, later_ids): (Vec<CheckpointId>, Vec<_>) =
            self.months.iter().partition(|id| id.first_ms <= time_ms);
        ids.sort_by_key(|id| self.get_rank(time_ms, id));
        let mut limit_ms = later_ids.first().map_or(u64::MAX, |id| id.first_ms);
        let (mut proofs, mut untrusted_proofs, mut month_error) = (Vec::new(), Vec::new(), None);
        for id in ids {
            limit_ms = limit_ms.min(id.get_range_ms().end);
            match self.load_month_proof(id, sensor).await {
                Ok(Some(proof))
                    if (self.registry.as_ref()).is_none_or(|it| proof.is_trusted(it)) =>
                {
                    proofs.push(proof)
                }
                Ok(proof) => untrusted_proofs.extend(proof),
                Err(error) => month_error = month_error.or(Some(error)),
            }
        }
        // No checkpoint needs to cover the time before a sensor's installation, so a doubtful month must not.
        let definition = (self.registry.as_ref()).and_then(|registry| registry.get_sensor(sensor));
        if let Some(definition) = definition.filter(|it| time_ms < it.installed_at_ms)
            && proofs.is_empty()
            && (month_error.is_some() || !untrusted_proofs.is_empty())
        {
            (untrusted_proofs, month_error) = (Vec::new(), None);
            limit_ms = limit_ms.min(definition.installed_at_ms);
        }
        // Each step tries the hourly checkpoints that precede a rank, and then a month checkpoint.
        let mut steps = Vec::from_iter(
            proofs
                .into_iter()
                .map(|it| (Some(self.get_rank(time_ms, &it.id)), Some(it))),
        );
        steps.extend(
            untrusted_proofs
                .into_iter()
                .map(|proof| (None, Some(proof))),
        );
        for (max_rank, proof) in steps.into_iter().chain([(None, None)]) {
            let (found, end_ms) = self.find_hourly_evidence(sensor, time_ms, max_rank).await?;
            let range = SensorRange::new(sensor, time_ms, end_ms.min(limit_ms));
            if let Some(evidence) = found {
                let mut evidence = SensorEvidence { range, ..evidence };
                self.add_seals(&mut evidence).await?;
                return Ok((Ok(Some(evidence)), range.to_ms));
            }
            let Some(proof) = proof else {
                limit_ms = range.to_ms;
                break;
            };
            let range = self.cut_at_better_checkpoint(range, max_rank).await;
            match self.read_month_evidence(&proof, range).await {
                Ok(evidence) => {
                    let to_ms = evidence.range.to_ms;
                    return Ok((Ok(Some(evidence)), to_ms));
                }
                Err(error) => month_error = month_error.or(Some(error)),
            }
            let day_ms = find_day_range_ms(&proof.id.get_range_ms(), time_ms);
            limit_ms = day_ms.map_or(limit_ms, |day_ms| limit_ms.min(day_ms.end));
        }
        Ok((month_error.map_or(Ok(None), Err), limit_ms))
    }

    /// Returns whether `id` has a better rank than `max_rank`, if there is one.
    fn precedes_rank(&self, id: &CheckpointId, time_ms: u64, max_rank: Option<Rank>) -> bool {
        max_rank.is_none_or(|max_rank| self.get_rank(time_ms.max(id.first_ms), id) < max_rank)
    }

    /// Loads `id`, and reads ahead among the checkpoints that precede `max_rank`.
    async fn load_checkpoint(&mut self, id: CheckpointId, max_rank: Option<Rank>) {
        if !self.loaded_checkpoints.contains_key(&id) {
            let upcoming = (self.upcoming_checkpoints.iter())
                .take(BATCH_SIZE - 1)
                .filter(|other| **other != id && !self.loaded_checkpoints.contains_key(other))
                .filter(|other| self.precedes_rank(other, 0, max_rank));
            let batch = (self.load_checkpoints(upcoming.chain([&id]).copied().collect())).await;
            self.loaded_checkpoints.extend(batch);
        }
    }

    /// Returns `range` up to the next hourly checkpoint of its sensor that precedes `max_rank`.
    async fn cut_at_better_checkpoint(
        &mut self,
        mut range: SensorRange,
        max_rank: Option<Rank>,
    ) -> SensorRange {
        let upcoming =
            (self.upcoming_checkpoints.iter()).take_while(|id| id.first_ms < range.to_ms);
        let ids = Vec::from_iter(
            upcoming
                .copied()
                .filter(|id| self.precedes_rank(id, 0, max_rank)),
        );
        for id in ids {
            self.load_checkpoint(id, max_rank).await;
            let loaded = &self.loaded_checkpoints[&id];
            if loaded.error.is_some() || loaded.parts.contains_key(&range.sensor) {
                range.to_ms = id.first_ms;
                break;
            }
        }
        range
    }

    /// Like [`Self::find_evidence`], among the other checkpoints that precede `max_rank`. If it finds none,
    /// the time does not consider those that start later, unless `max_rank` is `None`.
    async fn find_hourly_evidence(
        &mut self,
        sensor: SensorId,
        time_ms: u64,
        max_rank: Option<Rank>,
    ) -> Result<(Option<SensorEvidence>, u64)> {
        let (mut found, mut end_ms, mut as_of_ms) = (None, self.to_ms, 0);
        let mut void_evidence = None;
        for (index, id) in self.current_checkpoints.clone().iter().enumerate() {
            if !self.precedes_rank(id, time_ms, max_rank) {
                break;
            }
            self.load_checkpoint(*id, max_rank).await;
            let loaded = &self.loaded_checkpoints[id];
            let next = self.current_checkpoints.get(index + 1);
            if loaded.error.is_some() && next.is_some_and(|next| next.has_same_seal(id)) {
                continue;
            }
            for part in loaded.parts.get(&sensor).into_iter().flatten() {
                if part.range.contains(time_ms) {
                    (found, end_ms) = (Some(part.clone()), end_ms.min(part.range.to_ms));
                } else if part.range.from_ms > time_ms {
                    end_ms = end_ms.min(part.range.from_ms);
                }
            }
            // The damage may have removed this time, and an older checkpoint can lack late readings.
            if found.is_none() {
                loaded.require_intact()?;
            }
            let recovery_count = self.count_recoveries(time_ms, id);
            let has_alternative = (self.current_checkpoints.last())
                .is_some_and(|other| self.count_recoveries(time_ms, other) > recovery_count);
            void_evidence = void_evidence
                .or(found.take_if(|evidence| has_alternative && self.has_void_summary(evidence)));
            if found.is_some() {
                // An older checkpoint can take over from one that follows a recovery.
                as_of_ms = if recovery_count == 0 { id.as_of_ms } else { 0 };
                break;
            }
        }
        // The checkpoints from after the recovery can be of other sensors only.
        let found = found.or(void_evidence.filter(|_| max_rank.is_none()));
        if found.is_none() && max_rank.is_some() {
            return Ok((None, end_ms));
        }
        let newer = (self.upcoming_checkpoints.iter())
            .take_while(|id| id.first_ms < end_ms)
            .find(|id| id.as_of_ms >= as_of_ms);
        Ok((found, newer.map_or(end_ms, |id| id.first_ms)))
    }

    /// Loads `ids` in parallel, since decoding and hashing one takes milliseconds.
    async fn load_checkpoints(
        &self,
        ids: Vec<CheckpointId>,
    ) -> Vec<(CheckpointId, Loaded<SensorEvidence>)> {
        let mut tasks = JoinSet::new();
        for id in ids {
            let (archive, cell, sensors) =
                (self.archive.clone(), self.cell, Arc::clone(&self.sensors));
            tasks.spawn(async move {
                let result = archive.salvage_checkpoint(cell, &id).await;
                let result = result
                    .map(|(checkpoint, error)| (extract_sensors(checkpoint, &sensors), error));
                (id, Loaded::new(result))
            });
        }
        tasks.join_all().await
    }

    async fn add_seals(&mut self, evidence: &mut SensorEvidence) -> Result<()> {
        // A summary can cover more than `evidence.range`, and it counts only with every seal that it lists.
        let (sensor, covered) = (evidence.range.sensor, || {
            evidence.summaries.iter().map(|summary| summary.range)
        });
        let from_ms = covered().map(|range| range.from_ms).min().unwrap_or(0);
        let to_ms = covered().map(|range| range.to_ms).max().unwrap_or(0);
        loop {
            let excerpts = self.seals.read_excerpts(sensor, from_ms..to_ms).await?;
            let listed = (evidence.summaries.iter()).flat_map(|summary| &summary.listing.sealed);
            let mut missing: BTreeSet<Hash> = listed.copied().collect();
            // The testimony that a seal keeps can have the same leaf as another seal.
            for excerpt in (excerpts.iter()).filter(|it| it.statement.kind == StatementKind::Seal) {
                missing.remove(&hash_leaf(&excerpt.leaf));
            }
            if missing.is_empty() || !self.seals.distrust_incomplete_packs(sensor, from_ms..to_ms) {
                evidence.excerpts.extend(excerpts);
                if !missing.is_empty() {
                    let refuting = self
                        .seals
                        .find_refuting_seals(sensor, from_ms..to_ms, missing);
                    evidence.excerpts.extend(refuting.await?);
                }
                return Ok(());
            }
        }
    }
}

fn group_excerpts(excerpts: Vec<Excerpt>) -> Parts<Excerpt> {
    let mut parts = Parts::new();
    for excerpt in excerpts {
        if let Some(sensor) = excerpt.get_sensor() {
            parts.entry(sensor).or_default().push(excerpt);
        }
    }
    parts
}

/// Returns the parts of `checkpoint` that concern `sensors`, without seals.
fn extract_sensors(checkpoint: Checkpoint, sensors: &BTreeSet<SensorId>) -> Parts<SensorEvidence> {
    let mut parts = Parts::new();
    for page in checkpoint.pages {
        let ranges = (page.ranges.iter()).filter(|range| sensors.contains(&range.sensor));
        if ranges.clone().next().is_none() {
            continue;
        }
        let mut summaries = Vec::from_iter(page.summaries.iter().flat_map(|summary| {
            let ids = Arc::<[Hash]>::from(&summary.body.record_ids[..]);
            let entries = summary.extract_entries(|listed| sensors.contains(&listed.sensor));
            entries.into_iter().map(move |entry| (entry, ids.clone()))
        }));
        let mut testimony = group_excerpts(page.testimony.into_vec());
        for &range in ranges {
            let (summaries, shared_record_ids) =
                (summaries.extract_if(.., |(summary, _)| summary.range.covers(&range))).unzip();
            parts.entry(range.sensor).or_default().push(SensorEvidence {
                range,
                summaries,
                shared_record_ids,
                excerpts: testimony.remove(&range.sensor).unwrap_or_default(),
            });
        }
    }
    parts
}

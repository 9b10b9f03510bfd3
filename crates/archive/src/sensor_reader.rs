//! Reads the evidence of some sensors of one cell from the archive alone, in time order and bounded
//! memory. Each object holds all of the cell's sensors, so it is read once for all of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use pastnet_evidence::read::{SegmentId, SensorRange, SummaryExcerpt};
use pastnet_evidence::{Excerpt, Hash, Registry, hash_leaf};
use pastnet_protocol::{CellId, SensorId};
use pastnet_storage::SegmentReader;
use tokio::task::JoinSet;

use crate::{Archive, Checkpoint, CheckpointId};

/// The number of checkpoints, or of seals, that are loaded in parallel.
const BATCH_SIZE: usize = 32;
/// Twice as far as a station searches on each side of a range.
const MAX_SEARCHED_SEALS: usize = 4096;

/// The input of `evaluate_sensor` for `range`, with no signature checked yet.
#[derive(Clone, Debug)]
pub struct SensorEvidence {
    pub range: SensorRange,
    /// Each covers at least `range`.
    pub summaries: Vec<SummaryExcerpt>,
    /// The checkpoint's testimony, and the excerpt of every archived seal that overlaps `summaries`.
    pub excerpts: Vec<Excerpt>,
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
    /// See [`Self::prefer_checkpoints_before_recoveries`].
    registry: Option<Arc<Registry>>,
    /// The time at which the new members of each recovery took their slots.
    recovery_times_ms: Vec<u64>,
    /// Ascending, each with the latest `last_ms` up to it.
    seals: Vec<(SegmentId, u64)>,
    /// The checkpoints and seals that were read and can be needed again.
    loaded_checkpoints: BTreeMap<CheckpointId, Loaded<SensorEvidence>>,
    loaded_seals: BTreeMap<SegmentId, Loaded<Excerpt>>,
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
        let checkpoints = archive
            .list_current_checkpoints(cell, range_ms.clone())
            .await?;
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
        let first_ms = checkpoints.iter().map(|id| id.first_ms).min().unwrap_or(0);
        let last_ms = checkpoints.iter().map(|id| id.last_ms).max().unwrap_or(0);
        let segments = (archive.list_segments(cell, first_ms..last_ms.saturating_add(1))).await?;
        let seals = (segments.into_iter().filter(|id| id.is_signed)).scan(0, |latest_ms, id| {
            *latest_ms = id.last_ms.max(*latest_ms);
            Some((id, *latest_ms))
        });
        Ok(Self {
            archive: archive.clone(),
            cell,
            sensors: Arc::new(sensors.iter().copied().collect()),
            cursors: sensors
                .iter()
                .map(|sensor| (range_ms.start, *sensor))
                .collect(),
            to_ms: range_ms.end,
            upcoming_checkpoints: checkpoints.into(),
            current_checkpoints: Vec::new(),
            registry: None,
            recovery_times_ms: Vec::new(),
            seals: seals.collect(),
            loaded_checkpoints: BTreeMap::new(),
            loaded_seals: BTreeMap::new(),
        })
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
        let ids = || self.upcoming_checkpoints.iter();
        let get_end_ms = |id: &CheckpointId| id.last_ms.saturating_add(1).min(self.to_ms);
        let end_ms = ids().map(get_end_ms).max();
        let is_range_covered_before =
            |at_ms: &u64| ids().any(|id| id.as_of_ms < *at_ms && Some(get_end_ms(id)) == end_ms);
        self.recovery_times_ms = times_ms.filter(is_range_covered_before).collect();
        self.registry = Some(registry);
    }

    /// Returns the number of recoveries between `time_ms` and the checkpoint `id`.
    fn count_recoveries(&self, time_ms: u64, id: &CheckpointId) -> usize {
        let times_ms = self.recovery_times_ms.iter();
        times_ms
            .filter(|at_ms| time_ms < **at_ms && **at_ms <= id.as_of_ms)
            .count()
    }

    /// Returns whether a retirement has voided a summary of `evidence`.
    fn has_void_summary(&self, evidence: &SensorEvidence) -> bool {
        let Some(registry) = &self.registry else {
            return false;
        };
        evidence.summaries.iter().any(|summary| {
            let digest = summary
                .compute_digest(&registry.fingerprint())
                .unwrap_or_default();
            (registry.get_signer_tenure(self.cell, &summary.signature, &digest)).is_none()
        })
    }

    /// Returns the next part, or `None` at the end. Times that no checkpoint covers are skipped:
    /// those before the sensor was registered and those after the last checkpoint. The caller must
    /// compare the returned ranges with the one it asked for.
    pub async fn read_next(&mut self) -> Result<Option<SensorEvidence>> {
        while let Some((from_ms, sensor)) = self.cursors.pop_first()
            && from_ms < self.to_ms
        {
            self.advance_checkpoints(from_ms);
            let (evidence, to_ms) = self.find_newest_evidence(sensor, from_ms).await?;
            self.cursors.insert((to_ms, sensor));
            if let Some(mut evidence) = evidence {
                evidence.range = SensorRange {
                    sensor,
                    from_ms,
                    to_ms,
                };
                self.add_seals(&mut evidence).await?;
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
        ids.sort_by_key(|id| {
            (
                self.count_recoveries(time_ms, id),
                std::cmp::Reverse(id.as_of_ms),
            )
        });
        self.current_checkpoints = ids;
        self.loaded_checkpoints
            .retain(|id, _| id.last_ms >= time_ms);
    }

    /// Returns the newest evidence for `time_ms`, and the time at which that choice can change.
    async fn find_newest_evidence(
        &mut self,
        sensor: SensorId,
        time_ms: u64,
    ) -> Result<(Option<SensorEvidence>, u64)> {
        let (mut found, mut end_ms, mut as_of_ms) = (None, self.to_ms, 0);
        for (index, id) in self.current_checkpoints.iter().enumerate() {
            if !self.loaded_checkpoints.contains_key(id) {
                let upcoming = (self.upcoming_checkpoints.iter())
                    .take(BATCH_SIZE - 1)
                    .filter(|id| !self.loaded_checkpoints.contains_key(id));
                let batch = self
                    .load_checkpoints(upcoming.chain([id]).copied().collect())
                    .await;
                self.loaded_checkpoints.extend(batch);
            }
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
            found.take_if(|evidence| has_alternative && self.has_void_summary(evidence));
            if found.is_some() {
                // An older checkpoint can take over from one that follows a recovery.
                as_of_ms = if recovery_count == 0 { id.as_of_ms } else { 0 };
                break;
            }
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

    async fn load_seals(&self, ids: Vec<SegmentId>) -> Vec<(SegmentId, Loaded<Excerpt>)> {
        let mut tasks = JoinSet::new();
        for id in ids {
            let (archive, cell, sensors) =
                (self.archive.clone(), self.cell, Arc::clone(&self.sensors));
            tasks.spawn(async move {
                let result = read_seal(&archive, cell, &id, &sensors).await;
                (id, Loaded::new(result.map(|parts| (parts, None))))
            });
        }
        tasks.join_all().await
    }

    async fn add_seals(&mut self, evidence: &mut SensorEvidence) -> Result<()> {
        // A summary can cover more than `evidence.range`, and it counts only with every seal that it lists.
        let covered = || evidence.summaries.iter().map(|summary| summary.range);
        let from_ms = covered().map(|range| range.from_ms).min().unwrap_or(0);
        let to_ms = covered().map(|range| range.to_ms).max().unwrap_or(0);
        let first_index = self
            .seals
            .partition_point(|(_, latest_ms)| *latest_ms < from_ms);
        let remaining = (self.seals[first_index..].iter().map(|(id, _)| *id))
            .filter(|id| id.last_ms >= from_ms);
        let needed_ids: Vec<SegmentId> = remaining
            .clone()
            .take_while(|id| id.first_ms < to_ms)
            .collect();
        if !needed_ids
            .iter()
            .all(|id| self.loaded_seals.contains_key(id))
        {
            self.loaded_seals.retain(|id, _| id.last_ms >= from_ms);
            let ids = (remaining.take(needed_ids.len() + BATCH_SIZE))
                .filter(|id| !self.loaded_seals.contains_key(id));
            for ids in Vec::from_iter(ids).chunks(2 * BATCH_SIZE) {
                let batch = self.load_seals(ids.to_vec()).await;
                self.loaded_seals.extend(batch);
            }
        }
        for id in &needed_ids {
            let parts = self.loaded_seals[id]
                .require_intact()?
                .get(&evidence.range.sensor);
            evidence
                .excerpts
                .extend(parts.into_iter().flatten().cloned());
        }
        self.add_refuting_seals(evidence, from_ms..to_ms).await
    }

    /// Adds the seals outside `range_ms` that a summary lists because they refute one of its readings.
    async fn add_refuting_seals(
        &self,
        evidence: &mut SensorEvidence,
        range_ms: Range<u64>,
    ) -> Result<()> {
        let listed = (evidence.summaries.iter()).flat_map(|summary| &summary.listing.sealed);
        let mut missing: BTreeSet<Hash> = listed.copied().collect();
        for excerpt in &evidence.excerpts {
            missing.remove(&hash_leaf(&excerpt.leaf));
        }
        if missing.is_empty() {
            return Ok(());
        }
        let sensor = evidence.range.sensor;
        let mut ids = self.archive.list_segments(self.cell, 0..u64::MAX).await?;
        ids.retain(|id| {
            id.is_signed && (id.last_ms < range_ms.start || id.first_ms >= range_ms.end)
        });
        ids.sort_by_key(|id| {
            (range_ms.start.saturating_sub(id.last_ms))
                .max(id.first_ms.saturating_sub(range_ms.end))
        });
        let mut unread_error = None;
        for id in ids.iter().take(MAX_SEARCHED_SEALS) {
            let mut parts = (read_seal(&self.archive, self.cell, id, &[sensor].into()).await)
                .unwrap_or_else(|error| {
                    unread_error.get_or_insert(error);
                    Parts::new()
                });
            let excerpts = parts.remove(&sensor).unwrap_or_default();
            if (excerpts.first()).is_some_and(|seal| missing.remove(&hash_leaf(&seal.leaf))) {
                evidence.excerpts.extend(excerpts);
            }
            if missing.is_empty() {
                return Ok(());
            }
        }
        unread_error.map_or(Ok(()), Err)
    }
}

/// Returns each sensor's excerpt of the seal `id`, followed by the testimony that the seal keeps.
async fn read_seal(
    archive: &Archive,
    cell: CellId,
    id: &SegmentId,
    sensors: &BTreeSet<SensorId>,
) -> Result<Parts<Excerpt>> {
    let bytes = archive.read_segment(cell, id).await?;
    let read_excerpts = |mut reader: SegmentReader<'_>| {
        let mut excerpts = Vec::new();
        for sensor in sensors {
            excerpts.extend(reader.read_excerpt(*sensor)?);
        }
        excerpts.extend(reader.read_testimony(sensors)?);
        Ok(group_excerpts(excerpts))
    };
    (SegmentReader::from_bytes(&bytes).and_then(read_excerpts))
        .with_context(|| format!("the archived segment {} is corrupt", hex::encode(id.root)))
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
        let mut summaries: Vec<SummaryExcerpt> = (page.summaries.iter())
            .flat_map(|summary| summary.extract_excerpts(|listed| sensors.contains(&listed.sensor)))
            .collect();
        let mut testimony = group_excerpts(page.testimony.into_vec());
        for &range in ranges {
            parts.entry(range.sensor).or_default().push(SensorEvidence {
                range,
                summaries: (summaries.extract_if(.., |summary| summary.range.covers(&range)))
                    .collect(),
                excerpts: testimony.remove(&range.sensor).unwrap_or_default(),
            });
        }
    }
    parts
}

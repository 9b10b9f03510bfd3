//! Finds the uncertified readings of declared sensors in closed ranges.
//!
//! Such a reading is one side of a fork, and default output shows it. It can arrive at any time, so the
//! stations are asked where they hold any: in memory, and in uncertified seals. Their answers only
//! decide what the follower reads again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use pastnet_evidence::read::{Request, Response, SegmentId, SensorRange, UNCERTIFIED_RANGE_MS};
use pastnet_evidence::{Hash, Registry, get_leaf_sensor, list_leaf_entries};
use pastnet_protocol::{SensorId, StationId};
use pastnet_storage::Segment;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout};

use crate::cell::Cell;
use crate::create_range;
use crate::segment_transfer::{download_segment_file, list_station_segments};
use crate::series::{Content, is_overlapping};

const IDLE_INTERVAL: Duration = Duration::from_millis(200);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Follows a check that has reopened a range, so that a flood cannot keep the feed incomplete.
const PAUSE_AFTER_REOPENING: Duration = Duration::from_secs(10);
/// How long the other members' answers are awaited after a quorum's.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(300);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);
const CONCURRENT_DOWNLOAD_COUNT: usize = 8;
/// Bounds the search for the certified readings around a range.
const MAX_LOADED_READINGS: usize = 10_000;

/// For each aligned interval, the range and the digest of each station's uncertified readings in it.
type RangeDigests = BTreeMap<SensorRange, BTreeMap<StationId, (SensorRange, u32)>>;

/// For each aligned interval, the indices and timestamps of readings in uncertified seals.
type SealedReadings = BTreeMap<SensorRange, BTreeSet<(u32, u64)>>;

#[derive(Default)]
struct ForkFinder {
    sensors: BTreeSet<SensorId>,
    /// The digests with which each range was last reopened.
    handled_digests: RangeDigests,
    /// The uncertified seals that have been searched for `sensors`, and when they were last listed.
    searched_roots: BTreeSet<Hash>,
    listed_at: Option<Instant>,
    /// Those that the replica may lack.
    sealed_readings: SealedReadings,
}

/// For ever, reopens the closed ranges of `cell` in which a declared sensor has new uncertified readings.
pub async fn find_forks(cell: Arc<Cell>) {
    let (mut finder, mut due_at) = (ForkFinder::default(), Instant::now());
    loop {
        sleep(IDLE_INTERVAL).await;
        let sensors = BTreeSet::from_iter(cell.lock_state().fork_checks_ms.keys().copied());
        if !sensors.is_subset(&finder.sensors) {
            (finder.searched_roots, finder.listed_at) = Default::default();
            due_at = Instant::now();
        }
        finder.sensors = sensors;
        let Some(proof) = (cell.get_fresh_proof())
            .filter(|_| !finder.sensors.is_empty() && due_at <= Instant::now())
        else {
            continue;
        };
        due_at = Instant::now() + CHECK_INTERVAL;
        match finder.reopen_ranges(&cell).await {
            Ok(has_reopened) => {
                let checks_ms = &mut cell.lock_state().fork_checks_ms;
                (checks_ms.iter_mut())
                    .filter(|(sensor, _)| finder.sensors.contains(sensor))
                    .for_each(|(_, as_of_ms)| *as_of_ms = proof.as_of_ms);
                due_at += PAUSE_AFTER_REOPENING * u32::from(has_reopened);
            }
            Err(error) => tracing::debug!(cell = cell.id.0, "cannot search for forks: {error:#}"),
        }
    }
}

impl ForkFinder {
    /// Returns whether any range was reopened.
    async fn reopen_ranges(&mut self, cell: &Cell) -> Result<bool> {
        let registry = cell.client.get_registry();
        let k = usize::from(registry.parameters().quorum.k);
        // A reading moves from memory to a seal, so this order misses none.
        let digests = list_held_ranges(cell, &registry).await?;
        let seal_interval = Duration::from_millis(registry.parameters().seal_interval_ms);
        if (self.listed_at).is_none_or(|listed_at| listed_at.elapsed() >= seal_interval) {
            let listed_at = Instant::now();
            self.search_seals(cell, &registry).await?;
            self.listed_at = Some(listed_at);
        }
        (self.handled_digests).retain(|range, _| digests.contains_key(range));
        let mut has_reopened = false;
        block_in_place(|| {
            for (range, digests) in digests {
                let handled = self.handled_digests.get(&range);
                let changed = (digests.iter()).filter(|(station, digest)| {
                    handled.and_then(|handled| handled.get(station)) != Some(digest)
                });
                let bounds_ms =
                    (digests.values()).flat_map(|(held, _)| [held.from_ms, held.to_ms - 1]);
                // A range that is followed stays unhandled, since it can close before its next poll.
                if changed.count() > k
                    && self.sensors.contains(&range.sensor)
                    && SensorRange::from_timestamps(range.sensor, bounds_ms)
                        .is_some_and(|held| cell.reopen_between_anchors(held, None))
                {
                    (self.handled_digests.entry(range).or_default()).extend(digests);
                    has_reopened = true;
                }
            }
            self.sealed_readings.retain(|range, readings| {
                // An import of the archive can close an awaited range without these readings.
                let is_awaited =
                    (cell.lock_state().series.get(range.sensor)).is_some_and(|series| {
                        series.list_awaited_ranges().any(|awaited_ms| {
                            is_overlapping(awaited_ms, &(range.from_ms..range.to_ms))
                        })
                    });
                let timestamps_ms = readings.iter().map(|(_, timestamp_ms)| *timestamp_ms);
                has_reopened |= !is_awaited
                    && SensorRange::from_timestamps(range.sensor, timestamps_ms)
                        .is_some_and(|sealed| cell.reopen_between_anchors(sealed, Some(readings)));
                is_awaited
            });
        });
        Ok(has_reopened)
    }

    /// Adds to `sealed_readings` from the uncertified seals that have not been searched.
    async fn search_seals(&mut self, cell: &Cell, registry: &Registry) -> Result<()> {
        let list_ids = |station| list_station_segments(&cell.client, station, cell.id, 0);
        let mut holders = BTreeMap::<SegmentId, Vec<StationId>>::new();
        for (station, ids) in ask_quorum(cell, registry, list_ids).await? {
            for id in ids.into_iter().filter(|id| !id.is_signed) {
                holders.entry(id).or_default().push(station);
            }
        }
        // Captured stations can list segments that do not exist.
        holders.retain(|id, stations| {
            stations.len() > registry.parameters().quorum.k.into()
                && !self.searched_roots.contains(&id.root)
        });
        let mut downloads = stream::iter(holders)
            .map(|(id, stations)| async move { (id, download_leaves(cell, id, stations).await) })
            .buffer_unordered(CONCURRENT_DOWNLOAD_COUNT);
        while let Some((id, leaves)) = downloads.next().await {
            self.searched_roots
                .extend(leaves.is_some().then_some(id.root));
            for leaf in leaves.iter().flatten() {
                if let Some(sensor) = get_leaf_sensor(leaf).filter(|id| self.sensors.contains(id)) {
                    for (reading, _) in list_leaf_entries(leaf) {
                        let range =
                            SensorRange::align(sensor, reading.timestamp_ms, UNCERTIFIED_RANGE_MS);
                        (self.sealed_readings.entry(range).or_default())
                            .insert((reading.index, reading.timestamp_ms));
                    }
                }
            }
        }
        Ok(())
    }
}

async fn list_held_ranges(cell: &Cell, registry: &Registry) -> Result<RangeDigests> {
    let request = &Request::ListUncertified { cell: cell.id };
    let list_ranges = |station| async move {
        match cell.client.request(station, request).await? {
            Response::Uncertified(ranges) => Ok(ranges),
            _ => bail!("the station refused to list its uncertified readings"),
        }
    };
    let mut digests = RangeDigests::new();
    for (station, ranges) in ask_quorum(cell, registry, list_ranges).await? {
        for (range, digest) in ranges {
            let interval = SensorRange::align(range.sensor, range.from_ms, UNCERTIFIED_RANGE_MS);
            if range.from_ms < range.to_ms && interval.covers(&range) {
                digests
                    .entry(interval)
                    .or_default()
                    .insert(station, (range, digest));
            }
        }
    }
    Ok(digests)
}

/// Returns the answers of at least `q` members to `ask`, without waiting long for the others.
async fn ask_quorum<T, F: Future<Output = Result<T>>>(
    cell: &Cell,
    registry: &Registry,
    ask: impl Fn(StationId) -> F,
) -> Result<Vec<(StationId, T)>> {
    let members = registry.get_members(cell.id).unwrap_or_default();
    let mut requests = FuturesUnordered::new();
    for station in members.iter().map(|member| member.station) {
        let request = ask(station);
        requests.push(async move { request.await.ok().map(|answer| (station, answer)) });
    }
    let mut answers = Vec::new();
    while answers.len() < registry.parameters().quorum.size() {
        answers.extend(requests.next().await.context("the cell has no quorum")?);
    }
    let add_stragglers = async {
        while let Some(answer) = requests.next().await {
            answers.extend(answer);
        }
    };
    drop(timeout(STRAGGLER_TIMEOUT, add_stragglers).await);
    Ok(answers)
}

/// Returns the leaves of the segment `id` from the first of `stations` that delivers it.
async fn download_leaves(
    cell: &Cell,
    id: SegmentId,
    stations: Vec<StationId>,
) -> Option<Vec<Vec<u8>>> {
    for station in stations {
        let download = download_segment_file(&cell.client, station, cell.id, id);
        if let Ok(Ok(file)) = timeout(DOWNLOAD_TIMEOUT, download).await
            && let Ok((segment, leaves)) = block_in_place(|| Segment::parse(&file))
            && segment.id() == id
        {
            return Some(leaves);
        }
    }
    None
}

impl Cell {
    /// Reopens `range` up to the final readings on both sides, at which it can close again. Returns
    /// false if the follower is reading all of `range` anyway, or if the replica has all `expected` readings.
    fn reopen_between_anchors(
        &self,
        range: SensorRange,
        expected: Option<&BTreeSet<(u32, u64)>>,
    ) -> bool {
        let (sensor, range_ms) = (range.sensor, range.from_ms..range.to_ms);
        if range_ms.is_empty()
            || (self.lock_state().series.get(sensor)).is_none_or(|series| series.is_open(&range_ms))
        {
            return false;
        }
        let snapshot = self.create_snapshot(self.get_proof());
        let definition = snapshot.registry.get_sensor(sensor);
        let period_ms = definition.map_or(0, |definition| definition.sample_period_ms);
        let margin_ms = period_ms.saturating_mul(2).max(UNCERTIFIED_RANGE_MS);
        let searched_ms =
            range.from_ms.saturating_sub(margin_ms)..range.to_ms.saturating_add(margin_ms);
        let loaded = snapshot.load_range(create_range(sensor, &searched_ms), MAX_LOADED_READINGS);
        let uncertified = loaded
            .readings
            .iter()
            .filter(|reading| !reading.is_certified());
        let known =
            BTreeSet::from_iter(uncertified.map(|reading| (reading.index, reading.timestamp_ms)));
        if expected.is_some_and(|expected| expected.is_subset(&known)) {
            return false;
        }
        let anchors = loaded.readings.iter().filter(|reading| reading.is_final());
        let times_ms = anchors.map(|reading| reading.timestamp_ms);
        let from_ms = times_ms
            .clone()
            .filter(|time_ms| *time_ms < range.from_ms)
            .max();
        let last_ms = times_ms.filter(|time_ms| *time_ms >= range.to_ms).min();
        let reopened_ms =
            from_ms.unwrap_or(range.from_ms)..last_ms.map_or(range.to_ms, |last_ms| last_ms + 1);
        (self.lock_state()).reopen_range(sensor, reopened_ms, &Content::Reopened(Instant::now()));
        self.poll_request.notify_one();
        true
    }
}

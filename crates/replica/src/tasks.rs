//! The background tasks of one cell, which apply the follower's updates and store the series.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pastnet_archive::Archive;
use pastnet_client::{CellFollower, CellUpdate, FollowerOptions, FollowerStart, RangeUpdate};
use pastnet_evidence::{Reading, Registry, VerdictContext};
use pastnet_protocol::SensorId;
use smallvec::SmallVec;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::Instant;

use crate::Proof;
use crate::cell::{Cell, PollStatus};
use crate::series::Series;

/// Below 5 s by the time that an answer takes to leave.
const PROOF_LIFETIME_MS: u64 = 4750;
const MIN_POLL_INTERVAL_MS: u64 = 200;
/// Two polls in a row must fit in [`PROOF_LIFETIME_MS`].
const MAX_POLL_INTERVAL_MS: u64 = 2000;
/// A series is stored this long after a change, or sooner if seals are more frequent.
const MAX_UNSTORED_AGE: Duration = Duration::from_secs(300);
/// A series with more is stored at once, so reading the history cannot outrun the disk.
const MAX_UNSTORED_BYTES: usize = 4096;
/// Requests check the rest of a longer range.
const MAX_CHECKED_READINGS: usize = 10_000;
pub(crate) const STORE_INTERVAL: Duration = Duration::from_secs(1);

/// Starts to follow `cell` on `followers`. Its history comes from `archive` first, while it holds one of `imports`.
pub async fn start_cell(
    cell: Arc<Cell>,
    followers: Handle,
    archive: Option<Archive>,
    imports: Arc<Semaphore>,
) {
    let registry = block_in_place(|| cell.apply_records());
    tokio::spawn(super::recovery::check_recoveries(
        cell.clone(),
        archive.clone(),
    ));
    let import =
        archive.and_then(|archive| block_in_place(|| cell.plan_import(&registry, archive)));
    let mut start = block_in_place(|| cell.create_follower_start());
    if let Some(import) = &import {
        import.defer_history(&mut start);
        cell.lock_state().is_importing = true;
    }
    let options = FollowerOptions {
        poll_interval_ms: (registry.parameters().testimony_interval_ms * 2 / 5)
            .clamp(MIN_POLL_INTERVAL_MS, MAX_POLL_INTERVAL_MS),
        proof_lifetime_ms: PROOF_LIFETIME_MS,
        max_idle_ms: FollowerOptions::DEFAULT_MAX_IDLE_MS,
    };
    drop(registry);
    followers.spawn(follow_cell(cell.clone(), start, options));
    super::import::import_history(cell, import, imports).await;
}

async fn follow_cell(cell: Arc<Cell>, start: FollowerStart, options: FollowerOptions) {
    let mut driver = cell.client.follow(cell.id, start, options);
    cell.pass_requests(driver.get_follower_mut());
    loop {
        let result = tokio::select! {
            result = driver.next_update() => result,
            () = cell.poll_request.notified() => {
                cell.pass_requests(driver.get_follower_mut());
                driver.get_follower_mut().request_poll();
                continue;
            }
        };
        match result {
            Ok(update) => {
                let large_sensors = cell.apply_update(update, |proof| Proof {
                    requested_at: driver.convert_time(proof.requested_at_ms),
                    expires_at: driver.convert_time(proof.expires_at_ms),
                    as_of_ms: proof.as_of_ms,
                });
                if let Some(positions) = driver.get_follower_mut().list_log_positions() {
                    cell.set_log_positions(positions);
                }
                if !large_sensors.is_empty() {
                    let cell = cell.clone();
                    drop(spawn_blocking(move || cell.store_series(&large_sensors)).await);
                }
            }
            Err(error) => {
                tracing::debug!(cell = cell.id.0, "{error}");
                // `up` starts the gateway with the stations, so its first rounds normally fail.
                (cell.status).send_modify(|status| status.has_failed = status.proof.is_some());
            }
        }
    }
}

impl Cell {
    /// Does the work that is due every [`STORE_INTERVAL`]. It blocks.
    pub(crate) fn store_changes(&self) {
        // Loading a range reopens its readings, before a request has to wait for that.
        let ranges = std::mem::take(&mut self.lock_state().unchecked_ranges);
        for range in ranges {
            (self.create_snapshot(None)).load_range(range, MAX_CHECKED_READINGS);
        }
        let seal_interval_ms = self.client.get_registry().parameters().seal_interval_ms;
        let max_age = MAX_UNSTORED_AGE.min(Duration::from_millis(seal_interval_ms));
        self.store_due_series(max_age, STORE_INTERVAL);
    }

    /// Tells `follower` which ranges the replica needs.
    pub fn pass_requests(&self, follower: &mut CellFollower) {
        let mut state = self.lock_state();
        (state.reopened_ranges.drain(..)).for_each(|range| follower.open_range(range));
        for sensor in std::mem::take(&mut state.imported_sensors) {
            let sealed_ms = state.series.get(sensor).map(Series::list_sealed_ranges);
            follower.set_sealed_ranges(sensor, sealed_ms.unwrap_or_default());
        }
        if !state.is_importing {
            follower.resume_history();
        }
    }

    /// Returns, by index in `updates`, the present readings of those that replace closed ranges. The feed
    /// then repeats only the rows that differ. It waits neither for the database nor for the history table, since the proof would expire.
    fn load_replaced_readings(
        &self,
        updates: &[RangeUpdate],
        proof: Proof,
    ) -> BTreeMap<usize, Vec<Reading>> {
        let state = self.lock_state();
        let replacing = Vec::from_iter(updates.iter().enumerate().filter(|(_, update)| {
            (state.series.get(update.range.sensor)).is_some_and(|series| {
                let range_ms = update.range.from_ms..update.range.to_ms;
                series.has_closed_part(&range_ms) && !series.table_ranges_ms.overlaps(&range_ms)
            })
        }));
        drop(state);
        let replacing = (replacing.into_iter()).filter(|_| !self.is_database_busy());
        BTreeMap::from_iter(replacing.filter_map(|(index, RangeUpdate { range, .. })| {
            let snapshot = self.create_snapshot(Some(proof));
            let loaded = snapshot.load_range(*range, MAX_CHECKED_READINGS);
            let is_whole = loaded.until_ms == range.to_ms && loaded.unknown_ms.is_empty();
            (is_whole && !loaded.has_reopened_part).then_some((index, loaded.readings))
        }))
    }

    /// Returns the sensors that must be stored at once.
    pub(crate) fn apply_update(
        &self,
        update: CellUpdate,
        convert_proof: impl Fn(pastnet_client::Proof) -> Proof,
    ) -> Vec<SensorId> {
        let (proof, received_at) = (convert_proof(update.proof), Instant::now());
        let registry: &Registry = &self.apply_records();
        let mut replaced = self.load_replaced_readings(&update.ranges, proof);
        let (mut state, mut large_sensors) = (self.lock_state(), Vec::new());
        let now_ms = state.advance_log_time(proof.as_of_ms);
        state.acknowledge_records(self.id, &update, now_ms);
        let mut updates = update.ranges.into_iter();
        for index in 0.. {
            state.prefetch_updates(updates.as_slice());
            let Some(update) = updates.next() else {
                break;
            };
            let sensor = update.range.sensor;
            state.received_count += update.readings.len() as u64;
            let Some(series) = state.edit_series(sensor) else {
                continue;
            };
            let times_ms = update.readings.iter().map(|reading| reading.timestamp_ms);
            (series.followed_ms).extend(
                times_ms
                    .max()
                    .map(|last_ms| update.range.from_ms..last_ms + 1),
            );
            series.apply_update(
                (
                    now_ms,
                    &VerdictContext::new(registry, sensor, proof.as_of_ms),
                ),
                (
                    &(update.range.from_ms..update.range.to_ms),
                    replaced.remove(&index),
                ),
                &SmallVec::<[_; 8]>::from_iter(
                    update
                        .readings
                        .iter()
                        .map(|reading| reading.facts.as_deref().expect("an update has facts")),
                ),
                &SmallVec::<[_; 2]>::from_iter(
                    update
                        .open_ranges
                        .iter()
                        .map(|range| range.from_ms..range.to_ms),
                ),
            );
            let size_bytes = series
                .unstored
                .iter()
                .map(|run| size_of_val(run) + run.get_size_bytes());
            large_sensors
                .extend((size_bytes.sum::<usize>() > MAX_UNSTORED_BYTES).then_some(sensor));
        }
        for range in update.released {
            if let Some(series) = state.edit_series(range.sensor) {
                let context = VerdictContext::new(registry, range.sensor, proof.as_of_ms);
                series.release_range(&context, &(range.from_ms..range.to_ms));
            }
        }
        state.omitted_rows_as_of_ms = (update.omitted_rows_proof).map_or(0, |proof| proof.as_of_ms);
        state.lagging = BTreeMap::new();
        for (range, proof) in update.lagging {
            (state.lagging.entry(range.sensor).or_default())
                .push((range.from_ms..range.to_ms, proof.map(&convert_proof)));
        }
        drop(state);
        self.status.send_modify(|status| {
            if status
                .proof
                .is_none_or(|previous| previous.requested_at < proof.requested_at)
            {
                let latency = received_at - proof.requested_at;
                *status = PollStatus {
                    proof: Some(proof),
                    latency,
                    has_failed: false,
                };
            }
        });
        large_sensors
    }
}

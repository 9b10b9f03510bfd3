//! The replica of one cell, which its tasks change and requests read.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use pastnet_client::prefetch::{prefetch_facts, prefetch_slice};
use pastnet_client::{CellUpdate, Client, LogPosition, RangeUpdate, SensorMap};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{KEY_PERIOD_MS, Registry};
use pastnet_protocol::{CellId, SensorId};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout, timeout_at};

use crate::captures::Captures;
use crate::database::Database;
use crate::dependencies::RecordDependencies;
use crate::history::{CellTerms, History};
use crate::positions::PositionQueue;
use crate::recovery::find_recovery_start_ms;
use crate::run::Run;
use crate::series::{Content, OpenRange, Series};
use crate::series_changes::SensorRecords;
use crate::table::{TableState, collect_ranges};
use crate::{Proof, lock_mutex};

/// Requests wait for a cell's first proof until this long after the start, and for a later one until
/// [`RENEWAL_TIMEOUT`] after the expiry. After that, or once the polls have failed, none waits.
const FIRST_PROOF_TIMEOUT: Duration = Duration::from_secs(8);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(3);
/// If a quorum answers within this time, a request may wait for a poll of its own, and so sees what
/// its client has just written. One such poll is allowed per [`EXTRA_POLL_INTERVAL`], after a burst.
const MAX_EXTRA_POLL_LATENCY: Duration = Duration::from_millis(100);
const EXTRA_POLL_INTERVAL: Duration = Duration::from_secs(10);
const EXTRA_POLL_BURST: u32 = 16;
/// The follower rounds its times down to this.
const CLOCK_RESOLUTION: Duration = Duration::from_millis(1);
/// Bounds the time for which one transaction keeps requests from the database.
const MAX_SERIES_PER_TRANSACTION: usize = 128;

/// The outcome of the polls so far.
#[derive(Clone, Copy, Default)]
pub(crate) struct PollStatus {
    pub proof: Option<Proof>,
    /// The time that the quorum of `proof` took.
    pub latency: Duration,
    /// Whether the follower has reported since then that it cannot reach a quorum.
    pub has_failed: bool,
}

type LaggingRange = (Range<u64>, Option<Proof>);

#[derive(Default)]
pub(crate) struct CellState {
    pub series: SensorMap<Series>,
    /// The length of the registry that the bases in `series` are of.
    pub registry_length: usize,
    /// The time of the latest change in `series`.
    pub logged_until_ms: u64,
    /// The ranges that are complete only as of an earlier proof than the cell's, or as of none.
    pub lagging: BTreeMap<SensorId, Vec<LaggingRange>>,
    /// The sensors whose dependencies have a record that `q` slots have yet to name. No answer rests on their series.
    pub unacknowledged_sensors: BTreeSet<SensorId>,
    /// The time as of which the ranges that do not lag also have the rows that default output omits, or 0.
    pub omitted_rows_as_of_ms: u64,
    /// The follower's latest positions, and when they were taken.
    pub log_positions: Option<(Instant, Vec<LogPosition>)>,
    /// Whether the import still reads history that the follower must leave alone.
    pub is_importing: bool,
    /// Whether the time of `logged_until_ms` ignores this machine's clock, which a simulation needs.
    pub has_virtual_time: bool,
    /// Whether the follower is writing back a record, which may be in no dependencies.
    pub is_writing_back: bool,
    /// The readings that stations have sent since the start, as often as they have.
    pub received_count: u64,
    /// The ranges that the follower must be told to read.
    pub reopened_ranges: Vec<SensorRange>,
    /// The sensors whose [`Series::list_sealed_ranges`] the follower must be told.
    pub imported_sensors: BTreeSet<SensorId>,
    /// The ranges just before a new compromise time, which may have readings to reopen.
    pub unchecked_ranges: Vec<SensorRange>,
    /// The series that differ from their stored entry, each with the time since when.
    pub store_queue: VecDeque<(Instant, SensorId)>,
}

pub struct Cell {
    pub id: CellId,
    pub(crate) client: Client,
    /// Lock this before `state`. Runs that were taken from `state` are stored under the same lock.
    database: Mutex<Database>,
    state: Mutex<CellState>,
    /// Lock this before both.
    pub(crate) position_queue: Mutex<PositionQueue>,
    pub(crate) status: watch::Sender<PollStatus>,
    /// Asks the follower to take `reopened_ranges`, and to poll at once.
    pub(crate) poll_request: Notify,
    /// Whether the archiver has tried to copy every seal that the stations had at its start.
    pub has_archived_seals: watch::Sender<bool>,
    /// Unset without an archive.
    pub(crate) table: OnceLock<watch::Receiver<TableState>>,
    /// Lets a test wait until a read has reached the table.
    #[cfg(test)]
    pub(crate) has_read_table: std::sync::atomic::AtomicBool,
    started_at: Instant,
    /// When the burst of extra polls will be wholly available again.
    polls_replenished_at: Mutex<Instant>,
}

impl CellState {
    /// Returns the time under which to log the next changes. It ascends strictly, and is not before
    /// the stations' clocks, so that a cursor of another gateway can be compared with it.
    pub fn advance_log_time(&mut self, as_of_ms: u64) -> u64 {
        self.logged_until_ms = (self.logged_until_ms + 1)
            .max(as_of_ms)
            .max(get_wall_time_ms() * u64::from(!self.has_virtual_time));
        self.logged_until_ms
    }

    /// Returns the series of `sensor`, and schedules it for storing.
    pub fn edit_series(&mut self, sensor: SensorId) -> Option<&mut Series> {
        let series = self.series.get_mut(sensor)?;
        if !std::mem::replace(&mut series.is_scheduled, true) {
            self.store_queue.push_back((Instant::now(), sensor));
        }
        Some(series)
    }

    /// Acknowledges all new dependencies that the registry of `update` has too, unless the follower is still
    /// writing back one of its records.
    pub fn acknowledge_records(&mut self, cell: CellId, update: &CellUpdate, now_ms: u64) {
        self.is_writing_back = !update.unacknowledged_sensors.is_empty();
        if self.unacknowledged_sensors.is_empty() {
            return;
        }
        let cell_dependencies = RecordDependencies::from_cell(&update.registry, cell);
        let captures = Captures::from_cell(&update.registry, cell);
        for sensor in std::mem::take(&mut self.unacknowledged_sensors) {
            let dependencies = cell_dependencies.extend_to_sensor(&update.registry, sensor);
            let is_named = update
                .unacknowledged_sensors
                .binary_search(&sensor)
                .is_err();
            match self.edit_series(sensor) {
                Some(series)
                    if is_named
                        && series.dependencies == dependencies
                        && series.captures == captures =>
                {
                    series.acknowledge_dependencies(now_ms)
                }
                _ => drop(self.unacknowledged_sensors.insert(sensor)),
            }
        }
    }

    /// Prefetches the series after the first of `updates`. Each stage reads the addresses that the
    /// previous one has loaded.
    pub fn prefetch_updates(&self, updates: &[RangeUpdate]) {
        let find_series = |distance: usize| self.series.get(updates.get(distance)?.range.sensor);
        if let Some(update) = updates.get(3) {
            self.series.prefetch_value(update.range.sensor);
            prefetch_slice(&update.readings);
        }
        if let Some(series) = find_series(2) {
            prefetch_slice(&series.open_ranges);
            prefetch_slice(&series.unstored);
        }
        if let Some(series) = find_series(1) {
            let runs = series.open_ranges.iter().filter_map(OpenRange::get_run);
            (runs.chain(series.unstored.last())).for_each(Run::prefetch_bytes);
            updates[1].readings.iter().for_each(prefetch_facts);
        }
    }

    /// Calls [`Series::reopen_range`], and queues the result for the follower.
    pub fn reopen_range(&mut self, sensor: SensorId, range_ms: Range<u64>, content: &Content) {
        let ranges_ms =
            (self.edit_series(sensor)).map(|series| series.reopen_range(range_ms, content));
        for range_ms in ranges_ms.into_iter().flatten() {
            self.request_range(sensor, range_ms, content);
        }
    }

    /// Queues an open range for the follower.
    pub fn request_range(&mut self, sensor: SensorId, mut range_ms: Range<u64>, content: &Content) {
        // The follower closes an end only at a final reading, and the next one is often exactly there.
        if matches!(content, Content::Unknown) {
            range_ms.end = range_ms.end.saturating_add(1);
        }
        self.reopened_ranges
            .push(super::create_range(sensor, &range_ms));
    }
}

impl Cell {
    pub(crate) fn new(id: CellId, client: Client, database: Database) -> Self {
        Self {
            id,
            client,
            database: Mutex::new(database),
            state: Mutex::default(),
            position_queue: Mutex::default(),
            status: watch::Sender::default(),
            poll_request: Notify::new(),
            has_archived_seals: watch::Sender::default(),
            table: OnceLock::new(),
            #[cfg(test)]
            has_read_table: false.into(),
            started_at: Instant::now(),
            polls_replenished_at: Mutex::new(Instant::now()),
        }
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, CellState> {
        lock_mutex(&self.state)
    }

    pub(crate) fn into_database(self) -> Database {
        (self.database.into_inner()).unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    /// Returns whether a request or a store holds the database.
    pub(crate) fn is_database_busy(&self) -> bool {
        self.database.try_lock().is_err()
    }

    pub(crate) fn lock_database(&self) -> MutexGuard<'_, Database> {
        lock_mutex(&self.database)
    }

    /// Returns the latest proof, fresh or not.
    pub fn get_proof(&self) -> Option<Proof> {
        self.status.borrow().proof
    }

    pub fn get_fresh_proof(&self) -> Option<Proof> {
        self.get_proof().filter(Proof::is_fresh)
    }

    /// Returns the number of sensors that have a range which the follower has yet to deliver.
    pub fn count_incomplete_sensors(&self) -> usize {
        let state = self.lock_state();
        (state
            .series
            .values()
            .filter(|series| series.list_awaited_ranges().next().is_some()))
        .count()
    }

    pub fn is_writing_back(&self) -> bool {
        self.lock_state().is_writing_back
    }

    pub fn count_received_readings(&self) -> u64 {
        self.lock_state().received_count
    }

    /// Returns the time until which a proof is worth waiting for, unless that has passed.
    pub fn get_proof_deadline(&self) -> Option<Instant> {
        let status = *self.status.borrow();
        let deadline = (status.proof).map_or(self.started_at + FIRST_PROOF_TIMEOUT, |proof| {
            proof.expires_at + RENEWAL_TIMEOUT
        });
        (!status.has_failed && Instant::now() < deadline).then_some(deadline)
    }

    /// Waits for a poll that starts now, if the cell answers quickly and such polls are rare.
    pub async fn request_extra_poll(&self) {
        let (now, mut status) = (Instant::now(), self.status.subscribe());
        if status.borrow().latency > MAX_EXTRA_POLL_LATENCY || self.get_fresh_proof().is_none() {
            return;
        }
        {
            let mut replenished_at = lock_mutex(&self.polls_replenished_at);
            if *replenished_at > now + EXTRA_POLL_INTERVAL * (EXTRA_POLL_BURST - 1) {
                return;
            }
            *replenished_at = now.max(*replenished_at) + EXTRA_POLL_INTERVAL;
        }
        self.poll_request.notify_one();
        let is_done = |status: &PollStatus| {
            status.has_failed
                || status
                    .proof
                    .is_some_and(|proof| proof.requested_at + CLOCK_RESOLUTION >= now)
        };
        drop(timeout(5 * MAX_EXTRA_POLL_LATENCY, status.wait_for(is_done)).await);
    }

    /// Returns a fresh proof, or `None` if the cell has no quorum.
    pub async fn wait_for_proof(&self) -> Option<Proof> {
        if let Some(deadline) = self.get_proof_deadline() {
            let is_done = |status: &PollStatus| {
                status.has_failed || status.proof.is_some_and(|proof| proof.is_fresh())
            };
            drop(timeout_at(deadline, self.status.subscribe().wait_for(is_done)).await);
        }
        self.get_fresh_proof()
    }

    /// Loads the series of new sensors, and logs the effects of new records. Returns the registry.
    pub(crate) fn apply_records(&self) -> std::sync::Arc<Registry> {
        let registry = self.client.get_registry();
        if self.lock_state().registry_length >= registry.len() {
            return registry;
        }
        // Requests can hold the database for long, and most records add no sensor.
        let sensors = Vec::from_iter(
            registry
                .list_cell_sensors(self.id)
                .map(|(sensor, _)| sensor),
        );
        let mut new_sensors = sensors.clone();
        let state = self.lock_state();
        new_sensors.retain(|sensor| state.series.get(*sensor).is_none());
        drop(state);
        let mut loaded = BTreeMap::<SensorId, Series>::new();
        for sensors in new_sensors.chunks(MAX_SERIES_PER_TRANSACTION) {
            self.lock_database().run_transaction(|database| {
                let load_series =
                    |sensor: &SensorId| Some((*sensor, database.get_entry(sensor.0, 0)?));
                loaded.extend(sensors.iter().filter_map(load_series));
            });
        }

        loaded.values_mut().for_each(Series::finish_loading);
        let state = &mut *self.lock_state();
        if state.registry_length >= registry.len() {
            return registry;
        }
        let logged_ms = loaded
            .values()
            .map(|series| series.get_last_logged_ms().max(series.version))
            .max();
        let now_ms = state.advance_log_time(logged_ms.unwrap_or(0));
        // This drops the sensors that a revocation has voided.
        state.unacknowledged_sensors.clear();
        state.imported_sensors.extend(loaded.keys());
        let (cell_dependencies, recovery_count) = (
            RecordDependencies::from_cell(&registry, self.id),
            registry.list_recoveries(self.id).count(),
        );
        let captures = Captures::from_cell(&registry, self.id);
        // A seal that is signed later than this after a receipt keeps its testimony.
        let max_seal_delay_ms = registry
            .parameters()
            .seal_interval_ms
            .saturating_add(2 * KEY_PERIOD_MS);
        for sensor in sensors {
            let records = SensorRecords::new(&registry, (&cell_dependencies, &captures), sensor);
            let series = state.series.get_or_insert_with(sensor, || {
                (loaded.remove(&sensor))
                    .unwrap_or_else(|| Series::new(records.dependencies.clone(), recovery_count))
            });
            let add_seal_delay = |delay_ms: u64| delay_ms.saturating_add(max_seal_delay_ms);
            // The replica can hold testimony that the cell has replaced by a seal which is now void.
            let voided_ms = series.delays.select_timestamps(|delay_ms| {
                captures.list_changes(&series.captures, add_seal_delay(delay_ms), true)
            });
            let known_count = std::mem::replace(&mut series.recovery_count, recovery_count);
            let lost_ms = (known_count != recovery_count).then(|| {
                let from_ms = find_recovery_start_ms(&registry, self.id, known_count);
                series.delays.select_timestamps(|delay_ms| {
                    let first_ms = from_ms.saturating_sub(add_seal_delay(delay_ms));
                    collect_ranges(Some(first_ms..u64::MAX))
                })
            });
            let compromise_ms = records.compromise_ms;
            let effects = series.set_records(now_ms, records);
            if !series.is_dependencies_acknowledged() {
                state.unacknowledged_sensors.insert(sensor);
            }
            for range_ms in lost_ms.into_iter().flatten() {
                state.reopen_range(sensor, range_ms, &Content::Unknown);
            }
            for range_ms in voided_ms {
                state.reopen_range(sensor, range_ms, &Content::Reopened(Instant::now()));
            }
            let Some(effects) = effects else {
                continue;
            };
            state.edit_series(sensor);
            let last_ms = compromise_ms.map_or(0..0, |time_ms| time_ms.saturating_sub(1)..time_ms);
            if let Some(range_ms) = effects.changed_ms.overlapping(&last_ms).next() {
                let range = super::create_range(sensor, &(range_ms.start..last_ms.end));
                state.unchecked_ranges.push(range);
            }
        }
        if !state.reopened_ranges.is_empty() {
            self.poll_request.notify_one();
        }
        state.registry_length = registry.len();
        registry
    }

    /// Stores the series that have differed from their entries for `max_age`, and enough of the next
    /// ones that calls every `interval` write at an even rate.
    pub(crate) fn store_due_series(&self, max_age: Duration, interval: Duration) {
        self.store_with_positions(max_age.is_zero(), || {
            self.store_series(&self.take_due_sensors(max_age, interval))
        });
    }

    fn take_due_sensors(&self, max_age: Duration, interval: Duration) -> Vec<SensorId> {
        let mut state = self.lock_state();
        let due_count =
            (state.store_queue).partition_point(|(changed_at, _)| changed_at.elapsed() >= max_age);
        let even_count = state.series.count_numbers() as f64 * interval.div_duration_f64(max_age);
        let count = due_count
            .max(even_count as usize)
            .min(state.store_queue.len());
        let mut sensors =
            Vec::from_iter(state.store_queue.drain(..count).map(|(_, sensor)| sensor));
        for &sensor in &sensors {
            if let Some(series) = state.series.get_mut(sensor) {
                series.is_scheduled = false;
            }
        }
        drop(state);
        sensors.sort_unstable();
        sensors
    }

    pub(crate) fn store_series(&self, sensors: &[SensorId]) {
        for sensors in sensors.chunks(MAX_SERIES_PER_TRANSACTION) {
            let registry = self.client.get_registry();
            let terms = CellTerms::new(&registry, self.id);
            let (mut database, mut state) = (self.lock_database(), self.lock_state());
            let version = state.advance_log_time(0);
            let snapshots = Vec::from_iter(sensors.iter().filter_map(|sensor| {
                let series = state.series.get_mut(*sensor)?;
                Some((*sensor, series.take_unstored_runs(version), series.clone()))
            }));
            drop(state);
            database.run_transaction(|database| {
                for (sensor, (runs, previous), series) in snapshots {
                    let versions = (&series.entry_versions, version);
                    History::open(database, &registry, &terms, sensor, versions)
                        .store_runs(runs, &previous);
                    database.put_entry(sensor.0, 0, &series);
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::test_support::{SENSOR, START_MS, TestCell};
    use pastnet_evidence::{ReadingFacts, VerdictContext};

    use crate::HOUR_MS;
    use crate::read::tests::create_cell;
    use crate::series::tests::create_facts;

    /// Returns the hours that a declaration of three members from `declared_hour` on reopens. The
    /// readings of the hours 10 to 19 were received in hour 80.
    fn list_reopened_hours(declared_hour: u64) -> Vec<u64> {
        let directory = tempfile::tempdir().unwrap();
        let (cell, mut keys) = (create_cell(directory.path()), TestCell::new(1));
        let get_time_ms = |hour: u64| START_MS.next_multiple_of(HOUR_MS) + hour * HOUR_MS;
        let create_hourly = |hour: u64| ReadingFacts {
            listed_s: Some(get_time_ms(if (10..20).contains(&hour) {
                80
            } else {
                hour
            }))
            .map(|time_ms| (time_ms / 1000) as u32),
            ..create_facts(hour as u32, get_time_ms(hour), 2)
        };
        let facts = Vec::from_iter((0..100).map(create_hourly));
        let context = VerdictContext::new(&cell.apply_records(), SENSOR, 0);
        let range = (&(0..get_time_ms(100)), None);
        (cell.lock_state().edit_series(SENSOR).unwrap()).apply_update(
            (START_MS, &context),
            range,
            &Vec::from_iter(&facts),
            &[],
        );
        keys.declare_stations(0..3, get_time_ms(declared_hour), None);
        cell.client.merge_registry(&keys.registry.into());
        cell.apply_records();
        let ranges = std::mem::take(&mut cell.lock_state().reopened_ranges);
        let is_reopened = |hour: &u64| ranges.iter().any(|it| it.contains(get_time_ms(*hour)));
        Vec::from_iter((0..100).filter(is_reopened))
    }

    #[test]
    fn a_third_declared_member_reopens_a_backlog_only_if_it_can_have_signed_that() {
        assert_eq!(list_reopened_hours(97), Vec::from_iter(94..100));
        assert_eq!(
            list_reopened_hours(80),
            Vec::from_iter((10..20).chain(77..100))
        );
    }
}

//! Evaluates the stored facts of one cell under the records of a proof. It never waits for a station.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pastnet_client::rows::intersect_ranges;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, ReadingFacts, Registry, Verdict, VerdictContext};
use pastnet_protocol::SensorId;
use rangemap::RangeSet;
use tokio::time::Instant;

use crate::Statistics;
use crate::history::{CellTerms, Coverage, History, load_hours};
use crate::quorum_status::QuorumStatus;
use crate::series::{Content, has_verified_row, is_overlapping, needs_reopening};
use crate::table::{TableParts, collect_ranges};
use crate::{Cell, Proof};

/// A reopened range that the follower has not delivered for this long is no longer served as `pending`.
const MAX_REOPENED_AGE: Duration = Duration::from_secs(30);

/// One cell under the registry as it was after `proof`.
pub struct Snapshot<'a> {
    pub(crate) cell: &'a Cell,
    pub registry: Arc<Registry>,
    /// Without one, every verdict is `pending`.
    pub(crate) proof: Option<Proof>,
    /// The time of the last change before the snapshot. `registry` has every record logged by then.
    pub(crate) logged_until_ms: u64,
    /// A lagging range that is complete only as of an earlier time counts as expired.
    pub(crate) min_as_of_ms: u64,
}

/// What the replica has of a range.
#[derive(Default)]
pub struct LoadedRange {
    /// In the order of a page.
    pub readings: Vec<Reading>,
    /// The end of the loaded part.
    pub until_ms: u64,
    /// The earliest time as of which a part is complete, apart from the following.
    pub(crate) as_of_ms: u64,
    /// The parts that have not been read.
    pub unknown_ms: RangeSet<u64>,
    /// The start of the first of those that the history table cannot serve at present. The follower does not read them.
    unavailable_from_ms: Option<u64>,
    /// The parts whose readings are not complete as of a recent proof.
    pub(crate) expired_ms: RangeSet<u64>,
    /// Whether a reading is `pending` only until the follower has looked for further evidence.
    pub has_reopened_part: bool,
}

impl LoadedRange {
    /// Ends the loaded part where the history table has failed, and returns that time.
    pub fn end_before_unavailable_part(&mut self) -> Option<u64> {
        self.until_ms = self.unavailable_from_ms.filter(|it| *it < self.until_ms)?;
        (self.readings).retain(|reading| reading.timestamp_ms < self.until_ms);
        Some(self.until_ms)
    }
}

/// Returns the reading of `facts`. One without a certificate keeps them, for [`pastnet_client::IndexMerger`].
#[inline]
fn evaluate_facts(context: &VerdictContext, facts: ReadingFacts) -> Reading {
    let mut reading = context.evaluate(&facts);
    if !reading.is_certified() {
        reading.facts = Some(Box::new(facts));
    }
    reading
}

impl Cell {
    /// Waits for a proof, adds it to `quorum_status`, and returns the cell as it then is.
    pub async fn take_snapshot(&self, quorum_status: &mut QuorumStatus) -> Snapshot<'_> {
        let proof = self.wait_for_proof().await;
        quorum_status.add_time(self.id, proof.map(|proof| proof.as_of_ms));
        self.create_snapshot(proof)
    }

    pub fn create_snapshot(&self, proof: Option<Proof>) -> Snapshot<'_> {
        loop {
            let registry = self.apply_records();
            let state = self.lock_state();
            // Another thread may have logged the effects of records that `registry` lacks.
            if state.registry_length <= registry.len() {
                return Snapshot {
                    cell: self,
                    registry,
                    proof,
                    logged_until_ms: state.logged_until_ms,
                    min_as_of_ms: 0,
                };
            }
        }
    }
}

impl Snapshot<'_> {
    fn create_context(&self, sensor: SensorId) -> VerdictContext {
        VerdictContext::new(
            &self.registry,
            sensor,
            self.proof.map_or(0, |proof| proof.as_of_ms),
        )
    }

    /// Returns whether a lagging range that is complete as of `proof` may be served.
    pub(crate) fn accepts_proof(&self, proof: &Proof) -> bool {
        proof.is_recent() && proof.as_of_ms >= self.min_as_of_ms
    }

    /// Returns what the replica has of `range`, up to an hour's end after about `max_count` readings.
    /// Whatever the replica should have and lacks, or must check again, is left to the follower.
    pub fn load_range(&self, range: SensorRange, max_count: usize) -> LoadedRange {
        let (sensor, context) = (range.sensor, self.create_context(range.sensor));
        let mut coverage = Coverage::new(range.from_ms..range.to_ms);
        let mut loaded = LoadedRange {
            as_of_ms: self.proof.map_or(0, |proof| proof.as_of_ms),
            ..LoadedRange::default()
        };
        let state = self.cell.lock_state();
        let Some(series) = state.series.get(sensor) else {
            return LoadedRange {
                until_ms: range.to_ms,
                ..loaded
            };
        };
        let mut overdue_ms = Vec::new();
        let released_ms =
            RangeSet::from_iter(series.gaps_ms.overlapping(&coverage.range_ms).cloned());
        // A read from the stations writes the records back before it relies on them.
        if !series.is_dependencies_acknowledged() {
            overdue_ms.push(coverage.range_ms.clone());
        }
        for open in (series.open_ranges.iter())
            .filter(|open| is_overlapping(&open.range_ms, &(range.from_ms..range.to_ms)))
        {
            match &open.content {
                Content::Followed(run) => (loaded.readings).extend(
                    coverage
                        .add_run(run)
                        .map(|facts| evaluate_facts(&context, facts)),
                ),
                Content::Unknown => loaded.unknown_ms.extend(coverage.add_range(&open.range_ms)),
                Content::Reopened(since) if since.elapsed() < MAX_REOPENED_AGE => {}
                Content::Reopened(_) => {
                    overdue_ms.push(intersect_ranges(&open.range_ms, &coverage.range_ms))
                }
            }
        }
        for (range_ms, proof) in state.lagging.get(&sensor).into_iter().flatten() {
            let range_ms = intersect_ranges(range_ms, &coverage.range_ms);
            match proof.filter(|proof| self.accepts_proof(proof)) {
                _ if range_ms.is_empty() => {}
                Some(proof) => loaded.as_of_ms = loaded.as_of_ms.min(proof.as_of_ms),
                None => loaded.expired_ms.insert(range_ms),
            }
        }
        let mut reopened_ms = BTreeSet::new();
        let mut check_closed = |reading: &mut Reading| {
            // The follower has looked for the further evidence of a gap's unverifiable readings.
            if needs_reopening(reading)
                && (reading.verdict.is_pending() || !released_ms.contains(&reading.timestamp_ms))
            {
                reading.verdict = Verdict::AwaitingWitnesses;
                reopened_ms.insert(reading.timestamp_ms);
            }
        };
        let mut closed = Vec::new();
        let mut add_closed = |facts| closed.push(evaluate_facts(&context, facts));
        for run in series.unstored.iter().rev() {
            coverage.add_run(run).for_each(&mut add_closed);
        }
        (series.empty_ranges_ms.iter()).for_each(|range_ms| drop(coverage.add_range(range_ms)));
        let versions = series.entry_versions.narrow(&coverage.range_ms);
        let mut table_ms = series.select_table_ranges(&coverage.range_ms);
        drop(state);
        let mut tabled = TableParts::default();
        let mut gaps_ms = loop {
            self.load_table(sensor, &table_ms, &mut coverage, max_count, &mut tabled);
            let gaps_ms = collect_ranges(coverage.list_gaps());
            if gaps_ms.is_empty() {
                break Vec::new();
            }
            // What was closed and not in memory has been stored, or is being stored under this lock.
            let mut database = self.cell.lock_database();
            // Pruning needs the lock too, and may have moved some of that to the table since.
            table_ms = (self.cell.lock_state().series.get(sensor))
                .map(|series| &series.select_table_ranges(&coverage.range_ms) & &gaps_ms)
                .unwrap_or_default();
            if table_ms.is_empty() {
                load_hours(
                    &mut database,
                    sensor,
                    &mut coverage,
                    &versions,
                    max_count,
                    add_closed,
                );
                break coverage.list_gaps();
            }
        };
        loaded.unavailable_from_ms = tabled.unavailable_ms.iter().map(|it| it.start).min();
        loaded.unknown_ms.extend(tabled.unavailable_ms);
        gaps_ms.extend(tabled.lost_ms);
        tabled.readings.append(&mut closed);
        tabled.readings.iter_mut().for_each(&mut check_closed);
        tabled.readings.append(&mut loaded.readings);
        (loaded.readings, loaded.until_ms) = (tabled.readings, coverage.range_ms.end);
        loaded
            .readings
            .retain(|reading| reading.timestamp_ms < loaded.until_ms);
        (loaded.readings)
            .sort_by(|first, second| first.as_reading_ref().cmp(&second.as_reading_ref()));
        if !gaps_ms.is_empty() || !reopened_ms.is_empty() {
            let mut state = self.cell.lock_state();
            let is_reopened = |reading: &Reading| reopened_ms.contains(&reading.timestamp_ms);
            for readings in loaded.readings.split(|reading| !is_reopened(reading)) {
                let times_ms = readings.iter().map(|reading| reading.timestamp_ms);
                if let Some((first_ms, last_ms)) = times_ms.clone().min().zip(times_ms.max()) {
                    state.reopen_range(
                        sensor,
                        first_ms..last_ms + 1,
                        &Content::Reopened(Instant::now()),
                    );
                    // The rows are `pending` on purpose, so they need no read from the stations.
                    loaded.expired_ms.remove(first_ms..last_ms + 1);
                    loaded.has_reopened_part = true;
                }
            }
            for gap_ms in gaps_ms {
                state.reopen_range(sensor, gap_ms.clone(), &Content::Unknown);
                loaded.unknown_ms.insert(gap_ms);
            }
            if !state.reopened_ranges.is_empty() {
                self.cell.poll_request.notify_one();
            }
        }
        (loaded.expired_ms).extend(
            overdue_ms
                .into_iter()
                .filter(|range_ms| !range_ms.is_empty()),
        );
        if self.proof.is_none() {
            (loaded.readings.iter_mut()).for_each(|reading| reading.verdict = Verdict::NoQuorum);
        }
        loaded
    }

    /// Returns the parts of `range` that can have a reading without a certificate, ascending.
    pub(crate) fn list_irregular_parts(&self, range: SensorRange) -> Vec<Range<u64>> {
        let (state, range_ms) = (self.cell.lock_state(), range.from_ms..range.to_ms);
        let series = state.series.get(range.sensor);
        let Some(series) = series.filter(|series| series.is_dependencies_acknowledged()) else {
            return vec![range_ms];
        };
        let mut parts_ms = series.irregular_ms.clone();
        parts_ms.extend(series.open_ranges.iter().map(|open| open.range_ms.clone()));
        let lagging = state.lagging.get(&range.sensor).into_iter().flatten();
        parts_ms.extend(lagging.map(|(lagging_ms, _)| lagging_ms.clone()));
        let overlapping = parts_ms.overlapping(&range_ms);
        Vec::from_iter(overlapping.map(|part_ms| intersect_ranges(part_ms, &range_ms)))
    }

    /// Returns the latest verified reading of `sensor` that has values, or `None` if the caller must
    /// search. If that part of the sensor lags, `quorum_status` gets its earlier as-of time.
    pub fn get_latest(
        &self,
        sensor: SensorId,
        quorum_status: &mut QuorumStatus,
    ) -> Option<Option<Reading>> {
        let (context, state) = (self.create_context(sensor), self.cell.lock_state());
        let series =
            (state.series.get(sensor)).filter(|series| series.is_dependencies_acknowledged())?;
        let tail = match (series.open_ranges.last()).filter(|open| open.range_ms.end == u64::MAX) {
            Some(open) => Some(open.get_run()?),
            None => None,
        };
        let readings = (tail
            .into_iter()
            .flat_map(|tail| tail.list_facts(0..u64::MAX)))
        .map(|facts| context.evaluate(&facts));
        let mut latest = match readings.filter(has_verified_row).last() {
            None => *series.found_latest.clone()?,
            latest => latest,
        };
        let from_ms = latest.as_ref().map_or(0, |reading| reading.timestamp_ms);
        // No change is logged for a range that the follower has yet to deliver.
        if (series.list_awaited_ranges()).any(|range_ms| range_ms.end > from_ms) {
            return None;
        }
        for (_, proof) in (state.lagging.get(&sensor).into_iter().flatten())
            .filter(|(range_ms, _)| range_ms.end > from_ms)
        {
            quorum_status.add_time(self.cell.id, Some((*proof)?.as_of_ms));
        }
        if let Some(reading) = latest.as_mut().filter(|_| self.proof.is_none()) {
            reading.verdict = Verdict::NoQuorum;
        }
        Some(latest)
    }

    /// Keeps the result of a search that began after this snapshot, unless the sensor has changed since.
    pub fn set_latest(&self, sensor: SensorId, reading: Option<&Reading>) {
        if let Some(series) = self.cell.lock_state().series.get_mut(sensor)
            && series.get_last_logged_ms() <= self.logged_until_ms
        {
            series.found_latest = Some(Box::new(reading.cloned()));
        }
    }

    /// Calls [`History::visit_rollups`] for the closed ranges, if the cell has a quorum.
    pub fn visit_rollups(
        &self,
        sensor: SensorId,
        range_ms: &Range<u64>,
        length_ms: u64,
        mut visit: impl FnMut(u64, Vec<Statistics>),
    ) {
        let mut rollups = std::collections::BTreeMap::new();
        // A rebuilt rollup has the series' version, which must not change meanwhile.
        let (mut database, state) = (self.cell.lock_database(), self.cell.lock_state());
        let Some(series) = (state.series.get(sensor))
            .filter(|series| self.proof.is_some() && series.is_dependencies_acknowledged())
        else {
            return;
        };
        // After a recovery, these ranges can have entries of readings that the cell has lost.
        let open_ms = series.open_ranges.iter().map(|open| &open.range_ms);
        let mut excluded_ms = RangeSet::from_iter(open_ms.chain(&series.empty_ranges_ms).cloned());
        // The rollup of a range that was reopened precedes the readings with which it has closed again.
        excluded_ms.extend(series.unstored.iter().map(|run| run.range_ms.clone()));
        // A read of a lagging range states its time, or asks the stations.
        let lagging = state.lagging.get(&sensor).into_iter().flatten();
        excluded_ms.extend(lagging.map(|(range_ms, _)| range_ms.clone()));
        let (versions, version) = (series.entry_versions.narrow(range_ms), series.version);
        drop(state);
        let terms = CellTerms::new(&self.registry, self.cell.id);
        History::open(
            &mut database,
            &self.registry,
            &terms,
            sensor,
            (&versions, version),
        )
        .visit_rollups(range_ms, length_ms, |start_ms, statistics| {
            rollups.entry(start_ms).or_insert(statistics);
        });
        drop(database);
        for (start_ms, statistics) in rollups {
            if !excluded_ms.overlaps(&(start_ms..start_ms + length_ms)) {
                visit(start_ms, statistics);
            }
        }
    }
}

//! The stored facts of closed ranges, by sensor and hour, and their rollups, by sensor and day.

use std::collections::BTreeMap;
use std::ops::Range;

use pastnet_client::rows::intersect_ranges;
use pastnet_evidence::{ReadingFacts, Registry, Verdict, VerdictContext, compress, decompress};
use pastnet_protocol::{CellId, SensorId};
use rangemap::{RangeMap, RangeSet};
use serde::{Deserialize, Serialize};

use crate::captures::Captures;
use crate::database::{Database, StoredValue};
use crate::dependencies::{RecordDependencies, UNCERTIFIED_MS, get_latest_time_ms};
use crate::run::Run;
use crate::series::needs_reopening;
use crate::{Statistics, VerdictSet, get_verdict_index};

pub const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
/// The lengths of the intervals that have rollups, descending. They are aligned to the Unix epoch.
pub const ROLLUP_LENGTHS_MS: [u64; 2] = [DAY_MS, HOUR_MS];

/// A smaller hour does not repay the time of its compression.
const MIN_COMPRESSED_BYTES: usize = 256;

/// The parts of a range that have been read. The first source of a part counts.
pub struct Coverage {
    pub range_ms: Range<u64>,
    covered_ms: RangeSet<u64>,
}

impl Coverage {
    pub fn new(range_ms: Range<u64>) -> Self {
        Self {
            range_ms,
            covered_ms: RangeSet::new(),
        }
    }

    /// Covers `range_ms`, and returns the parts that this adds.
    pub fn add_range(&mut self, range_ms: &Range<u64>) -> Vec<Range<u64>> {
        let range_ms = intersect_ranges(range_ms, &self.range_ms);
        if range_ms.is_empty() {
            return Vec::new();
        }
        let added_ms = self.covered_ms.gaps(&range_ms).collect();
        self.covered_ms.insert(range_ms);
        added_ms
    }

    /// Covers the range of `run`, and iterates over the readings that this adds.
    pub fn add_run<'a>(&mut self, run: &'a Run) -> impl Iterator<Item = ReadingFacts> + use<'a> {
        (self.add_range(&run.range_ms).into_iter()).flat_map(|range_ms| run.list_facts(range_ms))
    }

    pub fn list_gaps(&self) -> Vec<Range<u64>> {
        self.covered_ms.gaps(&self.range_ms).collect()
    }
}

/// For each hour whose readings have been replaced, the least version of an entry that has the present ones.
/// A version is the time of storing, so an old copy of an entry counts as absent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EntryVersions(RangeMap<u64, u64>);

impl EntryVersions {
    pub fn raise_version(&mut self, hour: u64, version: u64) {
        self.0.insert(hour..hour + 1, version);
    }

    /// Returns the part that applies to the days which overlap `range_ms`.
    pub fn narrow(&self, range_ms: &Range<u64>) -> Self {
        let hours = range_ms.start / DAY_MS * 24..(range_ms.end / DAY_MS + 1) * 24;
        let overlapping = self.0.overlapping(&hours);
        Self(RangeMap::from_iter(
            overlapping.map(|(hours, version)| (hours.clone(), *version)),
        ))
    }

    fn accepts_hour(&self, hour: u64, version: u64) -> bool {
        self.0.get(&hour).is_none_or(|least| *least <= version)
    }

    /// The rollups of release 0.5 have version 0. Its rule verified no reading with an unknown clock.
    fn accepts_day(&self, day: u64, version: u64) -> bool {
        version > 0
            && (self.0.overlapping(day * 24..(day + 1) * 24)).all(|(_, least)| *least <= version)
    }
}

/// The closed ranges of one hour. A later one replaces what it overlaps.
#[derive(Serialize, Deserialize)]
enum Runs {
    Plain(Vec<Run>),
    /// The same, once the end of the hour is closed.
    Compressed(#[serde(with = "serde_bytes")] Vec<u8>),
}

#[derive(Serialize, Deserialize)]
struct Hour {
    runs: Runs,
    version: u64,
}

impl StoredValue for Hour {
    const KIND: u8 = 1;
}

impl Hour {
    /// Returns the runs of the entry of `hour`, or none if it is outdated.
    fn into_runs(self, hour: u64, versions: &EntryVersions) -> Vec<Run> {
        let mut runs = match self.runs {
            _ if !versions.accepts_hour(hour, self.version) => Vec::new(),
            Runs::Plain(runs) => runs,
            Runs::Compressed(bytes) => (decompress(&bytes, usize::MAX))
                .and_then(|bytes| postcard::from_bytes(&bytes).ok())
                .unwrap_or_default(),
        };
        runs.retain(|run| !run.is_provisional);
        runs
    }
}

/// What the verdicts behind a rollup rest on.
#[derive(Default, Serialize, Deserialize)]
struct Validity {
    latest_ms: u64,
    dependencies: RecordDependencies,
}

/// What the verdicts of all sensors of a cell depend on.
#[derive(Default)]
pub struct CellTerms {
    dependencies: RecordDependencies,
    captures: Captures,
}

impl CellTerms {
    pub fn new(registry: &Registry, cell: CellId) -> Self {
        Self {
            dependencies: RecordDependencies::from_cell(registry, cell),
            captures: Captures::from_cell(registry, cell),
        }
    }
}

/// Tells which rollups of one sensor hold.
struct RollupCheck<'a> {
    dependencies: RecordDependencies,
    captures: &'a Captures,
    compromise_ms: Option<u64>,
    versions: &'a EntryVersions,
}

impl RollupCheck<'_> {
    /// Returns the terms that affect the readings of `day`, if those were signed by `latest_ms`.
    fn restrict_dependencies(&self, day: u64, latest_ms: u64) -> RecordDependencies {
        let mut dependencies = self.dependencies.restrict(latest_ms);
        if let Some(digest) = self.captures.digest_range(day * DAY_MS, latest_ms) {
            dependencies.add_term(latest_ms, digest);
        }
        dependencies
    }

    fn is_valid(&self, day: u64, validity: &Validity, version: u64) -> bool {
        self.versions.accepts_day(day, version)
            && self.restrict_dependencies(day, validity.latest_ms) == validity.dependencies
    }

    /// Makes `channels`, which are rollups of `day`, hold under the present records. Returns false if only
    /// its readings can tell. A declaration from five years back therefore reads none but those of its first day.
    fn update_rollups<'s>(
        &self,
        (day, validity, version): (u64, &Validity, u64),
        channels: impl Iterator<Item = &'s mut Statistics>,
    ) -> bool {
        // A declaration can make default output show an uncertified reading.
        if self
            .compromise_ms
            .is_none_or(|time_ms| day * DAY_MS < time_ms)
            || validity.latest_ms == UNCERTIFIED_MS
        {
            return self.is_valid(day, validity, version);
        }
        for statistics in channels {
            let earlier = std::mem::take(statistics);
            statistics.missing_count = earlier.missing_count;
            statistics.verdict_counts[get_verdict_index(Verdict::AfterCompromise)] =
                earlier.verdict_counts.iter().sum();
        }
        self.versions.accepts_day(day, version)
    }
}

/// For each wholly closed hour of one day, the statistics of each channel's verified values.
#[derive(Default, Serialize, Deserialize)]
struct Day {
    validity: Validity,
    hours: BTreeMap<u8, Vec<Statistics>>,
    version: u64,
}

impl StoredValue for Day {
    const KIND: u8 = 2;
}

/// The statistics of a [`Day`] that has all of its hours.
#[derive(Serialize, Deserialize)]
struct DayTotal {
    validity: Validity,
    channels: Vec<Statistics>,
    version: u64,
}

impl StoredValue for DayTotal {
    const KIND: u8 = 3;
}

/// Deletes the hours and the hourly rollups that lie within `range_ms`.
pub fn delete_hours(database: &mut Database, sensor: SensorId, range_ms: &Range<u64>) {
    let list_whole = |length_ms| range_ms.start.div_ceil(length_ms)..range_ms.end / length_ms;
    database.delete_entries::<Hour>(sensor.0, list_whole(HOUR_MS));
    database.delete_entries::<Day>(sensor.0, list_whole(DAY_MS));
}

/// Passes the stored readings that `coverage` lacks to `visit`, hour by hour. After about `max_count`
/// it ends `coverage` with the present hour.
pub fn load_hours(
    database: &mut Database,
    sensor: SensorId,
    coverage: &mut Coverage,
    versions: &EntryVersions,
    max_count: usize,
    mut visit: impl FnMut(ReadingFacts),
) {
    let gaps_ms = coverage.list_gaps();
    let Some((first_ms, last_ms)) = gaps_ms.first().zip(gaps_ms.last()) else {
        return;
    };
    let (hours, mut count) = (first_ms.start / HOUR_MS..last_ms.end.div_ceil(HOUR_MS), 0);
    database.visit_entries(sensor.0, hours, |hour, entry: Hour| {
        for run in entry.into_runs(hour, versions).iter().rev() {
            count += coverage.add_run(run).map(&mut visit).count();
        }
        if count >= max_count {
            coverage.range_ms.end = (coverage.range_ms.end).min((hour + 1).saturating_mul(HOUR_MS));
        }
        count < max_count
    });
}

/// One sensor's entries under one registry.
pub struct History<'a> {
    database: &'a mut Database,
    sensor: SensorId,
    sample_period_ms: u64,
    check: RollupCheck<'a>,
    context: VerdictContext,
    /// That of the entries which are written.
    version: u64,
}

/// An hour, the latest time of a term that affects it, and the statistics of its channels.
type Rollup = (u64, u64, Vec<Statistics>);

impl<'a> History<'a> {
    pub fn open(
        database: &'a mut Database,
        registry: &Registry,
        terms: &'a CellTerms,
        sensor: SensorId,
        (versions, version): (&'a EntryVersions, u64),
    ) -> Self {
        Self {
            version: version.max(1),
            database,
            sensor,
            sample_period_ms: registry
                .get_sensor(sensor)
                .map_or(0, |definition| definition.sample_period_ms),
            check: RollupCheck {
                dependencies: terms.dependencies.extend_to_sensor(registry, sensor),
                captures: &terms.captures,
                compromise_ms: registry.get_compromise_time_ms(sensor),
                versions,
            },
            // Rollups have only verified readings, so an expiry changes none.
            context: VerdictContext::new(registry, sensor, 0),
        }
    }

    /// Stores `runs`, each of which lies in one hour. `previous` are the versions without them.
    pub fn store_runs(&mut self, runs: Vec<Run>, previous: &EntryVersions) {
        let (mut hours, mut rollups) = (BTreeMap::<u64, Vec<Run>>::new(), Vec::new());
        for run in runs {
            let hour = run.range_ms.start / HOUR_MS;
            let load_runs = || {
                (self.database.get_entry(self.sensor.0, hour))
                    .map_or(Vec::new(), |entry: Hour| entry.into_runs(hour, previous))
            };
            let stored = hours.entry(hour).or_insert_with(load_runs);
            stored.retain(|old| intersect_ranges(&old.range_ms, &run.range_ms) != old.range_ms);
            match stored.last_mut() {
                Some(last) if last.range_ms.end == run.range_ms.start => {
                    last.extend_to(
                        run.range_ms.end,
                        &Vec::from_iter(run.list_facts(0..u64::MAX)),
                    );
                }
                _ => stored.push(run),
            }
        }
        for (hour, runs) in hours {
            rollups.extend(self.compute_rollup(hour, &runs));
            let is_large =
                runs.iter().map(Run::get_size_bytes).sum::<usize>() >= MIN_COMPRESSED_BYTES;
            let is_ended = runs
                .iter()
                .any(|run| run.range_ms.end.is_multiple_of(HOUR_MS));
            let bytes = (is_large && is_ended)
                .then(|| compress(&postcard::to_stdvec(&runs).ok()?))
                .flatten();
            let entry = Hour {
                runs: bytes.map_or(Runs::Plain(runs), Runs::Compressed),
                version: self.version,
            };
            self.database.put_entry(self.sensor.0, hour, &entry);
        }
        for rollups in rollups.chunk_by(|first, second| first.0 / 24 == second.0 / 24) {
            let day = rollups[0].0 / 24;
            match self.database.get_entry::<Day>(self.sensor.0, day) {
                Some(entry) if !self.check.is_valid(day, &entry.validity, entry.version) => {
                    self.rebuild_day(day)
                }
                entry => self.store_day(day, entry.unwrap_or_default(), rollups.to_vec()),
            }
        }
    }

    /// Returns `None` unless `runs` cover `hour` and only a new record can change a verdict in it.
    fn compute_rollup(&self, hour: u64, runs: &[Run]) -> Option<Rollup> {
        let mut coverage = Coverage::new(hour * HOUR_MS..(hour + 1).saturating_mul(HOUR_MS));
        let parts = Vec::from_iter(runs.iter().rev().map(|run| coverage.add_run(run)));
        if !coverage.list_gaps().is_empty() {
            return None;
        }
        let (mut readings, mut latest_ms) = (Vec::new(), 0);
        for facts in parts.into_iter().flatten() {
            latest_ms = get_latest_time_ms(&facts).max(latest_ms);
            readings.push(self.context.evaluate(&facts));
        }
        readings.sort_by_key(|reading| (reading.timestamp_ms, reading.index));
        let statistics =
            Statistics::compute(&readings, VerdictSet::VERIFIED, self.sample_period_ms);
        (!readings.iter().any(needs_reopening)).then_some((hour, latest_ms, statistics))
    }

    fn store_day(&mut self, day: u64, mut entry: Day, rollups: Vec<Rollup>) {
        for (hour, latest_ms, statistics) in rollups {
            entry.validity.latest_ms = entry.validity.latest_ms.max(latest_ms);
            entry.hours.insert((hour % 24) as u8, statistics);
        }
        entry.validity.dependencies = self
            .check
            .restrict_dependencies(day, entry.validity.latest_ms);
        entry.version = self.version;
        self.database.put_entry(self.sensor.0, day, &entry);
        if entry.hours.len() == 24 {
            let mut total = DayTotal {
                validity: entry.validity,
                channels: Vec::new(),
                version: self.version,
            };
            for later in entry.hours.values() {
                Statistics::append_channels(&mut total.channels, later, self.sample_period_ms);
            }
            self.database.put_entry(self.sensor.0, day, &total);
        }
    }

    /// Computes the rollups of `day` again from its stored facts.
    fn rebuild_day(&mut self, day: u64) {
        let mut hours = Vec::new();
        self.database.visit_entries(
            self.sensor.0,
            day * 24..(day + 1) * 24,
            |hour, entry: Hour| {
                hours.push((hour, entry.into_runs(hour, self.check.versions)));
                true
            },
        );
        let rollups = hours
            .iter()
            .filter_map(|(hour, runs)| self.compute_rollup(*hour, runs))
            .collect();
        self.store_day(day, Day::default(), rollups);
    }

    /// Passes the start and the statistics of each rollup within `range_ms` to `visit`, ascending.
    /// `length_ms` is one of [`ROLLUP_LENGTHS_MS`]. Hourly rollups of other dependencies are rebuilt first.
    pub fn visit_rollups(
        &mut self,
        range_ms: &Range<u64>,
        length_ms: u64,
        mut visit: impl FnMut(u64, Vec<Statistics>),
    ) {
        let indices = range_ms.start.div_ceil(length_ms)..range_ms.end / length_ms;
        if indices.is_empty() {
            return;
        } else if length_ms == DAY_MS {
            return self.database.visit_entries(
                self.sensor.0,
                indices,
                |day, mut entry: DayTotal| {
                    let key = (day, &entry.validity, entry.version);
                    if self.check.update_rollups(key, entry.channels.iter_mut()) {
                        visit(day * DAY_MS, entry.channels);
                    }
                    true
                },
            );
        }
        let (mut days, mut rebuilt_day) = (indices.start / 24..indices.end.div_ceil(24), None);
        loop {
            let mut invalid_day = None;
            self.database
                .visit_entries(self.sensor.0, days.clone(), |day, mut entry: Day| {
                    let key = (day, &entry.validity, entry.version);
                    if !self
                        .check
                        .update_rollups(key, entry.hours.values_mut().flatten())
                    {
                        invalid_day = Some(day).filter(|day| Some(*day) != rebuilt_day);
                        return invalid_day.is_none();
                    }
                    for (hour, statistics) in entry.hours {
                        let index = day * 24 + u64::from(hour);
                        if indices.contains(&index) {
                            visit(index * HOUR_MS, statistics);
                        }
                    }
                    true
                });
            let Some(day) = invalid_day else {
                return;
            };
            self.rebuild_day(day);
            (days.start, rebuilt_day) = (day, Some(day));
        }
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::test_support::{CELL, SENSOR, START_MS, TestCell};

    use super::*;
    use crate::series::Series;
    use crate::series::tests::create_facts;

    #[test]
    fn rollups_cover_whole_hours_and_days_and_follow_a_declaration() {
        let (directory, mut cell) = (tempfile::tempdir().unwrap(), TestCell::new(1));
        let database = &mut Database::open(directory.path().join("cell.sqlite"), b"key").unwrap();
        let start_ms = START_MS.next_multiple_of(DAY_MS);
        let facts = Vec::from_iter(
            (0..60).map(|index| create_facts(index, start_ms + u64::from(index) * HOUR_MS / 2, 2)),
        );
        let versions = &EntryVersions::default();
        let count_values = |database: &mut Database, registry: &Registry, length_ms| {
            let mut counts = Vec::new();
            History::open(
                database,
                registry,
                &CellTerms::new(registry, CELL),
                SENSOR,
                (versions, 0),
            )
            .visit_rollups(&(0..u64::MAX), length_ms, |_, channels| {
                counts.push(channels[0].count)
            });
            counts
        };
        for (half_hours, hour_count, day_counts) in [(0..47, 23, &[][..]), (47..60, 30, &[48])] {
            let create_run = |index: u64| {
                Run::new(
                    start_ms + index * HOUR_MS / 2..start_ms + (index + 1) * HOUR_MS / 2,
                    &facts,
                )
            };
            History::open(
                database,
                &cell.registry,
                &CellTerms::default(),
                SENSOR,
                (versions, 0),
            )
            .store_runs(half_hours.map(create_run).collect(), versions);
            assert_eq!(
                count_values(database, &cell.registry, HOUR_MS),
                vec![2; hour_count]
            );
            assert_eq!(count_values(database, &cell.registry, DAY_MS), day_counts);
        }
        cell.declare_sensor(start_ms + HOUR_MS + 60_000);
        assert_eq!(count_values(database, &cell.registry, DAY_MS), [0u64; 0]);
        assert_eq!(
            count_values(database, &cell.registry, HOUR_MS)[..3],
            [2, 1, 0]
        );
        assert_eq!(count_values(database, &cell.registry, DAY_MS), [3]);
        // A wholly tainted day needs no reading.
        cell.declare_sensor(start_ms);
        let (terms, mut totals) = (CellTerms::default(), Vec::new());
        History::open(database, &cell.registry, &terms, SENSOR, (versions, 0)).visit_rollups(
            &(0..u64::MAX),
            DAY_MS,
            |_, channels| totals.push(channels),
        );
        let context = VerdictContext::new(&cell.registry, SENSOR, 0);
        let readings = Vec::from_iter(facts[..48].iter().map(|facts| context.evaluate(facts)));
        assert_eq!(
            totals,
            [Statistics::compute(&readings, VerdictSet::VERIFIED, 0)]
        );
    }

    #[test]
    fn an_old_entry_of_a_replaced_hour_is_absent_and_so_is_its_rollup() {
        let (directory, cell) = (tempfile::tempdir().unwrap(), TestCell::new(1));
        let database = &mut Database::open(directory.path().join("cell.sqlite"), b"key").unwrap();
        let start_ms = START_MS.next_multiple_of(HOUR_MS);
        let (hour, hour_ms) = (start_ms / HOUR_MS, start_ms..start_ms + HOUR_MS);
        let context = VerdictContext::new(&cell.registry, SENSOR, 0);
        let mut series = Series::new(RecordDependencies::default(), 0);
        let facts = [0, 1].map(|index| create_facts(index, start_ms + u64::from(index), 2));
        let mut store_readings = |database: &mut Database, count: usize| {
            let readings = Vec::from_iter(&facts[..count]);
            series.apply_update((START_MS, &context), (&hour_ms, None), &readings, &[]);
            let (runs, previous) = series.take_unstored_runs(count as u64);
            let versions = (&series.entry_versions, series.version);
            History::open(
                database,
                &cell.registry,
                &CellTerms::default(),
                SENSOR,
                versions,
            )
            .store_runs(runs, &previous);
            series.entry_versions.clone()
        };
        let count_readings = |database: &mut Database, versions: &EntryVersions| {
            let (mut coverage, mut count) = (Coverage::new(hour_ms.clone()), 0);
            load_hours(
                database,
                SENSOR,
                &mut coverage,
                versions,
                usize::MAX,
                |_| count += 1,
            );
            let mut rollups = Vec::new();
            History::open(
                database,
                &cell.registry,
                &CellTerms::default(),
                SENSOR,
                (versions, 2),
            )
            .visit_rollups(&hour_ms, HOUR_MS, |_, channels| {
                rollups.push(channels[0].count)
            });
            (count, coverage.list_gaps().len(), rollups)
        };
        store_readings(database, 1);
        let old_hour = database.get_entry::<Hour>(SENSOR.0, hour).unwrap();
        let old_day = database.get_entry::<Day>(SENSOR.0, hour / 24).unwrap();
        let versions = store_readings(database, 2);
        assert_eq!(count_readings(database, &versions), (2, 0, vec![2]));
        database.put_entry(SENSOR.0, hour / 24, &old_day);
        assert_eq!(count_readings(database, &versions), (2, 0, vec![2]));
        database.put_entry(SENSOR.0, hour / 24, &old_day);
        database.put_entry(SENSOR.0, hour, &old_hour);
        assert_eq!(count_readings(database, &versions), (0, 1, vec![]));
    }

    impl StoredValue for Runs {
        const KIND: u8 = Hour::KIND;
    }

    #[test]
    fn an_hour_of_version_3_is_read_without_its_provisional_runs() {
        let directory = tempfile::tempdir().unwrap();
        let database = &mut Database::open(directory.path().join("cell.sqlite"), b"key").unwrap();
        let facts = [0, 1].map(|index| create_facts(index, index.into(), 2));
        let mut runs = vec![Run::new(0..1, &facts), Run::new(1..2, &facts)];
        runs[1].is_provisional = true;
        database.put_entry(SENSOR.0, 0, &Runs::Plain(runs));
        let (mut coverage, mut loaded) = (Coverage::new(0..2), Vec::new());
        let versions = &EntryVersions::default();
        load_hours(database, SENSOR, &mut coverage, versions, 9, |facts| {
            loaded.push(facts)
        });
        assert_eq!((&loaded[..], coverage.list_gaps().len()), (&facts[..1], 1));
    }
}

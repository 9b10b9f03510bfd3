//! Reads from the replica, and from the stations whatever it lacks.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pastnet_client::{ClientError, Page, PageStream, Query, Series as PageSeries};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, Registry, Verdict};
use pastnet_follow::{Position, Span};
use pastnet_protocol::SensorId;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::basis::{Basis, CellBasis};
use super::history::{Coverage, History};
use super::series::{OpenSpan, Series};
use super::{Cell, Proof, Replica};
use crate::attestation::Attestation;
use crate::error::ApiResult;
use crate::statistics::Statistics;

const DEFAULT_PAGE_READINGS: usize = 50_000;
/// Bounds the time that a page of empty ranges takes.
const MAX_PAGE_SERIES: usize = 4096;
/// A read waits this often, for this long, for polls to renew expired views, before it asks the stations.
const MAX_RENEWAL_WAITS: u32 = 80;
const RENEWAL_WAIT: Duration = Duration::from_millis(100);

/// Which readings a caller needs. A captured station or a thief can add readings without a
/// certificate to a closed span, and the replica does not learn of those.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detail {
    /// Refuted readings may be missing.
    Values,
    /// The rows of default output, which shows a declared sensor's refuted readings.
    DefaultRows,
    AllRows,
}

impl Detail {
    fn needs_stations(self, registry: &Registry, sensor: SensorId) -> bool {
        self == Self::AllRows
            || self == Self::DefaultRows && registry.get_compromise_time_ms(sensor).is_some()
    }
}

/// The pages of some ranges, in their order. Each page has a proof that is fresh when it is returned.
pub struct PageReader {
    replica: Arc<Replica>,
    ranges: VecDeque<SensorRange>,
    detail: Detail,
    page_readings: usize,
    /// The read from the stations that precedes `ranges`.
    remote: Option<PageStream>,
    renewal_wait_count: u32,
    /// The cell that was last found to have no quorum, which is not awaited again.
    failed_cell: Option<pastnet_protocol::CellId>,
}

impl Replica {
    /// Reads `ranges` in their order. It is fastest if they ascend by sensor.
    pub fn read_ranges(
        self: &Arc<Self>,
        ranges: impl IntoIterator<Item = SensorRange>,
        detail: Detail,
    ) -> PageReader {
        PageReader {
            replica: self.clone(),
            ranges: ranges
                .into_iter()
                .filter(|range| range.from_ms < range.to_ms)
                .collect(),
            detail,
            page_readings: DEFAULT_PAGE_READINGS,
            remote: None,
            renewal_wait_count: 0,
            failed_cell: None,
        }
    }

    /// Reads one time range of `sensors`, which ascend.
    pub fn read_sensors(
        self: &Arc<Self>,
        sensors: &[SensorId],
        range_ms: &Range<u64>,
        detail: Detail,
    ) -> PageReader {
        let (from_ms, to_ms) = (range_ms.start, range_ms.end);
        self.read_ranges(
            sensors.iter().map(|&sensor| SensorRange {
                sensor,
                from_ms,
                to_ms,
            }),
            detail,
        )
    }
}

impl PageReader {
    /// Ends a page of the replica after about `reading_count` readings.
    pub fn with_page_size(self, reading_count: usize) -> Self {
        Self {
            page_readings: reading_count.max(1),
            ..self
        }
    }

    /// Returns the next page, and adds it to `attestation`. Without a quorum, its readings are pending.
    pub async fn read_page(&mut self, attestation: &mut Attestation) -> ApiResult<Option<Page>> {
        loop {
            if let Some(remote) = &mut self.remote {
                match remote.next().await {
                    Some(Ok(page)) => {
                        attestation.add_page(&page);
                        return Ok(Some(page));
                    }
                    Some(Err(ClientError::NoQuorum { cell, .. })) => {
                        attestation.add_time(cell, None)
                    }
                    Some(Err(error)) => return Err(error.into()),
                    None => self.remote = None,
                }
                continue;
            }
            let Some(first) = self.ranges.front() else {
                return Ok(None);
            };
            let cell = self.replica.get_cell(first.sensor.cell())?;
            let proof = if self.failed_cell == Some(cell.id) {
                None
            } else {
                cell.wait_for_proof().await
            };
            self.failed_cell = proof.is_none().then_some(cell.id);
            let page = block_in_place(|| self.read_local_page(&cell, proof));
            if !page.series.is_empty() {
                attestation.add_page(&page);
                return Ok(Some(page));
            } else if self.remote.is_none() {
                self.renewal_wait_count += 1;
                sleep(RENEWAL_WAIT).await;
            }
        }
    }

    /// Reads the leading ranges of `cell` that the replica covers, and starts a remote read of what follows.
    fn read_local_page(&mut self, cell: &Cell, proof: Option<Proof>) -> Page {
        let snapshot = Snapshot::new(cell, proof.is_some());
        let (mut series, mut reading_count) = (Vec::new(), 0);
        while reading_count < self.page_readings
            && series.len() < MAX_PAGE_SERIES
            && self.remote.is_none()
            && let Some(range) = self
                .ranges
                .pop_front_if(|range| range.sensor.cell() == cell.id)
        {
            let (sensor, is_remote) = (
                range.sensor,
                proof.is_some() && self.detail.needs_stations(&snapshot.registry, range.sensor),
            );
            let (mut coverage, mut until_ms) = match is_remote {
                true => (Coverage::default(), range.to_ms),
                false => snapshot.load_range(range, self.page_readings - reading_count),
            };
            let limit = Position::convert_time_range(range.from_ms..until_ms);
            let gaps: Vec<Span> = coverage
                .spans
                .gaps(&limit)
                .filter(|_| proof.is_some())
                .collect();
            if !gaps.is_empty()
                && self.renewal_wait_count < MAX_RENEWAL_WAITS
                && !is_remote
                && snapshot.awaits_renewal(sensor, &gaps)
            {
                self.ranges.push_front(range);
                break;
            }
            let mut resume_ms = until_ms;
            if let Some((first, last)) = gaps.first().zip(gaps.last()) {
                if !is_remote {
                    snapshot.report_gaps(sensor, &gaps);
                }
                let missing = Position::cover_span(sensor, &(first.start..last.end));
                until_ms = missing.from_ms;
                resume_ms = self.start_remote_read(&snapshot, missing, range.to_ms);
            }
            if resume_ms < range.to_ms {
                self.ranges.push_front(SensorRange {
                    from_ms: resume_ms,
                    ..range
                });
            }
            coverage
                .readings
                .retain(|reading| reading.timestamp_ms < until_ms);
            coverage.sort_readings();
            if proof.is_none() {
                coverage
                    .readings
                    .iter_mut()
                    .for_each(|reading| reading.verdict = Verdict::NoQuorum);
            }
            reading_count += coverage.readings.len();
            series.extend((range.from_ms < until_ms).then_some(PageSeries {
                sensor,
                from_ms: range.from_ms,
                to_ms: until_ms,
                readings: coverage.readings,
            }));
        }
        Page {
            cell: cell.id,
            registry: snapshot.registry,
            has_quorum: proof.is_some(),
            as_of_ms: proof.map_or(0, |proof| proof.as_of_ms),
            series,
            evidence: None,
        }
    }

    /// Starts to read `missing`, which is part of a range that ends at `to_ms`, from the stations.
    /// Following sensors that also need them join the read. Returns where it ends for the first sensor.
    fn start_remote_read(
        &mut self,
        snapshot: &Snapshot<'_>,
        missing: SensorRange,
        to_ms: u64,
    ) -> u64 {
        let (mut ranges, mut last_sensor) = (BTreeMap::new(), missing.sensor);
        while let Some(range) = self.ranges.pop_front_if(|range| {
            range.sensor > last_sensor
                && range.sensor.cell() == snapshot.cell.id
                && (self.detail.needs_stations(&snapshot.registry, range.sensor)
                    || snapshot.is_incomplete(*range))
        }) {
            last_sensor = range.sensor;
            ranges.insert(range.sensor, range.from_ms..range.to_ms);
        }
        let end_ms = if ranges.is_empty() {
            missing.to_ms
        } else {
            to_ms
        };
        ranges.insert(missing.sensor, missing.from_ms..end_ms);
        self.remote = Some(snapshot.cell.client.read(Query::from_ranges(ranges)));
        end_ms
    }
}

/// One cell under the registry as it was after a proof.
pub struct Snapshot<'a> {
    cell: &'a Cell,
    pub registry: Arc<Registry>,
    cell_basis: CellBasis,
    /// Without a quorum, expired views are used too, and the caller shows them as pending.
    has_quorum: bool,
}

impl<'a> Snapshot<'a> {
    fn new(cell: &'a Cell, has_quorum: bool) -> Self {
        let registry = cell.client.get_registry();
        let cell_basis = CellBasis::new(&registry, cell.id);
        Self {
            cell,
            registry,
            cell_basis,
            has_quorum,
        }
    }

    fn get_basis(&self, sensor: SensorId) -> Basis {
        Basis::new(&self.registry, self.cell_basis, sensor)
    }

    /// Applies `visit` to the series of `sensor`, unless it rests on other records than this snapshot.
    fn visit_series<T>(&self, sensor: SensorId, visit: impl FnOnce(&mut Series) -> T) -> Option<T> {
        let (basis, mut state) = (self.get_basis(sensor), self.cell.lock_state());
        state
            .series
            .get_mut(&sensor)
            .filter(|series| series.basis == basis)
            .map(visit)
    }

    /// Returns what the replica has of `range`, up to the returned time.
    fn load_range(&self, range: SensorRange, max_count: usize) -> (Coverage, u64) {
        let (sensor, limit) = (
            range.sensor,
            Position::convert_time_range(range.from_ms..range.to_ms),
        );
        let mut recent = Coverage::default();
        self.visit_series(sensor, |series| {
            recent.add_readings(
                &limit,
                series.unstored.spans.iter(),
                series.unstored.readings.iter().cloned(),
            );
            recent.add_readings(&limit, series.empty_spans.overlapping(&limit), []);
            for open in &series.open_spans {
                let view = if self.has_quorum {
                    open.get_fresh_view()
                } else {
                    open.view.as_ref()
                };
                if let Some(view) = view {
                    recent.add_readings(&limit, [&open.span], view.readings.iter().cloned());
                }
            }
        });
        if recent.spans.gaps(&limit).next().is_none() {
            return (recent, range.to_ms);
        }
        // What has been closed since then is in the history, and has the later verdicts.
        let (mut coverage, basis) = (Coverage::default(), &self.get_basis(sensor));
        let database = &mut self.cell.lock_storage().database;
        let until_ms = History {
            database,
            sensor,
            basis,
        }
        .load_readings(&limit, &mut coverage, max_count);
        coverage.add_readings(&limit, recent.spans.iter(), recent.readings);
        (coverage, until_ms)
    }

    /// Returns whether `range` is known to have a part that only the stations can supply.
    fn is_incomplete(&self, range: SensorRange) -> bool {
        let (range_ms, limit) = (
            range.from_ms..range.to_ms,
            Position::convert_time_range(range.from_ms..range.to_ms),
        );
        let is_incomplete = |series: &mut Series| {
            let mut unattested = series
                .open_spans
                .iter()
                .filter(|open| open.get_fresh_view().is_none());
            series.stale_ranges_ms.overlaps(&range_ms)
                || unattested.any(|open| super::testimony_pool::is_overlapping(&open.span, &limit))
        };
        self.visit_series(range.sensor, is_incomplete)
            .unwrap_or(true)
    }

    /// Returns whether all `gaps` are in spans that the polls follow, and whose views have only expired.
    fn awaits_renewal(&self, sensor: SensorId, gaps: &[Span]) -> bool {
        let is_followed = |open: &&OpenSpan| open.view.is_some() && !open.is_unfollowed;
        let awaits_renewal = |series: &mut Series| {
            let followed = series.open_spans.iter().filter(is_followed);
            gaps.iter().all(|gap| {
                (followed.clone())
                    .any(|open| open.span.start <= gap.start && gap.end <= open.span.end)
            })
        };
        self.visit_series(sensor, awaits_renewal) == Some(true)
    }

    /// Has those parts of `gaps` read again that are closed, and so should have been in the history.
    fn report_gaps(&self, sensor: SensorId, gaps: &[Span]) {
        self.visit_series(sensor, |series| {
            gaps.iter().for_each(|gap| series.report_missing_span(gap))
        });
    }

    /// Returns the latest verified reading of `sensor` that has values, or `None` if the caller must search.
    pub fn get_latest(&self, sensor: SensorId) -> Option<Option<Reading>> {
        if self.has_quorum {
            return self
                .visit_series(sensor, |series| series.get_latest())
                .flatten();
        }
        let last_seen = self
            .visit_series(sensor, |series| series.get_last_seen())
            .flatten();
        Some(last_seen.map(|reading| Reading {
            verdict: Verdict::NoQuorum,
            ..reading
        }))
    }

    /// Keeps the result of a search that began after this snapshot.
    pub fn set_latest(&self, sensor: SensorId, reading: Option<&Reading>) {
        self.visit_series(sensor, |series| series.set_latest(reading));
    }

    /// Calls [`History::visit_rollups`] if the cell has a quorum.
    pub fn visit_rollups(
        &self,
        sensor: SensorId,
        range_ms: &Range<u64>,
        length_ms: u64,
        visit: impl FnMut(u64, Vec<Statistics>),
    ) {
        if self.has_quorum {
            let (basis, database) = (
                &self.get_basis(sensor),
                &mut self.cell.lock_storage().database,
            );
            History {
                database,
                sensor,
                basis,
            }
            .visit_rollups(range_ms, length_ms, visit);
        }
    }
}

impl Cell {
    /// Waits for a proof, adds it to `attestation`, and returns the cell as it then is.
    pub async fn take_snapshot(&self, attestation: &mut Attestation) -> Snapshot<'_> {
        let proof = self.wait_for_proof().await;
        attestation.add_time(self.id, proof.map(|proof| proof.as_of_ms));
        Snapshot::new(self, proof.is_some())
    }
}

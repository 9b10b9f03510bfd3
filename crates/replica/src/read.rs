//! Reads pages from the replica, and from the stations whatever it lacks.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pastnet_client::{ClientError, Page, PageStream, Query, Series};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, Registry};
use pastnet_protocol::SensorId;
use tokio::task::block_in_place;
use tokio::time::{Instant, timeout_at};

use crate::error::ReplicaResult;
use crate::quorum_status::QuorumStatus;
use crate::snapshot::Snapshot;
use crate::{Replica, create_range};

const PAGE_READINGS: usize = 50_000;
/// Bounds the time that a page of empty ranges takes.
const MAX_PAGE_SERIES: usize = 4096;
/// A range joins a read from the stations if the replica has at most this much of its start.
const MAX_REPEATED_MS: u64 = 600_000;
/// The total time for which a read waits for the follower to renew a range.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(2);
/// The stations are first asked for at most this much of a range, and then for twice as much each time. The
/// replica mostly lacks a long range only for seconds, as after a record, and the stations would need hours.
const FIRST_REMOTE_SPAN_MS: u64 = 2 * 86_400_000;

/// Which readings a caller needs. The replica reads the refuted readings of an undeclared sensor at a
/// limited rate, so it can lack those of a flood.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowDetail {
    /// Refuted readings may be missing.
    Values,
    /// The rows of default output, which shows the refuted readings of a clone.
    DefaultRows,
    AllRows,
}

impl RowDetail {
    pub(crate) fn needs_stations(self, registry: &Registry, sensor: SensorId) -> bool {
        self == Self::AllRows
            || self == Self::DefaultRows && registry.find_cell_declaration(sensor).is_some()
    }
}

/// The pages of some ranges, in their order. Each page has a proof that is fresh when it is returned.
pub struct PageReader {
    replica: Arc<Replica>,
    ranges: VecDeque<SensorRange>,
    detail: RowDetail,
    /// The read from the stations that precedes `ranges`.
    remote: Option<PageStream>,
    /// What is left of [`RENEWAL_TIMEOUT`].
    renewal_timeout: Duration,
    /// See [`FIRST_REMOTE_SPAN_MS`].
    remote_span_ms: u64,
    /// Whether the stations are asked only for uncertified readings.
    is_uncertified_only: bool,
}

impl Replica {
    /// Reads `ranges` in their order. It is fastest if they ascend by sensor.
    pub fn read_ranges(
        self: &Arc<Self>,
        ranges: impl IntoIterator<Item = SensorRange>,
        detail: RowDetail,
    ) -> PageReader {
        PageReader {
            replica: self.clone(),
            ranges: (ranges
                .into_iter()
                .filter(|range| range.from_ms < range.to_ms))
            .collect(),
            detail,
            remote: None,
            renewal_timeout: RENEWAL_TIMEOUT,
            remote_span_ms: FIRST_REMOTE_SPAN_MS,
            is_uncertified_only: false,
        }
    }

    /// Returns the readings of `ranges`, which are of one sensor, that have no certificate.
    pub(crate) async fn collect_uncertified(
        self: &Arc<Self>,
        ranges: &[SensorRange],
        detail: RowDetail,
        quorum_status: &mut QuorumStatus,
    ) -> ReplicaResult<Vec<Reading>> {
        let (mut parts, mut readings) = (Vec::new(), Vec::new());
        for &range in ranges {
            let cell = self.get_cell(range.sensor.cell())?;
            let snapshot = cell.take_snapshot(quorum_status).await;
            let parts_ms = match detail.needs_stations(&snapshot.registry, range.sensor) {
                true => Vec::from_iter(Some(range.from_ms..range.to_ms)),
                false => snapshot.list_irregular_parts(range),
            };
            parts.extend(
                parts_ms
                    .iter()
                    .map(|part_ms| create_range(range.sensor, part_ms)),
            );
        }
        let mut pages = PageReader {
            is_uncertified_only: true,
            ..self.read_ranges(parts, detail)
        };
        while let Some(page) = pages.read_page(quorum_status).await? {
            let all = page.series.into_iter().flat_map(|series| series.readings);
            readings.extend(all.filter(|reading| !reading.is_certified()));
        }
        Ok(readings)
    }

    /// Reads one time range of `sensors`, which ascend.
    pub fn read_sensors(
        self: &Arc<Self>,
        sensors: &[SensorId],
        range_ms: &Range<u64>,
        detail: RowDetail,
    ) -> PageReader {
        self.read_ranges(
            sensors.iter().map(|sensor| create_range(*sensor, range_ms)),
            detail,
        )
    }
}

impl PageReader {
    /// Returns the next page, and adds it to `quorum_status`. Without a quorum, its readings are pending.
    pub async fn read_page(
        &mut self,
        quorum_status: &mut QuorumStatus,
    ) -> ReplicaResult<Option<Page>> {
        loop {
            if let Some(remote) = &mut self.remote {
                match remote.next().await {
                    Some(Ok(page)) => {
                        let count = page
                            .series
                            .iter()
                            .map(|series| series.readings.len() as u64);
                        self.replica
                            .get_cell(page.cell)?
                            .lock_state()
                            .received_count += count.sum::<u64>();
                        quorum_status.add_page(&page);
                        return Ok(Some(page));
                    }
                    Some(Err(ClientError::NoQuorum { cell, .. })) => {
                        quorum_status.add_time(cell, None)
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
            let (proof, mut status) = (cell.wait_for_proof().await, cell.status.subscribe());
            let page = block_in_place(|| {
                self.read_local_page(&Snapshot {
                    min_as_of_ms: quorum_status.get_min_as_of_ms(cell.id),
                    ..cell.create_snapshot(proof)
                })
            });
            if !page.series.is_empty() {
                quorum_status.add_page(&page);
                return Ok(Some(page));
            } else if self.remote.is_none() {
                let deadline = Instant::now() + self.renewal_timeout;
                drop(timeout_at(deadline, status.changed()).await);
                self.renewal_timeout = deadline.saturating_duration_since(Instant::now());
            }
        }
    }

    /// Reads the leading ranges that `snapshot` covers, and starts a remote read of what follows.
    fn read_local_page(&mut self, snapshot: &Snapshot<'_>) -> Page {
        let (cell, has_quorum) = (snapshot.cell.id, snapshot.proof.is_some());
        let (mut series, mut reading_count) = (Vec::new(), 0);
        let mut as_of_ms = snapshot.proof.map_or(0, |proof| proof.as_of_ms);
        while reading_count < PAGE_READINGS
            && series.len() < MAX_PAGE_SERIES
            && self.remote.is_none()
            && let Some(range) = self
                .ranges
                .pop_front_if(|range| range.sensor.cell() == cell)
        {
            if has_quorum && self.detail.needs_stations(&snapshot.registry, range.sensor) {
                self.start_remote_read(snapshot, range, range.to_ms);
                break;
            }
            let mut loaded = snapshot.load_range(range, PAGE_READINGS - reading_count);
            let awaits_renewal = loaded.has_reopened_part || !loaded.expired_ms.is_empty();
            if has_quorum
                && awaits_renewal
                && loaded.unknown_ms.is_empty()
                && !self.renewal_timeout.is_zero()
            {
                self.ranges.push_front(range);
                break;
            }
            let missing_ms = (loaded.unknown_ms.union(&loaded.expired_ms))
                .filter(|missing_ms| has_quorum && missing_ms.start < loaded.until_ms)
                .reduce(|first, later| first.start..later.end);
            let mut resume_ms = loaded.until_ms;
            if let Some(missing_ms) = missing_ms {
                loaded.until_ms = missing_ms.start;
                (loaded.readings).retain(|reading| reading.timestamp_ms < missing_ms.start);
                let missing = create_range(range.sensor, &missing_ms);
                resume_ms = (self.start_partial_read(snapshot, missing))
                    .unwrap_or_else(|| self.start_remote_read(snapshot, missing, range.to_ms));
            }
            if resume_ms < range.to_ms {
                (self.ranges).push_front(create_range(range.sensor, &(resume_ms..range.to_ms)));
            }
            reading_count += loaded.readings.len();
            as_of_ms = as_of_ms.min(loaded.as_of_ms);
            series.extend((range.from_ms < loaded.until_ms).then_some(Series {
                sensor: range.sensor,
                from_ms: range.from_ms,
                to_ms: loaded.until_ms,
                readings: loaded.readings,
            }));
        }
        Page {
            cell,
            registry: snapshot.registry.clone(),
            has_quorum,
            as_of_ms,
            is_as_of_lagging: false,
            series,
            evidence: None,
        }
    }

    /// Starts to read the first `remote_span_ms` of `missing` from the stations, if it is longer. Returns where that ends.
    fn start_partial_read(&mut self, snapshot: &Snapshot<'_>, missing: SensorRange) -> Option<u64> {
        let installed_at_ms = snapshot
            .registry
            .get_sensor(missing.sensor)?
            .installed_at_ms;
        let to_ms = (missing.from_ms.max(installed_at_ms)).saturating_add(self.remote_span_ms);
        if to_ms >= missing.to_ms.min(snapshot.proof?.as_of_ms) {
            return None;
        }
        self.remote_span_ms = self.remote_span_ms.saturating_mul(2);
        self.remote = Some(snapshot.cell.client.read(Query {
            is_uncertified_only: self.is_uncertified_only,
            ..Query::new(vec![missing.sensor], missing.from_ms, to_ms)
        }));
        Some(to_ms)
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
        let state = snapshot.cell.lock_state();
        let is_awaited = |range: &SensorRange| {
            let awaited_ms = (state.series.get(range.sensor).into_iter())
                .flat_map(|series| series.list_awaited_ranges());
            let lagging = state.lagging.get(&range.sensor).into_iter().flatten();
            let expired = lagging
                .filter(|(_, proof)| proof.is_none_or(|proof| !snapshot.accepts_proof(&proof)));
            // The stations should not send again what the replica has of a long range.
            awaited_ms
                .chain(expired.map(|(range_ms, _)| range_ms))
                .any(|missing_ms| {
                    missing_ms.start <= range.from_ms.saturating_add(MAX_REPEATED_MS)
                        && range.from_ms < missing_ms.end
                        && missing_ms.start < range.to_ms
                })
        };
        while let Some(range) = self.ranges.pop_front_if(|range| {
            range.sensor > last_sensor
                && range.sensor.cell() == snapshot.cell.id
                && (self.detail.needs_stations(&snapshot.registry, range.sensor)
                    || is_awaited(range))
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
        self.remote = Some(snapshot.cell.client.read(Query {
            is_uncertified_only: self.is_uncertified_only,
            ..Query::from_ranges(ranges)
        }));
        end_ms
    }
}

#[cfg(test)]
pub mod tests {
    use std::path::Path;
    use std::sync::Mutex;

    use pastnet_client::{Client, ReaderOptions};
    use pastnet_evidence::VerdictContext;
    use pastnet_evidence::test_support::{CELL, SENSOR, START_MS, TestCell};
    use pastnet_transport::{RequestClient, TransportKey};

    use super::*;
    use crate::database::Database;
    use crate::{Cell, Proof};

    const HEADER_MS: u64 = START_MS + 10_000;

    pub fn create_proof(as_of_ms: u64) -> Proof {
        Proof {
            requested_at: Instant::now(),
            expires_at: Instant::now() + Duration::from_secs(86_400),
            as_of_ms,
        }
    }

    /// Returns a cell whose reads from the stations fail before they send a request.
    pub fn create_cell(directory: &Path) -> Arc<Cell> {
        let transport = RequestClient::new(TransportKey::from_seed(&[1; 32]));
        let client =
            Client::new(TestCell::new(1).registry, transport).with_options(ReaderOptions {
                page_timeout_ms: 0,
                ..ReaderOptions::default()
            });
        let database = Database::open(directory.join("cell.sqlite"), b"key").unwrap();
        Arc::new(Cell::new(CELL, client, database))
    }

    pub fn create_replica(cell: Arc<Cell>, directory: &Path) -> Arc<Replica> {
        Arc::new(Replica {
            client: cell.client.clone(),
            directory: directory.into(),
            key: Default::default(),
            served_cells: Vec::new(),
            cells: Mutex::new([(CELL, cell)].into()),
            archive: None,
            table: Default::default(),
            imports: Arc::new(tokio::sync::Semaphore::new(1)),
            followers: tokio::runtime::Handle::current(),
        })
    }

    /// Lets the follower deliver `range_ms` of [`SENSOR`], open and without readings.
    fn deliver_empty_range(cell: &Cell, range_ms: &Range<u64>) {
        let context = VerdictContext::new(&cell.apply_records(), SENSOR, HEADER_MS);
        let mut state = cell.lock_state();
        let series = state.edit_series(SENSOR).unwrap();
        series.acknowledge_dependencies(HEADER_MS);
        let open_ranges_ms = std::slice::from_ref(range_ms);
        series.apply_update((HEADER_MS, &context), (range_ms, None), &[], open_ranges_ms);
    }

    /// Returns the as-of time of the first page of [`SENSOR`] that the replica serves, or `None` if it
    /// starts a read from the stations. The cell's proof is as of [`HEADER_MS`].
    async fn read_as_of_ms(is_sent: bool, lagging_ms: u64) -> Option<u64> {
        let directory = tempfile::tempdir().unwrap();
        let cell = create_cell(directory.path());
        (cell.status).send_modify(|status| status.proof = Some(create_proof(HEADER_MS)));
        let range_ms = 0..u64::MAX;
        deliver_empty_range(&cell, &range_ms);
        let lagging = vec![(range_ms.clone(), Some(create_proof(lagging_ms)))];
        cell.lock_state().lagging.insert(SENSOR, lagging);
        let replica = create_replica(cell, directory.path());
        let mut quorum_status = QuorumStatus::default();
        quorum_status.add_time(CELL, Some(HEADER_MS));
        if is_sent {
            quorum_status.mark_sent();
        }
        let mut reader = replica.read_sensors(&[SENSOR], &range_ms, RowDetail::DefaultRows);
        reader.renewal_timeout = Duration::ZERO;
        let page = reader.read_page(&mut quorum_status).await.unwrap();
        assert_eq!(reader.remote.is_none(), quorum_status.has_quorum());
        page.filter(|page| page.has_quorum)
            .map(|page| page.as_of_ms)
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn no_page_is_older_than_a_header_that_has_been_sent() {
        let earlier_ms = HEADER_MS - 1;
        assert_eq!(read_as_of_ms(false, earlier_ms).await, Some(earlier_ms));
        assert_eq!(read_as_of_ms(true, earlier_ms).await, None);
        assert_eq!(read_as_of_ms(true, HEADER_MS).await, Some(HEADER_MS));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_found_latest_reading_is_not_reused_while_a_later_range_is_unread() {
        let directory = tempfile::tempdir().unwrap();
        let cell = create_cell(directory.path());
        for (range_ms, expected) in [(START_MS..u64::MAX, None), (0..START_MS, Some(None))] {
            deliver_empty_range(&cell, &range_ms);
            let snapshot = Snapshot {
                logged_until_ms: HEADER_MS,
                ..cell.create_snapshot(Some(create_proof(HEADER_MS)))
            };
            snapshot.set_latest(SENSOR, None);
            let latest = snapshot.get_latest(SENSOR, &mut QuorumStatus::default());
            assert_eq!(latest, expected, "{range_ms:?}");
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_long_read_returns_to_the_replica_once_its_records_are_acknowledged() {
        let directory = tempfile::tempdir().unwrap();
        let (cell, end_ms) = (create_cell(directory.path()), START_MS + 1000 * 86_400_000);
        let context = VerdictContext::new(&cell.apply_records(), SENSOR, end_ms);
        let facts = crate::series::tests::create_facts(0, end_ms - 1, 2);
        (cell.lock_state().edit_series(SENSOR).unwrap()).apply_update(
            (end_ms, &context),
            (&(0..end_ms), None),
            &[&facts],
            &[],
        );
        let replica = create_replica(cell.clone(), directory.path());
        let mut pages = replica.read_sensors(&[SENSOR], &(START_MS..end_ms), RowDetail::Values);
        pages.renewal_timeout = Duration::ZERO;
        let snapshot = cell.create_snapshot(Some(create_proof(end_ms)));
        assert!(pages.read_local_page(&snapshot).series.is_empty());
        assert!(pages.remote.take().is_some());
        (cell.lock_state().edit_series(SENSOR).unwrap()).acknowledge_dependencies(end_ms);
        let page = pages.read_local_page(&snapshot);
        let parts = Vec::from_iter(page.series.iter().map(|it| (it.from_ms, it.readings.len())));
        assert_eq!(parts, [(START_MS + FIRST_REMOTE_SPAN_MS, 1)]);
    }
}

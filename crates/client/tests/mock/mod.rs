//! Mock stations, honest or lying, on a virtual clock.

#![allow(dead_code, reason = "each test binary uses a part of the mock")]

mod change_log;

use std::collections::BTreeMap;
use std::sync::Arc;

use pastnet_client::{CellReader, ClientError, Operation, Page, Query, ReaderOptions, Reading};
use pastnet_evidence::read::{
    Change, ChangeKind, Cursor, Listing, RefillAges, Refusal, Request, Response, Selection,
    SensorRange, Summary, SummaryBody, SummaryMirror, SummaryPoll,
};
use pastnet_evidence::test_support::*;
use pastnet_evidence::{Excerpt, LeafRef, Record, Registry, UNCERTIFIED, hash_leaf};

use self::change_log::MockChangeLog;

pub const READINGS_PER_SEAL: u32 = 300;
pub const LATENCY_MS: u64 = 10;
const MAX_EVENT_COUNT: usize = 100_000;

/// How a station deviates from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Connections fail at once.
    Down,
    Silent,
    CatchingUp,
    MalformedResponse,
    /// Signs a summary with another nonce.
    StaleNonce,
    /// Lists no reading and no record, and acknowledges writes without storing them.
    Omit,
    /// Lists a sealed leaf that does not exist.
    PhantomSeal,
    /// Lists a certificate that does not exist.
    PhantomCertificate,
    /// Lists a thousand uncertified readings that do not exist.
    InventedRows,
    /// Lists a record that does not exist.
    PhantomRecord,
    /// Answers everything but requests for evidence.
    WithholdEvidence,
    /// Changes a byte of every leaf that it delivers.
    CorruptEvidence,
    /// Ends each summary one millisecond after its start.
    TinySummaries,
    /// Ends each evidence response one millisecond after its start.
    EndlessEvidence,
    /// Lists everything in one summary, and then withholds the evidence.
    OversizedSummaries,
    /// Claims in each update that its log is new, and that every reading has been revised.
    NameEverything,
}

pub const FAULTY_BEHAVIORS: [Behavior; 15] = {
    use Behavior::*;
    [
        Down,
        Silent,
        CatchingUp,
        MalformedResponse,
        StaleNonce,
        Omit,
        PhantomSeal,
        PhantomCertificate,
        PhantomRecord,
        WithholdEvidence,
        CorruptEvidence,
        TinySummaries,
        EndlessEvidence,
        OversizedSummaries,
        NameEverything,
    ]
};

#[derive(Clone)]
pub struct MockStation {
    pub behavior: Behavior,
    pub latency_ms: u64,
    /// Is subtracted from the as-of time of its summaries.
    pub clock_lag_ms: u64,
    pub registry: Registry,
    /// The most sealed leaves in one response.
    pub page_leaf_count: usize,
    /// The most excerpts in one response. A page with more takes several.
    pub part_excerpt_count: usize,
    /// Whether the station holds the certificates of the unsealed readings.
    pub has_certificates: bool,
    /// If set, the next summary lists this many certificates at most, and later ones list none.
    pub certificate_limit: Option<usize>,
    /// Is added to the listed receive times until the next write-back.
    pub listed_delay_s: u32,
    /// Replaces the cell's seals in the evidence that the station sends.
    pub seals: Option<Vec<Excerpt>>,
    pub session: Option<SummaryMirror>,
    pub change_log: MockChangeLog,
    /// Uncertified readings that only this station holds.
    pub own_readings: Vec<TestReading>,
    /// Whether the station refuses the requests that release 0.5 lacks.
    pub is_release_0_5: bool,
    pub refill_ages: RefillAges,
}

#[derive(Clone)]
pub struct MockCell {
    pub keys: TestCell,
    /// The registry that readers start with.
    pub initial_registry: Arc<Registry>,
    pub stations: Vec<MockStation>,
    pub seals: Vec<Excerpt>,
    pub unsealed: Vec<TestReading>,
    pub testimony: Vec<Excerpt>,
    pub now_ms: u64,
    pub evidence_request_count: usize,
    /// The transfer time of every response with evidence.
    pub evidence_delay_ms: u64,
    pub max_lease_ms: u64,
    responses: BTreeMap<(u64, u64), Option<Vec<u8>>>,
}

pub struct ReadResult {
    pub pages: Vec<Page>,
    pub error: Option<ClientError>,
}

impl ReadResult {
    pub fn list_readings(&self) -> impl Iterator<Item = &Reading> {
        self.pages
            .iter()
            .flat_map(|page| &page.series)
            .flat_map(|series| &series.readings)
    }
}

impl MockCell {
    /// Creates honest stations that hold `seal_count` seals and then ten certified readings.
    pub fn new(seal_count: u32) -> Self {
        let keys = TestCell::new(1);
        let create_seal = |number| {
            keys.sign_seal(
                0..5,
                &create_readings(number * READINGS_PER_SEAL..(number + 1) * READINGS_PER_SEAL),
            )
        };
        let unsealed =
            create_readings(seal_count * READINGS_PER_SEAL..seal_count * READINGS_PER_SEAL + 10);
        let station = MockStation {
            behavior: Behavior::Honest,
            latency_ms: LATENCY_MS,
            clock_lag_ms: 0,
            registry: keys.registry.clone(),
            page_leaf_count: 4,
            part_excerpt_count: usize::MAX,
            has_certificates: true,
            certificate_limit: None,
            listed_delay_s: 0,
            seals: None,
            session: None,
            change_log: MockChangeLog::default(),
            own_readings: Vec::new(),
            is_release_0_5: false,
            refill_ages: RefillAges::default(),
        };
        Self {
            initial_registry: Arc::new(keys.registry.clone()),
            stations: vec![station; STATION_COUNT.into()],
            seals: (0..seal_count).map(create_seal).collect(),
            testimony: keys.sign_testimony(0..5, &unsealed),
            unsealed,
            keys,
            now_ms: 0,
            evidence_request_count: 0,
            evidence_delay_ms: 0,
            max_lease_ms: 0,
            responses: BTreeMap::new(),
        }
    }

    /// Creates honest stations that hold ten certified readings, and then three seals of 5,000 readings
    /// with one timestamp. Each excerpt takes a response of its own.
    pub fn with_oversized_timestamp() -> Self {
        let mut cell = Self::new(0);
        for first_index in [10, 5010, 10_010] {
            let mut readings = create_readings(first_index..first_index + 5000);
            let timestamp_ms = TestReading::new(10).timestamp_ms;
            (readings.iter_mut()).for_each(|reading| reading.timestamp_ms = timestamp_ms);
            cell.seals.push(cell.keys.sign_seal(0..5, &readings));
        }
        (cell.stations.iter_mut()).for_each(|station| station.part_excerpt_count = 1);
        cell
    }

    /// Makes `station` faulty, and faster than the honest ones so that readers prefer it.
    pub fn set_behavior(&mut self, station: usize, behavior: Behavior) {
        self.stations[station].behavior = behavior;
        self.stations[station].latency_ms = 1;
    }

    pub fn store_record(&mut self, stations: std::ops::Range<usize>, record: &Record) {
        for station in &mut self.stations[stations] {
            station.registry.insert_all(vec![record.clone()]).unwrap();
        }
    }

    /// Has the cell declare [`SENSOR`] from `at_ms` on, and stores that only at `stations`.
    pub fn store_fork_declaration(
        &mut self,
        stations: std::ops::Range<usize>,
        at_ms: u64,
    ) -> Record {
        let declaration = self.keys.add_fork_declaration(0..3, 0, at_ms);
        self.store_record(stations, &declaration);
        declaration
    }

    /// Declares [`SENSOR`] from after the unsealed readings, and dates their receipt after that.
    pub fn receive_after_compromise(&mut self) {
        let compromise_ms = self.unsealed[self.unsealed.len() - 1].timestamp_ms + 10_000;
        for reading in &mut self.unsealed {
            reading.received_s = (compromise_ms / 1000) as u32 + 1;
        }
        self.testimony = self.keys.sign_testimony(0..5, &self.unsealed);
        let declaration = self.keys.declare_sensor(compromise_ms);
        self.store_record(0..self.stations.len(), &declaration);
    }

    pub fn count_certificate_holders(&self) -> usize {
        (self
            .stations
            .iter()
            .filter(|station| station.has_certificates))
        .count()
    }

    pub fn count_holders(&self, record: &Record) -> usize {
        let holds_record =
            |station: &&MockStation| station.registry.get_record(&record.id()).is_some();
        self.stations.iter().filter(holds_record).count()
    }

    /// Drops the responses to an earlier operation, whose request identifiers the next one reuses.
    pub fn discard_responses(&mut self) {
        self.responses.clear();
    }

    pub fn start_reader(&mut self, query: Query) -> CellReader {
        self.discard_responses();
        let seed = [self.now_ms as u8; 32];
        let mut reader = CellReader::new(
            Arc::clone(&self.initial_registry),
            CELL,
            query,
            ReaderOptions::default(),
            seed,
        );
        reader.handle_timeout(self.now_ms);
        reader
    }

    pub fn read_all(&mut self) -> ReadResult {
        let mut reader = self.start_reader(Query::new(vec![SENSOR], 0, u64::MAX));
        self.finish_read(&mut reader)
    }

    pub fn finish_read(&mut self, reader: &mut CellReader) -> ReadResult {
        let mut result = ReadResult {
            pages: Vec::new(),
            error: None,
        };
        self.run_until(reader, |reader| {
            while let Some(item) = reader.poll_page() {
                match item {
                    Ok(page) => result.pages.push(page),
                    Err(error) => result.error = Some(error),
                }
            }
            reader.is_finished()
        });
        result
    }

    /// Delivers requests, responses and timeouts in time order until `is_done` holds.
    pub fn run_until<O: Operation>(
        &mut self,
        operation: &mut O,
        mut is_done: impl FnMut(&mut O) -> bool,
    ) {
        operation.handle_timeout(self.now_ms);
        for _ in 0..MAX_EVENT_COUNT {
            if is_done(operation) {
                return;
            }
            while let Some(request) = operation.poll_request() {
                let station = usize::from(request.station.0);
                let transfer_ms = match Request::decode(&request.message).unwrap() {
                    Request::Evidence { .. } => self.evidence_delay_ms,
                    Request::Summary { lease_ms, .. }
                    | Request::Poll(SummaryPoll { lease_ms, .. }) => {
                        self.max_lease_ms = self.max_lease_ms.max(lease_ms);
                        0
                    }
                    _ => 0,
                };
                let response = self.answer_message(station, &request.message);
                let delay_ms = match response {
                    Some(_) => self.stations[station].latency_ms + transfer_ms,
                    None => ReaderOptions::default().request_timeout_ms,
                };
                (self.responses).insert(
                    (self.now_ms + delay_ms, request.request_id),
                    response.flatten(),
                );
            }
            let timeout_ms = operation.get_next_timeout();
            match self
                .responses
                .first_entry()
                .filter(|entry| timeout_ms.is_none_or(|timeout_ms| entry.key().0 <= timeout_ms))
            {
                Some(entry) => {
                    let ((time_ms, request_id), response) = entry.remove_entry();
                    self.now_ms = self.now_ms.max(time_ms);
                    operation.handle_response(self.now_ms, request_id, response.as_deref());
                }
                None => {
                    self.now_ms = self
                        .now_ms
                        .max(timeout_ms.expect("the operation waits for nothing"));
                    operation.handle_timeout(self.now_ms);
                }
            }
        }
        panic!("the operation did not end within {MAX_EVENT_COUNT} events");
    }

    /// Leaves five stations, of which the last four answer late and have meanwhile refilled station 0.
    pub fn report_refill_of_first_station(&mut self) {
        (5..7).for_each(|index| self.set_behavior(index, Behavior::Down));
        for station in &mut self.stations[1..5] {
            (station.latency_ms, station.refill_ages) = (500, RefillAges::new([100]));
        }
    }

    /// Returns `None` for silence and `Some(None)` for a failed connection.
    fn answer_message(&mut self, station: usize, message: &[u8]) -> Option<Option<Vec<u8>>> {
        let behavior = self.stations[station].behavior;
        let response = match (behavior, Request::decode(message).unwrap()) {
            (Behavior::Down, _) => return Some(None),
            (Behavior::MalformedResponse, _) => return Some(Some(vec![1, 0, 0xff, 0xff])),
            (Behavior::Silent, _)
            | (
                Behavior::WithholdEvidence | Behavior::OversizedSummaries,
                Request::Evidence { .. },
            ) => return None,
            (Behavior::CatchingUp, _) => Response::Refused(Refusal::CatchingUp),
            (Behavior::Omit, Request::WriteBack { .. } | Request::PutRecords { .. }) => {
                Response::Stored
            }
            (Behavior::Omit, Request::ListRecords { .. }) => Response::RecordIds(Vec::new()),
            (_, Request::CompareRecords { scope, digests }) if station.is_multiple_of(2) => {
                let ids = self.stations[station].registry.list_record_ids(scope);
                Response::compare_records(ids, &digests)
            }
            (Behavior::PhantomRecord, Request::ListRecords { .. }) => {
                Response::RecordIds(vec![[9; 32]])
            }
            (
                _,
                Request::Summary {
                    nonce, selection, ..
                },
            ) => {
                let summary = self.create_summary(station, nonce, selection);
                let limit = &mut self.stations[station].certificate_limit;
                *limit = limit.map(|_| 0);
                Response::Summary(
                    summary,
                    self.stations[station]
                        .refill_ages
                        .clone()
                        .select_for_nonce(&nonce),
                )
            }
            (_, Request::UncertifiedSummary { .. } | Request::Contradictions { .. })
                if self.stations[station].is_release_0_5 =>
            {
                Response::Refused(Refusal::Invalid("unknown request".to_owned()))
            }
            (_, Request::UncertifiedSummary { nonce, selection }) => Response::Summary(
                self.create_uncertified_summary(station, nonce, selection),
                Default::default(),
            ),
            (_, Request::Contradictions { selection, .. }) => {
                let sensors = vec![SensorRange::new(SENSOR, 0, u64::MAX)];
                let whole = Selection {
                    sensors,
                    ..selection
                };
                self.create_evidence(station, &whole, 0)
            }
            (_, Request::Poll(poll)) => {
                let mut response = self.create_update(station, &poll);
                if let Response::Update(update) = &mut response {
                    update.refill_ages = self.stations[station].refill_ages.clone();
                }
                response
            }
            (_, Request::Evidence { selection, .. }) => {
                self.create_evidence(station, &selection, 0)
            }
            (
                _,
                Request::MoreEvidence {
                    selection,
                    skipped_count,
                },
            ) => self.create_evidence(station, &selection, skipped_count),
            (_, request) => self.stations[station].answer_request(request, &self.testimony),
        };
        Some(Some(response.encode()))
    }

    fn list_seals(&self, range: SensorRange) -> impl Iterator<Item = (u64, &Excerpt)> {
        self.seals
            .iter()
            .filter(move |_| range.sensor == SENSOR)
            .filter_map(move |seal| {
                let mut timestamps = LeafRef::parse(&seal.leaf)
                    .unwrap()
                    .iter()
                    .map(|(reading, _)| reading.timestamp_ms);
                Some((
                    timestamps.find(|&timestamp_ms| range.contains(timestamp_ms))?,
                    seal,
                ))
            })
    }

    fn compute_cursor(&self, station: usize, selection: &Selection, is_tiny: bool) -> Cursor {
        let first = selection.sensors[0];
        if is_tiny && first.to_ms - first.from_ms > 1 {
            return Cursor {
                sensor_index: 0,
                until_ms: first.from_ms + 1,
            };
        }
        let leaf_count = self.stations[station].page_leaf_count;
        let find_cut = |(sensor_index, &range)| {
            Some(Cursor {
                sensor_index,
                until_ms: self.list_seals(range).nth(leaf_count)?.0,
            })
        };
        let cut = (0..).zip(&selection.sensors).find_map(find_cut);
        cut.filter(|_| self.stations[station].behavior != Behavior::OversizedSummaries)
            .unwrap_or(selection.get_end_cursor())
    }

    fn create_listing(&self, station: &MockStation, range: SensorRange) -> Listing {
        let mut unsealed = self.unsealed.clone();
        unsealed.retain(|reading| range.sensor == SENSOR && range.contains(reading.timestamp_ms));
        let mut sealed: Vec<_> = self
            .list_seals(range)
            .map(|(_, seal)| hash_leaf(&seal.leaf))
            .collect();
        let certified_count = match station.has_certificates {
            true => station.certificate_limit.unwrap_or(usize::MAX),
            false => 0,
        };
        (unsealed.iter_mut()).for_each(|reading| reading.received_s += station.listed_delay_s);
        (unsealed.iter_mut().skip(certified_count))
            .for_each(|reading| reading.received_s = UNCERTIFIED);
        let own_readings = station.own_readings.iter().cloned();
        unsealed.extend(
            own_readings.filter(|row| range.sensor == SENSOR && range.contains(row.timestamp_ms)),
        );
        if !station.own_readings.is_empty() {
            unsealed.sort_by_key(|reading| (reading.index, reading.timestamp_ms));
        }
        match station.behavior {
            Behavior::Omit => (unsealed, sealed) = Default::default(),
            Behavior::InventedRows => {
                let invent_reading = |index| {
                    TestReading::at_time(index, range.from_ms.max(START_MS))
                        .with_received_s(UNCERTIFIED)
                };
                unsealed.extend((1_000_000..1_001_000).map(invent_reading))
            }
            Behavior::PhantomSeal => sealed.push([9; 32]),
            Behavior::PhantomCertificate => {
                unsealed.push(TestReading::at_time(999_999, range.from_ms).with_received_s(5))
            }
            _ => {}
        }
        Listing {
            unsealed: encode_leaf(range.sensor, &unsealed),
            sealed,
        }
    }

    fn create_summary(&self, index: usize, nonce: [u8; 16], selection: Selection) -> Summary {
        let body = self.create_summary_body(index, nonce, selection);
        let signature =
            self.keys.signers[index].sign(&body.digest(&self.keys.registry.fingerprint()));
        Summary { body, signature }
    }

    fn create_uncertified_summary(
        &mut self,
        index: usize,
        nonce: [u8; 16],
        selection: Selection,
    ) -> Summary {
        let seals = std::mem::take(&mut self.seals);
        let mut body = self.create_summary_body(index, nonce, selection);
        self.seals = seals;
        if self.stations[index].behavior == Behavior::Honest {
            (body.listings.iter_mut()).for_each(|listing| _ = listing.retain_uncertified(SENSOR));
        }
        let digest = body.digest_uncertified(&self.keys.registry.fingerprint());
        let signature = self.keys.signers[index].sign(&digest);
        Summary { body, signature }
    }

    fn create_summary_body(
        &self,
        index: usize,
        mut nonce: [u8; 16],
        selection: Selection,
    ) -> SummaryBody {
        let station = &self.stations[index];
        let complete = self.compute_cursor(
            index,
            &selection,
            station.behavior == Behavior::TinySummaries,
        );
        let listings = selection
            .list_covered_ranges(complete)
            .map(|range| self.create_listing(station, range))
            .collect();
        let mut record_ids = station.registry.list_relevant_record_ids(CELL, &[SENSOR]);
        match station.behavior {
            Behavior::Omit => record_ids.clear(),
            Behavior::PhantomRecord => record_ids.push([9; 32]),
            Behavior::StaleNonce => nonce = [0; 16],
            _ => {}
        }
        SummaryBody {
            nonce,
            selection,
            as_of_ms: START_MS + self.now_ms - station.clock_lag_ms,
            complete,
            record_ids,
            listings,
        }
    }

    /// Answers `poll` with the listings of one-off summaries, and without testimony.
    fn create_update(&mut self, index: usize, poll: &SummaryPoll) -> Response {
        let previous = self.stations[index].session.take();
        let Some(mut mirror) = (poll.sequence == 0)
            .then(SummaryMirror::default)
            .or(previous)
        else {
            return Response::Refused(Refusal::UnknownSession);
        };
        mirror.apply_range_changes(CELL, &poll.ranges).unwrap();
        let whole = SensorRange::new(SENSOR, 0, u64::MAX);
        let unsealed = self.create_listing(&self.stations[index], whole).unsealed;
        let station = &mut self.stations[index];
        if poll.sequence == 0 {
            station.change_log.start_session(poll.cursor);
        }
        let mut report = station.change_log.create_report(&unsealed, &self.seals);
        match station.behavior {
            Behavior::Omit => report.changes.clear(),
            Behavior::NameEverything => {
                let (kind, range) = (ChangeKind::Revised, whole);
                (report.is_reset, report.changes) = (true, vec![Change { kind, range }]);
            }
            _ => {}
        }
        let create_body = |range| {
            let selection = Selection {
                cell: CELL,
                sensors: vec![range],
            };
            self.create_summary_body(index, poll.nonce, selection)
        };
        let mut header = create_body(SensorRange {
            sensor: SENSOR,
            from_ms: 0,
            to_ms: 0,
        });
        (header.record_ids).retain(|id| !mirror.get_record_ids().contains(id));
        let writer = mirror.start_update(|range, _| {
            let body = create_body(range.get_requested_range());
            let (covered, listing) = body.list_entries().next().unwrap();
            Some((covered.to_ms, listing.clone()))
        });
        let update = writer.finish(
            &self.keys.registry.fingerprint(),
            (&header.nonce, header.as_of_ms, header.record_ids),
            (Vec::new(), report),
            |digest| self.keys.signers[index].sign(digest),
        );
        self.stations[index].session = Some(mirror);
        Response::Update(update.into())
    }

    fn create_evidence(
        &mut self,
        index: usize,
        selection: &Selection,
        skipped_count: usize,
    ) -> Response {
        self.evidence_request_count += 1;
        let station = &self.stations[index];
        let mut complete = self.compute_cursor(
            index,
            selection,
            station.behavior == Behavior::EndlessEvidence,
        );
        let mut excerpts = Vec::new();
        for range in selection
            .list_covered_ranges(complete)
            .filter(|range| range.sensor == SENSOR)
        {
            let own_seals = (station.seals.clone()).filter(|_| self.list_seals(range).count() > 0);
            excerpts.extend(own_seals.unwrap_or_else(|| {
                self.list_seals(range)
                    .map(|(_, seal)| seal.clone())
                    .collect()
            }));
            if station.has_certificates
                && self
                    .unsealed
                    .iter()
                    .any(|reading| range.contains(reading.timestamp_ms))
            {
                excerpts.extend(self.testimony.clone());
            }
        }
        excerpts.drain(..skipped_count.min(excerpts.len()));
        if excerpts.len() > station.part_excerpt_count {
            excerpts.truncate(station.part_excerpt_count);
            complete = Cursor::default();
        }
        match station.behavior {
            Behavior::Omit => excerpts.clear(),
            Behavior::CorruptEvidence => excerpts
                .iter_mut()
                .for_each(|excerpt| *excerpt.leaf.last_mut().unwrap() ^= 1),
            _ => {}
        }
        Response::Evidence {
            excerpts: excerpts.into(),
            complete,
        }
    }
}

impl MockStation {
    fn answer_request(&mut self, request: Request, testimony: &[Excerpt]) -> Response {
        match request {
            Request::WriteBack { excerpts, .. } => {
                if testimony.iter().all(|excerpt| excerpts.contains(excerpt)) {
                    (self.has_certificates, self.listed_delay_s) = (true, 0);
                }
                Response::Stored
            }
            // One record per response exercises fetches whose dependencies arrive late.
            Request::GetRecords { ids } => Response::Records(
                ids.iter()
                    .filter_map(|id| self.registry.get_record(id))
                    .take(1)
                    .cloned()
                    .collect(),
            ),
            Request::ListRecords { scope } => {
                Response::RecordIds(self.registry.list_record_ids(scope))
            }
            // The stations with odd numbers answer as release 0.5 does.
            Request::CompareRecords { .. } => {
                Response::Refused(Refusal::Invalid("unknown".to_owned()))
            }
            Request::PutRecords { records } => match self.registry.insert_all(records) {
                Ok(_) => Response::Stored,
                Err(error) => Response::Refused(Refusal::Invalid(error.to_string())),
            },
            request => panic!("unexpected request {request:?}"),
        }
    }
}

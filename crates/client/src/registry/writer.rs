//! Writes records to a quorum of every cell that they affect.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use pastnet_evidence::read::{Refusal, Request, Response, TARGET_RESPONSE_BYTES};
use pastnet_evidence::{Record, RecordBody, Registry, Scope, list_station_cells};
use pastnet_protocol::{CellId, StationId};

use super::list_member_stations;
use crate::operation::{Failure, Outcome, QuorumDeadline, RequestTable, decode_outcome};
use crate::{ClientError, Operation, OutgoingRequest, ReaderOptions};

/// The records that one station has not yet stored.
#[derive(Default)]
struct Upload {
    /// Each record follows the records that it depends on.
    records: VecDeque<Record>,
    /// `None` while a request is pending.
    send_at_ms: Option<u64>,
    failure_cause: Option<String>,
}

/// Sends records to every station that holds their scope, and succeeds once `q` slots of each
/// affected cell, or else of any one cell, have stored them durably. Gossip brings them to the stations that did not answer.
pub struct RegistryWriter {
    registry: Arc<Registry>,
    options: ReaderOptions,
    /// The tag is the station and the number of records in the request.
    requests: RequestTable<(StationId, usize)>,
    uploads: BTreeMap<StationId, Upload>,
    /// Each of these member lists needs a quorum, or any one of them if `is_any_cell_enough`.
    member_lists: BTreeSet<(CellId, Vec<StationId>)>,
    is_any_cell_enough: bool,
    deadline: Option<QuorumDeadline>,
    now_ms: u64,
    result: Option<Result<(), ClientError>>,
}

impl RegistryWriter {
    pub fn new(registry: Arc<Registry>, records: Vec<Record>) -> Self {
        Self::with_options(registry, records, ReaderOptions::default())
    }

    /// Nothing is sent unless all of `records` are valid in `registry`.
    pub fn with_options(
        registry: Arc<Registry>,
        records: Vec<Record>,
        options: ReaderOptions,
    ) -> Self {
        let mut writer = Self {
            registry: Arc::clone(&registry),
            options,
            requests: RequestTable::with_priority(true),
            uploads: BTreeMap::new(),
            member_lists: BTreeSet::new(),
            is_any_cell_enough: false,
            deadline: None,
            now_ms: 0,
            result: None,
        };
        match writer.insert_records(&records) {
            Ok(()) => writer.plan_uploads(&registry, records),
            Err(error) => writer.result = Some(Err(error)),
        }
        writer
    }

    /// Returns this operation for records that need a quorum of `cells` only. The others still receive them.
    pub fn with_required_cells(self, cells: &[CellId]) -> Self {
        let list_members = |cell: &CellId| (*cell, list_member_stations(&self.registry, *cell));
        Self {
            member_lists: cells.iter().map(list_members).collect(),
            is_any_cell_enough: false,
            ..self
        }
    }

    /// Returns the result once it is known. After a success the operation may still be driven, to
    /// reach the remaining stations, until [`Self::is_finished`].
    pub fn poll_result(&self) -> Option<Result<(), ClientError>> {
        self.result.clone()
    }

    /// Returns whether the result is known and no request is pending.
    pub fn is_finished(&self) -> bool {
        self.result.is_some() && self.requests.is_empty()
    }

    fn insert_records(&mut self, records: &[Record]) -> Result<(), ClientError> {
        let registry = Arc::make_mut(&mut self.registry);
        registry
            .insert_all(records.to_vec())
            .map_err(|error| ClientError::InvalidRecord(error.to_string()))?;
        if !records
            .iter()
            .all(|record| registry.is_record_effective(record))
        {
            return Err(ClientError::InvalidRecord(
                "its signing key is revoked".to_owned(),
            ));
        }
        Ok(())
    }

    fn plan_uploads(&mut self, previous_registry: &Registry, records: Vec<Record>) {
        let registry = &*self.registry;
        let mut cells: BTreeSet<CellId> = records
            .iter()
            .flat_map(|record| list_required_cells(registry, record))
            .collect();
        // The records are about stations without slots. They are global, so every cell receives them.
        if cells.is_empty() && !records.is_empty() {
            self.is_any_cell_enough = true;
            cells.extend(registry.list_cells());
        }
        for cell in cells {
            let members = list_member_stations(registry, cell);
            // A reader that has not seen a replacement still asks the previous members.
            let is_replaced = records.iter().any(
                |record| matches!(record.get_body(), RecordBody::Replacement(replacement) if replacement.cell == cell),
            );
            if is_replaced {
                self.member_lists
                    .insert((cell, list_member_stations(previous_registry, cell)));
            }
            if members.is_empty() {
                self.result = Some(Err(ClientError::UnknownCell(cell)));
                return;
            }
            self.member_lists.insert((cell, members));
        }
        for record in add_dependencies(registry, records) {
            let stations = match record.scope() {
                Scope::Global => registry.list_stations().map(|station| station.id).collect(),
                Scope::Cell(cell) => list_member_stations(registry, cell),
            };
            for station in stations {
                let upload = self.uploads.entry(station).or_default();
                upload.records.push_back(record.clone());
                upload.send_at_ms = Some(0);
            }
        }
    }

    fn handle_outcome(
        &mut self,
        now_ms: u64,
        (station, record_count): (StationId, usize),
        outcome: Outcome,
    ) {
        let upload = self
            .uploads
            .get_mut(&station)
            .expect("every request belongs to an upload");
        if let Ok(Response::Stored) = outcome {
            upload.records.drain(..record_count);
            upload.failure_cause = None;
            upload.send_at_ms = Some(now_ms).filter(|_| !upload.records.is_empty());
        } else {
            let failure = outcome.err().unwrap_or(Failure::Unexpected);
            let is_stored = failure == Failure::Refused(Refusal::Leased);
            upload.failure_cause = (!is_stored).then(|| failure.to_string());
            upload.send_at_ms =
                Some(now_ms + self.options.retry_delay_ms).filter(|_| self.result.is_none());
        }
    }

    fn send_due_requests(&mut self, now_ms: u64) {
        for (&station, upload) in &mut self.uploads {
            if upload
                .send_at_ms
                .take_if(|send_at_ms| *send_at_ms <= now_ms)
                .is_some()
            {
                let mut size_bytes = 0;
                let has_capacity = |record: &&Record| {
                    let has_capacity = size_bytes < TARGET_RESPONSE_BYTES;
                    size_bytes += record.get_content().len();
                    has_capacity
                };
                let records: Vec<Record> = upload
                    .records
                    .iter()
                    .take_while(has_capacity)
                    .cloned()
                    .collect();
                let tag = (station, records.len());
                self.requests
                    .send(station, &Request::PutRecords { records }, tag);
            }
        }
    }

    fn compute_result(&self, deadline: QuorumDeadline) -> Option<Result<(), ClientError>> {
        let quorum_size = self.registry.parameters().quorum.size();
        let (mut incomplete_count, mut errors) = (0, Vec::new());
        for (cell, members) in &self.member_lists {
            let failures = members.iter().filter_map(|station| {
                let upload = self
                    .uploads
                    .get(station)
                    .filter(|upload| !upload.records.is_empty())?;
                Some((*station, upload.failure_cause.as_deref()))
            });
            if members.len() - failures.clone().count() < quorum_size {
                incomplete_count += 1;
                let failed = failures.clone().filter(|(_, cause)| cause.is_some());
                if deadline.has_passed(self.now_ms, members.len() - failed.count() < quorum_size) {
                    errors.push(ClientError::new_no_quorum(&self.registry, *cell, failures));
                }
            }
        }
        let spare_count = match self.is_any_cell_enough {
            true => self.member_lists.len().saturating_sub(1),
            false => 0,
        };
        match errors.len() > spare_count {
            true => Some(Err(errors.swap_remove(0))),
            false => (incomplete_count <= spare_count).then_some(Ok(())),
        }
    }
}

impl Operation for RegistryWriter {
    fn handle_response(&mut self, now_ms: u64, request_id: u64, response: Option<&[u8]>) {
        if let Some(tag) = self.requests.remove(request_id) {
            self.handle_outcome(now_ms, tag, decode_outcome(response));
        }
        self.handle_timeout(now_ms);
    }

    fn handle_timeout(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        let deadline = *(self.deadline).get_or_insert(QuorumDeadline::new(now_ms, &self.options));
        self.send_due_requests(now_ms);
        if self.result.is_none() {
            self.result = self.compute_result(deadline);
        }
    }

    fn get_registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    fn poll_request(&mut self) -> Option<OutgoingRequest> {
        self.requests.poll_request()
    }

    fn get_next_timeout(&self) -> Option<u64> {
        let send_times = self.uploads.values().filter_map(|upload| upload.send_at_ms);
        let timeouts = send_times
            .chain(
                self.deadline
                    .map(|deadline| deadline.get_next_timeout(self.now_ms)),
            )
            .filter(|_| self.result.is_none());
        timeouts.min()
    }
}

/// Returns the cells that need a quorum for `record`.
fn list_required_cells(registry: &Registry, record: &Record) -> Vec<CellId> {
    match record.get_body() {
        RecordBody::Stations(stations) => (stations.iter())
            .flat_map(|station| list_station_cells(registry, station.id))
            .collect(),
        RecordBody::AddressChange(change) => list_station_cells(registry, change.station),
        _ => registry.list_affected_cells(record),
    }
}

/// Puts each record's dependencies in front of it, since a station rejects a record whose
/// dependencies gossip has not yet brought.
fn add_dependencies(registry: &Registry, records: Vec<Record>) -> Vec<Record> {
    let mut ids = BTreeSet::new();
    records
        .into_iter()
        .flat_map(|record| {
            registry
                .list_dependencies(&record)
                .into_iter()
                .chain([record])
        })
        .filter(|record| ids.insert(record.id()))
        .collect()
}

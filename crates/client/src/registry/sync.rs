//! Brings a registry up to date from a quorum of each cell.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pastnet_evidence::read::{BucketDigest, RecordBuckets, Refusal, Request, Response};
use pastnet_evidence::{Hash, Record, Registry, Scope};
use pastnet_protocol::{CellId, StationId};

use super::{RecordFetch, RegistryView, list_member_stations};
use crate::operation::{Failure, Outcome, QuorumDeadline, RequestTable, decode_outcome};
use crate::{ClientError, Operation, OutgoingRequest, ReaderOptions};

/// One station's list of one scope.
type ListKey = (StationId, Scope);

/// The reader's own ids of one scope, which a station need not send.
struct OwnIds {
    buckets: RecordBuckets,
    digests: Vec<BucketDigest>,
}

enum ListState {
    /// With the ids that the request has compared, if any.
    Requested(Option<Arc<OwnIds>>),
    /// With the listed ids, or `None` for a list that does not count.
    Fetching(RecordFetch, Option<Vec<Hash>>),
    Failed {
        retry_at_ms: u64,
    },
    Complete(Vec<Hash>),
}

/// Fetches every acknowledged record of some scopes.
///
/// A cell's scope includes the global records that the cell holds. [`Scope::Global`] asks every
/// cell, because a global record is acknowledged only by the cells that it affects.
pub struct RegistrySync {
    view: RegistryView,
    scopes: BTreeSet<Scope>,
    options: ReaderOptions,
    /// See [`Self::with_optional_quorums`].
    are_quorums_optional: bool,
    requests: RequestTable<ListKey>,
    lists: BTreeMap<ListKey, ListState>,
    failure_causes: BTreeMap<StationId, String>,
    /// The registry's length when `lists` was last extended to its members.
    planned_registry_length: Option<usize>,
    deadline: Option<QuorumDeadline>,
    now_ms: u64,
    result: Option<Result<(), ClientError>>,
}

impl RegistrySync {
    pub fn new(registry: Arc<Registry>, scopes: Vec<Scope>) -> Self {
        Self::with_options(registry, scopes, ReaderOptions::default())
    }

    pub fn with_options(
        registry: Arc<Registry>,
        scopes: Vec<Scope>,
        options: ReaderOptions,
    ) -> Self {
        Self {
            view: RegistryView(registry),
            scopes: scopes.into_iter().collect(),
            options,
            are_quorums_optional: false,
            requests: RequestTable::new(),
            lists: BTreeMap::new(),
            failure_causes: BTreeMap::new(),
            planned_registry_length: None,
            deadline: None,
            now_ms: 0,
            result: None,
        }
    }

    /// Returns this operation for cells that may lack a quorum. It asks a failed member again only after
    /// the registry has grown, and succeeds when each cell has a quorum or no pending request, or
    /// after `quorum_timeout_ms`.
    pub fn with_optional_quorums(self) -> Self {
        Self {
            are_quorums_optional: true,
            ..self
        }
    }

    /// Returns, for each cell of the scopes, whether a quorum has delivered its records so far.
    pub fn list_cell_results(&self) -> BTreeMap<CellId, Result<(), ClientError>> {
        let get_result = |cell| match self.list_incomplete_stations(cell) {
            stations if stations.len() <= self.get_spare_count() => Ok(()),
            stations => Err(self.create_error(cell, &stations)),
        };
        let cells = self.list_cells().into_iter();
        cells.map(|cell| (cell, get_result(cell))).collect()
    }

    /// Returns the result of [`Registry::list_unacknowledged_records`] for all sensors of the cells
    /// whose scope was fetched. `q` members may hold such a record without having answered yet.
    pub fn list_unacknowledged_records(&self) -> Vec<Record> {
        let (registry, mut records) = (&*self.view.0, BTreeMap::new());
        for scope in &self.scopes {
            let Scope::Cell(cell) = *scope else { continue };
            let list_ids = |station| {
                let mut ids = Vec::new();
                for key in self.list_keys(cell, station) {
                    if let Some(ListState::Complete(listed_ids)) = self.lists.get(&key) {
                        ids.extend(listed_ids);
                    }
                }
                ids.sort_unstable();
                ids
            };
            let members = list_member_stations(registry, cell);
            let lists: Vec<Vec<Hash>> = members.into_iter().map(list_ids).collect();
            let lists = Vec::from_iter(lists.iter().map(Vec::as_slice));
            let sensors = registry.list_cell_sensors(cell).map(|(sensor, _)| sensor);
            for record in registry.list_unacknowledged_records(cell, sensors, &lists) {
                records.insert(record.id(), record.clone());
            }
        }
        records.into_values().collect()
    }

    /// Returns the result once the operation has ended.
    pub fn poll_result(&self) -> Option<Result<Arc<Registry>, ClientError>> {
        Some(self.result.clone()?.map(|()| Arc::clone(&self.view.0)))
    }

    fn get_spare_count(&self) -> usize {
        let quorum = self.view.0.parameters().quorum;
        quorum.slot_count() - quorum.size()
    }

    fn create_error(&self, cell: CellId, stations: &[StationId]) -> ClientError {
        let failures = stations.iter().map(|station| {
            let cause = self.failure_causes.get(station);
            (*station, cause.map(String::as_str))
        });
        ClientError::new_no_quorum(&self.view.0, cell, failures)
    }

    fn list_cells(&self) -> Vec<CellId> {
        let mut cells = self.view.0.list_cells();
        cells.retain(|&cell| {
            self.scopes.contains(&Scope::Global) || self.scopes.contains(&Scope::Cell(cell))
        });
        cells
    }

    fn list_keys(&self, cell: CellId, station: StationId) -> impl Iterator<Item = ListKey> + use<> {
        let cell_key = self
            .scopes
            .contains(&Scope::Cell(cell))
            .then_some((station, Scope::Cell(cell)));
        cell_key.into_iter().chain([(station, Scope::Global)])
    }

    fn list_incomplete_stations(&self, cell: CellId) -> Vec<StationId> {
        let is_complete = |key| matches!(self.lists.get(&key), Some(ListState::Complete(_)));
        let mut stations = list_member_stations(&self.view.0, cell);
        stations.retain(|&station| !self.list_keys(cell, station).all(is_complete));
        stations
    }

    /// Returns whether `cell` has no quorum yet, and a request to one of its members is pending.
    fn is_cell_awaited(&self, cell: CellId) -> bool {
        let stations = self.list_incomplete_stations(cell);
        let mut keys = (stations.iter()).flat_map(|station| self.list_keys(cell, *station));
        stations.len() > self.get_spare_count()
            && keys.any(|key| {
                let state = self.lists.get(&key);
                matches!(
                    state,
                    Some(ListState::Requested(_) | ListState::Fetching(..))
                )
            })
    }

    fn handle_outcome(&mut self, now_ms: u64, key: ListKey, outcome: Outcome) {
        let state = self.lists.remove(&key);
        // A station of release 0.5 knows no comparison.
        if let (Some(ListState::Requested(Some(_))), Err(Failure::Refused(Refusal::Invalid(_)))) =
            (&state, &outcome)
        {
            (self.requests).send(key.0, &Request::ListRecords { scope: key.1 }, key);
            self.lists.insert(key, ListState::Requested(None));
            return;
        }
        let fetch = outcome.and_then(|response| match (state, response) {
            (
                Some(ListState::Requested(Some(own))),
                Response::RecordComparison {
                    shared_buckets,
                    other_ids,
                },
            ) => {
                let fetch = RecordFetch::new(&self.view.0, &other_ids);
                Ok((
                    fetch,
                    Some([own.buckets.list_ids(&shared_buckets), other_ids].concat()),
                ))
            }
            (Some(ListState::Requested(_)), Response::RecordIds(ids)) => {
                Ok((RecordFetch::new(&self.view.0, &ids), Some(ids)))
            }
            (Some(ListState::Requested(_)), Response::IncompleteRecordIds(ids)) => {
                Ok((RecordFetch::new(&self.view.0, &ids), None))
            }
            (Some(ListState::Fetching(mut fetch, ids)), Response::Records(records)) => fetch
                .handle_records(&mut self.view, records)
                .map(|()| (fetch, ids)),
            _ => Err(Failure::Unexpected),
        });
        let state = fetch.and_then(|(mut fetch, ids)| {
            if fetch.is_complete(&self.view.0) {
                return (ids.map(ListState::Complete)).ok_or(Failure::Refused(Refusal::CatchingUp));
            }
            self.requests.send(key.0, &fetch.create_request(), key);
            Ok(ListState::Fetching(fetch, ids))
        });
        let state = match state {
            Ok(state) => {
                self.failure_causes.remove(&key.0);
                state
            }
            Err(cause) => {
                self.failure_causes.insert(key.0, cause.to_string());
                let retry_at_ms = match self.are_quorums_optional {
                    true => u64::MAX,
                    false => now_ms + self.options.retry_delay_ms,
                };
                ListState::Failed { retry_at_ms }
            }
        };
        self.lists.insert(key, state);
    }

    fn send_due_requests(&mut self, now_ms: u64) {
        if self.planned_registry_length.replace(self.view.0.len()) != Some(self.view.0.len()) {
            for cell in self.list_cells() {
                for station in list_member_stations(&self.view.0, cell) {
                    for key in self.list_keys(cell, station) {
                        let state = self.lists.entry(key).or_insert(ListState::Failed {
                            retry_at_ms: now_ms,
                        });
                        // A fetch fails if its records depend on those of another list.
                        if let ListState::Failed { retry_at_ms } = state
                            && self.are_quorums_optional
                        {
                            *retry_at_ms = now_ms;
                        }
                    }
                }
            }
        }
        let mut scope_ids = BTreeMap::new();
        for (&key, state) in &mut self.lists {
            if matches!(state, ListState::Failed { retry_at_ms } if *retry_at_ms <= now_ms) {
                let scope = key.1;
                let own: &Option<Arc<OwnIds>> = scope_ids.entry(scope).or_insert_with(|| {
                    let buckets = RecordBuckets::new(self.view.0.list_record_ids(scope), None);
                    let digests = buckets.list_digests();
                    (!digests.is_empty()).then(|| Arc::new(OwnIds { buckets, digests }))
                });
                let request = match own.as_ref().map(|own| own.digests.clone()) {
                    Some(digests) => Request::CompareRecords { scope, digests },
                    None => Request::ListRecords { scope },
                };
                self.requests.send(key.0, &request, key);
                *state = ListState::Requested(own.clone());
            }
        }
    }
}

impl Operation for RegistrySync {
    fn handle_response(&mut self, now_ms: u64, request_id: u64, response: Option<&[u8]>) {
        if let Some(key) = self.requests.remove(request_id) {
            self.handle_outcome(now_ms, key, decode_outcome(response));
        }
        self.handle_timeout(now_ms);
    }

    fn handle_timeout(&mut self, now_ms: u64) {
        if self.result.is_some() {
            return;
        }
        self.now_ms = now_ms;
        let deadline = *(self.deadline).get_or_insert(QuorumDeadline::new(now_ms, &self.options));
        if self.are_quorums_optional {
            self.send_due_requests(now_ms);
            let has_ended = deadline.has_passed(now_ms, true)
                || !(self.list_cells().into_iter()).any(|cell| self.is_cell_awaited(cell));
            self.result = has_ended.then_some(Ok(()));
            return;
        }
        let spare_count = self.get_spare_count();
        let has_failed = |stations: &[StationId]| {
            let failed = stations
                .iter()
                .filter(|station| self.failure_causes.contains_key(station));
            deadline.has_passed(now_ms, failed.count() > spare_count)
        };
        let incomplete_cell = (self.list_cells().into_iter().rev())
            .map(|cell| (cell, self.list_incomplete_stations(cell)))
            .filter(|(_, stations)| stations.len() > spare_count)
            .max_by_key(|(_, stations)| has_failed(stations));
        match incomplete_cell {
            None => self.result = Some(Ok(())),
            Some((cell, stations)) if has_failed(&stations) => {
                self.result = Some(Err(self.create_error(cell, &stations)));
            }
            Some(_) => self.send_due_requests(now_ms),
        }
    }

    fn get_registry(&self) -> &Arc<Registry> {
        &self.view.0
    }

    fn poll_request(&mut self) -> Option<OutgoingRequest> {
        self.requests.poll_request()
    }

    fn get_next_timeout(&self) -> Option<u64> {
        let retry_times = self.lists.values().filter_map(|state| match state {
            ListState::Failed { retry_at_ms } => Some(*retry_at_ms),
            _ => None,
        });
        let timeouts = retry_times.chain(
            self.deadline
                .map(|deadline| deadline.get_next_timeout(self.now_ms)),
        );
        timeouts.min().filter(|_| self.result.is_none())
    }
}

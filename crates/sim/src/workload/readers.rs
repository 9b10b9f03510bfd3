//! The readers and the operator of one cell: sweeps, point queries, declarations and final queries.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pastnet_client::{
    CellReader, Operation, OutgoingRequest, Query, ReaderOptions, RegistrySync, RegistryWriter,
};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{RecordKey, Registry, Scope};
use pastnet_protocol::{CellId, SensorId, StationId};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::RunContext;
use super::declarations::{Submission, create_submissions, record_stored_times};
use super::queries::{Purpose, QueryLog};
use super::replica::ReplicaCheck;
use super::sweeps::{SETTLE_INTERVAL_MS, Sweeps, has_no_limits};
use crate::history::{Event, Rule};
use crate::schedule::Schedule;
use crate::timeline::NEVER;

/// The delay before a failed final query or registry write is repeated.
const RETRY_DELAY_MS: u64 = 1_000;
/// Point queries are skipped while this many tasks are in progress.
const MAX_TASKS: usize = 64;
const MAX_REPLICA_SENSORS: usize = 128;

enum ReaderAction {
    StartSweeps,
    /// Starts the final query, if it is due.
    Finish,
    PointQuery,
    Submit(Submission),
    FetchAttestation(Submission),
    /// A cut link has lost the request with this id, or its response.
    FailRequest(u64),
}

enum Task {
    Follow(Box<Sweeps>),
    Read(Box<CellReader>, QueryLog),
    Write(Box<RegistryWriter>, Submission),
    FetchAttestation(Box<RegistrySync>, Submission),
}

impl Task {
    fn get_operation(&mut self) -> &mut dyn Operation {
        match self {
            Self::Follow(sweeps) => &mut sweeps.follower,
            Self::Read(reader, _) => &mut **reader,
            Self::Write(writer, _) => &mut **writer,
            Self::FetchAttestation(sync, _) => &mut **sync,
        }
    }
}

/// Multiplexes the production reader and registry writer over one stream of requests.
pub struct CellReaders {
    context: RunContext,
    cell: CellId,
    /// Has the changes of membership as of the last timeout.
    registry: Arc<Registry>,
    random: ChaCha8Rng,
    may_finish: Arc<AtomicBool>,
    actions: Schedule<ReaderAction>,
    tasks: BTreeMap<u64, Task>,
    next_task_id: u64,
    /// The task, the task's request id and the station of each request in progress.
    requests: BTreeMap<u64, (u64, u64, StationId)>,
    next_request_id: u64,
    /// The unanswered requests of sweeps, also of those that have finished.
    sweep_request_ids: BTreeSet<u64>,
    outgoing: VecDeque<OutgoingRequest>,
    /// The open requests of finished tasks, which the driver may cancel.
    pub cancelled_ids: BTreeSet<u64>,
    open_submission_count: usize,
    /// The sensors without a final query.
    unfinished: BTreeSet<SensorId>,
    replica: Option<ReplicaCheck>,
}

impl CellReaders {
    /// Creates the clients of every cell that has sensors. The final queries wait for `may_finish`, or
    /// for the deadline. The first cell's operator submits the station declarations.
    pub fn create_all(
        context: &RunContext,
        operator_key: &RecordKey,
        may_finish: &Arc<AtomicBool>,
    ) -> anyhow::Result<Vec<Self>> {
        let cells: BTreeSet<_> = context
            .topology
            .sensors
            .iter()
            .map(|sensor| sensor.id.cell())
            .collect();
        cells
            .into_iter()
            .map(|cell| Self::new(context.clone(), cell, operator_key, may_finish.clone()))
            .collect()
    }

    fn new(
        context: RunContext,
        cell: CellId,
        operator_key: &RecordKey,
        may_finish: Arc<AtomicBool>,
    ) -> anyhow::Result<Self> {
        let sensors = context.topology.list_cell_sensors(cell);
        let mut readers = Self {
            cell,
            random: context.timeline.create_random("readers", cell.0.into()),
            registry: context.topology.registry.clone(),
            may_finish,
            actions: Schedule::default(),
            tasks: BTreeMap::new(),
            next_task_id: 0,
            requests: BTreeMap::new(),
            next_request_id: 0,
            sweep_request_ids: BTreeSet::new(),
            outgoing: VecDeque::new(),
            cancelled_ids: BTreeSet::new(),
            open_submission_count: 0,
            unfinished: sensors.iter().map(|sensor| sensor.id).collect(),
            replica: None,
            context,
        };
        let start_ms = readers.context.timeline.start_ms;
        let phase_ms = readers
            .random
            .random_range(0..readers.context.scenario.queries.sweep_interval.ms);
        readers
            .actions
            .push(start_ms + phase_ms, ReaderAction::StartSweeps);
        (readers.actions).push(readers.context.timeline.end_ms, ReaderAction::Finish);
        readers.schedule_point_query(start_ms);
        for (due_ms, submission) in create_submissions(&readers.context, cell, operator_key)? {
            readers
                .actions
                .push(due_ms, ReaderAction::Submit(submission));
            readers.open_submission_count += 1;
        }
        Ok(readers)
    }

    /// Runs the gateway's replica behind the sweeps, and compares it with the other reads. It is restarted
    /// at random unless the scenario limits the sweeps' latency or traffic. Large scenarios have none.
    pub fn with_replica(mut self) -> anyhow::Result<Self> {
        if self.context.topology.sensors.len() <= MAX_REPLICA_SENSORS {
            self.replica = Some(ReplicaCheck::new(&self.context, self.cell)?);
        }
        Ok(self)
    }

    /// Returns whether every sensor has had its final query, and the replica has been compared with it.
    fn has_final_rows(&self) -> bool {
        self.unfinished.is_empty() && !(self.replica.iter()).any(ReplicaCheck::has_final_answers)
    }

    pub fn is_finished(&self) -> bool {
        self.has_final_rows() && self.open_submission_count == 0
    }

    fn schedule_point_query(&mut self, now_ms: u64) {
        let topology = &self.context.topology;
        let share =
            topology.list_cell_sensors(self.cell).len() as f64 / topology.sensors.len() as f64;
        let rate = self.context.scenario.queries.point_rate * share;
        let due_ms =
            now_ms.saturating_add((self.random.random_range(0.0..2000.0) / rate).ceil() as u64);
        if rate > 0.0 && due_ms < self.context.timeline.end_ms {
            self.actions.push(due_ms, ReaderAction::PointQuery);
        }
    }

    fn start_point_query(&mut self, now_ms: u64) {
        let sensors = self.context.topology.list_cell_sensors(self.cell);
        let sensor =
            sensors[(self.random.random::<f64>().powi(2) * sensors.len() as f64) as usize].id;
        let (from_ms, to_ms) = match self.random.random_range(0..3) {
            0 => (0, u64::MAX),
            1 => (now_ms - 30_000, u64::MAX),
            _ => {
                let from_ms = self
                    .random
                    .random_range(self.context.timeline.start_ms..=now_ms);
                (from_ms, from_ms + self.random.random_range(1..60_000))
            }
        };
        if self.tasks.len() < MAX_TASKS {
            self.start_read(
                now_ms,
                Purpose::Point,
                Query::new(vec![sensor], from_ms, to_ms),
            );
        } else {
            (self.context.recorder).record_event(Event::QuerySkipped { at_ms: now_ms });
        }
        self.schedule_point_query(now_ms);
    }

    fn start_final_query(&mut self, now_ms: u64) {
        let RunContext {
            scenario,
            topology,
            timeline,
            recorder,
        } = self.context.clone();
        let is_reading = self
            .tasks
            .values()
            .any(|task| matches!(task, Task::Read(_, log) if log.purpose == Purpose::Final));
        let is_settled = || {
            topology
                .list_cell_sensors(self.cell)
                .iter()
                .all(|sensor| recorder.is_settled(&sensor.name))
        };
        let may_finish = self.may_finish.load(Ordering::Acquire) && self.open_submission_count == 0;
        let mut interval_ms = scenario.queries.sweep_interval.ms.min(SETTLE_INTERVAL_MS);
        if is_reading || self.unfinished.is_empty() {
            interval_ms = interval_ms.min(RETRY_DELAY_MS);
        } else if now_ms >= timeline.deadline_ms || (may_finish && is_settled()) {
            self.start_read(
                now_ms,
                Purpose::Final,
                Query::new(self.unfinished.iter().copied().collect(), 0, u64::MAX),
            );
        }
        self.actions
            .push(now_ms + interval_ms, ReaderAction::Finish);
    }

    /// Every read starts from a registry without declarations, so the stations must supply each declaration.
    fn start_read(&mut self, now_ms: u64, purpose: Purpose, query: Query) {
        let ranges = query.sensors.iter().map(|&sensor| SensorRange {
            sensor,
            from_ms: query.from_ms,
            to_ms: query.to_ms,
        });
        let log = QueryLog::new(&self.context, purpose, ranges, now_ms);
        let registry = self.registry.clone();
        let reader = CellReader::new(
            registry,
            self.cell,
            query.with_index_order(),
            ReaderOptions::default(),
            self.random.random(),
        );
        self.start_task(now_ms, Task::Read(Box::new(reader), log));
    }

    fn start_submission(&mut self, now_ms: u64, submission: Submission) {
        for (id, subject) in submission
            .subjects
            .iter()
            .filter(|_| !submission.is_retry)
            .cloned()
        {
            self.context
                .recorder
                .record_event(match submission.compromise_ms {
                    Some(compromise_ms) => Event::Declaring {
                        id,
                        subject,
                        compromise_ms,
                        stored_ms: submission.awaits_attestation.then_some(NEVER),
                        at_ms: now_ms,
                    },
                    None => Event::Withdrawing { id, at_ms: now_ms },
                });
        }
        let writer = RegistryWriter::new(self.registry.clone(), submission.records.clone());
        self.start_task(now_ms, Task::Write(Box::new(writer), submission));
    }

    fn start_task(&mut self, now_ms: u64, mut task: Task) {
        task.get_operation().handle_timeout(now_ms);
        self.next_task_id += 1;
        self.collect_output(now_ms, self.next_task_id, task);
    }

    /// Takes the requests and results of `task`, and keeps it unless it has finished.
    fn collect_output(&mut self, now_ms: u64, task_id: u64, mut task: Task) {
        let is_finished = match &mut task {
            Task::Follow(sweeps) => {
                sweeps.collect_updates(&self.context, self.replica.as_mut(), now_ms);
                let may_restart = has_no_limits(&self.context);
                if let Some(replica) =
                    (self.replica).take_if(|own| own.is_restart_due && may_restart)
                {
                    let (replica, registry, start) = replica.restart();
                    let (state, seed) = ((registry, self.cell, start), self.random.random());
                    sweeps.restart_follower(&self.context, state, seed, now_ms);
                    self.replica = Some(replica);
                    self.cancel_requests(task_id);
                }
                self.has_final_rows()
            }
            Task::Read(reader, log) => self.collect_pages(now_ms, reader, log),
            Task::Write(writer, submission) => writer
                .poll_result()
                .map(|result| self.finish_submission(now_ms, submission, result.is_ok()))
                .is_some(),
            Task::FetchAttestation(sync, submission) => (sync.poll_result())
                .map(|_| self.submit_attestation(now_ms, sync.get_registry(), submission.clone()))
                .is_some(),
        };
        while let Some(request) = task.get_operation().poll_request() {
            self.next_request_id += 1;
            let request_id = self.next_request_id;
            (self.requests).insert(request_id, (task_id, request.request_id, request.station));
            if matches!(task, Task::Follow(_)) {
                self.sweep_request_ids.insert(request_id);
            }
            match (self.context.timeline).is_link_cut(None, Some(request.station), now_ms) {
                true => self.schedule_failure(now_ms, request_id),
                false => self.outgoing.push_back(OutgoingRequest {
                    request_id,
                    ..request
                }),
            }
        }
        if is_finished {
            self.cancel_requests(task_id);
        } else {
            self.tasks.insert(task_id, task);
        }
    }

    fn cancel_requests(&mut self, task_id: u64) {
        let open = (self.requests).extract_if(.., |_, (owner, ..)| *owner == task_id);
        self.cancelled_ids.extend(open.map(|(id, _)| id));
    }

    fn schedule_failure(&mut self, now_ms: u64, request_id: u64) {
        let due_ms = now_ms + ReaderOptions::default().request_timeout_ms;
        self.actions
            .push(due_ms, ReaderAction::FailRequest(request_id));
    }

    fn complete_request(&mut self, now_ms: u64, request_id: u64, response: Option<&[u8]>) {
        if let Some((task_id, task_request_id, station)) = self.requests.remove(&request_id)
            && let Some(mut task) = self.tasks.remove(&task_id)
        {
            if let (Task::Read(_, log), Some(_)) = (&mut task, response) {
                log.add_responder(station);
            }
            (task.get_operation()).handle_response(now_ms, task_request_id, response);
            self.collect_output(now_ms, task_id, task);
        }
    }

    fn collect_pages(&mut self, now_ms: u64, reader: &mut CellReader, log: &mut QueryLog) -> bool {
        let mut finished = Vec::new();
        while let Some(result) = reader.poll_page() {
            match result {
                Ok(page) => {
                    if let Some(replica) = &mut self.replica {
                        replica.add_page(&page, log.purpose == Purpose::Final, now_ms);
                    }
                    finished.extend(log.add_page(&self.context, &page, now_ms));
                }
                Err(error) => {
                    tracing::debug!("read of cell {} failed: {error}", self.cell.0);
                    log.add_error();
                }
            }
        }
        if reader.is_finished() {
            finished.extend(log.finish(&self.context, now_ms));
        }
        for sensor in finished {
            self.unfinished.remove(&sensor);
        }
        reader.is_finished()
    }

    /// Writes back the attestations of an end of service, as `retire` does, or starts over.
    fn submit_attestation(&mut self, now_ms: u64, registry: &Registry, mut submission: Submission) {
        let attestations = registry.list_stored_times(&submission.records[0].id(), self.cell);
        let attestations = attestations.filter(|(record, _)| registry.is_record_effective(record));
        (submission.records).extend(attestations.map(|(record, _)| record.clone()));
        record_stored_times(&self.context, registry, submission.sensors[0], now_ms);
        submission.awaits_attestation = submission.records.len() == 1;
        submission.is_retry = true;
        self.actions.push(now_ms, ReaderAction::Submit(submission));
    }

    fn finish_submission(&mut self, now_ms: u64, submission: &Submission, is_stored: bool) {
        let is_acknowledged = is_stored && !submission.awaits_attestation;
        if !is_acknowledged && now_ms < self.context.timeline.deadline_ms {
            let retry = Submission {
                is_retry: true,
                ..submission.clone()
            };
            let action = match is_stored {
                true => ReaderAction::FetchAttestation(retry),
                false => ReaderAction::Submit(retry),
            };
            return self.actions.push(now_ms + RETRY_DELAY_MS, action);
        }
        for (id, _) in submission.subjects.iter().cloned() {
            self.context
                .recorder
                .record_event(match (is_acknowledged, submission.compromise_ms) {
                    (true, Some(_)) => Event::Declared { id, at_ms: now_ms },
                    (true, None) => Event::Withdrawn { id, at_ms: now_ms },
                    (false, _) => Event::Violation {
                        rule: Rule::Liveness,
                        detail: format!("a record for declaration {id} was never acknowledged"),
                        at_ms: now_ms,
                    },
                });
        }
        self.open_submission_count -= 1;
    }
}

impl Operation for CellReaders {
    fn get_registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    fn handle_response(&mut self, now_ms: u64, request_id: u64, response: Option<&[u8]>) {
        if self.sweep_request_ids.remove(&request_id) {
            self.context.recorder.record_event(Event::SweepTraffic {
                bytes: response.unwrap_or_default().len() as u64,
                at_ms: now_ms,
            });
        }
        let Some(&(.., station)) = self.requests.get(&request_id) else {
            return;
        };
        match (self.context.timeline).is_link_cut(Some(station), None, now_ms) {
            true => self.schedule_failure(now_ms, request_id),
            false => self.complete_request(now_ms, request_id, response),
        }
    }

    fn handle_timeout(&mut self, now_ms: u64) {
        let previous = std::mem::replace(
            &mut self.registry,
            self.context.topology.get_latest_registry(),
        );
        for (task_id, mut task) in std::mem::take(&mut self.tasks) {
            if let Task::Follow(sweeps) = &mut task
                && !Arc::ptr_eq(&previous, &self.registry)
            {
                sweeps.follower.merge_registry(&self.registry);
            }
            task.get_operation().handle_timeout(now_ms);
            self.collect_output(now_ms, task_id, task);
        }
        while let Some(action) = self.actions.pop_due(now_ms) {
            match action {
                ReaderAction::StartSweeps => {
                    let (registry, seed) = (self.registry.clone(), self.random.random());
                    let sweeps = Sweeps::new(&self.context, registry, self.cell, seed);
                    self.start_task(now_ms, Task::Follow(Box::new(sweeps)));
                }
                ReaderAction::Finish => self.start_final_query(now_ms),
                ReaderAction::PointQuery => self.start_point_query(now_ms),
                ReaderAction::FailRequest(request_id) => {
                    self.complete_request(now_ms, request_id, None)
                }
                ReaderAction::FetchAttestation(submission) => {
                    let sync =
                        RegistrySync::new(self.registry.clone(), vec![Scope::Cell(self.cell)]);
                    self.start_task(now_ms, Task::FetchAttestation(Box::new(sync), submission));
                }
                ReaderAction::Submit(submission) => self.start_submission(now_ms, submission),
            }
        }
    }

    fn poll_request(&mut self) -> Option<OutgoingRequest> {
        self.outgoing.pop_front()
    }

    fn get_next_timeout(&self) -> Option<u64> {
        let task_timeouts = self.tasks.values().filter_map(|task| match task {
            Task::Follow(sweeps) => sweeps.follower.get_next_timeout(),
            Task::Read(reader, _) => reader.get_next_timeout(),
            Task::Write(writer, _) => writer.get_next_timeout(),
            Task::FetchAttestation(sync, _) => sync.get_next_timeout(),
        });
        task_timeouts
            .chain([self.actions.get_next_due_ms()])
            .min()
            .filter(|_| !self.is_finished())
    }
}

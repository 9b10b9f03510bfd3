//! Runs the procedures of `pastnet replace-station` and `pastnet recover-cell` on the simulated
//! clock and network.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{self, Wake, Waker};

use anyhow::{Context, Result};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, LocalBoxFuture, pending, select};
use futures::stream::{FuturesUnordered, StreamExt};
use pastnet_admin::{OperatorEnvironment, Procedure};
use pastnet_client::{Operation, OutgoingRequest, RegistrySync, RegistryWriter};
use pastnet_deployment::{Change, ChangeBuilder};
use pastnet_evidence::read::{Request, Response};
use pastnet_evidence::{Record, RecordBody, Registry, Scope};
use pastnet_protocol::{CellId, StationId};

use super::provisioning::SimulatedDeployment;
use crate::history::Event;
use crate::processes::succession::{
    OPTIONS, RETRY_DELAY_MS, describe_successors, list_successions,
};
use crate::scenario::FaultKind;
use crate::schedule::Schedule;
use crate::timeline::ScheduledFault;
use crate::workload::RunContext;

/// The state that the procedures share with the [`Operator`] that polls them.
struct Environment {
    context: RunContext,
    deployment: Arc<SimulatedDeployment>,
    now_ms: Cell<u64>,
    registry: RefCell<Arc<Registry>>,
    timers: RefCell<Schedule<oneshot::Sender<()>>>,
    next_request_id: Cell<u64>,
    outgoing: RefCell<VecDeque<OutgoingRequest>>,
    pending: RefCell<BTreeMap<u64, oneshot::Sender<Option<Vec<u8>>>>>,
    unpublished_records: RefCell<Vec<Record>>,
    /// The committed changes, until the simulator starts their new stations.
    installations: RefCell<VecDeque<Change>>,
}

impl Environment {
    /// Queues `message` at once. The result is `None` if the connection fails.
    fn send_message(
        &self,
        station: StationId,
        message: Vec<u8>,
    ) -> impl Future<Output = Option<Vec<u8>>> + use<> {
        let request_id = self.next_request_id.replace(self.next_request_id.get() + 1);
        let (sender, receiver) = oneshot::channel();
        self.pending.borrow_mut().insert(request_id, sender);
        self.outgoing.borrow_mut().push_back(OutgoingRequest {
            request_id,
            station,
            message,
            is_follower: false,
        });
        receiver.map(|response| response.ok().flatten())
    }

    /// Drives `operation` until `poll_result` returns a value, and adopts its registry.
    async fn run_operation<O: Operation, T>(
        &self,
        mut operation: O,
        poll_result: impl Fn(&O) -> Option<T>,
    ) -> T {
        let mut responses = FuturesUnordered::new();
        operation.handle_timeout(self.now_ms.get());
        loop {
            if let Some(result) = poll_result(&operation) {
                self.registry.replace(operation.get_registry().clone());
                return result;
            }
            while let Some(OutgoingRequest {
                request_id,
                station,
                message,
                ..
            }) = operation.poll_request()
            {
                responses.push(
                    (self.send_message(station, message))
                        .map(move |response| (request_id, response)),
                );
            }
            let response = pin!(async {
                match responses.next().await {
                    Some(response) => response,
                    None => pending().await,
                }
            });
            let due_ms = operation.get_next_timeout().unwrap_or(u64::MAX);
            let timeout = pin!(self.sleep(due_ms.saturating_sub(self.now_ms.get())));
            match select(response, timeout).await {
                Either::Left(((request_id, response), _)) => {
                    operation.handle_response(self.now_ms.get(), request_id, response.as_deref())
                }
                Either::Right(_) => operation.handle_timeout(self.now_ms.get()),
            }
        }
    }

    /// Performs the `replace` and `recover` faults one after another, and repeats a failed attempt.
    async fn perform_successions(self: Rc<Self>) {
        for (fault, index) in list_successions(&self.context).into_iter().zip(0..) {
            self.sleep(fault.start_ms.saturating_sub(self.now_ms.get()))
                .await;
            let mut procedure = Procedure {
                environment: &*self,
                issuer: &self.deployment.provisioned.issuer,
                rng: self.context.timeline.create_random("succession", index),
                reason: "scenario",
            };
            while let Err(error) = self.perform_succession(&mut procedure, fault).await {
                tracing::warn!("repeating a failed replacement or recovery: {error:#}");
                self.sleep(RETRY_DELAY_MS).await;
            }
        }
    }

    async fn perform_succession(
        &self,
        procedure: &mut Procedure<'_, Self, impl rand::CryptoRng>,
        fault: &ScheduledFault,
    ) -> Result<()> {
        let successors = describe_successors(&self.context, fault);
        if fault.kind != (FaultKind::Recover {}) {
            for successor in &successors {
                procedure.replace_station(successor, OPTIONS).await?;
            }
            return Ok(());
        }
        let (cell, successions) = procedure.prepare_recovery(&successors).await?;
        self.commit_change(procedure.sign_recovery(cell, &successions)?)?;
        // After a failure the command tells the operator to run `pastnet publish`.
        while self.publish_changes(&[cell]).await.is_err() {
            self.sleep(RETRY_DELAY_MS).await;
        }
        Ok(())
    }
}

impl OperatorEnvironment for Environment {
    fn get_time_ms(&self) -> u64 {
        self.now_ms.get()
    }

    /// No adversary of the simulator finds a retired disk.
    fn is_disk_erased(&self, _: &pastnet_evidence::Station) -> bool {
        true
    }

    async fn sleep(&self, duration_ms: u64) {
        let (sender, receiver) = oneshot::channel();
        let due_ms = self.now_ms.get().saturating_add(duration_ms);
        self.timers.borrow_mut().push(due_ms, sender);
        receiver.await.expect("the timer outlives this future");
    }

    async fn send_request(&self, station: StationId, request: &Request) -> Result<Response> {
        let response = self.send_message(station, request.encode()).await;
        Ok(Response::decode(&response.context("connection failed")?)?)
    }

    fn get_registry(&self) -> Arc<Registry> {
        self.registry.borrow().clone()
    }

    /// A simulation has one operator with the root key, so the other cells hold no unknown station.
    async fn refresh_registry(&self, cells: &[CellId]) -> Result<()> {
        let scopes = cells.iter().copied().map(Scope::Cell).collect();
        let sync = RegistrySync::new(self.get_registry(), scopes);
        self.run_operation(sync, RegistrySync::poll_result).await?;
        Ok(())
    }

    fn insert_records(&self, records: Vec<Record>) {
        Arc::make_mut(&mut self.registry.borrow_mut()).insert_valid(records);
    }

    fn get_lease_holder(&self) -> pastnet_evidence::Hash {
        Default::default()
    }

    fn start_change(&self) -> Result<ChangeBuilder> {
        let provisioned = &self.deployment.provisioned;
        Ok(ChangeBuilder::new(
            Registry::clone(&self.get_registry()),
            provisioned.coverage.clone(),
            provisioned.root_key.clone(),
            self.now_ms.get(),
        ))
    }

    fn commit_change(&self, change: Change) -> Result<()> {
        for record in &change.records {
            if let RecordBody::Recovery(recovery) = record.get_body() {
                self.context.recorder.record_event(Event::Recovered {
                    cell: self.context.topology.find_cell(recovery.cell),
                    at_ms: self.now_ms.get(),
                });
            }
        }
        self.registry.replace(Arc::new(change.registry.clone()));
        (self.unpublished_records.borrow_mut()).extend(change.records.iter().cloned());
        self.installations.borrow_mut().push_back(change);
        Ok(())
    }

    async fn publish_changes(&self, _: &[CellId]) -> Result<()> {
        let records = self.unpublished_records.borrow().clone();
        let writer = RegistryWriter::new(self.get_registry(), records);
        (self.run_operation(writer, RegistryWriter::poll_result)).await?;
        self.unpublished_records.take();
        self.context.topology.update_registry(self.get_registry());
        Ok(())
    }
}

/// Is set when a future asks to be polled again.
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Polls the procedures of a run's `replace` and `recover` faults.
pub struct Operator {
    environment: Rc<Environment>,
    /// `None` once all are complete.
    successions: Option<LocalBoxFuture<'static, ()>>,
}

impl Operator {
    pub fn new(context: &RunContext, deployment: &Arc<SimulatedDeployment>, now_ms: u64) -> Self {
        let environment = Rc::new(Environment {
            context: context.clone(),
            deployment: deployment.clone(),
            now_ms: Cell::new(now_ms),
            registry: RefCell::new(context.topology.registry.clone()),
            timers: RefCell::default(),
            next_request_id: Cell::new(0),
            outgoing: RefCell::default(),
            pending: RefCell::default(),
            unpublished_records: RefCell::default(),
            installations: RefCell::default(),
        });
        let successions = Some(environment.clone().perform_successions().boxed_local());
        let mut operator = Self {
            environment,
            successions,
        };
        operator.handle_timeout(now_ms);
        operator
    }

    pub fn is_finished(&self) -> bool {
        self.successions.is_none()
    }

    /// Returns each committed change once, so that its new stations are started.
    pub fn poll_installation(&mut self) -> Option<Change> {
        self.environment.installations.borrow_mut().pop_front()
    }
}

impl Operation for Operator {
    fn handle_response(&mut self, now_ms: u64, request_id: u64, response: Option<&[u8]>) {
        if let Some(sender) = self.environment.pending.borrow_mut().remove(&request_id) {
            // The procedure may have stopped waiting for it.
            let _ = sender.send(response.map(<[u8]>::to_vec));
        }
        self.handle_timeout(now_ms);
    }

    fn handle_timeout(&mut self, now_ms: u64) {
        self.environment.now_ms.set(now_ms);
        while let Some(timer) = self.environment.timers.borrow_mut().pop_due(now_ms) {
            let _ = timer.send(());
        }
        // The executors of `futures` refuse to nest, which rayon's work stealing would make them do.
        let flag = Arc::new(WakeFlag(AtomicBool::new(true)));
        let waker = Waker::from(flag.clone());
        while flag.0.swap(false, Ordering::Relaxed) {
            let context = &mut task::Context::from_waker(&waker);
            (self.successions).take_if(|future| future.poll_unpin(context).is_ready());
        }
    }

    fn poll_request(&mut self) -> Option<OutgoingRequest> {
        self.environment.outgoing.borrow_mut().pop_front()
    }

    fn get_next_timeout(&self) -> Option<u64> {
        Some(self.environment.timers.borrow().get_next_due_ms())
    }

    /// Only the transport of a real client asks for it.
    fn get_registry(&self) -> &Arc<Registry> {
        &self.environment.context.topology.registry
    }
}

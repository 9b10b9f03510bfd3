//! The operator's procedure for replacing a station and for recovering a cell, on the simulated network.
//!
//! It follows `pastnet replace-station` and `pastnet recover-cell`: revoke the station, collect the
//! statements that it signed, sign the change with the production builder, and publish it.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use pastnet_client::{
    CollectionKind, Operation, OutgoingRequest, RegistryWriter, StatementCollector,
};
use pastnet_deployment::{Change, ChangeBuilder, Succession, list_station_cells};
use pastnet_evidence::Registry;
use pastnet_protocol::StationId;

use super::provisioning::SimulatedDeployment;
use crate::history::Event;
use crate::scenario::FaultKind;
use crate::workload::RunContext;

/// The pause before a failed step is repeated.
const RETRY_DELAY_MS: u64 = 3_000;
/// The number of request ids that are reserved for one step.
const STEP_REQUEST_IDS: u64 = 1 << 32;

enum Stage {
    Waiting,
    Collecting,
    Publishing,
    Finished,
}

/// One `replace` or `recover` fault in progress.
pub struct Operator {
    context: RunContext,
    deployment: Arc<SimulatedDeployment>,
    is_recovery: bool,
    /// Ascending.
    retired_stations: Vec<StationId>,
    registry: Arc<Registry>,
    stage: Stage,
    next_step_ms: u64,
    /// The registry write in progress, with its records for a retry.
    writer: Option<RegistryWriter>,
    records: Vec<pastnet_evidence::Record>,
    collector: Option<StatementCollector>,
    /// Added to the request ids of the present step, so that late answers to earlier steps match nothing.
    first_request_id: u64,
    /// The signed change with each retired station, until the driver installs the successors.
    installation: Option<(Change, Vec<StationId>)>,
}

impl Operator {
    /// Creates an operator for each `replace` and `recover` fault.
    pub fn create_all(context: &RunContext, deployment: &Arc<SimulatedDeployment>) -> Vec<Self> {
        let faults = context
            .timeline
            .faults
            .iter()
            .filter(|fault| fault.kind.is_succession());
        faults
            .map(|fault| Self {
                context: context.clone(),
                deployment: deployment.clone(),
                is_recovery: matches!(fault.kind, FaultKind::Recover {}),
                retired_stations: Vec::from_iter(BTreeSet::from_iter(fault.stations.clone())),
                registry: context.topology.registry.clone(),
                stage: Stage::Waiting,
                next_step_ms: fault.start_ms,
                writer: None,
                records: Vec::new(),
                collector: None,
                first_request_id: 0,
                installation: None,
            })
            .collect()
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.stage, Stage::Finished)
    }

    /// Returns, once, the change and the retired stations in the order of its new stations.
    pub fn poll_installation(&mut self) -> Option<(Change, Vec<StationId>)> {
        self.installation.take()
    }

    /// Performs the step that is due, if any.
    pub fn advance(&mut self, now_ms: u64) -> Result<()> {
        if let Some(result) = self.writer.as_ref().and_then(RegistryWriter::poll_result) {
            self.writer = None;
            if result.is_ok() {
                self.records.clear();
                self.context.topology.update_registry(self.registry.clone());
            } else {
                self.next_step_ms = now_ms + RETRY_DELAY_MS;
            }
        }
        if let Some(collector) =
            (self.collector).take_if(|collector| collector.poll_result().is_some())
        {
            if collector.poll_result() == Some(Ok(())) {
                self.first_request_id += STEP_REQUEST_IDS;
                return self.start_publication(now_ms, &collector);
            }
            self.next_step_ms = now_ms + RETRY_DELAY_MS;
        }
        if now_ms < self.next_step_ms || self.writer.is_some() || self.collector.is_some() {
            return Ok(());
        }
        self.first_request_id += STEP_REQUEST_IDS;
        if !self.records.is_empty() {
            self.start_write(now_ms);
            return Ok(());
        }
        match self.stage {
            Stage::Waiting => self.start_revocation(now_ms)?,
            Stage::Collecting => self.start_collection(now_ms),
            Stage::Publishing | Stage::Finished => self.stage = Stage::Finished,
        }
        Ok(())
    }

    fn start_builder(&self, now_ms: u64) -> ChangeBuilder {
        let provisioned = &self.deployment.provisioned;
        ChangeBuilder::new(
            (*self.registry).clone(),
            provisioned.coverage.clone(),
            provisioned.root_key.clone(),
            now_ms,
        )
    }

    fn start_revocation(&mut self, now_ms: u64) -> Result<()> {
        self.registry = self.context.topology.get_latest_registry();
        self.stage = Stage::Collecting;
        if !self.is_recovery {
            let mut builder = self.start_builder(now_ms);
            self.retired_stations
                .iter()
                .try_for_each(|station| builder.revoke_station(*station, "scenario"))?;
            self.publish_change(now_ms, &builder.finish());
        }
        Ok(())
    }

    fn start_collection(&mut self, now_ms: u64) {
        let kind = if self.is_recovery {
            CollectionKind::Recovery
        } else {
            CollectionKind::Replacement
        };
        let collector =
            StatementCollector::new(self.registry.clone(), kind, &self.retired_stations, now_ms);
        self.collector.insert(collector).handle_timeout(now_ms);
    }

    /// Returns the write or the collection in progress.
    fn get_operation(&mut self) -> Option<&mut dyn Operation> {
        match (&mut self.writer, &mut self.collector) {
            (Some(writer), _) => Some(writer),
            (_, Some(collector)) => Some(collector),
            (None, None) => None,
        }
    }

    fn start_publication(&mut self, now_ms: u64, collector: &StatementCollector) -> Result<()> {
        let mut successions = Vec::new();
        for station in &self.retired_stations {
            let retired = self
                .registry
                .get_station(*station)
                .context("the retired station is unknown")?;
            successions.push(Succession::new(
                retired,
                &format!("{}-successor", retired.name),
                collector.build_history(*station),
            ));
        }
        let (issuer, first_retired) = (&self.deployment.provisioned.issuer, successions[0].retired);
        let mut random = self
            .context
            .timeline
            .create_random("succession", first_retired.0.into());
        let mut builder = self.start_builder(now_ms);
        if self.is_recovery {
            let cell = *list_station_cells(&self.registry, first_retired)
                .first()
                .context("the lost station holds no slot")?;
            builder.recover_cell(issuer, cell, &successions, "scenario", &mut random)?;
            let cell = self.context.topology.find_cell(cell);
            self.context.recorder.record_event(Event::Recovered {
                cell,
                at_ms: now_ms,
            });
        } else {
            for succession in &successions {
                builder.replace_station(issuer, succession, "scenario", &mut random)?;
            }
        }
        let change = builder.finish();
        self.publish_change(now_ms, &change);
        self.installation = Some((change, self.retired_stations.clone()));
        self.stage = Stage::Publishing;
        Ok(())
    }

    fn publish_change(&mut self, now_ms: u64, change: &Change) {
        self.registry = Arc::new(change.registry.clone());
        self.records = change.records.clone();
        self.start_write(now_ms);
    }

    fn start_write(&mut self, now_ms: u64) {
        self.writer
            .insert(RegistryWriter::new(
                self.registry.clone(),
                self.records.clone(),
            ))
            .handle_timeout(now_ms);
    }
}

impl Operation for Operator {
    fn handle_response(&mut self, now_ms: u64, request_id: u64, response: Option<&[u8]>) {
        if let Some(request_id) = request_id.checked_sub(self.first_request_id)
            && let Some(operation) = self.get_operation()
        {
            operation.handle_response(now_ms, request_id, response);
        }
    }

    fn handle_timeout(&mut self, now_ms: u64) {
        if let Some(operation) = self.get_operation() {
            operation.handle_timeout(now_ms);
        }
    }

    fn poll_request(&mut self) -> Option<OutgoingRequest> {
        let request = self.get_operation()?.poll_request()?;
        Some(OutgoingRequest {
            request_id: self.first_request_id + request.request_id,
            ..request
        })
    }

    fn get_next_timeout(&self) -> Option<u64> {
        match (&self.writer, &self.collector) {
            (Some(writer), _) => writer.get_next_timeout(),
            (_, Some(collector)) => collector.get_next_timeout(),
            (None, None) => (!self.is_finished()).then_some(self.next_step_ms),
        }
    }

    fn get_registry(&self) -> &Arc<Registry> {
        &self.registry
    }
}

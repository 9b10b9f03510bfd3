//! The operator's procedure for replacing a station and for recovering a cell, on the simulated network.
//!
//! It follows `pastnet replace-station` and `pastnet recover-cell`: revoke the station, collect the
//! statements that it signed, sign the change with the production builder, and publish it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use anyhow::{Context, Result};
use pastnet_client::{Operation, OutgoingRequest, RegistryWriter};
use pastnet_deployment::{
    Change, ChangeBuilder, SigningHistory, Succession, get_exposure_limit, list_station_cells,
};
use pastnet_evidence::read::{Request, Response};
use pastnet_evidence::{Registry, SignatureVerifier};
use pastnet_protocol::{CellId, StationId};

use super::provisioning::SimulatedDeployment;
use crate::history::Event;
use crate::scenario::FaultKind;
use crate::workload::RunContext;

/// The pause between a revocation and the collection of statements, and between attempts.
const STEP_DELAY_MS: u64 = 3_000;
/// How long a round of the collection waits for the members.
const COLLECTION_TIME_MS: u64 = 2_000;

enum Stage {
    Waiting,
    Revoking,
    Collecting,
    Publishing,
    Finished,
}

/// One `replace` or `recover` fault in progress.
pub struct Operator {
    context: RunContext,
    deployment: Arc<SimulatedDeployment>,
    is_recovery: bool,
    histories: BTreeMap<StationId, SigningHistory>,
    registry: Arc<Registry>,
    stage: Stage,
    next_step_ms: u64,
    /// The registry write in progress, with its records for a retry.
    writer: Option<RegistryWriter>,
    records: Vec<pastnet_evidence::Record>,
    /// The cell, signer and member of each statement request that has no answer yet.
    unanswered: BTreeMap<u64, (CellId, StationId, StationId)>,
    /// Added to the request ids of the present step, so that late answers to earlier steps match nothing.
    first_request_id: u64,
    requests: VecDeque<OutgoingRequest>,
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
                histories: fault
                    .stations
                    .iter()
                    .map(|station| (*station, SigningHistory::default()))
                    .collect(),
                registry: context.topology.registry.clone(),
                stage: Stage::Waiting,
                next_step_ms: fault.start_ms,
                writer: None,
                records: Vec::new(),
                unanswered: BTreeMap::new(),
                first_request_id: 0,
                requests: VecDeque::new(),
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
            self.next_step_ms = now_ms + STEP_DELAY_MS;
            if result.is_ok() {
                self.records.clear();
                self.context.topology.update_registry(self.registry.clone());
            }
        }
        if now_ms < self.next_step_ms || self.writer.is_some() {
            return Ok(());
        }
        self.first_request_id += 1 << 32;
        if !self.records.is_empty() {
            self.start_write(now_ms);
            return Ok(());
        }
        self.next_step_ms = now_ms + COLLECTION_TIME_MS;
        match self.stage {
            Stage::Waiting => self.start_revocation(now_ms)?,
            Stage::Collecting if self.has_enough_answers() => self.start_publication(now_ms)?,
            Stage::Revoking | Stage::Collecting => self.request_statements(now_ms),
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
        self.stage = Stage::Revoking;
        if !self.is_recovery {
            let mut builder = self.start_builder(now_ms);
            self.histories
                .keys()
                .try_for_each(|station| builder.revoke_station(*station, "scenario"))?;
            self.publish_change(now_ms, &builder.finish());
        }
        Ok(())
    }

    fn request_statements(&mut self, now_ms: u64) {
        self.stage = Stage::Collecting;
        self.unanswered.clear();
        for &signer in self.histories.keys() {
            let from_period = get_exposure_limit(&self.registry, signer, now_ms);
            for cell in list_station_cells(&self.registry, signer) {
                let message = Request::ListStatements {
                    cell,
                    signer,
                    from_period,
                    after: None,
                }
                .encode();
                let members = self.registry.get_members(cell).unwrap_or_default().iter();
                for station in members
                    .map(|member| member.station)
                    .filter(|station| !self.histories.contains_key(station))
                {
                    let request_id = self.first_request_id + self.unanswered.len() as u64;
                    self.unanswered.insert(request_id, (cell, signer, station));
                    self.requests.push_back(OutgoingRequest {
                        request_id,
                        station,
                        message: message.clone(),
                    });
                }
            }
        }
    }

    /// A replacement needs a quorum of each cell, and a recovery all survivors.
    fn has_enough_answers(&self) -> bool {
        let quorum = self.registry.parameters().quorum;
        let max_silent_count = if self.is_recovery {
            0
        } else {
            (quorum.slot_count() - quorum.size()).saturating_sub(self.histories.len())
        };
        let count_silent = |cell| {
            self.unanswered
                .values()
                .filter(|entry| entry.0 == cell)
                .map(|entry| entry.2)
                .collect::<BTreeSet<_>>()
                .len()
        };
        self.unanswered
            .values()
            .all(|(cell, ..)| count_silent(*cell) <= max_silent_count)
    }

    fn start_publication(&mut self, now_ms: u64) -> Result<()> {
        let mut successions = Vec::new();
        for (station, history) in &self.histories {
            let retired = self
                .registry
                .get_station(*station)
                .context("the retired station is unknown")?;
            successions.push(Succession::new(
                retired,
                &format!("{}-successor", retired.name),
                history.clone(),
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
        self.installation = Some((change, self.histories.keys().copied().collect()));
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
        if let (Some(writer), Some(request_id)) = (
            &mut self.writer,
            request_id.checked_sub(self.first_request_id),
        ) {
            writer.handle_response(now_ms, request_id, response);
        } else if let Some(Ok(Response::Statements {
            statements,
            has_more: false,
        })) = response.map(Response::decode)
            && let Some((_, signer, _)) = self.unanswered.remove(&request_id)
            && let Some(history) = self.histories.get_mut(&signer)
        {
            history.add_statements(
                &self.registry,
                &mut SignatureVerifier::default(),
                signer,
                &statements,
            );
        }
    }

    fn handle_timeout(&mut self, now_ms: u64) {
        if let Some(writer) = &mut self.writer {
            writer.handle_timeout(now_ms);
        }
    }

    fn poll_request(&mut self) -> Option<OutgoingRequest> {
        self.requests.pop_front().or_else(|| {
            let request = self.writer.as_mut()?.poll_request()?;
            Some(OutgoingRequest {
                request_id: self.first_request_id + request.request_id,
                ..request
            })
        })
    }

    fn get_next_timeout(&self) -> Option<u64> {
        match &self.writer {
            Some(writer) => writer.get_next_timeout(),
            None => (!self.is_finished()).then_some(self.next_step_ms),
        }
    }

    fn get_registry(&self) -> &Arc<Registry> {
        &self.registry
    }
}

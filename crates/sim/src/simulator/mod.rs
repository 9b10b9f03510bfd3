//! Runs a scenario on a virtual clock, network and disks, with the production sensor, station and
//! reader code. A run is a function of its scenario alone.

mod certificates;
mod host;
mod probes;
mod provisioning;
mod succession;
pub mod trace;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use pastnet_client::Operation;
use pastnet_deployment::Change;
use pastnet_notary::Output;
use pastnet_protocol::StationId;
use pastnet_storage::MemoryFileSystem;
use pastnet_transport::RequestNumber;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::checker::Report;
use crate::history::{HistoryWriter, Rule};
use crate::recorder::Recorder;
use crate::scenario::{FaultKind, Scenario};
use crate::schedule::Schedule;
use crate::settling::list_unsettled_conditions;
use crate::station::Traffic;
use crate::timeline::{Timeline, Transition};
use crate::topology::Topology;
use crate::workload::{CellReaders, Field, RunContext, issue_sensors};
use host::{Host, Packet};
use provisioning::{PROVISIONING_TIME_MS, SimulatedDeployment, get_deployment};
use succession::Operator;

/// Stations start this long before the workload.
const WARM_UP_MS: u64 = 3_000;
/// Each packet takes from 1 ms to this, in addition to the scenario's delays.
const MAX_LATENCY_MS: u64 = 3;
/// The client's `request_timeout_ms`.
const REQUEST_IDLE_TIMEOUT_MS: u64 = 10_000;
/// How often the end of the workload is tested for.
const COMPLETION_CHECK_INTERVAL_MS: u64 = 1_000;
/// How often the stations' storage use is sampled, if the scenario sets `max_usage_growth`.
const USAGE_SAMPLE_INTERVAL_MS: u64 = 10_000;
/// A seal waits this long, plus two testimony intervals, for the missing testimony of a reading.
const MAX_WITNESS_DELAY_MS: u64 = 60_000;
/// The workload starts this long after a key period's start at most, so some runs cross into the next.
const START_OFFSET_RANGE_MS: std::ops::Range<u64> = 3_100_000..3_600_000;

enum Event {
    Deliver(StationId, Packet),
    /// The request with this id fails unless its connection has delivered bytes meanwhile.
    CheckRequest(u64),
    /// A response, or a refused connection, for the request with this simulator-wide id.
    Respond(u64, Option<Vec<u8>>),
    Reply(StationId, Vec<u8>),
    Transition(Transition),
    /// Copies the data directories for the `old_disk` fault at this index.
    Snapshot(usize),
    SampleUsage,
    CheckCompletion,
}

struct World {
    context: RunContext,
    now_ms: u64,
    random: ChaCha8Rng,
    events: Schedule<Event>,
    /// By station id.
    hosts: Vec<Host>,
    /// The arrival time of the last message on each link, which later ones do not overtake.
    link_arrivals_ms: BTreeMap<(StationId, StationId), u64>,
    field: Field,
    /// False once frames no longer reach the stations.
    is_radio_connected: bool,
    readers: Vec<CellReaders>,
    operator: Operator,
    scanner: Option<probes::SecretScanner>,
    certificates: certificates::CertificateProbe,
    deployment: Arc<SimulatedDeployment>,
    /// The client, as in [`Self::get_client`], its request id and the station of each request in progress.
    requests: BTreeMap<u64, (usize, u64, StationId)>,
    request_count: u32,
    /// When each connection of a client to a station last delivered bytes.
    response_times_ms: BTreeMap<(StationId, u64), u64>,
    may_finish: Arc<AtomicBool>,
}

/// Simulates `scenario` and checks its history, which is also written to `writer`.
pub fn simulate_scenario(scenario: &Scenario, writer: Option<HistoryWriter>) -> Result<Report> {
    let mut world = World::new(scenario, writer)?;
    while !world.readers.iter().all(CellReaders::is_finished) {
        world.step()?;
    }
    world.check_hosts()?;
    let mut report = world.context.recorder.finish()?;
    let (timeline, mut traffic) = (&world.context.timeline, Traffic::default());
    (world.hosts.into_iter()).for_each(|host| traffic.merge(host.traffic));
    traffic.reading_count =
        (report.timeliness).count_samples(timeline.warm_up_end_ms, timeline.end_ms);
    report.backhaul = Some(traffic);
    Ok(report)
}

impl World {
    fn new(scenario: &Scenario, writer: Option<HistoryWriter>) -> Result<Self> {
        let deployment = get_deployment(scenario)?;
        let provisioned = &deployment.provisioned;
        let topology = Arc::new(Topology::new(
            scenario,
            deployment.registry.clone(),
            &provisioned.coverage,
        )?);
        let mut random = crate::create_random(scenario.seed, "network", 0);
        let start_ms = PROVISIONING_TIME_MS + random.random_range(START_OFFSET_RANGE_MS);
        let timeline = Arc::new(Timeline::new(scenario, &topology, start_ms)?);
        trace::set_time_ms(-(WARM_UP_MS as i64));
        let recorder = Recorder::start(&topology, &timeline, writer);
        let sensors = issue_sensors(&topology, scenario.lora, &provisioned.issuer, start_ms)?;
        let context = RunContext {
            scenario: Arc::new(scenario.clone()),
            topology,
            timeline: timeline.clone(),
            recorder,
        };

        probes::record_assured_quorums(&context);

        let mut events = Schedule::default();
        for (fault_index, fault) in timeline.faults.iter().enumerate() {
            if let FaultKind::OldDisk { age } = fault.kind {
                events.push(fault.start_ms - age.ms, Event::Snapshot(fault_index));
            }
        }
        for transition in timeline.list_transitions().into_iter().rev() {
            events.push(transition.at_ms, Event::Transition(transition));
        }
        events.push(timeline.end_ms, Event::CheckCompletion);
        if scenario.expect.max_usage_growth.is_some() {
            events.push(start_ms, Event::SampleUsage);
        }
        let may_finish = Arc::new(AtomicBool::new(false));
        let hosts = (0..).zip(&deployment.key_directories);
        Ok(Self {
            now_ms: start_ms - WARM_UP_MS,
            random,
            events,
            hosts: hosts
                .map(|(id, keys)| {
                    Host::new(context.clone(), StationId(id), keys, start_ms - WARM_UP_MS)
                })
                .collect(),
            link_arrivals_ms: BTreeMap::new(),
            field: Field::new(context.clone(), 0, sensors)?,
            is_radio_connected: true,
            readers: (CellReaders::create_all(&context, &provisioned.operator_key, &may_finish)?)
                .into_iter()
                .map(CellReaders::with_replica)
                .collect::<Result<_>>()?,
            operator: Operator::new(&context, &deployment, start_ms - WARM_UP_MS),
            scanner: probes::SecretScanner::create(&context, &provisioned.issuer)?,
            certificates: Default::default(),
            deployment: deployment.clone(),
            requests: BTreeMap::new(),
            request_count: 0,
            response_times_ms: BTreeMap::new(),
            may_finish,
            context,
        })
    }

    /// Advances the clock to the next due time and performs everything that is due.
    fn step(&mut self) -> Result<()> {
        let timeouts = (self.hosts.iter().map(Host::get_next_timeout))
            .chain(self.readers.iter().filter_map(Operation::get_next_timeout))
            .chain(self.operator.get_next_timeout())
            .chain([self.field.get_next_timeout(), self.events.get_next_due_ms()]);
        self.now_ms = timeouts.min().unwrap_or(u64::MAX).max(self.now_ms + 1);
        let now_ms = self.now_ms;
        trace::set_time_ms(now_ms as i64 - self.context.timeline.start_ms as i64);
        while let Some(event) = self.events.pop_due(now_ms) {
            self.handle_event(event);
        }
        let mut outputs = Vec::new();
        for host_index in 0..self.hosts.len() {
            if std::mem::take(&mut self.hosts[host_index].has_lost_connections) {
                self.close_connections(self.hosts[host_index].station);
            }
            if self.hosts[host_index].get_next_timeout() <= now_ms {
                self.hosts[host_index].run(now_ms, &mut outputs);
                let sender = self.hosts[host_index].station;
                outputs
                    .drain(..)
                    .for_each(|output| self.send_output(sender, output));
            }
        }
        self.field.handle_timeout(now_ms)?;
        while let Some((station, datagram)) = self.field.poll_frame() {
            if let Some(scanner) = &mut self.scanner {
                scanner.add_frame(&self.context.topology.registry, &datagram);
            }
            let station = self.hosts[usize::from(station.0)]
                .successor
                .unwrap_or(station);
            if self.is_radio_connected {
                (self.certificates).observe_frame(&self.context, station, &datagram, now_ms);
                self.send_event(Event::Deliver(station, Packet::Radio(datagram)));
            }
        }
        (0..=self.readers.len()).for_each(|client_index| self.run_client(client_index));
        while let Some(change) = self.operator.poll_installation() {
            self.install_successors(&change)?;
        }
        Ok(())
    }

    fn handle_event(&mut self, event: Event) {
        let (now_ms, timeline) = (self.now_ms, &self.context.timeline);
        match event {
            Event::Deliver(station, packet) => {
                trace::log_packet(station, &packet);
                let Some(host) = self.hosts.get_mut(usize::from(station.0)) else {
                    return;
                };
                match host.receive_packet(now_ms, packet) {
                    Some(Packet::Request(id, _)) => self.send_event(Event::Respond(id, None)),
                    Some(Packet::Peer(sender, _)) => {
                        self.send_packet(station, sender, Packet::Unreachable(station))
                    }
                    _ => {}
                }
            }
            Event::CheckRequest(id) => {
                if let Some((.., station)) = self.requests.get(&id) {
                    let response_ms = self
                        .response_times_ms
                        .get(&(*station, id >> 32))
                        .copied()
                        .unwrap_or(0);
                    match response_ms + REQUEST_IDLE_TIMEOUT_MS {
                        due_ms if due_ms > now_ms => {
                            self.events.push(due_ms, Event::CheckRequest(id))
                        }
                        _ => self.handle_event(Event::Respond(id, None)),
                    }
                }
            }
            Event::Respond(id, response) => {
                if let Some((client_index, request_id, _)) = self.requests.remove(&id) {
                    self.get_client(client_index).handle_response(
                        now_ms,
                        request_id,
                        response.as_deref(),
                    );
                }
            }
            Event::Reply(station, datagram) => self.field.handle_reply(now_ms, station, &datagram),
            Event::Transition(transition) => {
                for station in &timeline.faults[transition.fault_index].stations {
                    self.hosts[usize::from(station.0)].apply_transition(now_ms, transition);
                }
            }
            Event::Snapshot(fault_index) => {
                for station in &timeline.faults[fault_index].stations {
                    self.hosts[usize::from(station.0)].take_snapshot(fault_index);
                }
            }
            Event::SampleUsage => {
                probes::record_usage(&self.context, &self.hosts, now_ms);
                (self.events).push(now_ms + USAGE_SAMPLE_INTERVAL_MS, Event::SampleUsage);
            }
            Event::CheckCompletion
                if self.field.is_finished()
                    && self.operator.is_finished()
                    && self.list_unsettled_conditions().is_empty() =>
            {
                self.may_finish.store(true, Ordering::Release);
            }
            Event::CheckCompletion => self.events.push(
                now_ms + COMPLETION_CHECK_INTERVAL_MS,
                Event::CheckCompletion,
            ),
        }
    }

    /// Numbers the readers first, then the operator.
    fn get_client(&mut self, client_index: usize) -> &mut dyn Operation {
        match self.readers.get_mut(client_index) {
            Some(reader) => reader,
            None => &mut self.operator,
        }
    }

    /// Starts each new station of `change` instead of the one whose addresses it has.
    fn install_successors(&mut self, change: &Change) -> Result<()> {
        let get_address = |station| Some(change.registry.get_station(station)?.radio_address);
        for keys in &change.stations {
            let directory = MemoryFileSystem::new(0);
            keys.write_files(
                &change.registry,
                &self.deployment.provisioned.issuer,
                &directory,
            )?;
            let retired = (self.hosts.iter_mut())
                .rfind(|host| get_address(host.station) == get_address(keys.station));
            (retired.context("a new station replaces none")?).retire(keys.station);
            self.hosts.push(Host::new(
                self.context.clone(),
                keys.station,
                &directory.take_snapshot(),
                self.now_ms,
            ));
        }
        Ok(())
    }

    fn run_client(&mut self, client_index: usize) {
        let now_ms = self.now_ms;
        let client = self.get_client(client_index);
        if client
            .get_next_timeout()
            .is_some_and(|due_ms| due_ms <= now_ms)
        {
            client.handle_timeout(now_ms);
        }
        while let Some(request) = self.get_client(client_index).poll_request() {
            self.request_count += 1;
            // Each client's followers share one connection, and so do its one-off reads.
            let connection = 2 * client_index as u64 + u64::from(request.is_follower);
            let number = RequestNumber::new(self.request_count, request.is_follower);
            let id = connection << 32 | u64::from(number.0);
            (self.events).push(now_ms + REQUEST_IDLE_TIMEOUT_MS, Event::CheckRequest(id));
            (self.requests).insert(id, (client_index, request.request_id, request.station));
            let packet = Packet::Request(id, request.message);
            self.send_event(Event::Deliver(request.station, packet));
        }
        if let Some(readers) = self.readers.get_mut(client_index)
            && !readers.cancelled_ids.is_empty()
        {
            let cancelled_ids = std::mem::take(&mut readers.cancelled_ids);
            let cancelled = Vec::from_iter(self.requests.extract_if(.., |_, request| {
                request.0 == client_index && cancelled_ids.contains(&request.1)
            }));
            for (id, (.., station)) in cancelled {
                let id = id | u64::from(RequestNumber(id as u32).to_cancellation().0);
                self.send_event(Event::Deliver(station, Packet::Request(id, Vec::new())));
            }
        }
    }

    fn send_output(&mut self, sender: StationId, output: Output) {
        match output {
            Output::Radio { datagram, .. } => self.send_event(Event::Reply(sender, datagram)),
            Output::Response {
                request_id,
                message,
            } => {
                self.response_times_ms
                    .insert((sender, request_id >> 32), self.now_ms);
                if RequestNumber(request_id as u32).get_cancelled().is_some() {
                    return;
                }
                trace::log_response(sender, request_id, &message);
                if let Some(scanner) = &self.scanner {
                    scanner.check_response(&self.context, sender, &message, self.now_ms);
                }
                self.send_event(Event::Respond(request_id, Some(message)));
            }
            Output::Peer { station, .. }
                if !self.hosts[usize::from(sender.0)].admits_peer(station) =>
            {
                self.send_packet(station, sender, Packet::Unreachable(station))
            }
            Output::Peer { station, message } => {
                (self.certificates).observe_message(&self.context, sender, &message, self.now_ms);
                self.send_packet(sender, station, Packet::Peer(sender, message))
            }
            Output::Disconnect { station } => {
                self.send_packet(sender, station, Packet::Unreachable(sender));
                self.send_packet(station, sender, Packet::Unreachable(station));
            }
        }
    }

    /// Tells the peers and readers of `station` that its process has stopped.
    fn close_connections(&mut self, station: StationId) {
        let peers: BTreeSet<_> = (self.link_arrivals_ms.keys())
            .filter(|(sender, receiver)| *sender == station || *receiver == station)
            .map(|&(sender, receiver)| if sender == station { receiver } else { sender })
            .collect();
        for peer in peers {
            self.send_packet(station, peer, Packet::Unreachable(station));
        }
        for (id, _) in (self.requests.iter()).filter(|(_, request)| request.2 == station) {
            let due_ms = self.now_ms + MAX_LATENCY_MS;
            self.events.push(due_ms, Event::Respond(*id, None));
        }
    }

    /// Delivers `packet` after the earlier ones from `sender` to `receiver`.
    fn send_packet(&mut self, sender: StationId, receiver: StationId, packet: Packet) {
        let earliest_ms = self.now_ms + self.random.random_range(1..=MAX_LATENCY_MS);
        let arrival_ms = self.link_arrivals_ms.entry((sender, receiver)).or_default();
        *arrival_ms = earliest_ms.max(*arrival_ms);
        self.events
            .push(*arrival_ms, Event::Deliver(receiver, packet));
    }

    fn send_event(&mut self, event: Event) {
        self.events.push(
            self.now_ms + self.random.random_range(1..=MAX_LATENCY_MS),
            event,
        );
    }

    fn list_unsettled_conditions(&self) -> Vec<(Rule, String)> {
        let statuses = self
            .hosts
            .iter()
            .filter_map(|host| Some((host.station, host.get_status(self.now_ms)?)));
        statuses
            .flat_map(|(station, status)| {
                list_unsettled_conditions(&self.context, station, &status, self.now_ms)
            })
            .collect()
    }

    fn check_hosts(&mut self) -> Result<()> {
        if !self.operator.is_finished() {
            self.context.recorder.record_violation(
                Rule::Liveness,
                "a replacement or recovery never finished".to_owned(),
                self.now_ms,
            );
        }
        for host in &self.hosts {
            probes::check_signing_keys(&self.context, host, self.now_ms);
            probes::check_accusations(&self.context, host, self.now_ms);
        }
        if self.may_finish.load(Ordering::Acquire) {
            return Ok(());
        }
        let mut conditions = self.list_unsettled_conditions();
        if self.context.scenario.expect.is_sealed && self.field.has_undrained_stolen_device() {
            conditions.retain(|(rule, _)| *rule != Rule::Boundedness);
            conditions.extend(self.wait_for_last_seal()?);
        }
        for (rule, detail) in conditions {
            self.context
                .recorder
                .record_violation(rule, detail, self.now_ms);
        }
        Ok(())
    }

    /// Disconnects the radio, and returns the `Boundedness` conditions that remain once the last
    /// readings have had the time to be sealed. A thief can delay the genuine device's frames
    /// without limit, so its readings may be certified too close to the deadline for any seal.
    fn wait_for_last_seal(&mut self) -> Result<Vec<(Rule, String)>> {
        self.is_radio_connected = false;
        let parameters = self.context.topology.registry.parameters();
        let deadline_ms = self.now_ms
            + MAX_WITNESS_DELAY_MS
            + 2 * (parameters.testimony_interval_ms + parameters.seal_interval_ms);
        while self.now_ms < deadline_ms {
            self.step()?;
        }
        let mut conditions = self.list_unsettled_conditions();
        conditions.retain(|(rule, _)| *rule == Rule::Boundedness);
        Ok(conditions)
    }
}

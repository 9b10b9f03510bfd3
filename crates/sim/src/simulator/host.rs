//! One simulated machine: its disks, its station process, and the faults that stop or suspend it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use pastnet_notary::{FatalError, Input, NodeConfig, Now, Output, StationLogic, Status, Tuning};
use pastnet_protocol::StationId;
use pastnet_storage::{MemoryFileSystem, MemorySnapshot, PowerLoss};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::history::Rule;
use crate::scenario::FaultKind;
use crate::station::{FaultyStation, Traffic};
use crate::timeline::Transition;
use crate::workload::RunContext;

/// The delay before a station that stopped by itself is started again.
const RESTART_DELAY_MS: u64 = 1_000;
/// A suspended process's sockets hold this many packets.
const MAX_QUEUED_PACKETS: usize = 2_000;
/// A station whose timeout stays due for this many consecutive calls is in a busy loop.
const MAX_IMMEDIATE_TIMEOUTS: u32 = 10_000;
/// The address of the sensors.
const RADIO_SOURCE: SocketAddr = SocketAddr::V4(std::net::SocketAddrV4::new(
    std::net::Ipv4Addr::LOCALHOST,
    1,
));

/// An input on its way to a station.
pub enum Packet {
    Radio(Vec<u8>),
    Peer(StationId, Vec<u8>),
    /// The failed connection to a station that did not take a peer message.
    Unreachable(StationId),
    Request(u64, Vec<u8>),
}

pub struct Host {
    context: RunContext,
    pub station: StationId,
    pub keys: MemoryFileSystem,
    data: MemoryFileSystem,
    random: ChaCha8Rng,
    process: Option<FaultyStation>,
    /// The true time at which the process's monotonic clock was 0.
    boot_ms: u64,
    /// When to start the process if it is down; `u64::MAX` while a fault keeps it down.
    restart_ms: u64,
    is_paused: bool,
    /// Whether the process has stopped and its peers and readers have not been told.
    pub has_lost_connections: bool,
    /// The station that has taken over this one's addresses.
    pub successor: Option<StationId>,
    /// Whether a corrupted byte excuses a fatal error.
    is_corrupted: bool,
    /// The size of the data's disk during a `low_disk`.
    low_capacity_bytes: Option<u64>,
    /// The data directories that `old_disk` faults restore, by fault index.
    snapshots: BTreeMap<usize, MemorySnapshot>,
    inbox: VecDeque<Packet>,
    /// The peers whose packets did not fit in `inbox`.
    overflowed_peers: BTreeSet<StationId>,
    next_timeout_ms: u64,
    /// What the station has sent from the end of the warm-up to that of the workload.
    pub traffic: Traffic,
}

impl Host {
    /// Creates a host with the provisioned `keys` directory, whose process starts at `start_ms`.
    pub fn new(
        context: RunContext,
        station: StationId,
        keys: &MemorySnapshot,
        start_ms: u64,
    ) -> Self {
        let mut random = context.timeline.create_random("host", station.0.into());
        let host = Self {
            context,
            station,
            keys: MemoryFileSystem::new(random.random()),
            data: MemoryFileSystem::new(random.random()),
            random,
            process: None,
            boot_ms: 0,
            restart_ms: start_ms,
            is_paused: false,
            has_lost_connections: false,
            successor: None,
            is_corrupted: false,
            low_capacity_bytes: None,
            snapshots: BTreeMap::new(),
            inbox: VecDeque::new(),
            overflowed_peers: BTreeSet::new(),
            next_timeout_ms: start_ms,
            traffic: Traffic::default(),
        };
        host.keys.restore_snapshot(keys);
        host
    }

    /// Returns the true time at which to call [`Self::run`].
    pub fn get_next_timeout(&self) -> u64 {
        self.next_timeout_ms
    }

    /// Returns the status of the process, if it is running.
    pub fn get_status(&self, now_ms: u64) -> Option<Status> {
        Some(self.process.as_ref()?.get_status(self.read_clocks(now_ms)))
    }

    /// Returns whether the process would have a backhaul connection with `peer`.
    pub fn admits_peer(&self, peer: StationId) -> bool {
        self.process
            .as_ref()
            .map(StationLogic::get_registry)
            .is_none_or(|registry| {
                registry
                    .get_station(peer)
                    .is_some_and(|station| !registry.is_key_revoked(&station.transport_key))
            })
    }

    /// Stops the process for good.
    pub fn retire(&mut self, successor: StationId) {
        self.stop_process();
        self.successor = Some(successor);
    }

    /// Queues `packet`, or returns it if the process is down, does not admit the sender or has full sockets.
    pub fn receive_packet(&mut self, now_ms: u64, packet: Packet) -> Option<Packet> {
        let is_full = self.is_paused && self.inbox.len() >= MAX_QUEUED_PACKETS;
        if let (true, Packet::Peer(peer, _) | Packet::Unreachable(peer)) = (is_full, &packet) {
            self.overflowed_peers.insert(*peer);
        }
        if self.process.is_none() || is_full {
            return Some(packet);
        }
        if matches!(packet, Packet::Peer(sender, _) if !self.admits_peer(sender)) {
            return Some(packet);
        }
        self.inbox.push_back(packet);
        if !self.is_paused {
            self.next_timeout_ms = now_ms;
        }
        None
    }

    /// Starts the process if that is due, feeds it its input and timeouts, and appends its outputs.
    pub fn run(&mut self, now_ms: u64, outputs: &mut Vec<Output>) {
        let _span = tracing::error_span!("station", id = self.station.0).entered();
        if let Err(error) = self.run_process(now_ms, outputs) {
            self.handle_fatal_error(now_ms, &error);
        }
        let timeline = &self.context.timeline;
        if let Some(traffic) = self.process.as_mut().map(FaultyStation::take_traffic)
            && (timeline.warm_up_end_ms..timeline.end_ms).contains(&now_ms)
        {
            self.traffic.merge(traffic);
        }
        self.next_timeout_ms = match &self.process {
            _ if self.is_paused => u64::MAX,
            Some(process) => self
                .boot_ms
                .saturating_add(process.get_next_timeout())
                .max(now_ms + 1),
            None => self.restart_ms,
        };
    }

    fn run_process(&mut self, now_ms: u64, outputs: &mut Vec<Output>) -> Result<(), FatalError> {
        if self.is_paused {
            return Ok(());
        }
        if self.process.is_none() && self.restart_ms <= now_ms {
            self.start_process(now_ms)?;
        }
        let now = self.read_clocks(now_ms);
        let Some(process) = &mut self.process else {
            return Ok(());
        };
        let overflowed_peers = std::mem::take(&mut self.overflowed_peers).into_iter();
        for packet in (self.inbox.drain(..)).chain(overflowed_peers.map(Packet::Unreachable)) {
            let input = match &packet {
                Packet::Radio(datagram) => Input::Radio {
                    source: match self.context.scenario.lora {
                        Some(_) => SocketAddr::new(pastnet_notary::FORWARDER_IP, 1),
                        None => RADIO_SOURCE,
                    },
                    datagram,
                },
                Packet::Peer(station, message) => Input::Peer {
                    station: *station,
                    message,
                },
                Packet::Unreachable(station) => Input::Unreachable { station: *station },
                Packet::Request(request_id, message) => Input::Request {
                    request_id: *request_id,
                    message,
                },
            };
            process.handle_input(now, input)?;
        }
        for _ in 0..MAX_IMMEDIATE_TIMEOUTS {
            if process.get_next_timeout() <= now.monotonic_ms {
                process.handle_input(now, Input::Timeout)?;
            }
            outputs.extend(std::iter::from_fn(|| process.poll_output()));
            if process.get_next_timeout() > now.monotonic_ms {
                return Ok(());
            }
        }
        Err(FatalError::Format(
            "the timeout stays due: busy loop".to_owned(),
        ))
    }

    fn start_process(&mut self, now_ms: u64) -> Result<(), FatalError> {
        self.boot_ms = now_ms - self.random.random_range(0..1_000_000);
        let root = self.context.topology.registry.fingerprint();
        let config = NodeConfig {
            station: self.station,
            root,
            // Runs are short, so most stations pack their rows and outline their proposals much
            // sooner than by default.
            tuning: Tuning {
                batch_window_ms: (self.context.scenario.deployment.batch_window)
                    .map_or(Tuning::default().batch_window_ms, |window| window.ms),
                packing_age_ms: [500, 6000, Tuning::default().packing_age_ms]
                    [usize::from(self.station.0) % 3],
                max_whole_proposal_bytes: [0, Tuning::default().max_whole_proposal_bytes]
                    [usize::from(self.station.0) % 2],
                max_spool_bytes: self.context.scenario.deployment.max_spool_bytes,
                recent_history_ms: (self.context.scenario.deployment.recent_history)
                    .map_or(Tuning::default().recent_history_ms, |interval| interval.ms),
                history_pause_ms: (self.context.scenario.deployment.history_pause)
                    .map_or(0, |interval| interval.ms),
                ..Tuning::default()
            },
            seed: self.random.random(),
        };
        self.apply_low_capacity(now_ms);
        let (keys, data) = (Arc::new(self.keys.clone()), Arc::new(self.data.clone()));
        self.process = Some(FaultyStation::open(
            config,
            keys,
            data,
            self.read_clocks(now_ms),
            self.context.timeline.clone(),
        )?);
        Ok(())
    }

    /// Gives a known size to a disk that has a `low_disk` at some time, so that its station makes a reserve.
    fn apply_low_capacity(&self, now_ms: u64) {
        let timeline = &self.context.timeline;
        let mut faults = timeline
            .faults
            .iter()
            .filter(|it| it.stations.contains(&self.station));
        if faults.any(|fault| matches!(fault.kind, FaultKind::LowDisk { .. }))
            && !(timeline.list_station_faults(self.station, now_ms)).any(FaultKind::fails_disk)
        {
            (self.data).set_capacity(Some(self.low_capacity_bytes.unwrap_or(u32::MAX.into())));
        }
    }

    fn handle_fatal_error(&mut self, now_ms: u64, error: &FatalError) {
        tracing::debug!("stopped: {error}");
        self.stop_process();
        let RunContext {
            topology,
            timeline,
            recorder,
            ..
        } = &self.context;
        let is_disk_error = matches!(error, FatalError::Disk(_));
        if is_disk_error
            && timeline
                .list_station_faults(self.station, now_ms)
                .any(FaultKind::fails_disk)
        {
            return;
        }
        if is_disk_error && std::mem::take(&mut self.is_corrupted) {
            self.restart_ms = now_ms + RESTART_DELAY_MS;
        } else {
            let detail = format!(
                "{} stopped without a fault: {error}",
                topology.get_station_name(self.station)
            );
            recorder.record_violation(Rule::Liveness, detail, now_ms);
        }
    }

    fn stop_process(&mut self) {
        self.has_lost_connections |= self.process.take().is_some();
        self.inbox.clear();
        self.restart_ms = u64::MAX;
    }

    fn read_clocks(&self, now_ms: u64) -> Now {
        Now {
            monotonic_ms: now_ms - self.boot_ms,
            wall_ms: now_ms,
        }
    }

    /// Copies the data directory for the `old_disk` fault at `fault_index`.
    pub fn take_snapshot(&mut self, fault_index: usize) {
        self.snapshots
            .insert(fault_index, self.data.take_snapshot());
    }

    /// Starts or ends a fault of this host.
    pub fn apply_transition(&mut self, now_ms: u64, transition: Transition) {
        if self.successor.is_some() {
            return;
        }
        let timeline = self.context.timeline.clone();
        let kind = &timeline.faults[transition.fault_index].kind;
        if transition.is_end {
            self.end_fault(kind);
        } else {
            self.start_fault(kind, transition.fault_index);
        }
        let has_fault = |predicate: fn(&FaultKind) -> bool| {
            timeline
                .list_station_faults(self.station, now_ms)
                .any(predicate)
        };
        self.is_paused = has_fault(|kind| matches!(kind, FaultKind::Pause {}));
        if has_fault(FaultKind::stops_station) {
            self.restart_ms = u64::MAX;
        } else if !has_fault(FaultKind::fails_disk) {
            self.keys.clear_faults();
            self.data.clear_faults();
            self.restart_ms = now_ms;
        }
        self.apply_low_capacity(now_ms);
        self.next_timeout_ms = now_ms;
    }

    fn start_fault(&mut self, kind: &FaultKind, fault_index: usize) {
        if kind.stops_station() {
            self.stop_process();
        }
        let failing_disk = if self.random.random_ratio(1, 4) {
            &self.keys
        } else {
            &self.data
        };
        match *kind {
            FaultKind::PowerLoss {
                torn,
                after_disk_calls: None,
            } => self.lose_power(torn),
            FaultKind::PowerLoss {
                after_disk_calls: Some(call_count),
                ..
            } => failing_disk.fail_calls_after(call_count),
            FaultKind::FailedFsync {} => failing_disk.fail_next_sync(),
            FaultKind::FullDisk {} => self.data.set_capacity(Some(self.data.get_used_bytes())),
            FaultKind::LowDisk { free_kib } => {
                // A disk that has never run a station, or has just been erased, gets the space for a reserve.
                let reserve_bytes = pastnet_notary::DATA_RESERVE_BYTES;
                let used_bytes = self.data.get_used_bytes().max(reserve_bytes);
                self.low_capacity_bytes =
                    Some(used_bytes.saturating_add(free_kib.saturating_mul(1024)));
            }
            FaultKind::CorruptDisk { .. } => {
                let corrupted = self.data.corrupt_random_byte("");
                tracing::debug!("station {} corrupted {corrupted:?}", self.station.0);
                self.is_corrupted = true;
            }
            FaultKind::EmptyDisk {} => self.data.erase(),
            FaultKind::DeletedSegments {} => {
                let names = self.data.list_all_files().into_iter().map(|(name, _)| name);
                for name in names.filter(|name| name.contains("/segments/")) {
                    // A disk that fails at the same time keeps the file.
                    let _ = pastnet_storage::FileSystem::remove(&self.data, &name);
                }
            }
            FaultKind::OldDisk { .. } => self
                .data
                .restore_snapshot(&self.snapshots.remove(&fault_index).unwrap_or_default()),
            _ => {}
        }
    }

    /// Power that was to fail inside a disk call fails now at the latest.
    fn end_fault(&mut self, kind: &FaultKind) {
        if let FaultKind::LowDisk { .. } = kind {
            self.low_capacity_bytes = None;
        }
        if let FaultKind::PowerLoss {
            torn,
            after_disk_calls: Some(_),
        } = *kind
        {
            self.stop_process();
            self.lose_power(torn);
        }
    }

    fn lose_power(&self, is_torn: bool) {
        let mode = if is_torn {
            PowerLoss::Tear
        } else {
            PowerLoss::DropUnsynced
        };
        self.keys.lose_power(mode);
        self.data.lose_power(mode);
    }
}

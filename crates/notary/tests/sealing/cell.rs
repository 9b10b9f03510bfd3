//! One cell of production nodes and sensors, on a virtual clock and a network without delay.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use pastnet_deployment::{DeploymentSpec, Provisioned, SensorClass, provision};
use pastnet_evidence::read::{Request, Response, SegmentId, Selection, SensorRange};
use pastnet_evidence::{
    Excerpt, LeafRef, MerkleTree, Parameters, Signature, Signer, Statement, StatementKind,
    hash_leaf,
};
use pastnet_notary::message::{
    CellMessage, EvidenceId, Heartbeat, PeerMessage, SealMessage, SetKind, SyncBody, SyncMessage,
};
use pastnet_notary::{Input, Node, NodeConfig, Now, Output, SlotStatus, StationLogic, Tuning};
use pastnet_protocol::{CellId, Decimal, MAX_FRAME_BYTES, SensorId, StationId};
use pastnet_sensor::Sensor;
use pastnet_storage::key_files::SIGNER_FILE;
use pastnet_storage::{FileSystem, MemoryFileSystem, SegmentStore, get_segment_directory};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub const CELL: CellId = CellId(0);
pub const STATION_COUNT: usize = 7;
pub const SENSOR_COUNT: usize = 3;
/// The start of a key period, and of a seal interval.
const START_MS: u64 = 1_800_000_000_000;
pub const STEP_MS: u64 = 100;

/// Returns false to drop a message, which resets the connection if a request then stays open, given the indices of its sender and its receiver.
pub type Filter = Box<dyn FnMut(usize, usize, &CellMessage<'_>) -> bool>;

/// Returns true to take a message that the test answers itself, given the index of its receiver.
pub type Interceptor = Box<dyn FnMut(usize, &CellMessage<'_>) -> bool>;

/// Each stored copy of a reading's `received_s`, by sensor and index.
pub type StoredReadings = BTreeMap<(SensorId, u32), Vec<u32>>;

pub struct Station {
    pub node: Option<Node>,
    pub keys: MemoryFileSystem,
    pub data: MemoryFileSystem,
    /// How far the station's wall clock is ahead.
    pub clock_offset_ms: i64,
}

/// Stations are addressed by index, which is their id.
pub struct TestCell {
    pub provisioned: Provisioned,
    pub stations: Vec<Station>,
    pub now_ms: u64,
    pub filter: Filter,
    pub interceptor: Interceptor,
    /// Whether every slot tells relays that it has no capacity for stretches.
    pub reports_busy: bool,
    /// Applies from a station's next restart.
    pub tuning: Tuning,
    /// Whether each sensor takes a reading every second.
    pub is_sampling: bool,
    /// Whether a replacement or recovery states that the retired disks are erased.
    pub are_disks_erased: bool,
    /// Whether a copy with a corrupt link tag precedes each frame on the radio.
    pub sends_corrupt_copies: bool,
    /// The numbers of the sensors to which `is_sampling` applies.
    pub sampled_sensors: Range<usize>,
    pub acked_count: usize,
    /// When each radio packet was transmitted.
    pub transmission_times_ms: Vec<u64>,
    pub sensors: Vec<Sensor>,
    /// The tokens of the requests for items, by their sender, receiver and set.
    pub tokens: BTreeMap<(usize, usize, SetKind), Vec<u32>>,
    /// The last heartbeat from each sender to each receiver.
    heartbeats: BTreeMap<(usize, usize), Heartbeat>,
    /// The bytes of the copies and seal messages that each station has received.
    pub copied_bytes: [usize; STATION_COUNT],
    /// The messages to stations that are off, other than those between slots.
    pub undelivered_messages: Vec<Vec<u8>>,
    queue: VecDeque<(usize, Output)>,
}

impl TestCell {
    pub fn start(parameters: Parameters) -> Self {
        Self::start_with_sensors(parameters, SENSOR_COUNT)
    }

    pub fn start_with_sensors(parameters: Parameters, sensor_count: usize) -> Self {
        let class = SensorClass {
            count: sensor_count,
            sample_period_ms: 1000,
            window_length: Some(1),
            ..SensorClass::default()
        };
        Self::start_with_class(parameters, class)
    }

    pub fn start_with_class(parameters: Parameters, class: SensorClass) -> Self {
        Self::start_with_stations(parameters, class, STATION_COUNT)
    }

    /// The stations beyond [`STATION_COUNT`] have no slot.
    pub fn start_with_stations(
        parameters: Parameters,
        class: SensorClass,
        station_count: usize,
    ) -> Self {
        let sensor_count = class.count;
        let spec = DeploymentSpec {
            parameters,
            ..DeploymentSpec::generate_with_classes(station_count, &[class])
        };
        let provisioned = provision(&spec, &mut ChaCha8Rng::seed_from_u64(0), START_MS).unwrap();
        let create_sensor = |number| {
            let mut sensor = provisioned
                .issuer
                .issue_state(&provisioned.registry, SensorId::new(CELL, number), START_MS)
                .unwrap();
            sensor.set_clock(START_MS, START_MS, 1);
            sensor
        };
        let create_station = |id| {
            let keys = MemoryFileSystem::new(0);
            provisioned
                .write_station_keys(StationId(id), &keys)
                .unwrap();
            Station {
                node: None,
                keys,
                data: MemoryFileSystem::new(id.into()),
                clock_offset_ms: 0,
            }
        };
        let mut cell = Self {
            sensors: (0..sensor_count as u32).map(create_sensor).collect(),
            stations: (0..station_count as u16).map(create_station).collect(),
            provisioned,
            now_ms: START_MS,
            filter: Box::new(|_, _, _| true),
            interceptor: Box::new(|_, _| false),
            reports_busy: false,
            tuning: Tuning::default(),
            is_sampling: true,
            are_disks_erased: true,
            sends_corrupt_copies: false,
            sampled_sensors: 0..usize::MAX,
            acked_count: 0,
            transmission_times_ms: Vec::new(),
            tokens: BTreeMap::new(),
            heartbeats: BTreeMap::new(),
            copied_bytes: [0; STATION_COUNT],
            undelivered_messages: Vec::new(),
            queue: VecDeque::new(),
        };
        (0..station_count).for_each(|station_index| cell.restart(station_index));
        // The notaries catch up before a test installs its filter.
        cell.deliver_outputs();
        cell
    }

    pub fn restart(&mut self, station_index: usize) {
        let root = self.provisioned.registry.fingerprint();
        let config = NodeConfig {
            station: StationId(station_index as u16),
            root,
            tuning: self.tuning,
            seed: self.now_ms,
        };
        let (now, station) = (
            self.read_clock(station_index),
            &mut self.stations[station_index],
        );
        station.node = Some(
            Node::open(
                config,
                Arc::new(station.keys.clone()),
                Arc::new(station.data.clone()),
                now,
            )
            .unwrap(),
        );
        self.collect_outputs(station_index);
    }

    /// Returns the index of the station in `slot`.
    pub fn find_holder(&self, slot: usize) -> usize {
        self.provisioned.registry.get_members(CELL).unwrap()[slot]
            .station
            .0
            .into()
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.now_ms += STEP_MS;
            self.run_sensors();
            while let Some(station_index) =
                (0..self.stations.len()).find(|station_index| self.is_timeout_due(*station_index))
            {
                self.handle_input(station_index, Input::Timeout);
                self.deliver_outputs();
            }
        }
    }

    /// Delivers `message` as if the station at `sender` had sent it.
    pub fn inject_message(&mut self, sender: usize, receiver: usize, message: SealMessage) {
        self.inject_cell_message(sender, receiver, CellMessage::Seal(message));
    }

    /// Like [`Self::inject`], for any message between slots.
    pub fn inject_cell_message(
        &mut self,
        sender: usize,
        receiver: usize,
        message: CellMessage<'_>,
    ) {
        let message = PeerMessage::Cell {
            cell: CELL,
            message,
        }
        .encode();
        self.handle_input(
            receiver,
            Input::Peer {
                station: StationId(sender as u16),
                message: &message,
            },
        );
        self.deliver_outputs();
    }

    pub fn send_request(&mut self, station_index: usize, request: &Request) -> Response {
        self.handle_input(
            station_index,
            Input::Request {
                request_id: 0,
                message: &request.encode(),
            },
        );
        let response = self.queue.iter().find_map(|(_, output)| match output {
            Output::Response { message, .. } => Response::decode(message).ok(),
            _ => None,
        });
        self.deliver_outputs();
        response.unwrap()
    }

    /// Asks the station at `station_index` for a summary of all readings of `sensor`.
    pub fn request_summary(&mut self, station_index: usize, sensor: SensorId) -> Response {
        let sensors = vec![SensorRange {
            sensor,
            from_ms: 0,
            to_ms: u64::MAX,
        }];
        let request = Request::Summary {
            nonce: [0; 16],
            lease_ms: 0,
            selection: Selection {
                cell: CELL,
                sensors,
            },
        };
        self.send_request(station_index, &request)
    }

    /// Returns the leaf of the unsealed readings in such a summary.
    pub fn list_unsealed(&mut self, station_index: usize, sensor: SensorId) -> Vec<u8> {
        let Response::Summary(mut summary, _) = self.request_summary(station_index, sensor) else {
            panic!("station {station_index} gave no summary");
        };
        summary.body.listings.remove(0).unsealed
    }

    /// Signs with the present key of a station, as its captor could.
    pub fn sign_statement(&self, station_index: usize, statement: &Statement) -> Signature {
        let signer = Signer::from_bytes(
            &self.stations[station_index]
                .keys
                .read_file(SIGNER_FILE)
                .unwrap()
                .unwrap(),
        )
        .unwrap();
        signer.sign(&statement.digest(&self.provisioned.registry.fingerprint()))
    }

    /// Returns testimony of the station at `signer` that consists of `leaf`.
    pub fn sign_testimony(&self, signer: usize, leaf: Vec<u8>) -> Excerpt {
        let tree = MerkleTree::from_leaf_hashes(vec![hash_leaf(&leaf)]);
        let statement = Statement::from_tree(StatementKind::Testimony, CELL, &tree);
        Excerpt {
            statement,
            signatures: vec![self.sign_statement(signer, &statement)],
            leaf_index: 0,
            leaf,
            proof: Vec::new(),
        }
    }

    pub fn get_status(&self, station_index: usize) -> SlotStatus {
        self.stations[station_index]
            .node
            .as_ref()
            .unwrap()
            .get_status(self.read_clock(station_index))
            .slots
            .remove(0)
    }

    pub fn open_store(&self, station_index: usize) -> SegmentStore {
        SegmentStore::open(
            Arc::new(self.stations[station_index].data.clone()),
            &get_segment_directory(CELL),
        )
    }

    pub fn list_segments(&self, station_index: usize) -> Vec<SegmentId> {
        self.open_store(station_index)
            .list(0, u64::MAX, None, usize::MAX)
            .unwrap()
    }

    /// Returns the readings in a station's signed or unsigned segments.
    pub fn read_segments(&self, station_index: usize, is_signed: bool) -> StoredReadings {
        let mut readings = StoredReadings::new();
        for id in self
            .list_segments(station_index)
            .iter()
            .filter(|id| id.is_signed == is_signed)
        {
            for leaf in self
                .open_store(station_index)
                .read_segment(id, |reader| reader.read_all_leaves())
                .unwrap()
            {
                let leaf = LeafRef::parse(&leaf).unwrap();
                leaf.iter().for_each(|(reading, received_s)| {
                    readings
                        .entry((leaf.sensor(), reading.index))
                        .or_default()
                        .push(received_s)
                });
            }
        }
        readings
    }

    pub fn get_now(&self) -> Now {
        Now {
            monotonic_ms: self.now_ms - START_MS,
            wall_ms: self.now_ms,
        }
    }

    /// Returns the time as the station at `station_index` reads it.
    pub fn read_clock(&self, station_index: usize) -> Now {
        let offset_ms = self.stations[station_index].clock_offset_ms;
        Now {
            wall_ms: self.now_ms.strict_add_signed(offset_ms),
            ..self.get_now()
        }
    }

    fn is_timeout_due(&self, station_index: usize) -> bool {
        self.stations[station_index]
            .node
            .as_ref()
            .is_some_and(|node| node.get_next_timeout() <= self.get_now().monotonic_ms)
    }

    fn run_sensors(&mut self) {
        let mut frame = [0; MAX_FRAME_BYTES];
        for number in 0..self.sensors.len() {
            if self.is_sampling
                && self.sampled_sensors.contains(&number)
                && self.now_ms.is_multiple_of(1000)
                && !self.sensors[number].is_synchronizing()
            {
                let value = Decimal::new((self.now_ms / 1000 % 97) as i64, 1);
                self.sensors[number]
                    .take_reading(self.now_ms, &[Some(value)])
                    .unwrap();
            }
            self.sensors[number].handle_timeout(self.now_ms);
            self.sensors[number].skip_persist();
            while let Some(transmission) =
                self.sensors[number].poll_transmit(self.now_ms, &mut frame)
            {
                let relay = self
                    .stations
                    .iter()
                    .position(|station| station.node.is_some())
                    .unwrap();
                let source = SocketAddr::from(([127, 0, 0, 1], number as u16));
                if self.sends_corrupt_copies {
                    let datagram = &mut frame[..transmission.length].to_vec();
                    datagram[transmission.length - 1] ^= 1;
                    self.handle_input(relay, Input::Radio { source, datagram });
                }
                self.handle_input(
                    relay,
                    Input::Radio {
                        source,
                        datagram: &frame[..transmission.length],
                    },
                );
            }
        }
        self.deliver_outputs();
    }

    /// A fatal error stops the station, as it stops a process.
    pub fn handle_input(&mut self, station_index: usize, input: Input<'_>) {
        if station_index >= self.stations.len() {
            return;
        }
        let now = self.read_clock(station_index);
        self.stations[station_index]
            .node
            .take_if(|node| node.handle_input(now, input).is_err());
        self.collect_outputs(station_index);
    }

    fn collect_outputs(&mut self, station_index: usize) {
        while let Some(output) = self.stations[station_index]
            .node
            .as_mut()
            .and_then(Node::poll_output)
        {
            self.queue.push_back((station_index, output));
        }
    }

    /// Repeats the last heartbeat from `sender` to `receiver`, with `ids` as its testimony.
    pub fn announce_testimony(&mut self, sender: usize, receiver: usize, ids: Vec<EvidenceId>) {
        if let Some(mut heartbeat) = self.heartbeats.get(&(sender, receiver)).cloned() {
            (heartbeat.inventory.ids, heartbeat.clock.echo) = (ids, None);
            self.inject_cell_message(sender, receiver, CellMessage::Heartbeat(heartbeat));
        }
    }

    /// Answers each request of `receiver` for items of `set` with `item`, in the name of `sender`.
    /// Returns false if there was none.
    pub fn answer_requests(
        &mut self,
        sender: usize,
        receiver: usize,
        set: SetKind,
        item: &[u8],
    ) -> bool {
        let tokens = self
            .tokens
            .remove(&(receiver, sender, set))
            .unwrap_or_default();
        for &token in &tokens {
            let body = SyncBody::from_items([item]);
            self.inject_cell_message(
                sender,
                receiver,
                CellMessage::Sync(SyncMessage { set, token, body }),
            );
        }
        !tokens.is_empty()
    }

    fn reset_connection(&mut self, first: usize, second: usize) {
        for (receiver, peer) in [(first, second), (second, first)] {
            let station = StationId(peer as u16);
            self.handle_input(receiver, Input::Unreachable { station });
        }
    }

    fn deliver_message(&mut self, sender: usize, receiver: usize, bytes: &[u8]) {
        if self.reports_busy
            && let Some(PeerMessage::Coverage {
                token,
                coverages,
                is_busy: false,
            }) = PeerMessage::decode(bytes)
        {
            let message = PeerMessage::Coverage {
                token,
                coverages,
                is_busy: true,
            };
            return self.deliver_message(sender, receiver, &message.encode());
        }
        if let Some(PeerMessage::Cell { message, .. }) = PeerMessage::decode(bytes) {
            match &message {
                CellMessage::Sync(SyncMessage {
                    set,
                    token,
                    body: SyncBody::Get(_),
                }) => (self.tokens.entry((sender, receiver, *set)).or_default()).push(*token),
                CellMessage::Heartbeat(heartbeat) => drop(
                    self.heartbeats
                        .insert((sender, receiver), heartbeat.clone()),
                ),
                _ => {}
            }
            if (self.interceptor)(receiver, &message) {
                return;
            }
            if !(self.filter)(sender, receiver, &message) {
                use SealMessage::{Certificates, GetCertificates, GetLeaves, Leaves};
                if let CellMessage::Sync(_)
                | CellMessage::Seal(
                    GetCertificates { .. } | Certificates { .. } | GetLeaves { .. } | Leaves { .. },
                ) = message
                {
                    self.reset_connection(sender, receiver);
                }
                return;
            }
            if let (CellMessage::Sync(_) | CellMessage::Seal(_), Some(count)) =
                (message, self.copied_bytes.get_mut(receiver))
            {
                *count += bytes.len();
            }
        } else if self
            .stations
            .get(receiver)
            .is_some_and(|it| it.node.is_none())
        {
            self.undelivered_messages.push(bytes.to_vec());
        }
        let station = StationId(sender as u16);
        self.handle_input(
            receiver,
            Input::Peer {
                station,
                message: bytes,
            },
        );
    }

    pub fn deliver_outputs(&mut self) {
        while let Some((sender, output)) = self.queue.pop_front() {
            match output {
                Output::Peer { station, message } => {
                    self.deliver_message(sender, station.0.into(), &message)
                }
                Output::Radio {
                    destination,
                    datagram,
                } => {
                    self.transmission_times_ms.push(self.now_ms);
                    // A test jams the last sensor by removing it.
                    if let Some(sensor) = self.sensors.get_mut(usize::from(destination.port())) {
                        sensor.handle_datagram(self.now_ms, &datagram, |_| self.acked_count += 1);
                    }
                }
                Output::Disconnect { station } => self.reset_connection(sender, station.0.into()),
                Output::Response { .. } => {}
            }
        }
    }
}

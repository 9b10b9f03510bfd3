//! A cell of real nodes, in which one station is captured and one sensor is stolen. Whatever they
//! and a reader send, no honest node may panic, stop, fail to restart or stop acknowledging.

#![no_main]

#[allow(dead_code)]
#[path = "../../crates/notary/tests/sealing/cell.rs"]
mod cell;

use std::cell::RefCell;
use std::rc::Rc;

use arbitrary::{Arbitrary, Unstructured};
use cell::{CELL, SENSOR_COUNT, STATION_COUNT, TestCell};
use libfuzzer_sys::fuzz_target;
use pastnet_evidence::read::{Request, Selection, SensorRange};
use pastnet_evidence::{
    Excerpt, LeafWriter, MerkleTree, Parameters, Statement, StatementKind, hash_leaf,
};
use pastnet_notary::Input;
use pastnet_notary::message::{
    Block, CellMessage, Evidence, FetchedEvidence, MESSAGE_VERSION, PeerMessage, SealMessage,
    SetKind, encode_blocks, encode_value,
};
use pastnet_notary::packed::push_item;
use pastnet_protocol::{
    BlockRef, FrameHeader, FrameWriter, LinkKey, MAX_FRAME_BYTES, ReadingRef, SensorId, StationId,
    WindowLayout,
};
use pastnet_sensor::Sensor;
use pastnet_storage::{MemorySnapshot, Segment};

const CAPTURED: usize = 6;
const MAX_ACTIONS: usize = 24;
/// Simulated time that covers a sensor's first retransmission.
const ACK_TIMEOUT_MS: u64 = 10_000;
const LAYOUT: WindowLayout = WindowLayout {
    slot_count: STATION_COUNT as u8,
    window_length: 1,
    witness_length: 8,
};

/// A value near a typical one, or any value.
#[derive(Arbitrary, Clone, Copy, Debug)]
enum Number {
    Near(i8),
    Maximum,
    NearMaximum(u8),
    Any(u64),
}

impl Number {
    fn resolve(self, typical: u64, step: i64) -> u64 {
        match self {
            Self::Near(offset) => typical.saturating_add_signed(i64::from(offset) * step),
            Self::Maximum => u64::MAX,
            Self::NearMaximum(distance) => u64::MAX - u64::from(distance % 32),
            Self::Any(value) => value,
        }
    }
}

#[derive(Arbitrary, Debug)]
struct Reading {
    sensor_number: u8,
    index: Number,
    timestamp: Number,
    received: Number,
    /// Valid unless the input is unusual, so that most readings get past the parser.
    #[arbitrary(with = |input: &mut Unstructured<'_>| Ok([0x52, !u8::arbitrary(input)?]))]
    payload: [u8; 2],
}

impl Reading {
    fn get_sensor(&self) -> SensorId {
        // One number beyond the cell's sensors is included.
        SensorId::new(
            CELL,
            u32::from(self.sensor_number) % (SENSOR_COUNT as u32 + 1),
        )
    }

    fn resolve(&self, now_ms: u64) -> ReadingRef<'_> {
        ReadingRef {
            index: self.index.resolve(8, 1) as u32,
            timestamp_ms: self.timestamp.resolve(now_ms - now_ms % 1000, 1000),
            payload: &self.payload,
        }
    }

    fn encode_leaf(&self, now_ms: u64) -> Vec<u8> {
        let mut leaf = LeafWriter::new(self.get_sensor());
        leaf.push(
            self.resolve(now_ms),
            self.received.resolve(now_ms / 1000, 1) as u32,
        );
        leaf.finish()
    }
}

#[derive(Arbitrary, Debug)]
enum Action {
    /// The bytes that follow the version of a peer message.
    PeerBytes(Vec<u8>),
    /// The bytes that follow the cell of a message between slots.
    CellBytes(Vec<u8>),
    RequestBytes(Vec<u8>),
    RadioBytes(Vec<u8>),
    /// A recorded message of the cell, with byte changes.
    Replay {
        position: u16,
        changes: Vec<(u16, u8)>,
    },
    Save(Reading),
    Offer(Reading, bool),
    Testify(Reading),
    WriteBack(Reading),
    Propose(Reading),
    Read {
        from: Number,
        to: Number,
        is_summary: bool,
    },
    /// A reading with valid witnesses, from the stolen sensor's keys.
    Forge {
        index: Number,
        timestamp: Number,
    },
    Wait(u8),
    Restart {
        erases_disk: bool,
    },
}

/// A cell that has sealed and unsealed readings, and the state to which it is reset.
struct Fixture {
    cell: TestCell,
    now_ms: u64,
    sensors: Vec<Sensor>,
    disks: Vec<[MemorySnapshot; 2]>,
    messages: Vec<Vec<u8>>,
}

impl Fixture {
    fn create() -> Self {
        let parameters = Parameters {
            testimony_interval_ms: 1000,
            seal_interval_ms: 5000,
            ..Parameters::default()
        };
        let mut cell = TestCell::start(parameters);
        let messages = Rc::new(RefCell::new(Vec::new()));
        let recorded = messages.clone();
        cell.filter = Box::new(move |sender, receiver, message| {
            if sender == CAPTURED || (sender, receiver) == (0, 1) {
                recorded.borrow_mut().push(
                    PeerMessage::Cell {
                        cell: CELL,
                        message: message.clone(),
                    }
                    .encode(),
                );
            }
            true
        });
        cell.run_for(7000);
        cell.stations[1].node = None;
        cell.stations[1].data.erase();
        cell.restart(1);
        cell.run_for(1000);
        cell.filter = Box::new(|_, _, _| true);
        let mut messages = messages.take();
        messages.sort_unstable();
        messages.dedup();
        let disks = cell
            .stations
            .iter()
            .map(|station| [station.keys.take_snapshot(), station.data.take_snapshot()]);
        Self {
            now_ms: cell.now_ms,
            sensors: cell.sensors.clone(),
            disks: disks.collect(),
            messages,
            cell,
        }
    }

    /// A short batch window keeps an input to few simulated seconds.
    fn reset(&mut self, has_short_window: bool) {
        let cell = &mut self.cell;
        cell.tuning.batch_window_ms = match has_short_window {
            true => 140,
            false => pastnet_notary::Tuning::default().batch_window_ms,
        };
        (cell.now_ms, cell.sensors) = (self.now_ms, self.sensors.clone());
        for (station, [keys, data]) in cell.stations.iter_mut().zip(&self.disks) {
            station.node = None;
            station.keys.restore_snapshot(keys);
            station.data.restore_snapshot(data);
        }
        (0..STATION_COUNT).for_each(|position| cell.restart(position));
        cell.deliver_outputs();
    }

    fn sign_testimony(&self, reading: &Reading) -> Excerpt {
        let leaf = reading.encode_leaf(self.cell.now_ms);
        let tree = MerkleTree::from_leaf_hashes(vec![hash_leaf(&leaf)]);
        let statement = Statement::from_tree(StatementKind::Testimony, CELL, &tree);
        let signatures = vec![self.cell.sign_statement(CAPTURED, &statement)];
        Excerpt {
            statement,
            signatures,
            leaf_index: 0,
            leaf,
            proof: Vec::new(),
        }
    }

    /// Gives `input` to each honest station of the bitmap `targets`.
    fn send_input<'a>(&mut self, targets: u8, create_input: impl Fn() -> Input<'a>) {
        for position in (0..CAPTURED).filter(|position| targets >> position & 1 == 1) {
            self.cell.handle_input(position, create_input());
        }
        self.cell.deliver_outputs();
    }

    fn send_peer_bytes(&mut self, targets: u8, message: &[u8]) {
        self.send_input(targets, || Input::Peer {
            station: StationId(CAPTURED as u16),
            message,
        });
    }

    fn send_message(&mut self, targets: u8, message: CellMessage<'_>) {
        self.send_peer_bytes(
            targets,
            &PeerMessage::Cell {
                cell: CELL,
                message,
            }
            .encode(),
        );
    }

    fn send_request(&mut self, targets: u8, message: &[u8]) {
        self.send_input(targets, || Input::Request {
            request_id: 0,
            message,
        });
    }

    fn send_datagram(&mut self, targets: u8, datagram: &[u8]) {
        self.send_input(targets, || Input::Radio {
            source: ([127, 0, 0, 1], 0).into(),
            datagram,
        });
    }

    fn save_reading(&mut self, targets: u8, reading: &Reading) {
        let origin = (0..STATION_COUNT)
            .find(|slot| self.cell.find_holder(*slot) == CAPTURED)
            .unwrap() as u8;
        let header = FrameHeader {
            sensor: reading.get_sensor(),
            origin,
            attempt: 0,
            excluded_slots: 0,
            requests_individual_shares: false,
            ..FrameHeader::default()
        };
        let (mut frame, mut frames) = ([0; MAX_FRAME_BYTES], Vec::new());
        let reading = reading.resolve(self.cell.now_ms);
        let mut writer = FrameWriter::new(&mut frame, header);
        writer.push(BlockRef {
            reading,
            witnesses: &vec![0; LAYOUT.get_witness_bytes(reading.index)],
        });
        let length = writer.finish(&LinkKey([0; 16])).length;
        push_item(&mut frames, &frame[..length]);
        self.send_message(
            targets,
            CellMessage::Save(pastnet_notary::message::SaveBatch {
                number: 0,
                stated_time_ms: self.cell.now_ms,
                frames: &pastnet_notary::message::encode_frame_columns(&frames),
            }),
        );
    }

    /// The captured node is stopped meanwhile, since it would answer that it lacks the testimony.
    fn offer_testimony(&mut self, targets: u8, reading: &Reading) {
        let evidence = Evidence::Excerpt(self.sign_testimony(reading));
        let node = self.cell.stations[CAPTURED].node.take();
        for target in (0..CAPTURED).filter(|target| targets >> target & 1 == 1) {
            (self.cell).announce_testimony(CAPTURED, target, vec![evidence.get_id()]);
        }
        self.cell.run_for(2000);
        self.answer_requests(
            SetKind::Testimony,
            &encode_value(&FetchedEvidence::Full(evidence)),
        );
        self.cell.stations[CAPTURED].node = node;
    }

    fn answer_requests(&mut self, set: SetKind, item: &[u8]) {
        for target in 0..CAPTURED {
            self.cell.answer_requests(CAPTURED, target, set, item);
        }
    }

    /// The thief has sensor 0's keys from its first reading on, which is more than a real one has.
    fn forge_reading(&mut self, targets: u8, index: u32, timestamp_ms: u64) -> Option<()> {
        let provisioned = &self.cell.provisioned;
        let config = *self.sensors[0].config();
        let mut sensor = provisioned
            .issuer
            .issue_configured_state(&provisioned.registry, config, index, timestamp_ms)
            .ok()?;
        sensor.set_clock(0, timestamp_ms, 1);
        sensor.take_reading(0, &[None]).ok()?;
        sensor.skip_persist();
        let mut frame = [0; MAX_FRAME_BYTES];
        let length = sensor.poll_transmit(0, &mut frame)?.length;
        self.send_datagram(targets, &frame[..length]);
        Some(())
    }

    fn perform_action(&mut self, targets: u8, action: &Action) {
        let now_ms = self.cell.now_ms;
        match action {
            Action::PeerBytes(bytes) => {
                self.send_peer_bytes(targets, &[&[MESSAGE_VERSION], &bytes[..]].concat())
            }
            Action::CellBytes(bytes) => {
                let prefix = [MESSAGE_VERSION, 4, CELL.0 as u8];
                self.send_peer_bytes(targets, &[&prefix, &bytes[..]].concat());
            }
            Action::RequestBytes(bytes) => self.send_request(targets, &[&[1], &bytes[..]].concat()),
            Action::RadioBytes(bytes) => self.send_datagram(targets, bytes),
            Action::Replay { position, changes } => {
                let mut message =
                    self.messages[usize::from(*position) % self.messages.len()].clone();
                let length = message.len();
                changes
                    .iter()
                    .for_each(|(offset, byte)| message[usize::from(*offset) % length] = *byte);
                self.send_peer_bytes(targets, &message);
            }
            Action::Save(reading) => self.save_reading(targets, reading),
            Action::Offer(reading, has_witnesses) => {
                let resolved = reading.resolve(now_ms);
                let witnesses = vec![1; LAYOUT.get_witness_bytes(resolved.index)];
                let block = Block {
                    sensor: reading.get_sensor(),
                    reading: resolved,
                    witnesses: has_witnesses.then_some(&witnesses),
                };
                // The captured node would answer first.
                let node = self.cell.stations[CAPTURED].node.take();
                self.cell.run_for(3000);
                self.answer_requests(SetKind::Windows, &encode_blocks([block]));
                self.cell.stations[CAPTURED].node = node;
            }
            Action::Testify(reading) => self.offer_testimony(targets, reading),
            Action::WriteBack(reading) => {
                let excerpts = vec![self.sign_testimony(reading)];
                self.send_request(
                    targets,
                    &Request::WriteBack {
                        cell: CELL,
                        excerpts,
                    }
                    .encode(),
                );
            }
            Action::Propose(reading) => {
                if let Ok(segment) = Segment::build(CELL, &[reading.encode_leaf(now_ms)]) {
                    self.send_message(
                        targets,
                        CellMessage::Seal(SealMessage::Propose {
                            segment: segment.to_bytes(),
                        }),
                    );
                }
            }
            Action::Read {
                from,
                to,
                is_summary,
            } => {
                let (from_ms, to_ms) = (from.resolve(now_ms, 1000), to.resolve(now_ms, 1000));
                let sensors = (0..=SENSOR_COUNT as u32).map(|number| SensorRange {
                    sensor: SensorId::new(CELL, number),
                    from_ms,
                    to_ms,
                });
                let selection = Selection {
                    cell: CELL,
                    sensors: sensors.collect(),
                };
                let request = match is_summary {
                    true => Request::Summary {
                        nonce: [0; 16],
                        lease_ms: 0,
                        selection,
                    },
                    false => Request::Evidence { selection },
                };
                self.send_request(targets, &request.encode());
            }
            Action::Forge { index, timestamp } => {
                self.forge_reading(
                    targets,
                    index.resolve(8, 1) as u32,
                    timestamp.resolve(now_ms, 1000),
                );
            }
            Action::Wait(duration) => self.cell.run_for(u64::from(duration % 32) * 100),
            Action::Restart { erases_disk } => {
                self.cell.stations[0].node = None;
                if *erases_disk {
                    self.cell.stations[0].data.erase();
                }
                self.cell.restart(0);
                self.cell.deliver_outputs();
            }
        }
        assert!(
            self.cell
                .stations
                .iter()
                .all(|station| station.node.is_some()),
            "a node stopped"
        );
    }
}

thread_local! {
    static FIXTURE: RefCell<Fixture> = RefCell::new(Fixture::create());
}

fuzz_target!(|actions: Vec<(u8, Action)>| {
    FIXTURE.with_borrow_mut(|fixture| {
        fixture.reset(actions.len() % 2 == 1);
        for (targets, action) in actions.iter().take(MAX_ACTIONS) {
            // The bitmap is inverted because zero is the most common byte of an input.
            fixture.perform_action(!targets, action);
        }
        let acked_count = fixture.cell.acked_count;
        let deadline_ms = fixture.cell.now_ms + ACK_TIMEOUT_MS;
        while fixture.cell.acked_count == acked_count {
            assert!(
                fixture.cell.now_ms < deadline_ms,
                "the cell stopped acknowledging"
            );
            fixture.perform_action(0, &Action::Wait(2));
        }
        fixture.perform_action(0, &Action::Restart { erases_disk: false });
    });
});

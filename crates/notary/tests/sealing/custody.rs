//! A reading with a custody receipt reaches its cell, whatever becomes of the origin that its frame names.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use pastnet_deployment::{DeploymentSpec, Provisioned, SensorClass, provision};
use pastnet_evidence::Subject;
use pastnet_notary::message::{CellMessage, PeerMessage, compress_backlog};
use pastnet_notary::packed::push_item;
use pastnet_notary::{Input, Node, NodeConfig, Now, Output, StationLogic, Tuning};
use pastnet_protocol::{
    BlockRef, Decimal, FrameHeader, FrameWriter, LinkKey, MAX_FRAGMENT_BYTES, MAX_FRAME_BYTES,
    ReadingRef, Reply, ReplyBody, SensorId, StationId, split_datagram,
};
use pastnet_sensor_0_5::{MAX_STATE_BYTES, ReplyOutcome, Sensor};
use pastnet_storage::{FileSystem, Log, MemoryFileSystem};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::captured::{MISSING_VALUE, SENSOR};
use crate::cell::{CELL, STATION_COUNT, Station, TestCell};
use crate::replacement::{put_records, revoke_retiring_station};
use crate::verdicts::create_declaration;
use crate::{create_replacement, start_cell};

/// Returns the `issued` state in the firmware of release 0.5, which alone needs custody keys.
fn load_released_firmware(mut issued: pastnet_sensor::Sensor) -> Sensor {
    let mut state = [0; MAX_STATE_BYTES];
    issued.disable_encryption();
    let length = issued.save_state(&mut state);
    Sensor::load_state(&state[..length]).unwrap()
}

/// The sensors of a test cell use the first live station.
const RELAY: usize = 0;
const DEAD_STATION: usize = STATION_COUNT - 1;
/// After the replacement of [`DEAD_STATION`].
const ALL_MEMBERS: [usize; STATION_COUNT] = [0, 1, 2, 3, 4, 5, STATION_COUNT];

/// Stops the stations from 4 on until the sensors have evicted blocks that have only custody receipts.
fn start_cell_in_outage() -> TestCell {
    let mut cell = start_cell();
    cell.run_for(10_000);
    (4..STATION_COUNT).for_each(|index| cell.stations[index].node = None);
    cell.run_for(400_000);
    let sensor = &cell.sensors[0];
    assert!(sensor.next_index() > sensor.buffered_block_count() + 100);
    cell
}

fn count_spooled_frames(cell: &TestCell) -> u64 {
    let node = cell.stations[RELAY].node.as_ref().unwrap();
    node.get_status(cell.get_now()).relay.spooled_frames
}

#[track_caller]
fn assert_every_reading_sealed(cell: &mut TestCell) {
    cell.run_for(120_000);
    cell.is_sampling = false;
    cell.run_for(120_000);
    let sealed = cell.read_segments(RELAY, true);
    let list_readings = |(sensor, number): (&pastnet_sensor::Sensor, u32)| {
        (0..sensor.next_index()).map(move |index| (SensorId::new(CELL, number), index))
    };
    let taken = cell.sensors.iter().zip(0..).flat_map(list_readings);
    let missing_count = taken.filter(|key| !sealed.contains_key(key)).count();
    assert_eq!((missing_count, count_spooled_frames(cell)), (0, 0));
}

/// Returns a frame with an invalid link tag and one block, for the slot of the station `origin`.
fn forge_frame(cell: &TestCell, origin: usize, index: u32, timestamp_ms: u64) -> Vec<u8> {
    let slot = (0..STATION_COUNT).find(|slot| cell.find_holder(*slot) == origin);
    let header = FrameHeader {
        sensor: SENSOR,
        origin: slot.unwrap() as u8,
        ..FrameHeader::default()
    };
    let mut buffer = [0; MAX_FRAME_BYTES];
    let mut writer = FrameWriter::new(&mut buffer, header);
    assert!(writer.push(BlockRef {
        reading: ReadingRef {
            index,
            timestamp_ms,
            payload: MISSING_VALUE,
        },
        witnesses: &[index as u8; 8 * STATION_COUNT],
    }));
    let length = writer.finish(&LinkKey([0; 16])).length;
    buffer[..length].to_vec()
}

/// Offers `frame` to the station 1 as a substitute, and returns how many blocks the station 2 stores.
fn count_stored_orphans(cell: &mut TestCell, frame: &[u8]) -> u64 {
    let (stored_count, mut frames) = (cell.get_status(2).stored_blocks, Vec::new());
    push_item(&mut frames, frame);
    let message = PeerMessage::Orphaned {
        cell: CELL,
        token: 0,
        frames: &compress_backlog(&frames),
    };
    let (station, message) = (StationId(RELAY as u16), &message.encode());
    cell.handle_input(1, Input::Peer { station, message });
    cell.run_for(2000);
    cell.get_status(2).stored_blocks - stored_count
}

#[test]
fn revoked_relay_gives_no_receipts() {
    let mut cell = start_cell();
    cell.run_for(10_000);
    let mut builder = crate::start_change(&cell);
    (builder.revoke_station(StationId(RELAY as u16), "test")).unwrap();
    put_records(&mut cell, RELAY..RELAY + 1, &builder.finish().records);
    (RELAY + 1..STATION_COUNT).for_each(|index| cell.stations[index].node = None);
    cell.run_for(400_000);
    assert_eq!(count_spooled_frames(&cell), 0);
}

#[test]
fn spooled_readings_verify_while_two_origins_stay_dead() {
    let mut cell = start_cell_in_outage();
    cell.restart(4);
    assert_every_reading_sealed(&mut cell);
}

/// Ends an outage, and replaces [`DEAD_STATION`].
fn replace_dead_station(cell: &mut TestCell) {
    // The spool must not drain before the successor serves.
    cell.filter = Box::new(
        |_, _, message| !matches!(message, CellMessage::Save(batch) if batch.is_backlog()),
    );
    (4..DEAD_STATION).for_each(|index| cell.restart(index));
    cell.run_for(5000);
    revoke_retiring_station(cell);
    let change = create_replacement(cell, StationId(DEAD_STATION as u16), 0..5);
    put_records(cell, 0..DEAD_STATION, &change.records);
    let keys = MemoryFileSystem::new(0);
    (change.stations[0].write_files(&change.registry, &cell.provisioned.issuer, &keys)).unwrap();
    cell.stations.push(Station {
        node: None,
        keys,
        data: MemoryFileSystem::new(0),
        clock_offset_ms: 0,
    });
    cell.restart(STATION_COUNT);
    cell.run_for(20_000);
    assert!(cell.get_status(STATION_COUNT).is_caught_up);
    cell.filter = Box::new(|_, _, _| true);
}

/// Replaces an origin of a spool that is too short for stretches, gives each of `members` its own forgery
/// of every spooled index, and then drains the spool.
fn assert_spool_drains_beside_forgeries(is_declared: bool, members: &[usize]) {
    let mut cell = start_cell();
    cell.sampled_sensors = 0..1;
    cell.run_for(10_000);
    (4..STATION_COUNT).for_each(|index| cell.stations[index].node = None);
    cell.run_for(400_000);
    let (sensors, end_ms) = (std::mem::take(&mut cell.sensors), cell.now_ms);
    // The relay's own member must be able to take forgeries, so its spool is put aside.
    cell.stations[RELAY].node = None;
    let (data, mut spool_files) = (cell.stations[RELAY].data.clone(), Vec::new());
    for (name, _) in data.list_all_files() {
        if name.starts_with("spool/") {
            spool_files.push((data.read_file(&name).unwrap().unwrap(), name.clone()));
            data.remove(&name).unwrap();
        }
    }
    cell.restart(RELAY);
    replace_dead_station(&mut cell);
    if is_declared {
        let subject = Subject::Station {
            station: StationId(DEAD_STATION as u16),
            last_proven_period: None,
        };
        let request = create_declaration(&cell, subject, cell.now_ms);
        for index in ALL_MEMBERS {
            cell.send_request(index, &request);
        }
    }
    cell.run_for(80_000);
    let (next_index, stored_count) = (sensors[0].next_index(), cell.get_status(2).stored_blocks);
    for (&member, index) in (members.iter()).flat_map(|it| (50..150).map(move |index| (it, index)))
    {
        let timestamp_ms = end_ms - u64::from(next_index - index) * 1000 + member as u64;
        let mut frames = Vec::new();
        push_item(
            &mut frames,
            &forge_frame(&cell, DEAD_STATION, index, timestamp_ms),
        );
        let message = PeerMessage::Recheck {
            cell: CELL,
            token: 0,
            frames: &compress_backlog(&frames),
        };
        let (station, message) = (StationId(1 + u16::from(member == 1)), &message.encode());
        cell.handle_input(member, Input::Peer { station, message });
    }
    cell.run_for(5000);
    let forgery_count = cell.get_status(2).stored_blocks - stored_count;
    assert_eq!(forgery_count, 100 * members.len() as u64);
    cell.stations[RELAY].node = None;
    for (bytes, name) in spool_files {
        data.replace_file(&name, &bytes).unwrap();
    }
    cell.restart(RELAY);
    cell.run_for(240_000);
    let sealed = cell.read_segments(RELAY, true);
    let missing_indices = (50..150).filter(|index| !sealed.contains_key(&(SENSOR, *index)));
    assert_eq!(missing_indices.count(), 0, "readings are not sealed");
}

#[test]
fn spool_of_a_replaced_origin_drains_although_every_member_has_taken_a_forgery() {
    assert_spool_drains_beside_forgeries(false, &ALL_MEMBERS);
}

#[test]
fn spool_of_a_declared_origin_drains_without_forgeries() {
    assert_spool_drains_beside_forgeries(true, &[]);
}

#[test]
#[should_panic(expected = "readings are not sealed")]
fn spool_of_a_declared_origin_drains_although_every_member_has_taken_a_forgery() {
    assert_spool_drains_beside_forgeries(true, &ALL_MEMBERS);
}

#[test]
fn spooled_readings_verify_after_their_origin_is_replaced_and_incriminate_nobody() {
    let mut cell = start_cell_in_outage();
    replace_dead_station(&mut cell);
    for _ in 0..600 {
        cell.run_for(100);
        let peers = cell.get_status(STATION_COUNT).peers;
        assert!(peers.iter().all(|peer| peer.refuted_sensors.is_empty()));
    }
    assert_every_reading_sealed(&mut cell);
}

#[test]
fn forged_orphan_is_stored_only_for_a_dead_origin_and_a_silent_sensor_and_blocks_no_ack() {
    let mut cell = start_cell();
    let start_ms = cell.now_ms;
    cell.run_for(10_000);
    cell.is_sampling = false;
    cell.stations[DEAD_STATION].node = None;
    cell.run_for(10_000);
    let (index, silent_ms) = (cell.sensors[0].next_index(), cell.now_ms);
    let offer_forgery = |cell: &mut TestCell, origin, index, timestamp_ms| {
        count_stored_orphans(cell, &forge_frame(cell, origin, index, timestamp_ms))
    };
    assert_eq!(offer_forgery(&mut cell, DEAD_STATION, index, silent_ms), 0);
    cell.run_for(70_000);
    for (origin, index, timestamp_ms, expected_count) in [
        (3, index, silent_ms, 0),
        (DEAD_STATION, index - 1, silent_ms, 0),
        (DEAD_STATION, index, start_ms, 0),
        (DEAD_STATION, index, silent_ms + 3_600_000, 0),
        (DEAD_STATION, index, silent_ms, 1),
        (DEAD_STATION, index, silent_ms + 1, 0),
    ] {
        let stored_count = offer_forgery(&mut cell, origin, index, timestamp_ms);
        assert_eq!(
            stored_count, expected_count,
            "{origin} {index} {timestamp_ms}"
        );
    }
    cell.is_sampling = true;
    cell.run_for(10_000);
    let peers = cell.get_status(2).peers;
    assert!(peers.iter().all(|peer| peer.refuted_sensors.is_empty()));
    assert_every_reading_sealed(&mut cell);
}

#[test]
fn frames_that_every_member_refuses_stay_on_disk_and_await_no_quorum() {
    let mut cell = start_cell();
    cell.run_for(10_000);
    cell.is_sampling = false;
    cell.stations[DEAD_STATION].node = None;
    let (index, silent_ms) = (cell.sensors[0].next_index(), cell.now_ms);
    cell.run_for(80_000);
    // Each member passes on one reading for an index, and then refuses the others.
    for member in 0..DEAD_STATION {
        let mut frames = Vec::new();
        let timestamp_ms = silent_ms + member as u64;
        push_item(
            &mut frames,
            &forge_frame(&cell, DEAD_STATION, index, timestamp_ms),
        );
        let message = PeerMessage::Orphaned {
            cell: CELL,
            token: 0,
            frames: &compress_backlog(&frames),
        };
        let (station, message) = (StationId(RELAY as u16), &message.encode());
        cell.handle_input(member, Input::Peer { station, message });
    }
    cell.run_for(2000);
    let frame = forge_frame(&cell, DEAD_STATION, index, silent_ms + 100);
    cell.stations[RELAY].node = None;
    let data = Arc::new(cell.stations[RELAY].data.clone());
    let (mut log, _) = Log::open(data, "spool/cell-0", |_, _| {}).unwrap();
    log.append(&frame);
    log.commit().unwrap();
    drop(log);
    for _ in 0..2 {
        cell.restart(RELAY);
        assert!(count_spooled_frames(&cell) > 0);
        cell.run_for(180_000);
        assert_eq!(count_spooled_frames(&cell), 0);
    }
}

/// Returns the number of custody receipts that the relay transmits for `packets`.
fn count_receipts(cell: &mut TestCell, packets: &[&[u8]]) -> usize {
    let (source, mut now) = (SocketAddr::from(([127, 0, 0, 1], 0)), cell.get_now());
    let node = cell.stations[RELAY].node.as_mut().unwrap();
    for &datagram in packets {
        (node.handle_input(now, Input::Radio { source, datagram })).unwrap();
    }
    (now.monotonic_ms, now.wall_ms) = (now.monotonic_ms + 1000, now.wall_ms + 1000);
    node.handle_input(now, Input::Timeout).unwrap();
    cell.now_ms = now.wall_ms;
    let is_receipt = |output: &Output| {
        matches!(output, Output::Radio { datagram, .. }
            if Reply::parse(datagram).is_ok_and(|reply| matches!(reply.body, ReplyBody::CustodyReceipt(_))))
    };
    (std::iter::from_fn(|| node.poll_output()).filter(is_receipt)).count()
}

#[test]
fn fragments_of_two_frames_get_no_receipt_and_do_not_displace_the_intact_frame() {
    let mut cell = start_cell_in_outage();
    // Takes the receipts of the sensors' own frames. From here on the sensors do not run.
    count_receipts(&mut cell, &[]);
    let timestamp_ms = cell.now_ms;
    let create_fragments = |origin, index, timestamp_ms| {
        let (mut frame, mut packets) =
            (forge_frame(&cell, origin, index, timestamp_ms), Vec::new());
        // One pair of frames in 256 has the same last byte.
        *frame.last_mut().unwrap() = 0;
        split_datagram(SENSOR, &frame, MAX_FRAGMENT_BYTES, |packet| {
            packets.push(packet.to_vec())
        });
        <[Vec<u8>; 2]>::try_from(packets).unwrap()
    };
    let [first, retry, next] = [(1, 1000), (2, 1000), (3, 1001)]
        .map(|(origin, index)| create_fragments(origin, index, timestamp_ms));
    // The packets, and the receipts and the stored frames that they add.
    let steps: [(&[&[u8]], _); 5] = [
        (&[&retry[0], &next[1]], (0, 1)),
        (&[&first[0], &retry[1]], (0, 1)),
        (&[&retry[0], &retry[1]], (1, 1)),
        (&[&first[0], &first[1]], (1, 1)),
        (&[&next[0]], (0, 0)),
    ];
    for (step_index, (packets, expected)) in steps.into_iter().enumerate() {
        let spooled_count = count_spooled_frames(&cell);
        let receipt_count = count_receipts(&mut cell, packets);
        let stored_count = count_spooled_frames(&cell) - spooled_count;
        assert_eq!((receipt_count, stored_count), expected, "step {step_index}");
    }
    let spooled_count = count_spooled_frames(&cell);
    cell.now_ms += 3000;
    count_receipts(&mut cell, &[&next[1]]);
    assert_eq!(count_spooled_frames(&cell), spooled_count);
}

#[test]
fn readings_verify_although_a_copy_with_a_corrupt_link_tag_precedes_each_frame() {
    let mut cell = start_cell();
    cell.run_for(10_000);
    cell.sends_corrupt_copies = true;
    (4..STATION_COUNT).for_each(|index| cell.stations[index].node = None);
    cell.run_for(400_000);
    let sensor = &cell.sensors[0];
    assert!(sensor.next_index() > sensor.buffered_block_count() + 100);
    (4..STATION_COUNT).for_each(|index| cell.restart(index));
    assert_every_reading_sealed(&mut cell);
}

#[test]
fn probes_during_an_outage_do_not_reorder_the_spool() {
    let mut cell = start_cell_in_outage();
    let (mut now, mut probes) = (cell.get_now(), Vec::new());
    let node = cell.stations[RELAY].node.as_mut().unwrap();
    for _ in 0..3000 {
        (now.monotonic_ms, now.wall_ms) = (now.monotonic_ms + 100, now.wall_ms + 100);
        node.handle_input(now, Input::Timeout).unwrap();
        while let Some(output) = node.poll_output() {
            if let Output::Peer { message, .. } = output
                && let Some(
                    PeerMessage::Spooled { frames, .. } | PeerMessage::Orphaned { frames, .. },
                ) = PeerMessage::decode(&message)
            {
                probes.push(frames.to_vec());
            }
        }
    }
    assert!(probes.len() > 10 * STATION_COUNT);
    // The probe for the relay's own slot crosses no link.
    assert_eq!(BTreeSet::from_iter(probes).len(), STATION_COUNT - 1);
}

/// Returns the outputs of `node` for `input` and for the timeouts of the following `duration_ms`.
fn run_node(node: &mut Node, now: &mut Now, input: Input<'_>, duration_ms: u64) -> Vec<Output> {
    node.handle_input(*now, input).unwrap();
    for _ in 0..duration_ms / 100 {
        (now.monotonic_ms, now.wall_ms) = (now.monotonic_ms + 100, now.wall_ms + 100);
        node.handle_input(*now, Input::Timeout).unwrap();
    }
    Vec::from_iter(std::iter::from_fn(|| node.poll_output()))
}

/// A sensor with a known clock, and a relay outside its cell whose messages reach nobody by themselves.
struct OutsideRelay {
    provisioned: Provisioned,
    id: StationId,
    data: MemoryFileSystem,
    node: Node,
    sensor: Sensor,
    now: Now,
}

fn open_node(
    provisioned: &Provisioned,
    station: StationId,
    data: &MemoryFileSystem,
    now: Now,
) -> Node {
    let keys = MemoryFileSystem::new(0);
    provisioned.write_station_keys(station, &keys).unwrap();
    let config = NodeConfig {
        station,
        root: provisioned.registry.fingerprint(),
        tuning: Tuning::default(),
        seed: 0,
    };
    Node::open(config, Arc::new(keys), Arc::new(data.clone()), now).unwrap()
}

impl OutsideRelay {
    fn start() -> Self {
        let class = SensorClass {
            count: 2,
            ..SensorClass::default()
        };
        let spec = DeploymentSpec::generate_with_classes(2 * STATION_COUNT, &[class]);
        let start_ms = 1_800_000_600_000;
        let provisioned = provision(&spec, &mut ChaCha8Rng::seed_from_u64(0), start_ms).unwrap();
        let registry = &provisioned.registry;
        let (sensor_id, _) = registry.list_sensors().next().unwrap();
        let id = (registry.list_stations().map(|station| station.id))
            .find(|it| registry.get_slot(sensor_id.cell(), *it).is_none())
            .unwrap();
        let mut sensor = load_released_firmware(
            (provisioned
                .issuer
                .issue_state(registry, sensor_id, start_ms))
            .unwrap(),
        );
        sensor.set_clock(start_ms, start_ms, 1);
        let (data, now) = (
            MemoryFileSystem::new(0),
            Now {
                monotonic_ms: start_ms,
                wall_ms: start_ms,
            },
        );
        let node = open_node(&provisioned, id, &data, now);
        Self {
            provisioned,
            id,
            data,
            node,
            sensor,
            now,
        }
    }

    fn restart(self) -> Self {
        drop(self.node);
        Self {
            node: open_node(&self.provisioned, self.id, &self.data, self.now),
            ..self
        }
    }

    /// Runs the sensor and the relay for `duration_s`. Returns the requests for custody keys with their
    /// receivers, and the number of receipts that the sensor accepted.
    fn run_radio(&mut self, duration_s: u32) -> (Vec<(StationId, Vec<u8>)>, usize) {
        let Self {
            node, sensor, now, ..
        } = self;
        let (mut requests, mut receipt_count) = (Vec::new(), 0);
        let (source, mut frame) = (SocketAddr::from(([127, 0, 0, 1], 0)), [0; MAX_FRAME_BYTES]);
        for _ in 0..duration_s {
            (sensor.take_reading(now.wall_ms, &[Some(Decimal::new(1, 0))])).ok();
            sensor.handle_timeout(now.wall_ms);
            sensor.skip_persist();
            let input = match sensor.poll_transmit(now.wall_ms, &mut frame) {
                Some(transmission) => Input::Radio {
                    source,
                    datagram: &frame[..transmission.length],
                },
                None => Input::Timeout,
            };
            for output in run_node(node, now, input, 1000) {
                match output {
                    Output::Peer { station, message } => {
                        if let Some(PeerMessage::CustodyKeyRequest(_)) =
                            PeerMessage::decode(&message)
                        {
                            requests.push((station, message));
                        }
                    }
                    Output::Radio { datagram, .. } => {
                        let outcome = sensor.handle_datagram(now.wall_ms, &datagram, |_| {});
                        receipt_count += usize::from(outcome == ReplyOutcome::CustodyReceipt);
                    }
                    _ => {}
                }
            }
        }
        (requests, receipt_count)
    }

    /// Has `member` answer the request `message`, with wrong keys if `is_captured`.
    fn answer_request(&mut self, (member, message): &(StationId, Vec<u8>), is_captured: bool) {
        let mut node = open_node(
            &self.provisioned,
            *member,
            &MemoryFileSystem::new(1),
            self.now,
        );
        let station = self.id;
        for output in run_node(
            &mut node,
            &mut self.now,
            Input::Peer { station, message },
            0,
        ) {
            if let Output::Peer { message, .. } = &output
                && let Some(PeerMessage::CustodyKeys(mut keys)) = PeerMessage::decode(message)
            {
                if is_captured {
                    keys.iter_mut().for_each(|(_, key)| key[0] ^= 1);
                }
                let (station, message) = (*member, &PeerMessage::CustodyKeys(keys).encode());
                run_node(
                    &mut self.node,
                    &mut self.now,
                    Input::Peer { station, message },
                    0,
                );
            }
        }
    }
}

#[test]
fn relay_outside_the_cell_tags_its_receipts_after_a_restart_without_a_backhaul() {
    let mut relay = OutsideRelay::start();
    let (requests, receipt_count) = relay.run_radio(60);
    assert_eq!(receipt_count, 0);

    // The members answer the last request, and no other message.
    for request in &requests[requests.len() - 3..] {
        relay.answer_request(request, false);
    }
    run_node(&mut relay.node, &mut relay.now, Input::Timeout, 11_000);
    let (requests, receipt_count) = relay.restart().run_radio(90);
    assert!(receipt_count > 0 && requests.is_empty());
}

#[test]
fn wrong_custody_keys_of_k_members_do_not_void_all_receipts() {
    let mut relay = OutsideRelay::start();
    let (requests, _) = relay.run_radio(60);
    let requests = &requests[requests.len() - 3..];
    assert_eq!(BTreeSet::from_iter(requests.iter().map(|it| it.0)).len(), 3);
    for (request, is_captured) in requests.iter().zip([true, false, true]) {
        relay.answer_request(request, is_captured);
    }
    let (requests, receipt_count) = relay.run_radio(2_900);
    assert!(
        receipt_count > 50 && requests.is_empty(),
        "{receipt_count} receipts"
    );
}

#[test]
fn relay_keeps_to_the_custody_key_that_the_sensor_accepts() {
    let [valid_count, mixed_count] = [[false; 3], [true, true, false]].map(|are_obsolete| {
        let mut relay = OutsideRelay::start();
        let (requests, _) = relay.run_radio(60);
        for (request, is_obsolete) in requests[requests.len() - 3..].iter().zip(are_obsolete) {
            relay.answer_request(request, is_obsolete);
        }
        run_node(&mut relay.node, &mut relay.now, Input::Timeout, 1100);
        relay.restart().run_radio(900).1
    });
    assert!(
        valid_count > 500 && 10 * mixed_count > 9 * valid_count,
        "{mixed_count} receipts instead of {valid_count}"
    );
}

#[test]
fn relay_requests_custody_keys_until_k_plus_1_members_have_answered() {
    let mut relay = OutsideRelay::start();
    let (requests, _) = relay.run_radio(60);
    // Two captured members answer, one of them twice.
    for request_index in [0, 0, 1] {
        relay.answer_request(&requests[request_index], true);
    }
    let captured_members = [requests[0].0, requests[1].0];
    run_node(&mut relay.node, &mut relay.now, Input::Timeout, 11_000);
    let mut relay = relay.restart();
    let (requests, receipt_count) = relay.run_radio(300);
    let members = BTreeSet::from_iter(requests.iter().map(|it| it.0));
    assert_eq!((members.len(), receipt_count), (STATION_COUNT, 0));

    // The answer is late: the last request went to other members.
    let (earlier_requests, last_requests) = requests.split_at(requests.len() - 3);
    let late_request = earlier_requests.iter().find(|(member, _)| {
        !captured_members.contains(member) && last_requests.iter().all(|it| it.0 != *member)
    });
    relay.answer_request(late_request.unwrap(), false);
    let (requests, receipt_count) = relay.run_radio(600);
    assert!(receipt_count > 0 && requests.is_empty());
}

#[test]
fn custody_keys_are_valid_after_the_relay_was_off_for_a_night() {
    let mut relay = OutsideRelay::start();
    let (requests, _) = relay.run_radio(60);
    for request in &requests[requests.len() - 3..] {
        relay.answer_request(request, false);
    }
    run_node(&mut relay.node, &mut relay.now, Input::Timeout, 11_000);
    let now_ms = relay.now.wall_ms + 14 * 3_600_000;
    (relay.now.monotonic_ms, relay.now.wall_ms) = (now_ms, now_ms);
    // This has the effect of an ack through another relay on the sensor's clock.
    relay.sensor.set_clock(now_ms, now_ms, 1);
    assert!(relay.restart().run_radio(90).1 > 0);
}

/// Gives a station one reading's frames in fragments, for five minutes. Its backhaul carries only custody keys.
fn assert_fragmented_frame_gets_a_receipt(is_member: bool) {
    let class = SensorClass {
        count: 2,
        ..SensorClass::default()
    };
    let spec = DeploymentSpec::generate_with_classes(2 * STATION_COUNT, &[class]);
    let start_ms = 1_800_000_000_000;
    let provisioned = provision(&spec, &mut ChaCha8Rng::seed_from_u64(0), start_ms).unwrap();
    let registry = &provisioned.registry;
    let (id, _) = registry.list_sensors().next().unwrap();
    let mut stations = registry.list_stations().map(|station| station.id);
    let station = stations.find(|it| registry.get_slot(id.cell(), *it).is_some() == is_member);
    let (station, keys) = (station.unwrap(), MemoryFileSystem::new(0));
    provisioned.write_station_keys(station, &keys).unwrap();
    let config = NodeConfig {
        station,
        root: registry.fingerprint(),
        tuning: Tuning::default(),
        seed: 0,
    };
    let mut now = Now {
        monotonic_ms: start_ms,
        wall_ms: start_ms,
    };
    let data = Arc::new(MemoryFileSystem::new(0));
    let mut relay = Node::open(config, Arc::new(keys), data, now).unwrap();
    let mut sensor =
        load_released_firmware((provisioned.issuer.issue_state(registry, id, start_ms)).unwrap());
    sensor.set_clock(start_ms, start_ms, 1);
    let values = [Some(Decimal::new(i64::MAX / 2, 0)); 8];
    sensor.take_reading(now.wall_ms, &values).unwrap();
    let (source, mut frame) = (SocketAddr::from(([127, 0, 0, 1], 0)), [0; MAX_FRAME_BYTES]);
    let mut receipt_count = 0;
    for _ in 0..300 {
        sensor.handle_timeout(now.wall_ms);
        sensor.skip_persist();
        if let Some(transmission) = sensor.poll_transmit(now.wall_ms, &mut frame) {
            let frame = &frame[..transmission.length];
            assert!(frame.len() > MAX_FRAGMENT_BYTES);
            split_datagram(id, frame, MAX_FRAGMENT_BYTES, |datagram| {
                (relay.handle_input(now, Input::Radio { source, datagram })).unwrap()
            });
        }
        for output in run_node(&mut relay, &mut now, Input::Timeout, 1000) {
            match output {
                Output::Radio { datagram, .. } => {
                    let outcome = sensor.handle_datagram(now.wall_ms, &datagram, |_| {});
                    receipt_count += usize::from(outcome == ReplyOutcome::CustodyReceipt);
                }
                Output::Peer {
                    station: member,
                    message,
                } if matches!(
                    PeerMessage::decode(&message),
                    Some(PeerMessage::CustodyKeyRequest(_))
                ) =>
                {
                    let mut node = open_node(&provisioned, member, &MemoryFileSystem::new(1), now);
                    let request = Input::Peer {
                        station,
                        message: &message,
                    };
                    for output in run_node(&mut node, &mut now, request, 0) {
                        if let Output::Peer { message, .. } = &output
                            && let Some(PeerMessage::CustodyKeys(_)) = PeerMessage::decode(message)
                        {
                            let answer = Input::Peer {
                                station: member,
                                message,
                            };
                            relay.handle_input(now, answer).unwrap();
                        }
                    }
                }
                _ => {}
            }
        }
    }
    assert!(relay.get_status(now).relay.spooled_frames > 0);
    assert!(receipt_count > 0, "the sensor accepted no receipt");
}

#[test]
fn member_gives_a_receipt_for_a_fragmented_frame() {
    assert_fragmented_frame_gets_a_receipt(true);
}

#[test]
fn relay_outside_the_cell_gives_a_receipt_for_a_fragmented_frame() {
    assert_fragmented_frame_gets_a_receipt(false);
}

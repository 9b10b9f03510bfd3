//! A reading with a custody receipt reaches its cell, whatever becomes of the origin that its frame names.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use pastnet_notary::frame_list::Receiver;
use pastnet_notary::message::{CellMessage, PeerMessage, compress_backlog};
use pastnet_notary::packed::push_item;
use pastnet_notary::{Input, Output, StationLogic};
use pastnet_protocol::{
    BlockRef, FrameHeader, FrameWriter, LinkKey, MAX_FRAGMENT_BYTES, MAX_FRAME_BYTES, ReadingRef,
    Reply, ReplyBody, SensorId, StationId, split_datagram,
};
use pastnet_storage::MemoryFileSystem;

use crate::captured::{MISSING_VALUE, SENSOR};
use crate::cell::{CELL, STATION_COUNT, Station, TestCell};
use crate::replacement::{put_records, revoke_retiring_station};
use crate::{create_replacement, start_cell};

/// The sensors of a test cell use the first live station.
const RELAY: usize = 0;
const DEAD_STATION: usize = STATION_COUNT - 1;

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
        frames: &compress_backlog(&frames, Receiver::Origin),
    };
    let (station, message) = (StationId(RELAY as u16), &message.encode());
    cell.handle_input(1, Input::Peer { station, message });
    cell.run_for(2000);
    cell.get_status(2).stored_blocks - stored_count
}

#[test]
fn spooled_readings_verify_while_two_origins_stay_dead() {
    let mut cell = start_cell_in_outage();
    cell.restart(4);
    assert_every_reading_sealed(&mut cell);
}

#[test]
fn spooled_readings_verify_after_their_origin_is_replaced_and_incriminate_nobody() {
    let mut cell = start_cell_in_outage();
    // The spool must not drain before the successor serves.
    cell.filter = Box::new(
        |_, _, message| !matches!(message, CellMessage::Save(batch) if batch.is_backlog()),
    );
    (4..DEAD_STATION).for_each(|index| cell.restart(index));
    cell.run_for(5000);
    revoke_retiring_station(&mut cell);
    let change = create_replacement(&mut cell, StationId(DEAD_STATION as u16), 0..5);
    put_records(&mut cell, 0..DEAD_STATION, &change.records);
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
        (&[&first[0], &first[1]], (1, 0)),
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

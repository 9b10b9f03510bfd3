//! Which frames a relay drops when its queue is full, and which spooled ones an origin skips.

use std::cell::Cell;
use std::net::SocketAddr;
use std::rc::Rc;

use pastnet_evidence::SlotId;
use pastnet_notary::message::{CellMessage, PeerMessage, compress_backlog};
use pastnet_notary::packed::push_item;
use pastnet_notary::{Input, StationLogic};
use pastnet_protocol::{
    BlockRef, Decimal, Frame, FrameHeader, FrameWriter, MAX_FRAME_BYTES, ReadingRef, SensorId,
    StationId,
};

use crate::cell::{CELL, TestCell};
use crate::start_cell;

const BUSY_SENSOR: u32 = 0;
const QUIET_SENSOR: u32 = 1;
const RELAY_QUEUE_FRAMES: usize = 32_768;
const RELAY_RESERVE_FRAMES: usize = 4096;

/// Returns an authentic frame without blocks that is addressed to slot 0.
fn create_frame(cell: &TestCell, sensor_number: u32) -> Vec<u8> {
    create_frame_with_block(cell, (sensor_number, 0), None)
}

fn create_frame_with_block(
    cell: &TestCell,
    (sensor_number, origin): (u32, u8),
    block: Option<BlockRef<'_>>,
) -> Vec<u8> {
    let header = FrameHeader {
        sensor: SensorId::new(CELL, sensor_number),
        origin,
        ..FrameHeader::default()
    };
    encode_frame(cell, header, block)
}

fn encode_frame(cell: &TestCell, header: FrameHeader, block: Option<BlockRef<'_>>) -> Vec<u8> {
    let (issuer, registry) = (&cell.provisioned.issuer, &cell.provisioned.registry);
    let secret = issuer
        .derive_slot_secret(registry, CELL, SlotId(header.origin))
        .unwrap();
    let mut output = [0; MAX_FRAME_BYTES];
    let mut writer = FrameWriter::new(&mut output, header);
    assert!(block.is_none_or(|block| writer.push(block)));
    let frame = writer.finish(&secret.derive_link_key(header.sensor));
    output[..frame.length].to_vec()
}

fn start_idle_cell() -> TestCell {
    let mut cell = start_cell();
    cell.is_sampling = false;
    cell
}

fn count_forwarded(cell: &TestCell, relay: usize) -> u64 {
    let node = cell.stations[relay].node.as_ref().unwrap();
    node.get_status(cell.get_now()).relay.forwarded_frames
}

/// Gives the holder of slot 1 one radio frame of each sensor in `sensor_numbers`, and delivers
/// nothing. Returns how many it forwarded.
fn relay_frames(cell: &mut TestCell, sensor_numbers: impl IntoIterator<Item = u32>) -> usize {
    let relay = cell.find_holder(1);
    let initial_count = count_forwarded(cell, relay);
    let source = SocketAddr::from(([127, 0, 0, 1], 0));
    for number in sensor_numbers {
        let datagram = &create_frame(cell, number);
        cell.handle_input(relay, Input::Radio { source, datagram });
    }
    (count_forwarded(cell, relay) - initial_count) as usize
}

#[test]
fn full_relay_forwards_only_quiet_sensors_up_to_its_reserve() {
    let mut cell = start_idle_cell();
    let busy_frames = std::iter::repeat_n(BUSY_SENSOR, RELAY_QUEUE_FRAMES + 100);
    assert_eq!(relay_frames(&mut cell, busy_frames), RELAY_QUEUE_FRAMES);
    assert_eq!(relay_frames(&mut cell, [QUIET_SENSOR]), 1);
    assert_eq!(relay_frames(&mut cell, 2..20_000), RELAY_RESERVE_FRAMES - 1);
}

#[test]
fn forged_ids_in_the_reserve_take_no_capacity_from_busy_sensors() {
    let mut cell = start_idle_cell();
    let busy_frames = std::iter::repeat_n(BUSY_SENSOR, RELAY_QUEUE_FRAMES);
    relay_frames(&mut cell, busy_frames.clone());
    // The origin does not answer for unknown sensors, so these frames stay until they time out.
    assert_eq!(relay_frames(&mut cell, 100..20_000), RELAY_RESERVE_FRAMES);
    cell.deliver_outputs();
    cell.run_for(1000);
    assert_eq!(relay_frames(&mut cell, busy_frames), RELAY_QUEUE_FRAMES);
    cell.deliver_outputs();
    cell.run_for(6000);
    let frame_count = relay_frames(&mut cell, (20_000..65_000).rev());
    assert_eq!(frame_count, RELAY_QUEUE_FRAMES + RELAY_RESERVE_FRAMES);
}

#[test]
fn requests_for_the_time_leave_a_relay_only_as_fast_as_their_origin_answers() {
    const REQUEST_COUNT: u64 = 1000;
    let mut cell = start_idle_cell();
    let (relay, source) = (cell.find_holder(1), SocketAddr::from(([127, 0, 0, 1], 999)));
    let initial_count = cell.get_status(cell.find_holder(0)).acked_frames;
    let initial_forwarded_count = count_forwarded(&cell, relay);
    for number in 0..REQUEST_COUNT {
        let header = FrameHeader {
            sensor: SensorId::new(CELL, QUIET_SENSOR),
            attempt: 1 << 55 | number,
            ..FrameHeader::default()
        };
        let datagram = &encode_frame(&cell, header, None);
        cell.handle_input(relay, Input::Radio { source, datagram });
    }
    assert_eq!(count_forwarded(&cell, relay) - initial_forwarded_count, 80);
    cell.run_for(1500);
    let acked_count = cell.get_status(cell.find_holder(0)).acked_frames;
    assert_eq!(acked_count - initial_count, REQUEST_COUNT);
}

#[test]
fn requests_that_the_slots_refuse_shed_no_sensor() {
    let mut cell = start_idle_cell();
    let (relay, source) = (cell.find_holder(1), SocketAddr::from(([127, 0, 0, 1], 999)));
    let get_status = |cell: &TestCell| {
        let node = cell.stations[relay].node.as_ref().unwrap();
        node.get_status(cell.get_now()).relay
    };
    for second in 0..60 {
        // Its ack shows the relay that the cell is reachable.
        relay_frames(&mut cell, [QUIET_SENSOR]);
        let initial_count = get_status(&cell).forwarded_frames;
        for index in 30 * second..30 * (second + 1) {
            let block = BlockRef {
                reading: ReadingRef {
                    index,
                    timestamp_ms: cell.now_ms,
                    // No payload has form 15.
                    payload: &[0x5f; 41],
                },
                witnesses: &[0; 24],
            };
            let datagram =
                &create_frame_with_block(&cell, (BUSY_SENSOR, (index % 3) as u8), Some(block));
            cell.handle_input(relay, Input::Radio { source, datagram });
        }
        assert_eq!(
            get_status(&cell).forwarded_frames,
            initial_count + 30,
            "{second}"
        );
        cell.run_for(1000);
    }
    assert!(get_status(&cell).timed_out_frames > 1000);
}

#[test]
fn spooled_frame_is_saved_unless_its_reading_is_certified() {
    let mut cell = start_cell();
    cell.is_sampling = false;
    let create_reading_frame = |cell: &TestCell, value| {
        let mut sensor = cell.sensors[0].clone();
        let mut config = *sensor.config();
        config.blocks_per_ack = 1;
        sensor.reconfigure(config).unwrap();
        let values = [Some(Decimal::new(value, 0))];
        sensor.take_reading(cell.now_ms, &values).unwrap();
        sensor.skip_persist();
        let mut output = [0; MAX_FRAME_BYTES];
        let transmission = sensor.poll_transmit(cell.now_ms, &mut output).unwrap();
        output[..transmission.length].to_vec()
    };
    let [frame, conflicting_frame] = [1, 2].map(|value| create_reading_frame(&cell, value));
    // The sensor itself must send nothing.
    cell.sensors.clear();
    let save_count = Rc::new(Cell::new(0));
    let counter = save_count.clone();
    cell.filter = Box::new(move |_, _, message| {
        counter.update(|count| count + usize::from(matches!(message, CellMessage::Save(_))));
        true
    });
    let origin = cell.find_holder(Frame::parse(&frame).unwrap().origin().into());
    for (frame, expected_count) in [(&frame, 6), (&frame, 0), (&conflicting_frame, 6)] {
        let mut frames = Vec::new();
        push_item(&mut frames, frame);
        let message = PeerMessage::Spooled {
            cell: CELL,
            token: 0,
            frames: &compress_backlog(&frames),
        };
        let input = Input::Peer {
            station: StationId(u16::from(origin == 0)),
            message: &message.encode(),
        };
        cell.handle_input(origin, input);
        cell.run_for(4000);
        assert_eq!(save_count.take(), expected_count);
    }
}

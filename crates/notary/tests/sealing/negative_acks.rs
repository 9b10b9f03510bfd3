//! A relay tells sensors that their origin is unreachable.

use std::net::SocketAddr;

use pastnet_notary::{Input, Now, Output, StationLogic, Tuning};
use pastnet_protocol::{FrameHeader, FrameWriter, LinkKey, MAX_FRAME_BYTES, SensorId, StationId};

use crate::cell::{CELL, STATION_COUNT};
use crate::start_cell;

/// The sensors of a test cell use the first live station.
const RELAY: usize = 0;
/// Its share is among the first `q` of every ack while it lives.
const DEAD_STATION: StationId = StationId(1);
const UNREACHABLE: Input<'_> = Input::Unreachable {
    station: DEAD_STATION,
};

#[test]
fn readings_for_a_dead_origin_are_acked_before_the_shortest_timeout() {
    // The default window alone is longer than the shortest timeout.
    assert_acked_despite_dead_origin(140, 1_000);
}

#[test]
fn readings_for_a_dead_origin_are_acked_as_soon_after_the_default_window() {
    let window_ms = Tuning::default().batch_window_ms;
    assert_acked_despite_dead_origin(window_ms, 1_000 - 140 + window_ms);
}

/// The next samples, taken 600 ms after the origin dies, must be acked `timeout_ms` after its death.
fn assert_acked_despite_dead_origin(batch_window_ms: u64, timeout_ms: u64) {
    // A sensor avoids a slot that its last three acks lack, so the station must die at the start of
    // its 3 s turn as the origin. Sensors sample at full seconds.
    for turn_index in 1..=STATION_COUNT as u64 {
        let mut cell = start_cell();
        cell.tuning.batch_window_ms = batch_window_ms;
        (0..STATION_COUNT).for_each(|index| cell.restart(index));
        cell.deliver_outputs();
        cell.run_for(3_000 * turn_index + 2_400);
        cell.stations[usize::from(DEAD_STATION.0)].node = None;
        let next_index = cell.sensors[0].next_index();
        for _ in 0..timeout_ms / 100 {
            cell.run_for(100);
            cell.handle_input(RELAY, UNREACHABLE);
            cell.deliver_outputs();
        }
        for sensor in &cell.sensors {
            let first_unacked_index = sensor.next_index() - sensor.buffered_block_count();
            assert!(first_unacked_index > next_index, "turn_index {turn_index}");
        }
    }
}

#[test]
fn only_frames_for_the_unreachable_origin_get_a_negative_ack_once_and_without_amplification() {
    let mut cell = start_cell();
    let dead_slot = (0..STATION_COUNT)
        .find(|slot| cell.find_holder(*slot) == usize::from(DEAD_STATION.0))
        .unwrap();
    let live_slot = (0..STATION_COUNT)
        .find(|slot| *slot != dead_slot && cell.find_holder(*slot) != RELAY)
        .unwrap();
    let now = Now {
        monotonic_ms: cell.now_ms,
        wall_ms: cell.now_ms,
    };
    let node = cell.stations[RELAY].node.as_mut().unwrap();
    // An empty frame has 12 bytes with attempt 1, and 19 bytes with attempt 2^55.
    for (port, slot, attempt) in [
        (0, dead_slot, 1 << 55),
        (1, dead_slot, 1),
        (2, live_slot, 1 << 55),
    ] {
        let header = FrameHeader {
            sensor: SensorId::new(CELL, 0),
            origin: slot as u8,
            attempt,
            ..FrameHeader::default()
        };
        let mut buffer = [0; MAX_FRAME_BYTES];
        let frame = FrameWriter::new(&mut buffer, header).finish(&LinkKey([0; 16]));
        let input = Input::Radio {
            source: SocketAddr::from(([127, 0, 0, 1], port)),
            datagram: &buffer[..frame.length],
        };
        node.handle_input(now, input).unwrap();
    }
    node.handle_input(now, UNREACHABLE).unwrap();
    node.handle_input(now, UNREACHABLE).unwrap();
    let replies: Vec<_> = std::iter::from_fn(|| node.poll_output())
        .filter_map(|output| match output {
            Output::Radio {
                destination,
                datagram,
            } => Some((destination.port(), datagram.len())),
            _ => None,
        })
        .collect();
    assert_eq!(replies, [(0, 16)]);
}

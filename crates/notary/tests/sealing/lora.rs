//! A LoRa channel is shared with other networks, and between the stations that hear a sensor.

use std::net::{Ipv4Addr, SocketAddr};

use pastnet_notary::{FORWARDER_IP, Input, Now, StationLogic};
use pastnet_protocol::lora::RECEIVE_DELAYS_MS;
use pastnet_protocol::{Frame, MAX_FRAME_BYTES};

use crate::cell::{STATION_COUNT, TestCell};
use crate::start_cell;

fn start_quiet_cell() -> TestCell {
    let mut cell = start_cell();
    cell.is_sampling = false;
    cell.run_for(10_000);
    cell.transmission_times_ms.clear();
    cell
}

fn deliver_packet(cell: &mut TestCell, relay: usize, datagram: &[u8]) {
    let source = SocketAddr::new(FORWARDER_IP, 0);
    cell.handle_input(relay, Input::Radio { source, datagram });
    cell.deliver_outputs();
}

fn create_retry(cell: &TestCell) -> Vec<u8> {
    let (mut sensor, mut buffer) = (cell.sensors[0].clone(), [0; MAX_FRAME_BYTES]);
    sensor.take_reading(cell.now_ms, &[None]).unwrap();
    let transmit_retry = |now_ms| {
        sensor.handle_timeout(now_ms);
        sensor.skip_persist();
        let length = sensor.poll_transmit(now_ms, &mut buffer)?.length;
        let frame = Frame::parse(&buffer[..length]).unwrap();
        frame
            .ack_request()
            .is_retry
            .then(|| frame.as_bytes().to_vec())
    };
    (cell.now_ms..cell.now_ms + 60_000)
        .find_map(transmit_retry)
        .unwrap()
}

#[test]
fn ack_of_a_retry_is_transmitted_by_every_relay_or_by_one_on_lora() {
    for (ip, expected_count) in [
        (Ipv4Addr::LOCALHOST.into(), STATION_COUNT),
        (FORWARDER_IP, 1),
    ] {
        let mut cell = start_quiet_cell();
        let (source, datagram) = (SocketAddr::new(ip, 0), &create_retry(&cell));
        // A sensor on a lossy radio sends each frame twice.
        for relay in (0..STATION_COUNT).chain(0..STATION_COUNT) {
            cell.handle_input(relay, Input::Radio { source, datagram });
        }
        cell.deliver_outputs();
        cell.run_for(10_000);
        assert_eq!(cell.transmission_times_ms.len(), expected_count, "{ip}");
    }
}

#[test]
fn origin_on_standby_takes_a_request_from_its_own_radio_without_a_pull() {
    let mut cell = start_quiet_cell();
    let (mut sensor, mut buffer) = (cell.sensors[0].clone(), [0; MAX_FRAME_BYTES]);
    let mut create_request = |now_ms| {
        sensor.take_reading(now_ms, &[None]).unwrap();
        sensor.skip_persist();
        let length = sensor.poll_transmit(now_ms, &mut buffer).unwrap().length;
        let frame = Frame::parse(&buffer[..length]).unwrap();
        (usize::from(frame.origin()), frame.as_bytes().to_vec())
    };
    let [(first_origin, first), (second_origin, second)] =
        [cell.now_ms; 2].map(&mut create_request);
    let other_slot = (0..).find(|slot| ![first_origin, second_origin].contains(slot));
    let [forwarder, standby] =
        [other_slot.unwrap(), second_origin].map(|slot| cell.find_holder(slot));
    deliver_packet(&mut cell, forwarder, &first);
    deliver_packet(&mut cell, standby, &first);
    deliver_packet(&mut cell, standby, &second);
    cell.run_for(1_400);
    assert_eq!(cell.transmission_times_ms.len(), 2);
}

#[test]
fn lorawan_uplink_that_parses_as_a_frame_is_neither_spooled_nor_answered() {
    let mut cell = start_quiet_cell();
    // An unconfirmed uplink whose device address reads as an unknown sensor of this cell.
    let packet = [&b"\x40\x00\x12\x0b\x26\x80\x00\x00\x01"[..], &[7; 20]].concat();
    assert!(Frame::parse(&packet).is_ok_and(|frame| !frame.is_empty()));
    deliver_packet(&mut cell, 0, &packet);
    cell.run_for(20_000);
    let now = Now {
        monotonic_ms: cell.now_ms,
        wall_ms: cell.now_ms,
    };
    let status = cell.stations[0]
        .node
        .as_ref()
        .unwrap()
        .get_status(now)
        .relay;
    assert_eq!((status.invalid_frames, status.spooled_frames), (1, 0));
    assert_eq!(cell.transmission_times_ms.len(), 0);
}

#[test]
fn only_one_ack_of_a_retry_takes_the_first_receive_window() {
    let mut deferred_count = 0;
    for relays in [
        Vec::from_iter(0..STATION_COUNT),
        Vec::from_iter((0..STATION_COUNT).rev()),
    ] {
        let mut cell = start_quiet_cell();
        let retry = create_retry(&cell);
        let first_window_ms = cell.now_ms + RECEIVE_DELAYS_MS[0];
        // The copies of the other relays arrive after the first has been answered.
        deliver_packet(&mut cell, relays[0], &retry);
        cell.run_for(1_500);
        relays[1..]
            .iter()
            .for_each(|relay| deliver_packet(&mut cell, *relay, &retry));
        cell.run_for(10_000);
        let times_ms = &cell.transmission_times_ms;
        assert_eq!(
            times_ms.partition_point(|time_ms| *time_ms < first_window_ms),
            1,
            "{times_ms:?}"
        );
        deferred_count += times_ms.len() - 1;
    }
    assert!(
        deferred_count > 0,
        "a second relay answers in one of the two orders"
    );
}

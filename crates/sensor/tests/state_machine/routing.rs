//! The choice of relay and origin while some are dead or slow. Times are virtual.

use std::collections::BTreeSet;

use pastnet_protocol::{Frame, MAX_REPLY_BYTES, Quorum, encode_negative_ack};
use pastnet_sensor::{ReplyOutcome, SensorConfig};

use crate::harness::{Harness, create_config, create_harnesses, get_value};

#[test]
fn the_only_live_relay_is_found_despite_loss_and_two_dead_origins() {
    let mut delays_ms = Vec::new();
    for mut harness in create_harnesses(300) {
        harness.loss = 0.1;
        harness.run_for(60_000);
        harness.ack_delays_ms.clear();
        (harness.dead_relays, harness.cell.dead_slots) = (0b011, 0b10010);
        harness.run_for(120_000);
        harness.assert_all_verified();
        delays_ms.extend(harness.ack_delays_ms);
    }
    delays_ms.sort();
    let p99_ms = delays_ms[delays_ms.len() * 99 / 100];
    assert!(p99_ms <= 10_000, "the ack p99 is {p99_ms} ms");
}

#[test]
fn a_lost_frame_is_not_retransmitted_to_dead_relays() {
    let mut harness = Harness::new();
    harness.dead_relays = 0b011;
    harness.run_for(600_000);
    harness.is_sampling = false;
    harness.run_for(5_000);
    harness.loss = 1.0;
    harness.take_reading(&[get_value(0)]).unwrap();
    harness.run_for(0);
    harness.relays.clear();
    harness.run_for(2_000);
    assert_eq!(harness.relays, [2, 2, 2]);
}

#[test]
fn a_recovered_relay_is_used_again() {
    let mut harness = Harness::new();
    harness.dead_relays = 0b001;
    harness.run_for(3_000_000);
    harness.dead_relays = 0;
    harness.run_for(300_000);
    harness.relays.clear();
    harness.run_for(30_000);
    harness.relays.sort();
    assert_eq!(harness.relays, [0, 1, 2]);
}

#[test]
fn a_slow_relay_is_avoided_even_if_it_answered_before_the_fast_one() {
    for mut harness in create_harnesses(30) {
        harness.slow_relays = 0b011;
        // The fast relay misses the first frames.
        harness.dead_relays = 0b100;
        harness.run_for(30_000);
        harness.dead_relays = 0;
        harness.relays.clear();
        let has_tried_fast_relay = (0..300).any(|_| {
            harness.run_for(1_000);
            harness.relays.contains(&2)
        });
        assert!(has_tried_fast_relay);
        harness.run_for(5_000);
        harness.relays.clear();
        harness.run_for(300_000);
        assert_eq!(harness.relays, [2; 30]);
    }
}

/// With six slots and three relays, equal rotations would pair each relay with only two origins.
#[test]
fn only_working_relay_is_paired_with_every_origin_after_an_outage() {
    for working_relay in 0..3 {
        for dead_slots in (0..1 << 6).filter(|slots: &u16| slots.count_ones() == 2) {
            let config = SensorConfig {
                quorum: Quorum { f: 3, k: 1 },
                ..create_config()
            };
            let mut harness = Harness::with_config(config, 0);
            harness.run_for(60_000);
            harness.dead_relays = 0b111;
            harness.run_for(600_000);
            let acked_count = harness.acked.len();
            harness.dead_relays &= !(1 << working_relay);
            harness.cell.dead_slots = dead_slots;
            // Three rounds over the relays, at up to 20 s a frame, after the frame in flight.
            harness.run_for(200_000);
            assert!(
                harness.acked.len() > acked_count,
                "relay {working_relay}, dead slots {dead_slots:#b}"
            );
        }
    }
}

#[test]
fn a_relay_that_failed_before_the_others_died_is_found_within_seconds() {
    for mut harness in create_harnesses(30) {
        harness.dead_relays = 0b100;
        harness.run_for(600_000);
        harness.is_sampling = false;
        harness.run_for(5_000);
        (harness.dead_relays, harness.cell.dead_slots) = (0b011, 0b10010);
        harness.take_reading(&[get_value(0)]).unwrap();
        harness.run_for(20_000);
        assert_eq!(harness.sensor.buffered_block_count(), 0);
    }
}

#[test]
fn three_consecutive_negative_acks_cause_immediate_retransmissions_by_other_routes() {
    let mut harness = Harness::new();
    harness.run_for(60_000);
    harness.is_sampling = false;
    harness.run_for(5_000);
    harness.loss = 1.0;
    harness.frames.clear();
    harness.relays.clear();
    harness.take_reading(&[get_value(0)]).unwrap();
    harness.run_for(0);
    for _ in 0..10 {
        let mut reply = [0; MAX_REPLY_BYTES];
        let frame = Frame::parse(harness.frames.last().unwrap()).unwrap();
        let length = encode_negative_ack(&frame, &mut reply);
        let outcome = harness.deliver_datagram(&reply[..length]);
        assert_eq!(outcome, ReplyOutcome::NegativeAck);
        harness.run_for(1);
    }
    let frames: Vec<_> = (harness.frames.iter())
        .map(|bytes| Frame::parse(bytes).unwrap())
        .collect();
    assert_eq!(frames.len(), 4);
    assert!(!frames.iter().any(Frame::requests_individual_shares));
    let origins: BTreeSet<_> = frames.iter().map(Frame::origin).collect();
    let relays: BTreeSet<_> = harness.relays.iter().collect();
    assert_eq!((origins.len(), relays.len()), (4, 3));
    harness.loss = 0.0;
    harness.assert_all_verified();
}

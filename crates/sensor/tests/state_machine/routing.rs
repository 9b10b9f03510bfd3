//! The choice of origin and timeout while some are dead or slow. Times are virtual.

use std::collections::BTreeSet;

use pastnet_protocol::{Frame, MAX_REPLY_BYTES, Quorum, encode_negative_ack};
use pastnet_sensor::{ReplyOutcome, SensorConfig};

use super::harness::{Harness, STREAMED_BLOCKS, create_config, create_harnesses, get_value};

#[test]
fn a_live_origin_is_found_despite_loss_and_two_that_just_died() {
    let mut delays_ms = Vec::new();
    for mut harness in create_harnesses(300) {
        harness.loss = 0.1;
        harness.run_for(60_000);
        harness.ack_delays_ms.clear();
        harness.cell.dead_slots = 0b10010;
        harness.run_for(120_000);
        harness.assert_all_verified();
        delays_ms.extend(harness.ack_delays_ms);
    }
    delays_ms.sort();
    let p99_ms = delays_ms[delays_ms.len() * 99 / 100];
    assert!(p99_ms <= 10_000, "the ack p99 is {p99_ms} ms");
}

#[test]
fn a_slow_origin_is_avoided() {
    for mut harness in create_harnesses(30) {
        harness.cell.slow_slots = 0b100;
        harness.run_for(100_000);
        harness.ack_delays_ms.clear();
        harness.run_for(3_000_000);
        let delays_ms = harness.ack_delays_ms;
        assert!(
            delays_ms.len() as u32 >= 299 - STREAMED_BLOCKS
                && delays_ms.iter().all(|ms| *ms < 1_000)
        );
    }
}

#[test]
fn every_origin_is_tried_after_an_outage() {
    for dead_slots in (0..1 << 6).filter(|slots: &u16| slots.count_ones() == 2) {
        let config = SensorConfig {
            quorum: Quorum { f: 3, k: 1 },
            ..create_config()
        };
        let mut harness = Harness::with_config(config, 0);
        harness.run_for(60_000);
        harness.loss = 1.0;
        harness.run_for(600_000);
        let acked_count = harness.acked.len();
        (harness.loss, harness.cell.dead_slots) = (0.0, dead_slots);
        // The frame in flight and two for dead origins, at up to 22 s each.
        harness.run_for(70_000);
        assert!(
            harness.acked.len() > acked_count,
            "dead slots {dead_slots:#b}"
        );
    }
}

#[test]
fn a_fast_sensor_finds_the_end_of_an_outage_within_seconds() {
    for outage_ms in (60_000..80_000).step_by(2_000) {
        let config = SensorConfig {
            sample_period_ms: 1_000,
            ..create_config()
        };
        let mut harness = Harness::with_config(config, 0);
        harness.run_for(20_000);
        harness.loss = 1.0;
        harness.run_for(outage_ms);
        let acked_count = harness.acked.len();
        harness.loss = 0.0;
        harness.run_for(6_000);
        assert!(harness.acked.len() > acked_count, "after {outage_ms} ms");
    }
}

#[test]
fn timeouts_follow_the_measured_round_trip() {
    for reply_delay_ms in [3_400, 9_000] {
        let mut harness = Harness::new();
        harness.reply_delay_ms = reply_delay_ms;
        harness.run_for(60_000);
        let frame_count = harness.frames.len();
        harness.run_for(1_000_000);
        assert_eq!(harness.frames.len() - frame_count, 100);
    }
}

#[test]
fn three_consecutive_negative_acks_cause_immediate_retransmissions_through_other_origins() {
    let mut harness = Harness::new();
    harness.run_for(60_000);
    harness.is_sampling = false;
    harness.run_for(5_000);
    harness.loss = 1.0;
    harness.frames.clear();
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
    // After the third failure a range is retransmitted too, as backlog.
    assert_eq!(frames.len(), 4 + usize::from(STREAMED_BLOCKS != 0));
    assert!(!frames.iter().any(Frame::requests_individual_shares));
    let origins: BTreeSet<_> = frames[..4].iter().map(Frame::origin).collect();
    assert_eq!(origins.len(), 4);
    harness.loss = 0.0;
    harness.assert_all_verified();
}

#[test]
fn the_first_sample_after_a_short_jam_is_sent_at_once() {
    for outage_ms in (180_000..220_000).step_by(1_000) {
        let mut harness = Harness::new();
        harness.run_for(60_000);
        harness.loss = 1.0;
        harness.run_for(outage_ms);
        let acked_count = harness.acked.len();
        harness.loss = 0.0;
        // One sample period, and at most 5 s for a frame that was sent just before that sample.
        harness.run_for(15_500);
        assert!(harness.acked.len() > acked_count, "{outage_ms} ms");
    }
}

#[test]
fn a_frame_without_a_receipt_is_repeated_while_relays_spool() {
    let mut harness = Harness::new();
    harness.run_for(60_000);
    harness.cell.is_spooling = true;
    harness.run_for(600_000);
    let count_copies = |harness: &mut Harness| {
        harness.frames.clear();
        harness.run_for(30_000);
        let pairs = harness.frames.windows(2);
        pairs.filter(|pair| pair[0] == pair[1]).count()
    };
    assert_eq!(count_copies(&mut harness), 0);
    harness.loss = 1.0;
    assert!(count_copies(&mut harness) >= 2);
}

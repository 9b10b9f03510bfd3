//! The choice of relay and origin while some are dead or slow. Times are virtual.

use pastnet_protocol::{CellId, Quorum, SensorId};
use pastnet_sensor::SensorConfig;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::harness::{Harness, create_config, get_value};

/// Creates `count` sensors with three relays, each with its own seed, cell and sampling phase.
fn create_harnesses(count: u32) -> impl Iterator<Item = Harness> {
    (0..count).map(move |seed| {
        let config = SensorConfig {
            sensor: SensorId::new(CellId((seed % 43) as u16), seed),
            ..create_config()
        };
        let mut harness = Harness::with_config(config, 0);
        harness.rng = SmallRng::seed_from_u64(seed.into());
        harness
    })
}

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
        harness.run_for(60_000);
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

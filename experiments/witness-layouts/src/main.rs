//! Compares witness layouts with the real sensor and the mock cell of its tests, on a virtual clock.
//! A window length of 1 is a tag per notary in every block. See `journal/witness-layout.md`.
//! Run with `cargo run --release`.
#![allow(dead_code, reason = "the experiment uses a part of the test harness")]

#[path = "../../../crates/sensor/tests/state_machine/cell.rs"]
mod cell;
#[path = "../../../crates/sensor/tests/state_machine/harness.rs"]
mod harness;

use harness::{Harness, create_config};
use pastnet_sensor::SensorConfig;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const TESTIMONY_INTERVAL_MS: u64 = 5_000;
const READINGS_PER_RUN: u64 = 20_000;

fn measure_frame_bytes(config: SensorConfig) -> f64 {
    let mut harness = Harness::with_config(config, 0);
    harness.run_for(4_200_000);
    harness.frames[1..].iter().map(Vec::len).sum::<usize>() as f64 / harness.taken.len() as f64
}

fn measure_buffer_capacity(config: SensorConfig) -> u32 {
    let mut harness = Harness::with_config(config, 0);
    harness.run_for(60_000);
    harness.loss = 1.0;
    harness.run_for(10_000_000);
    harness.sensor.buffered_block_count()
}

/// For each reading, the times at which the live slots have its whole window.
fn list_vouch_times(harness: &Harness) -> Vec<(u64, Vec<u64>)> {
    let live_slots = (0..7).filter(|slot| harness.cell.dead_slots >> slot & 1 == 0);
    let slot_times: Vec<_> = live_slots
        .map(|slot| harness.cell.list_vouch_times(slot, 0))
        .collect();
    let get_times = |index| {
        slot_times
            .iter()
            .filter_map(|times| times.get(index).copied())
            .collect()
    };
    harness
        .taken
        .iter()
        .map(|(index, reading)| (reading.timestamp_ms, get_times(index)))
        .collect()
}

/// The other readings that lose their quorum when one block never arrives.
fn measure_stranded_readings(config: SensorConfig) -> f64 {
    let lost_count = 105;
    let mut harness = Harness::with_config(config, 0);
    harness.run_for(u64::from(lost_count + 1) * 230_000);
    harness.shut_down();
    // 23 is coprime to every window length, so the lost blocks cover all offsets equally.
    (1..=lost_count).for_each(|number| _ = harness.cell.blocks.remove(&(23 * number)));
    let unverified_count = list_vouch_times(&harness)
        .iter()
        .filter(|(_, times)| times.len() < 5)
        .count();
    unverified_count as f64 / f64::from(lost_count) - 1.0
}

/// Delays from timestamp to certificate, with 10% loss each way. Each slot signs after a uniform
/// part of the testimony interval. One run per entry of `dead_slot_counts`.
fn list_verification_delays(config: SensorConfig, dead_slot_counts: &[usize]) -> Vec<u64> {
    let mut delays = Vec::new();
    for (seed, &dead_count) in dead_slot_counts.iter().enumerate() {
        let mut rng = SmallRng::seed_from_u64(seed as u64);
        let mut harness = Harness::with_config(config, 0);
        harness.cell.dead_slots = rand::seq::index::sample(&mut rng, 7, dead_count)
            .iter()
            .map(|slot| 1 << slot)
            .sum();
        (harness.loss, harness.rng) = (0.1, SmallRng::from_rng(&mut rng));
        harness.run_for(READINGS_PER_RUN * 10_000);
        harness.shut_down();
        for (timestamp_ms, mut times) in list_vouch_times(&harness) {
            times
                .iter_mut()
                .for_each(|time| *time += rng.random_range(0..TESTIMONY_INTERVAL_MS));
            times.sort();
            delays.push(times[4] - timestamp_ms);
        }
    }
    delays.sort();
    delays
}

fn format_delays(delays: &[u64]) -> String {
    let get_seconds =
        |fraction: f64| delays[(delays.len() as f64 * fraction) as usize] as f64 / 1e3;
    let timely_percent =
        100.0 * delays.partition_point(|&delay| delay <= 60_000) as f64 / delays.len() as f64;
    format!(
        "{:.1} / {:.1} / {timely_percent:.3}%",
        get_seconds(0.5),
        get_seconds(0.99)
    )
}

fn main() {
    // With 5% of stations dead, 70% of cells have no dead slot, 25% have one and 5% two.
    let basin = [vec![0; 14], vec![1; 5], vec![2]].concat();
    println!(
        "| L | Witness bytes | Frame bytes | Buffered | Stranded | 5% dead: p50 s / p99 s / in 60 s | Two dead slots |"
    );
    println!("|---|---|---|---|---|---|---|");
    for (window_length, witness_length) in [
        (1, 4),
        (1, 8),
        (2, 8),
        (3, 6),
        (3, 8),
        (4, 6),
        (4, 8),
        (5, 4),
        (5, 6),
        (5, 8),
        (5, 16),
        (6, 8),
        (7, 8),
    ] {
        let config = SensorConfig {
            window_length,
            witness_length,
            ..create_config()
        };
        println!(
            "| {window_length} | {witness_length} | {:.1} | {} | {:.1} | {} | {} |",
            measure_frame_bytes(config),
            measure_buffer_capacity(config),
            measure_stranded_readings(config),
            format_delays(&list_verification_delays(config, &basin)),
            format_delays(&list_verification_delays(config, &[2; 10])),
        );
    }
}

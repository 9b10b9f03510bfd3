//! Measures the ack latency of the real sensor, which hears three relays, against the mock cell of
//! its tests on a virtual clock. See `journal/tail-latency.md`. Run with `cargo run --release`.
#![allow(dead_code, reason = "the experiment uses a part of the test harness")]

#[path = "../../../crates/sensor/tests/state_machine/cell.rs"]
mod cell;
#[path = "../../../crates/sensor/tests/state_machine/harness.rs"]
mod harness;

use harness::{Harness, create_harnesses};

const SENSOR_COUNT: u32 = 6_000;
const TWO_RELAYS: u8 = 0b011;
const TWO_SLOTS: u16 = 0b10010;

/// Starts the faults of one case, after a minute without any but 10% loss each way.
type StartFaults = fn(&mut Harness);

const CASES: [(&str, StartFaults); 8] = [
    ("Loss only", |_| {}),
    ("Two relays die", |harness| harness.dead_relays = TWO_RELAYS),
    ("Two relays and two slots die", kill_relays_and_slots),
    ("The same, sampling every 0.5 s", |harness| {
        let mut config = *harness.sensor.config();
        config.sample_period_ms = 500;
        harness.sensor.reconfigure(config).unwrap();
        harness.run_for(75_000);
        harness.ack_delays_ms.clear();
        harness.frames.clear();
        kill_relays_and_slots(harness);
    }),
    ("The same after a 10 s stall", |harness| {
        stall_cell(harness);
        kill_relays_and_slots(harness);
    }),
    ("The same, the stall a minute later", |harness| {
        kill_relays_and_slots(harness);
        harness.run_for(60_000);
        stall_cell(harness);
    }),
    ("The same, a 30 s jam a minute later", |harness| {
        kill_relays_and_slots(harness);
        harness.run_for(60_000);
        harness.loss = 1.0;
        harness.run_for(30_000);
        harness.loss = 0.1;
    }),
    ("Two relays and two slots become slow", |harness| {
        (harness.slow_relays, harness.cell.slow_slots) = (TWO_RELAYS, TWO_SLOTS);
    }),
];

fn kill_relays_and_slots(harness: &mut Harness) {
    (harness.dead_relays, harness.cell.dead_slots) = (TWO_RELAYS, TWO_SLOTS);
}

/// Delays the acks by 3 s for 10 s, as a congested disk does.
fn stall_cell(harness: &mut Harness) {
    let reply_delay_ms = std::mem::replace(&mut harness.reply_delay_ms, 3_000);
    harness.run_for(10_000);
    harness.reply_delay_ms = reply_delay_ms;
}

fn format_row(name: &str, start_faults: StartFaults) -> String {
    let (mut delays_ms, mut frame_count, mut unacked_count) = (Vec::new(), 0, 0);
    for mut harness in create_harnesses(SENSOR_COUNT) {
        harness.loss = 0.1;
        harness.run_for(60_000);
        harness.ack_delays_ms.clear();
        harness.frames.clear();
        start_faults(&mut harness);
        harness.run_for(75_000);
        frame_count += harness.frames.len();
        harness.is_sampling = false;
        harness.run_for(60_000);
        unacked_count += u32::from(harness.sensor.buffered_block_count() > 0);
        delays_ms.extend(harness.ack_delays_ms);
    }
    delays_ms.sort();
    let count = delays_ms.len() as f64;
    let [p90, p99, p999] =
        [0.9, 0.99, 0.999].map(|fraction| delays_ms[(count * fraction) as usize] as f64 / 1e3);
    let frames_per_reading = frame_count as f64 / count;
    format!(
        "| {name} | {p90:.1} / {p99:.1} / {p999:.1} | {unacked_count} | {frames_per_reading:.2} |"
    )
}

fn main() {
    println!("| Case | Ack p90 / p99 / p99.9 in s | Undrained sensors | Frames per reading |");
    println!("|---|---|---|---|");
    std::thread::scope(|scope| {
        let threads = CASES.map(|(name, start)| scope.spawn(move || format_row(name, start)));
        for thread in threads {
            println!("{}", thread.join().expect("a case does not panic"));
        }
    });
}

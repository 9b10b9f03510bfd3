//! Checks that the frozen firmware behaves as the releases that stay in the field.
#![allow(dead_code)]

extern crate pastnet_sensor_0_5 as pastnet_sensor;

#[path = "state_machine/cell.rs"]
mod cell;
#[path = "state_machine/harness.rs"]
mod harness;

use pastnet_protocol::{Quorum, get_long_window_length};
use pastnet_sensor::SensorConfig;

use self::harness::{Harness, create_config, get_value};

const BLOCKS_PER_ACK: u8 = 27;

/// Returns a checksum of the times and the bytes of all frames of a run with losses, dead slots, a
/// burst, a jam and a restart without stations.
fn trace_frames(config: SensorConfig) -> (usize, u32) {
    let mut harness = Harness::with_config(config, 0);
    (harness.loss, harness.cell.dead_slots) = (0.1, 0b1010);
    harness.run_for(3_600_000);
    for _ in 0..20 {
        harness.take_reading(&[get_value(0)]).unwrap();
        harness.run_for(2_500);
    }
    harness.loss = 1.0;
    harness.run_for(900_000);
    harness.loss = 0.1;
    harness.run_for(600_000);
    harness.restart(60_000);
    harness.sensor.reconfigure(config).unwrap();
    harness.loss = 1.0;
    harness.run_for(120_000);
    harness.loss = 0.1;
    harness.run_for(600_000);
    let times = harness.packets.iter().flat_map(|(ms, _)| ms.to_le_bytes());
    let bytes: Vec<u8> = times.chain(harness.frames.concat()).collect();
    let checksum = crc::Crc::<u32>::new(&crc::CRC_32_ISCSI).checksum(&bytes);
    (harness.frames.len(), checksum)
}

/// The expected values are those of `trace_frames` on the sensor crate of release 0.2.0.
#[test]
fn the_emulation_of_release_0_2_sends_the_same_frames_at_the_same_times() {
    for (sample_period_ms, expected_trace) in
        [(10_000, (1086, 4196295225)), (30_000, (302, 2533324102))]
    {
        let config = SensorConfig {
            window_length: get_long_window_length(sample_period_ms),
            emulates_release_0_2: true,

            ..SensorConfig::new(create_config().sensor, Quorum::default(), sample_period_ms)
        };
        assert_eq!(trace_frames(config), expected_trace);
    }
}

/// The expected values were recorded when the copy was made.
#[test]
fn the_copy_of_release_0_5_sends_the_same_frames_at_the_same_times() {
    assert_eq!(trace_frames(create_config()), (1039, 509453665));
}

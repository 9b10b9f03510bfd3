//! The tamper input and the service mode.

use pastnet_protocol::{Frame, Quorum};
use pastnet_sensor::{Error, SensorConfig};

use super::harness::{Harness, create_config, get_value};

fn create_harness(sample_period_ms: u64, max_frame_bytes: u16) -> Harness {
    let config = SensorConfig {
        has_tamper_input: true,
        max_frame_bytes,
        ..SensorConfig::new(create_config().sensor, Quorum::default(), sample_period_ms)
    };
    Harness::with_config(config, 0)
}

#[test]
fn the_event_fits_a_full_buffer_erases_the_keys_and_is_sent_last() {
    for (sample_period_ms, max_frame_bytes) in [(1_000, 1200), (10_000, 51), (60_000, 51)] {
        let mut harness = create_harness(sample_period_ms, max_frame_bytes);
        harness.run_for(3 * sample_period_ms);
        (harness.loss, harness.is_sampling) = (1.0, false);
        while harness.take_reading(&[get_value(0)]).is_ok() {
            harness.run_for(777);
        }
        harness.run_for(100_000_000);
        let event_index = harness.report_tamper().unwrap();
        harness.run_for(0);
        harness.restart(10_000);
        assert_eq!(harness.take_reading(&[get_value(0)]), Err(Error::Tampered));
        assert_eq!(harness.report_tamper(), None);

        harness.frames.clear();
        harness.loss = 0.2;
        while !harness.cell.blocks.contains_key(&event_index) {
            harness.run_for(100);
            let mut indices = harness
                .frames
                .iter()
                .map(|frame| Frame::parse(frame).unwrap().first_index());
            if indices.any(|index| index >= Some(event_index)) {
                assert!(
                    harness
                        .taken
                        .keys()
                        .all(|index| harness.acked.contains(index))
                );
            }
        }
        harness.loss = 0.0;
        harness.shut_down();
        assert_eq!(
            harness.list_verification_delays().len(),
            harness.taken.len()
        );
        assert!(
            harness.cell.blocks[&event_index]
                .decode_payload()
                .is_tamper()
        );
        for slot in 0..7 {
            assert!(
                harness
                    .cell
                    .list_vouch_times(slot, 0)
                    .contains_key(&event_index)
            );
            let keys = harness.sensor.get_slot_keys(slot);
            assert_eq!([keys.index_chain, keys.time_chain], [[0; 64]; 2]);
        }
    }
}

#[test]
fn service_mode_survives_a_battery_change_and_ends_by_itself() {
    for ends_early in [false, true] {
        let mut harness = create_harness(10_000, 1200);
        harness.run_for(60_000);
        harness.sensor.start_service(harness.get_now());
        harness.run_for(2_000);
        assert!(harness.sensor.is_drained());
        assert_eq!(harness.report_tamper(), None);
        harness.restart(600_000);
        assert_eq!(harness.report_tamper(), None);
        harness.run_for(60_000);
        assert_eq!(harness.report_tamper(), None);
        if ends_early {
            harness.sensor.end_service();
        } else {
            harness.run_for(3_000_000);
        }
        assert!(harness.report_tamper().is_some());
    }
}

#[test]
fn the_event_waits_for_the_acks_of_blocks_that_have_custody_receipts() {
    let mut harness = create_harness(60_000, 51);
    harness.run_for(180_000);
    harness.cell.is_spooling = true;
    harness.run_for(600_000);
    harness.is_sampling = false;
    harness.run_for(120_000);
    let event_index = harness.report_tamper().unwrap();
    harness.run_for(120_000);
    harness.cell.is_spooling = false;
    while !harness.cell.blocks.contains_key(&event_index) {
        harness.run_for(10);
    }
    assert!((harness.taken.keys()).all(|index| harness.acked.contains(index)));
}

#[test]
fn a_service_that_starts_without_the_time_lasts_an_hour_after_the_first_ack() {
    for (restarts_before_ack, restarts_after_ack) in [(false, false), (true, false), (false, true)]
    {
        let mut harness = create_harness(10_000, 1200);
        harness.restart(7_200_000);
        harness.loss = 1.0;
        harness.sensor.start_service(harness.get_now());
        harness.run_for(60_000);
        if restarts_before_ack {
            harness.restart(7_200_000);
        }
        harness.loss = 0.0;
        harness.run_for(60_000);
        assert!(harness.sensor.get_wall_ms(harness.get_now()).is_some());
        let downtime_ms = 600_000 * u64::from(restarts_after_ack);
        if restarts_after_ack {
            harness.restart(downtime_ms);
        }
        harness.run_for(3_420_000 - downtime_ms);
        assert_eq!(harness.report_tamper(), None);
        harness.run_for(90_000);
        assert!(harness.report_tamper().is_some());
    }
}

#[test]
fn the_first_ack_does_not_extend_a_service_that_started_with_the_time() {
    let mut harness = create_harness(10_000, 1200);
    harness.run_for(60_000);
    harness.sensor.start_service(harness.get_now());
    harness.run_for(2_000);
    harness.restart(7_200_000);
    harness.run_for(2_000);
    assert!(harness.report_tamper().is_some());
}

#[test]
fn the_event_follows_streamed_blocks_without_a_closing_block() {
    for (sample_count, loss) in (5..12).flat_map(|count| [(count, 0.0), (count, 1.0)]) {
        let config = SensorConfig {
            has_tamper_input: true,
            window_length: 1,
            blocks_per_ack: 7,
            ..SensorConfig::new(create_config().sensor, Quorum::default(), 10_000)
        };
        let mut harness = Harness::with_config(config, 0);
        harness.run_for(sample_count * 10_000);
        harness.loss = loss;
        harness.run_for(20_000);
        (harness.loss, harness.is_sampling) = (0.0, false);
        let event_index = harness.report_tamper().unwrap();
        harness.run_for(120_000);
        assert!(
            harness.cell.blocks.contains_key(&event_index),
            "{sample_count} samples, loss {loss}"
        );
        assert!(
            harness
                .taken
                .keys()
                .all(|index| harness.acked.contains(index))
        );
    }
}

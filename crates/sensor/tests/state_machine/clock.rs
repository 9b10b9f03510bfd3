//! Clock discipline.

use pastnet_protocol::{Frame, KEY_PERIOD_MS, Quorum, STATED_TIME_UNIT_MS, get_clock_error_ms};
use pastnet_sensor::{Error, ReplyOutcome, SensorConfig};

use super::harness::{Harness, START_MS, create_config, create_harnesses, get_value};

fn get_clock_offset_ms(harness: &Harness) -> i64 {
    harness.sensor.get_wall_ms(harness.get_now()).unwrap() as i64 - harness.wall_ms as i64
}

#[test]
fn samples_lie_on_the_grid_after_synchronization() {
    let mut harness = Harness::new();
    harness.restart(86_400_000);
    assert_eq!(
        harness.take_reading(&[get_value(0)]),
        Err(Error::Synchronizing)
    );
    harness.run_for(600_000);
    let phase_ms = create_config().sensor.get_phase_ms() % 10_000;
    for (index, block) in &harness.cell.blocks {
        assert_eq!(block.timestamp_ms % 10_000, phase_ms);
        assert!(
            block
                .timestamp_ms
                .abs_diff(harness.cell.stored_at_ms[index])
                < 250
        );
        assert!(get_clock_error_ms(&block.payload).is_some_and(|error_ms| error_ms <= 8_192));
    }
    assert_eq!(harness.cell.blocks.len(), 60);
}

#[test]
fn acks_correct_drift() {
    let mut harness = Harness::new();
    harness.drift_ppm = 90;
    harness.run_for(86_400_000);
    assert!(get_clock_offset_ms(&harness).abs() < 1_500);
    assert_eq!(harness.skipped_count, 0);
    harness.assert_all_verified();
}

#[test]
fn delayed_acks_do_not_move_the_clock() {
    let mut harness = Harness::new();
    harness.run_for(60_000);
    let (offset_ms, acked_count) = (get_clock_offset_ms(&harness), harness.acked.len());
    harness.reply_delay_ms = 30_000;
    harness.run_for(600_000);
    assert!(harness.acked.len() > acked_count + 40);
    assert_eq!(get_clock_offset_ms(&harness), offset_ms);
}

#[test]
fn the_estimate_gains_half_the_round_trip_up_to_the_tolerance() {
    // The mock cell states the time at which the frame was sent, rounded down.
    for (reply_delay_ms, expected_lag_ms) in [(3_000, 1_500), (9_000, 7_000)] {
        let mut harness = Harness::new();
        harness.restart(3_600_000);
        harness.reply_delay_ms = reply_delay_ms;
        harness.run_for(reply_delay_ms + 100);
        let rounding_ms = -get_clock_offset_ms(&harness) - expected_lag_ms;
        assert!((0..STATED_TIME_UNIT_MS as i64).contains(&rounding_ms));
    }
}

#[test]
fn a_delayed_first_ack_gives_a_large_error_and_no_future_timestamp() {
    let mut harness = Harness::new();
    harness.restart(3_600_000);
    harness.reply_delay_ms = 30_000;
    harness.run_for(300_000);
    assert!(get_clock_offset_ms(&harness) < 0);
    let (index, block) = harness.cell.blocks.last_key_value().unwrap();
    assert!(block.timestamp_ms < harness.cell.stored_at_ms[index]);
    assert!(
        get_clock_error_ms(&block.payload).unwrap() >= get_clock_offset_ms(&harness).unsigned_abs()
    );
}

#[test]
fn readings_are_clock_unknown_only_while_synchronization_fails() {
    let mut harness = Harness::new();
    harness.restart(0);
    harness.is_sampling = false;
    harness.run_for(20_000);
    harness.is_sampling = true;
    harness.restart(3_600_000);
    harness.loss = 1.0;
    harness.run_for(480_000);
    assert!(harness.taken.is_empty());
    harness.run_for(160_000);
    let unknown_count = harness.taken.len();
    assert!(unknown_count >= 8);
    harness.loss = 0.0;
    harness.run_for(120_000);
    harness.assert_all_verified();
    let is_known: Vec<_> = harness
        .cell
        .blocks
        .values()
        .map(|block| get_clock_error_ms(&block.payload).is_some())
        .collect();
    assert!(is_known.is_sorted() && !is_known[unknown_count - 1] && is_known[unknown_count + 3]);
}

#[test]
fn a_sensor_that_can_reach_its_cell_waits_for_the_time() {
    for mut harness in create_harnesses(2_000) {
        harness.restart(3_600_000);
        (harness.loss, harness.cell.dead_slots) = (0.4, 0b1100);
        while harness.cell.blocks.is_empty() {
            harness.run_for(10_000);
        }
        let mut blocks = harness.cell.blocks.values();
        assert!(blocks.all(|block| get_clock_error_ms(&block.payload).is_some()));
    }
}

#[test]
fn timestamps_do_not_step_back_and_the_error_covers_the_difference() {
    let mut harness = Harness::new();
    harness.sensor.set_clock(0, START_MS + 100_000, 1_000);
    harness.take_reading(&[get_value(0)]).unwrap();
    harness.run_for(300_000);
    harness.assert_all_verified();
    assert!(
        harness
            .cell
            .blocks
            .values()
            .is_sorted_by_key(|block| block.timestamp_ms)
    );
    for (index, block) in harness.cell.blocks.iter().skip(1) {
        let error_ms = block
            .timestamp_ms
            .abs_diff(harness.cell.stored_at_ms[index]);
        assert!(error_ms <= get_clock_error_ms(&block.payload).unwrap());
    }
    assert!(get_clock_offset_ms(&harness).abs() < 250);
}

#[test]
fn synchronization_frames_are_unpredictable() {
    let mut harness = Harness::new();
    harness.loss = 1.0;
    harness.run_for(200_000);
    let get_attempt = |frame: &Vec<u8>| Frame::parse(frame).unwrap().header().attempt;
    let mut attempts: Vec<_> = harness.frames.iter().map(get_attempt).collect();
    attempts.sort();
    assert!(attempts.len() > 10 && attempts[0] >= 1 << 55);
    assert!(attempts.windows(2).all(|pair| pair[1] - pair[0] > 1 << 32));
}

/// The test states an old time for the shares, as if they had been collected then.
#[test]
fn acks_collected_in_advance_do_not_move_the_clock_back() {
    for age_ms in [3_900, 3_600_000] {
        let mut harness = Harness::new();
        harness.run_for(60_000);
        let offset_ms = get_clock_offset_ms(&harness);
        (harness.loss, harness.is_sampling) = (1.0, false);
        harness.take_reading(&[get_value(0)]).unwrap();
        harness.run_for(0);
        let ack = harness
            .cell
            .handle_frame(harness.wall_ms - age_ms, harness.frames.last().unwrap());
        assert_eq!(harness.deliver_datagram(&ack.unwrap()), ReplyOutcome::Acked);
        assert_eq!(get_clock_offset_ms(&harness), offset_ms);
    }
}

#[test]
fn a_clock_proven_to_be_behind_is_synchronized_again() {
    let mut harness = Harness::new();
    harness.restart(3_600_000);
    harness.sensor.set_clock(0, START_MS, 1_000);
    harness.run_for(11_000);
    assert!(get_clock_offset_ms(&harness).abs() < 250);
    assert!(harness.taken.len() <= 2);
}

#[test]
fn resets_during_a_jam_do_not_run_the_time_chains_ahead() {
    for sample_period_ms in [10_000, 900_000] {
        let config = SensorConfig {
            erases_keys_ahead: true,
            ..SensorConfig::new(create_config().sensor, Quorum::default(), sample_period_ms)
        };
        let mut harness = Harness::with_config(config, 0);
        harness.run_for(2 * sample_period_ms);
        harness.loss = 1.0;
        for _ in 0..40 {
            harness.restart(0);
            harness.run_for(60_000);
            let key_ms = u64::from(harness.sensor.get_slot_keys(0).time_period) * KEY_PERIOD_MS;
            assert!(key_ms <= harness.wall_ms + sample_period_ms);
        }
        harness.loss = 0.0;
        harness.run_for(3 * sample_period_ms + 60_000);
        let (index, block) = harness.cell.blocks.last_key_value().unwrap();
        assert!(
            block
                .timestamp_ms
                .abs_diff(harness.cell.stored_at_ms[index])
                < 2_000
        );
    }
}

#[test]
fn a_lora_sensor_waits_8_minutes_for_the_time_at_every_sample_period() {
    for sample_period_ms in [10_000, 20_000, 80_000, 300_000] {
        let config = SensorConfig::new(create_config().sensor, Quorum::default(), sample_period_ms);
        let mut harness = Harness::with_config(config.with_lora(7), 0);
        harness.restart(3_600_000);
        harness.loss = 1.0;
        harness.run_for(479_000);
        assert!(harness.sensor.is_synchronizing(), "{sample_period_ms} ms");
        harness.run_for(120_000);
        assert!(!harness.sensor.is_synchronizing(), "{sample_period_ms} ms");
    }
}

#[test]
fn reading_that_is_further_ahead_than_its_payload_can_state_gets_no_valid_witness() {
    let mut harness = Harness::new();
    // As if the state had been issued by a machine that was 50 minutes ahead.
    harness.wall_ms -= 50 * 60_000;
    harness.restart(0);
    harness.run_for(20 * 60_000);
    harness.shut_down();
    let vouch_times = harness.cell.list_vouch_times(0, 0);
    let (unknown, known): (Vec<_>, Vec<_>) = (harness.cell.blocks.iter())
        .partition(|(_, block)| get_clock_error_ms(&block.payload).is_none());
    assert!(unknown.len() > 50 && known.len() > 20);
    assert!((unknown.iter()).all(|(index, _)| !vouch_times.contains_key(index)));
    assert!((known[..20].iter()).all(|(index, _)| vouch_times.contains_key(index)));
}

#[test]
fn first_readings_with_a_known_clock_get_valid_witnesses_after_a_first_start_without_acks() {
    for has_restart in [false, true] {
        let mut harness = Harness::new();
        harness.loss = 1.0;
        harness.restart(0);
        harness.run_for(9 * 60_000);
        let undated_count = harness.taken.len();
        if has_restart {
            harness.restart(0);
        }
        harness.loss = 0.0;
        harness.run_for(5 * 60_000);
        harness.shut_down();
        assert!(undated_count > 0 && harness.taken.len() > undated_count + 10);
        for slot in 0..7 {
            let vouch_times = harness.cell.list_vouch_times(slot, 0);
            for index in harness.taken.keys() {
                let is_dated = get_clock_error_ms(&harness.cell.blocks[index].payload).is_some();
                assert_eq!(vouch_times.contains_key(index), is_dated, "index {index}");
            }
        }
    }
}

#[test]
fn unknown_clock_gets_no_valid_witness_until_an_ack_has_shown_that_the_stored_time_has_come() {
    for synchronized_ms in [0, 60_000] {
        let mut harness = Harness::new();
        // As if the state had been issued by a machine that was 50 minutes ahead.
        harness.wall_ms -= 50 * 60_000;
        harness.restart(0);
        harness.run_for(synchronized_ms);
        harness.loss = 1.0;
        for _ in 0..2 {
            harness.restart(0);
            harness.run_for(28 * 60_000);
        }
        let jammed_count = harness.taken.len();
        harness.loss = 0.0;
        harness.run_for(60_000);
        assert!(jammed_count > 200 && harness.acked.len() >= jammed_count);
        let vouch_times = harness.cell.list_vouch_times(0, 0);
        assert!((harness.taken.keys().take(jammed_count)).all(|it| !vouch_times.contains_key(it)));
    }
}

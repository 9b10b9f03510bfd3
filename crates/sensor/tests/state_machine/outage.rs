//! The outage buffer and custody receipts.

use pastnet_protocol::{
    CustodyKey, Frame, Quorum, SensorId, count_skipped_samples, encode_custody_receipt,
    encode_tagged_receipt, lora,
};
use pastnet_sensor::SensorConfig;

use super::harness::{Harness, START_MS, create_config, create_streaming_config, get_value};

fn create_synchronized_harness() -> Harness {
    let mut harness = Harness::new();
    harness.run_for(60_000);
    harness
}

#[test]
fn a_20_minute_jam_loses_nothing_however_many_blocks_are_unacked_at_its_start() {
    for (streamed_count, max_frame_bytes) in (0..28).zip([51, 1200].into_iter().cycle()) {
        let config = SensorConfig {
            max_frame_bytes,
            ..create_streaming_config()
        };
        let mut harness = Harness::with_config(config, 0);
        harness.run_for(5_000 + streamed_count * 10_000);
        let frame_count = harness.frames.len();
        harness.loss = 1.0;
        harness.run_for(1_200_000);
        assert!(
            harness.frames.len() - frame_count < 100,
            "retransmissions must back off"
        );
        harness.loss = 0.0;
        harness.run_for(30_000);
        assert!(harness.sensor.buffered_block_count() <= 3);
        assert_eq!(harness.skipped_count, 0);
        harness.assert_all_verified();
    }
}

#[test]
fn a_14_hour_outage_is_covered_without_a_long_gap() {
    for (sample_period_ms, max_frame_bytes, max_gap_minutes) in [
        (10_000, 1200, 30),
        (10_000, 51, 45),
        (1_000, 1200, 45),
        (60_000, 1200, 45),
        (900_000, 51, 30),
    ] {
        for streamed_count in [0, 13, 26] {
            let config = SensorConfig {
                max_frame_bytes,
                ..SensorConfig::new(create_config().sensor, Quorum::default(), sample_period_ms)
            };
            let mut harness = Harness::with_config(config, 0);
            harness.run_for((27 + streamed_count) * sample_period_ms + 1_000);
            harness.loss = 1.0;
            harness.run_for(14 * 3_600_000);
            harness.loss = 0.0;
            harness.run_for(60_000 + sample_period_ms);
            harness.assert_all_verified();
            let times_ms: Vec<_> = harness
                .taken
                .values()
                .map(|reading| reading.timestamp_ms)
                .collect();
            let gap_ms = times_ms
                .windows(2)
                .map(|pair| pair[1] - pair[0])
                .max()
                .unwrap();
            println!(
                "{sample_period_ms} ms, {max_frame_bytes} B, {streamed_count}: {} s",
                gap_ms / 1000
            );
            assert!(gap_ms <= max_gap_minutes * 60_000);
        }
    }
}

#[test]
fn airtime_stays_within_the_duty_cycle_in_every_hour_of_an_outage_and_its_recovery() {
    for (spreading_factor, sample_period_ms) in [(7, 10_000), (12, 900_000)] {
        let config = SensorConfig {
            spreading_factor,
            duty_cycle_permille: 10,
            max_frame_bytes: if spreading_factor == 7 { 222 } else { 51 },
            ..SensorConfig::new(create_config().sensor, Quorum::default(), sample_period_ms)
        };
        let mut harness = Harness::with_config(config, 0);
        for (loss, hours) in [(0.0, 1), (1.0, 3), (0.1, 8), (0.0, 2)] {
            harness.loss = loss;
            harness.run_for(hours * 3_600_000);
        }
        assert!(harness.sensor.buffered_block_count() < 27);
        for (offset, (start_ms, _)) in harness.packets.iter().enumerate() {
            let hour = (harness.packets[offset..].iter())
                .take_while(|(time_ms, _)| time_ms - start_ms < 3_600_000);
            let airtime_us: u64 = hour
                .map(|(_, length)| lora::get_airtime_us(spreading_factor, *length))
                .sum();
            assert!(airtime_us <= 36_000_000, "{airtime_us} us");
        }
    }
}

#[test]
fn sensors_that_wait_for_airtime_do_not_keep_transmitting_together() {
    const FRAME_AIRTIME_MS: u64 = 5_000;
    let [first_times_ms, second_times_ms] = [1, 2].map(|number| {
        let sensor = SensorId::new(create_config().sensor.cell(), number);
        let config = SensorConfig::new(sensor, Quorum::default(), 900_000).with_lora(12);
        let mut harness = Harness::with_config(config, 0);
        (harness.loss, harness.is_sampling) = (1.0, false);
        harness.sensor.set_clock(0, START_MS, 1);
        for index in 0..4 {
            harness.take_reading(&[get_value(index)]).unwrap();
        }
        harness.run_for(5_000_000);
        let mut times_ms = Vec::from_iter(harness.packets.iter().map(|(time_ms, _)| *time_ms));
        times_ms.dedup();
        times_ms
    });
    assert!(first_times_ms.len() >= 9, "the jitter costs no frame");
    let overlap_count = (first_times_ms.iter().zip(&second_times_ms).skip(1))
        .filter(|(first_ms, second_ms)| first_ms.abs_diff(**second_ms) < FRAME_AIRTIME_MS)
        .count();
    assert!(overlap_count <= 3, "{first_times_ms:?} {second_times_ms:?}");
}

#[test]
fn a_full_buffer_skips_samples_without_an_index_hole() {
    let mut harness = create_synchronized_harness();
    harness.loss = 1.0;
    harness.run_for(6 * 3_600_000);
    harness.loss = 0.0;
    harness.run_for(60_000);
    harness.assert_all_verified();
    let readings = &harness.cell.readings;
    assert!(readings.keys().copied().eq(0..harness.sensor.next_index()));
    let reported_count: u32 = (readings.values())
        .map(|(_, payload)| count_skipped_samples(payload))
        .sum();
    assert!(reported_count > 170);
    assert_eq!(reported_count, harness.skipped_count);
}

#[test]
fn custody_receipts_allow_eviction_but_are_not_acks() {
    let mut harness = create_synchronized_harness();
    let (acked_count, frame_count) = (harness.acked.len(), harness.frames.len());
    (harness.cell.is_spooling, harness.loss) = (true, 0.1);
    harness.run_for(6 * 3_600_000);
    assert_eq!(
        (harness.acked.len(), harness.skipped_count),
        (acked_count, 0)
    );
    let spooled_bytes: usize = harness.frames[frame_count..].iter().map(Vec::len).sum();
    assert!(
        spooled_bytes < 100 * harness.taken.len(),
        "{spooled_bytes} bytes were spooled"
    );
    harness.cell.is_spooling = false;
    harness.shut_down();
    assert_eq!(harness.list_verification_delays().len(), 6 + 6 * 360);
}

#[test]
fn sensor_with_fragmented_frames_skips_no_sample_while_stations_spool_them() {
    for sample_period_ms in [1_000, 5_000, 10_000] {
        let config = SensorConfig {
            max_frame_bytes: 51,
            window_length: 1,
            ..SensorConfig::new(create_config().sensor, Quorum::default(), sample_period_ms)
        };
        let mut harness = Harness::with_config(config, 0);
        harness.run_for(60_000);
        assert!(harness.frames.last().unwrap().len() > 51);
        harness.cell.is_spooling = true;
        harness.run_for(600 * sample_period_ms);
        assert_eq!(harness.skipped_count, 0, "period {sample_period_ms} ms");
        harness.cell.is_spooling = false;
        harness.shut_down();
        assert_eq!(
            harness.list_verification_delays().len(),
            harness.taken.len()
        );
    }
}

#[test]
fn sensor_without_a_clock_accepts_custody_receipts_and_skips_no_sample() {
    // With an `earlier_ms` of 0 the sensor has never had an ack.
    for earlier_ms in [0, 60_000] {
        let mut harness = Harness::new();
        harness.run_for(earlier_ms);
        harness.restart(0);
        harness.cell.is_spooling = true;
        harness.run_for(6 * 3_600_000);
        let taken_count = harness.taken.len();
        assert!(
            harness.skipped_count == 0 && taken_count > 2_000,
            "earlier_ms {earlier_ms}: {taken_count} taken, {} skipped",
            harness.skipped_count
        );
    }
}

fn encode_receipt_with_wrong_key(frame: &Frame<'_>, output: &mut [u8]) -> usize {
    // Slots from 7 on do not exist.
    let (slot, key) = (frame.link_tag()[0] % 9, [0; 16]);
    encode_tagged_receipt(frame, &CustodyKey { slot, key }, output)
}

#[test]
fn forged_custody_receipts_evict_no_reading_and_extend_no_timeout() {
    for forge_reply in [encode_custody_receipt, encode_receipt_with_wrong_key] {
        let mut harness = create_synchronized_harness();
        harness.cell.forge_reply = Some(forge_reply);
        harness.run_for(3_600_000);
        harness.cell.forge_reply = None;
        harness.run_for(30_000);
        assert!(harness.sensor.buffered_block_count() <= 3);
        harness.assert_all_verified();
    }
}

#[test]
fn forged_custody_receipts_do_not_delay_the_retransmission_of_a_long_backlog() {
    let mut harness = create_synchronized_harness();
    harness.loss = 1.0;
    harness.run_for(1_200_000);
    (harness.loss, harness.is_sampling) = (0.0, false);
    let acked_count = harness.acked.len();
    harness.reply_delay_ms = 1_000;
    let block_count = harness.cell.blocks.len();
    while harness.cell.blocks.len() == block_count {
        harness.run_for(100);
    }
    // The ack of the probe ends the outage, and the forger answers the backlog frames that follow it.
    harness.cell.forge_reply = Some(encode_custody_receipt);
    harness.run_for(3_000);
    assert!(harness.acked.len() > acked_count && harness.sensor.buffered_block_count() > 100);
    harness.cell.forge_reply = None;
    harness.run_for(15_000);
    assert_eq!(harness.sensor.buffered_block_count(), 0);
}

#[test]
fn authentic_custody_receipts_do_not_delay_the_retransmission_of_a_long_backlog() {
    let mut harness = create_synchronized_harness();
    harness.loss = 1.0;
    harness.run_for(1_200_000);
    (harness.loss, harness.is_sampling) = (0.0, false);
    let acked_count = harness.acked.len();
    harness.reply_delay_ms = 1_000;
    let block_count = harness.cell.blocks.len();
    while harness.cell.blocks.len() == block_count {
        harness.run_for(100);
    }
    // The ack of the probe ends the outage, and a captured station answers the backlog frames after it.
    harness.cell.is_spooling = true;
    harness.run_for(3_000);
    assert!(harness.acked.len() > acked_count && harness.sensor.buffered_block_count() > 100);
    harness.cell.is_spooling = false;
    harness.run_for(15_000);
    assert_eq!(harness.sensor.buffered_block_count(), 0);
}

#[test]
fn fresh_samples_overtake_a_backlog_that_the_stations_only_spool() {
    let mut harness = create_synchronized_harness();
    harness.loss = 1.0;
    harness.run_for(900_000);
    (harness.loss, harness.cell.spools_backlog) = (0.0, true);
    harness.run_for(30_000);
    let (next_index, frame_count) = (harness.sensor.next_index(), harness.frames.len());
    harness.run_for(300_000);
    for (index, reading) in harness.taken.range(next_index..) {
        assert!(harness.cell.stored_at_ms[index].abs_diff(reading.timestamp_ms) < 250);
        assert!(harness.acked.contains(index) && !harness.cell.blocks[index].is_deferred());
    }
    assert!(harness.frames.len() - frame_count <= 30 + 2 * 7);
    let is_retry = |bytes: &Vec<u8>| Frame::parse(bytes).unwrap().ack_request().is_retry;
    let retry_count = harness.frames[frame_count..]
        .iter()
        .filter(|bytes| is_retry(bytes))
        .count();
    assert!(
        (1..=2 * 7).contains(&retry_count),
        "other relays must get a backlog without acks"
    );
    harness.cell.spools_backlog = false;
    harness.assert_all_verified();
}

#[test]
fn waiting_sources_never_evict() {
    let mut harness = create_synchronized_harness();
    harness.cell.is_spooling = true;
    harness.run_for(3_600_000);
    assert!(!harness.sensor.can_take_reading(1));
}

/// Has a closing sensor with a small radio deliver the backlog of a 15-minute jam, with a round trip
/// of 1 s. Returns the time, the origin and the index of each frame.
fn drain_backlog(
    earlier_round_trip_ms: u64,
    spooling_slots: u16,
    loss: f64,
) -> Vec<(u64, u8, Option<u32>)> {
    let config = SensorConfig {
        max_frame_bytes: 51,
        max_blocks_per_frame: 1,
        ..create_config()
    };
    let mut harness = Harness::with_config(config, 0);
    harness.reply_delay_ms = earlier_round_trip_ms;
    harness.run_for(600_000);
    harness.loss = 1.0;
    harness.run_for(900_000);
    (harness.loss, harness.reply_delay_ms) = (loss, 1_000);
    (harness.cell.spooling_slots, harness.is_sampling) = (spooling_slots, false);
    harness.sensor.close_windows(harness.get_now());
    (harness.frames, harness.packets) = (Vec::new(), Vec::new());
    harness.run_for(3_600_000);
    assert!(harness.sensor.is_drained());
    assert_eq!(harness.frames.len(), harness.packets.len());
    let frames = (harness.frames.iter()).map(|bytes| Frame::parse(bytes).unwrap());
    (harness.packets.iter().zip(frames))
        .map(|((time_ms, _), frame)| (*time_ms, frame.origin(), frame.first_index()))
        .collect()
}

/// Returns the median time after which a frame is retransmitted, of those that are.
fn get_median_timeout_ms(frames: &[(u64, u8, Option<u32>)]) -> u64 {
    let get_timeout_ms = |(offset, (sent_ms, _, index)): (usize, &(u64, u8, Option<u32>))| {
        let retransmission = frames[offset + 1..].iter().find(|other| other.2 == *index);
        Some(retransmission?.0 - sent_ms)
    };
    let mut timeouts_ms = Vec::from_iter(frames.iter().enumerate().filter_map(get_timeout_ms));
    timeouts_ms.sort_unstable();
    timeouts_ms[timeouts_ms.len() / 2]
}

#[test]
fn a_backlog_backs_off_from_origins_whose_frames_get_only_custody_receipts() {
    for spooling_slots in [0b100_0100, 0b000_0110] {
        let frames = drain_backlog(120, spooling_slots, 0.0);
        let is_wasted = |frame: &&(u64, u8, _)| spooling_slots >> frame.1 & 1 == 1;
        // The sixth failure of an origin starts the longest backoff.
        let wasted_count = frames.iter().filter(is_wasted).count();
        assert!(wasted_count <= 2 * 6, "{spooling_slots:b}: {wasted_count}");
    }
}

#[test]
fn a_backlog_frame_in_custody_times_out_once_later_frames_are_acked() {
    let timeout_ms = get_median_timeout_ms(&drain_backlog(120, 0b100, 0.0));
    assert!(timeout_ms <= 10_000, "{timeout_ms} ms");
}

#[test]
fn a_backlog_does_not_keep_the_timeout_of_an_earlier_long_round_trip() {
    let frames = drain_backlog(14_000, 0, 0.3);
    let timeout_ms = get_median_timeout_ms(&frames[frames.len() / 2..]);
    assert!(timeout_ms <= 10_000, "{timeout_ms} ms");
}

#[test]
fn the_wait_for_a_full_frame_does_not_count_as_an_outage() {
    for (sample_period_ms, min_blocks_per_frame) in [(120_000, 15), (900_000, 15), (120_000, 255)] {
        let config = SensorConfig {
            min_blocks_per_frame,
            ..SensorConfig::new(create_config().sensor, Quorum::default(), sample_period_ms)
        };
        let mut harness = Harness::with_config(config, 0);
        harness.run_for(100 * sample_period_ms);
        assert_eq!(harness.skipped_count, 0);
        // The jam starts with the first transmission of a batch.
        harness.loss = 1.0;
        let frame_count = harness.frames.len();
        while harness.frames.len() == frame_count {
            harness.run_for(1_000);
        }
        harness.run_for(1_200_000);
        assert_eq!(harness.skipped_count, 0);
    }
}

/// [`Harness::run_for`] panics if `get_next_timeout` stays in the past.
#[test]
fn a_burst_block_that_waits_behind_a_backlog_leaves_no_timeout_in_the_past() {
    let config = SensorConfig {
        max_blocks_per_frame: 27,
        ..create_config()
    };
    let mut harness = Harness::with_config(config, 0);
    harness.run_for(60_000);
    (harness.loss, harness.is_sampling) = (1.0, false);
    for _ in 0..100 {
        harness.take_reading(&[get_value(0)]).unwrap();
        harness.run_for(2_000);
    }
    harness.run_for(60_000);
    harness.loss = 0.0;
    harness.run_for(60_000);
    harness.assert_all_verified();
}

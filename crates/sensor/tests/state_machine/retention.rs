//! What a sensor retains in runs through an outage, whatever receipts it gets.

use std::collections::BTreeSet;

use pastnet_protocol::{Decimal, Frame, MAX_REPLY_BYTES, Quorum, Run, encode_custody_receipt};
use pastnet_sensor::SensorConfig;

use super::harness::{Harness, ValueSource, create_config};

const HOUR_MS: u64 = 3_600_000;

fn hash_time(wall_ms: u64) -> i64 {
    let mix = |value: u64| (value ^ value >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (mix(mix(wall_ms / 10_000)) >> 33) as i64
}

/// A stage in centimetres with a slow rise, and noise of up to 2 cm.
fn read_gauge(wall_ms: u64) -> Vec<Option<Decimal>> {
    let mantissa = 1_000 + (wall_ms / 600_000 % 5_000) as i64 + hash_time(wall_ms) % 3;
    vec![Some(Decimal::new(mantissa, 2))]
}

/// Values of two bytes that do not compress.
fn read_noise(wall_ms: u64) -> Vec<Option<Decimal>> {
    vec![Some(Decimal::new(128 + hash_time(wall_ms) % 32_000, 2))]
}

fn read_three_channels(wall_ms: u64) -> Vec<Option<Decimal>> {
    Vec::from_iter((0..3).flat_map(|channel| read_gauge(wall_ms + channel * HOUR_MS)))
}

fn create_harness(config: SensorConfig, read_values: ValueSource, streamed_count: u64) -> Harness {
    let mut harness = Harness::with_config(config, 0);
    harness.read_values = Some(read_values);
    harness.run_for((60 + streamed_count) * config.sample_period_ms);
    harness
}

/// Returns the timestamps of the readings for which every slot has a valid witness.
fn list_proved_timestamps(harness: &Harness) -> Vec<u64> {
    let vouch_times = Vec::from_iter((0..7).map(|slot| harness.cell.list_vouch_times(slot, 0)));
    (harness.taken.values())
        .filter(|reading| {
            vouch_times
                .iter()
                .all(|times| times.contains_key(&reading.index))
        })
        .map(|reading| reading.timestamp_ms)
        .collect()
}

/// Returns the time from `start_ms` to the first skipped sample, and the longest gap.
fn measure_coverage(timestamps_ms: &[u64], start_ms: u64, period_ms: u64) -> (u64, u64) {
    let mut pairs = timestamps_ms.windows(2);
    let max_gap_ms = pairs.clone().map(|pair| pair[1] - pair[0]).max().unwrap();
    let first_gap = pairs.find(|pair| pair[1] - pair[0] > period_ms);
    (
        first_gap.map_or(u64::MAX, |pair| pair[0] - start_ms),
        max_gap_ms,
    )
}

#[test]
fn a_72_hour_jam_keeps_every_sample_for_hours_and_then_one_every_30_minutes() {
    for (read_values, max_frame_bytes, min_minutes, max_gap_minutes) in [
        (read_gauge as fn(_) -> _, 1200, 180, 30),
        (read_noise, 1200, 60, 30),
        (read_gauge, 51, 60, 30),
        (read_three_channels, 1200, 21, 60),
    ] {
        for streamed_count in [0, 9, 18] {
            let config = SensorConfig {
                max_frame_bytes,
                ..create_config()
            };
            let mut harness = create_harness(config, read_values, streamed_count);
            let start_ms = harness.wall_ms;
            harness.loss = 1.0;
            harness.run_for(72 * HOUR_MS);
            harness.loss = 0.0;
            harness.run_for(120_000);
            harness.assert_all_verified();
            let (full_rate_ms, max_gap_ms) =
                measure_coverage(&list_proved_timestamps(&harness), start_ms, 10_000);
            println!(
                "{max_frame_bytes} B: every sample for {} s, longest gap {} s",
                full_rate_ms / 1000,
                max_gap_ms / 1000
            );
            assert!(full_rate_ms >= min_minutes * 60_000 && max_gap_ms <= max_gap_minutes * 60_000);
        }
    }
}

#[test]
fn a_fast_sensor_with_three_channels_skips_no_sample_in_a_short_jam() {
    let config = SensorConfig::new(create_config().sensor, Quorum::default(), 1_000);
    let mut harness = create_harness(config, |wall_ms| read_three_channels(10 * wall_ms), 0);
    harness.loss = 1.0;
    harness.run_for(110_000);
    harness.loss = 0.0;
    harness.run_for(30_000);
    harness.assert_all_verified();
    assert_eq!(harness.skipped_count, 0);
}

#[test]
fn forged_receipts_cost_no_reading_that_a_jam_keeps() {
    // Whether the forger answers in each 10 minutes of the outage.
    let patterns: [fn(u64) -> bool; 4] = [
        |_| false,
        |_| true,
        |step| step % 3 == 0,
        |step| hash_time(step * 10_000) % 2 == 0,
    ];
    for (read_values, max_frame_bytes) in
        [(read_noise as fn(_) -> _, 1200), (read_three_channels, 51)]
    {
        let [jam, forgeries @ ..] = patterns.map(|is_forging| {
            let config = SensorConfig {
                max_frame_bytes,
                ..create_config()
            };
            let mut harness = create_harness(config, read_values, 0);
            harness.cell.forge_reply = Some(encode_custody_receipt);
            for step in 0..72 * 6 {
                harness.loss = f64::from(!is_forging(step));
                harness.run_for(600_000);
            }
            let end_ms = harness.wall_ms;
            (harness.loss, harness.cell.forge_reply) = (0.0, None);
            harness.run_for(120_000);
            harness.shut_down();
            let mut timestamps_ms = list_proved_timestamps(&harness);
            timestamps_ms.retain(|timestamp_ms| *timestamp_ms < end_ms);
            (timestamps_ms, harness.taken.len())
        });
        for (timestamps_ms, taken_count) in forgeries {
            assert!(
                taken_count > 5 * jam.1,
                "the sensor must believe the receipts"
            );
            assert!(
                jam.0
                    .iter()
                    .all(|timestamp_ms| timestamps_ms.contains(timestamp_ms))
            );
        }
    }
}

#[test]
fn a_72_hour_outage_with_honest_relays_and_a_lossy_radio_skips_no_sample() {
    for (window_length, max_frame_bytes) in [(3, 1200), (1, 51)] {
        let config = SensorConfig {
            window_length,
            max_frame_bytes,
            ..create_config()
        };
        let mut harness = create_harness(config, read_noise, 0);
        (harness.cell.is_spooling, harness.loss) = (true, 0.02);
        harness.run_for(if window_length == 1 { 12 } else { 72 } * HOUR_MS);
        (harness.cell.is_spooling, harness.loss) = (false, 0.0);
        harness.shut_down();
        assert_eq!(harness.skipped_count, 0);
        assert_eq!(list_proved_timestamps(&harness).len(), harness.taken.len());
    }
}

#[test]
fn a_lora_sensor_with_fragmented_frames_skips_no_sample_while_stations_spool_them() {
    let config =
        SensorConfig::new(create_config().sensor, Quorum::default(), 900_000).with_lora(12);
    let mut harness = create_harness(
        SensorConfig {
            window_length: 2,
            ..config
        },
        read_three_channels,
        0,
    );
    assert!(harness.frames.iter().any(|frame| frame.len() > 51));
    harness.cell.is_spooling = true;
    harness.run_for(20 * 24 * HOUR_MS);
    assert_eq!(harness.skipped_count, 0);
}

#[test]
fn a_sensor_thins_evenly_once_the_spools_are_full() {
    let mut harness = create_harness(create_config(), read_gauge, 0);
    let start_ms = harness.wall_ms;
    harness.cell.is_spooling = true;
    harness.run_for(6 * HOUR_MS);
    (harness.cell.is_spooling, harness.loss) = (false, 1.0);
    harness.run_for(66 * HOUR_MS);
    harness.loss = 0.0;
    harness.run_for(120_000);
    harness.shut_down();
    let (full_rate_ms, max_gap_ms) =
        measure_coverage(&list_proved_timestamps(&harness), start_ms, 10_000);
    assert!(full_rate_ms >= 6 * HOUR_MS - 60_000 && max_gap_ms <= 1_800_000);
}

/// Stations spool the frames for 6 hours, which starts the thinning, and are then off for `silence_ms`.
fn assert_spooled_readings_are_proved(silence_ms: u64) {
    let mut harness = create_harness(create_config(), read_gauge, 0);
    harness.cell.is_spooling = true;
    harness.run_for(6 * HOUR_MS);
    let spooled_count = harness.cell.readings.len();
    (harness.cell.is_spooling, harness.loss) = (false, 1.0);
    harness.run_for(silence_ms);
    harness.loss = 0.0;
    harness.run_for(120_000);
    harness.shut_down();
    let proved_timestamps_ms = list_proved_timestamps(&harness);
    assert!(
        (harness.taken.values().take(spooled_count))
            .all(|reading| proved_timestamps_ms.contains(&reading.timestamp_ms)),
        "a spooled reading has no proof"
    );
    assert_eq!(proved_timestamps_ms.len(), harness.taken.len());
}

#[test]
fn spooled_readings_are_proved_after_the_relays_are_off_for_an_hour() {
    assert_spooled_readings_are_proved(HOUR_MS);
}

#[test]
fn spooled_readings_are_proved_after_the_relays_are_off_for_a_day() {
    assert_spooled_readings_are_proved(24 * HOUR_MS);
}

#[test]
fn retained_readings_displace_retained_blocks_instead_of_the_witnesses_of_unretained_ones() {
    let config = SensorConfig::new(create_config().sensor, Quorum::default(), 1000);
    let mut harness = create_harness(config, read_three_channels, 0);
    harness.loss = 1.0;
    harness.run_for(600_000);
    // Only the probes get receipts, so the queue stays full of blocks without one.
    let is_unretained =
        |harness: &Harness| !(harness.sensor).is_retained(harness.sensor.next_index() - 1);
    for _ in 0..60 {
        let bytes = harness.frames.last().unwrap().clone();
        let mut receipt = [0; MAX_REPLY_BYTES];
        let length = encode_custody_receipt(&Frame::parse(&bytes).unwrap(), &mut receipt);
        if bytes.len() < 64 && !is_unretained(&harness) {
            harness.deliver_datagram(&receipt[..length]);
        }
        harness.run_for(1000);
    }
    assert!(is_unretained(&harness));
    for _ in 0..config.window_length {
        (harness.take_reading(&read_three_channels(harness.wall_ms))).unwrap();
    }
    harness.loss = 0.0;
    harness.run_for(60_000);
    harness.shut_down();
    assert_eq!(list_proved_timestamps(&harness).len(), harness.taken.len());
}

/// Relays spool for 8 hours of each of three days, and are otherwise off. Asserts that every reading that
/// they heard is proved, and returns the number of other readings that are not.
fn count_unproved_after_nights(
    read_values: ValueSource,
    window_length: u8,
    max_frame_bytes: u16,
    loss: f64,
) -> usize {
    let config = SensorConfig {
        window_length,
        max_frame_bytes,
        ..create_config()
    };
    let mut harness = create_harness(config, read_values, 0);
    for _ in 0..3 {
        (harness.cell.is_spooling, harness.loss) = (true, loss);
        harness.run_for(8 * HOUR_MS);
        harness.loss = 1.0;
        harness.run_for(8 * HOUR_MS);
        harness.restart(60_000);
        harness.run_for(8 * HOUR_MS);
    }
    let heard = harness.cell.readings.clone();
    (harness.cell.is_spooling, harness.loss) = (false, 0.0);
    harness.run_for(600_000);
    harness.shut_down();
    let proved_ms = BTreeSet::from_iter(list_proved_timestamps(&harness));
    assert!(heard.values().all(|(ms, _)| proved_ms.contains(ms)));
    harness.taken.len() - proved_ms.len()
}

#[test]
fn all_readings_are_proved_after_relays_that_are_off_each_night_and_restarts() {
    assert_eq!(count_unproved_after_nights(read_gauge, 3, 1200, 0.1), 0);
    for window_length in 1..=3 {
        assert_eq!(
            count_unproved_after_nights(read_gauge, window_length, 51, 0.3),
            0
        );
    }
    assert_eq!(
        count_unproved_after_nights(read_three_channels, 3, 51, 0.1),
        0
    );
}

#[test]
#[should_panic(expected = "unheard blocks were evicted")]
fn unheard_large_blocks_are_proved_after_three_nights() {
    let unproved_count = count_unproved_after_nights(read_three_channels, 3, 1200, 0.0);
    assert_eq!(unproved_count, 0, "unheard blocks were evicted");
}

/// Forges receipts for 6 hours, which starts the thinning, and returns the harness once acks have drained it.
/// A relay that loses its spool has the same effect.
fn run_with_worthless_receipts() -> Harness {
    let mut harness = create_harness(create_config(), read_gauge, 0);
    harness.cell.forge_reply = Some(encode_custody_receipt);
    harness.run_for(6 * HOUR_MS);
    harness.cell.forge_reply = None;
    harness.run_for(120_000);
    harness.shut_down();
    harness
}

#[test]
#[should_panic(expected = "an acked reading has no proof")]
fn acked_readings_are_proved_after_forged_receipts() {
    let harness = run_with_worthless_receipts();
    let proved_ms = BTreeSet::from_iter(list_proved_timestamps(&harness));
    assert!(
        (harness.acked.iter()).all(|index| proved_ms.contains(&harness.taken[index].timestamp_ms)),
        "an acked reading has no proof"
    );
}

#[test]
#[should_panic(expected = "a reading with a receipt is lost")]
fn readings_with_receipts_survive_the_loss_of_their_only_spool() {
    let harness = run_with_worthless_receipts();
    assert!(
        (harness.taken.keys()).all(|index| harness.cell.readings.contains_key(index)),
        "a reading with a receipt is lost"
    );
}

#[test]
fn first_receipt_after_a_blackout_lets_a_sample_displace_retained_blocks() {
    let config = SensorConfig::new(create_config().sensor, Quorum::default(), 1000);
    let mut harness = create_harness(config, read_three_channels, 0);
    harness.loss = 1.0;
    while harness.skipped_count == 0 {
        harness.run_for(1000);
    }
    let mut receipt = [0; MAX_REPLY_BYTES];
    let bytes = harness.frames.last().unwrap().clone();
    let length = encode_custody_receipt(&Frame::parse(&bytes).unwrap(), &mut receipt);
    harness.deliver_datagram(&receipt[..length]);
    harness.run_for(15_000);
    harness.loss = 0.0;
    harness.run_for(60_000);
    harness.assert_all_verified();
    assert_eq!(harness.skipped_count, 1);
}

#[test]
fn restarts_during_a_jam_lose_no_retained_reading() {
    let mut harness = create_harness(create_config(), read_gauge, 0);
    harness.loss = 1.0;
    for _ in 0..24 {
        harness.run_for(HOUR_MS);
        harness.restart(60_000);
    }
    (harness.loss, harness.power_loss) = (0.2, 0.02);
    harness.run_for(HOUR_MS);
    (harness.loss, harness.power_loss) = (0.0, 0.0);
    harness.assert_all_verified();
    assert!(harness.taken.len() > 1_000);
}

#[test]
fn normal_service_sends_no_run_and_no_frame_of_version_3() {
    let mut harness = create_harness(create_config(), read_gauge, 0);
    harness.loss = 0.1;
    harness.run_for(6 * HOUR_MS);
    assert!(harness.frames.iter().all(|frame| frame[0] >> 6 == 2));
}

#[test]
fn no_changed_bit_of_a_run_leaves_other_readings_with_a_valid_witness() {
    let mut harness = create_harness(create_config(), read_gauge, 0);
    harness.loss = 1.0;
    harness.run_for(HOUR_MS / 2);
    harness.loss = 0.0;
    harness.assert_all_verified();
    let genuine = harness
        .cell
        .runs
        .keys()
        .max_by_key(|bytes| bytes.len())
        .unwrap()
        .clone();
    let (layout, sensor) = (create_config().layout(), create_config().sensor);
    for bit in 0..8 * genuine.len() {
        let mut bytes = genuine.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        let Ok(run) = Run::parse(&bytes, &layout) else {
            continue;
        };
        let (mut cursor, mut sum, mut is_genuine) =
            (harness.cell.secrets[0].derive_cursor(sensor), 0, true);
        run.for_each_reading(|reading| {
            sum ^= cursor.compute_tag(0, sensor, &reading).unwrap();
            is_genuine &= harness.cell.readings.get(&reading.index)
                == Some(&(reading.timestamp_ms, reading.payload.to_vec()));
        });
        assert!(
            is_genuine || layout.truncate_tag(sum) != run.get_witness(0, &layout),
            "bit {bit}"
        );
    }
}

#[test]
fn retained_readings_after_an_outage_displace_no_witness_of_an_unretained_one() {
    fn read_channels<const COUNT: u64>(wall_ms: u64) -> Vec<Option<Decimal>> {
        let read_channel = |channel| read_gauge(40 * wall_ms + channel * HOUR_MS);
        Vec::from_iter((0..COUNT).flat_map(read_channel))
    }
    let sources: [ValueSource; 3] = [read_channels::<3>, read_channels::<8>, read_channels::<16>];
    for (read_values, silence_ms) in sources
        .into_iter()
        .flat_map(|it| [(it, 5_000), (it, 25_000), (it, 40_000)])
    {
        for reply_delay_ms in [120, 600, 1500] {
            let config = SensorConfig {
                max_frame_bytes: 51,
                ..SensorConfig::new(create_config().sensor, Quorum::default(), 250)
            };
            let mut harness = create_harness(config, read_values, 0);
            harness.cell.is_spooling = true;
            harness.run_for(70_000);
            (harness.cell.is_spooling, harness.loss) = (false, 1.0);
            harness.run_for(silence_ms);
            (harness.loss, harness.reply_delay_ms) = (0.0, reply_delay_ms);
            harness.run_for(35_000);
            harness.shut_down();
            assert_eq!(list_proved_timestamps(&harness).len(), harness.taken.len());
        }
    }
}

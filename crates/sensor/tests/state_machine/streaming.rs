//! Frames without an ack, cumulative acks, gap reports and fragments.

use pastnet_protocol::{
    CellId, Frame, Quorum, SensorId, SlotSecret, ValueKey, encode_gap_report, seal_rekey,
    split_datagram,
};
use pastnet_sensor::{ReplyOutcome, SensorConfig};

use super::harness::{Harness, REKEY_SECRET, create_streaming_config, get_value};

/// The first range of sensor 918 has the full length.
fn create_harness() -> Harness {
    let sensor = SensorId::new(CellId(42), 918);
    Harness::with_config(
        SensorConfig {
            sensor,
            ..create_streaming_config()
        },
        31_000_000,
    )
}

/// The uplinks, the downlinks and their bytes per reading.
fn get_radio_cost(harness: &Harness) -> [f64; 3] {
    let uplink_bytes: usize = harness.packets.iter().map(|(_, length)| length).sum();
    let bytes = uplink_bytes + harness.reply_lengths.iter().sum::<usize>();
    let cost = [harness.packets.len(), harness.reply_lengths.len(), bytes]
        .map(|total| total as f64 / harness.taken.len() as f64);
    println!("uplinks, downlinks and bytes per reading: {cost:.3?}");
    cost
}

#[test]
fn a_day_in_the_tenth_year_costs_one_uplink_and_under_39_bytes_per_reading() {
    for (window_length, max_bytes, reply_delay_ms) in [
        (3, 39.0, 120),
        (3, 39.0, 3_400),
        (5, 31.5, 120),
        (5, 31.5, 3_400),
    ] {
        let config = SensorConfig {
            window_length,
            ..create_streaming_config()
        };
        let mut harness = Harness::with_config(config, 31_000_000);
        harness.reply_delay_ms = reply_delay_ms;
        harness.run_for(86_400_000);
        harness.assert_all_verified();
        let [uplinks, downlinks, bytes] = get_radio_cost(&harness);
        assert!(uplinks < 1.001 && downlinks < 0.04 && bytes < max_bytes);
    }
}

/// The deadline leaves 5 s for the testimony.
#[test]
fn losses_are_repaired_in_time_with_few_downlinks() {
    for (dead_slots, max_late_share) in [(0, 0.0001), (0b10100, 0.001)] {
        let mut harness = create_harness();
        (harness.loss, harness.cell.dead_slots) = (0.1, dead_slots);
        harness.run_for(1_000_000_000);
        harness.assert_all_verified();
        let delays_ms = harness.list_verification_delays();
        let late_count = delays_ms
            .iter()
            .filter(|delay_ms| **delay_ms > 55_000)
            .count();
        println!(
            "dead slots {dead_slots:b}: {late_count} of {} late",
            delays_ms.len()
        );
        assert!(late_count as f64 <= max_late_share * delays_ms.len() as f64);
        assert!(get_radio_cost(&harness)[1] < 0.15);
    }
}

#[test]
fn sensors_that_start_together_ask_for_their_acks_at_different_times() {
    let get_first_range = |number| {
        let sensor = SensorId::new(CellId(42), number);
        let mut harness = Harness::with_config(
            SensorConfig {
                sensor,
                ..create_streaming_config()
            },
            0,
        );
        while harness.acked.is_empty() {
            harness.run_for(1_000);
        }
        harness.acked.len()
    };
    assert!((0..27).map(get_first_range).eq((1..=27).rev()));
}

#[test]
fn a_burst_is_streamed_in_frames_that_are_5_s_apart() {
    for loss in [0.0, 0.1] {
        let mut harness = create_harness();
        harness.run_for(60_000);
        harness.loss = loss;
        let (packet_count, reply_count) = (harness.packets.len(), harness.reply_lengths.len());
        for _ in 0..400 {
            harness.take_reading(&[get_value(0)]).unwrap();
            harness.run_for(2_500);
        }
        assert!(harness.reply_lengths.len() - reply_count < 40);
        let packets = &harness.packets[packet_count + 1..];
        assert!(loss > 0.0 || packets.is_sorted_by(|left, right| left.0 + 5_000 <= right.0));
        harness.assert_all_verified();
        assert!(
            harness
                .list_verification_delays()
                .iter()
                .all(|ms| *ms < 30_000)
        );
    }
}

#[test]
fn the_sample_after_a_late_one_is_streamed_by_a_sensor_that_splits_blocks() {
    for lateness_ms in [2_000, 8_000] {
        let mut harness = create_harness();
        harness.cell.value_keys.push(ValueKey([1; 16]));
        (harness.sensor.enable_encryption(&ValueKey([1; 16]))).unwrap();
        harness.run_for(60_000);
        let (frame_count, sample_time) = (
            harness.frames.len(),
            harness.sensor.get_next_sample_time().unwrap(),
        );
        harness.is_sampling = false;
        harness.run_for(sample_time + lateness_ms - harness.get_now());
        harness.is_sampling = true;
        harness.run_for(60_000);
        let frames = harness.frames[frame_count..].iter();
        let requests = frames.map(|frame| Frame::parse(frame).unwrap().requests_ack());
        assert_eq!(Vec::from_iter(requests), [false; 7], "{lateness_ms} ms");
        harness.assert_all_verified();
    }
}

#[test]
fn a_lost_repair_is_repeated_before_its_timeout() {
    let mut harness = create_harness();
    harness.reply_delay_ms = 4_000;
    harness.run_for(100_000);
    let index = harness.sensor.next_index() - 2;
    harness.cell.blocks.remove(&index);
    harness.deliver_datagram(&encode_gap_report(harness.sensor.config().sensor, index));
    harness.loss = 1.0;
    harness.run_for(0);
    harness.loss = 0.0;
    harness.run_for(1_800);
    assert!(harness.cell.blocks.contains_key(&index));
    harness.run_for(4_000);
    assert!(harness.acked.contains(&index));
}

#[test]
fn repetition_ends_after_the_losses() {
    let mut harness = create_harness();
    harness.loss = 0.1;
    harness.run_for(3_600_000);
    harness.loss = 0.0;
    harness.run_for(3_600_000);
    let frame_count = harness.frames.len();
    harness.run_for(1_000_000);
    assert_eq!(harness.frames.len() - frame_count, 100);
}

#[test]
fn an_ack_over_another_witness_in_the_range_saves_nothing() {
    let mut harness = create_harness();
    harness.run_for(200_000);
    // The gap checks of the following frames no longer cover this block.
    let mut block = harness.cell.blocks.first_entry().unwrap();
    block.get_mut().witnesses[0] ^= 1;
    harness.run_for(50_000);
    harness.loss = 1.0;
    harness.sensor.close_windows(harness.get_now());
    harness.is_sampling = false;
    let frame_count = harness.frames.len();
    while harness.frames.len() == frame_count {
        harness.run_for(100);
    }
    let request = harness.frames.last().unwrap().clone();
    assert!(
        Frame::parse(&request)
            .unwrap()
            .ack_request()
            .range
            .is_some()
    );
    let ack = harness
        .cell
        .handle_frame(harness.wall_ms, &request)
        .unwrap();
    assert_eq!(harness.deliver_datagram(&ack), ReplyOutcome::InvalidAck);
    assert!(harness.acked.is_empty());
}

#[test]
fn forged_gap_reports_cost_at_most_one_retransmission_per_block() {
    let mut harness = create_harness();
    harness.run_for(200_000);
    (harness.loss, harness.is_sampling) = (1.0, false);
    let frame_count = harness.frames.len();
    for offset in (0..3).flat_map(|_| (0..40).rev()) {
        let report = encode_gap_report(harness.sensor.config().sensor, 30_999_990 + offset);
        harness.deliver_datagram(&report);
        harness.run_for(1);
    }
    // One further frame separates the fresh blocks from the backlog.
    assert_eq!(harness.frames.len() - frame_count, 20 + 1);
    harness.loss = 0.0;
    harness.assert_all_verified();
}

#[test]
fn a_reported_range_is_acked_although_two_origins_answer_with_custody_receipts() {
    let slot_pairs = (0..1_u16 << 7).filter(|slots| slots.count_ones() == 2);
    for (spooling_slots, turn) in slot_pairs.flat_map(|slots| (0..7).map(move |turn| (slots, turn)))
    {
        let mut harness = create_harness();
        harness.run_for(150_000 + 3_000 * turn);
        (harness.cell.spooling_slots, harness.is_sampling) = (spooling_slots, false);
        let frame_count = harness.frames.len();
        let sensor = harness.sensor.config().sensor;
        harness.deliver_datagram(&encode_gap_report(sensor, 31_000_000));
        harness.run_for(20_000);
        let origins: Vec<_> = (harness.frames[frame_count..].iter())
            .map(|bytes| Frame::parse(bytes).unwrap())
            .filter(|frame| frame.first_index() == Some(31_000_000))
            .map(|frame| frame.origin())
            .collect();
        let is_repeated = |offset: usize| origins[..offset].contains(&origins[offset]);
        assert!(
            harness.acked.contains(&31_000_000) && !(0..origins.len()).any(is_repeated),
            "spooling_slots {spooling_slots:#b}, turn {turn}: origins {origins:?}"
        );
    }
}

#[test]
fn a_sensor_that_stops_sampling_asks_for_its_ack() {
    let mut harness = create_harness();
    harness.run_for(100_000);
    assert!(harness.acked.is_empty());
    harness.is_sampling = false;
    harness.run_for(21_000);
    assert_eq!(harness.acked.len(), 10);
}

#[test]
fn no_packet_exceeds_51_bytes_with_any_period_individual_acks_or_rekeying() {
    for sample_period_ms in [1_000, 10_000, 60_000, 900_000] {
        let sensor = create_streaming_config().sensor;
        let config = SensorConfig {
            max_frame_bytes: 51,
            ..SensorConfig::new(sensor, Quorum::default(), sample_period_ms)
        };
        let mut harness = Harness::with_config(config, 0);
        (harness.loss, harness.cell.corrupt_slots) = (0.1, 0b11);
        harness.run_for(300 * sample_period_ms);
        harness.loss = 0.0;
        harness.assert_all_verified();
        assert!(
            harness.reply_lengths.contains(&51),
            "no individual ack was split"
        );

        let message = seal_rekey(
            &REKEY_SECRET,
            sensor,
            0,
            2,
            &SlotSecret([9; 32]),
            harness.wall_ms - 20_000,
        );
        let mut outcomes = Vec::new();
        split_datagram(sensor, &message, 51, |packet| {
            outcomes.push(harness.deliver_datagram(packet))
        });
        assert_eq!(
            outcomes,
            [
                ReplyOutcome::Fragment,
                ReplyOutcome::Fragment,
                ReplyOutcome::Rekeyed
            ]
        );
        assert!(harness.packets.iter().all(|(_, length)| *length <= 51));
        assert!(harness.reply_lengths.iter().all(|length| *length <= 51));
    }
}

#[test]
fn on_lora_one_late_ack_covers_the_samples_of_an_hour_without_acks() {
    let config = SensorConfig {
        blocks_per_ack: 4,
        ..SensorConfig::new(create_streaming_config().sensor, Quorum::default(), 300_000)
            .with_lora(7)
    };
    let mut harness = Harness::with_config(config, 0);
    harness.run_for(1_000);
    harness.reply_delay_ms = u32::MAX.into();
    harness.run_for(3_600_000);
    assert!(harness.acked.is_empty() && harness.frames.len() <= 1 + 12 + 2);
    harness.reply_delay_ms = 5_000;
    let reply_count = harness.reply_lengths.len();
    harness.run_for(305_000);
    assert_eq!(
        (
            harness.acked.len(),
            harness.reply_lengths.len() - reply_count
        ),
        (13, 1)
    );
}

//! Frames, acks and rotation.

use pastnet_protocol::{Decimal, Frame, MAX_REPLY_BYTES, Quorum, compute_share, encode_ack};
use pastnet_sensor::{ReplyOutcome, SensorConfig};
use proptest::prelude::*;

use super::harness::{Harness, STREAM_MS, STREAMED_BLOCKS, create_config, get_value};

#[test]
fn successive_frames_change_origin() {
    let mut harness = Harness::new();
    harness.run_for(600_000);
    let mut origins: Vec<_> = harness
        .frames
        .iter()
        .map(|frame| Frame::parse(frame).unwrap().origin())
        .collect();
    assert!(origins.windows(2).all(|pair| pair[0] != pair[1]));
    origins.sort();
    origins.dedup();
    assert_eq!(origins.len(), 7);
}

/// The delay excludes the testimony interval, which adds up to 5 s.
#[test]
fn witnesses_arrive_promptly_with_loss_and_two_faulty_slots() {
    for (dead_slots, corrupt_slots) in [(0b11, 0), (0b10100, 0), (0b1, 0b1000), (0, 0b100010)] {
        let mut harness = Harness::new();
        (
            harness.loss,
            harness.cell.dead_slots,
            harness.cell.corrupt_slots,
        ) = (0.1, dead_slots, corrupt_slots);
        harness.run_for(200_000_000);
        harness.assert_all_verified();
        let mut delays = harness.list_verification_delays();
        delays.sort();
        let (p99, p9999) = (
            delays[delays.len() * 99 / 100],
            delays[delays.len() * 9_999 / 10_000],
        );
        let frames_per_reading = harness.frames.len() as f64 / delays.len() as f64;
        println!(
            "dead {dead_slots:b}, corrupt {corrupt_slots:b}: p99 {p99}, p99.99 {p9999}, {frames_per_reading:.2} frames"
        );
        // The loss of a streamed frame shows only with the next one.
        let detection_ms = 10_000 * u64::from(STREAM_MS != 0);
        assert!(
            p99 <= 22_000 + detection_ms && p9999 <= 35_000 + 2 * detection_ms,
            "p99 is {p99} ms and p99.99 is {p9999} ms"
        );
    }
}

#[test]
fn dead_slots_are_not_chosen_as_origins() {
    let mut harness = Harness::new();
    harness.cell.dead_slots = 0b1001;
    harness.run_for(100_000);
    let frame_count = harness.frames.len();
    harness.run_for(1_000_000);
    assert_eq!(harness.frames.len() - frame_count, 100);
}

#[test]
fn slots_with_invalid_shares_are_excluded_until_the_exclusion_expires() {
    let mut harness = Harness::new();
    harness.cell.corrupt_slots = 0b100100;
    let get_last_exclusions = |harness: &Harness| {
        let mut frames = harness
            .frames
            .iter()
            .map(|bytes| Frame::parse(bytes).unwrap());
        frames.rfind(Frame::requests_ack).unwrap().excluded_slots()
    };
    harness.run_for(60_000);
    assert_eq!(get_last_exclusions(&harness), 0b100100);
    harness.cell.corrupt_slots = 0;
    harness.run_for(700_000 + STREAM_MS);
    assert_eq!(get_last_exclusions(&harness), 0);
    harness.assert_all_verified();
}

#[test]
fn excluding_honest_slots_does_not_deny_the_quorum() {
    let mut harness = Harness::new();
    harness.cell.corrupt_slots = 0b11;
    harness.run_for(60_000);
    (harness.cell.corrupt_slots, harness.cell.dead_slots) = (0, 0b1100);
    let next_index = harness.sensor.next_index();
    harness.run_for(30_000 + STREAM_MS);
    assert!(harness.acked.contains(&next_index));
    assert!(harness.sensor.buffered_block_count() <= 1 + STREAMED_BLOCKS);
}

#[test]
fn an_ack_needs_a_quorum_of_shares_for_that_frame_and_time() {
    let mut harness = Harness::new();
    harness.is_sampling = false;
    harness.run_for(1_000);
    harness.reply_delay_ms = u32::MAX.into();
    harness.take_reading(&[get_value(0)]).unwrap();
    harness.run_for(0);
    let (sync_frame, frame) = (harness.frames[0].clone(), harness.frames[1].clone());
    let frame = Frame::parse(&frame).unwrap();
    let time_ms = harness.wall_ms;
    let mut deliver_ack = |slots: &[u8], signed_frame: &Frame<'_>, stated_ms| {
        let compute = |slot: u8| {
            let link_key =
                harness.cell.secrets[usize::from(slot) % 7].derive_link_key(frame.sensor());
            (
                slot,
                compute_share(&link_key, &signed_frame.digest(), time_ms),
            )
        };
        let shares: Vec<_> = slots.iter().copied().map(compute).collect();
        let mut ack = [0; MAX_REPLY_BYTES];
        let length = encode_ack(&frame, stated_ms, &shares, &mut ack);
        harness.deliver_datagram(&ack[..length])
    };
    for slots in [&[][..], &[0, 1, 2, 3], &[0, 1, 2, 3, 3], &[0, 1, 2, 3, 7]] {
        assert_eq!(
            deliver_ack(slots, &frame, time_ms),
            ReplyOutcome::InvalidAck
        );
    }
    let quorum = [0, 1, 2, 3, 6];
    assert_eq!(
        deliver_ack(&quorum, &Frame::parse(&sync_frame).unwrap(), time_ms),
        ReplyOutcome::InvalidAck
    );
    assert_eq!(
        deliver_ack(&quorum, &frame, time_ms + 100),
        ReplyOutcome::InvalidAck
    );
    assert_eq!(deliver_ack(&quorum, &frame, time_ms), ReplyOutcome::Acked);
    assert_eq!(deliver_ack(&quorum, &frame, time_ms), ReplyOutcome::Ignored);
}

#[test]
fn several_blocks_share_one_frame_and_one_ack() {
    let mut harness = Harness::with_config(
        SensorConfig {
            min_blocks_per_frame: 12,
            ..create_config()
        },
        0,
    );
    harness.run_for(1_250_000);
    assert_eq!(
        (
            harness.taken.len(),
            harness.acked.len(),
            harness.frames.len()
        ),
        (125, 120, 1 + 10)
    );
    harness.assert_all_verified();
}

#[test]
fn frames_respect_the_size_limit() {
    let mut harness = Harness::with_config(
        SensorConfig {
            max_frame_bytes: 51,
            window_length: 5,
            ..create_config()
        },
        0,
    );
    harness.loss = 0.5;
    harness.run_for(1_000_000);
    harness.loss = 0.0;
    harness.assert_all_verified();
    assert!(harness.frames.iter().all(|frame| frame.len() <= 51));
}

#[test]
fn seven_thousand_readings_take_seconds() {
    let config = SensorConfig {
        window_length: 5,
        ..create_config()
    };
    let mut harness = Harness::with_config(config, 0);
    harness.is_sampling = false;
    harness.run_for(1_000);
    let start_ms = harness.wall_ms;
    while harness.acked.len() < 7_000 {
        while harness.sensor.can_take_reading(1) {
            harness
                .take_reading(&[get_value(harness.sensor.next_index())])
                .unwrap();
        }
        harness.run_for(harness.reply_delay_ms);
    }
    assert!(harness.wall_ms - start_ms < 6_000);
    harness.assert_all_verified();
}

fn create_values_strategy() -> impl Strategy<Value = Vec<Option<Decimal>>> {
    let mantissa = prop_oneof![-300i64..300, any::<i64>()];
    let value = (mantissa, 0u8..=38).prop_map(|(mantissa, scale)| Decimal::new(mantissa, scale));
    prop_oneof![
        prop::collection::vec(prop::option::of(value.clone()), 1..=16),
        prop::collection::vec(prop::option::of(value), 1)
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn every_layout_delivers_exact_values(
        (f, k) in prop::sample::select(vec![(1, 0), (2, 1), (3, 2), (4, 3), (6, 5)]),
        window_length in 1u8..=7,
        witness_length in 4u8..=16,
        first_index in prop::sample::select(vec![0, 250, 65_530, (1 << 24) - 5, (1 << 25) - 5]),
        readings in prop::collection::vec((create_values_strategy(), 0u64..20_000), 1..40),
    ) {
        let config = SensorConfig { quorum: Quorum { f, k }, window_length, witness_length, ..create_config() };
        let mut harness = Harness::with_config(config, first_index);
        (harness.is_sampling, harness.loss) = (false, 0.1);
        for (values, delay_ms) in &readings {
            while !harness.sensor.can_take_reading(values.len()) {
                harness.run_for(100);
            }
            harness.take_reading(values).unwrap();
            harness.run_for(*delay_ms);
        }
        harness.assert_all_verified();
        for ((values, _), block) in readings.iter().zip(harness.cell.blocks.values()) {
            prop_assert_eq!(&block.decode_payload().values().collect::<Vec<_>>(), values);
        }
    }

    #[test]
    fn corrupted_acks_save_nothing(byte_index in 0usize..24, mask in 1u8..) {
        let mut harness = Harness::new();
        harness.loss = 1.0;
        harness.run_for(0);
        let mut ack = harness.cell.handle_frame(harness.wall_ms, &harness.frames[0]).unwrap();
        ack[byte_index] ^= mask;
        prop_assert_ne!(harness.deliver_datagram(&ack), ReplyOutcome::Acked);
        ack[byte_index] ^= mask;
        prop_assert_eq!(harness.deliver_datagram(&ack), ReplyOutcome::Acked);
    }
}

#[test]
fn a_forged_ack_for_every_frame_causes_one_retransmission() {
    let mut harness = Harness::new();
    harness.is_sampling = false;
    harness.run_for(1_000);
    harness.frames.clear();
    harness.take_reading(&[get_value(0)]).unwrap();
    for _ in 0..20 {
        harness.run_for(1);
        let mut ack = [0; MAX_REPLY_BYTES];
        let frame = Frame::parse(harness.frames.last().unwrap()).unwrap();
        let length = encode_ack(&frame, harness.wall_ms, &[(0, [0; 8])], &mut ack);
        assert_eq!(
            harness.deliver_datagram(&ack[..length]),
            ReplyOutcome::InvalidAck
        );
    }
    harness.run_for(200);
    assert_eq!((harness.frames.len(), harness.acked.len()), (2, 1));
}

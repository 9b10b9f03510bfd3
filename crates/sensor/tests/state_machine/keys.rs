//! Key erasure, counter exhaustion and rekeying.

use pastnet_protocol::{
    KEY_PERIOD_MS, SlotSecret, get_clock_error_ms, get_time_period, seal_rekey,
};
use pastnet_sensor::{Error, ReplyOutcome, SensorConfig};

use super::harness::{Harness, REKEY_SECRET, START_MS, create_config, get_value};

/// All keys of all levels of slot 0's chains in the sensor's current state.
fn list_chain_keys(harness: &Harness) -> [Vec<[u8; 16]>; 2] {
    let keys = harness.sensor.get_slot_keys(0);
    [keys.index_chain, keys.time_chain].map(|chain| chain.as_chunks().0.to_vec())
}

fn is_in_flash(harness: &Harness, key: &[u8]) -> bool {
    harness.flash.windows(key.len()).any(|window| window == key)
}

#[test]
fn used_keys_leave_the_stored_state_even_while_samples_are_skipped() {
    let mut harness = Harness::new();
    harness.run_for(1_000);
    harness.loss = 1.0;
    for _ in 0..2_400 {
        let (index, [index_keys, time_keys]) =
            (harness.sensor.next_index(), list_chain_keys(&harness));
        assert!(is_in_flash(&harness, &index_keys[0]) && is_in_flash(&harness, &time_keys[0]));
        harness.run_for(KEY_PERIOD_MS);
        assert_eq!(
            is_in_flash(&harness, &index_keys[0]),
            harness.sensor.next_index() == index
        );
        assert!(!is_in_flash(&harness, &time_keys[0]));
    }
    assert!(harness.skipped_count > 100);
}

#[test]
fn an_idle_sensor_keeps_erasing_time_keys() {
    let mut harness = Harness::new();
    harness.is_sampling = false;
    harness.run_for(3_605_000);
    harness.restart(0);
    assert_eq!(
        Some(harness.sensor.get_slot_keys(3).time_period),
        get_time_period(harness.wall_ms)
    );
}

#[test]
fn erasing_ahead_halves_the_state_writes_and_closes_with_the_present_time() {
    let count_writes = |erases_keys_ahead| {
        let mut harness = Harness::with_config(
            SensorConfig {
                erases_keys_ahead,
                ..create_config()
            },
            0,
        );
        harness.run_for(1_008_000);
        let save_count = harness.sensor.save_count();
        harness.assert_all_verified();
        assert!(
            harness
                .cell
                .blocks
                .iter()
                .all(|(index, block)| block.timestamp_ms <= harness.cell.stored_at_ms[index])
        );
        save_count
    };
    assert!((195..205).contains(&count_writes(false)));
    assert!((100..105).contains(&count_writes(true)));
}

#[test]
fn an_exhausted_counter_closes_the_windows_and_stops() {
    let mut harness = Harness::with_config(create_config(), u32::MAX - 30);
    harness.run_for(1_000_000);
    assert!(harness.sensor.is_exhausted() && harness.sensor.is_drained());
    assert_eq!(harness.take_reading(&[get_value(0)]), Err(Error::Exhausted));
    assert_eq!(harness.list_verification_delays().len(), 17);
}

/// Replaces the holder of `slot` and returns the message for `key_epoch`.
fn replace_slot(harness: &mut Harness, slot: u8, key_epoch: u16, since_ms: u64) -> Vec<u8> {
    let secret = SlotSecret([100 + slot; 32]);
    let message = seal_rekey(
        &REKEY_SECRET,
        create_config().sensor,
        key_epoch,
        slot,
        &secret,
        since_ms,
    );
    harness.cell.secrets[usize::from(slot)] = secret;
    message.to_vec()
}

#[test]
fn every_slot_can_be_rekeyed_in_turn() {
    let mut harness = Harness::with_config(create_config(), 70_000);
    harness.run_for(65_000);
    for slot in 0..7 {
        let since_ms = harness.wall_ms;
        let message = replace_slot(&mut harness, slot, slot.into(), since_ms);
        harness.run_for(30_000);
        assert_eq!(harness.deliver_datagram(&message), ReplyOutcome::Rekeyed);
        assert_eq!(harness.deliver_datagram(&message), ReplyOutcome::Ignored);
        let index = harness.sensor.next_index();
        harness.run_for(100_000);
        harness.restart(0);
        assert!(
            harness
                .cell
                .list_vouch_times(slot, 70_000)
                .contains_key(&(index + 4))
        );
    }
    harness.shut_down();
    assert_eq!(harness.sensor.key_epoch(), 7);
    assert!(harness.acked.iter().eq(harness.taken.keys()));
}

#[test]
fn rekey_messages_apply_only_in_order_and_intact() {
    let mut harness = Harness::new();
    harness.run_for(5_000);
    let messages = [0, 1].map(|slot| replace_slot(&mut harness, slot, slot.into(), START_MS));
    assert_eq!(
        harness.deliver_datagram(&messages[1]),
        ReplyOutcome::Ignored
    );
    for byte_index in 0..messages[0].len() {
        let mut corrupted = messages[0].clone();
        corrupted[byte_index] ^= 1;
        assert_eq!(harness.deliver_datagram(&corrupted), ReplyOutcome::Ignored);
    }
    assert_eq!(
        messages.map(|message| harness.deliver_datagram(&message)),
        [ReplyOutcome::Rekeyed; 2]
    );
}

#[test]
fn time_that_retired_keys_proved_gets_no_witness_of_their_successors() {
    // In the second case a delay widens the genuine ack's bounds until they overlap the forged ones.
    for (offset_ms, reply_delay_ms) in [(20_000, 120), (5_500, 3_000)] {
        let mut harness = Harness::new();
        harness.is_sampling = false;
        harness.restart(60_000);
        // The mock cell stands in for the attacker, and states a time that is `offset_ms` behind.
        harness.cell.clock_lag_ms = offset_ms;
        harness.run_for(30_000);
        (harness.cell.clock_lag_ms, harness.reply_delay_ms) = (0, reply_delay_ms);
        for slot in 0..3 {
            let message = replace_slot(&mut harness, slot, slot.into(), START_MS);
            assert_eq!(harness.deliver_datagram(&message), ReplyOutcome::Rekeyed);
        }
        let mut true_times_ms = Vec::new();
        for index in 0..40 {
            harness.loss = f64::from(index < 10);
            harness.take_reading(&[get_value(index)]).unwrap();
            true_times_ms.push(harness.wall_ms);
            harness.run_for(10_000);
        }
        harness.shut_down();
        for slot in 0..3 {
            let vouch_times = harness.cell.list_vouch_times(slot, 0);
            assert!(vouch_times.contains_key(&30));
            for (index, true_ms) in (0..).zip(&true_times_ms) {
                let error_ms = harness.taken[&index].timestamp_ms.abs_diff(*true_ms);
                let bound_ms = get_clock_error_ms(&harness.cell.blocks[&index].payload).unwrap();
                assert!(
                    error_ms <= bound_ms || !vouch_times.contains_key(&index),
                    "slot {slot} vouches for index {index}, whose error is {error_ms} ms"
                );
            }
        }
    }
}

#[test]
fn time_proof_without_an_honest_share_gives_tags_to_fewer_than_f_honest_slots() {
    // Slots 4 and 5 are captured. Slot 3 has its retired key until the fourth message.
    const HONEST_SLOTS: [u8; 5] = [0, 1, 2, 3, 6];
    for message_count in [3, 4] {
        let mut harness = Harness::new();
        harness.is_sampling = false;
        harness.restart(60_000);
        (harness.cell.clock_lag_ms, harness.cell.dead_slots) = (20_000, 1 << 6);
        harness.run_for(30_000);
        for slot in 0..message_count {
            let message = replace_slot(&mut harness, slot, slot.into(), START_MS);
            assert_eq!(harness.deliver_datagram(&message), ReplyOutcome::Rekeyed);
            harness.cell.dead_slots |= 1 << slot;
            harness.run_for(120_000 * u64::from(slot >= 2));
        }
        for index in 0..20 {
            harness.take_reading(&[get_value(index)]).unwrap();
            harness.run_for(10_000);
        }
        (harness.cell.clock_lag_ms, harness.cell.dead_slots) = (0, 0);
        harness.shut_down();
        let vouches = |slot: &u8| harness.cell.list_vouch_times(*slot, 0).contains_key(&10);
        let is_current = |slot: &u8| *slot != 3 || message_count == 4;
        let honest_slots = HONEST_SLOTS.into_iter().filter(is_current);
        assert_eq!(honest_slots.filter(vouches).count(), 2);
    }
}

#[test]
fn a_restarted_sensor_without_a_quorum_of_keys_is_rekeyed() {
    let mut harness = Harness::new();
    harness.is_sampling = false;
    harness.restart(86_400_000);
    let since_ms = harness.wall_ms;
    let messages = [0, 1, 2, 3].map(|slot| replace_slot(&mut harness, slot, slot.into(), since_ms));
    harness.run_for(60_000);
    assert_eq!(harness.sensor.get_wall_ms(0), None);
    assert_eq!(
        messages.map(|message| harness.deliver_datagram(&message)),
        [ReplyOutcome::Rekeyed; 4]
    );
    harness.is_sampling = true;
    harness.run_for(60_000);
    harness.assert_all_verified();
}

#[test]
fn sensor_that_missed_five_replacements_gives_each_successor_a_witness_before_its_first_sample() {
    for (earlier_ms, replacement_count) in [(0, 5), (25_000, 5), (35_000, 7), (45_000, 7)] {
        let mut harness = Harness::new();
        harness.run_for(earlier_ms);
        harness.restart(86_400_000);
        let (since_ms, first_index) = (harness.wall_ms, harness.sensor.next_index());
        for slot in 0..replacement_count {
            let message = replace_slot(&mut harness, slot, slot.into(), since_ms);
            assert_eq!(harness.deliver_datagram(&message), ReplyOutcome::Rekeyed);
        }
        if first_index == 0 {
            // The sensor then knows only its key epoch, like one that is issued after the replacements.
            harness.run_for(0);
            harness.restart(0);
        }
        harness.run_for(120_000);
        let (index, reading) = harness.taken.range(first_index..).next().unwrap();
        assert!(reading.timestamp_ms < since_ms + 20_000);
        for slot in 0..replacement_count {
            let vouch_times_ms = harness.cell.list_vouch_times(slot, 0);
            let proof_ms = vouch_times_ms.values().min().unwrap();
            assert!(proof_ms + 3_000 <= reading.timestamp_ms, "slot {slot}");
            assert!(vouch_times_ms.contains_key(index), "slot {slot}");
        }
    }
}

/// Runs `harness` for two minutes. As in a working cell, each frame gets the one of `messages` for its
/// key epoch, and a successor gives no share before that. `jam_ms` without a radio follow the first ack.
fn run_with_rekey_per_frame(harness: &mut Harness, messages: &[Vec<u8>], jam_ms: u64) {
    let (end_ms, mut jam_end_ms) = (harness.wall_ms + 120_000, None);
    while harness.wall_ms < end_ms {
        let (frame_count, key_epoch) = (harness.frames.len(), harness.sensor.key_epoch());
        harness.cell.dead_slots = (1 << messages.len()) - (1 << key_epoch);
        harness.run_for(10);
        if harness.frames.len() > frame_count
            && harness.loss == 0.0
            && let Some(message) = messages.get(usize::from(key_epoch))
        {
            assert_eq!(harness.deliver_datagram(message), ReplyOutcome::Rekeyed);
        }
        // The jam starts while the first ack is in flight.
        let is_acked = harness.frames.len() > frame_count && !harness.reply_lengths.is_empty();
        if is_acked && jam_end_ms.is_none() {
            jam_end_ms = Some(harness.wall_ms + jam_ms);
        }
        harness.loss = f64::from(jam_end_ms.is_some_and(|end_ms| harness.wall_ms < end_ms));
    }
}

#[test]
fn first_sample_after_one_rekey_message_per_frame_has_a_quorum_of_usable_witnesses() {
    for replacement_count in 1..=7 {
        for (earlier_ms, jam_ms) in [(0, 0), (25_000, 0), (45_000, 0), (35_000, 12_000)] {
            let mut harness = Harness::new();
            harness.run_for(earlier_ms);
            harness.restart(86_400_000);
            harness.reply_lengths.clear();
            let (since_ms, first_index) = (harness.wall_ms, harness.sensor.next_index());
            let messages = Vec::from_iter(
                (0..replacement_count)
                    .map(|slot| replace_slot(&mut harness, slot, slot.into(), since_ms)),
            );
            run_with_rekey_per_frame(&mut harness, &messages, jam_ms);
            let (index, reading) = harness.taken.range(first_index..).next().unwrap();
            // For each slot with a valid witness, whether it vouches without other slots' testimony.
            let witnesses = Vec::from_iter((0..7).filter_map(|slot| {
                let vouch_times_ms = harness.cell.list_vouch_times(slot, 0);
                let proof_ms = vouch_times_ms.values().min()?;
                (vouch_times_ms.contains_key(index)).then_some(
                    slot >= replacement_count || proof_ms + 3_000 <= reading.timestamp_ms,
                )
            }));
            let independent_count = witnesses.iter().filter(|it| **it).count();
            assert!(
                witnesses.len() >= 5 && independent_count >= 3,
                "{replacement_count} replacements after {earlier_ms} ms, jam of {jam_ms} ms: {witnesses:?}"
            );
        }
    }
}

#[test]
fn spare_sensor_takes_no_reading_before_its_key_proof_despite_a_full_buffer_a_jam_or_a_restart() {
    for (outage_ms, jam_ms, has_restart) in [
        (80 * 3_600_000, 0, false),
        (0, 3_600_000, false),
        (0, 0, true),
        (0, 0, false),
    ] {
        let mut harness = Harness::new();
        harness.run_for(60_000);
        harness.loss = 1.0;
        harness.run_for(outage_ms);
        harness.restart(86_400_000);
        (harness.loss, harness.is_sampling) = (0.0, false);
        let (since_ms, first_index) = (harness.wall_ms, harness.sensor.next_index());
        for slot in 0..7 {
            let message = replace_slot(&mut harness, slot, slot.into(), since_ms);
            assert_eq!(harness.deliver_datagram(&message), ReplyOutcome::Rekeyed);
        }
        // The ack of the challenge is then in flight.
        harness.run_for(10);
        harness.loss = 1.0;
        harness.run_for(1_000);
        if has_restart {
            harness.restart(0);
        }
        for second in 0..jam_ms / 1000 + 90 {
            harness.loss = f64::from(second * 1000 < jam_ms);
            harness.take_reading(&[get_value(0)]).ok();
            harness.run_for(1_000);
        }
        harness.shut_down();
        assert!(harness.taken.range(first_index..).count() > 30);
        for slot in 0..7 {
            let vouch_times_ms = harness.cell.list_vouch_times(slot, 0);
            let proof_ms = vouch_times_ms.values().min().unwrap();
            for (index, reading) in harness.taken.range(first_index..) {
                assert!(
                    proof_ms + 3_000 <= reading.timestamp_ms && vouch_times_ms.contains_key(index)
                );
            }
        }
    }
}

#[test]
#[should_panic(expected = "the samples of the jam are skipped")]
fn spare_sensor_with_seven_new_keys_samples_in_a_jam_that_precedes_its_key_proof() {
    let mut harness = Harness::new();
    harness.restart(86_400_000);
    let since_ms = harness.wall_ms;
    for slot in 0..7 {
        let message = replace_slot(&mut harness, slot, slot.into(), since_ms);
        assert_eq!(harness.deliver_datagram(&message), ReplyOutcome::Rekeyed);
    }
    // The ack of the challenge is then in flight.
    harness.run_for(10);
    harness.loss = 1.0;
    harness.run_for(3_600_000);
    assert!(
        harness.taken.len() > 300,
        "the samples of the jam are skipped"
    );
}

//! A sensor that encrypts its values.

use pastnet_protocol::{
    Decimal, Frame, SlotSecret, ValueKey, seal_rekey, seal_value_rekey, split_datagram,
};
use pastnet_sensor::{ReplyOutcome, SensorConfig};

use super::harness::{Harness, REKEY_SECRET, create_config};

const HOUR_MS: u64 = 3_600_000;
/// The payload of each sample ends with these bytes.
const VALUE_BYTES: [u8; 4] = [0xbe, 0xba, 0xfe, 0x4a];

fn create_harness(config: SensorConfig, is_encrypting: bool) -> Harness {
    let mut harness = Harness::with_config(config, 0);
    let read_values = |_| {
        vec![Some(Decimal::new(
            i64::from(u32::from_le_bytes(VALUE_BYTES)) / 2,
            2,
        ))]
    };
    harness.read_values = Some(read_values);
    if is_encrypting {
        harness.cell.value_keys.push(ValueKey([1; 16]));
        (harness.sensor.enable_encryption(&ValueKey([1; 16]))).unwrap();
    }
    harness
}

fn count_frames_with_value(harness: &Harness) -> usize {
    let has_value = |frame: &&Vec<u8>| frame.windows(4).any(|window| window == VALUE_BYTES);
    harness.frames.iter().filter(has_value).count()
}

#[test]
fn no_frame_shows_a_value_in_service_an_outage_or_a_jam_and_every_reading_is_proved() {
    for (max_frame_bytes, is_encrypting) in [(1200, false), (1200, true), (51, true)] {
        let config = SensorConfig {
            max_frame_bytes,
            ..create_config()
        };
        let mut harness = create_harness(config, is_encrypting);
        harness.loss = 0.05;
        harness.run_for(HOUR_MS);
        harness.restart(60_000);
        harness.run_for(600_000);
        (harness.loss, harness.cell.is_spooling) = (0.0, true);
        harness.run_for(8 * HOUR_MS);
        assert_eq!(harness.skipped_count, 0, "the receipts must count");
        harness.cell.is_spooling = false;
        harness.run_for(600_000);
        harness.loss = 1.0;
        harness.run_for(HOUR_MS);
        harness.loss = 0.0;
        harness.run_for(600_000);
        harness.shut_down();
        assert_eq!(
            harness.list_verification_delays().len(),
            harness.taken.len()
        );
        assert!(!harness.cell.runs.is_empty());
        assert_eq!(count_frames_with_value(&harness) == 0, is_encrypting);
    }
}

#[test]
fn encryption_adds_no_byte_to_a_frame_with_one_block() {
    let [plain_lengths, encrypted_lengths] = [false, true].map(|is_encrypting| {
        let mut harness = create_harness(create_config(), is_encrypting);
        harness.run_for(HOUR_MS);
        let frames = (harness.frames.iter()).filter(|it| !Frame::parse(it).unwrap().is_empty());
        Vec::from_iter(frames.map(Vec::len))
    });
    assert!(plain_lengths.len() >= 359);
    assert_eq!(encrypted_lengths, plain_lengths);
}

#[test]
fn rekey_message_in_fragments_replaces_the_value_key_and_the_short_message_is_ignored() {
    let config = SensorConfig {
        max_frame_bytes: 51,
        ..create_config()
    };
    let mut harness = create_harness(config, true);
    harness.run_for(300_000);
    let (sensor, since_ms) = (config.sensor, harness.wall_ms - 20_000);
    let (secret, key) = (SlotSecret([100; 32]), ValueKey([2; 16]));
    let short_message = seal_rekey(&REKEY_SECRET, sensor, 0, 2, &secret, since_ms);
    assert_eq!(
        harness.deliver_datagram(&short_message),
        ReplyOutcome::Ignored
    );
    let message = seal_value_rekey(&REKEY_SECRET, sensor, 0, (2, &secret, since_ms), &key);
    split_datagram(sensor, &message, 51, |packet| {
        harness.deliver_datagram(packet);
    });
    harness.cell.secrets[2] = secret;
    harness.cell.value_keys.push(key);
    harness.run_for(60_000);
    harness.restart(1_000);
    assert_eq!(harness.sensor.get_value_key().unwrap().0, [2; 16]);
    assert!(!harness.flash.windows(16).any(|window| window == [1; 16]));
    harness.run_for(300_000);
    harness.shut_down();
    assert!(harness.acked.iter().eq(harness.taken.keys()));
    assert_eq!(count_frames_with_value(&harness), 0);
}

#[test]
fn state_loads_in_released_firmware_only_without_the_value_key() {
    let mut harness = create_harness(create_config(), true);
    harness.is_sampling = false;
    harness.run_for(0);
    assert!(pastnet_sensor_0_5::Sensor::load_state(&harness.flash).is_err());
    harness.sensor.disable_encryption();
    harness.run_for(0);
    assert!(pastnet_sensor_0_5::Sensor::load_state(&harness.flash).is_ok());
}

/// Returns a harness that has recovered from a jam of five minutes, which began after `service_ms`.
fn recover_from_jam(service_ms: u64, (loss, power_loss): (f64, f64)) -> Harness {
    let mut harness = create_harness(create_config(), true);
    harness.run_for(service_ms);
    harness.loss = 1.0;
    harness.run_for(300_000);
    harness.frames.clear();
    (harness.loss, harness.power_loss) = (loss, power_loss);
    harness.run_for(300_000);
    (harness.loss, harness.power_loss) = (0.0, 0.0);
    harness.assert_all_verified();
    harness
}

#[test]
fn backlog_of_a_short_jam_leaves_in_runs_instead_of_blocks() {
    for service_ms in (600_000..870_000).step_by(30_000) {
        let harness = recover_from_jam(service_ms, (0.0, 0.0));
        // The 30 blocks alone have 560 bytes of witnesses.
        let max_bytes = harness.frames.iter().map(Vec::len).max().unwrap();
        let unsent_count = harness.cell.readings.len() - harness.cell.blocks.len();
        assert!(
            max_bytes < 256 && unsent_count >= 18,
            "{service_ms} ms: {max_bytes} bytes, {unsent_count} unsent blocks"
        );
    }
}

#[test]
fn backlog_in_runs_is_proved_despite_radio_loss_and_power_loss() {
    for service_ms in (600_000..870_000).step_by(10_000) {
        let harness = recover_from_jam(service_ms, (0.3, 0.0));
        assert!(!harness.cell.runs.is_empty());
        recover_from_jam(service_ms, (0.1, 0.02));
    }
}

//! Restarts from the stored state. The harness rejects any reused index or request.

use pastnet_sensor::{Error, Sensor, SensorConfig};
use proptest::prelude::*;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::harness::{Harness, create_config};

#[test]
fn power_loss_at_any_step_loses_no_persisted_reading() {
    for seed in 0..200 {
        let config = SensorConfig {
            erases_keys_ahead: seed % 2 == 0,
            blocks_per_ack: [1, 1, 4, 4, 27][seed as usize % 5],
            ..create_config()
        };
        let mut harness = Harness::with_config(config, 0);
        harness.rng = SmallRng::seed_from_u64(seed);
        (harness.power_loss, harness.loss) = (0.04, [0.0, 0.2, 0.6][seed as usize % 3]);
        harness.run_for(3_600_000);
        (harness.power_loss, harness.loss) = (0.0, 0.0);
        harness.assert_all_verified();
    }
}

#[test]
fn corrupt_and_truncated_states_are_rejected() {
    let mut harness = Harness::new();
    harness.loss = 1.0;
    harness.run_for(200_000);
    for byte_index in 0..harness.flash.len() {
        let mut corrupted = harness.flash.clone();
        corrupted[byte_index] ^= 0x10;
        assert_eq!(
            Sensor::load_state(&corrupted).err(),
            Some(Error::CorruptState)
        );
        assert_eq!(
            Sensor::load_state(&harness.flash[..byte_index]).err(),
            Some(Error::CorruptState)
        );
    }
}

proptest! {
    #[test]
    fn a_malformed_state_with_a_valid_checksum_does_not_panic(
        changes in prop::collection::vec((prop_oneof![0usize..60, 1_100usize..1_300], any::<u8>()), 1..4),
    ) {
        let mut bytes = include_bytes!("state-v1.bin").to_vec();
        bytes.truncate(bytes.len() - 4);
        changes.into_iter().for_each(|(byte_index, byte)| bytes[byte_index] = byte);
        bytes.extend(crc::Crc::<u32>::new(&crc::CRC_32_ISCSI).checksum(&bytes).to_le_bytes());
        if let Ok(mut sensor) = Sensor::load_state(&bytes) {
            sensor.handle_timeout(0);
            sensor.skip_persist();
            prop_assert!(sensor.poll_transmit(0, &mut [0; 1200]).is_some());
        }
    }
}

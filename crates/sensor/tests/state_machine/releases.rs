//! The states of released firmware, which stays in the field.

use pastnet_protocol::MAX_FRAME_BYTES;
use pastnet_sensor::{MAX_STATE_BYTES, SensorConfig};

use super::harness::{Harness, START_MS, create_config, get_value};

#[test]
fn states_of_earlier_versions_still_load() {
    let config = SensorConfig {
        window_length: 5,
        ..create_config()
    };
    for state in [
        &include_bytes!("state-v1.bin")[..],
        include_bytes!("state-v2.bin"),
    ] {
        let mut harness = Harness::with_config(config, 0);
        harness.flash = state.to_vec();
        harness.restart(300_000);
        assert_eq!(*harness.sensor.config(), config);
        harness.shut_down();
        assert!(harness.acked.iter().copied().eq(0..20));
        assert!((0..7).all(|slot| harness.cell.list_vouch_times(slot, 0).len() >= 20));
    }
}

#[test]
fn a_full_buffer_of_release_0_5_outlasts_forged_receipts_after_an_upgrade() {
    let mut harness = Harness::new();
    let mut released = pastnet_sensor_0_5::Sensor::load_state(&harness.flash).unwrap();
    released.set_clock(0, START_MS, 2_000);
    for now in (0..86_400_000).step_by(10_000) {
        released.take_sample(now, &[get_value(0)]).ok();
        released.skip_persist();
        while (released.poll_transmit(now, &mut [0; MAX_FRAME_BYTES])).is_some() {}
    }
    let (block_count, mut state) = (released.next_index(), [0; MAX_STATE_BYTES]);
    let length = released.save_state(&mut state);
    assert!(length > 3_700 && (0..block_count).any(|index| released.is_deferred(index)));
    harness.flash = state[..length].to_vec();
    harness.restart(86_400_000);
    harness.cell.forge_reply = Some(pastnet_protocol::encode_custody_receipt);
    harness.run_for(3_600_000);
    harness.cell.forge_reply = None;
    harness.run_for(120_000);
    harness.shut_down();
    for slot in 0..7 {
        let vouch_times = harness.cell.list_vouch_times(slot, 0);
        assert!((0..block_count).all(|index| vouch_times.contains_key(&index)));
    }
}

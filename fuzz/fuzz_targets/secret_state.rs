//! The stored states of a sensor and of a station's signer, given valid checksums.

#![no_main]

use libfuzzer_sys::fuzz_target;
use pastnet_evidence::Signer;
use pastnet_protocol::MAX_FRAME_BYTES;
use pastnet_sensor::{MAX_STATE_BYTES, Sensor};
use sha2::{Digest, Sha256};

const SENSOR_CHECKSUM: crc::Crc<u32> = crc::Crc::<u32>::new(&crc::CRC_32_ISCSI);

fn run_sensor(mut sensor: Sensor) {
    for now in [0, 20_000] {
        sensor.set_clock(now, 1_800_000_000_000 + now, 1000);
        let _ = sensor.take_reading(now, &[None]);
        sensor.handle_timeout(now);
        let mut state = [0; MAX_STATE_BYTES];
        let length = sensor.save_state(&mut state);
        assert!(Sensor::load_state(&state[..length]).is_ok());
        sensor.poll_transmit(now, &mut [0; MAX_FRAME_BYTES]);
    }
}

// Each format ends in its checksum, which is replaced.
fuzz_target!(|data: &[u8]| {
    if let Some((content, _)) = data.split_last_chunk::<4>() {
        let checksum = SENSOR_CHECKSUM.checksum(content).to_le_bytes();
        if let Ok(sensor) = Sensor::load_state(&[content, &checksum].concat()) {
            run_sensor(sensor);
        }
    }
    if let Some((content @ [_, fields @ ..], _)) = data.split_last_chunk::<32>()
        && let Ok(mut signer) = Signer::from_bytes(&[content, &Sha256::digest(fields)].concat())
    {
        let _ = signer.evolve_to(signer.period().saturating_add(1));
        signer.sign(&[0; 32]);
    }
});

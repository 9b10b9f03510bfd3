//! Times the candidate primitives on a notary's work for one reading, and the product's hot paths.
//! See `journal/hash-primitive.md`. Run with `cargo run --release`.

use std::hint::black_box;

use aes::Aes128;
use aes::cipher::{BlockEncrypt, KeyInit};
use cmac::{Cmac, Mac};
use hmac::Hmac;
use pastnet_protocol::*;
use pastnet_sensor::{CellSecrets, Sensor, SensorConfig};
use rustix::time::{ClockId, clock_gettime};
use sha2::{Digest, Sha256};

const ROUND_COUNT: usize = 9;
const READING_COUNT: usize = 48_000;
const START_MS: u64 = 1_800_000_000_000;
const SECRET: SlotSecret = SlotSecret([1; 32]);
const PAYLOAD: &[u8] = &[0x52, 0xa4, 0x09];

/// Processes [`READING_COUNT`] items per call.
type Case = (String, Box<dyn FnMut()>);

fn get_thread_cpu_ns() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

fn cut_key(bytes: &[u8]) -> Key {
    bytes[..16].try_into().unwrap()
}

/// Two chain steps and one tag per reading, with a fresh key each time.
fn create_primitive_case(
    name: &str,
    step: impl Fn(&Key) -> Key + 'static,
    compute_tag: impl Fn(&[u8; 54]) -> Key + 'static,
) -> Case {
    let run = move || {
        // The two keys and 22 bytes of reading.
        let mut message = [1; 54];
        message[16] = 2;
        for _ in 0..READING_COUNT {
            let keys = [step(&cut_key(&message)), step(&cut_key(&message[16..]))];
            message[..32].copy_from_slice(keys.as_flattened());
            black_box(compute_tag(black_box(&message)));
        }
    };
    (format!("steps and tag: {name}"), Box::new(run))
}

fn compute_mac<M: Mac + KeyInit>(key: &[u8], message: &[u8]) -> Key {
    let mac = <M as KeyInit>::new_from_slice(key).unwrap();
    cut_key(&mac.chain_update(message).finalize().into_bytes())
}

fn list_primitive_cases() -> Vec<Case> {
    let hash_blake3 = |message: &[u8]| cut_key(blake3::keyed_hash(&[0; 32], message).as_bytes());
    let encrypt_zero = |key: &Key| {
        let mut block = [0; 16].into();
        Aes128::new(key.into()).encrypt_block(&mut block);
        block.into()
    };
    vec![
        create_primitive_case(
            "BLAKE3 keyed_hash",
            move |key| hash_blake3(key),
            move |message| hash_blake3(message),
        ),
        create_primitive_case(
            "SHA-256, secret prefix",
            |key| cut_key(&Sha256::digest(key)),
            |message| cut_key(&Sha256::digest(message)),
        ),
        create_primitive_case(
            "SHA-256 and HMAC",
            |key| cut_key(&Sha256::digest(key)),
            |message| compute_mac::<Hmac<Sha256>>(&message[..32], &message[32..]),
        ),
        create_primitive_case("AES-128 and CMAC", encrypt_zero, |message| {
            compute_mac::<Cmac<Aes128>>(&message[..16], &message[16..])
        }),
    ]
}

/// The product's tags for `job_count` sensors with `length` readings each.
fn create_tag_case(job_count: usize, length: usize, interval_ms: u64, is_batched: bool) -> Case {
    let create_cursor = |sensor| {
        WitnessCursor::new(SECRET.derive_slot_keys(SensorId(sensor), (START_MS / 10_000) as u32))
    };
    let mut cursors: Vec<_> = (0..job_count as u32).map(create_cursor).collect();
    let mut tags = vec![0; job_count * length];
    let mut indices = 0u32..;
    let run = move || {
        for _ in 0..READING_COUNT / (job_count * length) {
            let create_reading = |index| ReadingRef {
                index,
                timestamp_ms: START_MS + interval_ms * u64::from(index),
                payload: PAYLOAD,
            };
            let readings: Vec<_> = indices.by_ref().take(length).map(create_reading).collect();
            let jobs =
                (cursors.iter_mut().zip(tags.chunks_mut(length))).map(|(cursor, tags)| TagJob {
                    cursor,
                    sensor: SensorId(0),
                    readings: &readings,
                    tags,
                });
            if is_batched {
                compute_tags(0, &mut jobs.collect::<Vec<_>>()).unwrap();
            } else {
                for job in jobs {
                    for (reading, tag) in job.readings.iter().zip(job.tags) {
                        *tag = job.cursor.compute_tag(0, job.sensor, reading).unwrap();
                    }
                }
            }
            black_box(&tags);
        }
    };
    let function = if is_batched {
        "compute_tags"
    } else {
        "compute_tag"
    };
    (
        format!("{function}: {job_count} x {length} readings, {interval_ms} ms apart"),
        Box::new(run),
    )
}

/// Parses and decodes compact frames and computes their digests and shares.
fn create_frame_case(is_batched: bool) -> Case {
    let layout = WindowLayout {
        slot_count: 7,
        window_length: 5,
        witness_length: 8,
    };
    let link_key = SECRET.derive_link_key(SensorId(0));
    let mut output = [0; MAX_FRAME_BYTES];
    let mut writer = FrameWriter::new(&mut output, FrameHeader::default());
    let reading = ReadingRef {
        index: 0,
        timestamp_ms: START_MS,
        payload: PAYLOAD,
    };
    assert!(writer.push(BlockRef {
        reading,
        witnesses: &[0; 16]
    }));
    let length = writer.finish(&link_key).length;
    let run = move || {
        for _ in 0..READING_COUNT / 64 {
            let frames: [_; 64] =
                std::array::from_fn(|_| Frame::parse(black_box(&output[..length])).unwrap());
            frames.iter().for_each(|frame| {
                frame
                    .decode_blocks(&layout, |block| _ = black_box(block))
                    .unwrap()
            });
            if is_batched {
                let (mut digests, mut shares) =
                    ([FrameDigest::default(); 64], [Share::default(); 64]);
                compute_digests(&frames, &mut digests);
                compute_shares(
                    &digests.map(|digest| (&link_key, digest)),
                    START_MS,
                    &mut shares,
                );
                black_box(shares);
            } else {
                black_box(frames.map(|frame| compute_share(&link_key, &frame.digest(), START_MS)));
            }
        }
    };
    (
        format!(
            "decode, digest and share, {}",
            if is_batched { "batched" } else { "single" }
        ),
        Box::new(run),
    )
}

/// A sensor takes readings, encodes frames of `block_count` blocks and checks their acks. The time
/// includes producing the acks.
fn create_sensor_case(block_count: usize) -> Case {
    let slot_secrets: Vec<_> = (0..7).map(|slot| SlotSecret([slot; 32])).collect();
    let link_keys: Vec<_> = slot_secrets
        .iter()
        .map(|secret| secret.derive_link_key(SensorId(0)))
        .collect();
    let secrets = CellSecrets {
        slot_secrets: &slot_secrets,
        rekey_secret: &RekeySecret([9; 32]),
        key_epoch: 0,
    };
    let config = SensorConfig::new(SensorId(0), Quorum::default(), 10_000);
    let mut sensor = Sensor::provision(config, &secrets, 0, START_MS).unwrap();
    sensor.set_clock(0, START_MS, 2_000);
    let (mut output, mut ack) = ([0; MAX_FRAME_BYTES], [0; MAX_REPLY_BYTES]);
    let run = move || {
        for _ in 0..READING_COUNT / block_count {
            (0..block_count).for_each(|_| {
                _ = sensor
                    .take_reading(0, &[Some(Decimal::new(1234, 2))])
                    .unwrap()
            });
            sensor.skip_persist();
            let length = sensor.poll_transmit(0, &mut output).unwrap().length;
            let frame = Frame::parse(&output[..length]).unwrap();
            let digest = frame.digest();
            let shares = [0, 1, 2, 3, 4].map(|slot| {
                (
                    slot,
                    compute_share(&link_keys[usize::from(slot)], &digest, START_MS),
                )
            });
            let length = encode_ack(&frame, START_MS, &shares, &mut ack);
            sensor.handle_datagram(0, &ack[..length], |_| {});
            assert_eq!(sensor.buffered_block_count(), 0);
        }
    };
    (
        format!("sensor and mock ack: {block_count} per frame"),
        Box::new(run),
    )
}

fn main() {
    let mut cases = list_primitive_cases();
    for (job_count, length, interval_ms) in
        [(1, 5, 10_000), (300, 5, 10_000), (1, 50, 1), (10, 50, 1)]
    {
        cases.extend(
            [false, true]
                .map(|is_batched| create_tag_case(job_count, length, interval_ms, is_batched)),
        );
    }
    cases.extend([false, true].map(create_frame_case));
    cases.extend([1, 60].map(create_sensor_case));

    let mut timings = vec![Vec::new(); cases.len()];
    for _ in 0..ROUND_COUNT {
        for ((_, run), timings) in cases.iter_mut().zip(&mut timings) {
            let start_ns = get_thread_cpu_ns();
            run();
            timings.push((get_thread_cpu_ns() - start_ns) / READING_COUNT as f64);
        }
    }
    println!("| Case | CPU ns per reading, median | Range |\n|---|---|---|");
    for ((name, _), timings) in cases.iter().zip(&mut timings) {
        timings.sort_by(f64::total_cmp);
        let [minimum, median, maximum] =
            [0, ROUND_COUNT / 2, ROUND_COUNT - 1].map(|rank| timings[rank]);
        println!("| {name} | {median:.0} | {minimum:.0} to {maximum:.0} |");
    }
}

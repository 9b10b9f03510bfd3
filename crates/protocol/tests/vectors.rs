//! Checks the test vectors of `docs/radio-protocol.md`, and the key schedule against a direct
//! transcription of that page.

use pastnet_protocol::*;

const DOCUMENT: &str = include_str!("../../../docs/radio-protocol.md");
const SENSOR: SensorId = SensorId::new(CellId(42), 917);
const LAYOUT: WindowLayout = WindowLayout {
    slot_count: 7,
    window_length: 5,
    witness_length: 8,
};
const FIRST_TIMESTAMP_MS: u64 = 1_800_000_000_000 + SENSOR.get_phase_ms() % 10_000;

fn get_secret(slot: u8) -> SlotSecret {
    SlotSecret([slot; 32])
}

fn encode_payload(skipped_count: u32, values: &[Option<&str>]) -> Vec<u8> {
    let values: Vec<_> = values
        .iter()
        .map(|value| value.map(|text| text.parse().unwrap()))
        .collect();
    Payload::encode(ClockError::from_ms(4_000), skipped_count, &values)
        .unwrap()
        .to_vec()
}

fn get_reading(index: u32, payload: &[u8]) -> ReadingRef<'_> {
    ReadingRef {
        index,
        timestamp_ms: FIRST_TIMESTAMP_MS + 10_000 * u64::from(index),
        payload,
    }
}

fn compute_tag(slot: u8, reading: &ReadingRef<'_>) -> u128 {
    get_secret(slot)
        .derive_cursor(SENSOR)
        .compute_tag(slot, SENSOR, reading)
        .unwrap()
}

fn encode_frame(header: FrameHeader, indices: std::ops::Range<u32>, payload: &[u8]) -> Vec<u8> {
    let mut output = [0; MAX_FRAME_BYTES];
    let mut writer = FrameWriter::new(&mut output, header);
    for index in indices {
        let compute_witness = |slot| {
            let (first, last) = LAYOUT.get_window(slot, index).unwrap();
            let xor = (first..=last).fold(0, |xor, index| {
                xor ^ compute_tag(slot, &get_reading(index, payload))
            });
            (xor as u64).to_le_bytes()
        };
        let witnesses: Vec<u8> = LAYOUT
            .get_due_slots(index)
            .flat_map(compute_witness)
            .collect();
        assert!(writer.push(BlockRef {
            reading: get_reading(index, payload),
            witnesses: &witnesses
        }));
    }
    let length = writer
        .finish(&get_secret(header.origin).derive_link_key(SENSOR))
        .length;
    output[..length].to_vec()
}

fn encode_reply(frame: &[u8], is_ack: bool) -> Vec<u8> {
    let (frame, stated_ms) = (Frame::parse(frame).unwrap(), 1_800_000_020_000);
    let create_share = |slot| {
        (
            slot,
            compute_share(
                &get_secret(slot).derive_link_key(SENSOR),
                &frame.digest(),
                stated_ms,
            ),
        )
    };
    let mut output = [0; MAX_REPLY_BYTES];
    let length = match is_ack {
        true => encode_ack(
            &frame,
            stated_ms,
            &[0, 1, 2, 3, 6].map(create_share),
            &mut output,
        ),
        false => encode_custody_receipt(&frame, &mut output),
    };
    output[..length].to_vec()
}

#[test]
fn documented_vectors_match_the_implementation() {
    let payload = encode_payload(0, &[Some("12.34")]);
    let header = FrameHeader {
        sensor: SENSOR,
        origin: 3,
        ..FrameHeader::default()
    };
    let compact_frame = encode_frame(header, 1..2, &payload);
    let general_header = FrameHeader {
        attempt: 5,
        requests_individual_shares: true,
        ..header
    };
    let general_frame = encode_frame(general_header, 0..2, &payload);
    let keys = get_secret(0).derive_slot_keys(SENSOR, 180_000_000);
    let rekey_message = seal_rekey(
        &RekeySecret([0xaa; 32]),
        SENSOR,
        0,
        2,
        &get_secret(100),
        1_800_000_000_000,
    );
    let mut negative_ack = [0; MAX_REPLY_BYTES];
    let negative_ack_length =
        encode_negative_ack(&Frame::parse(&compact_frame).unwrap(), &mut negative_ack);
    let vectors: [(&str, &[u8]); _] = [
        ("link_key", &keys.link_key),
        ("index_key", &keys.index_chain[..16]),
        ("time_key", &keys.time_chain[..16]),
        ("payload", &payload),
        ("general_payload", &encode_payload(3, &[Some("-0.5"), None])),
        ("closing_payload", &encode_payload(0, &[])),
        (
            "tag",
            &compute_tag(0, &get_reading(0, &payload)).to_le_bytes(),
        ),
        ("compact_frame", &compact_frame),
        (
            "retransmission",
            &encode_frame(
                FrameHeader {
                    attempt: 4,
                    ..header
                },
                1..2,
                &payload,
            ),
        ),
        ("general_frame", &general_frame),
        (
            "empty_frame",
            &encode_frame(
                FrameHeader {
                    attempt: 1,
                    ..header
                },
                0..0,
                &payload,
            ),
        ),
        ("combined_ack", &encode_reply(&compact_frame, true)),
        ("individual_ack", &encode_reply(&general_frame, true)),
        ("custody_receipt", &encode_reply(&compact_frame, false)),
        ("negative_ack", &negative_ack[..negative_ack_length]),
        ("rekey_message", &rekey_message),
    ];
    let format_vector = |(name, bytes): (&str, &[u8])| {
        let lines: Vec<_> = bytes.chunks(36).map(hex::encode).collect();
        format!("{name:<16} {}\n", lines.join(&format!("\n{:17}", "")))
    };
    let expected = vectors.map(format_vector).concat();
    assert!(
        DOCUMENT.contains(&expected),
        "docs/radio-protocol.md must contain:\n{expected}"
    );
}

fn hash_fields(secret: &[u8], purpose: u8, data: &[&[u8]]) -> [u8; 32] {
    let mut message = [secret, &[0; 32][secret.len()..], &[purpose], &data.concat()].concat();
    message.resize(message.len().max(64), 0);
    blake3::keyed_hash(b"pastnet radio protocol version 1", &message).into()
}

fn derive_chain_key(seed: &[u8], position: u32) -> Vec<u8> {
    let mut key = seed.to_vec();
    for level in (0..4u8).rev() {
        let ancestor = position >> (8 * level);
        let step = |key: &[u8], node: u32| hash_fields(key, 1, &[&[level], &node.to_le_bytes()]);
        for node in ancestor & !0xff..ancestor {
            key = step(&key, node)[..16].to_vec();
        }
        if level > 0 {
            key = step(&key, ancestor)[16..].to_vec();
        }
    }
    key
}

#[test]
fn tags_and_shares_follow_the_documented_formulas() {
    let (slot, sensor_bytes) = (5, SENSOR.0.to_le_bytes());
    let seeds = hash_fields(&get_secret(slot).0, 5, &[&sensor_bytes]);
    for (index, payload_length) in [
        (0, 1),
        (255, 13),
        (256, 14),
        (0x0102_0304, MAX_PAYLOAD_BYTES),
        (u32::MAX, 3),
    ] {
        let payload = vec![9; payload_length];
        let reading = get_reading(index % 1_000_000, &payload);
        let reading = ReadingRef { index, ..reading };
        let time_period = (reading.timestamp_ms / 10_000) as u32;
        let keys = [
            derive_chain_key(&seeds[..16], index),
            derive_chain_key(&seeds[16..], time_period),
        ];
        let data: [&[u8]; _] = [
            &[slot],
            &sensor_bytes,
            &index.to_le_bytes(),
            &reading.timestamp_ms.to_le_bytes(),
            &[payload_length as u8],
            &payload,
        ];
        assert_eq!(
            compute_tag(slot, &reading).to_le_bytes(),
            hash_fields(&keys.concat(), 2, &data)[..16]
        );
    }

    let link_key = &hash_fields(&get_secret(slot).0, 6, &[&sensor_bytes])[..16];
    let frame = encode_frame(
        FrameHeader {
            sensor: SENSOR,
            origin: slot,
            ..FrameHeader::default()
        },
        0..1,
        &[0x5c],
    );
    let (body, link_tag) = frame.split_at(frame.len() - 4);
    let padded = [body, &vec![0; 63 - body.len()], &[body.len() as u8]].concat();
    let digest = FrameDigest(
        *blake3::keyed_hash(b"pastnet short frame digest, v. 1", &padded)
            .as_bytes()
            .first_chunk()
            .unwrap(),
    );
    assert_eq!(link_tag, &hash_fields(link_key, 3, &[&digest.0])[..4]);
    let share = compute_share(&get_secret(slot).derive_link_key(SENSOR), &digest, 1_200);
    assert_eq!(
        share,
        hash_fields(link_key, 4, &[&digest.0, &1_200u64.to_le_bytes()])[..8]
    );
}

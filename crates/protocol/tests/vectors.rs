//! Checks the test vectors of `docs/spec/radio-protocol.md`, and the key schedule against a direct
//! transcription of that page.

use pastnet_protocol::*;

const DOCUMENT: &str = include_str!("../../../docs/spec/radio-protocol.md");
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

fn compute_witnesses(index: u32, payload: &[u8]) -> Vec<u8> {
    let compute_witness = |slot| {
        let (first, last) = LAYOUT.get_window(slot, index).unwrap();
        let xor = (first..=last).fold(0, |xor, index| {
            xor ^ compute_tag(slot, &get_reading(index, payload))
        });
        (xor as u64).to_le_bytes()
    };
    LAYOUT
        .get_due_slots(index)
        .flat_map(compute_witness)
        .collect()
}

fn encode_frame(header: FrameHeader, indices: std::ops::Range<u32>, payload: &[u8]) -> Vec<u8> {
    let mut output = [0; MAX_FRAME_BYTES];
    let mut writer = FrameWriter::new(&mut output, header);
    for index in indices {
        let witnesses = compute_witnesses(index, payload);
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

/// Returns a run with an entry of each code.
fn encode_run() -> Vec<u8> {
    let mut bytes = Vec::new();
    for (index, value) in [
        (0, "12.34"),
        (1, "12.34"),
        (2, "12.33"),
        (3, "12.60"),
        (4, "99.99"),
        (184, "99.99"),
    ] {
        let payload = encode_payload(0, &[Some(value)]);
        let reading = get_reading(index, &payload);
        let extension = match Run::parse(&bytes, &LAYOUT) {
            Ok(run) => run.encode_extension(&reading, |_| 0).unwrap(),
            Err(_) => RunExtension::start_run(&reading, &LAYOUT),
        };
        bytes.resize(extension.get_run_length(), 0);
        let offset = extension.apply(&mut bytes);
        let tags = (0..7).flat_map(|slot| (compute_tag(slot, &reading) as u64).to_le_bytes());
        (bytes[offset..].iter_mut().zip(tags)).for_each(|(byte, tag_byte)| *byte ^= tag_byte);
    }
    bytes
}

fn encode_reply(frame: &[u8], range: Option<RangeDigest>, is_ack: bool) -> Vec<u8> {
    let (frame, stated_ms) = (Frame::parse(frame).unwrap(), 1_800_000_020_000);
    let create_share = |slot| {
        (
            slot,
            compute_share(
                &get_secret(slot).derive_link_key(SENSOR),
                &range.map_or(frame.digest(), |range| range.bind_frame(&frame.digest())),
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
    let block_digests = [0, 1].map(|index| {
        BlockDigest::compute(BlockRef {
            reading: get_reading(index, &payload),
            witnesses: &compute_witnesses(index, &payload),
        })
    });
    let check = GapCheck::compute(&get_secret(3).derive_link_key(SENSOR), [block_digests[0]]);
    let mode = FrameMode::Streamed(check);
    let streamed_frame = encode_frame(FrameHeader { mode, ..header }, 1..2, &payload);
    let range = RangeDigest::from_iter(block_digests);
    let mode = FrameMode::Request(AckRequest {
        range: Some(range.to_range()),
        ..AckRequest::default()
    });
    let range_request = encode_frame(FrameHeader { mode, ..header }, 2..3, &payload);
    let mut tagged_receipt = [0; MAX_REPLY_BYTES];
    let tagged_receipt_length = encode_tagged_receipt(
        &Frame::parse(&compact_frame).unwrap(),
        &CustodyKey::derive(0, &get_secret(0).derive_link_key(SENSOR)),
        &mut tagged_receipt,
    );
    let mut fragments = Vec::new();
    split_datagram(SENSOR, &general_frame, 51, |fragment| {
        fragments.push(fragment.to_vec())
    });
    let request_header = FrameHeader {
        mode: FrameMode::Request(AckRequest::default()),
        attempt: 6,
        ..header
    };
    let (link_key, mut output) = (get_secret(3).derive_link_key(SENSOR), [0; MAX_FRAME_BYTES]);
    let mut writer = FrameWriter::new_version_3(&mut output, request_header);
    writer.push(BlockRef {
        reading: get_reading(1, &payload),
        witnesses: &compute_witnesses(1, &payload),
    });
    let length = writer.finish(&link_key).length;
    let request_3 = output[..length].to_vec();
    let run = encode_run();
    let run = Run::parse(&run, &LAYOUT).unwrap();
    let length = FrameWriter::write_run(&mut output, request_header, &run, &link_key).length;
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
        ("combined_ack", &encode_reply(&compact_frame, None, true)),
        ("individual_ack", &encode_reply(&general_frame, None, true)),
        (
            "custody_receipt",
            &encode_reply(&compact_frame, None, false),
        ),
        ("negative_ack", &negative_ack[..negative_ack_length]),
        ("rekey_message", &rekey_message),
        ("streamed_frame", &streamed_frame),
        ("range_request", &range_request),
        (
            "range_ack",
            &encode_reply(&range_request, Some(range), true),
        ),
        ("gap_report", &encode_gap_report(SENSOR, 1)),
        ("tagged_receipt", &tagged_receipt[..tagged_receipt_length]),
        ("first_fragment", &fragments[0]),
        ("request_3", &request_3),
        ("receipt_3", &encode_reply(&request_3, None, false)),
        ("run_frame", &output[..length]),
    ];
    let format_vector = |(name, bytes): (&str, &[u8])| {
        let lines: Vec<_> = bytes.chunks(36).map(hex::encode).collect();
        format!("{name:<16} {}\n", lines.join(&format!("\n{:17}", "")))
    };
    let expected = vectors.map(format_vector).concat();
    assert!(
        DOCUMENT.contains(&expected),
        "docs/spec/radio-protocol.md must contain:\n{expected}"
    );
}

fn hash_fields(secret: &[u8], purpose: u8, data: &[&[u8]]) -> [u8; 32] {
    let mut message = [secret, &[0; 32][secret.len()..], &[purpose], &data.concat()].concat();
    message.resize(message.len().max(64), 0);
    blake3::keyed_hash(b"pastnet radio protocol version 1", &message).into()
}

fn derive_chain_key(seed: &[u8], chain_index: u32) -> Vec<u8> {
    let mut key = seed.to_vec();
    for level in (0..4u8).rev() {
        let ancestor = chain_index >> (8 * level);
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

#[test]
fn ranges_and_gap_checks_follow_the_documented_formulas() {
    let (mut range_digest, mut xor, mut digests) = (vec![0; 16], 0, Vec::new());
    for (index, payload) in [(0u32, vec![9; 1]), (1, vec![9; MAX_PAYLOAD_BYTES])] {
        let (reading, witnesses) = (
            get_reading(index, &payload),
            &compute_witnesses(index, &payload),
        );
        digests.push(BlockDigest::compute(BlockRef { reading, witnesses }));
        let data: [&[u8]; _] = [
            &index.to_le_bytes(),
            &reading.timestamp_ms.to_le_bytes(),
            &[payload.len() as u8],
            &payload,
            witnesses,
        ];
        let digest = *hash_fields(&[], 12, &data).first_chunk().unwrap();
        range_digest = hash_fields(&range_digest, 13, &[&digest])[..16].to_vec();
        xor ^= u128::from_le_bytes(digest);
    }
    let range = RangeDigest::from_iter(digests.clone());
    assert_eq!(range.to_range().selector, range_digest[..4]);
    assert_eq!(
        range.bind_frame(&FrameDigest([7; 16])).0,
        hash_fields(&range_digest, 14, &[&[7; 16]])[..16]
    );
    let mac = hash_fields(&[3; 16], 15, &[&xor.to_le_bytes()])[0];
    assert_eq!(
        GapCheck::compute(&LinkKey([3; 16]), digests),
        GapCheck(2 << 5 | mac & 31)
    );
}

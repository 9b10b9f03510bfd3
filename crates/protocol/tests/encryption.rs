//! Properties of the encryption of frames, and the cipher against a direct transcription of
//! `docs/spec/radio-protocol.md`.

use pastnet_protocol::*;
use proptest::prelude::*;

const DOCUMENT: &str = include_str!("../../../docs/spec/radio-protocol.md");
const SENSOR: SensorId = SensorId::new(CellId(42), 917);
const LAYOUT: WindowLayout = WindowLayout {
    slot_count: 7,
    window_length: 5,
    witness_length: 8,
};
const FIRST_TIMESTAMP_MS: u64 = 1_800_000_000_000 + SENSOR.get_phase_ms() % 10_000;
const SECRET: ValueSecret = ValueSecret([0xbb; 32]);

fn get_link_key() -> LinkKey {
    SlotSecret([3; 32]).derive_link_key(SENSOR)
}

fn encrypt_frame(plain: &[u8]) -> Vec<u8> {
    let (mut frame, key) = (plain.to_vec(), SECRET.derive_key(SENSOR));
    (key.encrypt_frame(&mut frame, &LAYOUT, &get_link_key())).unwrap();
    frame
}

/// Encodes a plain frame of version 3 with one block for each of `payloads`.
fn encode_frame(mode: FrameMode, payloads: &[Vec<u8>]) -> Vec<u8> {
    let header = FrameHeader {
        sensor: SENSOR,
        origin: 3,
        mode,
        ..FrameHeader::default()
    };
    let mut output = [0; MAX_FRAME_BYTES];
    let mut writer = FrameWriter::new_version_3(&mut output, header);
    for (payload, index) in payloads.iter().zip(40..) {
        let reading = ReadingRef {
            index,
            timestamp_ms: FIRST_TIMESTAMP_MS + 10_000 * u64::from(index),
            payload,
        };
        let witnesses = &vec![7; LAYOUT.get_witness_bytes(index)];
        assert!(writer.push(BlockRef { reading, witnesses }));
    }
    let length = writer.finish(&get_link_key()).length;
    output[..length].to_vec()
}

fn list_payloads(frame: &[u8]) -> Vec<Vec<u8>> {
    let (frame, mut payloads) = (Frame::parse(frame).unwrap(), Vec::new());
    (frame.split_blocks(&LAYOUT, |it| payloads.push(it.reading.payload.to_vec()))).unwrap();
    payloads
}

fn hash_fields(secret: &[u8], purpose: u8, data: &[&[u8]]) -> [u8; 32] {
    let mut message = [secret, &[0; 32][secret.len()..], &[purpose], &data.concat()].concat();
    message.resize(message.len().max(64), 0);
    blake3::keyed_hash(b"pastnet radio protocol version 1", &message).into()
}

fn apply_documented_cipher(field: u8, index: u32, timestamp_ms: u64, plain: &[u8]) -> Vec<u8> {
    let key = &hash_fields(&SECRET.0, 24, &[&SENSOR.0.to_le_bytes()])[..16];
    let mut bytes = plain.to_vec();
    for (round, mask) in (0..).zip([0x0f, 0xf0, 0x0f, 0xf0]) {
        let data: [&[u8]; _] = [
            &[16 * field + round],
            &(bytes.len() as u16).to_le_bytes(),
            &index.to_le_bytes(),
            &timestamp_ms.to_le_bytes(),
            &Vec::from_iter(bytes.iter().map(|byte| byte & mask)),
        ];
        let seed = hash_fields(key, 25, &data);
        let pad = match bytes.len() {
            ..=32 => seed.to_vec(),
            _ => Vec::from_iter((0..20).flat_map(|number| hash_fields(&seed, 26, &[&[number]]))),
        };
        (bytes.iter_mut().zip(pad)).for_each(|(byte, pad)| *byte ^= pad & !mask);
    }
    bytes
}

/// Returns the bytes of the vector `name`.
fn read_vector(name: &str) -> Vec<u8> {
    let mut lines = (DOCUMENT.lines()).skip_while(|line| !line.starts_with(&format!("{name} ")));
    let first_line = &lines.next().unwrap_or(name)[name.len()..];
    let digits = String::from_iter(
        (std::iter::once(first_line).chain(lines.take_while(|line| line.starts_with(' '))))
            .map(str::trim),
    );
    let parse_byte = |offset| u8::from_str_radix(&digits[offset..offset + 2], 16).unwrap();
    (0..digits.len()).step_by(2).map(parse_byte).collect()
}

#[test]
fn documented_vectors_match_the_implementation() {
    let payloads = [vec![0x52, 0xa4, 0x09]];
    let range = Some(BlockRange {
        block_count: 2,
        selector: [1, 2, 3, 4],
    });
    let request = FrameMode::Request(AckRequest {
        range,
        ..AckRequest::default()
    });
    let key = SECRET.derive_key(SENSOR);
    let change = (2, &SlotSecret([100; 32]), 1_800_000_000_000);
    let vectors = [
        ("value_key", key.0.to_vec()),
        ("wrapped_secret", SECRET.wrap(&[3; 32], 1).to_vec()),
        ("secret_check", SECRET.compute_check().to_vec()),
        (
            "secret_streamed",
            encrypt_frame(&encode_frame(FrameMode::Streamed(GapCheck(0)), &payloads)),
        ),
        (
            "secret_range",
            encrypt_frame(&encode_frame(request, &payloads)),
        ),
        ("secret_request", encrypt_frame(&read_vector("request_3"))),
        ("secret_run", encrypt_frame(&read_vector("run_frame"))),
        (
            "value_rekey",
            seal_value_rekey(&RekeySecret([0xaa; 32]), SENSOR, 0, change, &key).to_vec(),
        ),
    ];
    let format_vector = |(name, bytes): &(&str, Vec<u8>)| {
        let digits = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        format!("{name} {digits}\n")
    };
    assert!(
        (vectors.iter()).all(|(name, bytes)| read_vector(name) == *bytes),
        "docs/spec/radio-protocol.md must contain:\n{}",
        String::from_iter(vectors.iter().map(format_vector))
    );
}

#[test]
fn run_and_selector_follow_the_documented_formulas() {
    let plain = read_vector("run_frame");
    let run_offset = plain.len() - 4 - Frame::parse(&plain).unwrap().run_bytes().unwrap().len();
    let bytes = run_offset + 10..plain.len() - 4;
    assert_eq!(
        encrypt_frame(&plain)[bytes.clone()],
        apply_documented_cipher(2, 0, FIRST_TIMESTAMP_MS, &plain[bytes])
    );
    let frame = read_vector("secret_range");
    let range = Frame::parse(&frame).unwrap().ack_request().range.unwrap();
    assert_eq!(
        range.selector[..],
        apply_documented_cipher(1, 40, FIRST_TIMESTAMP_MS + 400_000, &[1, 2, 3, 4])
    );
}

/// A sensor whose flash is rolled back can repeat an index and a timestamp with another value.
#[test]
fn repeated_index_and_timestamp_do_not_reveal_the_difference_of_the_values() {
    let encrypt_value = |value: u16| {
        let payload = [&[0xf2][..], &value.to_le_bytes()].concat();
        let frame = encode_frame(FrameMode::Streamed(GapCheck(0)), &[payload]);
        let ciphertext = list_payloads(&encrypt_frame(&frame)).remove(0);
        u32::from_le_bytes([ciphertext[0], ciphertext[1], ciphertext[2], 0])
    };
    // With a key stream, all these pairs would have one difference.
    let differences = (0x1000..0x1400).map(|it| encrypt_value(2 * it) ^ encrypt_value(2 * it + 1));
    assert!(std::collections::BTreeSet::from_iter(differences).len() > 1_000);
}

#[test]
fn rekey_message_with_a_value_key_opens_only_intact_and_only_as_such() {
    let (secret, key) = (RekeySecret([0xaa; 32]), SECRET.derive_key(SENSOR));
    let message = seal_value_rekey(&secret, SENSOR, 3, (2, &SlotSecret([100; 32]), 0), &key);
    let mut chain = secret.derive_chain(SENSOR, 3);
    assert!(chain.open(message.first_chunk().unwrap()).is_err());
    for offset in 0..message.len() {
        let mut corrupt = message;
        corrupt[offset] ^= 1;
        assert!(chain.open_with_value_key(&corrupt).is_err());
    }
    let (slot, _, opened_key) = chain.open_with_value_key(&message).unwrap();
    assert_eq!((slot, opened_key.0, chain.key_epoch), (2, key.0, 4));
}

proptest! {
    #[test]
    fn encryption_keeps_the_length_follows_the_formulas_and_is_reversible(
        payloads in prop::collection::vec(
            prop_oneof![1usize..40, 1..=MAX_PAYLOAD_BYTES]
                .prop_flat_map(|length| prop::collection::vec(any::<u8>(), length)),
            0..5,
        ),
        is_streamed in any::<bool>(),
    ) {
        let mode = match is_streamed {
            true => FrameMode::Streamed(GapCheck(9)),
            false => FrameMode::Request(AckRequest::default()),
        };
        let plain = encode_frame(mode, &payloads);
        let mut bytes = encrypt_frame(&plain);
        let frame = Frame::parse(&bytes).unwrap();
        prop_assert!(frame.is_encrypted() && frame.verify_link_tag(&get_link_key()));
        prop_assert!(frame.decode_blocks(&LAYOUT, drop).is_err());
        prop_assert_eq!(*frame.header(), *Frame::parse(&plain).unwrap().header());
        let key = SECRET.derive_key(SENSOR);
        for ((mut actual, plain), index) in list_payloads(&bytes).into_iter().zip(&payloads).zip(40..) {
            let timestamp_ms = FIRST_TIMESTAMP_MS + 10_000 * u64::from(index);
            prop_assert_eq!(&actual, &apply_documented_cipher(0, index, timestamp_ms, plain));
            key.decrypt_payload(index, timestamp_ms, &mut actual);
            prop_assert_eq!(&actual, plain);
        }
        key.decrypt_frame(&mut bytes, &LAYOUT).unwrap();
        prop_assert_eq!(&bytes[..bytes.len() - 4], &plain[..plain.len() - 4]);
    }

    #[test]
    fn decryption_of_any_bytes_does_not_panic(
        first_byte in 0xc0u8..,
        mark in prop_oneof![Just(2u8), Just(3), any::<u8>()],
        mut bytes in prop::collection::vec(any::<u8>(), 12..MAX_FRAME_BYTES),
    ) {
        (bytes[0], bytes[5], bytes[6]) = (first_byte & 0xf3, mark, bytes[6] & 16);
        let _ = SECRET.derive_key(SENSOR).decrypt_frame(&mut bytes, &LAYOUT);
    }
}

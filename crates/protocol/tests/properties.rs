//! Round trips, canonical forms, and robustness against arbitrary bytes.

use pastnet_protocol::bytes::{ByteReader, ByteWriter, get_varint_length};
use pastnet_protocol::chain::advance_chains;
use pastnet_protocol::*;
use proptest::collection::vec;
use proptest::prelude::*;

const SECRET: SlotSecret = SlotSecret([7; 32]);

fn create_decimal_strategy() -> impl Strategy<Value = Decimal> {
    let mantissa = prop_oneof![-200i64..200, any::<i64>(), Just(i64::MIN)];
    (mantissa, 0..=MAX_SCALE).prop_map(|(mantissa, scale)| Decimal::new(mantissa, scale))
}

fn create_payload_strategy() -> impl Strategy<Value = Vec<u8>> {
    let create_values = |count| vec(prop::option::of(create_decimal_strategy()), count);
    let values = prop_oneof![create_values(0..2), create_values(0..17)];
    (0u64..5_000_000, prop_oneof![Just(0), any::<u32>()], values).prop_map(
        |(error_ms, skipped_count, values)| {
            let bytes =
                Payload::encode(ClockError::from_ms(error_ms), skipped_count, &values).unwrap();
            let payload = Payload::decode(&bytes).unwrap();
            assert_eq!(payload.values().collect::<Vec<_>>(), values);
            assert!(
                get_clock_error_ms(&bytes)
                    .map_or(error_ms > 1 << 21, |bound_ms| bound_ms >= error_ms)
            );
            bytes.to_vec()
        },
    )
}

fn create_layout_strategy() -> impl Strategy<Value = WindowLayout> {
    (1u8..=16, 1u8..=7, 4u8..=16).prop_map(|(slot_count, window_length, witness_length)| {
        WindowLayout {
            slot_count,
            window_length,
            witness_length,
        }
    })
}

/// Chain indices, mostly next to the boundaries between chain levels.
fn create_index_strategy() -> impl Strategy<Value = u32> {
    let digit = prop_oneof![Just(0), Just(1), Just(255), any::<u8>()];
    prop::array::uniform4(digit).prop_map(u32::from_le_bytes)
}

fn create_header_strategy() -> impl Strategy<Value = FrameHeader> {
    let plain = (0u16..600, 0u32..9_000, 0u64..3, 0u16..40).prop_map(
        |(cell, number, attempt, key_epoch)| FrameHeader {
            sensor: SensorId::new(CellId(cell), number),
            attempt,
            key_epoch,
            ..FrameHeader::default()
        },
    );
    let general = any::<(u32, u64, u16, bool, u16)>().prop_map(|fields| FrameHeader {
        sensor: SensorId(fields.0),
        origin: 0,
        attempt: fields.1,
        excluded_slots: fields.2,
        requests_individual_shares: fields.3,
        key_epoch: fields.4,
        mode: FrameMode::Unicast,
    });
    let range =
        (1..=MAX_RANGE_BLOCKS, any::<[u8; 4]>()).prop_map(|(block_count, selector)| BlockRange {
            block_count,
            selector,
        });
    let mode = prop_oneof![
        Just(FrameMode::Unicast),
        any::<u8>().prop_map(|check| FrameMode::Streamed(GapCheck(check))),
        (prop::option::of(range), any::<[bool; 3]>()).prop_map(
            |(range, [is_retry, needs_fragments, needs_receipt_tag])| {
                FrameMode::Request(AckRequest {
                    range,
                    is_retry,
                    needs_fragments,
                    needs_receipt_tag,
                })
            }
        ),
    ];
    (prop_oneof![plain, general], mode).prop_map(|(header, mode)| match mode {
        FrameMode::Streamed(_) => FrameHeader {
            sensor: header.sensor,
            key_epoch: header.key_epoch,
            mode,
            ..FrameHeader::default()
        },
        FrameMode::Request(request) if request.needs_receipt_tag => FrameHeader {
            mode,
            excluded_slots: 0,
            ..header
        },
        _ => FrameHeader { mode, ..header },
    })
}

#[test]
fn decimals_parse_exactly_or_fail() {
    for (text, expected) in [
        ("1.250", "1.250"),
        ("-0.05", "-0.05"),
        ("+7", "7"),
        (".5", "0.5"),
        ("5.", "5"),
        ("1.5E-3", "0.0015"),
        ("-1.5e3", "-1500"),
        ("-9223372036854775808", "-9223372036854775808"),
    ] {
        assert_eq!(text.parse::<Decimal>().unwrap().to_string(), expected);
    }
    for text in [
        "", ".", "-", "1,5", "1.2.3", " 1", "--1", "1e", "NaN", "0x10",
    ] {
        assert_eq!(
            text.parse::<Decimal>(),
            Err(Error::InvalidDecimal),
            "{text:?}"
        );
    }
    for text in [
        "9223372036854775808",
        "1e19",
        "1e-39",
        "1e2147483647",
        "0.12345678901234567891",
    ] {
        assert_eq!(
            text.parse::<Decimal>(),
            Err(Error::DecimalOutOfRange),
            "{text:?}"
        );
    }
}

#[test]
fn two_quorums_share_more_than_k_slots() {
    for (f, k) in (0..=u8::MAX).flat_map(|f| (0..=u8::MAX).map(move |k| (f, k))) {
        if let Ok(quorum) = Quorum::new(f, k) {
            assert!(quorum.slot_count() <= MAX_SLOTS && quorum.size() <= quorum.slot_count());
            assert_eq!(2 * quorum.size() - quorum.slot_count(), usize::from(k) + 1);
        }
    }
    assert!(Quorum::new(2, 2).is_err() && Quorum::new(3, 2).is_ok());
}

proptest! {
    #[test]
    fn decimals_round_trip_through_text(value in create_decimal_strategy()) {
        prop_assert_eq!(value.to_string().parse(), Ok(value));
    }

    #[test]
    fn varints_are_canonical(bytes in vec(prop_oneof![any::<u8>(), Just(0x80), Just(0), Just(1)], 0..12)) {
        let mut reader = ByteReader::new(&bytes);
        if let Ok(value) = reader.read_varint::<u64>() {
            let mut output = [0; 10];
            let mut writer = ByteWriter::new(&mut output);
            writer.write_varint(value);
            prop_assert_eq!(writer.offset(), get_varint_length(value));
            prop_assert_eq!([writer.written(), reader.remaining()].concat(), bytes);
        }
    }

    #[test]
    fn payloads_are_canonical(
        mut bytes in create_payload_strategy(),
        byte_index: prop::sample::Index,
        byte in prop_oneof![any::<u8>(), 0u8..16],
        suffix in vec(0u8..2, 0..2),
    ) {
        *byte_index.get_mut(&mut bytes) = byte;
        bytes.extend(suffix);
        if let Ok(payload) = Payload::decode(&bytes) {
            let values: Vec<_> = payload.values().collect();
            let encoded = Payload::encode(payload.clock_error(), payload.skipped_count(), &values).unwrap();
            prop_assert_eq!(&encoded[..], bytes);
        }
    }

    #[test]
    fn a_witness_is_due_exactly_at_the_end_of_its_window(layout in create_layout_strategy(), index in create_index_strategy()) {
        let witnesses = vec![0; layout.get_witness_bytes(index)];
        for slot in 0..layout.slot_count {
            let Some((first, last)) = layout.get_window(slot, index) else {
                prop_assert!(index > u32::MAX - 7);
                continue;
            };
            prop_assert!((first..=last).contains(&index));
            prop_assert!(first == 0 || last - first + 1 == u32::from(layout.window_length));
            prop_assert_eq!(layout.get_window(slot, first), Some((first, last)));
            prop_assert_eq!(layout.get_witness(slot, index, &witnesses).is_some(), index == last);
        }
    }

    #[test]
    fn a_chain_state_does_not_depend_on_the_path(mut chain_indices in vec(create_index_strategy(), 2..5)) {
        chain_indices.sort();
        let get_state = |chain_index| SECRET.derive_slot_keys(SensorId(1), chain_index).time_chain;
        let mut states = [get_state(chain_indices[0])];
        for pair in chain_indices.windows(2) {
            advance_chains(&mut states, pair[0], pair[1]);
            prop_assert_eq!(states[0], get_state(pair[1]));
        }
    }

    #[test]
    fn batched_tags_equal_single_tags(
        series in vec(vec((prop_oneof![0u32..2, 0u32..70_000], 0u64..30_000, create_payload_strategy()), 0..9), 0..40),
    ) {
        let readings: Vec<Vec<_>> = series.iter().map(|steps| {
            let (mut index, mut timestamp_ms) = (0, 2_540_000);
            steps.iter().map(|(index_step, interval_ms, payload)| {
                (index, timestamp_ms) = (index + index_step, timestamp_ms + interval_ms);
                ReadingRef { index, timestamp_ms, payload }
            }).collect()
        }).collect();
        let mut cursors: Vec<_> = (0..readings.len() as u32).map(|sensor| SECRET.derive_cursor(SensorId(sensor))).collect();
        let mut tags = vec![[0; 9]; readings.len()];
        let mut jobs: Vec<_> = (0..).zip(&mut cursors).zip(&readings).zip(&mut tags)
            .map(|(((sensor, cursor), readings), tags)| TagJob { cursor, sensor: SensorId(sensor), readings, tags })
            .collect();
        compute_tags(3, &mut jobs).unwrap();
        for job in &mut jobs {
            let mut cursor = SECRET.derive_cursor(job.sensor);
            for (reading, &tag) in job.readings.iter().zip(&*job.tags) {
                prop_assert_eq!(cursor.compute_tag(3, job.sensor, reading), Some(tag));
            }
            let later = ReadingRef { index: 1 << 20, timestamp_ms: 3_000_000, payload: &[] };
            prop_assert_eq!(job.cursor.compute_tag(3, job.sensor, &later), cursor.compute_tag(3, job.sensor, &later));
        }
        let expected = if readings.iter().all(Vec::is_empty) { Ok(()) } else { Err(Error::UnreachableReading) };
        prop_assert_eq!(compute_tags(3, &mut jobs), expected);
    }

    #[test]
    fn batched_digests_and_shares_equal_single_ones(bodies in vec(vec(any::<u8>(), 14..90), 0..40)) {
        let datagrams: Vec<_> = bodies.iter().map(|body| [&[0x40], &body[..]].concat()).collect();
        let frames: Vec<_> = datagrams.iter().map(|datagram| Frame::parse(datagram).unwrap()).collect();
        let mut digests = vec![FrameDigest::default(); frames.len()];
        compute_digests(&frames, &mut digests);
        prop_assert!(frames.iter().map(Frame::digest).eq(digests.iter().copied()));

        let link_keys: Vec<_> = frames.iter().map(|frame| SECRET.derive_link_key(frame.sensor())).collect();
        let inputs: Vec<_> = link_keys.iter().zip(digests).collect();
        let mut shares = vec![Share::default(); inputs.len()];
        compute_shares(&inputs, 700, &mut shares);
        prop_assert!(inputs.iter().map(|(link_key, digest)| compute_share(link_key, digest, 700)).eq(shares));
    }

    #[test]
    fn a_cursor_refuses_earlier_chain_indices(index in 1u32.., time_period in 1u64..1 << 32) {
        let timestamp_ms = time_period * KEY_PERIOD_MS;
        let reading = ReadingRef { index, timestamp_ms, payload: &[0x52, 1] };
        let mut cursor = SECRET.derive_cursor(SensorId(1));
        let mut compute_tag = |reading| cursor.compute_tag(0, SensorId(1), &reading);
        let tag = compute_tag(reading).unwrap();
        prop_assert_eq!(compute_tag(ReadingRef { index: index - 1, ..reading }), None);
        prop_assert_eq!(compute_tag(ReadingRef { timestamp_ms: timestamp_ms - 1, ..reading }), None);
        prop_assert_eq!(compute_tag(ReadingRef { timestamp_ms: MAX_TIMESTAMP_MS + 1, ..reading }), None);
        prop_assert_ne!(compute_tag(ReadingRef { timestamp_ms: timestamp_ms + 1, ..reading }), Some(tag));
        prop_assert_ne!(compute_tag(ReadingRef { payload: &[0x52, 1, 0], ..reading }), Some(tag));
        prop_assert_eq!(compute_tag(reading), Some(tag));
    }

    #[test]
    fn frames_round_trip_and_detect_corruption(
        layout in create_layout_strategy(),
        header in create_header_strategy(),
        first_index in prop_oneof![0u32..1 << 26, create_index_strategy()],
        tick in 300_000_000u64..700_000_000,
        readings in prop_oneof![Just(1), 0usize..30].prop_flat_map(|count| {
            vec((prop_oneof![Just(0), Just(10_000), 0u64..1 << 33], create_payload_strategy()), count)
        }),
        byte_index: prop::sample::Index,
        mask in 1u8..,
    ) {
        let header = FrameHeader { origin: layout.slot_count - 1, ..header };
        let mut output = [0; MAX_FRAME_BYTES];
        let mut writer = FrameWriter::new(&mut output, header);
        let mut timestamp_ms = tick * 5_000 + header.sensor.get_phase_ms() % 5_000;
        let blocks = (first_index..=u32::MAX).zip(&readings).map(|(index, (interval_ms, payload))| {
            timestamp_ms += interval_ms;
            let witnesses = &[0xee; 256][..layout.get_witness_bytes(index)];
            BlockRef { reading: ReadingRef { index, timestamp_ms, payload }, witnesses }
        });
        let expected: Vec<_> = blocks.take_while(|block| writer.push(*block)).collect();
        let link_key = SECRET.derive_link_key(header.sensor);
        let encoded = writer.finish(&link_key);

        let frame = Frame::parse(&output[..encoded.length]).unwrap();
        let mut decoded = Vec::new();
        frame.decode_blocks(&layout, |block| decoded.push(block)).unwrap();
        prop_assert_eq!((frame.header(), frame.digest(), frame.is_empty()), (&header, encoded.digest, readings.is_empty()));
        prop_assert_eq!(frame.first_index(), expected.first().map(|block| block.reading.index));
        prop_assert_eq!(decoded, expected);
        prop_assert!(frame.verify_link_tag(&link_key));

        *byte_index.get_mut(&mut output[..encoded.length]) ^= mask;
        if let Ok(frame) = Frame::parse(&output[..encoded.length]) {
            prop_assert!(!frame.verify_link_tag(&link_key));
            check_decoded_blocks(&frame, &layout);
        }
    }

    #[test]
    fn arbitrary_datagrams_do_not_panic(layout in create_layout_strategy(), first_byte in 0x40u8..0xc0, body in vec(any::<u8>(), 0..150)) {
        let datagram = [&[first_byte], &body[..]].concat();
        if let Ok(frame) = Frame::parse(&datagram) {
            check_decoded_blocks(&frame, &layout);
        }
        if let Ok(Reply { body: ReplyBody::Ack(ack), .. }) = Reply::parse(&datagram) {
            prop_assert_eq!(ack.get_valid_slots(&[[0; 16]; 16], &FrameDigest::default()), 0);
        }
    }

    #[test]
    fn fragments_reassemble_in_any_order_after_those_of_another_datagram(
        datagram in vec(any::<u8>(), 52..=MAX_FRAGMENTED_BYTES),
        junk in vec(any::<u8>(), 7..=51),
        rotation: prop::sample::Index,
    ) {
        let mut packets = Vec::new();
        split_datagram(SensorId(7), &datagram, 51, |packet| packets.push(packet.to_vec()));
        prop_assert!(packets.iter().all(|packet| packet.len() <= 51));
        let mut buffer = [0; REASSEMBLY_HEADER_BYTES + MAX_FRAGMENTED_BYTES];
        let junk = [&[0xb0 | junk[0] & 3, 7, 0, 0, 0, junk[1] & 7, !datagram[datagram.len() - 1]], &junk[7..]].concat();
        if let Ok(fragment) = Fragment::parse(&junk) {
            fragment.reassemble(&mut buffer);
        }
        let rotation = rotation.index(packets.len());
        packets.rotate_left(rotation);
        let (last, others) = packets.split_last().unwrap();
        for packet in others.iter().chain(others) {
            prop_assert_eq!(Fragment::parse(packet).unwrap().reassemble(&mut buffer), None);
        }
        prop_assert_eq!(Fragment::parse(last).unwrap().reassemble(&mut buffer), Some(&datagram[..]));
    }

    #[test]
    fn acks_prove_exactly_the_valid_shares(slots: u16, corrupt_slots in prop_oneof![Just(0), any::<u16>()], requests_individual_shares: bool) {
        let link_keys: Vec<Key> = (0..16).map(|slot| [slot; 16]).collect();
        let mut output = [0; MAX_FRAME_BYTES];
        let header = FrameHeader { requests_individual_shares, ..FrameHeader::default() };
        let encoded = FrameWriter::new(&mut output, header).finish(&LinkKey(link_keys[0]));
        let create_share = |slot: u8| {
            let stated_ms = 1_000 + u64::from(corrupt_slots >> slot & 1);
            (slot, compute_share(&LinkKey(link_keys[usize::from(slot)]), &encoded.digest, stated_ms))
        };
        let shares: Vec<_> = (0..16).rev().filter(|slot| slots >> slot & 1 != 0).map(create_share).collect();
        let mut reply = [0; MAX_REPLY_BYTES];
        let length = encode_ack(&Frame::parse(&output[..encoded.length]).unwrap(), 1_000, &shares, &mut reply);
        let ReplyBody::Ack(ack) = Reply::parse(&reply[..length]).unwrap().body else { panic!("expected an ack") };
        let is_provable = requests_individual_shares || slots & corrupt_slots == 0;
        let expected = if is_provable { slots & !corrupt_slots } else { 0 };
        prop_assert_eq!(ack.get_valid_slots(&link_keys, &encoded.digest), expected);
    }
}

/// Asserts the guarantees of `decode_blocks` on a frame that may be malformed.
fn check_decoded_blocks(frame: &Frame<'_>, layout: &WindowLayout) {
    let _ = frame.decode_blocks(layout, |block| {
        assert!(Payload::decode(block.reading.payload).is_ok());
        assert!(block.reading.timestamp_ms <= MAX_TIMESTAMP_MS);
        assert_eq!(
            block.witnesses.len(),
            layout.get_witness_bytes(block.reading.index)
        );
    });
}

/// The expected values are those of Semtech's formula for LoRaWAN packets of 13 + 51 and 13 bytes.
#[test]
fn airtime_follows_the_published_formula() {
    let cases = [
        (7, 64, 118_016),
        (10, 64, 698_368),
        (12, 64, 2_793_472),
        (12, 13, 1_155_072),
    ];
    for (spreading_factor, packet_bytes, expected_us) in cases {
        assert_eq!(
            lora::get_airtime_us(spreading_factor, packet_bytes),
            expected_us
        );
    }
}

#[test]
fn a_greedy_transmitter_stays_within_its_duty_cycle_in_the_first_hour() {
    for airtime_us in [30_000, 700_000, 4_800_000] {
        let (mut duty_cycle, mut total_us) = (lora::DutyCycle::new(), 0);
        while duty_cycle.get_next_time_ms() <= 3_600_000 {
            duty_cycle.record_transmission(duty_cycle.get_next_time_ms(), airtime_us, 10);
            total_us += airtime_us;
        }
        assert!(
            (28_800_000..=36_000_000).contains(&total_us),
            "{total_us} us"
        );
    }
}

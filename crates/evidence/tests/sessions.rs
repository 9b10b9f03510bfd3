//! A follower's mirror equals the station's after every update, and survives any message.

use std::collections::BTreeMap;

use pastnet_evidence::read::{
    Listing, Request, Response, SensorRange, SummaryMirror, SummaryPoll, SummaryUpdate,
    WholeTestimony,
};
use pastnet_evidence::test_support::{CELL, TestReading, encode_leaf};
use pastnet_evidence::{Hash, KEY_PROOF_BYTES, RootFingerprint, Signature, UNCERTIFIED};
use pastnet_protocol::{Decimal, SensorId, StationId};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;

const FINGERPRINT: RootFingerprint = RootFingerprint([1; 32]);
const NONCE: [u8; 16] = [2; 16];

/// By index, timestamp and value, each reading's `received_s`.
type Readings = BTreeMap<(u32, u64, u8), u32>;

fn generate_readings() -> impl Strategy<Value = Readings> {
    let index = prop_oneof![8 => 0..6u32, 1 => any::<u32>()];
    let timestamp_ms = prop_oneof![8 => 0..8u64, 1 => any::<u64>()];
    let received_s = prop_oneof![0..3u32, Just(u32::MAX), any::<u32>()];
    btree_map((index, timestamp_ms, 0..2u8), received_s, 0..16)
}

/// Each of three sensors may have a range that ends at 4, and one that starts there or later.
fn generate_ranges() -> impl Strategy<Value = Vec<SensorRange>> {
    btree_map((0..3u32, any::<bool>()), 0..4u64, 0..=6).prop_map(|starts_ms| {
        let create_range = |((number, is_tail), start_ms)| SensorRange {
            sensor: SensorId::new(CELL, number),
            from_ms: if is_tail { start_ms + 4 } else { start_ms },
            to_ms: if is_tail { u64::MAX } else { 4 },
        };
        starts_ms.into_iter().map(create_range).collect()
    })
}

fn create_leaf(sensor: SensorId, readings: &Readings) -> Vec<u8> {
    let create_reading = |(&(index, timestamp_ms, value), &received_s)| {
        let values = [Some(Decimal::new(1 + 300 * i64::from(value), 0))];
        let reading = TestReading::at_time(index, 0).with_values(&values);
        TestReading {
            timestamp_ms,
            ..reading
        }
        .with_received_s(received_s)
    };
    let mut readings: Vec<TestReading> = readings.iter().map(create_reading).collect();
    readings.sort_by_key(|reading| (reading.index, reading.timestamp_ms, reading.payload.clone()));
    encode_leaf(sensor, &readings)
}

/// Returns a stand-in for a signature, which holds `digest`.
fn create_signature(digest: &Hash) -> Signature {
    Signature {
        station: StationId(1),
        period: 0,
        key_proof: vec![3; KEY_PROOF_BYTES],
        bytes: std::array::from_fn(|index| digest[index % 32]),
    }
}

/// Sends the poll for `ranges` over the wire, and applies it to both mirrors.
fn poll_ranges([follower, station]: &mut [SummaryMirror; 2], ranges: &[SensorRange]) {
    let request = Request::Poll(SummaryPoll {
        cell: CELL,
        session_id: 0,
        sequence: 0,
        cursor: None,
        nonce: NONCE,
        lease_ms: 0,
        ranges: follower.compute_range_changes(ranges),
        pushed_slots: 0,
        requested_numbers: Vec::new(),
        record_digests: Vec::new(),
    });
    let Ok(Request::Poll(poll)) = Request::decode(&request.encode()) else {
        panic!("the poll cannot be decoded");
    };
    for mirror in [follower, station] {
        mirror.apply_range_changes(CELL, &poll.ranges).unwrap();
    }
}

fn encode_update(
    station: &mut SummaryMirror,
    mut list_range: impl FnMut(SensorRange) -> (u64, Listing),
    testimony: &[WholeTestimony],
) -> Vec<u8> {
    let mut writer = station.start_update(|range, _| Some(list_range(range.get_requested_range())));
    for WholeTestimony { signature, leaves } in testimony {
        writer.add_testimony(signature.clone(), leaves.iter().map(Vec::as_slice));
    }
    let update = writer.finish(
        &FINGERPRINT,
        (&NONCE, 7, Vec::new()),
        Default::default(),
        create_signature,
    );
    Response::Update(update.into()).encode()
}

fn decode_update(message: &[u8]) -> Option<Box<SummaryUpdate>> {
    match Response::decode(message) {
        Ok(Response::Update(update)) => Some(update),
        _ => None,
    }
}

proptest! {
    #[test]
    fn follower_reconstructs_listings_testimony_and_digest(
        rounds in vec((generate_ranges(), generate_readings(), generate_readings(), 0..9u64, 0..3u8), 1..6),
    ) {
        let mut mirrors = [SummaryMirror::default(), SummaryMirror::default()];
        for (ranges, listed, testified, covered_ms, seal_count) in rounds {
            poll_ranges(&mut mirrors, &ranges);
            let [follower, station] = &mut mirrors;
            let list_range = |range: SensorRange| {
                let listing = Listing {
                    unsealed: create_leaf(range.sensor, &listed),
                    sealed: (0..seal_count).map(|number| [number; 32]).collect(),
                };
                (range.to_ms.min(range.from_ms.saturating_add(covered_ms.checked_sub(1).unwrap_or(u64::MAX))), listing)
            };
            let leaves = (0..4).map(|number| create_leaf(SensorId::new(CELL, number), &testified));
            let testimony = [WholeTestimony { signature: create_signature(&[4; 32]), leaves: leaves.collect() }];
            let update = decode_update(&encode_update(station, list_range, &testimony)).unwrap();
            let decoded = follower.apply_update(&update).unwrap();
            prop_assert_eq!(decoded.testimony, testimony);
            prop_assert_eq!(decoded.signature, create_signature(&follower.compute_digest(&FINGERPRINT, &NONCE, 7)));
            let actual = (follower.get_ranges().iter())
                .map(|range| (range.get_requested_range(), (range.get_covered_range().to_ms, follower.get_listing(range).to_listing())));
            prop_assert!(actual.eq(ranges.iter().map(|range| (*range, list_range(*range)))));
        }
    }

    #[test]
    fn a_changed_byte_is_rejected_or_leaves_the_signed_listings_intact(
        ranges in generate_ranges(),
        readings in generate_readings(),
        (offset, mask) in (any::<prop::sample::Index>(), 1..=255u8),
    ) {
        let mut mirrors = [SummaryMirror::default(), SummaryMirror::default()];
        poll_ranges(&mut mirrors, &ranges);
        let [follower, station] = &mut mirrors;
        let list_range = |range: SensorRange| {
            (range.to_ms, Listing { unsealed: create_leaf(range.sensor, &readings), sealed: Vec::new() })
        };
        let mut message = encode_update(station, list_range, &[]);
        let edit_bytes = message.len() - KEY_PROOF_BYTES - 64;
        message[offset.index(edit_bytes)] ^= mask;
        if let Some(update) = decode_update(&message)
            && let Ok(decoded) = follower.apply_update(&update)
            && decoded.signature.bytes[..32] == follower.compute_digest(&FINGERPRINT, &NONCE, update.as_of_ms)
        {
            let listings = follower.get_ranges().iter().map(|range| follower.get_listing(range).to_listing());
            prop_assert!(listings.eq(ranges.iter().map(|range| list_range(*range).1)));
        }
    }
}

#[test]
fn overlapping_empty_and_foreign_ranges_are_rejected() {
    let create_range = |number, from_ms, to_ms| SensorRange {
        sensor: SensorId::new(CELL, number),
        from_ms,
        to_ms,
    };
    let foreign = SensorRange {
        sensor: SensorId(0),
        ..create_range(0, 0, 1)
    };
    for (ranges, is_valid) in [
        (vec![create_range(0, 0, 5), create_range(0, 5, 9)], true),
        (vec![create_range(0, 0, 6), create_range(0, 5, 9)], false),
        (vec![create_range(0, 5, 5)], false),
        (vec![foreign], false),
    ] {
        let mut mirror = SummaryMirror::<()>::default();
        let changes = mirror.compute_range_changes(&ranges);
        assert_eq!(
            mirror.apply_range_changes(CELL, &changes).is_ok(),
            is_valid,
            "{ranges:?}"
        );
    }
}

#[test]
fn a_regular_reading_and_its_certificate_take_under_two_bytes() {
    const SENSOR_COUNT: u32 = 1000;
    let mut mirrors = [SummaryMirror::default(), SummaryMirror::default()];
    let mut size_bytes = 0;
    for count in 3..5 {
        let mut readings = Vec::from_iter((0..count).map(TestReading::new));
        readings[count as usize - 1].received_s = UNCERTIFIED;
        let ranges = Vec::from_iter((0..SENSOR_COUNT).map(|number| SensorRange {
            sensor: SensorId::new(CELL, number),
            from_ms: 0,
            to_ms: u64::MAX,
        }));
        poll_ranges(&mut mirrors, &ranges);
        let list_range = |range: SensorRange| {
            let (unsealed, sealed) = (encode_leaf(range.sensor, &readings), Vec::new());
            (range.to_ms, Listing { unsealed, sealed })
        };
        size_bytes = encode_update(&mut mirrors[1], list_range, &[]).len();
    }
    assert!(size_bytes < 2 * SENSOR_COUNT as usize, "{size_bytes}");
}

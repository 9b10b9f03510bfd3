//! Segments: lossless compression, proofs, untrusted bytes, and the store's paging and scrub.

use std::io::ErrorKind;
use std::sync::Arc;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{LeafRef, LeafWriter, MerkleTree, Signature, UNCERTIFIED, hash_leaf};
use pastnet_protocol::{CellId, ClockError, Decimal, Payload, ReadingRef, SensorId, StationId};
use pastnet_storage::{
    MAX_LEAF_READINGS, MemoryFileSystem, PowerLoss, Segment, SegmentReader, SegmentStore,
};
use proptest::prelude::*;

const CELL: CellId = CellId(3);
const DAY_MS: u64 = 86_400_000;

fn create_leaf(number: u32, timestamps_ms: impl IntoIterator<Item = u64>) -> Vec<u8> {
    let mut writer = LeafWriter::new(SensorId::new(CELL, number));
    for (index, timestamp_ms) in (0u32..).zip(timestamps_ms) {
        let value = Decimal::new(i64::from(index * (number + 7) % 97), 1);
        let payload = Payload::encode(ClockError::from_ms(4000), 0, &[Some(value)]).unwrap();
        let reading = ReadingRef {
            index,
            timestamp_ms,
            payload: &payload,
        };
        writer.push(reading, (timestamp_ms / 1000) as u32 + 2);
    }
    writer.finish()
}

fn create_signed_segment(leaves: &[Vec<u8>]) -> Segment {
    let mut segment = Segment::build(CELL, leaves).unwrap();
    let signature = Signature {
        station: StationId(1),
        period: 2,
        key_proof: vec![3; 4],
        bytes: [5; 64],
    };
    segment.set_signatures(vec![signature]);
    segment
}

fn create_sample_segment() -> Segment {
    let leaves: Vec<_> = (0..6)
        .map(|number| create_leaf(number, (0..90).map(|i| i * 10_000)))
        .collect();
    create_signed_segment(&leaves)
}

#[test]
fn cached_and_decoded_groups_yield_the_same_leaves_and_file() {
    // Every second group spans 90 ms and is cached. The others span 15 minutes.
    let leaves = Vec::from_iter((0..18).map(|number| {
        let step_ms = [1, 10_000][number as usize / 4 % 2];
        create_leaf(number, (0..90).map(|index| index * step_ms))
    }));
    let segment = Segment::collect(CELL, leaves.iter()).unwrap();
    assert_eq!(Vec::from_iter(segment.list_leaves()), leaves);
    let expected_bytes = Segment::build(CELL, &leaves).unwrap().to_bytes();
    assert_eq!(segment.to_bytes(), expected_bytes);
}

fn generate_leaf(number: u32) -> impl Strategy<Value = Vec<u8>> {
    let mantissa = prop_oneof![4 => -30i64..30, 4 => (-5i64..5).prop_map(|x| x * 100), 1 => any::<i64>(), 1 => Just(i64::MIN)];
    let scale = prop_oneof![20 => 0u8..3, 1 => 0u8..=38];
    let value =
        prop::option::weighted(0.9, (mantissa, scale).prop_map(|(m, s)| Decimal::new(m, s)));
    let values = prop_oneof![9 => prop::collection::vec(value.clone(), 1), 1 => prop::collection::vec(value, 0..=16)];
    let step_ms = prop_oneof![8 => Just(10_000), 1 => any::<u64>()];
    let received_s = prop_oneof![0u32..4, any::<u32>()];
    let row = (
        1u32..3,
        step_ms,
        received_s,
        0u32..24,
        prop_oneof![Just(0), any::<u32>()],
        values,
    );
    prop::collection::vec(row, 1..40).prop_map(move |rows| {
        let mut writer = LeafWriter::new(SensorId::new(CELL, number));
        let (mut index, mut timestamp_ms) = (number, 0u64);
        for (index_step, step_ms, received_s, clock_bits, skipped_count, values) in rows {
            (index, timestamp_ms) = (index + index_step, timestamp_ms.wrapping_add(step_ms));
            let payload =
                Payload::encode(ClockError::from_ms(1 << clock_bits), skipped_count, &values)
                    .unwrap();
            writer.push(
                ReadingRef {
                    index,
                    timestamp_ms,
                    payload: &payload,
                },
                received_s,
            );
        }
        writer.finish()
    })
}

proptest! {
    #[test]
    fn leaves_and_proofs_round_trip(
        leaves in (1u32..14).prop_flat_map(|count| (0..count).map(|i| generate_leaf(2 * i + 1)).collect::<Vec<_>>())
    ) {
        let bytes = create_signed_segment(&leaves).to_bytes();
        let (segment, decoded) = Segment::parse(&bytes).unwrap();
        prop_assert_eq!(&decoded, &leaves);
        prop_assert_eq!(&Vec::from_iter(segment.list_leaves()), &leaves);
        let tree = MerkleTree::from_leaf_hashes(leaves.iter().map(|leaf| hash_leaf(leaf)).collect());
        prop_assert_eq!(segment.statement().root, tree.root());
        let mut reader = SegmentReader::from_bytes(&bytes).unwrap();
        let indices = Vec::from_iter((0..20).step_by(3));
        let extract = |max_bytes| Segment::parse(&reader.extract_leaves(&indices, max_bytes).unwrap()).unwrap().1;
        prop_assert_eq!(extract(usize::MAX), Vec::from_iter(leaves.iter().step_by(3).cloned()));
        prop_assert_eq!(extract(leaves[0].len()), &leaves[..1]);
        prop_assert_eq!(reader.extract_leaves(&[0, 0], usize::MAX), None);
        prop_assert_eq!(reader.extract_leaves(&[0, u32::MAX, 1], usize::MAX), reader.extract_leaves(&[0], usize::MAX));
        for (index, leaf) in leaves.iter().enumerate() {
            let sensor = LeafRef::parse(leaf).unwrap().sensor();
            let excerpt = reader.read_excerpt(sensor).unwrap().unwrap();
            prop_assert_eq!((&excerpt.leaf, excerpt.leaf_index as usize), (leaf, index));
            prop_assert_eq!(excerpt.proof, tree.prove(index));
            prop_assert_eq!(&reader.read_leaf(sensor).unwrap().unwrap().bytes, leaf);
            prop_assert!(reader.read_leaf(SensorId(sensor.0 - 1)).unwrap().is_none());
        }
    }

    /// An attacker recomputes the checksums, so the decoder itself must withstand any bytes.
    #[test]
    fn tampering_with_valid_checksums_never_changes_the_leaves(
        leaves in (generate_leaf(0), generate_leaf(1)),
        changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let leaves = [leaves.0, leaves.1];
        let mut bytes = Segment::build(CELL, &leaves).unwrap().to_bytes();
        let body_offset = 16 + u32::from_le_bytes(bytes[8..12].try_into().unwrap()) as usize;
        for (index, byte) in changes {
            *index.get_mut(&mut bytes[16..]) = byte;
        }
        let checksum = crc32fast::hash(&bytes[body_offset..]);
        bytes[body_offset - 36..][..4].copy_from_slice(&checksum.to_le_bytes());
        let checksum = crc32fast::hash(&bytes[16..body_offset]);
        bytes[12..16].copy_from_slice(&checksum.to_le_bytes());
        if let Ok((_, decoded)) = Segment::parse(&bytes) {
            prop_assert_eq!(decoded, leaves);
        }
    }
}

#[test]
fn damaged_group_hides_only_the_sensors_of_its_range() {
    let get_id = |number| SensorId::new(CELL, number);
    for (leaf_count, expected_last) in [(5, get_id(8)), (6, SensorId(u32::MAX))] {
        let leaves = Vec::from_iter((0..leaf_count).map(|it| create_leaf(2 * it, 0..90)));
        let mut bytes = create_signed_segment(&leaves).to_bytes();
        *bytes.last_mut().unwrap() ^= 1;
        let reader = SegmentReader::from_bytes(&bytes).unwrap();
        let (intact, lost_sensors) = reader.read_intact_leaves().unwrap();
        assert_eq!(
            Vec::from_iter(intact.into_iter().map(|it| it.bytes)),
            leaves[..4]
        );
        assert_eq!(lost_sensors, [get_id(8)..=expected_last]);
    }
}

#[test]
fn every_corrupt_byte_and_truncation_is_rejected() {
    let bytes = create_sample_segment().to_bytes();
    for offset in 0..bytes.len() {
        let mut corrupt = bytes.clone();
        corrupt[offset] ^= 1;
        assert_eq!(
            Segment::parse(&corrupt).unwrap_err().kind(),
            ErrorKind::InvalidData
        );
        assert_eq!(
            Segment::parse(&bytes[..offset]).unwrap_err().kind(),
            ErrorKind::InvalidData
        );
    }
}

#[test]
fn invalid_leaf_lists_are_rejected() {
    let (first, second) = (create_leaf(0, [1]), create_leaf(1, [1]));
    for leaves in [
        vec![],
        vec![create_leaf(0, [])],
        vec![second, first.clone()],
        vec![first.clone(); 2],
    ] {
        assert_eq!(
            Segment::build(CELL, &leaves).unwrap_err().kind(),
            ErrorKind::InvalidData
        );
    }
    assert!(Segment::build(CellId(4), &[first]).is_err());
    let oversized = create_leaf(0, 0..=MAX_LEAF_READINGS as u64);
    assert_eq!(
        Segment::build(CELL, &[oversized]).unwrap_err().kind(),
        ErrorKind::FileTooLarge
    );
}

#[test]
fn pages_hold_exactly_the_overlapping_leaves() {
    let store = SegmentStore::open(Arc::new(MemoryFileSystem::new(0)), "segments");
    let mut all_leaves = Vec::new();
    for day in 0..100 {
        // Sensor 0 is often late, which makes the segment wide.
        let late_day = if day % 3 == 0 { day / 2 } else { day };
        let ranges =
            [(late_day, late_day), (day, day + 1)].map(|(a, b)| (a * DAY_MS + 1, b * DAY_MS + 9));
        let leaves: Vec<_> = (0..)
            .zip(ranges)
            .map(|(number, (a, b))| create_leaf(number, [a, b]))
            .collect();
        store.insert(&create_signed_segment(&leaves)).unwrap();
        all_leaves.extend((0..).zip(ranges).zip(leaves));
    }
    for (number, budget_bytes) in [
        (0, 0),
        (1, 0),
        (0, 30_000),
        (1, 30_000),
        (1, usize::MAX),
        (2, 30_000),
    ] {
        let (sensor, mut from_ms, to_ms) = (
            SensorId::new(CELL, number),
            10 * DAY_MS + 5,
            80 * DAY_MS + 1,
        );
        while from_ms < to_ms {
            let page = store
                .begin_scan(budget_bytes)
                .unwrap()
                .find_leaves(SensorRange::new(sensor, from_ms, to_ms))
                .unwrap();
            assert!(page.until_ms > from_ms && page.until_ms <= to_ms);
            assert!(budget_bytes == usize::MAX || page.sealed.len() < 12);
            let mut expected: Vec<&Vec<u8>> = (all_leaves.iter())
                .filter(|((owner, range), _)| {
                    *owner == number && range.0 < page.until_ms && range.1 >= from_ms
                })
                .map(|(_, leaf)| leaf)
                .collect();
            let mut scan = store.begin_scan(usize::MAX).unwrap();
            let excerpts = scan
                .find_excerpts(SensorRange::new(sensor, from_ms, page.until_ms))
                .unwrap()
                .excerpts;
            let mut actual: Vec<_> = page.sealed.iter().map(|leaf| &leaf.bytes).collect();
            assert!(
                excerpts
                    .iter()
                    .map(|excerpt| &excerpt.leaf)
                    .eq(actual.iter().copied())
            );
            expected.sort();
            actual.sort();
            assert_eq!(actual, expected);
            from_ms = page.until_ms;
        }
    }

    let mut listed = Vec::new();
    while let page @ [_, ..] = &store.list(0, u64::MAX, listed.last().copied(), 7).unwrap()[..] {
        listed.extend_from_slice(page);
    }
    assert!(listed.len() == 100 && listed.is_sorted());
}

#[test]
fn another_sensors_old_timestamp_in_every_segment_does_not_enlarge_a_page() {
    let store = SegmentStore::open(Arc::new(MemoryFileSystem::new(0)), "segments");
    let expected = Vec::from_iter((1..=100).map(|day| create_leaf(0, [day * DAY_MS])));
    for leaf in &expected {
        let leaves = [leaf.clone(), create_leaf(1, [5])];
        store.insert(&create_signed_segment(&leaves)).unwrap();
    }
    let (mut range, mut actual) = (
        SensorRange::new(SensorId::new(CELL, 0), 0, u64::MAX),
        Vec::new(),
    );
    while range.from_ms < range.to_ms {
        let page = store
            .begin_scan(30_000)
            .unwrap()
            .find_leaves(range)
            .unwrap();
        assert!(page.sealed.len() < 12 && page.until_ms > range.from_ms);
        actual.extend(page.sealed.into_iter().map(|leaf| leaf.bytes));
        range.from_ms = page.until_ms;
    }
    assert_eq!(actual, expected);
}

#[test]
fn a_skipped_span_hides_only_its_signed_segments_and_only_while_it_is_set() {
    let store = SegmentStore::open(Arc::new(MemoryFileSystem::new(0)), "segments");
    let leaves = Vec::from_iter((0..100).map(|step| create_leaf(0, [step * 10 * DAY_MS])));
    for (index, leaf) in leaves.iter().enumerate() {
        let segment = match index {
            50 => Segment::build(CELL, &[leaf]).unwrap(),
            _ => create_signed_segment(std::slice::from_ref(leaf)),
        };
        store.insert(&segment).unwrap();
    }
    let mut scan = store.begin_scan(usize::MAX).unwrap();
    for (span_ms, sealed_count) in [(15 * DAY_MS..985 * DAY_MS, 3), (0..0, 99)] {
        scan.set_skipped_spans([span_ms, 0..0]);
        let range = SensorRange::new(SensorId::new(CELL, 0), 0, u64::MAX);
        let page = scan.find_leaves(range).unwrap();
        assert_eq!(
            (page.sealed.len(), page.uncertified.len()),
            (sealed_count, 1)
        );
    }
}

#[test]
fn unsigned_and_uncertified_leaves_have_no_excerpts() {
    let sensor = SensorId::new(CELL, 0);
    let certified_leaf = create_leaf(0, [5]);
    let mut uncertified_leaf = LeafWriter::new(sensor);
    for (reading, _) in LeafRef::parse(&certified_leaf).unwrap().iter() {
        uncertified_leaf.push(reading, UNCERTIFIED);
    }
    for segment in [
        Segment::build(CELL, &[certified_leaf]).unwrap(),
        create_signed_segment(&[uncertified_leaf.finish()]),
    ] {
        let store = SegmentStore::open(Arc::new(MemoryFileSystem::new(0)), "segments");
        store.insert(&segment).unwrap();
        let mut scan = store.begin_scan(1 << 20).unwrap();
        let page = scan.find_leaves(SensorRange::new(sensor, 0, 6)).unwrap();
        assert_eq!((page.sealed.len(), page.uncertified.len()), (0, 1));
        let page = scan.find_excerpts(SensorRange::new(sensor, 0, 6)).unwrap();
        assert_eq!((page.excerpts.len(), page.uncertified.len()), (0, 1));
    }
}

#[test]
fn cached_lookup_keeps_at_most_16_segments_open() {
    let store = SegmentStore::open(Arc::new(MemoryFileSystem::new(0)), "segments");
    let range = SensorRange::new(SensorId::new(CELL, 0), 0, DAY_MS);
    for segment_count in 1..=17 {
        let segment = create_signed_segment(&[create_leaf(0, [segment_count])]);
        store.insert(&segment).unwrap();
        // Opening a segment is charged to the budget.
        let [first_bytes, second_bytes] =
            [(); 2].map(|()| store.find_leaves_cached(range, 1 << 20).unwrap().1);
        assert_eq!(second_bytes < first_bytes, segment_count <= 16);
    }
}

#[test]
fn scrub_finds_corruption_and_lookups_fail_until_it_is_repaired() {
    for seed in 0..40 {
        let file_system = MemoryFileSystem::new(seed);
        let mut store = SegmentStore::open(Arc::new(file_system.clone()), "segments");
        let segments =
            [0, 20, 40].map(|day| create_signed_segment(&[create_leaf(0, [day * DAY_MS])]));
        segments
            .iter()
            .for_each(|segment| store.insert(segment).unwrap());
        file_system.corrupt_random_byte("segments").unwrap();
        for _ in &segments {
            store.scrub_next().unwrap();
        }
        let [damaged] = store.list_damaged()[..] else {
            panic!("expected one damaged segment")
        };
        let find_leaves = || {
            store.begin_scan(1 << 20)?.find_leaves(SensorRange::new(
                SensorId::new(CELL, 0),
                0,
                u64::MAX,
            ))
        };
        assert_eq!(find_leaves().unwrap_err().kind(), ErrorKind::InvalidData);
        store
            .insert(
                segments
                    .iter()
                    .find(|segment| segment.id() == damaged)
                    .unwrap(),
            )
            .unwrap();
        assert!(store.list_damaged().is_empty());
        assert_eq!(find_leaves().unwrap().sealed.len(), 3);
    }
}

#[test]
fn insert_is_atomic_at_each_call() {
    let segment = create_sample_segment();
    for (call, seed) in (0..7).flat_map(|call| (0..8).map(move |seed| (call, seed))) {
        let file_system = MemoryFileSystem::new(seed);
        let store = SegmentStore::open(Arc::new(file_system.clone()), "segments");
        file_system.fail_calls_after(call);
        let is_inserted = store.insert(&segment).is_ok();
        file_system.lose_power(PowerLoss::Tear);
        file_system.clear_faults();
        match store.list(0, u64::MAX, None, 9).unwrap().pop() {
            Some(id) => assert_eq!(
                store.read_chunk(&id, 0, usize::MAX).unwrap().0,
                segment.to_bytes()
            ),
            None => assert!(!is_inserted),
        }
    }
}

#[test]
fn quantized_values_take_less_space_than_their_digits() {
    let mut writer = LeafWriter::new(SensorId::new(CELL, 0));
    for index in 0..4000u32 {
        let level =
            i64::from(crc32fast::hash(&index.to_le_bytes()).wrapping_mul(0x9e37_79b9) >> 29);
        let value = Decimal::new(level * 1_000_003 + level * level, 6);
        let payload = Payload::encode(ClockError::UNKNOWN, 0, &[Some(value)]).unwrap();
        writer.push(
            ReadingRef {
                index,
                timestamp_ms: 0,
                payload: &payload,
            },
            9,
        );
    }
    let leaves = [writer.finish()];
    let bytes = Segment::build(CELL, &leaves).unwrap().to_bytes();
    assert!(bytes.len() < 3000, "{} bytes", bytes.len());
    assert_eq!(Segment::parse(&bytes).unwrap().1, leaves);
}

#[test]
fn scan_without_the_testimony_cost_has_budget_left_after_a_long_leaf() {
    let leaf = create_leaf(0, (0..2000).map(|index| index * 10_000));
    let budget_bytes = 4 * leaf.len();
    let mut segment = create_signed_segment(&[leaf]);
    segment.set_testimony(vec![1; 100]).unwrap();
    let store = SegmentStore::open(Arc::new(MemoryFileSystem::new(0)), "segments");
    store.insert(&segment).unwrap();
    let begin_scan = || store.begin_scan(budget_bytes).unwrap();
    let scans = [begin_scan(), begin_scan().exclude_testimony_cost()];
    let are_exhausted = scans.map(|mut scan| {
        let range = SensorRange::new(SensorId::new(CELL, 0), 0, 1);
        assert_eq!(scan.find_leaves(range).unwrap().sealed.len(), 1);
        scan.is_exhausted()
    });
    assert_eq!(are_exhausted, [true, false]);
}

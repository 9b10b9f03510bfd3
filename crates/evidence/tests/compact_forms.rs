//! The wire forms in which leaves and excerpts share their bytes.

use pastnet_evidence::read::{Cursor, EvidenceBundle, LeafColumns, Response};
use pastnet_evidence::test_support::*;
use pastnet_evidence::*;
use pastnet_protocol::{Decimal, SensorId, StationId};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;

/// Returns the excerpts of all `leaves` of one testimony. Its signature is not valid.
fn create_excerpts(station: u16, leaves: Vec<Vec<u8>>) -> Vec<Excerpt> {
    let tree = MerkleTree::from_leaf_hashes(leaves.iter().map(|leaf| hash_leaf(leaf)).collect());
    let signature = Signature {
        station: StationId(station),
        period: 1,
        key_proof: vec![7; KEY_PROOF_BYTES],
        bytes: [9; 64],
    };
    let create_excerpt = |(leaf_index, leaf)| Excerpt {
        statement: Statement::from_tree(StatementKind::Testimony, CELL, &tree),
        signatures: vec![signature.clone()],
        leaf_index,
        leaf,
        proof: tree.prove(leaf_index as usize),
    };
    (0..).zip(leaves).map(create_excerpt).collect()
}

fn generate_leaf() -> impl Strategy<Value = Vec<u8>> {
    let index = prop_oneof![0..6_u32, any::<u32>()];
    let timestamp_ms = prop_oneof![START_MS..START_MS + 3, any::<u64>()];
    let received_s = prop_oneof![0..4_u32, Just(u32::MAX), any::<u32>()];
    let entries = btree_map((index, timestamp_ms, vec(0..2_u8, 0..3)), received_s, 0..8);
    let valid = (prop_oneof![0..3_u32, any::<u32>()], entries).prop_map(|(sensor, entries)| {
        let create_reading = |((index, timestamp_ms, payload), received_s)| TestReading {
            index,
            timestamp_ms,
            payload,
            received_s,
        };
        encode_leaf(
            SensorId(sensor),
            &Vec::from_iter(entries.into_iter().map(create_reading)),
        )
    });
    prop_oneof![9 => valid, 1 => vec(any::<u8>(), 0..9)]
}

proptest! {
    #[test]
    fn any_leaves_round_trip(leaves in vec(generate_leaf(), 0..40)) {
        let columns = LeafColumns::encode(leaves.iter().map(Vec::as_slice));
        prop_assert_eq!(columns.decode().unwrap(), leaves);
    }

    #[test]
    fn any_subset_of_a_statement_keeps_its_proofs(is_included in vec(any::<bool>(), 1..40)) {
        let leaves = (0..is_included.len() as u32).map(|number| encode_leaf(SensorId(number), &[]));
        let mut excerpts = create_excerpts(0, leaves.collect());
        excerpts.retain(|excerpt| is_included[excerpt.leaf_index as usize]);
        prop_assert_eq!(EvidenceBundle::from(excerpts.clone()).into_vec(), excerpts);
    }
}

#[test]
fn testimony_of_seven_slots_takes_under_ten_bytes_per_reading() {
    const SENSOR_COUNT: u32 = 200;
    const WINDOW_COUNT: u32 = 5;
    let create_leaf = |number: u32, window: u32| {
        let create_reading = |index: u32| {
            let mantissa = (number * 7919 + index * index * 31) % 10_000;
            TestReading::new(index).with_values(&[Some(Decimal::new(mantissa.into(), 2))])
        };
        let readings: Vec<_> = (5 * window..5 * window + 5).map(create_reading).collect();
        encode_leaf(SensorId::new(CELL, number), &readings)
    };
    let mut excerpts = Vec::new();
    for (station, window) in
        (0..7).flat_map(|station| (0..WINDOW_COUNT).map(move |window| (station, window)))
    {
        let leaves = (0..SENSOR_COUNT).map(|number| create_leaf(number, window));
        excerpts.extend(create_excerpts(station, leaves.collect()));
    }
    let response = Response::Evidence {
        excerpts: excerpts.into(),
        complete: Cursor::default(),
    };
    let bytes = response.encode();
    assert!(
        bytes.len() < 10 * (5 * SENSOR_COUNT * WINDOW_COUNT) as usize,
        "{}",
        bytes.len()
    );
    assert_eq!(Response::decode(&bytes), Ok(response));
}

#[test]
fn expansion_ends_at_the_memory_limit() {
    let leaves = (0..1000).map(|number| encode_leaf(SensorId(number), &[]));
    let bundle = EvidenceBundle::from(create_excerpts(0, leaves.collect()));
    let excerpt_count = bundle.select_excerpts(500_000, |_| true).len();
    assert!((300..500).contains(&excerpt_count), "{excerpt_count}");
}

/// Segments of version 3 hold this encoding.
#[test]
fn stored_bundle_stays_readable() {
    let create_leaf =
        |number| encode_leaf(SensorId::new(CELL, number), &create_readings(number..40));
    let mut excerpts = create_excerpts(3, (0..5).map(create_leaf).collect());
    excerpts.remove(1);
    let bundle = EvidenceBundle::decode(include_bytes!("golden/bundle-v1")).unwrap();
    assert_eq!(bundle.into_vec(), excerpts);
}

/// An hour of a cell with 950 sensors at 10 s, whose testimony has one reading in each leaf.
#[test]
fn stored_testimony_of_a_full_seal_is_readable() {
    const SENSOR_COUNT: u32 = 950;
    const READING_COUNT: u32 = 360;
    const SIGNER_COUNT: u16 = 5;
    let mut bundle = EvidenceBundle::default();
    for index in 0..READING_COUNT {
        let create_leaf =
            |number| encode_leaf(SensorId::new(CELL, number), &[TestReading::new(index)]);
        let leaves = Vec::from_iter((0..SENSOR_COUNT).map(create_leaf));
        let mut excerpts = create_excerpts(0, leaves);
        excerpts.iter_mut().for_each(|it| it.proof.clear());
        for station in 0..SIGNER_COUNT {
            (excerpts.iter_mut()).for_each(|it| it.signatures[0].station = StationId(station));
            bundle.add_excerpts(excerpts.clone());
        }
    }
    assert!(EvidenceBundle::decode(&bundle.encode()) == Ok(bundle));
}

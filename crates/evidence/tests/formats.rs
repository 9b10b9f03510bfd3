//! Merkle trees, leaves, signatures and messages: vectors, golden files and malformed input.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use pastnet_evidence::read::*;
use pastnet_evidence::test_support::*;
use pastnet_evidence::*;
use pastnet_protocol::{SensorId, StationId};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;

static TEST_CELL: LazyLock<TestCell> = LazyLock::new(|| TestCell::new(1));

/// The leaves and roots of the Certificate Transparency reference implementation's tests.
#[test]
fn merkle_roots_match_the_rfc_6962_vectors() {
    let leaves = [
        "",
        "00",
        "10",
        "2021",
        "3031",
        "40414243",
        "5051525354555657",
        "606162636465666768696a6b6c6d6e6f",
    ];
    let roots = [
        "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
        "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d",
        "fac54203e7cc696cf0dfcb42c92a1d9dbaf70ad9e621f4bd8d98662f00e3c125",
        "aeb6bcfe274b70a14fb067a5e5578264db0fa9b51af5e0ba159158f329e06e77",
        "d37ee418976dd95753c1c73862b9398fa2a2cf9b4ff0fdfe8b30cd95209614b7",
        "4e3bbb1f7b478dcfe71fb631631519a3bca12c9aefca1612bfce4c13a86264d4",
        "76e67dadbcdf1e10e1b74ddc608abd2f98dfb16fbce75277b5232a127f2087ef",
        "ddb89be403809e325750d3d263cd78929c2942b7942a34b77e122c9594a74c8c",
        "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328",
    ];
    let hashes = leaves.map(|leaf| hash_leaf(&hex::decode(leaf).unwrap()));
    for (count, root) in roots.into_iter().enumerate() {
        assert_eq!(
            hex::encode(MerkleTree::from_leaf_hashes(hashes[..count].to_vec()).root()),
            root
        );
    }
}

#[test]
fn proof_fits_only_its_own_leaf_and_index() {
    for count in 1..=33_u32 {
        let hashes: Vec<Hash> = (0..count)
            .map(|index| hash_leaf(&index.to_be_bytes()))
            .collect();
        let tree = MerkleTree::from_leaf_hashes(hashes.clone());
        for index in 0..count {
            let (hash, proof) = (hashes[index as usize], tree.prove(index as usize));
            for claimed_index in 0..=count {
                let is_accepted =
                    compute_proof_root(hash, claimed_index, count, &proof) == Some(tree.root());
                assert_eq!(is_accepted, claimed_index == index);
            }
            assert_eq!(
                compute_proof_root(hash, index, count, &[&proof[..], &[hash]].concat()),
                None
            );
        }
    }
}

#[test]
fn leaf_rejects_every_non_canonical_form() {
    let parse = |entries: &str| {
        LeafRef::parse(&hex::decode(format!("00000001{}", entries.replace(' ', ""))).unwrap())
            .map(|leaf| leaf.len())
    };
    assert_eq!(parse("01 02 04 01 5c  00 00 00 01 5c"), Ok(2));
    let malformed = [
        ("padded integer", "8100 02 04 01 5c"),
        ("integer above 64 bits", "01 ffffffffffffffffff02 04 01 5c"),
        (
            "index above 32 bits",
            "ffffffff0f 02 04 01 5c  01 00 00 01 5c",
        ),
        ("negative received_s", "01 02 01 01 5c"),
        ("truncated payload", "01 02 04 02 5c"),
        ("repeated reading", "01 02 04 01 5c  00 01 00 01 5c"),
        (
            "descending timestamp at one index",
            "01 02 04 01 5c  00 03 00 01 5c",
        ),
        (
            "oversized payload",
            &format!("01 02 04 b801 {}", "00".repeat(184)),
        ),
    ];
    for (name, entries) in malformed {
        assert!(parse(entries).is_err(), "{name}");
    }
}

fn list_leaf_readings(leaf: LeafRef<'_>) -> Vec<TestReading> {
    let readings = leaf.iter().map(|(reading, received_s)| TestReading {
        index: reading.index,
        timestamp_ms: reading.timestamp_ms,
        payload: reading.payload.to_vec(),
        received_s,
    });
    readings.collect()
}

fn create_messages() -> Vec<Vec<u8>> {
    let (cell, readings) = (&*TEST_CELL, create_readings(0..3));
    let seal = cell.sign_seal(0..5, &readings);
    let summary = cell.sign_summary(
        0,
        0..u64::MAX,
        START_MS,
        &create_listing(&readings, std::slice::from_ref(&seal)),
    );
    vec![
        Request::Summary {
            nonce: [1; 16],
            lease_ms: 0,
            selection: summary.body.selection.clone(),
        }
        .encode(),
        Request::WriteBack {
            cell: CELL,
            excerpts: cell.sign_testimony(0..1, &readings),
        }
        .encode(),
        Response::Summary(summary, Default::default()).encode(),
        Response::Evidence {
            excerpts: vec![seal].into(),
            complete: Cursor::default(),
        }
        .encode(),
        Response::Records(cell.registry.list_records().cloned().collect()).encode(),
    ]
}

static MESSAGES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(create_messages);

proptest! {
    #[test]
    fn leaf_round_trips(entries in btree_map(any::<(u32, u64, [u8; 3])>(), any::<u32>(), 0..20)) {
        let readings: Vec<TestReading> = (entries.into_iter())
            .map(|((index, timestamp_ms, payload), received_s)| TestReading { index, timestamp_ms, payload: payload.to_vec(), received_s })
            .collect();
        let bytes = encode_leaf(SENSOR, &readings);
        prop_assert_eq!(list_leaf_readings(LeafRef::parse(&bytes).unwrap()), readings);
    }

    #[test]
    fn accepted_leaf_has_one_encoding(bytes in vec(prop_oneof![8 => 0..3_u8, 1 => any::<u8>()], 4..16)) {
        if let Ok(leaf) = LeafRef::parse(&bytes) {
            prop_assert_eq!(&encode_leaf(leaf.sensor(), &list_leaf_readings(leaf)), &bytes);
        }
    }

    /// Whatever still verifies after a corruption must state what the original stated.
    #[test]
    fn corrupted_message_proves_nothing_new(message in 0..5_usize, byte_index: prop::sample::Index, mask in 1..=255_u8) {
        let (registry, mut verifier) = (&TEST_CELL.registry, SignatureVerifier::default());
        let mut bytes = MESSAGES[message].clone();
        *byte_index.get_mut(&mut bytes) ^= mask;
        let mut excerpts = match Request::decode(&bytes) {
            Ok(Request::WriteBack { excerpts, .. }) => excerpts,
            _ => Vec::new(),
        };
        match Response::decode(&bytes) {
            Ok(Response::Evidence { excerpts: list, .. }) => excerpts = list.into_vec(),
            Ok(Response::Summary(summary, _)) if summary.verify(registry, &mut verifier).is_ok() => {
                let Ok(Response::Summary(original, _)) = Response::decode(&MESSAGES[2]) else { unreachable!() };
                prop_assert_eq!(summary.extract_excerpts(|_| true), original.extract_excerpts(|_| true));
            }
            Ok(Response::Records(records)) => prop_assert_eq!(registry.clone().insert_valid(records).0, []),
            _ => {}
        }
        for excerpt in verify_excerpts(registry, &mut verifier, excerpts).into_iter().flatten() {
            prop_assert_eq!(&excerpt.leaf, &encode_leaf(SENSOR, &create_readings(0..3)));
        }
    }
}

#[test]
fn message_with_another_version_or_trailing_bytes_is_rejected() {
    assert_eq!(
        Request::decode(&Request::Status.encode()),
        Ok(Request::Status)
    );
    assert!(matches!(
        Request::decode(&[255, 0]),
        Err(Error::UnsupportedVersion { version: 255, .. })
    ));
    assert!(Request::decode(&[Request::Status.encode(), vec![0]].concat()).is_err());
    assert!(Request::decode(&[]).is_err());
}

#[test]
fn selection_is_validated_and_cut_at_the_cursor() {
    let create_range = |number, from_ms, to_ms| SensorRange {
        sensor: SensorId::new(CELL, number),
        from_ms,
        to_ms,
    };
    let decode = |sensors| {
        Request::decode(
            &Request::Summary {
                nonce: [0; 16],
                lease_ms: 0,
                selection: Selection {
                    cell: CELL,
                    sensors,
                },
            }
            .encode(),
        )
    };
    assert!(decode(vec![create_range(1, 0, 1), create_range(1, 1, 2)]).is_err());
    assert!(decode(vec![create_range(1, 2, 1)]).is_err());
    assert!(
        decode(vec![SensorRange {
            sensor: SensorId(0),
            from_ms: 0,
            to_ms: 1
        }])
        .is_err()
    );
    assert!(decode((0..1025).map(|number| create_range(number, 0, 1)).collect()).is_err());

    let selection = Selection {
        cell: CELL,
        sensors: vec![create_range(1, 10, 20), create_range(2, 10, 20)],
    };
    let list_ends = |sensor_index, until_ms| {
        Vec::from_iter(
            selection
                .list_covered_ranges(Cursor {
                    sensor_index,
                    until_ms,
                })
                .map(|range| range.to_ms),
        )
    };
    assert_eq!(
        [
            list_ends(1, 10),
            list_ends(1, 15),
            list_ends(1, 99),
            list_ends(7, 0)
        ],
        [vec![20], vec![20, 15], vec![20, 20], vec![20, 20]]
    );
}

#[test]
fn excerpt_list_sends_each_key_proof_once() {
    let excerpts: Vec<Excerpt> = (1..20)
        .map(|count| TEST_CELL.sign_seal(0..5, &create_readings(0..count)))
        .collect();
    let response = Response::Evidence {
        excerpts: excerpts.clone().into(),
        complete: Cursor::default(),
    };
    assert!(response.encode().len() < 5 * KEY_PROOF_BYTES + 19 * 700);
    let Ok(Response::Evidence { excerpts: list, .. }) = Response::decode(&response.encode()) else {
        panic!("expected evidence")
    };
    assert_eq!(list.into_vec(), excerpts);
}

#[test]
fn signer_evolves_across_epochs_and_never_backwards() {
    let (registry, digest) = (&TEST_CELL.registry, [5; 32]);
    let (mut signer, mut verifier) = (TEST_CELL.signers[0].clone(), SignatureVerifier::default());
    let first = signer.period();
    let next_epoch = first.next_multiple_of(512);
    for period in [
        first,
        first + 1,
        next_epoch - 1,
        next_epoch,
        next_epoch + 5000,
        first + 29 * 8766,
    ] {
        signer.evolve_to(period).unwrap();
        signer = Signer::from_bytes(&signer.to_bytes()).unwrap();
        let signature = signer.sign(&digest);
        assert_eq!(
            (
                signature.period,
                verifier.verify(registry, &digest, &signature)
            ),
            (period, Ok(()))
        );
        assert!(signer.evolve_to(period - 1).is_err());
        // Periods that are 2^18 apart have the same leaf index in both trees.
        for claimed in [period - 1, period - 512, period - (1 << 18)] {
            assert!(
                verifier
                    .verify(
                        registry,
                        &digest,
                        &Signature {
                            period: claimed,
                            ..signature.clone()
                        }
                    )
                    .is_err()
            );
        }
        assert!(verifier.verify(registry, &[6; 32], &signature).is_err());
        assert!(
            verifier
                .verify(
                    registry,
                    &digest,
                    &Signature {
                        station: StationId(1),
                        ..signature
                    }
                )
                .is_err()
        );
    }
    assert!(signer.evolve_to(first + (1 << 18)).is_err());
}

/// A thief who edits the period in the stored state gets no valid signature for it.
#[test]
fn stolen_signer_state_cannot_sign_for_an_earlier_period() {
    use sha2::{Digest, Sha256};
    let mut signer = TEST_CELL.signers[0].clone();
    let earlier = signer.to_bytes();
    signer.evolve_to(signer.period() + 1).unwrap();
    let mut stolen = signer.to_bytes().to_vec();
    // The version, the station and the period take five bytes. The period seed is at 42..74.
    assert!(!stolen.windows(32).any(|bytes| bytes == &earlier[42..74]));
    stolen[..5].copy_from_slice(&earlier[..5]);
    assert!(
        Signer::from_bytes(&stolen).is_err(),
        "the checksum detects the change"
    );
    let content_end = stolen.len() - 32;
    let checksum = Sha256::digest(&stolen[1..content_end]);
    stolen[content_end..].copy_from_slice(&checksum);
    let signature = Signer::from_bytes(&stolen).unwrap().sign(&[5; 32]);
    assert_eq!(signature.period, signer.period() - 1);
    assert!(
        SignatureVerifier::default()
            .verify(&TEST_CELL.registry, &[5; 32], &signature)
            .is_err()
    );
}

#[test]
fn batch_verification_rejects_exactly_the_bad_excerpts() {
    let mut excerpts: Vec<Excerpt> = (0..80)
        .map(|index| TEST_CELL.sign_seal(0..5, &create_readings(index..index + 1)))
        .collect();
    excerpts.extend_from_within(..3);
    excerpts[1].signatures[4].bytes[0] ^= 1;
    excerpts[40].signatures[0].key_proof[700] ^= 1;
    excerpts[41].signatures.clear();
    excerpts[42].leaf_index = 0;
    excerpts[82].signatures[2].station = StationId(99);
    let mut verifier = SignatureVerifier::default();
    for cache_state in ["cold", "warm"] {
        let results = verify_excerpts(&TEST_CELL.registry, &mut verifier, excerpts.clone());
        let rejected = (0..results.len()).filter(|index| results[*index].is_err());
        assert_eq!(
            Vec::from_iter(rejected),
            [1, 40, 41, 42, 82],
            "{cache_state}"
        );
    }
}

#[test]
fn excerpt_needs_a_quorum_and_a_certifiable_leaf() {
    let verify =
        |excerpt: Excerpt| excerpt.verify(&TEST_CELL.registry, &mut SignatureVerifier::default());
    let readings = create_readings(0..2);
    assert_eq!(verify(TEST_CELL.sign_seal(0..5, &readings)), Ok(()));
    for stations in [[0, 1, 2, 3, 3], [0, 1, 2, 3, 8]] {
        assert_eq!(
            verify(TEST_CELL.sign_seal(stations, &readings)),
            Err(Error::TooFewSignatures {
                actual: 4,
                required: 5
            })
        );
    }
    assert!(
        verify(TEST_CELL.sign_seal(
            0..5,
            &[
                TestReading::new(0),
                TestReading::new(0).with_values(&[None])
            ]
        ))
        .is_err()
    );
    assert!(
        verify(TEST_CELL.sign_seal(
            0..5,
            &[TestReading::new(0).with_received_s(WITNESS_MISMATCH)]
        ))
        .is_err()
    );
}

fn compute_vectors() -> BTreeMap<&'static str, String> {
    // The first five records define the cell, and the sixth declares its sensor.
    let mut records = decode_records(include_bytes!("golden/registry-v1.txt")).unwrap();
    records.sort_by_key(Record::get_issued_at_ms);
    let (mut cell, fingerprint) = (TEST_CELL.clone(), TEST_CELL.registry.fingerprint());
    cell.registry = Registry::from_records(fingerprint, records[..5].to_vec()).unwrap();
    let readings = [(7, "52fa"), (8, "5c"), (9, "5001")].map(|(index, payload)| TestReading {
        payload: hex::decode(payload).unwrap(),
        ..TestReading::at_time(index, START_MS + u64::from(index - 7) * SAMPLE_PERIOD_MS)
    });
    let seal = cell.sign_seal([0], &readings);
    let summary = cell.sign_summary(
        0,
        START_MS..START_MS + 60_000,
        START_MS + 90_000,
        &create_listing(&[], std::slice::from_ref(&seal)),
    );
    let part = summary
        .extract_excerpts(|range| range.sensor == SENSOR)
        .remove(0);
    assert_eq!(
        part.compute_digest(&fingerprint),
        Ok(summary.body.digest(&fingerprint))
    );
    let record = records[5].clone();
    BTreeMap::from([
        ("fingerprint", fingerprint.to_string()),
        (
            "root_public_key",
            hex::encode(cell.root_key.get_public_key()),
        ),
        (
            "record",
            String::from_utf8(encode_records([&record])).unwrap(),
        ),
        ("record_id", hex::encode(record.id())),
        (
            "seal",
            format!(
                "cell {}, leaf_index {}, leaf_count {}",
                CELL.0, seal.leaf_index, seal.statement.leaf_count
            ),
        ),
        ("seal_leaf", hex::encode(&seal.leaf)),
        ("seal_proof", hex::encode(seal.proof.as_flattened())),
        ("seal_root", hex::encode(seal.statement.root)),
        (
            "seal_digest",
            hex::encode(seal.statement.digest(&fingerprint)),
        ),
        (
            "signature",
            format!("of seal_digest, period {}", seal.signatures[0].period),
        ),
        ("signature_bytes", hex::encode(seal.signatures[0].bytes)),
        (
            "signature_key_proof",
            hex::encode(&seal.signatures[0].key_proof),
        ),
        (
            "signing_root",
            hex::encode(cell.signers[0].get_signing_root()),
        ),
        (
            "summary",
            format!(
                "{:?}, as_of_ms {}, leaf_index 0, leaf_count 2, lists seal_leaf only",
                part.range, part.as_of_ms
            ),
        ),
        ("summary_nonce", hex::encode(part.nonce)),
        ("summary_proof", hex::encode(part.proof.as_flattened())),
        (
            "summary_record_ids",
            hex::encode(part.record_ids.as_flattened()),
        ),
        (
            "summary_digest",
            hex::encode(summary.body.digest(&fingerprint)),
        ),
    ])
}

/// The files in `golden/` stand for stored data and must never be regenerated.
#[test]
fn version_1_formats_match_the_golden_files() {
    let vectors: BTreeMap<&str, String> =
        serde_json::from_str(include_str!("golden/vectors.json")).unwrap();
    assert_eq!(compute_vectors(), vectors);
    let documented = include_str!("../../../docs/spec/evidence-format.md").replace([' ', '\n'], "");
    assert!(documented.contains(&vectors["seal_leaf"]));

    let mut signer = Signer::from_bytes(include_bytes!("golden/signer-v1.bin")).unwrap();
    signer.evolve_to(signer.period() + 600).unwrap();
    let records = decode_records(include_bytes!("golden/registry-v1.txt")).unwrap();
    let kinds: std::collections::BTreeSet<_> = records
        .iter()
        .map(|record| record.get_body().get_kind())
        .collect();
    assert_eq!(kinds.len(), 12, "every kind of record is present");
    let registry =
        Registry::from_records(vectors["fingerprint"].parse().unwrap(), records).unwrap();
    assert_eq!(
        SignatureVerifier::default().verify(&registry, &[1; 32], &signer.sign(&[1; 32])),
        Ok(())
    );
    let members = registry
        .get_members(CELL)
        .unwrap()
        .iter()
        .map(|member| member.station.0);
    assert_eq!(Vec::from_iter(members), [0, 1, 2, 3, 4, 8, 7]);
}

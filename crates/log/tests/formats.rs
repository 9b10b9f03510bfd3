//! The formats against public vectors, against the crates `signed_note` and `tlog_tiles`, and against altered input.

use pastnet_evidence::test_support::{CELL, SENSOR, START_MS, TestCell, TestReading, encode_leaf};
use pastnet_evidence::{Hash, RootFingerprint, UNCERTIFIED, hash_leaf};
use pastnet_log::test_support::MemoryLog;
use pastnet_log::*;
use pastnet_protocol::SensorId;
use proptest::prelude::*;

const FINGERPRINT: RootFingerprint = RootFingerprint([7; 32]);
const DAY_MS: u64 = 86_400_000;

fn create_entry(number: u64) -> Entry {
    let leaf = encode_leaf(SENSOR, &[TestReading::at_time(1, START_MS + number)]);
    Entry::Seal(SealEntry::from_leaves(CELL, [1; 32], &[leaf]))
}

/// Returns a log with a tree head of each of the ascending `sizes`.
fn create_log(sizes: impl IntoIterator<Item = u64>) -> MemoryLog {
    let mut log = MemoryLog::new(FINGERPRINT);
    for size in sizes {
        log.append(
            &Vec::from_iter((log.get_size()..size).map(create_entry)),
            START_MS,
        );
    }
    log
}

/// From `cmd/skylight/testdata/witness` of FiloSottile/sunlight at f50dfb88, under the ISC license.
#[test]
fn a_cosignature_of_sunlight_verifies() {
    const NOTE: &str = "rome2026h1.example.org\n300\nlCkHUpkmVBEms2r2T1K6Og69+wUuuN3MIEW1/ezu2v0=\n\n\
        — witness.example.org uKLPIAAAAABpVGeAhm2bOvKc3LaB9PFN1ruG19Y5yqslmcAAbhftnn1Zznmo0LXFZq4LGvqKqLX8jWlwLKasxEGTLIqAVusneCBmBw==\n";
    const KEY: &str = "witness.example.org+b8a2cf20+BFLN3yikSfFkVAJtrnh/CiY3Zozkoy7clp+P7XB28qUN";
    let key = VerifierKey::parse(KEY, KeyKind::Cosigner).unwrap();
    let head = SignedHead::parse(NOTE).unwrap();
    assert_eq!(
        (key.to_string(), head.to_string()),
        (KEY.into(), NOTE.into())
    );
    assert_eq!(
        Vec::from_iter(head.list_signature_times_s(&key)),
        [1_767_139_200]
    );
    let altered = SignedHead::parse(NOTE.replace("300", "301")).unwrap();
    assert_eq!(altered.list_signature_times_s(&key).count(), 0);
    assert!(VerifierKey::parse(KEY, KeyKind::Log).is_err());
    assert!(VerifierKey::parse(&KEY.replace("b8a2", "b8a3"), KeyKind::Cosigner).is_err());
}

#[test]
fn other_implementations_accept_a_tree_head() {
    let log = create_log([3]);
    let verifier = signed_note::StandardVerifier::new(&log.key.get_verifier_key().to_string());
    let note = signed_note::Note::from_bytes(&log.files[HEAD_PATH]).unwrap();
    let verifiers = signed_note::VerifierList::new(vec![Box::new(verifier.unwrap())]);
    let (verified, unknown) = note.verify(&verifiers).unwrap();
    assert_eq!((verified.len(), unknown.len()), (1, 4));
    let checkpoint = tlog_tiles::Checkpoint::from_bytes(note.text()).unwrap();
    assert_eq!(
        (checkpoint.size(), checkpoint.hash().0),
        (3, log.heads[0].get_head().root)
    );
    assert_eq!(
        log.key.get_verifier_key().get_fingerprint(),
        Some(FINGERPRINT)
    );
}

#[test]
fn no_change_of_a_signed_byte_is_accepted() {
    let log = create_log([3]);
    let policy = log.format_policy().replace("three 3", "three all");
    let (policy, note) = (Policy::parse(&policy).unwrap(), &log.files[HEAD_PATH]);
    let verify = |note: &[u8]| SignedHead::parse(note).and_then(|head| policy.verify(&head));
    verify(note).unwrap();
    for index in 0..note.len() {
        let mut altered = note.clone();
        altered[index] ^= 1;
        assert!(verify(&altered).is_err(), "byte {index}");
        assert!(verify(&note[..index]).is_err(), "length {index}");
    }
}

/// Iterates over `proof` with each hash altered, with one hash less and with one more.
fn alter_proof(proof: &[Hash]) -> impl Iterator<Item = Vec<Hash>> {
    let altered = (0..proof.len()).map(|index| {
        let mut altered = proof.to_vec();
        altered[index][0] ^= 1;
        altered
    });
    let shorter = proof.split_last().map(|(_, rest)| rest.to_vec());
    altered.chain(shorter).chain([[proof, &[[0; 32]]].concat()])
}

#[test]
fn proofs_agree_with_another_implementation_and_fail_if_altered() {
    let sizes = (1..20).chain([255, 256, 257, 512, 700, 65_536, 65_537, 70_000]);
    let log = create_log(sizes);
    let convert = |proof: &[Hash]| Vec::from_iter(proof.iter().copied().map(tlog_tiles::Hash));
    let heads = Vec::from_iter(log.heads.iter().map(SignedHead::get_head));
    for new in &heads {
        let root = tlog_tiles::Hash(new.root);
        for old in heads.iter().filter(|old| old.size <= new.size) {
            let (proof, old_root) = (log.prove_consistency(old.size, new.size), old.root);
            let old_root = tlog_tiles::Hash(old_root);
            tlog_tiles::check_tree(&convert(&proof), new.size, root, old.size, old_root).unwrap();
            verify_consistency(old, new, &proof).unwrap();
            assert!(alter_proof(&proof).all(|it| verify_consistency(old, new, &it).is_err()));
            let fork = TreeHead {
                root: [0; 32],
                ..(*old).clone()
            };
            assert!(verify_consistency(&fork, new, &proof).is_err());
            assert!(old.size == new.size || verify_consistency(new, old, &proof).is_err());

            let index = old.size - 1;
            let (proof, hash) = (
                log.prove_inclusion(index, new.size),
                hash_leaf(&create_entry(index).encode()),
            );
            let leaf = tlog_tiles::Hash(hash);
            tlog_tiles::check_record(&convert(&proof), new.size, root, index, leaf).unwrap();
            verify_inclusion(hash, index, new, &proof).unwrap();
            assert!(alter_proof(&proof).all(|it| verify_inclusion(hash, index, new, &it).is_err()));
            assert!(verify_inclusion(hash, index + 1, new, &proof).is_err());
        }
    }
}

/// The examples are those of `tlog-tiles`.
#[test]
fn tiles_have_the_specified_paths() {
    let tile = TileKind::Entries.get_tile(1_234_067, u64::MAX).unwrap();
    assert_eq!(tile.format_path(), "tile/entries/x001/x234/067");
    let log = create_log([70_000]);
    let list_paths = |prefix| Vec::from_iter(log.files.keys().filter(|it| it.starts_with(prefix)));
    assert_eq!(list_paths("tile/0/").len(), 274);
    assert_eq!(list_paths("tile/0/273"), ["tile/0/273.p/112"]);
    assert_eq!(list_paths("tile/1/"), ["tile/1/000", "tile/1/001.p/17"]);
    assert_eq!(list_paths("tile/2/"), ["tile/2/000.p/1"]);
    assert_eq!(list_paths("index/"), ["index/000", "index/001.p/17"]);
    let tile = TileKind::Index.get_tile(1, 70_000).unwrap();
    let summaries = decode_summaries(&tile, &log.files[&tile.format_path()]).unwrap();
    assert!(summaries[16].may_hold_seal(&(START_MS..START_MS + 1)));
    assert!(!summaries[16].may_hold_seal(&(0..START_MS - DAY_MS)));
}

#[test]
fn a_scan_refuses_an_altered_entry_a_missing_bundle_and_a_fork() {
    let (log, mut fork) = (create_log([10, 300, 600]), create_log([9]));
    let forked_head = fork.append(&[create_entry(1000)], START_MS);
    let scan = |log: &MemoryLog, earlier: &SignedHead, bundle_count| {
        let mut scanner = LogScanner::new(log.heads[2].get_head());
        scanner.expect_head(earlier.get_head())?;
        let mut entries = Vec::new();
        for _ in 0..bundle_count {
            entries.extend(scanner.push_bundle(&log.files[&scanner.next_path().unwrap()])?);
        }
        scanner.finish().map(|_| entries)
    };
    let expected = Vec::from_iter((0..600).map(|index| (index, create_entry(index))));
    assert_eq!(scan(&log, &log.heads[1], 3), Ok(expected));
    assert_eq!(
        scan(&log, &forked_head, 3),
        Err(Error::Inconsistent { size: 10 })
    );
    assert_eq!(
        scan(&log, &log.heads[0], 2),
        Err(Error::Inconsistent { size: 600 })
    );
    let mut altered = log.clone();
    altered.files.get_mut("tile/entries/001").unwrap()[5] ^= 1;
    assert_eq!(
        scan(&altered, &log.heads[0], 3),
        Err(Error::Inconsistent { size: 600 })
    );
}

#[test]
fn a_quorum_proves_times_that_no_single_cosigner_decides() {
    let log = create_log([1]);
    let policy = Policy::parse(&log.format_policy()).unwrap();
    let mut head = log.key.sign_head(1, log.heads[0].get_head().root);
    for (cosigner, time_s) in log.cosigners.iter().zip([1, 100, 110, 9_000_000]) {
        assert_eq!(policy.verify(&head).is_ok(), time_s == 9_000_000);
        head.add_cosignature(cosigner.get_verifier_key(), &cosigner.cosign(&head, time_s));
    }
    let times = policy.verify(&head).unwrap();
    assert_eq!(
        (times.existed_by_ms, times.current_at_ms),
        (110_999, 100_000)
    );
    policy.check_age(&times, 100_000 + DAY_MS).unwrap();
    assert!(matches!(
        policy.check_age(&times, 100_001 + DAY_MS),
        Err(Error::Stale { .. })
    ));

    let mut repeated = log
        .key
        .sign_head(1, log.heads[0].get_head().root)
        .to_string();
    repeated.extend((1..=3).map(|time_s| log.cosigners[0].cosign(&head, time_s)));
    let result = policy.verify(&SignedHead::parse(repeated).unwrap());
    assert!(matches!(result, Err(Error::MissingQuorum { .. })));
}

#[test]
fn a_policy_is_parsed_as_saved_or_refused_with_its_line() {
    let log = create_log([]);
    let text = log.format_policy();
    let options = " # comment\nlog-start 1970-01-01T01:00:01+01:00\nmax-logging-delay\t2d\nmax-tree-head-age 90s";
    let policy = Policy::parse(&format!("\u{feff}{text}{options}").replace('\n', "\r\n")).unwrap();
    assert_eq!(
        (
            policy.start_ms,
            policy.max_logging_delay_ms,
            policy.max_head_age_ms
        ),
        (Some(1000), 2 * DAY_MS, 90_000)
    );
    let (log_key, cosigner_key) = (
        log.key.get_verifier_key(),
        log.cosigners[0].get_verifier_key(),
    );
    for (line, expected) in [
        (format!("log {log_key}"), "second `log`"),
        (format!("witness other {cosigner_key}"), "has the key of"),
        (format!("witness other {log_key}"), "signature type"),
        ("group again any w0".into(), "already a member"),
        ("group three any three".into(), "already defined"),
        ("group zero 0 three".into(), "threshold"),
        ("group two 2 three".into(), "threshold"),
        ("group later any unknown".into(), "no earlier line"),
        ("quorum none".into(), "second `quorum`"),
        ("max-delay 1d".into(), "expected `log KEY`"),
        ("max-logging-delay 1w".into(), "duration"),
        ("max-logging-delay 0s".into(), "duration"),
        ("log-start 2027-01-10T00:00:00".into(), "time"),
        ("log-start 20270110T000000Z".into(), "time"),
    ] {
        let message = Policy::parse(&format!("{text}{line}"))
            .unwrap_err()
            .to_string();
        assert!(
            message.contains("line 8") && message.contains(expected),
            "{line}: {message}"
        );
    }
}

#[test]
fn a_seal_entry_covers_only_its_own_sensors_and_times() {
    let (salt, digest, other) = ([1; 16], [2; 32], SensorId(SENSOR.0 + 1));
    let create_leaf = |sensor, time_ms| encode_leaf(sensor, &[TestReading::at_time(1, time_ms)]);
    let leaves = [
        create_leaf(SENSOR, START_MS),
        create_leaf(other, START_MS - 3 * DAY_MS),
    ];
    let entry =
        SealEntry::from_leaves(CELL, SealEntry::compute_commitment(&salt, &digest), &leaves);
    assert!(
        leaves
            .iter()
            .all(|leaf| entry.covers_leaf(&salt, &digest, leaf))
    );
    assert!(!entry.covers_leaf(&[0; 16], &digest, &leaves[0]));
    assert!(!entry.covers_leaf(&salt, &digest, &create_leaf(SENSOR, START_MS - 1)));
    assert!(!entry.covers_leaf(
        &salt,
        &digest,
        &create_leaf(SensorId(other.0 + 1), START_MS)
    ));
    assert!(entry.overlaps(other, &(0..START_MS)) && !entry.overlaps(SENSOR, &(0..START_MS)));
    let reading = TestReading::new(1).with_received_s(UNCERTIFIED);
    let leaves = [encode_leaf(SENSOR, &[reading])];
    assert!(
        !SealEntry::from_leaves(CELL, entry.commitment, &leaves)
            .covers_leaf(&salt, &digest, &leaves[0])
    );
}

#[test]
fn the_largest_seal_fits_into_a_bundle() {
    let leaves = Vec::from_iter((0..65_536).map(|number| {
        let reading = TestReading::at_time(1, START_MS - u64::from(number) * 1_000_000);
        encode_leaf(SensorId::new(CELL, number * 16), &[reading])
    }));
    let entry = SealEntry::from_leaves(
        CELL,
        SealEntry::compute_commitment(&[0; 16], &[0; 32]),
        &leaves,
    );
    assert!(
        leaves
            .iter()
            .all(|leaf| entry.covers_leaf(&[0; 16], &[0; 32], leaf))
    );
    let bundle = encode_bundle(&[Entry::Seal(entry.clone()).encode()]);
    assert_eq!(
        Entry::decode(decode_bundle(&bundle).unwrap()[0]),
        Ok(Entry::Seal(entry))
    );
}

#[test]
fn a_record_entry_is_the_same_for_a_withheld_copy_and_is_selected_by_its_sensors() {
    let mut cell = TestCell::new(0);
    let declaration = cell.declare_sensor(START_MS);
    let withdrawal = cell.withdraw_declaration(&declaration);
    let records = Vec::from_iter(cell.registry.list_records());
    let entries = Vec::from_iter(records.iter().copied().map(RecordEntry::from_record));
    for (record, entry) in records.iter().zip(&entries) {
        assert!(
            entry.describes(&record.withhold_entries(|_| true).unwrap()),
            "{record:?}"
        );
        let sensors = NumberSet::from_iter([0]);
        assert!(
            !RecordEntry {
                sensors,
                ..entry.clone()
            }
            .describes(record)
        );
        let entry = Entry::Record(entry.clone());
        assert_eq!(Entry::decode(&entry.encode()), Ok(entry));
    }
    let is_selected = |sensor, id| {
        let mut indices = select_records(&entries, &[sensor]).into_iter();
        indices.any(|index| entries[index].id == id)
    };
    for id in [declaration.id(), withdrawal.id()] {
        assert!(is_selected(SENSOR, id) && !is_selected(SensorId(SENSOR.0 + 1), id));
    }
}

proptest! {
    #[test]
    fn an_entry_has_one_encoding(index in 0usize..55, byte: u8, suffix in prop::collection::vec(0u8..4, 0..20)) {
        let mut bytes = create_entry(0).encode();
        bytes[index] = byte;
        bytes.extend(suffix);
        if let Ok(entry) = Entry::decode(&bytes) {
            prop_assert_eq!(entry.encode(), bytes);
        }
    }
}

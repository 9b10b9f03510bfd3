//! `data/v1` is an archive that a gateway wrote for a real cell. Every release must still read it.

use pastnet_anchor::{DigestBatch, TrustedRoots};
use pastnet_archive::{Archive, CheckpointId, SensorReader};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{SignatureVerifier, SlotListing, Verdict, evaluate_sensor, verify_excerpts};
use pastnet_protocol::{CellId, SensorId};

const ROOT: &str = "5a10186655348fabec6a8c402cc60992cfae2c0f2c191553027bcdd41dd6810c";
const CELL: CellId = CellId(0);
const RANGE: SensorRange = SensorRange {
    sensor: SensorId::new(CELL, 1),
    from_ms: 0,
    to_ms: u64::MAX,
};

fn open_archive(location: &str) -> Archive {
    Archive::open(location, ROOT.parse().unwrap()).unwrap()
}

fn open_golden_archive() -> Archive {
    open_archive(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data"))
}

#[tokio::test]
async fn version_1_archive_proves_its_readings_and_their_time() {
    let archive = open_golden_archive();
    let registry = archive.load_registry().await.unwrap();
    let mut reader =
        SensorReader::open(&archive, CELL, &[RANGE.sensor], RANGE.from_ms..RANGE.to_ms)
            .await
            .unwrap();
    let evidence = reader.read_next().await.unwrap().unwrap();
    assert!(reader.read_next().await.unwrap().is_none());

    let mut verifier = SignatureVerifier::default();
    let mut listings = Vec::new();
    for summary in &evidence.summaries {
        let digest = summary.compute_digest(&registry.fingerprint()).unwrap();
        verifier
            .verify(&registry, &digest, &summary.signature)
            .unwrap();
        let slot = registry.get_slot(CELL, summary.signature.station).unwrap();
        listings.push(SlotListing {
            slot,
            station: summary.signature.station,
            as_of_ms: summary.as_of_ms,
            listing: &summary.listing,
        });
    }
    let excerpts: Vec<_> = verify_excerpts(&registry, &mut verifier, evidence.excerpts)
        .into_iter()
        .map(Result::unwrap)
        .collect();
    let readings = evaluate_sensor(
        &registry,
        evidence.range,
        &listings,
        &Vec::from_iter(&excerpts),
    )
    .readings;
    let first_readings: Vec<_> = readings[..6]
        .iter()
        .map(|reading| (reading.timestamp_ms, reading.verdict))
        .collect();
    assert_eq!(
        first_readings,
        Vec::from_iter((0..6).map(|index| (1_799_367_283_269 + index * 500, Verdict::Verified)))
    );

    let token_ids = archive.list_tokens(CELL, 0..u64::MAX).await.unwrap();
    let token = archive.read_token(CELL, &token_ids[0]).await.unwrap();
    token
        .verify(&TrustedRoots::from_pem(include_bytes!("data/authority-root.pem")).unwrap())
        .unwrap();
    assert!(
        excerpts
            .iter()
            .any(|excerpt| token.covers(&excerpt.statement.digest(&registry.fingerprint())))
    );
}

#[tokio::test]
async fn the_newest_checkpoint_applies_to_each_part_of_a_range() {
    let (golden, directory) = (open_golden_archive(), tempfile::tempdir().unwrap());
    let id = golden.list_checkpoints(CELL, 0..u64::MAX).await.unwrap()[0];
    let original = golden.read_checkpoint(CELL, &id).await.unwrap();
    let archive = open_archive(directory.path().to_str().unwrap());
    // Each copy is recognized by its number of summaries. The last one covers only another sensor.
    for (from_ms, to_ms, summary_count, sensor_number) in [
        (0, 100, 1, 1),
        (40, 60, 2, 1),
        (150, 200, 3, 1),
        (0, 200, 4, 0),
    ] {
        let mut checkpoint = original.clone();
        checkpoint.pages[0].ranges = vec![SensorRange {
            sensor: SensorId::new(CELL, sensor_number),
            from_ms,
            to_ms,
        }];
        checkpoint.pages[0].summaries.truncate(summary_count);
        let id = CheckpointId {
            first_ms: from_ms,
            last_ms: to_ms - 1,
            as_of_ms: summary_count as u64,
            ..id
        };
        archive
            .save_checkpoint(CELL, &id, &checkpoint)
            .await
            .unwrap();
    }
    let mut reader = SensorReader::open(&archive, CELL, &[RANGE.sensor], 10..RANGE.to_ms)
        .await
        .unwrap();
    let mut parts = Vec::new();
    while let Some(evidence) = reader.read_next().await.unwrap() {
        parts.push((
            evidence.range.from_ms,
            evidence.range.to_ms,
            evidence.summaries.len(),
        ));
    }
    assert_eq!(
        parts,
        [(10, 40, 1), (40, 60, 2), (60, 100, 1), (150, 200, 3)]
    );
}

#[tokio::test]
async fn tokens_of_two_gateways_for_one_seal_are_both_kept() {
    let (golden, directory) = (open_golden_archive(), tempfile::tempdir().unwrap());
    let id = golden
        .list_tokens(CELL, 0..u64::MAX)
        .await
        .unwrap()
        .remove(0);
    let token = golden.read_token(CELL, &id).await.unwrap();
    let archive = open_archive(directory.path().to_str().unwrap());
    let batch = DigestBatch::new([[0; 32], [1; 32]]);
    let expected = [0, 1].map(|leaf_index| batch.encode_token(leaf_index, token.as_bytes()));
    for encoded in expected.clone() {
        archive
            .save_token(CELL, id.seal, "local", encoded)
            .await
            .unwrap();
    }
    let mut stored = Vec::new();
    for id in archive.list_tokens(CELL, 0..u64::MAX).await.unwrap() {
        stored.push(
            archive
                .read_token(CELL, &id)
                .await
                .unwrap()
                .as_bytes()
                .to_vec(),
        );
    }
    stored.sort();
    assert_eq!(stored, expected);
}

#[tokio::test]
async fn foreign_file_in_the_registry_directory_is_ignored() {
    let registry = open_golden_archive().load_registry().await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let archive = open_archive(directory.path().to_str().unwrap());
    archive.save_registry(&registry).await.unwrap();
    for name in [".DS_Store", "Thumbs.db", "._0a.record"] {
        std::fs::write(
            directory.path().join(format!("v1/{ROOT}/registry/{name}")),
            "x",
        )
        .unwrap();
    }
    assert_eq!(archive.load_registry().await.unwrap().len(), registry.len());
}

#[tokio::test]
async fn token_with_a_flipped_signature_bit_is_damaged() {
    let (golden, directory) = (open_golden_archive(), tempfile::tempdir().unwrap());
    let id = &golden.list_tokens(CELL, 0..u64::MAX).await.unwrap()[0];
    let mut token = golden
        .read_token(CELL, id)
        .await
        .unwrap()
        .as_bytes()
        .to_vec();
    let archive = open_archive(directory.path().to_str().unwrap());
    (archive
        .save_token(CELL, id.seal, "local", token.clone())
        .await)
        .unwrap();
    let mut path = directory.path().to_owned();
    while path.is_dir() {
        path = path.read_dir().unwrap().next().unwrap().unwrap().path();
    }
    *token.last_mut().unwrap() ^= 1;
    std::fs::write(path, token).unwrap();
    let id = &archive.list_tokens(CELL, 0..u64::MAX).await.unwrap()[0];
    let error = archive.read_token(CELL, id).await.err().unwrap();
    assert!(error.is::<pastnet_archive::DamagedToken>());
}

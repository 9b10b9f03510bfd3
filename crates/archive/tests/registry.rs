//! The archive's copy of the registry.

use std::fs;

use pastnet_archive::Archive;
use pastnet_evidence::test_support::{START_MS, TestCell};
use pastnet_evidence::{RecordBody, Registry, Withdrawal};

#[tokio::test]
async fn interrupted_copy_is_a_valid_registry() {
    let mut cell = TestCell::new(0);
    let declaration = cell.declare_sensor(START_MS);
    cell.add_root_record(RecordBody::Withdrawal(Withdrawal {
        declaration: declaration.id(),
        scope: declaration.scope(),
        reason: "mistaken".to_owned(),
    }));
    let (directory, root) = (tempfile::tempdir().unwrap(), cell.registry.fingerprint());
    // A directory with the declaration's name makes its write fail.
    let name = format!(
        "v1/{root}/registry/{}.record",
        hex::encode(declaration.id())
    );
    std::fs::create_dir_all(directory.path().join(name).join("directory")).unwrap();
    let archive = Archive::open(directory.path().to_str().unwrap(), root).unwrap();
    archive.save_registry(&cell.registry).await.unwrap_err();
    archive.load_registry().await.unwrap();
}

#[tokio::test]
async fn damaged_record_stops_readers_only_without_a_copy_and_the_audit_finds_it() {
    let mut cell = TestCell::new(0);
    let declaration = cell.declare_sensor(START_MS);
    let (directory, root) = (tempfile::tempdir().unwrap(), cell.registry.fingerprint());
    let archive = Archive::open(directory.path().to_str().unwrap(), root).unwrap();
    let copies =
        [0..5, 1..6].map(|stations| cell.sign_attestation(stations, &declaration, START_MS));
    let registries = copies.clone().map(|copy| {
        let mut registry = cell.registry.clone();
        registry.insert_all(vec![copy]).unwrap();
        registry
    });
    for registry in &registries {
        archive.save_registry(registry).await.unwrap();
    }
    for (id, suffix, has_copy) in [
        (copies[0].id(), "-0-1-2-3-4", true),
        (copies[1].id(), "-1-2-3-4-5", true),
        (declaration.id(), "", false),
    ] {
        let name = format!("v1/{root}/registry/{}{suffix}.record", hex::encode(id));
        let path = directory.path().join(name);
        let original = fs::read(&path).unwrap();
        let flipped = (1..8).map(|part| {
            let mut bytes = original.clone();
            bytes[original.len() * part / 8] ^= if part % 2 == 0 { 1 } else { 0x80 };
            bytes
        });
        for bytes in flipped.chain([Vec::new()]) {
            fs::write(&path, bytes).unwrap();
            let record_count = archive
                .load_registry()
                .await
                .ok()
                .as_ref()
                .map(Registry::len);
            assert_eq!(record_count, has_copy.then_some(registries[0].len()));
            let mut registry = registries[0].clone();
            let damaged = archive.check_records(&mut registry).await.unwrap();
            assert_eq!(damaged.len(), 1, "{path:?}");
            assert!(archive.repair_record(&damaged[0], &registry).await.unwrap());
            assert!(
                (archive
                    .check_records(&mut Registry::new(root))
                    .await
                    .unwrap())
                .is_empty()
            );
        }
        fs::write(&path, original).unwrap();
    }
}

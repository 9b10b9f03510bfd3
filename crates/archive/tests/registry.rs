//! The archive's copy of the registry.

use pastnet_archive::Archive;
use pastnet_evidence::test_support::{START_MS, TestCell};
use pastnet_evidence::{RecordBody, Withdrawal};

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

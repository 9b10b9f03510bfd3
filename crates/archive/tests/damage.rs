//! A damaged object stops only the reads that need it and have no intact copy.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use pastnet_archive::{Archive, Checkpoint, CheckpointId, CheckpointPage, SensorReader};
use pastnet_evidence::RootFingerprint;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::{CELL, SENSOR};
use pastnet_protocol::SensorId;
use tempfile::TempDir;

const ROOT: RootFingerprint = RootFingerprint([0; 32]);

struct TestArchive {
    archive: Archive,
    directory: TempDir,
}

impl TestArchive {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open(directory.path().to_str().unwrap(), ROOT).unwrap();
        Self { archive, directory }
    }

    fn find_file(&self, suffix: &str) -> PathBuf {
        let partition = format!("v1/{ROOT}/cell-{}/checkpoints/0-0", CELL.0);
        let entries = fs::read_dir(self.directory.path().join(partition)).unwrap();
        let mut paths = entries.map(|entry| entry.unwrap().path());
        (paths.find(|path| path.to_str().unwrap().ends_with(suffix))).unwrap()
    }

    /// Returns the id and the file of a new checkpoint. `as_of_ms` must be distinct.
    async fn add_checkpoint(
        &self,
        range_ms: Range<u64>,
        seal_number: u8,
        as_of_ms: u64,
    ) -> (CheckpointId, PathBuf) {
        let id = CheckpointId {
            first_ms: range_ms.start,
            last_ms: range_ms.end - 1,
            seal_root: [seal_number; 32],
            as_of_ms,
        };
        let pages = vec![CheckpointPage {
            ranges: vec![SensorRange::new(SENSOR, range_ms.start, range_ms.end)],
            summaries: Vec::new(),
            testimony: Vec::new().into(),
        }];
        self.archive
            .save_checkpoint(CELL, &id, &Checkpoint { pages })
            .await
            .unwrap();
        (id, self.find_file(&format!(".{as_of_ms}.checkpoint")))
    }

    /// Returns the end of the last part of all time.
    async fn read_end_ms(&self) -> anyhow::Result<u64> {
        let mut reader = SensorReader::open(&self.archive, CELL, &[SENSOR], 0..u64::MAX).await?;
        let mut end_ms = 0;
        while let Some(evidence) = reader.read_next().await? {
            end_ms = evidence.range.to_ms;
        }
        Ok(end_ms)
    }
}

#[tokio::test]
async fn no_flipped_bit_changes_a_decoded_checkpoint() {
    let test = TestArchive::new();
    let (id, path) = test.add_checkpoint(0..100, 1, 100).await;
    let (expected, file) = (
        test.archive.read_checkpoint(CELL, &id).await.unwrap(),
        fs::read(path).unwrap(),
    );
    for bit_index in 0..file.len() * 8 {
        let mut bytes = file.clone();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        let decoded = Checkpoint::decode(&bytes).ok();
        assert!(
            decoded.is_none_or(|decoded| decoded == expected),
            "bit {bit_index}"
        );
    }
}

#[tokio::test]
async fn damaged_checkpoint_needs_a_newer_one_or_one_of_its_seal() {
    // The other checkpoint is newer, of the same seal, or of a seal before the late readings.
    for (seal_number, as_of_ms, expected) in
        [(3, 400, Some(200)), (2, 200, Some(200)), (3, 200, None)]
    {
        let test = TestArchive::new();
        test.add_checkpoint(0..100, 1, 100).await;
        fs::write(test.add_checkpoint(100..200, 2, 300).await.1, "damaged").unwrap();
        test.add_checkpoint(100..200, seal_number, as_of_ms).await;
        assert_eq!(
            test.read_end_ms().await.ok(),
            expected,
            "{seal_number} {as_of_ms}"
        );
    }
}

#[tokio::test]
async fn checkpoint_with_a_wrong_checksum_proves_what_it_has_and_no_absence() {
    let test = TestArchive::new();
    let (_, path) = test.add_checkpoint(0..100, 1, 100).await;
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(test.read_end_ms().await.unwrap(), 100);
    let absent = [SensorId::new(CELL, SENSOR.number() + 1)];
    let mut reader = SensorReader::open(&test.archive, CELL, &absent, 0..100)
        .await
        .unwrap();
    assert!(reader.read_next().await.is_err());
}

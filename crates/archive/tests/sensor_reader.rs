//! The choice among checkpoints from before and after a recovery.

use pastnet_archive::{Archive, Checkpoint, CheckpointId, CheckpointPage, SensorReader};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::{CELL, SENSOR, START_MS, TestCell, create_readings};
use pastnet_evidence::{RecordBody, Recovery};

const RECOVERY_MS: u64 = START_MS + 100_000;
/// The end of the checkpoint from before the recovery.
const OLD_END_MS: u64 = START_MS + 50_000;
/// The end of the recovered cell's checkpoint, which starts at the same time.
const NEW_END_MS: u64 = START_MS + 150_000;

/// Returns the end of each part of the range from [`START_MS`] to `to_ms`, and whether the part is from
/// the recovered cell's checkpoint.
async fn read_parts(to_ms: u64) -> Vec<(u64, bool)> {
    let mut cell = TestCell::new(0);
    let testimony = cell.sign_testimony([1], &create_readings(0..1));
    let recovery = Recovery {
        cell: CELL,
        at_ms: RECOVERY_MS,
        survivors: Vec::new(),
        changes: vec![cell.create_change(0, 7, RECOVERY_MS, &[])],
        reason: "test".to_owned(),
    };
    cell.add_root_record(RecordBody::Recovery(recovery));
    let (directory, root) = (tempfile::tempdir().unwrap(), cell.registry.fingerprint());
    let archive = Archive::open(directory.path().to_str().unwrap(), root).unwrap();
    for (end_ms, testimony) in [(OLD_END_MS, Vec::new()), (NEW_END_MS, testimony)] {
        let id = CheckpointId {
            first_ms: START_MS,
            last_ms: end_ms - 1,
            seal_root: [0; 32],
            as_of_ms: end_ms,
        };
        let pages = vec![CheckpointPage {
            ranges: vec![SensorRange::new(SENSOR, START_MS, end_ms)],
            summaries: Vec::new(),
            testimony: testimony.into(),
        }];
        (archive
            .save_checkpoint(CELL, &id, &Checkpoint { pages })
            .await)
            .unwrap();
    }
    let mut reader =
        (SensorReader::open(&archive, CELL, &[SENSOR], START_MS..to_ms).await).unwrap();
    reader.prefer_checkpoints_before_recoveries(cell.registry.clone().into());
    let mut parts = Vec::new();
    while let Some(evidence) = reader.read_next().await.unwrap() {
        parts.push((evidence.range.to_ms, !evidence.excerpts.is_empty()));
    }
    parts
}

#[tokio::test]
async fn range_that_was_archived_before_a_recovery_uses_the_older_checkpoint() {
    assert_eq!(read_parts(OLD_END_MS).await, [(OLD_END_MS, false)]);
}

#[tokio::test]
async fn range_that_spans_a_recovery_uses_the_newest_checkpoint() {
    assert_eq!(read_parts(u64::MAX).await, [(NEW_END_MS, true)]);
}

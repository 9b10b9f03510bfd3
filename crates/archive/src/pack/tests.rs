//! Readers get the same evidence from a pack as from its seals, whatever has happened to the pack.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use pastnet_evidence::read::{
    EvidenceBundle, Listing, SealedSummary, SealedSummaryBody, SensorRange,
};
use pastnet_evidence::test_support::*;
use pastnet_evidence::{Excerpt, SignatureVerifier, StatementKind, hash_leaf};
use pastnet_storage::Segment;
use tempfile::TempDir;

use super::*;
use crate::{Checkpoint, CheckpointId, CheckpointPage, MonthPage, SensorEvidence, SensorReader};

const HOUR_MS: u64 = 3_600_000;
const MONTH_MS: Range<u64> = START_MS..START_MS + 720 * HOUR_MS;
const SEAL_COUNT: u32 = 12;
const SENSOR_COUNT: u32 = 20;

/// A month whose first three days have a seal every six hours.
struct TestMonth {
    cell: TestCell,
    archive: Archive,
    directory: TempDir,
    segments: Vec<Segment>,
}

fn list_sensors() -> Vec<SensorId> {
    (0..SENSOR_COUNT)
        .map(|number| SensorId::new(CELL, number))
        .collect()
}

impl TestMonth {
    /// Each sensor lacks every fifth seal, so that the leaf indices differ between seals.
    async fn new() -> Self {
        let (cell, directory) = (TestCell::new(1), tempfile::tempdir().unwrap());
        let archive = Archive::open(
            directory.path().to_str().unwrap(),
            cell.registry.fingerprint(),
        )
        .unwrap();
        let mut month = Self {
            cell,
            archive,
            directory,
            segments: Vec::new(),
        };
        for index in 0..SEAL_COUNT {
            let mut sensors = list_sensors();
            sensors.retain(|sensor| !(sensor.number() + index).is_multiple_of(5));
            month.add_seal(&sensors, index).await;
        }
        month.cell.evolve_keys(MONTH_MS.end);
        month.add_month_checkpoint().await;
        month
    }

    async fn add_seal(&mut self, sensors: &[SensorId], index: u32) {
        let readings = [TestReading::at_time(
            index,
            START_MS + u64::from(index) * 6 * HOUR_MS,
        )];
        let leaves = Vec::from_iter(sensors.iter().map(|sensor| encode_leaf(*sensor, &readings)));
        self.segments.push(Segment::build(CELL, &leaves).unwrap());
        self.sign_seal(self.segments.len() - 1, 5).await;
    }

    async fn sign_seal(&mut self, index: usize, signer_count: usize) {
        let segment = &mut self.segments[index];
        let digest = segment
            .statement()
            .digest(&self.cell.registry.fingerprint());
        segment.set_signatures(
            self.cell.signers[..signer_count]
                .iter()
                .map(|it| it.sign(&digest))
                .collect(),
        );
        self.archive.save_segment(CELL, segment).await.unwrap();
    }

    async fn add_month_checkpoint(&self) {
        let entries = (self
            .archive
            .compute_month_entries(CELL, &list_sensors(), MONTH_MS)
            .await)
            .unwrap();
        let body = SealedSummaryBody {
            nonce: [1; 16],
            range_ms: MONTH_MS,
            as_of_ms: MONTH_MS.end,
            record_ids: Vec::new(),
            sensor_roots: entries.iter().map(|it| (it.sensor, it.root())).collect(),
        };
        let summaries = self.cell.signers[..5].iter().map(|signer| SealedSummary {
            signature: signer.sign(&body.digest(&self.cell.registry.fingerprint())),
            body: body.clone(),
        });
        let id = CheckpointId {
            seal_root: CheckpointId::MONTH_ROOT,
            ..create_id(MONTH_MS, MONTH_MS.end)
        };
        let summaries = summaries.collect();
        (self
            .archive
            .save_month_checkpoint(CELL, id, &[MonthPage { summaries, entries }])
            .await)
            .unwrap();
    }

    /// Adds an ordinary checkpoint of [`SENSOR`] that lists nothing.
    async fn add_checkpoint(&self, range_ms: Range<u64>, as_of_ms: u64) {
        (self.add_listing(range_ms, as_of_ms, &create_listing(&[], &[]))).await
    }

    async fn add_listing(&self, range_ms: Range<u64>, as_of_ms: u64, listing: &Listing) {
        let summary = (self.cell).sign_summary(0, range_ms.clone(), as_of_ms, listing);
        let pages = vec![CheckpointPage {
            ranges: vec![SensorRange::new(SENSOR, range_ms.start, range_ms.end)],
            summaries: vec![summary],
            testimony: Vec::new().into(),
        }];
        let id = create_id(range_ms, as_of_ms);
        (self
            .archive
            .save_checkpoint(CELL, &id, &Checkpoint { pages })
            .await)
            .unwrap();
    }

    fn build_pack(&self) -> PackBuilder {
        let (mut builder, files) = (
            PackBuilder::default(),
            self.segments.iter().map(|it| (it.id(), it.to_bytes())),
        );
        for batch in Vec::from_iter(files).chunks(5) {
            builder.add_seals(batch).unwrap();
        }
        builder
    }

    async fn add_pack(&self, builder: PackBuilder) -> PackId {
        self.archive
            .save_pack(CELL, MONTH_MS, 1, builder)
            .await
            .unwrap()
    }

    fn get_path(&self, name: &impl ObjectName) -> PathBuf {
        let prefix = Archive::format_prefix(self.cell.registry.fingerprint());
        self.directory
            .path()
            .join(prefix)
            .join(name.format_path(CELL))
    }

    async fn read_parts(
        &self,
        sensors: &[SensorId],
        range_ms: Range<u64>,
    ) -> Result<Vec<SensorEvidence>> {
        let mut reader = SensorReader::open(&self.archive, CELL, sensors, range_ms).await?;
        reader.set_registry(Arc::new(self.cell.registry.clone()));
        let mut parts = Vec::new();
        while let Some(evidence) = reader.read_next().await? {
            parts.push(evidence);
        }
        Ok(parts)
    }

    /// Returns the excerpts of `sensors` in the month, after checking that each sensor has one valid part.
    async fn read_excerpts(&self, sensors: &[SensorId]) -> Vec<Excerpt> {
        let parts = self.read_parts(sensors, MONTH_MS).await.unwrap();
        assert_eq!(parts.len(), sensors.len());
        parts.iter().for_each(|part| self.assert_valid(part));
        parts.into_iter().flat_map(|part| part.excerpts).collect()
    }

    fn assert_valid(&self, part: &SensorEvidence) {
        let (registry, mut verifier) = (&self.cell.registry, SignatureVerifier::default());
        let hashes = Vec::from_iter(part.excerpts.iter().map(|it| hash_leaf(&it.leaf)));
        assert_eq!(part.summaries.len(), 5);
        for summary in &part.summaries {
            let digest = summary.compute_digest(&registry.fingerprint()).unwrap();
            verifier
                .verify(registry, &digest, &summary.signature)
                .unwrap();
            assert!(summary.range.covers(&part.range) && summary.listing.sealed == hashes);
        }
    }
}

fn create_id(range_ms: Range<u64>, as_of_ms: u64) -> CheckpointId {
    CheckpointId {
        first_ms: range_ms.start,
        last_ms: range_ms.end - 1,
        seal_root: Hash::default(),
        as_of_ms,
    }
}

#[tokio::test]
async fn pack_gives_every_excerpt_without_reading_a_seal() {
    let month = TestMonth::new().await;
    let expected = month.read_excerpts(&list_sensors()).await;
    assert_eq!(expected.len() as u32, SEAL_COUNT * SENSOR_COUNT * 4 / 5);
    month.add_pack(month.build_pack()).await;
    for segment in &month.segments {
        fs::write(
            month.get_path(&segment.id()),
            vec![0; segment.to_bytes().len()],
        )
        .unwrap();
    }
    for excerpts in expected.chunk_by(|left, right| left.get_sensor() == right.get_sensor()) {
        assert_eq!(
            month
                .read_excerpts(&[excerpts[0].get_sensor().unwrap()])
                .await,
            excerpts
        );
    }
}

#[tokio::test]
async fn a_pack_is_built_and_read_while_every_thread_of_the_global_pool_waits() {
    let (month, gate) = (TestMonth::new().await, Arc::new(std::sync::RwLock::new(())));
    let (sender, receiver) = std::sync::mpsc::channel();
    let (shared_gate, guard) = (gate.clone(), gate.write().unwrap());
    let (pack, started_sender) = (month.build_pack(), sender.clone());
    rayon::spawn_broadcast(move |_| {
        started_sender.send(()).unwrap();
        drop(shared_gate.read());
    });
    receiver
        .iter()
        .take(rayon::current_num_threads())
        .for_each(drop);
    let use_pack = async move {
        let (archive, sensors) = (
            &month.archive,
            Arc::new(BTreeSet::from_iter(list_sensors())),
        );
        let seals = archive.list_packable_seals(CELL, &MONTH_MS).await.unwrap();
        let read_file = |id| async move { archive.read_segment(CELL, &id).await };
        PackBuilder::load(&seals, read_file).await.unwrap();
        PackedSensors::load(archive.clone(), CELL, month.add_pack(pack).await, sensors)
            .await
            .unwrap();
        sender.send(()).unwrap();
    };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .build()
        .unwrap();
    std::thread::spawn(move || runtime.block_on(use_pack));
    // The timeout only ends a deadlock.
    let result = receiver.recv_timeout(std::time::Duration::from_secs(120));
    drop(guard);
    result.unwrap();
}

#[tokio::test]
async fn kept_testimony_does_not_stand_for_a_listed_seal_with_the_same_leaf() {
    let mut month = TestMonth::new().await;
    let time_ms = MONTH_MS.end + HOUR_MS;
    let readings = [
        TestReading::at_time(100, time_ms),
        TestReading::at_time(101, time_ms + 10),
    ];
    for count in [1, 2] {
        let leaves = [encode_leaf(SENSOR, &readings[..count])];
        month.segments.push(Segment::build(CELL, &leaves).unwrap());
    }
    let testimony = EvidenceBundle::from(month.cell.sign_testimony(0..5, &readings[..1]));
    (month
        .segments
        .last_mut()
        .unwrap()
        .set_testimony(testimony.encode()))
    .unwrap();
    for index in [SEAL_COUNT, SEAL_COUNT + 1] {
        month.sign_seal(index as usize, 5).await;
    }
    let seals = [1, 2].map(|count| month.cell.sign_seal(0..5, &readings[..count]));
    let range_ms = time_ms + 10..time_ms + 11;
    (month.add_listing(range_ms.clone(), time_ms + 20, &create_listing(&[], &seals))).await;
    let parts = month.read_parts(&[SENSOR], range_ms).await.unwrap();
    let kinds = parts[0].excerpts.iter().map(|it| it.statement.kind);
    assert_eq!(kinds.filter(|it| *it == StatementKind::Seal).count(), 2);
}

#[tokio::test]
async fn damaged_pack_changes_no_excerpt_and_fails_the_audit() {
    let month = TestMonth::new().await;
    let expected = month.read_excerpts(&[SENSOR]).await;
    let id = month.add_pack(month.build_pack()).await;
    let compare = async || {
        (month
            .archive
            .compare_pack(CELL, id, month.build_pack())
            .await)
            .unwrap()
    };
    assert_eq!(compare().await.unwrap(), 0);
    let (path, file) = (month.get_path(&id), fs::read(month.get_path(&id)).unwrap());
    for offset in (0..40)
        .step_by(3)
        .chain((40..file.len()).step_by(file.len() / 60))
    {
        let mut flipped = file.clone();
        flipped[offset] ^= 1;
        for damaged in [&flipped, &file[..offset]] {
            fs::write(&path, damaged).unwrap();
            assert_eq!(
                month.read_excerpts(&[SENSOR]).await,
                expected,
                "offset {offset}"
            );
            assert!(compare().await.is_err(), "offset {offset}");
        }
    }
}

#[tokio::test]
async fn forged_pack_neither_hides_nor_replaces_a_leaf() {
    for donor in [None, Some(SensorId(SENSOR.0 + 1))] {
        let month = TestMonth::new().await;
        let (expected, mut builder) = (month.read_excerpts(&[SENSOR]).await, month.build_pack());
        builder.sensor_sections.remove(&SENSOR);
        let section = donor.map(|donor| builder.sensor_sections[&donor].clone());
        (builder.sensor_sections).extend(section.map(|section| (SENSOR, section)));
        let id = month.add_pack(builder).await;
        assert_eq!(month.read_excerpts(&[SENSOR]).await, expected);
        assert!(
            (month
                .archive
                .compare_pack(CELL, id, month.build_pack())
                .await)
                .unwrap()
                .is_err()
        );
    }
}

#[tokio::test]
async fn signatures_that_follow_the_pack_are_read() {
    let mut month = TestMonth::new().await;
    let id = month.add_pack(month.build_pack()).await;
    month.sign_seal(1, 7).await;
    assert_eq!(month.read_excerpts(&[SENSOR]).await[0].signatures.len(), 7);
    let unpacked_count = month
        .archive
        .compare_pack(CELL, id, month.build_pack())
        .await;
    assert_eq!(unpacked_count.unwrap().unwrap(), 1);
}

#[tokio::test]
async fn late_seal_outdates_only_its_sensor_and_day() {
    let mut month = TestMonth::new().await;
    month.add_pack(month.build_pack()).await;

    month.add_seal(&[SENSOR], 0).await;
    month.read_excerpts(&[SensorId(SENSOR.0 + 1)]).await;
    assert!(month.read_parts(&[SENSOR], MONTH_MS).await.is_err());
    month
        .add_checkpoint(START_MS..START_MS + 24 * HOUR_MS, 1)
        .await;
    let parts = month.read_parts(&[SENSOR], MONTH_MS).await.unwrap();
    parts[1..].iter().for_each(|part| month.assert_valid(part));
    assert_eq!(
        (parts[0].summaries[0].as_of_ms, parts[0].excerpts.len()),
        (1, 4)
    );
}

#[tokio::test]
async fn part_of_a_month_has_only_the_leaves_of_its_days() {
    let month = TestMonth::new().await;
    let range_ms = START_MS + 30 * HOUR_MS..START_MS + 50 * HOUR_MS;
    let parts = month.read_parts(&[SENSOR], range_ms).await.unwrap();
    parts.iter().for_each(|part| month.assert_valid(part));
    let describe =
        |part: &SensorEvidence| ((part.range.to_ms - START_MS) / HOUR_MS, part.excerpts.len());
    assert_eq!(
        Vec::from_iter(parts.iter().map(describe)),
        [(48, 3), (50, 3)]
    );
}

#[tokio::test]
async fn hourly_checkpoint_serves_if_it_is_newer_or_the_month_is_exposed() {
    let mut month = TestMonth::new().await;
    let middle_ms = START_MS + 24 * HOUR_MS..START_MS + 25 * HOUR_MS;
    month.add_checkpoint(MONTH_MS, 1).await;
    month
        .add_checkpoint(middle_ms.clone(), MONTH_MS.end + 1)
        .await;
    let list_as_of_times = async |month: &TestMonth, sensor| {
        let parts = month.read_parts(&[sensor], MONTH_MS).await.unwrap();
        let mut times_ms = Vec::from_iter(parts.iter().map(|part| part.summaries[0].as_of_ms));
        times_ms.dedup();
        (times_ms, parts.len())
    };
    let (end_ms, other) = (MONTH_MS.end, SensorId(SENSOR.0 + 2));
    assert_eq!(
        list_as_of_times(&month, SENSOR).await.0,
        [end_ms, end_ms + 1, end_ms]
    );
    assert_eq!(list_as_of_times(&month, other).await, (vec![end_ms], 1));
    month.cell.declare_stations(0..3, MONTH_MS.end, None);
    assert_eq!(list_as_of_times(&month, SENSOR).await.0, [1, end_ms + 1, 1]);
    assert_eq!(list_as_of_times(&month, other).await.0, [end_ms]);
}

//! Fills the history from the archive's seals, so that the stations need not send it a second time.
//!
//! The archive is not trusted, and proves no completeness. Its readings close only the spans between
//! consecutive verified ones, and quorum reads supply the rest.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use pastnet_archive::Archive;
use pastnet_evidence::read::{Listing, SegmentId, SensorRange};
use pastnet_evidence::{
    LeafWriter, Registry, SignatureVerifier, SlotListing, StatementKind, Verdict, VerifiedExcerpt,
    evaluate_sensor, get_leaf_sensor, verify_whole_statement,
};
use pastnet_follow::Position;
use pastnet_protocol::SensorId;
use pastnet_storage::Segment;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use super::cell::{Cell, Evaluated};
use super::database::Entry;

/// The seals of one batch, whose leaves are held in memory together, up to one of these limits.
const MAX_BATCH_SEALS: usize = 168;
const MAX_BATCH_BYTES: usize = 64 << 20;
/// The memory of an excerpt besides its leaf, roughly.
const EXCERPT_BYTES: usize = 800;
/// The history is stored after about this many readings or sensors.
const MAX_UNSTORED_READINGS: usize = 100_000;
const MAX_UNSTORED_SENSORS: usize = 128;

/// The seals that end before this time add nothing to the replica.
#[derive(Serialize, Deserialize)]
struct ImportedUntil(u64);

impl Entry for ImportedUntil {
    const KIND: u8 = 5;
}

#[derive(Default)]
struct Batch {
    excerpts: BTreeMap<SensorId, Vec<VerifiedExcerpt>>,
    seal_count: usize,
    size_bytes: usize,
    from_ms: Option<u64>,
    last_ms: u64,
}

impl Cell {
    /// Records that the replica needs no seal that ends before `time_ms`.
    pub(super) fn set_imported_until(&self, time_ms: u64) {
        (self.lock_storage().database).put_entry(0, 0, &ImportedUntil(time_ms));
    }

    /// Imports the seals that earlier calls have not.
    pub(super) async fn import_seals(&self, archive: &Archive) -> Result<()> {
        let from_ms = (self.lock_storage().database.get_entry(0, 0))
            .map_or(0, |ImportedUntil(time_ms)| time_ms);
        let mut ids = archive.list_segments(self.id, from_ms..u64::MAX).await?;
        ids.sort_by_key(|id| id.last_ms);
        let (seals, uncertified): (Vec<_>, Vec<_>) = ids.into_iter().partition(|id| id.is_signed);
        let (mut batch, mut verifier) = (Batch::default(), SignatureVerifier::default());
        for (index, id) in seals.iter().enumerate() {
            let (bytes, registry) = (
                archive.read_segment(self.id, id).await?,
                self.client.get_registry(),
            );
            if let Err(error) =
                block_in_place(|| batch.add_seal(&registry, &mut verifier, self, &bytes))
            {
                tracing::warn!(
                    cell = self.id.0,
                    "the archived seal {} is invalid: {error:#}",
                    hex::encode(id.root)
                );
            }
            if batch.seal_count == MAX_BATCH_SEALS
                || batch.size_bytes >= MAX_BATCH_BYTES
                || index + 1 == seals.len()
            {
                let mut batch = std::mem::take(&mut batch);
                // Only a quorum can tell which of these readings default output shows.
                for sensor in self
                    .list_uncertified_sensors(archive, &uncertified, &batch)
                    .await?
                {
                    batch.excerpts.remove(&sensor);
                }
                block_in_place(|| self.apply_batch(&registry, batch));
                self.set_imported_until(id.last_ms);
            }
        }
        Ok(())
    }

    async fn list_uncertified_sensors(
        &self,
        archive: &Archive,
        ids: &[SegmentId],
        batch: &Batch,
    ) -> Result<BTreeSet<SensorId>> {
        let mut sensors = BTreeSet::new();
        for id in ids
            .iter()
            .filter(|id| id.first_ms <= batch.last_ms && Some(id.last_ms) >= batch.from_ms)
        {
            let bytes = archive.read_segment(self.id, id).await?;
            let leaves = block_in_place(|| Segment::parse(&bytes)).map(|(_, leaves)| leaves);
            sensors.extend(
                leaves
                    .iter()
                    .flatten()
                    .filter_map(|leaf| get_leaf_sensor(leaf)),
            );
        }
        Ok(sensors)
    }

    fn apply_batch(&self, registry: &Registry, batch: Batch) {
        let members = registry.get_members(self.id).unwrap_or_default();
        let (mut reading_count, mut sensor_count) = (0, 0);
        for (sensor, excerpts) in batch.excerpts {
            // A timely reading in a trusted seal is verified whatever the slots list.
            let listing = &Listing {
                unsealed: LeafWriter::new(sensor).finish(),
                sealed: Vec::new(),
            };
            let listings: Vec<_> = ((0..).zip(members))
                .map(|(slot, member)| SlotListing {
                    slot,
                    station: member.station,
                    as_of_ms: 0,
                    listing,
                })
                .collect();
            let range = SensorRange {
                sensor,
                from_ms: 0,
                to_ms: u64::MAX,
            };
            let mut readings = evaluate_sensor(
                registry,
                range,
                &listings,
                &excerpts.iter().collect::<Vec<_>>(),
            )
            .readings;
            readings.retain(|reading| {
                reading.is_certified()
                    && matches!(
                        reading.verdict,
                        Verdict::Verified | Verdict::AfterCompromise
                    )
            });
            let (window, readings, proof) = (Position::MIN..Position::MAX, &readings, None);
            self.apply_evaluations(
                registry,
                [Evaluated {
                    sensor,
                    window,
                    readings,
                    proof,
                }],
            );
            (reading_count, sensor_count) = (reading_count + readings.len(), sensor_count + 1);
            if reading_count >= MAX_UNSTORED_READINGS || sensor_count == MAX_UNSTORED_SENSORS {
                self.commit_changes(true);
                (reading_count, sensor_count) = (0, 0);
            }
        }
        self.commit_changes(true);
    }
}

impl Batch {
    fn add_seal(
        &mut self,
        registry: &Registry,
        verifier: &mut SignatureVerifier,
        cell: &Cell,
        bytes: &[u8],
    ) -> Result<()> {
        let (segment, leaves) = Segment::parse(bytes)?;
        let (id, signatures) = (segment.id(), segment.signatures().to_vec());
        (self.from_ms, self.last_ms) = (
            Some(self.from_ms.unwrap_or(u64::MAX).min(id.first_ms)),
            self.last_ms.max(id.last_ms),
        );
        self.seal_count += 1;
        for excerpt in verify_whole_statement(
            registry,
            verifier,
            (StatementKind::Seal, cell.id),
            signatures,
            leaves,
        )? {
            self.size_bytes += EXCERPT_BYTES + excerpt.leaf.len();
            if let Some(sensor) = excerpt.get_sensor() {
                self.excerpts.entry(sensor).or_default().push(excerpt);
            }
        }
        Ok(())
    }
}

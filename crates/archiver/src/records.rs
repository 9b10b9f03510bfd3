//! Keeps the newest checkpoint of a cell current. Its summaries are the archive's only proof that a
//! record was published, and that no other one exists.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use pastnet_archive::Checkpoint;
use pastnet_client::Query;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::Hash;
use pastnet_protocol::{CellId, SensorId};
use tokio::task::block_in_place;

use crate::Archiver;
use crate::audit::verify_checkpoint;
use crate::checkpoints::{has_void_summary, list_covered_sensors};

/// A cell that gets no checkpoint for this long, because it has no readings to seal, gets one anyway.
const MAX_AGE_SEAL_INTERVALS: u64 = 2;

/// What the newest checkpoint of all of a cell's sensors proves.
#[derive(Default)]
pub(crate) struct RecordProof {
    taken_at_ms: u64,
    /// The ids that more than `k` summaries of a page name.
    record_ids: BTreeSet<Hash>,
}

impl Archiver {
    /// Returns the proof of `checkpoint`, which has just been taken.
    pub(crate) fn create_record_proof(&self, checkpoint: &Checkpoint) -> RecordProof {
        let k = self.client.get_registry().parameters().quorum.k;
        let mut record_ids = BTreeSet::new();
        for page in &checkpoint.pages {
            let mut counts = BTreeMap::<Hash, usize>::new();
            for summary in &page.summaries {
                (BTreeSet::from_iter(&summary.body.record_ids).into_iter())
                    .for_each(|id| *counts.entry(*id).or_default() += 1);
            }
            counts.retain(|_, count| *count > k.into());
            record_ids.extend(counts.into_keys());
        }
        RecordProof {
            taken_at_ms: get_wall_time_ms(),
            record_ids,
        }
    }

    /// Returns the proof of the last archived checkpoint of `cell`, if that is valid and covers all `sensors`.
    /// A new one costs each member all record ids, which are 450 kB for a full cell after ten years.
    async fn load_record_proof(&self, cell: CellId, sensors: &[SensorId]) -> Option<RecordProof> {
        let id = self.archive.find_last_checkpoint(cell).await.ok()??;
        let bytes = self.archive.read_checkpoint_file(cell, &id).await.ok()?;
        let registry = self.client.get_registry();
        let checkpoint = block_in_place(|| verify_checkpoint(&registry, cell, &bytes)).ok()?;
        let pages = &checkpoint.pages;
        let covered =
            BTreeSet::from_iter(pages.iter().flat_map(|it| &it.ranges).map(|it| it.sensor));
        let times_ms = (pages.iter().flat_map(|it| &it.summaries)).map(|it| it.body.as_of_ms);
        let proof = RecordProof {
            taken_at_ms: times_ms.min()?,
            ..self.create_record_proof(&checkpoint)
        };
        let is_complete = sensors.iter().all(|sensor| covered.contains(sensor));
        (is_complete && !has_void_summary(&registry, cell, pages)).then_some(proof)
    }

    /// Reads the last covered millisecond of `cell` again, if `proof` is old or lacks a record.
    pub(crate) async fn renew_record_proof(
        &self,
        cell: CellId,
        proof: &mut RecordProof,
    ) -> Result<()> {
        let registry = self.client.get_registry();
        let sensors: Vec<SensorId> = list_covered_sensors(&registry, cell).into_keys().collect();
        if proof.taken_at_ms == 0 {
            *proof = (self.load_record_proof(cell, &sensors).await).unwrap_or_default();
        }
        let max_age_ms =
            (registry.parameters().seal_interval_ms).saturating_mul(MAX_AGE_SEAL_INTERVALS);
        let is_expired = get_wall_time_ms().abs_diff(proof.taken_at_ms) > max_age_ms;
        let relevant_ids = registry.list_relevant_record_ids(cell, &sensors);
        if !is_expired && relevant_ids.iter().all(|id| proof.record_ids.contains(id)) {
            return Ok(());
        }
        let end_ms = self.find_coverage_end_ms(cell).await?;
        if end_ms == 0 || sensors.is_empty() {
            return Ok(());
        }
        let queries = vec![Query::new(sensors, end_ms - 1, end_ms)];
        let (id, checkpoint) = (self.read_checkpoint(cell, Hash::default(), queries)).await?;
        let new_proof = self.create_record_proof(&checkpoint);
        // The gateway can hold a record that the cell does not name yet.
        if is_expired || new_proof.record_ids != proof.record_ids {
            self.save_checkpoint(cell, &id, &checkpoint).await?;
            *proof = new_proof;
        }
        Ok(())
    }
}

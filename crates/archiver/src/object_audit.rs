//! Audits records and checkpoints by running the readers' own code on them.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use pastnet_archive::{CellListing, Checkpoint, CheckpointId, SensorReader};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::{Registry, SignatureVerifier};
use pastnet_protocol::CellId;
use pastnet_verify::{SummaryCache, check_delivery};
use tokio::task::block_in_place;

use crate::checkpoints::has_void_summary;
use crate::{Archiver, FULL_PASS_INTERVAL_MS};

/// Bounds the memory of one reader: its sensors times the seals that it holds.
const MAX_LOADED_EXCERPTS: usize = 8192;

impl Archiver {
    /// Once in [`FULL_PASS_INTERVAL_MS`], overwrites each damaged record with an intact copy, and returns
    /// their number. While one that readers need has no such copy, this fails in every pass.
    pub(crate) async fn audit_records(&self) -> Result<usize> {
        let now_ms = get_wall_time_ms();
        if now_ms < self.records_audited_ms.load(Ordering::Relaxed) + FULL_PASS_INTERVAL_MS {
            return Ok(0);
        }
        let mut registry = Registry::clone(&self.client.get_registry());
        let (mut repaired_count, mut lost) = (0, Vec::new());
        for record in self.archive.check_records(&mut registry).await? {
            self.report_damage("record", format_args!("{record}"));
            if self.archive.repair_record(&record, &registry).await? {
                repaired_count += 1;
            } else if !record.is_redundant(&registry) {
                lost.push(record.to_string());
            }
        }
        ensure!(
            lost.is_empty(),
            "no intact copy is known: {}",
            lost.join("; ")
        );
        self.records_audited_ms.store(now_ms, Ordering::Relaxed);
        Ok(repaired_count)
    }

    /// Evaluates every sensor of `checkpoint` as `exhibit --archive` and `total --archive` do, and returns
    /// the first error. Fails if an object cannot be read, which a new checkpoint would not repair.
    pub(crate) async fn find_reader_refusal(
        &self,
        cell: CellId,
        (listing, id): (&CellListing, CheckpointId),
        checkpoint: &Checkpoint,
    ) -> Result<Option<anyhow::Error>> {
        let group_size = MAX_LOADED_EXCERPTS / listing.count_seals(id.get_range_ms()).max(1);
        // A larger group than a reader's can exceed the limit on an overdue seal's testimony.
        if group_size > SensorReader::MAX_SENSOR_COUNT
            && let Ok(None) = self
                .check_sensor_groups(cell, (listing, id), checkpoint, group_size)
                .await
        {
            return Ok(None);
        }
        (self.check_sensor_groups(
            cell,
            (listing, id),
            checkpoint,
            SensorReader::MAX_SENSOR_COUNT,
        ))
        .await
    }

    async fn check_sensor_groups(
        &self,
        cell: CellId,
        (listing, id): (&CellListing, CheckpointId),
        checkpoint: &Checkpoint,
        group_size: usize,
    ) -> Result<Option<anyhow::Error>> {
        let registry = self.client.get_registry();
        // Void summaries get a newer checkpoint beside them, and a recovery can make them valid again.
        if has_void_summary(&registry, cell, &checkpoint.pages) {
            return Ok(None);
        }
        let ranges = checkpoint.pages.iter().flat_map(|page| &page.ranges);
        let sensors = Vec::from_iter(BTreeSet::from_iter(ranges.map(|range| range.sensor)));
        let (mut verifier, mut cache) = (SignatureVerifier::default(), SummaryCache::default());
        let listing = listing.select_checkpoint(id);
        for sensors in sensors.chunks(group_size) {
            let mut reader = listing.create_reader(sensors, id.get_range_ms());
            while let Some(mut evidence) = reader.read_next_without_record_ids().await? {
                let (range, excerpts) = (evidence.range, evidence.excerpts);
                let summaries = (&mut evidence.summaries[..], &evidence.shared_record_ids[..]);
                let result = block_in_place(|| {
                    let listings =
                        cache.check_summaries((&registry, &mut verifier), range, summaries)?;
                    check_delivery((&registry, &mut verifier), range, &listings, excerpts)
                });
                let context = || format!("the evidence of sensor {} is invalid", range.sensor);
                if let Err(refusal) = result.with_context(context) {
                    // A replacement would hide this checkpoint for good, also once a lost seal is back.
                    ensure!(
                        (registry.list_recoveries(cell))
                            .all(|recovery| recovery.at_ms < id.as_of_ms),
                        "readers refuse the checkpoint of {:?} ms, which the recovered cell cannot repeat: {refusal:#}",
                        id.get_range_ms()
                    );
                    return Ok(Some(refusal));
                }
            }
        }
        Ok(None)
    }
}

//! Restoring cells from the archive.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use pastnet_archive::{Archive, CheckpointId};
use pastnet_client::SegmentDelivery;
use pastnet_deployment::list_new_cells;
use pastnet_evidence::read::{Request, Response, SegmentId};
use pastnet_evidence::{KEY_PERIOD_MS, Record, Registry};
use pastnet_protocol::{CellId, StationId};

use crate::Session;

/// What a restore found and did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RestoreReport {
    /// Registry records that some member lacked.
    pub record_count: usize,
    /// Archived seals, each of which a quorum of its cell now holds.
    pub seal_count: usize,
    /// Those of them that some member lacked.
    pub restored_count: usize,
    /// One message for each archived seal that is unreadable or that no quorum accepted.
    pub failures: Vec<String>,
    /// The same for each checkpoint with certificates that no archived seal may have replaced.
    pub certificate_failures: Vec<String>,
    /// One message for each cell whose restore could not be completed.
    pub cell_failures: Vec<String>,
}

impl Session {
    /// Gives the running members of every cell the archived or local records, and the archived seals
    /// and unsealable certificates, that they lack. A cell that fails does not stop the others.
    /// Stations verify each seal, and repeating the call is harmless. `on_seal` reports progress.
    pub fn restore_from_archive(
        &self,
        location: &str,
        mut on_seal: impl FnMut(),
    ) -> Result<RestoreReport> {
        let archive = self
            .runtime
            .block_on(async { Archive::open(location, self.deployment.get_root_fingerprint()) })?;
        let archived_registry = self.runtime.block_on(archive.load_registry())?;
        self.try_refresh_all_cells();
        self.client.merge_archived_records(&archived_registry, true);
        let changes = self.deployment.list_unpublished_changes()?.into_iter();
        let queued = Vec::from_iter(changes.flat_map(|change| change.records));
        let queued_cells = Vec::from_iter(list_new_cells(&queued));
        let (mut report, mut restored_ids) = (RestoreReport::default(), HashSet::new());
        for cell in self.get_registry().list_cells() {
            if queued_cells.contains(&cell) {
                continue;
            }
            let result = self.runtime.block_on(async {
                // The records are first, because a seal without them gives wrong verdicts.
                let records = (self.client.restore_records(cell, &queued).await).context(
                    "cannot restore its records; start its members, or run `pastnet recover-cell` first",
                )?;
                restored_ids.extend(records.iter().map(Record::id));
                self.restore_cell(&archive, cell, &mut report, &mut on_seal).await
            });
            (report.cell_failures)
                .extend(result.err().map(|error| format!("cell {cell}: {error:#}")));
        }
        report.record_count = restored_ids.len();
        Ok(report)
    }

    async fn restore_cell(
        &self,
        archive: &Archive,
        cell: CellId,
        report: &mut RestoreReport,
        on_seal: &mut impl FnMut(),
    ) -> Result<()> {
        let registry = self.get_registry();
        let quorum_size = registry.parameters().quorum.size();
        let mut members: Vec<StationId> = registry
            .get_members(cell)
            .unwrap_or_default()
            .iter()
            .map(|member| member.station)
            .collect();
        let remedy = match registry.list_recoveries(cell).next() {
            Some(_) => {
                "; if the cell was recovered without this archive, repeat that `pastnet recover-cell` with it as --archive, and then this command"
            }
            None => "",
        };
        for id in archive.list_segments(cell, 0..u64::MAX).await? {
            let mut deliveries = self.put_segment(&mut members, cell, id, &[]).await;
            let is_needed = deliveries.contains(&SegmentDelivery::Refused);
            if is_needed {
                match archive.read_segment(cell, &id).await {
                    Ok(bytes) => {
                        deliveries = self.put_segment(&mut members, cell, id, &bytes).await
                    }
                    Err(error) => tracing::warn!("{error:#}"),
                }
            }
            ensure!(
                members.len() >= quorum_size,
                "only {} members of cell {cell} answer, and a quorum is {quorum_size}; start them, or run `pastnet recover-cell` first",
                members.len()
            );
            deliveries.retain(|delivery| *delivery != SegmentDelivery::Refused);
            if deliveries.len() >= quorum_size {
                report.seal_count += 1;
                report.restored_count += usize::from(is_needed);
            } else {
                report.failures.push(format!("the archived seal {} of cell {cell} is unreadable, corrupt or lacks valid signatures{remedy}", hex::encode(id.root)));
            }
            on_seal();
        }
        let registry = self.get_registry();
        let ids = archive.list_checkpoints(cell, 0..u64::MAX).await?;
        let mut selected = BTreeSet::from_iter(archive.list_certificate_checkpoints(cell).await?);
        selected.extend(list_checkpoints_of_losses(&registry, cell, &ids));
        for id in &selected {
            if let Err(error) = self.restore_certificates(archive, cell, id).await
                && !has_complete_replacement(&registry, cell, id, &ids)
            {
                let range = format!("{} to {} ms", id.first_ms, id.last_ms);
                (report.certificate_failures)
                    .push(format!("cell {cell}, {range}: {error:#}{remedy}"));
            }
        }
        Ok(())
    }

    /// Writes back the testimony in the checkpoint `id`, for one sensor at a time.
    async fn restore_certificates(
        &self,
        archive: &Archive,
        cell: CellId,
        id: &CheckpointId,
    ) -> Result<()> {
        let registry = self.get_registry();
        let members = registry.get_members(cell).unwrap_or_default();
        let testimony = archive.read_checkpoint(cell, id).await?.into_testimony();
        for excerpts in testimony.chunk_by(|left, right| left.get_sensor() == right.get_sensor()) {
            let request = Request::WriteBack {
                cell,
                excerpts: excerpts.to_vec(),
            };
            let responses =
                (members.iter()).map(|member| self.client.request(member.station, &request));
            let responses = join_all(responses).await.into_iter();
            let stored_count = responses
                .filter(|response| matches!(response, Ok(Response::Stored)))
                .count();
            ensure!(
                stored_count >= registry.parameters().quorum.size(),
                "only {stored_count} members accepted them"
            );
        }
        Ok(())
    }

    /// Removes from `members` those that do not answer. They copy from their peers when they return.
    async fn put_segment(
        &self,
        members: &mut Vec<StationId>,
        cell: CellId,
        id: SegmentId,
        bytes: &[u8],
    ) -> Vec<SegmentDelivery> {
        let results = join_all(
            members
                .iter()
                .map(|member| self.client.put_segment(*member, cell, id, bytes)),
        )
        .await;
        let mut outcomes = results.iter();
        members.retain(|_| outcomes.next().is_some_and(Result::is_ok));
        results.into_iter().flatten().collect()
    }
}

/// Returns those of `ids` that were the last before a recovery of `cell`. Their certificates can have
/// reached no archived seal.
fn list_checkpoints_of_losses(
    registry: &Registry,
    cell: CellId,
    ids: &[CheckpointId],
) -> Vec<CheckpointId> {
    let margin_ms = 2 * registry.parameters().seal_interval_ms + KEY_PERIOD_MS;
    let mut selected = Vec::new();
    for recovery in registry.list_recoveries(cell) {
        let since_ms = recovery.changes.iter().map(|change| change.since_ms).min();
        let times_ms = ids.iter().map(|id| id.as_of_ms);
        let last_ms = times_ms.filter(|time_ms| Some(*time_ms) <= since_ms).max();
        let range_ms = last_ms.unwrap_or(0).saturating_sub(margin_ms)..=recovery.at_ms;
        selected.extend(ids.iter().filter(|id| range_ms.contains(&id.as_of_ms)));
    }
    selected
}

/// Returns whether `ids` has a replacement for `id` that was read before any recovery of `cell` could
/// lose its certificates.
fn has_complete_replacement(
    registry: &Registry,
    cell: CellId,
    id: &CheckpointId,
    ids: &[CheckpointId],
) -> bool {
    let root = id.get_replacement_root();
    ids.iter().any(|other| {
        other.seal_root == root
            && !(registry.list_recoveries(cell))
                .any(|recovery| (id.as_of_ms..=other.as_of_ms).contains(&recovery.at_ms))
    })
}

//! Restoring cells from the archive.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use pastnet_archive::{Archive, CheckpointId, select_certificate_checkpoints};
use pastnet_client::{
    SegmentDelivery, Sufficiency, collect_responses, create_straggler_wait, list_member_stations,
};
use pastnet_deployment::list_new_cells;
use pastnet_evidence::read::{Request, Response, SegmentId};
use pastnet_evidence::{KEY_PERIOD_MS, Record, Registry};
use pastnet_protocol::{CellId, StationId};

use crate::Session;

/// The cells that are restored at one time, and the seals of each. Ten years of a cell's names take 15 MB.
const CONCURRENT_CELLS: usize = 16;
const CONCURRENT_SEALS: usize = 8;
/// The least time for which a member is awaited beyond a quorum. One that misses it is not asked again.
const MIN_ANSWER_WAIT: Duration = Duration::from_secs(10);
/// The same for a member that is sent a seal.
const MIN_TRANSFER_WAIT: Duration = Duration::from_secs(300);

/// The members that answer, each with the ascending seals that it may lack.
type Members = RefCell<BTreeMap<StationId, Vec<SegmentId>>>;

/// What the restores of all cells share.
struct Progress<'a> {
    report: RefCell<RestoreReport>,
    /// The seal of each of [`RestoreReport::failures`].
    failed_seals: RefCell<Vec<(CellId, SegmentId)>>,
    on_seals: &'a dyn Fn(usize),
}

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
    /// Stations verify each seal, and repeating the call is harmless. `on_seals` counts the finished ones.
    pub fn restore_from_archive(
        &self,
        location: &str,
        on_seals: impl Fn(usize),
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
        let mut cells = self.get_registry().list_cells();
        cells.retain(|cell| !queued_cells.contains(cell));
        let progress = Progress {
            report: RefCell::default(),
            failed_seals: RefCell::default(),
            on_seals: &on_seals,
        };
        let restored_ids = RefCell::new(HashSet::new());
        let restore_cell = async |cell| {
            // The records are first, because a seal without them gives wrong verdicts.
            let records = (self.client.restore_records(cell, &queued).await).context(
                "cannot restore its records; start its members, or run `pastnet recover-cell` first",
            )?;
            (restored_ids.borrow_mut()).extend(records.iter().map(Record::id));
            self.restore_cell(&archive, cell, &progress).await
        };
        let results = stream::iter(cells.iter().copied()).map(restore_cell);
        let results: Vec<_> = (self.runtime).block_on(results.buffered(CONCURRENT_CELLS).collect());
        let mut report = progress.report.take();
        for (cell, result) in cells.iter().zip(results) {
            (report.cell_failures)
                .extend(result.err().map(|error| format!("cell {cell}: {error:#}")));
        }
        for ((cell, id), failure) in (progress.failed_seals.take().iter()).zip(&mut report.failures)
        {
            let message = (self.close_damaged_seal(&archive, (*cell, id))).unwrap_or_else(|error| {
                Some(format!(
                    "no sensor of the cell without a later sealed reading gets new proofs: {error:#}"
                ))
            });
            if let Some(message) = message {
                *failure += &format!(
                    "; {message}; restore another copy of it, or give it up on every member"
                );
            }
        }
        report.record_count = restored_ids.take().len();
        Ok(report)
    }

    async fn restore_cell(
        &self,
        archive: &Archive,
        cell: CellId,
        progress: &Progress<'_>,
    ) -> Result<()> {
        let registry = self.get_registry();
        let remedy = match registry.list_recoveries(cell).next() {
            Some(_) => {
                "; if the cell was recovered without this archive, repeat that `pastnet recover-cell` with it as --archive, and then this command"
            }
            None => "",
        };
        let (seals, ids) = try_join(
            archive.list_segments(cell, 0..u64::MAX),
            archive.list_checkpoints(cell, 0..u64::MAX),
        )
        .await?;
        self.restore_seals(archive, (cell, &seals), remedy, progress)
            .await?;
        let registry = self.get_registry();
        for id in &list_certified_checkpoints(&registry, cell, &seals, &ids) {
            if let Err(error) = self.restore_certificates(archive, cell, id).await
                && !has_complete_replacement(&registry, cell, id, &ids)
            {
                let range = format!("{} to {} ms", id.first_ms, id.last_ms);
                (progress.report.borrow_mut().certificate_failures)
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
        let mut members = list_member_stations(&registry, cell);
        let testimony = archive.read_checkpoint(cell, id).await?.into_testimony();
        for excerpts in testimony.chunk_by(|left, right| left.get_sensor() == right.get_sensor()) {
            let request = Request::WriteBack {
                cell,
                excerpts: excerpts.to_vec(),
            };
            let write_back = async |member| match self.client.request(member, &request).await {
                Ok(Response::Stored) => Ok(()),
                result => Err(result),
            };
            let results = self
                .client
                .ask_quorum(&members, MIN_ANSWER_WAIT, write_back)
                .await;
            members.retain(|member| results.iter().any(|(other, _)| other == member));
            let stored_count = results.iter().filter(|(_, result)| result.is_ok()).count();
            ensure!(
                stored_count >= registry.parameters().quorum.size(),
                "only {stored_count} members accepted them"
            );
        }
        Ok(())
    }

    /// Offers each of the ascending `ids` to the members whose digests do not show that they hold it.
    async fn restore_seals(
        &self,
        archive: &Archive,
        (cell, ids): (CellId, &[SegmentId]),
        remedy: &str,
        progress: &Progress<'_>,
    ) -> Result<()> {
        let registry = self.get_registry();
        let quorum_size = registry.parameters().quorum.size();
        let members = list_member_stations(&registry, cell);
        let compare_member = |member| self.client.list_differing_segments(member, cell, ids);
        let results = self
            .client
            .ask_quorum(&members, MIN_ANSWER_WAIT, compare_member)
            .await;
        let differences = results
            .into_iter()
            .filter_map(|(member, ids)| Some((member, ids.ok()?)));
        let members = Members::new(differences.collect());
        let require_quorum = || {
            let count = members.borrow().len();
            ensure!(
                count >= quorum_size,
                "only {count} members of cell {cell} answer, and a quorum is {quorum_size}; start them, or run `pastnet recover-cell` first"
            );
            Ok(())
        };
        require_quorum()?;
        let differing_ids = BTreeSet::from_iter(members.borrow().values().flatten().copied());
        let held_count = ids.len() - differing_ids.len();
        progress.report.borrow_mut().seal_count += held_count;
        (progress.on_seals)(held_count);
        let restore_seal = async |id: SegmentId| {
            let mut refusing_stations = self.put_segment(&members, (cell, id), &[]).await;
            let is_needed = !refusing_stations.is_empty();
            if is_needed {
                match archive.read_segment(cell, &id).await {
                    Ok(bytes) => {
                        refusing_stations = self.put_segment(&members, (cell, id), &bytes).await
                    }
                    Err(error) => tracing::warn!("{error:#}"),
                }
            }
            require_quorum()?;
            let (stations, mut report) = (members.borrow(), progress.report.borrow_mut());
            let holders = stations
                .keys()
                .filter(|station| !refusing_stations.contains(station));
            if holders.count() >= quorum_size {
                report.seal_count += 1;
                report.restored_count += usize::from(is_needed);
            } else {
                progress.failed_seals.borrow_mut().push((cell, id));
                report.failures.push(format!("the archived seal {} of cell {cell} is unreadable, corrupt or lacks valid signatures{remedy}", hex::encode(id.root)));
            }
            (progress.on_seals)(1);
            Ok(())
        };
        // The newest seals come first, as they do when a member copies them from its peers.
        let results = stream::iter(differing_ids.into_iter().rev()).map(restore_seal);
        results
            .buffer_unordered(CONCURRENT_SEALS)
            .try_collect()
            .await
    }

    /// Offers the segment `id` to those of `members` that may lack it, and returns those that refuse it.
    /// Removes those that do not answer. They copy from their peers when they return.
    async fn put_segment(
        &self,
        members: &Members,
        (cell, id): (CellId, SegmentId),
        bytes: &[u8],
    ) -> Vec<StationId> {
        let may_lack = |(station, ids): (&StationId, &Vec<SegmentId>)| {
            ids.binary_search(&id).is_ok().then_some(*station)
        };
        let stations = Vec::from_iter(members.borrow().iter().filter_map(may_lack));
        let holder_count = members.borrow().len() - stations.len();
        let put_segment = async |station: &StationId| {
            (
                *station,
                self.client
                    .put_segment(*station, cell, id, bytes)
                    .await
                    .ok(),
            )
        };
        // A question without the file is answered by a refusal too.
        let assess = |results: &[(StationId, Option<SegmentDelivery>)]| {
            let deliveries = results.iter().filter_map(|(_, delivery)| *delivery);
            let count = deliveries
                .filter(|it| bytes.is_empty() || *it != SegmentDelivery::Refused)
                .count();
            Sufficiency::from_count(
                holder_count + count,
                self.get_registry().parameters().quorum.size(),
            )
        };
        let wait = create_straggler_wait(match bytes.is_empty() {
            true => MIN_ANSWER_WAIT,
            false => MIN_TRANSFER_WAIT,
        });
        let results = collect_responses(stations.iter().map(put_segment), assess, wait).await;
        let mut refusing_stations = Vec::new();
        for station in &stations {
            match results
                .iter()
                .find(|it| it.0 == *station)
                .and_then(|it| it.1)
            {
                Some(SegmentDelivery::Refused) => refusing_stations.push(*station),
                Some(_) => {}
                None => drop(members.borrow_mut().remove(station)),
            }
        }
        refusing_stations
    }
}

/// Returns those of `ids` that can have a certificate which none of `seals` has replaced.
pub(crate) fn list_certified_checkpoints(
    registry: &Registry,
    cell: CellId,
    seals: &[SegmentId],
    ids: &[CheckpointId],
) -> BTreeSet<CheckpointId> {
    let mut selected = BTreeSet::from_iter(select_certificate_checkpoints(seals, ids));
    selected.extend(list_checkpoints_of_losses(registry, cell, ids));
    selected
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

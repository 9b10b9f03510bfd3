//! Stores a quorum read after each seal, so that an exhibit from the archive proves its completeness.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use pastnet_archive::{Checkpoint, CheckpointId, CheckpointPage};
use pastnet_client::{Query, Series};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::read::{SensorRange, SignatureUse, SignedItem, Summary, SummarySignatures};
use pastnet_evidence::{Hash, Registry, Signature, StatementKind};
use pastnet_protocol::{CellId, SensorId};
use pastnet_storage::SegmentReader;
use rangemap::RangeSet;

use crate::Archiver;
use crate::records::RecordProof;
use crate::segments::is_near_replacement;

/// Added to two seal intervals, the age at which a seal with no successor gets its checkpoint.
const SETTLING_DELAY_MS: u64 = 10_000;

/// A checkpoint's name is not signed, so one whose as-of time is further ahead delays no other.
const MAX_AS_OF_WAIT_MS: u64 = 86_400_000;

/// A stolen operator key can have defined any number of devices.
const MAX_COVERED_VOID_SENSORS: usize = 1024;

/// Returns, ascending, the sensors that checkpoints of `cell` cover, each with its installation time. A voided
/// device is among them, because a total states its volume.
pub(crate) fn list_covered_sensors(registry: &Registry, cell: CellId) -> BTreeMap<SensorId, u64> {
    let voided = registry
        .list_void_cell_sensors(cell)
        .take(MAX_COVERED_VOID_SENSORS);
    let sensors = registry.list_cell_sensors(cell).chain(voided);
    (sensors.map(|(id, sensor)| (id, sensor.installed_at_ms))).collect()
}

/// Returns whether a retirement has voided a summary of `pages`.
pub(crate) fn has_void_summary(
    registry: &Registry,
    cell: CellId,
    pages: &[CheckpointPage],
) -> bool {
    (pages.iter().flat_map(|page| &page.summaries)).any(|summary: &Summary| {
        let digest = summary.body.digest(&registry.fingerprint());
        (registry.get_signer_tenure(cell, &summary.signature, &digest)).is_none()
    })
}

impl Archiver {
    pub(crate) async fn take_checkpoints(
        &self,
        cell: CellId,
        (from_ms, closed_until_ms): (u64, u64),
        proof: &mut RecordProof,
    ) -> Result<()> {
        let from_ms = from_ms.max(closed_until_ms);
        let mut seals = self.archive.list_segments(cell, from_ms..u64::MAX).await?;
        let checkpoints = self
            .archive
            .list_checkpoints(
                cell,
                seals.first().map_or(from_ms, |id| id.first_ms)..u64::MAX,
            )
            .await?;
        self.renew_checkpoints(cell, &checkpoints).await?;
        let finished_roots: BTreeSet<Hash> = checkpoints.iter().map(|id| id.seal_root).collect();
        // The timestamps of an uncertified seal can lie in the future.
        let newest_ms = seals
            .iter()
            .filter(|id| id.is_signed)
            .map(|id| id.last_ms)
            .max()
            .unwrap_or(0);
        let seal_interval_ms = self.client.get_registry().parameters().seal_interval_ms;
        // Until the next seal, the end of a seal's range has unsealed readings, whose testimony is
        // many times larger than the segment.
        let settled_ms =
            get_wall_time_ms().saturating_sub(2 * seal_interval_ms + SETTLING_DELAY_MS);
        let finished_seals = Vec::from_iter(
            (seals.iter().copied()).filter(|id| id.is_signed && finished_roots.contains(&id.root)),
        );
        seals.retain(|id| {
            !finished_roots.contains(&id.root) && id.last_ms < newest_ms.max(settled_ms)
        });
        let mut covered_until_ms = get_coverage_end_ms(&checkpoints);
        if checkpoints.is_empty() && !seals.is_empty() {
            covered_until_ms = self.find_coverage_end_ms(cell).await?;
        }
        covered_until_ms = covered_until_ms.max(closed_until_ms);
        seals.sort_by_key(|id| id.last_ms);
        // Every station has its copy by now, and each seal's checkpoint records that this step is done.
        (self.merge_signatures(cell, &seals, &mut self.list_member_stations(cell))).await?;
        for seal in seals {
            let file = self.read_intact_segment(cell, seal).await?;
            let leaves = list_leaf_ranges(&file)?;
            // An uncertified seal has few sensors, so a time that is covered is read for those only.
            let overlap_ms = seal_interval_ms * u64::from(seal.is_signed);
            covered_until_ms = self
                .cover_ranges(
                    cell,
                    (seal.root, !seal.is_signed),
                    &leaves,
                    (covered_until_ms, overlap_ms),
                    proof,
                )
                .await?;
        }
        self.cover_unsealable_ranges(cell, (closed_until_ms, settled_ms), proof)
            .await?;
        (self.cover_skipped_indices(cell, finished_seals, &checkpoints)).await
    }

    /// Takes a checkpoint of each range before `to_ms` whose unsealable certificates have changed.
    async fn cover_unsealable_ranges(
        &self,
        cell: CellId,
        (closed_until_ms, to_ms): (u64, u64),
        proof: &mut RecordProof,
    ) -> Result<()> {
        let ranges = self.list_unsealable_ranges(cell, to_ms).await?;
        if ranges.is_empty() {
            return Ok(());
        }
        let (mut names, mut listed_ms) = (BTreeSet::new(), RangeSet::new());
        // The checkpoint with a range's name has its start, or continues the coverage with its end.
        listed_ms.extend(
            (ranges.iter())
                .map(|(range, _)| range.from_ms..range.to_ms)
                .filter(|it| !it.is_empty()),
        );
        for range_ms in listed_ms {
            let ids = self.archive.list_checkpoints(cell, range_ms).await?;
            names.extend(ids.iter().map(|id| id.seal_root));
        }
        let mut covered_until_ms = self.find_coverage_end_ms(cell).await?.max(closed_until_ms);
        for (range, name) in ranges.into_iter().filter(|(_, name)| !names.contains(name)) {
            // This overlap keeps a range that ends after the coverage in the one checkpoint with `name`.
            let overlap_ms =
                (range.to_ms - range.from_ms) * u64::from(range.to_ms > covered_until_ms);
            covered_until_ms = self
                .cover_ranges(
                    cell,
                    (name, true),
                    &[range],
                    (covered_until_ms, overlap_ms),
                    proof,
                )
                .await?;
        }
        Ok(())
    }

    /// Returns the end of the last checkpoint of `cell`, or 0.
    pub(crate) async fn find_coverage_end_ms(&self, cell: CellId) -> Result<u64> {
        let last = self.archive.find_last_checkpoint(cell).await?;
        Ok(last.map_or(0, |id| id.get_range_ms().end))
    }

    /// Takes the checkpoints that [`plan_reads`] plans, and returns the new `covered_until_ms`.
    ///
    /// Readers see unsealed readings only in the checkpoint with the latest as-of time, and a member with a wrong clock
    /// states an early one. With `is_unsealed`, a read that they would pass over is left to the next pass.
    async fn cover_ranges(
        &self,
        cell: CellId,
        (root, is_unsealed): (Hash, bool),
        ranges: &[SensorRange],
        (covered_until_ms, overlap_ms): (u64, u64),
        proof: &mut RecordProof,
    ) -> Result<u64> {
        let (late, main_range_ms) = plan_reads(ranges, covered_until_ms, overlap_ms);
        let create_query =
            |range: &SensorRange| Query::new(vec![range.sensor], range.from_ms, range.to_ms);
        let late_queries = late.iter().map(create_query).collect();
        let take_checkpoint = async |root, queries: Vec<Query>| {
            let min_as_of_ms = match is_unsealed {
                true => self.find_latest_as_of_ms(cell, &queries).await? + 1,
                false => 0,
            };
            (self.take_checkpoint_since(cell, root, queries, min_as_of_ms)).await
        };
        if main_range_ms.is_empty() {
            take_checkpoint(root, late_queries).await?;
            return Ok(covered_until_ms);
        }
        // Only the last checkpoint written names `root`, so an interrupted call is repeated.
        if take_checkpoint(Hash::default(), late_queries)
            .await?
            .is_none()
        {
            return Ok(covered_until_ms);
        }
        let registry = self.client.get_registry();
        let sensors = list_covered_sensors(&registry, cell).into_keys().collect();
        let query = Query::new(sensors, main_range_ms.start, main_range_ms.end);
        let Some(checkpoint) = take_checkpoint(root, vec![query]).await? else {
            return Ok(covered_until_ms);
        };
        if main_range_ms.end >= covered_until_ms {
            *proof = self.create_record_proof(&checkpoint);
        }
        Ok(covered_until_ms.max(main_range_ms.end))
    }

    /// Repeats the checkpoints that have a summary which no longer counts since its signer was replaced,
    /// and those of earlier releases whose as-of time precedes their end.
    async fn renew_checkpoints(&self, cell: CellId, checkpoints: &[CheckpointId]) -> Result<()> {
        let registry = self.client.get_registry();
        // The list ascends, so the latest checkpoint of each range and seal remains.
        let latest: BTreeMap<_, _> = checkpoints
            .iter()
            .map(|id| ((id.first_ms, id.last_ms, id.seal_root), id))
            .collect();
        let roots = BTreeSet::from_iter(checkpoints.iter().map(|id| id.seal_root));
        let is_current = |id: &&CheckpointId| !roots.contains(&id.get_replacement_root());
        for id in latest.into_values().filter(is_current) {
            let is_incomplete = (id.as_of_ms..get_wall_time_ms()).contains(&id.last_ms);
            if !is_incomplete && !is_near_replacement(&registry, cell, id.as_of_ms) {
                continue;
            }
            // The audit replaces a checkpoint that does not decode.
            let file = self.archive.read_checkpoint_file(cell, id).await?;
            let Ok(Checkpoint { pages }) = Checkpoint::decode(&file) else {
                continue;
            };
            // A recovery lists the archived summaries, and its new members cannot prove as much.
            if is_incomplete || has_void_summary(&registry, cell, &pages) {
                let sensors: BTreeSet<SensorId> = pages
                    .iter()
                    .flat_map(|page| &page.ranges)
                    .map(|range| range.sensor)
                    .collect();
                self.take_checkpoint(
                    cell,
                    id.seal_root,
                    vec![Query::new(
                        Vec::from_iter(sensors),
                        id.first_ms,
                        id.last_ms + 1,
                    )],
                )
                .await?;
            }
        }
        Ok(())
    }

    /// Runs `queries` and stores their evidence as one checkpoint, if there are any.
    pub(crate) async fn take_checkpoint(
        &self,
        cell: CellId,
        seal_root: Hash,
        queries: Vec<Query>,
    ) -> Result<Checkpoint> {
        let checkpoint = (self.take_checkpoint_since(cell, seal_root, queries, 0)).await?;
        Ok(checkpoint.unwrap_or_default())
    }

    /// Like [`Self::take_checkpoint`], but stores nothing and returns `None` if the as-of time precedes `min_as_of_ms`.
    async fn take_checkpoint_since(
        &self,
        cell: CellId,
        seal_root: Hash,
        queries: Vec<Query>,
        min_as_of_ms: u64,
    ) -> Result<Option<Checkpoint>> {
        if queries.iter().all(|query| query.sensors.is_empty()) {
            return Ok(Some(Checkpoint::default()));
        }
        let (id, checkpoint) = self.read_checkpoint(cell, seal_root, queries).await?;
        if id.as_of_ms < min_as_of_ms {
            return Ok(None);
        }
        self.save_checkpoint(cell, &id, &checkpoint).await?;
        Ok(Some(checkpoint))
    }

    /// Returns the latest as-of time of the checkpoints that overlap the span of `queries`, or 0.
    async fn find_latest_as_of_ms(&self, cell: CellId, queries: &[Query]) -> Result<u64> {
        let Some(range_ms) = find_span_ms(queries) else {
            return Ok(0);
        };
        let ids = self.archive.list_usable_checkpoints(cell, range_ms).await?;
        let max_ms = get_wall_time_ms() + MAX_AS_OF_WAIT_MS;
        Ok((ids
            .iter()
            .map(|id| id.as_of_ms)
            .filter(|it| *it <= max_ms)
            .max())
        .unwrap_or(0))
    }

    /// Runs `queries`, of which there must be one, and archives the seals that their summaries list.
    pub(crate) async fn read_checkpoint(
        &self,
        cell: CellId,
        seal_root: Hash,
        queries: Vec<Query>,
    ) -> Result<(CheckpointId, Checkpoint)> {
        let Range {
            start: first_ms,
            end: to_ms,
        } = find_span_ms(&queries).context("a checkpoint needs a query")?;
        let (mut checkpoint, mut as_of_ms, mut needed_roots) =
            (Checkpoint::default(), u64::MAX, BTreeSet::new());
        for query in queries {
            let mut pages = self.client.read(Query {
                keep_evidence: true,
                ..query
            });
            while let Some(page) = pages.next().await.transpose()? {
                let evidence = page.evidence.context("the cell has no quorum")?;
                let excerpts = evidence
                    .excerpts
                    .into_iter()
                    .map(|excerpt| excerpt.into_inner());
                let (sealed, testimony): (Vec<_>, Vec<_>) =
                    excerpts.partition(|excerpt| excerpt.statement.kind == StatementKind::Seal);
                needed_roots.extend(sealed.iter().map(|excerpt| excerpt.statement.root));
                as_of_ms = as_of_ms.min(page.as_of_ms);
                checkpoint.pages.push(CheckpointPage {
                    ranges: page.series.iter().map(Series::get_range).collect(),
                    summaries: evidence.summaries,
                    testimony: testimony.into(),
                });
            }
        }
        ensure!(
            as_of_ms >= to_ms,
            "the quorum's as_of_ms {as_of_ms} precedes the checkpoint's to_ms {to_ms}; check the stations' clocks"
        );
        // A checkpoint is usable only with every seal and record that its summaries list.
        if !self.has_seals(cell, first_ms..to_ms, &needed_roots).await? {
            self.copy_segments(cell, first_ms..u64::MAX).await?;
            ensure!(
                self.has_seals(cell, first_ms..to_ms, &needed_roots).await?,
                "a seal that the stations list is not archived yet"
            );
        }
        let id = CheckpointId {
            first_ms,
            last_ms: to_ms - 1,
            seal_root,
            as_of_ms,
        };
        Ok((id, checkpoint))
    }

    /// Has a quorum of `cell` keep the signatures of `summaries`, each with its digest. It must precede their
    /// storing, because an exhibit from the archive can leave without the cell's knowledge.
    pub(crate) async fn keep_summary_signatures(
        &self,
        cell: CellId,
        summaries: Vec<(Hash, &Signature)>,
    ) -> Result<()> {
        let signed = (summaries.into_iter())
            .map(|(digest, signature)| (SignedItem::Summary(digest), signature.clone()));
        let groups =
            SummarySignatures::group_signatures(cell, SignatureUse::Archive, signed.collect());
        // The checkpoint is worth more than this protection, and is repeated if a replacement voids it.
        for group in self.client.keep_signatures(&groups).await? {
            tracing::debug!(
                cell = cell.0,
                "no quorum keeps the signatures of station {} in a checkpoint",
                group.station
            );
        }
        Ok(())
    }

    /// Stores `checkpoint` after the records that its summaries name.
    pub(crate) async fn save_checkpoint(
        &self,
        cell: CellId,
        id: &CheckpointId,
        checkpoint: &Checkpoint,
    ) -> Result<()> {
        let fingerprint = self.client.get_registry().fingerprint();
        let summaries = checkpoint.pages.iter().flat_map(|page| &page.summaries);
        let summaries =
            Vec::from_iter(summaries.map(|it| (it.body.digest(&fingerprint), &it.signature)));
        self.keep_summary_signatures(cell, summaries).await?;
        self.save_new_records().await?;
        self.archive.save_checkpoint(cell, id, checkpoint).await?;
        self.count_object("checkpoint");
        self.report_archive_change(id.first_ms);
        Ok(())
    }

    async fn has_seals(
        &self,
        cell: CellId,
        range_ms: Range<u64>,
        roots: &BTreeSet<Hash>,
    ) -> Result<bool> {
        // A summary also lists the seals outside `range_ms` that refute one of its readings.
        for range_ms in [range_ms, 0..u64::MAX] {
            let ids = self.archive.list_segments(cell, range_ms).await?;
            let seals = ids.iter().filter(|id| id.is_signed);
            if roots.is_subset(&seals.map(|id| id.root).collect()) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn find_span_ms(queries: &[Query]) -> Option<Range<u64>> {
    let from_ms = queries.iter().map(|query| query.from_ms).min()?;
    Some(from_ms..queries.iter().map(|query| query.to_ms).max()?)
}

fn list_leaf_ranges(segment_file: &[u8]) -> Result<Vec<SensorRange>> {
    let leaves = SegmentReader::from_bytes(segment_file)?.read_all_leaves()?;
    let ranges = leaves
        .iter()
        .filter_map(|leaf| SensorRange::from_leaf(leaf));
    Ok(ranges.collect())
}

pub(crate) fn get_coverage_end_ms(checkpoints: &[CheckpointId]) -> u64 {
    (checkpoints.iter().map(|id| id.get_range_ms().end).max()).unwrap_or(0)
}

/// Returns what to read for a seal with `leaves`: the old ranges of single sensors with late readings,
/// and a range for all sensors that continues from at most `overlap_ms` before `covered_until_ms`.
fn plan_reads(
    leaves: &[SensorRange],
    covered_until_ms: u64,
    overlap_ms: u64,
) -> (Vec<SensorRange>, Range<u64>) {
    let threshold_ms = covered_until_ms.saturating_sub(overlap_ms);
    let recent = || leaves.iter().filter(|leaf| leaf.to_ms > threshold_ms);
    let starts = recent()
        .map(|leaf| leaf.from_ms)
        .filter(|from_ms| *from_ms >= threshold_ms);
    let from_ms = starts.fold(covered_until_ms, u64::min);
    let to_ms = recent().map(|leaf| leaf.to_ms).max().unwrap_or(0);
    let late = leaves
        .iter()
        .filter(|leaf| leaf.from_ms < from_ms)
        .map(|leaf| SensorRange {
            to_ms: leaf.to_ms.min(from_ms),
            ..*leaf
        });
    (late.collect(), from_ms..to_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_range(sensor: u32, from_ms: u64, to_ms: u64) -> SensorRange {
        SensorRange {
            sensor: SensorId(sensor),
            from_ms,
            to_ms,
        }
    }

    #[test]
    fn a_late_reading_does_not_widen_the_read_of_all_sensors() {
        let leaves = [
            create_range(0, 995, 1100),
            create_range(1, 10, 1090),
            create_range(2, 20, 30),
        ];
        assert_eq!(
            plan_reads(&leaves, 1000, 100),
            (
                vec![create_range(1, 10, 995), create_range(2, 20, 30)],
                995..1100
            )
        );
        let (late, main_range_ms) = plan_reads(&leaves[2..], 1000, 100);
        assert_eq!(
            (late.as_slice(), main_range_ms.is_empty()),
            (&leaves[2..], true)
        );
    }

    #[test]
    fn coverage_continues_across_an_outage() {
        assert_eq!(
            plan_reads(&[create_range(0, 5000, 5100)], 1000, 100),
            (vec![], 1000..5100)
        );
        assert_eq!(
            plan_reads(&[create_range(0, 5000, 5100)], 0, 100),
            (vec![], 0..5100)
        );
    }
}

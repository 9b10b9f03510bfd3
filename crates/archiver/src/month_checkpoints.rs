//! Takes one checkpoint of each closed month, and another for the sensors that it no longer serves.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use pastnet_archive::{CellListing, CheckpointId, MonthPage, SensorReader};
use pastnet_client::{MIN_STRAGGLER_WAIT, Query};
use pastnet_evidence::read::{
    MAX_SEALED_SUMMARY_LEAVES, MAX_SEALED_SUMMARY_SENSORS, Request, Response, SealedSummary,
    SealedSummaryQuery, SegmentId, Selection, SensorRange,
};
use pastnet_evidence::{Hash, Registry, Scope, SignatureVerifier, hash_leaf};
use pastnet_protocol::{CellId, SensorId, StationId};
use rangemap::RangeSet;

use crate::Archiver;
use crate::checkpoints::list_covered_sensors;
use crate::months::MONTH_MS;

/// Returns the `seal_root` of the last checkpoint that is written for a month with these segments and sensors.
fn hash_state(segments: &[SegmentId], sensors: &[SensorId]) -> Hash {
    let roots = segments.iter().flat_map(|id| id.root);
    hash_leaf(&Vec::from_iter(
        roots.chain(sensors.iter().flat_map(|id| id.0.to_be_bytes())),
    ))
}

/// Checks everything about the answer of `station` to `query`, but whether its records are known.
fn verify_summary(
    registry: &Registry,
    station: StationId,
    query: &SealedSummaryQuery,
    summary: &SealedSummary,
) -> Result<()> {
    let (body, ranges) = (&summary.body, &query.selection.sensors);
    let mut queried = ranges.iter().map(|range| range.sensor);
    ensure!(
        (summary.signature.station, body.nonce) == (station, query.nonce)
            && body.range_ms == (ranges[0].from_ms..ranges[0].to_ms)
            && (body.sensor_roots.iter()).all(|(sensor, _)| queried.any(|other| other == *sensor))
            && body.record_ids.is_sorted_by(|first, second| first < second),
        "its summary is not of the request"
    );
    let digest = body.digest(&registry.fingerprint());
    Ok(SignatureVerifier::default().verify(registry, &digest, &summary.signature)?)
}

impl Archiver {
    /// Makes the archive prove `month_ms` for every sensor. Unless `is_audit`, it does nothing if the
    /// month's segments and sensors are those of its last checkpoint.
    pub(crate) async fn cover_month(
        &self,
        cell: CellId,
        month_ms: Range<u64>,
        is_audit: bool,
    ) -> Result<()> {
        let registry = self.client.get_registry();
        let segments = self.archive.list_segments(cell, month_ms.clone()).await?;
        let installed = (list_covered_sensors(&registry, cell).into_iter())
            .filter(|(_, installed_ms)| *installed_ms < month_ms.end);
        let sensors = Vec::from_iter(installed.map(|(id, _)| id));
        let state = hash_state(&segments, &sensors);
        let ids = (self.archive.list_month_checkpoints(cell, month_ms.clone())).await?;
        let is_current = ids.iter().any(|id| id.seal_root == state);
        if is_current && !is_audit {
            return Ok(());
        }
        let hourly_ids = (self
            .archive
            .list_current_checkpoints(cell, month_ms.start..month_ms.end + MONTH_MS))
        .await?;
        let has_hourly = has_hourly_checkpoints(&month_ms, &segments, &hourly_ids);
        // A recovered cell cannot prove the completeness of earlier time.
        let is_recovered = (registry.list_recoveries(cell)).any(|it| it.at_ms > month_ms.start);
        if !(is_recovered && has_hourly) {
            let mut unproven =
                (self.list_unproven_sensors(cell, &month_ms, ids, &sensors, is_current)).await?;
            (self.take_month_checkpoint(cell, &month_ms, &mut unproven, segments.len())).await?;
            if !has_hourly && !hourly_ids.iter().any(|id| id.seal_root == state) {
                let query = Query::new(unproven, month_ms.start, month_ms.end);
                self.take_checkpoint(cell, state, vec![query]).await?;
            }
        }
        if !is_current {
            let id = create_id(&month_ms, state, 0);
            self.archive.save_month_checkpoint(cell, id, &[]).await?;
        }
        Ok(())
    }

    /// Returns those of `sensors` for which readers get no valid summaries of the whole month from the month
    /// checkpoints `ids`, or only ones with fewer unexposed keys than a new quorum's. If the month `is_unchanged`
    /// since its last checkpoint, an error means damage.
    async fn list_unproven_sensors(
        &self,
        cell: CellId,
        month_ms: &Range<u64>,
        mut ids: Vec<CheckpointId>,
        sensors: &[SensorId],
        is_unchanged: bool,
    ) -> Result<Vec<SensorId>> {
        ids.retain(CheckpointId::is_month);
        let listing = CellListing::load(&self.archive, cell, month_ms.clone(), ids).await?;
        let (registry, mut verifier) = (self.client.get_registry(), SignatureVerifier::default());
        let needs_trust = crate::audit::can_give_trusted_summaries(&registry, cell);
        let mut is_reported = false;
        let mut report_error = |error: &anyhow::Error| {
            if is_unchanged && !std::mem::replace(&mut is_reported, true) {
                self.report_damage("checkpoint", format_args!("cell {}: {error:#}", cell.0));
            }
        };
        let mut unproven = BTreeSet::from_iter(sensors.iter().copied());
        for sensors in sensors.chunks(SensorReader::MAX_SENSOR_COUNT) {
            let mut reader = listing.create_reader(sensors, month_ms.clone());
            reader.set_registry(registry.clone());

            while let Some(result) = reader.read_next().await.transpose() {
                let Ok(evidence) = result.inspect_err(&mut report_error) else {
                    continue;
                };
                let (range, summaries) = (evidence.range, &evidence.summaries);
                if (range.from_ms..range.to_ms) == *month_ms
                    && pastnet_verify::check_quorum(&registry, &mut verifier, range, summaries)
                        .is_ok_and(|is_trusted| is_trusted || !needs_trust)
                {
                    unproven.remove(&range.sensor);
                }
            }
        }
        Ok(Vec::from_iter(unproven))
    }

    /// Stores a month checkpoint of those of `unproven` for which a quorum lists the archived seals and nothing
    /// else, and removes them from it.
    async fn take_month_checkpoint(
        &self,
        cell: CellId,
        month_ms: &Range<u64>,
        unproven: &mut Vec<SensorId>,
        segment_count: usize,
    ) -> Result<()> {
        // The stations can hold a few segments more.
        let page_size = MAX_SEALED_SUMMARY_LEAVES / (segment_count + 16);
        if page_size == 0 {
            return Ok(());
        }
        let quorum_size = self.client.get_registry().parameters().quorum.size();
        let (mut pages, mut as_of_ms) = (Vec::new(), u64::MAX);
        for sensors in unproven.chunks(page_size.min(MAX_SEALED_SUMMARY_SENSORS)) {
            let create_range =
                |sensor: &SensorId| SensorRange::new(*sensor, month_ms.start, month_ms.end);
            let query = SealedSummaryQuery {
                nonce: rand::random(),
                selection: Selection {
                    cell,
                    sensors: sensors.iter().map(create_range).collect(),
                },
            };
            let mut summaries = self.read_summaries(&query, segment_count).await?;
            summaries.sort_by_key(|summary| std::cmp::Reverse(summary.body.as_of_ms));
            let mut entries = (self
                .archive
                .compute_month_entries(cell, sensors, month_ms.clone()))
            .await?;
            entries.retain(|entries| {
                let mut matching =
                    (summaries.iter()).filter(|it| it.body.find_entries(entries).is_some());
                let time_ms = matching.nth(quorum_size - 1).map(|it| it.body.as_of_ms);
                let time_ms = time_ms.filter(|time_ms| *time_ms >= month_ms.end);
                as_of_ms = as_of_ms.min(time_ms.unwrap_or(u64::MAX));
                time_ms.is_some()
            });
            pages.extend((!entries.is_empty()).then_some(MonthPage { summaries, entries }));
        }
        if pages.is_empty() {
            return Ok(());
        }
        let id = create_id(month_ms, CheckpointId::MONTH_ROOT, as_of_ms);
        let fingerprint = self.client.get_registry().fingerprint();
        let summaries = pages.iter().flat_map(|page| &page.summaries);
        let summaries =
            Vec::from_iter(summaries.map(|it| (it.body.digest(&fingerprint), &it.signature)));
        self.keep_summary_signatures(cell, summaries).await?;
        self.save_new_records().await?;
        (self.archive.save_month_checkpoint(cell, id, &pages)).await?;
        self.count_object("month_checkpoint");
        self.request_history_update(month_ms.start);
        let proven = BTreeSet::from_iter(
            pages
                .iter()
                .flat_map(|page| &page.entries)
                .map(|it| it.sensor),
        );
        unproven.retain(|sensor| !proven.contains(sensor));
        Ok(())
    }

    /// Returns the valid summaries of at least a quorum, whose records the client holds.
    async fn read_summaries(
        &self,
        query: &SealedSummaryQuery,
        segment_count: usize,
    ) -> Result<Vec<SealedSummary>> {
        let cell = query.selection.cell;
        let quorum_size = self.client.get_registry().parameters().quorum.size();
        let stations = self.list_member_stations(cell);
        let read = |station| self.read_sealed_summary(station, query, segment_count);
        let (mut page, mut errors) = (Vec::new(), Vec::new());
        for (station, result) in (self.client.ask_quorum(&stations, MIN_STRAGGLER_WAIT, read)).await
        {
            match result {
                Ok(summary) => page.push(summary),
                Err(error) => errors.push(format!("station {}: {error:#}", station.0)),
            }
        }
        let has_records = |summary: &SealedSummary| {
            let registry = self.client.get_registry();
            (summary.body.record_ids.iter()).all(|id| registry.holds_or_supersedes(id))
        };
        if !page.iter().all(has_records) {
            (self
                .client
                .refresh_registry(&[Scope::Global, Scope::Cell(cell)]))
            .await?;
            page.retain(has_records);
        }
        ensure!(
            page.len() >= quorum_size,
            "{} stations gave a summary of the month; a quorum is {quorum_size}: {}",
            page.len(),
            errors.join("; ")
        );
        Ok(page)
    }

    async fn read_sealed_summary(
        &self,
        station: StationId,
        query: &SealedSummaryQuery,
        segment_count: usize,
    ) -> Result<SealedSummary> {
        let request = Request::SealedSummary(query.clone());
        // Each request reads at least one segment.
        for _ in 0..2 * (segment_count + 16) {
            match self.client.request(station, &request).await? {
                Response::SealedSummary(None) => {}
                Response::SealedSummary(Some(summary)) => {
                    verify_summary(&self.client.get_registry(), station, query, &summary)?;
                    return Ok(*summary);
                }
                Response::Refused(refusal) => bail!(refusal),
                _ => break,
            }
        }
        bail!("it gave no summary")
    }
}

fn create_id(month_ms: &Range<u64>, seal_root: Hash, as_of_ms: u64) -> CheckpointId {
    CheckpointId {
        first_ms: month_ms.start,
        last_ms: month_ms.end - 1,
        seal_root,
        as_of_ms,
    }
}

/// Returns whether `ids` cover `month_ms`, and name each of `segments` that ends in it.
fn has_hourly_checkpoints(
    month_ms: &Range<u64>,
    segments: &[SegmentId],
    ids: &[CheckpointId],
) -> bool {
    let ranges_ms = ids.iter().map(CheckpointId::get_range_ms);
    let covered_ms = RangeSet::from_iter(ranges_ms.filter(|range_ms| !range_ms.is_empty()));
    let roots = BTreeSet::from_iter(ids.iter().map(|id| id.seal_root));
    covered_ms.gaps(month_ms).next().is_none()
        && (segments.iter()).all(|id| id.last_ms >= month_ms.end || roots.contains(&id.root))
}

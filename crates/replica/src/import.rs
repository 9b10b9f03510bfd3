//! Fills the history from the archive's seals, so that the stations need not send it a second time.
//!
//! The archive is not trusted, and proves no completeness. Its readings close only the ranges between
//! final ones with consecutive indices, and the follower reads the rest. Seals lack the readings that lost a fork,
//! which the stations' change logs name.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use pastnet_archive::Archive;
use pastnet_client::FollowerStart;
use pastnet_client::rows::{DAY_MS, intersect_ranges};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::{
    ReadingFacts, Registry, SignatureVerifier, StatementKind, VerdictContext, VerifiedExcerpt,
    evaluate_sensor_with_facts, verify_whole_statement,
};
use pastnet_protocol::SensorId;
use pastnet_storage::Segment;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use crate::cell::Cell;
use crate::create_range;
use crate::database::StoredValue;
use crate::series::{Content, Series};
use crate::tasks::STORE_INTERVAL;

/// The seals of one batch, whose leaves are held in memory together, up to one of these limits.
const MAX_BATCH_SEALS: usize = 168;
const MAX_BATCH_BYTES: usize = 32 << 20;
/// The memory of an excerpt besides its leaf, roughly.
const EXCERPT_BYTES: usize = 800;
/// The history is stored after about this many readings.
const MAX_UNSTORED_READINGS: usize = 100_000;
/// The follower starts with this much of the past, so that the latest values are soon known.
const FOLLOWED_PAST_MS: u64 = 120_000;
/// How long the history waits for the archiver, which copies it from the stations in fewer bytes.
const ARCHIVER_TIMEOUT: Duration = Duration::from_secs(6 * 3600);
/// While the history table lacks more than this, the import waits for it instead of filling the database.
const MAX_TABLE_LAG_MS: u64 = 3 * DAY_MS;
const MARK_INTERVAL: Duration = Duration::from_secs(600);

/// The seals that end before this time add nothing to the replica.
#[derive(Serialize, Deserialize)]
struct ImportedUntil(u64);

impl StoredValue for ImportedUntil {
    const KIND: u8 = 4;
}

/// The last imported readings of a sensor, which the next ones may continue.
#[derive(Default)]
struct ChainEnd {
    /// Where the range starts that they are in. It is `None` if they continue no other reading.
    from_ms: Option<u64>,
    readings: Vec<ReadingFacts>,
}

/// The readings before `to_ms` of some sensors, which the follower does not read until the import ends.
pub struct Import {
    archive: Archive,
    from_ms: u64,
    to_ms: u64,
    sensors: BTreeMap<SensorId, ChainEnd>,
}

impl Import {
    /// Removes from `start` what the follower must not read before the import ends.
    pub fn defer_history(&self, start: &mut FollowerStart) {
        start.open_ranges.retain_mut(|range| {
            if self.sensors.contains_key(&range.sensor) {
                range.from_ms = range.from_ms.max(self.to_ms);
            }
            range.from_ms < range.to_ms
        });
        (start.deferred_until_ms).extend(self.sensors.keys().map(|sensor| (*sensor, self.to_ms)));
    }

    /// Closes what the history table has, and goes on with that while the table is being built.
    async fn adopt_table(&mut self, cell: &Cell, permits: &Semaphore) -> Result<()> {
        let Some(mut table) = cell.table.get().cloned() else {
            return Ok(());
        };
        let (sensors, mut adopted_ms) = (Vec::from_iter(self.sensors.keys().copied()), 0);
        // A stored series has its old time, so it need not wait for the table.
        let find_lacking_ms = |sensor: &SensorId| {
            let is_new = cell.lock_state().series.get(*sensor)?.loaded_version == 0;
            Some(
                cell.client
                    .get_registry()
                    .get_sensor(*sensor)?
                    .installed_at_ms,
            )
            .filter(|_| is_new)
        };
        let lacking_ms = sensors
            .iter()
            .filter_map(find_lacking_ms)
            .min()
            .unwrap_or(u64::MAX);
        loop {
            let state = table
                .wait_for(|it| it.reader.is_some() || it.is_caught_up)
                .await?
                .clone();
            let Some(reader) = state.reader else {
                return Ok(());
            };
            let (registry, closed_ms) = (
                cell.client.get_registry(),
                reader.get_closed_until_ms(cell.id),
            );
            if state.is_caught_up || reader.is_trusted(&registry, cell.id) {
                let from_ms = std::mem::replace(&mut adopted_ms, closed_ms);
                if from_ms < closed_ms {
                    let _permit = permits.acquire().await;
                    block_in_place(|| cell.adopt_chains(&reader, &sensors, &(from_ms..u64::MAX)))?;
                }
                // The import needs a reading before the end of the table's chains.
                let margin_ms = DAY_MS.max(2 * registry.parameters().seal_interval_ms);
                self.from_ms = self.from_ms.max(closed_ms.saturating_sub(margin_ms));
                let lag_ms = self.to_ms.saturating_sub(self.from_ms.max(lacking_ms));
                if state.is_caught_up || lag_ms <= MAX_TABLE_LAG_MS {
                    return Ok(());
                }
            }
            table.changed().await?;
        }
    }

    /// Imports the seals that earlier calls have not.
    async fn import_seals(&mut self, cell: &Cell, permits: &Semaphore) -> Result<()> {
        let _permit = permits.acquire().await;
        let mut ids = self
            .archive
            .list_segments(cell.id, self.from_ms..u64::MAX)
            .await?;
        ids.retain(|id| id.is_signed);
        ids.sort_by_key(|id| id.last_ms);
        let (mut batch, mut verifier) =
            (BTreeMap::<_, Vec<_>>::new(), SignatureVerifier::default());
        let (mut seal_count, mut size_bytes) = (0, 0);
        for (index, id) in ids.iter().enumerate() {
            let (bytes, registry) = (
                self.archive.read_segment(cell.id, id).await?,
                cell.client.get_registry(),
            );
            let excerpts = block_in_place(|| {
                let (segment, leaves) = Segment::parse(&bytes)?;
                let (subject, signatures) = (
                    (StatementKind::Seal, cell.id),
                    segment.signatures().to_vec(),
                );
                anyhow::Ok(verify_whole_statement(
                    &registry,
                    &mut verifier,
                    subject,
                    signatures,
                    leaves,
                )?)
            });
            let excerpts = excerpts.inspect_err(|error| {
                tracing::warn!(
                    cell = cell.id.0,
                    "the archived seal {} is invalid: {error:#}",
                    hex::encode(id.root)
                );
            });
            for excerpt in excerpts.unwrap_or_default() {
                size_bytes += EXCERPT_BYTES + excerpt.leaf.len();
                if let Some(sensor) = excerpt.get_sensor() {
                    batch.entry(sensor).or_default().push(excerpt);
                }
            }
            seal_count += 1;
            if seal_count == MAX_BATCH_SEALS
                || size_bytes >= MAX_BATCH_BYTES
                || index + 1 == ids.len()
            {
                block_in_place(|| self.apply_batch(cell, &registry, std::mem::take(&mut batch)));
                (seal_count, size_bytes, self.from_ms) = (0, 0, id.last_ms);
                (cell.lock_database()).put_entry(0, 0, &ImportedUntil(id.last_ms));
            }
        }
        Ok(())
    }

    fn apply_batch(
        &mut self,
        cell: &Cell,
        registry: &Registry,
        batch: BTreeMap<SensorId, Vec<VerifiedExcerpt>>,
    ) {
        let (mut unstored_sensors, mut unstored_count) = (Vec::new(), 0);
        for (sensor, excerpts) in batch {
            let Some(end) = self.sensors.get_mut(&sensor) else {
                continue;
            };
            let (range, context) = (
                create_range(sensor, &(0..u64::MAX)),
                VerdictContext::new(registry, sensor, 0),
            );
            let evaluation = evaluate_sensor_with_facts(
                registry,
                range,
                &[],
                &Vec::from_iter(excerpts.iter().map(Into::into)),
            );
            let previous = std::mem::take(end);
            let facts = evaluation
                .readings
                .iter()
                .filter_map(|reading| reading.facts.as_deref());
            let mut readings = Vec::from_iter(
                (previous.readings.iter())
                    .chain(facts.filter(|facts| context.evaluate(facts).is_final())),
            );
            readings.sort_by_key(|facts| facts.index);
            readings.dedup_by_key(|facts| facts.index);
            for chain in readings.chunk_by(|first, second| first.index + 1 == second.index) {
                let (first, to_ms) = (chain[0], chain[chain.len() - 1].timestamp_ms);
                let from_ms = match previous.from_ms {
                    _ if first.index == 0 => 0,
                    Some(from_ms) if previous.readings.first() == Some(first) => from_ms,
                    _ => first.timestamp_ms + 1,
                };
                cell.close_awaited_ranges(sensor, &context, from_ms..to_ms.min(self.to_ms), chain);
                let last = chain.iter().filter(|facts| facts.timestamp_ms == to_ms);
                *end = ChainEnd {
                    from_ms: (from_ms <= to_ms).then_some(to_ms),
                    readings: last.copied().cloned().collect(),
                };
            }
            unstored_sensors.push(sensor);
            unstored_count += readings.len();
            if unstored_count >= MAX_UNSTORED_READINGS {
                cell.store_series(&std::mem::take(&mut unstored_sensors));
                unstored_count = 0;
            }
        }
        cell.store_series(&unstored_sensors);
        cell.poll_request.notify_one();
    }
}

impl Cell {
    /// Returns the import of the sensors of which the replica may lack more than two seals.
    pub(crate) fn plan_import(&self, registry: &Registry, archive: Archive) -> Option<Import> {
        let (now_ms, interval_ms) = (get_wall_time_ms(), registry.parameters().seal_interval_ms);
        let imported_ms =
            (self.lock_database().get_entry(0, 0)).map_or(0, |ImportedUntil(time_ms)| time_ms);
        let to_ms = now_ms.saturating_sub(FOLLOWED_PAST_MS.min(interval_ms));
        let (mut import, state) = (
            Import {
                archive,
                from_ms: imported_ms,
                to_ms,
                sensors: BTreeMap::new(),
            },
            self.lock_state(),
        );
        for (sensor, series) in state.series.iter() {
            let installed_at_ms = registry
                .get_sensor(sensor)
                .map_or(0, |definition| definition.installed_at_ms);
            // A new series may be of a new sensor, or have lost its entry.
            let from_ms = installed_at_ms.max(imported_ms * u64::from(series.loaded_version > 0));
            if !series.open_ranges.is_empty() && from_ms.saturating_add(2 * interval_ms) < now_ms {
                import.sensors.insert(sensor, ChainEnd::default());
                import.from_ms = import.from_ms.min(from_ms);
            }
        }
        Some(import).filter(|import| !import.sensors.is_empty())
    }

    /// Closes the awaited parts of `range_ms` that the follower has never had. `readings` are all of `range_ms`.
    fn close_awaited_ranges(
        &self,
        sensor: SensorId,
        context: &VerdictContext,
        range_ms: std::ops::Range<u64>,
        readings: &[&ReadingFacts],
    ) {
        let mut state = self.lock_state();
        let now_ms = state.advance_log_time(0);
        if let Some(series) = state.edit_series(sensor) {
            let awaited_ms = (series.list_awaited_ranges())
                .map(|awaited_ms| intersect_ranges(awaited_ms, &range_ms))
                .filter(|awaited_ms| !awaited_ms.is_empty())
                .flat_map(|awaited_ms| Vec::from_iter(series.followed_ms.gaps(&awaited_ms)));
            for range_ms in Vec::from_iter(awaited_ms) {
                series.apply_update((now_ms, context), (&range_ms, None), readings, &[]);
            }
        }
        state.imported_sensors.insert(sensor);
    }
}

/// Runs `import`, leaves what it lacks to the follower, and then records how far the replica is complete.
pub async fn import_history(cell: Arc<Cell>, import: Option<Import>, permits: Arc<Semaphore>) {
    if let Some(mut import) = import {
        // The first proof brings the records, which decide whose signatures count.
        drop(
            cell.status
                .subscribe()
                .wait_for(|status| status.proof.is_some())
                .await,
        );
        if let Err(error) = import.adopt_table(&cell, &permits).await {
            tracing::warn!(cell = cell.id.0, "cannot use the history table: {error:#}");
        }
        for archiver_timeout in [Duration::ZERO, ARCHIVER_TIMEOUT] {
            drop(
                timeout(
                    archiver_timeout,
                    cell.has_archived_seals
                        .subscribe()
                        .wait_for(|is_done| *is_done),
                )
                .await,
            );
            if let Err(error) = import.import_seals(&cell, &permits).await {
                tracing::warn!(cell = cell.id.0, "cannot import the archive: {error:#}");
            }
        }
        let state = &mut *cell.lock_state();
        for sensor in import.sensors.into_keys() {
            let series = state.series.get(sensor).into_iter();
            for range_ms in Vec::from_iter(series.flat_map(Series::list_awaited_ranges).cloned()) {
                state.request_range(sensor, range_ms, &Content::Unknown);
            }
        }
        state.is_importing = false;
        cell.poll_request.notify_one();
    }
    // A crash would otherwise repeat the whole start for minutes.
    while cell.get_proof().is_none() || cell.count_incomplete_sensors() > 0 {
        sleep(STORE_INTERVAL).await;
    }
    block_in_place(|| cell.store_due_series(Duration::ZERO, Duration::ZERO));
    loop {
        sleep(MARK_INTERVAL).await;
        if let Some(proof) = cell
            .get_fresh_proof()
            .filter(|_| cell.count_incomplete_sensors() == 0)
        {
            let time_ms = proof
                .as_of_ms
                .saturating_sub(MARK_INTERVAL.as_millis() as u64);
            block_in_place(|| {
                cell.lock_database()
                    .put_entry(0, 0, &ImportedUntil(time_ms))
            });
        }
    }
}

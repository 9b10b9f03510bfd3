//! The background task that copies the registry and the segments to the archive, timestamps the
//! seals and stores a checkpoint after each.
//!
//! A pass compares what the stations list with what the archive holds, so it needs no state of its
//! own and continues correctly after a crash or alongside another gateway.

mod anchoring;
mod checkpoints;
mod segments;
mod skipped_indices;
mod unsealable;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use pastnet_archive::Archive;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::Scope;
use pastnet_health::ArchiveProgress;
use pastnet_protocol::CellId;
use tokio::time::sleep;

use self::anchoring::Authority;
use self::skipped_indices::SkippedIndexTracker;
use crate::Config;
use crate::state::Gateway;

const MIN_PASS_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(300);
/// A regular pass looks this many seal intervals back.
const RECENT_SEAL_INTERVALS: u64 = 48;
/// How often a pass covers the whole history, which finds segments that hold only old readings.
const FULL_PASS_INTERVAL_MS: u64 = 86_400_000;
const CONCURRENT_CELL_COUNT: usize = 4;

pub struct Archiver {
    gateway: Arc<Gateway>,
    archive: Archive,
    authorities: Vec<Authority>,
    /// Holds [`ArchiveProgress::FILE_NAME`].
    directory: PathBuf,
    progress: Mutex<ArchiveProgress>,
    /// The length of the last registry that was saved.
    saved_record_count: tokio::sync::Mutex<usize>,
    skipped_index_trackers: Mutex<BTreeMap<CellId, SkippedIndexTracker>>,
}

/// When a cell's passes last started, of those that had no failure.
#[derive(Clone, Copy, Default)]
struct CellProgress {
    last_pass_ms: u64,
    last_full_pass_ms: u64,
}

impl Archiver {
    pub fn new(
        gateway: Arc<Gateway>,
        archive: Archive,
        config: &Config,
        directory: PathBuf,
    ) -> Result<Self> {
        let authorities = config
            .timestamp_authorities
            .iter()
            .map(Authority::load)
            .collect::<Result<_>>()?;
        let progress = Mutex::new(ArchiveProgress::load(&directory));
        Ok(Self {
            gateway,
            archive,
            authorities,
            directory,
            progress,
            saved_record_count: Default::default(),
            skipped_index_trackers: Default::default(),
        })
    }

    /// Runs a pass twice per seal interval, within the limits above. Failed steps are retried in the next.
    pub async fn run_forever(self) {
        let mut cells = BTreeMap::new();
        let set_last_pass = |time_ms: u64| {
            (self.gateway.metrics.last_archive_pass_seconds).set(time_ms as f64 / 1000.0);
        };
        self.authorities
            .iter()
            .for_each(|authority| self.report_queue_length(authority, 0));
        set_last_pass(
            ArchiveProgress::load(&self.directory)
                .last_archived_ms
                .unwrap_or(0),
        );
        sleep(MIN_PASS_INTERVAL).await;
        loop {
            if self.run_pass(&mut cells).await {
                set_last_pass(get_wall_time_ms());
                self.update_progress(|progress| {
                    progress.last_archived_ms = Some(get_wall_time_ms())
                });
            }
            join_all(
                self.authorities
                    .iter()
                    .map(|authority| self.anchor_queued_seals(authority)),
            )
            .await;
            let seal_interval = Duration::from_millis(
                self.gateway
                    .client
                    .get_registry()
                    .parameters()
                    .seal_interval_ms,
            );
            sleep((seal_interval / 2).clamp(MIN_PASS_INTERVAL, MAX_PASS_INTERVAL)).await;
        }
    }

    /// Returns whether every step succeeded.
    async fn run_pass(&self, cells: &mut BTreeMap<CellId, CellProgress>) -> bool {
        let cell_scopes = self
            .gateway
            .replica
            .list_cell_ids()
            .into_iter()
            .map(Scope::Cell);
        let scopes = Vec::from_iter(cell_scopes.chain([Scope::Global]));
        let has_quorum = self.gateway.client.refresh_registry(&scopes).await.is_ok();
        let catalog = self.gateway.get_catalog();
        let save_registry = async {
            self.save_registry().await?;
            ensure!(
                has_quorum,
                "some cell has no quorum, so records may be missing"
            );
            Ok(())
        };
        let mut is_complete = self.report_step("registry", None, save_registry.await);
        let recent_ms = catalog
            .registry
            .parameters()
            .seal_interval_ms
            .saturating_mul(RECENT_SEAL_INTERVALS);
        let now_ms = get_wall_time_ms();
        let jobs: Vec<_> = self
            .gateway
            .replica
            .list_cell_ids()
            .into_iter()
            .map(|cell| (cell, *cells.entry(cell).or_default()))
            .collect();
        let mut results = (stream::iter(jobs).map(|(cell, progress)| async move {
            let is_full = now_ms >= progress.last_full_pass_ms + FULL_PASS_INTERVAL_MS;
            let from_ms = if is_full {
                0
            } else {
                progress.last_pass_ms.saturating_sub(recent_ms)
            };
            let last_full_pass_ms = if is_full {
                now_ms
            } else {
                progress.last_full_pass_ms
            };
            self.archive_cell(cell, from_ms).await.then_some((
                cell,
                CellProgress {
                    last_pass_ms: now_ms,
                    last_full_pass_ms,
                },
            ))
        }))
        .buffer_unordered(CONCURRENT_CELL_COUNT);
        while let Some(result) = results.next().await {
            is_complete &= result.is_some();
            cells.extend(result);
        }
        is_complete
    }

    /// Archives what overlaps the time from `from_ms` on. A failed step does not stop the others.
    async fn archive_cell(&self, cell: CellId, from_ms: u64) -> bool {
        let mut is_complete = self.report_step(
            "segments",
            Some(cell),
            self.copy_segments(cell, from_ms).await,
        );
        if let Ok(replica) = self.gateway.replica.get_cell(cell) {
            replica.has_archived_seals.send_replace(true);
        }
        is_complete &= self.report_step(
            "tokens",
            Some(cell),
            self.queue_unanchored_seals(cell, from_ms).await,
        );
        is_complete
            & self.report_step(
                "checkpoints",
                Some(cell),
                self.take_checkpoints(cell, from_ms).await,
            )
    }

    async fn save_registry(&self) -> Result<()> {
        let mut saved_record_count = self.saved_record_count.lock().await;
        let registry = self.gateway.client.get_registry();
        if registry.len() > *saved_record_count {
            (0..self.archive.save_registry(&registry).await?)
                .for_each(|_| self.count_object("record"));
            *saved_record_count = registry.len();
        }
        Ok(())
    }

    /// Logs and counts a failure, and returns whether `result` is a success.
    fn report_step(&self, step: &str, cell: Option<CellId>, result: Result<()>) -> bool {
        if let Err(error) = &result {
            tracing::warn!(
                cell = cell.map(|cell| cell.0),
                "cannot archive {step}: {error:#}"
            );
            self.gateway
                .metrics
                .archive_failures
                .with_label_values(&[step])
                .inc();
        }
        result.is_ok()
    }

    fn count_object(&self, kind: &str) {
        self.gateway
            .metrics
            .archived_objects
            .with_label_values(&[kind])
            .inc();
    }

    /// Updates the file that `pastnet status` reads. It is informational, so it is not synced.
    fn update_progress(&self, update: impl FnOnce(&mut ArchiveProgress)) {
        let mut progress = self
            .progress
            .lock()
            .expect("no panic occurs under this lock");
        update(&mut progress);
        let write_file = || -> Result<()> {
            std::fs::create_dir_all(&self.directory)?;
            let file = tempfile::NamedTempFile::new_in(&self.directory)?;
            serde_json::to_writer(&file, &*progress)?;
            file.persist(self.directory.join(ArchiveProgress::FILE_NAME))?;
            Ok(())
        };
        self.report_step("progress", None, write_file());
    }
}

//! The background task that copies the registry and the segments to the archive, timestamps the
//! seals, stores a checkpoint after each, and keeps the public log.
//!
//! A pass compares what the stations list with what the archive holds, so it needs no state of its
//! own and continues correctly after a crash or alongside another gateway.

mod anchoring;
mod audit;
mod backlog;
mod checkpoints;
mod history;
mod log_key;
mod logging;
mod month_checkpoints;
mod month_tasks;
mod months;
mod object_audit;
mod packing;
mod passes;
mod records;
mod segments;
mod signatures;
mod skipped_indices;
mod turns;
mod unsealable;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use pastnet_archive::Archive;
use pastnet_client::Client;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::{Registry, Scope};
use pastnet_health::ArchiveProgress;
use pastnet_log_io::CosignerClient;
use pastnet_protocol::CellId;
use pastnet_replica::Replica;
use prometheus::{GaugeVec, IntCounterVec, IntGaugeVec};
use tokio::sync::watch;

pub use crate::anchoring::{Authority, TimestampTransport};
use crate::audit::AuditQueue;
use crate::backlog::BacklogAudit;
pub use crate::log_key::load_log_key;
use crate::logging::LogQueue;
use crate::month_tasks::SharedSignals;
use crate::records::RecordProof;
use crate::skipped_indices::SkippedIndexTracker;

const MIN_PASS_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(300);
/// A regular pass looks this many seal intervals further back than the delivery limit.
const RECENT_SEAL_INTERVALS: u64 = 48;
/// How often the time beyond the lookback is covered, which finds segments that hold only `late` readings.
const FULL_PASS_INTERVAL_MS: u64 = 86_400_000;
/// On average, the search for lost records lists this many in a pass, so 600,000 take half a day.
const LISTED_RECORDS_PER_PASS: usize = 4096;
const CONCURRENT_CELL_COUNT: usize = 4;

/// The metrics that an [`Archiver`] updates.
#[derive(Clone)]
pub struct ArchiveMetrics {
    pub archived_objects: IntCounterVec,
    pub damaged_objects: IntCounterVec,
    pub archive_failures: IntCounterVec,
    /// It has no labels, and no sample if the archive is disabled.
    pub last_archive_pass_seconds: GaugeVec,
    pub unanchored_seals: IntGaugeVec,
    /// These two have no labels either.
    pub log_entries: IntGaugeVec,
    pub log_up_to_date_seconds: GaugeVec,
    pub last_cosignature_seconds: GaugeVec,
}

pub struct Archiver {
    client: Client,
    replica: Arc<Replica>,
    metrics: ArchiveMetrics,
    archive: Archive,
    authorities: Vec<Authority>,
    /// Holds [`ArchiveProgress::FILE_NAME`].
    directory: PathBuf,
    progress: Mutex<ArchiveProgress>,
    /// The length of the last registry that was saved.
    saved_record_count: tokio::sync::Mutex<usize>,
    skipped_index_trackers: Mutex<BTreeMap<CellId, SkippedIndexTracker>>,
    /// When the archived records last passed the audit.
    records_audited_ms: AtomicU64,
    /// The earliest time of the checkpoints that the history table may lack.
    history_from_ms: watch::Sender<Option<u64>>,
    /// When the deployment was created.
    created_ms: u64,
    month_signals: SharedSignals,
    log_queue: Mutex<LogQueue>,
    /// Held while a pack is in memory.
    pack_permit: tokio::sync::Mutex<()>,
    /// Limits the cells that work on their closed months at one time.
    month_permits: tokio::sync::Semaphore,
}

#[derive(Default)]
struct CellProgress {
    /// When the last pass started whose copying had no failure.
    last_pass_ms: u64,
    last_full_pass_ms: u64,
    record_proof: RecordProof,
    audit_queue: AuditQueue,
    backlog_audit: BacklogAudit,
}

impl Archiver {
    pub fn new(
        client: Client,
        replica: Arc<Replica>,
        metrics: ArchiveMetrics,
        archive: Archive,
        authorities: Vec<Authority>,
        cosigners: Vec<CosignerClient>,
        directory: PathBuf,
    ) -> Self {
        let progress = Mutex::new(ArchiveProgress::load(&directory));
        Self {
            created_ms: months::find_creation_ms(&client.get_registry()),
            client,
            replica,
            metrics,
            archive,
            authorities,
            directory,
            progress,
            saved_record_count: Default::default(),
            skipped_index_trackers: Default::default(),
            records_audited_ms: Default::default(),
            history_from_ms: Default::default(),
            month_signals: Default::default(),
            log_queue: LogQueue::new(cosigners),
            pack_permit: Default::default(),
            month_permits: tokio::sync::Semaphore::new(CONCURRENT_CELL_COUNT),
        }
    }

    /// Runs the passes, and beside them the work on closed months, the history table and the public log.
    pub async fn run_forever(self) {
        let archiver = Arc::new(self);
        let (shared, mut tasks) = (archiver.clone(), tokio::task::JoinSet::new());
        tasks.spawn(async move { shared.run_log_forever().await });
        tokio::select! {
            () = archiver.run_passes() => {}
            () = archiver.write_history_forever() => {}
            _ = tasks.join_all() => {}
        }
    }

    /// Archives and audits the records. Returns whether every step succeeded, and whether the storage has
    /// lost objects, so that any time may lack some.
    async fn run_registry_pass(&self, listing_budget: &mut usize) -> (bool, bool) {
        let cell_scopes = self.replica.list_cell_ids().into_iter().map(Scope::Cell);
        let scopes = Vec::from_iter(cell_scopes.chain([Scope::Global]));
        let has_quorum = self.client.refresh_registry(&scopes).await.is_ok();
        let mut has_loss = false;
        let save_registry = async {
            has_loss = self.restore_lost_records(listing_budget).await?;
            self.save_new_records().await?;
            ensure!(
                has_quorum,
                "some cell has no quorum, so records may be missing"
            );
            Ok(())
        };
        let mut is_complete = self.report_step("registry", None, save_registry.await);
        let audit = self.audit_records().await;
        has_loss |= matches!(audit, Ok(1..));
        is_complete &= self.report_step("audit", None, audit.map(drop));
        if has_loss {
            self.queue_log_repair();
        }
        (is_complete, has_loss)
    }

    /// Returns whether every step for `cell` succeeded.
    async fn run_cell_pass(&self, cell: CellId, progress: &mut CellProgress) -> bool {
        let now_ms = get_wall_time_ms();
        let is_full = now_ms >= progress.last_full_pass_ms + FULL_PASS_INTERVAL_MS;
        let lookback_ms = get_lookback_ms(&self.client.get_registry(), cell);
        let closed_until_ms = self.get_closed_months().end_ms;
        let mut from_ms = progress.last_pass_ms.saturating_sub(lookback_ms);
        if is_full || !self.update_signals(cell, |signals| signals.has_copied_months) {
            from_ms = closed_until_ms;
        }
        progress.backlog_audit.is_due |= is_full && progress.last_pass_ms > 0;
        let is_copied = self.archive_cell(cell, from_ms, progress).await;
        if is_copied {
            progress.last_pass_ms = now_ms;
            if is_full {
                progress.last_full_pass_ms = now_ms;
            }
        }
        let times = (from_ms.max(closed_until_ms), is_full);
        let audit = (self.audit_cell(cell, times, &mut progress.audit_queue)).await;
        self.request_history_update(from_ms.max(closed_until_ms));
        is_copied & self.report_step("audit", Some(cell), audit)
    }

    /// Archives what overlaps the time from `from_ms` on. A failed step does not stop the others.
    async fn archive_cell(&self, cell: CellId, from_ms: u64, progress: &mut CellProgress) -> bool {
        let copying = self.copy_segments(cell, from_ms..u64::MAX).await;
        let mut is_complete = self.report_step("segments", Some(cell), copying);
        self.update_signals(cell, |signals| signals.has_copied_recent_time = true);
        let has_all_seals = is_complete && from_ms <= self.get_closed_months().end_ms;
        let queueing = self.queue_unanchored_seals(cell, from_ms..u64::MAX).await;
        is_complete &= self.report_step("tokens", Some(cell), queueing);
        let covering = self.cover_backlog(cell, has_all_seals, &mut progress.backlog_audit);
        is_complete &= self.report_step("checkpoints", Some(cell), covering.await);
        let proof = &mut progress.record_proof;
        let take_checkpoints = async {
            self.take_checkpoints(cell, (from_ms, self.get_hourly_start_ms(cell)), proof)
                .await?;
            self.renew_record_proof(cell, proof).await
        };
        is_complete & self.report_step("checkpoints", Some(cell), take_checkpoints.await)
    }

    /// Stores the records again that the archive has lost. Returns whether there were any. `listing_budget`
    /// is the number of names that the passes may list.
    async fn restore_lost_records(&self, listing_budget: &mut usize) -> Result<bool> {
        let registry = self.client.get_registry();
        *listing_budget += LISTED_RECORDS_PER_PASS;
        if registry.len() != *self.saved_record_count.lock().await
            || *listing_budget < registry.len() && self.archive.has_first_record(&registry).await
        {
            return Ok(false);
        }
        *listing_budget = 0;
        let lost_count = self.archive.save_registry(&registry).await?;
        if lost_count > 0 {
            tracing::warn!("stored {lost_count} lost records in the archive again");
        }
        Ok(lost_count > 0)
    }

    async fn save_new_records(&self) -> Result<()> {
        let mut saved_record_count = self.saved_record_count.lock().await;
        let registry = self.client.get_registry();
        if registry.len() > *saved_record_count {
            (0..self.archive.save_new_records(&registry).await?)
                .for_each(|_| self.count_object("record"));
            *saved_record_count = registry.len();
            self.queue_log_records(&registry);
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
            self.metrics
                .archive_failures
                .with_label_values(&[step])
                .inc();
        }
        result.is_ok()
    }

    /// Logs and counts an archived object of `kind` that the audit has found damaged.
    fn report_damage(&self, kind: &str, description: std::fmt::Arguments) {
        tracing::warn!("{description}");
        self.metrics
            .damaged_objects
            .with_label_values(&[kind])
            .inc();
    }

    fn count_object(&self, kind: &str) {
        self.metrics
            .archived_objects
            .with_label_values(&[kind])
            .inc();
    }

    /// Updates the file that `pastnet status` reads.
    fn update_progress(&self, update: impl FnOnce(&mut ArchiveProgress)) {
        let mut progress = self
            .progress
            .lock()
            .expect("no panic occurs under this lock");
        update(&mut progress);
        self.save_progress_file(ArchiveProgress::FILE_NAME, serde_json::to_vec(&*progress));
    }

    /// Replaces the file `name`. It is informational, so it is not synced.
    fn save_progress_file(&self, name: &str, json: serde_json::Result<Vec<u8>>) {
        let write_file = || -> Result<()> {
            std::fs::create_dir_all(&self.directory)?;
            let file = tempfile::NamedTempFile::new_in(&self.directory)?;
            std::fs::write(&file, json?)?;
            file.persist(self.directory.join(name))?;
            Ok(())
        };
        self.report_step("progress", None, write_file());
    }
}

/// Returns by how much the timestamps of a new seal of `cell` with verified readings can precede a pass.
fn get_lookback_ms(registry: &Registry, cell: CellId) -> u64 {
    let parameters = registry.parameters();
    let limits_ms = (registry.list_delivery_limits())
        .filter(|(record, _)| registry.get_stored_time_ms(record, cell).is_some())
        .map(|(_, limit)| limit.max_delay_ms);
    let max_delay_ms = (limits_ms.max().unwrap_or(u64::MAX)).min(parameters.witness_retention_ms);
    (parameters
        .seal_interval_ms
        .saturating_mul(RECENT_SEAL_INTERVALS))
    .saturating_add(max_delay_ms)
}

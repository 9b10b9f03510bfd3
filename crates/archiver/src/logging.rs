//! Puts every archived seal and record into the public log. It is a task of its own: the passes only
//! queue names, so they wait neither for the log nor for a cosigner.
//!
//! The queue is not stored. Each pass queues its whole time range again, and the log itself shows what is new.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{MerkleTree, Record, Registry, SignatureVerifier, hash_leaf};
use pastnet_health::LogProgress;
use pastnet_log::{Entry, RecordEntry, SealEntry, SealSalter};
use pastnet_log_io::{
    ArchivedSeal, Catalog, CosignerClient, Cosigning, LogWriter, MAX_BATCH_ENTRIES, Mirror, Tip,
    get_majority,
};
use pastnet_protocol::CellId;
use pastnet_storage::SegmentReader;
use tokio::time::sleep;

use crate::signatures::filter_signatures;
use crate::{Archiver, MIN_PASS_INTERVAL, load_log_key};

/// Holds the gateway's own copy of each log that it has written.
const MIRROR_DIRECTORY: &str = "log-mirror";
const MAX_CYCLE_INTERVAL: Duration = Duration::from_secs(60);
/// No further seal is read after this time in a cycle, so that a backlog does not delay new seals.
const MAX_READ_TIME: Duration = Duration::from_secs(20);
const CONCURRENT_SEAL_COUNT: usize = 4;
/// The oldest seals leave a longer queue. A pass or the audit of their month queues them again.
const MAX_QUEUED_SEALS: usize = 1 << 19;
/// The most queued seals that one cycle compares with the log.
const MAX_COMPARED_SEALS: usize = 1 << 15;

/// What the passes have archived, and may not be logged.
#[derive(Default)]
pub(crate) struct LogQueue {
    seals: BTreeSet<ArchivedSeal>,
    records: Vec<Record>,
    /// Whether the archive has lost objects, and so perhaps tiles.
    has_loss: bool,
    /// Until the writer takes them.
    cosigners: Vec<CosignerClient>,
}

impl LogQueue {
    pub fn new(cosigners: Vec<CosignerClient>) -> Mutex<Self> {
        Mutex::new(Self {
            cosigners,
            ..Self::default()
        })
    }
}

/// The state of the task.
struct Logger {
    writer: LogWriter,
    catalog: Catalog,
    /// The cells whose closed months are being queued, with the months that are left, oldest first.
    sweep: Option<(Vec<CellId>, Vec<Range<u64>>)>,
}

/// The object that shows that the closed months of `cell` have been logged once.
fn format_sweep_path(cell: CellId) -> String {
    format!("swept/{}", cell.0)
}

impl Archiver {
    fn lock_log_queue(&self) -> MutexGuard<'_, LogQueue> {
        self.log_queue
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }

    /// Queues the archived seals `ids` of `cell`.
    pub(crate) fn queue_log_seals(&self, cell: CellId, ids: impl IntoIterator<Item = SegmentId>) {
        let seals = &mut self.lock_log_queue().seals;
        seals.extend(ids.into_iter().map(|id| (id, cell)));
        while seals.len() > MAX_QUEUED_SEALS {
            seals.pop_first();
        }
    }

    /// Queues the records of `registry`, which are all archived.
    pub(crate) fn queue_log_records(&self, registry: &Registry) {
        let records = registry.list_records().cloned().collect();
        self.lock_log_queue().records = records;
    }

    pub(crate) fn queue_log_repair(&self) {
        self.lock_log_queue().has_loss = true;
    }

    pub(crate) async fn run_log_forever(&self) {
        let mut progress = self.load_log_progress();
        let mut logger = None;
        self.report_log_progress(&progress);
        loop {
            let start_ms = get_wall_time_ms();
            let result = match &mut logger {
                Some(logger) => self.run_log_cycle(logger, &mut progress).await,
                None => (self.open_logger().await).map(|opened| logger.replace(opened).is_none()),
            };
            let error = result.as_ref().err().map(|error| format!("{error:#}"));
            if let Some(error) = error.as_ref().filter(|_| error != progress.error) {
                tracing::warn!("the public log is behind: {error}");
            }
            let has_backlog = matches!(result, Ok(true));
            if !has_backlog {
                progress.error = error;
            }
            if matches!(result, Ok(false)) {
                progress.up_to_date_ms = start_ms;
            }
            self.report_log_progress(&progress);
            if !has_backlog {
                let interval_ms = self.client.get_registry().parameters().seal_interval_ms / 2;
                let interval = Duration::from_millis(interval_ms);
                sleep(interval.clamp(MIN_PASS_INTERVAL, MAX_CYCLE_INTERVAL)).await;
            }
        }
    }

    /// Continues a lag across a restart.
    fn load_log_progress(&self) -> LogProgress {
        let mut progress = LogProgress::load(&self.directory).unwrap_or_default();
        if progress.error.is_none() {
            progress.up_to_date_ms = get_wall_time_ms();
        }
        let queue = self.lock_log_queue();
        let names = queue.cosigners.iter().map(|it| it.get_key().get_name());
        let mut stored = std::mem::take(&mut progress.cosigners);
        (progress.cosigners)
            .extend(names.map(|name| (name.to_owned(), stored.remove(name).unwrap_or_default())));
        progress
    }

    fn report_log_progress(&self, progress: &LogProgress) {
        let (metrics, no_labels) = (&self.metrics, &[] as &[&str]);
        let to_seconds = |time_ms: u64| time_ms as f64 / 1000.0;
        (metrics.log_entries.with_label_values(no_labels)).set(progress.entry_count as i64);
        (metrics.log_up_to_date_seconds.with_label_values(no_labels))
            .set(to_seconds(progress.up_to_date_ms));
        for (name, cosigner) in &progress.cosigners {
            (metrics.last_cosignature_seconds.with_label_values(&[name]))
                .set(to_seconds(cosigner.last_cosigned_ms.unwrap_or(0)));
        }
        self.save_progress_file(LogProgress::FILE_NAME, serde_json::to_vec(progress));
    }

    async fn open_logger(&self) -> Result<Logger> {
        let fingerprint = self.client.get_registry().fingerprint();
        let (key, is_new) = load_log_key(&self.directory, &self.archive, fingerprint).await?;
        let name = key.get_verifier_key().get_name().rsplit('/').next();
        let directory = (self.directory.join(MIRROR_DIRECTORY)).join(name.unwrap_or_default());
        let (log, mirror) = (self.archive.get_log(), Mirror::open(&directory)?);
        let mut cells = Vec::new();
        for cell in self.replica.list_cell_ids() {
            if log.read_file(&format_sweep_path(cell)).await?.is_none() {
                cells.push(cell);
            }
        }
        let mut months_ms = self.get_closed_months().list_ranges_ms();
        months_ms.reverse();
        let cosigners = std::mem::take(&mut self.lock_log_queue().cosigners);
        Ok(Logger {
            writer: LogWriter::new(key, is_new, log, mirror, cosigners),
            catalog: Catalog::default(),
            sweep: (!cells.is_empty() && !months_ms.is_empty()).then_some((cells, months_ms)),
        })
    }

    /// Appends one batch, and has the tree head cosigned. Returns whether more is waiting.
    async fn run_log_cycle(&self, logger: &mut Logger, progress: &mut LogProgress) -> Result<bool> {
        let mut tip = logger.writer.load_tip().await?;
        // The tree head is published even if nothing can be appended, so that it stays fresh.
        let appending = self.append_queued_objects(logger, &mut tip).await;
        progress.entry_count = tip.get_head().get_size();
        let cosigning = logger.writer.publish(&tip, get_wall_time_ms()).await?;
        let cosigning = record_cosigning(progress, &cosigning);
        let has_backlog = appending?;
        // A backlog continues at once, although too few cosigners answer.
        match cosigning {
            Err(error) if !has_backlog => Err(error),
            _ => Ok(has_backlog),
        }
    }

    /// Returns whether more is waiting.
    async fn append_queued_objects(&self, logger: &mut Logger, tip: &mut Tip) -> Result<bool> {
        let writer = &logger.writer;
        let salter = writer.get_key().derive_salter();
        self.archive.save_seal_salter(salter).await?;
        if std::mem::take(&mut self.lock_log_queue().has_loss) {
            (writer.restore_archive(true).await).inspect_err(|_| self.queue_log_repair())?;
        }
        let (mirror, head) = (writer.get_mirror(), tip.get_head());
        if let Err(error) = logger.catalog.update(mirror, head.get_head()).await {
            tracing::warn!("copying the public log to this gateway's mirror again: {error:#}");
            writer.update_mirror(head, true).await?;
            logger.catalog.update(mirror, head.get_head()).await?;
        }

        let mut entries = self.list_unlogged_records(&logger.catalog);
        let mut has_backlog = entries.len() > MAX_BATCH_ENTRIES / 2;
        entries.truncate(MAX_BATCH_ENTRIES / 2);
        let queued = {
            let queue = self.lock_log_queue();
            has_backlog |= queue.seals.len() > MAX_COMPARED_SEALS;
            Vec::from_iter(queue.seals.iter().rev().take(MAX_COMPARED_SEALS).copied())
        };
        let logged = (logger.catalog.find_seal_entries(mirror, &queued).await)
            .inspect_err(|_| logger.catalog = Catalog::default())?;
        let fingerprint = self.client.get_registry().fingerprint();
        let (mut finished, unlogged): (Vec<_>, Vec<_>) = (queued.into_iter())
            .partition(|seal| logged.contains_name(seal, &fingerprint, &salter));

        let (deadline, mut seal_entries) = (Instant::now() + MAX_READ_TIME, Vec::new());
        let (mut read_error, mut unread_count) = (None, unlogged.len());
        let read_entry = |seal| async move { (seal, self.read_seal_entry(seal, salter).await) };
        let mut results = (stream::iter(unlogged).take(MAX_BATCH_ENTRIES - entries.len()))
            .map(read_entry)
            .buffered(CONCURRENT_SEAL_COUNT);
        while Instant::now() < deadline
            && let Some((seal, result)) = results.next().await
        {
            unread_count -= 1;
            match result {
                Ok(entry) => {
                    seal_entries.extend(entry.filter(|entry| !logged.contains(entry)));
                    finished.push(seal);
                }
                Err(error) => read_error = Some(error),
            }
        }
        drop(results);
        entries.extend(seal_entries.into_iter().rev().map(Entry::Seal));
        if !entries.is_empty() {
            match (logger.writer.append(tip, &entries, get_wall_time_ms())).await? {
                Some(new_tip) => *tip = new_tip,
                None => {
                    *tip = logger.writer.load_tip().await?;
                    return Ok(true);
                }
            }
        }
        {
            let mut queue = self.lock_log_queue();
            finished
                .iter()
                .for_each(|seal| _ = queue.seals.remove(seal));
        }
        read_error.map_or(Ok(()), Err)?;
        Ok(has_backlog || unread_count > 0 || self.sweep_next_month(logger).await?)
    }

    /// Returns the entries of the queued records that `catalog` lacks, oldest first, and drops the other records.
    fn list_unlogged_records(&self, catalog: &Catalog) -> Vec<Entry> {
        let records = &mut self.lock_log_queue().records;
        records.retain(|record| !catalog.has_record(&record.id()));
        records.sort_by_key(Record::get_issued_at_ms);
        let entries = records.iter().take(MAX_BATCH_ENTRIES);
        Vec::from_iter(entries.map(|record| Entry::Record(RecordEntry::from_record(record))))
    }

    /// Queues the seals of one closed month of an archive that is older than its log. Returns false
    /// when all are logged. The caller has logged those of the previous call.
    async fn sweep_next_month(&self, logger: &mut Logger) -> Result<bool> {
        let Some((cells, months_ms)) = &mut logger.sweep else {
            return Ok(false);
        };
        let log = self.archive.get_log();
        for &cell in cells.iter() {
            match months_ms.last().cloned() {
                Some(month_ms) => {
                    let ids = self.archive.list_segments(cell, month_ms).await?;
                    self.queue_log_seals(cell, ids);
                }
                None => {
                    let path = format_sweep_path(cell);
                    log.get_store().write_file(&path, Vec::new()).await?;
                }
            }
        }
        if months_ms.pop().is_none() {
            logger.sweep = None;
        }
        Ok(logger.sweep.is_some())
    }

    /// Returns `None` for a seal that is missing or invalid. The pass that repairs it queues it again.
    async fn read_seal_entry(
        &self,
        (id, cell): ArchivedSeal,
        salter: SealSalter,
    ) -> Result<Option<SealEntry>> {
        let Some(file) = self.archive.find_segment(cell, &id).await? else {
            return Ok(None);
        };
        let registry = self.client.get_registry();
        let create_entry = move || create_seal_entry(&registry, (id, cell), &salter, &file);
        let entry = tokio::task::spawn_blocking(create_entry).await?;
        let root = hex::encode(id.root);
        Ok((entry.inspect_err(|error| tracing::warn!("not logging seal {root}: {error:#}"))).ok())
    }
}

/// Fails unless a majority has cosigned.
fn record_cosigning(progress: &mut LogProgress, cosigning: &Cosigning) -> Result<()> {
    for (name, cosigner) in &mut progress.cosigners {
        let failure = cosigning.failures.iter().find(|it| it.0 == *name);
        let error = failure.map(|it| it.1.clone());
        match &error {
            None => cosigner.last_cosigned_ms = Some(get_wall_time_ms()),
            Some(cause) if error != cosigner.error => tracing::warn!("cosigner {name}: {cause}"),
            Some(_) => {}
        }
        cosigner.error = error;
    }
    let (count, majority) = (
        cosigning.cosigners.len(),
        get_majority(progress.cosigners.len()),
    );
    ensure!(
        count >= majority,
        "{count} cosigners have signed the tree head; a majority is {majority}"
    );
    if count > 0 {
        progress.cosigned_entry_count = progress.entry_count;
    }
    Ok(())
}

/// Checks the seal in `file`, because an entry that no seal matches would fail every check of completeness.
fn create_seal_entry(
    registry: &Registry,
    (id, cell): ArchivedSeal,
    salter: &SealSalter,
    file: &[u8],
) -> Result<SealEntry> {
    let reader = SegmentReader::from_bytes(file)?;
    let (statement, leaves) = (reader.statement(), reader.read_all_leaves()?);
    let digest = statement.digest(&registry.fingerprint());
    let entry = SealEntry::from_leaves(cell, salter.compute_commitment(&digest), &leaves);
    let tree = MerkleTree::from_leaf_hashes(leaves.iter().map(|leaf| hash_leaf(leaf)).collect());
    ensure!(
        (statement.cell, statement.root, tree.root()) == (cell, id.root, id.root)
            && (entry.get_first_ms(), entry.get_last_ms()) == (id.first_ms, id.last_ms)
            && entry.is_certified == id.is_signed,
        "its leaves do not match its name"
    );
    let mut verifier = SignatureVerifier::default();
    let signatures = filter_signatures(registry, &mut verifier, &statement, reader.signatures());
    // A replacement can have voided some signatures of a genuine seal.
    let (slot_count, k) = (
        registry.count_signer_slots(&statement, &signatures),
        registry.parameters().quorum.k,
    );
    ensure!(
        slot_count > k.into(),
        "it has {slot_count} valid signatures; expected more than {k}"
    );
    Ok(entry)
}

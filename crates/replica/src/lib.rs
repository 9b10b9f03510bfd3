//! The gateway's copy of every cell's readings, from which it answers queries.
//!
//! It stores facts, and [`snapshot`] applies the verdict function to them for each request. For each
//! [`Cell`], [`tasks`] applies the updates of the client's follower, which also renews the proof that
//! nothing is missing or newly declared. [`import`] takes the history from the archive. Whatever the
//! replica still lacks, a [`read::PageReader`] takes from the stations. `docs/internals/replica.md` describes the whole.

mod captures;
mod cell;
mod change_history;
mod chunks;
mod database;
mod delays;
mod dependencies;
mod detached;
mod error;
mod feed;
mod history;
mod import;
mod positions;
mod pruning;
mod quorum_status;
mod read;
mod recovery;
mod rollups;
mod run;
mod scan;
mod segment_transfer;
mod series;
mod series_changes;
mod snapshot;
mod table;
mod tasks;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::available_parallelism;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use pastnet_archive::Archive;
use pastnet_client::Client;
use pastnet_deployment::{Seed, read_key_file, write_key_file};
use pastnet_evidence::read::SensorRange;
use pastnet_history::ManifestKey;
use pastnet_protocol::{CellId, SensorId};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

pub use crate::cell::Cell;
pub use crate::change_history::ChangedRange;
pub use crate::chunks::ChunkReader;
pub use crate::detached::DetachedCell;
pub use crate::error::{ReplicaError, ReplicaResult};
pub use crate::feed::{CellCursor, ProcessId, SensorChanges, get_process_id};
pub use crate::history::{HOUR_MS, ROLLUP_LENGTHS_MS};
pub use crate::quorum_status::QuorumStatus;
pub use crate::read::{PageReader, RowDetail};
#[cfg(feature = "test-support")]
pub use crate::scan::create_test_reading;
pub use crate::scan::{LimitedScan, ReadingKey, count_expected_readings, get_proof_rank};
pub use crate::segment_transfer::{download_segment_file, list_station_segments};
pub use crate::series::has_verified_row;
pub use crate::snapshot::Snapshot;
pub use crate::table::TableState;
pub use pastnet_client::rows::{
    RowValues, SpanEvaluator, Statistics, VerdictSet, get_channel_value, get_verdict_index,
    split_claimed_value,
};
pub use pastnet_history::DailyStatistics;

/// The file with the key that authenticates the replica, beside its directory.
const KEY_FILE_NAME: &str = "replica.key";
/// The cells that import the archive at one time.
const MAX_IMPORTS: usize = 4;
/// While a certificate spreads through a cell, its range lags by a round or two.
const MAX_RANGE_LAG: Duration = Duration::from_secs(10);
const MAX_FOLLOWER_THREADS: usize = 8;

/// A quorum's statement that it knew of no other reading or record.
#[derive(Clone, Copy, Debug)]
pub struct Proof {
    /// When the nonce was sent.
    requested_at: Instant,
    expires_at: Instant,
    pub as_of_ms: u64,
}

impl Proof {
    fn is_fresh(&self) -> bool {
        Instant::now() < self.expires_at
    }

    /// Returns whether an open range that is complete as of this proof may be served with its as-of time.
    fn is_recent(&self) -> bool {
        Instant::now() < self.expires_at + MAX_RANGE_LAG
    }
}

pub struct Replica {
    client: Client,
    directory: PathBuf,
    key: Seed,
    /// Empty if every cell is served.
    served_cells: Vec<CellId>,
    cells: Mutex<BTreeMap<CellId, Arc<Cell>>>,
    archive: Option<Archive>,
    table: watch::Sender<TableState>,
    imports: Arc<Semaphore>,
    followers: Handle,
}

pub fn create_range(sensor: SensorId, range_ms: &Range<u64>) -> SensorRange {
    SensorRange {
        sensor,
        from_ms: range_ms.start,
        to_ms: range_ms.end,
    }
}

/// Locks `mutex`. A panic aborts the process, so no lock is ever poisoned.
fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn load_key(path: &Path) -> Result<Seed> {
    read_key_file(path).or_else(|error| {
        // Any key will do, because another one only makes the stored entries absent.
        if std::fs::remove_file(path).is_ok() {
            tracing::warn!("the replica will be rebuilt under a new key: {error:#}");
        }
        let mut key = Seed::default();
        getrandom::fill(&mut *key).map_err(anyhow::Error::msg)?;
        write_key_file(path, &key).map(|()| key)
    })
}

/// Starts a runtime for the followers, which lasts until the process ends. They then delay no request,
/// and their state stays in the heaps of a few threads, whereas `block_in_place` keeps replacing a worker.
fn start_follower_runtime() -> std::io::Result<Handle> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(available_parallelism()?.get().min(MAX_FOLLOWER_THREADS))
        .thread_name("follower")
        .enable_all()
        .build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}

impl Replica {
    /// Opens the replica in `gateway_directory/name`, and starts to follow `served_cells`, or every cell if it is empty.
    pub fn open(
        client: Client,
        archive: Option<Archive>,
        gateway_directory: &Path,
        name: &str,
        served_cells: Vec<CellId>,
    ) -> Result<Self> {
        let known_cells = client.get_registry().list_cells();
        if let Some(cell) = served_cells.iter().find(|cell| !known_cells.contains(cell)) {
            bail!("cells has {}, which is not a cell of the registry", cell.0);
        }
        let directory = gateway_directory.join(name);
        std::fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let replica = Self {
            client,
            directory,
            key: load_key(&gateway_directory.join(KEY_FILE_NAME))?,
            served_cells,
            cells: Mutex::default(),
            followers: start_follower_runtime().context("cannot start the followers' threads")?,
            archive,
            table: watch::Sender::default(),
            imports: Arc::new(Semaphore::new(MAX_IMPORTS)),
        };
        replica.list_cells()?;
        Ok(replica)
    }

    /// Returns the key of the history table's manifest, which follows from the replica's.
    pub fn create_manifest_key(&self) -> ManifestKey {
        ManifestKey::new(&self.key[..], &self.client.get_registry().fingerprint())
    }

    /// Serves from `table` from now on. The archiver calls this after each update of the history table.
    pub fn set_table(&self, table: TableState) {
        self.table.send_replace(table);
    }

    pub fn is_served(&self, id: CellId) -> bool {
        self.served_cells.is_empty() || self.served_cells.contains(&id)
    }

    /// Returns the served cells of the registry, ascending.
    pub fn list_cell_ids(&self) -> Vec<CellId> {
        let ids = self.client.get_registry().list_cells().into_iter();
        ids.filter(|id| self.is_served(*id)).collect()
    }

    /// Returns the cell `id`, which is in the registry, and starts to follow it if it is new.
    pub fn get_cell(&self, id: CellId) -> ReplicaResult<Arc<Cell>> {
        if !self.is_served(id) {
            return Err(ReplicaError::CellNotServed(id));
        }
        let mut cells = lock_mutex(&self.cells);
        if let Some(cell) = cells.get(&id) {
            return Ok(cell.clone());
        }
        let fingerprint = self.client.get_registry().fingerprint();
        let secret =
            zeroize::Zeroizing::new([&self.key[..], &fingerprint.0, &id.0.to_be_bytes()].concat());
        let database = database::Database::open(
            self.directory.join(format!("cell-{}.sqlite", id.0)),
            &secret,
        )
        .map_err(ReplicaError::Database)?;
        let cell = Arc::new(Cell::new(id, self.client.clone(), database));
        if self.archive.is_some() {
            cell.table.get_or_init(|| self.table.subscribe());
            tokio::spawn(pruning::prune_forever(cell.clone()));
        }
        tokio::spawn(tasks::start_cell(
            cell.clone(),
            self.followers.clone(),
            self.archive.clone(),
            self.imports.clone(),
        ));
        Ok(cells.entry(id).or_insert(cell).clone())
    }

    /// Returns every served cell.
    pub fn list_cells(&self) -> ReplicaResult<Vec<Arc<Cell>>> {
        let ids = self.list_cell_ids();
        ids.into_iter().map(|id| self.get_cell(id)).collect()
    }

    /// For ever, starts to follow each cell that is added, and stores the changes of all.
    pub async fn maintain_cells(&self) {
        loop {
            tokio::time::sleep(tasks::STORE_INTERVAL).await;
            let cells = self.list_cells().unwrap_or_else(|error| {
                tracing::warn!("{error}");
                lock_mutex(&self.cells).values().cloned().collect()
            });
            let store_changes = move || cells.iter().for_each(|cell| cell.store_changes());
            drop(tokio::task::spawn_blocking(store_changes).await);
        }
    }

    /// Waits for a fresh proof of each of the cells `ids`, or for its failure.
    pub async fn attest_cells(
        &self,
        ids: impl IntoIterator<Item = CellId>,
    ) -> ReplicaResult<QuorumStatus> {
        let cells: Vec<_> = ids
            .into_iter()
            .map(|id| self.get_cell(id))
            .collect::<ReplicaResult<_>>()?;
        let mut quorum_status = QuorumStatus::default();
        let proofs = join_all(cells.iter().map(|cell| async {
            cell.request_extra_poll().await;
            cell.wait_for_proof().await
        }))
        .await;
        for (cell, proof) in cells.iter().zip(proofs) {
            quorum_status.add_time(cell.id, proof.map(|proof| proof.as_of_ms));
        }
        Ok(quorum_status)
    }

    /// Stores what is only in memory, so that a restart need not read it again.
    pub fn store_all_series(&self) {
        let cells: Vec<_> = lock_mutex(&self.cells).values().cloned().collect();
        cells
            .iter()
            .for_each(|cell| cell.store_due_series(Duration::ZERO, Duration::ZERO));
    }
}

//! Blocking access to the directory `history` of an archive.
//!
//! A written object is staged in memory until [`Store::flush`], so that an intermediate file and a
//! check write nothing.

use std::collections::{BTreeSet, HashMap};
use std::fmt;
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use pastnet_archive::Archive;
use pastnet_evidence::Hash;
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Runtime;

use crate::fact_file::GroupCache;

const DIRECTORY: &str = "history";
const MAX_IO_THREADS: usize = 8;
/// A read that fails after at least this long has waited for a silent archive.
const MIN_SILENCE: Duration = Duration::from_secs(5);
/// Further reads then fail at once, for this multiple of its duration.
const SILENCE_PAUSE_FACTOR: u32 = 4;

/// Lasts until the process ends, so that a blocked call never outlives its runtime.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    (tokio::runtime::Builder::new_multi_thread().worker_threads(core_count.min(MAX_IO_THREADS)))
        .thread_name("history-io")
        .enable_all()
        .build()
        .expect("the process can start threads")
});

/// The error of an object that is missing, or differs from its hash.
#[derive(Debug)]
pub struct DamagedObject(pub String);

impl fmt::Display for DamagedObject {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{DIRECTORY}/{} is missing or damaged", self.0)
    }
}

impl std::error::Error for DamagedObject {}

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::task::block_in_place(|| RUNTIME.handle().block_on(future))
}

/// Locks `mutex`. A panic aborts the process, so no lock is ever poisoned.
pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn hash_bytes(bytes: &[u8]) -> Hash {
    blake3::hash(bytes).into()
}

pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the type has only fields that postcard supports")
}

pub fn hash_value(value: &impl Serialize) -> Hash {
    hash_bytes(&encode_value(value))
}

/// Returns 64 bits of [`hash_value`], for detecting a change.
pub fn compute_digest(value: &impl Serialize) -> u64 {
    u64::from_le_bytes(
        *hash_value(value)
            .first_chunk()
            .expect("a hash has 32 bytes"),
    )
}

pub fn format_index_path(hash: &Hash) -> String {
    let name = hex::encode(&hash[..16]);
    format!("index/{}/{name}", &name[..2])
}

/// Lets the requests that have another source wait for a silent archive once, instead of once for each read.
#[derive(Default)]
struct CircuitBreaker {
    retry_at: Mutex<Option<Instant>>,
}

impl CircuitBreaker {
    fn run_read<T>(
        &self,
        get_time: impl Fn() -> Instant,
        read: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let started_at = get_time();
        let is_paused = lock_mutex(&self.retry_at).is_some_and(|it| started_at < it);
        anyhow::ensure!(!is_paused, "the archive has not answered a recent read");
        read().inspect_err(|_| {
            let duration = get_time() - started_at;
            if duration >= MIN_SILENCE {
                *lock_mutex(&self.retry_at) = Some(get_time() + duration * SILENCE_PAUSE_FACTOR);
            }
        })
    }
}

pub struct Store {
    pub archive: Archive,
    staged: Mutex<HashMap<String, Bytes>>,
    /// The paths that this store, or one that [`Self::share`] has returned, has found damaged.
    damaged_paths: Arc<Mutex<BTreeSet<String>>>,
    pub groups: GroupCache,
    /// Only a store from [`Self::share`] has one.
    circuit_breaker: Option<CircuitBreaker>,
}

impl Store {
    pub fn new(archive: Archive) -> Self {
        let (staged, damaged_paths, groups) = Default::default();
        Self {
            archive,
            staged,
            damaged_paths,
            groups,
            circuit_breaker: None,
        }
    }

    /// Returns a store for a reader, which reports the damage that it finds to this one.
    pub fn share(&self) -> Self {
        Self {
            damaged_paths: self.damaged_paths.clone(),
            circuit_breaker: Some(CircuitBreaker::default()),
            ..Self::new(self.archive.clone())
        }
    }

    pub fn take_damaged_objects(&self) -> impl Iterator<Item = DamagedObject> + use<> {
        std::mem::take(&mut *lock_mutex(&self.damaged_paths))
            .into_iter()
            .map(DamagedObject)
    }

    fn check_hash(&self, path: &str, bytes: Option<Bytes>, hash: &Hash) -> Result<Bytes> {
        bytes
            .filter(|bytes| hash_bytes(bytes) == *hash)
            .ok_or_else(|| {
                lock_mutex(&self.damaged_paths).insert(path.to_owned());
                DamagedObject(path.to_owned()).into()
            })
    }

    fn run_read<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        match &self.circuit_breaker {
            Some(breaker) => breaker.run_read(Instant::now, || block_on(read)),
            None => block_on(read),
        }
    }

    fn get_staged(&self, path: &str) -> Option<Bytes> {
        lock_mutex(&self.staged).get(path).cloned()
    }

    pub fn read_object(&self, path: &str) -> Result<Option<Bytes>> {
        if let Some(bytes) = self.get_staged(path) {
            return Ok(Some(bytes));
        }
        let bytes = self.run_read(self.archive.read_object(&format!("{DIRECTORY}/{path}")))?;
        Ok(bytes.map(Bytes::from))
    }

    /// Fails with [`DamagedObject`] unless the object has `hash`.
    pub fn read_checked(&self, path: &str, hash: &Hash) -> Result<Bytes> {
        self.check_hash(path, self.read_object(path)?, hash)
    }

    /// Fails with [`DamagedObject`] unless the bytes in `range` have `hash`.
    pub fn read_checked_range(&self, path: &str, range: Range<u64>, hash: &Hash) -> Result<Bytes> {
        let bytes = match self.get_staged(path) {
            Some(bytes) => Some(bytes.slice(range.start as usize..range.end as usize)),
            None => {
                let path = format!("{DIRECTORY}/{path}");
                self.run_read(self.archive.read_object_range(&path, range))?
                    .map(Bytes::from)
            }
        };
        self.check_hash(path, bytes, hash)
    }

    pub fn write_object(&self, path: &str, bytes: Vec<u8>) -> Result<()> {
        block_on((self.archive).write_object(&format!("{DIRECTORY}/{path}"), bytes))
    }

    /// Returns false if the object exists.
    pub fn create_object(&self, path: &str, bytes: Vec<u8>) -> Result<bool> {
        block_on((self.archive).create_object(&format!("{DIRECTORY}/{path}"), bytes))
    }

    pub fn list_objects(&self, directory: &str) -> Result<Vec<String>> {
        block_on((self.archive).list_objects(&format!("{DIRECTORY}/{directory}")))
    }

    pub fn stage_object(&self, path: &str, bytes: Vec<u8>) {
        lock_mutex(&self.staged).insert(path.to_owned(), bytes.into());
    }

    /// Writes those of `paths` that are staged, and discards the other staged objects.
    pub fn flush(&self, paths: impl IntoIterator<Item = String>) -> Result<()> {
        let mut staged = std::mem::take(&mut *lock_mutex(&self.staged));
        let objects = Vec::from_iter(paths.into_iter().filter_map(|it| staged.remove_entry(&it)));
        (objects.into_par_iter())
            .try_for_each(|(path, bytes)| self.write_object(&path, bytes.into()))
    }

    pub fn discard_staged(&self) {
        self.groups.clear();
        lock_mutex(&self.staged).clear();
    }

    /// Stages `value` as an index object, and returns the object's hash.
    pub fn stage_index(&self, value: &impl Serialize) -> Result<Hash> {
        let bytes = zstd::bulk::compress(&encode_value(value), 1)?;
        let hash = hash_bytes(&bytes);
        self.stage_object(&format_index_path(&hash), bytes);
        Ok(hash)
    }

    pub fn read_index<T: DeserializeOwned>(&self, hash: &Hash) -> Result<T> {
        const MAX_INDEX_BYTES: usize = 256 << 20;
        let path = format_index_path(hash);
        let bytes = self.read_checked(&path, hash)?;
        let value = decompress_frame(&bytes, MAX_INDEX_BYTES);
        Ok((value.and_then(|it| postcard::from_bytes(&it).ok())).ok_or(DamagedObject(path))?)
    }
}

/// Returns the content of the zstd frame `bytes`, which must state a size of at most `max_bytes`.
pub fn decompress_frame(bytes: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    let size = zstd::zstd_safe::get_frame_content_size(bytes).ok()??;
    let size = usize::try_from(size).ok().filter(|it| *it <= max_bytes)?;
    zstd::bulk::decompress(bytes, size).ok()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn only_a_slow_failure_pauses_the_reads() {
        let (breaker, now) = (CircuitBreaker::default(), Cell::new(Instant::now()));
        // The seconds since the previous read, the duration of this one, and whether it is tried.
        for (pause_s, duration_s, expected) in
            [(0, 1, true), (0, 30, true), (119, 0, false), (1, 0, true)]
        {
            now.set(now.get() + Duration::from_secs(pause_s));
            let mut is_tried = false;
            let read = || -> Result<()> {
                is_tried = true;
                now.set(now.get() + Duration::from_secs(duration_s));
                anyhow::bail!("no answer")
            };
            assert!(breaker.run_read(|| now.get(), read).is_err());
            assert_eq!(is_tried, expected);
        }
    }
}

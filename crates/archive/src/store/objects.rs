//! Objects whose names and contents another crate defines. Paths are relative to the root fingerprint.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use object_store::{Error, ObjectStoreExt, PutMode, PutPayload, UpdateVersion};

use super::Store;
use crate::Archive;

/// A paused process can hold a lock for any time.
const LOCK_TIMEOUT: Duration = Duration::from_secs(30);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// An empty object, which [`Store::require_conditional_writes`] writes.
const PROBE_PATH: &str = "write-probe";
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns whether `error` is what `link` gives on a file system without hard links, such as many network shares.
fn lacks_hard_links(error: &Error) -> bool {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source());
    (causes.filter_map(|cause| cause.downcast_ref::<std::io::Error>())).any(|it| {
        matches!(
            it.kind(),
            ErrorKind::Unsupported | ErrorKind::PermissionDenied
        )
    })
}

/// Locks the directory or the file at `path` until the result is dropped. It blocks.
fn lock_path(path: &Path) -> Result<File> {
    let file = match path.is_dir() {
        true => File::open(path)?,
        false => {
            path.parent().map(std::fs::create_dir_all).transpose()?;
            File::options().append(true).create(true).open(path)?
        }
    };
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(LOCK_POLL_INTERVAL)
            }
            result => return Ok(result.map(|()| file)?),
        }
    }
}

impl Store {
    /// See [`Archive::read_object`].
    pub async fn find_object(&self, path: &str) -> Result<Option<Vec<u8>>> {
        match self.read_object(path).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::NotFound { .. })) => Ok(None),
            result => result.map(Some),
        }
    }

    /// See [`Archive::create_object`].
    pub async fn create_object(&self, path: &str, bytes: Vec<u8>) -> Result<bool> {
        let (location, payload) = (self.resolve_path(path).await?, PutPayload::from(bytes));
        let result = (self.writer).put_opts(&location, payload.clone(), PutMode::Create.into());
        match result.await {
            Ok(_) => Ok(true),
            // S3 also answers a concurrent request with a conflict, and then stores nothing.
            Err(Error::AlreadyExists { .. }) if self.reader.head(&location).await.is_ok() => {
                Ok(false)
            }
            Err(error) => match self.lock_path.clone().filter(|_| lacks_hard_links(&error)) {
                Some(locked_path) => {
                    let bytes = Vec::from_iter(payload.into_iter().flatten());
                    self.replace_locked_file(locked_path, path, None, bytes)
                        .await
                }
                None => Err(error).with_context(|| format!("cannot write {path} to the archive")),
            },
        }
    }

    /// See [`crate::LogStore::replace_file`].
    pub async fn replace_object(
        &self,
        path: &str,
        expected: Option<Vec<u8>>,
        bytes: Vec<u8>,
    ) -> Result<bool> {
        match self.lock_path.clone() {
            Some(locked_path) => {
                self.replace_locked_file(locked_path, path, expected, bytes)
                    .await
            }
            None => (self.replace_bucket_object(path, expected, bytes).await)
                .with_context(|| format!("cannot write {path} to the archive with If-Match")),
        }
    }

    /// Fails if the server states that it lacks conditional writes. Any other failure may be temporary.
    pub(crate) async fn require_conditional_writes(&self) -> Result<()> {
        let create = self.create_object(PROBE_PATH, Vec::new());
        let replace = self.replace_object(PROBE_PATH, Some(Vec::new()), Vec::new());
        let probe = async {
            create.await?;
            replace.await
        };
        match tokio::time::timeout(PROBE_TIMEOUT, probe).await {
            // object_store has the status only in its message.
            Ok(Err(error)) if format!("{error:#}").contains("501 Not Implemented") => Err(error.context(
                "the archive's server lacks If-None-Match or If-Match, which the history table and the public log need; \
                 use another server or a directory",
            )),
            _ => Ok(()),
        }
    }

    async fn replace_locked_file(
        &self,
        locked_path: PathBuf,
        path: &str,
        expected: Option<Vec<u8>>,
        bytes: Vec<u8>,
    ) -> Result<bool> {
        let (store, path) = (self.clone(), path.to_owned());
        // A write goes on if its future is dropped, and so must the lock.
        let task = tokio::spawn(async move {
            let context = format!("cannot lock {}", locked_path.display());
            let lock = tokio::task::spawn_blocking(move || lock_path(&locked_path)).await?;
            let _lock = lock.context(context)?;
            if store.find_object(&path).await? != expected {
                return Ok(false);
            }
            store.write_object(&path, bytes).await.map(|()| true)
        });
        task.await?
    }

    async fn replace_bucket_object(
        &self,
        path: &str,
        expected: Option<Vec<u8>>,
        bytes: Vec<u8>,
    ) -> Result<bool> {
        let Some(expected) = expected else {
            return self.create_object(path, bytes).await;
        };
        let location = self.resolve_path(path).await?;
        let object = match self.reader.get(&location).await {
            Err(Error::NotFound { .. }) => return Ok(false),
            result => result?,
        };
        let mode = PutMode::Update(UpdateVersion {
            e_tag: object.meta.e_tag.clone(),
            version: object.meta.version.clone(),
        });
        if object.meta.size != expected.len() as u64 || object.bytes().await? != expected {
            return Ok(false);
        }
        match (self.writer.put_opts(&location, bytes.into(), mode.into())).await {
            Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }
}

impl Archive {
    /// Returns the object at `path`, or `None` if there is none.
    pub async fn read_object(&self, path: &str) -> Result<Option<Vec<u8>>> {
        self.store.find_object(path).await
    }

    /// Returns the bytes in the non-empty `range`, or `None` if the object is absent or ends before `range.end`.
    pub async fn read_object_range(
        &self,
        path: &str,
        range: Range<u64>,
    ) -> Result<Option<Vec<u8>>> {
        let (reader, location) = (&self.store.reader, self.store.resolve_path(path).await?);
        match reader.get_range(&location, range.clone()).await {
            Ok(bytes) => Ok((bytes.len() as u64 == range.end - range.start).then(|| bytes.into())),
            Err(Error::NotFound { .. }) => Ok(None),
            Err(_) if (reader.head(&location).await).is_ok_and(|it| it.size < range.end) => {
                Ok(None)
            }
            Err(error) => {
                Err(error).with_context(|| format!("cannot read {path} from the archive"))
            }
        }
    }

    /// Stores `bytes` at `path` atomically, in place of any other object.
    pub async fn write_object(&self, path: &str, bytes: Vec<u8>) -> Result<()> {
        self.store.write_object(path, bytes).await
    }

    /// Stores `bytes` at `path` atomically. Returns false, and stores nothing, if there is an object.
    pub async fn create_object(&self, path: &str, bytes: Vec<u8>) -> Result<bool> {
        self.store.create_object(path, bytes).await
    }

    /// Returns the names of the objects directly inside `directory`.
    pub async fn list_objects(&self, directory: &str) -> Result<Vec<String>> {
        self.store.list_objects(directory).await
    }
}

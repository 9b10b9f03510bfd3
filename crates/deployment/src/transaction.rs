//! Crash-safe changes to a deployment directory.
//!
//! New files are written under `.staging`, in the layout of the deployment. Renaming that directory
//! to `.committed` is the commit point, after which the files move into place and new
//! records are appended to the registry, or discarded ones removed. The next transaction
//! finishes a committed one and discards an uncommitted one, whose keys nobody has received.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use pastnet_storage::OsFileSystem;
use rand::TryRngCore;
use rand::rngs::OsRng;

use crate::deployment::CONFIG_FILE;
use crate::registry_file::{REGISTRY_FILE, append_records, read_records, remove_records};
use pastnet_storage::config_files::{generate_seed, list_directory, read_file};

const STAGING_DIRECTORY: &str = ".staging";
const COMMITTED_DIRECTORY: &str = ".committed";
/// The staged file of the records to remove from the registry.
pub(crate) const DISCARDED_FILE: &str = "discarded";

/// The exclusive right to change a deployment directory.
pub(crate) struct Transaction {
    directory: PathBuf,
    lock: File,
    /// See [`compute_lock_id`].
    pub lock_id: [u8; 32],
}

impl Transaction {
    /// Locks `directory` and completes or discards an interrupted transaction.
    pub fn begin(directory: &Path) -> Result<Self> {
        Self::begin_or_wait(directory, false)
    }

    /// Like [`Self::begin`]. With `waits_for_lock` it waits for another transaction instead of failing.
    pub fn begin_or_wait(directory: &Path, waits_for_lock: bool) -> Result<Self> {
        let lock = File::open(directory)
            .with_context(|| format!("cannot open {}", directory.display()))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) if waits_for_lock => {
                tracing::info!(
                    "waiting for another command that is changing {}",
                    directory.display()
                );
                lock.lock()?
            }
            Err(TryLockError::WouldBlock) => {
                bail!("another command is changing {}", directory.display())
            }
            result => result?,
        }
        let transaction = Self {
            directory: directory.to_owned(),
            lock_id: compute_lock_id(&lock),
            lock,
        };
        transaction.recover()?;
        Ok(transaction)
    }

    fn recover(&self) -> Result<()> {
        self.remove_staging()?;
        self.install_committed_files()
    }

    pub fn unlock(&self) -> Result<()> {
        Ok(self.lock.unlock()?)
    }

    /// Waits for the lock, and completes or discards a transaction that was interrupted meanwhile.
    pub fn relock(&self) -> Result<()> {
        self.lock.lock()?;
        self.recover()
    }

    fn remove_staging(&self) -> Result<()> {
        let staging_directory = self.directory.join(STAGING_DIRECTORY);
        if staging_directory.exists() {
            fs::remove_dir_all(staging_directory)?;
        }
        Ok(())
    }

    /// Returns the empty directory that receives the transaction's files.
    pub fn open_staging(&self) -> Result<OsFileSystem> {
        self.remove_staging()?;
        Ok(OsFileSystem::open(self.directory.join(STAGING_DIRECTORY))?)
    }

    /// Commits the staged files, which must be durable, and moves them into place.
    pub fn commit(&self) -> Result<()> {
        rename_durably(
            &self.directory.join(STAGING_DIRECTORY),
            &self.directory.join(COMMITTED_DIRECTORY),
        )?;
        self.install_committed_files()
    }

    fn install_committed_files(&self) -> Result<()> {
        let committed_directory = self.directory.join(COMMITTED_DIRECTORY);
        // This is first, because readers ignore a provisional record only while the outbox has it.
        let discarded_path = committed_directory.join(DISCARDED_FILE);
        if discarded_path.exists() {
            remove_records(&self.directory, &read_records(&discarded_path)?)?;
            fs::remove_file(&discarded_path)?;
        }
        if committed_directory.exists() {
            merge_directory(&committed_directory, &self.directory)?;
        }
        Ok(())
    }
}

/// Returns a digest of the running kernel's id and the inode of `lock`, which no copy of the directory
/// shares, or a random value on a system without such an id.
fn compute_lock_id(lock: &File) -> [u8; 32] {
    match (fs::read("/proc/sys/kernel/random/boot_id"), lock.metadata()) {
        (Ok(boot_id), Ok(inode)) => {
            let fields = [
                &boot_id[..],
                &inode.dev().to_le_bytes(),
                &inode.ino().to_le_bytes(),
            ];
            blake3::hash(&fields.concat()).into()
        }
        _ => *generate_seed(&mut OsRng.unwrap_err()),
    }
}

fn merge_directory(source: &Path, destination: &Path) -> Result<()> {
    let mut names = list_directory(source)?;
    // Other commands take the configuration file as proof that the deployment is complete.
    names.sort_by_key(|name| name == CONFIG_FILE);
    for name in names {
        let (source, destination) = (source.join(&name), destination.join(&name));
        if destination.is_dir() {
            merge_directory(&source, &destination)?;
        } else if name == REGISTRY_FILE && destination.exists() {
            append_records(&destination, &read_file(&source)?)?;
            fs::remove_file(&source)?;
        } else {
            rename_durably(&source, &destination)?;
        }
    }
    Ok(fs::remove_dir(source)?)
}

pub(crate) fn rename_durably(source: &Path, destination: &Path) -> Result<()> {
    let rename = || {
        fs::rename(source, destination)?;
        File::open(destination.parent().unwrap_or(destination))?.sync_all()
    };
    rename().with_context(|| {
        format!(
            "cannot move {} to {}",
            source.display(),
            destination.display()
        )
    })
}

#[cfg(test)]
mod tests {
    use pastnet_storage::FileSystem;

    use super::*;

    #[test]
    fn interrupted_transaction_is_completed_only_if_committed() {
        let directory = tempfile::tempdir().unwrap();
        let files = OsFileSystem::open(directory.path()).unwrap();
        for name in [
            "stations/a/key",
            ".committed/stations/b/key",
            ".staging/stations/c/key",
        ] {
            files.replace_file(name, b"secret").unwrap();
        }
        let _transaction = Transaction::begin(directory.path()).unwrap();
        assert_eq!(files.list("").unwrap(), ["stations"]);
        assert_eq!(files.list("stations").unwrap(), ["a", "b"]);
        assert!(Transaction::begin(directory.path()).is_err());
    }
}

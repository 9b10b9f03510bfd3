//! Exclusive locks whose holder the kernel names.
//!
//! A pid file goes stale, and its pid may be reused. A POSIX record lock ends with its process,
//! and `F_GETLK` returns the pid of the present holder.

use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, bail};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;
use rustix::process::{Flock, FlockType, fcntl_getlk};

/// Held until it is dropped or the process ends. The holder must not open the file again, since
/// closing any descriptor of a file releases the process's record locks on it.
#[derive(Debug)]
pub struct ProcessLock {
    _file: File,
}

impl ProcessLock {
    /// Locks the file `path`, or fails with a message that says that `resource` is in use.
    pub fn acquire(path: &Path, resource: &str) -> Result<Self> {
        let context = || format!("cannot lock {}", path.display());
        if let Some(directory) = path.parent() {
            create_private_directory(directory)?;
        }
        let file = File::options()
            .append(true)
            .create(true)
            .open(path)
            .with_context(context)?;
        match fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::AGAIN | Errno::ACCESS) => match find_lock_holder(path)? {
                Some(pid) => bail!("{resource} is in use by process {pid}"),
                None => bail!("{resource} is in use by another process"),
            },
            result => result.with_context(context)?,
        }
        Ok(Self { _file: file })
    }
}

/// Returns the pid of the other process that holds the lock on `path`.
pub fn find_lock_holder(path: &Path) -> Result<Option<u32>> {
    let context = || format!("cannot inspect the lock {}", path.display());
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.with_context(context)?,
    };
    let lock = fcntl_getlk(&file, &Flock::from(FlockType::WriteLock)).with_context(context)?;
    Ok(lock
        .and_then(|lock| lock.pid)
        .map(|pid| pid.as_raw_pid() as u32))
}

pub fn create_private_directory(directory: &Path) -> Result<()> {
    let result = pastnet_storage::OsFileSystem::open(directory).map(drop);
    result.with_context(|| format!("cannot create {}", directory.display()))
}

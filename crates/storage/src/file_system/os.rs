//! [`FileSystem`] on a directory of the operating system.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use super::{File, FileSystem};

static SYNC_COUNT: AtomicU64 = AtomicU64::new(0);
static SYNC_NANOSECONDS: AtomicU64 = AtomicU64::new(0);

/// Returns the number of file and directory syncs of every [`OsFileSystem`] in this process.
pub fn get_os_sync_count() -> u64 {
    SYNC_COUNT.load(Ordering::Relaxed)
}

/// Returns the time that the syncs of [`get_os_sync_count`] have taken.
pub fn get_os_sync_time() -> Duration {
    Duration::from_nanos(SYNC_NANOSECONDS.load(Ordering::Relaxed))
}

fn measure_sync(sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let started_at = Instant::now();
    let result = sync();
    SYNC_COUNT.fetch_add(1, Ordering::Relaxed);
    SYNC_NANOSECONDS.fetch_add(started_at.elapsed().as_nanos() as u64, Ordering::Relaxed);
    result
}

/// A directory on disk. Errors name the affected path.
#[derive(Debug, Clone)]
pub struct OsFileSystem {
    root: PathBuf,
}

struct OsFile {
    file: fs::File,
    path: PathBuf,
}

fn add_context<T>(result: io::Result<T>, operation: &str, path: &Path) -> io::Result<T> {
    result.map_err(|error| {
        let message = format!("cannot {operation} {}: {error}", path.display());
        io::Error::new(error.kind(), message)
    })
}

fn sync_directory_path(path: &Path) -> io::Result<()> {
    let result = measure_sync(|| fs::File::open(path)?.sync_all());
    add_context(result, "sync directory", path)
}

/// Durably creates the absolute `path` and its missing ancestors with mode 0700.
fn create_directories(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else {
        return Ok(());
    };
    // The link's disk may only be unmounted, and a new directory would hide its data.
    if let Ok(target) = fs::read_link(path) {
        let message = format!(
            "{} is a link to {}, which is no directory; mount its disk, or create it if the data is lost",
            path.display(),
            target.display()
        );
        return Err(io::Error::new(io::ErrorKind::NotFound, message));
    }
    create_directories(parent)?;
    let result = DirBuilder::new().recursive(true).mode(0o700).create(path);
    add_context(result, "create directory", path)?;
    sync_directory_path(parent)
}

impl OsFileSystem {
    /// Opens the directory `path`, creating it with mode 0700 if it is missing.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let root = std::path::absolute(path)?;
        create_directories(&root)?;
        Ok(Self { root })
    }

    /// Returns the absolute path of the root directory.
    pub fn path(&self) -> &Path {
        &self.root
    }
}

impl FileSystem for OsFileSystem {
    fn get_available_bytes(&self) -> Option<u64> {
        let usage = rustix::fs::statvfs(&self.root).ok()?;
        usage.f_bavail.checked_mul(usage.f_frsize)
    }

    fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn File>>> {
        let path = self.root.join(name);
        let result = match OpenOptions::new().read(true).write(true).open(&path) {
            Err(error) => match error.kind() {
                ErrorKind::NotFound => return Ok(None),
                // A read-only disk or archive can still be read and exported.
                ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => {
                    fs::File::open(&path)
                }
                _ => Err(error),
            },
            result => result,
        };
        let file = add_context(result, "open", &path)?;
        Ok(Some(Box::new(OsFile { file, path })))
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let path = self.root.join(name);
        create_directories(path.parent().unwrap_or(&self.root))?;
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(true);
        let file = add_context(options.mode(0o600).open(&path), "create", &path)?;
        Ok(Box::new(OsFile { file, path }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let path = self.root.join(from);
        add_context(fs::rename(&path, self.root.join(to)), "rename", &path)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.root.join(name);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => add_context(result, "remove", &path),
        }
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        let path = self.root.join(directory);
        let entries = match fs::read_dir(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            result => add_context(result, "list", &path)?,
        };
        let mut names = Vec::new();
        for entry in entries {
            names.extend(add_context(entry, "list", &path)?.file_name().into_string());
        }
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        sync_directory_path(&self.root.join(directory))
    }

    fn generate_salt(&self) -> io::Result<u32> {
        getrandom::u32().map_err(|error| io::Error::other(error.to_string()))
    }
}

impl File for OsFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        add_context(self.file.read_exact_at(buffer, offset), "read", &self.path)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        add_context(self.file.write_all_at(bytes, offset), "write", &self.path)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(add_context(self.file.metadata(), "stat", &self.path)?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        add_context(self.file.set_len(length), "truncate", &self.path)
    }

    fn sync(&self) -> io::Result<()> {
        add_context(measure_sync(|| self.file.sync_data()), "sync", &self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_to_a_missing_directory_is_named_and_not_followed() {
        let directory = tempfile::tempdir().unwrap();
        let [link, target] = ["data", "disk"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink(&target, &link).unwrap();
        let message = OsFileSystem::open(&link).err().unwrap().to_string();
        assert!(
            message.contains("is a link to") && !target.exists(),
            "{message}"
        );
        fs::create_dir(&target).unwrap();
        OsFileSystem::open(&link).unwrap();
    }
}

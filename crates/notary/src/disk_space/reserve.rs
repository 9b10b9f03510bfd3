//! A directory with a file that only occupies space, and shrinks when a write finds the disk full.
//!
//! Unlike free space, that file's space cannot be taken by another program.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use pastnet_storage::{File, FileSystem};

const FILE_NAME: &str = "reserve";
/// Released with each write, for the partial blocks and the metadata that it needs.
const OVERHEAD_BYTES: u64 = 16 << 10;

struct Reserve {
    directory: Arc<dyn FileSystem>,
    target_bytes: u64,
    /// The length of the file.
    reserved_bytes: AtomicU64,
    was_used: AtomicBool,
}

impl Reserve {
    /// Runs `write`, which is idempotent and needs `byte_count` bytes, again after each release of space.
    fn run_write<T>(&self, byte_count: u64, write: impl Fn() -> io::Result<T>) -> io::Result<T> {
        loop {
            let result = write();
            let is_full = (result.as_ref()).is_err_and(|error| {
                matches!(
                    error.kind(),
                    ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                )
            });
            if !is_full || !self.release_bytes(byte_count + OVERHEAD_BYTES) {
                return result;
            }
        }
    }

    /// Releases nothing unless there are `byte_count` bytes, so that a restart still finds the reserve.
    fn release_bytes(&self, byte_count: u64) -> bool {
        let reserved_bytes = self.reserved_bytes.load(Ordering::Relaxed);
        let Some(length) = reserved_bytes.checked_sub(byte_count) else {
            return false;
        };
        self.was_used.store(true, Ordering::Relaxed);
        self.reserved_bytes.store(length, Ordering::Relaxed);
        let file = self.directory.open_file(FILE_NAME).ok().flatten();
        // A journaling file system reuses the blocks only after the sync.
        file.is_some_and(|file| file.set_length(length).and_then(|()| file.sync()).is_ok())
    }

    fn fill_file(&self) -> io::Result<()> {
        let file = match self.directory.open_file(FILE_NAME)? {
            Some(file) => file,
            None => self.directory.create_file(FILE_NAME)?,
        };
        let length = file.get_length()?;
        // A file system could compress zeros. This is a xorshift generator.
        let mut bits = length | 1;
        let bytes = Vec::from_iter((length..self.target_bytes).map(|_| {
            bits ^= bits << 13;
            bits ^= bits >> 7;
            bits ^= bits << 17;
            bits as u8
        }));
        let result = file.write_at(length, &bytes);
        self.reserved_bytes
            .store(file.get_length()?, Ordering::Relaxed);
        result
    }
}

pub struct ReservingFileSystem {
    reserve: Arc<Reserve>,
    /// The free space that [`FileSystem::get_available_bytes`] leaves out.
    margin_bytes: u64,
}

struct ReservingFile {
    inner: Box<dyn File>,
    reserve: Arc<Reserve>,
}

impl ReservingFileSystem {
    /// [`Self::restore_reserve`] makes the file `target_bytes` long.
    pub fn open(directory: Arc<dyn FileSystem>, target_bytes: u64, margin_bytes: u64) -> Self {
        let file =
            (directory.get_available_bytes()).and_then(|_| directory.open_file(FILE_NAME).ok()?);
        let reserve = Reserve {
            reserved_bytes: (file.and_then(|file| file.get_length().ok()).unwrap_or(0)).into(),
            directory,
            target_bytes,
            was_used: false.into(),
        };
        Self {
            reserve: Arc::new(reserve),
            margin_bytes,
        }
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        self.reserve.reserved_bytes.load(Ordering::Relaxed)
    }

    /// Returns whether a write has found the disk full since the last [`Self::restore_reserve`].
    pub fn was_reserve_used(&self) -> bool {
        self.reserve.was_used.load(Ordering::Relaxed)
    }

    /// Takes back what the reserve lacks, as far as there is space. Returns false if the disk has too little.
    /// A disk of unknown size has no reserve.
    pub fn restore_reserve(&self) -> bool {
        self.reserve.was_used.store(false, Ordering::Relaxed);
        self.get_reserved_bytes() >= self.reserve.target_bytes
            || self.get_free_bytes().is_none_or(|free_bytes| {
                free_bytes > 2 * OVERHEAD_BYTES && self.reserve.fill_file().is_ok()
            })
    }

    fn wrap_file(&self, inner: Box<dyn File>) -> Box<dyn File> {
        let reserve = self.reserve.clone();
        Box::new(ReservingFile { inner, reserve })
    }
}

impl FileSystem for ReservingFileSystem {
    fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn File>>> {
        Ok((self.reserve.directory.open_file(name)?).map(|file| self.wrap_file(file)))
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let create_file = || self.reserve.directory.create_file(name);
        Ok(self.wrap_file(self.reserve.run_write(0, create_file)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        (self.reserve).run_write(0, || self.reserve.directory.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.reserve.directory.remove(name)
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        self.reserve.directory.list(directory)
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        self.reserve.directory.sync_directory(directory)
    }

    fn generate_salt(&self) -> io::Result<u32> {
        self.reserve.directory.generate_salt()
    }

    fn get_available_bytes(&self) -> Option<u64> {
        Some(self.get_free_bytes()?.saturating_sub(self.margin_bytes))
    }

    fn get_free_bytes(&self) -> Option<u64> {
        self.reserve.directory.get_available_bytes()
    }
}

impl File for ReservingFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        (self.reserve).run_write(bytes.len() as u64, || self.inner.write_at(offset, bytes))
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }

    /// A failed sync is never repeated, because the failure may have dropped the written pages.
    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }
}

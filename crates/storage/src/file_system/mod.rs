//! The file system interface and the durable operations built on it.

mod memory;
mod os;

use std::io;

pub use memory::{MemoryFileSystem, MemorySnapshot, PowerLoss};
pub use os::{OsFileSystem, get_os_sync_count, get_os_sync_time};

/// Suffix of the file that [`FileSystem::replace_file`] writes before it renames it.
const TEMPORARY_SUFFIX: &str = ".tmp";

/// An open file. It stays usable after its name is removed or replaced.
pub trait File: Send + Sync {
    /// Fills `buffer` from `offset`; fails with `UnexpectedEof` if the file is too short.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes `bytes` at `offset`, extending the file if necessary. Not durable before `sync`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;
    /// Truncates the file or extends it with zeros. Not durable before `sync`.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Makes contents and length durable. After a failure, earlier writes may be readable and
    /// yet never become durable.
    fn sync(&self) -> io::Result<()>;

    /// Returns `length` bytes from `offset`.
    fn read_range(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.read_at(offset, &mut bytes)?;
        Ok(bytes)
    }
}

/// A directory tree. Names are relative, `/`-separated paths; `""` is the root directory.
pub trait FileSystem: Send + Sync {
    /// Opens an existing file, or returns `None` if there is none.
    fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn File>>>;
    /// Creates or truncates a file with mode 0600, and its missing parents with mode 0700.
    /// The directory entry is not durable before `sync_directory`.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Atomically renames a file within one directory. Not durable before `sync_directory`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file if it exists. Not durable before `sync_directory`.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Returns the sorted names of the files and directories in `directory`, without its prefix.
    /// A missing directory is empty.
    fn list(&self, directory: &str) -> io::Result<Vec<String>>;
    /// Makes the entries of `directory` durable.
    fn sync_directory(&self, directory: &str) -> io::Result<()>;
    /// Returns a value that a remote party cannot predict; seeded in a simulation.
    fn generate_salt(&self) -> io::Result<u32>;

    /// Returns the free space in bytes, if it is known.
    fn get_available_bytes(&self) -> Option<u64> {
        None
    }

    /// Like [`Self::get_available_bytes`], with any margin that an implementation leaves out of that.
    fn get_free_bytes(&self) -> Option<u64> {
        self.get_available_bytes()
    }

    /// Returns a file's contents, or `None` if there is no such file.
    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.open_file(name)?
            .map(|file| file.read_range(0, file.get_length()? as usize))
            .transpose()
    }

    /// Atomically and durably creates or replaces a file.
    fn replace_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
        let file = self.create_file(&temporary_name)?;
        file.write_at(0, bytes)?;
        file.sync()?;
        self.rename(&temporary_name, name)?;
        self.sync_directory(get_parent(name))
    }

    /// Like `replace_file`, and then overwrites the previous contents with zeros. Flash
    /// controllers and copy-on-write file systems can keep copies that this does not reach.
    fn replace_secret_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let previous_file = self.open_file(name)?;
        self.replace_file(name, bytes)?;
        if let Some(file) = previous_file {
            file.write_at(0, &vec![0; file.get_length()? as usize])?;
            file.sync()?;
        }
        Ok(())
    }
}

/// Returns the directory part of `name`.
pub(crate) fn get_parent(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(parent, _)| parent)
}

/// Returns the path of `name` inside `directory`.
pub(crate) fn join_path(directory: &str, name: &str) -> String {
    if directory.is_empty() {
        name.to_owned()
    } else {
        format!("{directory}/{name}")
    }
}

/// Returns the error for stored or received bytes that fail validation.
pub(crate) fn create_data_error(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

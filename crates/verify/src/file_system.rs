//! The verifier's only access to its inputs and to the time: those of the operating system, or of a browser.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::path::Path;

use pastnet_evidence::SignatureVerifier;

pub trait SeekableFile: Read + Seek {}

impl<T: Read + Seek> SeekableFile for T {}

pub trait FileSystem: Sync {
    /// Opens a regular file. Pipes and devices are refused, since reading them may never end.
    fn open_file(&self, path: &Path) -> io::Result<Box<dyn SeekableFile>>;

    /// Opens a file that the user has named, which can also be a pipe.
    fn open_stream(&self, path: &Path) -> io::Result<Box<dyn Read>> {
        Ok(self.open_file(path)?)
    }

    /// Returns the names of the entries of the directory `path`.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<OsString>>;

    fn has_entry(&self, path: &Path) -> bool;

    fn is_directory(&self, path: &Path) -> bool;

    /// Returns the Unix time, against which the age of a log is measured.
    fn get_time_ms(&self) -> u64 {
        jiff::Timestamp::now().as_millisecond().max(0) as u64
    }

    /// Returns the verifier of the evidence's signatures, whose cache [`crate::SignatureShard`] can fill.
    fn create_signature_verifier(&self) -> SignatureVerifier {
        SignatureVerifier::with_shared_cache()
    }
}

/// The files of the operating system.
pub struct LocalFileSystem;

impl FileSystem for LocalFileSystem {
    fn open_file(&self, path: &Path) -> io::Result<Box<dyn SeekableFile>> {
        match fs::metadata(path)?.is_file() {
            true => Ok(Box::new(File::open(path)?)),
            false => Err(io::Error::other("it is not a regular file")),
        }
    }

    fn open_stream(&self, path: &Path) -> io::Result<Box<dyn Read>> {
        Ok(Box::new(File::open(path)?))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<OsString>> {
        Ok((fs::read_dir(path)?.flatten().map(|entry| entry.file_name())).collect())
    }

    fn has_entry(&self, path: &Path) -> bool {
        path.exists()
    }

    fn is_directory(&self, path: &Path) -> bool {
        path.is_dir()
    }
}

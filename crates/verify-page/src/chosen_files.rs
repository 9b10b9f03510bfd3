//! The user's files as a file system, read by slices.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ffi::OsString;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use pastnet_evidence::{Hash, SignatureVerifier};
use pastnet_verify::file_system::{FileSystem, SeekableFile};
use serde::Deserialize;

use crate::host::{get_time_ms, read_file_at};

#[derive(Deserialize)]
pub struct ChosenFile {
    path: PathBuf,
    size: u64,
}

#[derive(Clone, Copy)]
struct FileReader {
    file_index: usize,
    size: u64,
    offset: u64,
}

impl Read for FileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = read_file_at(self.file_index, self.offset, buffer)?;
        self.offset += length as u64;
        Ok(length)
    }
}

impl Seek for FileReader {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        let offset = match position {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::End(distance) => self.size.checked_add_signed(distance),
            SeekFrom::Current(distance) => self.offset.checked_add_signed(distance),
        };
        self.offset = offset.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.offset)
    }
}

#[derive(Default)]
pub struct ChosenFiles {
    readers: BTreeMap<PathBuf, FileReader>,
    /// The names of the entries of each directory.
    directories: BTreeMap<PathBuf, BTreeSet<OsString>>,
    cache_keys: Arc<HashSet<Hash>>,
}

impl ChosenFiles {
    pub fn new(files: Vec<ChosenFile>, cache_keys: HashSet<Hash>) -> Self {
        let mut chosen = Self {
            cache_keys: Arc::new(cache_keys),
            ..Self::default()
        };
        for (file_index, ChosenFile { path, size }) in files.into_iter().enumerate() {
            for (parent, name) in
                (path.ancestors()).filter_map(|it| it.parent().zip(it.file_name()))
            {
                (chosen.directories.entry(parent.to_owned()).or_default()).insert(name.to_owned());
            }
            chosen.readers.insert(
                path,
                FileReader {
                    file_index,
                    size,
                    offset: 0,
                },
            );
        }
        chosen
    }
}

impl FileSystem for ChosenFiles {
    fn open_file(&self, path: &Path) -> io::Result<Box<dyn SeekableFile>> {
        Ok(Box::new(
            *self.readers.get(path).ok_or_else(create_missing_error)?,
        ))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<OsString>> {
        let names = self
            .directories
            .get(path)
            .ok_or_else(create_missing_error)?;
        Ok(names.iter().cloned().collect())
    }

    fn has_entry(&self, path: &Path) -> bool {
        self.readers.contains_key(path) || self.is_directory(path)
    }

    fn is_directory(&self, path: &Path) -> bool {
        self.directories.contains_key(path)
    }

    fn get_time_ms(&self) -> u64 {
        get_time_ms()
    }

    fn create_signature_verifier(&self) -> SignatureVerifier {
        SignatureVerifier::with_shared_cache().with_cache_keys(self.cache_keys.clone())
    }
}

fn create_missing_error() -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, "No such file or directory")
}

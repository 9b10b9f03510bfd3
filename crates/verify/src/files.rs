//! Access to the untrusted files of an exhibit, in a directory or a ZIP file.

use std::collections::BTreeMap;
use std::io::{BufRead, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result, ensure};
use pastnet_evidence::Hash;
use zip::ZipArchive;

use crate::file_system::{FileSystem, SeekableFile};
use crate::format::{EVIDENCE_FILE, HEADER_FILE, JSON_EVIDENCE_FILE};
use crate::hashing_reader::read_and_hash;
use crate::progress::Progress;
use crate::zip_entries::check_zip_entries;

/// The limit for the files that are read whole.
pub const MAX_WHOLE_FILE_BYTES: u64 = 256 << 20;

/// An input is missing, or is in a form that cannot be checked. This is no sign of tampering.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unreadable(pub String);

impl Unreadable {
    pub(crate) fn new(path: impl AsRef<Path>, cause: impl std::fmt::Display) -> Self {
        Self(format!("cannot read {:?}: {cause}", path.as_ref()))
    }
}

/// Marks a rejection that a mistake of the recipient explains, and that shows no alteration of the exhibit.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct InputMismatch(pub String);

enum Location {
    Directory(PathBuf),
    /// The ZIP file, and the directory in it with its trailing slash.
    Zip(PathBuf, String),
}

/// An exhibit's files. It keeps the hash of each file as it was read, so the bytes that the
/// manifest is compared with are those that were checked.
pub(crate) struct ExhibitFiles {
    pub file_system: &'static dyn FileSystem,
    location: Location,
    hashes: Mutex<BTreeMap<&'static str, Hash>>,
}

fn open_file(
    file_system: &dyn FileSystem,
    path: &Path,
) -> Result<Box<dyn SeekableFile>, Unreadable> {
    (file_system.open_file(path)).map_err(|error| Unreadable::new(path, error))
}

fn open_zip(
    file_system: &dyn FileSystem,
    path: &Path,
) -> Result<ZipArchive<Box<dyn SeekableFile>>, Unreadable> {
    ZipArchive::new(open_file(file_system, path)?).map_err(|error| {
        Unreadable::new(
            path,
            format!("expected a directory or a complete ZIP file: {error}"),
        )
    })
}

/// Reads `input` whole, up to [`MAX_WHOLE_FILE_BYTES`].
fn read_bounded(input: impl Read, name: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    input
        .take(MAX_WHOLE_FILE_BYTES + 1)
        .read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() as u64 <= MAX_WHOLE_FILE_BYTES,
        "{name:?} exceeds {MAX_WHOLE_FILE_BYTES} bytes"
    );
    Ok(bytes)
}

/// Reads a file that is not part of the exhibit.
pub(crate) fn read_outside_file(file_system: &dyn FileSystem, path: &Path) -> Result<Vec<u8>> {
    let file = (file_system.open_stream(path)).map_err(|error| Unreadable::new(path, error))?;
    read_bounded(file, path)
}

/// Fails if `start`, the first bytes of a text file, shows that a program converted the file.
pub(crate) fn check_text_form(name: &str, start: &[u8]) -> Result<(), Unreadable> {
    let line_end = start.iter().find(|byte| matches!(byte, b'\r' | b'\n'));
    let change = match start {
        [0xef, 0xbb, 0xbf, ..] | [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => {
            "it starts with a byte order mark"
        }
        _ if line_end == Some(&b'\r') => "its line endings were converted",
        _ => return Ok(()),
    };
    let advice =
        "an editor, a spreadsheet or a transfer in text mode does that; use the original file";
    Err(Unreadable::new(name, format!("{change}; {advice}")))
}

fn select_only<T>(path: &Path, candidates: Vec<T>) -> Result<T, Unreadable> {
    let [candidate] = candidates.try_into().map_err(|candidates: Vec<T>| {
        let count = candidates.len();
        Unreadable::new(
            path,
            format!("it holds {count} files named {HEADER_FILE}; expected 1"),
        )
    })?;
    Ok(candidate)
}

impl ExhibitFiles {
    /// Opens the exhibit at `path`: a ZIP file, an exhibit's directory, or the parent of one.
    pub fn open(file_system: &'static dyn FileSystem, path: &Path) -> Result<Self> {
        let has_header = |directory: &Path| file_system.has_entry(&directory.join(HEADER_FILE));
        let location = if has_header(path) {
            Location::Directory(path.to_owned())
        } else if file_system.is_directory(path) {
            let names =
                (file_system.list_directory(path)).map_err(|error| Unreadable::new(path, error))?;
            let directories = (names.iter().map(|name| path.join(name)))
                .filter(|directory| has_header(directory));
            Location::Directory(select_only(path, directories.collect())?)
        } else {
            let zip = open_zip(file_system, path)?;
            // Programs differ in which of two entries they unpack.
            ensure!(
                !zip.has_duplicate_names(),
                "the ZIP file has two entries of one name"
            );
            let prefixes = (zip.file_names().flatten())
                .filter_map(|name| Some(name.strip_suffix(HEADER_FILE)?.to_owned()))
                .filter(|prefix| prefix.is_empty() || prefix.ends_with('/'));
            let prefix: String = select_only(path, prefixes.collect())?;
            check_zip_entries(&zip, open_file(file_system, path)?, &prefix)?;
            Location::Zip(path.to_owned(), prefix)
        };
        Ok(Self {
            file_system,
            location,
            hashes: Mutex::default(),
        })
    }

    /// Returns whether the exhibit's directory has an entry called `name`, in any ASCII case.
    pub fn has_file(&self, name: &str) -> Result<bool> {
        Ok(match &self.location {
            Location::Directory(directory) => (self.file_system.list_directory(directory))
                .map_err(|error| Unreadable::new(directory, error))?
                .iter()
                .any(|other| other.eq_ignore_ascii_case(name)),
            Location::Zip(path, prefix) => {
                let entry_name = format!("{prefix}{name}");
                (open_zip(self.file_system, path)?.file_names().flatten())
                    .any(|other| *other == entry_name)
            }
        })
    }

    /// Passes the content of the file `name` to `consume`, which must read all of it.
    pub fn stream_file<T>(
        &self,
        name: &'static str,
        consume: impl FnOnce(&mut dyn BufRead) -> Result<T>,
    ) -> Result<T> {
        let mut zip;
        let (input, size_bytes): (Box<dyn Read>, u64) = match &self.location {
            Location::Directory(directory) => {
                let mut file = open_file(self.file_system, &directory.join(name))?;
                let size_bytes = file.seek(SeekFrom::End(0))?;
                file.rewind()?;
                (file, size_bytes)
            }
            Location::Zip(path, prefix) => {
                zip = open_zip(self.file_system, path)?;
                let entry = zip.by_name(&format!("{prefix}{name}"));
                let entry = entry.map_err(|error| Unreadable::new(name, error))?;
                let size_bytes = entry.size();
                (Box::new(entry), size_bytes)
            }
        };
        let input: Box<dyn Read> = match name {
            EVIDENCE_FILE | JSON_EVIDENCE_FILE => {
                Box::new(Progress::start("Checking", size_bytes).wrap_reader(input))
            }
            _ => input,
        };
        let (result, hash) = read_and_hash(input, |input| {
            let start = (input.fill_buf()).with_context(|| format!("cannot read {name}"))?;
            check_text_form(name, start)?;
            consume(input)
        });
        let output = result?;
        self.set_hash(name, hash);
        Ok(output)
    }

    /// Records the hash of the file `name`, which the caller has read or written whole.
    pub fn set_hash(&self, name: &'static str, hash: Hash) {
        (self.hashes.lock().unwrap_or_else(PoisonError::into_inner)).insert(name, hash);
    }

    pub fn has_hash(&self, name: &str) -> bool {
        (self.hashes.lock().unwrap_or_else(PoisonError::into_inner)).contains_key(name)
    }

    /// Reads the whole file `name`.
    pub fn read_file(&self, name: &'static str) -> Result<Vec<u8>> {
        self.stream_file(name, |input| read_bounded(input, name.as_ref()))
    }

    /// Reads the whole file `name` again, and fails unless it has the bytes that were read before.
    pub fn reread_file(&self, name: &'static str) -> Result<Vec<u8>> {
        let expected_hash = self.get_hash(name)?;
        let bytes = self.read_file(name)?;
        ensure!(
            self.get_hash(name)? == expected_hash,
            Unreadable::new(name, "it changed while it was verified")
        );
        Ok(bytes)
    }

    /// Returns the SHA-256 hash of the file `name`, and reads it whole if it has not been read.
    pub fn get_hash(&self, name: &'static str) -> Result<Hash> {
        if !self.has_hash(name) {
            self.read_file(name)?;
        }
        Ok(self.hashes.lock().unwrap_or_else(PoisonError::into_inner)[name])
    }
}

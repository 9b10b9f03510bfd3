//! The index of a large registry file: where the lines of each scope are, which names they mention, and
//! how many of them this machine has authorized.
//!
//! It is a cache. Its MAC under the reader key makes a damaged or foreign index count as missing, and its
//! [`FileStamp`] one that describes another state of the file.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use pastnet_evidence::{FieldValue, Record, RecordBody, Scope};
use pastnet_storage::config_files::read_key_file;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::deployment::READER_KEY_FILE;

const INDEX_EXTENSION: &str = "index";
/// Includes the release, since another one may authorize records by other rules.
const KEY_CONTEXT: &str = concat!("pastnet registry index v1 ", env!("CARGO_PKG_VERSION"));

/// A hash of a name. A collision only loads another cell in vain.
type NameKey = [u8; 4];

/// Changes with every write to a file, and with its replacement.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileStamp {
    inode: u64,
    length: u64,
    change_time: (i64, i64),
}

impl FileStamp {
    pub fn read(file: &File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        Ok(Self {
            inode: metadata.ino(),
            length: metadata.len(),
            change_time: (metadata.ctime(), metadata.ctime_nsec()),
        })
    }
}

/// The first lines of a scope, all of which a registry has accepted.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuthorizedPrefix {
    pub length: usize,
    /// Of those bytes, keyed with the root fingerprint.
    pub digest: [u8; 32],
}

#[derive(Default, Serialize, Deserialize)]
pub struct ScopeIndex {
    /// The byte ranges of its lines, in postcard. They stay encoded, since most scopes are not read.
    #[serde(with = "serde_bytes")]
    spans: Vec<u8>,
    /// The concatenated keys of the sensors and sites that its records name.
    #[serde(with = "serde_bytes")]
    name_keys: Vec<u8>,
    pub authorized: AuthorizedPrefix,
}

#[derive(Default, Serialize, Deserialize)]
pub struct RegistryIndex {
    pub stamp: FileStamp,
    /// The end of the file's last complete line.
    pub length: u64,
    pub scopes: BTreeMap<Scope, ScopeIndex>,
}

fn compute_name_key(name: &str) -> NameKey {
    let hash = blake3::hash(name.as_bytes());
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Returns the names and ids by which `record` can concern a sensor or a site.
fn list_names(record: &Record) -> Vec<&str> {
    match record.get_body() {
        RecordBody::Sensors(batch) => Vec::from_iter(
            (batch.sensors.iter().flatten()).flat_map(|it| [&it.name, &it.site, it.get_site_id()]),
        ),
        RecordBody::Amendment(amendment) => {
            let changes = amendment.sensors.iter().flat_map(|it| &it.changes);
            Vec::from_iter(changes.filter_map(|change| match change {
                FieldValue::Site(name) | FieldValue::SiteId(name) => Some(name.as_str()),
                _ => None,
            }))
        }
        RecordBody::Sites(list) => Vec::from_iter(list.sites.iter().map(|it| it.name.as_str())),
        RecordBody::SiteSeries(body) => Vec::from_iter(body.entry.iter().map(|it| &*it.site_id)),
        _ => Vec::from_iter(record.get_series_entry().map(|entry| entry.site.as_str())),
    }
}

impl ScopeIndex {
    /// Returns the scope's lines, in the order of `file`.
    pub fn read_lines(&self, file: &File) -> io::Result<Vec<u8>> {
        let (mut spans, mut remaining) = (Vec::<Range<u64>>::new(), &self.spans[..]);
        while let Ok(((start, length), rest)) = postcard::take_from_bytes::<(u64, u64)>(remaining) {
            match spans.last_mut().filter(|last| last.end == start) {
                Some(last) => last.end += length,
                None => spans.push(start..start + length),
            }
            remaining = rest;
        }
        let get_length = |span: &Range<u64>| (span.end - span.start) as usize;
        let (mut bytes, mut offset) = (vec![0; spans.iter().map(get_length).sum()], 0);
        for span in &spans {
            file.read_exact_at(&mut bytes[offset..][..get_length(span)], span.start)?;
            offset += get_length(span);
        }
        Ok(bytes)
    }

    /// Returns whether a record of the scope may name a sensor or a site `name`.
    pub fn may_have_name(&self, name: &str) -> bool {
        (self.name_keys.as_chunks().0).contains(&compute_name_key(name))
    }
}

impl RegistryIndex {
    /// Adds the `records` of the `lines` that follow the indexed ones.
    pub fn add_lines<'a>(&mut self, lines: impl Iterator<Item = &'a [u8]>, records: &[Record]) {
        let mut name_keys = BTreeMap::<Scope, Vec<NameKey>>::new();
        for (line, record) in lines.zip(records) {
            let spans = &mut self.scopes.entry(record.scope()).or_default().spans;
            postcard::to_io(&(self.length, line.len() as u64), spans)
                .expect("writing to a Vec cannot fail");
            self.length += line.len() as u64;
            let keys = list_names(record).into_iter().map(compute_name_key);
            name_keys.entry(record.scope()).or_default().extend(keys);
        }
        for (scope, mut keys) in name_keys {
            let stored = &mut self.scopes.entry(scope).or_default().name_keys;
            keys.extend(stored.as_chunks().0);
            keys.sort_unstable();
            keys.dedup();
            *stored = keys.into_flattened();
        }
    }
}

/// The index of one registry file on disk: a MAC, and then the index in postcard.
pub struct IndexFile {
    path: PathBuf,
    key: Zeroizing<[u8; 32]>,
}

impl IndexFile {
    /// Returns `None` if there is no reader key beside `registry_path`.
    pub fn open(registry_path: &Path) -> Option<Self> {
        let reader_key = read_key_file(&registry_path.with_file_name(READER_KEY_FILE)).ok()?;
        Some(Self {
            path: registry_path.with_extension(INDEX_EXTENSION),
            key: Zeroizing::new(blake3::derive_key(KEY_CONTEXT, &*reader_key)),
        })
    }

    pub fn load(&self) -> Option<RegistryIndex> {
        let bytes = fs::read(&self.path).ok()?;
        let (mac, content) = bytes.split_first_chunk::<32>()?;
        (blake3::keyed_hash(&self.key, content) == *mac).then_some(())?;
        postcard::from_bytes(content).ok()
    }

    /// Replaces the file. A failure, as in a read-only directory, only costs the next command time.
    pub fn save(&self, index: &RegistryIndex) {
        let write_file = || -> anyhow::Result<()> {
            let content = postcard::to_stdvec(index)?;
            let mut file = tempfile::NamedTempFile::new_in(self.path.with_file_name(""))?;
            file.write_all(blake3::keyed_hash(&self.key, &content).as_bytes())?;
            file.write_all(&content)?;
            Ok(file.persist(&self.path).map(drop)?)
        };
        let _ = write_file();
    }
}

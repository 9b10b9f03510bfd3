//! Snapshots. Creating `snapshots/VERSION.parquet`, the list of all tables' files, commits one. The Delta
//! logs follow from those lists, so any writer can complete them.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parquet::file::metadata::{KeyValue, ParquetMetaDataReader};
use pastnet_evidence::Hash;
use pastnet_protocol::CellId;
use serde::{Deserialize, Serialize};

use crate::column::{Row, create_row};
use crate::file::{FileEntry, Group, Layout, index_groups};
use crate::manifest::RULES_VERSION;
use crate::schema::{Columns, Kind, Table};
use crate::store::{DamagedObject, Store, hash_value};

const DIRECTORY: &str = "snapshots";
const HEADER_KEY: &str = "pastnet.snapshot";
const COLUMNS: Columns = &[
    ("table_name", Kind::Text),
    ("path", Kind::Text),
    ("size_bytes", Kind::Sequence),
    ("row_count", Kind::Sequence),
    ("start_time", Kind::Timestamp),
    ("end_time", Kind::Timestamp),
];

/// A file as a snapshot lists it. Its name starts with its hash.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct ListedFile {
    pub table: Table,
    /// Relative to the table's directory.
    pub path: String,
    pub size_bytes: u64,
    pub row_count: u64,
    pub bounds_ms: Option<(u64, u64)>,
}

/// What writers need of a snapshot. Nothing authenticates it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub version: u64,
    pub as_of_ms: u64,
    pub manifest_hash: Hash,
    pub records_hash: Hash,
    pub inputs_hash: Hash,
    /// Each cell's closed time, and the number of checkpoints that it is from.
    pub progress: BTreeMap<CellId, (u64, u64)>,
    /// Whether its Delta logs have a checkpoint.
    pub has_checkpoint: bool,
    /// The partitions that an audit has rebuilt. Another writer checks its own files of those.
    pub rebuilt: Vec<(CellId, Range<u64>)>,
    /// The [`RULES_VERSION`] of its writer. Version 1 had no such field, also not under its checksum, and reads as 0.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub rules_version: u32,
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

impl Header {
    /// Returns whether an earlier release has written it, whose rows can be wrong.
    pub fn has_earlier_rules(&self) -> bool {
        self.rules_version < RULES_VERSION
    }
}

#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    pub header: Header,
    /// Ascending.
    pub files: Vec<ListedFile>,
}

impl From<&FileEntry> for ListedFile {
    fn from(entry: &FileEntry) -> Self {
        Self {
            table: entry.table,
            path: entry.path.clone(),
            size_bytes: entry.size_bytes,
            row_count: entry.row_count,
            bounds_ms: entry.range_ms.as_ref().map(|it| (it.start, it.end)),
        }
    }
}

impl ListedFile {
    /// Returns the path relative to the directory `history`.
    pub fn format_path(&self) -> String {
        format!("{}/{}", self.table.name(), self.path)
    }

    fn to_row(&self) -> Row {
        let [start_ms, end_ms] = [self.bounds_ms.map(|it| it.0), self.bounds_ms.map(|it| it.1)];
        create_row![
            self.table.name(),
            self.format_path(),
            self.size_bytes,
            self.row_count,
            start_ms,
            end_ms
        ]
    }

    fn from_row(row: &Row) -> Option<Self> {
        let (name, path) = row[1].get_text()?.split_once('/')?;
        let get_number = |index: usize| Some(row[index].get_integer()? as u64);
        Some(Self {
            table: (Table::ALL.into_iter())
                .find(|it| it.name() == name && row[0].get_text() == Some(name))?,
            path: path.to_owned(),
            size_bytes: get_number(2)?,
            row_count: get_number(3)?,
            bounds_ms: get_number(4).zip(get_number(5)),
        })
    }
}

pub fn format_snapshot_path(version: u64) -> String {
    format!("{DIRECTORY}/{version:020}.parquet")
}

/// Returns the versions that the archive has, ascending.
pub fn list_versions(store: &Store) -> Result<Vec<u64>> {
    let names = store.list_objects(DIRECTORY)?;
    let stems = names
        .iter()
        .filter_map(|name| name.strip_suffix(".parquet"));
    let mut versions = Vec::from_iter(
        stems
            .filter(|it| it.len() == 20)
            .filter_map(|it| it.parse().ok()),
    );
    versions.sort_unstable();
    Ok(versions)
}

/// Returns the rows of the Parquet file `bytes`, and its first metadata entry.
pub fn decode_file(layout: &Layout, bytes: &Bytes) -> Result<(Vec<Row>, Option<String>)> {
    let footer = ParquetMetaDataReader::new().parse_and_finish(bytes)?;
    let mut rows = Vec::new();
    for index in &index_groups(bytes, &footer)? {
        let range = index.get_byte_range();
        let bytes = bytes.slice(range.start as usize..range.end as usize);
        rows.extend(
            Group {
                layout: layout.clone(),
                index,
                bytes,
            }
            .decode_rows()?,
        );
    }
    let entries = footer.file_metadata().key_value_metadata();
    Ok((rows, entries.and_then(|it| it.first()?.value.clone())))
}

impl Snapshot {
    pub fn list_files(&self, table: Table) -> impl Iterator<Item = &ListedFile> {
        self.files.iter().filter(move |file| file.table == table)
    }

    fn compute_checksum(&self) -> String {
        hex::encode(hash_value(&(&self.header, &self.files)))
    }

    pub fn encode(&self) -> Result<Vec<u8>> {
        let (layout, rows) = (
            Layout::new(COLUMNS),
            Vec::from_iter(self.files.iter().map(ListedFile::to_row)),
        );
        let header = serde_json::to_string(&(&self.header, self.compute_checksum()))?;
        let metadata = KeyValue::new(HEADER_KEY.to_owned(), header);
        Ok(layout
            .assemble_file(vec![layout.encode_rows(&rows)?], Some(metadata))?
            .0)
    }

    fn decode(bytes: &Bytes) -> Result<Self> {
        let (rows, header) = decode_file(&Layout::new(COLUMNS), bytes)?;
        let (header, checksum): (Header, String) =
            serde_json::from_str(&header.unwrap_or_default())?;
        let files = rows.iter().map(ListedFile::from_row).collect::<Option<_>>();
        let snapshot = Self {
            header,
            files: files.context("a row is invalid")?,
        };
        ensure!(
            snapshot.compute_checksum() == checksum,
            "the checksum is wrong"
        );
        Ok(snapshot)
    }

    /// Returns `None` if the archive lacks `version`, and `Some(Err(_))` if it is damaged.
    pub fn load(store: &Store, version: u64) -> Result<Option<Result<Self, DamagedObject>>> {
        let path = format_snapshot_path(version);
        let decode = |bytes| {
            Self::decode(&bytes)
                .ok()
                .filter(|it| it.header.version == version)
        };
        Ok((store.read_object(&path)?).map(|bytes| decode(bytes).ok_or(DamagedObject(path))))
    }

    /// Like [`Self::load`], with `None` for a damaged one too.
    pub fn load_intact(store: &Store, version: u64) -> Result<Option<Self>> {
        Ok(Self::load(store, version)?.and_then(Result::ok))
    }

    /// Returns false if another writer has taken its version.
    pub fn commit(&self, store: &Store) -> Result<bool> {
        store.create_object(&format_snapshot_path(self.header.version), self.encode()?)
    }
}

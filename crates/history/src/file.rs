//! Parquet files that are named after their content, and the index by which a reader fetches and
//! checks one row group without the footer.

use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parquet::file::metadata::{ColumnChunkMetaData, KeyValue, ParquetMetaData};
use parquet::file::properties::WriterProperties;
use parquet::file::statistics::Statistics;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::SchemaDescriptor;
use pastnet_evidence::Hash;
use pastnet_protocol::SensorId;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::column::{ColumnData, EncodedColumn, Row, Value, decode_column, encode_column};
use crate::schema::{Columns, Table, create_descriptor};
use crate::store::{Store, hash_bytes};

/// A reader of one sensor's days decodes about this many rows of each file.
const DAILY_GROUP_ROWS: usize = 2048;
const GROUP_ROWS: usize = 1 << 15;

static DESCRIPTORS: LazyLock<[Arc<SchemaDescriptor>; Table::ALL.len()]> =
    LazyLock::new(|| Table::ALL.map(|table| create_descriptor(table.columns())));

/// The columns of a file.
#[derive(Clone)]
pub struct Layout {
    pub columns: Columns,
    descriptor: Arc<SchemaDescriptor>,
}

pub type EncodedGroup = Vec<EncodedColumn>;

/// A file of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileEntry {
    pub table: Table,
    /// Relative to the table's directory.
    pub path: String,
    pub hash: Hash,
    pub size_bytes: u64,
    pub row_count: u64,
    /// For a file of facts, a range that has all its timestamps.
    pub range_ms: Option<Range<u64>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkIndex {
    pub size_bytes: u64,
    /// Set if all rows are null, or have one 64-bit integer. A reader then skips the chunk.
    pub constant: Option<Option<i64>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupIndex {
    /// The range of the first column, if that is an integer.
    pub sensors: RangeInclusive<SensorId>,
    pub row_count: u64,
    pub offset: u64,
    pub hash: Hash,
    pub chunks: Vec<ChunkIndex>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexedFile {
    pub entry: FileEntry,
    pub groups: Vec<GroupIndex>,
}

/// A row group whose bytes have the hash in its index.
pub struct Group<'a> {
    pub layout: Layout,
    pub index: &'a GroupIndex,
    pub bytes: Bytes,
}

impl Layout {
    pub fn new(columns: Columns) -> Self {
        let descriptor = create_descriptor(columns);
        Self {
            columns,
            descriptor,
        }
    }

    pub fn from_table(table: Table) -> Self {
        let (columns, descriptor) = (table.columns(), DESCRIPTORS[table as usize].clone());
        Self {
            columns,
            descriptor,
        }
    }

    pub fn get_descriptor(&self) -> &SchemaDescriptor {
        &self.descriptor
    }

    pub fn encode_group(&self, columns: &[ColumnData]) -> Result<EncodedGroup> {
        (self
            .columns
            .iter()
            .zip(self.descriptor.columns())
            .zip(columns))
        .map(|(((_, kind), column), data)| encode_column(column.clone(), *kind, data))
        .collect()
    }

    pub fn encode_rows(&self, rows: &[Row]) -> Result<EncodedGroup> {
        let mut columns = Vec::from_iter(self.columns.iter().map(|_| ColumnData::default()));
        for row in rows {
            assert_eq!(
                row.len(),
                columns.len(),
                "a row has a field for each column"
            );
            (columns.iter_mut().zip(row)).for_each(|(column, value)| column.push_value(value));
        }
        self.encode_group(&columns)
    }

    /// Returns a Parquet file of `groups`, and its index.
    pub fn assemble_file(
        &self,
        groups: Vec<EncodedGroup>,
        metadata: Option<KeyValue>,
    ) -> Result<(Vec<u8>, Vec<GroupIndex>)> {
        let properties = WriterProperties::builder()
            .set_offset_index_disabled(true)
            .set_key_value_metadata(metadata.map(|entry| vec![entry]));
        let (mut bytes, schema) = (Vec::new(), self.descriptor.root_schema_ptr());
        let mut writer =
            SerializedFileWriter::new(&mut bytes, schema, Arc::new(properties.build()))?;
        for columns in groups {
            let mut group = writer.next_row_group()?;
            for column in columns {
                group.append_column(&column.bytes, column.result)?;
            }
            group.close()?;
        }
        let footer = writer.close()?;
        let index = index_groups(&bytes, &footer)?;
        Ok((bytes, index))
    }
}

/// Returns the least and the greatest value that the footer states for a column of 64-bit integers.
pub fn get_bounds(column: &ColumnChunkMetaData) -> Option<(i64, i64)> {
    match column.statistics()? {
        Statistics::Int64(statistics) => Some((*statistics.min_opt()?, *statistics.max_opt()?)),
        _ => None,
    }
}

/// Returns the index of the file `bytes`, whose footer is `footer`.
pub fn index_groups(bytes: &[u8], footer: &ParquetMetaData) -> Result<Vec<GroupIndex>> {
    let mut groups = Vec::new();
    for group in footer.row_groups() {
        let get_offset = |column: &ColumnChunkMetaData| {
            u64::try_from(
                column
                    .dictionary_page_offset()
                    .unwrap_or(column.data_page_offset()),
            )
        };
        let first = group
            .columns()
            .first()
            .context("a row group has no column")?;
        let (offset, row_count) = (get_offset(first)?, u64::try_from(group.num_rows())?);
        let (mut end, mut chunks) = (offset, Vec::new());
        for column in group.columns() {
            ensure!(
                get_offset(column)? == end,
                "the column chunks are not contiguous"
            );
            let size_bytes = u64::try_from(column.compressed_size())?;
            end = end.saturating_add(size_bytes);
            let constant = match column.statistics().and_then(Statistics::null_count_opt) {
                Some(0) => {
                    (get_bounds(column).filter(|(min, max)| min == max)).map(|it| Some(it.0))
                }
                null_count => (null_count == Some(row_count)).then_some(None),
            };
            chunks.push(ChunkIndex {
                size_bytes,
                constant,
            });
        }
        let (min, max) = get_bounds(first).unwrap_or_default();
        let bytes = bytes.get(offset as usize..end as usize);
        groups.push(GroupIndex {
            sensors: SensorId(min as u32)..=SensorId(max as u32),
            row_count,
            offset,
            hash: hash_bytes(bytes.context("a row group ends after the file")?),
            chunks,
        });
    }
    Ok(groups)
}

impl FileEntry {
    /// Returns the path relative to the directory `history`.
    pub fn format_path(&self) -> String {
        format!("{}/{}", self.table.name(), self.path)
    }
}

impl GroupIndex {
    pub fn get_byte_range(&self) -> Range<u64> {
        let sizes = self.chunks.iter().map(|chunk| chunk.size_bytes);
        self.offset..sizes.fold(self.offset, u64::saturating_add)
    }

    /// Returns whether the group can have a row of one of `sensors`, which ascend.
    pub fn has_any_sensor(&self, sensors: &[SensorId]) -> bool {
        let index = sensors.partition_point(|sensor| sensor < self.sensors.start());
        sensors
            .get(index)
            .is_some_and(|sensor| sensor <= self.sensors.end())
    }
}

impl IndexedFile {
    /// Stages the file of `groups` in `directory`, which is empty or ends with a slash.
    pub fn stage_groups(
        store: &Store,
        table: Table,
        directory: &str,
        groups: Vec<EncodedGroup>,
    ) -> Result<Self> {
        let (bytes, groups) = Layout::from_table(table).assemble_file(groups, None)?;
        let hash = hash_bytes(&bytes);
        let entry = FileEntry {
            table,
            path: format!("{directory}{}.parquet", hex::encode(&hash[..12])),
            hash,
            size_bytes: bytes.len() as u64,
            row_count: groups.iter().map(|group| group.row_count).sum(),
            range_ms: None,
        };
        store.stage_object(&entry.format_path(), bytes);
        Ok(Self { entry, groups })
    }

    /// Like [`Self::stage_groups`], for `rows`.
    pub fn stage_rows(store: &Store, table: Table, directory: &str, rows: &[Row]) -> Result<Self> {
        let layout = Layout::from_table(table);
        let groups = rows.chunks(match table {
            Table::DailyStatistics | Table::DailyVolumes => DAILY_GROUP_ROWS,
            _ => GROUP_ROWS,
        });
        let groups = groups.map(|rows| layout.encode_rows(rows));
        Self::stage_groups(store, table, directory, groups.collect::<Result<_>>()?)
    }

    pub fn read_group<'a>(&self, store: &Store, index: &'a GroupIndex) -> Result<Group<'a>> {
        let path = self.entry.format_path();
        Ok(Group {
            layout: Layout::from_table(self.entry.table),
            index,
            bytes: store.read_checked_range(&path, index.get_byte_range(), &index.hash)?,
        })
    }

    /// Returns the rows of `sensors`, which ascend, or else all rows.
    pub fn read_rows(&self, store: &Store, sensors: Option<&[SensorId]>) -> Result<Vec<Row>> {
        let groups = (self.groups.par_iter())
            .filter(|index| sensors.is_none_or(|sensors| index.has_any_sensor(sensors)))
            .map(|index| self.read_group(store, index)?.decode_sensor_rows(sensors));
        Ok(groups
            .collect::<Result<Vec<_>>>()?
            .into_iter()
            .flatten()
            .collect())
    }
}

/// Returns the sensor of a row of a partition's table.
pub fn get_row_sensor(row: &[Value]) -> SensorId {
    SensorId(row[0].get_integer().unwrap_or_default() as u32)
}

impl Group<'_> {
    pub fn decode_column(&self, column: usize) -> Result<ColumnData> {
        let chunks = &self.index.chunks;
        ensure!(
            chunks.len() == self.layout.columns.len(),
            "a row group has other columns than its table"
        );
        let start = chunks[..column]
            .iter()
            .map(|it| it.size_bytes as usize)
            .sum::<usize>();
        decode_column(
            self.layout.descriptor.column(column),
            self.layout.columns[column].1,
            self.bytes
                .slice(start..start + chunks[column].size_bytes as usize),
            self.index.row_count as usize,
        )
    }

    pub fn decode_rows(&self) -> Result<Vec<Row>> {
        self.decode_sensor_rows(None)
    }

    /// Returns the rows of `sensors`, which ascend, or else all rows.
    fn decode_sensor_rows(&self, sensors: Option<&[SensorId]>) -> Result<Vec<Row>> {
        let is_selected = match sensors {
            None => vec![true; self.index.row_count as usize],
            Some(sensors) => (self.decode_column(0)?.into_values())
                .map(|value| sensors.binary_search(&get_row_sensor(&[value])).is_ok())
                .collect(),
        };
        let (column_count, row_count) = (
            self.layout.columns.len(),
            is_selected.iter().filter(|it| **it).count(),
        );
        let mut rows = Vec::from_iter((0..row_count).map(|_| Row::with_capacity(column_count)));
        for column in (0..column_count).filter(|_| row_count > 0) {
            let values = self.decode_column(column)?.into_values().zip(&is_selected);
            for (row, (value, _)) in rows
                .iter_mut()
                .zip(values.filter(|(_, is_selected)| **is_selected))
            {
                row.push(value);
            }
        }
        Ok(rows)
    }
}

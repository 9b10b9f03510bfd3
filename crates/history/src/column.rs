//! One Parquet column chunk, to and from bytes.
//!
//! Each page is a zstd frame with a checksum. Every reader's zstd library verifies that, whereas few
//! readers verify Parquet's own page checksum, so a damaged page is an error and never a wrong value.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use parquet::basic::{Compression, Encoding};
use parquet::column::page::{
    CompressedPage, Page, PageMetadata, PageReader, PageWriteSpec, PageWriter,
};
use parquet::column::reader::ColumnReaderImpl;
use parquet::column::writer::{ColumnCloseResult, get_column_writer, get_typed_column_writer};
use parquet::data_type::{
    BoolType, ByteArray, ByteArrayType, DataType, DoubleType, Int32Type, Int64Type,
};
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;

use crate::schema::Kind;
use crate::store::decompress_frame;

const COMPRESSION_LEVEL: i32 = 3;
const MAX_PAGE_ROWS: usize = 1 << 20;
const MAX_PAGE_BYTES: usize = 256 << 20;

/// One field of a row. A timestamp, a date and a boolean are integers.
#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Null,
    Integer(i64),
    Double(f64),
    Bytes(ByteArray),
}

pub type Row = Vec<Value>;

/// Returns the [`Row`] of the given fields.
macro_rules! create_row {
    ($($field:expr),* $(,)?) => { vec![$($crate::column::Value::from($field)),*] };
}
pub(crate) use create_row;

macro_rules! convert_to_value {
    ($($source:ty => $convert:expr),* $(,)?) => {
        $(impl From<$source> for Value {
            fn from(value: $source) -> Self {
                $convert(value)
            }
        })*
    };
}

convert_to_value! {
    i64 => Value::Integer,
    u32 => |value: u32| Value::Integer(value.into()),
    u64 => |value: u64| Value::Integer(value.try_into().unwrap_or(i64::MAX)),
    bool => |value: bool| Value::Integer(value.into()),
    f64 => Value::Double,
    &str => |value: &str| Value::Bytes(value.into()),
    String => |value: String| Value::Bytes(value.into_bytes().into()),
    Vec<u8> => |value: Vec<u8>| Value::Bytes(value.into()),
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

impl Value {
    pub fn get_integer(&self) -> Option<i64> {
        match self {
            Self::Integer(value) => Some(*value),
            _ => None,
        }
    }

    pub fn get_bytes(&self) -> Option<&[u8]> {
        match self {
            Self::Bytes(bytes) => Some(bytes.data()),
            _ => None,
        }
    }

    pub fn get_text(&self) -> Option<&str> {
        std::str::from_utf8(self.get_bytes()?).ok()
    }
}

/// The values of a column chunk that are not null, in the one vector for its kind.
#[derive(Default, PartialEq)]
pub struct ColumnData {
    /// For each row, 1 if it has a value and 0 otherwise.
    pub levels: Vec<i16>,
    pub integers: Vec<i64>,
    doubles: Vec<f64>,
    pub byte_arrays: Vec<ByteArray>,
}

impl ColumnData {
    #[inline]
    pub fn push_integer(&mut self, value: Option<i64>) {
        self.levels.push(value.is_some().into());
        self.integers.extend(value);
    }

    pub fn clear(&mut self) {
        self.levels.clear();
        self.integers.clear();
        self.doubles.clear();
        self.byte_arrays.clear();
    }

    pub fn push_value(&mut self, value: &Value) {
        self.levels.push((!matches!(value, Value::Null)).into());
        match value {
            Value::Null => {}
            Value::Integer(value) => self.integers.push(*value),
            Value::Double(value) => self.doubles.push(*value),
            Value::Bytes(value) => self.byte_arrays.push(value.clone()),
        }
    }

    pub fn into_values(self) -> impl Iterator<Item = Value> {
        let mut values = (self.integers.into_iter().map(Value::Integer))
            .chain(self.doubles.into_iter().map(Value::Double))
            .chain(self.byte_arrays.into_iter().map(Value::Bytes));
        (self.levels.into_iter()).map(move |level| {
            (level > 0)
                .then(|| values.next())
                .flatten()
                .unwrap_or(Value::Null)
        })
    }
}

pub struct EncodedColumn {
    pub bytes: Bytes,
    pub result: ColumnCloseResult,
}

struct ChecksumWriter<'a>(SerializedPageWriter<'a, Vec<u8>>);

fn get_buffer(page: &mut Page) -> &mut Bytes {
    let (Page::DataPage { buf, .. }
    | Page::DataPageV2 { buf, .. }
    | Page::DictionaryPage { buf, .. }) = page;
    buf
}

impl PageWriter for ChecksumWriter<'_> {
    fn write_page(&mut self, page: CompressedPage) -> ParquetResult<PageWriteSpec> {
        let mut page = page.compressed_page().clone();
        let buffer = get_buffer(&mut page);
        let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
        compressor.include_checksum(true)?;
        let size = std::mem::replace(buffer, compressor.compress(buffer)?.into()).len();
        self.0.write_page(CompressedPage::new(page, size))
    }

    fn close(&mut self) -> ParquetResult<()> {
        self.0.close()
    }
}

struct ChecksumReader(SerializedPageReader<Bytes>);

impl Iterator for ChecksumReader {
    type Item = ParquetResult<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

impl PageReader for ChecksumReader {
    fn get_next_page(&mut self) -> ParquetResult<Option<Page>> {
        let mut page = self.0.get_next_page()?;
        if let Some(buffer) = page.as_mut().map(get_buffer) {
            let content = decompress_frame(buffer, MAX_PAGE_BYTES);
            *buffer =
                (content.ok_or_else(|| ParquetError::General("a page is damaged".into()))?).into();
        }
        Ok(page)
    }

    fn peek_next_page(&mut self) -> ParquetResult<Option<PageMetadata>> {
        self.0.peek_next_page()
    }

    fn skip_next_page(&mut self) -> ParquetResult<()> {
        self.0.skip_next_page()
    }
}

pub fn encode_column(
    column: ColumnDescPtr,
    kind: Kind,
    data: &ColumnData,
) -> Result<EncodedColumn> {
    let mut properties = WriterProperties::builder()
        .set_data_page_row_count_limit(MAX_PAGE_ROWS)
        .set_write_batch_size(1 << 14)
        .set_offset_index_disabled(true)
        .set_dictionary_enabled(matches!(kind, Kind::Long | Kind::Date | Kind::Text))
        .set_statistics_enabled(match kind {
            Kind::Binary => EnabledStatistics::None,
            _ => EnabledStatistics::Chunk,
        });
    if matches!(kind, Kind::Sequence | Kind::Timestamp) {
        properties = properties.set_encoding(Encoding::DELTA_BINARY_PACKED);
    }
    let mut output = TrackedWrite::new(Vec::new());
    let pages = Box::new(ChecksumWriter(SerializedPageWriter::new(&mut output)));
    let writer = get_column_writer(column, Arc::new(properties.build()), pages);
    macro_rules! write_values {
        ($type:ty, $values:expr) => {{
            let mut writer = get_typed_column_writer::<$type>(writer);
            writer.write_batch($values, Some(&data.levels), None)?;
            writer.close()?
        }};
    }
    let integers = data.integers.iter();
    let mut result = match kind {
        Kind::Long | Kind::Sequence | Kind::Timestamp => write_values!(Int64Type, &data.integers),
        Kind::Date => write_values!(Int32Type, &Vec::from_iter(integers.map(|it| *it as i32))),
        Kind::Boolean => write_values!(BoolType, &Vec::from_iter(integers.map(|it| *it != 0))),
        Kind::Double => write_values!(DoubleType, &data.doubles),
        Kind::Text | Kind::Binary => write_values!(ByteArrayType, &data.byte_arrays),
    };
    result.metadata = (result.metadata.into_builder())
        .set_compression(Compression::ZSTD(Default::default()))
        .clear_page_encoding_stats()
        .set_definition_level_histogram(None)
        .build()?;
    let bytes = output.into_inner()?.into();
    Ok(EncodedColumn { bytes, result })
}

fn read_values<T: DataType>(
    column: ColumnDescPtr,
    pages: ChecksumReader,
    (row_count, levels): (usize, &mut Vec<i16>),
) -> Result<Vec<T::T>> {
    let mut values = Vec::new();
    let mut reader = ColumnReaderImpl::<T>::new(column, Box::new(pages));
    // One more than `row_count` finds a surplus.
    let (count, ..) = reader.read_records(row_count + 1, Some(levels), None, &mut values)?;
    ensure!(
        count == row_count,
        "a column has {count} rows; expected {row_count}"
    );
    Ok(values)
}

pub fn decode_column(
    column: ColumnDescPtr,
    kind: Kind,
    bytes: Bytes,
    row_count: usize,
) -> Result<ColumnData> {
    let metadata = ColumnChunkMetaData::builder(column.clone())
        .set_total_compressed_size(bytes.len() as i64)
        .build()?;
    let pages = ChecksumReader(SerializedPageReader::new(
        Arc::new(bytes),
        &metadata,
        row_count,
        None,
    )?);
    let mut data = ColumnData::default();
    let output = (row_count, &mut data.levels);
    match kind {
        Kind::Long | Kind::Sequence | Kind::Timestamp => {
            data.integers = read_values::<Int64Type>(column, pages, output)?;
        }
        Kind::Date => {
            let values = read_values::<Int32Type>(column, pages, output)?;
            data.integers = values.into_iter().map(i64::from).collect();
        }
        Kind::Boolean => {
            let values = read_values::<BoolType>(column, pages, output)?;
            data.integers = values.into_iter().map(i64::from).collect();
        }
        Kind::Double => data.doubles = read_values::<DoubleType>(column, pages, output)?,
        Kind::Text | Kind::Binary => {
            data.byte_arrays = read_values::<ByteArrayType>(column, pages, output)?;
        }
    }
    Ok(data)
}

//! Parquet, through the column API of the `parquet` crate.

use std::cell::RefCell;
use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Compression, Encoding};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, DoubleType, Int64Type};
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;
use pastnet_evidence::{Hash, Verdict};
use pastnet_protocol::Decimal;

use super::text::append_decimal;
use super::timestamp::MAX_TIMESTAMP_MS;
use super::{BorrowedLabels, Row, RowEncoder, convert_to_f64};

/// No decimal type holds every value, and pandas cannot compute with one. So `value` is a float, and
/// `exact_value` has its digits.
const SCHEMA: &str = "message reading {
    required binary site (STRING);
    required binary sensor (STRING);
    required int64 index;
    required int64 timestamp (TIMESTAMP(MILLIS,true));
    required binary variable (STRING);
    optional double value;
    required binary unit (STRING);
    required binary verdict (STRING);
    optional binary reason (STRING);
    optional int64 received_at (TIMESTAMP(MILLIS,true));
    optional int64 clock_error_ms;
    optional double claimed_value;
    optional binary exact_value (STRING);
    optional binary qualifier (STRING);
    optional double corrected_value;
    optional binary rating (STRING);
}";
const ROW_GROUP_ROWS: usize = 128 * 1024;
/// Columns are converted in batches that fit the CPU cache.
const BATCH_ROWS: usize = 4096;

/// Site, sensor, variable and unit.
type Labels = Arc<[ByteArray; 4]>;

struct BufferedRow {
    labels: Labels,
    index: u32,
    timestamp_ms: u64,
    value: Option<Decimal>,
    claimed_value: Option<Decimal>,
    verdict: Verdict,
    received_at_s: Option<u32>,
    clock_error_ms: Option<u64>,
    corrected_value: Option<f64>,
    /// `None` if the row has neither a qualifier nor a rating.
    notes: Option<Arc<Notes>>,
}

/// The qualifier and the rating, which consecutive rows of a channel usually share.
struct Notes {
    qualifier: Option<ByteArray>,
    /// The id, and its hexadecimal form.
    rating: Option<(Hash, ByteArray)>,
}

pub(super) struct ParquetLabels {
    labels: Labels,
    /// Those of the channel's most recent row that had any.
    notes: RefCell<Option<Arc<Notes>>>,
}

impl ParquetLabels {
    fn get_notes(&self, row: &Row<'_>) -> Option<Arc<Notes>> {
        if row.qualifier.is_empty() && row.rating.is_none() {
            return None;
        }
        let mut notes = self.notes.borrow_mut();
        notes.take_if(|notes| {
            notes.qualifier.as_ref().map_or(&[][..], ByteArray::data) != row.qualifier.as_bytes()
                || notes.rating.as_ref().map(|(id, _)| id) != row.rating
        });
        Some(Arc::clone(notes.get_or_insert_with(|| {
            Arc::new(Notes {
                qualifier: (!row.qualifier.is_empty()).then(|| row.qualifier.into()),
                rating: (row.rating).map(|id| (*id, hex::encode(id).into_bytes().into())),
            })
        })))
    }
}

pub(super) struct ParquetEncoder<W: Write + Send> {
    writer: SerializedFileWriter<W>,
    rows: Vec<BufferedRow>,
}

impl<W: Write + Send> ParquetEncoder<W> {
    pub(super) fn new(output: W) -> io::Result<Self> {
        let mut properties = WriterProperties::builder().set_compression(Compression::SNAPPY);
        for name in ["index", "timestamp", "received_at"] {
            properties = properties
                .set_column_dictionary_enabled(name.into(), false)
                .set_column_encoding(name.into(), Encoding::DELTA_BINARY_PACKED);
        }
        let schema = parse_message_type(SCHEMA).map_err(convert_error)?;
        let writer =
            SerializedFileWriter::new(output, Arc::new(schema), Arc::new(properties.build()));
        Ok(Self {
            writer: writer.map_err(convert_error)?,
            rows: Vec::new(),
        })
    }

    pub(super) fn add_metadata(&mut self, key: String, value: String) {
        self.writer
            .append_key_value_metadata(KeyValue::new(key, value));
    }

    pub(super) fn finish(mut self) -> io::Result<W> {
        if !self.rows.is_empty() {
            self.write_row_group().map_err(convert_error)?;
        }
        let mut output = self.writer.into_inner().map_err(convert_error)?;
        output.flush()?;
        Ok(output)
    }

    fn write_row_group(&mut self) -> ParquetResult<()> {
        let mut group = RowGroup {
            writer: self.writer.next_row_group()?,
            rows: &self.rows,
        };
        let convert_text =
            |text: &'static str| ByteArray::from(Bytes::from_static(text.as_bytes()));
        group.write_column::<ByteArrayType>(|row| Some(row.labels[0].clone()))?;
        group.write_column::<ByteArrayType>(|row| Some(row.labels[1].clone()))?;
        group.write_column::<Int64Type>(|row| Some(row.index.into()))?;
        group
            .write_column::<Int64Type>(|row| Some(row.timestamp_ms.min(MAX_TIMESTAMP_MS) as i64))?;
        group.write_column::<ByteArrayType>(|row| Some(row.labels[2].clone()))?;
        group.write_column::<DoubleType>(|row| row.value.map(convert_to_f64))?;
        group.write_column::<ByteArrayType>(|row| Some(row.labels[3].clone()))?;
        group.write_column::<ByteArrayType>(|row| Some(convert_text(row.verdict.name())))?;
        group.write_column::<ByteArrayType>(|row| row.verdict.reason().map(convert_text))?;
        group.write_column::<Int64Type>(|row| {
            row.received_at_s.map(|seconds| i64::from(seconds) * 1000)
        })?;
        group
            .write_column::<Int64Type>(|row| row.clock_error_ms.map(|error_ms| error_ms as i64))?;
        group.write_column::<DoubleType>(|row| row.claimed_value.map(convert_to_f64))?;
        // One allocation for the column instead of one for each value.
        let (mut digits, mut ends) = (Vec::new(), Vec::with_capacity(self.rows.len()));
        for value in self.rows.iter().filter_map(|row| row.value) {
            append_decimal(&mut digits, value);
            ends.push(digits.len());
        }
        let (digits, mut ends, mut start) = (Bytes::from(digits), ends.into_iter(), 0);
        group.write_column::<ByteArrayType>(|row| {
            let end = row.value.and_then(|_| ends.next())?;
            Some(digits.slice(std::mem::replace(&mut start, end)..end).into())
        })?;
        group.write_column::<ByteArrayType>(|row| row.notes.as_ref()?.qualifier.clone())?;
        group.write_column::<DoubleType>(|row| row.corrected_value)?;
        group.write_column::<ByteArrayType>(|row| {
            Some(row.notes.as_ref()?.rating.as_ref()?.1.clone())
        })?;
        group.writer.close()?;
        Ok(())
    }
}

impl<W: Write + Send> RowEncoder for ParquetEncoder<W> {
    type Labels = ParquetLabels;

    fn encode_labels(&self, labels: &BorrowedLabels<'_>) -> ParquetLabels {
        ParquetLabels {
            labels: Arc::new(labels.to_array().map(convert_label)),
            notes: RefCell::default(),
        }
    }

    fn write_row(&mut self, labels: &ParquetLabels, row: Row<'_>) -> io::Result<()> {
        self.rows.push(BufferedRow {
            labels: Arc::clone(&labels.labels),
            index: row.reading.index,
            timestamp_ms: row.reading.timestamp_ms,
            value: row.value,
            claimed_value: row.claimed_value,
            verdict: row.reading.verdict,
            received_at_s: row.reading.received_at_s,
            clock_error_ms: row.clock_error_ms,
            corrected_value: row.corrected_value.map(convert_to_f64),
            notes: labels.get_notes(&row),
        });
        if self.rows.len() == ROW_GROUP_ROWS {
            self.write_row_group().map_err(convert_error)?;
            self.rows.clear();
        }
        Ok(())
    }
}

struct RowGroup<'a, W: Write + Send> {
    writer: SerializedRowGroupWriter<'a, W>,
    rows: &'a [BufferedRow],
}

impl<W: Write + Send> RowGroup<'_, W> {
    /// Writes the next column of the schema. `None` is null.
    fn write_column<T: DataType>(
        &mut self,
        mut get_value: impl FnMut(&BufferedRow) -> Option<T::T>,
    ) -> ParquetResult<()> {
        let mut column = self
            .writer
            .next_column()?
            .expect("SCHEMA has one column per call");
        let (mut values, mut definition_levels) = (Vec::new(), Vec::new());
        for batch in self.rows.chunks(BATCH_ROWS) {
            values.clear();
            definition_levels.clear();
            for value in batch.iter().map(&mut get_value) {
                definition_levels.push(i16::from(value.is_some()));
                values.extend(value);
            }
            column
                .typed::<T>()
                .write_batch(&values, Some(&definition_levels), None)?;
        }
        column.close()
    }
}

fn convert_label(text: &str) -> ByteArray {
    // An empty `Vec` points to an unmapped page. The encoder compares every value, and glibc's
    // AVX-512 `memcmp` is slow on such a pointer: it took 24% of a query's CPU time.
    const EMPTY_WITH_MAPPED_POINTER: &[u8] = b"-".split_at(0).0;
    if text.is_empty() {
        Bytes::from_static(EMPTY_WITH_MAPPED_POINTER).into()
    } else {
        text.into()
    }
}

/// Preserves the kind of an output error, so that callers can recognize a closed pipe.
fn convert_error(error: ParquetError) -> io::Error {
    match error {
        ParquetError::External(cause) => cause
            .downcast()
            .map_or_else(io::Error::other, |cause| *cause),
        error => io::Error::other(error),
    }
}

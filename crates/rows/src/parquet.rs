//! Parquet, through the column API of the `parquet` crate.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Write};
use std::sync::Arc;
use std::thread::JoinHandle;

use bytes::Bytes;
use parquet::basic::{Compression, Encoding};
use parquet::column::writer::{ColumnCloseResult, get_column_writer, get_typed_column_writer};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, DoubleType, Int64Type};
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesPtr};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::ColumnDescPtr;
use pastnet_evidence::{Hash, Verdict};
use pastnet_protocol::{Decimal, MAX_CHANNELS};

use super::run_column::{MAX_RUN_COUNT, encode_runs};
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
const BATCH_ROWS: usize = 1024;
const MIN_MEAN_RUN_LENGTH: usize = 32;
/// Each holds a row group of about 10 MB. Encoding a row takes about five times as long as producing it.
const MAX_ENCODING_THREADS: usize = 6;

/// Site, sensor, variable and unit.
type Labels = Arc<[ByteArray; 4]>;

struct BufferedRow {
    index: u32,
    timestamp_ms: u64,
    /// The `value` if `received_at_s` is set, and otherwise the `claimed_value`.
    number: Option<Decimal>,
    verdict: Verdict,
    received_at_s: Option<u32>,
    clock_error_ms: Option<u64>,
    corrected_value: Option<f64>,
    /// The index in [`RowGroup::texts`].
    texts_index: u32,
}

/// The text columns, which many rows of a channel share.
struct Texts {
    labels: Labels,
    qualifier: Option<ByteArray>,
    /// The id, and its hexadecimal form.
    rating: Option<(Hash, ByteArray)>,
}

pub(super) struct ParquetLabels {
    labels: Labels,
    /// The [`BufferedRow::texts_index`] of the channel's last row, which can be in an earlier row group.
    texts_index: Cell<usize>,
}

#[derive(Default)]
struct RowGroup {
    rows: Vec<BufferedRow>,
    texts: Vec<Texts>,
}

type EncodedColumn = (Bytes, ColumnCloseResult);
pub(super) type EncodedGroup = Vec<EncodedColumn>;

pub(super) struct ParquetEncoder<W: Write + Send> {
    writer: SerializedFileWriter<W>,
    group: RowGroup,
    /// The threads that encode the earlier row groups, oldest first.
    threads: VecDeque<JoinHandle<ParquetResult<Vec<EncodedColumn>>>>,
    /// The row groups of a part, which has no threads and no output.
    part_groups: Option<Vec<EncodedGroup>>,
}

impl ParquetEncoder<io::Sink> {
    pub(super) fn new_part() -> io::Result<Self> {
        Ok(Self {
            part_groups: Some(Vec::new()),
            ..Self::new(io::sink())?
        })
    }

    pub(super) fn finish_part(mut self) -> io::Result<Vec<EncodedGroup>> {
        self.start_encoding()?;
        Ok(self.part_groups.unwrap_or_default())
    }
}

impl<W: Write + Send> ParquetEncoder<W> {
    pub(super) fn new(output: W) -> io::Result<Self> {
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_offset_index_disabled(true);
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
            group: RowGroup::default(),
            threads: VecDeque::new(),
            part_groups: None,
        })
    }

    pub(super) fn add_metadata(&mut self, key: String, value: String) {
        self.writer
            .append_key_value_metadata(KeyValue::new(key, value));
    }

    pub(super) fn finish(mut self) -> io::Result<W> {
        self.start_encoding()?;
        self.write_row_groups(0).map_err(convert_error)?;
        let mut output = self.writer.into_inner().map_err(convert_error)?;
        output.flush()?;
        Ok(output)
    }

    pub(super) fn append_groups(&mut self, groups: Vec<EncodedGroup>) -> io::Result<()> {
        self.start_encoding()?;
        self.write_row_groups(0).map_err(convert_error)?;
        groups
            .into_iter()
            .try_for_each(|it| self.write_row_group(it))
            .map_err(convert_error)
    }

    fn start_encoding(&mut self) -> io::Result<()> {
        if self.group.rows.is_empty() {
            return Ok(());
        }
        let group = std::mem::take(&mut self.group);
        let columns = self.writer.schema_descr().columns().to_vec();
        let properties = self.writer.properties().clone();
        if let Some(groups) = &mut self.part_groups {
            groups.push(group.encode(&columns, &properties).map_err(convert_error)?);
            return Ok(());
        }
        let thread = std::thread::Builder::new().spawn(move || group.encode(&columns, &properties));
        self.threads.push_back(thread?);
        Ok(())
    }

    /// Writes the row groups that are encoded, and waits until at most `max_count` remain.
    fn write_row_groups(&mut self, max_count: usize) -> ParquetResult<()> {
        while self.threads.len() > max_count
            || self.threads.front().is_some_and(JoinHandle::is_finished)
        {
            let thread = self.threads.pop_front().expect("there is a thread");
            let columns = thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            self.write_row_group(columns)?;
        }
        Ok(())
    }

    fn write_row_group(&mut self, columns: EncodedGroup) -> ParquetResult<()> {
        let mut group = self.writer.next_row_group()?;
        (columns.into_iter())
            .try_for_each(|(bytes, result)| group.append_column(&bytes, result))?;
        group.close().map(drop)
    }
}

impl<W: Write + Send> RowEncoder for ParquetEncoder<W> {
    type Labels = ParquetLabels;

    fn encode_labels(&self, labels: &BorrowedLabels<'_>) -> ParquetLabels {
        // The gateway passes a sensor's readings in small chunks.
        let texts = labels.to_array().map(str::as_bytes);
        let mut recent = self
            .group
            .texts
            .iter()
            .enumerate()
            .rev()
            .take(2 * MAX_CHANNELS);
        let found = recent.find(|(_, it)| it.labels.iter().map(ByteArray::data).eq(texts));
        ParquetLabels {
            labels: found.map_or_else(
                || Arc::new(labels.to_array().map(convert_label)),
                |(_, it)| it.labels.clone(),
            ),
            texts_index: Cell::new(found.map_or(0, |(index, _)| index)),
        }
    }

    #[inline]
    fn write_row(&mut self, labels: &ParquetLabels, row: Row<'_>) -> io::Result<()> {
        let RowGroup { rows, texts } = &mut self.group;
        let is_same = |it: &Texts| {
            Arc::ptr_eq(&it.labels, &labels.labels)
                && it
                    .qualifier
                    .as_ref()
                    .map_or(row.qualifier.is_empty(), |it| {
                        it.data() == row.qualifier.as_bytes()
                    })
                && it.rating.as_ref().map(|(id, _)| id) == row.rating
        };
        if !texts.get(labels.texts_index.get()).is_some_and(is_same) {
            labels.texts_index.set(texts.len());
            texts.push(Texts {
                labels: labels.labels.clone(),
                qualifier: (!row.qualifier.is_empty()).then(|| row.qualifier.into()),
                rating: (row.rating).map(|id| (*id, hex::encode(id).into_bytes().into())),
            });
        }
        rows.push(BufferedRow {
            index: row.reading.index,
            timestamp_ms: row.reading.timestamp_ms,
            number: row.value.or(row.claimed_value),
            verdict: row.reading.verdict,
            received_at_s: row.reading.received_at_s,
            clock_error_ms: row.clock_error_ms,
            corrected_value: row.corrected_value.map(convert_to_f64),
            texts_index: labels.texts_index.get() as u32,
        });
        if rows.len() == ROW_GROUP_ROWS {
            self.start_encoding()?;
            self.group.rows.reserve_exact(ROW_GROUP_ROWS);
            self.write_row_groups(MAX_ENCODING_THREADS)
                .map_err(convert_error)?;
        }
        Ok(())
    }
}

impl BufferedRow {
    fn get_value(&self) -> Option<Decimal> {
        self.number.filter(|_| self.received_at_s.is_some())
    }
}

impl RowGroup {
    fn encode(
        &self,
        columns: &[ColumnDescPtr],
        properties: &WriterPropertiesPtr,
    ) -> ParquetResult<Vec<EncodedColumn>> {
        let mut group = ColumnEncoder {
            columns,
            properties,
            rows: &self.rows,
            encoded: Vec::new(),
        };
        let convert_text =
            |text: &'static str| ByteArray::from(Bytes::from_static(text.as_bytes()));
        let get_texts = |row: &BufferedRow| &self.texts[row.texts_index as usize];
        let get_label =
            |index: usize| move |row: &BufferedRow| Some(get_texts(row).labels[index].clone());
        let by_texts = &list_runs(&self.rows, |row| row.texts_index);
        let by_verdict = &list_runs(&self.rows, |row| row.verdict);
        // The variables of one sensor alternate, and mostly have the same site and qualifier.
        let list_shared_runs =
            |get_text: fn(&Texts) -> Option<&ByteArray>| match by_texts.is_empty() {
                false => by_texts.clone(),
                true => {
                    let mut indices = BTreeMap::new();
                    let keys = self.texts.iter().enumerate().map(|(index, it)| {
                        *indices
                            .entry(get_text(it).map(ByteArray::data))
                            .or_insert(index)
                    });
                    let keys = Vec::from_iter(keys);
                    list_runs(&self.rows, |row| keys[row.texts_index as usize])
                }
            };
        group.write_runs(&list_shared_runs(|it| Some(&it.labels[0])), get_label(0))?;
        group.write_runs(&list_shared_runs(|it| Some(&it.labels[1])), get_label(1))?;
        group.write_column::<Int64Type>(|row| Some(row.index.into()))?;
        group
            .write_column::<Int64Type>(|row| Some(row.timestamp_ms.min(MAX_TIMESTAMP_MS) as i64))?;
        group.write_runs(by_texts, get_label(2))?;
        group.write_column::<DoubleType>(|row| row.get_value().map(convert_to_f64))?;
        group.write_runs(by_texts, get_label(3))?;
        group.write_runs(by_verdict, |row| Some(convert_text(row.verdict.name())))?;
        group.write_runs(by_verdict, |row| row.verdict.reason().map(convert_text))?;
        group.write_column::<Int64Type>(|row| {
            row.received_at_s.map(|seconds| i64::from(seconds) * 1000)
        })?;
        group
            .write_column::<Int64Type>(|row| row.clock_error_ms.map(|error_ms| error_ms as i64))?;
        group.write_column::<DoubleType>(|row| {
            (row.number.filter(|_| row.received_at_s.is_none())).map(convert_to_f64)
        })?;
        // One allocation for the column instead of one for each value.
        let (mut digits, mut ends) = (Vec::new(), Vec::with_capacity(self.rows.len()));
        for value in self.rows.iter().filter_map(BufferedRow::get_value) {
            append_decimal(&mut digits, value);
            ends.push(digits.len());
        }
        let (digits, mut ends, mut start) = (Bytes::from(digits), ends.into_iter(), 0);
        group.write_column::<ByteArrayType>(|row| {
            let end = row.get_value().and_then(|_| ends.next())?;
            Some(digits.slice(std::mem::replace(&mut start, end)..end).into())
        })?;
        group.write_runs(&list_shared_runs(|it| it.qualifier.as_ref()), |row| {
            get_texts(row).qualifier.clone()
        })?;
        group.write_column::<DoubleType>(|row| row.corrected_value)?;
        group.write_runs(by_texts, |row| {
            Some(get_texts(row).rating.as_ref()?.1.clone())
        })?;
        Ok(group.encoded)
    }
}

/// Encodes the columns of a row group in the order of the schema. `None` is null.
struct ColumnEncoder<'a> {
    columns: &'a [ColumnDescPtr],
    properties: &'a WriterPropertiesPtr,
    rows: &'a [BufferedRow],
    encoded: Vec<EncodedColumn>,
}

impl ColumnEncoder<'_> {
    /// `fill_batch` replaces the values and the definition levels of the previous batch.
    fn write_batches<T: DataType>(
        &mut self,
        mut fill_batch: impl FnMut(&[BufferedRow], &mut Vec<T::T>, &mut Vec<i16>),
    ) -> ParquetResult<()> {
        let (column, mut output) = (
            self.columns[self.encoded.len()].clone(),
            TrackedWrite::new(Vec::new()),
        );
        let pages = Box::new(SerializedPageWriter::new(&mut output));
        let mut writer =
            get_typed_column_writer::<T>(get_column_writer(column, self.properties.clone(), pages));
        let (mut values, mut levels) = (Vec::new(), Vec::new());
        for batch in self.rows.chunks(BATCH_ROWS) {
            fill_batch(batch, &mut values, &mut levels);
            writer.write_batch(&values, Some(&levels), None)?;
        }
        let result = writer.close()?;
        self.encoded.push((output.into_inner()?.into(), result));
        Ok(())
    }

    fn write_column<T: DataType>(
        &mut self,
        mut get_value: impl FnMut(&BufferedRow) -> Option<T::T>,
    ) -> ParquetResult<()> {
        self.write_batches::<T>(|batch, values, levels| {
            collect_values(batch, &mut get_value, values, levels)
        })
    }

    /// Writes a text that is the same in all rows of each of `runs`, if there are any.
    fn write_runs(
        &mut self,
        runs: &[&[BufferedRow]],
        get_value: impl Fn(&BufferedRow) -> Option<ByteArray>,
    ) -> ParquetResult<()> {
        if runs.is_empty() {
            return self.write_column::<ByteArrayType>(get_value);
        }
        let runs = Vec::from_iter(runs.iter().map(|rows| (rows.len(), get_value(&rows[0]))));
        let column = self.columns[self.encoded.len()].clone();
        self.encoded.push(encode_runs(column, &runs)?);
        Ok(())
    }
}

/// Returns the runs of `rows` with one key, or none if they are so short that the library's encoding is smaller.
fn list_runs<K: PartialEq>(
    rows: &[BufferedRow],
    get_key: impl Fn(&BufferedRow) -> K,
) -> Vec<&[BufferedRow]> {
    let max_count = (rows.len() / MIN_MEAN_RUN_LENGTH).clamp(1, MAX_RUN_COUNT);
    let runs = rows.chunk_by(|left, right| get_key(left) == get_key(right));
    let runs = Vec::from_iter(runs.take(max_count + 1));
    if runs.len() > max_count {
        Vec::new()
    } else {
        runs
    }
}

fn collect_values<T>(
    rows: &[BufferedRow],
    get_value: impl FnMut(&BufferedRow) -> Option<T>,
    values: &mut Vec<T>,
    levels: &mut Vec<i16>,
) {
    values.clear();
    levels.clear();
    for value in rows.iter().map(get_value) {
        levels.push(i16::from(value.is_some()));
        values.extend(value);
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

//! Encodes a text column of Parquet from its runs. The library hashes and compares every row, even equal ones.

use std::collections::BTreeMap;

use bytes::Bytes;
use parquet::basic::Encoding;
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::data_type::ByteArray;
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::statistics::Statistics;
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;

/// The bit width of an index in the dictionary.
const INDEX_BITS: u8 = 16;
pub const MAX_RUN_COUNT: usize = 1 << INDEX_BITS;

/// Appends a run of the RLE encoding: twice its length as a ULEB128 number, and then the value.
fn append_run(bytes: &mut Vec<u8>, length: usize, value: &[u8]) {
    let mut header = length << 1;
    while header >= 0x80 {
        bytes.push(header as u8 | 0x80);
        header >>= 7;
    }
    bytes.push(header as u8);
    bytes.extend(value);
}

/// Returns the uncompressed chunk of at most [`MAX_RUN_COUNT`] `runs`, each a length and a value or null.
pub fn encode_runs(
    column: ColumnDescPtr,
    runs: &[(usize, Option<ByteArray>)],
) -> Result<(Bytes, ColumnCloseResult)> {
    let (mut indices, mut dictionary) = (BTreeMap::<&[u8], u16>::new(), Vec::new());
    let (mut levels, mut values, mut row_count, mut null_count) =
        (Vec::new(), vec![INDEX_BITS], 0, 0);
    for (length, value) in runs {
        append_run(&mut levels, *length, &[value.is_some().into()]);
        row_count += length;
        let Some(text) = value.as_ref().map(ByteArray::data) else {
            null_count += *length as u64;
            continue;
        };
        let next_index = indices.len() as u16;
        let index = indices.entry(text).or_insert_with(|| {
            dictionary.extend((text.len() as u32).to_le_bytes().iter().chain(text));
            next_index
        });
        append_run(&mut values, *length, &index.to_le_bytes());
    }
    let (mut data, has_values) = (Vec::new(), !indices.is_empty());
    if column.max_def_level() > 0 {
        data.extend(
            (levels.len() as u32)
                .to_le_bytes()
                .into_iter()
                .chain(levels),
        );
    }
    data.extend(values.into_iter().filter(|_| has_values));
    let mut output = TrackedWrite::new(Vec::new());
    let mut writer = SerializedPageWriter::new(&mut output);
    let mut write_page = |page: Page| {
        let size_bytes = page.buffer().len();
        Result::<_>::Ok(
            writer
                .write_page(CompressedPage::new(page, size_bytes))?
                .offset as i64,
        )
    };
    let dictionary_page = has_values.then(|| Page::DictionaryPage {
        buf: dictionary.into(),
        num_values: indices.len() as u32,
        encoding: Encoding::PLAIN,
        is_sorted: false,
    });
    let dictionary_offset = dictionary_page.map(&mut write_page).transpose()?;
    let encoding = if has_values {
        Encoding::RLE_DICTIONARY
    } else {
        Encoding::PLAIN
    };
    let data_offset = write_page(Page::DataPage {
        buf: data.into(),
        num_values: row_count as u32,
        encoding,
        def_level_encoding: Encoding::RLE,
        rep_level_encoding: Encoding::RLE,
        statistics: None,
    })?;
    let bytes = Bytes::from(output.into_inner()?);
    let [min, max] = [indices.keys().next(), indices.keys().next_back()]
        .map(|it| it.map(|it| it.to_vec().into()));
    let metadata = ColumnChunkMetaData::builder(column)
        .set_encodings(vec![Encoding::PLAIN, Encoding::RLE, encoding])
        .set_num_values(row_count as i64)
        .set_total_compressed_size(bytes.len() as i64)
        .set_total_uncompressed_size(bytes.len() as i64)
        .set_dictionary_page_offset(dictionary_offset)
        .set_data_page_offset(data_offset)
        .set_statistics(Statistics::byte_array(
            min,
            max,
            None,
            Some(null_count),
            false,
        ))
        .build()?;
    let result = ColumnCloseResult {
        bytes_written: bytes.len() as u64,
        rows_written: row_count as u64,
        metadata,
        bloom_filter: None,
        column_index: None,
        offset_index: None,
    };
    Ok((bytes, result))
}

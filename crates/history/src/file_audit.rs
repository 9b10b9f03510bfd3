//! Checks that a Parquet file shows another reader what it shows this crate.

use anyhow::{Result, ensure};
use parquet::basic::Compression;
use parquet::file::metadata::ParquetMetaDataReader;
use rayon::prelude::*;

use crate::column::{ColumnData, Row};
use crate::file::{Group, GroupIndex, Layout, index_groups};
use crate::snapshot::ListedFile;
use crate::store::{DamagedObject, Store, hash_bytes};

/// The error of a file or an index whose content is wrong, as opposed to one that cannot be fetched.
#[derive(Debug)]
pub struct WrongContent(pub String);

impl std::fmt::Display for WrongContent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for WrongContent {}

/// Returns a [`WrongContent`] with the formatted message unless the condition holds.
macro_rules! require_content {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::file_audit::WrongContent(format!($($message)+)).into());
        }
    };
}
pub(crate) use require_content;

/// Separates the description of what is wrong from an error of the storage.
pub fn find_problem<T>(result: Result<T>) -> Result<Result<T, String>> {
    match result {
        Err(error) if error.is::<DamagedObject>() || error.is::<WrongContent>() => {
            Ok(Err(error.to_string()))
        }
        result => result.map(Ok),
    }
}

/// Fails with [`DamagedObject`] unless `file` has the size that is listed and the hash in its name.
pub fn read_listed_file(store: &Store, file: &ListedFile) -> Result<bytes::Bytes> {
    let bytes = store.read_object(&file.format_path())?.filter(|bytes| {
        let name = format!("{}.parquet", hex::encode(&hash_bytes(bytes)[..12]));
        bytes.len() as u64 == file.size_bytes && file.path.ends_with(&name)
    });
    Ok(bytes.ok_or_else(|| DamagedObject(file.format_path()))?)
}

/// Checks the schema, the counts and the statistics of `file`, by which readers skip rows. Returns its index,
/// and what `inspect` returns for each row group and its columns.
pub fn check_file<T: Send>(
    store: &Store,
    file: &ListedFile,
    inspect: impl Fn(&Group<'_>, &[ColumnData]) -> Result<T> + Sync,
) -> Result<(Vec<GroupIndex>, Vec<T>)> {
    let (bytes, layout) = (
        read_listed_file(store, file)?,
        Layout::from_table(file.table),
    );
    let check_bytes = || {
        let footer = ParquetMetaDataReader::new().parse_and_finish(&bytes)?;
        let (metadata, groups) = (footer.file_metadata(), index_groups(&bytes, &footer)?);
        ensure!(
            metadata.schema_descr().columns() == layout.get_descriptor().columns(),
            "it has other columns"
        );
        let row_count: u64 = groups.iter().map(|it| it.row_count).sum();
        ensure!(
            [file.row_count, metadata.num_rows() as u64] == [row_count; 2],
            "its row counts differ"
        );
        let inspect_group = |(number, index): (usize, &GroupIndex)| {
            let range = index.get_byte_range();
            let group = Group {
                layout: layout.clone(),
                index,
                bytes: bytes.slice(range.start as usize..range.end as usize),
            };
            let columns = (0..layout.columns.len())
                .map(|it| group.decode_column(it))
                .collect::<Result<Vec<_>>>()?;
            for (stated, expected) in footer
                .row_group(number)
                .columns()
                .iter()
                .zip(layout.encode_group(&columns)?)
            {
                let [stated_bounds, bounds] = [stated, &expected.result.metadata].map(|it| {
                    it.statistics()
                        .map(|it| (it.min_bytes_opt(), it.max_bytes_opt(), it.null_count_opt()))
                });
                ensure!(
                    stated_bounds == bounds
                        && stated.num_values() as u64 == index.row_count
                        && matches!(stated.compression(), Compression::ZSTD(_))
                        && stated
                            .column_index_offset()
                            .or(stated.bloom_filter_offset())
                            .is_none(),
                    "the metadata of column {} is wrong",
                    stated.column_path()
                );
            }
            inspect(&group, &columns)
        };
        let results = groups
            .par_iter()
            .enumerate()
            .map(inspect_group)
            .collect::<Result<_>>()?;
        Ok((groups, results))
    };
    check_bytes().map_err(|error| {
        WrongContent(format!(
            "history/{} is invalid: {error:#}",
            file.format_path()
        ))
        .into()
    })
}

/// Returns the rows of `files`, after [`check_file`].
pub fn read_rows<'a>(
    store: &Store,
    files: impl Iterator<Item = &'a ListedFile>,
) -> Result<Vec<Row>> {
    let files = files.map(|file| {
        Ok(check_file(store, file, |group, _| group.decode_rows())?
            .1
            .concat())
    });
    Ok(files.collect::<Result<Vec<_>>>()?.concat())
}

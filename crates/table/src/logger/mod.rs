//! Reads one numeric column from a data logger's file: plain CSV, USGS RDB, Campbell Scientific
//! TOA5 or a HOBOware export.
//!
//! Values keep every digit as written. The file's timestamps only identify its data rows.

mod rows;
mod sentinels;
mod series;
mod time_columns;
mod value;

use std::collections::BTreeMap;
use std::path::Path;

use crate::{Table, TableError, abbreviate};
use pastnet_protocol::Decimal;

use sentinels::Sentinels;
pub(crate) use value::parse_value;
pub use value::{DecimalSeparator, ValueError};

/// A failure to read a column. No values are returned with it.
#[derive(Debug, thiserror::Error)]
pub enum LoggerFileError {
    #[error(transparent)]
    Table(#[from] TableError),
    #[error("the file has a header on line {line} but no data rows")]
    NoDataRows { line: usize },
    #[error("line {line}: value {cell:?} {cause}")]
    InvalidValue {
        line: usize,
        cell: String,
        cause: ValueError,
    },
    #[error(
        "column name {name:?} matches the columns {numbers:?}; choose one with --column-number"
    )]
    AmbiguousColumn { name: String, numbers: Vec<usize> },
    #[error("lines {first_line} and {second_line} could each be the header; remove the other one")]
    AmbiguousHeader {
        first_line: usize,
        second_line: usize,
    },
    #[error(
        "line {line}: {cell:?} could be a unit or a missing value; \
         remove the line or pass --missing-value"
    )]
    AmbiguousUnits { line: usize, cell: String },
    #[error(
        "line {line} looks cut off inside the value {cell:?}; \
         remove the line, or end it with all its separators and a line break"
    )]
    TruncatedValue { line: usize, cell: String },
    #[error(
        "line {line}: {cell:?} could be a measurement or a code for a missing value; \
         pass --literal-value {cell} or --missing-value {cell}"
    )]
    AmbiguousCode { line: usize, cell: String },
    #[error("line {line} is not a data row: {cause}")]
    NotDataRow { line: usize, cause: String },
    #[error("line {line}: the row ends after {field_count} fields, before column {column_number}")]
    TruncatedRow {
        line: usize,
        field_count: usize,
        column_number: usize,
    },
    #[error(
        "line {line} is empty in a file with one column; \
         write NAN for a missing value or remove the line"
    )]
    AmbiguousEmptyLine { line: usize },
    #[error("column {name:?} has no numbers, only text such as {example:?}")]
    NotNumeric { name: String, example: String },
    #[error(
        "the file holds several series, which column {name:?} tells apart with values such as \
         {values:?}; choose one with --where '{name}={}'",
        values[0]
    )]
    SeveralSeries { name: String, values: [String; 2] },
    #[error("no data row has {value:?} in column {name:?}")]
    NoMatchingRows { name: String, value: String },
}

/// How to read a column.
#[derive(Clone, Debug, Default)]
pub struct ColumnOptions {
    /// Selects among columns of the same name. The first column of the file is 1.
    pub column_number: Option<usize>,
    pub decimal_separator: DecimalSeparator,
    /// Further codes for a missing value.
    pub missing_values: Vec<String>,
    /// Numbers that are measurements although they are common codes for a missing value.
    pub literal_values: Vec<String>,
    /// Pairs of a column name and the value that a row must have there.
    pub row_filters: Vec<(String, String)>,
}

/// The values of one column, one per data row, in file order.
#[derive(Clone, Debug, PartialEq)]
pub struct LoggerColumn {
    /// The column's name as the file spells it.
    pub name: String,
    /// `None` is a missing value.
    pub values: Vec<Option<Decimal>>,
    /// The time of each value as the file spells it. It is empty if the file has none.
    pub times: Vec<String>,
    /// The number of missing values by their spelling in the file; a blank cell is `""`.
    pub missing_counts: BTreeMap<String, usize>,
    /// The number of values, by their spelling, that are a thousand times the column's median.
    pub outlier_counts: BTreeMap<String, usize>,
}

impl LoggerColumn {
    /// Reads the column called `name` from the file at `path`.
    pub fn read(path: &Path, name: &str, options: &ColumnOptions) -> Result<Self, LoggerFileError> {
        Self::from_table(
            &Table::read(path, |row| row.contains_name(name))?,
            name,
            options,
        )
    }

    /// Reads the column called `name` from a file's text.
    pub fn parse(text: &str, name: &str, options: &ColumnOptions) -> Result<Self, LoggerFileError> {
        Self::from_table(
            &Table::parse(text, |row| row.contains_name(name))?,
            name,
            options,
        )
    }

    fn from_table(
        table: &Table,
        name: &str,
        options: &ColumnOptions,
    ) -> Result<Self, LoggerFileError> {
        let numbers: Vec<usize> = table
            .list_columns(name)
            .iter()
            .map(|index| index + 1)
            .collect();
        let column_index = match (options.column_number, &numbers[..]) {
            (None, [number]) => number - 1,
            (Some(number), _) if numbers.contains(&number) => number - 1,
            _ => {
                return Err(LoggerFileError::AmbiguousColumn {
                    name: name.to_owned(),
                    numbers,
                });
            }
        };
        let rows = rows::list_data_rows(table, column_index, options)?;
        let rows = series::select_series(table, rows, column_index, &options.row_filters)?;
        let sentinels = Sentinels::new(rows.iter().map(|row| row.get_cell(column_index)), options);
        let (mut time_indices, part_indices) =
            time_columns::list_time_columns(table, rows[0], column_index);
        time_indices.extend(part_indices);
        let mut column = Self {
            name: table.header.get_cell(column_index).to_owned(),
            values: Vec::with_capacity(rows.len()),
            times: Vec::from_iter(
                rows.iter()
                    .map(|row| series::join_cells(row, &time_indices)),
            ),
            missing_counts: BTreeMap::new(),
            outlier_counts: BTreeMap::new(),
        };
        for row in rows {
            let cell = row.get_cell(column_index);
            let value = match sentinels.is_missing(cell) {
                true => None,
                false => value::parse_value(cell, options.decimal_separator).map_err(|cause| {
                    LoggerFileError::InvalidValue {
                        line: row.line,
                        cell: abbreviate(cell),
                        cause,
                    }
                })?,
            };
            if value.is_none() {
                *column.missing_counts.entry(cell.to_owned()).or_default() += 1;
            } else if sentinels.is_ambiguous_code(cell) {
                return Err(LoggerFileError::AmbiguousCode {
                    line: row.line,
                    cell: abbreviate(cell),
                });
            } else if sentinels.is_outlier(cell) {
                *column.outlier_counts.entry(cell.to_owned()).or_default() += 1;
            }
            column.values.push(value);
        }
        let is_unknown_text =
            |cell: &&String| !value::is_known_missing_code(cell) && !sentinels.is_missing(cell);
        if column.values.iter().all(Option::is_none)
            && let Some(example) = column.missing_counts.keys().find(is_unknown_text)
        {
            return Err(LoggerFileError::NotNumeric {
                example: abbreviate(example),
                name: column.name,
            });
        }
        Ok(column)
    }
}

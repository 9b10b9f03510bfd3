//! Reads one numeric column from a data logger's file: plain CSV, USGS RDB, Campbell Scientific
//! TOA5 or a HOBOware export.
//!
//! Values keep every digit as written. The file's timestamps only identify its data rows.

mod value;

use std::collections::BTreeMap;
use std::path::Path;

use pastnet_protocol::Decimal;
use pastnet_table::{Row, Table, TableError, normalize_name};

pub use value::{DecimalSeparator, ValueError};

/// The number of leading rows that identify the time column and may hold units.
const LEADING_ROW_COUNT: usize = 10;
const SUMMARY_LABELS: [&str; 7] = [
    "total",
    "totals",
    "grandtotal",
    "sum",
    "average",
    "mean",
    "count",
];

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
    #[error("line {line} is not a data row: {cause}; remove the line")]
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
}

/// The values of one column, one per data row, in file order.
#[derive(Clone, Debug, PartialEq)]
pub struct LoggerColumn {
    /// The column's name as the file spells it.
    pub name: String,
    /// `None` is a missing value.
    pub values: Vec<Option<Decimal>>,
    /// The number of missing values by their spelling in the file; a blank cell is `""`.
    pub missing_counts: BTreeMap<String, usize>,
}

impl LoggerColumn {
    /// Reads the column called `name` from the UTF-8 file at `path`.
    pub fn read(
        path: &Path,
        name: &str,
        separator: DecimalSeparator,
    ) -> Result<Self, LoggerFileError> {
        Self::from_table(
            &Table::read(path, |row| row.contains_name(name))?,
            name,
            separator,
        )
    }

    /// Reads the column called `name` from a file's text.
    pub fn parse(
        text: &str,
        name: &str,
        separator: DecimalSeparator,
    ) -> Result<Self, LoggerFileError> {
        Self::from_table(
            &Table::parse(text, |row| row.contains_name(name))?,
            name,
            separator,
        )
    }

    fn from_table(
        table: &Table,
        name: &str,
        separator: DecimalSeparator,
    ) -> Result<Self, LoggerFileError> {
        let column_index = table.find_column(name)?;
        let mut column = Self {
            name: table.header.get_cell(column_index).to_owned(),
            values: Vec::with_capacity(table.rows.len()),
            missing_counts: BTreeMap::new(),
        };
        let rows = list_data_rows(table)?;
        // Some writers omit trailing empty cells, so only a short last row indicates truncation.
        if let [.., previous, last] = rows
            && last.cells.len() <= column_index
            && previous.cells.len() > column_index
        {
            let (line, field_count) = (last.line, last.cells.len());
            return Err(LoggerFileError::TruncatedRow {
                line,
                field_count,
                column_number: column_index + 1,
            });
        }
        for row in rows {
            let cell = row.get_cell(column_index);
            let value = value::parse_value(cell, separator).map_err(|cause| {
                LoggerFileError::InvalidValue {
                    line: row.line,
                    cell: cell.to_owned(),
                    cause,
                }
            })?;
            if value.is_none() {
                *column.missing_counts.entry(cell.to_owned()).or_default() += 1;
            }
            column.values.push(value);
        }
        if column.values.iter().all(Option::is_none)
            && let Some(example) = column
                .missing_counts
                .keys()
                .find(|cell| !value::is_known_missing_code(cell))
        {
            return Err(LoggerFileError::NotNumeric {
                example: example.clone(),
                name: column.name,
            });
        }
        Ok(column)
    }
}

/// Returns the rows below the header's continuation rows, after checking that each one is data.
fn list_data_rows(table: &Table) -> Result<&[Row], LoggerFileError> {
    let time_column = find_time_column(table);
    let rows = &table.rows[count_header_continuation_rows(table, time_column)..];
    if rows.is_empty() {
        return Err(LoggerFileError::NoDataRows {
            line: table.header.line,
        });
    }
    for row in rows {
        table.check_row_width(row)?;
        let cause = if row.cells == table.header.cells {
            "it repeats the header, so the file holds several tables".to_owned()
        } else if let Some(index) = time_column.filter(|&index| !is_time(row.get_cell(index))) {
            let (name, cell) = (table.header.get_cell(index), row.get_cell(index));
            format!("time column {name:?} holds {cell:?}")
        } else if SUMMARY_LABELS.contains(&normalize_name(row.get_cell(0)).as_str()) {
            format!("it starts with {:?}", row.get_cell(0))
        } else {
            continue;
        };
        return Err(LoggerFileError::NotDataRow {
            line: row.line,
            cause,
        });
    }
    if table.header.cells.len() == 1
        && let Some(pair) = rows.windows(2).find(|pair| pair[1].line > pair[0].line + 1)
    {
        return Err(LoggerFileError::AmbiguousEmptyLine {
            line: pair[0].line + 1,
        });
    }
    Ok(rows)
}

/// Counts the rows between the column names and the data: TOA5's units and processing rows, RDB's
/// field formats, or a spreadsheet's units.
fn count_header_continuation_rows(table: &Table, time_column: Option<usize>) -> usize {
    let is_continuation = |row: &&Row| {
        let has_number = row
            .cells
            .iter()
            .any(|cell| cell.parse::<f64>().is_ok_and(f64::is_finite));
        match time_column {
            Some(index) => !is_time(row.get_cell(index)) && !has_number,
            None => row.is_rdb_format_row(),
        }
    };
    if time_column.is_none()
        && table
            .preamble
            .last()
            .is_some_and(|row| row.get_cell(0) == "TOA5")
    {
        // Either row can consist of empty cells only, and is then absent from `rows`.
        return table
            .rows
            .iter()
            .take_while(|row| row.line <= table.header.line + 2)
            .count();
    }
    table
        .rows
        .iter()
        .take(LEADING_ROW_COUNT)
        .take_while(is_continuation)
        .count()
}

/// Returns the first column in which at least half of the leading rows hold a date or a time.
fn find_time_column(table: &Table) -> Option<usize> {
    let rows = &table.rows[..table.rows.len().min(LEADING_ROW_COUNT)];
    (0..table.header.cells.len()).find(|&index| {
        rows.iter()
            .filter(|row| is_time(row.get_cell(index)))
            .count()
            * 2
            >= rows.len()
    })
}

/// Accepts any text with three groups of digits, or with two around a colon.
fn is_time(cell: &str) -> bool {
    let groups = cell.split(|character: char| !character.is_ascii_digit());
    let group_count = groups.filter(|group| !group.is_empty()).count();
    cell.parse::<f64>().is_err() && (group_count >= 3 || group_count == 2 && cell.contains(':'))
}

//! Reads one numeric column from a data logger's file: plain CSV, USGS RDB, Campbell Scientific
//! TOA5 or a HOBOware export.
//!
//! Values keep every digit as written. Column names and options decide the layout. The file's times only
//! order its rows, and must rise or fall throughout.

mod digit_groups;
mod order;
mod rows;
mod sentinels;
mod series;
mod time;
mod time_columns;
mod value;
mod zone;

use std::collections::BTreeMap;
use std::path::Path;

use crate::{Row, Table, TableError, abbreviate};
use pastnet_protocol::Decimal;

use sentinels::Sentinels;
use time_columns::TimeColumns;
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
        "column {name:?} has values such as {values:?}, so the file may hold several series; choose one with \
         --where '{name}={}', or pass --ignore-column '{name}' if it is one series",
        values[0]
    )]
    SeveralSeries { name: String, values: [String; 2] },
    #[error(
        "no column among {columns} is named like a time; name it with --time-column, \
         or pass --file-order if the rows are one series, oldest first"
    )]
    NoTimeColumn { columns: String },
    #[error(
        "the columns {names:?} could each hold the time; choose one with --time-column, or repeat it for a date and a time of day"
    )]
    AmbiguousTimeColumn { names: [String; 2] },
    #[error(
        "line {line} is not a data row: the time column {name:?} holds {cell:?}, which is no time in the column's \
         notation; correct or remove the line, or choose another column with --time-column or --ignore-column"
    )]
    InvalidTime {
        line: usize,
        name: String,
        cell: String,
    },
    #[error(
        "line {}: the time {:?} is repeated or out of order after {:?} on line {}. If the file holds several series, \
         choose one with --where '{example_name}=VALUE'. If another column completes the time, give --time-column for \
         each part. Otherwise sort the rows, or pass --file-order if a clock was set back, as when daylight saving time ends",
        lines[1], times[1], times[0], lines[0]
    )]
    UnorderedTimes {
        lines: [usize; 2],
        times: [String; 2],
        example_name: String,
    },
    #[error(
        "dates such as {times:?} rise or fall depending on the order of day, month and year; \
         write them like 2027-01-31, or pass --file-order if the oldest row is first"
    )]
    AmbiguousDateOrder { times: [String; 2] },
    #[error(
        "lines {} and {} have the time zones {zones:?}, whose times cannot be compared; write each time like \
         2027-01-31T08:00-07:00, or pass --file-order if the oldest row is first",
        lines[0], lines[1]
    )]
    IncomparableZones {
        lines: [usize; 2],
        zones: [String; 2],
    },
    #[error(
        "line {line}: {cell:?} has no percent sign, unlike line {percent_line}, so it could be a fraction or a \
         percentage; give all cells of the column one format"
    )]
    MixedPercentages {
        line: usize,
        cell: String,
        percent_line: usize,
    },
    #[error(
        "line {line}: the point in {cell:?} could be a thousands separator; save the file without those, or \
         pass --literal-value={cell} if it is the decimal separator"
    )]
    AmbiguousPoint { line: usize, cell: String },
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
    /// The names of the columns that hold the time, most significant first. If it is empty, usual names are recognized.
    pub time_columns: Vec<String>,
    /// The names of columns that hold neither the time nor the name of a series.
    pub ignored_columns: Vec<String>,
    /// Takes the rows in the file's order, whatever their times.
    pub keeps_file_order: bool,
}

/// The values of one column, one per data row, oldest first.
#[derive(Clone, Debug, PartialEq)]
pub struct LoggerColumn {
    /// The column's name as the file spells it.
    pub name: String,
    /// `None` is a missing value.
    pub values: Vec<Option<Decimal>>,
    /// The time of each value as the file spells it. It is empty if the file has none.
    pub times: Vec<String>,
    /// Whether the file has the newest row first.
    pub is_reversed: bool,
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
        let (rows, time_columns, is_reversed) = select_rows(table, column_index, options)?;
        let sentinels = Sentinels::new(rows.iter().map(|row| row.get_cell(column_index)), options);
        let is_percentage = |row: &&&Row| row.get_cell(column_index).ends_with('%');
        let percent_line = rows.iter().find(is_percentage).map(|row| row.line);
        let mut column = Self {
            name: table.header.get_cell(column_index).to_owned(),
            values: Vec::with_capacity(rows.len()),
            times: Vec::from_iter(rows.iter().map(|row| row.join_cells(&time_columns.indices))),
            is_reversed,
            missing_counts: BTreeMap::new(),
            outlier_counts: BTreeMap::new(),
        };
        for row in &rows {
            let cell = row.get_cell(column_index);
            let value = match sentinels.is_missing(cell) {
                true => None,
                false => {
                    value::parse_value(value::remove_percent_sign(cell), options.decimal_separator)
                        .map_err(|cause| LoggerFileError::InvalidValue {
                            line: row.line,
                            cell: abbreviate(cell),
                            cause,
                        })?
                }
            };
            if value.is_none() {
                *column.missing_counts.entry(cell.to_owned()).or_default() += 1;
            } else if let Some(percent_line) = percent_line.filter(|_| !cell.ends_with('%')) {
                return Err(LoggerFileError::MixedPercentages {
                    line: row.line,
                    cell: abbreviate(cell),
                    percent_line,
                });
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
        let measured = (rows.iter().zip(&column.values)).filter_map(|(row, it)| it.map(|_| *row));
        let measured = Vec::from_iter(measured);
        if let Some(row) =
            digit_groups::find_ambiguous_point(table, &measured, column_index, options)
        {
            return Err(LoggerFileError::AmbiguousPoint {
                line: row.line,
                cell: row.get_cell(column_index).to_owned(),
            });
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

/// Returns whether the column `index` has time zones. `Zone` can also name the series.
fn has_time_zones(rows: &[&Row], index: usize) -> bool {
    let cells = rows.iter().map(|row| row.get_cell(index));
    zone::list_zone_offsets(&Vec::from_iter(cells.filter(|cell| !cell.is_empty()))).is_ok()
}

/// Returns the rows of one series, oldest first, their time columns, and whether the file has them in reverse.
fn select_rows<'a>(
    table: &'a Table,
    value_index: usize,
    options: &ColumnOptions,
) -> Result<(Vec<&'a Row>, TimeColumns, bool), LoggerFileError> {
    let mut other_indices =
        Vec::from_iter((0..table.header.cells.len()).filter(|&index| index != value_index));
    for name in &options.ignored_columns {
        let ignored_indices = match table.list_columns(name) {
            indices if indices.is_empty() => vec![table.find_column(name)?],
            indices => indices,
        };
        other_indices.retain(|index| !ignored_indices.contains(index));
    }
    let time_columns = TimeColumns::find(table, &other_indices, options)?;
    let time_index = time_columns.indices.first().copied();
    let rows = rows::list_data_rows(table, value_index, time_index, options)?;
    let mut rows = series::filter_rows(table, rows, &options.row_filters)?;
    other_indices.retain(|&index| {
        let is_zone = time_columns.zone_index == Some(index) && has_time_zones(&rows, index);
        !time_columns.indices.contains(&index)
            && !is_zone
            && rows.iter().any(|row| !row.get_cell(index).is_empty())
    });
    let is_reversed = match time_index {
        None if options.keeps_file_order || other_indices.is_empty() || rows.len() == 1 => {
            Ok(false)
        }
        None => Err(LoggerFileError::NoTimeColumn {
            columns: table.header.describe_cells(),
        }),
        Some(_) if options.keeps_file_order => {
            order::check_times(table, &rows, &time_columns).map(|()| false)
        }
        Some(_) => (time_columns.check_other_dates(table, &rows, &other_indices))
            .and_then(|()| order::is_newest_first(table, &rows, &time_columns, &other_indices)),
    };
    // A column that names the series explains unordered times best. A TOA5 table is one series.
    if !table.is_toa5() && !matches!(is_reversed, Err(LoggerFileError::InvalidTime { .. })) {
        series::check_single_series(table, &rows, value_index, &other_indices)?;
    }
    let is_reversed = is_reversed?;
    if is_reversed {
        rows.reverse();
    }
    Ok((rows, time_columns, is_reversed))
}

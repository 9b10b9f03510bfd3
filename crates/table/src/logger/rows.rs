//! Separates a table's data rows from its units, repeated headers, summaries and footers.

use crate::split::find_most_common;
use crate::{Row, TOTAL_LABELS, Table, abbreviate};

use super::time::is_time;
use super::time_columns::list_name_words;
use super::value::{is_known_missing_code, parse_number};
use super::{ColumnOptions, LoggerFileError};

/// The number of leading rows that may hold units.
const LEADING_ROW_COUNT: usize = 10;
/// Besides those of [`Row::is_total_row`].
const STATISTIC_LABELS: [&str; 14] = [
    "avg",
    "mean",
    "median",
    "min",
    "minimum",
    "max",
    "maximum",
    "range",
    "sd",
    "std",
    "stdev",
    "stddev",
    "standarddeviation",
    "variance",
];

/// Returns the rows between the units and the footer, after checking that the value at `value_index` is
/// complete in each. `time_index` is the most significant time column.
pub fn list_data_rows<'a>(
    table: &'a Table,
    value_index: usize,
    time_index: Option<usize>,
    options: &ColumnOptions,
) -> Result<Vec<&'a Row>, LoggerFileError> {
    let is_toa5 = table.is_toa5();
    let lacks_time = |row: &Row| time_index.is_some_and(|index| !is_time(row.get_cell(index)));
    // A time in an unknown notation beside a missing value must reach the check of the times.
    let starts_with_digit = |row: &Row| {
        time_index.is_some_and(|index| row.get_cell(index).starts_with(char::is_numeric))
    };
    let is_units_row = |row: &&Row| {
        let is_toa5_header = is_toa5 && row.line <= table.header.line + 2;
        !has_number(row)
            && (is_toa5_header
                || row.is_rdb_format_row()
                || lacks_time(row) && !starts_with_digit(row))
    };
    let units_row_count = (table.rows.iter().take(LEADING_ROW_COUNT))
        .take_while(is_units_row)
        .count();
    let (units_rows, mut remaining) = table.rows.split_at(units_row_count);
    let name = table.header.get_cell(value_index);
    if let Some(row) = (table.rows.iter().take(LEADING_ROW_COUNT))
        .take_while(|row| !has_number(row))
        .find(|row| !is_toa5 && row.contains_name(name) && row.get_cell(value_index) != name)
    {
        return Err(LoggerFileError::AmbiguousHeader {
            first_line: table.header.line,
            second_line: row.line,
        });
    }
    while let [rows @ .., last] = remaining
        && lacks_time(last)
        && is_footer(last, time_index)
    {
        remaining = rows;
    }

    // A logger that appends to a file repeats all of these. Its preamble identifies it.
    let head: Vec<&Row> = (table
        .preamble
        .iter()
        .chain([&table.header])
        .chain(units_rows))
    .collect();
    let mut rows = Vec::with_capacity(remaining.len());
    while let [row, later_rows @ ..] = remaining {
        let repeats_head = !table.preamble.is_empty()
            && (remaining.iter().map(|row| &row.cells).take(head.len()))
                .eq(head.iter().map(|row| &row.cells));
        if repeats_head {
            remaining = &remaining[head.len()..];
            continue;
        }
        check_data_row(table, row, time_index.is_some())?;
        rows.push(row);
        remaining = later_rows;
    }

    let first = *rows.first().ok_or(LoggerFileError::NoDataRows {
        line: table.header.line,
    })?;
    let cell = first.get_cell(value_index);
    let is_declared_code = options.missing_values.iter().any(|code| code == cell);
    if time_index.is_none()
        && !has_number(first)
        && !is_known_missing_code(cell)
        && !is_declared_code
        && rows.iter().any(|row| has_number(row))
    {
        return Err(LoggerFileError::AmbiguousUnits {
            line: first.line,
            cell: abbreviate(cell),
        });
    }
    if table.header.cells.len() == 1
        && let Some(pair) = rows.windows(2).find(|pair| pair[1].line > pair[0].line + 1)
    {
        return Err(LoggerFileError::AmbiguousEmptyLine {
            line: pair[0].line + 1,
        });
    }
    check_truncation(table, &rows, value_index, is_toa5)?;
    Ok(rows)
}

/// Returns whether the first cell of `row` has the label of a total or a statistic, as in `Annual Total`.
fn is_summary_row(row: &Row) -> bool {
    let cell = (row.cells.iter().find(|cell| !cell.is_empty())).map_or("", String::as_str);
    (list_name_words(cell).iter().chain([&row.get_label()])).any(|label| {
        TOTAL_LABELS.contains(&label.as_str()) || STATISTIC_LABELS.contains(&label.as_str())
    })
}

fn check_data_row(table: &Table, row: &Row, has_time: bool) -> Result<(), LoggerFileError> {
    let first_cell = row.get_cell(0);
    let cause = if row.cells == table.header.cells || row.is_toa5_environment_row() {
        "it starts a second table, whose header or logger may differ; split the file there"
            .to_owned()
    } else {
        table.check_row_width(row)?;
        if first_cell.starts_with('#')
            && table.header.cells.len() > 1
            && first_cell.contains(char::is_numeric)
        {
            "it is commented out with #; remove the line".to_owned()
        } else if !has_time && is_summary_row(row) {
            format!("it is labeled {:?}; remove the line", row.get_label())
        } else {
            return Ok(());
        }
    };
    Err(LoggerFileError::NotDataRow {
        line: row.line,
        cause: abbreviate(&cause),
    })
}

/// Refuses a row that an interrupted write or copy has cut off before or inside its value.
fn check_truncation(
    table: &Table,
    rows: &[&Row],
    value_index: usize,
    is_toa5: bool,
) -> Result<(), LoggerFileError> {
    let (last, earlier) = rows.split_last().expect("the caller requires a data row");
    // Some writers omit trailing empty cells, but a TOA5 logger never does.
    let is_short = |row: &Row| match is_toa5 {
        true => row.cells.len() < table.header.count_fields(),
        false => {
            row.line == last.line
                && earlier
                    .last()
                    .is_some_and(|previous| row.cells.len() < previous.cells.len())
        }
    };
    // A workbook stores no trailing empty cells.
    let usual_width = (table.separator).map_or(0, |_| {
        find_most_common(rows.iter().map(|row| row.cells.len())).0
    });
    let is_at_open_end = |row: &Row| {
        table.is_unterminated && table.rows.last().is_some_and(|end| end.line == row.line)
    };
    for row in rows {
        let (line, field_count, column_number) = (row.line, row.cells.len(), value_index + 1);
        let has_previous_value = earlier
            .last()
            .is_some_and(|previous| previous.cells.len() >= column_number);
        let lacks_fields = is_short(row) && (is_toa5 || has_previous_value);
        if field_count < column_number && (lacks_fields || is_at_open_end(row)) {
            return Err(LoggerFileError::TruncatedRow {
                line,
                field_count,
                column_number,
            });
        }
        let is_cut = is_at_open_end(row) || field_count < usual_width || is_toa5 && is_short(row);
        if field_count == column_number && is_cut {
            return Err(LoggerFileError::TruncatedValue {
                line,
                cell: abbreviate(row.get_cell(value_index)),
            });
        }
    }
    Ok(())
}

/// Accepts a lone note, such as an export's end mark, but not the start of a truncated row.
fn is_footer(row: &Row, time_index: Option<usize>) -> bool {
    let note = row.get_cell(0);
    row.count_fields() == 1
        && note.starts_with(char::is_alphabetic)
        && (time_index == Some(0) || note.contains(' '))
}

fn has_number(row: &Row) -> bool {
    row.cells.iter().any(|cell| parse_number(cell).is_some())
}

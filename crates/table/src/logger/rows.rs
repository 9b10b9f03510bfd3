//! Separates a table's data rows from its units, repeated headers, summaries and footers.

use crate::split::find_most_common;
use crate::{Row, TOTAL_LABELS, Table, abbreviate};

use super::time_columns::{find_short_time_column, matches_time_form};
use super::value::{is_known_missing_code, parse_number};
use super::{ColumnOptions, LoggerFileError};

/// The number of leading rows that identify the key column or may hold units.
const LEADING_ROW_COUNT: usize = 10;
/// A counter is among this many leading columns. Each costs a pass over all rows.
const MAX_COUNTER_COLUMNS: usize = 8;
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

/// A column that has a time or a counter in every data row.
#[derive(Clone, Copy)]
struct KeyColumn {
    index: usize,
    /// The usual [`count_date_parts`] of its times, or `None` for a counter.
    date_part_count: Option<usize>,
}

impl KeyColumn {
    /// Returns the first column in which at least half of the leading rows with a number or a time
    /// hold a time, else the first one, except the one being read, whose integers count upwards.
    fn find(table: &Table, value_index: usize) -> Option<Self> {
        let rows: Vec<&Row> = (table.rows.iter().filter(|row| has_data(row)))
            .take(LEADING_ROW_COUNT)
            .collect();
        let list_cells = |index: usize| rows.iter().map(move |row| row.get_cell(index));
        let is_time_column = |&index: &usize| {
            list_cells(index).filter(|cell| is_time(cell)).count() * 2 >= rows.len().max(1)
        };
        if let Some(index) = (0..table.header.cells.len()).find(is_time_column) {
            let times = list_cells(index).filter(|cell| is_time(cell));
            return Some(Self {
                index,
                date_part_count: Some(find_most_common(times.map(count_date_parts)).0),
            });
        }
        let data_row_count = table.rows.iter().filter(|row| has_data(row)).count();
        let is_counter_column = |&index: &usize| {
            let counters =
                (table.rows.iter()).filter_map(|row| row.get_cell(index).parse::<u64>().ok());
            index != value_index
                && counters
                    .clone()
                    .is_sorted_by(|earlier, later| earlier < later)
                && counters.count() * 2 > data_row_count.max(2)
        };
        let index =
            (0..table.header.cells.len().min(MAX_COUNTER_COLUMNS)).find(is_counter_column)?;
        Some(Self {
            index,
            date_part_count: None,
        })
    }

    fn accepts(self, row: &Row) -> bool {
        let cell = row.get_cell(self.index);
        match self.date_part_count {
            Some(count) => is_time(cell) && count_date_parts(cell) >= count,
            None => parse_number(cell).is_some(),
        }
    }
}

/// Returns the data rows, after checking that no other row is among them and that the value at
/// `value_index` is complete in each.
pub fn list_data_rows<'a>(
    table: &'a Table,
    value_index: usize,
    options: &ColumnOptions,
) -> Result<Vec<&'a Row>, LoggerFileError> {
    let key = KeyColumn::find(table, value_index);
    let is_toa5 = table
        .preamble
        .last()
        .is_some_and(Row::is_toa5_environment_row);
    // The column and its first time.
    let short_time = (table.rows.iter().find(|row| has_number(row)))
        .filter(|_| key.is_none())
        .and_then(|row| {
            let index = find_short_time_column(table, row, value_index)?;
            Some((index, row.get_cell(index)))
        });
    let lacks_short_time = |row: &Row| {
        short_time.is_some_and(|(index, time)| !matches_time_form(row.get_cell(index), time))
    };
    let is_units_row = |row: &&Row| {
        let is_toa5_header = is_toa5 && row.line <= table.header.line + 2;
        !has_number(row)
            && match key {
                Some(key) => !key.accepts(row),
                None => is_toa5_header || row.is_rdb_format_row() || lacks_short_time(row),
            }
    };
    let units_row_count = (table.rows.iter().take(LEADING_ROW_COUNT))
        .take_while(is_units_row)
        .count();
    let (units_rows, mut remaining) = table.rows.split_at(units_row_count);
    let name = table.header.get_cell(value_index);
    if let Some(row) = units_rows
        .iter()
        .find(|row| !is_toa5 && row.contains_name(name) && row.get_cell(value_index) != name)
    {
        return Err(LoggerFileError::AmbiguousHeader {
            first_line: table.header.line,
            second_line: row.line,
        });
    }
    while let [rows @ .., last] = remaining
        && key.is_some_and(|key| is_footer(last, key))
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
        check_data_row(table, row, key)?;
        rows.push(row);
        remaining = later_rows;
    }

    let first = *rows.first().ok_or(LoggerFileError::NoDataRows {
        line: table.header.line,
    })?;
    let cell = first.get_cell(value_index);
    let is_declared_code = options.missing_values.iter().any(|code| code == cell);
    if !has_data(first)
        && !is_known_missing_code(cell)
        && !is_declared_code
        && rows.iter().any(|row| has_data(row))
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
    if let Some((index, _)) = short_time
        && let Some(row) = rows.iter().find(|row| lacks_short_time(row))
    {
        let (name, cell) = (table.header.get_cell(index), row.get_cell(index));
        return Err(LoggerFileError::NotDataRow {
            line: row.line,
            cause: abbreviate(&format!(
                "the time column {name:?} holds {cell:?}; remove the line"
            )),
        });
    }
    Ok(rows)
}

/// Returns whether the normalized `label` is that of a total or a statistic.
pub fn is_summary_label(label: &str) -> bool {
    TOTAL_LABELS.contains(&label) || STATISTIC_LABELS.contains(&label)
}

fn check_data_row(table: &Table, row: &Row, key: Option<KeyColumn>) -> Result<(), LoggerFileError> {
    let first_cell = row.get_cell(0);
    let cause = if row.cells == table.header.cells || row.is_toa5_environment_row() {
        "it starts a second table, whose header or logger may differ; split the file there"
            .to_owned()
    } else {
        table.check_row_width(row)?;
        let cause = match key {
            _ if first_cell.starts_with('#')
                && table.header.cells.len() > 1
                && first_cell.contains(char::is_numeric) =>
            {
                "it is commented out with #".to_owned()
            }
            Some(key) if !key.accepts(row) => {
                let (name, cell) = (table.header.get_cell(key.index), row.get_cell(key.index));
                format!("the time or counter column {name:?} holds {cell:?}")
            }
            None if is_summary_label(&row.get_label()) => {
                format!("it is labeled {:?}", row.get_label())
            }
            _ => return Ok(()),
        };
        format!("{cause}; remove the line")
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
fn is_footer(row: &Row, key: KeyColumn) -> bool {
    let note = row.get_cell(0);
    row.count_fields() == 1
        && note.starts_with(char::is_alphabetic)
        && (key.index == 0 || note.contains(' '))
}

fn has_number(row: &Row) -> bool {
    row.cells.iter().any(|cell| parse_number(cell).is_some())
}

fn has_data(row: &Row) -> bool {
    has_number(row) || row.cells.iter().any(|cell| is_time(cell))
}

/// Accepts any text with three groups of digits, or with two around a colon.
pub fn is_time(cell: &str) -> bool {
    let groups = cell.split(|character: char| !character.is_ascii_digit());
    let group_count = groups.filter(|group| !group.is_empty()).count();
    (group_count >= 3 || group_count == 2 && cell.contains(':')) && parse_number(cell).is_none()
}

/// Returns the number of words and numbers before the hour of `time`, up to 3. A time that has
/// lost the start of its date has fewer than the others; one that omits seconds or midnight does not.
pub fn count_date_parts(time: &str) -> usize {
    let date = (time.split_once(':')).map_or(time, |(start, _)| {
        start.trim_end_matches(|character: char| character.is_ascii_digit())
    });
    let parts = date.split(|character: char| !character.is_alphanumeric());
    parts.filter(|part| !part.is_empty()).take(3).count()
}

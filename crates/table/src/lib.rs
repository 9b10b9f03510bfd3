//! Reads delimited text tables as spreadsheets and data loggers save them.
//!
//! The reader accepts comma, semicolon, tab and pipe separators, any line ending, a byte order
//! mark, title rows above the header, empty rows and padded cells. Every cell stays text, and
//! every row keeps its line number for error messages.

mod split;

use std::io;
use std::path::Path;

/// The header must be among this many leading non-empty rows.
const MAX_HEADER_SEARCH_ROWS: usize = 1000;

/// A failure to read a table or to find one of its columns.
#[derive(Debug, thiserror::Error)]
pub enum TableError {
    #[error("cannot read the file: {0}")]
    Read(io::Error),
    #[error("the file is not UTF-8 text; save it as \"CSV UTF-8\"")]
    NotUtf8,
    #[error("the file is empty")]
    Empty,
    #[error("line {line}: a quoted field has no closing quote")]
    UnterminatedQuote { line: usize },
    #[error("no row has the expected column names; line {line} has the columns {columns:?}")]
    HeaderNotFound { line: usize, columns: Vec<String> },
    #[error("no column is named {name:?}; the columns are {columns:?}")]
    UnknownColumn { name: String, columns: Vec<String> },
    #[error("column name {name:?} is ambiguous: it matches columns {numbers:?}")]
    AmbiguousColumn { name: String, numbers: Vec<usize> },
    #[error(
        "line {line}: the row has {field_count} fields, but the header has {column_count}; \
         quote any value that contains the separator"
    )]
    TooManyFields {
        line: usize,
        field_count: usize,
        column_count: usize,
    },
}

/// One non-empty row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// The line on which the row starts, counted from 1.
    pub line: usize,
    /// The cells, without surrounding white space.
    pub cells: Vec<String>,
}

impl Row {
    /// Returns the cell at `column_index`, or an empty string if the row is shorter.
    pub fn get_cell(&self, column_index: usize) -> &str {
        self.cells.get(column_index).map_or("", String::as_str)
    }

    /// Returns whether a cell equals `name` after [`normalize_name`].
    pub fn contains_name(&self, name: &str) -> bool {
        let normalized_name = normalize_name(name);
        self.cells.iter().any(|cell| {
            cell == name || !normalized_name.is_empty() && normalize_name(cell) == normalized_name
        })
    }

    /// Returns the number of cells up to the last non-empty one.
    pub fn count_fields(&self) -> usize {
        self.cells
            .iter()
            .rposition(|cell| !cell.is_empty())
            .map_or(0, |index| index + 1)
    }

    /// Returns whether every field is an optional width and a type letter, such as `15s`. Such a row
    /// follows the header of a USGS RDB file.
    pub fn is_rdb_format_row(&self) -> bool {
        self.cells[..self.count_fields()].iter().all(|cell| {
            let type_letter = cell.trim_start_matches(|character: char| character.is_ascii_digit());
            matches!(type_letter, "s" | "S" | "n" | "N" | "d" | "D")
        })
    }
}

/// A header and the non-empty rows around it.
#[derive(Clone, Debug)]
pub struct Table {
    pub separator: char,
    /// Titles, comments and metadata above the header.
    pub preamble: Vec<Row>,
    pub header: Row,
    /// The rows below the header, without empty rows and `#` comment lines.
    pub rows: Vec<Row>,
}

impl Table {
    /// Reads the UTF-8 file at `path` and calls [`Table::parse`].
    pub fn read(path: &Path, is_header: impl Fn(&Row) -> bool) -> Result<Self, TableError> {
        let text = std::fs::read_to_string(path).map_err(|error| match error.kind() {
            io::ErrorKind::InvalidData => TableError::NotUtf8,
            _ => TableError::Read(error),
        })?;
        Self::parse(&text, is_header)
    }

    /// Parses `text`. The header is the first row that `is_header` accepts and that is at least
    /// half as wide as most rows, so a title that happens to equal a column name is skipped.
    ///
    /// Row widths are not checked, so that a caller can report every bad row; see
    /// [`Table::check_row_width`].
    pub fn parse(text: &str, is_header: impl Fn(&Row) -> bool) -> Result<Self, TableError> {
        let text = text
            .trim_start_matches('\u{feff}')
            .replace("\r\n", "\n")
            .replace('\r', "\n");
        let separator = split::detect_separator(&text);
        let mut rows = split::split_rows(&text, separator)?;
        rows.retain(|row| !is_code_fence(row));
        let typical_width = split::find_most_common(rows.iter().map(Row::count_fields)).0;
        let is_wide = |row: &Row| row.count_fields() * 2 >= typical_width;
        let mut candidates = rows.iter().take(MAX_HEADER_SEARCH_ROWS);
        let Some(header_index) = candidates.position(|row| is_wide(row) && is_header(row)) else {
            return Err(describe_missing_header(&rows, typical_width));
        };
        let mut body = rows.split_off(header_index);
        let header = body.remove(0);
        body.retain(|row| !is_comment(row, &header));
        Ok(Self {
            separator: char::from(separator),
            preamble: rows,
            header,
            rows: body,
        })
    }

    /// Returns the index of the column called `name`. An exact match takes precedence over a match
    /// after [`normalize_name`].
    pub fn find_column(&self, name: &str) -> Result<usize, TableError> {
        let list_matches = |is_match: &dyn Fn(&str) -> bool| -> Vec<usize> {
            (0..self.header.cells.len())
                .filter(|&index| is_match(&self.header.cells[index]))
                .collect()
        };
        let normalized_name = normalize_name(name);
        let mut matches = list_matches(&|cell| cell == name);
        if matches.is_empty() && !normalized_name.is_empty() {
            matches = list_matches(&|cell| normalize_name(cell) == normalized_name);
        }
        let name = name.to_owned();
        match matches[..] {
            [index] => Ok(index),
            [] => Err(TableError::UnknownColumn {
                name,
                columns: self.header.cells.clone(),
            }),
            _ => Err(TableError::AmbiguousColumn {
                name,
                numbers: matches.iter().map(|index| index + 1).collect(),
            }),
        }
    }

    /// Fails if `row` has more fields than the header, which shifts its cells to other columns.
    pub fn check_row_width(&self, row: &Row) -> Result<(), TableError> {
        let (field_count, column_count) = (row.count_fields(), self.header.cells.len());
        if field_count > column_count {
            return Err(TableError::TooManyFields {
                line: row.line,
                field_count,
                column_count,
            });
        }
        Ok(())
    }
}

/// Returns the lowercase letters and digits of a column name, so that `Site ID`, `site_id` and
/// `SiteId` compare equal. Two separate numbers stay separate: `T(1,11)` differs from `T(11,1)`.
pub fn normalize_name(name: &str) -> String {
    let mut normalized = String::new();
    for word in name.split(|character: char| !character.is_alphanumeric()) {
        if normalized.ends_with(char::is_numeric) && word.starts_with(char::is_numeric) {
            normalized.push(' ');
        }
        normalized.push_str(&word.to_lowercase());
    }
    normalized
}

fn is_code_fence(row: &Row) -> bool {
    row.count_fields() == 1 && row.cells[0].starts_with("```")
}

/// A row that starts with `#` is data if it is as wide as the header: `#12` can be an identifier.
fn is_comment(row: &Row, header: &Row) -> bool {
    row.cells[0].starts_with('#') && row.cells.len() < header.count_fields()
}

fn describe_missing_header(rows: &[Row], typical_width: usize) -> TableError {
    let is_toa5_preamble = |row: &Row| row.cells[0] == "TOA5";
    let likely_header = rows
        .iter()
        .find(|row| row.count_fields() >= typical_width && !is_toa5_preamble(row));
    match likely_header.or(rows.first()) {
        Some(row) => TableError::HeaderNotFound {
            line: row.line,
            columns: row.cells.clone(),
        },
        None => TableError::Empty,
    }
}

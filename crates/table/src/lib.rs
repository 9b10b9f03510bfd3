//! Reads tables as spreadsheets and data loggers save them: delimited text or an Excel workbook.
//!
//! The reader accepts comma, semicolon, tab and pipe separators, any line ending, a byte order
//! mark, title rows above the header, empty rows and padded cells. Every cell stays text, and
//! every row keeps its line number for error messages. `docs/spec/input-files.md` has the size limits.

mod annotations;
mod limits;
pub mod logger;
mod rating;
mod series_file;
mod split;
mod text;
#[cfg_attr(not(feature = "spreadsheets"), path = "plain_text.rs")]
mod unicode;
mod usgs_rating;
#[cfg(feature = "spreadsheets")]
mod workbook;

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

pub use annotations::{Annotation, read_annotations};
use limits::{MAX_FILE_BYTES, check_limit};
pub use rating::{Interpolation, RatingOptions, read_rating, remove_trailing_zeros};
pub use series_file::SeriesFileError;
pub use text::{abbreviate, normalize_name};
#[cfg(feature = "spreadsheets")]
pub use unicode::{fold_identifier, is_invisible};
#[cfg(feature = "spreadsheets")]
use workbook::Workbook;

/// The normalized labels of a row that sums up a table.
const TOTAL_LABELS: [&str; 7] = [
    "total",
    "totals",
    "subtotal",
    "grandtotal",
    "sum",
    "count",
    "average",
];
/// The header must be among this many leading non-empty rows.
const MAX_HEADER_SEARCH_ROWS: usize = 1000;

/// A failure to read a table or to find one of its columns.
#[derive(Debug, thiserror::Error)]
pub enum TableError {
    #[error("cannot read the file: {0}")]
    Read(io::Error),
    #[error(
        "line {line}: the file is not UTF-8, so its encoding is ambiguous and {cell:?} cannot be \
         read; save it as \"CSV UTF-8\" or as .xlsx"
    )]
    AmbiguousEncoding { line: usize, cell: String },
    #[error("{subject} has more than {limit} {unit}, which is the limit")]
    TooLarge {
        subject: String,
        limit: usize,
        unit: &'static str,
    },
    #[error(
        "line {line} holds NUL bytes: the file is damaged, or is neither text nor named .xlsx; \
         save it as \"CSV UTF-8\""
    )]
    NotText { line: usize },
    #[error("the file is not a readable .xlsx workbook: {0}")]
    InvalidWorkbook(String),
    #[error(
        "the formula in row {row_number}, column {column_number} of the sheet {sheet_name:?} has no stored result; open and save the file in a spreadsheet program"
    )]
    UncalculatedFormula {
        sheet_name: String,
        row_number: u32,
        column_number: u32,
    },
    #[error("the sheets {0:?} and {1:?} both have the expected columns; hide or delete one")]
    AmbiguousSheet(String, String),
    #[error(
        "line {line} has several fields, and the file has no header; put one id on each line, or add a header"
    )]
    SeveralIdentifiers { line: usize },
    #[error("the file is empty")]
    Empty,
    #[error("line {line}: a quoted field has no closing quote")]
    UnterminatedQuote { line: usize },
    #[error(
        "lines {first_line} to {last_line}: two lone quotes, such as ditto marks, join the cells \
         between them; replace each with its value"
    )]
    StrayQuotes { first_line: usize, last_line: usize },
    #[error("no row has the expected column names; line {line} has the columns {columns}")]
    HeaderNotFound { line: usize, columns: String },
    #[error(
        "lines {first_line} and {second_line} could each start a table; join the tables under one \
         header, or remove the lines above line {second_line}"
    )]
    TwoTables {
        first_line: usize,
        second_line: usize,
    },
    #[error("no column is named {name:?}; the columns are {columns}")]
    UnknownColumn { name: String, columns: String },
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

    /// Returns the cells at `column_indices`, separated by spaces.
    fn join_cells(&self, column_indices: &[usize]) -> String {
        Vec::from_iter(column_indices.iter().map(|&index| self.get_cell(index))).join(" ")
    }

    fn check_encoding(&self) -> Result<(), TableError> {
        match (self.cells.iter()).find(|cell| cell.contains(char::REPLACEMENT_CHARACTER)) {
            Some(cell) => Err(TableError::AmbiguousEncoding {
                line: self.line,
                cell: abbreviate(cell),
            }),
            None => Ok(()),
        }
    }

    /// Returns the cells as a list for a message.
    pub fn describe_cells(&self) -> String {
        abbreviate(&format!("{:?}", &self.cells[..self.count_fields()]))
    }

    /// Returns the normalized first non-empty cell, up to a colon or a parenthesis.
    pub fn get_label(&self) -> String {
        let cell = self.cells.iter().find(|cell| !cell.is_empty());
        normalize_name(
            cell.and_then(|cell| cell.split([':', '(']).next())
                .unwrap_or_default(),
        )
    }

    /// Returns whether the row has a label such as `Total`.
    pub fn is_total_row(&self) -> bool {
        TOTAL_LABELS.contains(&self.get_label().as_str())
    }

    /// Returns whether this is the first line of a Campbell Scientific TOA5 file, which names the
    /// logger and its table.
    pub fn is_toa5_environment_row(&self) -> bool {
        self.get_cell(0).eq_ignore_ascii_case("TOA5")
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
    /// `None` for a workbook.
    pub separator: Option<char>,
    /// Whether the file is text whose last line has no line ending, as after an interrupted copy.
    pub is_unterminated: bool,
    /// Titles, comments and metadata above the header.
    pub preamble: Vec<Row>,
    pub header: Row,
    /// The rows below the header, without empty rows and `#` comment lines.
    pub rows: Vec<Row>,
}

impl Table {
    /// Reads the file at `path`: a workbook if its name ends in `.xlsx` or `.xlsm`, else text for
    /// [`Table::parse`]. Exactly one of a workbook's visible sheets must have a header.
    pub fn read(path: &Path, is_header: impl Fn(&Row) -> bool) -> Result<Self, TableError> {
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes))
            .map_err(TableError::Read)?;
        check_limit(bytes.len(), MAX_FILE_BYTES, "bytes", || "the file".into())?;
        let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
        if extension == "xlsx" || extension == "xlsm" {
            #[cfg(feature = "spreadsheets")]
            return Self::read_workbook(Workbook::open(&bytes)?, is_header);
            #[cfg(not(feature = "spreadsheets"))]
            return Err(TableError::InvalidWorkbook(
                "this program reads only text; save it as \"CSV UTF-8\"".to_owned(),
            ));
        }
        Self::parse(&unicode::decode_text(&bytes), is_header)
    }

    /// Fails if a cell had bytes that are not UTF-8. Call it for a table whose text is signed.
    pub fn check_encoding(&self) -> Result<(), TableError> {
        ([&self.header].into_iter().chain(&self.rows)).try_for_each(Row::check_encoding)
    }

    /// Returns whether the table is from a Campbell Scientific TOA5 file.
    pub fn is_toa5(&self) -> bool {
        self.preamble
            .last()
            .is_some_and(Row::is_toa5_environment_row)
    }

    /// Reads a list of identifiers: a table with a header that `is_header` accepts, or else rows
    /// of one field, of which one is an identifier that `is_identifier` accepts. The
    /// header of the latter has no names. No row with a known identifier is left in the preamble.
    pub fn read_list(
        path: &Path,
        is_header: impl Fn(&Row) -> bool,
        is_identifier: impl Fn(&str) -> bool,
    ) -> Result<Self, TableError> {
        let mut table = Self::read(path, |row| is_header(row) || is_identifier(row.get_cell(0)))?;
        table
            .preamble
            .retain(|row| !row.get_cell(0).starts_with("# "));
        if is_header(&table.header) {
            let has_identifier = |row: &&Row| row.cells.iter().any(|cell| is_identifier(cell));
            return match table.preamble.iter().find(has_identifier) {
                Some(row) => Err(TableError::TwoTables {
                    first_line: row.line,
                    second_line: table.header.line,
                }),
                None => Ok(table),
            };
        }
        // The rows before the first known identifier are misspelled identifiers.
        table.preamble.push(table.header.clone());
        table.rows.splice(..0, table.preamble.drain(..));
        if let Some(row) = table.rows.iter().find(|row| row.count_fields() > 1) {
            return Err(TableError::SeveralIdentifiers { line: row.line });
        }
        table.header.cells.iter_mut().for_each(String::clear);
        Ok(table)
    }

    #[cfg(feature = "spreadsheets")]
    fn read_workbook(
        mut workbook: Workbook<'_>,
        is_header: impl Fn(&Row) -> bool,
    ) -> Result<Self, TableError> {
        let mut result = Err(TableError::Empty);
        for name in workbook.sheet_names.clone() {
            result = match (
                result,
                Self::from_rows(workbook.read_rows(&name)?, &is_header),
            ) {
                (_, Err(error @ TableError::TwoTables { .. })) => return Err(error),
                (Ok((first_name, _)), Ok(_)) => {
                    return Err(TableError::AmbiguousSheet(first_name, name));
                }
                (_, Ok(table)) => Ok((name, table)),
                (Err(TableError::Empty), Err(error)) => Err(error),
                (result, Err(_)) => result,
            };
        }
        result.map(|(_, table)| table)
    }

    /// Parses delimited `text`. The header is the first row that `is_header` accepts, unless that is a
    /// title which happens to hold a column name: a row under half as wide as most rows, or one that
    /// is narrower than them and than a later accepted row. Such a row with rows of its own is an error.
    ///
    /// Row widths are not checked, so that a caller can report every bad row; see
    /// [`Table::check_row_width`].
    pub fn parse(text: &str, is_header: impl Fn(&Row) -> bool) -> Result<Self, TableError> {
        // Memory cards pad a file with NUL bytes, and DOS programs end it with Ctrl-Z.
        let text = text
            .trim_start_matches('\u{feff}')
            .trim_end_matches(['\0', '\u{1a}'])
            .replace("\r\n", "\n")
            .replace('\r', "\n");
        split::check_lines(&text)?;
        let separator = split::detect_separator(&text);
        Ok(Self {
            separator: Some(char::from(separator)),
            is_unterminated: !text.ends_with('\n'),
            ..Self::from_rows(split::split_rows(&text, separator)?, is_header)?
        })
    }

    fn from_rows(mut rows: Vec<Row>, is_header: impl Fn(&Row) -> bool) -> Result<Self, TableError> {
        rows.retain(|row| !is_markup(row));
        let mut typical_width = split::find_most_common(rows.iter().map(Row::count_fields)).0;
        // A preamble with one field in each line can be longer than the table.
        let final_rows = rows.rsplit(|row| row.count_fields() <= 1).next();
        if let Some([header, _, ..]) = final_rows.filter(|_| typical_width == 1)
            && is_header(header)
        {
            typical_width = header.count_fields();
        }
        let candidates =
            (rows.iter().enumerate().take(MAX_HEADER_SEARCH_ROWS)).filter(|(_, row)| {
                row.count_fields() * 2 >= typical_width
                    && !row.is_toa5_environment_row()
                    && is_header(row)
            });
        let Some((header_index, _)) =
            candidates.min_by_key(|(_, row)| typical_width.saturating_sub(row.count_fields()))
        else {
            return Err(describe_missing_header(&rows, typical_width));
        };
        let mut body = rows.split_off(header_index);
        let header = body.remove(0);
        body.retain(|row| !is_comment(row, &header));
        let starts_table = |pair: &&[Row]| {
            let is_name = |cell: &String| cell.parse::<f64>().is_err();
            // Metadata can list each channel's name on a line of its own, above one like `UNIT: C`.
            let is_metadata = pair.iter().all(|row| row.count_fields() == 1)
                && pair[1].get_cell(0).contains(": ");
            is_header(&pair[0])
                && !is_metadata
                && pair[0].cells.iter().all(is_name)
                && !pair[0].is_toa5_environment_row()
                && !pair.iter().any(|row| is_comment(row, &header))
        };
        if let Some(pair) = rows
            .windows(2)
            .take(MAX_HEADER_SEARCH_ROWS)
            .find(starts_table)
        {
            return Err(TableError::TwoTables {
                first_line: pair[0].line,
                second_line: header.line,
            });
        }
        Ok(Self {
            separator: None,
            is_unterminated: false,
            preamble: rows,
            header,
            rows: body,
        })
    }

    /// Returns the indices of the columns called `name`. Exact matches take precedence over matches
    /// after [`normalize_name`].
    pub fn list_columns(&self, name: &str) -> Vec<usize> {
        let list_matches = |is_match: &dyn Fn(&str) -> bool| -> Vec<usize> {
            (0..self.header.cells.len())
                .filter(|&index| is_match(&self.header.cells[index]))
                .collect()
        };
        let normalized_name = normalize_name(name);
        let matches = list_matches(&|cell| cell == name);
        if matches.is_empty() && !normalized_name.is_empty() {
            return list_matches(&|cell| normalize_name(cell) == normalized_name);
        }
        matches
    }

    /// Returns the only result of [`Self::list_columns`].
    pub fn find_column(&self, name: &str) -> Result<usize, TableError> {
        let (matches, name) = (self.list_columns(name), name.to_owned());
        match matches[..] {
            [index] => Ok(index),
            [] => Err(TableError::UnknownColumn {
                name,
                columns: self.header.describe_cells(),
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

/// Accepts a Markdown code fence and Excel's `sep=` line.
fn is_markup(row: &Row) -> bool {
    row.count_fields() == 1
        && ["```", "sep="]
            .iter()
            .any(|prefix| row.cells[0].starts_with(prefix))
}

/// A comment has fewer fields than the header. `#12` can be an identifier or a disabled data row.
fn is_comment(row: &Row, header: &Row) -> bool {
    match row.cells[0].strip_prefix('#') {
        Some(text) if text.starts_with(' ') => row.count_fields() < header.count_fields().max(2),
        Some(text) => {
            !text.starts_with(char::is_numeric) && row.cells.len() < header.count_fields()
        }
        None => false,
    }
}

fn describe_missing_header(rows: &[Row], typical_width: usize) -> TableError {
    let likely_header = rows.iter().find(|row| {
        row.count_fields() >= typical_width
            && !row.is_toa5_environment_row()
            && !row.get_cell(0).starts_with("# ")
    });
    match likely_header.or(rows.first()) {
        Some(row) if let Err(error) = row.check_encoding() => error,
        Some(row) => TableError::HeaderNotFound {
            line: row.line,
            columns: match row.count_fields() == 1 && row.get_cell(0).contains(' ') {
                true => {
                    row.describe_cells() + "; spaces separate no columns, so use tabs or commas"
                }
                false => row.describe_cells(),
            },
        },
        None => TableError::Empty,
    }
}

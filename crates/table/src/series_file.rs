//! What the readers of ratings and annotations share.

use pastnet_protocol::Decimal;

use crate::logger::{DecimalSeparator, ValueError, parse_value};
use crate::{Row, Table, TableError, abbreviate};

/// A failure to read a file of a rating or of annotations.
#[derive(Debug, thiserror::Error)]
pub enum SeriesFileError {
    #[error(transparent)]
    Table(#[from] TableError),
    #[error("line {line}: {}", abbreviate(message))]
    Row { line: usize, message: String },
    #[error("{}", abbreviate(.0))]
    File(String),
    #[error(
        "the file does not state the unit of discharge; name the column like \"discharge (m3/s)\""
    )]
    MissingUnit,
}

impl SeriesFileError {
    pub(crate) fn new(row: &Row, message: String) -> Self {
        Self::Row {
            line: row.line,
            message,
        }
    }
}

/// Parses the cell of `row` in the column `name`. A missing value is an error.
pub(crate) fn parse_decimal(
    row: &Row,
    column_index: usize,
    name: &str,
    separator: DecimalSeparator,
) -> Result<Decimal, SeriesFileError> {
    let cell = row.get_cell(column_index);
    (parse_value(cell, separator).and_then(|value| value.ok_or(ValueError::NotNumber)))
        .map_err(|error| SeriesFileError::new(row, format!("{name} {cell:?} {error}")))
}

/// Removes the notes below the data: the last rows that have one cell, which `is_data` refuses.
pub(crate) fn remove_footer(table: &mut Table, is_data: impl Fn(&str) -> bool) {
    let is_note = |row: &mut Row| row.count_fields() == 1 && !is_data(row.get_cell(0));
    while table.rows.pop_if(is_note).is_some() {}
}

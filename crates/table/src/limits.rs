//! The size limits of a table, which bound the memory and the time that any file can take.

use crate::{Row, TableError};

/// The largest file, and the most text in its cells.
pub const MAX_FILE_BYTES: usize = 64 << 20;
/// The largest total size of a workbook's parts after decompression.
#[cfg(feature = "spreadsheets")]
pub const MAX_WORKBOOK_BYTES: usize = 256 << 20;
/// The largest size of a workbook's style sheet, which takes far more memory than its text.
#[cfg(feature = "spreadsheets")]
pub const MAX_STYLES_BYTES: usize = 8 << 20;
pub const MAX_LINE_BYTES: usize = 256 << 10;
/// As in Excel.
pub const MAX_COLUMNS: usize = 16_384;
pub const MAX_ROWS: usize = 2_000_000;
pub const MAX_CELLS: usize = 16_000_000;

/// Fails if `count` of `unit` in `subject` exceeds `limit`.
pub fn check_limit(
    count: usize,
    limit: usize,
    unit: &'static str,
    get_subject: impl FnOnce() -> String,
) -> Result<(), TableError> {
    if count <= limit {
        return Ok(());
    }
    Err(TableError::TooLarge {
        subject: get_subject(),
        limit,
        unit,
    })
}

/// Collects the non-empty rows of a table within the limits.
#[derive(Default)]
pub struct RowCollector {
    rows: Vec<Row>,
    cell_count: usize,
    text_bytes: usize,
}

impl RowCollector {
    /// Sets a cell. Calls come in the order of the file, and skipped cells are empty.
    pub fn set_cell(
        &mut self,
        line: usize,
        column_index: usize,
        text: &str,
    ) -> Result<(), TableError> {
        check_column_count(column_index + 1, line)?;
        if self.rows.last().is_none_or(|row| row.line != line) {
            self.rows.pop_if(|row| row.count_fields() == 0);
            self.rows.push(Row {
                line,
                cells: Vec::new(),
            });
        }
        let row_count = self.rows.len();
        let cells = &mut self.rows[row_count - 1].cells;
        self.cell_count += (column_index + 1).saturating_sub(cells.len());
        self.text_bytes += text.len();
        if cells.len() <= column_index {
            cells.resize(column_index + 1, String::new());
        }
        cells[column_index] = crate::unicode::clean_cell(text);
        check_table_size(row_count, self.cell_count)?;
        check_limit(self.text_bytes, MAX_FILE_BYTES, "bytes of text", || {
            "the table".into()
        })
    }

    pub fn finish(mut self) -> Vec<Row> {
        self.rows.pop_if(|row| row.count_fields() == 0);
        self.rows
    }
}

pub fn check_table_size(row_count: usize, cell_count: usize) -> Result<(), TableError> {
    check_limit(row_count, MAX_ROWS, "rows", || "the table".into())?;
    check_limit(cell_count, MAX_CELLS, "cells", || "the table".into())
}

pub fn check_column_count(column_count: usize, line: usize) -> Result<(), TableError> {
    check_limit(column_count, MAX_COLUMNS, "columns", || {
        format!("line {line}")
    })
}

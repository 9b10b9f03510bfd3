//! Reads a spreadsheet of annotations.

use std::path::Path;

use pastnet_evidence::SeriesEffect;

use crate::logger::DecimalSeparator;
use crate::series_file::{SeriesFileError, parse_decimal, remove_footer};
use crate::{Row, Table, TableError};

const TEXT_COLUMNS: [&str; 5] = ["site", "variable", "from", "to", "reason"];
const EFFECT_COLUMNS: [&str; 3] = ["flag", "exclude", "offset"];

/// One effect of one row. No text is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Annotation {
    /// The line of the row, counted from 1.
    pub line: usize,
    pub site: String,
    pub variable: String,
    /// As typed. A workbook's date is like `2027-01-07 09:30:00`.
    pub from: String,
    pub to: String,
    pub reason: String,
    /// A flag, an exclusion or an offset.
    pub effect: SeriesEffect,
}

/// Returns the annotations in the file at `path`, in its order: at least one, and one for each of a
/// row's flag, exclusion and offset.
pub fn read_annotations(
    path: &Path,
    separator: DecimalSeparator,
) -> Result<Vec<Annotation>, SeriesFileError> {
    let mut table = Table::read(path, |row| {
        row.contains_name("site") && row.contains_name("variable")
    })?;
    let mut text_columns = [0; TEXT_COLUMNS.len()];
    for (column, name) in text_columns.iter_mut().zip(TEXT_COLUMNS) {
        *column = table.find_column(name)?;
    }
    let effect_columns = find_effect_columns(&table)?;
    // A single word could be the site of a row that the end of the file cuts short.
    remove_footer(&mut table, |cell| !cell.contains(' '));
    let mut annotations = Vec::new();
    for row in &table.rows {
        table.check_row_width(row)?;
        let texts = text_columns.map(|column| row.get_cell(column));
        if let Some((name, _)) = TEXT_COLUMNS
            .iter()
            .zip(texts)
            .find(|(_, text)| text.is_empty())
        {
            return Err(SeriesFileError::new(
                row,
                format!("the column {name:?} is empty"),
            ));
        }
        for effect in parse_effects(row, effect_columns, separator)? {
            let [site, variable, from, to, reason] = texts.map(str::to_owned);
            annotations.push(Annotation {
                line: row.line,
                site,
                variable,
                from,
                to,
                reason,
                effect,
            });
        }
    }
    if annotations.is_empty() {
        return Err(SeriesFileError::new(
            &table.header,
            "no row follows the header".into(),
        ));
    }
    Ok(annotations)
}

/// Refuses a column such as `offset (cm)` or `excluded`, whose effect would otherwise be ignored.
fn find_effect_columns(table: &Table) -> Result<[Option<usize>; 3], SeriesFileError> {
    let mut columns = [None; EFFECT_COLUMNS.len()];
    for (column, name) in columns.iter_mut().zip(EFFECT_COLUMNS) {
        let is_similar = |cell: &&String| cell.to_lowercase().contains(name);
        *column = match (
            table.find_column(name),
            table.header.cells.iter().find(is_similar),
        ) {
            (Err(TableError::UnknownColumn { .. }), None) => None,
            (Err(TableError::UnknownColumn { .. }), Some(cell)) => {
                let message = format!("a column is named {cell:?}; expected {name:?}");
                return Err(SeriesFileError::new(&table.header, message));
            }
            (result, _) => Some(result?),
        };
    }
    Ok(columns)
}

fn parse_effects(
    row: &Row,
    [flag_column, exclude_column, offset_column]: [Option<usize>; 3],
    separator: DecimalSeparator,
) -> Result<Vec<SeriesEffect>, SeriesFileError> {
    let get_cell = |column: Option<usize>| column.map_or("", |column| row.get_cell(column));
    let mut effects = Vec::new();
    if !get_cell(flag_column).is_empty() {
        effects.push(SeriesEffect::Flag(get_cell(flag_column).to_owned()));
    }
    match get_cell(exclude_column).to_lowercase().as_str() {
        "yes" | "y" | "true" | "x" | "1" | "exclude" => effects.push(SeriesEffect::Exclude),
        "no" | "n" | "false" | "0" | "" => {}
        text => {
            return Err(SeriesFileError::new(
                row,
                format!("exclude is {text:?}; expected yes or no"),
            ));
        }
    }
    if let Some(column) = offset_column.filter(|_| !get_cell(offset_column).is_empty()) {
        let offset = parse_decimal(row, column, "offset", separator)?;
        effects.extend((offset.mantissa != 0).then_some(SeriesEffect::Offset(offset)));
    }
    if effects.is_empty() {
        let message = "the row has no flag, no exclusion and no offset other than 0";
        return Err(SeriesFileError::new(row, message.into()));
    }
    Ok(effects)
}

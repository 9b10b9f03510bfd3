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
/// row's flag, exclusion and offset. Any other column must be empty or among `ignored_names`.
pub fn read_annotations(
    path: &Path,
    separator: DecimalSeparator,
    ignored_names: &[String],
) -> Result<Vec<Annotation>, SeriesFileError> {
    let mut table = Table::read(path, |row| {
        row.contains_name("site") && row.contains_name("variable")
    })?;
    table.check_encoding()?;
    let mut text_columns = [0; TEXT_COLUMNS.len()];
    for (column, name) in text_columns.iter_mut().zip(TEXT_COLUMNS) {
        *column = table.find_column(name)?;
    }
    let effect_columns = find_effect_columns(&table)?;
    // A single word could be the site of a row that the end of the file cuts short.
    remove_footer(&mut table, |cell| !cell.contains(' '));
    let read_columns = text_columns
        .into_iter()
        .chain(effect_columns.into_iter().flatten());
    check_other_columns(&table, &Vec::from_iter(read_columns), ignored_names)?;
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

fn find_effect_columns(table: &Table) -> Result<[Option<usize>; 3], SeriesFileError> {
    let mut columns = [None; EFFECT_COLUMNS.len()];
    for (column, name) in columns.iter_mut().zip(EFFECT_COLUMNS) {
        *column = match table.find_column(name) {
            Err(TableError::UnknownColumn { .. }) => None,
            result => Some(result?),
        };
    }
    Ok(columns)
}

/// Refuses a column such as `offset (cm)` or `from time`, which could change what a row means.
fn check_other_columns(
    table: &Table,
    read_columns: &[usize],
    ignored_names: &[String],
) -> Result<(), SeriesFileError> {
    let ignored_columns =
        Vec::from_iter((ignored_names.iter()).flat_map(|name| table.list_columns(name)));
    let is_unknown = |index: &usize| {
        !read_columns.contains(index)
            && !ignored_columns.contains(index)
            && (table.rows.iter()).any(|row| !row.get_cell(*index).is_empty())
    };
    let Some(index) = (0..table.header.cells.len()).find(is_unknown) else {
        return Ok(());
    };
    let message = match table.header.get_cell(index) {
        "" => format!(
            "column {} has values but no name; name it or remove it",
            index + 1
        ),
        name => format!(
            "a column is named {name:?}; expected only {}. Rename it, or pass --ignore-column if it changes no annotation",
            [&TEXT_COLUMNS[..], &EFFECT_COLUMNS].concat().join(", ")
        ),
    };
    Err(SeriesFileError::new(&table.header, message))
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

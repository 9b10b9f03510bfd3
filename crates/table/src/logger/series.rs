//! Selects one series from a file in long format, whose value column holds several.

use std::collections::HashSet;

use crate::{Row, Table, abbreviate};

use super::LoggerFileError;
use super::time::is_time;
use super::time_columns::list_name_words;
use super::value::is_known_missing_code;

/// The names of columns that say what a row measures, or where, without [`IDENTIFIER_WORDS`] and [`LABEL_WORDS`].
#[rustfmt::skip]
const SUBJECT_NAMES: [&str; 25] = [
    "channel", "characteristic", "dev", "device", "entity", "location", "logger", "meter", "monitoringlocation", "node",
    "parameter", "parm", "plot", "probe", "sensor", "serial", "site", "station", "statistic", "timeseries", "unit",
    "unitofmeasure", "units", "variable", "well",
];
const IDENTIFIER_WORDS: [&str; 3] = ["id", "identifier", "eui"];
const LABEL_WORDS: [&str; 5] = ["name", "no", "number", "code", "cd"];
/// A column with one of these words qualifies a row of one series.
#[rustfmt::skip]
const QUALIFIER_WORDS: [&str; 21] = [
    "approval", "cd", "comment", "comments", "day", "dir", "direction", "flag", "flags", "grade", "note", "notes", "qc",
    "qualifier", "qualifiers", "quality", "remark", "remarks", "status", "symbol", "weekday",
];

/// Returns the `rows` that match all `filters`.
pub fn filter_rows<'a>(
    table: &Table,
    mut rows: Vec<&'a Row>,
    filters: &[(String, String)],
) -> Result<Vec<&'a Row>, LoggerFileError> {
    for (name, value) in filters {
        let column_index = table.find_column(name)?;
        rows.retain(|row| row.get_cell(column_index) == value);
        if rows.is_empty() {
            return Err(LoggerFileError::NoMatchingRows {
                name: name.clone(),
                value: value.clone(),
            });
        }
    }
    Ok(rows)
}

/// Fails if a column of `other_indices` could name the series of each row, and names several. The order
/// of the times cannot show that if the series never share a time.
pub fn check_single_series(
    table: &Table,
    rows: &[&Row],
    other_indices: &[usize],
) -> Result<(), LoggerFileError> {
    for &index in other_indices {
        let name = table.header.get_cell(index);
        let cells = || rows.iter().map(|row| row.get_cell(index));
        let first = rows[0].get_cell(index);
        let Some(second) = cells().find(|cell| *cell != first) else {
            continue;
        };
        let mut words = list_name_words(name);
        let is_identifier = words
            .iter()
            .any(|word| IDENTIFIER_WORDS.contains(&word.as_str()));
        let is_qualifier = (words.iter()).any(|word| QUALIFIER_WORDS.contains(&word.as_str()));
        words.retain(|word| {
            !IDENTIFIER_WORDS
                .iter()
                .chain(&LABEL_WORDS)
                .any(|other| other == word)
        });
        // `Sensor 1` and `Well (ft)` are the value columns of a wide table.
        let is_subject = SUBJECT_NAMES.contains(&words.concat().as_str())
            && !name.contains(|character: char| character.is_numeric() || "([".contains(character));
        let is_label = |cell: &str| cell.starts_with(char::is_alphabetic) && !is_time(cell);
        let is_text = || {
            let is_code =
                |cell: &str| !cell.contains(char::is_numeric) && is_known_missing_code(cell);
            cells().all(is_label) && !cells().all(is_code)
        };
        // A column without a repeated value identifies rows.
        let has_repeat = || {
            let mut seen_cells = HashSet::new();
            !cells().all(|cell| seen_cells.insert(cell))
        };
        if is_subject || !is_qualifier && (is_identifier || is_text()) && has_repeat() {
            return Err(LoggerFileError::SeveralSeries {
                name: abbreviate(name),
                values: [first, second].map(abbreviate),
            });
        }
    }
    Ok(())
}

//! Selects one series from a file in long format, whose value column holds several.

use std::collections::{HashMap, HashSet};

use crate::{Row, TOTAL_LABELS, Table, abbreviate};

use super::LoggerFileError;
use super::time::is_time;
use super::time_columns::{is_time_name, list_name_words};
use super::value::{is_known_missing_code, parse_number};

/// The names of columns that say what a row measures, or where, without [`IDENTIFIER_WORDS`] and [`LABEL_WORDS`].
#[rustfmt::skip]
const SUBJECT_NAMES: [&str; 27] = [
    "channel", "characteristic", "dev", "device", "entity", "location", "logger", "meter", "monitoringlocation", "node",
    "parameter", "parm", "plot", "probe", "sensor", "serial", "site", "station", "statistic", "timeseries", "unit",
    "unitofmeasure", "units", "uom", "variable", "well", "zone",
];
const IDENTIFIER_WORDS: [&str; 3] = ["id", "identifier", "eui"];
const LABEL_WORDS: [&str; 5] = ["name", "no", "number", "code", "cd"];
/// A column with one of these words can be a measurement, or the position of each of several probes.
const POSITION_WORDS: [&str; 4] = ["depth", "layer", "port", "address"];
/// A column of numbers with more distinct values is a measurement.
const MAX_SERIES_COUNT: usize = 32;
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
    value_index: usize,
    other_indices: &[usize],
) -> Result<(), LoggerFileError> {
    let values = Vec::from_iter(
        rows.iter()
            .map(|row| parse_number(row.get_cell(value_index))),
    );
    for &index in other_indices {
        let name = table.header.get_cell(index);
        let cells = Vec::from_iter(rows.iter().map(|row| row.get_cell(index)));
        // USGS gives each measurement such a column of qualifiers.
        let is_measurement = table.header.contains_name(&format!("{name}_cd"));
        if let Some(second) = cells.iter().find(|cell| **cell != cells[0])
            && may_name_series(name, is_measurement, &cells, &values)
        {
            return Err(LoggerFileError::SeveralSeries {
                name: abbreviate(name),
                values: [cells[0], second].map(abbreviate),
            });
        }
    }
    Ok(())
}

/// Returns whether the column `name`, whose `cells` differ, could tell the series of `values` apart.
fn may_name_series(
    name: &str,
    is_measurement: bool,
    cells: &[&str],
    values: &[Option<f64>],
) -> bool {
    let mut words = list_name_words(name);
    let has_word = |list: &[&str]| words.iter().any(|word| list.contains(&word.as_str()));
    let is_identifier = has_word(&IDENTIFIER_WORDS);
    let is_qualifier = has_word(&QUALIFIER_WORDS);
    let is_position = has_word(&POSITION_WORDS);
    let is_time_part = has_word(&["weekday"]) || is_time_name(name);
    words.retain(|word| {
        !IDENTIFIER_WORDS.contains(&word.as_str()) && !LABEL_WORDS.contains(&word.as_str())
    });
    // `Sensor 1` and `Well (ft)` are the value columns of a wide table.
    let is_subject = SUBJECT_NAMES.contains(&words.concat().as_str())
        && !name.contains(|character: char| character.is_numeric() || "([".contains(character));
    let distinct_cells: HashSet<&str> = cells.iter().copied().collect();
    let is_label = |cell: &&str| {
        cell.trim_start_matches('°')
            .starts_with(char::is_alphabetic)
            && !is_time(cell)
    };
    let is_code = |cell: &&str| !cell.contains(char::is_numeric) && is_known_missing_code(cell);
    // Merged cells of a spreadsheet name each series only in its first row.
    let labels = || distinct_cells.iter().filter(|cell| !cell.is_empty());
    let is_text = !cells[0].is_empty()
        && labels().count() > 1
        && labels().all(is_label)
        && !labels().all(is_code);
    // A column without a repeated value identifies rows.
    let has_repeat = distinct_cells.len() < cells.len();
    let max_series_count = MAX_SERIES_COUNT.min(cells.len() / 2);
    let has_few_values = distinct_cells.len() <= max_series_count;
    let is_date = |cell: &&str| parse_number(cell).is_none() && is_time(cell);
    let may_be_code = !is_time_part
        && !is_qualifier
        && !is_measurement
        && labels().count() <= max_series_count
        && !labels().all(is_date);
    let is_total = |cell: &&str| {
        TOTAL_LABELS
            .iter()
            .any(|label| cell.eq_ignore_ascii_case(label))
    };
    is_subject
        || distinct_cells.iter().any(is_total)
        || !is_qualifier && (is_identifier || is_text) && has_repeat
        || has_few_values && (is_position || !is_time_part && is_cyclic(cells))
        || may_be_code && (is_grouped(cells) || separates_values(cells, values))
}

/// Returns whether `cells` are blocks, such as 10, 10, 20, 20, of which two have several rows and none returns to an
/// earlier value. A blank cell continues a block, as a spreadsheet's merged cells do.
fn is_grouped(cells: &[&str]) -> bool {
    let mut blocks: Vec<(&str, usize)> = Vec::new();
    for cell in cells {
        match blocks.last_mut() {
            Some((first, row_count)) if first == cell || cell.is_empty() => *row_count += 1,
            _ => blocks.push((cell, 1)),
        }
    }
    blocks.retain(|(cell, _)| !cell.is_empty());
    HashSet::<&str>::from_iter(blocks.iter().map(|block| block.0)).len() == blocks.len()
        && blocks.iter().filter(|block| block.1 > 1).count() > 1
}

/// Returns whether `values` jump where `cells` change: over twice as far, on average, as the step to the previous row
/// with the same cell. In one series that row is older than the adjacent one, so its value is no closer.
fn separates_values(cells: &[&str], values: &[Option<f64>]) -> bool {
    let (mut last_values, mut previous) = (HashMap::new(), None);
    let (mut adjacent_sum, mut own_sum) = (0.0, 0.0);
    let rows = (cells.iter().zip(values)).filter(|(cell, _)| !cell.is_empty());
    for (cell, value) in rows.filter_map(|(cell, it)| Some((*cell, (*it)?))) {
        let own_value = last_values.insert(cell, value);
        if let Some((previous_cell, previous_value)) = previous.replace((cell, value))
            && let Some(own_value) = own_value.filter(|_| previous_cell != cell)
        {
            adjacent_sum += (value - previous_value).abs();
            own_sum += (value - own_value).abs();
        }
    }
    adjacent_sum > 2.0 * own_sum
}

/// Returns whether `cells` repeat a cycle, such as 10, 50, 10, 50, in at least 4 of 5 steps.
fn is_cyclic(cells: &[&str]) -> bool {
    let mut step_counts: HashMap<(&str, &str), usize> = HashMap::new();
    // A blank cell in every other row belongs to a measurement with a longer period.
    for pair in (cells.windows(2)).filter(|pair| pair[0] != pair[1] && !pair.contains(&"")) {
        *step_counts.entry((pair[0], pair[1])).or_default() += 1;
    }
    let mut max_counts: HashMap<&str, usize> = HashMap::new();
    for ((cell, _), count) in step_counts {
        let max_count = max_counts.entry(cell).or_default();
        *max_count = count.max(*max_count);
    }
    5 * max_counts.values().sum::<usize>() >= 4 * (cells.len() - 1)
}

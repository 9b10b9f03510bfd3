//! Finds the time columns of a file whose times have too few groups of digits for [`is_time`].

use crate::{Row, Table, normalize_name};

use super::rows::{is_summary_label, is_time};
use super::value::parse_number;

/// A header with one of these words names a time.
const TIME_WORDS: [&str; 6] = ["date", "datetime", "epoch", "time", "timestamp", "year"];
/// The normalized names of columns that hold a further part of a time.
const TIME_PART_NAMES: [&str; 29] = [
    "day",
    "dayofyear",
    "dd",
    "doy",
    "dy",
    "h",
    "hh",
    "hhmm",
    "hhmmss",
    "hm",
    "hour",
    "hourminute",
    "hr",
    "hrmn",
    "jday",
    "julianday",
    "min",
    "minute",
    "mm",
    "mn",
    "mo",
    "month",
    "ms",
    "msec",
    "sec",
    "second",
    "seconds",
    "ss",
    "week",
];
const MONTH_NAMES: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
/// The length of `YYYYMMDD`.
const COMPACT_DATE_LENGTH: usize = 8;

/// Returns the indices of the columns other than `value_index` in which `row` has a time or a part of one.
pub fn list_time_columns(table: &Table, row: &Row, value_index: usize) -> Vec<usize> {
    let indices = (0..table.header.cells.len()).filter(|&index| index != value_index);
    let time_indices = Vec::from_iter(
        indices
            .clone()
            .filter(|&index| is_time(row.get_cell(index))),
    );
    if !time_indices.is_empty() || find_short_time_column(table, row, value_index).is_none() {
        return time_indices;
    }
    Vec::from_iter(indices.filter(|&index| {
        let name = table.header.get_cell(index);
        let name = normalize_name(name.split(['(', '[']).next().unwrap_or_default());
        has_short_time(table, row, index) || TIME_PART_NAMES.contains(&name.as_str())
    }))
}

/// Returns the first column other than `value_index` in which `row` has a time such as `07-Jan-2027`,
/// or any text with digits under a header such as `Date`.
pub fn find_short_time_column(table: &Table, row: &Row, value_index: usize) -> Option<usize> {
    (0..table.header.cells.len())
        .find(|&index| index != value_index && has_short_time(table, row, index))
}

/// Returns whether `cell` can be a time of the column that starts with `first_time`.
pub fn matches_time_form(cell: &str, first_time: &str) -> bool {
    let has_digits = match parse_number(first_time) {
        Some(_) => parse_number(cell).is_some(),
        None => list_digit_groups(cell).count() >= list_digit_groups(first_time).count().min(2),
    };
    // An elapsed time can have the unit `min`.
    let is_label =
        |word: &str| is_summary_label(&word.to_lowercase()) && !first_time.contains(word);
    (has_digits || starts_with_compact_date(cell)) && !list_words(cell).any(is_label)
}

fn has_short_time(table: &Table, row: &Row, index: usize) -> bool {
    let cell = row.get_cell(index);
    cell.contains(|character: char| character.is_ascii_digit())
        && (has_time_word(table.header.get_cell(index))
            || list_words(cell).any(is_month_name)
            // A serial number can look like a compact date.
            || starts_with_compact_date(cell) && cell[COMPACT_DATE_LENGTH..].starts_with(['T', ' ']))
}

/// Accepts `DATE TIME`, `sample_date` and `obsDate`, but not `runtime`.
fn has_time_word(name: &str) -> bool {
    let camel_case_words =
        (name.match_indices(char::is_uppercase)).filter_map(|(offset, initial)| {
            let length = (name[offset + initial.len()..].find(|it: char| !it.is_lowercase()))
                .map_or(name.len() - offset, |length| initial.len() + length);
            name.get(offset..offset + length)
        });
    (list_words(name).chain(camel_case_words))
        .any(|word| TIME_WORDS.contains(&word.to_lowercase().as_str()))
}

fn is_month_name(word: &str) -> bool {
    let word = word.to_lowercase();
    word.len() >= 3 && MONTH_NAMES.iter().any(|month| month.starts_with(&word))
}

fn starts_with_compact_date(cell: &str) -> bool {
    cell.bytes().take_while(u8::is_ascii_digit).count() == COMPACT_DATE_LENGTH
}

fn list_words(text: &str) -> impl Iterator<Item = &str> {
    (text.split(|character: char| !character.is_alphabetic())).filter(|word| !word.is_empty())
}

fn list_digit_groups(text: &str) -> impl Iterator<Item = &str> {
    (text.split(|character: char| !character.is_ascii_digit())).filter(|group| !group.is_empty())
}

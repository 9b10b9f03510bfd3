//! Finds the time columns of a file whose times have too few groups of digits for [`is_time`].

use crate::{Row, Table};

use super::rows::{is_summary_label, is_time};
use super::value::parse_number;

/// A header that contains one of these tells a time from a serial number of the same form.
const TIME_WORDS: [&str; 3] = ["date", "epoch", "time"];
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
const UNIX_SECONDS: std::ops::Range<u64> = 1_000_000_000..4_000_000_000;

/// Returns the indices of the columns other than `value_index` in which `row` has a time, and those
/// of the columns that may hold the time of day of a short date, such as `Hour Ending`.
pub fn list_time_columns(table: &Table, row: &Row, value_index: usize) -> (Vec<usize>, Vec<usize>) {
    let indices = (0..table.header.cells.len()).filter(|&index| index != value_index);
    let time_indices = Vec::from_iter(
        indices
            .clone()
            .filter(|&index| is_time(row.get_cell(index))),
    );
    let short_index = find_short_time_column(table, row, value_index);
    let Some(short_index) = short_index.filter(|_| time_indices.is_empty()) else {
        return (time_indices, Vec::new());
    };
    let digit_count = list_digit_groups(row.get_cell(short_index))
        .map(str::len)
        .sum::<usize>();
    let part_indices = indices.filter(|&index| {
        let cell = row.get_cell(index).to_lowercase();
        index != short_index
            && digit_count <= COMPACT_DATE_LENGTH
            && (cell.starts_with(char::is_numeric) || cell == "am" || cell == "pm")
    });
    (vec![short_index], Vec::from_iter(part_indices))
}

/// Returns the first column other than `value_index` in which `row` has a time such as `07-Jan-2027`.
/// A column that is empty in over a third of the rows has its date only where it changes, and is skipped.
pub fn find_short_time_column(table: &Table, row: &Row, value_index: usize) -> Option<usize> {
    (0..table.header.cells.len()).find(|&index| {
        let empty_rows = table
            .rows
            .iter()
            .filter(|row| row.get_cell(index).is_empty());
        index != value_index
            && is_short_time(row.get_cell(index), table.header.get_cell(index))
            && empty_rows.count() * 3 <= table.rows.len()
    })
}

/// Returns whether `cell` can be a time of the column that starts with `first_time`.
pub fn matches_time_form(cell: &str, first_time: &str) -> bool {
    let has_digits = match parse_number(first_time) {
        Some(_) => parse_number(cell).is_some(),
        None => list_digit_groups(cell).count() >= list_digit_groups(first_time).count().min(2),
    };
    let is_label = |word: &str| is_summary_label(&word.to_lowercase());
    let is_day_and_month =
        cell.starts_with(char::is_numeric) && list_words(cell).any(is_month_name);
    (has_digits || is_day_and_month || starts_with_compact_date(cell))
        && !list_words(cell).any(is_label)
}

fn is_short_time(cell: &str, column_name: &str) -> bool {
    let column_name = column_name.to_lowercase();
    let has_time_word = TIME_WORDS.iter().any(|word| column_name.contains(word));
    if starts_with_compact_date(cell) {
        return has_time_word || cell[COMPACT_DATE_LENGTH..].starts_with(['T', ' ']);
    }
    let words = Vec::from_iter(list_words(cell));
    match (&words[..], &Vec::from_iter(list_digit_groups(cell))[..]) {
        ([], [_]) => {
            has_time_word
                && cell
                    .parse()
                    .is_ok_and(|seconds| UNIX_SECONDS.contains(&seconds))
        }
        ([month], [_]) => has_time_word && is_month_name(month),
        // The month may be in another language.
        ([month], [day, year]) => {
            is_month_name(month) || has_time_word && day.len() <= 2 && year.len() == 4
        }
        _ => false,
    }
}

fn is_month_name(word: &str) -> bool {
    let word = word.to_lowercase();
    word.len() >= 3 && MONTH_NAMES.iter().any(|month| month.starts_with(&word))
}

fn starts_with_compact_date(cell: &str) -> bool {
    cell.bytes().take_while(u8::is_ascii_digit).count() == COMPACT_DATE_LENGTH
        && (cell.starts_with("19") || cell.starts_with("20"))
}

fn list_words(text: &str) -> impl Iterator<Item = &str> {
    (text.split(|character: char| !character.is_alphabetic())).filter(|word| !word.is_empty())
}

fn list_digit_groups(text: &str) -> impl Iterator<Item = &str> {
    (text.split(|character: char| !character.is_ascii_digit())).filter(|group| !group.is_empty())
}

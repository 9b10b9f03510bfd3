//! Detects a column whose points can be thousands separators.

use super::ColumnOptions;
use super::value::remove_percent_sign;
use crate::{Row, Table};

/// Returns the digits before and after the only `separator` of the number in `cell`.
fn split_number(cell: &str, separator: char) -> Option<(&str, &str)> {
    let number = remove_percent_sign(cell).trim_start_matches(['-', '+', '\u{2212}']);
    let (whole, fraction) = number.split_once(separator).unwrap_or((number, ""));
    let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    (!whole.is_empty() && is_digits(whole) && is_digits(fraction)).then_some((whole, fraction))
}

fn is_grouped((whole, fraction): (&str, &str)) -> bool {
    whole.len() <= 3 && !whole.starts_with('0') && fraction.len() == 3
}

/// Returns the first of `rows` whose value has a point, if every such value has the form `1.012` and
/// something suggests that it means 1012: a decimal comma in another column, an integer of three digits in
/// this one, or a semicolon between the columns of a file without a decimal point. `rows` have no missing value.
pub(super) fn find_ambiguous_point<'a>(
    table: &Table,
    rows: &[&'a Row],
    column_index: usize,
    options: &ColumnOptions,
) -> Option<&'a Row> {
    let separator = table.separator?;
    let list_values = || rows.iter().map(|row| row.get_cell(column_index));
    let list_cells = || rows.iter().flat_map(|row| &row.cells);
    let has_decimal_point = |cell: &str| {
        cell.contains('.') && split_number(cell, '.').is_some_and(|parts| !is_grouped(parts))
    };
    let is_decided = list_values().any(|cell| {
        cell.contains('.')
            && (!split_number(cell, '.').is_some_and(is_grouped)
                || options.literal_values.iter().any(|it| it == cell))
    });
    let first =
        (rows.iter()).find(|row| !is_decided && row.get_cell(column_index).contains('.'))?;
    let is_suspect = list_cells()
        .any(|cell| split_number(cell, ',').is_some_and(|it| !it.1.is_empty() && !is_grouped(it)))
        || list_values()
            .any(|cell| matches!(split_number(cell, '.'), Some((it, "")) if it.len() == 3))
        || (separator == ';' && !list_cells().any(|cell| has_decimal_point(cell)));
    is_suspect.then_some(*first)
}

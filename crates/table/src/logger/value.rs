//! Converts one cell to an exact decimal or a missing value.

use pastnet_protocol::{Decimal, Error};

/// Generic spellings, Campbell's overflow codes and the USGS status codes, in lowercase.
const MISSING_CODES: [&str; 23] = [
    "", "nan", "null", "na", "n/a", "#n/a", "inf", "-inf", "-", "--", "***", "ice", "eqp", "ssn",
    "bkw", "dis", "dry", "fld", "mnt", "pr", "rat", "tst", "zfl",
];

/// The character between the integer and fraction digits. It is never guessed: `1,234` is valid
/// in both conventions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DecimalSeparator {
    #[default]
    Point,
    Comma,
}

/// Why a cell that contains digits is not a value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValueError {
    #[error("is not a number")]
    NotNumber,
    #[error(
        "contains a comma; pass --decimal-comma if it is the decimal separator, or remove the thousands separators"
    )]
    UnexpectedComma,
    #[error("contains a point, but the decimal separator is a comma")]
    UnexpectedPoint,
    #[error("cannot be stored exactly: the limits are 18 significant digits and 38 decimal places")]
    NotRepresentable,
}

/// Returns whether `cell` is a documented way to write a missing value.
pub(super) fn is_known_missing_code(cell: &str) -> bool {
    MISSING_CODES.contains(&cell.to_lowercase().as_str()) || cell.contains(char::is_numeric)
}

/// Returns `None` for a spreadsheet error and any cell without a digit.
pub(crate) fn parse_value(
    cell: &str,
    separator: DecimalSeparator,
) -> Result<Option<Decimal>, ValueError> {
    if !cell.contains(char::is_numeric) || cell == "#DIV/0!" {
        return Ok(None);
    }
    let text = match separator {
        DecimalSeparator::Point if cell.contains(',') => return Err(ValueError::UnexpectedComma),
        DecimalSeparator::Comma if cell.contains('.') => return Err(ValueError::UnexpectedPoint),
        _ => cell.replace(',', ".").replace('\u{2212}', "-"),
    };
    text.parse().map(Some).map_err(|error| match error {
        Error::DecimalOutOfRange => ValueError::NotRepresentable,
        _ => ValueError::NotNumber,
    })
}

/// Returns `cell` without a final percent sign.
pub(super) fn remove_percent_sign(cell: &str) -> &str {
    cell.strip_suffix('%').map_or(cell, str::trim_end)
}

/// Returns the number in `cell`, approximately, with either decimal separator.
pub(super) fn parse_number(cell: &str) -> Option<f64> {
    let number: f64 = remove_percent_sign(cell)
        .replace(',', ".")
        .replace('\u{2212}', "-")
        .parse()
        .ok()?;
    number.is_finite().then_some(number)
}

//! What replaces the module `unicode` without the feature `spreadsheets`.

use std::borrow::Cow;

pub(crate) fn decode_text(bytes: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(bytes)
}

pub(crate) fn clean_cell(cell: &str) -> String {
    cell.trim().to_owned()
}

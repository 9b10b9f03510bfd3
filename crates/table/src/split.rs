//! Chooses the separator and splits text into rows. Line endings are already `\n`.

use std::collections::BTreeMap;

use crate::{Row, TableError};

/// In ascending precedence. A comma also occurs in names and numbers, so it loses ties.
const SEPARATORS: [u8; 4] = [b'|', b',', b';', b'\t'];
const SAMPLE_LINE_COUNT: usize = 200;

/// Returns the separator that gives the most rows of one width greater than 1.
pub(crate) fn detect_separator(text: &str) -> u8 {
    let sample: String = text
        .split_inclusive('\n')
        .filter(|line| !line.starts_with("# "))
        .take(SAMPLE_LINE_COUNT)
        .collect();
    let count_consistent_rows = |separator: u8| {
        let (sample, _) = remove_spaces_before_quotes(&sample, separator);
        let mut reader = create_reader(&sample, separator);
        let widths = reader.records().flatten().map(|record| record.len());
        find_most_common(widths.filter(|&width| width > 1)).1
    };
    SEPARATORS
        .into_iter()
        .map(|separator| (count_consistent_rows(separator), separator))
        .filter(|&(row_count, _)| row_count > 0)
        .max_by_key(|&(row_count, _)| row_count)
        .map_or(b',', |(_, separator)| separator)
}

/// Returns the most common value, the largest on a tie, and its count; `(0, 0)` for no values.
pub(crate) fn find_most_common(values: impl Iterator<Item = usize>) -> (usize, usize) {
    let mut counts = BTreeMap::new();
    for value in values {
        *counts.entry(value).or_insert(0) += 1;
    }
    counts
        .into_iter()
        .max_by_key(|&(_, count)| count)
        .unwrap_or_default()
}

/// Returns every row that has a non-empty cell.
pub(crate) fn split_rows(text: &str, separator: u8) -> Result<Vec<Row>, TableError> {
    let (text, open_quote_line) = remove_spaces_before_quotes(text, separator);
    if let Some(line) = open_quote_line {
        return Err(TableError::UnterminatedQuote { line });
    }
    // A flexible reader over valid UTF-8 in memory has no error case.
    let mut reader = create_reader(&text, separator);
    let rows = reader.records().flatten().map(|record| {
        // The csv crate reports the position before any blank lines that it skipped.
        let (line, offset) = record
            .position()
            .map_or((1, 0), |start| (start.line(), start.byte()));
        let following_bytes = text.as_bytes()[offset as usize..].iter();
        let blank_line_count = following_bytes.take_while(|&&byte| byte == b'\n').count();
        Row {
            line: line as usize + blank_line_count,
            cells: record.iter().map(|cell| cell.trim().to_owned()).collect(),
        }
    });
    Ok(rows.filter(|row| row.count_fields() > 0).collect())
}

fn create_reader(text: &str, separator: u8) -> csv::Reader<&[u8]> {
    csv::ReaderBuilder::new()
        .delimiter(separator)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes())
}

/// Removes the spaces at the start of each field, because the csv crate recognizes an opening quote
/// only as the first byte. Also returns the line of a quote that is never closed, which the csv
/// crate would silently extend to the end of the file.
fn remove_spaces_before_quotes(text: &str, separator: u8) -> (String, Option<usize>) {
    #[derive(Clone, Copy, PartialEq)]
    enum State {
        FieldStart,
        Unquoted,
        Quoted,
        QuoteClosed,
    }
    let mut output = String::with_capacity(text.len());
    let (mut state, mut line, mut quote_line) = (State::FieldStart, 1, 1);
    for character in text.chars() {
        state = match (state, character) {
            (State::FieldStart, ' ') => continue,
            (State::FieldStart, '"') => {
                quote_line = line;
                State::Quoted
            }
            (State::Quoted, '"') => State::QuoteClosed,
            (State::Quoted, _) | (State::QuoteClosed, '"') => State::Quoted,
            _ if character == '\n' || character == char::from(separator) => State::FieldStart,
            _ => State::Unquoted,
        };
        line += usize::from(character == '\n');
        output.push(character);
    }
    (output, (state == State::Quoted).then_some(quote_line))
}

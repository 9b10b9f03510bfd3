//! Selects the columns that hold a row's time, by their names alone.

use crate::{Row, Table, abbreviate};

use super::time::{is_date, is_time};
use super::value::parse_number;
use super::{ColumnOptions, LoggerFileError};

/// What a column contributes to a row's time, most significant first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Timestamp,
    Year,
    Month,
    Day,
    Date,
    Time,
    Hour,
    Minute,
    Second,
    Counter,
}

/// The names of each role, without spaces and [`QUALIFYING_WORDS`].
#[rustfmt::skip]
const ROLE_NAMES: [(Role, &[&str]); 10] = [
    (Role::Timestamp, &[
        "timestamp", "timestamps", "datetime", "epoch", "lastchanged", "createdat", "zeitstempel", "datumzeit",
        "dateheure", "fechahora",
    ]),
    (Role::Year, &["year", "yyyy", "yr"]),
    (Role::Month, &["month", "mo"]),
    (Role::Day, &["day", "dd", "doy", "dayyear", "yday", "jd", "julianday"]),
    (Role::Date, &["date", "datum", "fecha"]),
    (Role::Time, &["time", "timeday", "hrmn", "hhmm", "zeit", "uhrzeit", "heure", "hora"]),
    (Role::Hour, &["hour", "hourending", "hr", "hh"]),
    (Role::Minute, &["minute", "min"]),
    (Role::Second, &["second", "sec"]),
    (Role::Counter, &["record", "index", "row", "scan"]),
];
/// Words that only state a time's zone, unit or notation, as in `Date and Time GMT` or `unix_time_ms`.
const QUALIFYING_WORDS: [&str; 11] = [
    "and", "of", "utc", "gmt", "local", "lst", "unix", "iso", "s", "ms", "number",
];
/// A name such as `obsDate` or USGS's `sample_dt` has one of these among its words.
const ROLE_WORDS: [(Role, &[&str]); 3] = [
    (Role::Timestamp, &["timestamp", "datetime"]),
    (Role::Date, &["date", "dt"]),
    (Role::Time, &["time", "tm"]),
];
const ZONE_COLUMN_NAMES: [&str; 4] = ["tz_cd", "tz", "zone", "time zone"];
const MIN_YEAR: f64 = 1900.0;

/// The columns that order a table's rows.
#[derive(Debug, Default)]
pub struct TimeColumns {
    /// Most significant first. It is empty if the table has no time.
    pub indices: Vec<usize>,
    /// The column of abbreviations such as `EDT`.
    pub zone_index: Option<usize>,
    /// Whether falling numbers mean newest-first rows. Hours restart, and `Time remaining` falls.
    pub can_numbers_fall: bool,
    /// The role of the first column, unless `--time-column` selected it.
    first_role: Option<Role>,
}

impl TimeColumns {
    /// Takes the columns of `--time-column`, or else those of `candidates` with a recognized name.
    pub fn find(
        table: &Table,
        candidates: &[usize],
        options: &ColumnOptions,
    ) -> Result<Self, LoggerFileError> {
        let zone_index = (ZONE_COLUMN_NAMES.iter())
            .find_map(|name| table.find_column(name).ok())
            .filter(|index| candidates.contains(index));
        if !options.time_columns.is_empty() {
            let indices = (options.time_columns.iter()).map(|name| table.find_column(name));
            return Ok(Self {
                indices: indices.collect::<Result<_, _>>()?,
                zone_index,
                can_numbers_fall: true,
                first_role: None,
            });
        }
        let list_columns = |find_role: fn(&str) -> Option<Role>| {
            let columns = (candidates
                .iter()
                .filter(|&&index| Some(index) != zone_index))
            .filter_map(|&index| Some((find_role(table.header.get_cell(index))?, index)));
            remove_redundant_columns(columns.collect())
        };
        let (by_name, by_word) = (list_columns(find_role), list_columns(find_role_word));
        let is_counter = |columns: &[(Role, usize)]| matches!(columns, [(Role::Counter, _), ..]);
        let is_by_word = (by_name.is_empty() || is_counter(&by_name)) && !by_word.is_empty();
        let columns = if is_by_word { by_word } else { by_name };
        if let Some(pair) = columns.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(LoggerFileError::AmbiguousTimeColumn {
                names: [pair[0].1, pair[1].1].map(|index| abbreviate(table.header.get_cell(index))),
            });
        }
        Ok(Self {
            can_numbers_fall: match columns.first() {
                Some((Role::Month | Role::Day | Role::Hour, _)) => false,
                Some((Role::Time, _)) => !is_by_word,
                _ => true,
            },
            indices: Vec::from_iter(columns.iter().map(|(_, index)| *index)),
            zone_index,
            first_role: columns.first().map(|(role, _)| *role),
        })
    }

    /// Fails if a row counter, a time of day or the time of a row's entry was recognized, and a column of
    /// `other_indices` can have dates. An export numbers its rows upwards even if the newest is first.
    pub fn check_other_dates(
        &self,
        table: &Table,
        rows: &[&Row],
        other_indices: &[usize],
    ) -> Result<(), LoggerFileError> {
        let (Some(role), Some(&index)) = (self.first_role, self.indices.first()) else {
            return Ok(());
        };
        let lacks_date = role >= Role::Time && !is_date(rows[0].get_cell(index));
        let is_entry_time = list_name_words(table.header.get_cell(index)).concat() == "createdat";
        let list_numbers = |index: usize| -> Option<Vec<f64>> {
            (rows.iter().map(|row| parse_number(row.get_cell(index)))).collect()
        };
        let is_falling = list_numbers(index).is_some_and(|it| it[0] > it[it.len() - 1]);
        let has_dates = |other_index: &&usize| {
            let cells = Vec::from_iter(rows.iter().map(|row| row.get_cell(**other_index)));
            let differs = |cell: &&str| *cell != cells[0];
            match list_numbers(**other_index) {
                // Years, serial numbers and Unix times matter only if they contradict the order.
                Some(numbers) if numbers.iter().all(|number| *number >= MIN_YEAR) => {
                    cells.iter().any(differs)
                        && numbers.is_sorted_by(|a, b| if is_falling { a <= b } else { a >= b })
                }
                _ => is_period(cells[0]) && cells.iter().any(|it| differs(it) && is_period(it)),
            }
        };
        match other_indices.iter().find(has_dates) {
            Some(&other_index) if lacks_date || is_entry_time => {
                Err(LoggerFileError::AmbiguousTimeColumn {
                    names: [other_index, index].map(|own| abbreviate(table.header.get_cell(own))),
                })
            }
            _ => Ok(()),
        }
    }
}

/// Returns whether `cell` is text with a date or a part of one, such as `Apr 2026` or `2026 Q2`.
fn is_period(cell: &str) -> bool {
    let is_year = |word: &str| word.len() == 4 && matches!(word.get(..2), Some("19" | "20"));
    parse_number(cell).is_none()
        && (is_time(cell) || cell.split(|it: char| !it.is_ascii_digit()).any(is_year))
}

/// Returns whether the column `name` is a recognized part of a time.
pub fn is_time_name(name: &str) -> bool {
    find_role(name).is_some()
}

/// Returns whether the numbers of the column `name` count rows or years.
pub fn is_count_name(name: &str) -> bool {
    matches!(find_role(name), Some(Role::Counter | Role::Year))
}

/// Returns whether the column `name` can hold a time of day without a date.
pub fn may_be_clock_name(name: &str) -> bool {
    !matches!(find_role(name), Some(Role::Date | Role::Month))
}

/// Returns whether the column `name` holds a month or a day.
pub fn is_date_part_name(name: &str) -> bool {
    matches!(find_role(name), Some(Role::Month | Role::Day))
}

/// Sorts `columns`, and removes those that another includes, such as `Year` beside `Date`.
fn remove_redundant_columns(mut columns: Vec<(Role, usize)>) -> Vec<(Role, usize)> {
    columns.sort();
    let roles = Vec::from_iter(columns.iter().map(|(role, _)| *role));
    let has_role = |role| roles.contains(&role);
    columns.retain(|(role, _)| match role {
        Role::Timestamp => true,
        _ if has_role(Role::Timestamp) => false,
        Role::Year | Role::Month | Role::Day => !has_role(Role::Date),
        Role::Date | Role::Time => true,
        Role::Hour => !has_role(Role::Time),
        // Without an hour, `Min` is a minimum.
        Role::Minute | Role::Second => has_role(Role::Hour) && !has_role(Role::Time),
        Role::Counter => roles.iter().all(|role| *role >= Role::Minute),
    });
    columns
}

/// Returns the lowercase words of a column name, up to a remark such as `(UTC)` or `, GMT-08:00`.
pub fn list_name_words(name: &str) -> Vec<String> {
    let name = name.split(['(', '[', ',']).next().unwrap_or_default();
    let (mut spaced, mut is_after_lowercase) = (String::new(), false);
    for character in name.chars() {
        if character.is_uppercase() && is_after_lowercase {
            spaced.push(' ');
        }
        is_after_lowercase = character.is_lowercase();
        spaced.push(character);
    }
    let words = spaced.split(|character: char| !character.is_alphabetic());
    Vec::from_iter(words.filter(|word| !word.is_empty()).map(str::to_lowercase))
}

fn find_role(name: &str) -> Option<Role> {
    let mut words = list_name_words(name);
    words.retain(|word| !QUALIFYING_WORDS.contains(&word.as_str()));
    let word = words.concat();
    // `HR (%)` is a humidity.
    let is_abbreviation_with_remark = word.len() <= 3 && word != "day" && name.len() > word.len();
    let entry = (ROLE_NAMES.iter()).find(|(_, names)| names.contains(&word.as_str()));
    match entry {
        Some((role, _)) if !is_abbreviation_with_remark => Some(*role),
        _ => (name == "#").then_some(Role::Counter),
    }
}

fn find_role_word(name: &str) -> Option<Role> {
    let words = list_name_words(name);
    let has_word = |word: &&str| words.iter().any(|other| other == word);
    let entry = (ROLE_WORDS.iter()).find(|(_, words)| words.iter().any(has_word));
    entry.filter(|_| !has_word(&"zone")).map(|(role, _)| *role)
}

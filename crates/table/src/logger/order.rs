//! Requires the times of the selected rows to rise or to fall throughout.

use std::cmp::Ordering;

use crate::{Row, Table, abbreviate};

use super::LoggerFileError;
use super::time::{Field, NOTATION_GROUPS, Notation, get_daylight_saving_seconds};
use super::time_columns::{TimeColumns, is_date_part_name};

/// Bounds the combinations of the notations of all time columns.
const MAX_READING_COUNT: usize = 16;

/// One way to read the times of all rows.
#[derive(Clone)]
struct TimeReading {
    /// How each row's time compares with that of the next row.
    steps: Vec<Ordering>,
    /// `false` for times that restart, such as months without a year.
    can_fall: bool,
}

/// Fails unless every one of `rows` has a time.
pub fn check_times(
    table: &Table,
    rows: &[&Row],
    columns: &TimeColumns,
) -> Result<(), LoggerFileError> {
    list_readings(table, rows, columns).map(drop)
}

/// Returns whether `rows` are newest first. `other_indices` are the columns that could tell series apart.
pub fn is_newest_first(
    table: &Table,
    rows: &[&Row],
    columns: &TimeColumns,
    other_indices: &[usize],
) -> Result<bool, LoggerFileError> {
    let readings = list_readings(table, rows, columns)?;
    let count_steps = |direction: Ordering| {
        let readings = (readings.iter()).filter(|reading| direction.is_lt() || reading.can_fall);
        let counts = readings.map(|reading| {
            reading
                .steps
                .iter()
                .take_while(|step| **step == direction)
                .count()
        });
        counts.max().unwrap_or(0)
    };
    let (rising_count, falling_count) =
        (count_steps(Ordering::Less), count_steps(Ordering::Greater));
    let step_count = rising_count.max(falling_count);
    let format_time = |row: &Row| abbreviate(&row.join_cells(&columns.indices));
    let Some(&[previous, row]) = rows.get(step_count..step_count + 2) else {
        return match step_count > 0 && rising_count == falling_count {
            true => Err(LoggerFileError::AmbiguousDateOrder {
                times: [rows[0], rows[1]].map(format_time),
            }),
            false => Ok(falling_count > rising_count),
        };
    };
    let differs = |index: &&usize| previous.get_cell(**index) != row.get_cell(**index);
    let name = other_indices
        .iter()
        .find(differs)
        .map_or("COLUMN", |&index| table.header.get_cell(index));
    Err(LoggerFileError::UnorderedTimes {
        lines: [previous.line, row.line],
        times: [previous, row].map(format_time),
        example_name: abbreviate(name),
    })
}

fn list_readings(
    table: &Table,
    rows: &[&Row],
    columns: &TimeColumns,
) -> Result<Vec<TimeReading>, LoggerFileError> {
    let mut readings = vec![TimeReading {
        steps: vec![Ordering::Equal; rows.len() - 1],
        can_fall: true,
    }];
    for (position, &index) in columns.indices.iter().enumerate() {
        let zone_index = columns
            .zone_index
            .filter(|_| position + 1 == columns.indices.len());
        // A row without a month or a day is an annual or monthly summary.
        let is_optional = position > 0 && !is_date_part_name(table.header.get_cell(index));
        let parse_time = |notation: Notation, row: &Row| {
            let time = match row.get_cell(index) {
                // A midnight without a time of day.
                "" if is_optional => 0.0,
                cell => notation.parse_time(cell)?,
            };
            let zone_index = zone_index.filter(|_| notation != Notation::Number);
            Some(
                time - zone_index.map_or(0.0, |index| {
                    get_daylight_saving_seconds(row.get_cell(index))
                }),
            )
        };
        let mut combined = Vec::new();
        for (notation, times) in
            parse_column(rows, parse_time).map_err(|row| LoggerFileError::InvalidTime {
                line: row.line,
                name: abbreviate(table.header.get_cell(index)),
                cell: abbreviate(row.get_cell(index)),
            })?
        {
            let can_fall = match notation {
                _ if position > 0 => true,
                Notation::Calendar(fields) => fields.contains(&Field::Year),
                Notation::Number => columns.can_numbers_fall,
            };
            combined.extend(readings.iter().map(|reading| {
                let steps = reading.steps.iter().zip(times.windows(2));
                TimeReading {
                    steps: Vec::from_iter(
                        steps.map(|(step, pair)| step.then(pair[0].total_cmp(&pair[1]))),
                    ),
                    can_fall: reading.can_fall && can_fall,
                }
            }));
        }
        combined.truncate(MAX_READING_COUNT);
        readings = combined;
    }
    Ok(readings)
}

/// Returns the times in each notation that fits all `rows`, or else the first row that the best one does not fit.
fn parse_column<'a>(
    rows: &[&'a Row],
    parse_time: impl Fn(Notation, &Row) -> Option<f64>,
) -> Result<Vec<(Notation, Vec<f64>)>, &'a Row> {
    let mut max_parsed_count = 0;
    for group in NOTATION_GROUPS {
        let mut results = Vec::new();
        for &notation in group {
            let times = Vec::from_iter(rows.iter().map_while(|row| parse_time(notation, row)));
            max_parsed_count = max_parsed_count.max(times.len());
            if times.len() == rows.len() {
                results.push((notation, times));
            }
        }
        if !results.is_empty() {
            return Ok(results);
        }
    }
    Err(rows[max_parsed_count])
}

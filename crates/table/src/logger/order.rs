//! Requires the times of the selected rows to rise or to fall throughout.

use std::cmp::Ordering;

use crate::{Row, Table, abbreviate};

use super::LoggerFileError;
use super::time::{Field, NOTATION_GROUPS, Notation, find_zone, list_calendar_meanings};
use super::time_columns::{TimeColumns, is_count_name, is_date_part_name, may_be_clock_name};
use super::zone::list_zone_offsets;

/// Bounds the combinations of the notations of all time columns.
const MAX_READING_COUNT: usize = 16;
/// Exceeds every day of a year and every time of day such as `2345`.
const MIN_FALLING_NUMBER: f64 = 2401.0;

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
    list_readings(table, rows, columns, &vec![0.0; rows.len()]).map(drop)
}

/// Returns whether `rows` are newest first. `other_indices` are the columns that could tell series apart.
pub fn is_newest_first(
    table: &Table,
    rows: &[&Row],
    columns: &TimeColumns,
    other_indices: &[usize],
) -> Result<bool, LoggerFileError> {
    let offsets = list_row_offsets(rows, columns);
    let no_offsets = vec![0.0; rows.len()];
    let readings = list_readings(
        table,
        rows,
        columns,
        offsets.as_ref().unwrap_or(&no_offsets),
    )?;
    offsets?;
    let may_fall = check_numeric_dates(table, rows, columns.indices[0])?;
    let count_steps = |direction: Ordering| {
        let readings =
            (readings.iter()).filter(|reading| direction.is_lt() || may_fall && reading.can_fall);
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

/// Returns the seconds by which the zone of each of `rows` is ahead of one common zone.
fn list_row_offsets(rows: &[&Row], columns: &TimeColumns) -> Result<Vec<f64>, LoggerFileError> {
    let zones = Vec::from_iter(rows.iter().map(|row| {
        let zone = (columns.indices.iter()).find_map(|index| find_zone(row.get_cell(*index)));
        zone.or_else(|| Some(row.get_cell(columns.zone_index?).to_owned()))
    }));
    // A row without a zone, such as a bare date, has that of the nearest earlier row with one.
    let mut zone = zones.iter().flatten().find(|it| !it.is_empty());
    let zones = Vec::from_iter(zones.iter().map(|own| {
        zone = own.as_ref().filter(|it| !it.is_empty()).or(zone);
        zone.map_or("", String::as_str)
    }));
    let offsets = list_zone_offsets(&zones).and_then(|offsets| {
        // An offset is applied to the last column alone, so it cannot change a date in another.
        let is_far =
            |offset: &f64| columns.indices.len() > 1 && (offset - offsets[0]).abs() > 3600.0;
        offsets
            .iter()
            .position(is_far)
            .map_or(Ok(offsets.clone()), |index| Err([0, index]))
    });
    offsets.map_err(|indices| LoggerFileError::IncomparableZones {
        lines: indices.map(|index| rows[index].line),
        zones: indices.map(|index| abbreviate(zones[index])),
    })
}

/// Fails if the column `index` has numbers, such as `31102026` or `12.2026`, that have another order as dates.
/// Returns `false` if they can be times that restart, such as the day `31` or the time of day `2345`.
fn check_numeric_dates(
    table: &Table,
    rows: &[&Row],
    index: usize,
) -> Result<bool, LoggerFileError> {
    let name = table.header.get_cell(index);
    let cells = Vec::from_iter(rows.iter().map(|row| row.get_cell(index)));
    let numbers: Option<Vec<f64>> =
        (cells.iter().map(|cell| Notation::Number.parse_time(cell))).collect();
    let Some(numbers) = numbers.filter(|_| !is_count_name(name)) else {
        return Ok(true);
    };
    let mut may_fall = numbers.iter().all(|number| *number >= MIN_FALLING_NUMBER);
    let compare = |times: &[f64], index: usize| times[index].total_cmp(&times[index + 1]);
    for (times, has_year) in list_calendar_meanings(&cells, may_be_clock_name(name)) {
        may_fall &= has_year;
        let differs = |index: &usize| compare(&times, *index) != compare(&numbers, *index);
        if let Some(index) = (0..cells.len() - 1).find(differs) {
            return Err(LoggerFileError::AmbiguousDateOrder {
                times: [cells[index], cells[index + 1]].map(abbreviate),
            });
        }
    }
    Ok(may_fall)
}

/// `offsets` are those of [`list_row_offsets`].
fn list_readings(
    table: &Table,
    rows: &[&Row],
    columns: &TimeColumns,
    offsets: &[f64],
) -> Result<Vec<TimeReading>, LoggerFileError> {
    let mut readings = vec![TimeReading {
        steps: vec![Ordering::Equal; rows.len() - 1],
        can_fall: true,
    }];
    for (position, &index) in columns.indices.iter().enumerate() {
        // A row without a month or a day is an annual or monthly summary.
        let is_optional = position > 0 && !is_date_part_name(table.header.get_cell(index));
        let parse_time = |notation: Notation, row: &Row| match row.get_cell(index) {
            // A midnight without a time of day.
            "" if is_optional => Some(0.0),
            cell => notation.parse_time(cell),
        };
        let mut combined = Vec::new();
        for (notation, mut times) in
            parse_column(rows, parse_time).map_err(|row| LoggerFileError::InvalidTime {
                line: row.line,
                name: abbreviate(table.header.get_cell(index)),
                cell: abbreviate(row.get_cell(index)),
            })?
        {
            if position + 1 == columns.indices.len() && notation != Notation::Number {
                (times.iter_mut().zip(offsets)).for_each(|(time, offset)| *time -= offset);
            }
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

//! Selects one series from a file in long format, whose value column interleaves several.

use std::collections::HashSet;

use crate::{Row, Table, abbreviate, normalize_name};

use super::LoggerFileError;
use super::rows::count_date_parts;
use super::time_columns::list_time_columns;

/// The normalized names of columns that say what a row measures, or where.
const SERIES_COLUMN_NAMES: [&str; 16] = [
    "characteristicname",
    "monitoringlocationid",
    "monitoringlocationidentifier",
    "parameter",
    "parametercode",
    "parmcd",
    "site",
    "siteid",
    "siteno",
    "station",
    "stationid",
    "timeseriesid",
    "unit",
    "unitofmeasure",
    "units",
    "variable",
];

/// The normalized names of columns that hold the time of day beside a short date.
const HOUR_COLUMN_NAMES: [&str; 7] = ["hh", "hour", "hourending", "hourlst", "hr", "hrmn", "time"];

/// Returns the `rows` that match all `filters`, unless they still hold several series.
pub fn select_series<'a>(
    table: &Table,
    mut rows: Vec<&'a Row>,
    value_index: usize,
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
    let (mut time_indices, part_indices) = list_time_columns(table, rows[0], value_index);
    let count_distinct = |indices: &[usize]| {
        let get_cells =
            |row: &&'a Row| Vec::from_iter(indices.iter().map(|&index| row.get_cell(index)));
        rows.iter().map(get_cells).collect::<HashSet<_>>().len()
    };
    // Only its name tells a column of hours from a numeric code of the series.
    let hour_index = part_indices.iter().copied().find(|&index| {
        HOUR_COLUMN_NAMES.contains(&normalize_name(table.header.get_cell(index)).as_str())
    });
    time_indices.extend(hour_index);
    let other_indices = (0..table.header.cells.len())
        .filter(|index| *index != value_index && !time_indices.contains(index));
    // A change of daylight saving time or an overlapping download repeats only few of the times.
    let time_count = count_distinct(&time_indices);
    let repeats_times = time_count * 3 <= rows.len() * 2;
    let has_equal_time = |first: &&Row, second: &&Row| {
        (time_indices.iter()).all(|&index| first.get_cell(index) == second.get_cell(index))
    };
    let time_groups = Vec::from_iter(rows.chunk_by(has_equal_time));
    for index in other_indices {
        let name = table.header.get_cell(index);
        let splits_times = || {
            let pair_count = count_distinct(&[&time_indices[..], &[index]].concat());
            let run_count = (rows
                .chunk_by(|first, second| first.get_cell(index) == second.get_cell(index)))
            .count();
            // A noisy column, such as a voltage, also splits coarse times, but changes within them.
            let is_sorted_by_series =
                run_count * 2 <= time_count && pair_count * 2 >= time_count * 3;
            repeats_times
                && count_distinct(&[index]) * 2 <= rows.len()
                && (is_sorted_by_series || pair_count * 10 >= rows.len() * 9)
        };
        let is_series_column = SERIES_COLUMN_NAMES.contains(&normalize_name(name).as_str())
            || !time_indices.is_empty()
                && part_indices.binary_search(&index).is_err()
                && (splits_times()
                    || has_cycle(&time_groups, index)
                    || has_contained_run(&rows, &time_indices, index));
        if !is_series_column {
            continue;
        }
        let mut cells =
            (rows.iter().map(|row| row.get_cell(index))).filter(|cell| !cell.is_empty());
        if let Some(first) = cells.next()
            && let Some(second) = cells.find(|cell| *cell != first)
        {
            return Err(LoggerFileError::SeveralSeries {
                name: abbreviate(name),
                values: [first, second].map(abbreviate),
            });
        }
    }
    Ok(rows)
}

/// Returns whether the column at `index` runs through the same several values at most of the consecutive
/// times that have several rows. That also shows a second series which covers only a part of the file.
fn has_cycle(time_groups: &[&[&Row]], index: usize) -> bool {
    let pairs = (time_groups.windows(2)).filter(|pair| pair.iter().all(|rows| rows.len() > 1));
    let is_cycle = |pair: &&[&[&Row]]| {
        let [earlier, later] =
            [pair[0], pair[1]].map(|rows| rows.iter().map(|row| row.get_cell(index)));
        let first_cell = pair[0][0].get_cell(index);
        earlier.clone().any(|cell| cell != first_cell) && earlier.eq(later)
    };
    pairs.clone().filter(is_cycle).count() * 2 > pairs.count()
}

/// Returns whether the column at `index` has each of its values in one run of several rows, and some run has
/// only times that the longest has too. The hour that daylight saving time repeats is followed by new times.
fn has_contained_run(rows: &[&Row], time_indices: &[usize], index: usize) -> bool {
    let runs = rows.chunk_by(|first, second| first.get_cell(index) == second.get_cell(index));
    let mut values = HashSet::new();
    let is_whole_series =
        |run: &[&'_ Row]| run.len() > 1 && values.insert(run[0].get_cell(index).to_owned());
    if !runs.clone().all(is_whole_series) || values.len() < 2 {
        return false;
    }
    let list_times = |run: &[&Row]| {
        HashSet::<String>::from_iter(run.iter().map(|row| join_cells(row, time_indices)))
    };
    let mut run_times = Vec::from_iter(runs.map(list_times));
    run_times.sort_by_key(HashSet::len);
    let longest = run_times.pop().unwrap_or_default();
    // Times of day repeat in any series.
    (time_indices.iter()).any(|&index| count_date_parts(rows[0].get_cell(index)) > 0)
        && (run_times.iter()).any(|times| times.len() > 1 && times.is_subset(&longest))
}

pub fn join_cells(row: &Row, indices: &[usize]) -> String {
    Vec::from_iter(indices.iter().map(|&index| row.get_cell(index))).join(" ")
}

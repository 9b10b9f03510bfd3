//! `pastnet replay`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{IsTerminal, stdin};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use pastnet_client::Query;
use pastnet_evidence::{Variable, Verdict};
use pastnet_fleet::{Fleet, Pace, RunOptions};
use pastnet_protocol::{Decimal, Payload, SensorId};
use pastnet_table::logger::{ColumnOptions, LoggerColumn};
use pastnet_table::{abbreviate, remove_trailing_zeros};

use crate::arguments::{DecimalArgument, DeploymentArgument, parse_duration};
use crate::confirmation::require_confirmation;
use crate::connection::Connection;
use crate::replay_workload::{Replay, ReplaySource};
use crate::sensor_guards::require_unused_sensors;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// This many of a file's first values identify it among a sensor's readings.
const IDENTIFYING_VALUE_COUNT: usize = 1024;
/// A steady signal continues across files, so an overlap counts only with this many distinct values.
const MIN_OVERLAP_VALUE_COUNT: usize = 2;
/// The number of different values that identify a file from which missing values were removed.
const MIN_FILTERED_VALUE_COUNT: usize = 4;
const EXAMPLES: &str = "\
Examples:
  pastnet replay samples/usgs_03287500_iv.rdb --sensor sensor-0 --column 02_00060
  pastnet replay logger.dat --sensor sensor-1 --column 'TerosB(1,1)'

Readings carry the present time: the file's own timestamps can never be verified. They must rise
or fall throughout the selected rows, which are replayed oldest first.

Blank cells, NAN, NULL, -9999, -999999, 998877 and codes such as Ice become missing values. So do -99,
7999 and other common codes, if they are far from all other values; otherwise an option must decide.";

/// Feed one column of a logger file (CSV, USGS RDB, Campbell TOA5, HOBO) through a simulated sensor
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// The logger file: text or .xlsx, up to 64 MiB
    file: PathBuf,
    /// The sensor that takes the readings; no other process may be running it
    #[arg(long, value_name = "ID", required_unless_present = "dry_run")]
    sensor: Option<String>,
    /// The column's name
    #[arg(long, value_name = "NAME")]
    column: String,
    /// Which of several columns of that name to read; the file's first column is 1
    #[arg(long, value_name = "N")]
    column_number: Option<usize>,
    /// A further code for a missing value, such as -888; repeatable
    #[arg(
        long = "missing-value",
        value_name = "CODE",
        allow_hyphen_values = true
    )]
    missing_values: Vec<String>,
    /// A number that is a measurement here although it is a common missing-value code, or whose point could separate thousands; repeatable
    #[arg(
        long = "literal-value",
        value_name = "NUMBER",
        allow_hyphen_values = true
    )]
    literal_values: Vec<String>,
    /// Read only the rows with this value, such as parameter_code=00060; repeatable
    #[arg(long = "where", value_name = "COLUMN=VALUE", value_parser = parse_row_filter)]
    row_filters: Vec<(String, String)>,
    /// The column that orders the rows, if its name is not recognized; repeat it for a date and a time of day
    #[arg(long = "time-column", value_name = "NAME")]
    time_columns: Vec<String>,
    /// A column that holds neither the time nor the name of a series; repeatable
    #[arg(long = "ignore-column", value_name = "NAME")]
    ignored_columns: Vec<String>,
    /// The rows are one series, oldest first, although their times repeat or are absent
    #[arg(long)]
    file_order: bool,
    /// The sensor's variable that receives the values, if it has several; the others are missing
    #[arg(long, value_name = "NAME")]
    variable: Option<String>,
    #[command(flatten)]
    decimal: DecimalArgument,
    /// Print the values, one per line, and send nothing
    #[arg(long)]
    dry_run: bool,
    /// Do not ask before adding to a sensor that has readings. Without a terminal, `replay` asks only
    /// if the sensor may already have the file's values
    #[arg(long)]
    yes: bool,
    /// How long to wait for an ack, and afterwards for the verdicts
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_duration)]
    timeout: Duration,
}

fn parse_row_filter(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("expected COLUMN=VALUE")?;
    Ok((name.trim().to_owned(), value.trim().to_owned()))
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let options = ColumnOptions {
        column_number: arguments.column_number,
        decimal_separator: arguments.decimal.get_separator(),
        missing_values: arguments.missing_values.clone(),
        literal_values: arguments.literal_values.clone(),
        row_filters: arguments.row_filters.clone(),
        time_columns: arguments.time_columns.clone(),
        ignored_columns: arguments.ignored_columns.clone(),
        keeps_file_order: arguments.file_order,
    };
    let column =
        LoggerColumn::read(&arguments.file, &arguments.column, &options).with_context(|| {
            format!(
                "cannot read column {:?} of {}",
                arguments.column,
                arguments.file.display()
            )
        })?;
    eprintln!(
        "Column {:?} has {} rows; missing values: {}",
        abbreviate(&column.name),
        column.values.len(),
        describe_counts(&column.missing_counts)
    );
    if column.is_reversed {
        eprintln!("The newest row is first, so the rows are read from the last to the first.");
    }
    if !column.outlier_counts.is_empty() {
        tracing::warn!(
            "values over 1,000 times the column's median are kept as measurements: {}; see --missing-value",
            describe_counts(&column.outlier_counts)
        );
    }
    match arguments.sensor.as_deref().filter(|_| !arguments.dry_run) {
        Some(sensor_name) => replay_column(&arguments, sensor_name, &column)?,
        None => {
            let format_line = |value: &Option<Decimal>| {
                value.map_or_else(|| "\n".to_owned(), |value| format!("{value}\n"))
            };
            std::io::Write::write_all(
                &mut std::io::stdout(),
                column
                    .values
                    .iter()
                    .map(format_line)
                    .collect::<String>()
                    .as_bytes(),
            )?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn describe_counts(counts: &BTreeMap<String, usize>) -> String {
    let descriptions: Vec<String> = counts
        .iter()
        .map(|(cell, count)| format!("{count} {cell:?}"))
        .collect();
    if descriptions.is_empty() {
        return "none".to_owned();
    }
    abbreviate(&descriptions.join(", "))
}

fn replay_column(arguments: &Arguments, sensor_name: &str, column: &LoggerColumn) -> Result<()> {
    let connection = Connection::open(&arguments.deployment.directory)?;
    let sensor = connection.find_sensor(sensor_name)?;
    let registry = connection.client.get_registry();
    let variables = &registry
        .get_sensor(sensor)
        .context("the sensor has no definition")?
        .variables;
    let channel_index = find_channel(variables, arguments.variable.as_deref())?;
    ensure!(
        registry.get_successor(sensor).is_none(),
        "sensor {sensor_name:?} has been replaced"
    );
    // Readings cannot be taken back, so fail before the first one if the cell is unreachable.
    for page in connection.read_pages(Query::new(vec![sensor], 0, 0)) {
        page.context("nothing was replayed; are the stations running (`pastnet up`)?")?;
    }
    let mut fleet = Fleet::open(&connection.deployment, &registry, Some(&[sensor]))?;
    require_unused_sensors(&fleet, &connection.deployment, arguments.yes)?;
    let (reading_count, is_drained) = (fleet.get_sensor(sensor))
        .map_or((0, true), |state| (state.next_index(), state.is_drained()));
    // Holds the file's own time of the last value that was replayed.
    let last_time_path = (connection.deployment.get_run_directory())
        .join(format!("replay-{}-{channel_index}", sensor.0));
    if reading_count > 0 {
        let last_time = std::fs::read_to_string(&last_time_path).unwrap_or_default();
        tracing::warn!(
            "{sensor_name} has already taken {reading_count} readings; the file's {} values will follow them, \
             dated now, and cannot be removed",
            column.values.len()
        );
        if !arguments.yes {
            if !is_drained {
                require_confirmation(
                    "An earlier run left unacked readings, possibly of this file. Add the values?",
                    false,
                )?;
            } else if repeats_readings(&connection, sensor, channel_index, column, &last_time)? {
                require_confirmation(
                    "The sensor already has the file's first values. Add them again?",
                    false,
                )?;
            } else {
                require_confirmation("Add them?", !stdin().is_terminal())?;
            }
        }
    }
    let started_at = Instant::now();
    let row_count = column.values.len();
    let replay = Replay {
        sources: BTreeMap::from([(
            sensor,
            ReplaySource {
                values: &column.values,
                channel_index,
            },
        )]),
        pace: Pace::Saturate {
            readings_per_turn: u8::MAX.into(),
        },
        ack_timeout: arguments.timeout,
        progress: ProgressBar::new(row_count as u64),
    };
    let (report, mut taken) = replay.run(&mut fleet, RunOptions::default())?;
    let taken = taken.remove(&sensor).unwrap_or_default();
    ensure!(
        taken.len() == row_count,
        "acks stopped for {:?} after {} of {row_count} rows were taken",
        arguments.timeout,
        taken.len()
    );
    report.require_drained()?;
    let result = std::fs::create_dir_all(connection.deployment.get_run_directory())
        .and_then(|()| std::fs::write(&last_time_path, &column.times[row_count - 1]));
    if let Err(error) = result {
        tracing::warn!("cannot write {}: {error}", last_time_path.display());
    }
    let (first, last) = (taken[0], taken[row_count - 1]);
    let elapsed_s = started_at.elapsed().as_secs_f64();
    println!(
        "Saved {row_count} readings in {elapsed_s:.1} s as indices {} to {} of {sensor_name}.",
        first.index, last.index
    );
    let query = Query::new(vec![sensor], first.timestamp_ms, last.timestamp_ms + 1);
    let deadline = Instant::now() + arguments.timeout;
    let counts = loop {
        let counts = count_verdicts(&connection, query.clone(), first.index..=last.index);
        if counts.keys().all(|verdict| !verdict.is_pending()) || Instant::now() >= deadline {
            break counts;
        }
        std::thread::sleep(POLL_INTERVAL);
    };
    let counts: Vec<String> = counts
        .iter()
        .map(|(verdict, count)| format!("{count} {verdict}"))
        .collect();
    println!(
        "After {:.1} s: {}.",
        started_at.elapsed().as_secs_f64(),
        counts.join(", ")
    );
    Ok(())
}

/// Returns whether the readings of `sensor` hold the first values of `column`, or end with some of them,
/// as after a finished or interrupted replay of the same file or of an overlapping download. One
/// repeated value is a sign of that only if its row has `last_time`, at which the previous file ended.
fn repeats_readings(
    connection: &Connection,
    sensor: SensorId,
    channel_index: usize,
    column: &LoggerColumn,
    last_time: &str,
) -> Result<bool> {
    // A replay of another variable gives this one missing values, so the second matcher skips those.
    let mut matchers =
        [false, true].map(|skips_missing| OverlapMatcher::new(column, last_time, skips_missing));
    for page in connection.read_pages(Query::new(vec![sensor], 0, u64::MAX)) {
        let page = page.context("nothing was replayed; the sensor's readings cannot be read")?;
        for reading in page.series.iter().flat_map(|series| &series.readings) {
            let payload = Payload::decode(&reading.payload).ok();
            if let Some(value) = payload.and_then(|payload| payload.values().nth(channel_index))
                && matchers.iter_mut().any(|matcher| matcher.push_value(value))
            {
                return Ok(true);
            }
        }
    }
    Ok(matchers.iter_mut().any(OverlapMatcher::ends_with_overlap))
}

/// Compares the values of a sensor's channel with the first values of a file.
struct OverlapMatcher {
    skips_missing: bool,
    /// Whether a run of `first_values` anywhere in the channel identifies the file.
    is_identifying: bool,
    first_values: Vec<Option<Decimal>>,
    /// The numbers of `first_values` up to each row that has the previous file's last time.
    last_time_lengths: BTreeSet<usize>,
    latest_values: VecDeque<Option<Decimal>>,
}

impl OverlapMatcher {
    fn new(column: &LoggerColumn, last_time: &str, skips_missing: bool) -> Self {
        let (mut first_values, mut last_time_lengths) = (Vec::new(), BTreeSet::new());
        for (value, time) in column.values.iter().zip(&column.times) {
            if first_values.len() == IDENTIFYING_VALUE_COUNT {
                break;
            }
            if value.is_some() || !skips_missing {
                first_values.push(value.map(remove_trailing_zeros));
            }
            if !last_time.is_empty() && time == last_time {
                last_time_lengths.insert(first_values.len());
            }
        }
        let is_filtered = skips_missing
            && (column.values.iter().take(first_values.len() + 1)).any(Option::is_none);
        let distinct_count = (0..first_values.len())
            .filter(|&index| !first_values[..index].contains(&first_values[index]))
            .count();
        Self {
            skips_missing,
            is_identifying: first_values.len() > 1
                && (!is_filtered || distinct_count >= MIN_FILTERED_VALUE_COUNT),
            first_values,
            last_time_lengths,
            latest_values: VecDeque::new(),
        }
    }

    /// Takes the channel's next value. Returns whether it completes a run of all `first_values`.
    fn push_value(&mut self, value: Option<Decimal>) -> bool {
        if value.is_some() || !self.skips_missing {
            self.latest_values
                .push_back(value.map(remove_trailing_zeros));
        }
        if self.latest_values.len() > self.first_values.len() {
            self.latest_values.pop_front();
        }
        self.is_identifying && self.latest_values == self.first_values
    }

    /// Returns whether the channel ends with a start of `first_values` that identifies the file.
    fn ends_with_overlap(&mut self) -> bool {
        let latest_values = self.latest_values.make_contiguous();
        let mut distinct_values = Vec::new();
        self.first_values.iter().zip(1..).any(|(value, length)| {
            if !distinct_values.contains(value) {
                distinct_values.push(*value);
            }
            (self.last_time_lengths.contains(&length)
                || distinct_values.len() >= MIN_OVERLAP_VALUE_COUNT)
                && latest_values.ends_with(&self.first_values[..length])
        })
    }
}

fn find_channel(variables: &[Variable], name: Option<&str>) -> Result<usize> {
    let names: Vec<&str> = variables
        .iter()
        .map(|variable| variable.name.as_str())
        .collect();
    match name {
        None if names.len() == 1 => Ok(0),
        None => bail!("the sensor has the variables {names:?}; choose one with --variable"),
        Some(name) => (names.iter().position(|&other| other == name)).with_context(|| {
            format!("--variable is {name:?}; the sensor has the variables {names:?}")
        }),
    }
}

/// Counts the readings in `indices` by verdict. Those that no station returns count as pending.
fn count_verdicts(
    connection: &Connection,
    query: Query,
    indices: std::ops::RangeInclusive<u32>,
) -> BTreeMap<Verdict, usize> {
    let mut verdicts: BTreeMap<u32, Verdict> =
        indices.map(|index| (index, Verdict::NoQuorum)).collect();
    for series in connection
        .read_pages(query)
        .flatten()
        .flat_map(|page| page.series)
    {
        for reading in series.readings {
            verdicts.entry(reading.index).and_modify(|verdict| {
                if verdict.is_pending() || reading.verdict == Verdict::Verified {
                    *verdict = reading.verdict;
                }
            });
        }
    }
    let mut counts = BTreeMap::new();
    verdicts
        .into_values()
        .for_each(|verdict| *counts.entry(verdict).or_default() += 1);
    counts
}

//! `pastnet query`.

use std::collections::BTreeSet;
use std::fs::{File, Permissions};
use std::io::{self, IsTerminal, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::ArgGroup;
use indicatif::{ProgressBar, ProgressStyle};
use pastnet_client::rows::{Format, RowWriter, SensorSeries, SeriesFilter, format_timestamp};
use pastnet_client::{ClientError, Query};
use pastnet_evidence::{Registry, Verdict};
use pastnet_exhibit::HistoryChunks;
use pastnet_protocol::SensorId;

use crate::archive_location::open_archived_history;
use crate::arguments::{DeploymentArgument, TimeRangeArguments};
use crate::connection::{Connection, add_refresh_error, list_named_sensors};
use crate::declaration::describe_names;

const EXAMPLES: &str = "\
Examples:
  pastnet query --sensor sensor-0
  pastnet query --site mill-creek --from 2027-01-07T00:00:00Z --to now --format jsonl
  pastnet query --site mill-creek --site weir --variable stage --verdict verified
  pastnet query --all --output basin.parquet

Without a quorum, the rows that can be reached are printed as pending and the exit code is 1.";

/// Print readings with their verdicts
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, group(ArgGroup::new("selection").required(true)))]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// This sensor; repeatable
    #[arg(long = "sensor", value_name = "ID", group = "selection")]
    sensors: Vec<String>,
    /// The rows that any device took while it was at this site; repeatable
    #[arg(long = "site", value_name = "ID", group = "selection")]
    sites: Vec<String>,
    /// Every sensor
    #[arg(long, group = "selection")]
    all: bool,
    #[command(flatten)]
    range: TimeRangeArguments,
    /// Only rows of this variable; repeatable
    #[arg(long = "variable", value_name = "NAME")]
    variables: Vec<String>,
    /// Only rows with this verdict; repeatable
    #[arg(long = "verdict", value_name = "VERDICT", value_delimiter = ',', value_parser = Verdict::NAMES)]
    verdicts: Vec<String>,
    /// csv, jsonl or parquet [default: the extension of --output, else csv]
    #[arg(long, value_name = "FORMAT")]
    format: Option<Format>,
    /// Write to this file, which appears only if the result is complete
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Also print the uncertified rows that only declared stations list or a verified reading refutes
    #[arg(long)]
    all_rows: bool,
}

impl Arguments {
    fn create_series_filter(&self) -> SeriesFilter {
        SeriesFilter {
            sites: self.sites.iter().cloned().collect(),
            variables: self.variables.iter().cloned().collect(),
            ..SeriesFilter::default()
        }
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let extension = (arguments.output.as_ref()).and_then(|path| path.extension()?.to_str());
    let format = (arguments.format).or_else(|| extension?.parse().ok());
    if let (None, Some(extension)) = (format, extension) {
        tracing::warn!(
            "--output is written as CSV, because its extension {extension:?} is none of csv, jsonl and \
             parquet; choose one with --format"
        );
    }
    let format = format.unwrap_or_default();
    ensure!(
        format != Format::Parquet || arguments.output.is_some() || !io::stdout().is_terminal(),
        "parquet is a binary format; pass --output"
    );
    let directory = &arguments.deployment.directory;
    let connection = match arguments.all {
        true => Connection::open(directory)?,
        false => {
            Connection::open_complete_selection(directory, &arguments.sensors, &arguments.sites)?
        }
    };
    // Another operator may have added sensors or variables, whose absence would make the result incomplete.
    let refresh_result = match arguments.all {
        true => connection.refresh_registry(),
        false => connection.refresh_selection(&arguments.sensors, &arguments.sites),
    };
    let registry = connection.client.get_registry();
    let range = (arguments.range).get_zoned_range_ms(registry.get_time_zone())?;
    let sensors = add_refresh_error(list_sensors(&registry, &arguments), &refresh_result)?;
    let home_result = connection.refresh_remote_homes(&sensors);
    // The homes can have further records of these sensors.
    let registry = connection.client.get_registry();
    let sensors = add_refresh_error(list_sensors(&registry, &arguments), &refresh_result)?;
    let query = Query::new(sensors, range.start, range.end);
    let write_all = |output: &mut (dyn Write + Send)| match write_rows(
        &connection,
        (&registry, query),
        &arguments,
        RowWriter::new(format, output)?,
    ) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => match result?.or(refresh_result.err()).or(home_result.err()) {
            Some(error) => Err(anyhow::Error::new(error).context("the result is incomplete")),
            None => Ok(()),
        },
    };
    match &arguments.output {
        None => write_all(&mut io::stdout())?,
        Some(path) => write_file(path, write_all)
            .with_context(|| format!("{} was not written", path.display()))?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Replaces the file at `path` once `write` has succeeded. A device or pipe is written directly.
fn write_file(
    path: &Path,
    write: impl FnOnce(&mut (dyn Write + Send)) -> Result<()>,
) -> Result<()> {
    if path.exists() && !path.is_file() {
        return write(&mut File::create(path)?);
    }
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(path.parent().unwrap_or(&path))?;
    write(&mut file)?;
    file.persist(path)?;
    Ok(())
}

fn list_sensors(registry: &Registry, arguments: &Arguments) -> Result<Vec<SensorId>> {
    let mut sensors = list_named_sensors(registry, &arguments.sensors)?;
    if arguments.all {
        sensors.extend(registry.list_sensors().map(|(sensor, _)| sensor));
    }
    for site in &arguments.sites {
        let site_sensors = registry.list_site_sensors(site);
        ensure!(
            !site_sensors.is_empty(),
            "site {site:?} is not in the registry"
        );
        sensors.extend(site_sensors);
    }
    if !arguments.variables.is_empty() {
        let series = SeriesFilter {
            variables: BTreeSet::new(),
            ..arguments.create_series_filter()
        };
        let list_variables = |sensor: &SensorId| {
            let spans = series.select_spans(&SensorSeries::new(registry, *sensor));
            spans.into_iter().map(|span| span.variable.name.clone())
        };
        let known = BTreeSet::from_iter(sensors.iter().flat_map(list_variables));
        if let Some(name) = arguments
            .variables
            .iter()
            .find(|name| !known.contains(*name))
        {
            bail!(
                "no selected sensor has the variable {name:?}; they have {}",
                describe_names("variable", &Vec::from_iter(known))
            );
        }
        sensors.retain(|sensor| {
            list_variables(sensor).any(|name| arguments.variables.contains(&name))
        });
    }
    Ok(sensors)
}

/// Writes all pages, and returns the read's error if it is incomplete. `registry` has selected the sensors of `query`.
fn write_rows(
    connection: &Connection,
    (registry, query): (&Registry, Query),
    arguments: &Arguments,
    writer: RowWriter<impl Write + Send>,
) -> io::Result<Option<ClientError>> {
    let series = arguments.create_series_filter();
    let mut writer = (writer.with_all_rows(arguments.all_rows)).with_series(series.clone());
    if !arguments.verdicts.is_empty() {
        writer = writer.with_verdicts(arguments.verdicts.clone());
    }
    let (mut read_error, mut as_of_ms, mut has_tainted_value) = (None, None, false);
    let (progress, to_ms) = (create_progress_bar(&query), query.to_ms);
    let history = open_archived_history(&connection.deployment, query.from_ms..query.to_ms);
    let history = history.filter(|_| !arguments.all_rows);
    let mut chunks = HistoryChunks::new(connection.client.clone(), history, query);
    while let Some(result) = connection.runtime.block_on(chunks.next()) {
        match result {
            Ok(chunk) => {
                as_of_ms = Some(chunk.as_of_ms.min(as_of_ms.unwrap_or(u64::MAX)));
                let registry = series.select_registry((registry, &chunk.registry), chunk.sensor);
                let previous_count = writer.row_count();
                writer.write_readings(registry, chunk.sensor, &chunk.readings)?;
                has_tainted_value |= writer.row_count() > previous_count
                    && (chunk.readings.iter())
                        .any(|it| it.verdict == Verdict::AfterCompromise && it.is_certified());
                writer.flush()?;
                progress.inc(u64::from(chunk.to_ms == Some(to_ms)));
            }
            Err(error) => read_error = Some(error),
        }
    }
    progress.finish_and_clear();
    if let Some(as_of_ms) = as_of_ms.filter(|_| read_error.is_none()) {
        writer = writer.with_metadata("pastnet.as_of", format_timestamp(as_of_ms));
    }
    let omitted_row_count = writer.omitted_row_count();
    writer.finish()?;
    if has_tainted_value && arguments.verdicts.is_empty() {
        eprintln!(
            "some rows are tainted and have a value, which a thief may have chosen; --verdict verified leaves them out"
        );
    }
    if omitted_row_count > 0 {
        eprintln!(
            "{omitted_row_count} rows without a certificate are omitted, because only declared stations list them or a \
             verified reading refutes them; --all-rows shows them"
        );
    }
    Ok(read_error)
}

/// Returns a bar for stderr, if that is a terminal. Rows that go to the terminal show their own progress.
fn create_progress_bar(query: &Query) -> ProgressBar {
    if io::stdout().is_terminal() {
        return ProgressBar::hidden();
    }
    let template = "{spinner} {wide_bar} {human_pos}/{human_len} sensors in {elapsed}";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let progress = ProgressBar::new(query.sensors.len() as u64).with_style(style);
    progress.enable_steady_tick(Duration::from_millis(200));
    progress
}

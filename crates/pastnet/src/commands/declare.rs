//! `pastnet declare`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::ArgGroup;
use pastnet_client::rows::format_timestamp;
use pastnet_deployment::import::{
    ColumnNames, Field, MAX_LISTED_ROWS, TableKind, find_recognized_column,
};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::{Declaration, RecordBody, Subject, get_key_period};
use pastnet_protocol::SensorId;
use pastnet_table::{Row, Table, abbreviate};

use crate::arguments::{DeploymentArgument, TypedTime, parse_reason};
use crate::connection::Connection;
use crate::declaration::{describe_declaration, group_sensor_declarations, submit_records};

const KEY_PERIOD_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PRINTED_LINES: usize = 20;
const EXAMPLES: &str = "\
Examples:
  pastnet declare --sensor sensor-7 --at 2027-01-07T09:30:00-05:00 --reason 'Enclosure forced open'
  pastnet declare --station station-3 --at now --reason 'Stolen' --yes
  pastnet declare --sensors-file flood.csv --at 2027-01-07T00:00:00Z --reason 'Washed away'

The earliest time in force applies, so declaring again moves it earlier. To move it later, declare
the new time and then withdraw the old declaration. The ids of the declarations are printed last.";

/// Declare sensors or stations compromised from a given time
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, group(ArgGroup::new("subject").required(true)))]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// This sensor; repeatable
    #[arg(long = "sensor", value_name = "ID", group = "subject")]
    sensors: Vec<String>,
    /// The sensors in a CSV, tab-separated or .xlsx file, or in a file with one id per line
    #[arg(long, value_name = "FILE", group = "subject")]
    sensors_file: Option<PathBuf>,
    /// The column of the file that holds the sensor ids [default: recognized as by `init`]
    #[arg(long, value_name = "NAME")]
    id_column: Option<String>,
    /// A column of the file that holds each sensor's own time, in place of --at
    #[arg(
        long,
        value_name = "NAME",
        requires = "sensors_file",
        conflicts_with = "at"
    )]
    at_column: Option<String>,
    /// This station; repeatable
    #[arg(long = "station", value_name = "ID", group = "subject")]
    stations: Vec<String>,
    /// The earliest time at which the keys can have been taken: RFC 3339, a local date or time, or `now`
    #[arg(long, value_name = "TIME", required_unless_present = "at_column")]
    at: Option<TypedTime>,
    /// When the station last ran, and so last erased a key [default: its latest known signature]
    #[arg(long, value_name = "TIME", requires = "stations")]
    last_running: Option<TypedTime>,
    /// Why; it becomes part of the permanent record
    #[arg(long, value_name = "TEXT", value_parser = parse_reason)]
    reason: String,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let connection = Connection::open(&arguments.deployment.directory)?;
    let declarations = create_declarations(&connection, &arguments)?;
    let registry = connection.client.get_registry();
    for declaration in declarations.iter().take(MAX_PRINTED_LINES) {
        eprintln!("Declaring {}", describe_declaration(&registry, declaration));
    }
    if declarations.len() > MAX_PRINTED_LINES {
        eprintln!(
            "... and {} more declarations",
            declarations.len() - MAX_PRINTED_LINES
        );
    }
    if let Some(declaration) = declarations
        .iter()
        .find(|declaration| declaration.at_ms > get_wall_time_ms())
    {
        tracing::warn!(
            "{} is in the future; readings until then are not affected",
            format_timestamp(declaration.at_ms)
        );
    }
    let bodies = declarations
        .iter()
        .cloned()
        .map(RecordBody::Declaration)
        .collect();
    submit_records(&connection, bodies, arguments.yes)?;
    Ok(ExitCode::SUCCESS)
}

fn create_declarations(connection: &Connection, arguments: &Arguments) -> Result<Vec<Declaration>> {
    if let Some(path) = &arguments.sensors_file {
        let sensors = read_sensors_file(connection, path, arguments)
            .with_context(|| path.display().to_string())?;
        return Ok(group_sensor_declarations(&sensors, &arguments.reason));
    }
    let at_ms = arguments
        .deployment
        .resolve_time(arguments.at)?
        .context("--at is required")?;
    let last_running_ms = arguments.deployment.resolve_time(arguments.last_running)?;
    let sensors = arguments
        .sensors
        .iter()
        .map(|name| Ok((connection.find_sensor(name)?, at_ms)));
    let mut declarations =
        group_sensor_declarations(&sensors.collect::<Result<Vec<_>>>()?, &arguments.reason);
    for name in &arguments.stations {
        let station = connection.find_station(name)?;
        let last_proven_period = match last_running_ms {
            Some(time_ms) => Some(get_key_period(time_ms)),
            None => connection
                .runtime
                .block_on(connection.client.find_latest_key_period(
                    station,
                    get_key_period(at_ms),
                    KEY_PERIOD_TIMEOUT,
                )),
        };
        let subject = Subject::Station {
            station,
            last_proven_period,
        };
        declarations.push(Declaration {
            subject,
            at_ms,
            reason: arguments.reason.clone(),
        });
    }
    Ok(declarations)
}

/// Returns each row's sensor and time, or an error that names the bad rows.
fn read_sensors_file(
    connection: &Connection,
    path: &Path,
    arguments: &Arguments,
) -> Result<Vec<(SensorId, u64)>> {
    let registry = connection.client.get_registry();
    let is_header = |row: &Row| match &arguments.id_column {
        Some(name) => row.contains_name(name),
        None => TableKind::Sensors.is_header(row, &ColumnNames::new()),
    };
    let is_sensor = |name: &str| registry.find_sensor(name).is_some();
    let table = Table::read_list(path, is_header, is_sensor).context(
        "cannot read a column of sensor ids (see --id-column) or one sensor id per line",
    )?;
    let id_column = if is_header(&table.header) {
        // In a list of incidents, `id` numbers the rows and `sensor` names the sensors.
        let sensor_column = table
            .find_column("sensor")
            .ok()
            .filter(|&index| (table.rows.iter()).any(|row| is_sensor(row.get_cell(index))));
        match (&arguments.id_column, sensor_column) {
            (Some(name), _) => table.find_column(name)?,
            (None, Some(index)) => index,
            (None, None) => find_recognized_column(&table, TableKind::Sensors, Field::Id)?
                .context("no column of sensor ids was recognized; name it with --id-column")?,
        }
    } else {
        0
    };
    let at_column = arguments
        .at_column
        .as_ref()
        .map(|name| table.find_column(name))
        .transpose()?;
    ensure!(!table.rows.is_empty(), "the file lists no sensor");
    if table
        .rows
        .iter()
        .any(|row| registry.find_sensor(row.get_cell(id_column)).is_none())
        && let Err(error) = connection.refresh_registry()
    {
        tracing::warn!("the registry may be out of date: {error}");
    }
    let registry = connection.client.get_registry();
    let common_time_ms = arguments.deployment.resolve_time(arguments.at)?;
    let zone = std::cell::LazyCell::new(|| connection.find_time_zone());
    let parse_time = |text: &str| match text.parse()? {
        time @ TypedTime::Absolute(_) => time.resolve_ms(None),
        time => time.resolve_ms(zone.as_deref()),
    };
    let parse_row = |row: &Row| {
        table
            .check_row_width(row)
            .map_err(|error| error.to_string())?;
        let (line, name) = (row.line, row.get_cell(id_column));
        let sensor = registry
            .find_sensor(name)
            .ok_or_else(|| format!("line {line}: sensor {name:?} is not in the registry"))?;
        let row_time = at_column
            .map(|index| parse_time(row.get_cell(index)))
            .transpose();
        let at_ms = row_time
            .map_err(|error| format!("line {line}: {error}"))?
            .or(common_time_ms);
        Ok((sensor, at_ms.ok_or("--at is required")?))
    };
    let results: Vec<Result<_, String>> = table.rows.iter().map(parse_row).collect();
    let errors: Vec<String> = results
        .iter()
        .filter_map(|result| result.as_ref().err())
        .map(|error| abbreviate(error))
        .collect();
    if !errors.is_empty() {
        bail!(
            "nothing was declared, because of {} invalid rows:\n{}",
            errors.len(),
            errors[..errors.len().min(MAX_LISTED_ROWS)].join("\n")
        );
    }
    Ok(results.into_iter().flatten().collect())
}

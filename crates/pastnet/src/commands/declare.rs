//! `pastnet declare`.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::ArgGroup;
use futures::future::join_all;
use pastnet_client::rows::format_timestamp;
use pastnet_client::{ClientError, list_sensor_cells};
use pastnet_deployment::import::{
    ColumnNames, Field, MAX_LISTED_ROWS, TableKind, find_recognized_column,
};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::{Declaration, Device, RecordBody, Registry, Subject, get_key_period};
use pastnet_protocol::{CellId, SensorId};
use pastnet_table::{Row, Table, abbreviate};

use crate::arguments::{DeploymentArgument, TypedTime, parse_reason};
use crate::connection::{Connection, add_refresh_error, find_station, list_named_sensors};
use crate::declaration::{
    confirm_records, describe_declaration, group_sensor_declarations, sign_records, submit_records,
};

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

/// How long a busy cell may take to tell its time: before the declaration, which must not wait, and after it.
const FIRST_CLOCK_TIMEOUT: Duration = Duration::from_secs(8);
const LAST_CLOCK_TIMEOUT: Duration = Duration::from_secs(60);

/// A device, its compromise time, and when it last ran.
type Compromise = (Device, u64, Option<u64>);

/// What the operator has given. Its names and times get their meaning from a registry and a clock.
struct Input<'a> {
    arguments: &'a Arguments,
    table: Option<Table>,
    /// What `now` means in `table`.
    read_at: TypedTime,
    /// The time of each cell of the devices minus this machine's, if a quorum has told it.
    clock_offsets_ms: BTreeMap<CellId, i64>,
    /// The devices that this command has declared, which [`Self::resolve`] omits.
    declared_devices: HashSet<Device>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let directory = &arguments.deployment.directory;
    let connection = match arguments.stations.is_empty() && arguments.sensors_file.is_none() {
        true => Connection::open_selection(directory, &arguments.sensors, &[])?,
        false => Connection::open(directory)?,
    };
    let mut input = Input::read(&connection, &arguments)?;
    declare_devices(&connection, &mut input)?;
    if arguments.stations.is_empty() {
        declare_namesakes(directory, &mut input).context(
            "the declaration is in force, but another sensor may have one of its ids; repeat the command",
        )?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Declares the sensors that have a declared id in a cell that was not asked. This comes last, so that
/// no other cell delays the first declaration.
fn declare_namesakes(directory: &Path, input: &mut Input<'_>) -> Result<()> {
    let connection = Connection::open(directory)?;
    let registry = connection.try_refresh_all_cells();
    let get_name = |device: &Device| match device {
        Device::Sensor(id) => Some(&registry.get_sensor(*id)?.name),
        Device::Station(_) => None,
    };
    let names = Vec::from_iter(input.declared_devices.iter().filter_map(get_name));
    let registry = connection.refresh_required_cells(|it| list_sensor_cells(it, &names))?;
    match input.resolve(&registry)?.is_empty() {
        true => Ok(()),
        false => declare_devices(&connection, input),
    }
}

/// Declares the devices of `input` that this command has not declared yet.
fn declare_devices(connection: &Connection, input: &mut Input<'_>) -> Result<()> {
    let arguments = input.arguments;
    // Without a quorum it is still sent, since the stations that store it spread it later.
    let refresh_result = input.refresh(connection, FIRST_CLOCK_TIMEOUT);
    let registry = connection.client.get_registry();
    let compromises = add_refresh_error(input.resolve(&registry), &refresh_result)?;
    let declarations = create_declarations(connection, &compromises, &arguments.reason)?;
    let offset_ms = input.clock_offsets_ms.values().min().copied();
    let now_ms = get_wall_time_ms().saturating_add_signed(offset_ms.unwrap_or(0));
    for declaration in declarations.iter().take(MAX_PRINTED_LINES) {
        eprintln!("Declaring {}", describe_declaration(&registry, declaration));
    }
    if declarations.len() > MAX_PRINTED_LINES {
        eprintln!(
            "... and {} more declarations",
            declarations.len() - MAX_PRINTED_LINES
        );
    }
    if let Some(offset_ms @ 1..) = offset_ms {
        tracing::warn!(
            "this machine's clock is {offset_ms} ms behind the stations' clocks; `now` is this machine's time"
        );
    }
    warn_of_future_time(&declarations, now_ms);
    let bodies = declarations
        .iter()
        .cloned()
        .map(RecordBody::Declaration)
        .collect();
    let records = sign_records(connection, bodies, now_ms)?;
    confirm_records(connection, &records, arguments.yes)?;
    submit_records(connection, &records)?;
    if !arguments.yes || refresh_result != Ok(true) {
        let has_clocks = (input.refresh(connection, LAST_CLOCK_TIMEOUT))
            .context("cannot check that the declaration names the present devices; repeat it")?;
        let current = input.resolve(&connection.client.get_registry());
        ensure!(
            current.is_ok_and(|current| current == compromises),
            "the stations do not confirm the devices or times that were declared; repeat the command, \
             and withdraw this declaration if it is wrong"
        );
        ensure!(
            has_clocks,
            "the declaration is in force, but no quorum told its time, so this machine's clock is unchecked; \
             if that clock is wrong, repeat the command with the right time and withdraw this declaration"
        );
    }
    (input.declared_devices).extend(compromises.iter().map(|(device, ..)| *device));
    Ok(())
}

/// Warns if a compromise time is later than `cell_now_ms` or than this machine's clock.
fn warn_of_future_time(declarations: &[Declaration], cell_now_ms: u64) {
    let Some(at_ms) = (declarations.iter().map(|declaration| declaration.at_ms)).max() else {
        return;
    };
    let (at, local_now_ms) = (format_timestamp(at_ms), get_wall_time_ms());
    if at_ms > cell_now_ms {
        tracing::warn!("{at} is in the future; readings until then are not affected");
    } else if at_ms > local_now_ms {
        tracing::warn!(
            "{at} is in the future on this machine's clock, which is behind the stations' clocks; \
             readings until then are not affected. If this machine's clock is correct, declare with \
             --at {}",
            format_timestamp(local_now_ms)
        );
    }
}

fn create_declarations(
    connection: &Connection,
    compromises: &[Compromise],
    reason: &str,
) -> Result<Vec<Declaration>> {
    let (mut sensors, mut declarations) = (Vec::new(), Vec::new());
    for &(device, at_ms, last_running_ms) in compromises {
        let station = match device {
            Device::Sensor(sensor) => {
                sensors.push((sensor, at_ms));
                continue;
            }
            Device::Station(station) => station,
        };
        let lookup = (connection.client).find_latest_key_period(station, get_key_period(at_ms));
        let last_proven_period = match last_running_ms {
            Some(time_ms) => Some(get_key_period(time_ms)),
            None => connection.runtime.block_on(lookup).context(
                "nothing was declared, because the station's latest signature is unknown; \
                 repeat the command, or pass --last-running",
            )?,
        };
        declarations.push(Declaration {
            subject: Subject::Station {
                station,
                last_proven_period,
            },
            at_ms,
            reason: reason.to_owned(),
        });
    }
    declarations.extend(group_sensor_declarations(&sensors, reason));
    Ok(declarations)
}

/// Returns the cells whose verdicts a declaration of `device` can change.
fn list_device_cells(registry: &Registry, device: Device) -> Vec<CellId> {
    match device {
        Device::Sensor(sensor) => vec![sensor.cell()],
        Device::Station(station) => {
            let cells = registry.list_cells().into_iter();
            (cells.filter(|cell| registry.get_tenure(*cell, station).is_some())).collect()
        }
    }
}

impl<'a> Input<'a> {
    fn read(connection: &Connection, arguments: &'a Arguments) -> Result<Self> {
        let mut input = Self {
            arguments,
            table: None,
            read_at: TypedTime::Now(jiff::Timestamp::now()),
            clock_offsets_ms: BTreeMap::new(),
            declared_devices: HashSet::new(),
        };
        if let Some(path) = &arguments.sensors_file {
            let mut table = input.read_table(&connection.client.get_registry(), path);
            // A list without a header is recognized by a known sensor.
            if table.is_err() && path.is_file() {
                table = input.read_table(&connection.try_refresh_all_cells(), path);
            }
            input.table = Some(table.with_context(|| path.display().to_string())?);
        }
        Ok(input)
    }

    /// Fetches the records and the time of the devices' cells. Returns whether each has told its time.
    fn refresh(
        &mut self,
        connection: &Connection,
        clock_timeout: Duration,
    ) -> Result<bool, ClientError> {
        let list_cells = |registry: &Registry| {
            let devices = self.resolve(registry).ok()?.into_iter();
            let cells = devices.flat_map(|(device, ..)| list_device_cells(registry, device));
            Some(Vec::from_iter(BTreeSet::from_iter(cells)))
        };
        let refresh_result = connection.refresh_required_cells(list_cells);
        let mut cells = list_cells(&connection.client.get_registry()).unwrap_or_default();
        cells.retain(|cell| !self.clock_offsets_ms.contains_key(cell));
        let measure_offset = async |cell: &CellId| {
            let offset_ms = connection
                .client
                .measure_clock_offset_ms(*cell, clock_timeout)
                .await?;
            Some((*cell, offset_ms))
        };
        let offsets_ms = (connection.runtime).block_on(join_all(cells.iter().map(measure_offset)));
        let has_clocks = offsets_ms.iter().all(Option::is_some);
        (self.clock_offsets_ms).extend(offsets_ms.into_iter().flatten());
        refresh_result.map(|_| has_clocks)
    }

    fn resolve(&self, registry: &Registry) -> Result<Vec<Compromise>> {
        let arguments = self.arguments;
        let sensors = match (&self.table, &arguments.sensors_file) {
            (Some(table), Some(path)) => {
                (self.resolve_rows(registry, table)).with_context(|| path.display().to_string())?
            }
            _ => (list_named_sensors(registry, &arguments.sensors)?.into_iter())
                .map(|sensor| (sensor, None))
                .collect(),
        };
        let mut devices = Vec::from_iter(
            (sensors.into_iter()).map(|(sensor, at_ms)| (Device::Sensor(sensor), at_ms)),
        );
        for name in &arguments.stations {
            devices.push((Device::Station(find_station(registry, name)?), None));
        }
        devices.retain(|(device, _)| !self.declared_devices.contains(device));
        let create_compromise = |(device, at_ms): (Device, Option<u64>)| {
            let resolve_time = |time: Option<TypedTime>| {
                let time_ms = time.map(|time| self.resolve_time(registry, device, time));
                time_ms.transpose().map_err(anyhow::Error::msg)
            };
            let at_ms = at_ms.or(resolve_time(arguments.at)?);
            Ok((
                device,
                at_ms.context("--at is required")?,
                resolve_time(arguments.last_running)?,
            ))
        };
        devices.into_iter().map(create_compromise).collect()
    }

    /// Either clock can be the wrong one, so `now` is the earlier of the cell's time and this machine's.
    fn resolve_time(
        &self,
        registry: &Registry,
        device: Device,
        time: TypedTime,
    ) -> Result<u64, String> {
        let time_ms = time.resolve_ms(registry.get_time_zone())?;
        let cells = list_device_cells(registry, device);
        let offsets_ms = (cells.iter()).filter_map(|cell| self.clock_offsets_ms.get(cell));
        Ok(match (time, offsets_ms.min()) {
            (TypedTime::Now(_), Some(offset_ms)) => {
                time_ms.saturating_add_signed((*offset_ms).min(0))
            }
            _ => time_ms,
        })
    }

    fn is_header(&self, row: &Row) -> bool {
        match &self.arguments.id_column {
            Some(name) => row.contains_name(name),
            None => TableKind::Sensors.is_header(row, &ColumnNames::new()),
        }
    }

    fn read_table(&self, registry: &Registry, path: &Path) -> Result<Table> {
        let is_sensor = |name: &str| registry.find_sensor(name).is_some();
        let table = Table::read_list(path, |row| self.is_header(row), is_sensor).context(
            "cannot read a column of sensor ids (see --id-column) or one sensor id per line",
        )?;
        ensure!(!table.rows.is_empty(), "the file lists no sensor");
        Ok(table)
    }

    fn find_id_column(&self, registry: &Registry, table: &Table) -> Result<usize> {
        if !self.is_header(&table.header) {
            return Ok(0);
        }
        // In a list of incidents, `id` numbers the rows and `sensor` names the sensors.
        let sensor_column = table.find_column("sensor").ok().filter(|&index| {
            (table.rows.iter()).any(|row| registry.find_sensor(row.get_cell(index)).is_some())
        });
        match (&self.arguments.id_column, sensor_column) {
            (Some(name), _) => Ok(table.find_column(name)?),
            (None, Some(index)) => Ok(index),
            (None, None) => find_recognized_column(table, TableKind::Sensors, Field::Id)?
                .context("no column of sensor ids was recognized; name it with --id-column"),
        }
    }

    /// Returns each row's sensor and its own time, or an error that names the bad rows.
    fn resolve_rows(
        &self,
        registry: &Registry,
        table: &Table,
    ) -> Result<Vec<(SensorId, Option<u64>)>> {
        let id_column = self.find_id_column(registry, table)?;
        let at_column = (self.arguments.at_column.as_ref())
            .map(|name| table.find_column(name))
            .transpose()?;
        let parse_row = |row: &Row| {
            table
                .check_row_width(row)
                .map_err(|error| error.to_string())?;
            let (line, name) = (row.line, row.get_cell(id_column));
            let sensors = registry.list_named_sensors(name);
            if sensors.is_empty() {
                return Err(format!(
                    "line {line}: sensor {name:?} is not in the registry"
                ));
            }
            let resolve_sensor = |sensor| {
                let parse_time = |index| {
                    let time = match row.get_cell(index).parse()? {
                        TypedTime::Now(_) => self.read_at,
                        time => time,
                    };
                    self.resolve_time(registry, Device::Sensor(sensor), time)
                };
                let at_ms = (at_column.map(parse_time).transpose())
                    .map_err(|error| format!("line {line}: {error}"))?;
                Ok((sensor, at_ms))
            };
            sensors.into_iter().map(resolve_sensor).collect()
        };
        let results: Vec<Result<Vec<_>, String>> = table.rows.iter().map(parse_row).collect();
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
        Ok(results.into_iter().flatten().flatten().collect())
    }
}

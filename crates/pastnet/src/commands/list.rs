//! `pastnet list`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufWriter, Write};
use std::process::ExitCode;

use anyhow::{Context, Result};
use pastnet_client::get_station_name;
use pastnet_client::rows::{escape_csv, format_timestamp};
use pastnet_deployment::import::TableKind;
use pastnet_deployment::time::format_duration;
use pastnet_deployment::{Coverage, list_station_cells};
use pastnet_evidence::{Attributes, Coordinates, Registry, Sensor};
use pastnet_protocol::SensorId;
use serde_json::{Map, Value, json};

use crate::arguments::DeploymentArgument;
use crate::connection::Connection;

const EXAMPLES: &str = "\
Examples:
  pastnet list sensors
  pastnet list sites --format jsonl
  pastnet list stations > stations.csv

Without a quorum of every cell, what this machine knows is printed and the exit code is 1.";

/// Print the sensors, sites or stations
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// What to list
    kind: Kind,
    /// In CSV, lists are separated by ; and each attribute has a column
    #[arg(long, default_value = "csv")]
    format: ListFormat,
    /// Contact no station
    #[arg(long)]
    offline: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    Sensors,
    Sites,
    Stations,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum ListFormat {
    Csv,
    Jsonl,
}

/// One value for each column, and the attributes.
type Row<'a> = (Vec<Value>, &'a Attributes);

struct Listing<'a> {
    columns: Vec<&'static str>,
    rows: Vec<Row<'a>>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let connection = Connection::open(&arguments.deployment.directory)?;
    let refresh_result = (!arguments.offline).then(|| connection.refresh_registry());
    let registry = connection.client.get_registry();
    let listing = match arguments.kind {
        // A machine that only reads has no coverage file.
        Kind::Sensors => list_sensors(
            &registry,
            &connection
                .deployment
                .load_current_coverage(&registry)
                .unwrap_or_default(),
        ),
        Kind::Sites => list_sites(&registry),
        Kind::Stations => list_stations(&registry),
    };
    let mut output = BufWriter::new(io::stdout().lock());
    let result = match arguments.format {
        ListFormat::Csv => write_csv(&listing, &mut output),
        ListFormat::Jsonl => write_json_lines(listing, &mut output),
    };
    match result.and_then(|()| output.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {}
        result => result?,
    }
    refresh_result
        .transpose()
        .context("the list may be incomplete")?;
    Ok(ExitCode::SUCCESS)
}

fn split_coordinates(coordinates: Option<Coordinates>) -> [Value; 2] {
    [
        json!(coordinates.map(|point| point.latitude)),
        json!(coordinates.map(|point| point.longitude)),
    ]
}

fn describe_state(is_declared: bool, is_retired: bool) -> Value {
    json!(match (is_declared, is_retired) {
        (true, _) => "declared",
        (_, true) => "retired",
        _ => "in_service",
    })
}

fn list_sensors<'a>(registry: &'a Registry, coverage: &Coverage) -> Listing<'a> {
    let create_row = |(id, sensor): (SensorId, &'a Sensor)| {
        let [latitude, longitude] = split_coordinates(sensor.coordinates);
        let audible = coverage.get_audible_stations(id).iter();
        let values = vec![
            json!(sensor.name),
            json!(sensor.site),
            latitude,
            longitude,
            sensor
                .variables
                .iter()
                .map(|variable| &*variable.name)
                .collect(),
            sensor
                .variables
                .iter()
                .map(|variable| &*variable.unit)
                .collect(),
            json!(format_duration(sensor.sample_period_ms)),
            audible
                .map(|station| get_station_name(registry, *station))
                .collect(),
            json!(id.cell().0),
            describe_state(
                registry.get_compromise_time_ms(id).is_some(),
                registry.is_sensor_retired(id),
            ),
            json!(format_timestamp(sensor.installed_at_ms)),
            json!(registry.get_end_of_service_ms(id).map(format_timestamp)),
        ];
        (values, &sensor.attributes)
    };
    Listing {
        columns: [
            &[
                "id",
                "site",
                "latitude",
                "longitude",
                "variables",
                "units",
                "sample_period",
                "audible_stations",
            ],
            TableKind::Sensors.list_derived_columns(),
        ]
        .concat(),
        rows: registry.list_sensors().map(create_row).collect(),
    }
}

fn list_sites(registry: &Registry) -> Listing<'_> {
    static NO_ATTRIBUTES: Attributes = Attributes::new();
    let mut sites = BTreeMap::<&str, Vec<(SensorId, &Sensor)>>::new();
    for (id, sensor) in registry.list_sensors() {
        sites.entry(&sensor.site).or_default().push((id, sensor));
    }
    let create_row = |(name, mut sensors): (&str, Vec<(SensorId, &Sensor)>)| {
        sensors.sort_by_key(|(_, sensor)| sensor.installed_at_ms);
        let [latitude, longitude] = split_coordinates(
            sensors
                .iter()
                .rev()
                .find_map(|(_, sensor)| sensor.coordinates),
        );
        let variables = sensors
            .iter()
            .flat_map(|(_, sensor)| sensor.variables.iter());
        let values = vec![
            json!(name),
            latitude,
            longitude,
            sensors.iter().map(|(_, sensor)| &*sensor.name).collect(),
            json!(BTreeSet::from_iter(
                variables.map(|variable| &variable.name)
            )),
            describe_state(
                false,
                sensors
                    .iter()
                    .all(|(id, _)| registry.is_sensor_retired(*id)),
            ),
        ];
        (values, &NO_ATTRIBUTES)
    };
    Listing {
        columns: vec![
            "id",
            "latitude",
            "longitude",
            "sensors",
            "variables",
            "state",
        ],
        rows: sites.into_iter().map(create_row).collect(),
    }
}

fn list_stations(registry: &Registry) -> Listing<'_> {
    let rows = registry.list_stations().map(|station| {
        let [latitude, longitude] = split_coordinates(station.coordinates);
        let values = vec![
            json!(station.name),
            json!(station.region),
            latitude,
            longitude,
            json!(station.backhaul_addresses),
            json!(station.radio_address),
            json!(station.metrics_address),
            json!(station.reliability),
            json!(list_station_cells(registry, station.id)),
            describe_state(
                registry.get_capture_period(station.id).is_some(),
                !registry.is_station_in_service(station.id),
            ),
        ];
        (values, &station.attributes)
    });
    Listing {
        columns: [
            &[
                "id",
                "region",
                "latitude",
                "longitude",
                "host",
                "radio_address",
                "metrics_address",
                "reliability",
            ],
            TableKind::Stations.list_derived_columns(),
        ]
        .concat(),
        rows: rows.collect(),
    }
}

fn write_json_lines(listing: Listing<'_>, output: &mut impl Write) -> io::Result<()> {
    listing
        .rows
        .into_iter()
        .try_for_each(|(values, attributes)| {
            let mut object = Map::from_iter(
                listing
                    .columns
                    .iter()
                    .map(|name| name.to_string())
                    .zip(values),
            );
            object.insert("attributes".to_owned(), json!(attributes));
            writeln!(output, "{}", Value::Object(object))
        })
}

fn format_cell(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        Value::Array(items) => Vec::from_iter(items.iter().map(format_cell)).join(";"),
        other => other.to_string(),
    }
}

fn write_csv(listing: &Listing<'_>, output: &mut impl Write) -> io::Result<()> {
    let attribute_names: BTreeSet<&String> = listing
        .rows
        .iter()
        .flat_map(|(_, attributes)| attributes.keys())
        .collect();
    let header = listing
        .columns
        .iter()
        .copied()
        .chain(attribute_names.iter().map(|name| name.as_str()));
    writeln!(
        output,
        "{}",
        Vec::from_iter(header.map(escape_csv)).join(",")
    )?;
    for (values, attributes) in &listing.rows {
        let cells = values
            .iter()
            .zip(&listing.columns)
            .map(|(value, name)| match value {
                Value::Number(number) => number.to_string(),
                // An import reads a name with a comma as a list, unless a semicolon follows it.
                Value::Array(items)
                    if *name == "variables"
                        && items.len() == 1
                        && format_cell(value).contains(',') =>
                {
                    escape_csv(&(format_cell(value) + ";"))
                }
                text => escape_csv(&format_cell(text)),
            });
        let attribute_cells = attribute_names
            .iter()
            .map(|name| escape_csv(attributes.get(*name).map_or("", String::as_str)));
        writeln!(
            output,
            "{}",
            Vec::from_iter(cells.chain(attribute_cells)).join(",")
        )?;
    }
    Ok(())
}

//! The options with which `init` and `add` name stations and sensors: counts or spreadsheets.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use pastnet_deployment::import::{ColumnNames, Field, ImportTable, Surroundings, TableKind};
use pastnet_deployment::{
    Inventory, MAX_RADIO_RANGE_KM, SensorClass, find_next_sensor_number, find_next_station_number,
    generate_sensors, generate_stations, list_distant_sensors,
};
use pastnet_evidence::Registry;
use pastnet_table::abbreviate;

use crate::arguments::parse_duration_ms;

/// Far above the largest tested deployment, and small enough to fit in memory.
const MAX_GENERATED_SENSORS: i64 = 10_000_000;
const DEFAULT_SAMPLE_PERIOD_MS: u64 = 10_000;

/// Stations and sensors to provision. Include it with `#[command(flatten)]`.
#[derive(clap::Args)]
pub struct InventoryArguments {
    /// Number of stations to generate, all on this machine
    #[arg(long, value_name = "N", group = "station_source")]
    stations: Option<u16>,
    /// CSV, tab-separated or .xlsx table of stations
    #[arg(long, value_name = "FILE", group = "station_source")]
    stations_file: Option<PathBuf>,
    /// Number of cells, on the most reliable stations [default: as many as the reliable stations fill]
    #[arg(long, value_name = "N", requires = "station_source", value_parser = clap::value_parser!(u16).range(1..))]
    pub cells: Option<u16>,
    /// Number of sensors to generate
    #[arg(long, value_name = "N", group = "sensor_source", value_parser = clap::value_parser!(u32).range(..=MAX_GENERATED_SENSORS))]
    sensors: Option<u32>,
    /// CSV, tab-separated or .xlsx table of sensors
    #[arg(long, value_name = "FILE", group = "sensor_source")]
    sensors_file: Option<PathBuf>,
    /// Time between a sensor's readings, unless its row gives one [default: 10s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_ms)]
    sample_period: Option<u64>,
    /// Readings under one witness, 1 to 7. With 1, a destroyed sensor leaves no reading without a proof, and frames double
    /// [default: those of 20 s, such as 3 at a period of 10s]
    #[arg(long, value_name = "N")]
    window_length: Option<u8>,
    /// Number of nearest stations that a sensor hears, unless its row lists them
    #[arg(long, value_name = "N", default_value_t = 3)]
    audible_stations: usize,
    #[command(flatten)]
    columns: ColumnArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Column names, if not recognized automatically")]
struct ColumnArguments {
    /// Identifier of a station or sensor
    #[arg(long, value_name = "COLUMN")]
    id_column: Option<String>,
    /// Latitude in decimal degrees
    #[arg(long, value_name = "COLUMN")]
    latitude_column: Option<String>,
    /// Longitude in decimal degrees
    #[arg(long, value_name = "COLUMN")]
    longitude_column: Option<String>,
    /// A station's region
    #[arg(long, value_name = "COLUMN")]
    region_column: Option<String>,
    /// A station's IP address and optional port
    #[arg(long, value_name = "COLUMN")]
    host_column: Option<String>,
    /// A station's UDP address, if it differs from the host
    #[arg(long, value_name = "COLUMN")]
    radio_address_column: Option<String>,
    /// A station's Prometheus address
    #[arg(long, value_name = "COLUMN")]
    metrics_address_column: Option<String>,
    /// How much of the time a station's power and link work: high, medium, low, 95% or 0.95
    #[arg(long, value_name = "COLUMN")]
    reliability_column: Option<String>,
    /// A sensor's site
    #[arg(long, value_name = "COLUMN")]
    site_column: Option<String>,
    /// A sensor's variables, separated by ; or |
    #[arg(long, value_name = "COLUMN")]
    variables_column: Option<String>,
    /// The units of those variables
    #[arg(long, value_name = "COLUMN")]
    units_column: Option<String>,
    /// A sensor's sample period, such as 10s
    #[arg(long, value_name = "COLUMN")]
    sample_period_column: Option<String>,
    /// The stations that a sensor hears, separated by ; or |
    #[arg(long, value_name = "COLUMN")]
    audible_stations_column: Option<String>,
    /// Do not keep this column as an attribute; can be repeated
    #[arg(long, value_name = "COLUMN")]
    ignore_column: Vec<String>,
}

impl ColumnArguments {
    fn collect_names(&self) -> ColumnNames {
        let options = [
            (Field::Id, &self.id_column),
            (Field::Latitude, &self.latitude_column),
            (Field::Longitude, &self.longitude_column),
            (Field::Region, &self.region_column),
            (Field::Host, &self.host_column),
            (Field::RadioAddress, &self.radio_address_column),
            (Field::MetricsAddress, &self.metrics_address_column),
            (Field::Reliability, &self.reliability_column),
            (Field::Site, &self.site_column),
            (Field::Variables, &self.variables_column),
            (Field::Units, &self.units_column),
            (Field::SamplePeriod, &self.sample_period_column),
            (Field::AudibleStations, &self.audible_stations_column),
        ];
        options
            .into_iter()
            .filter_map(|(field, name)| Some((field, name.clone()?)))
            .collect()
    }
}

impl InventoryArguments {
    /// Reads or generates the stations and sensors. Generated names continue those of `existing`.
    /// An error lists the bad rows of both tables.
    pub fn load(&self, existing: Option<&Registry>) -> Result<Inventory> {
        let names = self.columns.collect_names();
        let read_table = |path: &Option<PathBuf>, kind| {
            path.as_ref()
                .map(|path| ImportTable::read(path, kind, &names))
                .transpose()
        };
        let mut station_table = read_table(&self.stations_file, TableKind::Stations)?;
        let mut sensor_table = read_table(&self.sensors_file, TableKind::Sensors)?;
        for name in &self.columns.ignore_column {
            let tables = station_table.iter_mut().chain(&mut sensor_table);
            ensure!(
                tables.map(|table| table.ignore_column(name)).max() == Some(true),
                "--ignore-column is {name:?}, but no table has such an attribute"
            );
        }
        let tables: Vec<&ImportTable> = station_table.iter().chain(&sensor_table).collect();
        for (field, name) in &names {
            ensure!(
                tables.iter().any(|table| table.uses_column(*field, name)),
                "--{}-column is {name:?}, but no table that has this field has such a column",
                field.get_name()
            );
        }
        for table in tables {
            eprintln!("{}", table.describe_columns());
        }

        let existing_stations = || existing.into_iter().flat_map(Registry::list_stations);
        let existing_sensors = || existing.into_iter().flat_map(Registry::list_sensors);
        let mut surroundings = Surroundings {
            stations: Some(
                (existing_stations().map(|station| (station.name.as_str(), station.coordinates)))
                    .collect(),
            ),
            sites: (existing_sensors().map(|(_, sensor)| sensor.site.as_str())).collect(),
            variables: (existing_sensors()
                .map(|(_, sensor)| (sensor.name.as_str(), &sensor.variables[..])))
            .collect(),
        };
        let stations = match &station_table {
            Some(table) => table.read_stations(&surroundings),
            None => {
                let first_number = existing.map_or(0, find_next_station_number);
                Ok(generate_stations(
                    first_number,
                    self.stations.unwrap_or(0).into(),
                ))
            }
        };
        let new_stations = stations.as_deref().unwrap_or_default();
        let class = SensorClass {
            count: self.sensors.unwrap_or(0) as usize,
            sample_period_ms: self.sample_period.unwrap_or(DEFAULT_SAMPLE_PERIOD_MS),
            window_length: self.window_length,
            audible_station_count: self.audible_stations,
            ..SensorClass::default()
        };
        let sensors = match &sensor_table {
            Some(table) => {
                surroundings.stations.take_if(|_| stations.is_err());
                if let Some(stations) = &mut surroundings.stations {
                    let entries = new_stations.iter();
                    stations.extend(
                        entries.map(|station| (station.name.as_str(), station.coordinates)),
                    );
                }
                let sensors = table.read_sensors(&class.create_template(), &surroundings);
                let has_new_sensor = (sensors.iter().flatten())
                    .any(|sensor| !surroundings.variables.contains_key(sensor.name.as_str()));
                if let Some(name) = table.find_possible_period_column()
                    && has_new_sensor
                    && self.sample_period.is_none()
                {
                    bail!(
                        "the column {name:?} may be the sample period, which cannot be amended later; \
                         select it with --sample-period-column, or state the period with --sample-period"
                    );
                }
                let stations = surroundings
                    .stations
                    .iter()
                    .flat_map(|stations| stations.values());
                let distant_names = list_distant_sensors(
                    sensors.as_deref().unwrap_or_default(),
                    stations.flatten().copied(),
                );
                if !distant_names.is_empty() {
                    tracing::warn!(
                        "{} sensors are over {MAX_RADIO_RANGE_KM} km from every station; check their coordinates: {}",
                        distant_names.len(),
                        abbreviate(&format!("{distant_names:?}"))
                    );
                }
                sensors
            }
            None => {
                let first_number = existing.map_or(0, find_next_sensor_number);
                let anchors = new_stations.iter().map(|station| station.coordinates);
                let anchors: Vec<_> = anchors
                    .chain(existing_stations().map(|station| station.coordinates))
                    .collect();
                Ok(generate_sensors(first_number, &[class], &anchors))
            }
        };
        match (stations, sensors) {
            (Err(station_error), Err(sensor_error)) => bail!("{station_error:#}\n{sensor_error:#}"),
            (stations, sensors) => Ok(Inventory {
                stations: stations?,
                sensors: sensors?,
                station_columns: station_table
                    .map(|table| table.get_columns())
                    .unwrap_or_default(),
                sensor_columns: sensor_table
                    .map(|table| table.get_columns())
                    .unwrap_or_default(),
            }),
        }
    }
}

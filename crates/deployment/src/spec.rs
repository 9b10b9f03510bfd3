//! What an operator asks for: stations, sensors and parameters, before planning.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
pub use pastnet_evidence::{Attributes, Coordinates, DeliveryLimit, StationAddresses, Variable};
use pastnet_evidence::{Parameters, Registry};
use pastnet_protocol::{MAX_CHANNELS, WindowLayout};
use pastnet_sensor::MAX_RELAYS;
use pastnet_table::fold_identifier;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::import::TableColumns;

/// The longest identifier, region, variable name or unit, in bytes.
const MAX_NAME_BYTES: usize = 80;
/// The south-west corner and the side, in degrees, of the area that generated stations cover.
const GENERATED_AREA: (Coordinates, f64) = (
    Coordinates {
        latitude: 44.0,
        longitude: -115.0,
    },
    1.5,
);

/// A station to provision.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct StationSpec {
    pub name: String,
    /// Stations that can fail or be captured together. `None` derives it from the coordinates.
    pub region: Option<String>,
    pub coordinates: Option<Coordinates>,
    /// `None` means a process on this machine, at loopback addresses.
    pub addresses: Option<StationAddresses>,
    /// See [`pastnet_evidence::Station::reliability`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reliability: Option<f64>,
    #[serde(skip_serializing_if = "Attributes::is_empty")]
    pub attributes: Attributes,
}

/// A sensor to provision.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SensorSpec {
    pub name: String,
    pub site: String,
    pub coordinates: Option<Coordinates>,
    pub variables: Arc<[Variable]>,
    pub sample_period_ms: u64,
    /// `None` selects the default for `sample_period_ms`.
    pub window_length: Option<u8>,
    /// Station names. If empty, the sensor hears the `audible_station_count` nearest stations.
    pub audible_stations: Vec<String>,
    pub audible_station_count: usize,
    #[serde(default, skip_serializing_if = "Attributes::is_empty")]
    pub attributes: Attributes,
}

/// Stations and sensors to add, and the columns of the tables that they came from.
#[derive(Default)]
pub struct Inventory {
    pub stations: Vec<StationSpec>,
    pub sensors: Vec<SensorSpec>,
    pub station_columns: TableColumns,
    pub sensor_columns: TableColumns,
}

impl From<&pastnet_evidence::Sensor> for SensorSpec {
    fn from(sensor: &pastnet_evidence::Sensor) -> Self {
        Self {
            name: sensor.name.clone(),
            site: sensor.site.clone(),
            coordinates: sensor.coordinates,
            variables: sensor.variables.clone(),
            sample_period_ms: sensor.sample_period_ms,
            window_length: Some(sensor.window_length),
            audible_stations: Vec::new(),
            audible_station_count: 1,
            attributes: sensor.attributes.clone(),
        }
    }
}

/// A number of generated sensors with the same settings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SensorClass {
    pub count: usize,
    pub sample_period_ms: u64,
    /// `None` selects the default for `sample_period_ms`.
    pub window_length: Option<u8>,
    pub variable_count: usize,
    pub audible_station_count: usize,
}

impl Default for SensorClass {
    fn default() -> Self {
        Self {
            count: 0,
            sample_period_ms: 10_000,
            window_length: None,
            variable_count: 1,
            audible_station_count: 3,
        }
    }
}

impl SensorClass {
    /// Returns a nameless sensor with this class's settings.
    pub fn create_template(&self) -> SensorSpec {
        let create_variable = |index| Variable {
            name: if self.variable_count == 1 {
                "value".to_owned()
            } else {
                format!("value-{index}")
            },
            unit: String::new(),
        };
        SensorSpec {
            name: String::new(),
            site: String::new(),
            coordinates: None,
            variables: (0..self.variable_count).map(create_variable).collect(),
            sample_period_ms: self.sample_period_ms,
            window_length: self.window_length,
            audible_stations: Vec::new(),
            audible_station_count: self.audible_station_count,
            attributes: Attributes::new(),
        }
    }
}

/// Everything that provisioning needs.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct DeploymentSpec {
    pub parameters: Parameters,
    #[serde(skip)]
    pub delivery_limit: DeliveryLimit,
    pub stations: Vec<StationSpec>,
    pub sensors: Vec<SensorSpec>,
    /// `None` forms as many cells as the reliable stations fill.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cell_count: Option<usize>,
}

impl DeploymentSpec {
    /// Returns default parameters, `station-0…` and `sensor-0…` of the default class.
    pub fn generate(station_count: usize, sensor_count: usize) -> Self {
        Self::generate_with_classes(
            station_count,
            &[SensorClass {
                count: sensor_count,
                ..SensorClass::default()
            }],
        )
    }

    /// Like [`Self::generate`]. Sensors are numbered through `classes` in order.
    pub fn generate_with_classes(station_count: usize, classes: &[SensorClass]) -> Self {
        let stations = generate_stations(0, station_count);
        let anchors: Vec<_> = stations.iter().map(|station| station.coordinates).collect();
        Self {
            parameters: Parameters::default(),
            delivery_limit: DeliveryLimit::default(),
            sensors: generate_sensors(0, classes, &anchors),
            stations,
            cell_count: None,
        }
    }
}

/// Returns `count` evenly spread stations, named from `station-{first_number}` on.
pub fn generate_stations(first_number: usize, count: usize) -> Vec<StationSpec> {
    let create_station = |number| StationSpec {
        name: format!("station-{number}"),
        coordinates: Some(spread_point(GENERATED_AREA.0, GENERATED_AREA.1, number)),
        ..StationSpec::default()
    };
    (first_number..first_number + count)
        .map(create_station)
        .collect()
}

/// Returns the sensors of `classes`, named from `sensor-{first_number}` on. Sensor `i` lies within
/// about 2 km of `station_coordinates[i % station_coordinates.len()]`.
pub fn generate_sensors(
    first_number: usize,
    classes: &[SensorClass],
    station_coordinates: &[Option<Coordinates>],
) -> Vec<SensorSpec> {
    const SIDE_DEGREES: f64 = 0.03;
    let locate_sensor = |number: usize| {
        let station = station_coordinates[number.checked_rem(station_coordinates.len())?]?;
        let corner = Coordinates {
            latitude: station.latitude - SIDE_DEGREES / 2.0,
            longitude: station.longitude - SIDE_DEGREES / 2.0,
        };
        Some(spread_point(corner, SIDE_DEGREES, number))
    };
    let mut sensors = Vec::new();
    for class in classes {
        let template = class.create_template();
        let first_number = first_number + sensors.len();
        sensors.par_extend(
            (first_number..first_number + class.count)
                .into_par_iter()
                .map(|number| SensorSpec {
                    name: format!("sensor-{number}"),
                    site: format!("site-{number}"),
                    coordinates: locate_sensor(number),
                    ..template.clone()
                }),
        );
    }
    sensors
}

/// Returns one more than the highest `N` of any `station-N` in `registry`.
pub fn find_next_station_number(registry: &Registry) -> usize {
    find_next_number(
        "station-",
        registry.list_stations().map(|station| &station.name),
    )
}

/// Returns one more than the highest `N` of any `sensor-N` in `registry`.
pub fn find_next_sensor_number(registry: &Registry) -> usize {
    find_next_number(
        "sensor-",
        registry.list_sensors().map(|(_, sensor)| &sensor.name),
    )
}

fn find_next_number<'a>(prefix: &str, names: impl Iterator<Item = &'a String>) -> usize {
    let numbers = names.filter_map(|name| name.strip_prefix(prefix)?.parse::<u32>().ok());
    numbers.max().map_or(0, |number| number as usize + 1)
}

/// Returns point `number` of the R2 low-discrepancy sequence in a square, rounded to about 1 m.
fn spread_point(corner: Coordinates, side_degrees: f64, number: usize) -> Coordinates {
    const PLASTIC_RATIO: f64 = 1.324_717_957_244_746;
    let compute_axis = |start: f64, step: f64, limit: f64| {
        let degrees = start + side_degrees * (0.5 + step * number as f64).fract();
        (degrees.clamp(-limit, limit) * 1e5).round() / 1e5
    };
    Coordinates {
        latitude: compute_axis(corner.latitude, 1.0 / PLASTIC_RATIO, 90.0),
        longitude: compute_axis(
            corner.longitude,
            1.0 / (PLASTIC_RATIO * PLASTIC_RATIO),
            180.0,
        ),
    }
}

/// Checks new stations, whose names must not look like each other or like `existing_names`.
pub(crate) fn check_stations<'a>(
    stations: &'a [StationSpec],
    existing_names: impl Iterator<Item = &'a str>,
) -> Result<()> {
    for StationSpec { name, .. } in stations {
        check_name(name).map_err(|cause| anyhow!("station id: {cause}"))?;
    }
    check_distinct_names(
        "station",
        stations.iter().map(|station| &station.name),
        existing_names,
    )
}

/// Names are also file names, so letter case does not distinguish them. `existing_names` may collide.
fn check_distinct_names<'a>(
    kind: &str,
    new_names: impl Iterator<Item = &'a String>,
    existing_names: impl Iterator<Item = &'a str>,
) -> Result<()> {
    let mut names: HashMap<String, &str> = existing_names
        .map(|name| (fold_identifier(name), name))
        .collect();
    for name in new_names {
        if let Some(other) = names.insert(fold_identifier(name), name) {
            bail!("{kind} id {name:?} is already in use as {other:?}");
        }
    }
    Ok(())
}

/// Checks new sensors, whose names must not look like each other or like `existing_names`.
pub(crate) fn check_sensors<'a>(
    sensors: &'a [SensorSpec],
    parameters: &Parameters,
    existing_names: impl Iterator<Item = &'a str>,
) -> Result<()> {
    let check_sensor = |sensor: &SensorSpec| -> Result<(), String> {
        check_name(&sensor.name)?;
        check_name(&sensor.site)?;
        check_variables(&sensor.variables)?;
        check_sample_period(sensor.sample_period_ms)?;
        check_audible_station_count(match sensor.audible_stations.len() {
            0 => sensor.audible_station_count,
            count => count,
        })?;
        let layout = WindowLayout {
            slot_count: parameters.quorum.slot_count() as u8,
            window_length: sensor.window_length.unwrap_or(1),
            witness_length: parameters.witness_length,
        };
        layout
            .validate()
            .map_err(|error| format!("window_length is {}: {error}", layout.window_length))
    };
    sensors.par_iter().try_for_each(|sensor| {
        check_sensor(sensor)
            .map_err(anyhow::Error::msg)
            .with_context(|| format!("sensor {:?}", sensor.name))
    })?;
    let existing_names = Vec::from_iter(existing_names);
    check_leading_zeros(sensors, &existing_names)?;
    check_distinct_names(
        "sensor",
        sensors.iter().map(|sensor| &sensor.name),
        existing_names.into_iter(),
    )
}

/// Fails if the id of one of `sensors` is the same number as one of `existing_names`. A spreadsheet
/// saves `0100` as `100`.
fn check_leading_zeros(sensors: &[SensorSpec], existing_names: &[&str]) -> Result<()> {
    fn get_number(name: &str) -> Option<&str> {
        (name.bytes().all(|byte| byte.is_ascii_digit())).then(|| name.trim_start_matches('0'))
    }
    let numbers = (existing_names.iter()).filter_map(|name| Some((get_number(name)?, *name)));
    let numbers = HashMap::<_, _>::from_iter(numbers);
    for SensorSpec { name, .. } in sensors {
        if let Some(other) = get_number(name).and_then(|number| numbers.get(number))
            && other != name
        {
            bail!(
                "sensor id {name:?} differs from {other:?} only by leading zeros; format the \
                 spreadsheet's column as text, or choose another id"
            );
        }
    }
    Ok(())
}

/// Checks that `name` is not empty, not too long and free of control characters.
pub fn check_name(name: &str) -> Result<(), String> {
    if name.is_empty() {
        Err("the value is empty".to_owned())
    } else if name.len() > MAX_NAME_BYTES {
        Err(format!(
            "the value has {} bytes; the limit is {MAX_NAME_BYTES}",
            name.len()
        ))
    } else if name.contains(char::is_control) {
        Err(format!("{name:?} contains a control character"))
    } else {
        Ok(())
    }
}

pub(crate) fn check_variables(variables: &[Variable]) -> Result<(), String> {
    if !(1..=MAX_CHANNELS).contains(&variables.len()) {
        return Err(format!(
            "there are {} variables; expected 1 to {MAX_CHANNELS}",
            variables.len()
        ));
    }
    for (index, variable) in variables.iter().enumerate() {
        check_name(&variable.name)?;
        if !variable.unit.is_empty() {
            check_name(&variable.unit)?;
        }
        if variables[..index]
            .iter()
            .any(|other| other.name == variable.name)
        {
            return Err(format!("variable {:?} is listed twice", variable.name));
        }
    }
    Ok(())
}

pub(crate) fn check_sample_period(period_ms: u64) -> Result<(), String> {
    match u32::try_from(period_ms) {
        Ok(1..) => Ok(()),
        _ => Err(format!(
            "the sample period is {period_ms} ms; expected 1 ms to 49 days"
        )),
    }
}

pub(crate) fn check_audible_station_count(count: usize) -> Result<(), String> {
    match count {
        1..=MAX_RELAYS => Ok(()),
        _ => Err(format!(
            "there are {count} audible stations; expected 1 to {MAX_RELAYS}"
        )),
    }
}

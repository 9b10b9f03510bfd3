//! Resolves the parameters that select sensors and a time range.

use std::collections::BTreeSet;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;

use pastnet_client::rows::SeriesFilter;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Coordinates, Sensor};
use pastnet_protocol::{CellId, SensorId};
use pastnet_replica::{QuorumStatus, count_expected_readings};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::catalog::Catalog;
use crate::error::{ApiError, ApiResult};
use crate::limits;
use crate::parameters::{Parameters, Parsed};
use crate::state::ReadPermit;
use crate::view::{ScopedWriter, View};
use pastnet_evidence::{Reading, Registry};

/// Selects the named sensors and those of the named sites, or else all, and keeps the ones that meet
/// every other condition.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SensorFilter {
    /// Sensor ids.
    #[param(required = false, example = json!(["sensor-0"]))]
    sensor: Vec<String>,
    /// Site ids. Selects the rows that any device took while it was at the site.
    #[param(required = false)]
    pub site: Vec<String>,
    /// Only this variable, and the sensors that measure it or have a rating that derives it.
    pub variable: Option<String>,
    /// Only sensors with this attribute, as `NAME:VALUE`. One value of each name must match.
    #[param(value_type = Vec<String>, required = false)]
    attribute: Vec<Parsed<Attribute>>,
    /// Only sensors within `WEST,SOUTH,EAST,NORTH`, in degrees, the boundary included.
    #[param(value_type = Option<String>)]
    bbox: Option<Parsed<BoundingBox>>,
    /// Only the sensors of this cell, so that parts of the basin can be fetched in parallel.
    #[param(value_type = Option<u16>)]
    pub cell: Option<Parsed<u16>>,
}

struct Attribute {
    name: String,
    value: String,
}

impl FromStr for Attribute {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, value) = text.split_once(':').ok_or("expected NAME:VALUE")?;
        Ok(Self {
            name: name.into(),
            value: value.into(),
        })
    }
}

struct BoundingBox([f64; 4]);

impl FromStr for BoundingBox {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers: Option<Vec<f64>> = text
            .split(',')
            .map(|number| number.trim().parse().ok())
            .collect();
        let is_valid = |[west, south, east, north]: &[f64; 4]| {
            [west, east]
                .iter()
                .all(|longitude| longitude.abs() <= 180.0)
                && -90.0 <= *south
                && south <= north
                && *north <= 90.0
        };
        (numbers.and_then(|numbers| numbers.try_into().ok()).filter(is_valid).map(Self))
            .ok_or("expected WEST,SOUTH,EAST,NORTH with longitudes within 180, latitudes within 90, and SOUTH at most NORTH")
    }
}

impl BoundingBox {
    /// As in GeoJSON, a box whose west is greater than its east crosses the antimeridian.
    fn contains(&self, point: Coordinates) -> bool {
        let ([west, south, east, north], longitude) = (self.0, point.longitude);
        let has_longitude = if west <= east {
            (west..=east).contains(&longitude)
        } else {
            west <= longitude || longitude <= east
        };
        has_longitude && (south..=north).contains(&point.latitude)
    }
}

impl SensorFilter {
    pub fn has_names(&self) -> bool {
        !self.sensor.is_empty() || !self.site.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        !self.has_names()
            && self.variable.is_none()
            && self.attribute.is_empty()
            && self.bbox.is_none()
            && self.cell.is_none()
    }

    fn matches(&self, catalog: &Catalog, id: SensorId) -> bool {
        let sensor = catalog.get_sensor(id);
        let has_value = |Parsed(attribute): &Parsed<Attribute>| {
            sensor.attributes.get(&attribute.name) == Some(&attribute.value)
        };
        let has_attribute = |name: &str| {
            (self.attribute.iter())
                .any(|attribute| attribute.0.name == name && has_value(attribute))
        };
        self.attribute
            .iter()
            .all(|attribute| has_attribute(&attribute.0.name))
            && (self.bbox.as_ref()).is_none_or(|bbox| {
                sensor
                    .coordinates
                    .is_some_and(|point| bbox.0.contains(point))
            })
            && self.cell.is_none_or(|cell| cell.0 == id.cell().0)
    }

    /// Returns the filter of the selected sensors' rows.
    pub fn create_series_filter(&self, catalog: &Catalog) -> SeriesFilter {
        let sensors = self
            .sensor
            .iter()
            .flat_map(|name| catalog.list_named_sensors(name));
        SeriesFilter {
            sites: self.site.iter().cloned().collect(),
            sensors: sensors.collect(),
            variables: self.variable.iter().cloned().collect(),
        }
    }

    /// Returns the selected sensors, ascending. A name that nothing has is an error, as a typo would be.
    pub fn find_sensors(&self, catalog: &Catalog) -> ApiResult<Vec<SensorId>> {
        self.select_sensors(catalog, true)
    }

    /// As [`Self::find_sensors`], but an unknown sensor, site, variable or attribute selects nothing unless `requires_names`.
    pub fn select_sensors(
        &self,
        catalog: &Catalog,
        requires_names: bool,
    ) -> ApiResult<Vec<SensorId>> {
        for name in self.sensor.iter().filter(|_| requires_names) {
            find_sensor(catalog, name)?;
        }
        let series = self.create_series_filter(catalog);
        let mut sensors = series.sensors.clone();
        for name in &self.site {
            match catalog.find_site(name) {
                Some(index) => sensors.extend(&catalog.sites[index].sensors),
                None if requires_names => {
                    return Err(ApiError::not_found(catalog.describe_unknown_site(name)));
                }
                None => {}
            }
        }
        let mut sensors: Vec<SensorId> = match self.has_names() {
            true => sensors.into_iter().collect(),
            false => catalog.sensors_by_id.clone(),
        };
        if let Some(variable) = &self.variable {
            sensors.retain(|id| !catalog.select_spans(&series, *id).is_empty());
            if sensors.is_empty() && requires_names {
                return Err(ApiError::not_found(format!(
                    "no selected sensor measures the variable {variable:?}"
                )));
            }
        }
        let has_any = |is_match: &dyn Fn(&Sensor) -> bool| {
            sensors.iter().any(|id| is_match(catalog.get_sensor(*id)))
        };
        let mut names = self.attribute.iter().map(|attribute| &attribute.0.name);
        if let Some(name) = names.find(|name| {
            requires_names && !has_any(&|sensor| sensor.attributes.contains_key(*name))
        }) {
            return Err(ApiError::not_found(format!(
                "no selected sensor has the attribute {name:?}"
            )));
        }
        if let Some(Parsed(cell)) = self
            .cell
            .filter(|cell| !catalog.cells.contains(&CellId(cell.0)))
        {
            return Err(ApiError::not_found(format!(
                "cell {cell} is not in the registry"
            )));
        }
        if !self.attribute.is_empty() || self.bbox.is_some() || self.cell.is_some() {
            sensors.retain(|id| self.matches(catalog, *id));
        }
        Ok(sensors)
    }

    /// Returns the selected sensors after a fresh proof of the cells that decide which they are.
    pub async fn resolve(
        &self,
        view: &View,
    ) -> ApiResult<(Arc<Catalog>, Vec<SensorId>, QuorumStatus)> {
        let find_sensors = || view.find_in_catalog(|catalog| self.find_sensors(catalog));
        let mut quorum_status = match self.cell {
            _ if self.has_names() => self.attest_named_sensors(view).await?,
            Some(Parsed(cell)) => {
                find_sensors().await?;
                view.attest_cells([CellId(cell)]).await?
            }
            None => {
                let (_, quorum_status) = view.refresh_catalog().await?;
                let (catalog, mut sensors) = find_sensors().await?;
                sensors.retain(|sensor| view.is_served(sensor.cell()));
                return Ok((catalog, sensors, quorum_status));
            }
        };
        quorum_status.merge(&attest_sites(view, &self.site).await?);
        let (catalog, sensors) = find_sensors().await?;
        Ok((catalog, sensors, quorum_status))
    }

    /// Obtains a fresh proof of the cell of each named sensor, also of one that the other filters
    /// exclude: only its own cell knows its present variables, attributes and location.
    async fn attest_named_sensors(&self, view: &View) -> ApiResult<QuorumStatus> {
        let (mut quorum_status, mut attested_cells) = (QuorumStatus::default(), BTreeSet::new());
        let find_named_sensors = |catalog: &Catalog| {
            self.find_sensors(catalog)?;
            Ok(self.create_series_filter(catalog).sensors)
        };
        loop {
            let (_, sensors) = view.find_in_catalog(find_named_sensors).await?;
            let cells = (sensors.iter().map(|sensor| sensor.cell()))
                .filter(|cell| self.cell.is_none_or(|selected| selected.0 == cell.0));
            let cells = Vec::from_iter(cells.filter(|cell| attested_cells.insert(*cell)));
            if cells.is_empty() {
                return Ok(quorum_status);
            }
            quorum_status.merge(&view.attest_cells(cells).await?);
        }
    }
}

/// Obtains a fresh proof of every cell that has a device or a record of one of `sites`. Such a cell lists all
/// devices of the site, but only a device's own cell knows when it was there.
pub async fn attest_sites(view: &View, sites: &[impl AsRef<str>]) -> ApiResult<QuorumStatus> {
    let (mut quorum_status, mut attested_cells) = (QuorumStatus::default(), BTreeSet::new());
    loop {
        let catalog = view.get_catalog();
        let devices = (sites.iter()).flat_map(|site| catalog.list_site_devices(site.as_ref()));
        let sensors = devices.flat_map(|id| {
            catalog
                .registry
                .list_linked_homes(id)
                .into_iter()
                .chain([id])
        });
        let cells = sensors.map(|id| id.cell());
        let cells = Vec::from_iter(cells.filter(|cell| attested_cells.insert(*cell)));
        if cells.is_empty() {
            return Ok(quorum_status);
        }
        quorum_status.merge(&view.attest_cells(cells).await?);
    }
}

/// The rows that a request selects.
pub struct RowSelection {
    pub catalog: Arc<Catalog>,
    /// Ascending.
    pub sensors: Vec<SensorId>,
    /// Which rows of `sensors` are selected.
    pub series: SeriesFilter,
    pub range_ms: Range<u64>,
    /// Whether quorums attest that no further sensor is selected.
    pub quorum_status: QuorumStatus,
}

impl RowSelection {
    /// Applies `filter`, which may be empty.
    pub async fn from_filter(
        view: &View,
        filter: SensorFilter,
        range_ms: Range<u64>,
    ) -> ApiResult<Self> {
        let (catalog, sensors, quorum_status) = filter.resolve(view).await?;
        Ok(Self {
            series: filter.create_series_filter(&catalog),
            catalog,
            sensors,
            range_ms,
            quorum_status,
        })
    }

    /// Takes a [`SensorFilter`] and a range for an exhibit or its records. It selects at least
    /// one sensor, and not too many readings.
    pub async fn resolve(view: &View, parameters: &mut Parameters) -> ApiResult<Self> {
        let filter: SensorFilter = parameters.take_fields()?;
        if !filter.has_names() {
            return Err(ApiError::invalid(
                "expected at least one of sensor and site",
            ));
        }
        let selection = Self::from_filter(view, filter, parameters.take_range_ms()?).await?;
        match (selection.sensors.len(), selection.count_expected_readings()) {
            (0, _) => Err(ApiError::not_found("no sensor meets all conditions")),
            (..=limits::MAX_SENSORS, ..=limits::MAX_EXPECTED_READINGS) => Ok(selection),
            (sensor_count, reading_count) => Err(ApiError::limit_exceeded(format!(
                "the selection has {sensor_count} sensors and about {reading_count} readings; the limits are {} and {}",
                limits::MAX_SENSORS,
                limits::MAX_EXPECTED_READINGS
            ))),
        }
    }

    /// Writes the selected rows of `readings`, whose verdicts are those of `current`.
    pub fn write_rows<W: std::io::Write + Send>(
        &self,
        writer: &mut ScopedWriter<W>,
        (current, sensor): (&Registry, SensorId),
        readings: &[Reading],
    ) -> ApiResult<()> {
        let registry = (self.catalog).select_registry((&self.series, current), sensor, readings)?;
        Ok(writer.write_readings(registry, sensor, readings)?)
    }

    /// Returns the ranges in which `sensor` has selected rows, ascending.
    pub fn list_ranges(&self, sensor: SensorId) -> Vec<SensorRange> {
        (self.catalog).list_ranges(&self.series, sensor, &self.range_ms)
    }

    /// Returns those of the named `sites` whose devices meet the other conditions. A site's total or
    /// exhibit needs all of its devices, so it is an error if only some of them do.
    pub fn select_whole_sites(&self, sites: Vec<String>) -> ApiResult<Vec<String>> {
        let mut selected_sites = Vec::new();
        for site in sites {
            let index = self.catalog.find_site(&site);
            let devices = (index.iter()).flat_map(|index| &self.catalog.sites[*index].sensors);
            let (selected, excluded): (Vec<SensorId>, Vec<_>) = devices
                .filter(|id| !self.catalog.select_spans(&self.series, **id).is_empty())
                .partition(|id| self.sensors.binary_search(id).is_ok());
            match (selected.is_empty(), excluded.first()) {
                (true, Some(_)) => {}
                (false, Some(id)) => {
                    return Err(ApiError::invalid(format!(
                        "attribute, bbox or cell excludes sensor {:?} and not the other devices of site {site:?}; expected all or none",
                        self.catalog.get_sensor(*id).name
                    )));
                }
                (_, None) => selected_sites.push(site),
            }
        }
        Ok(selected_sites)
    }

    fn count_expected_readings(&self) -> u64 {
        let definitions = self
            .sensors
            .iter()
            .map(|sensor| self.catalog.get_sensor(*sensor));
        count_expected_readings(definitions, &self.range_ms)
    }

    /// Waits for a permit of the selection's size.
    pub async fn acquire_permit(&self, view: &View) -> ApiResult<ReadPermit> {
        (view.acquire_permit(self.count_expected_readings() > limits::BULK_READING_COUNT)).await
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SensorParameter {
    /// A sensor id.
    #[param(example = "sensor-0")]
    sensor: String,
}

/// Takes the `sensor` parameter of an endpoint that serves exactly one sensor.
pub async fn resolve_one_sensor(
    view: &View,
    parameters: &mut Parameters,
) -> ApiResult<(Arc<Catalog>, SensorId)> {
    let SensorParameter { sensor } = parameters.take_fields()?;
    view.find_in_catalog(|catalog| find_sensor(catalog, &sensor))
        .await
}

pub fn find_sensor(catalog: &Catalog, name: &str) -> ApiResult<SensorId> {
    (catalog.find_sensor(name))
        .ok_or_else(|| ApiError::not_found(format!("sensor {name:?} is not in the registry")))
}

//! Resolves the parameters that select sensors and a time range.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use pastnet_client::rows::{ChannelSpan, SeriesFilter, intersect_ranges};
use pastnet_evidence::read::SensorRange;
use pastnet_protocol::{CellId, SensorId};
use pastnet_replica::{QuorumStatus, count_expected_readings, create_range};
use rangemap::RangeSet;
use serde::Deserialize;
use utoipa::IntoParams;

use super::conditions::{Attribute, BoundingBox, Conditions};
use crate::catalog::{Catalog, clip_spans};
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
    /// Only the rows whose sensor had this attribute at their timestamp, as `NAME:VALUE`. One value of each name must match.
    #[param(value_type = Vec<String>, required = false)]
    attribute: Vec<Parsed<Attribute>>,
    /// Only the rows whose sensor was within `WEST,SOUTH,EAST,NORTH`, in degrees, the boundary included.
    #[param(value_type = Option<String>)]
    bbox: Option<Parsed<BoundingBox>>,
    /// Only the sensors of this cell, so that parts of the basin can be fetched in parallel.
    #[param(value_type = Option<u16>)]
    pub cell: Option<Parsed<u16>>,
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

    pub fn create_conditions(&self) -> Conditions {
        Conditions {
            attributes: self.attribute.iter().map(|it| it.0.clone()).collect(),
            bbox: self.bbox.map(|it| it.0),
        }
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
        let conditions = self.create_conditions();
        if requires_names && let Some(name) = conditions.find_unknown_name(catalog, &sensors) {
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
        sensors.retain(|id| {
            self.cell.is_none_or(|cell| cell.0 == id.cell().0)
                && conditions.matches_in_range(catalog, *id, &(0..u64::MAX))
        });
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
    pub conditions: Conditions,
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
        let (catalog, mut sensors, quorum_status) = filter.resolve(view).await?;
        let conditions = filter.create_conditions();
        sensors.retain(|id| conditions.matches_in_range(&catalog, *id, &range_ms));
        Ok(Self {
            conditions,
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

    /// Returns the timestamps at which the rows of `sensor` are outside the scope or fail the conditions.
    pub fn list_excluded_ranges(&self, sensor: SensorId) -> RangeSet<u64> {
        let mut excluded_ms = self.catalog.list_hidden_ranges(sensor);
        if !self.conditions.is_empty() {
            let descriptions = (self.catalog.list_descriptions(sensor))
                .filter(|(range_ms, it)| !range_ms.is_empty() && !self.conditions.matches(it));
            excluded_ms.extend(descriptions.map(|(range_ms, _)| range_ms));
        }
        excluded_ms
    }

    /// Returns the parts of `ranges`, which are of `sensor`, that are not excluded.
    pub fn clip_ranges(&self, sensor: SensorId, ranges: Vec<SensorRange>) -> Vec<SensorRange> {
        if self.conditions.is_empty() {
            return ranges;
        }
        let (excluded_ms, mut parts) = (self.list_excluded_ranges(sensor), Vec::new());
        for range_ms in ranges.iter().map(|it| it.from_ms..it.to_ms) {
            parts.extend((excluded_ms.gaps(&range_ms)).map(|it| create_range(sensor, &it)));
        }
        parts
    }

    /// Returns the ranges in which `sensor` has selected rows, ascending.
    pub fn list_ranges(&self, sensor: SensorId) -> Vec<SensorRange> {
        let ranges = (self.catalog).list_ranges(&self.series, sensor, &self.range_ms);
        self.clip_ranges(sensor, ranges)
    }

    /// Returns the parts of the spans of `sensor` that have selected rows, at any time.
    pub fn select_spans(&self, sensor: SensorId) -> Vec<ChannelSpan<'_>> {
        let spans = self.catalog.select_spans(&self.series, sensor);
        clip_spans(spans, &self.list_excluded_ranges(sensor))
    }

    /// Returns whether the conditions select all rows of `spans` in the range, or none. A total or an exhibit
    /// of `subject` cannot leave some out, so anything else is an error.
    fn select_all_or_none(&self, subject: &str, spans: &[ChannelSpan<'_>]) -> ApiResult<bool> {
        // Whether the device was in service in each part, and whether the part is selected.
        let mut parts = Vec::new();
        for span in spans {
            let (id, span_ms) = (
                span.sensor,
                intersect_ranges(&span.range_ms, &self.range_ms),
            );
            let end_ms = (self.catalog.registry.get_end_of_service_ms(id)).unwrap_or(u64::MAX);
            for (own_ms, description) in self.catalog.list_descriptions(id) {
                let part_ms = intersect_ranges(&own_ms, &span_ms);
                let service_ms = intersect_ranges(&part_ms, &(description.installed_at_ms..end_ms));
                let is_selected =
                    self.sensors.binary_search(&id).is_ok() && self.conditions.matches(description);
                if !part_ms.is_empty() {
                    parts.push((!service_ms.is_empty(), is_selected, id));
                }
            }
        }
        if parts.is_empty() {
            let is_selected =
                |span: &ChannelSpan<'_>| self.sensors.binary_search(&span.sensor).is_ok();
            return Ok(
                spans.is_empty() || self.conditions.is_empty() && spans.iter().any(is_selected)
            );
        } else if parts.iter().any(|(is_in_service, ..)| *is_in_service) {
            parts.retain(|(is_in_service, ..)| *is_in_service);
        }
        let (selected, excluded): (Vec<_>, Vec<_>) = parts.into_iter().partition(|part| part.1);
        match (selected.is_empty(), excluded.first()) {
            (false, Some(&(.., id))) => Err(ApiError::invalid(format!(
                "attribute, bbox or cell excludes rows of sensor {:?} and not all rows of {subject} in the range; \
                 expected all or none, so choose a shorter range or other conditions",
                self.catalog.get_sensor(id).name
            ))),
            (_, excluded) => Ok(excluded.is_none()),
        }
    }

    /// Returns those of `sites` whose rows in the range meet the other conditions. Fails if only some do.
    pub fn select_whole_sites(&self, sites: Vec<String>) -> ApiResult<Vec<String>> {
        let mut selected_sites = Vec::new();
        for site in sites {
            let index = self.catalog.find_site(&site);
            let devices = (index.iter()).flat_map(|index| &self.catalog.sites[*index].sensors);
            let spans = devices.flat_map(|id| self.catalog.select_spans(&self.series, *id));
            let spans = Vec::from_iter(spans.filter(|span| span.site == site));
            if self.select_all_or_none(&format!("site {site:?}"), &spans)? {
                selected_sites.push(site);
            }
        }
        Ok(selected_sites)
    }

    /// Like [`Self::select_whole_sites`], for the sensors that the request names.
    pub fn select_whole_sensors(&self) -> ApiResult<Vec<SensorId>> {
        let mut selected_sensors = Vec::new();
        for &id in (self.sensors.iter()).filter(|id| self.series.sensors.contains(id)) {
            if self.select_all_or_none("that sensor", &self.catalog.list_spans(id))? {
                selected_sensors.push(id);
            }
        }
        Ok(selected_sensors)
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

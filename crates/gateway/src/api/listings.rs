//! Sensors and stations, paged by name.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::Path;
use axum::extract::rejection::PathRejection;

use pastnet_client::rows::format_timestamp;
use pastnet_protocol::SensorId;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::selection::{SensorFilter, find_sensor};
use crate::catalog::Catalog;
use crate::error::{ApiError, ApiResult};
use crate::parameters::{PageSize, Parameters, Parsed};
use crate::view::View;

const DEFAULT_PAGE_SIZE: usize = 1000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageRequest {
    /// Only items with this text in an id, site, variable or region, in any letter case.
    search: Option<String>,
    /// The `next_after` of the previous page.
    after: Option<String>,
    /// Items per page. The default is 1,000 in JSON, and all in other formats.
    #[param(value_type = Option<u32>, minimum = 1, maximum = 100_000)]
    pub limit: Option<Parsed<PageSize>>,
}

#[derive(Serialize, ToSchema)]
pub struct Page<T> {
    items: Vec<T>,
    /// The `after` of the next page, or null on the last one.
    next_after: Option<String>,
}

impl PageRequest {
    /// Returns whether the item `id` is on this page or a later one. `texts` are searched besides `id`.
    pub fn matches<'a>(&self, id: &'a String, texts: impl IntoIterator<Item = &'a String>) -> bool {
        let has_text = |search: String| {
            ([id].into_iter().chain(texts)).any(|text| text.to_lowercase().contains(&search))
        };
        self.after.as_ref().is_none_or(|after| id > after)
            && self
                .search
                .as_deref()
                .map(str::to_lowercase)
                .is_none_or(has_text)
    }

    pub fn build_page<T>(
        &self,
        mut matching: impl Iterator<Item = T>,
        get_id: impl Fn(&T) -> &String,
    ) -> Json<Page<T>> {
        let limit = self.limit.map_or(DEFAULT_PAGE_SIZE, |limit| limit.0.0);
        let items: Vec<T> = matching.by_ref().take(limit).collect();
        let next_after = matching
            .next()
            .and(items.last())
            .map(|item| get_id(item).clone());
        Json(Page { items, next_after })
    }
}

/// In degrees of WGS 84.
#[derive(Clone, Copy, Serialize, ToSchema)]
pub struct Coordinates {
    pub latitude: f64,
    pub longitude: f64,
}

impl From<pastnet_evidence::Coordinates> for Coordinates {
    fn from(
        pastnet_evidence::Coordinates {
            latitude,
            longitude,
        }: pastnet_evidence::Coordinates,
    ) -> Self {
        Self {
            latitude,
            longitude,
        }
    }
}

#[derive(Serialize, ToSchema)]
pub struct Variable {
    name: String,
    unit: String,
}

impl From<&pastnet_evidence::Variable> for Variable {
    fn from(variable: &pastnet_evidence::Variable) -> Self {
        Self {
            name: variable.name.clone(),
            unit: variable.unit.clone(),
        }
    }
}

/// The time in which one channel of a device has one site, variable and unit, or in which ratings
/// derive one variable from it.
#[derive(Serialize, ToSchema)]
pub struct ChannelSpan {
    pub sensor: String,
    pub site: String,
    pub variable: String,
    pub unit: String,
    /// Null for a channel's first span.
    pub from_ms: Option<u64>,
    /// Null for a channel's present span.
    pub to_ms: Option<u64>,
    /// The stage's variable if `variable` is derived, and null if it is measured.
    derived_from: Option<String>,
    /// The ids of a derived variable's ratings, in the order of their first use.
    pub ratings: Vec<String>,
}

impl ChannelSpan {
    pub fn new(catalog: &Catalog, span: &pastnet_client::rows::ChannelSpan<'_>) -> Self {
        Self {
            sensor: catalog.get_sensor(span.sensor).name.clone(),
            site: span.site.to_owned(),
            variable: span.variable.name.clone(),
            unit: span.variable.unit.clone(),
            from_ms: Some(span.range_ms.start).filter(|from_ms| *from_ms > 0),
            to_ms: Some(span.range_ms.end).filter(|to_ms| *to_ms < u64::MAX),
            derived_from: span.stage.map(|stage| stage.name.clone()),
            ratings: catalog.list_rating_ids(span, &span.range_ms),
        }
    }
}

#[derive(Serialize, ToSchema)]
pub struct Sensor {
    id: String,
    site: String,
    coordinates: Option<Coordinates>,
    /// The present channels of the payload.
    variables: Vec<Variable>,
    /// The past and present sites, variables and units, by channel and time, and then the derived ones.
    spans: Vec<ChannelSpan>,
    /// The further columns of the sensor table.
    attributes: BTreeMap<String, String>,
    sample_period_ms: u64,
    #[schema(format = DateTime)]
    installed_at: String,
    predecessor: Option<String>,
    successor: Option<String>,
    cell: String,
    notaries: Vec<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Station {
    id: String,
    region: String,
    coordinates: Option<Coordinates>,
    cells: Vec<String>,
}

/// Sensors, by id
#[utoipa::path(
    get, path = "/api/v1/sensors", params(SensorFilter, PageRequest),
    responses((status = OK, description = "One page.", body = Page<Sensor>)),
)]
pub async fn list_sensors(view: View, mut parameters: Parameters) -> ApiResult<Json<Page<Sensor>>> {
    let (filter, request): (SensorFilter, PageRequest) =
        (parameters.take_fields()?, parameters.take_fields()?);
    parameters.reject_unknown()?;
    let (catalog, selected, _) = filter.resolve(&view).await?;
    let conditions = filter.create_conditions();
    let matching = catalog.sensors.iter().filter(|id| {
        let sensor = catalog.get_sensor(**id);
        let derived = (catalog.list_derived_spans(**id).iter()).map(|span| &span.variable);
        let texts = sensor
            .variables
            .iter()
            .chain(derived)
            .map(|variable| &variable.name);
        selected.binary_search(id).is_ok()
            && conditions.matches(sensor)
            && request.matches(&sensor.name, texts.chain([&sensor.site]))
    });
    Ok(request.build_page(
        matching.map(|id| describe_sensor(&catalog, *id)),
        |sensor| &sensor.id,
    ))
}

/// One sensor
#[utoipa::path(
    get, path = "/api/v1/sensors/{id}", params(("id" = String, Path, example = "sensor-0")),
    responses((status = OK, description = "The sensor.", body = Sensor)),
)]
pub async fn get_sensor(
    view: View,
    name: Result<Path<String>, PathRejection>,
    parameters: Parameters,
) -> ApiResult<Json<Sensor>> {
    parameters.reject_unknown()?;
    let Path(name) = name.map_err(|rejection| ApiError::invalid(rejection.body_text()))?;
    let (catalog, sensor) = (view.find_in_catalog(|catalog| find_sensor(catalog, &name))).await?;
    Ok(Json(describe_sensor(&catalog, sensor)))
}

/// Stations, by id
#[utoipa::path(
    get, path = "/api/v1/stations", params(PageRequest),
    responses((status = OK, description = "One page.", body = Page<Station>)),
)]
pub async fn list_stations(
    view: View,
    mut parameters: Parameters,
) -> ApiResult<Json<Page<Station>>> {
    let request: PageRequest = parameters.take_fields()?;
    parameters.reject_unknown()?;
    let registry = &view.refresh_catalog().await?.0.registry;
    let mut stations: Vec<_> = (registry
        .list_stations()
        .filter(|station| request.matches(&station.name, [&station.region])))
    .collect();
    stations.sort_by_key(|station| &station.name);
    let cells = registry.list_cells();
    let stations = stations.into_iter().map(|station| {
        let served = (cells.iter()).filter(|cell| registry.get_slot(**cell, station.id).is_some());
        Station {
            id: station.name.clone(),
            region: station.region.clone(),
            coordinates: station.coordinates.map(Into::into),
            cells: served.map(|cell| cell.0.to_string()).collect(),
        }
    });
    Ok(request.build_page(stations, |station| &station.id))
}

fn describe_sensor(catalog: &Catalog, id: SensorId) -> Sensor {
    let (registry, sensor) = (&catalog.registry, catalog.get_sensor(id));
    let get_name = |other: Option<SensorId>| {
        other
            .filter(|id| catalog.has_sensor(*id))
            .map(|id| catalog.get_sensor(id).name.clone())
    };
    let members = registry.get_members(id.cell()).unwrap_or_default();
    Sensor {
        id: sensor.name.clone(),
        site: sensor.site.clone(),
        coordinates: sensor.coordinates.map(Into::into),
        variables: sensor.variables.iter().map(Into::into).collect(),
        spans: (catalog.list_spans(id).iter())
            .map(|span| ChannelSpan::new(catalog, span))
            .collect(),
        attributes: sensor.attributes.clone(),
        sample_period_ms: sensor.sample_period_ms,
        installed_at: format_timestamp(sensor.installed_at_ms),
        predecessor: get_name(sensor.predecessor),
        successor: get_name(
            registry
                .get_successor(id)
                .filter(|_| catalog.is_present(id)),
        ),
        cell: id.cell().0.to_string(),
        notaries: (members
            .iter()
            .map(|member| catalog.get_station_label(registry, member.station)))
        .collect(),
    }
}

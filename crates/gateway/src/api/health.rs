//! The deployment's health, as `pastnet status` assesses it, and the sensors that need a visit.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use pastnet_client::rows::{Format, escape_csv, format_timestamp};
use pastnet_health::Health;
use pastnet_protocol::{CellId, SensorId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::readings::get_content_type;
use crate::error::{ApiError, ApiResult};
use crate::parameters::Parameters;
use crate::state::Gateway;
use crate::view::View;

const MAX_HEALTH_AGE: Duration = Duration::from_secs(5);

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum ListFormat {
    Json,
    Csv,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ListParameters {
    /// The format of the body. The default is `json`.
    #[param(inline)]
    format: Option<ListFormat>,
}

#[derive(Serialize, ToSchema)]
struct SilentSensor<'a> {
    sensor: &'a str,
    site: &'a str,
    latitude: Option<f64>,
    longitude: Option<f64>,
    /// `null` if no reading has ever arrived.
    #[schema(format = DateTime)]
    last_reading: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct SilentSensorList<'a> {
    /// The sensors that `items` cannot have, because no station of their cell serves.
    unknown_sensor_count: usize,
    items: Vec<SilentSensor<'a>>,
    /// Those sensors, any of which can be silent. Their `last_reading` is `null`.
    unknown_items: Vec<SilentSensor<'a>>,
}

pub(super) async fn refresh_health(view: &View) -> Arc<Health> {
    tokio::join!(view.refresh_catalog(), view.get_health(MAX_HEALTH_AGE)).1
}

/// Health, as `pastnet status` assesses it
#[utoipa::path(get, path = "/api/v1/health", responses((status = OK, description = "The assessment.", body = Object)))]
pub async fn get_health(view: View, parameters: Parameters) -> ApiResult {
    parameters.reject_unknown()?;
    Ok(Json(&*refresh_health(&view).await).into_response())
}

/// The sensors whose readings are overdue or have never arrived
#[utoipa::path(
    get, path = "/api/v1/silent-sensors", params(ListParameters),
    responses((status = OK, description = "The sensors of the served cells. In CSV, `state` is `silent`, or `unknown` if the cell has no quorum.", content((SilentSensorList = "application/json"), ("text/csv")))),
)]
pub async fn list_silent_sensors(view: View, mut parameters: Parameters) -> ApiResult {
    let ListParameters { format } = parameters.take_fields()?;
    parameters.reject_unknown()?;
    let health = refresh_health(&view).await;
    let catalog = view.get_catalog();
    let registry = &catalog.registry;
    let describe_sensor = |(id, last_reading_ms): (SensorId, Option<u64>)| {
        let sensor = registry.get_sensor(id).filter(|_| catalog.is_present(id))?;
        Some(SilentSensor {
            sensor: &sensor.name,
            site: &sensor.site,
            latitude: sensor.coordinates.map(|point| point.latitude),
            longitude: sensor.coordinates.map(|point| point.longitude),
            last_reading: last_reading_ms.map(format_timestamp),
        })
    };
    let items = health.list_unreported_sensors().filter_map(describe_sensor);
    let unknown_items = (health.cells.iter().filter(|cell| cell.serving_count == 0))
        .flat_map(|cell| registry.list_cell_sensors(CellId(cell.id)))
        .filter(|(id, _)| !registry.is_sensor_retired(*id))
        .filter_map(|(id, _)| describe_sensor((id, None)));
    if !matches!(format, Some(ListFormat::Csv)) {
        return Ok(Json(SilentSensorList {
            unknown_sensor_count: health.unknown_sensor_count,
            items: items.collect(),
            unknown_items: unknown_items.collect(),
        })
        .into_response());
    }
    let mut text = "sensor,site,latitude,longitude,last_reading,state\n".to_owned();
    let rows =
        (items.map(|item| (item, "silent"))).chain(unknown_items.map(|item| (item, "unknown")));
    for (item, state) in rows {
        let [sensor, site] = [item.sensor, item.site].map(escape_csv);
        let [latitude, longitude] = [item.latitude, item.longitude].map(|degrees| {
            degrees
                .map(|degrees| degrees.to_string())
                .unwrap_or_default()
        });
        let last_reading = item.last_reading.unwrap_or_default();
        text += &format!("{sensor},{site},{latitude},{longitude},{last_reading},{state}\n");
    }
    Ok((get_content_type(Format::Csv), text).into_response())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct StationParameter {
    #[param(example = "station-0")]
    station: String,
}

#[derive(Serialize, ToSchema)]
pub struct NameList {
    items: Vec<String>,
}

/// The sensors in service that the plan puts in radio range of a station
#[utoipa::path(
    get, path = "/api/v1/audible-sensors", params(StationParameter),
    responses((status = OK, description = "Their ids, by the deployment's `coverage` file.", body = NameList)),
)]
pub async fn list_audible_sensors(
    State(gateway): State<Arc<Gateway>>,
    mut parameters: Parameters,
) -> ApiResult<Json<NameList>> {
    let StationParameter { station: name } = parameters.take_fields()?;
    parameters.reject_unknown()?;
    let catalog = gateway.get_catalog();
    let station = (catalog
        .registry
        .list_stations()
        .find(|station| station.name == name))
    .ok_or_else(|| ApiError::not_found(format!("no station has the id {name:?}")))?;
    let coverage = tokio::task::block_in_place(|| {
        gateway
            .deployment
            .load_current_coverage(&gateway.client.get_registry())
    })
    .map_err(|_| ApiError::not_found("the gateway's deployment has no readable `coverage` file"))?;
    let is_audible = |id: &&SensorId| {
        coverage.get_audible_stations(**id).contains(&station.id)
            && !catalog.registry.is_sensor_retired(**id)
    };
    let sensors = catalog.sensors.iter().filter(is_audible);
    let items = sensors
        .map(|id| catalog.get_sensor(*id).name.clone())
        .collect();
    Ok(Json(NameList { items }))
}

//! Sites, sensors and stations, paged by name.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use pastnet_client::get_station_name;
use pastnet_client::rows::format_timestamp;
use pastnet_evidence::Station;
use pastnet_protocol::SensorId;
use serde_json::{Value, json};

use super::selection::find_sensor;
use crate::catalog::Catalog;
use crate::error::{ApiError, ApiResult};
use crate::parameters::Parameters;
use crate::state::{CATALOG_MAX_AGE, Gateway};

const DEFAULT_PAGE_SIZE: usize = 1000;

struct PageRequest {
    /// In lower case.
    search: String,
    after: Option<String>,
    limit: usize,
}

impl PageRequest {
    fn parse(mut parameters: Parameters) -> ApiResult<Self> {
        let request = Self {
            search: parameters
                .take_text("search")?
                .unwrap_or_default()
                .to_lowercase(),
            after: parameters.take_text("after")?,
            limit: parameters.take_limit()?.unwrap_or(DEFAULT_PAGE_SIZE),
        };
        parameters.reject_unknown().map(|()| request)
    }

    /// Returns whether the item `id` is on this page or a later one. `texts` are searched besides `id`.
    fn matches<'a>(&self, id: &'a String, texts: impl IntoIterator<Item = &'a String>) -> bool {
        self.after.as_ref().is_none_or(|after| id > after)
            && [id]
                .into_iter()
                .chain(texts)
                .any(|text| text.to_lowercase().contains(&self.search))
    }

    fn build_page(&self, mut matching: impl Iterator<Item = Value>) -> Json<Value> {
        let items: Vec<Value> = matching.by_ref().take(self.limit).collect();
        let next_after = matching
            .next()
            .and(items.last())
            .map(|item| item["id"].clone());
        Json(json!({ "items": items, "next_after": next_after }))
    }
}

pub async fn list_sites(
    State(gateway): State<Arc<Gateway>>,
    parameters: Parameters,
) -> ApiResult<Json<Value>> {
    let request = PageRequest::parse(parameters)?;
    let (catalog, _) = gateway.refresh_catalog(CATALOG_MAX_AGE).await;
    Ok(request.build_page(
        catalog
            .sites
            .iter()
            .filter(|site| request.matches(&site.name, []))
            .map(|site| {
                let sensors: Vec<_> = site
                    .sensors
                    .iter()
                    .map(|sensor| &catalog.get_sensor(*sensor).name)
                    .collect();
                json!({ "id": site.name, "coordinates": site.coordinates, "sensors": sensors })
            }),
    ))
}

pub async fn list_sensors(
    State(gateway): State<Arc<Gateway>>,
    parameters: Parameters,
) -> ApiResult<Json<Value>> {
    let request = PageRequest::parse(parameters)?;
    let (catalog, _) = gateway.refresh_catalog(CATALOG_MAX_AGE).await;
    let matching = catalog.sensors.iter().filter(|id| {
        let sensor = catalog.get_sensor(**id);
        request.matches(
            &sensor.name,
            sensor
                .variables
                .iter()
                .map(|variable| &variable.name)
                .chain([&sensor.site]),
        )
    });
    Ok(request.build_page(matching.map(|id| describe_sensor(&catalog, *id))))
}

pub async fn get_sensor(
    State(gateway): State<Arc<Gateway>>,
    name: Result<Path<String>, PathRejection>,
    parameters: Parameters,
) -> ApiResult<Json<Value>> {
    parameters.reject_unknown()?;
    let Path(name) = name.map_err(|rejection| ApiError::invalid(rejection.body_text()))?;
    let (catalog, sensor) = gateway
        .find_in_catalog(|catalog| find_sensor(catalog, &name))
        .await?;
    Ok(Json(describe_sensor(&catalog, sensor)))
}

pub async fn list_stations(
    State(gateway): State<Arc<Gateway>>,
    parameters: Parameters,
) -> ApiResult<Json<Value>> {
    let request = PageRequest::parse(parameters)?;
    let (catalog, _) = gateway.refresh_catalog(CATALOG_MAX_AGE).await;
    let registry = &catalog.registry;
    let mut stations: Vec<&Station> = registry
        .list_stations()
        .filter(|station| request.matches(&station.name, [&station.region]))
        .collect();
    stations.sort_by_key(|station| &station.name);
    let cells = registry.list_cells();
    Ok(request.build_page(stations.into_iter().map(|station| {
        let served = cells.iter().filter(|cell| registry.get_slot(**cell, station.id).is_some());
        let cells: Vec<String> = served.map(|cell| cell.0.to_string()).collect();
        json!({ "id": station.name, "region": station.region, "coordinates": station.coordinates, "cells": cells })
    })))
}

fn describe_sensor(catalog: &Catalog, id: SensorId) -> Value {
    let (registry, sensor) = (&catalog.registry, catalog.get_sensor(id));
    let get_name = |other: Option<SensorId>| Some(&registry.get_sensor(other?)?.name);
    let members = registry.get_members(id.cell()).unwrap_or_default();
    json!({
        "id": sensor.name,
        "site": sensor.site,
        "coordinates": sensor.coordinates,
        "variables": sensor.variables,
        "sample_period_ms": sensor.sample_period_ms,
        "installed_at": format_timestamp(sensor.installed_at_ms),
        "predecessor": get_name(sensor.predecessor),
        "successor": get_name(registry.get_successor(id)),
        "cell": id.cell().0.to_string(),
        "notaries": members.iter().map(|member| get_station_name(registry, member.station)).collect::<Vec<_>>(),
    })
}

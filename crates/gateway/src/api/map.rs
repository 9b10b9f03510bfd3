//! Everything that the dashboard shows about the whole deployment, in one response.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use axum::Json;
use axum::response::IntoResponse;
use pastnet_client::get_station_name;
use pastnet_client::rows::format_timestamp;
use pastnet_evidence::{Coordinates, Registry};
use pastnet_health::{
    CellDeclaration, CellHealth, DeploymentState, Health, StationHealth, StationState,
};
use pastnet_protocol::CellId;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::health::refresh_health;
use crate::catalog::Catalog;
use crate::error::ApiResult;
use crate::parameters::Parameters;
use crate::view::View;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct MapParameters {
    /// The `layout` of an earlier response. If it is unchanged, the layers hold only their `states`.
    known_layout: Option<String>,
}

#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum MarkerState {
    Healthy,
    /// A silent sensor, or a station with a problem.
    Warning,
    /// A sensor of which no reading has ever arrived.
    Unheard,
    Declared,
    /// A station that does not answer, or a sensor whose cell has no quorum.
    Unknown,
    Retired,
}

/// Parallel arrays, which are a third of the size of 40,000 objects.
#[derive(Default, Serialize, ToSchema)]
struct MapLayer<'a> {
    ids: Vec<&'a str>,
    latitudes: Vec<Option<f32>>,
    longitudes: Vec<Option<f32>>,
    /// The first cell of a station, or `null` if it only relays.
    cells: Vec<Option<u16>>,
    /// Empty for stations.
    sites: Vec<&'a str>,
    /// The other sites at which a sensor has been. Empty for stations.
    former_sites: Vec<Vec<&'a str>>,
    /// Empty for stations.
    variables: Vec<Vec<&'a str>>,
    /// Each as `name: value`. Empty for stations.
    attributes: Vec<Vec<String>>,
    states: Vec<MarkerState>,
}

impl<'a> MapLayer<'a> {
    fn add_marker(&mut self, id: &'a str, coordinates: Option<Coordinates>, cell: Option<u16>) {
        self.ids.push(id);
        self.latitudes
            .push(coordinates.map(|point| point.latitude as f32));
        self.longitudes
            .push(coordinates.map(|point| point.longitude as f32));
        self.cells.push(cell);
    }
}

#[derive(Serialize, ToSchema)]
struct Problem<'a> {
    description: &'static str,
    subjects: &'a [String],
}

/// A change of the station that holds a slot.
#[derive(Serialize, ToSchema)]
struct StationReplacement {
    cell: u16,
    predecessor: String,
    successor: String,
}

#[derive(Serialize, ToSchema)]
struct BasinMap<'a> {
    #[schema(format = DateTime)]
    as_of: String,
    state: DeploymentState,
    root_fingerprint: String,
    time_zone: Option<&'a str>,
    /// Whether the token is limited to some sites. The response then has no station.
    is_limited: bool,
    /// Changes with each registry record that concerns the token's sites.
    layout: String,
    /// The most severe one first.
    problems: Vec<Problem<'a>>,
    cell_health: &'a [CellHealth],
    station_health: &'a [StationHealth],
    cell_declarations: &'a [CellDeclaration],
    replacements: Vec<StationReplacement>,
    /// The cells that this gateway does not serve. The response omits their sensors and stations.
    unserved_cell_count: usize,
    /// Those that are not retired.
    sensor_count: usize,
    /// Those of them that may or may not be silent, because no station of their cell serves.
    unknown_sensor_count: usize,
    /// The length of `/api/v1/silent-sensors`.
    silent_sensor_count: usize,
    stations: MapLayer<'a>,
    sensors: MapLayer<'a>,
}

/// The deployment's state, and the position and state of every station and sensor
#[utoipa::path(get, path = "/api/v1/map", params(MapParameters), responses((status = OK, description = "The layers.", body = BasinMap)))]
pub async fn get_map(view: View, mut parameters: Parameters) -> ApiResult {
    let MapParameters { known_layout } = parameters.take_fields()?;
    parameters.reject_unknown()?;
    let health = refresh_health(&view).await;
    let catalog = view.get_catalog();
    let registry = &catalog.registry;
    let root_fingerprint = registry.fingerprint().to_string();
    // The assessment may be older than the registry, and so have other stations.
    let mut hasher = DefaultHasher::new();
    let stations: Vec<_> = health
        .stations
        .iter()
        .map(|station| station.station.0)
        .collect();
    (&root_fingerprint, stations).hash(&mut hasher);
    let layout = match view.is_limited() {
        // The number of all records would show the activity at other sites.
        true => {
            for sensors in
                (catalog.sensors_by_id).chunk_by(|left, right| left.cell() == right.cell())
            {
                (
                    sensors,
                    registry.list_relevant_record_ids(sensors[0].cell(), sensors),
                )
                    .hash(&mut hasher);
            }
            format!("{:x}", hasher.finish())
        }
        false => format!("{}-{:x}", registry.len(), hasher.finish()),
    };
    let needs_layout = known_layout.as_ref() != Some(&layout);
    let problems = health.problems.iter().map(|(cause, subjects)| Problem {
        description: cause.get_description(),
        subjects,
    });
    let map = BasinMap {
        as_of: format_timestamp(health.as_of_ms),
        state: health.state,
        root_fingerprint,
        time_zone: registry.get_time_zone(),
        layout,
        problems: problems.collect(),
        cell_health: &health.cells,
        station_health: &health.stations,
        cell_declarations: &health.cell_declarations,
        replacements: match view.is_limited() {
            true => Vec::new(),
            false => list_replacements(registry, &health),
        },
        is_limited: view.is_limited(),
        unserved_cell_count: (catalog.cells.iter())
            .filter(|cell| !view.is_served(**cell))
            .count(),
        sensor_count: health.sensor_count,
        unknown_sensor_count: health.unknown_sensor_count,
        silent_sensor_count: health.list_unreported_sensors().count(),
        stations: build_station_layer(registry, &health, needs_layout),
        sensors: build_sensor_layer(&view, &catalog, &health, needs_layout),
    };
    Ok(Json(map).into_response())
}

fn list_replacements(registry: &Registry, health: &Health) -> Vec<StationReplacement> {
    let list_cell_replacements = |cell: u16| {
        let tenures = registry.list_tenures(CellId(cell));
        tenures.iter().filter_map(move |tenure| {
            let next = (tenures.iter())
                .filter(|next| next.slot == tenure.slot && next.generation > tenure.generation)
                .min_by_key(|next| next.generation)?;
            Some(StationReplacement {
                cell,
                predecessor: get_station_name(registry, tenure.station),
                successor: get_station_name(registry, next.station),
            })
        })
    };
    let cells = health.cells.iter().map(|cell| cell.id);
    cells.flat_map(list_cell_replacements).collect()
}

fn build_station_layer<'a>(
    registry: &Registry,
    health: &'a Health,
    needs_layout: bool,
) -> MapLayer<'a> {
    let mut layer = MapLayer::default();
    let degraded: HashSet<&String> = health.problems.values().flatten().collect();
    for station in &health.stations {
        layer.states.push(match station.state {
            _ if registry.get_capture_period(station.station).is_some() => MarkerState::Declared,
            StationState::Unknown => MarkerState::Unknown,
            StationState::Serving if !degraded.contains(&station.id) => MarkerState::Healthy,
            _ => MarkerState::Warning,
        });
        if needs_layout {
            let coordinates = registry
                .get_station(station.station)
                .and_then(|station| station.coordinates);
            let cell = health
                .cells
                .iter()
                .find(|cell| cell.stations.contains(&station.id));
            layer.add_marker(&station.id, coordinates, cell.map(|cell| cell.id));
        }
    }
    layer
}

fn build_sensor_layer<'a>(
    view: &View,
    catalog: &'a Catalog,
    health: &Health,
    needs_layout: bool,
) -> MapLayer<'a> {
    let (mut layer, registry) = (MapLayer::default(), &catalog.registry);
    let unreported: HashMap<_, _> = health.list_unreported_sensors().collect();
    let available_cells: HashSet<u16> = (health.cells.iter())
        .filter(|cell| cell.serving_count >= cell.quorum_size)
        .map(|cell| cell.id)
        .collect();
    let sensors = (catalog.sensors_by_id.iter()).map(|id| (*id, catalog.get_sensor(*id)));
    for (id, sensor) in sensors.filter(|(id, _)| view.is_served(id.cell())) {
        layer.states.push(match unreported.get(&id) {
            _ if (registry.get_compromise_time_ms(id))
                .is_some_and(|at_ms| catalog.has_rows_from(id, at_ms)) =>
            {
                MarkerState::Declared
            }
            _ if registry.is_sensor_retired(id) || !catalog.is_present(id) => MarkerState::Retired,
            _ if !available_cells.contains(&id.cell().0) => MarkerState::Unknown,
            Some(Some(_)) => MarkerState::Warning,
            Some(None) => MarkerState::Unheard,
            None => MarkerState::Healthy,
        });
        if needs_layout {
            layer.add_marker(&sensor.name, sensor.coordinates, Some(id.cell().0));
            layer.sites.push(&sensor.site);
            let sites = catalog
                .list_descriptions(id)
                .map(|(_, description)| &*description.site);
            let former_sites = BTreeSet::from_iter(sites.filter(|site| *site != sensor.site));
            layer.former_sites.push(Vec::from_iter(former_sites));
            let attributes = sensor.attributes.iter();
            layer.attributes.push(
                attributes
                    .map(|(name, value)| format!("{name}: {value}"))
                    .collect(),
            );
            let derived = (catalog.list_derived_spans(id).iter()).map(|span| &span.variable);
            layer.variables.push(
                (sensor.variables.iter().chain(derived))
                    .map(|variable| &*variable.name)
                    .collect(),
            );
        }
    }
    layer
}

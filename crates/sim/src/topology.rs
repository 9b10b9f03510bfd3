//! The deployment that a scenario describes, and the scenario's view of it once it is provisioned.

use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Context, Result};
use pastnet_deployment::{Coverage, DeploymentSpec};
use pastnet_evidence::Registry;
use pastnet_protocol::{CellId, Quorum, SensorId, StationId};

use crate::scenario::{Scenario, SensorClass};

/// Returns the specification of the deployment that `scenario` runs on.
pub fn create_deployment_spec(scenario: &Scenario) -> Result<DeploymentSpec> {
    let convert_class = |class: &SensorClass| pastnet_deployment::SensorClass {
        count: class.count,
        sample_period_ms: class.sample_period.ms,
        window_length: class.get_window_length(),
        variable_count: class.channels,
        audible_station_count: class.audible_stations,
    };
    let shape = &scenario.deployment;
    let classes: Vec<_> = scenario.sensors.iter().map(convert_class).collect();
    let mut spec = DeploymentSpec::generate_with_classes(shape.stations, &classes);
    spec.cell_count = shape.cells;
    for station in spec
        .stations
        .iter_mut()
        .take(shape.unreliable_stations.unwrap_or(0))
    {
        station.reliability = Some(0.5);
    }
    let parameters = &mut spec.parameters;
    parameters.quorum = Quorum::new(
        shape.f.unwrap_or(parameters.quorum.f),
        shape.k.unwrap_or(parameters.quorum.k),
    )?;
    for (interval, parameter_ms) in [
        (
            shape.testimony_interval,
            &mut parameters.testimony_interval_ms,
        ),
        (shape.seal_interval, &mut parameters.seal_interval_ms),
        (
            shape.witness_retention,
            &mut parameters.witness_retention_ms,
        ),
        (
            shape.max_delivery_delay,
            &mut spec.delivery_limit.max_delay_ms,
        ),
    ] {
        *parameter_ms = interval.map_or(*parameter_ms, |interval| interval.ms);
    }
    Ok(spec)
}

/// One sensor of a scenario.
#[derive(Clone)]
pub struct SensorPlan {
    pub id: SensorId,
    pub name: String,
    pub class: Arc<SensorClass>,
    pub window_length: u8,
    pub audible_stations: Vec<StationId>,
}

/// The stations, cells and sensors of a scenario.
pub struct Topology {
    /// The registry as it was provisioned.
    pub registry: Arc<Registry>,
    /// With the replacements and recoveries published so far.
    latest_registry: Mutex<Arc<Registry>>,
    /// Ascending by id.
    pub sensors: Vec<SensorPlan>,
}

impl Topology {
    /// Assigns `sensor-0`, `sensor-1` and so on to the scenario's classes, in order.
    pub fn new(scenario: &Scenario, registry: Arc<Registry>, coverage: &Coverage) -> Result<Self> {
        let classes = scenario
            .sensors
            .iter()
            .flat_map(|class| std::iter::repeat_n(Arc::new(class.clone()), class.count));
        let mut sensors = Vec::new();
        for (number, class) in classes.enumerate() {
            let name = format!("sensor-{number}");
            let id = registry
                .find_sensor(&name)
                .with_context(|| format!("the deployment has no {name}"))?;
            let window_length = registry
                .get_sensor(id)
                .with_context(|| format!("{name} has no definition"))?
                .window_length;
            sensors.push(SensorPlan {
                id,
                name,
                class,
                window_length,
                audible_stations: coverage.get_audible_stations(id).to_vec(),
            });
        }
        sensors.sort_by_key(|sensor| sensor.id);
        Ok(Self {
            latest_registry: Mutex::new(registry.clone()),
            registry,
            sensors,
        })
    }

    /// Returns the registry with the changes of membership published so far.
    pub fn get_latest_registry(&self) -> Arc<Registry> {
        self.latest_registry
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .clone()
    }

    /// Notes that a change of membership has been published.
    pub fn update_registry(&self, registry: Arc<Registry>) {
        *self
            .latest_registry
            .lock()
            .unwrap_or_else(PoisonError::into_inner) = registry;
    }

    /// Returns the index of `sensor` in `sensors`.
    pub fn find_sensor(&self, sensor: SensorId) -> Option<usize> {
        self.sensors
            .binary_search_by_key(&sensor, |plan| plan.id)
            .ok()
    }

    /// Returns the index of `cell` among the deployment's cells.
    pub fn find_cell(&self, cell: CellId) -> usize {
        self.registry
            .list_cells()
            .partition_point(|other| *other < cell)
    }

    /// Returns the sensors of `cell`.
    pub fn list_cell_sensors(&self, cell: CellId) -> &[SensorPlan] {
        let start = self
            .sensors
            .partition_point(|sensor| sensor.id.cell() < cell);
        let end = self
            .sensors
            .partition_point(|sensor| sensor.id.cell() <= cell);
        &self.sensors[start..end]
    }

    /// Returns the stations of `cell`, by slot.
    pub fn list_members(&self, cell: CellId) -> impl Iterator<Item = StationId> {
        self.registry
            .get_members(cell)
            .unwrap_or_default()
            .iter()
            .map(|member| member.station)
    }

    /// Returns the name of a provisioned `station`, or a description of a later one.
    pub fn get_station_name(&self, station: StationId) -> &str {
        self.registry
            .get_station(station)
            .map_or("a successor station", |station| &station.name)
    }
}

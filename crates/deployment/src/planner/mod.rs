//! Decides regions, cells, audible stations and each sensor's cell.

mod availability;
mod capture;
mod cells;
mod disk;
mod fire;
mod layout;
mod load;
mod radio;
mod report;
mod window_cost;

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use pastnet_evidence::{Registry, Station};
use pastnet_protocol::{CellId, StationId};
use rayon::prelude::*;
use smallvec::SmallVec;

pub use cells::{Candidate, MIN_NOTARY_RELIABILITY, choose_cell_count, form_cells};
pub use disk::estimate_daily_disk_bytes;
pub use fire::SMALL_FIRE_KM;
pub use layout::{FireReport, Layout, Swap};
use load::LoadTable;
pub use load::MAX_CELLS_PER_RELAY;
pub use radio::{RadioPlan, RadioSettings};
pub use report::{CaptureRisk, PlanReport};

use crate::coverage::{Coverage, StationList};
use crate::geography::{Point, SpatialIndex, convert_to_point, partition_points};
use crate::spec::{Coordinates, SensorSpec, StationSpec};

/// Returns each station's region. Stations without one are split into `slot_count` areas.
pub fn assign_regions(stations: &[StationSpec], slot_count: usize) -> Vec<String> {
    let mut regions: Vec<String> = stations
        .iter()
        .map(|station| station.region.clone().unwrap_or_default())
        .collect();
    let mut points = list_points(stations.iter().map(|station| station.coordinates));
    points.retain(|(index, _)| regions[*index].is_empty());
    for (number, area) in partition_points(&mut points, slot_count, &|_| 1.0)
        .into_iter()
        .enumerate()
    {
        for index in area {
            regions[index] = format!("area-{number}");
        }
    }
    regions
}

/// Returns indexed points. Items without coordinates lie on a line outside the sphere, in order.
fn list_points(coordinates: impl Iterator<Item = Option<Coordinates>>) -> Vec<(usize, Point)> {
    let locate = |(index, coordinates): (usize, Option<Coordinates>)| {
        (
            index,
            coordinates.map_or([4.0 + index as f64, 0.0, 0.0], convert_to_point),
        )
    };
    coordinates.enumerate().map(locate).collect()
}

/// The cells and the stations in service, and their expected load.
pub struct Topology<'a> {
    registry: &'a Registry,
    stations: Vec<&'a Station>,
    cells: Vec<CellId>,
    loads: LoadTable,
    sensor_count: usize,
}

impl<'a> Topology<'a> {
    /// Derives the topology of an existing deployment.
    pub fn new(registry: &'a Registry, coverage: &Coverage) -> Self {
        let is_in_service = |station: &&Station| registry.is_station_in_service(station.id);
        let stations: Vec<&Station> = registry.list_stations().filter(is_in_service).collect();
        let indices: BTreeMap<StationId, usize> =
            stations.iter().map(|station| station.id).zip(0..).collect();
        let cells = registry.list_cells();
        let mut loads = LoadTable::new(cells.len(), stations.len());
        let mut sensor_count = 0;
        for (cell_index, cell) in cells.iter().enumerate() {
            for (id, sensor) in registry
                .list_cell_sensors(*cell)
                .filter(|(id, _)| !registry.is_sensor_retired(*id))
            {
                let relays = coverage
                    .get_audible_stations(id)
                    .iter()
                    .filter_map(|station| indices.get(station).copied());
                loads.add_sensor(cell_index, compute_rate(sensor.sample_period_ms), relays);
                sensor_count += 1;
            }
        }
        Self {
            registry,
            stations,
            cells,
            loads,
            sensor_count,
        }
    }

    /// Returns the cell and the audible stations of each of `sensors`. None joins one of `closed_cells`.
    pub fn assign_sensors(
        &mut self,
        sensors: &[SensorSpec],
        closed_cells: &[CellId],
    ) -> Result<Vec<(CellId, StationList)>> {
        let indices = 0..self.cells.len();
        self.loads.closed_cells = indices
            .filter(|it| closed_cells.contains(&self.cells[*it]))
            .collect();
        ensure!(
            self.loads.closed_cells.len() < self.cells.len(),
            "the deployment has no cell that can take sensors"
        );
        let points = list_points(self.stations.iter().map(|station| station.coordinates));
        let relays = self.find_relays(sensors, &points)?;
        let get_rate = |index: usize| compute_rate(sensors[index].sample_period_ms);
        // A sensor is placed at the centroid of its relays, which keeps each relay in few areas.
        let locate_sensor = |(index, relays): (usize, &SmallVec<[usize; 4]>)| {
            let sum_axis = |axis: usize| {
                relays
                    .iter()
                    .map(|relay| points[*relay].1[axis])
                    .sum::<f64>()
            };
            (
                index,
                [0, 1, 2].map(|axis| sum_axis(axis) / relays.len() as f64),
            )
        };
        let mut sensor_points: Vec<_> = relays.par_iter().enumerate().map(locate_sensor).collect();
        let areas = partition_points(&mut sensor_points, self.cells.len(), &get_rate);
        let target_load = self
            .loads
            .compute_target_load((0..sensors.len()).map(get_rate).sum());
        let mut assignments = vec![(CellId::default(), StationList::new()); sensors.len()];
        for (area_index, area) in areas.into_iter().enumerate() {
            for index in area {
                // In a new deployment each area becomes one cell's.
                let cell_index = match self.sensor_count {
                    0 if closed_cells.is_empty() => area_index,
                    _ => self
                        .loads
                        .choose_cell(get_rate(index), &relays[index], target_load),
                };
                self.loads
                    .add_sensor(cell_index, get_rate(index), relays[index].iter().copied());
                let stations = relays[index]
                    .iter()
                    .map(|relay| self.stations[*relay].id)
                    .collect();
                assignments[index] = (self.cells[cell_index], stations);
            }
        }
        self.sensor_count += sensors.len();
        Ok(assignments)
    }

    /// Returns the indices of each sensor's audible stations.
    fn find_relays(
        &self,
        sensors: &[SensorSpec],
        points: &[(usize, Point)],
    ) -> Result<Vec<SmallVec<[usize; 4]>>> {
        let spatial_index = SpatialIndex::new(points);
        let indices: HashMap<&str, usize> = self
            .stations
            .iter()
            .map(|station| station.name.as_str())
            .zip(0..)
            .collect();
        let has_coordinates = self
            .stations
            .iter()
            .any(|station| station.coordinates.is_some());
        let find_sensor_relays = |(sensor_index, sensor): (usize, &SensorSpec)| {
            if sensor.audible_stations.is_empty() {
                let point = match sensor.coordinates.filter(|_| has_coordinates) {
                    Some(coordinates) => convert_to_point(coordinates),
                    None => points[(self.sensor_count + sensor_index) % points.len()].1,
                };
                return Ok(spatial_index
                    .find_nearest(point, sensor.audible_station_count)
                    .into());
            }
            let find_station = |name: &String| {
                let context = || {
                    format!(
                        "sensor {:?} hears {name:?}, which is not a station in service",
                        sensor.name
                    )
                };
                indices.get(name.as_str()).copied().with_context(context)
            };
            sensor.audible_stations.iter().map(find_station).collect()
        };
        sensors
            .par_iter()
            .enumerate()
            .map(find_sensor_relays)
            .collect()
    }
}

/// Returns readings per second.
fn compute_rate(sample_period_ms: u64) -> f64 {
    1000.0 / sample_period_ms as f64
}

//! The fire risk of a deployment's present cells, and the moves that lower it.

use std::fmt;

use pastnet_evidence::{Coordinates, Registry, Station};
use pastnet_protocol::{CellId, SensorId, StationId};
use rayon::prelude::*;

use super::cells::{Candidate, MIN_NOTARY_RELIABILITY};
use super::fire::{FireModel, LARGE_FIRE_KM, SMALL_FIRE_KM};
use crate::coverage::Coverage;
use crate::geography::{convert_to_point, get_enclosing_radius_km};

/// A fire of this radius is local: it spares a sensor that is a typical radio range from its relays.
const LOCAL_FIRE_KM: f64 = 5.0;
const MAX_NAMED_SENSORS: usize = 5;

/// The members and the relays in service, with the cells as indices into them.
pub struct Layout<'a> {
    registry: &'a Registry,
    stations: Vec<&'a Station>,
    cell_ids: Vec<CellId>,
    cells: Vec<Vec<usize>>,
}

/// Two stations whose successors should exchange locations.
pub struct Swap<'a> {
    pub stations: [&'a Station; 2],
    /// The share of the large fires that stop a cell after this swap and those before it.
    pub risk: f64,
}

/// What fires can do to a deployment. `Display` prints it for an operator.
#[derive(Clone, Debug, PartialEq)]
pub struct FireReport {
    /// The members that no figure includes, because they have no coordinates.
    pub unlocated_count: usize,
    /// The cells that a small fire can stop, each with the least radius in km that does, ascending by that.
    pub exposed_cells: Vec<(CellId, f64)>,
    /// The shares of the small and of the large fires that stop a cell.
    pub risks: [f64; 2],
    /// The number of sensors whose relays one local fire can destroy, and the names of the most exposed.
    pub exposed_sensors: (usize, Vec<String>),
}

impl<'a> Layout<'a> {
    pub fn new(registry: &'a Registry) -> Self {
        let cell_ids = registry.list_cells();
        let list_members = |cell: &CellId| {
            let members = registry.get_members(*cell).unwrap_or_default().iter();
            Vec::from_iter(members.map(|member| member.station))
        };
        let members = Vec::from_iter(cell_ids.iter().map(list_members));
        let is_listed = |station: &&Station| {
            registry.is_station_in_service(station.id)
                || members.iter().flatten().any(|id| *id == station.id)
        };
        let stations = Vec::from_iter(registry.list_stations().filter(is_listed));
        let find_index = |id: &StationId| stations.iter().position(|station| station.id == *id);
        let cells = Vec::from_iter(
            members
                .iter()
                .map(|ids| ids.iter().filter_map(find_index).collect()),
        );
        Self {
            registry,
            stations,
            cell_ids,
            cells,
        }
    }

    fn list_coordinates(&self) -> Vec<Option<Coordinates>> {
        self.stations
            .iter()
            .map(|station| station.coordinates)
            .collect()
    }

    fn get_loss_count(&self) -> usize {
        self.registry.parameters().quorum.f.into()
    }

    fn create_report_model(&self, radius_km: f64) -> FireModel {
        FireModel::for_report(&self.list_coordinates(), self.get_loss_count(), radius_km)
    }

    /// Returns the risks to the cells and, by `coverage`, to the sensors.
    pub fn report_fires(&self, coverage: &Coverage) -> FireReport {
        let (small, large) = rayon::join(
            || self.create_report_model(SMALL_FIRE_KM),
            || self.create_report_model(LARGE_FIRE_KM),
        );
        let find_radius = |(id, members): (&CellId, &Vec<usize>)| {
            Some((*id, small.find_stopping_radius_km(members, SMALL_FIRE_KM)?))
        };
        let mut exposed_cells = Vec::from_iter(
            self.cell_ids
                .iter()
                .zip(&self.cells)
                .filter_map(find_radius),
        );
        exposed_cells.sort_by(|left, right| left.1.total_cmp(&right.1));
        let sensors = self.list_exposed_sensors(coverage, LOCAL_FIRE_KM);
        let named = sensors
            .iter()
            .take(MAX_NAMED_SENSORS)
            .filter_map(|(id, _)| self.registry.get_sensor(*id));
        FireReport {
            unlocated_count: (self.cells.iter().flatten())
                .filter(|index| self.stations[**index].coordinates.is_none())
                .count(),
            exposed_cells,
            risks: [small, large].map(|model| model.compute_risk(&self.cells)),
            exposed_sensors: (
                sensors.len(),
                named.map(|sensor| sensor.name.clone()).collect(),
            ),
        }
    }

    /// Returns the sensors in service whose relays all lie in a disc with a radius below `limit_km`, each
    /// with the least such radius, ascending by that. Relays without coordinates count as far apart.
    pub fn list_exposed_sensors(&self, coverage: &Coverage, limit_km: f64) -> Vec<(SensorId, f64)> {
        let registry = self.registry;
        let find_radius = |sensor: SensorId| {
            let mut relays = coverage.get_audible_stations(sensor).to_vec();
            relays.first()?;
            relays.retain(|relay| registry.is_station_in_service(*relay));
            if relays.len() <= 1 {
                return Some((sensor, 0.0));
            }
            let locations = relays
                .iter()
                .filter_map(|relay| registry.get_station(*relay)?.coordinates);
            Some((
                sensor,
                get_enclosing_radius_km(
                    &Vec::from_iter(locations.map(convert_to_point)),
                    relays.len(),
                    limit_km,
                )?,
            ))
        };
        let sensors = Vec::from_iter(registry.list_sensors().map(|(id, _)| id));
        let in_service = sensors
            .into_par_iter()
            .filter(|id| !registry.is_sensor_retired(*id));
        let mut exposed: Vec<_> = in_service.filter_map(find_radius).collect();
        exposed.par_sort_by(|left, right| left.1.total_cmp(&right.1));
        exposed
    }

    /// Returns up to `max_count` swaps of different stations, each the best after those before it.
    /// A swap is within one region, and between reliable stations.
    pub fn propose_swaps(&self, max_count: usize) -> Vec<Swap<'a>> {
        let search = FireModel::for_search(&self.list_coordinates(), self.get_loss_count());
        let report = self.create_report_model(LARGE_FIRE_KM);
        let is_movable = |index: &usize| {
            let station = self.stations[*index];
            station.coordinates.is_some()
                && Candidate::from(station).reliability >= MIN_NOTARY_RELIABILITY
        };
        let mut movable = Vec::from_iter((0..self.stations.len()).filter(is_movable));
        let (mut cells, mut swaps) = (self.cells.clone(), Vec::new());
        let swap_members = |members: &[usize], (first, second): (usize, usize)| {
            let swap = |it: &usize| {
                [(first, second), (second, first)]
                    .iter()
                    .find(|pair| pair.0 == *it)
                    .map_or(*it, |pair| pair.1)
            };
            Vec::from_iter(members.iter().map(swap))
        };
        while swaps.len() < max_count {
            let costs = Vec::from_iter(cells.iter().map(|members| search.compute_cost(members)));
            let compute_gain = |pair: (usize, usize)| {
                let changed = (cells.iter().zip(&costs))
                    .filter(|(it, _)| it.contains(&pair.0) != it.contains(&pair.1));
                let gains = changed.map(|(members, cost)| {
                    cost - search.compute_cost(&swap_members(members, pair))
                });
                (gains.sum::<f64>(), pair)
            };
            let pairs = movable
                .par_iter()
                .flat_map_iter(|first| movable.iter().map(move |second| (*first, *second)));
            let best = pairs
                .filter(|(first, second)| {
                    first < second && self.stations[*first].region == self.stations[*second].region
                })
                .map(compute_gain)
                .max_by(|left, right| left.0.total_cmp(&right.0));
            let Some((_, pair)) = best.filter(|(gain, _)| *gain > 1e-9) else {
                break;
            };
            cells
                .iter_mut()
                .for_each(|members| *members = swap_members(members, pair));
            movable.retain(|index| ![pair.0, pair.1].contains(index));
            swaps.push(Swap {
                stations: [self.stations[pair.0], self.stations[pair.1]],
                risk: report.compute_risk(&cells),
            });
        }
        swaps
    }

    /// Gives each of the members `lost`, in order, the one of `spares` with which its cell's risk is least,
    /// until none is left. Returns the indices into `spares`.
    pub fn assign_spares(&self, lost: &[StationId], spares: &[Option<Coordinates>]) -> Vec<usize> {
        let model = FireModel::for_search(
            &[&self.list_coordinates(), spares].concat(),
            self.get_loss_count(),
        );
        let (mut cells, mut unused) = (self.cells.clone(), Vec::from_iter(0..spares.len()));
        let assign_spare = |id: &StationId| {
            let find_slot = |members: &[usize]| {
                (members.iter())
                    .position(|it| self.stations.get(*it).is_some_and(|it| it.id == *id))
            };
            let (slot, members) = cells
                .iter_mut()
                .find_map(|members| Some((find_slot(members)?, members)))?;
            let costs = unused.iter().map(|spare| {
                members[slot] = self.stations.len() + spare;
                model.compute_cost(members)
            });
            let (index, _) = costs
                .enumerate()
                .min_by(|left, right| left.1.total_cmp(&right.1))?;
            members[slot] = self.stations.len() + unused[index];
            Some(unused.remove(index))
        };
        lost.iter().map_while(assign_spare).collect()
    }
}

impl fmt::Display for FireReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [small, large] = self.risks.map(|risk| 100.0 * risk);
        write!(
            formatter,
            "fires             {small:.1}% of those with a radius of {SMALL_FIRE_KM} km stop a cell, and {large:.1}% of those with {LARGE_FIRE_KM} km"
        )?;
        if let Some((cell, radius_km)) = self.exposed_cells.first() {
            write!(
                formatter,
                "\nwarning: a fire with a radius of {SMALL_FIRE_KM} km can stop {} cells; {radius_km:.1} km suffice for cell {cell}",
                self.exposed_cells.len()
            )?;
        }
        if self.unlocated_count > 0 {
            write!(
                formatter,
                "\nwarning: {} members have no coordinates, and count as safe from fires",
                self.unlocated_count
            )?;
        }
        if let (count @ 1.., names) = &self.exposed_sensors {
            write!(
                formatter,
                "\nexposed sensors   {count} lose all relays in one fire of {LOCAL_FIRE_KM} km, such as {}; `pastnet risk --list-sensors` lists them",
                names.join(", ").escape_debug()
            )?;
        }
        Ok(())
    }
}

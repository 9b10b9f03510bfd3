//! Resolves a fault's selectors to stations and sensors.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use pastnet_protocol::{SensorId, StationId};
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::{ScheduledFault, Timeline};
use crate::scenario::{SensorSelector, StationSelector};
use crate::topology::Topology;

impl Timeline {
    pub(super) fn select_stations(
        &self,
        selector: &StationSelector,
        fault: &ScheduledFault,
        topology: &Topology,
        random: &mut ChaCha8Rng,
    ) -> Result<BTreeSet<StationId>> {
        let registry = &topology.registry;
        for name in selector.names.iter().flatten() {
            ensure!(
                registry.find_station(name).is_some(),
                "the deployment has no station {name:?}"
            );
        }
        let cells = registry.list_cells();
        let holds_selected_slot = |station| {
            cells
                .iter()
                .enumerate()
                .filter(|(cell_index, _)| selector.cell.is_none_or(|cell| cell == *cell_index))
                .any(|(_, cell)| {
                    let slot = registry.get_slot(*cell, station);
                    slot.is_some_and(|slot| {
                        selector
                            .slots
                            .as_ref()
                            .is_none_or(|slots| slots.contains(&slot.into()))
                    })
                })
        };
        let mut candidates: Vec<_> = (registry.list_stations())
            .filter(|station| {
                selector
                    .names
                    .as_ref()
                    .is_none_or(|names| names.contains(&station.name))
            })
            .filter(|station| {
                selector
                    .region
                    .as_ref()
                    .is_none_or(|region| *region == station.region)
            })
            .filter(|station| {
                selector
                    .unreliable
                    .is_none_or(|expected| station.reliability.is_some() == expected)
            })
            .map(|station| station.id)
            .filter(|station| {
                (selector.cell.is_none() && selector.slots.is_none())
                    || holds_selected_slot(*station)
            })
            .collect();
        let count = shuffle_and_count(&mut candidates, selector.count, selector.fraction, random)?;
        let Some(max_per_cell) = selector.max_per_cell else {
            return Ok(candidates.into_iter().take(count).collect());
        };
        let mut faulty: BTreeSet<_> = (self.faults.iter())
            .filter(|earlier| {
                earlier.impairs_stations()
                    && earlier.start_ms < fault.end_ms
                    && fault.start_ms < earlier.end_ms
            })
            .flat_map(|earlier| earlier.stations.iter().copied())
            .collect();
        let fits = |station: &StationId| {
            let has_capacity = |cell| {
                topology
                    .list_members(cell)
                    .filter(|member| faulty.contains(member))
                    .count()
                    < max_per_cell
            };
            cells
                .iter()
                .all(|cell| registry.get_slot(*cell, *station).is_none() || has_capacity(*cell))
                && faulty.insert(*station)
        };
        Ok(candidates.into_iter().filter(fits).take(count).collect())
    }
}

pub(super) fn select_sensors(
    selector: &SensorSelector,
    topology: &Topology,
    random: &mut ChaCha8Rng,
) -> Result<BTreeSet<SensorId>> {
    for name in selector.names.iter().flatten() {
        ensure!(
            topology.sensors.iter().any(|sensor| sensor.name == *name),
            "the scenario has no sensor {name:?}"
        );
    }
    let cells = topology.registry.list_cells();
    let mut candidates: Vec<_> = (topology.sensors.iter())
        .filter(|sensor| {
            selector
                .names
                .as_ref()
                .is_none_or(|names| names.contains(&sensor.name))
        })
        .filter(|sensor| {
            selector
                .class
                .as_ref()
                .is_none_or(|class| *class == sensor.class.class)
        })
        .filter(|sensor| {
            selector
                .cell
                .is_none_or(|cell_index| cells.get(cell_index) == Some(&sensor.id.cell()))
        })
        .map(|sensor| sensor.id)
        .collect();
    let count = shuffle_and_count(&mut candidates, selector.count, selector.fraction, random)?;
    Ok(candidates.into_iter().take(count).collect())
}

/// Shuffles `candidates` and returns the size of the sample to take from them.
fn shuffle_and_count<T>(
    candidates: &mut [T],
    count: Option<usize>,
    fraction: Option<f64>,
    random: &mut ChaCha8Rng,
) -> Result<usize> {
    candidates.shuffle(random);
    let available = candidates.len();
    let count = count.unwrap_or((available as f64 * fraction.unwrap_or(1.0)).round() as usize);
    ensure!(
        count <= available,
        "count is {count}, but only {available} nodes match"
    );
    Ok(count)
}

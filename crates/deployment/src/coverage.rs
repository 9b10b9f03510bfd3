//! Which stations each sensor reaches by radio. No verdict depends on it, so it is not signed.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use pastnet_evidence::Registry;
use pastnet_protocol::{CellId, SensorId, StationId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::location::is_same_mast;
use crate::succession::find_successor;

const VERSION: u8 = 1;

pub(crate) type StationList = SmallVec<[StationId; 4]>;

/// The audible stations of every sensor.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// By sensor number.
    cells: BTreeMap<CellId, Vec<StationList>>,
}

impl Coverage {
    /// Returns the stations that `sensor` hears, nearest first; none for an unknown sensor.
    pub fn get_audible_stations(&self, sensor: SensorId) -> &[StationId] {
        let stations = self
            .cells
            .get(&sensor.cell())
            .and_then(|cell| cell.get(sensor.number() as usize));
        stations.map_or(&[], |stations| stations)
    }

    /// Returns whether no sensor hears a station.
    pub(crate) fn is_empty(&self) -> bool {
        self.cells.values().flatten().all(StationList::is_empty)
    }

    /// Replaces the stations that `sensor` hears.
    pub fn set_audible_stations(&mut self, sensor: SensorId, stations: StationList) {
        let cell = self.cells.entry(sensor.cell()).or_default();
        let number = sensor.number() as usize;
        cell.resize(cell.len().max(number + 1), StationList::new());
        cell[number] = stations;
    }

    /// Applies the replacements of stations and sensors in `registry`, which other machines may have made.
    /// The sensors that heard a retired station hear its successor, or else another station on its mast.
    pub(crate) fn apply_replacements(&mut self, registry: &Registry) {
        let mut successors = BTreeMap::new();
        let stations = Vec::from_iter(registry.list_stations());
        // A successor has a higher id than its predecessor, so descending order resolves a chain of them.
        for station in stations
            .iter()
            .rev()
            .filter(|it| registry.is_key_revoked(&it.transport_key))
        {
            let successor =
                find_successor(registry, station.id).and_then(|id| registry.get_station(id));
            let successor = successor
                .filter(|it| is_same_mast(it, station) != Some(false))
                .or_else(|| {
                    let mut others = stations
                        .iter()
                        .copied()
                        .filter(|it| registry.is_station_in_service(it.id));
                    others.find(|it| is_same_mast(it, station) == Some(true))
                });
            if let Some(successor) = successor {
                successors.insert(
                    station.id,
                    *successors.get(&successor.id).unwrap_or(&successor.id),
                );
            }
        }
        for station in self.cells.values_mut().flatten().flatten() {
            *station = *successors.get(station).unwrap_or(station);
        }
        for (id, sensor) in registry.list_sensors() {
            if let Some(predecessor) = sensor.predecessor
                && self.get_audible_stations(id).is_empty()
            {
                self.set_audible_stations(id, self.get_audible_stations(predecessor).into());
            }
        }
    }

    pub(crate) fn encode(&self) -> Result<Vec<u8>> {
        Ok(postcard::to_extend(self, vec![VERSION])?)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self> {
        match bytes {
            [VERSION, body @ ..] => Ok(postcard::from_bytes(body)?),
            _ => bail!(
                "the format version is {:?}; expected {VERSION}",
                bytes.first()
            ),
        }
    }
}

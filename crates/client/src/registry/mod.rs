//! Quorum reads and writes of registry records.

mod fetch;
mod sync;
mod writer;

pub(crate) use fetch::{RecordFetch, RegistryView};
pub use sync::RegistrySync;
pub use writer::RegistryWriter;

use pastnet_evidence::Registry;
use pastnet_protocol::{CellId, StationId};

/// Returns the current holders of the slots of `cell`, by slot; none for an unknown cell.
pub fn list_member_stations(registry: &Registry, cell: CellId) -> Vec<StationId> {
    registry
        .get_members(cell)
        .unwrap_or_default()
        .iter()
        .map(|member| member.station)
        .collect()
}

/// Returns the name of `station`, or its number if `registry` does not define it.
pub fn get_station_name(registry: &Registry, station: StationId) -> String {
    registry
        .get_station(station)
        .map_or_else(|| station.to_string(), |station| station.name.clone())
}

//! Which signatures of retiring members a slot stores.
//!
//! A stale disk can only refill if it stores them. It may have given its final list before, so it marks
//! that it has lifted the fence, and later checks its disk like a member that gave no list.

use pastnet_evidence::Registry;
use pastnet_protocol::{CellId, StationId};
use pastnet_storage::FileSystem;

use crate::Result;
use crate::context::Membership;

#[derive(Default)]
pub struct Fence {
    /// The members that are revoked and not yet replaced.
    retiring_stations: Vec<StationId>,
    /// Those of `retiring_stations` that have a marker file.
    lifted_stations: Vec<StationId>,
}

/// Returns the path of the empty file that marks a refill while `station` was retiring.
pub(super) fn get_marker_path(cell: CellId, station: StationId) -> String {
    format!("cell-{}/refilled-{}", cell.0, station.0)
}

impl Fence {
    pub fn update_stations(&mut self, registry: &Registry, membership: &Membership) {
        self.retiring_stations = membership.stations().to_vec();
        (self.retiring_stations).retain(|id| registry.is_station_retiring(membership.cell, *id));
    }

    /// Reads the markers of the retiring members, after writing them if the disk `is_stale`.
    pub fn open_markers(
        &mut self,
        data: &dyn FileSystem,
        cell: CellId,
        is_stale: bool,
    ) -> Result<()> {
        for &station in &self.retiring_stations {
            let path = get_marker_path(cell, station);
            if is_stale {
                data.replace_file(&path, &[])?;
            }
            (self.lifted_stations).extend(data.open_file(&path)?.map(|_| station));
        }
        Ok(())
    }

    /// Returns true if every retiring member has a marker.
    pub fn is_fully_lifted(&self) -> bool {
        self.lifted_stations == self.retiring_stations
    }

    pub fn is_lifted_for(&self, station: StationId) -> bool {
        self.lifted_stations.contains(&station)
    }

    /// Returns true if the disk may hold signatures that a final list of this slot omits.
    pub fn was_lifted(&self) -> bool {
        !self.lifted_stations.is_empty()
    }
}

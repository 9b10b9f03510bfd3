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

/// The empty files that mark a refill while a station was retiring. The data directory and the keys
/// directory each have one, so that the loss or rollback of either does not hide the refill.
pub struct RefillMarkers<'a> {
    pub data: &'a dyn FileSystem,
    pub keys: &'a dyn FileSystem,
    pub cell: CellId,
}

impl RefillMarkers<'_> {
    fn list_paths(&self, station: StationId) -> [(&dyn FileSystem, String); 2] {
        let (cell, station) = (self.cell.0, station.0);
        [
            (self.keys, format!("refilled-{cell}-{station}")),
            (self.data, format!("cell-{cell}/refilled-{station}")),
        ]
    }

    pub(super) fn has_marker(&self, station: StationId) -> Result<bool> {
        for (directory, path) in self.list_paths(station) {
            if directory.open_file(&path)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn write_markers(&self, station: StationId) -> Result<()> {
        for (directory, path) in self.list_paths(station) {
            directory.replace_file(&path, &[])?;
        }
        Ok(())
    }
}

impl Fence {
    pub fn update_stations(&mut self, registry: &Registry, membership: &Membership) {
        self.retiring_stations = membership.stations().to_vec();
        (self.retiring_stations).retain(|id| registry.is_station_retiring(membership.cell, *id));
    }

    /// Reads the markers of the retiring members, after writing them if the disk `is_stale`.
    pub fn open_markers(&mut self, markers: &RefillMarkers<'_>, is_stale: bool) -> Result<()> {
        for &station in &self.retiring_stations {
            if is_stale {
                markers.write_markers(station)?;
            }
            (self.lifted_stations).extend(markers.has_marker(station)?.then_some(station));
        }
        Ok(())
    }

    /// Returns true if every retiring member has a marker.
    pub fn is_fully_lifted(&self) -> bool {
        self.lifted_stations == self.retiring_stations
    }

    pub fn has_retiring_station(&self) -> bool {
        !self.retiring_stations.is_empty()
    }

    pub fn is_lifted_for(&self, station: StationId) -> bool {
        self.lifted_stations.contains(&station)
    }

    /// Returns true if the disk may hold signatures that a final list of this slot omits.
    pub fn was_lifted(&self) -> bool {
        !self.lifted_stations.is_empty()
    }
}

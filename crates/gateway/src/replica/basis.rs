//! The registry state that a stored verdict rests on.

use pastnet_evidence::Registry;
use pastnet_protocol::{CellId, SensorId};
use serde::{Deserialize, Serialize};

/// A stored verdict is valid while the basis of its sensor, [restricted](Self::restrict) to the
/// reading's times, is the same. A delivery limit is no part of it, because a new limit applies only
/// to readings that are received later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    cell: CellBasis,
    compromise_ms: Option<u64>,
    /// The time of each end of service in force, and when the cell stored it.
    service_ends: Vec<(u64, Option<u64>)>,
}

/// A digest of the cell's recoveries and of its station declarations, if they can change a verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellBasis([u8; 16]);

impl CellBasis {
    pub fn new(registry: &Registry, cell: CellId) -> Self {
        let mut captures: Vec<(u16, u32)> = (registry.list_tenures(cell).iter())
            .filter_map(|tenure| {
                Some((
                    tenure.station.0,
                    registry.get_capture_period(tenure.station)?,
                ))
            })
            .collect();
        // Every certificate has `k + 1` undeclared signers while at most `k` stations are declared.
        if captures.len() <= usize::from(registry.parameters().quorum.k) {
            captures.clear();
        }
        let recovery_count = registry.list_recoveries(cell).count();
        let bytes =
            postcard::to_stdvec(&(captures, recovery_count)).expect("integers can be encoded");
        let digest = blake3::hash(&bytes);
        Self(std::array::from_fn(|index| digest.as_bytes()[index]))
    }
}

impl Basis {
    pub fn new(registry: &Registry, cell: CellBasis, sensor: SensorId) -> Self {
        let service_ends = registry.list_service_ends(sensor);
        let mut service_ends: Vec<_> = service_ends
            .map(|(record, end)| {
                (
                    end.at_ms,
                    registry.get_stored_time_ms(record, sensor.cell()),
                )
            })
            .collect();
        service_ends.sort_unstable();
        Self {
            cell,
            compromise_ms: registry.get_compromise_time_ms(sensor),
            service_ends,
        }
    }

    /// Returns the part that matters to readings that were dated and received by `latest_ms`.
    pub fn restrict(&self, latest_ms: u64) -> Self {
        let service_ends = self
            .service_ends
            .iter()
            .filter(|(at_ms, _)| *at_ms <= latest_ms);
        Self {
            cell: self.cell,
            compromise_ms: self.compromise_ms.filter(|at_ms| *at_ms <= latest_ms),
            service_ends: service_ends.copied().collect(),
        }
    }

    /// Returns the least `latest_ms` for which the restricted bases differ, if they differ at all.
    pub fn find_first_difference_ms(&self, other: &Self) -> Option<u64> {
        let times_ms = [self, other].into_iter().flat_map(|basis| {
            (basis.service_ends.iter().map(|(at_ms, _)| *at_ms)).chain(basis.compromise_ms)
        });
        (times_ms.chain([0]))
            .filter(|time_ms| self.restrict(*time_ms) != other.restrict(*time_ms))
            .min()
    }
}

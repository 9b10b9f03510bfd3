//! The part of a [`Health`] that the owner of some sensors may see.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::Registry;
use pastnet_protocol::{CellId, SensorId};

use crate::{Cause, CellDeclaration, CellHealth, DeploymentState, Health};

impl Health {
    /// Returns whether `cells` have quorums, and the state of the ascending `sensors`. It has no station,
    /// and no count to which another sensor contributes.
    pub fn limit_to_sensors(
        &self,
        registry: &Registry,
        cells: &BTreeSet<CellId>,
        sensors: &[SensorId],
    ) -> Self {
        let limit_cell = |cell: &CellHealth| CellHealth {
            id: cell.id,
            stations: Vec::new(),
            serving_count: cell.serving_count,
            copy_count: cell.copy_count,
            quorum_size: cell.quorum_size,
            unsealed_readings: None,
            pending_readings: None,
            oldest_pending_ms: None,
            skipped_samples: None,
            last_seal_ms: cell.last_seal_ms,
        };
        let own_cells = self
            .cells
            .iter()
            .filter(|cell| cells.contains(&CellId(cell.id)));
        let cells = Vec::from_iter(own_cells.map(limit_cell));
        let is_own = |id: &SensorId| sensors.binary_search(id).is_ok();
        let has_own_name = |name: &String| {
            let named = registry.list_named_sensors(name);
            !named.is_empty() && named.iter().all(is_own)
        };
        let serving_counts = Vec::from_iter(
            (sensors
                .iter()
                .filter(|id| !registry.is_sensor_retired(**id)))
            .filter_map(|id| cells.iter().find(|cell| cell.id == id.cell().0))
            .map(|cell| cell.serving_count),
        );
        let declarations = self
            .cell_declarations
            .iter()
            .filter(|it| has_own_name(&it.id));
        let mut health = Self {
            state: DeploymentState::Healthy,
            as_of_ms: self.as_of_ms,
            stations: Vec::new(),
            cells: Vec::new(),
            problems: BTreeMap::new(),
            sensor_count: serving_counts.len(),
            unknown_sensor_count: serving_counts.iter().filter(|count| **count == 0).count(),
            silent_sensors: (self
                .silent_sensors
                .iter()
                .filter(|it| is_own(&it.sensor))
                .cloned())
            .collect(),
            awaited_sensors: self
                .awaited_sensors
                .iter()
                .copied()
                .filter(is_own)
                .collect(),
            off_schedule_sensors: (self
                .off_schedule_sensors
                .iter()
                .filter(|it| has_own_name(it))
                .cloned())
            .collect(),
            cell_declarations: Vec::from_iter(declarations.map(|it| CellDeclaration {
                remedy: None,
                ..it.clone()
            })),
        };
        for cell in cells
            .iter()
            .filter(|cell| cell.serving_count < cell.quorum_size)
        {
            health.add_problem(Cause::CellWithoutQuorum, &format!("cell-{}", cell.id));
        }
        Self { cells, ..health }
    }
}

//! What a deployment may sign while its cells are upgraded from an earlier release one by one.

use std::collections::BTreeSet;

use pastnet_evidence::{Record, Registry};
use pastnet_protocol::CellId;

/// Returns whether some cells may still run release 0.5.0. That ends with `migrate`, or once each cell
/// has a value secret, which that release cannot store.
pub fn is_upgrade_unfinished(registry: &Registry) -> bool {
    let lacks_secret = |cell: &CellId| registry.list_value_secrets(*cell).next().is_none();
    registry.list_complete_confirmations().is_empty()
        && registry.list_cells().iter().any(lacks_secret)
}

/// Returns the cells that must store one of `records` whose version exceeds `max_version`.
pub fn list_cells_needing_upgrade(
    registry: &Registry,
    records: &[Record],
    max_version: u8,
) -> Vec<CellId> {
    let new_records = (records.iter()).filter(|it| it.get_version() > max_version);
    let cells = new_records.flat_map(|record| registry.list_affected_cells(record));
    Vec::from_iter(BTreeSet::from_iter(cells))
}

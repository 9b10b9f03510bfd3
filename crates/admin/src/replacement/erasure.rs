//! Makes a retired station erase its slot secrets, and records the disks that are erased. Its successor
//! vouches with those secrets only while the cell's other disks cannot forge.

use std::collections::BTreeSet;
use std::pin::pin;

use anyhow::Result;
use futures::future::{Either, select};
use pastnet_evidence::read::Request;
use pastnet_evidence::{Record, Registry, Station};
use pastnet_protocol::{CellId, StationId};

use super::OperatorEnvironment;
use super::readiness::parse_status;

/// A station that is being retired is often dead. A gateway repeats the delivery of its revocation.
const DELIVERY_TIMEOUT_MS: u64 = 10_000;

/// Sends `station` the `records` that retire it, after which it gives no custody receipts. No other station
/// would. Returns whether it reports that it has erased its slot secrets.
pub(crate) async fn deliver_retirement(
    environment: &impl OperatorEnvironment,
    station: StationId,
    records: Vec<Record>,
) -> bool {
    let delivery = async {
        let request = Request::PutRecords { records };
        environment.send_request(station, &request).await.ok()?;
        parse_status(environment.send_request(station, &Request::Status).await)
    };
    let timeout = environment.sleep(DELIVERY_TIMEOUT_MS);
    match select(pin!(delivery), pin!(timeout)).await {
        Either::Left((Some(status), _)) => status.has_erased_secrets,
        _ => false,
    }
}

/// Returns the cells whose records do not yet state that the disk of the retired `station` is erased, if
/// `environment` says that it is.
pub(super) fn list_unrecorded_erasure_cells(
    environment: &impl OperatorEnvironment,
    station: &Station,
) -> Vec<CellId> {
    let registry = environment.get_registry();
    let mut cells = registry.list_cells();
    cells.retain(|cell| {
        (registry.get_tenure(*cell, station.id)).is_some_and(|tenure| !tenure.is_disk_erased)
            && environment.is_disk_erased(station)
    });
    cells
}

/// Publishes the statement that the disks of those `retired` stations are erased for which `environment` says so.
pub(super) async fn publish_erased_disks(
    environment: &impl OperatorEnvironment,
    retired: &[Station],
) -> Result<()> {
    let cells = (retired.iter()).flat_map(|it| list_unrecorded_erasure_cells(environment, it));
    let cells = Vec::from_iter(BTreeSet::from_iter(cells));
    if cells.is_empty() {
        return Ok(());
    }
    // The statement signs the retirement again, which must not override another machine's amendment.
    environment.refresh_registry(&cells).await?;
    let erased = retired.iter().filter(|it| environment.is_disk_erased(it));
    let mut builder = environment.start_change()?;
    builder.record_erased_disks(&Vec::from_iter(erased.map(|station| station.id)))?;
    let change = builder.finish();
    if change.records.is_empty() {
        return Ok(());
    }
    environment.commit_change(change)?;
    environment.publish_changes(&cells).await
}

/// Warns for each of `cells` whose successors do not use a secret that they have inherited.
pub(super) fn warn_about_unerased_disks(registry: &Registry, cells: &[CellId]) {
    for &cell in cells {
        let holders = (registry.list_tenures(cell).iter()).filter(|it| it.until_ms.is_none());
        let unusable = holders.flat_map(|holder| {
            let usable_count = registry.list_usable_secrets(cell, holder).len();
            (registry.list_inherited_secrets(cell, holder).into_iter()).skip(usable_count)
        });
        let stations = (unusable.filter(|secret| !secret.tenure.is_disk_erased))
            .filter_map(|secret| registry.get_station(secret.tenure.station));
        let names = Vec::from_iter(stations.map(|station| station.name.as_str()));
        if !names.is_empty() {
            tracing::warn!(
                "the disks of {} could forge readings, so those that a sensor of cell {cell} takes before it \
                 gets the new keys can stay pending; once a disk is erased or destroyed, run `pastnet \
                 replace-station --id ID --reason TEXT --disks-destroyed` for it, within the delivery limit",
                names.join(", ")
            );
        }
    }
}

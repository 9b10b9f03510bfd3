//! Stops the revoked stations that were only cut off. No station in service accepts their connections, so
//! they would never learn of it. Each would go on giving custody receipts, and a quorum of them acks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pastnet_client::{Sufficiency, collect_responses};
use pastnet_deployment::find_revocation;
use pastnet_evidence::Registry;
use pastnet_evidence::read::{Request, Response};
use pastnet_protocol::StationId;
use tokio::time::sleep;

use crate::state::Gateway;

const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// For ever, sends the revocations of all lost stations to each one that has not stored them. It then
/// stops serving, and erases its slot secrets.
pub async fn fence_lost_members(gateway: Arc<Gateway>) {
    let mut fenced = BTreeSet::new();
    loop {
        let registry = gateway.client.get_registry();
        let lost = list_lost_members(&registry);
        let revocations = lost.iter().filter_map(|id| find_revocation(&registry, *id));
        let request = Request::PutRecords {
            records: revocations.cloned().collect(),
        };
        let unfenced = Vec::from_iter(&lost - &fenced);
        let (client, request) = (&gateway.client, &request);
        let requests =
            (unfenced.into_iter()).map(|id| async move { (id, client.request(id, request).await) });
        let assess = |_: &[_]| Sufficiency::Sufficient;
        for (id, response) in collect_responses(requests, assess, sleep(RETRY_INTERVAL)).await {
            if matches!(response, Ok(Response::Stored)) {
                let name = pastnet_client::get_station_name(&registry, id);
                tracing::warn!(
                    "station {name} was still running after it was retired, and now has its \
                     revocation; its disk may hold acked readings that the cell lacks"
                );
                fenced.insert(id);
            }
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Returns the stations that a recovery has retired, and the other revoked ones that still have an address.
fn list_lost_members(registry: &Registry) -> BTreeSet<StationId> {
    let revoked = registry.list_stations().filter(|station| {
        registry.is_station_revoked(station.id)
            && (station.backhaul_addresses.iter())
                .any(|address| !registry.is_address_reassigned(station.id, address))
    });
    let mut lost = BTreeSet::from_iter(revoked.map(|station| station.id));
    for cell in registry.list_cells() {
        for change in registry.list_recoveries(cell).flat_map(|it| &it.changes) {
            let previous = registry.list_tenures(cell).iter().find(|tenure| {
                tenure.slot == change.slot
                    && tenure.generation.checked_add(1) == Some(change.generation)
            });
            lost.extend(previous.map(|tenure| tenure.station));
        }
    }
    lost
}

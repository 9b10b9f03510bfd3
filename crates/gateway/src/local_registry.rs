//! Takes a cell's new members from the deployment's registry when no station can report them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use pastnet_protocol::CellId;
use tokio::time::sleep;

use crate::state::Gateway;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// For ever, reads the deployment's registry again while a cell has no quorum. After `recover-cell`,
/// none of the members that the gateway knows may be left to name its successor.
pub async fn follow_local_registry(gateway: Arc<Gateway>) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let cells = gateway.replica.list_cells().unwrap_or_default();
        let unreachable = cells.iter().filter(|cell| cell.get_fresh_proof().is_none());
        let (gateway, cells) = (
            gateway.clone(),
            Vec::from_iter(unreachable.map(|cell| cell.id)),
        );
        if !cells.is_empty()
            && let Ok(Err(error)) =
                tokio::task::spawn_blocking(move || merge_new_members(&gateway, &cells)).await
        {
            tracing::warn!("cannot read the deployment's registry: {error:#}");
        }
    }
}

/// Adds the deployment's records to the gateway's, if they name a new member of one of `cells`.
fn merge_new_members(gateway: &Gateway, cells: &[CellId]) -> Result<()> {
    let (local, known) = (
        gateway.deployment.load_published_registry()?,
        gateway.client.get_registry(),
    );
    let has_new_member = |cell: &CellId| {
        (local.list_tenures(*cell).iter())
            .any(|tenure| known.get_tenure(*cell, tenure.station).is_none())
    };
    if cells.iter().any(has_new_member) {
        gateway.client.merge_registry(&Arc::new(local));
    }
    Ok(())
}

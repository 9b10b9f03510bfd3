//! Refuses a change that a cell of release 0.5.0 could not store, before any part of it is signed or sent.

use anyhow::{Result, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use pastnet_deployment::is_upgrade_unfinished;
use pastnet_evidence::read::{Refusal, Request, Response};
use pastnet_protocol::CellId;

use crate::replacement::OperatorEnvironment;

/// Returns whether more than `k` members of `cell` refuse a request that release 0.5.0 does not know.
/// Captured members alone therefore cannot block a change.
async fn runs_previous_release(environment: &impl OperatorEnvironment, cell: CellId) -> bool {
    let registry = environment.get_registry();
    let k = usize::from(registry.parameters().quorum.k);
    let ranges_ms = Vec::new();
    let request = Request::DigestSegments { cell, ranges_ms };
    let members = registry.get_members(cell).unwrap_or_default().iter();
    let mut responses = FuturesUnordered::from_iter(
        members.map(|member| environment.send_request(member.station, &request)),
    );
    let mut refusal_count = 0;
    while refusal_count <= k && refusal_count + responses.len() > k {
        if let Some(Ok(Response::Refused(Refusal::Invalid(_)))) = responses.next().await {
            refusal_count += 1;
        }
    }
    refusal_count > k
}

/// Fails if one of `cells` runs release 0.5.0. It contacts no station once the deployment is migrated.
pub(crate) async fn require_upgraded_cells(
    environment: &impl OperatorEnvironment,
    cells: &[CellId],
) -> Result<()> {
    if cells.is_empty() || !is_upgrade_unfinished(&environment.get_registry()) {
        return Ok(());
    }
    let check_cell = async |cell: &CellId| {
        (runs_previous_release(environment, *cell).await).then(|| format!("cell {cell}"))
    };
    let names = join_all(cells.iter().map(check_cell)).await;
    let names = Vec::from_iter(names.into_iter().flatten());
    ensure!(
        names.is_empty(),
        "release 0.5.0 cannot store this change, and still runs in {}; upgrade those stations first",
        names.join(", ")
    );
    Ok(())
}

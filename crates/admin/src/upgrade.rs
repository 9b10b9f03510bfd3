//! Refuses a change that a cell of an earlier release could not store, before any part of it is signed or sent.

use anyhow::{Result, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use pastnet_deployment::is_upgrade_unfinished;
use pastnet_evidence::read::{Refusal, Request, Response, TestimonyQuery};
use pastnet_protocol::{CellId, StationId};

use crate::replacement::OperatorEnvironment;

fn list_members(environment: &impl OperatorEnvironment, cell: CellId) -> Vec<StationId> {
    let registry = environment.get_registry();
    let members = registry.get_members(cell).unwrap_or_default().iter();
    members.map(|member| member.station).collect()
}

/// Returns whether more than `k` members of `cell` refuse a request that release 0.5.0 does not know.
/// Captured members alone therefore cannot block a change.
async fn runs_previous_release(environment: &impl OperatorEnvironment, cell: CellId) -> bool {
    let k = usize::from(environment.get_registry().parameters().quorum.k);
    let ranges_ms = Vec::new();
    let request = Request::DigestSegments { cell, ranges_ms };
    is_request_unknown(environment, &list_members(environment, cell), request, k).await
}

/// Returns whether more than `tolerated_count` of `members` refuse `request` as invalid.
async fn is_request_unknown(
    environment: &impl OperatorEnvironment,
    members: &[StationId],
    request: Request,
    tolerated_count: usize,
) -> bool {
    let mut responses = FuturesUnordered::from_iter(
        members
            .iter()
            .map(|member| environment.send_request(*member, &request)),
    );
    let mut refusal_count = 0;
    while refusal_count <= tolerated_count && refusal_count + responses.len() > tolerated_count {
        if let Some(Ok(Response::Refused(Refusal::Invalid(_)))) = responses.next().await {
            refusal_count += 1;
        }
    }
    refusal_count > tolerated_count
}

/// Fails if more than `k` members of `cell` cannot deliver a retiring member's testimony, or one of
/// the `survivors` of a recovery cannot.
pub(crate) async fn require_testimony_listing(
    environment: &impl OperatorEnvironment,
    cell: CellId,
    survivors: Option<&[StationId]>,
) -> Result<()> {
    let k = usize::from(environment.get_registry().parameters().quorum.k);
    let (members, tolerated_count) = match survivors {
        Some(survivors) => (survivors.to_vec(), 0),
        None => (list_members(environment, cell), k),
    };
    let request = Request::ListTestimony(TestimonyQuery {
        cell,
        signer: StationId(0),
        root_prefixes: Vec::new(),
        after: Some(([u8::MAX; 8], Some(u32::MAX))),
    });
    ensure!(
        !is_request_unknown(environment, &members, request, tolerated_count).await,
        "cell {cell} runs release 0.6.0 or earlier, which cannot hand a slot over safely; upgrade its running members first"
    );
    Ok(())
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

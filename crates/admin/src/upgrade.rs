//! Refuses a change that a cell of an earlier release could not store, before any part of it is signed or sent.

use anyhow::{Result, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use pastnet_deployment::{is_upgrade_unfinished, list_cells_needing_upgrade};
use pastnet_evidence::read::{Refusal, Request, Response, TestimonyQuery};
use pastnet_evidence::{Record, RecordBody};
use pastnet_protocol::{CellId, StationId};

use crate::replacement::{OperatorEnvironment, send_short_request};

pub(crate) fn list_members(environment: &impl OperatorEnvironment, cell: CellId) -> Vec<StationId> {
    let registry = environment.get_registry();
    let members = registry.get_members(cell).unwrap_or_default().iter();
    members.map(|member| member.station).collect()
}

/// An earlier release that a cell may still run.
struct Release {
    name: &'static str,
    max_record_version: u8,
    /// Returns a cheap request that only later releases know.
    create_probe: fn(CellId) -> Request,
}

const RELEASE_0_5: Release = Release {
    name: "0.5.0",
    max_record_version: 6,
    create_probe: |cell| Request::DigestSegments {
        cell,
        ranges_ms: Vec::new(),
    },
};

const RELEASE_0_6: Release = Release {
    name: "0.6.0",
    max_record_version: 7,
    create_probe: |cell| {
        Request::ListTestimony(TestimonyQuery {
            cell,
            signer: StationId(0),
            root_prefixes: Vec::new(),
            after: Some(([u8::MAX; 8], Some(u32::MAX))),
        })
    },
};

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

/// Fails if one of `members` refuses to list testimony as release 0.6.0 does, and fewer than `required_count`
/// list it. The collection after the revocation needs that count too, so a false refusal blocks nothing more.
pub(crate) async fn require_testimony_listing(
    environment: &impl OperatorEnvironment,
    cell: CellId,
    members: &[StationId],
    required_count: usize,
) -> Result<()> {
    let request = (RELEASE_0_6.create_probe)(cell);
    let fetch_response = async |member: &StationId| {
        (
            *member,
            send_short_request(environment, *member, &request).await,
        )
    };
    let mut responses = FuturesUnordered::from_iter(members.iter().map(fetch_response));
    let (mut listing_count, mut refusing_members) = (0, Vec::new());
    while listing_count < required_count
        && let Some((member, response)) = responses.next().await
    {
        match response {
            Some(Ok(Response::Testimony { .. })) => listing_count += 1,
            Some(Ok(Response::Refused(Refusal::Invalid(_)))) => refusing_members.push(member),
            _ => {}
        }
    }
    refusing_members.sort_unstable();
    let registry = environment.get_registry();
    let stations = (refusing_members.iter()).filter_map(|member| registry.get_station(*member));
    ensure!(
        listing_count >= required_count || refusing_members.is_empty(),
        "cell {cell} runs release 0.6.0 or earlier on {}, which cannot hand a slot over safely; upgrade its running members first",
        Vec::from_iter(stations.map(|station| &*station.name)).join(", ")
    );
    Ok(())
}

/// Fails if one of `cells` runs release 0.5.0. It contacts no station once the deployment is migrated.
pub(crate) async fn require_upgraded_cells(
    environment: &impl OperatorEnvironment,
    cells: &[CellId],
) -> Result<()> {
    match !cells.is_empty() && is_upgrade_unfinished(&environment.get_registry()) {
        true => require_later_release(environment, cells, &RELEASE_0_5).await,
        false => Ok(()),
    }
}

/// Fails if a cell that must store one of `records` runs a release that cannot read it.
pub(crate) async fn require_readable_records(
    environment: &impl OperatorEnvironment,
    records: &[Record],
) -> Result<()> {
    let registry = environment.get_registry();
    let cells = list_cells_needing_upgrade(&registry, records, RELEASE_0_5.max_record_version);
    require_upgraded_cells(environment, &cells).await?;
    // A replacement has called `require_testimony_listing`, which in a recovery asks only the survivors.
    let mut records = records.to_vec();
    records.retain(|it| !matches!(it.get_body(), RecordBody::ClosedIndices(_)));
    let cells = list_cells_needing_upgrade(&registry, &records, RELEASE_0_6.max_record_version);
    require_later_release(environment, &cells, &RELEASE_0_6).await
}

/// Fails if more than `k` members of one of `cells` refuse the probe of `release`. Captured members alone
/// therefore cannot block a change.
async fn require_later_release(
    environment: &impl OperatorEnvironment,
    cells: &[CellId],
    release: &Release,
) -> Result<()> {
    let k = usize::from(environment.get_registry().parameters().quorum.k);
    let check_cell = async |cell: &CellId| {
        let (members, probe) = (
            list_members(environment, *cell),
            (release.create_probe)(*cell),
        );
        (is_request_unknown(environment, &members, probe, k).await).then(|| format!("cell {cell}"))
    };
    let names = join_all(cells.iter().map(check_cell)).await;
    let names = Vec::from_iter(names.into_iter().flatten());
    ensure!(
        names.is_empty(),
        "release {} cannot store this change, and still runs in {}; upgrade those stations first",
        release.name,
        names.join(", ")
    );
    Ok(())
}

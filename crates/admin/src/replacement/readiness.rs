//! Decides whether a cell can lose another member, from its stations' status reports.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::{Either, join, select};
use pastnet_client::{Sufficiency, collect_responses, list_member_stations};
use pastnet_deployment::get_settled_time_ms;
use pastnet_evidence::Registry;
use pastnet_evidence::read::{Request, Response, SlotStatus, Status};
use pastnet_protocol::{CellId, StationId};

use super::OperatorEnvironment;

const POLL_INTERVAL_MS: u64 = 500;
const REFRESH_INTERVAL_MS: u64 = 10_000;
/// Allows for a handshake and a response on a busy satellite link.
const SHORT_REQUEST_TIMEOUT_MS: u64 = 30_000;

/// Sends a request whose response is short. Returns `None` if `station` keeps its connection alive without answering.
pub(crate) async fn send_short_request(
    environment: &impl OperatorEnvironment,
    station: StationId,
    request: &Request,
) -> Option<Result<Response>> {
    let response = pin!(environment.send_request(station, request));
    match select(response, pin!(environment.sleep(SHORT_REQUEST_TIMEOUT_MS))).await {
        Either::Left((result, _)) => Some(result),
        Either::Right(_) => None,
    }
}

pub(super) fn parse_status(result: Result<Response>) -> Option<Status> {
    match result {
        Ok(Response::Status(json)) => serde_json::from_str(&json).ok(),
        _ => None,
    }
}

/// Returns the status of the slot of each member of `cell` that answers, other than `excluded`. It waits
/// for no further member once `is_complete` holds.
async fn fetch_statuses(
    environment: &impl OperatorEnvironment,
    (cell, excluded): (CellId, Option<StationId>),
    is_complete: impl Fn(Vec<(StationId, SlotStatus)>) -> bool,
) -> Vec<(StationId, SlotStatus)> {
    let mut members = list_member_stations(&environment.get_registry(), cell);
    members.retain(|member| Some(*member) != excluded);
    let fetch_status = async |station| {
        let result = send_short_request(environment, station, &Request::Status).await?;
        let mut slots = parse_status(result)?.slots.into_iter();
        Some((station, slots.find(|slot| slot.cell == cell.0)?))
    };
    let list_statuses = |results: &[Option<_>]| Vec::from_iter(results.iter().flatten().cloned());
    let assess = |results: &[_]| match is_complete(list_statuses(results)) {
        true => Sufficiency::Complete,
        false => Sufficiency::Insufficient,
    };
    let requests = members.into_iter().map(fetch_status);
    list_statuses(&collect_responses(requests, assess, async {}).await)
}

/// Returns the status of the slot of each member of `cell` that answers.
pub(super) async fn fetch_slot_statuses(
    environment: &impl OperatorEnvironment,
    cell: CellId,
) -> Vec<(StationId, SlotStatus)> {
    fetch_statuses(environment, (cell, None), |_| false).await
}

/// Waits until `cell` works without `leaving` and its previous replacement is complete.
pub(super) async fn wait_until_replaceable(
    environment: &impl OperatorEnvironment,
    cell: CellId,
    leaving: StationId,
    timeout: Duration,
) -> Result<()> {
    let start_ms = environment.get_time_ms();
    let (mut logged_obstacle, mut refreshed_ms) = (String::new(), start_ms);
    let mut spool = SpoolWatch::new(leaving);
    while let Some(obstacle) = find_obstacle(environment, cell, &mut spool).await {
        if Duration::from_millis(environment.get_time_ms().saturating_sub(start_ms)) >= timeout {
            bail!("cell {cell} is not ready after {timeout:?}: {obstacle}");
        }
        if obstacle != logged_obstacle {
            tracing::info!("waiting for cell {cell}: {obstacle}");
            logged_obstacle = obstacle;
        }
        environment.sleep(POLL_INTERVAL_MS).await;
        // Another machine may have replaced a member that no longer answers.
        if environment.get_time_ms() >= refreshed_ms + REFRESH_INTERVAL_MS {
            if let Err(error) = environment.refresh_registry(&[cell]).await {
                tracing::debug!("cannot refresh the registry: {error:#}");
            }
            refreshed_ms = environment.get_time_ms();
        }
    }
    Ok(())
}

/// Polls the spool of a station that is to leave. It may have the only copies of its frames.
struct SpoolWatch {
    station: StationId,
    /// From the latest report. It stands while the station restarts, or its link is down.
    frame_count: u64,
}

impl SpoolWatch {
    fn new(station: StationId) -> Self {
        Self {
            station,
            frame_count: 0,
        }
    }

    /// Describes the spool if it may have frames, and the station is not declared.
    async fn find_obstacle(&mut self, environment: &impl OperatorEnvironment) -> Option<String> {
        if (environment.get_registry().get_capture_period(self.station)).is_some() {
            return None;
        }
        let Some(result) = send_short_request(environment, self.station, &Request::Status).await
        else {
            return Some(
                "the station runs, but does not report its spool; declare it if it is captured"
                    .to_owned(),
            );
        };
        if let Some(status) = parse_status(result) {
            self.frame_count = status.relay.spooled_frames;
        }
        (self.frame_count > 0).then(|| {
            format!(
                "the station's spool has {} frames that no quorum has saved; restore their \
                 cells first, or declare the station if it is captured",
                self.frame_count
            )
        })
    }
}

/// Waits while `station` has a spool that must not be lost.
pub(crate) async fn wait_until_spool_is_empty(
    environment: &impl OperatorEnvironment,
    station: StationId,
    timeout: Duration,
) -> Result<()> {
    let (start_ms, mut has_logged) = (environment.get_time_ms(), false);
    let mut spool = SpoolWatch::new(station);
    while let Some(obstacle) = spool.find_obstacle(environment).await {
        if Duration::from_millis(environment.get_time_ms().saturating_sub(start_ms)) >= timeout {
            bail!(obstacle);
        }
        if !std::mem::replace(&mut has_logged, true) {
            tracing::info!("waiting: {obstacle}");
        }
        environment.sleep(POLL_INTERVAL_MS).await;
    }
    Ok(())
}

/// Fails if so many members of `cell` still copy their old seals that no quorum would keep them without `leaving`.
pub(super) async fn require_old_seals(
    environment: &impl OperatorEnvironment,
    cell: CellId,
    leaving: StationId,
) -> Result<()> {
    let quorum = environment.get_registry().parameters().quorum;
    let mut statuses = fetch_statuses(environment, (cell, Some(leaving)), |statuses| {
        statuses.iter().filter(|it| it.1.horizon_ms == 0).count() >= quorum.size()
    })
    .await;
    statuses.retain(|(_, status)| status.horizon_ms > 0);
    if quorum.slot_count() - 1 < quorum.size() + statuses.len() {
        bail!(
            "{} other members of cell {cell} still copy their old seals, so fewer than {} would keep them; wait, or run `pastnet restore`",
            statuses.len(),
            quorum.size()
        );
    }
    Ok(())
}

/// Returns the members of `cells` that are not revoked.
pub(super) fn list_unrevoked_members(registry: &Registry, cells: &[CellId]) -> Vec<StationId> {
    let members = cells.iter().flat_map(|cell| registry.get_members(*cell));
    let stations = members.flatten().map(|member| member.station);
    stations
        .filter(|id| !registry.is_station_revoked(*id))
        .collect()
}

async fn find_obstacle(
    environment: &impl OperatorEnvironment,
    cell: CellId,
    spool: &mut SpoolWatch,
) -> Option<String> {
    let leaving = spool.station;
    let describe = |statuses| describe_members(environment, (cell, leaving), statuses);
    let statuses = fetch_statuses(environment, (cell, Some(leaving)), |it| {
        describe(it).is_none()
    });
    let (statuses, spool) = join(statuses, spool.find_obstacle(environment)).await;
    describe(statuses).or(spool)
}

/// Describes why the members with `statuses` cannot do without `leaving`. Only the newest member can block by
/// itself, and it can be replaced without its consent.
fn describe_members(
    environment: &impl OperatorEnvironment,
    (cell, leaving): (CellId, StationId),
    mut statuses: Vec<(StationId, SlotStatus)>,
) -> Option<String> {
    let registry = environment.get_registry();
    let quorum_size = registry.parameters().quorum.size();
    statuses.retain(|(station, status)| {
        !registry.is_station_revoked(*station) && status.is_caught_up && status.is_clock_confirmed
    });
    if statuses.len() < quorum_size {
        return Some(format!(
            "only {} other members serve, and {quorum_size} must; if the rest are lost for good, use `pastnet recover-cell`",
            statuses.len()
        ));
    }
    // A member without its old seals counts as a lost disk, and so does the successor.
    let copy_count = (statuses.iter())
        .filter(|(_, status)| status.horizon_ms == 0)
        .count();
    if copy_count < quorum_size {
        return Some(format!(
            "only {copy_count} other members have all old seals, and {quorum_size} must; `pastnet status` names those that still copy them"
        ));
    }
    let newest = registry
        .get_members(cell)?
        .iter()
        .max_by_key(|member| member.since_ms)?;
    if newest.generation == 0 || newest.station == leaving {
        return None;
    }
    let Some((_, status)) = statuses
        .iter()
        .find(|(station, _)| *station == newest.station)
    else {
        let name = &registry.get_station(newest.station)?.name;
        return Some(format!(
            "the previous replacement's station {name:?} does not serve yet"
        ));
    };
    if environment.get_time_ms() < get_settled_time_ms(&registry, cell) {
        return Some(
            "readings from the time of the previous replacement still need their witnesses"
                .to_owned(),
        );
    }
    // A sensor applies its messages in order, so the newest member's keys imply all others.
    (status.sensors_awaiting_rekey > 0)
        .then(|| "reachable sensors still await the keys of the previous replacement".to_owned())
}

//! Asks the stations for their reports, and samples verdicts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use pastnet_client::{Client, Query};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::read::{Request, Response};
use pastnet_evidence::{Registry, Scope, Verdict};
use pastnet_protocol::{CellId, Payload, SensorId, StationId};
use tokio::time::{Instant, timeout_at};

use crate::{Health, Observation, assess_cells};

/// The most sensors of one cell that [`sample_verdicts`] reads.
const SAMPLED_SENSORS_PER_CELL: usize = 16;

/// Asks every station in service, all at once, and returns within about twice `timeout`.
pub async fn collect_health(client: &Client, timeout: Duration) -> Health {
    collect_cell_health(client, |_| true, timeout).await
}

/// Like [`collect_health`] for the cells that `is_selected` accepts. It omits the stations that hold
/// or held slots only in other cells.
pub async fn collect_cell_health(
    client: &Client,
    is_selected: impl Fn(CellId) -> bool,
    timeout: Duration,
) -> Health {
    let registry = client.get_registry();
    let deadline = Instant::now() + timeout;
    let [selected_holders, other_holders] = [true, false].map(|expected| {
        let cells =
            (registry.list_cells().into_iter()).filter(|cell| is_selected(*cell) == expected);
        let tenures = cells.flat_map(|cell| registry.list_tenures(cell));
        BTreeSet::from_iter(tenures.map(|tenure| tenure.station))
    });
    let stations = registry.list_stations().filter(|station| {
        registry.is_station_in_service(station.id)
            && (selected_holders.contains(&station.id) || !other_holders.contains(&station.id))
    });
    let requests = stations.map(|station| async move {
        let result = timeout_at(deadline, observe_station(client, station.id)).await;
        (
            station.id,
            result.unwrap_or_else(|_| Err(format!("no response within {timeout:?}"))),
        )
    });
    let observations: BTreeMap<_, _> = join_all(requests).await.into_iter().collect();
    // A cell makes declarations by itself, which this machine may not have yet.
    let slots = observations
        .values()
        .flatten()
        .flat_map(|observation| &observation.status.slots);
    let reported =
        BTreeSet::from_iter(slots.map(|slot| (CellId(slot.cell), slot.unreviewed_sensors)));
    let scopes = Vec::from_iter(reported.into_iter().filter_map(|(cell, count)| {
        let is_outdated = is_selected(cell)
            && registry.get_members(cell).is_some()
            && registry.count_unreviewed_sensors(cell) != count;
        is_outdated.then_some(Scope::Cell(cell))
    }));
    if !scopes.is_empty() {
        drop(tokio::time::timeout(timeout, client.refresh_registry(&scopes)).await);
    }
    let registry = client.get_registry();
    let mut cells = registry.list_cells();
    cells.retain(|cell| is_selected(*cell));
    assess_cells(&registry, &cells, &observations, get_wall_time_ms())
}

async fn observe_station(client: &Client, station: StationId) -> Result<Observation, String> {
    let sent_at_ms = get_wall_time_ms();
    let response = client
        .request(station, &Request::Status)
        .await
        .map_err(|error| error.to_string())?;
    let received_at_ms = get_wall_time_ms();
    let status = match response {
        Response::Status(json) => serde_json::from_str(&json).ok(),
        _ => None,
    };
    Ok(Observation {
        status: status.ok_or("the response is not a status report")?,
        sent_at_ms,
        received_at_ms,
    })
}

/// Counts, by verdict, the readings of evenly spaced sensors of every cell that are between one and
/// two minutes old, through quorum reads. Cells that take longer than `timeout` are left out.
pub async fn sample_verdicts(client: &Client, timeout: Duration) -> BTreeMap<&'static str, u64> {
    let registry = client.get_registry();
    let deadline = Instant::now() + timeout;
    let to_ms = get_wall_time_ms().saturating_sub(60_000);
    let reads = registry.list_cells().into_iter().map(|cell| {
        let mut pages = client.read(Query::new(
            select_sensors(&registry, cell),
            to_ms.saturating_sub(60_000),
            to_ms,
        ));
        async move {
            let mut verdicts = Vec::new();
            while let Ok(Some(Ok(page))) = timeout_at(deadline, pages.next()).await {
                let readings = page.series.iter().flat_map(|series| &series.readings);
                let with_values = readings.filter(|reading| {
                    Payload::decode(&reading.payload).is_ok_and(|payload| !payload.is_closing())
                });
                verdicts.extend(with_values.map(|reading| reading.verdict));
            }
            verdicts
        }
    });
    let mut counts = BTreeMap::from(Verdict::NAMES.map(|name| (name, 0)));
    for verdict in join_all(reads).await.into_iter().flatten() {
        *counts.entry(verdict.name()).or_default() += 1;
    }
    counts
}

fn select_sensors(registry: &Registry, cell: CellId) -> Vec<SensorId> {
    let step = (registry.get_sensor_count(cell) as usize).div_ceil(SAMPLED_SENSORS_PER_CELL);
    registry
        .list_cell_sensors(cell)
        .map(|(id, _)| id)
        .step_by(step.max(1))
        .collect()
}

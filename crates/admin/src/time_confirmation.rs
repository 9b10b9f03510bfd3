//! Confirms the time to the members of every cell.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use pastnet_client::get_station_name;
use pastnet_evidence::TimeConfirmation;
use pastnet_evidence::read::{Request, Response};
use pastnet_protocol::{CellId, StationId};

use crate::Session;

/// The outcome of [`Session::confirm_time`].
pub struct ConfirmationReport {
    pub confirmed_count: usize,
    /// One message for each station that did not accept the time.
    pub failures: Vec<String>,
    /// The names of the cells in which at most `k` stations accepted it, too few to convince the others.
    pub unconfirmed_cells: Vec<String>,
}

impl Session {
    /// Signs `time_ms` with the operator key and sends it to every station that holds a slot.
    pub fn confirm_time(&self, time_ms: u64, timeout: Duration) -> Result<ConfirmationReport> {
        let registry = self.get_registry();
        let key = self.deployment.load_operator_key()?;
        let send_request = async |station: &StationId| {
            let confirmation =
                TimeConfirmation::sign(&key, &registry.fingerprint(), *station, time_ms);
            let request = Request::ConfirmTime(confirmation);
            let response = tokio::time::timeout(timeout, self.client.request(*station, &request));
            let name = get_station_name(&registry, *station);
            match response.await {
                Ok(Ok(Response::Stored)) => Ok(*station),
                Ok(Ok(Response::Refused(refusal))) => Err(format!("{name} refused: {refusal}")),
                Ok(Ok(_)) => Err(format!("{name} gave an unexpected response")),
                Ok(Err(error)) => Err(error.to_string()),
                Err(_) => Err(format!("{name} gave no response within {timeout:?}")),
            }
        };
        let list_members = |cell: &CellId| {
            let members = registry.get_members(*cell).unwrap_or_default();
            members.iter().map(|member| member.station)
        };
        let cells = registry.list_cells();
        let stations: BTreeSet<StationId> = cells.iter().flat_map(list_members).collect();
        let results = (self.runtime).block_on(join_all(stations.iter().map(send_request)));
        let is_unconfirmed = |cell: &&CellId| {
            let confirmed = list_members(cell).filter(|station| results.contains(&Ok(*station)));
            confirmed.count() <= registry.parameters().quorum.k.into()
        };
        Ok(ConfirmationReport {
            confirmed_count: results.iter().flatten().count(),
            unconfirmed_cells: (cells.iter().filter(is_unconfirmed))
                .map(|cell| format!("cell-{}", cell.0))
                .collect(),
            failures: results.into_iter().filter_map(Result::err).collect(),
        })
    }
}

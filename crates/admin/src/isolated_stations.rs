//! Updates the stations that were off while all the peers that they know were replaced. Such a station
//! authenticates no present member, so it cannot fetch records, but it still admits a reader.

use std::collections::HashSet;
use std::time::Duration;

use futures::future::join_all;
use pastnet_client::{Sufficiency, collect_responses, get_station_name};
use pastnet_evidence::read::{Request, Response};
use pastnet_evidence::{Hash, Member, Registry, Scope};
use pastnet_protocol::StationId;

use crate::Session;

const LISTING_TIMEOUT: Duration = Duration::from_secs(10);
/// A station keeps the records that it has stored by then, and the next command sends the others.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns whether a cell has at most one of its first members left.
fn has_renewed_cell(registry: &Registry) -> bool {
    let is_first = |member: &&Member| member.generation == 0;
    (registry.list_cells().into_iter())
        .filter_map(|cell| registry.get_members(cell))
        .any(|members| members.iter().filter(is_first).count() <= 1)
}

impl Session {
    /// Sends each station that answers the [membership records](Registry::list_membership_records) that
    /// it lacks and another station holds. A station that rejects one causes a warning.
    pub fn update_isolated_stations(&self) {
        let registry = self.get_registry();
        if !has_renewed_cell(&registry) {
            return;
        }
        let fetch_ids = async |station: StationId| {
            let scope = Scope::Global;
            let request = Request::ListRecords { scope };
            let response = self.client.request(station, &request);
            match tokio::time::timeout(LISTING_TIMEOUT, response).await {
                Ok(Ok(Response::RecordIds(ids) | Response::IncompleteRecordIds(ids))) => {
                    Some((station, HashSet::<Hash>::from_iter(ids)))
                }
                _ => None,
            }
        };
        let stations = (registry.list_stations().map(|station| station.id))
            .filter(|station| registry.is_station_in_service(*station));
        let listings = self.runtime.block_on(join_all(stations.map(fetch_ids)));
        let listings = Vec::from_iter(listings.into_iter().flatten());
        let mut records = registry.list_membership_records();
        records.retain(|record| listings.iter().any(|(_, ids)| ids.contains(&record.id())));
        let send_records = async |(station, ids): &(StationId, HashSet<Hash>)| {
            for &record in records.iter().filter(|record| !ids.contains(&record.id())) {
                let records = vec![record.clone()];
                let request = Request::PutRecords { records };
                let cause = match self.client.request(*station, &request).await {
                    Ok(Response::Stored) => continue,
                    Ok(Response::Refused(refusal)) => refusal.to_string(),
                    Ok(_) => "the response does not match the request".to_owned(),
                    Err(error) => error.to_string(),
                };
                let name = get_station_name(&registry, *station);
                return tracing::warn!("{name} did not store a record that it lacks: {cause}");
            }
        };
        let (updates, assess) = (listings.iter().map(send_records), |_: &[()]| {
            Sufficiency::Sufficient
        });
        let wait = async { tokio::time::sleep(UPDATE_TIMEOUT).await };
        (self.runtime).block_on(collect_responses(updates, assess, wait));
    }
}

//! Selects the stations with which the digest of the global records is compared.
//!
//! Heartbeats compare it within a cell. Each station also asks one fixed cell, so records spread over
//! a bounded number of connections.

use pastnet_evidence::Registry;
use pastnet_protocol::StationId;

#[derive(Default)]
pub(crate) struct Gossip {
    round_count: usize,
    /// The member that was asked in the last round, unless it has proved unreachable since.
    last_member: Option<StationId>,
    /// The number of consecutive rounds whose member was unreachable.
    failure_count: usize,
    fallback_count: usize,
}

impl Gossip {
    pub fn handle_unreachable(&mut self, peer: StationId) {
        self.failure_count += usize::from(self.last_member.take_if(|id| *id == peer).is_some());
    }

    /// Returns the peers of `station` for the next round: the next member of its fixed cell, and after
    /// `f - 1` unreachable members also a station outside that cell. All the members that `registry`
    /// names may have been replaced.
    pub fn select_peers(&mut self, registry: &Registry, station: StationId) -> Vec<StationId> {
        let (cells, number) = (registry.list_cells(), usize::from(station.0));
        let cell = cells.get(number % cells.len().max(1));
        let Some(members) = cell.and_then(|cell| registry.get_members(*cell)) else {
            return Vec::new();
        };
        let member = members[(self.round_count + number) % members.len()].station;
        self.round_count += 1;
        if self.last_member.take().is_some() {
            self.failure_count = 0;
        }
        self.last_member = Some(member).filter(|member| *member != station);
        let mut peers = vec![member];
        if self.failure_count + 1 >= usize::from(registry.parameters().quorum.f) {
            let mut others = Vec::from_iter(registry.list_stations().map(|other| other.id));
            others.retain(|id| {
                *id != station
                    && members.iter().all(|member| member.station != *id)
                    && registry.is_station_in_service(*id)
            });
            peers.extend(others.get((self.fallback_count + number) % others.len().max(1)));
            self.fallback_count += 1;
        }
        peers
    }
}

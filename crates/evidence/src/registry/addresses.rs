//! Where a station is reached. An operator key can change that, so the earlier addresses stay in use.

use pastnet_protocol::StationId;

use super::Registry;
use super::index::Topic;
use crate::{Record, RecordBody, Station, StationAddresses};

/// The most fallbacks of one station. Each costs a listening socket, and a dial by each reader.
const MAX_FALLBACK_COUNT: usize = 16;

impl Registry {
    /// Derives the addresses of `station` again.
    pub(super) fn update_addresses(&mut self, station: StationId) {
        let mut changes = self
            .index
            .list_records(Topic::AddressChange(station))
            .iter();
        let latest = changes
            .rfind(|record| self.is_record_effective(record))
            .cloned();
        self.stations.set_addresses(station, latest);
    }

    /// Returns the earlier addresses of `station`: the root-signed ones, and then those of effective
    /// changes in the order of their insertion. A stolen key chooses the number and the issue times
    /// of its changes, but cannot put them before one that this registry already held.
    pub fn list_fallback_addresses(&self, station: StationId) -> Vec<StationAddresses> {
        let present = self.get_station(station).map(Station::get_addresses);
        let changes = (self.stations.list_address_changes(station).iter())
            .filter(|record| self.is_record_effective(record))
            .filter_map(|record| match record.get_body() {
                RecordBody::AddressChange(change) => change.addresses.clone(),
                _ => None,
            });
        let versions = self.stations.list_versions(station);
        let mut fallbacks = Vec::new();
        for addresses in versions.map(Station::get_addresses).chain(changes) {
            if fallbacks.len() == MAX_FALLBACK_COUNT {
                break;
            }
            if Some(&addresses) != present.as_ref() && !fallbacks.contains(&addresses) {
                fallbacks.push(addresses);
            }
        }
        fallbacks
    }

    /// Returns the effective address changes of `station` that were inserted first, at most as many as
    /// it has fallbacks, and the latest one.
    pub(super) fn list_address_records(&self, station: StationId) -> Vec<&Record> {
        let is_effective = |record: &&Record| self.is_record_effective(record);
        let inserted = self.stations.list_address_changes(station).iter();
        let mut records = Vec::from_iter(inserted.filter(is_effective).take(MAX_FALLBACK_COUNT));
        let changes = self.index.list_records(Topic::AddressChange(station));
        let latest = changes.iter().rfind(is_effective);
        records.extend(latest.filter(|latest| records.iter().all(|it| it.id() != latest.id())));
        records
    }

    /// Returns the backhaul addresses of [`Self::list_fallback_addresses`] that `station` lacks at present.
    pub fn list_backhaul_fallbacks(&self, station: &Station) -> Vec<String> {
        let fallbacks = self.list_fallback_addresses(station.id).into_iter();
        let mut addresses = Vec::new();
        for address in fallbacks.flat_map(|fallback| fallback.backhaul) {
            if !station.backhaul_addresses.contains(&address) && !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        addresses
    }

    /// Returns whether the root key has given the backhaul `address` to an unrevoked station other
    /// than `station`, which still has it.
    pub fn is_address_reassigned(&self, station: StationId, address: &String) -> bool {
        self.list_stations().any(|other| {
            other.id != station
                && other.backhaul_addresses.contains(address)
                && !self.is_station_revoked(other.id)
                && (self.stations.list_versions(other.id))
                    .any(|version| version.backhaul_addresses.contains(address))
        })
    }
}

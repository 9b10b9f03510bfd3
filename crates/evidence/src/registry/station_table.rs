//! The definition and the addresses of each station.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use pastnet_protocol::StationId;

use super::supersedes;
use crate::{Record, RecordBody, Station};

/// The latest definition of a station.
#[derive(Clone, Debug)]
struct StationDefinition {
    record: Record,
    /// The station's index in `record`.
    index: usize,
    /// The definition with the addresses of the latest effective change, if that is later.
    moved: Option<Arc<Station>>,
}

impl StationDefinition {
    fn get_original(&self) -> &Station {
        match self.record.get_body() {
            RecordBody::Stations(stations) => &stations[self.index],
            _ => unreachable!("a station is defined by a record of stations"),
        }
    }

    fn get_station(&self) -> &Station {
        self.moved.as_deref().unwrap_or_else(|| self.get_original())
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct StationTable {
    definitions: BTreeMap<StationId, StationDefinition>,
    /// Every station that any definition gave the key.
    transport_keys: HashMap<[u8; 32], BTreeSet<StationId>>,
}

impl StationTable {
    /// Adds the `stations` that `record` defines. The caller then calls [`Self::set_addresses`].
    pub fn add_record(&mut self, record: &Record, stations: &[Station]) {
        for (index, station) in stations.iter().enumerate() {
            let holders = self.transport_keys.entry(station.transport_key);
            holders.or_default().insert(station.id);
            if supersedes(record, self.get_record(station.id)) {
                let definition = StationDefinition {
                    record: record.clone(),
                    index,
                    moved: None,
                };
                self.definitions.insert(station.id, definition);
            }
        }
    }

    /// Applies `change`, the latest effective address change of `station`, unless its definition is later.
    pub fn set_addresses(&mut self, station: StationId, change: Option<Record>) {
        let Some(definition) = self.definitions.get_mut(&station) else {
            return;
        };
        let change = change.filter(|record| supersedes(record, Some(&definition.record)));
        let addresses = change.and_then(|record| match record.get_body() {
            RecordBody::AddressChange(change) => change.addresses.clone(),
            _ => None,
        });
        definition.moved = addresses
            .map(|addresses| Arc::new(definition.get_original().clone().with_addresses(addresses)));
    }

    /// Returns the record with the latest definition of `station`.
    pub fn get_record(&self, station: StationId) -> Option<&Record> {
        Some(&self.definitions.get(&station)?.record)
    }

    pub fn get_station(&self, station: StationId) -> Option<&Station> {
        self.definitions
            .get(&station)
            .map(StationDefinition::get_station)
    }

    pub fn list_stations(&self) -> impl Iterator<Item = &Station> {
        self.definitions
            .values()
            .map(StationDefinition::get_station)
    }

    /// Returns the stations that have or had the transport key `key`.
    pub fn get_key_holders(&self, key: &[u8; 32]) -> Option<&BTreeSet<StationId>> {
        self.transport_keys.get(key)
    }
}

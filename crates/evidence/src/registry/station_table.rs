//! The definition and the addresses of each station.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use pastnet_protocol::StationId;

use super::supersedes;
use crate::{Hash, Record, RecordBody, Station};

/// One definition of a station.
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

    fn get_root(&self) -> &Hash {
        &self.get_original().signing_root
    }

    fn get_station(&self) -> &Station {
        self.moved.as_deref().unwrap_or_else(|| self.get_original())
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct StationTable {
    /// The definitions that apply.
    definitions: BTreeMap<StationId, StationDefinition>,
    /// All definitions, in ascending order of precedence.
    candidates: BTreeMap<StationId, Vec<StationDefinition>>,
    /// For each id that has several signing roots, the definitions that were issued with a slot.
    slot_holders: BTreeMap<StationId, Vec<StationDefinition>>,
    /// Every station that any definition gave the key.
    transport_keys: HashMap<[u8; 32], BTreeSet<StationId>>,
    /// All address changes, in the order of their insertion.
    address_changes: BTreeMap<StationId, Vec<Record>>,
}

impl StationTable {
    /// Adds the `stations` that `record` defines. The caller then calls [`Self::select_definition`]
    /// for each colliding id, and [`Self::set_addresses`].
    pub fn add_record(&mut self, record: &Record, stations: &[Station]) {
        for (index, station) in stations.iter().enumerate() {
            let holders = self.transport_keys.entry(station.transport_key);
            holders.or_default().insert(station.id);
            let definition = StationDefinition {
                record: record.clone(),
                index,
                moved: None,
            };
            if (self.get_station(station.id))
                .is_some_and(|other| other.signing_root != station.signing_root)
            {
                self.slot_holders.entry(station.id).or_default();
            }
            if supersedes(record, self.get_record(station.id)) {
                self.definitions.insert(station.id, definition.clone());
            }
            let candidates = self.candidates.entry(station.id).or_default();
            candidates.push(definition);
            candidates.sort_by_key(|candidate| candidate.record.get_precedence());
        }
    }

    /// Returns the ids that have definitions with different signing roots.
    pub fn list_colliding_ids(&self) -> Vec<StationId> {
        self.slot_holders.keys().copied().collect()
    }

    /// Selects among the definitions of the colliding id `station`. `slot_times_ms` has the issue
    /// times of the records that give it a slot, in order of preference. One change defines a station
    /// and its slot at one time, so the latest definition with the root of that change applies.
    /// Of an id without a slot, the latest one with the root of the first confirmed definition does.
    pub fn select_definition(
        &mut self,
        station: StationId,
        slot_times_ms: &[u64],
        is_confirmed: impl Fn(&Record) -> bool,
    ) {
        let candidates = &self.candidates[&station];
        let holders = slot_times_ms.iter().flat_map(|time_ms| {
            (candidates.iter()).filter(|candidate| candidate.record.get_issued_at_ms() == *time_ms)
        });
        let holders = Vec::from_iter(holders.cloned());
        let preferred = match slot_times_ms {
            [] => candidates.iter().find(|it| is_confirmed(&it.record)),
            _ => holders.first(),
        };
        let selected = candidates.iter().rfind(|candidate| {
            preferred.is_none_or(|preferred| preferred.get_root() == candidate.get_root())
        });
        self.definitions
            .extend(selected.map(|definition| (station, definition.clone())));
        self.slot_holders.insert(station, holders);
    }

    /// Iterates over the definition of `station` that applies, and those of its id that were issued
    /// with a slot.
    fn list_valid_definitions(
        &self,
        station: StationId,
    ) -> impl Iterator<Item = &StationDefinition> {
        let holders = self.slot_holders.get(&station).into_iter().flatten();
        self.definitions.get(&station).into_iter().chain(holders)
    }

    /// Iterates over the roots under which a signature of `station` is valid.
    pub fn list_signing_roots(&self, station: StationId) -> impl Iterator<Item = &Hash> {
        self.list_valid_definitions(station)
            .map(StationDefinition::get_root)
    }

    /// Iterates over the records that determine the definition and the signing roots of `station`.
    pub fn list_records(&self, station: StationId) -> impl Iterator<Item = &Record> {
        self.list_valid_definitions(station)
            .map(|definition| &definition.record)
    }

    /// Iterates over the root-signed versions of the definition of `station`, latest first.
    pub fn list_versions(&self, station: StationId) -> impl Iterator<Item = &Station> {
        let root = self.get_station(station).map(|it| it.signing_root);
        let candidates = self.candidates.get(&station).into_iter().flatten().rev();
        (candidates.map(StationDefinition::get_original))
            .filter(move |version| Some(version.signing_root) == root)
    }

    pub fn add_address_change(&mut self, station: StationId, record: &Record) {
        (self.address_changes.entry(station).or_default()).push(record.clone());
    }

    /// Returns the address changes of `station`, effective or not, in the order of their insertion.
    pub fn list_address_changes(&self, station: StationId) -> &[Record] {
        (self.address_changes.get(&station)).map_or(&[], Vec::as_slice)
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

    /// Returns the record with the definition of `station` that applies.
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

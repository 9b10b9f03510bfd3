//! What the records say about stations: their definitions, their slots, and which of their signatures count.

use std::collections::BTreeSet;
use std::sync::Arc;

use pastnet_protocol::{CellId, StationId};

use super::index::Topic;
use super::membership::Membership;
use super::{Member, Registry, Tenure, TestimonyScope};
use crate::{
    ClosedIndices, Declaration, Device, Excerpt, Hash, KEY_PERIOD_MS, Record, RecordBody, Recovery,
    Scope, Signature, SlotId, SlotSet, Statement, StatementKind, Station, get_period_start_ms,
};

/// Who holds a transport key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransportPeer {
    Station(StationId),
    Reader,
}

impl Registry {
    /// Selects again among the definitions of each id that has several signing roots. A tenure takes
    /// precedence over a slot that another record overrides, and then the earlier one.
    pub(super) fn resolve_station_collisions(&mut self) {
        for station in self.stations.list_colliding_ids() {
            let times = (self.memberships.iter())
                .flat_map(|(cell, membership)| membership.list_slot_times(*cell, station));
            let times_ms = BTreeSet::from_iter(times).into_iter();
            let times_ms = Vec::from_iter(times_ms.map(|(_, time_ms)| time_ms));
            let index = &self.index;
            (self.stations).select_definition(station, &times_ms, |record| {
                index.get_latest(Topic::Confirmation(record.id())).is_some()
            });
            self.update_addresses(station);
        }
    }

    /// Iterates over the roots under which a signature of `station` is valid. There are several only
    /// if different stations were each issued with this id and a slot. They then count as one station.
    pub fn list_signing_roots(&self, station: StationId) -> impl Iterator<Item = &Hash> {
        self.stations.list_signing_roots(station)
    }

    /// Returns the definition of `station`, with its present addresses.
    pub fn get_station(&self, station: StationId) -> Option<&Station> {
        self.stations.get_station(station)
    }

    /// Iterates over all stations, retired ones included, by id.
    pub fn list_stations(&self) -> impl Iterator<Item = &Station> {
        self.stations.list_stations()
    }

    /// Returns the records from which a station derives its addresses and its peers, each after those
    /// that it depends on: the global ones that only the root key may sign, and a bounded number of each
    /// station's address changes.
    pub fn list_membership_records(&self) -> Vec<&Record> {
        let root_records = (self.list_scope_records(Scope::Global))
            .filter(|record| record.get_body().needs_root_key() && record.get_claim().is_none());
        let address_records =
            (self.list_stations()).flat_map(|it| self.list_address_records(it.id));
        let mut records = Vec::from_iter(root_records.chain(address_records));
        records.sort_by_key(|record| super::get_dependency_rank(record));
        records
    }

    /// Returns the id of the station called `name`.
    pub fn find_station(&self, name: &str) -> Option<StationId> {
        self.list_stations()
            .find(|station| station.name == name)
            .map(|station| station.id)
    }

    /// Returns all declarations that name `station`, in force or not, earliest first.
    pub fn list_station_declarations(&self, station: StationId) -> &[Record] {
        self.index
            .list_records(Topic::Declaration(Device::Station(station)))
    }

    /// Returns the first key period of `station` that a declaration in force exposes.
    pub fn get_capture_period(&self, station: StationId) -> Option<u32> {
        let records = self.list_station_declarations(station).iter();
        let declarations = records.filter_map(|record| self.get_declaration_in_force(record));
        declarations.map(Declaration::get_capture_period).min()
    }

    /// Returns whether a declared captor of the signer can have made `signature`.
    pub fn is_signature_declared(&self, signature: &Signature) -> bool {
        self.get_capture_period(signature.station)
            .is_some_and(|period| signature.period >= period)
    }

    /// Returns whether `station` has an end of service in force and holds no slot. An operator key
    /// therefore cannot exclude a notary.
    fn is_relay_retired(&self, station: StationId) -> bool {
        self.list_device_service_ends(Device::Station(station))
            .next()
            .is_some()
            && (self.memberships.keys()).all(|cell| self.get_slot(*cell, station).is_none())
    }

    /// Returns whether `station` is neither revoked nor a retired relay.
    pub fn is_station_in_service(&self, station: StationId) -> bool {
        !self.is_station_revoked(station) && !self.is_relay_retired(station)
    }

    /// Returns whether the root key has revoked the transport key of `station`.
    pub fn is_station_revoked(&self, station: StationId) -> bool {
        self.get_station(station)
            .is_some_and(|station| self.is_key_revoked(&station.transport_key))
    }

    /// Returns who may connect with `key`, or `None` if it is unknown or revoked. A station that
    /// has lost its slots can still relay, until its key is revoked or its service ended.
    pub fn find_transport_peer(&self, key: &[u8; 32]) -> Option<TransportPeer> {
        if self.is_key_revoked(key) {
            return None;
        }
        let mut stations = self.stations.get_key_holders(key).into_iter().flatten();
        let has_key = |id: &&StationId| {
            self.get_station(**id)
                .is_some_and(|station| station.transport_key == *key)
        };
        if let Some(station) = stations.find(has_key) {
            return (!self.is_relay_retired(*station)).then_some(TransportPeer::Station(*station));
        }
        let is_reader = (self.index.list_records(Topic::Reader(*key)))
            .iter()
            .any(|record| self.is_record_effective(record));
        is_reader.then_some(TransportPeer::Reader)
    }

    pub(super) fn apply_membership(&mut self, cell: CellId, record: &Record) {
        self.derive_membership(cell, Some(record));
        self.resolve_station_collisions();
    }

    /// Derives the members of `cell` again, from its records and `new_record`.
    pub(super) fn derive_membership(&mut self, cell: CellId, new_record: Option<&Record>) {
        let records = self
            .memberships
            .get(&cell)
            .into_iter()
            .flat_map(|it| &it.records);
        let records = records.chain(new_record).cloned().collect();
        let membership = Membership::derive(cell, records, |it| self.is_record_confirmed(&it.id()));
        self.memberships.insert(cell, Arc::new(membership));
    }

    /// Returns the record with the definition of `cell` that applies.
    pub fn get_cell_definition(&self, cell: CellId) -> Option<&Record> {
        self.memberships.get(&cell)?.definition.as_ref()
    }

    /// Returns the record with the definition of `station` that applies.
    pub fn get_station_definition(&self, station: StationId) -> Option<&Record> {
        self.stations.get_record(station)
    }

    fn get_membership(&self, cell: CellId) -> Option<&Membership> {
        self.parameters_record.as_ref()?;
        let membership = self.memberships.get(&cell)?;
        (membership.members.len() == self.parameters.quorum.slot_count()).then_some(&**membership)
    }

    /// Returns the ids of the cells that have members, ascending.
    pub fn list_cells(&self) -> Vec<CellId> {
        self.memberships
            .keys()
            .copied()
            .filter(|cell| self.get_membership(*cell).is_some())
            .collect()
    }

    /// Returns the current holders of the `n` slots of `cell`, by slot.
    pub fn get_members(&self, cell: CellId) -> Option<&[Member]> {
        self.get_membership(cell)
            .map(|membership| membership.members.as_slice())
    }

    /// Returns the slot of `cell` that `station` holds at present.
    pub fn get_slot(&self, cell: CellId, station: StationId) -> Option<SlotId> {
        self.get_tenure(cell, station)
            .filter(|tenure| tenure.until_ms.is_none())
            .map(|tenure| tenure.slot)
    }

    /// Returns whether `station` is revoked and still holds a slot of `cell`.
    pub fn is_station_retiring(&self, cell: CellId, station: StationId) -> bool {
        self.is_station_revoked(station) && self.get_slot(cell, station).is_some()
    }

    /// Returns the past and present holders of the slots of `cell`, by generation and slot.
    pub fn list_tenures(&self, cell: CellId) -> &[Tenure] {
        self.get_membership(cell)
            .map_or(&[], |membership| &membership.tenures)
    }

    /// Returns the past or present tenure of `station` in `cell`.
    pub fn get_tenure(&self, cell: CellId, station: StationId) -> Option<&Tenure> {
        self.list_tenures(cell)
            .iter()
            .find(|tenure| tenure.station == station)
    }

    /// Returns the replacement or recovery in effect that has ended `tenure` of `cell`.
    pub fn find_retirement(&self, cell: CellId, tenure: &Tenure) -> Option<&Record> {
        let membership = self.get_membership(cell)?;
        let is_later = |it: &Tenure| it.slot == tenure.slot && it.generation > tenure.generation;
        (membership.tenure_records).get(membership.tenures.iter().position(is_later)?)
    }

    /// Iterates over the recovery records of `cell`, earliest issued first.
    pub fn list_recoveries(&self, cell: CellId) -> impl Iterator<Item = &Recovery> {
        let records = self
            .memberships
            .get(&cell)
            .into_iter()
            .flat_map(|membership| &membership.records);
        records.filter_map(|record| match record.get_body() {
            RecordBody::Recovery(recovery) => Some(recovery),
            _ => None,
        })
    }

    /// Iterates over the `closed_indices` records of `cell`.
    pub fn list_closed_indices(&self, cell: CellId) -> impl Iterator<Item = &ClosedIndices> {
        (self.list_scope_records(Scope::Cell(cell))).filter_map(|record| match record.get_body() {
            RecordBody::ClosedIndices(closed) => Some(closed),
            _ => None,
        })
    }

    /// Returns the signer's tenure if `signature` counts for the seal or summary with `root`: the
    /// signer is a member of `cell`, or it is retired and either the key was erased before the
    /// retirement or the replacement lists `root`. This does not verify the signature.
    pub fn get_signer_tenure(
        &self,
        cell: CellId,
        signature: &Signature,
        root: &Hash,
    ) -> Option<&Tenure> {
        (self.get_tenure(cell, signature.station))
            .filter(|tenure| tenure.counts_for_root(signature.period, root))
    }

    /// Like [`Self::get_signer_tenure`], for one leaf of testimony, or with `None` for all its leaves.
    fn get_testimony_tenure(
        &self,
        cell: CellId,
        signature: &Signature,
        (root, leaf_index): (&Hash, Option<u32>),
    ) -> Option<&Tenure> {
        self.get_tenure(cell, signature.station).filter(|tenure| {
            !tenure.is_key_retired(signature.period) || tenure.is_testimony_listed(root, leaf_index)
        })
    }

    /// Like [`Self::get_signer_tenure`], for the leaf of `excerpt`, which may be of either kind.
    pub fn get_excerpt_tenure(&self, excerpt: &Excerpt, signature: &Signature) -> Option<&Tenure> {
        let Statement { cell, root, .. } = &excerpt.statement;
        match excerpt.statement.kind {
            StatementKind::Testimony => {
                self.get_testimony_tenure(*cell, signature, (root, Some(excerpt.leaf_index)))
            }
            StatementKind::Seal => self.get_signer_tenure(*cell, signature, root),
        }
    }

    /// Returns the number of distinct slots whose signatures count for `statement`. This does
    /// not verify the signatures.
    pub fn count_signer_slots(&self, statement: &Statement, signatures: &[Signature]) -> usize {
        let tenures = signatures.iter().filter_map(|signature| {
            self.get_signer_tenure(statement.cell, signature, &statement.root)
        });
        SlotSet::from_iter(tenures.map(|tenure| tenure.slot)).len()
    }

    /// Returns the earliest reading timestamp for which a signature of key period `period`
    /// counts, in testimony and seals alike.
    pub fn get_earliest_timestamp_ms(&self, period: u32) -> u64 {
        get_period_start_ms(period).saturating_sub(self.parameters.witness_retention_ms)
    }

    /// Applies the tenure, retirement and retention rules to a root and leaf index of testimony. The index
    /// `None` selects all its leaves. This does not verify the signature.
    pub fn get_testimony_scope(
        &self,
        cell: CellId,
        signature: &Signature,
        leaf: (&Hash, Option<u32>),
    ) -> Option<TestimonyScope> {
        let tenure = self.get_testimony_tenure(cell, signature, leaf)?;
        let from_ms = tenure
            .get_first_timestamp_ms()
            .max(self.get_earliest_timestamp_ms(signature.period));
        Some(TestimonyScope {
            slot: tenure.slot,
            timestamps: from_ms..tenure.until_ms.unwrap_or(u64::MAX),
            earliest_s: self.get_earliest_receipt_s(signature.period),
        })
    }

    /// Returns the earliest receive time that testimony of key period `period` proves: one period
    /// before it began, so that keys stolen later cannot make an old reading timely. The periods
    /// that began before the migration have no such bound.
    fn get_earliest_receipt_s(&self, period: u32) -> u32 {
        let start_ms = get_period_start_ms(period);
        match self.migration_ms.is_some_and(|time_ms| time_ms <= start_ms) {
            true => {
                u32::try_from(start_ms.saturating_sub(KEY_PERIOD_MS) / 1000).unwrap_or(u32::MAX - 1)
            }
            false => 0,
        }
    }
}

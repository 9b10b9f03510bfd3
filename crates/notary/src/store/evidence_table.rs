//! The index of the stored testimony. The bytes stay in the log, and memory holds their locations.

use std::collections::BTreeMap;

use pastnet_storage::Location;

use crate::message::EvidenceId;
use crate::recent::RecentMap;

/// Ids of testimony that added nothing, remembered so that each peer's copy is not fetched in turn.
const MAX_REDUNDANT_IDS: usize = 8192;

/// The stored testimony, numbered in order of arrival.
#[derive(Default)]
pub struct EvidenceTable {
    /// Each id with its location and time bucket.
    entries: BTreeMap<u32, (EvidenceId, Location, u32)>,
    numbers: BTreeMap<EvidenceId, u32>,
    /// The number that the next [`Self::insert`] assigns.
    pub(super) next_number: u32,
    /// Testimony from this number on may not be durable, and is shown to nobody.
    committed_count: u32,
    redundant_ids: RecentMap<EvidenceId, (), MAX_REDUNDANT_IDS>,
}

impl EvidenceTable {
    /// Returns the number after the last durable testimony.
    pub fn committed_count(&self) -> u32 {
        self.committed_count
    }

    pub fn has_uncommitted(&self) -> bool {
        self.committed_count != self.next_number
    }

    pub fn mark_committed(&mut self) {
        self.committed_count = self.next_number;
    }

    pub fn insert(&mut self, id: EvidenceId, location: Location, time_bucket: u32) -> u32 {
        let number = self.next_number;
        self.next_number += 1;
        self.entries.insert(number, (id, location, time_bucket));
        self.numbers.insert(id, number);
        number
    }

    pub fn relocate(&mut self, number: u32, location: Location) {
        (self.entries.entry(number)).and_modify(|entry| entry.1 = location);
    }

    pub fn retain_needed<T>(&mut self, needed: &BTreeMap<u32, T>) {
        self.entries.retain(|number, _| needed.contains_key(number));
        self.numbers.retain(|_, number| needed.contains_key(number));
    }

    /// Returns the number of the durable testimony `id`.
    pub fn find_number(&self, id: &EvidenceId) -> Option<u32> {
        (self.numbers.get(id).copied()).filter(|number| *number < self.committed_count)
    }

    /// Iterates over the durable testimony from the number `from` on.
    pub fn list_ids(&self, from: u32) -> impl Iterator<Item = (u32, EvidenceId)> {
        self.entries
            .range(from.min(self.committed_count)..self.committed_count)
            .map(|(number, (id, ..))| (*number, *id))
    }

    /// Returns true if fetching `id` would add nothing.
    pub fn is_known(&self, id: &EvidenceId) -> bool {
        let whole_id = EvidenceId {
            leaf_index: None,
            ..*id
        };
        self.numbers.contains_key(id)
            || self.numbers.contains_key(&whole_id)
            || self.redundant_ids.contains_key(id)
    }

    /// Returns the log location of the testimony `number`.
    pub fn get_location(&self, number: u32) -> Option<Location> {
        self.entries.get(&number).map(|(_, location, _)| *location)
    }

    /// Returns the time bucket of the stored testimony `number`.
    pub fn get_time_bucket(&self, number: u32) -> u32 {
        self.entries[&number].2
    }

    /// Records that the testimony `id` changed no row.
    pub fn mark_redundant(&mut self, id: EvidenceId) {
        self.redundant_ids.insert(id, (), 0);
    }
}

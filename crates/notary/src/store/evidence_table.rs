//! The index of the stored testimony. The bytes stay in the log, and memory holds their locations.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_storage::Location;

use crate::message::EvidenceId;

/// Ids of testimony that added nothing, remembered so that each peer's copy is not fetched in turn.
const MAX_REDUNDANT_IDS: usize = 8192;

/// The stored testimony, numbered in order of arrival.
#[derive(Default)]
pub struct EvidenceTable {
    /// Each id with its location and time bucket.
    entries: BTreeMap<u32, (EvidenceId, Location, u32)>,
    numbers: BTreeMap<EvidenceId, u32>,
    next_number: u32,
    /// Testimony from this number on may not be durable, and is shown to nobody.
    committed_count: u32,
    /// Two generations of up to [`MAX_REDUNDANT_IDS`] each, the newer first.
    redundant_ids: [BTreeSet<EvidenceId>; 2],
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
        self.entries
            .entry(number)
            .and_modify(|entry| entry.1 = location);
    }

    pub fn retain_needed<T>(&mut self, needed: &BTreeMap<u32, T>) {
        self.entries.retain(|number, _| needed.contains_key(number));
        self.numbers.retain(|_, number| needed.contains_key(number));
    }

    /// Returns the number of the durable testimony `id`.
    pub fn find_number(&self, id: &EvidenceId) -> Option<u32> {
        self.numbers
            .get(id)
            .copied()
            .filter(|number| *number < self.committed_count)
    }

    /// Iterates over the durable testimony from the number `from` on.
    pub fn list_ids(&self, from: u32) -> impl Iterator<Item = (u32, EvidenceId)> {
        self.entries
            .range(from.min(self.committed_count)..self.committed_count)
            .map(|(number, (id, ..))| (*number, *id))
    }

    /// Returns true if fetching `id` would add nothing.
    pub fn is_known(&self, id: &EvidenceId) -> bool {
        self.numbers.contains_key(id)
            || self.numbers.contains_key(&EvidenceId {
                leaf_index: None,
                ..*id
            })
            || self.redundant_ids.iter().any(|ids| ids.contains(id))
    }

    /// Returns the number that the next [`Self::insert`] assigns.
    pub fn next_number(&self) -> u32 {
        self.next_number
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
        if self.redundant_ids[0].len() == MAX_REDUNDANT_IDS {
            self.redundant_ids[1] = std::mem::take(&mut self.redundant_ids[0]);
        }
        self.redundant_ids[0].insert(id);
    }
}

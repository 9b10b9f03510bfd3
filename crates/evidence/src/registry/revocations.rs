//! Which keys are revoked, and which of their records their revocations retain.

use std::sync::Arc;

use super::Registry;
use super::index::Topic;
use crate::{Hash, Record, RecordBody, Revocation};

impl Registry {
    /// Returns whether the root key has revoked `key`.
    pub fn is_key_revoked(&self, key: &[u8; 32]) -> bool {
        self.get_revocation(key).is_some()
    }

    /// Returns the latest revocation of `key`, which decides what stays effective.
    pub fn get_revocation(&self, key: &[u8; 32]) -> Option<&Record> {
        self.index.get_latest(Topic::Revocation(*key))
    }

    /// Returns what [`Self::get_revocation`] states.
    pub fn get_revocation_body(&self, key: &[u8; 32]) -> Option<&Revocation> {
        match self.get_revocation(key)?.get_body() {
            RecordBody::Revocation(revocation) => Some(revocation),
            _ => None,
        }
    }

    /// Iterates over the held lists that `record` names, if it is a revocation.
    pub(super) fn list_record_lists<'a>(
        &'a self,
        record: &'a Record,
    ) -> impl Iterator<Item = &'a Record> {
        let ids = match record.get_body() {
            RecordBody::Revocation(revocation) => revocation.record_list_ids.as_slice(),
            _ => &[],
        };
        (ids.iter().filter_map(|id| self.get_record(id)))
            .filter(|list| matches!(list.get_body(), RecordBody::RecordList(_)))
    }

    /// Iterates over the ids that `revocation` retains.
    fn list_revocation_ids<'a>(&'a self, revocation: &'a Record) -> impl Iterator<Item = &'a Hash> {
        let records = self.list_record_lists(revocation).chain([revocation]);
        records.flat_map(|record| match record.get_body() {
            RecordBody::Revocation(revocation) => revocation.retained_records.as_slice(),
            RecordBody::RecordList(list) => &list.records,
            _ => &[],
        })
    }

    /// Returns the issue time of the first revocation that neither retains nor exempts `record`.
    pub fn find_void_time_ms(&self, record: &Record) -> Option<u64> {
        let is_voiding = |revocation: &&Record| {
            matches!(revocation.get_body(), RecordBody::Revocation(body) if !body.is_exempt(record.get_body()))
                && !self
                    .list_revocation_ids(revocation)
                    .any(|id| *id == record.id())
        };
        let revocations = (self.index).list_records(Topic::Revocation(*record.get_signer()));
        (revocations.iter().find(is_voiding)).map(Record::get_issued_at_ms)
    }

    /// Derives again which ids the latest revocation of `key` retains.
    pub(super) fn update_retained_ids(&mut self, key: &[u8; 32]) {
        let ids = (self.get_revocation(key).into_iter())
            .flat_map(|revocation| self.list_revocation_ids(revocation));
        let ids = Arc::new(ids.copied().collect());
        self.retained_ids.insert(*key, ids);
    }

    /// Iterates, in any order, over the ids that the latest revocation of `key` retains, held or not.
    pub fn list_retained_ids(&self, key: &[u8; 32]) -> impl Iterator<Item = &Hash> {
        self.retained_ids
            .get(key)
            .into_iter()
            .flat_map(|ids| ids.iter())
    }

    /// Returns whether the latest revocation of its signer names `record`.
    pub fn is_record_retained(&self, record: &Record) -> bool {
        (self.retained_ids.get(record.get_signer())).is_some_and(|ids| ids.contains(&record.id()))
    }

    /// Returns whether no station is to hold `record`: it is void, its signer's revocation lists the void
    /// records to keep and omits it, and no cell has attested it. Otherwise a revoked key could fill every disk.
    pub fn is_record_discarded(&self, record: &Record) -> bool {
        let revocation = self.get_revocation_body(record.get_signer());
        let is_attestation =
            |other: &Record| other.get_claim().is_some() && self.is_record_effective(other);
        (revocation.and_then(|it| it.kept_void_records.as_ref())).is_some_and(|kept| {
            !self.is_record_effective(record)
                && kept.records.binary_search(&record.id()).is_err()
                && !(self
                    .index
                    .list_records(Topic::StoredTime(record.id()))
                    .iter())
                .any(is_attestation)
        })
    }

    /// Removes the records that are [discarded](Self::is_record_discarded), and their withdrawals and
    /// activations. The result then does not depend on whether they arrived before the revocation.
    pub fn remove_discarded_records(&mut self) {
        let is_kept = |record: &&Record| {
            !self.is_record_discarded(record)
                && (self.get_parent(record)).is_none_or(|parent| !self.is_record_discarded(parent))
        };
        let ids = self.scope_ids.values().flatten();
        let records = Vec::from_iter(ids.map(|id| &self.records[id]).filter(is_kept).cloned());
        if records.len() < self.records.len() {
            *self = Self {
                insertion_count: self.insertion_count + 1,
                ..Self::from_authorized_records(self.fingerprint, records)
            };
        }
    }
}

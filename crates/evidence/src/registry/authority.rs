//! Which keys may sign records and open connections.

use pastnet_protocol::StationId;

use super::Registry;
use crate::record::CELL_SIGNER;
use crate::{Error, Record, RecordBody, Result, RootFingerprint};

/// Who holds a transport key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransportPeer {
    Station(StationId),
    Reader,
}

impl Registry {
    /// Checks `record`'s signature and its signer's authority. Every condition is monotonic in
    /// the set of records, so a revoked operator's record passes and is merely not effective.
    pub(super) fn authorize_record(&self, record: &Record) -> Result<()> {
        let id = || hex::encode(record.id());
        let reject = |cause| Err(Error::UnauthorizedRecord { id: id(), cause });
        let defer = |dependency| {
            Err(Error::MissingDependency {
                id: id(),
                dependency,
            })
        };
        if let Some(claim) = record.get_claim() {
            return match self.are_endorsements_valid(record, claim) {
                true => Ok(()),
                false => reject("it lacks valid signatures of enough known members of its cell"),
            };
        }
        if !record.is_signature_valid(&self.fingerprint) {
            return reject("its signature is invalid for this root fingerprint");
        }
        if record.has_withheld_entries() && !self.accepts_withheld_entries {
            return reject("it withholds an entry");
        }
        let is_root = self.is_root_key(record.get_signer());
        if !is_root && (record.get_body().needs_root_key() || record.get_superseded_id().is_some())
        {
            return reject("only the root key may sign this kind of record");
        }
        if !is_root && !self.operators.contains_key(record.get_signer()) {
            return defer(format!(
                "the certificate of operator key {}",
                hex::encode(record.get_signer())
            ));
        }
        let parent = self.get_parent(record);
        if let (Some(id), None) = (record.get_body().get_parent_id(), parent) {
            return defer(format!("record {}", hex::encode(id)));
        }
        match (record.get_body(), parent) {
            (_, Some(parent)) if parent.scope() != record.scope() => {
                reject("it names a record of another scope")
            }
            (RecordBody::Withdrawal(_), Some(parent)) if !parent.get_body().is_withdrawable() => {
                reject("it names neither a declaration nor an end of service")
            }
            (RecordBody::Withdrawal(_), Some(parent))
                if !is_root && self.is_root_key(parent.get_signer()) =>
            {
                reject("only the root key may withdraw a record of the root key")
            }
            (RecordBody::Activation(_), Some(parent)) if !parent.get_body().needs_stored_time() => {
                reject("it names a record that needs no activation")
            }
            (RecordBody::Revocation(revocation), _) if self.is_root_key(&revocation.key) => {
                reject("the root key cannot be revoked")
            }
            _ => Ok(()),
        }
    }

    /// Returns whether `key` is the deployment's root public key.
    pub fn is_root_key(&self, key: &[u8; 32]) -> bool {
        RootFingerprint::from_public_key(key) == self.fingerprint
    }

    /// Returns whether the root key has revoked `key`.
    pub fn is_key_revoked(&self, key: &[u8; 32]) -> bool {
        self.revocations.contains_key(key)
    }

    /// Returns whether the root key has revoked the transport key of `station`.
    pub fn is_station_revoked(&self, station: StationId) -> bool {
        self.get_station(station)
            .is_some_and(|station| self.is_key_revoked(&station.transport_key))
    }

    /// Returns false if `record`'s signer is revoked and its latest revocation does not retain
    /// the record, if it rests on retired keys, or if it is an activation that no migration lists. A station should refuse such a record from a client.
    pub fn is_record_effective(&self, record: &Record) -> bool {
        if let Some(claim) = record.get_claim() {
            return self.are_endorsements_effective(record, claim);
        }
        if let RecordBody::Activation(_) = record.get_body()
            && self.is_migrated()
            && !self.listed_ids.contains(&record.id())
        {
            return false;
        }
        match self
            .revocations
            .get(record.get_signer())
            .map(Record::get_body)
        {
            Some(RecordBody::Revocation(revocation)) => {
                revocation.retained_records.contains(&record.id())
            }
            _ => true,
        }
    }

    /// Returns whether `record` is effective and has no effective withdrawal.
    pub fn is_record_in_force(&self, record: &Record) -> bool {
        let mut withdrawals = self.list_withdrawals(&record.id()).iter();
        let claim = record.get_compromise_proof().map(|proof| proof.claim);
        self.is_record_effective(record)
            && claim.is_none_or(|claim| claim.since_ms >= self.get_cleared_time_ms(claim.sensor))
            && !withdrawals.any(|withdrawal| self.is_record_effective(withdrawal))
    }

    /// Returns `root` for the root key, `cell` for a cell's record, and the certified name for an
    /// operator key.
    pub fn get_signer_name(&self, key: &[u8; 32]) -> Option<&str> {
        if self.is_root_key(key) {
            return Some("root");
        }
        if *key == CELL_SIGNER {
            return Some("cell");
        }
        match self.operators.get(key)?.get_body() {
            RecordBody::Operator(operator) => Some(&operator.name),
            _ => None,
        }
    }

    /// Returns who may connect with `key`, or `None` if it is unknown or revoked. A station that
    /// has lost its slots can still relay, until its key is revoked or its service ended.
    pub fn find_transport_peer(&self, key: &[u8; 32]) -> Option<TransportPeer> {
        if self.is_key_revoked(key) {
            return None;
        }
        let mut stations = self.transport_keys.get(key).into_iter().flatten();
        let has_key = |id: &&StationId| {
            self.get_station(**id)
                .is_some_and(|station| station.transport_key == *key)
        };
        if let Some(station) = stations.find(has_key) {
            return (!self.is_relay_retired(*station)).then_some(TransportPeer::Station(*station));
        }
        let is_reader = self
            .readers
            .get(key)?
            .iter()
            .any(|record| self.is_record_effective(record));
        is_reader.then_some(TransportPeer::Reader)
    }
}

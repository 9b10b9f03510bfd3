//! Which records are valid, effective and in force, and from when they apply.

use pastnet_protocol::CellId;

use super::Registry;
use super::endorsed_record::EndorsedRecord;
use super::index::Topic;
use crate::record::CELL_SIGNER;
use crate::{
    Declaration, DeliveryLimit, Device, EndOfService, Error, Hash, KEY_PERIOD_MS, Record,
    RecordBody, Result, RootFingerprint, Scope,
};

impl Registry {
    /// Checks `record`'s signature and its signer's authority. Every condition is monotonic in
    /// the set of records, so a revoked operator's record passes and is merely not effective.
    pub fn authorize_record(&self, record: &Record) -> Result<()> {
        let id = || hex::encode(record.id());
        let reject = |cause| Err(Error::UnauthorizedRecord { id: id(), cause });
        let defer = |dependency| {
            Err(Error::MissingDependency {
                id: id(),
                dependency,
            })
        };
        if let Some(record) = EndorsedRecord::new(self, record) {
            return match record.is_valid() {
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
        if !is_root && self.get_certificate(record.get_signer()).is_none() {
            return defer(format!(
                "the certificate of operator key {}",
                hex::encode(record.get_signer())
            ));
        }
        if let RecordBody::Revocation(revocation) = record.get_body()
            && self.list_record_lists(record).count() < revocation.record_list_ids.len()
        {
            return defer("the lists of its retained records".to_owned());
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
            (RecordBody::Activation(_), Some(parent))
                if !parent.get_body().needs_stored_time()
                    || matches!(
                        parent.get_body(),
                        RecordBody::Series(_) | RecordBody::SiteSeries(_)
                    ) =>
            {
                reject("it names a record that needs no activation")
            }
            (RecordBody::Revocation(revocation), _) if self.is_root_key(&revocation.key) => {
                reject("the root key cannot be revoked")
            }
            _ => Ok(()),
        }
    }

    /// Returns the record that makes `key` an operator key.
    pub(super) fn get_certificate(&self, key: &[u8; 32]) -> Option<&Record> {
        self.index.get_latest(Topic::Operator(*key))
    }

    /// Returns whether the root key has certified `key` as an operator key, revoked or not.
    pub fn is_operator_key(&self, key: &[u8; 32]) -> bool {
        self.get_certificate(key).is_some()
    }

    /// Returns whether `key` is the deployment's root public key.
    pub fn is_root_key(&self, key: &[u8; 32]) -> bool {
        RootFingerprint::from_public_key(key) == self.fingerprint
    }

    /// Returns the latest issue time of the records that a new one with `body` must follow in order to apply.
    pub fn get_superseded_time_ms(&self, body: &RecordBody) -> Option<u64> {
        let get_latest = |topic| {
            (self.index.list_records(topic).iter()).rfind(|record| self.is_record_effective(record))
        };
        let records = match body {
            RecordBody::Revocation(revocation) => vec![self.get_revocation(&revocation.key)],
            RecordBody::TimeZone(_) => vec![get_latest(Topic::TimeZone)],
            RecordBody::AddressChange(change) => vec![
                get_latest(Topic::AddressChange(change.station)),
                self.stations.get_record(change.station),
            ],
            RecordBody::Stations(stations) => Vec::from_iter(
                (stations.iter()).map(|station| self.stations.get_record(station.id)),
            ),
            _ => Vec::new(),
        };
        (records.into_iter().flatten())
            .map(Record::get_issued_at_ms)
            .max()
    }

    /// Returns false if `record`'s signer is revoked and its latest revocation neither retains nor
    /// exempts the record, if it rests on retired keys, or if it is an activation that no migration lists. A station should refuse such a record from a client.
    pub fn is_record_effective(&self, record: &Record) -> bool {
        if let Some(record) = EndorsedRecord::new(self, record) {
            return record.is_effective();
        }
        if let RecordBody::Activation(_) = record.get_body()
            && self.is_migrated()
            && self.index.get_latest(Topic::Listing(record.id())).is_none()
        {
            return false;
        }
        (self.get_revocation_body(record.get_signer())).is_none_or(|revocation| {
            self.is_record_retained(record) || revocation.is_exempt(record.get_body())
        })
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
        match self.get_certificate(key)?.get_body() {
            RecordBody::Operator(operator) => Some(&operator.name),
            _ => None,
        }
    }

    /// Returns whether a migration has ended the rules of release 0.2.
    pub fn is_migrated(&self) -> bool {
        self.migration_ms.is_some()
    }

    /// Iterates over the effective records that `cell` has made.
    pub fn list_endorsed_records(&self, cell: CellId) -> impl Iterator<Item = &Record> {
        self.list_scope_records(Scope::Cell(cell))
            .filter(|record| record.get_claim().is_some() && self.is_record_effective(record))
    }

    /// Returns whether `record` is new and needs the endorsement of a member that is revoked and not
    /// yet replaced. A station must refuse it, because it may already have given its final list.
    pub fn needs_retiring_endorser(&self, record: &Record) -> bool {
        self.get_record(&record.id()).is_none()
            && EndorsedRecord::new(self, record)
                .is_some_and(|record| record.needs_retiring_endorser())
    }

    /// Iterates over the attestations by `cell` and the activations that name `record`, effective
    /// or not, each with its time.
    pub fn list_stored_times(
        &self,
        record: &Hash,
        cell: CellId,
    ) -> impl Iterator<Item = (&Record, u64)> + use<'_> {
        let records = self.index.list_records(Topic::StoredTime(*record)).iter();
        records.filter_map(move |record| match record.get_body() {
            RecordBody::Activation(body) => Some((record, body.at_ms)),
            RecordBody::Attestation(body) if body.cell == cell => Some((record, body.at_ms)),
            _ => None,
        })
    }

    /// Returns the time from which `record` applies in `cell`. Without one the record has no effect.
    /// It is not before the record's issue, unless the record [`Self::is_dated_by_cell`].
    ///
    /// Slots that miss an attestation make another, so the latest applies: one that surfaces late
    /// must not retire a verified reading. The limit of one key period after the earliest keeps
    /// stations that are captured later from moving the time.
    pub fn get_stored_time_ms(&self, record: &Record, cell: CellId) -> Option<u64> {
        let at_ms = self.get_attested_time_ms(record, cell)?;
        let issued_at_ms = record.get_issued_at_ms();
        Some(
            match issued_at_ms <= at_ms || self.is_dated_by_cell(record, cell) {
                true => at_ms,
                false => issued_at_ms,
            },
        )
    }

    /// Returns [`Self::get_stored_time_ms`] from the attestations and activations alone, whatever the signer's clock showed.
    pub(super) fn get_attested_time_ms(&self, record: &Record, cell: CellId) -> Option<u64> {
        let list_times = |is_attested: bool| {
            let times = self.list_stored_times(&record.id(), cell);
            times.filter_map(move |(record, at_ms)| {
                (record.get_claim().is_some() == is_attested && self.is_record_effective(record))
                    .then_some(at_ms)
            })
        };
        list_times(false).min().or_else(|| {
            let earliest_ms = list_times(true).min()?;
            (list_times(true).filter(|at_ms| at_ms - earliest_ms < KEY_PERIOD_MS)).max()
        })
    }

    /// Returns whether `record` has no activation, and its earliest attestations by `cell` have two rounds.
    /// Its signer's clock then decides neither its time nor its order, and it follows all other records.
    pub fn is_dated_by_cell(&self, record: &Record, cell: CellId) -> bool {
        (self.list_stored_times(&record.id(), cell))
            .filter(|(other, _)| self.is_record_effective(other))
            .map(|(other, at_ms)| {
                let is_attestation = other.get_claim().is_some();
                (is_attestation, at_ms, other.get_proposal().is_some())
            })
            .min()
            .is_some_and(|(_, _, has_two_rounds)| has_two_rounds)
    }

    /// Returns the earliest effective attestation by `cell` that names `record`, with its time.
    pub(super) fn find_first_attestation(
        &self,
        record: &Record,
        cell: CellId,
    ) -> Option<(&Record, u64)> {
        (self.list_stored_times(&record.id(), cell))
            .filter(|(other, _)| other.get_claim().is_some() && self.is_record_effective(other))
            .min_by_key(|(_, at_ms)| *at_ms)
    }

    /// Returns whether `record` withdraws a declaration that a cell made. See [`Self::get_cleared_time_ms`].
    fn withdraws_cell_declaration(&self, record: &Record) -> bool {
        (self.get_parent(record)).is_some_and(|parent| parent.get_compromise_proof().is_some())
    }

    /// Iterates over the records in force that await an attestation by `cell`, by scope and id.
    pub fn list_unattested_records(&self, cell: CellId) -> impl Iterator<Item = &Record> {
        let scopes = [Scope::Global, Scope::Cell(cell)].into_iter();
        let records = scopes.flat_map(|scope| self.list_scope_records(scope));
        records.filter(move |record| {
            (record.get_body().needs_stored_time()
                || self.awaits_sensor_attestation(record)
                || self.withdraws_cell_declaration(record))
                && self.is_record_in_force(record)
                && self.get_stored_time_ms(record, cell).is_none()
                && !self.is_attestation_refused(record)
        })
    }

    /// Iterates over the activations whose time rests on an operator key alone. A registry that
    /// [`Self::is_migrated`] has none.
    pub fn list_unattested_activations(&self) -> impl Iterator<Item = &Record> {
        self.list_records().filter(|record| {
            matches!(record.get_body(), RecordBody::Activation(_))
                && !self.is_migrated()
                && !self.is_root_key(record.get_signer())
                && self.is_record_effective(record)
        })
    }

    /// Iterates over the delivery limits, attested or not, in the order of their issue times.
    pub fn list_delivery_limits(
        &self,
    ) -> impl DoubleEndedIterator<Item = (&Record, &DeliveryLimit)> {
        self.index
            .list_records(Topic::DeliveryLimit)
            .iter()
            .filter_map(|record| match record.get_body() {
                RecordBody::DeliveryLimit(limit) => Some((record, limit)),
                _ => None,
            })
    }

    /// Iterates over the delivery limits that `cell` has stored, each with that time, in ascending order of precedence.
    pub fn list_attested_limits(
        &self,
        cell: CellId,
    ) -> impl DoubleEndedIterator<Item = (DeliveryLimit, u64)> {
        let limits = self.list_delivery_limits().filter_map(|(record, limit)| {
            let stored_ms = self.get_stored_time_ms(record, cell)?;
            let is_dated_by_cell = self.is_dated_by_cell(record, cell);
            Some((is_dated_by_cell.then_some(stored_ms), (*limit, stored_ms)))
        });
        let mut limits = smallvec::SmallVec::<[_; 1]>::from_iter(limits);
        // The sort is stable, so the others keep the order of their issue times.
        limits.sort_by_key(|(cell_time_ms, _)| *cell_time_ms);
        limits.into_iter().map(|(_, limit)| limit)
    }

    /// Returns all withdrawals of `declaration`, effective or not, earliest first.
    pub fn list_withdrawals(&self, declaration: &Hash) -> &[Record] {
        self.index.list_records(Topic::Withdrawal(*declaration))
    }

    /// Returns the declaration in `record` if it is effective and has no effective withdrawal.
    pub(super) fn get_declaration_in_force<'a>(
        &self,
        record: &'a Record,
    ) -> Option<&'a Declaration> {
        let RecordBody::Declaration(declaration) = record.get_body() else {
            return None;
        };
        self.is_record_in_force(record).then_some(declaration)
    }

    /// Returns all ends of service of `device`, in force or not, earliest first.
    pub fn list_service_end_records(&self, device: Device) -> &[Record] {
        self.index.list_records(Topic::EndOfService(device))
    }

    pub(super) fn list_device_service_ends(
        &self,
        device: Device,
    ) -> impl Iterator<Item = (&Record, &EndOfService)> {
        let records = self.list_service_end_records(device).iter();
        records.filter_map(|record| match record.get_body() {
            RecordBody::EndOfService(end) if self.is_record_in_force(record) => Some((record, end)),
            _ => None,
        })
    }
}

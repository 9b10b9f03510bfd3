//! When a record that a cell made is valid, and when it is effective.
//!
//! Retired keys must not make one, and a replacement must not end one. So the replacement lists the
//! cell's records by id, and any other needs enough endorsements by keys that are not retired.

use pastnet_protocol::{CellId, StationId};

use super::index::Topic;
use super::{Registry, Tenure};
use crate::{
    Claim, CompromiseProof, Finding, Hash, Record, RecordBody, RoundClaim, Scope, Signature,
    SignatureVerifier, SlotSet, compute_endorsement_digest,
};

/// How far a claim's time could lie after the end of an endorser's tenure in release 0.2.
const MAX_UNMIGRATED_LEAD_MS: u64 = 60_000;

impl Registry {
    /// Iterates over the records of `cell` that would be effective if `stations` were not retired, and are not.
    pub fn list_records_voided_by<'a>(
        &'a self,
        cell: CellId,
        stations: &'a [StationId],
    ) -> impl Iterator<Item = &'a Record> {
        let ids = self.scope_ids.get(&Scope::Cell(cell)).into_iter().flatten();
        ids.map(|id| &self.records[id]).filter(|record| {
            EndorsedRecord::new(self, record).is_some_and(|record| {
                !record.is_effective()
                    && record.has_enough_endorsers(|signature, tenure| {
                        stations.contains(&tenure.station)
                            || !tenure.is_key_retired(signature.period)
                    })
            })
        })
    }
}

/// One copy of a cell's declaration or attestation, under the records of `registry`.
pub(super) struct EndorsedRecord<'a> {
    registry: &'a Registry,
    record: &'a Record,
    claim: &'a dyn Claim,
}

impl<'a> EndorsedRecord<'a> {
    /// Returns `None` unless a cell made `record`.
    pub fn new(registry: &'a Registry, record: &'a Record) -> Option<Self> {
        let claim = record.get_claim()?;
        Some(Self {
            registry,
            record,
            claim,
        })
    }

    /// Counts the slots that have one of `signatures` for which `is_counted` is true.
    fn count_slots(
        &self,
        signatures: impl IntoIterator<Item = &'a Signature>,
        is_counted: impl Fn(&Signature, &Tenure) -> bool,
    ) -> usize {
        let tenures = signatures.into_iter().filter_map(|signature| {
            (self
                .registry
                .get_tenure(self.claim.get_cell(), signature.station))
            .filter(|tenure| is_counted(signature, tenure))
        });
        SlotSet::from_iter(tenures.map(|tenure| tenure.slot)).len()
    }

    /// Returns `q` for an attestation of one round, and otherwise `k + 1`.
    fn get_required_slot_count(&self) -> usize {
        let quorum = self.registry.parameters.quorum;
        match (
            self.record.get_compromise_proof(),
            self.record.get_proposal(),
        ) {
            (None, None) => quorum.size(),
            _ => usize::from(quorum.k) + 1,
        }
    }

    fn has_enough_endorsers(&self, is_counted: impl Fn(&Signature, &Tenure) -> bool) -> bool {
        self.count_slots(self.record.get_endorsements(), &is_counted)
            >= self.get_required_slot_count()
            && self.record.get_proposal().is_none_or(|proposal| {
                self.count_slots(&proposal.endorsements, &is_counted)
                    >= self.registry.parameters.quorum.size()
            })
    }

    /// Returns whether enough past or present members signed, and no signature is invalid.
    pub fn is_valid(&self) -> bool {
        let mut verifier = SignatureVerifier::default();
        let mut are_endorsements_valid = |claim: &dyn Claim, id: Hash, signatures: &[Signature]| {
            let digest = compute_endorsement_digest(&self.registry.fingerprint, &id);
            signatures.iter().all(|signature| {
                claim.may_be_endorsed_by(signature)
                    && verifier.verify(self.registry, &digest, signature).is_ok()
            })
        };
        self.has_enough_endorsers(|_, _| true)
            && are_endorsements_valid(self.claim, self.record.id(), self.record.get_endorsements())
            && self.record.get_proposal().is_none_or(|proposal| {
                let claim = RoundClaim::First(&proposal.claim);
                matches!(self.record.get_body(), RecordBody::Attestation(attestation)
                    if proposal.covers_attestation(attestation))
                    && are_endorsements_valid(&claim, claim.compute_id(), &proposal.endorsements)
            })
            && (self.record.get_compromise_proof())
                .is_none_or(|proof| self.are_findings_valid(proof, &mut verifier))
    }

    fn are_findings_valid(
        &self,
        proof: &'a CompromiseProof,
        verifier: &mut SignatureVerifier,
    ) -> bool {
        let (claim, fingerprint) = (proof.claim, &self.registry.fingerprint);
        let signatures = proof.findings.iter().map(|finding| &finding.signature);
        self.count_slots(signatures, |_, _| true) >= self.get_required_slot_count()
            && proof.findings.iter().all(|finding| {
                let subject = (claim.sensor, claim.cause);
                let digest =
                    Finding::compute_digest(fingerprint, subject, finding.index, finding.dated_ms);
                finding.dated_ms > claim.since_ms
                    && verifier
                        .verify(self.registry, &digest, &finding.signature)
                        .is_ok()
            })
    }

    /// Returns whether another record has fixed that the cell made this one.
    fn is_listed(&self) -> bool {
        let (id, registry) = (self.record.id(), self.registry);
        let mut withdrawals = registry.list_withdrawals(&id).iter();
        registry.index.get_latest(Topic::Listing(id)).is_some()
            || registry.is_migrated() && withdrawals.any(|it| registry.is_record_effective(it))
    }

    /// Returns whether the rule of release 0.2 applies, which its exhibits keep.
    fn is_unmigrated(&self) -> bool {
        !self.registry.is_migrated() && self.record.get_compromise_proof().is_some()
    }

    pub fn is_effective(&self) -> bool {
        let is_unretired =
            |signature: &Signature, tenure: &Tenure| !tenure.is_key_retired(signature.period);
        if self.is_listed() {
            return true;
        }
        if !self.is_unmigrated() {
            return self.has_enough_endorsers(is_unretired);
        }
        let was_serving = |_: &Signature, tenure: &Tenure| {
            let until_ms = tenure.until_ms.unwrap_or(u64::MAX);
            self.claim.get_at_ms() < until_ms.saturating_add(MAX_UNMIGRATED_LEAD_MS)
        };
        let is_trusted = |signature: &Signature, tenure: &Tenure| {
            was_serving(signature, tenure)
                && is_unretired(signature, tenure)
                && !self.registry.is_signature_declared(signature)
        };
        self.has_enough_endorsers(was_serving)
            && self.count_slots(self.record.get_endorsements(), is_trusted) > 0
    }

    /// Returns whether this copy rests on retired keys. The registry then acts as if it lacked the
    /// id, so that a copy with other endorsements can replace it. One that a void withdrawal names
    /// stays visible without effect, because no other registry accepts that withdrawal without it.
    pub fn is_void(&self) -> bool {
        self.is_replaceable() && self.registry.list_withdrawals(&self.record.id()).is_empty()
    }

    /// Returns whether a copy with other endorsements can replace this one.
    pub fn is_replaceable(&self) -> bool {
        !self.is_unmigrated() && !self.is_effective()
    }

    /// Returns whether this copy becomes void once the revoked members are replaced.
    pub fn needs_retiring_endorser(&self) -> bool {
        let cell = self.claim.get_cell();
        !self.is_listed()
            && self.has_enough_endorsers(|_, _| true)
            && !self.has_enough_endorsers(|signature, _| {
                !self.registry.is_station_retiring(cell, signature.station)
            })
    }
}

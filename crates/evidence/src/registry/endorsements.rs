//! When a record that a cell made is valid, and when it is effective.
//!
//! Retired keys must not make one, and a replacement must not end one. So the replacement lists the
//! cell's records by id, and any other needs enough endorsements by keys that are not retired.

use pastnet_protocol::CellId;

use super::{Registry, Tenure};
use crate::{
    Claim, CompromiseProof, Finding, Hash, Record, Scope, Signature, SignatureVerifier,
    compute_endorsement_digest,
};

/// How far a claim's time could lie after the end of an endorser's tenure in release 0.2.
const MAX_UNMIGRATED_LEAD_MS: u64 = 60_000;

impl Registry {
    /// Counts the slots of `cell` that have one of `signatures` for which `is_counted` is true.
    fn count_endorser_slots<'a>(
        &self,
        cell: CellId,
        signatures: impl IntoIterator<Item = &'a Signature>,
        is_counted: impl Fn(&Signature, &Tenure) -> bool,
    ) -> usize {
        let tenures = signatures.into_iter().filter_map(|signature| {
            (self.get_tenure(cell, signature.station))
                .filter(|tenure| is_counted(signature, tenure))
        });
        let slots = tenures.fold(0_u32, |slots, tenure| slots | 1 << tenure.slot);
        slots.count_ones() as usize
    }

    /// Returns whether the endorsements of `record` for which `is_counted` is true are of `k + 1`
    /// slots for a declaration, or of `q` slots for an attestation.
    fn is_endorsed(
        &self,
        record: &Record,
        claim: &dyn Claim,
        is_counted: impl Fn(&Signature, &Tenure) -> bool,
    ) -> bool {
        let required_count = match record.get_compromise_proof() {
            Some(_) => usize::from(self.parameters.quorum.k) + 1,
            None => self.parameters.quorum.size(),
        };
        self.count_endorser_slots(claim.get_cell(), record.get_endorsements(), is_counted)
            >= required_count
    }

    /// Returns whether enough past or present members signed `record`, and no signature is invalid.
    pub(super) fn are_endorsements_valid(&self, record: &Record, claim: &dyn Claim) -> bool {
        let mut verifier = SignatureVerifier::default();
        let digest = compute_endorsement_digest(&self.fingerprint, &record.id());
        self.is_endorsed(record, claim, |_, _| true)
            && record.get_endorsements().iter().all(|signature| {
                claim.may_be_endorsed_by(signature)
                    && verifier.verify(self, &digest, signature).is_ok()
            })
            && (record.get_compromise_proof())
                .is_none_or(|proof| self.are_findings_valid(proof, &mut verifier))
    }

    fn are_findings_valid(
        &self,
        proof: &CompromiseProof,
        verifier: &mut SignatureVerifier,
    ) -> bool {
        let claim = proof.claim;
        let signatures = proof.findings.iter().map(|finding| &finding.signature);
        self.count_endorser_slots(claim.get_cell(), signatures, |_, _| true)
            > self.parameters.quorum.k.into()
            && proof.findings.iter().all(|finding| {
                let digest = Finding::compute_digest(
                    &self.fingerprint,
                    (claim.sensor, claim.cause),
                    finding.index,
                    finding.dated_ms,
                );
                finding.dated_ms > claim.since_ms
                    && verifier.verify(self, &digest, &finding.signature).is_ok()
            })
    }

    /// Returns whether another record has fixed that the cell made the record `id`.
    fn is_record_listed(&self, id: &Hash) -> bool {
        self.listed_ids.contains(id) || self.is_migrated() && self.withdrawals.contains_key(id)
    }

    /// Returns whether a migration has ended the rules of release 0.2.
    pub fn is_migrated(&self) -> bool {
        self.migration_ms.is_some()
    }

    pub(super) fn are_endorsements_effective(&self, record: &Record, claim: &dyn Claim) -> bool {
        let is_unretired = |signature: &Signature, tenure: &Tenure| -> bool {
            !tenure.is_key_retired(signature.period)
        };
        if self.is_record_listed(&record.id()) {
            return true;
        }
        if self.is_migrated() || record.get_compromise_proof().is_none() {
            return self.is_endorsed(record, claim, is_unretired);
        }
        // The rule of release 0.2, which its exhibits keep.
        let was_serving = |_: &Signature, tenure: &Tenure| {
            let until_ms = tenure.until_ms.unwrap_or(u64::MAX);
            claim.get_at_ms() < until_ms.saturating_add(MAX_UNMIGRATED_LEAD_MS)
        };
        let is_trusted = |signature: &Signature, tenure: &Tenure| {
            was_serving(signature, tenure)
                && is_unretired(signature, tenure)
                && !self.is_signature_declared(signature)
        };
        self.is_endorsed(record, claim, was_serving)
            && self.count_endorser_slots(claim.get_cell(), record.get_endorsements(), is_trusted)
                > 0
    }

    /// Returns whether `record` is a copy that rests on retired keys. The registry then acts as if
    /// it lacked the id, so that a copy with other endorsements can replace it.
    pub(super) fn is_copy_void(&self, record: &Record) -> bool {
        record.get_claim().is_some_and(|claim| {
            (self.is_migrated() || record.get_compromise_proof().is_none())
                && !self.are_endorsements_effective(record, claim)
        })
    }

    /// Returns whether `record` is new and needs the endorsement of a member that is revoked and not
    /// yet replaced. A station must refuse it, because it may already have given its final list.
    pub fn needs_retiring_endorser(&self, record: &Record) -> bool {
        record.get_claim().is_some_and(|claim| {
            self.get_record(&record.id()).is_none()
                && !self.is_record_listed(&record.id())
                && self.is_endorsed(record, claim, |_, _| true)
                && !self.is_endorsed(record, claim, |signature, _| {
                    !self.is_station_retiring(claim.get_cell(), signature.station)
                })
        })
    }

    /// Iterates over the effective records that `cell` has made.
    pub fn list_endorsed_records(&self, cell: CellId) -> impl Iterator<Item = &Record> {
        self.list_scope_records(Scope::Cell(cell))
            .filter(|record| record.get_claim().is_some() && self.is_record_effective(record))
    }
}

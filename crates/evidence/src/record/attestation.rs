//! The record in which `q` slots of a cell state from when other records apply.

use pastnet_protocol::{CellId, MAX_SLOTS};
use serde::{Deserialize, Serialize};

use super::content::{Content, FORMAT};
use super::endorsed::{EndorsedText, SignatureText};
use super::{Claim, Envelope, ParsedRecord, Record, RecordBody, hex_list};
use crate::hash::hash_parts;
use crate::{Error, Hash, Result, Signature, get_key_period};

pub(super) const VERSION: u8 = 3;
/// The most records that one attestation names.
pub const MAX_ATTESTED_RECORDS: usize = 256;

/// States that the endorsers had stored `records` before `at_ms`. No signer of those records chooses
/// that time, so none can make them apply to the past.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attestation {
    pub cell: CellId,
    pub at_ms: u64,
    #[serde(with = "hex_list")]
    pub records: Vec<Hash>,
}

impl Claim for Attestation {
    fn compute_id(&self) -> Hash {
        hash_parts(&[
            b"pastnet/attestation/v3",
            &self.cell.0.to_be_bytes(),
            &self.at_ms.to_be_bytes(),
            self.records.as_flattened(),
        ])
    }

    fn get_cell(&self) -> CellId {
        self.cell
    }

    fn get_at_ms(&self) -> u64 {
        self.at_ms
    }

    /// A key of a later period did not exist before `at_ms`.
    fn may_be_endorsed_by(&self, signature: &Signature) -> bool {
        let age = get_key_period(self.at_ms).checked_sub(signature.period);
        age.is_some_and(|period_count| period_count <= 1)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Kind<T> {
    attestation: T,
}

type AttestationText = EndorsedText<Kind<Attestation>, Kind<Vec<SignatureText>>>;

impl Attestation {
    /// Returns the record. [`crate::Registry`] checks `endorsements`.
    pub fn create_record(self, endorsements: Vec<Signature>) -> Result<Record> {
        let attestation = endorsements.into_iter().map(SignatureText).collect();
        let text: AttestationText = EndorsedText {
            version: VERSION,
            header: Kind { attestation: self },
            body: Kind { attestation },
        };
        text.create_record()
    }
}

pub(super) fn parse(envelope: Envelope) -> Result<ParsedRecord> {
    let text: AttestationText =
        serde_json::from_str(&envelope.content).map_err(|error| Error::malformed(FORMAT, error))?;
    let (attestation, endorsements) = (text.header.attestation, text.body.attestation);
    if endorsements.len() > MAX_SLOTS || attestation.records.len() > MAX_ATTESTED_RECORDS {
        let cause = format!(
            "an attestation has over {MAX_SLOTS} endorsements or {MAX_ATTESTED_RECORDS} records"
        );
        return Err(Error::malformed(FORMAT, cause));
    }
    Ok(ParsedRecord {
        id: attestation.compute_id(),
        envelope,
        content: Content::new(
            attestation.at_ms,
            None,
            RecordBody::Attestation(attestation),
        ),
        has_withheld_entries: false,
        renamed_entries: Default::default(),
        endorsements: endorsements.into_iter().map(|text| text.0).collect(),
        proof: None,
    })
}

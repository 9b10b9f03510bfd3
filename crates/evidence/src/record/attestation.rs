//! The record in which the slots of a cell state from when other records apply.
//!
//! It takes two rounds. `q` slots endorse a [`Proposal`], which proves that a quorum has stored the
//! records. Then `k + 1` slots endorse the time, while they hold that proof and pass it on. The honest
//! slots can finish the second round alone, so captured ones cannot keep the only attestation secret.
//! Version 3 had one round with `q` endorsements.

use pastnet_protocol::{CellId, MAX_SLOTS};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::content::{Content, FORMAT};
use super::endorsed::{EndorsedText, SignatureText};
use super::{Claim, Envelope, ParsedRecord, Record, RecordBody, hex_list};
use crate::hash::hash_parts;
use crate::{Error, Hash, Result, Signature, get_key_period};

pub(super) const SINGLE_ROUND_VERSION: u8 = 3;
pub(super) const VERSION: u8 = 7;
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

impl Attestation {
    fn hash_fields(&self, domain: &[u8]) -> Hash {
        hash_parts(&[
            domain,
            &self.cell.0.to_be_bytes(),
            &self.at_ms.to_be_bytes(),
            self.records.as_flattened(),
        ])
    }
}

/// The claim of version 3.
impl Claim for Attestation {
    fn compute_id(&self) -> Hash {
        self.hash_fields(b"pastnet/attestation/v3")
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

/// What a slot endorses in each round of an attestation.
#[derive(Clone, Copy)]
pub enum RoundClaim<'a> {
    First(&'a Attestation),
    Second(&'a Attestation),
}

impl RoundClaim<'_> {
    fn get_attestation(&self) -> &Attestation {
        let (Self::First(attestation) | Self::Second(attestation)) = self;
        attestation
    }
}

impl Claim for RoundClaim<'_> {
    fn compute_id(&self) -> Hash {
        match self {
            Self::First(claim) => claim.hash_fields(b"pastnet/attestation-proposal/v7"),
            Self::Second(claim) => claim.hash_fields(b"pastnet/attestation/v7"),
        }
    }

    fn get_cell(&self) -> CellId {
        self.get_attestation().cell
    }

    fn get_at_ms(&self) -> u64 {
        self.get_attestation().at_ms
    }

    fn may_be_endorsed_by(&self, signature: &Signature) -> bool {
        self.get_attestation().may_be_endorsed_by(signature)
    }
}

/// The result of the first round. It has no effect by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub claim: Attestation,
    /// The signatures of [`RoundClaim::First`].
    pub endorsements: Vec<Signature>,
}

impl Proposal {
    /// Returns whether `attestation` names only proposed records, and is not earlier.
    pub(crate) fn covers_attestation(&self, attestation: &Attestation) -> bool {
        self.claim.at_ms <= attestation.at_ms
            && (attestation.records.iter()).all(|id| self.claim.records.contains(id))
    }

    /// Returns the record of `attestation`, whose `endorsements` are of [`RoundClaim::Second`].
    /// [`crate::Registry`] checks both rounds.
    pub fn create_record(
        self,
        attestation: Attestation,
        endorsements: Vec<Signature>,
    ) -> Result<Record> {
        let rounds = RoundsText {
            proposal: ProposalText {
                at_ms: self.claim.at_ms,
                records: self.claim.records,
                endorsements: wrap_signatures(self.endorsements),
            },
            endorsements: wrap_signatures(endorsements),
        };
        create_record(VERSION, attestation, rounds)
    }
}

impl Attestation {
    /// Returns the record of version 3, as releases before 0.6.0 made it.
    pub fn create_record(self, endorsements: Vec<Signature>) -> Result<Record> {
        create_record(SINGLE_ROUND_VERSION, self, wrap_signatures(endorsements))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Kind<T> {
    attestation: T,
}

#[derive(Serialize, Deserialize)]
struct ProposalText {
    at_ms: u64,
    #[serde(with = "hex_list")]
    records: Vec<Hash>,
    endorsements: Vec<SignatureText>,
}

#[derive(Serialize, Deserialize)]
struct RoundsText {
    proposal: ProposalText,
    endorsements: Vec<SignatureText>,
}

fn wrap_signatures(signatures: Vec<Signature>) -> Vec<SignatureText> {
    signatures.into_iter().map(SignatureText).collect()
}

fn create_record(version: u8, attestation: Attestation, body: impl Serialize) -> Result<Record> {
    let text = EndorsedText {
        version,
        header: Kind { attestation },
        body: Kind { attestation: body },
    };
    text.create_record()
}

fn parse_text<B: DeserializeOwned>(envelope: &Envelope) -> Result<(Attestation, B)> {
    let text: EndorsedText<Kind<Attestation>, Kind<B>> =
        serde_json::from_str(&envelope.content).map_err(|error| Error::malformed(FORMAT, error))?;
    Ok((text.header.attestation, text.body.attestation))
}

/// Returns the signatures of `claim`, unless it exceeds a limit.
fn parse_round(claim: &Attestation, endorsements: Vec<SignatureText>) -> Result<Vec<Signature>> {
    if endorsements.len() > MAX_SLOTS || claim.records.len() > MAX_ATTESTED_RECORDS {
        let cause = format!(
            "an attestation has over {MAX_SLOTS} endorsements or {MAX_ATTESTED_RECORDS} records"
        );
        return Err(Error::malformed(FORMAT, cause));
    }
    Ok(endorsements.into_iter().map(|text| text.0).collect())
}

pub(super) fn parse(envelope: Envelope, version: u8) -> Result<ParsedRecord> {
    let (id, attestation, endorsements, proposal) = if version == SINGLE_ROUND_VERSION {
        let (attestation, endorsements) = parse_text(&envelope)?;
        (attestation.compute_id(), attestation, endorsements, None)
    } else {
        let (attestation, rounds) = parse_text::<RoundsText>(&envelope)?;
        let claim = Attestation {
            cell: attestation.cell,
            at_ms: rounds.proposal.at_ms,
            records: rounds.proposal.records,
        };
        let proposal = Box::new(Proposal {
            endorsements: parse_round(&claim, rounds.proposal.endorsements)?,
            claim,
        });
        let id = RoundClaim::Second(&attestation).compute_id();
        (id, attestation, rounds.endorsements, Some(proposal))
    };
    Ok(ParsedRecord {
        id,
        envelope,
        endorsements: parse_round(&attestation, endorsements)?,
        content: Content::new(
            attestation.at_ms,
            None,
            RecordBody::Attestation(attestation),
        ),
        has_withheld_entries: false,
        renamed_entries: Default::default(),
        proof: None,
        proposal,
    })
}

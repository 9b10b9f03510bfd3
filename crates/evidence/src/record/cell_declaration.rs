//! The declaration that a cell makes when it has proof that a sensor is compromised.

use pastnet_protocol::{CellId, MAX_SLOTS, SensorId};
use serde::{Deserialize, Serialize};

use super::content::{Content, FORMAT};
use super::endorsed::{EndorsedText, SignatureFields, SignatureText};
use super::{Claim, Declaration, Envelope, ParsedRecord, Record, RecordBody, Subject};
use crate::hash::hash_parts;
use crate::{Error, Hash, Result, RootFingerprint, Signature};

pub(super) const VERSION: u8 = 2;

/// What proves the compromise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CompromiseCause {
    /// Two incompatible readings both have valid witnesses.
    Fork,
    /// A certified reading reports that the enclosure was opened.
    Tamper,
}

/// A notary's statement that its own witnesses show a compromise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    /// The index of the reading that shows it.
    pub index: u32,
    /// Its timestamp, or that of the reading that it contradicts if that is earlier.
    pub dated_ms: u64,
    pub signature: Signature,
}

impl Finding {
    /// Returns what the notary signs.
    pub fn compute_digest(
        fingerprint: &RootFingerprint,
        (sensor, cause): (SensorId, CompromiseCause),
        index: u32,
        dated_ms: u64,
    ) -> Hash {
        hash_parts(&[
            b"pastnet/finding/v2",
            &fingerprint.0,
            &sensor.0.to_be_bytes(),
            &[cause as u8],
            &index.to_be_bytes(),
            &dated_ms.to_be_bytes(),
        ])
    }
}

/// States that `k + 1` slots have findings dated after `since_ms`, so that `sensor` is compromised
/// from `at_ms` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CompromiseClaim {
    pub sensor: SensorId,
    pub cause: CompromiseCause,
    /// The result of [`crate::Registry::get_cleared_time_ms`].
    pub since_ms: u64,
    pub at_ms: u64,
}

impl Claim for CompromiseClaim {
    fn compute_id(&self) -> Hash {
        hash_parts(&[
            b"pastnet/cell-declaration/v2",
            &self.sensor.0.to_be_bytes(),
            &[self.cause as u8],
            &self.since_ms.to_be_bytes(),
            &self.at_ms.to_be_bytes(),
        ])
    }

    fn get_cell(&self) -> CellId {
        self.sensor.cell()
    }

    fn get_at_ms(&self) -> u64 {
        self.at_ms
    }
}

/// A claim with the findings that it rests on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CompromiseProof {
    pub claim: CompromiseClaim,
    pub findings: Vec<Finding>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Finding")]
struct FindingFields {
    index: u32,
    dated_ms: u64,
    #[serde(with = "SignatureFields")]
    signature: Signature,
}

#[derive(Serialize, Deserialize)]
struct FindingText(#[serde(with = "FindingFields")] Finding);

#[derive(Serialize, Deserialize)]
struct Statements {
    findings: Vec<FindingText>,
    endorsements: Vec<SignatureText>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Kind<T> {
    cell_declaration: T,
}

type ProofText = EndorsedText<Kind<CompromiseClaim>, Kind<Statements>>;

impl CompromiseProof {
    /// Returns the record. [`crate::Registry`] checks its signatures.
    ///
    /// A notary endorses only while it holds and passes on `k + 1` findings, and only a time that is
    /// still to come. Nobody can therefore keep a proof and publish it later with an old time.
    pub fn create_record(self, endorsements: Vec<Signature>) -> Result<Record> {
        let statements = Statements {
            findings: self.findings.into_iter().map(FindingText).collect(),
            endorsements: endorsements.into_iter().map(SignatureText).collect(),
        };
        let text: ProofText = EndorsedText {
            version: VERSION,
            header: Kind {
                cell_declaration: self.claim,
            },
            body: Kind {
                cell_declaration: statements,
            },
        };
        text.create_record()
    }

    /// Returns the finding with the median date. It is what most signers saw.
    pub fn get_median_finding(&self) -> Option<&Finding> {
        let mut findings = Vec::from_iter(&self.findings);
        findings.sort_by_key(|finding| finding.dated_ms);
        findings.get(findings.len() / 2).copied()
    }
}

/// The record's body is an ordinary declaration.
pub(super) fn parse(envelope: Envelope) -> Result<ParsedRecord> {
    let text: ProofText =
        serde_json::from_str(&envelope.content).map_err(|error| Error::malformed(FORMAT, error))?;
    let (claim, statements) = (text.header.cell_declaration, text.body.cell_declaration);
    let findings = Vec::from_iter(statements.findings.into_iter().map(|text| text.0));
    let endorsements = Vec::from_iter(statements.endorsements.into_iter().map(|text| text.0));
    if findings.len().max(endorsements.len()) > MAX_SLOTS {
        return Err(Error::malformed(
            FORMAT,
            "a cell's declaration has more signers than slots",
        ));
    }
    let reason = match claim.cause {
        CompromiseCause::Fork => {
            "The stations found two incompatible readings made with this sensor's keys"
        }
        CompromiseCause::Tamper => "The sensor reported that its enclosure was opened",
    };
    let declaration = Declaration {
        subject: Subject::Sensors(vec![claim.sensor]),
        at_ms: claim.at_ms,
        reason: reason.to_owned(),
    };
    Ok(ParsedRecord {
        id: claim.compute_id(),
        envelope,
        content: Content::new(claim.at_ms, None, RecordBody::Declaration(declaration)),
        has_withheld_entries: false,
        renamed_entries: Default::default(),
        endorsements,
        proof: Some(Box::new(CompromiseProof { claim, findings })),
        proposal: None,
    })
}

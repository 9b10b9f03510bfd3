//! What the records have in common that a cell makes by itself.
//!
//! The id of such a record covers only its claim. Every set of endorsements of one claim is
//! therefore a copy of the same record, and a captured station cannot multiply records.

use pastnet_protocol::{CellId, StationId};
use serde::{Deserialize, Serialize};

use super::content::FORMAT;
use super::{Envelope, ParsedRecord, Record, attestation, cell_declaration};
use crate::{Error, Hash, Result, RootFingerprint, Signature, get_key_period};

/// The signer of a record that has endorsements instead of a signature.
pub(crate) const CELL_SIGNER: [u8; 32] = [0; 32];
/// Above the size with the statements of every slot.
const MAX_CONTENT_BYTES: usize = 160 << 10;

/// A statement about the time `at_ms`, which slots endorse only while that time is in the future.
pub trait Claim {
    /// Returns the id of the claim's record.
    fn compute_id(&self) -> Hash;

    fn get_cell(&self) -> CellId;

    fn get_at_ms(&self) -> u64;

    /// Returns whether the key of `signature` is of the claim's key period or an adjacent one.
    fn may_be_endorsed_by(&self, signature: &Signature) -> bool {
        signature.period.abs_diff(get_key_period(self.get_at_ms())) <= 1
    }
}

/// Returns what a slot signs to endorse the claim with `id`.
pub fn compute_endorsement_digest(fingerprint: &RootFingerprint, id: &Hash) -> Hash {
    super::hash_signed_message(fingerprint, id)
}

/// The JSON form of a [`Signature`].
#[derive(Serialize, Deserialize)]
#[serde(remote = "Signature")]
pub(super) struct SignatureFields {
    station: StationId,
    period: u32,
    #[serde(with = "hex")]
    key_proof: Vec<u8>,
    #[serde(with = "hex")]
    bytes: [u8; 64],
}

#[derive(Serialize, Deserialize)]
pub(super) struct SignatureText(#[serde(with = "SignatureFields")] pub Signature);

/// The content. `H` and `B` have one field each, which is named after the record's kind.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EndorsedText<H, B> {
    pub version: u8,
    pub header: H,
    pub body: B,
}

impl<H: Serialize, B: Serialize> EndorsedText<H, B> {
    pub fn create_record(&self) -> Result<Record> {
        let content =
            serde_json::to_string(self).map_err(|error| Error::malformed(FORMAT, error))?;
        Record::from_parts(CELL_SIGNER, [0; 64], content)
    }
}

/// Parses a record whose signer is [`CELL_SIGNER`].
pub(super) fn parse(envelope: Envelope) -> Result<ParsedRecord> {
    if envelope.content.len() > MAX_CONTENT_BYTES || envelope.content.contains('\t') {
        return Err(Error::malformed(
            FORMAT,
            "a cell's record is too long or has entries",
        ));
    }
    match super::content::parse_version(&envelope.content)? {
        cell_declaration::VERSION => cell_declaration::parse(envelope),
        version @ (attestation::SINGLE_ROUND_VERSION | attestation::VERSION) => {
            attestation::parse(envelope, version)
        }
        version => Err(Error::UnsupportedVersion {
            format: FORMAT,
            version,
        }),
    }
}

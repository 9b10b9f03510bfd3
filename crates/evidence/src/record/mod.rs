//! Signed registry records. The signed content is JSON, so that any language can read it.

mod amendments;
mod attestation;
mod attributes;
mod body;
mod cell_declaration;
mod closed_indices;
mod content;
mod counter;
mod endorsed;
mod entries;
mod file;
mod hex_list;
mod hex_option;
mod renamed_entries;
mod sensors;
mod series;
mod sites;
mod stations;
mod time_confirmation;
mod value_secrets;
mod version_1;

use std::fmt;
use std::sync::Arc;

use ed25519_dalek::{Signer as _, SigningKey};
use pastnet_protocol::CellId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::Zeroizing;

pub use amendments::{Amendment, FieldValue, SensorAmendment, Site, SiteList};
pub use attestation::{Attestation, MAX_ATTESTED_RECORDS, Proposal, RoundClaim};
pub use attributes::{
    PARALLEL_ATTRIBUTE, ROLLOVER_ATTRIBUTE, SAME_REGISTER_ATTRIBUTE, collect_spare_attributes,
    is_attribute, is_totals_attribute,
};
pub use body::*;
pub use cell_declaration::{CompromiseCause, CompromiseClaim, CompromiseProof, Finding};
pub use closed_indices::{ClosedIndices, DamagedSeal, IndexSpan};
pub use counter::{CounterEffect, Quantity, ResetDays, ResetSchedule};
pub(crate) use endorsed::CELL_SIGNER;
pub use endorsed::{Claim, compute_endorsement_digest};
pub(crate) use entries::EntrySubject;
pub use file::{decode_records, encode_records};
pub use sensors::{MAX_BATCH_SENSORS, Sensor, SensorBatch, Variable};
pub use series::{
    Curve, MAX_RATING_POINTS, QUALIFIER_SEPARATOR, QUALIFIER_WORDS, Rating, SeriesEffect,
    SeriesEntry, SeriesRecord, validate_flag,
};
pub use sites::{AdoptedRecord, SiteEntry, SiteLink, SiteMigration, SiteSeriesRecord, StableIds};
pub use stations::{AddressChange, MAX_BACKHAUL_ADDRESSES, Station, StationAddresses};
pub use time_confirmation::TimeConfirmation;
pub use value_secrets::ValueSecrets;

use crate::hash::hash_parts;
use crate::signature::is_ed25519_valid;
use crate::{Error, Hash, Result, RootFingerprint, Signature};
use content::{Content, ContentText, EntryText, FORMAT};

/// The longest content that a record may have.
pub const MAX_RECORD_BYTES: usize = 3 << 20;

/// The stations that hold a record: all of them, or the members of one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Scope {
    Global,
    Cell(CellId),
}

/// The binary form of a record, before its content is parsed.
#[derive(Serialize, Deserialize)]
struct Envelope {
    signer: [u8; 32],
    #[serde(with = "serde_bytes")]
    signature: [u8; 64],
    content: String,
}

struct ParsedRecord {
    id: Hash,
    envelope: Envelope,
    content: Content,
    has_withheld_entries: bool,
    renamed_entries: renamed_entries::RenamedEntries,
    endorsements: Vec<Signature>,
    proof: Option<Box<CompromiseProof>>,
    proposal: Option<Box<Proposal>>,
}

/// A well-formed record. [`crate::Registry`] checks its signature and its signer's authority.
/// Clones share one allocation.
#[derive(Clone)]
pub struct Record(Arc<ParsedRecord>);

impl Record {
    /// Parses and validates `content`, without checking `signature`.
    pub fn from_parts(signer: [u8; 32], signature: [u8; 64], content: String) -> Result<Self> {
        Self::parse(Envelope {
            signer,
            signature,
            content,
        })
    }

    fn parse(envelope: Envelope) -> Result<Self> {
        let length = envelope.content.len();
        if length > MAX_RECORD_BYTES {
            let cause = format!("the content has {length} bytes; the limit is {MAX_RECORD_BYTES}");
            return Err(Error::malformed(FORMAT, cause));
        }
        if envelope.content.contains('\n') {
            return Err(Error::malformed(FORMAT, "the content contains a line feed"));
        }
        if envelope.signer == CELL_SIGNER {
            return Ok(Self(Arc::new(endorsed::parse(envelope)?)));
        }
        let text = ContentText::split(&envelope.content);
        let content = text.parse()?;
        content
            .body
            .validate()
            .map_err(|cause| Error::malformed(FORMAT, cause))?;
        Ok(Self(Arc::new(ParsedRecord {
            id: text.compute_id(&envelope.signer, content.version),
            has_withheld_entries: text.entries.iter().any(|entry| entry.get_text().is_none()),
            renamed_entries: Default::default(),
            envelope,
            content,
            endorsements: Vec::new(),
            proof: None,
            proposal: None,
        })))
    }

    /// Returns the digest of the signer's key and the content.
    pub fn id(&self) -> Hash {
        self.0.id
    }

    /// Returns which stations hold this record.
    pub fn scope(&self) -> Scope {
        self.get_body().get_scope()
    }

    /// Returns what the record states.
    pub fn get_body(&self) -> &RecordBody {
        &self.0.content.body
    }

    /// Returns the entry of a series record, with the names at the time of signing, unless it is withheld.
    pub fn get_series_entry(&self) -> Option<&SeriesEntry> {
        match self.get_body() {
            RecordBody::Series(series) => series.entry.as_ref(),
            RecordBody::SiteSeries(body) => Some(&body.entry.as_ref()?.series),
            _ => None,
        }
    }

    /// Returns the time of signing, as the signer states it.
    pub fn get_issued_at_ms(&self) -> u64 {
        self.0.content.issued_at_ms
    }

    /// Returns the signer's Ed25519 public key.
    pub fn get_signer(&self) -> &[u8; 32] {
        &self.0.envelope.signer
    }

    /// Returns the Ed25519 signature.
    pub fn get_signature(&self) -> &[u8; 64] {
        &self.0.envelope.signature
    }

    /// Returns the signed JSON text.
    pub fn get_content(&self) -> &str {
        &self.0.envelope.content
    }

    /// Returns what the endorsers state, if a cell made this record.
    pub fn get_claim(&self) -> Option<&dyn Claim> {
        match self.get_body() {
            RecordBody::Attestation(attestation) => Some(attestation),
            _ => Some(&self.get_compromise_proof()?.claim),
        }
    }

    /// Returns the signatures that this copy has of its id.
    pub fn get_endorsements(&self) -> &[Signature] {
        &self.0.endorsements
    }

    /// Returns the first round of an attestation that has two.
    pub fn get_proposal(&self) -> Option<&Proposal> {
        self.0.proposal.as_deref()
    }

    /// Returns the findings of a declaration that a cell made.
    pub fn get_compromise_proof(&self) -> Option<&CompromiseProof> {
        self.0.proof.as_deref()
    }

    /// Returns the version of the content's format.
    pub fn get_version(&self) -> u8 {
        self.0.content.version
    }

    /// Returns the id of the version 1 record that this one reissues.
    pub fn get_superseded_id(&self) -> Option<Hash> {
        self.0.content.supersedes
    }

    /// Returns whether this is a version 1 definition of sensors, stations or cells, which can
    /// only be shown whole.
    pub fn is_unsalted_definition(&self) -> bool {
        self.0.content.version == 1
            && matches!(
                self.get_body(),
                RecordBody::Sensors(_) | RecordBody::Stations(_) | RecordBody::Cells(_)
            )
    }

    /// Returns whether this copy holds a digest in place of an entry.
    pub fn has_withheld_entries(&self) -> bool {
        self.0.has_withheld_entries
    }

    /// Returns the indices of the entries that this copy withholds.
    pub(crate) fn list_withheld_entries(&self) -> Vec<usize> {
        let entries = ContentText::split(self.get_content()).entries.into_iter();
        let withheld = entries
            .enumerate()
            .filter(|(_, entry)| entry.get_text().is_none());
        withheld.map(|(index, _)| index).collect()
    }

    /// Returns the copy that withholds each entry for whose index `is_withheld` returns true.
    pub fn withhold_entries(&self, is_withheld: impl Fn(usize) -> bool) -> Result<Self> {
        let mut text = ContentText::split(self.get_content());
        for (index, entry) in text.entries.iter_mut().enumerate() {
            if is_withheld(index) {
                *entry = EntryText::Withheld(entry.compute_digest());
            }
        }
        Self::from_parts(*self.get_signer(), *self.get_signature(), text.join())
    }

    /// Returns the copy with the entries that this or `other`, which has the same id, discloses.
    pub(crate) fn merge_entries(&self, other: &Self) -> Result<Self> {
        let mut text = ContentText::split(self.get_content());
        let other_entries = ContentText::split(other.get_content()).entries;
        for (entry, other_entry) in text.entries.iter_mut().zip(other_entries) {
            if entry.get_text().is_none() {
                *entry = other_entry;
            }
        }
        Self::from_parts(*self.get_signer(), *self.get_signature(), text.join())
    }

    /// Returns the key by which the later of two definitions of one thing is chosen.
    pub(crate) fn get_precedence(&self) -> (u64, Hash) {
        (self.get_issued_at_ms(), self.id())
    }

    pub(crate) fn is_signature_valid(&self, fingerprint: &RootFingerprint) -> bool {
        let message = hash_signed_message(fingerprint, &self.id());
        is_ed25519_valid(self.get_signer(), &message, self.get_signature())
    }
}

fn hash_signed_message(fingerprint: &RootFingerprint, id: &Hash) -> Hash {
    hash_parts(&[b"pastnet/record/v1", &fingerprint.0, id])
}

impl PartialEq for Record {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id()
    }
}

impl Eq for Record {}

impl fmt::Debug for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Record({} {})",
            self.get_body().get_kind(),
            hex::encode(self.id())
        )
    }
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.envelope.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(Envelope::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

/// The root key or an operator key. The secret is zeroized on drop.
#[derive(Clone)]
pub struct RecordKey(SigningKey);

impl RecordKey {
    /// Returns the Ed25519 key with secret `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(SigningKey::from_bytes(seed))
    }

    /// Returns the secret.
    pub fn to_seed(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.0.to_bytes())
    }

    /// Returns the Ed25519 public key.
    pub fn get_public_key(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    /// Returns the fingerprint of the deployment that has this key as its root key.
    pub fn get_fingerprint(&self) -> RootFingerprint {
        RootFingerprint::from_public_key(&self.get_public_key())
    }

    /// Signs `body` for the deployment `fingerprint`. Fails if `body` is not well-formed.
    pub fn sign_record(
        &self,
        fingerprint: &RootFingerprint,
        issued_at_ms: u64,
        body: RecordBody,
    ) -> Result<Record> {
        self.sign_content(fingerprint, &Content::new(issued_at_ms, None, body))
    }

    /// Like [`Self::sign_record`], for the reissue of the record `superseded`. Only the root key's
    /// result is valid.
    pub fn sign_successor(
        &self,
        fingerprint: &RootFingerprint,
        issued_at_ms: u64,
        body: RecordBody,
        superseded: Hash,
    ) -> Result<Record> {
        self.sign_content(
            fingerprint,
            &Content::new(issued_at_ms, Some(superseded), body),
        )
    }

    /// Like [`Self::sign_record`], but leaves spare attributes in their sensors' entries, as release 0.6.0 did.
    #[cfg(feature = "test-support")]
    pub fn sign_with_inline_attributes(
        &self,
        fingerprint: &RootFingerprint,
        issued_at_ms: u64,
        body: RecordBody,
    ) -> Result<Record> {
        let version = body.get_version();
        let content = Content {
            version,
            ..Content::new(issued_at_ms, None, body)
        };
        self.sign_content(fingerprint, &content)
    }

    fn sign_content(&self, fingerprint: &RootFingerprint, content: &Content) -> Result<Record> {
        let text = content
            .encode(self.0.as_bytes())
            .map_err(|error| Error::malformed(FORMAT, error))?;
        let signer = self.get_public_key();
        let id = ContentText::split(&text).compute_id(&signer, content.version);
        let signature = self.0.sign(&hash_signed_message(fingerprint, &id));
        Record::from_parts(signer, signature.to_bytes(), text)
    }
}

impl fmt::Debug for RecordKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "RecordKey({})",
            hex::encode(self.get_public_key())
        )
    }
}

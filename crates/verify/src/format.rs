//! The file names and JSON types of an exhibit.

mod evidence_encoding;
mod log_proof;

use anyhow::{Context, Result, ensure};
use pastnet_evidence::read::{Listing, SensorRange, SummaryExcerpt};
use pastnet_evidence::{
    Excerpt, Hash, Signature, Statement, StatementKind, compute_proof_root, hash_leaf,
};
use pastnet_protocol::{SensorId, StationId};
use serde::{Deserialize, Serialize};

pub use self::evidence_encoding::{EvidenceDecoder, EvidenceEncoder};
pub use self::log_proof::{LogProofItem, OpenedSeal, decode_log_proof, encode_log_proof};

/// The version that is written. Every earlier one is still read.
pub const VERSION: u32 = 7;

pub const HEADER_FILE: &str = "exhibit.json";
pub const EVIDENCE_FILE: &str = "evidence.bin";
/// Replaces [`EVIDENCE_FILE`] before version 6.
pub const JSON_EVIDENCE_FILE: &str = "evidence.jsonl";
/// The inclusion proofs and cosigned tree heads, from version 6 on.
pub const LOG_PROOF_FILE: &str = "log-proof.bin";
pub const REGISTRY_FILE: &str = "registry.txt";
pub const READINGS_FILE: &str = "readings.csv";
pub const TOTALS_FILE: &str = "totals.csv";
pub const REPORT_FILE: &str = "report.html";
/// The wording and layout from which [`REPORT_FILE`] was rendered.
pub const TEMPLATE_FILE: &str = "report.template";
pub const MANIFEST_FILE: &str = "SHA256SUMS";
/// The second verifier and the format description. Only their hashes are checked.
pub const ENCLOSED_FILES: [&str; 31] = [
    "verify_exhibit.py",
    "exhibit-format.md",
    "evidence-format.md",
    "verdicts.md",
    "exhibit_encoding.py",
    "exhibit_registry.py",
    "exhibit_verdicts.py",
    "exhibit_frozen_verdicts.py",
    "exhibit_totals.py",
    "series-format.md",
    "exhibit_series.py",
    "exhibit_counter.py",
    "exhibit_schema.py",
    "exhibit_renewal.py",
    "exhibit_frozen_counter.py",
    "counters.md",
    "counter-definitions.md",
    "counter-guide.md",
    "exhibit_sites.py",
    "exhibit_units.py",
    "exhibit_report.py",
    "exhibit_tokens.py",
    "exhibit_voided.py",
    "report-format.md",
    "exhibit_pages.py",
    "exhibit_log.py",
    "exhibit_log_proof.py",
    "exhibit_log_records.py",
    "exhibit_policy.py",
    "log-format.md",
    "policy-format.md",
];

/// Returns those of [`ENCLOSED_FILES`] that an exhibit of `version` has.
pub(crate) fn list_enclosed_files(version: u32) -> &'static [&'static str] {
    match version {
        ..2 => &[],
        2 => &ENCLOSED_FILES[..4],
        3 => &ENCLOSED_FILES[..9],
        4 => &ENCLOSED_FILES[..11],
        5 => &ENCLOSED_FILES[..14],
        _ => &ENCLOSED_FILES,
    }
}

/// Returns the name of the file with the pages of an exhibit of `version`.
pub fn get_evidence_file(version: u32) -> &'static str {
    match version {
        ..6 => JSON_EVIDENCE_FILE,
        _ => EVIDENCE_FILE,
    }
}

/// An excerpt with the RFC 3161 tokens that cover its statement's digest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AnchoredExcerpt {
    pub excerpt: Excerpt,
    pub timestamp_tokens: Vec<Vec<u8>>,
}

impl From<Excerpt> for AnchoredExcerpt {
    fn from(excerpt: Excerpt) -> Self {
        Self {
            excerpt,
            timestamp_tokens: Vec::new(),
        }
    }
}

/// The summaries and excerpts that prove one sensor's readings in one range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "PageJson", into = "PageJson")]
pub struct EvidencePage {
    pub range: SensorRange,
    pub summaries: Vec<SummaryExcerpt>,
    pub excerpts: Vec<AnchoredExcerpt>,
}

impl EvidencePage {
    /// Returns the approximate size in memory.
    pub fn get_size_bytes(&self) -> usize {
        let excerpts = self.excerpts.iter().map(|anchored| {
            let tokens = anchored.timestamp_tokens.iter();
            anchored.excerpt.get_size_bytes() + tokens.map(Vec::len).sum::<usize>()
        });
        let summaries = self.summaries.iter().map(|summary| {
            size_of_val(summary)
                + summary.signature.key_proof.len()
                + summary.listing.get_size_bytes()
                + size_of::<Hash>() * (summary.record_ids.len() + summary.proof.len())
        });
        size_of_val(self) + excerpts.chain(summaries).sum::<usize>()
    }

    /// Returns the page as a line of `evidence.jsonl`, with its line feed.
    pub fn into_line(self) -> Vec<u8> {
        let mut line = serde_json::to_vec(&PageJson::from(self))
            .expect("a page has only strings and integers");
        line.push(b'\n');
        line
    }

    /// Parses a line of `evidence.jsonl`, without checking signatures.
    pub fn from_line(line: &[u8]) -> Result<Self> {
        serde_json::from_slice::<PageJson>(line)?.try_into()
    }
}

impl From<EvidencePage> for PageJson {
    fn from(page: EvidencePage) -> Self {
        Self {
            sensor: page.range.sensor,
            from_ms: page.range.from_ms,
            to_ms: page.range.to_ms,
            summaries: page.summaries.into_iter().map(SummaryJson::from).collect(),
            excerpts: page.excerpts.into_iter().map(ExcerptJson::from).collect(),
        }
    }
}

impl TryFrom<PageJson> for EvidencePage {
    type Error = anyhow::Error;

    fn try_from(page: PageJson) -> Result<Self> {
        let sensor = page.sensor;
        Ok(Self {
            range: SensorRange {
                sensor,
                from_ms: page.from_ms,
                to_ms: page.to_ms,
            },
            summaries: (page.summaries.into_iter())
                .map(|summary| summary.decode(sensor))
                .collect::<Result<_>>()?,
            excerpts: (page.excerpts.into_iter())
                .map(|excerpt| excerpt.decode(sensor))
                .collect::<Result<_>>()?,
        })
    }
}

/// A byte string that is base64 in JSON.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
struct Base64(Vec<u8>);

impl From<Base64> for String {
    fn from(bytes: Base64) -> Self {
        base64::Engine::encode(&base64::prelude::BASE64_STANDARD, bytes.0)
    }
}

impl TryFrom<String> for Base64 {
    type Error = base64::DecodeError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        base64::Engine::decode(&base64::prelude::BASE64_STANDARD, text).map(Self)
    }
}

impl Base64 {
    fn from_hashes(hashes: Vec<Hash>) -> Self {
        Self(hashes.into_flattened())
    }

    fn into_hashes(self, field: &str) -> Result<Vec<Hash>> {
        let (hashes, remainder) = self.0.as_chunks();
        ensure!(
            remainder.is_empty(),
            "the length of {field} is not a multiple of 32 bytes"
        );
        Ok(hashes.to_vec())
    }

    fn into_array<const LENGTH: usize>(self, field: &str) -> Result<[u8; LENGTH]> {
        self.0
            .try_into()
            .ok()
            .with_context(|| format!("{field} is not {LENGTH} bytes long"))
    }
}

#[derive(Serialize, Deserialize)]
struct PageJson {
    sensor: SensorId,
    from_ms: u64,
    to_ms: u64,
    summaries: Vec<SummaryJson>,
    excerpts: Vec<ExcerptJson>,
}

#[derive(Serialize, Deserialize)]
struct SignatureJson {
    station: StationId,
    period: u32,
    key_proof: Base64,
    bytes: Base64,
}

impl From<Signature> for SignatureJson {
    fn from(
        Signature {
            station,
            period,
            key_proof,
            bytes,
        }: Signature,
    ) -> Self {
        Self {
            station,
            period,
            key_proof: Base64(key_proof),
            bytes: Base64(bytes.to_vec()),
        }
    }
}

impl SignatureJson {
    fn decode(self) -> Result<Signature> {
        Ok(Signature {
            station: self.station,
            period: self.period,
            key_proof: self.key_proof.0,
            bytes: self.bytes.into_array("a signature")?,
        })
    }
}

#[derive(Serialize, Deserialize)]
struct SummaryJson {
    nonce: Base64,
    as_of_ms: u64,
    record_ids: Base64,
    from_ms: u64,
    to_ms: u64,
    sealed: Base64,
    unsealed: Base64,
    leaf_index: u32,
    leaf_count: u32,
    proof: Base64,
    signature: SignatureJson,
}

impl From<SummaryExcerpt> for SummaryJson {
    fn from(summary: SummaryExcerpt) -> Self {
        Self {
            nonce: Base64(summary.nonce.to_vec()),
            as_of_ms: summary.as_of_ms,
            record_ids: Base64::from_hashes(summary.record_ids),
            from_ms: summary.range.from_ms,
            to_ms: summary.range.to_ms,
            sealed: Base64::from_hashes(summary.listing.sealed),
            unsealed: Base64(summary.listing.unsealed),
            leaf_index: summary.leaf_index,
            leaf_count: summary.leaf_count,
            proof: Base64::from_hashes(summary.proof),
            signature: summary.signature.into(),
        }
    }
}

impl SummaryJson {
    fn decode(self, sensor: SensorId) -> Result<SummaryExcerpt> {
        Ok(SummaryExcerpt {
            nonce: self.nonce.into_array("nonce")?,
            as_of_ms: self.as_of_ms,
            record_ids: self.record_ids.into_hashes("record_ids")?,
            range: SensorRange {
                sensor,
                from_ms: self.from_ms,
                to_ms: self.to_ms,
            },
            listing: Listing {
                unsealed: self.unsealed.0,
                sealed: self.sealed.into_hashes("sealed")?,
            },
            leaf_count: self.leaf_count,
            leaf_index: self.leaf_index,
            proof: self.proof.into_hashes("proof")?,
            signature: self.signature.decode()?,
        })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "StatementKind", rename_all = "snake_case")]
enum KindJson {
    Testimony,
    Seal,
}

#[derive(Serialize, Deserialize)]
struct ExcerptJson {
    #[serde(with = "KindJson")]
    kind: StatementKind,
    leaf: Base64,
    leaf_index: u32,
    leaf_count: u32,
    proof: Base64,
    signatures: Vec<SignatureJson>,
    timestamp_tokens: Vec<Base64>,
}

impl From<AnchoredExcerpt> for ExcerptJson {
    fn from(
        AnchoredExcerpt {
            excerpt,
            timestamp_tokens,
        }: AnchoredExcerpt,
    ) -> Self {
        Self {
            kind: excerpt.statement.kind,
            leaf: Base64(excerpt.leaf),
            leaf_index: excerpt.leaf_index,
            leaf_count: excerpt.statement.leaf_count,
            proof: Base64::from_hashes(excerpt.proof),
            signatures: excerpt
                .signatures
                .into_iter()
                .map(SignatureJson::from)
                .collect(),
            timestamp_tokens: timestamp_tokens.into_iter().map(Base64).collect(),
        }
    }
}

impl ExcerptJson {
    fn decode(self, sensor: SensorId) -> Result<AnchoredExcerpt> {
        let path = (
            self.leaf_index,
            self.leaf_count,
            self.proof.into_hashes("proof")?,
        );
        let signatures =
            (self.signatures.into_iter().map(SignatureJson::decode)).collect::<Result<_>>()?;
        Ok(AnchoredExcerpt {
            excerpt: create_excerpt((sensor, self.kind), self.leaf.0, path, signatures)?,
            timestamp_tokens: Vec::from_iter(
                self.timestamp_tokens.into_iter().map(|token| token.0),
            ),
        })
    }
}

/// Returns the excerpt of a page of `sensor`, with the root that its audit path implies.
pub(crate) fn create_excerpt(
    (sensor, kind): (SensorId, StatementKind),
    leaf: Vec<u8>,
    (leaf_index, leaf_count, proof): (u32, u32, Vec<Hash>),
    signatures: Vec<Signature>,
) -> Result<Excerpt> {
    let root = compute_proof_root(hash_leaf(&leaf), leaf_index, leaf_count, &proof)
        .context("an excerpt's proof does not fit its leaf_index and leaf_count")?;
    let excerpt = Excerpt {
        statement: Statement {
            kind,
            cell: sensor.cell(),
            leaf_count,
            root,
        },
        signatures,
        leaf_index,
        leaf,
        proof,
    };
    ensure!(
        excerpt.get_sensor() == Some(sensor),
        "an excerpt's leaf is not of sensor {}",
        sensor.0
    );
    Ok(excerpt)
}

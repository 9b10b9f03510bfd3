//! The signatures of the summaries and recent seals in exhibits and checkpoints, which members keep for the replacement of their signer.

use pastnet_protocol::{CellId, StationId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;

use crate::{Hash, RootFingerprint, Signature, Statement};

/// The most signatures in one request. The station checks them in its event loop.
pub const MAX_REQUESTED_SUMMARIES: usize = 256;
/// The most signatures that a member keeps of one signer in one cell for each [`SignatureUse`], which is about 400 KB.
pub const MAX_KEPT_SUMMARIES: usize = 4096;

/// What holds a kept signature. Each has its own quota, so that filling an archive displaces no exhibit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SignatureUse {
    Exhibit,
    Archive,
}

impl SignatureUse {
    pub const COUNT: usize = 2;
}

/// What a kept signature is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SignedItem {
    /// Its digest.
    Summary(Hash),
    Seal(Statement),
}

impl SignedItem {
    pub fn compute_digest(&self, fingerprint: &RootFingerprint) -> Hash {
        match self {
            Self::Summary(digest) => *digest,
            Self::Seal(statement) => statement.digest(fingerprint),
        }
    }

    /// Returns what a replacement must list to keep the signature valid.
    pub fn get_listed_root(&self) -> Hash {
        match self {
            Self::Summary(digest) => *digest,
            Self::Seal(statement) => statement.root,
        }
    }
}

/// Signatures by one key of a member of `cell`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummarySignatures {
    pub cell: CellId,
    pub signature_use: SignatureUse,
    pub station: StationId,
    pub period: u32,
    #[serde(with = "serde_bytes")]
    pub key_proof: Vec<u8>,
    pub entries: Vec<(SignedItem, ByteArray<64>)>,
}

impl SummarySignatures {
    /// Groups the `signed` items of each key into lists that fit a request.
    pub fn group_signatures(
        cell: CellId,
        signature_use: SignatureUse,
        mut signed: Vec<(SignedItem, Signature)>,
    ) -> Vec<Self> {
        signed.sort_by_key(|(_, signature)| (signature.station, signature.period));
        let runs = signed.chunk_by(|left, right| left.1.key_proof == right.1.key_proof);
        let create_group = |chunk: &[(SignedItem, Signature)]| Self {
            cell,
            signature_use,
            station: chunk[0].1.station,
            period: chunk[0].1.period,
            key_proof: chunk[0].1.key_proof.clone(),
            entries: Vec::from_iter((chunk.iter()).map(|(item, it)| (*item, it.bytes.into()))),
        };
        Vec::from_iter((runs.flat_map(|run| run.chunks(MAX_REQUESTED_SUMMARIES))).map(create_group))
    }

    /// Iterates over the items, each with its signature, unverified.
    pub fn list_signatures(&self) -> impl Iterator<Item = (SignedItem, Signature)> {
        self.entries.iter().map(|(item, bytes)| {
            let signature = Signature {
                station: self.station,
                period: self.period,
                key_proof: self.key_proof.clone(),
                bytes: **bytes,
            };
            (*item, signature)
        })
    }
}

/// Returns whether a replacement may have to list a signature of `period`. A station that has signed in
/// `latest_period` had erased the keys of earlier ones. One more period allows for a clock that is ahead.
pub fn is_period_exposed(period: u32, latest_period: u32) -> bool {
    period.saturating_add(1) >= latest_period
}

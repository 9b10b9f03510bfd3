//! The public log of seals and records, without IO: its entries, its tree heads with their
//! cosignatures, its proofs and files, and a recipient's policy.
//!
//! `docs/spec/log-format.md` specifies the bytes, and names the C2SP specifications that they follow.

mod entry;
mod head;
mod index;
mod key;
mod number_set;
mod policy;
mod proof;
mod scanner;
mod selection;
#[cfg(feature = "test-support")]
pub mod test_support;
mod tile;
mod tree;

pub use entry::{Entry, RecordEntry, Salt, SealEntry, SealSalter, SensorGroup};
pub use head::{SignedHead, TreeHead, decode_heads, encode_heads};
pub use index::{BundleSummary, decode_summaries, get_day};
pub use key::{CosignerKey, KeyKind, LogKey, VerifierKey};
pub use number_set::NumberSet;
pub use policy::{CosignedTimes, Cosigner, Policy};
pub use proof::{TileCache, verify_consistency, verify_inclusion};
pub use scanner::LogScanner;
pub use selection::select_records;
pub use tile::{
    HEAD_PATH, KEY_PATH, MAX_FILE_BYTES, TILE_WIDTH, Tile, TileKind, decode_bundle, encode_bundle,
    format_batch_path, format_heads_path,
};
pub use tree::{TreeBuilder, TreeEdge};

use pastnet_evidence::Hash;
use sha2::{Digest, Sha256};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a part of a log is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the {format} is malformed: {cause}")]
    Malformed { format: &'static str, cause: String },
    #[error("the tree head is of the log {actual:?}; expected {expected:?}")]
    WrongOrigin { actual: String, expected: String },
    #[error("the tree head has no valid signature by the log's key")]
    MissingLogSignature,
    #[error(
        "the tree head of size {size} lacks the policy's quorum; it has cosignatures by {cosigners:?}"
    )]
    MissingQuorum { size: u64, cosigners: Vec<String> },
    #[error("the log is stale: its tree head is {age_s} s old; the policy allows {max_age_s} s")]
    Stale { age_s: u64, max_age_s: u64 },
    #[error("the log lacks the file {path}")]
    MissingFile { path: String },
    #[error("the proof does not lead to the root of the tree head of size {size}")]
    InvalidProof { size: u64 },
    #[error("the log's first {size} entries do not have the root of the tree head of that size")]
    Inconsistent { size: u64 },
}

impl Error {
    fn malformed(format: &'static str, cause: impl ToString) -> Self {
        let cause = cause.to_string();
        Self::Malformed { format, cause }
    }
}

fn hash_parts(parts: &[&[u8]]) -> Hash {
    let mut hasher = Sha256::new();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize().into()
}

fn hash_node(left: &Hash, right: &Hash) -> Hash {
    hash_parts(&[&[1], left, right])
}

/// Parses a decimal number without a sign or a leading zero.
fn parse_decimal(text: &str) -> Option<u64> {
    (text.parse().ok()).filter(|number: &u64| number.to_string() == text)
}

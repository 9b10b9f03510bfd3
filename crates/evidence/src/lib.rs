//! What a reader needs to verify a reading, without IO: the registry, Merkle leaves, forward-secure
//! signatures, testimony and seals, the read protocol and the verdict function.
//!
//! `docs/spec/evidence-format.md` specifies the bytes.

mod compression;
pub mod encoding;
mod error;
mod evaluate;
mod excerpt;
mod hash;
mod leaf;
mod memory_limit;
mod merkle;
pub mod read;
mod reader_store;
mod receive_time;
mod record;
mod registry;
mod signature;
mod signature_table;
mod signer;
mod signing_history;
mod slots;
#[cfg(feature = "test-support")]
pub mod test_support;
mod verdict;
mod verified_excerpt;

pub use compression::{compress, decompress};
pub use error::{Error, Result};
pub use evaluate::{
    Evaluation, Reading, SlotListing, UnstableReading, VerdictRules, evaluate_live_sensor,
    evaluate_sensor, evaluate_sensor_with_facts, evaluate_sensor_with_rules, reevaluate_sensor,
};
pub use excerpt::{
    Excerpt, MAX_TESTIMONY_LEAF_BYTES, Statement, StatementKind, has_impossible_time,
    is_valid_reading,
};
pub use hash::{Hash, RootFingerprint};
pub use leaf::{
    LeafIterator, LeafRef, LeafWriter, UNCERTIFIED, WITNESS_MISMATCH, encode_leaf_entries,
    get_leaf_sensor, is_certified, list_leaf_entries, push_varint,
};
pub use merkle::{MerkleTree, compute_paths, compute_proof_root, hash_leaf, merge_paths};
pub use reader_store::ReaderStore;
pub use receive_time::{
    Deadlines, Proof, ReceiveTime, SignedTime, SlotTimes, Timeliness, compute_proved_error_ms,
    compute_quorum_time_s,
};
pub use record::*;
pub use registry::{
    Exposure, InheritedSecret, Member, Registry, SensorChange, SeriesTarget, StoredSeriesRecord,
    Tenure, TestimonyScope, TransportPeer,
};
pub use signature::{
    KEY_PERIOD_MS, KEY_PROOF_BYTES, Signature, SignatureVerifier, get_key_period,
    get_period_start_ms,
};
pub use signature_table::SignatureTable;
pub use signer::Signer;
pub use signing_history::{SigningHistory, get_exposure_limit, list_station_cells};
pub use slots::{SlotId, SlotSet};
pub use verdict::{ReadingFacts, Verdict, VerdictContext};
pub use verified_excerpt::{
    ExcerptRef, TestimonyLeaf, VerifiedExcerpt, VerifiedTestimony, verify_excerpts,
    verify_whole_statement,
};

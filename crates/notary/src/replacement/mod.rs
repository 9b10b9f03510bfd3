//! A member's part in replacing another. `docs/protocol.md` has the quorum argument.
//!
//! From the revocation on, a member stores no further signature of the retiring station, so the
//! list that it gives the operator is final. A member that gave no list may hold a signature that
//! the replacement omits. It has then lost data, and catches up like any stale disk.

mod key_proof_file;
mod listing;
mod recent_statements;
mod sealed_key_proofs;
mod voided_seals;

pub use self::key_proof_file::{KeyProofFile, KeyProofs};
pub use self::listing::list_statements;
pub use self::recent_statements::RecentStatements;
pub use self::sealed_key_proofs::derive_key_proofs;
pub use self::voided_seals::{list_unchecked_retirements, list_voided_seals};

//! A member's part in replacing another. `docs/internals/protocol.md` has the quorum argument.
//!
//! From the revocation on, a member stores no further signature of the retiring station, so the
//! list that it gives the operator is final. A member that gave no list may hold a signature that
//! the replacement omits. If a proof needed that signature, its disk is stale until it holds another.

mod fence;
mod inherited_secrets;
mod key_proof_file;
mod listing;
mod recent_statements;
mod sealed_key_proofs;
mod voided_certificates;
mod voided_proofs;
mod voided_seals;

pub use self::fence::{Fence, RefillMarkers};
pub use self::inherited_secrets::InheritedSecrets;
pub use self::key_proof_file::{KeyProofFile, KeyProofs};
pub use self::listing::{list_statements, list_testimony};
pub use self::recent_statements::RecentStatements;
pub use self::sealed_key_proofs::{derive_conditional_proofs, derive_key_proofs};
pub use self::voided_certificates::list_affected_certificates;
pub use self::voided_proofs::{Restoration, VoidedProofFile, VoidedProofs, holds_certificates};
pub use self::voided_seals::{
    list_unchecked_retirements, list_voided_seals, mark_retirement_checked,
};

//! Exhibits: directories that prove readings to someone who has only the root fingerprint.
//!
//! `docs/exhibit-format.md` specifies the files and the checks. The writer derives its rows from
//! the evidence that it has written, with the verifier's code, so what it writes verifies.

mod anchors;
mod evidence_file;
mod export;
mod findings;
mod format;
mod gaps;
mod manifest;
mod page_check;
mod report;
mod row_comparer;
mod verifier;
mod writer;

pub use anchors::Anchors;
pub use export::{export_archived_exhibit, export_exhibit};
pub use findings::{Findings, SensorFindings, VerdictChange};
pub use format::{AnchoredExcerpt, EvidencePage, READINGS_FILE};
pub use gaps::Gap;
pub use manifest::write_manifest;
pub use verifier::{VerifyOptions, verify_exhibit};
pub use writer::ExhibitWriter;

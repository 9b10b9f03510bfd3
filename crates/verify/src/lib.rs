//! Verifies exhibits: files that prove readings to someone who has only the root fingerprint.
//!
//! `docs/spec/exhibit-format.md` specifies the files and the checks. No dependency of this crate opens
//! a network connection. The writer, `pastnet-exhibit`, derives an exhibit's rows, totals and report
//! with [`write_derived_files`], so what it writes verifies.

mod anchors;
pub mod command;
mod comparer;
mod cosigning;
mod evidence_file;
pub mod file_system;
mod files;
mod findings;
pub mod format;
mod gaps;
mod hashing_reader;
mod hashing_writer;
mod header;
mod integrator;
mod legacy;
mod manifest;
mod other_rating;
mod page_check;
pub mod progress;
mod publication;
mod record_status;
mod records_file;
mod renewal;
mod report;
mod requirements;
mod row_stream;
mod series_records;
mod signature_shard;
mod site_homes;
mod stretches;
mod summary_cache;
mod total_changes;
mod verifier;
mod voided;
mod zip_entries;

/// A browser starts no thread for WebAssembly, and rayon then runs every task on the calling one.
const HAS_THREADS: bool = cfg!(not(target_family = "wasm"));

pub use anchors::Anchors;
pub use cosigning::{
    CosignedRows, CosigningFindings, LaterRecord, LogFindings, LogSource, PolicyOptions, RowTally,
};
pub use files::{MAX_WHOLE_FILE_BYTES, Unreadable};
pub use findings::{
    CERTIFICATION_DELAY_MS, ChangeCause, Findings, SensorFindings, VerdictChange,
    describe_spare_attributes,
};
pub use gaps::Gap;
pub use header::Header;
pub use manifest::write_manifest;
pub use other_rating::OtherRatingTotals;
pub use page_check::{check_delivery, check_quorum, check_summaries, evaluate_page};
pub use pastnet_totals::{self as totals, UtcOffsets, list_devices};
pub use record_status::{InactiveCause, RecordStatus};
pub use records_file::RecordsFile;
pub use requirements::Requirements;
pub use series_records::{EndedRecord, list_series_changes};
pub use signature_shard::SignatureShard;
pub use stretches::Stretch;
pub use summary_cache::SummaryCache;
pub use total_changes::{LabelChange, TotalChange};
pub use verifier::{
    VerifyOptions, read_header, read_registry, render_details, verify_exhibit, write_derived_files,
    write_derived_files_with,
};
pub use voided::{
    VoidedDevice, VoidedEvidence, VoidedRecord, list_voided_devices, list_voided_ranges,
    list_voided_records,
};

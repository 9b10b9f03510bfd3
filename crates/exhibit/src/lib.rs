//! The observatory's side of a dispute: collects exhibits, totals and current records from the
//! stations or an archive, and lists the exhibits that were made. `pastnet-verify` has the formats.

mod archive_extent;
mod archived_history;
mod disclosure;
mod export;
mod history_chunks;
mod list;
mod log_proof;
mod proven_runs;
mod records;
mod request;
mod summary_store;
mod totals;
mod voided;
mod writer;
mod zip_file;

pub use archive_extent::{ArchiveExtent, find_archive_extent};
pub use archived_history::ArchivedHistory;
pub use disclosure::{Contents, ForeignContent, Recipient};
pub use export::{TokenSource, export_archived_exhibit, export_exhibit};
pub use history_chunks::HistoryChunks;
pub use list::{ExhibitEntry, ExhibitList};
pub use log_proof::{LogSubjects, collect_log_proof};
pub use records::{
    RecordsRequest, UnmigratedRegistry, export_exhibit_records, export_listed_records,
    export_records,
};
pub use request::{ExhibitRequest, TotalsOptions, refresh_sites, resolve_time_zone};
pub use totals::{
    MAX_TOTAL_ATTEMPTS, compute_archived_totals, compute_totals, compute_totals_with_history,
};
pub use voided::{EvidenceSource, Voided};
pub use writer::ExhibitWriter;
pub use zip_file::write_zip;

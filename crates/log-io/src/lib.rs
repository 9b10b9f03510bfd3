//! The public log's writer, its client for cosigners, its mirrors and its audit. `docs/guide/public-log.md`
//! describes them, and `pastnet-log` has the formats.

mod audit;
mod catalog;
mod cosigner;
mod files;
mod mirror;
mod writer;

pub use audit::{AuditReport, AuditState, LoggedRecord, audit_log, find_start_ms};
pub use catalog::{ArchivedSeal, Catalog, SealEntries};
pub use cosigner::{CosignerClient, CosignerTransport, HttpTransport};
pub use files::read_log_key;
pub use mirror::{Mirror, copy_log};
pub use writer::{Cosigning, LogWriter, MAX_BATCH_ENTRIES, Tip, get_majority};

//! The history table: the archive's closed time as Parquet files in Delta tables, which analysts query in
//! place and from which the gateway serves old time. `docs/spec/history-table.md` describes it.
//!
//! [`evidence`] turns checkpoints and seals into facts, which [`partition`] stores by cell and day or month.
//! [`derived`] computes the small tables from the facts and the records. [`update`] decides what is
//! outdated, [`manifest`] records what was checked, and [`publisher`] commits the snapshots.

mod archive_audit;
mod audit;
mod chains;
mod column;
mod daily;
mod delta;
mod derived;
mod evidence;
mod fact;
mod fact_file;
mod file;
mod file_audit;
mod fingerprint;
mod gap_audit;
mod log_audit;
mod manifest;
mod missing_evidence;
mod open_ranges;
mod partition;
mod publisher;
mod reader;
mod readings;
mod registry_tables;
mod schema;
mod seal_audit;
mod series;
mod snapshot;
mod store;
mod update;
mod volumes;
mod writer;

pub use audit::{AuditReport, audit_archive};
pub use chains::Chain;
pub use daily::{DailyStatistics, DailyVolume};
pub use manifest::ManifestKey;
pub use pastnet_totals::{PartTotal, TotalsRequest};
pub use reader::{CurrentReadings, DailyRows, HistoryReader};
pub use readings::SensorReadings;
pub use store::DamagedObject;
pub use writer::{HistoryWriter, UpdateOutcome};

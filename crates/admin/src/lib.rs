//! Changes to a running deployment: additions, keys, station replacement and cell recovery.
//!
//! Each operation builds its records with `pastnet-deployment`, commits them locally, and then
//! publishes them to the stations. [`Session::publish_changes`] completes an interrupted one.

mod addition;
mod attestation;
mod isolated_stations;
mod keys;
mod listed_columns;
mod outbox;
mod publication;
mod queued_rows;
mod rekeys;
mod replacement;
mod restore;
mod revocation_preview;
mod seal_export;
mod series;
mod session;
mod settings;
mod time_confirmation;
mod update;
mod upgrade;

pub use addition::Addition;
pub use keys::{KeyEntry, KeyRole, list_keys};
pub use replacement::{
    Loss, NewStation, OperatorEnvironment, Procedure, RecoveryOptions, RegionStep,
    ReplacementOptions,
};
pub use restore::RestoreReport;
pub use revocation_preview::SensorImpact;
pub use seal_export::SealExport;
pub use session::Session;
pub use time_confirmation::ConfirmationReport;
pub use update::{Correction, Difference, Update};

//! The gateway: an HTTP API, an OGC SensorThings service and a dashboard over the quorum reader, and
//! the task that fills the archive. It holds only a reader key and caches no verdict.
//!
//! `docs/api.md` and `docs/archive.md` describe its behaviour.

mod access;
mod api;
mod archiver;
mod assets;
mod catalog;
mod config;
mod error;
mod limits;
mod metrics;
mod parameters;
mod scan;
mod sensor_things;
mod server;
mod state;
mod streaming;

pub use config::{CONFIG_FILE_NAME, Config};
pub use server::run_gateway;

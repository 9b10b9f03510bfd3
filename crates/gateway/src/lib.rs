//! The gateway: an HTTP API, an OGC SensorThings service and a dashboard over a verified replica,
//! beside which it runs the archiver. It holds no key that can sign a record or a reading.
//!
//! `docs/spec/api.md`, `docs/internals/replica.md` and `docs/spec/archive.md` describe its behaviour.

mod access;
mod api;
mod assets;
mod catalog;
mod config;
mod error;
mod fencing;
mod key_cursor;
mod limits;
mod local_registry;
mod metrics;
mod open_response;
mod parameters;
mod peer;
mod public_log;
mod quorum_status;
mod scope;
mod sensor_things;
mod server;
mod state;
mod streaming;
mod timestamp_client;
mod tokens;
mod view;
mod workers;
mod write_timeout;

pub use config::{CONFIG_FILE_NAME, Config};
pub use scope::Scope;
pub use server::{format_openapi_document, get_gateway_url, open_archive, run_gateway};
pub use tokens::{IssuedToken, TokenFile};

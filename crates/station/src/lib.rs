//! The station runtime: sockets, timers and metrics around a [`pastnet_notary::StationLogic`].

mod allocator;
mod clock;
mod event_loop;
pub mod forwarder;
mod http;
mod http_client;
mod huge_pages;
mod launch;
mod listening;
pub mod lock;
mod prometheus;
mod radio;
pub mod report;
mod setup;

pub use clock::{Clock, SystemClock};
pub use event_loop::{Runtime, RuntimeConfig};
pub use launch::{NodeEnvironment, TUNING_FILE_NAME, run_station, run_station_with};
pub use listening::ListenAddresses;
pub use setup::{initialize_process, raise_descriptor_limit};

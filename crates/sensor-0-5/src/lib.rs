//! The sensor firmware of release 0.5.0, which also emulates that of release 0.2.0. Sensors in the
//! field cannot be reflashed, so the simulator and the tests run stations against this copy.
//!
//! Do not change its behaviour, not even to fix a bug. It shares only plain data types with
//! [`pastnet_sensor`], which documents the driver's duties.
#![no_std]

mod buffer;
mod clock;
mod config;
mod link;
mod memory;
mod receive;
mod round_trip;
mod route;
mod sampling;
mod sensor;
mod state;
mod stream;
mod tamper;
mod thinning;
mod transmit;

pub use config::SensorConfig;
pub use pastnet_sensor::{
    CellSecrets, Error, MAX_STATE_BYTES, ReplyOutcome, RequestTimer, Result, TakenReading,
    Transmission,
};
pub use sensor::Sensor;

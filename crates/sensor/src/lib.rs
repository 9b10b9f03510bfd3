//! The sensor state machine: no IO, no allocator, symmetric cryptography only, and at most
//! [`MAX_STATE_BYTES`] of state including the outage buffer.
//!
//! Every `now` is milliseconds on the driver's monotonic clock, which may start anywhere after a
//! restart and must count the time asleep, within [`SensorConfig::drift_ppm`]. The Unix time comes
//! only from the cell's acks, never from a real-time clock. After each input
//! ([`Sensor::take_sample`], [`Sensor::take_reading`],
//! [`Sensor::handle_datagram`], [`Sensor::handle_timeout`], [`Sensor::close_windows`]) a driver
//!
//! 1. calls [`Sensor::save_state`] if [`Sensor::needs_persist`], and durably replaces the previous
//!    state with the result;
//! 2. broadcasts the frames of [`Sensor::poll_transmit`], through [`Sensor::split_frame`], until it
//!    returns `None`;
//! 3. sleeps until a datagram arrives, [`Sensor::get_next_timeout`] or
//!    [`Sensor::get_next_sample_time`].
#![no_std]

mod allocation;
mod buffer;
mod clock;
mod config;
mod encryption;
mod error;
mod key_proof;
mod link;
mod memory;
mod receive;
mod round_trip;
mod route;
mod runs;
mod sampling;
mod sensor;
mod split;
mod state;
mod stream;
mod tamper;
mod thinning;
mod transmit;

pub use config::{MAX_RELAYS, SensorConfig};
pub use error::{Error, Result};
pub use receive::ReplyOutcome;
pub use sampling::TakenReading;
pub use sensor::{CellSecrets, Sensor};
pub use state::MAX_STATE_BYTES;
pub use transmit::{RequestTimer, Transmission};

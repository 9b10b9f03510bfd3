//! Key chains, witnesses and the radio codec, shared by sensors and stations.
//!
//! The crate needs neither `std` nor an allocator. `docs/radio-protocol.md` specifies every byte.
#![no_std]

pub mod bytes;
mod decimal;
mod error;
mod id;
mod payload;
mod quorum;
mod reading;
mod window;

pub use decimal::{Decimal, MAX_SCALE};
pub use error::{Error, Result};
pub use id::{CellId, SensorId, StationId};
pub use payload::{
    ClockError, MAX_CHANNELS, MAX_PAYLOAD_BYTES, Payload, PayloadBuffer, Values, get_clock_error_ms,
};
pub use quorum::{MAX_SLOTS, Quorum};
pub use reading::{BlockRef, ReadingRef};
pub use window::{
    MAX_WINDOW_LENGTH, MAX_WITNESS_LENGTH, MIN_WITNESS_LENGTH, WindowLayout,
    get_default_window_length,
};

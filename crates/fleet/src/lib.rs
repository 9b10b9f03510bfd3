//! Runs [`pastnet_sensor::Sensor`] state machines over UDP, with persisted state.
//!
//! A [`Fleet`] spreads its sensors over a few worker threads with one socket each. A [`Workload`]
//! decides when the sensors measure and what, and observes the results.

mod acked_indices;
mod clock;
mod device;
mod fleet;
mod history;
mod issued_list;
mod options;
mod radio;
mod recorder;
mod schedule;
mod shard;
mod store;
mod worker;
mod workload;

pub use device::SensorInfo;
pub use fleet::Fleet;
pub use options::{RunOptions, RunReport};
pub use pastnet_sensor::{Sensor, SensorConfig, TakenReading};
pub use shard::Shard;
pub use workload::{AckedReading, Pace, Workload, generate_value};

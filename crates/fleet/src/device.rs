//! One sensor of a fleet.

use std::net::SocketAddr;

use pastnet_protocol::SensorId;
use pastnet_sensor::Sensor;

/// What a [`crate::Workload`] knows about a sensor.
#[derive(Clone, Debug)]
pub struct SensorInfo {
    pub id: SensorId,
    pub name: String,
    /// The number of values in each reading.
    pub channel_count: usize,
}

pub(crate) struct Device {
    pub info: SensorInfo,
    /// The radio addresses of the audible stations.
    pub relays: Box<[SocketAddr]>,
    /// A sensor that is retired only delivers what it has buffered.
    pub is_idle: bool,
    pub sensor: Box<Sensor>,
}

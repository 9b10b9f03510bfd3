//! The assignment of sensors to machines.

use std::num::NonZeroUsize;

use pastnet_protocol::SensorId;

/// One of `count` disjoint sets of sensors. A sensor's shard depends only on its id, so no change
/// of the registry moves it to a machine that lacks its state.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Shard {
    pub index: usize,
    pub count: NonZeroUsize,
}

impl Shard {
    pub(crate) const ALL: Self = Self {
        index: 0,
        count: NonZeroUsize::MIN,
    };

    pub(crate) fn contains(self, sensor: SensorId) -> bool {
        (usize::from(sensor.cell().0) + sensor.number() as usize) % self.count == self.index
    }

    /// Whether releases before 0.5.0, which assigned shards by rank among the sorted `sensors`,
    /// gave this shard the same sensors, whichever of them existed then.
    pub(crate) fn equals_ranked_shard(self, sensors: &[SensorId]) -> bool {
        self == Self::ALL || (sensors.iter().zip(0..)).all(|(sensor, rank)| sensor.0 == rank)
    }
}

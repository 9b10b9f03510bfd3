//! The record that tells a cell's new members which indices their predecessors have used.

use std::ops::RangeInclusive;

use pastnet_protocol::{CellId, ReadingRef, SensorId, StationId};
use serde::{Deserialize, Serialize};

use crate::{Hash, get_leaf_sensor, list_leaf_entries};

/// Indices at which a member vouches for no further reading. It affects no verdict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosedIndices {
    pub cell: CellId,
    /// The retired member that has vouched for `spans`, which then bind only its slot, unless it is
    /// declared. `None` if they are certified, and bind every slot.
    pub signer: Option<StationId>,
    pub spans: Vec<IndexSpan>,
    /// Seals with timestamps up to this one may have further indices of the first `sensor_count` sensors.
    pub unread_until_ms: u64,
    pub sensor_count: u32,
    /// The seal that cannot be restored, if `spans` are those of its intact leaves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub damaged_seal: Option<DamagedSeal>,
}

/// An archived seal of which only some leaves are left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamagedSeal {
    #[serde(with = "hex")]
    pub root: Hash,
    /// Its greatest timestamp.
    pub last_ms: u64,
    /// The sensors that its lost leaves can have.
    pub lost_sensors: Vec<RangeInclusive<SensorId>>,
}

impl DamagedSeal {
    pub fn may_hide_sensor(&self, sensor: SensorId) -> bool {
        self.lost_sensors
            .iter()
            .any(|range| range.contains(&sensor))
    }
}

/// Consecutive indices of one sensor, with the least and greatest timestamp of their readings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IndexSpan {
    pub sensor: SensorId,
    pub first_index: u32,
    pub last_index: u32,
    pub first_ms: u64,
    pub last_ms: u64,
}

impl IndexSpan {
    pub fn from_reading(sensor: SensorId, reading: ReadingRef<'_>) -> Self {
        Self {
            sensor,
            first_index: reading.index,
            last_index: reading.index,
            first_ms: reading.timestamp_ms,
            last_ms: reading.timestamp_ms,
        }
    }

    /// Returns the spans of the readings of `leaf`.
    pub fn list_leaf_spans(leaf: &[u8]) -> Vec<Self> {
        let sensor = get_leaf_sensor(leaf);
        let spans =
            list_leaf_entries(leaf).filter_map(|it| Some(Self::from_reading(sensor?, it.0)));
        Self::merge_spans(spans.collect(), 0)
    }

    /// Sorts `spans`, and joins those of one sensor that have at most `max_gap` indices between them.
    pub fn merge_spans(mut spans: Vec<Self>, max_gap: u32) -> Vec<Self> {
        spans.sort_unstable();
        spans.dedup_by(|next, previous| {
            let is_joined = next.sensor == previous.sensor
                && next
                    .first_index
                    .saturating_sub(previous.last_index)
                    .saturating_sub(1)
                    <= max_gap;
            if is_joined {
                previous.last_index = previous.last_index.max(next.last_index);
                previous.first_ms = previous.first_ms.min(next.first_ms);
                previous.last_ms = previous.last_ms.max(next.last_ms);
            }
            is_joined
        });
        spans.shrink_to_fit();
        spans
    }

    /// Returns whether a reading with `index` and `timestamp_ms` conflicts with none in the span.
    pub fn allows_reading(&self, index: u32, timestamp_ms: u64) -> bool {
        (index > self.last_index && timestamp_ms >= self.last_ms)
            || (index < self.first_index && timestamp_ms <= self.first_ms)
    }
}

//! Counts a sensor's verified readings between the times at which its series records start, end and were stored.

use std::collections::BTreeSet;
use std::ops::Range;

use pastnet_evidence::{Reading, Registry, Verdict};
use pastnet_protocol::SensorId;
use pastnet_rows::list_descriptions;
use serde::Serialize;

use super::count_values;

/// Some verified readings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) struct ReadingExtent {
    pub count: u64,
    pub first_ms: u64,
    pub last_ms: u64,
}

impl ReadingExtent {
    pub fn merge(self, other: Self) -> Self {
        Self {
            count: self.count + other.count,
            first_ms: self.first_ms.min(other.first_ms),
            last_ms: self.last_ms.max(other.last_ms),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ReadingTimes {
    /// Ascending. Empty if the sensor has no series records.
    boundaries_ms: Vec<u64>,
    /// The readings before each boundary, and those from the last one on.
    extents: Vec<Option<ReadingExtent>>,
}

impl ReadingTimes {
    pub fn new(registry: &Registry, sensor: SensorId) -> Self {
        let mut boundaries_ms = BTreeSet::new();
        for record in registry.list_series_history(sensor) {
            if let Some(entry) = record.get_series_entry() {
                boundaries_ms.extend(entry.to_ms.into_iter().chain([entry.from_ms]));
                boundaries_ms.extend(registry.get_series_stored_ms(record));
            }
        }
        if !boundaries_ms.is_empty() {
            boundaries_ms
                .extend(list_descriptions(registry, sensor).map(|(range_ms, _)| range_ms.start));
        }
        Self {
            extents: vec![None; boundaries_ms.len() + 1],
            boundaries_ms: Vec::from_iter(boundaries_ms),
        }
    }

    pub fn add_readings(&mut self, readings: &[Reading]) {
        if self.boundaries_ms.is_empty() {
            return;
        }
        for reading in readings {
            if reading.verdict == Verdict::Verified && count_values(reading) > 0 {
                let time_ms = reading.timestamp_ms;
                let added = ReadingExtent {
                    count: 1,
                    first_ms: time_ms,
                    last_ms: time_ms,
                };
                let index =
                    (self.boundaries_ms).partition_point(|boundary_ms| *boundary_ms <= time_ms);
                let extent = &mut self.extents[index];
                *extent = Some(extent.map_or(added, |extent| extent.merge(added)));
            }
        }
    }

    /// Iterates over the readings in `range_ms`, in groups that no boundary divides. Each end of
    /// `range_ms` must be a boundary, or outside the sensor's range.
    pub fn list_extents(&self, range_ms: Range<u64>) -> impl Iterator<Item = ReadingExtent> {
        (self.extents.iter().flatten().copied())
            .filter(move |extent| range_ms.contains(&extent.first_ms))
    }
}

//! Finds the intervals in which a sensor has no reading.

use pastnet_evidence::{Reading, Sensor, Verdict};
use serde::Serialize;

/// Further gaps of a sensor are only counted.
const MAX_LISTED_GAPS: usize = 1000;

/// An interval between two readings, or between a reading and an end of the searched range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Gap {
    pub from_ms: u64,
    pub to_ms: u64,
    /// The readings that the sensor took in the interval and that no quorum has saved.
    pub missing_index_count: u32,
}

/// Finds the gaps of one sensor, page by page.
#[derive(Debug)]
pub(crate) struct GapFinder {
    max_interval_ms: u64,
    previous_ms: u64,
    previous_index: Option<u32>,
    gaps: Vec<Gap>,
    gap_count: u64,
}

impl GapFinder {
    pub fn new(sensor: &Sensor, from_ms: u64) -> Self {
        Self {
            max_interval_ms: sensor
                .sample_period_ms
                .saturating_add(sensor.sample_period_ms / 2),
            previous_ms: from_ms.max(sensor.installed_at_ms),
            previous_index: None,
            gaps: Vec::new(),
            gap_count: 0,
        }
    }

    /// Adds the next page's readings from before `to_ms`. A conflicting one does not close a gap.
    pub fn add_readings(&mut self, readings: &[Reading], to_ms: u64) {
        let consistent = readings
            .iter()
            .filter(|reading| reading.verdict != Verdict::Conflict && reading.timestamp_ms < to_ms);
        let mut positions: Vec<(u64, u32)> = consistent
            .map(|reading| (reading.timestamp_ms, reading.index))
            .collect();
        positions.sort_unstable();
        for (timestamp_ms, index) in positions {
            let index_step = self
                .previous_index
                .map_or(0, |previous| index.saturating_sub(previous));
            self.close_interval(timestamp_ms, index_step.saturating_sub(1));
            self.previous_index = Some(index);
        }
    }

    fn close_interval(&mut self, to_ms: u64, missing_index_count: u32) {
        if to_ms.saturating_sub(self.previous_ms) > self.max_interval_ms || missing_index_count > 0
        {
            self.gap_count += 1;
            if self.gaps.len() < MAX_LISTED_GAPS {
                self.gaps.push(Gap {
                    from_ms: self.previous_ms,
                    to_ms,
                    missing_index_count,
                });
            }
        }
        self.previous_ms = to_ms;
    }

    /// Ends the search at `to_ms` and returns the first gaps and the number of all.
    pub fn finish(mut self, to_ms: u64) -> (Vec<Gap>, u64) {
        self.close_interval(to_ms, 0);
        (self.gaps, self.gap_count)
    }
}

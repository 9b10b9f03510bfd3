//! Finds the requests that need their custody receipt at once.
//!
//! A fast sensor with full runs samples only while it gets acks or receipts, and its block queue holds about a
//! minute. After a relay's start, or while a congested cell answers other frames, a receipt after the
//! timeout is too late. See `journal/bugs/bug-J1-blackout-beside-injector.md`.

use pastnet_evidence::Registry;
use pastnet_protocol::{Frame, SensorId};

use crate::recent::RecentMap;

/// A fast sensor has a shorter sample period.
const FAST_PERIOD_MS: u64 = 5000;
/// A request is overdue once its first block has this age. The second value applies to a retry. The first
/// exceeds the age of the blocks that follow a gap report at a period of 1 s.
const OVERDUE_AGES_MS: [u64; 2] = [30_000, 10_000];
/// A sensor is forgotten after requests of one to two times this many others.
const MAX_SENSORS: usize = 1 << 15;

/// What the requests of a sensor show of its sample period.
#[derive(Default)]
struct PeriodEstimate {
    /// The first index and the first timestamp of the last request.
    first_block: Option<(u32, u64)>,
    /// It stays true, because the samples of an outage are thinned.
    is_fast: bool,
}

impl PeriodEstimate {
    fn record_block(&mut self, index: u32, timestamp_ms: u64) {
        if let Some((last_index, last_ms)) = self.first_block.replace((index, timestamp_ms)) {
            // Closing blocks repeat a timestamp.
            let fast_spans_ms = 1..u64::from(index.abs_diff(last_index)) * FAST_PERIOD_MS;
            self.is_fast |= fast_spans_ms.contains(&timestamp_ms.abs_diff(last_ms));
        }
    }
}

#[derive(Default)]
pub struct FastSensors {
    /// For the sensors of other cells, whose definitions this station lacks.
    estimates: RecentMap<SensorId, PeriodEstimate, MAX_SENSORS>,
}

impl FastSensors {
    /// Records the request `frame`. Returns true if its sensor is fast and its blocks are overdue.
    pub fn record_request(&mut self, registry: &Registry, frame: &Frame<'_>, wall_ms: u64) -> bool {
        let Some((index, timestamp_ms)) = frame.first_index().zip(frame.first_timestamp_ms())
        else {
            return false;
        };
        let overdue_age_ms = OVERDUE_AGES_MS[usize::from(frame.ack_request().is_retry)];
        let is_overdue = wall_ms.saturating_sub(timestamp_ms) >= overdue_age_ms;
        // The usual request reads no definition, which would miss the processor's cache.
        if !is_overdue && frame.sensor().number() < registry.get_sensor_count(frame.sensor().cell())
        {
            return false;
        }
        if let Some(sensor) = registry.get_sensor(frame.sensor()) {
            return is_overdue && sensor.sample_period_ms < FAST_PERIOD_MS;
        }
        let estimate = self.estimates.refresh_entry(frame.sensor());
        estimate.record_block(index, timestamp_ms);
        is_overdue && estimate.is_fast
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_blocks_under_5_s_per_index_apart_show_a_fast_sensor() {
        let cases: [(&[(u32, u64)], bool); 5] = [
            (&[(7, 7000), (7, 7000)], false),
            (&[(7, 70_000), (8, 70_000)], false),
            (&[(7, 35_000), (9, 45_000)], false),
            (&[(9, 9000), (7, 7000)], true),
            (&[(7, 7000), (8, 8000), (9, 1_808_000)], true),
        ];
        for (blocks, expected) in cases {
            let mut estimate = PeriodEstimate::default();
            (blocks.iter()).for_each(|(index, time_ms)| estimate.record_block(*index, *time_ms));
            assert_eq!(estimate.is_fast, expected, "{blocks:?}");
        }
    }
}

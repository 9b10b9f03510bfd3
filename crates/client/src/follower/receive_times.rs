//! The receive times of the delayed readings that a follower has lately delivered.
//!
//! While a backlog drains, each slot lowers its times as further testimony reaches it, mostly to what the
//! follower has already. Without this table each such change would cost a fetch of the reading's testimony.

use std::collections::BTreeMap;

use pastnet_evidence::Reading;
use pastnet_evidence::read::{Change, ChangeKind};
use pastnet_protocol::SensorId;
use rangemap::RangeMap;

/// A reading that was received sooner after its timestamp is not kept.
const MIN_DELAY_MS: u64 = 45_000;
/// A generation ends after this time, or with this many runs of equal times.
const GENERATION_MS: u64 = 300_000;
const MAX_GENERATION_RUNS: usize = 65_536;

#[derive(Default)]
pub(super) struct ReceiveTimes {
    /// The present generation and the previous one, by sensor and timestamp.
    generations: [BTreeMap<SensorId, RangeMap<u64, u32>>; 2],
    run_count: usize,
    started_at_ms: u64,
}

impl ReceiveTimes {
    /// Records those of `readings` that `is_anchor` accepts. They are all readings of a range, in index order.
    pub fn add_readings(
        &mut self,
        sensor: SensorId,
        readings: &[Reading],
        is_anchor: impl Fn(&Reading) -> bool,
    ) {
        let get_time_s = |reading: &Reading| reading.received_at_s.filter(|_| is_anchor(reading));
        let is_delayed = |reading: &Reading| {
            u64::from(reading.received_at_s.unwrap_or(0)) * 1000
                > reading.timestamp_ms + MIN_DELAY_MS
        };
        if !readings.iter().any(is_delayed) {
            return;
        }
        let certified = Vec::from_iter(readings.iter().filter(|reading| reading.is_certified()));
        let times_s = self.generations[0].entry(sensor).or_default();
        let previous_count = times_s.len();
        // A change names a timestamp, so that has the latest time of its readings.
        let equals = certified.chunk_by(|left, right| left.timestamp_ms == right.timestamp_ms);
        let points = Vec::from_iter(equals.map(|equal| {
            let latest_s = (equal.iter().map(|own| get_time_s(own).unwrap_or(u32::MAX))).max();
            (equal[0], latest_s.unwrap_or(u32::MAX))
        }));
        // No reading can appear between consecutive indices.
        let is_continued = |left: &(&Reading, u32), right: &(&Reading, u32)| {
            left.1 == right.1
                && left.0.index + 1 == right.0.index
                && left.0.timestamp_ms < right.0.timestamp_ms
        };
        for run in points.chunk_by(is_continued) {
            let ((first, time_s), (last, _)) = (run[0], run[run.len() - 1]);
            times_s.insert(first.timestamp_ms..last.timestamp_ms + 1, time_s);
        }
        self.run_count += times_s.len().saturating_sub(previous_count);
    }

    /// Returns whether `change` only lowers a listed time to what the caller has.
    pub fn is_known(&self, Change { kind, range }: Change) -> bool {
        let ChangeKind::Lowered(lowered_s) = kind else {
            return false;
        };
        let mut runs = (self.generations.iter())
            .filter_map(|sensors| sensors.get(&range.sensor)?.get_key_value(&range.from_ms));
        (runs.next())
            .is_some_and(|(run_ms, time_s)| range.to_ms <= run_ms.end && *time_s <= lowered_s)
    }

    /// Forgets the times of `sensor`, whose proofs may have become void.
    pub fn remove_sensor(&mut self, sensor: SensorId) {
        (self.generations.iter_mut()).for_each(|sensors| drop(sensors.remove(&sensor)));
    }

    /// Drops the previous generation if the present one is old or large.
    pub fn expire_generation(&mut self, now_ms: u64) {
        if now_ms >= self.started_at_ms + GENERATION_MS || self.run_count >= MAX_GENERATION_RUNS {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
            (self.run_count, self.started_at_ms) = (0, now_ms);
        }
    }
}

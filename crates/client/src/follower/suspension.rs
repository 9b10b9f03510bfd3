//! Bounds the follower's memory for holes and unverifiable readings, whose ranges never close.
//!
//! Beyond a budget, the ranges that have been unchanged for longest are **suspended**: the follower drops
//! their readings and evidence, and reports them as lagging. They are read again in turn.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::read::SensorRange;
use pastnet_protocol::SensorId;

use super::Proof;
use super::ranges::{OpenRange, OpenRanges};

/// The budget of the idle ranges, in readings of about 300 bytes: a base, and a part for each sensor.
const BASE_BUDGET: usize = 32_768;
const SENSOR_BUDGET: usize = 32;
/// What a range costs besides its readings, mostly for the testimony of its ends.
const RANGE_COST: usize = 32;
/// A range is idle once it has had no update for this long. The limits of a session bound the others.
const IDLE_MS: u64 = 600_000;
/// One range is resumed in this time.
const RESUME_INTERVAL_MS: u64 = 600_000;

#[derive(Default)]
pub(super) struct SuspendedRanges {
    /// Each with the proof as of which the caller has its readings. An open range lies between any two
    /// of one sensor.
    proofs: BTreeMap<SensorRange, Option<Proof>>,
    resume_at_ms: u64,
}

fn get_request_ms(proof: &Option<Proof>) -> Option<u64> {
    proof.map(|proof| proof.requested_at_ms)
}

impl SuspendedRanges {
    pub fn iter(&self) -> impl Iterator<Item = (SensorRange, Option<Proof>)> {
        self.proofs.iter().map(|(range, proof)| (*range, *proof))
    }

    /// Removes and returns the suspended ranges that overlap `range`.
    fn remove_overlapping(&mut self, range: SensorRange) -> Vec<(SensorRange, Option<Proof>)> {
        let create_key = |from_ms| SensorRange {
            from_ms,
            to_ms: 0,
            ..range
        };
        let keys = create_key(0)..create_key(range.to_ms);
        (self
            .proofs
            .extract_if(keys, |other, _| range.from_ms < other.to_ms))
        .collect()
    }

    /// Suspends idle ranges of `ranges` until the rest fits the budget. Returns the suspended ranges
    /// that are new or have grown.
    pub fn suspend_ranges(&mut self, ranges: &mut OpenRanges, now_ms: u64) -> Vec<SensorRange> {
        let is_idle = |open: &&OpenRange| {
            open.range.to_ms < u64::MAX
                && open.is_reported
                && open.reported_at_ms + IDLE_MS <= now_ms
        };
        let mut idle = Vec::from_iter(ranges.iter().filter(is_idle));
        idle.sort_by_key(|open| std::cmp::Reverse(open.reported_at_ms));
        let mut budget = Some(BASE_BUDGET + SENSOR_BUDGET * ranges.0.count_numbers());
        idle.retain(|open| {
            budget = budget.and_then(|budget| budget.checked_sub(RANGE_COST + open.readings.len()));
            budget.is_none()
        });
        let added = BTreeMap::from_iter(idle.iter().map(|open| (open.range, open.proof)));
        if self.proofs.is_empty() {
            self.resume_at_ms = now_ms + RESUME_INTERVAL_MS;
        }
        self.proofs.extend(&added);
        let mut grown = Vec::new();
        for sensor in BTreeSet::from_iter(added.keys().map(|range| range.sensor)) {
            if let Some(sensor_ranges) = ranges.0.get_mut(sensor) {
                sensor_ranges.retain(|open| !added.contains_key(&open.range));
                sensor_ranges.shrink_to_fit();
            }
            let merged = self.merge_ranges(sensor, ranges.get_sensor_ranges(sensor));
            grown.extend(merged.filter(|range| {
                (added.range(SensorRange { to_ms: 0, ..*range }..).next())
                    .is_some_and(|(first, _)| range.covers(first))
            }));
        }
        grown
    }

    /// Merges the suspended ranges of `sensor` that none of `open_ranges` separates, and returns them all.
    fn merge_ranges(
        &mut self,
        sensor: SensorId,
        open_ranges: &[OpenRange],
    ) -> impl Iterator<Item = SensorRange> + use<> {
        let mut merged = self.remove_overlapping(SensorRange {
            sensor,
            from_ms: 0,
            to_ms: u64::MAX,
        });
        let count_earlier =
            |range: &SensorRange| open_ranges.partition_point(|open| open.range < *range);
        merged.dedup_by(|(right, right_proof), (left, left_proof)| {
            let is_merged = count_earlier(left) == count_earlier(right);
            if is_merged {
                left.to_ms = right.to_ms;
                *left_proof = std::cmp::min_by_key(*left_proof, *right_proof, get_request_ms);
            }
            is_merged
        });
        self.proofs.extend(merged.iter().copied());
        merged.into_iter().map(|(range, _)| range)
    }

    /// Moves the suspended ranges that overlap `range` to `ranges`.
    pub fn resume_overlapping(&mut self, ranges: &mut OpenRanges, range: SensorRange) {
        for (suspended, proof) in self.remove_overlapping(range) {
            ranges.open_range(suspended);
            (ranges.list_overlapping(suspended)).for_each(|open| open.proof = proof);
        }
    }

    /// Resumes the range with the earliest proof, if that is due. Returns whether it was.
    pub fn resume_due_range(&mut self, ranges: &mut OpenRanges, now_ms: u64) -> bool {
        let oldest = (self.iter().min_by_key(|(_, proof)| get_request_ms(proof)))
            .filter(|_| self.resume_at_ms <= now_ms);
        if let Some((range, _)) = oldest {
            self.resume_overlapping(ranges, range);
            self.resume_at_ms = now_ms + RESUME_INTERVAL_MS;
        }
        oldest.is_some()
    }
}

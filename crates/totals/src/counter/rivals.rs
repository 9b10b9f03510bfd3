//! Finds the kept readings that can be garbage, because the register keeps returning to another level.

use std::collections::VecDeque;

use super::glitches::Point;
use super::{CounterFacts, HORIZON_MS, Sample};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rivalry {
    #[default]
    None,
    /// The register keeps returning to a far level, on the side that flow cannot explain.
    Contested,
    /// In addition, the sequence has several other values, and all are far from this one.
    Isolated,
}

/// Returns for each of `levels` the highest level to which the register keeps falling after it, if any.
/// `times_ms` ascend.
fn list_rival_levels(times_ms: &[u64], levels: &[i128]) -> Vec<Option<i128>> {
    // For each window: its last index, and the first index of its lowest level.
    let (mut windows, mut candidates) = (Vec::new(), VecDeque::<usize>::new());
    for (end, level) in levels.iter().enumerate() {
        while (candidates.back()).is_some_and(|index| levels[*index] > *level) {
            candidates.pop_back();
        }
        candidates.push_back(end);
        while times_ms[end] - times_ms[windows.len()] >= HORIZON_MS {
            windows.push((end, candidates[0]));
            if candidates[0] < windows.len() {
                candidates.pop_front();
            }
        }
    }
    let floor = windows.iter().map(|(_, lowest)| levels[*lowest]).max();
    let mut later_minima = levels.to_vec();
    for index in (1..levels.len()).rev() {
        later_minima[index - 1] = later_minima[index - 1].min(later_minima[index]);
    }
    Vec::from_iter((0..levels.len()).map(|index| {
        let (_, lowest) = windows.get(index)?;
        let (end, _) = windows.get(*lowest)?;
        Some(floor?.max(later_minima[*end]))
    }))
}

/// One sequence of a context.
pub(super) struct Levels {
    points: Vec<Point>,
    /// For each point: by how much it is above its later rival, or below its earlier one.
    distances: Vec<[Option<i128>; 2]>,
    /// Distinct and ascending.
    values: Vec<i128>,
}

impl Levels {
    pub fn new(points: Vec<Point>) -> Self {
        // A silence is no evidence for a level.
        let gaps_ms = points.windows(2).map(|it| it[1].time_ms - it[0].time_ms);
        let mut times_ms = vec![0];
        for gap_ms in gaps_ms {
            times_ms.push(times_ms[times_ms.len() - 1] + gap_ms * u64::from(gap_ms <= HORIZON_MS));
        }
        let levels = Vec::from_iter(points.iter().map(|point| point.level));
        let later = list_rival_levels(&times_ms, &levels);
        let end_ms = times_ms[times_ms.len() - 1];
        let earlier = list_rival_levels(
            &Vec::from_iter(times_ms.iter().rev().map(|time_ms| end_ms - time_ms)),
            &Vec::from_iter(levels.iter().rev().map(|level| !level)),
        );
        let rivals = later.into_iter().zip(earlier.into_iter().rev());
        let distances = (levels.iter().zip(rivals)).map(|(level, (later, earlier))| {
            [
                later.map(|rival| level.saturating_sub(rival)),
                earlier.map(|rival| (!level).saturating_sub(rival)),
            ]
        });
        let mut values = Vec::from_iter(points.iter().map(|point| point.value));
        values.sort_unstable();
        values.dedup();
        Self {
            distances: distances.collect(),
            points,
            values,
        }
    }

    pub fn get_start_ms(&self) -> u64 {
        self.points[0].time_ms
    }

    /// `sample` is one of the points.
    pub fn judge_reading(&self, facts: &CounterFacts, sample: &Sample) -> Rivalry {
        let limit = facts.compute_horizon_limit(sample).unwrap_or(i128::MAX);
        let is_far = |low: i128, difference: i128| difference > low.min(limit);
        let value = sample.get_value();
        let [above, below] =
            self.distances[(self.points).partition_point(|it| it.time_ms < sample.timestamp_ms)];
        let modulus = facts.get_modulus(sample.timestamp_ms);
        let is_rival_far = |sign: i128, distance: Option<i128>| {
            distance.is_some_and(|distance| {
                let rival = value.saturating_add(distance.saturating_mul(sign));
                let rival = rival.checked_rem_euclid(modulus).unwrap_or(rival.max(0));
                is_far(value.min(rival), distance)
            })
        };
        let is_contested = is_rival_far(-1, above) || is_rival_far(1, below);
        let is_isolated = || {
            let index = self.values.partition_point(|other| *other < value);
            let neighbours =
                &self.values[index.saturating_sub(1)..self.values.len().min(index + 2)];
            self.values.len() > 2 && (neighbours.windows(2)).all(|it| is_far(it[0], it[1] - it[0]))
        };
        match () {
            _ if !is_contested => Rivalry::None,
            _ if is_isolated() => Rivalry::Isolated,
            _ => Rivalry::Contested,
        }
    }
}

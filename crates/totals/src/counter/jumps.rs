//! Finds the steps that dwarf the register's other flow, where no maximum flow can judge them.

use super::glitches::Entry;
use super::{CounterFacts, HORIZON_MS, Sample};
use crate::fixed::get_resolution;

/// A jump is over this many times as fast as any other rise. `journal/bounds-of-totals.md` compares other factors.
const JUMP_FACTOR: i128 = 20;
/// A change of at most this many units of the last digit is no jump.
const MAX_JITTER_UNIT_COUNT: i128 = 200;

/// Returns the part of `volume` in one hold, or all of it if `duration_ms` is at most the hold.
fn compute_hold_volume(volume: i128, duration_ms: u64, hold_ms: u64) -> i128 {
    match duration_ms <= hold_ms {
        true => volume,
        false => volume / i128::from(duration_ms) * i128::from(hold_ms),
    }
}

/// Returns the greatest volume per hold of a rise between consecutive `entries` that are neither blank nor
/// in `glitches`, or 0. `facts` has those of each device.
pub(super) fn compute_max_hold_volume(
    facts: &[CounterFacts],
    entries: &[Entry],
    glitches: &[usize],
) -> i128 {
    let samples = (entries.iter().enumerate())
        .filter(|(index, entry)| !entry.is_blank && glitches.binary_search(index).is_err())
        .map(|(_, entry)| &entry.sample);
    (samples.clone().zip(samples.skip(1)))
        .map(|(first, second)| {
            let rise = CounterFacts::find_change(facts, first, second).unwrap_or(0);
            let rise_ms = second.timestamp_ms - first.timestamp_ms;
            compute_hold_volume(rise, rise_ms, facts[second.device_index].hold_ms)
        })
        .fold(0, i128::max)
}

/// The readings that judge the steps of one day.
#[derive(Clone, Copy, Default)]
pub(super) struct Context<'a> {
    pub entries: &'a [Entry],
    /// Indices of `entries`, ascending.
    pub glitches: &'a [usize],
    /// Whether later readings would be part of it.
    pub is_open: bool,
    /// The result of [`compute_max_hold_volume`]. `None` if no step has a glitch, or without `entries`.
    pub max_hold_volume: Option<i128>,
}

impl Context<'_> {
    /// Returns whether a glitch is too far beyond both ends of its step to be flow and backflow. `changes` are
    /// those from the step's start to the glitch, and from the glitch to the step's end `to`.
    pub fn is_outlier(&self, changes: [i128; 2], to: &Sample) -> bool {
        let [first, second] = changes;
        let excursion = first.max(second).min(first.min(second).saturating_neg());
        let net_change = first.saturating_add(second).saturating_abs();
        excursion > MAX_JITTER_UNIT_COUNT * get_resolution(to.value)
            && (self.max_hold_volume)
                .is_some_and(|other| excursion > other.max(net_change).saturating_mul(JUMP_FACTOR))
    }

    /// Returns whether the step from `from` to `to`, which has `volume`, is a jump. `facts` has those of each device.
    pub fn is_jump(
        &self,
        facts: &[CounterFacts],
        from: &Sample,
        to: &Sample,
        volume: i128,
    ) -> bool {
        let (size, hold_ms) = (volume.abs(), facts[to.device_index].hold_ms);
        if size <= MAX_JITTER_UNIT_COUNT * get_resolution(to.value) {
            return false;
        }
        let duration_ms = to.timestamp_ms - from.timestamp_ms;
        let hold_volume = compute_hold_volume(size, duration_ms, hold_ms);
        let get_value = |index: usize| {
            let entry = &self.entries[index];
            (!entry.is_blank && self.glitches.binary_search(&index).is_err())
                .then_some(&entry.sample)
        };
        let count_until =
            |time_ms| (self.entries).partition_point(|it| it.sample.timestamp_ms <= time_ms);
        // The nearest pairs come first, because they usually decide.
        let earlier = (0..count_until(from.timestamp_ms))
            .rev()
            .filter_map(get_value);
        let later = (count_until(to.timestamp_ms - 1)..self.entries.len()).filter_map(get_value);
        let [mut earlier, mut later] = [
            &mut earlier.clone().skip(1).zip(earlier) as &mut dyn Iterator<Item = _>,
            &mut later.clone().zip(later.skip(1)),
        ];
        let mut has_other_rise = false;
        loop {
            let pairs = [(&mut earlier).next(), (&mut later).next()];
            if pairs == [None, None] {
                break;
            }
            for (first, second) in pairs.into_iter().flatten() {
                let rise = CounterFacts::find_change(facts, first, second).unwrap_or(0);
                if rise > 0 {
                    let rise_ms = second.timestamp_ms - first.timestamp_ms;
                    let other = compute_hold_volume(rise, rise_ms, hold_ms);
                    if other.saturating_mul(JUMP_FACTOR) >= hold_volume {
                        return false;
                    }
                    has_other_rise = true;
                }
            }
        }
        let lower_value = from.get_value().min(to.get_value());
        let shows_lower_value =
            |index: &usize| self.entries[*index].sample.get_value() == lower_value;
        has_other_rise
            || duration_ms <= HORIZON_MS.max(hold_ms)
                && (size > lower_value || self.glitches.iter().any(shows_lower_value))
    }
}

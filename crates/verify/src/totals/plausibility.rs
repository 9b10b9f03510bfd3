//! Takes the volume from those steps of a register that may be a glitch or another register.
//!
//! A step is judged by the unfiltered readings within one window of it, so the result does not
//! depend on where the range or the evidence starts or ends.

use std::collections::VecDeque;
use std::ops::Range;

use pastnet_protocol::Decimal;

use super::counter::{RegisterRules, Sample, Step, StepKind, Window, convert_to_fixed};

/// The most rises, and the most falls, on each side of a step that decide it.
const NEIGHBOUR_COUNT: usize = 8;
/// By how much the rate of a suspect, and of a large, step can exceed its neighbours' median.
const MAX_SUSPECT_RATIO: i128 = 10;
const MAX_LARGE_RATIO: i128 = 100;
/// An increase is suspect, or large, if it exceeds its lower reading over this.
const SUSPECT_INCREASE_DIVISOR: i128 = 2;
const LARGE_INCREASE_DIVISOR: i128 = 16;
/// A rollover is suspect if it exceeds the modulus over this.
const SUSPECT_ROLLOVER_DIVISOR: i128 = 64;
/// A rise matches a fall only if it is at least the fall over this.
const MATCHED_FALL_DIVISOR: i128 = 4;
/// A step across a fall is suspect if it is at least the fall over this.
const BRIDGED_FALL_DIVISOR: i128 = 64;

/// How much support from its neighbours a step needs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Suspicion {
    None,
    /// It counts unless its neighbours contradict it.
    Large,
    /// It counts only if its neighbours support it.
    Suspect,
}

/// A rise or a fall between two consecutive unfiltered readings.
struct Movement {
    range_ms: Range<u64>,
    span_index: usize,
    /// The register's values that it passes. They continue above the modulus.
    values: Range<i128>,
    /// Per millisecond.
    rate: i128,
}

/// Returns whether `rise` may be the counterpart of `fall`, so that neither is flow.
fn is_matched(rise: &Range<i128>, fall: &Range<i128>) -> bool {
    let (volume, overlap) = (
        rise.end - rise.start,
        rise.end.min(fall.end) - rise.start.max(fall.start),
    );
    2 * overlap >= volume && volume.saturating_mul(MATCHED_FALL_DIVISOR) >= fall.end - fall.start
}

fn compute_rate(step: &Step, volume: i128, window: Window) -> i128 {
    volume / i128::from((step.to.timestamp_ms - step.from.timestamp_ms).max(window.hold_ms))
}

/// Returns the positive modulus at the end of `step`.
fn get_modulus(rules: &RegisterRules, step: &Step) -> Option<i128> {
    (rules
        .get_modulus(step.to.timestamp_ms)
        .map(convert_to_fixed))
    .filter(|modulus| *modulus > 0)
}

/// Returns the times of the readings that decide `step`. Unless it is longer than the window, they
/// are within the margin of every range that it overlaps.
fn get_context_ms(step: &Step, Window { length_ms, .. }: Window) -> Range<u64> {
    let (from_ms, to_ms) = (step.from.timestamp_ms, step.to.timestamp_ms);
    match to_ms - from_ms > length_ms {
        true => from_ms.saturating_sub(length_ms)..to_ms.saturating_add(length_ms),
        false => to_ms.saturating_sub(length_ms)..from_ms.saturating_add(length_ms),
    }
}

/// Iterates over the nearest of `movements` before `step` and from `later_ms` on, within `context_ms`.
fn list_neighbours<'a>(
    movements: &'a VecDeque<Movement>,
    step: &Step,
    later_ms: u64,
    context_ms: &'a Range<u64>,
) -> impl Iterator<Item = &'a Movement> + Clone + use<'a> {
    let before = movements.partition_point(|other| other.range_ms.end <= step.from.timestamp_ms);
    let after = movements.partition_point(|other| other.range_ms.start < later_ms);
    let span_index = step.to.span_index;
    (movements.range(..before).rev().take(NEIGHBOUR_COUNT))
        .chain(movements.range(after..).take(NEIGHBOUR_COUNT))
        .filter(move |other| {
            other.span_index == span_index
                && context_ms.start <= other.range_ms.start
                && other.range_ms.end < context_ms.end
        })
}

/// Classifies the increase of one register from `from` to `to`, by its size alone.
fn classify_increase((from, to): (Decimal, Decimal), modulus: Option<i128>) -> Suspicion {
    let (from, to) = (convert_to_fixed(from), convert_to_fixed(to));
    let (difference, lower) = (to - from, from.abs().min(to.abs()));
    match modulus {
        Some(modulus) if difference < 0 => {
            match to == 0 || difference + modulus > modulus / SUSPECT_ROLLOVER_DIVISOR {
                true => Suspicion::Suspect,
                false => Suspicion::Large,
            }
        }
        Some(modulus) if 2 * difference >= modulus => Suspicion::Suspect,
        _ if difference > lower / SUSPECT_INCREASE_DIVISOR => Suspicion::Suspect,
        _ if difference > lower / LARGE_INCREASE_DIVISOR => Suspicion::Large,
        _ => Suspicion::None,
    }
}

/// Returns whether the last meter change until `time_ms` states that the register started at 0.
fn has_stated_zero(rules: &RegisterRules, time_ms: u64) -> bool {
    (rules
        .meter_changes
        .iter()
        .rfind(|change| change.at_ms <= time_ms))
    .and_then(|change| change.values)
    .is_some_and(|(_, first)| convert_to_fixed(first) == 0)
}

/// Delays a register's steps until the readings that decide them are known.
#[derive(Default)]
pub(super) struct PlausibilityFilter {
    pending_steps: VecDeque<Step>,
    rises: VecDeque<Movement>,
    falls: VecDeque<Movement>,
}

impl PlausibilityFilter {
    /// Adds the next step between two kept readings.
    pub fn add_step(&mut self, step: Step) {
        self.pending_steps.push_back(step);
    }

    /// Adds the next two consecutive readings, with spikes and dropouts.
    pub fn add_raw_step(
        &mut self,
        rules: &RegisterRules,
        window: Window,
        from: Sample,
        to: Sample,
    ) {
        let Some(step) = rules.create_step(from, to) else {
            return;
        };
        let (start, end) = (convert_to_fixed(from.value), convert_to_fixed(to.value));
        let create_movement = |values: Range<i128>| Movement {
            range_ms: from.timestamp_ms..to.timestamp_ms,
            span_index: to.span_index,
            rate: compute_rate(&step, values.end - values.start, window),
            values,
        };
        match (step.kind, step.increase) {
            (StepKind::Decrease, _) => {
                let stated = rules.get_stated_values(&from, &to);
                let mut pairs = match stated {
                    Some((last, first)) => vec![(from.value, last), (first, to.value)],
                    None => vec![(from.value, to.value)],
                };
                pairs.retain(|pair| {
                    rules
                        .compute_increase(pair.0, pair.1, to.timestamp_ms)
                        .is_none()
                });
                // Stated values that do not fit the readings show a jump at another time.
                for pair in pairs.into_iter().chain(stated) {
                    let [one, other] = [pair.0, pair.1].map(convert_to_fixed);
                    self.falls
                        .push_back(create_movement(one.min(other)..one.max(other)));
                }
            }
            (StepKind::Increase | StepKind::Rollover, Some(volume @ 1..)) => {
                match get_modulus(rules, &step).filter(|modulus| 2 * volume >= *modulus) {
                    // The shorter way is a fall through 0.
                    Some(modulus) => self.falls.push_back(create_movement(end..start + modulus)),
                    None => self.rises.push_back(create_movement(start..start + volume)),
                }
            }
            (StepKind::MeterChange, Some(volume)) if (1..volume).contains(&(end - start)) => {
                self.rises.push_back(create_movement(start..end));
            }
            _ => {}
        }
    }

    /// Emits, in order, the steps that no reading after `newest_ms` can change.
    pub fn emit_decided_steps(
        &mut self,
        rules: &RegisterRules,
        window: Window,
        newest_ms: u64,
        emit: &mut impl FnMut(Step),
    ) {
        while let Some(mut step) =
            (self.pending_steps).pop_front_if(|step| get_context_ms(step, window).end <= newest_ms)
        {
            let is_zero = |sample: Sample| convert_to_fixed(sample.value) == 0;
            match step.increase {
                Some(0)
                    if step.kind == StepKind::Increase
                        && is_zero(step.to)
                        && !has_stated_zero(rules, step.to.timestamp_ms) =>
                {
                    (step.kind, step.increase) = (StepKind::Zero, None);
                }
                Some(volume @ 1..) if !self.is_plausible(rules, window, &step, volume) => {
                    (step.kind, step.increase) = (StepKind::Implausible, None);
                }
                _ => {}
            }
            emit(step);
        }
    }

    /// Drops the movements that decide neither a pending step nor one from `next_step_ms` on.
    pub fn discard_history(&mut self, window: Window, next_step_ms: u64) {
        let from_ms =
            (self.pending_steps.front()).map_or(next_step_ms, |step| step.from.timestamp_ms);
        let start_ms = from_ms.saturating_sub(window.length_ms);
        for movements in [&mut self.rises, &mut self.falls] {
            while (movements.pop_front_if(|oldest| oldest.range_ms.start < start_ms)).is_some() {}
        }
    }

    fn is_plausible(
        &self,
        rules: &RegisterRules,
        window: Window,
        step: &Step,
        volume: i128,
    ) -> bool {
        let (from, to, modulus) = (step.from.value, step.to.value, get_modulus(rules, step));
        let (from_ms, to_ms) = (step.from.timestamp_ms, step.to.timestamp_ms);
        let stated = rules.get_stated_values(&step.from, &step.to);
        let mut suspicion = match stated {
            Some((last, first)) => {
                // Both readings may be of one register: the change has another time or device.
                let plain = rules.compute_increase(from, to, to_ms);
                if plain.is_some_and(|(_, plain_volume)| plain_volume < volume) {
                    return false;
                }
                classify_increase((from, last), modulus)
                    .max(classify_increase((first, to), modulus))
            }
            None => classify_increase((from, to), modulus),
        };
        if suspicion == Suspicion::None && self.falls.is_empty() {
            return true;
        }
        let context_ms = get_context_ms(step, window);
        // The step can itself be a fall through 0, whose counterpart must not support it.
        let falls = list_neighbours(&self.falls, step, from_ms, &context_ms);
        let rises = list_neighbours(&self.rises, step, to_ms, &context_ms);
        let has_fall =
            |values: &Range<i128>| falls.clone().any(|fall| is_matched(values, &fall.values));
        // What was left out as a dropout may be the true readings between two high glitches.
        let is_between_glitches = |fall: &Movement| {
            (from_ms..to_ms).contains(&fall.range_ms.start)
                && (volume.saturating_mul(BRIDGED_FALL_DIVISOR)
                    >= fall.values.end - fall.values.start
                    || (rises.clone()).any(|rise| {
                        rise.range_ms.end <= from_ms && is_matched(&rise.values, &fall.values)
                    }))
        };
        let start = convert_to_fixed(from);
        let has_counterpart = (stated.is_none() && has_fall(&(start..start + volume)))
            || falls.clone().any(is_between_glitches);
        if has_counterpart {
            suspicion = Suspicion::Suspect;
        }
        let max_ratio = match suspicion {
            Suspicion::None => return true,
            Suspicion::Large => MAX_LARGE_RATIO,
            Suspicion::Suspect => MAX_SUSPECT_RATIO,
        };
        let mut supporters = Vec::from_iter(rises.filter(|rise| !has_fall(&rise.values)));
        supporters.sort_unstable_by_key(|rise| rise.rate);
        let is_credible = |rise: &Movement| {
            let (start_ms, end_ms) = (
                rise.range_ms.end.min(to_ms),
                rise.range_ms.start.max(from_ms),
            );
            let Range { start, end } = rise.values;
            end_ms - start_ms <= window.hold_ms
                || end - start <= start.abs() / LARGE_INCREASE_DIVISOR
                || (rules.meter_changes.iter())
                    .any(|change| start_ms < change.at_ms && change.at_ms <= end_ms)
        };
        match supporters[..] {
            // A large, distant rise of the same register may be another glitch, whose fall is outside the window.
            [only] if has_counterpart || !is_credible(only) => suspicion == Suspicion::Large,
            [] => suspicion == Suspicion::Large,
            _ => {
                let median = supporters[(supporters.len() - 1) / 2].rate;
                compute_rate(step, volume, window) <= median.saturating_mul(max_ratio)
            }
        }
    }
}

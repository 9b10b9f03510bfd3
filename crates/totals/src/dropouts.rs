//! Removes the spikes and dropouts from which a register returns within one window.
//!
//! Two dropouts are either nested or disjoint, so no earlier decision changes whether a reading is kept.

use super::counter::{
    RegisterRules, Sample, Step, StepKind, Window, add_clamped, compute_noise, convert_to_fixed,
    is_spike,
};

/// Before an abrupt return, the register has recovered at most the dropout's depth over this.
const RECOVERY_DIVISOR: i128 = 16;
/// A dropout is backflow if it is at most the gain across it over this.
const BACKFLOW_DIVISOR: i128 = 1024;

#[derive(Clone, Copy)]
pub(super) struct KeptSample {
    pub sample: Sample,
    /// The value, continued across the meter changes of its part.
    height: i128,
    /// That of the dropout before it. 0 if there is none, or if the dropout reached the value 0.
    pub depth: i128,
}

/// Returns the samples of `part` that count, and appends its spikes and dropouts to `faults`.
pub(super) fn repair_part(
    rules: &RegisterRules,
    window: Window,
    part: &[Sample],
    faults: &mut Vec<Step>,
) -> Vec<KeptSample> {
    let samples = remove_spikes(window, &compute_heights(rules, part), faults);
    let returns = find_returns(&samples, |sample| sample.height);
    let (mut kept, mut index) = (vec![samples[0]], 0);
    while let Some(next) = samples.get(index + 1) {
        let dropout = returns[index].and_then(|end| {
            Some((
                end,
                classify_dropout(rules, window, &samples[..=end], index)?,
            ))
        });
        let Some((end, dropout)) = dropout else {
            kept.push(*next);
            index += 1;
            continue;
        };
        let top = samples[index].sample;
        faults.push(Step::without_volume(StepKind::Dropout, top, next.sample));
        match dropout {
            Dropout::Backflow => {
                kept.extend(samples[index + 1..end].iter().map(|low| KeptSample {
                    sample: Sample {
                        value: top.value,
                        ..low.sample
                    },
                    ..*low
                }));
                kept.push(samples[end]);
            }
            Dropout::Omitted { depth } => kept.push(KeptSample {
                depth,
                ..samples[end]
            }),
        }
        index = end;
    }
    kept
}

fn compute_heights(rules: &RegisterRules, part: &[Sample]) -> Vec<KeptSample> {
    let (mut previous, mut height) = (part[0], convert_to_fixed(part[0].value));
    Vec::from_iter(part.iter().map(|&sample| {
        let differences = (rules.list_legs(&previous, &sample))
            .map(|(from, to)| convert_to_fixed(to) - convert_to_fixed(from));
        (previous, height) = (sample, add_clamped(height, differences.sum()));
        KeptSample {
            sample,
            height,
            depth: 0,
        }
    }))
}

fn remove_spikes(window: Window, part: &[KeptSample], faults: &mut Vec<Step>) -> Vec<KeptSample> {
    let mut kept = Vec::with_capacity(part.len());
    for (index, middle) in part.iter().enumerate() {
        match part.get(index.wrapping_sub(1)).zip(part.get(index + 1)) {
            Some((before, after))
                if is_spike([before.height, middle.height, after.height])
                    && measure_ms(before, after) <= window.length_ms =>
            {
                faults.push(Step::without_volume(
                    StepKind::Spike,
                    before.sample,
                    middle.sample,
                ));
            }
            _ => kept.push(*middle),
        }
    }
    kept
}

fn measure_ms(from: &KeptSample, to: &KeptSample) -> u64 {
    to.sample.timestamp_ms - from.sample.timestamp_ms
}

/// Returns for each sample the index of the next one that is at least as high.
pub(super) fn find_returns<T>(samples: &[T], get_height: fn(&T) -> i128) -> Vec<Option<usize>> {
    let (mut returns, mut waiting) = (vec![None; samples.len()], Vec::<usize>::new());
    for (index, sample) in samples.iter().enumerate() {
        while let Some(top) = waiting.pop_if(|top| get_height(&samples[*top]) <= get_height(sample))
        {
            returns[top] = Some(index);
        }
        waiting.push(index);
    }
    returns
}

enum Dropout {
    /// The low samples are nearly right, and take the value from which they fell.
    Backflow,
    /// They are left out. `depth` is as in [`KeptSample`].
    Omitted { depth: i128 },
}

/// Classifies the samples between the one at `top_index` and the last one, which is its return.
#[inline]
fn classify_dropout(
    rules: &RegisterRules,
    window: Window,
    samples: &[KeptSample],
    top_index: usize,
) -> Option<Dropout> {
    let [top, low @ .., after] = &samples[top_index..] else {
        return None;
    };
    let (first, last) = low.first().zip(low.last())?;
    if measure_ms(top, after) > window.length_ms {
        return None;
    }
    let bottom = low.iter().min_by_key(|sample| sample.height)?;
    let (depth, time_ms) = (top.height - bottom.height, first.sample.timestamp_ms);
    let is_rollover = matches!(
        rules.compute_increase(top.sample.value, first.sample.value, time_ms),
        Some((StepKind::Rollover, _))
    ) && (rules.get_modulus(time_ms))
        .is_some_and(|modulus| 2 * (after.height - last.height) < convert_to_fixed(modulus));
    let is_abrupt = last.height - bottom.height <= depth / RECOVERY_DIVISOR;
    // A deep fall with a gradual return can also be a reset and real flow.
    let is_shallow = 2 * depth < convert_to_fixed(top.sample.value).abs();
    let before = &samples[top_index.saturating_sub(1)];
    let approach = match measure_ms(before, top) <= window.hold_ms {
        true => top.height - before.height,
        false => 0,
    };
    let noise = compute_noise(top.sample.value);
    // A top that is itself part of a fall is no true reading.
    let mut earlier = (samples[..top_index].iter().rev())
        .take_while(|sample| measure_ms(sample, top) <= window.get_approach_ms());
    if is_rollover
        || !(is_abrupt || is_shallow)
        || (depth > noise && earlier.any(|sample| sample.height - top.height > noise))
    {
        return None;
    }
    let gain = after.height - top.height;
    let is_backflow = depth <= noise.max(approach / 2).max(gain / BACKFLOW_DIVISOR)
        && (rules.list_meter_changes(&top.sample, &after.sample)).is_empty();
    Some(match is_backflow {
        true => Dropout::Backflow,
        false => Dropout::Omitted {
            depth: depth * i128::from(convert_to_fixed(bottom.sample.value) != 0),
        },
    })
}

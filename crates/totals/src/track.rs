//! One of a site's two totals: with annotations, or without.

use std::collections::BTreeMap;
use std::ops::Range;

use pastnet_rows::{Outcome, RatingSide};

use super::VolumeUnit;
use super::counter::{Register, Sample, Step, StepKind};
use super::device::{Device, Limits};
use super::ledger::{Ledger, LedgerBuilder};
use super::ranges::append_range;
use super::sums::FlowSums;
use super::volume::Flow;

/// Further steps of a counter are only counted.
const MAX_LISTED_STEPS: usize = 1000;

/// A rate that holds in `range_ms`, unless the device's next reading comes first.
struct HeldRate {
    range_ms: Range<u64>,
    /// `Err` if the stage is outside the rating.
    flow: Result<Flow, Option<RatingSide>>,
}

/// The device whose readings are being added.
#[derive(Clone, Copy)]
pub(super) struct CurrentDevice<'a> {
    pub index: usize,
    pub device: &'a Device,
    /// The end of the last period, or the earlier time from which its pages are not complete.
    pub complete_until_ms: u64,
}

pub(super) struct Track {
    is_annotated: bool,
    range_ms: Range<u64>,
    held: Option<HeldRate>,
    /// When the last reading would hold without exclusions, if the device has any.
    unexcluded_hold_ms: Option<Range<u64>>,
    register: Register,
    pub sums: FlowSums,
    /// When a reading would hold if its stage were inside the rating.
    pub outside_rating_ms: BTreeMap<Option<RatingSide>, Vec<Range<u64>>>,
    /// A counter's steps whose volume an exclusion removes, and the rest of each hold that one cuts.
    pub excluded_ms: Vec<Range<u64>>,
    /// With their devices' indices: a counter's first positive increase, and its steps of other kinds.
    pub steps: Vec<(usize, Step)>,
    has_listed_increase: bool,
    ledger: LedgerBuilder,
}

impl Track {
    pub fn new(
        is_annotated: bool,
        boundaries_ms: Vec<u64>,
        device_count: usize,
        ledger: LedgerBuilder,
    ) -> Self {
        Self {
            is_annotated,
            range_ms: boundaries_ms[0]..boundaries_ms[boundaries_ms.len() - 1],
            held: None,
            unexcluded_hold_ms: None,
            register: Register::default(),
            sums: FlowSums::new(boundaries_ms, device_count),
            outside_rating_ms: BTreeMap::new(),
            excluded_ms: Vec::new(),
            steps: Vec::new(),
            has_listed_increase: false,
            ledger,
        }
    }

    fn get_limits<'a>(&self, device: &'a Device) -> &'a Limits {
        match self.is_annotated {
            true => &device.annotated_limits,
            false => &device.limits,
        }
    }

    /// Counts the held rate until `next_ms`. Returns the milliseconds that count.
    #[inline]
    pub fn end_hold(&mut self, current: CurrentDevice<'_>, next_ms: u64) -> u64 {
        if let Some(hold_ms) = self.unexcluded_hold_ms.take()
            && let end_ms = hold_ms.end.min(next_ms).min(current.complete_until_ms)
            && hold_ms.start < end_ms
            && let exclusions_ms = &self.get_limits(current.device).excluded_ms
            && let Some(exclusion_ms) = exclusions_ms.overlapping(hold_ms.start..end_ms).next()
        {
            let from_ms = hold_ms.start.max(exclusion_ms.start);
            append_range(&mut self.excluded_ms, from_ms..end_ms);
        }
        let Some(HeldRate { mut range_ms, flow }) = self.held.take() else {
            return 0;
        };
        range_ms.end = range_ms.end.min(next_ms).min(current.complete_until_ms);
        match flow {
            Ok(flow) => self.sums.add_flow(range_ms, &flow),
            Err(side) => {
                if !range_ms.is_empty() {
                    append_range(self.outside_rating_ms.entry(side).or_default(), range_ms);
                }
                0
            }
        }
    }

    /// `side` is that of a `value` outside the rating, if it is known.
    #[inline]
    pub fn start_hold(
        &mut self,
        device: &Device,
        span_index: usize,
        from_ms: u64,
        value: Outcome,
        side: Option<RatingSide>,
    ) {
        let find_hold_ms = |limits: &Limits| {
            let limits_ms = &limits.hold_limits_ms;
            let limit_ms =
                limits_ms.get(limits_ms.partition_point(|limit_ms| *limit_ms <= from_ms));
            let end_ms = from_ms.saturating_add(device.max_hold_ms);
            from_ms..limit_ms.map_or(end_ms, |limit_ms| end_ms.min(*limit_ms))
        };
        let limits = self.get_limits(device);
        self.unexcluded_hold_ms =
            (!limits.excluded_ms.is_empty()).then(|| find_hold_ms(&device.limits));
        let flow = match value {
            Outcome::Number(value) => Ok(Flow::Rate {
                value,
                nanolitres_per_day: device.spans[span_index].unit_size,
            }),
            Outcome::OutsideRating => Err(side),
            _ => return,
        };
        let range_ms = find_hold_ms(limits);
        self.held = Some(HeldRate { range_ms, flow });
    }

    pub fn add_samples(&mut self, current: CurrentDevice<'_>, samples: &[Sample]) {
        let rules = &self.get_limits(current.device).register;
        let mut register = std::mem::take(&mut self.register);
        for &sample in samples {
            register.add_sample(rules, sample, &mut |step| self.add_step(current, step));
        }
        self.register = register;
    }

    /// Counts the steps that the register of `current` has not emitted yet.
    pub fn finish_register(&mut self, current: CurrentDevice<'_>) {
        let rules = &self.get_limits(current.device).register;
        std::mem::take(&mut self.register).finish(rules, &mut |step| self.add_step(current, step));
    }

    pub fn create_ledger(&self, devices: &[Device], unit: VolumeUnit) -> Ledger {
        (self.ledger).create_ledger(devices, |device| &self.get_limits(device).register, unit)
    }

    #[inline]
    fn add_step(&mut self, current: CurrentDevice<'_>, mut step: Step) {
        let (from_ms, to_ms) = (step.from.timestamp_ms, step.to.timestamp_ms);
        let is_excluded = (self.get_limits(current.device).excluded_ms).overlaps(&(from_ms..to_ms));
        let measured_step = step;
        if is_excluded && step.increase.take().is_some() {
            append_range(
                &mut self.excluded_ms,
                from_ms..to_ms.min(current.complete_until_ms),
            );
        }
        let counted_ms = step.increase.map_or(0, |increase| {
            let flow = Flow::Step {
                increase,
                nanolitres: current.device.spans[step.to.span_index].unit_size,
                duration_ms: to_ms - from_ms,
            };
            (self.sums).add_flow(from_ms..to_ms.min(current.complete_until_ms), &flow)
        });
        (self.ledger).add_step(
            (current.index, current.device),
            measured_step,
            counted_ms,
            is_excluded,
        );
        let is_listed = match step.kind {
            StepKind::Increase => {
                let is_example = !self.has_listed_increase
                    && counted_ms == to_ms - from_ms
                    && step.increase > Some(0);
                self.has_listed_increase |= is_example;
                is_example
            }
            kind if kind.is_fault() => {
                self.sums.add_decrease(to_ms);
                self.range_ms.contains(&to_ms)
            }
            _ => from_ms < self.range_ms.end && self.range_ms.start < to_ms,
        };
        if let Some((index, last)) = self.steps.last_mut()
            && is_listed
            && (last.kind, step.kind) == (StepKind::Zero, StepKind::Zero)
            && (*index, last.to) == (current.index, step.from)
        {
            last.to = step.to;
        } else if is_listed && self.steps.len() < MAX_LISTED_STEPS {
            self.steps.push((current.index, step));
        }
    }
}

//! Adds up the flows of a site's devices by interval, and finds when its meters have values.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, bail};
use pastnet_rows::format_timestamp;
use rangemap::RangeSet;

use super::cut_steps::{CutStep, ProratedVolume};
use super::device::{Device, PARALLEL_ATTRIBUTE};
use super::ranges::{append_range, collect_ranges, subtract_ranges};
use super::volume::{Flow, Margins};

/// The error of a total in which two meters count at one time, and the registry does not say how they combine.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct OverlappingMeters(pub String);

/// What a counter's step leaves open. The default is nothing.
#[derive(Default)]
pub(super) struct Uncertainty {
    /// Whether it is an exception, or an estimate stands for it.
    pub is_uncovered: bool,
    /// By how much its flow can be larger, unless `is_unbounded`.
    pub excess: Option<Flow>,
    pub is_unbounded: bool,
    /// The part of its flow that later readings can remove, if they can change it.
    pub provisional: Option<Flow>,
    pub lacks_max_flow: bool,
    pub can_hide_restart: bool,
    /// Present if a part of it has only bounds.
    pub cut_step: Option<CutStep>,
}

#[derive(Clone, Default)]
pub(super) struct IntervalSum {
    pub prorated: ProratedVolume,
    pub margins: Margins,
    /// The highest flow outside exceptions.
    pub peak: Option<Flow>,
    /// The extent and the duration, by the indices of the counted and the ignored device.
    pub overlaps: BTreeMap<(usize, usize), (Range<u64>, u64)>,
    pub decrease_count: u64,
}

impl IntervalSum {
    fn add_uncertainty(&mut self, uncertainty: &Uncertainty, counted_ms: u64) {
        let margins = &mut self.margins;
        if let Some(flow) = &uncertainty.excess {
            margins.excess.add_flow(flow, counted_ms);
        }
        if let Some(flow) = &uncertainty.provisional {
            margins.provisional.add_flow(flow, counted_ms);
            margins.is_provisional = true;
        }
        margins.is_unbounded |= uncertainty.is_unbounded;
        margins.lacks_max_flow |= uncertainty.lacks_max_flow;
        margins.can_hide_restart |= uncertainty.can_hide_restart;
        if let Some(step) = &uncertainty.cut_step {
            let mut part = step.clone();
            part.counted_ms = counted_ms;
            self.prorated.add_part(&part);
        }
    }

    #[inline]
    fn raise_peak(&mut self, flow: &Flow) {
        if self.peak.as_ref().is_none_or(|peak| flow.is_faster(peak)) {
            self.peak = Some(*flow);
        }
    }

    fn add_overlap(&mut self, devices: (usize, usize), range_ms: &Range<u64>, duration_ms: u64) {
        let (extent_ms, sum_ms) = (self.overlaps.entry(devices)).or_insert((range_ms.clone(), 0));
        extent_ms.end = range_ms.end;
        *sum_ms += duration_ms;
    }
}

/// When the meters of a site have values.
pub(super) struct Coverage {
    /// Some meter has a value.
    pub counted_ms: RangeSet<u64>,
    /// Some meter has a value, and another one that is in service has none.
    pub partial_ms: RangeSet<u64>,
    /// Some meter has an exception or an estimate.
    pub uncertain_ms: RangeSet<u64>,
    /// The devices that are in service without a value in `partial_ms`.
    pub silent_sensors: Vec<String>,
}

impl Coverage {
    /// Returns when every meter in service has an exact value, in a period that cuts no step.
    pub fn compute_covered_ms(&self) -> RangeSet<u64> {
        subtract_ranges(&self.counted_ms, &(&self.partial_ms | &self.uncertain_ms))
    }
}

/// The volumes between consecutive boundaries. Devices come newest first, apart from the loggers of
/// one register, and each one's flows in order of time.
pub(super) struct FlowSums {
    boundaries_ms: Vec<u64>,
    sums: Vec<IntervalSum>,
    /// For each device: the disjoint intervals in which its value counts, ascending.
    counted_intervals: Vec<Vec<Range<u64>>>,
    uncertain_ms: Vec<Range<u64>>,
    device_index: usize,
    /// The counted intervals of the current meter's newer devices, ascending, each with its device.
    newer_intervals: Vec<(Range<u64>, usize)>,
    /// The first of `sums` and of `newer_intervals` that the current device has not passed.
    sum_index: usize,
    newer_index: usize,
}

impl FlowSums {
    /// `boundaries_ms` ascend strictly, and are at least two.
    pub fn new(boundaries_ms: Vec<u64>, device_count: usize) -> Self {
        Self {
            sums: vec![IntervalSum::default(); boundaries_ms.len() - 1],
            boundaries_ms,
            counted_intervals: vec![Vec::new(); device_count],
            uncertain_ms: Vec::new(),
            device_index: 0,
            newer_intervals: Vec::new(),
            sum_index: 0,
            newer_index: 0,
        }
    }

    /// Makes the following flows those of the device `device_index`.
    #[inline]
    pub fn select_device(&mut self, devices: &[Device], device_index: usize) {
        if device_index == self.device_index {
            return;
        }
        self.newer_intervals.clear();
        for (index, intervals) in self.counted_intervals.iter().enumerate() {
            if devices[index].meter == devices[device_index].meter {
                (self.newer_intervals)
                    .extend(intervals.iter().map(|range_ms| (range_ms.clone(), index)));
            }
        }
        (self.newer_intervals).sort_by_key(|(range_ms, _)| range_ms.start);
        (self.device_index, self.sum_index, self.newer_index) = (device_index, 0, 0);
    }

    /// Adds `flow` over `range_ms`, which ends by the last boundary, in pieces that each lie between
    /// two boundaries and either inside or outside an interval of a newer device. Returns the
    /// milliseconds that count.
    #[inline]
    pub fn add_flow(
        &mut self,
        range_ms: Range<u64>,
        flow: &Flow,
        uncertainty: Option<&Uncertainty>,
    ) -> u64 {
        let (mut from_ms, mut counted_ms) = (range_ms.start.max(self.boundaries_ms[0]), 0);
        while from_ms < range_ms.end {
            while self.boundaries_ms[self.sum_index + 1] <= from_ms {
                self.sum_index += 1;
            }
            while (self.newer_intervals.get(self.newer_index))
                .is_some_and(|(newer_ms, _)| newer_ms.end <= from_ms)
            {
                self.newer_index += 1;
            }
            let sum = &mut self.sums[self.sum_index];
            let mut to_ms = range_ms.end.min(self.boundaries_ms[self.sum_index + 1]);
            match self.newer_intervals.get(self.newer_index) {
                Some((newer_ms, newer_device)) if newer_ms.start <= from_ms => {
                    to_ms = to_ms.min(newer_ms.end);
                    let devices = (*newer_device, self.device_index);
                    sum.add_overlap(devices, &(from_ms..to_ms), to_ms - from_ms);
                }
                upcoming => {
                    to_ms = upcoming.map_or(to_ms, |(newer_ms, _)| to_ms.min(newer_ms.start));
                    sum.prorated.volume.add_flow(flow, to_ms - from_ms);
                    if let Some(uncertainty) = uncertainty {
                        sum.add_uncertainty(uncertainty, to_ms - from_ms);
                    }
                    match uncertainty.is_some_and(|it| it.is_uncovered) {
                        true => append_range(&mut self.uncertain_ms, from_ms..to_ms),
                        false => sum.raise_peak(flow),
                    }
                    append_range(
                        &mut self.counted_intervals[self.device_index],
                        from_ms..to_ms,
                    );
                    counted_ms += to_ms - from_ms;
                }
            }
            from_ms = to_ms;
        }
        counted_ms
    }

    /// Counts a counter's decrease, unless `time_ms` is outside the boundaries.
    pub fn add_decrease(&mut self, time_ms: u64) {
        let count = (self.boundaries_ms).partition_point(|boundary_ms| *boundary_ms <= time_ms);
        if let Some(sum) = (count.checked_sub(1)).and_then(|index| self.sums.get_mut(index)) {
            sum.decrease_count += 1;
        }
    }

    /// Returns the sum over `range_ms`, whose ends are boundaries.
    pub fn compute_sum(&self, range_ms: &Range<u64>) -> IntervalSum {
        let [first, end] = [range_ms.start, range_ms.end].map(|time_ms| {
            (self.boundaries_ms).partition_point(|boundary_ms| *boundary_ms < time_ms)
        });
        let mut whole = IntervalSum::default();
        for sum in &self.sums[first..end] {
            whole.prorated.add_period(&sum.prorated);
            whole.margins.add_period(&sum.margins);
            if let Some(peak) = &sum.peak {
                whole.raise_peak(peak);
            }
            whole.decrease_count += sum.decrease_count;
            for (devices, (extent_ms, duration_ms)) in &sum.overlaps {
                whole.add_overlap(*devices, extent_ms, *duration_ms);
            }
        }
        whole
    }

    /// Fails if two meters count at one time, unless both have [`PARALLEL_ATTRIBUTE`] then.
    pub fn compute_coverage(
        &self,
        devices: &[Device],
        site: &str,
        variable: &str,
    ) -> Result<Coverage> {
        let own_sets_ms = (self.counted_intervals.iter().cloned()).map(collect_ranges);
        let devices = Vec::from_iter(devices.iter().zip(own_sets_ms));
        let counted_ms = collect_ranges(self.counted_intervals.concat());
        let (mut partial_ms, mut silent_sensors) = (RangeSet::new(), Vec::new());
        for (device, own_ms) in &devices {
            let exclusive_ms = subtract_ranges(own_ms, &device.parallel_ms);
            let mut silent_ms = &device.service_ms & &counted_ms;
            for (other, other_ms) in &devices {
                if other.meter == device.meter {
                    silent_ms = subtract_ranges(&silent_ms, other_ms);
                } else if let Some(shared_ms) = exclusive_ms.intersection(other_ms).next() {
                    bail!(OverlappingMeters(format!(
                        "sensors {:?} and {:?} both measure {variable:?} at site {site:?} at {}, and neither \
                         replaced the other. If their flows add up, give both the value `yes` in a \
                         column `{PARALLEL_ATTRIBUTE}` of the sensor table; otherwise give one another \
                         site or variable. `pastnet add --sensors-file FILE --update --correct-past` \
                         applies that to past readings",
                        device.name,
                        other.name,
                        format_timestamp(shared_ms.start)
                    )));
                }
            }
            silent_sensors.extend((!silent_ms.is_empty()).then(|| device.name.clone()));
            partial_ms.extend(silent_ms);
        }
        for unrated in devices
            .iter()
            .flat_map(|(device, _)| &device.unrated_devices)
        {
            let silent_ms = (devices
                .iter()
                .filter(|(other, _)| other.meter == unrated.meter))
            .fold(
                &unrated.unrated_ms & &counted_ms,
                |silent_ms, (_, other_ms)| subtract_ranges(&silent_ms, other_ms),
            );
            if !silent_ms.is_empty() && !silent_sensors.contains(&unrated.name) {
                silent_sensors.push(unrated.name.clone());
            }
            partial_ms.extend(silent_ms);
        }
        Ok(Coverage {
            counted_ms,
            partial_ms,
            uncertain_ms: collect_ranges(self.uncertain_ms.clone()),
            silent_sensors,
        })
    }
}

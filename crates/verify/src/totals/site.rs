//! Integrates one site's readings, device by device.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, Registry, Verdict};
use pastnet_protocol::{Decimal, Payload};
use pastnet_rows::{format_timestamp, intersect_ranges};
use rangemap::RangeSet;

use super::device::{Device, PARALLEL_ATTRIBUTE, collect_ranges};
use super::volume::{Volume, format_ratio};
use super::{Overlap, SiteTotals, Total, TotalsRequest, TotalsRules};

/// A value that holds in `range_ms`, unless the device's next reading comes first.
struct HeldValue {
    range_ms: Range<u64>,
    value: Decimal,
    nanolitres_per_day: u128,
}

#[derive(Clone, Default)]
struct PeriodSum {
    volume: Volume,
    /// The extent and the duration, by the indices of the counted and the ignored device.
    overlaps: BTreeMap<(usize, usize), (Range<u64>, u64)>,
}

impl PeriodSum {
    fn add_overlap(&mut self, devices: (usize, usize), range_ms: &Range<u64>, duration_ms: u64) {
        let (extent_ms, sum_ms) = (self.overlaps.entry(devices)).or_insert((range_ms.clone(), 0));
        extent_ms.end = range_ms.end;
        *sum_ms += duration_ms;
    }
}

/// When the meters of a site have values.
struct Coverage {
    /// Some meter has a value.
    counted_ms: RangeSet<u64>,
    /// Some meter has a value, and another one that is in service has none.
    partial_ms: RangeSet<u64>,
    /// The devices that are in service without a value in `partial_ms`.
    silent_sensors: Vec<String>,
}

/// Computes a site's totals from the readings of its devices, newest device first. Its memory
/// grows with the periods and with the gaps, not with the readings.
pub struct SiteIntegrator {
    site: String,
    request: TotalsRequest,
    rules: TotalsRules,
    /// Newest first.
    devices: Vec<Device>,
    /// For each device: the disjoint intervals in which its value counts, ascending.
    counted_intervals: Vec<Vec<Range<u64>>>,
    /// For each device: the time from which its pages are not complete.
    complete_until_ms: Vec<u64>,
    device_index: usize,
    held: Option<HeldValue>,
    /// The counted intervals of the current meter's newer devices, ascending, each with its device.
    newer_intervals: Vec<(Range<u64>, usize)>,
    periods: Vec<PeriodSum>,
    /// The first of `periods` and of `newer_intervals` that the current device has not passed.
    period_index: usize,
    newer_index: usize,
}

/// Returns the milliseconds of `range_ms` that are in `set_ms`.
fn measure_overlap_ms(set_ms: &RangeSet<u64>, range_ms: &Range<u64>) -> u64 {
    let parts_ms =
        (set_ms.overlapping(range_ms)).map(|part_ms| intersect_ranges(part_ms, range_ms));
    parts_ms.map(|part_ms| part_ms.end - part_ms.start).sum()
}

fn subtract_ranges(first: &RangeSet<u64>, second: &RangeSet<u64>) -> RangeSet<u64> {
    (first.iter().flat_map(|range| second.gaps(range))).collect()
}

impl SiteIntegrator {
    /// Fails unless a device of `site` measures the variable, and all that do use a unit of flow.
    pub fn new(registry: &Registry, site: &str, request: &TotalsRequest) -> Result<Self> {
        Self::with_rules(registry, site, request, TotalsRules::Current)
    }

    pub(crate) fn with_rules(
        registry: &Registry,
        site: &str,
        request: &TotalsRequest,
        rules: TotalsRules,
    ) -> Result<Self> {
        let devices = Device::list_all(registry, site, request, rules)?;
        Ok(Self {
            site: site.to_owned(),
            request: request.clone(),
            rules,
            counted_intervals: vec![Vec::new(); devices.len()],
            complete_until_ms: vec![request.get_range_ms().end; devices.len()],
            devices,
            device_index: 0,
            held: None,
            newer_intervals: Vec::new(),
            periods: vec![PeriodSum::default(); request.boundaries_ms.len() - 1],
            period_index: 0,
            newer_index: 0,
        })
    }

    /// Returns the readings that the totals depend on, in the order in which to add them.
    pub fn list_ranges(&self) -> Vec<SensorRange> {
        let create_range = |device: &Device| SensorRange {
            sensor: device.id,
            from_ms: device.needed_ms.start,
            to_ms: device.needed_ms.end,
        };
        self.devices.iter().map(create_range).collect()
    }

    /// Adds all `readings` of a sensor's next `range`, in index order, as a quorum knew them at
    /// `as_of_ms`. Other sites' sensors are ignored.
    pub fn add_page(
        &mut self,
        range: SensorRange,
        as_of_ms: u64,
        readings: &[Reading],
    ) -> Result<()> {
        let Some(device_index) = self
            .devices
            .iter()
            .position(|device| device.id == range.sensor)
        else {
            return Ok(());
        };
        ensure!(
            device_index >= self.device_index,
            "the devices of site {:?} are not in order from the newest to the oldest",
            self.site
        );
        if device_index > self.device_index {
            self.start_device(device_index);
        }
        if as_of_ms < range.to_ms && self.rules == TotalsRules::Current {
            let until_ms = &mut self.complete_until_ms[device_index];
            *until_ms = as_of_ms.max(range.from_ms).min(*until_ms);
        }
        for reading in readings {
            if reading.verdict == Verdict::Verified
                && let Ok(payload) = Payload::decode(&reading.payload)
                && !payload.is_closing()
            {
                self.end_hold(reading.timestamp_ms);
                self.held = self.start_hold(reading.timestamp_ms, &payload);
            }
        }
        Ok(())
    }

    fn start_device(&mut self, device_index: usize) {
        self.end_hold(u64::MAX);
        self.newer_intervals.clear();
        for (index, intervals) in self.counted_intervals.iter().enumerate() {
            if self.devices[index].meter == self.devices[device_index].meter {
                (self.newer_intervals)
                    .extend(intervals.iter().map(|range_ms| (range_ms.clone(), index)));
            }
        }
        (self.newer_intervals).sort_by_key(|(range_ms, _)| range_ms.start);
        (self.device_index, self.period_index, self.newer_index) = (device_index, 0, 0);
    }

    #[inline]
    fn start_hold(&self, from_ms: u64, payload: &Payload) -> Option<HeldValue> {
        let device = &self.devices[self.device_index];
        let span = (device.spans.iter()).find(|span| span.range_ms.contains(&from_ms))?;
        let limits_ms =
            (device.hold_limits_ms.iter().copied()).filter(|limit_ms| *limit_ms > from_ms);
        Some(HeldValue {
            range_ms: from_ms..limits_ms.fold(from_ms.saturating_add(device.max_hold_ms), u64::min),
            value: payload.values().nth(span.channel)??,
            nanolitres_per_day: span.nanolitres_per_day,
        })
    }

    /// Counts the held value until `next_ms`, in pieces that each lie in one period and either
    /// inside or outside an interval of a newer device.
    #[inline]
    fn end_hold(&mut self, next_ms: u64) {
        let Some(held) = self.held.take() else {
            return;
        };
        let (device_index, boundaries_ms) = (self.device_index, &self.request.boundaries_ms);
        let end_ms = (next_ms.min(held.range_ms.end)).min(self.complete_until_ms[device_index]);
        let mut from_ms = held.range_ms.start.max(boundaries_ms[0]);
        while from_ms < end_ms {
            while boundaries_ms[self.period_index + 1] <= from_ms {
                self.period_index += 1;
            }
            while (self.newer_intervals.get(self.newer_index))
                .is_some_and(|(range_ms, _)| range_ms.end <= from_ms)
            {
                self.newer_index += 1;
            }
            let period = &mut self.periods[self.period_index];
            let mut to_ms = end_ms.min(boundaries_ms[self.period_index + 1]);
            match self.newer_intervals.get(self.newer_index) {
                Some((newer_ms, newer_device)) if newer_ms.start <= from_ms => {
                    to_ms = to_ms.min(newer_ms.end);
                    period.add_overlap(
                        (*newer_device, device_index),
                        &(from_ms..to_ms),
                        to_ms - from_ms,
                    );
                }
                upcoming => {
                    to_ms = upcoming.map_or(to_ms, |(newer_ms, _)| to_ms.min(newer_ms.start));
                    (period.volume).add_flow(held.value, held.nanolitres_per_day, to_ms - from_ms);
                    let intervals = &mut self.counted_intervals[device_index];
                    match intervals.last_mut() {
                        Some(last_ms) if last_ms.end == from_ms => last_ms.end = to_ms,
                        _ => intervals.push(from_ms..to_ms),
                    }
                }
            }
            from_ms = to_ms;
        }
    }

    /// Fails if two meters count at one time, unless both have [`PARALLEL_ATTRIBUTE`] then.
    fn compute_coverage(&self) -> Result<Coverage> {
        let own_sets_ms = (self.counted_intervals.iter().cloned()).map(collect_ranges);
        let devices = Vec::from_iter(self.devices.iter().zip(own_sets_ms));
        let counted_ms = collect_ranges(self.counted_intervals.concat());
        let (mut partial_ms, mut silent_sensors) = (RangeSet::new(), Vec::new());
        for (device, own_ms) in &devices {
            let exclusive_ms = subtract_ranges(own_ms, &device.parallel_ms);
            let mut silent_ms = &device.service_ms & &counted_ms;
            for (other, other_ms) in &devices {
                if other.meter == device.meter {
                    silent_ms = subtract_ranges(&silent_ms, other_ms);
                } else if let Some(shared_ms) = exclusive_ms.intersection(other_ms).next() {
                    bail!(
                        "sensors {:?} and {:?} both measure {:?} at site {:?} at {}, and neither \
                         replaced the other. If their flows add up, give both the value `yes` in a \
                         column `{PARALLEL_ATTRIBUTE}` of the sensor table; otherwise give one another \
                         site or variable. `pastnet add --sensors-file FILE --update --correct-past` \
                         applies that to past readings",
                        device.name,
                        other.name,
                        self.request.variable,
                        self.site,
                        format_timestamp(shared_ms.start)
                    );
                }
            }
            silent_sensors.extend((!silent_ms.is_empty()).then(|| device.name.clone()));
            partial_ms.extend(silent_ms);
        }
        Ok(Coverage {
            counted_ms,
            partial_ms,
            silent_sensors,
        })
    }

    /// Fails if the registry does not say how the values of two devices combine.
    pub fn finish(mut self) -> Result<SiteTotals> {
        self.end_hold(u64::MAX);
        let coverage = self.compute_coverage()?;
        let mut whole = PeriodSum::default();
        for period in &self.periods {
            whole.volume.add_volume(&period.volume);
            for (devices, (range_ms, duration_ms)) in &period.overlaps {
                whole.add_overlap(*devices, range_ms, *duration_ms);
            }
        }
        let periods = (self
            .periods
            .iter()
            .zip(self.request.boundaries_ms.windows(2)))
        .map(|(sum, ends_ms)| self.create_total(sum, &coverage, ends_ms[0]..ends_ms[1]));
        Ok(SiteTotals {
            site: self.site.clone(),
            variable: self.request.variable.clone(),
            unit: self.request.unit,
            whole: self.create_total(&whole, &coverage, self.request.get_range_ms()),
            periods: periods.collect(),
            complete_until_ms: self
                .complete_until_ms
                .iter()
                .copied()
                .fold(u64::MAX, u64::min),
            has_parallel_meters: (self.devices.iter()).any(|device| !device.parallel_ms.is_empty()),
            silent_sensors: coverage.silent_sensors,
            rules: self.rules,
            volume: whole.volume,
        })
    }

    fn create_total(&self, sum: &PeriodSum, coverage: &Coverage, range_ms: Range<u64>) -> Total {
        let overlaps =
            (sum.overlaps.iter()).map(|(&(counted, ignored), (extent_ms, duration_ms))| Overlap {
                counted_sensor: self.devices[counted].name.clone(),
                ignored_sensor: self.devices[ignored].name.clone(),
                from_ms: extent_ms.start,
                to_ms: extent_ms.end,
                duration_ms: *duration_ms,
            });
        let partial_ms = measure_overlap_ms(&coverage.partial_ms, &range_ms);
        let covered_ms = measure_overlap_ms(&coverage.counted_ms, &range_ms) - partial_ms;
        Total {
            from_ms: range_ms.start,
            to_ms: range_ms.end,
            total: (covered_ms > 0 || self.rules == TotalsRules::Version2)
                .then(|| Volume::format_sum([&sum.volume], self.request.unit)),
            coverage: format_ratio(covered_ms.into(), (range_ms.end - range_ms.start).into()),
            covered_ms,
            partial_ms,
            overlaps: overlaps.collect(),
        }
    }
}

//! Integrates one site's readings, device by device.

mod parts;

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Result, ensure};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Hash, Reading, Registry, SeriesEffect, Verdict};
use pastnet_protocol::{Decimal, Payload, SensorId};
use pastnet_rows::{
    Adjustments, ChannelEvaluator, Evaluation, Outcome, RatingSide, SensorSeries, intersect_ranges,
};
use rangemap::RangeSet;

use super::chart::{Charts, list_column_boundaries};
use super::counter::{HORIZON_MS, Sample};
use super::counter_track::SiteDevices;
use super::device::Device;
use super::exceptions::{CounterFindings, Estimate};
use super::explanation::{ExampleFinder, Explanation, MAX_SEGMENT_COUNT, Segment, Treatment};
use super::fixed::format_litres;
use super::ledger::LedgerBuilder;
use super::ranges::{
    collect_ranges, list_intervals, measure_overlap_ms, sort_times, subtract_ranges,
};
use super::sums::Coverage;
use super::track::{CurrentDevice, Track};
use super::volume::ExactSums;
use super::{Overlap, Rules, SiteTotals, Total, TotalKind, TotalsRequest};

pub use parts::PartTotal;

const HOUR_MS: u64 = 3_600_000;
/// A report lists the totals of at most this many periods.
const MAX_REPORTED_PERIOD_COUNT: usize = 62;
/// Fewer samples of a counter, as in an archive's hourly page, take less time than waking a thread.
const MIN_PARALLEL_SAMPLE_COUNT: usize = 4096;

/// Computes a site's totals from the readings of its devices, newest device first. Its memory
/// grows with the periods, the gaps and a counter's readings of five days. A logger that continues
/// another one's register is held in memory.
pub struct SiteIntegrator<'a> {
    site: String,
    request: TotalsRequest,
    rules: Rules,
    /// Newest first.
    devices: Vec<Device>,
    /// For each span of each device. `None` if the device has no series records.
    evaluators: Vec<Vec<Option<ChannelEvaluator<'a>>>>,
    /// For each device: the time from which its pages are not complete.
    complete_until_ms: Vec<u64>,
    incomplete_as_of_ms: Option<u64>,
    /// For each device: the extent of its pages. It has no end if they reach the present.
    evidence_ms: Vec<Option<Range<u64>>>,
    device_index: usize,
    is_device_finished: bool,
    annotated: Track,
    /// `None` if no annotation can make it differ from `annotated`.
    unannotated: Option<Track>,
    /// The ends of the range, and the times in it at which a series record starts or ends.
    segment_boundaries_ms: Vec<u64>,
    examples: ExampleFinder,
}

/// What is known about a site once all readings are added.
struct SiteCoverage {
    annotated: Coverage,
    /// That of `annotated`.
    covered_ms: RangeSet<u64>,
    /// `None` if that total is refused, or equals the annotated one.
    unannotated: Option<Coverage>,
    /// Disjoint parts of the time that is not covered.
    excluded_ms: RangeSet<u64>,
    outside_rating_ms: RangeSet<u64>,
}

impl SiteCoverage {
    /// Returns the excluded time and the adjoining time that is covered only without annotations:
    /// the rest of a counter's steps, and of a rate's holds, that an exclusion touches.
    fn compute_exclusion_loss_ms(&self) -> RangeSet<u64> {
        let unannotated_ms = (self.unannotated.as_ref()).map(Coverage::compute_covered_ms);
        let lost_ms = subtract_ranges(
            &(&unannotated_ms.unwrap_or_default() | &self.excluded_ms),
            &(&self.covered_ms | &self.outside_rating_ms),
        );
        (lost_ms
            .into_iter()
            .filter(|range_ms| self.excluded_ms.overlaps(range_ms)))
        .collect()
    }
}

/// Returns the ratings, shifts, offsets and exclusions in force for `sensor`. Two devices that have
/// the same ones lack no copy, even if the records' effects differ, as in another unit.
fn list_adjusting_ids(registry: &Registry, sensor: SensorId) -> BTreeSet<Hash> {
    use SeriesEffect::{Exclude, Offset, Rating, Shift};
    (SensorSeries::new(registry, sensor).entries().iter())
        .filter(|it| matches!(it.entry.effect, Rating(_) | Shift(_) | Offset(_) | Exclude))
        .map(|it| it.id)
        .collect()
}

impl<'a> SiteIntegrator<'a> {
    /// Fails unless a device of `site` has the variable, and all that do use a unit of its kind.
    pub fn new(registry: &'a Registry, site: &str, request: &TotalsRequest) -> Result<Self> {
        Self::with_rules(registry, site, request, Rules::Current)
    }

    /// Like [`Self::new`], under `rules`.
    pub fn with_rules(
        registry: &'a Registry,
        site: &str,
        request: &TotalsRequest,
        rules: Rules,
    ) -> Result<Self> {
        Self::create(registry, site, (request, rules), &|sensor| {
            SensorSeries::new(registry, sensor)
        })
    }

    /// Like [`Self::new`], for a total that is to be issued. Also fails while a device in service has
    /// other ratings, shifts, offsets or exclusions than another device of `site`, as it does between the
    /// publication of a record and that of its copy.
    pub fn new_checked(
        registry: &'a Registry,
        site: &str,
        request: &TotalsRequest,
    ) -> Result<Self> {
        let mut integrator = Self::new(registry, site, request)?;
        integrator.check_adjustments(registry)?;
        Ok(integrator)
    }

    /// The additional check of [`Self::new_checked`]. `registry` must be the integrator's own.
    pub fn check_adjustments(&mut self, registry: &Registry) -> Result<()> {
        if self.devices.len() > 1 {
            let mut times_ms = self.segment_boundaries_ms.clone();
            for device in &self.devices {
                times_ms.extend(registry.get_sensor(device.id).map(|it| it.installed_at_ms));
                times_ms.extend(device.spans.iter().map(|span| span.range_ms.start));
                times_ms.extend(device.service_ms.iter().map(|range_ms| range_ms.start));
            }
            times_ms.retain(|time_ms| self.request.get_range_ms().contains(time_ms));
            for time_ms in sort_times(times_ms) {
                self.require_equal_adjustments(registry, time_ms)?;
            }
        }
        Ok(())
    }

    /// Compares each device that is in service at `time_ms` with those that are installed by then.
    fn require_equal_adjustments(&mut self, registry: &Registry, time_ms: u64) -> Result<()> {
        let mut installed = Vec::new();
        for (device, evaluators) in self.devices.iter().zip(&mut self.evaluators) {
            if (registry.get_sensor(device.id)).is_some_and(|it| it.installed_at_ms <= time_ms)
                && let Some(index) = device.find_span(time_ms)
            {
                let adjustments = (evaluators[index].as_mut())
                    .map(|evaluator| evaluator.get_adjustments(time_ms).clone());
                let stage = device.spans[index].stage.as_ref().map(|stage| &stage.name);
                installed.push((device, stage, adjustments.unwrap_or_default()));
            }
        }
        let in_service = (installed.iter()).filter(|(it, ..)| it.service_ms.contains(&time_ms));
        for (device, stage, adjustments) in in_service {
            for (other, other_stage, other_adjustments) in &installed {
                ensure!(
                    stage != other_stage
                        || adjustments.has_same_effect(other_adjustments)
                        || list_adjusting_ids(registry, device.id)
                            == list_adjusting_ids(registry, other.id)
                        || !other.service_ms.contains(&time_ms)
                            && crate::has_only_missed_withdrawals(registry, other.id, device.id),
                    "the sensors {:?} and {:?} of site {:?} have different ratings, shifts or annotations \
                     at {}, because a change is incomplete; run `pastnet publish` and `pastnet migrate`",
                    device.name,
                    other.name,
                    self.site,
                    pastnet_rows::format_timestamp(time_ms)
                );
            }
        }
        Ok(())
    }

    /// Takes each device's ratings and annotations from `get_series`.
    pub fn with_series(
        registry: &'a Registry,
        site: &str,
        request: &TotalsRequest,
        get_series: &dyn Fn(SensorId) -> SensorSeries<'a>,
    ) -> Result<Self> {
        Self::create(registry, site, (request, Rules::Current), get_series)
    }

    fn create(
        registry: &'a Registry,
        site: &str,
        (request, rules): (&TotalsRequest, Rules),
        get_series: &dyn Fn(SensorId) -> SensorSeries<'a>,
    ) -> Result<Self> {
        let (devices, evaluators): (Vec<_>, Vec<_>) =
            (Device::list_all(registry, site, (request, rules), get_series)?.into_iter()).unzip();
        let range_ms = request.get_range_ms();
        let record_times_ms = (devices
            .iter()
            .flat_map(|device| &device.record_times_ms)
            .copied())
        .filter(|time_ms| range_ms.contains(time_ms));
        let segment_boundaries_ms =
            sort_times(record_times_ms.chain([range_ms.start, range_ms.end]));
        let boundaries_ms = sort_times(
            (request
                .boundaries_ms
                .iter()
                .chain(&segment_boundaries_ms)
                .copied())
            .chain(list_column_boundaries(&range_ms)),
        );
        // A counter's rows end wherever a total that the report prints does.
        let mut row_boundaries_ms = segment_boundaries_ms.clone();
        if request.boundaries_ms.len() <= MAX_REPORTED_PERIOD_COUNT + 1 {
            row_boundaries_ms.extend(&request.boundaries_ms);
        }
        let create_track = |is_annotated| {
            let ledger = LedgerBuilder::new(sort_times(row_boundaries_ms.clone()));
            Track::new(
                is_annotated,
                (request, boundaries_ms.clone()),
                &devices,
                ledger,
            )
        };
        Ok(Self {
            site: site.to_owned(),
            request: request.clone(),
            rules,
            complete_until_ms: vec![range_ms.end; devices.len()],
            incomplete_as_of_ms: None,
            evidence_ms: vec![None; devices.len()],
            device_index: 0,
            is_device_finished: false,
            annotated: create_track(true),
            unannotated: (devices.iter().any(|device| device.has_annotations))
                .then(|| create_track(false)),
            devices,
            evaluators,
            segment_boundaries_ms,
            examples: ExampleFinder::default(),
        })
    }

    /// Returns the readings without which there are no totals, in the order in which to add them.
    pub fn list_needed_ranges(&self) -> Vec<SensorRange> {
        let create_range = |device: &Device| SensorRange {
            sensor: device.id,
            from_ms: device.needed_ms.start,
            to_ms: device.needed_ms.end,
        };
        self.devices.iter().map(create_range).collect()
    }

    /// Returns the readings to add: [`Self::list_needed_ranges`], and those of a counter that follow
    /// the last period. A counter's totals tell whether a silence needs wider ranges.
    pub fn list_ranges(&self) -> Vec<SensorRange> {
        let mut ranges = self.list_needed_ranges();
        for (range, device) in ranges.iter_mut().zip(&self.devices) {
            range.to_ms = device.used_ms.end;
        }
        ranges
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
        self.advance_to_device(device_index);
        if as_of_ms < range.to_ms {
            let until_ms = &mut self.complete_until_ms[device_index];
            if as_of_ms.max(range.from_ms) < *until_ms {
                *until_ms = as_of_ms.max(range.from_ms);
                self.incomplete_as_of_ms =
                    self.incomplete_as_of_ms.into_iter().chain([as_of_ms]).min();
            }
        }
        // An archive ends shortly before its as-of time.
        let is_current = as_of_ms < range.to_ms.saturating_add(HORIZON_MS);
        let evidence_ms = self.evidence_ms[device_index].get_or_insert(range.from_ms..0);
        evidence_ms.end = evidence_ms.end.max(
            if is_current
                && (as_of_ms < range.to_ms || range.to_ms >= self.request.get_range_ms().end)
            {
                u64::MAX
            } else {
                range.to_ms
            },
        );
        let verified = (readings.iter())
            .filter(|reading| reading.verdict == Verdict::Verified)
            .filter_map(|reading| Some((reading, Payload::decode(&reading.payload).ok()?)))
            .filter(|(_, payload)| !payload.is_closing());
        match self.request.kind {
            TotalKind::Rate => {
                verified.for_each(|(reading, payload)| self.add_rate(reading, &payload));
            }
            TotalKind::Counter if self.is_device_finished => {}
            TotalKind::Counter => {
                let device = &mut self.devices[device_index];
                device.used_ms.start = device.used_ms.start.min(range.from_ms);
                let is_last_page = range.to_ms >= device.used_ms.end
                    && (as_of_ms < range.to_ms || range.to_ms >= device.usable_ms.end);
                self.add_counter_readings(verified);
                // This frees the register's readings before the pages of other sites are added.
                if is_last_page || self.list_tracks().all(|track| track.counter.is_decided()) {
                    self.finish_device();
                }
            }
        }
        Ok(())
    }

    /// Returns the index of the current device's span at `time_ms`, and the span's raw and evaluated value.
    #[inline]
    fn evaluate_payload(
        &mut self,
        time_ms: u64,
        payload: &Payload,
    ) -> Option<(usize, Decimal, Evaluation)> {
        let device = &self.devices[self.device_index];
        let span_index = device.find_span(time_ms)?;
        let raw = payload.values().nth(device.spans[span_index].channel)??;
        let evaluation = match &mut self.evaluators[self.device_index][span_index] {
            Some(evaluator) => evaluator.evaluate(time_ms, Some(raw)),
            None => Evaluation {
                value: Outcome::Number(raw),
                corrected: Outcome::Number(raw),
            },
        };
        Some((span_index, raw, evaluation))
    }

    /// Updates the totals with and without annotations, in parallel for a large page.
    fn add_counter_readings<'r>(
        &mut self,
        readings: impl Iterator<Item = (&'r Reading, Payload<'r>)>,
    ) {
        let index = self.device_index;
        let create_samples = || Vec::with_capacity(readings.size_hint().1.unwrap_or(0));
        let (mut annotated, mut unannotated) = (create_samples(), create_samples());
        for (reading, payload) in readings {
            let timestamp_ms = reading.timestamp_ms;
            if let Some((span_index, _, evaluation)) = self.evaluate_payload(timestamp_ms, &payload)
            {
                let create_sample = |value| Sample {
                    timestamp_ms,
                    value,
                    device_index: index,
                    span_index,
                };
                if let Outcome::Number(value) = evaluation.corrected {
                    annotated.push(create_sample(value));
                }
                if let Outcome::Number(value) = evaluation.value {
                    unannotated.push(create_sample(value));
                }
            }
        }
        let site = SiteDevices {
            devices: &self.devices,
            complete_until_ms: &self.complete_until_ms,
        };
        let add_samples = |track: &mut Track, samples: &[Sample]| {
            track
                .counter
                .add_samples(site, &mut track.sums, index, samples)
        };
        rayon::in_place_scope(|scope| {
            if let Some(track) = &mut self.unannotated {
                match unannotated.len() >= MIN_PARALLEL_SAMPLE_COUNT {
                    true => scope.spawn(|_| add_samples(track, &unannotated)),
                    false => add_samples(track, &unannotated),
                }
            }
            add_samples(&mut self.annotated, &annotated);
        });
    }

    #[inline]
    fn add_rate(&mut self, reading: &Reading, payload: &Payload) {
        let (index, time_ms) = (self.device_index, reading.timestamp_ms);
        let device = &self.devices[index];
        let current = CurrentDevice {
            device,
            complete_until_ms: self.complete_until_ms[index],
        };
        (self.examples).end_hold(self.annotated.end_hold(current, time_ms), self.request.unit);
        if let Some(track) = &mut self.unannotated {
            track.end_hold(current, time_ms);
        }
        let Some((span_index, raw, evaluation)) = self.evaluate_payload(time_ms, payload) else {
            return;
        };
        let device = &self.devices[index];
        let side = match (evaluation.corrected, &self.evaluators[index][span_index]) {
            (Outcome::OutsideRating, Some(evaluator)) => evaluator.find_rating_side(raw),
            _ => None,
        };
        (self.annotated).start_hold(device, span_index, time_ms, evaluation.corrected, side);
        if let Some(track) = &mut self.unannotated {
            track.start_hold(device, span_index, time_ms, evaluation.value, None);
        }
        if !self.examples.is_explained(time_ms) && time_ms >= self.request.boundaries_ms[0] {
            let unadjusted = Adjustments {
                range_ms: 0..u64::MAX,
                ..Adjustments::default()
            };
            let adjustments = (self.evaluators[index][span_index].as_mut())
                .map_or(&unadjusted, |evaluator| evaluator.get_adjustments(time_ms));
            (self.examples).start_hold(
                (&device.name, &device.spans[span_index]),
                adjustments,
                reading,
                (raw, evaluation.corrected),
            );
        }
    }

    /// Returns the distinct treatments of the devices that are in service in `range_ms`, in which
    /// no series record starts or ends.
    fn list_treatments(&mut self, range_ms: &Range<u64>) -> Vec<Treatment> {
        let mut treatments = Vec::new();
        for (device, evaluators) in self.devices.iter().zip(&mut self.evaluators) {
            for (span, evaluator) in device.spans.iter().zip(evaluators) {
                let shared_ms = intersect_ranges(&span.range_ms, range_ms);
                if measure_overlap_ms(&device.service_ms, &shared_ms) > 0 {
                    let treatment = (evaluator.as_mut())
                        .map(|evaluator| evaluator.get_adjustments(shared_ms.start).into())
                        .unwrap_or_default();
                    if !treatments.contains(&treatment) {
                        treatments.push(treatment);
                    }
                }
            }
        }
        treatments
    }

    fn list_tracks(&self) -> impl Iterator<Item = &Track> {
        [&self.annotated].into_iter().chain(&self.unannotated)
    }

    /// Finishes the devices before `device_index`.
    fn advance_to_device(&mut self, device_index: usize) {
        while self.device_index < device_index {
            self.finish_device();
            (self.device_index, self.is_device_finished) = (self.device_index + 1, false);
            self.examples.start_device();
            for track in [&mut self.annotated]
                .into_iter()
                .chain(&mut self.unannotated)
            {
                track.sums.select_device(&self.devices, self.device_index);
            }
        }
    }

    fn finish_device(&mut self) {
        if std::mem::replace(&mut self.is_device_finished, true) {
            return;
        }
        let index = self.device_index;
        let current = CurrentDevice {
            device: &self.devices[index],
            complete_until_ms: self.complete_until_ms[index],
        };
        (self.examples).end_hold(
            self.annotated.end_hold(current, u64::MAX),
            self.request.unit,
        );
        for track in [&mut self.annotated]
            .into_iter()
            .chain(&mut self.unannotated)
        {
            track.end_hold(current, u64::MAX);
            if self.request.kind == TotalKind::Counter {
                let site = SiteDevices {
                    devices: &self.devices,
                    complete_until_ms: &self.complete_until_ms,
                };
                track.counter.finish_device(site, &mut track.sums, index);
            }
        }
    }

    fn compute_coverage(&self) -> Result<SiteCoverage> {
        let compute_coverage = |track: &Track| {
            (track.sums).compute_coverage(&self.devices, &self.site, &self.request.variable)
        };
        let annotated = compute_coverage(&self.annotated)?;
        let covered_ms = annotated.compute_covered_ms();
        let mut excluded_ms = RangeSet::from_iter((self.devices.iter()).flat_map(|device| {
            device
                .service_ms
                .intersection(&device.annotated_limits.excluded_ms)
        }));
        excluded_ms.extend(collect_ranges(
            [
                &self.annotated.excluded_ms,
                self.annotated.counter.get_excluded_ms(),
            ]
            .concat(),
        ));
        let outside_rating_ms =
            collect_ranges(self.annotated.outside_rating_ms.values().flatten().cloned());
        Ok(SiteCoverage {
            unannotated: (self.unannotated.as_ref()).and_then(|track| compute_coverage(track).ok()),
            outside_rating_ms: subtract_ranges(&outside_rating_ms, &(&covered_ms | &excluded_ms)),
            excluded_ms: subtract_ranges(&excluded_ms, &covered_ms),
            annotated,
            covered_ms,
        })
    }

    /// Fails if the registry does not say how the values of two devices combine.
    pub fn finish(mut self) -> Result<SiteTotals> {
        self.advance_to_device(self.devices.len() - 1);
        self.finish_device();
        let counter = self.create_counter_findings();
        let (coverage, range_ms) = (self.compute_coverage()?, self.request.get_range_ms());
        let segments_ms =
            Vec::from_iter(list_intervals(&self.segment_boundaries_ms).take(MAX_SEGMENT_COUNT));
        let segments = Vec::from_iter(segments_ms.into_iter().map(|range_ms| Segment {
            treatments: self.list_treatments(&range_ms),
            total: self.create_total(&coverage, &counter, range_ms),
        }));
        let create_total = |range_ms| self.create_total(&coverage, &counter, range_ms);
        let unannotated = (self.unannotated.as_ref().zip(coverage.unannotated.as_ref()))
            .map(|(track, coverage)| (&track.sums, &coverage.counted_ms));
        let annotated = (&self.annotated.sums, &coverage.annotated.counted_ms);
        let create_ledger = |track: &Track| {
            track
                .counter
                .create_ledger(&self.devices, self.request.unit)
        };
        let [above_ms, below_ms] = [RatingSide::Above, RatingSide::Below].map(|side| {
            let ranges_ms = self.annotated.outside_rating_ms.get(&Some(side));
            &collect_ranges(ranges_ms.into_iter().flatten().cloned()) & &coverage.outside_rating_ms
        });
        let (sums, unannotated_sums) = (annotated.0, unannotated.unwrap_or(annotated).0);
        let compute_volume = |range_ms: &_| sums.compute_sum(range_ms).prorated.volume;
        let compute_unannotated_volume =
            |range_ms: &_| unannotated_sums.compute_sum(range_ms).prorated.volume;
        let explanation = Explanation {
            charts: Charts::new(
                (&compute_volume, annotated.1),
                unannotated.map(|(_, counted_ms)| (&compute_unannotated_volume as _, counted_ms)),
                &self.request,
                &self.devices[0].spans[0],
            ),
            segments,
            segment_count: self.segment_boundaries_ms.len() - 1,
            examples: self.examples.list_examples(),
            ledger: create_ledger(&self.annotated),
            unannotated_ledger: (unannotated.and(self.unannotated.as_ref())).map(create_ledger),
            unit_litres: format_litres(self.request.unit.nanolitres.into()),
            exclusion_loss_ms: measure_overlap_ms(&coverage.compute_exclusion_loss_ms(), &range_ms),
            above_rating_ms: measure_overlap_ms(&above_ms, &range_ms),
            below_rating_ms: measure_overlap_ms(&subtract_ranges(&below_ms, &above_ms), &range_ms),
        };
        Ok(SiteTotals {
            site: self.site.clone(),
            variable: self.request.variable.clone(),
            kind: self.request.kind,
            unit: self.request.unit,
            whole: create_total(range_ms.clone()),
            periods: list_intervals(&self.request.boundaries_ms)
                .map(create_total)
                .collect(),
            complete_until_ms: (self.complete_until_ms.iter().copied()).fold(u64::MAX, u64::min),
            incomplete_as_of_ms: self.incomplete_as_of_ms,
            has_parallel_meters: (self.devices.iter()).any(|device| !device.parallel_ms.is_empty()),
            has_annotations: self.unannotated.is_some(),
            silent_sensors: coverage.annotated.silent_sensors.clone(),
            invalid_moduli: (self.devices.iter())
                .filter(|_| self.request.kind == TotalKind::Counter)
                .filter_map(|device| Some((device.name.clone(), device.invalid_modulus.clone()?)))
                .collect(),
            explanation,
            counter,
            volume: sums.compute_sum(&range_ms).prorated.compute_total(),
            unannotated_volume: unannotated_sums
                .compute_sum(&range_ms)
                .prorated
                .compute_total(),
        })
    }

    fn create_counter_findings(&self) -> CounterFindings {
        let range_ms = self.request.get_range_ms();
        let mut estimates = Vec::from_iter(
            self.devices
                .iter()
                .flat_map(|device| device.estimates.clone()),
        );
        estimates.retain(|estimate| !intersect_ranges(&estimate.range_ms, &range_ms).is_empty());
        estimates.sort_by_key(|estimate| (estimate.range_ms.start, estimate.record_id.clone()));
        estimates.dedup();
        let mut findings = CounterFindings {
            exceptions: self
                .annotated
                .counter
                .list_exceptions(&self.devices, self.request.unit),
            estimates,
            ..CounterFindings::default()
        };
        let dependencies_ms = (self.list_tracks()).flat_map(|track| {
            track
                .counter
                .get_dependencies_ms()
                .iter()
                .zip(&self.evidence_ms)
        });
        for (needed_ms, evidence_ms) in
            dependencies_ms.filter(|(needed_ms, _)| !needed_ms.is_empty())
        {
            let evidence_ms = evidence_ms.clone().unwrap_or(0..0);
            findings.lacks_earlier_readings |= needed_ms.start < evidence_ms.start;
            findings.lacks_later_readings |= needed_ms.end > evidence_ms.end;
            let union_ms = findings.dependency_ms.get_or_insert(needed_ms.clone());
            *union_ms = union_ms.start.min(needed_ms.start)..union_ms.end.max(needed_ms.end);
        }
        findings
    }

    fn create_total(
        &self,
        coverage: &SiteCoverage,
        counter: &CounterFindings,
        range_ms: Range<u64>,
    ) -> Total {
        let measure_ms = |set_ms: &_| measure_overlap_ms(set_ms, &range_ms);

        let mut sum = self.annotated.sums.compute_sum(&range_ms);
        sum.prorated.set_coverage(&coverage.covered_ms, &range_ms);
        let partial_ms = measure_ms(&coverage.annotated.partial_ms);
        let has_gap = partial_ms > 0
            || measure_ms(&coverage.annotated.counted_ms) < range_ms.end - range_ms.start;
        sum.margins.is_unbounded |= has_gap && self.rules != Rules::Version6;
        let overlaps =
            (sum.overlaps.iter()).map(|(&(counted, ignored), (extent_ms, duration_ms))| Overlap {
                counted_sensor: self.devices[counted].name.clone(),
                ignored_sensor: self.devices[ignored].name.clone(),
                from_ms: extent_ms.start,
                to_ms: extent_ms.end,
                duration_ms: *duration_ms,
            });
        let covered_ms = measure_ms(&coverage.covered_ms);
        let has_total = |coverage: &Coverage| measure_ms(&coverage.counted_ms) > 0;

        let unannotated = self.unannotated.as_ref().map(|track| {
            (coverage.unannotated.as_ref())
                .filter(|coverage| has_total(coverage))
                .map(|_| {
                    let mut prorated = track.sums.compute_sum(&range_ms).prorated;
                    prorated.set_coverage(&coverage.covered_ms, &range_ms);
                    prorated
                })
        });
        let estimated = Estimate::compute_share(&counter.estimates, &range_ms);
        self.format_total(Total {
            exception_count: counter
                .exceptions
                .iter()
                .filter(|it| it.is_counted_in(&range_ms))
                .count(),
            from_ms: range_ms.start,
            to_ms: range_ms.end,
            covered_ms,
            partial_ms,
            excluded_ms: measure_ms(&coverage.excluded_ms),
            outside_rating_ms: measure_ms(&coverage.outside_rating_ms),
            decrease_count: sum.decrease_count,
            overlaps: overlaps.collect(),
            exact: ExactSums {
                volume: has_total(&coverage.annotated).then_some(sum.prorated),
                margins: sum.margins,
                estimated,
                unannotated,
                peak: sum.peak,
            },
            ..Total::default()
        })
    }
}

//! Adds up the totals of parts of a request, such as stored days, to exactly the totals of its periods.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{HOUR_MS, SiteIntegrator};
use crate::counter::MARGIN_MS;
use crate::cut_steps::ProratedVolume;
use crate::exceptions::Estimate;
use crate::ranges::{list_intervals, sort_times};
use crate::volume::{ExactSums, Margins, Volume, format_ratio};
use crate::{Overlap, SiteTotals, Total, TotalKind, TotalsRequest};

/// The total of a part of one period. Its decimal strings are not used.
#[derive(Clone, Debug)]
pub struct PartTotal {
    pub total: Total,
    /// The part of `total.exception_count` that began earlier, without cut steps.
    pub continued_exception_count: usize,
    /// Whether its integration started with it. That cuts an exception which has a reading at that very time.
    pub is_first: bool,
}

impl SiteTotals {
    /// Returns the number of exceptions that enclose `time_ms`, without cut steps.
    pub fn count_exceptions_at(&self, time_ms: u64) -> usize {
        (self.counter.exceptions.iter())
            .filter(|it| it.is_counted_in(&(time_ms..time_ms)))
            .count()
    }

    pub fn list_parts(&self) -> impl Iterator<Item = PartTotal> {
        self.periods
            .iter()
            .enumerate()
            .map(|(index, total)| PartTotal {
                continued_exception_count: self.count_exceptions_at(total.from_ms),
                total: total.clone(),
                is_first: index == 0,
            })
    }
}

impl Total {
    /// Returns the number of exceptions that its cut steps cause, and the covered time that they remove.
    fn measure_cuts(&self) -> (usize, u64) {
        (self.exact.volume.as_ref()).map_or((0, 0), ProratedVolume::measure_exceptions)
    }

    /// Returns the number of its exceptions that a longer period has too.
    pub fn count_lasting_exceptions(&self) -> usize {
        self.exception_count - self.measure_cuts().0
    }
}

fn add_optional_volume(sum: &mut Option<ProratedVolume>, volume: &Option<ProratedVolume>) {
    if let Some(volume) = volume {
        sum.get_or_insert_default().add_period(volume);
    }
}

/// Returns what the bounds of a total assume, because no reading shows it.
fn describe_assumptions(kind: TotalKind, margins: &Margins) -> String {
    if kind == TotalKind::Rate {
        return "each rate holds until the next reading; no flow in a gap is negative".to_owned();
    }
    let clauses = [
        (
            margins.is_provisional,
            "later readings confirm the last ones",
        ),
        (margins.lacks_max_flow, "no maximum flow is signed"),
        (
            margins.can_hide_restart,
            "only the upper bound allows for a restart at a glitch",
        ),
        (true, "each lasting rise is flow"),
        (true, "the register misses no flow"),
        (true, "no restart or turn or backflow is hidden"),
        (true, "flow is even within a sample period"),
        (true, "the signed facts are true"),
    ];
    Vec::from_iter(clauses.iter().filter(|it| it.0).map(|it| it.1)).join("; ")
}

impl SiteIntegrator<'_> {
    /// Returns whether parts give the same totals. They do not if meters may overlap once the annotations
    /// are left out, because one overlap then refuses `total_without_annotations` in every period.
    pub fn can_combine_parts(&self) -> bool {
        let meters = BTreeSet::from_iter(self.devices.iter().map(|device| device.meter));
        self.unannotated.is_none()
            || meters.len() == 1
            || (self.devices.iter()).all(|it| it.parallel_ms.gaps(&it.needed_ms).next().is_none())
    }

    /// Keeps those of the ascending `parts` that are worth using, and returns the requests for all other time.
    pub fn list_missing_requests(&self, parts: &mut Vec<PartTotal>) -> Vec<TotalsRequest> {
        let (boundaries_ms, range_ms) = (&self.request.boundaries_ms, self.request.get_range_ms());
        let count_boundaries = |time_ms| boundaries_ms.partition_point(|it| *it <= time_ms);
        parts.retain(|PartTotal { total, .. }| {
            range_ms.contains(&total.from_ms)
                && total.to_ms <= boundaries_ms[count_boundaries(total.from_ms)]
        });
        // Each integration of a counter also reads its margins.
        let min_distance_ms = match self.request.kind {
            TotalKind::Rate => 0,
            TotalKind::Counter => 2 * MARGIN_MS,
        };
        let (mut gaps_ms, mut from_ms) = (Vec::<Range<u64>>::new(), range_ms.start);
        let parts_ms = parts.iter().map(|it| (it.total.from_ms, it.total.to_ms));
        for (to_ms, next_ms) in parts_ms.chain([(range_ms.end, range_ms.end)]) {
            match gaps_ms.last_mut() {
                _ if from_ms >= to_ms || !self.has_span_in(&(from_ms..to_ms)) => {}
                Some(last_ms) if from_ms - last_ms.end < min_distance_ms => last_ms.end = to_ms,
                _ => gaps_ms.push(from_ms..to_ms),
            }
            from_ms = next_ms;
        }
        parts.retain(|part| {
            let index = gaps_ms.partition_point(|it| it.end <= part.total.from_ms);
            gaps_ms
                .get(index)
                .is_none_or(|it| part.total.from_ms < it.start)
        });
        let create_request = |gap_ms: Range<u64>| {
            let inner_ms =
                &boundaries_ms[count_boundaries(gap_ms.start)..count_boundaries(gap_ms.end)];
            self.create_request(sort_times(
                inner_ms.iter().copied().chain([gap_ms.start, gap_ms.end]),
            ))
        };
        gaps_ms.into_iter().map(create_request).collect()
    }

    fn has_span_in(&self, range_ms: &Range<u64>) -> bool {
        self.devices.iter().any(|device| {
            let margin_ms = self.request.boundaries_ms[0] - device.needed_ms.start;
            let from_ms = range_ms.start.saturating_sub(margin_ms);
            (device.spans.iter())
                .any(|it| it.range_ms.start < range_ms.end && from_ms < it.range_ms.end)
        })
    }

    fn create_request(&self, boundaries_ms: Vec<u64>) -> TotalsRequest {
        TotalsRequest {
            variable: self.request.variable.clone(),
            boundaries_ms,
            ..self.request
        }
    }

    /// Returns the indices of those of the ascending `parts` that may continue an exception without knowing
    /// it, each with a request whose [`SiteTotals::count_exceptions_at`] tells.
    pub fn list_cut_exceptions(&self, parts: &[PartTotal]) -> Vec<(usize, TotalsRequest)> {
        let is_cut = |index: &usize| {
            let (earlier, later) = (&parts[index - 1], &parts[*index]);
            later.is_first
                && earlier.total.count_lasting_exceptions() > later.continued_exception_count
                && later.total.count_lasting_exceptions() > later.continued_exception_count
                && self
                    .request
                    .boundaries_ms
                    .binary_search(&later.total.from_ms)
                    .is_err()
        };
        let create_request = |time_ms: u64| self.create_request(vec![time_ms - 1, time_ms + 1]);
        let indices = (1..parts.len()).filter(is_cut);
        indices
            .map(|index| (index, create_request(parts[index].total.from_ms)))
            .collect()
    }

    /// Returns [`SiteTotals::periods`]. `parts` ascend, and are those that [`Self::list_missing_requests`]
    /// has kept and those of its requests.
    pub fn combine_parts(&self, mut parts: &[PartTotal]) -> Vec<Total> {
        let estimates = self.create_counter_findings().estimates;
        let combine_period = |range_ms: Range<u64>| {
            let count = parts.partition_point(|part| part.total.from_ms < range_ms.end);
            let estimated = Estimate::compute_share(&estimates, &range_ms);
            self.add_parts(
                range_ms,
                parts.split_off(..count).unwrap_or_default(),
                estimated,
            )
        };
        list_intervals(&self.request.boundaries_ms)
            .map(combine_period)
            .collect()
    }

    fn add_parts(
        &self,
        range_ms: Range<u64>,
        parts: &[PartTotal],
        estimated: Option<Volume>,
    ) -> Total {
        let (mut sum, mut exact, mut unannotated) = (Total::default(), ExactSums::default(), None);
        let mut overlaps = BTreeMap::<_, Overlap>::new();
        let find_device = |name: &str| self.devices.iter().position(|device| device.name == name);
        for (
            index,
            PartTotal {
                total,
                continued_exception_count,
                ..
            },
        ) in parts.iter().enumerate()
        {
            add_optional_volume(&mut exact.volume, &total.exact.volume);
            if self.unannotated.is_some() {
                let volume = total
                    .exact
                    .unannotated
                    .as_ref()
                    .unwrap_or(&total.exact.volume);
                add_optional_volume(&mut unannotated, volume);
            }
            exact.margins.add_period(&total.exact.margins);
            let is_peak = |flow: &_| {
                exact
                    .peak
                    .as_ref()
                    .is_none_or(|peak| crate::volume::Flow::is_faster(flow, peak))
            };
            exact.peak = total.exact.peak.filter(is_peak).or(exact.peak);
            sum.covered_ms += total.covered_ms + total.measure_cuts().1;
            sum.partial_ms += total.partial_ms;
            sum.excluded_ms += total.excluded_ms;
            sum.outside_rating_ms += total.outside_rating_ms;
            sum.decrease_count += total.decrease_count;
            sum.exception_count += total.count_lasting_exceptions();
            if index > 0 {
                sum.exception_count -= continued_exception_count;
            }
            for overlap in &total.overlaps {
                let key = (
                    find_device(&overlap.counted_sensor),
                    find_device(&overlap.ignored_sensor),
                );
                (overlaps.entry(key))
                    .and_modify(|it| {
                        (it.to_ms, it.duration_ms) =
                            (overlap.to_ms, it.duration_ms + overlap.duration_ms)
                    })
                    .or_insert_with(|| overlap.clone());
            }
        }
        // Time in which no device has the variable has no part.
        let parts_ms: u64 = parts
            .iter()
            .map(|it| it.total.to_ms - it.total.from_ms)
            .sum();
        exact.margins.is_unbounded |= parts_ms < range_ms.end - range_ms.start;
        (exact.estimated, exact.unannotated) =
            (estimated, self.unannotated.is_some().then_some(unannotated));
        (sum.from_ms, sum.to_ms) = (range_ms.start, range_ms.end);
        (sum.overlaps, sum.exact) = (overlaps.into_values().collect(), exact);
        self.format_total(sum)
    }

    /// Sets the decimal strings of `total` from its exact figures, and applies its cut steps to its counts.
    pub(super) fn format_total(&self, mut total: Total) -> Total {
        let (cut_count, cut_ms) = total.measure_cuts();
        total.exception_count += cut_count;
        total.covered_ms -= cut_ms;
        let (exact, unit) = (&total.exact, self.request.unit);
        let format_volume = |volume: &Volume| Volume::format_sum([volume], unit);
        let format_least = |prorated: &ProratedVolume| format_volume(&prorated.compute_total());
        let (prorated, margins) = (exact.volume.as_ref(), &exact.margins);
        let text = prorated.map(format_least);
        // Most periods have one figure, which is then rounded once.
        let is_plain = prorated.is_none_or(|it| it.cut_steps.is_empty())
            && !margins.excess.has_terms()
            && !margins.is_provisional;
        let format_figure = |compute: &dyn Fn(&ProratedVolume) -> String| match is_plain {
            true => text.clone(),
            false => prorated.map(compute),
        };
        Total {
            total_min: format_figure(&|it| {
                format_volume(&it.compute_minimum(&margins.provisional))
            }),
            total_max: format_figure(&|it| format_volume(&it.compute_maximum(&margins.excess)))
                .filter(|_| !margins.is_unbounded),
            prorated: format_figure(&|it| format_volume(&it.volume)),
            prorated_max: format_figure(&|it| {
                Volume::format_sum([&it.volume, &margins.excess], unit)
            })
            .filter(|_| !margins.is_unbounded),
            assumptions: prorated
                .map(|_| describe_assumptions(self.request.kind, margins))
                .unwrap_or_default(),
            is_provisional: margins.is_provisional,
            can_hide_restart: margins.can_hide_restart,
            estimated: exact.estimated.as_ref().map(format_volume),
            peak_flow: exact.peak.map(|peak| peak.format_volume(HOUR_MS, unit)),
            total_without_annotations: match &exact.unannotated {
                None => text.clone(),
                Some(volume) => volume.as_ref().map(format_least),
            },
            total: text,
            coverage: format_ratio(
                total.covered_ms.into(),
                (total.to_ms - total.from_ms).into(),
            ),
            ..total
        }
    }
}

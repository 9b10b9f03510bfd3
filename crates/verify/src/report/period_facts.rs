//! What a report says about its sites and devices in its period, as opposed to in the whole evidence.

use std::collections::BTreeMap;
use std::ops::Range;

use pastnet_evidence::{Attributes, Coordinates, Registry};
use pastnet_rows::{SensorSeries, intersect_ranges, list_descriptions};
use rangemap::RangeSet;
use serde::Serialize;

use crate::SensorFindings;
use crate::findings::RowCounts;
use crate::totals::SiteTotals;
use crate::totals::ranges::collect_ranges;

/// The rows and the missing time of one site.
#[derive(Serialize)]
pub(super) struct SitePeriodFacts {
    /// By reason, which is empty for a verified row.
    row_counts: BTreeMap<&'static str, u64>,
    pub valueless_row_count: u64,
    /// The time without a device in service. With totals, only a device with their variable counts.
    unserved_ms: u64,
    /// The part of `unserved_ms` in which a device is in service at another site or with other variables.
    #[serde(skip)]
    pub relabelled_ms: u64,
    /// The union of `unserved_ms` and the gaps.
    missing_ms: u64,
}

/// The position and the attributes that a device has from `from_ms` on.
#[derive(Serialize)]
pub(super) struct DescriptionFacts<'a> {
    from_ms: u64,
    pub coordinates: Option<Coordinates>,
    pub attributes: &'a Attributes,
}

fn get_service_ms(sensor: &SensorFindings) -> Range<u64> {
    sensor.service_start_ms..sensor.ended_at_ms.unwrap_or(u64::MAX)
}

fn measure_ms(set_ms: &RangeSet<u64>) -> u64 {
    set_ms
        .iter()
        .map(|part_ms| part_ms.end - part_ms.start)
        .sum()
}

/// Returns when `sensor` is at `site`, with the variable of `totals` if there are any.
pub(super) fn collect_span_ranges(
    registry: &Registry,
    sensor: &SensorFindings,
    site: &str,
    totals: Option<&SiteTotals>,
) -> RangeSet<u64> {
    let spans = SensorSeries::new(registry, sensor.id)
        .list_spans()
        .into_iter();
    let selected = spans.filter(|span| {
        span.site == site && totals.is_none_or(|totals| totals.variable == span.variable.name)
    });
    collect_ranges(selected.map(|span| span.range_ms))
}

/// `sensors` are the included devices of `site`, and `gaps_ms` their gaps there in `period_ms`.
pub(super) fn describe_site_period(
    registry: &Registry,
    (site, totals): (&str, Option<&SiteTotals>),
    sensors: &[&SensorFindings],
    gaps_ms: &RangeSet<u64>,
    period_ms: &Range<u64>,
) -> SitePeriodFacts {
    let (mut counts, mut served_ms) = (RowCounts::default(), RangeSet::new());
    for sensor in sensors {
        if let Some(sensor_counts) = sensor.period_rows.counts_by_site.get(site) {
            counts.add_counts(sensor_counts);
        }
        served_ms.extend(
            &collect_span_ranges(registry, sensor, site, totals)
                & &collect_ranges([get_service_ms(sensor)]),
        );
    }
    let unserved_ms = collect_ranges(served_ms.gaps(period_ms));
    let service_ms = collect_ranges(sensors.iter().map(|sensor| get_service_ms(sensor)));
    SitePeriodFacts {
        row_counts: counts.by_reason,
        valueless_row_count: counts.valueless_count,
        unserved_ms: measure_ms(&unserved_ms),
        relabelled_ms: measure_ms(&(&unserved_ms & &service_ms)),
        missing_ms: measure_ms(&(&unserved_ms | gaps_ms)),
    }
}

/// Lists the successive positions and attributes of `sensor` in `period_ms`, which is not empty.
pub(super) fn list_period_descriptions<'a>(
    registry: &'a Registry,
    sensor: &SensorFindings,
    period_ms: &Range<u64>,
) -> Vec<DescriptionFacts<'a>> {
    let mut descriptions = Vec::from_iter(
        list_descriptions(registry, sensor.id)
            .filter(|(range_ms, _)| !intersect_ranges(range_ms, period_ms).is_empty())
            .map(|(range_ms, description)| DescriptionFacts {
                from_ms: range_ms.start,
                coordinates: description.coordinates,
                attributes: &description.attributes,
            }),
    );
    descriptions.dedup_by_key(|description| (description.coordinates, description.attributes));
    descriptions
}

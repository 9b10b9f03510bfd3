//! The definition of a site's series: which rows belong to which site and variable, in which unit.
//!
//! A row has the site, variable and unit of its sensor's description at the reading's timestamp.
//! A site's series of a variable is the rows with that site and that variable, whichever devices
//! took them. Every output selects and labels rows through this module.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Registry, Sensor, Variable};
use pastnet_protocol::SensorId;

use crate::SensorSeries;

/// A maximal range of timestamps in which one channel of a device has one site, variable and unit,
/// or in which ratings derive one variable and unit from it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChannelSpan<'a> {
    pub sensor: SensorId,
    /// The index of the value in a reading's payload.
    pub channel: usize,
    /// The first measured span of a channel starts at 0, and the last ends at `u64::MAX`.
    pub range_ms: Range<u64>,
    pub site: &'a str,
    pub variable: Cow<'a, Variable>,
    /// For a derived variable, the measured one in `channel`. The payload's value is then not the
    /// row's: see [`SensorSeries::create_evaluator`].
    pub stage: Option<&'a Variable>,
}

/// Returns the part of `first` that is in `second`, which can be empty.
#[inline]
pub fn intersect_ranges(first: &Range<u64>, second: &Range<u64>) -> Range<u64> {
    let start = first.start.max(second.start);
    start..first.end.min(second.end).max(start)
}

/// Returns the union of `ranges`, as ranges that ascend and do not adjoin.
pub(crate) fn merge_ranges(ranges: impl Iterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let mut ranges = Vec::from_iter(ranges.filter(|range| !range.is_empty()));
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|later, earlier| {
        let is_joined = later.start <= earlier.end;
        if is_joined {
            earlier.end = earlier.end.max(later.end);
        }
        is_joined
    });
    ranges
}

/// Iterates over the descriptions of `sensor`, ascending, each with the timestamps that it describes.
pub fn list_descriptions(
    registry: &Registry,
    sensor: SensorId,
) -> impl Iterator<Item = (Range<u64>, &Sensor)> {
    let starts_ms = (registry.list_sensor_versions(sensor).skip(1)).map(|(from_ms, _)| from_ms);
    (registry.list_sensor_versions(sensor))
        .zip(starts_ms.chain([u64::MAX]))
        .map(|((from_ms, description), to_ms)| (from_ms..to_ms, description))
}

/// Returns the measured spans of `sensor`, ascending by channel and then by time.
pub fn list_channel_spans(registry: &Registry, sensor: SensorId) -> Vec<ChannelSpan<'_>> {
    let mut spans = Vec::new();
    for (range_ms, description) in list_descriptions(registry, sensor) {
        let channels = description.variables.iter().enumerate();
        spans.extend(channels.map(|(channel, variable)| ChannelSpan {
            sensor,
            channel,
            range_ms: range_ms.clone(),
            site: &description.site,
            variable: Cow::Borrowed(variable),
            stage: None,
        }));
    }
    spans.sort_by_key(|span| span.channel);
    join_spans(&mut spans);
    spans
}

/// Merges each span into the previous one if it continues that.
pub(crate) fn join_spans(spans: &mut Vec<ChannelSpan<'_>>) {
    spans.dedup_by(|later, earlier| {
        let is_continuation = later.range_ms.start == earlier.range_ms.end
            && (later.channel, later.site, &later.variable, later.stage)
                == (
                    earlier.channel,
                    earlier.site,
                    &earlier.variable,
                    earlier.stage,
                );
        if is_continuation {
            earlier.range_ms.end = later.range_ms.end;
        }
        is_continuation
    });
}

/// Selects rows by their site and variable. The default selects all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SeriesFilter {
    /// Empty for every site.
    pub sites: BTreeSet<String>,
    /// The sensors that are selected at every site, in addition to `sites`.
    pub sensors: BTreeSet<SensorId>,
    /// Empty for every variable.
    pub variables: BTreeSet<String>,
}

impl SeriesFilter {
    /// Returns the filter of the series of `variable` at `site`.
    pub fn new(site: &str, variable: &str) -> Self {
        Self {
            sites: [site.to_owned()].into(),
            sensors: BTreeSet::new(),
            variables: [variable.to_owned()].into(),
        }
    }

    pub fn matches_site(&self, sensor: SensorId, site: &str) -> bool {
        self.sites.is_empty() || self.sites.contains(site) || self.sensors.contains(&sensor)
    }

    /// Returns whether a row of `sensor` that has `site` and `variable` is selected.
    pub fn matches(&self, sensor: SensorId, site: &str, variable: &str) -> bool {
        self.matches_site(sensor, site)
            && (self.variables.is_empty() || self.variables.contains(variable))
    }

    /// Returns the selected ones of [`SensorSeries::list_spans`], which includes derived variables.
    pub fn select_spans<'a>(&self, series: &SensorSeries<'a>) -> Vec<ChannelSpan<'a>> {
        let mut spans = series.list_spans();
        spans.retain(|span| self.matches(span.sensor, span.site, &span.variable.name));
        spans
    }

    /// Returns the registry by which to label the rows of `sensor` in a read that applied this filter under `initial`.
    /// That is `current`, unless a record in it changes which rows the filter's names select.
    pub fn select_registry<'a>(
        &self,
        (initial, current): (&'a Registry, &'a Registry),
        sensor: SensorId,
    ) -> &'a Registry {
        let select_spans = |registry| self.select_spans(&SensorSeries::new(registry, sensor));
        let is_unchanged = initial.len() == current.len()
            || self.sites.is_empty() && self.variables.is_empty()
            || select_spans(initial) == select_spans(current);
        if is_unchanged { current } else { initial }
    }

    /// Returns the parts of `range_ms` in which `sensor` has selected rows. They ascend, and do not
    /// adjoin.
    pub fn list_ranges(
        &self,
        registry: &Registry,
        sensor: SensorId,
        range_ms: &Range<u64>,
    ) -> Vec<SensorRange> {
        let spans = self.select_spans(&SensorSeries::new(registry, sensor));
        let parts = (spans.iter()).map(|span| intersect_ranges(&span.range_ms, range_ms));
        let create_range = |part: Range<u64>| SensorRange {
            sensor,
            from_ms: part.start,
            to_ms: part.end,
        };
        Vec::from_iter(merge_ranges(parts).into_iter().map(create_range))
    }
}

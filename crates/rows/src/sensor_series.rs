//! A sensor's series records that are in force, and the variables that its ratings derive.

use std::borrow::Cow;
use std::ops::Range;

use pastnet_evidence::{Hash, Rating, Registry, Sensor, SeriesEffect, SeriesEntry, Variable};
use pastnet_protocol::SensorId;

use crate::evaluator::ChannelEvaluator;
use crate::series::{
    ChannelSpan, intersect_ranges, join_spans, list_channel_spans, list_descriptions,
};

/// The entry of a series record that is in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EffectiveEntry<'a> {
    /// The id of the record.
    pub id: Hash,
    pub entry: &'a SeriesEntry,
}

impl EffectiveEntry<'_> {
    /// Returns the timestamps of the readings that it concerns.
    pub fn get_range_ms(&self) -> Range<u64> {
        self.entry.from_ms..self.entry.to_ms.unwrap_or(u64::MAX)
    }
}

/// The measured and derived variables of one sensor.
#[derive(Clone)]
pub struct SensorSeries<'a> {
    registry: &'a Registry,
    sensor: SensorId,
    entries: Vec<EffectiveEntry<'a>>,
    resumes_superseded: bool,
}

/// A rating of a measured variable of one description.
struct Candidate<'a> {
    from_ms: u64,
    /// The part of the record's range that the description covers, which can be empty.
    range_ms: Range<u64>,
    rating: &'a Rating,
    channel: usize,
}

impl<'a> SensorSeries<'a> {
    /// Uses the records of `sensor` that are in force. Without any, it does not allocate.
    pub fn new(registry: &'a Registry, sensor: SensorId) -> Self {
        let records = registry.list_series_records(sensor).into_iter();
        let entries =
            (records.filter(|stored| stored.is_in_force())).map(|stored| EffectiveEntry {
                id: stored.record.id(),
                entry: stored.entry,
            });
        Self::with_entries(registry, sensor, entries.collect())
    }

    /// Uses `entries`, which are in stored order, instead of the registry's records.
    pub fn with_entries(
        registry: &'a Registry,
        sensor: SensorId,
        entries: Vec<EffectiveEntry<'a>>,
    ) -> Self {
        Self {
            registry,
            sensor,
            entries,
            resumes_superseded: false,
        }
    }

    /// Applies the rule of version 4 exhibits: when a rating or shift ends, the one that it
    /// superseded applies again.
    pub fn with_version_4_rules(self) -> Self {
        Self {
            resumes_superseded: true,
            ..self
        }
    }

    /// Returns whether a rating or a shift has an end. If none has, [`Self::with_version_4_rules`]
    /// changes nothing.
    pub fn has_bounded_rating_or_shift(&self) -> bool {
        self.entries.iter().any(|EffectiveEntry { entry, .. }| {
            matches!(
                entry.effect,
                SeriesEffect::Rating(_) | SeriesEffect::Shift(_)
            ) && entry.to_ms.is_some()
        })
    }

    /// The entries in stored order, of every site and variable.
    pub fn entries(&self) -> &[EffectiveEntry<'a>] {
        &self.entries
    }

    /// Returns [`list_channel_spans`], followed by [`Self::list_derived_spans`].
    pub fn list_spans(&self) -> Vec<ChannelSpan<'a>> {
        let mut spans = list_channel_spans(self.registry, self.sensor);
        spans.extend(self.list_derived_spans());
        spans
    }

    /// Returns the spans in which a rating applies, ascending by variable and then by time. A span
    /// continues across a change of rating that keeps the unit and the stage.
    pub fn list_derived_spans(&self) -> Vec<ChannelSpan<'a>> {
        let mut spans = Vec::new();
        if self.entries.is_empty() {
            return spans;
        }
        for (range_ms, description) in list_descriptions(self.registry, self.sensor) {
            let candidates = self.list_candidates(description, &range_ms);
            let groups = candidates
                .chunk_by(|first, second| first.rating.variable == second.rating.variable);
            for (range_ms, candidate) in
                groups.flat_map(|group| select_latest_ratings(group, self.resumes_superseded))
            {
                spans.push(ChannelSpan {
                    sensor: self.sensor,
                    channel: candidate.channel,
                    range_ms,
                    site: &description.site,
                    variable: Cow::Owned(Variable {
                        name: candidate.rating.variable.clone(),
                        unit: candidate.rating.unit.clone(),
                    }),
                    stage: Some(&description.variables[candidate.channel]),
                });
            }
        }
        spans.sort_by(|first, second| first.variable.name.cmp(&second.variable.name));
        join_spans(&mut spans);
        spans
    }

    /// Returns the evaluator of the rows of `span`, which is one of [`Self::list_spans`].
    pub fn create_evaluator(&self, span: &ChannelSpan<'a>) -> ChannelEvaluator<'a> {
        ChannelEvaluator::new(
            &self.entries,
            span.site,
            &span.variable.name,
            span.stage,
            self.resumes_superseded,
        )
    }

    /// Returns the ratings that start before the end of `range_ms`, ascending by derived variable, `from_ms` and
    /// stored order.
    fn list_candidates(&self, description: &Sensor, range_ms: &Range<u64>) -> Vec<Candidate<'a>> {
        let find_channel =
            |name: &str| (description.variables.iter()).position(|variable| variable.name == name);
        let mut candidates = Vec::from_iter(self.entries.iter().filter_map(|item| {
            let SeriesEffect::Rating(rating) = &item.entry.effect else {
                return None;
            };
            let is_applicable = item.entry.from_ms < range_ms.end
                && item.entry.site == description.site
                && find_channel(&rating.variable).is_none();
            Some(Candidate {
                from_ms: item.entry.from_ms,
                range_ms: intersect_ranges(&item.get_range_ms(), range_ms),
                rating,
                channel: find_channel(&item.entry.variable).filter(|_| is_applicable)?,
            })
        }));
        candidates.sort_by_key(|candidate| (&candidate.rating.variable, candidate.from_ms));
        candidates
    }
}

/// Returns ascending, disjoint ranges, each with the last of `candidates` that has started, until
/// that ends. The starts of `candidates` ascend.
fn select_latest_ratings<'a, 'b>(
    candidates: &'b [Candidate<'a>],
    resumes_superseded: bool,
) -> Vec<(Range<u64>, &'b Candidate<'a>)> {
    let (mut selected, mut started) = (Vec::new(), Vec::new());
    for (index, candidate) in candidates.iter().enumerate() {
        if !resumes_superseded {
            started.clear();
        }
        started.push(candidate);
        let next_start_ms =
            (candidates.get(index + 1)).map_or(u64::MAX, |next| next.range_ms.start);
        let mut start_ms = candidate.range_ms.start;
        while let Some(latest) = started.last().copied().filter(|_| start_ms < next_start_ms) {
            let end_ms = latest.range_ms.end.min(next_start_ms);
            if start_ms < end_ms {
                selected.push((start_ms..end_ms, latest));
                start_ms = end_ms;
            } else {
                started.pop();
            }
        }
    }
    selected
}

//! A sensor's series records that are in force, and the variables that its ratings derive.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;

use pastnet_evidence::{Hash, Rating, Registry, Sensor, SeriesEffect, SeriesEntry, Variable};
use pastnet_protocol::SensorId;

use crate::evaluator::ChannelEvaluator;
use crate::series::{
    ChannelSpan, intersect_ranges, join_spans, list_channel_spans, list_descriptions,
};
use crate::succession::is_rating_or_shift;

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

    /// Keeps only the ratings and shifts.
    pub fn without_annotations(mut self) -> Self {
        (self.entries).retain(|item| is_rating_or_shift(&item.entry.effect));
        self
    }

    /// Returns whether a rating or a shift has an end. If none has, [`Self::with_version_4_rules`]
    /// changes nothing.
    pub fn has_bounded_rating_or_shift(&self) -> bool {
        (self.entries.iter())
            .any(|it| is_rating_or_shift(&it.entry.effect) && it.entry.to_ms.is_some())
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
        let labels = (span.site, &*span.variable.name, &*span.variable.unit);
        self.create_labelled_evaluator(labels, span.stage)
    }

    /// Like [`Self::create_evaluator`], for the rows with `labels`: a site, a variable and a unit.
    pub(crate) fn create_labelled_evaluator(
        &self,
        labels: (&str, &str, &str),
        stage: Option<&'a Variable>,
    ) -> ChannelEvaluator<'a> {
        let get_unit = |id: &Hash| {
            self.registry
                .get_series_target(self.registry.get_record(id)?)?
                .unit
        };
        ChannelEvaluator::new(
            &self.entries,
            labels,
            stage,
            get_unit,
            self.resumes_superseded,
        )
    }

    /// Returns the first time of `range_ms` at which `other`, a series of the same sensor, gives a reading
    /// other rows, whichever records they are from.
    pub fn find_first_difference(&self, other: &Self, range_ms: Range<u64>) -> Option<u64> {
        let series = [self, other];
        let mut channels = series.map(|series| {
            Vec::from_iter(
                series
                    .list_spans()
                    .into_iter()
                    .map(|span| (series.create_evaluator(&span), span)),
            )
        });
        let boundaries_ms = series.iter().flat_map(|it| it.entries()).flat_map(|item| {
            let range_ms = item.get_range_ms();
            [range_ms.start, range_ms.end]
        });
        let starts_ms = (channels.iter().flatten()).map(|(_, span)| span.range_ms.start);
        let times_ms = BTreeSet::from_iter(boundaries_ms.chain(starts_ms).chain([range_ms.start]));
        times_ms
            .into_iter()
            .filter(|time_ms| range_ms.contains(time_ms))
            .find(|time_ms| {
                let [before, after] = channels.each_mut().map(|channels| {
                    let present = channels
                        .iter_mut()
                        .filter(|(_, span)| span.range_ms.contains(time_ms));
                    Vec::from_iter(present.map(|(evaluator, span)| {
                        (&span.variable, evaluator.get_adjustments(*time_ms))
                    }))
                });
                before.len() != after.len()
                    || before.iter().zip(after).any(|(before, after)| {
                        before.0 != after.0
                            || !before.1.has_same_effect(after.1)
                            || before.1.is_shift_unusable != after.1.is_shift_unusable
                            || BTreeSet::from_iter(&before.1.flags)
                                != BTreeSet::from_iter(&after.1.flags)
                    })
            })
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

//! The tables `series` and `conversions`, from which a view computes the columns that depend on records.

use std::collections::HashSet;
use std::ops::Range;

use pastnet_evidence::{Reading, Registry};
use pastnet_protocol::{Decimal, SensorId};
use pastnet_rows::{
    ChannelEvaluator, ChannelLabels, Evaluation, Outcome, SensorSeries, convert_to_f64,
    get_channel_value, intersect_ranges, list_descriptions,
};

use crate::column::{Row, create_row};
use crate::readings::select_readings;
use crate::store::compute_digest;

/// Stands for no end. It is 2200-01-01, which every reader's timestamp type can hold.
pub const MAX_TIME_MS: u64 = 7_258_118_400_000;
/// Up to these, dividing the mantissa by a power of ten gives the nearest float.
const MAX_EXACT_MANTISSA: u64 = 1 << f64::MANTISSA_DIGITS;
const MAX_EXACT_SCALE: u8 = 22;

/// A time in which one channel's rows of one variable have the same labels and adjustments.
struct Segment {
    channel: usize,
    range_ms: Range<u64>,
    labels: ChannelLabels,
    /// The same for all segments whose values are converted alike, so that a record changes no other time's rows.
    conversion_id: i64,
    is_excluded: bool,
    /// That of a missing value.
    qualifier: String,
    rating: Option<String>,
    /// The index of its evaluator, if records apply.
    evaluator_index: Option<usize>,
}

/// The segments of one sensor.
pub struct SensorSegments<'a> {
    sensor: SensorId,
    segments: Vec<Segment>,
    evaluators: Vec<ChannelEvaluator<'a>>,
}

impl<'a> SensorSegments<'a> {
    /// Lists those in `range_ms`. They include each channel below `channel_count` that no description names.
    pub fn new(
        registry: &'a Registry,
        sensor: SensorId,
        range_ms: &Range<u64>,
        channel_count: usize,
    ) -> Self {
        let (series, mut segments, mut evaluators) =
            (SensorSeries::new(registry, sensor), Vec::new(), Vec::new());
        let create_segment = |channel, range_ms: Range<u64>| {
            Some(Segment {
                channel,
                labels: ChannelLabels::at_time(registry, sensor, channel, range_ms.start).ok()?,
                range_ms,
                conversion_id: 0,
                is_excluded: false,
                qualifier: String::new(),
                rating: None,
                evaluator_index: None,
            })
        };
        for span in series.list_spans() {
            let (mut evaluator, mut remaining_ms) = (
                series.create_evaluator(&span),
                intersect_ranges(&span.range_ms, range_ms),
            );
            while !remaining_ms.is_empty() {
                let it = evaluator.get_adjustments(remaining_ms.start);
                let end_ms = it.range_ms.end.min(remaining_ms.end);
                let part_ms = std::mem::replace(&mut remaining_ms.start, end_ms)..end_ms;
                let Some(mut segment) = create_segment(span.channel, part_ms) else {
                    continue;
                };
                let missing = Evaluation {
                    value: Outcome::Missing,
                    corrected: Outcome::Missing,
                };
                it.write_qualifier(missing, &mut segment.qualifier);
                if span.stage.is_some() || !it.offsets.is_empty() {
                    let shift = (
                        it.rating.map(|it| it.0),
                        it.shift,
                        it.is_shift_unusable,
                        span.stage.map(|it| &it.unit),
                    );
                    let effect = (shift, &it.stage_offsets, &it.offsets, &segment.qualifier);
                    segment.evaluator_index = Some(evaluators.len());
                    segment.conversion_id = (compute_digest(&effect) >> 1) as i64;
                } else if !segment.qualifier.is_empty() {
                    segment.conversion_id = (compute_digest(&segment.qualifier) >> 1) as i64;
                }
                (segment.labels.variable, segment.labels.unit) =
                    (span.variable.name.clone(), span.variable.unit.clone());
                (segment.is_excluded, segment.rating) =
                    (it.is_excluded, it.rating.map(|it| hex::encode(it.0)));
                segments.push(segment);
            }
            evaluators.push(evaluator);
        }
        for (described_ms, description) in list_descriptions(registry, sensor) {
            let part_ms = intersect_ranges(&described_ms, range_ms);
            let channels =
                (description.variables.len()..channel_count).filter(|_| !part_ms.is_empty());
            segments
                .extend(channels.filter_map(|channel| create_segment(channel, part_ms.clone())));
        }
        Self {
            sensor,
            segments,
            evaluators,
        }
    }

    pub fn list_series_rows(self) -> impl Iterator<Item = Row> {
        self.segments.into_iter().map(move |it| {
            let ChannelLabels {
                site,
                sensor,
                variable,
                unit,
            } = it.labels;
            create_row![
                self.sensor.0,
                it.channel as i64,
                it.range_ms.start,
                it.range_ms.end,
                site,
                sensor,
                variable,
                unit,
                it.conversion_id,
                it.is_excluded,
                Some(it.qualifier).filter(|it| !it.is_empty()),
                it.rating,
            ]
        })
    }

    /// Returns a row for each distinct value of `readings` whose numbers the view cannot compute.
    pub fn list_conversion_rows(&mut self, partition_id: i64, readings: &[Reading]) -> Vec<Row> {
        let (mut seen, mut conversions) = (HashSet::new(), Vec::new());
        for segment in &self.segments {
            let mut previous = None;
            for reading in select_readings(readings, &segment.range_ms) {
                let Some(raw) = get_channel_value(reading, segment.channel).flatten() else {
                    continue;
                };
                let is_exact = raw.mantissa.unsigned_abs() <= MAX_EXACT_MANTISSA
                    && raw.scale <= MAX_EXACT_SCALE;
                let key = (segment.conversion_id, raw.scale, raw.mantissa);
                if (is_exact && segment.evaluator_index.is_none())
                    || previous.replace(key) == Some(key)
                    || !seen.insert(key)
                {
                    continue;
                }
                let mut qualifier = segment.qualifier.clone();
                let (mut value, mut corrected) =
                    (Some(raw), Some(raw).filter(|_| !segment.is_excluded));
                if let Some(evaluator) = segment
                    .evaluator_index
                    .map(|index| &mut self.evaluators[index])
                {
                    let evaluation = evaluator.evaluate(reading.timestamp_ms, Some(raw));
                    (value, corrected) = (
                        evaluation.value.to_decimal(),
                        evaluation.corrected.to_decimal(),
                    );
                    qualifier.clear();
                    (evaluator.get_adjustments(reading.timestamp_ms))
                        .write_qualifier(evaluation, &mut qualifier);
                }
                conversions.push((key, value, corrected, qualifier));
            }
        }
        conversions.sort_by_key(|it| it.0);
        let create_row = |((id, scale, mantissa), value, corrected, qualifier): (
            (i64, u8, i64),
            Option<Decimal>,
            Option<Decimal>,
            String,
        )| {
            create_row![
                self.sensor.0,
                partition_id,
                id,
                mantissa,
                i64::from(scale),
                value.map(convert_to_f64),
                corrected.map(convert_to_f64),
                Some(qualifier).filter(|it| !it.is_empty()),
            ]
        };
        conversions.into_iter().map(create_row).collect()
    }
}

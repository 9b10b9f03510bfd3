//! The values of a reading's row under the series records in force.

use pastnet_evidence::{Hash, Reading};
use pastnet_protocol::{Decimal, Payload};

use crate::{ChannelEvaluator, ChannelSpan, Evaluation, SensorSeries};

/// The columns of a row that depend on its variable.
#[derive(Clone, Debug, Default)]
pub struct RowValues {
    pub value: Option<Decimal>,
    pub claimed_value: Option<Decimal>,
    pub corrected_value: Option<Decimal>,
    pub qualifier: Option<String>,
    pub rating: Option<Hash>,
}

/// Evaluates the rows of one span.
pub struct SpanEvaluator<'a> {
    pub span: ChannelSpan<'a>,
    evaluator: ChannelEvaluator<'a>,
}

impl<'a> SpanEvaluator<'a> {
    pub fn new(series: &SensorSeries<'a>, span: ChannelSpan<'a>) -> Self {
        Self {
            evaluator: series.create_evaluator(&span),
            span,
        }
    }

    /// Returns the evaluators of [`SensorSeries::list_spans`].
    pub fn list_all(series: &SensorSeries<'a>) -> Vec<Self> {
        Vec::from_iter((series.list_spans().into_iter()).map(|span| Self::new(series, span)))
    }

    /// Returns `None` if `reading` has no row in the span.
    pub fn evaluate_numbers(&mut self, reading: &Reading) -> Option<Evaluation> {
        if !self.span.range_ms.contains(&reading.timestamp_ms) {
            return None;
        }
        let raw = get_channel_value(reading, self.span.channel)?;
        Some(self.evaluator.evaluate(reading.timestamp_ms, raw))
    }

    /// Returns `None` if `reading` has no row in the span.
    pub fn evaluate_row(&mut self, reading: &Reading) -> Option<RowValues> {
        let evaluation = self.evaluate_numbers(reading)?;
        let adjustments = self.evaluator.get_adjustments(reading.timestamp_ms);
        let mut qualifier = String::new();
        adjustments.write_qualifier(evaluation, &mut qualifier);
        let (value, claimed_value) = split_claimed_value(reading, evaluation.value.to_decimal());
        Some(RowValues {
            value,
            claimed_value,
            corrected_value: split_claimed_value(reading, evaluation.corrected.to_decimal()).0,
            qualifier: Some(qualifier).filter(|qualifier| !qualifier.is_empty()),
            rating: adjustments.rating.map(|(id, _)| id),
        })
    }
}

/// Returns `None` if `reading` has no row for `channel`, and `Some(None)` if the value is missing.
pub fn get_channel_value(reading: &Reading, channel: usize) -> Option<Option<Decimal>> {
    Payload::decode(&reading.payload)
        .ok()?
        .values()
        .nth(channel)
}

/// Returns the `value` and the `claimed_value` of a row that holds `value`.
pub fn split_claimed_value<T>(reading: &Reading, value: Option<T>) -> (Option<T>, Option<T>) {
    if reading.is_certified() {
        (value, None)
    } else {
        (None, value)
    }
}

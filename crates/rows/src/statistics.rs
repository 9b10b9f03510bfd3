//! Statistics of one channel's readings, which can be computed in parts and appended in time order.

use pastnet_evidence::Reading;
use pastnet_protocol::{Decimal, Payload};
use serde::{Deserialize, Serialize};

use crate::{Outcome, SpanEvaluator, VerdictSet, convert_to_f64, get_verdict_index};

/// The least weight, so that the readings of one millisecond have a mean.
const MIN_WEIGHT_MS: f64 = 1e-6;

/// The mantissa and the scale of a [`Decimal`].
type StoredDecimal = (i64, u8);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statistics {
    /// The number of certified values that have a selected verdict.
    pub count: u64,
    extremes: Option<[StoredDecimal; 2]>,
    integral: Integral,
    /// The last of those values, whose weight depends on the next.
    last: Option<LastValue>,
    first_ms: u64,
    pub missing_count: u64,
    /// Rollups are of raw values, so they store neither this nor `offset_count`.
    #[serde(skip)]
    pub excluded_count: u64,
    /// The number of certified values that offsets have changed.
    #[serde(skip)]
    pub offset_count: u64,
    /// Of the values that are neither missing nor excluded, in the order of `Verdict::NAMES`.
    pub verdict_counts: [u64; 4],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Integral {
    weighted_sum: f64,
    weight_ms: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct LastValue {
    timestamp_ms: u64,
    value: f64,
    /// The weight of the value before it.
    previous_weight_ms: Option<u64>,
}

impl Integral {
    fn add_value(&mut self, value: f64, weight_ms: u64) {
        let weight_ms = (weight_ms as f64).max(MIN_WEIGHT_MS);
        self.weighted_sum += value * weight_ms;
        self.weight_ms += weight_ms;
    }
}

impl Statistics {
    /// Returns the statistics of each channel of `readings`, which ascend in time.
    pub fn compute<'a>(
        readings: impl IntoIterator<Item = &'a Reading>,
        verdicts: VerdictSet,
        sample_period_ms: u64,
    ) -> Vec<Self> {
        let mut channels: Vec<Self> = Vec::new();
        for reading in readings.into_iter().filter(|reading| !reading.is_omitted) {
            let payload = Payload::decode(&reading.payload);
            for (channel, value) in payload.iter().flat_map(Payload::values).enumerate() {
                channels.resize_with(channels.len().max(channel + 1), Self::default);
                channels[channel].append(
                    &Self::from_value(reading, value, verdicts),
                    sample_period_ms,
                );
            }
        }
        channels
    }

    /// Returns the statistics of the corrected values in the span of `evaluator`, or `None` if it has
    /// no row of `readings`, which ascend in time.
    pub fn compute_corrected(
        readings: &[Reading],
        evaluator: &mut SpanEvaluator<'_>,
        verdicts: VerdictSet,
        sample_period_ms: u64,
    ) -> Option<Self> {
        Self::visit_corrected(readings, evaluator, (verdicts, sample_period_ms), |_, _| {})
    }

    /// Like [`Self::compute_corrected`], and passes each row's reading and corrected value to `visit`.
    pub fn visit_corrected<'a>(
        readings: &'a [Reading],
        evaluator: &mut SpanEvaluator<'_>,
        (verdicts, sample_period_ms): (VerdictSet, u64),
        mut visit: impl FnMut(&'a Reading, Option<Decimal>),
    ) -> Option<Self> {
        let convert_outcome = |outcome: Outcome| outcome.to_decimal().map(convert_to_f64);
        let mut total = None;
        for reading in readings.iter().filter(|reading| !reading.is_omitted) {
            let row = evaluator.evaluate_numbers(reading);
            row.inspect(|row| visit(reading, row.corrected.to_decimal()));
            let statistics = match row {
                None => continue,
                Some(row) if row.corrected == Outcome::Excluded => Self {
                    excluded_count: 1,
                    ..Self::default()
                },
                Some(row) => Self {
                    offset_count: (convert_outcome(row.corrected) != convert_outcome(row.value)
                        && reading.is_certified())
                    .into(),
                    ..Self::from_value(reading, row.corrected.to_decimal(), verdicts)
                },
            };
            (total.get_or_insert_with(Self::default)).append(&statistics, sample_period_ms);
        }
        total
    }

    fn from_value(reading: &Reading, value: Option<Decimal>, verdicts: VerdictSet) -> Self {
        let mut statistics = Self::default();
        let Some(value) = value else {
            statistics.missing_count = 1;
            return statistics;
        };
        statistics.verdict_counts[get_verdict_index(reading.verdict)] = 1;
        if verdicts.contains(reading.verdict) && reading.is_certified() {
            (statistics.count, statistics.first_ms) = (1, reading.timestamp_ms);
            statistics.extremes = Some([(value.mantissa, value.scale); 2]);
            statistics.last = Some(LastValue {
                timestamp_ms: reading.timestamp_ms,
                value: convert_to_f64(value),
                previous_weight_ms: None,
            });
        }
        statistics
    }

    /// Adds the statistics of the same sensor's following readings. A value holds until the next one,
    /// and for at most `sample_period_ms`, so neither a burst nor a gap has an undue weight.
    pub fn append(&mut self, later: &Self, sample_period_ms: u64) {
        let mut weight_ms = None;
        if let Some(last) = self.last.filter(|_| later.last.is_some()) {
            let hold_ms = later.first_ms.saturating_sub(last.timestamp_ms);
            self.integral
                .add_value(last.value, *weight_ms.insert(hold_ms.min(sample_period_ms)));
        } else if self.last.is_none() {
            self.first_ms = later.first_ms;
        }
        let last = later.last.map(|last| LastValue {
            previous_weight_ms: last.previous_weight_ms.or(weight_ms),
            ..last
        });
        self.last = last.or(self.last);
        self.add_totals(later);
    }

    /// Calls [`Self::append`] for each channel.
    pub fn append_channels(channels: &mut Vec<Self>, later: &[Self], sample_period_ms: u64) {
        channels.resize_with(channels.len().max(later.len()), Self::default);
        (channels.iter_mut().zip(later))
            .for_each(|(channel, later)| channel.append(later, sample_period_ms));
    }

    /// Gives the last value the weight of the one before it. Nothing can be appended afterwards.
    pub fn finish(&mut self, sample_period_ms: u64) {
        if let Some(last) = self.last.take() {
            (self.integral).add_value(
                last.value,
                last.previous_weight_ms.unwrap_or(sample_period_ms),
            );
        }
    }

    /// Adds the finished statistics of another sensor to these, which are finished too.
    pub fn add_totals(&mut self, other: &Self) {
        self.count += other.count;
        self.missing_count += other.missing_count;
        self.excluded_count += other.excluded_count;
        self.offset_count += other.offset_count;
        self.integral.weighted_sum += other.integral.weighted_sum;
        self.integral.weight_ms += other.integral.weight_ms;
        (self.verdict_counts.iter_mut().zip(other.verdict_counts))
            .for_each(|(count, added)| *count += added);
        let is_less = |first: StoredDecimal, second: StoredDecimal| {
            (Decimal::new(first.0, first.1).compare(Decimal::new(second.0, second.1))).is_lt()
        };
        self.extremes = match (self.extremes, other.extremes) {
            (Some([min, max]), Some([other_min, other_max])) => Some([
                if is_less(other_min, min) {
                    other_min
                } else {
                    min
                },
                if is_less(max, other_max) {
                    other_max
                } else {
                    max
                },
            ]),
            (first, second) => first.or(second),
        };
    }

    /// Returns the least and the greatest value.
    pub fn get_extremes(&self) -> Option<[Decimal; 2]> {
        Some(
            self.extremes?
                .map(|(mantissa, scale)| Decimal::new(mantissa, scale)),
        )
    }

    /// Returns the time-weighted mean of finished statistics.
    pub fn get_mean(&self) -> Option<f64> {
        // Rounding must not take the mean of equal values out of their range.
        let [min, max] = self.get_extremes()?.map(convert_to_f64);
        Some(
            (self.integral.weighted_sum / self.integral.weight_ms)
                .max(min)
                .min(max),
        )
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::Verdict;

    use super::*;

    const PERIOD_MS: u64 = 10_000;

    fn create_reading(timestamp_ms: u64, value: Option<&str>, verdict: Verdict) -> Reading {
        let values = [value.map(|text| text.parse().unwrap())];
        let payload = Payload::encode(pastnet_protocol::ClockError::from_ms(0), 0, &values);
        Reading {
            index: 0,
            timestamp_ms,
            payload: payload.unwrap()[..].into(),
            verdict,
            received_at_s: (verdict != Verdict::AwaitingWitnesses).then_some(2),
            is_omitted: false,
            is_anchored: true,
            facts: None,
        }
    }

    fn compute_statistics(parts: &[&[(u64, Option<&str>, Verdict)]]) -> Statistics {
        let mut total = Statistics::default();
        for part in parts {
            let readings: Vec<_> = (part.iter())
                .map(|(timestamp_ms, value, verdict)| {
                    create_reading(*timestamp_ms, *value, *verdict)
                })
                .collect();
            for statistics in Statistics::compute(&readings, VerdictSet::VERIFIED, PERIOD_MS) {
                total.append(&statistics, PERIOD_MS);
            }
        }
        total.finish(PERIOD_MS);
        total
    }

    #[test]
    fn extremes_are_exact_for_values_that_are_one_float() {
        let texts = ["0.10000000000000001", "0.1", "0.100000000000000011"];
        let readings = [0, 1, 2].map(|index| (index as u64, Some(texts[index]), Verdict::Verified));
        let extremes = compute_statistics(&[&readings]).get_extremes().unwrap();
        assert_eq!(
            extremes.map(|value| value.to_string()),
            [texts[1], texts[2]]
        );
    }

    #[test]
    fn missing_values_and_unselected_verdicts_are_only_counted() {
        let statistics = compute_statistics(&[
            &[
                (0, Some("-1.50"), Verdict::Verified),
                (10_000, None, Verdict::Verified),
                (20_000, Some("99"), Verdict::AfterCompromise),
            ],
            &[
                (30_000, Some("2.5"), Verdict::Verified),
                (40_000, Some("-99"), Verdict::NoQuorum),
            ],
        ]);
        assert_eq!(
            (
                statistics.count,
                statistics.missing_count,
                statistics.verdict_counts
            ),
            (2, 1, [2, 1, 0, 1])
        );
        assert_eq!(
            statistics
                .get_extremes()
                .unwrap()
                .map(|value| value.to_string()),
            ["-1.50", "2.5"]
        );
        assert!((statistics.get_mean().unwrap() - 0.5).abs() < 1e-12);
        assert_eq!(
            compute_statistics(&[&[(0, Some("1"), Verdict::NoQuorum)]]).get_mean(),
            None
        );
    }

    #[test]
    fn a_burst_weighs_only_as_much_as_it_lasts() {
        let regular: Vec<_> = (0..14)
            .map(|index| (index * PERIOD_MS, Some("40"), Verdict::Verified))
            .collect();
        let burst: Vec<_> = (0..600)
            .map(|index| (140_000 + index / 3, Some("0"), Verdict::Verified))
            .collect();
        let mean = compute_statistics(&[&regular, &burst]).get_mean().unwrap();
        assert!((mean - 40.0 * 140_000.0 / 140_199.0).abs() < 1e-3, "{mean}");
    }

    proptest::proptest! {
        #[test]
        fn the_mean_does_not_depend_on_where_the_readings_are_split(
            steps in proptest::collection::vec((0..30_000u64, 0..3usize), 1..40),
            split: proptest::sample::Index,
        ) {
            let values: Vec<_> = (steps.iter().scan(0, |time_ms, (step_ms, value)| {
                *time_ms += step_ms;
                Some((*time_ms, [Some("1"), Some("7.5"), None][*value], Verdict::Verified))
            })).collect();
            let (first, second) = values.split_at(split.index(values.len()));
            let [whole, parts] = [compute_statistics(&[&values]), compute_statistics(&[first, second])];
            assert!((whole.get_mean().unwrap_or(0.0) - parts.get_mean().unwrap_or(0.0)).abs() < 1e-9);
        }
    }
}

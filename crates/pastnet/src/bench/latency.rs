//! Latency histograms.

use hdrhistogram::Histogram;
use serde::Serialize;

/// Milliseconds, with three significant digits.
#[derive(Clone, Debug)]
pub(crate) struct LatencyHistogram(Histogram<u64>);

/// Percentiles in milliseconds.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50: u64,
    pub p90: u64,
    pub p99: u64,
    pub p999: u64,
    pub max: u64,
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new_with_max(u32::MAX.into(), 3).expect("the bounds are valid"))
    }
}

impl LatencyHistogram {
    pub fn record_latency(&mut self, latency_ms: u64) {
        self.0.saturating_record(latency_ms);
    }

    pub fn add_histogram(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the bounds are equal");
    }

    /// Returns the share of the latencies above `limit_ms`, or `None` if nothing was recorded.
    pub fn compute_share_above(&self, limit_ms: u64) -> Option<f64> {
        (!self.0.is_empty()).then(|| 1.0 - self.0.quantile_below(limit_ms))
    }

    /// Returns `None` if nothing was recorded.
    pub fn compute_percentiles(&self) -> Option<Percentiles> {
        (!self.0.is_empty()).then(|| Percentiles {
            count: self.0.len(),
            p50: self.0.value_at_quantile(0.5),
            p90: self.0.value_at_quantile(0.9),
            p99: self.0.value_at_quantile(0.99),
            p999: self.0.value_at_quantile(0.999),
            max: self.0.max(),
        })
    }
}

impl std::fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            p50,
            p90,
            p99,
            p999,
            max,
            ..
        } = self;
        write!(
            formatter,
            "p50 {p50}, p90 {p90}, p99 {p99}, p99.9 {p999}, max {max}"
        )
    }
}

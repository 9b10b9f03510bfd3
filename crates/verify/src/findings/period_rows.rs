//! Counts a sensor's rows in the period of the totals, without those of its margins.

use std::collections::BTreeMap;
use std::ops::Range;

use pastnet_evidence::{Reading, Verdict};
use pastnet_protocol::Payload;

use super::count_values;
use crate::stretches::{Stretch, StretchFinder};

/// The rows of one sensor in the period.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct PeriodRows {
    pub counts_by_site: BTreeMap<String, RowCounts>,
    /// The rows that are not verified.
    pub stretches: Vec<Stretch>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct RowCounts {
    /// The reason is empty for a verified row.
    pub by_reason: BTreeMap<&'static str, u64>,
    /// The verified rows whose value is missing.
    pub valueless_count: u64,
}

impl RowCounts {
    pub fn add_counts(&mut self, other: &Self) {
        for (reason, count) in &other.by_reason {
            *self.by_reason.entry(reason).or_default() += count;
        }
        self.valueless_count += other.valueless_count;
    }
}

pub(super) struct PeriodRowCounter {
    period_ms: Range<u64>,
    max_hold_ms: u64,
    counts_by_site: BTreeMap<String, RowCounts>,
    stretches: BTreeMap<Verdict, StretchFinder>,
}

fn count_missing_values(reading: &Reading) -> u64 {
    Payload::decode(&reading.payload).map_or(0, |payload| {
        payload.values().filter(Option::is_none).count() as u64
    })
}

impl PeriodRowCounter {
    pub fn new(period_ms: Range<u64>, max_hold_ms: u64) -> Self {
        Self {
            period_ms,
            max_hold_ms,
            counts_by_site: BTreeMap::new(),
            stretches: BTreeMap::new(),
        }
    }

    /// Adds readings of one verdict that were taken at `site`.
    pub fn add_run(&mut self, readings: &[Reading], site: &str) {
        let verdict = readings[0].verdict;
        let counts = self.counts_by_site.entry(site.to_owned()).or_default();
        let reason = verdict.reason().unwrap_or_default();
        let reason_count = counts.by_reason.entry(reason).or_default();
        for reading in readings {
            if reading.is_omitted || !self.period_ms.contains(&reading.timestamp_ms) {
                continue;
            }
            let row_count = count_values(reading);
            *reason_count += row_count;
            if verdict == Verdict::Verified {
                counts.valueless_count += count_missing_values(reading);
            } else if row_count > 0 {
                (self.stretches.entry(verdict))
                    .or_insert_with(|| StretchFinder::new(self.max_hold_ms))
                    .add_rows(verdict, reading.timestamp_ms, row_count);
            }
        }
    }

    pub fn finish(self) -> PeriodRows {
        PeriodRows {
            counts_by_site: self.counts_by_site,
            stretches: (self.stretches.into_values())
                .flat_map(StretchFinder::finish)
                .collect(),
        }
    }
}

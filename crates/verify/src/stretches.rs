//! The stretches of time in which a sensor's rows are not verified.

use pastnet_evidence::Verdict;
use serde::Serialize;

/// Beyond this many stretches of one verdict, the nearest ones are joined.
const MAX_STRETCH_COUNT: usize = 100;

/// Rows of one verdict and reason, with the first and last of their timestamps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Stretch {
    pub verdict: &'static str,
    pub reason: &'static str,
    pub first_timestamp_ms: u64,
    pub last_timestamp_ms: u64,
    pub row_count: u64,
}

impl Stretch {
    pub(crate) fn new(verdict: Verdict, timestamp_ms: u64, row_count: u64) -> Self {
        Self {
            verdict: verdict.name(),
            reason: verdict.reason().unwrap_or_default(),
            first_timestamp_ms: timestamp_ms,
            last_timestamp_ms: timestamp_ms,
            row_count,
        }
    }
}

/// Groups the rows of one verdict and reason into at most [`MAX_STRETCH_COUNT`] stretches.
pub(crate) struct StretchFinder {
    /// Rows that are at most this far apart share a stretch.
    max_distance_ms: u64,
    stretches: Vec<Stretch>,
}

impl StretchFinder {
    pub fn new(max_distance_ms: u64) -> Self {
        Self {
            max_distance_ms,
            stretches: Vec::new(),
        }
    }

    pub fn add_rows(&mut self, verdict: Verdict, timestamp_ms: u64, row_count: u64) {
        self.add_stretch(Stretch::new(verdict, timestamp_ms, row_count));
        while self.stretches.len() > MAX_STRETCH_COUNT {
            self.join_stretches();
            if self.stretches.len() > MAX_STRETCH_COUNT / 2 {
                self.max_distance_ms = self.max_distance_ms.saturating_mul(2);
            }
        }
    }

    fn add_stretch(&mut self, stretch: Stretch) {
        let distance_ms = self.max_distance_ms;
        match self.stretches.last_mut() {
            Some(last)
                if last.first_timestamp_ms <= stretch.first_timestamp_ms
                    && stretch.first_timestamp_ms
                        <= last.last_timestamp_ms.saturating_add(distance_ms) =>
            {
                last.last_timestamp_ms = last.last_timestamp_ms.max(stretch.last_timestamp_ms);
                last.row_count += stretch.row_count;
            }
            _ => self.stretches.push(stretch),
        }
    }

    /// Sorts the stretches by time, which the rows of a fork are not, and joins the near ones.
    fn join_stretches(&mut self) {
        let mut stretches = std::mem::take(&mut self.stretches);
        stretches.sort_by_key(|stretch| stretch.first_timestamp_ms);
        stretches
            .into_iter()
            .for_each(|stretch| self.add_stretch(stretch));
    }

    pub fn finish(mut self) -> Vec<Stretch> {
        self.join_stretches();
        self.stretches
    }
}

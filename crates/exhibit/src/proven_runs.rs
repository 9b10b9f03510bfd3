//! Finds the ranges in which some verified readings prove their own completeness.
//!
//! A sensor's verified readings have distinct indices, and timestamps that do not decrease with them. So
//! strictly between the first and the last timestamp of a run of consecutive indices, no other reading can
//! be verified, however late it arrives and whoever supplied the run.

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, Verdict};

/// A shorter run saves less than the further request to the stations costs.
const MIN_RUN_MS: u64 = 6 * 3_600_000;

/// A part of the range of a read. The parts follow each other without a gap.
#[derive(Debug, PartialEq, Eq)]
pub enum RangePart {
    /// All readings of the range, each of them verified.
    Proven(SensorRange, Vec<Reading>),
    /// Only the cell can tell what the range holds.
    Unproven(SensorRange),
}

pub(crate) struct RunFinder {
    /// What no part has covered yet.
    remaining: SensorRange,
    /// The readings of the present run that no part has, and at least its last one.
    run: Vec<Reading>,
    /// Whether a part has ended in the present run.
    is_run_started: bool,
    parts: Vec<RangePart>,
}

impl RunFinder {
    pub fn new(range: SensorRange) -> Self {
        Self {
            remaining: range,
            run: Vec::new(),
            is_run_started: false,
            parts: Vec::new(),
        }
    }

    /// Takes the readings of the next page, and returns the parts that they complete. Pages may be missing.
    pub fn add_readings(&mut self, readings: Vec<Reading>) -> Vec<RangePart> {
        self.run.reserve(readings.len());
        for reading in readings {
            let is_usable = reading.verdict == Verdict::Verified
                && self.remaining.contains(reading.timestamp_ms);
            let is_next = self.run.last().is_some_and(|last| {
                last.index.checked_add(1) == Some(reading.index)
                    && last.timestamp_ms <= reading.timestamp_ms
            });
            if !(is_usable && is_next) {
                self.split_run();
                self.run.clear();
                self.is_run_started = false;
            }
            if is_usable && self.remaining.contains(reading.timestamp_ms) {
                self.run.push(reading);
            }
        }
        self.split_run();
        std::mem::take(&mut self.parts)
    }

    /// Adds the parts up to the last timestamp of the run.
    fn split_run(&mut self) {
        let (Some(first), Some(last)) = (self.run.first(), self.run.last()) else {
            return;
        };
        let (first_ms, to_ms) = (first.timestamp_ms, last.timestamp_ms);
        if !self.is_run_started {
            if to_ms - first_ms < MIN_RUN_MS {
                return;
            }
            self.is_run_started = true;
            (self.run).drain(..self.run.partition_point(|it| it.timestamp_ms == first_ms));
            let range = self.take_range(first_ms + 1);
            self.parts.push(RangePart::Unproven(range));
        }
        if self.remaining.from_ms < to_ms {
            let rest = (self.run).split_off(self.run.partition_point(|it| it.timestamp_ms < to_ms));
            let (range, readings) = (
                self.take_range(to_ms),
                std::mem::replace(&mut self.run, rest),
            );
            self.parts.push(RangePart::Proven(range, readings));
        }
    }

    fn take_range(&mut self, to_ms: u64) -> SensorRange {
        let range = SensorRange {
            to_ms,
            ..self.remaining
        };
        self.remaining.from_ms = to_ms;
        range
    }

    /// Returns the last part, which is never proven.
    pub fn finish(&self) -> RangePart {
        RangePart::Unproven(self.remaining)
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::test_support::SENSOR;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    fn create_reading(index: u32, timestamp_ms: u64) -> Reading {
        Reading {
            index,
            timestamp_ms,
            payload: Default::default(),
            verdict: Verdict::Verified,
            received_at_s: Some(2),
            is_omitted: false,
            is_anchored: true,
            facts: None,
        }
    }

    #[test]
    fn proven_part_has_every_reading_of_its_range_whatever_the_archive_lacks() {
        let mut proven_count = 0;
        for seed in 0..200 {
            let (random, mut time_ms) = (&mut ChaCha8Rng::seed_from_u64(seed), 0);
            let all = Vec::from_iter((0..300).map(|index| {
                time_ms += random.random_range(0..3) * HOUR_MS;
                create_reading(index, time_ms)
            }));
            let mut archived = all.clone();
            archived.retain(|_| random.random_ratio(49, 50));
            for reading in archived.iter_mut().filter(|_| random.random_ratio(1, 50)) {
                reading.verdict = Verdict::NotariesCompromised;
            }
            let range = SensorRange::new(SENSOR, 10 * HOUR_MS, 250 * HOUR_MS);
            let mut finder = RunFinder::new(range);
            let pages = archived.chunks(random.random_range(1..60));
            let mut parts =
                Vec::from_iter(pages.flat_map(|page| finder.add_readings(page.to_vec())));
            parts.push(finder.finish());
            let mut end_ms = range.from_ms;
            for part in &parts {
                let (RangePart::Proven(range, _) | RangePart::Unproven(range)) = part;
                assert!(
                    range.from_ms == end_ms && range.from_ms < range.to_ms,
                    "seed {seed}"
                );
                end_ms = range.to_ms;
                if let RangePart::Proven(_, readings) = part {
                    let expected = all.iter().filter(|it| range.contains(it.timestamp_ms));
                    assert!(expected.eq(readings), "seed {seed}");
                    proven_count += readings.len();
                }
            }
            assert_eq!(end_ms, range.to_ms);
        }
        assert!(proven_count > 200 * 150, "{proven_count}");
    }
}

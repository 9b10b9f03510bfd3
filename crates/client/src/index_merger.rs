//! Puts the rows of a sensor's pages, which are split by time, into index order.
//!
//! Certified readings ascend in both index and time, so only the others can be on the wrong page. A first
//! pass collects those, and each page then gets the ones up to its last certified reading.

use pastnet_evidence::{Reading, Registry, Verdict, VerdictContext};

use crate::Series;

/// The uncertified readings of one sensor's whole range.
#[derive(Default)]
pub struct IndexMerger {
    /// Ascending, with their facts.
    readings: Vec<Reading>,
    /// The earlier pages have had the uncertified readings up to this one.
    limit: Option<Reading>,
}

fn sort_readings(readings: &mut Vec<Reading>) {
    readings.sort_by(|left, right| left.as_reading_ref().cmp(&right.as_reading_ref()));
    readings.dedup_by(|later, earlier| later.as_reading_ref() == earlier.as_reading_ref());
}

impl IndexMerger {
    /// Keeps those of `readings` that have facts and no certificate.
    pub fn new(mut readings: Vec<Reading>) -> Self {
        readings.retain(|reading| !reading.is_certified() && reading.facts.is_some());
        sort_readings(&mut readings);
        Self {
            readings,
            limit: None,
        }
    }

    /// Makes the next page continue after `last_returned`, because the rest of the previous one is read again.
    pub fn rewind(&mut self, last_returned: Option<Reading>) {
        self.limit = last_returned;
    }

    /// Returns the number of collected readings up to `limit`.
    fn count_readings(&self, limit: Option<&Reading>) -> usize {
        limit.map_or(0, |limit| {
            (self.readings).partition_point(|own| own.as_reading_ref() <= limit.as_reading_ref())
        })
    }

    /// Exchanges the uncertified readings of `series`, the sensor's next page, for those that belong there.
    /// `as_of_ms` is that of the page, or `None` without a quorum. A reading that the first pass lacked is
    /// later than the as-of time of that pass, and is left out if it belongs to another page.
    pub fn merge_series(
        &mut self,
        series: &mut Series,
        (registry, as_of_ms): (&Registry, Option<u64>),
        is_last: bool,
    ) {
        let (range, readings) = (series.get_range(), &mut series.readings);
        let start = self.count_readings(self.limit.as_ref());
        let last_certified = readings.iter().rfind(|reading| reading.is_certified());
        let limit = (last_certified.into_iter().chain(&self.limit))
            .max_by_key(|reading| reading.as_reading_ref())
            .cloned();
        let end = match is_last {
            true => self.readings.len(),
            false => self.count_readings(limit.as_ref()),
        };
        let previous_limit = std::mem::replace(&mut self.limit, limit);
        let is_within = |reading: &Reading, limit: &Option<Reading>| {
            (limit.as_ref()).is_some_and(|limit| reading.as_reading_ref() <= limit.as_reading_ref())
        };
        readings.retain(|reading| {
            if reading.is_certified() {
                return true;
            }
            if reading.verdict == Verdict::Conflict
                && let Some(index) = Reading::find_index(&self.readings, reading.as_reading_ref())
                && let Some(facts) = &mut self.readings[index].facts
            {
                facts.is_refuted = true;
            }
            !is_within(reading, &previous_limit) && (is_last || is_within(reading, &self.limit))
        });
        let is_trusted = |reading: &&Reading| {
            reading.is_certified() && reading.verdict != Verdict::NotariesCompromised
        };
        let mut trusted_indices = readings.iter().filter(is_trusted).map(|own| own.index);
        let first_index = trusted_indices.next();
        let last_index = trusted_indices.next_back().or(first_index);
        let context = VerdictContext::new(registry, range.sensor, as_of_ms.unwrap_or(0));
        let count = readings.len();
        let collected = self.readings[start..end].iter();
        for mut facts in collected.filter_map(|reading| reading.facts.clone()) {
            if range.contains(facts.timestamp_ms) {
                continue;
            }
            facts.is_refuted |= match facts.timestamp_ms < range.from_ms {
                true => first_index.is_some_and(|index| index <= facts.index),
                false => last_index.is_some_and(|index| index >= facts.index),
            };
            let mut reading = context.evaluate(&facts);
            reading.verdict = as_of_ms.map_or(Verdict::NoQuorum, |_| reading.verdict);
            reading.facts = Some(facts);
            readings.push(reading);
        }
        if readings.len() > count {
            sort_readings(readings);
        }
    }
}

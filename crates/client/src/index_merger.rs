//! Puts the rows of a sensor's pages, which are split by time, into index order.
//!
//! Certified readings ascend in both index and time, so only the others can be on the wrong page. A first
//! pass collects those, and each page then gets the ones up to its last certified reading.
//! The pass and a page have different times and quorums, so a reading can be certified in only one of them.

use pastnet_evidence::{Reading, ReadingFacts, Registry, Verdict, VerdictContext};
use pastnet_protocol::SensorId;

use crate::Series;

/// Bounds the memory that a station can fill with readings that it has hidden from the first pass. Further
/// ones stay on their own page.
const MAX_DEFERRED_READINGS: usize = 65_536;

/// The uncertified readings of one sensor's whole range.
#[derive(Default)]
pub struct IndexMerger {
    /// Ascending, with their facts.
    readings: Vec<Reading>,
    /// The earlier pages have had the uncertified readings up to this one.
    limit: Option<Reading>,
    /// The number of `readings` that are from a page, and not from the first pass.
    deferred_count: usize,
}

fn sort_readings(readings: &mut Vec<Reading>) {
    readings.sort_by(|left, right| left.as_reading_ref().cmp(&right.as_reading_ref()));
    readings.dedup_by(|later, earlier| later.as_reading_ref() == earlier.as_reading_ref());
}

/// Returns facts that give the uncertified `reading` its row. A page from the stations has none.
fn derive_facts(registry: &Registry, sensor: SensorId, reading: &Reading) -> Box<ReadingFacts> {
    let is_refuted = reading.verdict == Verdict::Conflict;
    let stations = (registry.list_tenures(sensor.cell()).iter()).map(|tenure| tenure.station);
    Box::new(ReadingFacts {
        index: reading.index,
        timestamp_ms: reading.timestamp_ms,
        payload: reading.payload.clone(),
        is_refuted,
        has_witness_mismatch: reading.verdict == Verdict::WitnessMismatch,
        has_forked: is_refuted && !reading.is_omitted,
        listing_stations: stations.filter(|_| !reading.is_omitted).collect(),
        ..ReadingFacts::default()
    })
}

impl IndexMerger {
    /// Keeps those of `readings` that have facts and no certificate.
    pub fn new(mut readings: Vec<Reading>) -> Self {
        readings.retain(|reading| !reading.is_certified() && reading.facts.is_some());
        sort_readings(&mut readings);
        Self {
            readings,
            ..Self::default()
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
    /// deferred if it belongs to a later page. If it belongs to an earlier one, it cannot have had a certificate,
    /// so it is later than the as-of time of that pass, and is left out.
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
        let mut deferred = Vec::new();
        readings.retain(|reading| {
            if reading.is_certified() {
                return true;
            }
            let collected_index = Reading::find_index(&self.readings, reading.as_reading_ref());
            if reading.verdict == Verdict::Conflict
                && let Some(index) = collected_index
                && let Some(facts) = &mut self.readings[index].facts
            {
                facts.is_refuted = true;
            }
            if is_last || is_within(reading, &self.limit) {
                return !is_within(reading, &previous_limit);
            }
            if collected_index.is_none() {
                if self.deferred_count == MAX_DEFERRED_READINGS {
                    return true;
                }
                self.deferred_count += 1;
                let mut reading = reading.clone();
                reading.facts = (reading.facts.take())
                    .or_else(|| Some(derive_facts(registry, range.sensor, &reading)));
                deferred.push(reading);
            }
            false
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
        if !deferred.is_empty() {
            self.readings.append(&mut deferred);
            sort_readings(&mut self.readings);
        }
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::test_support::{SENSOR, START_MS, TestCell, TestReading};
    use pastnet_protocol::StationId;

    use super::*;

    fn get_time_ms(index: u32) -> u64 {
        START_MS + 1000 * u64::from(index)
    }

    /// Returns the facts of an uncertified reading that one station lists.
    fn create_facts(index: u32) -> ReadingFacts {
        ReadingFacts {
            index,
            timestamp_ms: get_time_ms(index),
            payload: TestReading::new(0).payload[..].into(),
            listing_stations: [StationId(0)].into_iter().collect(),
            ..ReadingFacts::default()
        }
    }

    fn create_certified_facts(index: u32) -> ReadingFacts {
        let time_s = Some((get_time_ms(index) / 1000) as u32 + 1);
        ReadingFacts {
            proven_s: time_s,
            listed_s: time_s,
            ..create_facts(index)
        }
    }

    /// Returns the readings of `pages` before and after a merger whose first pass had `collected`.
    fn merge_pages(collected: &[ReadingFacts], pages: &[&[ReadingFacts]]) -> [Vec<Reading>; 2] {
        let registry = TestCell::new(1).registry;
        let context = VerdictContext::new(&registry, SENSOR, START_MS);
        let evaluate_with_facts = |facts: &ReadingFacts| Reading {
            facts: Some(Box::new(facts.clone())),
            ..context.evaluate(facts)
        };
        let mut merger = IndexMerger::new(collected.iter().map(evaluate_with_facts).collect());
        let (mut original, mut merged) = (Vec::new(), Vec::new());
        for (index, page) in pages.iter().enumerate() {
            let mut series = Series {
                sensor: SENSOR,
                from_ms: page[0].timestamp_ms,
                to_ms: page[page.len() - 1].timestamp_ms + 1,
                readings: page.iter().map(|facts| context.evaluate(facts)).collect(),
            };
            original.extend_from_slice(&series.readings);
            let is_last = index + 1 == pages.len();
            merger.merge_series(&mut series, (&registry, Some(START_MS)), is_last);
            merged.append(&mut series.readings);
        }
        merged.iter_mut().for_each(|reading| reading.facts = None);
        [original, merged]
    }

    #[test]
    fn a_page_end_keeps_the_uncertified_readings_that_the_first_pass_lacked() {
        let refuted = |index, has_forked| ReadingFacts {
            is_refuted: true,
            has_forked,
            ..create_facts(index)
        };
        let mismatched = ReadingFacts {
            has_witness_mismatch: true,
            ..create_facts(5)
        };
        let unlisted = ReadingFacts {
            listing_stations: Default::default(),
            ..create_facts(6)
        };
        let [expected, merged] = merge_pages(
            &[create_facts(1), create_certified_facts(2)],
            &[
                &[create_certified_facts(0), create_facts(1), create_facts(2)],
                &[refuted(3, false), refuted(4, true), mismatched, unlisted],
                &[create_certified_facts(7), create_facts(8)],
                &[create_facts(9)],
            ],
        );
        assert_eq!(merged, expected);
    }

    #[test]
    fn readings_beyond_the_deferral_limit_stay_on_their_page() {
        let count = MAX_DEFERRED_READINGS as u32 + 1;
        let first_page = Vec::from_iter((0..count).map(create_facts));
        let [_, merged] = merge_pages(&[], &[&first_page, &[create_facts(count)]]);
        let expected = [count - 1].into_iter().chain(0..count - 1).chain([count]);
        assert!(merged.iter().map(|reading| reading.index).eq(expected));
    }
}

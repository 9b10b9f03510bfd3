//! The stored readings of closed spans, by sensor and hour, and their rollups, by sensor and day.

use std::collections::BTreeMap;
use std::ops::Range;

use pastnet_evidence::{LeafRef, LeafWriter, Reading, UNCERTIFIED, Verdict};
use pastnet_follow::{Position, Span};
use pastnet_protocol::SensorId;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::basis::Basis;
use super::database::{Database, Entry};
use crate::parameters::VerdictSet;
use crate::statistics::Statistics;

pub const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
/// The lengths of the intervals that have rollups, descending. They are aligned to the Unix epoch.
pub const ROLLUP_LENGTHS_MS: [u64; 2] = [DAY_MS, HOUR_MS];
/// A verdict is stored as its index here.
const STORED_VERDICTS: [Verdict; 9] = [
    Verdict::Verified,
    Verdict::AfterCompromise,
    Verdict::ReceivedAfterCompromise,
    Verdict::Conflict,
    Verdict::ClockUnknown,
    Verdict::NotariesCompromised,
    Verdict::Expired,
    Verdict::Late,
    Verdict::Retired,
];

pub fn get_position(reading: &Reading) -> Position {
    Position::from_reading(reading.as_reading_ref())
}

/// Returns whether the verdict of `reading` holds for as long as its [`Basis`] does.
pub fn is_final(reading: &Reading) -> bool {
    STORED_VERDICTS.contains(&reading.verdict)
}

/// Returns the latest time of `reading` that a record can be compared with.
pub fn get_latest_time_ms(reading: &Reading) -> u64 {
    let received_ms = reading
        .received_at_s
        .map(|received_s| u64::from(received_s) * 1000 + 999);
    reading.timestamp_ms.max(received_ms.unwrap_or(0))
}

/// Readings with final verdicts, in the encoding of a leaf.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PackedReadings {
    #[serde(with = "serde_bytes")]
    leaf: Vec<u8>,
    /// Runs of readings with one verdict and one `is_omitted`.
    runs: Vec<((u8, bool), u32)>,
}

impl PackedReadings {
    /// Packs `readings`, which are final and in leaf order.
    pub fn pack(readings: &[Reading]) -> Self {
        let mut leaf = LeafWriter::new(SensorId(0));
        for reading in readings {
            leaf.push(
                reading.as_reading_ref(),
                reading.received_at_s.unwrap_or(UNCERTIFIED),
            );
        }
        let get_class = |reading: &Reading| {
            let index = STORED_VERDICTS
                .iter()
                .position(|verdict| *verdict == reading.verdict);
            (
                index.expect("the reading is final") as u8,
                reading.is_omitted,
            )
        };
        let runs = readings.chunk_by(|first, second| get_class(first) == get_class(second));
        Self {
            leaf: leaf.finish(),
            runs: runs
                .map(|run| (get_class(&run[0]), run.len() as u32))
                .collect(),
        }
    }

    pub fn unpack(&self) -> impl Iterator<Item = Reading> {
        let classes = (self.runs.iter())
            .flat_map(|(class, count)| std::iter::repeat_n(*class, *count as usize));
        let entries = LeafRef::parse(&self.leaf)
            .into_iter()
            .flat_map(|leaf| leaf.iter());
        entries
            .zip(classes)
            .map(|((reading, received_s), (verdict, is_omitted))| Reading {
                index: reading.index,
                timestamp_ms: reading.timestamp_ms,
                payload: reading.payload.into(),
                verdict: STORED_VERDICTS[usize::from(verdict)],
                received_at_s: Some(received_s).filter(|received_s| *received_s != UNCERTIFIED),
                is_omitted,
                is_anchored: pastnet_evidence::is_certified(received_s),
                facts: None,
            })
    }
}

/// All readings of one sensor in some spans.
#[derive(Clone, Debug, Default)]
pub struct Coverage {
    pub spans: RangeSet<Position>,
    pub readings: Vec<Reading>,
}

impl Coverage {
    /// Adds those parts of `spans` that lie in `limit` and are not covered yet, with their `readings`.
    pub fn add_readings<'a>(
        &mut self,
        limit: &Span,
        spans: impl IntoIterator<Item = &'a Span>,
        readings: impl IntoIterator<Item = Reading>,
    ) {
        let clipped = spans
            .into_iter()
            .map(|span| span.start.max(limit.start)..span.end.min(limit.end));
        let added: Vec<Span> = (clipped.filter(|span| !span.is_empty()))
            .flat_map(|span| self.spans.gaps(&span).collect::<Vec<_>>())
            .collect();
        if !added.is_empty() {
            let is_added = |reading: &Reading| {
                added
                    .iter()
                    .any(|span| span.contains(&get_position(reading)))
            };
            self.readings.extend(readings.into_iter().filter(is_added));
            self.spans.extend(added);
        }
    }

    /// Puts the readings in the order of a leaf and of a page.
    pub fn sort_readings(&mut self) {
        (self.readings)
            .sort_by(|first, second| first.as_reading_ref().cmp(&second.as_reading_ref()));
    }
}

/// What the verdicts of an entry rest on.
#[derive(Default, Serialize, Deserialize)]
struct Validity {
    latest_ms: u64,
    basis: Basis,
}

impl Validity {
    fn holds_under(&self, basis: &Basis) -> bool {
        basis.restrict(self.latest_ms) == self.basis
    }

    fn extend_to(&mut self, latest_ms: u64, basis: &Basis) {
        self.latest_ms = self.latest_ms.max(latest_ms);
        self.basis = basis.restrict(self.latest_ms);
    }
}

/// The closed spans of one hour.
#[derive(Default, Serialize, Deserialize)]
struct Hour {
    validity: Validity,
    spans: Vec<Span>,
    readings: PackedReadings,
}

impl Entry for Hour {
    const KIND: u8 = 1;
}

/// For each wholly closed hour of one day, the statistics of each channel's verified values.
#[derive(Default, Serialize, Deserialize)]
struct Day {
    validity: Validity,
    hours: BTreeMap<u8, Vec<Statistics>>,
}

impl Entry for Day {
    const KIND: u8 = 2;
}

/// The statistics of a [`Day`] that has all of its hours.
#[derive(Serialize, Deserialize)]
struct DayTotal {
    validity: Validity,
    channels: Vec<Statistics>,
}

impl Entry for DayTotal {
    const KIND: u8 = 6;
}

/// One sensor's entries that hold under `basis`.
pub struct History<'a> {
    pub database: &'a mut Database,
    pub sensor: SensorId,
    pub basis: &'a Basis,
}

impl History<'_> {
    /// Stores `closed`, whose readings are final and ascend in time.
    pub fn store_readings(&mut self, closed: &Coverage, sample_period_ms: u64) {
        let mut remaining = closed.readings.as_slice();
        let spans = closed
            .spans
            .iter()
            .map(|span| Position::cover_span(self.sensor, span));
        let hours: RangeSet<u64> = spans
            .map(|range| range.from_ms / HOUR_MS..range.to_ms.div_ceil(HOUR_MS))
            .collect();
        let mut rollups = Vec::new();
        for hour in hours.into_iter().flatten() {
            let limit = Position::convert_time_range(hour * HOUR_MS..(hour + 1) * HOUR_MS);
            let count = remaining.partition_point(|reading| get_position(reading) < limit.end);
            let mut merged = Coverage::default();
            let readings = remaining.split_off(..count).unwrap_or_default();
            merged.add_readings(
                &limit,
                closed.spans.overlapping(&limit),
                readings.iter().cloned(),
            );
            let stored = self.database.get_entry::<Hour>(self.sensor.0, hour);
            let mut entry = stored
                .filter(|entry| entry.validity.holds_under(self.basis))
                .unwrap_or_default();
            merged.add_readings(&limit, &entry.spans, entry.readings.unpack());
            merged.sort_readings();
            // A declaration of any time decides whether default output shows an uncertified reading.
            let get_time_ms = |reading: &Reading| {
                if reading.is_certified() {
                    get_latest_time_ms(reading)
                } else {
                    u64::MAX
                }
            };
            let latest_ms = merged.readings.iter().map(get_time_ms).max();
            entry.validity.extend_to(latest_ms.unwrap_or(0), self.basis);
            (entry.spans, entry.readings) = (
                merged.spans.into_iter().collect(),
                PackedReadings::pack(&merged.readings),
            );
            self.database.put_entry(self.sensor.0, hour, &entry);
            if entry.spans == [limit] {
                let statistics =
                    Statistics::compute(&merged.readings, VerdictSet::VERIFIED, sample_period_ms);
                rollups.push((hour, entry.validity.latest_ms, statistics));
            }
        }
        for rollups in rollups.chunk_by_mut(|first, second| first.0 / 24 == second.0 / 24) {
            let day = rollups[0].0 / 24;
            let stored = self.database.get_entry::<Day>(self.sensor.0, day);
            let mut entry = stored
                .filter(|entry| entry.validity.holds_under(self.basis))
                .unwrap_or_default();
            for (hour, latest_ms, statistics) in rollups {
                entry.validity.extend_to(*latest_ms, self.basis);
                entry
                    .hours
                    .insert((*hour % 24) as u8, std::mem::take(statistics));
            }
            self.database.put_entry(self.sensor.0, day, &entry);
            if entry.hours.len() == 24 {
                let mut total = DayTotal {
                    validity: entry.validity,
                    channels: Vec::new(),
                };
                for later in entry.hours.values() {
                    Statistics::append_channels(&mut total.channels, later, sample_period_ms);
                }
                self.database.put_entry(self.sensor.0, day, &total);
            }
        }
    }

    /// Adds the stored readings in `limit` to `coverage`, until it has about `max_count`. Returns the
    /// time before which all have been added.
    pub fn load_readings(
        &mut self,
        limit: &Span,
        coverage: &mut Coverage,
        max_count: usize,
    ) -> u64 {
        let range = Position::cover_span(self.sensor, limit);
        let mut until_ms = range.to_ms;
        let hours = range.from_ms / HOUR_MS..range.to_ms.div_ceil(HOUR_MS);
        self.database
            .visit_entries(self.sensor.0, hours, |hour, entry: Hour| {
                if entry.validity.holds_under(self.basis) {
                    coverage.add_readings(limit, &entry.spans, entry.readings.unpack());
                }
                if coverage.readings.len() >= max_count {
                    until_ms = until_ms.min((hour + 1) * HOUR_MS);
                }
                coverage.readings.len() < max_count
            });
        until_ms
    }

    /// Passes the start and the statistics of each rollup within `range_ms` to `visit`. `length_ms` is
    /// one of [`ROLLUP_LENGTHS_MS`].
    pub fn visit_rollups(
        &mut self,
        range_ms: &Range<u64>,
        length_ms: u64,
        mut visit: impl FnMut(u64, Vec<Statistics>),
    ) {
        let indices = range_ms.start.div_ceil(length_ms)..range_ms.end / length_ms;
        if indices.is_empty() {
            return;
        } else if length_ms == DAY_MS {
            return self
                .database
                .visit_entries(self.sensor.0, indices, |day, entry: DayTotal| {
                    if entry.validity.holds_under(self.basis) {
                        visit(day * DAY_MS, entry.channels);
                    }
                    true
                });
        }
        let days = indices.start / 24..indices.end.div_ceil(24);
        self.database
            .visit_entries(self.sensor.0, days, |day, entry: Day| {
                if entry.validity.holds_under(self.basis) {
                    for (hour, statistics) in entry.hours {
                        let index = day * 24 + u64::from(hour);
                        if indices.contains(&index) {
                            visit(index * HOUR_MS, statistics);
                        }
                    }
                }
                true
            });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scan::create_test_reading;

    #[test]
    fn a_day_has_a_rollup_once_all_of_its_hours_are_stored() {
        let directory = tempfile::tempdir().unwrap();
        let mut history = History {
            database: &mut Database::open(directory.path().join("cell.sqlite"), b"key").unwrap(),
            sensor: SensorId(0),
            basis: &Basis::default(),
        };
        let readings: Vec<Reading> = (0..60)
            .map(|index| {
                let value = (index % 7).to_string();
                create_test_reading(
                    index as _,
                    index * HOUR_MS / 2,
                    Some(&value),
                    Verdict::Verified,
                )
            })
            .collect();
        let list_rollups = |history: &mut History, range_ms, length_ms| {
            let mut rollups = Vec::new();
            history.visit_rollups(&range_ms, length_ms, |start_ms, channels| {
                rollups.push((start_ms, channels))
            });
            rollups
        };
        for (hours, day_count) in [(0..23, 0), (23..30, 1)] {
            let span = Position::convert_time_range(hours.start * HOUR_MS..hours.end * HOUR_MS);
            let mut closed = Coverage::default();
            closed.add_readings(&span, [&span], readings.iter().cloned());
            history.store_readings(&closed, HOUR_MS);
            assert_eq!(
                list_rollups(&mut history, 0..u64::MAX, DAY_MS).len(),
                day_count
            );
            assert_eq!(
                list_rollups(&mut history, 1..u64::MAX, HOUR_MS).len() as u64,
                hours.end - 1
            );
        }
        let expected = Statistics::compute(&readings[..48], VerdictSet::VERIFIED, HOUR_MS);
        assert_eq!(
            list_rollups(&mut history, 0..DAY_MS, DAY_MS),
            [(0, expected)]
        );
        assert_eq!(list_rollups(&mut history, 0..DAY_MS - 1, DAY_MS), []);
    }
}

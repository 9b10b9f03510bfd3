//! Collects the windows that have a valid witness and yet seem to contradict a binding reading.
//!
//! Captured stations can supply blocks and hope that some combination matches a witness. One such
//! match must not declare an honest sensor, so each sensor counts the combinations that were tried.

use std::ops::Range;

use pastnet_protocol::{ReadingRef, SensorId};

use super::Series;
use super::witness::ValidWindow;
use crate::ledger::row::{Row, Source, flag};
use crate::ledger::{CellState, IndexRange, Ledger};

/// Up to this many guesses since the start of the process, one window suffices. 40,000 sensors with
/// 7 notaries each and a start every day for ten years allow 2^44 guesses, of 2^64.
const MAX_SINGLE_WINDOW_GUESSES: u64 = 1 << 14;
/// Beyond that, several windows must together match by chance with a probability below 2^-80.
pub const PROOF_BITS: u32 = 80;
/// The most windows of one sensor that await their confirmation.
const MAX_QUEUED_WINDOWS: usize = 4;
/// With a shorter witness, a fork is only marked in listings.
const MIN_WITNESS_LENGTH: u8 = 8;
/// The pruned conflicts that are cached of each source. Its junk evicts no other's.
const MAX_CACHED_CONFLICTS: usize = 128;

/// The combinations of one sensor's blocks that were compared with this slot's witnesses.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Guesses {
    failed_count: u64,
    /// The most combinations of one search that found a match, be it vouched for or suspect.
    max_matched_count: u64,
}

impl Guesses {
    pub fn record_search(&mut self, combination_count: u64, has_match: bool) {
        let failed_count = combination_count.saturating_sub(has_match.into());
        self.failed_count = self.failed_count.saturating_add(failed_count);
        if has_match {
            self.max_matched_count = self.max_matched_count.max(combination_count);
        }
    }
}

/// A reading whose window had a valid witness.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SuspectReading {
    pub index: u32,
    pub timestamp_ms: u64,
    pub payload: Vec<u8>,
    /// The latest timestamp of a reading that this slot vouched for and that contradicts this one.
    pub vouched_conflict_ms: Option<u64>,
}

impl SuspectReading {
    pub fn as_reading(&self) -> ReadingRef<'_> {
        ReadingRef {
            index: self.index,
            timestamp_ms: self.timestamp_ms,
            payload: &self.payload,
        }
    }

    /// Returns true if one sensor cannot have taken both this reading and `other`.
    pub fn contradicts(&self, other: ReadingRef<'_>) -> bool {
        match self.index.cmp(&other.index) {
            std::cmp::Ordering::Less => self.timestamp_ms > other.timestamp_ms,
            std::cmp::Ordering::Equal => self.as_reading() != other,
            std::cmp::Ordering::Greater => self.timestamp_ms < other.timestamp_ms,
        }
    }
}

/// A window with a valid witness. It is evidence of a fork if a binding reading contradicts one of its.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SuspectWindow {
    pub readings: Vec<SuspectReading>,
    /// The negative binary logarithm of the probability that it or that vouch matched by chance, or
    /// [`PROOF_BITS`] while the sensor has had too few guesses for that.
    pub bits: u32,
}

/// Records that `window` is valid and cannot be vouched for.
pub(super) fn add_suspect_window(series: &mut Series, state: &mut CellState, window: &ValidWindow) {
    let is_unchallenged = series.guesses.failed_count <= MAX_SINGLE_WINDOW_GUESSES;
    let copy_reading = |row_index: &usize| {
        let reading = series.rows[*row_index].reading();
        let mut suspect = SuspectReading {
            index: reading.index,
            timestamp_ms: reading.timestamp_ms,
            payload: reading.payload.to_vec(),
            vouched_conflict_ms: None,
        };
        // After many guesses the vouch may be the chance match. At another index it would contradict
        // any number of windows, which would not be independent evidence.
        let mut conflicts = series.rows.iter().rev().filter(|row| {
            row.has(flag::VOUCHED)
                && (is_unchallenged || row.index == suspect.index)
                && suspect.contradicts(row.reading())
        });
        suspect.vouched_conflict_ms = conflicts.next().map(|row| row.timestamp_ms);
        suspect
    };
    let readings = Vec::from_iter(window.readings.iter().map(copy_reading));
    let is_open = |reading: &SuspectReading| !series.is_closed(reading.index);
    if readings.iter().all(is_open)
        || readings
            .iter()
            .any(|reading| reading.vouched_conflict_ms.is_some())
    {
        series.has_forked = true;
    } else if !series.has_forked {
        (state.possible_forks).insert(series.sensor, readings.clone());
    }
    let witness_length = series.layout.witness_length;
    if witness_length < MIN_WITNESS_LENGTH {
        return;
    }
    let guess_bits = series.guesses.max_matched_count.next_power_of_two().ilog2() + 1;
    let window = SuspectWindow {
        readings,
        bits: match is_unchallenged {
            true => PROOF_BITS,
            false => (8 * u32::from(witness_length)).saturating_sub(guess_bits),
        },
    };
    let queued = state.suspects.entry(series.sensor).or_default();
    if queued.len() < MAX_QUEUED_WINDOWS && !queued.contains(&window) {
        queued.push(window);
    }
}

impl Series {
    /// Caches the conflicts that are about to be pruned, because an uncertified seal holds no witness.
    pub(super) fn cache_conflicts(&self, state: &mut CellState) {
        for row in self.rows.iter().filter(|_| !self.has_forked) {
            if row.has(flag::IN_UNCERTIFIED_SEAL) && self.is_conflict(row) {
                let cache = &mut state.cached_conflicts[usize::from(row.source.get_slot())];
                cache.drain(..cache.len().saturating_sub(MAX_CACHED_CONFLICTS - 1));
                cache.push((self.sensor, row.clone()));
            }
        }
    }

    /// Gives this sensor's cached conflicts their rows again, since a new block may complete their window.
    pub(super) fn restore_conflicts(&mut self, state: &mut CellState, monotonic_ms: u64) {
        let caches = state.cached_conflicts.iter_mut();
        let cached = caches.flat_map(|cache| cache.extract_if(.., |entry| entry.0 == self.sensor));
        for (_, mut row) in Vec::from_iter(cached) {
            self.unpack_rows(row.index, row.index);
            if let Err(row_offset) = self.find_reading(row.reading()) {
                state.quotas.acquire(&mut row, &mut self.usage);
                self.insert_row(row_offset, row, state.rules.slot, monotonic_ms);
                state.row_count += 1;
            }
        }
    }
}

impl Ledger {
    /// Removes and returns a window that ends in a new block and lacks readings that were pruned,
    /// with an estimate of its timestamps. Each source has at most one.
    pub fn pop_pruned_window(&mut self) -> Option<(IndexRange, Range<u64>)> {
        let mut arrivals = std::iter::from_fn(|| self.state.closed_arrivals.pop_first());
        let quorum = self.state.rules.quorum;
        arrivals.find_map(|(_, (sensor, last_index))| {
            let series = &self.series[sensor.number() as usize];
            let closed = series.closed.find(last_index)?;
            let length = u32::from(series.layout.get_max_window_length());
            let first_index = last_index
                .saturating_sub(length - 1)
                .max(closed.first_index);
            let is_pruned =
                |index| !(series.get_rows(index, index).iter()).any(|row| row.is_settled(quorum));
            let estimate_ms = |index: u32| {
                let age_ms = series
                    .sample_period_ms
                    .saturating_mul((closed.last_index - index).into());
                closed.last_ms.saturating_sub(age_ms).max(closed.first_ms)
            };
            let range = IndexRange {
                sensor,
                first_index,
                last_index,
            };
            let timestamps = estimate_ms(first_index)..estimate_ms(last_index).saturating_add(1);
            (first_index..=last_index)
                .any(is_pruned)
                .then_some((range, timestamps))
        })
    }

    /// Gives the sealed `reading` of `sensor` a row again, until the next pruning.
    pub fn restore_sealed_reading(&mut self, sensor: SensorId, reading: ReadingRef<'_>) {
        self.update_series(sensor, |series, state| {
            series.unpack_rows(reading.index, reading.index);
            if let Err(row_offset) = series.find_reading(reading) {
                let mut row = Row::new(reading, None, Source::Testimony(state.rules.slot), 0);
                row.mark_sealed();
                series.insert_row(row_offset, row, state.rules.slot, 0);
                state.row_count += 1;
                series.queue_if_changed(state);
            }
        });
    }
}

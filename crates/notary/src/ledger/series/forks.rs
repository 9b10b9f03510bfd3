//! Collects the windows that have a valid witness and yet seem to contradict a binding reading.
//!
//! Captured stations can supply blocks and hope that some combination matches a witness. One such
//! match must not declare an honest sensor, so each sensor counts the combinations that were tried.

use std::collections::BTreeMap;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{CompromiseCause, SlotId};
use pastnet_protocol::{MAX_SLOTS, SensorId};
use pastnet_storage::Leaf;

use super::refused::RefusedBlocks;
use super::witness::{Branch, ValidWindow};
use super::{OpenWindow, Series};
use crate::ledger::row::{Row, flag};
use crate::ledger::{Arrival, CellState, Ledger};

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
/// Skipped samples and bursts move a reading from its estimated time: by a minute, an hour or two days.
const LOOKUP_MARGINS_MS: [u64; 3] = [60_000, 3_600_000, 172_800_000];

/// What the ledger has found for the alarm's detector.
#[derive(Default)]
pub struct AlarmQueues {
    pub suspects: BTreeMap<SensorId, Vec<SuspectWindow>>,
    /// See [`Ledger::list_observations`]. They stay after the declaration, which a replacement can void.
    pub(super) observations: BTreeMap<(SensorId, CompromiseCause), (u32, u64)>,
    /// The sensor and index of each slot's latest block at a closed index.
    pub(super) closed_arrivals: BTreeMap<SlotId, (SensorId, u32)>,
    /// The latest conflicts that were pruned, by the slot of their source.
    pub(super) cached_conflicts: [Vec<(SensorId, Row)>; MAX_SLOTS],
    /// By origin.
    pub(super) refused_blocks: [RefusedBlocks; MAX_SLOTS],
}

/// The combinations of one sensor's blocks that were compared with this slot's witnesses.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Guesses {
    pub failed_count: u64,
    /// The most combinations of one search that found a match, be it vouched for or suspect.
    max_matched_count: u64,
    /// The time of the withdrawal that restarted the counts: only later readings can prove a fork.
    pub cleared_ms: u64,
    /// The highest index of a vouch from before the start of the process, whose guesses are not counted.
    pub last_restored_index: Option<u32>,
}

impl Guesses {
    pub fn restart_at(&mut self, cleared_ms: u64) {
        if std::mem::replace(&mut self.cleared_ms, cleared_ms) < cleared_ms {
            (self.failed_count, self.max_matched_count) = (0, 0);
        }
    }

    pub fn record_search(&mut self, combination_count: u64, has_match: bool) {
        let failed_count = combination_count.saturating_sub(has_match.into());
        self.failed_count = self.failed_count.saturating_add(failed_count);
        if has_match {
            self.max_matched_count = self.max_matched_count.max(combination_count);
        }
    }
}

/// A window with a valid witness. It is evidence of a fork if a binding reading contradicts one of its.
pub struct SuspectWindow {
    /// Each row, with the latest timestamp of a reading that this process vouched for and that contradicts it.
    pub rows: Vec<(Row, Option<u64>)>,
    /// The negative binary logarithm of the probability that it or that vouch matched by chance, or
    /// [`PROOF_BITS`] while the sensor has had too few guesses for that.
    pub bits: u32,
}

impl Series {
    /// Reports the refuted blocks in `window` if they have a valid witness, and those in its double
    /// window if a block there has deferred this slot's witness.
    pub(super) fn detect_forks(&mut self, state: &mut CellState, window: &OpenWindow) {
        let double = (self.layout.get_double_window(window.last_index)).filter(|(first, last)| {
            let mut row_offsets = self.find_range(*first, *last);
            row_offsets.any(|offset| self.get_witness(offset, state.rules.slot) == Some(0))
        });
        let single = (window.first_index, window.last_index);
        for (first_index, last_index) in std::iter::once(single).chain(double) {
            if let Some(range) = self.find_complete_range(first_index, last_index)
                && (self.rows[range.clone()].iter())
                    .any(|row| self.is_refuted_block(row, &state.rules))
                && let Some(valid) = self.search_window(state, range, Branch::Refuted)
            {
                self.add_suspect_window(state, &valid);
            }
        }
    }

    /// Records that `window` is valid and cannot be vouched for.
    pub(super) fn add_suspect_window(&mut self, state: &mut CellState, window: &ValidWindow) {
        let rows = window
            .readings
            .iter()
            .map(|offset| self.rows[*offset].clone());
        self.add_suspect_rows(state, rows.collect(), 0);
    }

    /// Like [`Self::add_suspect_window`], for `rows` that matched within `guess_count` guesses.
    pub(super) fn add_suspect_rows(
        &mut self,
        state: &mut CellState,
        rows: Vec<Row>,
        guess_count: u64,
    ) {
        let is_unchallenged = self.guesses.failed_count <= MAX_SINGLE_WINDOW_GUESSES;
        let mut has_conflict = false;
        let rows = Vec::from_iter(rows.into_iter().map(|suspect| {
            // After many guesses the vouch may be the chance match. At another index it would contradict
            // any number of windows, which would not be independent evidence.
            let conflict = self.rows.iter().rfind(|row| {
                row.has(flag::VOUCHED)
                    && !self.may_be_inherited(state, row)
                    && (is_unchallenged || row.index == suspect.index)
                    && suspect.contradicts(row.reading())
            });
            has_conflict |= conflict.is_some();
            let counted = conflict.filter(|row| Some(row.index) > self.guesses.last_restored_index);
            (suspect, counted.map(|row| row.timestamp_ms))
        }));
        // A window at closed indices may repeat expired readings, so it needs `has_conflict`.
        self.has_forked |= has_conflict || rows.iter().all(|(row, _)| !self.is_closed(row.index));
        self.touch(state);
        let guess_count = guess_count.max(self.guesses.max_matched_count);
        let guess_bits = guess_count
            .checked_next_power_of_two()
            .map_or(u64::BITS, u64::ilog2)
            + 1;
        let bits = match self.layout.witness_length {
            ..MIN_WITNESS_LENGTH => 0,
            _ if is_unchallenged => PROOF_BITS,
            length => (8 * u32::from(length)).saturating_sub(guess_bits),
        };
        let queued = state.alarms.suspects.entry(self.sensor).or_default();
        let last = rows[rows.len() - 1].0.reading();
        queued.retain(|other| other.rows.iter().all(|(row, _)| row.reading() != last));
        if queued.len() < MAX_QUEUED_WINDOWS {
            queued.push(SuspectWindow { rows, bits });
        }
    }

    /// Segments are indexed by time, so this widens an estimate until it has found each reading.
    fn restore_window(
        &mut self,
        state: &mut CellState,
        last_index: u32,
        find_leaves: impl Fn(SensorRange) -> Option<Vec<Leaf>>,
    ) -> Option<()> {
        let (closed, quorum) = (*self.closed.find(last_index)?, state.rules.quorum);
        let first_index = (closed.first_index).max(self.get_first_covered_index(last_index));
        let [first_ms, last_ms] = [first_index, last_index].map(|index| {
            let age_ms = u64::from(closed.last_index - index).saturating_mul(self.sample_period_ms);
            closed.last_ms.saturating_sub(age_ms).max(closed.first_ms)
        });
        self.unpack_rows(first_index, last_index);
        for margin_ms in LOOKUP_MARGINS_MS {
            let is_settled = |row: &Row| row.is_settled(quorum);
            (first_index..=last_index)
                .find(|index| !self.get_index_rows(*index).iter().any(is_settled))?;
            let from_ms = first_ms.saturating_sub(margin_ms);
            let to_ms = last_ms.saturating_add(margin_ms);
            let leaves = find_leaves(SensorRange::new(self.sensor, from_ms, to_ms))?;
            for (reading, _) in leaves.iter().flat_map(Leaf::list_entries) {
                if (first_index..=last_index).contains(&reading.index)
                    && let Err(row_offset) = self.find_reading(reading)
                {
                    self.insert_reading(state, row_offset, reading);
                    self.rows[row_offset].mark_sealed();
                }
            }
        }
        None
    }

    /// Caches the conflicts that are about to be pruned, because an uncertified seal holds no witness.
    pub(super) fn cache_conflicts(&self, state: &mut CellState) {
        let is_declared = self.has_forked && self.deadlines.get_compromise_time_ms().is_some();
        let is_pruned = |row: &&Row| row.has(flag::IN_UNCERTIFIED_SEAL) && self.is_conflict(row);
        for row in self.rows.iter().filter(|_| !is_declared).filter(is_pruned) {
            let cache = &mut state.alarms.cached_conflicts[usize::from(row.source.get_slot())];
            cache.drain(..cache.len().saturating_sub(MAX_CACHED_CONFLICTS - 1));
            cache.push((self.sensor, row.clone()));
        }
    }
}

impl Ledger {
    pub fn alarms_mut(&mut self) -> &mut AlarmQueues {
        &mut self.state.alarms
    }

    pub fn mark_forked(&mut self, sensor: SensorId) {
        self.update_series(sensor, |series, _| series.has_forked = true);
    }

    /// Gives rows, until the next pruning, to the sealed readings in the window of each slot's latest block
    /// at a closed index: a fork can start inside a window. `find_leaves` reads the sealed leaves of a range.
    pub fn restore_pruned_windows(
        &mut self,
        find_leaves: impl Fn(SensorRange) -> Option<Vec<Leaf>>,
    ) {
        for (sensor, index) in std::mem::take(&mut self.state.alarms.closed_arrivals).into_values()
        {
            self.state.arrival = Arrival::default();
            self.update_series(sensor, |series, state| {
                series.restore_window(state, index, &find_leaves)
            });
        }
    }
}

//! Derives the entries of the change log from what happens to a sensor's rows.

use std::ops::Range;

use pastnet_evidence::UNCERTIFIED;
use pastnet_evidence::read::{ChangeCursor, ChangeKind, SensorRange};
use smallvec::SmallVec;

use super::{Series, group_by_index};
use crate::ledger::row::{Row, flag};
use crate::ledger::{CellState, ChangeLog, Ledger, Rules};

/// Older runs of [`ChangeState::certified_indices`] are forgotten, which only causes a further change.
const MAX_CERTIFIED_RUNS: usize = 64;

/// How a listing shows an uncertified reading: its index, its timestamp, its marker, and whether a
/// certified reading refutes it.
type Status = (u32, u64, u32, bool);

/// What a series remembers between two batches.
#[derive(Clone, Default)]
pub(super) struct ChangeState {
    /// True while the sensor is in [`CellState::touched_series`].
    is_touched: bool,
    /// The first and last index of each run that was certified since the last batch.
    certified_indices: SmallVec<[(u32, u32); 2]>,
    /// At the last batch, the statuses other than that of an ordinary pending reading, ascending.
    statuses: Box<[Status]>,
}

impl ChangeState {
    #[inline]
    pub fn add_certified_index(&mut self, index: u32) {
        match self.certified_indices.last_mut() {
            Some((_, last_index)) if last_index.wrapping_add(1) == index => *last_index = index,
            _ => {
                if self.certified_indices.len() == MAX_CERTIFIED_RUNS {
                    self.certified_indices.remove(0);
                }
                self.certified_indices.push((index, index));
            }
        }
    }
}

/// Returns true if listings show `row` with a marker.
fn is_listed_uncertified(row: &Row, rules: &Rules) -> bool {
    !row.is_settled(rules.quorum) && !row.has(flag::VARIANT) && !row.is_unsupported_testimony()
}

impl Ledger {
    pub fn change_log(&self) -> &ChangeLog {
        &self.state.change_log
    }

    pub fn change_log_mut(&mut self) -> &mut ChangeLog {
        &mut self.state.change_log
    }

    /// Makes a batch of all changes so far.
    pub fn close_change_batch(&mut self) {
        for offset in 0..self.state.touched_series.len() {
            let series = &mut self.series[self.state.touched_series[offset] as usize];
            series.log_status_changes(&mut self.state);
        }
        for number in self.state.touched_series.drain(..) {
            let changes = &mut self.series[number as usize].changes;
            (changes.is_touched, changes.certified_indices) = Default::default();
        }
        self.state.change_log.close_batch();
    }

    /// Logs a lowered time of every sealed reading. The entries of a slot that has run for days merge into that.
    pub fn log_lowered_history(&mut self) {
        for series in &self.series {
            for closed in series.closed_ranges() {
                let range = SensorRange::new(series.sensor, closed.first_ms, closed.last_ms + 1);
                (self.state.change_log).add_change(ChangeKind::Lowered(0), range);
            }
        }
    }

    /// Returns true if the signers of a reading's proofs can decide its verdict.
    pub fn needs_proofs(&self) -> bool {
        self.state.needs_proofs
    }

    /// Makes [`Self::needs_proofs`] true, and logs the certificates at sealed indices, whose testimony can verify
    /// their neighbors. It must follow the replay, whose changes are in batches that followers have read.
    pub fn require_proofs(&mut self) {
        let (quorum, state) = (self.rules().quorum, &mut self.state);
        state.needs_proofs = true;
        for series in (self.series.iter()).filter(|it| it.may_have_closed_certificates(quorum)) {
            let view = series.view_all_rows();
            let is_kept = |row: &&Row| row.is_certified(quorum) && view.is_closed(row.index);
            for row in view.rows().iter().filter(is_kept) {
                view.log_reading(state, ChangeKind::Revised, row.timestamp_ms);
            }
        }
    }

    /// Replays the end of a batch. The sensors stay touched, so the next batch has all their statuses.
    pub fn restore_change_mark(&mut self, mark: ChangeCursor) {
        self.forget_certified_indices();
        self.state.change_log.restore_mark(mark);
    }

    pub fn restore_change_log(&mut self, snapshot: ChangeLog) {
        self.forget_certified_indices();
        self.state.change_log.restore_snapshot(snapshot);
    }

    fn forget_certified_indices(&mut self) {
        for &number in &self.state.touched_series {
            (self.series[number as usize].changes.certified_indices).clear();
        }
    }
}

impl Series {
    /// Has the next batch compare the statuses of the uncertified readings.
    #[inline]
    pub(super) fn touch(&mut self, state: &mut CellState) {
        if !std::mem::replace(&mut self.changes.is_touched, true) {
            state.touched_series.push(self.sensor.number());
        }
    }

    /// The range of an added reading reaches the next one's, so that the changes of a series merge.
    #[inline]
    pub(super) fn log_reading(&self, state: &mut CellState, kind: ChangeKind, timestamp_ms: u64) {
        let mut range = SensorRange::new(self.sensor, timestamp_ms, timestamp_ms.saturating_add(1));
        match kind {
            ChangeKind::Added => {
                range.to_ms = range
                    .to_ms
                    .saturating_add(self.sample_period_ms.saturating_mul(3) / 2)
            }
            // The reading's testimony can also be the only valid proof of its sealed neighbors.
            ChangeKind::Revised if state.needs_proofs => {
                range = range.widen_to_testimony(self.sample_period_ms)
            }
            _ => {}
        }
        state.change_log.add_change(kind, range);
    }

    /// Logs a reading whose row is new, has become visible or has got its certificate.
    #[inline]
    pub(super) fn log_added_reading(&mut self, state: &mut CellState, timestamp_ms: u64) {
        self.touch(state);
        self.log_reading(state, ChangeKind::Added, timestamp_ms);
    }

    /// Logs a reading that testimony has made visible, has certified or, if `is_revised`, has dated earlier.
    #[inline]
    pub(super) fn log_testified_reading(
        &mut self,
        state: &mut CellState,
        (index, timestamp_ms): (u32, u64),
        is_revised: bool,
    ) {
        if !is_revised {
            self.log_added_reading(state, timestamp_ms);
        }
        // A certificate at a sealed index is earlier than the seal.
        if self.is_closed(index) {
            self.log_reading(state, ChangeKind::Revised, timestamp_ms);
        } else if is_revised {
            self.log_revised_reading(state, index, timestamp_ms);
        }
    }

    /// Logs that a certified reading has another time or proof, unless no batch has had its certificate.
    /// A slot that catches up lowers most of its times, and no follower needs to hear of that.
    pub(super) fn log_revised_reading(&self, state: &mut CellState, index: u32, timestamp_ms: u64) {
        let mut runs = self.changes.certified_indices.iter();
        if !runs.any(|(first, last)| (*first..=*last).contains(&index)) {
            let rows = self.get_index_rows(index).iter();
            let times_s = (rows.filter(|row| row.timestamp_ms == timestamp_ms))
                .filter_map(|row| row.get_receive_time(state.rules.quorum));
            let kind = match times_s.map(|time| time.signed_s).min() {
                Some(time_s) if !state.needs_proofs => ChangeKind::Lowered(time_s),
                _ => ChangeKind::Revised,
            };
            self.log_reading(state, kind, timestamp_ms);
        }
    }

    /// Logs a reading that leaves memory or that an uncertified seal makes visible, unless a batch had its refutation.
    pub(super) fn log_stored_reading(&self, state: &mut CellState, index: u32, timestamp_ms: u64) {
        let status = (
            index,
            timestamp_ms,
            self.get_marker(),
            self.is_closed(index),
        );
        if !status.3 || self.changes.statuses.binary_search(&status).is_err() {
            self.log_status(state, status);
        }
    }

    /// Logs a reading of an uncertified seal that is not in memory. No batch compares its status, and a refill
    /// can copy the seal that refutes it later, so it counts as refuted.
    pub(super) fn log_copied_reading(&self, state: &mut CellState, index: u32, timestamp_ms: u64) {
        let status = (index, timestamp_ms, self.get_marker(), true);
        if self.changes.statuses.binary_search(&status).is_err() {
            self.log_status(state, status);
        }
    }

    /// Logs the uncertified readings with timestamps in `expired_ms`, also those that stay.
    pub(super) fn log_expired_rows(&self, state: &mut CellState, expired_ms: &Range<u64>) {
        for row in &self.rows {
            if expired_ms.contains(&row.timestamp_ms) && is_listed_uncertified(row, &state.rules) {
                self.log_reading(state, ChangeKind::Added, row.timestamp_ms);
            }
        }
    }

    /// Logs the removal of `row` from memory.
    pub(super) fn log_removed_row(&self, state: &mut CellState, row: &Row) {
        if is_listed_uncertified(row, &state.rules) {
            self.log_stored_reading(state, row.index, row.timestamp_ms);
        }
    }

    fn log_status(&self, state: &mut CellState, (_, timestamp_ms, _, is_refuted): Status) {
        self.log_reading(state, ChangeKind::Added, timestamp_ms);
        if is_refuted {
            let kind = match self.has_forked {
                true => ChangeKind::Revised,
                false => ChangeKind::Refuted,
            };
            self.log_reading(state, kind, timestamp_ms);
        }
    }

    /// A status also changes through other rows, such as a certificate at the same index and another time.
    fn log_status_changes(&mut self, state: &mut CellState) {
        let (statuses, previous) = (self.list_statuses(&state.rules), &self.changes.statuses);
        for status in &statuses {
            if previous.binary_search(status).is_err() {
                self.log_status(state, *status);
            }
        }
        for status in previous {
            if !status.3 && statuses.binary_search(status).is_err() {
                self.log_status(state, *status);
            }
        }
        self.changes.statuses = statuses[..].into();
    }

    /// Returns the statuses for [`ChangeState::statuses`].
    fn list_statuses(&self, rules: &Rules) -> SmallVec<[Status; 16]> {
        let is_settled = |row: &&Row| row.is_settled(rules.quorum);
        let (mut statuses, mut lower_ms) = (SmallVec::<[Status; 16]>::new(), 0);
        for rows in group_by_index(&self.rows) {
            let settled = rows.iter().find(is_settled);
            for row in rows.iter().filter(|row| is_listed_uncertified(row, rules)) {
                let is_refuted = settled.is_some()
                    || row.timestamp_ms < lower_ms
                    || self.is_refuted_by_ranges(row);
                let marker = self.get_row_marker(row, rules);
                statuses.push((row.index, row.timestamp_ms, marker, is_refuted));
            }
            lower_ms = settled.map_or(lower_ms, |row| row.timestamp_ms);
        }
        let (mut higher_rows, mut upper_ms) = (self.rows.iter().rev().peekable(), u64::MAX);
        for (index, timestamp_ms, _, is_refuted) in statuses.iter_mut().rev() {
            while let Some(row) = higher_rows.next_if(|row| row.index > *index) {
                upper_ms = (Some(row).filter(is_settled)).map_or(upper_ms, |row| row.timestamp_ms);
            }
            *is_refuted |= *timestamp_ms > upper_ms;
        }
        statuses.retain(|(.., marker, is_refuted)| *is_refuted || *marker != UNCERTIFIED);
        statuses.sort_unstable();
        statuses
    }

    /// Returns true if a sealed or packed reading contradicts the uncertified `row`.
    fn is_refuted_by_ranges(&self, row: &Row) -> bool {
        let (min_ms, max_ms) = self.closed.get_timestamp_bounds(row.index);
        let split = (self.chunks).partition_point(|chunk| chunk.range.last_index < row.index);
        let (lower, higher) = self.chunks.split_at(split);
        self.is_closed(row.index)
            || !(min_ms..=max_ms).contains(&row.timestamp_ms)
            || (lower.last()).is_some_and(|chunk| chunk.range.last_ms > row.timestamp_ms)
            || higher.first().is_some_and(|chunk| {
                chunk.range.first_index <= row.index || chunk.range.first_ms < row.timestamp_ms
            })
    }
}

//! Moves readings out of memory once a seal holds them.

use pastnet_evidence::CompromiseCause::Tamper;
use pastnet_evidence::LeafRef;
use pastnet_evidence::read::ChangeKind;
use pastnet_protocol::{MAX_WINDOW_LENGTH, Quorum, is_tamper_payload};

use super::anomalies::is_closing_payload;
use super::{BUSY_SENSOR_ROWS, Series};
use crate::ledger::closed::ClosedRange;
use crate::ledger::quota::SensorUsage;
use crate::ledger::row::{Row, flag};
use crate::ledger::{Arrival, CellState, Ledger};

/// Only stations that keep signing early times after their declaration can reach this.
const MAX_RAISED_CERTIFICATES: usize = 100_000;

impl Ledger {
    /// Sets the number of further raised certificates that [`Self::mark_sealed`] may keep.
    ///
    /// A declaration of more than `k` stations has raised or voided their `received_at`. They outlive
    /// their seals, so that a withdrawal restores the time with which the reading was verified.
    pub fn renew_raised_quota(&mut self) {
        let (quorum, mut kept_count) = (self.rules().quorum, 0);
        for series in self.series.iter().map(Series::view_all_rows) {
            let is_raised = |row: &&Row| series.is_awaiting_withdrawal(row, quorum);
            kept_count += series.rows().iter().filter(is_raised).count();
        }
        self.state.needs_proofs = true;
        self.state.raised_quota = MAX_RAISED_CERTIFICATES.saturating_sub(kept_count);
    }

    /// Records a leaf of a seal that is on this station's disk.
    pub fn mark_sealed(&mut self, leaf: &LeafRef<'_>) {
        self.state.arrival = Arrival::default();
        self.add_stored_sensor(leaf.sensor());
        self.update_series(leaf.sensor(), |series, state| {
            series.mark_sealed(state, leaf)
        });
    }

    pub fn prune_sealed(&mut self) {
        self.update_and_check_series(Series::prune_sealed);
        self.state.packed_edge_count = self.series.iter().map(Series::count_packed_edges).sum();
    }

    pub fn bind_expired_testimony(&mut self, expiry_ms: u64) {
        let quorum = self.rules().quorum;
        for series in &mut self.series {
            series.bind_expired_testimony(quorum, expiry_ms);
        }
    }

    pub fn remove_expired(&mut self, expiry_ms: u64) {
        let expired_ms = std::mem::replace(&mut self.state.logged_expiry_ms, expiry_ms)..expiry_ms;
        self.update_and_check_series(|series, state| {
            series.log_expired_rows(state, &expired_ms);
            series.remove_expired(state, expiry_ms);
        });
    }

    /// Calls `update` for each series, and checks its rows while they are in the processor's cache. Stops the
    /// station if their order or a total is wrong. A restart rebuilds both from the log.
    fn update_and_check_series(&mut self, update: impl Fn(&mut Series, &mut CellState)) {
        let (quorum, mut row_count, mut uncertified_count) = (self.rules().quorum, 0, 0);
        for series in &mut self.series {
            update(series, &mut self.state);
            let Series { sensor, rows, .. } = &*series;
            let is_ordered =
                |row: &Row, next: &Row| row.index < next.index || row.reading() <= next.reading();
            assert!(rows.is_sorted_by(is_ordered), "order of {sensor:?}");
            let usage = SensorUsage::count_rows(rows, quorum);
            assert!(series.usage == usage, "usage of {sensor:?}");
            row_count += series.count_rows();
            uncertified_count += series.count_packed_edges();
            uncertified_count += rows.iter().filter(|row| !row.is_certified(quorum)).count();
        }
        assert_eq!(row_count, self.row_count());
        assert_eq!(row_count - uncertified_count, self.certified_count());
    }
}

/// Stops counting `row` against any quota.
fn release_row(state: &mut CellState, row: &mut Row, usage: &mut SensorUsage) {
    state.quotas.release(row, usage);
    let is_open_vouch = row.is_open_vouch(state.rules.quorum);
    (state.quotas).add_open_vouches(-i32::from(is_open_vouch), usage);
}

impl Series {
    /// A row whose certificate is earlier than `leaf` stays unsealed, and goes into a later seal too.
    /// One that would be earlier without a declaration stays until that is withdrawn.
    fn mark_sealed(&mut self, state: &mut CellState, leaf: &LeafRef<'_>) {
        let quorum = state.rules.quorum;
        let entries: Vec<_> = leaf.iter().collect();
        // An old seal arrives every few seconds during a refill, and has none of the packed rows.
        let last_entry = entries.last();
        let last_index = match last_entry.filter(|last| last.0.timestamp_ms < state.horizon.from_ms)
        {
            Some((reading, _)) => reading.index,
            None => u32::MAX,
        };
        let had_packed_rows = self.unpack_rows(0, last_index);
        let previously_closed = self.closed.clone();
        for run in
            entries.chunk_by(|left, right| left.0.index.checked_add(1) == Some(right.0.index))
        {
            let range = ClosedRange::new(run[0].0, run[run.len() - 1].0);
            self.closed.insert(range);
            if is_closing_payload(run[run.len() - 1].0.payload) {
                self.sealed_closing_index = self.sealed_closing_index.max(Some(range.last_index));
            }
            let mut equals =
                run.chunk_by(|left, right| left.0.timestamp_ms == right.0.timestamp_ms);
            for equal in [equals.next(), equals.next_back()].into_iter().flatten() {
                (self.sealed_runs).insert(ClosedRange::new(equal[0].0, equal[equal.len() - 1].0));
            }
            let mut next_row_offset = usize::MAX;
            for &(reading, sealed_s) in run {
                if is_tamper_payload(reading.payload) {
                    self.record_observation(state, Tamper, (reading.index, reading.timestamp_ms));
                }
                let row_offset = match self.find_reading_near(reading, next_row_offset) {
                    Ok(row_offset) => row_offset,
                    Err(row_offset) if self.is_retained(&range, reading.index) => {
                        self.insert_reading(state, row_offset, reading);
                        row_offset
                    }
                    Err(_) => {
                        // No listing of this slot has covered a time before its horizon.
                        if previously_closed.find(reading.index).is_none()
                            && reading.timestamp_ms >= state.horizon.from_ms
                        {
                            self.log_added_reading(state, reading.timestamp_ms);
                        }
                        continue;
                    }
                };
                next_row_offset = row_offset + 1;
                let row = &mut self.rows[row_offset];
                let time = row.get_receive_time(quorum);
                let trusted_s = time.and_then(|time| time.trusted_s);
                if row.has(flag::SEALED) {
                    continue;
                }
                if trusted_s.is_some_and(|time_s| time_s < sealed_s) {
                    // A follower that takes the reading from this seal ignores its lowered times.
                    if previously_closed.find(reading.index).is_none() {
                        self.log_reading(state, ChangeKind::Revised, reading.timestamp_ms);
                    }
                    continue;
                }
                if time.is_some_and(|time| time.signed_s < sealed_s) {
                    let is_new = previously_closed.find(reading.index).is_none();
                    if let Some(quota) = state.raised_quota.checked_sub(is_new.into()) {
                        state.raised_quota = quota;
                        continue;
                    }
                }
                state.certified_count = state.certified_count.strict_sub(time.is_some().into());
                state.counters.sealed_readings += 1;
                release_row(state, row, &mut self.usage);
                row.mark_sealed();
                if time.is_none() {
                    self.log_added_reading(state, reading.timestamp_ms);
                } else if previously_closed.find(reading.index).is_some() {
                    self.log_reading(state, ChangeKind::Revised, reading.timestamp_ms);
                } else if trusted_s != Some(sealed_s) || state.needs_proofs {
                    self.log_revised_reading(state, reading.index, reading.timestamp_ms);
                }
                self.raise_binding_bounds(reading.index, reading.timestamp_ms);
            }
        }
        self.sealed_runs.retain_edges(self.closed.as_slice());
        if had_packed_rows {
            // Otherwise the unpacked rows of all sensors would be in memory at once.
            self.remove_rows(state, Self::is_prunable);
            self.pack_sealed_edges(quorum);
            self.rows.shrink_to_fit();
            self.packing_due_ms = 0;
            self.pack_rows_if_due(&state.rules);
        }
    }

    /// Drops the sealed rows that no open window needs, the conflicts with them that need not be
    /// kept, and the references to their testimony.
    fn prune_sealed(&mut self, state: &mut CellState) {
        self.cache_conflicts(state);
        self.remove_rows(state, |series, row| {
            series.is_prunable(row) || (series.is_conflict(row) && !row.needs_uncertified_seal())
        });
        self.pack_sealed_edges(state.rules.quorum);
    }

    /// Treats each uncertified reading from before `expiry_ms` for which `k + 1` slots testified as
    /// vouched for, because captured slots may hold its certificate. Returns the offset of the last.
    fn bind_expired_testimony(&mut self, quorum: Quorum, expiry_ms: u64) -> Option<usize> {
        let mut last_offset = None;
        for row_offset in 0..self.rows.len() {
            let row = &mut self.rows[row_offset];
            if row.timestamp_ms < expiry_ms
                && row.attested.len() > quorum.k.into()
                && !row.is_settled(quorum)
            {
                row.flags |= flag::INHERITED;
                let (index, timestamp_ms) = (row.index, row.timestamp_ms);
                self.raise_binding_bounds(index, timestamp_ms);
                last_offset = Some(row_offset);
            }
        }
        last_offset
    }

    /// Drops the uncertified rows from before `expiry_ms`, except those that await an uncertified seal.
    ///
    /// The last one with the testimony of `k + 1` slots stays, so that catch-up copies it. The order of
    /// timestamps then keeps every lower index closed on an empty disk too.
    fn remove_expired(&mut self, state: &mut CellState, expiry_ms: u64) {
        let quorum = state.rules.quorum;
        let kept_offset = self.bind_expired_testimony(quorum, expiry_ms);
        let kept_row = kept_offset.map(|row_offset| self.rows[row_offset].clone());
        let is_removed = |series: &Series, row: &Row| {
            series.is_expired(row, expiry_ms, quorum)
                && kept_row.as_ref().map(Row::reading) != Some(row.reading())
        };
        // An expired vouch may be part of a certificate elsewhere, so its index stays closed.
        for row in &self.rows {
            if row.has(flag::VOUCHED | flag::INHERITED) && is_removed(self, row) {
                (self.closed).insert(ClosedRange::new(row.reading(), row.reading()));
            }
        }
        self.closed.close_expired_holes(expiry_ms);
        // Otherwise all references would be copied just before a seal, when memory peaks.
        if self.rows.iter().any(|row| is_removed(self, row)) {
            self.remove_rows(state, is_removed);
        }
    }

    /// Removes the rows for which `is_removed` holds, with their variants.
    fn remove_rows(&mut self, state: &mut CellState, is_removed: impl Fn(&Series, &Row) -> bool) {
        let mut rows = std::mem::take(&mut self.rows);
        let mut is_reading_removed = false;
        let mut usage = self.usage;
        let row_count = rows.len();
        state.row_count = state.row_count.strict_sub(row_count);
        rows.retain_mut(|row| {
            if !row.has(flag::VARIANT) {
                is_reading_removed = is_removed(self, row);
            }
            if is_reading_removed {
                self.log_removed_row(state, row);
                release_row(state, row, &mut usage);
            }
            !is_reading_removed
        });
        state.row_count += rows.len();
        // The next seal interval probably needs as many rows, and regrowing costs copies and page faults.
        match row_count {
            ..BUSY_SENSOR_ROWS if rows.capacity() < 2 * BUSY_SENSOR_ROWS => {
                rows.shrink_to(row_count + row_count / 4)
            }
            _ if rows.capacity() > 8 * row_count => rows.shrink_to(2 * row_count),
            _ => {}
        }
        self.last_index = rows.last().map(|row| row.index);
        (self.rows, self.usage) = (rows, usage);
        let references = self.evidence.iter().filter(|reference| {
            let indices = (reference.first_index, reference.last_index);
            self.has_row(indices, |row| !row.attested.is_empty())
        });
        self.evidence = references.collect();
        // A notary that is catching up evaluates no window, so each seal would leave some behind.
        let mut windows = std::mem::take(&mut self.open_windows);
        windows.retain(|window| self.has_row((window.first_index, window.last_index), |_| true));
        self.open_windows = windows;
    }

    /// Returns true if a row from the index `first` to `last` is packed or `is_match`.
    fn has_row(&self, (first, last): (u32, u32), is_match: impl Fn(&Row) -> bool) -> bool {
        self.has_packed_rows(first, last) || self.get_rows(first, last).iter().any(is_match)
    }

    /// Returns true if a window can need `index` together with an index outside `range`, or if `index`
    /// can be the last reading before closing blocks, which the status reports. A later definition
    /// can have any window length.
    fn is_retained(&self, range: &ClosedRange, index: u32) -> bool {
        let window_length = match self.is_layout_unknown {
            true => MAX_WINDOW_LENGTH as u8,
            false => self.layout.get_max_window_length(),
        };
        range.is_near_edge(index, window_length)
            || index == range.last_index
            || self.sealed_closing_index == Some(range.last_index)
                && range.last_index - index <= self.layout.window_length.into()
    }

    /// Returns true if `row` is sealed and need not be retained.
    fn is_prunable(&self, row: &Row) -> bool {
        row.has(flag::SEALED)
            && (self.closed.find(row.index))
                .is_some_and(|range| !self.is_retained(range, row.index))
    }

    /// A forged block can carry any timestamp, so a row without a vouch also expires by its storage time.
    /// The rows of a sensor's last windows stay, because it may resume and complete them.
    fn is_expired(&self, row: &Row, expiry_ms: u64, quorum: Quorum) -> bool {
        let is_stored_before = row.stored_s != 0
            && u64::from(row.stored_s) * 1000 < expiry_ms
            && !row.has(flag::VOUCHED | flag::INHERITED);
        let is_in_last_windows = self.layout.window_length > 1
            && row.index.abs_diff(self.last_binding_index)
                < self.layout.get_max_window_length().into();
        !is_in_last_windows
            && !row.needs_uncertified_seal()
            && !row.is_settled(quorum)
            && (row.timestamp_ms < expiry_ms || is_stored_before)
    }
}

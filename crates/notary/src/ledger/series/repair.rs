//! Chooses which blocks a notary asks its peers for, and which it offers to them.

use pastnet_evidence::SlotId;
use pastnet_protocol::{MAX_WINDOW_LENGTH, SensorId};
use serde::{Deserialize, Serialize};

use super::{OpenWindow, Series, group_by_index};
use crate::ledger::row::{Row, Source, flag};
use crate::ledger::{CellState, Ledger, Rules};

/// How late a sensor's next block may be before a notary suspects that only its peers received it.
const NEXT_BLOCK_GRACE_MS: u64 = 2000;
/// The longest interval between repair requests for one window.
const MAX_REPAIR_INTERVAL_MS: u64 = 3_600_000;
/// A window with [`Progress::Unsupported`] waits this many times as long as for one more block.
const UNSUPPORTED_DELAY_FACTOR: u64 = 8;
/// A candidate further beyond a window does not show that the sensor has passed it. Otherwise one
/// forged block would make every window overdue until the sensor reaches its index.
const MAX_LOOKAHEAD_INDICES: u32 = 16;

/// What the rows say about a window without a vouch.
#[derive(Clone, Copy, PartialEq)]
enum Progress {
    /// The sensor has sent a block that is missing here.
    Overdue,
    /// The window lacks only blocks that the sensor has apparently not sent yet.
    Ongoing,
    /// Only suspected slots claim that the sensor has reached the window.
    Unsupported,
}

/// Indices of one sensor, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IndexRange {
    pub sensor: SensorId,
    pub first_index: u32,
    pub last_index: u32,
}

impl IndexRange {
    /// Returns true if the range is no longer than a window can be.
    pub fn is_one_window(&self) -> bool {
        (self.last_index.checked_sub(self.first_index))
            .is_some_and(|distance| (distance as usize) < MAX_WINDOW_LENGTH)
    }
}

/// Limits the repairs of windows that no peer is known to hold. While a backlog arrives, most
/// windows have a hole, and the peers have the same one.
#[derive(Default)]
pub struct RepairBudget {
    /// The requests of one window from one peer that may still be made.
    pub credit: usize,
    /// The number of the sensor that is examined first.
    next_number: usize,
}

impl Ledger {
    /// Returns about `limit` windows whose repair is due, each with whether every peer is to be asked,
    /// and backs them off. Also drops the windows that certificates have settled, and requeues those
    /// that wait for the clock. `transit_ms` is how long a block may be in flight.
    pub fn collect_repairs(
        &mut self,
        monotonic_ms: u64,
        transit_ms: u64,
        (limit, budget): (usize, &mut RepairBudget),
    ) -> Vec<(IndexRange, bool)> {
        let (table, state, mut ranges) = (self.series.as_mut_slice(), &mut self.state, Vec::new());
        let quorum = state.rules.quorum;
        state.reputation.update_suspects(monotonic_ms, quorum.k);
        let (earlier, later) = table.split_at_mut(budget.next_number.min(table.len()));
        for series in later.iter_mut().chain(earlier) {
            if !series.runs.is_empty() {
                series.maintain_runs(state);
            }
            let mut windows = std::mem::take(&mut series.open_windows);
            let tail_delay_ms = (series.sample_period_ms + NEXT_BLOCK_GRACE_MS + transit_ms)
                .min(MAX_REPAIR_INTERVAL_MS);
            windows.retain_mut(|window| {
                if window.is_changed {
                    series.enqueue(state);
                }
                let idle_ms = monotonic_ms.saturating_sub(window.updated_ms);
                // Most windows await the sensor's next block. `awaits_tail` avoids a cache miss on their rows.
                let awaits_tail =
                    window.has_unsent_tail && series.last_index < Some(window.last_index);
                let min_idle_ms = if awaits_tail {
                    tail_delay_ms
                } else {
                    transit_ms
                };
                if window.is_changed || idle_ms < min_idle_ms || ranges.len() >= limit {
                    return true;
                }
                let rows = series.get_rows(window.first_index, window.last_index);
                if group_by_index(rows).all(|rows| rows.iter().any(|row| row.is_settled(quorum))) {
                    return false;
                }
                let is_attested = |row: &&Row| state.reputation.get_support(row).0 > 0;
                let is_held_by_peer =
                    rows.iter().filter(is_attested).count() >= window.count_indices();
                if !is_held_by_peer && budget.credit == 0 {
                    return true;
                }
                let (progress, count) = (series.find_progress(state, window), window.repair_count);
                window.has_unsent_tail = progress != Progress::Overdue;
                let delay_ms = match progress {
                    Progress::Overdue => transit_ms << count.min(16),
                    Progress::Ongoing => tail_delay_ms << count.min(16),
                    _ => (UNSUPPORTED_DELAY_FACTOR * tail_delay_ms) << (2 * count.min(8)),
                };
                if idle_ms >= delay_ms.min(MAX_REPAIR_INTERVAL_MS) {
                    let double = series.find_deferred_window(window, state.rules.slot);
                    let last_index = double.unwrap_or(window.last_index);
                    let range = series.create_range(window.first_index, last_index);
                    // The last repair's blocks cause no check by themselves if the second half is sealed.
                    window.is_changed = double.is_some() && count > 0;
                    let asks_all = count > 0 && progress != Progress::Unsupported;
                    ranges.push((range, asks_all));
                    if !is_held_by_peer {
                        let peer_count = if asks_all { quorum.slot_count() - 1 } else { 1 };
                        budget.credit = budget.credit.saturating_sub(peer_count);
                        budget.next_number = series.sensor.number() as usize + 1;
                    }
                    (window.updated_ms, window.repair_count) =
                        (monotonic_ms, count.saturating_add(1));
                }
                true
            });
            series.open_windows = windows;
        }
        ranges
    }

    /// Returns the rows of `series` that a notary with an empty disk cannot get from testimony or
    /// segments: those without a certificate, and those whose witnesses can still complete a window.
    pub fn list_unsettled_rows<'a>(&self, series: &'a Series) -> impl Iterator<Item = &'a Row> {
        let quorum = self.rules().quorum;
        (series.rows.iter()).filter(move |row| {
            !row.is_unsupported_testimony() && !series.is_row_redundant(row, quorum)
        })
    }

    /// Returns the latest storage time of an unpacked reading that this notary vouched for, or 0.
    pub fn get_last_vouched_ms(&self) -> u64 {
        let rows = self.series.iter().flat_map(|series| &series.rows);
        let vouched = rows.filter(|row| row.has(flag::VOUCHED));
        u64::from(vouched.map(|row| row.stored_s).max().unwrap_or(0)) * 1000
    }

    /// Returns the last `limit` index ranges after the closed ones that have no row, both ends included.
    pub fn list_gaps(&self, series: &Series, limit: usize) -> Vec<(u32, u32)> {
        let mut held: Vec<(u32, u32)> = (series.chunks.iter())
            .map(|chunk| (chunk.range.first_index, chunk.range.last_index))
            .chain(series.rows.iter().map(|row| (row.index, row.index)))
            .collect();
        held.sort_unstable();
        let (mut gaps, closed) = (Vec::new(), series.closed_ranges().last());
        let mut next_index = closed.map_or(0, |range| u64::from(range.last_index) + 1);
        for (first_index, last_index) in held {
            if next_index < first_index.into() {
                gaps.push((next_index as u32, first_index - 1));
            }
            next_index = next_index.max(u64::from(last_index) + 1);
        }
        gaps.extend(u32::try_from(next_index).map(|first_index| (first_index, u32::MAX)));
        gaps.split_off(gaps.len().saturating_sub(limit))
    }

    /// Returns true if `slot` has more than half of its repair quotas for `sensor` left.
    pub fn has_spare_repair_capacity(&self, slot: SlotId, sensor: SensorId) -> bool {
        let quotas = &self.state.quotas;
        (self.get_series(sensor))
            .is_some_and(|series| quotas.has_repair_capacity(slot, &series.usage, 2))
    }
}

impl Series {
    pub fn create_range(&self, first_index: u32, last_index: u32) -> IndexRange {
        IndexRange {
            sensor: self.sensor,
            first_index,
            last_index,
        }
    }

    /// Returns the last index of the double window that `window` starts, if its witness is deferred. The
    /// second half then has that witness, also once its own readings are certified.
    fn find_deferred_window(&self, window: &OpenWindow, slot: SlotId) -> Option<u32> {
        let (_, last_index) = self.layout.get_double_window(window.last_index)?;
        let is_deferred = |row: &Row| self.read_witness(row, slot) == Some(0);
        (self
            .get_index_rows(window.last_index)
            .iter()
            .any(is_deferred))
        .then_some(last_index)
    }

    /// Returns true if the block at `index` can complete a window that `slot` has not vouched for.
    pub fn is_repairable(&self, index: u32, slot: SlotId) -> bool {
        let first_half = index.checked_sub(self.layout.window_length.into());
        self.is_awaited(index)
            || (first_half.and_then(|index| self.find_open_window(index).ok()))
                .and_then(|offset| self.find_deferred_window(&self.open_windows[offset], slot))
                .is_some_and(|last_index| index <= last_index)
    }

    /// Returns the rows in `range` that came from an origin or are vouched for, certified or
    /// sealed. Passing on what other peers offered would multiply their forged blocks.
    pub fn list_offers(&self, rules: &Rules, range: IndexRange) -> Vec<&Row> {
        let mut offers = Vec::new();
        for index_rows in group_by_index(self.get_rows(range.first_index, range.last_index)) {
            let binding = index_rows.iter().find(|row| rules.is_binding(row));
            let start = offers.len();
            offers.extend(index_rows.iter().filter(|row| {
                matches!(row.source, Source::Origin(_))
                    && binding.is_none_or(|binding| binding.reading() == row.reading())
            }));
            offers.extend(binding.filter(|_| offers.len() == start));
        }
        offers
    }

    /// Estimates how far the sensor has got, from the rows that an unsuspected slot supports.
    fn find_progress(&self, state: &CellState, window: &OpenWindow) -> Progress {
        let end_index = window.last_index.saturating_add(MAX_LOOKAHEAD_INDICES);
        let is_sent = |row: &&Row| {
            state.rules.is_binding(row) || state.reputation.get_support(row) != (0, false)
        };
        let has_hole =
            |end| (window.first_index..end).any(|index| self.get_index_rows(index).is_empty());
        let rows = self.get_rows(window.first_index, end_index);
        match rows.iter().rfind(is_sent) {
            _ if self.last_binding_index > window.last_index => Progress::Overdue,
            None => Progress::Unsupported,
            Some(row) if row.index >= window.last_index || has_hole(row.index) => Progress::Overdue,
            Some(_) => Progress::Ongoing,
        }
    }
}

//! Chooses which blocks a notary asks its peers for, and which it offers to them.

use pastnet_protocol::{MAX_WINDOW_LENGTH, SensorId};
use serde::{Deserialize, Serialize};

use super::{OpenWindow, Series};
use crate::ledger::row::{Row, Source};
use crate::ledger::{CellState, Rules};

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
        self.last_index
            .checked_sub(self.first_index)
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

/// Returns about `limit` windows whose repair is due, each with whether every peer is to be asked,
/// and backs them off. Also drops the windows that certificates have settled, and requeues those
/// that wait for the clock. `transit_ms` is how long a block may be in flight.
pub fn collect_repairs(
    table: &mut [Series],
    state: &mut CellState,
    monotonic_ms: u64,
    transit_ms: u64,
    (limit, budget): (usize, &mut RepairBudget),
) -> Vec<(IndexRange, bool)> {
    (state.reputation).update_suspects(monotonic_ms, state.rules.quorum.k);
    let mut ranges = Vec::new();
    let (earlier, later) = table.split_at_mut(budget.next_number.min(table.len()));
    for series in later.iter_mut().chain(earlier) {
        let mut windows = std::mem::take(&mut series.open_windows);
        let mut needs_evaluation = false;
        let tail_delay_ms = (series.sample_period_ms + NEXT_BLOCK_GRACE_MS + transit_ms)
            .min(MAX_REPAIR_INTERVAL_MS);
        windows.retain_mut(|window| {
            needs_evaluation |= window.is_changed;
            let idle_ms = monotonic_ms.saturating_sub(window.updated_ms);
            // Most windows await the sensor's next block, and their rows are not cached.
            let is_too_early =
                match window.has_unsent_tail && series.last_index < Some(window.last_index) {
                    true => idle_ms < tail_delay_ms,
                    false => idle_ms < transit_ms,
                };
            if window.is_changed || is_too_early || ranges.len() >= limit {
                return true;
            }
            let rows = series.get_rows(window.first_index, window.last_index);
            if is_settled(rows, &state.rules) {
                return false;
            }
            let is_attested = |row: &&Row| state.reputation.get_support(row).0 > 0;
            let is_held_by_peer = rows.iter().filter(is_attested).count() >= window.count_indices();
            if !is_held_by_peer && budget.credit == 0 {
                return true;
            }
            let progress = find_progress(series, state, window);
            window.has_unsent_tail = progress != Progress::Overdue;
            let delay_ms = match progress {
                Progress::Overdue => transit_ms << window.repair_count.min(16),
                Progress::Ongoing => tail_delay_ms << window.repair_count.min(16),
                Progress::Unsupported => {
                    (UNSUPPORTED_DELAY_FACTOR * tail_delay_ms) << (2 * window.repair_count.min(8))
                }
            };
            if idle_ms >= delay_ms.min(MAX_REPAIR_INTERVAL_MS) {
                let range = IndexRange {
                    sensor: series.sensor,
                    first_index: window.first_index,
                    last_index: window.last_index,
                };
                let is_repeated = window.repair_count > 0 && progress != Progress::Unsupported;
                ranges.push((range, is_repeated));
                if !is_held_by_peer {
                    let peer_count = if is_repeated {
                        state.rules.quorum.slot_count() - 1
                    } else {
                        1
                    };
                    budget.credit = budget.credit.saturating_sub(peer_count);
                    budget.next_number = series.sensor.number() as usize + 1;
                }
                window.updated_ms = monotonic_ms;
                window.repair_count = window.repair_count.saturating_add(1);
            }
            true
        });
        series.open_windows = windows;
        if needs_evaluation {
            series.queue_if_changed(state);
        }
    }
    ranges
}

pub fn list_rows(series: &Series, range: IndexRange) -> &[Row] {
    series.get_rows(range.first_index, range.last_index)
}

/// Returns the rows in `range` that came from an origin or are vouched for, certified or
/// sealed. Passing on what other peers offered would multiply their forged blocks.
pub fn list_offers<'a>(series: &'a Series, rules: &Rules, range: IndexRange) -> Vec<&'a Row> {
    let mut offers = Vec::new();
    for index_rows in list_rows(series, range).chunk_by(|left, right| left.index == right.index) {
        let binding = index_rows.iter().find(|row| rules.is_binding(row));
        let start = offers.len();
        offers.extend(index_rows.iter().filter(|row| {
            matches!(row.source, Source::Origin(_))
                && binding.is_none_or(|binding| binding.reading() == row.reading())
        }));
        if offers.len() == start {
            offers.extend(binding);
        }
    }
    offers
}

/// Returns the rows of `series` that a notary with an empty disk cannot get from testimony or
/// segments: those without a certificate, and those whose witnesses can still complete a window.
pub fn list_unsettled_rows(series: &Series, rules: Rules) -> impl Iterator<Item = &Row> {
    let reach = u32::from(series.layout.get_max_window_length()) - 1;
    series.rows.iter().filter(move |row| {
        let first_index = row.index.saturating_sub(reach);
        let is_index_settled = |index| {
            series.closed.find(index).is_some()
                || series.has_packed_rows(index, index)
                || series
                    .get_rows(index, index)
                    .iter()
                    .any(|row| row.is_certified(rules.quorum))
        };
        !row.is_unsupported_testimony()
            && (!row.is_settled(rules.quorum) || !(first_index..row.index).all(is_index_settled))
    })
}

/// Returns the last `limit` index ranges after the closed ones that have no row, both ends included.
pub fn list_gaps(series: &Series, limit: usize) -> Vec<(u32, u32)> {
    let mut held: Vec<(u32, u32)> = (series.list_packed_ranges())
        .map(|range| (range.first_index, range.last_index))
        .chain(series.rows.iter().map(|row| (row.index, row.index)))
        .collect();
    held.sort_unstable();
    let closed_end = series
        .closed_ranges()
        .last()
        .map_or(0, |range| u64::from(range.last_index) + 1);
    let (mut gaps, mut next_index) = (Vec::new(), closed_end);
    for (first_index, last_index) in held {
        if next_index < first_index.into() {
            gaps.push((next_index as u32, first_index - 1));
        }
        next_index = next_index.max(u64::from(last_index) + 1);
    }
    gaps.extend(u32::try_from(next_index).map(|first_index| (first_index, u32::MAX)));
    gaps.split_off(gaps.len().saturating_sub(limit))
}

/// Returns true if every index in `rows` has a certified or sealed reading.
fn is_settled(rows: &[Row], rules: &Rules) -> bool {
    rows.chunk_by(|left, right| left.index == right.index)
        .all(|index_rows| index_rows.iter().any(|row| row.is_settled(rules.quorum)))
}

/// Estimates how far the sensor has got, from the rows that an unsuspected slot supports.
fn find_progress(series: &Series, state: &CellState, window: &OpenWindow) -> Progress {
    let end_index = window.last_index.saturating_add(MAX_LOOKAHEAD_INDICES);
    let rows = series.get_rows(window.first_index, end_index);
    let is_sent = |row: &&Row| state.rules.is_binding(row) || state.reputation.is_supported(row);
    if series.last_binding_index > window.last_index {
        return Progress::Overdue;
    }
    let Some(sent_index) = rows.iter().rfind(is_sent).map(|row| row.index) else {
        return Progress::Unsupported;
    };
    let has_hole = (window.first_index..sent_index.min(window.last_index))
        .any(|index| series.get_rows(index, index).is_empty());
    match has_hole || sent_index >= window.last_index {
        true => Progress::Overdue,
        false => Progress::Ongoing,
    }
}

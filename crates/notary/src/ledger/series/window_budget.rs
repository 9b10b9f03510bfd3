//! Bounds the hashing per second for windows that are far from each other in the key chains.
//!
//! A sensor's thief chooses the indices and timestamps of thousands of blocks, and each of their windows can
//! take a seek from the seed. A restart repeats the check of every window that has no vouch.

use pastnet_protocol::KEY_PERIOD_MS;

use super::{OpenWindow, Series};
use crate::ledger::CellState;
use crate::ledger::row::Row;

/// The steps of one chain from one reading to the next, whatever their distance.
pub(super) const MAX_SEEK_STEPS: u64 = 1024;
/// The chain steps per second for all sensors, 40 to 200 ms of hashing.
const MAX_STEPS_PER_SECOND: u64 = 1 << 19;
/// A check of up to this many steps needs no budget, such as that of a backlog without holes.
const MAX_FREE_STEPS: u64 = 128;
/// The further checks of one sensor and pass that need none, so that a spent budget stops no sensor.
const FREE_WINDOW_COUNT: usize = 2;
/// The [`OpenWindow::due_s`] of a window that waits for the budget.
const AWAITING_BUDGET: u32 = u32::MAX;

/// The chain steps that windows have been granted in the present second.
#[derive(Default)]
pub struct WindowBudget {
    second: u64,
    spent_steps: u64,
}

impl WindowBudget {
    /// Charges `step_count`, unless the budget is spent.
    fn charge_check(&mut self, step_count: u64, wall_ms: u64) -> bool {
        if std::mem::replace(&mut self.second, wall_ms / 1000) != wall_ms / 1000 {
            self.spent_steps = 0;
        }
        let has_budget = self.spent_steps < MAX_STEPS_PER_SECOND;
        self.spent_steps += step_count * u64::from(has_budget);
        has_budget
    }
}

impl OpenWindow {
    /// Returns true if the window is to be evaluated at `wall_ms`.
    #[inline]
    pub(super) fn is_due(&self, wall_ms: u64) -> bool {
        self.is_changed && u64::from(self.due_s) <= wall_ms / 1000
    }
}

/// Estimates the steps of the time chain from each of `rows` to the next.
fn count_time_steps(rows: &[Row]) -> u64 {
    let count_steps = |pair: &[Row]| {
        (pair[1].timestamp_ms.checked_sub(pair[0].timestamp_ms))
            .map_or(MAX_SEEK_STEPS, |it| MAX_SEEK_STEPS.min(it / KEY_PERIOD_MS))
    };
    rows.windows(2).map(count_steps).sum()
}

impl Series {
    /// Decides which of the changed windows are evaluated in this pass.
    #[inline]
    pub(super) fn schedule_windows(&mut self, state: &mut CellState, wall_ms: u64) {
        for window in (self.open_windows.iter_mut()).filter(|it| it.due_s == AWAITING_BUDGET) {
            window.due_s = 0;
        }
        if self.open_windows.len() > FREE_WINDOW_COUNT {
            self.charge_windows(state, wall_ms);
        }
    }

    fn charge_windows(&mut self, state: &mut CellState, wall_ms: u64) {
        let mut windows = std::mem::take(&mut self.open_windows);
        // The end of the rows of the previous window, if the next can continue from its cursor.
        let (mut previous_end, mut costly_count) = (None, 0);
        for window in windows.iter_mut().filter(|it| it.is_due(wall_ms)) {
            let Some(range) = self.find_complete_range(window.first_index, window.last_index)
            else {
                continue;
            };
            let (rows, last) = (&self.rows[range.clone()], &self.rows[range.end - 1]);
            if !(state.quotas).admits_vouch(rows, &self.usage, state.rules.quorum) {
                continue;
            }
            let is_batched = rows.len() == window.count_indices()
                && last.timestamp_ms <= wall_ms
                && self.read_witness(last, state.rules.slot) != Some(0);
            let is_continuation = is_batched
                && previous_end == Some(range.start)
                && self.rows[range.start - 1].index + 1 == window.first_index;
            let step_count = match is_continuation {
                true => count_time_steps(&self.rows[range.start - 1..range.end]),
                false => MAX_SEEK_STEPS + count_time_steps(rows),
            };
            costly_count += usize::from(step_count > MAX_FREE_STEPS);
            let is_granted = step_count <= MAX_FREE_STEPS
                || costly_count <= FREE_WINDOW_COUNT
                || state.window_budget.charge_check(step_count, wall_ms);
            previous_end = (is_granted && is_batched).then_some(range.end);
            window.due_s = if is_granted { 0 } else { AWAITING_BUDGET };
        }
        self.open_windows = windows;
    }
}

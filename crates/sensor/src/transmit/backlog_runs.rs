//! Sends a backlog in its runs instead of its blocks. See `journal/backlog-drain.md`.
//!
//! A run has one witness for each slot, and its blocks have one for each window. The run's ack *replaces* the
//! ack of each block whose witnesses cover only readings of that run. The queue keeps the blocks until then.

use core::ops::Range;

use crate::Sensor;
use crate::buffer::{BufferEntry, FLAG_ACKED};
use crate::link::Attempt;
use crate::runs::StoredRun;
use crate::stream::HAS_RECENT_ACK;

impl Sensor {
    /// Returns the indices of the blocks that the ack of `stored` replaces, or `None` if it replaces none.
    fn find_replaced_indices(&self, stored: &StoredRun<'_>) -> Option<Range<u32>> {
        // A cell that acks encrypted frames takes runs. A small radio would need fragments for one.
        let is_enabled = self.has_value_key
            && !self.config.has_small_radio()
            && self.get_streamed_count() == 0
            && !self.is_tampered();
        let (layout, first_index) = (
            is_enabled.then(|| self.config.layout())?,
            stored.first_index(),
        );
        // After an upgrade, one further block may have the witnesses of a double window.
        let kept_count = layout.window_length - 1 + u8::from(layout.has_double_windows());
        let start = first_index.checked_add(kept_count.into())?;
        let end = stored.run.find_last_reading().0.checked_add(1)?;
        let is_consecutive = (first_index..end).len() == stored.run.reading_count();
        let has_witnesses =
            (0..layout.slot_count).all(|slot| stored.run.get_witness(slot, &layout) != 0);
        (is_consecutive && has_witnesses && start < end)
            .then(|| start..end.min(start.saturating_add(u8::MAX.into())))
    }

    /// Iterates over the runs that are shorter than the witnesses of the unacked blocks before `fresh_ms` that
    /// they replace. Each item is the run's first index, and the replaced indices.
    pub(super) fn iter_backlog_runs(
        &self,
        fresh_ms: u64,
    ) -> impl Iterator<Item = (u32, Range<u32>)> {
        // Without acks only blocks get custody receipts, and they are the smaller probes.
        let is_acked = self.stream.has_flag(HAS_RECENT_ACK) && !self.clock.needs_synchronization();
        let runs = self.iter_runs().take_while(move |_| is_acked);
        runs.filter_map(move |stored| {
            let indices = (self.find_replaced_indices(&stored))
                .filter(|indices| indices.end > self.buffer.front.next_index)?;
            let is_replaced = |entry: &BufferEntry<'_>| {
                indices.contains(&entry.index)
                    && entry.timestamp_ms < fresh_ms
                    && !entry.has_flag(FLAG_ACKED)
            };
            let layout = self.config.layout();
            let witness_bytes = (self.iter_buffer().filter(is_replaced))
                .map(|entry| layout.get_witness_bytes(entry.index));
            (witness_bytes.sum::<usize>() > stored.run.as_bytes().len())
                .then(|| (stored.first_index(), indices))
        })
    }

    /// Returns the first of the ascending `indices` that no backlog run replaces, up to the next one that does.
    pub(super) fn find_unreplaced_indices(
        &self,
        indices: impl Iterator<Item = u32>,
        fresh_ms: u64,
    ) -> Option<Range<u32>> {
        let mut indices = indices.peekable();
        for (_, replaced) in self.iter_backlog_runs(fresh_ms) {
            if let Some(index) = indices.next_if(|index| *index < replaced.start) {
                return Some(index..replaced.start);
            }
            while indices.next_if(|index| *index < replaced.end).is_some() {}
        }
        Some(indices.next()?..u32::MAX)
    }

    /// Closes the run of `attempt`, which its ack will release, and records the blocks that this ack replaces.
    pub(super) fn prepare_run_attempt(&mut self, attempt: &mut Attempt) {
        let first_index = attempt.first_index;
        let is_sent = |stored: &StoredRun<'_>| stored.first_index() == first_index;
        if self.iter_runs().last().as_ref().is_some_and(is_sent) {
            self.close_run();
        }
        let stored = self.iter_runs().find(is_sent);
        if let Some(indices) = stored.and_then(|stored| self.find_replaced_indices(&stored))
            && indices.end > self.buffer.front.next_index
        {
            attempt.range_count = (indices.start - first_index) as u8;
            attempt.block_count = indices.len() as u8;
        }
    }
}

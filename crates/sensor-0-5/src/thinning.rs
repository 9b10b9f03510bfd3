//! Spreads the buffer over an outage in which no station answers. See `journal/sensor-state.md`.

use crate::Sensor;
use crate::buffer::FLAG_IN_CUSTODY;

/// An outage of this length, a 20-minute jam and the recovery from it, is sampled at the full rate
/// as long as the last [`JAM_RESERVE_DIVISOR`]th of the buffer stays free.
const JAM_MS: u64 = 21 * 60_000;
const JAM_RESERVE_DIVISOR: u64 = 8;
/// The outage that the buffer must cover.
const NIGHT_MS: u64 = 14 * 3_600_000;
/// The interval of thinned samples, unless the free blocks are too few for it.
const THINNED_INTERVAL_MS: u64 = 30 * 60_000;

pub(crate) enum SampleRate {
    Full,
    Thinned { is_due: bool },
}

impl Sensor {
    pub(crate) fn can_defer(&self) -> bool {
        self.config.layout().has_double_windows() && !self.config.emulates_release_0_2
    }

    /// Whether the next reading's witnesses are deferred where the layout allows it. With custody
    /// receipts the buffer needs no space, and an evicted block that is lost would strand more readings.
    pub(crate) fn needs_deferral(&self) -> bool {
        self.can_defer()
            && self.link.is_failing()
            && !self.is_tampered()
            && usize::from(self.buffer.used_bytes) >= self.get_stream_capacity()
            && (self.iter_buffer().next()).is_some_and(|oldest| !oldest.is_delivered())
    }

    /// The bytes that streamed blocks may take. The rest of the buffer is kept for an outage.
    pub(crate) fn get_stream_capacity(&self) -> usize {
        match self.can_defer() {
            true => self.get_buffer_capacity() / 4,
            false => self.get_buffer_capacity() / 6,
        }
    }

    /// The number of further blocks like the buffered ones that fit in `free_bytes`.
    fn count_fitting_blocks(&self, free_bytes: u64) -> u64 {
        let (layout, block_count) = (self.config.layout(), self.buffer.block_count());
        let entries = self.iter_buffer();
        let witness_bytes: usize = entries.map(|entry| entry.get_stored_witness_bytes()).sum();
        let reading_bytes = u64::from(self.buffer.used_bytes) - witness_bytes as u64;
        let mut added_witness_bytes = 0;
        let fits = |&(count, index): &(u64, u32)| {
            if !(self.buffer.back.is_deferring && layout.can_defer(index)) {
                added_witness_bytes += layout.get_witness_bytes(index) as u64;
            }
            added_witness_bytes + (count * reading_bytes).div_ceil(block_count.into()) <= free_bytes
        };
        ((1..).zip(self.next_index()..=u32::MAX).take_while(fits)).count() as u64
    }

    /// The timestamp of the block that completed the oldest frame, or `None` while that is incomplete.
    /// A frame is complete with `min_blocks_per_frame` blocks, or with half of the buffer.
    fn find_batch_end_ms(&self) -> Option<u64> {
        let half_count = self.buffer.block_count() as usize * (self.get_buffer_capacity() / 2)
            / usize::from(self.buffer.used_bytes).max(1);
        let offset = half_count.min(usize::from(self.config.min_blocks_per_frame) - 1);
        Some(self.iter_buffer().nth(offset)?.timestamp_ms)
    }

    /// Samples are thinned once the free blocks only just cover the rest of the night.
    pub(crate) fn get_sample_rate(&self, timestamp_ms: u64) -> SampleRate {
        let capacity = self.get_buffer_capacity() as u64;
        let used_bytes = u64::from(self.buffer.used_bytes);
        let oldest = (used_bytes > capacity / 4).then(|| self.iter_buffer().next());
        let Some(batch_end_ms) = oldest
            .flatten()
            .filter(|entry| !entry.has_flag(FLAG_IN_CUSTODY))
            .and_then(|_| self.find_batch_end_ms())
        else {
            return SampleRate::Full;
        };
        let period_ms = self.config.sample_period_ms;
        // The blocks that were batched or streamed before the outage do not count towards its length.
        let streamed_ms = u64::from(self.config.blocks_per_ack - 1) * period_ms;
        let outage_ms = timestamp_ms.saturating_sub(batch_end_ms + streamed_ms);
        let remaining_ms = NIGHT_MS.saturating_sub(outage_ms);
        let free_bytes = capacity.saturating_sub(used_bytes);
        let free_count = self.count_fitting_blocks(free_bytes);
        let is_jam = outage_ms <= JAM_MS && free_bytes > capacity / JAM_RESERVE_DIVISOR;
        // Blocks that defer their witnesses are so small that a few unforeseen bytes displace one.
        let spare_count = 1 + u64::from(self.buffer.back.is_deferring) * 2;
        let reserved_count =
            remaining_ms.div_ceil(THINNED_INTERVAL_MS.max(period_ms)) + spare_count;
        if is_jam || free_count > reserved_count {
            return SampleRate::Full;
        }
        let interval_ms = (remaining_ms / free_count.max(1)).max(THINNED_INTERVAL_MS);
        let gap_ms = timestamp_ms.saturating_sub(self.buffer.back.timestamp_ms);
        SampleRate::Thinned {
            is_due: gap_ms + period_ms > interval_ms,
        }
    }
}

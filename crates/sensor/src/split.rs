//! Chooses the streamed blocks of which each slot gets only its own witness. See `journal/half-the-bytes.md`.
//!
//! The slots ack such a *split* block only once they hold the certificates of all that its witnesses cover. So
//! the last blocks before a request are not split, and an unplanned request repeats those that are.

use crate::Sensor;

impl Sensor {
    /// The buffered blocks before this index may be split.
    pub(crate) fn get_split_end_index(&self) -> u32 {
        // A small radio lacks the airtime to repeat blocks.
        let may_split =
            self.has_value_key && self.can_stream_bursts() && self.config.spreading_factor == 0;
        let whole_count = u32::from(self.config.window_length) + 1;
        let split_count =
            self.get_blocks_per_ack().saturating_sub(whole_count) * u32::from(may_split);
        let end_index = self.buffer.front.next_index.saturating_add(split_count);
        self.find_early_index(end_index).unwrap_or(end_index)
    }

    /// Returns the index at which a request for the blocks from `index` on must start, so that the
    /// witnesses of the split readings before it have been delivered.
    pub(crate) fn get_request_start(&self, index: u32) -> u32 {
        let start = (index.saturating_sub(u32::from(self.config.window_length) - 1))
            .max(self.buffer.front.next_index);
        match self.get_split_end_index() > start {
            true => start,
            false => index,
        }
    }

    /// Whether an unsent reading starts a burst right after split blocks. The request after such a
    /// burst would come too soon for their certificates.
    pub(crate) fn is_burst_after_split(&self) -> bool {
        self.get_request_start(self.unsent_index) < self.unsent_index
            && self.find_early_index(u32::MAX).is_some()
    }

    /// Returns the first buffered index before `end_index` whose reading came before its sample time.
    /// A sample on the grid is never early, however closely it follows a late one.
    fn find_early_index(&self, end_index: u32) -> Option<u32> {
        let period_ms = self.config.sample_period_ms;
        let is_on_grid =
            |time_ms: u64| time_ms % period_ms == self.config.sensor.get_phase_ms() % period_ms;
        (self
            .iter_buffer()
            .take_while(|entry| entry.index < end_index))
        .find(|entry| {
            entry.interval_ms < period_ms
                && (entry.interval_ms == 0 || !is_on_grid(entry.timestamp_ms))
        })
        .map(|entry| entry.index)
    }
}

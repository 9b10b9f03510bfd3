//! Finds space for a new reading in the runs and in the block queue.
//!
//! A reading that no run retains, and the `L - 1` blocks with its witnesses, stay in the queue until a
//! station has them. A retained reading displaces the blocks before them, or else stays out of the queue. If
//! the runs need their space too, the newest go first, because the oldest hold the witnesses of spooled readings.
//! While stations answer, a sample at the full rate is skipped instead. See `journal/retained-runs.md`.

use pastnet_protocol::ReadingRef;

use crate::buffer::{Eviction, GAP_BYTES, MAX_ENTRY_HEADER_BYTES};
use crate::runs::Retention;
use crate::stream::HAS_RECENT_ACK;
use crate::{Error, Result, Sensor};

/// Where a new block is kept.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Storage {
    /// In a run, and in the queue if it fits. Without space in the runs, as [`Self::BestEffort`].
    Retained,
    /// Like [`Self::Retained`]. While stations answer, it is refused rather than cost an unretained reading its proof.
    FullRate,
    /// In the queue, and only while stations answer. It displaces only blocks in custody, and those that runs replace.
    BestEffort,
    /// In the free space of the queue.
    Queued,
}

/// The space of a new reading.
pub(crate) struct Allocation {
    /// The offset in the buffer of the witnesses of the reading's run, if it is retained.
    pub run_offset: Option<usize>,
    /// Whether the queue has space for its block. Otherwise it already ends with a gap for the reading.
    pub is_queued: bool,
}

impl Sensor {
    /// Makes space for `reading`, and adds it to a run if it is retained.
    pub(crate) fn allocate_block(
        &mut self,
        reading: &ReadingRef<'_>,
        storage: Storage,
    ) -> Result<Allocation> {
        let entry_bytes = self.buffer.get_entry_bytes(reading, &self.config.layout());
        let retention = matches!(storage, Storage::Retained | Storage::FullRate)
            .then(|| self.prepare_retention(reading))
            .filter(|retention| retention.get_used_bytes() <= self.get_run_capacity());
        let is_answered = self.stream.has_recent_receipt() || self.stream.has_flag(HAS_RECENT_ACK);
        if let Some(retention) = retention {
            let may_refuse = is_answered && storage == Storage::FullRate;
            return self.allocate_retained(reading, &retention, entry_bytes, may_refuse);
        }
        // The witnesses of the largest layouts can leave no space for any run.
        let is_best_effort = storage != Storage::Queued && self.runs.used_bytes > 0;
        let needed_bytes = usize::from(self.runs.used_bytes) + entry_bytes;
        if !is_best_effort {
            self.make_space(needed_bytes, Eviction::Never)?;
        } else if is_answered && reading.has_values() {
            let eviction = self.get_eviction();
            if !self.has_reserve(reading, eviction) {
                return Err(Error::BufferFull);
            }
            self.make_space(needed_bytes, eviction)?;
            self.runs.best_effort_end_index =
                (reading.index).saturating_add(self.config.window_length.into());
        } else {
            return Err(Error::BufferFull);
        }
        Ok(Allocation {
            run_offset: None,
            is_queued: true,
        })
    }

    /// Whether the blocks that `eviction` keeps, and the `L` from `reading` on, fit beside runs of any size.
    /// Only a small radio keeps its queue full for so long that the runs grow into it. Any other would
    /// skip samples for that reserve during short losses.
    fn has_reserve(&self, reading: &ReadingRef<'_>, eviction: Eviction) -> bool {
        if !self.config.has_small_radio() {
            return true;
        }
        let layout = self.config.layout();
        let kept_bytes = (self.buffer).count_kept_bytes(self.get_queue(), &layout, eviction);
        let window_bytes = layout.get_all_witness_bytes()
            + usize::from(layout.window_length) * (MAX_ENTRY_HEADER_BYTES + reading.payload.len());
        // The largest blocks exceed the reserve even in an empty queue.
        kept_bytes == 0
            || kept_bytes + window_bytes + GAP_BYTES + self.get_run_capacity()
                <= self.get_buffer_capacity()
    }

    /// Allows the eviction of any block that is in custody, or holds no unretained reading and no witness of one.
    fn get_eviction(&self) -> Eviction {
        let end_index = self.runs.best_effort_end_index;
        let start_index = match end_index > self.buffer.front.next_index {
            true => self.find_first_unretained_index(),
            false => end_index,
        };
        Eviction::InCustodyOrOutside(start_index, end_index)
    }

    /// Retention comes first, so that it depends on no receipt. Only if the sensor `may_refuse` the reading
    /// do the unretained ones and their witnesses, because the queue then drains.
    fn allocate_retained(
        &mut self,
        reading: &ReadingRef<'_>,
        retention: &Retention,
        entry_bytes: usize,
        may_refuse: bool,
    ) -> Result<Allocation> {
        let (eviction, end_index) = (self.get_eviction(), self.runs.best_effort_end_index);
        let run_bytes = retention.get_used_bytes();
        let is_queued = self.make_space(run_bytes + entry_bytes, eviction).is_ok();
        if !is_queued {
            if self.has_unretained_blocks {
                return Err(Error::BufferFull);
            }
            // The blocks that may go are too few for the entry, but they go before any other.
            while self.evict_blocks(1, eviction).is_ok() {}
            let (layout, max_bytes) =
                (self.config.layout(), self.get_buffer_capacity() - run_bytes);
            let (buffer, bytes) = self.split_queue();
            if may_refuse && buffer.find_first_omitted_index(bytes, &layout, max_bytes) < end_index
            {
                return Err(Error::BufferFull);
            }
            let gap_index = buffer.omit(bytes, &layout, (reading, max_bytes));
            self.record_eviction(gap_index..reading.index + 1);
            // No block follows the streamed ones, whose request would cover them.
            self.stream.truncate(0);
        }
        Ok(Allocation {
            run_offset: Some(self.store_retention(retention)),
            is_queued,
        })
    }

    /// Evicts blocks until `other_bytes` fit beside the queue. On `Err` nothing has changed.
    fn make_space(&mut self, other_bytes: usize, eviction: Eviction) -> Result<()> {
        let needed_bytes = other_bytes + usize::from(self.buffer.used_bytes);
        let missing_bytes = needed_bytes.saturating_sub(self.get_buffer_capacity());
        if missing_bytes == 0 {
            return Ok(());
        }
        let eviction = match self.has_unretained_blocks {
            true => Eviction::Never,
            false => eviction,
        };
        self.evict_blocks(missing_bytes, eviction)
    }

    fn evict_blocks(&mut self, missing_bytes: usize, eviction: Eviction) -> Result<()> {
        let layout = self.config.layout();
        let (buffer, bytes) = self.split_queue();
        let evicted_indices =
            (buffer.release(bytes, &layout, (missing_bytes, eviction))).ok_or(Error::BufferFull)?;
        if !evicted_indices.is_empty() {
            self.record_eviction(evicted_indices);
        }
        Ok(())
    }

    /// Makes the runs around `indices`, which no ack of blocks will cover, need acks of their own.
    fn record_eviction(&mut self, indices: core::ops::Range<u32>) {
        self.runs.first_evicted_index = indices.start.min(self.runs.first_evicted_index);
        self.distrust_windows(indices.end);
    }
}

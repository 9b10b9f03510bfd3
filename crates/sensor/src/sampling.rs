//! Taking readings: the sampling grid, tags, key erasure and closing blocks.

use pastnet_protocol::chain::advance_chains;
use pastnet_protocol::{
    BlockRef, ClockError, Decimal, KEY_PERIOD_MS, MAX_PAYLOAD_BYTES, MAX_WINDOW_LENGTH, Payload,
    ReadingRef, TAMPER_MARK, compute_slot_tags, get_time_period,
};

use crate::allocation::Storage;
use crate::buffer::MAX_ENTRY_HEADER_BYTES;
use crate::stream::{HAS_RECENT_ACK, IS_THINNING};
use crate::thinning::SampleRate;
use crate::{Error, Result, Sensor};

/// A sample taken later than this after its grid point carries the present time instead.
const MAX_SAMPLE_DELAY_MS: u64 = 1_000;
/// The indices after this one are reserved for the blocks that close the last windows.
const LAST_VALUE_INDEX: u32 = u32::MAX - 2 * MAX_WINDOW_LENGTH as u32;

/// The identity of a new reading. It is final once the state has been persisted.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct TakenReading {
    pub index: u32,
    pub timestamp_ms: u64,
}

impl Sensor {
    /// The local time at which to call [`Self::take_sample`], or `None` while the sensor is
    /// synchronizing its clock or after its index counter is exhausted.
    pub fn get_next_sample_time(&self) -> Option<u64> {
        self.check_can_measure().ok()?;
        // Until the time is proved, too few slots get tags. A late sample is better than one without a proof.
        let is_postponed = self.clock.needs_time_proof(&self.config) && !self.link.is_down();
        (!is_postponed).then(|| self.clock.to_local_time(self.next_sample_ms))
    }

    /// Takes the scheduled sample and schedules the next. Most samples of a long outage are not retained
    /// until their ack, and are taken only while stations give custody receipts. Otherwise this returns
    /// [`Error::BufferFull`] without consuming an index. The first reading at the full rate reports the
    /// number of skipped samples.
    pub fn take_sample(&mut self, now: u64, values: &[Option<Decimal>]) -> Result<TakenReading> {
        self.ensure_started(now);
        self.check_can_measure()?;
        let estimate_ms = self.clock.get_estimate_ms(now);
        let mut timestamp_ms = self.next_sample_ms.min(estimate_ms);
        if estimate_ms - timestamp_ms > MAX_SAMPLE_DELAY_MS {
            self.count_skipped_samples((estimate_ms - timestamp_ms) / self.config.sample_period_ms);
            timestamp_ms = estimate_ms;
        }
        self.schedule_sample(timestamp_ms + 1);
        self.is_ack_urgent = false;
        let get_payload_bytes =
            || Payload::encode(ClockError::UNKNOWN, 0, values).map_or(0, |payload| payload.len());
        let rate = self.get_sample_rate(timestamp_ms, get_payload_bytes);
        self.stream.set_flag(IS_THINNING, rate != SampleRate::Full);
        let result = match rate {
            SampleRate::Full => self.append_values(now, timestamp_ms, values, Storage::FullRate),
            SampleRate::Thinned { is_due } => {
                let storage = if is_due {
                    Storage::Retained
                } else {
                    Storage::BestEffort
                };
                // The count would double the size of each of these readings.
                let skipped_count = core::mem::take(&mut self.skipped_count);
                let result = self.append_values(now, timestamp_ms, values, storage);
                self.count_skipped_samples(skipped_count.into());
                result
            }
        };
        if self.config.erases_keys_ahead && self.clock.is_known {
            self.advance_time_chains(self.next_sample_ms);
        }
        result
    }

    /// Takes a reading off the grid, at the present time. It asks for its ack at once, unless it
    /// continues a burst of such readings, which is streamed. Otherwise like [`Self::take_sample`].
    pub fn take_reading(&mut self, now: u64, values: &[Option<Decimal>]) -> Result<TakenReading> {
        self.ensure_started(now);
        self.check_can_measure()?;
        self.is_ack_urgent = !(self.stream.record_burst_reading(now) && self.can_stream_bursts());
        self.append_values(
            now,
            self.clock.get_estimate_ms(now),
            values,
            Storage::FullRate,
        )
    }

    /// Whether any reading with `channel_count` channels can be taken now without skipping or
    /// evicting. A source that can wait, such as a file, uses this for backpressure.
    pub fn can_take_reading(&self, channel_count: usize) -> bool {
        let layout = self.config.layout();
        let max_payload_bytes = (7 + 11 * channel_count).min(MAX_PAYLOAD_BYTES);
        let max_entry_bytes = MAX_ENTRY_HEADER_BYTES
            + max_payload_bytes
            + layout.get_witness_bytes(self.next_index());
        let max_run_bytes = self.get_run_overhead_bytes() as usize + max_payload_bytes;
        let can_retain = usize::from(self.runs.used_bytes) + max_run_bytes
            <= self.get_run_capacity()
            && self.get_used_bytes() + max_run_bytes + max_entry_bytes
                <= self.get_buffer_capacity();
        // Only further blocks release the runs of the newest readings.
        let needs_block = self.buffer.block_count() == 0
            && self.stream.has_flag(HAS_RECENT_ACK)
            && !self.has_unproven_runs();
        self.check_can_measure().is_ok() && (can_retain || needs_block)
    }

    /// Starts a planned shutdown: emits blocks without values until every reading has all its
    /// witnesses, and stops batching. Run the sensor until [`Self::is_drained`]. Taking another
    /// reading cancels the shutdown.
    pub fn close_windows(&mut self, now: u64) {
        self.ensure_started(now);
        if !self.is_closing && (self.is_ack_urgent || !self.can_stream_bursts()) {
            // A request that does not wait could overtake the newest streamed block, and lack its range.
            self.stream.truncate(self.next_index().saturating_sub(1));
        }
        self.is_closing = true;
        self.emit_closing_blocks(now);
    }

    /// Whether the index counter allows no further reading with values.
    pub fn is_exhausted(&self) -> bool {
        self.next_index() > LAST_VALUE_INDEX
    }

    /// Whether the sensor takes no reading yet, because it waits for the time or proves new keys.
    pub fn is_synchronizing(&self) -> bool {
        self.awaits_clock() || self.awaits_key_proof()
    }

    /// Whether the sensor still waits for its first ack before it marks readings `clock_unknown`.
    pub(crate) fn awaits_clock(&self) -> bool {
        self.clock.is_waiting()
            || !(self.clock.is_known || self.link.has_synchronization_failed(&self.config))
    }

    fn check_can_measure(&self) -> Result<()> {
        if self.is_tampered() {
            Err(Error::Tampered)
        } else if self.is_exhausted() {
            Err(Error::Exhausted)
        } else if self.is_synchronizing() {
            Err(Error::Synchronizing)
        } else {
            Ok(())
        }
    }

    /// Schedules the first grid point at or after `earliest_ms`.
    pub(crate) fn schedule_sample(&mut self, earliest_ms: u64) {
        let period_ms = self.config.sample_period_ms;
        let phase_ms = self.config.sensor.get_phase_ms() % period_ms;
        self.next_sample_ms = earliest_ms
            .saturating_sub(phase_ms)
            .next_multiple_of(period_ms)
            + phase_ms;
    }

    /// The earliest timestamp that keeps the order of the readings and has a time key.
    pub(crate) fn get_earliest_timestamp_ms(&self) -> u64 {
        (self.buffer.back.timestamp_ms.get()).max(u64::from(self.time_period) * KEY_PERIOD_MS)
    }

    fn count_skipped_samples(&mut self, count: u64) {
        self.skipped_count =
            (u64::from(self.skipped_count) + count).min(u64::from(TAMPER_MARK - 1)) as u32;
        self.is_dirty = true;
    }

    fn append_values(
        &mut self,
        now: u64,
        timestamp_ms: u64,
        values: &[Option<Decimal>],
        storage: Storage,
    ) -> Result<TakenReading> {
        if values.is_empty() {
            return Err(Error::NoChannels);
        }
        let result = self.append_block(now, timestamp_ms, values, storage);
        match result {
            Ok(_) => {
                self.skipped_count = 0;
                self.open_block_count = self.config.window_length - 1;
                self.is_closing = self.is_exhausted();
                self.emit_closing_blocks(now);
            }
            Err(Error::BufferFull) => self.count_skipped_samples(1),
            Err(_) => {}
        }
        result
    }

    pub(crate) fn emit_closing_blocks(&mut self, now: u64) {
        if !self.has_closing_blocks() || self.awaits_clock() {
            return;
        }
        let estimate_ms = self.clock.get_estimate_ms(now);
        if self.config.erases_keys_ahead && estimate_ms < self.get_earliest_timestamp_ms() {
            return;
        }
        self.append_closing_blocks(now, estimate_ms);
    }

    pub(crate) fn append_closing_blocks(&mut self, now: u64, timestamp_ms: u64) {
        while self.open_block_count > 0
            && self
                .append_block(now, timestamp_ms, &[], Storage::Queued)
                .is_ok()
        {
            self.open_block_count -= 1;
        }
    }

    fn has_closing_blocks(&self) -> bool {
        self.open_block_count > 0 && (self.is_closing || self.is_exhausted())
    }

    /// Tags a reading for every slot, erases its index keys and buffers its block.
    pub(crate) fn append_block(
        &mut self,
        now: u64,
        timestamp_ms: u64,
        values: &[Option<Decimal>],
        storage: Storage,
    ) -> Result<TakenReading> {
        let index = self.next_index();
        let timestamp_ms = timestamp_ms.max(self.get_earliest_timestamp_ms());
        if get_time_period(timestamp_ms).is_none() || index == u32::MAX {
            return Err(Error::Exhausted);
        }
        let clock_error = self.clock.get_error(now, timestamp_ms, &self.config);
        let payload = Payload::encode(clock_error, self.skipped_count, values)?;
        let reading = ReadingRef {
            index,
            timestamp_ms,
            payload: &payload,
        };
        self.advance_time_chains(timestamp_ms);
        self.update_time_proof(now);
        if clock_error != ClockError::UNKNOWN {
            self.separate_untagged_blocks();
        }

        let allocation = self.allocate_block(&reading, storage)?;

        let layout = self.config.layout();
        let regions = self.memory.split_mut(&layout);
        let witness_length = usize::from(layout.witness_length);
        // Without tags, a reading whose payload cannot bound its time keeps its values and never verifies.
        let is_dated = clock_error != ClockError::UNKNOWN
            || (self.is_time_proved && self.clock.is_lower_bound(now, timestamp_ms, &self.config));
        let unproven_slots = if is_dated {
            self.clock.unproven_slots
        } else {
            u16::MAX
        };
        let accumulate = |slot: usize, tag: u128| {
            if unproven_slots >> slot & 1 != 0 {
                return;
            }
            let run_witnesses = (allocation.run_offset).map(|offset| &mut regions.buffer[offset..]);
            for witnesses in [Some(&mut *regions.accumulators), run_witnesses]
                .into_iter()
                .flatten()
            {
                let witness = &mut witnesses[slot * witness_length..][..witness_length];
                for (byte, tag_byte) in witness.iter_mut().zip(tag.to_le_bytes()) {
                    *byte ^= tag_byte;
                }
            }
        };
        let sensor = self.config.sensor;
        compute_slot_tags(
            regions.index_chains,
            regions.time_chains,
            sensor,
            &reading,
            accumulate,
        );
        advance_chains(regions.index_chains, index, index + 1);
        let due_slots = layout.get_due_slots(index);
        let witnesses = &mut regions.accumulators[usize::from(due_slots.start) * witness_length..]
            [..due_slots.len() * witness_length];
        if allocation.is_queued {
            let queue = &mut regions.buffer[self.runs.used_bytes.into()..];
            self.buffer.push(queue, BlockRef { reading, witnesses });
        }
        witnesses.fill(0);
        self.is_dirty = true;
        Ok(TakenReading {
            index,
            timestamp_ms,
        })
    }

    fn advance_time_chains(&mut self, timestamp_ms: u64) {
        let time_period = get_time_period(timestamp_ms).unwrap_or(u32::MAX);
        if time_period > self.time_period {
            let regions = self.memory.split_mut(&self.config.layout());
            advance_chains(regions.time_chains, self.time_period, time_period);
            self.time_period = time_period;
            self.is_dirty = true;
        }
    }

    /// Moves an unknown clock and the time chains forward to the start of `time_period`.
    pub(crate) fn assume_time_period(&mut self, now: u64, time_period: u32) {
        let earliest_ms = u64::from(time_period) * KEY_PERIOD_MS;
        self.advance_time_chains(earliest_ms);
        self.reset_clock(now);
    }

    /// Advances the time chains to the present, or to a sample that is due and not yet too late.
    pub(crate) fn erase_time_keys(&mut self, now: u64) {
        if self.is_tampered() {
            return;
        }
        let estimate_ms = self.clock.get_estimate_ms(now);
        let due_range = self.next_sample_ms..=self.next_sample_ms + MAX_SAMPLE_DELAY_MS;
        let is_sample_due = due_range.contains(&estimate_ms);
        self.advance_time_chains(if is_sample_due {
            self.next_sample_ms
        } else {
            estimate_ms
        });
    }

    /// The local time at which a time key is next erased or becomes usable for closing blocks.
    pub(crate) fn get_next_key_timeout(&self) -> u64 {
        let period_start_ms = u64::from(self.time_period) * KEY_PERIOD_MS;
        let period_end_ms = period_start_ms + KEY_PERIOD_MS;
        let is_waiting_for_key = self.config.erases_keys_ahead
            && self.has_closing_blocks()
            && self.buffer.back.timestamp_ms.get() < period_start_ms
            && self.buffer.block_count() == 0
            && !self.awaits_clock();
        let timeout_ms = if is_waiting_for_key {
            period_start_ms
        } else if self.time_period == u32::MAX || self.is_tampered() {
            return u64::MAX;
        } else if self.next_sample_ms < period_end_ms {
            period_end_ms.max(self.next_sample_ms + MAX_SAMPLE_DELAY_MS + 1)
        } else {
            period_end_ms
        };
        self.clock.to_local_time(timeout_ms)
    }
}

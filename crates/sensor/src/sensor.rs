//! The sensor's state, its provisioning and its timers.

use pastnet_protocol::lora::DutyCycle;
use pastnet_protocol::{
    BlockRef, KEY_PERIOD_MS, MAX_PAYLOAD_BYTES, Quorum, ReadingRef, RekeyChain, RekeySecret,
    SensorId, SlotKeys, SlotSecret, get_clock_error_ms, get_time_period,
};

use crate::buffer::{Buffer, BufferEntry, Context, U48};
use crate::clock::Clock;
use crate::link::Link;
use crate::memory::{MEMORY_BYTES, Memory, REASSEMBLY_BYTES, get_secret_bytes};
use crate::runs::Runs;
use crate::stream::Stream;
use crate::tamper::TamperState;
use crate::{Error, MAX_STATE_BYTES, Result, SensorConfig, tamper};

/// The authority's current secrets of one cell.
#[derive(Clone, Copy)]
pub struct CellSecrets<'a> {
    /// One per slot.
    pub slot_secrets: &'a [SlotSecret],
    pub rekey_secret: &'a RekeySecret,
    /// The number of slot replacements in the cell so far.
    pub key_epoch: u16,
}

/// One sensor. See the crate documentation for the driver's duties.
///
/// Running two copies of one state forks the sensor: they issue different readings under the same
/// indices, and notaries verify at most one of each.
#[derive(Clone)]
pub struct Sensor {
    // Persistent.
    pub(crate) config: SensorConfig,
    pub(crate) memory: Memory,
    pub(crate) buffer: Buffer,
    pub(crate) runs: Runs,
    /// Whether the queue may hold readings of earlier firmware, which no run retains.
    pub(crate) has_unretained_blocks: bool,
    /// The bitmap of the slots whose new keys have not been in an acked witness yet.
    pub(crate) unproved_key_slots: u16,
    pub(crate) rekey_chain: RekeyChain,
    /// The position of the time chains. That of the index chains is `buffer.back.next_index`.
    pub(crate) time_period: u32,
    /// Whether an ack has shown that the time from which a restart continues has come. That of a new state is
    /// only its issuer's.
    pub(crate) is_time_proved: bool,
    pub(crate) skipped_count: u32,
    /// The number of further blocks after which every reading with values has all its witnesses.
    pub(crate) open_block_count: u8,
    pub(crate) save_count: U48,
    /// The last attempt counter value used.
    pub(crate) attempt: U48,
    /// Whether the memory ends with a value key.
    pub(crate) has_value_key: bool,
    /// The tamper input is ignored before this key period.
    pub(crate) service_end_period: u32,
    pub(crate) tamper_state: TamperState,

    // Volatile.
    /// The number of attempt counter values that the stored state has reserved.
    pub(crate) reserved_attempt_count: u8,
    pub(crate) clock: Clock,
    pub(crate) link: Link,
    pub(crate) stream: Stream,
    pub(crate) duty_cycle: DutyCycle,
    /// The next point of the sampling grid, on the sensor's clock.
    pub(crate) next_sample_ms: u64,
    /// Blocks from this index on have never been transmitted.
    pub(crate) unsent_index: u32,
    pub(crate) is_started: bool,
    pub(crate) is_dirty: bool,
    pub(crate) is_closing: bool,
    /// Whether the newest block asks for its ack at once, as a single reading off the grid does.
    pub(crate) is_ack_urgent: bool,
}

const _: () = assert!(size_of::<Sensor>() <= MAX_STATE_BYTES);

impl Sensor {
    /// Creates the state of a new sensor, whose keys are valid from `first_index` (normally 0) and
    /// from the key period of `wall_ms`.
    pub fn provision(
        config: SensorConfig,
        secrets: &CellSecrets<'_>,
        first_index: u32,
        wall_ms: u64,
    ) -> Result<Self> {
        config.validate()?;
        if secrets.slot_secrets.len() != config.quorum.slot_count() {
            return Err(Error::InvalidConfig("expected one slot secret per slot"));
        }
        let buffer = Buffer::new(Context::new(first_index));
        let rekey_chain = secrets
            .rekey_secret
            .derive_chain(config.sensor, secrets.key_epoch);
        let mut sensor = Self::BLANK;
        sensor.reset(config, buffer, rekey_chain);
        sensor.time_period = get_time_period(wall_ms).ok_or(Error::Exhausted)?;
        let regions = sensor.memory.split_mut(&config.layout());
        SlotSecret::derive_chains(
            secrets.slot_secrets,
            config.sensor,
            (regions.index_chains, first_index),
            (regions.time_chains, sensor.time_period),
        );
        for (link_key, secret) in regions.link_keys.iter_mut().zip(secrets.slot_secrets) {
            *link_key = secret.derive_link_key(config.sensor).0;
        }
        sensor.unproved_key_slots = sensor.get_initial_unproved_slots();
        Ok(sensor)
    }

    /// A placeholder without keys, to be overwritten by [`Self::restore_state`].
    pub const BLANK: Self = Self {
        config: SensorConfig::new(SensorId(0), Quorum { f: 1, k: 0 }, 10_000),
        memory: Memory([0; MEMORY_BYTES]),
        buffer: Buffer::new(Context::new(0)),
        runs: Runs::EMPTY,
        has_unretained_blocks: false,
        unproved_key_slots: 0,
        rekey_chain: RekeyChain {
            key: [0; 16],
            key_epoch: 0,
        },
        time_period: 0,
        is_time_proved: false,
        skipped_count: 0,
        open_block_count: 0,
        save_count: U48::new(0),
        attempt: U48::new(0),
        has_value_key: false,
        service_end_period: 0,
        tamper_state: TamperState::Intact,
        reserved_attempt_count: 0,
        clock: Clock::new_unknown(0, 0),
        link: Link::new(),
        stream: Stream::EMPTY,
        duty_cycle: DutyCycle::new(),
        next_sample_ms: 0,
        unsent_index: 0,
        is_started: false,
        is_dirty: true,
        is_closing: false,
        is_ack_urgent: false,
    };

    /// Zeroes the memory, resets the volatile state, and sets the given fields.
    pub(crate) fn reset(&mut self, config: SensorConfig, buffer: Buffer, rekey_chain: RekeyChain) {
        self.config = config;
        self.memory.0.fill(0);
        self.has_value_key = false;
        self.buffer = buffer;
        self.rekey_chain = rekey_chain;
        self.reserved_attempt_count = 0;
        self.clock = Clock::new_unknown(0, 0);
        self.link = Link::new();
        (self.stream, self.duty_cycle) = (Stream::EMPTY, DutyCycle::new());
        self.unsent_index = buffer.back.next_index;
        (self.is_started, self.is_dirty, self.is_closing) = (false, true, false);
    }

    pub fn config(&self) -> &SensorConfig {
        &self.config
    }

    /// Replaces the configuration. Fails if it is invalid or changes an immutable field.
    pub fn reconfigure(&mut self, config: SensorConfig) -> Result<()> {
        config.validate()?;
        let get_identity = |config: &SensorConfig| (config.sensor, config.quorum, config.layout());
        if get_identity(&config) != get_identity(&self.config) {
            return Err(Error::InvalidConfig(
                "sensor, quorum, window_length and witness_length cannot change",
            ));
        }
        self.is_dirty |= config != self.config;
        self.config = config;
        Ok(())
    }

    /// Sets the clock without a proof, as a test or a thief does. No device may call it: a wrong
    /// `wall_ms` gives wrong verified timestamps, and a future one erases keys irreversibly.
    pub fn set_clock(&mut self, now: u64, wall_ms: u64, uncertainty_ms: u32) {
        self.is_started = true;
        self.clock = Clock::new_known(now, wall_ms, uncertainty_ms);
        self.schedule_sample(wall_ms);
    }

    /// The sensor's estimate of the Unix time at `now`, or `None` while its clock is unknown.
    pub fn get_wall_ms(&self, now: u64) -> Option<u64> {
        self.clock.is_known.then(|| self.clock.get_estimate_ms(now))
    }

    /// Times frames out, erases the keys of past key periods, and emits pending closing blocks.
    pub fn handle_timeout(&mut self, now: u64) {
        self.ensure_started(now);
        self.advance_link(now);
        self.advance_pause(now);
        self.erase_time_keys(now);
        self.update_time_proof(now);
        self.emit_key_proof(now);
        self.emit_closing_blocks(now);
    }

    /// The local time at which to call [`Self::handle_timeout`]. Sampling is separate.
    pub fn get_next_timeout(&self) -> u64 {
        if !self.is_started {
            return 0;
        }
        let deadline = self.link.get_next_deadline().unwrap_or(u64::MAX);
        (deadline.min(self.get_next_key_timeout()))
            .min(self.get_pause_timeout())
            .min(self.get_stream_timeout())
            .min(self.get_transmit_timeout())
    }

    /// Anchors the unknown clock at the first input after a restart.
    pub(crate) fn ensure_started(&mut self, now: u64) {
        if !self.is_started {
            self.is_started = true;
            self.reset_clock(now);
        }
    }

    /// The time from which a restart continues. With `erases_keys_ahead` the time chains are up to one sample
    /// period later, and a clock that started there would gain that period with every reset.
    fn get_restart_time_ms(&self) -> u64 {
        if self.config.erases_keys_ahead {
            (u64::from(self.time_period) * KEY_PERIOD_MS)
                .saturating_sub(self.config.sample_period_ms)
        } else {
            self.get_earliest_timestamp_ms()
        }
    }

    pub(crate) fn reset_clock(&mut self, now: u64) {
        self.clock = Clock::new_unknown(now, self.get_restart_time_ms());
        self.schedule_sample(self.get_earliest_timestamp_ms());
    }

    /// Compares [`Self::get_restart_time_ms`] with a known clock.
    pub(crate) fn update_time_proof(&mut self, now: u64) {
        if self.clock.is_known {
            let is_proved =
                (self.clock).is_lower_bound(now, self.get_restart_time_ms(), &self.config);
            if is_proved {
                self.separate_untagged_blocks();
            }
            self.is_dirty |= core::mem::replace(&mut self.is_time_proved, is_proved) != is_proved;
        }
    }

    /// If the newest block has no tags, its run and its windows have no valid witness. The next readings
    /// then start a run that needs its own ack.
    pub(crate) fn separate_untagged_blocks(&mut self) {
        if !self.is_time_proved && get_clock_error_ms(&[self.buffer.back.first_byte]).is_none() {
            self.close_run();
            self.distrust_windows(self.next_index());
        }
    }

    /// The index of the next block.
    pub fn next_index(&self) -> u32 {
        self.buffer.back.next_index
    }

    /// The number of rekey messages applied.
    pub fn key_epoch(&self) -> u16 {
        self.rekey_chain.key_epoch
    }

    /// The number of blocks in the queue, from the oldest unacked one to the newest. Runs may retain
    /// earlier readings.
    pub fn buffered_block_count(&self) -> u32 {
        self.buffer.block_count()
    }

    /// Whether the buffer is empty and every reading with values has all its witnesses.
    pub fn is_drained(&self) -> bool {
        self.buffer.block_count() == 0 && self.open_block_count == 0 && self.runs.used_bytes == 0
    }

    /// The current keys of `slot`, as anyone who opens the device would find them.
    ///
    /// # Panics
    /// If `slot` is not below the slot count.
    pub fn get_slot_keys(&self, slot: u8) -> SlotKeys {
        let regions = self.memory.split(&self.config.layout());
        let slot = usize::from(slot);
        SlotKeys {
            link_key: regions.link_keys[slot],
            index_chain: regions.index_chains[slot],
            time_chain: regions.time_chains[slot],
            index: self.next_index(),
            time_period: self.time_period,
        }
    }

    /// The current rekey key, as anyone who opens the device would find it.
    pub fn get_rekey_chain(&self) -> RekeyChain {
        self.rekey_chain.clone()
    }

    /// The truncated XOR of the tags in the open window of `slot`.
    ///
    /// # Panics
    /// If `slot` is not below the slot count.
    pub fn get_accumulator(&self, slot: u8) -> u128 {
        let layout = self.config.layout();
        let length = usize::from(layout.witness_length);
        let accumulators = self.memory.split(&layout).accumulators;
        layout.read_witness(&accumulators[usize::from(slot) * length..][..length])
    }

    /// Whether the buffered block at `index` defers its witnesses.
    pub fn is_deferred(&self, index: u32) -> bool {
        (self.iter_buffer()).any(|entry| entry.index == index && entry.is_deferred)
    }

    /// Calls `use_block` for each buffered block, oldest first.
    pub fn for_each_buffered_block(&self, mut use_block: impl FnMut(BlockRef<'_>)) {
        let mut scratch = [0; MAX_PAYLOAD_BYTES];
        self.iter_buffer()
            .for_each(|entry| use_block(entry.to_block(&mut scratch)));
    }

    /// Calls `use_reading` once for each reading of a run or a buffered block, oldest first. A later ack can report any of them.
    pub fn for_each_stored_reading(&self, mut use_reading: impl FnMut(ReadingRef<'_>)) {
        let mut entries = self.iter_buffer().peekable();
        let mut scratch = [0; MAX_PAYLOAD_BYTES];
        for stored in self.iter_runs() {
            stored.run.for_each_reading(|reading| {
                while let Some(entry) = entries.next_if(|entry| entry.index < reading.index) {
                    use_reading(entry.to_block(&mut scratch).reading);
                }
                entries.next_if(|entry| entry.index == reading.index);
                use_reading(reading);
            });
        }
        entries.for_each(|entry| use_reading(entry.to_block(&mut scratch).reading));
    }

    /// The bytes of the runs and the block queue.
    pub(crate) fn get_used_bytes(&self) -> usize {
        usize::from(self.runs.used_bytes + self.buffer.used_bytes)
    }

    /// The bookkeeping of the block queue, and the memory from its start.
    pub(crate) fn split_queue(&mut self) -> (&mut Buffer, &mut [u8]) {
        let bytes = self.memory.split_mut(&self.config.layout()).buffer;
        (&mut self.buffer, &mut bytes[self.runs.used_bytes.into()..])
    }

    /// The bytes that the runs and the block queue may take.
    pub(crate) fn get_buffer_capacity(&self) -> usize {
        let layout = self.config.layout();
        let is_armed = self.config.has_tamper_input && !self.is_tampered();
        let reserved_bytes = REASSEMBLY_BYTES * usize::from(self.config.has_small_radio())
            + tamper::get_reserved_bytes(&layout) * usize::from(is_armed)
            + self.get_encryption_bytes();
        MEMORY_BYTES - get_secret_bytes(&layout) - reserved_bytes
    }

    /// Whether the reassembly buffer is needed, and free of blocks from an earlier configuration.
    pub(crate) fn can_reassemble(&self) -> bool {
        self.config.has_small_radio() && self.get_used_bytes() <= self.get_buffer_capacity()
    }

    /// The memory from the start of the block queue.
    pub(crate) fn get_queue(&self) -> &[u8] {
        &self.memory.split(&self.config.layout()).buffer[self.runs.used_bytes.into()..]
    }

    pub(crate) fn iter_buffer(&self) -> impl Iterator<Item = BufferEntry<'_>> + Clone {
        self.buffer.iter(self.get_queue(), self.config.layout())
    }
}

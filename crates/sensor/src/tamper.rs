//! The tamper input and the service mode.

use pastnet_protocol::{KEY_PERIOD_MS, MAX_CHANNELS, TAMPER_MARK, WindowLayout};
use zeroize::Zeroize;

use crate::allocation::Storage;
use crate::buffer::FLAG_ACKED;
use crate::{Error, Result, Sensor};

const SERVICE_MS: u64 = 3_600_000;
/// A buffer entry without its witnesses: of a closing block with a new interval, first byte and deferral mark, and
/// of the event with every channel.
const MAX_CLOSING_ENTRY_BYTES: usize = 11;
const MAX_EVENT_ENTRY_BYTES: usize = MAX_CLOSING_ENTRY_BYTES + 7 + MAX_CHANNELS;

#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum TamperState {
    Intact,
    /// Intact, with a `service_end_period` on the unknown clock, which moves when a reply sets that.
    RelativeService,
    Tampered,
}

/// The buffer bytes for the event and for closing the windows before and after it. Each half carries
/// at most one witness per slot, and only two of its entries differ from their predecessors.
pub(crate) fn get_reserved_bytes(layout: &WindowLayout) -> usize {
    let witness_bytes = usize::from(layout.slot_count) * usize::from(layout.witness_length);
    let closing_bytes = 2 * MAX_CLOSING_ENTRY_BYTES + usize::from(layout.window_length);
    2 * (witness_bytes + closing_bytes) + MAX_EVENT_ENTRY_BYTES
}

impl Sensor {
    pub(crate) fn is_tampered(&self) -> bool {
        self.tamper_state == TamperState::Tampered
    }

    /// Records that the enclosure was opened, and erases all keys but those of the radio link. The
    /// sensor takes no further reading. Save its state at once, and run it until
    /// [`Self::is_drained`]. `channel_count` is the number of values in each reading. Does nothing in
    /// service mode or a second time, and needs [`crate::SensorConfig::has_tamper_input`].
    pub fn report_tamper(&mut self, now: u64, channel_count: usize) -> Result<()> {
        if !self.config.has_tamper_input || !(1..=MAX_CHANNELS).contains(&channel_count) {
            return Err(Error::InvalidConfig(
                "report_tamper needs has_tamper_input and 1 to 16 channels",
            ));
        }
        self.ensure_started(now);
        self.erase_time_keys(now);
        let timestamp_ms = self.clock.get_estimate_ms(now);
        if self.is_tampered() || timestamp_ms / KEY_PERIOD_MS < self.service_end_period.into() {
            return Ok(());
        }
        // The event waits for the acks of the streamed blocks, and no closing block may request them.
        self.stream.truncate(self.next_index().saturating_sub(1));
        // This also frees the reserved bytes.
        self.tamper_state = TamperState::Tampered;
        self.close_run();
        self.append_closing_blocks(now, timestamp_ms);
        self.skipped_count = TAMPER_MARK;
        let result = self.append_block(
            now,
            timestamp_ms,
            &[None; MAX_CHANNELS][..channel_count],
            Storage::Queued,
        );
        self.open_block_count = self.config.window_length - 1;
        self.append_closing_blocks(now, timestamp_ms);
        // The keys go even if a buffer that was filled without the reserve had no room.
        let regions = self.memory.split_mut(&self.config.layout());
        regions.index_chains.as_flattened_mut().zeroize();
        regions.time_chains.as_flattened_mut().zeroize();
        regions.accumulators.zeroize();
        self.rekey_chain.key.zeroize();
        (self.skipped_count, self.open_block_count) = (0, 0);
        (self.is_dirty, self.is_closing) = (true, true);
        result.map(drop)
    }

    /// Ignores [`Self::report_tamper`] for an hour, also across resets, and closes the windows, so
    /// that a technician can change the battery. The firmware must authenticate the technician.
    pub fn start_service(&mut self, now: u64) {
        self.is_ack_urgent = true;
        self.close_windows(now);
        let end_ms = self.clock.get_estimate_ms(now) + SERVICE_MS;
        self.service_end_period = u32::try_from(end_ms / KEY_PERIOD_MS).unwrap_or(u32::MAX);
        self.update_service_state();
        self.is_dirty = true;
    }

    fn update_service_state(&mut self) {
        self.tamper_state = match self.tamper_state {
            TamperState::Tampered => TamperState::Tampered,
            _ if self.clock.is_known || self.service_end_period == 0 => TamperState::Intact,
            _ => TamperState::RelativeService,
        };
    }

    /// Keeps the remaining time of a service that started with an unknown clock, after a reply has
    /// moved the estimate for `now` forward from `previous_estimate_ms`.
    pub(crate) fn shift_service_end(&mut self, now: u64, previous_estimate_ms: u64) {
        if self.tamper_state != TamperState::RelativeService {
            return;
        }
        let shift_periods = (self.clock.get_estimate_ms(now) / KEY_PERIOD_MS)
            .saturating_sub(previous_estimate_ms / KEY_PERIOD_MS);
        let end_period = u64::from(self.service_end_period) + shift_periods;
        self.service_end_period = u32::try_from(end_period).unwrap_or(u32::MAX);
        self.update_service_state();
        self.is_dirty |= shift_periods > 0 || self.clock.is_known;
    }

    /// Arms the tamper input again before the hour has passed.
    pub fn end_service(&mut self) {
        (self.service_end_period, self.is_dirty) = (0, true);
        self.update_service_state();
    }

    /// The index from which blocks must not be sent yet. The event taints what arrives after it, so
    /// it waits until the earlier blocks and runs are acked. A custody receipt does not say when they arrive.
    pub(crate) fn get_withheld_index(&self) -> u32 {
        let event_index = self
            .next_index()
            .saturating_sub(self.config.window_length.into());
        let is_waiting = self.is_tampered()
            && (self.has_unproven_runs()
                || (self.iter_buffer())
                    .any(|entry| entry.index < event_index && !entry.has_flag(FLAG_ACKED)));
        if is_waiting { event_index } else { u32::MAX }
    }
}

//! Selection and encoding of the next frame.

use pastnet_protocol::{FrameHeader, FrameWriter, LinkKey, MAX_FRAME_BYTES, MAX_PAYLOAD_BYTES};

use crate::Sensor;
use crate::buffer::{Entry, FLAG_ACKED, FLAG_IN_CUSTODY};
use crate::link::Attempt;
use crate::memory::{MEMORY_BYTES, get_secret_bytes};

/// A frame to send.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Transmission {
    /// The position of the destination in the sensor's list of audible stations.
    pub relay: u8,
    /// The frame is this many bytes at the start of the output buffer.
    pub length: usize,
    /// Whether the frame is empty or starts with a block that was sent before.
    pub is_retransmission: bool,
}

/// The blocks that a frame starts with and may at most hold.
struct Selection {
    first_index: u32,
    max_block_count: u8,
}

impl Sensor {
    /// Writes the next frame that is due into `output`. Returns `None` if there is none, and
    /// always while [`Self::needs_persist`].
    pub fn poll_transmit(
        &mut self,
        now: u64,
        output: &mut [u8; MAX_FRAME_BYTES],
    ) -> Option<Transmission> {
        if self.needs_persist() {
            return None;
        }
        self.ensure_started(now);
        self.link.advance(now);
        let selection = self.select_blocks()?;
        let route = self
            .link
            .choose_route(self.clock.get_estimate_ms(now), &self.config);
        // A frame that starts with an unsent block is unique without a counter.
        let is_retransmission =
            selection.max_block_count == 0 || selection.first_index < self.unsent_index;
        let has_challenge = self.clock.needs_challenge(now);
        if is_retransmission || has_challenge {
            self.attempt += 1;
            self.reserved_attempt_count -= 1;
        }
        let header = FrameHeader {
            sensor: self.config.sensor,
            origin: route.origin,
            attempt: match (has_challenge, is_retransmission) {
                (true, _) => self.rekey_chain.derive_challenge(self.attempt),
                (false, true) => self.attempt,
                (false, false) => 0,
            },
            excluded_slots: self.link.get_excluded_slots(),
            requests_individual_shares: self.link.requests_individual_shares,
            key_epoch: self.rekey_chain.key_epoch,
        };
        let mut writer = FrameWriter::new(output, header);
        writer.set_max_length(self.config.max_frame_bytes.into());
        let mut scratch = [0; MAX_PAYLOAD_BYTES];
        let block_count = (self.iter_buffer())
            .skip_while(|entry| entry.index < selection.first_index)
            .take(selection.max_block_count.into())
            .take_while(|entry| self.is_pending(entry) && writer.push(entry.to_block(&mut scratch)))
            .count() as u8;
        let link_keys = self.memory.split(&self.config.layout()).link_keys;
        let frame = writer.finish(&LinkKey(link_keys[usize::from(route.origin)]));
        self.unsent_index = self
            .unsent_index
            .max(selection.first_index + u32::from(block_count));
        let attempt = Attempt {
            digest: frame.digest,
            link_tag: frame.link_tag,
            sent_at: now,
            first_index: selection.first_index,
            block_count,
            route,
            has_challenge,
            ..Attempt::UNUSED
        };
        self.link.start_attempt(attempt, &self.config);
        Some(Transmission {
            relay: route.relay,
            length: frame.length,
            is_retransmission,
        })
    }

    fn is_pending(&self, entry: &Entry<'_>) -> bool {
        !entry.has_flag(FLAG_ACKED) && !self.link.is_in_flight(entry.index)
    }

    fn select_blocks(&self) -> Option<Selection> {
        if !self.link.has_capacity() {
            return None;
        }
        let select = |first_index, max_block_count| Selection {
            first_index,
            max_block_count,
        };
        let mut pending_entries = self.iter_buffer().filter(|entry| self.is_pending(entry));
        // During an outage, blocks without a custody receipt go first, so that they get one.
        let first_entry = (pending_entries.clone())
            .find(|entry| !self.link.is_down() || !entry.has_flag(FLAG_IN_CUSTODY));
        if let Some(entry) = first_entry.filter(|entry| !self.is_batching(entry.index)) {
            return Some(select(entry.index, self.config.max_blocks_per_frame));
        }
        if self.link.has_active_attempt() {
            return None;
        }
        match pending_entries.next() {
            // One block is enough to probe for the end of the outage.
            Some(entry) if entry.has_flag(FLAG_IN_CUSTODY) => Some(select(entry.index, 1)),
            // An empty frame synchronizes the clock.
            _ => self.clock.needs_synchronization().then(|| select(0, 0)),
        }
    }

    /// Whether the blocks from `first_index` on wait for more blocks to share their frame.
    fn is_batching(&self, first_index: u32) -> bool {
        let capacity = MEMORY_BYTES - get_secret_bytes(&self.config.layout());
        first_index >= self.unsent_index
            && self.next_index() - first_index < self.config.min_blocks_per_frame.into()
            && usize::from(self.buffer.used_bytes) < capacity / 2
            && !self.is_closing
    }
}

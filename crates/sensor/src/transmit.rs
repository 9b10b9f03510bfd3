//! FrameBlocks and encoding of the next frame.

mod backlog_runs;

use core::ops::Range;

use pastnet_protocol::lora::{RECEIVE_DELAYS_MS, get_airtime_us};
use pastnet_protocol::{
    AckRequest, BlockDigest, EncodedFrame, FrameHeader, FrameMode, FrameWriter, GapCheck, LinkKey,
    MAX_FRAGMENT_BYTES, MAX_FRAME_BYTES, MAX_PAYLOAD_BYTES, MAX_RANGE_BLOCKS, RangeDigest,
    split_datagram,
};

use crate::Sensor;
use crate::buffer::{BufferEntry, FLAG_ACKED, FLAG_IN_CUSTODY, U48};
use crate::link::{Attempt, AttemptKind, AttemptState};
use crate::route::ORIGIN_TURN_MS;
use crate::runs::StoredRun;
use crate::stream::{HAS_ACKED_BLOCK, HAS_RECENT_ACK, MIN_FRAME_INTERVAL_MS, NewestFrame};

/// A frame is repeated at least this long after its first transmission, and up to 40% later.
const REPEAT_DELAY_MS: u32 = 1_250;
/// A longer request would count as a backlog at the stations, which would save both copies.
const MAX_REPEATED_REQUEST_BYTES: usize = 255;
/// An older block is part of the backlog, which yields to fresh blocks at the sensor and at the stations.
const MAX_FRESH_AGE_MS: u64 = 40_000;
/// Closing blocks are sent this long after the last streamed sample.
const MAX_CLOSING_DELAY_MS: u64 = 10_000;
/// A frame that waits for airtime waits up to this many packet times longer. That is less than the
/// duty cycle's bucket holds, so it costs no throughput.
const AIRTIME_JITTER_PACKETS: u64 = 32;
/// A retransmission with more blocks behind it is part of a burst.
const MAX_REGULAR_BLOCKS: u32 = 4;

/// A frame to broadcast. If it exceeds the radio's limit, the driver sends the packets of
/// [`Sensor::split_frame`].
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Transmission {
    /// The frame is this many bytes at the start of the output buffer.
    pub length: usize,
    /// Whether the frame is empty or starts with a block that was sent before.
    pub is_retransmission: bool,
    /// The index of the frame's last block, if the frame asks for no ack.
    pub streamed_index: Option<u32>,
}

/// Remembers, for a driver that measures ack latency, when the ack of streamed blocks was asked for.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestTimer {
    streamed_end_index: u32,
    requested_at: Option<u64>,
}

impl RequestTimer {
    pub fn record_transmission(&mut self, transmission: &Transmission, time: u64) {
        match transmission.streamed_index {
            Some(index) => (self.streamed_end_index, self.requested_at) = (index + 1, None),
            None => self.requested_at = self.requested_at.or(Some(time)),
        }
    }

    /// The time of the first request for the block at `index`, if that was streamed.
    pub fn get_request_time(&self, index: u32) -> Option<u64> {
        self.requested_at
            .filter(|_| index < self.streamed_end_index)
    }
}

/// The blocks that a frame starts with and may at most hold. A backlog without blocks is a run.
struct FrameBlocks {
    first_index: u32,
    max_block_count: u8,
    is_backlog: bool,
}

impl FrameBlocks {
    fn is_run(&self) -> bool {
        self.is_backlog && self.max_block_count == 0
    }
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
        self.advance_link(now);
        if now < self.get_airtime_release_time() {
            return None;
        }
        let is_repeat_due = now >= self.stream.repeat_at;
        let selection = self.select_blocks(now);
        // Blocks that were due at the end of their burst have since become a backlog, which waits for
        // replies. The end of the burst would otherwise remain the next timeout.
        self.is_ack_urgent |= selection.is_none()
            && (self.get_burst_frame_time())
                .is_some_and(|time| time <= now && self.select_blocks(time).is_some());
        match selection {
            Some(selection) if self.can_stream(&selection) => Some(self.stream_blocks(now, output)),
            Some(mut selection) => {
                let index = selection.first_index;
                if index == self.unsent_index
                    && index == self.stream.end_index
                    && selection.max_block_count > 0
                {
                    selection.first_index = self.get_request_start(index);
                    self.stream.truncate(selection.first_index);
                }
                Some(self.request_ack(now, &selection, output))
            }
            None if is_repeat_due => self.repeat_frame(now, output),
            None => None,
        }
    }

    /// Calls `send_packet` with `frame`, or with its fragments if it exceeds `max_frame_bytes`.
    pub fn split_frame(&self, frame: &[u8], send_packet: impl FnMut(&[u8])) {
        let max_packet_bytes = self.config.max_frame_bytes.into();
        split_datagram(self.config.sensor, frame, max_packet_bytes, send_packet);
    }

    /// Times requests out, and makes streamed blocks due that need an ack now.
    pub(crate) fn advance_link(&mut self, now: u64) {
        self.link.advance(now);
        // A new sample probes for the end of an outage, at the rate of normal service. In a long jam it backs off.
        if self.link.is_down()
            && self.has_airtime_for_probes()
            && (self.link.is_outage_short() || self.stream.has_recent_receipt())
        {
            let sampled_at = self
                .clock
                .to_local_time(self.buffer.back.timestamp_ms.get());
            (self.link).expire_probes(sampled_at.min(now).saturating_sub(MIN_FRAME_INTERVAL_MS));
        }
        self.clock.advance_wait(now);
        if self.link.is_failing() {
            self.stream.set_flag(HAS_RECENT_ACK, false);
        }
        if self.link.is_failing() && self.can_assume_delivery(now) {
            if !self.link.has_active_attempt() {
                self.stream.extend(self.unsent_index);
            }
        } else if self.link.is_failing() {
            // The notaries may have restarted, and custody needs the blocks themselves.
            if self.stream.end_index > 0 {
                self.stream.truncate(0);
            }
        } else if self.get_stream_timeout() <= now {
            self.stream
                .truncate(self.get_request_start(self.next_index() - 1));
        }
    }

    fn has_airtime_for_probes(&self) -> bool {
        self.config.spreading_factor == 0 && !self.config.has_small_radio()
    }

    /// Whether blocks whose requests failed count as streamed. On LoRa the likely cause is a station
    /// without airtime for acks. Retransmissions would need more of it, whereas the ack of the next
    /// sample covers them all.
    fn can_assume_delivery(&self, now: u64) -> bool {
        self.config.spreading_factor != 0
            && self.config.blocks_per_ack > 1
            && self.buffer.block_count() <= MAX_RANGE_BLOCKS.into()
            && !self.has_unproven_runs()
            && now < self.get_idle_time()
            && !self.is_closing
    }

    /// The local time from which the next sample is overdue.
    fn get_idle_time(&self) -> u64 {
        (self.clock)
            .to_local_time(self.buffer.back.timestamp_ms.get() + 2 * self.config.sample_period_ms)
    }

    /// The local time at which the newest block is sent again to get the stream acked, because no
    /// further block has come to carry the request.
    pub(crate) fn get_stream_timeout(&self) -> u64 {
        if self.get_streamed_count() == 0 || self.stream.end_index != self.next_index() {
            u64::MAX
        } else if self.is_closing {
            0
        } else {
            self.get_idle_time()
        }
    }

    /// The local time at which a frame that is due, or a repetition, gets its airtime.
    pub(crate) fn get_transmit_timeout(&self) -> u64 {
        let due_at = match self.get_burst_frame_time() {
            _ if self.config.duty_cycle_permille > 0 && self.select_blocks(0).is_some() => 0,
            Some(time) if self.select_blocks(time).is_some() => time.min(self.stream.repeat_at),
            _ => self.stream.repeat_at,
        };
        due_at.max(self.get_airtime_release_time())
    }

    /// The local time from which the duty cycle allows the next frame. Without the jitter, sensors
    /// whose frames collided would wait equally long and collide again.
    fn get_airtime_release_time(&self) -> u64 {
        let (time, factor) = (
            self.duty_cycle.get_next_time_ms(),
            self.config.spreading_factor,
        );
        if time == 0 || factor == 0 {
            return time;
        }
        let max_jitter_ms =
            AIRTIME_JITTER_PACKETS * get_airtime_us(factor, MAX_FRAGMENT_BYTES) / 1000;
        let mix = |value: u64| (value ^ value >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let fraction = mix(mix(time << 32 | u64::from(self.config.sensor.0))) >> 48;
        time + ((max_jitter_ms * fraction) >> 16)
    }

    pub(crate) fn get_streamed_count(&self) -> u32 {
        (self.stream.end_index).saturating_sub(self.buffer.front.next_index)
    }

    /// Whether the radio carries all blocks that may be streamed in one frame.
    pub(crate) fn can_stream_bursts(&self) -> bool {
        let config = &self.config;
        (2..=config.max_blocks_per_frame).contains(&config.blocks_per_ack)
            && usize::from(config.max_frame_bytes) >= MAX_FRAME_BYTES
    }

    /// The local time until which the unsent blocks wait, if they closely follow a streamed block.
    fn get_burst_frame_time(&self) -> Option<u64> {
        let may_wait = self.unsent_index < self.next_index()
            && self.can_stream_bursts()
            && self.clock.is_known
            && !self.is_ack_urgent;
        let entry = (may_wait.then(|| self.iter_buffer())?)
            .find(|entry| entry.index == self.unsent_index)?;
        let time_ms = match self.is_closing {
            // Sensors that close together then keep the phases of their samples.
            true => (self.get_streamed_count() > 0)
                .then(|| entry.timestamp_ms - entry.interval_ms + MAX_CLOSING_DELAY_MS),
            false => (entry.interval_ms < MIN_FRAME_INTERVAL_MS)
                .then_some(entry.timestamp_ms + MIN_FRAME_INTERVAL_MS),
        };
        Some(self.clock.to_local_time(time_ms?))
    }

    /// The first range after a restart is shorter, by an amount that depends on the sensor. Sensors
    /// that start together would otherwise ask for all their acks together.
    pub(crate) fn get_blocks_per_ack(&self) -> u32 {
        let block_count = u32::from(self.config.blocks_per_ack);
        let is_first = !self.stream.has_flag(HAS_ACKED_BLOCK);
        let block_count =
            block_count - u32::from(is_first) * (self.config.sensor.number() % block_count);
        // On a small radio, a request with the largest block of a short window would take two packets.
        let get_bytes = |index| self.config.layout().get_witness_bytes(index);
        let is_next_larger =
            get_bytes(self.next_index()) > get_bytes(self.next_index().saturating_sub(1));
        block_count
            - u32::from(
                is_next_larger
                    && self.config.has_small_radio()
                    && self.config.layout().has_double_windows()
                    && block_count > 3,
            )
    }

    /// Whether `selection` is the new blocks that follow the streamed ones, and needs no ack yet.
    fn can_stream(&self, selection: &FrameBlocks) -> bool {
        let new_count = self.next_index() - self.unsent_index;
        self.buffer.block_count() < self.get_blocks_per_ack()
            && self.get_streamed_count() + new_count == self.buffer.block_count()
            && (new_count == 1 || self.can_stream_bursts())
            && selection.first_index == self.unsent_index
            && selection.max_block_count > 0
            && !self.is_burst_after_split()
            && self.config.min_blocks_per_frame == 1
            && usize::from(self.buffer.used_bytes) < self.get_stream_capacity()
            && !(self.is_ack_urgent
                || self.is_closing
                || self.is_tampered()
                || self.has_unproven_runs())
            && !(self.link.is_retrying() || self.clock.needs_synchronization())
    }

    /// Chooses the origin of the next frame. All sensors may start, close, recover or see an event
    /// at once, which would be too much for one origin's uplink, so `is_burst` spreads them.
    fn choose_origin(&mut self, now: u64, is_burst: bool, failed_slots: u16) -> u8 {
        let turn_count = u64::from(is_burst) * u64::from(self.config.sensor.number());
        let time_ms = self.clock.get_estimate_ms(now) + turn_count * ORIGIN_TURN_MS;
        self.link.choose_origin(time_ms, failed_slots, &self.config)
    }

    fn stream_blocks(&mut self, now: u64, output: &mut [u8; MAX_FRAME_BYTES]) -> Transmission {
        let indices = self.unsent_index..self.next_index();
        let origin = self.choose_origin(now, indices.len() > 1, 0);
        let frame = self.encode_streamed_frame(indices.clone(), origin, output);
        let delay_ms = (self.charge_airtime(now, &output[..frame.length])).max(REPEAT_DELAY_MS)
            + 2 * u32::from(frame.link_tag[0]);
        self.unsent_index = indices.end;
        self.stream.push(indices, origin, now + u64::from(delay_ms));
        Transmission {
            length: frame.length,
            is_retransmission: false,
            streamed_index: Some(self.unsent_index - 1),
        }
    }

    /// Sends the newest frame again, byte for byte, so that relays drop a second copy.
    fn repeat_frame(
        &mut self,
        now: u64,
        output: &mut [u8; MAX_FRAME_BYTES],
    ) -> Option<Transmission> {
        self.stream.repeat_at = u64::MAX;
        if !self.duty_cycle.has_spare_airtime(now) {
            return None;
        }
        let (frame, streamed_index) = match self.stream.newest_frame {
            NewestFrame::Streamed { block_count } => {
                let end_index = self.stream.end_index;
                let index = (end_index.checked_sub(1)).filter(|_| self.get_streamed_count() > 0)?;
                let indices = end_index.saturating_sub(block_count.into())..end_index;
                let origin = self.stream.get_origin(index)?;
                (
                    self.encode_streamed_frame(indices, origin, output),
                    Some(index),
                )
            }
            NewestFrame::Request {
                is_retry,
                is_retransmission,
            } => {
                // A range whose blocks a later ack has released would be empty, which is malformed.
                let mut attempts = self.link.attempts.iter().filter(|attempt| {
                    attempt.is_active()
                        && !(self.link.is_down() && attempt.state == AttemptState::InCustody)
                        && (!attempt.has_range()
                            || attempt.first_index > self.buffer.front.next_index)
                });
                // The link tag differs for an earlier request, or if a reply has changed the header.
                let frame = attempts.find_map(|attempt| {
                    let (frame, _) =
                        self.encode_request(attempt, is_retry, is_retransmission, output);
                    (frame.link_tag == attempt.link_tag).then_some(frame)
                });
                (frame?, None)
            }
        };
        self.charge_airtime(now, &output[..frame.length]);
        Some(Transmission {
            length: frame.length,
            is_retransmission: true,
            streamed_index,
        })
    }

    fn encode_streamed_frame(
        &self,
        indices: Range<u32>,
        origin: u8,
        output: &mut [u8; MAX_FRAME_BYTES],
    ) -> EncodedFrame {
        let link_key = self.get_link_key(origin);
        let checked_indices =
            indices.start.saturating_sub(GapCheck::MAX_BLOCKS.into())..indices.start;
        let digests =
            self.iter_block_digests(checked_indices, u32::MAX * u32::from(self.has_value_key));
        let mut check = GapCheck::compute(&link_key, digests);
        if self.has_value_key {
            check = check.with_split(indices.end <= self.get_split_end_index());
        }
        let header = FrameHeader {
            sensor: self.config.sensor,
            origin,
            key_epoch: self.rekey_chain.key_epoch,
            mode: FrameMode::Streamed(check),
            ..FrameHeader::default()
        };
        let mut writer = self.start_frame(output, header, false);
        for entry in self
            .iter_buffer()
            .filter(|entry| indices.contains(&entry.index))
        {
            writer.push(entry.to_block(&mut [0; MAX_PAYLOAD_BYTES]));
        }
        let plain = writer.finish(&link_key);
        self.encrypt_frame(plain, output, &link_key)
    }

    fn request_ack(
        &mut self,
        now: u64,
        selection: &FrameBlocks,
        output: &mut [u8; MAX_FRAME_BYTES],
    ) -> Transmission {
        let first_index = selection.first_index;
        let is_burst = self.is_closing
            || selection.max_block_count == 0
            || ((self.is_ack_urgent || self.next_index() - self.unsent_index > 1)
                && self.can_stream_bursts())
            || (first_index < self.unsent_index
                && self.next_index() - first_index > MAX_REGULAR_BLOCKS);
        let failed_slots = self.link.get_failed_backlog_slots(first_index);
        let mut origin = self.choose_origin(now, is_burst, failed_slots);
        if selection.max_block_count == 0
            && !selection.is_run()
            && self.clock.needs_time_proof(&self.config)
        {
            // The holders of the unproven slots may not run yet.
            let (slot_count, unproven_slots) = (
                self.config.quorum.slot_count() as u8,
                self.clock.unproven_slots,
            );
            let mut slots = (origin..origin + slot_count).map(|slot| slot % slot_count);
            origin = (slots.find(|slot| unproven_slots >> slot & 1 == 0)).unwrap_or(origin);
        }
        // A frame that starts with an unsent block is unique without a counter.
        let is_retransmission = selection.max_block_count == 0 || first_index < self.unsent_index;
        // A challenge that queues for longer than the clock tolerance gets no shares, and a sensor that
        // closes takes no further reading.
        let may_skip_challenge = self.is_closing && !self.clock.needs_synchronization();
        let has_challenge =
            self.clock.needs_challenge(now) && !selection.is_backlog && !may_skip_challenge;
        if is_retransmission || has_challenge {
            self.attempt = U48::new(self.attempt.get() + 1);
            self.reserved_attempt_count -= 1;
        }
        let withheld_index = self.get_withheld_index();
        let block_count = (self
            .iter_buffer()
            .skip_while(|entry| entry.index < first_index))
        .take(selection.max_block_count.into())
        .take_while(|entry| entry.index < withheld_index && self.is_pending(entry))
        .count() as u8;
        let has_range = first_index == self.stream.end_index && !selection.is_run();
        let mut planned_attempt = Attempt {
            sent_at: now,
            first_index,
            block_count,
            range_count: if has_range {
                self.get_streamed_count() as u8
            } else {
                0
            },
            origin,
            kind: match (has_challenge, selection.is_backlog) {
                (true, _) => AttemptKind::Challenge,
                (false, true) if selection.is_run() => AttemptKind::Run,
                (false, true) => AttemptKind::Backlog,
                (false, false) => AttemptKind::Fresh,
            },
            ..Attempt::UNUSED
        };
        if selection.is_run() {
            self.prepare_run_attempt(&mut planned_attempt);
        }
        let is_retry =
            self.link.is_retrying() || (selection.is_backlog && self.link.is_backlog_failing());
        let (frame, attempt) =
            self.encode_request(&planned_attempt, is_retry, is_retransmission, output);
        if !selection.is_run() {
            self.unsent_index = self.unsent_index.max(attempt.indices().end);
        }
        self.stream.record_request();
        let window_ms = self.charge_airtime(now, &output[..frame.length]);
        let is_lossy = self.stream.is_lossy();
        let attempt_index = (self.link).start_attempt(attempt, window_ms, is_lossy, &self.config);
        self.store_receipt_code(attempt_index, &frame);
        // A timeout can take a quarter of the 60 s in which a reading should verify.
        let may_repeat = self.config.spreading_factor == 0
            && frame.length <= MAX_REPEATED_REQUEST_BYTES
            && !selection.is_backlog;
        let copy_at = now + u64::from(REPEAT_DELAY_MS + 2 * u32::from(frame.link_tag[0]));
        let repeat_at = match may_repeat && !self.link.is_failing() {
            true => copy_at,
            false => u64::MAX,
        };
        (self.stream).schedule_repetition(
            NewestFrame::Request {
                is_retry,
                is_retransmission,
            },
            repeat_at,
        );
        // Relays that spool answer at once, so without a receipt by then the frame is probably lost.
        if may_repeat
            && self.has_airtime_for_probes()
            && self.link.is_down()
            && self.stream.has_recent_receipt()
        {
            self.stream.repeat_at = copy_at;
        }
        Transmission {
            length: frame.length,
            is_retransmission,
            streamed_index: None,
        }
    }

    /// Encodes as many blocks of `attempt` as fit. Returns the frame, and the attempt that awaits its ack.
    fn encode_request(
        &self,
        attempt: &Attempt,
        is_retry: bool,
        is_retransmission: bool,
        output: &mut [u8; MAX_FRAME_BYTES],
    ) -> (EncodedFrame, Attempt) {
        let (first_index, indices) = (attempt.first_index, attempt.indices());
        let range_digest = attempt.has_range().then(|| {
            RangeDigest::from_iter(
                self.iter_block_digests(indices.start..first_index, self.get_split_end_index()),
            )
        });
        let header = FrameHeader {
            sensor: self.config.sensor,
            origin: attempt.origin,
            attempt: match attempt.kind {
                AttemptKind::Challenge => self.rekey_chain.derive_challenge(self.attempt.get()),
                _ => self.attempt.get() * u64::from(is_retransmission),
            },
            excluded_slots: self.link.get_excluded_slots(),
            requests_individual_shares: self.link.requests_individual_shares
                || (attempt.block_count == 0 && self.clock.needs_time_proof(&self.config)),
            key_epoch: self.rekey_chain.key_epoch,
            mode: FrameMode::Request(AckRequest {
                range: range_digest.map(RangeDigest::to_range),
                is_retry,
                needs_fragments: self.can_reassemble(),
                needs_receipt_tag: false,
            }),
        };
        let link_key = self.get_link_key(attempt.origin);
        let is_sent = |stored: &StoredRun<'_>| stored.first_index() == first_index;
        if attempt.kind == AttemptKind::Run
            && let Some(stored) = self.iter_runs().find(is_sent)
        {
            let plain = FrameWriter::write_run(output, header, &stored.run, &link_key);
            let frame = self.encrypt_frame(plain, output, &link_key);
            let (digest, link_tag) = (plain.digest, frame.link_tag);
            return (
                frame,
                Attempt {
                    digest,
                    link_tag,
                    ..*attempt
                },
            );
        }
        // A plain frame needs version 3, which earlier relays drop, only if a relay is likely to spool it.
        let may_be_spooled =
            self.stream.has_recent_receipt() && attempt.block_count > 0 && attempt.range_count == 0;
        let mut writer = self.start_frame(output, header, may_be_spooled);
        writer.set_max_length(self.config.max_frame_bytes.into());
        let block_count = (self.iter_buffer())
            .filter(|entry| (first_index..indices.end).contains(&entry.index))
            .take_while(|entry| writer.push(entry.to_block(&mut [0; MAX_PAYLOAD_BYTES])))
            .count() as u8;
        let plain = writer.finish(&link_key);
        let frame = self.encrypt_frame(plain, output, &link_key);
        let attempt = Attempt {
            digest: range_digest.map_or(plain.digest, |range| range.bind_frame(&plain.digest)),
            link_tag: frame.link_tag,
            block_count,
            ..*attempt
        };
        (frame, attempt)
    }

    /// Charges `frame` to the duty cycle. Returns the time until the end of its last receive
    /// window, which is 0 unless the radio is LoRa.
    fn charge_airtime(&mut self, now: u64, frame: &[u8]) -> u32 {
        let (factor, limit_permille) = (
            self.config.spreading_factor,
            self.config.duty_cycle_permille,
        );
        if factor == 0 {
            return 0;
        }
        let mut airtime_us = 0;
        self.split_frame(frame, |packet| {
            airtime_us += get_airtime_us(factor, packet.len())
        });
        if limit_permille > 0 {
            (self.duty_cycle).record_transmission(now, airtime_us, limit_permille);
        }
        let reply_us = get_airtime_us(factor, MAX_FRAGMENT_BYTES);
        ((airtime_us + reply_us) / 1000 + RECEIVE_DELAYS_MS[1]) as u32
    }

    fn get_link_key(&self, slot: u8) -> LinkKey {
        LinkKey(self.memory.split(&self.config.layout()).link_keys[usize::from(slot)])
    }

    /// The digests of the buffered blocks in `indices`. Those before `split_end_index` omit the witnesses.
    fn iter_block_digests(
        &self,
        indices: Range<u32>,
        split_end_index: u32,
    ) -> impl Iterator<Item = BlockDigest> {
        (self
            .iter_buffer()
            .filter(move |entry| indices.contains(&entry.index)))
        .map(move |entry| {
            let payload = &mut [0; MAX_PAYLOAD_BYTES];
            let block = entry.to_block(payload);
            match entry.index < split_end_index {
                true => BlockDigest::compute_for_reading(block.reading),
                false => BlockDigest::compute(block),
            }
        })
    }

    fn is_pending(&self, entry: &BufferEntry<'_>) -> bool {
        entry.index >= self.stream.end_index
            && !entry.has_flag(FLAG_ACKED)
            && !self.link.is_in_flight(entry.index)
    }

    fn select_blocks(&self, now: u64) -> Option<FrameBlocks> {
        if !self.link.has_capacity() {
            return None;
        }
        let select = |first_index, max_block_count, is_backlog| FrameBlocks {
            first_index,
            max_block_count,
            is_backlog,
        };
        // LoRa lacks the airtime for separate frames.
        let has_priorities = self.config.spreading_factor == 0;
        // An empty frame synchronizes the clock.
        let synchronization = (self.clock.needs_synchronization()
            && !self.link.has_active_attempt())
        .then(|| select(0, 0, false));
        if has_priorities && self.awaits_clock() {
            return synchronization;
        }
        if self.clock.needs_time_proof(&self.config) && self.link.has_time_request_capacity() {
            return Some(select(0, 0, false));
        }
        let withheld_index = self.get_withheld_index();
        let mut pending_entries = (self.iter_buffer())
            .filter(|entry| entry.index < withheld_index && self.is_pending(entry));
        // During an outage, blocks without a custody receipt go first, so that they get one.
        let is_due =
            |entry: &BufferEntry<'_>| !self.link.is_down() || !entry.has_flag(FLAG_IN_CUSTODY);
        let due_entries = pending_entries.clone().filter(is_due);
        // One block is enough to probe for a station.
        let max_block_count = match self.link.is_silent() {
            true => 1,
            false => self.config.max_blocks_per_frame,
        };
        let fresh_ms = (self.clock.get_estimate_ms(now)).saturating_sub(MAX_FRESH_AGE_MS);
        let is_old = |entry: &BufferEntry<'_>| {
            has_priorities
                && entry.timestamp_ms < fresh_ms
                && (entry.index < self.unsent_index || self.config.min_blocks_per_frame == 1)
        };
        let mut due_entries = due_entries.peekable();
        let old_entry = due_entries.peek().copied().filter(is_old);
        let fresh_entry = due_entries.find(|entry| !is_old(entry));
        let fresh_selection = (fresh_entry.filter(|entry| !self.is_batching(now, entry.index)))
            .map(|entry| select(entry.index, max_block_count, false));
        // On a slow link the fresh frames of a fast sensor would otherwise take every attempt.
        if fresh_selection.is_some() && !(has_priorities && self.link.has_active_attempt()) {
            return fresh_selection;
        }
        // While no station answers, blocks are the smaller probes.
        let may_send_run = (self.stream.has_flag(HAS_RECENT_ACK)
            || pending_entries.clone().next().is_none() && !self.link.has_active_attempt())
            && !(self.clock.needs_synchronization() || self.link.has_run_in_flight())
            && self.link.has_backlog_capacity();
        let find_backlog_run = || {
            let runs = old_entry.map(|_| self.iter_backlog_runs(fresh_ms));
            Some(runs?.next()?.0)
        };
        if may_send_run && let Some(first_index) = self.find_due_run().or_else(find_backlog_run) {
            return Some(select(first_index, 0, true));
        }
        if fresh_selection.is_some() {
            return fresh_selection;
        }
        if old_entry.is_some() {
            let old_indices = (pending_entries.clone())
                .filter(|entry| is_due(entry) && is_old(entry))
                .map(|entry| entry.index);
            let indices = self.find_unreplaced_indices(old_indices, fresh_ms)?;
            let block_count = indices.len().min(max_block_count.into()) as u8;
            // While requests fail, any frame that goes unanswered extends their backoff.
            let is_backlog = !self.link.is_failing() && !self.clock.needs_synchronization();
            return (self.link.has_backlog_capacity())
                .then(|| select(indices.start, block_count, is_backlog));
        }
        match pending_entries.next() {
            // One block is enough to probe for the end of the outage.
            Some(entry) if entry.has_flag(FLAG_IN_CUSTODY) => {
                (!self.link.has_active_attempt()).then(|| select(entry.index, 1, false))
            }
            _ => synchronization,
        }
    }

    /// Whether the blocks from `first_index` on wait for more blocks to share their frame.
    fn is_batching(&self, now: u64, first_index: u32) -> bool {
        let is_too_short =
            self.next_index() - first_index < self.config.min_blocks_per_frame.into();
        first_index >= self.unsent_index
            && ((is_too_short && !self.is_closing)
                || self.get_burst_frame_time().is_some_and(|time| now < time))
            && self.get_used_bytes() < self.get_buffer_capacity() / 2
            && !self.is_tampered()
    }
}

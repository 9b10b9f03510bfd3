//! Handling of acks, gap reports, custody receipts, rekey messages and their fragments.

use pastnet_protocol::chain::advance_chains;
use pastnet_protocol::{
    Ack, Fragment, LinkTag, MAX_RANGE_BLOCKS, MAX_REPLY_BYTES, Reply, ReplyBody,
};

use crate::Sensor;
use crate::buffer::{Eviction, FLAG_ACKED, FLAG_IN_CUSTODY};
use crate::clock::Clock;
use crate::link::{AttemptKind, AttemptState};
use crate::stream::{HAS_ACKED_BLOCK, HAS_RECENT_ACK, IS_PAUSED};

/// The effect of a received datagram.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum ReplyOutcome {
    /// A quorum of notaries has saved a frame.
    Acked,
    /// The ack of a recent frame lacks a quorum of valid shares.
    InvalidAck,
    /// A relay claims that it cannot reach the origin of a recent frame.
    NegativeAck,
    /// A station claims that the cell lacks a streamed block, which is now due again.
    GapReport,
    CustodyReceipt,
    /// A part of a reply was stored.
    Fragment,
    /// The sensor has new keys for one slot.
    Rekeyed,
    /// The datagram is malformed, duplicated, stale, unauthentic or for another sensor.
    Ignored,
}

impl Sensor {
    /// Processes one datagram from the radio, which may be anything. Calls `on_acked` with the
    /// index of each reading with values that is now saved. Acks are not persisted by themselves,
    /// so after a restart an index can be reported again. So can one that is acked as a block and in a run.
    pub fn handle_datagram(
        &mut self,
        now: u64,
        datagram: &[u8],
        mut on_acked: impl FnMut(u32),
    ) -> ReplyOutcome {
        self.ensure_started(now);
        let previous_estimate_ms = self.clock.get_estimate_ms(now);
        let outcome = self.handle_reply(now, datagram, &mut on_acked);
        self.shift_service_end(now, previous_estimate_ms);
        outcome.unwrap_or(ReplyOutcome::Ignored)
    }

    fn handle_reply(
        &mut self,
        now: u64,
        datagram: &[u8],
        on_acked: &mut impl FnMut(u32),
    ) -> Option<ReplyOutcome> {
        (Reply::parse(datagram).ok())
            .filter(|reply| reply.sensor == self.config.sensor)
            .and_then(|reply| match reply.body {
                ReplyBody::Ack(ack) => self.handle_ack(now, &ack, on_acked),
                ReplyBody::CustodyReceipt(code) => self.handle_custody_receipt(code),
                ReplyBody::TaggedReceipt(..) => None,
                ReplyBody::GapReport(index) => self.handle_gap_report(index),
                ReplyBody::Fragment(fragment) => self.handle_fragment(now, &fragment, on_acked),
                ReplyBody::Rekey(_) => self.handle_rekey(now, datagram),
            })
    }

    fn handle_fragment(
        &mut self,
        now: u64,
        fragment: &Fragment<'_>,
        on_acked: &mut impl FnMut(u32),
    ) -> Option<ReplyOutcome> {
        if !self.can_reassemble() {
            return None;
        }
        let encryption_bytes = self.get_encryption_bytes();
        let buffer = self.memory.get_reassembly_buffer(encryption_bytes);
        let Some(reassembled) = fragment.reassemble(buffer) else {
            return Some(ReplyOutcome::Fragment);
        };
        let mut copy = [0; MAX_REPLY_BYTES];
        let datagram = &mut copy[..reassembled.len()];
        datagram.copy_from_slice(reassembled);
        // Fragments of a fragment would recurse.
        Fragment::parse(datagram).err()?;
        self.handle_reply(now, datagram, on_acked)
    }

    /// A report is unauthenticated. It can only end the streaming of blocks, which happens once for
    /// each, and start the repetition of frames.
    fn handle_gap_report(&mut self, index: u32) -> Option<ReplyOutcome> {
        if !(self.buffer.front.next_index..self.stream.end_index).contains(&index) {
            return None;
        }
        // The answer to a request may only mean that notaries have restarted.
        if !self.link.cancel_range_attempts() {
            if let Some(origin) = self.stream.get_origin(index) {
                self.link.router.record_failure(origin);
            }
            // A report of the newest block answers its own frame, which a station thus has heard.
            if index + 1 < self.stream.end_index {
                self.stream.record_loss();
            }
        }
        self.stream.truncate(self.get_request_start(index));
        // Otherwise the blocks would count as delivered again before their retransmission.
        self.link.resume();
        Some(ReplyOutcome::GapReport)
    }

    fn find_attempt(&self, link_tag: LinkTag) -> Option<usize> {
        (self.link.attempts.iter()).position(|attempt| {
            attempt.state != AttemptState::Unused && attempt.link_tag == link_tag
        })
    }

    fn handle_ack(
        &mut self,
        now: u64,
        ack: &Ack<'_>,
        mut on_acked: impl FnMut(u32),
    ) -> Option<ReplyOutcome> {
        let attempt_index = self.find_attempt(ack.link_tag)?;
        if ack.is_negative() {
            self.link.handle_negative_ack(attempt_index);
            return Some(ReplyOutcome::NegativeAck);
        }
        let attempt = self.link.attempts[attempt_index];
        let (was_waiting, had_unproved_slots) =
            (self.is_synchronizing(), self.unproved_key_slots != 0);
        let (layout, quorum) = (self.config.layout(), self.config.quorum);
        let untagged_slots = self.clock.unproven_slots;
        let valid_slots =
            ack.get_valid_slots(self.memory.split(&layout).link_keys, &attempt.digest);
        let round_trip_ms = now.saturating_sub(attempt.sent_at);
        if (valid_slots.count_ones() as usize) < quorum.size() {
            if attempt.kind == AttemptKind::Challenge {
                let times_ms = (ack.stated_time_ms, round_trip_ms);
                (self.clock).apply_time_proof(now, times_ms, valid_slots, &self.config);
                self.separate_runs(untagged_slots);
            }
            // A captured relay hears every frame and answers first. If each of its forgeries caused
            // a retransmission, they would displace the frames whose genuine acks are on their way.
            if !core::mem::replace(&mut self.link.requests_individual_shares, true) {
                self.link.handle_negative_ack(attempt_index);
            }
            return Some(ReplyOutcome::InvalidAck);
        }
        let (buffer, bytes) = self.split_queue();
        buffer.set_flag(bytes, &layout, (attempt.indices(), FLAG_ACKED), |entry| {
            if entry.has_values() {
                on_acked(entry.index);
            }
        });
        buffer.release(bytes, &layout, (0, Eviction::Never));
        if attempt.kind == AttemptKind::Run {
            self.release_acked_run(attempt.first_index, on_acked);
        }
        self.release_redundant_runs();
        self.stream.set_flag(HAS_RECENT_ACK, true);
        // Until the runs of an outage are released, a new reading may not fit in them. The few failures
        // that end `HAS_RECENT_ACK`, which anybody can forge, must then skip no sample. This ack shows
        // that the relays take the frame version that a recent receipt selects.
        if self.has_outage_runs() {
            if self.stream.has_recent_receipt()
                && attempt.range_count == 0
                && attempt.block_count > 0
            {
                self.stream.set_recent_receipt(true);
            }
        } else if self.buffer.block_count() == 0 {
            self.stream.set_recent_receipt(false);
        }
        if attempt.block_count > 0 {
            self.stream.set_flag(HAS_ACKED_BLOCK, true);
        }

        for origin in (attempt.indices()).filter_map(|index| self.stream.get_origin(index)) {
            self.link.router.record_success(origin);
        }
        self.link
            .complete_attempt(attempt_index, round_trip_ms, valid_slots, &self.config);
        if ack.has_individual_shares {
            (self.link).update_exclusions(valid_slots, ack.slots & !valid_slots, quorum.f - 1);
        }
        let previous_estimate_ms = self.get_wall_ms(now).unwrap_or(0);
        let apply_ack = if attempt.kind == AttemptKind::Challenge {
            Clock::apply_recent_ack
        } else {
            Clock::apply_ack
        };
        apply_ack(
            &mut self.clock,
            now,
            ack.stated_time_ms,
            round_trip_ms,
            &self.config,
        );
        self.separate_runs(untagged_slots);
        if let Some(estimate_ms) = self.get_wall_ms(now)
            && estimate_ms.abs_diff(previous_estimate_ms) > self.config.clock_tolerance_ms.into()
        {
            // A pause ends at a time on the previous clock.
            self.stream.set_flag(IS_PAUSED, false);
            self.schedule_sample(estimate_ms);
        }
        if !self.clock.needs_synchronization() {
            // Their timeouts would count as failures.
            self.link
                .cancel_attempts_before(self.buffer.front.next_index);
        }
        self.advance_key_proof(now, was_waiting, had_unproved_slots);
        self.emit_closing_blocks(now);
        Some(ReplyOutcome::Acked)
    }

    /// Starts a new run if the slots without tags are no longer `untagged_slots`, so that the other
    /// slots' witnesses of it are valid.
    fn separate_runs(&mut self, untagged_slots: u16) {
        if untagged_slots != { self.clock.unproven_slots } {
            self.close_run();
            self.distrust_windows(self.next_index());
        }
    }

    /// Anybody can send a receipt, so the frame still times out and is retransmitted. A receipt only lets
    /// the sensor take samples that no run retains. That of an earlier frame version does not show that the
    /// relay has the intact frame, and only makes later requests use version 3.
    fn handle_custody_receipt(&mut self, code: LinkTag) -> Option<ReplyOutcome> {
        let covering_index = (0..self.link.attempts.len()).find(|index| {
            self.link.attempts[*index].state != AttemptState::Unused
                && self.get_receipt_code(*index) == code
        });
        let attempt_index = covering_index.or_else(|| self.find_attempt(code))?;
        let attempt = self.link.attempts[attempt_index];
        if attempt.range_count > 0 {
            return None;
        }
        self.stream.set_recent_receipt(true);
        // On a small radio a backlog takes many frames, possibly with no fresh one to reveal a failed origin.
        let avoids_origin = self.is_backlog_long() && self.config.has_small_radio();
        self.link.record_custody(attempt_index, avoids_origin);
        if covering_index.is_some() {
            let layout = self.config.layout();
            let (buffer, bytes) = self.split_queue();
            buffer.set_flag(bytes, &layout, (attempt.indices(), FLAG_IN_CUSTODY), |_| {});
        }
        Some(ReplyOutcome::CustodyReceipt)
    }

    /// Whether more blocks are buffered than a gap report alone can turn into a backlog.
    pub(crate) fn is_backlog_long(&self) -> bool {
        self.buffer.block_count() > MAX_RANGE_BLOCKS.into()
    }

    /// The slot's open window mixes tags of both generations and fails at both holders, so the runs
    /// around it need acks of their own.
    fn handle_rekey(&mut self, now: u64, message: &[u8]) -> Option<ReplyOutcome> {
        let mut rekey_chain = self.rekey_chain.clone();
        // A sensor that encrypts ignores the short message, which would leave it with the previous value key.
        let (slot, keys, value_key) = match self.has_value_key {
            _ if self.is_tampered() => return None,
            true => (rekey_chain.open_with_value_key(message.try_into().ok()?))
                .map(|(slot, keys, value_key)| (slot, keys, Some(value_key))),
            false => (rekey_chain.open(message.try_into().ok()?)).map(|it| (it.0, it.1, None)),
        }
        .ok()?;
        self.erase_time_keys(now);
        if usize::from(slot) >= self.config.quorum.slot_count() {
            return None;
        }
        if keys.time_period > self.time_period {
            // All time chains share one period. With a known clock it gets there soon, and the
            // origin repeats the message. Without one, the authority's time is a lower bound.
            if self.clock.is_known {
                return None;
            }
            self.assume_time_period(now, keys.time_period);
        }
        let next_index = self.next_index();
        let regions = self.memory.split_mut(&self.config.layout());
        let slot_index = usize::from(slot);
        regions.link_keys[slot_index] = keys.link_key;
        regions.index_chains[slot_index] = keys.index_chain;
        regions.time_chains[slot_index] = keys.time_chain;
        advance_chains(
            &mut regions.index_chains[slot_index..=slot_index],
            keys.index,
            next_index,
        );
        let time_chain = &mut regions.time_chains[slot_index..=slot_index];
        advance_chains(time_chain, keys.time_period, self.time_period);
        self.rekey_chain = rekey_chain;
        if let Some(key) = &value_key {
            self.store_value_key(key);
        }
        self.clock.record_rekey(slot);
        self.record_new_keys(slot);
        self.link.reset_slot(slot);
        self.link.resume();
        self.is_dirty = true;
        Some(ReplyOutcome::Rekeyed)
    }
}

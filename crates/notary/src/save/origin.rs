//! The origin's side of a save: batches the frames addressed to this slot, and turns shares into acks.

use std::collections::HashMap;

use pastnet_evidence::{SlotId, SlotSet};
use pastnet_protocol::{
    Frame, FrameMode, LinkTag, MAX_REPLY_BYTES, MAX_SLOTS, SHARE_BYTES, STATED_TIME_UNIT_MS,
    SensorId, Share, StationId, WindowLayout, encode_ack, encode_gap_report, encode_negative_ack,
};
use smallvec::SmallVec;

use super::congestion::{CONGESTION_DELAY_MS, CongestionLimit, MAX_CONGESTED_BYTES};
use super::gaps::{GapReporter, find_gap};
use super::intake::{Intake, may_transmit_downlink};
use super::outside_relay::FrameUse;
use super::rekey::{Delivery, HeldMessage, RekeyPacing};
use super::split::{is_split, write_split_frame};
use super::spooled::{
    OrphanOutcome, classify_rechecked_frame, convert_orphaned_frame, is_misdirected, remove_request,
};
use super::{MIN_CHALLENGE, SPOOL_REFUSAL, Saver, is_hedged};
use crate::backlog::BACKLOG_FRAME_BYTES;
use crate::clock::MAX_CLOCK_OFFSET_MS;
use crate::context::{Actions, Context};
use crate::frame_list::{MAX_LIST_FRAMES, expand_frames};
use crate::ledger::Ledger;
use crate::message::{CellMessage, PeerMessage, SaveBatch};
use crate::packed::{compress, iterate_items, push_item};
use crate::save::frame_columns::encode_frame_columns;

const MAX_BATCH_BYTES: usize = 256 << 10;
/// A window's batch of up to this size needs no answers unless it has a request. Six would cost more than it.
const MAX_UNANSWERED_BATCH_BYTES: usize = 2048;
/// Frame bytes that may await a quorum. Further frames are dropped, and their sensors retry.
const MAX_PENDING_BYTES: usize = 8 << 20;
/// How long further answers are awaited after the first `q`: one more round trip plus this, and at most.
const STRAGGLER_MARGIN_MS: u64 = 500;
const MAX_STRAGGLER_WAIT_MS: u64 = 5000;
/// A sensor avoids the origins that are absent from its acks, and each further origin in a window costs
/// a batch. So an ack waits for the slots that are as fast as the first `q`: half their delay within
/// these bounds, and not beyond [`MAX_SHARE_WAIT_AGE_MS`]. See `journal/backhaul-bytes.md`.
const SHARE_WAIT_MS: (u64, u64) = (20, 250);
const MAX_SHARE_WAIT_AGE_MS: u64 = 2000;
/// Retransmitted frames are dropped while this many bytes queue for the other slots.
const MAX_RETRANSMISSION_QUEUE_BYTES: usize = 4096;
/// Requests for the time are deferred while a batch waits this much longer than a round trip for its quorum.
const MAX_TIME_REQUEST_DELAY_MS: u64 = 3000;
/// All fresh frames are dropped at this delay. On a narrow link [`MAX_CONGESTED_BYTES`] would queue for so long that
/// the peers take this slot for dead.
const MAX_FRESH_DELAY_MS: u64 = 5000;
/// Longer than the round trip to any peer whose clock can agree.
const BATCH_TIMEOUT_MS: u64 = 2 * MAX_CLOCK_OFFSET_MS + 5000;
/// A backlog is deferred while one of its batches has queued for this long. The relays' windows aim
/// for less, but have a minimum.
const MAX_BACKLOG_DELAY_MS: u64 = 9000;
/// A backlog has about this many unanswered batches. More and smaller ones would cost more packets.
const BACKLOG_BATCH_COUNT: u64 = 2;
/// An origin that is slower than its peers divides the batch window by at most this.
const MAX_WINDOW_DIVISOR: u64 = 8;
/// The batch window in a busy cell, whose sensors expect the round trip of early batches.
const BUSY_WINDOW_MS: u64 = 30;
/// The interval between the rekey messages and the ack of one reply. The radio can reorder closer
/// datagrams, and a sensor gives up a request whose ack it cannot check.
const REKEY_SPACING_MS: u64 = 30;
/// Both clocks are rounded down, so a window's timer can expire this long before its end.
const CLOCK_ROUNDING_MS: u64 = 2;

/// Where the reply to a frame goes.
#[derive(Clone, Copy)]
pub struct Route {
    pub relay: StationId,
    pub token: u16,
}

/// What an origin reads and sends to accept the frames of `relay`.
pub struct OriginIo<'a> {
    pub relay: StationId,
    pub context: &'a Context<'a>,
    pub ledger: &'a Ledger,
    pub saver: &'a Saver,
    pub actions: &'a mut Actions,
}

impl OriginIo<'_> {
    fn classify_frame(&self, frame: &Frame<'_>) -> FrameUse {
        (self.saver.plain_sensors).classify_frame((self.context, self.ledger), self.relay, frame)
    }

    fn reply(&mut self, message: PeerMessage<'_>) {
        self.actions.send_to_station(self.relay, &message);
    }
}

/// A frame that awaits its ack.
#[derive(Clone, Copy)]
struct Request {
    route: Route,
    /// Where the sensor must retransmit from if the notaries lack the frame's range.
    gap_index: Option<u32>,
    /// The slots whose shares the sensor cannot check without further rekey messages.
    pending_slots: SlotSet,
    /// How many held rekey messages have been sent, and when the next datagram may follow.
    sent_message_count: usize,
    resume_ms: u64,
}

#[derive(Default)]
struct Batch {
    number: u16,
    sent_ms: u64,
    /// When to stop waiting for further slots, once `q` have answered.
    straggler_deadline_ms: u64,
    /// The same for an ack that does not need them.
    share_deadline_ms: u64,
    stated_time_ms: u64,
    frames: Vec<u8>,
    frame_count: usize,
    /// Those of the sensors with split frames.
    layouts: HashMap<SensorId, WindowLayout>,
    /// One per frame that asks for an ack. `None` once it is answered.
    requests: Vec<Option<Request>>,
    /// The rekey messages that may precede an ack, by the sensor and the key epoch of its request.
    held_messages: HashMap<(SensorId, u16), Vec<HeldMessage>>,
    /// Each responding slot's share per request.
    responses: Vec<(SlotId, Vec<Option<Share>>)>,
    /// This slot stores a backlog's batch only as the last of a quorum. Otherwise its testimony
    /// would overtake the blocks, and the peers would have to fetch it in full.
    own_message: Option<Vec<u8>>,
    /// The answers to relays that wait until a quorum has stored all spooled frames, and how many slots have.
    spool_answers: Vec<(StationId, PeerMessage<'static>)>,
    spool_store_count: usize,
}

impl Batch {
    /// Orders the frames and their requests by sensor. Those of one sensor keep their order.
    fn sort_frames(&mut self) {
        let mut requests = std::mem::take(&mut self.requests).into_iter();
        let frames = iterate_items(&self.frames).flat_map(Frame::parse);
        let mut entries = Vec::from_iter(frames.map(|frame| {
            let request = frame.requests_ack().then(|| requests.next()).flatten();
            (frame.sensor(), frame.as_bytes(), request)
        }));
        entries.sort_by_key(|(sensor, ..)| *sensor);
        let mut frames = Vec::with_capacity(self.frames.len());
        for (_, bytes, request) in entries {
            push_item(&mut frames, bytes);
            self.requests.extend(request);
        }
        self.frames = frames;
    }

    /// Returns the packed frames for the peer `slot`, without the witnesses that it may do without.
    fn split_frames(&self, slot: SlotId) -> Vec<u8> {
        let (mut frames, mut buffer) = (Vec::with_capacity(self.frames.len()), Vec::new());
        for frame in iterate_items(&self.frames).flat_map(Frame::parse) {
            let layout = self
                .layouts
                .get(&frame.sensor())
                .filter(|_| is_split(&frame));
            match layout.map(|layout| write_split_frame(&frame, (layout, slot), &mut buffer)) {
                None => push_item(&mut frames, frame.as_bytes()),
                Some(Some(())) => push_item(&mut frames, &buffer),
                Some(None) => {}
            }
        }
        frames
    }

    /// Returns this batch's [`CellMessage::Save`] with the packed `frames`.
    fn encode_message(&self, actions: &Actions, frames: &[u8]) -> Vec<u8> {
        let columns = encode_frame_columns(frames);
        let is_backlog = self.number % 2 == 1;
        actions.encode_message(CellMessage::Save(SaveBatch {
            number: self.number,
            stated_time_ms: self.stated_time_ms,
            frames: &if is_backlog {
                compress(&columns)
            } else {
                columns
            },
        }))
    }

    /// Answers the requests for a time proof that have more than `k` shares.
    fn send_time_proofs(
        &mut self,
        context: &Context<'_>,
        actions: &mut Actions,
        intake: &mut Intake,
    ) {
        let frames = iterate_items(&self.frames).filter_map(|bytes| Frame::parse(bytes).ok());
        for (request_index, (frame, request)) in
            (frames.filter(Frame::requests_ack).zip(&mut self.requests)).enumerate()
        {
            let Some(Request { pending_slots, .. }) =
                request.filter(|_| is_time_request(context, &frame))
            else {
                continue;
            };
            let shares = list_shares(&self.responses, request_index, pending_slots);
            if let Some(request) = request.take_if(|_| shares.len() > context.quorum().k.into()) {
                let mut proof = [0; MAX_REPLY_BYTES];
                let length = encode_ack(&frame, self.stated_time_ms, &shares, &mut proof);
                intake.send_downlink(actions, request.route, &frame, &proof[..length]);
            }
        }
    }
}

/// Returns the shares in `responses` for the request at `request_index`, with their slots, except those
/// of `pending_slots`.
fn list_shares(
    responses: &[(SlotId, Vec<Option<Share>>)],
    request_index: usize,
    pending_slots: SlotSet,
) -> SmallVec<[(u8, Share); MAX_SLOTS]> {
    (responses.iter())
        .filter(|(slot, _)| !pending_slots.contains(*slot))
        .filter_map(|(slot, shares)| Some((slot.0, shares[request_index]?)))
        .collect()
}

/// Returns true if `frame` asks for a time proof, which a sensor needs after `f` rekey messages if no
/// quorum can ack. It has no block, so it costs no repair.
fn is_time_request(context: &Context<'_>, frame: &Frame<'_>) -> bool {
    frame.is_empty()
        && frame.requests_individual_shares()
        && frame.header().attempt >= MIN_CHALLENGE
        && frame.key_epoch() >= context.quorum().f.into()
}

/// A notary has one for fresh frames, with even batch numbers, and one for backlogs, with odd ones.
#[derive(Default)]
pub struct Origin {
    /// The batch that collects frames.
    next: Batch,
    intake: Intake,
    gap_reporter: GapReporter,
    rekey_pacing: RekeyPacing,
    flush_ms: u64,
    last_flush_ms: u64,
    /// True if the last window had a small batch, so that this one probably has too.
    expects_small_batch: bool,
    /// True if the present batch does not wait for the end of the window.
    is_early: bool,
    /// The sent batches that await answers, oldest first, and the bytes of their frames.
    batches: Vec<Batch>,
    pending_bytes: usize,
    congestion: CongestionLimit,
    /// How long the last batch waited for a quorum.
    delay_ms: u64,
    /// When to stop waiting for extra shares or to drop a batch.
    review_ms: u64,
}

impl Origin {
    pub fn new(first_batch: u16) -> Self {
        let mut origin = Self::default();
        (origin.next.number, origin.flush_ms, origin.review_ms) = (first_batch, u64::MAX, u64::MAX);
        origin
    }

    pub fn get_next_timeout(&self) -> u64 {
        (self.flush_ms.min(self.review_ms)).min(self.intake.get_next_timeout())
    }

    fn is_backlog(&self) -> bool {
        self.next.number % 2 == 1
    }

    /// Returns the age of the oldest batch that a quorum has not answered, and the bytes of all such.
    fn measure_queue(&self, context: &Context<'_>) -> (u64, usize) {
        let is_queued = |batch: &&Batch| batch.responses.len() < context.quorum().size();
        let queue = self.batches.iter().filter(is_queued);
        let age_ms =
            (queue.clone().next()).map_or(0, |batch| context.now.monotonic_ms - batch.sent_ms);
        (age_ms, queue.map(|batch| batch.frames.len()).sum())
    }

    /// Returns false while the cell is so far behind that a further frame must be dropped.
    fn has_capacity(&mut self, context: &Context<'_>) -> bool {
        if !self.is_backlog() && self.has_proven_queue(context, MAX_FRESH_DELAY_MS) {
            return false;
        }
        self.pending_bytes < MAX_CONGESTED_BYTES || {
            let (age_ms, byte_count) = self.measure_queue(context);
            byte_count < self.congestion.update_limit(age_ms)
                && self.pending_bytes < MAX_PENDING_BYTES
        }
    }

    /// Returns true if a quorum is not live, or late with its answers for more than a few frames. Without
    /// a quorum, each origin would store other blocks, which the cell must then repair.
    fn is_queueing(&self, context: &Context<'_>) -> bool {
        let max_delay_ms =
            [CONGESTION_DELAY_MS, MAX_BACKLOG_DELAY_MS][usize::from(self.is_backlog())];
        context.live_slots.len() < context.quorum().size() || self.has_queue(context, max_delay_ms)
    }

    /// Returns true if more than a few frames await a quorum, the oldest for `max_delay_ms` beyond a round trip.
    fn has_queue(&self, context: &Context<'_>, max_delay_ms: u64) -> bool {
        let (age_ms, byte_count) = self.measure_queue(context);
        age_ms > context.delays.min_round_trip_ms + max_delay_ms
            && byte_count > MAX_RETRANSMISSION_QUEUE_BYTES
    }

    /// The same if the last answer was half as late, so that the batches were not merely lost with their connections.
    fn has_proven_queue(&self, context: &Context<'_>, max_delay_ms: u64) -> bool {
        self.delay_ms > context.delays.min_round_trip_ms + max_delay_ms / 2
            && self.has_queue(context, max_delay_ms)
    }

    fn remove_batch(&mut self, batch_index: usize) {
        self.pending_bytes -= self.batches.remove(batch_index).frames.len();
        if self.batches.is_empty() {
            self.review_ms = u64::MAX;
        }
    }

    /// Adds a frame that asks for an ack to the next batch, if its link tag is valid and no other
    /// relay has forwarded it.
    pub fn handle_forward(&mut self, io: &mut OriginIo<'_>, token: u16, frame: &Frame<'_>) {
        let (context, relay) = (io.context, io.relay);
        let route = Route { relay, token };
        // After a recovery most origins are silent, so a sensor would wait long for each further message.
        let is_recovering = context.live_slots.len() < context.quorum().size();
        let rekeys = &io.saver.rekeys;
        let delivery = self.rekey_pacing.choose_delivery(context, rekeys, frame);
        let message_count = match is_recovering && !frame.ack_request().needs_fragments {
            _ if delivery != Delivery::Immediate || !may_transmit_downlink(frame, relay) => 0,
            true => context.membership.slot_count(),
            false => 1,
        };
        for datagram in rekeys.list_messages(frame).take(message_count) {
            io.reply(PeerMessage::Downlink { token, datagram });
        }
        // Recovery takes only the rate that new frames leave, or each timeout would cause more.
        let is_repeated = frame.ack_request().is_retry
            || (frame.mode() == FrameMode::Unicast
                && (1..MIN_CHALLENGE).contains(&frame.header().attempt));
        let may_wait = (is_repeated || self.is_backlog()) && !is_time_request(context, frame);
        let is_deferred = match frame.is_empty() && !is_recovering {
            true => self.has_proven_queue(context, MAX_TIME_REQUEST_DELAY_MS),
            false => may_wait && self.is_queueing(context),
        };
        let is_authentic = match is_deferred {
            true => None,
            false => self.authenticate_frame(io, frame),
        };
        match is_authentic {
            None if self.is_backlog() || (is_deferred && frame.is_empty()) => {
                return io.reply(PeerMessage::Deferred { token });
            }
            None => return io.actions.status.refused_frames += 1,
            Some(true) if frame.requests_ack() => {}
            Some(_) => {
                return io.reply(PeerMessage::Rejected { token });
            }
        }
        if frame.mode() != FrameMode::Unicast {
            if (self.intake).handle_duplicate(io, Some(route), frame) {
                return;
            }
            let is_remote = route.relay != context.membership.get_own_station();
            let has_routes = frame.ack_request().is_retry
                || self.is_backlog()
                || (is_remote && is_hedged(frame, context.delays.min_round_trip_ms));
            (self.intake).record_frame(io, has_routes.then_some(route), frame);
        }
        let gap_index = frame.ack_request().range.and_then(|range| {
            let indices =
                frame.first_index()?.checked_sub(range.block_count.into())?..frame.first_index()?;
            let find_unproven = || {
                io.ledger
                    .find_unproven_index(frame.sensor(), indices.clone(), u32::MAX)
            };
            (find_gap(io.ledger, frame, range.block_count)
                .into_iter()
                .chain(find_unproven())
                .min())
            .or(Some(indices.start))
        });
        self.next.requests.push(Some(Request {
            route,
            gap_index,
            pending_slots: rekeys.get_pending_slots(frame.key_epoch()),
            sent_message_count: 0,
            resume_ms: 0,
        }));
        if delivery == Delivery::WithAck {
            let key = (frame.sensor(), frame.key_epoch());
            (self.next.held_messages).insert(key, rekeys.copy_messages(frame));
        }
        self.add_frame(io, frame);
    }

    /// Adds to the next batch the authentic ones of a relay's spooled `frames`, and the orphaned ones,
    /// whose origin is dead or replaced.
    pub fn handle_spooled(&mut self, io: &mut OriginIo<'_>, token: u16, frames: &[Frame<'_>]) {
        let (context, relay) = (io.context, io.relay);
        if self.is_queueing(context) {
            return io.reply(PeerMessage::Deferred { token });
        }
        let ledger = io.ledger;
        let is_misdirected = |frame: &Frame<'_>| is_misdirected(context, ledger, frame);
        if !frames.is_empty() && frames.iter().all(is_misdirected) {
            return io.reply(PeerMessage::Misdirected { token });
        }
        self.reserve_batch_space(io);
        let (number, initial_count, mut is_deferred) =
            (self.next.number, self.next.frame_count, false);
        for frame in frames {
            if is_misdirected(frame) || !io.saver.backlog_gate.admits_frame(ledger, frame) {
                is_deferred = true;
                continue;
            }
            let plain_bytes = ledger.decrypt_frame(frame);
            let plain = &Frame::parse(&plain_bytes).unwrap_or(*frame);
            let is_orphaned =
                frame.origin() != context.membership.slot.0 || !io.saver.rekeys.has_own_keys(frame);
            if is_orphaned {
                let plain = (plain, io.classify_frame(frame));
                is_deferred |= !(context.is_ready()
                    && self.has_capacity(context)
                    && ledger.can_decrypt(frame)
                    && convert_orphaned_frame(context, ledger, plain, |frame| {
                        self.add_frame(io, frame)
                    }) == OrphanOutcome::Confirmed);
                continue;
            }
            match self.authenticate_frame(io, frame) {
                Some(true) => remove_request(ledger, plain, |frame| self.add_frame(io, frame)),
                is_authentic => is_deferred |= is_authentic.is_none(),
            }
        }
        if is_deferred || self.next.number != number {
            io.reply(PeerMessage::Deferred { token });
        } else if self.next.frame_count == initial_count {
            io.reply(PeerMessage::Duplicate { token });
        } else {
            (self.next.spool_answers).push((relay, PeerMessage::Duplicate { token }));
        }
    }

    /// Saves those blocks of a relay's `frames` that the cell may lack, whatever their origins have said.
    /// Each frame comes with its index in the message. The others of that message have certificates.
    pub fn handle_recheck(
        &mut self,
        io: &mut OriginIo<'_>,
        token: u16,
        frames: &[(u16, Frame<'_>)],
        has_backlog: bool,
    ) {
        let (context, ledger) = (io.context, io.ledger);
        self.reserve_batch_space(io);
        let (number, initial_count) = (self.next.number, self.next.frame_count);
        let may_save = !self.is_queueing(context) && self.has_capacity(context);
        let (mut deferred, mut contested) = (Vec::new(), Vec::new());
        for (frame_index, frame) in frames {
            let plain_bytes = ledger.decrypt_frame(frame);
            let plain = &Frame::parse(&plain_bytes).unwrap_or(*frame);
            let plain = (plain, io.classify_frame(frame));
            let outcome = match classify_rechecked_frame(ledger, frame, plain, has_backlog) {
                _ if !context.is_ready() => OrphanOutcome::Deferred,
                Some(outcome) => outcome,
                None if may_save && io.saver.backlog_gate.admits_frame(ledger, frame) => {
                    convert_orphaned_frame(context, ledger, plain, |it| self.add_frame(io, it))
                }
                None => OrphanOutcome::Deferred,
            };
            match outcome {
                OrphanOutcome::Confirmed => {}
                OrphanOutcome::Deferred => deferred.push(*frame_index),
                OrphanOutcome::Contested => contested.push(*frame_index),
            }
        }
        let answer = PeerMessage::Rechecked {
            token,
            deferred,
            contested,
        };
        // A list that has overflowed its batch gets no answer.
        match (self.next.number == number, self.next.frame_count) {
            (true, frame_count) if frame_count == initial_count => io.reply(answer),
            (true, _) => self.next.spool_answers.push((io.relay, answer)),
            (false, _) => {}
        }
    }

    /// Lets the next batch hold all frames of one message of a relay.
    fn reserve_batch_space(&mut self, io: &mut OriginIo<'_>) {
        if self.next.frames.len() >= MAX_BATCH_BYTES / 2
            || self.next.frame_count >= MAX_LIST_FRAMES / 2
        {
            self.flush_batch(io.context, io.actions);
        }
    }

    /// Adds the authentic streamed `frames` to the next batch, and reports their gaps.
    pub fn handle_heard(&mut self, io: &mut OriginIo<'_>, frames: &[u8], link_tags: &[LinkTag]) {
        // Blocks that only this slot holds would later spoil the short form of its testimony.
        if io.context.live_slots.len() == 1 {
            return;
        }
        self.intake.handle_announcements(io, link_tags);
        let frames = expand_frames(frames).unwrap_or_default();
        for frame in iterate_items(&frames).filter_map(|bytes| Frame::parse(bytes).ok()) {
            let FrameMode::Streamed(check) = frame.mode() else {
                continue;
            };
            if frame.sensor().cell() != io.context.membership.cell
                || (self.intake).handle_duplicate(io, None, &frame)
            {
                continue;
            }
            let is_authentic = self.authenticate_frame(io, &frame);
            io.actions.status.refused_frames += u64::from(is_authentic.is_none());
            let is_authentic = is_authentic == Some(true);
            let may_check = is_authentic && io.context.is_caught_up;
            let choose_index = || self.gap_reporter.choose_index(io, &frame, check);
            let gap_index = (may_check.then(choose_index).flatten())
                // The retransmission asks for an ack, and so gets the rekey message.
                .or_else(|| {
                    io.saver
                        .rekeys
                        .list_messages(&frame)
                        .next()
                        .and(frame.first_index())
                });
            if is_authentic {
                self.intake.record_frame(io, None, &frame);
                self.add_frame(io, &frame);
            }
            if let Some(index) = gap_index {
                self.intake.report_gap(io, &frame, index);
            }
        }
    }

    /// Returns whether the link tag is valid, or `None` if the frame must be dropped unexamined.
    fn authenticate_frame(&mut self, io: &OriginIo<'_>, frame: &Frame<'_>) -> Option<bool> {
        let context = io.context;
        if !self.has_capacity(context) {
            return None;
        }
        // A slot that is cut off from its cell may lack the record of a new sensor. For any other, the
        // frame is another network's, which a relay would otherwise spool for good.
        let Some(series) = io.ledger.get_series(frame.sensor()) else {
            return (context.is_caught_up && context.is_clock_confirmed).then_some(false);
        };
        let is_authentic = (io.saver.rekeys.has_own_keys(frame)).then(|| {
            frame.origin() == context.membership.slot.0 && frame.verify_link_tag(series.link_key())
        })?;
        (!is_authentic || io.ledger.can_decrypt(frame)).then_some(is_authentic)
    }

    fn add_frame(&mut self, io: &mut OriginIo<'_>, frame: &Frame<'_>) {
        let context = io.context;
        let (tuning, now) = (context.tuning, context.now);
        if self.next.frames.is_empty() {
            let mut delay_ms = compute_flush_delay_ms(context, now.wall_ms);
            if io.saver.pacing.is_busy() {
                delay_ms = delay_ms.min(BUSY_WINDOW_MS.max(context.delays.min_round_trip_ms));
            }
            self.flush_ms = self.flush_ms.min(now.monotonic_ms + delay_ms);
        }
        let plain_bytes = io.ledger.decrypt_frame(frame);
        push_item(&mut self.next.frames, &plain_bytes);
        self.next.frame_count += 1;
        if Frame::parse(&plain_bytes).is_ok_and(|frame| is_split(&frame)) {
            let series = io.ledger.get_series(frame.sensor());
            (self.next.layouts).extend(series.map(|series| (frame.sensor(), series.layout())));
        }
        if self.next.frames.len() >= MAX_BATCH_BYTES || self.next.frame_count >= MAX_LIST_FRAMES {
            self.flush_batch(context, io.actions);
        } else if self.next.frames.len() >= tuning.early_batch_bytes
            || self.is_backlog()
            || frame.is_empty()
            || frame.as_bytes().len() >= BACKLOG_FRAME_BYTES
        {
            let interval_ms = (tuning.early_batch_interval_ms)
                .max(context.delays.min_round_trip_ms)
                .max(u64::from(self.is_backlog()) * self.delay_ms / BACKLOG_BATCH_COUNT);
            self.flush_ms = self.flush_ms.min(self.last_flush_ms + interval_ms);
            self.is_early = true;
        }
    }

    /// Returns true if a timer ends the present window, and no frame is likely to be sent sooner.
    pub fn is_collecting_batch(&self) -> bool {
        self.expects_small_batch && !self.is_early
    }

    pub fn handle_timeout(&mut self, context: &Context<'_>, actions: &mut Actions) {
        let now_ms = context.now.monotonic_ms;
        self.intake.handle_timeout(context, actions);
        if now_ms >= self.flush_ms {
            self.flush_batch(context, actions);
        }
        if now_ms >= self.review_ms {
            // A backlog can queue for longer, and this slot stores it only once the others have.
            let timeout_ms = BATCH_TIMEOUT_MS * if self.is_backlog() { 3 } else { 1 };
            self.review_ms = now_ms + STRAGGLER_MARGIN_MS / 2;
            let mut batch_index = 0;
            while let Some(batch) = self.batches.get(batch_index) {
                let is_expired = now_ms - batch.sent_ms >= timeout_ms;
                match self.send_acks(context, actions, batch_index) || is_expired {
                    true => self.remove_batch(batch_index),
                    false => batch_index += 1,
                }
            }
        }
    }

    /// Records the shares of `slot`, and acks the frames that now have enough.
    pub fn handle_shares(
        &mut self,
        context: &Context<'_>,
        actions: &mut Actions,
        slot: SlotId,
        number: u16,
        refused: &[u16],
        shares: &[u8],
    ) {
        let Some((batch_index, batch)) =
            (self.batches.iter_mut().enumerate()).find(|(_, batch)| batch.number == number)
        else {
            return;
        };
        let spool_refusal = refused.strip_suffix(&[SPOOL_REFUSAL]);
        let refused = spool_refusal.unwrap_or(refused);
        let (shares, remainder) = shares.as_chunks::<SHARE_BYTES>();
        let is_valid = remainder.is_empty() && shares.len() + refused.len() == batch.requests.len();
        if !is_valid || batch.responses.iter().any(|(other, _)| *other == slot) {
            return actions.report_invalid(slot);
        }
        let (mut shares, mut refused) = (shares.iter().copied(), refused.iter().peekable());
        let get_share = |index| {
            refused
                .next_if_eq(&&index)
                .map_or_else(|| shares.next(), |_| None)
        };
        let shares = (0..batch.requests.len() as u16).map(get_share).collect();
        batch.responses.push((slot, shares));
        if let Some(bytes) =
            (batch.own_message).take_if(|_| batch.responses.len() + 1 >= context.quorum().size())
        {
            actions.send_encoded(context.membership.slot, bytes);
        }
        batch.spool_store_count += usize::from(spool_refusal.is_none());
        if batch.spool_store_count >= context.quorum().size() {
            for (relay, answer) in batch.spool_answers.drain(..) {
                actions.send_to_station(relay, &answer);
            }
        }
        if batch.responses.len() == context.quorum().size() {
            let now_ms = context.now.monotonic_ms;
            self.delay_ms = now_ms - batch.sent_ms;
            let wait_ms = self.delay_ms.max(context.delays.max_round_trip_ms) + STRAGGLER_MARGIN_MS;
            batch.straggler_deadline_ms = now_ms + wait_ms.min(MAX_STRAGGLER_WAIT_MS);
            let wait_ms = (self.delay_ms / 2).clamp(SHARE_WAIT_MS.0, SHARE_WAIT_MS.1);
            batch.share_deadline_ms = batch.share_deadline_ms.min(now_ms + wait_ms);
            self.review_ms = self.review_ms.min(now_ms + wait_ms);
            (self.congestion).record_answer(batch.frames.len(), self.delay_ms, now_ms);
        }
        if self.send_acks(context, actions, batch_index) {
            self.remove_batch(batch_index);
        }
    }

    /// Sends the batch to every slot, this one included. A small batch starts the next window.
    fn flush_batch(&mut self, context: &Context<'_>, actions: &mut Actions) {
        let now = context.now;
        self.expects_small_batch =
            !std::mem::take(&mut self.is_early) && !self.next.frames.is_empty();
        self.flush_ms = if self.expects_small_batch {
            let wall_ms = now.wall_ms.saturating_add(CLOCK_ROUNDING_MS);
            now.monotonic_ms + CLOCK_ROUNDING_MS + compute_flush_delay_ms(context, wall_ms)
        } else {
            u64::MAX
        };
        if self.next.frames.is_empty() {
            return;
        }
        let (is_backlog, mut batch) = (self.is_backlog(), std::mem::take(&mut self.next));
        self.next.number = batch.number.wrapping_add(2);
        // A challenge gets a share only if it arrives within the tolerance of the stated time.
        let slack_ms = u64::from(!is_backlog) * context.parameters().clock_tolerance_ms / 2;
        let arrival_ms = now.wall_ms + context.delays.arrival_lag_ms.saturating_sub(slack_ms);
        batch.stated_time_ms = arrival_ms - arrival_ms % STATED_TIME_UNIT_MS;
        (batch.sent_ms, self.last_flush_ms) = (now.monotonic_ms, now.monotonic_ms);
        let is_unanswered = self.expects_small_batch
            && !is_backlog
            && batch.requests.is_empty()
            && batch.frames.len() <= MAX_UNANSWERED_BATCH_BYTES;
        if is_unanswered {
            batch.stated_time_ms = SaveBatch::UNANSWERED;
        }
        batch.sort_frames();
        let message = batch.encode_message(actions, &batch.frames);
        for slot in context.membership.list_peer_slots() {
            let message = match batch.layouts.is_empty() {
                true => message.clone(),
                false => batch.encode_message(actions, &batch.split_frames(slot)),
            };
            actions.send_encoded(slot, message);
        }
        match is_backlog {
            true => batch.own_message = Some(message),
            false => actions.send_encoded(context.membership.slot, message),
        }
        if is_unanswered {
            return;
        }
        self.review_ms = self.review_ms.min(now.monotonic_ms + STRAGGLER_MARGIN_MS);
        self.pending_bytes += batch.frames.len();
        let is_small = !is_backlog && batch.frames.len() < context.tuning.early_batch_bytes;
        batch.share_deadline_ms = now.monotonic_ms + MAX_SHARE_WAIT_AGE_MS * u64::from(is_small);
        self.batches.push(batch);
    }

    /// Answers the requests of a batch that have enough shares. Returns true if the batch is finished.
    fn send_acks(
        &mut self,
        context: &Context<'_>,
        actions: &mut Actions,
        batch_index: usize,
    ) -> bool {
        let is_backlog = self.is_backlog();
        let (quorum_size, batch) = (context.quorum().size(), &mut self.batches[batch_index]);
        let responders = batch.responses.iter().map(|(slot, _)| *slot).collect();
        let has_all_responses = (context.live_slots - responders).is_empty();
        if batch.responses.len() < quorum_size {
            if has_all_responses {
                batch.send_time_proofs(context, actions, &mut self.intake);
            }
            return false;
        }
        if !has_all_responses && context.now.monotonic_ms < batch.share_deadline_ms {
            return false;
        }
        let (now_ms, mut is_rekeying) = (context.now.monotonic_ms, false);
        let is_wait_over =
            has_all_responses || context.now.monotonic_ms >= batch.straggler_deadline_ms;
        let frames = iterate_items(&batch.frames).filter_map(|bytes| Frame::parse(bytes).ok());
        for (request_index, (frame, request)) in
            (frames.filter(Frame::requests_ack).zip(&mut batch.requests)).enumerate()
        {
            let Some(waiting) = request else {
                continue;
            };
            let Request {
                route, gap_index, ..
            } = *waiting;
            let list_checkable = |slots| list_shares(&batch.responses, request_index, slots);
            let mut shares = list_checkable(waiting.pending_slots);
            if shares.len() < quorum_size
                && is_wait_over
                && now_ms >= waiting.resume_ms
                && let Some(held) = (batch.held_messages).get(&(frame.sensor(), frame.key_epoch()))
                && let Some(remaining @ [next, ..]) = held.get(waiting.sent_message_count..)
                && (remaining.iter())
                    .any(|message| list_checkable(message.pending_slots).len() >= quorum_size)
            {
                (self.intake).send_downlink(actions, route, &frame, &next.datagram);
                waiting.pending_slots = next.pending_slots;
                waiting.sent_message_count += 1;
                waiting.resume_ms = now_ms + REKEY_SPACING_MS;
            }
            if now_ms < waiting.resume_ms {
                self.review_ms = self.review_ms.min(waiting.resume_ms);
                is_rekeying = true;
                continue;
            }
            let is_included = |(slot, _): &(u8, Share)| frame.excluded_slots() & (1 << slot) == 0;
            if frame.requests_individual_shares() {
                if !is_wait_over {
                    continue;
                }
            } else if shares.iter().filter(|share| is_included(share)).count() >= quorum_size {
                shares.retain(|share| is_included(share));
                if shares.len() > quorum_size && get_excess_delay_ms(context) > SHARE_WAIT_MS.1 {
                    shares.retain(|(slot, _)| *slot != context.membership.slot.0);
                }
            } else if !(has_all_responses || is_wait_over && gap_index.is_some()) {
                continue;
            }
            // The slots refuse a challenge that arrives late, although they may hold its range.
            let is_late_challenge = frame.header().attempt >= MIN_CHALLENGE
                && context.now.monotonic_ms - batch.sent_ms
                    > context.parameters().clock_tolerance_ms
                && (shares.iter()).any(|(slot, _)| *slot == context.membership.slot.0);
            // If a slot lacks the range and a share is invalid, the sensor would repeat a backlog's request forever.
            let needs_blocks = is_backlog && frame.requests_individual_shares();
            let has_gap = gap_index.is_some() && shares.len() < batch.responses.len();
            let mut buffer = [0; MAX_REPLY_BYTES];
            let reply = match gap_index {
                _ if shares.len() >= quorum_size && !(needs_blocks && has_gap) => {
                    actions.status.acked_frames += 1;
                    let length = encode_ack(&frame, batch.stated_time_ms, &shares, &mut buffer);
                    &buffer[..length]
                }
                Some(_) if is_late_challenge => {
                    let length = encode_negative_ack(&frame, &mut buffer);
                    &buffer[..length]
                }
                Some(index) => &encode_gap_report(frame.sensor(), index),
                None => continue,
            };
            (self.intake).send_reply(actions, route, &frame, is_backlog, reply);
            *request = None;
        }
        (has_all_responses && !is_rekeying)
            || (batch.spool_answers.is_empty() && batch.requests.iter().all(Option::is_none))
    }
}

/// Returns how much longer this slot's round trip to a quorum is than that of its peers.
fn get_excess_delay_ms(context: &Context<'_>) -> u64 {
    (context.delays.round_trip_ms).saturating_sub(context.delays.peer_round_trip_ms)
}

/// Returns the time from `wall_ms` to the next batch. A frame crosses its origin's link four times, so
/// an origin that is slower than its peers shortens the window by twice its excess round trip.
fn compute_flush_delay_ms(context: &Context<'_>, wall_ms: u64) -> u64 {
    let window_ms = context.tuning.batch_window_ms.max(1);
    let remaining_ms = (window_ms.saturating_sub(2 * get_excess_delay_ms(context))).max(1);
    let interval_ms = window_ms.div_ceil((window_ms / remaining_ms).min(MAX_WINDOW_DIVISOR));
    let delay_ms = (context.tuning).compute_window_delay_ms(context.membership.cell, wall_ms);
    (delay_ms - 1) % interval_ms + 1
}

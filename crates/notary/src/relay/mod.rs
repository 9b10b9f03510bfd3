//! Forwards radio frames to their origins and replies back, and spools what no quorum can save.
//!
//! A relay holds no link key of a sensor, so it cannot tell genuine frames from forged ones.

mod admission;
mod broadcast;
mod bulk;
mod custody_keys;
mod fast_sensors;
mod pacing;
mod receipts;
mod recheck;
mod shedding;
mod silence;
mod spool;
mod substitutes;
mod time_requests;
mod usage;

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use pastnet_evidence::Registry;
use pastnet_protocol::lora::RECEIVE_DELAYS_MS;
use pastnet_protocol::{
    CellId, Frame, FrameMode, MAX_FRAGMENT_BYTES, MAX_FRAME_BYTES, MAX_REPLY_BYTES, SensorId,
    StationId, encode_negative_ack, split_datagram,
};
use smallvec::SmallVec;

use self::admission::Admission;
use self::broadcast::Broadcasts;
use self::bulk::BulkDrain;
use self::custody_keys::CustodyKeys;
use self::fast_sensors::FastSensors;
use self::pacing::{BacklogWindow, Charge};
use self::receipts::Receipts;
use self::recheck::Rechecks;
use self::shedding::Shedding;
use self::silence::Silences;
use self::spool::{Destination, Spool, SpooledFrame, get_destination};
use self::substitutes::Substitutes;
use self::time_requests::{Answer, TimeRequests, is_time_request};
use crate::backlog::{BlockState, CERTIFICATE_WAIT_S, compress_backlog, is_backlog};
use crate::keys::KeyStore;
use crate::message::PeerMessage;
use crate::station::{Outbox, Station};
use crate::{FORWARDER_IP, Now, RelayStatus, Result, Tuning};

/// Frames that may await a reply, besides the reserve of [`Admission`]. Half the token space, so
/// that a late reply matches no new frame.
const MAX_PENDING_FRAMES: usize = 32_768;
const MAX_PENDING_BYTES: usize = 8 << 20;
/// With more unanswered bytes the origins are probably dropping retries, which would only fill the uplink.
const CONGESTED_BYTES: usize = 48 << 10;
const MAX_SEARCHED_FRAMES: usize = 128;
const REPLY_TIMEOUT_MS: u64 = 15_000;
/// The timeout of a frame whose origin is unreachable, and of all while the queue is half full.
const SHORT_REPLY_TIMEOUT_MS: u64 = 4000;
/// For this long after a failed connection, a station counts towards the isolation from its cell.
const UNREACHABLE_STATION_MS: u64 = 30_000;
/// An older frame gets no negative ack, because its sensor has usually retransmitted it.
const MAX_NEGATIVE_ACK_DELAY_MS: u64 = 1000;
/// How long custody receipts wait for more frames to share their commit.
const SPOOL_COMMIT_DELAY_MS: u64 = 250;
/// A sensor with a backlog asks for an ack with every fresh frame. These wait this long to share a packet.
const FORWARD_DELAY_MS: u64 = 300;
const DRAIN_DELAY_MS: u64 = 50;
/// The time for other inputs while the spool loads frames, or skips those that are saved.
const DRAIN_YIELD_MS: u64 = 10;
const RETRY_DELAY_S: u32 = 5;
/// After this many failed attempts a spooled frame is offered to every member.
const MAX_FAILURE_COUNT: u8 = 4;

/// What the relay reads and sends during one input.
pub(crate) struct RelayIo<'a> {
    pub now: Now,
    pub station: StationId,
    pub min_round_trip_ms: u64,
    pub tuning: &'a Tuning,
    pub registry: &'a Registry,
    pub keys: &'a KeyStore,
    pub outbox: &'a mut Outbox,
}

/// Where a frame from the radio came from, and the origin that it names.
#[derive(Clone, Copy)]
struct Sender {
    address: SocketAddr,
    sensor: SensorId,
    needs_fragments: bool,
    /// Whether the frame came in fragments, which may belong to different frames.
    is_reassembled: bool,
    origin: StationId,
}

enum FrameSource {
    /// A frame from the radio. Its bytes are kept until it is saved, rejected or spooled.
    Radio(Sender, SmallVec<[u8; 48]>),
    /// The frames of one [`PeerMessage::Spooled`].
    Spool(Vec<SpooledFrame>),
}

struct PendingFrame {
    /// The receiver: the origin of `destination`, or its substitute.
    origin: StationId,
    destination: Destination,
    sent_ms: u64,
    /// Whether `origin` was reported as unreachable after `sent_ms`.
    is_origin_unreachable: bool,
    /// What a backlog adds to its destination's [`BacklogWindow`].
    charge: Option<Charge>,
    source: FrameSource,
}

pub(crate) struct Relay {
    /// Indexed by token minus `first_token`. Settled frames are `None`.
    pending: VecDeque<Option<PendingFrame>>,
    first_token: u16,
    pending_bytes: usize,
    admission: Admission,
    broadcasts: Broadcasts,
    /// When each station was last reported as unreachable.
    unreachable_ms: BTreeMap<StationId, u64>,
    silences: Silences,
    fast_sensors: FastSensors,
    spool: Spool,
    bulk: BulkDrain,
    rechecks: Rechecks,
    custody_keys: CustodyKeys,
    substitutes: Substitutes,
    shedding: Shedding,
    time_requests: TimeRequests,
    /// By destination and receiver.
    windows: BTreeMap<(Destination, StationId), BacklogWindow>,
    /// When to send spooled frames. It follows a run of replies, so that many share a message.
    drain_ms: u64,
    /// The encoded fresh requests that wait until `forward_ms`.
    held_forwards: Vec<(StationId, Vec<u8>)>,
    forward_ms: u64,
    receipts: Receipts,
    /// LoRa replies that wait for their frame's first receive window to pass, by the end of that wait.
    deferred_replies: BTreeMap<(u64, SensorId), (Sender, Vec<u8>)>,
    commit_ms: u64,
    pub status: RelayStatus,
}

impl Relay {
    pub fn open(station: &Station, first_token: u16) -> Result<Self> {
        let (config, now_ms) = (&station.config, station.now.monotonic_ms);
        let spool = Spool::open(station.data.clone(), config.station, config.tuning, now_ms)?;
        let k = station.registry().parameters().quorum.k;
        Ok(Self {
            pending: VecDeque::new(),
            first_token,
            pending_bytes: 0,
            admission: Admission::default(),
            broadcasts: Broadcasts::default(),
            unreachable_ms: BTreeMap::new(),
            silences: Silences::new(k, spool.list_cells_with_frames(), now_ms),
            fast_sensors: FastSensors::default(),
            spool,
            bulk: BulkDrain::new(first_token),
            rechecks: Rechecks::new(first_token),
            custody_keys: CustodyKeys::open(station.data.clone()),
            substitutes: Substitutes::default(),
            shedding: Shedding::default(),
            time_requests: TimeRequests::default(),
            windows: BTreeMap::new(),
            drain_ms: u64::MAX,
            held_forwards: Vec::new(),
            forward_ms: u64::MAX,
            receipts: Receipts::default(),
            deferred_replies: BTreeMap::new(),
            commit_ms: u64::MAX,
            status: RelayStatus::default(),
        })
    }

    pub fn get_status(&self, now: Now) -> RelayStatus {
        (self.spool).complete_status(self.status.clone(), now.monotonic_ms)
    }

    pub fn get_spool_bytes(&self) -> u64 {
        self.spool.get_disk_bytes()
    }

    pub fn get_shed_permille(&self, cell: CellId) -> u16 {
        self.shedding.get_shed_permille(cell)
    }

    pub fn get_next_timeout(&self) -> u64 {
        let deferred_ms = self.deferred_replies.keys().next().map(|key| key.0);
        (self.commit_ms.min(self.drain_ms).min(self.forward_ms))
            .min(self.broadcasts.get_next_timeout())
            .min(self.bulk.get_next_timeout())
            .min(self.rechecks.get_next_timeout())
            .min(deferred_ms.unwrap_or(u64::MAX))
    }

    /// Returns false if no frame awaits a reply from `origin`. A long list is not searched.
    pub fn may_await_reply(&self, origin: StationId) -> bool {
        self.pending.len() > MAX_SEARCHED_FRAMES
            || self.bulk.get_next_timeout() < u64::MAX
            || self.rechecks.has_batches()
            || (self.pending.iter().flatten()).any(|pending| pending.origin == origin)
    }

    pub fn handle_datagram(&mut self, io: &mut RelayIo<'_>, address: SocketAddr, datagram: &[u8]) {
        let Some(datagram) = &self
            .broadcasts
            .reassemble_frame(datagram, io.now.monotonic_ms)
        else {
            return;
        };
        let add_origin = |frame| Some((frame, find_origin(io, get_destination(&frame))?));
        let Some((frame, origin)) = Frame::parse(datagram).ok().and_then(add_origin) else {
            return self.status.invalid_frames += 1;
        };
        self.custody_keys.record_frame(io, &frame);
        self.spool.forecast.record_frame(&frame);
        let sender = Sender {
            address,
            sensor: frame.sensor(),
            needs_fragments: frame.ack_request().needs_fragments,
            is_reassembled: matches!(datagram, Cow::Owned(_)),
            origin,
        };
        if self.shedding.shed_frame(&frame, io.now) {
            // The sensor keeps streamed blocks, and sends them again once its requests have failed.
            if frame.requests_ack() {
                self.spool_frame(io, sender, &frame, 0);
            }
        } else if frame.mode() != FrameMode::Unicast
            && !(frame.requests_ack() && is_backlog(&frame, io.now.wall_ms))
            && self.broadcasts.take_frame(io, sender, &frame)
        {
            self.status.forwarded_frames += 1;
        } else {
            self.forward_request(io, sender, &frame);
        }
    }

    /// Forwards a frame that asks for an ack. A request for the time may first wait for its window.
    fn forward_request(&mut self, io: &mut RelayIo<'_>, sender: Sender, frame: &Frame<'_>) {
        let (now_ms, destination) = (io.now.monotonic_ms, get_destination(frame));
        // A request for a dead origin crosses no link, and its negative ack must not wait.
        let is_origin_dead = || {
            (self.unreachable_ms.get(&sender.origin))
                .is_some_and(|time_ms| now_ms - time_ms < MAX_NEGATIVE_ACK_DELAY_MS)
        };
        if !is_time_request(frame) || is_origin_dead() {
            self.send_request(io, sender, frame);
        } else if (self.time_requests).push_request(destination, sender, frame, now_ms) {
            self.send_time_requests(io, destination);
        } else {
            self.status.dropped_frames += 1;
        }
    }

    fn send_time_requests(&mut self, io: &mut RelayIo<'_>, destination: Destination) {
        let now_ms = io.now.monotonic_ms;
        while let Some(request) = (self.time_requests).pop_request(destination, io.station, now_ms)
        {
            if let Ok(frame) = Frame::parse(&request.bytes) {
                self.send_request(io, request.sender, &frame);
            }
        }
    }

    /// Sends a frame that asks for an ack to its origin, and keeps it until the outcome is known.
    fn send_request(&mut self, io: &mut RelayIo<'_>, sender: Sender, frame: &Frame<'_>) {
        let origin = sender.origin;
        let (now_ms, destination) = (io.now.monotonic_ms, get_destination(frame));
        let is_backlog = is_backlog(frame, io.now.wall_ms);
        let window = self.windows.entry((destination, origin)).or_default();
        let is_slow = window.is_slow();
        // While frames queue, a relay on standby forwards only a quarter of the retries.
        let is_retry = frame.ack_request().is_retry;
        let is_turn = is_retry && (u16::from(frame.link_tag()[0]) ^ io.station.0).is_multiple_of(4);
        let is_standby = !is_turn && self.broadcasts.is_standby(frame.sensor());
        let is_overdue = (self.fast_sensors).record_request(io.registry, frame, io.now.wall_ms);
        if is_backlog && ((is_slow && is_standby) || !window.admits_live_frame(now_ms)) {
            self.spool_frame(io, sender, frame, 0);
            return;
        }
        self.silences.record_request(destination, now_ms);
        let is_unreachable = self.silences.is_unreachable(destination.0, now_ms);
        let is_congested = (self.pending_bytes > CONGESTED_BYTES
            || self.shedding.is_overloaded(destination.0))
            && !(is_backlog || is_unreachable);
        if is_congested && is_retry && is_standby && !is_time_request(frame) {
            if is_overdue || may_be_evicted(frame) {
                self.spool_frame(io, sender, frame, 0);
            }
            return;
        }
        let (token, frame_count) = (self.get_next_token(), self.pending.len());
        if !(self.admission).admit_frame(frame, token, frame_count, self.pending_bytes) {
            return self.status.dropped_frames += 1;
        }
        let retry_s = (now_ms / 1000) as u32 + CERTIFICATE_WAIT_S;
        let is_spooled = match is_unreachable {
            true => self.spool_frame(io, sender, frame, 0),
            false if is_overdue => self.spool_frame(io, sender, frame, retry_s),
            // The custody receipt makes firmware before release 0.5 wait for the slow ack.
            false => is_slow && is_backlog && self.spool_frame(io, sender, frame, retry_s),
        };
        let frame = frame.as_bytes();
        let retained = SmallVec::from_slice(if is_spooled { &[] } else { frame });
        self.pending_bytes += retained.len();
        self.status.forwarded_frames += 1;
        let message = match is_backlog {
            true => PeerMessage::Backlog { token, frame },
            false => PeerMessage::Forward { token, frame },
        };
        let charge = is_backlog.then_some(Charge::Live(frame.len()));
        let source = FrameSource::Radio(sender, retained);
        self.push_pending(now_ms, origin, destination, charge, source);
        if is_slow && !is_backlog {
            self.held_forwards.push((origin, message.encode()));
            self.forward_ms = self.forward_ms.min(now_ms + FORWARD_DELAY_MS);
        } else {
            io.outbox.send(origin, &message);
        }
    }

    /// Handles a `message` that `origin` sent to this station as a relay.
    pub fn handle_message(
        &mut self,
        io: &mut RelayIo<'_>,
        origin: StationId,
        message: &PeerMessage<'_>,
    ) {
        let token = match *message {
            PeerMessage::Hint { link_tag, hint } => {
                if let Some((sender, bytes)) =
                    self.broadcasts.handle_hint(io, origin, link_tag, hint)
                    && let Ok(frame) = Frame::parse(&bytes)
                {
                    self.forward_request(io, sender, &frame);
                }
                return;
            }
            PeerMessage::Overload {
                cell,
                shed_permille,
            } if let Some(slot) = io.registry.get_slot(cell, origin) => {
                let now_ms = io.now.monotonic_ms;
                return (self.shedding).record_report(cell, slot, shed_permille, now_ms);
            }
            PeerMessage::CustodyKeyRequest(ref sensors) => {
                return self.custody_keys.handle_request(io, origin, sensors);
            }
            PeerMessage::CustodyKeys(ref keys) => {
                return self.custody_keys.handle_keys(io, origin, keys);
            }
            PeerMessage::Coverage { .. } | PeerMessage::StretchesTaken { .. } => {
                return self.bulk.handle_answer(io, origin, message);
            }
            PeerMessage::Rechecked {
                token,
                ref deferred,
                ref contested,
            } => return (self.rechecks).handle_answer(io, (origin, token), deferred, contested),
            PeerMessage::Saved { token, .. }
            | PeerMessage::Downlink { token, .. }
            | PeerMessage::Rejected { token }
            | PeerMessage::Duplicate { token }
            | PeerMessage::Deferred { token }
            | PeerMessage::Misdirected { token } => token,
            _ => return,
        };
        let offset = usize::from(token.wrapping_sub(self.first_token));
        let entry = self.pending.get(offset).and_then(Option::as_ref);
        let Some(pending) = entry.filter(|pending| pending.origin == origin) else {
            return;
        };
        match (message, &pending.source) {
            (PeerMessage::Downlink { datagram, .. }, FrameSource::Radio(sender, _))
                if datagram.len() <= MAX_FRAME_BYTES =>
            {
                return sender.transmit_reply(io.outbox, datagram);
            }
            (PeerMessage::Downlink { .. }, _) => return,
            (
                &PeerMessage::Saved {
                    ack, window_index, ..
                },
                &FrameSource::Radio(sender, _),
            ) if ack.len() <= MAX_REPLY_BYTES => {
                if pending.charge.is_none() && window_index == Some(0) && origin != io.station {
                    self.broadcasts.set_standby(sender.sensor, false);
                }
                if window_index == Some(0) || sender.address.ip() != FORWARDER_IP {
                    sender.transmit_reply(io.outbox, ack);
                } else if window_index == Some(1) {
                    let key = (pending.sent_ms + RECEIVE_DELAYS_MS[0], sender.sensor);
                    self.deferred_replies.insert(key, (sender, ack.to_vec()));
                }
            }
            _ => {}
        }
        let is_deferred = matches!(
            message,
            PeerMessage::Deferred { .. } | PeerMessage::Misdirected { .. }
        );
        // An origin that answers frames from the radio may still fail to get spooled ones saved.
        if let FrameSource::Spool(_) = pending.source {
            let is_origin = find_origin(io, pending.destination) == Some(origin);
            let is_cell_silent = self.is_cell_silent(pending);
            let (substitutes, destination) = (&mut self.substitutes, pending.destination);
            match message {
                PeerMessage::Deferred { .. } if is_origin && !is_cell_silent => {
                    substitutes.record_deferral(io, destination, origin)
                }
                PeerMessage::Deferred { .. } if !is_origin => {
                    substitutes.record_failure(io, destination, origin)
                }
                PeerMessage::Misdirected { .. } => substitutes.restore_origin(destination),
                _ if is_origin => substitutes.restore_origin(destination),
                _ => {}
            }
        }
        match message {
            _ if is_deferred => {}
            PeerMessage::Rejected { .. } => self.status.invalid_frames += 1,
            // After a duplicate the other relay waits for the cell, and spools if it must.
            _ => {
                let cell = pending.destination.0;
                let slot = io.registry.get_slot(cell, origin);
                (self.silences).record_answer(cell, slot, io.now.monotonic_ms);
            }
        }
        if let Some(mut pending) = self.pending[offset].take() {
            // An origin also defers frames for lack of capacity, which the other members lack too.
            if is_deferred && find_origin(io, pending.destination) != Some(origin) {
                self.count_failure(&mut pending);
            }
            // After a deferral the window holds one frame. A second one may be due to that frame's sensor.
            if let (PeerMessage::Deferred { .. }, FrameSource::Spool(entries)) =
                (message, &pending.source)
                && let [probe] = entries[..]
                && !self.is_cell_silent(&pending)
            {
                let now_s = (io.now.monotonic_ms / 1000) as u32;
                (self.spool).postpone_sensor(pending.destination.1, probe.sensor, now_s);
            }
            if let FrameSource::Radio(_, bytes) = &pending.source
                && Frame::parse(bytes).is_ok_and(|frame| is_time_request(&frame))
            {
                let answer = match message {
                    PeerMessage::Saved { .. } => Answer::Acked,
                    PeerMessage::Deferred { .. } => Answer::Deferred,
                    _ => Answer::Other,
                };
                let (destination, now_ms) = (pending.destination, io.now.monotonic_ms);
                (self.time_requests).record_answer(destination, answer, pending.sent_ms, now_ms);
                self.send_time_requests(io, destination);
            }
            self.finish_pending(io, pending, !is_deferred, is_deferred);
        }
        while self.pending.front().is_some_and(Option::is_none) {
            self.pop_pending();
        }
    }

    /// Counts a failed attempt of the spooled frames of `pending`, unless the whole cell is silent or overloaded.
    fn count_failure(&self, pending: &mut PendingFrame) {
        let has_other_cause =
            self.is_cell_silent(pending) || self.shedding.is_overloaded(pending.destination.0);
        if let (FrameSource::Spool(entries), false) = (&mut pending.source, has_other_cause) {
            for entry in entries {
                entry.failure_count = entry.failure_count.saturating_add(1);
            }
        }
    }

    /// Releases `pending`. Its receiver has confirmed spooled frames if `is_settled`. A frame from the
    /// radio is spooled if `needs_custody`.
    fn finish_pending(
        &mut self,
        io: &RelayIo<'_>,
        pending: PendingFrame,
        is_settled: bool,
        needs_custody: bool,
    ) {
        let (now_ms, destination) = (io.now.monotonic_ms, pending.destination);
        if let Some(charge) = pending.charge {
            let delay_ms = is_settled.then_some(now_ms - pending.sent_ms);
            (self
                .windows
                .entry((destination, pending.origin))
                .or_default())
            .record_outcome(charge, delay_ms, now_ms);
            self.drain_ms = self.drain_ms.min(now_ms + DRAIN_DELAY_MS);
        }
        let retry_s = (now_ms / 1000) as u32 + RETRY_DELAY_S;
        let is_cell_silent = self.is_cell_silent(&pending);
        match pending.source {
            FrameSource::Radio(sender, frame) => {
                self.pending_bytes -= frame.len();
                if (needs_custody || !is_settled)
                    && let Ok(frame) = Frame::parse(&frame)
                    && (needs_custody || may_be_evicted(&frame))
                {
                    self.spool_frame(io, sender, &frame, 0);
                }
            }
            FrameSource::Spool(entries) => {
                let receiver_slot = io.registry.get_slot(destination.0, pending.origin);
                for mut entry in entries {
                    if let Some(slot) = receiver_slot.filter(|_| is_settled) {
                        entry.confirm(slot);
                    }
                    if is_settled || entry.failure_count >= MAX_FAILURE_COUNT {
                        self.rechecks.add_frame(destination.1, entry, now_ms);
                    } else if is_cell_silent {
                        // The frame is not the cause of an outage.
                        self.spool.restore_frame(destination.1, entry);
                    } else {
                        self.spool.requeue_frame(destination.1, entry, retry_s);
                    }
                }
            }
        }
    }

    /// Transmits one negative ack for each recent frame that awaits a reply from `origin`, so that
    /// its sensor tries another origin without waiting for a timeout. The frame stays pending: it
    /// can still be acked or spooled. A relay that is cut off from the cell sends none for a
    /// broadcast frame, which another relay may deliver.
    pub fn handle_unreachable_origin(&mut self, io: &mut RelayIo<'_>, origin: StationId) {
        let now_ms = io.now.monotonic_ms;
        self.unreachable_ms.insert(origin, now_ms);
        let (registry, unreachable_ms) = (io.registry, &self.unreachable_ms);
        let is_isolated = |cell| {
            let members = registry.get_members(cell).unwrap_or_default().iter();
            let times_ms = members.filter_map(|member| unreachable_ms.get(&member.station));
            let recent = times_ms.filter(|time_ms| now_ms - *time_ms < UNREACHABLE_STATION_MS);
            recent.count() >= registry.parameters().quorum.f.into()
        };
        (self.broadcasts).handle_unreachable_origin(io, origin, is_isolated);
        let unreported_frames = (self.pending.iter_mut().rev().flatten())
            .take_while(|pending| now_ms - pending.sent_ms <= MAX_NEGATIVE_ACK_DELAY_MS)
            .filter(|pending| pending.origin == origin)
            .take_while(|pending| !pending.is_origin_unreachable);
        for pending in unreported_frames {
            pending.is_origin_unreachable = true;
            if let FrameSource::Radio(sender, frame) = &pending.source
                && let Ok(frame) = Frame::parse(frame)
            {
                if frame.mode() != FrameMode::Unicast && is_isolated(frame.sensor().cell()) {
                    self.broadcasts.set_standby(frame.sensor(), true);
                    continue;
                }
                let mut reply = [0; MAX_REPLY_BYTES];
                let length = encode_negative_ack(&frame, &mut reply);
                // The frame is unauthenticated, so the reply must not amplify it.
                if length <= frame.as_bytes().len() {
                    io.outbox.transmit(sender.address, &reply[..length]);
                }
            }
        }
    }

    /// Sends the batches that are due, and commits the spool and transmits the receipts if that is.
    pub fn handle_timeout(&mut self, io: &mut RelayIo<'_>) -> Result<()> {
        self.broadcasts.flush_batches(io);
        self.custody_keys.run_maintenance(io);
        if io.now.monotonic_ms >= self.forward_ms {
            self.forward_ms = u64::MAX;
            for (origin, message) in self.held_forwards.drain(..) {
                io.outbox.send_encoded(origin, message);
            }
        }
        let due_keys = ..(io.now.monotonic_ms + 1, SensorId(0));
        for (_, (sender, reply)) in self.deferred_replies.extract_if(due_keys, |_, _| true) {
            sender.transmit_reply(io.outbox, &reply);
        }
        if io.now.monotonic_ms >= self.commit_ms {
            self.commit_ms = u64::MAX;
            self.spool.commit()?;
            self.receipts.transmit_receipts(io.outbox);
        }
        Ok(())
    }

    /// Expires frames that got no reply, and retries spooled ones. Runs once a second.
    pub fn run_maintenance(&mut self, io: &mut RelayIo<'_>) -> Result<()> {
        let now_ms = io.now.monotonic_ms;
        self.broadcasts.expire_frames(now_ms);
        let is_half_full = self.pending.len() >= MAX_PENDING_FRAMES / 2
            || self.pending_bytes >= MAX_PENDING_BYTES / 2;
        let is_expired =
            |pending: &PendingFrame| match is_half_full || pending.is_origin_unreachable {
                true => now_ms - pending.sent_ms >= SHORT_REPLY_TIMEOUT_MS,
                false => now_ms - pending.sent_ms >= REPLY_TIMEOUT_MS,
            };
        while (self.pending.front()).is_some_and(|front| front.as_ref().is_none_or(is_expired)) {
            if let Some(mut pending) = self.pop_pending() {
                self.count_failure(&mut pending);
                self.status.timed_out_frames += 1;
                // If the cell saved a later frame, only this origin failed, and the sensor has tried another.
                let is_cell_silent = self.is_cell_silent(&pending);
                if let FrameSource::Spool(_) = pending.source {
                    (self.substitutes).record_failure(io, pending.destination, pending.origin);
                }
                self.finish_pending(io, pending, false, is_cell_silent);
            }
        }
        self.spool_frames_of_second_outage(io);
        (self.shedding).update_shares(now_ms, io.registry.parameters().quorum.k);
        for destination in self.time_requests.expire_requests(now_ms) {
            self.send_time_requests(io, destination);
        }
        self.admission.usage.decay_counters();
        self.drain_ms = now_ms;
        let is_cell_reachable = |cell| !self.silences.is_unreachable(cell, now_ms);
        self.spool.run_maintenance(now_ms, is_cell_reachable)
    }

    /// Spools the unanswered frames from the radio for the cells whose outage has resumed.
    fn spool_frames_of_second_outage(&mut self, io: &RelayIo<'_>) {
        let mut frames = Vec::new();
        for pending in self.pending.iter_mut().flatten() {
            let (cell, now_ms) = (pending.destination.0, io.now.monotonic_ms);
            if let FrameSource::Radio(sender, bytes) = &mut pending.source
                && !bytes.is_empty()
                && (self.silences).detect_second_outage(cell, pending.sent_ms, now_ms)
            {
                self.pending_bytes -= bytes.len();
                frames.push((*sender, std::mem::take(bytes)));
            }
        }
        for (sender, bytes) in frames {
            if let Ok(frame) = Frame::parse(&bytes) {
                self.spool_frame(io, sender, &frame, 0);
            }
        }
    }

    fn spool_frame(
        &mut self,
        io: &RelayIo<'_>,
        sender: Sender,
        frame: &Frame<'_>,
        retry_s: u32,
    ) -> bool {
        // Later, no notary would hold the digests of a range.
        if frame.is_empty() || frame.ack_request().range.is_some() {
            return false;
        }
        // No cell accepts this station's frames, so a receipt would make the sensor evict the only copy.
        if !io.registry.is_station_in_service(io.station) {
            return false;
        }
        if !self.spool.append(frame, retry_s, io.now.monotonic_ms) {
            self.status.dropped_frames += 1;
            return false;
        }
        let key = (frame.ack_request().needs_receipt_tag)
            .then(|| self.custody_keys.select_key(io, frame));
        self.receipts.add_receipt(sender, frame, key.flatten());
        self.commit_ms = (self.commit_ms).min(io.now.monotonic_ms + SPOOL_COMMIT_DELAY_MS);
        true
    }

    /// Advances the rechecks and the bulk drain. Otherwise sends each origin or its substitute one message with as many
    /// spooled frames as its window allows, if that is due.
    /// See [`Spool::take_frames`] for `find_state`.
    pub fn drain_spool(
        &mut self,
        io: &mut RelayIo<'_>,
        mut find_state: impl FnMut(&Frame<'_>) -> Option<BlockState>,
    ) -> Result<()> {
        let now_ms = io.now.monotonic_ms;
        // Stretches will certify most readings beside a hole, and an overloaded cell needs its links.
        let is_busy = |spool: &Spool, cell| {
            self.shedding.is_overloaded(cell)
                || self.bulk.is_draining(cell, now_ms) && !spool.has_unloaded_frames(cell)
        };
        (self.rechecks).advance(io, &mut self.spool, is_busy, &mut find_state);
        if now_ms < self.drain_ms.min(self.bulk.get_next_timeout()) {
            return Ok(());
        }
        self.drain_ms = u64::MAX;
        let now_s = (now_ms / 1000) as u32;
        let (mut destinations, mut has_more) = self.spool.list_destinations(now_s);
        // The longer a shed sensor's frames wait, the fewer bytes their stretches take.
        destinations.retain(|(cell, _)| !self.shedding.is_overloaded(*cell));
        let due_cells = Vec::from_iter(destinations.iter().map(|(cell, _)| *cell));
        self.bulk.advance(io, &mut self.spool, &due_cells)?;
        destinations.retain(|(cell, _)| {
            self.pending.len() < MAX_PENDING_FRAMES
                && (!self.bulk.is_draining(*cell, now_ms) || self.spool.is_index_blocked(*cell))
        });
        for destinations in destinations.chunk_by(|left, right| left.0 == right.0) {
            let get_quota = |&key: &Destination| {
                let receiver = self
                    .substitutes
                    .find_receiver(io, key)
                    .unwrap_or(io.station);
                let window = self.windows.entry((key, receiver)).or_default();
                (key.1, window.get_spool_quota(now_ms))
            };
            let (cell, quotas) = (
                destinations[0].0,
                destinations.iter().map(get_quota).collect(),
            );
            let (lists, is_cut) = self.spool.take_frames(cell, quotas, now_s, &mut find_state);
            has_more |= is_cut;
            for (origin, (entries, frames)) in lists {
                let destination = (cell, origin);
                let receiver = self
                    .substitutes
                    .find_receiver(io, destination)
                    .unwrap_or(io.station);
                let (token, charge) = (self.get_next_token(), Some(Charge::Spooled(frames.len())));
                let source = FrameSource::Spool(entries);
                self.push_pending(now_ms, receiver, destination, charge, source);
                let frames = &compress_backlog(&frames);
                let message = match find_origin(io, destination) == Some(receiver) {
                    true => PeerMessage::Spooled {
                        cell,
                        token,
                        frames,
                    },
                    false => PeerMessage::Orphaned {
                        cell,
                        token,
                        frames,
                    },
                };
                io.outbox.send(receiver, &message);
            }
        }
        if has_more {
            self.drain_ms = now_ms + DRAIN_YIELD_MS;
        }
        Ok(())
    }

    fn push_pending(
        &mut self,
        sent_ms: u64,
        origin: StationId,
        destination: Destination,
        charge: Option<Charge>,
        source: FrameSource,
    ) {
        if let Some(charge) = charge {
            (self.windows.entry((destination, origin)).or_default())
                .record_message(charge, sent_ms);
        }
        self.pending.push_back(Some(PendingFrame {
            origin,
            destination,
            sent_ms,
            is_origin_unreachable: false,
            charge,
            source,
        }));
    }

    /// Returns true if a frame from the radio has awaited a save by the cell since before `pending` was sent.
    fn is_cell_silent(&self, pending: &PendingFrame) -> bool {
        (self.silences).is_silent_since(pending.destination.0, pending.sent_ms)
    }

    fn get_next_token(&self) -> u16 {
        self.first_token.wrapping_add(self.pending.len() as u16)
    }

    fn pop_pending(&mut self) -> Option<PendingFrame> {
        self.admission.release_token(self.first_token);
        self.first_token = self.first_token.wrapping_add(1);
        self.pending.pop_front().flatten()
    }
}

impl Sender {
    fn transmit_reply(&self, outbox: &mut Outbox, reply: &[u8]) {
        let max_packet_bytes = match self.needs_fragments {
            true => MAX_FRAGMENT_BYTES,
            false => MAX_FRAME_BYTES,
        };
        split_datagram(self.sensor, reply, max_packet_bytes, |packet| {
            outbox.transmit(self.address, packet)
        });
    }
}

/// Returns true if a custody receipt, which a captured relay can forge, lets the sensor drop the blocks of
/// `frame`. Without a reply this relay must then spool it, although the sensor would usually retry.
fn may_be_evicted(frame: &Frame<'_>) -> bool {
    frame.is_version_3() || frame.ack_request().needs_receipt_tag
}

fn find_origin(io: &RelayIo<'_>, (cell, slot): Destination) -> Option<StationId> {
    let member = io.registry.get_members(cell)?.get(usize::from(slot))?;
    Some(member.station)
}

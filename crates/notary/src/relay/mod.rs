//! Forwards radio frames to their origins and replies back, and spools what no quorum can save.
//!
//! A relay holds no key of a sensor, so it cannot tell genuine frames from forged ones.

mod admission;
mod broadcast;
mod pacing;
mod spool;
mod usage;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use pastnet_protocol::lora::RECEIVE_DELAYS_MS;
use pastnet_protocol::{
    CellId, Frame, FrameMode, LinkTag, MAX_FRAGMENT_BYTES, MAX_FRAME_BYTES, MAX_REPLY_BYTES,
    SensorId, StationId, WindowLayout, encode_custody_receipt, encode_negative_ack, split_datagram,
};
use smallvec::SmallVec;

use self::admission::Admission;
use self::broadcast::Broadcasts;
use self::pacing::{BacklogWindow, Charge};
use self::spool::{Destination, Entry, Spool, get_destination};
use crate::backlog::{BlockState, CERTIFICATE_WAIT_S, compress_backlog, is_backlog};
use crate::frame_list::Receiver;
use crate::message::{PeerMessage, RelayHint};
use crate::shared::Shared;
use crate::{FORWARDER_IP, RelayStatus, Result};

/// Frames that may await a reply, besides the reserve of [`Admission`]. Half the token space, so
/// that a late reply matches no new frame.
const MAX_PENDING_FRAMES: usize = 32_768;
const MAX_PENDING_BYTES: usize = 8 << 20;
const MAX_SEARCHED_FRAMES: usize = 128;
const REPLY_TIMEOUT_MS: u64 = 15_000;
/// The timeout of a frame whose origin is unreachable, and of all while the queue is half full.
const SHORT_REPLY_TIMEOUT_MS: u64 = 4000;
/// For this long after a failed connection, a station counts towards the isolation from its cell.
const UNREACHABLE_STATION_MS: u64 = 30_000;
/// An older frame gets no negative ack, because its sensor has usually retransmitted it.
const MAX_NEGATIVE_ACK_DELAY_MS: u64 = 1000;
/// A cell that has saved nothing for this long after a frame was sent counts as unreachable.
const UNREACHABLE_AFTER_MS: u64 = 15_000;
/// How long custody receipts wait for more frames to share their commit.
const SPOOL_COMMIT_DELAY_MS: u64 = 250;
const DRAIN_DELAY_MS: u64 = 50;
const RETRY_DELAY_S: u32 = 5;

enum Source {
    /// A frame from the radio. It is kept until it is saved, rejected or spooled.
    Radio {
        address: SocketAddr,
        sensor: SensorId,
        mode: FrameMode,
        frame: SmallVec<[u8; 48]>,
    },
    /// The frames of one [`PeerMessage::Spooled`].
    Spool(Vec<Entry>),
}

/// An origin's answer to a forwarded frame.
#[derive(Clone, Copy)]
pub(crate) enum Outcome<'a> {
    /// The cell has answered, with the `ack` and the `window_index` of [`PeerMessage::Saved`].
    Answered(&'a [u8], Option<u8>),
    Rejected,
    Duplicate,
    Deferred,
}

struct PendingFrame {
    origin: StationId,
    destination: Destination,
    sent_ms: u64,
    /// Whether `origin` was reported as unreachable after `sent_ms`.
    is_origin_unreachable: bool,
    /// What a backlog adds to its cell's [`BacklogWindow`].
    charge: Option<Charge>,
    source: Source,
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
    /// For each cell, when the oldest frame since its last save was sent.
    waiting_since_ms: BTreeMap<CellId, u64>,
    spool: Spool,
    windows: BTreeMap<Destination, BacklogWindow>,
    /// When to send spooled frames. It follows a run of replies, so that many share a message.
    drain_ms: u64,
    receipts: Vec<(SocketAddr, Vec<u8>)>,
    /// LoRa replies that wait for their frame's first receive window to pass, by the end of that wait.
    deferred_replies: BTreeMap<(u64, SensorId), (SocketAddr, FrameMode, Vec<u8>)>,
    commit_ms: u64,
    pub status: RelayStatus,
}

impl Relay {
    pub fn open(shared: &Shared, first_token: u16) -> Result<Self> {
        Ok(Self {
            pending: VecDeque::new(),
            first_token,
            pending_bytes: 0,
            admission: Admission::default(),
            broadcasts: Broadcasts::default(),
            unreachable_ms: BTreeMap::new(),
            waiting_since_ms: BTreeMap::new(),
            spool: Spool::open(shared.data.clone(), shared.station)?,
            windows: BTreeMap::new(),
            drain_ms: u64::MAX,
            receipts: Vec::new(),
            deferred_replies: BTreeMap::new(),
            commit_ms: u64::MAX,
            status: RelayStatus::default(),
        })
    }

    pub fn get_status(&self) -> RelayStatus {
        RelayStatus {
            spooled_frames: self.spool.frame_count() as u64,
            ..self.status.clone()
        }
    }

    pub fn get_next_timeout(&self) -> u64 {
        let deferred_ms = self
            .deferred_replies
            .keys()
            .next()
            .map_or(u64::MAX, |key| key.0);
        self.commit_ms
            .min(self.broadcasts.get_next_timeout())
            .min(deferred_ms)
            .min(self.drain_ms)
    }

    /// Returns false if no frame awaits a reply from `origin`. A long list is not searched.
    pub fn may_await_reply(&self, origin: StationId) -> bool {
        self.pending.len() > MAX_SEARCHED_FRAMES
            || (self.pending.iter().flatten()).any(|pending| pending.origin == origin)
    }

    pub fn handle_datagram(&mut self, shared: &mut Shared, address: SocketAddr, datagram: &[u8]) {
        let Some(datagram) = &self.broadcasts.reassemble_frame(datagram) else {
            return;
        };
        let frame = Frame::parse(datagram).ok();
        let Some((frame, origin)) = frame.and_then(|frame| {
            find_origin(shared, get_destination(&frame)).map(|origin| (frame, origin))
        }) else {
            self.status.invalid_frames += 1;
            return;
        };
        // No relay is on standby for a backlog: the one with capacity forwards it.
        if frame.mode() != FrameMode::Unicast
            && !(frame.requests_ack() && is_backlog(&frame, shared.now.wall_ms))
            && self.broadcasts.take_frame(shared, address, origin, &frame)
        {
            self.status.forwarded_frames += 1;
        } else {
            self.forward_request(shared, address, origin, &frame);
        }
    }

    /// Handles what `origin` says about the broadcast frame with `link_tag`.
    pub fn handle_hint(
        &mut self,
        shared: &mut Shared,
        origin: StationId,
        link_tag: LinkTag,
        hint: RelayHint<'_>,
    ) {
        if let Some((address, bytes)) = self.broadcasts.handle_hint(shared, origin, link_tag, hint)
            && let Ok(frame) = Frame::parse(&bytes)
        {
            self.forward_request(shared, address, origin, &frame);
        }
    }

    /// Forwards a frame that asks for an ack, and keeps it until the outcome is known.
    fn forward_request(
        &mut self,
        shared: &mut Shared,
        address: SocketAddr,
        origin: StationId,
        frame: &Frame<'_>,
    ) {
        let datagram = frame.as_bytes();
        let (now_ms, destination) = (shared.now.monotonic_ms, get_destination(frame));
        let is_backlog = is_backlog(frame, shared.now.wall_ms);
        let window = is_backlog.then(|| self.windows.entry(destination).or_default());
        let is_slow = window.as_ref().is_some_and(|window| window.is_slow());
        if window.is_some_and(|window| !window.admit_live_frame(now_ms)) {
            self.spool_frame(shared, address, frame, 0);
            return;
        }
        let (token, frame_count) = (self.get_next_token(), self.pending.len());
        if !(self.admission).admit_frame(frame, token, frame_count, self.pending_bytes) {
            self.status.dropped_frames += 1;
            return;
        }
        let is_unreachable = now_ms
            - *self
                .waiting_since_ms
                .entry(frame.sensor().cell())
                .or_insert(now_ms)
            >= UNREACHABLE_AFTER_MS;
        let is_spooled = (is_unreachable || is_slow)
            && self.spool_frame(
                shared,
                address,
                frame,
                if is_unreachable {
                    0
                } else {
                    (now_ms / 1000) as u32 + CERTIFICATE_WAIT_S
                },
            );
        let retained = SmallVec::from_slice(if is_spooled { &[] } else { datagram });
        self.pending_bytes += retained.len();
        self.status.forwarded_frames += 1;
        let source = Source::Radio {
            address,
            sensor: frame.sensor(),
            mode: frame.mode(),
            frame: retained,
        };
        let charge = is_backlog.then_some(Charge {
            byte_count: datagram.len(),
            is_spooled: false,
        });
        self.push_pending(now_ms, origin, destination, charge, source);
        let frame = datagram;
        let message = match is_backlog {
            true => PeerMessage::Backlog { token, frame },
            false => PeerMessage::Forward { token, frame },
        };
        shared.outbox.send(origin, &message);
    }

    /// Handles an origin's verdict on the frame with `token`.
    pub fn handle_outcome(
        &mut self,
        shared: &mut Shared,
        origin: StationId,
        token: u16,
        outcome: Outcome<'_>,
    ) {
        let Some(pending) = self.find_pending(origin, token).and_then(Option::take) else {
            return;
        };
        while self.pending.front().is_some_and(Option::is_none) {
            self.pop_pending();
        }
        let (now_ms, is_deferred) = (
            shared.now.monotonic_ms,
            matches!(outcome, Outcome::Deferred),
        );
        if let Some(charge) = pending.charge {
            let window = self.windows.entry(pending.destination).or_default();
            let delay_ms = (!is_deferred).then_some(now_ms - pending.sent_ms);
            window.record_outcome(charge, delay_ms, now_ms);
            self.drain_ms = self.drain_ms.min(now_ms + DRAIN_DELAY_MS);
        }
        match outcome {
            Outcome::Deferred => {}
            Outcome::Rejected => self.status.invalid_frames += 1,
            // After a duplicate the other relay waits for the cell, and spools if it must.
            _ => drop(self.waiting_since_ms.remove(&pending.destination.0)),
        }
        match pending.source {
            Source::Radio {
                address,
                sensor,
                mode,
                frame,
            } => {
                self.pending_bytes -= frame.len();
                match (outcome, mode) {
                    (Outcome::Answered(reply, window_index), _)
                        if reply.len() <= MAX_REPLY_BYTES =>
                    {
                        if pending.charge.is_none()
                            && window_index == Some(0)
                            && origin != shared.station
                        {
                            self.broadcasts.set_standby(sensor, false);
                        }
                        if window_index == Some(0) || address.ip() != FORWARDER_IP {
                            transmit_reply(shared, address, sensor, mode, reply);
                        } else if window_index == Some(1) {
                            let key = (pending.sent_ms + RECEIVE_DELAYS_MS[0], sensor);
                            self.deferred_replies
                                .insert(key, (address, mode, reply.to_vec()));
                        }
                    }
                    (Outcome::Deferred, _) => {
                        if let Ok(frame) = Frame::parse(&frame) {
                            self.spool_frame(shared, address, &frame, 0);
                        }
                    }
                    _ => {}
                }
            }
            Source::Spool(entries) => entries.into_iter().for_each(|entry| match is_deferred {
                true => self.spool.requeue_frame(
                    pending.destination,
                    entry,
                    (now_ms / 1000) as u32 + RETRY_DELAY_S,
                ),
                false => self.spool.remove_frame(entry),
            }),
        }
    }

    /// Transmits one negative ack for each recent frame that awaits a reply from `origin`, so that
    /// its sensor tries another origin without waiting for a timeout. The frame stays pending: it
    /// can still be acked or spooled. A relay that is cut off from the cell sends none for a
    /// broadcast frame, which another relay may deliver.
    pub fn handle_unreachable_origin(&mut self, shared: &mut Shared, origin: StationId) {
        let now_ms = shared.now.monotonic_ms;
        self.unreachable_ms.insert(origin, now_ms);
        let is_isolated = |shared: &Shared, cell| {
            let members = shared.registry().get_members(cell).unwrap_or_default();
            let times_ms = members
                .iter()
                .filter_map(|member| self.unreachable_ms.get(&member.station));
            times_ms
                .filter(|time_ms| now_ms - *time_ms < UNREACHABLE_STATION_MS)
                .count()
                >= shared.registry().parameters().quorum.f.into()
        };
        self.broadcasts
            .handle_unreachable_origin(shared, origin, is_isolated);
        let unreported_frames = (self.pending.iter_mut().rev().flatten())
            .take_while(|pending| now_ms - pending.sent_ms <= MAX_NEGATIVE_ACK_DELAY_MS)
            .filter(|pending| pending.origin == origin)
            .take_while(|pending| !pending.is_origin_unreachable);
        for pending in unreported_frames {
            pending.is_origin_unreachable = true;
            if let Source::Radio { address, frame, .. } = &pending.source
                && let Ok(frame) = Frame::parse(frame)
            {
                if frame.mode() != FrameMode::Unicast && is_isolated(shared, frame.sensor().cell())
                {
                    self.broadcasts.set_standby(frame.sensor(), true);
                    continue;
                }
                let mut reply = [0; MAX_REPLY_BYTES];
                let length = encode_negative_ack(&frame, &mut reply);
                // The frame is unauthenticated, so the reply must not amplify it.
                if length <= frame.as_bytes().len() {
                    shared.outbox.transmit(*address, &reply[..length]);
                }
            }
        }
    }

    /// Transmits `datagram` to the sensor that sent the frame with `token`.
    pub fn handle_downlink(
        &mut self,
        shared: &mut Shared,
        origin: StationId,
        token: u16,
        datagram: &[u8],
    ) {
        if let Some(Some(PendingFrame {
            source:
                Source::Radio {
                    address,
                    sensor,
                    mode,
                    ..
                },
            ..
        })) = self.find_pending(origin, token)
            && datagram.len() <= MAX_FRAME_BYTES
        {
            transmit_reply(shared, *address, *sensor, *mode, datagram);
        }
    }

    /// Sends the batches that are due, and commits the spool and transmits the receipts if that is.
    pub fn handle_timeout(&mut self, shared: &mut Shared) -> Result<()> {
        self.broadcasts.flush_batches(shared);
        let due_keys = ..(shared.now.monotonic_ms + 1, SensorId(0));
        for ((_, sensor), (address, mode, reply)) in
            self.deferred_replies.extract_if(due_keys, |_, _| true)
        {
            transmit_reply(shared, address, sensor, mode, &reply);
        }
        if shared.now.monotonic_ms >= self.commit_ms {
            self.commit_ms = u64::MAX;
            self.spool.commit()?;
            for (address, receipt) in self.receipts.drain(..) {
                shared.outbox.transmit(address, &receipt);
            }
        }
        Ok(())
    }

    /// Expires frames that got no reply, and retries spooled ones. Runs once a second.
    pub fn run_maintenance(&mut self, shared: &mut Shared) -> Result<()> {
        let now_ms = shared.now.monotonic_ms;
        self.broadcasts.expire_frames(now_ms);
        let is_half_full = self.pending.len() >= MAX_PENDING_FRAMES / 2
            || self.pending_bytes >= MAX_PENDING_BYTES / 2;
        while self.pending.front().is_some_and(|front| {
            front.as_ref().is_none_or(|pending| {
                let is_short = is_half_full || pending.is_origin_unreachable;
                now_ms - pending.sent_ms
                    >= if is_short {
                        SHORT_REPLY_TIMEOUT_MS
                    } else {
                        REPLY_TIMEOUT_MS
                    }
            })
        }) {
            let Some(pending) = self.pop_pending() else {
                continue;
            };
            self.status.timed_out_frames += 1;
            if let Some(charge) = pending.charge {
                (self.windows.entry(pending.destination).or_default())
                    .record_outcome(charge, None, now_ms);
            }
            match pending.source {
                Source::Radio { address, frame, .. } => {
                    self.pending_bytes -= frame.len();
                    // If the cell saved a later frame, only this origin failed, and the sensor has tried another.
                    let is_cell_silent = self
                        .waiting_since_ms
                        .get(&pending.destination.0)
                        .is_some_and(|since_ms| *since_ms <= pending.sent_ms);
                    if let Some(frame) = Frame::parse(&frame).ok().filter(|_| is_cell_silent) {
                        self.spool_frame(shared, address, &frame, 0);
                    }
                }
                Source::Spool(entries) => entries.into_iter().for_each(|entry| {
                    let retry_s = (now_ms / 1000) as u32;
                    (self.spool).requeue_frame(pending.destination, entry, retry_s)
                }),
            }
        }
        self.admission.usage.decay_counters();
        self.drain_ms = now_ms;
        self.spool.compact()
    }

    fn spool_frame(
        &mut self,
        shared: &Shared,
        address: SocketAddr,
        frame: &Frame<'_>,
        retry_s: u32,
    ) -> bool {
        // Later, no notary would hold the digests of a range.
        if frame.is_empty() || frame.ack_request().range.is_some() {
            return false;
        }
        let parameters = shared.registry().parameters();
        let layout = (shared.registry().get_sensor(frame.sensor())).map(|sensor| WindowLayout {
            slot_count: parameters.quorum.slot_count() as u8,
            window_length: sensor.window_length,
            witness_length: parameters.witness_length,
        });
        if !self.spool.append(frame, layout, retry_s) {
            self.status.dropped_frames += 1;
            return false;
        }
        let mut receipt = [0; MAX_REPLY_BYTES];
        let length = encode_custody_receipt(frame, &mut receipt);
        self.receipts.push((address, receipt[..length].to_vec()));
        self.commit_ms = self
            .commit_ms
            .min(shared.now.monotonic_ms + SPOOL_COMMIT_DELAY_MS);
        true
    }

    /// Sends each origin one message with as many spooled frames as its window allows, if that is due.
    /// See [`Spool::take_frames`] for `find_state`.
    pub fn drain_spool(
        &mut self,
        shared: &mut Shared,
        mut find_state: impl FnMut(&Frame<'_>) -> Option<BlockState>,
    ) {
        let now_ms = shared.now.monotonic_ms;
        if now_ms < self.drain_ms {
            return;
        }
        self.drain_ms = u64::MAX;
        let now_s = (now_ms / 1000) as u32;
        let mut destinations = self.spool.list_destinations(now_s);
        destinations.retain(|_| self.pending.len() < MAX_PENDING_FRAMES);
        for destinations in destinations.chunk_by(|left, right| left.0 == right.0) {
            let quotas = Vec::from_iter(destinations.iter().map(|destination| {
                (
                    *destination,
                    self.windows
                        .entry(*destination)
                        .or_default()
                        .get_spool_quota(now_ms),
                )
            }));
            let (lists, has_more) = self.spool.take_frames(quotas, now_s, &mut find_state);
            if has_more {
                self.drain_ms = now_ms + DRAIN_DELAY_MS;
            }
            for (destination @ (cell, _), (entries, frames)) in lists {
                let origin = find_origin(shared, destination).unwrap_or(shared.station);
                let (token, byte_count) = (self.get_next_token(), frames.len());
                let charge = Some(Charge {
                    byte_count,
                    is_spooled: true,
                });
                self.push_pending(now_ms, origin, destination, charge, Source::Spool(entries));
                let frames = &compress_backlog(&frames, Receiver::Origin);
                (shared.outbox).send(
                    origin,
                    &PeerMessage::Spooled {
                        cell,
                        token,
                        frames,
                    },
                );
            }
        }
    }

    fn push_pending(
        &mut self,
        sent_ms: u64,
        origin: StationId,
        destination: Destination,
        charge: Option<Charge>,
        source: Source,
    ) {
        if let Some(charge) = charge {
            (self.windows.entry(destination).or_default()).record_message(charge, sent_ms);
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

    fn get_next_token(&self) -> u16 {
        self.first_token.wrapping_add(self.pending.len() as u16)
    }

    fn find_pending(&mut self, origin: StationId, token: u16) -> Option<&mut Option<PendingFrame>> {
        let entry = self
            .pending
            .get_mut(usize::from(token.wrapping_sub(self.first_token)))?;
        entry
            .as_ref()
            .is_some_and(|pending| pending.origin == origin)
            .then_some(entry)
    }

    fn pop_pending(&mut self) -> Option<PendingFrame> {
        self.admission.release_token(self.first_token);
        self.first_token = self.first_token.wrapping_add(1);
        self.pending.pop_front().flatten()
    }
}

/// Transmits `reply`, in fragments if the frame with `mode` asked for them.
fn transmit_reply(
    shared: &mut Shared,
    address: SocketAddr,
    sensor: SensorId,
    mode: FrameMode,
    reply: &[u8],
) {
    let max_packet_bytes = match mode {
        FrameMode::Request(request) if request.needs_fragments => MAX_FRAGMENT_BYTES,
        _ => MAX_FRAME_BYTES,
    };
    split_datagram(sensor, reply, max_packet_bytes, |packet| {
        shared.outbox.transmit(address, packet)
    });
}

fn find_origin(shared: &Shared, (cell, slot): Destination) -> Option<StationId> {
    Some(
        shared
            .registry()
            .get_members(cell)?
            .get(usize::from(slot))?
            .station,
    )
}

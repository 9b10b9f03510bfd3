//! The relay's part in taking turns. Several stations hear a broadcast frame. One forwards it; the
//! others are on standby for its sensor, hold the frame and announce only its link tag. An origin
//! puts a relay on standby when it forwards a duplicate, and ends that by pulling a frame.
//! See `journal/broadcast-reception.md`.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};

use pastnet_protocol::{CellId, Fragment, Frame, LinkTag, SensorId, StationId, encode_gap_report};
use smallvec::SmallVec;

use super::{RelayIo, Sender};
use crate::FORWARDER_IP;
use crate::frame_list::compress_frames;
use crate::message::{PeerMessage, RelayHint};
use crate::packed::{iterate_items, push_item};
use crate::recent::{RecentMap, get_table_capacity};
use crate::save::is_hedged;

/// The least time for which a frame is held for a pull or a reply, and recognized if it is repeated.
const HOLD_MS: u64 = 15_000;
/// The frames that are held per `HOLD_MS`. A frame counts once per started [`FRAME_UNIT_BYTES`].
const MAX_HELD_FRAMES: usize = get_table_capacity(16_384);
const FRAME_UNIT_BYTES: usize = 128;
/// A sensor's turn is forgotten after frames of one to two times this many other sensors.
const MAX_SENSORS: usize = 1 << 17;
/// The same for its fragments, of at most 709 bytes.
const MAX_FRAGMENTED_SENSORS: usize = 2_048;
/// An incomplete frame is discarded after this silence, which is longer than a fragment's airtime and
/// than the delay of a repetition.
const FRAGMENT_TIMEOUT_MS: u64 = 4_000;
/// A batch leaves this long before the end of its cell's batch window, to arrive within it.
const BATCH_LEAD_MS: u64 = 300;
/// A batch of this size leaves at once.
const MAX_BATCH_BYTES: usize = 4_096;
/// The longest gap report.
const MAX_HINT_REPLY_BYTES: usize = 9;

struct HeldFrame {
    sender: Sender,
    bytes: SmallVec<[u8; 48]>,
    is_forwarded: bool,
    /// The answer, which is sent again if the sensor repeats the frame.
    reply: SmallVec<[u8; MAX_HINT_REPLY_BYTES]>,
}

#[derive(Default)]
struct Turn {
    is_standby: bool,
    /// The link tag of the sensor's last frame.
    latest_tag: LinkTag,
}

#[derive(Default)]
struct Batch {
    flush_ms: u64,
    frames: Vec<u8>,
    link_tags: Vec<LinkTag>,
}

#[derive(Default)]
pub struct Broadcasts {
    held: RecentMap<LinkTag, HeldFrame, MAX_HELD_FRAMES>,
    turns: RecentMap<SensorId, Turn, MAX_SENSORS>,
    /// The arrival time of each sensor's last fragment, and its reassembly buffer.
    fragments: RecentMap<SensorId, (u64, Vec<u8>), MAX_FRAGMENTED_SENSORS>,
    batches: BTreeMap<(StationId, CellId), Batch>,
    /// The packed frames of the last batch for each origin.
    last_batches: HashMap<StationId, Vec<u8>>,
}

impl Broadcasts {
    pub fn is_standby(&mut self, sensor: SensorId) -> bool {
        (self.turns.get_mut(sensor)).is_some_and(|turn| turn.is_standby)
    }

    pub fn set_standby(&mut self, sensor: SensorId, is_standby: bool) {
        if let Some(turn) = self.turns.get_mut(sensor) {
            turn.is_standby = is_standby;
        }
    }

    /// Returns `packet` borrowed, or if it is a fragment, the owned frame that it completes.
    pub fn reassemble_frame<'a>(&mut self, packet: &'a [u8], now_ms: u64) -> Option<Cow<'a, [u8]>> {
        let Ok(fragment) = Fragment::parse(packet) else {
            return Some(packet.into());
        };
        let (arrival_ms, buffer) = self.fragments.refresh_entry(fragment.sensor);
        if now_ms - std::mem::replace(arrival_ms, now_ms) >= FRAGMENT_TIMEOUT_MS {
            buffer.clear();
        }
        buffer.resize(fragment.get_buffer_bytes(), 0);
        Some(fragment.reassemble(buffer)?.to_vec().into())
    }

    /// Takes a broadcast frame from the radio. Returns false if it is a request that the caller
    /// must forward.
    pub fn take_frame(&mut self, io: &mut RelayIo<'_>, sender: Sender, frame: &Frame<'_>) -> bool {
        let (sensor, link_tag, bytes) = (frame.sensor(), frame.link_tag(), frame.as_bytes());
        if let Some(held) = (self.held.get_mut(link_tag)).filter(|held| *held.bytes == *bytes) {
            held.sender.address = sender.address;
            if !held.reply.is_empty() {
                io.outbox.transmit(sender.address, &held.reply);
            }
            return true;
        }
        let turn = self.turns.refresh_entry(sensor);
        turn.latest_tag = link_tag;
        // A request that this station is the origin of crosses no link on its way in or out.
        let is_forwarded = !turn.is_standby
            || frame.ack_request().is_retry
            || (is_hedged(frame, io.min_round_trip_ms) && sender.address.ip() != FORWARDER_IP)
            || (frame.requests_ack() && sender.origin == io.station);
        let held = HeldFrame {
            sender,
            bytes: SmallVec::from_slice(bytes),
            is_forwarded,
            reply: SmallVec::new(),
        };
        (self.held).insert(link_tag, held, bytes.len() / FRAME_UNIT_BYTES);
        self.add_to_batch(io, sender.origin, frame, is_forwarded)
    }

    /// Adds `frame` to the batch for `origin`, or only its link tag unless `is_forwarded`. Returns
    /// false for a request to forward, which waits for no batch.
    fn add_to_batch(
        &mut self,
        io: &mut RelayIo<'_>,
        origin: StationId,
        frame: &Frame<'_>,
        is_forwarded: bool,
    ) -> bool {
        if is_forwarded && frame.requests_ack() {
            return false;
        }
        let (cell, now) = (frame.sensor().cell(), io.now);
        let batch = self.batches.entry((origin, cell)).or_insert_with(|| Batch {
            flush_ms: now.monotonic_ms
                + (io.tuning).compute_window_delay_ms(cell, now.wall_ms + BATCH_LEAD_MS),
            ..Batch::default()
        });
        match is_forwarded {
            true => push_item(&mut batch.frames, frame.as_bytes()),
            false => batch.link_tags.push(frame.link_tag()),
        }
        if batch.frames.len() + batch.link_tags.as_flattened().len() >= MAX_BATCH_BYTES {
            batch.flush_ms = now.monotonic_ms;
            self.flush_batches(io);
        }
        true
    }

    pub fn get_next_timeout(&self) -> u64 {
        (self.batches.values()).fold(u64::MAX, |next_ms, batch| batch.flush_ms.min(next_ms))
    }

    /// Sends the batches that are due.
    pub fn flush_batches(&mut self, io: &mut RelayIo<'_>) {
        let now_ms = io.now.monotonic_ms;
        let due_batches = (self.batches).extract_if(.., |_, batch| batch.flush_ms <= now_ms);
        for ((origin, cell), batch) in due_batches {
            let message = PeerMessage::Heard {
                cell,
                frames: &compress_frames(&batch.frames),
                link_tags: batch.link_tags.as_flattened(),
            };
            io.outbox.send(origin, &message);
            self.last_batches.insert(origin, batch.frames);
        }
    }

    pub fn expire_frames(&mut self, now_ms: u64) {
        self.held.expire_entries(now_ms, HOLD_MS);
    }

    /// Applies the `hint` of `origin` to a held frame. Returns a pulled request, which the caller
    /// must forward.
    pub fn handle_hint(
        &mut self,
        io: &mut RelayIo<'_>,
        origin: StationId,
        link_tag: LinkTag,
        hint: RelayHint<'_>,
    ) -> Option<(Sender, Vec<u8>)> {
        let held = (self.held.get_mut(link_tag)).filter(|held| held.sender.origin == origin)?;
        let turn = self.turns.get_mut(held.sender.sensor)?;
        match hint {
            RelayHint::Standby(is_standby) => turn.is_standby = is_standby,
            RelayHint::Pull if !held.is_forwarded => {
                (held.is_forwarded, turn.is_standby) = (true, false);
                let (sender, bytes) = (held.sender, held.bytes.to_vec());
                let is_batched = self.add_to_batch(io, origin, &Frame::parse(&bytes).ok()?, true);
                return (!is_batched).then_some((sender, bytes));
            }
            // A later frame may be the sensor's reaction. On LoRa the copies of several relays would collide.
            RelayHint::Reply(reply)
                if held.reply.is_empty()
                    && turn.latest_tag == link_tag
                    && (held.is_forwarded || held.sender.address.ip() != FORWARDER_IP)
                    && reply.len() <= MAX_HINT_REPLY_BYTES =>
            {
                held.reply = SmallVec::from_slice(reply);
                io.outbox.transmit(held.sender.address, reply);
            }
            _ => {}
        }
        None
    }

    /// Handles the loss of the last batch for `origin`. If other origins are reachable, the sensors
    /// get gap reports and retransmit through one. If not, this relay leaves them to the others.
    pub fn handle_unreachable_origin(
        &mut self,
        io: &mut RelayIo<'_>,
        origin: StationId,
        is_isolated: impl Fn(CellId) -> bool,
    ) {
        let frames = self.last_batches.remove(&origin).unwrap_or_default();
        for frame in iterate_items(&frames).filter_map(|bytes| Frame::parse(bytes).ok()) {
            let sensor = frame.sensor();
            if is_isolated(sensor.cell()) {
                self.set_standby(sensor, true);
            } else if let Some(index) = frame.first_index() {
                let report = encode_gap_report(sensor, index);
                self.handle_hint(io, origin, frame.link_tag(), RelayHint::Reply(&report));
            }
        }
    }
}

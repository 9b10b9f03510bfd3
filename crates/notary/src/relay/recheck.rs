//! Keeps a spooled frame until `k + 1` members have confirmed it, so that no captured one can delete it.
//!
//! After its origin's answer, a frame goes to the other members in turn. Each confirms it if the cell holds
//! its blocks or cannot use them, and otherwise saves them. See `journal/spool-confirmations.md`.

use std::collections::{BTreeMap, VecDeque};

use pastnet_evidence::{SlotId, SlotSet};
use pastnet_protocol::{CellId, Frame, StationId};

use super::RelayIo;
use super::spool::{Spool, SpooledFrame, TakenFrame};
use crate::backlog::{BlockState, CERTIFICATE_WAIT_S, compress_backlog};
use crate::message::PeerMessage;
use crate::packed::push_item;

/// By then a saved frame has reached every slot, and usually has its certificates.
const RECHECK_DELAY_MS: u64 = 15_000;
/// Due frames wait this long for others to share their batch.
const BATCH_DELAY_MS: u64 = 2000;
const ANSWER_TIMEOUT_MS: u64 = 15_000;
/// A batch takes no further frame once it has this many bytes, or has examined this many frames.
const BATCH_BYTES: usize = 32 << 10;
const MAX_EXAMINED_FRAMES: usize = 1024;
/// The batches of one cell.
const MAX_BATCHES: usize = 2;
/// The time for other inputs between two batches, and the wait for the own notary's lookup budget.
const YIELD_MS: u64 = 10;
/// The pause before a contested frame is offered again.
const CONTESTED_RETRY_S: u32 = 3600;

struct Batch {
    /// Each frame with the slots that have contested it.
    frames: Vec<(TakenFrame, SlotSet)>,
    asked_slots: SlotSet,
    /// The token and the receiver of the unanswered message.
    request: Option<(u16, SlotId)>,
    due_ms: u64,
}

#[derive(Default)]
struct CellRechecks {
    /// Each frame with its due time and its origin.
    waiting: VecDeque<(u64, SlotId, SpooledFrame)>,
    batches: Vec<Batch>,
    /// The members whose last message timed out. They are asked last.
    silent_slots: SlotSet,
    /// No batch starts before this time.
    resume_ms: u64,
}

pub struct Rechecks {
    cells: BTreeMap<CellId, CellRechecks>,
    next_token: u16,
}

impl Rechecks {
    pub fn new(first_token: u16) -> Self {
        Self {
            cells: BTreeMap::new(),
            next_token: first_token,
        }
    }

    /// Takes over an `entry` that is in flight.
    pub fn add_frame(&mut self, origin: SlotId, entry: SpooledFrame, now_ms: u64) {
        let waiting = &mut self.cells.entry(entry.sensor.cell()).or_default().waiting;
        waiting.push_back((now_ms + RECHECK_DELAY_MS, origin, entry));
    }

    pub fn has_batches(&self) -> bool {
        self.cells.values().any(|cell| !cell.batches.is_empty())
    }

    pub fn get_next_timeout(&self) -> u64 {
        let timeouts_ms = self
            .cells
            .values()
            .flat_map(|cell| (cell.batches.iter().map(|it| it.due_ms)).chain(cell.get_start_ms()));
        timeouts_ms.min().unwrap_or(u64::MAX)
    }

    /// Records the [`PeerMessage::Rechecked`] of `station`.
    pub fn handle_answer(
        &mut self,
        io: &RelayIo<'_>,
        (station, token): (StationId, u16),
        deferred: &[u16],
        contested: &[u16],
    ) {
        for (cell, rechecks) in &mut self.cells {
            let Some(slot) = io.registry.get_slot(*cell, station) else {
                continue;
            };
            let is_open = |batch: &&mut Batch| batch.request == Some((token, slot));
            let Some(batch) = rechecks.batches.iter_mut().find(is_open) else {
                continue;
            };
            let sent = (batch.frames.iter_mut()).filter(|(frame, _)| !is_confirmed_by(frame, slot));
            for (frame_index, (frame, contesting_slots)) in (0..).zip(sent) {
                if contested.binary_search(&frame_index).is_ok() {
                    contesting_slots.insert(slot);
                } else if deferred.binary_search(&frame_index).is_err() {
                    frame.entry.confirm(slot);
                }
            }
            (batch.request, batch.due_ms) = (None, io.now.monotonic_ms);
            rechecks.silent_slots.remove(slot);
        }
    }

    /// Advances the batches that are due, and starts further ones unless their cell `is_busy`.
    /// See [`Spool::take_frames`] for `find_state`.
    pub fn advance(
        &mut self,
        io: &mut RelayIo<'_>,
        spool: &mut Spool,
        is_busy: impl Fn(&Spool, CellId) -> bool,
        mut find_state: impl FnMut(&Frame<'_>) -> Option<BlockState>,
    ) {
        let now_ms = io.now.monotonic_ms;
        if now_ms < self.get_next_timeout() {
            return;
        }
        for (&cell, rechecks) in &mut self.cells {
            if rechecks.get_start_ms().is_some_and(|it| it <= now_ms) {
                rechecks.resume_ms = now_ms + BATCH_DELAY_MS;
                if !is_busy(spool, cell) {
                    rechecks.start_batch(spool, now_ms, &mut find_state);
                    rechecks.resume_ms = now_ms + YIELD_MS;
                }
            }
            let is_due = |batch: &mut Batch| batch.due_ms <= now_ms;
            for mut batch in Vec::from_iter(rechecks.batches.extract_if(.., is_due)) {
                if let Some((_, slot)) = batch.request {
                    rechecks.silent_slots.insert(slot);
                }
                batch.remove_confirmed_frames(io, spool);
                match batch.choose_receiver(io, cell, rechecks.silent_slots) {
                    Some(receiver) => {
                        self.next_token = self.next_token.wrapping_add(1);
                        batch.send_frames(io, cell, self.next_token, receiver);
                        rechecks.batches.push(batch);
                    }
                    None => batch.return_frames(io, spool),
                }
            }
        }
    }
}

fn is_confirmed_by(frame: &TakenFrame, slot: SlotId) -> bool {
    frame.entry.get_confirming_slots().contains(slot)
}

impl CellRechecks {
    fn get_start_ms(&self) -> Option<u64> {
        let (due_ms, ..) = self.waiting.front()?;
        (self.batches.len() < MAX_BATCHES).then_some(self.resume_ms.max(due_ms + BATCH_DELAY_MS))
    }

    /// A frame whose certificates this station's notary holds needs no confirmation. Nor does a run: its sensor keeps
    /// it until an ack, so every member would confirm it without saving it.
    fn start_batch(
        &mut self,
        spool: &mut Spool,
        now_ms: u64,
        mut find_state: impl FnMut(&Frame<'_>) -> Option<BlockState>,
    ) {
        let (mut frames, mut byte_count) = (Vec::new(), 0);
        for _ in 0..MAX_EXAMINED_FRAMES {
            let is_taken = |it: &&(u64, _, _)| it.0 <= now_ms && byte_count < BATCH_BYTES;
            let Some(&(_, origin, entry)) = self.waiting.front().filter(is_taken) else {
                break;
            };
            let bytes = spool.read_frame(entry);
            let frame = (Frame::parse(&bytes).ok()).filter(|frame| frame.run_bytes().is_none());
            match frame.map_or(Some(BlockState::Certified), |frame| find_state(&frame)) {
                None => break,
                Some(BlockState::Certified) => spool.remove_frame(entry),
                Some(_) => {
                    byte_count += bytes.len();
                    let frame = TakenFrame {
                        origin,
                        entry,
                        bytes,
                    };
                    frames.push((frame, SlotSet::EMPTY));
                }
            }
            self.waiting.pop_front();
        }
        self.waiting.shrink_to(4 * self.waiting.len());
        self.batches.push(Batch {
            frames,
            asked_slots: SlotSet::EMPTY,
            request: None,
            due_ms: now_ms,
        });
    }
}

impl Batch {
    fn remove_confirmed_frames(&mut self, io: &RelayIo<'_>, spool: &mut Spool) {
        let k = usize::from(io.registry.parameters().quorum.k);
        let is_confirmed =
            |(frame, _): &mut (TakenFrame, _)| frame.entry.get_confirming_slots().len() > k;
        for (frame, _) in self.frames.extract_if(.., is_confirmed) {
            spool.remove_frame(frame.entry);
        }
    }

    /// Returns a member that this batch has not asked, and that has not confirmed all its frames. The turn
    /// starts at this station if it is a member, which saves a hop.
    fn choose_receiver(
        &self,
        io: &RelayIo<'_>,
        cell: CellId,
        silent_slots: SlotSet,
    ) -> Option<(SlotId, StationId)> {
        let members = io.registry.get_members(cell)?;
        let own_slot = io.registry.get_slot(cell, io.station);
        let first_index = own_slot.map_or(usize::from(io.station.0), usize::from);
        let slots = (first_index..first_index + members.len())
            .map(|index| SlotId((index % members.len()) as u8))
            .filter(|slot| !self.asked_slots.contains(*slot))
            .filter(|slot| (self.frames.iter()).any(|(frame, _)| !is_confirmed_by(frame, *slot)));
        let slot = slots.min_by_key(|slot| silent_slots.contains(*slot))?;
        Some((slot, members[usize::from(slot)].station))
    }

    fn send_frames(
        &mut self,
        io: &mut RelayIo<'_>,
        cell: CellId,
        token: u16,
        (slot, station): (SlotId, StationId),
    ) {
        let mut frames = Vec::new();
        for (frame, _) in (self.frames.iter()).filter(|(frame, _)| !is_confirmed_by(frame, slot)) {
            push_item(&mut frames, &frame.bytes);
        }
        let frames = &compress_backlog(&frames);
        let message = PeerMessage::Recheck {
            cell,
            token,
            frames,
        };
        io.outbox.send(station, &message);
        self.asked_slots.insert(slot);
        self.request = Some((token, slot));
        self.due_ms = io.now.monotonic_ms + ANSWER_TIMEOUT_MS;
    }

    /// Leaves the frames that too few members have confirmed to their origins again.
    fn return_frames(self, io: &RelayIo<'_>, spool: &mut Spool) {
        let now_s = (io.now.monotonic_ms / 1000) as u32;
        let quorum_size = io.registry.parameters().quorum.size();
        for (mut frame, contesting_slots) in self.frames {
            let deciding_slots = contesting_slots | frame.entry.get_confirming_slots();
            let is_contested = deciding_slots.len() >= quorum_size;
            spool.set_contested(&mut frame.entry, is_contested);
            let delay_s = match is_contested {
                true => CONTESTED_RETRY_S,
                false => CERTIFICATE_WAIT_S,
            };
            frame.entry.failure_count = 0;
            spool.requeue_frame(frame.origin, frame.entry, now_s + delay_s);
        }
    }
}

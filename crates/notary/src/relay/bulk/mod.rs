//! Drains a long spool in [stretches](crate::stretch), which go straight to every slot.
//!
//! A batch asks the slots what they hold, sends the rest, and asks again until `q` slots hold the
//! certificates. Only then are its frames removed. What no stretch can certify, such as the readings
//! beside a hole, returns to the spool and goes through its origin.

mod plan;

use std::collections::BTreeMap;

use pastnet_evidence::{SlotId, SlotSet};
use pastnet_protocol::{CellId, MAX_SLOTS, StationId, WindowLayout};

use self::plan::{Blocks, PlannedStretch};
use super::RelayIo;
use super::spool::{Spool, TakenFrame};
use crate::Result;
use crate::message::PeerMessage;
use crate::stretch::{
    Coverage, CoverageQuery, MAX_STRETCH_READINGS, MIN_STRETCH_WITNESS_BYTES, StretchList,
    decode_list, encode_list,
};

/// A shorter spool goes through the origins, which is quicker.
const MIN_BULK_FRAMES: usize = 512;
/// A sensor with fewer frame bytes in its group is not worth the queries.
const MIN_JOB_BYTES: usize = 192;
/// A batch takes no further sensor once it has this many frame bytes. So does a sensor's job.
const BATCH_BYTES: usize = 64 << 10;
/// The batches of one cell, and those of them whose stretches the slots have not taken yet.
const MAX_BATCHES: usize = 96;
const MAX_UNSENT_BATCHES: usize = 2;
/// How long `q` answers may take, and how long the others are then awaited.
const ANSWER_TIMEOUT_MS: u64 = 15_000;
const STRAGGLER_WAIT_MS: u64 = 2000;
/// The frames wait this long for the answers to a probe, before they go through their origins.
const PROBE_WAIT_MS: u64 = 4000;
/// The pause before a query is repeated that a busy or silent cell has answered in vain.
const RETRY_DELAY_MS: u64 = 2000;
/// A slot gets stretches for this long after its last answer.
const LIVE_PERIOD_MS: u64 = 30_000;
/// The testimony intervals after which stretches without certificates are sent again, and how often they are.
const CERTIFICATE_WAIT_INTERVALS: u64 = 8;
const MAX_SEND_COUNT: u8 = 3;
/// After this time without `q` idle slots the frames go through their origins. Only whole frames may be able to
/// complete the vouches that keep the slots busy.
const MAX_BUSY_MS: u64 = 120_000;

/// One sensor's frames.
struct Job {
    frames: Vec<TakenFrame>,
    /// What `k + 1` slots have reported.
    layout: Option<WindowLayout>,
    /// Whether stretches have left for which only some live slots have a witness.
    has_sent_edges: bool,
}

impl Job {
    fn get_sensor_number(&self) -> u32 {
        self.frames[0].entry.sensor.number()
    }

    fn decode_blocks(&self) -> Option<Blocks<'_>> {
        let frames = self.frames.iter().map(|frame| frame.bytes.as_slice());
        Some(Blocks::decode(
            self.get_sensor_number(),
            self.layout?,
            frames,
        ))
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Waiting,
    Querying,
    Sending,
}

#[derive(Default)]
struct Batch {
    /// Empty in a probe, which finds out whether the cell takes stretches.
    jobs: Vec<Job>,
    phase: Phase,
    token: u16,
    started_ms: u64,
    due_ms: u64,
    /// The slots that have answered `token`, with their coverage of each job.
    answers: BTreeMap<SlotId, Vec<Coverage>>,
    idle_slots: SlotSet,
    send_count: u8,
    /// When the last stretches should have their certificates.
    resend_ms: u64,
}

#[derive(Default)]
struct CellDrain {
    batches: Vec<Batch>,
    /// When each slot last answered a query.
    answer_ms: [Option<u64>; MAX_SLOTS],
    /// By sensor number, for the sensors that the cell knows.
    layouts: BTreeMap<u32, WindowLayout>,
    /// Since when no query has found `q` idle slots.
    busy_since_ms: Option<u64>,
}

#[derive(Default)]
pub struct BulkDrain {
    cells: BTreeMap<CellId, CellDrain>,
    next_token: u16,
}

/// What one cell's batches read and change.
struct DrainIo<'a, 'b> {
    relay: &'a mut RelayIo<'b>,
    spool: &'a mut Spool,
    cell: CellId,
    next_token: &'a mut u16,
}

impl DrainIo<'_, '_> {
    fn get_quorum_size(&self) -> usize {
        self.relay.registry.parameters().quorum.size()
    }

    fn send(&mut self, slot: SlotId, message: &PeerMessage<'_>) {
        let members = self.relay.registry.get_members(self.cell);
        if let Some(member) = members.and_then(|members| members.get(usize::from(slot))) {
            self.relay.outbox.send(member.station, message);
        }
    }
}

impl BulkDrain {
    pub fn new(first_token: u16) -> Self {
        Self {
            cells: BTreeMap::new(),
            next_token: first_token,
        }
    }

    pub fn get_next_timeout(&self) -> u64 {
        let batches = self.cells.values().flat_map(|drain| &drain.batches);
        batches.fold(u64::MAX, |next_ms, batch| batch.due_ms.min(next_ms))
    }

    /// Returns true while frames of `cell` are on their way in stretches, or a probe has just left.
    pub fn is_draining(&self, cell: CellId, now_ms: u64) -> bool {
        let is_active =
            |batch: &Batch| !batch.jobs.is_empty() || now_ms < batch.started_ms + PROBE_WAIT_MS;
        (self.cells.get(&cell))
            .is_some_and(|drain| !drain.is_blocked(now_ms) && drain.batches.iter().any(is_active))
    }

    /// Records a [`PeerMessage::Coverage`] or a [`PeerMessage::StretchesTaken`] from `station`.
    pub fn handle_answer(
        &mut self,
        io: &RelayIo<'_>,
        station: StationId,
        message: &PeerMessage<'_>,
    ) {
        let (token, phase) = match *message {
            PeerMessage::Coverage { token, .. } => (token, Phase::Querying),
            PeerMessage::StretchesTaken { token } => (token, Phase::Sending),
            _ => return,
        };
        let (now_ms, quorum_size) = (io.now.monotonic_ms, io.registry.parameters().quorum.size());
        for (cell, drain) in &mut self.cells {
            let Some(slot) = io.registry.get_slot(*cell, station) else {
                continue;
            };
            if phase == Phase::Querying {
                drain.answer_ms[slot] = Some(now_ms);
            }
            let live_slots = drain.get_live_slots(now_ms);
            let is_open = |batch: &&mut Batch| batch.token == token && batch.phase == phase;
            let Some(batch) = drain.batches.iter_mut().find(is_open) else {
                continue;
            };
            let mut coverages = Vec::new();
            if let PeerMessage::Coverage {
                is_busy,
                coverages: bytes,
                ..
            } = *message
            {
                coverages = decode_list(bytes).unwrap_or_default();
                if coverages.len() != batch.jobs.len() {
                    continue;
                }
                batch.idle_slots =
                    batch.idle_slots | SlotSet::from_iter((!is_busy).then_some(slot));
            }
            batch.answers.insert(slot, coverages);
            if batch.answers.len() >= quorum_size {
                let is_complete = live_slots
                    .iter()
                    .all(|slot| batch.answers.contains_key(&slot));
                let wait_ms = STRAGGLER_WAIT_MS * u64::from(!is_complete || batch.jobs.is_empty());
                batch.due_ms = batch.due_ms.min(now_ms + wait_ms);
            }
        }
    }

    /// Advances the batches that are due, and starts further ones for the `due_cells`, whose spools have frames.
    pub fn advance(
        &mut self,
        relay: &mut RelayIo<'_>,
        spool: &mut Spool,
        due_cells: &[CellId],
    ) -> Result<()> {
        let has_witnesses = relay.registry.parameters().witness_length >= MIN_STRETCH_WITNESS_BYTES;
        let is_enabled = has_witnesses && relay.tuning.drains_in_stretches;
        for cell in due_cells.iter().filter(|_| is_enabled) {
            if spool.count_untried_frames(*cell) >= MIN_BULK_FRAMES {
                self.cells.entry(*cell).or_default();
            }
        }
        for (&cell, drain) in &mut self.cells {
            let io = &mut DrainIo {
                relay,
                spool,
                cell,
                next_token: &mut self.next_token,
            };
            drain.advance_batches(io)?;
            if due_cells.contains(&cell) {
                drain.start_batches(io);
            }
        }
        (self.cells).retain(|cell, drain| {
            !drain.batches.is_empty() || spool.count_untried_frames(*cell) >= MIN_BULK_FRAMES
        });
        Ok(())
    }
}

impl CellDrain {
    fn get_live_slots(&self, now_ms: u64) -> SlotSet {
        let is_live =
            |slot: &SlotId| self.answer_ms[*slot].is_some_and(|it| now_ms < it + LIVE_PERIOD_MS);
        SlotSet::from_iter(SlotSet::ALL.iter().filter(is_live))
    }

    fn is_blocked(&self, now_ms: u64) -> bool {
        (self.busy_since_ms).is_some_and(|since_ms| now_ms >= since_ms + MAX_BUSY_MS)
    }

    fn start_batches(&mut self, io: &mut DrainIo<'_, '_>) {
        let now_ms = io.relay.now.monotonic_ms;
        // A cell of release 0.5.0 answers no probe.
        if self.get_live_slots(now_ms).len() < io.get_quorum_size() || self.is_blocked(now_ms) {
            if self.batches.is_empty() {
                self.batches.push(Batch::default());
                self.batches[0].send_queries(io);
            }
            return;
        }
        let is_unsent = |batch: &&Batch| batch.send_count == 0 || batch.phase == Phase::Sending;
        while self.batches.len() < MAX_BATCHES
            && self.batches.iter().filter(is_unsent).count() < MAX_UNSENT_BATCHES
        {
            let (mut batch, mut batch_bytes) = (Batch::default(), 0);
            while batch_bytes < BATCH_BYTES
                && let frames = io.spool.take_sensor_frames(io.cell, BATCH_BYTES)
                && let Some(first) = frames.first()
            {
                let layout = self.layouts.get(&first.entry.sensor.number()).copied();
                let job_bytes: usize = frames.iter().map(|frame| frame.bytes.len()).sum();
                batch_bytes += job_bytes.max(MIN_JOB_BYTES);
                match job_bytes < MIN_JOB_BYTES {
                    true => io.spool.return_frames(frames, now_ms),
                    false => batch.jobs.push(Job {
                        frames,
                        layout,
                        has_sent_edges: false,
                    }),
                }
            }
            if batch.jobs.is_empty() {
                return;
            }
            batch.send_queries(io);
            self.batches.push(batch);
        }
    }

    fn advance_batches(&mut self, io: &mut DrainIo<'_, '_>) -> Result<()> {
        let now_ms = io.relay.now.monotonic_ms;
        let interval_ms = io.relay.registry.parameters().testimony_interval_ms;
        let live_slots = self.get_live_slots(now_ms);
        for mut batch in Vec::from_iter(self.batches.extract_if(.., |it| it.due_ms <= now_ms)) {
            if batch.phase == Phase::Querying && batch.answers.len() >= io.get_quorum_size() {
                let is_busy = batch.idle_slots.len() < io.get_quorum_size();
                self.busy_since_ms = is_busy.then(|| self.busy_since_ms.unwrap_or(now_ms));
            }
            let has_quorum = live_slots.len() >= io.get_quorum_size();
            match batch.phase {
                _ if batch.jobs.is_empty() => {}
                // The frames keep their positions for the end of this outage, or for their origins.
                _ if (!has_quorum || self.is_blocked(now_ms)) && batch.phase == Phase::Querying => {
                    for frame in batch.jobs.drain(..).flat_map(|job| job.frames) {
                        io.spool.restore_frame(frame.origin, frame.entry);
                    }
                }
                Phase::Waiting => batch.send_queries(io),
                Phase::Querying if batch.answers.len() < io.get_quorum_size() => {
                    batch.send_queries(io)
                }
                Phase::Querying => match self.learn_layouts(io, &mut batch) {
                    true => batch.send_queries(io),
                    false => batch.evaluate_answers(io, live_slots)?,
                },
                Phase::Sending => {
                    batch.resend_ms = now_ms + CERTIFICATE_WAIT_INTERVALS * interval_ms;
                    batch.wait_until(now_ms + interval_ms + RETRY_DELAY_MS);
                }
            }
            self.batches
                .extend((!batch.jobs.is_empty()).then_some(batch));
        }
        Ok(())
    }

    /// Gives the jobs the layouts that they lack, or returns their frames. Returns true if any lacked one.
    fn learn_layouts(&mut self, io: &mut DrainIo<'_, '_>, batch: &mut Batch) -> bool {
        let (parameters, mut has_changed) = (io.relay.registry.parameters(), false);
        for (job_index, job) in batch
            .jobs
            .iter_mut()
            .enumerate()
            .filter(|it| it.1.layout.is_none())
        {
            let lengths = batch.answers.values().map(|it| it[job_index].window_length);
            let is_agreed = |length: &u8| {
                lengths.clone().filter(|it| it == length).count() > parameters.quorum.k.into()
            };
            let layout = lengths
                .clone()
                .find(is_agreed)
                .map(|window_length| WindowLayout {
                    slot_count: parameters.quorum.slot_count() as u8,
                    window_length,
                    witness_length: parameters.witness_length,
                });
            job.layout = layout.filter(|layout| layout.validate().is_ok());
            self.layouts
                .extend(job.layout.map(|layout| (job.get_sensor_number(), layout)));
            has_changed = true;
        }
        for job in batch.jobs.extract_if(.., |job| job.layout.is_none()) {
            io.spool
                .return_frames(job.frames, io.relay.now.monotonic_ms);
        }
        has_changed
    }
}

impl Batch {
    fn wait_until(&mut self, due_ms: u64) {
        (self.phase, self.due_ms) = (Phase::Waiting, due_ms);
    }

    fn start_phase(&mut self, io: &mut DrainIo<'_, '_>, phase: Phase) {
        *io.next_token = io.next_token.wrapping_add(1);
        (self.phase, self.token, self.idle_slots) = (phase, *io.next_token, SlotSet::EMPTY);
        self.started_ms = io.relay.now.monotonic_ms;
        self.due_ms = self.started_ms + ANSWER_TIMEOUT_MS;
        self.answers.clear();
    }

    fn send_queries(&mut self, io: &mut DrainIo<'_, '_>) {
        self.start_phase(io, Phase::Querying);
        let create_query = |job: &Job| match job.decode_blocks() {
            Some(blocks) => blocks.create_query(),
            None => CoverageQuery {
                sensor_number: job.get_sensor_number(),
                ..CoverageQuery::default()
            },
        };
        let message = PeerMessage::CoverageQueries {
            cell: io.cell,
            token: self.token,
            queries: &encode_list(&Vec::from_iter(self.jobs.iter().map(create_query))),
        };
        let slot_count = io.relay.registry.parameters().quorum.slot_count();
        SlotSet::from_count(slot_count)
            .iter()
            .for_each(|slot| io.send(slot, &message));
    }

    /// Ends the jobs that have nothing more to certify, and sends the stretches of the others if that is due.
    ///
    /// Readings for which only some live slots have a witness come last, and in a long spool at its end. One
    /// slot that does not vouch would leave them without certificates, and another relay may have more.
    fn evaluate_answers(&mut self, io: &mut DrainIo<'_, '_>, live_slots: SlotSet) -> Result<()> {
        let (now_ms, parameters) = (io.relay.now.monotonic_ms, io.relay.registry.parameters());
        let quorum_size = parameters.quorum.size();
        let is_overdue = now_ms >= self.resend_ms;
        let is_exhausted = is_overdue && self.send_count >= MAX_SEND_COUNT;
        let may_move = self.send_count > 0 && io.spool.has_unloaded_frames(io.cell);
        let mut jobs = std::mem::take(&mut self.jobs);
        let (mut planned, mut outcomes, mut block_count) = (Vec::new(), Vec::new(), 0);
        let (mut sent_edges, mut is_awaiting) = (Vec::new(), false);
        for (job_index, job) in jobs.iter().enumerate() {
            let blocks = job.decode_blocks().expect("every job has a layout");
            let coverages = (self.answers.iter()).map(|(slot, it)| (*slot, &it[job_index]));
            let reports = blocks.check_coverages(coverages, parameters.quorum.k.into());
            let plan = |witness_count, holder_count| {
                blocks.plan_stretches(&reports, (live_slots, witness_count), holder_count)
            };
            let remaining = plan(quorum_size, quorum_size);
            let has_only_edges = plan(live_slots.len(), quorum_size).is_empty();
            block_count += blocks.count_blocks();
            let are_redundant = blocks.list_redundant_frames(&reports, quorum_size, &remaining);
            let may_move = may_move && !job.has_sent_edges && are_redundant.contains(&true);
            let is_finished = remaining.is_empty()
                || is_exhausted
                || (has_only_edges && may_move)
                || block_count > MAX_STRETCH_READINGS / 2;
            if is_finished {
                outcomes.push(Some(are_redundant));
                continue;
            }
            is_awaiting |= !has_only_edges || job.has_sent_edges;
            // The certificate of one honest slot reaches the others without a stretch.
            let witness_count = if has_only_edges {
                quorum_size
            } else {
                live_slots.len()
            };
            planned.extend(plan(witness_count, usize::from(parameters.quorum.k) + 1));
            sent_edges.extend(has_only_edges.then_some(job_index));
            outcomes.push(None);
        }
        let is_overdue = is_overdue || !is_awaiting;
        let may_send =
            is_overdue && outcomes.contains(&None) && self.idle_slots.len() >= quorum_size;
        match may_send {
            true => self.send_stretches(io, &planned, live_slots),
            false if is_overdue => self.wait_until(now_ms + RETRY_DELAY_MS),
            false => self.wait_until(now_ms + parameters.testimony_interval_ms),
        }
        drop(planned);
        for job_index in sent_edges.into_iter().filter(|_| may_send) {
            jobs[job_index].has_sent_edges = true;
        }
        for (job, outcome) in jobs.into_iter().zip(outcomes) {
            match outcome {
                Some(are_redundant) => {
                    io.spool.finish_frames(job.frames, &are_redundant, now_ms)?
                }
                None => self.jobs.push(job),
            }
        }
        io.spool.commit()
    }

    fn send_stretches(
        &mut self,
        io: &mut DrainIo<'_, '_>,
        planned: &[PlannedStretch<'_>],
        live_slots: SlotSet,
    ) {
        self.start_phase(io, Phase::Sending);
        self.send_count += 1;
        if planned.is_empty() {
            return self.due_ms = io.relay.now.monotonic_ms + 1;
        }
        let witness_length = usize::from(io.relay.registry.parameters().witness_length);
        let shared = StretchList::encode(planned.iter().map(|planned| &planned.stretch));
        for slot in live_slots.iter() {
            let mut list = shared.clone();
            for PlannedStretch { stretch, witnesses } in planned {
                let (witnessed, witness) = witnesses[usize::from(slot)].clone();
                let witness = &witness.to_le_bytes()[..witness_length];
                list.push_witness(stretch.readings.len(), witnessed, witness);
            }
            let (cell, token) = (io.cell, self.token);
            io.send(slot, &PeerMessage::Stretches { cell, token, list });
        }
    }
}

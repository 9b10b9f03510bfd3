//! Drains a long spool in [stretches](crate::stretch), which go straight to every slot.
//!
//! A batch asks the slots what they hold, sends the rest, and asks again until `q` slots hold the
//! certificates. Only then are its frames removed. What no stretch can certify, such as the readings
//! beside a hole, returns to the spool and goes through its origin.

mod plan;
mod postponed;

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::{SlotId, SlotSet};
use pastnet_protocol::{
    CellId, Frame, MAX_SLOTS, StationId, WindowLayout, get_default_window_length,
};

use self::plan::{Blocks, PlannedStretch};
use self::postponed::PostponedJobs;
use super::RelayIo;
use super::spool::{Spool, TakenFrame};
use crate::Result;
use crate::message::PeerMessage;
use crate::stretch::{
    CLAIM_MS, CLAIMED_FLAG, Coverage, MAX_STRETCH_READINGS, MIN_STRETCH_WITNESS_BYTES, StretchList,
    decode_list, encode_list, get_arbiter,
};

/// A shorter spool goes through the origins, which is quicker.
const MIN_BULK_FRAMES: usize = 512;
/// A sensor with fewer frame bytes in its group is not worth the queries.
const MIN_JOB_BYTES: usize = 192;
/// A batch takes no further sensor once it has this many frame bytes, and a job no further frame.
const BATCH_BYTES: usize = 64 << 10;
const MAX_JOB_BYTES: usize = 96 << 10;
/// The batches of one cell, and those of them whose stretches the slots have not taken yet.
const MAX_BATCHES: usize = 96;
const MAX_UNSENT_BATCHES: usize = 2;
/// How long `q` answers may take, and how long the others are then awaited.
const ANSWER_TIMEOUT_MS: u64 = 15_000;
const STRAGGLER_WAIT_MS: u64 = 2000;
/// The frames wait this long for the answers to a probe, before they go through their origins.
const PROBE_WAIT_MS: u64 = 4000;
/// A probe without `q` answers is repeated at this interval, because an outage may have dropped it.
const PROBE_INTERVAL_MS: u64 = 2000;
/// Jobs with fewer frame bytes wait for the larger ones. Their sensors still hold those readings, and deliver
/// many of them meanwhile.
const MIN_URGENT_JOB_BYTES: usize = 6 << 10;
/// The pause before a query is repeated that a busy or silent cell has answered in vain.
const RETRY_DELAY_MS: u64 = 2000;
/// A slot gets stretches for this long after its last answer.
const LIVE_PERIOD_MS: u64 = 30_000;
/// The testimony intervals after which stretches without certificates are sent again, and how often they are.
const CERTIFICATE_WAIT_INTERVALS: u64 = 8;
const MAX_SEND_COUNT: u8 = 3;
/// A job with at most this many edges ends once they are sent. They may lack the vouch of a faulty slot, and
/// whole frames can deliver so few.
const MAX_UNAWAITED_EDGES: usize = 4;
/// After this time without `q` idle slots the frames go through their origins. Only whole frames may be able to
/// complete the vouches that keep the slots busy.
const MAX_BUSY_MS: u64 = 120_000;

/// One sensor's frames.
struct Job {
    frames: Vec<TakenFrame>,
    layout: WindowLayout,
    /// Whether `k + 1` slots have reported `layout`. Until then it is a guess, which saves a round trip.
    is_layout_known: bool,
    /// Whether it has waited for another relay's claim. It does so only once, because that relay may be captured.
    has_yielded: bool,
    /// Whether stretches have left for which only some live slots have a witness.
    has_sent_edges: bool,
}

impl Job {
    fn get_sensor_number(&self) -> u32 {
        self.frames[0].entry.sensor.number()
    }

    fn count_bytes(&self) -> usize {
        self.frames.iter().map(|frame| frame.bytes.len()).sum()
    }

    /// Counts the frames without their repetitions.
    fn count_distinct_frames(&self) -> usize {
        let frames = self.frames.iter().flat_map(|it| Frame::parse(&it.bytes));
        BTreeSet::from_iter(frames.map(|frame| frame.first_index())).len()
    }

    fn is_urgent(&self) -> bool {
        self.count_bytes() >= MIN_URGENT_JOB_BYTES
    }

    fn decode_blocks(&self) -> Blocks<'_> {
        let frames = self.frames.iter().map(|frame| frame.bytes.as_slice());
        Blocks::decode(self.get_sensor_number(), self.layout, frames)
    }
}

/// Returns the default window length for the mean interval between the readings of one sensor's `frames`.
fn estimate_window_length(frames: &[TakenFrame]) -> u8 {
    let frames = frames.iter().flat_map(|frame| Frame::parse(&frame.bytes));
    let starts = frames.filter_map(|frame| frame.first_index().zip(frame.first_timestamp_ms()));
    let period_ms = (starts.clone().min().zip(starts.max())).and_then(|(first, last)| {
        (last.1.checked_sub(first.1)?).checked_div((last.0 - first.0).into())
    });
    get_default_window_length(period_ms.unwrap_or(10_000))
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
    /// Whether one of `jobs` is large and has not yielded.
    has_urgent_job: bool,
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
    postponed: PostponedJobs,
    /// Whether the spool had further frames for jobs when the last one was taken.
    has_untried_frames: bool,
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
    /// Whether further frames may leave the spool's queue.
    is_due: bool,
}

impl DrainIo<'_, '_> {
    fn get_quorum_size(&self) -> usize {
        self.relay.registry.parameters().quorum.size()
    }

    fn create_layout(&self, window_length: u8) -> WindowLayout {
        let parameters = self.relay.registry.parameters();
        WindowLayout {
            slot_count: parameters.quorum.slot_count() as u8,
            window_length,
            witness_length: parameters.witness_length,
        }
    }

    /// Gives the frames of `jobs` their positions back.
    fn restore_frames(&mut self, jobs: impl Iterator<Item = Job>) {
        for frame in jobs.flat_map(|job| job.frames) {
            self.spool.restore_frame(frame.origin, frame.entry);
        }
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

    /// Returns true while the spool of `cell` has frames for stretches, large jobs are on their way, or a probe has
    /// just left. The frames that those jobs leave then need not wait for the small jobs.
    pub fn is_draining(&self, cell: CellId, now_ms: u64) -> bool {
        self.cells.get(&cell).is_some_and(|drain| {
            let is_active = |batch: &Batch| match batch.jobs.is_empty() {
                true => now_ms < batch.started_ms + PROBE_WAIT_MS,
                false => drain.has_untried_frames || batch.has_urgent_job,
            };
            !drain.is_blocked(now_ms) && drain.batches.iter().any(is_active)
        })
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
                is_due: due_cells.contains(&cell),
            };
            drain.advance_batches(io)?;
            if io.is_due || !drain.postponed.is_empty() {
                drain.start_batches(io);
            }
        }
        (self.cells).retain(|cell, drain| {
            !(drain.batches.is_empty() && drain.postponed.is_empty())
                || spool.count_untried_frames(*cell) >= MIN_BULK_FRAMES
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
            io.restore_frames(std::mem::take(&mut self.postponed).into_jobs());
            if self.batches.is_empty() {
                self.batches.push(Batch::default());
                self.batches[0].send_queries(io);
                self.batches[0].due_ms = now_ms + PROBE_INTERVAL_MS;
            }
            return;
        }
        let is_unsent = |batch: &&Batch| batch.send_count == 0 || batch.phase == Phase::Sending;
        while self.batches.len() < MAX_BATCHES
            && self.batches.iter().filter(is_unsent).count() < MAX_UNSENT_BATCHES
        {
            let (mut batch, mut batch_bytes) = (Batch::default(), 0);
            // The frame bytes also bound the readings, of which one message has a limit.
            let mut frame_bytes = 0;
            while batch_bytes < BATCH_BYTES
                && frame_bytes < 2 * BATCH_BYTES
                && let Some(job) = self.take_job(io)
            {
                let job_bytes = job.count_bytes();
                frame_bytes += job_bytes;
                // Repetitions add nothing to the stretches.
                batch_bytes +=
                    (job_bytes * job.count_distinct_frames() / job.frames.len()).max(MIN_JOB_BYTES);
                match job_bytes < MIN_JOB_BYTES {
                    true => io.spool.return_frames(job.frames, now_ms),
                    false => batch.jobs.push(job),
                }
            }
            self.has_untried_frames =
                io.spool.count_untried_frames(io.cell) > 0 || io.spool.has_unloaded_frames(io.cell);
            if batch.jobs.is_empty() {
                return;
            }
            batch.update_urgency();
            batch.send_queries(io);
            self.batches.push(batch);
        }
    }

    /// Takes the frames of the next sensor. In a spool that is wholly indexed, the large jobs come first.
    fn take_job(&mut self, io: &mut DrainIo<'_, '_>) -> Option<Job> {
        while io.is_due
            && self.postponed.has_capacity()
            && let frames = io.spool.take_sensor_frames(io.cell, MAX_JOB_BYTES)
            && let Some(first) = frames.first()
        {
            let layout = self.layouts.get(&first.entry.sensor.number()).copied();
            let job = Job {
                layout: layout.unwrap_or_else(|| io.create_layout(estimate_window_length(&frames))),
                is_layout_known: layout.is_some(),
                frames,
                has_yielded: false,
                has_sent_edges: false,
            };
            if job.is_urgent() || io.spool.has_unloaded_frames(io.cell) {
                return Some(job);
            }
            self.postponed.push_small_job(job);
        }
        self.postponed.pop_job(io.relay.now.monotonic_ms)
    }

    /// Postpones the unsent jobs of `batch` whose arbiters report a claim, and removes their answers.
    fn postpone_flagged_jobs(&mut self, io: &DrainIo<'_, '_>, batch: &mut Batch) {
        let may_yield = batch.send_count == 0 && !io.spool.has_unloaded_frames(io.cell);
        let slot_count = io.relay.registry.parameters().quorum.slot_count();
        for job_index in (0..batch.jobs.len()).rev().filter(|_| may_yield) {
            let job = &mut batch.jobs[job_index];
            let answer = (batch.answers).get(&get_arbiter(job.get_sensor_number(), slot_count));
            if answer.is_some_and(|it| it[job_index].window_length & CLAIMED_FLAG != 0)
                && !job.has_yielded
                && self.postponed.has_capacity()
            {
                job.has_yielded = true;
                let due_ms = io.relay.now.monotonic_ms + CLAIM_MS;
                (self.postponed).push_delayed_job(batch.jobs.remove(job_index), due_ms);
                (batch.answers.values_mut()).for_each(|it| drop(it.remove(job_index)));
            }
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
                _ if batch.jobs.is_empty() => {
                    if batch.answers.len() < io.get_quorum_size()
                        && now_ms < batch.started_ms + ANSWER_TIMEOUT_MS
                    {
                        batch.broadcast_queries(io);
                        batch.due_ms = now_ms + PROBE_INTERVAL_MS;
                        self.batches.push(batch);
                    }
                    continue;
                }
                // The frames keep their positions for the end of this outage, or for their origins.
                _ if (!has_quorum || self.is_blocked(now_ms)) && batch.phase == Phase::Querying => {
                    io.restore_frames(batch.jobs.drain(..))
                }
                Phase::Waiting => batch.send_queries(io),
                Phase::Querying if batch.answers.len() < io.get_quorum_size() => {
                    batch.send_queries(io)
                }
                Phase::Querying => {
                    self.postpone_flagged_jobs(io, &mut batch);
                    match self.learn_layouts(io, &mut batch) {
                        true => batch.send_queries(io),
                        false => batch.evaluate_answers(io, live_slots)?,
                    }
                }
                Phase::Sending => {
                    batch.resend_ms = now_ms + CERTIFICATE_WAIT_INTERVALS * interval_ms;
                    batch.wait_until(now_ms + interval_ms + RETRY_DELAY_MS);
                }
            }
            batch.update_urgency();
            self.batches
                .extend((!batch.jobs.is_empty()).then_some(batch));
        }
        Ok(())
    }

    /// Replaces the guessed layouts, or returns their jobs' frames. Returns true if a guess was wrong.
    fn learn_layouts(&mut self, io: &mut DrainIo<'_, '_>, batch: &mut Batch) -> bool {
        let (k, mut has_changed) = (io.relay.registry.parameters().quorum.k, false);
        for (job_index, job) in
            (batch.jobs.iter_mut().enumerate()).filter(|it| !it.1.is_layout_known)
        {
            let lengths = batch
                .answers
                .values()
                .map(|it| it[job_index].window_length & !CLAIMED_FLAG);
            let is_agreed =
                |length: &u8| lengths.clone().filter(|it| it == length).count() > k.into();
            let layout = (lengths.clone().find(is_agreed))
                .map(|window_length| io.create_layout(window_length))
                .filter(|layout| layout.validate().is_ok());
            has_changed |= layout != Some(job.layout);
            if let Some(layout) = layout {
                (job.layout, job.is_layout_known) = (layout, true);
                self.layouts.insert(job.get_sensor_number(), layout);
            }
        }
        for job in batch.jobs.extract_if(.., |job| !job.is_layout_known) {
            (io.spool).return_frames(job.frames, io.relay.now.monotonic_ms);
        }
        has_changed
    }
}

impl Batch {
    fn update_urgency(&mut self) {
        self.has_urgent_job = (self.jobs.iter()).any(|job| job.is_urgent() && !job.has_yielded);
    }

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
        self.broadcast_queries(io);
    }

    fn broadcast_queries(&self, io: &mut DrainIo<'_, '_>) {
        let create_query = |job: &Job| job.decode_blocks().create_query();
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
            let blocks = job.decode_blocks();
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
                || (has_only_edges && job.has_sent_edges && remaining.len() <= MAX_UNAWAITED_EDGES)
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
        // A repetition can complete the vouches that keep the slots busy: a successor's needs the others' testimony.
        let has_capacity =
            self.idle_slots.len() >= quorum_size || (is_awaiting && self.send_count > 0);
        let may_send = is_overdue && outcomes.contains(&None) && has_capacity;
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

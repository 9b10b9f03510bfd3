//! The reader that follows one cell and yields what changes.
//!
//! In each round it polls every slot for its change log, and for the difference of its summary of the
//! open ranges. Each slot adds its own new testimony, so no single station is a source that others wait for.
//! [`watch`] opens the ranges that the logs name, [`evaluation`] applies the verdict function to those whose
//! listings changed, and [`repair`] requests what a range still lacks. `docs/internals/protocol.md` describes the protocol.

mod change_logs;
mod driver;
mod evaluation;
mod outliers;
mod pool;
mod ranges;
mod receive_times;
mod repair;
mod rounds;
mod slot;
mod watch;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use pastnet_evidence::read::{
    RefillConflicts, Refusal, Request, Response, SensorRange, SummaryUpdate, TestimonyId,
};
use pastnet_evidence::{Exposure, Reading, Registry, SignatureVerifier, VerdictContext};
use pastnet_protocol::{CellId, MAX_SLOTS, SensorId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use rangemap::RangeSet;
use smallvec::SmallVec;

pub use self::change_logs::LogPosition;
use self::change_logs::{ChangeLogs, SlotLog};
pub use self::driver::FollowerDriver;
use self::evaluation::{Evaluator, combine_proofs};
use self::pool::Pool;
use self::ranges::{OpenRange, OpenRanges};
use self::repair::EvidenceRequest;
use self::slot::Slot;
use crate::as_of::{ClockSample, compute_min_as_of_ms};
use crate::operation::{Failure, Outcome, RequestTable, decode_outcome};
use crate::prefetch::PREFETCH_DISTANCE;
use crate::registry::{RegistryView, list_member_stations};
use crate::{ClientError, Operation, OutgoingRequest, ReaderOptions};

/// A slot that was first to deliver another slot's testimony is asked to push it for this long.
const FORWARDING_MS: u64 = 30_000;
/// An evaluation waits this long at most for the slots whose answers are about to arrive, since it would
/// have to be repeated for them.
const MAX_EVALUATION_DELAY_MS: u64 = 100;
/// An older summary says nothing about the stations' clocks, which may have been set since.
const MAX_CLOCK_SAMPLE_AGE_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug)]
pub struct FollowerOptions {
    pub poll_interval_ms: u64,
    /// For how long after its arrival a proof should stay fresh. If the round trip is too long for
    /// that, the follower takes a lease, which delays the acknowledgement of declarations.
    pub proof_lifetime_ms: u64,
    /// A range is released once it has had no update for this long. Until then it keeps the testimony
    /// that the slots push, which is far smaller than the excerpts of a later fetch.
    pub max_idle_ms: u64,
}

impl FollowerOptions {
    pub const DEFAULT_MAX_IDLE_MS: u64 = 600_000;
}

/// The statement of `q` slots that they knew of no other reading or record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proof {
    /// When the nonces were sent, on the follower's clock.
    pub requested_at_ms: u64,
    /// Until when, on the same clock, an answer may rest on the records.
    pub expires_at_ms: u64,
    /// The stations' Unix time.
    pub as_of_ms: u64,
}

impl Proof {
    /// Returns the proof of the `quorum_size` latest of `proofs`, which are of distinct slots.
    fn combine(proofs: impl Iterator<Item = Option<Self>>, quorum_size: usize) -> Option<Self> {
        let proofs = SmallVec::<[Self; MAX_SLOTS]>::from_iter(proofs.flatten());
        let select_latest = |get_time: fn(&Self) -> u64| {
            let mut times_ms = SmallVec::<[u64; MAX_SLOTS]>::from_iter(proofs.iter().map(get_time));
            times_ms.sort_unstable();
            times_ms.into_iter().nth_back(quorum_size - 1)
        };
        Some(Self {
            requested_at_ms: select_latest(|proof| proof.requested_at_ms)?,
            expires_at_ms: select_latest(|proof| proof.expires_at_ms)?,
            as_of_ms: select_latest(|proof| proof.as_of_ms)?,
        })
    }

    /// Returns whether `own` is absent, or of an earlier round than `other`.
    fn is_before(own: Option<Self>, other: &Self) -> bool {
        own.is_none_or(|own| own.requested_at_ms < other.requested_at_ms)
    }
}

/// What the caller already has of a cell. A sensor without an open range or a gap that ends at `u64::MAX`,
/// also a later one, is read from the end of its last open range on.
#[derive(Clone, Debug, Default)]
pub struct FollowerStart {
    /// The ranges to read.
    pub open_ranges: Vec<SensorRange>,
    /// The ranges that the caller has, and to which a reading can still be added. All others that it has lie
    /// between final readings with consecutive indices.
    pub gaps: Vec<SensorRange>,
    /// From [`CellFollower::list_log_positions`]. A slot without one lists the gaps again.
    pub log_positions: Vec<LogPosition>,
    /// By sensor, the time before which nothing is read until [`CellFollower::resume_history`].
    pub deferred_until_ms: BTreeMap<SensorId, u64>,
}

/// The present state of a range. It replaces what the caller has of it.
#[derive(Clone, Debug)]
pub struct RangeUpdate {
    pub range: SensorRange,
    /// All readings in `range`, in index order, with their facts.
    pub readings: Vec<Reading>,
    /// The parts of `range` that stay open. Each includes the certified readings at its ends.
    pub open_ranges: Vec<SensorRange>,
    /// The proof as of which `readings` are complete. Their verdicts also hold without one.
    pub proof: Option<Proof>,
}

/// What has changed in a cell.
#[derive(Clone, Debug)]
pub struct CellUpdate {
    /// The registry under which the verdicts hold.
    pub registry: Arc<Registry>,
    /// It had not expired when the update was made. Each range is complete as of it, unless the
    /// range is in `lagging`.
    pub proof: Proof,
    pub ranges: Vec<RangeUpdate>,
    /// The open ranges that the follower no longer polls, after `ranges`. They become gaps; see
    /// [`FollowerStart::gaps`].
    pub released: Vec<SensorRange>,
    /// All ranges that are complete only as of an earlier proof, or not yet at all. They can overlap.
    pub lagging: Vec<(SensorRange, Option<Proof>)>,
    /// The proof as of which the other ranges also have the refuted readings that default output omits.
    pub omitted_rows_proof: Option<Proof>,
    /// The sensors with a deciding record that fewer than `q` summaries name, ascending. No answer may rest
    /// on it until it has been written back. Those that the cell has declared get no update meanwhile.
    pub unacknowledged_sensors: Vec<SensorId>,
}

enum Pending {
    Poll,
    Records,
    Evidence(EvidenceRequest),
    WriteBack,
}

/// Follows the sensors of one cell, trusting no single station.
pub struct CellFollower {
    cell: CellId,
    options: FollowerOptions,
    reader_options: ReaderOptions,
    now_ms: u64,
    view: RegistryView,
    /// The length of the registry when the members were updated, and at the latest evaluation.
    known_record_count: usize,
    evaluated_record_count: usize,
    /// Each request with the index and the generation of its slot.
    requests: RequestTable<(usize, u64, Pending)>,
    verifier: SignatureVerifier,
    random: ChaCha20Rng,
    slots: Vec<Slot>,
    ranges: OpenRanges,
    change_logs: ChangeLogs,
    /// Those of [`FollowerStart`], until the slots exist.
    initial_positions: Vec<LogPosition>,
    /// See [`FollowerStart::deferred_until_ms`].
    deferred_until_ms: BTreeMap<SensorId, u64>,
    /// What the latest update said of the unread changes: the lagging ranges, and the proof of omitted rows.
    log_lag: (Vec<(SensorRange, Option<Proof>)>, Option<Proof>),
    /// The capture period of each past or present member, and what those expose of their successors.
    captures: (Vec<Option<u32>>, Vec<Exposure>),
    pool: Pool,
    /// The sensors with a deciding record that fewer than `q` summaries have named, ascending.
    unacknowledged_sensors: Vec<SensorId>,
    /// The announced testimony that is on its way, with the slot index and when it is overdue.
    requested_ids: BTreeMap<TestimonyId, (usize, u64)>,
    /// The number and the start of the present round.
    round: u64,
    round_started_ms: u64,
    is_round_requested: bool,
    /// Whether the present round was requested.
    is_extra_round: bool,
    has_round_failed: bool,
    has_lagging_ranges: bool,
    /// The latest proof, also if it arrived expired, and the time that it took.
    proof: Option<Proof>,
    latency_ms: u64,
    /// Until this time the links count as saturated, because a proof was slow.
    congested_until_ms: u64,
    /// When the earliest response arrived that has not been evaluated.
    unevaluated_since_ms: Option<u64>,
    repair_at_ms: Option<u64>,
    updates: VecDeque<Result<CellUpdate, ClientError>>,
}

impl CellFollower {
    /// `nonce_seed` must be secret and never reused.
    pub fn new(
        registry: Arc<Registry>,
        cell: CellId,
        start: FollowerStart,
        options: FollowerOptions,
        nonce_seed: [u8; 32],
    ) -> Self {
        let mut follower = Self {
            cell,
            options,
            reader_options: ReaderOptions::default(),
            now_ms: 0,
            view: RegistryView(registry),
            known_record_count: 0,
            evaluated_record_count: 0,
            requests: RequestTable::new(),
            verifier: SignatureVerifier::default(),
            random: ChaCha20Rng::from_seed(nonce_seed),
            slots: Vec::new(),
            ranges: OpenRanges::default(),
            change_logs: ChangeLogs::default(),
            initial_positions: start.log_positions,
            deferred_until_ms: start.deferred_until_ms,
            log_lag: Default::default(),
            captures: Default::default(),
            pool: Pool::default(),
            unacknowledged_sensors: Vec::new(),
            requested_ids: BTreeMap::new(),
            round: 0,
            round_started_ms: 0,
            is_round_requested: false,
            is_extra_round: false,
            has_round_failed: false,
            has_lagging_ranges: false,
            proof: None,
            latency_ms: 0,
            congested_until_ms: 0,
            unevaluated_since_ms: None,
            repair_at_ms: None,
            updates: VecDeque::new(),
        };
        (start.gaps.into_iter()).for_each(|range| follower.change_logs.add_gap(range));
        (start.open_ranges.into_iter()).for_each(|range| follower.open_range(range));
        follower
    }

    pub fn set_options(&mut self, options: FollowerOptions) {
        self.options = options;
    }

    /// Starts a round as soon as the present one has a quorum or has failed.
    pub fn request_poll(&mut self) {
        self.is_round_requested = true;
    }

    /// Reads `range` again. All of it gets an update, even without a change. An end of it that is
    /// neither a certified reading nor adjacent to an open range stays open.
    pub fn open_range(&mut self, range: SensorRange) {
        if range.sensor.cell() == self.cell {
            self.change_logs.remove_gaps(range);
            self.change_logs.receive_times.remove_sensor(range.sensor);
            self.ranges.open_range(range, self.now_ms);
            self.mark_polls_incomplete();
        }
    }

    /// Replaces the ranges of `sensor` of which the caller has the readings from their seals. A slot names a
    /// certificate that is earlier than its seal as a revision, so its lowered times are no news there.
    pub fn set_sealed_ranges(&mut self, sensor: SensorId, ranges_ms: RangeSet<u64>) {
        self.change_logs.sealed_ms.insert(sensor, ranges_ms);
    }

    /// Ends [`FollowerStart::deferred_until_ms`]. The caller has opened what it still lacks.
    pub fn resume_history(&mut self) {
        self.deferred_until_ms.clear();
    }

    fn mark_polls_incomplete(&mut self) {
        (self.slots.iter_mut()).for_each(|slot| slot.session.is_poll_incomplete = true);
    }

    /// Adds the records of `registry`, which the caller has learned elsewhere.
    pub fn merge_registry(&mut self, registry: &Arc<Registry>) {
        self.view.merge_registry(registry);
    }

    /// Returns the next update, or an error if too many stations have failed in a round.
    pub fn poll_update(&mut self) -> Option<Result<CellUpdate, ClientError>> {
        let result = self.updates.pop_front()?;
        for RangeUpdate { range, .. } in result.iter().flat_map(|update| &update.ranges) {
            if let Some(sealed_ms) = self.change_logs.sealed_ms.get_mut(&range.sensor)
                && range.from_ms < range.to_ms
            {
                sealed_ms.remove(range.from_ms..range.to_ms);
            }
        }
        Some(result)
    }

    /// Like [`Operation::handle_response`] for each of `responses`, with one evaluation after the last.
    pub fn handle_responses(
        &mut self,
        now_ms: u64,
        responses: impl IntoIterator<Item = (u64, Option<impl AsRef<[u8]>>)>,
    ) {
        self.now_ms = now_ms;
        for (request_id, response) in responses {
            if let Some((slot_index, generation, pending)) = self.requests.remove(request_id)
                && (self.slots.get(slot_index)).is_some_and(|slot| slot.generation == generation)
            {
                self.handle_outcome(
                    slot_index,
                    pending,
                    decode_outcome(response.as_ref().map(AsRef::as_ref)),
                );
                self.update_members();
                self.unevaluated_since_ms.get_or_insert(now_ms);
            }
        }
        self.handle_timeout(now_ms);
    }

    /// Returns when to evaluate the responses so far, if there are any.
    fn get_evaluation_ms(&self) -> Option<u64> {
        let since_ms = self.unevaluated_since_ms?;
        let deadline_ms = since_ms + MAX_EVALUATION_DELAY_MS;
        let is_imminent = |slot: &Slot| {
            let expected_ms = self.round_started_ms + slot.latency_ms;
            slot.is_answering(self.round_started_ms)
                && expected_ms.abs_diff(since_ms) < MAX_EVALUATION_DELAY_MS
        };
        Some(match self.slots.iter().any(is_imminent) {
            true => deadline_ms,
            false => since_ms,
        })
    }

    fn send_request(&mut self, slot_index: usize, request: &Request, pending: Pending) {
        let slot = &self.slots[slot_index];
        // Polls would queue behind excerpts of the same priority.
        let is_deferred = matches!(&pending, Pending::Evidence(request) if !request.is_urgent() || self.latency_ms > rounds::CONGESTED_LATENCY_MS);
        self.requests.is_follower = !is_deferred;
        (self.requests).send(
            slot.station,
            request,
            (slot_index, slot.generation, pending),
        );
    }

    /// After a change of the registry: adds the new sensors, and restarts the slots with a new holder.
    fn update_members(&mut self) {
        let registry = &*self.view.0;
        if std::mem::replace(&mut self.known_record_count, registry.len()) == registry.len() {
            return;
        }
        let mut previous_slots = std::mem::take(&mut self.slots).into_iter();
        let mut previous_logs = std::mem::take(&mut self.change_logs.logs).into_iter();
        for (index, station) in (0..).zip(list_member_stations(registry, self.cell)) {
            let previous = previous_slots.next().filter(|slot| slot.station == station);
            let log = previous_logs.next().filter(|_| previous.is_some());
            let mut positions =
                (self.initial_positions).extract_if(.., |own| own.station == station);
            let log = log.or_else(|| positions.next().map(SlotLog::from_position));
            self.change_logs.logs.push(log.unwrap_or_default());
            let mut slot =
                previous.unwrap_or_else(|| Slot::new(index, station, self.random.random()));
            // A revoked station may list certificates that its replacement voids.
            if registry.is_station_revoked(station) {
                slot.record_failure(Failure::REVOKED);
            }
            slot.check_records(registry);
            self.slots.push(slot);
        }
        self.requested_ids.clear();
        self.unacknowledged_sensors.clear();
        self.change_logs.discard_proofs_of_shown_changes(registry);
        let has_new_captures = self.update_captures();
        for (sensor, _) in self.view.0.list_cell_sensors(self.cell) {
            let last = self.ranges.get_sensor_ranges(sensor).last();
            let tail = SensorRange::new(sensor, last.map_or(0, |open| open.range.to_ms), u64::MAX);
            if !(self.change_logs).has_gap(SensorRange::new(sensor, u64::MAX - 1, u64::MAX)) {
                self.ranges.open_range(tail, self.now_ms);
            }
            // The stations may have replaced pooled testimony by a seal that is now void.
            if has_new_captures {
                self.pool.remove_testimony(sensor);
            }
            self.unacknowledged_sensors.push(sensor);
        }
        for open in self.ranges.iter_mut() {
            (open.is_changed, open.counted_slots) = (true, 0);
        }
    }

    /// Returns whether over `k` members are declared, and their declarations have changed.
    fn update_captures(&mut self) -> bool {
        let registry = &*self.view.0;
        let tenures = registry.list_tenures(self.cell).iter();
        let periods = tenures.map(|tenure| registry.get_capture_period(tenure.station));
        let previous = std::mem::replace(
            &mut self.captures,
            (periods.collect(), registry.list_exposures(self.cell)),
        );
        VerdictContext::new(registry, SensorId::new(self.cell, 0), 0).needs_proofs()
            && previous != self.captures
    }

    fn handle_outcome(&mut self, slot_index: usize, pending: Pending, outcome: Outcome) {
        let result = match (pending, outcome) {
            (Pending::Poll, Ok(Response::Update(update))) => {
                self.handle_update(slot_index, &update)
            }
            (Pending::Records, Ok(Response::Records(records))) => {
                let slot = &mut self.slots[slot_index];
                slot.session.has_records_request = false;
                let result = (slot.session.missing_records.as_mut()).map_or(Ok(()), |fetch| {
                    fetch.handle_records(&mut self.view, records)
                });
                slot.check_records(&self.view.0);
                result
            }
            (Pending::Evidence(request), Ok(Response::Evidence { excerpts, complete })) => {
                return self.handle_evidence(slot_index, request, Some((excerpts, complete)));
            }
            (Pending::Evidence(request), _) => {
                return self.handle_evidence(slot_index, request, None);
            }
            (Pending::WriteBack, _) => return self.slots[slot_index].written_round = self.round,
            (_, outcome) => Err(outcome.err().unwrap_or(Failure::Unexpected)),
        };
        if let Err(failure) = result {
            let slot = &mut self.slots[slot_index];
            // A station that has restarted has not failed, and gets the first poll of a session at once.
            let has_restarted =
                failure == Failure::Refused(Refusal::UnknownSession) && slot.get_proof().is_some();
            slot.record_failure(failure);
            if has_restarted {
                (slot.failure, slot.polled_round) = (None, 0);
            }
            for open in self.ranges.iter_mut() {
                open.counted_slots &= !slot.get_bit();
                // The response to a pending request of the failed session is ignored.
                open.clear_fetched_slots(slot.get_bit());
            }
            self.report_failure();
        }
    }

    fn handle_update(&mut self, slot_index: usize, update: &SummaryUpdate) -> Result<(), Failure> {
        let (registry, max_age_ms) = (&*self.view.0, self.reader_options.max_summary_age_ms);
        let slot = &mut self.slots[slot_index];
        let decoded = slot.apply_update(
            (registry, &mut self.verifier),
            update,
            self.now_ms,
            max_age_ms,
        )?;
        if slot.session.is_poll_incomplete {
            (self.ranges.iter_mut()).for_each(|open| open.is_changed = true);
        }
        for &range in &decoded.changed_ranges {
            (self.ranges.list_overlapping(range)).for_each(|open| open.is_changed = true);
        }
        self.record_changes(slot_index, &update.report, &decoded.changed_ranges);
        self.discard_lagging_proofs();
        let registry = &*self.view.0;
        for testimony in decoded.testimony {
            let signer_index = registry.get_slot(self.cell, testimony.signature.station);
            let (verifier, ranges) = (&mut self.verifier, &mut self.ranges);
            if (self.pool).add_testimony((registry, self.cell), verifier, ranges, testimony)
                && let Some(signer_index) = signer_index.map(usize::from)
                && signer_index != slot_index
            {
                self.slots[signer_index].forwarder =
                    Some((slot_index, self.now_ms + FORWARDING_MS));
            }
        }
        let announcements = &mut self.slots[slot_index].session.announcements;
        announcements.retain(|announcement| !self.pool.is_known(&announcement.id));
        Ok(())
    }

    /// Discards the proofs whose as-of time is too early, unless the other slots are too few for a quorum.
    fn discard_lagging_proofs(&mut self) {
        let parameters = self.view.0.parameters();
        let is_recent =
            |sample: &ClockSample| self.now_ms <= sample.received_at_ms + MAX_CLOCK_SAMPLE_AGE_MS;
        let samples = self
            .slots
            .iter()
            .filter_map(|slot| slot.session.clock_sample);
        let samples = SmallVec::<[_; MAX_SLOTS]>::from_iter(samples.filter(is_recent));
        let is_lagging = |slot: &Slot| match slot.session.proof {
            Some(proof) => {
                proof.as_of_ms
                    < compute_min_as_of_ms(
                        parameters,
                        samples.iter().copied(),
                        proof.requested_at_ms,
                    )
            }
            None => slot.session.clock_sample.is_some(),
        };
        let other_slots =
            (self.slots.iter()).filter(|slot| slot.failure.is_none() && !is_lagging(slot));
        if other_slots.count() < parameters.quorum.size() {
            return;
        }
        for (slot, log) in self.slots.iter_mut().zip(&mut self.change_logs.logs) {
            if is_lagging(slot) {
                (slot.session.proof, log.proof) = (None, None);
            }
        }
    }

    /// Evaluates the changed ranges if the cell has a new proof, and otherwise only the lagging ones.
    fn evaluate_ranges(&mut self) {
        let has_acknowledged = self.write_back_declarations();
        let registry = &*self.view.0;
        let Some(proof) = combine_proofs(registry, &self.slots, u16::MAX) else {
            return;
        };
        let latest = self.proof.unwrap_or(proof);
        let previous = self
            .proof
            .filter(|previous| previous.requested_at_ms >= proof.requested_at_ms);
        if previous.is_none() {
            self.is_round_requested |= self.proof.is_none() || proof.expires_at_ms < self.now_ms;
            (self.proof, self.latency_ms) = (Some(proof), self.now_ms - proof.requested_at_ms);
            if self.latency_ms > rounds::CONGESTED_LATENCY_MS {
                self.congested_until_ms = self.now_ms + rounds::CONGESTION_LIFETIME_MS;
            }
        }
        if proof.expires_at_ms < self.now_ms {
            return;
        }
        let has_new_records =
            std::mem::replace(&mut self.evaluated_record_count, registry.len()) != registry.len();
        let is_new = previous.is_none() || has_new_records || has_acknowledged;
        let (mut lagging, mut has_progress) = (Vec::new(), is_new);
        let mut has_named_ranges = false;
        let mut range_proofs = BTreeMap::new();
        let times = Vec::from_iter(self.slots.iter().filter_map(Slot::get_summary_times));
        let mut evaluator = Evaluator {
            registry,
            refill_conflicts: RefillConflicts::find(registry.parameters().quorum, &times),
            slots: &self.slots,
            pool: &self.pool,
            change_logs: &mut self.change_logs,
            requested_at_ms: proof.requested_at_ms,
            as_of_ms: proof.as_of_ms,
            listings: Vec::new(),
            updates: Vec::new(),
            narrowed_sensors: Vec::new(),
            has_progress: false,
        };
        let is_due = |open: &OpenRange| is_new || open.is_lagging(&proof);
        let mut due_sensors = Vec::new();
        for (sensor, ranges) in self.ranges.0.iter_mut() {
            for open in ranges.iter_mut() {
                if (1..=self.now_ms).contains(&open.held_until_ms) {
                    (open.held_until_ms, open.is_changed) = (0, true);
                }
                open.is_changed |= open.expiry_ms < proof.as_of_ms
                    || is_new && (open.counted_slots == 0 || open.is_lagging(&latest));
            }
            if ranges.iter().any(|open| open.is_changed && is_due(open))
                && (self.unacknowledged_sensors.binary_search(&sensor).is_err()
                    || registry.find_cell_declaration(sensor).is_none())
            {
                due_sensors.push(sensor);
            }
        }
        evaluator.evaluate_sensors(&mut self.ranges, &due_sensors, is_due);
        for open in self.ranges.iter_mut() {
            if !open.is_changed && open.awaited.is_none() {
                let counted = *(range_proofs.entry(open.counted_slots))
                    .or_insert_with(|| combine_proofs(registry, &self.slots, open.counted_slots));
                has_progress |= open.advance_proof(counted);
            }
            has_named_ranges |= open.is_named;
            if open.is_lagging(&proof) && !open.is_named {
                lagging.push((open.range, open.proof));
            }
        }
        let updates = evaluator.updates;
        self.has_lagging_ranges = !lagging.is_empty() || has_named_ranges;
        self.is_round_requested |= evaluator.has_progress && self.has_lagging_ranges;
        let narrowed_sensors = evaluator.narrowed_sensors;
        for (index, sensor) in narrowed_sensors.iter().enumerate() {
            if let Some(later) = narrowed_sensors.get(index + PREFETCH_DISTANCE) {
                self.pool.prefetch_excerpts(*later);
            }
            self.pool.prune_sensor(&self.ranges, *sensor);
        }
        let released = match is_new {
            true => self.release_idle_ranges(&proof),
            false => Vec::new(),
        };
        let changed = self.list_changed_ranges(&proof);
        // One further round reads the changes. Those that it brings wait, so that rounds stay apart.
        self.is_round_requested |=
            !self.is_extra_round && self.list_needed_ranges(&changed, &proof).next().is_some();
        self.has_lagging_ranges |= !changed.is_empty();
        let log_lag = (
            Vec::from_iter(changed.iter().map(|changed| (changed.range, changed.proof))),
            self.get_omitted_rows_proof(),
        );
        has_progress |= log_lag != self.log_lag;
        lagging.extend(&log_lag.0);
        self.log_lag = log_lag;
        if has_progress || !updates.is_empty() {
            self.updates.push_back(Ok(CellUpdate {
                registry: self.view.0.clone(),
                proof,
                ranges: updates,
                released,
                lagging,
                omitted_rows_proof: self.log_lag.1,
                unacknowledged_sensors: self.unacknowledged_sensors.clone(),
            }));
        }
        self.send_write_backs(proof);
        // The pending updates of this round probably carry what is missing.
        let is_round_pending =
            (self.slots.iter()).any(|slot| slot.is_answering(self.round_started_ms));
        let grace_ms = self.reader_options.min_hedge_delay_ms + 3 * self.latency_ms / 2;
        self.repair_at_ms = Some(self.round_started_ms + grace_ms * u64::from(is_round_pending));
    }
}

impl Operation for CellFollower {
    fn handle_response(&mut self, now_ms: u64, request_id: u64, response: Option<&[u8]>) {
        self.handle_responses(now_ms, [(request_id, response)]);
    }

    fn handle_timeout(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        self.update_members();
        if self
            .get_evaluation_ms()
            .is_some_and(|at_ms| at_ms <= now_ms)
        {
            self.unevaluated_since_ms = None;
            self.evaluate_ranges();
        }
        if self.get_next_round_ms() <= now_ms {
            self.start_round();
            self.send_due_requests();
            // A revoked slot gets no poll, so no response would report its failure.
            self.report_failure();
        }
        self.send_due_requests();
        if self
            .repair_at_ms
            .take_if(|at_ms| *at_ms <= now_ms)
            .is_some()
            && let Some(proof) = self.proof
        {
            self.repair_at_ms = self.request_missing_evidence(proof);
        }
    }

    fn poll_request(&mut self) -> Option<OutgoingRequest> {
        self.requests.poll_request()
    }

    fn get_next_timeout(&self) -> Option<u64> {
        let times_ms = [self.repair_at_ms, self.get_evaluation_ms()]
            .into_iter()
            .flatten();
        times_ms.chain([self.get_next_round_ms()]).min()
    }

    fn get_registry(&self) -> &Arc<Registry> {
        &self.view.0
    }
}

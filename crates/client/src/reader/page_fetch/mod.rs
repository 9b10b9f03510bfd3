//! The state of one page, from its first requests until it is complete.

mod as_of;
mod narrowing;
mod no_quorum;
mod requests;

use std::collections::BTreeSet;
use std::sync::Arc;

use pastnet_evidence::read::{Selection, SensorRange};
use pastnet_evidence::{Excerpt, Reading, UnstableReading, Verdict};
use pastnet_protocol::StationId;

use super::Session;
use super::evidence_pool::{EvidencePool, needs_evidence};
use super::extent::Extent;
use super::page_evaluation::{PageEvaluation, ReadingKey};
use super::slot::{EvidenceState, Slot};
use crate::operation::{Failure, Outcome};
use crate::registry::list_member_stations;
use crate::{ClientError, Page, PageEvidence, Series};

/// How long slots are awaited that a page can do without, in hedge delays.
const STRAGGLER_HEDGE_DELAYS: u64 = 8;
/// A page with fewer decided readings is short if at most `k` stations asked for its size. One of only
/// uncertified readings must also span less than a day.
const SHORT_PAGE_READINGS: usize = 256;
const SHORT_PAGE_MS: u64 = 86_400_000;

/// The certificates that too few slots listed when the page first had a quorum. They include all
/// that an earlier reader saw as verified, so the page keeps its quorum without later ones.
struct WriteBack {
    started_at_ms: u64,
    /// Ascending. Includes the readings that `q` slots listed, because a captured slot can omit one
    /// from its next summary.
    readings: Vec<ReadingKey>,
    excerpts: Vec<Excerpt>,
    /// The `readings` whose certificates are in `excerpts`.
    sent_readings: BTreeSet<ReadingKey>,
}

impl WriteBack {
    fn new(evaluation: &PageEvaluation, selection: &Selection, now_ms: u64) -> Self {
        Self {
            started_at_ms: now_ms,
            readings: evaluation.list_certified_readings(selection),
            excerpts: Vec::new(),
            sent_readings: BTreeSet::new(),
        }
    }

    fn is_required(&self, key: &ReadingKey) -> bool {
        self.readings.binary_search(key).is_ok()
    }

    /// Iterates over the unstable readings that are written back: the required ones, and overdue
    /// ones from later evidence. Later recent ones never end on a live range, and slots list them unasked.
    fn list_awaited_readings<'a>(
        &'a self,
        evaluation: &'a PageEvaluation,
    ) -> impl Iterator<Item = (&'a ReadingKey, &'a UnstableReading)> {
        (evaluation.unstable_readings.iter())
            .filter(|(key, unstable)| unstable.is_overdue || self.is_required(key))
    }

    /// Adds the certificates of the unstable readings of `evaluation`.
    fn add_excerpts(
        &mut self,
        evaluation: &PageEvaluation,
        selection: &Selection,
        pool: &EvidencePool,
    ) {
        self.sent_readings
            .extend(evaluation.unstable_readings.keys());
        (self.excerpts).extend(evaluation.list_write_back_excerpts(selection, pool));
    }
}

pub(super) struct PageFetch {
    pub(super) selection: Selection,
    /// See [`crate::Query::is_uncertified_only`].
    pub(super) is_uncertified_only: bool,
    lease_ms: u64,
    slots: Vec<Slot>,
    pool: EvidencePool,
    /// `None` if an input has changed since the last evaluation.
    evaluation: Option<PageEvaluation>,
    registry_length: usize,
    write_back: Option<WriteBack>,
    /// Whether evidence has arrived, before which an evaluation would be wasted.
    has_evidence: bool,
    /// Whether a fast slot has been asked for the evidence that a slow one listed.
    has_substituted_source: bool,
    has_uncorroborated_end: bool,
    /// Since when the page has been incomplete, or without a quorum if it has an `error`.
    waiting_since_ms: Option<u64>,
    /// When `q` slots first held a summary, and how long that took.
    first_quorum: Option<(u64, u64)>,
    registry_checked_at_ms: u64,
    is_complete: bool,
    error: Option<ClientError>,
    next_timeout_ms: Option<u64>,
}

impl PageFetch {
    pub(super) fn new(selection: Selection, is_uncertified_only: bool) -> Self {
        Self {
            selection,
            is_uncertified_only,
            lease_ms: 0,
            slots: Vec::new(),
            pool: EvidencePool::default(),
            evaluation: None,
            registry_length: 0,
            write_back: None,
            has_evidence: false,
            has_substituted_source: false,
            has_uncorroborated_end: false,
            waiting_since_ms: None,
            first_quorum: None,
            registry_checked_at_ms: 0,
            is_complete: false,
            error: None,
            next_timeout_ms: None,
        }
    }

    /// Returns this fetch with a lease on the registry records of each summary.
    pub(super) fn with_lease(self, lease_ms: u64) -> Self {
        Self { lease_ms, ..self }
    }

    /// Returns the time that the summaries of the first quorum took.
    pub(super) fn get_latency_ms(&self) -> u64 {
        self.first_quorum.map_or(0, |(_, latency_ms)| latency_ms)
    }

    pub(super) fn is_started(&self) -> bool {
        !self.slots.is_empty()
    }

    pub(super) fn has_summaries(&self) -> bool {
        self.slots.iter().any(|slot| slot.held.is_some())
    }

    /// Returns whether the page is small, and at most `k` stations asked for that.
    pub(super) fn is_short(&self) -> bool {
        let sensors = (self.evaluation.iter()).flat_map(|evaluation| &evaluation.sensors);
        let readings = sensors.flat_map(|sensor| &sensor.readings);
        let is_counted =
            |reading: &&Reading| self.is_uncertified_only || !reading.verdict.is_pending();
        let is_brief = |range: &SensorRange| range.to_ms - range.from_ms < SHORT_PAGE_MS;
        self.has_uncorroborated_end
            && readings.filter(is_counted).count() < SHORT_PAGE_READINGS
            && (!self.is_uncertified_only || self.selection.sensors.iter().all(is_brief))
    }

    /// Iterates over the stations with the number of readings in their summaries of uncertified readings.
    pub(super) fn list_uncertified_counts(&self) -> impl Iterator<Item = (StationId, usize)> {
        (self.slots.iter())
            .filter_map(|slot| Some((slot.station, slot.get_usable_summary()?.uncertified_count)))
    }

    /// If the page is complete, returns a time before which no acknowledged record was missed.
    pub(super) fn get_registry_check_time(&self) -> Option<u64> {
        self.is_complete.then_some(self.registry_checked_at_ms)
    }

    pub(super) fn set_registry_check_time(&mut self, checked_at_ms: u64) {
        self.registry_checked_at_ms = self.registry_checked_at_ms.max(checked_at_ms);
    }

    pub(super) fn get_error(&self) -> Option<&ClientError> {
        self.error.as_ref()
    }

    /// Marks the page as lacking a quorum: it will show what has been reached as pending.
    pub(super) fn set_error(&mut self, error: ClientError) {
        self.error = Some(error);
    }

    /// Describes each slot's last failure, and the slots without one by `default_cause`.
    pub(super) fn create_error(&self, session: &Session, default_cause: &str) -> ClientError {
        let failed_slots = self
            .slots
            .iter()
            .filter(|slot| slot.failure_count > 0 || slot.held.is_none());
        let describe_slot = |slot: &Slot| match &slot.failure {
            Some(failure) => (slot.station, failure.to_string()),
            None => (slot.station, default_cause.to_owned()),
        };
        let failures: Vec<_> = failed_slots.map(describe_slot).collect();
        let failures = (failures.iter()).map(|(station, cause)| (*station, Some(cause.as_str())));
        ClientError::new_no_quorum(session.get_registry(), self.selection.cell, failures)
    }

    pub(super) fn get_next_timeout(&self) -> Option<u64> {
        self.next_timeout_ms
    }

    pub(super) fn find_request(&self, request_id: u64) -> Option<usize> {
        self.slots
            .iter()
            .position(|slot| slot.get_request_id() == Some(request_id))
    }

    pub(super) fn handle_outcome(
        &mut self,
        session: &mut Session,
        slot_index: usize,
        outcome: Outcome,
    ) {
        let slot = &mut self.slots[slot_index];
        if self.is_complete {
            // The evaluation must keep its inputs. If the page reopens, the slot starts again.
            slot.abandon_request();
            return;
        }
        let write_back_count = self
            .write_back
            .as_ref()
            .map_or(0, |write_back| write_back.excerpts.len());
        if slot.handle_outcome(
            session,
            &self.selection,
            &mut self.pool,
            write_back_count,
            outcome,
        ) {
            self.has_evidence |= slot.evidence == EvidenceState::Received;
            self.evaluation = None;
        }
    }

    /// Sends the requests that are due. Returns the rest of the selection if the page was narrowed.
    pub(super) fn advance(&mut self, session: &mut Session) -> Option<Selection> {
        self.next_timeout_ms = None;
        if self.error.is_some() {
            self.complete_without_quorum(session);
            return None;
        }
        self.update_members(session);
        if self.is_complete {
            return None;
        }
        self.waiting_since_ms.get_or_insert(session.now_ms);
        for slot in &mut self.slots {
            if slot.update_missing_records(session) {
                self.evaluation = None;
            }
        }
        self.evaluate_page(session);
        let has_quorum = self
            .evaluation
            .as_ref()
            .is_some_and(|evaluation| evaluation.has_quorum);
        if !has_quorum && self.is_quorum_lost(session) {
            return self.fail_without_quorum(session);
        }
        self.record_first_quorum(session);
        let remainder = if has_quorum {
            None
        } else {
            self.narrow_to_quorum(session)
        };
        if remainder.is_some() {
            self.evaluate_page(session);
        }
        if !self.is_evaluation_final(session) {
            self.send_requests(session);
            if !self.has_exhausted_slots(session) {
                return remainder;
            }
            if self.is_write_back_required() {
                // The next call continues, because one call can return only one remainder.
                self.check_deadline(session, session.now_ms + 1);
                return remainder.or_else(|| self.narrow_or_fail(session));
            }
        }
        self.mark_complete(session);
        remainder
    }

    pub(super) fn into_page(self, session: &Session) -> Page {
        let has_quorum = self.error.is_none();
        let is_as_of_lagging = has_quorum && self.is_as_of_lagging(session);
        let (sensors, counted_slots) = self
            .evaluation
            .map(|evaluation| (evaluation.sensors, evaluation.counted_slots))
            .unwrap_or_default();
        let as_of_ms = sensors
            .iter()
            .map(|sensor| sensor.as_of_ms)
            .min()
            .filter(|_| has_quorum)
            .unwrap_or(0);
        let mut series: Vec<Series> = (self.selection.sensors.iter().zip(sensors))
            .map(|(range, evaluation)| Series {
                sensor: range.sensor,
                from_ms: range.from_ms,
                to_ms: range.to_ms,
                readings: evaluation.readings,
            })
            .collect();
        if !has_quorum {
            for reading in series.iter_mut().flat_map(|series| &mut series.readings) {
                reading.verdict = Verdict::NoQuorum;
            }
        }
        let evidence = (session.keep_evidence && has_quorum).then(|| {
            let counted = (0..)
                .zip(self.slots)
                .filter(|(slot_index, _)| counted_slots.contains(slot_index));
            PageEvidence {
                summaries: counted
                    .filter_map(|(_, slot)| Some(slot.held?.summary))
                    .collect(),
                excerpts: self.pool.into_excerpts(&self.selection),
            }
        });
        Page {
            cell: self.selection.cell,
            registry: Arc::clone(&session.view.0),
            has_quorum,
            as_of_ms,
            is_as_of_lagging,
            series,
            evidence,
        }
    }

    /// Returns whether `time_ms` has been reached, and otherwise schedules a timeout for it.
    fn check_deadline(&mut self, session: &Session, time_ms: u64) -> bool {
        if session.now_ms < time_ms {
            self.next_timeout_ms = Some(
                self.next_timeout_ms
                    .map_or(time_ms, |next_ms| next_ms.min(time_ms)),
            );
        }
        session.now_ms >= time_ms
    }

    fn record_first_quorum(&mut self, session: &Session) {
        let held_count = self.slots.iter().filter(|slot| slot.held.is_some()).count();
        if held_count >= session.get_registry().parameters().quorum.size() {
            let latency_ms = session.now_ms - self.waiting_since_ms.unwrap_or(session.now_ms);
            (self.first_quorum).get_or_insert((session.now_ms, latency_ms));
        }
    }

    fn has_waited(&mut self, session: &Session, duration_ms: u64) -> bool {
        self.check_deadline(
            session,
            self.waiting_since_ms.unwrap_or(session.now_ms) + duration_ms,
        )
    }

    /// After a registry change, restarts the slots that have a new holder and reopens the page.
    fn update_members(&mut self, session: &mut Session) {
        let registry = session.get_registry();
        if std::mem::replace(&mut self.registry_length, registry.len()) == registry.len() {
            return;
        }
        let mut previous_slots = std::mem::take(&mut self.slots).into_iter();
        for station in list_member_stations(registry, self.selection.cell) {
            let previous = previous_slots.next().filter(|slot| slot.station == station);
            self.slots
                .push(previous.unwrap_or_else(|| Slot::new(station, self.is_uncertified_only)));
        }
        for slot in &mut self.slots {
            slot.discard_revoked_summary(session);
        }
        (self.evaluation, self.is_complete) = (None, false);
    }

    fn evaluate_page(&mut self, session: &mut Session) {
        if self.evaluation.is_some() {
            return;
        }
        let slots = (0..).zip(&self.slots);
        let summaries: Vec<_> = slots
            .filter_map(|(index, slot)| Some((index, slot.get_usable_summary()?)))
            .collect();
        if summaries.len() < session.get_registry().parameters().quorum.size() {
            return;
        }
        let mut listings = summaries
            .iter()
            .flat_map(|(_, held)| &held.summary.body.listings[..self.selection.sensors.len()]);
        if !self.has_evidence && listings.any(needs_evidence) {
            return;
        }
        let evaluation = PageEvaluation::compute(
            session.get_registry(),
            &self.selection,
            &summaries,
            (!self.is_uncertified_only).then_some(&self.pool),
        );
        for &slot_index in evaluation.undelivered_ranges.keys() {
            let slot = &mut self.slots[usize::from(slot_index)];
            if slot.evidence == EvidenceState::Received && slot.is_idle() {
                slot.record_failure(
                    session,
                    Failure::Rejected("it did not deliver the evidence that it listed"),
                );
            }
        }
        if evaluation.has_quorum {
            let write_back = (self.write_back).get_or_insert_with(|| {
                WriteBack::new(&evaluation, &self.selection, session.now_ms)
            });
            if (write_back.list_awaited_readings(&evaluation))
                .any(|(key, _)| !write_back.sent_readings.contains(key))
            {
                write_back.add_excerpts(&evaluation, &self.selection, &self.pool);
                self.slots
                    .iter_mut()
                    .for_each(Slot::reset_write_back_rounds);
            }
        }
        self.evaluation = Some(evaluation);
    }

    /// Returns the bitmap of the slots that do not list some reading or declaration which fewer than
    /// `q` slots list, and which an earlier reader may have counted.
    fn get_lagging_slots(&self) -> u16 {
        let (Some(evaluation), Some(write_back)) = (&self.evaluation, &self.write_back) else {
            return 0;
        };
        (write_back.list_awaited_readings(evaluation))
            .fold(evaluation.unaware_slots, |slots, (_, unstable)| {
                slots | !unstable.listing_slots
            })
    }

    fn has_short_summary(&self) -> bool {
        let mut summaries = self.slots.iter().filter_map(|slot| slot.held.as_ref());
        summaries.any(|held| matches!(held.extent, Extent::Short(_)))
    }

    fn is_write_back_open(&self) -> bool {
        self.get_lagging_slots() != 0
    }

    /// Returns whether the page has no quorum unless its write-back succeeds. Slots may refuse a
    /// certificate that none of them lists, if one of its signers is revoked.
    fn is_write_back_required(&self) -> bool {
        let (Some(evaluation), Some(write_back)) = (&self.evaluation, &self.write_back) else {
            return false;
        };
        evaluation.unaware_slots != 0
            || (evaluation.unstable_readings.iter())
                .any(|(key, unstable)| unstable.listing_slots != 0 && write_back.is_required(key))
    }

    /// Returns whether fewer than `q` slots have been asked what refutes the readings that at most `k` list.
    fn lacks_contradictions(&self, session: &Session) -> bool {
        let request = (self.evaluation.as_ref()).and_then(|own| own.contradiction_request.as_ref());
        request.is_some_and(|request| {
            let answered = self.slots.iter().filter(|slot| slot.has_answered(request));
            answered.count() < session.get_registry().parameters().quorum.size()
        })
    }

    /// Returns whether there is a quorum and no further response could improve a verdict or the as-of time.
    fn is_evaluation_final(&self, session: &Session) -> bool {
        let (Some(evaluation), Some(_)) = (&self.evaluation, &self.write_back) else {
            return false;
        };
        let registry = session.get_registry();
        let counted = evaluation
            .counted_slots
            .iter()
            .filter_map(|&index| self.slots[usize::from(index)].held.as_ref());
        let undeclared_count = counted
            .filter(|held| !registry.is_signature_declared(&held.summary.signature))
            .count();
        evaluation.has_quorum
            && !self.is_write_back_open()
            && !evaluation.lacks_evidence
            && !self.lacks_contradictions(session)
            && !self.is_as_of_lagging(session)
            && (!session.keep_evidence
                || undeclared_count > usize::from(registry.parameters().quorum.k))
    }

    /// Returns whether there is a quorum and nothing more can be expected from the other slots.
    fn has_exhausted_slots(&mut self, session: &Session) -> bool {
        let evaluation = self
            .evaluation
            .as_ref()
            .filter(|evaluation| evaluation.has_quorum);
        let (Some(evaluation), Some(write_back)) = (evaluation, &self.write_back) else {
            return false;
        };
        let lagging_slots = self.list_lagging_slots();
        let is_awaited = |(index, slot): (usize, &Slot)| {
            let has_work = !slot.is_idle()
                || slot.summary_due_at_ms.is_some()
                || evaluation.undelivered_ranges.contains_key(&(index as u8))
                || lagging_slots.contains(&index) && slot.get_write_back_due_ms(0).is_some();
            has_work && !slot.is_failing(session)
        };
        // A failed write-back loses the page's quorum, unless a shorter page gains slots.
        let is_quorum_at_risk = self.is_write_back_required() && !self.has_short_summary();
        let wait_ms = match is_quorum_at_risk || self.is_as_of_lagging(session) {
            true => session.options.page_timeout_ms,
            false => STRAGGLER_HEDGE_DELAYS * self.get_hedge_delay_ms(session),
        };
        !self.slots.iter().enumerate().any(is_awaited)
            || self.check_deadline(session, write_back.started_at_ms + wait_ms)
    }

    fn mark_complete(&mut self, session: &Session) {
        let counted_slots = self
            .evaluation
            .iter()
            .flat_map(|evaluation| &evaluation.counted_slots);
        let counted =
            counted_slots.filter_map(|&index| self.slots[usize::from(index)].held.as_ref());
        let mut request_times: Vec<u64> = counted.map(|held| held.requested_at_ms).collect();
        request_times.sort_unstable();
        let quorum_size = session.get_registry().parameters().quorum.size();
        self.set_registry_check_time(
            request_times
                .into_iter()
                .nth_back(quorum_size - 1)
                .map_or(0, |requested_at_ms| requested_at_ms + self.lease_ms),
        );
        (
            self.is_complete,
            self.waiting_since_ms,
            self.next_timeout_ms,
        ) = (true, None, None);
        // Testimony is about 50 times the size of its readings, and the page may wait for a long time.
        // If a registry change reopens the page, the evidence is fetched again.
        if !session.keep_evidence {
            (self.pool, self.has_evidence) = (EvidencePool::default(), false);
            for slot in &mut self.slots {
                slot.abandon_request();
                slot.evidence = EvidenceState::NotRequested;
            }
        }
    }
}

//! The exchange with one station about one page. At most one request is pending at a time.

use pastnet_evidence::read::{
    RefillAges, Refusal, Request, Response, Selection, Summary, TARGET_RESPONSE_BYTES,
};
use pastnet_evidence::{Excerpt, Record};
use pastnet_protocol::{CellId, StationId};

use super::evidence_pool::EvidencePool;
use super::evidence_transfer::{EvidenceTransfer, MAX_EVIDENCE_BYTES};
use super::extent::Extent;
use super::{Session, StationRecord};
use crate::operation::{Failure, Outcome};
use crate::registry::RecordFetch;

/// The most times that one station is given a page's write-back.
const MAX_WRITE_BACK_ROUNDS: u32 = 4;
/// A slot that has not delivered what it listed this often is no longer awaited.
const MAX_UNDELIVERED_SUMMARIES: u32 = 3;
/// The most uncertified readings of one station that a first pass holds in memory.
const MAX_UNCERTIFIED_READINGS: usize = 250_000;
const UNCERTIFIED_LIMIT_FAILURE: Failure = Failure::Rejected(
    "it lists over 250,000 uncertified readings of one sensor; expected a shorter range",
);

enum PendingRequest {
    Summary {
        nonce: [u8; 16],
        selection: Selection,
        sent_at_ms: u64,
    },
    Records,
    Contradictions(Request),
    Evidence(EvidenceTransfer),
    WriteBack {
        excerpt_count: usize,
    },
}

/// A verified summary.
pub(super) struct HeldSummary {
    pub(super) summary: Summary,
    pub(super) extent: Extent,
    /// The summary shows every record that the station had stored by this time.
    pub(super) requested_at_ms: u64,
    pub(super) received_at_ms: u64,
    pub(super) refill_ages: RefillAges,
    /// The number of its readings, if it has been reduced to the uncertified ones.
    pub(super) uncertified_count: usize,
    /// `None` once the registry holds every listed record.
    missing_records: Option<RecordFetch>,
}

impl HeldSummary {
    /// Returns a number that grows by one each time the summary's round trip doubles beyond 256 ms.
    pub(super) fn get_latency_class(&self) -> u32 {
        ((self.received_at_ms - self.requested_at_ms) / 256 + 1).ilog2()
    }
}

/// The progress of fetching the evidence for the held summary from its own station.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum EvidenceState {
    NotRequested,
    Requested { started_at_ms: u64 },
    Received,
}

pub(super) struct Slot {
    pub(super) station: StationId,
    pub(super) held: Option<HeldSummary>,
    pub(super) evidence: EvidenceState,
    pub(super) failure_count: u32,
    pub(super) failure: Option<Failure>,
    /// The number of summaries that failures have discarded.
    discarded_count: u32,
    /// When to request a summary, if one is needed.
    pub(super) summary_due_at_ms: Option<u64>,
    /// The number of the page's write-back excerpts that the station has stored.
    written_back_count: usize,
    has_written_records: bool,
    write_back_round_count: u32,
    evidence_bytes: usize,
    is_uncertified_only: bool,
    /// Whether the station is asked for [`Request::UncertifiedSummary`]. One of release 0.5 refuses that.
    omits_certified: bool,
    /// The latest [`Request::Contradictions`] that has ended, and whether the station answered it.
    contradictions: Option<(Request, bool)>,
    request: Option<(u64, PendingRequest)>,
}

impl Slot {
    pub(super) fn new(station: StationId, is_uncertified_only: bool) -> Self {
        Self {
            is_uncertified_only,
            omits_certified: is_uncertified_only,
            contradictions: None,
            station,
            held: None,
            evidence: EvidenceState::NotRequested,
            failure_count: 0,
            failure: None,
            discarded_count: 0,
            write_back_round_count: 0,
            summary_due_at_ms: Some(0),
            written_back_count: 0,
            has_written_records: false,
            evidence_bytes: 0,
            request: None,
        }
    }

    pub(super) fn get_request_id(&self) -> Option<u64> {
        self.request.as_ref().map(|(request_id, _)| *request_id)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.request.is_none()
    }

    /// Returns whether the slot has failed `failure_count` times and cannot be connected to. A
    /// refusal does not count, because a station that catches up answers again within seconds.
    pub(super) fn is_unreachable(&self, failure_count: u32) -> bool {
        self.held.is_none()
            && self.failure_count >= failure_count
            && self.failure == Some(Failure::Connection)
    }

    /// Returns whether the slot is not expected to count, although it still may.
    pub(super) fn is_failing(&self, session: &Session) -> bool {
        self.discarded_count >= MAX_UNDELIVERED_SUMMARIES
            || self.held.is_none()
                && session
                    .stations
                    .get(&self.station)
                    .is_some_and(StationRecord::is_failing)
    }

    /// Returns the summary if it covers exactly the page and its records have been delivered.
    pub(super) fn get_usable_summary(&self) -> Option<&HeldSummary> {
        self.held
            .as_ref()
            .filter(|held| held.extent == Extent::Exact && held.missing_records.is_none())
    }

    /// Discards the summary, so that the slot does not count until it has sent another.
    pub(super) fn record_failure(&mut self, session: &mut Session, failure: Failure) {
        let record = session.stations.entry(self.station).or_default();
        record.penalty += 1;
        record.failure_streak += 1;
        self.failure_count += 1;
        self.failure = Some(failure);
        self.discarded_count += u32::from(self.held.take().is_some());
        self.evidence = EvidenceState::NotRequested;
        // A station that has withheld what it listed would only take another source's turn.
        let exponent = (self.failure_count / 8 + self.discarded_count).min(3);
        let delay_ms = session.options.retry_delay_ms << exponent;
        self.summary_due_at_ms = Some(session.now_ms + delay_ms);
    }

    /// Discards the summary if the station has been revoked. It may list certificates with testimony
    /// of its own that no other member holds, and that its replacement therefore voids.
    pub(super) fn discard_revoked_summary(&mut self, session: &mut Session) {
        if self.held.is_some() && session.get_registry().is_station_revoked(self.station) {
            self.request = None;
            self.record_failure(session, Failure::REVOKED);
        }
    }

    /// Forgets the pending request, keeping the summary, so that it can be repeated if needed.
    pub(super) fn abandon_request(&mut self) {
        match self.request.take() {
            Some((_, PendingRequest::Summary { .. })) => self.summary_due_at_ms = Some(0),
            Some((_, PendingRequest::Evidence(_))) => self.evidence = EvidenceState::NotRequested,
            _ => {}
        }
    }

    /// Updates the extent after the page was narrowed to `page`.
    pub(super) fn handle_narrowed_page(&mut self, page: &Selection) {
        (self.written_back_count, self.write_back_round_count) = (0, 0);
        if let Some(held) = &mut self.held {
            held.extent = Extent::compute(&held.summary.body, page);
            if held.extent == Extent::Long {
                self.summary_due_at_ms = Some(0);
            }
        }
    }

    /// Requests a summary if one is due, or else the records that the held one lists.
    pub(super) fn send_summary_requests(
        &mut self,
        session: &mut Session,
        page: &Selection,
        lease_ms: u64,
    ) {
        if !self.is_idle() {
            return;
        }
        if self
            .summary_due_at_ms
            .take_if(|due_at_ms| *due_at_ms <= session.now_ms)
            .is_some()
        {
            let nonce = RefillAges::create_nonce(session.create_nonce());
            let pending = PendingRequest::Summary {
                nonce,
                selection: page.clone(),
                sent_at_ms: session.now_ms,
            };
            let selection = page.clone();
            let request = match self.omits_certified {
                true => Request::UncertifiedSummary { nonce, selection },
                false => Request::Summary {
                    nonce,
                    selection,
                    lease_ms,
                },
            };
            self.send_request(session, &request, pending);
        } else if let Some(fetch) = self
            .held
            .as_ref()
            .and_then(|held| held.missing_records.as_ref())
        {
            let request = fetch.create_request();
            self.send_request(session, &request, PendingRequest::Records);
        }
    }

    /// Returns whether the registry has just received the last record that the summary lists.
    pub(super) fn update_missing_records(&mut self, session: &Session) -> bool {
        let missing_records = self.held.as_mut().map(|held| &mut held.missing_records);
        missing_records.is_some_and(|fetch| {
            fetch
                .take_if(|fetch| fetch.is_complete(session.get_registry()))
                .is_some()
        })
    }

    pub(super) fn request_evidence(&mut self, session: &mut Session, selection: Selection) {
        self.evidence = EvidenceState::Requested {
            started_at_ms: session.now_ms,
        };
        self.send_evidence_request(session, EvidenceTransfer::new(selection));
    }

    /// Sends `request` for contradictions, unless the slot is busy, has no summary or has had it.
    pub(super) fn request_contradictions(&mut self, session: &mut Session, request: &Request) {
        let is_new = (self.contradictions.as_ref()).is_none_or(|(sent, _)| sent != request);
        if is_new && self.is_idle() && self.held.is_some() {
            let pending = PendingRequest::Contradictions(request.clone());
            self.send_request(session, request, pending);
        }
    }

    /// Returns whether the station has answered `request` for contradictions.
    pub(super) fn has_answered(&self, request: &Request) -> bool {
        (self.contradictions.as_ref())
            .is_some_and(|(sent, is_answered)| *is_answered && sent == request)
    }

    /// Returns when the next part of a write-back may be sent, unless a summary must come first or
    /// the slot has had its rounds.
    pub(super) fn get_write_back_due_ms(&self, interval_ms: u64) -> Option<u64> {
        let held = (self.held.as_ref()).filter(|_| self.summary_due_at_ms.is_none())?;
        match (self.write_back_round_count, self.written_back_count) {
            (0, _) | (_, 1..) => Some(0),
            (MAX_WRITE_BACK_ROUNDS.., _) => None,
            _ => Some(held.received_at_ms + interval_ms),
        }
    }

    /// Makes the next write-back due at once, because it has certificates that the slot has not had.
    pub(super) fn reset_write_back_rounds(&mut self) {
        self.write_back_round_count = 0;
    }

    fn finish_write_back(&mut self) {
        self.write_back_round_count += 1;
        self.has_written_records = false;
        (self.written_back_count, self.summary_due_at_ms) = (0, Some(0));
    }

    /// Sends `records`, and then each part of `excerpts`. A new summary is requested after the last part.
    pub(super) fn write_back(
        &mut self,
        session: &mut Session,
        cell: CellId,
        records: &[Record],
        excerpts: &[Excerpt],
    ) {
        if !records.is_empty() && !std::mem::replace(&mut self.has_written_records, true) {
            let (records, pending) = (
                records.to_vec(),
                PendingRequest::WriteBack { excerpt_count: 0 },
            );
            return self.send_request(session, &Request::PutRecords { records }, pending);
        }
        let mut size_bytes = 0;
        let has_capacity = |excerpt: &&Excerpt| {
            let has_capacity = size_bytes < TARGET_RESPONSE_BYTES;
            size_bytes += excerpt.get_size_bytes();
            has_capacity
        };
        let unsent = excerpts.iter().skip(self.written_back_count);
        let part: Vec<Excerpt> = unsent.take_while(has_capacity).cloned().collect();
        if part.is_empty() {
            self.finish_write_back();
        } else {
            let pending = PendingRequest::WriteBack {
                excerpt_count: part.len(),
            };
            self.send_request(
                session,
                &Request::WriteBack {
                    cell,
                    excerpts: part,
                },
                pending,
            );
        }
    }

    /// Completes the pending request, and returns whether the page's evaluation may have changed.
    pub(super) fn handle_outcome(
        &mut self,
        session: &mut Session,
        page: &Selection,
        pool: &mut EvidencePool,
        write_back_count: usize,
        outcome: Outcome,
    ) -> bool {
        let Some((_, request)) = self.request.take() else {
            return false;
        };
        let outcome = match (&request, outcome) {
            // A failure does not discard the summary, because a station of release 0.5 refuses the request.
            (PendingRequest::Contradictions(sent), outcome) => {
                self.contradictions = Some((sent.clone(), outcome.is_ok()));
                let Ok(Response::Evidence { excerpts, .. }) = outcome else {
                    return false;
                };
                if self.evidence_bytes > MAX_EVIDENCE_BYTES {
                    return false;
                }
                let size_bytes = pool.insert(session, page, excerpts.into_vec());
                self.evidence_bytes += size_bytes;
                return size_bytes > 0;
            }
            (PendingRequest::Summary { .. }, Err(Failure::Refused(Refusal::Invalid(_))))
                if self.omits_certified =>
            {
                (self.omits_certified, self.summary_due_at_ms) = (false, Some(0));
                return false;
            }
            // The station has stored the declaration; only its writer waits for the leases to end.
            (PendingRequest::WriteBack { .. }, Err(Failure::Refused(Refusal::Leased))) => {
                Ok(Response::Stored)
            }
            (_, outcome) => outcome,
        };
        let result = outcome.and_then(|response| match (request, response) {
            (
                PendingRequest::Summary {
                    nonce,
                    selection,
                    sent_at_ms,
                },
                Response::Summary(summary, refill_ages),
            ) => {
                if summary.body.nonce != nonce
                    || summary.body.selection != selection
                    || summary.get_station() != self.station
                {
                    return Err(Failure::Unexpected);
                }
                self.accept_summary(session, page, (summary, refill_ages), sent_at_ms)
                    .map(|()| true)
            }
            (PendingRequest::Records, Response::Records(records)) => {
                match self
                    .held
                    .as_mut()
                    .and_then(|held| held.missing_records.as_mut())
                {
                    Some(fetch) => fetch
                        .handle_records(&mut session.view, records)
                        .map(|()| false),
                    None => Ok(false),
                }
            }
            (PendingRequest::Evidence(mut transfer), Response::Evidence { excerpts, complete }) => {
                if self.evidence_bytes > MAX_EVIDENCE_BYTES {
                    return Err(Failure::Rejected(
                        "its evidence exceeds the limits of one page",
                    ));
                }
                let result = transfer.record_response(excerpts.len(), complete);
                self.evidence_bytes += pool.insert(session, page, excerpts.into_vec());
                result.map_err(Failure::Rejected)?;
                if transfer.is_complete() {
                    self.evidence = EvidenceState::Received;
                } else {
                    self.send_evidence_request(session, transfer);
                }
                Ok(self.evidence == EvidenceState::Received)
            }
            (PendingRequest::WriteBack { excerpt_count }, Response::Stored) => {
                self.written_back_count += excerpt_count;
                if self.written_back_count >= write_back_count {
                    self.finish_write_back();
                }
                Ok(false)
            }
            _ => Err(Failure::Unexpected),
        });
        result.unwrap_or_else(|failure| {
            let was_usable = self.get_usable_summary().is_some();
            self.record_failure(session, failure);
            was_usable
        })
    }

    fn accept_summary(
        &mut self,
        session: &mut Session,
        page: &Selection,
        (mut summary, refill_ages): (Summary, RefillAges),
        requested_at_ms: u64,
    ) -> Result<(), Failure> {
        if session.get_registry().is_station_revoked(self.station) {
            return Err(Failure::REVOKED);
        }
        match self.omits_certified {
            true => summary.verify_uncertified(&session.view.0, &mut session.verifier)?,
            false => summary.verify(&session.view.0, &mut session.verifier)?,
        };
        if summary.body.listings.is_empty() {
            return Err(Failure::Rejected("its summary cursor does not advance"));
        }
        let record = session.stations.entry(self.station).or_default();
        let mut uncertified_count = 0;
        if self.is_uncertified_only {
            let body = &mut summary.body;
            for (range, listing) in body.selection.sensors.iter().zip(&mut body.listings) {
                uncertified_count += listing.retain_uncertified(range.sensor);
            }
            if record.uncertified_count + uncertified_count > MAX_UNCERTIFIED_READINGS {
                return Err(UNCERTIFIED_LIMIT_FAILURE);
            }
        }
        (record.failure_streak, record.has_answered) = (0, true);
        let extent = Extent::compute(&summary.body, page);
        let missing_records = Some(RecordFetch::new(
            session.get_registry(),
            &summary.body.record_ids,
        ));
        self.summary_due_at_ms = (extent == Extent::Long).then_some(0);
        self.evidence = EvidenceState::NotRequested;
        self.held = Some(HeldSummary {
            summary,
            extent,
            requested_at_ms,
            received_at_ms: session.now_ms,
            refill_ages,
            uncertified_count,
            missing_records,
        });
        Ok(())
    }

    fn send_evidence_request(&mut self, session: &mut Session, transfer: EvidenceTransfer) {
        let request = transfer.create_request();
        self.send_request(session, &request, PendingRequest::Evidence(transfer));
    }

    fn send_request(&mut self, session: &mut Session, request: &Request, pending: PendingRequest) {
        self.request = Some((session.requests.send(self.station, request, ()), pending));
    }
}

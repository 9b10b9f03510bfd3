//! The interface between the sans-IO state machines and whatever carries their requests.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use pastnet_evidence::Registry;
use pastnet_evidence::read::{Refusal, Request, Response};
use pastnet_protocol::StationId;

/// A state machine that exchanges requests with stations. It has no clock, socket or source of
/// randomness, so equal inputs give equal outputs.
///
/// Call [`Self::handle_timeout`] once to start it, and drain [`Self::poll_request`] after every
/// call. `now_ms` is monotonic and has any origin.
pub trait Operation {
    /// Delivers the response to a request, or `None` if its connection failed or made no progress for
    /// [`ReaderOptions::request_timeout_ms`]. Every request needs this call. Unknown ones are ignored.
    fn handle_response(&mut self, now_ms: u64, request_id: u64, response: Option<&[u8]>);
    /// Advances the time. It may be called at any time.
    fn handle_timeout(&mut self, now_ms: u64);
    fn poll_request(&mut self) -> Option<OutgoingRequest>;
    /// The latest time at which to call [`Self::handle_timeout`].
    fn get_next_timeout(&self) -> Option<u64>;
    /// The registry with all records learned or written so far, also after a failure.
    fn get_registry(&self) -> &Arc<Registry>;
}

/// An encoded [`Request`] to send to a station.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutgoingRequest {
    pub request_id: u64,
    pub station: StationId,
    pub message: Vec<u8>,
    /// Stations answer such a request ahead of their repairs and of one-off reads.
    pub is_follower: bool,
}

/// Timeouts and limits of reads and registry operations.
#[derive(Clone, Copy, Debug)]
pub struct ReaderOptions {
    /// The time without progress of its connection after which a request counts as failed.
    pub request_timeout_ms: u64,
    /// The time for which too many stations may fail before the operation reports it. A station
    /// whose response is on its way has not failed.
    pub quorum_timeout_ms: u64,
    /// The longest time for one page or registry operation. It ends the wait for a station that is
    /// needed for a quorum and sends a few bytes now and then.
    pub page_timeout_ms: u64,
    /// The delay before a failed station is asked again.
    pub retry_delay_ms: u64,
    /// The least time for which a response is awaited before another station is also asked.
    pub min_hedge_delay_ms: u64,
    /// The greatest age of the summaries behind a page at the moment when it is returned. Below 5 s,
    /// it bounds how long a declaration can go unnoticed. A lease extends it.
    pub max_summary_age_ms: u64,
    /// The number of pages of one cell that are fetched concurrently.
    pub pipeline_depth: usize,
    /// The number of cells that [`crate::Client::read`] fetches concurrently.
    pub cell_concurrency: usize,
}

impl Default for ReaderOptions {
    fn default() -> Self {
        Self {
            request_timeout_ms: 10_000,
            quorum_timeout_ms: 8_000,
            page_timeout_ms: 600_000,
            retry_delay_ms: 250,
            min_hedge_delay_ms: 150,
            max_summary_age_ms: 4_600,
            pipeline_depth: 3,
            cell_concurrency: 8,
        }
    }
}

/// Why a station's response is of no use.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Failure {
    #[error("connection failed or timed out")]
    Connection,
    #[error("refused: {0}")]
    Refused(Refusal),
    #[error("invalid response: {0}")]
    Invalid(#[from] pastnet_evidence::Error),
    #[error("the response does not match the request")]
    Unexpected,
    /// The station broke the protocol, or may not count.
    #[error("{0}")]
    Rejected(&'static str),
}

impl Failure {
    pub(crate) const REVOKED: Self = Self::Rejected("it is revoked");
}

/// A response other than a refusal, or the cause of its absence.
pub(crate) type Outcome = Result<Response, Failure>;

/// Assigns request identifiers and matches responses to the sender's tag.
pub(crate) struct RequestTable<Tag> {
    /// See [`OutgoingRequest::is_follower`].
    pub(crate) is_follower: bool,
    next_request_id: u64,
    outgoing: VecDeque<OutgoingRequest>,
    pending: BTreeMap<u64, Tag>,
}

impl<Tag> RequestTable<Tag> {
    pub(crate) fn new() -> Self {
        Self {
            is_follower: false,
            next_request_id: 0,
            outgoing: VecDeque::new(),
            pending: BTreeMap::new(),
        }
    }

    /// Returns a table whose requests are those of a follower if `is_follower`.
    pub(crate) fn with_priority(is_follower: bool) -> Self {
        Self {
            is_follower,
            ..Self::new()
        }
    }

    /// Queues `request` and returns its identifier.
    pub(crate) fn send(&mut self, station: StationId, request: &Request, tag: Tag) -> u64 {
        let request_id = self.next_request_id;
        self.next_request_id += 1;
        self.outgoing.push_back(OutgoingRequest {
            request_id,
            station,
            message: request.encode(),
            is_follower: self.is_follower,
        });
        self.pending.insert(request_id, tag);
        request_id
    }

    pub(crate) fn poll_request(&mut self) -> Option<OutgoingRequest> {
        self.outgoing.pop_front()
    }

    /// Completes a request and returns its tag, or `None` if it is not pending.
    pub(crate) fn remove(&mut self, request_id: u64) -> Option<Tag> {
        self.pending.remove(&request_id)
    }

    /// Returns whether no request is pending.
    pub(crate) fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }
}

/// The deadlines of an operation that needs a quorum.
#[derive(Clone, Copy)]
pub(crate) struct QuorumDeadline {
    failure_ms: u64,
    final_ms: u64,
}

impl QuorumDeadline {
    pub(crate) fn new(now_ms: u64, options: &ReaderOptions) -> Self {
        Self {
            failure_ms: now_ms + options.quorum_timeout_ms,
            final_ms: now_ms + options.page_timeout_ms,
        }
    }

    /// Returns whether the operation has failed. `has_lost_quorum` says that too few stations remain
    /// without those whose last request failed.
    pub(crate) fn has_passed(self, now_ms: u64, has_lost_quorum: bool) -> bool {
        now_ms >= self.final_ms || has_lost_quorum && now_ms >= self.failure_ms
    }

    /// Returns the next time after `now_ms` at which [`Self::has_passed`] can change by itself.
    pub(crate) fn get_next_timeout(self, now_ms: u64) -> u64 {
        if now_ms < self.failure_ms {
            self.failure_ms.min(self.final_ms)
        } else {
            self.final_ms
        }
    }
}

pub(crate) fn decode_outcome(response: Option<&[u8]>) -> Outcome {
    match Response::decode(response.ok_or(Failure::Connection)?)? {
        Response::Refused(refusal) => Err(Failure::Refused(refusal)),
        response => Ok(response),
    }
}

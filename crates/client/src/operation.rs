//! The interface between the sans-IO state machines and whatever carries their requests.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use pastnet_evidence::Registry;
use pastnet_evidence::read::{Request, Response};
use pastnet_protocol::StationId;

/// A state machine that exchanges requests with stations. It has no clock, socket or source of
/// randomness, so equal inputs give equal outputs.
///
/// Call [`Self::handle_timeout`] once to start it, and drain [`Self::poll_request`] after every
/// call. `now_ms` is monotonic and has any origin.
pub trait Operation {
    /// Delivers the response to a request, or `None` if the connection failed. A lost request needs
    /// no call: the operation has its own timeouts and ignores late and unknown responses.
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
}

/// Timeouts and limits of reads and registry operations.
#[derive(Clone, Copy, Debug)]
pub struct ReaderOptions {
    /// The time after which one request counts as failed.
    pub request_timeout_ms: u64,
    /// The time for which a quorum of stations may be unreachable before the operation reports it.
    pub quorum_timeout_ms: u64,
    /// The time in which a quorum that answers must deliver the evidence of one page.
    pub page_timeout_ms: u64,
    /// The delay before a failed station is asked again.
    pub retry_delay_ms: u64,
    /// The least time for which a response is awaited before another station is also asked.
    pub min_hedge_delay_ms: u64,
    /// The greatest age of the summaries behind a page at the moment when it is returned. Below 5 s,
    /// it bounds how long a declaration can go unnoticed.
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
            page_timeout_ms: 60_000,
            retry_delay_ms: 250,
            min_hedge_delay_ms: 150,
            max_summary_age_ms: 4_000,
            pipeline_depth: 3,
            cell_concurrency: 8,
        }
    }
}

/// A response other than a refusal, or the cause of its absence.
pub(crate) type Outcome = Result<Response, String>;

/// Assigns request identifiers and matches responses and timeouts to the sender's tag.
pub(crate) struct RequestTable<Tag> {
    timeout_ms: u64,
    next_request_id: u64,
    outgoing: VecDeque<OutgoingRequest>,
    /// Deadlines ascend with the identifiers, because all requests have the same timeout.
    pending: BTreeMap<u64, (u64, Tag)>,
}

impl<Tag> RequestTable<Tag> {
    pub(crate) fn new(timeout_ms: u64) -> Self {
        Self {
            timeout_ms,
            next_request_id: 0,
            outgoing: VecDeque::new(),
            pending: BTreeMap::new(),
        }
    }

    /// Queues `request` and returns its identifier.
    pub(crate) fn send(
        &mut self,
        now_ms: u64,
        station: StationId,
        request: &Request,
        tag: Tag,
    ) -> u64 {
        let request_id = self.next_request_id;
        self.next_request_id += 1;
        self.outgoing.push_back(OutgoingRequest {
            request_id,
            station,
            message: request.encode(),
        });
        self.pending
            .insert(request_id, (now_ms + self.timeout_ms, tag));
        request_id
    }

    pub(crate) fn poll_request(&mut self) -> Option<OutgoingRequest> {
        self.outgoing.pop_front()
    }

    /// Completes a request and returns its tag, or `None` if it is not pending.
    pub(crate) fn remove(&mut self, request_id: u64) -> Option<Tag> {
        self.pending.remove(&request_id).map(|(_, tag)| tag)
    }

    /// Removes one request whose deadline has passed.
    pub(crate) fn pop_expired(&mut self, now_ms: u64) -> Option<(u64, Tag, Outcome)> {
        let entry = self
            .pending
            .first_entry()
            .filter(|entry| entry.get().0 <= now_ms)?;
        let (request_id, (_, tag)) = entry.remove_entry();
        Some((
            request_id,
            tag,
            Err(format!("no response within {} ms", self.timeout_ms)),
        ))
    }

    pub(crate) fn get_next_timeout(&self) -> Option<u64> {
        self.pending
            .first_key_value()
            .map(|(_, (deadline_ms, _))| *deadline_ms)
    }
}

pub(crate) fn decode_outcome(response: Option<&[u8]>) -> Outcome {
    match Response::decode(response.ok_or(CONNECTION_FAILED)?) {
        Ok(Response::Refused(refusal)) => Err(format!("refused: {refusal}")),
        Ok(response) => Ok(response),
        Err(error) => Err(format!("invalid response: {error}")),
    }
}

pub(crate) const CONNECTION_FAILED: &str = "connection failed";
pub(crate) const UNEXPECTED_RESPONSE: &str = "the response does not match the request";

//! A relay's window of requests for the time, for each origin. See `journal/overload-queues.md`.
//!
//! All sensors of a cell may start at once, and each repeats its request through every relay. The slots refuse a
//! request that has queued for longer than the clock tolerance, so without a window no sensor would get the time.

use std::collections::{BTreeMap, VecDeque};

use pastnet_protocol::{Frame, LinkTag, StationId};
use smallvec::SmallVec;

use super::Sender;
use super::spool::Destination;
use crate::save::MIN_CHALLENGE;

/// The start of a cell of the planned size fits in this.
const INITIAL_LIMIT: f64 = 80.0;
const MIN_LIMIT: f64 = 8.0;
const MAX_LIMIT: f64 = 4096.0;
/// The window settles where an ack takes this much longer than the quickest one.
const TARGET_QUEUEING_MS: u64 = 3500;
/// A request without an answer leaves the window after this time.
const ANSWER_TIMEOUT_MS: u64 = 5000;
/// The wait widens the sensor's clock interval, and the sensor soon sends another request.
const MAX_WAIT_MS: u64 = 2000;
/// For all origins together.
const MAX_WAITING_REQUESTS: usize = 1 << 16;

pub struct WaitingRequest {
    pub sender: Sender,
    pub bytes: SmallVec<[u8; 48]>,
    link_tag: LinkTag,
    arrival_ms: u64,
}

/// How an origin has answered a request.
#[derive(Clone, Copy, PartialEq)]
pub enum Answer {
    Acked,
    Deferred,
    Other,
}

struct Window {
    waiting: Vec<WaitingRequest>,
    /// When each unanswered request was sent, in ascending order.
    sent_ms: VecDeque<u64>,
    limit: f64,
    min_delay_ms: u64,
    /// The change of `limit` for the last answer. It also applies to a request that gets none, so that
    /// forged ones cannot keep the window small.
    gain: f64,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            waiting: Vec::new(),
            sent_ms: VecDeque::new(),
            limit: INITIAL_LIMIT,
            min_delay_ms: ANSWER_TIMEOUT_MS,
            gain: 1.0,
        }
    }
}

impl Window {
    fn apply_gain(&mut self) {
        if self.gain < 0.0 || !self.waiting.is_empty() {
            self.limit = (self.limit + self.gain).clamp(MIN_LIMIT, MAX_LIMIT);
        }
    }
}

#[derive(Default)]
pub struct TimeRequests {
    windows: BTreeMap<Destination, Window>,
    waiting_count: usize,
}

pub fn is_time_request(frame: &Frame<'_>) -> bool {
    frame.is_empty() && frame.header().attempt >= MIN_CHALLENGE
}

impl TimeRequests {
    /// Returns false if too many requests wait.
    pub fn push_request(
        &mut self,
        destination: Destination,
        sender: Sender,
        frame: &Frame<'_>,
        now_ms: u64,
    ) -> bool {
        if self.waiting_count >= MAX_WAITING_REQUESTS {
            return false;
        }
        self.waiting_count += 1;
        let window = self.windows.entry(destination).or_default();
        window.waiting.push(WaitingRequest {
            sender,
            bytes: SmallVec::from_slice(frame.as_bytes()),
            link_tag: frame.link_tag(),
            arrival_ms: now_ms,
        });
        true
    }

    /// Returns a request that the window of `destination` admits. The choice depends on `station`, so that the
    /// relays that hear the same sensors forward different ones.
    pub fn pop_request(
        &mut self,
        destination: Destination,
        station: StationId,
        now_ms: u64,
    ) -> Option<WaitingRequest> {
        let window = (self.windows.get_mut(&destination))
            .filter(|window| (window.sent_ms.len() as f64) < window.limit)?;
        let seed = u32::from_le_bytes(window.waiting.last()?.link_tag);
        let hash =
            (seed ^ u32::from(station.0).wrapping_mul(0x85EB_CA6B)).wrapping_mul(0x9E37_79B9);
        let index = (u64::from(hash) * window.waiting.len() as u64) >> 32;
        window.sent_ms.push_back(now_ms);
        self.waiting_count -= 1;
        Some(window.waiting.swap_remove(index as usize))
    }

    /// Records the `answer` to the request that was sent at `sent_ms`.
    pub fn record_answer(
        &mut self,
        destination: Destination,
        answer: Answer,
        sent_ms: u64,
        now_ms: u64,
    ) {
        let Some(window) = self.windows.get_mut(&destination) else {
            return;
        };
        let delay_ms = (now_ms - sent_ms).max(1);
        if answer == Answer::Acked {
            window.min_delay_ms = window.min_delay_ms.min(delay_ms);
        }
        let target_ms = window.min_delay_ms + TARGET_QUEUEING_MS;
        window.gain = match answer {
            Answer::Deferred => -0.5,
            _ => (target_ms as f64 / delay_ms as f64 - 1.0).clamp(-0.5, 1.0),
        };
        if let Ok(index) = window.sent_ms.binary_search(&sent_ms) {
            window.sent_ms.remove(index);
            window.apply_gain();
        }
    }

    /// Drops the requests that are too old, and returns the destinations of the others. Runs once a second.
    pub fn expire_requests(&mut self, now_ms: u64) -> Vec<Destination> {
        self.waiting_count = 0;
        self.windows.retain(|_, window| {
            let is_expired = |sent_ms: &mut u64| now_ms - *sent_ms >= ANSWER_TIMEOUT_MS;
            while window.sent_ms.pop_front_if(is_expired).is_some() {
                window.apply_gain();
            }
            (window.waiting).retain(|request| now_ms - request.arrival_ms < MAX_WAIT_MS);
            self.waiting_count += window.waiting.len();
            !(window.waiting.is_empty() && window.sent_ms.is_empty())
        });
        Vec::from_iter(self.windows.keys().copied())
    }
}

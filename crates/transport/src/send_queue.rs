//! The output of one connection, without IO.

use pastnet_protocol::TrafficClass;

use crate::framing::{ByteQueue, EMPTY_FRAME, MessageQueue, PROGRESS_FRAME, RequestNumber};
use crate::scheduler::Flow;

/// The frames of a class that never yields are committed to the stream in parts of this size.
const COMMIT_QUANTUM_BYTES: usize = 64 << 10;
/// The longest response that overtakes the other responses to its reader.
const MAX_SHORT_RESPONSE_BYTES: usize = 4096;

/// Queues messages by class, and orders their frames into one stream. The frames of a class that
/// yields enter the stream only when the [`crate::Scheduler`] releases them.
#[derive(Debug, Default)]
pub struct SendQueue {
    /// Frames that can still be overtaken.
    pub(crate) messages: MessageQueue,
    /// Frames that are next in the stream.
    committed: ByteQueue,
    /// The bytes that the socket has accepted, with the overhead of the encryption.
    pub(crate) sent_bytes: u64,
    pub(crate) flow: Flow,
    /// Whether the classes that never yield wait for more messages to share their packet.
    pub(crate) is_held: bool,
    /// The earliest time of the next short packet, in the scheduler's seconds.
    pub(crate) next_packet_s: f64,
}

impl SendQueue {
    /// Returns the number of queued bytes.
    pub fn count_bytes(&self) -> usize {
        self.messages.len() + self.committed.len()
    }

    /// Returns the number of bytes that were ever sent or are queued.
    pub(crate) fn count_total_bytes(&self) -> u64 {
        self.sent_bytes + self.count_bytes() as u64
    }

    /// Returns the queued bytes of the classes that never yield.
    pub(crate) fn count_urgent_bytes(&self) -> usize {
        let classes = (self.messages.list_classes()).filter(|class| class.get_weight().is_none());
        (classes.map(|class| self.messages.count_class_bytes(class))).sum()
    }

    pub fn push_message(&mut self, class: TrafficClass, message: &[u8]) {
        self.messages.push_message(class, message);
    }

    pub fn push_response(&mut self, number: RequestNumber, message: &[u8]) {
        let is_short = message.len() <= MAX_SHORT_RESPONSE_BYTES;
        let class = get_response_class(number, is_short);
        self.flow.is_reading_history = !number.is_recent();
        self.messages.push_numbered_message(class, number, message);
    }

    /// Discards what is still queued of the response to the request `number`.
    pub fn cancel_response(&mut self, number: RequestNumber) {
        for is_short in [true, false] {
            (self.messages).remove_numbered_message(get_response_class(number, is_short), number);
        }
    }

    /// Sends an empty message ahead of all others.
    pub(crate) fn push_confirmation(&mut self) {
        self.committed.push_bytes(EMPTY_FRAME);
    }

    /// Sends a frame that adds nothing to any message.
    pub(crate) fn push_progress_frame(&mut self) {
        self.committed.push_bytes(PROGRESS_FRAME);
    }

    /// Returns true if [`Self::peek_stream`] has bytes.
    pub fn has_output(&self) -> bool {
        !self.committed.is_empty() || self.find_urgent_class().is_some()
    }

    /// Returns the next bytes of the stream. [`Self::advance_stream`] removes them.
    pub fn peek_stream(&mut self) -> &[u8] {
        while self.committed.len() < COMMIT_QUANTUM_BYTES
            && let Some(class) = self.find_urgent_class()
        {
            (self.committed).push_bytes(self.messages.pop_frames(class, COMMIT_QUANTUM_BYTES));
        }
        self.committed.as_slice()
    }

    /// Removes `byte_count` bytes from the stream, and counts `sent_bytes` as written to the socket.
    pub fn advance_stream(&mut self, byte_count: usize, sent_bytes: usize) {
        self.committed.pop_bytes(byte_count);
        self.sent_bytes += sent_bytes as u64;
    }

    /// Commits frames of `class` that amount to at least `min_bytes`, if there are so many. Returns
    /// their size, and the stream offset of their end.
    pub(crate) fn release_frames(&mut self, class: TrafficClass, min_bytes: usize) -> (usize, u64) {
        self.is_held = false;
        self.peek_stream();
        let frames = self.messages.pop_frames(class, min_bytes);
        self.committed.push_bytes(frames);
        (frames.len(), self.sent_bytes + self.committed.len() as u64)
    }

    pub(crate) fn release_memory(&mut self) {
        self.messages.release_memory();
        self.committed.release_memory();
    }

    fn find_urgent_class(&self) -> Option<TrafficClass> {
        (self.messages.list_classes().next())
            .filter(|class| class.get_weight().is_none() && !self.is_held)
    }
}

fn get_response_class(number: RequestNumber, is_short: bool) -> TrafficClass {
    match (number.is_follower(), is_short) {
        (true, true) => TrafficClass::Records,
        (true, false) => TrafficClass::Follow,
        (false, true) => TrafficClass::ShortRead,
        (false, false) => TrafficClass::LongRead,
    }
}

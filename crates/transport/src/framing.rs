//! Message framing. A frame is a LEB128 header, `length << 4 | is_partial << 3 | class`, and
//! `length` bytes. The frames of a message are consecutive within its class only.

use std::collections::VecDeque;
use std::io;

use pastnet_protocol::TrafficClass;

/// The largest message, request or response.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// Requests and responses start with a little-endian `u32` that matches them up.
const REQUEST_NUMBER_BYTES: usize = 4;
const MAX_FRAMED_BYTES: usize = MAX_MESSAGE_BYTES + REQUEST_NUMBER_BYTES;
/// The longest frame that is sent for a class that can be overtaken; it fits in one packet.
const MAX_PREEMPTIBLE_FRAME_BYTES: usize = 1280;
/// An empty buffer with a larger capacity is freed.
const MAX_IDLE_CAPACITY: usize = 128 << 10;
/// The frame of an empty message.
pub(crate) const EMPTY_FRAME: &[u8] = &[0];
/// An empty part of a message, which every release accepts between any two frames.
pub(crate) const PROGRESS_FRAME: &[u8] = &[PARTIAL_FLAG as u8];
const CLASS_COUNT: usize = TrafficClass::ALL.len();
const PARTIAL_FLAG: usize = 8;
const LENGTH_SHIFT: u32 = 4;

/// Matches a response with its request:
/// `is_recent << 31 | sequence << 2 | is_cancellation << 1 | is_follower`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RequestNumber(pub u32);

impl RequestNumber {
    const CANCELLATION_FLAG: u32 = 2;
    const RECENT_FLAG: u32 = 1 << 31;

    /// The response to a follower's request has priority over repair and over one-off reads.
    pub fn new(sequence: u32, is_follower: bool) -> Self {
        Self((sequence << 2) & !Self::RECENT_FLAG | u32::from(is_follower))
    }

    /// A one-off read of recent readings has priority over the other one-off reads.
    pub fn with_recency(self, is_recent: bool) -> Self {
        Self(self.0 | (Self::RECENT_FLAG * u32::from(is_recent)))
    }

    pub fn is_recent(self) -> bool {
        self.0 & Self::RECENT_FLAG != 0
    }

    pub fn is_follower(self) -> bool {
        self.0 & 1 == 1
    }

    /// Returns the number of the empty request that says that the response is no longer needed.
    pub fn to_cancellation(self) -> Self {
        Self(self.0 | Self::CANCELLATION_FLAG)
    }

    /// Returns the request that this number cancels, if it is a cancellation.
    pub fn get_cancelled(self) -> Option<Self> {
        (self == self.to_cancellation()).then_some(Self(self.0 ^ Self::CANCELLATION_FLAG))
    }
}

/// A FIFO of bytes.
#[derive(Debug, Default)]
pub(crate) struct ByteQueue {
    bytes: Vec<u8>,
    offset: usize,
}

impl ByteQueue {
    pub fn as_slice(&self) -> &[u8] {
        &self.bytes[self.offset..]
    }

    pub fn len(&self) -> usize {
        self.bytes.len() - self.offset
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) {
        if self.offset > self.len() {
            self.bytes.drain(..self.offset);
            self.offset = 0;
        }
        self.bytes.extend_from_slice(bytes);
    }

    /// Removes and returns the first `byte_count` bytes.
    pub fn pop_bytes(&mut self, byte_count: usize) -> &[u8] {
        self.offset += byte_count;
        &self.bytes[self.offset - byte_count..self.offset]
    }

    /// Frees a large allocation if the queue is empty.
    pub fn release_memory(&mut self) {
        if self.is_empty() && self.bytes.capacity() > MAX_IDLE_CAPACITY {
            *self = Self::default();
        }
    }
}

/// The frames that wait to be sent, by class.
#[derive(Debug, Default)]
pub(crate) struct MessageQueue {
    classes: [ByteQueue; CLASS_COUNT],
    /// The number and the queued frame bytes of each request or response. No class has both these
    /// and other messages.
    numbered: [VecDeque<(RequestNumber, usize)>; CLASS_COUNT],
}

impl MessageQueue {
    pub fn len(&self) -> usize {
        self.classes.iter().map(ByteQueue::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn has_numbered_messages(&self) -> bool {
        self.numbered.iter().any(|messages| !messages.is_empty())
    }

    pub fn count_class_bytes(&self, class: TrafficClass) -> usize {
        self.classes[class as usize].len()
    }

    /// Iterates over the classes that have frames, by descending priority.
    pub fn list_classes(&self) -> impl Iterator<Item = TrafficClass> {
        (TrafficClass::ALL.into_iter()).filter(|class| self.count_class_bytes(*class) > 0)
    }

    pub fn push_message(&mut self, class: TrafficClass, mut message: &[u8]) {
        let queue = &mut self.classes[class as usize];
        loop {
            let length = match class {
                TrafficClass::Save => message.len(),
                _ => message.len().min(MAX_PREEMPTIBLE_FRAME_BYTES),
            };
            let (body, remainder) = message.split_at(length);
            let flags = usize::from(!remainder.is_empty()) * PARTIAL_FLAG + class as usize;
            let mut buffer = [0; 10];
            let header = postcard::to_slice(&(length << LENGTH_SHIFT | flags), &mut buffer);
            queue.push_bytes(header.expect("a varint fits in 10 bytes"));
            queue.push_bytes(body);
            if remainder.is_empty() {
                return;
            }
            message = remainder;
        }
    }

    /// Queues a request or a response.
    pub fn push_numbered_message(
        &mut self,
        class: TrafficClass,
        number: RequestNumber,
        message: &[u8],
    ) {
        let start = self.count_class_bytes(class);
        self.push_message(class, &[&number.0.to_le_bytes(), message].concat());
        let byte_count = self.count_class_bytes(class) - start;
        self.numbered[class as usize].push_back((number, byte_count));
    }

    /// Removes the frames of the message `number`. The first of a class may be partly sent, so
    /// its next frame remains and ends it.
    pub fn remove_numbered_message(&mut self, class: TrafficClass, number: RequestNumber) {
        let (queue, numbered) = (
            &mut self.classes[class as usize],
            &mut self.numbered[class as usize],
        );
        let Some(index) = numbered.iter().position(|entry| entry.0 == number) else {
            return;
        };
        let start = queue.offset + numbered.range(..index).map(|entry| entry.1).sum::<usize>();
        let mut kept_bytes = 0;
        if let (0, Ok(Some(header))) = (index, FrameHeader::parse(queue.as_slice())) {
            queue.bytes[start] &= !(PARTIAL_FLAG as u8);
            kept_bytes = header.header_bytes + header.body_bytes;
        }
        queue
            .bytes
            .drain(start + kept_bytes..start + numbered[index].1);
        match kept_bytes {
            0 => drop(numbered.remove(index)),
            _ => numbered[index].1 = kept_bytes,
        }
    }

    /// Removes whole frames of `class` until they amount to at least `min_bytes`, or none is left.
    pub fn pop_frames(&mut self, class: TrafficClass, min_bytes: usize) -> &[u8] {
        let queue = &mut self.classes[class as usize];
        let mut byte_count = if min_bytes >= queue.len() {
            queue.len()
        } else {
            0
        };
        while byte_count < min_bytes
            && let Ok(Some(header)) = FrameHeader::parse(&queue.as_slice()[byte_count..])
        {
            byte_count += header.header_bytes + header.body_bytes;
        }
        let (numbered, mut unassigned_bytes) = (&mut self.numbered[class as usize], byte_count);
        while let Some(entry) = numbered.pop_front_if(|entry| entry.1 <= unassigned_bytes) {
            unassigned_bytes -= entry.1;
        }
        if let Some(entry) = numbered.front_mut() {
            entry.1 -= unassigned_bytes;
        }
        queue.pop_bytes(byte_count)
    }

    pub fn release_memory(&mut self) {
        self.classes.iter_mut().for_each(ByteQueue::release_memory);
    }
}

/// Reassembles messages from a stream of frames.
#[derive(Debug, Default)]
pub struct MessageReader {
    frames: ByteQueue,
    /// The start of the next message of each class.
    partial_messages: [Vec<u8>; CLASS_COUNT],
    /// The last returned message, if it had several frames.
    complete_message: Vec<u8>,
}

impl MessageReader {
    /// Returns the number of buffered bytes.
    pub(crate) fn len(&self) -> usize {
        self.frames.len() + self.partial_messages.iter().map(Vec::len).sum::<usize>()
    }

    /// Returns whether [`Self::pop_message`] has examined all bytes.
    pub fn is_drained(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.frames.push_bytes(bytes);
    }

    /// Removes the next complete message. Fails as soon as a header is invalid.
    pub fn pop_message(&mut self) -> io::Result<Option<&[u8]>> {
        while let Some(header) = FrameHeader::parse(self.frames.as_slice())? {
            let partial_message = &mut self.partial_messages[header.class_index];
            let length = partial_message.len() + header.body_bytes;
            if length > MAX_FRAMED_BYTES {
                return Err(build_data_error(format!(
                    "message of {length} bytes exceeds the limit of {MAX_FRAMED_BYTES} bytes"
                )));
            }
            if self.frames.len() < header.header_bytes + header.body_bytes {
                break;
            }
            self.frames.pop_bytes(header.header_bytes);
            if partial_message.is_empty() && !header.is_partial {
                return Ok(Some(self.frames.pop_bytes(header.body_bytes)));
            }
            partial_message.extend_from_slice(self.frames.pop_bytes(header.body_bytes));
            if !header.is_partial {
                self.complete_message = std::mem::take(partial_message);
                return Ok(Some(&self.complete_message));
            }
        }
        Ok(None)
    }

    /// Removes the next complete request or response, and returns its number and its message.
    pub fn pop_numbered_message(&mut self) -> io::Result<Option<(RequestNumber, Vec<u8>)>> {
        let Some(bytes) = self.pop_message()? else {
            return Ok(None);
        };
        let (number, message) = bytes
            .split_first_chunk::<REQUEST_NUMBER_BYTES>()
            .ok_or_else(|| build_data_error("message is shorter than a request number"))?;
        Ok(Some((
            RequestNumber(u32::from_le_bytes(*number)),
            message.to_vec(),
        )))
    }

    pub fn release_memory(&mut self) {
        self.frames.release_memory();
        self.complete_message = Vec::new();
    }
}

struct FrameHeader {
    header_bytes: usize,
    body_bytes: usize,
    class_index: usize,
    is_partial: bool,
}

impl FrameHeader {
    /// Parses the start of `bytes`. Returns `None` if the header is incomplete.
    fn parse(bytes: &[u8]) -> io::Result<Option<Self>> {
        match postcard::take_from_bytes::<u32>(bytes) {
            Ok((value, remainder)) => Ok(Some(Self {
                header_bytes: bytes.len() - remainder.len(),
                body_bytes: (value >> LENGTH_SHIFT) as usize,
                class_index: value as usize % CLASS_COUNT,
                is_partial: value as usize & PARTIAL_FLAG != 0,
            })),
            Err(postcard::Error::DeserializeUnexpectedEnd) => Ok(None),
            Err(_) => Err(build_data_error("frame header is not a 32-bit varint")),
        }
    }
}

pub(crate) fn build_data_error(
    cause: impl Into<Box<dyn std::error::Error + Send + Sync>>,
) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_messages(stream: &[u8], chunk_length: usize) -> io::Result<Vec<Vec<u8>>> {
        let (mut reader, mut messages) = (MessageReader::default(), Vec::new());
        for chunk in stream.chunks(chunk_length) {
            reader.push_bytes(chunk);
            while let Some(message) = reader.pop_message()? {
                messages.push(message.to_vec());
            }
        }
        Ok(messages)
    }

    #[test]
    fn messages_survive_any_fragmentation() {
        let expected = [0, 15, 16, 1280, 1281, 20_000].map(|length| vec![length as u8; length]);
        for class in TrafficClass::ALL {
            let mut queue = MessageQueue::default();
            for message in &expected {
                queue.push_message(class, message);
            }
            let stream = queue.pop_frames(class, usize::MAX);
            for chunk_length in [1, 2, 3, 127, 4096] {
                assert_eq!(read_messages(stream, chunk_length).unwrap(), expected);
            }
        }
    }

    #[test]
    fn save_overtakes_a_partly_sent_bulk_message() {
        let mut queue = MessageQueue::default();
        queue.push_message(TrafficClass::Bulk, &[1; 5000]);
        let mut stream = queue.pop_frames(TrafficClass::Bulk, 1).to_vec();
        queue.push_message(TrafficClass::Save, &[2]);
        for class in TrafficClass::ALL {
            stream.extend(queue.pop_frames(class, usize::MAX));
        }
        assert_eq!(read_messages(&stream, 100).unwrap(), [&[2][..], &[1; 5000]]);
    }

    #[test]
    fn cancelled_responses_end_early_and_leave_the_others_intact() {
        let (mut queue, class) = (MessageQueue::default(), TrafficClass::LongRead);
        for number in 0..4 {
            queue.push_numbered_message(class, RequestNumber(number), &[7; 5000]);
        }
        let mut stream = queue.pop_frames(class, 1).to_vec();
        for number in [2, 0, 9] {
            queue.remove_numbered_message(class, RequestNumber(number));
        }
        stream.extend(queue.pop_frames(class, usize::MAX));
        let messages = read_messages(&stream, 100).unwrap();
        let outline = Vec::from_iter(messages.iter().map(|message| (message[0], message.len())));
        assert_eq!(outline, [(0, 2560), (1, 5004), (3, 5004)]);
    }

    #[test]
    fn invalid_headers_fail_before_the_body_arrives() {
        for header in [
            &[0xff; 5][..],
            &[0xd0, 0x80, 0x80, 0x80, 0x01],
            &[3 << 4, 0, 0, 0],
        ] {
            let mut reader = MessageReader::default();
            reader.push_bytes(header);
            assert!(reader.pop_numbered_message().is_err(), "{header:?}");
        }
    }

    #[test]
    fn partial_frames_cannot_exceed_the_message_limit() {
        let mut queue = MessageQueue::default();
        queue.push_message(TrafficClass::Bulk, &vec![0; MAX_FRAMED_BYTES + 1]);
        let stream = queue.pop_frames(TrafficClass::Bulk, usize::MAX);
        assert!(read_messages(stream, 1 << 16).is_err());
    }
}

//! Message framing: a LEB128 length followed by that many bytes.

use std::io;

/// The largest message, request or response.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// Requests and responses start with a little-endian `u32` that matches them up.
const REQUEST_NUMBER_BYTES: usize = 4;
const MAX_FRAME_BYTES: usize = MAX_MESSAGE_BYTES + REQUEST_NUMBER_BYTES;
/// An empty buffer with a larger capacity is freed.
const MAX_IDLE_CAPACITY: usize = 128 << 10;

/// A FIFO of bytes that holds encoded frames.
#[derive(Debug, Default)]
pub(crate) struct FrameBuffer {
    bytes: Vec<u8>,
    offset: usize,
}

impl FrameBuffer {
    pub fn as_slice(&self) -> &[u8] {
        &self.bytes[self.offset..]
    }

    pub fn len(&self) -> usize {
        self.bytes.len() - self.offset
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Appends bytes of a stream of frames.
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        if self.offset > self.len() {
            self.bytes.drain(..self.offset);
            self.offset = 0;
        }
        self.bytes.extend_from_slice(bytes);
    }

    /// Appends a frame that holds the concatenation of `parts`.
    pub fn push_frame(&mut self, parts: &[&[u8]]) {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        let mut header = [0; 10];
        let header = postcard::to_slice(&length, &mut header).expect("a varint fits in 10 bytes");
        self.push_bytes(header);
        parts
            .iter()
            .for_each(|part| self.bytes.extend_from_slice(part));
    }

    /// Discards the first `byte_count` bytes.
    pub fn consume_bytes(&mut self, byte_count: usize) {
        self.offset += byte_count;
    }

    /// Frees a large allocation if the buffer is empty.
    pub fn release_memory(&mut self) {
        if self.is_empty() && self.bytes.capacity() > MAX_IDLE_CAPACITY {
            *self = Self::default();
        }
    }

    /// Removes the first frame if it is complete. Fails as soon as its header is invalid.
    pub fn pop_frame(&mut self) -> io::Result<Option<&[u8]>> {
        let (length, remainder) = match postcard::take_from_bytes::<u32>(self.as_slice()) {
            Ok((length, remainder)) => (length as usize, remainder),
            Err(postcard::Error::DeserializeUnexpectedEnd) => return Ok(None),
            Err(_) => return Err(build_data_error("frame length is not a 32-bit varint")),
        };
        if length > MAX_FRAME_BYTES {
            return Err(build_data_error(format!(
                "frame of {length} bytes exceeds the limit of {MAX_FRAME_BYTES} bytes"
            )));
        }
        if remainder.len() < length {
            return Ok(None);
        }
        let start = self.bytes.len() - remainder.len();
        self.offset = start + length;
        Ok(Some(&self.bytes[start..self.offset]))
    }

    /// Removes the first frame, if it is complete, as a request number and a message.
    pub fn pop_numbered_frame(&mut self) -> io::Result<Option<(u32, Vec<u8>)>> {
        let Some(frame) = self.pop_frame()? else {
            return Ok(None);
        };
        let (number, message) = frame
            .split_first_chunk::<REQUEST_NUMBER_BYTES>()
            .ok_or_else(|| build_data_error("frame is shorter than a request number"))?;
        Ok(Some((u32::from_le_bytes(*number), message.to_vec())))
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

    #[test]
    fn frames_survive_any_fragmentation() {
        let expected = [vec![], vec![1; 127], vec![2; 128], vec![3; 20_000]];
        let mut encoded = FrameBuffer::default();
        expected
            .iter()
            .for_each(|frame| encoded.push_frame(&[frame]));
        for chunk_length in [1, 2, 3, 127, 4096] {
            let mut buffer = FrameBuffer::default();
            let mut decoded = Vec::new();
            for chunk in encoded.as_slice().chunks(chunk_length) {
                buffer.push_bytes(chunk);
                while let Some(frame) = buffer.pop_frame().unwrap() {
                    decoded.push(frame.to_vec());
                }
            }
            assert_eq!(decoded, expected);
        }
    }

    #[test]
    fn invalid_headers_fail_before_the_body_arrives() {
        for header in [&[0xff; 5][..], &[0x85, 0x80, 0x80, 0x08], &[3, 0, 0, 0]] {
            let mut buffer = FrameBuffer::default();
            buffer.push_bytes(header);
            assert!(buffer.pop_numbered_frame().is_err(), "{header:?}");
        }
    }
}

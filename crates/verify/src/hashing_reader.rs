//! Hashes the bytes of a stream on a separate thread. SHA-256 is sequential and is the slowest step
//! for a large file, so that thread does nothing else.

use std::io::{self, BufRead, BufReader, Read};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use pastnet_evidence::Hash;
use sha2::{Digest, Sha256};

use crate::HAS_THREADS;
use crate::files::Unreadable;

const BUFFER_BYTES: usize = 1 << 20;
/// The most buffers that wait to be hashed. They keep the thread busy while the consumer is not reading.
const MAX_QUEUED_BUFFER_COUNT: usize = 16;

fn mark_unreadable(error: io::Error) -> io::Error {
    io::Error::new(error.kind(), Unreadable(error.to_string()))
}

/// Hashes on the calling thread.
struct InlineHashingReader<R> {
    input: R,
    hasher: Sha256,
}

impl<R: Read> Read for InlineHashingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.input.read(buffer).map_err(mark_unreadable)?;
        self.hasher.update(&buffer[..length]);
        Ok(length)
    }
}

struct HashingReader<R> {
    input: R,
    buffer: Vec<u8>,
    consumed_length: usize,
    consumed_buffers: Sender<Vec<u8>>,
    hashed_buffers: Receiver<Vec<u8>>,
}

impl<R: Read> BufRead for HashingReader<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.consumed_length == self.buffer.len() {
            let mut buffer = self.hashed_buffers.recv().map_err(io::Error::other)?;
            buffer.resize(BUFFER_BYTES, 0);
            let result = self.input.read(&mut buffer);
            buffer.truncate(*result.as_ref().unwrap_or(&0));
            self.consumed_length = 0;
            (self.consumed_buffers)
                .send(std::mem::replace(&mut self.buffer, buffer))
                .map_err(io::Error::other)?;
            result.map_err(mark_unreadable)?;
        }
        Ok(&self.buffer[self.consumed_length..])
    }

    fn consume(&mut self, length: usize) {
        self.consumed_length += length;
    }
}

impl<R: Read> Read for HashingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.fill_buf()?.read(buffer)?;
        self.consume(length);
        Ok(length)
    }
}

/// Passes `input` to `consume`. Returns its result and the hash of the bytes that were read.
pub(crate) fn read_and_hash<T>(
    input: impl Read,
    consume: impl FnOnce(&mut dyn BufRead) -> T,
) -> (T, Hash) {
    if !HAS_THREADS {
        let hasher = Sha256::new();
        let mut reader =
            BufReader::with_capacity(BUFFER_BYTES, InlineHashingReader { input, hasher });
        let output = consume(&mut reader);
        return (output, reader.into_inner().hasher.finalize().into());
    }
    let (consumed_buffers, queue) = mpsc::channel::<Vec<u8>>();
    let (recycler, hashed_buffers) = mpsc::channel();
    thread::scope(|scope| {
        let hasher = scope.spawn(move || {
            let mut hasher = Sha256::new();
            let empty_buffers = std::iter::repeat_n(Vec::new(), MAX_QUEUED_BUFFER_COUNT);
            for buffer in empty_buffers.chain(queue) {
                hasher.update(&buffer);
                // This fails only after the reader has ended.
                let _ = recycler.send(buffer);
            }
            hasher
        });
        let mut reader = HashingReader {
            input,
            buffer: Vec::new(),
            consumed_length: 0,
            consumed_buffers,
            hashed_buffers,
        };
        let output = consume(&mut reader);
        drop(reader.consumed_buffers);
        let hasher = (hasher.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        (output, hasher.chain_update(reader.buffer).finalize().into())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hash_and_bytes_equal_those_of_the_input() {
        let recycling_length = (MAX_QUEUED_BUFFER_COUNT + 3) * BUFFER_BYTES + 1;
        for length in [0, 1, BUFFER_BYTES, recycling_length] {
            let bytes = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            // The first read is shorter than a buffer.
            let (first, second) = bytes.split_at(length.min(7));
            let (actual, hash) = read_and_hash(first.chain(second), |input| {
                let mut actual = vec![0; length];
                input.read_exact(&mut actual).unwrap();
                actual
            });
            assert!(actual == bytes, "length {length}");
            assert_eq!(hash, Hash::from(Sha256::digest(&bytes)), "length {length}");
        }
    }
}

//! The three streams of a compressed group, and the integer columns inside them.

use std::cell::RefCell;
use std::io;

use pastnet_evidence::push_varint;
use pastnet_protocol::bytes::{ByteReader, decode_zigzag, encode_zigzag};
use pastnet_protocol::{Error, Result};
use zstd::bulk::{Compressor, Decompressor};

use super::MAX_GROUP_STREAM_BYTES;
use crate::file_system::create_data_error;

const ZSTD_LEVEL: i32 = 1;
/// A residual is one token. Larger ones keep this many leading bits in the token and put the
/// rest, which are close to random, in the bit stream.
const TOKEN_BITS: u32 = 3;

thread_local! {
    // Creating a context costs more than coding a group.
    static COMPRESSOR: RefCell<Option<Compressor<'static>>> = const { RefCell::new(None) };
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Returns the element that is in the majority, if there is one (Boyer-Moore vote).
fn find_majority(values: &[i64]) -> i64 {
    let (mut candidate, mut votes) = (0, 0u32);
    for &value in values {
        if votes == 0 {
            candidate = value;
        }
        votes = if value == candidate {
            votes + 1
        } else {
            votes - 1
        };
    }
    candidate
}

/// Accumulates the streams of one group.
#[derive(Default)]
pub(super) struct StreamWriter {
    structure: Vec<u8>,
    tokens: Vec<u8>,
    bits: Vec<u8>,
    pending_bits: u128,
    pending_bit_count: u32,
}

impl StreamWriter {
    pub fn write_varint(&mut self, value: u64) {
        push_varint(&mut self.structure, value);
    }

    pub fn write_signed(&mut self, value: i64) {
        self.write_varint(encode_zigzag(value));
    }

    /// Writes a column in which most elements equal one constant, or else their predecessor, as
    /// that constant and a list of (run length, difference) exceptions.
    pub fn write_sparse_column(&mut self, values: &[i64]) {
        let Some(&first) = values.first() else { return };
        let change_count = values
            .iter()
            .zip(&values[1..])
            .filter(|(a, b)| a != b)
            .count();
        if change_count == 0 {
            self.write_varint(0);
            return self.write_signed(first);
        }
        let majority = find_majority(values);
        let outlier_count = values.iter().filter(|&&value| value != majority).count();
        let follows_previous = change_count < outlier_count;
        let exception_count = change_count.min(outlier_count);
        let mut expected = if follows_previous { first } else { majority };
        self.write_varint((exception_count as u64) << 1 | u64::from(follows_previous));
        self.write_signed(expected);
        let mut run_start = 0;
        for (index, &value) in values.iter().enumerate() {
            if value != expected {
                self.write_varint((index - run_start) as u64);
                self.write_signed(value.wrapping_sub(expected));
                run_start = index + 1;
                if follows_previous {
                    expected = value;
                }
            }
        }
    }

    /// Writes a number from a distribution that is concentrated near zero.
    #[inline]
    pub fn write_residual(&mut self, value: u64) {
        let bit_count = (u64::BITS - value.leading_zeros()).saturating_sub(TOKEN_BITS);
        self.tokens
            .push(((bit_count << (TOKEN_BITS - 1)) + (value >> bit_count) as u32) as u8);
        self.pending_bits |= u128::from(value & ((1 << bit_count) - 1)) << self.pending_bit_count;
        self.pending_bit_count += bit_count;
        if self.pending_bit_count >= u64::BITS {
            self.bits.extend((self.pending_bits as u64).to_le_bytes());
            self.pending_bits >>= u64::BITS;
            self.pending_bit_count -= u64::BITS;
        }
    }

    /// Appends the compressed streams to `output`.
    pub fn finish(self, output: &mut Vec<u8>) -> io::Result<()> {
        for stream in [&self.structure, &self.tokens] {
            let frame = COMPRESSOR.with_borrow_mut(|compressor| match compressor {
                Some(compressor) => compressor.compress(stream),
                None => compressor
                    .insert(Compressor::new(ZSTD_LEVEL)?)
                    .compress(stream),
            })?;
            let is_compressed = frame.len() < stream.len();
            let stored = if is_compressed { &frame } else { stream };
            push_varint(
                output,
                (stored.len() as u64) << 1 | u64::from(is_compressed),
            );
            output.extend_from_slice(stored);
        }
        output.extend_from_slice(&self.bits);
        let byte_count = self.pending_bit_count.div_ceil(8) as usize;
        output.extend_from_slice(&self.pending_bits.to_le_bytes()[..byte_count]);
        Ok(())
    }
}

/// The decompressed streams of one group.
pub(super) struct Streams {
    structure: Vec<u8>,
    tokens: Vec<u8>,
    bits: Vec<u8>,
}

impl Streams {
    /// Decompresses untrusted `bytes`, allocating at most `MAX_GROUP_STREAM_BYTES` per stream.
    pub fn decompress(bytes: &[u8]) -> io::Result<Self> {
        let mut reader = ByteReader::new(bytes);
        let mut read_stream = || {
            let prefix: usize = reader.read_varint().ok()?;
            let stored = reader.read_bytes(prefix >> 1).ok()?;
            if prefix & 1 == 0 {
                return Some(stored.to_vec());
            }
            let length = zstd::zstd_safe::get_frame_content_size(stored).ok()??;
            let length =
                Some(length as usize).filter(|&length| length <= MAX_GROUP_STREAM_BYTES)?;
            DECOMPRESSOR
                .with_borrow_mut(|context| context.decompress(stored, length))
                .ok()
        };
        let (Some(structure), Some(tokens)) = (read_stream(), read_stream()) else {
            return Err(create_data_error(
                "segment group has a malformed or oversized stream",
            ));
        };
        // The padding lets every read load 16 bytes.
        let bits = [reader.remaining(), &[0; 16]].concat();
        Ok(Self {
            structure,
            tokens,
            bits,
        })
    }

    pub fn create_reader(&self) -> StreamReader<'_> {
        StreamReader {
            structure: ByteReader::new(&self.structure),
            tokens: ByteReader::new(&self.tokens),
            bits: &self.bits,
            bit_index: 0,
        }
    }
}

/// Reads what [`StreamWriter`] wrote, in the same order. No input causes a panic.
pub(super) struct StreamReader<'a> {
    structure: ByteReader<'a>,
    tokens: ByteReader<'a>,
    bits: &'a [u8],
    bit_index: usize,
}

impl StreamReader<'_> {
    pub fn read_varint<T: TryFrom<u64>>(&mut self) -> Result<T> {
        self.structure.read_varint()
    }

    pub fn read_signed(&mut self) -> Result<i64> {
        self.read_varint().map(decode_zigzag)
    }

    pub fn read_sparse_column(&mut self, length: usize) -> Result<Vec<i64>> {
        let mut values = Vec::with_capacity(length);
        if length == 0 {
            return Ok(values);
        }
        let prefix: u64 = self.read_varint()?;
        let mut expected = self.read_signed()?;
        for _ in 0..prefix >> 1 {
            let run_length: usize = self.read_varint()?;
            if run_length >= length - values.len() {
                return Err(Error::Malformed);
            }
            values.resize(values.len() + run_length, expected);
            let value = expected.wrapping_add(self.read_signed()?);
            values.push(value);
            if prefix & 1 == 1 {
                expected = value;
            }
        }
        values.resize(length, expected);
        Ok(values)
    }

    pub fn read_residuals(&mut self, count: usize) -> Result<Vec<u64>> {
        let tokens = self.tokens.read_bytes(count)?;
        let mut residuals = Vec::with_capacity(count);
        for &token in tokens {
            let bit_count = u32::from(token >> (TOKEN_BITS - 1)).saturating_sub(1);
            let leading_bits = u32::from(token) - (bit_count << (TOKEN_BITS - 1));
            let word = self
                .bits
                .get(self.bit_index / 8..)
                .and_then(<[u8]>::first_chunk);
            let word = u128::from_le_bytes(*word.ok_or(Error::Truncated)?);
            let low_bits = (word >> (self.bit_index % 8)) as u64 & ((1 << bit_count) - 1);
            self.bit_index += bit_count as usize;
            residuals.push(u64::from(leading_bits) << bit_count | low_bits);
        }
        Ok(residuals)
    }
}

//! Allocation-free byte cursors with canonical LEB128 varints.

use crate::{Error, Result};

/// Maps signed integers of small magnitude to small unsigned integers.
#[inline]
pub const fn encode_zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

/// The inverse of [`encode_zigzag`].
#[inline]
pub const fn decode_zigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

/// The encoded size of `value` as a varint.
#[inline]
pub const fn get_varint_length(value: u64) -> usize {
    (u64::BITS - (value | 1).leading_zeros()).div_ceil(7) as usize
}

/// Passes each byte of the varint of `value` to `write_byte`.
#[inline]
pub fn encode_varint(mut value: u64, mut write_byte: impl FnMut(u8)) {
    while value >= 0x80 {
        write_byte(value as u8 | 0x80);
        value >>= 7;
    }
    write_byte(value as u8);
}

/// Reads from the front of a byte slice. No method panics.
#[derive(Clone, Copy)]
pub struct ByteReader<'a> {
    bytes: &'a [u8],
}

impl<'a> ByteReader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes }
    }

    /// The bytes not yet read.
    #[inline]
    pub fn remaining(&self) -> &'a [u8] {
        self.bytes
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    #[inline]
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.bytes.split_off(..length).ok_or(Error::Truncated)
    }

    #[inline]
    pub fn read_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (array, rest) = self.bytes.split_first_chunk().ok_or(Error::Truncated)?;
        self.bytes = rest;
        Ok(*array)
    }

    #[inline]
    pub fn read_u8(&mut self) -> Result<u8> {
        self.read_array().map(u8::from_le_bytes)
    }

    #[inline]
    pub fn read_u16(&mut self) -> Result<u16> {
        self.read_array().map(u16::from_le_bytes)
    }

    #[inline]
    pub fn read_u32(&mut self) -> Result<u32> {
        self.read_array().map(u32::from_le_bytes)
    }

    #[inline]
    pub fn read_u64(&mut self) -> Result<u64> {
        self.read_array().map(u64::from_le_bytes)
    }

    /// Reads a varint, rejecting padded encodings and values that do not fit `T`.
    #[inline]
    pub fn read_varint<T: TryFrom<u64>>(&mut self) -> Result<T> {
        let (value, length) = match *self.bytes {
            [byte @ ..0x80, ..] => (byte.into(), 1),
            _ => decode_long_varint(self.bytes)?,
        };
        self.bytes = &self.bytes[length..];
        T::try_from(value).map_err(|_| Error::Malformed)
    }
}

/// Returns the varint at the start of `bytes`, whose first byte is not its last, and its length.
#[inline]
fn decode_long_varint(bytes: &[u8]) -> Result<(u64, usize)> {
    const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;
    // A timestamp has six bytes, which one word decodes without a loop.
    if let Some(word) = bytes.first_chunk().copied().map(u64::from_le_bytes)
        && let end_bits @ 1.. = !word & CONTINUATION_BITS
    {
        let length = end_bits.trailing_zeros() as usize / 8 + 1;
        let mut value = word & (end_bits ^ (end_bits - 1)) & !CONTINUATION_BITS;
        value = value & 0x007f_007f_007f_007f | (value & 0x7f00_7f00_7f00_7f00) >> 1;
        value = value & 0x0000_3fff_0000_3fff | (value & 0x3fff_0000_3fff_0000) >> 2;
        value = value & 0x0fff_ffff | (value >> 32) << 28;
        return (value >> (7 * (length - 1)) != 0)
            .then_some((value, length))
            .ok_or(Error::Malformed);
    }
    let mut reader = ByteReader::new(bytes);
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = reader.read_u8()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            if (byte == 0 && shift > 0) || (shift == 63 && byte > 1) {
                break;
            }
            return Ok((value, bytes.len() - reader.bytes.len()));
        }
    }
    Err(Error::Malformed)
}

/// Appends to a byte slice. Every write panics if the slice is too short, so callers size it first.
pub struct ByteWriter<'a> {
    bytes: &'a mut [u8],
    length: usize,
}

impl<'a> ByteWriter<'a> {
    #[inline]
    pub fn new(bytes: &'a mut [u8]) -> Self {
        Self { bytes, length: 0 }
    }

    /// The bytes written so far.
    #[inline]
    pub fn written(&self) -> &[u8] {
        &self.bytes[..self.length]
    }

    /// The number of bytes written so far.
    #[inline]
    pub fn offset(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn write_bytes(&mut self, bytes: &[u8]) {
        self.bytes[self.length..self.length + bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }

    #[inline]
    pub fn write_u8(&mut self, value: u8) {
        self.write_bytes(&[value]);
    }

    #[inline]
    pub fn write_varint(&mut self, value: u64) {
        encode_varint(value, |byte| self.write_u8(byte));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With further bytes a varint is decoded as one word, and without them byte by byte.
    #[test]
    fn varint_of_every_length_is_read_alike_with_and_without_further_bytes() {
        let patterns = [u64::MAX, 1 << 63, 0xd1b5_4a32_d192_ed03];
        for value in (0..u64::BITS).flat_map(|shift| patterns.map(|bits| bits >> shift)) {
            let length = get_varint_length(value);
            for (filler, further_count) in [(0, 0), (0, 9), (0xff, 9)] {
                let mut buffer = [filler; 20];
                ByteWriter::new(&mut buffer).write_varint(value);
                let mut reader = ByteReader::new(&buffer[..length + further_count]);
                assert_eq!(reader.read_varint(), Ok(value));
                assert_eq!(reader.remaining().len(), further_count);
                (buffer[length - 1], buffer[length]) = (buffer[length - 1] | 0x80, 0);
                let mut padded = ByteReader::new(&buffer[..length + 1 + further_count]);
                assert_eq!(padded.read_varint::<u64>(), Err(Error::Malformed));
            }
        }
    }
}

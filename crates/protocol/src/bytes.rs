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
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.read_u8()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                if (byte == 0 && shift > 0) || (shift == 63 && byte > 1) {
                    break;
                }
                return T::try_from(value).map_err(|_| Error::Malformed);
            }
        }
        Err(Error::Malformed)
    }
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

//! The canonical encoding of a reading's clock error and values.
//!
//! The first byte holds the clock error class in its high nibble and the form in its low nibble.
//! Each payload has exactly one encoding, so byte equality is value equality.

use crate::bytes::{ByteReader, ByteWriter, decode_zigzag, encode_zigzag};
use crate::{Decimal, Error, MAX_SCALE, Result};

/// The largest number of channels in a reading.
pub const MAX_CHANNELS: usize = 16;
/// The largest encoded payload: form, skipped count, channel count and the channels.
pub const MAX_PAYLOAD_BYTES: usize = 1 + 5 + 1 + MAX_CHANNELS * 11;

/// Forms up to this one are a single value with that scale.
pub(crate) const MAX_SHORT_SCALE: u8 = 11;
const FORM_MISSING: u8 = 12;
const FORM_CLOSING: u8 = 13;
const FORM_GENERAL: u8 = 14;
const SCALE_MISSING: u8 = 0xff;
/// The skipped count that, with only missing values, reports that the enclosure was opened.
pub const TAMPER_MARK: u32 = u32::MAX;

/// An upper bound on the size of the sensor's clock interval, as a power of two.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct ClockError(u8);

impl ClockError {
    /// The sensor has no bound on its clock.
    pub const UNKNOWN: Self = Self(15);
    const MIN_BITS: u32 = 7;

    /// Rounds `error_ms` up to a power of two from 128 ms to 2^21 ms; above that it is unknown.
    #[inline]
    pub fn from_ms(error_ms: u64) -> Self {
        let bits = u64::BITS - error_ms.saturating_sub(1).leading_zeros();
        Self(bits.saturating_sub(Self::MIN_BITS).min(15) as u8)
    }

    /// The bound in milliseconds, or `None` if the clock is unknown.
    #[inline]
    pub fn to_ms(self) -> Option<u64> {
        (self != Self::UNKNOWN).then(|| 1 << (u32::from(self.0) + Self::MIN_BITS))
    }
}

/// The clock error of an encoded payload, or `None` if the clock was unknown.
#[inline]
pub fn get_clock_error_ms(payload: &[u8]) -> Option<u64> {
    ClockError(payload.first()? >> 4).to_ms()
}

/// Whether the Unix second `received_s` starts 2 s or more before `timestamp_ms`, which is then no lower
/// bound on the reading's time. The margin is the default clock tolerance.
#[inline]
pub fn is_premature_receipt(timestamp_ms: u64, received_s: u32) -> bool {
    timestamp_ms >= (u64::from(received_s) + 2) * 1000
}

/// Whether an encoded payload is valid and [`Payload::is_tamper`].
#[inline]
pub fn is_tamper_payload(payload: &[u8]) -> bool {
    decode_general_form(payload).is_some_and(|payload| payload.is_tamper())
}

/// The [`Payload::skipped_count`] of an encoded payload, or 0 if it is invalid or a tamper report.
#[inline]
pub fn count_skipped_samples(payload: &[u8]) -> u32 {
    (decode_general_form(payload).filter(|payload| !payload.is_tamper()))
        .map_or(0, |payload| payload.skipped_count)
}

/// Only [`FORM_GENERAL`] has a skipped count, so the usual payload needs no decoding.
#[inline(always)]
fn decode_general_form(payload: &[u8]) -> Option<Payload<'_>> {
    (payload.first()? & 0x0f == FORM_GENERAL).then(|| Payload::decode(payload).ok())?
}

/// An encoded payload on the stack. Dereferences to its bytes.
#[derive(Clone)]
pub struct PayloadBuffer {
    bytes: [u8; MAX_PAYLOAD_BYTES],
    length: usize,
}

impl Default for PayloadBuffer {
    fn default() -> Self {
        Self {
            bytes: [0; MAX_PAYLOAD_BYTES],
            length: 0,
        }
    }
}

impl core::ops::Deref for PayloadBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

/// A validated view of an encoded payload.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Payload<'a> {
    first_byte: u8,
    channel_count: u8,
    skipped_count: u32,
    channels: &'a [u8],
}

impl<'a> Payload<'a> {
    /// Encodes a reading. `None` is a missing value. Empty `values` make a closing block, which
    /// carries no `skipped_count`.
    #[inline]
    pub fn encode(
        clock_error: ClockError,
        skipped_count: u32,
        values: &[Option<Decimal>],
    ) -> Result<PayloadBuffer> {
        let mut buffer = PayloadBuffer::default();
        Self::encode_into(clock_error, skipped_count, values, &mut buffer)?;
        Ok(buffer)
    }

    /// Like [`Self::encode`], but overwrites `buffer`, which is several times faster in a loop.
    #[inline]
    pub fn encode_into(
        clock_error: ClockError,
        skipped_count: u32,
        values: &[Option<Decimal>],
        buffer: &mut PayloadBuffer,
    ) -> Result<()> {
        let (form, zigzag) = match (values, skipped_count) {
            ([], _) => (FORM_CLOSING, 0),
            ([None], 0) => (FORM_MISSING, 0),
            ([Some(value)], 0) if value.scale <= MAX_SHORT_SCALE => {
                (value.scale, encode_zigzag(value.mantissa))
            }
            _ => return Self::encode_general(clock_error, skipped_count, values, buffer),
        };
        buffer.bytes[0] = clock_error.0 << 4 | form;
        buffer.bytes[1..9].copy_from_slice(&zigzag.to_le_bytes());
        buffer.length = 9 - zigzag.leading_zeros() as usize / 8;
        Ok(())
    }

    fn encode_general(
        clock_error: ClockError,
        skipped_count: u32,
        values: &[Option<Decimal>],
        buffer: &mut PayloadBuffer,
    ) -> Result<()> {
        if values.len() > MAX_CHANNELS {
            return Err(Error::TooManyChannels);
        }
        if values.iter().flatten().any(|value| value.scale > MAX_SCALE) {
            return Err(Error::DecimalOutOfRange);
        }
        let mut writer = ByteWriter::new(&mut buffer.bytes);
        writer.write_u8(clock_error.0 << 4 | FORM_GENERAL);
        writer.write_varint(skipped_count.into());
        writer.write_u8(values.len() as u8);
        for value in values {
            writer.write_u8(value.map_or(SCALE_MISSING, |value| value.scale));
            if let Some(value) = value {
                writer.write_varint(encode_zigzag(value.mantissa));
            }
        }
        buffer.length = writer.offset();
        Ok(())
    }

    /// Validates `bytes`, rejecting every encoding that [`Self::encode`] does not produce.
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Result<Self> {
        let (&first_byte, channels) = bytes.split_first().ok_or(Error::Truncated)?;
        let channel_count = match first_byte & 0x0f {
            0..=MAX_SHORT_SCALE if channels.len() <= 8 && channels.last() != Some(&0) => 1,
            FORM_MISSING if channels.is_empty() => 1,
            FORM_CLOSING if channels.is_empty() => 0,
            FORM_GENERAL => return Self::decode_general(first_byte, channels),
            _ => return Err(Error::Malformed),
        };
        Ok(Self {
            first_byte,
            channel_count,
            skipped_count: 0,
            channels,
        })
    }

    fn decode_general(first_byte: u8, bytes: &'a [u8]) -> Result<Self> {
        let mut reader = ByteReader::new(bytes);
        let skipped_count = reader.read_varint()?;
        let channel_count = reader.read_u8()?;
        let channels = reader.remaining();
        if !(1..=MAX_CHANNELS).contains(&channel_count.into()) {
            return Err(Error::Malformed);
        }
        let mut last_value = None;
        for _ in 0..channel_count {
            last_value = read_channel(&mut reader)?;
        }
        let has_short_form = channel_count == 1
            && skipped_count == 0
            && last_value.is_none_or(|value| value.scale <= MAX_SHORT_SCALE);
        if has_short_form || !reader.is_empty() {
            return Err(Error::Malformed);
        }
        Ok(Self {
            first_byte,
            channel_count,
            skipped_count,
            channels,
        })
    }

    pub fn clock_error(&self) -> ClockError {
        ClockError(self.first_byte >> 4)
    }

    /// The number of samples skipped since the previous report, for lack of buffer space.
    pub fn skipped_count(&self) -> u32 {
        self.skipped_count
    }

    /// Whether the reading reports that the sensor's enclosure was opened. Its
    /// [`Self::skipped_count`] is then [`TAMPER_MARK`] and counts nothing.
    pub fn is_tamper(&self) -> bool {
        self.skipped_count == TAMPER_MARK && self.values().all(|value| value.is_none())
    }

    /// Whether the block only closes witness windows and has no values.
    pub fn is_closing(&self) -> bool {
        self.channel_count == 0
    }

    /// The channels in order. `None` is a missing value.
    #[inline]
    pub fn values(&self) -> Values<'a> {
        Values {
            form: self.first_byte & 0x0f,
            remaining_count: self.channel_count,
            reader: ByteReader::new(self.channels),
        }
    }
}

fn read_channel(reader: &mut ByteReader<'_>) -> Result<Option<Decimal>> {
    match reader.read_u8()? {
        SCALE_MISSING => Ok(None),
        scale @ 0..=MAX_SCALE => Ok(Some(Decimal::new(
            decode_zigzag(reader.read_varint()?),
            scale,
        ))),
        _ => Err(Error::Malformed),
    }
}

/// The iterator of [`Payload::values`].
#[derive(Clone)]
pub struct Values<'a> {
    form: u8,
    remaining_count: u8,
    reader: ByteReader<'a>,
}

impl Iterator for Values<'_> {
    type Item = Option<Decimal>;

    #[inline]
    fn next(&mut self) -> Option<Option<Decimal>> {
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        match self.form {
            FORM_GENERAL => read_channel(&mut self.reader).ok(),
            FORM_MISSING => Some(None),
            scale => {
                let bytes = self.reader.remaining().iter().rev();
                let zigzag = bytes.fold(0, |value, &byte| value << 8 | u64::from(byte));
                Some(Some(Decimal::new(decode_zigzag(zigzag), scale)))
            }
        }
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        let count = self.remaining_count.into();
        (count, Some(count))
    }
}

impl ExactSizeIterator for Values<'_> {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_general_form_skips_samples_or_reports_tampering() {
        let value = Some(Decimal::new(197, 1));
        for (skipped_count, value, expected) in [
            (0, value, (0, false)),
            (3, value, (3, false)),
            (TAMPER_MARK, None, (0, true)),
        ] {
            let payload = Payload::encode(ClockError::UNKNOWN, skipped_count, &[value]).unwrap();
            let actual = (count_skipped_samples(&payload), is_tamper_payload(&payload));
            assert_eq!(actual, expected);
        }
        assert_eq!(count_skipped_samples(&[FORM_GENERAL, 3]), 0);
    }
}

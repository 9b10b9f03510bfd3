//! The canonical encoding of one sensor's readings with their receive times.
//!
//! A leaf is the sensor id (4 bytes, big-endian) followed by, for each reading, the LEB128
//! integers `index delta`, `zigzag(timestamp delta of delta)`, `zigzag(received_s delta)` and
//! `payload length`, and then the payload.

use pastnet_protocol::bytes::{ByteReader, decode_zigzag, encode_varint, encode_zigzag};
use pastnet_protocol::{MAX_PAYLOAD_BYTES, ReadingRef, SensorId};

use crate::{Error, Result};

/// The `received_s` of a reading that is held without a certificate.
pub const UNCERTIFIED: u32 = 0;
/// The `received_s` of an uncertified reading whose window failed the lister's witness check.
pub const WITNESS_MISMATCH: u32 = 1;

/// Returns the sensor that `leaf` names, without validating the leaf.
pub fn get_leaf_sensor(leaf: &[u8]) -> Option<SensorId> {
    leaf.first_chunk()
        .map(|bytes| SensorId(u32::from_be_bytes(*bytes)))
}

/// Iterates over the readings of `leaf`, each with its `received_s`, without validating their order.
/// The iterator ends at a malformed entry.
pub fn list_leaf_entries(leaf: &[u8]) -> LeafIterator<'_> {
    LeafIterator {
        remaining: leaf.get(size_of::<SensorId>()..).unwrap_or_default(),
        predecessor: Predecessor::default(),
    }
}

/// Returns the leaf of `entries`: readings in ascending order, each with its `received_s`.
pub fn encode_leaf_entries<'a>(
    sensor: SensorId,
    entries: impl IntoIterator<Item = (ReadingRef<'a>, u32)>,
) -> Vec<u8> {
    let mut leaf = LeafWriter::new(sensor);
    (entries.into_iter()).for_each(|(reading, received_s)| leaf.push(reading, received_s));
    leaf.finish()
}

/// Returns whether `received_s` is a time, as opposed to one of the two markers.
#[inline]
pub fn is_certified(received_s: u32) -> bool {
    received_s > WITNESS_MISMATCH
}

/// The values that the next entry is encoded against.
#[derive(Clone, Copy, Debug, Default)]
struct Predecessor {
    index: u32,
    timestamp_ms: u64,
    step_ms: u64,
    received_s: u32,
}

/// Encodes a leaf.
#[derive(Clone, Debug)]
pub struct LeafWriter {
    bytes: Vec<u8>,
    predecessor: Predecessor,
}

impl LeafWriter {
    /// Starts an empty leaf of `sensor`.
    pub fn new(sensor: SensorId) -> Self {
        Self::with_buffer(sensor, Vec::with_capacity(64))
    }

    /// Starts an empty leaf of `sensor` that reuses the allocation of `buffer`.
    pub fn with_buffer(sensor: SensorId, mut buffer: Vec<u8>) -> Self {
        buffer.clear();
        buffer.extend_from_slice(&sensor.0.to_be_bytes());
        Self {
            bytes: buffer,
            predecessor: Predecessor::default(),
        }
    }

    /// Appends a reading. Readings must be pushed in strictly ascending order of (index,
    /// timestamp, payload); otherwise [`LeafRef::parse`] rejects the result.
    #[inline(always)]
    pub fn push(&mut self, reading: ReadingRef<'_>, received_s: u32) {
        let previous = self.predecessor;
        let step_ms = reading.timestamp_ms.wrapping_sub(previous.timestamp_ms);
        let fields = [
            u64::from(reading.index.wrapping_sub(previous.index)),
            encode_zigzag(step_ms.wrapping_sub(previous.step_ms) as i64),
            encode_zigzag(i64::from(received_s) - i64::from(previous.received_s)),
            reading.payload.len() as u64,
        ];
        let is_short = fields[0] | fields[1] | fields[2] < 0x80;
        let [f0, f1, f2, f3] = fields.map(|field| field as u8);
        // A call to `memcpy` costs more than the rest of this function, and most entries are short.
        match *reading.payload {
            [a, b] if is_short => self.bytes.extend_from_slice(&[f0, f1, f2, f3, a, b]),
            [a, b, c] if is_short => self.bytes.extend_from_slice(&[f0, f1, f2, f3, a, b, c]),
            [a, b, c, d] if is_short => self.bytes.extend_from_slice(&[f0, f1, f2, f3, a, b, c, d]),
            _ => {
                (fields.into_iter()).for_each(|field| push_varint(&mut self.bytes, field));
                self.bytes.extend_from_slice(reading.payload);
            }
        }
        self.predecessor = Predecessor {
            index: reading.index,
            timestamp_ms: reading.timestamp_ms,
            step_ms,
            received_s,
        };
    }

    /// Returns whether no reading has been pushed.
    pub fn is_empty(&self) -> bool {
        self.bytes.len() == size_of::<SensorId>()
    }

    /// Returns the encoding of the readings pushed so far.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the encoded leaf.
    pub fn finish(self) -> Vec<u8> {
        self.bytes
    }
}

/// A leaf whose encoding has been validated.
#[derive(Clone, Copy, Debug)]
pub struct LeafRef<'a> {
    sensor: SensorId,
    entries: &'a [u8],
    reading_count: usize,
    is_certifiable: bool,
}

impl<'a> LeafRef<'a> {
    /// Validates `bytes`: minimal integers, bounded payloads and strictly ascending readings.
    pub fn parse(bytes: &'a [u8]) -> Result<Self> {
        let (sensor, entries) = bytes
            .split_first_chunk()
            .ok_or_else(|| Error::malformed("leaf", "the sensor id is truncated"))?;
        let sensor = SensorId(u32::from_be_bytes(*sensor));
        let mut leaf = Self {
            sensor,
            entries,
            reading_count: 0,
            is_certifiable: true,
        };
        let mut iterator = leaf.iter();
        let mut previous: Option<ReadingRef<'_>> = None;
        while !iterator.remaining.is_empty() {
            let reject = |cause| {
                Error::malformed("leaf", format!("entry {} is {cause}", leaf.reading_count))
            };
            let (reading, received_s) = iterator
                .next()
                .ok_or_else(|| reject("truncated or not canonical"))?;
            if let Some(previous) = previous.filter(|previous| previous.index == reading.index) {
                if (previous.timestamp_ms, previous.payload)
                    >= (reading.timestamp_ms, reading.payload)
                {
                    return Err(reject("out of order"));
                }
                leaf.is_certifiable = false;
            }
            leaf.is_certifiable &= is_certified(received_s);
            leaf.reading_count += 1;
            previous = Some(reading);
        }
        Ok(leaf)
    }

    /// Returns the sensor that took the readings.
    pub fn sensor(&self) -> SensorId {
        self.sensor
    }

    /// Returns the number of readings.
    pub fn len(&self) -> usize {
        self.reading_count
    }

    /// Returns whether the leaf holds no reading.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns whether indices are distinct and every reading has a receive time, as testimony
    /// and seals require.
    pub fn is_certifiable(&self) -> bool {
        self.is_certifiable
    }

    /// Iterates over the readings, each with its `received_s`.
    pub fn iter(&self) -> LeafIterator<'a> {
        LeafIterator {
            remaining: self.entries,
            predecessor: Predecessor::default(),
        }
    }
}

/// The readings of a [`LeafRef`], each with its `received_s`.
#[derive(Clone, Debug)]
pub struct LeafIterator<'a> {
    remaining: &'a [u8],
    predecessor: Predecessor,
}

impl LeafIterator<'_> {
    #[inline(always)]
    fn read_fields(&mut self) -> Option<[u64; 4]> {
        let (fields, remaining) = self.remaining.split_first_chunk::<4>()?;
        if u32::from_ne_bytes(*fields) & 0x8080_8080 == 0 {
            self.remaining = remaining;
            return Some(fields.map(u64::from));
        }
        Some([
            self.read_field()?,
            self.read_field()?,
            self.read_field()?,
            self.read_field()?,
        ])
    }

    /// The first two entries of a leaf have long fields, and most leaves that a follower reads are short.
    #[inline(always)]
    fn read_field(&mut self) -> Option<u64> {
        if let Some(byte @ ..0x80) = self.remaining.first() {
            self.remaining = &self.remaining[1..];
            return Some((*byte).into());
        }
        let mut value = 0;
        for (index, &byte) in self.remaining.iter().take(8).enumerate() {
            value |= u64::from(byte & 0x7f) << (7 * index);
            if byte < 0x80 {
                self.remaining = &self.remaining[index + 1..];
                return (byte != 0).then_some(value);
            }
        }
        let mut reader = ByteReader::new(self.remaining);
        let value = reader.read_varint().ok()?;
        self.remaining = reader.remaining();
        Some(value)
    }
}

impl<'a> Iterator for LeafIterator<'a> {
    type Item = (ReadingRef<'a>, u32);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let [index_delta, step_delta, received_delta, payload_length] = self.read_fields()?;
        if payload_length > MAX_PAYLOAD_BYTES as u64 {
            return None;
        }
        let (payload, remaining) = self.remaining.split_at_checked(payload_length as usize)?;
        self.remaining = remaining;
        let previous = self.predecessor;
        let index = previous
            .index
            .checked_add(u32::try_from(index_delta).ok()?)?;
        let step_ms = previous
            .step_ms
            .wrapping_add_signed(decode_zigzag(step_delta));
        let timestamp_ms = previous.timestamp_ms.wrapping_add(step_ms);
        let received_s =
            i64::from(previous.received_s).checked_add(decode_zigzag(received_delta))?;
        let received_s = u32::try_from(received_s).ok()?;
        self.predecessor = Predecessor {
            index,
            timestamp_ms,
            step_ms,
            received_s,
        };
        Some((
            ReadingRef {
                index,
                timestamp_ms,
                payload,
            },
            received_s,
        ))
    }
}

/// Appends `value` as an unsigned LEB128 varint.
#[inline]
pub fn push_varint(output: &mut Vec<u8>, value: u64) {
    encode_varint(value, |byte| output.push(byte));
}

//! Runs: up to 256 readings of one sensor under a single witness per slot.
//!
//! A run holds all that its witnesses cover, so a notary checks it with one guess and without any
//! other block. Its indices ascend, but need not be consecutive. Each reading after the first is a
//! bit-packed difference from its predecessor. A sensor stores a run in the form in which it sends it.

use crate::bytes::{ByteReader, ByteWriter, decode_zigzag, encode_varint, encode_zigzag};
use crate::payload::MAX_SHORT_SCALE;
use crate::{
    Error, MAX_PAYLOAD_BYTES, MAX_TIMESTAMP_MS, Payload, ReadingRef, Result, WindowLayout,
};

/// The largest run. Its frame still fits in [`crate::MAX_FRAGMENTED_BYTES`].
pub const MAX_RUN_BYTES: usize = 640;
/// The width of the signed difference in the entries whose code is 0 and 1.
const DIFFERENCE_BITS: [u32; 2] = [3, 6];
const CODE_CHANGED_BYTES: u32 = 2;
const CODE_GENERAL: u32 = 3;
const STEP_WIDTH_BITS: u32 = 6;
/// A [`RunExtension`] of either kind, with the longest payload.
const MAX_EXTENSION_BYTES: usize = 20 + MAX_PAYLOAD_BYTES * 9 / 8;

/// A view of a run. Only [`Self::parse`] checks its entries.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    bytes: &'a [u8],
    first: ReadingRef<'a>,
    /// The offset of the entry count, which the witnesses follow.
    count_offset: usize,
    entries_offset: usize,
}

/// The last decoded reading, against which the next entry is encoded.
struct Context {
    index: u32,
    timestamp_ms: u64,
    interval_ms: u64,
    /// The width of each entry's count of omitted indices.
    step_bits: u32,
    payload: [u8; MAX_PAYLOAD_BYTES],
    payload_length: usize,
    bit_offset: usize,
}

/// The bytes that add one reading to a run, or start a run.
pub struct RunExtension {
    bytes: [u8; MAX_EXTENSION_BYTES],
    bit_offset: usize,
    /// The offset in the run of the first of `bytes`.
    offset: usize,
    count_offset: usize,
    witness_bytes: usize,
}

impl<'a> Run<'a> {
    /// Validates all of `bytes`: indices ascend, timestamps do not decrease and are at most
    /// [`MAX_TIMESTAMP_MS`], and payloads are valid.
    pub fn parse(bytes: &'a [u8], layout: &WindowLayout) -> Result<Self> {
        let run = Self::parse_header(bytes, layout)?;
        let mut context = run.decode_entries(|_| {})?;
        let entries = &bytes[run.entries_offset..];
        let padding_bits = 8 * entries.len() - context.bit_offset;
        (padding_bits < 8 && context.read_bits(entries, padding_bits as u32)? == 0)
            .then_some(run)
            .ok_or(Error::Malformed)
    }

    /// Like [`Self::parse`] for `bytes` that were validated before.
    pub fn parse_header(bytes: &'a [u8], layout: &WindowLayout) -> Result<Self> {
        let mut reader = ByteReader::new(bytes);
        let (index, timestamp_ms) = (reader.read_u32()?, reader.read_varint()?);
        let payload_length = reader.read_u8()?;
        let payload = reader.read_bytes(payload_length.into())?;
        let count_offset = bytes.len() - reader.remaining().len();
        let entries_offset = count_offset + 1 + layout.get_all_witness_bytes();
        let is_valid = payload.len() <= MAX_PAYLOAD_BYTES
            && (entries_offset..=MAX_RUN_BYTES).contains(&bytes.len());
        let first = ReadingRef {
            index,
            timestamp_ms,
            payload,
        };
        (is_valid.then_some(Self {
            bytes,
            first,
            count_offset,
            entries_offset,
        }))
        .ok_or(Error::Malformed)
    }

    pub fn as_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    pub fn first_reading(&self) -> ReadingRef<'a> {
        self.first
    }

    pub fn reading_count(&self) -> usize {
        1 + usize::from(self.bytes[self.count_offset])
    }

    /// The XOR of all readings' tags for each slot, concatenated in slot order.
    fn witnesses(&self) -> &'a [u8] {
        &self.bytes[self.count_offset + 1..self.entries_offset]
    }

    /// The witness of `slot`, as [`WindowLayout::read_witness`] returns it.
    pub fn get_witness(&self, slot: u8, layout: &WindowLayout) -> u128 {
        layout.read_witness(
            &self.witnesses()[usize::from(slot) * usize::from(layout.witness_length)..],
        )
    }

    /// Calls `use_reading` for each reading in order.
    pub fn for_each_reading(&self, use_reading: impl FnMut(ReadingRef<'_>)) {
        // `parse` has decoded the entries already.
        let _ = self.decode_entries(use_reading);
    }

    /// The index and the timestamp of the last reading.
    pub fn find_last_reading(&self) -> (u32, u64) {
        let mut last = (0, 0);
        self.for_each_reading(|reading| last = (reading.index, reading.timestamp_ms));
        last
    }

    /// Encodes `reading` as the next entry. `get_step_bits` gives the least width of the count of omitted
    /// indices, from the interval. Returns `None` if the run is full, or `reading` does not follow it.
    pub fn encode_extension(
        &self,
        reading: &ReadingRef<'_>,
        get_step_bits: impl FnOnce(u64) -> u32,
    ) -> Option<RunExtension> {
        self.bytes[self.count_offset].checked_add(1)?;
        let context = self.decode_entries(|_| {}).ok()?;
        let mut extension = RunExtension {
            bytes: [0; _],
            bit_offset: context.bit_offset % 8,
            offset: self.entries_offset + context.bit_offset / 8,
            count_offset: self.count_offset,
            witness_bytes: self.witnesses().len(),
        };
        extension.bytes[0] = self.bytes.get(extension.offset).copied().unwrap_or(0);
        let omitted_count = reading.index.checked_sub(context.index)?.checked_sub(1)?;
        let interval_ms = reading.timestamp_ms.checked_sub(context.timestamp_ms)?;
        let step_bits = (u32::BITS - omitted_count.leading_zeros())
            .max(get_step_bits(interval_ms))
            .min(u32::BITS);
        extension.write_entry(&context, reading.payload, interval_ms, step_bits);
        extension.write_bits(omitted_count.into(), step_bits);
        (extension.get_run_length() <= MAX_RUN_BYTES).then_some(extension)
    }

    fn decode_entries(&self, mut use_reading: impl FnMut(ReadingRef<'_>)) -> Result<Context> {
        let mut context = Context {
            index: self.first.index,
            timestamp_ms: self.first.timestamp_ms,
            interval_ms: 0,
            step_bits: 0,
            payload: [0; _],
            payload_length: self.first.payload.len(),
            bit_offset: 0,
        };
        context.payload[..self.first.payload.len()].copy_from_slice(self.first.payload);
        for reading_number in 0..self.reading_count() {
            if reading_number > 0 {
                context.read_entry(&self.bytes[self.entries_offset..])?;
            }
            Payload::decode(context.payload())?;
            if context.timestamp_ms > MAX_TIMESTAMP_MS {
                return Err(Error::Malformed);
            }
            use_reading(ReadingRef {
                index: context.index,
                timestamp_ms: context.timestamp_ms,
                payload: context.payload(),
            });
        }
        Ok(context)
    }
}

/// The mantissa of a valid `payload` that is a single value in the short form.
fn get_short_mantissa(payload: &[u8]) -> Option<i64> {
    let (first_byte, tail) = payload.split_first()?;
    let zigzag = (tail.iter().rev()).fold(0, |value, &byte| value << 8 | u64::from(byte));
    (first_byte & 0x0f <= MAX_SHORT_SCALE).then(|| decode_zigzag(zigzag))
}

impl Context {
    fn payload(&self) -> &[u8] {
        &self.payload[..self.payload_length]
    }

    fn read_bits(&mut self, entries: &[u8], count: u32) -> Result<u64> {
        (0..count).try_fold(0, |value, bit| {
            let byte = entries.get(self.bit_offset / 8).ok_or(Error::Truncated)?;
            let value = value | u64::from(byte >> (self.bit_offset % 8) & 1) << bit;
            self.bit_offset += 1;
            Ok(value)
        })
    }

    fn read_varint(&mut self, entries: &[u8]) -> Result<u64> {
        let mut bytes = [0; 10];
        for byte in &mut bytes {
            *byte = self.read_bits(entries, 8)? as u8;
            if *byte < 0x80 {
                break;
            }
        }
        ByteReader::new(&bytes).read_varint()
    }

    fn read_entry(&mut self, entries: &[u8]) -> Result<()> {
        let mut code = 0;
        while code < CODE_GENERAL && self.read_bits(entries, 1)? == 1 {
            code += 1;
        }
        match code {
            CODE_GENERAL => self.read_general_entry(entries)?,
            CODE_CHANGED_BYTES => {
                for offset in 1..self.payload_length {
                    if self.read_bits(entries, 1)? == 1 {
                        self.payload[offset] = self.read_bits(entries, 8)? as u8;
                    }
                }
            }
            _ => {
                let difference = self.read_bits(entries, DIFFERENCE_BITS[code as usize])?;
                let mantissa = get_short_mantissa(self.payload())
                    .and_then(|mantissa| mantissa.checked_add(decode_zigzag(difference)));
                let zigzag = encode_zigzag(mantissa.ok_or(Error::Malformed)?);
                self.payload[1..9].copy_from_slice(&zigzag.to_le_bytes());
                self.payload_length = 9 - zigzag.leading_zeros() as usize / 8;
            }
        }
        let index = u64::from(self.index) + 1 + self.read_bits(entries, self.step_bits)?;
        self.index = index.try_into().map_err(|_| Error::Malformed)?;
        self.timestamp_ms = self.timestamp_ms.saturating_add(self.interval_ms);
        Ok(())
    }

    fn read_general_entry(&mut self, entries: &[u8]) -> Result<()> {
        if self.read_bits(entries, 1)? == 1 {
            self.interval_ms = self.read_varint(entries)?;
            self.step_bits = self.read_bits(entries, STEP_WIDTH_BITS)? as u32;
        }
        let payload_length = self.read_bits(entries, 8)? as usize;
        if payload_length > MAX_PAYLOAD_BYTES || self.step_bits > u32::BITS {
            return Err(Error::Malformed);
        }
        for offset in 0..payload_length {
            self.payload[offset] = self.read_bits(entries, 8)? as u8;
        }
        self.payload_length = payload_length;
        Ok(())
    }
}

impl RunExtension {
    /// Encodes a run that has only `reading`.
    pub fn start_run(reading: &ReadingRef<'_>, layout: &WindowLayout) -> Self {
        let mut bytes = [0; _];
        let mut writer = ByteWriter::new(&mut bytes);
        // With a fixed width, the size of a run does not depend on the number of omitted readings.
        writer.write_bytes(&reading.index.to_le_bytes());
        writer.write_varint(reading.timestamp_ms);
        writer.write_u8(reading.payload.len() as u8);
        writer.write_bytes(reading.payload);
        let count_offset = writer.offset();
        Self {
            bytes,
            bit_offset: 8 * count_offset,
            offset: 0,
            count_offset,
            witness_bytes: layout.get_all_witness_bytes(),
        }
    }

    pub fn starts_run(&self) -> bool {
        self.offset == 0
    }

    /// The length of the run with this extension.
    pub fn get_run_length(&self) -> usize {
        (self.offset + self.bit_offset.div_ceil(8)).max(self.count_offset + 1 + self.witness_bytes)
    }

    /// Writes the reading to `run`, which has been padded with zeros to [`Self::get_run_length`].
    /// Returns the offset of the witnesses, to which the caller adds the reading's tags.
    pub fn apply(&self, run: &mut [u8]) -> usize {
        let bytes = &self.bytes[..self.bit_offset.div_ceil(8)];
        run[self.offset..][..bytes.len()].copy_from_slice(bytes);
        run[self.count_offset] += u8::from(!self.starts_run());
        self.count_offset + 1
    }

    fn write_bits(&mut self, value: u64, count: u32) {
        for bit in 0..count {
            self.bytes[self.bit_offset / 8] |= ((value >> bit) as u8 & 1) << (self.bit_offset % 8);
            self.bit_offset += 1;
        }
    }

    /// Writes `code` in unary. The last code needs no terminating 0.
    fn write_code(&mut self, code: u32) {
        self.write_bits((1 << code) - 1, (code + 1).min(CODE_GENERAL));
    }

    fn write_entry(&mut self, context: &Context, payload: &[u8], interval_ms: u64, step_bits: u32) {
        let previous = context.payload();
        let has_same_step = (interval_ms, step_bits) == (context.interval_ms, context.step_bits);
        if has_same_step && payload[0] == previous[0] {
            let difference = (get_short_mantissa(payload).zip(get_short_mantissa(previous)))
                .and_then(|(new, old)| new.checked_sub(old))
                .map_or(u64::MAX, encode_zigzag);
            if let Some(code) = (DIFFERENCE_BITS.iter()).position(|bits| difference >> bits == 0) {
                self.write_code(code as u32);
                return self.write_bits(difference, DIFFERENCE_BITS[code]);
            }
            if payload.len() == previous.len() {
                self.write_code(CODE_CHANGED_BYTES);
                for (&byte, &old_byte) in payload.iter().zip(previous).skip(1) {
                    self.write_bits((byte != old_byte).into(), 1);
                    self.write_bits(byte.into(), 8 * u32::from(byte != old_byte));
                }
                return;
            }
        }
        self.write_code(CODE_GENERAL);
        self.write_bits((!has_same_step).into(), 1);
        if !has_same_step {
            encode_varint(interval_ms, |byte| self.write_bits(byte.into(), 8));
            self.write_bits(step_bits.into(), STEP_WIDTH_BITS);
        }
        self.write_bits(payload.len() as u64, 8);
        (payload.iter()).for_each(|&byte| self.write_bits(byte.into(), 8));
    }
}

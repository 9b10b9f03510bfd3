//! The frames of a save, with their headers in columns. See `journal/half-the-bytes.md`.
//!
//! The bytes are a bit stream and then the frames' remaining bytes. The stream has the number of frames and the
//! columns, in exponential Golomb codes. Each
//! value is relative to the previous frame's, so a list that is sorted by sensor is the shortest.
//!
//! Only the origin checks a link tag and a gap check, so they are decoded as zeros, except for the flag of a split.

use pastnet_evidence::push_varint;
use pastnet_protocol::bytes::{ByteReader, decode_zigzag, encode_zigzag};
use pastnet_protocol::{
    CellId, CompactHeader, Frame, FrameMode, LinkTag, MAX_FRAME_BYTES, SensorId,
};

use crate::frame_list::MAX_LIST_FRAMES;
use crate::packed::{iterate_items, push_item};

/// How a frame's first index and time are stored: [`OPAQUE`], [`COMPACT`] or [`GENERAL`].
const FORM: usize = 0;
const FIRST_BYTE: usize = 1;
const SENSOR: usize = 2;
const KEY_EPOCH: usize = 3;
const INDEX: usize = 4;
const TICK: usize = 5;
const TIMESTAMP: usize = 6;
/// The bytes from the sensor or the packed header to the blocks: their number, and the first of them.
const OPTION_COUNT: usize = 7;
const FIRST_OPTION: usize = 8;
/// The bytes after the first index and time. Witnesses change their number in steps of 8.
const BODY_WORDS: usize = 9;
const BODY_REMAINDER: usize = 10;
/// The first two of them, which hold the payload's length and form.
const FIRST_BODY_BYTE: usize = 11;
const SECOND_BODY_BYTE: usize = 12;
const COLUMN_COUNT: usize = 13;

/// The whole frame is the body.
const OPAQUE: u64 = 0;
const COMPACT: u64 = 1;
const GENERAL: u64 = 2;
/// No value has more bits, and no code reads more at once.
const MAX_VALUE_BITS: u32 = 52;
const TAG_BYTES: usize = size_of::<LinkTag>();
/// The first byte and the sensor of a general frame.
const GENERAL_PREFIX_BYTES: usize = 5;

/// Returns the short form of the packed list `frames`.
pub fn encode_frame_columns(frames: &[u8]) -> Vec<u8> {
    let mut encoder = Encoder::default();
    iterate_items(frames).for_each(|frame| encoder.push_frame(frame));
    let mut writer = BitWriter::default();
    writer.write_code(encoder.columns[FORM].len() as u64, 3);
    for column in &encoder.columns {
        writer.write_column(column);
    }
    writer.write_bits(0, 7);
    [writer.bytes, encoder.remaining].concat()
}

/// Returns the packed list of frames, or `None` if `bytes` are malformed or hold too many.
pub fn decode_frame_columns(bytes: &[u8]) -> Option<Vec<u8>> {
    let mut reader = BitReader { bytes, offset: 0 };
    let frame_count = reader
        .read_code(3)
        .filter(|it| *it <= MAX_LIST_FRAMES as u64)?;
    let mut decoder = Decoder::default();
    for column in &mut decoder.columns {
        *column = reader.read_column()?.into_iter();
    }
    let mut remaining = ByteReader::new(&bytes[reader.offset.div_ceil(8)..]);
    let (mut frames, mut frame) = (Vec::with_capacity(3 * bytes.len()), Vec::new());
    for _ in 0..frame_count {
        frame.clear();
        decoder.read_frame(&mut remaining, &mut frame)?;
        push_item(&mut frames, &frame);
    }
    remaining.is_empty().then_some(frames)
}

#[derive(Default)]
struct Encoder {
    /// The differences. A frame has a value only in the columns of its form.
    columns: [Vec<u64>; COLUMN_COUNT],
    previous: [u64; COLUMN_COUNT],
    remaining: Vec<u8>,
}

impl Encoder {
    fn push_value(&mut self, column: usize, value: u64) {
        let previous = std::mem::replace(&mut self.previous[column], value);
        self.columns[column].push(match column {
            SENSOR => (value as u32).wrapping_sub(previous as u32).into(),
            FIRST_OPTION | FIRST_BODY_BYTE | SECOND_BODY_BYTE => value ^ previous,
            _ => encode_zigzag(value.wrapping_sub(previous) as i64),
        });
    }

    /// Puts the first of `bytes` in `columns`, one in each.
    fn push_bytes(&mut self, columns: &[usize], bytes: &[u8]) {
        (columns.iter().zip(bytes))
            .for_each(|(column, byte)| self.push_value(*column, (*byte).into()));
        self.remaining.extend(bytes.iter().skip(columns.len()));
    }

    fn push_frame(&mut self, bytes: &[u8]) {
        let (form, body) = self.push_header(bytes).unwrap_or((OPAQUE, bytes));
        self.push_value(FORM, form);
        self.push_value(BODY_WORDS, body.len() as u64 / 8);
        self.push_value(BODY_REMAINDER, body.len() as u64 % 8);
        self.push_bytes(get_body_columns(form), body);
    }

    /// Returns the form and the body, or `None` without a change if the frame is opaque.
    fn push_header<'a>(&mut self, bytes: &'a [u8]) -> Option<(u64, &'a [u8])> {
        let frame = Frame::parse(bytes)
            .ok()
            .filter(|it| it.run_bytes().is_none())?;
        let options_end = bytes.len() - TAG_BYTES - frame.block_bytes().len();
        let (form, body, options_start) = match CompactHeader::split(bytes) {
            Some((header, rest)) => {
                self.push_value(KEY_EPOCH, header.key_epoch.into());
                self.push_value(INDEX, header.index.into());
                self.push_value(TICK, header.tick.into());
                (COMPACT, frame.block_bytes(), bytes.len() - rest.len())
            }
            None => {
                let mut reader = ByteReader::new(frame.block_bytes());
                let index: u32 = reader.read_varint().ok()?;
                let timestamp_ms = reader
                    .read_varint()
                    .ok()
                    .filter(|it: &u64| it >> (MAX_VALUE_BITS - 4) == 0)?;
                self.push_value(INDEX, index.into());
                self.push_value(TIMESTAMP, timestamp_ms);
                (GENERAL, reader.remaining(), GENERAL_PREFIX_BYTES)
            }
        };
        self.push_value(FIRST_BYTE, bytes[0].into());
        self.push_value(SENSOR, frame.sensor().0.into());
        let options = &bytes[options_start..options_end];
        self.push_value(OPTION_COUNT, options.len() as u64);
        match frame.mode() {
            FrameMode::Streamed(check) if form == COMPACT => {
                self.push_value(
                    FIRST_OPTION,
                    (frame.is_version_3() && check.allows_split()).into(),
                );
            }
            _ => self.push_bytes(&[FIRST_OPTION], options),
        }
        Some((form, body))
    }
}

fn get_body_columns(form: u64) -> &'static [usize] {
    match form {
        COMPACT => &[FIRST_BODY_BYTE],
        GENERAL => &[FIRST_BODY_BYTE, SECOND_BODY_BYTE],
        _ => &[],
    }
}

#[derive(Default)]
struct Decoder {
    /// Each ends with any number of zeros.
    columns: [std::vec::IntoIter<u64>; COLUMN_COUNT],
    previous: [u64; COLUMN_COUNT],
}

impl Decoder {
    fn read_value<T: TryFrom<u64>>(&mut self, column: usize) -> Option<T> {
        let (code, previous) = (
            self.columns[column].next().unwrap_or(0),
            self.previous[column],
        );
        self.previous[column] = match column {
            SENSOR => (previous as u32).wrapping_add(code as u32).into(),
            FIRST_OPTION | FIRST_BODY_BYTE | SECOND_BODY_BYTE => previous ^ code,
            _ => previous.wrapping_add(decode_zigzag(code) as u64),
        };
        self.previous[column].try_into().ok()
    }

    /// Reverses [`Encoder::push_bytes`] for `length` bytes.
    fn read_bytes(
        &mut self,
        (columns, length): (&[usize], usize),
        remaining: &mut ByteReader<'_>,
        frame: &mut Vec<u8>,
    ) -> Option<()> {
        for column in columns.iter().take(length) {
            frame.push(self.read_value(*column)?);
        }
        frame.extend(
            remaining
                .read_bytes(length.saturating_sub(columns.len()))
                .ok()?,
        );
        Some(())
    }

    fn read_frame(&mut self, remaining: &mut ByteReader<'_>, frame: &mut Vec<u8>) -> Option<()> {
        let form = self.read_value(FORM).filter(|form| *form <= GENERAL)?;
        if form != OPAQUE {
            self.read_header(form, remaining, frame)?;
        }
        let word_count: u8 = self.read_value(BODY_WORDS)?;
        let length =
            8 * usize::from(word_count) + usize::from(self.read_value::<u8>(BODY_REMAINDER)?);
        self.read_bytes((get_body_columns(form), length), remaining, frame)?;
        frame.resize(frame.len() + TAG_BYTES * usize::from(form != OPAQUE), 0);
        (frame.len() <= MAX_FRAME_BYTES).then_some(())
    }

    fn read_header(
        &mut self,
        form: u64,
        remaining: &mut ByteReader<'_>,
        frame: &mut Vec<u8>,
    ) -> Option<()> {
        let (first_byte, sensor) = (
            self.read_value(FIRST_BYTE)?,
            SensorId(self.read_value(SENSOR)?),
        );
        let index: u32 = self.read_value(INDEX)?;
        if form == COMPACT {
            let CellId(cell) = sensor.cell();
            let header = CompactHeader {
                first_byte,
                cell: cell.into(),
                sensor_number: sensor.number(),
                key_epoch: self.read_value(KEY_EPOCH)?,
                index,
                tick: self.read_value(TICK)?,
            };
            frame.extend(header.encode()?);
        } else {
            frame.push(first_byte);
            frame.extend(sensor.0.to_le_bytes());
        }
        let option_count: u8 = self.read_value(OPTION_COUNT)?;
        self.read_bytes((&[FIRST_OPTION], option_count.into()), remaining, frame)?;
        if form == GENERAL {
            push_varint(frame, index.into());
            push_varint(frame, self.read_value(TIMESTAMP)?);
        }
        Some(())
    }
}

/// Fills each byte from its low bit. The bits of an incomplete byte are dropped at the end.
#[derive(Default)]
struct BitWriter {
    bytes: Vec<u8>,
    pending: u64,
    pending_count: u32,
}

impl BitWriter {
    /// Writes the low `bit_count` bits of `value`, at most 56.
    fn write_bits(&mut self, value: u64, bit_count: u32) {
        self.pending |= (value & ((1 << bit_count) - 1)) << self.pending_count;
        self.pending_count += bit_count;
        while self.pending_count >= 8 {
            self.bytes.push(self.pending as u8);
            (self.pending, self.pending_count) = (self.pending >> 8, self.pending_count - 8);
        }
    }

    /// Writes `value + 2^order`: a zero for each of its bits beyond `order + 1`, a one, and its other bits.
    fn write_code(&mut self, value: u64, order: u32) {
        let sum = value + (1 << order);
        let zero_count = sum.ilog2() - order;
        self.write_bits(1 << zero_count, zero_count + 1);
        self.write_bits(sum, sum.ilog2());
    }

    /// Writes the number of values before the trailing zeros, the first, the order of the others, and those.
    fn write_column(&mut self, values: &[u64]) {
        let count = values
            .iter()
            .rposition(|value| *value != 0)
            .map_or(0, |last| last + 1);
        self.write_code(count as u64, 0);
        let Some((first, others)) = values[..count].split_first() else {
            return;
        };
        let width = u64::BITS - first.leading_zeros();
        self.write_code(width.into(), 2);
        self.write_bits(*first, width);
        if !others.is_empty() {
            let order = choose_order(others);
            self.write_code(order.into(), 0);
            others
                .iter()
                .for_each(|value| self.write_code(*value, order));
        }
    }
}

/// Returns the order whose codes for a sample of `values` are the shortest.
fn choose_order(values: &[u64]) -> u32 {
    let sample = values.iter().step_by(values.len().div_ceil(32));
    let count_bits = |order: &u32| {
        let bit_counts = (sample.clone()).map(|value| 2 * (value + (1 << order)).ilog2() - order);
        bit_counts.sum::<u32>()
    };
    let max_order = sample.clone().fold(1, |bits, value| bits | value).ilog2() + 1;
    (0..=max_order).min_by_key(count_bits).unwrap_or(0)
}

/// Reverses [`BitWriter`].
struct BitReader<'a> {
    bytes: &'a [u8],
    /// In bits.
    offset: usize,
}

impl BitReader<'_> {
    /// Returns at least the next 56 bits, with zeros after the end.
    fn peek_bits(&self) -> u64 {
        let bytes = &self.bytes[self.offset / 8..];
        let word = bytes.first_chunk().copied().unwrap_or_else(|| {
            std::array::from_fn(|offset| bytes.get(offset).copied().unwrap_or(0))
        });
        u64::from_le_bytes(word) >> (self.offset % 8)
    }

    fn read_bits(&mut self, bit_count: u64) -> Option<u64> {
        let end = self.offset + bit_count.min(u64::BITS.into()) as usize;
        if bit_count > MAX_VALUE_BITS.into() || end > 8 * self.bytes.len() {
            return None;
        }
        let value = self.peek_bits() & ((1 << bit_count) - 1);
        self.offset = end;
        Some(value)
    }

    fn read_code(&mut self, order: u64) -> Option<u64> {
        let zero_count = u64::from(self.peek_bits().trailing_zeros());
        self.read_bits(zero_count + 1)?;
        let low_bits = self.read_bits(zero_count + order)?;
        Some((1 << (zero_count + order) | low_bits) - (1 << order))
    }

    fn read_column(&mut self) -> Option<Vec<u64>> {
        let count = self
            .read_code(0)
            .filter(|it| *it <= MAX_LIST_FRAMES as u64)?;
        let mut values = Vec::with_capacity(count as usize);
        if count > 0 {
            let width = self.read_code(2)?;
            values.push(self.read_bits(width)?);
        }
        let order = if count > 1 { self.read_code(0)? } else { 0 };
        for _ in 1..count {
            values.push(self.read_code(order)?);
        }
        Some(values)
    }
}

#[cfg(test)]
mod tests {
    use pastnet_protocol::{
        AckRequest, BlockRef, FrameHeader, FrameWriter, GapCheck, LinkKey, ReadingRef,
    };

    use super::*;

    const START_MS: u64 = 1_800_000_000_000;

    /// Appends a frame of `block_count` blocks, whose link tag is zero. It is compact if `offset_ms` is 0.
    fn push_frame(
        list: &mut Vec<u8>,
        header: FrameHeader,
        (index, offset_ms): (u32, u64),
        block_count: u32,
    ) {
        let mut output = [0; MAX_FRAME_BYTES];
        let mut writer = FrameWriter::new(&mut output, header);
        for index in (index..=u32::MAX).take(block_count as usize) {
            let reading = ReadingRef {
                index,
                timestamp_ms: START_MS + header.sensor.get_phase_ms() % 5000 + offset_ms,
                payload: &[0x52, header.sensor.0 as u8 | 0x80, 9],
            };
            let witnesses = &[7; 24][..16 + 8 * (header.sensor.0 as usize % 2)];
            assert!(writer.push(BlockRef { reading, witnesses }));
        }
        let length = writer.finish(&LinkKey([0; 16])).length;
        output[length - TAG_BYTES..length].fill(0);
        push_item(list, &output[..length]);
    }

    fn create_header(number: u32, mode: FrameMode) -> FrameHeader {
        FrameHeader {
            sensor: SensorId::new(CellId(5), number),
            origin: 3,
            mode,
            ..FrameHeader::default()
        }
    }

    fn create_mixed_list() -> Vec<u8> {
        let mut list = Vec::new();
        let request = FrameMode::Request(AckRequest::default());
        for mode in [
            FrameMode::Streamed(GapCheck(0)),
            request,
            FrameMode::Unicast,
        ] {
            for (number, position, block_count) in [
                (8191, (0, 0), 1),
                (0, ((1 << 25) - 1, 0), 1),
                (900_000, (u32::MAX, 1 << 44), 1),
                (7, (5, 1), 20),
                (7, (0, 0), 0),
            ] {
                let mut header = create_header(number, mode);
                (header.attempt, header.key_epoch) = (u64::from(number) << 35, number as u16 % 9);
                push_frame(&mut list, header, position, block_count);
            }
            [&[][..], &[0xff; 3]]
                .iter()
                .for_each(|junk| push_item(&mut list, junk));
        }
        list
    }

    #[test]
    fn frames_of_every_form_and_order_are_restored() {
        for list in [create_mixed_list(), Vec::new()] {
            assert_eq!(
                decode_frame_columns(&encode_frame_columns(&list)),
                Some(list)
            );
        }
    }

    #[test]
    fn sorted_streamed_frames_cost_less_than_their_blocks_and_one_byte() {
        let mut list = Vec::new();
        for number in (0..900).step_by(9) {
            let header = create_header(number, FrameMode::Streamed(GapCheck(0)));
            push_frame(&mut list, header, (500, 0), 1);
        }
        assert!(encode_frame_columns(&list).len() < 100 * (3 + 20 + 1));
    }

    #[test]
    fn truncated_list_is_rejected_and_no_changed_bit_causes_a_panic() {
        let bytes = encode_frame_columns(&create_mixed_list());
        for offset in 0..bytes.len() {
            assert_eq!(decode_frame_columns(&bytes[..offset]), None);
        }
        for bit_offset in 0..8 * bytes.len() {
            let mut changed = bytes.clone();
            changed[bit_offset / 8] ^= 1 << (bit_offset % 8);
            decode_frame_columns(&changed);
        }
    }

    #[test]
    fn list_with_too_many_frames_is_rejected() {
        for (count, is_valid) in [(MAX_LIST_FRAMES, true), (MAX_LIST_FRAMES + 1, false)] {
            let bytes = encode_frame_columns(&vec![0; count]);
            assert_eq!(decode_frame_columns(&bytes).is_some(), is_valid);
        }
    }
}

//! A leaf as an edit of a base leaf that the receiver holds.
//!
//! An edit that appends a reading on the sampling grid, or that sets a receive time, takes about one
//! byte after compression, besides the change of the values.

use pastnet_protocol::{MAX_PAYLOAD_BYTES, ReadingRef, SensorId};

use super::columns::{ColumnReader, ColumnWriter};
use super::is_listed_time;
use crate::{LeafWriter, list_leaf_entries};

/// Numbers that the caller places between the edits.
pub(super) const HEADERS: usize = 0;
/// Each is `count * 8 + kind`.
const OPERATIONS: usize = 1;
/// For each inserted reading, the prediction errors of its index, timestamp and payload length.
const ERRORS: usize = 2;
/// Each payload byte minus the same byte of the previous reading's payload.
const PAYLOADS: usize = 3;
const TIMES: usize = 4;
pub(super) const COLUMN_COUNT: usize = 5;

// The kinds of operation. The first three consume `count` entries of the base.
const KEEP: u64 = 0;
const DROP: u64 = 1;
/// Keeps the readings, each with another `received_s`.
const SET_TIME: u64 = 2;
const INSERT: u64 = 3;
/// Keeps the remaining entries, inserts `count` readings and ends the leaf.
const APPEND: u64 = 4;
/// Drops the remaining entries and ends the leaf.
const TRUNCATE: u64 = 5;
const KIND_COUNT: u64 = 8;

/// Predicts a reading from the one that the edit passed last.
#[derive(Default)]
struct Predictor {
    index: u32,
    timestamp_ms: u64,
    payload: Vec<u8>,
    /// The latest interval between readings with consecutive indices.
    step_ms: u64,
    /// The latest `received_s` minus its timestamp.
    delay_s: i64,
}

impl Predictor {
    fn start_leaf(&mut self, base: &[u8]) {
        if let Some((reading, _)) = list_leaf_entries(base).next() {
            self.index = reading.index;
            self.record_reading(reading);
        }
    }

    #[inline]
    fn record_reading(&mut self, reading: ReadingRef<'_>) {
        if reading.index.wrapping_sub(self.index) == 1 {
            self.step_ms = reading.timestamp_ms.wrapping_sub(self.timestamp_ms);
        }
        (self.index, self.timestamp_ms) = (reading.index, reading.timestamp_ms);
        self.payload.clear();
        self.payload.extend_from_slice(reading.payload);
    }

    fn predict_timestamp_ms(&self, index: u32) -> u64 {
        let step_count = i64::from(index.wrapping_sub(self.index).cast_signed());
        (self.timestamp_ms).wrapping_add(self.step_ms.wrapping_mul(step_count.cast_unsigned()))
    }

    fn list_payload_bytes(&self) -> impl Iterator<Item = u8> {
        self.payload.iter().copied().chain(std::iter::repeat(0))
    }

    /// Returns the predicted `received_s` of the recorded reading.
    fn predict_time_s(&self) -> i64 {
        (self.timestamp_ms / 1000) as i64 + self.delay_s
    }

    fn record_time(&mut self, received_s: u32) {
        if is_listed_time(received_s) {
            self.delay_s = i64::from(received_s) - (self.timestamp_ms / 1000) as i64;
        }
    }
}

#[derive(Default)]
pub(super) struct EditWriter {
    pub columns: ColumnWriter<COLUMN_COUNT>,
    predictor: Predictor,
    /// The kind and count of each operation of the present leaf.
    runs: Vec<(u64, u64)>,
}

impl EditWriter {
    /// Appends the edit from `base` to `leaf`, which are valid leaves.
    pub fn push_leaf(&mut self, base: &[u8], leaf: &[u8]) {
        self.predictor.start_leaf(base);
        let mut base = list_leaf_entries(base).peekable();
        for (reading, received_s) in list_leaf_entries(leaf) {
            while let Some((dropped, _)) = base.next_if(|(other, _)| *other < reading) {
                self.predictor.record_reading(dropped);
                self.add_operation(DROP);
            }
            let kind = match base.next_if(|(other, _)| *other == reading) {
                Some((_, base_s)) if base_s == received_s => KEEP,
                Some(_) => SET_TIME,
                None => {
                    self.push_reading(reading);
                    INSERT
                }
            };
            self.predictor.record_reading(reading);
            if kind != KEEP {
                (self.columns).push_time(TIMES, received_s, self.predictor.predict_time_s());
                self.predictor.record_time(received_s);
            }
            self.add_operation(kind);
        }
        let last_run = if base.peek().is_some() {
            (TRUNCATE, 0)
        } else {
            let inserted = self.runs.pop_if(|(kind, _)| *kind == INSERT);
            self.runs.pop_if(|(kind, _)| *kind == KEEP);
            (APPEND, inserted.map_or(0, |(_, count)| count))
        };
        for (kind, count) in self.runs.drain(..).chain([last_run]) {
            (self.columns).push_number(OPERATIONS, count * KIND_COUNT + kind);
        }
    }

    fn add_operation(&mut self, kind: u64) {
        match self.runs.last_mut() {
            Some((last_kind, count)) if *last_kind == kind => *count += 1,
            _ => self.runs.push((kind, 1)),
        }
    }

    fn push_reading(&mut self, reading: ReadingRef<'_>) {
        let Self {
            columns, predictor, ..
        } = self;
        let index_error = reading.index.wrapping_sub(predictor.index).wrapping_sub(1);
        columns.push_signed(ERRORS, index_error.cast_signed().into());
        let predicted_ms = predictor.predict_timestamp_ms(reading.index);
        let error_ms = reading.timestamp_ms.wrapping_sub(predicted_ms);
        columns.push_signed(ERRORS, error_ms.cast_signed());
        let length_error = reading.payload.len() as i64 - predictor.payload.len() as i64;
        columns.push_signed(ERRORS, length_error);
        let bytes = reading.payload.iter().zip(predictor.list_payload_bytes());
        columns.push_bytes(PAYLOADS, bytes.map(|(byte, base)| byte.wrapping_sub(base)));
    }
}

pub(super) struct EditReader<'a> {
    pub columns: ColumnReader<'a, COLUMN_COUNT>,
    predictor: Predictor,
}

impl<'a> EditReader<'a> {
    /// `max_bytes` limits the total size of the decoded leaves.
    pub fn new(columns: &'a [Vec<u8>; COLUMN_COUNT], max_bytes: usize) -> Self {
        Self {
            columns: ColumnReader::new(columns, max_bytes),
            predictor: Predictor::default(),
        }
    }

    /// Applies the next edit to the valid leaf `base`. The result reuses `buffer`, and is not validated.
    pub fn read_leaf(&mut self, sensor: SensorId, base: &[u8], buffer: Vec<u8>) -> Option<Vec<u8>> {
        self.columns
            .charge_bytes(size_of::<Vec<u8>>() + base.len())?;
        self.predictor.start_leaf(base);
        let (mut leaf, mut base) = (
            LeafWriter::with_buffer(sensor, buffer),
            list_leaf_entries(base),
        );
        loop {
            let operation: u64 = self.columns.read_number(OPERATIONS)?;
            let (kind, count) = (operation % KIND_COUNT, operation / KIND_COUNT);
            if kind == APPEND {
                for (reading, received_s) in base.by_ref() {
                    self.predictor.record_reading(reading);
                    leaf.push(reading, received_s);
                }
            }
            for _ in 0..count {
                if kind == INSERT || kind == APPEND {
                    self.read_reading(&mut leaf)?;
                    continue;
                }
                let (reading, received_s) = base.next()?;
                self.predictor.record_reading(reading);
                match kind {
                    KEEP => leaf.push(reading, received_s),
                    SET_TIME => leaf.push(reading, self.read_time()?),
                    _ => {}
                }
            }
            if kind >= APPEND {
                return Some(leaf.finish());
            }
        }
    }

    fn read_time(&mut self) -> Option<u32> {
        let received_s = (self.columns).read_time(TIMES, self.predictor.predict_time_s())?;
        self.predictor.record_time(received_s);
        Some(received_s)
    }

    fn read_reading(&mut self, leaf: &mut LeafWriter) -> Option<()> {
        let Self { columns, predictor } = self;
        let index_error = columns.read_signed(ERRORS)? as u32;
        let index = predictor.index.wrapping_add(index_error).wrapping_add(1);
        let error_ms = columns.read_signed(ERRORS)?;
        let length_error = columns.read_signed(ERRORS)?.try_into().ok()?;
        let length = predictor.payload.len().checked_add_signed(length_error)?;
        let mut buffer = [0; MAX_PAYLOAD_BYTES];
        let payload = buffer.get_mut(..length)?;
        let differences = columns.read_bytes(PAYLOADS, length)?;
        let bytes = differences.iter().zip(predictor.list_payload_bytes());
        for (byte, (difference, base)) in payload.iter_mut().zip(bytes) {
            *byte = difference.wrapping_add(base);
        }
        let reading = ReadingRef {
            index,
            timestamp_ms: (predictor.predict_timestamp_ms(index)).wrapping_add_signed(error_ms),
            payload,
        };
        predictor.record_reading(reading);
        let size_bytes = leaf.as_bytes().len();
        leaf.push(reading, self.read_time()?);
        (self.columns).charge_bytes(leaf.as_bytes().len() - size_bytes)
    }
}

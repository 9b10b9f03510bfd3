//! The wire form of many leaves. Each distinct reading is sent once, however many leaves hold it,
//! and each field is a compressed column.

use std::collections::BTreeMap;

use pastnet_protocol::bytes::{decode_zigzag, encode_zigzag};
use pastnet_protocol::{MAX_PAYLOAD_BYTES, ReadingRef, SensorId};
use serde::{Deserialize, Serialize};

use super::columns::{
    ColumnReader, ColumnWriter, CompressedColumn, MAX_EXPANDED_BYTES, decompress_columns,
};
use super::is_listed_time;
use super::leaf_list::LeafList;
use crate::{Error, LeafRef, LeafWriter, Result};

/// The memory that a decoded leaf or reading takes besides its bytes.
const ITEM_OVERHEAD_BYTES: usize = 32;
/// The memory for the columns and leaves of one message: as much as the lists of the largest may take.
const MAX_PAGE_BYTES: usize = 40 << 20;
/// The same for the leaves of a segment's testimony. An hour of 950 sensors at 10 s counts about 90 MB.
const MAX_STORED_BYTES: usize = 256 << 20;
/// The readings by which an encoder's table grows at least.
const MIN_TABLE_GROWTH: usize = 8;

/// For each sensor, the difference from the previous id and the number of its readings.
const SENSORS: usize = 0;
const INDICES: usize = 1;
const TIMESTAMPS: usize = 2;
const PAYLOAD_LENGTHS: usize = 3;
const PAYLOADS: usize = 4;
/// For each leaf, 0 if it is invalid, or else 1 plus the difference from the previous leaf's
/// sensor number.
const LEAF_SENSORS: usize = 5;
/// For each leaf, the number of its entries, or of its bytes if it is invalid.
const LEAF_LENGTHS: usize = 6;
/// For each leaf, the difference between its first reading and that of the sensor's previous leaf.
const LEAF_STARTS: usize = 7;
/// For each further entry, the number of readings that it skips.
const GAPS: usize = 8;
/// For each entry, a marker, or its delay as a difference from the predicted one.
const TIMES: usize = 9;
const INVALID_LEAVES: usize = 10;
const COLUMN_COUNT: usize = 11;

type Encoder = ColumnWriter<COLUMN_COUNT>;
type Decoder<'a> = ColumnReader<'a, COLUMN_COUNT>;

/// A sequence of leaves. Any byte string survives as a leaf, but only valid ones are shortened.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafColumns {
    columns: [CompressedColumn; COLUMN_COUNT],
}

/// The distinct readings of one sensor, with the state from which its entries are predicted.
struct Table<'a> {
    sensor: SensorId,
    readings: Vec<ReadingRef<'a>>,
    /// The delay of each reading's latest entry.
    delays_s: Vec<Option<i64>>,
    previous_start: usize,
}

impl<'a> Table<'a> {
    fn new(sensor: SensorId, readings: Vec<ReadingRef<'a>>) -> Self {
        Self {
            sensor,
            delays_s: vec![None; readings.len()],
            readings,
            previous_start: 0,
        }
    }

    /// Returns the predicted `received_s` of the reading at `index`. `delay_s` is that of the
    /// previous entry.
    fn predict_time(&self, index: usize, delay_s: i64) -> i64 {
        self.get_timestamp_s(index) + self.delays_s[index].unwrap_or(delay_s)
    }

    /// Records an entry of the reading at `index`, and sets `delay_s` unless `received_s` is a marker.
    fn record_time(&mut self, index: usize, received_s: u32, delay_s: &mut i64) {
        if is_listed_time(received_s) {
            *delay_s = i64::from(received_s) - self.get_timestamp_s(index);
            self.delays_s[index] = Some(*delay_s);
        }
    }

    fn get_timestamp_s(&self, index: usize) -> i64 {
        (self.readings[index].timestamp_ms / 1000) as i64
    }
}

/// Predicts each index and timestamp from the previous reading, or for a sensor's first reading
/// from that of the previous sensor.
#[derive(Default)]
struct ReadingPredictor {
    first: (u32, u64),
    previous: (u32, u64),
    step_ms: u64,
}

impl ReadingPredictor {
    fn predict_reading(&self, is_first: bool) -> (u32, u64) {
        let (index, timestamp_ms) = self.previous;
        match is_first {
            true => self.first,
            false => (
                index.wrapping_add(1),
                timestamp_ms.wrapping_add(self.step_ms),
            ),
        }
    }

    fn record_reading(&mut self, is_first: bool, reading: ReadingRef<'_>) {
        match is_first {
            true => self.first = (reading.index, reading.timestamp_ms),
            false => self.step_ms = reading.timestamp_ms.wrapping_sub(self.previous.1),
        }
        self.previous = (reading.index, reading.timestamp_ms);
    }
}

/// Returns a table for each sensor of `leaves`, ascending.
fn create_tables<'a>(leaves: impl Iterator<Item = LeafRef<'a>>) -> Vec<Table<'a>> {
    let remove_duplicates = |readings: &mut Vec<ReadingRef<'a>>| {
        readings.sort_unstable();
        readings.dedup();
    };
    let mut by_sensor = BTreeMap::<SensorId, Vec<ReadingRef<'a>>>::new();
    for leaf in leaves {
        let readings = by_sensor.entry(leaf.sensor()).or_default();
        // Each signer repeats a reading, so the duplicates are removed before the vector grows.
        if readings.len() + leaf.len() > readings.capacity() {
            remove_duplicates(readings);
            readings.reserve_exact(readings.len() / 2 + leaf.len().max(MIN_TABLE_GROWTH));
        }
        readings.extend(leaf.iter().map(|(reading, _)| reading));
    }
    let create_table = |(sensor, mut readings)| {
        remove_duplicates(&mut readings);
        readings.shrink_to_fit();
        Table::new(sensor, readings)
    };
    by_sensor.into_iter().map(create_table).collect()
}

impl Encoder {
    fn push_tables(&mut self, tables: &[Table<'_>]) {
        let (mut previous_id, mut predictor) = (0, ReadingPredictor::default());
        for table in tables {
            self.push_number(SENSORS, (table.sensor.0 - previous_id).into());
            self.push_number(SENSORS, table.readings.len() as u64);
            previous_id = table.sensor.0;
            for (number, &reading) in table.readings.iter().enumerate() {
                let (index, timestamp_ms) = predictor.predict_reading(number == 0);
                let index_error = reading.index.wrapping_sub(index) as i32;
                self.push_signed(INDICES, index_error.into());
                let error_ms = reading.timestamp_ms.wrapping_sub(timestamp_ms) as i64;
                self.push_signed(TIMESTAMPS, error_ms);
                self.push_number(PAYLOAD_LENGTHS, reading.payload.len() as u64);
                self.push_bytes(PAYLOADS, reading.payload.iter().copied());
                predictor.record_reading(number == 0, reading);
            }
        }
    }

    fn push_entries(&mut self, table: &mut Table<'_>, leaf: LeafRef<'_>, delay_s: &mut i64) {
        let mut next_index = None;
        for (reading, received_s) in leaf.iter() {
            let index = next_index
                .filter(|index| table.readings.get(*index) == Some(&reading))
                .unwrap_or_else(|| table.readings.partition_point(|other| *other < reading));
            match next_index.replace(index + 1) {
                Some(expected) => self.push_number(GAPS, (index - expected) as u64),
                None => {
                    let previous = std::mem::replace(&mut table.previous_start, index);
                    let difference = index as i64 - previous as i64;
                    self.push_signed(LEAF_STARTS, difference);
                }
            }
            self.push_time(TIMES, received_s, table.predict_time(index, *delay_s));
            table.record_time(index, received_s, delay_s);
        }
    }
}

impl<'a> Decoder<'a> {
    fn read_tables(&mut self) -> Option<Vec<Table<'a>>> {
        let (mut tables, mut id, mut predictor) = (Vec::new(), 0_u32, ReadingPredictor::default());
        while !self.is_empty(SENSORS) {
            id = id.checked_add(self.read_number(SENSORS)?)?;
            self.charge_bytes(size_of::<Table<'_>>())?;
            let mut readings = Vec::new();
            for number in 0..self.read_number::<u64>(SENSORS)? {
                self.charge_bytes(ITEM_OVERHEAD_BYTES)?;
                let (index, timestamp_ms) = predictor.predict_reading(number == 0);
                let index_error = self.read_signed(INDICES)?;
                let error_ms = self.read_signed(TIMESTAMPS)?;
                let length = (self.read_number(PAYLOAD_LENGTHS))
                    .filter(|length| *length <= MAX_PAYLOAD_BYTES)?;
                let reading = ReadingRef {
                    index: index.wrapping_add_signed(index_error as i32),
                    timestamp_ms: timestamp_ms.wrapping_add_signed(error_ms),
                    payload: self.read_bytes(PAYLOADS, length)?,
                };
                predictor.record_reading(number == 0, reading);
                readings.push(reading);
            }
            tables.push(Table::new(SensorId(id), readings));
        }
        Some(tables)
    }

    fn read_entries(
        &mut self,
        table: &mut Table<'_>,
        entry_count: usize,
        delay_s: &mut i64,
    ) -> Option<Vec<u8>> {
        let (mut leaf, mut index) = (LeafWriter::with_buffer(table.sensor, Vec::new()), 0);
        for number in 0..entry_count {
            if number == 0 {
                let difference = self.read_signed(LEAF_STARTS)?;
                index = (table.previous_start).checked_add_signed(difference.try_into().ok()?)?;
                table.previous_start = index;
            } else {
                index = (index + 1).checked_add(self.read_number(GAPS)?)?;
            }
            let reading = *table.readings.get(index)?;
            let received_s = self.read_time(TIMES, table.predict_time(index, *delay_s))?;
            table.record_time(index, received_s, delay_s);
            let size_bytes = leaf.as_bytes().len();
            leaf.push(reading, received_s);
            self.charge_bytes(leaf.as_bytes().len() - size_bytes)?;
        }
        Some(leaf.finish())
    }

    fn read_leaves<T: Default + Extend<Vec<u8>>>(&mut self) -> Option<T> {
        let mut tables = self.read_tables()?;
        let (mut leaves, mut table_index, mut delay_s) = (T::default(), 0_usize, 0);
        while !self.is_empty(LEAF_SENSORS) {
            self.charge_bytes(ITEM_OVERHEAD_BYTES)?;
            let length = self.read_number(LEAF_LENGTHS)?;
            leaves.extend([
                match self.read_number::<u64>(LEAF_SENSORS)?.checked_sub(1) {
                    None => self.read_bytes(INVALID_LEAVES, length)?.to_vec(),
                    Some(code) => {
                        let difference = decode_zigzag(code).try_into().ok()?;
                        table_index = table_index.checked_add_signed(difference)?;
                        self.read_entries(tables.get_mut(table_index)?, length, &mut delay_s)?
                    }
                },
            ]);
        }
        Some(leaves)
    }
}

impl LeafColumns {
    /// Encodes `leaves`.
    pub fn encode<'a>(leaves: impl Iterator<Item = &'a [u8]> + Clone) -> Self {
        let leaves = leaves.map(|bytes| LeafRef::parse(bytes).map_err(|_| bytes));
        let mut tables = create_tables(leaves.clone().flatten());
        let (mut encoder, mut table_index, mut delay_s) = (Encoder::default(), 0, 0);
        encoder.push_tables(&tables);
        for leaf in leaves {
            match leaf {
                Ok(leaf) => {
                    let index = tables.partition_point(|table| table.sensor < leaf.sensor());
                    let difference =
                        index as i64 - std::mem::replace(&mut table_index, index) as i64;
                    encoder.push_number(LEAF_SENSORS, 1 + encode_zigzag(difference));
                    encoder.push_number(LEAF_LENGTHS, leaf.len() as u64);
                    encoder.push_entries(&mut tables[index], leaf, &mut delay_s);
                }
                Err(bytes) => {
                    encoder.push_number(LEAF_SENSORS, 0);
                    encoder.push_number(LEAF_LENGTHS, bytes.len() as u64);
                    encoder.push_bytes(INVALID_LEAVES, bytes.iter().copied());
                }
            }
        }
        Self {
            columns: encoder.finish(),
        }
    }

    /// Returns the leaves of a message, unvalidated. Fails if they and their columns together exceed 40 MiB.
    pub fn decode_page<T: Default + Extend<Vec<u8>>>(&self) -> Result<T> {
        let cause = "a column is truncated or out of range, or the data exceed 40 MiB";
        let read_leaves = |columns: [Vec<u8>; COLUMN_COUNT]| {
            let free_bytes = MAX_PAGE_BYTES.checked_sub(columns.iter().map(Vec::len).sum())?;
            Decoder::new(&columns, free_bytes).read_leaves()
        };
        (decompress_columns(&self.columns, MAX_PAGE_BYTES).and_then(read_leaves))
            .ok_or_else(|| Error::malformed("leaf columns", cause))
    }

    /// Returns the leaves, unvalidated. Fails if they or their columns exceed 64 MiB.
    pub fn decode(&self) -> Result<Vec<Vec<u8>>> {
        let cause = "a column is truncated or out of range, or the data exceed 64 MiB";
        (self.decode_within(MAX_EXPANDED_BYTES))
            .ok_or_else(|| Error::malformed("leaf columns", cause))
    }

    /// Like [`Self::decode`], for leaves of up to 256 MiB.
    pub(super) fn decode_stored(&self) -> Result<LeafList> {
        let cause = "a column is truncated or out of range, or the data exceed 256 MiB";
        (self.decode_within(MAX_STORED_BYTES))
            .ok_or_else(|| Error::malformed("leaf columns", cause))
    }

    fn decode_within<T: Default + Extend<Vec<u8>>>(&self, max_bytes: usize) -> Option<T> {
        let columns = decompress_columns(&self.columns, MAX_EXPANDED_BYTES)?;
        Decoder::new(&columns, max_bytes).read_leaves()
    }
}

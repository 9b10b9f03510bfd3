//! Conversion between canonical leaves and the compressed columns of a group of leaves.
//!
//! A group has three streams. The *structure* and *token* streams each start with the LEB128 varint
//! `2 * length + is_zstd`. The *bit* stream takes the rest, least significant bit first. The numbers
//! below are varints in the structure stream, zigzag if signed.
//!
//! - **Group**: the differences between its sensor ids, then each leaf.
//! - **Leaf**: `2 * count + is_certified`, the first index, the first timestamp, the six integer
//!   columns of `Columns`, then each channel. The first two columns have `count - 1` values.
//! - **Column**: `2 * exceptions + follows_previous`, the expected value, then a run length and a
//!   difference for each exception. With `follows_previous`, an exception becomes the expected value.
//!   An empty column takes no bytes.
//! - **Channel**: `64 * dictionary length + common scale`, a column of shapes, the dictionary as a
//!   series, then the series of mantissas or of their ranks in the dictionary.
//! - **Shape**: -1 if the value is missing, and otherwise its scale. With a nonzero common scale, to
//!   which all mantissas are converted, it is the count of trailing decimal zeros as written.
//! - **Series**: the first value. If more follow, `2 * divisor + is_second_order`, then one residual
//!   each: the difference in units of the divisor, or in second order its change.
//! - **Residual**: zigzag. A value below 8 is its own token. Otherwise its low `b` bits, which leave
//!   three, go to the bit stream, and the token is `4 * b` plus those three.

use std::io;

use pastnet_evidence::{LeafRef, LeafWriter};
use pastnet_protocol::{
    ClockError, Decimal, Error, MAX_CHANNELS, Payload, PayloadBuffer, ReadingRef, Result, SensorId,
};

use super::channel::{decode_channel, encode_channel};
use super::streams::{StreamReader, StreamWriter, Streams};
use super::{Leaf, MAX_LEAF_BYTES, MAX_LEAF_READINGS};
use crate::file_system::create_data_error;

/// The canonical size of a single-channel reading.
const TYPICAL_READING_BYTES: usize = 8;

/// The columns of one leaf. The first two hold differences from the previous reading.
#[derive(Default)]
struct Columns {
    index_steps: Vec<i64>,
    timestamp_steps: Vec<i64>,
    /// `received_s` minus the timestamp's second; see `get_receipt_base`.
    receipt_delays: Vec<i64>,
    /// The clock error in milliseconds, or -1 if it is unknown.
    clock_errors: Vec<i64>,
    skipped_counts: Vec<i64>,
    channel_counts: Vec<i64>,
    channels: Vec<Vec<Option<Decimal>>>,
}

/// Uncertified readings have a marker as `received_s`, so their column is constant without a base.
fn get_receipt_base(is_certified: bool, timestamp_ms: u64) -> i64 {
    if is_certified {
        (timestamp_ms / 1000) as i64
    } else {
        0
    }
}

/// Writes the columns of `leaf` and returns its lowest and highest timestamp.
fn encode_leaf(
    leaf: &LeafRef<'_>,
    writer: &mut StreamWriter,
    min_received_s: &mut u32,
) -> Result<(u64, u64)> {
    let (first, first_received_s) = leaf.iter().next().ok_or(Error::Malformed)?;
    let is_certified = pastnet_evidence::is_certified(first_received_s);
    let create_column = || Vec::with_capacity(leaf.len());
    let mut columns = Columns {
        index_steps: create_column(),
        timestamp_steps: create_column(),
        receipt_delays: create_column(),
        clock_errors: create_column(),
        skipped_counts: create_column(),
        channel_counts: create_column(),
        channels: Vec::new(),
    };
    let (mut previous, mut first_ms, mut last_ms) = (first, u64::MAX, 0);
    for (reading, received_s) in leaf.iter() {
        let payload = Payload::decode(reading.payload)?;
        let (timestamp_ms, values) = (reading.timestamp_ms, payload.values());
        (first_ms, last_ms) = (first_ms.min(timestamp_ms), last_ms.max(timestamp_ms));
        *min_received_s = received_s.min(*min_received_s);
        columns
            .index_steps
            .push(reading.index.wrapping_sub(previous.index).into());
        columns
            .timestamp_steps
            .push(timestamp_ms.wrapping_sub(previous.timestamp_ms) as i64);
        let receipt_base = get_receipt_base(is_certified, timestamp_ms);
        columns
            .receipt_delays
            .push(i64::from(received_s) - receipt_base);
        columns
            .clock_errors
            .push(payload.clock_error().to_ms().map_or(-1, |ms| ms as i64));
        columns.skipped_counts.push(payload.skipped_count().into());
        columns.channel_counts.push(values.len() as i64);
        if columns.channels.len() < values.len() {
            columns
                .channels
                .resize_with(values.len(), || Vec::with_capacity(leaf.len()));
        }
        for (channel, value) in columns.channels.iter_mut().zip(values) {
            channel.push(value);
        }
        previous = reading;
    }
    writer.write_varint((leaf.len() as u64) << 1 | u64::from(is_certified));
    writer.write_varint(first.index.into());
    writer.write_varint(first.timestamp_ms);
    writer.write_sparse_column(&columns.index_steps[1..]);
    writer.write_sparse_column(&columns.timestamp_steps[1..]);
    writer.write_sparse_column(&columns.receipt_delays);
    writer.write_sparse_column(&columns.clock_errors);
    writer.write_sparse_column(&columns.skipped_counts);
    writer.write_sparse_column(&columns.channel_counts);
    for channel in &columns.channels {
        encode_channel(channel, writer);
    }
    Ok((first_ms, last_ms))
}

/// A leaf's decoded columns, before the more costly conversion to canonical bytes.
struct LeafColumns {
    is_certified: bool,
    first_index: u32,
    first_timestamp_ms: u64,
    columns: Columns,
}

fn decode_columns(reader: &mut StreamReader<'_>) -> Result<LeafColumns> {
    let prefix: usize = reader.read_varint()?;
    let count = prefix >> 1;
    if !(1..=MAX_LEAF_READINGS).contains(&count) {
        return Err(Error::Malformed);
    }
    let (first_index, first_timestamp_ms) = (reader.read_varint()?, reader.read_varint()?);
    let mut columns = Columns {
        index_steps: reader.read_sparse_column(count - 1)?,
        timestamp_steps: reader.read_sparse_column(count - 1)?,
        receipt_delays: reader.read_sparse_column(count)?,
        clock_errors: reader.read_sparse_column(count)?,
        skipped_counts: reader.read_sparse_column(count)?,
        channel_counts: reader.read_sparse_column(count)?,
        channels: Vec::new(),
    };
    for channel in 0..MAX_CHANNELS as i64 {
        match columns
            .channel_counts
            .iter()
            .filter(|&&count| count > channel)
            .count()
        {
            0 => break,
            value_count => columns.channels.push(decode_channel(value_count, reader)?),
        }
    }
    Ok(LeafColumns {
        is_certified: prefix & 1 == 1,
        first_index,
        first_timestamp_ms,
        columns,
    })
}

fn create_leaf(sensor: SensorId, leaf: &LeafColumns) -> Result<Leaf> {
    let columns = &leaf.columns;
    let mut channels: Vec<_> = columns
        .channels
        .iter()
        .map(|channel| channel.iter())
        .collect();
    let mut values = [None; MAX_CHANNELS];
    let mut payload = PayloadBuffer::default();
    let capacity = columns.channel_counts.len() * TYPICAL_READING_BYTES + 32;
    let mut writer = LeafWriter::with_buffer(sensor, Vec::with_capacity(capacity));
    let (mut index, mut timestamp_ms) = (leaf.first_index, leaf.first_timestamp_ms);
    let (mut first_ms, mut last_ms) = (u64::MAX, 0);
    for (row, &channel_count) in columns.channel_counts.iter().enumerate() {
        if row > 0 {
            index = index.wrapping_add(columns.index_steps[row - 1] as u32);
            timestamp_ms = timestamp_ms.wrapping_add(columns.timestamp_steps[row - 1] as u64);
        }
        (first_ms, last_ms) = (first_ms.min(timestamp_ms), last_ms.max(timestamp_ms));
        let values = values
            .get_mut(..channel_count as usize)
            .ok_or(Error::Malformed)?;
        for (value, channel) in values.iter_mut().zip(&mut channels) {
            *value = *channel.next().ok_or(Error::Malformed)?;
        }
        let clock_error = ClockError::from_ms(columns.clock_errors[row] as u64);
        Payload::encode_into(
            clock_error,
            columns.skipped_counts[row] as u32,
            values,
            &mut payload,
        )?;
        let receipt_base = get_receipt_base(leaf.is_certified, timestamp_ms);
        let received_s = receipt_base.wrapping_add(columns.receipt_delays[row]) as u32;
        writer.push(
            ReadingRef {
                index,
                timestamp_ms,
                payload: &payload,
            },
            received_s,
        );
    }
    let bytes = writer.finish();
    if bytes.len() > MAX_LEAF_BYTES {
        return Err(Error::Malformed);
    }
    Ok(Leaf {
        sensor,
        first_ms,
        last_ms,
        bytes,
    })
}

/// Appends the compressed form of `leaves`, which have ascending sensors, to `output`, and
/// returns their lowest and highest timestamp. Lowers `min_received_s` to their receive times.
pub(super) fn encode_group(
    leaves: &[LeafRef<'_>],
    output: &mut Vec<u8>,
    min_received_s: &mut u32,
) -> io::Result<(u64, u64)> {
    let mut writer = StreamWriter::default();
    for pair in leaves.windows(2) {
        writer.write_varint((pair[1].sensor().0 - pair[0].sensor().0).into());
    }
    let (mut first_ms, mut last_ms) = (u64::MAX, 0);
    for leaf in leaves {
        let range = encode_leaf(leaf, &mut writer, min_received_s).map_err(|error| {
            let sensor = leaf.sensor().0;
            create_data_error(format!(
                "leaf of sensor {sensor} is empty or has an invalid payload: {error}"
            ))
        })?;
        (first_ms, last_ms) = (first_ms.min(range.0), last_ms.max(range.1));
    }
    writer.finish(output)?;
    Ok((first_ms, last_ms))
}

/// A decompressed group whose leaves are rebuilt on demand.
pub(super) struct Group {
    first_sensor: SensorId,
    leaf_count: usize,
    streams: Streams,
}

impl Group {
    pub fn decompress(bytes: &[u8], first_sensor: SensorId, leaf_count: usize) -> io::Result<Self> {
        Ok(Self {
            first_sensor,
            leaf_count,
            streams: Streams::decompress(bytes)?,
        })
    }

    /// Returns the leaf of `selected_sensor`, if any, or all leaves for `None`.
    pub fn decode_leaves(&self, selected_sensor: Option<SensorId>) -> io::Result<Vec<Leaf>> {
        let decode = || -> Result<Vec<Leaf>> {
            let mut reader = self.streams.create_reader();
            let mut sensors = vec![self.first_sensor];
            for index in 1..self.leaf_count {
                sensors.push(SensorId(
                    sensors[index - 1].0.wrapping_add(reader.read_varint()?),
                ));
            }
            let is_selected =
                |sensor: &SensorId| selected_sensor.is_none_or(|only| only == *sensor);
            sensors.truncate(
                sensors
                    .iter()
                    .rposition(is_selected)
                    .map_or(0, |index| index + 1),
            );
            let mut leaves = Vec::new();
            for sensor in sensors {
                let columns = decode_columns(&mut reader)?;
                if is_selected(&sensor) {
                    leaves.push(create_leaf(sensor, &columns)?);
                }
            }
            Ok(leaves)
        };
        decode().map_err(|error| create_data_error(format!("segment group is invalid: {error}")))
    }
}

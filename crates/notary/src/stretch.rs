//! The messages by which a relay delivers a long backlog. See `journal/stretches.md`.
//!
//! A *stretch* is consecutive readings of one sensor. A slot gets one witness for it, the XOR of the
//! witnesses of its windows. That authenticates the readings, so they need no origin and no link tag.

use std::ops::Range;

use pastnet_evidence::{SlotId, push_varint};
use pastnet_protocol::bytes::{ByteReader, decode_zigzag, encode_zigzag};
use pastnet_protocol::{MAX_PAYLOAD_BYTES, ReadingRef, WindowLayout};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::message::{decode_value, encode_value};
use crate::packed::{compress, decompress};

/// The most readings in one [`StretchList`], and in the queries of one message.
pub const MAX_STRETCH_READINGS: usize = 1 << 15;
/// The most bytes that one column or one list of queries or coverages expands to.
const MAX_PLAIN_BYTES: usize = 256 << 10;
/// Any station can send a stretch, and each is a guess at a witness.
pub const MIN_STRETCH_WITNESS_BYTES: u8 = 8;

/// Says that another relay has just asked about the same readings, and is probably sending them. Only one slot, the
/// sensor's *arbiter*, sets it. A relay of release 0.6.0 thus still gets the window length from `k + 1` others.
pub const CLAIMED_FLAG: u8 = 0x80;
/// The time in which the claiming relay's stretches usually have their certificates.
pub const CLAIM_MS: u64 = 20_000;

/// Returns the arbiter of the sensor with `sensor_number`.
pub fn get_arbiter(sensor_number: u32, slot_count: usize) -> SlotId {
    SlotId((sensor_number as usize % slot_count) as u8)
}

/// Ascending indices: for each run of them, its distance from the previous run's end, and its length.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IndexRuns(Vec<(u32, u32)>);

impl IndexRuns {
    /// Takes `ranges` in any order. They may overlap.
    pub fn from_ranges(ranges: impl IntoIterator<Item = Range<u32>>) -> Self {
        let (mut runs, mut end) = (Vec::<(u32, u32)>::new(), 0);
        let mut ranges = Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
        ranges.sort_unstable_by_key(|range| range.start);
        for range in ranges {
            match runs.last_mut() {
                Some((_, length)) if range.start <= end => *length += range.end.saturating_sub(end),
                _ => runs.push((range.start - end, range.end - range.start)),
            }
            end = end.max(range.end);
        }
        Self(runs)
    }

    /// Stops at the first run that would end after `u32::MAX`.
    pub fn to_ranges(&self) -> Vec<Range<u32>> {
        let ranges = self.0.iter().scan(0u32, |end, (distance, length)| {
            let start = end.checked_add(*distance)?;
            *end = start.checked_add(*length)?;
            Some(start..*end)
        });
        ranges.collect()
    }
}

/// Returns true if one of the ascending `ranges` has `index`.
pub fn contains_index(ranges: &[Range<u32>], index: u32) -> bool {
    (ranges.get(ranges.partition_point(|range| range.end <= index)))
        .is_some_and(|range| range.start <= index)
}

/// Asks which readings of one sensor have certificates.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CoverageQuery {
    pub sensor_number: u32,
    /// That of their value key, if the relay holds the readings encrypted.
    pub key_epoch: Option<u16>,
    /// The readings that the relay holds, by a guessed window length while it lacks the sensor's.
    pub held: IndexRuns,
    /// Their least timestamp, and its distance to the greatest.
    pub first_ms: u64,
    pub span_ms: u64,
}

/// The answer to one [`CoverageQuery`], from a committed log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Coverage {
    /// 0 if the sensor is unknown. The sensor's arbiter may add [`CLAIMED_FLAG`].
    pub window_length: u8,
    /// The certified or sealed indices, from the first that a held witness can cover to the last held one.
    pub settled: IndexRuns,
    /// Shows whether those that the relay holds are the cell's, because a thief can fork them. A member gets the
    /// result of [`hash_readings`] for them, in its form. Any other relay gets that of [`hash_witnesses`].
    pub digest: [u8; 8],
}

fn hash_value(value: &impl Serialize) -> [u8; 8] {
    let hash = pastnet_evidence::hash_leaf(&encode_value(value));
    std::array::from_fn(|offset| hash[offset])
}

pub fn hash_readings<'a>(readings: impl IntoIterator<Item = ReadingRef<'a>>) -> [u8; 8] {
    hash_value(&Vec::from_iter(readings))
}

/// Hashes one slot's `witnesses` of the windows of [`CoverageQuery::list_compared_windows`]. Only a holder of
/// those blocks can compute that. With the times of `query`, two answers do not show when a reading was taken.
pub fn hash_witnesses(query: &CoverageQuery, witnesses: &[u128]) -> [u8; 8] {
    hash_value(&(query.first_ms, query.span_ms, witnesses))
}

impl CoverageQuery {
    /// Returns the windows of `slot` that are `settled`, lie within the held indices, and whose witnesses
    /// are in held blocks. Plain blocks may defer their witnesses, so their windows are double ones.
    pub fn list_compared_windows(
        &self,
        (layout, slot): (WindowLayout, u8),
        settled: &[Range<u32>],
    ) -> Vec<Range<u32>> {
        let (held, length) = (self.held.to_ranges(), u32::from(layout.window_length));
        let is_double = self.key_epoch.is_none() && layout.has_double_windows();
        let find_window = |last_index: u32| {
            let start = (last_index + 1).saturating_sub(length << u8::from(is_double));
            let has_middle = || contains_index(&held, last_index - length);
            let has_witness = layout.get_due_slots(last_index).contains(&slot)
                && (!is_double || (!layout.can_defer(last_index) && has_middle()));
            let is_settled = || (start..=last_index).all(|index| contains_index(settled, index));
            (has_witness && start >= held[0].start && is_settled()).then_some(start..last_index + 1)
        };
        let indices = held.iter().cloned().flatten().take(MAX_STRETCH_READINGS);
        indices.filter_map(find_window).collect()
    }
}

/// Returns `readings` with their payloads changed in place by `transform`. `buffer` holds those.
pub fn transform_payloads<'a>(
    readings: &[ReadingRef<'_>],
    buffer: &'a mut Vec<u8>,
    transform: impl Fn(u32, u64, &mut [u8]),
) -> Vec<ReadingRef<'a>> {
    buffer.clear();
    readings
        .iter()
        .for_each(|reading| buffer.extend(reading.payload));
    let mut remaining = buffer.as_mut_slice();
    Vec::from_iter(readings.iter().filter_map(|reading| {
        let payload = remaining.split_off_mut(..reading.payload.len())?;
        transform(reading.index, reading.timestamp_ms, payload);
        Some(ReadingRef {
            index: reading.index,
            timestamp_ms: reading.timestamp_ms,
            payload,
        })
    }))
}

/// Returns a compressed list of queries or coverages.
pub fn encode_list<T: Serialize>(items: &Vec<T>) -> Vec<u8> {
    compress(&encode_value(items))
}

/// Reverses [`encode_list`].
pub fn decode_list<T: DeserializeOwned>(bytes: &[u8]) -> Option<Vec<T>> {
    decode_value(&decompress(bytes, MAX_PLAIN_BYTES).filter(|it| it.len() <= MAX_PLAIN_BYTES)?)
}

/// One stretch as one slot gets it. The ranges are offsets in `readings`.
#[derive(Clone, Debug, PartialEq)]
pub struct Stretch<'a> {
    pub sensor_number: u32,
    /// That of the value key, if the payloads are encrypted.
    pub key_epoch: Option<u16>,
    pub readings: Vec<ReadingRef<'a>>,
    /// The readings for which `q` slots have a witness. The others only complete windows.
    pub certifiable: Range<usize>,
    /// The readings that `witness` covers.
    pub witnessed: Range<usize>,
    pub witness: u128,
}

/// Stretches in columns. All but `witnesses` are compressed, and the same for every slot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StretchList {
    /// Varints. For each stretch: the differences of its sensor number and first index from the previous
    /// stretch's number and end, its length, 1 plus its key epoch or 0, and its uncertifiable readings at each end.
    #[serde(with = "serde_bytes")]
    headers: Vec<u8>,
    /// For each reading, the change of the interval between timestamps, and the payload's length.
    #[serde(with = "serde_bytes")]
    shapes: Vec<u8>,
    /// Each byte as its difference from the byte at its offset in the previous payload.
    #[serde(with = "serde_bytes")]
    payloads: Vec<u8>,
    /// For each stretch, the unwitnessed readings at each end as varints, and the witness.
    #[serde(with = "serde_bytes")]
    witnesses: Vec<u8>,
}

/// What the next stretch and reading are encoded against.
#[derive(Default)]
struct Predecessor {
    sensor_number: u32,
    end_index: u32,
    timestamp_ms: u64,
    interval_ms: u64,
}

impl StretchList {
    /// Encodes what all slots share of `stretches`.
    pub fn encode<'a>(stretches: impl IntoIterator<Item = &'a Stretch<'a>>) -> Self {
        let (mut headers, mut shapes, mut payloads) = (Vec::new(), Vec::new(), Vec::new());
        let (mut previous, mut previous_payload) = (Predecessor::default(), &[][..]);
        let encode_step = |new: u32, old: u32| encode_zigzag(new.wrapping_sub(old) as i32 as i64);
        for stretch in stretches {
            let (readings, certifiable) = (&stretch.readings, &stretch.certifiable);
            for value in [
                encode_step(stretch.sensor_number, previous.sensor_number),
                encode_step(readings[0].index, previous.end_index),
                readings.len() as u64,
                stretch.key_epoch.map_or(0, |epoch| u64::from(epoch) + 1),
                certifiable.start as u64,
                (readings.len() - certifiable.end) as u64,
            ] {
                push_varint(&mut headers, value);
            }
            previous.sensor_number = stretch.sensor_number;
            previous.end_index = readings[0].index.wrapping_add(readings.len() as u32);
            for (offset, reading) in readings.iter().enumerate() {
                let interval_ms = reading.timestamp_ms.wrapping_sub(previous.timestamp_ms);
                let change_ms = interval_ms.wrapping_sub(previous.interval_ms);
                push_varint(&mut shapes, encode_zigzag(change_ms as i64));
                push_varint(&mut shapes, reading.payload.len() as u64);
                previous.timestamp_ms = reading.timestamp_ms;
                if offset > 0 {
                    previous.interval_ms = interval_ms;
                }
                let bases = previous_payload.iter().chain(std::iter::repeat(&0));
                let pairs = reading.payload.iter().zip(bases);
                payloads.extend(pairs.map(|(byte, base)| byte.wrapping_sub(*base)));
                previous_payload = reading.payload;
            }
        }
        Self {
            headers: compress(&headers),
            shapes: compress(&shapes),
            payloads: compress(&payloads),
            witnesses: Vec::new(),
        }
    }

    /// Adds one slot's `witness` for the readings at the offsets `witnessed` of the next stretch.
    pub fn push_witness(&mut self, reading_count: usize, witnessed: Range<usize>, witness: &[u8]) {
        push_varint(&mut self.witnesses, witnessed.start as u64);
        push_varint(&mut self.witnesses, (reading_count - witnessed.end) as u64);
        self.witnesses.extend_from_slice(witness);
    }

    /// Returns `None` if the list is malformed or too long. `payloads` is a buffer.
    pub fn decode<'a>(
        &self,
        witness_length: u8,
        payloads: &'a mut Vec<u8>,
    ) -> Option<Vec<Stretch<'a>>> {
        let headers = decompress(&self.headers, MAX_PLAIN_BYTES)?;
        let shapes = decompress(&self.shapes, MAX_PLAIN_BYTES)?;
        *payloads = decompress(&self.payloads, MAX_PLAIN_BYTES)?;
        let [mut headers, mut shapes, mut witnesses] =
            [&headers, &shapes, &self.witnesses].map(|bytes| ByteReader::new(bytes));
        let (mut stretches, mut free_count) = (Vec::new(), MAX_STRETCH_READINGS);
        let (mut previous, mut previous_payload) = (Predecessor::default(), &[][..]);
        let mut payloads = payloads.as_mut_slice();
        let read_step = |reader: &mut ByteReader<'_>| reader.read_varint().ok().map(decode_zigzag);
        let read_range = |reader: &mut ByteReader<'_>, count: usize| {
            let start = reader.read_varint().ok()?;
            let end = count.checked_sub(reader.read_varint().ok()?)?;
            (start <= end).then_some(start..end)
        };
        while !headers.is_empty() {
            let sensor_number =
                (previous.sensor_number).wrapping_add(read_step(&mut headers)? as u32);
            let first_index = (previous.end_index).wrapping_add(read_step(&mut headers)? as u32);
            let count: usize = headers.read_varint().ok().filter(|count| *count > 0)?;
            free_count = free_count.checked_sub(count)?;
            let key_epoch = headers.read_varint::<u32>().ok()?.checked_sub(1);
            let key_epoch = key_epoch.map(u16::try_from).transpose().ok()?;
            previous.sensor_number = sensor_number;
            previous.end_index = first_index.checked_add(count as u32)?;
            let mut readings = Vec::with_capacity(count);
            for index in first_index..previous.end_index {
                let interval_ms =
                    (previous.interval_ms).wrapping_add(read_step(&mut shapes)? as u64);
                previous.timestamp_ms = previous.timestamp_ms.wrapping_add(interval_ms);
                if index > first_index {
                    previous.interval_ms = interval_ms;
                }
                let length = (shapes.read_varint().ok()).filter(|it| *it <= MAX_PAYLOAD_BYTES)?;
                let payload = payloads.split_off_mut(..length)?;
                for (byte, base) in payload.iter_mut().zip(previous_payload) {
                    *byte = byte.wrapping_add(*base);
                }
                previous_payload = payload;
                readings.push(ReadingRef {
                    index,
                    timestamp_ms: previous.timestamp_ms,
                    payload: previous_payload,
                });
            }
            let certifiable = read_range(&mut headers, count)?;
            let witnessed = read_range(&mut witnesses, count)?;
            let bytes = witnesses.read_bytes(witness_length.into()).ok()?.iter();
            stretches.push(Stretch {
                sensor_number,
                key_epoch,
                readings,
                certifiable,
                witnessed,
                witness: bytes
                    .rev()
                    .fold(0, |sum, byte| sum << 8 | u128::from(*byte)),
            });
        }
        Some(stretches)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_stretch(sensor_number: u32, indices: Range<u32>) -> Stretch<'static> {
        const PAYLOADS: [&[u8]; 3] = [&[0x52, 0xa4, 9], &[0x52, 0xa6, 9], &[0x5d]];
        let readings = Vec::from_iter(indices.map(|index| ReadingRef {
            index,
            timestamp_ms: 1_800_000_000_000 + 10_000 * u64::from(index + index / 100),
            payload: PAYLOADS[index as usize % 3],
        }));
        Stretch {
            sensor_number,
            key_epoch: (sensor_number as u16).checked_sub(9),
            certifiable: 2..readings.len() - 1,
            witnessed: 1..readings.len(),
            witness: 0x0807_0605_0403_0201,
            readings,
        }
    }

    fn encode_stretches(stretches: &[Stretch<'_>]) -> StretchList {
        let mut list = StretchList::encode(stretches);
        for stretch in stretches {
            let witness = &stretch.witness.to_le_bytes()[..8];
            list.push_witness(stretch.readings.len(), stretch.witnessed.clone(), witness);
        }
        list
    }

    #[test]
    fn list_restores_its_stretches_and_rejects_every_truncation() {
        let stretches = [(9, 500..800), (9, 790..795), (2, 0..4)]
            .map(|(number, indices)| create_stretch(number, indices));
        let list = encode_stretches(&stretches);
        assert_eq!(list.decode(8, &mut Vec::new()).unwrap(), stretches);
        for length in 0..list.witnesses.len() {
            let witnesses = list.witnesses[..length].to_vec();
            let truncated = StretchList {
                witnesses,
                ..list.clone()
            };
            assert_eq!(truncated.decode(8, &mut Vec::new()), None);
        }
    }

    #[test]
    fn list_with_too_many_readings_is_rejected() {
        for (extra_count, is_valid) in [(0, true), (1, false)] {
            let stretch = create_stretch(0, 0..MAX_STRETCH_READINGS as u32 + extra_count);
            let list = encode_stretches(&[stretch]);
            assert_eq!(list.decode(8, &mut Vec::new()).is_some(), is_valid);
        }
    }

    #[test]
    fn index_runs_merge_overlaps_and_stop_at_an_overflow() {
        let runs = IndexRuns::from_ranges([3..5, 4..9, 5..6, 9..10, 12..12, 20..21]);
        assert_eq!(runs.to_ranges(), [3..10, 20..21]);
        let runs = IndexRuns(vec![(1, 2), (5, 5), (u32::MAX, 1)]);
        assert_eq!(runs.to_ranges(), [1..3, 8..13]);
    }
}

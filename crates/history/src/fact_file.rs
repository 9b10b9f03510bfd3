//! Facts as rows of the table `facts`: one for each channel, sorted by sensor, channel and time. A
//! reading without values has a row of channel 0 with a `channel_count` of 0.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use pastnet_evidence::compute_proved_error_ms;
use pastnet_protocol::{
    ClockError, Decimal, MAX_CHANNELS, Payload, PayloadBuffer, SensorId, get_clock_error_ms,
};
use smallvec::SmallVec;

use crate::column::{ColumnData, Value};
use crate::fact::{Details, Fact};
use crate::file::{EncodedGroup, Group, GroupIndex, IndexedFile, Layout};
use crate::schema::Table;
use crate::store::{Store, encode_value, lock_mutex};

/// A row group costs about 2 KB besides its values. It ends at a sensor's end once it has this many rows.
const GROUP_ROWS: usize = 1 << 17;
/// The days of a month, of about 32 bytes a row.
const MAX_CACHED_ROWS: u64 = 40 * GROUP_ROWS as u64;
const MAX_CACHED_GROUPS: usize = 256;
const INTEGER_COLUMN_COUNT: usize = 13;

pub type SensorFacts = BTreeMap<SensorId, Vec<Fact>>;

/// The column `details`: those of an unsettled reading, and a payload that is invalid.
type StoredDetails = (Option<Box<Details>>, Option<Vec<u8>>);

/// Encodes the facts of ascending sensors.
pub struct FactEncoder {
    partition_id: i64,
    columns: [ColumnData; INTEGER_COLUMN_COUNT + 1],
    groups: Vec<EncodedGroup>,
}

impl FactEncoder {
    pub fn new(partition_id: i64) -> Self {
        Self {
            partition_id,
            columns: Default::default(),
            groups: Vec::new(),
        }
    }

    pub fn add_sensor<'a>(
        &mut self,
        sensor: SensorId,
        facts: impl Iterator<Item = &'a Fact> + Clone,
    ) -> Result<()> {
        // A reader of a sensor with few rows should not decode one with many.
        if facts.clone().nth(GROUP_ROWS).is_some() {
            self.end_group()?;
        }
        self.add_rows(sensor, facts);
        match self.columns[0].levels.len() >= GROUP_ROWS {
            true => self.end_group(),
            false => Ok(()),
        }
    }

    fn add_rows<'a>(&mut self, sensor: SensorId, facts: impl Iterator<Item = &'a Fact> + Clone) {
        let (mut channel, mut max_channel_count) = (0, 1);
        while channel < max_channel_count {
            for fact in facts.clone() {
                max_channel_count = max_channel_count.max(self.add_row(sensor, channel, fact));
            }
            channel += 1;
        }
    }

    /// Returns the number of channels of `fact`.
    #[inline]
    fn add_row(&mut self, sensor: SensorId, channel: usize, fact: &Fact) -> usize {
        let payload = Payload::decode(&fact.payload).ok();
        let channel_count = payload.map_or(0, |payload| payload.values().count());
        if channel >= channel_count.max(1) {
            return channel_count;
        }
        let value = payload.and_then(|payload| payload.values().nth(channel)?);
        let clock_error_ms = get_clock_error_ms(&fact.payload);
        let proved_error_ms = (fact.received_s.filter(|_| clock_error_ms.is_none()))
            .and_then(|received_s| compute_proved_error_ms(fact.timestamp_ms, received_s));
        let integers: [_; INTEGER_COLUMN_COUNT] = [
            Some(sensor.0.into()),
            Some(self.partition_id),
            Some(channel as i64),
            Some(channel_count as i64),
            Some(fact.index.into()),
            Some(fact.timestamp_ms as i64),
            Some(fact.variant.into()),
            value.map(|value| value.mantissa),
            value.map(|value| value.scale.into()),
            (fact.received_s).map(|time_s| i64::from(time_s) - (fact.timestamp_ms / 1000) as i64),
            clock_error_ms.map(|error_ms| error_ms as i64),
            proved_error_ms.map(|error_ms| error_ms as i64),
            Some(payload.map_or(0, |payload| payload.skipped_count()).into()),
        ];
        for (column, value) in self.columns.iter_mut().zip(integers) {
            column.push_integer(value);
        }
        let details = &mut self.columns[INTEGER_COLUMN_COUNT];
        if channel == 0 && (fact.details.is_some() || payload.is_none()) {
            let stored: StoredDetails = (
                fact.details.clone(),
                payload.is_none().then(|| fact.payload.to_vec()),
            );
            details.push_value(&Value::from(encode_value(&stored)));
        } else {
            details.levels.push(0);
        }
        channel_count
    }

    fn end_group(&mut self) -> Result<()> {
        if !self.columns[0].levels.is_empty() {
            self.groups
                .push(Layout::from_table(Table::Facts).encode_group(&self.columns)?);
            self.columns.iter_mut().for_each(ColumnData::clear);
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Vec<EncodedGroup>> {
        self.end_group()?;
        Ok(self.groups)
    }
}

/// An integer column with access by row.
enum Integers {
    Constant(Option<i64>),
    Dense(Vec<i64>),
    Sparse(Vec<Option<i64>>),
}

impl Integers {
    fn decode(group: &Group<'_>, column: usize) -> Result<Self> {
        if let Some(value) = group.index.chunks.get(column).and_then(|it| it.constant) {
            return Ok(Self::Constant(value));
        }
        let data = group.decode_column(column)?;
        Ok(match data.integers.len() == data.levels.len() {
            true => Self::Dense(data.integers),
            false => Self::Sparse(data.into_values().map(|it| it.get_integer()).collect()),
        })
    }

    #[inline]
    fn get_option(&self, row: usize) -> Option<i64> {
        match self {
            Self::Constant(value) => *value,
            Self::Dense(values) => Some(values[row]),
            Self::Sparse(values) => values[row],
        }
    }

    #[inline]
    fn get(&self, row: usize) -> i64 {
        self.get_option(row).unwrap_or_default()
    }

    /// Returns the first of `rows`, whose values ascend, that has at least `value`.
    fn find_row(&self, mut rows: Range<usize>, value: i64) -> usize {
        while !rows.is_empty() {
            let middle = rows.start + rows.len() / 2;
            match self.get(middle) < value {
                true => rows.start = middle + 1,
                false => rows.end = middle,
            }
        }
        rows.start
    }
}

/// The columns of a row group from which its facts follow.
struct DecodedGroup {
    index: GroupIndex,
    integers: [Integers; 11],
    /// Empty if all are null.
    details: Vec<Value>,
}

/// The last row groups that were decoded. Readers take one sensor at a time, and a day's group has several.
#[derive(Default)]
pub struct GroupCache(Mutex<VecDeque<Arc<DecodedGroup>>>);

impl DecodedGroup {
    fn new(group: &Group<'_>) -> Result<Self> {
        let decode = |name| Integers::decode(group, Table::Facts.find_column(name));
        let integers = [
            decode("sensor_id")?,
            decode("channel")?,
            decode("channel_count")?,
            decode("index")?,
            decode("timestamp")?,
            decode("variant")?,
            decode("mantissa")?,
            decode("scale")?,
            decode("received_delay_s")?,
            decode("clock_error_ms")?,
            decode("skipped_count")?,
        ];
        let details = match group
            .index
            .chunks
            .get(INTEGER_COLUMN_COUNT)
            .and_then(|it| it.constant)
        {
            Some(None) => Vec::new(),
            _ => Vec::from_iter(group.decode_column(INTEGER_COLUMN_COUNT)?.into_values()),
        };
        Ok(Self {
            index: group.index.clone(),
            integers,
            details,
        })
    }
}

impl GroupCache {
    fn load_group(
        &self,
        store: &Store,
        file: &IndexedFile,
        index: &GroupIndex,
    ) -> Result<Arc<DecodedGroup>> {
        if let Some(group) = lock_mutex(&self.0).iter().find(|it| it.index == *index) {
            return Ok(group.clone());
        }
        let group = Arc::new(DecodedGroup::new(&file.read_group(store, index)?)?);
        if index.sensors.start() < index.sensors.end() && index.row_count < 2 * GROUP_ROWS as u64 {
            let mut groups = lock_mutex(&self.0);
            groups.push_front(group.clone());
            while groups.iter().map(|it| it.index.row_count).sum::<u64>() > MAX_CACHED_ROWS
                || groups.len() > MAX_CACHED_GROUPS
            {
                groups.pop_back();
            }
        }
        Ok(group)
    }

    pub fn clear(&self) {
        lock_mutex(&self.0).clear();
    }
}

/// Appends the facts in `range_ms` of those of `sensors` that `group` has.
fn append_facts(
    group: &DecodedGroup,
    sensors: &[SensorId],
    range_ms: &Range<u64>,
    output: &mut SensorFacts,
) -> Result<()> {
    let [
        sensor_ids,
        channels,
        channel_counts,
        indices,
        timestamps,
        variants,
        mantissas,
        scales,
        delays,
        clock_errors,
        skipped_counts,
    ] = &group.integers;
    let details = &group.details;
    let all_rows = 0..group.index.row_count as usize;
    let (mut buffer, mut values) = (PayloadBuffer::default(), [None; MAX_CHANNELS]);
    for &sensor in sensors.iter().filter(|it| group.index.sensors.contains(it)) {
        let [start, end] =
            [0, 1].map(|it| sensor_ids.find_row(all_rows.clone(), i64::from(sensor.0) + it));
        // For each channel, its remaining rows in `range_ms`.
        let mut channel_rows: [Range<usize>; MAX_CHANNELS] = std::array::from_fn(|channel| {
            let [start, end] = [0, 1].map(|it| channels.find_row(start..end, channel as i64 + it));
            let [start, end] = [range_ms.start, range_ms.end].map(|time_ms| {
                timestamps.find_row(start..end, time_ms.try_into().unwrap_or(i64::MAX))
            });
            start..end
        });
        if channel_rows[0].is_empty() {
            continue;
        }
        let facts = output.entry(sensor).or_default();
        facts.reserve(channel_rows[0].len());
        for row in channel_rows[0].clone() {
            let channel_count = channel_counts.get(row) as usize;
            ensure!(
                channel_count <= MAX_CHANNELS,
                "channel_count is {channel_count}; the limit is {MAX_CHANNELS}"
            );
            for (channel, value) in values[..channel_count].iter_mut().enumerate() {
                let row = match channel {
                    0 => row,
                    _ => {
                        (channel_rows[channel].next()).context("a reading lacks a channel's row")?
                    }
                };
                *value = (mantissas.get_option(row)).map(|mantissa| Decimal {
                    mantissa,
                    scale: scales.get(row) as u8,
                });
            }
            let (details, invalid_payload): StoredDetails =
                match details.get(row).and_then(Value::get_bytes) {
                    Some(bytes) => postcard::from_bytes(bytes)?,
                    None => (None, None),
                };
            let clock_error = (clock_errors.get_option(row))
                .map_or(ClockError::UNKNOWN, |it| ClockError::from_ms(it as u64));
            Payload::encode_into(
                clock_error,
                skipped_counts.get(row) as u32,
                &values[..channel_count],
                &mut buffer,
            )?;
            let timestamp_ms = timestamps.get(row);
            facts.push(Fact {
                timestamp_ms: timestamp_ms as u64,
                variant: variants.get(row) as u32,
                index: indices.get(row) as u32,
                payload: SmallVec::from_slice(invalid_payload.as_deref().unwrap_or(&buffer)),
                received_s: (delays.get_option(row))
                    .map(|it| it.wrapping_add(timestamp_ms / 1000) as u32),
                details,
            });
        }
    }
    Ok(())
}

/// Returns the columns that encode the facts which [`read_facts`] finds in `range_ms` of `group`. They differ
/// from the group's own if that has a row or a value which only another reader would see.
pub fn recreate_columns(
    group: &Group<'_>,
    partition_id: i64,
    range_ms: &Range<u64>,
) -> Result<Vec<ColumnData>> {
    let mut sensors = Vec::from_iter(
        group
            .decode_column(0)?
            .integers
            .into_iter()
            .map(|it| SensorId(it as u32)),
    );
    sensors.dedup();
    let (mut facts, mut encoder) = (SensorFacts::new(), FactEncoder::new(partition_id));
    append_facts(&DecodedGroup::new(group)?, &sensors, range_ms, &mut facts)?;
    (facts.iter()).for_each(|(sensor, facts)| encoder.add_rows(*sensor, facts.iter()));
    Ok(encoder.columns.into())
}

/// Returns the facts in `range_ms` that `files` have of `sensors`, which ascend.
pub fn read_facts<'a>(
    store: &Store,
    files: impl IntoIterator<Item = &'a IndexedFile>,
    sensors: &[SensorId],
    range_ms: &Range<u64>,
) -> Result<SensorFacts> {
    let mut facts = SensorFacts::new();
    let has_range = |it: &Range<u64>| it.start < range_ms.end && range_ms.start < it.end;
    for file in
        (files.into_iter()).filter(|file| file.entry.range_ms.as_ref().is_none_or(has_range))
    {
        for index in (file.groups.iter()).filter(|index| index.has_any_sensor(sensors)) {
            append_facts(
                &*store.groups.load_group(store, file, index)?,
                sensors,
                range_ms,
                &mut facts,
            )?;
        }
    }
    for facts in facts
        .values_mut()
        .filter(|it| !it.is_sorted_by_key(Fact::get_key))
    {
        facts.sort_by_key(Fact::get_key);
    }
    Ok(facts)
}

/// Divides `sensors`, which ascend, into batches of which `files` have about `max_rows` rows or one sensor.
pub fn plan_batches<'a, 'b>(
    files: impl IntoIterator<Item = &'b IndexedFile>,
    sensors: &'a [SensorId],
    max_rows: u64,
) -> Vec<&'a [SensorId]> {
    let mut row_counts = vec![0; sensors.len()];
    for group in files.into_iter().flat_map(|file| &file.groups) {
        let (first, last) = (*group.sensors.start(), *group.sensors.end());
        let indices =
            sensors.partition_point(|it| *it < first)..sensors.partition_point(|it| *it <= last);
        let share = group.row_count / indices.len().max(1) as u64;
        indices.for_each(|index| row_counts[index] += share);
    }
    let (mut batches, mut start, mut sum) = (Vec::new(), 0, 0);
    for (index, row_count) in row_counts.into_iter().enumerate() {
        sum += row_count;
        if sum >= max_rows || index + 1 == sensors.len() {
            batches.push(&sensors[start..=index]);
            (start, sum) = (index + 1, 0);
        }
    }
    batches
}

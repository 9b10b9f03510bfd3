//! Readings as rows, one per reading and variable: their series, their periods, their plots, and
//! their CSV, JSON Lines and Parquet forms.

mod attributes;
mod buckets;
mod evaluator;
mod interval;
mod outline;
#[cfg(feature = "parquet")]
mod parquet;
mod rating;
mod row_values;
#[cfg(feature = "parquet")]
mod run_column;
mod sensor_series;
mod series;
mod sites;
mod statistics;
pub mod succession;
mod text;
mod timestamp;
mod units;
mod verdict_set;

use std::borrow::Cow;
use std::io::{self, Write};
use std::str::FromStr;

use pastnet_evidence::{Hash, Reading, Registry};
use pastnet_protocol::{Decimal, Payload, SensorId};

use self::text::{Layout, TextEncoder};
pub use attributes::{
    ROLLOVER_ATTRIBUTE, SAME_REGISTER_ATTRIBUTE, has_flag, has_same_register, is_attribute,
    parse_modulus,
};
pub use buckets::{Buckets, Extent};
pub use evaluator::{Adjustments, ChannelEvaluator, Evaluation, Outcome};
pub use interval::Interval;
pub use outline::{Outline, OutlineBuilder};
pub use rating::{
    RatingSide, Segment, are_stage_units_compatible, are_units_equal, compute_discharge,
    explain_discharge, get_unit_sizes,
};
pub use row_values::{RowValues, SpanEvaluator, get_channel_value, split_claimed_value};
pub use sensor_series::{EffectiveEntry, SensorSeries};
pub use series::{
    ChannelSpan, SeriesFilter, intersect_ranges, list_channel_spans, list_descriptions,
};
pub use sites::{SiteDescription, describe_sites, merge_attributes};
pub use statistics::Statistics;
pub use text::escape_csv;
pub use timestamp::format_timestamp;
pub use units::{DAY_MS, VolumeUnit, normalize_rate_unit, parse_rate};
pub use verdict_set::{VerdictSet, get_verdict_index};

/// The CSV header, the JSON keys and the Parquet columns other than `exact_value`.
pub const COLUMN_NAMES: [&str; 15] = [
    "site",
    "sensor",
    "index",
    "timestamp",
    "variable",
    "value",
    "unit",
    "verdict",
    "reason",
    "received_at",
    "clock_error_ms",
    "claimed_value",
    "qualifier",
    "corrected_value",
    "rating",
];

/// An output format for rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Format {
    #[default]
    Csv,
    JsonLines,
    #[cfg(feature = "parquet")]
    Parquet,
}

impl FromStr for Format {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.to_ascii_lowercase().as_str() {
            "csv" => Ok(Self::Csv),
            "jsonl" => Ok(Self::JsonLines),
            #[cfg(feature = "parquet")]
            "parquet" => Ok(Self::Parquet),
            _ => Err(format!(
                "format is {text:?}; expected csv, jsonl or parquet"
            )),
        }
    }
}

/// The text columns that all rows of one sensor channel share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChannelLabels {
    pub site: String,
    pub sensor: String,
    pub variable: String,
    pub unit: String,
}

impl ChannelLabels {
    /// Looks up the labels of a reading with `timestamp_ms`. A channel that the registry does not list is named `channel_N`, counted
    /// from 1, so that no value is dropped.
    pub fn at_time(
        registry: &Registry,
        sensor: SensorId,
        channel_index: usize,
        timestamp_ms: u64,
    ) -> io::Result<Self> {
        let labels = BorrowedLabels::at_time(registry, sensor, channel_index, timestamp_ms)?;
        Ok(Self {
            site: labels.site.to_owned(),
            sensor: labels.sensor.to_owned(),
            variable: labels.variable.into_owned(),
            unit: labels.unit.to_owned(),
        })
    }
}

/// [`ChannelLabels`] without allocations. The change feed looks up labels for nearly every row.
struct BorrowedLabels<'a> {
    site: &'a str,
    sensor: &'a str,
    variable: Cow<'a, str>,
    unit: &'a str,
}

impl<'a> BorrowedLabels<'a> {
    fn at_time(
        registry: &'a Registry,
        sensor: SensorId,
        channel_index: usize,
        timestamp_ms: u64,
    ) -> io::Result<Self> {
        let record = registry
            .get_sensor_at(sensor, timestamp_ms)
            .ok_or_else(|| {
                io::Error::other(format!("sensor {} is not in the registry", sensor.0))
            })?;
        let variable = record.variables.get(channel_index);
        Ok(Self {
            site: &record.site,
            sensor: &record.name,
            variable: variable.map_or_else(
                || format!("channel_{}", channel_index + 1).into(),
                |variable| variable.name.as_str().into(),
            ),
            unit: variable.map_or("", |variable| &variable.unit),
        })
    }

    /// Returns the labels in the order of their columns.
    fn to_array(&self) -> [&str; 4] {
        [self.site, self.sensor, &self.variable, self.unit]
    }
}

/// The columns that differ between the rows of one sensor channel.
struct Row<'a> {
    reading: &'a Reading,
    /// Present only if the reading has a certificate.
    value: Option<Decimal>,
    /// Present only if it has none.
    claimed_value: Option<Decimal>,
    clock_error_ms: Option<u64>,
    qualifier: &'a str,
    /// Present only if the reading has a certificate.
    corrected_value: Option<Decimal>,
    /// The id of the rating's record, in a derived row.
    rating: Option<&'a Hash>,
}

/// A selected variable, for as long as its labels are constant.
struct Channel<'a, Labels> {
    labels: Labels,
    /// `None` if the sensor has no series records.
    evaluator: Option<Box<ChannelEvaluator<'a>>>,
}

trait RowEncoder {
    /// The labels of one channel, prepared once for all its rows.
    type Labels;
    fn encode_labels(&self, labels: &BorrowedLabels<'_>) -> Self::Labels;
    fn write_row(&mut self, labels: &Self::Labels, row: Row<'_>) -> io::Result<()>;
}

enum Encoder<W: Write + Send> {
    Text(TextEncoder<W>),
    #[cfg(feature = "parquet")]
    Parquet(Box<parquet::ParquetEncoder<W>>),
}

/// Which rows a [`RowWriter`] writes, and how many it has seen.
#[derive(Default)]
struct RowFilter {
    series: SeriesFilter,
    verdicts: Option<Vec<String>>,
    includes_omitted_rows: bool,
    ignores_series_records: bool,
    has_version_4_rules: bool,
    /// The buffer of the current row's qualifier.
    qualifier: String,
    row_count: u64,
    omitted_row_count: u64,
}

/// Streams rows to `W` in bounded memory.
pub struct RowWriter<W: Write + Send> {
    encoder: Encoder<W>,
    filter: RowFilter,
}

impl<W: Write + Send> RowWriter<W> {
    /// Starts a file. `output` needs no buffering.
    pub fn new(format: Format, output: W) -> io::Result<Self> {
        let encoder = match format {
            Format::Csv => Encoder::Text(TextEncoder::new(output, Layout::Csv)),
            Format::JsonLines => Encoder::Text(TextEncoder::new(output, Layout::JsonLines)),
            #[cfg(feature = "parquet")]
            Format::Parquet => Encoder::Parquet(Box::new(parquet::ParquetEncoder::new(output)?)),
        };
        Ok(Self {
            encoder,
            filter: RowFilter::default(),
        })
    }

    /// Starts the CSV file of a version 1 exhibit, which has every row, and every number in `value`.
    pub fn new_version_1_csv(output: W) -> Self {
        Self::new_frozen_csv(output, Layout::Version1Csv).with_all_rows(true)
    }

    /// Starts the CSV file of a version 2 or 3 exhibit, which ends at `claimed_value` and has no
    /// derived rows.
    pub fn new_version_2_csv(output: W) -> Self {
        Self::new_frozen_csv(output, Layout::Version2Csv)
    }

    fn new_frozen_csv(output: W, layout: Layout) -> Self {
        Self {
            encoder: Encoder::Text(TextEncoder::new(output, layout)),
            filter: RowFilter {
                ignores_series_records: true,
                ..RowFilter::default()
            },
        }
    }

    /// Restricts the rows to those whose verdict is one of `names`.
    pub fn with_verdicts(mut self, names: Vec<String>) -> Self {
        self.filter.verdicts = Some(names);
        self
    }

    /// Restricts the rows to those that `series` selects.
    pub fn with_series(mut self, series: SeriesFilter) -> Self {
        self.filter.series = series;
        self
    }

    /// Sets whether readings with [`Reading::is_omitted`] have rows. By default they have none.
    pub fn with_all_rows(mut self, includes_omitted_rows: bool) -> Self {
        self.filter.includes_omitted_rows = includes_omitted_rows;
        self
    }

    /// Adds an entry to a Parquet file's metadata, at any time before [`Self::finish`]. The text
    /// formats have no metadata.
    #[cfg(feature = "parquet")]
    pub fn with_metadata(mut self, key: impl Into<String>, value: impl Into<String>) -> Self {
        if let Encoder::Parquet(encoder) = &mut self.encoder {
            encoder.add_metadata(key.into(), value.into());
        }
        self
    }

    /// The number of rows written so far.
    pub fn row_count(&self) -> u64 {
        self.filter.row_count
    }

    /// The number of further rows that [`Self::with_all_rows`] would have written.
    pub fn omitted_row_count(&self) -> u64 {
        self.filter.omitted_row_count
    }

    /// Writes the rows of `readings`. Blocks that only close witness windows have none.
    pub fn write_readings(
        &mut self,
        registry: &Registry,
        sensor: SensorId,
        readings: &[Reading],
    ) -> io::Result<()> {
        match &mut self.encoder {
            Encoder::Text(encoder) => {
                (self.filter).encode_rows(encoder, registry, sensor, readings)
            }
            #[cfg(feature = "parquet")]
            Encoder::Parquet(encoder) => {
                (self.filter).encode_rows(encoder.as_mut(), registry, sensor, readings)
            }
        }
    }

    /// Selects ratings and shifts as [`SensorSeries::with_version_4_rules`] does.
    pub fn with_version_4_rules(mut self) -> Self {
        self.filter.has_version_4_rules = true;
        self
    }

    /// Passes the buffered rows of a text format to the output.
    pub fn flush(&mut self) -> io::Result<()> {
        match &mut self.encoder {
            Encoder::Text(encoder) => encoder.flush(),
            #[cfg(feature = "parquet")]
            Encoder::Parquet(_) => Ok(()),
        }
    }

    /// Completes the file and returns the output. A Parquet file is unreadable without this call.
    pub fn finish(self) -> io::Result<W> {
        match self.encoder {
            Encoder::Text(encoder) => encoder.finish(),
            #[cfg(feature = "parquet")]
            Encoder::Parquet(mut encoder) => {
                let count = self.filter.omitted_row_count.to_string();
                encoder.add_metadata("pastnet.omitted_row_count".into(), count);
                encoder.finish()
            }
        }
    }
}

/// Encoded rows of a Parquet file, which several threads can produce.
#[cfg(feature = "parquet")]
pub struct ParquetPart {
    groups: Vec<parquet::EncodedGroup>,
    row_count: u64,
    omitted_row_count: u64,
}

#[cfg(feature = "parquet")]
impl RowWriter<io::Sink> {
    /// Starts a part, which is encoded on the calling thread and kept in memory.
    pub fn new_parquet_part() -> io::Result<Self> {
        Ok(Self {
            encoder: Encoder::Parquet(Box::new(parquet::ParquetEncoder::new_part()?)),
            filter: RowFilter::default(),
        })
    }

    pub fn finish_part(self) -> io::Result<ParquetPart> {
        let Encoder::Parquet(encoder) = self.encoder else {
            return Err(io::Error::other("only a Parquet writer has parts"));
        };
        Ok(ParquetPart {
            groups: encoder.finish_part()?,
            row_count: self.filter.row_count,
            omitted_row_count: self.filter.omitted_row_count,
        })
    }
}

#[cfg(feature = "parquet")]
impl<W: Write + Send> RowWriter<W> {
    /// Writes the rows of `part` after those so far.
    pub fn append_part(&mut self, part: ParquetPart) -> io::Result<()> {
        let Encoder::Parquet(encoder) = &mut self.encoder else {
            return Err(io::Error::other("only a Parquet writer has parts"));
        };
        self.filter.row_count += part.row_count;
        self.filter.omitted_row_count += part.omitted_row_count;
        encoder.append_groups(part.groups)
    }
}

impl RowFilter {
    fn encode_rows<E: RowEncoder>(
        &mut self,
        encoder: &mut E,
        registry: &Registry,
        sensor: SensorId,
        readings: &[Reading],
    ) -> io::Result<()> {
        let series = match self.ignores_series_records {
            true => SensorSeries::with_entries(registry, sensor, Vec::new()),
            false if self.has_version_4_rules => {
                SensorSeries::new(registry, sensor).with_version_4_rules()
            }
            false => SensorSeries::new(registry, sensor),
        };
        let mut derived_spans = series.list_derived_spans();
        derived_spans.retain(|span| self.series.matches(sensor, span.site, &span.variable.name));
        // `None` marks a channel that `self.series` excludes.
        let mut channels: Vec<Option<Channel<'_, E::Labels>>> = Vec::new();
        // Each with the index of its stage in the payload.
        let mut derived_channels: Vec<(usize, Channel<'_, E::Labels>)> = Vec::new();
        // The times at which the set of labels changes. The first description starts at 0, so a
        // sensor without amendments and ratings needs no allocation.
        let mut version_starts = Vec::from_iter(
            (registry
                .list_sensor_versions(sensor)
                .skip(1)
                .map(|(from_ms, _)| from_ms))
            .chain(
                (derived_spans.iter()).flat_map(|span| [span.range_ms.start, span.range_ms.end]),
            ),
        );
        version_starts.sort_unstable();
        let mut labelled_version = None;
        for reading in readings {
            if self
                .verdicts
                .as_ref()
                .is_some_and(|names| !names.iter().any(|name| name == reading.verdict.name()))
            {
                continue;
            }
            let version =
                version_starts.partition_point(|from_ms| *from_ms <= reading.timestamp_ms);
            let get_labels = |channel_index| {
                BorrowedLabels::at_time(registry, sensor, channel_index, reading.timestamp_ms)
            };
            if labelled_version.replace(version) != Some(version) {
                channels.clear();
                derived_channels.clear();
                for span in &derived_spans {
                    if span.range_ms.contains(&reading.timestamp_ms) {
                        let labels = encoder.encode_labels(&BorrowedLabels {
                            variable: span.variable.name.as_str().into(),
                            unit: &span.variable.unit,
                            ..get_labels(span.channel)?
                        });
                        let evaluator = Some(Box::new(series.create_evaluator(span)));
                        derived_channels.push((span.channel, Channel { labels, evaluator }));
                    }
                }
            }
            // Stations store only valid payloads, so an invalid one comes from a hostile listing.
            let Ok(payload) = Payload::decode(&reading.payload) else {
                continue;
            };
            let clock_error_ms = reading.get_clock_error_ms();
            for (channel_index, value) in payload.values().enumerate() {
                if channel_index == channels.len() {
                    let labels = get_labels(channel_index)?;
                    let is_selected = self.series.matches(sensor, labels.site, &labels.variable);
                    channels.push(is_selected.then(|| {
                        // No record applies to a channel that the description does not list.
                        let has_records = !series.entries().is_empty()
                            && matches!(labels.variable, Cow::Borrowed(_));
                        let create_evaluator = || {
                            series.create_labelled_evaluator(
                                (labels.site, &labels.variable, labels.unit),
                                None,
                            )
                        };
                        Channel {
                            labels: encoder.encode_labels(&labels),
                            evaluator: has_records.then(create_evaluator).map(Box::new),
                        }
                    }));
                }
                if let Some(channel) = &mut channels[channel_index] {
                    self.encode_row(encoder, channel, reading, value, clock_error_ms)?;
                }
            }
            for (stage_index, channel) in &mut derived_channels {
                if let Some(stage) = payload.values().nth(*stage_index) {
                    self.encode_row(encoder, channel, reading, stage, clock_error_ms)?;
                }
            }
        }
        Ok(())
    }

    /// `raw` is the payload's value.
    #[inline(always)]
    fn encode_row<E: RowEncoder>(
        &mut self,
        encoder: &mut E,
        channel: &mut Channel<'_, E::Labels>,
        reading: &Reading,
        raw: Option<Decimal>,
        clock_error_ms: Option<u64>,
    ) -> io::Result<()> {
        if reading.is_omitted && !self.includes_omitted_rows {
            self.omitted_row_count += 1;
            return Ok(());
        }
        let (mut number, mut corrected, mut rating) = (raw, raw, None);
        self.qualifier.clear();
        if let Some(evaluator) = &mut channel.evaluator {
            let evaluation = evaluator.evaluate(reading.timestamp_ms, raw);
            (number, corrected) = (
                evaluation.value.to_decimal(),
                evaluation.corrected.to_decimal(),
            );
            let adjustments = evaluator.get_adjustments(reading.timestamp_ms);
            adjustments.write_qualifier(evaluation, &mut self.qualifier);
            rating = adjustments.rating.as_ref().map(|(id, _)| id);
        }
        let row = Row {
            reading,
            value: number.filter(|_| reading.is_certified()),
            claimed_value: number.filter(|_| !reading.is_certified()),
            clock_error_ms,
            qualifier: &self.qualifier,
            corrected_value: corrected.filter(|_| reading.is_certified()),
            rating,
        };
        encoder.write_row(&channel.labels, row)?;
        self.row_count += 1;
        Ok(())
    }
}

/// Returns the 64-bit float that is nearest to `value`.
pub fn convert_to_f64(value: Decimal) -> f64 {
    // Within these bounds both operands of the division are exact, so only its result is rounded.
    if value.mantissa.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS && value.scale <= 22 {
        return value.to_f64();
    }
    (value.to_string().parse()).expect("a decimal's text is a valid float")
}

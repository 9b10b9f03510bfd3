//! Writes pages as rows, one per reading and variable, in CSV, JSON Lines or Parquet.

mod parquet;
mod text;
mod timestamp;

use std::io::{self, Write};
use std::str::FromStr;

use pastnet_evidence::Registry;
use pastnet_protocol::{Decimal, Payload, SensorId};

use self::parquet::ParquetEncoder;
use self::text::TextEncoder;
use crate::{Page, Reading};
pub use text::escape_csv;
pub use timestamp::format_timestamp;

/// The CSV header, the JSON keys and the Parquet column names.
pub const COLUMN_NAMES: [&str; 11] = [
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
];

/// An output format for rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Format {
    #[default]
    Csv,
    JsonLines,
    Parquet,
}

impl FromStr for Format {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.to_ascii_lowercase().as_str() {
            "csv" => Ok(Self::Csv),
            "jsonl" => Ok(Self::JsonLines),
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
    /// Looks up the labels. A channel that the registry does not list is named `channel_N`, counted
    /// from 1, so that no value is dropped.
    pub fn new(registry: &Registry, sensor: SensorId, channel_index: usize) -> io::Result<Self> {
        let record = registry.get_sensor(sensor).ok_or_else(|| {
            io::Error::other(format!("sensor {} is not in the registry", sensor.0))
        })?;
        let variable = record.variables.get(channel_index);
        Ok(Self {
            site: record.site.clone(),
            sensor: record.name.clone(),
            variable: variable.map_or_else(
                || format!("channel_{}", channel_index + 1),
                |variable| variable.name.clone(),
            ),
            unit: variable.map_or_else(String::new, |variable| variable.unit.clone()),
        })
    }
}

/// The columns that differ between the rows of one sensor channel.
struct Row<'a> {
    reading: &'a Reading,
    value: Option<Decimal>,
    clock_error_ms: Option<u64>,
}

trait RowEncoder {
    /// The labels of one channel, prepared once for all its rows.
    type Labels;
    fn encode_labels(&self, labels: &ChannelLabels) -> Self::Labels;
    fn write_row(&mut self, labels: &Self::Labels, row: Row<'_>) -> io::Result<()>;
}

enum Encoder<W: Write + Send> {
    Text(TextEncoder<W>),
    Parquet(Box<ParquetEncoder<W>>),
}

/// Streams rows to `W` in bounded memory. Text formats reach `W` by the end of each page.
pub struct RowWriter<W: Write + Send> {
    encoder: Encoder<W>,
    variable: Option<String>,
    row_count: u64,
}

impl<W: Write + Send> RowWriter<W> {
    /// Starts a file. `output` needs no buffering.
    pub fn new(format: Format, output: W) -> io::Result<Self> {
        let encoder = match format {
            Format::Csv => Encoder::Text(TextEncoder::new_csv(output)),
            Format::JsonLines => Encoder::Text(TextEncoder::new_json_lines(output)),
            Format::Parquet => Encoder::Parquet(Box::new(ParquetEncoder::new(output)?)),
        };
        Ok(Self {
            encoder,
            variable: None,
            row_count: 0,
        })
    }

    /// Restricts the rows to the variable called `name`.
    pub fn with_variable(mut self, name: impl Into<String>) -> Self {
        self.variable = Some(name.into());
        self
    }

    /// Adds an entry to a Parquet file's metadata, at any time before [`Self::finish`]. The text
    /// formats have no metadata.
    pub fn with_metadata(mut self, key: impl Into<String>, value: impl Into<String>) -> Self {
        if let Encoder::Parquet(encoder) = &mut self.encoder {
            encoder.add_metadata(key.into(), value.into());
        }
        self
    }

    /// The number of rows written so far.
    pub fn row_count(&self) -> u64 {
        self.row_count
    }

    /// Writes the rows of `page`. Blocks that only close witness windows have none.
    pub fn write_page(&mut self, page: &Page) -> io::Result<()> {
        let variable = self.variable.as_deref();
        self.row_count += match &mut self.encoder {
            Encoder::Text(encoder) => {
                let row_count = encode_page(encoder, page, variable)?;
                encoder.flush()?;
                row_count
            }
            Encoder::Parquet(encoder) => encode_page(encoder.as_mut(), page, variable)?,
        };
        Ok(())
    }

    /// Completes the file and returns the output. A Parquet file is unreadable without this call.
    pub fn finish(self) -> io::Result<W> {
        match self.encoder {
            Encoder::Text(encoder) => encoder.finish(),
            Encoder::Parquet(encoder) => encoder.finish(),
        }
    }
}

fn encode_page<E: RowEncoder>(
    encoder: &mut E,
    page: &Page,
    variable: Option<&str>,
) -> io::Result<u64> {
    let mut row_count = 0;
    for series in &page.series {
        // `None` marks a channel that the variable filter excludes.
        let mut channels: Vec<Option<E::Labels>> = Vec::new();
        for reading in &series.readings {
            // Stations store only valid payloads, so an invalid one comes from a hostile listing.
            let Ok(payload) = Payload::decode(&reading.payload) else {
                continue;
            };
            let clock_error_ms = payload.clock_error().to_ms();
            for (channel_index, value) in payload.values().enumerate() {
                if channel_index == channels.len() {
                    let labels = ChannelLabels::new(&page.registry, series.sensor, channel_index)?;
                    let is_selected = variable.is_none_or(|name| name == labels.variable);
                    channels.push(is_selected.then(|| encoder.encode_labels(&labels)));
                }
                if let Some(labels) = &channels[channel_index] {
                    encoder.write_row(
                        labels,
                        Row {
                            reading,
                            value,
                            clock_error_ms,
                        },
                    )?;
                    row_count += 1;
                }
            }
        }
    }
    Ok(row_count)
}

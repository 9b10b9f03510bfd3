//! Encodes the rows of checked pages on all cores, and writes them in order. A reading's rows can be fifty
//! times as large as its leaf entry, so only two windows of them are in memory.

use std::io::{self, Write};

use pastnet_evidence::{Reading, Registry};
use pastnet_protocol::SensorId;
use pastnet_rows::{Format, RowWriter};
use rayon::prelude::*;

use crate::page_check::CheckedPage;

/// The readings of one task, and of the tasks that run together.
const CHUNK_READINGS: usize = 2048;
const WINDOW_READINGS: usize = 32 * CHUNK_READINGS;
const TYPICAL_ROW_BYTES: usize = 160;

/// The header of the rows followed by some rows, and their number.
type EncodedRows = (Vec<u8>, u64);

pub(crate) fn encode_rows(
    registry: &Registry,
    exhibit_version: u32,
    sensor: SensorId,
    readings: &[Reading],
) -> io::Result<EncodedRows> {
    let buffer = Vec::with_capacity((readings.len() + 1) * TYPICAL_ROW_BYTES);
    let mut rows = match exhibit_version {
        1 => RowWriter::new_version_1_csv(buffer),
        2 | 3 => RowWriter::new_version_2_csv(buffer),
        4 => RowWriter::new(Format::Csv, buffer)?.with_version_4_rules(),
        _ => RowWriter::new(Format::Csv, buffer)?,
    };
    if !readings.is_empty() {
        rows.write_readings(registry, sensor, readings)?;
    }
    let row_count = rows.row_count();
    Ok((rows.finish()?, row_count))
}

pub(crate) struct RowStream<'a, W> {
    registry: &'a Registry,
    exhibit_version: u32,
    output: W,
    header_length: usize,
    /// The window that is written while the next one is encoded.
    encoded: Vec<EncodedRows>,
    row_count: u64,
}

impl<'a, W: Write> RowStream<'a, W> {
    pub fn new(registry: &'a Registry, exhibit_version: u32, mut output: W) -> io::Result<Self> {
        let (header, _) = encode_rows(registry, exhibit_version, SensorId(0), &[])?;
        output.write_all(&header)?;
        Ok(Self {
            registry,
            exhibit_version,
            output,
            header_length: header.len(),
            encoded: Vec::new(),
            row_count: 0,
        })
    }

    pub fn write_pages(&mut self, pages: &[CheckedPage]) -> io::Result<()> {
        let (mut window, mut reading_count) = (Vec::new(), 0);
        for page in pages {
            for readings in page.readings.chunks(CHUNK_READINGS) {
                window.push((page.range.sensor, readings));
                reading_count += readings.len();
                if reading_count >= WINDOW_READINGS {
                    self.advance_window(&window)?;
                    (window, reading_count) = (Vec::new(), 0);
                }
            }
        }
        self.advance_window(&window)
    }

    fn advance_window(&mut self, window: &[(SensorId, &[Reading])]) -> io::Result<()> {
        let (registry, version, mut next) = (self.registry, self.exhibit_version, Ok(Vec::new()));
        rayon::in_place_scope(|scope| {
            scope.spawn(|_| {
                let encode = |&(sensor, readings)| encode_rows(registry, version, sensor, readings);
                next = window.par_iter().map(encode).collect();
            });
            self.encoded.drain(..).try_for_each(|(rows, row_count)| {
                self.row_count += row_count;
                self.output.write_all(&rows[self.header_length..])
            })
        })?;
        self.encoded = next?;
        Ok(())
    }

    /// Returns the number of rows.
    pub fn finish(mut self) -> io::Result<u64> {
        self.advance_window(&[])?;
        Ok(self.row_count)
    }
}

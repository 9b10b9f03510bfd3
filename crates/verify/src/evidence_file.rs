//! Streams the pages of `evidence.jsonl` through their checks. Memory is bounded by two batches of
//! pages.

use std::io::{self, BufRead, Read, Write};
use std::sync::{Mutex, PoisonError, mpsc};
use std::thread;

use anyhow::{Context, Result, ensure};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Registry, SignatureVerifier, Verdict};
use pastnet_protocol::SensorId;
use pastnet_rows::{Format, RowWriter, SensorSeries};
use rayon::prelude::*;

use crate::Header;
use crate::files::{ExhibitFiles, Unreadable};
use crate::format::{EVIDENCE_FILE, EvidencePage, VERSION};
use crate::page_check::{CheckedPage, PageChecker};

const MAX_LINE_BYTES: u64 = 256 << 20;
/// Lines are checked in parallel, in batches of about this size.
const BATCH_BYTES: usize = 8 << 20;

/// The header of the rows followed by some rows, and their number.
type EncodedRows = (Vec<u8>, u64);

/// The row buffers of the last consumed batch. New ones would cost a page fault for every 4 KiB.
#[derive(Default)]
struct SpareBuffers(Mutex<Vec<Vec<u8>>>);

impl SpareBuffers {
    fn replace_buffers(&self, buffers: Vec<Vec<u8>>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = buffers;
    }

    fn take_buffer(&self) -> Vec<u8> {
        let mut buffers = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        buffers.pop().unwrap_or_default()
    }
}

/// Overwrites `buffer`.
fn encode_rows(
    registry: &Registry,
    exhibit_version: u32,
    page: Option<&CheckedPage>,
    mut buffer: Vec<u8>,
) -> io::Result<EncodedRows> {
    buffer.clear();
    let mut rows = match exhibit_version {
        1 => RowWriter::new_version_1_csv(buffer),
        2 | 3 => RowWriter::new_version_2_csv(buffer),
        4 => RowWriter::new(Format::Csv, buffer)?.with_version_4_rules(),
        _ => RowWriter::new(Format::Csv, buffer)?,
    };
    if let Some(page) = page {
        rows.write_readings(registry, page.range.sensor, &page.readings)?;
    }
    let row_count = rows.row_count();
    let mut buffer = rows.finish()?;
    // Otherwise every reused buffer could keep the capacity of the largest page.
    buffer.shrink_to(2 * buffer.len());
    Ok((buffer, row_count))
}

/// Checks every page, and that the pages tile the ranges. Writes their rows to `output` and passes
/// them to `consume_page`, in order. Returns the number of rows.
pub(crate) fn check_pages(
    files: &ExhibitFiles,
    checker: PageChecker<'_>,
    header: &Header,
    mut output: impl Write,
    mut consume_page: impl FnMut(&CheckedPage) -> Result<()> + Send,
) -> Result<u64> {
    let mut tiling = Tiling {
        remaining: &header.ranges,
        covered_until_ms: None,
    };
    let (mut last_verified, mut row_count) = (None, 0);
    let (column_names, _) = encode_rows(checker.registry, header.version, None, Vec::new())?;
    let spare_buffers = &SpareBuffers::default();
    output.write_all(&column_names)?;
    thread::scope(|scope| {
        let (sender, batches) = mpsc::sync_channel::<Vec<(EncodedRows, CheckedPage)>>(0);
        let reader = scope.spawn(move || {
            files.stream_file(EVIDENCE_FILE, |input| {
                check_batches(input, checker, header.version, spare_buffers, |batch| {
                    sender.send(batch).is_ok()
                })
            })
        });
        for batch in batches {
            let mut consumer_result = Ok(());
            let output_result = rayon::in_place_scope(|scope| {
                scope.spawn(|_| {
                    consumer_result = batch.iter().try_for_each(|(_, page)| {
                        tiling.advance(page.range)?;
                        check_index_order(page, &mut last_verified)?;
                        consume_page(page)
                    });
                });
                batch.iter().try_for_each(|((rows, page_row_count), _)| {
                    row_count += page_row_count;
                    output.write_all(&rows[column_names.len()..])
                })
            });
            // A missing page also causes a row mismatch, so its error takes precedence.
            consumer_result?;
            output_result?;
            spare_buffers.replace_buffers(batch.into_iter().map(|((rows, _), _)| rows).collect());
        }
        reader
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })?;
    tiling.finish()?;
    Ok(row_count)
}

/// Passes batches of checked pages to `emit_batch` until `input` ends or it returns false.
fn check_batches(
    input: &mut dyn BufRead,
    checker: PageChecker<'_>,
    exhibit_version: u32,
    spare_buffers: &SpareBuffers,
    emit_batch: impl Fn(Vec<(EncodedRows, CheckedPage)>) -> bool,
) -> Result<()> {
    let (verifier, mut line_count) = (SignatureVerifier::with_shared_cache(), 0);
    loop {
        let lines = read_batch(input).context(EVIDENCE_FILE)?;
        let check_line = |verifier: &mut SignatureVerifier, (offset, line): (usize, Vec<u8>)| {
            let page = EvidencePage::from_line(&line);
            drop(line);
            page.and_then(|page| checker.check_page(verifier, page))
                .and_then(|mut page| {
                    let (registry, buffer) = (checker.registry, spare_buffers.take_buffer());
                    let rows = encode_rows(registry, exhibit_version, Some(&page), buffer)?;
                    page.has_corrected_rows = exhibit_version == 4
                        && SensorSeries::new(registry, page.range.sensor)
                            .has_bounded_rating_or_shift()
                        && rows != encode_rows(registry, VERSION, Some(&page), Vec::new())?;
                    Ok((rows, page))
                })
                .with_context(|| format!("{EVIDENCE_FILE} line {}", line_count + offset + 1))
        };
        let numbered = lines.into_par_iter().enumerate();
        // Collecting the results first makes the reported error the earliest one.
        let results: Vec<_> = numbered.map_with(verifier.clone(), check_line).collect();
        let batch: Vec<(EncodedRows, CheckedPage)> = results.into_iter().collect::<Result<_>>()?;
        line_count += batch.len();
        if batch.is_empty() || !emit_batch(batch) {
            return Ok(());
        }
    }
}

/// Checks that the verified readings of `page` follow `last_verified`, a sensor and an index, and
/// advances that. A page boundary would otherwise hide a conflict that a dishonest cell certified.
fn check_index_order(
    page: &CheckedPage,
    last_verified: &mut Option<(SensorId, u32)>,
) -> Result<()> {
    let mut verified = (page.readings.iter())
        .filter(|reading| reading.verdict == Verdict::Verified)
        .map(|reading| (page.range.sensor, reading.index));
    if let Some(first) = verified.next() {
        ensure!(
            last_verified.is_none_or(|(sensor, index)| sensor != first.0 || index < first.1),
            "the verified reading {} of sensor {} conflicts with one of an earlier page",
            first.1,
            first.0.0
        );
        *last_verified = verified.next_back().or(Some(first));
    }
    Ok(())
}

fn read_batch(input: &mut dyn BufRead) -> Result<Vec<Vec<u8>>> {
    let (mut lines, mut batch_bytes) = (Vec::new(), 0);
    while batch_bytes < BATCH_BYTES {
        let mut line = Vec::new();
        if (&mut *input)
            .take(MAX_LINE_BYTES + 1)
            .read_until(b'\n', &mut line)?
            == 0
        {
            break;
        }
        ensure!(
            line.len() as u64 <= MAX_LINE_BYTES,
            "a line exceeds {MAX_LINE_BYTES} bytes"
        );
        ensure!(
            !line.ends_with(b"\r\n"),
            Unreadable("its line endings were converted".to_owned())
        );
        batch_bytes += line.len() + size_of::<Result<CheckedPage>>();
        lines.push(line);
    }
    Ok(lines)
}

/// Checks that the pages cover the claimed ranges in order, without a hole or an overlap.
struct Tiling<'a> {
    remaining: &'a [SensorRange],
    /// The end of the last page of `remaining[0]`.
    covered_until_ms: Option<u64>,
}

impl Tiling<'_> {
    fn get_uncovered_range(&self) -> Option<SensorRange> {
        let range = self.remaining.first()?;
        Some(SensorRange {
            from_ms: self.covered_until_ms.unwrap_or(range.from_ms),
            ..*range
        })
    }

    fn advance(&mut self, page: SensorRange) -> Result<()> {
        let expected = self
            .get_uncovered_range()
            .context("a page follows the last claimed range")?;
        ensure!(
            expected.covers(&page) && expected.from_ms == page.from_ms,
            "evidence is missing or out of order: expected a page at the start of {expected:?}, found {page:?}"
        );
        self.covered_until_ms = Some(page.to_ms).filter(|to_ms| *to_ms < expected.to_ms);
        if self.covered_until_ms.is_none() {
            self.remaining = &self.remaining[1..];
        }
        Ok(())
    }

    fn finish(self) -> Result<()> {
        match self.get_uncovered_range() {
            Some(range) => anyhow::bail!("evidence is missing: no page covers {range:?}"),
            None => Ok(()),
        }
    }
}

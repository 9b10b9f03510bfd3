//! Streams the pages of the evidence through their checks, in parallel and in bounded memory.

use std::io::{self, BufRead, Read, Write};
use std::sync::{Mutex, PoisonError, mpsc};
use std::thread;

use anyhow::{Context, Result, ensure};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Registry, SignatureVerifier, Verdict};
use pastnet_protocol::SensorId;
use pastnet_rows::{Format, RowWriter, SensorSeries};

use crate::Header;
use crate::files::{ExhibitFiles, Unreadable};
use crate::format::{EVIDENCE_FILE, EvidenceDecoder, EvidencePage, VERSION, get_evidence_file};
use crate::page_check::{CheckedPage, PageChecker};

const MAX_LINE_BYTES: u64 = 256 << 20;
/// One task checks consecutive pages that need about this much memory.
const BATCH_BYTES: usize = 4 << 20;
/// No further batch starts while those that await the consumer need this much memory.
const MAX_PENDING_BYTES: usize = 192 << 20;
/// The memory of the readings and rows that one byte of a leaf gives.
const LEAF_EXPANSION_FACTOR: usize = 32;
const MAX_SPARE_BUFFER_COUNT: usize = 2;

/// The header of the rows followed by some rows, and their number.
type EncodedRows = (Vec<u8>, u64);
type CheckedBatch = Result<Vec<(EncodedRows, CheckedPage)>>;

/// The row buffers of the last consumed pages. New ones would cost a page fault for every 4 KiB.
#[derive(Default)]
struct SpareBuffers(Mutex<Vec<Vec<u8>>>);

impl SpareBuffers {
    fn add_buffers(&self, added: impl Iterator<Item = Vec<u8>>) {
        let mut buffers = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        buffers.extend(added);
        buffers.truncate(MAX_SPARE_BUFFER_COUNT);
    }

    fn take_buffer(&self) -> Vec<u8> {
        let mut buffers = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        buffers.pop().unwrap_or_default()
    }
}

/// A page as it was read. Parsing JSON is slow, so the task that checks a line also parses it.
enum UncheckedPage {
    Line(Vec<u8>),
    Decoded(EvidencePage),
}

impl UncheckedPage {
    /// Returns the approximate memory of the page, its readings and its rows.
    fn estimate_memory_bytes(&self) -> usize {
        size_of::<CheckedPage>()
            + match self {
                Self::Line(line) => LEAF_EXPANSION_FACTOR / 2 * line.len(),
                Self::Decoded(page) => {
                    let sealed = page.excerpts.iter().map(|it| it.excerpt.leaf.len());
                    let listed = page.summaries.iter().map(|it| it.listing.unsealed.len());
                    let leaf_bytes = sealed.chain(listed.max()).sum::<usize>();
                    page.get_size_bytes() + LEAF_EXPANSION_FACTOR * leaf_bytes
                }
            }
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
    let (name, verifier) = (
        get_evidence_file(header.version),
        &SignatureVerifier::with_shared_cache(),
    );
    let check_batch = |pages: Vec<(usize, UncheckedPage)>| -> CheckedBatch {
        let mut verifier = verifier.clone();
        let check_numbered = |(number, page)| {
            check_page(checker, &mut verifier, page, spare_buffers)
                .with_context(|| format!("page {number} of {name}"))
        };
        pages.into_iter().map(check_numbered).collect()
    };
    thread::scope(|scope| {
        let ((sender, batches), (release_sender, releases)) = (mpsc::channel(), mpsc::channel());
        let reader = scope.spawn(move || {
            files.stream_file(name, |input| {
                let start_batches = |pages: &mut dyn Iterator<Item = _>| {
                    start_batches(pages, &check_batch, &sender, &releases)
                };
                match name {
                    EVIDENCE_FILE => EvidenceDecoder::new(input).and_then(|pages| {
                        start_batches(&mut pages.map(|it| it.map(UncheckedPage::Decoded)))
                    }),
                    _ => start_batches(&mut std::iter::from_fn(|| read_line(input).transpose())),
                }
                .context(name)
            })
        });
        for (memory_bytes, result) in batches {
            // A task that panics drops its sender, and the reader passes the panic on.
            let Ok(batch) = result.recv() else { break };
            let batch = batch?;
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
            spare_buffers.add_buffers(batch.into_iter().map(|((rows, _), _)| rows));
            // This fails only after the reader has ended.
            let _ = release_sender.send(memory_bytes);
        }
        drop(release_sender);
        reader
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })?;
    tiling.finish()?;
    Ok(row_count)
}

/// Runs `check_batch` in parallel on batches of the numbered `pages`, and sends the memory and the future
/// result of each to `batches`. `releases` gives that memory back. Ends early once either is closed.
fn start_batches(
    pages: &mut dyn Iterator<Item = Result<UncheckedPage>>,
    check_batch: &(impl Fn(Vec<(usize, UncheckedPage)>) -> CheckedBatch + Sync),
    batches: &mpsc::Sender<(usize, mpsc::Receiver<CheckedBatch>)>,
    releases: &mpsc::Receiver<usize>,
) -> Result<()> {
    let (mut pages, mut pending_bytes) = ((1..).zip(pages), 0);
    rayon::in_place_scope(|scope| {
        loop {
            let (mut batch, mut memory_bytes) = (Vec::new(), 0);
            while memory_bytes < BATCH_BYTES
                && let Some((number, page)) = pages.next()
            {
                let page = page.with_context(|| format!("cannot decode page {number}"))?;
                memory_bytes += page.estimate_memory_bytes();
                batch.push((number, page));
            }
            while pending_bytes > 0 && pending_bytes + memory_bytes > MAX_PENDING_BYTES {
                let Ok(released_bytes) = releases.recv() else {
                    return Ok(());
                };
                pending_bytes -= released_bytes;
            }
            let (sender, result) = mpsc::channel();
            if batch.is_empty() || batches.send((memory_bytes, result)).is_err() {
                return Ok(());
            }
            pending_bytes += memory_bytes;
            scope.spawn(move |_| drop(sender.send(check_batch(batch))));
        }
    })
}

fn check_page(
    checker: PageChecker<'_>,
    verifier: &mut SignatureVerifier,
    page: UncheckedPage,
    spare_buffers: &SpareBuffers,
) -> Result<(EncodedRows, CheckedPage)> {
    let page = match page {
        UncheckedPage::Line(line) => EvidencePage::from_line(&line)?,
        UncheckedPage::Decoded(page) => page,
    };
    let (mut page, registry) = (checker.check_page(verifier, page)?, checker.registry);
    let rows = encode_rows(
        registry,
        checker.version,
        Some(&page),
        spare_buffers.take_buffer(),
    )?;
    page.has_corrected_rows = checker.version == 4
        && SensorSeries::new(registry, page.range.sensor).has_bounded_rating_or_shift()
        && rows != encode_rows(registry, VERSION, Some(&page), Vec::new())?;
    Ok((rows, page))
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

fn read_line(input: &mut dyn BufRead) -> Result<Option<UncheckedPage>> {
    let mut line = Vec::new();
    (input.take(MAX_LINE_BYTES + 1)).read_until(b'\n', &mut line)?;
    ensure!(
        line.len() as u64 <= MAX_LINE_BYTES,
        "a line exceeds {MAX_LINE_BYTES} bytes"
    );
    ensure!(
        !line.ends_with(b"\r\n"),
        Unreadable("its line endings were converted".to_owned())
    );
    Ok((!line.is_empty()).then_some(UncheckedPage::Line(line)))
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

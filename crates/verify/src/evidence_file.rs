//! Streams the pages of the evidence through their checks, in parallel and in bounded memory.

use std::io::{BufRead, Read, Write};
use std::ops::ControlFlow;
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result, ensure};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{SignatureVerifier, Verdict};
use pastnet_protocol::SensorId;
use pastnet_rows::SensorSeries;

use crate::files::{ExhibitFiles, Unreadable};
use crate::format::{EVIDENCE_FILE, EvidenceDecoder, EvidencePage, VERSION, get_evidence_file};
use crate::page_check::{CheckedPage, PageChecker};
use crate::row_stream::{RowStream, encode_rows};
use crate::{HAS_THREADS, Header};

const MAX_LINE_BYTES: u64 = 256 << 20;
/// One task checks consecutive pages that need about this much memory.
const BATCH_BYTES: usize = 4 << 20;
/// No further batch starts while those that await the consumer need this much memory.
const MAX_PENDING_BYTES: usize = 112 << 20;
/// The memory that one byte of a leaf takes as readings, and while they are evaluated.
const LEAF_EXPANSION_FACTOR: usize = 14;

/// Consecutive pages with their numbers.
type UncheckedBatch = Vec<(usize, UncheckedPage)>;
type CheckedBatch = Result<Vec<CheckedPage>>;

/// A page as it was read. Parsing JSON is slow, so the task that checks a line also parses it.
enum UncheckedPage {
    Line(Vec<u8>),
    Decoded(EvidencePage),
}

impl UncheckedPage {
    /// Returns the approximate memory of the page and its readings.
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

/// Checks every page, and that the pages tile the ranges. Writes their rows to `output` and passes
/// them to `consume_page`, in order. Returns the number of rows.
pub(crate) fn check_pages(
    files: &ExhibitFiles,
    checker: PageChecker<'_>,
    header: &Header,
    output: impl Write,
    mut consume_page: impl FnMut(&CheckedPage) -> Result<()> + Send,
) -> Result<u64> {
    let mut tiling = Tiling {
        remaining: &header.ranges,
        absences: &header.absences,
        covered_until_ms: None,
    };
    let (mut last_verified, mut rows) = (
        None,
        RowStream::new(checker.registry, header.version, output)?,
    );
    let (name, verifier) = (
        get_evidence_file(header.version),
        &files.file_system.create_signature_verifier(),
    );
    let check_batch = |pages: UncheckedBatch| -> CheckedBatch {
        let mut verifier = verifier.clone();
        let check_numbered = |(number, page)| {
            check_page(checker, &mut verifier, page)
                .with_context(|| format!("page {number} of {name}"))
        };
        pages.into_iter().map(check_numbered).collect()
    };
    let mut consume_batch = |batch: Vec<CheckedPage>| {
        let mut consumer_result = Ok(());
        let output_result = rayon::in_place_scope(|scope| {
            scope.spawn(|_| {
                consumer_result = batch.iter().try_for_each(|page| {
                    tiling.advance(page.range)?;
                    check_index_order(page, &mut last_verified)?;
                    consume_page(page)
                });
            });
            rows.write_pages(&batch)
        });
        // A missing page also causes a row mismatch, so its error takes precedence.
        consumer_result?;
        Ok(output_result?)
    };
    if HAS_THREADS {
        check_batches_in_parallel(files, name, &check_batch, consume_batch)?;
    } else {
        let mut result = Ok(());
        read_batches(files, name, |batch, _| {
            result = check_batch(batch).and_then(&mut consume_batch);
            match result {
                Ok(()) => ControlFlow::Continue(()),
                Err(_) => ControlFlow::Break(()),
            }
        })?;
        result?;
    }
    tiling.finish()?;
    Ok(rows.finish()?)
}

/// Passes each batch of the evidence file `name` and its memory to `start_batch`, until that breaks.
fn read_batches(
    files: &ExhibitFiles,
    name: &'static str,
    mut start_batch: impl FnMut(UncheckedBatch, usize) -> ControlFlow<()>,
) -> Result<()> {
    let mut split_pages = |pages: &mut dyn Iterator<Item = Result<UncheckedPage>>| {
        let mut pages = (1..).zip(pages);
        loop {
            let (mut batch, mut memory_bytes) = (Vec::new(), 0);
            while memory_bytes < BATCH_BYTES
                && let Some((number, page)) = pages.next()
            {
                let page = page.with_context(|| format!("cannot decode page {number}"))?;
                memory_bytes += page.estimate_memory_bytes();
                batch.push((number, page));
            }
            if batch.is_empty() || start_batch(batch, memory_bytes).is_break() {
                return Ok(());
            }
        }
    };
    files.stream_file(name, |input| {
        match name {
            EVIDENCE_FILE => EvidenceDecoder::new(input)
                .and_then(|pages| split_pages(&mut pages.map(|it| it.map(UncheckedPage::Decoded)))),
            _ => split_pages(&mut std::iter::from_fn(|| read_line(input).transpose())),
        }
        .context(name)
    })
}

/// Runs `check_batch` in parallel on the batches of the evidence file `name`, and passes the results to
/// `consume_batch` in order.
fn check_batches_in_parallel(
    files: &ExhibitFiles,
    name: &'static str,
    check_batch: &(impl Fn(UncheckedBatch) -> CheckedBatch + Sync),
    mut consume_batch: impl FnMut(Vec<CheckedPage>) -> Result<()>,
) -> Result<()> {
    thread::scope(|scope| {
        let ((sender, batches), (release_sender, releases)) = (mpsc::channel(), mpsc::channel());
        let reader =
            scope.spawn(move || start_batches(files, name, check_batch, &sender, &releases));
        for (memory_bytes, result) in batches {
            // A task that panics drops its sender, and the reader passes the panic on.
            let Ok(batch) = result.recv() else { break };
            consume_batch(batch?)?;
            // This fails only after the reader has ended.
            let _ = release_sender.send(memory_bytes);
        }
        drop(release_sender);
        reader
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Starts a task with `check_batch` for each batch, and sends its memory and its future result to
/// `batches`. `releases` gives that memory back. Ends early once either is closed.
fn start_batches(
    files: &ExhibitFiles,
    name: &'static str,
    check_batch: &(impl Fn(UncheckedBatch) -> CheckedBatch + Sync),
    batches: &mpsc::Sender<(usize, mpsc::Receiver<CheckedBatch>)>,
    releases: &mpsc::Receiver<usize>,
) -> Result<()> {
    let mut pending_bytes = 0;
    rayon::in_place_scope(|scope| {
        read_batches(files, name, |batch, memory_bytes| {
            while pending_bytes > 0 && pending_bytes + memory_bytes > MAX_PENDING_BYTES {
                let Ok(released_bytes) = releases.recv() else {
                    return ControlFlow::Break(());
                };
                pending_bytes -= released_bytes;
            }
            let (sender, result) = mpsc::channel();
            if batches.send((memory_bytes, result)).is_err() {
                return ControlFlow::Break(());
            }
            pending_bytes += memory_bytes;
            scope.spawn(move |_| drop(sender.send(check_batch(batch))));
            ControlFlow::Continue(())
        })
    })
}

fn check_page(
    checker: PageChecker<'_>,
    verifier: &mut SignatureVerifier,
    page: UncheckedPage,
) -> Result<CheckedPage> {
    let page = match page {
        UncheckedPage::Line(line) => EvidencePage::from_line(&line)?,
        UncheckedPage::Decoded(page) => page,
    };
    let (mut page, registry) = (checker.check_page(verifier, page)?, checker.registry);
    let encode = |version| encode_rows(registry, version, page.range.sensor, &page.readings);
    page.has_corrected_rows = checker.version == 4
        && SensorSeries::new(registry, page.range.sensor).has_bounded_rating_or_shift()
        && encode(4)? != encode(VERSION)?;
    Ok(page)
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

/// Checks that the pages cover the claimed ranges in order, without an overlap, and without a hole but the absences.
struct Tiling<'a> {
    remaining: &'a [SensorRange],
    absences: &'a [SensorRange],
    /// The end of the last page of `remaining[0]`, or of the absence that follows it.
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
        let mut end_ms = page.to_ms;
        if let [absence, later @ ..] = self.absences
            && (absence.sensor, absence.from_ms) == (page.sensor, end_ms)
            && absence.to_ms < expected.to_ms
        {
            (end_ms, self.absences) = (absence.to_ms, later);
        }
        self.covered_until_ms = Some(end_ms).filter(|to_ms| *to_ms < expected.to_ms);
        if self.covered_until_ms.is_none() {
            self.remaining = &self.remaining[1..];
        }
        Ok(())
    }

    fn finish(self) -> Result<()> {
        ensure!(
            self.absences.is_empty(),
            "an absence is not between two pages"
        );
        match self.get_uncovered_range() {
            Some(range) => anyhow::bail!("evidence is missing: no page covers {range:?}"),
            None => Ok(()),
        }
    }
}

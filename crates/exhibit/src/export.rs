//! Collects an exhibit's evidence from the stations or from an archive.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use pastnet_archive::{Archive, DamagedToken, SensorReader, TokenId};
use pastnet_client::{Client, Page, PageStream, Query};
use pastnet_evidence::read::{SensorRange, SummaryExcerpt};
use pastnet_evidence::{Excerpt, Hash, Registry, StatementKind};
use pastnet_protocol::{CellId, SensorId};
use pastnet_verify::format::{AnchoredExcerpt, EvidencePage};
use pastnet_verify::progress::Progress;
use pastnet_verify::{Findings, Header};
use tokio::task::spawn_blocking;

use crate::records::read_record_pages;
use crate::request::{Plan, measure_range};
use crate::summary_store::write_back_summaries;
use crate::{
    EvidenceSource, ExhibitRequest, ExhibitWriter, collect_log_proof, compute_archived_totals,
    compute_totals, find_archive_extent, refresh_sites,
};

const CONCURRENT_TOKEN_READS: usize = 16;
/// Limits the wait for one cell's list of optional tokens, and for each such token.
const OPTIONAL_TOKEN_TIMEOUT: Duration = Duration::from_secs(5);

/// The archive from which an exhibit takes its log proof, and the timestamp tokens of its seals.
#[derive(Clone, Copy)]
pub struct TokenSource<'a> {
    pub archive: &'a Archive,
    /// Whether an exhibit with a seal fails while the archive is unavailable. Otherwise it has no tokens.
    pub is_required: bool,
}

impl<'a> TokenSource<'a> {
    pub fn require_archive(archive: &'a Archive) -> Self {
        Self {
            archive,
            is_required: true,
        }
    }

    /// Returns `None` if `read` fails or times out, and the tokens are optional.
    async fn run_read<T>(self, read: impl Future<Output = Result<T>>) -> Result<Option<T>> {
        if self.is_required {
            return read
                .await
                .map(Some)
                .context("cannot read the seals' timestamp tokens");
        }
        let result = tokio::time::timeout(OPTIONAL_TOKEN_TIMEOUT, read).await;
        let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
        let report_error =
            |error: &_| tracing::warn!("the exhibit omits any further timestamp tokens: {error:#}");
        Ok(result.inspect_err(report_error).ok())
    }
}

/// Returns the next of `pages`, and fails if it has no quorum.
pub(crate) async fn read_quorum_page(
    client: &Client,
    pages: &mut PageStream,
) -> Result<Option<Page>> {
    let mut has_quorum = true;
    // After a page without a quorum, the stream's last item names the stations that failed.
    while let Some(page) = pages.next().await.transpose()? {
        client.merge_registry(&page.registry);
        has_quorum &= page.has_quorum;
        if has_quorum {
            return Ok(Some(page));
        }
    }
    ensure!(has_quorum, "a cell has no quorum");
    Ok(None)
}

/// Writes the exhibit of `request` to `output_directory`, from a quorum read. Timestamp tokens
/// come from `tokens`, if given. Without a quorum nothing is written.
pub async fn export_exhibit(
    client: &Client,
    tokens: Option<TokenSource<'_>>,
    request: &ExhibitRequest,
    output_directory: &Path,
) -> Result<Findings> {
    let mut plan = request.plan(&*refresh_sites(client, &request.header.sites).await?)?;
    if let Some(counter) = plan.get_counter_request() {
        plan.cover_totals(&compute_totals(client, &plan.header.sites, counter).await?);
    }
    let mut exporter = Exporter::create(tokens, &plan, output_directory)?;
    let (registry, progress) = (
        client.get_registry(),
        start_progress(&client.get_registry(), &plan),
    );
    for (sensors, range_ms) in plan.list_reads() {
        exporter.writer.skip_absence(sensors[0], range_ms.start);
        let query = Query {
            keep_evidence: true,
            ..Query::new(sensors.to_vec(), range_ms.start, range_ms.end)
        };
        let mut pages = client.read(query);
        while let Some(page) = read_quorum_page(client, &mut pages).await? {
            if request.totals.is_some() {
                page.check_as_of_time().map_err(anyhow::Error::msg)?;
            }
            for (range, summaries, excerpts) in split_page(page) {
                let page = exporter.create_page(range, summaries, excerpts).await?;
                exporter.writer.write_page(page)?;
                progress.advance(measure_range(&registry, range));
            }
        }
    }
    let mut header = plan.header;
    let sensors = (exporter.writer).list_unconfirmed_sensors(&client.get_registry(), &header.sites);
    header.voided_pages = EvidenceSource::Stations(client)
        .read_exhibit_pages(&header)
        .await;
    header.record_pages = read_record_pages(client, sensors).await?;
    (header.record_pages).extend(
        EvidenceSource::Stations(client)
            .read_undefined_pages(&header.sites)
            .await,
    );
    let findings = exporter.finish(client.get_registry(), header).await?;
    if let Err(error) = write_back_summaries(client, output_directory).await {
        tracing::warn!(
            "after a `pastnet replace-station` on another machine, this exhibit may need `pastnet records EXHIBIT`: {error:#}"
        );
    }
    Ok(findings)
}

/// Like [`export_exhibit`], from `archive` alone. `registry` must include the archive's records.
/// Each sensor's range is narrowed to the times that the archive's checkpoints cover.
pub async fn export_archived_exhibit(
    archive: &Archive,
    registry: Arc<Registry>,
    request: &ExhibitRequest,
    output_directory: &Path,
) -> Result<Findings> {
    let mut request = request.clone();
    if request.totals.is_some() && request.range_ms.end == u64::MAX {
        let extent =
            find_archive_extent(archive, &registry, &request.header.sites, &request.sensors);
        request.range_ms.end = extent.await?.end_ms;
    }
    let mut plan = request.plan(&registry)?;
    if let Some(counter) = plan.get_counter_request() {
        plan.cover_totals(
            &compute_archived_totals(archive, registry.clone(), &plan.header.sites, counter)
                .await?,
        );
    }
    let mut exporter = Exporter::create(
        Some(TokenSource::require_archive(archive)),
        &plan,
        output_directory,
    )?;
    let (mut reads, progress) = (Vec::new(), start_progress(&registry, &plan));
    for (sensors, range_ms) in plan.list_reads() {
        let cells = sensors.chunk_by(|first, second| first.cell() == second.cell());
        let chunks = cells.flat_map(|sensors| sensors.chunks(SensorReader::MAX_SENSOR_COUNT));
        reads.extend(chunks.map(|sensors| (sensors, range_ms.clone())));
    }
    for (sensors, range_ms) in reads {
        let mut reader =
            SensorReader::open(archive, sensors[0].cell(), sensors, range_ms.clone()).await?;
        reader.prefer_checkpoints_before_recoveries(registry.clone());
        let mut uncovered_sensors: BTreeSet<&SensorId> = sensors.iter().collect();
        match sensors {
            [sensor] => exporter.writer.skip_absence(*sensor, range_ms.start),
            _ => exporter.writer.end_sensors()?,
        }
        while let Some(evidence) = reader.read_next().await? {
            uncovered_sensors.remove(&evidence.range.sensor);
            let page = exporter
                .create_page(evidence.range, evidence.summaries, evidence.excerpts)
                .await?;
            progress.advance(measure_range(&registry, page.range));
            match sensors.len() {
                1 => exporter.writer.write_page(page)?,
                _ => exporter.writer.write_interleaved_page(page)?,
            }
        }
        for sensor in uncovered_sensors
            .into_iter()
            .filter_map(|id| registry.get_sensor(*id))
        {
            ensure!(
                sensor.installed_at_ms >= range_ms.end,
                "the archive has no checkpoint of sensor {:?} in the requested range",
                sensor.name
            );
        }
    }
    let mut header = plan.header;
    let sensors = (exporter.writer).list_unconfirmed_sensors(&registry, &header.sites);
    header.voided_pages =
        (EvidenceSource::Archive(archive, &registry).read_exhibit_pages(&header)).await;
    header.record_pages =
        (find_archive_extent(archive, &registry, &[], &sensors).await?).record_pages;
    let source = EvidenceSource::Archive(archive, &registry);
    (header.record_pages).extend(source.read_undefined_pages(&header.sites).await);
    exporter.finish(registry, header).await
}

fn start_progress(registry: &Registry, plan: &Plan) -> Progress {
    let mut total = 0;
    for (sensors, Range { start, end }) in plan.list_reads() {
        let ranges = sensors
            .iter()
            .map(|sensor| SensorRange::new(*sensor, start, end));
        total += ranges
            .map(|range| measure_range(registry, range))
            .sum::<u64>();
    }
    Progress::start("Collecting", total)
}

/// Returns the summaries and excerpts of each series of `page`.
pub(crate) fn split_page(page: Page) -> Vec<(SensorRange, Vec<SummaryExcerpt>, Vec<Excerpt>)> {
    let mut parts: BTreeMap<SensorId, _> = (page.series.iter())
        .map(|series| {
            let range = series.get_range();
            (series.sensor, (range, Vec::new(), Vec::new()))
        })
        .collect();
    if let Some(evidence) = page.evidence {
        for summary in evidence
            .summaries
            .iter()
            .flat_map(|summary| summary.extract_excerpts(|_| true))
        {
            if let Some((_, summaries, _)) = parts.get_mut(&summary.range.sensor) {
                summaries.push(summary);
            }
        }
        for excerpt in evidence.excerpts {
            if let Some((_, _, excerpts)) = excerpt
                .get_sensor()
                .and_then(|sensor| parts.get_mut(&sensor))
            {
                excerpts.push(excerpt.into_inner());
            }
        }
    }
    parts.into_values().collect()
}

/// An [`ExhibitWriter`] that attaches the archive's timestamp tokens to the seals.
struct Exporter<'a> {
    writer: ExhibitWriter,
    tokens: Option<TokenSource<'a>>,
    range_ms: Range<u64>,
    /// The cell whose tokens `token_ids` holds, by seal root.
    listed_cell: Option<CellId>,
    token_ids: BTreeMap<Hash, Vec<TokenId>>,
}

impl<'a> Exporter<'a> {
    fn create(
        tokens: Option<TokenSource<'a>>,
        plan: &Plan,
        output_directory: &Path,
    ) -> Result<Self> {
        let writer = ExhibitWriter::create(output_directory, plan.may_disclose)?;
        Ok(Self {
            writer,
            tokens,
            range_ms: plan.range_ms.clone(),
            listed_cell: None,
            token_ids: BTreeMap::new(),
        })
    }

    async fn create_page(
        &mut self,
        range: SensorRange,
        summaries: Vec<SummaryExcerpt>,
        excerpts: Vec<Excerpt>,
    ) -> Result<EvidencePage> {
        let mut excerpts = Vec::from_iter(excerpts.into_iter().map(AnchoredExcerpt::from));
        // Readings that are not sealed yet have no token.
        if let Some(source) = self.tokens
            && excerpts
                .iter()
                .any(|anchored| anchored.excerpt.statement.kind == StatementKind::Seal)
            && !self
                .attach_tokens(source, range.sensor.cell(), &mut excerpts)
                .await?
        {
            self.tokens = None;
        }
        Ok(EvidencePage {
            range,
            summaries,
            excerpts,
        })
    }

    /// Returns whether the archive has answered.
    async fn attach_tokens(
        &mut self,
        source: TokenSource<'_>,
        cell: CellId,
        excerpts: &mut [AnchoredExcerpt],
    ) -> Result<bool> {
        if self.listed_cell.replace(cell) != Some(cell) {
            let listing = source.archive.list_tokens(cell, self.range_ms.clone());
            let Some(ids) = source.run_read(listing).await? else {
                return Ok(false);
            };
            self.token_ids.clear();
            for id in ids {
                self.token_ids.entry(id.seal.root).or_default().push(id);
            }
        }
        let mut reads = Vec::new();
        for (index, anchored) in excerpts.iter().enumerate() {
            let statement = &anchored.excerpt.statement;
            let ids = (self.token_ids.get(&statement.root))
                .filter(|_| statement.kind == StatementKind::Seal);
            for id in ids.into_iter().flatten() {
                reads.push(
                    source
                        .run_read(read_intact_token(source.archive, cell, id))
                        .map_ok(move |token| (index, token)),
                );
            }
        }
        let mut tokens = stream::iter(reads).buffered(CONCURRENT_TOKEN_READS);
        while let Some((index, token)) = tokens.try_next().await? {
            let Some(token) = token else {
                return Ok(false);
            };
            excerpts[index].timestamp_tokens.extend(token);
        }
        Ok(true)
    }

    async fn finish(self, registry: Arc<Registry>, header: Header) -> Result<Findings> {
        let writer = self.writer;
        let exhibit = spawn_blocking(move || writer.add_records(&registry, header)).await??;
        let mut log_proof = Vec::new();
        if let Some(source) = self.tokens {
            // An archive that does not answer gets no further request.
            let collect_proof = async {
                if !source.is_required {
                    let log = source.archive.get_log();
                    tokio::time::timeout(OPTIONAL_TOKEN_TIMEOUT, log.read_head()).await??;
                }
                collect_log_proof(source.archive, exhibit.fingerprint, &exhibit.subjects).await
            };
            log_proof = collect_proof.await.unwrap_or_else(|error| {
                tracing::warn!(
                    "the exhibit omits its cosignatures, which `verify --policy` needs: {error:#}"
                );
                Vec::new()
            });
        }
        spawn_blocking(move || exhibit.finish(log_proof)).await?
    }
}

/// Returns `None` for a damaged token. It affects no verdict, and the report states how many readings have one.
async fn read_intact_token(
    archive: &Archive,
    cell: CellId,
    id: &TokenId,
) -> Result<Option<Vec<u8>>> {
    match archive.read_token(cell, id).await {
        Ok(token) => Ok(Some(token.as_bytes().to_vec())),
        Err(error) if error.is::<DamagedToken>() => {
            tracing::warn!("the exhibit omits a timestamp token: {error:#}");
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::read::SegmentId;
    use pastnet_evidence::test_support::*;

    use super::*;

    #[tokio::test]
    async fn damaged_token_is_omitted() {
        let (cell, directory) = (TestCell::new(1), tempfile::tempdir().unwrap());
        let location = directory.path().to_str().unwrap();
        let archive = Archive::open(location, cell.registry.fingerprint()).unwrap();
        let seal = cell.sign_seal(0..5, &[TestReading::at_time(0, START_MS)]);
        let id = SegmentId {
            root: seal.statement.root,
            is_signed: true,
            first_ms: START_MS,
            last_ms: START_MS + 1,
        };
        (archive
            .save_token(CELL, id, "local", vec![0x30, 0x82])
            .await)
            .unwrap();
        let mut exporter = Exporter {
            writer: ExhibitWriter::create(&directory.path().join("exhibit"), false).unwrap(),
            tokens: Some(TokenSource::require_archive(&archive)),
            range_ms: 0..u64::MAX,
            listed_cell: None,
            token_ids: BTreeMap::new(),
        };
        let range = SensorRange {
            sensor: SENSOR,
            from_ms: 0,
            to_ms: u64::MAX,
        };
        let page = (exporter
            .create_page(range, Vec::new(), vec![seal.clone()])
            .await)
            .unwrap();
        assert_eq!(exporter.token_ids.len(), 1);
        assert_eq!(page.excerpts, [seal.into()]);
    }

    #[tokio::test]
    async fn unavailable_archive_fails_only_a_seal_whose_tokens_are_required() {
        let (cell, directory) = (TestCell::new(1), tempfile::tempdir().unwrap());
        let root = cell.registry.fingerprint();
        let archive = Archive::open(directory.path().to_str().unwrap(), root).unwrap();
        // Every listing fails in a loop of symbolic links.
        std::os::unix::fs::symlink("v1", directory.path().join("v1")).unwrap();
        let readings = [TestReading::at_time(0, START_MS)];
        let (sealed, unsealed) = (
            vec![cell.sign_seal(0..5, &readings)],
            cell.sign_testimony([1], &readings),
        );
        for (is_required, excerpts, is_success) in [
            (true, &sealed, false),
            (true, &unsealed, true),
            (false, &sealed, true),
        ] {
            let output_directory = tempfile::tempdir().unwrap();
            let mut exporter = Exporter {
                writer: ExhibitWriter::create(&output_directory.path().join("exhibit"), false)
                    .unwrap(),
                tokens: Some(TokenSource {
                    archive: &archive,
                    is_required,
                }),
                range_ms: 0..u64::MAX,
                listed_cell: None,
                token_ids: BTreeMap::new(),
            };
            let range = SensorRange::new(SENSOR, 0, u64::MAX);
            let page = exporter
                .create_page(range, Vec::new(), excerpts.clone())
                .await;
            assert_eq!(
                page.ok().map(|page| page.excerpts.len()),
                is_success.then_some(excerpts.len())
            );
        }
    }
}

//! Computes totals from the stations or from an archive, several sites at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use pastnet_archive::{Archive, SensorReader};
use pastnet_client::{Client, Page, Query};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Registry, SignatureVerifier};
use pastnet_protocol::CellId;
use pastnet_rows::format_timestamp;
use pastnet_verify::evaluate_page;
use pastnet_verify::format::EvidencePage;
use pastnet_verify::progress::Progress;
use pastnet_verify::totals::{ExtraMargins, SiteIntegrator, SiteTotals, TotalsRequest};
use rayon::prelude::*;
use tokio::task::{JoinSet, spawn_blocking};

use crate::ArchivedHistory;
use crate::archive_extent::convert_evidence;
use crate::export::read_quorum_page;
use crate::proven_runs::RangePart;
use crate::records::read_record_pages;
use crate::request::{get_wall_time_ms, measure_range};

/// A total rests on one set of records, so a site is read again when they change, up to this many times in all.
pub const MAX_TOTAL_ATTEMPTS: usize = 5;
/// The number of sites, or of cells of an archive, that are read at a time.
const CONCURRENT_TASK_COUNT: usize = 8;
/// Archived pages are evaluated in parallel, in batches of about this size.
const BATCH_BYTES: usize = 32 << 20;
/// The stations are asked ahead about this many parts of a range, if they are at most this long.
const CONCURRENT_PART_COUNT: usize = 4;
const MAX_PREFETCHED_MS: u64 = 86_400_000;

/// Returns the totals of `sites`, in their order. Fails if a cell has no quorum.
pub async fn compute_totals(
    client: &Client,
    sites: &[String],
    request: &TotalsRequest,
) -> Result<Vec<SiteTotals>> {
    compute_totals_with_history(client, None, sites, request).await
}

/// Like [`compute_totals`], with the same results. The stations give only what `history` does not prove.
pub async fn compute_totals_with_history(
    client: &Client,
    history: Option<ArchivedHistory>,
    sites: &[String],
    request: &TotalsRequest,
) -> Result<Vec<SiteTotals>> {
    let progress = start_progress(&client.get_registry(), sites, request);
    run_tasks(sites.to_vec(), |site| {
        let (client, request) = (client.clone(), request.clone());
        let (history, progress) = (history.clone(), progress.clone());
        async move {
            let (mut margins, mut attempt_count) = (ExtraMargins::default(), 0);
            while attempt_count < MAX_TOTAL_ATTEMPTS {
                match integrate_site((&client, history.as_ref()), &site, &request, margins, &progress).await? {
                    Some(totals) if margins.grow(&totals, get_wall_time_ms()) => {}
                    Some(totals) => return Ok(totals),
                    None => attempt_count += 1,
                }
            }
            bail!("the records of site {site:?} changed during each of {MAX_TOTAL_ATTEMPTS} reads; try again")
        }
    })
    .await
}

/// Returns the progress of reading the devices of `sites`, in the unit of [`measure_range`].
fn start_progress(registry: &Registry, sites: &[String], request: &TotalsRequest) -> Arc<Progress> {
    let integrators =
        (sites.iter()).filter_map(|site| SiteIntegrator::new(registry, site, request).ok());
    let ranges = integrators.flat_map(|integrator| integrator.list_ranges());
    let total = ranges.map(|range| measure_range(registry, range)).sum();
    Arc::new(Progress::start("Reading", total))
}

/// Returns `part` with the stations' pages, if it is short. The part that ends at `end_ms` is not read ahead,
/// because its quorum confirms the records of all before it.
async fn prefetch_part(
    client: Client,
    part: RangePart,
    end_ms: u64,
) -> Result<(RangePart, Option<Vec<Page>>)> {
    match part {
        RangePart::Unproven(range)
            if range.to_ms < end_ms && range.to_ms - range.from_ms <= MAX_PREFETCHED_MS =>
        {
            let (mut stream, mut pages) = (
                client.read(Query::new(vec![range.sensor], range.from_ms, range.to_ms)),
                Vec::new(),
            );
            while let Some(page) = read_quorum_page(&client, &mut stream).await? {
                pages.push(page);
            }
            Ok((part, Some(pages)))
        }
        _ => Ok((part, None)),
    }
}

/// Returns the totals of `site` under the client's present registry, or `None` if a page has other records.
async fn integrate_site(
    (client, history): (&Client, Option<&ArchivedHistory>),
    site: &str,
    request: &TotalsRequest,
    margins: ExtraMargins,
    progress: &Progress,
) -> Result<Option<SiteTotals>> {
    // This read fetches, and writes back, the records that no device's summaries list.
    let registry = client.get_registry();
    let homes = registry
        .list_site_sensors(site)
        .into_iter()
        .flat_map(|id| registry.list_remote_homes(id));
    read_record_pages(client, Vec::from_iter(BTreeSet::from_iter(homes))).await?;
    let registry = client.get_registry();
    let mut integrator = SiteIntegrator::new_checked(&registry, site, request)?;
    for range in integrator.list_ranges() {
        let range = margins.widen_range(range);
        let parts = match history {
            Some(history) => history.split_range(registry.clone(), range).await,
            None => stream::iter([RangePart::Unproven(range)]).boxed(),
        };
        let mut parts = (parts.map(|part| prefetch_part(client.clone(), part, range.to_ms)))
            .buffered(CONCURRENT_PART_COUNT);
        while let Some((part, prefetched)) = parts.next().await.transpose()? {
            let range = match part {
                RangePart::Unproven(range) => range,
                RangePart::Proven(range, readings) => {
                    integrator.add_page(range, u64::MAX, &readings)?;
                    progress.advance(measure_range(&registry, range));
                    continue;
                }
            };
            let mut prefetched = prefetched.map(Vec::into_iter);
            let mut pages = client.read(Query::new(vec![range.sensor], range.from_ms, range.to_ms));
            while let Some(page) = match &mut prefetched {
                Some(pages) => pages.next(),
                None => read_quorum_page(client, &mut pages).await?,
            } {
                page.check_as_of_time().map_err(anyhow::Error::msg)?;
                if !page.has_same_records(&registry) {
                    return Ok(None);
                }
                for series in &page.series {
                    integrator.add_page(series.get_range(), page.as_of_ms, &series.readings)?;
                    progress.advance(measure_range(&registry, series.get_range()));
                }
            }
        }
    }
    integrator.finish().map(Some)
}

/// Runs `process` for each of `inputs` in a task of its own. Dropping the future ends them.
async fn run_tasks<I, O: Send + 'static, F: Future<Output = Result<O>> + Send + 'static>(
    inputs: Vec<I>,
    process: impl Fn(I) -> F,
) -> Result<Vec<O>> {
    let (mut tasks, mut outputs) = (JoinSet::new(), BTreeMap::new());
    let mut remaining = inputs.into_iter().enumerate();
    loop {
        for (index, input) in remaining.by_ref().take(CONCURRENT_TASK_COUNT - tasks.len()) {
            let task = process(input);
            tasks.spawn(async move { anyhow::Ok((index, task.await?)) });
        }
        match tasks.join_next().await {
            Some(result) => outputs.extend([result??]),
            None => return Ok(outputs.into_values().collect()),
        }
    }
}

/// Like [`compute_totals`], from `archive` alone. Fails unless its checkpoints cover the range. See
/// [`crate::find_archive_extent`] for the declarations that it knows.
pub async fn compute_archived_totals(
    archive: &Archive,
    registry: Arc<Registry>,
    sites: &[String],
    request: &TotalsRequest,
) -> Result<Vec<SiteTotals>> {
    // The sites that share a cell are read together, because they share its files.
    let mut groups: BTreeMap<CellId, Vec<(usize, String)>> = BTreeMap::new();
    for (site_index, site) in sites.iter().enumerate() {
        let newest = SiteIntegrator::new(&registry, site, request)?.list_ranges()[0].sensor;
        (groups.entry(newest.cell()).or_default()).push((site_index, site.clone()));
    }
    let progress = start_progress(&registry, sites, request);
    let integrate_group = |sites| {
        let progress = progress.clone();
        let (archive, registry, request) =
            (archive.clone(), Arc::clone(&registry), request.clone());
        async move {
            let (mut sites, mut margins): (Vec<_>, _) = (sites, ExtraMargins::default());
            let mut finished = Vec::new();
            while !sites.is_empty() {
                let (read_margins, now_ms) = (margins, get_wall_time_ms());
                for (index, totals) in integrate_archived_sites(
                    &archive,
                    &registry,
                    std::mem::take(&mut sites),
                    (&request, margins),
                    &progress,
                )
                .await?
                {
                    let mut site_margins = read_margins;
                    if site_margins.grow(&totals, now_ms) {
                        margins = margins.unite(site_margins);
                        sites.push((index, totals.site));
                    } else {
                        finished.push((index, totals));
                    }
                }
            }
            Ok(finished)
        }
    };
    let totals = run_tasks(groups.into_values().collect(), integrate_group).await?;
    Ok(BTreeMap::from_iter(totals.into_iter().flatten())
        .into_values()
        .collect())
}

/// Returns the totals of `sites`, each with the index that it has there.
async fn integrate_archived_sites(
    archive: &Archive,
    registry: &Arc<Registry>,
    sites: Vec<(usize, String)>,
    (request, margins): (&TotalsRequest, ExtraMargins),
    progress: &Progress,
) -> Result<Vec<(usize, SiteTotals)>> {
    let (mut remaining, mut totals) = (Vec::new(), Vec::new());
    for (site_index, site) in sites {
        remaining.push((
            site_index,
            SiteIntegrator::new_checked(registry, &site, request)?,
        ));
    }
    // Each pass reads the next older device of every site that has one.
    let mut device_index = 0;
    while !remaining.is_empty() {
        let mut groups: BTreeMap<CellId, Vec<ArchivedDevice<'_>>> = BTreeMap::new();
        for (site_index, integrator) in std::mem::take(&mut remaining) {
            match integrator.list_ranges().get(device_index) {
                None => totals.push((site_index, integrator.finish()?)),
                Some(&range) => {
                    let from_ms = integrator.list_needed_ranges()[device_index].from_ms;
                    let device = ArchivedDevice::new(
                        registry,
                        site_index,
                        integrator,
                        margins.widen_range(range),
                        from_ms,
                    )?;
                    groups.entry(range.sensor.cell()).or_default().push(device);
                }
            }
        }
        for (cell, mut devices) in groups {
            for devices in devices.chunks_mut(SensorReader::MAX_SENSOR_COUNT) {
                add_archived_readings(
                    archive,
                    registry,
                    cell,
                    devices,
                    request.get_range_ms().end,
                    progress,
                )
                .await?;
            }
            remaining.extend(
                devices
                    .into_iter()
                    .map(|device| (device.site_index, device.integrator)),
            );
        }
        device_index += 1;
    }
    Ok(totals)
}

/// The device of a site whose archived readings are being added.
struct ArchivedDevice<'a> {
    site_index: usize,
    integrator: SiteIntegrator<'a>,
    name: String,
    range: SensorRange,
    complete_until_ms: u64,
}

impl<'a> ArchivedDevice<'a> {
    fn new(
        registry: &Registry,
        site_index: usize,
        integrator: SiteIntegrator<'a>,
        range: SensorRange,
        needed_from_ms: u64,
    ) -> Result<Self> {
        let sensor = (registry.get_sensor(range.sensor)).context("a device is undefined")?;
        Ok(Self {
            site_index,
            integrator,
            name: sensor.name.clone(),
            range,
            complete_until_ms: needed_from_ms.max(sensor.installed_at_ms),
        })
    }
}

/// Fails unless the archive is complete for `devices` until `end_ms`.
async fn add_archived_readings(
    archive: &Archive,
    registry: &Arc<Registry>,
    cell: CellId,
    devices: &mut [ArchivedDevice<'_>],
    end_ms: u64,
    progress: &Progress,
) -> Result<()> {
    let sensors: Vec<_> = devices.iter().map(|device| device.range.sensor).collect();
    let from_ms = devices.iter().map(|device| device.range.from_ms).min();
    let to_ms = devices.iter().map(|device| device.range.to_ms).max();
    let range_ms = from_ms.unwrap_or(0)..to_ms.unwrap_or(end_ms);
    let mut reader = SensorReader::open(archive, cell, &sensors, range_ms).await?;
    reader.set_registry(registry.clone());
    let verifier = SignatureVerifier::with_shared_cache();
    let mut batch = read_batch(&mut reader).await?;
    while !batch.is_empty() {
        let (shared_registry, verifier) = (Arc::clone(registry), verifier.clone());
        let evaluate = move |verifier: &mut _, page: EvidencePage| {
            (page.range, evaluate_page(&shared_registry, verifier, page))
        };
        let evaluation = spawn_blocking(|| {
            batch
                .into_par_iter()
                .map_with(verifier, evaluate)
                .collect::<Vec<_>>()
        });
        batch = read_batch(&mut reader).await?;
        for (range, result) in evaluation.await? {
            let is_same = |device: &&mut ArchivedDevice<'_>| device.range.sensor == range.sensor;
            let (readings, as_of_ms) = result.with_context(|| {
                let name = registry
                    .get_sensor(range.sensor)
                    .map_or("", |sensor| &sensor.name);
                let [from, to] = [range.from_ms, range.to_ms].map(format_timestamp);
                format!("the archived evidence of sensor {name:?} from {from} to {to} is invalid")
            })?;
            progress.advance(measure_range(registry, range));
            for device in devices.iter_mut().filter(is_same) {
                device.integrator.add_page(range, as_of_ms, &readings)?;
                if range.from_ms <= device.complete_until_ms {
                    device.complete_until_ms =
                        range.to_ms.min(as_of_ms).max(device.complete_until_ms);
                }
            }
        }
    }
    for device in devices {
        ensure!(
            device.complete_until_ms >= end_ms,
            "the archive is complete for sensor {:?} only until {}",
            device.name,
            format_timestamp(device.complete_until_ms)
        );
    }
    Ok(())
}

async fn read_batch(reader: &mut SensorReader) -> Result<Vec<EvidencePage>> {
    let (mut pages, mut size_bytes) = (Vec::new(), 0);
    while size_bytes < BATCH_BYTES
        && let Some(evidence) = reader.read_next().await?
    {
        size_bytes += pages.push_mut(convert_evidence(evidence)).get_size_bytes();
    }
    Ok(pages)
}

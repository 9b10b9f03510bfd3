//! Chooses the registry records that leave the observatory.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use pastnet_client::{Client, Query};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Hash, Record, Registry};
use pastnet_protocol::SensorId;
use pastnet_verify::format::EvidencePage;
use pastnet_verify::{RecordsFile, VerifyOptions, describe_spare_attributes, verify_exhibit};

use crate::disclosure::{Contents, SiteRecipient, warn_of_disclosure};
use crate::export::{read_quorum_page, split_page};
use crate::{ExhibitEntry, refresh_sites};

/// The most evidence that is read for a listed exhibit. A gateway holds it in memory.
const MAX_LISTED_EVIDENCE_BYTES: usize = 32 << 20;

/// An export would disclose more than its proof needs.
#[derive(Debug, thiserror::Error)]
#[error(
    "this would disclose the names and locations of other sensors, and the locations and addresses of \
     all stations, because their definitions predate salted records; run `pastnet migrate` once with the \
     root key, or pass --disclose-locations on the command line"
)]
pub struct UnmigratedRegistry;

/// The records file that a user asks for.
#[derive(Clone, Debug, Default)]
pub struct RecordsRequest {
    pub sensors: Vec<SensorId>,
    /// The sites whose ratings, shifts and annotations the file has.
    pub site_ids: BTreeSet<String>,
    /// Whether it leaves out the other devices of those sites. It then proves nothing about a whole site.
    pub omits_site_devices: bool,
    /// See [`crate::ExhibitRequest::may_disclose`].
    pub may_disclose: bool,
}

impl RecordsRequest {
    /// Adds the sensors of `ranges` with the sites that they have in those, and `sites` with their devices.
    pub fn add_selection(&mut self, registry: &Registry, ranges: &[SensorRange], sites: &[String]) {
        self.sensors.extend(ranges.iter().map(|it| it.sensor));
        (self.sensors).extend(sites.iter().flat_map(|it| registry.list_site_sensors(it)));
        self.sensors.sort_unstable();
        self.sensors.dedup();
        (self.site_ids).extend(registry.list_covered_site_ids(ranges, sites));
    }

    /// Returns the present names of the sites whose devices the file has.
    fn list_sites(&self, registry: &Registry) -> Vec<String> {
        let list_names = |sensors: &mut dyn Iterator<Item = SensorId>| {
            let versions = sensors.flat_map(|id| registry.list_sensor_versions(id));
            let named = versions.map(|(_, it)| (it.get_site_id(), &it.site));
            BTreeSet::from_iter(named.filter(|(id, _)| self.site_ids.contains(*id)))
        };
        if self.omits_site_devices {
            return Vec::new();
        }
        let mut names = list_names(&mut self.sensors.iter().copied());
        if BTreeSet::from_iter(names.iter().map(|(id, _)| id)).len() < self.site_ids.len() {
            names = list_names(&mut registry.list_sensors().map(|(id, _)| id));
        }
        names.into_iter().map(|(_, name)| name.clone()).collect()
    }
}

/// Returns what the proof for `sensors` needs of the records with `listed_ids` and of those that
/// affect the sensors. Unless `may_disclose`, fails if that includes a record of version 1 that
/// defines sensors or stations, since nothing in one can be withheld.
pub(crate) fn select_records(
    registry: &Registry,
    listed_ids: BTreeSet<Hash>,
    sensors: &[SensorId],
    may_disclose: bool,
) -> Result<Vec<Record>> {
    let records = registry.disclose_records(listed_ids, sensors)?;
    ensure!(
        may_disclose || !records.iter().any(Record::is_unsalted_definition),
        UnmigratedRegistry
    );
    Ok(records)
}

/// Returns for each of `sensors` a quorum's summaries, which name its current records.
pub(crate) async fn read_record_pages(
    client: &Client,
    sensors: Vec<SensorId>,
) -> Result<Vec<EvidencePage>> {
    if sensors.is_empty() {
        return Ok(Vec::new());
    }
    // No reading has this timestamp, so the summaries disclose nothing but record ids.
    let query = Query::new(sensors, u64::MAX - 1, u64::MAX);
    read_pages(client, query, |_| true).await
}

/// Returns the pages of `query`, up to the first for which `is_kept` is false.
pub(crate) async fn read_pages(
    client: &Client,
    query: Query,
    mut is_kept: impl FnMut(&EvidencePage) -> bool,
) -> Result<Vec<EvidencePage>> {
    let query = Query {
        keep_evidence: true,
        ..query
    };
    let (mut stream, mut pages) = (client.read(query), Vec::new());
    while let Some(page) = read_quorum_page(client, &mut stream).await? {
        for (range, summaries, excerpts) in split_page(page) {
            let page = EvidencePage {
                range,
                summaries,
                excerpts: excerpts.into_iter().map(Into::into).collect(),
            };
            if !is_kept(&page) {
                return Ok(pages);
            }
            pages.push(page);
        }
    }
    Ok(pages)
}

/// Returns [`export_records`] for `request`, which includes the exhibit at `path`, with the
/// current evidence for the ranges whose signatures those records void.
pub async fn export_exhibit_records(
    client: &Client,
    path: &Path,
    request: &RecordsRequest,
) -> Result<RecordsFile> {
    let file = export_records(client, request).await?;
    let registry = client.get_registry();
    let mut tenures =
        (request.sensors.iter()).flat_map(|sensor| registry.list_tenures(sensor.cell()));
    if !tenures.any(|tenure| {
        tenure.until_ms.is_some()
            || !registry
                .list_station_declarations(tenure.station)
                .is_empty()
    }) {
        return Ok(file);
    }
    let (path, fingerprint) = (path.to_owned(), registry.fingerprint());
    let options = VerifyOptions {
        records_files: vec![file.clone()],
        ..VerifyOptions::default()
    };
    let result =
        tokio::task::spawn_blocking(move || verify_exhibit(&path, fingerprint, options)).await?;
    let result = result.inspect_err(|error| tracing::warn!("cannot verify the exhibit: {error:#}"));
    let mut evidence = Vec::new();
    for range in result.map_or(Vec::new(), |findings| findings.voided_ranges) {
        let query = Query::new(vec![range.sensor], range.from_ms, range.to_ms);
        evidence.extend(read_pages(client, query, |_| true).await?);
    }
    match evidence.is_empty() {
        true => Ok(file),
        false => export_records_with(client, request, evidence).await,
    }
}

/// Like [`export_exhibit_records`] for an exhibit of which only the list's `entry` is known. The
/// evidence covers its whole exposed ranges, and is left out above `MAX_LISTED_EVIDENCE_BYTES`.
pub async fn export_listed_records(
    client: &Client,
    entry: &ExhibitEntry,
    request: &RecordsRequest,
) -> Result<RecordsFile> {
    // This read also brings the declarations and replacements into the client's registry.
    let file = export_records(client, request).await?;
    let (mut evidence, mut size_bytes) = (Vec::new(), 0);
    for range in entry.list_exposed_ranges(&client.get_registry()) {
        let query = Query::new(vec![range.sensor], range.from_ms, range.to_ms);
        let is_within_limit = |page: &EvidencePage| {
            size_bytes += page.clone().into_line().len();
            size_bytes <= MAX_LISTED_EVIDENCE_BYTES
        };
        evidence.extend(read_pages(client, query, is_within_limit).await?);
        if size_bytes > MAX_LISTED_EVIDENCE_BYTES {
            tracing::warn!(
                "the current evidence for exhibit {} exceeds {MAX_LISTED_EVIDENCE_BYTES} bytes and is \
                 left out; give `pastnet records` the exhibit's path",
                entry.id
            );
            return Ok(file);
        }
    }
    match evidence.is_empty() {
        true => Ok(file),
        false => export_records_with(client, request, evidence).await,
    }
}

/// Returns the current records about the sensors and sites of `request`, with a quorum's
/// summaries that name them.
pub async fn export_records(client: &Client, request: &RecordsRequest) -> Result<RecordsFile> {
    export_records_with(client, request, Vec::new()).await
}

async fn export_records_with(
    client: &Client,
    request: &RecordsRequest,
    evidence: Vec<EvidencePage>,
) -> Result<RecordsFile> {
    let sensors = &request.sensors;
    let mut pages = read_record_pages(client, sensors.to_vec()).await?;
    // The recipient can then tell whether a device that its exhibit lacks was installed later.
    let sites = request.list_sites(&client.get_registry());
    let registry = refresh_sites(client, &sites).await?;
    let devices = BTreeSet::from_iter(
        sites
            .iter()
            .flat_map(|site| registry.list_site_devices(site))
            // A void sensor has no site.
            .chain(sensors.iter().copied()),
    );
    let other_devices = (devices.iter().copied())
        .filter(|id| !sensors.contains(id) && registry.get_sensor(*id).is_some());
    pages.extend(read_record_pages(client, other_devices.collect()).await?);
    let registry = client.get_registry();
    let homes = BTreeSet::from_iter(
        devices
            .iter()
            .flat_map(|id| registry.list_remote_homes(*id)),
    );
    let homes = homes
        .into_iter()
        .filter(|id| pages.iter().all(|page| page.range.sensor != *id));
    pages.extend(read_record_pages(client, homes.collect()).await?);
    let summaries = pages
        .iter()
        .chain(&evidence)
        .flat_map(|page| &page.summaries);
    let listed_ids = summaries
        .flat_map(|summary| summary.record_ids.clone())
        .collect();
    let registry = client.get_registry();
    let records = select_records(
        &registry,
        listed_ids,
        &Vec::from_iter(devices),
        request.may_disclose,
    )?;
    let records = Registry::withhold_other_sites(records, &request.site_ids)?;
    if !request.may_disclose {
        let mut contents = Contents::default();
        contents.add_records(&records);
        evidence.iter().for_each(|page| contents.add_page(page));
        contents.check(
            &registry,
            &SiteRecipient::new(&registry, &request.site_ids, &sites, sensors),
        )?;
    }
    warn_of_disclosure(&describe_spare_attributes(&registry, &records));
    Ok(RecordsFile {
        records,
        pages,
        evidence,
    })
}

//! Keeps the summaries of exhibits on the members and on this machine, so that the replacement of a signer
//! can list them.
//!
//! A replacement voids its station's signatures from the last key period on, apart from those that its
//! record lists. The local copy serves an exhibit from an archive, and one that no quorum has accepted.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use pastnet_client::Client;
use pastnet_evidence::encoding::{decode_versioned, encode_versioned};
use pastnet_evidence::read::{
    Request, Response, SummaryExcerpt, SummarySignatures, is_period_exposed,
};
use pastnet_protocol::{CellId, StationId};
use pastnet_verify::format::{EVIDENCE_FILE, EvidenceDecoder};
use pastnet_verify::read_header;

use crate::ExhibitList;
use crate::list::{list_files, write_file};

const VERSION: u8 = 1;

/// One excerpt of each summary by its signature, for each key period.
type PeriodSummaries = BTreeMap<u32, BTreeMap<[u8; 64], SummaryExcerpt>>;

/// The files are `summaries/STATION/PERIOD.EXHIBIT`.
fn get_station_directory(list_directory: &Path, station: StationId) -> PathBuf {
    list_directory.join(format!("summaries/{}", station.0))
}

fn parse_period(path: &Path) -> Option<u32> {
    path.file_stem()?.to_str()?.parse().ok()
}

fn collect_summaries(exhibit_directory: &Path) -> Result<BTreeMap<StationId, PeriodSummaries>> {
    let header = read_header(exhibit_directory)?;
    let evidence = BufReader::new(File::open(exhibit_directory.join(EVIDENCE_FILE))?);
    let other_pages = header
        .record_pages
        .into_iter()
        .chain(header.voided_pages)
        .map(Ok);
    let mut by_station = BTreeMap::<_, PeriodSummaries>::new();
    for page in EvidenceDecoder::new(evidence)?.chain(other_pages) {
        for summary in page?.summaries {
            let (signature, period) = (&summary.signature, summary.signature.period);
            let periods = by_station.entry(signature.station).or_default();
            (periods.entry(period).or_default()).insert(signature.bytes, summary);
            periods.retain(|earlier, _| is_period_exposed(*earlier, period));
        }
    }
    Ok(by_station)
}

/// Returns once a quorum of `cell` keeps `signatures`.
async fn write_signatures(client: &Client, signatures: SummarySignatures) -> Result<()> {
    let (registry, cell, signer) = (client.get_registry(), signatures.cell, signatures.station);
    let (request, quorum_size) = (
        Request::KeepSummaries(signatures),
        registry.parameters().quorum.size(),
    );
    let members = registry.get_members(cell).unwrap_or_default().iter();
    let responses =
        FuturesUnordered::from_iter(members.map(|it| client.request(it.station, &request)));
    let stored =
        responses.filter(|response| std::future::ready(matches!(response, Ok(Response::Stored))));
    let stored_count = stored.take(quorum_size).count().await;
    ensure!(
        stored_count == quorum_size,
        "only {stored_count} members of cell {cell} keep the signatures of station {signer}"
    );
    Ok(())
}

/// Hands the signatures of the summaries in `exhibit_directory` to a quorum of their cells.
pub(crate) async fn write_back_summaries(client: &Client, exhibit_directory: &Path) -> Result<()> {
    let directory = exhibit_directory.to_owned();
    let by_station = tokio::task::spawn_blocking(move || collect_summaries(&directory)).await??;
    let fingerprint = client.get_registry().fingerprint();
    let mut by_cell = BTreeMap::<CellId, Vec<_>>::new();
    for summary in
        (by_station.into_values().flat_map(BTreeMap::into_values)).flat_map(BTreeMap::into_values)
    {
        let digest = summary.compute_digest(&fingerprint)?;
        (by_cell.entry(summary.range.sensor.cell()).or_default()).push((digest, summary.signature));
    }
    let write_cell = async |(cell, signed): (CellId, Vec<_>)| {
        let mut result = Ok(());
        // The others still count if one signer is being replaced.
        for signatures in SummarySignatures::group_signatures(cell, &signed) {
            result = result.and(write_signatures(client, signatures).await);
        }
        result
    };
    try_join_all(by_cell.into_iter().map(write_cell))
        .await
        .map(drop)
}

impl ExhibitList {
    /// Stores the summaries of the exhibit `id` in `exhibit_directory`, and removes those of earlier key periods.
    pub(crate) fn store_summaries(&self, id: &str, exhibit_directory: &Path) -> Result<()> {
        for (station, periods) in collect_summaries(exhibit_directory)? {
            let directory = get_station_directory(&self.directories[0], station);
            for (period, summaries) in periods {
                let bytes = encode_versioned(VERSION, &Vec::from_iter(summaries.into_values()));
                write_file(&directory, &format!("{period}.{id}"), &bytes)?;
            }
            let paths = list_files(&directory)?;
            let latest_period = paths.iter().filter_map(|path| parse_period(path)).max();
            for path in paths {
                if parse_period(&path)
                    .zip(latest_period)
                    .is_some_and(|(it, latest)| !is_period_exposed(it, latest))
                {
                    // Another export can have removed it.
                    fs::remove_file(path).ok();
                }
            }
        }
        Ok(())
    }

    /// Returns the stored summaries of `station`, unverified. Warns of those that cannot be read.
    pub fn load_summaries(&self, station: StationId) -> Vec<SummaryExcerpt> {
        let read_file = |path: &PathBuf| {
            let summaries = decode_versioned::<Vec<_>>(VERSION, &fs::read(path)?);
            summaries.with_context(|| format!("{} is damaged", path.display()))
        };
        let warn = |error: &anyhow::Error| {
            tracing::warn!(
                "an exhibit may need `pastnet records EXHIBIT` after this replacement: {error:#}"
            )
        };
        let directories = (self.directories.iter()).map(|it| get_station_directory(it, station));
        let paths =
            directories.flat_map(|it| list_files(&it).inspect_err(warn).unwrap_or_default());
        (paths.filter(|path| parse_period(path).is_some()))
            .flat_map(|path| read_file(&path).inspect_err(warn).unwrap_or_default())
            .collect()
    }
}

//! Keeps the summaries of the listed exhibits, so that the replacement of a signer can list them.
//!
//! A replacement voids its station's signatures from the last key period on, apart from those that its
//! record lists, and no member holds the summaries that a reader got.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use pastnet_evidence::encoding::{decode_versioned, encode_versioned};
use pastnet_evidence::read::SummaryExcerpt;
use pastnet_protocol::StationId;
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

/// A station that has signed in `latest_period` had erased the keys of earlier ones. One more period
/// allows for a clock that is ahead.
fn is_needed(period: u32, latest_period: u32) -> bool {
    period.saturating_add(1) >= latest_period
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
            periods.retain(|earlier, _| is_needed(*earlier, period));
        }
    }
    Ok(by_station)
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
                    .is_some_and(|(it, latest)| !is_needed(it, latest))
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

//! Keeps the summaries of exhibits on the members and on this machine, so that the replacement of a signer
//! can list them.
//!
//! A replacement voids its station's signatures from the last key period on, apart from those that its
//! record lists. The local copy serves those that no quorum has accepted.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::{self, File};
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use pastnet_client::Client;
use pastnet_evidence::encoding::{decode_versioned, encode_versioned};
use pastnet_evidence::read::{
    SignatureUse, SignedItem, SummaryExcerpt, SummarySignatures, is_period_exposed,
};
use pastnet_evidence::{Registry, Signature, StatementKind};
use pastnet_protocol::{CellId, StationId};
use pastnet_verify::format::{EVIDENCE_FILE, EvidenceDecoder, EvidencePage};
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

fn read_pages(exhibit_directory: &Path) -> Result<impl Iterator<Item = Result<EvidencePage>>> {
    let header = read_header(exhibit_directory)?;
    let evidence = BufReader::new(File::open(exhibit_directory.join(EVIDENCE_FILE))?);
    let other_pages = header.record_pages.into_iter().chain(header.voided_pages);
    Ok(EvidenceDecoder::new(evidence)?.chain(other_pages.map(Ok)))
}

fn collect_summaries(exhibit_directory: &Path) -> Result<BTreeMap<StationId, PeriodSummaries>> {
    let mut by_station = BTreeMap::<_, PeriodSummaries>::new();
    for page in read_pages(exhibit_directory)? {
        for summary in page?.summaries {
            let (signature, period) = (&summary.signature, summary.signature.period);
            let periods = by_station.entry(signature.station).or_default();
            (periods.entry(period).or_default()).insert(signature.bytes, summary);
            periods.retain(|earlier, _| is_period_exposed(*earlier, period));
        }
    }
    Ok(by_station)
}

/// Returns for each cell the signatures of `pages` that a replacement can void, by signer and period.
/// Those of recent seals count too, because only one member's copy of a seal may have a signature.
fn list_exposed_signatures(
    registry: &Registry,
    pages: impl Iterator<Item = Result<EvidencePage>>,
) -> Result<BTreeMap<CellId, Vec<(SignedItem, Signature)>>> {
    let (fingerprint, mut signed) = (registry.fingerprint(), BTreeMap::new());
    for page in pages {
        let page = page?;
        let cell = page.range.sensor.cell();
        let get_key = |it: &Signature| (cell, it.station, it.period, it.bytes);
        let periods = page.summaries.iter().map(|it| it.signature.period);
        let latest_period = periods.max().unwrap_or(0);
        for summary in page.summaries {
            if let Entry::Vacant(entry) = signed.entry(get_key(&summary.signature)) {
                let digest = summary.compute_digest(&fingerprint)?;
                entry.insert((SignedItem::Summary(digest), summary.signature));
            }
        }
        let excerpts = page.excerpts.into_iter().map(|it| it.excerpt);
        for seal in excerpts.filter(|it| it.statement.kind == StatementKind::Seal) {
            let exposed = seal.signatures.into_iter().filter(|it| {
                is_period_exposed(it.period, latest_period)
                    && registry.get_slot(cell, it.station).is_some()
            });
            signed.extend(exposed.map(|it| (get_key(&it), (SignedItem::Seal(seal.statement), it))));
        }
    }
    let mut by_cell = BTreeMap::<_, Vec<_>>::new();
    for ((cell, ..), pair) in signed {
        by_cell.entry(cell).or_default().push(pair);
    }
    Ok(by_cell)
}

/// Hands the signatures of the summaries and recent seals in `exhibit_directory` to a quorum of their cells.
pub(crate) async fn write_back_summaries(client: &Client, exhibit_directory: &Path) -> Result<()> {
    let (directory, registry) = (exhibit_directory.to_owned(), client.get_registry());
    let list_signatures = move || list_exposed_signatures(&registry, read_pages(&directory)?);
    let by_cell = tokio::task::spawn_blocking(list_signatures).await??;
    let groups = Vec::from_iter(by_cell.into_iter().flat_map(|(cell, signed)| {
        SummarySignatures::group_signatures(cell, SignatureUse::Exhibit, signed)
    }));
    match client.keep_signatures(&groups).await?.first() {
        Some(SummarySignatures { cell, station, .. }) => {
            bail!("no quorum of cell {cell} keeps the signatures of station {station}")
        }
        None => Ok(()),
    }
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

#[cfg(test)]
mod tests {
    use pastnet_evidence::read::SensorRange;
    use pastnet_evidence::test_support::*;
    use pastnet_evidence::{KEY_PERIOD_MS, SigningHistory};

    use super::*;

    #[test]
    fn signatures_of_a_recent_seal_are_kept_and_those_of_an_old_one_are_not() {
        let (mut cell, later_ms) = (TestCell::new(1), START_MS + 2 * KEY_PERIOD_MS);
        let old = cell.sign_seal(0..5, &[TestReading::at_time(0, START_MS)]);
        cell.evolve_keys(later_ms);
        let recent = cell.sign_seal([0, 3, 4, 5, 6], &[TestReading::at_time(1, later_ms)]);
        let summary = cell.sign_summary(1, 0..later_ms, later_ms, &create_listing(&[], &[]));
        let roots = [&old, &recent].map(|it| it.statement.root);
        let page = EvidencePage {
            range: SensorRange::new(SENSOR, 0, later_ms),
            summaries: summary.extract_excerpts(|_| true),
            excerpts: vec![old.into(), recent.into()],
        };
        let signed = list_exposed_signatures(&cell.registry, [Ok(page)].into_iter()).unwrap();
        let groups =
            SummarySignatures::group_signatures(CELL, SignatureUse::Exhibit, signed[&CELL].clone());
        let mut history = SigningHistory::default();
        history.add_kept_summaries(&cell.registry, (CELL, StationId(0)), &groups);
        assert_eq!(history.list_roots(CELL, 0), roots[1..]);
    }
}

//! The current records for an exhibit, with a quorum's signed statement that they are all.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Record, Registry, SignatureVerifier, decode_records, encode_records};
use pastnet_protocol::SensorId;
use serde::{Deserialize, Serialize};

use crate::files::{Unreadable, check_text_form};
use crate::format::EvidencePage;
use crate::page_check::{check_summaries, has_trusted_summaries, list_confirmed_ids};
use crate::record_status::ListedIds;

/// The version of a file with evidence. One without has version 1.
const VERSION: u32 = 2;

/// The output of `pastnet records`, or a plain record file, which has no pages.
#[derive(Clone, Debug, Default)]
pub struct RecordsFile {
    pub records: Vec<Record>,
    /// For each sensor, `q` summaries of any range. They name the records that their signers held.
    pub pages: Vec<EvidencePage>,
    /// Current pages for [`crate::Findings::voided_ranges`].
    pub evidence: Vec<EvidencePage>,
}

#[derive(Serialize, Deserialize)]
struct RecordsJson {
    version: u32,
    records: String,
    pages: Vec<EvidencePage>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    evidence: Vec<EvidencePage>,
}

impl RecordsFile {
    pub fn encode(self) -> Vec<u8> {
        let json = RecordsJson {
            version: if self.evidence.is_empty() { 1 } else { VERSION },
            records: String::from_utf8(encode_records(&self.records)).expect("records are text"),
            pages: self.pages,
            evidence: self.evidence,
        };
        serde_json::to_vec(&json).expect("the file has only strings and integers")
    }

    /// Parses either kind of file, without checking signatures.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (records, pages, evidence) = if bytes.starts_with(b"{") {
            let json: RecordsJson = serde_json::from_slice(bytes)?;
            ensure!(
                (1..=VERSION).contains(&json.version),
                Unreadable(format!(
                    "version {} is not supported; expected 1 to {VERSION}",
                    json.version
                ))
            );
            (
                decode_records(json.records.as_bytes())?,
                json.pages,
                json.evidence,
            )
        } else {
            check_text_form("the records", bytes)?;
            (decode_records(bytes)?, Vec::new(), Vec::new())
        };
        ensure!(
            !records.is_empty(),
            Unreadable("the file holds no record".to_owned())
        );
        Ok(Self {
            records,
            pages,
            evidence,
        })
    }
}

/// Returns the time as of which `pages` prove that `registry` has every acknowledged record about
/// the sensors of `ranges`, their sites' series and the devices of `sites`. Returns `None` if one of those
/// has no page with enough trusted summaries, or if a record withholds an entry about it.
pub(crate) fn find_as_of_ms<'a>(
    registry: &Registry,
    pages: &[EvidencePage],
    ranges: &[SensorRange],
    sites: impl IntoIterator<Item = &'a String>,
) -> Result<Option<u64>> {
    let times_ms = list_as_of_times(registry, pages)?;
    let sensors = (ranges.iter()).flat_map(|range| {
        registry
            .list_remote_homes(range.sensor)
            .into_iter()
            .chain([range.sensor])
    });
    let devices = (sites.into_iter()).flat_map(|site| registry.list_site_devices(site));
    let devices = Vec::from_iter(devices.filter(|id| registry.get_sensor(*id).is_some()));
    if registry.check_disclosure(&devices).is_err() {
        return Ok(None);
    }
    Ok(sensors
        .chain(devices)
        .map(|sensor| times_ms.get(&sensor).copied())
        .min()
        .flatten())
}

/// Checks `pages`, and returns the latest as-of time of each sensor's trusted ones.
pub(crate) fn list_as_of_times(
    registry: &Registry,
    pages: &[EvidencePage],
) -> Result<BTreeMap<SensorId, u64>> {
    let mut verifier = SignatureVerifier::default();
    let mut times_ms = BTreeMap::new();
    for page in pages {
        let sensor = page.range.sensor;
        let listings = check_summaries(registry, &mut verifier, page.range, &page.summaries)?;
        let mut as_of_times: Vec<u64> = listings.iter().map(|listing| listing.as_of_ms).collect();
        as_of_times.sort_unstable();
        let as_of_ms = (as_of_times
            .into_iter()
            .nth_back(registry.parameters().quorum.size() - 1))
        .with_context(|| format!("sensor {} has too few summaries", sensor.0))?;
        if has_trusted_summaries(registry, page.range, &page.summaries) {
            let latest_ms = times_ms.entry(sensor).or_insert(as_of_ms);
            *latest_ms = as_of_ms.max(*latest_ms);
        }
    }
    Ok(times_ms)
}

/// Returns the records that `pages` confirm. [`find_as_of_ms`] must have accepted them.
pub(crate) fn collect_listed_ids(registry: &Registry, pages: &[EvidencePage]) -> ListedIds {
    let list_ids = |page: &EvidencePage| {
        let (sensor, ids) = (
            page.range.sensor,
            list_confirmed_ids(registry, page.range, &page.summaries),
        );
        ids.into_iter().map(move |id| (sensor, id))
    };
    pages.iter().flat_map(list_ids).collect()
}

//! `exhibit.json`: what an exhibit claims to cover.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use pastnet_evidence::Registry;
use pastnet_evidence::read::SensorRange;
use pastnet_protocol::SensorId;
use pastnet_rows::list_descriptions;
use serde::{Deserialize, Serialize};

use crate::files::Unreadable;
use crate::format::{EvidencePage, VERSION};
use crate::totals::ranges::collect_ranges;
use crate::totals::{TotalKind, TotalsRequest, UtcOffsets};

/// The longest free text, in characters.
const MAX_LABEL_LENGTH: usize = 200;
const MAX_OFFSET_S: i32 = 86_399;

/// The content of `exhibit.json`. Version 1 has only `version` and `ranges`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Header {
    pub version: u32,
    pub case_reference: String,
    pub preparer: String,
    /// Where the recipient can obtain the root fingerprint, and a verifier, without the preparer.
    pub fingerprint_source: String,
    pub verifier_source: String,
    pub time_zone: UtcOffsets,
    /// The sites of which `ranges` has every device.
    pub sites: Vec<String>,
    /// In the order of the pages and rows.
    pub ranges: Vec<SensorRange>,
    /// The times inside `ranges` that have no page, because their sensor was at none of `sites`. In the order of the pages.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub absences: Vec<SensorRange>,
    pub totals: Option<TotalsRequest>,
    /// Pages without excerpts, which name the records that the evidence's pages do not.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub record_pages: Vec<EvidencePage>,
    /// The evidence of the sites' voided devices, from which their volumes follow.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub voided_pages: Vec<EvidencePage>,
    /// The ids of the corrections of the past that the rows and totals do not apply, because they were logged late.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub omitted_corrections: BTreeSet<String>,
}

impl Header {
    pub(crate) fn parse(bytes: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let Versioned { version } = serde_json::from_slice(bytes)?;
        ensure!(
            (1..=VERSION).contains(&version),
            Unreadable(format!(
                "exhibit version {version} is not supported; this release reads 1 to {VERSION}"
            ))
        );
        let mut header: Self = serde_json::from_slice(bytes)?;
        if let Some(totals) = header.totals.as_mut().filter(|_| version < 4) {
            totals.kind = TotalKind::Rate;
        }
        if version < 5 {
            header.record_pages.clear();
        }
        if version < 6 {
            header.voided_pages.clear();
            header.absences.clear();
        }
        if version < 7 {
            header.omitted_corrections.clear();
        }
        let sensors: BTreeSet<_> = header.ranges.iter().map(|range| range.sensor).collect();
        ensure!(!sensors.is_empty(), "the exhibit covers no sensor");
        ensure!(
            sensors.len() == header.ranges.len(),
            "a sensor has two ranges"
        );
        if version == 1 {
            return Ok(Self {
                version,
                ranges: header.ranges,
                ..Self::default()
            });
        }
        header.validate()?;
        Ok(header)
    }

    pub fn list_sensors(&self) -> Vec<SensorId> {
        self.ranges.iter().map(|range| range.sensor).collect()
    }

    /// Gives `registry` the rules and the omitted corrections of this exhibit. Fails if one of those is no correction in it.
    pub(crate) fn configure_registry(&self, registry: &mut Registry) -> Result<()> {
        let ids = registry.list_corrections().map(|(record, _)| record.id());
        let ids = BTreeSet::from_iter(
            ids.filter(|id| self.omitted_corrections.contains(&hex::encode(id))),
        );
        ensure!(
            ids.len() == self.omitted_corrections.len(),
            "omitted_corrections has an id that is not of a correction of the past"
        );
        registry.set_omitted_corrections(ids);
        registry.use_series_issue_times(self.version < 7);
        Ok(())
    }

    /// Returns the ids of the sites whose ratings, shifts and annotations the exhibit needs.
    pub fn list_site_ids(&self, registry: &Registry) -> BTreeSet<String> {
        let ranges = self.ranges.iter().flat_map(|it| self.remove_absences(*it));
        registry.list_covered_site_ids(&Vec::from_iter(ranges), &self.sites)
    }

    /// Returns the time from the start of the first range to the end of the last.
    pub(crate) fn get_extent_ms(&self) -> std::ops::Range<u64> {
        let start_ms = self.ranges.iter().map(|range| range.from_ms).min();
        let end_ms = self.ranges.iter().map(|range| range.to_ms).max();
        start_ms.unwrap_or(0)..end_ms.unwrap_or(0)
    }

    /// Returns the parts of `range` that are outside `absences`, ascending.
    pub fn remove_absences(&self, range: SensorRange) -> Vec<SensorRange> {
        let absences = self.absences.iter().filter(|it| it.sensor == range.sensor);
        let absent_ms = collect_ranges(absences.map(|it| it.from_ms..it.to_ms));
        let range_ms = range.from_ms..range.to_ms.max(range.from_ms);
        Vec::from_iter(
            (absent_ms.gaps(&range_ms)).map(|it| SensorRange::new(range.sensor, it.start, it.end)),
        )
    }

    /// Returns the times at which `sensor` has one of `sites`, as ranges that ascend and do not adjoin.
    pub fn list_site_ranges_ms(
        &self,
        registry: &Registry,
        sensor: SensorId,
    ) -> Vec<std::ops::Range<u64>> {
        let descriptions = list_descriptions(registry, sensor);
        let at_sites = descriptions.filter(|(_, it)| self.sites.contains(&it.site));
        Vec::from_iter(collect_ranges(at_sites.map(|(range_ms, _)| range_ms)))
    }

    /// Fails unless each absence lies between two times at which its sensor has one of `sites`, and has none itself.
    pub(crate) fn check_absences(&self, registry: &Registry) -> Result<()> {
        for absence in &self.absences {
            let ranges_ms = self.list_site_ranges_ms(registry, absence.sensor);
            ensure!(
                (ranges_ms.windows(2))
                    .any(|pair| pair[0].end <= absence.from_ms && absence.to_ms <= pair[1].start)
                    && absence.from_ms < absence.to_ms,
                "the exhibit leaves out {absence:?}, which is not between two stays at its sites"
            );
        }
        Ok(())
    }

    /// Checks the fields that need neither the ranges nor the registry.
    pub fn validate(&self) -> Result<()> {
        for (name, text) in [
            ("case reference", &self.case_reference),
            ("preparer", &self.preparer),
            ("fingerprint source", &self.fingerprint_source),
            ("verifier source", &self.verifier_source),
            ("time zone's name", &self.time_zone.name),
        ] {
            ensure!(
                text.chars().count() <= MAX_LABEL_LENGTH,
                "the {name} has more than {MAX_LABEL_LENGTH} characters"
            );
        }
        ensure!(
            BTreeSet::from_iter(&self.sites).len() == self.sites.len(),
            "a site is named twice"
        );
        let offsets = &self.time_zone.offsets;
        ensure!(
            offsets.is_sorted_by(|first, second| first.0 < second.0)
                && (offsets.iter())
                    .all(|(_, offset_s)| (-MAX_OFFSET_S..=MAX_OFFSET_S).contains(offset_s)),
            "the time zone's offsets must ascend in time and be below 24 hours"
        );
        if let Some(totals) = &self.totals {
            ensure!(!self.sites.is_empty(), "totals need at least one site");
            totals.validate()?;
        }
        Ok(())
    }
}

//! `exhibit.json`: what an exhibit claims to cover.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use jiff::tz::{Offset, TimeZone};
use pastnet_evidence::read::SensorRange;
use pastnet_protocol::SensorId;
use serde::{Deserialize, Serialize};

use crate::files::Unreadable;
use crate::format::{EvidencePage, VERSION};
use crate::totals::{TotalKind, TotalsRequest};

/// The longest free text, in characters.
const MAX_LABEL_LENGTH: usize = 200;
const MAX_OFFSET_S: i32 = 86_399;
/// 9999-12-29T23:59:59.999Z, the latest time that can be printed.
pub(crate) const MAX_TIME_MS: u64 = 253_402_127_999_999;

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
    pub totals: Option<TotalsRequest>,
    /// Pages without excerpts, which name the records that the evidence's pages do not.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub record_pages: Vec<EvidencePage>,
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

/// A time zone as the list of its offsets, so that no verifier needs a time zone database, whose
/// content changes over the years.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UtcOffsets {
    pub name: String,
    /// The Unix time in milliseconds from which each offset, in seconds, applies. Before the
    /// first, the offset is 0.
    pub offsets: Vec<(u64, i32)>,
}

impl Default for UtcOffsets {
    fn default() -> Self {
        Self {
            name: "UTC".to_owned(),
            offsets: Vec::new(),
        }
    }
}

/// Converts `time_ms`, clamped to [`MAX_TIME_MS`].
fn create_timestamp(time_ms: u64) -> Timestamp {
    Timestamp::from_millisecond(time_ms.min(MAX_TIME_MS) as i64)
        .expect("MAX_TIME_MS is within the range of jiff::Timestamp")
}

impl UtcOffsets {
    /// Lists the offsets of `zone` in `range_ms` and at its end. Other times are printed in UTC.
    pub fn new(zone: &TimeZone, range_ms: Range<u64>) -> Self {
        let start = create_timestamp(range_ms.start);
        let transitions = (zone.following(start))
            .map(|change| (change.timestamp().as_millisecond() as u64, change.offset()))
            .take_while(|(time_ms, _)| *time_ms <= range_ms.end);
        let offsets = [(range_ms.start, zone.to_offset(start))].into_iter();
        let offsets = offsets
            .chain(transitions)
            .chain([(range_ms.end + 1, Offset::UTC)]);
        Self {
            name: zone.iana_name().unwrap_or("UTC").to_owned(),
            offsets: (offsets.map(|(time_ms, offset)| (time_ms, offset.seconds()))).collect(),
        }
    }

    /// Returns `time_ms` in the form `2027-01-07T05:00:00.000-07:00`, with `Z` for the offset 0.
    pub fn format_time(&self, time_ms: u64) -> String {
        let count = self
            .offsets
            .partition_point(|(from_ms, _)| *from_ms <= time_ms);
        // RFC 3339 has no seconds in an offset.
        let offset_s = self.offsets[..count]
            .last()
            .map_or(0, |(_, offset_s)| offset_s / 60 * 60);
        let timestamp = create_timestamp(time_ms);
        match Offset::from_seconds(offset_s) {
            Ok(offset) if offset_s != 0 => format!("{:.3}", timestamp.display_with_offset(offset)),
            _ => format!("{timestamp:.3}"),
        }
    }
}

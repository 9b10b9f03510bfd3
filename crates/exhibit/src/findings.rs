//! What a verified exhibit shows, apart from its rows.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use pastnet_client::rows::format_timestamp;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, Registry, RootFingerprint, Verdict, get_period_start_ms};
use pastnet_protocol::Payload;
use serde::Serialize;

use crate::anchors::Anchors;
use crate::gaps::{Gap, GapFinder};
use crate::page_check::CheckedPage;

/// Rows whose verdict differs under the newer registry records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct VerdictChange {
    /// The verdict and reason in the exhibit.
    pub previous: String,
    /// The verdict and reason now, or `unsupported` if no valid evidence holds the rows.
    pub current: String,
    pub was_verified: bool,
    pub row_count: u64,
    pub first_timestamp_ms: u64,
    pub last_timestamp_ms: u64,
}

/// The findings for one sensor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SensorFindings {
    pub sensor: String,
    pub site: String,
    pub from_ms: u64,
    pub to_ms: u64,
    /// `to_ms`, or the earlier time at which a page's summaries were made. The exhibit does not
    /// exclude further readings from then on.
    pub complete_until_ms: u64,
    /// The number of rows for each value of the `verdict` column.
    pub row_counts: BTreeMap<&'static str, u64>,
    /// The compromise time under the exhibit's own records.
    pub compromise_time_ms: Option<u64>,
    /// The first 1,000 gaps.
    pub gaps: Vec<Gap>,
    pub gap_count: u64,
    pub changes: Vec<VerdictChange>,
}

/// The findings of an exhibit whose rows all match their evidence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Findings {
    pub root_fingerprint: RootFingerprint,
    /// Every reading that was acknowledged before this time is included.
    pub as_of_ms: u64,
    /// Every declaration that was acknowledged before this time is applied.
    pub declarations_as_of_ms: u64,
    /// The start of the first and the end of the last key period of the readings' signatures.
    pub key_periods_ms: Option<(u64, u64)>,
    pub anchors: Anchors,
    /// Why an omission cannot be excluded. Empty if completeness is proven.
    pub completeness_warnings: BTreeSet<String>,
    pub sensors: Vec<SensorFindings>,
    /// The `completeness_warnings` that hold without newer records.
    #[serde(skip)]
    exhibit_warnings: BTreeSet<String>,
}

impl Findings {
    /// Returns the number of rows.
    pub fn count_rows(&self) -> u64 {
        self.sensors
            .iter()
            .flat_map(|sensor| sensor.row_counts.values())
            .sum()
    }

    /// Checks that the exhibit has each of `sensor_names`, and is complete from `from_ms` and until
    /// `to_ms` for those, or for all its sensors if none is named. Whoever makes an exhibit chooses
    /// what it covers, so the recipient must state what it has to cover.
    pub fn check_coverage(
        &self,
        sensor_names: &[String],
        from_ms: Option<u64>,
        to_ms: Option<u64>,
    ) -> Result<()> {
        for name in sensor_names {
            ensure!(
                self.sensors.iter().any(|sensor| sensor.sensor == *name),
                "it does not include sensor {name:?}"
            );
        }
        let is_required = |sensor: &&SensorFindings| {
            sensor_names.is_empty() || sensor_names.contains(&sensor.sensor)
        };
        for sensor in self.sensors.iter().filter(is_required) {
            ensure!(
                from_ms.is_none_or(|from_ms| sensor.from_ms <= from_ms)
                    && to_ms.is_none_or(|to_ms| to_ms <= sensor.complete_until_ms),
                "it is complete for sensor {:?} only from {} to {}",
                sensor.sensor,
                format_timestamp(sensor.from_ms),
                format_timestamp(sensor.complete_until_ms)
            );
        }
        Ok(())
    }

    /// Returns the findings that the report shows: those without newer records or timestamp roots.
    pub(crate) fn exclude_outside_input(&self) -> Self {
        let token_count = self.anchors.token_count;
        Self {
            anchors: Anchors {
                token_count,
                unchecked_token_count: token_count,
                ..Anchors::default()
            },
            completeness_warnings: self.exhibit_warnings.clone(),
            ..self.clone()
        }
    }

    /// Returns whether completeness is proven and every verified row is still verified.
    pub fn is_conclusive(&self) -> bool {
        let mut changes = self.sensors.iter().flat_map(|sensor| &sensor.changes);
        self.completeness_warnings.is_empty() && !changes.any(|change| change.was_verified)
    }
}

/// The state of one sensor's findings.
struct SensorTotals {
    findings: SensorFindings,
    gaps: GapFinder,
    latest_as_of_ms: u64,
    /// By the previous and the current verdict.
    changes: BTreeMap<(Verdict, Option<Verdict>), VerdictChange>,
}

/// Accumulates [`Findings`] from pages that tile `ranges`.
pub(crate) struct FindingsBuilder<'a> {
    registry: &'a Registry,
    ranges: &'a [SensorRange],
    sensors: Vec<SensorTotals>,
    findings: Findings,
}

fn count_rows(reading: &Reading) -> u64 {
    Payload::decode(&reading.payload).map_or(0, |payload| payload.values().len() as u64)
}

impl<'a> FindingsBuilder<'a> {
    pub fn new(registry: &'a Registry, ranges: &'a [SensorRange]) -> Result<Self> {
        let start_sensor = |range: &SensorRange| {
            let sensor = registry.get_sensor(range.sensor).with_context(|| {
                format!("the registry does not define sensor {}", range.sensor.0)
            })?;
            let findings = SensorFindings {
                sensor: sensor.name.clone(),
                site: sensor.site.clone(),
                from_ms: range.from_ms,
                to_ms: range.to_ms,
                complete_until_ms: range.to_ms,
                row_counts: Verdict::NAMES.into_iter().map(|name| (name, 0)).collect(),
                compromise_time_ms: registry.get_compromise_time_ms(range.sensor),
                gaps: Vec::new(),
                gap_count: 0,
                changes: Vec::new(),
            };
            let gaps = GapFinder::new(sensor, range.from_ms);
            Ok(SensorTotals {
                findings,
                gaps,
                latest_as_of_ms: 0,
                changes: BTreeMap::new(),
            })
        };
        let findings = Findings {
            root_fingerprint: registry.fingerprint(),
            as_of_ms: u64::MAX,
            declarations_as_of_ms: u64::MAX,
            key_periods_ms: None,
            anchors: Anchors::default(),
            completeness_warnings: BTreeSet::new(),
            sensors: Vec::new(),
            exhibit_warnings: BTreeSet::new(),
        };
        Ok(Self {
            registry,
            ranges,
            sensors: ranges.iter().map(start_sensor).collect::<Result<_>>()?,
            findings,
        })
    }

    pub fn add_page(&mut self, page: &CheckedPage) {
        let findings = &mut self.findings;
        findings.as_of_ms = findings.as_of_ms.min(page.as_of_ms);
        findings.anchors.merge(&page.anchors);
        if let Some(periods) = &page.key_periods {
            let start_ms = get_period_start_ms(*periods.start());
            let end_ms = get_period_start_ms(periods.end().saturating_add(1));
            let (earliest_ms, latest_ms) = findings.key_periods_ms.unwrap_or((start_ms, end_ms));
            findings.key_periods_ms = Some((earliest_ms.min(start_ms), latest_ms.max(end_ms)));
        }
        let cell = page.range.sensor.cell();
        for (is_trusted, warnings) in [
            (page.has_trusted_summaries, &mut findings.exhibit_warnings),
            (
                page.still_has_trusted_summaries,
                &mut findings.completeness_warnings,
            ),
        ] {
            if !is_trusted {
                warnings.insert(format!(
                    "at most k of the summaries of cell {} were signed with keys that predate a declared capture or a retirement",
                    cell.0
                ));
            }
        }
        for recovery in self
            .registry
            .list_recoveries(cell)
            .filter(|recovery| recovery.at_ms > page.range.from_ms)
        {
            let warning = format!(
                "cell {} lost its quorum and was recovered at {}; earlier readings may be missing",
                cell.0,
                format_timestamp(recovery.at_ms)
            );
            findings.exhibit_warnings.insert(warning.clone());
            findings.completeness_warnings.insert(warning);
        }
        let position = self
            .ranges
            .partition_point(|range| range.sensor < page.range.sensor);
        self.sensors[position].add_page(page);
    }

    pub fn finish(mut self) -> Findings {
        for totals in self.sensors {
            let (gaps, gap_count) = totals.gaps.finish(totals.findings.complete_until_ms);
            let changes = totals.changes.into_values().collect();
            self.findings.declarations_as_of_ms = self
                .findings
                .declarations_as_of_ms
                .min(totals.latest_as_of_ms);
            self.findings.sensors.push(SensorFindings {
                gaps,
                gap_count,
                changes,
                ..totals.findings
            });
        }
        self.findings
    }
}

impl SensorTotals {
    fn add_page(&mut self, page: &CheckedPage) {
        self.latest_as_of_ms = self.latest_as_of_ms.max(page.as_of_ms);
        let complete_until_ms = &mut self.findings.complete_until_ms;
        if page.as_of_ms < page.range.to_ms {
            *complete_until_ms = page
                .as_of_ms
                .max(page.range.from_ms)
                .min(*complete_until_ms);
        }
        self.gaps.add_readings(&page.readings, *complete_until_ms);
        for run in page
            .readings
            .chunk_by(|first, second| first.verdict == second.verdict)
        {
            *self
                .findings
                .row_counts
                .entry(run[0].verdict.name())
                .or_default() += run.iter().map(count_rows).sum::<u64>();
        }
        let Some(newer_readings) = &page.newer_readings else {
            return;
        };
        for (position, reading) in page.readings.iter().enumerate() {
            let is_same_reading =
                |newer: &&Reading| newer.as_reading_ref() == reading.as_reading_ref();
            let newer = (newer_readings.get(position).filter(is_same_reading)).or_else(|| {
                Some(
                    &newer_readings
                        [Reading::find_position(newer_readings, reading.as_reading_ref())?],
                )
            });
            let current = newer.map(|newer| newer.verdict);
            if current != Some(reading.verdict) && count_rows(reading) > 0 {
                self.add_change(reading, current);
            }
        }
    }

    fn add_change(&mut self, reading: &Reading, current: Option<Verdict>) {
        let change = self
            .changes
            .entry((reading.verdict, current))
            .or_insert_with(|| VerdictChange {
                previous: reading.verdict.to_string(),
                current: current.map_or("unsupported".to_owned(), |verdict| verdict.to_string()),
                was_verified: reading.verdict == Verdict::Verified,
                row_count: 0,
                first_timestamp_ms: u64::MAX,
                last_timestamp_ms: 0,
            });
        change.row_count += count_rows(reading);
        change.first_timestamp_ms = change.first_timestamp_ms.min(reading.timestamp_ms);
        change.last_timestamp_ms = change.last_timestamp_ms.max(reading.timestamp_ms);
    }
}

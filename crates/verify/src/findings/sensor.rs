//! The findings for each sensor.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use anyhow::{Context, Result};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, Registry, Sensor, Verdict};
use pastnet_protocol::SensorId;
use pastnet_rows::{intersect_ranges, list_descriptions};
use rangemap::RangeSet;
use serde::Serialize;

use super::period_rows::{PeriodRowCounter, PeriodRows};
use super::reading_times::ReadingTimes;
use super::skipped_indices::SkippedIndexFinder;
use super::{count_values, find_reading};
use crate::gaps::{Gap, GapFinder, intersect_gaps};
use crate::page_check::CheckedPage;
use crate::stretches::{Stretch, StretchFinder};
use crate::totals::get_max_hold_ms;
use crate::totals::ranges::collect_ranges;

/// Further gaps of a sensor are only counted.
const MAX_LISTED_GAPS: usize = 1000;
/// A reading is off schedule if it follows the previous one by less than the sample period over this.
const OFF_SCHEDULE_DIVISOR: u64 = 4;

/// Why a verdict differs from the exhibit's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeCause {
    /// A rule has been corrected since the exhibit's version.
    CorrectedRule,
    NewerRecords,
}

impl fmt::Display for ChangeCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::CorrectedRule => "a corrected rule",
            Self::NewerRecords => "the newer records",
        })
    }
}

/// Rows whose verdict has changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct VerdictChange {
    pub cause: ChangeCause,
    /// The verdict and reason before the change.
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
    pub id: SensorId,
    pub sensor: String,
    /// Its present site, and the successive ones that it has in its range.
    pub site: String,
    pub range_sites: Vec<String>,
    pub installed_at_ms: u64,
    /// See [`Registry::get_service_start_ms`].
    #[serde(skip)]
    pub service_start_ms: u64,
    /// When the sensor was replaced or retired.
    pub ended_at_ms: Option<u64>,
    pub from_ms: u64,
    pub to_ms: u64,
    /// The times between those that the exhibit leaves out, because the sensor was at none of its sites.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub absences_ms: Vec<Range<u64>>,
    /// `to_ms`, or the earlier time at which a page's summaries were made. The exhibit does not
    /// exclude further readings from then on.
    pub complete_until_ms: u64,
    /// The number of rows for each value of the `verdict` column.
    pub row_counts: BTreeMap<&'static str, u64>,
    /// The rows that only the evidence has: see [`Reading::is_omitted`].
    pub omitted_row_count: u64,
    /// The compromise time under the exhibit's own records.
    pub compromise_time_ms: Option<u64>,
    /// Upper bounds over the verified rows: from the timestamp to the receipt, and of the clock error.
    pub max_delivery_delay_ms: Option<u64>,
    pub max_clock_error_ms: Option<u64>,
    /// The latest timestamp or receive time of a certified row. A later compromise taints none.
    pub last_certified_ms: Option<u64>,
    /// The rows that are not verified, by time.
    pub stretches: Vec<Stretch>,
    /// The verified rows that follow the previous reading by less than a quarter of the sample period.
    pub off_schedule: Option<Stretch>,
    /// The first 1,000 gaps.
    pub gaps: Vec<Gap>,
    pub gap_count: u64,
    pub gap_duration_ms: u64,
    pub changes: Vec<VerdictChange>,
    /// The latest as-of time of its pages.
    #[serde(skip)]
    pub(crate) latest_as_of_ms: u64,
    /// The times of all gaps.
    #[serde(skip)]
    pub(crate) missing_ms: RangeSet<u64>,
    /// The number of rows by their site and their reason, which is empty for a verified row.
    #[serde(skip)]
    pub(crate) site_row_counts: BTreeMap<(String, &'static str), u64>,
    #[serde(skip)]
    pub(crate) reading_times: ReadingTimes,
    #[serde(skip)]
    pub(crate) period_rows: PeriodRows,
}

/// Accumulates one sensor's findings.
pub(super) struct SensorAccumulator<'a> {
    definition: &'a Sensor,
    pub findings: SensorFindings,
    descriptions: Vec<(Range<u64>, &'a Sensor)>,
    last_verified_ms: Option<u64>,
    /// The end of the last page.
    covered_until_ms: u64,
    gaps: GapFinder,
    period_rows: PeriodRowCounter,
    pub skipped_indices: SkippedIndexFinder,
    stretches: BTreeMap<Verdict, StretchFinder>,
    /// By the cause and the previous and the current verdict.
    changes: BTreeMap<(ChangeCause, Verdict, Option<Verdict>), VerdictChange>,
}

impl<'a> SensorAccumulator<'a> {
    pub fn new(registry: &'a Registry, range: &SensorRange, period_ms: Range<u64>) -> Result<Self> {
        let id = range.sensor;
        let definition = (registry.get_sensor(id))
            .with_context(|| format!("the registry does not define sensor {}", id.0))?;
        let replaced_ms = (registry.get_successor(id)).map(|id| registry.get_service_start_ms(id));
        let mut range_sites = Vec::from_iter(
            list_descriptions(registry, id)
                .filter(|(range_ms, _)| {
                    range_ms.start < range.to_ms && range.from_ms < range_ms.end
                })
                .map(|(_, description)| description.site.clone()),
        );
        range_sites.dedup();
        let findings = SensorFindings {
            id,
            sensor: definition.name.clone(),
            site: definition.site.clone(),
            range_sites,
            installed_at_ms: definition.installed_at_ms,
            service_start_ms: registry.get_service_start_ms(id),
            ended_at_ms: (registry.get_end_of_service_ms(id))
                .or(replaced_ms.filter(|time_ms| *time_ms < u64::MAX)),
            from_ms: range.from_ms,
            to_ms: range.to_ms,
            absences_ms: Vec::new(),
            complete_until_ms: range.to_ms,
            row_counts: Verdict::NAMES.into_iter().map(|name| (name, 0)).collect(),
            omitted_row_count: 0,
            compromise_time_ms: registry.get_compromise_time_ms(id),
            max_delivery_delay_ms: None,
            max_clock_error_ms: None,
            last_certified_ms: None,
            stretches: Vec::new(),
            gaps: Vec::new(),
            gap_count: 0,
            gap_duration_ms: 0,
            changes: Vec::new(),
            off_schedule: None,
            latest_as_of_ms: 0,
            missing_ms: RangeSet::new(),
            site_row_counts: BTreeMap::new(),
            reading_times: ReadingTimes::new(registry, id),
            period_rows: PeriodRows::default(),
        };
        Ok(Self {
            definition,
            findings,
            descriptions: list_descriptions(registry, id).collect(),
            last_verified_ms: None,
            covered_until_ms: range.from_ms,
            gaps: GapFinder::new(0, get_max_hold_ms(definition)),
            period_rows: PeriodRowCounter::new(period_ms, get_max_hold_ms(definition)),
            skipped_indices: SkippedIndexFinder::default(),
            stretches: BTreeMap::new(),
            changes: BTreeMap::new(),
        })
    }

    pub fn add_page(&mut self, page: &CheckedPage, exhibit_version: u32) {
        let findings = &mut self.findings;
        let absence_ms =
            std::mem::replace(&mut self.covered_until_ms, page.range.to_ms)..page.range.from_ms;
        if !absence_ms.is_empty() {
            self.gaps.skip_range(&absence_ms);
            self.skipped_indices = SkippedIndexFinder::default();
            findings.absences_ms.push(absence_ms);
        }
        findings.latest_as_of_ms = findings.latest_as_of_ms.max(page.as_of_ms);
        if page.as_of_ms < page.range.to_ms {
            findings.complete_until_ms =
                (page.as_of_ms.max(page.range.from_ms)).min(findings.complete_until_ms);
        }
        // A thief's readings close no gap. The reports before version 6 list the gaps without that rule.
        let is_suspect = |verdict| {
            use Verdict::{AfterCompromise, ReceivedAfterCompromise, Retired};
            exhibit_version > 5
                && [AfterCompromise, ReceivedAfterCompromise, Retired].contains(&verdict)
        };
        self.gaps
            .add_readings(page.readings.iter().filter(|reading| {
                reading.is_certified()
                    && !is_suspect(reading.verdict)
                    && reading.verdict != Verdict::Conflict
                    && reading.timestamp_ms < findings.complete_until_ms
            }));
        findings.reading_times.add_readings(&page.readings);
        let mut remaining = page.readings.as_slice();
        while let Some(first) = remaining.first() {
            let index = (self.descriptions)
                .partition_point(|(range_ms, _)| range_ms.start <= first.timestamp_ms);
            let (range_ms, description) = self.descriptions[index - 1].clone();
            let is_alike = |reading: &&Reading| {
                reading.verdict == first.verdict && range_ms.contains(&reading.timestamp_ms)
            };
            let (run, rest) =
                remaining.split_at(remaining.iter().take_while(is_alike).count().max(1));
            self.add_run(run, &description.site);
            self.period_rows.add_run(run, &description.site);
            remaining = rest;
        }
        let mut previous = &page.readings;
        for (cause, current) in &page.reevaluations {
            self.add_changes(*cause, previous, current);
            previous = current;
        }
    }

    /// Adds readings of one verdict that were taken at `site`.
    fn add_run(&mut self, readings: &[Reading], site: &str) {
        let (findings, verdict) = (&mut self.findings, readings[0].verdict);
        let run_row_count = findings.row_counts.entry(verdict.name()).or_default();
        let site_key = (site.to_owned(), verdict.reason().unwrap_or_default());
        let site_row_count = findings.site_row_counts.entry(site_key).or_default();
        let min_interval_ms = self.definition.sample_period_ms / OFF_SCHEDULE_DIVISOR;
        for reading in readings {
            let row_count = count_values(reading);
            if reading.is_omitted || row_count == 0 {
                findings.omitted_row_count += row_count;
                continue;
            }
            *run_row_count += row_count;
            *site_row_count += row_count;
            // A receive time is rounded down to a second.
            let received_by_ms =
                (reading.received_at_s).map(|time_s| (u64::from(time_s) + 1) * 1000);
            let latest_ms = received_by_ms.map(|time_ms| reading.timestamp_ms.max(time_ms - 1));
            findings.last_certified_ms = findings.last_certified_ms.max(latest_ms);
            if verdict == Verdict::Verified {
                let delay_ms =
                    received_by_ms.map(|time_ms| time_ms.saturating_sub(reading.timestamp_ms));
                findings.max_delivery_delay_ms = findings.max_delivery_delay_ms.max(delay_ms);
                findings.max_clock_error_ms =
                    (findings.max_clock_error_ms).max(reading.get_clock_error_ms());
                let time_ms = reading.timestamp_ms;
                if (self.last_verified_ms.replace(time_ms))
                    .is_some_and(|last_ms| time_ms.saturating_sub(last_ms) < min_interval_ms)
                {
                    let stretch =
                        (findings.off_schedule).get_or_insert(Stretch::new(verdict, time_ms, 0));
                    stretch.last_timestamp_ms = time_ms;
                    stretch.row_count += row_count;
                }
            } else {
                (self.stretches.entry(verdict))
                    .or_insert_with(|| StretchFinder::new(get_max_hold_ms(self.definition)))
                    .add_rows(verdict, reading.timestamp_ms, row_count);
            }
        }
    }

    fn add_changes(&mut self, cause: ChangeCause, previous: &[Reading], current: &[Reading]) {
        for (index, reading) in previous.iter().enumerate() {
            let current_index = find_reading(current, reading.as_reading_ref(), index);
            let verdict = current_index.map(|index| current[index].verdict);
            if verdict == Some(reading.verdict) || reading.is_omitted || count_values(reading) == 0
            {
                continue;
            }
            let change =
                (self.changes.entry((cause, reading.verdict, verdict))).or_insert_with(|| {
                    VerdictChange {
                        cause,
                        previous: reading.verdict.to_string(),
                        current: verdict
                            .map_or("unsupported".to_owned(), |verdict| verdict.to_string()),
                        was_verified: reading.verdict == Verdict::Verified,
                        row_count: 0,
                        first_timestamp_ms: u64::MAX,
                        last_timestamp_ms: 0,
                    }
                });
            change.row_count += count_values(reading);
            change.first_timestamp_ms = change.first_timestamp_ms.min(reading.timestamp_ms);
            change.last_timestamp_ms = change.last_timestamp_ms.max(reading.timestamp_ms);
        }
    }
}

/// One sensor's own gaps over all time, and the time in which it was in service.
struct Device<'a> {
    id: SensorId,
    definition: &'a Sensor,
    service_ms: Range<u64>,
    gaps: Vec<Gap>,
    exhibit_version: u32,
}

impl Device<'_> {
    /// Returns whether the readings of `other` close this device's gaps: it is at the same site,
    /// and either replaced the other, or has all of this one's variables and serves at other times.
    /// Before version 3 it could also serve at the same time.
    fn is_continued_by(&self, other: &Self) -> bool {
        let (own, theirs) = (self.definition, other.definition);
        let is_measured = |name: &String| {
            theirs
                .variables
                .iter()
                .any(|variable| variable.name == *name)
        };
        other.id != self.id
            && own.site == theirs.site
            && (own.predecessor == Some(other.id)
                || theirs.predecessor == Some(self.id)
                || (own.variables.iter()).all(|variable| is_measured(&variable.name))
                    && (self.exhibit_version < 3
                        || intersect_ranges(&self.service_ms, &other.service_ms).is_empty()))
    }

    /// Returns whether `other` is newer and has the same gaps while both are in service.
    fn is_duplicated_by(&self, other: &Self) -> bool {
        (other.service_ms.start, other.id) > (self.service_ms.start, self.id)
            && self.is_continued_by(other)
            && other.is_continued_by(self)
    }

    /// Returns the intervals in `searched_ms` in which neither this device nor one that continues
    /// it has a reading, and at whose start this is the newest of them in service. If `is_clipped`,
    /// an interval that starts while none is in service starts when the first one is.
    fn list_site_gaps(
        &self,
        devices: &[Self],
        searched_ms: Range<u64>,
        is_clipped: bool,
    ) -> Vec<Gap> {
        let max_interval_ms = get_max_hold_ms(self.definition);
        let (mut gaps, mut service_ms) = (self.gaps.clone(), self.service_ms.clone());
        for other in devices.iter().filter(|other| self.is_continued_by(other)) {
            let intervals_ms: Vec<_> = other
                .gaps
                .iter()
                .map(|gap| gap.from_ms..gap.to_ms)
                .collect();
            gaps = intersect_gaps(&gaps, &intervals_ms, max_interval_ms);
            service_ms = service_ms.start.min(other.service_ms.start)
                ..service_ms.end.max(other.service_ms.end);
        }
        let searched_ms =
            searched_ms.start.max(service_ms.start)..searched_ms.end.min(service_ms.end);
        gaps = intersect_gaps(&gaps, &[searched_ms], max_interval_ms);
        if is_clipped {
            let clip_gap = |gap: &Gap| {
                let services_ms = (devices.iter())
                    .filter(|other| other.id == self.id || self.is_continued_by(other))
                    .map(|other| intersect_ranges(&other.service_ms, &(gap.from_ms..u64::MAX)));
                let starts_ms = services_ms
                    .filter(|part_ms| !part_ms.is_empty())
                    .map(|part_ms| part_ms.start);
                let clipped_ms = starts_ms.min()?..gap.to_ms;
                intersect_gaps(&[*gap], &[clipped_ms], max_interval_ms).pop()
            };
            gaps = gaps.iter().filter_map(clip_gap).collect();
        }
        gaps.retain(|gap| {
            let is_owner = |device: &Self| device.service_ms.contains(&gap.from_ms);
            is_owner(self)
                && !devices
                    .iter()
                    .any(|other| is_owner(other) && self.is_duplicated_by(other))
        });
        gaps
    }
}

/// Completes the findings of all sensors, whose gaps depend on each other. Adds to `corrections`
/// the gaps that `exhibit_version` omits.
pub(super) fn finish_sensors(
    accumulators: Vec<SensorAccumulator<'_>>,
    exhibit_version: u32,
    corrections: &mut BTreeSet<String>,
) -> Vec<SensorFindings> {
    let (mut sensors, mut devices) = (Vec::new(), Vec::new());
    for accumulator in accumulators {
        let mut findings = accumulator.findings;
        findings.period_rows = accumulator.period_rows.finish();
        findings.changes = accumulator.changes.into_values().collect();
        findings.stretches = (accumulator.stretches.into_values())
            .flat_map(StretchFinder::finish)
            .collect();
        (findings.stretches).sort_by_key(|stretch| (stretch.first_timestamp_ms, stretch.reason));
        devices.push(Device {
            id: findings.id,
            definition: accumulator.definition,
            service_ms: findings.service_start_ms..findings.ended_at_ms.unwrap_or(u64::MAX),
            gaps: accumulator.gaps.finish(u64::MAX),
            exhibit_version,
        });
        sensors.push(findings);
    }
    for (findings, device) in sensors.iter_mut().zip(&devices) {
        let searched_ms = findings.from_ms..findings.complete_until_ms;
        findings.gaps = device.list_site_gaps(&devices, searched_ms.clone(), true);
        if exhibit_version < 5 {
            let stated = device.list_site_gaps(&devices, searched_ms, false);
            corrections.extend((findings.gaps.len() > stated.len()).then(|| {
                format!(
                    "under a corrected rule, sensor {:?} has a gap that the report omits, because it began before the sensor's service",
                    findings.sensor
                )
            }));
            findings.gaps = stated;
        }
        findings.gap_count = findings.gaps.len() as u64;
        findings.gap_duration_ms = (findings.gaps.iter())
            .map(|gap| gap.to_ms.saturating_sub(gap.from_ms))
            .sum();
        findings.missing_ms =
            collect_ranges(findings.gaps.iter().map(|gap| gap.from_ms..gap.to_ms));
        findings.gaps.truncate(MAX_LISTED_GAPS);
    }
    sensors
}

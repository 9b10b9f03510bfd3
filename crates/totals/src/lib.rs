//! Totals: the integral of a rate, or the increase of a counter, for each site, from verified readings alone.
//! `docs/spec/exhibit-format.md` and `docs/spec/counters.md` define them.

pub mod chart;
mod counter;
mod counter_records;
mod counter_track;
mod cut_steps;
mod device;
mod exceptions;
pub mod explanation;
pub mod fixed;
mod ledger;
mod margins;
mod missed_withdrawals;
pub mod ranges;
mod site;
mod sums;
mod time_zone;
mod track;
pub mod volume;

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use anyhow::{Result, ensure};
use jiff::tz::TimeZone;
use pastnet_evidence::Sensor;
pub use pastnet_rows::Interval;
use pastnet_rows::escape_csv;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

pub use counter::{ExceptionKind, HORIZON_MS, Sample};
pub use cut_steps::ProratedVolume;
pub use device::{PARALLEL_ATTRIBUTE, ValueSpan, is_totals_attribute, list_devices};
pub use exceptions::{
    CounterException, CounterFindings, Estimate, format_exceptions_csv,
    format_exceptions_json_lines,
};
pub use explanation::Explanation;
pub use margins::{ExtraMargins, cover_dependencies};
pub use missed_withdrawals::has_only_missed_withdrawals;
pub use pastnet_rows::ROLLOVER_ATTRIBUTE;
pub use pastnet_rows::VolumeUnit;
pub use site::{PartTotal, SiteIntegrator};
pub use sums::OverlappingMeters;
pub use time_zone::{MAX_TIME_MS, UtcOffsets};
pub use volume::ExactSums;

use self::volume::Volume;

/// The most periods of one request: days in 27 years.
const MAX_PERIOD_COUNT: usize = 10_000;
const COLUMN_NAMES: [&str; 23] = [
    "site",
    "variable",
    "from",
    "to",
    "total",
    "unit",
    "coverage",
    "covered_ms",
    "gap_ms",
    "overlap_ms",
    "overlaps",
    "partial_ms",
    "total_without_annotations",
    "excluded_ms",
    "outside_rating_ms",
    "decreases",
    "total_max",
    "estimated",
    "exception_count",
    "peak_flow",
    "total_min",
    "prorated",
    "assumptions",
];

/// Returns the longest time for which a reading of `sensor` holds: 1.5 sample periods.
pub fn get_max_hold_ms(sensor: &Sensor) -> u64 {
    (sensor.sample_period_ms).saturating_add(sensor.sample_period_ms / 2)
}

/// The definition of totals that applies. `pastnet-verify` has those of earlier exhibit versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Rules {
    /// That of exhibit version 6, whose differences `docs/spec/exhibit-versions.md` lists.
    Version6,
    #[default]
    Current,
}

/// What the values of a totalled variable are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TotalKind {
    /// A volume per time.
    #[default]
    Rate,
    /// The volume of a cumulative register.
    Counter,
}

impl FromStr for TotalKind {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "rate" => Ok(Self::Rate),
            "counter" => Ok(Self::Counter),
            _ => Err(format!("kind is {text:?}; expected rate or counter")),
        }
    }
}

/// Which totals to compute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TotalsRequest {
    pub variable: String,
    #[serde(default)]
    pub kind: TotalKind,
    pub unit: VolumeUnit,
    /// The start of each period, and then the end of the last.
    pub boundaries_ms: Vec<u64>,
}

impl TotalsRequest {
    /// Returns the request for a rate that divides `range_ms` at each start of an `interval` in `zone`.
    pub fn new(
        variable: String,
        unit: VolumeUnit,
        range_ms: Range<u64>,
        interval: Option<Interval>,
        zone: &TimeZone,
    ) -> Result<Self> {
        let find_end_ms = |start_ms: &u64| {
            Some(interval?.find_period(zone, *start_ms).end).filter(|end_ms| *end_ms < range_ms.end)
        };
        let starts_ms = std::iter::successors(Some(range_ms.start), find_end_ms);
        let mut boundaries_ms = Vec::from_iter(starts_ms.take(MAX_PERIOD_COUNT + 1));
        boundaries_ms.push(range_ms.end);
        let request = Self {
            variable,
            kind: TotalKind::Rate,
            unit,
            boundaries_ms,
        };
        request.validate()?;
        Ok(request)
    }

    pub fn validate(&self) -> Result<()> {
        let period_count = self.boundaries_ms.len().saturating_sub(1);
        ensure!(
            (1..=MAX_PERIOD_COUNT).contains(&period_count),
            "totals need 1 to {MAX_PERIOD_COUNT} periods"
        );
        ensure!(
            self.boundaries_ms
                .is_sorted_by(|first, second| first < second)
                && self.get_range_ms().end <= MAX_TIME_MS,
            "each period of a total must end after its start and before the year 10000"
        );
        Ok(())
    }

    /// Returns the range from the start of the first period to the end of the last.
    pub fn get_range_ms(&self) -> Range<u64> {
        self.boundaries_ms[0]..self.boundaries_ms[self.boundaries_ms.len() - 1]
    }
}

/// The time in which a device and the one that it replaced both had a value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overlap {
    pub counted_sensor: String,
    pub ignored_sensor: String,
    pub from_ms: u64,
    pub to_ms: u64,
    /// Less than the interval if a device had a gap in it.
    pub duration_ms: u64,
}

/// A site's total over one period.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Total {
    pub from_ms: u64,
    pub to_ms: u64,
    /// The least volume that the readings allow, as a decimal in the requested unit. `None` if no
    /// meter has a value.
    pub total: Option<String>,
    /// The least volume if the last readings are a glitch. It equals `total` unless `is_provisional`.
    pub total_min: Option<String>,
    /// The most that the readings allow. Also `None` if they set no bound, as in a gap.
    pub total_max: Option<String>,
    /// Whether later readings can change the total.
    pub is_provisional: bool,
    /// Whether `total` is only a lower bound, because a glitch or a small fall can be a restart of the register.
    pub can_hide_restart: bool,
    /// `total` and `total_max` with each cut step shared by time. They are no measurement, and add up over periods.
    pub prorated: Option<String>,
    pub prorated_max: Option<String>,
    /// What the bounds assume. Empty without a total.
    pub assumptions: String,
    /// The share of the signed estimates, which is in neither bound.
    pub estimated: Option<String>,
    pub exception_count: usize,
    /// The highest exact flow of one meter, in the requested unit per hour.
    pub peak_flow: Option<String>,
    /// `total` without annotations. Also `None` if that total is refused.
    pub total_without_annotations: Option<String>,
    /// `covered_ms` as a decimal fraction of the period.
    pub coverage: String,
    /// The time in which every meter in service has an exact value.
    pub covered_ms: u64,
    /// The time in which only some of them have one. Their flow is in `total`.
    pub partial_ms: u64,
    /// The parts of the uncovered time that are excluded, and otherwise have a stage outside the rating.
    pub excluded_ms: u64,
    pub outside_rating_ms: u64,
    /// A counter's readings that are below the previous one, although no signed fact explains that.
    pub decrease_count: u64,
    pub overlaps: Vec<Overlap>,
    #[serde(skip)]
    pub exact: ExactSums,
}

/// The totals of one site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SiteTotals {
    pub site: String,
    pub variable: String,
    pub kind: TotalKind,
    pub unit: VolumeUnit,
    /// The total of all periods, from their exact values.
    pub whole: Total,
    pub periods: Vec<Total>,
    /// The end of the range, or the earlier as-of time after which a device's value is unknown.
    pub complete_until_ms: u64,
    /// The earliest as-of time that leaves a part of the range unknown. It can precede the range.
    #[serde(skip)]
    pub incomplete_as_of_ms: Option<u64>,
    pub has_parallel_meters: bool,
    /// Whether an annotation other than a flag names the variable or its stage.
    pub has_annotations: bool,
    /// The devices that lack a value in some of `whole.partial_ms`.
    pub silent_sensors: Vec<String>,
    /// The name of each counter whose attribute [`ROLLOVER_ATTRIBUTE`] is no modulus, with its text.
    pub invalid_moduli: Vec<(String, String)>,
    pub counter: CounterFindings,
    #[serde(skip)]
    pub explanation: Explanation,
    #[serde(skip)]
    pub volume: Volume,
    #[serde(skip)]
    pub unannotated_volume: Volume,
}

impl fmt::Display for SiteTotals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.whole.total {
            Some(total) => write!(
                formatter,
                "{total} {} (coverage {})",
                self.unit, self.whole.coverage
            ),
            None => formatter.write_str("none (coverage 0)"),
        }?;
        let (whole, unit) = (&self.whole, self.unit);
        if whole.exception_count > 0 || whole.can_hide_restart {
            match whole.exception_count {
                0 => formatter.write_str(", a lower bound with a possible restart and "),
                count => write!(formatter, ", a lower bound with {count} exceptions and "),
            }?;
            match &whole.total_max {
                Some(maximum) => write!(formatter, "the upper bound {maximum} {unit}"),
                None => formatter.write_str("no upper bound"),
            }?;
        }
        if let Some(minimum) = whole.total_min.as_ref().filter(|_| whole.is_provisional) {
            write!(
                formatter,
                ", which later readings can change (the volume is at least {minimum} {unit})"
            )?;
        }
        if let Some(estimated) = &whole.estimated {
            write!(formatter, ", and an estimated {estimated} {unit} apart")?;
        }
        match &self.whole.total_without_annotations {
            total if *total == self.whole.total => Ok(()),
            Some(total) => write!(formatter, ", or {total} {} without annotations", self.unit),
            None => formatter.write_str(", or none without annotations"),
        }
    }
}

/// Returns the sum of the exact totals of `sites`, which share a unit, rounded once.
pub fn format_sum(sites: &[SiteTotals]) -> Option<String> {
    let sites = sites.iter().filter(|site| site.whole.total.is_some());
    let unit = sites.clone().next()?.unit;
    Some(Volume::format_sum(sites.map(|site| &site.volume), unit))
}

/// Like [`format_sum`], for the totals without annotations.
pub fn format_unannotated_sum(sites: &[SiteTotals]) -> Option<String> {
    let sites = (sites.iter()).filter(|site| site.whole.total_without_annotations.is_some());
    let unit = sites.clone().next()?.unit;
    Some(Volume::format_sum(
        sites.map(|site| &site.unannotated_volume),
        unit,
    ))
}

/// One row of the output: a site and a period.
#[derive(Serialize)]
struct TotalRow<'a> {
    site: &'a str,
    variable: &'a str,
    from: String,
    to: String,
    total: Option<Box<RawValue>>,
    unit: VolumeUnit,
    coverage: Box<RawValue>,
    covered_ms: u64,
    gap_ms: u64,
    overlap_ms: u64,
    overlaps: String,
    partial_ms: u64,
    total_without_annotations: Option<Box<RawValue>>,
    excluded_ms: u64,
    outside_rating_ms: u64,
    decreases: u64,
    total_max: Option<Box<RawValue>>,
    estimated: Option<Box<RawValue>>,
    exception_count: usize,
    peak_flow: Option<Box<RawValue>>,
    total_min: Option<Box<RawValue>>,
    prorated: Option<Box<RawValue>>,
    assumptions: &'a str,
}

/// The periods of one site, with the labels of their rows.
#[derive(Clone, Copy)]
pub struct SitePeriods<'a> {
    pub site: &'a str,
    pub variable: &'a str,
    pub unit: VolumeUnit,
    pub periods: &'a [Total],
}

impl SiteTotals {
    fn get_periods(&self) -> SitePeriods<'_> {
        SitePeriods {
            site: &self.site,
            variable: &self.variable,
            unit: self.unit,
            periods: &self.periods,
        }
    }
}

impl SitePeriods<'_> {
    /// Returns the rows of [`format_csv`], without its header.
    pub fn format_csv_rows(self, zone: &UtcOffsets) -> String {
        list_rows(self, zone)
            .map(|row| format_csv_row(row, COLUMN_NAMES.len()))
            .collect()
    }

    pub fn format_json_lines(self, zone: &UtcOffsets) -> String {
        let format_row =
            |row| serde_json::to_string(&row).expect("a row has only strings and numbers") + "\n";
        list_rows(self, zone).map(format_row).collect()
    }
}

/// Iterates over the rows of `site`, with times in `zone`. They serialize to JSON with exact numbers.
fn list_rows<'a>(
    site: SitePeriods<'a>,
    zone: &'a UtcOffsets,
) -> impl Iterator<Item = TotalRow<'a>> {
    let describe_overlap = |overlap: &Overlap| {
        format!(
            "{} counts instead of {} from {} to {}",
            overlap.counted_sensor,
            overlap.ignored_sensor,
            zone.format_time(overlap.from_ms),
            zone.format_time(overlap.to_ms)
        )
    };
    let create_number =
        |text: &String| RawValue::from_string(text.clone()).expect("a decimal is a JSON number");
    site.periods.iter().map(move |period| TotalRow {
        site: site.site,
        variable: site.variable,
        from: zone.format_time(period.from_ms),
        to: zone.format_time(period.to_ms),
        total: period.total.as_ref().map(create_number),
        unit: site.unit,
        coverage: create_number(&period.coverage),
        covered_ms: period.covered_ms,
        gap_ms: period.to_ms - period.from_ms - period.covered_ms,
        overlap_ms: period
            .overlaps
            .iter()
            .map(|overlap| overlap.duration_ms)
            .sum(),
        overlaps: Vec::from_iter(period.overlaps.iter().map(describe_overlap)).join("; "),
        partial_ms: period.partial_ms,
        total_without_annotations: period.total_without_annotations.as_ref().map(create_number),
        excluded_ms: period.excluded_ms,
        outside_rating_ms: period.outside_rating_ms,
        decreases: period.decrease_count,
        total_max: period.total_max.as_ref().map(create_number),
        estimated: period.estimated.as_ref().map(create_number),
        exception_count: period.exception_count,
        peak_flow: period.peak_flow.as_ref().map(create_number),
        total_min: period.total_min.as_ref().map(create_number),
        prorated: period.prorated.as_ref().map(create_number),
        assumptions: &period.assumptions,
    })
}

/// Returns the rows of `sites` as CSV, which is the content of `totals.csv`.
pub fn format_csv(sites: &[SiteTotals], zone: &UtcOffsets) -> String {
    format_csv_columns(sites, zone, COLUMN_NAMES.len())
}

/// Like [`format_csv`], with only the first `column_count` columns.
pub fn format_csv_columns(sites: &[SiteTotals], zone: &UtcOffsets, column_count: usize) -> String {
    let mut text = COLUMN_NAMES[..column_count].join(",") + "\n";
    let rows = sites
        .iter()
        .flat_map(|site| list_rows(site.get_periods(), zone));
    text.extend(rows.map(|row| format_csv_row(row, column_count)));
    text
}

fn format_csv_row(row: TotalRow<'_>, column_count: usize) -> String {
    let format_number =
        |number: Option<Box<RawValue>>| number.map_or(String::new(), |number| number.to_string());

    let fields: [String; COLUMN_NAMES.len()] = [
        escape_csv(row.site),
        escape_csv(row.variable),
        row.from,
        row.to,
        format_number(row.total),
        row.unit.to_string(),
        row.coverage.to_string(),
        row.covered_ms.to_string(),
        row.gap_ms.to_string(),
        row.overlap_ms.to_string(),
        escape_csv(&row.overlaps),
        row.partial_ms.to_string(),
        format_number(row.total_without_annotations),
        row.excluded_ms.to_string(),
        row.outside_rating_ms.to_string(),
        row.decreases.to_string(),
        format_number(row.total_max),
        format_number(row.estimated),
        row.exception_count.to_string(),
        format_number(row.peak_flow),
        format_number(row.total_min),
        format_number(row.prorated),
        row.assumptions.to_owned(),
    ];
    fields[..column_count].join(",") + "\n"
}

/// Returns the rows of `sites` as JSON Lines.
pub fn format_json_lines(sites: &[SiteTotals], zone: &UtcOffsets) -> String {
    sites
        .iter()
        .map(|site| site.get_periods().format_json_lines(zone))
        .collect()
}

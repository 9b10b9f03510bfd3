//! What a counter's total does not know: its exceptions, their estimates, and the readings that it lacks.

use std::ops::Range;

use pastnet_protocol::Decimal;
use pastnet_rows::escape_csv;
use serde::Serialize;

use crate::counter::{ExceptionKind, Sample};
use crate::volume::{Flow, Volume};
use crate::{SiteTotals, UtcOffsets};

/// Consecutive steps of one kind whose volume the readings and the signed facts do not determine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CounterException {
    pub sensor: String,
    pub kind: ExceptionKind,
    pub from: Sample,
    pub to: Sample,
    /// The unit of the two readings.
    pub register_unit: String,
    /// The number of readings between them.
    pub reading_count: u64,
    /// In the total's unit, for the whole exception. `maximum` is `None` if there is no bound.
    pub minimum: String,
    pub maximum: Option<String>,
    /// What an acceptance would count. `None` for a cut step, whose bounds are those of any part of it.
    pub accepted: Option<String>,
}

impl CounterException {
    /// Returns whether it is an exception in any period that overlaps it, and overlaps `range_ms`.
    pub(crate) fn is_counted_in(&self, range_ms: &Range<u64>) -> bool {
        self.kind != ExceptionKind::CutStep
            && self.from.timestamp_ms < range_ms.end
            && range_ms.start < self.to.timestamp_ms
    }
}

/// A volume that an annotation states for the exceptions in its range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Estimate {
    pub record_id: String,
    /// The name of the key that signed it.
    pub author: String,
    pub reason: String,
    pub range_ms: Range<u64>,
    pub value: Decimal,
    pub unit: String,
    #[serde(skip)]
    pub(crate) unit_size: u128,
}

impl Estimate {
    /// Returns the share of `estimates` that falls in `range_ms`, or `None` if none overlaps it.
    pub(crate) fn compute_share(estimates: &[Self], range_ms: &Range<u64>) -> Option<Volume> {
        let mut volume = None;
        for estimate in estimates {
            let shared_ms = pastnet_rows::intersect_ranges(&estimate.range_ms, range_ms);
            if !shared_ms.is_empty() {
                let flow = Flow::Step {
                    increase: crate::fixed::convert_to_fixed(estimate.value),
                    nanolitres: estimate.unit_size,
                    duration_ms: estimate.range_ms.end - estimate.range_ms.start,
                };
                (volume.get_or_insert_with(Volume::default))
                    .add_flow(&flow, shared_ms.end - shared_ms.start);
            }
        }
        volume
    }
}

/// Empty for a rate.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CounterFindings {
    /// The unresolved ones in the range, by time.
    pub exceptions: Vec<CounterException>,
    pub estimates: Vec<Estimate>,
    /// The timestamps of the readings on which the totals depend. The end is `u64::MAX` if the next
    /// reading matters, whenever it is taken.
    pub dependency_ms: Option<Range<u64>>,
    /// Whether they also depend on readings before, or after, those that were added.
    pub lacks_earlier_readings: bool,
    pub lacks_later_readings: bool,
}

impl CounterFindings {
    pub fn lacks_readings(&self) -> bool {
        self.lacks_earlier_readings || self.lacks_later_readings
    }
}

const COLUMN_NAMES: [&str; 14] = [
    "site",
    "variable",
    "sensor",
    "kind",
    "from",
    "to",
    "from_value",
    "to_value",
    "register_unit",
    "reading_count",
    "minimum",
    "maximum",
    "accepted",
    "unit",
];

/// Returns the fields of each exception of `sites`. The flag of a field is whether it is a number.
fn list_rows(sites: &[SiteTotals], zone: &UtcOffsets) -> Vec<[(String, bool); COLUMN_NAMES.len()]> {
    let create_row = |site: &SiteTotals, exception: &CounterException| {
        [
            (site.site.clone(), false),
            (site.variable.clone(), false),
            (exception.sensor.clone(), false),
            (exception.kind.get_name().to_owned(), false),
            (zone.format_time(exception.from.timestamp_ms), false),
            (zone.format_time(exception.to.timestamp_ms), false),
            (exception.from.value.to_string(), true),
            (exception.to.value.to_string(), true),
            (exception.register_unit.clone(), false),
            (exception.reading_count.to_string(), true),
            (exception.minimum.clone(), true),
            (exception.maximum.clone().unwrap_or_default(), true),
            (exception.accepted.clone().unwrap_or_default(), true),
            (site.unit.to_string(), false),
        ]
    };
    (sites.iter())
        .flat_map(|site| (site.counter.exceptions.iter()).map(move |it| create_row(site, it)))
        .collect()
}

/// Returns the exceptions of `sites` as CSV.
pub fn format_exceptions_csv(sites: &[SiteTotals], zone: &UtcOffsets) -> String {
    let format_field =
        |(text, is_number): (String, bool)| if is_number { text } else { escape_csv(&text) };
    let rows =
        (list_rows(sites, zone).into_iter()).map(|row| row.map(format_field).join(",") + "\n");
    std::iter::once(COLUMN_NAMES.join(",") + "\n")
        .chain(rows)
        .collect()
}

/// Returns the exceptions of `sites` as JSON Lines, with exact numbers.
pub fn format_exceptions_json_lines(sites: &[SiteTotals], zone: &UtcOffsets) -> String {
    let format_member = |(name, (text, is_number)): (&str, (String, bool))| match is_number {
        true if text.is_empty() => format!("\"{name}\":null"),
        true => format!("\"{name}\":{text}"),
        false => format!("\"{name}\":{}", serde_json::Value::from(text)),
    };
    let format_row = |row| {
        let members = Vec::from_iter(std::iter::zip(COLUMN_NAMES, row).map(format_member));
        format!("{{{}}}\n", members.join(","))
    };
    list_rows(sites, zone).into_iter().map(format_row).collect()
}

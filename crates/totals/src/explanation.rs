//! What a reader needs to follow a site's total: its parts, worked examples and charts. No total
//! depends on it, but the reports of released exhibits do.

use std::ops::Range;

use pastnet_evidence::{Reading, Variable};
use pastnet_protocol::Decimal;
use pastnet_rows::{Adjustments, Outcome, compute_discharge, explain_discharge, get_unit_sizes};
use serde::Serialize;

use super::chart::Charts;
use super::device::ValueSpan;
use super::fixed::{convert_to_fixed, format_fixed};
use super::ledger::Ledger;
use super::volume::{Flow, Volume};
use super::{Total, VolumeUnit};

pub const MAX_SEGMENT_COUNT: usize = 200;
const MAX_EXAMPLE_COUNT: usize = 12;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Explanation {
    pub charts: Charts,
    /// The first of `segment_count`.
    pub segments: Vec<Segment>,
    pub segment_count: usize,
    pub examples: Vec<Example>,
    /// Both have no rows for a rate. The second is `None` if that total is refused or cannot differ.
    pub ledger: Ledger,
    pub unannotated_ledger: Option<Ledger>,
    /// The size of the total's unit.
    pub unit_litres: String,
    /// The total's `excluded_ms`, and the adjoining time that is covered only without annotations.
    pub exclusion_loss_ms: u64,
    /// Disjoint parts of the total's `outside_rating_ms`.
    pub above_rating_ms: u64,
    pub below_rating_ms: u64,
}

/// A part of the range in which no series record starts or ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Segment {
    pub total: Total,
    /// The distinct ones of the devices in service.
    pub treatments: Vec<Treatment>,
}

/// What the series records do to a reading.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Treatment {
    rating_id: Option<String>,
    shift: Option<Decimal>,
    stage_offsets: Vec<Decimal>,
    offsets: Vec<Decimal>,
    is_excluded: bool,
}

impl From<&Adjustments<'_>> for Treatment {
    fn from(adjustments: &Adjustments<'_>) -> Self {
        Self {
            rating_id: adjustments.rating.map(|(id, _)| hex::encode(id)),
            shift: adjustments.shift,
            stage_offsets: adjustments.stage_offsets.clone(),
            offsets: adjustments.offsets.clone(),
            is_excluded: adjustments.is_excluded,
        }
    }
}

/// Returns `number` with at most nine significant digits and no exponent.
pub fn format_significant(number: f64) -> String {
    (format!("{number:.8e}").parse()).map_or(String::new(), |rounded: f64| rounded.to_string())
}

/// How one reading became a volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Example {
    sensor: String,
    index: u32,
    timestamp_ms: u64,
    /// The payload's value.
    raw: Decimal,
    treatment: Treatment,
    lookup: Option<Lookup>,
    /// The rate that counts.
    rate: Decimal,
    variable: Variable,
    #[serde(skip)]
    nanolitres_per_day: u128,
    held_ms: u64,
    /// In the total's unit: the volume of `rate` in `held_ms`, and that of a rate of 1 in a second.
    volume: String,
    unit_volume: String,
}

/// How a rating turned a stage into a discharge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
struct Lookup {
    stage: Variable,
    /// With the offsets and the shift, in the stage's unit and in the rating's.
    adjusted_stage: String,
    converted_stage: String,
    /// The two points that it lies between. `None` at a point, and for a formula.
    points: Option<[(Decimal, Decimal); 2]>,
    log_offset: Option<Decimal>,
    discharge: Decimal,
}

fn explain_lookup(stage: &Variable, adjustments: &Adjustments<'_>, raw: Decimal) -> Option<Lookup> {
    let ((_, rating), shift) = (adjustments.rating?, adjustments.shift);
    let add_term = |sum: i128, term: &Decimal| sum.checked_add(convert_to_fixed(*term));
    let corrected = (adjustments.stage_offsets.iter()).try_fold(convert_to_fixed(raw), add_term)?;
    let adjusted_stage = format_fixed(shift.iter().try_fold(corrected, add_term)?);
    let corrected = format_fixed(corrected).parse().ok()?;
    let segment = explain_discharge(rating, corrected, shift, &stage.unit);
    let (size, rating_size) = get_unit_sizes(&stage.unit, &rating.stage_unit)?;
    Some(Lookup {
        stage: stage.clone(),
        converted_stage: format_significant(
            adjusted_stage.parse::<f64>().ok()? * size as f64 / rating_size as f64,
        ),
        adjusted_stage,
        points: segment.map(|segment| [segment.lower, segment.upper]),
        log_offset: segment.and_then(|segment| segment.log_offset),
        discharge: compute_discharge(rating, corrected, shift, &stage.unit)?,
    })
}

/// Finds for each treatment of a site's readings the first one that adds a volume.
#[derive(Default)]
pub struct ExampleFinder {
    examples: Vec<Example>,
    /// The reading that holds now, if it is a candidate, and the range of its treatment.
    held: Option<(Box<Example>, Range<u64>)>,
    /// The current device's treatment in this range has an example.
    explained_ms: Range<u64>,
}

impl ExampleFinder {
    pub fn start_device(&mut self) {
        self.explained_ms = 0..0;
    }

    #[inline]
    pub fn is_explained(&self, timestamp_ms: u64) -> bool {
        self.explained_ms.contains(&timestamp_ms) || self.examples.len() == MAX_EXAMPLE_COUNT
    }

    pub fn start_hold(
        &mut self,
        (sensor_name, span): (&str, &ValueSpan),
        adjustments: &Adjustments<'_>,
        reading: &Reading,
        (raw, corrected): (Decimal, Outcome),
    ) {
        let Some(rate) = corrected.to_decimal().filter(|rate| rate.mantissa != 0) else {
            return;
        };
        let treatment = Treatment::from(adjustments);
        if (self.examples.iter()).any(|example| example.treatment == treatment) {
            self.explained_ms = adjustments.range_ms.clone();
            return;
        }
        let lookup = (span.stage.as_ref()).map(|stage| explain_lookup(stage, adjustments, raw));
        if lookup == Some(None) {
            return;
        }
        let example = Example {
            sensor: sensor_name.to_owned(),
            index: reading.index,
            timestamp_ms: reading.timestamp_ms,
            raw,
            treatment,
            lookup: lookup.flatten(),
            rate,
            variable: span.variable.clone(),
            nanolitres_per_day: span.unit_size,
            held_ms: 0,
            volume: String::new(),
            unit_volume: String::new(),
        };
        self.held = Some((Box::new(example), adjustments.range_ms.clone()));
    }

    /// `held_ms` is the time for which the reading of the last [`Self::start_hold`] counted.
    #[inline]
    pub fn end_hold(&mut self, held_ms: u64, unit: VolumeUnit) {
        let Some((example, range_ms)) = self.held.take().filter(|_| held_ms > 0) else {
            return;
        };
        let format_volume = |value, duration_ms| {
            let (mut volume, nanolitres_per_day) = (Volume::default(), example.nanolitres_per_day);
            volume.add_flow(
                &Flow::Rate {
                    value,
                    nanolitres_per_day,
                },
                duration_ms,
            );
            format_significant(volume.approximate_nanolitres() / unit.nanolitres as f64)
        };
        self.explained_ms = range_ms;
        self.examples.push(Example {
            held_ms,
            volume: format_volume(example.rate, held_ms),
            unit_volume: format_volume(Decimal::new(1, 0), 1000),
            ..*example
        });
    }

    pub fn list_examples(&self) -> Vec<Example> {
        let mut examples = self.examples.clone();
        examples.sort_by_key(|example| example.timestamp_ms);
        examples
    }
}

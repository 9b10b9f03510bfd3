//! A site's hydrograph and cumulative volume, as coordinates. They use only the floating-point
//! operations that IEEE 754 rounds exactly, so every verifier renders the same report.

use std::ops::Range;

use pastnet_rows::DAY_MS;
use rangemap::RangeSet;
use serde::Serialize;

use super::device::ValueSpan;
use super::explanation::format_significant;
use super::ranges::measure_overlap_ms;
use super::volume::Volume;
use super::{TotalKind, TotalsRequest};

/// Coordinates run from 0 to this, rightwards and downwards.
const CHART_SIZE: u64 = 1000;
const COLUMN_COUNT: u64 = 250;
/// An axis has at most this many steps between its least and its greatest value.
const MAX_STEP_COUNT: f64 = 4.0;

/// Points of `x` and value, in lines that gaps separate.
type Lines<T> = Vec<Vec<(u64, T)>>;

/// The volume between two column boundaries, and the time in which a device counts.
pub type ChartInput<'a> = (&'a dyn Fn(&Range<u64>) -> Volume, &'a RangeSet<u64>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
struct Chart {
    /// The `y` and the label of each.
    ticks: Vec<(u64, String)>,
    lines: Lines<u64>,
    /// Empty if no annotation concerns the site.
    unannotated_lines: Lines<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Charts {
    /// The mean flow over the counted time of each column, in `flow_unit`.
    hydrograph: Chart,
    flow_unit: String,
    column_ms: u64,
    /// In the total's unit.
    cumulative: Chart,
}

/// Returns the start of each column of the charts of `range_ms`, and the end of the last. They ascend.
pub fn list_column_boundaries(range_ms: &Range<u64>) -> impl Iterator<Item = u64> + use<> {
    let (start_ms, duration_ms) = (range_ms.start, range_ms.end - range_ms.start);
    (0..=COLUMN_COUNT).map(move |index| start_ms + duration_ms * index / COLUMN_COUNT)
}

/// Returns the least of 1, 2 or 5 times a power of ten that is at least `minimum`.
fn round_step(minimum: f64) -> f64 {
    let powers = std::iter::successors(Some(1e-30), |power| Some(power * 10.0)).take(100);
    let mut steps = powers.flat_map(|power: f64| [power, power * 2.0, power * 5.0]);
    steps.find(|step| *step >= minimum).unwrap_or(minimum)
}

fn create_chart(lines: Lines<f64>, unannotated_lines: Lines<f64>) -> Chart {
    let values = (lines.iter().chain(&unannotated_lines).flatten()).map(|(_, value)| *value);
    let (minimum, maximum) = (
        values.clone().fold(0.0, f64::min),
        values.fold(0.0, f64::max),
    );
    let step = if minimum == maximum {
        1.0
    } else {
        round_step((maximum - minimum) / MAX_STEP_COUNT)
    };
    let first = (minimum / step).floor() as i64;
    let last = ((maximum / step).ceil() as i64).max(first + 1);
    let get_y = |value: f64| {
        ((last as f64 - value / step) / (last - first) as f64 * CHART_SIZE as f64).round() as u64
    };
    let scale_lines = |lines: Lines<f64>| {
        let scale_line = |line: Vec<(u64, f64)>| {
            Vec::from_iter(line.into_iter().map(|(x, value)| (x, get_y(value))))
        };
        lines.into_iter().map(scale_line).collect()
    };
    let tick_values = (first..=last).map(|index| index as f64 * step);
    Chart {
        ticks: tick_values
            .map(|value| (get_y(value), format_significant(value)))
            .collect(),
        lines: scale_lines(lines),
        unannotated_lines: scale_lines(unannotated_lines),
    }
}

impl Charts {
    /// The flow of a rate is in the unit of `span`.
    pub fn new(
        annotated: ChartInput<'_>,
        unannotated: Option<ChartInput<'_>>,
        request: &TotalsRequest,
        span: &ValueSpan,
    ) -> Self {
        let (range_ms, unit_nanolitres) = (request.get_range_ms(), request.unit.nanolitres as f64);
        let (flow_unit, nanolitres_per_day) = match request.kind {
            TotalKind::Rate => (span.variable.unit.clone(), span.unit_size as f64),
            TotalKind::Counter => (format!("{} per day", request.unit), unit_nanolitres),
        };
        let boundaries_ms = Vec::from_iter(list_column_boundaries(&range_ms));
        let trace_lines = |(compute_volume, counted_ms): ChartInput<'_>| {
            let (mut flows, mut volumes, mut sum): (Lines<f64>, _, _) =
                (Vec::new(), vec![(0, 0.0)], 0.0);
            for (index, ends_ms) in (0..).zip(boundaries_ms.windows(2)) {
                let [left, right] =
                    [index, index + 1].map(|index| index * CHART_SIZE / COLUMN_COUNT);
                let column_ms = ends_ms[0]..ends_ms[1];
                let nanolitres = compute_volume(&column_ms).approximate_nanolitres();
                sum += nanolitres;
                volumes.push((right, sum / unit_nanolitres));
                let duration_ms = measure_overlap_ms(counted_ms, &column_ms);
                if duration_ms > 0 {
                    let flow = nanolitres / duration_ms as f64 * DAY_MS as f64 / nanolitres_per_day;
                    let is_continued = |line: &mut Vec<(u64, f64)>| line[line.len() - 1].0 == left;
                    let mut line = flows.pop_if(is_continued).unwrap_or_default();
                    line.extend([(left, flow), (right, flow)]);
                    flows.push(line);
                }
            }
            (flows, vec![volumes])
        };
        let (flows, volumes) = trace_lines(annotated);
        let (unannotated_flows, unannotated_volumes) =
            unannotated.map(trace_lines).unwrap_or_default();
        Self {
            hydrograph: create_chart(flows, unannotated_flows),
            flow_unit,
            column_ms: (range_ms.end - range_ms.start).div_ceil(COLUMN_COUNT),
            cumulative: create_chart(volumes, unannotated_volumes),
        }
    }
}

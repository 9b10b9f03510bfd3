//! Reduces any number of readings to a few thousand points without hiding a peak or a verdict.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use axum::Json;
use pastnet_client::rows::{Buckets, Extent, SensorSeries, SeriesFilter, intersect_ranges};
use pastnet_evidence::{Hash, Reading, Verdict};
use pastnet_protocol::Decimal;
use pastnet_replica::{Detail, SpanEvaluator, count_expected_readings, get_verdict_index};
use pastnet_verify::totals::get_max_hold_ms;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use utoipa::{IntoParams, ToSchema};

use super::exhibit::{TimeZoneParameter, take_time_zone};
use super::listings::Variable;
use super::selection::{SensorParameter, resolve_one_sensor};
use super::series_records::{SeriesRecord, describe_series_records};
use crate::attestation::create_attested_response;
use crate::error::{ApiError, ApiResult};
use crate::limits;
use crate::parameters::{Parameters, RangeParameters, VerdictName};
use crate::view::View;

const MAX_BUCKET_COUNT: usize = 1024;
const LATEST_POINT_COUNT: usize = 10;

#[derive(Clone, Copy, Debug)]
struct Point {
    timestamp_ms: u64,
    index: u32,
    /// The index in [`Plot::evaluators`].
    span_index: usize,
    value: Option<Decimal>,
    claimed_value: Option<Decimal>,
    corrected_value: Option<Decimal>,
    /// The index in [`Plot::qualifiers`].
    qualifier_index: Option<usize>,
    rating: Option<Hash>,
    verdict: Verdict,
}

#[derive(Default)]
struct Plot<'a> {
    evaluators: Vec<SpanEvaluator<'a>>,
    /// Each distinct qualifier with its number of rows.
    qualifiers: Vec<(String, u64)>,
    /// By span, so that values in different units are never compared, and by verdict index. Rows
    /// without a corrected value have no verdict index.
    buckets: Buckets<(usize, Option<usize>), Point, MAX_BUCKET_COUNT>,
    verdict_counts: [u64; 4],
    missing_count: u64,
    /// The last points, latest first.
    latest: VecDeque<Point>,
}

impl Plot<'_> {
    fn add_reading(&mut self, reading: &Reading) -> Option<()> {
        let timestamp_ms = reading.timestamp_ms;
        let span_index = (self.evaluators.iter())
            .position(|evaluator| evaluator.span.range_ms.contains(&timestamp_ms))?;
        let row =
            (self.evaluators[span_index].evaluate_row(reading)).filter(|_| !reading.is_omitted)?;
        let point = Point {
            timestamp_ms,
            index: reading.index,
            span_index,
            value: row.value,
            claimed_value: row.claimed_value,
            corrected_value: row.corrected_value,
            qualifier_index: row.qualifier.map(|text| self.count_qualifier(text)),
            rating: row.rating,
            verdict: reading.verdict,
        };
        let verdict_index = get_verdict_index(point.verdict);
        self.verdict_counts[verdict_index] += 1;
        self.latest.truncate(LATEST_POINT_COUNT - 1);
        self.latest.push_front(point);
        // An uncertified reading must neither set the scale nor close a gap.
        reading.is_certified().then(|| {
            self.missing_count += u64::from(point.value.is_none());
            let value = point.corrected_value;
            let extent = Extent::new(timestamp_ms, value.map_or(f64::NAN, Decimal::to_f64), point);
            (self.buckets).add_extent((span_index, value.map(|_| verdict_index)), extent);
        })
    }

    /// Counts one row with the qualifier `text`, and returns its index in `qualifiers`.
    fn count_qualifier(&mut self, text: String) -> usize {
        // Readings ascend in time, so the last ones are the likeliest.
        let index = (self
            .qualifiers
            .iter()
            .rposition(|(known, _)| *known == text))
        .unwrap_or_else(|| {
            self.qualifiers.push((text, 0));
            self.qualifiers.len() - 1
        });
        self.qualifiers[index].1 += 1;
        index
    }

    /// Returns the extreme points, ascending, and the intervals above `max_interval_ms` between
    /// buckets. Missing values interrupt the line only where no other value is near.
    fn list_points_and_gaps(&self, max_interval_ms: u64) -> (Vec<Point>, Vec<Gap>) {
        let mut extents = Vec::from_iter(self.buckets.list_buckets().map(|(_, extent)| extent));
        extents.sort_by_key(|extent| extent.first_ms);
        let (mut points, mut gaps, mut last_ms) = (Vec::new(), Vec::new(), None);
        for extent in extents {
            if !extent.minimum.is_nan() || last_ms <= Some(extent.first_ms) {
                points.extend(extent.points);
            }
            let to_ms = extent.first_ms;
            let from_ms =
                last_ms.filter(|from_ms| to_ms.saturating_sub(*from_ms) > max_interval_ms);
            gaps.extend(from_ms.map(|from_ms| Gap { from_ms, to_ms }));
            last_ms = last_ms.max(Some(extent.last_ms));
        }
        points.sort_by_key(|point| (point.timestamp_ms, point.index));
        points.dedup_by_key(|point| (point.timestamp_ms, point.index, point.value));
        (points, gaps)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct PlotParameters {
    /// Only the readings that have this variable name. The default is the sensor's first channel.
    variable: Option<String>,
    /// Only the readings that the sensor took at this site.
    site: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct PlotBody {
    has_quorum: bool,
    /// The last one in the range. Each point has its own.
    variable: Variable,
    compromised_at_ms: Option<u64>,
    verdict_counts: BTreeMap<&'static str, u64>,
    missing_count: u64,
    /// The number of rows that have each qualifier.
    qualifier_counts: BTreeMap<String, u64>,
    /// The ids of the ratings that derive the variable in the range.
    ratings: Vec<String>,
    /// The ratings and annotations of the variable in the range.
    records: Vec<SeriesRecord>,
    /// By `corrected_value`, the extreme certified readings of each verdict in each time bucket.
    points: Vec<PlotPoint>,
    /// The last readings, latest first.
    latest: Vec<PlotPoint>,
    /// The intervals between buckets in which a certified reading is absent.
    gaps: Vec<Gap>,
}

#[derive(Serialize, ToSchema)]
struct PlotPoint {
    index: u32,
    timestamp_ms: u64,
    value: Option<String>,
    claimed_value: Option<String>,
    verdict: VerdictName,
    /// These six are as in the reading's row.
    site: String,
    variable: String,
    unit: String,
    qualifier: Option<String>,
    corrected_value: Option<String>,
    rating: Option<String>,
}

#[derive(Debug, PartialEq, Serialize, ToSchema)]
struct Gap {
    from_ms: u64,
    to_ms: u64,
}

/// One variable of one sensor, reduced to at most 1,024 time buckets
#[utoipa::path(
    get, path = "/api/v1/plot", params(SensorParameter, PlotParameters, RangeParameters, TimeZoneParameter),
    responses((status = OK, description = "The points and gaps.", body = PlotBody)),
)]
pub async fn get_plot(view: View, mut parameters: Parameters) -> ApiResult {
    let (PlotParameters { variable, site }, range_ms) =
        (parameters.take_fields()?, parameters.take_range_ms()?);
    let (_, sensor) = resolve_one_sensor(&view, &mut parameters).await?;
    take_time_zone(&mut parameters, &view.get_registry())?;
    parameters.reject_unknown()?;
    let mut attestation = view.attest_cells([sensor.cell()]).await?;
    let catalog = view.get_catalog();
    let series = SeriesFilter {
        sites: site.iter().cloned().collect(),
        variables: variable.iter().cloned().collect(),
        ..Default::default()
    };
    let sensor_series = SensorSeries::new(&catalog.registry, sensor);
    let mut spans = catalog.select_spans(&series, sensor);
    spans.retain(|span| variable.is_some() || span.channel == 0 && span.stage.is_none());
    let mut ratings = Vec::from_iter(
        spans
            .iter()
            .flat_map(|span| catalog.list_rating_ids(span, &range_ms)),
    );
    let mut seen_ids = BTreeSet::new();
    ratings.retain(|id| seen_ids.insert(id.clone()));
    let last_span = (spans.iter()).max_by_key(|span| {
        let is_in_range = !intersect_ranges(&span.range_ms, &range_ms).is_empty();
        (is_in_range, span.range_ms.start)
    });
    let last_variable = last_span.map(|span| span.variable.clone()).ok_or_else(|| {
        let variable = variable.map_or("any variable".to_owned(), |name| {
            format!("the variable {name:?}")
        });
        let site = site
            .map(|name| format!(" at site {name:?}"))
            .unwrap_or_default();
        ApiError::not_found(format!("the sensor does not measure {variable}{site}"))
    })?;
    let records = describe_series_records(&catalog.registry, &sensor_series, &spans, &range_ms);
    let mut plot = Plot {
        evaluators: Vec::from_iter(
            spans
                .into_iter()
                .map(|span| SpanEvaluator::new(&sensor_series, span)),
        ),
        ..Default::default()
    };
    let definition = catalog.get_sensor(sensor);
    let is_bulk = count_expected_readings([definition], &range_ms) > limits::BULK_READING_COUNT;
    let _permit = view.acquire_permit(is_bulk).await?;
    let ranges = catalog.list_ranges(&series, sensor, &range_ms);
    let mut pages = view.read_ranges(ranges, Detail::Values);
    while let Some(page) = pages.read_page(&mut attestation).await? {
        block_in_place(|| {
            for reading in page.series.iter().flat_map(|series| &series.readings) {
                plot.add_reading(reading);
            }
        });
    }

    let describe_point = |point: &Point| {
        let span = &plot.evaluators[point.span_index].span;
        PlotPoint {
            index: point.index,
            timestamp_ms: point.timestamp_ms,
            value: point.value.map(|value| value.to_string()),
            claimed_value: point.claimed_value.map(|value| value.to_string()),
            verdict: point.verdict.into(),
            site: span.site.to_owned(),
            variable: span.variable.name.clone(),
            unit: span.variable.unit.clone(),
            qualifier: (point.qualifier_index).map(|index| plot.qualifiers[index].0.clone()),
            corrected_value: point.corrected_value.map(|value| value.to_string()),
            rating: point.rating.map(hex::encode),
        }
    };
    let (points, gaps) = plot.list_points_and_gaps(get_max_hold_ms(definition));
    Ok(create_attested_response(
        &attestation,
        Json(PlotBody {
            has_quorum: attestation.has_quorum(),
            variable: last_variable.as_ref().into(),
            compromised_at_ms: (view.get_registry().get_compromise_time_ms(sensor))
                .filter(|at_ms| catalog.has_rows_from(sensor, *at_ms)),
            verdict_counts: Verdict::NAMES
                .into_iter()
                .zip(plot.verdict_counts)
                .collect(),
            missing_count: plot.missing_count,
            qualifier_counts: plot.qualifiers.iter().cloned().collect(),
            ratings,
            records,
            points: points.iter().map(describe_point).collect(),
            latest: plot.latest.iter().map(describe_point).collect(),
            gaps,
        }),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use pastnet_replica::create_test_reading;

    #[test]
    fn reduction_keeps_peaks_single_verdicts_and_gaps() {
        let create_reading = |index: u32| {
            let (value, verdict) = match index {
                12_345 => ("99.5", Verdict::Verified),
                70_001 => ("1", Verdict::Conflict),
                _ => ("1", Verdict::Verified),
            };
            create_test_reading(index, u64::from(index) * 10_000, Some(value), verdict)
        };
        let mut readings: Vec<Reading> = (0..30_000)
            .chain(31_000..100_000)
            .map(create_reading)
            .collect();
        let invented =
            create_test_reading(30_500, 305_000_000, Some("999"), Verdict::AwaitingWitnesses);
        readings.insert(30_000, invented);
        let span = pastnet_client::rows::ChannelSpan {
            sensor: pastnet_protocol::SensorId(0),
            channel: 0,
            range_ms: 0..u64::MAX,
            site: "weir",
            variable: std::borrow::Cow::Owned(pastnet_evidence::Variable {
                name: "stage".to_owned(),
                unit: "m".to_owned(),
            }),
            stage: None,
        };
        let cell = pastnet_evidence::test_support::TestCell::new(1);
        let series = SensorSeries::new(&cell.registry, span.sensor);
        let mut plot = Plot {
            evaluators: vec![SpanEvaluator::new(&series, span)],
            ..Default::default()
        };
        for reading in &readings {
            plot.add_reading(reading);
        }
        let (points, gaps) = plot.list_points_and_gaps(15_000);
        let indices: Vec<u32> = points.iter().map(|point| point.index).collect();
        assert!(
            (MAX_BUCKET_COUNT..=2 * MAX_BUCKET_COUNT + 1).contains(&indices.len()),
            "{}",
            indices.len()
        );
        assert!(indices.contains(&12_345) && indices.contains(&70_001));
        assert_eq!(plot.verdict_counts, [98_999, 0, 1, 1]);
        assert_eq!(
            gaps,
            [Gap {
                from_ms: 299_990_000,
                to_ms: 310_000_000
            }]
        );
        assert_eq!(plot.latest[0].index, 99_999);
    }
}

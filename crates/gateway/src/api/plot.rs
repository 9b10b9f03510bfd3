//! Reduces any number of readings to a few thousand points without hiding a peak or a verdict.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use std::pin::pin;

use axum::Json;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use pastnet_client::rows::{
    Buckets, ChannelSpan, EffectiveEntry, Extent, SensorSeries, SeriesFilter, intersect_ranges,
};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Hash, Reading, Verdict};
use pastnet_protocol::Decimal;
use pastnet_replica::{
    DailyStatistics, HOUR_MS, QuorumStatus, RowDetail, SpanEvaluator, count_expected_readings,
    create_range, get_verdict_index,
};
use pastnet_verify::totals::get_max_hold_ms;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use utoipa::{IntoParams, ToSchema};

use super::exhibit::{TimeZoneParameter, take_time_zone};
use super::listings::Variable;
use super::selection::{SensorParameter, resolve_one_sensor};
use super::series_records::{SeriesRecord, describe_series_records};
use super::summaries::find_day_span;
use crate::error::{ApiError, ApiResult};
use crate::limits;
use crate::parameters::{Parameters, RangeParameters, VerdictName};
use crate::quorum_status::create_attested_response;
use crate::view::View;
use crate::workers::get_worker_count;

const MAX_BUCKET_COUNT: usize = 1024;
const LATEST_POINT_COUNT: usize = 10;
/// With fewer, points for whole days would be visibly coarser than the buckets.
const MIN_DAY_COUNT: usize = 300;
/// A day with a longer interval between two values is read as rows, so that a long gap is shown.
const MAX_HIDDEN_GAP_MS: u64 = 6 * HOUR_MS;
const MAX_PREFETCHED_READINGS: u64 = 100_000;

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
    /// Returns the point of `reading` without a qualifier, and the qualifier.
    fn create_point(&mut self, reading: &Reading) -> Option<(Point, Option<String>)> {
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
            qualifier_index: None,
            rating: row.rating,
            verdict: reading.verdict,
        };
        Some((point, row.qualifier))
    }

    /// Adds the rows of a day that [`select_days`] has returned.
    fn add_day(
        &mut self,
        DailyStatistics {
            statistics,
            outline,
            ..
        }: &DailyStatistics,
    ) -> Option<()> {
        let (outline, row_count) = (
            outline.as_ref()?,
            statistics.count + statistics.missing_count,
        );
        let [minimum, maximum] = outline
            .get_extreme_readings()
            .map(|it| self.create_point(&it));
        let ((minimum, qualifier), (maximum, _)) = (minimum?, maximum?);
        let qualifier_index = qualifier.map(|text| self.count_qualifier(text, row_count));
        let verdict_index = get_verdict_index(Verdict::Verified);
        self.verdict_counts[verdict_index] += row_count;
        self.missing_count += statistics.missing_count;
        let extent = Extent {
            first_ms: outline.first_ms,
            last_ms: outline.first_ms + outline.duration_ms,
            minimum: minimum.corrected_value?.to_f64(),
            maximum: maximum.corrected_value?.to_f64(),
            points: [minimum, maximum].map(|point| Point {
                qualifier_index,
                ..point
            }),
        };
        (self.buckets).add_extent((minimum.span_index, Some(verdict_index)), extent);
        Some(())
    }

    fn add_readings(&mut self, readings: &[Reading]) {
        for reading in readings {
            self.add_reading(reading);
        }
    }

    fn add_reading(&mut self, reading: &Reading) -> Option<()> {
        let (mut point, qualifier) = self.create_point(reading)?;
        point.qualifier_index = qualifier.map(|text| self.count_qualifier(text, 1));
        let Point {
            timestamp_ms,
            span_index,
            ..
        } = point;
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

    /// Counts `row_count` rows with the qualifier `text`, and returns its index in `qualifiers`.
    fn count_qualifier(&mut self, text: String, row_count: u64) -> usize {
        // Readings ascend in time, so the last ones are the likeliest.
        let index = (self
            .qualifiers
            .iter()
            .rposition(|(known, _)| *known == text))
        .unwrap_or_else(|| {
            self.qualifiers.push((text, 0));
            self.qualifiers.len() - 1
        });
        self.qualifiers[index].1 += row_count;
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

/// Returns, ascending, those of one sensor's `days` whose outlines stand for their rows in `spans`. All rows
/// of such a day have one qualifier. The last rows are left out, because the plot lists them.
fn select_days(
    series: &SensorSeries<'_>,
    spans: &[ChannelSpan<'_>],
    mut days: Vec<DailyStatistics>,
) -> Vec<DailyStatistics> {
    let ranges_ms = Vec::from_iter(series.entries().iter().map(EffectiveEntry::get_range_ms));
    let record_times_ms = BTreeSet::from_iter(ranges_ms.iter().flat_map(|it| [it.start, it.end]));
    days.retain(|day| {
        let (day_ms, statistics) = (&day.range_ms, &day.statistics);
        let has_record = || ranges_ms.iter().any(|it| it.contains(&day_ms.start));
        day.outline
            .as_ref()
            .is_some_and(|it| it.max_interval_ms <= MAX_HIDDEN_GAP_MS)
            && find_day_span(spans, day).is_some()
            && record_times_ms
                .range(day_ms.start + 1..day_ms.end)
                .next()
                .is_none()
            && (statistics.missing_count + statistics.excluded_count == 0 || !has_record())
    });
    days.sort_by_key(|day| day.range_ms.start);
    let mut row_count = 0;
    while row_count < LATEST_POINT_COUNT as u64
        && let Some(day) = days.pop()
    {
        row_count += day.statistics.count;
    }
    if days.len() < MIN_DAY_COUNT
        || !days.is_sorted_by(|left, right| left.range_ms.end <= right.range_ms.start)
    {
        days.clear();
    }
    days
}

/// Returns the readings of each of `ranges`, which are short. Each costs a row group of the history table.
fn prefetch_ranges(
    view: &View,
    ranges: Vec<SensorRange>,
    quorum_status: &QuorumStatus,
) -> impl Stream<Item = ApiResult<(Vec<Reading>, QuorumStatus)>> + use<> {
    let (view, quorum_status) = (view.clone(), quorum_status.clone());
    let read_range = move |range| {
        let (mut pages, mut quorum_status) = (
            view.read_ranges([range], RowDetail::Values),
            quorum_status.clone(),
        );
        let task = tokio::spawn(async move {
            let mut readings = Vec::new();
            while let Some(page) = pages.read_page(&mut quorum_status).await? {
                readings.extend(page.series.into_iter().flat_map(|series| series.readings));
            }
            Ok((readings, quorum_status))
        });
        async { task.await.map_err(ApiError::internal)? }
    };
    stream::iter(ranges)
        .map(read_range)
        .buffered(get_worker_count())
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
    let mut quorum_status = view.attest_cells([sensor.cell()]).await?;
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
                .iter()
                .cloned()
                .map(|span| SpanEvaluator::new(&sensor_series, span)),
        ),
        ..Default::default()
    };
    let definition = catalog.get_sensor(sensor);
    let is_bulk = count_expected_readings([definition], &range_ms) > limits::BULK_READING_COUNT;
    let _permit = view.acquire_permit(is_bulk).await?;
    let ranges = catalog.list_ranges(&series, sensor, &range_ms);
    let mut days = Vec::new();
    if is_bulk {
        let cell = view.get_cell(sensor.cell())?;
        let snapshot = cell.take_snapshot(&mut quorum_status).await;
        if catalog.has_same_records(&snapshot.registry, &[sensor]) {
            let rows = block_in_place(|| snapshot.read_daily_statistics(&[sensor], &range_ms));
            days = select_days(&sensor_series, &spans, rows);
            view.record_rollup_days(days.len());
        }
    }
    let days_ms = RangeSet::from_iter(days.iter().map(|day| day.range_ms.clone()));
    let list_gaps =
        |range: &SensorRange| Vec::from_iter(days_ms.gaps(&(range.from_ms..range.to_ms)));
    let ranges = Vec::from_iter(
        ranges
            .iter()
            .flat_map(list_gaps)
            .map(|it| create_range(sensor, &it)),
    );
    let is_short = |range: &SensorRange| {
        !days_ms.is_empty()
            && (range.to_ms - range.from_ms) / definition.sample_period_ms
                <= MAX_PREFETCHED_READINGS
    };
    let short_ranges = Vec::from_iter(ranges.iter().copied().filter(is_short));
    let mut prefetched = pin!(prefetch_ranges(&view, short_ranges, &quorum_status));
    let mut days = days.iter().peekable();
    for range in ranges {
        while let Some(day) = days.next_if(|day| day.range_ms.start < range.from_ms) {
            plot.add_day(day);
        }
        if is_short(&range)
            && let Some((readings, range_quorum_status)) = prefetched.try_next().await?
        {
            quorum_status.merge(&range_quorum_status);
            block_in_place(|| plot.add_readings(&readings));
            continue;
        }
        let mut pages = view.read_ranges([range], RowDetail::Values);
        while let Some(page) = pages.read_page(&mut quorum_status).await? {
            block_in_place(|| {
                page.series
                    .iter()
                    .for_each(|series| plot.add_readings(&series.readings))
            });
        }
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
        &quorum_status,
        Json(PlotBody {
            has_quorum: quorum_status.has_quorum(),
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

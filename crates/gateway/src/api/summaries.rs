//! Statistics per sensor or site, variable and time interval.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::sync::Arc;

use axum::http::request;
use axum::response::IntoResponse;
use jiff::tz::TimeZone;
use pastnet_client::rows::{
    ChannelLabels, ChannelSpan, DAY_MS, Format, Interval, SensorSeries, escape_csv,
    format_timestamp, intersect_ranges, list_descriptions,
};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, SeriesEffect};
use pastnet_protocol::SensorId;
use pastnet_replica::{
    DailyStatistics, HOUR_MS, QuorumStatus, ROLLUP_LENGTHS_MS, RowDetail, Snapshot, SpanEvaluator,
    Statistics, VerdictSet,
};
use rangemap::RangeSet;
use serde::Deserialize;
use tokio::task::{JoinSet, block_in_place};
use utoipa::{IntoParams, ToSchema};

use super::documentation::{TextFiles, TextFormatParameter};
use super::exhibit::{TimeZoneParameter, take_time_zone};
use super::readings::get_content_type;
use super::selection::{RowSelection, SensorFilter};
use crate::error::{ApiError, ApiResult};
use crate::parameters::{Parameters, Parsed, RangeParameters, VerdictParameters};
use crate::streaming::stream_body;
use crate::view::View;

/// The first [`TEXT_COLUMN_COUNT`] and the last are text, and the rest are numbers.
const COLUMN_NAMES: [&str; 18] = [
    "site",
    "sensor",
    "variable",
    "unit",
    "start",
    "end",
    "count",
    "min",
    "mean",
    "max",
    "missing_count",
    "verified_count",
    "tainted_count",
    "unverifiable_count",
    "pending_count",
    "excluded_count",
    "offset_count",
    "rating",
];
const TEXT_COLUMN_COUNT: usize = 6;
/// The sensors of one batch are expected to have this many intervals, and may have ten times as many.
const BATCH_INTERVAL_COUNT: u64 = 100_000;
const MAX_BATCH_SENSORS: usize = 4096;

#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Grouping {
    #[default]
    #[serde(alias = "device")]
    Sensor,
    Site,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct SummaryParameters {
    /// `hour`, which is the default, `day`, `week`, `month`, `year`, or a length such as `15m` or `3mo`.
    #[param(value_type = Option<String>, example = "1d")]
    interval: Option<Parsed<Interval>>,
    /// Whether a row is of one device, which is the default, or of all devices of a site.
    #[param(inline)]
    group: Option<Grouping>,
}

/// The statistics of each channel in consecutive parts of a sensor's readings, by the parts' start.
type TimedStatistics = Vec<(u64, Vec<Statistics>)>;

/// By sensor and index in [`crate::catalog::Catalog::list_derived_spans`], the parts of a derived span,
/// which have one channel. The index `None` has the measured channels.
type Parts = BTreeMap<(SensorId, Option<usize>), TimedStatistics>;

/// By the start of each interval, its statistics and the ids of its ratings.
type Rows = BTreeMap<u64, (Statistics, Vec<String>)>;

#[derive(Clone)]
struct Summarizer {
    view: View,
    selection: Arc<RowSelection>,
    interval: Interval,
    zone: TimeZone,
    /// The period that was found last.
    recent_period_ms: Range<u64>,
    verdicts: VerdictSet,
}

/// Appends `statistics` to the last of `parts` if `is_continuation`, and otherwise as a new part.
fn add_part(
    parts: &mut TimedStatistics,
    (start_ms, statistics): (u64, Vec<Statistics>),
    is_continuation: bool,
    period_ms: u64,
) {
    match parts.last_mut().filter(|_| is_continuation) {
        Some((_, channels)) => Statistics::append_channels(channels, &statistics, period_ms),
        None => parts.push((start_ms, statistics)),
    }
}

/// Returns the channels of one day's `rows`, by the index of their derived span as in [`Parts`]. Returns `None`
/// unless each row has exactly one of `spans`, and no span starts or ends within the day.
fn assign_rows(
    spans: &[ChannelSpan<'_>],
    rows: &[DailyStatistics],
) -> Option<BTreeMap<Option<usize>, Vec<Statistics>>> {
    let measured_count = spans.partition_point(|span| span.stage.is_none());
    let mut parts = BTreeMap::<_, Vec<Statistics>>::new();
    for row in rows {
        let (index, span) = find_day_span(spans, row).filter(|_| !row.has_unlisted_channel)?;
        let derived_index = index.checked_sub(measured_count);
        let (channels, channel) = (
            parts.entry(derived_index).or_default(),
            derived_index.map_or(span.channel, |_| 0),
        );
        channels.resize_with(channels.len().max(channel + 1), Statistics::default);
        channels[channel] = row.statistics.clone();
    }
    Some(parts)
}

/// Returns the span of `row` with its index, if that is the only one of its variable on that day, and covers the day.
pub fn find_day_span<'a, 'b>(
    spans: &'a [ChannelSpan<'b>],
    row: &DailyStatistics,
) -> Option<(usize, &'a ChannelSpan<'b>)> {
    let mut candidates = spans.iter().enumerate().filter(|(_, span)| {
        span.variable.name == row.variable
            && !intersect_ranges(&span.range_ms, &row.range_ms).is_empty()
    });
    let (index, span) = candidates.next().filter(|_| candidates.next().is_none())?;
    (span.site == row.site && intersect_ranges(&span.range_ms, &row.range_ms) == row.range_ms)
        .then_some((index, span))
}

impl Summarizer {
    fn get_period_ms(&self, sensor: SensorId) -> u64 {
        self.selection.catalog.get_sensor(sensor).sample_period_ms
    }

    fn find_interval(&mut self, time_ms: u64) -> Range<u64> {
        if !self.recent_period_ms.contains(&time_ms) {
            self.recent_period_ms = self.interval.find_period(&self.zone, time_ms);
        }
        self.recent_period_ms.clone()
    }

    /// Returns the times around `time_ms` that are in one interval and under one description of `sensor`.
    fn find_bucket(&mut self, sensor: SensorId, time_ms: u64) -> Range<u64> {
        let period_ms = self.find_interval(time_ms);
        list_descriptions(&self.selection.catalog.registry, sensor)
            .find(|(range_ms, _)| range_ms.contains(&time_ms))
            .map_or(period_ms.clone(), |(range_ms, _)| {
                intersect_ranges(&period_ms, &range_ms)
            })
    }

    /// Returns the times at which a selected row of `series` may be derived or corrected.
    fn list_adjusted_ranges(&self, series: &SensorSeries<'_>) -> RangeSet<u64> {
        let corrections = (series.entries().iter()).filter(|item| {
            matches!(
                item.entry.effect,
                SeriesEffect::Exclude | SeriesEffect::Offset(_)
            )
        });
        let mut spans = series.list_derived_spans();
        spans.retain(|span| {
            (self.selection.series).matches(span.sensor, span.site, &span.variable.name)
        });
        let ranges_ms = (corrections.map(|item| item.get_range_ms()))
            .chain(spans.into_iter().map(|span| span.range_ms));
        ranges_ms.filter(|range_ms| !range_ms.is_empty()).collect()
    }

    /// Returns the statistics of each interval of `sensors`, which ascend and are of one cell. Whole
    /// days come from the history table, recent days and hours of raw values from the replica's rollups,
    /// and the rest from the readings.
    async fn summarize_cell(
        mut self,
        sensors: Vec<SensorId>,
        mut quorum_status: QuorumStatus,
    ) -> ApiResult<(Parts, QuorumStatus)> {
        let cell = self.view.get_cell(sensors[0].cell())?;
        let range_ms = self.selection.range_ms.clone();
        let snapshot = cell.take_snapshot(&mut quorum_status).await;
        let (mut parts, mut ranges) = (Parts::new(), Vec::new());
        let lengths_ms: Vec<u64> = (ROLLUP_LENGTHS_MS.into_iter())
            .filter(|length_ms| {
                self.verdicts == VerdictSet::VERIFIED
                    && *length_ms <= self.interval.get_nominal_length_ms()
            })
            .collect();
        let (catalog, mut evaluators) = (self.selection.catalog.clone(), BTreeMap::new());
        block_in_place(|| {
            let mut days_ms = match lengths_ms.contains(&DAY_MS) {
                true => self.add_table_days(&snapshot, &sensors, &mut parts),
                false => BTreeMap::new(),
            };
            for &sensor in &sensors {
                let series = SensorSeries::new(&catalog.registry, sensor);
                let adjusted_ms = self.list_adjusted_ranges(&series);
                if adjusted_ms.overlaps(&range_ms) {
                    let spans = catalog.list_spans(sensor).into_iter();
                    evaluators.insert(
                        sensor,
                        Vec::from_iter(spans.map(|span| SpanEvaluator::new(&series, span))),
                    );
                }
                let (parts, period_ms) = (
                    parts.entry((sensor, None)).or_default(),
                    self.get_period_ms(sensor),
                );
                // Excluded time counts as covered, so neither its rollups nor its readings are read.
                let (mut covered_ms, mut end_ms) =
                    (self.selection.list_excluded_ranges(sensor), None);
                covered_ms.extend(days_ms.remove(&sensor).unwrap_or_default());
                for &length_ms in &lengths_ms {
                    let gaps_ms = Vec::from_iter(covered_ms.gaps(&range_ms));
                    for gap_ms in gaps_ms.iter().flat_map(|gap_ms| adjusted_ms.gaps(gap_ms)) {
                        snapshot.visit_rollups(
                            sensor,
                            &gap_ms,
                            length_ms,
                            |start_ms, statistics| {
                                let interval_ms = self.find_bucket(sensor, start_ms);
                                if start_ms + length_ms <= interval_ms.end {
                                    let is_continuation = end_ms.replace(start_ms + length_ms)
                                        == Some(start_ms)
                                        && interval_ms.start < start_ms;
                                    add_part(
                                        parts,
                                        (start_ms, statistics),
                                        is_continuation,
                                        period_ms,
                                    );
                                    covered_ms.insert(start_ms..start_ms + length_ms);
                                }
                            },
                        );
                    }
                }
                let gaps_ms = covered_ms.gaps(&range_ms);
                ranges.extend(gaps_ms.map(|Range { start, end }| SensorRange {
                    sensor,
                    from_ms: start,
                    to_ms: end,
                }));
            }
        });
        let mut pages = self.view.read_ranges(ranges, RowDetail::Values);
        let mut part_count = 0;
        while let Some(page) = pages.read_page(&mut quorum_status).await? {
            for mut series in page.series {
                series.readings.sort_by_key(|reading| reading.timestamp_ms);
                let mut remaining = series.readings.as_slice();
                let evaluators =
                    (evaluators.get_mut(&series.sensor)).map_or(&mut [][..], Vec::as_mut_slice);
                while let Some(first) = remaining.first() {
                    let end_ms = self.find_bucket(series.sensor, first.timestamp_ms).end;
                    let count = remaining
                        .partition_point(|reading| reading.timestamp_ms < end_ms)
                        .max(1);
                    let readings = remaining.split_off(..count).unwrap_or_default();
                    self.add_readings(&mut parts, series.sensor, readings, evaluators);
                    part_count += 1;
                }
            }
            if part_count > 10 * BATCH_INTERVAL_COUNT {
                return Err(ApiError::limit_exceeded(format!(
                    "a sensor or a site has more than {} intervals; choose a longer interval or a shorter range",
                    10 * BATCH_INTERVAL_COUNT
                )));
            }
        }
        for ((sensor, _), parts) in &mut parts {
            *parts = self.combine_parts(*sensor, std::mem::take(parts));
        }
        Ok((parts, quorum_status))
    }

    /// Adds the table's current days of `sensors` that each lie in one bucket, and returns their times.
    fn add_table_days(
        &mut self,
        snapshot: &Snapshot<'_>,
        sensors: &[SensorId],
        parts: &mut Parts,
    ) -> BTreeMap<SensorId, RangeSet<u64>> {
        let (selection, mut days_ms) =
            (self.selection.clone(), BTreeMap::<_, RangeSet<u64>>::new());
        let (catalog, range_ms) = (&selection.catalog, &selection.range_ms);
        // The days are current under the snapshot's records, and get their labels from the catalog's.
        if !catalog.has_same_records(&snapshot.registry, sensors) {
            return days_ms;
        }
        let day_count = self.get_duration_ms() / DAY_MS + 1;
        for sensors in sensors.chunks((BATCH_INTERVAL_COUNT / day_count).max(1) as usize) {
            let mut rows = snapshot.read_daily_statistics(sensors, range_ms);
            rows.sort_by_key(|row| (row.sensor, row.range_ms.start));
            for rows in rows.chunk_by(|left, right| left.sensor == right.sensor) {
                let (sensor, mut ends_ms) = (rows[0].sensor, BTreeMap::new());
                let (spans, period_ms) = (catalog.list_spans(sensor), self.get_period_ms(sensor));
                let excluded_ms = selection.list_excluded_ranges(sensor);
                for rows in rows.chunk_by(|left, right| left.range_ms == right.range_ms) {
                    let day_ms = &rows[0].range_ms;
                    let bucket_ms = self.find_bucket(sensor, day_ms.start);
                    let Some(day_parts) = assign_rows(&spans, rows)
                        .filter(|_| day_ms.end <= bucket_ms.end && !excluded_ms.overlaps(day_ms))
                    else {
                        continue;
                    };
                    for (derived_index, channels) in day_parts {
                        let is_continuation = ends_ms.insert(derived_index, day_ms.end)
                            == Some(day_ms.start)
                            && bucket_ms.start < day_ms.start;
                        add_part(
                            parts.entry((sensor, derived_index)).or_default(),
                            (day_ms.start, channels),
                            is_continuation,
                            period_ms,
                        );
                    }
                    days_ms.entry(sensor).or_default().insert(day_ms.clone());
                    self.view.record_rollup_days(1);
                }
            }
        }
        days_ms
    }

    /// Adds the parts of `readings`, which are of one bucket and not empty. `evaluators` are those of
    /// all spans of `sensor`, or none if no series record affects it.
    fn add_readings(
        &self,
        parts: &mut Parts,
        sensor: SensorId,
        readings: &[Reading],
        evaluators: &mut [SpanEvaluator<'_>],
    ) {
        let (start_ms, period_ms) = (readings[0].timestamp_ms, self.get_period_ms(sensor));
        let bounds_ms = start_ms..readings[readings.len() - 1].timestamp_ms.saturating_add(1);
        let mut channels = Statistics::compute(readings, self.verdicts, period_ms);
        let measured_count = evaluators.partition_point(|evaluator| evaluator.span.stage.is_none());
        for (index, evaluator) in evaluators.iter_mut().enumerate() {
            if !intersect_ranges(&evaluator.span.range_ms, &bounds_ms).is_empty()
                && let Some(statistics) =
                    Statistics::compute_corrected(readings, evaluator, self.verdicts, period_ms)
            {
                match index.checked_sub(measured_count) {
                    None => channels[evaluator.span.channel] = statistics,
                    derived_index => (parts.entry((sensor, derived_index)).or_default())
                        .push((start_ms, vec![statistics])),
                }
            }
        }
        (parts.entry((sensor, None)).or_default()).push((start_ms, channels));
    }

    /// Returns one finished part for each bucket. Its time stays that of its first part.
    fn combine_parts(&mut self, sensor: SensorId, mut parts: TimedStatistics) -> TimedStatistics {
        let period_ms = self.get_period_ms(sensor);
        parts.sort_by_key(|(start_ms, _)| *start_ms);
        let (mut combined, mut end_ms) = (TimedStatistics::new(), 0);
        for part in parts {
            let is_continuation = part.0 < end_ms;
            end_ms = self.find_bucket(sensor, part.0).end;
            add_part(&mut combined, part, is_continuation, period_ms);
        }
        let channels = combined.iter_mut().flat_map(|(_, channels)| channels);
        channels.for_each(|channel| channel.finish(period_ms));
        combined
    }

    /// Summarizes the sensors of `groups`, each cell in a task of its own.
    async fn summarize_batch(
        &self,
        groups: &[Group],
        quorum_status: &mut QuorumStatus,
    ) -> ApiResult<Parts> {
        let mut sensors = Vec::from_iter(
            groups
                .iter()
                .flat_map(|group| group.sensors.iter().copied()),
        );
        sensors.sort_unstable();
        sensors.dedup();
        // Dropping the set cancels the tasks if the client disconnects.
        let cells = sensors.chunk_by(|first, second| first.cell() == second.cell());
        let tasks: JoinSet<_> = cells
            .map(|sensors| {
                self.clone()
                    .summarize_cell(sensors.to_vec(), quorum_status.clone())
            })
            .collect();
        let mut parts = BTreeMap::new();
        for result in tasks.join_all().await {
            let (mut cell_parts, cell_quorum_status) = result?;
            quorum_status.merge(&cell_quorum_status);
            parts.append(&mut cell_parts);
        }
        Ok(parts)
    }

    /// Returns the time in the range since the first installation.
    fn get_duration_ms(&self) -> u64 {
        let (catalog, range_ms) = (&self.selection.catalog, &self.selection.range_ms);
        let installed_at_ms = (self
            .selection
            .sensors
            .iter()
            .map(|sensor| catalog.get_sensor(*sensor).installed_at_ms))
        .min();
        (range_ms.end.min(get_wall_time_ms()))
            .saturating_sub(range_ms.start.max(installed_at_ms.unwrap_or(0)))
    }

    /// Returns the number of groups that fill a batch.
    fn get_batch_size(&self) -> usize {
        let interval_count = self.get_duration_ms() / self.interval.get_nominal_length_ms() + 1;
        ((BATCH_INTERVAL_COUNT / interval_count) as usize).clamp(1, MAX_BATCH_SENSORS)
    }

    /// Writes the rows of one sensor or site, by variable and time.
    fn write_group(
        &mut self,
        output: &mut impl Write,
        format: Format,
        group: &Group,
        parts: &Parts,
    ) -> ApiResult<()> {
        // Devices that have the same labels share a row. An amendment can change them over time.
        let mut channels: Vec<(ChannelLabels, Rows)> = Vec::new();
        let catalog = self.selection.catalog.clone();
        let list_parts = |&sensor| parts.range((sensor, None)..=(sensor, Some(usize::MAX)));
        for (&(sensor, derived_index), parts) in group.sensors.iter().flat_map(list_parts) {
            let derived = derived_index.map(|index| &catalog.list_derived_spans(sensor)[index]);
            for &(time_ms, ref statistics) in parts {
                for (channel, statistics) in statistics.iter().enumerate() {
                    let mut labels =
                        ChannelLabels::at_time(&catalog.registry, sensor, channel, time_ms)?;
                    if let Some(span) = derived {
                        labels.variable.clone_from(&span.variable.name);
                        labels.unit.clone_from(&span.variable.unit);
                    }
                    if !(self.selection.series).matches(sensor, &labels.site, &labels.variable)
                        || group.site.as_ref().is_some_and(|site| *site != labels.site)
                    {
                        continue;
                    } else if group.site.is_some() {
                        labels.sensor.clear();
                    }
                    let index = (channels.iter().position(|(known, _)| *known == labels))
                        .unwrap_or_else(|| {
                            channels.push((labels, BTreeMap::new()));
                            channels.len() - 1
                        });
                    let interval_ms = self.find_interval(time_ms);
                    let (total, ratings) = channels[index].1.entry(interval_ms.start).or_default();
                    total.add_totals(statistics);
                    if let Some(span) = derived {
                        let mut ids = span.list_rating_ids(&intersect_ranges(
                            &interval_ms,
                            &self.selection.range_ms,
                        ));
                        ids.retain(|id| !ratings.contains(id));
                        ratings.append(&mut ids);
                    }
                }
            }
        }
        let escape_text = |text: &str| match format {
            Format::Csv => escape_csv(text),
            _ => serde_json::Value::from(text).to_string(),
        };
        for (labels, rows) in channels {
            let labels = [labels.site, labels.sensor, labels.variable, labels.unit]
                .map(|text| escape_text(&text));
            for (start_ms, (statistics, ratings)) in rows {
                let quote = if format == Format::Csv { "" } else { "\"" };
                let times = [start_ms, self.find_interval(start_ms).end]
                    .map(|time_ms| format!("{quote}{}{quote}", format_timestamp(time_ms)));
                let texts: [&str; TEXT_COLUMN_COUNT] = std::array::from_fn(|index| {
                    labels
                        .get(index)
                        .unwrap_or_else(|| &times[index - labels.len()])
                        .as_str()
                });
                let rating = (!ratings.is_empty()).then(|| escape_text(&ratings.join(";")));
                write_row(output, format, texts, &statistics, rating)?;
            }
        }
        Ok(())
    }
}

/// Writes one row, of which `texts` and `rating` are already escaped.
fn write_row(
    output: &mut impl Write,
    format: Format,
    texts: [&str; TEXT_COLUMN_COUNT],
    statistics: &Statistics,
    rating: Option<String>,
) -> std::io::Result<()> {
    let [min, max] = statistics.get_extremes().map_or([None, None], |extremes| {
        extremes.map(|value| Some(value.to_string()))
    });
    let counts = [statistics.missing_count]
        .into_iter()
        .chain(statistics.verdict_counts)
        .chain([statistics.excluded_count, statistics.offset_count]);
    let numbers: Vec<Option<String>> = [
        Some(statistics.count.to_string()),
        min,
        statistics.get_mean().map(|mean| mean.to_string()),
        max,
    ]
    .into_iter()
    .chain(counts.map(|count| Some(count.to_string())))
    .chain([rating])
    .collect();
    let values = texts
        .map(Some)
        .into_iter()
        .chain(numbers.iter().map(Option::as_deref));
    for (index, (name, value)) in COLUMN_NAMES.iter().zip(values).enumerate() {
        match (format, index) {
            (Format::Csv, 0) => write!(output, "{}", value.unwrap_or_default()),
            (Format::Csv, _) => write!(output, ",{}", value.unwrap_or_default()),
            _ => write!(
                output,
                "{}\"{name}\":{}",
                if index == 0 { '{' } else { ',' },
                value.unwrap_or("null")
            ),
        }?;
    }
    output.write_all(if format == Format::Csv { b"\n" } else { b"}\n" })
}

/// Statistics per sensor or site, variable and interval
///
/// The format is `csv` or `jsonl`, with the columns site, sensor, variable, unit, start, end, count, min,
/// mean, max, missing_count, verified_count, tainted_count, unverifiable_count, pending_count,
/// excluded_count, offset_count and rating. The statistics are of the corrected values, of verified readings
/// unless `verdict` is given, and the mean is weighted by time. `rating` has the ids of a derived variable's
/// ratings, joined by semicolons.
#[utoipa::path(
    get,
    path = "/api/v1/summaries",
    params(
        SensorFilter,
        RangeParameters,
        SummaryParameters,
        TimeZoneParameter,
        VerdictParameters,
        TextFormatParameter
    ),
    responses(TextFiles)
)]
pub async fn get_summaries(
    view: View,
    mut parameters: Parameters,
    request: request::Parts,
) -> ApiResult {
    let format = Format::from(parameters.take_fields::<TextFormatParameter>()?.format);
    let SummaryParameters { interval, group } = parameters.take_fields()?;
    let zone = take_time_zone(&mut parameters, &view.get_registry())?;
    let verdicts = (parameters
        .take_fields::<VerdictParameters>()?
        .get_verdicts())
    .unwrap_or(VerdictSet::VERIFIED);
    let (filter, range_ms, grouping) = (
        parameters.take_fields()?,
        parameters.take_range_ms()?,
        group.unwrap_or_default(),
    );
    parameters.reject_unknown()?;
    let selection = Arc::new(RowSelection::from_filter(&view, filter, range_ms).await?);
    let permit = selection.acquire_permit(&view).await?;
    let response = stream_body(&request, move |body| {
        let (_permit, mut quorum_status, mut output) = (
            permit,
            selection.quorum_status.clone(),
            BufWriter::with_capacity(1 << 16, body.clone()),
        );
        let groups = group_sensors(&selection, grouping);
        let mut summarizer = Summarizer {
            view,
            selection,
            interval: interval.map_or(Interval::Milliseconds(HOUR_MS), |interval| interval.0),
            zone,
            recent_period_ms: 0..0,
            verdicts,
        };
        if format == Format::Csv {
            writeln!(output, "{}", COLUMN_NAMES.join(","))?;
        }
        body.report_quorum_status(&quorum_status)?;
        for groups in groups.chunks(summarizer.get_batch_size()) {
            body.mark_if_sent(&mut quorum_status);
            let parts = body.wait_for(summarizer.summarize_batch(groups, &mut quorum_status))??;
            body.report_quorum_status(&quorum_status)?;
            for group in groups {
                summarizer.write_group(&mut output, format, group, &parts)?;
            }
        }
        Ok(output.flush().map(|()| Default::default())?)
    });
    Ok((get_content_type(format), response.await?).into_response())
}

/// The sensors that share rows: one sensor, or the devices that were at `site`.
struct Group {
    site: Option<String>,
    sensors: Vec<SensorId>,
}

/// Returns the groups of the selected sensors, in the order of each group's first sensor.
fn group_sensors(selection: &RowSelection, grouping: Grouping) -> Vec<Group> {
    let (mut groups, mut site_indices) = (Vec::new(), BTreeMap::new());
    for &sensor in &selection.sensors {
        if grouping == Grouping::Sensor {
            groups.push(Group {
                site: None,
                sensors: vec![sensor],
            });
            continue;
        }
        let spans = selection.select_spans(sensor);
        for site in BTreeSet::from_iter(spans.iter().map(|span| span.site)) {
            let index = *site_indices.entry(site).or_insert_with(|| {
                groups.push(Group {
                    site: Some(site.to_owned()),
                    sensors: Vec::new(),
                });
                groups.len() - 1
            });
            groups[index].sensors.push(sensor);
        }
    }
    groups
}

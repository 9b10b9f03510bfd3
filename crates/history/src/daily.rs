//! The rows of `daily_statistics` and `daily_volumes`, for the days of the deployment's time zone.
//!
//! Beside the floats for analysts, the column `state` has the exact values, from which the figures of
//! several days follow without their readings.

use std::ops::Range;

use anyhow::{Context, Result};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use pastnet_evidence::Registry;
use pastnet_protocol::SensorId;
use pastnet_rows::{DAY_MS, Interval, Outline, Statistics, convert_to_f64};
use pastnet_totals::{ExactSums, Overlap, Total, TotalKind};

use crate::column::{Row, Value, create_row};
use crate::file::get_row_sensor;
use crate::manifest::{Partition, overlaps};
use crate::schema::Table;
use crate::store::encode_value;
use crate::update::find_creation_day_ms;

/// A local day, or its start if the rest is not closed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Day {
    /// The local date, in days since 1970.
    pub date: i64,
    pub range_ms: Range<u64>,
    pub is_whole: bool,
}

impl Day {
    pub fn overlaps_any(&self, ranges_ms: &[Range<u64>]) -> bool {
        ranges_ms.iter().any(|it| overlaps(it, &self.range_ms))
    }
}

/// The statistics of one sensor's variable in one day, of the corrected values of verified readings.
#[derive(Clone, Debug, PartialEq)]
pub struct DailyStatistics {
    pub sensor: SensorId,
    pub site: String,
    pub variable: String,
    pub unit: String,
    pub range_ms: Range<u64>,
    /// Whether the day is whole, and has no gap.
    pub is_closed: bool,
    /// Whether it is closed, and no further reading of it can be verified.
    pub is_complete: bool,
    /// Not finished, so that the next day's can be appended.
    pub statistics: Statistics,
    pub outline: Option<Outline>,
    /// Whether a reading of the day has a channel that the description does not list, and that has no row.
    pub has_unlisted_channel: bool,
}

/// One site's total of one variable in one day.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DailyVolume {
    /// The site's newest device that has the variable on that day, in whose cell the row is.
    pub sensor: SensorId,
    pub site: String,
    pub variable: String,
    pub kind: TotalKind,
    /// Whether the day is whole, and depends on no gap and on no time that is not closed.
    pub is_closed: bool,
    /// Whether it is closed, and no further reading that it depends on can be verified.
    pub is_complete: bool,
    /// After a read, its decimal strings are absent. Use `total.exact`.
    pub total: Total,
    /// The part of `total.exception_count` that began on an earlier day.
    pub continued_exception_count: usize,
    /// Why the total is refused.
    pub error: Option<String>,
}

type VolumeState = (ExactSums, Vec<Overlap>, usize, bool);

fn resolve_time_zone(registry: &Registry) -> Result<TimeZone> {
    let Some(name) = registry.get_time_zone() else {
        return Ok(TimeZone::UTC);
    };
    TimeZone::get(name).with_context(|| format!("this machine lacks the time zone {name:?}"))
}

/// Returns the days that start in `partition` and before `closed_until_ms`. A cell's first partition has all days since
/// the deployment's creation, because a site's other devices can have readings from before the cell's first seal.
pub fn list_days(
    registry: &Registry,
    partition: &Partition,
    closed_until_ms: u64,
) -> Result<Vec<Day>> {
    let (zone, mut start_ms) = (&resolve_time_zone(registry)?, partition.period_ms.start);
    if partition.is_first {
        start_ms = start_ms.min(find_creation_day_ms(registry));
    }
    let find_day_ms = |time_ms| Interval::Milliseconds(DAY_MS).find_period(zone, time_ms);
    let days_ms =
        std::iter::successors(Some(find_day_ms(start_ms)), |it| Some(find_day_ms(it.end)));
    let create_day = |range_ms: Range<u64>| {
        let start = Timestamp::from_millisecond(range_ms.start as i64).unwrap_or_default();
        let local_s = start.as_second() + i64::from(zone.to_offset(start).seconds());
        Day {
            date: local_s.div_euclid(DAY_MS as i64 / 1000),
            is_whole: range_ms.end <= closed_until_ms,
            range_ms: range_ms.start..range_ms.end.min(closed_until_ms),
        }
    };
    Ok(
        (days_ms.take_while(|it| it.start < partition.period_ms.end.min(closed_until_ms)))
            .filter(|it| partition.get_range_ms().contains(&it.start))
            .map(create_day)
            .collect(),
    )
}

/// The fields of a row, by name.
struct Fields<'a>(Table, &'a Row);

impl Fields<'_> {
    fn get_value(&self, name: &str) -> &Value {
        &self.1[self.0.find_column(name)]
    }

    fn get_number(&self, name: &str) -> u64 {
        self.get_value(name).get_integer().unwrap_or_default() as u64
    }

    fn get_text(&self, name: &str) -> String {
        self.get_value(name)
            .get_text()
            .unwrap_or_default()
            .to_owned()
    }

    fn decode_state<T: serde::de::DeserializeOwned>(&self) -> Result<T> {
        Ok(postcard::from_bytes(
            self.get_value("state").get_bytes().unwrap_or_default(),
        )?)
    }
}

impl DailyStatistics {
    pub(crate) fn into_row(self, sensor_name: &str, date: i64, sample_period_ms: u64) -> Row {
        let mut finished = self.statistics.clone();
        finished.finish(sample_period_ms);
        let extremes = finished.get_extremes().map(|it| it.map(convert_to_f64));
        let [_, tainted_count, unverifiable_count, pending_count] = finished.verdict_counts;
        create_row![
            self.sensor.0,
            self.site,
            sensor_name,
            self.variable,
            self.unit,
            date,
            self.range_ms.start,
            self.range_ms.end,
            self.is_complete,
            finished.count,
            extremes.map(|it| it[0]),
            extremes.map(|it| it[1]),
            finished.get_mean(),
            finished.missing_count,
            finished.excluded_count,
            finished.offset_count,
            tainted_count,
            unverifiable_count,
            pending_count,
            encode_value(&(
                self.statistics,
                self.outline,
                self.has_unlisted_channel,
                self.is_closed
            )),
        ]
    }

    pub(crate) fn from_row(row: &Row) -> Result<Self> {
        let fields = Fields(Table::DailyStatistics, row);
        let (mut statistics, outline, has_unlisted_channel, is_closed): (Statistics, _, _, _) =
            fields.decode_state()?;
        statistics.excluded_count = fields.get_number("excluded_count");
        statistics.offset_count = fields.get_number("offset_count");
        Ok(Self {
            sensor: get_row_sensor(row),
            site: fields.get_text("site"),
            variable: fields.get_text("variable"),
            unit: fields.get_text("unit"),
            range_ms: fields.get_number("start_time")..fields.get_number("end_time"),
            is_closed,
            is_complete: fields.get_number("is_complete") != 0,
            statistics,
            outline,
            has_unlisted_channel,
        })
    }
}

impl DailyVolume {
    /// `total` must be in cubic metres.
    pub(crate) fn into_row(self, date: i64) -> Row {
        let mut total = self.total;
        // An annotation of another time must not change this row.
        (total.exact.unannotated).take_if(|it| *it == total.exact.volume);
        let parse_number = |text: Option<String>| text.and_then(|it| it.parse::<f64>().ok());
        let overlap_ms: u64 = total.overlaps.iter().map(|it| it.duration_ms).sum();
        let [is_start_cut, is_end_cut] = [total.from_ms, total.to_ms]
            .map(|time_ms| (total.exact.volume.as_ref()).is_some_and(|it| it.is_cut_at(time_ms)));
        let state: VolumeState = (
            total.exact,
            total.overlaps,
            self.continued_exception_count,
            self.is_closed,
        );
        create_row![
            self.sensor.0,
            self.site,
            self.variable,
            match self.kind {
                TotalKind::Rate => "rate",
                TotalKind::Counter => "counter",
            },
            date,
            total.from_ms,
            total.to_ms,
            self.is_complete,
            parse_number(total.total),
            parse_number(total.total_max),
            parse_number(total.estimated),
            parse_number(total.total_without_annotations),
            parse_number(total.peak_flow),
            total.covered_ms,
            total.partial_ms,
            overlap_ms,
            total.excluded_ms,
            total.outside_rating_ms,
            total.decrease_count,
            total.exception_count as u64,
            parse_number(total.total_min),
            parse_number(total.prorated),
            parse_number(total.prorated_max),
            is_start_cut,
            is_end_cut,
            total.assumptions,
            self.error,
            encode_value(&state),
        ]
    }

    pub(crate) fn from_row(row: &Row) -> Result<Self> {
        let fields = Fields(Table::DailyVolumes, row);
        let (exact, overlaps, continued_exception_count, is_closed): VolumeState =
            fields.decode_state()?;
        Ok(Self {
            sensor: get_row_sensor(row),
            site: fields.get_text("site"),
            variable: fields.get_text("variable"),
            kind: fields
                .get_text("kind")
                .parse()
                .map_err(anyhow::Error::msg)?,
            is_closed,
            is_complete: fields.get_number("is_complete") != 0,
            total: Total {
                from_ms: fields.get_number("start_time"),
                to_ms: fields.get_number("end_time"),
                covered_ms: fields.get_number("covered_ms"),
                partial_ms: fields.get_number("partial_ms"),
                excluded_ms: fields.get_number("excluded_ms"),
                outside_rating_ms: fields.get_number("outside_rating_ms"),
                decrease_count: fields.get_number("decreases"),
                exception_count: fields.get_number("exception_count") as usize,
                overlaps,
                exact,
                ..Total::default()
            },
            continued_exception_count,
            error: fields.get_value("error").get_text().map(str::to_owned),
        })
    }
}

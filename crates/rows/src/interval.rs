//! The division of time into the periods of totals and summaries.

use std::ops::Range;
use std::str::FromStr;

use jiff::civil::{Date, date};
use jiff::tz::TimeZone;
use jiff::{Span, SpanRelativeTo, Timestamp};

const DAY_MS: u64 = 86_400_000;
const EPOCH: Date = date(1970, 1, 1);
/// The days from [`EPOCH`] to the first Monday.
const MONDAY_OFFSET: i64 = 4;

/// The length of a period.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interval {
    /// Periods follow the local clock if this divides a day, and local days if it is a whole number
    /// of them. Whole weeks start on Monday. Other lengths count from the Unix epoch.
    Milliseconds(u64),
    /// Local calendar months, counted from January.
    Months(u32),
}

impl FromStr for Interval {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_span = |span: Span| {
            let month_count = i32::from(span.get_years()) * 12 + span.get_months();
            let remainder = (span.years(0).months(0))
                .to_duration(SpanRelativeTo::days_are_24_hours())
                .ok()?;
            match (month_count, remainder.as_nanos()) {
                (1.., 0) => Some(Self::Months(month_count as u32)),
                (0, length_ns @ 1..) if length_ns % 1_000_000 == 0 => {
                    Some(Self::Milliseconds(remainder.as_millis().try_into().ok()?))
                }
                _ => None,
            }
        };
        (text.parse().or_else(|_| format!("1 {text}").parse()).ok())
            .filter(|_| !text.is_empty())
            .and_then(parse_span)
            .ok_or("expected hour, day, week, month, year, or a positive length such as 15m, 6h or 3mo")
    }
}

impl Interval {
    pub const DAY: Self = Self::Milliseconds(DAY_MS);

    /// Returns the length of a period without a clock change, with 28 days for a month.
    pub fn get_nominal_length_ms(self) -> u64 {
        match self {
            Self::Milliseconds(length_ms) => length_ms,
            Self::Months(month_count) => u64::from(month_count) * 28 * DAY_MS,
        }
    }

    /// Returns the period in `zone` that contains `time_ms`, which is below `u64::MAX`.
    pub fn find_period(self, zone: &TimeZone, time_ms: u64) -> Range<u64> {
        let length_ms = self.get_nominal_length_ms();
        let timestamp = Timestamp::from_millisecond(time_ms.try_into().unwrap_or(i64::MAX)).ok();
        let local_ms = timestamp.and_then(|timestamp| match length_ms {
            _ if length_ms.is_multiple_of(DAY_MS) => self.find_days_ms(zone, timestamp),
            _ if DAY_MS.is_multiple_of(length_ms) => {
                find_clock_ms(zone, length_ms as i64, timestamp)
            }
            _ => None,
        });
        let start_ms = time_ms - time_ms % length_ms;
        (local_ms.map(|local_ms| local_ms.start.max(0) as u64..local_ms.end.max(0) as u64))
            .filter(|local_ms| local_ms.contains(&time_ms))
            .unwrap_or(start_ms..start_ms.saturating_add(length_ms))
    }

    /// Returns the days or months around `timestamp`, or `None` outside the calendar's range.
    fn find_days_ms(self, zone: &TimeZone, timestamp: Timestamp) -> Option<Range<i64>> {
        let today = zone.to_datetime(timestamp).date();
        let (number, count, origin) = match self {
            Self::Months(count) => {
                let month = i64::from(today.year() - 1970) * 12 + i64::from(today.month() - 1);
                (month, i64::from(count), 0)
            }
            Self::Milliseconds(length_ms) => {
                let count = (length_ms / DAY_MS) as i64;
                let origin = if count % 7 == 0 { MONDAY_OFFSET } else { 0 };
                (EPOCH.until(today).ok()?.get_days().into(), count, origin)
            }
        };
        let get_start_ms = |number: i64| {
            let span = match self {
                Self::Months(_) => Span::new().try_months(number),
                Self::Milliseconds(_) => Span::new().try_days(number),
            };
            let start = EPOCH.checked_add(span.ok()?).ok()?.to_zoned(zone.clone());
            Some(start.ok()?.timestamp().as_millisecond())
        };
        let first = number - (number - origin).rem_euclid(count);
        Some(get_start_ms(first)?..get_start_ms(first + count)?)
    }
}

/// Returns the time around `timestamp` between two multiples of `length_ms` on the clocks of `zone`.
/// A clock change ends a period if the clocks jump to or across such a multiple.
fn find_clock_ms(zone: &TimeZone, length_ms: i64, timestamp: Timestamp) -> Option<Range<i64>> {
    let get_local_ms = |time_ms: i64| {
        let offset = zone.to_offset(Timestamp::from_millisecond(time_ms).ok()?);
        Some(time_ms + i64::from(offset.seconds()) * 1000)
    };
    let find_start_ms = |time_ms| Some(time_ms - get_local_ms(time_ms)?.rem_euclid(length_ms));
    let is_boundary = |change_ms: i64| {
        let (before_ms, after_ms) = (get_local_ms(change_ms - 1)?, get_local_ms(change_ms)?);
        Some(after_ms % length_ms == 0 || before_ms / length_ms != after_ms / length_ms)
    };
    let time_ms = timestamp.as_millisecond();
    let (mut start_ms, mut end_ms) = (find_start_ms(time_ms)?, find_start_ms(time_ms)? + length_ms);
    for change in zone.following(Timestamp::from_millisecond(start_ms - 1).ok()?) {
        match change.timestamp().as_millisecond() {
            change_ms if change_ms > end_ms => break,
            change_ms => match (change_ms <= time_ms, is_boundary(change_ms)?) {
                (true, true) => start_ms = change_ms,
                (true, false) => start_ms = find_start_ms(change_ms - 1)?,
                (false, true) => end_ms = change_ms,
                (false, false) => end_ms = find_start_ms(change_ms)? + length_ms,
            },
        }
    }
    Some(start_ms..end_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_time_ms(text: &str) -> u64 {
        let timestamp: Timestamp = format!("2027-{text}").parse().unwrap();
        timestamp.as_millisecond() as u64
    }

    fn create_zone() -> TimeZone {
        TimeZone::posix("MST7MDT,M3.2.0,M11.1.0").unwrap()
    }

    #[test]
    fn periods_follow_the_local_calendar_and_clock() {
        for (interval, time, start, end) in [
            ("day", "03-14T23:30-06", "03-14T00:00-07", "03-15T00:00-06"),
            ("6h", "03-14T23:30-06", "03-14T18:00-06", "03-15T00:00-06"),
            ("6h", "03-14T05:00-06", "03-14T00:00-07", "03-14T06:00-06"),
            ("2h", "03-14T03:30-06", "03-14T03:00-06", "03-14T04:00-06"),
            ("2h", "11-07T01:30-06", "11-07T00:00-06", "11-07T02:00-07"),
            ("1h", "11-07T01:30-06", "11-07T01:00-06", "11-07T01:00-07"),
            ("week", "03-14T23:30-06", "03-08T00:00-07", "03-15T00:00-06"),
            ("1mo", "03-31T23:30-06", "03-01T00:00-07", "04-01T00:00-06"),
            ("3mo", "05-15T00:00-06", "04-01T00:00-06", "07-01T00:00-06"),
            ("7h", "01-01T05:00Z", "01-01T04:00Z", "01-01T11:00Z"),
        ] {
            let parsed: Interval = interval.parse().unwrap();
            assert_eq!(
                parsed.find_period(&create_zone(), parse_time_ms(time)),
                parse_time_ms(start)..parse_time_ms(end),
                "{interval} at {time}"
            );
        }
        for text in ["", "0s", "-1d", "1us", "1mo 1d", "10", "fortnight"] {
            assert!(text.parse::<Interval>().is_err(), "{text}");
        }
    }

    proptest::proptest! {
        #[test]
        fn periods_partition_time(
            interval in "15m|40m|1h|90m|2h|3h|12h|7h|day|2d|week|month|year",
            change in "03-14T09:00Z|11-07T08:00Z",
            offset_ms in 0..DAY_MS / 2,
        ) {
            let find_period = |time_ms| interval.parse::<Interval>().unwrap().find_period(&create_zone(), time_ms);
            let time_ms = parse_time_ms(&change) - DAY_MS / 4 + offset_ms;
            let period_ms = find_period(time_ms);
            assert!(period_ms.contains(&time_ms));
            assert_eq!(find_period(period_ms.start), period_ms);
            assert_eq!(find_period(period_ms.end - 1), period_ms);
            assert_eq!(find_period(period_ms.end).start, period_ms.end);
        }
    }
}

//! Times and durations as operators write them in arguments and tables.

use std::fmt::Display;
use std::str::FromStr;
use std::time::Duration;

use jiff::civil::{Date, DateTime};
use jiff::fmt::temporal::Pieces;
use jiff::tz::{AmbiguousOffset, TimeZone};
use jiff::{SignedDuration, Span, SpanRelativeTo, Timestamp};

/// Returns the present Unix time in milliseconds.
pub fn get_wall_time_ms() -> u64 {
    u64::try_from(Timestamp::now().as_millisecond()).unwrap_or(0)
}

/// A time as a person typed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TypedTime {
    Absolute(Timestamp),
    /// `now`, as this machine's clock showed it.
    Now(Timestamp),
    /// A date and time of day without an offset.
    Local(DateTime),
    /// The start of a day, which is not midnight if the clocks skip that.
    Day(Date),
}

impl FromStr for TypedTime {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.eq_ignore_ascii_case("now") {
            return Ok(Self::Now(Timestamp::now()));
        }
        let describe_error = |error| {
            format!(
                "expected `now`, a date, or a time such as 2027-01-07T12:00:00Z or `2027-01-07 12:00`: {error}"
            )
        };
        // A spreadsheet's format `h:mm` writes one digit for the hours before 10.
        let text = match text.split_once(' ') {
            Some((date, time)) if time.find(':') == Some(1) => &format!("{date} 0{time}"),
            _ => text,
        };
        let pieces = Pieces::parse(text).map_err(describe_error)?;
        match (
            pieces.offset(),
            pieces.time_zone_annotation(),
            pieces.time(),
        ) {
            (Some(_), _, _) => text.parse().map(Self::Absolute).map_err(describe_error),
            (None, Some(_), _) => {
                Err("a time zone in brackets needs an offset before it".to_owned())
            }
            (None, None, Some(time)) => Ok(Self::Local(pieces.date().to_datetime(time))),
            (None, None, None) => Ok(Self::Day(pieces.date())),
        }
    }
}

impl TypedTime {
    /// Returns Unix milliseconds. A time without an offset needs `zone_name`, and must occur exactly
    /// once in that zone.
    pub fn resolve_ms(self, zone_name: Option<&str>) -> Result<u64, String> {
        let load_zone = |time: &dyn Display| {
            let name = zone_name.ok_or_else(|| {
                format!(
                    "{time} has no offset, and no time zone is set; add an offset such as Z or -07:00, \
                     or run `pastnet configure --time-zone ZONE`"
                )
            })?;
            TimeZone::get(name).map_err(|error| error.to_string())
        };
        let timestamp = match self {
            Self::Absolute(timestamp) | Self::Now(timestamp) => Ok(timestamp),
            Self::Day(date) => date
                .to_zoned(load_zone(&date)?)
                .map(|start| start.timestamp()),
            Self::Local(time) => {
                let candidates = load_zone(&time)?.to_ambiguous_timestamp(time);
                let zone_name = zone_name.unwrap_or_default();
                match candidates.offset() {
                    AmbiguousOffset::Unambiguous { .. } => candidates.unambiguous(),
                    AmbiguousOffset::Gap { .. } => {
                        return Err(format!(
                            "{time} does not exist in {zone_name}: the clocks skip it"
                        ));
                    }
                    AmbiguousOffset::Fold { before, after } => {
                        return Err(format!(
                            "{time} is ambiguous in {zone_name}: it occurs twice; add the offset {before} or {after}"
                        ));
                    }
                }
            }
        };
        u64::try_from(
            timestamp
                .map_err(|error| error.to_string())?
                .as_millisecond(),
        )
        .map_err(|_| "the time is before 1970-01-01T00:00:00Z".to_owned())
    }
}

/// Parses `now` or an RFC 3339 time with an offset into Unix milliseconds, where no deployment
/// supplies a time zone.
pub fn parse_time_ms(text: &str) -> Result<u64, String> {
    match text.parse()? {
        time @ (TypedTime::Absolute(_) | TypedTime::Now(_)) => time.resolve_ms(None),
        _ => Err(
            "expected `now` or an RFC 3339 time with an offset, such as 2027-01-07T12:00:00Z"
                .to_owned(),
        ),
    }
}

/// Returns the canonical spelling of an IANA time zone's name.
pub fn parse_time_zone_name(text: &str) -> Result<String, String> {
    let zone = TimeZone::get(text).ok();
    let name = zone.and_then(|zone| zone.iana_name().map(str::to_owned));
    name.ok_or_else(|| "expected an IANA time zone, such as America/Boise".to_owned())
}

/// Parses a non-negative duration such as `100ms`, `10s`, `1h` or `180d`. A day is 24 hours.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let span: Span = text
        .parse()
        .map_err(|_| "expected a duration with a unit, such as 100ms, 10s, 5m, 1h or 180d")?;
    let duration: SignedDuration = span
        .to_duration(SpanRelativeTo::days_are_24_hours())
        .map_err(|_| "months and years have no fixed length; use days, such as 180d")?;
    Duration::try_from(duration).map_err(|_| "the duration is negative".to_owned())
}

/// Parses a duration like [`parse_duration`] into a positive whole number of milliseconds.
pub fn parse_duration_ms(text: &str) -> Result<u64, String> {
    let duration = parse_duration(text)?;
    if duration.is_zero() || !duration.subsec_nanos().is_multiple_of(1_000_000) {
        return Err("the duration must be a positive whole number of milliseconds".to_owned());
    }
    u64::try_from(duration.as_millis()).map_err(|_| "the duration is too long".to_owned())
}

/// Formats a duration in the largest unit that divides it, as [`parse_duration`] reads it.
pub fn format_duration(duration_ms: u64) -> String {
    let units = [
        (86_400_000, "d"),
        (3_600_000, "h"),
        (60_000, "m"),
        (1000, "s"),
    ];
    let mut divisors = units
        .into_iter()
        .filter(|(unit_ms, _)| duration_ms.is_multiple_of(*unit_ms));
    let (unit_ms, suffix) = divisors.next().unwrap_or((1, "ms"));
    format!("{}{suffix}", duration_ms / unit_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_requires_an_offset() {
        assert_eq!(parse_time_ms("1970-01-01T01:00:01.250+01:00"), Ok(1250));
        assert!(parse_time_ms("now").unwrap() > 0);
        for invalid in ["2027-01-07T12:00:00", "2027-01-07", "1969-01-01T00:00:00Z"] {
            assert!(parse_time_ms(invalid).is_err(), "{invalid}");
        }
    }

    #[test]
    fn local_time_must_occur_once_in_its_zone() {
        let resolve = |text: &str, zone| text.parse::<TypedTime>()?.resolve_ms(zone);
        let boise = Some("America/Boise");
        for (text, zone, expected) in [
            ("2027-01-07", boise, "2027-01-07T07:00:00Z"),
            ("2027-01-03 8:00", boise, "2027-01-03T15:00:00Z"),
            ("2027-07-07 12:30", boise, "2027-07-07T18:30:00Z"),
            ("2026-11-01T01:30-07", boise, "2026-11-01T08:30:00Z"),
            (
                "2026-09-06",
                Some("America/Santiago"),
                "2026-09-06T04:00:00Z",
            ),
        ] {
            assert_eq!(resolve(text, zone), parse_time_ms(expected), "{text}");
        }
        for (text, zone, expected) in [
            ("2026-11-01 01:30", boise, "ambiguous"),
            ("2027-03-14 02:30", boise, "does not exist"),
            ("2027-01-07", None, "no time zone is set"),
            ("07/01/2027", boise, "expected"),
        ] {
            assert!(
                resolve(text, zone).unwrap_err().contains(expected),
                "{text}"
            );
        }
    }

    #[test]
    fn duration_requires_a_unit() {
        assert_eq!(parse_duration_ms("100ms"), Ok(100));
        assert_eq!(parse_duration_ms("5m"), Ok(300_000));
        assert_eq!(parse_duration_ms("180d"), Ok(180 * 86_400_000));
        assert_eq!(parse_duration("0s"), Ok(Duration::ZERO));
        for invalid in ["10", "-1s", "0s", "1us", "1y", ""] {
            assert!(parse_duration_ms(invalid).is_err(), "{invalid}");
        }
    }
}

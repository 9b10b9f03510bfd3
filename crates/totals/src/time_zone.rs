//! The time zone in which totals and exhibits print times.

use std::ops::Range;

use jiff::Timestamp;
use jiff::tz::{Offset, TimeZone};
use serde::{Deserialize, Serialize};

/// 9999-12-29T23:59:59.999Z, the latest time that can be printed.
pub const MAX_TIME_MS: u64 = 253_402_127_999_999;

/// A time zone as the list of its offsets, so that no verifier needs a time zone database, whose
/// content changes over the years.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UtcOffsets {
    pub name: String,
    /// The Unix time in milliseconds from which each offset, in seconds, applies. Before the
    /// first, the offset is 0.
    pub offsets: Vec<(u64, i32)>,
}

impl Default for UtcOffsets {
    fn default() -> Self {
        Self {
            name: "UTC".to_owned(),
            offsets: Vec::new(),
        }
    }
}

/// Converts `time_ms`, clamped to [`MAX_TIME_MS`].
fn create_timestamp(time_ms: u64) -> Timestamp {
    Timestamp::from_millisecond(time_ms.min(MAX_TIME_MS) as i64)
        .expect("MAX_TIME_MS is within the range of jiff::Timestamp")
}

impl UtcOffsets {
    /// Lists the offsets of `zone` in `range_ms` and at its end. Other times are printed in UTC.
    pub fn new(zone: &TimeZone, range_ms: Range<u64>) -> Self {
        let start = create_timestamp(range_ms.start);
        let transitions = (zone.following(start))
            .map(|change| (change.timestamp().as_millisecond() as u64, change.offset()))
            .take_while(|(time_ms, _)| *time_ms <= range_ms.end);
        let offsets = [(range_ms.start, zone.to_offset(start))].into_iter();
        let offsets = offsets
            .chain(transitions)
            .chain([(range_ms.end + 1, Offset::UTC)]);
        Self {
            name: zone.iana_name().unwrap_or("UTC").to_owned(),
            offsets: (offsets.map(|(time_ms, offset)| (time_ms, offset.seconds()))).collect(),
        }
    }

    /// Returns `time_ms` in the form `2027-01-07T05:00:00.000-07:00`, with `Z` for the offset 0.
    pub fn format_time(&self, time_ms: u64) -> String {
        let count = self
            .offsets
            .partition_point(|(from_ms, _)| *from_ms <= time_ms);
        // RFC 3339 has no seconds in an offset.
        let offset_s = self.offsets[..count]
            .last()
            .map_or(0, |(_, offset_s)| offset_s / 60 * 60);
        let timestamp = create_timestamp(time_ms);
        match Offset::from_seconds(offset_s) {
            Ok(offset) if offset_s != 0 => format!("{:.3}", timestamp.display_with_offset(offset)),
            _ => format!("{timestamp:.3}"),
        }
    }
}

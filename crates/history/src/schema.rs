//! The tables and their columns. `docs/spec/history-table.md` describes them.

use std::sync::Arc;

use parquet::schema::parser::parse_message_type;
use parquet::schema::types::SchemaDescriptor;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Long,
    /// A `Long` whose differences are small or constant.
    Sequence,
    /// Unix milliseconds.
    Timestamp,
    /// Days since 1970.
    Date,
    Boolean,
    Double,
    Text,
    Binary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Table {
    Facts,
    Verdicts,
    Conversions,
    Gaps,
    DailyStatistics,
    DailyVolumes,
    Series,
    Sites,
    SiteAttributes,
    Records,
    /// Its log is written last, so every other table has its latest version.
    Snapshot,
}

pub type Columns = &'static [(&'static str, Kind)];

impl Table {
    pub const ALL: [Self; 11] = [
        Self::Facts,
        Self::Verdicts,
        Self::Conversions,
        Self::Gaps,
        Self::DailyStatistics,
        Self::DailyVolumes,
        Self::Series,
        Self::Sites,
        Self::SiteAttributes,
        Self::Records,
        Self::Snapshot,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Facts => "facts",
            Self::Verdicts => "verdicts",
            Self::Conversions => "conversions",
            Self::Gaps => "gaps",
            Self::DailyStatistics => "daily_statistics",
            Self::DailyVolumes => "daily_volumes",
            Self::Series => "series",
            Self::Sites => "sites",
            Self::SiteAttributes => "site_attributes",
            Self::Records => "records",
            Self::Snapshot => "snapshot",
        }
    }

    /// The tables of a partition start with `sensor_id`, and are sorted by it.
    pub fn columns(self) -> Columns {
        use Kind::*;
        match self {
            Self::Facts => &[
                ("sensor_id", Sequence),
                ("partition_id", Sequence),
                ("channel", Sequence),
                ("channel_count", Sequence),
                ("index", Sequence),
                ("timestamp", Timestamp),
                ("variant", Sequence),
                ("mantissa", Sequence),
                ("scale", Long),
                ("received_delay_s", Long),
                ("clock_error_ms", Long),
                ("proved_clock_error_ms", Long),
                ("skipped_count", Sequence),
                ("details", Binary),
            ],
            Self::Verdicts => &[
                ("sensor_id", Sequence),
                ("partition_id", Long),
                ("variant", Long),
                ("start_time", Timestamp),
                ("end_time", Timestamp),
                ("verdict", Text),
                ("reason", Text),
                ("is_omitted", Boolean),
            ],
            Self::Conversions => &[
                ("sensor_id", Sequence),
                ("partition_id", Long),
                ("conversion_id", Long),
                ("mantissa", Sequence),
                ("scale", Long),
                ("value", Double),
                ("corrected_value", Double),
                ("qualifier", Text),
            ],
            Self::Gaps => &[
                ("sensor_id", Sequence),
                ("sensor", Text),
                ("start_time", Timestamp),
                ("end_time", Timestamp),
            ],
            Self::DailyStatistics => &[
                ("sensor_id", Sequence),
                ("site", Text),
                ("sensor", Text),
                ("variable", Text),
                ("unit", Text),
                ("day", Date),
                ("start_time", Timestamp),
                ("end_time", Timestamp),
                ("is_complete", Boolean),
                ("count", Long),
                ("min", Double),
                ("max", Double),
                ("mean", Double),
                ("missing_count", Long),
                ("excluded_count", Long),
                ("offset_count", Long),
                ("tainted_count", Long),
                ("unverifiable_count", Long),
                ("pending_count", Long),
                ("state", Binary),
            ],
            Self::DailyVolumes => &[
                ("sensor_id", Sequence),
                ("site", Text),
                ("variable", Text),
                ("kind", Text),
                ("day", Date),
                ("start_time", Timestamp),
                ("end_time", Timestamp),
                ("is_complete", Boolean),
                ("total_m3", Double),
                ("total_max_m3", Double),
                ("estimated_m3", Double),
                ("total_without_annotations_m3", Double),
                ("peak_flow_m3_per_h", Double),
                ("covered_ms", Long),
                ("partial_ms", Long),
                ("overlap_ms", Long),
                ("excluded_ms", Long),
                ("outside_rating_ms", Long),
                ("decreases", Long),
                ("exception_count", Long),
                ("total_min_m3", Double),
                ("prorated_m3", Double),
                ("prorated_max_m3", Double),
                ("is_start_cut", Boolean),
                ("is_end_cut", Boolean),
                ("assumptions", Text),
                ("error", Text),
                ("state", Binary),
            ],
            Self::Series => &[
                ("sensor_id", Sequence),
                ("channel", Long),
                ("start_time", Timestamp),
                ("end_time", Timestamp),
                ("site", Text),
                ("sensor", Text),
                ("variable", Text),
                ("unit", Text),
                ("conversion_id", Long),
                ("is_excluded", Boolean),
                ("qualifier", Text),
                ("rating", Text),
            ],
            Self::Sites => &[
                ("site", Text),
                ("latitude", Double),
                ("longitude", Double),
                ("sensor", Text),
            ],
            Self::SiteAttributes => &[("site", Text), ("name", Text), ("value", Text)],
            Self::Records => &[
                ("id", Text),
                ("issued_at", Timestamp),
                ("kind", Text),
                ("signer", Text),
                ("is_in_force", Boolean),
                ("reason", Text),
                ("body", Text),
            ],
            Self::Snapshot => &[
                ("version", Long),
                ("as_of", Timestamp),
                ("time_zone", Text),
                ("cell", Long),
                ("closed_until", Timestamp),
            ],
        }
    }

    /// Returns the index of the column `name`, which the table has.
    pub fn find_column(self, name: &str) -> usize {
        (self.columns().iter().position(|(other, _)| *other == name))
            .expect("callers name only columns of the table")
    }
}

/// Returns the Parquet schema of `columns`, which are all optional.
pub fn create_descriptor(columns: Columns) -> Arc<SchemaDescriptor> {
    let fields = columns.iter().map(|(name, kind)| match kind {
        Kind::Long | Kind::Sequence => format!("optional int64 {name};"),
        Kind::Timestamp => format!("optional int64 {name} (TIMESTAMP(MILLIS,true));"),
        Kind::Date => format!("optional int32 {name} (DATE);"),
        Kind::Boolean => format!("optional boolean {name};"),
        Kind::Double => format!("optional double {name};"),
        Kind::Text => format!("optional binary {name} (STRING);"),
        Kind::Binary => format!("optional binary {name};"),
    });
    let schema = parse_message_type(&format!("message row {{{}}}", String::from_iter(fields)));
    Arc::new(SchemaDescriptor::new(Arc::new(
        schema.expect("the schema is valid"),
    )))
}

//! Who has signed the ratings and annotations that apply to a plot, and why.

use std::ops::Range;

use pastnet_client::rows::{ChannelSpan, SensorSeries, format_timestamp, intersect_ranges};
use pastnet_evidence::{Registry, SeriesEffect, SeriesEntry};
use serde::Serialize;
use serde_json::Value;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct SeriesRecord {
    id: String,
    /// Such as `exclude`, `offset`, `flag`, `shift`, `rating`, `maximum_flow` or `estimate`.
    kind: String,
    /// The number of an offset or a shift, the text of a flag, or what a counter's record states.
    value: Option<String>,
    /// The variable that the record names, which is the stage for some records of a derived variable.
    variable: String,
    #[schema(format = DateTime)]
    from: String,
    /// `null` for no end.
    #[schema(format = DateTime)]
    to: Option<String>,
    reason: String,
    #[schema(format = DateTime)]
    signed_at: String,
    signed_by: Option<String>,
}

/// Describes the records in force for the variable of one of `spans`, or for its stage, in `range_ms`.
pub fn describe_series_records(
    registry: &Registry,
    series: &SensorSeries,
    spans: &[ChannelSpan],
    range_ms: &Range<u64>,
) -> Vec<SeriesRecord> {
    let describe_record = |id, entry: &SeriesEntry| {
        let record = registry.get_record(&id)?;
        let (kind, value) = match serde_json::to_value(&entry.effect).ok()? {
            _ if let SeriesEffect::Counter(effect) = &entry.effect => {
                let (text, name) = (effect.to_string(), effect.get_name());
                (
                    name.replace(' ', "_"),
                    text.strip_prefix(name)?.trim().into(),
                )
            }
            Value::Object(fields) => fields.into_iter().next()?,
            kind => (kind.as_str()?.to_owned(), Value::Null),
        };
        Some(SeriesRecord {
            id: hex::encode(id),
            kind,
            value: value.as_str().map(String::from),
            variable: entry.variable.clone(),
            from: format_timestamp(entry.from_ms),
            to: entry.to_ms.map(format_timestamp),
            reason: entry.reason.clone(),
            signed_at: format_timestamp(record.get_issued_at_ms()),
            signed_by: (registry.get_signer_name(record.get_signer())).map(String::from),
        })
    };
    let entries = series.entries().iter().filter(|item| {
        let (entry, shown_ms) = (
            &item.entry,
            intersect_ranges(&item.get_range_ms(), range_ms),
        );
        spans.iter().any(|span| {
            entry.site == span.site
                && (span.stage.is_some()
                    || !matches!(
                        entry.effect,
                        SeriesEffect::Rating(_) | SeriesEffect::Shift(_)
                    ))
                && (entry.variable == span.variable.name
                    || span.stage.is_some_and(|stage| stage.name == entry.variable))
                && !intersect_ranges(&shown_ms, &span.range_ms).is_empty()
        })
    });
    entries
        .filter_map(|item| describe_record(item.id, item.entry))
        .collect()
}

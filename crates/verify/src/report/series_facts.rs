//! What a report says about the ratings, shifts and annotations.

use std::collections::BTreeMap;
use std::ops::Range;

use pastnet_evidence::{Registry, SeriesEntry};
use pastnet_rows::intersect_ranges;
use serde::Serialize;

use super::facts::{RecordFacts, describe_record};
use crate::SensorFindings;
use crate::series_records::{get_applied_range_ms, get_effect_name};

/// A rating, a shift or an annotation, in force or not.
#[derive(Serialize)]
pub(super) struct SeriesRecordFacts<'a> {
    record: RecordFacts<'a>,
    kind: &'static str,
    entry: &'a SeriesEntry,
    /// The devices of the exhibit that it names.
    sensors: Vec<&'a str>,
    /// The extent of the part of its range in which the exhibit covers one of those.
    concerned_ms: Range<u64>,
    /// `None` if it is void, or no cell has attested it.
    stored_ms: Option<u64>,
    withdrawal: Option<WithdrawalFacts<'a>>,
}

#[derive(Serialize)]
struct WithdrawalFacts<'a> {
    record: RecordFacts<'a>,
    reason: &'a str,
    stored_ms: u64,
}

/// Lists the series records whose range overlaps the time for which the exhibit covers one of their
/// `sensors`, by site and then by their start.
pub(super) fn list_series_records<'a>(
    registry: &'a Registry,
    sensors: &[&'a SensorFindings],
) -> Vec<SeriesRecordFacts<'a>> {
    let mut listed = BTreeMap::new();
    for sensor in sensors {
        let covered_ms = sensor.from_ms.max(sensor.installed_at_ms)..sensor.complete_until_ms;
        let stored_records = registry.list_series_records(sensor.id).into_iter();
        let stored_records =
            BTreeMap::from_iter(stored_records.map(|stored| (stored.record.id(), stored)));
        for record in registry.list_all_series_records(sensor.id) {
            let Some(entry) = record.get_series_entry() else {
                continue;
            };
            let Some(applied_ms) = get_applied_range_ms(entry, sensor) else {
                continue;
            };
            let concerned_ms = Some(intersect_ranges(&applied_ms, &covered_ms))
                .filter(|range_ms| !range_ms.is_empty())
                .unwrap_or(applied_ms);
            let stored = stored_records.get(&record.id());
            let describe_withdrawal = |(record, stored_ms)| WithdrawalFacts {
                record: describe_record(registry, record),
                reason: record.get_series_entry().map_or("", |entry| &entry.reason),
                stored_ms,
            };
            let key = (
                &entry.site,
                entry.from_ms,
                record.get_issued_at_ms(),
                record.id(),
            );
            let facts = listed.entry(key).or_insert_with(|| SeriesRecordFacts {
                record: describe_record(registry, record),
                kind: get_effect_name(&entry.effect),
                entry,
                sensors: Vec::new(),
                concerned_ms: concerned_ms.clone(),
                stored_ms: stored.map(|stored| stored.stored_ms),
                withdrawal: stored
                    .and_then(|stored| stored.withdrawal)
                    .map(describe_withdrawal),
            });
            facts.sensors.push(&sensor.sensor);
            facts.concerned_ms = facts.concerned_ms.start.min(concerned_ms.start)
                ..facts.concerned_ms.end.max(concerned_ms.end);
        }
    }
    listed.into_values().collect()
}

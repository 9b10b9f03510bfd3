//! What a report says about the ratings, shifts and annotations.

use std::collections::BTreeMap;
use std::ops::Range;

use pastnet_evidence::{Registry, SeriesEffect, SeriesEntry};
use pastnet_rows::succession::get_stated_range_ms;
use pastnet_rows::{intersect_ranges, list_descriptions};
use serde::Serialize;

use super::facts::{RecordFacts, describe_record};
use crate::SensorFindings;
use crate::findings::ReadingExtent;
use crate::series_records::{RecordFilter, get_effect_name};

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
    /// The root key's rating or the equal offset that applies instead.
    overridden_by: Option<RecordFacts<'a>>,
    /// When another record ends it before its stated end, and the id of that record.
    end_ms: Option<u64>,
    successor_id: Option<String>,
    /// The exhibit's verified readings in its range at its site. A meter change has none.
    readings: Option<ReadingExtent>,
    /// How many of those precede `stored_ms`.
    earlier_reading_count: u64,
}

impl SeriesRecordFacts<'_> {
    fn add_readings(&mut self, extent: ReadingExtent) {
        self.readings = Some(
            self.readings
                .map_or(extent, |readings| readings.merge(extent)),
        );
        let count_earlier = |stored_ms| {
            if extent.last_ms < stored_ms {
                extent.count
            } else {
                0
            }
        };
        self.earlier_reading_count += self.stored_ms.map_or(0, count_earlier);
        if let Some(withdrawal) = &mut self.withdrawal {
            withdrawal.earlier_reading_count += count_earlier(withdrawal.stored_ms);
        }
    }
}

#[derive(Serialize)]
struct WithdrawalFacts<'a> {
    record: RecordFacts<'a>,
    reason: &'a str,
    stored_ms: u64,
    earlier_reading_count: u64,
}

/// Lists the series records whose range overlaps the time for which the exhibit covers one of their
/// `sensors`, by site and then by their start.
pub(super) fn list_series_records<'a>(
    registry: &'a Registry,
    sensors: &[&'a SensorFindings],
    exhibit_version: u32,
) -> Vec<SeriesRecordFacts<'a>> {
    let mut listed = BTreeMap::new();
    for sensor in sensors {
        let covered_ms = sensor.from_ms.max(sensor.installed_at_ms)..sensor.complete_until_ms;
        let stored_records = registry.list_series_records(sensor.id).into_iter();
        let stored_records =
            BTreeMap::from_iter(stored_records.map(|stored| (stored.record.id(), stored)));
        let filter = RecordFilter::new(registry, sensor, exhibit_version);
        for record in registry.list_series_history(sensor.id) {
            let Some(target) = registry.get_series_target(record) else {
                continue;
            };
            let named_entries = registry.list_named_entries(sensor.id, record, &target);
            let entry = named_entries.first().copied().unwrap_or(target.entry);
            let Some(applied_ms) = filter.get_concerned_range_ms(&target) else {
                continue;
            };
            let end = filter.find_end(&record.id());
            let end_ms = end.map_or(get_stated_range_ms(entry).end, |it| it.0);
            let concerned_ms = Some(intersect_ranges(&applied_ms, &covered_ms))
                .filter(|range_ms| !range_ms.is_empty())
                .unwrap_or(applied_ms.clone());
            let stored = stored_records.get(&record.id());
            let describe_withdrawal = |(record, stored_ms)| WithdrawalFacts {
                record: describe_record(registry, record),
                reason: record.get_series_entry().map_or("", |entry| &entry.reason),
                stored_ms,
                earlier_reading_count: 0,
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
                overridden_by: (stored.and_then(|stored| stored.overridden_by))
                    .map(|other| describe_record(registry, other)),
                end_ms: end.map(|it| it.0),
                successor_id: end.map(|it| hex::encode(it.1)),
                readings: None,
                earlier_reading_count: 0,
            });
            for (range_ms, description) in list_descriptions(registry, sensor.id) {
                if description.get_site_id() == target.site_id
                    && !matches!(entry.effect, SeriesEffect::MeterChange { .. })
                {
                    let range_ms = intersect_ranges(
                        &range_ms,
                        &(applied_ms.start..applied_ms.end.min(end_ms)),
                    );
                    (sensor.reading_times.list_extents(range_ms))
                        .for_each(|extent| facts.add_readings(extent));
                }
            }
            facts.sensors.push(&sensor.sensor);
            facts.concerned_ms = facts.concerned_ms.start.min(concerned_ms.start)
                ..facts.concerned_ms.end.max(concerned_ms.end);
        }
    }
    listed.into_values().collect()
}

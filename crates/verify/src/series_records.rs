//! The ratings, shifts and annotations that concern an exhibit's rows.

use std::collections::BTreeSet;
use std::ops::Range;

use pastnet_evidence::{Registry, SeriesEffect, SeriesEntry};
use pastnet_rows::{EffectiveEntry, SensorSeries, intersect_ranges};

use crate::SensorFindings;

/// Returns the part of the range of `sensor` to which `entry` applies, or `None` if that is empty.
pub(crate) fn get_applied_range_ms(
    entry: &SeriesEntry,
    sensor: &SensorFindings,
) -> Option<Range<u64>> {
    let end_ms = match entry.effect {
        SeriesEffect::Withdrawal(_) => return None,
        SeriesEffect::MeterChange { .. } => entry.from_ms.saturating_add(1),
        _ => entry.to_ms.unwrap_or(u64::MAX),
    };
    // A registered installation time does not keep a record from applying to earlier readings.
    let range_ms = intersect_ranges(&(entry.from_ms..end_ms), &(sensor.from_ms..sensor.to_ms));
    Some(range_ms).filter(|range_ms| !range_ms.is_empty())
}

pub(crate) fn get_effect_name(effect: &SeriesEffect) -> &'static str {
    match effect {
        SeriesEffect::Rating(_) => "rating",
        SeriesEffect::Shift(_) => "shift",
        SeriesEffect::Flag(_) => "flag",
        SeriesEffect::Exclude => "exclusion",
        SeriesEffect::Offset(_) => "offset",
        SeriesEffect::MeterChange { .. } => "meter change",
        SeriesEffect::Counter(effect) => effect.get_name(),
        SeriesEffect::Withdrawal(_) => "withdrawal",
    }
}

/// Returns what `entry` is, with its site and variable. Its texts are quoted, for a terminal.
fn describe_entry(EffectiveEntry { id, entry }: &EffectiveEntry<'_>) -> String {
    let (kind, id) = (get_effect_name(&entry.effect), hex::encode(id));
    format!(
        "{kind} {id:.12} of {:?} at site {:?}",
        entry.variable, entry.site
    )
}

/// Lists the entries in force whose range overlaps the time for which `sensor` is complete.
fn list_entries<'a>(registry: &'a Registry, sensor: &SensorFindings) -> Vec<EffectiveEntry<'a>> {
    let complete_ms = sensor.from_ms..sensor.complete_until_ms;
    let mut entries = SensorSeries::new(registry, sensor.id).entries().to_vec();
    entries.retain(|entry| !intersect_ranges(&entry.get_range_ms(), &complete_ms).is_empty());
    entries
}

/// Describes how the series records of `sensors` differ between the exhibit's `registry` and `newer`.
pub(crate) fn list_series_changes(
    sensors: &[SensorFindings],
    registry: &Registry,
    newer: &Registry,
) -> BTreeSet<String> {
    let mut changes = BTreeSet::new();
    for sensor in sensors {
        let mut entries = [registry, newer].map(|registry| list_entries(registry, sensor));
        // A migration exchanges copies for their originals, which is no change if the rows stay the same.
        let is_migrated = |entry: &EffectiveEntry<'_>| {
            newer.is_series_record_migrated(entry.id)
                && !registry.is_series_record_migrated(entry.id)
        };
        if entries.iter().flatten().any(is_migrated) {
            let [before, after] = [registry, newer].map(|it| SensorSeries::new(it, sensor.id));
            let end_ms = newer.get_end_of_service_ms(sensor.id).unwrap_or(u64::MAX);
            let range_ms =
                sensor.from_ms.max(sensor.installed_at_ms)..sensor.complete_until_ms.min(end_ms);
            if before.find_first_difference(&after, range_ms).is_none() {
                entries
                    .iter_mut()
                    .for_each(|entries| entries.retain(|entry| !is_migrated(entry)));
            }
        }
        let ids = (entries.each_ref())
            .map(|entries| BTreeSet::from_iter(entries.iter().map(|entry| entry.id)));
        for (index, state) in [(0, "is no longer in force"), (1, "has been added")] {
            let changed =
                (entries[index].iter()).filter(|entry| !ids[1 - index].contains(&entry.id));
            changes.extend(changed.map(|entry| format!("{} {state}", describe_entry(entry))));
        }
        if ids[0] == ids[1]
            && !entries[0]
                .iter()
                .map(|it| it.id)
                .eq(entries[1].iter().map(|it| it.id))
        {
            changes.insert(format!(
                "the ratings and annotations of sensor {:?} have another stored order",
                sensor.sensor
            ));
        }
    }
    changes
}

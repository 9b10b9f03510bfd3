//! The ratings, shifts and annotations that concern an exhibit's rows.

use std::collections::BTreeSet;
use std::ops::Range;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Hash, Registry, SeriesEffect, SeriesTarget};
use pastnet_rows::succession::{Succession, get_stated_range_ms, is_rating_or_shift};
use pastnet_rows::{EffectiveEntry, SensorSeries, intersect_ranges, list_descriptions};

use crate::SensorFindings;

/// Selects the series records that concern the range of one sensor.
pub(crate) struct RecordFilter<'a> {
    /// `None` under the rule of the reports before version 7, which takes only a record's stated range.
    succession: Option<Succession<'a>>,
    range_ms: Range<u64>,
}

impl<'a> RecordFilter<'a> {
    /// Applies the rule of the report of `exhibit_version`.
    pub fn new(registry: &'a Registry, sensor: &SensorFindings, exhibit_version: u32) -> Self {
        Self {
            succession: (exhibit_version > 6).then(|| Succession::new(registry, sensor.id)),
            // A registered installation time does not keep a record from applying to earlier readings.
            range_ms: sensor.from_ms..sensor.to_ms,
        }
    }

    /// Returns the part of the sensor's range that `target` concerns, or `None` if that is empty.
    pub fn get_concerned_range_ms(&self, target: &SeriesTarget<'_>) -> Option<Range<u64>> {
        let range_ms = match (&target.entry.effect, &self.succession) {
            (SeriesEffect::Withdrawal(_), _) => return None,
            (_, Some(succession)) => succession.get_concerned_range_ms(target),
            (_, None) => get_stated_range_ms(target.entry),
        };
        Some(intersect_ranges(&range_ms, &self.range_ms)).filter(|it| !it.is_empty())
    }

    /// Returns [`Succession::find_end`], if that is before the end of the sensor's range.
    pub fn find_end(&self, id: &Hash) -> Option<(u64, Hash)> {
        (self.succession.as_ref()?.find_end(id)).filter(|it| it.0 < self.range_ms.end)
    }
}

/// A rating or shift that another has ended before its stated end.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub struct EndedRecord {
    pub id: String,
    pub end_ms: u64,
    pub successor_id: String,
    pub kind: &'static str,
    /// Whether the successor's own range misses the sensor's, so that a report before version 7 omits it.
    #[serde(skip)]
    pub(crate) is_successor_outside: bool,
}

impl std::fmt::Display for EndedRecord {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            kind,
            id,
            successor_id,
            ..
        } = self;
        let time = pastnet_rows::format_timestamp(self.end_ms);
        write!(
            formatter,
            "{kind} {id:.12} at {time}, by record {successor_id:.12}"
        )
    }
}

/// Lists the ended records that concern the ranges of `sensors`, by id and then by their ends.
pub(crate) fn list_ended_records(
    registry: &Registry,
    sensors: &[SensorFindings],
) -> BTreeSet<EndedRecord> {
    let mut records = BTreeSet::new();
    for sensor in sensors {
        let filter = RecordFilter::new(registry, sensor, crate::format::VERSION);
        records.extend(
            registry
                .list_series_history(sensor.id)
                .into_iter()
                .filter_map(|record| {
                    let (end_ms, successor_id) = filter.find_end(&record.id())?;
                    let target = registry.get_series_target(record)?;
                    filter.get_concerned_range_ms(&target)?;
                    let is_stated = |entry| {
                        !intersect_ranges(&get_stated_range_ms(entry), &filter.range_ms).is_empty()
                    };
                    Some(EndedRecord {
                        id: hex::encode(record.id()),
                        end_ms,
                        successor_id: hex::encode(successor_id),
                        kind: get_effect_name(&target.entry.effect),
                        is_successor_outside: is_stated(target.entry)
                            && !is_stated(registry.get_record(&successor_id)?.get_series_entry()?),
                    })
                }),
        );
    }
    records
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

/// Lists the entries in force that concern a time in `range` at which its sensor has their site.
fn list_entries(registry: &Registry, range: SensorRange) -> Vec<EffectiveEntry<'_>> {
    let succession = Succession::new(registry, range.sensor);
    let mut entries = SensorSeries::new(registry, range.sensor).entries().to_vec();
    entries.retain(|item| {
        let target = (registry.get_record(&item.id)).and_then(|it| registry.get_series_target(it));
        let concerned_ms = target.map_or(0..0, |it| succession.get_concerned_range_ms(&it));
        let concerned_ms = intersect_ranges(&concerned_ms, &(range.from_ms..range.to_ms));
        list_descriptions(registry, range.sensor).any(|(range_ms, description)| {
            description.site == item.entry.site
                && !intersect_ranges(&range_ms, &concerned_ms).is_empty()
        })
    });
    entries
}

/// Describes how the series records that concern `range` differ between an exhibit's registry and a newer one.
/// Ratings and shifts differ only if they give other values.
pub fn list_series_changes(registries: [&Registry; 2], range: SensorRange) -> BTreeSet<String> {
    let ([registry, newer], sensor) = (registries, range.sensor);
    let mut entries = registries.map(|registry| list_entries(registry, range));
    let mut ignore_entries = |is_ignored: &dyn Fn(&EffectiveEntry<'_>) -> bool| {
        (entries.iter_mut()).for_each(|entries| entries.retain(|entry| !is_ignored(entry)));
    };
    let [before, after] = registries.map(|it| SensorSeries::new(it, sensor));
    let definition = registry.get_sensor(sensor);
    // A migration exchanges copies for their originals, which is no change if the rows stay the same.
    let is_migrated = |entry: &EffectiveEntry<'_>| {
        newer.is_series_record_migrated(entry.id) && !registry.is_series_record_migrated(entry.id)
    };
    if (before.entries().iter().chain(after.entries())).any(is_migrated) {
        let start_ms = definition.map_or(0, |it| it.installed_at_ms);
        let end_ms = newer.get_end_of_service_ms(sensor).unwrap_or(u64::MAX);
        let range_ms = range.from_ms.max(start_ms)..range.to_ms.min(end_ms);
        if before.find_first_difference(&after, range_ms).is_none() {
            ignore_entries(&is_migrated);
        }
    }
    let [before, after] = [before, after].map(SensorSeries::without_annotations);
    if (before.find_first_difference(&after, range.from_ms..range.to_ms)).is_none() {
        ignore_entries(&|item| is_rating_or_shift(&item.entry.effect));
    }
    let ids = (entries.each_ref()).map(|entries| Vec::from_iter(entries.iter().map(|it| it.id)));
    let mut changes = BTreeSet::new();
    for (index, state) in [(0, "is no longer in force"), (1, "has been added")] {
        let (succession, other_ids) = (
            Succession::new(registries[index], sensor),
            BTreeSet::from_iter(&ids[1 - index]),
        );
        for entry in entries[index]
            .iter()
            .filter(|it| !other_ids.contains(&it.id))
        {
            let is_ended = |id: &&Hash| {
                index == 1 && succession.find_end(id).is_some_and(|it| it.1 == entry.id)
            };
            let ended = (ids[index].iter().filter(is_ended))
                .map(|id| format!(", and ends record {:.12}", hex::encode(id)));
            changes.insert(format!(
                "{} {state}{}",
                describe_entry(entry),
                String::from_iter(ended)
            ));
        }
    }
    if changes.is_empty() && ids[0] != ids[1] {
        changes.insert(format!(
            "the ratings and annotations of sensor {:?} have another stored order",
            definition.map_or("", |it| &it.name)
        ));
    }
    changes
}

//! Which rating or shift ends which, and so which timestamps a series record concerns.

use std::collections::BTreeSet;
use std::ops::Range;

use pastnet_evidence::{Hash, Registry, SeriesEffect, SeriesEntry, SeriesTarget};
use pastnet_protocol::SensorId;

/// Returns the id of the variable of `target`, or the name of a derived one.
pub fn get_variable_key<'a>(target: &SeriesTarget<'a>) -> &'a str {
    target.variable_id.unwrap_or(&target.entry.variable)
}

/// Returns whether `effect` is a rating or a shift, which ends earlier ones.
pub fn is_rating_or_shift(effect: &SeriesEffect) -> bool {
    matches!(effect, SeriesEffect::Rating(_) | SeriesEffect::Shift(_))
}

/// Returns the timestamps that `entry` states. A meter change lasts 1 ms.
pub fn get_stated_range_ms(entry: &SeriesEntry) -> Range<u64> {
    match entry.effect {
        SeriesEffect::MeterChange { .. } => entry.from_ms..entry.from_ms.saturating_add(1),
        _ => entry.from_ms..entry.to_ms.unwrap_or(u64::MAX),
    }
}

/// Returns whether the start of `later` ends `earlier`, if it is stored later or starts later.
pub fn can_supersede(later: &SeriesTarget<'_>, earlier: &SeriesTarget<'_>) -> bool {
    use SeriesEffect::{Rating, Shift};
    let has_same_stage = get_variable_key(later) == get_variable_key(earlier);
    later.site_id == earlier.site_id
        && later.entry.from_ms >= earlier.entry.from_ms
        && match (&later.entry.effect, &earlier.entry.effect) {
            (Rating(left), Rating(right)) => left.variable == right.variable,
            (Rating(_), Shift(_)) => has_same_stage && later.entry.from_ms > earlier.entry.from_ms,
            (Shift(_), Shift(_)) => has_same_stage,
            _ => false,
        }
}

/// Returns the time at which another of `targets` ends the one at `index` before its stated end, and the
/// index of that other one. `targets` are in force, and in stored order.
pub fn find_successor(targets: &[SeriesTarget<'_>], index: usize) -> Option<(u64, usize)> {
    let target = &targets[index];
    let is_rating = |it: &SeriesTarget<'_>| matches!(it.entry.effect, SeriesEffect::Rating(_));
    // A rating ends a shift only for its own derived variable, so the others keep the shift.
    let shifted_ratings = targets.iter().enumerate().filter(|(_, other)| {
        matches!(target.entry.effect, SeriesEffect::Shift(_))
            && is_rating(other)
            && (other.site_id, get_variable_key(other))
                == (target.site_id, get_variable_key(target))
            && other.entry.from_ms <= target.entry.from_ms
    });
    let rated_end_ms = (shifted_ratings.map(|(index, _)| get_applied_range_ms(targets, index).end))
        .max()
        .unwrap_or(0);
    let successors = targets.iter().enumerate().filter(|(other_index, other)| {
        can_supersede(other, target)
            && (other.entry.from_ms, *other_index) > (target.entry.from_ms, index)
    });
    let ends = successors.map(|(index, other)| match is_rating(other) {
        true => (other.entry.from_ms.max(rated_end_ms), index),
        false => (other.entry.from_ms, index),
    });
    (ends.min()).filter(|(end_ms, _)| *end_ms < get_stated_range_ms(target.entry).end)
}

/// Returns the timestamps to which the one of `targets` at `index` applies. See [`find_successor`].
pub fn get_applied_range_ms(targets: &[SeriesTarget<'_>], index: usize) -> Range<u64> {
    let Range { start, end } = get_stated_range_ms(targets[index].entry);
    start..find_successor(targets, index).map_or(end, |(end_ms, _)| end_ms)
}

/// The ratings and shifts in force for the stages that one sensor measures.
pub struct Succession<'a> {
    ids: Vec<Hash>,
    targets: Vec<SeriesTarget<'a>>,
    successors: Vec<Option<(u64, usize)>>,
}

impl<'a> Succession<'a> {
    pub fn new(registry: &'a Registry, sensor: SensorId) -> Self {
        let is_measured = |target: &SeriesTarget<'a>| {
            registry.list_sensor_versions(sensor).any(|(_, it)| {
                (target.find_names(it))
                    .is_some_and(|(_, name)| it.variables.iter().any(|other| other.name == name))
            })
        };
        let (mut ids, mut targets, mut seen_ids) = (Vec::new(), Vec::new(), BTreeSet::new());
        for stored in registry.list_series_records(sensor) {
            if stored.is_in_force()
                && is_rating_or_shift(&stored.entry.effect)
                && let Some(target) = registry.get_series_target(stored.record)
                && is_measured(&target)
                && seen_ids.insert(stored.record.id())
            {
                ids.push(stored.record.id());
                targets.push(target);
            }
        }
        Self {
            successors: Vec::from_iter((0..ids.len()).map(|it| find_successor(&targets, it))),
            ids,
            targets,
        }
    }

    /// Iterates over the ids of the records in stored order, each with the timestamps to which it applies.
    pub fn list_applied_ranges(&self) -> impl Iterator<Item = (Hash, Range<u64>)> {
        (self.ids.iter().zip(&self.targets).zip(&self.successors)).map(|((id, target), end)| {
            let range_ms = get_stated_range_ms(target.entry);
            (*id, range_ms.start..end.map_or(range_ms.end, |it| it.0))
        })
    }

    /// Returns the time at which a record ends the record `id` before its stated end, and the id of that record.
    pub fn find_end(&self, id: &Hash) -> Option<(u64, Hash)> {
        let (end_ms, index) = self.successors[self.ids.iter().position(|other| other == id)?]?;
        Some((end_ms, self.ids[index]))
    }

    /// Returns the timestamps whose rows can depend on whether `target` is in force: its stated range,
    /// extended to the stated end of each record that it ends, or would end.
    pub fn get_concerned_range_ms(&self, target: &SeriesTarget<'_>) -> Range<u64> {
        let range_ms = get_stated_range_ms(target.entry);
        let ended = (self.targets.iter().zip(&self.successors)).filter(|(other, successor)| {
            can_supersede(target, other) && successor.is_none_or(|it| range_ms.start <= it.0)
        });
        let ends_ms = ended.map(|(other, _)| get_stated_range_ms(other.entry).end);
        range_ms.start..ends_ms.fold(range_ms.end, u64::max)
    }
}

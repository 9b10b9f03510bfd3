//! The records in force of one site, and what makes them ambiguous.

use std::collections::BTreeSet;
use std::ops::Range;

use pastnet_evidence::{Record, Registry, SeriesEffect, SeriesEntry, SeriesTarget};
use pastnet_rows::succession::{self, get_stated_range_ms, get_variable_key, is_rating_or_shift};
use pastnet_rows::{are_units_equal, intersect_ranges};

use super::SiteDirectory;

/// Returns whether `effect` is a shift or an offset other than 0, which has the unit of its variable.
pub(super) fn has_unit(effect: &SeriesEffect) -> bool {
    matches!(effect, SeriesEffect::Shift(number) | SeriesEffect::Offset(number) if number.mantissa != 0)
}

/// Names `record`, which has `entry`, for a message.
pub(super) fn describe_record(record: &Record, entry: &SeriesEntry) -> String {
    let kind = match entry.effect {
        SeriesEffect::Rating(_) => "rating",
        SeriesEffect::Shift(_) => "shift",
        SeriesEffect::Offset(_) => "offset",
        SeriesEffect::MeterChange { .. } => "meter change",
        _ => "annotation",
    };
    let id = hex::encode(&record.id()[..6]);
    format!(
        "{kind} {id} of {:?} at site {:?}",
        entry.variable, entry.site
    )
}

/// The records of a site that are in force, or await their attestation.
pub(super) struct SiteRecords<'a> {
    directory: &'a SiteDirectory<'a>,
    /// In stored order. An entry that is about to be signed has no record.
    pub items: Vec<(Option<&'a Record>, SeriesTarget<'a>)>,
}

impl<'a> SiteRecords<'a> {
    pub fn new(directory: &'a SiteDirectory<'a>, site_id: &str) -> Self {
        let registry = directory.registry;
        let records = registry.list_expected_site_records(site_id).into_iter();
        let items = (records.filter(|stored| stored.is_in_force())).filter_map(|stored| {
            Some((
                Some(stored.record),
                registry.get_series_target(stored.record)?,
            ))
        });
        Self {
            directory,
            items: items.collect(),
        }
    }

    pub fn list_records(&self) -> impl Iterator<Item = (&'a Record, &SeriesTarget<'a>)> {
        (self.items.iter()).filter_map(|(record, target)| Some(((*record)?, target)))
    }

    /// Returns the timestamps that `target` applies to, until its end or the entry that supersedes it.
    pub fn get_applied_range_ms(&self, target: &SeriesTarget<'_>) -> Range<u64> {
        if !is_rating_or_shift(&target.entry.effect) {
            return get_stated_range_ms(target.entry);
        }
        let mut targets =
            Vec::from_iter(self.items.iter().map(|(_, other)| *other).filter(|other| {
                is_rating_or_shift(&other.entry.effect)
                    && get_variable_key(other) == get_variable_key(target)
            }));
        let index = (targets.iter()).position(|other| std::ptr::eq(other.entry, target.entry));
        let index = index.unwrap_or_else(|| {
            targets.push(*target);
            targets.len() - 1
        });
        succession::get_applied_range_ms(&targets, index)
    }

    /// Returns the units of the measured and derived values that `target` applies to.
    pub fn list_units(&self, target: &SeriesTarget<'a>) -> BTreeSet<&'a str> {
        let applied_ms = self.get_applied_range_ms(target);
        let overlaps = |range_ms: &Range<u64>| !intersect_ranges(range_ms, &applied_ms).is_empty();
        let (mut units, mut is_derived) = (BTreeSet::new(), false);
        for placement in self.directory.list_placements(target.site_id) {
            let end_ms = self
                .directory
                .registry
                .get_end_of_service_ms(placement.sensor);
            if let Some((_, name)) = target.find_names(placement.description)
                && target.has_device(placement.sensor)
                && overlaps(&intersect_ranges(
                    &placement.range_ms,
                    &(0..end_ms.unwrap_or(u64::MAX)),
                ))
            {
                match placement
                    .description
                    .variables
                    .iter()
                    .find(|it| it.name == name)
                {
                    Some(variable) => drop(units.insert(variable.unit.as_str())),
                    None => is_derived = true,
                }
            }
        }
        // A range before the first installation has no values, and takes the oldest device's unit.
        if units.is_empty() && !is_derived {
            let placements = self.directory.list_placements(target.site_id).iter();
            let mut oldest_units = placements
                .filter(|it| applied_ms.end <= it.range_ms.start)
                .filter_map(|it| {
                    let (_, name) = target.find_names(it.description)?;
                    Some(
                        it.description
                            .variables
                            .iter()
                            .find(|it| it.name == name)?
                            .unit
                            .as_str(),
                    )
                });
            units.extend(oldest_units.next().filter(|_| target.unit.is_none()));
            is_derived = units.is_empty();
        }
        for (_, other) in self.items.iter().filter(|_| is_derived) {
            if let SeriesEffect::Rating(rating) = &other.entry.effect
                && rating.variable == target.entry.variable
                && overlaps(&self.get_applied_range_ms(other))
            {
                units.insert(&rating.unit);
            }
        }
        units
    }

    /// Describes each shift or offset that covers values in another unit than its own.
    fn list_unit_conflicts(&self) -> impl Iterator<Item = String> {
        let records = self
            .list_records()
            .filter(|(_, target)| has_unit(&target.entry.effect));
        records.filter_map(|(record, target)| {
            let units = self.list_units(target);
            let unit = target.unit.or(units.first().copied())?;
            let other = units.iter().find(|other| !are_units_equal(other, unit))?;
            Some(format!(
                "the {} is in {unit:?}, and covers values in {other:?}; each of the units needs a record \
                 with a range of its own. To end one that is in force, add a shift of 0 with `--from now`, \
                 or `pastnet withdraw` it and add it again with --to",
                describe_record(record, target.entry)
            ))
        })
    }
}

impl SiteDirectory<'_> {
    /// Describes what makes the records of `site_ids` ambiguous, with the remedy.
    pub(super) fn list_conflicts(&self, site_ids: &BTreeSet<String>) -> BTreeSet<String> {
        let mut conflicts = BTreeSet::new();
        for site_id in site_ids {
            if self.registry.list_site_records(site_id).next().is_none() {
                continue;
            }
            conflicts.extend(SiteRecords::new(self, site_id).list_unit_conflicts());
        }
        conflicts
    }

    /// Describes the sites whose name and id a race with a rename has separated.
    fn list_name_conflicts(&self, site_ids: &BTreeSet<String>) -> BTreeSet<String> {
        let mut conflicts = BTreeSet::new();
        for site_id in site_ids {
            let placements = self.list_placements(site_id).iter();
            let names = BTreeSet::from_iter(placements.map(|it| it.description.site.as_str()));
            if names.len() > 1 {
                conflicts.insert(format!(
                    "one site has the names {names:?}, because a device joined it during its rename; give \
                     that device the new name with `pastnet add --update --correct-past`"
                ));
            }
            for name in names
                .into_iter()
                .filter(|name| self.list_name_ids(name).len() > 1)
            {
                conflicts.insert(format!(
                    "two sites have the name {name:?}, because a device got it during a rename; with \
                     `pastnet add --update --correct-past`, give that device an unused site and then this one"
                ));
            }
        }
        conflicts
    }
}

/// Describes what only an operator can resolve at the sites with `site_ids`.
pub fn list_site_conflicts(
    directory: &SiteDirectory<'_>,
    site_ids: &BTreeSet<String>,
) -> BTreeSet<String> {
    let mut conflicts = directory.list_conflicts(site_ids);
    conflicts.extend(directory.list_name_conflicts(site_ids));
    conflicts
}

/// Fails with `conflicts`, unless there are none.
pub fn require_no_conflicts<'a>(
    conflicts: impl IntoIterator<Item = &'a String>,
) -> anyhow::Result<()> {
    let messages = Vec::from_iter(conflicts.into_iter().map(String::as_str));
    anyhow::ensure!(messages.is_empty(), "{}", messages.join("\n"));
    Ok(())
}

/// Describes the records in force whose site or variable no device has.
pub fn describe_unused_records(registry: &Registry) -> BTreeSet<String> {
    let directory = SiteDirectory::new(registry);
    let mut descriptions = BTreeSet::new();
    for site_id in registry.list_series_site_ids() {
        let records = SiteRecords::new(&directory, site_id);
        let derived = BTreeSet::from_iter(records.items.iter().filter_map(|(_, target)| {
            match &target.entry.effect {
                SeriesEffect::Rating(rating) => Some(rating.variable.as_str()),
                _ => None,
            }
        }));
        for (record, target) in records.list_records() {
            let is_used = directory.list_placements(site_id).iter().any(|placement| {
                target.has_device(placement.sensor)
                    && target
                        .find_names(placement.description)
                        .is_some_and(|(_, name)| {
                            derived.contains(name)
                                || placement
                                    .description
                                    .variables
                                    .iter()
                                    .any(|it| it.name == name)
                        })
            });
            if !is_used {
                descriptions.insert(describe_record(record, target.entry));
            }
        }
    }
    descriptions
}

//! Decides whether an amendment renames a site or a variable, which keeps its id, or moves readings to another.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, ensure};
use pastnet_evidence::{
    FieldValue, RecordBody, Registry, Sensor, SensorAmendment, SeriesEffect, SeriesTarget,
};
use pastnet_protocol::SensorId;
use pastnet_rows::{
    are_stage_units_compatible, are_units_equal, has_same_register, intersect_ranges,
};

use super::directory::{AmendedSensors, find_unused_id, list_placements};
use super::records::{SiteRecords, describe_record, has_unit};
use super::{SiteDirectory, require_no_conflicts};
use crate::ChangeBuilder;

/// New field values, by `corrected_from_ms` and sensor.
pub type SensorAmendments = BTreeMap<Option<u64>, BTreeMap<SensorId, Vec<FieldValue>>>;

/// Applies `amendments` to the descriptions of their sensors. Those that correct nothing start at `now_ms`.
fn apply_amendments(
    registry: &Registry,
    amendments: &SensorAmendments,
    now_ms: u64,
) -> AmendedSensors {
    let mut amended = AmendedSensors::new();
    for (corrected_from_ms, sensors) in amendments {
        let from_ms = corrected_from_ms.unwrap_or(now_ms);
        for (id, values) in sensors {
            let descriptions = amended.entry(*id).or_insert_with(|| {
                Vec::from_iter(
                    list_placements(registry, *id).map(|it| (it.range_ms, it.description.clone())),
                )
            });
            for (range_ms, old) in std::mem::take(descriptions) {
                let mut new = old.clone();
                for value in values {
                    new.replace_field(value.clone());
                }
                descriptions.push((intersect_ranges(&range_ms, &(0..from_ms)), old));
                descriptions.push((intersect_ranges(&range_ms, &(from_ms..u64::MAX)), new));
            }
            descriptions.retain(|(range_ms, _)| !range_ms.is_empty());
        }
    }
    amended
}

/// The description of a sensor in `range_ms`, before and after the amendments.
struct Transition<'a> {
    sensor: SensorId,
    range_ms: Range<u64>,
    old: &'a Sensor,
    new: &'a Sensor,
}

/// Returns the transitions of the devices that have a site of `amended` before or after.
fn list_transitions<'a>(
    directory: &SiteDirectory<'a>,
    amended: &'a AmendedSensors,
) -> Vec<Transition<'a>> {
    let (mut transitions, mut site_ids) = (Vec::new(), BTreeSet::new());
    for (sensor, descriptions) in amended {
        for (range_ms, new) in descriptions {
            if let Some(old) = directory.registry.get_sensor_at(*sensor, range_ms.start) {
                site_ids.extend(
                    directory
                        .list_name_ids(&new.site)
                        .iter()
                        .copied()
                        .chain([old.get_site_id()]),
                );
                transitions.push(Transition {
                    sensor: *sensor,
                    range_ms: range_ms.clone(),
                    old,
                    new,
                });
            }
        }
    }
    let placements = site_ids
        .into_iter()
        .flat_map(|id| directory.list_placements(id));
    transitions.extend(
        placements
            .filter(|it| !amended.contains_key(&it.sensor))
            .map(|it| Transition {
                sensor: it.sensor,
                range_ms: it.range_ms.clone(),
                old: it.description,
                new: it.description,
            }),
    );
    transitions
}

/// Returns by new name the id that is renamed to it. `labels` has the old id, the old name and the new name
/// of all readings. A rename gives all readings of one id, and no others, a name that was unused.
fn find_renames<'a>(
    labels: impl Iterator<Item = (&'a str, &'a str, &'a str)>,
) -> BTreeMap<&'a str, (&'a str, &'a str)> {
    let (mut new_names, mut old_ids) = (
        BTreeMap::<_, BTreeSet<_>>::new(),
        BTreeMap::<_, BTreeMap<_, _>>::new(),
    );
    let mut old_names = BTreeSet::new();
    for (id, old_name, new_name) in labels {
        new_names.entry(id).or_default().insert(new_name);
        old_ids.entry(new_name).or_default().insert(id, old_name);
        old_names.insert(old_name);
    }
    let renames = old_ids.into_iter().filter_map(|(name, mut ids)| {
        let (id, old_name) = ids.pop_first()?;
        (ids.is_empty() && new_names[id].len() == 1 && !old_names.contains(name))
            .then_some((name, (id, old_name)))
    });
    renames.collect()
}

/// Returns the id of `name` after `renames`. `previous_id` is its id without them, and `is_used` tells
/// the ids that readings had before.
fn choose_id(
    name: &str,
    renames: &BTreeMap<&str, (&str, &str)>,
    previous_id: String,
    is_used: impl Fn(&str) -> bool,
) -> String {
    match renames.get(name) {
        Some((id, _)) => (*id).to_owned(),
        None if renames.values().any(|(id, _)| *id == previous_id) => find_unused_id(name, is_used),
        None => previous_id,
    }
}

/// Amendments with the ids of their names, and the links that they need.
pub struct SiteAmendment {
    amendments: SensorAmendments,
    links: Vec<RecordBody>,
    renames: BTreeSet<String>,
}

impl SiteAmendment {
    /// Fails if `amendments` give a shift or an offset values in another unit. Unless `keeps_records`, it
    /// also fails if they take readings from a record, or change the meaning of its numbers.
    pub fn plan(
        registry: &Registry,
        amendments: &SensorAmendments,
        now_ms: u64,
        keeps_records: bool,
    ) -> Result<Self> {
        let directory = SiteDirectory::new(registry);
        let is_correction = amendments.keys().any(Option::is_some);
        let mut plan = Self {
            amendments: amendments.clone(),
            links: Vec::new(),
            renames: BTreeSet::new(),
        };
        plan.add_ids(&directory, now_ms, is_correction);
        let amended = apply_amendments(registry, &plan.amendments, now_ms);
        let mut transitions = list_transitions(&directory, &amended);
        transitions.retain(|it| {
            (&it.old.site, &it.old.variables, &it.old.ids)
                != (&it.new.site, &it.new.variables, &it.new.ids)
        });

        let moves = || {
            transitions
                .iter()
                .filter(|it| it.old.get_site_id() != it.new.get_site_id())
        };
        directory.require_migrated(&moves().map(|it| it.new.get_site_id().to_owned()).collect())?;
        let site_ids = transitions
            .iter()
            .flat_map(|it| [it.old, it.new])
            .map(|it| it.get_site_id().to_owned());
        let site_ids = BTreeSet::from_iter(site_ids);
        let result = SiteDirectory::with_amendments(registry, &amended);
        require_no_conflicts(
            result
                .list_conflicts(&site_ids)
                .difference(&directory.list_conflicts(&site_ids)),
        )?;

        let mut problems = BTreeSet::new();
        for transition in &transitions {
            let records = SiteRecords::new(&directory, transition.old.get_site_id());
            for (record, target) in records.list_records() {
                let applied_ms = records.get_applied_range_ms(target);
                if is_device_concerned(registry, target, transition.sensor)
                    && !intersect_ranges(&transition.range_ms, &applied_ms).is_empty()
                    && let Some(text) =
                        describe_problem(&directory, &records, target, transition, is_correction)
                {
                    problems.insert(format!(
                        "the {} {text}",
                        describe_record(record, target.entry)
                    ));
                }
            }
        }
        ensure!(
            keeps_records || problems.is_empty(),
            "this amendment changes the meaning of records in force:\n{}\n\
             To rename a site or a variable with its records, pass --correct-past with all its sensors \
             and a name that is not in use. Otherwise `pastnet withdraw` these records and add them \
             again afterwards, or pass --keep-records if their names, numbers and units are right as signed",
            Vec::from_iter(problems).join("\n")
        );
        plan.links = result.list_missing_links(&site_ids);
        Ok(plan)
    }

    /// Appends to the amendments each id that the names alone would not give.
    fn add_ids(&mut self, directory: &SiteDirectory<'_>, now_ms: u64, is_correction: bool) {
        let registry = directory.registry;
        let amended = apply_amendments(registry, &self.amendments, now_ms);
        let transitions = list_transitions(directory, &amended);
        let labels = (transitions.iter()).map(|it| {
            (
                it.old.get_site_id(),
                it.old.site.as_str(),
                it.new.site.as_str(),
            )
        });
        let mut site_renames = find_renames(labels);
        // A site that has lost its last device still exists through its records.
        site_renames.retain(|name, (id, _)| {
            let other_id = directory.choose_site_id(name);
            is_correction
                && (other_id == *id || SiteRecords::new(directory, &other_id).items.is_empty())
        });
        let get_site_id = |name: &str| {
            let is_used = |id: &str| directory.is_site_id_used(id);
            choose_id(name, &site_renames, directory.choose_site_id(name), is_used)
        };
        let mut variable_labels = BTreeMap::<&str, Vec<_>>::new();
        for Transition { old, new, .. } in &transitions {
            if is_correction && get_site_id(&new.site) == old.get_site_id() {
                let names = old.variables.iter().zip(&*new.variables).enumerate();
                (variable_labels.entry(old.get_site_id()).or_default()).extend(names.map(
                    |(channel, (from, to))| (old.get_variable_id(channel), &*from.name, &*to.name),
                ));
            }
        }
        let variable_renames = BTreeMap::from_iter(
            (variable_labels.into_iter())
                .map(|(site_id, labels)| (site_id, find_renames(labels.into_iter()))),
        );
        let no_renames = BTreeMap::new();
        for (corrected_from_ms, sensors) in &mut self.amendments {
            let from_ms = corrected_from_ms.unwrap_or(now_ms);
            for (sensor, values) in sensors {
                let Some((_, new)) = amended[sensor]
                    .iter()
                    .find(|(range_ms, _)| from_ms < range_ms.end)
                else {
                    continue;
                };
                if !values
                    .iter()
                    .any(|it| matches!(it, FieldValue::Site(_) | FieldValue::Variable(..)))
                {
                    continue;
                }
                let is_moved = values.iter().any(|it| matches!(it, FieldValue::Site(_)));
                let site_id = match is_moved || new.ids.site.is_none() {
                    true => get_site_id(&new.site),
                    false => new.get_site_id().to_owned(),
                };
                let renames = variable_renames
                    .get(site_id.as_str())
                    .unwrap_or(&no_renames);
                for (variable, channel) in new.variables.iter().zip(0u8..) {
                    let is_used = |id: &str| {
                        directory
                            .list_variables(&site_id)
                            .any(|(_, other)| other == id)
                    };
                    let previous_id = directory.choose_variable_id(&site_id, &variable.name);
                    let id = choose_id(&variable.name, renames, previous_id, is_used);
                    if id != new.get_variable_id(channel.into()) {
                        values.push(FieldValue::VariableId(channel, id));
                    }
                    if let Some((_, old_name)) = renames.get(variable.name.as_str()) {
                        let (name, site) = (&variable.name, &new.site);
                        self.renames.insert(format!(
                            "variable {old_name:?} of site {site:?} to {name:?}"
                        ));
                    }
                }
                if is_moved && site_id != new.site {
                    values.push(FieldValue::SiteId(site_id));
                }
            }
        }
        (self.renames).extend(
            site_renames
                .iter()
                .map(|(name, (_, old_name))| format!("site {old_name:?} to {name:?}")),
        );
    }

    /// Describes each rename, such as `site "a" to "b"`.
    pub fn list_renames(&self) -> impl Iterator<Item = &String> {
        self.renames.iter()
    }
}

/// Returns whether the record `target` names `sensor`, or is a counter's fact that `sensor` inherits from a
/// logger that it replaces.
fn is_device_concerned(registry: &Registry, target: &SeriesTarget<'_>, sensor: SensorId) -> bool {
    let mut visited = BTreeSet::new();
    let find_predecessor = |id: &SensorId| {
        let is_inherited = match target.entry.effect {
            SeriesEffect::MeterChange { .. } => true,
            SeriesEffect::Counter(_) => has_same_register(registry, *id),
            _ => false,
        };
        (registry.get_sensor(*id)?.predecessor).filter(|_| is_inherited && visited.insert(*id))
    };
    std::iter::successors(Some(sensor), find_predecessor).any(|id| target.has_device(id))
}

/// Describes how `transition` takes readings from the record `target`, or changes its meaning.
fn describe_problem(
    directory: &SiteDirectory<'_>,
    records: &SiteRecords<'_>,
    target: &SeriesTarget<'_>,
    Transition { old, new, .. }: &Transition<'_>,
    is_correction: bool,
) -> Option<String> {
    let find_channel = |target: &SeriesTarget<'_>, description: &Sensor| {
        let (_, name) = target.find_names(description)?;
        description.variables.iter().position(|it| it.name == name)
    };
    let own_channel = find_channel(target, old);
    let mut stages = records.items.iter().filter(|(_, other)| {
        matches!(&other.entry.effect, SeriesEffect::Rating(it) if it.variable == target.entry.variable)
    });
    let channel =
        own_channel.or_else(|| stages.find_map(|(_, rating)| find_channel(rating, old)))?;
    let (old_variable, new_variable) = (&old.variables[channel], &new.variables[channel]);
    let is_moved = old.get_site_id() != new.get_site_id();
    // A new name can be that of the same place. An existing site is another place.
    if is_moved && !is_correction && directory.find_site_id(&new.site).is_some() {
        return None;
    }
    if is_moved || own_channel.is_some() && find_channel(target, new) != own_channel {
        return Some(format!(
            "would not apply to the readings of {:?} at site {:?}",
            new_variable.name, new.site
        ));
    }
    let (old_unit, new_unit) = (&old_variable.unit, &new_variable.unit);
    let has_other_unit = own_channel.is_some() && !are_units_equal(old_unit, new_unit);
    match &target.entry.effect {
        // A rating derives nothing from a sensor that measures its derived variable.
        SeriesEffect::Rating(rating)
            if [old, new].map(|it| it.variables.iter().any(|it| it.name == rating.variable))
                == [false, true] =>
        {
            Some(format!(
                "derives {:?}, which would be a measured variable",
                rating.variable
            ))
        }
        // A rating takes the stage's unit by default, so it can have the mistyped one.
        SeriesEffect::Rating(rating)
            if has_other_unit
                && (!are_stage_units_compatible(new_unit, &rating.stage_unit)
                    || is_correction && are_units_equal(old_unit, &rating.stage_unit)) =>
        {
            Some(format!(
                "has stages in {:?}, and the variable's unit would be {new_unit:?}",
                rating.stage_unit
            ))
        }
        effect
            if has_other_unit
                && (has_unit(effect)
                    || matches!(effect, SeriesEffect::MeterChange { last: Some(_), .. })) =>
        {
            Some(format!(
                "was signed for values in {old_unit:?}, and would be read in {new_unit:?}"
            ))
        }
        _ => None,
    }
}

impl ChangeBuilder {
    /// Signs the amendments of `plan`, with their device lists and links. A correction needs the root key.
    pub fn amend_sites(&mut self, plan: SiteAmendment, reason: &str) -> Result<()> {
        for (corrected_from_ms, sensors) in plan.amendments {
            let amendments =
                (sensors.into_iter()).map(|(sensor, changes)| SensorAmendment { sensor, changes });
            self.amend_sensors(amendments.collect(), corrected_from_ms, reason)?;
        }
        self.add_records(plan.links)
    }
}

//! Keeps the readings and the physical meaning of ratings, shifts and annotations through amendments.
//!
//! An entry names its site and variable, and its numbers have the variable's unit. Amendments change all three.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, ensure};
use pastnet_evidence::{FieldValue, Record, Registry, SeriesEffect, SeriesEntry, Variable};
use pastnet_protocol::SensorId;
use pastnet_rows::{are_stage_units_compatible, intersect_ranges};

use crate::change::ChangeBuilder;
use crate::series::list_selected_records;
use crate::site_series::{
    AmendedSensors, OverruledRatings, SiteSeries, are_equivalent, are_units_equal, depends_on_unit,
    describe_record, list_installed_descriptions, require_no_conflicts,
};
use crate::void_series::list_site_void_copies;

/// New field values, by `corrected_from_ms` and sensor.
pub type SensorAmendments = BTreeMap<Option<u64>, BTreeMap<SensorId, Vec<FieldValue>>>;

/// A site and a variable.
type SeriesName = (String, String);

/// The labels of one channel in `range_ms`, before and after the amendments.
struct Transition {
    range_ms: Range<u64>,
    old_site: String,
    old_variable: Variable,
    new_site: String,
    new_variable: Variable,
}

impl Transition {
    fn get_old_name(&self) -> SeriesName {
        (self.old_site.clone(), self.old_variable.name.clone())
    }

    fn get_new_name(&self) -> SeriesName {
        (self.new_site.clone(), self.new_variable.name.clone())
    }
}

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
            let descriptions =
                (amended.entry(*id)).or_insert_with(|| list_installed_descriptions(registry, *id));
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

/// Returns the transitions of every channel of `sensor`, including those that change nothing.
fn list_transitions(
    registry: &Registry,
    amended: &AmendedSensors,
    sensor: SensorId,
) -> Vec<Transition> {
    let descriptions = (amended.get(&sensor).cloned())
        .unwrap_or_else(|| list_installed_descriptions(registry, sensor));
    let mut transitions = Vec::new();
    for (range_ms, new) in descriptions {
        let Some(old) = registry.get_sensor_at(sensor, range_ms.start) else {
            continue;
        };
        let variables = old.variables.iter().zip(&*new.variables);
        transitions.extend(variables.map(|(old_variable, new_variable)| Transition {
            range_ms: range_ms.clone(),
            old_site: old.site.clone(),
            old_variable: old_variable.clone(),
            new_site: new.site.clone(),
            new_variable: new_variable.clone(),
        }));
    }
    transitions
}

/// Returns the new name of `old_name` if it was unused, and if the same readings have it and no others.
/// The same must hold for the site alone, since an existing site is another place.
fn find_new_name(transitions: &[&Transition], old_name: &SeriesName) -> Option<SeriesName> {
    let first = (transitions.iter()).find(|transition| transition.get_old_name() == *old_name)?;
    let new_name = first.get_new_name();
    let is_consistent = |transition: &&Transition| {
        agrees_with_rename(
            (&transition.get_old_name(), &transition.get_new_name()),
            (old_name, &new_name),
        ) && (old_name.0 == new_name.0
            || agrees_with_rename(
                (&transition.old_site, &transition.new_site),
                (&old_name.0, &new_name.0),
            ))
    };
    transitions.iter().all(is_consistent).then_some(new_name)
}

/// Returns whether a reading's old and new label agree with a rename to an unused name.
fn agrees_with_rename<T: PartialEq>((old, new): (&T, &T), (old_name, new_name): (&T, &T)) -> bool {
    (old == old_name) == (new == new_name) && (old != new_name || old_name == new_name)
}

/// Returns whether `sensor` has `site` in a version that no correction in `amendments` replaces.
fn has_uncorrected_site(
    registry: &Registry,
    amendments: &SensorAmendments,
    sensor: SensorId,
    site: &str,
) -> bool {
    let is_other_site = |value: &FieldValue| matches!(value, FieldValue::Site(new) if new != site);
    let corrected_from_ms = (amendments.iter())
        .filter(|(_, sensors)| {
            sensors
                .get(&sensor)
                .into_iter()
                .flatten()
                .any(is_other_site)
        })
        .find_map(|(corrected_from_ms, _)| *corrected_from_ms)
        .unwrap_or(u64::MAX);
    (registry.list_sensor_versions(sensor))
        .any(|(from_ms, version)| version.site == site && from_ms < corrected_from_ms)
}

/// What amendments do to the series records of their sensors.
pub struct SeriesAmendment {
    amended: AmendedSensors,
    /// The sensors that amendments give a site, with the first timestamp of any.
    joining: (Vec<(String, SensorId)>, u64),
    /// The entries that follow a corrected name.
    renames: BTreeMap<SeriesName, SeriesName>,
}

impl SeriesAmendment {
    /// Fails if `amendments` give one entry values in two units, or leave it on no device of its site.
    /// Unless `keeps_records`, it also fails if an entry loses readings that it cannot follow, or if
    /// its numbers get another unit.
    pub fn plan(
        registry: &Registry,
        amendments: &SensorAmendments,
        now_ms: u64,
        keeps_records: bool,
    ) -> Result<Self> {
        let amended = apply_amendments(registry, amendments, now_ms);
        // The amended sensors of each site that they have before or after.
        let mut site_sensors = BTreeMap::<&str, BTreeSet<SensorId>>::new();
        let (mut joining, mut since_ms) = (Vec::new(), u64::MAX);
        for (corrected_from_ms, sensors) in amendments {
            for (id, values) in sensors {
                for (_, description) in registry.list_sensor_versions(*id) {
                    site_sensors
                        .entry(&description.site)
                        .or_default()
                        .insert(*id);
                }
                for value in values {
                    if let FieldValue::Site(site) = value {
                        site_sensors.entry(site).or_default().insert(*id);
                        joining.push((site.clone(), *id));
                        since_ms = since_ms.min(corrected_from_ms.unwrap_or(now_ms));
                    }
                }
            }
        }
        let is_correction = amendments.keys().any(Option::is_some);
        let list_site_transitions = |site: &str| {
            let mut sensors = BTreeSet::from_iter(registry.list_site_sensors(site));
            sensors.extend(site_sensors.get(site).into_iter().flatten());
            let sensors = sensors.into_iter();
            Vec::from_iter(sensors.flat_map(|id| list_transitions(registry, &amended, id)))
        };
        let (mut renames, mut problems) = (BTreeMap::new(), Vec::new());
        let mut orphaned_records = Vec::new();
        for (site, sensors) in &site_sensors {
            let series = SiteSeries::new(registry, site);
            if series.entries.is_empty() {
                continue;
            }
            let transitions = list_site_transitions(site);
            let mut new_sites = BTreeSet::from_iter(transitions.iter().map(|it| &*it.new_site));
            new_sites.remove(site);
            let others = Vec::from_iter(new_sites.into_iter().flat_map(&list_site_transitions));
            let all_transitions = Vec::from_iter(transitions.iter().chain(&others));
            for item in &series.entries {
                let entry = item.entry;
                let old_name = (entry.site.clone(), entry.variable.clone());
                let channels = list_entry_channels(&series, &transitions, entry);
                let new_name = find_entry_name(&all_transitions, &channels, entry)
                    .filter(|new_name| is_correction && *new_name != old_name);
                let applied_ms = series.get_applied_range_ms(entry);
                let mut applied = (channels.iter())
                    .filter(|it| !intersect_ranges(&it.range_ms, &applied_ms).is_empty());
                let problem = applied.find_map(|transition| {
                    describe_unit_change(entry, transition, is_correction).or_else(|| {
                        describe_lost_readings(registry, entry, transition, is_correction)
                            .filter(|_| new_name.is_none())
                    })
                });
                let problem =
                    problem.or_else(|| describe_hidden_rating(entry, &transitions, &applied_ms));
                problems
                    .extend(problem.map(|text| format!("the {} {text}", describe_record(item))));
                renames.extend(new_name.map(|new_name| (old_name, new_name)));
            }
            let previous = series.list_conflicts();
            // A new name would hide that an entry is withdrawn for some devices.
            require_no_conflicts(previous.iter().filter(|conflict| {
                renames
                    .contains_key(&(conflict.entry.site.clone(), conflict.entry.variable.clone()))
            }))?;
            let sensors = Vec::from_iter(sensors.iter().copied());
            let amended_series = SiteSeries::with_amendments(registry, site, &amended, &sensors);
            let conflicts = amended_series.list_conflicts();
            require_no_conflicts(conflicts.iter().filter(|it| !previous.contains(it)))?;

            // A site's entries are read from its devices, so one of them must keep or get each entry.
            let remaining_devices =
                Vec::from_iter(amended_series.devices.iter().filter(|device| {
                    !device.descriptions.is_empty()
                        || has_uncorrected_site(registry, amendments, device.id, site)
                }));
            let mut copies = amended_series.list_missing_copies();
            copies.retain(|(_, devices)| {
                (joining.iter()).any(|(new_site, id)| new_site == site && devices.contains(id))
            });
            for item in &series.entries {
                let entry = item.entry;
                let new_name = renames.get(&(entry.site.clone(), entry.variable.clone()));
                // A meter change describes its device, and is never copied.
                let is_kept = matches!(entry.effect, SeriesEffect::MeterChange { .. })
                    || new_name.is_some_and(|(new_site, _)| new_site != site)
                    || remaining_devices
                        .iter()
                        .any(|device| device.has_entry(entry))
                    || copies.iter().any(|(copy, _)| are_equivalent(copy, entry));
                if !is_kept {
                    let record = describe_record(item);
                    orphaned_records
                        .push(format!("the {record} would be on no sensor of that site"));
                }
            }
        }
        ensure!(
            orphaned_records.is_empty(),
            "this correction removes the last sensor that has these records from their site:\n{}\n\
             If another sensor took the site's readings at that time, correct both sensors in one command. \
             Otherwise `pastnet withdraw` these records, and add them again once the right sensor has \
             the site. To rename a site with its records, correct all its sensors to a name that is not in use",
            orphaned_records.join("\n")
        );
        ensure!(
            keeps_records || problems.is_empty(),
            "this amendment changes the meaning of records in force:\n{}\n\
             To rename a site or a variable with its records, pass --correct-past with all its sensors \
             and a name that is not in use. Otherwise `pastnet withdraw` these records and add them \
             again afterwards, or pass --keep-records if their names, numbers and units are right as signed",
            problems.join("\n")
        );
        Ok(Self {
            amended,
            joining: (joining, since_ms),
            renames,
        })
    }

    /// Iterates over the old and the new site and variable of the records that are signed again.
    pub fn list_renames(&self) -> impl Iterator<Item = (&SeriesName, &SeriesName)> {
        self.renames.iter()
    }
}

/// Returns the transitions of the variable of `entry`, or of the stages that it is derived from.
fn list_entry_channels<'a>(
    series: &SiteSeries<'_>,
    transitions: &'a [Transition],
    entry: &SeriesEntry,
) -> Vec<&'a Transition> {
    let stages = series
        .entries
        .iter()
        .filter_map(|item| match &item.entry.effect {
            SeriesEffect::Rating(rating) if rating.variable == entry.variable => {
                Some(&item.entry.variable)
            }
            _ => None,
        });
    let names = BTreeSet::from_iter(stages.chain([&entry.variable]));
    let is_selected =
        |it: &&Transition| it.old_site == entry.site && names.contains(&it.old_variable.name);
    transitions.iter().filter(is_selected).collect()
}

/// Returns the name under which `entry` applies to the same readings of `channels`, and to no others.
fn find_entry_name(
    transitions: &[&Transition],
    channels: &[&Transition],
    entry: &SeriesEntry,
) -> Option<SeriesName> {
    let mut names = BTreeSet::new();
    for old_name in BTreeSet::from_iter(channels.iter().map(|it| it.get_old_name())) {
        let (site, variable) = find_new_name(transitions, &old_name)?;
        // A derived variable keeps its name.
        names.insert(match old_name.1 == entry.variable {
            true => (site, variable),
            false => (site, entry.variable.clone()),
        });
    }
    names.pop_first().filter(|_| names.is_empty())
}

fn describe_unit_change(
    entry: &SeriesEntry,
    transition: &Transition,
    is_correction: bool,
) -> Option<String> {
    let (old_unit, new_unit) = (&transition.old_variable.unit, &transition.new_variable.unit);
    // A sensor that moves to another site from now on leaves the entry behind.
    let is_kept = is_correction || transition.old_site == transition.new_site;
    if !is_kept
        || transition.old_variable.name != entry.variable
        || are_units_equal(old_unit, new_unit)
    {
        return None;
    }
    match &entry.effect {
        // A rating takes the stage's unit by default, so it can have the mistyped one.
        SeriesEffect::Rating(rating)
            if !are_stage_units_compatible(new_unit, &rating.stage_unit)
                || is_correction && are_units_equal(old_unit, &rating.stage_unit) =>
        {
            Some(format!(
                "has stages in {:?}, and the variable's unit would be {new_unit:?}",
                rating.stage_unit
            ))
        }
        effect if depends_on_unit(effect) => Some(format!(
            "was signed for values in {old_unit:?}, and would be read in {new_unit:?}"
        )),
        _ => None,
    }
}

/// A rating derives nothing from a sensor that measures its derived variable.
fn describe_hidden_rating(
    entry: &SeriesEntry,
    transitions: &[Transition],
    applied_ms: &Range<u64>,
) -> Option<String> {
    let SeriesEffect::Rating(rating) = &entry.effect else {
        return None;
    };
    let is_hiding = |transition: &Transition| {
        transition.new_variable.name == rating.variable
            && transition.old_variable.name != rating.variable
            && !intersect_ranges(&transition.range_ms, applied_ms).is_empty()
    };
    (transitions.iter().any(is_hiding)).then(|| {
        format!(
            "derives {:?}, which would be a measured variable",
            rating.variable
        )
    })
}

fn describe_lost_readings(
    registry: &Registry,
    entry: &SeriesEntry,
    transition: &Transition,
    is_correction: bool,
) -> Option<String> {
    let (old_variable, new_variable) =
        (&transition.old_variable.name, &transition.new_variable.name);
    let is_lost = match transition.old_site == transition.new_site {
        true => old_variable != new_variable && *old_variable == entry.variable,
        // A new name can be that of the same place. An existing site is another place.
        false => is_correction || registry.list_site_sensors(&transition.new_site).is_empty(),
    };
    is_lost.then(|| {
        format!(
            "would not apply to the readings of {new_variable:?} at site {:?}",
            transition.new_site
        )
    })
}

impl ChangeBuilder {
    /// Replaces the records whose site or variable `amendment` renames. Needs the root key.
    pub fn rename_series(&mut self, amendment: &SeriesAmendment, reason: &str) -> Result<()> {
        let registry = &self.change.registry;
        let get_new_name = |entry: &SeriesEntry| {
            (amendment.renames).get(&(entry.site.clone(), entry.variable.clone()))
        };
        let sites = amendment.renames.keys().map(|(site, _)| site);
        let sensors = sites.flat_map(|site| registry.list_site_sensors(site));
        let is_renamed = |entry: &SeriesEntry| get_new_name(entry).is_some();
        let sensors = sensors.collect();
        let overruled = OverruledRatings::new(registry, &sensors);
        let void_copies = list_site_void_copies(registry, &sensors);
        let is_void_copy = |record: &Record| void_copies.iter().any(|(it, _)| it.record == record);
        let (overruled_records, records): (Vec<_>, Vec<_>) =
            (list_selected_records(registry, sensors, is_renamed).into_iter())
                .partition(|(record, _)| overruled.contains_record(record) || is_void_copy(record));
        self.withdraw_records(overruled_records, reason)?;
        for (record, sensors) in records {
            if let Some(entry) = record.get_series_entry()
                && let Some((site, variable)) = get_new_name(entry).cloned()
            {
                let renamed = SeriesEntry {
                    site,
                    variable,
                    ..entry.clone()
                };
                self.rename_series_record((record, sensors), &renamed, reason)?;
            }
        }
        Ok(())
    }

    /// Gives the sensors that `amendment` moves the entries of their new sites.
    pub fn continue_moved_series(&mut self, amendment: &SeriesAmendment) -> Result<()> {
        let (devices, since_ms) = &amendment.joining;
        self.continue_amended_series(devices, *since_ms, &amendment.amended)
    }
}

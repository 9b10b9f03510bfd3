//! Compares an edited table with the registry, and signs the differences.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::{Result, ensure};
use pastnet_deployment::import::{Field, TableColumns};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{Coverage, SensorAmendments, SensorSpec, SiteAmendment, StationSpec};
use pastnet_evidence::{AddressChange, FieldValue, RecordBody, Registry, Sensor, Station};
use pastnet_protocol::{SensorId, StationId};

use crate::addition::{require_distinct_addresses, require_free_metrics_port};
use crate::listed_columns::remove_listed_columns;
use crate::{Addition, Session};

/// Which past readings an update describes.
#[derive(Clone, Copy)]
pub struct Correction {
    pub from_ms: u64,
    /// If false, a field is corrected only where it has had its present value without interruption.
    pub overwrites_amendments: bool,
}

/// One changed field, for the preview.
pub struct Difference {
    /// Such as `sensor "a"`.
    subject: String,
    field: String,
    old_value: String,
    new_value: String,
    /// False for an attribute, which a table can gain without contradicting a definition.
    pub is_contradiction: bool,
    /// The time of the earlier amendment at which a correction starts, instead of its own.
    pub amended_at_ms: Option<u64>,
}

impl fmt::Display for Difference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            subject,
            field,
            old_value,
            new_value,
            ..
        } = self;
        write!(
            formatter,
            "{subject}: {} {old_value:?} -> {new_value:?}",
            field.escape_debug()
        )
    }
}

/// What the rows of existing stations and sensors change. A column that a table lacks changes nothing.
#[derive(Default)]
pub struct Update {
    pub differences: Vec<Difference>,
    /// The number of rows that name an existing station or sensor.
    pub existing_count: usize,
    /// The sensors among them.
    pub existing_sensors: Vec<SensorId>,
    /// The number of fields that are as in the table at present, but not throughout the correction.
    pub kept_count: usize,
    correction: Option<Correction>,
    amendments: SensorAmendments,
    audible_stations: Vec<(SensorId, Vec<StationId>)>,
    address_changes: Vec<AddressChange>,
    stations: Vec<Station>,
}

impl Update {
    /// Iterates over the sensors whose past is corrected, each with the first timestamp and the new values.
    pub fn list_corrections(&self) -> impl Iterator<Item = (SensorId, u64, &[FieldValue])> {
        self.amendments.iter().flat_map(|(from_ms, sensors)| {
            (sensors.iter()).filter_map(|(id, values)| Some((*id, (*from_ms)?, values.as_slice())))
        })
    }

    pub(crate) fn changes_stations(&self) -> bool {
        !self.stations.is_empty() || !self.address_changes.is_empty()
    }

    /// Returns the sites at which the amended sensors have been, and those to which they move.
    pub(crate) fn list_sites(&self, registry: &Registry) -> Vec<String> {
        let mut sites = Vec::new();
        for (id, values) in self.amendments.values().flatten() {
            sites.extend(
                registry
                    .list_sensor_versions(*id)
                    .map(|(_, it)| it.site.clone()),
            );
            sites.extend(values.iter().filter_map(|value| match value {
                FieldValue::Site(site) => Some(site.clone()),
                _ => None,
            }));
        }
        sites
    }

    /// Calls [`SiteAmendment::plan`] for the amendments.
    pub fn plan_series(&self, registry: &Registry, keeps_records: bool) -> Result<SiteAmendment> {
        SiteAmendment::plan(
            registry,
            &self.amendments,
            get_wall_time_ms(),
            keeps_records,
        )
    }

    fn add_difference(
        &mut self,
        subject: &str,
        field: &str,
        old_value: String,
        new_value: String,
    ) -> bool {
        let is_different = old_value != new_value;
        if is_different {
            self.differences.push(Difference {
                subject: subject.to_owned(),
                field: field.to_owned(),
                old_value,
                new_value,
                is_contradiction: !field.starts_with("attribute "),
                amended_at_ms: None,
            });
        }
        is_different
    }

    fn compare_sensor(
        &mut self,
        registry: &Registry,
        id: SensorId,
        spec: &SensorSpec,
        columns: &TableColumns,
    ) -> Result<(), String> {
        let subject = format!("sensor {:?}", spec.name);
        let from_ms = self
            .correction
            .map_or(u64::MAX, |correction| correction.from_ms);
        let mut versions = Vec::from_iter(registry.list_sensor_versions(id));
        versions.drain(..versions.partition_point(|(start_ms, _)| *start_ms <= from_ms) - 1);
        if let Some(field) = find_fixed_difference(versions[versions.len() - 1].1, spec, columns) {
            return Err(format!(
                "{subject}: its {field} cannot be amended; retire it and add a sensor under a new id"
            ));
        }
        let overwrites_amendments = self
            .correction
            .is_some_and(|correction| correction.overwrites_amendments);
        for value in list_field_values(spec, columns) {
            let new_value = value.format_value();
            // The field's values since `from_ms`, each with its first timestamp.
            let mut history = Vec::from_iter(versions.iter().map(|(start_ms, sensor)| {
                let old_value = Sensor::clone(sensor).replace_field(value.clone());
                (
                    *start_ms,
                    old_value
                        .map(|value| value.format_value())
                        .unwrap_or_default(),
                )
            }));
            history.dedup_by(|later, earlier| later.1 == earlier.1);
            let amended_at_ms =
                (history.len() > 1 && !overwrites_amendments).then(|| history[history.len() - 1].0);
            let mut old_values = (history.into_iter()).filter(|(start_ms, old_value)| {
                amended_at_ms <= Some(*start_ms) && *old_value != new_value
            });
            let Some((_, old_value)) = old_values.next() else {
                self.kept_count += usize::from(amended_at_ms.is_some());
                continue;
            };
            self.add_difference(&subject, &value.format_field(), old_value, new_value);
            if let Some(difference) = self.differences.last_mut() {
                difference.amended_at_ms = amended_at_ms;
            }
            let corrected_from_ms = self.correction.map(|_| amended_at_ms.unwrap_or(from_ms));
            let sensors = self.amendments.entry(corrected_from_ms).or_default();
            sensors.entry(id).or_default().push(value);
        }
        Ok(())
    }

    /// Returns an error for each amendment of a retired sensor that a later device of its site would lack.
    /// Only a correction of the past may differ from a later device, and only if that has a row too.
    fn list_unreached_devices(&self, registry: &Registry) -> Vec<String> {
        let listed_sensors = BTreeSet::from_iter(&self.existing_sensors);
        let receives_value = |id: SensorId, sensor: &Sensor, value: &FieldValue| {
            let amended = (self.amendments.values()).filter_map(|sensors| sensors.get(&id));
            let mut sensor = sensor.clone();
            for other in amended.flatten() {
                sensor.replace_field(other.clone());
            }
            let present = sensor.replace_field(value.clone());
            present.map(|it| it.format_value()).unwrap_or_default() == value.format_value()
        };
        let mut errors = Vec::new();
        for (id, values) in self.amendments.values().flatten() {
            let Some(retired) = registry
                .get_sensor(*id)
                .filter(|_| registry.is_sensor_retired(*id))
            else {
                continue;
            };
            for other_id in registry.list_site_sensors(&retired.site) {
                let Some(other) = registry.get_sensor(other_id) else {
                    continue;
                };
                let is_affected = match self.correction {
                    Some(_) => !listed_sensors.contains(&other_id),
                    None => !registry.is_sensor_retired(other_id),
                };
                if !is_affected
                    || other.site != retired.site
                    || other.installed_at_ms <= retired.installed_at_ms
                {
                    continue;
                }
                // A device without a predecessor has channels and a position of its own.
                let is_shared = |value: &&FieldValue| {
                    other.predecessor.is_some()
                        || matches!(value, FieldValue::Site(_) | FieldValue::Attribute(..))
                };
                let mut missed = (values.iter().filter(is_shared))
                    .filter(|value| !receives_value(other_id, other, value));
                errors.extend(missed.next().map(|value| {
                    format!(
                        "sensor {:?} is retired, so its {} would not reach {:?}, a later device of \
                         site {:?}; give that id a row too, with the value that it should have",
                        retired.name,
                        value.format_field().escape_debug(),
                        other.name,
                        retired.site
                    )
                }));
            }
        }
        errors
    }

    fn compare_audible_stations(
        &mut self,
        registry: &Registry,
        coverage: &Coverage,
        id: SensorId,
        spec: &SensorSpec,
    ) {
        let find_station = |name: &String| {
            registry
                .find_station(name)
                .filter(|id| registry.is_station_in_service(*id))
        };
        let Some(stations) = spec
            .audible_stations
            .iter()
            .map(find_station)
            .collect::<Option<Vec<_>>>()
        else {
            return tracing::warn!(
                "the audible stations of sensor {:?} stay as they are, because its row names one that is not in service yet or any more",
                spec.name
            );
        };
        let current = coverage.get_audible_stations(id);
        if stations.is_empty() || BTreeSet::from_iter(&stations) == BTreeSet::from_iter(current) {
            return;
        }
        let names = current
            .iter()
            .map(|id| pastnet_client::get_station_name(registry, *id));
        let subject = format!("sensor {:?}", spec.name);
        self.add_difference(
            &subject,
            "audible stations",
            Vec::from_iter(names).join(";"),
            spec.audible_stations.join(";"),
        );
        // Another machine added the sensor, so this one has no list to contradict.
        if let Some(difference) = self.differences.last_mut() {
            difference.is_contradiction = !current.is_empty();
        }
        self.audible_stations.push((id, stations));
    }

    fn compare_station(&mut self, station: &Station, spec: &StationSpec, columns: &TableColumns) {
        let mut updated = station.clone();
        updated.region = spec.region.clone().unwrap_or(updated.region);
        updated.coordinates = spec.coordinates.or(updated.coordinates);
        if columns.has_field(Field::Reliability) {
            updated.reliability = spec.reliability;
        }
        updated
            .attributes
            .retain(|name, _| !columns.attribute_names.contains(name));
        updated.attributes.extend(spec.attributes.clone());
        let is_redefined = updated != *station;
        if let Some(mut addresses) = spec.addresses.clone() {
            let is_moved = addresses.backhaul != station.backhaul_addresses;
            if !is_moved && !columns.has_field(Field::RadioAddress) {
                addresses.radio = station.radio_address;
            }
            if !is_moved && !columns.has_field(Field::MetricsAddress) {
                addresses.metrics = station.metrics_address;
            }
            updated = updated.with_addresses(addresses);
        }
        let list_fields = |station: &Station| {
            let fields = [
                ("region", station.region.clone()),
                (
                    "coordinates",
                    FieldValue::Coordinates(station.coordinates).format_value(),
                ),
                (
                    "reliability",
                    station
                        .reliability
                        .map(|value| value.to_string())
                        .unwrap_or_default(),
                ),
                ("host", station.backhaul_addresses.join(";")),
                ("radio address", station.radio_address.to_string()),
                ("metrics address", station.metrics_address.to_string()),
            ];
            let attributes = columns.attribute_names.iter().map(|name| {
                (
                    format!("attribute {name}"),
                    station.attributes.get(name).cloned().unwrap_or_default(),
                )
            });
            Vec::from_iter(
                fields
                    .into_iter()
                    .map(|(name, value)| (name.to_owned(), value))
                    .chain(attributes),
            )
        };
        let subject = format!("station {:?}", station.name);
        for ((field, old_value), (_, new_value)) in
            list_fields(station).into_iter().zip(list_fields(&updated))
        {
            self.add_difference(&subject, &field, old_value, new_value);
        }
        if is_redefined {
            self.stations.push(updated);
        } else if updated != *station {
            self.address_changes.push(AddressChange {
                station: station.id,
                addresses: Some(updated.get_addresses()),
            });
        }
    }
}

/// Returns the name of a differing field that the device itself depends on.
fn find_fixed_difference(
    sensor: &Sensor,
    spec: &SensorSpec,
    columns: &TableColumns,
) -> Option<&'static str> {
    let has_channels = columns.has_field(Field::Variables) || columns.has_field(Field::Units);
    let is_reordered = || {
        let mut pairs = spec.variables.iter().zip(&*sensor.variables);
        pairs.any(|(new, old)| {
            new.name != old.name && sensor.variables.iter().any(|other| other.name == new.name)
        })
    };
    if columns.has_field(Field::SamplePeriod) && spec.sample_period_ms != sensor.sample_period_ms {
        Some("sample period")
    } else if spec
        .window_length
        .is_some_and(|length| length != sensor.window_length)
    {
        Some("window length")
    } else if has_channels && spec.variables.len() != sensor.variables.len() {
        Some("number of variables")
    } else if columns.has_field(Field::Variables) && is_reordered() {
        Some("order of variables")
    } else {
        None
    }
}

/// Returns the value of each amendable field that has a column.
fn list_field_values(spec: &SensorSpec, columns: &TableColumns) -> Vec<FieldValue> {
    let mut values = vec![
        (Field::Site, FieldValue::Site(spec.site.clone())),
        (Field::Latitude, FieldValue::Coordinates(spec.coordinates)),
    ];
    for (variable, channel) in spec.variables.iter().zip(0..) {
        values.push((
            Field::Variables,
            FieldValue::Variable(channel, variable.name.clone()),
        ));
        values.push((
            Field::Units,
            FieldValue::Unit(channel, variable.unit.clone()),
        ));
    }
    let attributes = columns.attribute_names.iter().map(|name| {
        FieldValue::Attribute(
            name.clone(),
            spec.attributes.get(name).cloned().unwrap_or_default(),
        )
    });
    let values = values
        .into_iter()
        .filter(|(field, _)| columns.has_field(*field));
    values.map(|(_, value)| value).chain(attributes).collect()
}

impl Session {
    /// Removes from `addition` the rows that the registry already has, and returns what they would
    /// change in `correction`, or else from now on. Fails if one cannot be amended.
    pub fn extract_update(
        &self,
        addition: &mut Addition,
        correction: Option<Correction>,
    ) -> Result<Update> {
        let registry = self.get_planned_registry()?;
        let coverage = self.deployment.load_optional_coverage(&registry)?;
        let inventory = &mut addition.inventory;
        remove_listed_columns(&registry, inventory)?;
        let row_count = inventory.stations.len() + inventory.sensors.len();
        let mut update = Update {
            correction,
            ..Update::default()
        };
        inventory.stations.retain(|spec| {
            let station = registry
                .find_station(&spec.name)
                .and_then(|id| registry.get_station(id));
            station
                .map(|station| update.compare_station(station, spec, &inventory.station_columns))
                .is_none()
        });
        let mut errors = Vec::new();
        inventory.sensors.retain(|spec| {
            let ids = registry.list_named_sensors(&spec.name);
            let difference_count = update.differences.len();
            for &id in &ids {
                errors.extend(
                    update
                        .compare_sensor(&registry, id, spec, &inventory.sensor_columns)
                        .err(),
                );
                update.compare_audible_stations(&registry, &coverage, id, spec);
            }
            let get_site = |id: &SensorId| registry.get_sensor(*id).map(|sensor| &sensor.site);
            if update.differences.len() > difference_count
                && ids.iter().any(|id| get_site(id) != get_site(&ids[0]))
            {
                errors.push(format!(
                    "sensors at different sites have the id {:?}; remove the row, `pastnet retire` the id, \
                     and add the devices under new ids",
                    spec.name
                ));
            }
            update.existing_sensors.extend(&ids);
            ids.is_empty()
        });
        errors.extend(update.list_unreached_devices(&registry));
        ensure!(errors.is_empty(), "{}", errors.join("\n"));
        update.existing_count = row_count - inventory.stations.len() - inventory.sensors.len();
        Ok(update)
    }

    /// Commits `update`. A correction of the past and a station's changed definition need the root
    /// key, and everything else the operator key. Fails if [`Update::plan_series`] does.
    pub fn commit_update(&self, update: Update, keeps_records: bool, reason: &str) -> Result<()> {
        let series = update.plan_series(&self.get_registry(), keeps_records)?;
        let needs_root_key = update.correction.is_some() || !update.stations.is_empty();
        let key = match needs_root_key {
            true => self.deployment.load_root_key()?,
            false => self.deployment.load_operator_key()?,
        };
        let mut builder = self.start_change(key)?;
        builder.define_stations(&update.stations)?;
        let mut station_ids = Vec::from_iter(update.stations.iter().map(|station| station.id));
        station_ids.extend(update.address_changes.iter().map(|change| change.station));
        builder.add_records(
            update
                .address_changes
                .into_iter()
                .map(RecordBody::AddressChange)
                .collect(),
        )?;
        require_distinct_addresses(&builder)?;
        for id in station_ids {
            require_free_metrics_port(builder.get_registry(), id)?;
        }
        builder.amend_sites(series, reason)?;
        let mut change = builder.finish();
        for (sensor, stations) in update.audible_stations {
            change
                .coverage
                .set_audible_stations(sensor, stations.into());
        }
        self.commit_change(change)
    }
}

//! What the records say about sensors: their descriptions over time, their sites, their service and their compromise.

mod void_devices;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use pastnet_protocol::{CellId, SensorId};

use self::void_devices::VoidDefinitions;
use super::index::Topic;
use super::sensor_history::{SensorHistories, SensorHistory};
use super::sensor_table::{Authority, SensorIndex};
use super::{Registry, SensorChange};
use crate::{CompromiseProof, Device, EndOfService, Hash, Record, RecordBody, Sensor, Site};

/// What is derived from the descriptions of sensors on first use, since stations need none of it.
#[derive(Debug, Default)]
pub(super) struct SensorViews {
    index: OnceLock<SensorIndex>,
    histories: OnceLock<SensorHistories>,
    void_definitions: OnceLock<VoidDefinitions>,
    /// See [`Registry::restore_void_device`].
    restored: Option<(SensorId, Sensor)>,
}

impl Registry {
    pub(super) fn apply_sensors(&mut self, cell: CellId, record: &Record) {
        let authority = self.is_record_effective(record).then(|| {
            if self.is_root_key(record.get_signer()) {
                Authority::Root
            } else if self.get_stored_time_ms(record, cell).is_some() {
                Authority::Attestation
            } else {
                Authority::Operator
            }
        });
        let table = self.sensor_tables.entry(cell).or_default();
        Arc::make_mut(table).add_record(record, authority);
    }

    /// Raises the authority of the sensor records among `ids`, which a cell has attested.
    pub(super) fn apply_attested_sensors(&mut self, ids: &[Hash]) {
        for id in ids {
            if let Some(record) = self.records.get(id).cloned()
                && let RecordBody::Sensors(batch) = record.get_body()
            {
                self.apply_sensors(batch.first_sensor.cell(), &record);
            }
        }
    }

    /// Derives again the tables that hold a record for which `is_affected` returns true.
    pub(super) fn rebuild_sensor_tables(&mut self, is_affected: impl Fn(&Self, &Record) -> bool) {
        let mut tables = self.sensor_tables.clone();
        tables.retain(|_, table| (table.list_records().iter()).any(|it| is_affected(self, it)));
        for (cell, table) in tables {
            self.sensor_tables.remove(&cell);
            table
                .list_records()
                .iter()
                .for_each(|record| self.apply_sensors(cell, record));
        }
    }

    /// Returns whether `record` defines sensors that its cell is still to attest. A cell attests no
    /// definition that another contradicts.
    pub(super) fn awaits_sensor_attestation(&self, record: &Record) -> bool {
        let RecordBody::Sensors(batch) = record.get_body() else {
            return false;
        };
        (self.sensor_tables.get(&batch.first_sensor.cell()))
            .is_some_and(|table| table.needs_attestation(record))
    }

    fn get_sensor_authority(&self, sensor: SensorId) -> Option<Authority> {
        (self.sensor_tables.get(&sensor.cell())?).get_authority(sensor.number() as usize)
    }

    /// Returns whether the definition of `sensor` is root-signed or attested, so that no operator's
    /// definition of its number can displace it.
    pub fn is_sensor_confirmed(&self, sensor: SensorId) -> bool {
        self.get_sensor_authority(sensor) > Some(Authority::Operator)
    }

    /// Returns the definition of `sensor` before any amendment, or `None` if it has none or
    /// contradictory ones.
    pub fn get_original_sensor(&self, sensor: SensorId) -> Option<&Sensor> {
        if let Some((id, definition)) = &self.sensor_views.restored
            && *id == sensor
        {
            return Some(definition);
        }
        self.sensor_tables
            .get(&sensor.cell())?
            .get_sensor(sensor.number() as usize)
    }

    /// Returns one more than the highest defined sensor number of `cell`. A revocation can leave
    /// lower numbers undefined.
    pub fn get_sensor_count(&self, cell: CellId) -> u32 {
        self.sensor_tables
            .get(&cell)
            .map_or(0, |table| table.get_defined_count())
    }

    /// Returns the number that one new sensor of `cell` gets. It exceeds that of every sensor.
    pub fn get_next_sensor_number(&self, cell: CellId) -> u32 {
        self.find_unused_sensor_numbers(cell, 1)
    }

    /// Returns the first of `count` consecutive numbers of `cell`, above those of its sensors, that no
    /// record has used. A voided sensor's device may still hold the keys of its number.
    pub fn find_unused_sensor_numbers(&self, cell: CellId, count: usize) -> u32 {
        (self.sensor_tables.get(&cell)).map_or(0, |table| table.find_unused_numbers(count))
    }

    /// Returns the record by which the root key states that no sensor has the id `sensor`.
    pub(super) fn get_cancellation(&self, sensor: SensorId) -> Option<&Record> {
        (self.sensor_tables.get(&sensor.cell())?).get_cancellation(sensor.number() as usize)
    }

    /// Returns whether some record has defined `sensor`, effective or not.
    pub fn was_sensor_defined(&self, sensor: SensorId) -> bool {
        (self.sensor_tables.get(&sensor.cell()))
            .is_some_and(|table| table.list_covering_records(&[sensor]).next().is_some())
    }

    /// Returns the ids that an effective device list names, and whose definitions are all void.
    pub fn list_void_devices(&self) -> BTreeSet<SensorId> {
        let sites = self
            .list_records()
            .flat_map(|record| match record.get_body() {
                RecordBody::Sites(list) if self.is_record_effective(record) => {
                    list.sites.as_slice()
                }
                _ => &[],
            });
        let is_void = |id: &SensorId| {
            (self.sensor_tables.get(&id.cell()))
                .is_some_and(|table| table.is_void(id.number() as usize))
        };
        sites
            .flat_map(|site| &site.devices)
            .copied()
            .filter(is_void)
            .collect()
    }

    /// Iterates over the sensors of `cell`, by id.
    pub fn list_cell_sensors(&self, cell: CellId) -> impl Iterator<Item = (SensorId, &Sensor)> {
        (0..self.get_sensor_count(cell)).filter_map(move |number| {
            let id = SensorId::new(cell, number);
            Some((id, self.get_sensor(id)?))
        })
    }

    /// Iterates over all sensors, by id.
    pub fn list_sensors(&self) -> impl Iterator<Item = (SensorId, &Sensor)> {
        self.sensor_tables
            .keys()
            .flat_map(|cell| self.list_cell_sensors(*cell))
    }

    fn get_sensor_index(&self) -> &SensorIndex {
        self.sensor_views
            .index
            .get_or_init(|| SensorIndex::new(self))
    }

    /// Returns the first of [`Self::list_named_sensors`].
    pub fn find_sensor(&self, name: &str) -> Option<SensorId> {
        self.list_named_sensors(name).first().copied()
    }

    /// Returns the sensors called `name`: the root-signed ones, the attested ones and the others, each
    /// by id. There are several if machines added one name to different cells at the same time.
    pub fn list_named_sensors(&self, name: &str) -> Vec<SensorId> {
        let mut sensors = Vec::from_iter(self.get_sensor_index().list_name_candidates(name));
        sensors.retain(|id| (self.get_sensor(*id)).is_some_and(|sensor| sensor.name == name));
        sensors.sort_by_key(|id| Reverse(self.get_sensor_authority(*id)));
        sensors
    }

    /// Returns the sensors that have served at `site`, in order of installation.
    pub fn list_site_sensors(&self, site: &str) -> Vec<SensorId> {
        let mut sensors: Vec<SensorId> = (self.get_sensor_index().list_site_candidates(site))
            .filter(|id| {
                self.list_sensor_versions(*id)
                    .any(|(_, sensor)| sensor.site == site)
            })
            .collect();
        sensors.sort_by_key(|id| self.get_sensor(*id).map(|sensor| sensor.installed_at_ms));
        sensors
    }

    /// Returns the timestamps from the first to the last at which `sensor` has one of `sites`.
    pub fn get_site_extent_ms(&self, sensor: SensorId, sites: &[impl AsRef<str>]) -> Range<u64> {
        let (mut extent_ms, mut was_at_site) = (None::<Range<u64>>, false);
        for (from_ms, description) in self.list_sensor_versions(sensor) {
            let is_at_site = sites.iter().any(|site| site.as_ref() == description.site);
            if is_at_site || was_at_site {
                extent_ms.get_or_insert(from_ms..0).end =
                    if is_at_site { u64::MAX } else { from_ms };
            }
            was_at_site = is_at_site;
        }
        extent_ms.unwrap_or(0..0)
    }

    /// Returns the device that replaced `sensor`.
    pub fn get_successor(&self, sensor: SensorId) -> Option<SensorId> {
        self.get_sensor_index().successors.get(&sensor).copied()
    }

    fn get_history(&self, sensor: SensorId) -> Option<&SensorHistory> {
        self.list_amendments(sensor).first()?;
        let derive_all = || {
            let derive_history = |topic| match topic {
                Topic::Amendment(id) => Some((id, SensorHistory::derive(self, id)?)),
                _ => None,
            };
            self.index
                .list_topics()
                .filter_map(derive_history)
                .collect()
        };
        self.sensor_views
            .histories
            .get_or_init(derive_all)
            .get(&sensor)
    }

    /// Returns the present description of `sensor`, or `None` if it has no definition or
    /// contradictory ones.
    pub fn get_sensor(&self, sensor: SensorId) -> Option<&Sensor> {
        self.get_sensor_at(sensor, u64::MAX)
    }

    /// Returns the description of the reading of `sensor` that has `timestamp_ms`.
    pub fn get_sensor_at(&self, sensor: SensorId, timestamp_ms: u64) -> Option<&Sensor> {
        match self.get_history(sensor) {
            Some(history) => Some(&history.versions[history.find_version(timestamp_ms)].1),
            None => self.get_original_sensor(sensor),
        }
    }

    /// Iterates over the descriptions of `sensor`, each with its first timestamp, ascending from 0.
    pub fn list_sensor_versions(&self, sensor: SensorId) -> impl Iterator<Item = (u64, &Sensor)> {
        let history = self.get_history(sensor);
        let original = self
            .get_original_sensor(sensor)
            .filter(|_| history.is_none());
        let versions = history.into_iter().flat_map(|history| &history.versions);
        (original.map(|sensor| (0, sensor)).into_iter())
            .chain(versions.map(|(from_ms, sensor)| (*from_ms, sensor)))
    }

    /// Returns the changes to `sensor`, in the order in which they apply.
    pub fn list_sensor_changes(&self, sensor: SensorId) -> &[SensorChange] {
        self.get_history(sensor)
            .map_or(&[], |history| &history.changes)
    }

    /// Returns all amendments that name `sensor`, effective or not, earliest first.
    pub fn list_amendments(&self, sensor: SensorId) -> &[Record] {
        self.index.list_records(Topic::Amendment(sensor))
    }

    /// Iterates over the effective device lists that the cell of `sensor` holds and that name it.
    pub fn list_device_lists(&self, sensor: SensorId) -> impl Iterator<Item = &Site> {
        let records = self.index.list_records(Topic::SiteList(sensor)).iter();
        let sites = records.flat_map(|record| match record.get_body() {
            RecordBody::Sites(list) if self.is_record_effective(record) => list.sites.as_slice(),
            _ => &[],
        });
        sites.filter(move |site| site.devices.contains(&sensor))
    }

    /// Returns, ascending, the sensors that a description puts at `site`, and all others that
    /// their device lists name for it, unless the root key has cancelled them. In an exhibit the
    /// latter can lack a definition.
    pub fn list_site_devices(&self, site: &str) -> Vec<SensorId> {
        if let Some((id, _)) = self.sensor_views.restored {
            return vec![id];
        }
        let mut devices = BTreeSet::new();
        for sensor in self.list_site_sensors(site) {
            devices.insert(sensor);
            let lists = self
                .list_device_lists(sensor)
                .filter(|list| list.name == site);
            devices.extend(lists.flat_map(|list| &list.devices));
        }
        devices.retain(|device| self.get_cancellation(*device).is_none());
        devices.into_iter().collect()
    }

    /// Iterates over the ends of service in force for `sensor`, attested or not.
    pub fn list_service_ends(
        &self,
        sensor: SensorId,
    ) -> impl Iterator<Item = (&Record, &EndOfService)> {
        self.list_device_service_ends(Device::Sensor(sensor))
    }

    /// Returns the earliest end of service in force for `sensor`.
    pub fn get_end_of_service_ms(&self, sensor: SensorId) -> Option<u64> {
        self.list_service_ends(sensor)
            .map(|(_, end)| end.at_ms)
            .min()
    }

    /// Returns whether `sensor` is expected to send no more readings: it has an end of service in
    /// force, or it was replaced without one.
    pub fn is_sensor_retired(&self, sensor: SensorId) -> bool {
        self.get_end_of_service_ms(sensor).is_some() || self.lacks_end_of_service(sensor)
    }

    /// Returns whether `sensor` was replaced and has no end of service in force, unless an operator has
    /// withdrawn one since the replacement.
    pub fn lacks_end_of_service(&self, sensor: SensorId) -> bool {
        let successor = self
            .get_successor(sensor)
            .and_then(|id| self.get_sensor(id));
        let mut withdrawals = (self.list_service_end_records(Device::Sensor(sensor)).iter())
            .flat_map(|record| self.list_withdrawals(&record.id()))
            .filter(|withdrawal| self.is_record_effective(withdrawal));
        successor.is_some_and(|successor| {
            self.get_end_of_service_ms(sensor).is_none()
                && withdrawals.all(|it| it.get_issued_at_ms() < successor.installed_at_ms)
        })
    }

    /// Returns all declarations that name `sensor`, in force or not, earliest first.
    pub fn list_sensor_declarations(&self, sensor: SensorId) -> &[Record] {
        self.index
            .list_records(Topic::Declaration(Device::Sensor(sensor)))
    }

    /// Returns the earliest compromise time in force for `sensor`.
    pub fn get_compromise_time_ms(&self, sensor: SensorId) -> Option<u64> {
        let records = self.list_sensor_declarations(sensor).iter();
        let declarations = records.filter_map(|record| self.get_declaration_in_force(record));
        declarations.map(|declaration| declaration.at_ms).min()
    }

    /// Returns when an operator last withdrew a declaration that the cell made of `sensor`, or 0.
    /// That ends all its claims with an earlier `since_ms`, and only later readings raise a new one.
    ///
    /// A withdrawal's time is at most that of its first attestation, because its signer chooses the
    /// issue time. A further attestation therefore ends no claim.
    pub fn get_cleared_time_ms(&self, sensor: SensorId) -> u64 {
        let records = self.list_sensor_declarations(sensor).iter();
        let times = records.filter_map(|record| {
            let claim = record.get_compromise_proof()?.claim;
            let withdrawals = self.list_withdrawals(&record.id()).iter();
            let effective = withdrawals.filter(|withdrawal| self.is_record_effective(withdrawal));
            let get_time_ms = |withdrawal: &Record| {
                let attestation = self.find_first_attestation(withdrawal, sensor.cell());
                (withdrawal.get_issued_at_ms())
                    .min(attestation.map_or(u64::MAX, |(_, at_ms)| at_ms))
            };
            Some(effective.map(get_time_ms).max()?.max(claim.at_ms))
        });
        times.max().unwrap_or(0)
    }

    /// Returns the earliest declaration in force that the cell made of `sensor`.
    pub fn find_cell_declaration(&self, sensor: SensorId) -> Option<(&Record, &CompromiseProof)> {
        let records = self.list_sensor_declarations(sensor).iter();
        records
            .filter_map(|record| Some((record, record.get_compromise_proof()?)))
            .filter(|(record, _)| self.is_record_in_force(record))
            .min_by_key(|(record, _)| record.get_precedence())
    }

    /// Returns the cell's declaration that sets the compromise time of `sensor`, if fewer than `q`
    /// of `summary_record_ids` name it. A later reader could miss it, so this one writes it back and
    /// answers `pending` for the readings that it affects.
    pub fn list_unacknowledged_declarations(
        &self,
        sensor: SensorId,
        summary_record_ids: &[&[Hash]],
    ) -> Vec<&Record> {
        let is_unacknowledged = |(record, proof): &(&Record, &CompromiseProof)| {
            let id = record.id();
            let summaries = summary_record_ids.iter().filter(|ids| ids.contains(&id));
            self.get_compromise_time_ms(sensor) == Some(proof.claim.at_ms)
                && summaries.count() < self.parameters.quorum.size()
        };
        let declaration = self.find_cell_declaration(sensor).filter(is_unacknowledged);
        Vec::from_iter(declaration.map(|(record, _)| record))
    }

    /// Returns how many of [`Self::list_unreviewed_sensors`] belong to `cell`.
    pub fn count_unreviewed_sensors(&self, cell: CellId) -> u64 {
        let sensors = self.list_unreviewed_sensors().into_iter();
        sensors.filter(|sensor| sensor.cell() == cell).count() as u64
    }

    /// Returns, ascending, the sensors that their cell has declared, unless an operator has withdrawn
    /// that or has declared them as well.
    pub fn list_unreviewed_sensors(&self) -> Vec<SensorId> {
        let find_unreviewed = |topic| {
            let Topic::Declaration(Device::Sensor(sensor)) = topic else {
                return None;
            };
            self.find_cell_declaration(sensor)?;
            let is_by_operator =
                |record: &Record| record.get_claim().is_none() && self.is_record_in_force(record);
            (!self
                .list_sensor_declarations(sensor)
                .iter()
                .any(is_by_operator))
            .then_some(sensor)
        };
        let mut sensors = Vec::from_iter(self.index.list_topics().filter_map(find_unreviewed));
        sensors.sort_unstable();
        sensors
    }
}

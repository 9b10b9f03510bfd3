//! The grow-only set of signed records. All derived state is a function of the set, whatever the
//! order in which the records arrived.

mod amendments;
mod authority;
mod cell_declarations;
mod declarations;
mod disclosure;
mod endorsements;
mod membership;
mod sensors;
mod service;
mod stations;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::{Arc, OnceLock};

use pastnet_protocol::{CellId, SensorId, StationId};

pub use amendments::SensorChange;
pub use authority::TransportPeer;
pub use membership::{Member, Tenure, TestimonyScope};

use crate::{
    Declaration, Device, EndOfService, Error, Hash, Parameters, Record, RecordBody, Result,
    RootFingerprint, Scope, Subject,
};
use amendments::SensorHistories;
use membership::Membership;
use sensors::{SensorIndex, SensorTable};
use stations::StationDefinition;

/// Each rejection costs a signature check, and one hostile message can hold 100,000 records.
const MAX_REJECTIONS_PER_INSERT: usize = 256;

/// The records of one deployment. Inserting a declaration or withdrawal touches no other record,
/// and a clone shares the records and the sensor tables.
#[derive(Clone, Debug)]
pub struct Registry {
    fingerprint: RootFingerprint,
    records: HashMap<Hash, Record>,
    insertion_count: usize,
    scope_ids: BTreeMap<Scope, BTreeSet<Hash>>,
    accepts_withheld_entries: bool,
    /// The parameters, delivery limit, operator, revocation and migration records, which affect every verdict.
    common_ids: Vec<Hash>,
    parameters: Parameters,
    parameters_record: Option<Record>,
    operators: HashMap<[u8; 32], Record>,
    readers: HashMap<[u8; 32], Vec<Record>>,
    revocations: HashMap<[u8; 32], Record>,
    /// In ascending order of precedence.
    delivery_limits: Vec<Record>,
    time_zones: Vec<Record>,
    stations: BTreeMap<StationId, StationDefinition>,
    address_changes: HashMap<StationId, Vec<Record>>,
    /// Every station that any definition gave the key.
    transport_keys: HashMap<[u8; 32], BTreeSet<StationId>>,
    memberships: BTreeMap<CellId, Arc<Membership>>,
    sensor_tables: BTreeMap<CellId, Arc<SensorTable>>,
    sensor_views: Arc<SensorViews>,
    amendments: HashMap<SensorId, Vec<Record>>,
    /// Each record with the index of the site that names the sensor.
    site_lists: HashMap<SensorId, Vec<(Record, usize)>>,
    service_ends: HashMap<Device, Vec<Record>>,
    sensor_declarations: HashMap<SensorId, Vec<Record>>,
    station_declarations: HashMap<StationId, Vec<Record>>,
    withdrawals: HashMap<Hash, Vec<Record>>,
    /// The attestations and activations, by the id of each record that they name.
    stored_times: HashMap<Hash, Vec<Record>>,
    /// The ids that a migration, replacement or recovery lists.
    listed_ids: HashSet<Hash>,
    /// The issue time of the first migration.
    migration_ms: Option<u64>,
    /// By the id of the superseded record.
    superseding_records: HashMap<Hash, Record>,
}

/// What is derived from the descriptions of sensors on first use, since stations need none of it.
#[derive(Debug, Default)]
struct SensorViews {
    index: OnceLock<SensorIndex>,
    histories: OnceLock<SensorHistories>,
}

fn push_record<K: std::hash::Hash + Eq>(
    records: &mut HashMap<K, Vec<Record>>,
    key: K,
    record: &Record,
) {
    let records = records.entry(key).or_default();
    records.retain(|copy| copy != record);
    records.push(record.clone());
}

/// Returns a key that sorts each record after the records that it can depend on.
fn get_dependency_rank(record: &Record) -> u8 {
    match record.get_body() {
        RecordBody::Parameters(_)
        | RecordBody::DeliveryLimit(_)
        | RecordBody::Operator(_)
        | RecordBody::Revocation(_)
        | RecordBody::Migration(_) => 0,
        RecordBody::Declaration(_) | RecordBody::Attestation(_) => 2,
        RecordBody::Withdrawal(_) | RecordBody::Activation(_) => 3,
        _ => 1,
    }
}

/// Stores `record` under `key` unless a later record is stored there.
fn keep_latest(records: &mut HashMap<[u8; 32], Record>, key: [u8; 32], record: &Record) {
    if supersedes(record, records.get(&key)) {
        records.insert(key, record.clone());
    }
}

fn supersedes(record: &Record, current: Option<&Record>) -> bool {
    current.is_none_or(|current| current.get_precedence() < record.get_precedence())
}

impl Registry {
    /// Returns the empty registry of the deployment `fingerprint`.
    pub fn new(fingerprint: RootFingerprint) -> Self {
        Self {
            fingerprint,
            records: HashMap::new(),
            insertion_count: 0,
            scope_ids: BTreeMap::new(),
            accepts_withheld_entries: false,
            common_ids: Vec::new(),
            parameters: Parameters::default(),
            parameters_record: None,
            operators: HashMap::new(),
            readers: HashMap::new(),
            revocations: HashMap::new(),
            delivery_limits: Vec::new(),
            time_zones: Vec::new(),
            stations: BTreeMap::new(),
            address_changes: HashMap::new(),
            transport_keys: HashMap::new(),
            memberships: BTreeMap::new(),
            sensor_tables: BTreeMap::new(),
            sensor_views: Arc::default(),
            amendments: HashMap::new(),
            site_lists: HashMap::new(),
            service_ends: HashMap::new(),
            sensor_declarations: HashMap::new(),
            station_declarations: HashMap::new(),
            withdrawals: HashMap::new(),
            stored_times: HashMap::new(),
            listed_ids: HashSet::new(),
            migration_ms: None,
            superseding_records: HashMap::new(),
        }
    }

    /// Returns the registry of `records`, all of which must be valid.
    pub fn from_records(fingerprint: RootFingerprint, records: Vec<Record>) -> Result<Self> {
        let mut registry = Self::new(fingerprint);
        registry.insert_all(records)?;
        Ok(registry)
    }

    /// Inserts `records`, in any order, and returns those that are new. If one is rejected, this
    /// returns its error and the valid ones are still inserted, up to the 256th rejection.
    pub fn insert_all(&mut self, records: Vec<Record>) -> Result<Vec<Record>> {
        let (inserted, error) = self.insert_valid(records);
        error.map_or(Ok(inserted), Err)
    }

    /// Like [`Self::insert_all`], but returns both the new records and the first error, for a
    /// caller that must persist whatever was inserted.
    pub fn insert_valid(&mut self, mut records: Vec<Record>) -> (Vec<Record>, Option<Error>) {
        records.sort_by_key(get_dependency_rank);
        let (mut first_error, mut rejection_count) = (None, 0);
        records.retain(|record| {
            let is_held = (self.records.get(&record.id()))
                .is_some_and(|held| !self.is_copy_void(held) || self.is_copy_void(record));
            if rejection_count == MAX_REJECTIONS_PER_INSERT || is_held {
                return false;
            }
            let result = self
                .authorize_record(record)
                .map(|()| self.apply_record(record));
            rejection_count += usize::from(result.is_err());
            result
                .map_err(|error| first_error.get_or_insert(error))
                .is_ok()
        });
        (records, first_error)
    }

    fn apply_record(&mut self, record: &Record) {
        self.records.insert(record.id(), record.clone());
        self.insertion_count += 1;
        (self.listed_ids).extend(record.get_body().list_listed_records());
        if !record.get_body().get_slot_changes().is_empty() {
            self.sensor_views = Arc::default();
        }
        self.scope_ids
            .entry(record.scope())
            .or_default()
            .insert(record.id());
        if get_dependency_rank(record) == 0 {
            self.common_ids.push(record.id());
        }
        if let Some(id) = record.get_superseded_id() {
            keep_latest(&mut self.superseding_records, id, record);
        }
        match record.get_body() {
            RecordBody::Parameters(parameters) => {
                if supersedes(record, self.parameters_record.as_ref()) {
                    self.parameters = *parameters;
                    self.parameters_record = Some(record.clone());
                }
            }
            RecordBody::Operator(operator) => {
                keep_latest(&mut self.operators, operator.key, record)
            }
            RecordBody::Revocation(revocation) => {
                keep_latest(&mut self.revocations, revocation.key, record);
                self.rebuild_sensor_tables(&revocation.key);
                self.sensor_views = Arc::default();
                for station in Vec::from_iter(self.address_changes.keys().copied()) {
                    self.update_addresses(station);
                }
            }
            RecordBody::DeliveryLimit(_) => {
                self.delivery_limits.push(record.clone());
                self.delivery_limits.sort_by_key(Record::get_precedence);
            }
            RecordBody::TimeZone(_) => self.time_zones.push(record.clone()),
            RecordBody::Reader(reader) => push_record(&mut self.readers, reader.key, record),
            RecordBody::AddressChange(change) => {
                push_record(&mut self.address_changes, change.station, record);
                self.update_addresses(change.station);
            }
            RecordBody::Stations(stations) => self.apply_stations(record, stations),
            RecordBody::Cells(cells) => cells
                .iter()
                .for_each(|cell| self.apply_membership(cell.id, record)),
            RecordBody::Replacement(replacement) => self.apply_membership(replacement.cell, record),
            RecordBody::RootList(list) => self.apply_membership(list.cell, record),
            RecordBody::Recovery(recovery) => self.apply_membership(recovery.cell, record),
            RecordBody::Sensors(batch) => self.apply_sensors(batch.first_sensor.cell(), record),
            RecordBody::Declaration(declaration) => match &declaration.subject {
                Subject::Sensors(sensors) => (sensors.iter())
                    .for_each(|sensor| push_record(&mut self.sensor_declarations, *sensor, record)),
                Subject::Station { station, .. } => {
                    push_record(&mut self.station_declarations, *station, record)
                }
            },
            RecordBody::Withdrawal(withdrawal) => {
                push_record(&mut self.withdrawals, withdrawal.declaration, record)
            }
            RecordBody::EndOfService(end) => {
                push_record(&mut self.service_ends, end.device, record)
            }
            RecordBody::Activation(activation) => {
                push_record(&mut self.stored_times, activation.record, record);
                self.sensor_views = Arc::default();
            }
            RecordBody::Attestation(attestation) => {
                for id in &attestation.records {
                    push_record(&mut self.stored_times, *id, record);
                }
                self.sensor_views = Arc::default();
            }
            RecordBody::Migration(_) => {
                self.migration_ms = crate::receive_time::get_earlier(
                    self.migration_ms,
                    Some(record.get_issued_at_ms()),
                );
                self.sensor_views = Arc::default();
            }
            RecordBody::Amendment(amendment) => {
                for amended in &amendment.sensors {
                    push_record(&mut self.amendments, amended.sensor, record);
                }
                self.sensor_views = Arc::default();
            }
            RecordBody::Sites(list) => {
                for (index, site) in list.sites.iter().enumerate() {
                    for device in site.devices.iter().filter(|id| id.cell() == list.cell) {
                        let lists = self.site_lists.entry(*device).or_default();
                        lists.push((record.clone(), index));
                    }
                }
            }
            RecordBody::Rekeys(_) => {}
        }
    }

    /// Returns the fingerprint of the root key.
    pub fn fingerprint(&self) -> RootFingerprint {
        self.fingerprint
    }

    /// Returns the number of inserted records, replaced copies included. It grows with every change.
    pub fn len(&self) -> usize {
        self.insertion_count
    }

    /// Returns whether the registry holds no record.
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Returns the parameters. Without a parameters record these are the defaults, and no cell
    /// has members.
    pub fn parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// Returns the IANA name in the latest effective time zone record.
    pub fn get_time_zone(&self) -> Option<&str> {
        let records = self
            .time_zones
            .iter()
            .filter(|record| self.is_record_effective(record));
        match records
            .max_by_key(|record| record.get_precedence())?
            .get_body()
        {
            RecordBody::TimeZone(name) => Some(name),
            _ => None,
        }
    }

    /// Returns the record with this id.
    pub fn get_record(&self, id: &Hash) -> Option<&Record> {
        (self.records.get(id)).filter(|record| !self.is_copy_void(record))
    }

    /// Iterates over those of `ids` that are not in the registry.
    pub fn list_missing_ids<'a>(&self, ids: &'a [Hash]) -> impl Iterator<Item = &'a Hash> {
        ids.iter().filter(|id| self.get_record(id).is_none())
    }

    /// Iterates over all records, by scope and then by id.
    pub fn list_records(&self) -> impl Iterator<Item = &Record> {
        self.scope_ids
            .values()
            .flatten()
            .filter_map(|id| self.get_record(id))
    }

    /// Iterates over the records of `scope`, by id.
    pub fn list_scope_records(&self, scope: Scope) -> impl Iterator<Item = &Record> {
        self.scope_ids
            .get(&scope)
            .into_iter()
            .flatten()
            .filter_map(|id| self.get_record(id))
    }

    /// Returns the ids of the records of `scope`, ascending.
    pub fn list_record_ids(&self, scope: Scope) -> Vec<Hash> {
        self.list_scope_records(scope).map(Record::id).collect()
    }

    /// Returns, ascending, the ids of all records that can affect the rows of `sensors`, which
    /// belong to `cell`. The set includes every record that its records depend on.
    pub fn list_relevant_record_ids(&self, cell: CellId, sensors: &[SensorId]) -> Vec<Hash> {
        let mut ids = self.common_ids.clone();
        let membership_records = self
            .memberships
            .get(&cell)
            .map(|membership| &membership.records);
        ids.extend(membership_records.into_iter().flatten().map(Record::id));
        let stations = self.list_tenures(cell).iter().map(|tenure| tenure.station);
        let station_records = stations
            .clone()
            .filter_map(|station| self.stations.get(&station));
        ids.extend(station_records.map(|definition| definition.record.id()));
        ids.extend(self.list_sensor_records(cell, sensors).map(Record::id));
        for sensor in sensors {
            let site_lists = self.site_lists.get(sensor).into_iter().flatten();
            ids.extend(site_lists.map(|(record, _)| record.id()));
        }
        let sensor_records = sensors.iter().flat_map(|sensor| {
            (self.list_sensor_declarations(*sensor).iter())
                .chain(self.list_service_end_records(Device::Sensor(*sensor)))
                .chain(self.list_amendments(*sensor))
        });
        let parents = sensor_records
            .chain(stations.flat_map(|station| self.list_station_declarations(station)))
            .chain(&self.delivery_limits);
        for id in parents.map(Record::id) {
            let stored_times = self.list_stored_times(&id, cell).map(|(record, _)| record);
            let children = self.list_withdrawals(&id).iter().chain(stored_times);
            ids.extend(children.map(Record::id).chain([id]));
        }
        ids.retain(|id| self.get_record(id).is_some());
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// Returns the cells of which `q` slots must store `record`, ascending. `record` must be in
    /// the registry.
    pub fn list_affected_cells(&self, record: &Record) -> Vec<CellId> {
        match (record.scope(), record.get_body()) {
            (Scope::Cell(cell), _) => vec![cell],
            (_, RecordBody::Replacement(replacement)) => vec![replacement.cell],
            (_, RecordBody::Recovery(recovery)) => vec![recovery.cell],
            (_, RecordBody::RootList(list)) => vec![list.cell],
            (
                _,
                RecordBody::Declaration(Declaration {
                    subject: Subject::Station { station, .. },
                    ..
                })
                | RecordBody::EndOfService(EndOfService {
                    device: Device::Station(station),
                    ..
                }),
            ) => {
                let has_station = |cell: &CellId| self.get_tenure(*cell, *station).is_some();
                self.list_cells().into_iter().filter(has_station).collect()
            }
            (_, RecordBody::Revocation(revocation))
                if !self.operators.contains_key(&revocation.key)
                    && let Some(stations) = self.transport_keys.get(&revocation.key) =>
            {
                let has_station = |cell: &CellId| {
                    stations
                        .iter()
                        .any(|station| self.get_tenure(*cell, *station).is_some())
                };
                self.list_cells().into_iter().filter(has_station).collect()
            }
            _ => match self.get_parent(record) {
                Some(parent) => self.list_affected_cells(parent),
                None => self.list_cells(),
            },
        }
    }

    /// Returns the record that a withdrawal or an activation names.
    pub fn get_parent(&self, record: &Record) -> Option<&Record> {
        self.records.get(&record.get_body().get_parent_id()?)
    }

    /// Returns the records that another registry needs in order to accept `record`: its signer's
    /// certificate, and its parent with that record's dependencies.
    pub fn list_dependencies(&self, record: &Record) -> Vec<Record> {
        let mut records: Vec<Record> = self
            .operators
            .get(record.get_signer())
            .cloned()
            .into_iter()
            .collect();
        if let Some(parent) = self.get_parent(record) {
            records.extend(self.list_dependencies(parent));
            records.push(parent.clone());
        }
        records
    }
}

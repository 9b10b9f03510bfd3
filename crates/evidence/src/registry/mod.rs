//! The grow-only set of signed records. All derived state is a function of the set, whatever the
//! order in which the records arrived.

mod authority;
mod declarations;
mod membership;
mod sensors;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};

use pastnet_protocol::{CellId, SensorId, StationId};

pub use authority::TransportPeer;
pub use membership::{Member, Tenure, TestimonyScope};

use crate::{
    Declaration, Error, Hash, Parameters, Record, RecordBody, Result, RootFingerprint, Scope,
    Station, Subject,
};
use membership::Membership;
use sensors::{SensorIndex, SensorTable};

/// Each rejection costs a signature check, and one hostile message can hold 100,000 records.
const MAX_REJECTIONS_PER_INSERT: usize = 256;

/// The records of one deployment. Inserting a declaration or withdrawal touches no other record,
/// and a clone shares the records and the sensor tables.
#[derive(Clone, Debug)]
pub struct Registry {
    fingerprint: RootFingerprint,
    records: HashMap<Hash, Record>,
    scope_ids: BTreeMap<Scope, BTreeSet<Hash>>,
    /// The parameters, operator and revocation records, which affect every verdict.
    common_ids: Vec<Hash>,
    parameters: Parameters,
    parameters_record: Option<Record>,
    operators: HashMap<[u8; 32], Record>,
    readers: HashMap<[u8; 32], Vec<Record>>,
    revocations: HashMap<[u8; 32], Record>,
    /// The record that defines each station, and the station's position in it.
    stations: BTreeMap<StationId, (Record, usize)>,
    /// Every station that any definition gave the key.
    transport_keys: HashMap<[u8; 32], BTreeSet<StationId>>,
    memberships: BTreeMap<CellId, Arc<Membership>>,
    sensor_tables: BTreeMap<CellId, Arc<SensorTable>>,
    /// Built on first use, since stations never look a sensor up by name.
    sensor_index: Arc<OnceLock<SensorIndex>>,
    sensor_declarations: HashMap<SensorId, Vec<Record>>,
    station_declarations: HashMap<StationId, Vec<Record>>,
    withdrawals: HashMap<Hash, Vec<Record>>,
}

/// Returns a key that sorts each record after the records that it can depend on.
fn get_dependency_rank(record: &Record) -> u8 {
    match record.get_body() {
        RecordBody::Parameters(_) | RecordBody::Operator(_) | RecordBody::Revocation(_) => 0,
        RecordBody::Withdrawal(_) => 2,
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
            scope_ids: BTreeMap::new(),
            common_ids: Vec::new(),
            parameters: Parameters::default(),
            parameters_record: None,
            operators: HashMap::new(),
            readers: HashMap::new(),
            revocations: HashMap::new(),
            stations: BTreeMap::new(),
            transport_keys: HashMap::new(),
            memberships: BTreeMap::new(),
            sensor_tables: BTreeMap::new(),
            sensor_index: Arc::default(),
            sensor_declarations: HashMap::new(),
            station_declarations: HashMap::new(),
            withdrawals: HashMap::new(),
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
            if rejection_count == MAX_REJECTIONS_PER_INSERT
                || self.records.contains_key(&record.id())
            {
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
        self.scope_ids
            .entry(record.scope())
            .or_default()
            .insert(record.id());
        if get_dependency_rank(record) == 0 {
            self.common_ids.push(record.id());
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
            }
            RecordBody::Reader(reader) => self
                .readers
                .entry(reader.key)
                .or_default()
                .push(record.clone()),
            RecordBody::Stations(stations) => self.apply_stations(record, stations),
            RecordBody::Cells(cells) => cells
                .iter()
                .for_each(|cell| self.apply_membership(cell.id, record)),
            RecordBody::Replacement(replacement) => self.apply_membership(replacement.cell, record),
            RecordBody::Recovery(recovery) => self.apply_membership(recovery.cell, record),
            RecordBody::Sensors(batch) => self.apply_sensors(batch.first_sensor.cell(), record),
            RecordBody::Declaration(declaration) => match &declaration.subject {
                Subject::Sensors(sensors) => sensors.iter().for_each(|sensor| {
                    self.sensor_declarations
                        .entry(*sensor)
                        .or_default()
                        .push(record.clone());
                }),
                Subject::Station { station, .. } => {
                    self.station_declarations
                        .entry(*station)
                        .or_default()
                        .push(record.clone());
                }
            },
            RecordBody::Withdrawal(withdrawal) => {
                self.withdrawals
                    .entry(withdrawal.declaration)
                    .or_default()
                    .push(record.clone());
            }
            RecordBody::Rekeys(_) => {}
        }
    }

    fn apply_stations(&mut self, record: &Record, stations: &[Station]) {
        for (position, station) in stations.iter().enumerate() {
            self.transport_keys
                .entry(station.transport_key)
                .or_default()
                .insert(station.id);
            if supersedes(
                record,
                self.stations.get(&station.id).map(|(current, _)| current),
            ) {
                self.stations.insert(station.id, (record.clone(), position));
            }
        }
    }

    /// Returns the fingerprint of the root key.
    pub fn fingerprint(&self) -> RootFingerprint {
        self.fingerprint
    }

    /// Returns the number of records, which grows with every change.
    pub fn len(&self) -> usize {
        self.records.len()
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

    /// Returns the record with this id.
    pub fn get_record(&self, id: &Hash) -> Option<&Record> {
        self.records.get(id)
    }

    /// Iterates over those of `ids` that are not in the registry.
    pub fn list_missing_ids<'a>(&self, ids: &'a [Hash]) -> impl Iterator<Item = &'a Hash> {
        ids.iter().filter(|id| !self.records.contains_key(*id))
    }

    /// Iterates over all records, by scope and then by id.
    pub fn list_records(&self) -> impl Iterator<Item = &Record> {
        self.scope_ids
            .values()
            .flatten()
            .map(|id| &self.records[id])
    }

    /// Iterates over the records of `scope`, by id.
    pub fn list_scope_records(&self, scope: Scope) -> impl Iterator<Item = &Record> {
        self.scope_ids
            .get(&scope)
            .into_iter()
            .flatten()
            .map(|id| &self.records[id])
    }

    /// Returns the ids of the records of `scope`, ascending.
    pub fn list_record_ids(&self, scope: Scope) -> Vec<Hash> {
        self.scope_ids
            .get(&scope)
            .into_iter()
            .flatten()
            .copied()
            .collect()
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
        ids.extend(station_records.map(|(record, _)| record.id()));
        ids.extend(self.list_sensor_records(cell, sensors).map(Record::id));
        let declarations = (sensors
            .iter()
            .flat_map(|sensor| self.list_sensor_declarations(*sensor)))
        .chain(stations.flat_map(|station| self.list_station_declarations(station)));
        for declaration in declarations {
            ids.push(declaration.id());
            ids.extend(
                self.list_withdrawals(&declaration.id())
                    .iter()
                    .map(Record::id),
            );
        }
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
            (
                _,
                RecordBody::Declaration(Declaration {
                    subject: Subject::Station { station, .. },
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
            (_, RecordBody::Withdrawal(withdrawal)) => {
                match self.get_record(&withdrawal.declaration) {
                    Some(declaration) => self.list_affected_cells(declaration),
                    None => self.list_cells(),
                }
            }
            _ => self.list_cells(),
        }
    }

    /// Returns the records that another registry needs in order to accept `record`: its signer's
    /// certificate and, for a withdrawal, the declaration with its own signer's certificate.
    pub fn list_dependencies(&self, record: &Record) -> Vec<Record> {
        let mut records: Vec<Record> = self
            .operators
            .get(record.get_signer())
            .cloned()
            .into_iter()
            .collect();
        if let RecordBody::Withdrawal(withdrawal) = record.get_body()
            && let Some(declaration) = self.get_record(&withdrawal.declaration)
        {
            records.extend(self.list_dependencies(declaration));
            records.push(declaration.clone());
        }
        records
    }

    /// Returns the definition of `station`.
    pub fn get_station(&self, station: StationId) -> Option<&Station> {
        let (record, position) = self.stations.get(&station)?;
        match record.get_body() {
            RecordBody::Stations(stations) => stations.get(*position),
            _ => None,
        }
    }

    /// Iterates over all stations, retired ones included, by id.
    pub fn list_stations(&self) -> impl Iterator<Item = &Station> {
        self.stations
            .keys()
            .filter_map(|station| self.get_station(*station))
    }

    /// Returns the id of the station called `name`.
    pub fn find_station(&self, name: &str) -> Option<StationId> {
        self.list_stations()
            .find(|station| station.name == name)
            .map(|station| station.id)
    }
}

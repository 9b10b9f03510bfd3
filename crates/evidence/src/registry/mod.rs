//! The grow-only set of signed records. All derived state is a function of the set, whatever the
//! order in which the records arrived. The only exception is [`Registry::list_fallback_addresses`].
//!
//! [`Registry`] has its methods here and in `authority`, `revocations`, `addresses`, `rekeys`,
//! `confirmations`, `stations` and `sensors`. The other modules each hold one type of derived state.

mod acknowledgement;
mod addresses;
mod authority;
mod confirmations;
mod disclosure;
mod endorsed_record;
mod index;
mod inheritance;
mod membership;
mod rekeys;
mod revocations;
mod sensor_history;
mod sensor_table;
mod sensors;
mod series;
mod series_target;
mod station_table;
mod stations;

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use pastnet_protocol::{CellId, SensorId};

pub use inheritance::{Exposure, InheritedSecret};
pub use membership::{Member, Tenure, TestimonyScope};
pub use sensor_history::SensorChange;
pub use series::StoredSeriesRecord;
pub use series_target::SeriesTarget;
pub use stations::TransportPeer;

use crate::{
    Declaration, Device, EndOfService, Error, Hash, Parameters, Record, RecordBody, Result,
    RootFingerprint, Scope, Subject,
};
use disclosure::Disclosure;
use endorsed_record::EndorsedRecord;
use index::{RecordIndex, Topic};
use membership::Membership;
use sensor_table::SensorTable;
use sensors::SensorViews;
use station_table::StationTable;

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
    index: RecordIndex,
    parameters: Parameters,
    parameters_record: Option<Record>,
    /// The issue time of the first migration.
    migration_ms: Option<u64>,
    /// The ids that the latest revocation of each key retains.
    retained_ids: HashMap<[u8; 32], Arc<HashSet<Hash>>>,
    stations: StationTable,
    memberships: BTreeMap<CellId, Arc<Membership>>,
    sensor_tables: BTreeMap<CellId, Arc<SensorTable>>,
    sensor_views: Arc<SensorViews>,
    /// See [`Self::set_omitted_corrections`].
    omitted_corrections: BTreeSet<Hash>,
    /// See [`Self::use_series_issue_times`].
    uses_series_issue_times: bool,
}

/// Returns a key that sorts each record after the records that it can depend on.
fn get_dependency_rank(record: &Record) -> u8 {
    match record.get_body() {
        RecordBody::RecordList(_) => 0,
        body if index::is_common(body) => 1,
        RecordBody::Declaration(_) | RecordBody::Attestation(_) => 3,
        RecordBody::Withdrawal(_) | RecordBody::Activation(_) => 4,
        _ => 2,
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
            index: RecordIndex::default(),
            parameters: Parameters::default(),
            parameters_record: None,
            migration_ms: None,
            retained_ids: HashMap::new(),
            stations: StationTable::default(),
            memberships: BTreeMap::new(),
            sensor_tables: BTreeMap::new(),
            sensor_views: Arc::default(),
            omitted_corrections: BTreeSet::new(),
            uses_series_issue_times: false,
        }
    }

    /// Returns the registry of `records`, all of which must be valid.
    pub fn from_records(fingerprint: RootFingerprint, records: Vec<Record>) -> Result<Self> {
        let mut registry = Self::new(fingerprint);
        registry.insert_all(records)?;
        Ok(registry)
    }

    /// Returns the registry of `records` without checking a signature. The caller must know that a registry
    /// with this `fingerprint` has accepted these very copies, and that they include all their dependencies.
    pub fn from_authorized_records(fingerprint: RootFingerprint, mut records: Vec<Record>) -> Self {
        let mut registry = Self::new(fingerprint);
        registry.records.reserve(records.len());
        records.sort_by_cached_key(get_dependency_rank);
        for record in &records {
            if !registry.holds_copy(record) {
                registry.apply_record(record);
            }
        }
        registry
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
            if rejection_count == MAX_REJECTIONS_PER_INSERT || self.holds_copy(record) {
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

    /// Returns whether the registry has a copy of `record` that it keeps.
    fn holds_copy(&self, record: &Record) -> bool {
        (self.records.get(&record.id())).is_some_and(|held| !self.is_better_copy(record, held))
    }

    /// Returns whether `record` is to replace `held`, which has its id.
    fn is_better_copy(&self, record: &Record, held: &Record) -> bool {
        let is_replaceable =
            |copy| EndorsedRecord::new(self, copy).is_some_and(|it| it.is_replaceable());
        is_replaceable(held) && !is_replaceable(record)
    }

    fn is_copy_void(&self, record: &Record) -> bool {
        EndorsedRecord::new(self, record).is_some_and(|record| record.is_void())
    }

    fn apply_record(&mut self, record: &Record) {
        self.records.insert(record.id(), record.clone());
        self.insertion_count += 1;
        (self.scope_ids.entry(record.scope()).or_default()).insert(record.id());
        self.index.insert_record(record);
        let body = record.get_body();
        match body {
            RecordBody::Parameters(parameters)
                if supersedes(record, self.parameters_record.as_ref()) =>
            {
                self.parameters = *parameters;
                self.parameters_record = Some(record.clone());
            }
            RecordBody::Migration(_) => {
                let issued_at_ms = record.get_issued_at_ms();
                self.migration_ms = Some(issued_at_ms.min(self.migration_ms.unwrap_or(u64::MAX)));
            }
            RecordBody::Revocation(revocation) => {
                self.update_retained_ids(&revocation.key);
                self.rebuild_sensor_tables(|_, record| *record.get_signer() == revocation.key);
                for station in Vec::from_iter(self.list_stations().map(|station| station.id)) {
                    self.update_addresses(station);
                }
            }
            RecordBody::AddressChange(change) => {
                self.stations.add_address_change(change.station, record);
                self.update_addresses(change.station);
            }
            RecordBody::Stations(stations) => {
                self.stations.add_record(record, stations);
                self.resolve_station_collisions();
                (stations.iter()).for_each(|station| self.update_addresses(station.id));
            }
            RecordBody::Cells(cells) => {
                (cells.iter()).for_each(|cell| self.apply_membership(cell.id, record))
            }
            RecordBody::Replacement(replacement) => self.apply_membership(replacement.cell, record),
            RecordBody::RootList(list) => self.apply_membership(list.cell, record),
            RecordBody::Recovery(recovery) => self.apply_membership(recovery.cell, record),
            RecordBody::Confirmation(confirmation) => self.apply_confirmation(confirmation),
            RecordBody::Sensors(batch) => self.apply_sensors(batch.first_sensor.cell(), record),
            RecordBody::Attestation(attestation) => {
                self.apply_attested_sensors(&attestation.records)
            }
            _ => {}
        }
        // These can void an attestation, or list a void one.
        if matches!(
            body,
            RecordBody::Cells(_)
                | RecordBody::Replacement(_)
                | RecordBody::RootList(_)
                | RecordBody::Recovery(_)
                | RecordBody::Migration(_)
                | RecordBody::Confirmation(_)
        ) {
            self.rebuild_sensor_tables(|registry, record| {
                (registry.index.get_latest(Topic::StoredTime(record.id()))).is_some()
            });
        }
        // These can be frequent, and change no description.
        if !matches!(
            body,
            RecordBody::Declaration(_)
                | RecordBody::Withdrawal(_)
                | RecordBody::EndOfService(_)
                | RecordBody::Rekeys(_)
                | RecordBody::ClosedIndices(_)
                | RecordBody::Series(_)
                | RecordBody::SiteSeries(_)
                | RecordBody::SiteLink(_)
        ) {
            self.sensor_views = Arc::default();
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
        let mut records = self.index.list_records(Topic::TimeZone).iter();
        match records
            .rfind(|record| self.is_record_effective(record))?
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
        let mut ids = Vec::from_iter(
            self.index
                .list_records(Topic::Common)
                .iter()
                .map(Record::id),
        );
        // A verifier can then tell a device of a cell that does not exist from one whose cell is left out.
        if self.index.get_latest(Topic::CompleteConfirmation).is_some() {
            ids.extend(self.index.list_records(Topic::Cells).iter().map(Record::id));
        }
        let membership_records = self
            .memberships
            .get(&cell)
            .map(|membership| &membership.records);
        for id in membership_records.into_iter().flatten().map(Record::id) {
            let confirmations = self.index.list_records(Topic::Confirmation(id)).iter();
            ids.extend(confirmations.map(Record::id).chain([id]));
        }
        let stations = self.list_tenures(cell).iter().map(|tenure| tenure.station);
        let station_records =
            (stations.clone()).flat_map(|station| self.stations.list_records(station));
        let table = self.sensor_tables.get(&cell).into_iter();
        let definitions = table.flat_map(|table| table.list_covering_records(sensors));
        let site_lists =
            (sensors.iter()).flat_map(|sensor| self.index.list_records(Topic::SiteList(*sensor)));
        ids.extend(station_records.chain(site_lists).map(Record::id));
        let sensor_records = sensors.iter().flat_map(|sensor| {
            (self.list_sensor_declarations(*sensor).iter())
                .chain(self.list_service_end_records(Device::Sensor(*sensor)))
                .chain(self.list_amendments(*sensor))
        });
        let parents = sensor_records
            .chain(self.list_listed_series_records(sensors))
            .chain(definitions)
            .chain(stations.flat_map(|station| self.list_station_declarations(station)))
            .chain(self.index.list_records(Topic::DeliveryLimit));
        for id in parents.map(Record::id) {
            let withdrawal_ids = self.list_withdrawals(&id).iter().map(Record::id);
            for id in withdrawal_ids.chain([id]) {
                let stored_times = self.list_stored_times(&id, cell);
                ids.extend(stored_times.map(|(record, _)| record.id()).chain([id]));
            }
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
                })
                | RecordBody::Lease(crate::Lease { station, .. }),
            ) => {
                let has_station = |cell: &CellId| self.get_tenure(*cell, *station).is_some();
                self.list_cells().into_iter().filter(has_station).collect()
            }
            (_, RecordBody::Revocation(revocation))
                if self.get_certificate(&revocation.key).is_none()
                    && let Some(stations) = self.stations.get_key_holders(&revocation.key) =>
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
    /// certificate, a revocation's lists, and its parent with that record's dependencies.
    pub fn list_dependencies(&self, record: &Record) -> Vec<Record> {
        let mut records = Vec::from_iter(self.get_certificate(record.get_signer()).cloned());
        records.extend(self.list_record_lists(record).cloned());
        if let Some(parent) = self.get_parent(record) {
            records.extend(self.list_dependencies(parent));
            records.push(parent.clone());
        }
        records
    }

    /// Like [`Self::from_records`], but accepts withheld entries and unites the copies of a record.
    /// The result describes only the sensors for which [`Self::check_disclosure`] succeeds.
    pub fn from_disclosed_records(
        fingerprint: RootFingerprint,
        records: Vec<Record>,
    ) -> Result<Self> {
        let mut indices = HashMap::new();
        let mut merged: Vec<Record> = Vec::new();
        for record in records {
            // Whoever made the copy can show or withhold that entry, so nothing may depend on it.
            let record = record.withhold_spare_entry()?;
            match indices.entry(record.id()) {
                Entry::Vacant(entry) => {
                    entry.insert(merged.len());
                    merged.push(record);
                }
                Entry::Occupied(entry) => {
                    let first = &mut merged[*entry.get()];
                    if first.has_withheld_entries() {
                        *first = first.merge_entries(&record)?;
                    }
                }
            }
        }
        let mut registry = Self::new(fingerprint);
        registry.accepts_withheld_entries = true;
        registry.insert_all(merged)?;
        Ok(registry)
    }

    /// Returns the record that reissues the version 1 record `id`.
    pub fn get_superseding_record(&self, id: &Hash) -> Option<&Record> {
        self.index.get_latest(Topic::Successor(*id))
    }

    /// Returns whether the registry holds the record `id` or one that supersedes it.
    pub fn holds_or_supersedes(&self, id: &Hash) -> bool {
        self.get_record(id).is_some() || self.get_superseding_record(id).is_some()
    }

    /// Iterates over the unsalted definitions that no record supersedes.
    pub fn list_unmigrated_records(&self) -> impl Iterator<Item = &Record> {
        self.list_records().filter(|record| {
            record.is_unsalted_definition() && self.get_superseding_record(&record.id()).is_none()
        })
    }

    /// Returns, by id, the records that an exhibit of `sensors` holds: those that are relevant to
    /// the sensors or in `listed_ids`, each replaced by the one that supersedes it, and without the
    /// entries about anything else. Unknown ids are skipped.
    pub fn disclose_records(
        &self,
        listed_ids: impl IntoIterator<Item = Hash>,
        sensors: &[SensorId],
    ) -> Result<Vec<Record>> {
        Disclosure::new(self, sensors).disclose_records(self, listed_ids)
    }

    /// Fails if a record withholds an entry about one of `sensors`, their cells or those cells'
    /// stations, other than a station's own definition.
    pub fn check_disclosure(&self, sensors: &[SensorId]) -> Result<()> {
        Disclosure::new(self, sensors).check_records(self)
    }
}

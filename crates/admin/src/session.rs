//! The local lock, the connections and the publication that all operations share.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use pastnet_client::{Client, list_sensor_cells};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{Change, ChangeBuilder, Deployment, DeploymentEditor, StationDirectory};
use pastnet_evidence::{Hash, Record, RecordKey, Registry, Scope, Station};
use pastnet_protocol::{CellId, SensorId, StationId};
use pastnet_supervisor::{Service, stop_services};
use tokio::runtime::Runtime;

use crate::outbox::list_stations;
use crate::upgrade::require_readable_records;

/// The assumed error of a clock that no station could check. It covers a wrong time zone.
const UNCHECKED_CLOCK_ERROR_MS: u64 = 86_400_000;

/// An operator's exclusive access to one deployment. Its methods block.
pub struct Session {
    pub(crate) deployment: Deployment,
    pub(crate) editor: DeploymentEditor,
    pub(crate) client: Client,
    pub(crate) runtime: Runtime,
    /// Why the ids of the provisional changes could not be checked. Those are then not published.
    pub(crate) unchecked_cause: Option<String>,
    /// The ids of the records that this session has committed.
    pub(crate) committed_records: RefCell<HashSet<Hash>>,
    /// Whether no station may be contacted.
    pub(crate) is_offline: bool,
    /// See [`Client::check_clock_within`].
    max_minority_offset_ms: u64,
    /// Whether the operator states that the disks of the stations to retire are erased or destroyed.
    pub are_disks_destroyed: bool,
}

impl Session {
    /// Locks `deployment`. It contacts stations only to check the queued changes.
    pub fn open(deployment: &Deployment) -> Result<Self> {
        let mut session = Self::create(deployment)?;
        session.check_outbox()?;
        Ok(session)
    }

    /// Locks `deployment` for changes that a later session publishes.
    pub fn open_offline(deployment: &Deployment) -> Result<Self> {
        let mut session = Self::create(deployment)?;
        session.is_offline = true;
        session.merge_records(deployment.list_provisional_records()?)?;
        Ok(session)
    }

    fn create(deployment: &Deployment) -> Result<Self> {
        let editor = DeploymentEditor::open(deployment)?;
        let runtime = Runtime::new()?;
        let client = Client::open(deployment)?;
        let session = Self {
            deployment: deployment.clone(),
            editor,
            client,
            runtime,
            unchecked_cause: None,
            committed_records: RefCell::default(),
            is_offline: false,
            max_minority_offset_ms: 0,
            are_disks_destroyed: false,
        };
        session.merge_records(deployment.list_final_records()?)?;
        Ok(session)
    }

    /// Treats this machine's clock as unchecked, instead of failing, if stations that are no quorum
    /// contradict it by at most `offset_ms`.
    pub fn set_max_minority_offset_ms(&mut self, offset_ms: u64) {
        self.max_minority_offset_ms = offset_ms;
    }

    /// Returns whether the operator has overruled every clock offset.
    pub(crate) fn trusts_local_clock(&self) -> bool {
        self.max_minority_offset_ms == u64::MAX
    }

    /// Returns the records known so far.
    pub fn get_registry(&self) -> Arc<Registry> {
        self.client.get_registry()
    }

    /// Fetches and stores the records of `scopes` that other operators have published. Without a
    /// quorum it stores what it could reach and fails.
    pub fn refresh_registry(&self, scopes: &[Scope]) -> Result<()> {
        self.run_refresh(self.client.refresh_registry(scopes))
    }

    pub(crate) fn run_refresh<T>(
        &self,
        refresh: impl Future<Output = Result<T, pastnet_client::ClientError>>,
    ) -> Result<()> {
        let result = self.runtime.block_on(refresh);
        result
            .map(drop)
            .context("cannot fetch the current registry")
    }

    /// Calls [`Self::refresh_registry`] for the global records and those of every cell.
    pub fn refresh_all_scopes(&self) -> Result<()> {
        self.run_refresh(self.client.refresh_all_scopes())
    }

    /// Asks every cell for its records. Needs a quorum of each of `required_cells`, or of any one cell
    /// if there are none.
    pub fn refresh_all_cells(&self, required_cells: &[CellId]) -> Result<()> {
        self.run_refresh((self.client).refresh_all_cells(|_| Some(required_cells.to_vec())))
    }

    /// Asks every cell for its records, for an operation that must work without any quorum.
    pub fn try_refresh_all_cells(&self) {
        self.runtime.block_on(self.client.try_refresh_all_cells());
    }

    /// Returns the definition of the station called `name`.
    pub fn find_station(&self, name: &str) -> Result<Station> {
        find_station(&self.get_registry(), name)
    }

    /// Returns the sensors called `names`, after it has asked every cell. Needs a quorum of their cells.
    pub fn find_sensors(&self, names: &[String]) -> Result<Vec<SensorId>> {
        self.run_refresh(
            (self.client).refresh_all_cells(|registry| list_sensor_cells(registry, names)),
        )?;
        let mut sensors = Vec::new();
        for name in names {
            let named = self.get_registry().list_named_sensors(name);
            ensure!(!named.is_empty(), "no sensor has the id {name:?}");
            sensors.extend(named);
        }
        Ok(sensors)
    }

    /// Starts a change that `key` signs. Fails if the stations contradict this machine's clock.
    pub(crate) fn start_change(&self, key: RecordKey) -> Result<ChangeBuilder> {
        self.start_change_from(Registry::clone(&self.get_registry()), key)
    }

    /// Like [`Self::start_change`], for a change to `registry`.
    pub(crate) fn start_change_from(
        &self,
        registry: Registry,
        key: RecordKey,
    ) -> Result<ChangeBuilder> {
        let clock_check = self.client.check_clock_within(self.max_minority_offset_ms);
        let is_clock_checked = !self.is_offline && self.runtime.block_on(clock_check)?;
        let coverage = self.deployment.load_optional_coverage(&registry)?;
        let builder = ChangeBuilder::new(registry, coverage, key, get_wall_time_ms());
        Ok(match is_clock_checked {
            true => builder,
            false => builder.with_clock_error(UNCHECKED_CLOCK_ERROR_MS),
        })
    }

    /// Stores `change` locally and queues it for [`Self::publish_changes`].
    pub(crate) fn commit_change(&self, change: Change) -> Result<()> {
        self.commit_prepared_change(change, |_| Ok(()))
    }

    /// Like [`Self::commit_change`], through [`DeploymentEditor::commit_prepared`].
    pub(crate) fn commit_prepared_change(
        &self,
        change: Change,
        prepare_station: impl Fn(&StationDirectory) -> Result<()>,
    ) -> Result<()> {
        if !self.is_offline {
            self.runtime
                .block_on(require_readable_records(self, &change.records))?;
        }
        self.editor.commit_prepared(&change, prepare_station)?;
        (self.committed_records.borrow_mut()).extend(change.records.iter().map(Record::id));
        self.client.merge_registry(&Arc::new(change.registry));
        Ok(())
    }

    /// Publishes the records that `build` signs with the operator key, and returns them.
    pub(crate) fn publish_operator_change(
        &self,
        build: impl FnOnce(&mut ChangeBuilder) -> Result<()>,
    ) -> Result<Vec<Record>> {
        let mut builder = self.start_change(self.deployment.load_operator_key()?)?;
        build(&mut builder)?;
        let change = builder.finish();
        let records = change.records.clone();
        self.commit_change(change)?;
        self.publish_changes()?;
        Ok(records)
    }

    /// Stops and moves away the directories of stations that are revoked and hold no slot.
    pub(crate) fn retire_local_stations(&self) -> Result<()> {
        let registry = self.get_registry();
        for station in registry.list_stations() {
            let is_retired = registry.is_key_revoked(&station.transport_key)
                && pastnet_deployment::list_station_cells(&registry, station.id).is_empty();
            if is_retired {
                self.retire_local_station(&station.name)?;
            }
        }
        Ok(())
    }

    pub(crate) fn retire_local_station(&self, name: &str) -> Result<()> {
        if let Ok(directory) = self.deployment.open_station(name) {
            stop_services(&[Service::for_station(&self.deployment, &directory, None)])?;
            self.editor.retire_station(&directory)?;
        }
        Ok(())
    }

    /// Returns the local stations that `records` define for the first time.
    pub(crate) fn list_new_services(&self, records: &[&Record]) -> Result<Vec<Service>> {
        let registry = self.get_registry();
        let (new_records, earlier_records): (Vec<&Record>, Vec<&Record>) = registry
            .list_scope_records(Scope::Global)
            .partition(|record| records.contains(record));
        let new_stations =
            &list_defined_stations(&new_records) - &list_defined_stations(&earlier_records);
        let directories = self.deployment.list_local_stations()?.into_iter();
        let directories = directories.filter(|directory| new_stations.contains(&directory.station));
        Ok(directories
            .map(|directory| Service::for_station(&self.deployment, &directory, Some(&registry)))
            .collect())
    }
}

pub(crate) fn find_station(registry: &Registry, name: &str) -> Result<Station> {
    let station = (registry.find_station(name)).and_then(|id| registry.get_station(id));
    (station.cloned()).with_context(|| format!("no station has the id {name:?}"))
}

fn list_defined_stations(records: &[&Record]) -> BTreeSet<StationId> {
    (list_stations(records.iter().copied()).map(|station| station.id)).collect()
}

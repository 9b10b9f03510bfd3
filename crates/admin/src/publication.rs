//! Writes the queued changes to the stations. A change leaves the outbox once a quorum holds it.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use pastnet_deployment::{
    UnpublishedChange, is_topology_record, list_defined_sensors, list_new_cells,
};
use pastnet_evidence::{Record, RecordBody, Registry, Scope};
use pastnet_protocol::CellId;
use pastnet_supervisor::start_services;

use crate::Session;
use crate::outbox::{describe_records, has_station, list_stations};
use crate::series::list_changed_sites;

/// How long to wait for a new local station to catch up. It continues in the background.
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the cells that must attest something before `records` apply.
fn list_attesting_cells(registry: &Registry, records: &[Record]) -> Vec<CellId> {
    let records_to_attest = (records.iter()).filter(|record| record.get_body().needs_stored_time());
    let cells = records_to_attest.flat_map(|record| registry.list_affected_cells(record));
    cells.chain(list_new_cells(records)).collect()
}

/// Returns whether `registry` has another definition of a cell that `records` define. If they define
/// none, returns whether it gives other keys to one of their stations.
fn has_other_definition(registry: &Registry, records: &[Record]) -> bool {
    let others = (registry.list_scope_records(Scope::Global))
        .filter(|record| is_topology_record(record) && !records.contains(record));
    let (others, cells) = (
        Vec::from_iter(others.cloned()),
        BTreeSet::from_iter(list_new_cells(records)),
    );
    match cells.is_empty() {
        false => list_new_cells(&others).any(|cell| cells.contains(&cell)),
        true => list_stations(&others).any(|other| {
            list_stations(records)
                .any(|it| it.id == other.id && it.signing_root != other.signing_root)
        }),
    }
}

impl Session {
    /// Completes every committed change, and returns how many there were: stops and retires the
    /// local stations that were replaced, starts the new local ones, and writes the records to a
    /// quorum of each affected cell and awaits their attestation. It then links the devices
    /// of the sites that they change.
    ///
    /// A change without a quorum stays queued. The result is then an error once the others are done,
    /// unless this session has committed changes and those are complete.
    pub fn publish_changes(&self) -> Result<usize> {
        let (registry, changes) = (
            self.get_registry(),
            self.deployment.list_unpublished_changes()?,
        );
        let has_committed = !self.committed_records.borrow().is_empty();
        let change_count = match has_committed {
            false => self.publish_required_changes(|_| true, &registry.list_cells())?,
            true => self.publish_required_changes(|_| false, &[])?,
        };
        let queued = self.deployment.list_unpublished_changes()?;
        let published = (changes.iter())
            .filter(|change| queued.iter().all(|other| other.records != change.records));
        let sites = list_changed_sites(
            published.flat_map(|change| &change.records),
            &self.get_registry(),
        );
        self.check_published_sites(&sites, &registry)?;
        Ok(change_count)
    }

    /// Like [`Self::publish_changes`], but fails for this session's changes, for those with a record
    /// for which `is_required` returns true, and for the attestations that they or `cells` owe.
    pub(crate) fn publish_required_changes(
        &self,
        is_required: impl Fn(&Record) -> bool,
        cells: &[CellId],
    ) -> Result<usize> {
        let changes = self.deployment.list_unpublished_changes()?;
        let change_count = changes.len();
        self.retire_local_stations()?;
        let records: Vec<&Record> = changes.iter().flat_map(|change| &change.records).collect();
        let services = self.list_new_services(&records)?;
        let executable = std::env::current_exe()?;
        let mut cells = BTreeSet::from_iter(cells.iter().copied());
        let (mut failures, mut displaced_names) = (Vec::new(), Vec::new());
        // New stations are admitted only once the records arrive, and a new cell has a quorum only
        // once its stations run, so the two steps proceed together.
        let outcome = std::thread::scope(|scope| -> Result<_> {
            let start = scope.spawn(|| start_services(&executable, &services, START_TIMEOUT));
            for change in changes {
                let is_own = (change.records.iter())
                    .any(|record| self.committed_records.borrow().contains(&record.id()));
                let is_required = is_own || change.records.iter().any(&is_required);
                if !is_own && !self.committed_records.borrow().is_empty() {
                    let kinds = describe_records(&change.records);
                    tracing::warn!("also publishing the change of an earlier command ({kinds})");
                }
                let result = self.write_change(&change, is_own);
                match result.and_then(|()| self.release_confirmation(&change)) {
                    Ok(is_contested) => {
                        let registry = self.get_registry();
                        if is_required {
                            cells.extend(list_attesting_cells(&registry, &change.records));
                        }
                        let stations = list_stations(&change.records);
                        let stations = stations
                            .filter(|station| is_contested || !has_station(&registry, station));
                        displaced_names.extend(stations.map(|station| station.name.clone()));
                        let has_new_cell = list_new_cells(&change.records).next().is_some();
                        change.remove()?;
                        // The new cell's own records could not be stored before its definition.
                        if has_new_cell {
                            (self.deployment)
                                .save_records(&Vec::from_iter(registry.list_records().cloned()))?;
                        }
                    }
                    Err(error) if is_required => failures.push(format!("{error:#}")),
                    Err(error) => {
                        tracing::warn!("an earlier change waits for `pastnet publish`: {error:#}")
                    }
                }
            }
            start
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })?;
        for name in outcome.catching_up {
            tracing::warn!("station {name} is still catching up");
        }
        failures.extend(
            (self.await_attestations(&cells))
                .context("a record does not apply yet")
                .err()
                .map(|error| format!("{error:#}")),
        );
        ensure!(
            displaced_names.is_empty(),
            "another machine has used the ids of the stations {displaced_names:?} or of their cell; add \
             those that `pastnet status` lacks again under other names, and destroy any bundle of \
             theirs. A cell that both machines defined gets sensors after `pastnet migrate`"
        );
        ensure!(
            failures.is_empty(),
            "a change is stored locally but not acknowledged: {}\n\
             Start the missing stations, including any new ones, and run `pastnet publish`",
            failures.join("\n")
        );
        Ok(change_count)
    }

    /// `is_own` says that this session has made `change`, after it checked the ids itself.
    fn write_change(&self, change: &UnpublishedChange, is_own: bool) -> Result<()> {
        if let Some(cause) = &self.unchecked_cause
            && change.is_provisional()
            && !is_own
        {
            bail!(
                "the queued additions could not be checked against the published records: {cause}"
            );
        }
        if !change.adds_sensors() {
            return self.write_records(&change.records);
        }
        // The other records name the sensors by number, so they wait until the numbers are theirs.
        let (definitions, others): (Vec<_>, Vec<_>) = change.records.iter().partition(|record| {
            is_topology_record(record) || matches!(record.get_body(), RecordBody::Sensors(_))
        });
        self.require_own_sensors(&definitions)?;
        self.write_records(definitions.iter().copied())?;
        self.await_sensor_attestations(&definitions)?;
        self.require_own_sensors(&definitions)?;
        let registry = self.get_registry();
        let mut sensors = definitions.iter().copied().flat_map(list_defined_sensors);
        ensure!(
            sensors.all(|(id, _)| registry.is_sensor_confirmed(id)),
            "the new sensors are not attested"
        );
        self.write_records(others)
    }

    /// Publishes the confirmation of `change`, whose records a quorum of every cell holds. Returns true
    /// instead if another machine has defined one of its cells, or without cells one of its stations.
    fn release_confirmation(&self, change: &UnpublishedChange) -> Result<bool> {
        let Some(confirmation) = &change.confirmation else {
            return Ok(false);
        };
        // Every machine writes to the first cell, and two of its quorums share an honest member.
        self.refresh_all_cells(&self.get_registry().list_cells()[..1])?;
        let registry = self.get_registry();
        if registry.get_record(&confirmation.id()).is_none()
            && has_other_definition(&registry, &change.records)
        {
            return Ok(true);
        }
        self.write_records([confirmation])?;
        self.deployment
            .save_records(std::slice::from_ref(confirmation))?;
        Ok(false)
    }

    /// Fails if another definition has displaced a sensor of `records`, or contradicts it.
    fn require_own_sensors(&self, records: &[&Record]) -> Result<()> {
        let registry = self.get_registry();
        for (id, sensor) in records.iter().copied().flat_map(list_defined_sensors) {
            ensure!(
                registry.get_original_sensor(id) == Some(sensor),
                "another machine has used the number of sensor {:?}; `pastnet publish` gives it a new one",
                sensor.name
            );
        }
        Ok(())
    }
}

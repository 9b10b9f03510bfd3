//! Writes the queued changes to the stations. A change leaves the outbox once a quorum holds it.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use pastnet_deployment::{UnpublishedChange, list_defined_sensors, list_new_cells};
use pastnet_evidence::{Record, RecordBody, Registry};
use pastnet_protocol::CellId;
use pastnet_supervisor::start_services;

use crate::Session;
use crate::outbox::{has_station, is_topology_record, list_stations};
use crate::series::list_changed_sites;

/// How long to wait for a new local station to catch up. It continues in the background.
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the cells that must attest something before `records` apply.
fn list_attesting_cells(registry: &Registry, records: &[Record]) -> Vec<CellId> {
    let records_to_attest = (records.iter()).filter(|record| record.get_body().needs_stored_time());
    let cells = records_to_attest.flat_map(|record| registry.list_affected_cells(record));
    cells.chain(list_new_cells(records)).collect()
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
                match self.write_change(&change, is_own) {
                    Ok(()) => {
                        let registry = self.get_registry();
                        if is_required {
                            cells.extend(list_attesting_cells(&registry, &change.records));
                        }
                        let stations = list_stations(&change.records);
                        let stations = stations.filter(|station| !has_station(&registry, station));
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
            "another machine has used the ids of the stations {displaced_names:?}, so they cannot \
             connect; add them again under other names, and destroy any bundle of theirs"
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
